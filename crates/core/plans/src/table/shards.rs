//! The sharded stages of a link. Each is one scan of the whole run for every shard.
//!
//! The scans cross the run in a few *batches* of epochs. A task takes one shard across one batch. It
//! reads one item from each epoch's bundle, and makes a bundle with one item for each epoch. In the
//! table, a cell's slot for such a stage says only whether all shards have crossed the cell.

use std::ops::Range;

use contrail_machine::Span;
use contrail_scheduler::{
    Blob, Direction, Home, Placement, PlacementHints, PlanContext, TileState, Tiling,
};

use super::{Cell, Table, Target, planning::Needs};
use crate::{
    EpochInput, Stage, Work,
    slot::Slot,
    tuning::{BATCH_BYTES_MAX, BATCHES_PER_SCAN},
};

#[derive(Debug)]
pub(crate) struct Batch {
    pub(crate) span: Span,
    /// A shard that is done has two blobs: its bundle, and what it hands to the next batch.
    pub(crate) shards: Vec<Slot>,
}

impl Table {
    /// Given the cells at which a later stage needs this one, marks instead those that a scan has yet
    /// to cross for them, and asks for their inputs.
    pub(super) fn need_batches(&self, stage: usize, done: &[Needs], needs: &mut [Needs]) {
        let inputs = self.inputs[stage];
        let batches = self.batches[stage].iter().map(|batch| self.cells_in(batch.span));
        let mut is_needed = false;
        for cells in batches.chain([self.unbatched(stage)]).rev().filter(|cells| !cells.is_empty())
        {
            is_needed |= needs[cells.clone()].iter().any(|needs| needs >> stage & 1 == 1);
            is_needed &= done[cells.start] >> stage & 1 == 0;
            for index in cells.filter(|_| is_needed) {
                needs[index] |= 1 << stage | inputs & !done[index];
            }
        }
    }

    pub(super) fn start_batches(
        &mut self,
        stage: usize,
        needs: &[Needs],
        context: &mut PlanContext,
    ) {
        let shards = self.job.shards_of(self.stages[stage]);
        // A batch that has lost an epoch is formed again, so that the epochs before that need not wait.
        let is_stuck = |index| {
            needs[index] >> stage & 1 == 1 && self.is_stalled(index, stage, context.tiling())
        };
        let mut batches = self.batches[stage].iter();
        if let Some(kept) = batches.position(|batch| self.cells_in(batch.span).any(is_stuck)) {
            self.truncate_batches(stage, kept, context);
        }
        while let Some(span) = self.next_batch(stage, needs, context.tiling()) {
            self.batches[stage].push(Batch { span, shards: vec![Slot::default(); shards] });
        }
        for index in 0..self.batches[stage].len() {
            let span = self.batches[stage][index].span;
            let has_begun = self.batches[stage][index].shards.iter().all(Slot::has_begun);
            if has_begun || !self.cells_in(span).all(|cell| self.is_ready(cell, stage, needs)) {
                continue;
            }
            for shard in 0..shards {
                let Some(work) = self.shard_work(stage, index, shard) else { continue };
                let Work::Epochs { carried, .. } = &work else { unreachable!("it is a scan") };
                let home = carried
                    .as_ref()
                    .and_then(Blob::stored)
                    .map(|file| Home { worker: file.node, needs_store: self.saves });
                let hints = PlacementHints::urgent(self.stages[stage].kind(), home);
                let Some(worker) = context.choose_worker(hints) else {
                    return;
                };
                let target = Target::Shard(stage, span, shard);
                self.start(target, work, Placement::on(worker), context);
            }
        }
    }

    /// What each shard has made for the cell, which all have crossed.
    pub(super) fn items_at(&self, stage: usize, index: usize) -> impl Iterator<Item = Blob> {
        let covers = |batch: &&Batch| batch.span.includes(self.cells[index].span);
        let batch = self.batches[stage].iter().find(covers).expect("the cell has been crossed");
        let cells = self.cells_in(batch.span);
        let item = self.stages[stage].direction().index(index - cells.start, cells.len());
        batch.shards.iter().map(move |slot| slot.blobs[0].item(item))
    }

    pub(super) fn batch(&mut self, stage: usize, span: Span) -> &mut Batch {
        let batch = self.batches[stage].iter_mut().find(|batch| batch.span == span);
        batch.expect("a target's batch exists")
    }

    /// Brings the table up to date with a shard that has been done or erased.
    pub(crate) fn note_shard(&mut self, target: Target) {
        if let Target::Shard(stage, span, _) = target {
            let is_done = self.batch(stage, span).shards.iter().all(|slot| slot.is_done);
            let cells = self.slots_of(Target::Stage(stage, span));
            cells.into_iter().for_each(|slot| slot.is_done = is_done);
        }
    }

    pub(crate) fn shard_targets(&self) -> Vec<Target> {
        let mut targets = Vec::new();
        for (stage, batches) in self.batches.iter().enumerate() {
            for Batch { span, shards } in batches {
                targets.extend((0..shards.len()).map(|shard| Target::Shard(stage, *span, shard)));
            }
        }
        targets
    }

