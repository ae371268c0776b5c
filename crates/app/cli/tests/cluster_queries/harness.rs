//! A cluster, recordings for it, and ways to ask it things.

use std::{
    fmt::Write, net::SocketAddr, ops::ControlFlow, process::Output, sync::Arc, time::Duration,
};

use contrail_api::{IssuedToken, NewToken, Progress, QueryState, QueryStatus};
use contrail_client::Client;
use contrail_engine::Launcher;
use contrail_launcher::testing::{TestCluster, die_with_this_thread};
use contrail_machine::{Channel, InstructionCount, Time};
use contrail_oracle::Plan;
use contrail_query::{Query, Range, Selector, Term, canonical_text};
use contrail_recording::{Message, Messages, Options, Recording, Traffic};
use contrail_settings::{ClientSettings, Limits, NodeSettings, Secret};
use contrail_workload::{Generated, Guest, Workload};
use object_store::{ObjectStore, memory::InMemory};
use tokio::task::{JoinHandle, block_in_place};
use tokio::{io::AsyncWriteExt, net::TcpStream};
use tokio_util::sync::CancellationToken;

use crate::outages::{log_tasks, until_ok};

pub(crate) const PROGRAM: &str = env!("CARGO_BIN_EXE_contrail");
/// Only there to turn a hang into a failure, on however slow a machine.
const LIMIT: Duration = Duration::from_secs(300);
pub(crate) const ECHO_MESSAGE_BYTES: u64 = 1000;

pub(crate) struct Site {
    pub(crate) cluster: TestCluster,
    pub(crate) client: Client,
}

impl Site {
    /// Each node is a process, which a test may kill. The cluster is [light](TestCluster::light).
    pub(crate) async fn start(nodes: u8) -> Site {
        let cluster = block_in_place(|| TestCluster::light(nodes)?.with_nodes(PROGRAM.as_ref()));
        Site::around(cluster.unwrap(), nodes).await
    }

    /// The same with Ceph for the store.
    pub(crate) async fn start_on_ceph(nodes: u8) -> Site {
        let cluster = block_in_place(|| TestCluster::whole(PROGRAM.as_ref(), nodes)).unwrap();
        Site::around(cluster, nodes).await
    }

    /// The nodes are tasks of the test.
    pub(crate) async fn with_limits(nodes: u8, limits: Limits) -> Site {
        Site::with_settings(nodes, |settings| settings.limits = limits.clone()).await
    }

    pub(crate) async fn with_settings(nodes: u8, adjust: impl Fn(&mut NodeSettings)) -> Site {
        let cluster = block_in_place(|| TestCluster::light(nodes)).unwrap();
        for index in 0..nodes {
            let mut settings = cluster.node_settings(index).unwrap();
            adjust(&mut settings);
            NodeTask::start(settings);
        }
        Site::around(cluster, nodes).await
    }

    pub(crate) async fn around(cluster: TestCluster, nodes: u8) -> Site {
        let client = Client::new(&cluster.client_settings().unwrap()).unwrap();
        let site = Site { cluster, client };
        for index in 0..nodes {
            let client = site.through(index);
            let knows_all =
                async || client.cluster().await.unwrap().nodes.len() == usize::from(nodes);
            eventually("every node knows the others", knows_all).await;
        }
        site
    }

    /// A client that knows only `node-INDEX`.
    pub(crate) fn through(&self, index: u8) -> Client {
        Client::new(&self.settings_for(index)).unwrap()
    }

    /// A client of a node that must read the query's answer from the store. Its coordinator may not.
    pub(crate) fn through_other_than(&self, coordinator: &str) -> Client {
        self.through((coordinator != "node-1").into())
    }

    pub(crate) fn through_as(&self, index: u8, token: &str) -> Client {
        let settings = ClientSettings { token: Secret::new(token), ..self.settings_for(index) };
        Client::new(&settings).unwrap()
    }

