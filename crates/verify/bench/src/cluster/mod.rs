//! A cluster to measure: one that runs already, or one that is started on this machine.

mod local;

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use contrail_api::NewToken;
use contrail_client::{Client, Method};
use contrail_settings::{ClientSettings, Secret};
use futures::future::{join_all, try_join_all};
use serde::Deserialize;
use serde_json::Value;
use tokio::time::{Instant, sleep, sleep_until, timeout};

pub(crate) use self::local::{Local, Process};
use crate::ledger::{Ledger, TASK_CPU_METRIC};
use crate::program::{Call, Digest, Failure, Linked, Program, Timed};
use crate::questions::{Question, TABLE};
use crate::recordings::Recording;
use crate::relay::Relay;
use crate::{Bench, count, free_disk};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A node that is down or paused is passed over after this long.
const NODE_TIMEOUT: Duration = Duration::from_secs(1);

/// The cluster that a benchmark starts on this machine.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "The cluster")]
pub(crate) struct Shape {
    #[arg(long, value_name = "N", default_value = "4", value_parser = count)]
    pub(crate) nodes: usize,
    /// [default: the nodes divide this machine's cores]
    #[arg(long, value_name = "N", value_parser = count)]
    pub(crate) cores_per_node: Option<usize>,
    /// [default: as in `contrail cluster up`]
    #[arg(long, value_name = "SIZE")]
    pub(crate) memory_per_node: Option<ByteSize>,
    /// Of each storage daemon [default: so large that the disk fills before the store does]
    #[arg(long, value_name = "SIZE")]
    pub(crate) storage_size: Option<ByteSize>,
    #[arg(skip)]
    pub(crate) storage_hosts: Option<usize>,
    #[arg(skip)]
    pub(crate) has_namespaces: bool,
    #[arg(skip)]
    pub(crate) links_on_upload: bool,
    /// Whether every user may read each recording.
    #[arg(skip)]
    pub(crate) is_open_to_all: bool,
}

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct Choice {
    #[command(flatten)]
    shape: Shape,
    /// Use this running cluster, and start none. The token must be an administrator's
    #[arg(long, value_name = "client.toml", conflicts_with_all = ["nodes", "cores_per_node", "memory_per_node", "storage_size"])]
    cluster: Option<PathBuf>,
    /// Start the cluster in this folder, and leave it there with its recordings and graphs
    // Give it to time one program again and again, which then needs no upload and no link: those
    // take minutes at 1e11 (`journal/wide-reads.md`). Off by default, since it leaves gigabytes.
    #[arg(long, value_name = "FOLDER", conflicts_with = "cluster")]
    keep_cluster: Option<PathBuf>,
}

#[derive(Debug)]
pub(crate) struct Cluster {
    program: Program,
    client_file: PathBuf,
    client: Client,
    pub(crate) nodes: Vec<Node>,
    local: Option<Local>,
}

/// The API's documents are read loosely, so that a version may have other fields.
#[derive(Debug, Deserialize)]
pub(crate) struct Node {
    pub(crate) url: String,
    cores: usize,
    pub(crate) memory_bytes: contrail_api::Big,
}

impl Choice {
    /// A cluster that is started here will link every upload.
    pub(crate) fn linking_uploads(&self) -> Choice {
        Choice { shape: Shape { links_on_upload: true, ..self.shape.clone() }, ..self.clone() }
    }

    pub(crate) async fn open(&self, bench: &Bench) -> Result<Arc<Cluster>> {
        let program = &bench.measured;
        match (&self.cluster, &self.keep_cluster) {
            (Some(file), _) => Cluster::connect(program, file.canonicalize()?, None).await,
            (None, Some(folder)) => {
                self.shape.start_in(bench, Local::new(program, folder.clone(), None)).await
            }
            (None, None) => self.shape.start(bench, program).await,
        }
    }
}

impl Shape {
    pub(crate) async fn start(&self, bench: &Bench, program: &Program) -> Result<Arc<Cluster>> {
        let removal = tempfile::tempdir_in(&bench.scratch)?;
        let folder = removal.path().join("cluster");
        self.start_in(bench, Local::new(program, folder, Some(removal))).await
    }