    /// Erases all of a link that depends on the epochs in `changed`, which get other summaries.
    ///
    /// Two attempts need not cut the run alike, nor number their vertices alike. What earlier epochs
    /// keep depends on the cuts after them, and every name depends on what earlier epochs keep. Given
    /// the same summaries each stage makes the same bytes, so the loss of a file erases nothing else.
    pub(super) fn erase_dependents(&mut self, changed: Span, context: &mut PlanContext) {
        for (stage, &kind) in self.stages.iter().enumerate() {
            let stale = match kind.direction() {
                _ if kind == Stage::Extract => continue,
                Direction::Backward => Span { start: self.span.start, end: changed.end },
                Direction::Forward => self.span,
            };
            let kept = self.batches[stage].partition_point(|batch| !batch.span.overlaps(stale));
            self.truncate_batches(stage, kept, context);
            self.erase(Target::Stage(stage, stale), context);
            let is_stale =
                |cut: &_, _: &mut _| kind.direction() == Direction::Forward || *cut < stale.end;
            self.carried[stage]
                .extract_if(.., is_stale)
                .for_each(|(_, blob)| context.delete(&blob));
        }
        (0..self.finals.len()).for_each(|index| self.erase(Target::Final(index), context));
    }

    /// The epochs within `span` whose summaries are lost, though a scan has crossed them. If each is replayed
    /// whole it is likely to give the same bytes, and then nothing need be erased.
    pub(crate) fn epochs_to_repeat(&self, span: Span) -> impl Iterator<Item = Span> {
        let lost = self.cells[self.cells_in(span)].iter().filter(|cell| cell.summary.is_none());
        let is_crossed = |cell: &&Cell| {
            let mut stages = self.stages.iter().zip(&cell.slots);
            cell.made_from.is_some()
                && stages.any(|(stage, slot)| stage.is_sharded() && slot.is_done)
        };
        lost.filter(is_crossed).map(|cell| cell.span)
    }

    fn truncate_batches(&mut self, stage: usize, kept: usize, context: &mut PlanContext) {
        for span in Vec::from_iter(self.batches[stage][kept..].iter().map(|batch| batch.span)) {
            (0..self.job.shards_of(self.stages[stage]))
                .for_each(|shard| self.erase(Target::Shard(stage, span, shard), context));
        }
        self.batches[stage].truncate(kept);
    }

    /// Whether the backward scan's input at a cell waits for a replay that has not been placed. If the
    /// summaries do not all fit on the disks, that replay may in turn be waiting for the scan to free some.
    fn is_stalled(&self, index: usize, stage: usize, tiling: &Tiling) -> bool {
        let (cell, kind) = (&self.cells[index], self.stages[stage]);
        kind.direction() == Direction::Backward
            && !self.job.inputs_of(kind).all(|input| self.is_done(cell, input))
            && tiling.overlapping(cell.span).all(|tile| tile.state == TileState::Planned)
    }

    /// The cells beyond the last batch.
    fn unbatched(&self, stage: usize) -> Range<usize> {
        let last = self.batches[stage].last().map(|batch| self.cells_in(batch.span));
        match (last, self.stages[stage].direction()) {
            (None, _) => 0..self.cells.len(),
            (Some(last), Direction::Forward) => last.end..self.cells.len(),
            (Some(last), Direction::Backward) => 0..last.start,
        }
    }

    /// A batch waits until it has its share of the run, unless the next cell is stalled.
    fn next_batch(&self, stage: usize, needs: &[Needs], tiling: &Tiling) -> Option<Span> {
        let (direction, cells) = (self.stages[stage].direction(), self.unbatched(stage));
        let (mut batch, mut bytes) = (None::<Span>, 0);
        let bytes_max = BATCH_BYTES_MAX * self.job.shards_of(self.stages[stage]) as u64;
        for step in 0..cells.len() {
            let index = cells.start + direction.index(step, cells.len());
            let Span { start, end } = self.cells[index].span;
            let is_long = |batch: Span| batch.len() >= self.span.len() / BATCHES_PER_SCAN;
            if batch.is_some_and(is_long) || bytes >= bytes_max {
                break;
            } else if !self.is_ready(index, stage, needs) {
                let last = self.batches[stage].last();
                let is_idle = last.is_none_or(|last| last.shards.iter().all(|slot| slot.is_done));
                return batch.filter(|_| is_idle && self.is_stalled(index, stage, tiling));
            }
            let inputs = self.job.inputs_of(self.stages[stage]);
            let inputs = inputs.flat_map(|input| &self.cells[index].slots[input].blobs);
            bytes = inputs.map(Blob::len).fold(bytes, u64::saturating_add);
            let so_far = batch.unwrap_or(Span { start, end });
            batch = Some(Span { start: so_far.start.min(start), end: so_far.end.max(end) });
        }
        batch
    }

    /// `None` if the shard has begun the batch, or has yet to cross the one before.
    fn shard_work(&self, stage: usize, index: usize, shard: usize) -> Option<Work> {
        let (batches, kind) = (&self.batches[stage], self.stages[stage]);
        let slot = &batches[index].shards[shard];
        let carried = match index.checked_sub(1) {
            _ if slot.has_begun() => return None,
            Some(before) => batches[before].shards[shard].blobs.get(1)?.clone(),
            None => Blob::EMPTY,
        };
        let cells = &self.cells[self.cells_in(batches[index].span)];
        let epoch = |step| {
            let cell = &cells[kind.direction().index(step, cells.len())];
            let item = |input: usize| self.output(cell, input).expect("it is ready").item(shard);
            let blobs = self.job.inputs_of(kind).map(item).collect();
            EpochInput { span: cell.span, summary: None, blobs, is_unlaunched: false }
        };
        let epochs = (0..cells.len()).map(epoch).collect();
        Some(Work::Epochs { stage: kind, epochs, carried: Some(carried), saves: self.saves })
    }
}
