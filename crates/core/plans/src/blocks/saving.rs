//! Saves the pass now and then, and goes on from the furthest saved pass that is left.
//!
//! A few workers take turns, and each keeps only its latest. So losing one of them costs a period of the chain. The job's
//! savepoint names them all, so losing the planner or the coordinator costs no more.

use std::collections::BTreeMap;

use contrail_machine::{InstructionCount, Span};
use contrail_scheduler::{
    Blob, Direction, NodeId, Output, Placement, Plan, PlanContext, Savepoint, Stored, TaskId, Tick,
    tuning::{SAVEPOINT_HOLDERS, SAVEPOINT_PERIOD},
};
use serde::{Deserialize, Serialize};

use super::{BlocksPlan, Interval, PassPosition};
use crate::{Work, savepoint::SavedState, tuning::SAVEPOINT_BYTES_PER_TICK, work::OTHER_WORK};

/// The latest that each worker has made.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct SavedPasses(pub(super) BTreeMap<NodeId, SavedPass>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct SavedPass {
    pub(super) position: PassPosition,
    pub(super) blob: Blob,
}

#[derive(Debug)]
pub(super) struct Saving {
    pub(super) passes: SavedPasses,
    pub(super) running: Option<SavingTask>,
    began_at: Tick,
    /// One for each pass that was saved since the last savepoint: what it has replaced, which that savepoint still names.
    replaced: Vec<Blob>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct SavingTask {
    pub(super) task: TaskId,
    worker: NodeId,
    position: PassPosition,
}

impl SavedPasses {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Keeps the further of each worker's passes.
    pub(crate) fn inherit(&mut self, savepoint: &Savepoint, direction: Direction) {
        let rank = |pass: &SavedPass| {
            direction.rank(Span { start: pass.position.cut, end: pass.position.cut })
        };
        for (worker, pass) in SavedPasses::of(savepoint).unwrap_or_default().0 {
            if self.0.get(&worker).is_none_or(|known| rank(known) < rank(&pass)) {
                self.0.insert(worker, pass);
            }
        }
    }
}

impl SavedState for SavedPasses {
    const METHOD: &str = "blocks";

    fn files(&self) -> Vec<Stored> {
        self.0.values().filter_map(|pass| pass.blob.stored()).collect()
    }
}

impl SavedPass {
    pub(super) fn frontier(&self) -> Blob {
        self.blob.item(0)
    }

    pub(super) fn findings(&self) -> Blob {
        self.blob.item(1)
    }
}

impl Saving {
    pub(super) fn new(passes: SavedPasses, now: Tick) -> Saving {
        Saving { passes, running: None, began_at: now, replaced: Vec::new() }
    }

    pub(super) fn blobs(&self) -> impl Iterator<Item = &Blob> {
        self.passes.0.values().map(|pass| &pass.blob).chain(&self.replaced)
    }

    pub(super) fn savepoint(
        &mut self,
        is_due: bool,
        context: &mut PlanContext,
    ) -> Option<Savepoint> {
        let is_wanted = (is_due || !self.replaced.is_empty()) && !self.passes.is_empty();
        self.replaced.drain(..).for_each(|blob| context.delete(&blob));
        is_wanted.then(|| self.passes.to_savepoint())?
    }
}

impl BlocksPlan {
    pub(super) fn choose_base(&mut self, context: &mut PlanContext) {
        let is_at_hand = |pass: &&SavedPass| {
            pass.blob.stored().is_none_or(|file| context.worker(file.node).is_some())
        };
        let usable = self
            .saving
            .passes
            .0
            .values()
            .filter(is_at_hand)
            .filter(|pass| self.can_go_on_from(pass.position));
        let merit =
            |it: &&SavedPass| (self.distance(it.position.cut), self.base.as_ref() == Some(it));
        let best = usable.max_by_key(merit).cloned();
        if best == self.base {
            return;
        }
        let old_cut = self.base_cut();
        self.base = best;
        let cut = self.base_cut();
        let is_ahead = self.distance(cut) > self.distance(old_cut);
        let between = Span { start: cut.min(old_cut), end: cut.max(old_cut) };
        self.erase_assembly(context);
        if is_ahead {
            return self.remove_intervals_within(between, context);
        }
        self.withdraw_saving(context);
        self.withdraw_if_unfed(0, context);
        if !between.is_empty() {
            self.intervals.push_front(Interval::new(between));
        }
    }