    async fn start_in(&self, bench: &Bench, local: Local) -> Result<Arc<Cluster>> {
        let program = &local.program.clone();
        eprintln!("starting a cluster of {}", program.path().display());
        // A daemon's file is sparse, and four copies of what it takes at this size overfill the disk.
        let storage_size = self.storage_size.unwrap_or(ByteSize(free_disk(&bench.scratch)?.0 / 2));
        let options = [
            Some(format!("--nodes={}", self.nodes)),
            self.cores_per_node.map(|cores| format!("--cores-per-node={cores}")),
            self.memory_per_node.map(|size| format!("--memory-per-node={}MiB", size.0 >> 20)),
            Some(format!("--storage-size={}MiB", storage_size.0 >> 20)),
            self.storage_hosts.map(|count| format!("--storage-hosts={count}")),
            self.has_namespaces.then(|| "--namespaces".into()),
            self.links_on_upload.then(|| format!("--link-on-upload={TABLE}")),
            self.is_open_to_all.then(|| "--default-reader=everyone".into()),
        ];
        let client_file = local.folder.join("client.toml");
        let options = options.iter().flatten().filter(|_| !client_file.exists());
        local.call("up").args(options).text().await?;
        Cluster::connect(program, client_file, Some(local)).await
    }
}

impl Cluster {
    async fn connect(
        program: &Program,
        client_file: PathBuf,
        local: Option<Local>,
    ) -> Result<Arc<Cluster>> {
        let client = Client::new(&ClientSettings::load(&client_file)?)?;
        let mut view: Value = client.json(|node| node.request(Method::GET, "/v1/cluster")).await?;
        let nodes = serde_json::from_value(view["nodes"].take())?;
        Ok(Arc::new(Cluster { program: program.clone(), client_file, client, nodes, local }))
    }

    /// The same cluster, whose clients from now on know these nodes.
    pub(crate) fn relisted(cluster: Arc<Cluster>, nodes: Vec<String>) -> Result<Arc<Cluster>> {
        let cluster = Arc::into_inner(cluster).context("the cluster is still in use")?;
        let settings = cluster.settings_for(nodes)?;
        contrail_settings::write(&cluster.client_file, &settings)?;
        Ok(Arc::new(Cluster { client: Client::new(&settings)?, ..cluster }))
    }

    pub(crate) fn client(&self) -> &Client {
        &self.client
    }

    /// The settings of a user who is no administrator.
    pub(crate) async fn settings_of(&self, user: String) -> Result<ClientSettings> {
        let request =
            NewToken { user, administrator: false, groups: Vec::new(), valid_seconds: None };
        let token = Secret::new(self.client.issue_token(&request).await?.secret);
        Ok(ClientSettings { token, ..ClientSettings::load(&self.client_file)? })
    }

    /// Whether no node has a job.
    pub(crate) async fn is_idle(&self) -> Result<bool> {
        let page = self.request(Method::GET, "/v1/cluster/load").await?;
        Ok(page["nodes"].as_array().into_iter().flatten().all(|node| node["load"]["queries"] == 0))
    }

    pub(crate) fn client_file(&self) -> &Path {
        &self.client_file
    }

    pub(crate) fn local(&self) -> Result<&Local> {
        self.local.as_ref().context("that can be done only to a cluster that the benchmark starts")
    }

    pub(crate) fn cores(&self) -> usize {
        self.nodes.iter().map(|node| node.cores).sum()
    }

    pub(crate) fn call(&self) -> Call {
        Call::new(self.program.path())
            .with(|command| command.env("CONTRAIL_CLUSTER", &self.client_file))
    }

    /// Makes sure that the cluster has the recording.
    pub(crate) async fn upload(&self, recording: &Recording) -> Result<()> {
        if recording.is_local() {
            let copy = recording.fresh_copy()?;
            let id = self.call().arg("upload").arg(copy.path()).text().await?;
            ensure!(id == recording.facts.id, "the upload has another ID: {id}");
        }
        Ok(())
    }

    pub(crate) async fn link(&self, recording: &Recording, policy: &str) -> Linked {
        let linked =
            self.call().timeout(self.program.timeout).link(&recording.facts.id, policy).await;
        let (guest, seconds) = (recording.guest.name, linked.timed.elapsed);
        match &linked.timed.answer {
            Ok(_) if linked.has_graph => eprintln!("{guest}, {policy}: linked in {seconds:.2} s"),
            Ok(_) => eprintln!("{guest}, {policy}: too large to link, found in {seconds:.2} s"),
            Err(failure) => eprintln!("{guest}, {policy}: linking failed: {failure}"),
        }
        linked
    }

