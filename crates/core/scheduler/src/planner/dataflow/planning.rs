//! Works out what is needed, and starts what is ready.

use std::collections::BTreeSet;

use contrail_machine::Span;

use super::{Cell, Dataflow, Slot, Target, sweeps::Role};
use crate::{
    Blob, Class, EpochInput, Method, NodeId, Stage, StoreAccess, Task, TaskId, Work,
    context::Context,
    planner::{quarantine::Subject, tiling::Tiling, verdicts::Appetite, workers::Workers},
    stage::{Direction, Tasks},
    tuning::{
        EPOCHS_PER_TASK_MAX, NARROW_LAUNCHES_MAX, QUESTION_INSTRUCTIONS_PER_BYTE, RESERVATION_MIN,
        TASKS_PER_CORE,
    },
};

/// For one cell, a bit for each stage that must run there or is running.
pub(super) type Needs = u16;

impl Dataflow {
    /// Brings the cells and [`Dataflow::wants`] up to date with the summaries that exist.
    fn refresh(&mut self, tiling: &Tiling, workers: &mut Workers) -> Vec<Needs> {
        for cell in &mut self.cells {
            cell.summary.take_if(|file| tiling.summary(cell.span) != Some(*file));
        }
        self.join_blank_cells();
        let mut needs = self.needs();
        while self.bind_summaries(&needs, tiling, workers) {
            needs = self.needs();
        }
        let wanted =
            self.cells.iter().zip(&needs).filter_map(|(cell, &needs)| {
                Some((cell.span, self.first_reader(needs)?.direction()))
            });
        let clip = |(span, direction): (Span, Direction)| {
            (
                Span { start: span.start.max(self.span.start), end: span.end.min(self.span.end) },
                direction,
            )
        };
        let mut wants: Vec<_> = wanted.map(clip).collect();
        wants.dedup_by(|(next, direction), (kept, kept_direction)| {
            let is_joined = direction == kept_direction && kept.end == next.start;
            if is_joined {
                kept.end = next.end;
            }
            is_joined
        });
        // The last pass sets the order. What an earlier one must do again is due only when that arrives.
        let last = self.stages.iter().rfind(|stage| stage.reads_summary());
        if last.is_some_and(|stage| stage.direction() == Direction::Backward) {
            wants.reverse();
        }
        self.wants = wants;
        needs
    }

    pub(in crate::planner) fn plan(
        &mut self,
        tiling: &Tiling,
        workers: &mut Workers,
        context: &mut Context,
    ) {
        let needs = self.refresh(tiling, workers);
        context.work += self.cells.len() as u64;
        self.skip_empty_sections();
        self.start_copies(workers, context);
        self.shorten_ranges(workers, context);
        let unread_max = context.limits.unread_text_bytes.saturating_mul(workers.cores(context));
        let may_write_ahead = self.unread_bytes() < unread_max;
        let mut busy = BTreeSet::new();
        for (stage, kind) in self.stages.iter().enumerate() {
            match kind.shape().tasks {
                Tasks::Sharded => self.start_batches(stage, &needs, tiling, workers, context),
                Tasks::Chain => self.start_visits(stage, &needs, workers, context),
                Tasks::Single | Tasks::Grouped | Tasks::Urgent => {
                    let may_start = may_write_ahead || *kind != Stage::Rows;
                    for step in 0..self.cells.len() {
                        let index = kind.direction().index(step, self.cells.len());
                        if self.is_ready(index, stage, &needs)
                            && (may_start || self.is_next_section(index))
                            && !self.is_left_to_visit(stage, step)
                        {
                            self.start_stage((stage, step), &needs, &mut busy, workers, context);
                        }
                    }
                }
            }
        }
        self.start_finals(may_write_ahead, workers, context);
    }

    /// Forgets the cuts on which nothing rests any more, so that later replays need not keep them.
    pub(super) fn join_blank_cells(&mut self) {
        let batches = &self.batches;
        let is_blank = |cell: &Cell| {
            cell.summary.is_none()
                && !batches.iter().flatten().any(|batch| batch.span.overlaps(cell.span))
                && cell.slots.iter().all(|slot| !slot.is_done && slot.task.is_none())
        };
        let carried = &self.carried;
        self.cells.dedup_by(|next, kept| {
            let is_joined = is_blank(kept)
                && is_blank(next)
                && kept.is_delivered == next.is_delivered
                && !carried.iter().any(|blobs| blobs.contains_key(&next.span.start));
            if is_joined {
                (kept.span.end, kept.made_from) = (next.span.end, None);
            }
            is_joined
        });
    }

