//! A token works until somebody revokes it, and never again once that is acknowledged.

use std::collections::HashMap;

use super::ledger::Ledger;
use super::queries::require;
use super::{Promise, Verdict};
use crate::history::{Reply, Request, Seconds};

/// Every node refuses a revoked token within this time.
const REFUSED_WITHIN: Seconds = 2.0;

pub(super) fn check(ledger: &Ledger<'_>, verdict: &mut Verdict) {
    let (mut asked, mut acknowledged) = (HashMap::new(), HashMap::new());
    for exchange in ledger.history {
        if let Request::RevokeToken { token } = &exchange.request {
            asked.entry(token).or_insert(exchange.began);
            if let Reply::Done = exchange.reply {
                acknowledged.entry(token).or_insert(exchange.ended);
            }
        }
    }
    for exchange in ledger.history.iter().filter(|exchange| !exchange.reply.is_open()) {
        let Request::UseToken { token } = &exchange.request else { continue };
        let is_refused = exchange.reply.code() == Some("unauthenticated");
        let subject = format!("token {token}");
        if asked.get(token).is_none_or(|&time| exchange.ended < time) {
            let outcome = require(!is_refused, "it is lost", exchange);
            verdict.judge(Promise::TokenSaved, &subject, outcome);
        } else if acknowledged.get(token).is_some_and(|&at| exchange.began > at + REFUSED_WITHIN) {
            let outcome = require(is_refused, "it works again", exchange);
            verdict.judge(Promise::RevokedStaysRevoked, &subject, outcome);
        }
    }
}
