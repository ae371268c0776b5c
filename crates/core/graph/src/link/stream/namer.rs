//! The one step that must see every epoch in order.

use contrail_machine::InstructionCount;

use super::snapshot;
use crate::{
    Error,
    error::ensure,
    link::{
        Transfers,
        transfer::{Evaluated, Transfer},
    },
};

/// A snapshot is taken once the changes since the last have this many records for each of its own. So
/// resuming reads at most one more than this many times the names, and snapshots add a third to the log.
const CHANGES_PER_SNAPSHOT_RECORD: usize = 3;
/// Below this many records, replaying the changes takes less time than one more object does.
const LEAST_CHANGES_BEFORE_SNAPSHOT: usize = 1 << 16;
/// However little they change. Each costs a resumption one read, and retention must keep them all.
const MOST_SEGMENTS_BEFORE_SNAPSHOT: usize = 64;

/// The name that each tainted location holds at one cut. The default is the start of the run.
#[derive(Clone, Debug, Default)]
pub struct Namer {
    pub(super) chain: Transfers,
    pub(super) log: LogLength,
}

/// What has changed the names since their last snapshot.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct LogLength {
    pub(super) segments: usize,
    pub(super) records: usize,
}

/// What [`Namer::name`] tells [`Layout::write`](crate::link::Layout::write) about an epoch.
#[derive(Clone, Debug)]
pub struct Named {
    pub(super) evaluated: Evaluated,
    /// Of the names at the epoch's end, if a snapshot is due.
    pub(super) snapshot: Option<snapshot::Encoded>,
}

impl Namer {
    /// For a run whose earlier part is not kept.
    pub fn starting_at(start: InstructionCount) -> Namer {
        let chain = Transfers::beginning_at(start);
        // Resuming reads the log from a snapshot or from 0, so here the first epoch needs a snapshot.
        let segments = if start.0 == 0 { 0 } else { MOST_SEGMENTS_BEFORE_SNAPSHOT };
        Namer { chain, log: LogLength { segments, records: 0 } }
    }

    /// Where the next epoch must start.
    pub fn at(&self) -> InstructionCount {
        self.chain.names.at()
    }

    pub fn memory_bytes(&self) -> usize {
        self.chain.names.memory_bytes()
    }

    /// Moves from the start of an epoch to its end, given its [transfer](super::Prepared::transfer).
    /// It uses up to so many threads, and their number changes nothing but the time.
    pub fn name(&mut self, transfer: &[u8], threads: usize) -> Result<Named, Error> {
        let (transfer, threads) = (Transfer::decode(transfer)?, threads.max(1));
        ensure(!transfer.header.span.is_empty(), "an epoch is empty")?;
        let evaluated = self.chain.evaluate(&transfer, threads)?;
        self.log.segments += 1;
        self.log.records += transfer.retired.len() + transfer.exits.len();
        let most_records = CHANGES_PER_SNAPSHOT_RECORD * self.chain.names.len();
        let is_due = self.log.segments >= MOST_SEGMENTS_BEFORE_SNAPSHOT
            || self.log.records >= most_records.max(LEAST_CHANGES_BEFORE_SNAPSHOT);
        let snapshot = is_due.then(|| self.take_snapshot(threads));
        Ok(Named { evaluated, snapshot })
    }

    /// Adds a snapshot to the epoch that was named last, as is wise before the stream is put aside.
    pub fn add_snapshot(&mut self, last: &mut Named) -> Result<(), Error> {
        ensure(last.evaluated.basis.after == self.chain.names.digest(), "the names have moved on")?;
        last.snapshot = Some(self.take_snapshot(1));
        Ok(())
    }

    fn take_snapshot(&mut self, threads: usize) -> snapshot::Encoded {
        self.log = LogLength::default();
        snapshot::encode(&self.chain.names, threads)
    }
}

impl Named {
    pub fn has_snapshot(&self) -> bool {
        self.snapshot.is_some()
    }
}
