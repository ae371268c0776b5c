//! The nodes, and the one queue of events that moves them.

mod clients;
mod faults;
mod followers;
mod graphs;
mod members;
mod planners;
mod replays;
mod streams;
mod sweeps;
mod tasks;

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    hash::{DefaultHasher, Hash, Hasher},
    rc::Rc,
    time::Duration,
};

use bytes::Bytes;
use contrail_machine::Span;
use contrail_plans::{Choice, LINK_SAVES, decode_grant, make_plan};
use contrail_scheduler::{
    Effect, ExecutorId, JobId, Limits, Load, Member, Message, NodeId, NodeSize, Part, Peer,
    QueryId, Series, TICK, TaskError, TaskId,
};
use rand::{Rng, SeedableRng, rngs::StdRng};

use self::{
    clients::Client,
    graphs::Graph,
    members::Acquaintance,
    planners::{News, PlannerThread},
    streams::Stream,
    tasks::Running,
};
pub use self::{clients::Ending, faults::Fault};
use crate::{
    Disk, Sizes, Subject, Tally, Weather,
    disk::File,
    network::{Lane, Network},
    store::Store,
};

#[derive(Debug)]
pub struct Cluster {
    pub random: StdRng,
    pub pace: Pace,
    pub tally: Tally,
    /// For the nodes that start from now on.
    pub sizes: Sizes,
    /// Whether a series is linked once one of its queries has been answered, as on a real node.
    pub links_after_queries: bool,
    /// A link that is asked for goes in about this many waves.
    pub waves_per_link: u64,
    /// It has this many shards, as if its run were longer.
    pub shards_per_link: Option<usize>,
    /// See [`Job::summary_bytes_max`](contrail_plans::Job). It is for the queries that are submitted from now on.
    pub summary_bytes_per_query: u64,
    /// The memory that each task of a query needs, apart from its replays, if that is more than none.
    pub appetites: BTreeMap<QueryId, u64>,
    /// The same for each replay of a series.
    pub replay_appetites: BTreeMap<Series, u64>,
    /// What an executor's earlier tasks add to either appetite.
    pub leftover_bytes: u64,
    /// The queries whose tasks, apart from replays, take this many times as long as others.
    pub costly_passes: BTreeMap<QueryId, u32>,
    /// The queries whose scouts take this part of the time of a restore and a plain replay. Others take only a step.
    pub(crate) scout_efforts: BTreeMap<QueryId, f64>,
    /// The queries whose clients take no text.
    pub unread: BTreeSet<QueryId>,
    /// What befalls the handovers between two nodes, even after the calm.
    pub handover_weather: Option<Weather>,
    /// What the peers have decided, apart from routine.
    pub decisions: Vec<(Duration, QueryId, contrail_scheduler::Event)>,
    /// Each planner that has given up a worker, with that worker.
    pub(crate) given_up: Vec<[NodeId; 2]>,
    graphs: BTreeMap<Series, Graph>,
    /// The nodes that wait for a graph, each with its job.
    links: BTreeSet<(NodeId, JobId)>,
    /// The run that is followed, if any.
    stream: Option<Stream>,
    now: Duration,
    /// When a task last had a core, a reader took text, a node crashed or was paused, or nobody waited.
    moved_at: Duration,
    /// By moment, and then in the order of scheduling.
    queue: BTreeMap<(Duration, u64), (NodeId, Event)>,
    scheduled: u64,
    nodes: BTreeMap<NodeId, Node>,
    /// What etcd would list. A dead node lingers in it.
    roster: Vec<Member>,
    departed: Vec<Member>,
    /// The nodes that have crashed and not started again, with when. etcd remembers their sizes for a while.
    down: BTreeMap<NodeId, (Duration, NodeSize)>,
    /// For each series, all the members that it has ever preferred.
    canvassed: BTreeMap<Series, BTreeSet<NodeId>>,
    network: Network,
    clients: Vec<Client>,
    subjects: Vec<Rc<Subject>>,
    /// The replays that have begun, if a scenario wants them noted.
    pub(crate) replays: Option<Vec<replays::Begun>>,
    poison: Option<([u8; 32], u64)>,
    /// Whether a task whose appetite passes its reservation waits for more. Otherwise it gives up.
    pub tasks_grow: bool,
    /// Whether a replay seals only at its cuts, so that two attempts at one epoch give the same bytes.
    pub seals_alike: bool,
    /// Whether replays seal across the cuts of their orders, as an executor could that its guest has taken over.
    pub ignores_cuts: bool,
    /// Every executor of this node crashes.
    sick: Option<NodeId>,
    /// Every executor that this node starts stands still.
    frozen: Option<NodeId>,
    /// This node's disk takes no file, though it offers room. Its tasks fail in this way.
    unwritable: Option<(NodeId, contrail_scheduler::Failure)>,
    /// Nodes that offer this much room for summaries, but can write none.
    nearly_full: BTreeMap<NodeId, u64>,
    /// Nodes whose tasks hang if they wait for the store.
    storeless: Vec<NodeId>,
    pub(crate) next_restore_waits: Option<(NodeId, Duration)>,
    /// Without one, every read is answered at once.
    pub(crate) store: Option<Store>,
    /// Stretches that take this many times as long to log as others.
    pub(crate) expensive: Vec<(Series, Span, f64)>,
    /// For each node's summaries.
    pub(crate) room_bytes: Option<u64>,
    /// Whether a summary that would pass that room cannot be written.
    pub(crate) is_room_enforced: bool,
    /// How many more effects are carried out before the node that asks for the next one dies.
    fuse: Option<u64>,
    /// Of every message and its moment. Two runs that agree on this took the same course.
    course: DefaultHasher,
    is_traced: bool,
}

