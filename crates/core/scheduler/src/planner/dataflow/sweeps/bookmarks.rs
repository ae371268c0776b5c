//! Saves the pass now and then, and goes on from the furthest bookmark that is left.
//!
//! A few workers take turns, and each keeps only its latest. So losing one of them costs a period of the chain, and
//! losing the planner or the coordinator no more.

use contrail_machine::{InstructionCount, Span};

use super::{Dataflow, Interval, Role, Sweeps};
use crate::{
    Blob, NodeId, Work,
    context::Context,
    planner::{dataflow::Target, workers::Workers},
    stage::Direction,
    sweep::{Bookmark, Mark},
    tuning::{BOOKMARK_BYTES_PER_TICK, BOOKMARK_HOLDERS, BOOKMARK_PERIOD},
};

impl Dataflow {
    /// Whether an earlier planner has swept some of the run.
    pub(in crate::planner) fn has_bookmark(&self, workers: &Workers) -> bool {
        workers.live().any(|(_, view)| view.bookmarks.contains_key(&self.id))
    }

    pub(super) fn choose_base(&mut self, workers: &mut Workers) {
        let (id, sweeps) = (self.id, self.sweeps_mut());
        let held = workers.live().filter_map(|(_, view)| view.bookmarks.get(&id));
        let inline = sweeps.base.iter().filter(|base| base.blob.stored().is_none());
        let usable = held.chain(inline).filter(|bookmark| sweeps.can_go_on_from(bookmark.mark));
        let merit =
            |it: &&Bookmark| (sweeps.distance(it.mark.cut), sweeps.base.as_ref() == Some(it));
        let best = usable.max_by_key(merit).cloned();
        if best == sweeps.base {
            return;
        }
        let old_cut = sweeps.base_cut();
        sweeps.base = best;
        let cut = sweeps.base_cut();
        let is_ahead = sweeps.distance(cut) > sweeps.distance(old_cut);
        let between = Span { start: cut.min(old_cut), end: cut.max(old_cut) };
        self.erase_assembly(workers);
        if is_ahead {
            return self.remove_intervals_within(between, workers);
        }
        self.withdraw_bookmark(workers);
        self.withdraw_if_unfed(0, workers);
        if !between.is_empty() {
            self.sweeps_mut().intervals.push_front(Interval::new(between));
        }
    }

    pub(super) fn start_bookmark(&mut self, workers: &mut Workers, context: &mut Context) {
        let sweeps = self.sweeps_mut();
        // Each bookmark copies all earlier findings, so large ones are made less often.
        let bytes = sweeps.base.as_ref().map_or(0, |base| base.blob.len());
        let period = BOOKMARK_PERIOD + bytes / BOOKMARK_BYTES_PER_TICK;
        if sweeps.bookmarking.is_some() || context.now.since(sweeps.bookmarked_at) < period {
            return;
        }
        let Some(work) = sweeps.next_bookmark(context.limits.kept_rows_bytes) else { return };
        let Some(worker) = self.choose_holder(workers, context) else { return };
        let target = Target::Sweeps(Role::Bookmark);
        let task = self.start(target, work, (worker, 0), None, workers, context);
        let sweeps = self.sweeps_mut();
        (sweeps.bookmarking, sweeps.bookmarked_at) = (Some(task), context.now);
    }

    pub(super) fn withdraw_bookmark(&mut self, workers: &mut Workers) {
        if let Some(task) = self.sweeps_mut().bookmarking {
            self.withdraw(task, workers);
        }
    }

    /// Of the first few workers, the one whose bookmark is the oldest.
    fn choose_holder(&self, workers: &Workers, context: &Context) -> Option<NodeId> {
        let (sweeps, appetite) = (self.sweeps.as_ref()?, self.appetites[self.stages.len()]);
        let held = |worker: &NodeId| {
            let bookmark = workers.views[worker].bookmarks.get(&self.id);
            bookmark.map(|bookmark| sweeps.distance(bookmark.mark.cut))
        };
        let usable = workers.usable(appetite, context.now);
        usable.into_iter().take(BOOKMARK_HOLDERS).min_by_key(held)
    }

    /// `crossed` begins where the first interval does.
    fn remove_intervals_within(&mut self, crossed: Span, workers: &mut Workers) {
        while crossed.includes(self.sweeps_mut().intervals[0].span) {
            self.remove_interval(0, workers);
        }
        if crossed.overlaps(self.sweeps_mut().intervals[0].span) {
            self.erase_interval(0, workers);
            let Sweeps { direction, intervals, .. } = self.sweeps_mut();
            intervals[0].span = direction.beyond(crossed, intervals[0].span);
        }
        // The frontier that it was told of has just been deleted.
        self.withdraw_if_unfed(0, workers);
    }
}

impl Sweeps {
    pub(super) fn base_cut(&self) -> InstructionCount {
        self.base.as_ref().map_or(self.direction.entry(self.span), |base| base.mark.cut)
    }

    fn distance(&self, cut: InstructionCount) -> u64 {
        cut.0.abs_diff(self.direction.entry(self.span).0)
    }

    fn can_go_on_from(&self, Mark { cut, text_bytes, has_findings }: Mark) -> bool {
        let is_read = self.direction == Direction::Forward && text_bytes <= self.client_offset;
        self.span.start < cut && cut < self.span.end && (has_findings || is_read)
    }

    /// It covers the finished intervals whose rows the client has, as far as the next has taken their frontier.
    fn next_bookmark(&self, kept_rows_bytes: u64) -> Option<Work> {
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
                && self.base.as_ref().is_none_or(|base| base.mark.has_findings)
                && covered.flat_map(|interval| interval.attempt.swept).all(|it| it.has_findings));
        findings.retain(|_| has_findings);
        let mark = Mark { cut: self.direction.exit(last.span), text_bytes, has_findings };
        Some(Work::Bookmark { mark, frontier: last.frontier.clone()?, findings })
    }
}
