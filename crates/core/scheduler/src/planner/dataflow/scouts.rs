//! The tasks of a query that scouts. They stand beside the table, which is empty unless summaries race them.
//!
//! [`next_step`] says what is missing, so here too a loss only erases entries. No row leaves before the pass is over,
//! so summaries can take over at any moment.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use contrail_scout::{
    Board, Course, Order, Position, Progress, Reason, Start, Step, instructions_due, next_step,
};

use super::{Dataflow, Target};
use crate::{
    Blob, Failure, NodeId, Output, ScoutStep, Stored, TICK, TaskError, TaskId, Work,
    choice::{Effort, Scouts},
    context::Context,
    planner::workers::Workers,
    scouting::Product,
    tuning::{
        EPOCHS_PER_TASK_MAX, INLINE_INPUTS_BYTES_MAX, SCOUT_CORES_DIVISOR, SCOUT_FAILURES_MAX,
        SCOUTS_AT_ONCE_MIN, WAYPOINT_BYTES_MAX,
    },
    units::Tick,
    waypoint::ScoutsWaypoint,
};

#[derive(Debug)]
pub(super) struct Expedition {
    course: Course,
    began_at: Tick,
    progress: Progress,
    position: Blob,
    /// Those of each crossing that found anything, in the order of the pass.
    findings: Vec<Blob>,
    running: BTreeMap<TaskId, Order>,
    crossing: Option<TaskId>,
    finished: Vec<Order>,
    results: Vec<Made>,
    /// All that have been given a scout.
    workers: BTreeSet<NodeId>,
    failures: usize,
    /// `None` while the pass goes on.
    end: Option<Scouts>,
}

/// An excerpt or a survey.
#[derive(Debug)]
struct Made {
    product: Product,
    blob: Blob,
    order: Order,
}

impl Expedition {
    pub(super) fn new(course: Course, now: Tick) -> Expedition {
        Expedition {
            progress: Position::first(&course).progress,
            course,
            began_at: now,
            position: Blob::EMPTY,
            findings: Vec::new(),
            running: BTreeMap::new(),
            crossing: None,
            finished: Vec::new(),
            results: Vec::new(),
            workers: BTreeSet::new(),
            failures: 0,
            end: None,
        }
    }

    pub(super) fn blobs(&self) -> impl Iterator<Item = &Blob> {
        self.results.iter().map(|made| &made.blob).chain(&self.findings).chain([&self.position])
    }

    /// `None` until the pass is over.
    pub(super) fn conclusion(&self) -> Option<Work> {
        let inputs = [Blob::EMPTY].into_iter().chain(self.findings.iter().cloned()).collect();
        let step = ScoutStep::Conclude;
        (self.end == Some(Scouts::Done)).then_some(Work::Scouting { step, inputs })
    }

    pub(super) fn forget(&mut self, task: TaskId) {
        self.running.remove(&task);
        self.crossing.take_if(|crossing| *crossing == task);
    }

    /// Whatever a scout cannot do, summaries do or explain. So no job fails for a scout.
    pub(super) fn note_failure(&mut self, error: &TaskError) {
        self.failures += match error {
            TaskError::Preempted | TaskError::Unreachable(_) => 0,
            TaskError::Missing(_)
            | TaskError::Failed(Failure::Unavailable(_) | Failure::Interrupted(_)) => 1,
            TaskError::Failed(Failure::Crashed(_)) => SCOUT_FAILURES_MAX / 3,
            TaskError::OutOfMemory | TaskError::Failed(_) => SCOUT_FAILURES_MAX,
        };
        if self.failures >= SCOUT_FAILURES_MAX {
            self.end = Some(Scouts::Failed);
        }
    }

    /// `None` if the outputs are not what an honest executor makes.
    fn take_outputs(&mut self, task: TaskId, outputs: Vec<Output>) -> Option<()> {
        let order = self.running.get(&task).cloned();
        self.forget(task);
        let mut blobs = outputs.into_iter().filter_map(|output| match output {
            Output::Result(blob) | Output::Carried { blob, .. } => Some(blob),
            Output::Summary(..) | Output::Text { .. } => None,
        });
        let Blob::Inline(note) = blobs.next()? else { return None };
        let Some(order) = order else {
            let progress: Progress = postcard::from_bytes(&note).ok()?;
            let (position, findings) = (blobs.next()?, blobs.next()?);
            progress.follows(&self.progress, &self.course).then_some(())?;
            (self.progress, self.position) = (progress, position);
            self.findings.extend(Some(findings).filter(|findings| !findings.is_empty()));
            if !fit_one_order(self.findings.iter()) {
                self.end = Some(Scouts::Dense);
            }
            return Some(());
        };
        for product in postcard::from_bytes::<Vec<Product>>(&note).ok()? {
            let is_sound = match &product {
                Product::Excerpt(outline) => outline.is_within(order.span, &self.course),
                Product::Survey(span) => !span.is_empty() && order.span.includes(*span),
            };
            let blob = blobs.next().filter(|_| is_sound)?;
            self.results.push(Made { product, blob, order: order.clone() });
        }
        self.finished.push(order);
        Some(())
    }

