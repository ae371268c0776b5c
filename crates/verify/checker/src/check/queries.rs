//! The promises about queries and their answers.

use std::collections::{BTreeMap, BTreeSet};

use super::ledger::{Ledger, QueryLife};
use super::{Promise, Verdict};
use crate::fault_log::{Fault, NO_QUORUM, SEVERAL};
use crate::history::{AUDITOR, Digest, Ending, Exchange, Reply, Request, Rows, State, sink_of};
use crate::load::COMMAND;

pub(super) fn check(ledger: &Ledger<'_>, verdict: &mut Verdict) {
    for (query, life) in &ledger.queries {
        let mut judge =
            |promise, outcome| verdict.judge(promise, &format!("query {query}"), outcome);
        let whole = Digest::of(life.oracle.as_bytes());
        for exchange in &life.exchanges {
            if let (Request::Results { after, through, .. }, Reply::Rows(rows)) =
                (&exchange.request, &exchange.reply)
            {
                let outcome = rows_are_exact(life, &whole, *after, *through, rows);
                judge(Promise::ExactAnswer, outcome.map_err(|problem| blame(problem, exchange)));
            }
        }
        for (exchange, status) in
            life.statuses.iter().filter(|(_, status)| status.state == State::Done)
        {
            let is_exact = status.answer.as_ref() == (!life.is_on_demand()).then_some(&whole);
            judge(
                Promise::ExactAnswer,
                require(is_exact, "its digest is not the oracle's", exchange),
            );
        }
        for (exchange, status) in &life.statuses {
            if let Some(rows) = &status.rows_in_reply {
                let is_exact = *rows == whole && status.state == State::Done;
                judge(
                    Promise::ExactAnswer,
                    require(is_exact, "its reply's rows are not the oracle's", exchange),
                );
            }
        }
        judge(Promise::QuerySaved, stays_known(life).and(had_a_quorum(life, ledger.faults)));
        judge(Promise::QueryEnds, ends(ledger, life));
        judge(Promise::AnsweredDespiteOneFault, is_answered(life, ledger.faults));
        judge(Promise::EndIsFinal, end_is_final(ledger, life));
    }
    check_submissions(ledger, verdict);
}

pub(super) fn require(holds: bool, problem: &str, exchange: &Exchange) -> Result<(), String> {
    if holds { Ok(()) } else { Err(blame(problem, exchange)) }
}

pub(super) fn blame(problem: impl std::fmt::Display, exchange: &Exchange) -> String {
    format!("{problem}: {}", serde_json::to_string(exchange).expect("an exchange is JSON"))
}

/// Every connection must deliver a beginning of the oracle's rows past its cursor, and none beyond
/// `through`. That leaves no room for a gap, a repeat or a revision, within one connection or between any two.
fn rows_are_exact(
    life: &QueryLife<'_>,
    whole: &Digest,
    after: Option<u64>,
    through: Option<u64>,
    rows: &Rows,
) -> Result<(), String> {
    let oracle = life.oracle;
    let bytes_through = |sink| -> usize {
        oracle.split_inclusive('\n').take_while(|line| sink_of(line) <= sink).map(str::len).sum()
    };
    let end = if through.is_some() { bytes_through(through) } else { oracle.len() };
    let rest = &oracle.as_bytes()[bytes_through(after).min(end)..end];
    let length = rows.text.bytes.parse().unwrap_or(usize::MAX);
    if rest.get(..length).map(Digest::of).as_ref() != Some(&rows.text) {
        return Err("its rows are not the oracle's".into());
    }
    if rows.is_complete() && length < rest.len() {
        return Err(format!("it ended {} bytes short of the oracle's", rest.len() - length));
    }
    match &rows.ending {
        Ending::End(digest) if digest != whole => Err("its end marker is not the oracle's".into()),
        Ending::EndOfSets { rows, bytes } if (rows, bytes) != (&whole.rows, &whole.bytes) => {
            Err("its end marker is not the oracle's".into())
        }
        Ending::EndOnDemand if !life.is_on_demand() => Err("no status says on demand".into()),
        _ => Ok(()),
    }
}

/// An answer on demand goes with its recording.
fn is_rightly_lost(ledger: &Ledger<'_>, life: &QueryLife<'_>, exchange: &Exchange) -> bool {
    exchange.reply.code() == Some("answer_lost")
        && life.is_on_demand()
        && ledger.may_be_deleted(&life.submission.recording, exchange.ended)
}

fn stays_known(life: &QueryLife<'_>) -> Result<(), String> {
    life.exchanges.iter().try_for_each(|exchange| {
        require(exchange.reply.code() != Some("unknown_query"), "it was forgotten", exchange)
    })
}

/// A query that is acknowledged early is mostly saved a moment later, and then no client is the
/// wiser. But nothing at all can be saved while etcd has no majority.
fn had_a_quorum(life: &QueryLife<'_>, faults: &[Fault]) -> Result<(), String> {
    let Some(acknowledged) = life.acknowledged else { return Ok(()) };
    let excludes =
        |fault: &Fault| fault.kind == NO_QUORUM && fault.covers(life.submitted, acknowledged.ended);
    require(!faults.iter().any(excludes), "it was acknowledged without a quorum", acknowledged)
}