    fn needs(&self) -> Vec<Needs> {
        let mut needs = vec![0; self.cells.len()];
        let is_gathered = self.finals.last().is_some_and(Slot::has_begun) || self.verdict.is_some();
        let Some(last) = self.stages.len().checked_sub(1).filter(|_| !is_gathered) else {
            return needs;
        };
        let done = self.stages_where(Dataflow::is_done);
        let running = self.stages_where(|_, cell, stage| cell.slots[stage].task.is_some());
        for ((cell, needs), done) in self.cells.iter().zip(&mut needs).zip(&done) {
            *needs = (Needs::from(!cell.is_delivered) << last) & !done;
        }
        for (stage, &kind) in self.stages.iter().enumerate().rev() {
            if kind.is_sharded() {
                self.need_batches(stage, &done, &mut needs);
                continue;
            }
            let (direction, count) = (kind.direction(), self.cells.len());
            let (inputs, is_serial) = (self.inputs[stage], kind.is_serial());
            for step in (0..count).rev() {
                let index = direction.index(step, count);
                if running[index] >> stage & 1 == 1 {
                    needs[index] |= 1 << stage;
                } else if needs[index] >> stage & 1 == 1 {
                    needs[index] |= inputs & !done[index];
                    if is_serial && self.carried_into(stage, step).is_none() {
                        needs[direction.index(step - 1, count)] |= 1 << stage;
                    }
                }
            }
        }
        needs
    }

    /// For each cell, a bit for each stage that passes the test. A job is planned again after every task,
    /// and with thousands of cells it is far quicker to go through these than through the table.
    fn stages_where(&self, test: impl Fn(&Dataflow, &Cell, usize) -> bool) -> Vec<Needs> {
        let bit = |cell, stage| Needs::from(test(self, cell, stage)) << stage;
        let bits = |cell| (0..self.stages.len()).fold(0, |bits, stage| bits | bit(cell, stage));
        self.cells.iter().map(bits).collect()
    }

    /// The first of the needed stages that reads the summary.
    fn first_reader(&self, needs: Needs) -> Option<Stage> {
        let needed = (0..).zip(self.stages).filter(|(index, _)| needs >> index & 1 == 1);
        needed.map(|(_, stage)| *stage).find(|stage| stage.reads_summary())
    }

    /// What a serial stage brings to the `step`th cell on its way.
    pub(super) fn carried_into(&self, stage: usize, step: usize) -> Option<Blob> {
        let direction = self.stages[stage].direction();
        let cut = direction.entry(self.cells[direction.index(step, self.cells.len())].span);
        if step == 0 { Some(Blob::EMPTY) } else { self.carried[stage].get(&cut).cloned() }
    }

    /// Gives the cells that need summaries those that are sealed. Returns whether any cell lost its
    /// outputs or was split by that.
    fn bind_summaries(&mut self, needs: &[Needs], tiling: &Tiling, workers: &mut Workers) -> bool {
        let mut has_changed = false;
        for index in (0..self.cells.len()).rev() {
            let cell = &self.cells[index];
            if cell.summary.is_some() || self.first_reader(needs[index]).is_none() {
                continue;
            }
            let (span, is_delivered) = (cell.span, cell.is_delivered);
            if let Some(same) = tiling.summary(span).filter(|one| Some(one.hash) == cell.made_from)
            {
                self.cells[index].summary = Some(same);
                continue;
            }
            let within =
                Span { start: span.start.max(self.span.start), end: span.end.min(self.span.end) };
            let (mut pieces, mut start) = (Vec::new(), within.start);
            let piece = |span| Cell { is_delivered, ..Cell::new(span, self.stages) };
            for tile in tiling.overlapping(within) {
                let Some(file) = tile.summary() else { continue };
                pieces.push(piece(Span { start, end: tile.span.start }));
                pieces.push(Cell {
                    summary: Some(file),
                    made_from: Some(file.hash),
                    ..piece(tile.span)
                });
                start = tile.span.end;
            }
            if pieces.is_empty() {
                continue;
            }
            pieces.push(piece(Span { start, end: within.end }));
            pieces.retain(|piece| !piece.span.is_empty());
            // The first cell to change is the latest, and its dependents include those of the others.
            if self.job.is_link() && !has_changed {
                self.erase_dependents(span, workers);
            }
            (0..self.stages.len())
                .for_each(|stage| self.erase(Target::Stage(stage, span), workers));
            self.cells.splice(index..=index, pieces);
            has_changed = true;
        }
        has_changed
    }

