//! Judging a history against each promise. It reads files, and touches no cluster.

mod claims;
mod costs;
mod graphs;
mod ledger;
mod lookups;
mod overload;
mod queries;
mod recordings;
mod retention;
#[cfg(test)]
mod tests;
mod tokens;

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;

use anyhow::Result;

use crate::corpus::{ANSWER_BYTES_MAX, Corpus};
use crate::fault_log;
use crate::history::{self, Exchange, Harm, Inquiry, Recollection, Reply, Request, Seconds, State};
use crate::load::{COMMAND, KNOCKER, RECORDER};
use crate::{node_logs, store_probe};
use costs::Costs;
use ledger::Ledger;

/// More than this many breaches of one promise are counted, and not shown.
const BREACHES_SHOWN_MAX: usize = 5;
const ON_DEMAND: &str = "queries answered on demand";

/// Each is a row of `docs/promises.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    ExactAnswer,
    QuerySaved,
    QueryEnds,
    AnsweredDespiteOneFault,
    EndIsFinal,
    OneQueryPerKey,
    BusySavesNothing,
    RecordingSaved,
    ThreeCopies,
    DeletedStaysDeleted,
    ClaimIsKept,
    PastIsKept,
    TokenSaved,
    RevokedStaysRevoked,
    LinkEnds,
    GraphIsUsed,
    RunIsFollowed,
    ColdIgnoresGraph,
    TrueExplanation,
    ExactSearch,
    LookupEnds,
    HonestErrors,
    OverloadIsRefused,
    BurstIsRefused,
    ServiceResumes,
}

/// Something that a history must have, or its verdict says too little.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Coverage {
    /// At least so many checks of the promise.
    Checks(Promise, usize),
    /// At least one of what the printed report counts under this name.
    Counted(&'static str),
}

/// The outcome of one trial, or of several together.
#[derive(Debug, Default)]
pub struct Report {
    pub verdict: Verdict,
    counts: BTreeMap<&'static str, usize>,
    waits: Sample,
    overload: String,
    costs: Costs,
}

#[derive(Debug, Default)]
pub struct Verdict(BTreeMap<Promise, Tally>);

#[derive(Debug, Default)]
struct Tally {
    checks: usize,
    breaches: Vec<String>,
}

#[derive(Debug, Default)]
struct Sample(Vec<Seconds>);

impl Report {
    pub fn add_trial(&mut self, folder: &Path) -> Result<()> {
        let (corpus, history) = (Corpus::read(folder)?, history::read(folder)?);
        let (faults, store_outages) = (fault_log::read(folder)?, node_logs::store_outages(folder)?);
        let store_outages = store_probe::confirm(folder, &store_outages)?;
        self.add(&Ledger::new(&corpus, &history, &faults, &store_outages));
        Ok(())
    }

    /// What the history does not have of `wanted`.
    pub fn lacks(&self, wanted: &[Coverage]) -> Vec<Coverage> {
        let is_lacking = |coverage: &Coverage| match *coverage {
            Coverage::Checks(promise, least) => self.verdict.checks(promise) < least,
            Coverage::Counted(name) => self.counts.get(name).is_none_or(|&count| count == 0),
        };
        wanted.iter().copied().filter(is_lacking).collect()
    }

    pub fn has_answers_on_demand(&self) -> bool {
        self.lacks(&[Coverage::Counted(ON_DEMAND)]).is_empty()
    }

    fn add(&mut self, ledger: &Ledger<'_>) {
        queries::check(ledger, &mut self.verdict);
        recordings::check(ledger, &mut self.verdict);
        claims::check(ledger, &mut self.verdict);
        retention::check(ledger, &mut self.verdict);
        tokens::check(ledger, &mut self.verdict);
        graphs::check(ledger, &mut self.verdict);
        lookups::check(ledger, &mut self.verdict);
        self.overload += &overload::check(ledger, &mut self.verdict);
        // Clients ask again after an internal error, but it is a bug all the same.
        let is_judged = |reply: &Reply| !reply.is_open() || reply.code() == Some("internal");
        for exchange in ledger.history.iter().filter(|exchange| is_judged(&exchange.reply)) {
            let outcome =
                queries::require(is_honest(exchange), "a sound request got this", exchange);
            self.verdict.judge(Promise::HonestErrors, &exchange.client, outcome);
        }
        self.verdict.judge(Promise::ServiceResumes, "the cluster", resumes(ledger));
        self.costs.add(ledger);
        self.count(ledger);
    }