    pub(crate) fn cold_query(&self, recording: &Recording, query: String) -> Call {
        let call = self.call().query(&recording.facts.id, query);
        call.args(self.program.cold_options()).timeout(self.program.timeout)
    }

    pub(crate) async fn ask(&self, question: &Question) -> Timed {
        self.ask_until(question, Instant::now(), self.program.timeout).await
    }

    /// As if the recording had no graph.
    pub(crate) async fn ask_cold(&self, question: &Question) -> Timed {
        let (due, limit) = (Instant::now(), self.program.timeout);
        let call = submission(self.call().timeout(limit), question);
        self.answer(call.args(self.program.cold_options()), due, limit).await
    }

    pub(crate) fn timeout(&self) -> Duration {
        self.program.timeout
    }

    /// Looks until it finds something. After the time limit, `complaint` is the error.
    pub(crate) async fn wait_for<T, F: Future<Output = Result<Option<T>>>>(
        &self,
        complaint: &str,
        look: impl Fn() -> F,
    ) -> Result<T> {
        let deadline = Instant::now() + self.timeout();
        loop {
            let next_look = Instant::now() + POLL_INTERVAL;
            if let Some(found) = look().await? {
                return Ok(found);
            }
            ensure!(next_look < deadline, "{complaint}");
            sleep_until(next_look).await;
        }
    }

    /// Submits once, and reads the answer to its end. The wait counts from `due`.
    pub(crate) async fn ask_until(
        &self,
        question: &Question,
        due: Instant,
        limit: Duration,
    ) -> Timed {
        self.answer(submission(self.call().timeout(limit), question), due, limit).await
    }

    async fn answer(&self, submission: Call, due: Instant, limit: Duration) -> Timed {
        let reply = submission.arg("--json").text().await;
        let elapsed = due.elapsed().as_secs_f64();
        let parse = |text: String| {
            serde_json::from_str::<Value>(&text).map_err(|error| Failure::Error(error.to_string()))
        };
        let status = match reply.and_then(parse) {
            Ok(status) => status,
            Err(failure) => {
                let answer = Err(failure);
                return Timed { answer, first_row: None, elapsed, core_seconds: 0.0, id: None };
            }
        };
        let id = status["id"].as_str().unwrap_or_default();
        let Some(text) = status["text"].as_str() else { return self.results(id, due, limit).await };
        Timed {
            answer: Ok(Digest::of(blake3::Hasher::new().update(text.as_bytes()))),
            first_row: (!text.is_empty()).then_some(elapsed),
            elapsed,
            core_seconds: status["progress"]["core_seconds"].as_f64().unwrap_or_default(),
            id: Some(id.into()),
        }
    }

    /// A query that passes its limit is cancelled.
    pub(crate) async fn results(&self, id: &str, due: Instant, limit: Duration) -> Timed {
        let call = self.call().args(["results", id, "--format", "canonical"]);
        let timed = call.timeout(limit.saturating_sub(due.elapsed())).time_from(due).await;
        let (method, action) = match timed.answer {
            Err(Failure::TimedOut) => (Method::POST, "/cancel"),
            _ => (Method::GET, ""),
        };
        let status = self.request(method, &format!("/v1/queries/{id}{action}")).await;
        let core_seconds =
            status.ok().and_then(|status| status["progress"]["core_seconds"].as_f64());
        Timed { core_seconds: core_seconds.unwrap_or_default(), id: Some(id.into()), ..timed }
    }

    /// For a `query` command that was stopped, and so never said what its query's ID is.
    pub(crate) async fn cancel_queries_on(&self, recording: &Recording) -> Result<()> {
        let running = self.request(Method::GET, "/v1/queries?state=running").await?;
        for query in running["queries"].as_array().into_iter().flatten() {
            if let Some(id) =
                query["id"].as_str().filter(|_| query["recording"] == recording.facts.id)
            {
                self.request(Method::POST, &format!("/v1/queries/{id}/cancel")).await?;
            }
        }
        Ok(())
    }

    async fn request(&self, method: Method, path: &str) -> Result<Value> {
        Ok(self.client.json(|node| node.request(method.clone(), path)).await?)
    }

    /// The settings of a client that knows only these nodes.
    pub(crate) fn settings_for(&self, nodes: Vec<String>) -> Result<ClientSettings> {
        Ok(ClientSettings { nodes, ..ClientSettings::load(&self.client_file)? })
    }

