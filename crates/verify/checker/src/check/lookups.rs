//! The promises about explanations and searches.

use std::collections::BTreeMap;

use super::ledger::Ledger;
use super::queries::{blame, require};
use super::{Promise, Verdict};
use crate::history::{EventPage, Exchange, Explanation, FoundEvent, Inquiry, Reply};
use crate::lookups::{Lookup, Match, Search};

const STEPS_MAX: usize = 200;
const EVENTS_PER_PAGE_MAX: usize = 100;

pub(super) fn check(ledger: &Ledger<'_>, verdict: &mut Verdict) {
    let mut attempts: BTreeMap<&Inquiry, Vec<&Exchange>> = BTreeMap::new();
    for exchange in ledger.history {
        let Some(inquiry) = exchange.request.inquiry() else { continue };
        attempts.entry(inquiry).or_default().push(exchange);
        let lookup = &ledger.corpus.runs[inquiry.run].lookups[inquiry.lookup];
        let (promise, subject, outcome) = match (lookup, &exchange.reply) {
            (Lookup::Explain { calls, .. }, Reply::Explanation(explanation)) => {
                (Promise::TrueExplanation, format!("{lookup:?}"), explains(explanation, *calls))
            }
            (Lookup::Search(search), Reply::Events(page)) => {
                let outcome = finds(page, search, inquiry.start.unwrap_or(0));
                (Promise::ExactSearch, format!("the search for {}", search.hex), outcome)
            }
            _ => continue,
        };
        verdict.judge(promise, &subject, outcome.map_err(|problem| blame(problem, exchange)));
    }
    for (inquiry, attempts) in attempts {
        verdict.judge(Promise::LookupEnds, &format!("{inquiry:?}"), ends(&attempts));
    }
}

/// Its client asks until it has an answer, and gives up only long after the last fault. Whether
/// the recording had a right to be unknown is judged with the recordings.
fn ends(attempts: &[&Exchange]) -> Result<(), String> {
    for attempt in attempts {
        let is_vague = matches!(&attempt.reply, Reply::Refused(refusal)
            if refusal.code == "busy" && refusal.retry_after_seconds.is_none());
        require(!is_vague, "it has no Retry-After", attempt)?;
    }
    let last = attempts.last().expect("an inquiry is known by some attempt");
    let is_settled =
        last.reply.answers_an_inquiry() || last.reply.code() == Some("unknown_recording");
    require(is_settled, "it was never answered; the last reply was", last)
}

/// Any path will do, so this checks only its two ends and that it is unbroken.
fn explains(explanation: &Explanation, calls: Option<[u64; 2]>) -> Result<(), &'static str> {
    let Explanation { flows, steps } = explanation;
    if *flows != calls.is_some() {
        return Err("the oracle disagrees on whether there is a flow");
    }
    let Some([input, output]) = calls else {
        return if steps.is_empty() { Ok(()) } else { Err("it has steps without a flow") };
    };
    let moments: Vec<_> =
        steps.iter().map(|step| (step.kind.as_str(), step.instruction.parse().ok())).collect();
    if moments.first() != Some(&("input", Some(input)))
        || moments.last() != Some(&("output", Some(output)))
    {
        Err("it does not lead from the input's call to the output's")
    } else if !moments.is_sorted_by_key(|(_, instruction)| instruction) {
        Err("its steps are out of order")
    } else if steps.windows(2).any(|pair| pair[0].to != pair[1].from) {
        Err("a step does not find the value where the one before left it")
    } else if steps.len() > STEPS_MAX {
        Err("it has too many steps")
    } else {
        Ok(())
    }
}

/// A page must hold just the matches from its `start` up to its `next`. That leaves no room for a
/// gap or a repeat between pages, whichever nodes made them.
fn finds(page: &EventPage, search: &Search, start: u64) -> Result<(), &'static str> {
    let parse = |event: &FoundEvent| {
        let (number, instruction) = (event.number.parse().ok()?, event.instruction.parse().ok()?);
        Some(Match { side: event.side.clone(), number, instruction })
    };
    let found: Option<Vec<_>> = page.events.iter().map(parse).collect();
    let found = found.ok_or("an event's numbers cannot be read")?;
    let next = page.next.as_ref().map_or(Ok(u64::MAX), |next| next.parse());
    let next = next.ok().filter(|&next| next > start).ok_or("its `next` leads no further")?;
    let known_until = search.known_until.unwrap_or(u64::MAX);
    let due = search.matches.iter().filter(|each| (start..next).contains(&each.instruction));
    let (known, unknown) =
        found.split_at(found.iter().take_while(|each| each.instruction < known_until).count());
    if !due.eq(known) {
        Err("these are not the events that contain the text")
    } else if unknown.first().map(|each| each.instruction)
        != (next > known_until).then_some(known_until)
    {
        Err("it misses a later event, or runs past its `next`")
    } else if found.len() > EVENTS_PER_PAGE_MAX {
        Err("it has too many events")
    } else {
        Ok(())
    }
}
