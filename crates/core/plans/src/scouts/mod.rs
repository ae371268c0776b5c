//! The plan of a query that scouts.
//!
//! [`next_step`] says what is missing, so here too a loss only erases entries. No row leaves before the pass is over,
//! so summaries can take over at any moment.

mod tasks;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use contrail_scheduler::{
    AnswerParts, Blob, Demand, EpochView, Failure, Forecast, Home, Lost, NodeId, Output, Placement,
    PlacementHints, Plan, PlanContext, PlanReport, Savepoint, Stored, TICK, TaskError, TaskId,
    TaskResult, Tick,
};
use contrail_scout::{
    Board, Course, Order, Position, Progress, Reason, Start, Step, instructions_due, next_step,
};
use serde::{Deserialize, Serialize};

pub(crate) use self::tasks::PRODUCTS_MAX;
use self::tasks::Product;
pub use self::tasks::{ScoutKit, ScoutStep, Scouting};
use crate::{
    Job, Work,
    query::{Effort, Scouts},
    savepoint::SavedState,
    slot::{self, Slot},
    tuning::{
        EPOCHS_PER_TASK_MAX, INLINE_INPUTS_BYTES_MAX, SCOUT_CORES_DIVISOR, SCOUT_FAILURES_MAX,
        SCOUTS_AT_ONCE_MIN, USUAL_SCOUTS_CORES, USUAL_SCOUTS_COST,
    },
    work::OTHER_WORK,
};

#[derive(Debug)]
pub(crate) struct ScoutsPlan {
    job: Arc<Job>,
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
    /// In seconds for each instruction, of the quickest scout that a forward pass has waited for.
    best_pace: Option<f64>,
    /// `None` while the pass goes on.
    end: Option<Scouts>,
    /// The task that makes the text, once the pass is over.
    conclusion: Slot,
    /// How far the pass had come when it was last saved.
    saved_instructions: u64,
}

#[derive(Debug, Serialize, Deserialize)]
struct SavedScouts {
    progress: Progress,
    position: Blob,
    findings: Vec<Blob>,
}

/// An excerpt or a survey.
#[derive(Debug)]
struct Made {
    product: Product,
    blob: Blob,
    order: Order,
}

impl ScoutsPlan {
    pub(crate) fn new(job: Arc<Job>, course: Course, now: Tick) -> ScoutsPlan {
        ScoutsPlan {
            job,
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
            best_pace: None,
            end: None,
            conclusion: Slot::default(),
            saved_instructions: 0,
        }
    }

    fn blobs(&self) -> impl Iterator<Item = &Blob> {
        self.results.iter().map(|made| &made.blob).chain(&self.findings).chain([&self.position])
    }