    /// Leaves out the blob that a serial stage takes from the neighbour.
    pub(super) fn is_ready(&self, index: usize, stage: usize, needs: &[Needs]) -> bool {
        self.is_open(index, stage, needs)
            && bits_of(self.inputs[stage]).all(|input| self.is_done(&self.cells[index], input))
    }

    /// The same, but for the outputs of earlier stages.
    pub(super) fn is_open(&self, index: usize, stage: usize, needs: &[Needs]) -> bool {
        let cell = &self.cells[index];
        needs[index] >> stage & 1 == 1
            && cell.slots[stage].task.is_none()
            && (cell.summary.is_some() || !self.stages[stage].reads_summary())
    }

    pub(super) fn input(&self, index: usize, stage: usize) -> EpochInput {
        let (cell, kind) = (&self.cells[index], self.stages[stage]);
        let (mut blobs, mut is_unlaunched) = (Vec::new(), false);
        for input in self.job.inputs_of(kind) {
            let blob = self.output(cell, input);
            is_unlaunched |= blob.is_none();
            assert!(blob.is_some() || self.can_launch_in_visit(cell, input), "the stage is ready");
            let blob = blob.unwrap_or(Blob::EMPTY);
            match kind.items_of(self.stages[input]) {
                Some(items) => blobs.extend(items.iter().map(|&item| blob.item(item))),
                None if self.stages[input].is_sharded() => {
                    blobs.extend(self.items_at(input, index))
                }
                None => blobs.push(blob),
            }
        }
        EpochInput {
            span: cell.span,
            summary: cell.summary.filter(|_| kind.reads_summary()),
            blobs,
            is_unlaunched,
        }
    }

    /// The node that has the files that the stage reads at the cell, other than the shards' items.
    pub(super) fn home(&self, index: usize, stage: usize) -> Option<NodeId> {
        let (cell, kind) = (&self.cells[index], self.stages[stage]);
        let file = |input: usize| cell.slots[input].blobs.first()?.stored();
        let summary = cell.summary.filter(|_| kind.reads_summary());
        summary.or_else(|| self.job.inputs_of(kind).find_map(file)).map(|file| file.node)
    }

    /// Starts a task at the `step`th cell, if it can. It takes later cells too while they are on its node.
    /// `busy` has the homes that have been found to take no more for now.
    fn start_stage(
        &mut self,
        (stage, step): (usize, usize),
        needs: &[Needs],
        busy: &mut BTreeSet<Option<(NodeId, bool)>>,
        workers: &mut Workers,
        context: &mut Context,
    ) {
        let (kind, count) = (self.stages[stage], self.cells.len());
        let (direction, first) = (kind.direction(), kind.direction().index(step, count));
        let feeds_scan = kind.shape().tasks == Tasks::Urgent;
        let is_urgent = feeds_scan || kind == Stage::Rows && self.is_next_section(first);
        let home_now =
            self.home(first, stage).map(|node| (node, self.saves() || kind == Stage::WriteSegment));
        if !is_urgent && busy.contains(&home_now) {
            return;
        }
        let Some(worker) = self.choose_worker((stage, home_now), is_urgent, workers, context)
        else {
            busy.insert(home_now);
            return;
        };
        // Short epochs share a task, while that leaves each core several.
        let tasks = workers.cores(context) * TASKS_PER_CORE as u64;
        let is_mostly_empty =
            matches!(kind, Stage::Launch(_)) && self.job.best_class == Class::Lookup;
        let instructions_max = match kind.shape().tasks {
            Tasks::Single => 0,
            _ if is_mostly_empty => self.span.len() / tasks.min(NARROW_LAUNCHES_MAX),
            _ => self.span.len() / tasks,
        };
        let mut instructions = 0;
        let fits = |index: &usize| {
            instructions += self.cells[*index].span.len();
            *index == first || instructions <= instructions_max
        };
        let cells = self.ready_cells((stage, step), worker, needs).take_while(fits);
        let epochs = cells.map(|index| self.input(index, stage)).collect();
        let work = Work::Epochs { stage: kind, epochs, carried: None, saves: self.saves() };
        let span = work.span().expect("it has an epoch");
        let place = (worker, if feeds_scan { 1 } else { direction.rank(span) });
        self.start(Target::Stage(stage, span), work, place, None, workers, context);
    }

