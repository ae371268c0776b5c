//! The log of unions. Parents precede their children, so it is always in topological order, and
//! collecting it takes one sweep each way with no stack.

use crate::{
    Lanes, RecentUnion, Tag,
    prefetch::{CACHE_LINE_BYTES, prefetch},
};

pub(crate) struct Unions {
    pub(crate) parents: Vec<[Tag; 2]>,
    pub(crate) recent: Box<[RecentUnion; RecentUnion::COUNT]>,
}

/// Something that holds tags, and so keeps unions alive.
pub(crate) trait Roots {
    /// It may skip the tags below `least`.
    fn for_each(&mut self, least: Tag, visit: impl FnMut(&mut Tag));
}

impl Unions {
    pub(crate) fn new() -> Unions {
        let recent = Box::new([RecentUnion::NONE; RecentUnion::COUNT]);
        Unions { parents: Vec::new(), recent }
    }

    pub(crate) fn reset(&mut self) {
        self.parents.clear();
        self.forget_recent();
    }

    #[inline(always)]
    pub(crate) fn unite(&mut self, a: Tag, b: Tag) -> Tag {
        let (older, newer) = (a.min(b), a.max(b));
        if older == Tag::CLEAN || older == newer {
            return newer;
        }
        self.unite_distinct(older, newer)
    }

    /// The union of all four lanes.
    #[inline(always)]
    pub(crate) fn all(&mut self, lanes: Lanes) -> Tag {
        if lanes == [lanes[0]; 4] { lanes[0] } else { self.all_distinct(lanes) }
    }

    /// Drops the unions from `young` on that no root leads to, and renumbers the rest, in the roots
    /// too. No older union can lead to them, so those are left for sealing to sort out.
    pub(crate) fn collect(&mut self, young: usize, roots: &mut impl Roots) {
        let (first, log) = (Tag::union(young), &mut self.parents[young..]);
        // Every older tag is sent to one spare place, which spares a branch that cannot be foreseen.
        let spare = log.len().next_multiple_of(64);
        let index_of = |tag: Tag| (tag.0.wrapping_sub(first.0) as usize).min(spare);
        let mut live = vec![0_u64; spare / 64 + 1];
        let mark =
            |live: &mut [u64], tag: Tag| live[index_of(tag) / 64] |= 1 << (index_of(tag) % 64);
        roots.for_each(first, |tag| mark(&mut live, *tag));
        for word_index in (0..spare / 64).rev() {
            prefetch_word(log, word_index.wrapping_sub(WORDS_AHEAD));
            // In rounds, so that a step does not wait for the mark that the step before has made.
            let mut done = 0;
            while live[word_index] != done {
                let round = live[word_index] & !done;
                done |= round;
                for index in members(word_index, round) {
                    log[index].iter().for_each(|&tag| mark(&mut live, tag));
                }
            }
        }
        live[spare / 64] = 0;

        let mut survivors = young;
        let mut survivors_before = Vec::with_capacity(live.len());
        for word in &live {
            survivors_before.push(survivors as u32);
            survivors += word.count_ones() as usize;
        }
        let renumber = |tag: Tag| {
            let index = index_of(tag);
            let within = (live[index / 64] & ((1 << (index % 64)) - 1)).count_ones();
            let moved = Tag::union((survivors_before[index / 64] + within) as usize);
            std::hint::select_unpredictable(index == spare, tag, moved)
        };
        let mut next = 0;
        for (word_index, &word) in live.iter().enumerate() {
            prefetch_word(log, word_index + WORDS_AHEAD);
            for index in members(word_index, word) {
                log[next] = log[index].map(renumber);
                next += 1;
            }
        }
        self.parents.truncate(survivors);
        roots.for_each(first, |tag| *tag = renumber(*tag));
        self.forget_recent();
    }

    fn all_distinct(&mut self, lanes: Lanes) -> Tag {
        Tag::word(lanes).unwrap_or_else(|| {
            let low = self.unite(lanes[0], lanes[1]);
            let high = self.unite(lanes[2], lanes[3]);
            self.unite(low, high)
        })
    }

    fn unite_distinct(&mut self, older: Tag, newer: Tag) -> Tag {
        // A loop that keeps adding the same thing would otherwise grow a chain.
        if newer.as_union().is_some_and(|index| self.parents[index].contains(&older)) {
            return newer;
        }
        let hash = (older.0 ^ newer.0.rotate_left(15)).wrapping_mul(0x9E37_79B1);
        let RecentUnion { parents, tag } =
            &mut self.recent[(hash >> (32 - RecentUnion::COUNT.ilog2())) as usize];
        if *parents != [older, newer] {
            (*parents, *tag) = ([older, newer], Tag::union(self.parents.len()));
            self.parents.push([older, newer]);
        }
        *tag
    }

    fn forget_recent(&mut self) {
        self.recent.fill(RecentUnion::NONE);
    }
}

/// How far ahead of itself a collection fetches the log, in words of its bitmap.
const WORDS_AHEAD: usize = 8;

#[inline(always)]
fn prefetch_word(log: &[[Tag; 2]], word_index: usize) {
    for offset in (0..64).step_by(CACHE_LINE_BYTES / size_of::<[Tag; 2]>()) {
        prefetch(log, word_index.wrapping_mul(64) + offset);
    }
}

#[inline(always)]
fn members(word_index: usize, mut word: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let bit = (word != 0).then(|| word.trailing_zeros())?;
        word &= word - 1;
        Some(word_index * 64 + bit as usize)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Roots for [Tag; 32] {
        fn for_each(&mut self, least: Tag, visit: impl FnMut(&mut Tag)) {
            self.iter_mut().filter(|tag| **tag >= least).for_each(visit);
        }
    }

    /// The leaves are the tags from 1 to 127, and a set has a bit for each.
    fn sets(unions: &Unions, roots: [Tag; 32]) -> [u128; 32] {
        let set = |sets: &[u128], tag: Tag| {
            tag.as_union().map_or_else(|| 1 << tag.0, |index| sets[index])
        };
        let mut sets = Vec::new();
        for &[older, newer] in &unions.parents {
            sets.push(set(&sets, older) | set(&sets, newer));
        }
        roots.map(|tag| set(&sets, tag))
    }

    #[test]
    fn collecting_the_young_again_and_again_keeps_what_each_root_stands_for() {
        let (mut unions, mut roots, mut state) = (Unions::new(), [Tag(1); 32], 1_u64);
        let mut below = |bound: usize| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (state >> 33) as usize % bound
        };
        let mut freed = 0;
        for steps in 0..400 {
            let young = unions.parents.len();
            for _ in 0..steps {
                roots[below(32)] = match below(5) {
                    0..3 => Tag(1 + below(127) as u32),
                    _ => unions.unite(roots[below(32)], roots[below(32)]),
                };
            }
            let (before, len) = (sets(&unions, roots), unions.parents.len());
            unions.collect(young, &mut roots);
            assert_eq!(sets(&unions, roots), before);
            freed += len - unions.parents.len();
        }
        assert!(freed > 1000);
    }
}
