//! Keeps work that stops whole workers from stopping one after another.
//!
//! Nobody can tell whether a lost worker was stopped by its tasks, so no job fails for that. Two rules limit
//! the harm instead, and cost a job that was only unlucky about the time of one task:
//!
//! - Work that was lost with two machines, at the same place, is *suspect*, and runs on its coordinator's node. If it stops that
//!   too, the count of lost coordinators ends its query.
//! - Once three machines are lost with work that is still to do, the planner is on *probation*. Of the workers
//!   that join it tries one at a time, and pauses longer after each that it loses, until one finishes a task.
//!
//! The planner's own node may be among the lost. So its clients keep the *casualties*, and hand them to its successor.

use contrail_machine::Span;
use serde::{Deserialize, Serialize};

use super::{
    verdicts::Appetite,
    workers::{Assignment, View, Workers},
};
use crate::{
    JobId, NodeId, Position, TaskKind, TaskSpec,
    context::Context,
    message::Casualty,
    tuning::{
        CONFIRMATION_LASTS, EXCLUSION_MAX, FIRST_TRIAL_PAUSE, LOSSES_REMEMBERED,
        MACHINES_LOST_FOR_PROBATION, MACHINES_LOST_FOR_SUSPICION, TASKS_PER_CASUALTY_MAX,
    },
    units::Tick,
};

#[derive(Debug, Default)]
pub(super) struct Quarantine {
    losses: Vec<Loss>,
    probation: Option<Probation>,
    /// One of the clients of the series' joint job, whose ID names none.
    pub(super) joint_client: Option<NodeId>,
}

/// Tells whether two tasks do the same, though their epochs may be cut otherwise.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Subject {
    kind: TaskKind,
    span: Span,
}

/// A worker that fell silent while it had tasks, and has not come back.
#[derive(Debug)]
struct Loss {
    worker: NodeId,
    /// When it became known, and when it was last heard. A machine that restarts is a new worker, so
    /// only workers that lived at the same time are sure to be different machines.
    life: [Tick; 2],
    /// What nobody has finished since.
    undone: Vec<Subject>,
}

#[derive(Debug, Default)]
struct Probation {
    /// Workers that were known before this are used as ever, and so is `coordinator`.
    since: Tick,
    coordinator: Option<NodeId>,
    on_trial: Option<NodeId>,
    trials_lost: u32,
    next_trial_at: Tick,
}

impl Subject {
    pub(super) fn replay(span: Span) -> Subject {
        Subject { kind: TaskKind::default(), span }
    }

    /// Where the task was when its worker was lost. Deaths at different places of an epoch say nothing of it.
    fn place_of(task: &Assignment) -> Subject {
        let report = task.replay.as_ref().and_then(|replay| replay.report);
        let Some(report) = report.filter(|report| report.logged() > 0) else {
            return task.subject();
        };
        let Position { at, end, .. } = report.position;
        let unreported =
            report.pace.map_or(u64::MAX, |pace| (CONFIRMATION_LASTS as f64 / pace) as u64);
        let end = at.0.saturating_add(unreported.max(1)).min(end.0);
        Subject::replay(Span::new(at.0.min(end.saturating_sub(1)), end))
    }

    fn overlaps(self, other: Subject) -> bool {
        self.kind == other.kind && self.span.overlaps(other.span)
    }

    fn without(self, done: Subject) -> impl Iterator<Item = Subject> {
        let Span { start, end } = self.span;
        let rests = match self.overlaps(done) {
            true => [Span { start, end: done.span.start }, Span { start: done.span.end, end }],
            false => [self.span, Span::new(0, 0)],
        };
        rests.into_iter().filter(|span| !span.is_empty()).map(move |span| Subject { span, ..self })
    }
}

impl TaskSpec {
    /// Work that is about no instructions is told apart by its rank.
    pub(super) fn subject(&self, rank: u64) -> Subject {
        Subject { kind: self.profile.kind, span: self.span.unwrap_or(Span::new(rank, rank + 1)) }
    }
}

impl Quarantine {
    pub(super) fn is_suspect(&self, subject: Subject) -> bool {
        let places = self.losses.iter().flat_map(|loss| &loss.undone);
        places.filter(|place| place.overlaps(subject)).any(|place| {
            let was_there = |lost: &Subject| lost.overlaps(*place) && lost.overlaps(subject);
            let losses = self.losses.iter().filter(|loss| loss.undone.iter().any(was_there));
            first_of_machines(losses, MACHINES_LOST_FOR_SUSPICION).is_some()
        })
    }

    /// The losses, as far as they make some work suspect.
    pub(super) fn evidence(&self) -> Vec<Casualty> {
        let casualty = |loss: &Loss| {
            let suspect = loss.undone.iter().copied().filter(|&subject| self.is_suspect(subject));
            let undone = Vec::from_iter(suspect.take(TASKS_PER_CASUALTY_MAX));
            (!undone.is_empty()).then_some(Casualty { worker: loss.worker, undone })
        };
        let are_enough = self.losses.len() >= MACHINES_LOST_FOR_SUSPICION;
        self.losses.iter().filter(|_| are_enough).filter_map(casualty).collect()
    }

    /// Whether the worker is given tasks only if no other can take them.
    pub(super) fn withholds(&self, worker: NodeId, view: &View) -> bool {
        self.probation.as_ref().is_some_and(|probation| {
            view.known_since >= probation.since
                && ![probation.coordinator, probation.on_trial].contains(&Some(worker))
        })
    }

    /// For a query that may have stopped its last coordinators, and perhaps all their workers.
    pub(super) fn distrust(&mut self, coordinator: NodeId) {
        self.probation = Some(Probation { coordinator: Some(coordinator), ..Probation::default() });
    }

