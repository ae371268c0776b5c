//! `contrail ui`: the web page and its routes, for one recording on one machine.
//!
//! Listening on loopback keeps out other machines, but not other users of this one, nor pages that
//! the user's own browser has open. So there are three guards. Every API request needs a random
//! token, which only the printed link holds. A request must be addressed to a loopback name, which a
//! page that has rebound its own name to 127.0.0.1 cannot do. And it must come from no other origin.

use std::net::Ipv4Addr;
use std::sync::Arc;

use anyhow::Context;
use axum::extract::Request;
use axum::http::uri::Authority;
use axum::http::{HeaderMap, header};
use axum::middleware::{self, Next};
use axum::response::Response;
use bytes::Bytes;
use contrail_api::{
    ApiError, ClusterView, EpochList, ErrorCode, LoadPage, LoadedNode, NodeView, QueryFilter,
    QueryPage, QueryStatus, RecordingFilter, RecordingList, SavedRecording, SinkRange, Token,
};
use contrail_engine::{Config, Engine, QueryId};
use contrail_query::Policy;
use contrail_recording::{Recording, RecordingId};
use contrail_settings::Secret;
use object_store::ObjectStore;
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;

use crate::access::{Access, RecordingRight, Subject};
use crate::audit::AuditLog;
use crate::http::recordings::run_facts;
use crate::memory::MemoryPlan;
use crate::queries::{Division, LocalQueries, Question, load_of};
use crate::quota::{Quotas, StreamMemory};
use crate::service::{Pieces, Service};

/// What the one user and the one node are called.
const NAME: &str = "local";
const LOOPBACK_NAMES: [&str; 3] = ["127.0.0.1", "localhost", "[::1]"];

#[derive(Debug)]
pub struct Machine {
    pub recording: Recording,
    /// The recording's, for people.
    pub name: String,
    pub config: Config,
    /// Where its linked graphs are kept, if anywhere.
    pub graph_store: Option<Arc<dyn ObjectStore>>,
    /// A larger answer is not kept, but computed as it is read.
    pub answer_bytes_max: u64,
}

/// A server that is listening, and not yet answering.
pub struct LocalServer {
    listener: TcpListener,
    secret: Secret,
    service: Arc<LocalService>,
}

struct LocalService {
    engine: Engine,
    recording: Recording,
    entry: SavedRecording,
    node: NodeView,
    secret_hash: String,
    queries: Arc<LocalQueries>,
    quotas: Quotas,
}

impl LocalServer {
    /// Port 0 stands for any that is free.
    pub async fn listen(machine: Machine, port: u16) -> anyhow::Result<LocalServer> {
        let Machine { recording, name, config, graph_store, answer_bytes_max } = machine;
        let listener = crate::listen((Ipv4Addr::LOCALHOST, port).into()).await?;
        let node = NodeView {
            name: NAME.into(),
            url: format!("http://{}", listener.local_addr()?),
            cores: config.cores,
            memory_bytes: config.memory_bytes.into(),
            edition: contrail_engine::EDITION.into(),
        };
        let times = recording.time_span().await?;
        let entry = SavedRecording {
            fresh: None,
            saved_until: None,
            over_by: None,
            is_asked_about: false,
            started_unix_milliseconds: None,
            id: recording.id().to_string(),
            claim: String::new(),
            version: 0,
            name,
            owner: NAME.into(),
            readers: Vec::new(),
            uploaded_unix_seconds: 0,
            chunks: recording.manifest().chunks().len() as u64,
            stored_bytes: recording.manifest().stored_bytes().into(),
            facts: run_facts(recording.facts().clone()),
            first_time: times.map(|(first, _)| first.0.into()),
            last_time: times.map(|(_, last)| last.0.into()),
            labels: Default::default(),
            held: false,
        };
        let quotas = Quotas::new(&MemoryPlan::of(config.memory_bytes), &Default::default());
        let engine = Engine::local(config, recording.clone(), graph_store)
            .context("cannot start the engine")?;
        let queries = Arc::new(
            LocalQueries::new(engine.clone(), NAME, answer_bytes_max)
                .context("cannot keep answers")?,
        );
        let secret = Secret::generate();
        let service = LocalService {
            engine,
            recording,
            entry,
            node,
            secret_hash: secret.hash(),
            queries,
            quotas,
        };
        Ok(LocalServer { listener, secret, service: Arc::new(service) })
    }

