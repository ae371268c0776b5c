//! The promises about explanations and searches.

use super::ledger::Ledger;
use super::queries::blame;
use super::{Promise, Verdict};
use crate::history::{EventPage, Explanation, Reply, Request};
use crate::lookups::Lookup;

const STEPS_MAX: usize = 200;

pub(super) fn check(ledger: &Ledger<'_>, verdict: &mut Verdict) {
    for exchange in ledger.history {
        let (Request::Explain { run, lookup, .. } | Request::Search { run, lookup, .. }) =
            exchange.request
        else {
            continue;
        };
        let lookup = &ledger.corpus.runs[run].lookups[lookup];
        let (promise, outcome) = match (lookup, &exchange.reply) {
            (Lookup::Explain { calls, .. }, Reply::Explanation(explanation)) => {
                (Promise::TrueExplanation, explains(explanation, *calls))
            }
            (Lookup::Search { matches, .. }, Reply::Events(page)) => {
                (Promise::ExactSearch, finds(page, matches))
            }
            _ => continue,
        };
        let outcome = outcome.map_err(|problem| blame(problem, exchange));
        verdict.judge(promise, &format!("{lookup:?}"), outcome);
    }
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

fn finds(page: &EventPage, matches: &[u64]) -> Result<(), &'static str> {
    let found: Option<Vec<u64>> =
        page.events.iter().map(|event| event.number.parse().ok()).collect();
    match found {
        Some(found) if found == matches => Ok(()),
        Some(found) if matches.starts_with(&found) && page.next.is_some() => Ok(()),
        _ => Err("these are not the first events that contain the text"),
    }
}
