//! The unions of single bytes that a summary is made from. Parents precede their children.

use crate::{
    pages,
    tag::{Lanes, Tag},
};

pub(crate) struct Unions {
    /// The older first.
    pub(crate) parents: Vec<[Tag; 2]>,
    /// By a hash of their parents.
    recent: Box<[([Tag; 2], Tag); RECENT_UNIONS]>,
}

/// Few enough to stay in the processor's cache. Repeats come close together or not at all.
const RECENT_UNIONS: usize = 1024;
const NO_UNION: ([Tag; 2], Tag) = ([Tag::CLEAN; 2], Tag::CLEAN);

impl Unions {
    pub(crate) fn new() -> Unions {
        Unions { parents: Vec::new(), recent: Box::new([NO_UNION; RECENT_UNIONS]) }
    }

    pub(crate) fn reset(&mut self, expected: usize) {
        pages::empty_with_room(&mut self.parents, expected);
        self.recent.fill(NO_UNION);
    }

    #[inline(always)]
    pub(crate) fn unite(&mut self, a: Tag, b: Tag) -> Tag {
        let (older, newer) = (a.min(b), a.max(b));
        if older == Tag::CLEAN || older == newer {
            return newer;
        }
        self.unite_distinct(older, newer)
    }

    /// The same, for a union that is unlikely to have been made before.
    #[inline(always)]
    pub(crate) fn unite_afresh(&mut self, a: Tag, b: Tag) -> Tag {
        let (older, newer) = (a.min(b), a.max(b));
        if older == Tag::CLEAN || older == newer {
            return newer;
        }
        self.parents.push([older, newer]);
        Tag::union(self.parents.len() - 1)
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
        let hash = (older.0 ^ newer.0.rotate_left(15)).wrapping_mul(0x9E37_79B1);
        let (parents, tag) = &mut self.recent[(hash >> (32 - RECENT_UNIONS.ilog2())) as usize];
        if *parents != [older, newer] {
            (*parents, *tag) = ([older, newer], Tag::union(self.parents.len()));
            self.parents.push([older, newer]);
        }
        *tag
    }
}
