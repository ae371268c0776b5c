//! The plan of a link: a table that prepares each epoch, and one wave after another over those.
//!
//! The first wave covers the whole span, unless that has too many epochs or fits no worker's memory.

mod exchange;
mod resuming;
pub(crate) mod saved;
mod saving;
mod spares;
mod steps;
mod tasks;
mod wave;
mod weight;

use std::sync::Arc;

use contrail_graph::link::{
    FinishStep, Wave, WaveKind,
    stream::{Published, Tip},
};
use contrail_machine::{InstructionCount, Span};
use contrail_scheduler::{
    AnswerParts, Blob, Demand, EpochView, Event, Failure, Lost, NodeId, Output, Part, Plan,
    PlanContext, PlanReport, Resource, Savepoint, Stored, SummaryUse, TaskError, TaskId,
    TaskResult,
};
use serde::{Deserialize, Serialize};

pub(crate) use self::tasks::execute;
use self::{
    resuming::{Inheritance, SavedLink},
    saving::{Saving, Setback},
    spares::Spares,
    wave::WaveRun,
    weight::Weight,
};
pub use self::{saved::SAVED_FOLDER, saving::LINK_SAVES, steps::WaveStep, tasks::LinkOutcome};
use crate::{
    Job, Method, Work, encode,
    savepoint::SavedState,
    slot::Slot,
    table::{Cell, Table, Target},
    tuning::{DEAD_WEIGHT_FACTOR, EPOCHS_PER_WAVE_MAX, WAVE_SHRINK_FACTOR},
};

/// The part of a stream that its follower leaves to waves. The job's answer is a [`Published`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Backlog {
    /// All its volumes must have their indexes.
    pub tip: Tip,
    /// The objects that the job stores have names below this.
    pub folder: String,
}

const LINK_JOINS_AGAIN: &str =
    "a lost epoch has given another summary, so the wave is joined again";

#[derive(Debug)]
pub(crate) struct LinkPlan {
    /// Its one stage prepares an epoch, and its cells are *delivered* once their segments are stored. It has a final step
    /// only if there is a verdict.
    table: Table,
    course: Course,
    run: WaveRun,
    is_done: bool,
    /// Whether the client has the answer's text.
    is_delivered: bool,
    /// Why linking has been given up. All that is left is to say so.
    verdict: Option<String>,
    inheritance: Inheritance,
    spares: Spares,
    saving: Saving,
    /// Whether the task that failed last was one whose memory grows with its wave.
    has_failed_by_length: bool,
}

/// How far a link has come, and how it goes on.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Course {
    /// By all waves so far.
    published: Published,
    /// A wave takes epochs until it has this many instructions.
    wave_instructions: u64,
    /// Of the prepared epochs, and of the segments.
    prepared: Weight,
    written: Weight,
}

impl Course {
    fn new(job: &Job) -> Course {
        let tip = job.backlog().map(|backlog| backlog.tip.clone()).unwrap_or_default();
        let Method::Link { wave_instructions, .. } = job.method else {
            unreachable!("it is a link")
        };
        let (published, [prepared, written]) =
            (Published { tip, needless: Vec::new() }, Default::default());
        Course { published, wave_instructions, prepared, written }
    }

    /// Its kind is settled when it is formed.
    fn next_wave(&self, job: &Job) -> Wave {
        let tip = self.published.tip.clone();
        let start = tip.root().map_or(job.span().start, |root| root.span.end);
        Wave { tip, start, shards: job.shards(), kind: WaveKind::Open }
    }
}

impl LinkPlan {
    pub(crate) fn new(job: Arc<Job>) -> LinkPlan {
        let course = Course::new(&job);
        LinkPlan {
            run: WaveRun::new(course.next_wave(&job)),
            table: Table::new(job, 0),
            course,
            is_done: false,
            is_delivered: false,
            verdict: None,
            inheritance: Inheritance::None,
            spares: Spares::default(),
            saving: Saving::default(),
            has_failed_by_length: false,
        }
    }

    /// Lets go of the epochs that are stored, and has the table keep the cuts of the wave's.
    fn direct_table(&mut self, context: &mut PlanContext) {
        let stored = Span { end: self.run.stored_until(), ..self.table.span };
        for index in self.table.cells_in(stored) {
            let cell = &mut self.table.cells[index];
            if !std::mem::replace(&mut cell.is_delivered, true) {
                let span = cell.span;
                cell.summary = None;
                self.table.erase(Target::Stage(0, span), context);
            }
        }
        self.table.pinned = self.run.unstored_span();
    }