    pub(super) fn start_saving(&mut self, context: &mut PlanContext) {
        // Each saved pass copies all earlier findings, so large ones are made less often.
        let bytes = self.base.as_ref().map_or(0, |base| base.blob.len());
        let period = SAVEPOINT_PERIOD + bytes / SAVEPOINT_BYTES_PER_TICK;
        if self.saving.running.is_some() || context.now().since(self.saving.began_at) < period {
            return;
        }
        let Some(work @ Work::SavePass { position, .. }) =
            self.next_save(context.limits().kept_rows_bytes)
        else {
            return;
        };
        // Of the first few workers, the one whose saved pass is the oldest.
        let held = |worker: &NodeId| {
            self.saving.passes.0.get(worker).map(|pass| self.distance(pass.position.cut))
        };
        let holders = context.usable_workers(OTHER_WORK).into_iter().take(SAVEPOINT_HOLDERS);
        let Some(worker) = holders.min_by_key(held) else { return };
        let task = context.start(work.into_spec(&self.job), Placement::on(worker));
        (self.saving.running, self.saving.began_at) =
            (Some(SavingTask { task, worker, position }), context.now());
    }

    pub(super) fn finish_saving(&mut self, mut outputs: Vec<Output>, context: &PlanContext) {
        let Saving { passes, running, replaced, .. } = &mut self.saving;
        if let (Some(SavingTask { worker, position, .. }), Some(Output::Result(blob))) =
            (running.take(), outputs.pop())
        {
            replaced.push(
                passes
                    .0
                    .insert(worker, SavedPass { position, blob })
                    .map_or(Blob::EMPTY, |old| old.blob),
            );
            // Those of lost workers are older, and would otherwise add up without end.
            let lost = passes.0.extract_if(.., |&worker, _| context.worker(worker).is_none());
            replaced.extend(lost.map(|(_, old)| old.blob));
        }
    }

    pub(super) fn withdraw_saving(&mut self, context: &mut PlanContext) {
        if let Some(running) = self.saving.running {
            self.withdraw(running.task, context);
        }
    }

    /// `crossed` begins where the first interval does.
    fn remove_intervals_within(&mut self, crossed: Span, context: &mut PlanContext) {
        while crossed.includes(self.intervals[0].span) {
            self.remove_interval(0, context);
        }
        if crossed.overlaps(self.intervals[0].span) {
            self.erase_interval(0, context);
            let BlocksPlan { direction, intervals, .. } = self;
            intervals[0].span = direction.beyond(crossed, intervals[0].span);
        }
        // The frontier that it was told of has just been deleted.
        self.withdraw_if_unfed(0, context);
    }

    pub(super) fn base_cut(&self) -> InstructionCount {
        self.base.as_ref().map_or(self.direction.entry(self.span), |base| base.position.cut)
    }

    fn distance(&self, cut: InstructionCount) -> u64 {
        cut.0.abs_diff(self.direction.entry(self.span).0)
    }

    fn can_go_on_from(&self, PassPosition { cut, text_bytes, has_findings }: PassPosition) -> bool {
        let is_read = self.direction == Direction::Forward && text_bytes <= self.client_offset;
        self.span.start < cut && cut < self.span.end && (has_findings || is_read)
    }

    /// It covers the finished intervals whose rows the client has, as far as the next has taken their frontier.
    fn next_save(&self, kept_rows_bytes: u64) -> Option<Work> {
        let is_spent =
            |interval: &&Interval| interval.section.is_done && interval.section.parts.is_empty();
        let spent = self.intervals.iter().take_while(is_spent).count();
        let can_end_before = |&next: &usize| {
            self.intervals[next - 1].frontier.is_some()
                && self.intervals.get(next).is_some_and(|next| next.attempt.has_crossed)
        };
        let count = (1..=spent).rfind(can_end_before).filter(|_| !self.lacks_rows_of_base())?;
        let (covered, last) = (self.intervals.range(..count), &self.intervals[count - 1]);
        let lengths = covered.clone().map(|interval| interval.section.text_bytes);
        let text_bytes = lengths.fold(self.base_text_bytes(), u64::saturating_add);

        let mut findings = self.findings(count);
        let bytes = findings.iter().map(Blob::len).fold(0, u64::saturating_add);
        let has_findings = self.direction == Direction::Backward
            || (bytes <= kept_rows_bytes
                && self.base.as_ref().is_none_or(|base| base.position.has_findings)
                && covered.flat_map(|interval| interval.attempt.swept).all(|it| it.has_findings));
        findings.retain(|_| has_findings);
        let position =
            PassPosition { cut: self.direction.exit(last.span), text_bytes, has_findings };
        Some(Work::SavePass { position, frontier: last.frontier.clone()?, findings })
    }
}
