//! Single requests to single nodes. Each goes into the history, whatever becomes of it.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use contrail_settings::ClientSettings;
use rand::seq::IteratorRandom;
use reqwest::{Certificate, Method, RequestBuilder, Response, header::RETRY_AFTER};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::history::{
    self, Digest, Exchange, GraphState, Mark, Refusal, Reply, Request, Status, Writer,
};

/// How long a first attempt may take. It doubles with each failure, so that a slow cluster gets
/// the time that it needs and a dead node does not hold a client for long.
const FIRST_PATIENCE: Duration = Duration::from_secs(2);
const DOUBLINGS_MAX: u32 = 5;
pub(super) const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// One named user of the cluster. Cheap to clone.
#[derive(Clone, Debug)]
pub(super) struct Client {
    pub name: String,
    pub settings: Arc<ClientSettings>,
    pub token: String,
    http: reqwest::Client,
    pub history: Arc<Writer>,
}

/// A request, and how to send it.
#[derive(Debug)]
pub(super) struct Call {
    pub request: Request,
    pub method: Method,
    pub path: String,
    pub body: Body,
}

#[derive(Debug)]
pub(super) enum Body {
    None,
    Json(Value),
    Bytes(Bytes),
}

impl Client {
    pub(super) fn administrator(name: &str, client_file: &Path, folder: &Path) -> Result<Client> {
        let settings = ClientSettings::load(client_file)?;
        let authority = Certificate::from_pem(settings.ca_certificate.as_bytes())?;
        // The project's own client speaks HTTP/2, so this one covers the other version.
        let http = reqwest::Client::builder().tls_certs_only([authority]).no_proxy().http1_only();
        Ok(Client {
            name: name.to_owned(),
            token: settings.token.reveal().to_owned(),
            settings: Arc::new(settings),
            http: http.build()?,
            history: Arc::new(Writer::append_to(folder)?),
        })
    }

    pub(super) fn renamed(&self, name: String) -> Client {
        Client { name, ..self.clone() }
    }

    pub(super) async fn new_user(&self, name: String) -> Result<Client> {
        let body = Body::Json(json!({ "user": name }));
        let call = Call::new(Request::IssueToken, Method::POST, "/v1/tokens".into(), body);
        let (reply, body) = self.insist(&call).await;
        let token = field(&body, "secret").with_context(|| format!("no token: {reply:?}"))?;
        Ok(Client { token, ..self.renamed(name) })
    }

    pub(super) fn any_node(&self) -> &str {
        self.node_other_than("")
    }

    /// Unless there is no other.
    pub(super) fn node_other_than(&self, failed: &str) -> &str {
        let others = self.settings.nodes.iter().filter(|node| *node != failed);
        others.choose(&mut rand::rng()).unwrap_or(&self.settings.nodes[0])
    }

    /// Asks one node after another until the outcome is known. The caller bounds the time.
    pub(super) async fn insist(&self, call: &Call) -> (Reply, Bytes) {
        self.insist_by(&mut self.any_node(), call, |_| self.any_node()).await
    }

    /// The same for a client that times the cluster, and must not count its own waits for a paused node again and
    /// again. It leaves `node` only if that fails.
    pub(super) async fn insist_at<'a>(&'a self, node: &mut &'a str, call: &Call) -> (Reply, Bytes) {
        self.insist_by(node, call, |failed| self.node_other_than(failed)).await
    }

    async fn insist_by<'a>(
        &self,
        node: &mut &'a str,
        call: &Call,
        next_node: impl Fn(&str) -> &'a str,
    ) -> (Reply, Bytes) {
        let mut failures = 0;
        loop {
            let (reply, body) = self.attempt_at(node, call, patience(failures)).await;
            if !reply.is_open() {
                return (reply, body);
            }
            failures += u32::from(matches!(&reply, Reply::Lost(reason) if reason == SILENCE));
            *node = next_node(node);
            sleep(RETRY_PAUSE).await;
        }
    }

    pub(super) async fn attempt(&self, call: &Call, patience: Duration) -> (Reply, Bytes) {
        self.attempt_at(self.any_node(), call, patience).await
    }

    pub(super) async fn attempt_at(
        &self,
        node: &str,
        call: &Call,
        patience: Duration,
    ) -> (Reply, Bytes) {
        let mut pending = self.begin(node, call.request.clone());
        let exchange = async {
            let body = accept(self.build(node, call).send().await).await?.bytes().await;
            body.map_err(lost)
        };
        let (reply, body) = match timeout(patience, exchange).await {
            Ok(Ok(body)) => (interpret(&call.request, &body), body),
            Ok(Err(reply)) => (reply, Bytes::new()),
            Err(_) => (Reply::Lost(SILENCE.into()), Bytes::new()),
        };
        pending.reply = reply.clone();
        (reply, body)
    }

    pub(super) fn build(&self, node: &str, call: &Call) -> RequestBuilder {
        let url = format!("{}{}", node.trim_end_matches('/'), call.path);
        let mut builder = self.http.request(call.method.clone(), url).bearer_auth(&self.token);
        if let Request::Submit(submission) = &call.request {
            builder = builder.header("idempotency-key", submission.mark.0);
        }
        match &call.body {
            Body::None => builder,
            Body::Json(value) => builder.json(value),
            Body::Bytes(bytes) => builder.body(bytes.clone()),
        }
    }

    pub(super) fn begin(&self, node: &str, request: Request) -> Pending<'_> {
        let reply = Reply::Lost(GAVE_UP.into());
        Pending { client: self, node: node.to_owned(), began: history::now(), request, reply }
    }
}

