//! Works out what is needed, and starts what is ready.

use std::collections::BTreeSet;

use contrail_machine::Span;
use contrail_scheduler::{
    Blob, Class, Direction, Home, NodeId, Placement, PlacementHints, PlanContext, RetryKey,
    tuning::TASKS_PER_CORE,
};

use super::{Cell, Table, Target};
use crate::{
    EpochInput, Stage, Work,
    slot::Slot,
    stage::Tasks,
    tuning::{EPOCHS_PER_TASK_MAX, NARROW_LAUNCHES_MAX},
    work::OTHER_WORK,
};

/// For one cell, a bit for each stage that must run there or is running.
pub(crate) type Needs = u16;

impl Table {
    /// Brings the cells up to date with the summaries that exist, and asks for those that are needed.
    pub(crate) fn refresh(&mut self, context: &mut PlanContext) -> Vec<Needs> {
        for cell in &mut self.cells {
            cell.summary.take_if(|file| context.tiling().summary(cell.span) != Some(*file));
        }
        self.join_blank_cells();
        let mut needs = self.needs();
        while self.bind_summaries(&needs, context) {
            needs = self.needs();
        }
        let wanted =
            self.cells.iter().zip(&needs).filter_map(|(cell, &needs)| {
                Some((cell.span, self.first_needed(needs)?.direction()))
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
        let last = self.stages.last();
        if last.is_some_and(|stage| stage.direction() == Direction::Backward) {
            wants.reverse();
        }
        context.want_summaries(wants);
        context.count_work(self.cells.len());
        needs
    }

    /// Unless it `may_write_ahead`, only the rows that the client waits for are begun.
    pub(crate) fn start_stages(
        &mut self,
        needs: &[Needs],
        may_write_ahead: bool,
        context: &mut PlanContext,
    ) {
        let mut busy = BTreeSet::new();
        for (stage, kind) in self.stages.iter().enumerate() {
            match kind.shape().tasks {
                Tasks::Chain => self.start_visits(stage, needs, context),
                Tasks::Single | Tasks::Grouped => {
                    let may_start = may_write_ahead || *kind != Stage::Rows;
                    for step in 0..self.cells.len() {
                        let index = kind.direction().index(step, self.cells.len());
                        if self.is_ready(index, stage, needs)
                            && (may_start || self.is_next_section(index))
                            && !self.is_left_to_visit(stage, step)
                        {
                            self.start_stage((stage, step), needs, &mut busy, context);
                        }
                    }
                }
            }
        }
    }

    /// Forgets the cuts on which nothing rests any more, so that later replays need not keep them.
    fn join_blank_cells(&mut self) {
        let pinned = self.pinned;
        let is_blank = |cell: &Cell| {
            cell.summary.is_none()
                && pinned.is_none_or(|pinned| !pinned.overlaps(cell.span))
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
        let is_gathered = self.finals.last().is_some_and(Slot::has_begun);
        let Some(last) = self.stages.len().checked_sub(1).filter(|_| !is_gathered) else {
            return needs;
        };
        let done = self.stages_where(Table::is_done);
        let running = self.stages_where(|_, cell, stage| cell.slots[stage].task.is_some());
        for ((cell, needs), done) in self.cells.iter().zip(&mut needs).zip(&done) {
            *needs = (Needs::from(!cell.is_delivered) << last) & !done;
        }
        for (stage, &kind) in self.stages.iter().enumerate().rev() {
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
    fn stages_where(&self, test: impl Fn(&Table, &Cell, usize) -> bool) -> Vec<Needs> {
        let bit = |cell, stage| Needs::from(test(self, cell, stage)) << stage;
        let bits = |cell| (0..self.stages.len()).fold(0, |bits, stage| bits | bit(cell, stage));
        self.cells.iter().map(bits).collect()
    }

    fn first_needed(&self, needs: Needs) -> Option<Stage> {
        bits_of(needs).next().map(|stage| self.stages[stage])
    }

    /// What a serial stage brings to the `step`th cell on its way.
    pub(super) fn carried_into(&self, stage: usize, step: usize) -> Option<Blob> {
        let direction = self.stages[stage].direction();
        let cut = direction.entry(self.cells[direction.index(step, self.cells.len())].span);
        if step == 0 { Some(Blob::EMPTY) } else { self.carried[stage].get(&cut).cloned() }
    }

    /// Gives the cells that need summaries those that are sealed. Returns whether any cell lost its
    /// outputs or was split by that.
    fn bind_summaries(&mut self, needs: &[Needs], context: &mut PlanContext) -> bool {
        let mut has_changed = false;
        for index in (0..self.cells.len()).rev() {
            let cell = &self.cells[index];
            if cell.summary.is_some() || self.first_needed(needs[index]).is_none() {
                continue;
            }
            let (span, is_delivered, tiling) = (cell.span, cell.is_delivered, context.tiling());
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
            (0..self.stages.len())
                .for_each(|stage| self.erase(Target::Stage(stage, span), context));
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
        needs[index] >> stage & 1 == 1 && cell.slots[stage].task.is_none() && cell.summary.is_some()
    }

    pub(super) fn input(&self, index: usize, stage: usize) -> EpochInput {
        let (cell, kind) = (&self.cells[index], self.stages[stage]);
        let (mut blobs, mut is_unlaunched) = (Vec::new(), false);
        for input in self.job.inputs_of(kind) {
            let blob = self.output(cell, input);
            is_unlaunched |= blob.is_none();
            assert!(blob.is_some() || self.can_launch_in_visit(cell, input), "the stage is ready");
            blobs.push(blob.unwrap_or(Blob::EMPTY));
        }
        EpochInput { span: cell.span, summary: cell.summary, blobs, is_unlaunched }
    }

    /// The node that has the files that the stage reads at the cell.
    pub(super) fn home(&self, index: usize, stage: usize) -> Option<NodeId> {
        let (cell, kind) = (&self.cells[index], self.stages[stage]);
        let file = |input: usize| cell.slots[input].blobs.first()?.stored();
        cell.summary.or_else(|| self.job.inputs_of(kind).find_map(file)).map(|file| file.node)
    }

    /// Starts a task at the `step`th cell, if it can. It takes later cells too while they are on its node.
    /// `busy` has the homes that have been found to take no more for now.
    fn start_stage(
        &mut self,
        (stage, step): (usize, usize),
        needs: &[Needs],
        busy: &mut BTreeSet<Option<Home>>,
        context: &mut PlanContext,
    ) {
        let (kind, count) = (self.stages[stage], self.cells.len());
        let (direction, first) = (kind.direction(), kind.direction().index(step, count));
        let is_urgent = kind == Stage::Rows && self.is_next_section(first);
        let home = self.home(first, stage).map(|worker| Home { worker, needs_store: false });
        if !is_urgent && busy.contains(&home) {
            return;
        }
        let hints = PlacementHints {
            kind: kind.kind(),
            home,
            is_urgent,
            waits_for_reader: kind == Stage::Rows,
        };
        let Some(worker) = context.choose_worker(hints) else {
            busy.insert(home);
            return;
        };
        // Short epochs share a task, while that leaves each core several.
        let tasks = context.cores() * TASKS_PER_CORE as u64;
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
        let cells = self
            .ready_cells((stage, step), worker, needs)
            .take(EPOCHS_PER_TASK_MAX)
            .take_while(fits);
        let epochs = cells.map(|index| self.input(index, stage)).collect();
        let work = Work::Epochs { stage: kind, epochs, carried: None };
        let span = work.span().expect("it has an epoch");
        let rank = direction.rank(span);
        self.start(
            Target::Stage(stage, span),
            work,
            Placement { rank, ..Placement::on(worker) },
            context,
        );
    }

    /// Whether the client waits for this cell's rows.
    fn is_next_section(&self, index: usize) -> bool {
        index == self.cells.partition_point(|cell| cell.is_delivered)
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
        let epochs_max = if self.takes_epochs_singly { 1 } else { usize::MAX };
        [direction.index(step, count)].into_iter().chain(later).take(epochs_max)
    }

    /// `work_of` is given a step's index and the last stage's outputs. It returns `None` unless the step is ready.
    pub(crate) fn start_finals(
        &mut self,
        work_of: impl Fn(&Table, usize, &[Blob]) -> Option<Work>,
        context: &mut PlanContext,
    ) {
        if self.finals.iter().all(Slot::has_begun) {
            return;
        }
        let outputs = self.cells.iter().map(|cell| self.output(cell, self.stages.len() - 1));
        let Some(outputs) = outputs.collect::<Option<Vec<Blob>>>() else { return };
        for index in 0..self.finals.len() {
            let is_open = !self.finals[index].has_begun();
            let Some(work) = is_open.then(|| work_of(self, index, &outputs)).flatten() else {
                continue;
            };
            let Some(worker) =
                context.choose_worker(PlacementHints::urgent(OTHER_WORK, work.home()))
            else {
                return;
            };
            let placement = Placement { rank: index as u64, ..Placement::on(worker) };
            self.start(Target::Final(index), work, placement, context);
        }
    }

    pub(super) fn start(
        &mut self,
        target: Target,
        work: Work,
        placement: Placement,
        context: &mut PlanContext,
    ) {
        let retry_key = Some(match target {
            Target::Stage(stage, span) => {
                RetryKey { cut: self.stages[stage].direction().entry(span).0, index: 0 }
            }
            Target::Final(index) => RetryKey { cut: 0, index },
        });
        let id = context.start(work.into_spec(&self.job), Placement { retry_key, ..placement });
        self.tasks.insert(id, target);
        // A slot that is filled again keeps its old file until the job ends: a task may be reading it.
        for slot in self.slots_of(target) {
            *slot = Slot { task: Some(id), ..Slot::default() };
        }
    }
}

pub(super) fn bits_of(bits: Needs) -> impl Iterator<Item = usize> {
    (0..(Needs::BITS - bits.leading_zeros()) as usize).filter(move |bit| bits >> bit & 1 == 1)
}
