//! What a planner makes of a worker's report, and of a worker's loss.

use contrail_machine::Span;

use super::{
    JobPhase, Move, Planner,
    quarantine::Subject,
    tiling::{Tile, TileState},
    verdicts::{Appetite, Attempt, Memory},
    workers::{Assignment, Replay, State, View},
};
use crate::{
    Blob, Event, Failure, JobId, Lost, NodeId, Output, Phase, Stored, TaskError, TaskId,
    TaskResult,
    context::Context,
    message::{ReplayReport, Report, TaskReport},
    tuning::{FAILURE_BACKOFF, RESTORES_REMEMBERED},
};

impl Planner {
    pub(crate) fn receive(
        &mut self,
        from: NodeId,
        sequence: u64,
        report: Report,
        context: &mut Context,
    ) {
        let has_summaries = self.has_summaries();
        let Some(view) = self.workers.views.get_mut(&from) else { return };
        if sequence <= view.last_report || report.heeded < self.first_serial {
            return;
        }
        (view.heard_at, view.last_report) = (context.now, sequence);
        if context.now < view.excluded_until {
            return;
        }
        let Report {
            heeded,
            jobs,
            superseded,
            tasks,
            inventory,
            savepoints,
            capacity,
            casualties,
            ..
        } = report;
        if view.state != State::Live && inventory.is_none() && has_summaries {
            // It answers orders from before it was lost, and leaves out what was forgotten then.
            return;
        }
        context.note_access(from, capacity.store);
        self.workers.is_alone &= capacity.is_sound();
        self.must_place |= view.set_capacity(capacity, context.now);
        view.jobs = jobs.into_iter().collect();
        view.rejected.retain(|id| tasks.iter().any(|task| task.id == *id));
        let is_deleting = |id: &_| view.deletions.contains_key(id);
        let inventory = inventory.map(|(version, files)| {
            let files =
                files.into_iter().filter(|(_, file)| file.node == from && !is_deleting(&file.id));
            (version, files.map(|(span, file)| (file.id, (span, file))).collect())
        });

        view.deletions.retain(|_, sent| sent.is_none_or(|sent| heeded < sent));
        let was = std::mem::replace(&mut view.state, State::Live);
        if was != State::Live {
            view.must_send = true;
            self.workers.quarantine.note_return(from);
            if was == State::New {
                self.workers.inherit(casualties, context);
            }
            self.jobs.values_mut().for_each(|job| job.must_plan = true);
            self.note(Span::new(0, u64::MAX), Event::WorkerJoined { worker: from });
        }

        self.update_tasks(from, heeded, &tasks, context);
        if self.workers.views[&from].state != State::Live {
            return;
        }
        if let Some(inventory) = inventory {
            let view = self.workers.view(from);
            (view.inventory_version, view.inventory) = inventory;
            let is_listed =
                |file: Stored| self.workers.views[&from].inventory.contains_key(&file.id);
            let has_lost_any = !self.tiling.retain_summaries(from, is_listed).is_empty();
            let serial = if was == State::New { 0 } else { context.next_serial() };
            self.adopt_summaries((!has_lost_any).then_some(from), serial);
        }
        let replays = tasks.iter().filter_map(|task| task.replay);
        let first_attempts = replays.filter(|replay| !self.was_stolen(replay.unsealed()));
        let paces: Vec<f64> = first_attempts.filter_map(|replay| replay.pace).collect();
        let is_foreign = |task: &TaskReport| {
            task.outcome.is_none()
                && !capacity.is_sick
                && !context.is_unissued(task.id)
                && !self.workers.assignments.contains_key(&task.id)
        };
        let foreign = tasks.into_iter().filter(is_foreign).collect();
        self.workers.view(from).foreign = foreign;
        self.adopt_replays(from, context);
        savepoints.iter().for_each(|(id, kept)| self.take_savepoint(*id, kept, context));
        for id in superseded {
            if self.jobs.get(&id).is_some_and(|job| job.phase == JobPhase::Running) {
                self.fail_job(id, Failure::Superseded, context);
            }
        }
        self.workers.view(from).note_paces(paces);
    }

