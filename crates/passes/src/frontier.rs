//! What crosses a cut.

use std::ops::Range;

use contrail_epoch::Stretch;

use crate::{
    id_set::{IdSet, Uniter},
    overlap::{Placed, outside, overlaps},
};

/// Locations, each with the sources that it is derived from or the sinks that use it.
///
/// It holds nothing private to one summary or one attempt, so it means the same whoever made it
/// and however the run was cut elsewhere.
#[derive(Clone, Debug, Default)]
pub struct Frontier {
    /// Ascending, disjoint, and with no empty label.
    pub(crate) runs: Vec<Labelled>,
}

/// Consecutive places that have the same label.
#[derive(Clone, Debug)]
pub(crate) struct Labelled {
    pub(crate) places: Range<u32>,
    pub(crate) label: IdSet,
}

impl Placed for Labelled {
    fn places(&self) -> Range<u32> {
        self.places.clone()
    }
}

impl Frontier {
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// `runs` must be disjoint.
    pub(crate) fn from_unsorted(mut runs: Vec<Labelled>) -> Frontier {
        runs.sort_unstable_by_key(|run| run.places.start);
        runs.dedup_by(|next, kept| kept.extend(&next.places, &next.label));
        Frontier { runs }
    }

    pub(crate) fn push(&mut self, places: Range<u32>, label: &IdSet) {
        if !self.runs.last_mut().is_some_and(|last| last.extend(&places, label)) {
            self.runs.push(Labelled { places, label: label.clone() });
        }
    }

    pub(crate) fn within(&self, places: &[impl Placed]) -> Frontier {
        let mut result = Frontier::default();
        overlaps(&self.runs, places, |places, run, _| result.push(places, &run.label));
        result
    }

    pub(crate) fn without(&self, places: &[impl Placed]) -> Frontier {
        let mut result = Frontier::default();
        outside(&self.runs, places, |places, run| result.push(places, &run.label));
        result
    }

    pub(crate) fn united(self, other: Frontier, uniter: &mut Uniter) -> Frontier {
        if self.is_empty() || other.is_empty() {
            return if self.is_empty() { other } else { self };
        }
        let mut result = Frontier { runs: Vec::with_capacity(self.runs.len() + other.runs.len()) };
        let mut sides = [self, other].map(|side| side.runs.into_iter().peekable());
        loop {
            let starts = sides.each_mut().map(|side| side.peek().map(|run| run.places.start));
            let (start, [low, high]) = match (starts, sides.each_mut()) {
                ([None, None], _) => return result,
                ([Some(a), b], sides) if b.is_none_or(|b| a <= b) => (a, sides),
                ([_, b], [first, second]) => {
                    (b.expect("the second side is lower"), [second, first])
                }
            };
            let run = low.peek_mut().expect("it has a start");
            let mut end = run.places.end;
            match high.peek_mut() {
                Some(other) if other.places.start == start => {
                    end = end.min(other.places.end);
                    let mut label = run.label.clone();
                    uniter.absorb(&mut label, &other.label);
                    result.push(start..end, &label);
                    other.places.start = end;
                }
                other => {
                    end = other.map_or(end, |other| end.min(other.places.start));
                    result.push(start..end, &run.label);
                }
            }
            run.places.start = end;
            for side in [low, high] {
                side.next_if(|run| run.places.is_empty());
            }
        }
    }

    pub(crate) fn locations(&self) -> Vec<Stretch> {
        let mut stretches: Vec<Stretch> = Vec::new();
        for Labelled { places, .. } in &self.runs {
            match stretches.last_mut() {
                Some(last) if last.end == places.start => last.end = places.end,
                _ => stretches.push(Stretch { start: places.start, end: places.end }),
            }
        }
        stretches
    }
}

impl Labelled {
    /// Takes in `places` if they follow on with the same label.
    pub(crate) fn extend(&mut self, places: &Range<u32>, label: &IdSet) -> bool {
        let follows = self.places.end == places.start && self.label.identity() == label.identity();
        if follows {
            self.places.end = places.end;
        }
        follows
    }
}