/// How long things take. Each actual time is drawn up to these.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// For one core to replay a whole subject.
    pub replay: Duration,
    /// The least part of that which a replay may take.
    pub best_luck: f64,
    /// These two are exact.
    pub restore: Duration,
    pub seal: Duration,
    /// Sealing also takes this part of the time that the logging took.
    pub seal_share: f64,
    /// The same, in an expensive stretch.
    pub expensive_seal_share: f64,
    /// A graph that takes this long to seal has filled its memory, and is sealed at once.
    pub longest_seal: Duration,
    /// How many times faster plain replay is than logging.
    pub plain_speedup: f64,
    /// Under `index`, logging takes this many times as long, and so does each second's sealing. Its
    /// summaries are as much larger.
    pub index_factor: u32,
    pub step: Duration,
    pub least_step: Duration,
    /// Otherwise the tasks that run beside a node's cores slow no others.
    pub shares_cores: bool,
    /// Otherwise they are cut at random.
    pub reads_have_one_part: bool,
    /// For each unit of a series planner's [work](contrail_scheduler::Step::work). This one is exact.
    pub planning: Duration,
    /// For a task to write one part of an answer. This one is exact.
    pub write: Duration,
    /// For a client to come back for more rows.
    pub read: Duration,
    /// For a change of members to reach a node.
    pub news: Duration,
    /// Until a dead node leaves the roster, and its queries are taken over. This one is exact.
    /// Less than a tick stands for a closed port, which makes the death certain.
    pub lease: Duration,
    /// From then until it is back.
    pub downtime: Duration,
}

#[derive(Debug)]
struct Node {
    peer: Peer,
    planner_thread: PlannerThread,
    limits: Limits,
    paused_until: Duration,
    /// Its tasks take this many times as long.
    slowness: u32,
    tasks: BTreeMap<TaskId, Running>,
    /// Those that have been given a task, and have not been retired.
    executors: BTreeSet<ExecutorId>,
    disk: Disk,
    acquaintance: Acquaintance,
}

#[derive(Debug)]
enum Event {
    Tick,
    Message(NodeId, Bytes),
    /// From the node's peer to its series planners, or back.
    OwnMessage(Box<Message>),
    /// A step of its series planners has ended.
    Planned {
        effects: Vec<Effect>,
        is_unfinished: bool,
    },
    Members,
    /// With the generation of the task at the time.
    Task(TaskId, u64),
    Position(TaskId),
    /// As in the engine, the cost of a new task is measured between ticks too.
    Measure,
    /// With whether it has passed.
    Probed(bool),
    Read(JobId),
    Fetched(JobId, Part, Result<Bytes, TaskError>),
    /// These two outlive the node.
    LeaseEnd,
    Restart(Limits, Vec<File>),
}