    /// `tasks` is what the worker has, now that it has heeded the orders with that sequence number.
    fn update_tasks(
        &mut self,
        from: NodeId,
        heeded: u64,
        tasks: &[TaskReport],
        context: &mut Context,
    ) {
        let capacity = self.workers.views[&from].capacity;
        for id in self.workers.views[&from].tasks.clone() {
            let Some(assignment) = self.workers.assignments.get(&id) else { continue };
            let is_stranded =
                assignment.profile.needs_store && !assignment.stays_despite(capacity.store) && {
                    let appetite =
                        self.jobs[&assignment.job].retries.appetite(assignment.profile.kind);
                    self.workers.offers_better_access(capacity.store, appetite, context.now)
                };
            let report = tasks.binary_search_by_key(&id, |task| task.id).ok().map(|at| &tasks[at]);
            let has_ended = report.is_some_and(|task| task.outcome.is_some());
            match report {
                _ if is_stranded => self.lose_task(id, context),
                _ if !has_ended && self.workers.should_leave(assignment) => {
                    self.lose_task(id, context)
                }
                Some(task) => self.update_task(task.clone(), context),
                None if assignment.first_sent.is_some_and(|sent| sent <= heeded) => {
                    self.lose_task(id, context)
                }
                None => {}
            }
        }
    }

    /// Counts on nothing that the worker has or does.
    pub(super) fn lose_worker(&mut self, worker: NodeId, reason: &str, context: &mut Context) {
        let Some(view) = self.workers.views.get_mut(&worker) else { return };
        if view.state == State::Live {
            let reason = reason.to_owned();
            self.note(Span::new(0, u64::MAX), Event::WorkerLost { worker, reason });
            for id in self.job_ids() {
                if self.with_plan(id, context, |plan, it| plan.worker_lost(worker, it)) {
                    self.job(id).losses.add(context.now);
                }
            }
        }
        self.workers.views[&worker]
            .tasks
            .clone()
            .into_iter()
            .for_each(|id| self.lose_task(id, context));
        for span in self.tiling.retain_summaries(worker, |_| false) {
            self.note_move(span, Move::Retry);
        }
        self.lose_outputs(Lost::Worker(worker), context);
        let view = self.workers.view(worker);
        (view.state, view.inventory_version, view.must_send) = (State::Lost, 0, true);
        view.inventory.clear();

        view.foreign.clear();
        view.jobs.clear();
        self.adopt_summaries(None, 0);
    }

    /// Acts on what a task at `worker` says of a file.
    ///
    /// A failed read of the store costs only its task. A store that is overloaded fails reads everywhere, and to replay what
    /// those workers hold would keep it so. A worker that is cut off from the store says that itself.
    fn blame(&mut self, error: &TaskError, worker: NodeId, context: &mut Context) {
        match *error {
            TaskError::Missing(file) => self.lose_file(file, context),
            TaskError::Unreachable(file) => self.blame_transfer([worker, file.node], context),
            _ => {}
        }
    }

    pub(super) fn lose_file(&mut self, file: Stored, context: &mut Context) {
        self.tiling.retain_summaries(file.node, |other| other != file);
        self.workers.delete(&Blob::Stored(file));
        self.lose_outputs(Lost::File(file), context);
    }

    /// Returns the span that the replay had yet to seal.
    pub(super) fn withdraw_replay(&mut self, id: TaskId) -> Span {
        let span = self.workers.withdraw(id).replay.expect("it is a replay").span;
        self.tiling.remove(span);
        self.must_place = true;
        span
    }

    fn lose_task(&mut self, id: TaskId, context: &mut Context) {
        let Some(assignment) = self.workers.assignments.get(&id) else { return };
        if assignment.replay.is_some() {
            let had_begun = assignment.unconfirmed.is_none();
            let span = self.withdraw_replay(id);
            if had_begun || self.workers.live().count() > 1 {
                self.note_move(span, Move::Retry);
            }
        } else {
            let job = assignment.job;
            self.with_plan(job, context, |plan, it| plan.withdraw(id, it));
            self.job(job).must_plan = true;
        }
    }

