//! A node that takes one upload into memory by the catalog's rules, and has faults on demand.

use std::{
    collections::{BTreeMap, HashMap, HashSet, VecDeque},
    io,
    net::SocketAddr,
    sync::{Arc, Mutex, MutexGuard},
};

use axum::{
    Json, Router,
    extract::{DefaultBodyLimit, Path, Query, State},
    routing::{get, patch, post, put},
};
use bytes::Bytes;
use contrail_api::{ApiError, ChunkOptions, ErrorCode, Idleness, ManifestOptions};
use contrail_recording::{ChunkHash, Manifest, RecordingId};
use contrail_settings::{ClientSettings, Secret};
use contrail_spool::Login;
use serde_json::{Value, json};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::{TlsAcceptor, server::TlsStream};

#[derive(Clone, Default)]
pub(crate) struct FakeCluster(Arc<Mutex<Store>>);

#[derive(Default)]
pub(crate) struct Store {
    pub(crate) chunks: BTreeMap<ChunkHash, Bytes>,
    pub(crate) manifests: HashMap<RecordingId, Arc<Manifest>>,
    pub(crate) newest: Option<Arc<Manifest>>,
    pub(crate) acknowledged: HashSet<ChunkHash>,
    pub(crate) uploads: usize,
    /// The parameters of each request that began one.
    pub(crate) beginnings: Vec<HashMap<String, String>>,
    /// Whether it has been told that the run's recorder has gone.
    pub(crate) is_over: bool,
    pub(crate) keys_kept_alive: Vec<Value>,
    pub(crate) no_room_for: HashSet<ChunkHash>,
    pub(crate) refuses_small_chunks: bool,
    /// Once this is set there is room again, but each reply about this length is lost.
    pub(crate) unanswered: Option<RecordingId>,
    /// It then takes only what makes room.
    pub(crate) is_full: bool,
    /// Whether it advises a key at each checkpoint, and to keep nothing old once it is full.
    pub(crate) has_retention: bool,
    /// So many further requests are refused.
    pub(crate) refusals: usize,
    /// The answers to the next manifests and changes of a claim.
    pub(crate) errors: VecDeque<ErrorCode>,
    /// So many further chunks are stored wrongly.
    pub(crate) bad_writes: usize,
}

struct TlsListener(TcpListener, TlsAcceptor);

type Reply<T = Json<Value>> = Result<T, ApiError>;

impl FakeCluster {
    pub(crate) async fn serve(&self) -> Login {
        let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        let key = identity.signing_key.serialize_der().try_into().unwrap();
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let mut tls = rustls::ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(vec![identity.cert.der().clone()], key)
            .unwrap();
        tls.alpn_protocols = vec![b"h2".into()];
        let socket = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let nodes = vec![format!("https://{}", socket.local_addr().unwrap())];
        let routes = Router::new()
            .route("/readyz", get(async || ()))
            .route("/v1/session", get(session))
            .route("/v1/uploads", post(begin))
            .route("/v1/keep-alive", post(keep_alive))
            .route("/v1/uploads/{upload}/heartbeat", put(heartbeat))
            .route("/v1/uploads/{upload}/chunks/{hash}", put(put_chunk))
            .route("/v1/uploads/{upload}/manifest", put(put_manifest))
            .route("/v1/recordings", get(list))
            .route("/v1/recordings/{id}", patch(change_claim).delete(change_claim))
            .route("/v1/recordings/{id}/chunks/{hash}", get(get_chunk))
            .route("/v1/recordings/{id}/claim", get(get_claim))
            .route("/v1/recordings/{id}/manifest", get(get_manifest))
            .layer(DefaultBodyLimit::disable())
            .with_state(self.clone());
        tokio::spawn(axum::serve(TlsListener(socket, Arc::new(tls).into()), routes).into_future());
        let settings =
            ClientSettings { nodes, token: Secret::new("t"), ca_certificate: identity.cert.pem() };
        Login { file: "/nonexistent/client.toml".into(), settings }
    }

    pub(crate) fn store(&self) -> MutexGuard<'_, Store> {
        self.0.lock().unwrap()
    }

    fn admit(&self) -> Reply<MutexGuard<'_, Store>> {
        let mut store = self.store();
        match count_down(&mut store.refusals) {
            true => Err(ApiError::new(ErrorCode::Forbidden, "refused on purpose")),
            false => Ok(store),
        }
    }
}

impl Store {
    pub(crate) fn lose_unacknowledged_chunks(&mut self) {
        self.chunks.retain(|hash, _| self.acknowledged.contains(hash));
    }

    fn next_error(&mut self) -> Reply<()> {
        self.errors.pop_front().map_or(Ok(()), |code| Err(ApiError::new(code, "on purpose")))
    }

    fn sound_chunk(&self, hash: ChunkHash) -> Option<Bytes> {
        self.chunks.get(&hash).filter(|bytes| hash.verify(bytes).is_ok()).cloned()
    }

    pub(crate) fn grow(&mut self, manifest: &Arc<Manifest>) -> Reply<()> {
        let old = self.newest.as_ref().map(|newest| newest.chunks()).unwrap_or_default();
        let mut added = manifest.chunks().into_iter().filter(|chunk| !old.contains(chunk));
        if !added.all(|chunk| self.chunks.contains_key(&chunk.hash)) {
            return Err(ApiError::new(ErrorCode::IncompleteUpload, "the upload lacks a chunk"));
        }
        if let Some(newest) = &self.newest
            && let (id, prefix) = newest.prefix_from(manifest.facts().start).unwrap()
            && (id == manifest.id() || !manifest.continues_lists(id, &prefix))
        {
            return Err(ApiError::new(ErrorCode::BadRecording, "it is no continuation"));
        }
        self.manifests.insert(manifest.id(), manifest.clone());
        self.newest = Some(manifest.clone());
        Ok(())
    }
}