/// The transport's limit.
const MOST_MESSAGE_BYTES: usize = 2 << 20;
/// A run with more than this for each node has run away.
const MOST_EVENTS: u64 = 2_000_000;
/// Longer than anything in a peer may linger, or a message be held up.
const LINGERING: Duration = Duration::from_secs(30);
/// In a cluster of up to this many nodes, invariants are checked at every event, and else at a sample.
const NODES_CHECKED: usize = 16;
/// Longer than the slowest reader, and than any wait of a peer's. Standing still for more is a deadlock.
const STANDSTILL: Duration = Duration::from_secs(60);
const SILENCE: Duration = Duration::from_secs(3);

impl Default for Pace {
    fn default() -> Pace {
        let millis = Duration::from_millis;
        Pace {
            replay: millis(20_000),
            best_luck: 0.3,
            restore: Duration::ZERO,
            seal: Duration::ZERO,
            seal_share: 0.0,
            expensive_seal_share: 0.0,
            longest_seal: Duration::MAX,
            plain_speedup: 2.5,
            index_factor: 1,
            step: millis(5),
            least_step: Duration::ZERO,
            shares_cores: false,
            reads_have_one_part: false,
            planning: Duration::ZERO,
            write: Duration::ZERO,
            read: millis(1),
            news: millis(50),
            lease: millis(2000),
            downtime: millis(3000),
        }
    }
}

impl Cluster {
    pub fn new(seed: u64) -> Cluster {
        Cluster {
            random: StdRng::seed_from_u64(seed),
            pace: Pace::default(),
            tally: Tally::default(),
            sizes: Sizes::default(),
            links_after_queries: false,
            waves_per_link: 1,
            shards_per_link: None,
            summary_bytes_per_query: u64::MAX,
            appetites: BTreeMap::new(),
            replay_appetites: BTreeMap::new(),
            leftover_bytes: 0,
            costly_passes: BTreeMap::new(),
            scout_efforts: BTreeMap::new(),
            unread: BTreeSet::new(),
            handover_weather: None,
            decisions: Vec::new(),
            given_up: Vec::new(),
            graphs: BTreeMap::new(),
            links: BTreeSet::new(),
            stream: None,
            now: Duration::ZERO,
            moved_at: Duration::ZERO,
            queue: BTreeMap::new(),
            scheduled: 0,
            nodes: BTreeMap::new(),
            roster: Vec::new(),
            departed: Vec::new(),
            down: BTreeMap::new(),
            canvassed: BTreeMap::new(),
            network: Network::default(),
            clients: Vec::new(),
            subjects: Vec::new(),
            replays: None,
            poison: None,
            tasks_grow: false,
            seals_alike: false,
            ignores_cuts: false,
            sick: None,
            frozen: None,
            unwritable: None,
            nearly_full: BTreeMap::new(),
            storeless: Vec::new(),
            next_restore_waits: None,
            store: None,
            expensive: Vec::new(),
            room_bytes: None,
            is_room_enforced: false,
            fuse: None,
            course: DefaultHasher::new(),
            // Set it to follow one failing seed (`journal/fault-campaigns.md`). Off by default,
            // since it prints every event. Neither a gain nor its cost was measured.
            is_traced: std::env::var_os("CONTRAIL_TRACE").is_some(),
        }
    }

    pub fn start(&mut self, nodes: impl IntoIterator<Item = Limits>) -> Vec<NodeId> {
        let ids = nodes.into_iter().map(|limits| self.start_node(limits, Vec::new())).collect();
        self.announce_members();
        self.run_for(self.pace.news);
        ids
    }

    /// For each node's summaries.
    pub fn set_summary_room(&mut self, bytes: u64) {
        self.room_bytes = Some(bytes);
    }

    pub fn now(&self) -> Duration {
        self.now
    }

    pub fn living(&self) -> Vec<NodeId> {
        self.nodes.keys().copied().collect()
    }