    fn is_moving(&self) -> bool {
        let rounds = self.finished.iter().filter(|order| order.reason == Reason::Needed);
        rounds.count() >= self.course.tuning.patience
    }

    /// See [`Effort::misses`].
    fn misses(&self) -> u32 {
        let guesses = self.finished.iter().filter(|order| matches!(order.reason, Reason::Guess(_)));
        let orders = self.finished.iter().chain(self.running.values());
        let needed = orders.filter(|order| order.reason == Reason::Needed);
        needed.filter(|order| guesses.clone().any(|guess| guess.span.overlaps(order.span))).count()
            as u32
    }

    /// Each list is in the order of [`Expedition::results`].
    fn board(&self) -> Board {
        let (running, finished) = (self.running.values().cloned().collect(), self.finished.clone());
        let mut board = Board { running, finished, ..Board::default() };
        for made in &self.results {
            match &made.product {
                Product::Excerpt(outline) => board.outlines.push(outline.clone()),
                Product::Survey(span) => board.surveys.push(*span),
            }
        }
        board
    }

    /// A crossing that begins with `first`, and the node that has that. It is also given the nearest results that are
    /// on that node, since a flow that was guessed right goes through many in a millisecond each.
    fn crossing_from(&self, first: &Made) -> (Work, Option<NodeId>) {
        let node_of = |made: &Made| made.blob.stored().map(|file| file.node);
        let is_at_hand = |made: &&Made| node_of(made).is_none_or(|it| Some(it) == node_of(first));
        let mut chosen = Vec::from_iter(self.results.iter().filter(is_at_hand));
        chosen.sort_by_key(|made| {
            (!std::ptr::eq(*made, first), self.course.distance_to(made.product.span()))
        });
        chosen.truncate(EPOCHS_PER_TASK_MAX);
        while chosen.len() > 1 && !fit_one_order(chosen.iter().map(|made| &made.blob)) {
            chosen.pop();
        }
        chosen.sort_by_key(|made| !made.is_excerpt());
        let step = ScoutStep::Cross { excerpts: chosen.partition_point(|made| made.is_excerpt()) };
        let inputs = [&self.position].into_iter().chain(chosen.iter().map(|made| &made.blob));
        (Work::Scouting { step, inputs: inputs.cloned().collect() }, node_of(first))
    }
}

/// Whether one task can have them all as inputs. Those that are no files travel in its order.
fn fit_one_order<'a>(blobs: impl Iterator<Item = &'a Blob>) -> bool {
    let inline = blobs.filter(|blob| blob.stored().is_none());
    inline.map(Blob::len).sum::<u64>() <= INLINE_INPUTS_BYTES_MAX
}

impl Made {
    fn is_excerpt(&self) -> bool {
        matches!(self.product, Product::Excerpt(_))
    }
}

impl Product {
    fn span(&self) -> contrail_machine::Span {
        match self {
            Product::Excerpt(outline) => outline.span,
            Product::Survey(span) => *span,
        }
    }
}

impl Dataflow {
    /// `None` if it has none. `cpu` is what they have cost.
    pub(in crate::planner) fn scouts(&self, cpu: Duration, now: Tick) -> Option<Scouts> {
        let expedition @ Expedition { course, began_at, end, .. } = self.expedition.as_ref()?;
        Some(end.unwrap_or(Scouts::UnderWay(Effort {
            waited: TICK * now.since(*began_at).try_into().unwrap_or(u32::MAX),
            cpu,
            misses: expedition.misses(),
            travelled: self.instructions_scouted() as f64 / course.span.len() as f64,
        })))
    }

    /// About how many instructions the scouts are known to have yet to replay.
    pub(in crate::planner) fn instructions_to_scout(&self) -> u64 {
        let due = |it: &Expedition| instructions_due(&it.course, &it.progress, it.is_moving());
        self.expedition.as_ref().filter(|it| it.end.is_none()).map_or(0, due)
    }

