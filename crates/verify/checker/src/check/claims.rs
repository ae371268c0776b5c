//! A claim is as its owner last left it.
//!
//! Each claim has one client, which makes one change at a time. A change that was acknowledged holds
//! from then on, and any other may or may not have been made.

use std::collections::{BTreeMap, BTreeSet};

use super::ledger::Ledger;
use super::queries::{blame, require};
use super::{Promise, Verdict};
use crate::history::{Change, Claim, Exchange, Inspection, Reply, Request};

/// The states that a claim may be in. `None` is that it does not exist.
type Possible = BTreeSet<Option<Known>>;

/// What its owner has said about a claim.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Known {
    held: bool,
    labels: BTreeMap<String, String>,
    /// The cluster's default, if none has been named.
    reader: Option<String>,
}

pub(super) fn check(ledger: &Ledger<'_>, verdict: &mut Verdict) {
    let mut claims: BTreeMap<&str, Vec<&Exchange>> = BTreeMap::new();
    for exchange in ledger.history {
        if let Request::Change { claim, .. } | Request::Inspect { claim } = &exchange.request {
            claims.entry(claim).or_default().push(exchange);
        }
    }
    for (claim, exchanges) in claims {
        verdict.judge(Promise::ClaimIsKept, &format!("claim {claim}"), is_kept(&exchanges));
    }
}

fn is_kept(exchanges: &[&Exchange]) -> Result<(), String> {
    let mut possible = Possible::from([None]);
    exchanges.iter().try_for_each(|exchange| match (&exchange.request, &exchange.reply) {
        (Request::Change { change, .. }, _) => apply(&mut possible, change, exchange),
        (_, Reply::Inspection(inspection)) => compare(&possible, inspection, exchange),
        _ => Err(blame("it could not be inspected", exchange)),
    })
}

fn apply(possible: &mut Possible, change: &Change, exchange: &Exchange) -> Result<(), String> {
    let is_acknowledged = matches!(exchange.reply, Reply::Done);
    let is_held = possible.iter().all(|state| state.as_ref().is_some_and(|known| known.held));
    if is_held && *change == Change::Delete {
        return require(!is_acknowledged, "it was deleted in spite of its hold", exchange);
    }
    let changed: Possible = possible.iter().map(|state| after(state.clone(), change)).collect();
    if is_acknowledged {
        possible.clear();
    }
    possible.extend(changed);
    Ok(())
}

fn after(state: Option<Known>, change: &Change) -> Option<Known> {
    let mut known = state.or((*change == Change::Save).then(Known::default))?;
    match change.clone() {
        Change::Save => {}
        Change::Delete => return None,
        Change::Hold => known.held = true,
        Change::Release => known.held = false,
        Change::Share { reader } => known.reader = Some(reader),
        Change::Label { key, value } => _ = known.labels.insert(key, value),
    }
    Some(known)
}

fn compare(
    possible: &Possible,
    Inspection { found, unreadable }: &Inspection,
    exchange: &Exchange,
) -> Result<(), String> {
    let fits = |state: &Option<Known>| match state {
        Some(known) => found.iter().any(|claim| known.describes(claim)),
        None => found.is_empty(),
    };
    require(possible.iter().any(fits), &format!("it should be one of {possible:?}"), exchange)?;
    require(found.is_empty() || unreadable.is_empty(), "it has lost lengths", exchange)
}

impl Known {
    fn describes(&self, claim: &Claim) -> bool {
        let has_reader = |reader: &String| claim.readers == std::slice::from_ref(reader);
        self.held == claim.held
            && self.labels == claim.labels
            && self.reader.as_ref().is_none_or(has_reader)
    }
}
