//! Set operations on ascending lists of disjoint ranges of places.

use std::ops::Range;

use contrail_summary::{Port, PortList, Stretch, gallop};

pub(crate) trait Placed {
    fn places(&self) -> Range<u32>;
}

/// A slice, or a summary's packed ports.
pub(crate) trait List: Copy {
    type Item: Placed;

    fn len(self) -> usize;
    fn at(self, index: usize) -> Self::Item;
    fn part(self, indexes: Range<usize>) -> Self;
    fn items(self) -> impl Iterator<Item = Self::Item>;
    /// How many end at or before `place`. It is quickest if they are few.
    fn count_before(self, place: u32) -> usize;
}

impl Placed for Port {
    #[inline]
    fn places(&self) -> Range<u32> {
        Port::places(self)
    }
}

impl Placed for Stretch {
    fn places(&self) -> Range<u32> {
        self.start..self.end
    }
}

impl<T: Placed + Copy> List for &[T] {
    type Item = T;

    fn len(self) -> usize {
        <[T]>::len(self)
    }

    fn at(self, index: usize) -> T {
        self[index]
    }

    fn part(self, indexes: Range<usize>) -> Self {
        &self[indexes]
    }

    fn items(self) -> impl Iterator<Item = T> {
        self.iter().copied()
    }

    fn count_before(self, place: u32) -> usize {
        gallop(self, |item| item.places().end <= place)
    }
}

impl List for PortList<'_> {
    type Item = Port;

    fn len(self) -> usize {
        PortList::len(self)
    }

    #[inline(always)]
    fn at(self, index: usize) -> Port {
        self.get(index)
    }

    #[inline]
    fn part(self, indexes: Range<usize>) -> Self {
        PortList::part(self, indexes)
    }

    fn items(self) -> impl Iterator<Item = Port> {
        self.iter()
    }

    #[inline]
    fn count_before(self, place: u32) -> usize {
        PortList::count_before(self, place)
    }
}

/// Visits each overlap in ascending order, at a cost that follows the shorter list.
pub(crate) fn overlaps<A: Placed + Copy, B: List>(
    mut a: &[A],
    mut b: B,
    mut visit: impl FnMut(Range<u32>, &A, &B::Item),
) {
    while !a.is_empty() && b.len() > 0 {
        let second = b.at(0);
        let y = second.places();
        a = reaching_past(a, y.start);
        while let [first, rest @ ..] = a {
            let x = first.places();
            if y.end <= x.start {
                b = reaching_past(b, x.start);
                break;
            }
            visit(x.start.max(y.start)..x.end.min(y.end), first, &second);
            if y.end <= x.end {
                b = b.part(1..b.len());
                break;
            }
            a = rest;
        }
    }
}

/// Those of `items` that overlap `range`.
pub(crate) fn overlapping<L: List>(items: L, range: Range<u32>) -> L {
    let rest = reaching_past(items, range.start);
    let inside = rest.count_before(range.end);
    let straddles = inside < rest.len() && rest.at(inside).places().start < range.end;
    rest.part(0..inside + usize::from(straddles))
}

/// Skips the items that end at or before `place`.
#[inline]
pub(crate) fn reaching_past<L: List>(items: L, place: u32) -> L {
    items.part(items.count_before(place)..items.len())
}
