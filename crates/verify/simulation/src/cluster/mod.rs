//! The nodes, and the one queue of events that moves them.

mod clients;
mod faults;
mod members;
mod tasks;

use std::{
    collections::BTreeMap,
    fmt,
    hash::{DefaultHasher, Hash, Hasher},
    rc::Rc,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use contrail_machine::Span;
use contrail_scheduler::{
    BuildControl, Effect, Limits, Load, Member, Message, NodeId, Owner, Peer, Series, Step, TICK,
    TaskId,
};
use rand::{Rng, SeedableRng, rngs::StdRng};

use self::{clients::Client, members::Acquaintance, tasks::Replay};
pub use self::{clients::Ending, faults::Fault};
use crate::{Subject, Tally, network::Network, store::Store, workshop::Stored};

#[derive(Debug)]
pub struct Cluster {
    pub random: StdRng,
    pub pace: Pace,
    pub tally: Tally,
    now: Duration,
    /// By moment, and then in the order of scheduling.
    queue: BTreeMap<(Duration, u64), (NodeId, Event)>,
    scheduled: u64,
    nodes: BTreeMap<NodeId, Node>,
    /// What etcd would list. A dead node lingers in it.
    roster: Vec<Member>,
    departed: Vec<Member>,
    network: Network,
    clients: Vec<Client>,
    subjects: Vec<Rc<Subject>>,
    /// The replays that have begun, if a scenario wants them noted.
    pub(crate) replays: Option<Vec<tasks::Begun>>,
    poison: Option<([u8; 32], u64)>,
    /// Nodes whose replays hang, waiting for the store.
    storeless: Vec<NodeId>,
    pub(crate) next_restore_waits: Option<(NodeId, Duration)>,
    /// Without one, every read is answered at once.
    pub(crate) store: Option<Store>,
    /// Stretches that take this many times as long to log as others.
    pub(crate) dear: Vec<(Series, Span, f64)>,
    /// For each node's summaries.
    pub(crate) room_bytes: Option<u64>,
    /// Whether a node is also told of a shortage when it passes that room.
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
    /// The same, in a dear stretch.
    pub dear_seal_share: f64,
    /// A graph that takes this long to seal has filled its memory, and is sealed at once.
    pub longest_seal: Duration,
    /// How many times faster plain replay is than logging.
    pub plain_speedup: f64,
    /// Under `index`, logging takes this many times as long, and so does each second's sealing. Its
    /// summaries are as much larger.
    pub index_factor: u32,
    pub step: Duration,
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
    limits: Limits,
    paused_until: Duration,
    /// Its tasks take this many times as long.
    slowness: u32,
    replays: BTreeMap<TaskId, Arc<BuildControl>>,
    stored: Vec<Weak<Stored>>,
    acquaintance: Acquaintance,
}

#[derive(Debug)]
enum Event {
    Tick,
    Message(NodeId, Bytes),
    Members,
    Replay(Replay),
    Step(Step),
    Read(Owner),
    /// These two outlive the node.
    LeaseEnd,
    Restart(Limits, Vec<Arc<Stored>>),
}

/// The transport's limit.
const MOST_MESSAGE_BYTES: usize = 2 << 20;
/// A run with more than this for each node has run away.
const MOST_EVENTS: u64 = 2_000_000;
/// Longer than anything in a peer may linger, or a message be held up.
const LINGERING: Duration = Duration::from_secs(30);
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
            dear_seal_share: 0.0,
            longest_seal: Duration::MAX,
            plain_speedup: 2.5,
            index_factor: 1,
            step: millis(5),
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
            now: Duration::ZERO,
            queue: BTreeMap::new(),
            scheduled: 0,
            nodes: BTreeMap::new(),
            roster: Vec::new(),
            departed: Vec::new(),
            network: Network::default(),
            clients: Vec::new(),
            subjects: Vec::new(),
            replays: None,
            poison: None,
            storeless: Vec::new(),
            next_restore_waits: None,
            store: None,
            dear: Vec::new(),
            room_bytes: None,
            is_room_enforced: false,
            fuse: None,
            course: DefaultHasher::new(),
            is_traced: std::env::var_os("CONTRAIL_TRACE").is_some(),
        }
    }

    pub fn start(&mut self, nodes: impl IntoIterator<Item = Limits>) -> Vec<NodeId> {
        let ids = nodes.into_iter().map(|limits| self.start_node(limits, Vec::new())).collect();
        self.announce_members();
        self.run_for(self.pace.news);
        ids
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
        self.run_for(LINGERING);
        let is_idle = |node: &Node| node.replays.is_empty();
        let rests = self.run_until(limit, |cluster| cluster.nodes.values().all(is_idle));
        assert!(rests, "leak: replays go on after the last query");
        self.run_for(TICK);
        let scheduled = self.tally.count("messages") + self.tally.count("tasks");
        self.run_for(SILENCE);
        let more = self.tally.count("messages") + self.tally.count("tasks") - scheduled;
        assert!(more == 0, "leak: {more} messages or tasks after the last query");
        for (id, Node { peer, limits, stored, .. }) in &self.nodes {
            let load = peer.load();
            let held = stored.iter().filter(|stored| stored.strong_count() > 0).count();
            let is_clean = (load.queries, load.epochs_replaying, load.epochs_sealed)
                == (0, 0, held)
                && load.summary_bytes <= limits.summary_bytes;
            assert!(is_clean, "leak: node {id} is left with {load:?}, and holds {held} epochs");
        }
        self.tally.add("checksum of the messages", self.course.finish() as u16 as usize);
        self.tally
    }

    fn start_node(&mut self, limits: Limits, saved: Vec<Arc<Stored>>) -> NodeId {
        let id = NodeId(self.random.random());
        let mut peer = Peer::new(id, limits);
        let stored = saved.iter().map(Arc::downgrade).collect();
        saved.into_iter().for_each(|epoch| peer.adopt(epoch.series, epoch.span, epoch));
        let node = Node {
            peer,
            limits,
            paused_until: self.now,
            slowness: 1,
            replays: BTreeMap::new(),
            stored,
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
                self.with_peer(id, Peer::tick);
                self.tell_of_room(id);
            }
            Event::Message(from, bytes) => {
                let message = Message::decode(&bytes).expect("limit: a message does not decode");
                self.trace(format_args!("{id} hears from {from}: {message:?}"));
                self.acquaint(id, message.mentions().into_iter().chain([from]));
                self.with_peer(id, |peer| peer.receive(from, message));
            }
            Event::Members => self.refresh_members(id),
            Event::Replay(replay) => self.continue_replay(id, replay),
            Event::Step(step) => self.finish_step(id, step),
            Event::Read(owner) => self.read(id, owner),
        }
    }

    /// Calls a peer and carries out what it asks for. `None` if its node is dead.
    fn with_peer<T>(&mut self, id: NodeId, call: impl FnOnce(&mut Peer) -> T) -> Option<T> {
        let peer = &mut self.nodes.get_mut(&id)?.peer;
        let result = call(peer);
        for effect in peer.take_effects() {
            if matches!(effect, Effect::Discard(_)) {
                continue;
            }
            if self.fuse_burns_out() {
                self.strike(Fault::Crash(id));
                break;
            }
            match effect {
                Effect::Send(to, message) => self.send(id, to, &message),
                Effect::Build(build) => self.start_replay(id, build),
                Effect::Step(step) => self.start_step(id, step),
                Effect::Wake(owner) => self.wake(id, owner),
                Effect::Discard(_) => {}
            }
        }
        if let Some(Node { replays, limits, .. }) = self.nodes.get(&id) {
            let active = replays.values().filter(|control| !control.is_suspended()).count();
            assert!(active <= limits.cores as usize, "limit: {id} has more replays than cores");
        }
        Some(result)
    }

    fn send(&mut self, from: NodeId, to: NodeId, message: &Message) {
        let bytes = message.encode();
        assert!(from != to, "limit: node {from} sends to itself");
        assert!(bytes.len() <= MOST_MESSAGE_BYTES, "limit: a message of {} bytes", bytes.len());
        self.check_addresses(from, to, message);
        (self.now, from, to, &bytes).hash(&mut self.course);
        let delays = self.network.delays((from, to), message.lane(), self.now, &mut self.random);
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

    pub(crate) fn draw(&mut self, most: Duration) -> Duration {
        self.random.random_range(Duration::ZERO..=most)
    }

    fn trace(&self, what: fmt::Arguments<'_>) {
        if self.is_traced {
            println!("{:.4} {what}", self.now.as_secs_f64());
        }
    }
}