/// The auditor must find it ended, and if it is done must get the answer again.
fn ends(ledger: &Ledger<'_>, life: &QueryLife<'_>) -> Result<(), String> {
    let audited = || life.exchanges.iter().filter(|exchange| exchange.client == AUDITOR);
    let end = audited().find_map(|exchange| match &exchange.reply {
        Reply::Query(status) if status.state != State::Running => Some((exchange, status)),
        _ => None,
    });
    let Some((exchange, status)) = end else {
        let last = life.statuses.last().expect("a query is known by some status");
        return Err(blame("the audit did not find it ended; the last status was", last.0));
    };
    if status.state != State::Done {
        return require(status.error.is_some(), "it ended with no answer and no error", exchange);
    }
    let was_read = audited().any(|each| {
        matches!(&each.reply, Reply::Rows(rows) if rows.is_complete())
            || is_rightly_lost(ledger, life, each)
    });
    require(
        was_read,
        "its answer could not be read in the audit",
        audited().next_back().unwrap_or(exchange),
    )
}

fn is_answered(life: &QueryLife<'_>, faults: &[Fault]) -> Result<(), String> {
    let Some((ended, status)) = life.end() else { return Ok(()) };
    let error = &status.error;
    let was_cancelled = life.exchanges.iter().any(|exchange| {
        matches!(exchange.request, Request::Cancel { .. }) && exchange.began <= ended
    });
    let met: Vec<_> = faults.iter().filter(|fault| fault.overlaps(life.submitted, ended)).collect();
    let met_several_at_once = met.iter().any(|fault| fault.target == SEVERAL)
        || met.windows(2).any(|pair| pair[0].overlaps(pair[1].began, pair[1].ended()));
    match status.state {
        State::Cancelled if !was_cancelled => {
            Err("it is cancelled, and nobody asked for that".into())
        }
        State::Failed if !met_several_at_once => {
            Err(format!("it failed with {error:?} under {met:?}"))
        }
        _ => Ok(()),
    }
}

/// Whatever ending anyone saw, everyone sees; and nobody who asks afterwards finds it running.
fn end_is_final(ledger: &Ledger<'_>, life: &QueryLife<'_>) -> Result<(), String> {
    let Some((ended, end)) = life.end() else { return Ok(()) };
    for (exchange, status) in &life.statuses {
        let agrees =
            status.state == end.state || status.state == State::Running && exchange.began <= ended;
        require(agrees, &format!("it was {:?} at {ended:.3}", end.state), exchange)?;
        let is_cancel = matches!(exchange.request, Request::Cancel { .. });
        require(
            !is_cancel || status.state != State::Running,
            "a cancel left it running",
            exchange,
        )?;
    }
    let own_code = end.error.as_ref().map(|error| error.code.as_str());
    let readings =
        life.exchanges.iter().filter(|each| matches!(each.request, Request::Results { .. }));
    readings.filter(|exchange| !exchange.reply.is_open()).try_for_each(|exchange| {
        let problem = format!("it is {:?}, but its stream ended otherwise", end.state);
        let code = exchange.reply.code();
        let may_wait = life.is_on_demand() && code == Some("busy");
        require(
            code == own_code || may_wait || is_rightly_lost(ledger, life, exchange),
            &problem,
            exchange,
        )
    })
}

fn check_submissions(ledger: &Ledger<'_>, verdict: &mut Verdict) {
    let mut made: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
    for (query, life) in &ledger.queries {
        made.entry(life.submission.mark).or_default().insert(query);
    }
    for (mark, attempts) in &ledger.submissions {
        let (subject, queries) =
            (format!("submission {}", mark.0), made.remove(mark).unwrap_or_default());
        let problem = format!("it made the queries {queries:?}");
        verdict.judge(
            Promise::OneQueryPerKey,
            &subject,
            require(queries.len() <= 1, &problem, attempts[0]),
        );
        let first_acknowledged = attempts.iter().find(|each| matches!(each.reply, Reply::Query(_)));
        for attempt in attempts
            .iter()
            .filter(|attempt| attempt.reply.code().is_some() && !attempt.reply.is_open())
        {
            let is_repeat = first_acknowledged.is_some_and(|first| first.ended < attempt.began);
            verdict.judge(
                Promise::OneQueryPerKey,
                &subject,
                require(!is_repeat, "it was saved, and then refused", attempt),
            );
        }
        // The program retries unseen, so its refusal may follow an attempt that was saved.
        let is_busy =
            |attempt: &&Exchange| attempt.reply.code() == Some("busy") && attempt.node != COMMAND;
        if attempts.iter().all(is_busy) {
            let says_when = matches!(&attempts[0].reply, Reply::Refused(refusal) if refusal.retry_after_seconds.is_some());
            let outcome = require(queries.is_empty(), &problem, attempts[0]).and(require(
                says_when,
                "it has no Retry-After",
                attempts[0],
            ));
            verdict.judge(Promise::BusySavesNothing, &subject, outcome);
        }
    }
}
