//! Moving work from slow or backlogged workers to idle ones.
//!
//! A replay may serve many queries, and their coordinators would each move it somewhere else. So a
//! coordinator only tells a worker who is idle. The worker decides what to hand over, and every
//! coordinator that wants those instructions follows, cutting its epochs anew if it must.

use std::cmp::Reverse;

use contrail_machine::Span;

use super::{Crew, Epoch, Gather, Link};
use crate::coordinator::{grid::Cutter, plan};
use crate::{
    Member, NodeId,
    forecast::Prospect,
    message::{Duty, EpochStatus, Handover, MOST_CORES_TAKEN, Volunteer},
    peer::Context,
};

/// A worker that is this few ticks from its end is offered no help.
const NEARLY_DONE: u32 = 5;
/// For one worker, which bounds the size of its orders.
const MOST_VOLUNTEERS: usize = 32;
/// For one lost epoch. More would mostly add plain replay.
const MOST_PARTS: u64 = 6;

impl Crew {
    pub(super) fn foresee(&self, context: &Context) -> Option<Prospect> {
        let settled = || self.workers.values().filter(|link| link.outlook.is_settled);
        if 2 * settled().count() < self.workers.len() {
            return None;
        }
        let ticks_left = self.workers.values().flat_map(|link| {
            let age = context.now.since(link.heard_at) as u32;
            link.outlook.ticks_left.iter().map(move |ticks| ticks.saturating_sub(age))
        });
        let idle_cores =
            settled().map(|link| link.outlook.idle_cores.min(MOST_CORES_TAKEN) as usize);
        let costs = settled().map(|link| link.outlook.costs);
        let mut paces: Vec<_> =
            costs.filter_map(|costs| Some((costs.log.pace()?, costs))).collect();
        paces.sort_by(|one, other| one.0.total_cmp(&other.0));
        let usual = paces.get(paces.len().saturating_sub(1) / 2).map(|median| median.1);
        Some(Prospect::new(ticks_left.collect(), idle_cores.sum(), usual.unwrap_or_default()))
    }

