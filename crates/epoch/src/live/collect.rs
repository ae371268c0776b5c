//! Drops what no register, word or output leads to, and renumbers the rest. The log is in
//! topological order, so that takes one sweep each way and no stack.

use super::{
    Term, Tracker,
    log::Entry,
    shadow::{mixed_index, mixed_term},
};
use crate::{
    pages,
    prefetch::{CACHE_LINE_BYTES, prefetch, with_later},
};

/// Working space, kept because fresh memory costs more than the work.
#[derive(Default)]
pub(crate) struct Collector {
    marks: Marks,
    /// The words that hold a young node or are mixed, each with what it will hold.
    holders: Vec<(u32, Term)>,
    mixed: Vec<[Term; 4]>,
    /// For each word of the marks, how many nodes before it are dead.
    dead_before: Vec<u32>,
}

/// A bit for each node from the first young one on.
#[derive(Default)]
pub(super) struct Marks {
    first: usize,
    /// Every other term is sent to this spare place, which saves a branch that cannot be foreseen.
    spare: usize,
    words: Vec<u64>,
}

/// How far ahead of itself a sweep fetches the log, in words of the marks.
const WORDS_AHEAD: usize = 8;

impl Collector {
    /// Looks only at the nodes from `young` on, which is 0 or where the last collection left off.
    /// No older node can lead to them.
    pub(crate) fn collect(&mut self, tracker: &mut Tracker, young: usize) {
        let Collector { marks, holders, mixed, dead_before } = self;
        let Tracker { registers, shadow, log, sent, .. } = tracker;
        marks.reset(young, log.len());
        holders.clear();
        shadow.for_each_change(|address, term| {
            if marks.covers(term) | mixed_index(term).is_some() {
                holders.push((address, term));
            }
        });
        pages::empty_with_room(mixed, shadow.mixed.capacity());
        for (_, term) in holders.iter_mut() {
            if let Some(index) = mixed_index(*term) {
                *term = mixed_term(mixed.len());
                mixed.push(shadow.mixed[index]);
            }
        }
        std::mem::swap(mixed, &mut shadow.mixed);

        holders.iter().for_each(|&(_, term)| marks.mark(term));
        registers.iter().chain(shadow.mixed.as_flattened()).for_each(|&term| marks.mark(term));
        let first_run = if young == 0 { 0 } else { sent.old };
        sent.old = sent.runs.len();
        let runs = &mut sent.runs[first_run..];
        runs.iter().for_each(|run| marks.mark(run.first));
        marks.spread(&log.entries);

        dead_before.clear();
        dead_before.extend(
            marks
                .words
                .iter()
                .scan(0, |dead, word| Some(std::mem::replace(dead, *dead + word.count_zeros()))),
        );
        // What is not young lands on the first bit of the spare word, and so stays as it is.
        dead_before[marks.spare / 64] = 0;
        let renumber = |term: Term| {
            let index = marks.index_of(term);
            let within = (!marks.words[index / 64] & ((1 << (index % 64)) - 1)).count_ones();
            term.moved_back(dead_before[index / 64] + within)
        };
        let mut next = young;
        marks.for_each(&mut log.entries, |entries, index| {
            entries[next] = entries[index].map(renumber);
            next += 1;
        });
        log.entries.truncate(next);
        log.forget_recent();
        for (&(address, term), &(later, _)) in with_later(holders) {
            shadow.prefetch(later);
            shadow.set(address, renumber(term));
        }
        let others = registers.iter_mut().chain(shadow.mixed.as_flattened_mut());
        others.for_each(|term| *term = renumber(*term));
        runs.iter_mut().for_each(|run| run.first = renumber(run.first));
    }
}

impl Marks {
    pub(super) fn reset(&mut self, first: usize, end: usize) {
        (self.first, self.spare) = (first, (end - first).next_multiple_of(64));
        self.words.clear();
        self.words.resize(self.spare / 64 + 1, 0);
    }

    #[inline(always)]
    pub(super) fn mark(&mut self, term: Term) {
        let index = self.index_of(term);
        self.words[index / 64] |= 1 << (index % 64);
    }

    /// Marks all that the marked nodes are made from.
    pub(super) fn spread(&mut self, entries: &[Entry]) {
        let entries = &entries[self.first..];
        for word_index in (0..self.spare / 64).rev() {
            prefetch_word(entries, word_index.wrapping_sub(WORDS_AHEAD));
            // In rounds, so that a step does not wait for the mark that the step before has made.
            let mut done = 0;
            while self.words[word_index] != done {
                let round = self.words[word_index] & !done;
                done |= round;
                for index in members(word_index, round) {
                    entries[index].iter().for_each(|&term| self.mark(term));
                }
            }
        }
    }

    pub(super) fn count(&self) -> usize {
        self.words[..self.spare / 64].iter().map(|word| word.count_ones() as usize).sum()
    }

    /// Visits the index of each marked node, in the order of the log.
    #[inline(always)]
    pub(super) fn for_each(
        &self,
        entries: &mut [Entry],
        mut visit: impl FnMut(&mut [Entry], usize),
    ) {
        for (word_index, &word) in self.words[..self.spare / 64].iter().enumerate() {
            prefetch_word(&entries[self.first..], word_index + WORDS_AHEAD);
            members(word_index, word).for_each(|index| visit(entries, self.first + index));
        }
    }

    #[inline(always)]
    fn covers(&self, term: Term) -> bool {
        self.index_of(term) != self.spare
    }

    #[inline(always)]
    fn index_of(&self, term: Term) -> usize {
        term.node().wrapping_sub(self.first).min(self.spare)
    }
}

#[inline(always)]
fn prefetch_word(entries: &[Entry], word_index: usize) {
    for offset in (0..64).step_by(CACHE_LINE_BYTES / size_of::<Entry>()) {
        prefetch(entries, word_index.wrapping_mul(64) + offset);
    }
}

#[inline(always)]
fn members(word_index: usize, mut word: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let bit = (word != 0).then(|| word.trailing_zeros())?;
        word &= word - 1;
        Some(word_index * 64 + bit as usize)
    })
}
