//! From the labels that reach an epoch's own events to its findings.

use std::{hash::BuildHasher, ops::Range as Indexes};

use contrail_query::{Range, Row};
use contrail_summary::gallop;
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::{
    Allowance, Cursor, Findings, Interrupted, Passage,
    findings::{Writer, append},
    labels::{Label, Labels},
    lookout::Lookout,
};

/// It is shown an epoch's summaries in the order of the run, whichever way the pass went.
#[derive(Debug)]
pub struct Harvest {
    pub(crate) writer: Writer,
    /// Going backward, runs of sources in ascending order, each with the number of its sinks.
    sources: Vec<(Range, u32)>,
    sinks: Lists<Range>,
    /// The numbers of recent lists of sinks, by their hash, so that few are listed twice.
    known: FxHashMap<u64, u32>,
}

/// Numbered lists, end to end. There may be one for each byte of an event.
#[derive(Debug)]
struct Lists<T> {
    items: Vec<T>,
    bounds: Vec<usize>,
}

/// Cuts the sinks into pieces, so that each of some ranges is made of whole pieces.
struct Cuts(Vec<u64>);

/// Sources are sorted out to their sinks in rounds. Each reads them all, so it writes at least as
/// many runs, or this many.
const LEAST_RUNS_PER_ROUND: usize = 1 << 20;
/// Beside its runs, a piece's list takes the room of this many.
const RUNS_PER_LIST: usize = 3;
/// A table doubles all at once, so a large one could pass the memory limit unseen.
const MOST_KNOWN_LISTS: usize = 1 << 17;
const RECENT_CUTS: usize = 1024;

impl Harvest {
    pub fn new(from: Cursor, allowance: Allowance) -> Harvest {
        let writer = Writer::new(from, allowance);
        let sinks = Lists { items: Vec::new(), bounds: vec![0] };
        Harvest { writer, sources: Vec::new(), sinks, known: FxHashMap::default() }
    }

    /// No later summary can add to it.
    pub fn is_full(&self) -> bool {
        self.writer.next_sink().is_none()
    }

    /// Turns sources with their sinks inside out, if the pass went backward.
    pub fn finish(self, should_stop: &dyn Fn() -> bool) -> Result<Findings, Interrupted> {
        let Harvest { mut writer, sources, sinks: Lists { items, bounds }, .. } = self;
        let lookout = Lookout::new(should_stop);
        let cuts = Cuts::new(lookout.watch(&items));
        lookout.verdict()?;
        let items = items.into_iter().map(|run| cuts.pieces_of(run)).collect();
        let pieces = Lists { items, bounds };
        let sizes = cuts.count_runs(&pieces, &sources, &lookout)?;

        while let Some(sink) = writer.next_sink() {
            let first = cuts.piece_at(sink);
            let mut room = sources.len().max(LEAST_RUNS_PER_ROUND) + RUNS_PER_LIST;
            let fits = |size: &&usize| {
                room.checked_sub(**size + RUNS_PER_LIST).map(|left| room = left).is_some()
            };
            let fitting = lookout.watch(sizes[first..].iter().take_while(fits));
            let mut lists: Vec<_> = fitting.map(|&size| Vec::with_capacity(size)).collect();
            lookout.verdict()?;
            if lists.is_empty() {
                break;
            }
            let round = first..first + lists.len();
            for &(run, number) in &sources {
                lookout.count(1)?;
                for own in clipped(pieces.get(number), &round) {
                    lookout.count(own.len())?;
                    lists[own].iter_mut().for_each(|list| append(list, run));
                }
            }
            round.zip(lists).for_each(|(piece, list)| writer.add_list(cuts.sinks_of(piece), &list));
        }
        Ok(writer.finish())
    }

    /// The rows of a harvest that is within its allowance.
    pub fn into_rows(self) -> Vec<Row> {
        let findings = self.finish(&|| false).expect("nothing interrupts it");
        let page = findings.page(Cursor::default(), usize::MAX).expect("it starts at the start");
        page.passages().expect("just written").into_iter().flat_map(Passage::into_rows).collect()
    }

    /// Takes sinks in ascending order, each with the label of its sources.
    pub(crate) fn add_sinks(
        &mut self,
        found: &[(Range, Label)],
        labels: &mut Labels,
        should_stop: &dyn Fn() -> bool,
    ) -> Result<(), Interrupted> {
        let are_alike =
            |a: &(Range, Label), b: &(Range, Label)| a.1 == b.1 && a.0.last + 1 == b.0.first;
        for alike in found.chunk_by(are_alike) {
            let sinks = Range { first: alike[0].0.first, last: alike[alike.len() - 1].0.last };
            if self.writer.next_sink().is_some_and(|next| next <= sinks.last) {
                let set = labels.settle(alike[0].1, should_stop)?;
                self.writer.add(sinks, |from, limit, runs| set.runs(from, limit, runs));
            }
        }
        Ok(())
    }