    fn node_clients(&self) -> Result<Vec<Client>> {
        let client = |node: &Node| Ok(Client::new(&self.settings_for(vec![node.url.clone()])?)?);
        self.nodes.iter().map(client).collect()
    }

    /// Starts every node again with an empty disk, or on a given cluster empties their caches.
    pub(crate) async fn forget(&self) -> Result<()> {
        match &self.local {
            Some(local) => local.restart_nodes(None).await,
            None => self.empty_caches().await,
        }
    }

    pub(crate) async fn empty_caches(&self) -> Result<()> {
        Ok(try_join_all(self.node_clients()?.iter().map(Client::empty_caches)).await.map(drop)?)
    }

    /// The sheets of all nodes, one after another.
    async fn metrics(&self) -> Result<String> {
        Ok(try_join_all(self.node_clients()?.iter().map(Client::metrics)).await?.concat())
    }

    /// From the store, since the nodes started.
    pub(crate) async fn graph_bytes_fetched(&self) -> Result<f64> {
        Ok(metric(&self.metrics().await?, "contrail_graph_fetched_bytes_total"))
    }

    /// Reads a query's answer again, and counts what crosses the network. That is not done while
    /// timing, since the relay would slow a large answer.
    pub(crate) async fn bytes_sent_for(&self, id: &str) -> Result<u64> {
        let nodes = Vec::from_iter(self.nodes.iter().map(|node| node.url.clone()));
        let (relay, folder) = (Relay::start(&nodes, Duration::ZERO).await?, tempfile::tempdir()?);
        let file = folder.path().join("client.toml");
        contrail_settings::write(&file, &self.settings_for(relay.urls.clone())?)?;
        let call = self.program.call(["results", id, "--format", "canonical", "--cluster"]);
        call.arg(file).timeout(self.program.timeout).time().await.answer?;
        Ok(relay.sent_bytes())
    }

    /// The core-seconds of each of these kinds of task, since the nodes started.
    pub(crate) async fn task_seconds<const N: usize>(&self, phases: [&str; N]) -> Result<[f64; N]> {
        let sheets = self.metrics().await?;
        Ok(phases.map(|phase| metric(&sheets, &format!("{TASK_CPU_METRIC}{{phase=\"{phase}\"}}"))))
    }

    /// Also returns the core-seconds that the nodes spent meanwhile.
    pub(crate) async fn metered<T>(&self, work: impl Future<Output = T>) -> Result<(T, f64)> {
        self.with_ledger(work).await.map(|(output, ledger)| (output, ledger.core_seconds()))
    }

    /// Also returns what the nodes counted meanwhile. Their metrics are read every second, so that a
    /// node that starts again loses little.
    pub(crate) async fn with_ledger<T>(
        &self,
        work: impl Future<Output = T>,
    ) -> Result<(T, Ledger)> {
        let (clients, mut ledger) = (self.node_clients()?, Ledger::default());
        let mut sample = async || {
            let sheets = clients.iter().map(|client| timeout(NODE_TIMEOUT, client.metrics()));
            for (node, sheet) in join_all(sheets).await.into_iter().enumerate() {
                if let Ok(Ok(sheet)) = sheet {
                    ledger.read(node, &sheet);
                }
            }
        };
        sample().await;
        let sampling = async {
            loop {
                sleep(NODE_TIMEOUT).await;
                sample().await;
            }
        };
        let output = tokio::select! { output = work => output, never = sampling => never };
        sample().await;
        Ok((output, ledger))
    }
}

impl fmt::Display for Cluster {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{} nodes, {} cores in all", self.nodes.len(), self.cores())
    }
}

/// Returns the query's ID.
pub(crate) async fn submit(call: Call, question: &Question) -> Result<String, Failure> {
    submission(call, question).text().await
}

fn submission(call: Call, question: &Question) -> Call {
    call.args(["submit", &question.recording.facts.id]).spec(question.unique_json())
}

/// The sum over all labels, from a sheet in Prometheus's format.
pub(crate) fn metric(sheet: &str, name: &str) -> f64 {
    let figures = sheet.lines().filter_map(|line| line.strip_prefix(name)?.rsplit_once(' '));
    let named = figures.filter(|(labels, _)| labels.is_empty() || labels.starts_with('{'));
    named.filter_map(|(_, value)| value.parse::<f64>().ok()).sum()
}