    fn count(&mut self, ledger: &Ledger<'_>) {
        let mut count = |name, amount| *self.counts.entry(name).or_default() += amount;
        count("faults", ledger.faults.len());
        count("times that a node lost the store", ledger.store_outages.len());
        count("requests", ledger.history.len());
        for exchange in ledger.history {
            match (&exchange.request, &exchange.reply) {
                (Request::Results { through: Some(_), .. }, Reply::Rows(rows)) => {
                    count("ranges of answers read", rows.is_complete().into())
                }
                (Request::Results { after: Some(_), .. }, Reply::Rows(_)) => {
                    count("streams resumed by cursor", 1)
                }
                (Request::Search(Inquiry { start: Some(_), .. }), Reply::Events(_)) => {
                    count("searches continued by cursor", 1)
                }
                (Request::HarmRecorder(Harm::CutOff), _) => count("recorders cut off", 1),
                (Request::HarmRecorder(Harm::Paused), _) => count("recorders paused", 1),
                (Request::HarmRecorder(Harm::Killed), _) => count("recorders killed", 1),
                (Request::Save { .. }, Reply::Saved { .. }) if exchange.client == RECORDER => {
                    count("lengths of growing runs acknowledged", 1)
                }
                (Request::Save { .. }, Reply::Saved { .. }) => count("recordings acknowledged", 1),
                (Request::Recall(recall), Reply::Recollection(Recollection::Answer(_))) => {
                    count("answers about a run whose start had expired", (recall.first > 0).into())
                }
                (_, Reply::Recollection(Recollection::Expired)) => {
                    count("lengths found expired", 1)
                }
                (Request::Change { .. }, Reply::Done) => count("changes of claims", 1),
                (Request::Unlink { .. }, Reply::Done) => count("graphs deleted on request", 1),
                (_, reply) if reply.code() == Some("busy") => count("refusals as busy", 1),
                _ => {}
            }
        }
        for life in ledger.queries.values() {
            let is_knock = life.acknowledged.is_some_and(|each| each.client.starts_with(KNOCKER));
            count("queries", 1);
            let is_quick = life.statuses.iter().any(|(_, status)| status.rows_in_reply.is_some());
            count("queries answered in their reply", is_quick.into());
            let done = life.statuses.iter().filter(|(_, status)| status.state == State::Done);
            let ends = Vec::from_iter(done.filter_map(|(_, status)| status.progress.as_ref()));
            count(ON_DEMAND, life.is_on_demand().into());
            count("queries answered by scouts", ends.iter().any(|it| it.has_only_scouts()).into());
            count("queries answered with hubs", ends.iter().any(|it| it.uses_hubs()).into());
            count("queries answered by blocks", ends.iter().any(|it| it.streams_blocks()).into());
            count("queries with a large answer", (life.oracle.len() > ANSWER_BYTES_MAX).into());
            let (is_from_graph, is_on_length) =
                (life.is_answered_from_graph(), life.submission.length.is_some());
            count("queries on a length", is_on_length.into());
            count(
                "queries on a length answered from a graph",
                (is_on_length && is_from_graph).into(),
            );
            count("queries answered from a graph", is_from_graph.into());
            count(
                "queries with a large answer from a graph",
                (is_from_graph && life.oracle.len() > ANSWER_BYTES_MAX).into(),
            );
            count("queries that were tiny, and read only in the audit", is_knock.into());
            count(
                "queries taken over",
                life.statuses.iter().any(|(_, status)| status.attempts > 1).into(),
            );
            match life.end().map(|(_, status)| status.state) {
                Some(State::Done) => count("queries done", 1),
                Some(State::Cancelled) => count("queries cancelled", 1),
                Some(State::Failed) => count("queries failed", 1),
                _ => count("queries that never ended", 1),
            }
            self.waits.0.extend(life.wait());
        }
    }
}