    /// The token is in the fragment, which a browser sends to nobody.
    pub fn link(&self) -> String {
        let LocalService { node, entry, .. } = &*self.service;
        format!("{}/#/recordings/{}?token={}", node.url, entry.id, self.secret.reveal())
    }

    /// Serves until `stop` is cancelled.
    pub async fn serve(self, stop: CancellationToken) {
        let router =
            crate::http::shared_router(self.service.clone()).layer(middleware::from_fn(guard));
        let client_timeout = self.service.quotas.client_timeout;
        crate::http::serve(self.listener, None, router, client_timeout, stop).await;
        self.service.engine.clone().shut_down().await;
        // A query that still runs keeps the folder from being dropped before the process exits.
        _ = tokio::fs::remove_dir_all(self.service.queries.folder()).await;
    }
}

impl std::fmt::Debug for LocalServer {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "LocalServer({})", self.service.node.url)
    }
}

async fn guard(request: Request, next: Next) -> Result<Response, ApiError> {
    if !is_from_own_page(request.headers()) {
        let reason = "this server answers only its own page, at 127.0.0.1 or localhost";
        return Err(ApiError::new(ErrorCode::Forbidden, reason));
    }
    Ok(next.run(request).await)
}

/// Any port will do, so that the page works through a tunnel.
fn is_from_own_page(headers: &HeaderMap) -> bool {
    let host = headers.get(header::HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok());
    host.is_some_and(|host| {
        LOOPBACK_NAMES.contains(&host.host())
            && headers.get(header::ORIGIN).is_none_or(|origin| *origin == format!("http://{host}"))
    })
}

#[async_trait::async_trait]
impl Service for LocalService {
    fn quotas(&self) -> &Quotas {
        &self.quotas
    }

    async fn authenticate(&self, secret: &Secret) -> Result<Token, ApiError> {
        if secret.hash() != self.secret_hash {
            let reason = "the token is not that of the link which `contrail ui` printed last";
            return Err(ApiError::new(ErrorCode::Unauthenticated, reason));
        }
        Ok(Token { id: NAME.into(), user: NAME.into(), ..Token::default() })
    }

    fn audit_log(&self) -> Option<&AuditLog> {
        None
    }

    async fn recording_of(&self, _: Subject) -> Result<RecordingId, ApiError> {
        Ok(self.recording.id())
    }

    /// The only token is that of the user who opened the recording.
    async fn claims_holding(&self, _: Subject) -> Result<Vec<String>, ApiError> {
        Ok(Vec::new())
    }

    async fn authorize(&self, _: &Token, _: Subject) -> Result<Access, ApiError> {
        Ok(Access::Full)
    }

    async fn cluster(&self) -> Result<ClusterView, ApiError> {
        let (running_queries, nodes) = (self.queries.running(), vec![self.node.clone()]);
        Ok(ClusterView { served_by: NAME.into(), running_queries, nodes, gone: Vec::new() })
    }

    async fn load(&self, after: Option<String>) -> Result<LoadPage, ApiError> {
        let only = LoadedNode { node: self.node.clone(), load: Some(load_of(&self.engine)) };
        Ok(LoadPage { nodes: Vec::from_iter(after.is_none().then_some(only)), next: None })
    }

    async fn recordings(
        &self,
        _: &Token,
        filter: &RecordingFilter,
    ) -> Result<RecordingList, ApiError> {
        Ok(Vec::from_iter(filter.fits(&self.entry).then(|| self.entry.clone())).into())
    }

    async fn describe(&self, _: &Token, id: RecordingId) -> Result<SavedRecording, ApiError> {
        self.check_exists(id).await.map(|()| self.entry.clone())
    }

    async fn check_exists(&self, id: RecordingId) -> Result<(), ApiError> {
        (id == self.recording.id()).then_some(()).ok_or_else(|| {
            let reason = format!("this server has only {}, and not {id}", self.entry.name);
            ApiError::new(ErrorCode::UnknownRecording, reason)
        })
    }

    async fn has_every_claim(&self, _: &str, id: RecordingId) -> Result<bool, ApiError> {
        self.check_exists(id).await.map(|()| true)
    }