    /// Gives the wave its epochs, if they are all prepared.
    fn form_wave(&mut self) {
        let (job, start, whole) = (&self.table.job, self.run.wave.start, self.table.span);
        let wanted = start.0.saturating_add(self.course.wave_instructions).min(whole.end.0);
        let cells = &self.table.cells[self.table.cells_in(Span::new(start.0, wanted))];
        let cells = &cells[..cells.len().min(EPOCHS_PER_WAVE_MAX)];
        if cells.iter().all(|cell| cell.slots[0].is_done) {
            let span = Span { start, end: cells.last().map_or(start, |last| last.span.end) };
            let kind = match job.backlog() {
                None if span == whole => WaveKind::of_whole_run(job.series.policy),
                None if span.end == whole.end => WaveKind::Last,
                _ => WaveKind::Open,
            };
            self.run.form(span, kind, cells.iter().map(|it| (it.span, it.made_from)).collect());
        }
    }

    /// For each epoch of the wave, the bundle that it was formed with, if that is at hand. `None` if some epoch has
    /// been replayed into other summaries.
    fn prepared<'a>(table: &'a Table, run: &WaveRun) -> Option<Vec<Option<&'a Blob>>> {
        let cells = run.span.map_or(&[][..], |span| &table.cells[table.cells_in(span)]);
        let bundle = |(cell, &epoch): (&'a Cell, _)| {
            ((cell.span, cell.made_from) == epoch).then(|| cell.slots[0].blobs.first())
        };
        cells.iter().zip(&run.epochs).map(bundle).collect()
    }

    fn begin_next_wave(&mut self, context: &mut PlanContext) -> Result<(), Failure> {
        let Some(note) = self.run.outcome() else {
            self.is_done = true;
            return Ok(());
        };
        let published = match note {
            Blob::Inline(note) => postcard::from_bytes::<Published>(note).ok(),
            _ => None,
        };
        let end = self.run.span.map(|span| span.end);
        let Some(Published { tip, needless }) =
            published.filter(|it| Some(it.tip.span().end) == end)
        else {
            return Err(Failure::Crashed("a wave has made a malformed tip".into()));
        };
        // The graph of a finished run is swept when it is published.
        let is_listed = self.table.job.backlog().is_some();
        self.course.published.needless.extend(needless.into_iter().filter(|_| is_listed));
        self.course.published.tip = tip;
        self.run.abandon(context);
        self.run = WaveRun::new(self.course.next_wave(&self.table.job));
        self.is_done = self.run.wave.start == self.table.span.end;
        Ok(())
    }

    /// Returns false if the wave can be no shorter.
    fn shrink(&mut self, context: &mut PlanContext) -> bool {
        let Some(span) = self.run.span.filter(|_| self.run.epochs.len() > 1) else { return false };
        context.log(Event::PlanDecided { what: "the link goes on in shorter waves".into() });
        context.start_over();
        self.course.wave_instructions = span.len().div_ceil(WAVE_SHRINK_FACTOR);
        self.run.dissolve(context);
        true
    }

    /// Gives up linking as soon as it shows that the graph will not fit. The prepared epochs show that, unless a closed
    /// wave may yet drop most of them and there `is_room` to find out.
    fn weigh_graph(&mut self, is_room: bool, context: &mut PlanContext) -> Result<(), Failure> {
        let (table, Course { prepared, written, wave_instructions, .. }) =
            (&self.table, &self.course);
        let (run, bytes_max) = (table.span.len(), table.job.graph_bytes_max().unwrap_or(u64::MAX));
        let may_drop = is_room
            && table.job.is_link()
            && (self.run.wave.start, *wave_instructions) == (table.span.start, run)
            && WaveKind::of_whole_run(table.job.series.policy) == WaveKind::Closed;
        let prepared_max = bytes_max.saturating_mul(if may_drop { DEAD_WEIGHT_FACTOR } else { 1 });
        let excess = written.excess(run, bytes_max).or(prepared.excess(run, prepared_max));
        let Some(forecast) = excess.filter(|_| self.verdict.is_none()) else { return Ok(()) };
        let [forecast, budget] = [forecast, bytes_max].map(|bytes| bytes >> 20);
        let reason = format!("linking would take about {forecast} MiB, and may take {budget} MiB");
        if table.job.backlog().is_some() {
            return Err(Failure::OverBudget(reason));
        }
        // All the work of linking is replaced by one task that stores the reason.
        self.withdraw_all(context);
        self.run.abandon(context);
        context.log(Event::PlanDecided { what: format!("the link is given up: {reason}") });
        context.start_over();
        context.set_summary_use(SummaryUse::None);
        self.table.cells.clear();
        (self.table.finals, self.verdict) = (vec![Slot::default()], Some(reason));
        Ok(())
    }
}