    fn lose_outputs(&mut self, lost: Lost, context: &mut Context) {
        for id in self.job_ids() {
            self.with_plan(id, context, |plan, it| plan.output_lost(lost, it));
            let job = self.job(id);
            (job.must_plan, job.must_report) = (true, true);
        }
    }

    fn update_task(&mut self, report: TaskReport, context: &mut Context) {
        let TaskReport { id, outcome, outputs: (first, outputs), memory_bytes, ran, cpu, .. } =
            report;
        let assignment = self.workers.assignments.get_mut(&id).expect("it is assigned");
        let (worker, job_id, is_replay) =
            (assignment.worker, assignment.job, assignment.replay.is_some());
        let spent = cpu.saturating_sub(std::mem::replace(&mut assignment.cpu, cpu));
        let blocked = report.reads.blocked.saturating_sub(assignment.reads.blocked);
        (assignment.ran, assignment.reads) = (ran, report.reads);
        let job = self.jobs.get_mut(&job_id).expect("its job exists");
        let (account, starts_early) =
            (assignment.profile.account as usize, assignment.profile.starts_early);
        job.cpu[account] = job.cpu[account].saturating_add(spent);
        job.blocked = job.blocked.saturating_add(blocked);
        (assignment.unconfirmed, assignment.memory_bytes) = (None, memory_bytes);
        assignment.supplied.take_if(|_| memory_bytes > 0 && !starts_early);
        assignment.is_routine = report.is_routine && assignment.hands_to.is_some();

        let new = outputs.into_iter().skip(assignment.outputs_seen.saturating_sub(first));
        let new =
            new.filter(|output| !is_replay && output.stored().is_none_or(|one| one.node == worker));
        let (emitted, results): (Vec<_>, _) =
            new.partition(|output| starts_early || matches!(output, Output::Text { .. }));
        assignment.outputs_seen += emitted.len();
        assignment
            .supplied
            .take_if(|_| emitted.iter().any(|it| matches!(it, Output::Carried { .. })));
        job.must_report |= !emitted.is_empty();
        job.must_plan |= !emitted.is_empty() && starts_early;
        for output in emitted {
            self.with_plan(job_id, context, |plan, it| plan.task_emitted(id, output, it));
        }
        if let Some(replay) = report.replay.filter(|_| is_replay) {
            self.update_replay(id, replay);
        }
        let Some(outcome) = outcome else { return };

        let problem = outcome.as_ref().err().map(|error| format!("{error:?}"));
        let sealed = self.workers.assignments[&id].sealed();
        let ended = Event::Ended { task: id, ran, cpu, reads: report.reads, sealed, problem };
        self.workers.events.push((job_id, ended));
        self.end_task(id, outcome, results, context);
    }

    fn end_task(
        &mut self,
        id: TaskId,
        outcome: Result<(), TaskError>,
        results: Vec<Output>,
        context: &mut Context,
    ) {
        let assignment = self.workers.remove(id);
        let (worker, job_id) = (assignment.worker, assignment.job);
        if outcome.is_ok() {
            self.workers.quarantine.note_done(worker, assignment.subject());
        }
        if let Some(Replay { recording, span, .. }) = assignment.replay {
            self.tiling.remove(span);
            self.must_place = true;
            if let Err(error) = &outcome {
                self.fail_replay(
                    (recording, span, worker),
                    error,
                    Memory::of(&assignment, &self.workers),
                    context,
                );
            }
        } else {
            let is_news =
                |output: &Output| matches!(output, Output::Result(blob) if !blob.is_empty());
            let Assignment { is_routine, cpu, ran, .. } = assignment;
            self.job(job_id).must_plan |= !is_routine || results.iter().any(is_news);
            if let Err(error) = &outcome {
                self.fail_task(id, &assignment, error, &results, context);
            } else {
                let result = TaskResult { outputs: results, busy: cpu.min(ran), is_routine };
                if let Err(failure) =
                    self.with_plan(job_id, context, |plan, it| plan.task_done(id, result, it))
                {
                    self.fail_job(job_id, failure, context);
                }
            }
        }
        if let Err(error) = outcome {
            self.workers.is_alone = false;
            if matches!(error, TaskError::Failed(_)) {
                let (view, until) = (self.workers.view(worker), context.now.after(FAILURE_BACKOFF));
                (view.avoided_until, view.distrusted_until) = (until, until);
            }
            self.blame(&error, worker, context);
        }
    }