    async fn open(&self, _: &str, id: RecordingId) -> Result<Recording, ApiError> {
        self.check_exists(id).await.map(|()| self.recording.clone())
    }

    async fn submit(
        &self,
        _: &Token,
        key: &[u8],
        question: Question,
    ) -> Result<QueryStatus, ApiError> {
        self.check_exists(question.recording).await?;
        if question.across.is_some() {
            let reason = "this server has one recording; the commands' --across follows a flow through folders";
            return Err(ApiError::new(ErrorCode::InvalidQuery, reason));
        }
        self.queries.submit(key, question).await
    }

    fn engine(&self) -> &Engine {
        &self.engine
    }

    async fn link(
        &self,
        _: &Token,
        id: RecordingId,
        policy: Policy,
    ) -> Result<Option<QueryStatus>, ApiError> {
        self.queries.link(id, policy).await
    }

    async fn running_link(
        &self,
        id: RecordingId,
        policy: Policy,
    ) -> Result<Option<QueryId>, ApiError> {
        Ok(self.queries.running_link(id, policy))
    }

    async fn find_workers(&self, _: RecordingId, _: Policy) -> Result<(), ApiError> {
        Ok(())
    }

    async fn trace(&self, id: QueryId) -> Result<Bytes, ApiError> {
        self.queries.trace(id)
    }

    async fn queries(&self, _: &Token, filter: QueryFilter) -> Result<QueryPage, ApiError> {
        Ok(self.queries.list(&filter))
    }

    async fn status(&self, id: QueryId) -> Result<QueryStatus, ApiError> {
        self.queries.status(id)
    }

    async fn epochs(&self, id: QueryId) -> Result<EpochList, ApiError> {
        self.queries.epochs(id).await
    }

    async fn cancel(&self, id: QueryId, _: &Token) -> Result<QueryStatus, ApiError> {
        self.queries.cancel(id)
    }

    async fn division(&self, id: QueryId, _: RecordingRight) -> Result<Division, ApiError> {
        self.queries.division(id).await
    }

    async fn results(
        &self,
        _: &Token,
        _: RecordingRight,
        id: QueryId,
        range: SinkRange,
        memory: StreamMemory,
    ) -> Result<Pieces, ApiError> {
        self.queries.results(id, range, memory)
    }
}

#[cfg(test)]
mod tests {
    use contrail_recording::{Options, record_in_memory};
    use contrail_testkit::echo_elf;
    use tokio::task::block_in_place;

    use super::*;
    use crate::queries::late_link_tests::config;

    #[tokio::test(flavor = "multi_thread")]
    async fn a_server_that_is_stopped_while_a_query_runs_leaves_no_answers() {
        let record = || record_in_memory(&echo_elf(8), [], &Options::default());
        let machine = Machine {
            recording: block_in_place(record).unwrap(),
            name: "echo".into(),
            config: config(),
            graph_store: None,
            answer_bytes_max: u64::MAX,
        };
        let server = LocalServer::listen(machine, 0).await.unwrap();
        let (held_by_a_query, stop) = (server.service.queries.clone(), CancellationToken::new());
        std::fs::write(held_by_a_query.folder().join("answer"), "rows").unwrap();
        stop.cancel();
        server.serve(stop).await;
        assert!(!held_by_a_query.folder().exists(), "the answers are left behind");
    }

    fn admits(host: &str, origin: Option<&str>) -> bool {
        let mut headers = HeaderMap::from_iter([(header::HOST, host.parse().unwrap())]);
        headers.extend(origin.map(|origin| (header::ORIGIN, origin.parse().unwrap())));
        is_from_own_page(&headers)
    }

    #[test]
    fn only_loopback_names_and_the_same_origin_get_in() {
        assert!(admits("127.0.0.1:7400", None));
        assert!(admits("localhost:8000", Some("http://localhost:8000")));
        assert!(!admits("rebound.example:7400", Some("http://rebound.example:7400")));
        assert!(!admits("127.0.0.1.example:7400", None));
        assert!(!admits("127.0.0.1:7400", Some("http://127.0.0.1:3000")));
        assert!(!admits("127.0.0.1:7400", Some("null")));
        assert!(!is_from_own_page(&HeaderMap::new()));
    }
}
