//! A store that a cold query saturates: 30 hosts that each serve one chunk at a time.
//!
//! The sizes are those of the routing server's full run, and the rate is what real machines gave.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    hash::{DefaultHasher, Hash, Hasher},
    time::Duration,
};

use contrail_scheduler::NodeId;

#[derive(Debug, Default)]
pub(crate) struct Store {
    /// For a host to send a megabyte.
    pace: Duration,
    host_free_at: [Duration; HOSTS],
    arrivals: BTreeSet<(Duration, NodeId, Chunk)>,
    lines: BTreeMap<(NodeId, Stream), Line>,
    /// What each node has asked for, and whether it has come. Nothing is ever evicted.
    asked: BTreeMap<(NodeId, Chunk), bool>,
    pub(crate) megabytes_sent: usize,
    /// Each chunk of events takes this much longer to reach this node.
    pub(crate) slow_link: Option<(NodeId, Duration)>,
    /// The first host takes this much longer for each chunk.
    pub(crate) slow_host: Duration,
    /// A replay fails once it has stood still for this long.
    pub(crate) patience: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Chunk {
    recording: [u8; 32],
    stream: Stream,
    number: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Stream {
    Checkpoints,
    Events,
}

/// A node's fetches from one kind of stream.
#[derive(Debug, Default)]
struct Line {
    waiting: VecDeque<Chunk>,
    under_way: usize,
}

/// A replay that needs chunks.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reader {
    pub(crate) node: NodeId,
    pub(crate) recording: [u8; 32],
    pub(crate) now: Duration,
}

const HOSTS: usize = 30;
const CHECKPOINTS_PER_KEY: u64 = 3;
const CHUNKS_PER_KEY: u64 = 32;
const CHUNKS_PER_DELTA: u64 = 6;
const EVENT_CHUNKS_PER_CHECKPOINT: f64 = 7.0;
const CHUNKS_AHEAD_IN_A_RESTORE: usize = 32;

impl Store {
    pub(crate) fn new(megabytes_per_second: u32) -> Store {
        Store { pace: Duration::from_secs(HOSTS as u64) / megabytes_per_second, ..Store::default() }
    }

    /// Asks for the next chunks of a checkpoint, and says whether all are there. Places in the run
    /// are counted in checkpoints.
    pub(crate) fn read_checkpoint(&mut self, reader: Reader, place: f64) -> bool {
        let checkpoint = place.round() as u64;
        let chain = CHUNKS_PER_KEY + (CHECKPOINTS_PER_KEY - 1) * CHUNKS_PER_DELTA;
        let first = checkpoint / CHECKPOINTS_PER_KEY * chain;
        let count = CHUNKS_PER_KEY + checkpoint % CHECKPOINTS_PER_KEY * CHUNKS_PER_DELTA;
        let mut numbers = first..first + count;
        let missing = numbers.find(|&number| !self.read(reader, Stream::Checkpoints, number));
        for number in numbers.take(CHUNKS_AHEAD_IN_A_RESTORE - 1) {
            self.read(reader, Stream::Checkpoints, number);
        }
        missing.is_none()
    }

    /// The same for the events at a place.
    pub(crate) fn read_events(&mut self, reader: Reader, place: f64) -> bool {
        let number = (place * EVENT_CHUNKS_PER_CHECKPOINT) as u64;
        let is_there = self.read(reader, Stream::Events, number);
        self.read(reader, Stream::Events, number + 1);
        is_there
    }

    fn read(&mut self, reader: Reader, stream: Stream, number: u64) -> bool {
        let Reader { node, recording, now } = reader;
        while self.arrivals.first().is_some_and(|first| first.0 <= now) {
            let (at, node, chunk) = self.arrivals.pop_first().expect("just seen");
            self.asked.insert((node, chunk), true);
            self.lines.entry((node, chunk.stream)).or_default().under_way -= 1;
            self.send_next(node, chunk.stream, at);
        }
        let chunk = Chunk { recording, stream, number };
        if let Some(&has_come) = self.asked.get(&(node, chunk)) {
            return has_come;
        }
        self.asked.insert((node, chunk), false);
        self.lines.entry((node, stream)).or_default().waiting.push_back(chunk);
        self.send_next(node, stream, now);
        false
    }

    fn send_next(&mut self, node: NodeId, stream: Stream, now: Duration) {
        let (megabytes, at_once) = match stream {
            Stream::Checkpoints => (3, 24),
            Stream::Events => (6, 16),
        };
        let line = self.lines.entry((node, stream)).or_default();
        let has_room = line.under_way < at_once;
        let Some(chunk) = line.waiting.pop_front_if(|_| has_room) else { return };
        line.under_way += 1;
        let mut hasher = DefaultHasher::new();
        chunk.hash(&mut hasher);
        let host = hasher.finish() as usize % HOSTS;
        let free_at = &mut self.host_free_at[host];
        *free_at =
            now.max(*free_at) + self.pace * megabytes + self.slow_host * u32::from(host == 0);
        let slow_link = self.slow_link.filter(|link| (link.0, Stream::Events) == (node, stream));
        let delay = slow_link.map_or(Duration::ZERO, |link| link.1);
        self.arrivals.insert((*free_at + delay, node, chunk));
        self.megabytes_sent += megabytes as usize;
    }
}