    fn fail_task(
        &mut self,
        id: TaskId,
        task: &Assignment,
        error: &TaskError,
        outputs: &[Output],
        context: &mut Context,
    ) {
        if let TaskError::Missing(file) = *error
            && !self.is_kept(file, task.job)
        {
            // The planner itself has given the file up while the task waited, so no disk is to blame.
            return self.with_plan(task.job, context, |plan, it| plan.task_lost(id, it));
        }
        outputs
            .iter()
            .filter_map(Output::stored)
            .for_each(|file| self.workers.delete(&Blob::Stored(file)));
        if self.with_plan(task.job, context, |plan, it| plan.task_failed(id, error, it)) {
            return;
        }
        let job = self.jobs.get_mut(&task.job).expect("its job exists");
        job.note_files();
        if let Err(failure) = job.retries.note_failure(task, error, &self.workers) {
            self.fail_or_hold_job(task.job, (failure, error), task.span, context);
        }
    }

    fn is_kept(&self, file: Stored, job: JobId) -> bool {
        self.tiling.tiles().any(|tile| tile.summary() == Some(file))
            || self.jobs[&job].plan().files().contains(&file)
    }

    /// A replay's tile shrinks from its start as it seals, and from its end when it is split.
    fn update_replay(&mut self, id: TaskId, report: ReplayReport) {
        let assignment = self.workers.assignments.get_mut(&id).expect("it is assigned");
        let replay = assignment.replay.as_mut().expect("it is a replay");
        let before = replay.report.replace(report);
        let has_restored = |report: ReplayReport| {
            matches!(report.position.phase, Phase::Replaying | Phase::Sealing)
        };
        if has_restored(report) && !before.is_some_and(has_restored) {
            self.restores.truncate(RESTORES_REMEMBERED);
            self.restores.insert(0, report.ticks_restoring);
        }
        let [ticks, instructions] =
            before.map_or([0; 2], |one| [one.ticks_logging, one.instructions_logged]);
        self.logged[0] += report.ticks_logging.saturating_sub(ticks);
        self.logged[1] += report.instructions_logged.saturating_sub(instructions);

        let (old, new) = (replay.span, report.unsealed());
        let span = Span { start: new.start.max(old.start), end: new.end.min(old.end) };
        if span == old {
            return;
        }
        replay.span = span;
        if old.start < span.start {
            let sealed = Subject::replay(Span { start: old.start, end: span.start });
            self.workers.quarantine.note_done(assignment.worker, sealed);
        }
        let split = replay.split.take_if(|_| span.end < old.end);
        self.tiling.remove(old);
        self.tiling.insert(span, TileState::Replaying(id));
        self.must_place = true;
        for epoch in split.map(|split| split.epochs).unwrap_or_default() {
            let epoch = Span { start: epoch.start.max(span.end), end: epoch.end.min(old.end) };
            self.tiling.insert(epoch, TileState::Planned);
            self.note_move(epoch, Move::Theft);
        }
    }

    fn fail_replay(
        &mut self,
        (recording, span, worker): ([u8; 32], Span, NodeId),
        error: &TaskError,
        memory: Memory,
        context: &mut Context,
    ) {
        let failure = match error {
            TaskError::OutOfMemory if self.replay_appetite.learn(memory, &self.workers) => {
                self.replay_appetite = Appetite::default();
                Failure::OverBudget(format!("its replay needs over {} MiB", memory.had_bytes >> 20))
            }
            TaskError::Failed(failure) => failure.clone(),
            _ => return,
        };
        self.note_move(span, Move::Retry);
        self.failed_replays.push((span, Attempt::new(worker, &failure)));
        let attempts = self.failed_attempts(span);
        let room = |_, view: &View| view.summary_room_left();
        let is_final =
            matches!(error, TaskError::OutOfMemory | TaskError::Failed(Failure::Recording(_)));
        if is_final || self.workers.are_convinced(&attempts, self.replay_appetite, room) {
            self.failed_replays.retain(|(earlier, _)| !earlier.overlaps(span));
            for id in self.jobs_in_order() {
                // Another length of the run may be sound, and is replayed by itself to find out.
                let job = &self.jobs[&id];
                if job.job.layout.recording == recording
                    && job.wants.iter().any(|(wanted, _)| wanted.overlaps(span))
                {
                    self.fail_or_hold_job(id, (failure.clone(), error), None, context);
                }
            }
        }
    }

