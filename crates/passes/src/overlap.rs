//! Set operations on ascending lists of disjoint ranges of places.

use std::ops::Range;

use contrail_epoch::{Port, Stretch};

pub(crate) trait Placed {
    fn places(&self) -> Range<u32>;
}

impl Placed for Port {
    fn places(&self) -> Range<u32> {
        Port::places(self)
    }
}

impl Placed for Stretch {
    fn places(&self) -> Range<u32> {
        self.start..self.end
    }
}

/// Visits each overlap in ascending order, at a cost that follows the shorter list.
pub(crate) fn overlaps<A: Placed, B: Placed>(
    mut a: &[A],
    mut b: &[B],
    mut visit: impl FnMut(Range<u32>, &A, &B),
) {
    while let ([first, ..], [second, ..]) = (a, b) {
        let (x, y) = (first.places(), second.places());
        if x.end <= y.start {
            a = reaching_past(a, y.start);
        } else if y.end <= x.start {
            b = reaching_past(b, x.start);
        } else {
            visit(x.start.max(y.start)..x.end.min(y.end), first, second);
            if x.end <= y.end {
                a = &a[1..];
            } else {
                b = &b[1..];
            }
        }
    }
}

/// Those of `items` that overlap `range`.
pub(crate) fn overlapping<T: Placed>(items: &[T], range: Range<u32>) -> &[T] {
    let rest = &items[items.partition_point(|item| item.places().end <= range.start)..];
    let beyond = reaching_past(rest, range.end);
    let straddles = beyond.first().is_some_and(|item| item.places().start < range.end);
    &rest[..rest.len() - beyond.len() + usize::from(straddles)]
}

/// Skips the items that end at or before `place`, in steps that double.
pub(crate) fn reaching_past<T: Placed>(items: &[T], place: u32) -> &[T] {
    let is_before = |item: &T| item.places().end <= place;
    let mut bound = 1;
    while items.get(bound - 1).is_some_and(is_before) {
        bound *= 2;
    }
    let known = bound / 2;
    &items[known + items[known..(bound - 1).min(items.len())].partition_point(is_before)..]
}
