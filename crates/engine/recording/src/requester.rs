//! What a request's extensions tell a store that has to queue its requests.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The request is one of the many that a restore makes at once. The others should not wait behind these.
#[derive(Clone, Copy, Debug)]
pub struct InBulk;

/// The task for which a request is made. It is passed in an `Arc`.
#[derive(Debug)]
pub struct Requester {
    rank: Rank,
    fetched_bytes: AtomicU64,
}

/// The least goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    pub level: u64,
    /// Tasks of one level are served one after another, so that the first can begin while the others read.
    pub serial: u64,
}

impl Rank {
    /// That of a request with no [`Requester`], such as one for a client's call.
    pub const FIRST: Rank = Rank { level: 0, serial: 0 };
}

impl Requester {
    /// It ranks behind all earlier ones of its level.
    pub fn new(level: u64) -> Requester {
        static NEXT_SERIAL: AtomicU64 = AtomicU64::new(0);
        let rank = Rank { level, serial: NEXT_SERIAL.fetch_add(1, Relaxed) };
        Requester { rank, fetched_bytes: AtomicU64::new(0) }
    }

    pub fn rank(&self) -> Rank {
        self.rank
    }

    /// For bytes that no cache had. A fetch that several readers share counts for one of them.
    pub fn count_fetched(&self, bytes: usize) {
        self.fetched_bytes.fetch_add(bytes as u64, Relaxed);
    }

    pub fn fetched_bytes(&self) -> u64 {
        self.fetched_bytes.load(Relaxed)
    }
}
