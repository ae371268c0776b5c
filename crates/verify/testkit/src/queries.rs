//! Random queries, aimed at a run's real events so that most of them select something, and their ends.

use contrail_machine::Event;
use contrail_query::{Grain, Policy, Query, Range, Row, RunSet, Selector, Term, canonical_text};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::History;

/// Covers every kind of selector, policy and grain, from one byte against one to all against all.
pub fn random_query(seed: u64, history: &History) -> Query {
    let random = &mut StdRng::seed_from_u64(seed);
    Query {
        sources: selector(random, &history.inputs),
        sinks: selector(random, &history.outputs),
        policy: Policy::ALL[random.random_range(0..Policy::ALL.len())],
        grain: if random.random_ratio(1, 3) { Grain::Event } else { Grain::Byte },
        ..Query::default()
    }
}

/// The canonical ends of an ordinary answer's text.
pub fn ends_of_rows(text: &str) -> String {
    ends_of(text, |row, [sources, sinks]| {
        sources.add(&row.sources);
        sinks.add(&[Range::only(row.sink)]);
    })
}

/// The same of rows that each hold some sources if their number is even, and otherwise some sinks.
pub fn ends_of_shares(text: &str) -> String {
    ends_of(text, |row, ends| ends[row.sink as usize % 2].add(&row.sources))
}

fn ends_of(text: &str, add: impl Fn(Row, &mut [RunSet; 2])) -> String {
    let mut ends = Default::default();
    text.lines().for_each(|line| add(line.parse().unwrap(), &mut ends));
    let rows = (0..).zip(ends).map(|(sink, end)| Row { sink, sources: end.into_runs() });
    canonical_text(&Vec::from_iter(rows.filter(|row| !row.sources.is_empty())))
}

fn selector(random: &mut StdRng, events: &[Event]) -> Selector {
    let Some(event) = events.choose(random) else { return Selector::everything() };
    let one_event = Term { events: Range::only(event.number.0), ..Term::EVERYTHING };
    let terms = match random.random_range(0..40) {
        0 => Vec::new(),
        1..16 => vec![Term::EVERYTHING],
        16..22 => vec![one_event],
        22..24 => {
            vec![Term { bytes: Range::only(random.random_range(0..event.len).into()), ..one_event }]
        }
        _ => (0..random.random_range(1..=4)).map(|_| term(random, events)).collect(),
    };
    Selector { terms }
}

fn term(random: &mut StdRng, events: &[Event]) -> Term {
    let [one, other] = [(); 2].map(|()| events[random.random_range(0..events.len())]);
    let offsets = [one, other].map(|event| random.random_range(0..event.len).into());
    Term {
        events: range(random, [one.number.0, other.number.0]),
        channels: range(random, [one.channel.0.into(), other.channel.0.into()]),
        time: range(random, [one.time.0, other.time.0]),
        bytes: range(random, offsets),
    }
}

/// Its ends lie on or just beside real values, where mistakes by one would show.
fn range(random: &mut StdRng, [one, other]: [u64; 2]) -> Range {
    match random.random_range(0..12) {
        0 => Range::only(one),
        1 => Range { first: one.saturating_add(1), last: u64::MAX },
        2 => Range { first: 0, last: one.saturating_sub(1) },
        3..6 => Range { first: one.min(other), last: one.max(other) },
        _ => Range::ALL,
    }
}