    /// The `step`th cell, and those after it that one task on `worker` could take too.
    pub(super) fn ready_cells(
        &self,
        (stage, step): (usize, usize),
        worker: NodeId,
        needs: &[Needs],
    ) -> impl Iterator<Item = usize> {
        let (direction, count) = (self.stages[stage].direction(), self.cells.len());
        let later = (step + 1..count).map(move |step| direction.index(step, count));
        let later = later.take_while(move |&index| {
            self.is_ready(index, stage, needs)
                && self.home(index, stage).is_none_or(|home| home == worker)
        });
        let epochs_max = if self.takes_epochs_singly { 1 } else { EPOCHS_PER_TASK_MAX };
        [direction.index(step, count)].into_iter().chain(later).take(epochs_max)
    }

    fn start_finals(
        &mut self,
        may_write_ahead: bool,
        workers: &mut Workers,
        context: &mut Context,
    ) {
        let last = self.stages.len().saturating_sub(1);
        let is_open = |slot: &Slot| !slot.is_done && slot.task.is_none();
        if !self.finals.iter().any(is_open) {
            return;
        }
        let outputs = self.cells.iter().map(|cell| self.output(cell, last));
        let Some(mut outputs) = outputs.collect::<Option<Vec<Blob>>>() else { return };
        if !self.job.is_link() {
            outputs.retain(|sources| !sources.is_empty());
        }
        for index in self.next_final().0.. {
            let Some(slot) = self.finals.get(index) else { return };
            if is_open(slot) {
                self.cut_range(index);
            }
            let is_next = self.is_next_section(index);
            if !may_write_ahead && !is_next {
                return;
            }
            let Some(work) = self.final_work(index, &outputs) else { continue };
            // Each bucket reads a little from every node.
            let whole = work.reads().filter_map(|(file, item)| item.is_none().then_some(file));
            let largest = whole.max_by_key(|file| file.bytes);
            let Some(worker) = self.choose_worker(
                (self.stages.len(), largest.map(|one| (one.node, work.uses_graph()))),
                is_next,
                workers,
                context,
            ) else {
                return;
            };
            // A cut moves the later steps on, so their indexes are no lasting order.
            let rank =
                self.ranges.get(index).map_or(index as u64, |(_, positions)| positions.start);
            self.start(Target::Final(index), work, (worker, rank), None, workers, context);
        }
    }

    /// `None` unless the step is ready.
    fn final_work(&self, index: usize, outputs: &[Blob]) -> Option<Work> {
        if self.finals[index].is_done || self.finals[index].task.is_some() {
            return None;
        }
        if let Some(expedition) = self.expedition.as_ref().filter(|_| self.stages.is_empty()) {
            return expedition.conclusion();
        }
        Some(match (&self.job.method, &self.verdict) {
            (_, Some(reason)) => Work::GiveUp { reason: reason.clone() },
            (Method::Read { .. }, _) => {
                let (part, positions) = self.ranges.get(index)?;
                Work::Read { part, positions }
            }
            (Method::AwaitGraph { .. }, _) => return None,
            (Method::Inspect { .. }, _) => Work::Inspect { request: index },
            (&Method::Follow { duty, .. }, _) => Work::Follow { duty, request: index },
            (Method::Link { .. }, _) => self.finishing_work(index, outputs)?,
            _ => Work::Merge { sources: outputs.to_vec() },
        })
    }

    /// A task of `column` runs at its `home`, where its inputs are, or else where this job has least to do. It
    /// leaves a home that is too small, is sick or has just failed, or that lacks the store if the flag says that it needs that.
    /// `None` if that worker has enough of this job's tasks, unless all others wait for this one.
    pub(super) fn choose_worker(
        &self,
        (column, home): (usize, Option<(NodeId, bool)>),
        is_urgent: bool,
        workers: &Workers,
        context: &Context,
    ) -> Option<NodeId> {
        if self.is_on_trial && !self.tasks.is_empty() {
            return None;
        }
        // Rows may be waiting for their reader, so they take no place from the stages that earlier rows need.
        let is_rows = self.stages.get(column) == Some(&Stage::Rows);
        let is_rival = |task: &&TaskId| {
            self.owns(**task)
                && workers.assignments[*task].awaits.is_none()
                && (is_rows || !self.writes_rows(**task))
        };
        let load = |worker: NodeId| {
            let view = &workers.views[&worker];
            let own = view.tasks.iter().filter(is_rival);
            own.count() as f64 / f64::from(view.capacity.cores.max(1))
        };
        let appetite = self.appetites[column];
        let is_fit = |&home: &(NodeId, bool)| self.can_work_at((column, home), workers, context);
        let worker = home.filter(is_fit).map(|(home, _)| home).or_else(|| {
            let usable = self.in_order_of_choice(workers.usable(appetite, context.now), context);
            usable.into_iter().min_by(|one, other| load(*one).total_cmp(&load(*other)))
        })?;
        (is_urgent || load(worker) < TASKS_PER_CORE as f64).then_some(worker)
    }

