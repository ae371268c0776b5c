//! The answer of a pass over blocks, and how far the pass has come.

use contrail_machine::Span;
use contrail_scheduler::{
    Direction, EpochView, Home, Placement, PlacementHints, PlanContext, RetryKey,
};

use super::BlocksPlan;
use crate::{Work, tuning::INTERVALS_SHOWN_MAX, work::OTHER_WORK};

impl BlocksPlan {
    pub(super) fn start_assembly(&mut self, context: &mut PlanContext) {
        let (is_due, count) = match self.direction {
            Direction::Forward => (self.lacks_rows_of_base(), 0),
            Direction::Backward => {
                (self.intervals.iter().all(|it| it.section.is_done), self.intervals.len())
            }
        };
        if !is_due {
            return self.erase_assembly(context);
        } else if self.assembly.has_begun() {
            return;
        }
        let work = Work::Assemble { findings: self.findings(count) };
        let largest = work.files().into_iter().max_by_key(|file| file.bytes);
        let home = largest.map(|file| Home { worker: file.node, needs_store: false });
        if let Some(worker) = context.choose_worker(PlacementHints::urgent(OTHER_WORK, home)) {
            self.withdraw_saving(context);
            let placement =
                Placement { retry_key: Some(RetryKey::default()), ..Placement::on(worker) };
            self.assembly.task = Some(context.start(work.into_spec(&self.job), placement));
        }
    }

    /// What is crossed and what is uncut are shown in pieces of the usual length, so that counts show the progress.
    pub(super) fn views(&self, context: &PlanContext) -> Vec<EpochView> {
        let is_forward = self.direction == Direction::Forward;
        let view = |span: Span, is_made: bool, is_crossed: bool| EpochView {
            span,
            worker: None,
            instructions_replayed: if is_made { span.len() } else { 0 },
            sealed: is_made,
            reused: false,
            backward: is_crossed || is_forward,
            forward: is_crossed || !is_forward,
            thefts: 0,
            retries: 0,
        };
        let begun = self.intervals.iter().filter(|interval| interval.section.has_begun());
        let usual = begun.map(|interval| interval.span.len()).max().unwrap_or(u64::MAX);
        let len = usual.max(self.span.len() / INTERVALS_SHOWN_MAX);
        let pieces = |span: Span, is_crossed: bool| {
            let starts = (span.start.0..span.end.0).step_by(len as usize);
            let piece =
                move |start: u64| Span::new(start, start.saturating_add(len).min(span.end.0));
            starts.map(move |start| view(piece(start), is_crossed, is_crossed))
        };
        let (entry, cut) = (self.direction.entry(self.span), self.base_cut());
        let mut views =
            Vec::from_iter(pieces(Span { start: entry.min(cut), end: entry.max(cut) }, true));
        for interval in &self.intervals {
            if !interval.section.has_begun() {
                views.extend(pieces(interval.span, false));
                continue;
            }
            views.push(EpochView {
                worker: interval.section.task.map(|task| context.task(task).worker),
                thefts: interval.moves,
                ..view(interval.span, interval.attempt.made.is_some(), interval.attempt.has_crossed)
            });
        }
        views.sort_by_key(|view| view.span);
        views
    }

    pub(super) fn base_text_bytes(&self) -> u64 {
        self.base.as_ref().map_or(0, |base| base.position.text_bytes)
    }

    pub(super) fn lacks_rows_of_base(&self) -> bool {
        self.client_offset < self.base_text_bytes()
    }
}
