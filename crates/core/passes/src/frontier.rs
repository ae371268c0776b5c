//! What crosses a cut.

use contrail_summary::Stretch;

use crate::{
    helpers::{Helpers, map},
    id_set::IdSet,
    labels::Label,
    overlap::Placed,
    shard::{Builder, Run, SHARD_PLACES, Shard},
};

/// Locations, each with the sources that it is derived from or the sinks that use it.
///
/// It holds nothing private to one summary or one attempt, so it means the same whoever made it
/// and however the run was cut elsewhere.
#[derive(Clone, Debug, Default)]
pub struct Frontier {
    /// In ascending order of number.
    pub(crate) shards: Vec<Shard>,
}

impl Frontier {
    pub fn is_empty(&self) -> bool {
        self.shards.is_empty()
    }

    /// `runs` are ascending and disjoint, and their labels index `sets`.
    pub(crate) fn from_runs<'a>(
        runs: impl IntoIterator<Item = &'a Run>,
        sets: &[IdSet],
    ) -> Frontier {
        let (mut shards, mut builder, mut number) = (Vec::new(), Builder::default(), 0);
        // For each label, one more than the last shard that used it, and what it is called there.
        // Zeros take no memory until they are written, which the caller can stop.
        let mut renamed = vec![[0; 2]; sets.len()];
        for run in runs {
            let mut start = run.start;
            while start < run.end {
                if start / SHARD_PLACES != number {
                    shards.extend(std::mem::take(&mut builder).finish());
                    number = start / SHARD_PLACES;
                }
                let [shard, label] = &mut renamed[run.label.index()];
                if std::mem::replace(shard, number + 1) != number + 1 {
                    *label = builder.label(&sets[run.label.index()]).0;
                }
                let end = run.end.min((number * SHARD_PLACES).saturating_add(SHARD_PLACES));
                builder.push(start..end, Label(*label));
                start = end;
            }
        }
        shards.extend(builder.finish());
        Frontier { shards }
    }

    pub(crate) fn run_count(&self) -> usize {
        self.shards.iter().map(|shard| shard.runs.len()).sum()
    }

    /// Takes out the shards that do not lie above all of `other`.
    pub(crate) fn take_up_to(&mut self, other: &Frontier) -> Frontier {
        let highest = other.shards.last().map(|shard| shard.number);
        let count = self.shards.partition_point(|shard| Some(shard.number) <= highest);
        Frontier { shards: self.shards.drain(..count).collect() }
    }

    pub(crate) fn shard(&self, number: u32) -> Option<&Shard> {
        let index = self.shards.binary_search_by_key(&number, |shard| shard.number).ok()?;
        Some(&self.shards[index])
    }

    pub(crate) fn within(&self, places: &[impl Placed + Copy]) -> Frontier {
        Frontier { shards: self.shards.iter().filter_map(|shard| shard.within(places)).collect() }
    }

    /// Only shards that are in more than one part cost anything. The largest part should be first.
    pub fn union(parts: Vec<Frontier>, helpers: &dyn Helpers) -> Frontier {
        let mut shards: Vec<Shard> = parts.into_iter().flat_map(|part| part.shards).collect();
        shards.sort_by_key(|shard| shard.number);
        let shared =
            || shards.chunk_by(|a, b| a.number == b.number).filter(|alike| alike.len() > 1);
        let threads = helpers.parts_for(shared().flatten().map(|shard| shard.runs.len()).sum());
        let unite = |alike: &&[Shard]| alike.iter().rev().cloned().reduce(Shard::united);
        let united = map(helpers, threads, &shared().collect::<Vec<_>>(), unite);
        let mut united = united.into_iter().flatten().peekable();
        shards.dedup_by_key(|shard| shard.number);
        for shard in &mut shards {
            if let Some(union) = united.next_if(|union| union.number == shard.number) {
                *shard = union;
            }
        }
        Frontier { shards }
    }

    /// At most `parts` lists of neighbouring shards, with about as many runs in each.
    pub(crate) fn divide(&self, parts: usize) -> Vec<&[Shard]> {
        let share = self.run_count().div_ceil(parts.max(1));
        let (mut lists, mut start, mut runs) = (Vec::new(), 0, 0);
        for (index, shard) in self.shards.iter().enumerate() {
            runs += shard.runs.len();
            if runs >= share * (lists.len() + 1) || index + 1 == self.shards.len() {
                lists.push(&self.shards[start..=index]);
                start = index + 1;
            }
        }
        lists
    }

    pub(crate) fn locations(&self) -> Vec<Stretch> {
        let mut stretches: Vec<Stretch> = Vec::new();
        for &Run { start, end, .. } in self.shards.iter().flat_map(|shard| shard.runs.iter()) {
            match stretches.last_mut() {
                Some(last) if last.end == start => last.end = end,
                _ => stretches.push(Stretch { start, end }),
            }
        }
        stretches
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use contrail_query::Range;
    use proptest::prelude::*;

    use super::*;
    use crate::{InTurn, labels::Label};

    type Model = BTreeMap<u32, BTreeSet<u64>>;

    /// Gaps, lengths and labels, laid out from a little before the end of a shard.
    fn frontier() -> impl Strategy<Value = (Frontier, Model)> {
        let len = prop_oneof![9 => 1..9_u32, 1 => 1..700_u32];
        prop::collection::vec((0..6_u32, len, 0..4_u32), 0..60).prop_map(|steps| {
            let ids = |label: u32| Range {
                first: u64::from(label) * 50,
                last: 90 + 40 * u64::from(label),
            };
            let (mut runs, mut model, mut end) = (Vec::new(), Model::new(), SHARD_PLACES - 60);
            for (gap, len, label) in steps {
                let (start, Range { first, last }) = (end + gap, ids(label));
                end = start + len;
                runs.push(Run { start, end, label: Label(label) });
                model.extend((start..end).map(|place| (place, (first..=last).collect())));
            }
            let sets: Vec<IdSet> = (0..4).map(|label| IdSet::from_range(ids(label))).collect();
            (Frontier::from_runs(&runs, &sets), model)
        })
    }

    fn spelt_out(shards: impl IntoIterator<Item = Shard>) -> Model {
        let mut model = Model::new();
        for shard in shards {
            for run in shard.runs.iter() {
                let mut ids = Vec::new();
                shard.sets[run.label].runs(0, usize::MAX, &mut ids);
                for place in run.places() {
                    assert_eq!(place / SHARD_PLACES, shard.number);
                    assert!(model.last_key_value().is_none_or(|(&last, _)| last < place));
                    model.insert(place, ids.iter().flat_map(|ids| ids.first..=ids.last).collect());
                }
            }
        }
        model
    }

    #[test]
    fn a_long_list_of_sets_is_added_to_until_it_is_stale() {
        let with_own_sets = |places: Vec<u32>, first_id: u64| {
            let run = |(label, &start)| Run { start, end: start + 3, label: Label(label) };
            let runs: Vec<Run> = (0..).zip(&places).map(run).collect();
            let ids = (first_id..).take(runs.len());
            let sets: Vec<IdSet> = ids.map(|id| IdSet::from_range(Range::only(id))).collect();
            Frontier::from_runs(&runs, &sets)
        };
        let mut frontier = with_own_sets((0..2000).map(|number| 5 * number).collect(), 0);
        let mut model = spelt_out(frontier.shards.clone());
        for hop in 1..60 {
            let made = with_own_sets(
                (0..50).map(|number| 200 * number + hop).collect(),
                5000 * u64::from(hop),
            );
            let written: Vec<Stretch> = (0..50)
                .map(|number| 199 * number + 2 * hop)
                .map(|start| Stretch { start, end: start + 6 })
                .collect();
            model.retain(|place, _| !written.iter().any(|one| one.places().contains(place)));
            for (place, ids) in spelt_out(made.shards.clone()) {
                model.entry(place).or_default().extend(ids);
            }
            let untouched =
                Frontier { shards: Vec::from_iter(frontier.shards[0].without(&written)) };
            frontier = Frontier::union(vec![untouched, made], &InTurn { parts: 1 });
            assert!(spelt_out(frontier.shards.clone()) == model, "hop {hop}");
            assert!(frontier.shards[0].sets.len() < 2 * frontier.run_count(), "hop {hop}");
        }
    }

    proptest! {
        #[test]
        fn shards_behave_as_one_map((a, model) in frontier(), (b, other) in frontier(), parts in 1..4_usize) {
            let (helpers, places) = (&InTurn { parts }, b.locations());
            let (inside, outside): (Model, Model) =
                model.clone().into_iter().partition(|(place, _)| other.contains_key(place));
            prop_assert_eq!(spelt_out(a.within(&places).shards), inside);
            prop_assert_eq!(spelt_out(a.shards.iter().filter_map(|one| one.without(&places))), outside);

            let unpacked = Frontier::unpack(&a.pack(helpers), helpers).unwrap();
            prop_assert_eq!(&spelt_out(unpacked.shards), &model);

            let mut union = model;
            for (place, ids) in other {
                union.entry(place).or_default().extend(ids);
            }
            prop_assert_eq!(spelt_out(Frontier::union(vec![a, b], helpers).shards), union);
        }
    }
}
