//! Moving work from slow or backlogged workers to idle ones.
//!
//! A replay may serve many queries, and their coordinators would each move it somewhere else. So a
//! coordinator only tells a worker who is idle. The worker decides what to hand over, and every
//! coordinator that wants those instructions follows, cutting its epochs anew if it must.

use contrail_machine::Span;

use super::{Crew, Epoch, Gather};
use crate::{
    NodeId,
    message::{EpochStatus, Handover, Volunteer},
    peer::Context,
};

/// A worker that is this few ticks from its end is offered no help.
const NEARLY_DONE: u32 = 5;
/// For one worker, which bounds the size of its orders.
const MOST_VOLUNTEERS: usize = 32;

impl Crew {
    /// Offers each idle worker to the one that has longest to go, for the help that it has so far.
    pub(super) fn match_volunteers(&mut self, context: &Context) {
        // If an epoch kills its workers, the count of them must not die with it.
        let is_risky =
            self.epochs.iter().any(|epoch| !epoch.victims.is_empty() && !epoch.status.sealed);
        let volunteers: Vec<Volunteer> = (self.workers.iter())
            .filter(|(node, link)| link.outlook.idle_cores > 0 && self.is_trusted(**node, context))
            .filter(|(node, _)| !self.storeless.contains(node))
            .filter(|(node, _)| !is_risky || **node != context.id)
            .map(|(&node, link)| Volunteer {
                node,
                cores: link.outlook.idle_cores,
                costs: link.outlook.costs,
            })
            .collect();
        self.workers.values_mut().for_each(|link| link.volunteers.clear());
        for volunteer in volunteers.into_iter().filter(|_| self.admitted) {
            let neediest = (self.workers.iter_mut())
                .filter(|(node, _)| **node != volunteer.node)
                .map(|(_, link)| link)
                .filter(|link| link.outlook.ticks_left > NEARLY_DONE)
                .filter(|link| link.volunteers.len() < MOST_VOLUNTEERS)
                .max_by_key(|link| link.outlook.ticks_left as usize / (link.volunteers.len() + 1));
            if let Some(link) = neediest {
                link.volunteers.push(volunteer);
            }
        }
    }

    /// A handover is repeated for a while, and changes nothing once it has been followed.
    pub(super) fn follow(
        &mut self,
        from: NodeId,
        Handover { span, to }: Handover,
        gather: &mut Gather,
        context: &mut Context,
    ) {
        if to == from {
            return self.give_back(span, span.len(), from, gather, context);
        }
        if !self.admitted || !self.is_trusted(to, context) {
            return;
        }
        for index in self.overlapping(span).rev() {
            let epoch = &self.epochs[index];
            if epoch.worker == from && !epoch.status.sealed {
                let (start, end) = (span.start.max(epoch.span.start), span.end.min(epoch.span.end));
                self.reassign(Span { start, end }, to, gather, context);
            }
        }
    }

    /// Returns instructions to a worker that had them before, if it has come further than those
    /// who have them now.
    pub(super) fn give_back(
        &mut self,
        span: Span,
        replayed: u64,
        worker: NodeId,
        gather: &mut Gather,
        context: &mut Context,
    ) {
        let now = &self.epochs[self.overlapping(span)];
        let fits = now.first().map(|first| first.span.start) == Some(span.start)
            && now.last().map(|last| last.span.end) == Some(span.end);
        let is_ahead = replayed > now.iter().map(Epoch::replayed).sum();
        if fits && is_ahead && now.iter().all(|epoch| epoch.worker != worker) {
            self.reassign(span, worker, gather, context);
        }
    }

    /// Makes `span` an epoch of `worker`'s, unless that needs new cuts where findings have begun to
    /// come. What sticks out of it stays where it is.
    fn reassign(&mut self, span: Span, worker: NodeId, gather: &mut Gather, context: &mut Context) {
        let range = self.overlapping(span);
        let (first, last) = (&self.epochs[range.start], &self.epochs[range.end - 1]);
        let before = first.part(Span { start: first.span.start, end: span.start });
        let after = last.part(Span { start: span.end, end: last.span.end });
        let index = range.start + usize::from(before.is_some());
        let parts: Vec<Epoch> = [before, first.part(span), after].into_iter().flatten().collect();
        if gather.is_complete() {
            return;
        }
        if first.span != span {
            if !gather.recut(range.clone(), parts.len()) {
                return;
            }
            for epoch in self.epochs.splice(range, parts) {
                self.workers.entry(epoch.worker).and_modify(|link| link.stale = true);
            }
        }
        self.give(index, worker, context);
    }

    fn overlapping(&self, span: Span) -> std::ops::Range<usize> {
        let first = self.epochs.partition_point(|epoch| epoch.span.end <= span.start);
        first..first + self.epochs[first..].partition_point(|epoch| epoch.span.start < span.end)
    }
}

impl Epoch {
    /// It keeps the record of failures, so that cutting cannot win a bad epoch endless tries.
    fn part(&self, span: Span) -> Option<Epoch> {
        let (status, victims) = (EpochStatus::default(), self.victims.clone());
        (!span.is_empty()).then_some(Epoch { span, status, victims, ..*self })
    }
}
