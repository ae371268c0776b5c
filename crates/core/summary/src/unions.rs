//! The unions of single bytes that a summary is made from. Parents precede their children.
//!
//! A union that is not made costs nothing in sealing, in memory or in any later pass. So none is
//! made that was made lately, nor one whose newer part is quickly seen to hold the older.
//! Where that saves next to nothing, as in a checksum, it is given a rest.

use crate::{
    pages,
    tag::{Lanes, Tag},
};

pub(crate) struct Unions {
    /// The older first.
    pub(crate) parents: Vec<[Tag; 2]>,
    /// By a hash of their parents. Its length is a power of two.
    recent: Vec<([Tag; 2], Tag)>,
    /// Until there are this many unions, none is looked for before it is made.
    rest_ends: usize,
    /// A rest begins when there are this many. Each union that is saved puts it off.
    rest_begins: usize,
}

/// Few enough to stay in the processor's cache.
const RECENT_UNIONS: usize = 1 << 14;
/// A small epoch has a smaller table to clear.
const LEAST_RECENT_UNIONS: usize = 1 << 8;
/// How many unions are opened in search of an older one. More find little, and take time.
const MOST_OPENED: usize = 6;
/// Older ones are not opened, since they have left the cache.
const WARM_UNIONS: usize = 1 << 16;
/// After this many in a row that were not saved, the next [`RESTING_UNIONS`] are simply made.
const MOST_UNSAVED_UNIONS: usize = 1 << 10;
const RESTING_UNIONS: usize = 1 << 13;
/// Looking is worth its time if it saves one union in this many.
const UNIONS_PER_SAVING: usize = 16;
const NO_UNION: ([Tag; 2], Tag) = ([Tag::CLEAN; 2], Tag::CLEAN);

impl Unions {
    pub(crate) fn new() -> Unions {
        let recent = vec![NO_UNION; LEAST_RECENT_UNIONS];
        Unions { parents: Vec::new(), recent, rest_ends: 0, rest_begins: MOST_UNSAVED_UNIONS }
    }

    pub(crate) fn reset(&mut self, expected: usize) {
        pages::empty_with_room(&mut self.parents, expected);
        (self.rest_ends, self.rest_begins) = (0, MOST_UNSAVED_UNIONS);
        self.recent.clear();
        let len = expected.next_power_of_two().clamp(LEAST_RECENT_UNIONS, RECENT_UNIONS);
        self.recent.resize(len, NO_UNION);
    }

    #[inline(always)]
    pub(crate) fn unite(&mut self, a: Tag, b: Tag) -> Tag {
        let (older, newer) = (a.min(b), a.max(b));
        if older == Tag::CLEAN || older == newer {
            return newer;
        }
        if self.parents.len() < self.rest_ends {
            self.parents.push([older, newer]);
            return Tag::union(self.parents.len() - 1);
        }
        self.unite_distinct(older, newer)
    }

    /// The union of all four lanes.
    #[inline(always)]
    pub(crate) fn all(&mut self, lanes: Lanes) -> Tag {
        Tag::word(lanes).unwrap_or_else(|| {
            let low = self.unite(lanes[0], lanes[1]);
            let high = self.unite(lanes[2], lanes[3]);
            self.unite(low, high)
        })
    }

    #[inline]
    fn unite_distinct(&mut self, older: Tag, newer: Tag) -> Tag {
        let made = self.parents.len();
        if made >= self.rest_begins {
            self.rest_ends = made + RESTING_UNIONS;
            self.rest_begins = self.rest_ends + MOST_UNSAVED_UNIONS;
        }
        if self.is_seen_to_hold(newer, older) {
            self.note_saving();
            return newer;
        }
        let hash = (older.0 ^ newer.0.rotate_left(15)).wrapping_mul(0x9E37_79B1);
        let slot = (hash >> (32 - RECENT_UNIONS.ilog2())) as usize & (self.recent.len() - 1);
        if self.recent[slot].0 == [older, newer] {
            self.note_saving();
        } else {
            self.recent[slot] = ([older, newer], Tag::union(made));
            self.parents.push([older, newer]);
        }
        self.recent[slot].1
    }

    #[inline(always)]
    fn note_saving(&mut self) {
        let latest = self.parents.len() + MOST_UNSAVED_UNIONS;
        self.rest_begins = latest.min(self.rest_begins + UNIONS_PER_SAVING);
    }

    /// Searches breadth first, among the unions that are newer than `part`. That leaves too many
    /// if it is a leaf, which is therefore sought only among the parents.
    #[inline(always)]
    fn is_seen_to_hold(&self, whole: Tag, part: Tag) -> bool {
        let first_warm = Tag::union(self.parents.len().saturating_sub(WARM_UNIONS));
        if whole < first_warm {
            return false;
        }
        let parents = |union: Tag| self.parents[(union.0 - Tag::FIRST_UNION.0) as usize];
        if part < Tag::FIRST_UNION {
            return parents(whole).contains(&part);
        }
        let (mut queue, mut len) = ([whole; 2 * MOST_OPENED + 1], 1);
        for next in 0..MOST_OPENED {
            let [older, newer] = parents(queue[next]);
            if (older == part) | (newer == part) {
                return true;
            }
            for parent in [newer, older] {
                queue[len] = parent;
                len += usize::from(parent > part.max(first_warm));
            }
            if next + 1 == len {
                break;
            }
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_union_that_would_add_nothing_is_not_made() {
        let mut unions = Unions::new();
        let first = unions.unite(Tag(10), Tag(11));
        let last = (20..24).fold(first, |sum, leaf| unions.unite(sum, Tag(leaf)));
        assert_eq!([first, Tag(23)].map(|part| unions.unite(last, part)), [last; 2]);
        assert_eq!(unions.unite(Tag(11), Tag(10)), first);
        assert_eq!(unions.parents.len(), 5);
    }

    #[test]
    fn saving_rests_when_it_finds_nothing_and_then_resumes() {
        let mut unions = Unions::new();
        for leaf in 0..=MOST_UNSAVED_UNIONS as u32 {
            unions.unite(Tag(10), Tag(20 + leaf));
        }
        for _ in 0..2 * RESTING_UNIONS {
            let index = unions.unite(Tag(12), Tag(11)).as_union().unwrap();
            assert_eq!(unions.parents[index], [Tag(11), Tag(12)]);
        }
        assert_eq!(unions.parents.len(), MOST_UNSAVED_UNIONS + RESTING_UNIONS + 1);
    }
}