    /// The living that are not paused.
    pub fn awake(&self) -> Vec<NodeId> {
        let awake = self.nodes.iter().filter(|(_, node)| node.paused_until <= self.now);
        awake.map(|(&id, _)| id).collect()
    }

    pub fn load(&self, node: NodeId) -> Load {
        self.nodes[&node].peer.load()
    }

    pub fn run_for(&mut self, time: Duration) {
        self.run_until(time, |_| false);
    }

    /// Returns whether the condition came to hold within `limit`.
    pub fn run_until(&mut self, limit: Duration, condition: impl Fn(&Cluster) -> bool) -> bool {
        let end = self.now + limit;
        while !condition(self) {
            let Some(next) = self.queue.first_entry().filter(|next| next.key().0 <= end) else {
                self.now = end;
                return false;
            };
            let ((moment, _), (node, event)) = next.remove_entry();
            self.now = moment;
            self.handle(node, event);
        }
        true
    }

    /// Checks that every query ends within `limit`, and that the nodes then come to rest with
    /// nothing left but summaries within their budgets.
    pub fn finish(mut self, limit: Duration) -> Tally {
        self.await_endings(limit);
        assert!(
            self.run_until(limit, |cluster| !cluster.is_linking()),
            "progress: linking does not end"
        );
        self.run_for(LINGERING);
        let is_idle = |node: &Node| node.tasks.is_empty();
        let rests = self.run_until(limit, |cluster| cluster.nodes.values().all(is_idle));
        assert!(rests, "leak: tasks go on after the last query");
        self.run_for(TICK);
        let scheduled = self.tally.count("messages") + self.tally.count("tasks");
        self.run_for(SILENCE);
        let more = self.tally.count("messages") + self.tally.count("tasks") - scheduled;
        assert!(more == 0, "leak: {more} messages or tasks after the last query");
        for (id, Node { peer, limits, disk, .. }) in &self.nodes {
            let (load, held) = (peer.load(), disk.files.len());
            let summaries =
                Load { summaries: held, summary_bytes: load.summary_bytes, ..Load::default() };
            let is_clean = load == summaries && load.summary_bytes <= limits.cache_bytes;
            assert!(is_clean, "leak: node {id} is left with {load:?}, and holds {held} files");
        }
        self.tally.add("checksum of the messages", self.course.finish() as u16 as usize);
        self.tally
    }

    fn start_node(&mut self, limits: Limits, saved: Vec<File>) -> NodeId {
        let id = NodeId(self.random.random());
        let mut peer = Peer::new(id, limits, make_plan);
        let mut disk = Disk::new(id, self.sizes);
        for file in saved {
            let (series, span) = file.summary.expect("only summaries outlive a process");
            peer.adopt(series, span, disk.adopt(file));
        }
        let node = Node {
            peer,
            planner_thread: PlannerThread::new(id, limits),
            limits,
            paused_until: self.now,
            slowness: 1,
            tasks: BTreeMap::new(),
            executors: BTreeSet::new(),
            disk,
            acquaintance: Acquaintance::default(),
        };
        self.nodes.insert(id, node);
        self.roster.push(Member { id, cores: limits.cores });
        self.schedule_within(TICK, id, Event::Tick);
        id
    }

    fn handle(&mut self, id: NodeId, event: Event) {
        let paused_for = self.nodes.get(&id).map(|node| node.paused_until.saturating_sub(self.now));
        match event {
            Event::LeaseEnd => self.end_lease(id),
            Event::Restart(limits, saved) => {
                self.down.remove(&id);
                self.start_node(limits, saved);
                self.announce_members();
            }
            _ if paused_for.is_none() => {}
            _ if let Some(wait) = paused_for.filter(|wait| !wait.is_zero()) => {
                let wait = wait + self.draw(TICK / 10);
                self.schedule(wait, id, event);
            }
            Event::Tick => {
                self.schedule(TICK, id, Event::Tick);
                self.report_cpu(id);
                self.with_peer(id, Peer::tick);
                self.tell_planners(id, News::Tick);
                self.tend_stream(id);
                self.check_progress();
            }
            Event::Message(from, bytes) => {
                let message = Message::decode(&bytes).expect("limit: a message does not decode");
                self.acquaint(id, message.mentions().into_iter().chain([from]));
                self.deliver(id, from, message);
            }
            Event::OwnMessage(message) => self.deliver(id, id, *message),
            Event::Planned { effects, is_unfinished } => self.end_step(id, effects, is_unfinished),
            Event::Members => self.refresh_members(id),
            Event::Task(task, generation) => {
                self.moved_at = self.now;
                self.continue_task(id, task, generation);
            }
            Event::Measure => {
                self.report_cpu(id);
                self.with_peer(id, |_| ());
            }
            Event::Position(task) => self.report_position(id, task),
            Event::Probed(has_passed) => {
                _ = self.with_peer(id, |peer| peer.probe_ended(has_passed))
            }
            Event::Read(job) => self.read(id, job),
            Event::Fetched(job, part, text) => {
                self.moved_at = self.now;
                self.take_part(id, job, &part, text);
            }
        }
    }

