//! Cuts the parts of a linked query into ranges that can be written side by side.
//!
//! Text is delivered in order, and a task stops once its share of unread text is full. So if parts have more text
//! than that, all cores but one wait, and the reader waits for that one. How much text a part has shows only as
//! it is written, and each range reads its history again. So parts stay whole until that stall is seen.

use std::ops::Range;

use contrail_scheduler::PlanContext;

use crate::{
    Method, Work,
    independent::{IndependentPlan, Step},
    slot::Slot,
    tuning::{RANGE_SHRINK_FACTOR, RANGES_PER_PART_MAX},
};

impl IndependentPlan {
    /// If the reader waits for one long step while later ones wait for the reader, begins again with shorter ones.
    pub(crate) fn shorten_ranges(&mut self, context: &mut PlanContext) {
        let Some(Step { work: Some(Work::Read { part, positions }), slot: next }) =
            self.steps.front()
        else {
            return;
        };
        let share = context.limits().unread_text_bytes;
        let is_held_back = |step: &Step| !step.slot.is_done && step.slot.unread_bytes() > share;
        let is_stalled = next.taken_blob_bytes > share
            && !next.is_done
            && next.parts.is_empty()
            && self.steps.iter().any(is_held_back);
        // A part's share of a query's ends depends on where it was cut, and the text must not.
        if !is_stalled || self.job.query.ends || len(positions) <= self.positions_min(*part) {
            return;
        }
        self.positions_max = len(positions).div_ceil(RANGE_SHRINK_FACTOR);
        for index in 0..self.steps.len() {
            if self.cut_of(index).is_some() {
                self.erase(index, context);
            }
        }
    }

    /// The client has a step's text. If that was little, later steps may be longer again.
    pub(crate) fn lengthen_ranges(&mut self, delivered: &Step, context: &PlanContext) {
        if let Some(Work::Read { positions, .. }) = &delivered.work
            && len(positions) >= self.positions_max
            && delivered.slot.taken_blob_bytes
                < context.limits().unread_text_bytes / (2 * RANGE_SHRINK_FACTOR)
        {
            self.positions_max = self.positions_max.saturating_mul(2);
        }
    }

    /// Makes what is too much for a step that has not begun into the next step.
    pub(crate) fn cut_range(&mut self, index: usize) {
        if let Some(cut) = self.cut_of(index)
            && let Some(Work::Read { part, positions }) = &mut self.steps[index].work
        {
            let rest = Work::Read {
                part: *part,
                positions: cut..std::mem::replace(&mut positions.end, cut),
            };
            self.steps.insert(index + 1, Step { work: Some(rest), slot: Slot::default() });
        }
    }

    /// Where the step should end, if it is too long.
    fn cut_of(&self, index: usize) -> Option<u64> {
        let Some(Work::Read { part, positions }) = &self.steps[index].work else { return None };
        let most = self.positions_max.max(self.positions_min(*part));
        (len(positions) > most).then(|| positions.start + most)
    }

    fn positions_min(&self, part: usize) -> u64 {
        let Method::Read { parts, .. } = &self.job.method else { unreachable!("it has parts") };
        len(&parts[part].positions).div_ceil(RANGES_PER_PART_MAX).max(1)
    }
}

fn len(positions: &Range<u64>) -> u64 {
    positions.end.saturating_sub(positions.start)
}
