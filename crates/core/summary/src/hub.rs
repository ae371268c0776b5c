//! Hubs, which make the summaries of a dense flow small.
//!
//! In a dense flow some value soon holds every source that is still anywhere, and is used by every sink that still
//! wants anything. Such a value is a *hub*. Going forward, its union with anything is itself, so no such union need
//! be logged. Going backward, all that leads to it is wanted already, so the paths among those need not be kept.
//!
//! A replay guesses its hub from the shape of its own graph, and knows no query. The summary says what it has
//! assumed, and a pass checks that against its frontier before it crosses. `journal/hubs.md` has the measurements.

mod collapse;
mod knot;

use contrail_machine::Span;

use crate::{Column, Stretch, seal::Graph, tag::Tag};

/// What a summary assumes. If both lists are empty, it is exact for every pass.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Hub {
    /// It serves only a forward pass that has no source in it, and in which each of these locations
    /// enters with every source that any location does.
    pub entries: Column<Stretch>,
    /// It serves only a backward pass that has no sink in it, and in which these locations between them
    /// leave with every sink that any location does.
    pub exits: Column<Stretch>,
}

/// What a sample has shown.
#[derive(Debug, Default)]
pub struct HubGuess {
    /// Those that the next epoch may assume.
    pub words: Vec<Stretch>,
    /// How large the sample's graph was.
    pub unions: u64,
}

/// A graph with fewer unions for each instruction costs little as it is.
const INSTRUCTIONS_PER_UNION_MAX: u64 = 200;
/// Native code leaves stale terms in dead registers, so two replays may disagree about those.
const REGISTERS_END: u32 = 128;

impl Hub {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.exits.is_empty()
    }
}

/// The words that the epoch after this graph's may assume: those that end with the `assumed` hub, or with a new one.
pub(crate) fn next_words(graph: &Graph, span: Span, assumed: &[Stretch]) -> Vec<Stretch> {
    let earlier = assumed.first().and_then(|first| Tag::word(Tag::untouched(first.start)));
    let knot = is_dense(graph, span).then(|| knot::for_forward(graph)).flatten();
    let is_new = knot.map(|knot| knot::descendants(graph, knot));
    let holds = |tag| Some(tag) == earlier || is_new.as_ref().is_some_and(|is_new| is_new(tag));
    whole_words(exits_where(graph, holds))
}

/// Gives the graph a backward hub if it has one, and returns [`Hub::exits`].
pub(crate) fn assume_backward(graph: &mut Graph, span: Span) -> Vec<Stretch> {
    let Some(knot) = is_dense(graph, span).then(|| knot::for_backward(graph)).flatten() else {
        return Vec::new();
    };
    let exits = exits_where(graph, knot::descendants(graph, knot));
    if !exits.is_empty() {
        collapse::collapse(graph, knot);
    }
    exits
}

/// Keeps only the words of memory that lie wholly in a stretch.
pub fn whole_words(mut stretches: Vec<Stretch>) -> Vec<Stretch> {
    stretches.retain_mut(|Stretch { start, end }| {
        (*start, *end) = (start.next_multiple_of(4).max(REGISTERS_END), *end & !3);
        start < end
    });
    stretches
}

fn is_dense(graph: &Graph, span: Span) -> bool {
    graph.unions.parents.len() as u64 * INSTRUCTIONS_PER_UNION_MAX >= span.len()
}

/// The test passes only unions and words, whose ports have one tag for all their places.
fn exits_where(graph: &Graph, test: impl Fn(Tag) -> bool) -> Vec<Stretch> {
    let mut exits = Vec::new();
    for port in graph.changes.kept.iter().filter(|port| test(port.tag())) {
        Stretch::append(&mut exits, port.places());
    }
    exits
}