    pub(crate) async fn token_for(&self, user: &str) -> IssuedToken {
        let request = NewToken { user: user.into(), ..NewToken::default() };
        self.client.issue_token(&request).await.unwrap()
    }

    pub(crate) fn settings_for(&self, index: u8) -> ClientSettings {
        let address = self.cluster.node_settings(index).unwrap().api.advertise;
        let nodes = vec![format!("https://{address}")];
        ClientSettings { nodes, ..self.cluster.client_settings().unwrap() }
    }

    /// Does something to the cluster's processes.
    pub(crate) fn on(
        &self,
        names: &[&str],
        act: impl Fn(&TestCluster, &str) -> anyhow::Result<()>,
    ) {
        block_in_place(|| names.iter().for_each(|name| act(&self.cluster, name).unwrap()));
    }

    /// Waits until some node vouches for etcd, so that readers no longer need the store.
    pub(crate) async fn await_witness(&self) {
        let (mark, unsigned) = ("/contrail/catalog/watch-marks/test", "asked");
        self.etcd_put(mark, unsigned).await;
        let is_signed = async || self.etcd_get(mark).await.is_some_and(|it| it != unsigned);
        eventually("a node vouches for etcd", is_signed).await;
    }

    pub(crate) async fn etcd_get(&self, key: &str) -> Option<String> {
        until_ok("a read of etcd", async || off_the_runtime(|| self.cluster.etcd_get(key))).await
    }

    pub(crate) async fn etcd_put(&self, key: &str, value: &str) {
        let put = async || off_the_runtime(|| self.cluster.etcd_put(key, value));
        until_ok("a write to etcd", put).await;
    }

    pub(crate) async fn record(&self, elf: &[u8], traffic: &mut dyn Traffic, every: u64) -> String {
        let store: Arc<dyn ObjectStore> = Arc::new(InMemory::new());
        let (options, mut carry_on) =
            (Options::checkpoint_every(every), |_| ControlFlow::Continue(()));
        block_in_place(|| {
            contrail_recording::record(store.clone(), elf, traffic, &options, &mut carry_on)
        })
        .unwrap();
        self.upload(&*store).await
    }

    /// A run whose outputs are its inputs, so that [`echo`] can ask for an answer of any size.
    pub(crate) async fn record_echo(&self, messages: u64) -> String {
        let bytes = vec![0; ECHO_MESSAGE_BYTES as usize];
        let message =
            |time| Message { time: Time(time), channel: Channel(1), bytes: bytes.clone() };
        let elf = contrail_testkit::echo_elf(ECHO_MESSAGE_BYTES as u32);
        self.record(&elf, &mut Messages::new((0..messages).map(message)), messages).await
    }

    /// A run for [`shuffle`]. An echo's answer is tiny as sets, however long its text.
    pub(crate) async fn record_shuffle(&self, messages: u64) -> String {
        let bytes = vec![0; contrail_testkit::SHUFFLED_BYTES as usize];
        let message =
            |time| Message { time: Time(time), channel: Channel(1), bytes: bytes.clone() };
        let mut traffic = Messages::new((0..messages).map(message));
        self.record(&contrail_testkit::shuffle_elf(), &mut traffic, 10_000_000).await
    }

    pub(crate) async fn generate(&self, guest: Guest, instructions: u64, seed: u64) -> Generated {
        let workload = Workload::new(guest, InstructionCount(instructions), seed).unwrap();
        let store: Arc<dyn ObjectStore> = Arc::new(InMemory::new());
        let (options, mut carry_on) = (workload.options(), |_| ControlFlow::Continue(()));
        let generated =
            block_in_place(|| workload.record(store.clone(), &options, None, &mut carry_on));
        self.upload(&*store).await;
        generated.unwrap()
    }

    pub(crate) async fn upload(&self, store: &dyn ObjectStore) -> String {
        self.client.upload(store, "test", &|_, _| ()).await.unwrap().to_string()
    }

