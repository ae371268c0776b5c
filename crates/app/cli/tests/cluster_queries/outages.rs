//! Getting past the outages that no test has caused.
//!
//! On a crowded machine, etcd, the store, a node or the test itself can stand still for seconds. Nodes
//! then answer `unavailable`, which tells a client to ask again. [`Client`] does so, and these helpers
//! do the same for requests that a test makes without it.

use std::collections::HashMap;
use std::io::Write;
use std::sync::Mutex;
use std::time::Duration;

use contrail_api::{ErrorCode, Note};
use contrail_client::{Client, Node};
use reqwest::{RequestBuilder, Response, StatusCode};

use crate::harness::{Site, echo, ended, eventually, within_limit};
use crate::strangers::trusting;

const RETRY_PAUSE: Duration = Duration::from_millis(200);
const TRIALS_MAX: u64 = 5;
const LOG_FILTER: &str = "warn,contrail_node::streams=info,contrail_node::queries::takeover=info";

/// Of the nodes that are tasks of the test.
static TASKS_LOG: Mutex<Vec<u8>> = Mutex::new(Vec::new());

struct TasksLogWriter;

/// How often a node has logged that it must do without etcd or the store.
struct OutageCounts {
    begun: usize,
    ended: usize,
}

/// Repeats a call until it succeeds. Each error is printed.
pub(crate) async fn until_ok<T, E: std::fmt::Debug>(
    what: &str,
    mut call: impl AsyncFnMut() -> Result<T, E>,
) -> T {
    let repeat = async {
        loop {
            match call().await {
                Ok(value) => return value,
                Err(error) => eprintln!("{what}: {error:?}"),
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    };
    within_limit(what, repeat).await
}

/// For a fault that must strike a running query, which may have ended if the test itself has stalled.
/// Each trial gets its number, checks its answer, and says whether the fault came in time.
pub(crate) async fn until_a_fault_strikes(mut trial: impl AsyncFnMut(u64) -> bool) {
    for number in 0..TRIALS_MAX {
        if trial(number).await {
            return;
        }
        eprintln!("the fault of trial {number} has missed its query");
    }
    panic!("the fault has missed each query");
}

/// The first response that is not a 503.
pub(crate) async fn verdict(build: impl Fn() -> RequestBuilder) -> Response {
    until_ok("a verdict", async || match build().send().await {
        Ok(refusal) if refusal.status() == StatusCode::SERVICE_UNAVAILABLE => {
            Err(refusal.text().await.unwrap_or_default())
        }
        outcome => outcome.map_err(|error| format!("{error:?}")),
    })
    .await
}

/// A stream of `ndjson` results that has been read up to its first row. If the answer is large, the
/// stream then waits only for its reader, and so no outage ends it.
pub(crate) async fn stream_with_rows(build: impl Fn() -> RequestBuilder) -> Response {
    until_ok("the first row", async || {
        let (mut response, mut text) =
            (verdict(&build).await.error_for_status().unwrap(), String::new());
        while !text.contains(r#"{"sink":"#) {
            let Some(chunk) = response.chunk().await.map_err(|error| error.to_string())? else {
                assert!(sends_reader_away(&text), "{text}");
                return Err(text);
            };
            text += &String::from_utf8_lossy(&chunk);
        }
        Ok(response)
    })
    .await
}

/// The text of the first stream of results that does not [send its reader away](sends_reader_away).
pub(crate) async fn whole_stream(
    client: &Client,
    build: impl Fn(&Node) -> RequestBuilder,
) -> String {
    until_ok("a whole stream", async || {
        let text = client.exchange(&build, Response::text).await.unwrap();
        if sends_reader_away(&text) { Err(text.lines().last().map(String::from)) } else { Ok(text) }
    })
    .await
}

/// Whether a stream of results ends with `unavailable`.
pub(crate) fn sends_reader_away(stream: &str) -> bool {
    let last = stream.lines().last().unwrap_or_default().trim_start_matches('#');
    matches!(serde_json::from_str(last), Ok(Note::Error(error)) if error.code == ErrorCode::Unavailable)
}

/// Has the nodes that are tasks write to [`Site::log`], and to the output of a test that fails.
pub(crate) fn log_tasks() {
    let logs = tracing_subscriber::fmt().with_env_filter(LOG_FILTER).with_writer(|| TasksLogWriter);
    // It fails if it has been done already.
    _ = logs.json().flatten_event(true).with_span_list(false).try_init();
}

impl Site {
    /// What all nodes have logged.
    pub(crate) fn log(&self) -> String {
        let nodes = (0..).map_while(|index| self.cluster.status(&format!("node-{index}")).ok());
        let mut log = TASKS_LOG.lock().unwrap().clone();
        nodes.for_each(|node| log.extend(std::fs::read(node.log).unwrap_or_default()));
        String::from_utf8_lossy(&log).into()
    }

    /// For what a node rightly gives up in an outage, such as answering from a graph. `holds` also names the node that
    /// has answered. It may be false once, if that node has logged an outage meanwhile.
    pub(crate) async fn holds_but_for_an_outage(
        &self,
        what: &str,
        holds: impl AsyncFn() -> (bool, String),
    ) {
        let nodes = (0..).map(|index| format!("node-{index}"));
        let before = HashMap::<_, _>::from_iter(
            nodes.map_while(|node| self.outages_of(&node).map(|outages| (node, outages))),
        );
        let (false, node) = holds().await else { return };
        let outages = || self.outages_of(&node).unwrap();
        assert!(outages().begun > before[&node].ended, "it is not so that {what}");
        eventually("the outage is over", async || outages().ended >= outages().begun).await;
        assert!(holds().await.0, "even after an outage, it is not so that {what}");
    }

    /// Since its last start. Nodes that are tasks share one log, and so their counts.
    fn outages_of(&self, node: &str) -> Option<OutageCounts> {
        let own = std::fs::read(self.cluster.status(node).ok()?.log).unwrap_or_default();
        let own = String::from_utf8_lossy(&own);
        let log = String::from_utf8_lossy(&TASKS_LOG.lock().unwrap()).into_owned()
            + own.rsplit("supervisor: Starting\n").next().unwrap_or_default();
        let count = |is_present: bool| {
            let changes = ["NoStore", "LostEtcd"].map(|condition| {
                log.matches(&format!(r#""condition":"{condition}","is_present":{is_present}"#))
                    .count()
            });
            changes.iter().sum()
        };
        Some(OutageCounts { begun: count(true), ended: count(false) })
    }
}

impl Write for TasksLogWriter {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        eprint!("{}", String::from_utf8_lossy(bytes));
        TASKS_LOG.lock().unwrap().write(bytes)
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

/// The other tests repeat a request after a 503, so only this one sees refusals that have no cause.
#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_with_no_outage_refuses_next_to_nothing() {
    const ROUNDS: usize = 30;
    /// An election in etcd can fail a request, and is too short to be logged.
    const REFUSALS_MAX: usize = 3;
    let site = Site::start(1).await;
    let recording = site.record_echo(1).await;
    let query = site.client.submit(&recording, &echo(1).0).await.unwrap().id;
    ended(&site.client, &query).await;
    let (settings, http) = (site.settings_for(0), trusting(&site).build().unwrap());
    let paths = [
        "recordings".into(),
        format!("recordings/{recording}"),
        "queries".into(),
        format!("queries/{query}"),
        format!("queries/{query}/results"),
    ];
    site.holds_but_for_an_outage("next to nothing is refused", async || {
        let mut refusals = 0;
        for path in paths.iter().cycle().take(ROUNDS * paths.len()) {
            let request = http.get(format!("{}/v1/{path}", settings.nodes[0]));
            let reply = request.bearer_auth(settings.token.reveal()).send().await;
            if let Err(refusal) = async { reply?.error_for_status()?.bytes().await }.await {
                eprintln!("{refusal}");
                refusals += 1;
                tokio::time::sleep(Duration::from_secs(2)).await;
            }
        }
        (refusals <= REFUSALS_MAX, "node-0".into())
    })
    .await;
}