    fn add(&mut self, loss: Loss) {
        self.losses.truncate(LOSSES_REMEMBERED);
        self.losses.insert(0, loss);
        if self.probation.is_none() {
            let first = first_of_machines(self.losses.iter(), MACHINES_LOST_FOR_PROBATION);
            self.probation =
                first.map(|at| Probation { since: at.after(1), ..Probation::default() });
        }
    }

    /// It was only paused or cut off.
    pub(super) fn note_return(&mut self, worker: NodeId) {
        if self.losses.extract_if(.., |loss| loss.worker == worker).count() > 0
            && first_of_machines(self.losses.iter(), MACHINES_LOST_FOR_PROBATION).is_none()
        {
            self.probation.take_if(|probation| probation.coordinator.is_none());
        }
    }

    pub(super) fn note_done(&mut self, worker: NodeId, done: Subject) {
        let has_passed_trial = self.probation.take_if(|it| it.on_trial == Some(worker)).is_some();
        // So a run of bad luck does not leave much of a job to one node.
        if has_passed_trial || self.is_suspect(done) {
            self.losses.clear();
        }
        self.losses.retain_mut(|loss| {
            loss.undone = loss.undone.iter().flat_map(|lost| lost.without(done)).collect();
            !loss.undone.is_empty()
        });
    }
}

impl Workers {
    /// For a worker that is dead or silent, while it still has its tasks.
    pub(super) fn note_silence(&mut self, worker: NodeId, now: Tick) {
        let Some(view) = self.views.get(&worker).filter(|view| !view.tasks.is_empty()) else {
            return;
        };
        let life = [view.known_since, view.heard_at];
        let undone = self.assignments_at(worker).map(Subject::place_of).collect();
        self.quarantine.add(Loss { worker, life, undone });
        self.notify_all();
        let probation = self.quarantine.probation.as_mut();
        if let Some(probation) = probation.filter(|it| it.on_trial == Some(worker)) {
            let pause = FIRST_TRIAL_PAUSE << probation.trials_lost.min(u8::BITS);
            probation.next_trial_at = now.after(pause.min(EXCLUSION_MAX));
            probation.trials_lost += 1;
        }
    }

    /// The lost workers, and the planner's node with what it does for the job.
    pub(super) fn casualties(&self, job: JobId, planner: NodeId) -> Vec<Casualty> {
        let own = self.assignments_at(planner).filter(|one| one.job == job || one.replay.is_some());
        let own = Vec::from_iter(own.map(Subject::place_of));
        let lost = self.quarantine.losses.iter().map(|loss| (loss.worker, &loss.undone));
        let all = lost.chain([(planner, &own)]).filter(|(_, undone)| !undone.is_empty());
        let casualty = |(worker, undone): (NodeId, &Vec<Subject>)| Casualty {
            worker,
            undone: undone.iter().copied().take(TASKS_PER_CASUALTY_MAX).collect(),
        };
        all.map(casualty).collect()
    }

    /// Takes over an earlier planner's losses. Its clock means nothing here, so they count as other
    /// machines than each other and than the present workers.
    pub(super) fn inherit(&mut self, casualties: Vec<Casualty>, context: &Context) {
        for Casualty { worker, undone } in casualties.into_iter().rev() {
            let is_known = self.quarantine.losses.iter().any(|loss| loss.worker == worker);
            if !is_known && worker != context.id && !self.is_live(worker) {
                self.quarantine.add(Loss { worker, life: [context.now; 2], undone });
            }
        }
    }

    /// Puts the next worker on trial, if that is due. Returns whether it did.
    pub(super) fn begin_trial(&mut self, now: Tick) -> bool {
        let Some(probation) = &self.quarantine.probation else { return false };
        let sound = || self.live().filter(|(_, view)| view.capacity.is_sound() && !view.is_guest);
        if sound().any(|(worker, _)| probation.on_trial == Some(worker)) {
            return false;
        }
        let is_due = now >= probation.next_trial_at;
        let next =
            sound().find(|(worker, view)| is_due && self.quarantine.withholds(*worker, view));
        let next = next.map(|(worker, _)| worker);
        self.quarantine.probation.iter_mut().for_each(|probation| probation.on_trial = next);
        next.is_some()
    }

    /// From the first loss on, a coordinator stands ready for the work that a second would make suspect.
    pub(super) fn invite(&mut self, coordinator: NodeId, context: &Context) {
        if !self.quarantine.losses.is_empty() && !self.views.contains_key(&coordinator) {
            self.add_view(coordinator, context);
            self.view(coordinator).is_guest = true;
            self.order.push(coordinator);
        }
    }

    /// Where the work must run, if it is suspect. If its coordinator cannot take it, the planner stands in.
    pub(super) fn confine(
        &self,
        (job, subject): (JobId, Subject),
        appetite: Appetite,
        context: &Context,
    ) -> Option<NodeId> {
        let usable =
            self.quarantine.is_suspect(subject).then(|| self.usable(appetite, context.now))?;
        let coordinators = [Some(job.client), self.quarantine.joint_client, Some(context.id)];
        let is_able_guest =
            |view: &View| view.is_guest && view.capacity.is_sound() && self.fits(appetite, view);
        coordinators.into_iter().flatten().find(|&node| {
            usable.contains(&node) || (self.is_live(node) && is_able_guest(&self.views[&node]))
        })
    }
}

/// If so many of the losses are of different machines: when the first of those was last heard.
fn first_of_machines<'a>(
    losses: impl Iterator<Item = &'a Loss> + Clone,
    machines: usize,
) -> Option<Tick> {
    let living_at =
        |at: Tick| losses.clone().filter(move |it| it.life[0] <= at && at <= it.life[1]);
    losses.clone().map(|loss| loss.life[1]).filter(|&at| living_at(at).count() >= machines).min()
}