    /// Runs `contrail` against the cluster, with `input` as its standard input.
    pub(crate) async fn run(&self, arguments: &str, input: &str) -> Output {
        let piped = std::process::Stdio::piped;
        let mut child = tokio::process::Command::new(PROGRAM)
            .args(arguments.split(' '))
            .env("CONTRAIL_CLUSTER", self.cluster.client_file())
            .stdin(piped())
            .stdout(piped())
            .stderr(piped())
            .kill_on_drop(true)
            .spawn()
            .unwrap();
        // A command that reads no input may have ended already.
        _ = child.stdin.take().unwrap().write_all(input.as_bytes()).await;
        within_limit(arguments, child.wait_with_output()).await.unwrap()
    }

    /// A query keeps its recording for a moment after its last row.
    pub(crate) async fn delete_once_unused(&self, recording: &str) {
        let is_deleted = async || {
            let output = self.run(&format!("recordings delete {recording}"), "").await;
            let said = String::from_utf8_lossy(&output.stderr);
            assert!(output.status.success() || said.contains("query"), "{said}");
            output.status.success()
        };
        eventually("it is deleted once its queries have ended", is_deleted).await;
    }

    /// The standard output of a command that must succeed.
    pub(crate) async fn ok(&self, arguments: &str, input: &str) -> String {
        let Output { status, stdout, stderr } = self.run(arguments, input).await;
        assert!(status.success(), "{arguments}: {status}: {}", String::from_utf8_lossy(&stderr));
        String::from_utf8(stdout).unwrap()
    }
}

/// For a call that blocks, and refuses to run on a runtime's thread.
fn off_the_runtime<T: Send>(call: impl FnOnce() -> T + Send) -> T {
    block_in_place(|| std::thread::scope(|scope| scope.spawn(call).join().unwrap()))
}

pub(crate) const GATEWAYS: &[&str] = &["gateway-0", "gateway-1"];

/// A query about the first `messages` of an echo recording, and its answer.
pub(crate) fn echo(messages: u64) -> (Query, String) {
    let mut answer = String::new();
    (0..messages * ECHO_MESSAGE_BYTES).for_each(|at| writeln!(answer, "{at}\t{at}").unwrap());
    (about_first(messages), answer)
}

pub(crate) fn about_first(messages: u64) -> Query {
    let events = Range { first: 0, last: messages - 1 };
    Query {
        sinks: Selector { terms: vec![Term { events, ..Term::EVERYTHING }] },
        ..Query::default()
    }
}

/// The same for a shuffle. Each 37 messages fill a stored part.
pub(crate) fn shuffle(messages: u64) -> (Query, String) {
    (about_first(messages), contrail_testkit::shuffled_answer(messages))
}

/// The objects that hold a query's answer.
pub(crate) async fn parts_in(store: &dyn ObjectStore, id: &str) -> Vec<object_store::path::Path> {
    let objects = futures::TryStreamExt::try_collect::<Vec<_>>(
        store.list(Some(&format!("answers/{id}").into())),
    );
    let names = objects.await.unwrap().into_iter().map(|object| object.location);
    names.filter(|name| !matches!(name.filename(), Some("trace" | "beginning"))).collect()
}

/// The same without what earlier attempts have left, for a query that is done.
pub(crate) async fn final_parts_in(
    store: &dyn ObjectStore,
    id: &str,
) -> Vec<object_store::path::Path> {
    let attempt_of =
        |part: &object_store::path::Path| part.filename()?.split_once('-')?.0.parse::<u32>().ok();
    let mut parts = parts_in(store, id).await;
    let last = parts.iter().map(attempt_of).max().flatten();
    parts.retain(|part| attempt_of(part) == last);
    parts
}