    /// Takes sources in ascending order, each with the label of its sinks.
    pub(crate) fn add_sources(
        &mut self,
        found: &[(Range, Label)],
        labels: &mut Labels,
        should_stop: &dyn Fn() -> bool,
    ) -> Result<(), Interrupted> {
        // For each label, one more than its number. Zeros take no memory until they are written.
        let (mut numbers, mut list) = (vec![0; labels.sets().len()], Vec::new());
        let lookout = Lookout::new(should_stop);
        for &(run, label) in found {
            lookout.count(1)?;
            if numbers[label.index()] == 0 {
                list.clear();
                labels.settle(label, should_stop)?.runs(0, usize::MAX, &mut list);
                lookout.count(list.len())?;
                numbers[label.index()] = self.number_of(&list) + 1;
            }
            let number = numbers[label.index()] - 1;
            match self.sources.last_mut() {
                Some((last, own)) if *own == number && last.last + 1 == run.first => {
                    last.last = run.last;
                }
                _ => self.sources.push((run, number)),
            }
        }
        Ok(())
    }

    fn number_of(&mut self, list: &[Range]) -> u32 {
        let hash = FxBuildHasher.hash_one(list);
        if let Some(&number) = self.known.get(&hash)
            && self.sinks.get(number) == list
        {
            return number;
        }
        if self.known.len() == MOST_KNOWN_LISTS {
            self.known.clear();
        }
        let number = self.sinks.len() as u32;
        self.sinks.items.extend_from_slice(list);
        self.sinks.bounds.push(self.sinks.items.len());
        self.known.insert(hash, number);
        number
    }
}

impl<T> Lists<T> {
    fn len(&self) -> usize {
        self.bounds.len() - 1
    }

    #[inline]
    fn get(&self, number: u32) -> &[T] {
        &self.items[self.bounds[number as usize]..self.bounds[number as usize + 1]]
    }
}

/// The parts of `pieces` that lie in `round`, counted from its start.
#[inline]
fn clipped(
    pieces: &[Indexes<usize>],
    round: &Indexes<usize>,
) -> impl Iterator<Item = Indexes<usize>> {
    let rest = pieces[gallop(pieces, |own| own.end <= round.start)..].iter();
    let clip = |index: usize| index.clamp(round.start, round.end) - round.start;
    rest.take_while(|own| own.start < round.end).map(move |own| clip(own.start)..clip(own.end))
}

impl Cuts {
    fn new<'a>(ranges: impl Iterator<Item = &'a Range>) -> Cuts {
        // Most lists end where others do, and this spares the sort most of the repeats.
        let mut recent = [u64::MAX; RECENT_CUTS];
        let is_new = |&cut: &u64| {
            let slot = FxBuildHasher.hash_one(cut) as usize % RECENT_CUTS;
            std::mem::replace(&mut recent[slot], cut) != cut
        };
        let ends = ranges.flat_map(|range| [range.first, range.last + 1]);
        let mut cuts: Vec<u64> = ends.filter(is_new).collect();
        cuts.sort_unstable();
        cuts.dedup();
        cuts.shrink_to_fit();
        Cuts(cuts)
    }

    /// The first piece that does not end before `sink`.
    fn piece_at(&self, sink: u64) -> usize {
        self.0.partition_point(|&cut| cut <= sink).saturating_sub(1)
    }

    fn pieces_of(&self, range: Range) -> Indexes<usize> {
        self.piece_at(range.first)..self.piece_at(range.last + 1)
    }

    fn sinks_of(&self, piece: usize) -> Range {
        Range { first: self.0[piece], last: self.0[piece + 1] - 1 }
    }

    /// For each piece, how many of `sources` it has. `pieces` has those of each list of sinks.
    fn count_runs(
        &self,
        pieces: &Lists<Indexes<usize>>,
        sources: &[(Range, u32)],
        lookout: &Lookout<'_>,
    ) -> Result<Vec<usize>, Interrupted> {
        let (mut uses, mut sizes) =
            (vec![0; pieces.len()], vec![0; self.0.len().saturating_sub(1)]);
        lookout.watch(sources).for_each(|&(_, number)| uses[number as usize] += 1);
        for (number, uses) in (0..).zip(uses) {
            let own = pieces.get(number).iter().cloned().flatten();
            lookout.watch(own).for_each(|piece| sizes[piece] += uses);
        }
        lookout.verdict().map(|()| sizes)
    }
}
