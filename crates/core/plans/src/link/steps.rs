//! The kinds of a wave's steps, and what each reads. `contrail_graph::link::Wave` says what each computes.

use contrail_graph::link::{Finish, FinishStep, WaveKind};
use contrail_machine::Span;
use contrail_scheduler::TaskKind;
use serde::{Deserialize, Serialize};

use crate::{OutputKind, tuning::INSTRUCTIONS_PER_SHARD, work::OTHER_WORK};

/// What one task of a wave does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WaveStep {
    LoadNames,
    /// These three [gather](super::exchange) for one group of epochs or of sorts.
    GatherShares,
    GatherNames,
    GatherEntries,
    /// For this shard.
    Join(usize),
    /// For the epoch with this span.
    Tie(Span),
    Solve,
    Write(Span),
    StoreNames,
    Finish(FinishStep),
}

/// The steps of one kind. Each reads only from earlier phases.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Phase {
    /// Its steps are the table's.
    Prepare,
    LoadNames,
    GatherShares,
    Join,
    GatherNames,
    Tie,
    Solve,
    Write,
    StoreNames,
    Rename,
    Sort,
    GatherEntries,
    Bucket,
    Publish,
}

/// Which steps of an earlier phase a step reads from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Writers {
    All,
    /// The one with its own index.
    Own,
    /// It gathers for these.
    Members,
    /// The one that has gathered for it.
    Group,
}

/// What it reads of each one's output.
#[derive(Clone, Copy, Debug)]
pub(super) enum Reading {
    Note,
    Item(usize),
    /// The item with its own index.
    OwnItem,
    /// The item with its index within its group.
    MemberItem,
    /// The item that comes after those for the groups of epochs.
    ItemAfterGroups,
    EachEpochsItem,
}

impl Phase {
    pub(super) const ALL: [Phase; 14] = {
        use Phase::*;
        [
            Prepare,
            LoadNames,
            GatherShares,
            Join,
            GatherNames,
            Tie,
            Solve,
            Write,
            StoreNames,
            Rename,
            Sort,
            GatherEntries,
            Bucket,
            Publish,
        ]
    };

    /// In the order in which `tasks.rs` takes them.
    pub(super) fn inputs(self) -> &'static [(Phase, Writers, Reading)] {
        use Phase::*;
        use Reading::*;
        use Writers::*;
        match self {
            Prepare | LoadNames => &[],
            GatherShares => &[(Prepare, Members, Item(0))],
            Join => &[(LoadNames, All, OwnItem), (GatherShares, All, OwnItem)],
            GatherNames => &[(Join, All, OwnItem)],
            Tie => &[(Prepare, Own, Item(1)), (GatherNames, Group, MemberItem)],
            Solve => &[(Tie, All, Item(0))],
            Write => &[(Prepare, Own, Item(1)), (Tie, Own, Item(1)), (Solve, All, OwnItem)],
            StoreNames => &[(Join, All, ItemAfterGroups), (Solve, All, EachEpochsItem)],
            Rename => &[(Write, All, Note)],
            Sort => &[(Rename, All, Note)],
            GatherEntries => &[(Sort, Members, Item(0))],
            Bucket => &[(Rename, All, Note), (GatherEntries, All, OwnItem)],
            Publish => &[(Rename, All, Note), (Bucket, All, Note), (StoreNames, All, Note)],
        }
    }
}

/// How a wave ends. A short one has few buckets, however many shards its link has.
pub(super) fn finish_for(shards: usize, instructions: u64) -> Finish {
    let own = ((instructions / INSTRUCTIONS_PER_SHARD) as usize).max(2);
    Finish::new(Default::default(), own.min(shards)).for_run_of(instructions)
}

impl WaveStep {
    pub fn name(self) -> &'static str {
        match self {
            WaveStep::LoadNames => "load names",
            WaveStep::GatherShares => "gather shares",
            WaveStep::GatherNames => "gather names",
            WaveStep::GatherEntries => "gather entries",
            WaveStep::Join(_) => "join",
            WaveStep::Tie(_) => "tie",
            WaveStep::Solve => "solve",
            WaveStep::Write(_) => "write segment",
            WaveStep::StoreNames => "store names",
            WaveStep::Finish(step) => step.name(),
        }
    }

    pub(crate) fn kind(self) -> TaskKind {
        match self {
            WaveStep::LoadNames | WaveStep::StoreNames => TaskKind(12),
            WaveStep::Join(_) => TaskKind(13),
            WaveStep::Tie(_) => TaskKind(14),
            WaveStep::Solve => TaskKind(15),
            WaveStep::Write(_) => TaskKind(16),
            WaveStep::Finish(FinishStep::RenameFamilies) => TaskKind(17),
            WaveStep::Finish(FinishStep::SortEntries(_)) => TaskKind(18),
            WaveStep::Finish(FinishStep::WriteBucket(_)) => TaskKind(19),
            WaveStep::GatherShares => TaskKind(20),
            WaveStep::GatherNames => TaskKind(21),
            WaveStep::GatherEntries => TaskKind(22),
            WaveStep::Finish(FinishStep::Publish) => OTHER_WORK,
        }
    }

    /// What it emits in a wave of this kind. The last wave of a finished run publishes its graph instead of a tip.
    pub(crate) fn output(self, kind: WaveKind) -> Option<OutputKind> {
        match self {
            WaveStep::Finish(FinishStep::Publish) if kind != WaveKind::Open => None,
            WaveStep::Finish(FinishStep::SortEntries(_)) => Some(OutputKind::Result),
            WaveStep::Write(_) | WaveStep::StoreNames | WaveStep::Finish(_) => {
                Some(OutputKind::Note)
            }
            _ => Some(OutputKind::Result),
        }
    }

    /// Whether the whole wave waits for this one task.
    pub(crate) fn is_serial(self) -> bool {
        matches!(self, WaveStep::Solve | WaveStep::Finish(FinishStep::RenameFamilies))
    }

    /// Whether it needs the store, even if all its inputs are on workers.
    pub(crate) fn uses_graph(self) -> bool {
        use WaveStep::*;
        matches!(self, LoadNames | Write(_) | StoreNames | Finish(_))
    }

    /// Whether it would need less memory in a shorter wave.
    pub(super) fn grows_with_wave(self) -> bool {
        use WaveStep::*;
        matches!(self, GatherShares | GatherNames | GatherEntries | Join(_) | Solve)
    }

    pub(crate) fn epoch(self) -> Option<Span> {
        if let WaveStep::Tie(span) | WaveStep::Write(span) = self { Some(span) } else { None }
    }
}