    /// How far the scouts have taken the frontier.
    pub(in crate::planner) fn instructions_scouted(&self) -> u64 {
        self.expedition.as_ref().map_or(0, |Expedition { course, progress, end, .. }| {
            let is_over = *end == Some(Scouts::Done);
            course.span.len() - if is_over { 0 } else { course.ahead_of(progress.lead.cut).len() }
        })
    }

    pub(in crate::planner) fn scouts_running(&self) -> usize {
        self.expedition.as_ref().map_or(0, |expedition| expedition.running.len())
    }

    pub(in crate::planner) fn scouts_workers(&self) -> impl Iterator<Item = NodeId> {
        self.expedition.iter().flat_map(|expedition| expedition.workers.iter().copied())
    }

    pub(in crate::planner) fn is_scout(&self, task: TaskId) -> bool {
        matches!(self.tasks.get(&task), Some(Target::Scouting))
    }

    pub(in crate::planner) fn send_out_scouts(&mut self, course: Course, now: Tick) {
        self.expedition = Some(Expedition::new(course, now));
    }

    pub(in crate::planner) fn recall_scouts(&mut self, workers: &mut Workers) {
        self.withdraw_scouts(|_| true, workers);
        let Some(expedition) = self.expedition.take() else { return };
        expedition.blobs().for_each(|blob| workers.delete(blob));
    }

    /// `None` if the scouts have not moved, or have found more than a message should carry.
    pub(in crate::planner) fn scouts_waypoint(&self) -> Option<ScoutsWaypoint> {
        let Expedition { progress, position, findings, .. } = self.expedition.as_ref()?;
        let waypoint = ScoutsWaypoint {
            progress: progress.clone(),
            position: position.clone(),
            findings: findings.clone(),
        };
        let inline = waypoint.blobs().filter(|blob| blob.stored().is_none());
        let fits = inline.map(Blob::len).sum::<u64>() <= WAYPOINT_BYTES_MAX;
        (fits && !position.is_empty()).then_some(waypoint)
    }

    /// Goes on from where an earlier attempt's scouts had come, if that is further.
    pub(in crate::planner) fn skip_to(&mut self, waypoint: ScoutsWaypoint, workers: &mut Workers) {
        let Some(own) = self.expedition.as_mut().filter(|own| own.end.is_none()) else { return };
        let (ScoutsWaypoint { progress, position, findings }, course) = (waypoint, &own.course);
        if progress.follows(&own.progress, course) && progress.lead.cut != own.progress.lead.cut {
            let (failures, fresh) = (own.failures, Expedition::new(course.clone(), own.began_at));
            // An earlier waypoint may have brought the same files, which must not be deleted.
            own.findings.retain(|blob| !findings.contains(blob));
            self.recall_scouts(workers);
            self.expedition = Some(Expedition { progress, position, findings, failures, ..fresh });
        }
    }

    pub(super) fn finish_scouting(&mut self, task: TaskId, outputs: Vec<Output>) {
        let expedition = self.expedition.as_mut().expect("it has a task");
        if expedition.take_outputs(task, outputs).is_none() {
            expedition.end = Some(Scouts::Failed);
        }
    }

    /// Without its position or some of its findings, the pass begins again. Those are mostly inline, and never lost.
    pub(super) fn lose_scouts_files(
        &mut self,
        is_lost: impl Fn(Stored) -> bool,
        workers: &mut Workers,
    ) {
        let Some(expedition) = &mut self.expedition else { return };
        let is_gone = |blob: &Blob| blob.stored().is_some_and(&is_lost);
        for lost in expedition.results.extract_if(.., |made| is_gone(&made.blob)) {
            expedition.finished.retain(|order| *order != lost.order);
        }
        let needs_position = expedition.end.is_none();
        let must_restart = expedition.findings.iter().any(is_gone)
            || (needs_position && is_gone(&expedition.position));
        if must_restart && matches!(expedition.end, None | Some(Scouts::Done)) {
            let again = Expedition::new(expedition.course.clone(), expedition.began_at);
            let failures = expedition.failures;
            self.recall_scouts(workers);
            self.expedition = Some(Expedition { failures, ..again });
        } else if is_gone(&expedition.position) {
            expedition.position = Blob::EMPTY;
        }
    }

