//! One replay under way, watched at every tick.

use std::sync::Arc;

use contrail_machine::{InstructionCount, Span};

use super::{Ledger, Tier};
use crate::{
    BuildControl, Series, TICK,
    forecast::{Costs, Mean, Prospect, Stretch},
};

#[derive(Debug)]
pub(super) struct Replay {
    pub(super) series: Series,
    pub(super) control: Arc<BuildControl>,
    pub(super) tier: Tier,
    /// It has been handed over whole, and goes on in case it still finishes first.
    pub(super) is_racing: bool,
    /// That of the replay whose tail it took. It stands in until its own is known.
    inherited_pace: Option<f64>,
    recent: Mean,
    /// Where it was at the last tick.
    seen: Option<InstructionCount>,
    ticks_restoring: f64,
    ticks_sealing: f64,
    ticks_awaiting_store: f64,
    /// In ticks, as last seen.
    debt: f64,
}

/// The recent pace is that of about the last half second in which it got anywhere.
const FADING: f64 = 0.8;
const STUCK_AFTER_RESTORES: f64 = 4.0;
/// Several heartbeats, since a few reports may be lost.
const TICKS_AT_HAND: f64 = 20.0;

impl Replay {
    pub(super) fn new(
        series: Series,
        span: Span,
        inherited_pace: Option<f64>,
        tier: Tier,
    ) -> Replay {
        Replay {
            series,
            control: Arc::new(BuildControl::new(span)),
            tier,
            is_racing: false,
            inherited_pace,
            recent: Mean::default(),
            seen: None,
            ticks_restoring: 0.0,
            ticks_sealing: 0.0,
            ticks_awaiting_store: 0.0,
            debt: 0.0,
        }
    }

    /// `None` once it has been abandoned.
    pub(super) fn span(&self) -> Option<Span> {
        let course = self.control.course();
        (!course.is_abandoned).then_some(course.span)
    }

    pub(super) fn has_core(&self) -> bool {
        !self.control.is_suspended()
    }

    pub(super) fn is_advancing(&self) -> bool {
        self.has_core() && self.span().is_some()
    }

    /// Whether it is still restoring, or waiting for events, long after `others` would have restored,
    /// as when the store is slow to send this node a chunk.
    pub(super) fn is_stuck(&self, others: &Costs) -> bool {
        let patience = STUCK_AFTER_RESTORES * others.restoring().max(1.0);
        let course = self.control.course();
        course.reached.is_none() && self.ticks_restoring > patience
            || course.awaits_store && self.ticks_awaiting_store > patience
    }

    /// The instructions that it may be busy with before its worker next reports.
    pub(super) fn at_hand(&self) -> Option<Span> {
        let course = Some(self.control.course()).filter(|course| !course.is_suspended)?;
        let rest = course.rest();
        let Some(pace) = self.recent.pace().filter(|_| !rest.is_empty()) else {
            return Some(course.span);
        };
        let end = rest.start.0.saturating_add((TICKS_AT_HAND / pace).ceil() as u64);
        // Sealing has to do with all that was logged.
        Some(if end < rest.end.0 { Span::new(rest.start.0, end) } else { course.span })
    }

    /// Charges the tick to the stage that it was in when the tick began.
    ///
    /// A wait for the store is charged to none, unless it is far longer than the query's other
    /// workers have had to wait. If the store is slow for all, a helper would only add to its load.
    pub(super) fn watch(&mut self, ledger: &mut Ledger) {
        let course = self.control.course();
        let before = std::mem::replace(&mut self.seen, course.reached);
        if course.is_suspended {
            return;
        }
        self.ticks_awaiting_store += f64::from(course.awaits_store);
        if course.awaits_store && !self.has_waited_too_long(ledger) {
            return;
        }
        let costs = &mut ledger.costs;
        let (Some(before), Some(now)) = (before, course.reached) else {
            costs.restore.add(1.0, u64::from(self.ticks_restoring == 0.0));
            self.ticks_restoring += 1.0;
            return;
        };
        let debt = course.debt.div_duration_f64(TICK);
        let new_debt = (debt - std::mem::replace(&mut self.debt, debt)).max(0.0);
        if before < course.span.start {
            costs.plain.add(1.0, now.min(course.span.start).0.saturating_sub(before.0));
        } else if before < course.span.end && !(course.is_sealing && before == now) {
            // A dense graph can take far longer to seal than to log, so that is part of the pace.
            let (ticks, logged) = (1.0 + new_debt, now.0.saturating_sub(before.0));
            self.recent.fade(if logged > 0 { FADING } else { 1.0 });
            self.recent.add(ticks, logged);
            costs.log.add(ticks, logged);
            self.ticks_sealing = 0.0;
        } else {
            self.ticks_sealing += 1.0;
        }
    }

    fn has_waited_too_long(&self, ledger: &Ledger) -> bool {
        let usual = ledger.prospect.and_then(Prospect::usual_restoring);
        self.ticks_awaiting_store > STUCK_AFTER_RESTORES * usual.unwrap_or(ledger.costs.restoring())
    }

    /// Only a whole sealing says what one costs.
    pub(super) fn count_sealing(&self, costs: &mut Costs) {
        costs.seal.add((self.ticks_sealing - self.debt).max(0.0), 1);
    }

    /// `None` while nothing is known of its pace.
    pub(super) fn forecast(&self, ledger: &Ledger) -> Option<Stretch> {
        let Ledger { costs, checkpoints, .. } = ledger;
        let course = self.control.course();
        let start = course.span.start;
        // A restore, a chunk or a sealing that is overdue is taken to need as long again.
        let lead_in = match course.reached {
            Some(now) => {
                let is_overdue = course.awaits_store && self.has_waited_too_long(ledger);
                let wait = if is_overdue { self.ticks_awaiting_store } else { 0.0 };
                wait + costs.replaying_plainly(start.0.saturating_sub(now.0))
            }
            None => {
                let plain = costs.lead_in(start, checkpoints) - costs.restoring();
                plain + (costs.restoring() - self.ticks_restoring).abs()
            }
        };
        let owed = (costs.sealing() + self.debt - self.ticks_sealing).abs();
        let (lead_in, lead_out) = match course.is_sealing && !course.rest().is_empty() {
            true => (owed, costs.sealing()),
            false => (lead_in, owed),
        };
        let pace = self.recent.pace().or(self.inherited_pace).or(ledger.pace())?;
        Some(Stretch { rest: course.rest(), lead_in, lead_out, pace })
    }
}

impl Drop for Replay {
    fn drop(&mut self) {
        self.control.abandon();
    }
}
