//! The lengths that the cluster lacks, for a store that has room for only some of them.

use std::{collections::VecDeque, sync::Arc};

use contrail_recording::{Manifest, Prefix, Start};

use crate::ledger::Save;

/// The oldest first.
#[derive(Debug, Default)]
pub(crate) struct Backlog(VecDeque<Generation>);

/// Lengths that begin alike, and so can all be made from the last.
#[derive(Debug)]
struct Generation {
    last: Arc<Save>,
    /// With the numbers of their saves.
    lengths: Vec<(u64, Prefix)>,
}

/// What it takes to make one length again.
pub(crate) struct Step {
    pub(crate) number: u64,
    prefix: Prefix,
    later: Arc<Save>,
}

impl Backlog {
    pub(crate) fn push(&mut self, save: &Arc<Save>) {
        // A tail's chunks leave the spool with the next save.
        let Some(prefix) = save.manifest.prefix().filter(|it| !it.has_tail()) else { return };
        let start = save.manifest.facts().start;
        let own = self.0.pop_back_if(|it| it.last.manifest.facts().start == start);
        let mut lengths = own.map_or(Vec::new(), |generation| generation.lengths);
        lengths.push((save.number, prefix));
        self.0.push_back(Generation { last: save.clone(), lengths });
    }

    pub(crate) fn forget_through(&mut self, delivered: u64) {
        self.0.retain_mut(|generation| {
            generation.lengths.retain(|&(number, _)| number > delivered);
            !generation.lengths.is_empty()
        });
    }

    /// The longest before the save `first_unsent`, or else the shortest.
    pub(crate) fn step(&self, first_unsent: u64) -> Option<Step> {
        let mut all = self.0.iter().flat_map(|it| it.lengths.iter().map(|one| (one, &it.last)));
        let shortest = all.next()?;
        let ((number, prefix), later) =
            all.rfind(|((number, _), _)| *number < first_unsent).unwrap_or(shortest);
        Some(Step { number: *number, prefix: prefix.clone(), later: later.clone() })
    }
}

impl Step {
    pub(crate) fn starting_at(self, start: Start) -> Option<Save> {
        let stored = self.later.manifest.truncated(&self.prefix)?;
        let mut manifest = Manifest::from_stored(stored.into()).ok()?;
        if manifest.facts().start != start {
            manifest = manifest.starting_at(start)?;
        }
        Some(Save::new(self.number, manifest))
    }
}
