//! What crosses a cut.

use std::mem::take;

use crate::{
    helpers::{Helpers, map, pieces},
    id_set::IdSet,
    labels::{Labels, NewSets},
    set_table::{Label, SetTable, hash},
    shard::{Run, Shard, united, without},
};

/// Locations, each with the sources that it is derived from or the sinks that use it.
///
/// It holds nothing private to one summary or one attempt, so it means the same whoever made it
/// and however the run was cut elsewhere.
#[derive(Debug, Default)]
pub(crate) struct Frontier {
    /// In ascending order of number, and none without a run.
    pub(crate) shards: Vec<Shard>,
    /// Some may have fallen out of use.
    pub(crate) sets: SetTable,
    /// How large the sets are that have been added since those out of use were last dropped.
    leaves_added: usize,
}

/// What a sweep adds to a frontier. Its labels are the frontier's, or else those of its own sets.
#[derive(Debug)]
pub(crate) struct Addition {
    shards: Vec<Shard>,
    sets: NewSets,
}

/// Dropping unused sets reads every run. Building a leaf costs about as much as reading this many.
const RUNS_READ_PER_LEAF: usize = 4;
/// A sweep that makes more sets than this has about one for each run, and few are known already.
const SETS_INTERNED_MAX: usize = 1 << 14;

impl Frontier {
    pub(crate) fn new(shards: Vec<Shard>, sets: SetTable) -> Frontier {
        assert!(shards.is_sorted_by(|a, b| a.number < b.number));
        Frontier { shards, sets, leaves_added: 0 }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.shards.is_empty()
    }

    pub(crate) fn run_count(&self) -> usize {
        self.shards.iter().map(Shard::run_count).sum()
    }

    pub(crate) fn runs(&self) -> impl Iterator<Item = &Run> {
        self.shards.iter().flat_map(Shard::runs)
    }

    /// Lets `change` take runs out of lists of neighbouring shards, side by side.
    pub(crate) fn change_shards<R: Send>(
        &mut self,
        helpers: &dyn Helpers,
        threads: usize,
        change: impl Fn(&mut [Shard]) -> R + Sync,
    ) -> Vec<R> {
        let share = self.shards.len().div_ceil(pieces(threads)).max(1);
        let results = map(helpers, threads, self.shards.chunks_mut(share), change);
        self.shards.retain(|shard| shard.run_count() > 0);
        results
    }

    /// Only the shards that are added to cost anything. If `wants_new_places`, it returns the
    /// added runs, in ascending order, whose locations the frontier did not have.
    pub(crate) fn add(
        &mut self,
        additions: Vec<Addition>,
        wants_new_places: bool,
        helpers: &dyn Helpers,
    ) -> Vec<Run> {
        let mut added = Vec::new();
        for Addition { mut shards, sets } in additions {
            self.adopt(sets, &mut shards);
            added.append(&mut shards);
        }
        let threads = helpers.parts_for(added.iter().map(Shard::run_count).sum());
        added.sort_by_key(|shard| shard.number);
        let mut work: Vec<(Shard, &mut [Shard])> = Vec::new();
        let mut rest = &mut self.shards[..];
        for alike in added.chunk_by_mut(|a, b| a.number == b.number) {
            let number = alike[0].number;
            let before = rest.partition_point(|shard| shard.number < number);
            rest = &mut rest[before..];
            let known = rest.first_mut().filter(|shard| shard.number == number);
            work.push((known.map_or_else(|| Shard::empty(number), take), alike));
        }

        let (share, sets) = (work.len().div_ceil(pieces(threads)).max(1), &self.sets);
        let merged = map(helpers, threads, work.chunks_mut(share), |work| {
            merge(work, sets, wants_new_places)
        });
        self.shards.retain(|shard| shard.run_count() > 0);
        let mut new_places = Vec::new();
        for (Addition { mut shards, sets }, mut places) in merged {
            self.adopt(sets, &mut shards);
            self.shards.append(&mut shards);
            new_places.append(&mut places);
        }
        self.shards.sort_by_key(|shard| shard.number);
        if self.leaves_added > self.sets.len() / 2 + self.run_count() / RUNS_READ_PER_LEAF {
            self.drop_unused_sets();
        }
        new_places
    }

