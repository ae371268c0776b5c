//! Lets a link go on under a new planner.
//!
//! Its savepoint has the outputs that are no files: the small ones, the notes of its segments, and all others once the link
//! [saves](super::saving). The table takes any loss of entries, so the successor makes again whatever else it needs.

use std::collections::BTreeMap;

use contrail_machine::{InstructionCount, Span};
use contrail_scheduler::{Blob, Plan, PlanContext, Stored};
use serde::{Deserialize, Serialize};

use super::{LinkPlan, blank_table};
use crate::{
    savepoint::SavedState,
    slot::Slot,
    table::{Batch, Cell, Table, Target},
};

/// A link's table, as it would be after the loss of all its workers.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct SavedLink {
    /// Of workers and of planners.
    losses: u32,
    pruned: [u64; 2],
    /// Each with the hash of its summary.
    epochs: Vec<(Span, Option<u128>)>,
    /// These two have an entry for each stage.
    batches: Vec<Vec<Span>>,
    carried: Vec<BTreeMap<InstructionCount, Blob>>,
    /// For each slot of the table, what it holds if it is done.
    outputs: Vec<Option<Vec<Blob>>>,
}

/// Whether a link's table has come from an earlier planner.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Inheritance {
    #[default]
    None,
    Taken,
    /// It named objects that the store no longer has.
    Renounced,
}

impl SavedState for SavedLink {
    const METHOD: &str = "link";

    fn files(&self) -> Vec<Stored> {
        Vec::new()
    }
}

impl LinkPlan {
    pub(super) fn saved_from_stage(&self, first: usize) -> SavedLink {
        let lasts = |blob: &Blob| blob.stored().is_none();
        let output = |(stage, slot): (usize, &Slot)| {
            let is_kept = stage >= first && slot.is_done && slot.blobs.iter().all(lasts);
            is_kept.then(|| slot.blobs.clone())
        };
        let carried = |(stage, blobs): (usize, &BTreeMap<_, Blob>)| {
            let kept = blobs.iter().filter(|(_, blob)| stage >= first && lasts(blob));
            kept.map(|(&cut, blob)| (cut, blob.clone())).collect()
        };
        let spans = |batches: &Vec<Batch>| batches.iter().map(|batch| batch.span).collect();
        SavedLink {
            losses: self.saving.losses,
            pruned: self.pruned,
            epochs: self.table.cells.iter().map(|cell| (cell.span, cell.made_from)).collect(),
            batches: self.table.batches.iter().map(spans).collect(),
            carried: self.table.carried.iter().enumerate().map(carried).collect(),
            outputs: self.table.slots_with_columns().map(output).collect(),
        }
    }

    /// Returns whether the earlier planner had come further, so that its table has replaced this one.
    pub(super) fn inherit(&mut self, saved: SavedLink, context: &mut PlanContext) -> bool {
        if self.verdict.is_some() || self.inheritance == Inheritance::Renounced {
            return false;
        }
        self.raise_losses(saved.losses.saturating_add(1), context);
        let pruned = saved.pruned;
        let table = self.table_of(saved).filter(|table| table.headway() > self.table.headway());
        let Some(table) = table else { return false };
        self.replace_table(table, context);
        (self.pruned, self.inheritance) = (pruned, Inheritance::Taken);
        true
    }

    /// For a link that has missed an object in the store. Returns whether it has begun again. If it failed instead,
    /// its next attempt would inherit the same table.
    pub(super) fn renounce_inheritance(&mut self, context: &mut PlanContext) -> bool {
        let is_inherited = self.inheritance == Inheritance::Taken;
        if is_inherited {
            self.replace_table(blank_table(self.table.job.clone()), context);
            (self.pruned, self.inheritance) = ([0; 2], Inheritance::Renounced);
        }
        is_inherited
    }

    fn replace_table(&mut self, table: Table, context: &mut PlanContext) {
        self.withdraw_all(context);
        self.table.files().for_each(|file| context.delete(&Blob::Stored(file)));
        context.start_over();
        let saves = self.table.saves;
        self.table = table;
        self.table.saves = saves;
    }

    /// `None` if no planner of this link can have made the savepoint.
    fn table_of(&self, saved: SavedLink) -> Option<Table> {
        let SavedLink { epochs, batches, carried, outputs, .. } = saved;
        let cell = |(span, made_from)| Cell { made_from, ..Cell::new(span, self.table.stages) };
        let batches = batches.into_iter().zip(self.table.stages).map(|(spans, &stage)| {
            let shards = vec![Slot::default(); self.table.job.shards_of(stage)];
            spans.into_iter().map(|span| Batch { span, shards: shards.clone() }).collect()
        });
        let mut table = blank_table(self.table.job.clone());
        (table.cells, table.batches, table.carried) =
            (epochs.into_iter().map(cell).collect(), batches.collect(), carried);
        for (slot, blobs) in table.slots_mut().zip(outputs) {
            (slot.is_done, slot.blobs) = (blobs.is_some(), blobs.unwrap_or_default());
        }
        // The graph may have been deleted since it was published.
        *table.finals.last_mut()? = Slot::default();
        table.is_well_formed().then_some(())?;
        for stage in
            (0..self.table.stages.len()).filter(|&stage| self.table.stages[stage].is_sharded())
        {
            let slots = table.slots_of(Target::Stage(stage, self.table.span));
            slots.into_iter().for_each(|slot| slot.is_done = false);
        }
        table.shard_targets().into_iter().for_each(|target| table.note_shard(target));
        table.join_blank_cells();
        Some(table)
    }
}

impl Table {
    fn is_well_formed(&self) -> bool {
        let (Some(first), Some(last)) = (self.cells.first(), self.cells.last()) else {
            return false;
        };
        let whole = Span { start: first.span.start, end: last.span.end };
        let is_cut = |cut| {
            cut == whole.end || self.cells.binary_search_by_key(&cut, |it| it.span.start).is_ok()
        };
        let is_scan = |(batches, stage): (&Vec<Batch>, &crate::Stage)| {
            let (direction, is_whole) =
                (stage.direction(), |slot: &Slot| !slot.is_done || slot.blobs.len() == 2);
            let go_on = |cut, Batch { span, shards }: &Batch| {
                let follows = direction.entry(*span) == cut && !span.is_empty();
                let is_sound = follows && stage.is_sharded() && shards.iter().all(is_whole);
                Some(direction.exit(*span)).filter(|&exit| is_sound && is_cut(exit))
            };
            batches.iter().try_fold(direction.entry(whole), go_on).is_some()
        };
        [self.batches.len(), self.carried.len()] == [self.stages.len(); 2]
            && whole.includes(self.span)
            && whole.end == self.span.end
            && self.cells.iter().all(|cell| !cell.span.is_empty() && cell.span.overlaps(self.span))
            && self.cells.array_windows().all(|[one, next]| one.span.end == next.span.start)
            && self.batches.iter().zip(self.stages).all(is_scan)
            && self.files().next().is_none()
    }

    /// Is greater for a table that has come further.
    fn headway(&self) -> (u128, usize) {
        let of_cell = |cell: &Cell| {
            let stages = cell.slots.iter().rposition(|slot| slot.is_done).map_or(0, |it| it + 1);
            u128::from(cell.span.clipped_to(self.span).len()) * stages as u128
        };
        (
            self.cells.iter().map(of_cell).sum(),
            self.finals.iter().filter(|slot| slot.is_done).count(),
        )
    }
}
