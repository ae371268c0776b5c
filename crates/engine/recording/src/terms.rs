//! Bounds the work of testing a selector's terms against the events or the blocks of an index.
//!
//! A query may have thousands of terms, and an index hundreds of thousands of blocks or events.
//! Most such terms name a few events each, and a [`Sweep`] tests a term only where it can fit. If that
//! is still too much, [`within_budget`] merges terms, which makes them select more.

use std::cmp::Reverse;

use contrail_query::{Range, Selector, Term};

/// For one block, or for the list of blocks. That many take about 10 ms.
const TESTS_MAX: u64 = 1 << 21;

/// Gives the terms that name each stretch of events, as those go by in ascending order.
#[derive(Debug)]
pub(crate) struct Sweep {
    /// The next to begin is last.
    waiting: Vec<Term>,
    current: Selector,
}

impl Sweep {
    pub(crate) fn new(mut terms: Vec<Term>) -> Sweep {
        terms.sort_unstable_by_key(|term| Reverse(term.events.first));
        Sweep { waiting: terms, current: Selector { terms: Vec::new() } }
    }

    pub(crate) fn move_to(&mut self, events: Range) -> &Selector {
        while let Some(term) = self.waiting.pop_if(|term| term.events.first <= events.last) {
            self.current.terms.push(term);
        }
        self.current.terms.retain(|term| events.first <= term.events.last);
        &self.current
    }
}

/// Terms that select at least what `terms` do, and with which a sweep over `stretches` makes a
/// bounded number of tests. `stretches_in` says how many stretches overlap a range of events.
pub(crate) fn within_budget(
    mut terms: Vec<Term>,
    stretches: u64,
    stretches_in: impl Fn(Range) -> u64,
) -> Vec<Term> {
    if terms.iter().map(|term| stretches_in(term.events)).sum::<u64>() <= TESTS_MAX {
        return terms;
    }
    terms.sort_unstable_by_key(|term| (term.events, term.time, term.channels, term.bytes));
    let group_size = terms.len().div_ceil((TESTS_MAX / stretches).max(1) as usize);
    terms.chunks(group_size).filter_map(|group| group.iter().copied().reduce(merge)).collect()
}

fn merge(one: Term, other: Term) -> Term {
    let hull = |a: Range, b: Range| Range { first: a.first.min(b.first), last: a.last.max(b.last) };
    Term {
        events: hull(one.events, other.events),
        channels: hull(one.channels, other.channels),
        time: hull(one.time, other.time),
        bytes: hull(one.bytes, other.bytes),
    }
}