    /// Work that has been accepted must keep some core or some reader busy.
    fn check_progress(&mut self) {
        if self.now - self.moved_at < TICK * 10 {
            return;
        }
        let is_busy = |node: &Node| {
            node.paused_until > self.now || node.tasks.values().any(|task| task.has_core())
        };
        let is_awaited =
            self.is_linking() || self.running().iter().any(|one| !self.unread.contains(one));
        if !is_awaited || self.nodes.values().any(is_busy) {
            self.moved_at = self.now;
        }
        assert!(
            self.now - self.moved_at < STANDSTILL,
            "progress: no task has run since {:?}, though {:?} or a link wait",
            self.moved_at,
            self.running()
        );
    }

    /// Calls a peer and carries out what it asks for. `None` if its node is dead.
    fn with_peer<T>(&mut self, id: NodeId, call: impl FnOnce(&mut Peer) -> T) -> Option<T> {
        let is_checked = self.is_check_due();
        let peer = &mut self.nodes.get_mut(&id)?.peer;
        let room_bytes = self.nearly_full.get(&id).copied().or(self.room_bytes);
        peer.set_summary_room(room_bytes.unwrap_or(u64::MAX));
        let result = call(peer);
        let effects = peer.take_effects();
        if is_checked {
            peer.check_invariants();
        }
        self.perform_all(id, effects);
        let Some(Node { tasks, limits, .. }) = self.nodes.get(&id) else { return Some(result) };
        let replays =
            tasks.values().filter(|task| task.has_core() && task.grant.task.work.logs_in_bulk());
        assert!(
            replays.count() <= limits.cores as usize,
            "limit: {id} has more replays than cores"
        );
        let memory_bytes: u64 = tasks.values().map(|task| task.grant.memory_bytes).sum();
        assert!(memory_bytes <= limits.memory_bytes, "limit: {id} passes its memory");
        Some(result)
    }

    fn deliver(&mut self, id: NodeId, from: NodeId, message: Message) {
        match message.is_for_series_planner() {
            true => self.tell_planners(id, News::Message(from, message)),
            false => _ = self.with_peer(id, |peer| peer.receive(from, message)),
        }
    }

    fn is_check_due(&self) -> bool {
        self.scheduled.is_multiple_of(self.nodes.len().div_ceil(NODES_CHECKED).max(1) as u64)
    }

    /// The node may crash on the way.
    fn perform_all(&mut self, id: NodeId, effects: Vec<Effect>) {
        for effect in effects {
            let is_internal = matches!(effect, Effect::Event(..))
                || matches!(effect, Effect::Send(to, _) if to == id);
            if !is_internal && self.fuse_burns_out() {
                return self.strike(Fault::Crash(id));
            }
            self.perform(id, effect);
        }
        self.share_cores(id);
    }

