//! The promise about overload.

use std::fmt::Write;

use super::ledger::Ledger;
use super::{Promise, Sample, Verdict};
use crate::load::overload::{FULL_LOAD, TRIPLE_LOAD};

/// How much longer accepted queries may wait at three times the full load.
const SLOWDOWN_MAX: f64 = 1.2;
const QUANTILES: [f64; 2] = [0.5, 0.9];

/// Returns the figures, if the history is that of an overload.
pub(super) fn check(ledger: &Ledger<'_>, verdict: &mut Verdict) -> String {
    let [(full, full_busy), (triple, triple_busy)] = [FULL_LOAD, TRIPLE_LOAD].map(|client| {
        let accepted = ledger
            .queries
            .values()
            .filter(|life| life.acknowledged.is_some_and(|each| each.client == client));
        let waits: Sample = accepted.map(|life| life.wait().unwrap_or(f64::INFINITY)).collect();
        let offered = ledger.history.iter().filter(|exchange| exchange.client == client);
        (waits, offered.filter(|exchange| exchange.reply.code() == Some("busy")).count())
    });
    if full.0.is_empty() {
        return String::new();
    }
    let refused = if triple_busy > 0 { Ok(()) } else { Err("nothing was refused".into()) };
    verdict.judge(Promise::OverloadIsRefused, TRIPLE_LOAD, refused);
    for quantile in QUANTILES {
        let (before, after) = (full.quantile(quantile), triple.quantile(quantile));
        let problem =
            format!("the waits' {quantile} quantile rose from {before:.2} s to {after:.2} s");
        let outcome = if after <= before * SLOWDOWN_MAX { Ok(()) } else { Err(problem) };
        verdict.judge(Promise::OverloadIsRefused, TRIPLE_LOAD, outcome);
    }
    let mut table =
        "\n| load | accepted | busy | median wait | 90% | longest |\n|---|---|---|---|---|---|\n"
            .to_owned();
    for (name, waits, busy) in [(FULL_LOAD, full, full_busy), (TRIPLE_LOAD, triple, triple_busy)] {
        let [median, high, longest] = [0.5, 0.9, 1.0].map(|quantile| waits.quantile(quantile));
        let accepted = waits.0.len();
        _ = writeln!(
            table,
            "| {name} | {accepted} | {busy} | {median:.2} s | {high:.2} s | {longest:.2} s |"
        );
    }
    table
}
