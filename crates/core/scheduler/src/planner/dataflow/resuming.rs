//! Lets a link go on under a new planner.
//!
//! Its waypoint has the outputs that are no files: the small ones, the notes of its segments, and all others once the link
//! [saves](super::saving). The table takes any loss of entries, so the successor makes again whatever else it needs.

use std::collections::BTreeMap;

use contrail_machine::Span;

use super::{Batch, Cell, Dataflow, Slot, Target};
use crate::{
    Blob,
    planner::workers::Workers,
    tuning::WAYPOINT_BYTES_MAX,
    waypoint::{Author, LinkWaypoint},
};

/// Whether a link's table has come from an earlier planner.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Inheritance {
    #[default]
    None,
    Taken,
    /// It named objects that the store no longer has.
    Renounced,
}

impl Dataflow {
    /// It leaves out the first stages, as far as it would not fit in a message otherwise.
    pub(in crate::planner) fn link_waypoint(&self, author: Author) -> Option<LinkWaypoint> {
        let fits = |waypoint: &LinkWaypoint| {
            let size = postcard::ser_flavors::Size::default();
            postcard::serialize_with_flavor(waypoint, size)
                .is_ok_and(|bytes: usize| bytes as u64 <= WAYPOINT_BYTES_MAX)
        };
        let first_stages = (0..self.stages.len()).filter(|_| !self.has_given_up());
        first_stages.map(|first| self.waypoint_from_stage(first, author)).find(fits)
    }

    /// Returns whether the earlier planner had come further, so that its table has replaced this one.
    pub(in crate::planner) fn resume_link(
        &mut self,
        waypoint: LinkWaypoint,
        workers: &mut Workers,
    ) -> bool {
        if !self.job.is_link() || self.has_given_up() || self.inheritance == Inheritance::Renounced
        {
            return false;
        }
        self.raise_losses(waypoint.losses.saturating_add(1), workers);
        let table = self.table_of(waypoint).filter(|table| table.headway() > self.headway());
        table.map(|table| self.replace_table(table, Inheritance::Taken, workers)).is_some()
    }

    /// For a link that has missed an object in the store. Returns whether it has begun again. If it failed instead,
    /// its next attempt would inherit the same table.
    pub(super) fn renounce_inheritance(&mut self, workers: &mut Workers) -> bool {
        let is_inherited = self.inheritance == Inheritance::Taken;
        if is_inherited {
            let blank = Dataflow::new(self.id, self.job.clone());
            self.replace_table(blank, Inheritance::Renounced, workers);
        }
        is_inherited
    }

    fn waypoint_from_stage(&self, first: usize, author: Author) -> LinkWaypoint {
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
        LinkWaypoint {
            author,
            losses: self.saving.losses,
            pruned: self.pruned,
            epochs: self.cells.iter().map(|cell| (cell.span, cell.made_from)).collect(),
            batches: self.batches.iter().map(spans).collect(),
            carried: self.carried.iter().enumerate().map(carried).collect(),
            outputs: self.slots_with_columns().map(output).collect(),
        }
    }

    /// `None` if no planner of this link can have made the waypoint.
    fn table_of(&self, waypoint: LinkWaypoint) -> Option<Dataflow> {
        let LinkWaypoint { pruned, epochs, batches, carried, outputs, .. } = waypoint;
        let cell = |(span, made_from)| Cell { made_from, ..Cell::new(span, self.stages) };
        let batches = batches.into_iter().zip(self.stages).map(|(spans, &stage)| {
            let shards = vec![Slot::default(); self.job.shards_of(stage)];
            spans.into_iter().map(|span| Batch { span, shards: shards.clone() }).collect()
        });
        let (cells, batches) = (epochs.into_iter().map(cell).collect(), batches.collect());
        let blank = Dataflow::new(self.id, self.job.clone());
        let mut table = Dataflow { cells, batches, carried, pruned, ..blank };
        for (slot, blobs) in table.slots_mut().zip(outputs) {
            (slot.is_done, slot.blobs) = (blobs.is_some(), blobs.unwrap_or_default());
        }
        // The graph may have been deleted since it was published.
        *table.finals.last_mut()? = Slot::default();
        table.is_well_formed().then_some(())?;
        for stage in (0..self.stages.len()).filter(|&stage| self.stages[stage].is_sharded()) {
            let slots = table.slots_of(Target::Stage(stage, self.span));
            slots.into_iter().for_each(|slot| slot.is_done = false);
        }
        table.shard_targets().into_iter().for_each(|target| table.note_shard(target));
        table.join_blank_cells();
        Some(table)
    }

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
        (self.cells.iter().map(of_cell).sum(), self.finals.len() - self.final_steps_left())
    }

    fn replace_table(&mut self, table: Dataflow, inheritance: Inheritance, workers: &mut Workers) {
        self.stop(workers);
        self.files().for_each(|file| workers.delete(&Blob::Stored(file)));
        *self = Dataflow { saving: std::mem::take(&mut self.saving), inheritance, ..table };
    }
}
