//! Finds a *knot*: a union that many earlier ones lead to, and that leads to many later ones.
//!
//! It samples 64 unions at each end of a window, and carries a bit for each across that. A wrong guess costs only time.

use crate::{seal::Graph, tag::Tag};

/// Only so many of the latest unions are looked at.
const WINDOW_MAX: usize = 1 << 22;
/// Of the 64 late samples, a knot must lead to so many. Going backward, a pass need only want one of its descendants.
const FORWARD_LED_TO_MIN: u32 = 16;
const BACKWARD_LED_TO_MIN: u32 = 4;
/// So many of the early ones must lead to it. A value that only feeds others, as a seed of dice does, may never be tainted.
const REACHED_FROM_MIN: u32 = 4;

/// A union between the samples, with how many of those lead to it and how many it leads to.
struct Candidate {
    index: usize,
    reached_from: u32,
    leads_to: u32,
}

/// The index of the union that is most surely a knot.
pub(super) fn for_forward(graph: &Graph) -> Option<usize> {
    let knots = candidates(graph, 4).filter(|it| it.leads_to >= FORWARD_LED_TO_MIN);
    Some(knots.max_by_key(|it| it.reached_from * it.leads_to)?.index)
}

/// The index of a late knot, since all that comes after it must be kept.
pub(super) fn for_backward(graph: &Graph) -> Option<usize> {
    let knots = candidates(graph, 32).filter(|it| it.leads_to >= BACKWARD_LED_TO_MIN);
    Some(knots.max_by_key(|it| it.reached_from / 12)?.index)
}

/// In ascending order. The early samples are from the window's first quarter, and the late from its last part in `parts`.
fn candidates(graph: &Graph, parts: usize) -> impl Iterator<Item = Candidate> {
    let all = &graph.unions.parents;
    let first = all.len().saturating_sub(WINDOW_MAX);
    let (window, len) = (&all[first..], all.len() - first);
    let place = |tag: Tag| tag.as_union()?.checked_sub(first);
    let (early, late) = (len.div_ceil(4), len.div_ceil(parts));
    let (mut reached_from, mut leads_to) = (vec![0_u64; len], vec![0_u64; len]);
    for bit in (0..u64::from(u64::BITS)).filter(|_| len > 0) {
        // Guests loop, so evenly spaced samples could all fall on one instruction.
        let sample = |among: usize| ((bit * 0x9E37_79B9 % (1 << 32) * among as u64) >> 32) as usize;
        reached_from[sample(early)] |= 1 << bit;
        leads_to[len - 1 - sample(late)] |= 1 << bit;
    }
    for index in 0..len - late {
        for parent in window[index].into_iter().filter_map(place) {
            reached_from[index] |= reached_from[parent];
        }
    }
    for index in (early..len).rev() {
        for parent in window[index].into_iter().filter_map(place) {
            leads_to[parent] |= leads_to[index];
        }
    }
    let candidate = move |index: usize| Candidate {
        index: first + index,
        reached_from: reached_from[index].count_ones(),
        leads_to: leads_to[index].count_ones(),
    };
    (early..len - late).map(candidate).filter(|it| it.reached_from >= REACHED_FROM_MIN)
}

/// Tells whether a tag has all that the knot has.
pub(super) fn descendants(graph: &Graph, knot: usize) -> impl Fn(Tag) -> bool + use<> {
    let later = &graph.unions.parents[knot..];
    let place = move |tag: Tag| tag.as_union()?.checked_sub(knot);
    let mut descends = vec![false; later.len()];
    descends[0] = true;
    for (index, parents) in later.iter().enumerate().skip(1) {
        descends[index] = parents.iter().filter_map(|&tag| place(tag)).any(|it| descends[it]);
    }
    move |tag| place(tag).is_some_and(|it| descends[it])
}
