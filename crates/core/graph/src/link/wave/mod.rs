//! A *wave* extends a graph from its [`Tip`] over many epochs at once.
//!
//! | step | for each | does |
//! |---|---|---|
//! | [`Layout::prepare_for_shards`] | epoch | keeps what reaches an output or an exit |
//! | [`Wave::load_names`] | wave | deals the tip's names out to the shards |
//! | [`Wave::join`] | shard | says what each epoch's entries hold |
//! | [`Wave::tie`] | epoch | defines the epoch's placeholders by names and by earlier placeholders |
//! | [`Wave::solve`] | wave | names the placeholders |
//! | [`Wave::write`] | epoch | stores the epoch's segment, and gives its unions provisional families |
//! | [`Wave::store_names`] | wave | stores a snapshot of the names, if the graph is to grow further |
//! | [`Finish`](super::Finish) | wave | makes the index, in steps of its own, and with that one volume |
//!
//! A *shard* is a share of the locations. Which epoch last wrote a location depends on no other location,
//! so all shards can be joined at once. A value that an input of its own epoch reaches has a name of its own.
//! But one that the epoch makes from earlier values alone may turn out clean, or a copy. Such a value gets a
//! *placeholder*, and the definitions of those are all that one task must see in order.
//!
//! Every step makes the same bytes whenever it is given the same, and refuses inputs of another wave.
//! `journal/waves.md` has the measurements.

mod bits;
mod ends;
mod join;
mod knot;
mod solve;
mod trim;
mod write;

use std::borrow::Borrow;

use contrail_machine::InstructionCount;
use contrail_query::Policy;
use contrail_summary::Summary;
use serde::{Deserialize, Serialize};

pub(super) use self::write::WrittenSegment;
use super::{
    Finish, Layout,
    basis::Basis,
    stream::{Published, Tip},
};
use crate::{Error, Objects, coding::Hash, keys::TRANSIENT};

/// No location holds a transient union, so that tier is free for placeholders.
const PLACEHOLDERS: u64 = TRANSIENT;

/// What all steps of one wave must agree on, besides its epochs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wave {
    pub tip: Tip,
    /// Where the tip ends, or where the first segment is to start.
    pub start: InstructionCount,
    pub shards: usize,
    pub kind: WaveKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WaveKind {
    /// It names every location that an epoch writes, and ends with a snapshot of the names.
    Open,
    /// The same for the end of a run that has finished, where no snapshot is needed.
    Last,
    /// It covers a whole run that has finished, and drops all that no output draws on.
    Closed,
}

/// Where an epoch stands in its wave.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Standing {
    /// A digest of the wave and of all its epochs.
    wave: Hash,
    basis: Basis,
    /// The number of the segment's first union.
    first_node: u64,
    /// The keys of its placeholders. Those of its carried unions are first, and then those of its copies.
    placeholders: crate::keys::Run,
}

impl WaveKind {
    /// For a wave over a whole run that has finished. People ask about the state and about branches under
    /// `table`, which takes a name for every location (`journal/questions-from-the-graph.md`).
    pub fn of_whole_run(policy: Policy) -> WaveKind {
        if policy == Policy::Table { WaveKind::Last } else { WaveKind::Closed }
    }
}

impl Wave {
    /// The first wave of a run that is kept from `start` on.
    pub fn first(start: InstructionCount, shards: usize, kind: WaveKind) -> Wave {
        Wave { tip: Tip::default(), start, shards, kind }
    }

    /// Runs every step on this thread. The summaries tile the wave, in order.
    pub fn in_sequence(
        &self,
        layout: Layout,
        summaries: &[impl Borrow<Summary>],
        prefix: &str,
        objects: &dyn Objects,
    ) -> Result<Published, Error> {
        let prepare = |summary: &_| layout.prepare_for_shards(Borrow::borrow(summary), self.shards);
        let prepared = summaries.iter().map(prepare).collect::<Result<Vec<_>, _>>()?;
        let names = self.load_names(objects, usize::MAX)?;
        let join = |shard: usize| self.join(shard, &names[shard], &column(&prepared, shard));
        let joined = (0..self.shards).map(join).collect::<Result<Vec<_>, _>>()?;
        let epochs = column(&prepared, self.shards);
        let tie = |(at, epoch): (usize, &&[u8])| self.tie(epoch, &column(&joined, at));
        let tied = epochs.iter().enumerate().map(tie).collect::<Result<Vec<_>, _>>()?;
        let solved = self.solve(&column(&tied, 0), 1)?;
        let solved = Vec::from_iter(solved.iter().map(Vec::as_slice));
        let write = |at: usize| {
            let prefix = format!("{prefix}/segment-{at}");
            self.write(layout, [epochs[at], &tied[at][1], solved[at]], &prefix, objects)
        };
        let written = (0..epochs.len()).map(write).collect::<Result<Vec<_>, _>>()?;
        let snapshot = (self.kind == WaveKind::Open).then(|| {
            let (ends, prefix) = (column(&joined, epochs.len()), format!("{prefix}/names"));
            self.store_names(layout, [&ends, &solved], &prefix, objects)
        });
        let (written, snapshot) =
            (Vec::from_iter(written.iter().map(Vec::as_slice)), snapshot.transpose()?);
        Finish::new(layout, self.shards).in_sequence(
            &self.tip,
            &written,
            snapshot.as_deref(),
            prefix,
            objects,
        )
    }

    fn is_closed(&self) -> bool {
        self.kind == WaveKind::Closed
    }
}

/// The same item of each result.
fn column(results: &[impl AsRef<[Vec<u8>]>], item: usize) -> Vec<&[u8]> {
    results.iter().map(|items| &items.as_ref()[item][..]).collect()
}
