//! The promise about overload.

use std::fmt::Write;

use super::ledger::Ledger;
use super::{Promise, Sample, Verdict};
use crate::load::overload::{BURST, FULL_LOAD, TRIPLE_LOAD};

/// How much longer than at the full load accepted queries may wait under overload.
const SLOWDOWN_MAX: f64 = 1.2;
const QUANTILES: [f64; 2] = [0.5, 0.9];

/// What became of the queries of one kind of load.
struct Phase {
    name: &'static str,
    waits: Sample,
    busy: usize,
}

/// Returns the figures, if the history is that of an overload.
pub(super) fn check(ledger: &Ledger<'_>, verdict: &mut Verdict) -> String {
    let [full, triple, burst] = [FULL_LOAD, TRIPLE_LOAD, BURST].map(|name| Phase::of(ledger, name));
    if full.waits.0.is_empty() {
        return String::new();
    }
    let refused = if triple.busy > 0 { Ok(()) } else { Err("nothing was refused".into()) };
    verdict.judge(Promise::OverloadIsRefused, TRIPLE_LOAD, refused);
    for (promise, phase) in
        [(Promise::OverloadIsRefused, &triple), (Promise::BurstIsRefused, &burst)]
    {
        for quantile in QUANTILES {
            let (before, after) = (full.waits.quantile(quantile), phase.waits.quantile(quantile));
            let problem =
                format!("the waits' {quantile} quantile rose from {before:.2} s to {after:.2} s");
            let outcome = if after <= before * SLOWDOWN_MAX { Ok(()) } else { Err(problem) };
            verdict.judge(promise, phase.name, outcome);
        }
    }
    let mut table =
        "\n| load | accepted | busy | median wait | 90% | longest |\n|---|---|---|---|---|---|\n"
            .to_owned();
    for Phase { name, waits, busy } in [full, triple, burst] {
        let [median, high, longest] = [0.5, 0.9, 1.0].map(|quantile| waits.quantile(quantile));
        let accepted = waits.0.len();
        _ = writeln!(
            table,
            "| {name} | {accepted} | {busy} | {median:.2} s | {high:.2} s | {longest:.2} s |"
        );
    }
    table
}

impl Phase {
    fn of(ledger: &Ledger<'_>, name: &'static str) -> Phase {
        let accepted = ledger
            .queries
            .values()
            .filter(|life| life.acknowledged.is_some_and(|each| each.client == name));
        let waits = accepted.map(|life| life.wait().unwrap_or(f64::INFINITY)).collect();
        let offered = ledger.history.iter().filter(|exchange| exchange.client == name);
        let busy = offered.filter(|exchange| exchange.reply.code() == Some("busy")).count();
        Phase { name, waits, busy }
    }
}