/// No fault makes a sound request a bad one, or a valid token an invalid one. What is allowed here
/// and still breaks a promise, such as a forgotten query, is judged under that promise.
fn is_honest(exchange: &Exchange) -> bool {
    let Some(code) = exchange.reply.code() else {
        return !matches!(exchange.reply, Reply::Garbled(_));
    };
    let allowed: &[&str] = match exchange.request {
        Request::Results { .. } => {
            return !["unauthenticated", "forbidden", "malformed_request", "internal"]
                .contains(&code);
        }
        Request::Status { .. } | Request::Cancel { .. } => &["unknown_query"],
        Request::UseToken { .. } => &["unauthenticated"],
        Request::Submit(_) => &["busy", "unknown_recording", "bad_input"],
        // The program repeats a manifest by itself.
        Request::Save { .. } if exchange.node != COMMAND => &["busy"],
        Request::Fetch { .. } => &["unknown_recording", "unknown_chunk", "bad_recording"],
        Request::Link { .. } | Request::Explain(_) | Request::Search(_) => {
            &["busy", "unknown_recording"]
        }
        Request::Describe => &["length_expired", "unknown_recording"],
        Request::Recall(_) => &["busy", "bad_input"],
        Request::FindClaim { .. } => &["unknown_recording"],
        Request::Delete { .. } => &["unknown_recording", "recording_in_use", "claim_changed"],
        // A name or an ID that fits no claim, or several; or a hold.
        Request::Change { .. } => &["bad_input"],
        _ => &[],
    };
    allowed.contains(&code)
}

/// A cluster that refused everything would keep every other promise.
fn resumes(ledger: &Ledger<'_>) -> Result<(), String> {
    let calm = ledger.faults.iter().map(|fault| fault.lifted).fold(0.0, f64::max);
    if !ledger.queries.values().any(|life| life.submitted > calm && life.wait().is_some()) {
        return Err("no query was submitted and answered after the last fault".into());
    }
    let is_upload =
        |each: &Exchange| each.ended > calm && matches!(each.reply, Reply::Saved { .. });
    match ledger.history.iter().any(is_upload) {
        true => Ok(()),
        false => Err("no recording was acknowledged after the last fault".into()),
    }
}

impl Verdict {
    pub fn broken(&self) -> Vec<Promise> {
        let broken = self.0.iter().filter(|(_, tally)| !tally.breaches.is_empty());
        broken.map(|(promise, _)| *promise).collect()
    }

    /// How often the history put the promise to the test.
    fn checks(&self, promise: Promise) -> usize {
        self.0.get(&promise).map_or(0, |tally| tally.checks)
    }

    fn judge(&mut self, promise: Promise, subject: &str, outcome: Result<(), String>) {
        let tally = self.0.entry(promise).or_default();
        tally.checks += 1;
        tally.breaches.extend(outcome.err().map(|problem| format!("{subject}: {problem}")));
    }
}

impl Sample {
    fn quantile(&self, fraction: f64) -> Seconds {
        let mut sorted = self.0.clone();
        sorted.sort_by(f64::total_cmp);
        let rank = (fraction * sorted.len() as f64).ceil() as usize;
        sorted.get(rank.saturating_sub(1)).copied().unwrap_or(f64::NAN)
    }
}

impl FromIterator<Seconds> for Sample {
    fn from_iter<I: IntoIterator<Item = Seconds>>(values: I) -> Sample {
        Sample(values.into_iter().collect())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{}{}", self.costs, self.overload)?;
        for (name, count) in &self.counts {
            writeln!(formatter, "- {name}: {count}")?;
        }
        let [median, high, longest] = [0.5, 0.99, 1.0].map(|each| self.waits.quantile(each));
        writeln!(
            formatter,
            "- waits: median {median:.1} s, 99% {high:.1} s, longest {longest:.1} s"
        )?;
        writeln!(formatter, "\n| promise | checks | breaches |\n|---|---|---|")?;
        for (promise, Tally { checks, breaches }) in &self.verdict.0 {
            writeln!(formatter, "| {promise:?} | {checks} | {} |", breaches.len())?;
        }
        for (promise, tally) in &self.verdict.0 {
            for breach in tally.breaches.iter().take(BREACHES_SHOWN_MAX) {
                writeln!(formatter, "\nBROKEN {promise:?}: {breach}")?;
            }
        }
        Ok(())
    }
}
