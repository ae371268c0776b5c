//! Checks a summary's [`Hub`] against a frontier.

use std::ops::Range;

use contrail_summary::{Hub, Stretch};

use crate::{
    frontier::Frontier, id_set::IdSet, overlap::overlaps, set_table::Label, union_cache::UnionCache,
};

impl Frontier {
    /// Whether a pass that has no seeds in the summary may cross it.
    pub(crate) fn suits(&self, hub: &Hub, is_forward: bool) -> bool {
        match is_forward {
            true => hub.exits.is_empty() && self.full_among(&hub.entries) == hub.entries[..],
            false => hub.entries.is_empty() && self.has_all_at(&hub.exits),
        }
    }

    /// Those of the places whose sets have every member of any set. If no place has a set, that is all of them.
    pub(crate) fn full_among(&self, places: &[Stretch]) -> Vec<Stretch> {
        if self.is_empty() || places.is_empty() {
            return places.to_vec();
        }
        let (all, mut cache) =
            (self.union_of(self.runs().map(|run| run.label)), UnionCache::default());
        let (mut is_full, mut full) = (vec![None; self.sets.len()], Vec::new());
        self.visit(places, |places, label| {
            if *is_full[label.index()]
                .get_or_insert_with(|| cache.includes(&self.sets[label], &all))
            {
                Stretch::append(&mut full, places);
            }
        });
        full
    }

    fn has_all_at(&self, places: &[Stretch]) -> bool {
        let mut labels = Vec::new();
        self.visit(places, |_, label| labels.push(label));
        let (held, all) = (labels.into_iter(), self.runs().map(|run| run.label));
        UnionCache::default().includes(&self.union_of(held), &self.union_of(all))
    }

    fn visit(&self, places: &[Stretch], mut visit: impl FnMut(Range<u32>, Label)) {
        for shard in &self.shards {
            overlaps(shard.runs_and_holes(), places, |places, run, _| {
                if !run.is_hole() {
                    visit(places, run.label);
                }
            });
        }
    }

    fn union_of(&self, labels: impl Iterator<Item = Label>) -> IdSet {
        let mut is_seen = vec![false; self.sets.len()];
        let distinct = labels.filter(|label| !std::mem::replace(&mut is_seen[label.index()], true));
        let sets = Vec::from_iter(distinct.map(|label| &self.sets[label]));
        UnionCache::default().union_of_all(sets.into_iter())
    }
}