    /// Starts what the pass needs next, and on `spare_cores` what it is likely to need.
    pub(in crate::planner) fn plan_scouts(
        &mut self,
        spare_cores: u64,
        workers: &mut Workers,
        context: &mut Context,
    ) {
        self.drop_what_is_passed(workers);
        let is_waiting = |one: &&mut Expedition| one.end.is_none() && one.crossing.is_none();
        let Some(expedition) = self.expedition.as_mut().filter(is_waiting) else { return };
        let least = (workers.cores(context) / SCOUT_CORES_DIVISOR).max(SCOUTS_AT_ONCE_MIN);
        let (board, cores) = (expedition.board(), spare_cores.max(least) as usize);
        context.work += (board.outlines.len() + board.finished.len()) as u64;
        let (place, is_excerpt) =
            match next_step(&expedition.course, &expedition.progress, &board, cores) {
                Step::Cross(place) => (place, true),
                Step::Consult(place) => (place, false),
                Step::Scout(orders) => return self.start_scouts(orders, workers, context),
                end @ (Step::Done | Step::Dense) => {
                    expedition.end =
                        Some(if end == Step::Done { Scouts::Done } else { Scouts::Dense });
                    return self.withdraw_scouts(|_| true, workers);
                }
            };
        let mut alike = expedition.results.iter().filter(|made| made.is_excerpt() == is_excerpt);
        let (work, home) = expedition.crossing_from(alike.nth(place).expect("it is on the board"));
        let home = (self.stages.len(), home.map(|node| (node, true)));
        if let Some(worker) = self.choose_worker(home, true, workers, context) {
            let task = self.start(Target::Scouting, work, (worker, 0), None, workers, context);
            self.expedition.as_mut().expect("it is under way").crossing = Some(task);
        }
    }

    fn start_scouts(&mut self, orders: Vec<Order>, workers: &mut Workers, context: &mut Context) {
        for order in orders {
            let Some(worker) = self.worker_for_scout(workers, context) else { return };
            let Expedition { course, position, .. } = self.expedition.as_ref().expect("it scouts");
            let is_guess = matches!(order.start, Start::Guess(_));
            let inputs = vec![if is_guess { position.clone() } else { Blob::EMPTY }];
            let rank = 1 + course.distance_to(order.span);
            let work = Work::Scouting { step: ScoutStep::Scout(order.clone()), inputs };
            let task = self.start(Target::Scouting, work, (worker, rank), None, workers, context);
            let expedition = self.expedition.as_mut().expect("it scouts");
            expedition.running.insert(task, order);
            expedition.workers.insert(worker);
        }
    }

    /// The most preferred worker that has an idle core, since it may have the recording's chunks and a warm executor.
    /// If all are busy, it is the one with the fewest of the series' scouts.
    fn worker_for_scout(&self, workers: &Workers, context: &Context) -> Option<NodeId> {
        let mut usable = workers.usable(self.appetites[self.stages.len()], context.now);
        if let Some(&idle) = usable.iter().find(|&&worker| workers.idle_cores(worker) > 0) {
            return Some(idle);
        }
        let load = |worker: &NodeId| {
            let tasks = workers.due_at(*worker).filter(|task| task.replay.is_none()).count();
            tasks as f64 / f64::from(workers.views[worker].capacity.cores.max(1))
        };
        let turn = self.id.query.0.checked_rem(usable.len() as u128)?;
        usable.rotate_left(turn as usize);
        usable.into_iter().min_by(|one, other| load(one).total_cmp(&load(other)))
    }

    fn drop_what_is_passed(&mut self, workers: &mut Workers) {
        let Some(Expedition { course, progress, results, running, crossing: None, .. }) =
            &mut self.expedition
        else {
            return;
        };
        let is_passed = |made: &mut Made| match &made.product {
            Product::Excerpt(outline) => !outline.is_useful(course, progress),
            Product::Survey(span) => !span.overlaps(course.ahead_of(progress.lead.cut)),
        };
        results.extract_if(.., is_passed).for_each(|made| workers.delete(&made.blob));
        let useless = running.iter().filter(|(_, order)| !order.is_useful(course, progress));
        let useless = Vec::from_iter(useless.map(|(&task, _)| task));
        self.withdraw_scouts(|task| useless.contains(&task), workers);
    }

    fn withdraw_scouts(&mut self, is_unwanted: impl Fn(TaskId) -> bool, workers: &mut Workers) {
        let unwanted = self.tasks.keys().filter(|&&task| self.is_scout(task) && is_unwanted(task));
        for task in Vec::from_iter(unwanted.copied()) {
            self.withdraw(task, workers);
        }
    }
}
