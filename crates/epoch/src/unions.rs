//! The log of unions. Parents precede their children, so it is always in topological order, and
//! collecting it takes one sweep each way with no stack.

use crate::{Lanes, RecentUnion, Tag};

pub(crate) struct Unions {
    pub(crate) parents: Vec<[Tag; 2]>,
    pub(crate) recent: Box<[RecentUnion; RecentUnion::COUNT]>,
}

/// Something that holds tags, and so keeps unions alive.
pub(crate) trait Roots {
    fn for_each(&mut self, visit: impl FnMut(&mut Tag));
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

    /// Drops the unions that no root leads to, and renumbers the rest, in the roots too.
    pub(crate) fn collect(&mut self, roots: &mut impl Roots) {
        let mut live = vec![0_u64; self.parents.len().div_ceil(64)];
        let mark = |live: &mut [u64], tag: Tag| {
            if let Some(index) = tag.as_union() {
                live[index / 64] |= 1 << (index % 64);
            }
        };
        roots.for_each(|tag| mark(&mut live, *tag));
        for (index, parents) in self.parents.iter().enumerate().rev() {
            if live[index / 64] >> (index % 64) & 1 == 1 {
                parents.iter().for_each(|&parent| mark(&mut live, parent));
            }
        }

        let mut survivors = 0;
        let mut survivors_before = Vec::with_capacity(live.len());
        for word in &live {
            survivors_before.push(survivors as u32);
            survivors += word.count_ones() as usize;
        }
        let renumber = |tag: Tag| match tag.as_union() {
            None => tag,
            Some(index) => {
                let within = (live[index / 64] & ((1 << (index % 64)) - 1)).count_ones();
                Tag::union((survivors_before[index / 64] + within) as usize)
            }
        };
        let mut next = 0;
        for (word_index, mut word) in live.iter().copied().enumerate() {
            while word != 0 {
                let index = word_index * 64 + word.trailing_zeros() as usize;
                self.parents[next] = self.parents[index].map(renumber);
                next += 1;
                word &= word - 1;
            }
        }
        self.parents.truncate(survivors);
        roots.for_each(|tag| *tag = renumber(*tag));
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