    /// Gives the runs of `shards` the labels that their sets have here.
    fn adopt(&mut self, NewSets { first, mut sets }: NewSets, shards: &mut [Shard]) {
        if sets.iter().all(|set| set.leaves() == 0) {
            return;
        }
        let mut adopted = vec![Label::NONE; sets.len()];
        for runs in shards.iter_mut().map(Shard::runs_to_relabel) {
            for run in runs.iter_mut().filter(|run| run.label >= first) {
                let index = run.label.index() - first.index();
                if adopted[index] == Label::NONE {
                    let (set, count) = (take(&mut sets[index]), self.sets.len());
                    let hash = (adopted.len() <= SETS_INTERNED_MAX).then(|| hash(&set));
                    adopted[index] = match hash {
                        Some(hash) => self.sets.intern(set, hash),
                        None => self.sets.push(set),
                    };
                    self.leaves_added +=
                        (self.sets.len() - count) * self.sets[adopted[index]].leaves() as usize;
                }
                run.label = adopted[index];
            }
            Run::join_alike(runs);
        }
    }

    fn drop_unused_sets(&mut self) {
        let (mut old, mut kept) = (take(&mut self.sets).into_sets(), vec![IdSet::Empty]);
        let mut renamed = vec![Label::NONE; old.len()];
        for run in self.shards.iter_mut().flat_map(Shard::runs_to_relabel) {
            let label = &mut renamed[run.label.index()];
            if *label == Label::NONE {
                *label = Label(kept.len() as u32);
                kept.push(take(&mut old[run.label.index()]));
            }
            run.label = *label;
        }
        (self.sets, self.leaves_added) = (SetTable::new(kept), 0);
    }
}

/// Adds to each shard the others that come with it.
fn merge(
    work: &mut [(Shard, &mut [Shard])],
    sets: &SetTable,
    wants_new_places: bool,
) -> (Addition, Vec<Run>) {
    let (mut labels, mut new_places) = (Labels::new(sets), Vec::new());
    let mut shards = Vec::with_capacity(work.len());
    for (shard, added) in work {
        let added = added.iter_mut().map(|one| take(one.runs_to_relabel()));
        let added = added.fold(Vec::new(), |union, runs| united(union, runs, &mut labels));
        if wants_new_places {
            let mut known = Vec::new();
            shard.overlaps(&added[..], |places, label, _| Run::append(&mut known, places, label));
            new_places.append(&mut without(&added, &known));
        }
        shard.add(added, &mut labels);
        shards.push(take(shard));
    }
    if labels.has_deferred() {
        let mut runs: Vec<&mut Run> = shards.iter_mut().flat_map(Shard::runs_to_relabel).collect();
        labels.settle(&mut runs, |run| &mut run.label);
    }
    (Addition { shards, sets: labels.into_new_sets() }, new_places)
}

impl Addition {
    /// `runs` are ascending and disjoint, and their labels are settled.
    pub(crate) fn new(runs: &[Run], labels: Labels<'_>) -> Addition {
        let mut shards = Vec::new();
        Shard::extend(&mut shards, runs);
        Addition { shards, sets: labels.into_new_sets() }
    }
}