    pub(super) fn failed_attempts(&self, span: Span) -> Vec<Attempt> {
        let failed = self.failed_replays.iter().filter(|(failed, _)| failed.overlaps(span));
        failed.map(|&(_, attempt)| attempt).collect()
    }

    /// Adds the summaries of one worker, or of all, to the tiling where they fit.
    fn adopt_summaries(&mut self, worker: Option<NodeId>, serial: u64) {
        let views = self.workers.live().filter(|(id, _)| worker.is_none_or(|worker| worker == *id));
        let files = views.flat_map(|(_, view)| view.inventory.values().copied());
        let unused = files.filter(|&(span, _)| self.tiling.summary(span).is_none());
        for (span, file) in unused.collect::<Vec<_>>() {
            if self.clear_way(span, span.len()) {
                self.tiling.insert(span, TileState::Sealed(file, serial));
                self.restarted.retain(|restarted| !span.overlaps(*restarted));
                self.failed_replays.retain(|(failed, _)| !span.includes(*failed));
                self.sealed = [
                    self.sealed[0].saturating_add(file.bytes),
                    self.sealed[1].saturating_add(span.len()),
                ];
            }
        }
    }

    /// Takes over the replays that others have ordered, or that a worker went on with while lost.
    pub(super) fn adopt_replays(&mut self, worker: NodeId, context: &Context) {
        for task in self.workers.views[&worker].foreign.clone() {
            let Some(report) = task.replay else { continue };
            let is_known = self.workers.assignments.contains_key(&task.id)
                || self.workers.views[&worker].rejected.contains(&task.id);
            let span = report.unsealed();
            let Some(job) = self.first_job_overlapping(span).filter(|_| !is_known) else {
                continue;
            };
            if self.clear_way(span, report.logged()) {
                let mut assignment = Assignment::new(worker, (job, 0), context.now);
                // It counts as lost only once orders that name it have been heeded. Reports from before then
                // could otherwise have it adopted and lost in turn, for ever.
                (assignment.cpu, assignment.span) = (task.cpu, Some(span));
                let recording = self.jobs[&job].job.layout.recording;
                assignment.replay =
                    Some(Replay { recording, span, report: Some(report), split: None });
                self.workers.insert(task.id, assignment);
                self.tiling.insert(span, TileState::Replaying(task.id));
                let (name, span) = ("replay".to_owned(), Some(span));
                self.workers
                    .events
                    .push((job, Event::Assigned { task: task.id, name, span, worker }));
                self.must_place = true;
            }
        }
    }

    /// Whether a tile for `span`, of which `logged` instructions are done, is better than what is
    /// there. If so, the replays in its way are withdrawn.
    fn clear_way(&mut self, span: Span, logged: u64) -> bool {
        let tiles: Vec<Tile> = self.tiling.overlapping(span).collect();
        let is_possible = !span.is_empty()
            && tiles.iter().all(|tile| tile.summary().is_none())
            && self.cuts_within(span).next().is_none();
        let rivals = tiles.iter().filter_map(|tile| match tile.state {
            TileState::Replaying(task) => Some(task),
            _ => None,
        });
        let rivals: Vec<TaskId> = rivals.collect();
        let progress =
            |task| self.workers.assignments[task].replay.as_ref().map_or(0, Replay::logged);
        if !is_possible || (!rivals.is_empty() && logged <= rivals.iter().map(progress).sum()) {
            return false;
        }
        rivals.into_iter().for_each(|task| _ = self.withdraw_replay(task));
        true
    }
}