pub(super) const SILENCE: &str = "silence";
pub(super) const GAVE_UP: &str = "the client stopped waiting";

/// Writes an exchange down when dropped, so that one that is cut short is there too.
#[derive(Debug)]
pub(super) struct Pending<'a> {
    client: &'a Client,
    node: String,
    began: history::Seconds,
    request: Request,
    pub reply: Reply,
}

impl Drop for Pending<'_> {
    fn drop(&mut self) {
        self.client.history.write(&Exchange {
            client: self.client.name.clone(),
            node: self.node.clone(),
            began: self.began,
            ended: history::now(),
            request: self.request.clone(),
            reply: self.reply.clone(),
        });
    }
}

impl Call {
    pub(super) fn new(request: Request, method: Method, path: String, body: Body) -> Call {
        Call { request, method, path, body }
    }

    pub(super) fn get(request: Request, path: String) -> Call {
        Call::new(request, Method::GET, path, Body::None)
    }

    pub(super) fn status(query: &str) -> Call {
        Call::get(Request::Status { query: query.into() }, format!("/v1/queries/{query}"))
    }
}

pub(super) fn patience(failures: u32) -> Duration {
    FIRST_PATIENCE * (1 << failures.min(DOUBLINGS_MAX))
}

/// Passes a successful response on, and turns anything else into its reply.
pub(super) async fn accept(sent: reqwest::Result<Response>) -> Result<Response, Reply> {
    let response = sent.map_err(lost)?;
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    let header = response.headers().get(RETRY_AFTER);
    let retry_after_seconds = header.and_then(|value| value.to_str().ok()?.parse().ok());
    let body = response.bytes().await.map_err(lost)?;
    Err(match serde_json::from_slice(&body) {
        Ok(refusal) => Reply::Refused(Refusal { retry_after_seconds, ..refusal }),
        Err(_) => Reply::Garbled(format!("{status}: {}", String::from_utf8_lossy(&body))),
    })
}

/// A string at the top of a JSON object.
pub(super) fn field(body: &[u8], name: &str) -> Option<String> {
    Some(serde_json::from_slice::<Value>(body).ok()?[name].as_str()?.to_owned())
}

fn lost(error: reqwest::Error) -> Reply {
    Reply::Lost(anyhow::Error::from(error).root_cause().to_string())
}

fn interpret(request: &Request, body: &[u8]) -> Reply {
    let json = || serde_json::from_slice::<Value>(body).ok();
    let reply = match request {
        Request::Save { .. } => field(body, "id").map(|recording| Reply::Saved { recording }),
        Request::Fetch { .. } => Some(Reply::Object { blake3: blake3::hash(body).to_string() }),
        Request::Submit(_) | Request::Status { .. } | Request::Cancel { .. } => {
            json().as_ref().and_then(status).map(Reply::Query)
        }
        Request::ListQueries => json().and_then(|page| {
            page["queries"]
                .as_array()?
                .iter()
                .map(status)
                .collect::<Option<_>>()
                .map(Reply::Queries)
        }),
        Request::Link { .. } => {
            json().and_then(|graph| GraphState::deserialize(&graph["state"]).ok()).map(Reply::Graph)
        }
        Request::Explain(_) => serde_json::from_slice(body).ok().map(Reply::Explanation),
        Request::Search(_) => serde_json::from_slice(body).ok().map(Reply::Events),
        _ => Some(Reply::Done),
    };
    reply.unwrap_or_else(|| Reply::Garbled(String::from_utf8_lossy(body).into()))
}

fn status(value: &Value) -> Option<Status> {
    let first_event = |term: &Value| term["events"][0].as_str()?.parse().ok();
    let terms = value["query"]["sinks"].as_array().into_iter().flatten();
    let mark = terms.filter_map(first_event).find(|&event| event >= Mark::LEAST).map(Mark);
    let rows_in_reply = value["text"].as_str().map(|text| Digest::of(text.as_bytes()));
    let (mut value, is_on_demand) = (value.clone(), value["answer"]["on_demand"] == true);
    if is_on_demand {
        value["answer"] = Value::Null;
    }
    Some(Status { mark, rows_in_reply, is_on_demand, ..Status::deserialize(value).ok()? })
}
