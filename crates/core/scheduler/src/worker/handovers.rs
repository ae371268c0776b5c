//! Takes a chain from one visit straight to the next, on this worker or another.
//!
//! A handover names the visit that made it, and a visit that was ordered ahead names the one that it awaits. No task's
//! ID is ever used again, so a late or doubled handover can start only work that was planned to follow from it.
//! A lost one is made up for by the planner, once that has heard of the visit's end.

use std::{collections::BTreeMap, sync::Arc};

use super::{
    Worker,
    entry::{Entry, State},
};
use crate::{
    Blob, Effect, NodeId, Output, TaskId,
    context::Context,
    message::{Body, TaskOrder},
    tuning::{EARLY_HANDOVERS_MAX, GREETING_LASTS, ROUTINE_VISIT_COST_MAX, SUSPECT_AFTER},
    units::Tick,
};

#[derive(Debug, Default)]
pub(super) struct Handovers {
    /// Those that have overtaken the orders of their next visits.
    early: BTreeMap<TaskId, (Blob, Tick)>,
    greeted: BTreeMap<NodeId, Tick>,
}

/// One visit's part in its chain.
#[derive(Debug, Default)]
pub(super) struct Relay {
    hands_to: Option<NodeId>,
    handed_to: Option<NodeId>,
    /// The planner had to give it what it starts from, so its own handover may well be lost too.
    was_supplied: bool,
    is_next_remote: bool,
    /// It has started early, and now stands still until it is given the handover.
    wants_handover: bool,
}

impl Handovers {
    pub(super) fn tick(&mut self, now: Tick) {
        self.early.retain(|_, (_, came_at)| now.since(*came_at) < SUSPECT_AFTER);
        self.greeted.retain(|_, at| now.since(*at) < GREETING_LASTS);
    }
}

impl Worker {
    pub(crate) fn take_handover(&mut self, visit: TaskId, blob: Blob, context: &mut Context) {
        let next = self.tasks.iter_mut().find(|(_, next)| next.task.awaits == Some(visit));
        if let Some((&id, next)) = next {
            next.start_from(blob);
            next.supply(id, context);
            self.has_changed = true;
        } else if self.handovers.early.len() < EARLY_HANDOVERS_MAX {
            self.handovers.early.insert(visit, (blob, context.now));
        }
    }

    pub(crate) fn task_awaits_handover(&mut self, id: TaskId, context: &mut Context) {
        let entry = self.tasks.get_mut(&id).expect("only a running task waits");
        entry.relay.wants_handover = true;
        entry.supply(id, context);
        self.has_changed = true;
    }

    /// Heeds what an order says of the visits before and after its task.
    pub(super) fn route_visit(&mut self, order: &mut TaskOrder, context: &mut Context) {
        let supplied = order.supplied.take();
        let Some(entry) = self.tasks.get_mut(&order.id) else { return };
        if let Some(earlier) = entry.task.awaits {
            let early = self.handovers.early.remove(&earlier).map(|(blob, _)| blob);
            entry.relay.was_supplied = early.is_none() && supplied.is_some();
            early.or(supplied).into_iter().for_each(|blob| entry.start_from(blob));
            entry.supply(order.id, context);
        }
        let remote = order.hands_to.filter(|&next| next != context.id);
        (entry.relay.hands_to, entry.relay.is_next_remote) = (order.hands_to, remote.is_some());
        if let Some(next) = remote.filter(|next| !self.handovers.greeted.contains_key(next)) {
            self.handovers.greeted.insert(next, context.now);
            context.send(next, Body::Greeting);
        }
        entry.hand_over(order.id, context);
    }
}

impl Entry {
    /// Sends what the visit carries, if it has made that and knows where the next one waits. Where a pass dies out,
    /// only the planner can end it.
    pub(super) fn hand_over(&mut self, id: TaskId, context: &mut Context) {
        let next = self.relay.hands_to.filter(|&next| Some(next) != self.relay.handed_to);
        let Some(next) = next else { return };
        for output in &self.outputs {
            if let Output::Carried { blob, is_empty } = output
                && (!is_empty || self.task.profile.always_hands_over)
            {
                context.send(next, Body::Handover(id, blob.clone()));
                self.relay.handed_to = Some(next);
            }
        }
    }

    /// Whether it has ended, and that news can wait for the planner's next orders. A report for each of a hundred
    /// workers' quick visits would cost the planner more than the visits cost them.
    pub(super) fn is_routine(&self) -> bool {
        let Relay { hands_to, handed_to, was_supplied, is_next_remote, .. } = self.relay;
        self.state == State::Ended(Ok(()))
            && is_next_remote
            && !self.task.profile.starts_early
            && handed_to == hands_to
            && !was_supplied
            && self.cpu < ROUTINE_VISIT_COST_MAX
    }

    /// Whether it cannot start before the visit that it awaits has handed over.
    pub(super) fn is_ordered_ahead(&self) -> bool {
        self.task.awaits.is_some() && !self.task.profile.starts_early
    }

    /// Such a task keeps its memory, but has no use for a core.
    pub(super) fn awaits_handover(&self) -> bool {
        self.relay.wants_handover && self.has_memory()
    }

    fn supply(&mut self, id: TaskId, context: &mut Context) {
        if let Some(carried) = &self.task.carried
            && self.awaits_handover()
        {
            self.relay.wants_handover = false;
            if self.state != State::Dying {
                context.effects.push(Effect::Supply(id, carried.clone()));
            }
        }
    }

    fn start_from(&mut self, blob: Blob) {
        let task = Arc::make_mut(&mut self.task);
        (task.awaits, task.carried) = (None, Some(blob));
    }
}
