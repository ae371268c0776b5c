//! Links a run from its first epoch to its last, with no need of the future.
//!
//! | step | for each | order | does |
//! |---|---|---|---|
//! | [`Follower::log`] | epoch | first to last | replays and logs, and tells the logger which words are clean |
//! | [`Logged::seal`] | epoch | any | makes its summary |
//! | [`Layout::prepare`] | epoch | any | keeps what reaches an output, or an exit that is not [`Doomed`] |
//! | [`Namer::name`] | epoch | first to last | says what the locations that the epoch reads hold, and takes in what it leaves |
//! | [`Layout::write`] | epoch | any | stores the epoch's segment, and now and then a snapshot of the names |
//! | [`Publisher::add`], [`Publisher::publish`] | epoch | first to last | makes the next [`Tip`], which answers queries about the epoch |
//! | [`IndexJob::run`] | some epochs | first to last | stores their indexes, which make those answers quicker |
//! | [`MergeJob::run`] | eight volumes | any | makes one volume of them |
//!
//! The namer does by itself what a [wave](super::Wave) spreads over shards and placeholders.
//! Any node can resume from a tip, with [`Namer::resume`] and [`Publisher::resume`].
//! `docs/internals/streaming.md` says how to schedule it all.
//!
//! What passes between the steps is bytes, on the same terms as in the [whole module](super).

mod doomed;
mod extend;
mod follower;
mod namer;
mod packing;
mod publisher;
mod snapshot;
mod tip;
mod verdicts;

use contrail_summary::Summary;
pub use doomed::{Doomed, Lookahead, Released};
pub use follower::{Epoch, Follower, FollowerSettings, Logged, Naming, Replay};
pub use namer::{Named, Namer};
pub use packing::{pack_transfer, unpack_transfer};
pub use publisher::{IndexJob, Indexed, MergeJob, Published, Publisher};
use serde::{Deserialize, Serialize};
pub use tip::{StoredRoot, Tip};
pub use verdicts::{Budget, Effort, Limits, Pace, Verdict};

use self::snapshot::Snapshot;
pub(super) use self::snapshot::visit_stored;
use super::{
    Layout,
    basis::Basis,
    prune::encode_with_digest,
    pruned::Pruned,
    shards::{Stretch, by_page, without},
    transfer::Transfer,
};
use crate::{Error, Objects, Segment};

/// All that the later steps need of a summary.
#[derive(Clone, Debug)]
pub struct Prepared {
    /// For [`Namer::name`] and [`Layout::write`]. Between machines, see [`pack_transfer`].
    pub transfer: Vec<u8>,
    /// Only for [`Layout::write`].
    pub pruned: Vec<u8>,
}

/// A segment that is in the store, and in no graph yet. It is short.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Written {
    basis: Basis,
    segment: Segment,
    snapshot: Option<Snapshot>,
}

impl Layout {
    /// Looks ahead if it is given what the next epoch dooms. Both summaries must observe outputs.
    pub fn prepare(&self, summary: &Summary, doomed: Option<&Doomed>) -> Result<Prepared, Error> {
        let written = written_by(summary);
        let kept = match doomed {
            Some(doomed) => {
                let live = without(&written, doomed.at(summary.span.end)?);
                self.keep(summary, &live, Some(doomed.until()))
            }
            None => self.keep(summary, &written, Some(summary.span.end)),
        };
        let [transfer, pruned] = encode_with_digest(kept.transfer(&written), kept.pruned());
        Ok(Prepared { transfer, pruned })
    }

    /// Stores the epoch's objects as `prefix/...`. No other call may be given the same prefix.
    pub fn write(
        &self,
        epoch: &Epoch,
        prefix: &str,
        objects: &dyn Objects,
    ) -> Result<Written, Error> {
        let Epoch { prepared: Prepared { transfer, pruned }, named } = epoch;
        let (transfer, pruned) = (Transfer::decode(transfer)?, Pruned::decode(pruned)?);
        let stored = self.write_segment(&transfer, &pruned, &named.evaluated, prefix, objects)?;
        let (basis, segment) = (named.evaluated.basis, stored.segment);
        let snapshot = named.snapshot.as_ref().map(|snapshot| {
            self.store_snapshot(segment.span.end, snapshot, &format!("{prefix}/names"), objects)
        });
        Ok(Written { basis, segment, snapshot: snapshot.transpose()? })
    }
}

/// Cut at the ends of pages.
fn written_by(summary: &Summary) -> Vec<Stretch> {
    summary.written.iter().flat_map(|it| by_page(it.start..it.end)).map(Stretch::of).collect()
}