    /// Offers each idle worker to the one that has longest to go, for the help that it has so far.
    pub(super) fn match_volunteers(&mut self, context: &Context) {
        // If an epoch kills its workers, the count of them must not die with it.
        let is_risky =
            self.epochs.iter().any(|epoch| !epoch.victims.is_empty() && !epoch.status.sealed);
        let volunteers: Vec<Volunteer> = (self.workers.iter())
            .filter(|(node, link)| link.outlook.idle_cores > 0 && self.is_trusted(**node, context))
            .filter(|(node, _)| !self.unfit.contains(node))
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
                .filter(|link| link.ticks_left() > NEARLY_DONE)
                .filter(|link| link.volunteers.len() < MOST_VOLUNTEERS)
                .max_by_key(|link| link.ticks_left() as usize / (link.volunteers.len() + 1));
            if let Some(link) = neediest {
                link.volunteers.push(volunteer);
                link.stale = true;
            }
        }
    }

    /// A handover is repeated for a while, and changes nothing once it has been followed.
    pub(super) fn follow(
        &mut self,
        from: NodeId,
        Handover { span, to, pace }: Handover,
        gather: &mut Gather,
        context: &mut Context,
    ) {
        if to == from {
            return self.give_back(&[span], span.len(), from, gather, context);
        }
        if !self.admitted || !self.is_trusted(to, context) {
            return;
        }
        for index in self.overlapping(span).rev() {
            let epoch = &self.epochs[index];
            if epoch.worker == from && !epoch.status.sealed {
                let (start, end) = (span.start.max(epoch.span.start), span.end.min(epoch.span.end));
                self.reassign(&[(Span { start, end }, to)], pace, gather, context);
                if let Some(taken) = self.index_of(Span { start, end }) {
                    self.epochs[taken].thefts += u32::from(self.epochs[taken].worker == to);
                }
            }
        }
    }

    /// Lost epochs are cut anew, a part for each idle core, if there are enough of those. So they are
    /// if they outnumber the workers that are left, since dealing them whole would leave some cores
    /// with far more than others.
    pub(super) fn scatter(&mut self, lost: &[NodeId], gather: &mut Gather, context: &mut Context) {
        let is_usable = |member: &Member| {
            context.is_member(member.id)
                && self.is_trusted(member.id, context)
                && !self.unfit.contains(&member.id)
        };
        let is_needed = |run: &&[Epoch]| {
            lost.contains(&run[0].worker) && run.iter().any(|epoch| epoch.duty != Duty::Rest)
        };
        let runs = || self.epochs.chunk_by(|one, next| one.worker == next.worker).filter(is_needed);
        let lost_epochs = runs().flatten().count();
        let idle = self
            .workers
            .iter()
            .map(|(&id, link)| Member { id, cores: link.outlook.idle_cores.min(MOST_CORES_TAKEN) });
        let mut team: Vec<Member> = idle.filter(|one| one.cores > 0).filter(is_usable).collect();
        let spares: Vec<Member> = self.spares.iter().copied().filter(is_usable).collect();
        let is_worth_it = if (1..lost_epochs).contains(&spares.len()) {
            team = spares;
            true
        } else {
            // A wide frontier crosses fewer nodes if the parts go to those with the most room.
            team.sort_by_key(|member| Reverse(member.cores));
            team = plan::enough(team, MOST_PARTS * lost_epochs as u64);
            plan::cores(&team) >= 2 * lost_epochs.max(1) as u64
        };
        // An epoch that may be killing its workers is not shown to all of them at once.
        let is_suspect = runs().flatten().any(|epoch| epoch.victims.len() > 1);
        if !is_worth_it || is_suspect || self.checkpoints.is_empty() {
            return;
        }

        let mut regions: Vec<Span> =
            runs().map(|run| union(run.iter().map(|epoch| epoch.span))).collect();
        regions.sort_by_key(|region| region.len());
        let mut instructions: f64 = regions.iter().map(|region| region.len() as f64).sum();
        let mut parts = Vec::new();
        for region in regions {
            let cores = plan::cores(&team).saturating_sub(parts.len() as u64) as f64;
            let count = (cores * region.len() as f64 / instructions).round().max(1.0);
            instructions -= region.len() as f64;
            let cuts = Cutter::new(region, &self.checkpoints).divide(count as u64);
            parts.extend(cuts.windows(2).map(|ends| (Span { start: ends[0], end: ends[1] }, None)));
        }
        parts.sort();
        for run in plan::deal(parts, &team).chunk_by(|one, next| one.0.end == next.0.start) {
            self.reassign(run, None, gather, context);
        }
    }

    /// A worker that was given up on has spoken, and these are the epochs that it still has.
    pub(super) fn welcome_back(
        &mut self,
        worker: NodeId,
        epochs: &[(Span, EpochStatus)],
        gather: &mut Gather,
        context: &mut Context,
    ) {
        let runs = epochs.chunk_by(|earlier, later| earlier.0.end == later.0.start);
        for run in runs.chain(epochs.chunks(1)) {
            let spans: Vec<Span> = run.iter().map(|epoch| epoch.0).collect();
            let replayed = run.iter().map(|(span, status)| status.replayed.min(span.len())).sum();
            self.give_back(&spans, replayed, worker, gather, context);
        }
    }

    /// Returns an unbroken run of epochs to a worker that had them before, if it has come further
    /// than those who have them now.
    fn give_back(
        &mut self,
        spans: &[Span],
        replayed: u64,
        worker: NodeId,
        gather: &mut Gather,
        context: &mut Context,
    ) {
        let whole = union(spans.iter().copied());
        let now = &self.epochs[self.overlapping(whole)];
        let fits = !now.is_empty() && union(now.iter().map(|epoch| epoch.span)) == whole;
        let is_ahead = replayed > now.iter().map(Epoch::replayed).sum();
        if fits && is_ahead && now.iter().all(|epoch| epoch.worker != worker) {
            let epochs: Vec<_> = spans.iter().map(|&span| (span, worker)).collect();
            self.reassign(&epochs, None, gather, context);
        }
    }

    /// Puts an unbroken run of epochs in place of those that it overlaps. What sticks out at either
    /// end stays where it is. The caller sends the orders once all has moved, since a worker would
    /// abandon whatever half of the moves left out.
    pub(super) fn reassign(
        &mut self,
        epochs: &[(Span, NodeId)],
        pace: Option<f64>,
        gather: &mut Gather,
        context: &mut Context,
    ) {
        let spans = || epochs.iter().map(|epoch| epoch.0);
        let whole = union(spans());
        let range = self.overlapping(whole);
        let old = &self.epochs[range.clone()];
        let before = Epoch::part(Span { start: old[0].span.start, end: whole.start }, old);
        let after = Epoch::part(Span { start: whole.end, end: old[old.len() - 1].span.end }, old);
        let first = range.start + usize::from(before.is_some());
        if gather.is_complete() {
            return;
        }
        if !old.iter().map(|epoch| epoch.span).eq(spans()) {
            let within = spans().filter_map(|span| Epoch::part(span, old));
            let parts: Vec<Epoch> = before.into_iter().chain(within).chain(after).collect();
            gather.recut(range.clone(), parts.len());
            for epoch in self.epochs.splice(range, parts) {
                self.workers.entry(epoch.worker).and_modify(|link| link.stale = true);
            }
        }
        for (index, &(_, worker)) in (first..).zip(epochs) {
            self.epochs[index].pace = pace;
            self.give(index, worker, context);
        }
        self.amend_duties(gather, context);
    }

    fn overlapping(&self, span: Span) -> std::ops::Range<usize> {
        let first = self.epochs.partition_point(|epoch| epoch.span.end <= span.start);
        first..first + self.epochs[first..].partition_point(|epoch| epoch.span.start < span.end)
    }
}

impl Link {
    pub(super) fn ticks_left(&self) -> u32 {
        self.outlook.ticks_left.first().copied().unwrap_or(0)
    }
}

impl Epoch {
    /// It takes after the worst of the epochs that it is cut from, so that cutting cannot win a bad
    /// one endless tries. `None` if it is empty.
    fn part(span: Span, old: &[Epoch]) -> Option<Epoch> {
        let parents = old.iter().filter(|epoch| epoch.span.overlaps(span) && !span.is_empty());
        let parent = parents.max_by_key(|one| one.errors + one.outages)?;
        let victims = old.iter().flat_map(|epoch| epoch.victims.clone());
        let victims = victims.filter(|(_, at_hand)| at_hand.overlaps(span)).collect();
        let status = EpochStatus::default();
        Some(Epoch { span, status, victims, ..*parent })
    }
}

/// Of at least one span, in ascending order.
fn union(spans: impl Iterator<Item = Span>) -> Span {
    spans.reduce(|all, next| Span { start: all.start, end: next.end }).expect("there is one")
}