impl Plan for LinkPlan {
    fn start_ready_tasks(&mut self, context: &mut PlanContext) {
        if let Some(reason) = &self.verdict {
            let give_up = |_: &Table, _, _: &[Blob]| Some(Work::GiveUp { reason: reason.clone() });
            return self.table.start_finals(give_up, context);
        }
        self.direct_table(context);
        let needs = self.table.refresh(context);
        if self.is_done {
            return;
        }
        self.judge_absences(context);
        // Two replays need not cut the run alike, nor number their vertices alike.
        if LinkPlan::prepared(&self.table, &self.run).is_none() && self.run.needs_epochs() {
            context.log(Event::PlanDecided { what: LINK_JOINS_AGAIN.into() });
            self.saving.add(Setback::Wave, context);
            self.run.dissolve(context);
        }
        if self.run.span.is_none() {
            self.form_wave();
            self.table.pinned = self.run.unstored_span();
        }
        self.spares.start_tasks(&self.table, context);
        self.start_copies(context);
        let prepared = LinkPlan::prepared(&self.table, &self.run).unwrap_or_default();
        let is_leaving = |file| self.saving.is_leaving(file);
        self.run.start_ready_tasks(&self.table.job, &prepared, is_leaving, context);
        self.table.start_stages(&needs, true, context);
    }

    /// No task of a link writes text.
    fn task_emitted(&mut self, _: TaskId, _: Output, _: &mut PlanContext) {}

    fn task_done(
        &mut self,
        task: TaskId,
        mut result: TaskResult,
        context: &mut PlanContext,
    ) -> Result<(), Failure> {
        if self.spares.finish(task, &result.outputs) || self.saving.finish(task, &result.outputs) {
            self.turn_to_copies(None);
            return Ok(());
        }
        let Some(step) = self.run.finish(task, &mut result, context)? else {
            let prepared = self.table.finish(task, result, context)?;
            self.is_done |= self.verdict.is_some();
            let Some((_, span)) = prepared else { return Ok(()) };
            let bundle = self.table.output(&self.table.cells[self.table.cells_in(span).start], 0);
            self.course.prepared.add(bundle.map_or(0, |bundle| bundle.len()), span.len());
            return self.weigh_graph(true, context);
        };
        match step {
            WaveStep::Finish(FinishStep::Publish) => self.begin_next_wave(context),
            WaveStep::Write(span) => {
                self.course.written.add(self.run.segment_bytes(span).unwrap_or(0), span.len());
                self.weigh_graph(true, context)
            }
            _ => Ok(()),
        }
    }

    fn task_lost(&mut self, task: TaskId, context: &mut PlanContext) {
        if !self.spares.forget_task(task)
            && !self.saving.forget_task(task)
            && self.run.forget_task(task).is_none()
        {
            self.table.forget_task(task, context);
        }
    }

    fn output_lost(&mut self, lost: Lost, context: &mut PlanContext) {
        self.turn_to_copies(Some(lost));
        self.spares.make_good(lost, &mut self.table);
        self.table.lose_files(lost, context);
        self.run.lose_files(lost, context);
    }

    /// Only a backlog's has any text. That is one inline part, so no client can get parts of two attempts.
    fn answer(&self) -> AnswerParts {
        let has_text = self.is_done && self.table.job.backlog().is_some();
        let text = if has_text { encode(&self.course.published) } else { Vec::new() };
        let (length, text) = (text.len() as u64, Blob::Inline(text.into()));
        let parts = Vec::from_iter((has_text && !self.is_delivered).then_some(Part {
            offset: 0,
            length,
            text,
        }));
        AnswerParts { parts, bytes: self.is_done.then_some(length) }
    }

    fn deliver(&mut self, context: &mut PlanContext) {
        self.is_delivered = context.bytes_taken() > 0;
    }