    fn perform(&mut self, id: NodeId, effect: Effect) {
        match effect {
            Effect::Send(to, message) if to == id => {
                self.schedule(Duration::ZERO, id, Event::OwnMessage(message.into()))
            }
            Effect::Send(to, message) => self.send(id, to, &message),
            Effect::Start(grant) => {
                self.start_task(id, decode_grant(grant).expect("its planner is sound"))
            }
            Effect::Suspend(task) => self.suspend_task(id, task),
            Effect::Resume(task) => self.resume_task(id, task),
            Effect::Grow(task, bytes) => self.grow_task(id, task, bytes),
            Effect::StopAt(task, cut) => self.stop_task_at(id, task, cut),
            Effect::Supply(task, frontier) => self.supply_sweep(id, task, frontier),
            Effect::Kill(task) => self.kill_task(id, task),
            Effect::Retire(executor) => _ = self.node(id).executors.remove(&executor),
            Effect::Probe => self.probe(id),
            Effect::Delete(blob) => {
                self.node(id).disk.files.remove(&blob).expect("limit: a file is deleted twice");
            }
            Effect::Wake(job) => self.wake(id, job),
            Effect::Event(query, event) => {
                self.trace(format_args!("{id} decides for query {}: {event:?}", query.0 as u16));
                self.tally.add(decision_name(&event), 1);
                if let contrail_scheduler::Event::WorkerLost { worker, .. } = event {
                    self.given_up.push([id, worker]);
                }
                if !event.is_routine()
                    || matches!(event, contrail_scheduler::Event::PlannerChosen { .. })
                {
                    self.decisions.push((self.now, query, event));
                }
            }
        }
    }

    fn node(&mut self, id: NodeId) -> &mut Node {
        self.nodes.get_mut(&id).expect("it is alive")
    }

    fn send(&mut self, from: NodeId, to: NodeId, message: &Message) {
        let bytes = message.encode();
        assert!(bytes.len() <= MOST_MESSAGE_BYTES, "limit: a message of {} bytes", bytes.len());
        self.check_addresses(from, to, message);
        (self.now, from, to, &bytes).hash(&mut self.course);
        let mut delays = self.network.delays((from, to), Lane::Control, self.now, &mut self.random);
        if message.is_handover() {
            self.tally.add("handovers", 1);
            if let Some(weather) = self.handover_weather.filter(|_| !delays.is_empty()) {
                delays = weather.delays(&mut self.random);
                self.tally.add("handovers lost", usize::from(delays.is_empty()));
                self.tally.add("handovers repeated", usize::from(delays.len() > 1));
            }
        }
        self.tally.add("messages", 1);
        self.tally.add("bytes of messages", bytes.len());
        self.tally.add("messages lost", usize::from(delays.is_empty()));
        self.tally.add("messages repeated", usize::from(delays.len() > 1));
        for delay in delays {
            self.schedule(delay, to, Event::Message(from, bytes.clone()));
        }
    }

    fn schedule(&mut self, after: Duration, node: NodeId, event: Event) {
        self.scheduled += 1;
        let most = MOST_EVENTS * (self.nodes.len() as u64 + 1);
        assert!(self.scheduled < most, "progress: the events never end");
        self.queue.insert((self.now + after, self.scheduled), (node, event));
    }

    fn schedule_within(&mut self, most: Duration, node: NodeId, event: Event) {
        let after = self.draw(most);
        self.schedule(after, node, event);
    }

    pub fn draw(&mut self, most: Duration) -> Duration {
        self.random.random_range(Duration::ZERO..=most)
    }

    fn trace(&self, what: fmt::Arguments<'_>) {
        if self.is_traced {
            println!("{:.4} {what}", self.now.as_secs_f64());
        }
    }
}

fn decision_name(event: &contrail_scheduler::Event) -> &'static str {
    use contrail_scheduler::Event::*;
    match event {
        Split { .. } => "replays split",
        Moved { .. } => "replays moved",
        Evicted { .. } => "summaries evicted",
        Preempted { .. } => "tasks preempted",
        WorkerLost { .. } => "workers lost",
        PlanDecided { what } if what.starts_with(LINK_SAVES) => "links that saved their results",
        PlanDecided { what } => {
            [Choice::BlocksForLackOfDisk, Choice::BlocksForSlowHops, Choice::BlocksForSavepoint]
                .map(Choice::reason)
                .into_iter()
                .find(|reason| what.ends_with(reason))
                .unwrap_or("other decisions")
        }
        PassEnded { .. } => "passes that ended early",
        Reclassified { .. } => "jobs demoted",
        _ => "other decisions",
    }
}
