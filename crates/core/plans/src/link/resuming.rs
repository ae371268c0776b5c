//! Lets a link go on under a new planner.
//!
//! Its savepoint has its tip, and the outputs that are no files: the small ones, the notes of its segments and buckets,
//! and the [copies](super::saving) of files. The successor makes again whatever else it needs.

use contrail_machine::{InstructionCount, Span};
use contrail_scheduler::{Blob, Plan, PlanContext, Savepoint, Stored};
use serde::{Deserialize, Serialize};

use super::{
    Course, LinkPlan,
    saving::Setbacks,
    wave::{SavedWave, WaveRun},
};
use crate::{
    savepoint::SavedState,
    slot::Slot,
    table::{Cell, Table},
};

/// A link as it would be after the loss of all its workers.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct SavedLink {
    setbacks: Setbacks,
    course: Course,
    wave: Option<SavedWave>,
    /// Each with the hash of its summary, and its bundle.
    prepared: Vec<(Span, Option<u128>, Vec<Blob>)>,
}

/// Is greater for a link that has come further: by its tip, by its wave, and by its prepared instructions.
type Headway = (InstructionCount, Vec<usize>, u64);

/// Whether a link builds on what an earlier planner has stored.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) enum Inheritance {
    #[default]
    None,
    Taken(Headway),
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
    /// It leaves out the segments, the wave and the prepared epochs, as far as it would not fit in a message otherwise.
    pub(super) fn to_savepoint(&self) -> Option<Savepoint> {
        let lasting = |slot: &Slot| self.saving.lasting_blobs(slot);
        let prepared = |cell: &Cell| Some((cell.span, cell.made_from, lasting(&cell.slots[0])?));
        let mut saved = SavedLink {
            setbacks: self.saving.setbacks,
            course: self.course.clone(),
            wave: self.run.saved(lasting),
            prepared: self.table.cells.iter().filter_map(prepared).collect(),
        };
        let cuts: [fn(&mut SavedLink); 4] = [
            |_| {},
            |saved| saved.wave.iter_mut().for_each(SavedWave::forget_segments),
            |saved| saved.wave = None,
            |saved| saved.prepared.clear(),
        ];
        cuts.into_iter().find_map(|cut| {
            cut(&mut saved);
            saved.to_savepoint()
        })
    }

    /// Returns whether the earlier planner had come further, so that its state has replaced this one.
    pub(super) fn inherit(&mut self, saved: SavedLink, context: &mut PlanContext) -> bool {
        if self.verdict.is_some() || self.is_done || self.inheritance == Inheritance::Renounced {
            return false;
        }
        self.saving.inherit(saved.setbacks, context);
        let Some((course, run, table)) = self.state_of(saved) else { return false };
        let own = headway(&run, &table);
        let is_known = matches!(&self.inheritance, Inheritance::Taken(taken) if own <= *taken);
        if is_known || own <= headway(&self.run, &self.table) {
            return false;
        }
        self.replace_state((course, run, table), context);
        self.inheritance = Inheritance::Taken(own);
        true
    }

    /// For a link that has missed an object in the store. Returns whether it has begun again. If it failed instead,
    /// its next attempt would inherit the same.
    pub(super) fn renounce_inheritance(&mut self, context: &mut PlanContext) -> bool {
        let is_inherited = matches!(self.inheritance, Inheritance::Taken(_));
        if is_inherited {
            let LinkPlan { course, run, table, .. } = LinkPlan::new(self.table.job.clone());
            self.replace_state((course, run, table), context);
            self.inheritance = Inheritance::Renounced;
        }
        is_inherited
    }

    fn replace_state(&mut self, state: (Course, WaveRun, Table), context: &mut PlanContext) {
        self.withdraw_all(context);
        self.files().into_iter().for_each(|file| context.delete(&Blob::Stored(file)));
        context.start_over();
        (self.course, self.run, self.table) = state;
        self.is_done =
            self.table.job.backlog().is_some() && self.run.wave.start == self.table.span.end;
    }

    /// `None` if no planner of this link can have made the savepoint.
    fn state_of(&self, saved: SavedLink) -> Option<(Course, WaveRun, Table)> {
        let (SavedLink { course, wave, prepared, .. }, job) = (saved, &self.table.job);
        let run = match wave {
            Some(wave) => WaveRun::resumed(course.next_wave(job), wave)?,
            None => WaveRun::new(course.next_wave(job)),
        };
        let (mut table, whole) = (Table::new(job.clone(), 0), job.span());
        let cell = |span, made_from| Cell { made_from, ..Cell::new(span, table.stages) };
        let mut known = Vec::from_iter(prepared.into_iter().map(|(span, made_from, blobs)| {
            let blobs = (blobs.len() == 1).then_some(blobs);
            Cell { slots: vec![Slot::of_lasting_blobs(blobs)], ..cell(span, made_from) }
        }));
        known.extend(run.epochs.iter().map(|&(span, made_from)| cell(span, made_from)));
        known.sort_by_key(|cell| cell.span.start);
        known.dedup_by_key(|cell| (cell.span, cell.made_from));

        let mut cut = run.stored_until();
        let mut cells = vec![cell(Span { end: cut, ..whole }, None)];
        for known in known.into_iter().chain([cell(Span { start: whole.end, ..whole }, None)]) {
            (cut <= known.span.start && known.span.start <= known.span.end).then_some(())?;
            let gap =
                Span { start: std::mem::replace(&mut cut, known.span.end), end: known.span.start };
            cells.extend([cell(gap, None), known]);
        }
        cells.retain(|cell| !cell.span.is_empty());
        (table.cells, table.pinned) = (cells, run.unstored_span());
        let is_sound = whole.start <= run.wave.start && run.wave.start <= run.stored_until();
        (is_sound && course.wave_instructions > 0).then_some((course, run, table))
    }
}

fn headway(run: &WaveRun, table: &Table) -> Headway {
    let prepared = table.cells.iter().filter(|cell| cell.slots[0].is_done);
    (run.wave.start, run.headway(), prepared.map(|cell| cell.span.len()).sum())
}
