//! Sweeping a large region once, though many sweeps run into it.
//!
//! If one set among the arrivals includes all the others, then whatever it reaches has nothing to
//! gain from them. So it is swept first, and claims those vertices. Other parts of a divided sweep,
//! and later sweeps at the same summary, leave them alone. Under `index` this is the usual case:
//! nearly all that matters leads back to a few pointers, which every sink uses.

use rustc_hash::FxHashMap;

use crate::{
    Frontier,
    id_set::{IdSet, Identity, Uniter},
    marks::Claims,
};

/// Vertices that have been swept with one set. What they lead to has been added to the frontier.
#[derive(Debug)]
pub(crate) struct Cover {
    set: IdSet,
    pub(crate) claims: Claims,
}

/// Arrivals, none of which has a member that their cover lacks.
pub(crate) struct Covered {
    /// Those that have just the cover's set.
    pub(crate) full: Frontier,
    pub(crate) lesser: Frontier,
}

/// Among sets with more leaves than this in all, it is unlikely that one includes the rest, and far
/// dearer to find out than to sweep.
const MOST_LEAVES_COMPARED: u64 = 8192;

impl Cover {
    /// Keeps `cover` if it includes all of `arrivals`, or else starts anew with a set of theirs that
    /// does. `None` if there is no such set.
    pub(crate) fn fit(
        cover: &mut Option<Cover>,
        arrivals: &Frontier,
        vertices: usize,
    ) -> Option<Covered> {
        let mut sets: FxHashMap<Identity, &IdSet> = FxHashMap::default();
        let mut leaves = 0;
        for set in arrivals.shards.iter().flat_map(|shard| shard.sets.iter()) {
            if sets.insert(set.identity(), set).is_none() {
                leaves += u64::from(set.leaves());
            }
            if leaves > MOST_LEAVES_COMPARED && sets.len() > 1 {
                return None;
            }
        }
        let mut uniter = Uniter::default();
        let all = uniter.union_of_all(&sets.values().copied().collect::<Vec<_>>());
        let kept = cover.as_ref().filter(|cover| uniter.includes(&cover.set, &all));
        let (is_kept, top) = (kept.is_some(), kept.map_or(all, |cover| cover.set.clone()));
        let count = sets.len();
        sets.retain(|_, set| uniter.includes(set, &top));
        if !is_kept {
            if sets.is_empty() {
                return None;
            }
            *cover = Some(Cover { set: top, claims: Claims::new(vertices) });
        }
        let mut covered = Covered { full: Frontier::default(), lesser: Frontier::default() };
        for shard in &arrivals.shards {
            let [full, lesser] = match sets.len() == count {
                true => [Some(shard.clone()), None],
                false => shard.partition(|set| sets.contains_key(&set.identity())),
            };
            covered.full.shards.extend(full);
            covered.lesser.shards.extend(lesser);
        }
        Some(covered)
    }
}

#[cfg(test)]
mod tests {
    use contrail_query::Range;

    use super::*;
    use crate::{labels::Label, shard::Run};

    /// Takes the first and last members of each arrival. Returns how many are full, and lesser.
    fn fit(cover: &mut Option<Cover>, ranges: &[[u64; 2]]) -> Option<[usize; 2]> {
        let run = |number| Run { start: 2 * number, end: 2 * number + 1, label: Label(number) };
        let runs: Vec<Run> = (0..ranges.len() as u32).map(run).collect();
        let set = |&[first, last]: &[u64; 2]| IdSet::from_range(Range { first, last });
        let arrivals = Frontier::from_runs(&runs, &ranges.iter().map(set).collect::<Vec<_>>());
        let covered = Cover::fit(cover, &arrivals, 64)?;
        Some([covered.full.run_count(), covered.lesser.run_count()])
    }

    #[test]
    fn claims_hold_only_for_sets_that_theirs_includes() {
        let (mut cover, claimed) =
            (None, |cover: &Option<Cover>| cover.as_ref().unwrap().claims.in_block(0));
        assert_eq!(fit(&mut cover, &[[0, 200], [100, 300]]), None);
        assert_eq!(fit(&mut cover, &[[0, 300], [100, 300], [0, 300]]), Some([2, 1]));
        cover.as_ref().unwrap().claims.claim(0, 1);
        assert_eq!(fit(&mut cover, &[[0, 200], [100, 300]]), Some([0, 2]));
        assert_eq!(fit(&mut cover, &[[0, 5], [301, 301]]), None);
        assert_eq!(claimed(&cover), 1);
        assert_eq!(fit(&mut cover, &[[0, 301]]), Some([1, 0]));
        assert_eq!(claimed(&cover), 0);
    }

    #[test]
    fn large_sets_are_not_compared_but_one_alone_is_a_cover() {
        let scattered = |leaves: u64| {
            let ids = (0..leaves).map(|leaf| IdSet::from_range(Range::only(leaf * 100)));
            Uniter::default().union_of_all(&ids.collect::<Vec<_>>().iter().collect::<Vec<_>>())
        };
        let sets = [scattered(MOST_LEAVES_COMPARED + 1), scattered(3)];
        let runs = [0, 1].map(|label| Run { start: label, end: label + 1, label: Label(label) });
        let fits = |runs| Cover::fit(&mut None, &Frontier::from_runs(runs, &sets), 64).is_some();
        assert!(fits(&runs[..1]));
        assert!(!fits(&runs));
    }
}