    /// `None` if the outputs are not what an honest executor makes.
    fn take_outputs(&mut self, task: TaskId, outputs: Vec<Output>) -> Option<()> {
        let order = self.running.remove(&task);
        self.crossing.take_if(|crossing| *crossing == task);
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

    /// Each list is in the order of [`ScoutsPlan::results`].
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

impl ScoutsPlan {
    pub(crate) fn state(&self, context: &PlanContext) -> Scouts {
        let made = self.results.iter().filter(|made| made.is_excerpt());
        let ahead = self.course.ahead_of(self.progress.lead.cut).len();
        let rest = made.map(|it| it.product.span().len()).fold(ahead, u64::saturating_sub);
        self.end.unwrap_or(Scouts::UnderWay(Effort {
            rest_cpu: self.time_to_scout(rest).filter(|_| self.is_moving()).unwrap_or_default(),
            waited: TICK * context.now().since(self.began_at).try_into().unwrap_or(u32::MAX),
            cpu: context.forecast_cpu(),
            blocked: context.blocked_time(),
            misses: self.misses(),
            travelled: self.instructions_scouted() as f64 / self.course.span.len() as f64,
        }))
    }

    /// About how many instructions the scouts are known to have yet to replay. Going backward they skip most of the run,
    /// and are taken to go on skipping as much.
    pub(crate) fn instructions_to_scout(&self) -> u64 {
        if self.end.is_some() {
            return 0;
        }
        let due = instructions_due(&self.course, &self.progress, self.is_moving());
        let replayed: u64 = self.finished.iter().map(|order| order.span.len()).sum();
        let part = (replayed as f64 / self.instructions_scouted().max(1) as f64).min(1.0);
        if self.course.is_forward { due } else { (due as f64 * part) as u64 }
    }

    /// What scouts have covered ahead of the pass, or are covering. That counts for nothing once a guess has missed.
    pub(crate) fn instructions_guessed(&self) -> u64 {
        let made = self.results.iter().filter(|made| made.is_excerpt());
        let spans = made.map(|it| it.product.span()).chain(self.running.values().map(|it| it.span));
        if self.misses() == 0 { spans.map(|span| span.len()).sum() } else { 0 }
    }

    /// What so many instructions would cost at the pace so far. A frontier that the guest keeps reading is logged all
    /// along, which costs far more than a plain replay.
    pub(crate) fn time_to_scout(&self, instructions: u64) -> Option<Duration> {
        Duration::try_from_secs_f64(self.best_pace? * instructions as f64).ok()
    }

    /// For when another method writes the answer.
    pub(crate) fn erase_conclusion(&mut self, context: &mut PlanContext) {
        self.conclusion.task.inspect(|&task| context.withdraw(task));
        self.conclusion.clear(context);
    }

    pub(crate) fn owns(&self, task: TaskId) -> bool {
        self.running.contains_key(&task)
            || [self.crossing, self.conclusion.task].contains(&Some(task))
    }

    /// How far the scouts have taken the frontier.
    fn instructions_scouted(&self) -> u64 {
        let (course, is_over) = (&self.course, self.end == Some(Scouts::Done));
        course.span.len() - if is_over { 0 } else { course.ahead_of(self.progress.lead.cut).len() }
    }

    /// Puts the pass back at its beginning.
    fn restart(&mut self, context: &mut PlanContext) {
        self.withdraw_scouts(context);
        self.blobs().for_each(|blob| context.delete(blob));
        *self = ScoutsPlan {
            failures: self.failures,
            conclusion: std::mem::take(&mut self.conclusion),
            saved_instructions: self.saved_instructions,
            ..ScoutsPlan::new(self.job.clone(), self.course.clone(), self.began_at)
        };
    }

    fn start_scouts(&mut self, orders: Vec<Order>, context: &mut PlanContext) {
        for order in orders {
            let Some(worker) = worker_for_scout(context) else { return };
            let is_guess = matches!(order.start, Start::Guess(_));
            let inputs = vec![if is_guess { self.position.clone() } else { Blob::EMPTY }];
            let work = Work::Scouting { step: ScoutStep::Scout(order.clone()), inputs };
            let placement = Placement {
                rank: 1 + self.course.distance_to(order.span),
                ..Placement::on(worker)
            };
            self.running.insert(context.start(work.into_spec(&self.job), placement), order);
            self.workers.insert(worker);
        }
    }

    /// For a crossing or the conclusion.
    fn start_step(
        &self,
        work: Work,
        home: Option<Home>,
        context: &mut PlanContext,
    ) -> Option<TaskId> {
        let worker = context.choose_worker(PlacementHints::urgent(OTHER_WORK, home))?;
        Some(context.start(work.into_spec(&self.job), Placement::on(worker)))
    }

    fn drop_what_is_passed(&mut self, context: &mut PlanContext) {
        let ScoutsPlan { course, progress, results, running, .. } = self;
        let is_passed = |made: &mut Made| match &made.product {
            Product::Excerpt(outline) => !outline.is_useful(course, progress),
            Product::Survey(span) => !span.overlaps(course.ahead_of(progress.lead.cut)),
        };
        results.extract_if(.., is_passed).for_each(|made| context.delete(&made.blob));
        let useless = running.extract_if(.., |_, order| !order.is_useful(course, progress));
        useless.for_each(|(task, _)| context.withdraw(task));
    }

    fn withdraw_scouts(&mut self, context: &mut PlanContext) {
        let tasks = std::mem::take(&mut self.running).into_keys().chain(self.crossing.take());
        BTreeSet::from_iter(tasks).into_iter().for_each(|task| context.withdraw(task));
    }
}

impl Plan for ScoutsPlan {
    /// Starts what the pass needs next, and on spare cores what it is likely to need. That comes before the choice of
    /// a method, since it may show that the pass is over.
    fn revise(&mut self, context: &mut PlanContext) {
        if self.crossing.is_some() {
            return;
        }
        let least = (context.cores() / SCOUT_CORES_DIVISOR).max(SCOUTS_AT_ONCE_MIN);
        let cores = context.spare_cores().max(least) as usize;
        self.drop_what_is_passed(context);
        let Some(board) = self.end.is_none().then(|| self.board()) else { return };
        context.count_work(board.outlines.len() + board.finished.len());
        let (place, is_excerpt) = match next_step(&self.course, &self.progress, &board, cores) {
            Step::Cross(place) => (place, true),
            Step::Consult(place) => (place, false),
            Step::Scout(orders) => return self.start_scouts(orders, context),
            end @ (Step::Done | Step::Dense) => {
                self.end = Some(if end == Step::Done { Scouts::Done } else { Scouts::Dense });
                return self.withdraw_scouts(context);
            }
        };
        let mut alike = self.results.iter().filter(|made| made.is_excerpt() == is_excerpt);
        let (work, home) = self.crossing_from(alike.nth(place).expect("it is on the board"));
        self.crossing =
            self.start_step(work, home.map(|worker| Home { worker, needs_store: true }), context);
    }

    fn start_ready_tasks(&mut self, context: &mut PlanContext) {
        if self.end == Some(Scouts::Done) && !self.conclusion.has_begun() {
            let inputs = [Blob::EMPTY].into_iter().chain(self.findings.iter().cloned()).collect();
            let work = Work::Scouting { step: ScoutStep::Conclude, inputs };
            let home = work.home();
            self.conclusion.task = self.start_step(work, home, context);
        }
    }

    fn task_emitted(&mut self, task: TaskId, output: Output, _: &mut PlanContext) {
        if self.conclusion.task == Some(task) {
            self.conclusion.add_text(output);
        }
    }

    fn task_done(
        &mut self,
        task: TaskId,
        result: TaskResult,
        _: &mut PlanContext,
    ) -> Result<(), Failure> {
        let order = self.running.get(&task).filter(|order| order.reason == Reason::Needed);
        if let Some(order) = order.filter(|_| self.course.is_forward) {
            let pace = result.busy.as_secs_f64() / order.span.len().max(1) as f64;
            self.best_pace = Some(self.best_pace.map_or(pace, |best| best.min(pace)));
        }
        if self.conclusion.task == Some(task) {
            self.conclusion.finish();
        } else if self.take_outputs(task, result.outputs).is_none() {
            self.end = Some(Scouts::Failed);
        }
        Ok(())
    }

    fn task_lost(&mut self, task: TaskId, context: &mut PlanContext) {
        self.running.remove(&task);
        self.crossing.take_if(|crossing| *crossing == task);
        if self.conclusion.task == Some(task) {
            self.conclusion.clear(context);
        }
    }

    /// Whatever a scout cannot do, summaries do or explain. So no job fails for a scout.
    fn task_failed(&mut self, task: TaskId, error: &TaskError, context: &mut PlanContext) -> bool {
        self.task_lost(task, context);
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
        true
    }

    /// Without its position or some of its findings, the pass begins again. Those are mostly inline, and never lost.
    fn output_lost(&mut self, lost: Lost, context: &mut PlanContext) {
        for gone in self.results.extract_if(.., |made| lost.includes(&made.blob)) {
            self.finished.retain(|order| *order != gone.order);
        }
        let must_restart = self.findings.iter().any(|blob| lost.includes(blob))
            || (self.end.is_none() && lost.includes(&self.position));
        if must_restart && matches!(self.end, None | Some(Scouts::Done)) {
            self.restart(context);
        } else if lost.includes(&self.position) {
            self.position = Blob::EMPTY;
        }
        if self.conclusion.contents().any(|blob| lost.includes(blob)) {
            self.erase_conclusion(context);
        }
    }

    fn answer(&self) -> AnswerParts {
        slot::list_parts(0, [&self.conclusion])
    }

    fn deliver(&mut self, context: &mut PlanContext) {
        self.conclusion.deliver(0, context);
    }

    fn tasks(&self) -> Vec<TaskId> {
        self.running.keys().copied().chain(self.crossing).chain(self.conclusion.task).collect()
    }

    fn files(&self) -> Vec<Stored> {
        self.blobs().chain(self.conclusion.contents()).filter_map(Blob::stored).collect()
    }

    fn demand(&self) -> Demand {
        let forecast = Some(Forecast {
            usual_cpu: USUAL_SCOUTS_COST,
            plain_instructions: self.instructions_to_scout(),
        });
        Demand {
            cores: Some(self.running.len().max(USUAL_SCOUTS_CORES)),
            forecast,
            ..Demand::default()
        }
    }

    fn report(&self, _: &mut Vec<EpochView>, _: &PlanContext) -> PlanReport {
        let workers = self.workers.iter().copied().collect();
        PlanReport {
            instructions_passed: self.instructions_scouted(),
            workers,
            ..PlanReport::default()
        }
    }

    fn savepoint(&mut self, is_due: bool, _: &mut PlanContext) -> Option<Savepoint> {
        let scouted = self.instructions_scouted();
        let has_moved = std::mem::replace(&mut self.saved_instructions, scouted) != scouted;
        let ScoutsPlan { progress, position, findings, .. } = self;
        ((has_moved || is_due) && !position.is_empty()).then_some(())?;
        SavedScouts {
            progress: progress.clone(),
            position: position.clone(),
            findings: findings.clone(),
        }
        .to_savepoint()
    }

    /// Goes on from where an earlier attempt's scouts had come, if that is further.
    fn resume(&mut self, savepoint: &Savepoint, context: &mut PlanContext) -> bool {
        if let Some(SavedScouts { progress, position, findings }) = SavedScouts::of(savepoint)
            && savepoint.files.iter().all(|file| context.worker(file.node).is_some())
            && self.end.is_none()
            && progress.follows(&self.progress, &self.course)
            && progress.lead.cut != self.progress.lead.cut
        {
            // An earlier savepoint may have brought the same files, which must not be deleted.
            self.findings.retain(|blob| !findings.contains(blob));
            self.restart(context);
            (self.progress, self.position, self.findings) = (progress, position, findings);
        }
        false
    }
}

impl SavedState for SavedScouts {
    const METHOD: &str = "scouts";

    fn files(&self) -> Vec<Stored> {
        self.findings.iter().chain([&self.position]).filter_map(Blob::stored).collect()
    }
}

/// The most preferred worker that has an idle core, since it may have the recording's chunks and a warm executor.
/// If all are busy, it is the one with the fewest of the series' scouts.
fn worker_for_scout(context: &PlanContext) -> Option<NodeId> {
    let mut usable = context.usable_workers(OTHER_WORK);
    if let Some(&idle) = usable.iter().find(|&&worker| context.idle_cores(worker) > 0) {
        return Some(idle);
    }
    let turn = context.job_id().query.0.checked_rem(usable.len() as u128)?;
    usable.rotate_left(turn as usize);
    usable
        .into_iter()
        .min_by(|&one, &other| context.load_at(one).total_cmp(&context.load_at(other)))
}