    fn tasks(&self) -> Vec<TaskId> {
        self.table
            .tasks
            .keys()
            .copied()
            .chain(self.spares.tasks())
            .chain(self.saving.tasks())
            .chain(self.run.tasks())
            .collect()
    }

    fn files(&self) -> Vec<Stored> {
        self.table.files().chain(self.spares.files()).chain(self.run.files()).collect()
    }

    fn demand(&self) -> Demand {
        Demand { epochs: self.table.cells.len(), ..Demand::default() }
    }

    /// An epoch counts as crossed once its segment is written.
    fn report(&self, epochs: &mut Vec<EpochView>, _: &PlanContext) -> PlanReport {
        let stored_until = self.run.stored_until();
        for epoch in epochs {
            let own = self.run.epochs.partition_point(|(span, _)| span.end < epoch.span.end);
            let is_written = epoch.span.end <= stored_until
                || own < self.run.epochs.len() && self.run.is_written(own);
            (epoch.backward, epoch.forward) = (true, is_written);
        }
        PlanReport { has_forward_pass: true, ..PlanReport::default() }
    }

    fn savepoint(&mut self, is_due: bool, _: &mut PlanContext) -> Option<Savepoint> {
        (is_due && self.verdict.is_none()).then(|| self.to_savepoint())?
    }

    /// A new link may be meant to replace the last one's damaged graph, so it inherits nothing.
    fn resume(&mut self, savepoint: &Savepoint, context: &mut PlanContext) -> bool {
        context.was_admitted_earlier()
            && SavedLink::of(savepoint).is_some_and(|saved| self.inherit(saved, context))
    }

    fn task_failed(&mut self, task: TaskId, error: &TaskError, context: &mut PlanContext) -> bool {
        // A holder that has died is soon given up, and the link does without a spare that has failed otherwise.
        if *error != TaskError::Preempted && self.spares.finish(task, &[]) {
            return false;
        }
        if matches!(error, TaskError::Failed(Failure::StoreFull(_))) {
            self.saving.note_full_store();
        }
        let has_missed_object = matches!(error, TaskError::Failed(Failure::Graph(_)))
            && self.saving.tasks().all(|copy| copy != task);
        if let TaskError::Unreachable(file) = error
            && let Some(reader) = self.run.worker_of(task)
            && self.files().contains(file)
        {
            self.saving.note_unreached([file.node, reader], context);
        }
        let step = self.run.forget_task(task);
        if step.is_none() {
            self.task_lost(task, context);
        }
        self.has_failed_by_length = step.is_some_and(WaveStep::grows_with_wave);
        has_missed_object && self.renounce_inheritance(context)
    }

    fn over_budget(
        &mut self,
        lacking: Resource,
        _: Option<Span>,
        context: &mut PlanContext,
    ) -> bool {
        if lacking == Resource::Disk && self.spares.give_up(context) {
            context.start_over();
            return true;
        }
        let is_too_long =
            std::mem::take(&mut self.has_failed_by_length) && lacking == Resource::Memory;
        let has_verdict = self.verdict.is_none()
            && self.weigh_graph(false, context).is_ok()
            && self.verdict.is_some();
        has_verdict || is_too_long && self.shrink(context)
    }

    fn worker_lost(&mut self, worker: NodeId, context: &mut PlanContext) -> bool {
        let had_work =
            self.table.has_work_at(worker, context) || self.run.files().any(|it| it.node == worker);
        if had_work {
            self.saving.note_lost(worker, context);
        }
        had_work
    }

    fn cuts_within(&self, span: Span) -> Vec<InstructionCount> {
        let ends = [self.table.span.start, self.table.span.end].into_iter();
        let ends = ends.filter(|&end| span.start < end && end < span.end);
        self.table.cuts_within(span).into_iter().chain(ends).collect()
    }

    /// If each is replayed whole it is likely to give the same bytes, and then the wave loses nothing else.
    fn epochs_to_repeat(&self, span: Span) -> Vec<Span> {
        let cells = self.table.cells[self.table.cells_in(span)].iter();
        let is_pinned = |cell: &&Cell| self.table.pinned.is_some_and(|it| it.includes(cell.span));
        cells.filter(is_pinned).filter(|cell| cell.summary.is_none()).map(|it| it.span).collect()
    }

    fn check_invariants(&self) {
        self.table.check_invariants();
        self.run.check_invariants();
    }
}