pub(crate) async fn oracle(recording: &Recording, query: &Query) -> String {
    let (plan, mut text) = (Plan::new(recording, query).await.unwrap(), String::new());
    let mut gather = |rows: &[_], _| {
        text += &canonical_text(rows);
        ControlFlow::Continue(())
    };
    block_in_place(|| plan.run(8 << 30, &mut gather)).unwrap();
    text
}

pub(crate) async fn assert_answer(client: &Client, id: &str, expected: &str) {
    let answer = within_limit("the answer", client.answer(id)).await.unwrap();
    assert!(answer == expected, "{} bytes came, of {}", answer.len(), expected.len());
}

pub(crate) async fn ended(client: &Client, id: &str) -> QueryStatus {
    let has_ended = async || client.status(id).await.unwrap().state != QueryState::Running;
    eventually("the query ends", has_ended).await;
    client.status(id).await.unwrap()
}

/// The first status that shows such progress, or the query's end.
pub(crate) async fn ended_or_at(
    client: &Client,
    id: &str,
    is_far_enough: impl Fn(&Progress) -> bool,
) -> QueryStatus {
    let found = std::cell::OnceCell::new();
    eventually("the query makes progress", async || {
        let status = client.status(id).await.unwrap();
        (status.state != QueryState::Running
            || status.progress.as_ref().is_some_and(&is_far_enough))
            && found.set(status).is_ok()
    })
    .await;
    found.into_inner().unwrap()
}

pub(crate) async fn eventually(what: &str, holds: impl AsyncFn() -> bool) {
    let poll = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    within_limit(what, poll).await;
}

pub(crate) async fn within_limit<T>(what: &str, work: impl Future<Output = T>) -> T {
    tokio::time::timeout(LIMIT, work).await.unwrap_or_else(|_| panic!("timed out: {what}"))
}

/// A node that runs in the test's own process. Dropping this leaves it running.
pub(crate) struct NodeTask {
    leave: CancellationToken,
    task: JoinHandle<()>,
    addresses: [SocketAddr; 2],
}

impl NodeTask {
    pub(crate) fn start(settings: NodeSettings) -> NodeTask {
        NodeTask::with_executors(settings, executors())
    }

    pub(crate) fn with_executors(settings: NodeSettings, launcher: Launcher) -> NodeTask {
        log_tasks();
        let (leave, addresses) =
            (CancellationToken::new(), [settings.api.listen, settings.peer.listen]);
        let node = contrail_node::run(settings, launcher, leave.clone());
        NodeTask { leave, task: tokio::spawn(async { node.await.unwrap() }), addresses }
    }

    pub(crate) fn has_ended(&self) -> bool {
        self.task.is_finished()
    }

    /// Returns when another node can take its addresses.
    pub(crate) async fn stop(&mut self) {
        self.leave.cancel();
        (&mut self.task).await.unwrap();
        // A child that another test has forked holds our listeners open until it runs its program.
        for address in self.addresses {
            eventually("its port is free", async || TcpStream::connect(address).await.is_err())
                .await;
        }
    }
}

/// Starts a node as a process that nothing starts again. It writes to [`Site::log`].
pub(crate) fn spawn_node(cluster: &TestCluster, settings: &NodeSettings) -> tokio::process::Child {
    let file = cluster.client_file().with_file_name(format!("{}.toml", settings.name));
    contrail_settings::write(&file, settings).unwrap();
    let log = cluster.status(&settings.name).unwrap().log;
    let log = std::fs::File::options().append(true).create(true).open(log).unwrap();
    let mut command = tokio::process::Command::new(PROGRAM);
    command.args(["node", "--settings"]).arg(file).stderr(log);
    die_with_this_thread(command.as_std_mut());
    command.kill_on_drop(true).spawn().unwrap()
}

fn executors() -> Launcher {
    let program = env!("CARGO_BIN_EXE_contrail").into();
    let arguments = vec!["--as-executor".into(), contrail_engine::EDITION.into()];
    Launcher::Process { program, arguments }
}
