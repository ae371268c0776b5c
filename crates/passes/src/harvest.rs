//! From the labels that reach an epoch's own events to its findings.

use std::ops::Range as Indexes;

use contrail_query::{Range, Row};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{
    Allowance, Cursor, Findings, Interrupted, Passage,
    findings::{Writer, append},
    labels::{Label, Labels},
};

/// It is shown an epoch's summaries in the order of the run, whichever way the pass went.
#[derive(Debug)]
pub struct Harvest {
    pub(crate) writer: Writer,
    /// Going backward, runs of sources in ascending order, each with the number of its sinks.
    sources: Vec<(Range, u32)>,
    /// Every distinct list of sinks, and its number.
    sinks: FxHashMap<Vec<Range>, u32>,
}

/// Cuts the sinks into pieces, so that each of some ranges is made of whole pieces.
struct Cuts(Vec<u64>);

/// Sources are sorted out to their sinks in rounds. Each reads them all, so it writes at least as
/// many runs, or this many.
const LEAST_RUNS_PER_ROUND: usize = 1 << 20;

impl Harvest {
    pub fn new(from: Cursor, allowance: Allowance) -> Harvest {
        let writer = Writer::new(from, allowance);
        Harvest { writer, sources: Vec::new(), sinks: FxHashMap::default() }
    }

    /// No later summary can add to it.
    pub fn is_full(&self) -> bool {
        self.writer.next_sink().is_none()
    }

    /// Turns sources with their sinks inside out, if the pass went backward.
    pub fn finish(self, should_stop: &dyn Fn() -> bool) -> Result<Findings, Interrupted> {
        let Harvest { mut writer, sources, sinks } = self;
        let cuts = Cuts::new(sinks.keys().flatten().copied());
        let mut pieces = vec![Vec::new(); sinks.len()];
        for (list, number) in sinks {
            pieces[number as usize] = list.into_iter().map(|run| cuts.pieces_of(run)).collect();
        }
        let sizes = cuts.count_runs(&pieces, &sources);

        while let Some(sink) = writer.next_sink() {
            let (first, mut room) = (cuts.piece_at(sink), sources.len().max(LEAST_RUNS_PER_ROUND));
            let fits = |size: &&usize| room.checked_sub(**size).map(|left| room = left).is_some();
            let fitting = sizes[first..].iter().take_while(fits);
            let mut lists: Vec<_> = fitting.map(|&size| Vec::with_capacity(size)).collect();
            if should_stop() {
                return Err(Interrupted);
            }
            if lists.is_empty() {
                break;
            }
            let round = first..first + lists.len();
            let in_round: Vec<_> = pieces.iter().map(|own| clipped(own, &round)).collect();
            for &(run, number) in &sources {
                for own in &in_round[number as usize] {
                    lists[own.clone()].iter_mut().for_each(|list| append(list, run));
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
        let (mut numbers, mut list) = (vec![None; labels.sets().len()], Vec::new());
        for &(run, label) in found {
            let number = match numbers[label.index()] {
                Some(number) => number,
                None => {
                    list.clear();
                    labels.settle(label, should_stop)?.runs(0, usize::MAX, &mut list);
                    let (known, fresh) = (self.sinks.get(&list).copied(), self.sinks.len() as u32);
                    let number = known.unwrap_or(fresh);
                    self.sinks.extend(known.is_none().then(|| (list.clone(), fresh)));
                    *numbers[label.index()].insert(number)
                }
            };
            match self.sources.last_mut() {
                Some((last, own)) if *own == number && last.last + 1 == run.first => {
                    last.last = run.last;
                }
                _ => self.sources.push((run, number)),
            }
        }
        Ok(())
    }
}

/// The parts of `pieces` that lie in `round`, counted from its start.
fn clipped(pieces: &[Indexes<usize>], round: &Indexes<usize>) -> Vec<Indexes<usize>> {
    let rest = pieces[pieces.partition_point(|own| own.end <= round.start)..].iter();
    let clip = |index: usize| index.clamp(round.start, round.end) - round.start;
    rest.take_while(|own| own.start < round.end).map(|own| clip(own.start)..clip(own.end)).collect()
}

impl Cuts {
    fn new(ranges: impl Iterator<Item = Range>) -> Cuts {
        let cuts: FxHashSet<u64> = ranges.flat_map(|range| [range.first, range.last + 1]).collect();
        let mut cuts: Vec<u64> = cuts.into_iter().collect();
        cuts.sort_unstable();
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
    fn count_runs(&self, pieces: &[Vec<Indexes<usize>>], sources: &[(Range, u32)]) -> Vec<usize> {
        let (mut uses, mut sizes) =
            (vec![0; pieces.len()], vec![0; self.0.len().saturating_sub(1)]);
        sources.iter().for_each(|&(_, number)| uses[number as usize] += 1);
        for (own, uses) in pieces.iter().zip(uses) {
            own.iter().cloned().flatten().for_each(|piece| sizes[piece] += uses);
        }
        sizes
    }
}
