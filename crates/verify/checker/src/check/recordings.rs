//! The promises about recordings.

use std::collections::HashSet;

use super::ledger::Ledger;
use super::queries::require;
use super::{Promise, Verdict};
use crate::fault_log::TOO_FEW_STORAGE;
use crate::history::{AUDITOR, Exchange, Reply, Request};

pub(super) fn check(ledger: &Ledger<'_>, verdict: &mut Verdict) {
    for (recording, exchanges) in &ledger.recordings {
        let mut judge =
            |promise, outcome| verdict.judge(promise, &format!("recording {recording}"), outcome);
        let saves = || exchanges.iter().filter(|each| matches!(each.request, Request::Save { .. }));
        let saved = saves().find(|exchange| matches!(exchange.reply, Reply::Saved { .. }));
        let began = saves().map(|exchange| exchange.began).fold(f64::MAX, f64::min);
        for fault in ledger.faults.iter().filter(|fault| fault.kind == TOO_FEW_STORAGE) {
            // An upload that was sent earlier may have been stored before the machines went.
            if (fault.began..fault.lifted).contains(&began) {
                let outcome = saved.map_or(Ok(()), |saved| {
                    require(saved.ended > fault.lifted, "it was acknowledged", saved)
                });
                judge(Promise::ThreeCopies, outcome);
            }
        }
        if let Some(saved) = saved {
            judge(Promise::RecordingSaved, stays_whole(ledger, recording, saved, exchanges));
        }
        let deleted = exchanges.iter().find(|exchange| {
            matches!((&exchange.request, &exchange.reply), (Request::Delete { .. }, Reply::Done))
        });
        if let Some(deleted) = deleted {
            let mut later = exchanges.iter().filter(|exchange| exchange.began > deleted.ended);
            let outcome = later.try_for_each(|exchange| {
                let reply = &exchange.reply;
                let was_read = matches!(reply, Reply::Object { .. }) || reply.answers_an_inquiry();
                require(!was_read, "it came back", exchange)
            });
            judge(Promise::DeletedStaysDeleted, outcome);
        }
    }
}

fn stays_whole(
    ledger: &Ledger<'_>,
    recording: &str,
    saved: &Exchange,
    exchanges: &[&Exchange],
) -> Result<(), String> {
    let is_same = matches!(&saved.reply, Reply::Saved { recording: id } if id == recording);
    require(is_same, "it was saved under another ID", saved)?;
    let mut audited = HashSet::new();
    for exchange in exchanges.iter().filter(|exchange| exchange.began > saved.ended) {
        if let (Request::Fetch { hash, .. }, Reply::Object { blake3 }) =
            (&exchange.request, &exchange.reply)
        {
            require(hash == blake3, "other bytes came back", exchange)?;
            audited.extend((exchange.client == AUDITOR).then_some(hash.as_str()));
        }
        let is_lost = matches!(
            exchange.reply.code(),
            Some("unknown_recording" | "unknown_chunk" | "bad_recording" | "bad_input")
        );
        require(
            !is_lost || ledger.may_be_deleted(recording, exchange.ended),
            "it is lost",
            exchange,
        )?;
    }
    let Request::Save { chunks, .. } = &saved.request else { return Ok(()) };
    let mut objects = [recording].into_iter().chain(chunks.iter().map(String::as_str));
    match objects.find(|hash| !audited.contains(hash)) {
        Some(hash) if !ledger.may_be_deleted(recording, f64::MAX) => {
            Err(format!("the audit could not read its object {hash}"))
        }
        _ => Ok(()),
    }
}