impl From<Frontier> for Addition {
    fn from(Frontier { shards, sets, .. }: Frontier) -> Addition {
        Addition { shards, sets: NewSets { first: Label::NONE, sets: sets.into_sets() } }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use contrail_query::Range;
    use proptest::prelude::*;

    use super::*;
    use crate::{
        InTurn,
        overlap::Placed,
        shard::{SHARD_PLACES, remove},
    };

    type Model = BTreeMap<u32, BTreeSet<u64>>;

    /// Gaps, lengths and labels, laid out from a little before the end of a shard.
    fn runs() -> impl Strategy<Value = Vec<Run>> {
        let len = prop_oneof![30 => 1..9_u32, 1 => 1..700_u32];
        prop::collection::vec((0..9_u32, len, 1..40_u32), 0..100).prop_map(|steps| {
            let mut end = SHARD_PLACES - 60;
            let run = |(gap, len, label)| {
                end += gap + len;
                Run { start: end - len, end, label: Label(label) }
            };
            steps.into_iter().map(run).collect()
        })
    }

    /// The odd labels have large sets.
    fn set_of(label: Label) -> IdSet {
        let (first, count) = (u64::from(label.0), if label.0 % 2 == 1 { 20 } else { 1 });
        IdSet::from_words(&Vec::from_iter((0..count).map(|leaf| (2048 * leaf, 1 << first))))
    }

    fn addition(runs: &[Run]) -> Addition {
        let mut shards = Vec::new();
        Shard::extend(&mut shards, runs);
        let sets = [IdSet::Empty].into_iter().chain((1..40).map(Label).map(set_of));
        Frontier::new(shards, SetTable::new(sets.collect())).into()
    }

    fn spelt_out(frontier: &Frontier) -> Model {
        let mut model = Model::new();
        for shard in &frontier.shards {
            assert!(shard.run_count() > 0 && shard.run_count() == shard.runs().count());
            for run in shard.runs() {
                let members = frontier.sets[run.label].members();
                for place in run.places() {
                    assert_eq!(place / SHARD_PLACES, shard.number);
                    assert!(model.last_key_value().is_none_or(|(&last, _)| last < place));
                    model.insert(place, members.clone());
                }
            }
        }
        model
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        #[test]
        fn a_frontier_behaves_as_one_map(
            hops in prop::collection::vec((runs(), prop::collection::vec(runs(), 0..3), any::<bool>()), 1..12),
            parts in 1..4_usize,
        ) {
            let (helpers, mut frontier, mut model) = (&InTurn { parts }, Frontier::default(), Model::new());
            let places = |runs: &[Run]| runs.iter().flat_map(Run::places).collect::<Vec<_>>();
            for (written, made, is_packed) in hops {
                let removed = frontier.change_shards(helpers, parts, |shards| remove(shards, &written[..])).concat();
                let expected = places(&written).into_iter().filter(|place| model.remove(place).is_some());
                prop_assert_eq!(places(&removed), expected.collect::<Vec<_>>());

                let new: BTreeSet<u32> = places(&made.concat()).into_iter().filter(|place| !model.contains_key(place)).collect();
                let added = frontier.add(made.iter().map(|runs| addition(runs)).collect(), true, helpers);
                prop_assert_eq!(places(&added), Vec::from_iter(new));
                for run in made.concat() {
                    run.places().for_each(|place| model.entry(place).or_default().extend(set_of(run.label).members()));
                }
                if is_packed {
                    frontier = Frontier::unpack(&frontier.pack(helpers), helpers).unwrap();
                }
                prop_assert!(spelt_out(&frontier) == model);
            }
        }
    }

    #[test]
    fn sets_that_have_fallen_out_of_use_are_dropped() {
        let (helpers, mut frontier) = (&InTurn { parts: 1 }, Frontier::default());
        for hop in 0..1000 {
            let mut labels = Labels::new(&frontier.sets);
            let run = Run {
                start: hop % 10,
                end: hop % 10 + 1,
                label: labels.push(IdSet::from_range(Range::only(hop.into()))),
            };
            let made = Addition::new(&[run], labels);
            frontier.change_shards(helpers, 1, |shards| remove(shards, &[run][..]));
            frontier.add(vec![made], false, helpers);
            assert!(frontier.sets.len() < 40, "hop {hop}");
        }
        assert!(spelt_out(&frontier).into_values().flatten().eq(990..1000));
    }
}