fn count_down(count: &mut usize) -> bool {
    count.checked_sub(1).map(|less| *count = less).is_some()
}

async fn session(State(cluster): State<FakeCluster>) -> Reply {
    let token = json!({ "id": "t", "user": "ann", "administrator": false, "revoked": false });
    cluster.admit().map(|_| Json(token))
}

async fn keep_alive(State(cluster): State<FakeCluster>, Json(body): Json<Value>) {
    cluster.store().keys_kept_alive.push(body["key"].clone());
}

async fn begin(
    State(cluster): State<FakeCluster>,
    Query(parameters): Query<HashMap<String, String>>,
) -> Reply {
    cluster.admit()?.uploads += 1;
    cluster.store().beginnings.push(parameters);
    Ok(Json(json!({ "id": "upload", "received": [] })))
}

async fn heartbeat(State(cluster): State<FakeCluster>, Query(news): Query<Idleness>) -> Reply {
    let mut store = cluster.admit()?;
    store.is_over |= news.over_by.is_some();
    let keep_from = if store.is_full { u32::MAX } else { 0 };
    let retention = store
        .has_retention
        .then(|| json!({ "keep_from": keep_from, "key_period_milliseconds": 0 }));
    Ok(Json(json!({ "period_milliseconds": 250, "retention": retention })))
}

async fn put_chunk(
    State(cluster): State<FakeCluster>,
    Path((_, hash)): Path<(String, ChunkHash)>,
    Query(options): Query<ChunkOptions>,
    bytes: Bytes,
) -> Reply<()> {
    let mut store = cluster.admit()?;
    let is_full = store.is_full && store.unanswered.is_none() && options.makes_room.is_none();
    if is_full || store.no_room_for.contains(&hash) {
        return Err(ApiError::new(ErrorCode::StoreFull, "the store is full"));
    }
    if store.refuses_small_chunks && bytes.len() < crate::LARGE {
        return Err(ApiError::new(ErrorCode::Forbidden, "refused on purpose"));
    }
    let bytes = if count_down(&mut store.bad_writes) { vec![0; bytes.len()].into() } else { bytes };
    store.chunks.insert(hash, bytes);
    Ok(())
}

async fn put_manifest(
    State(cluster): State<FakeCluster>,
    Query(options): Query<ManifestOptions>,
    bytes: Bytes,
) -> Reply {
    let (mut store, manifest) = (cluster.admit()?, Arc::new(Manifest::from_stored(bytes).unwrap()));
    store.next_error()?;
    if store.unanswered == Some(manifest.id()) {
        return Err(ApiError::new(ErrorCode::Internal, "the reply is lost"));
    }
    if !store.manifests.contains_key(&manifest.id()) {
        store.grow(&manifest)?;
    }
    if options.fresh.is_none() {
        if manifest.chunks().iter().any(|chunk| store.sound_chunk(chunk.hash).is_none()) {
            return Err(ApiError::new(ErrorCode::DamagedRun, "a chunk is lost or damaged"));
        }
        store.acknowledged.extend(manifest.chunks().iter().map(|chunk| chunk.hash));
    }
    Ok(Json(claim(&manifest)))
}

async fn list(State(cluster): State<FakeCluster>) -> Reply {
    Ok(Json(json!({ "recordings": Vec::from_iter(cluster.admit()?.newest.as_deref().map(claim)) })))
}

async fn get_claim(State(cluster): State<FakeCluster>, Path(id): Path<RecordingId>) -> Reply {
    let found = cluster.admit()?.manifests.get(&id).map(|manifest| Json(claim(manifest)));
    found.ok_or(ApiError::new(ErrorCode::UnknownRecording, "no recording"))
}

async fn change_claim(cluster: State<FakeCluster>, id: Path<RecordingId>) -> Reply {
    cluster.store().next_error()?;
    get_claim(cluster, id).await
}

async fn get_chunk(
    State(cluster): State<FakeCluster>,
    Path((_, hash)): Path<(RecordingId, ChunkHash)>,
) -> Reply<Bytes> {
    cluster.admit()?.sound_chunk(hash).ok_or(ApiError::new(ErrorCode::UnknownChunk, "no chunk"))
}

async fn get_manifest(
    State(cluster): State<FakeCluster>,
    Path(id): Path<RecordingId>,
) -> Reply<Bytes> {
    Ok(cluster.admit()?.manifests[&id].stored().clone())
}

fn claim(manifest: &Manifest) -> Value {
    json!({
        "id": manifest.id(), "claim": "upload", "name": "day", "owner": "ann", "readers": [],
        "uploaded_unix_seconds": 0, "chunks": 0, "stored_bytes": 0, "facts": manifest.facts(),
    })
}

impl axum::serve::Listener for TlsListener {
    type Io = TlsStream<TcpStream>;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Self::Io, SocketAddr) {
        loop {
            let (socket, peer) = self.0.accept().await.unwrap();
            _ = socket.set_nodelay(true);
            if let Ok(stream) = self.1.accept(socket).await {
                return (stream, peer);
            }
        }
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }
}