    /// Whether a task of `column` may run at its home. The flag says whether it needs the store.
    pub(super) fn can_work_at(
        &self,
        (column, (home, needs_store)): (usize, (NodeId, bool)),
        workers: &Workers,
        context: &Context,
    ) -> bool {
        let (view, appetite) = (&workers.views[&home], self.appetites[column]);
        let is_sound = context.now >= view.distrusted_until
            && !view.capacity.is_sick
            && !workers.quarantine.withholds(home, view)
            && (view.capacity.store == StoreAccess::Prompt || !needs_store);
        (is_sound && workers.fits(appetite, view))
            || workers.usable(appetite, context.now).contains(&home)
    }

    /// This node is first. But reads that leave most workers out each begin elsewhere, or all would crowd the same few.
    fn in_order_of_choice(&self, mut workers: Vec<NodeId>, context: &Context) -> Vec<NodeId> {
        let count = workers.len();
        match &self.job.method {
            Method::Read { parts, .. } if (2..=count / 2).contains(&parts.len()) => {
                workers.rotate_left((self.id.query.0 % count as u128) as usize);
            }
            _ => workers.sort_by_key(|worker| *worker != context.id),
        }
        workers
    }

    pub(super) fn start(
        &mut self,
        target: Target,
        work: Work,
        (worker, rank): (NodeId, u64),
        awaits: Option<TaskId>,
        workers: &mut Workers,
        context: &mut Context,
    ) -> TaskId {
        let (appetite, subject) = (self.appetites[self.column(target)], Subject::of(&work, rank));
        let worker = self.roomiest_for(target, workers).unwrap_or(worker);
        let worker = workers.confine((self.id, subject), appetite, context).unwrap_or(worker);
        let last_resort = self.last_resort(target, workers);
        let mut memory_bytes_min = appetite.bytes_min;
        let logged = self.job.replayed_by_read();
        if matches!(work, Work::Inspect { .. }) || work.is_scout() || logged.is_some() {
            let summaries = logged.map_or(0, |span| span.len() / QUESTION_INSTRUCTIONS_PER_BYTE);
            let guest_bytes =
                self.job.layout.guest_bytes.saturating_add(RESERVATION_MIN + summaries);
            memory_bytes_min = memory_bytes_min.max(guest_bytes);
        }
        if let Method::Follow { memory_bytes, .. } = self.job.method {
            memory_bytes_min = memory_bytes_min.max(memory_bytes);
        }
        let worker = last_resort.unwrap_or(worker);
        if work.is_sweep() {
            memory_bytes_min = memory_bytes_min.max(self.sweep_bytes(worker, workers));
        }
        let task = Task { work, memory_bytes_min, awaits };
        let id = workers.assign(worker, (self.id, rank), task, context);
        if last_resort.is_some() {
            workers.mark_last_resort(id);
        }
        self.tasks.insert(id, target);
        // A slot that is filled again keeps its old file until the job ends: a task may be reading it.
        for slot in self.slots_of(target) {
            *slot = Slot { task: Some(id), ..Slot::default() };
        }
        id
    }

    pub(in crate::planner) fn appetite_of(&self, task: TaskId) -> Appetite {
        self.appetites[self.column(self.tasks[&task])]
    }

    /// The target's stage, or one past the last for a final step, or two for a sweep.
    pub(super) fn column(&self, target: Target) -> usize {
        match target {
            Target::Stage(stage, _) | Target::Shard(stage, ..) => stage,
            Target::Sweeps(Role::Sweep(_)) => self.stages.len() + 1,
            Target::Final(_) | Target::Copies | Target::Scouting | Target::Sweeps(_) => {
                self.stages.len()
            }
        }
    }
}

pub(super) fn bits_of(bits: Needs) -> impl Iterator<Item = usize> {
    (0..(Needs::BITS - bits.leading_zeros()) as usize).filter(move |bit| bits >> bit & 1 == 1)
}
