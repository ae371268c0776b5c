//! The sources that some locations hold at a cut, for a question about the state or about branches.
//!
//! Such a question replays the run from a cut to its sinks, and finds which locations those draw on.
//! The latest change of each location before the cut gives its name, and so its sources.

use std::ops::Range;

use contrail_machine::{InstructionCount, Span};
use contrail_query::Query;
use rustc_hash::FxHashMap;

use super::{Budget, Reader, store::Place};
use crate::{
    Error, Manifest, Objects, checks,
    error::ensure,
    events::INPUTS,
    keys::{LISTS, LOCATIONS, NO_NAME, Run, append, normalize, subtract},
    records::Records,
};

/// The locations that hold any of a query's sources.
#[derive(Debug, Default)]
pub struct Held {
    /// In ascending order, each with an index of `sets`.
    pub locations: Vec<(Range<u32>, usize)>,
    /// Maximal runs of what the answer calls the sources. None is empty.
    pub sets: Vec<Vec<contrail_query::Range>>,
}

/// Locations that each hold all of some keys.
struct Named {
    locations: Range<u32>,
    keys: Run,
}

/// In the list of names, as a root and as a set of its own.
const BYTES_PER_NAMED: usize = 128;

/// The latest cut at which the graph names all that a replay through `moment` can draw on.
pub(super) fn cut_before(
    manifest: &Manifest,
    moment: InstructionCount,
) -> Option<InstructionCount> {
    let segments = manifest.segments.iter();
    let complete = segments.take_while(|it| it.names_serve_from.is_some_and(|from| from <= moment));
    complete.last().map(|last| last.span.end)
}

/// `replayed` is that of the question's [`Part`](super::Part), and begins at the cut. `sources` covers
/// the selected inputs, and `locations` ascend.
pub fn held(
    manifest: &Manifest,
    query: &Query,
    [sources, replayed]: [Span; 2],
    locations: impl Iterator<Item = Range<u32>>,
    objects: &dyn Objects,
    budget: Budget,
) -> Result<Held, Error> {
    let end = manifest.segments.partition_point(|segment| segment.span.end <= replayed.start);
    let is_a_cut = end > 0 && manifest.segments[end - 1].span.end == replayed.start;
    ensure(is_a_cut, "no segment ends where the question's replay begins")?;
    let mut reader =
        Reader::new(manifest, query, [sources, Span::new(0, 0)], end..end, objects, budget)?;
    let mut sought = Vec::new();
    locations
        .for_each(|it| append(&mut sought, Run { start: it.start.into(), end: it.end.into() }));
    // A name that is older than every source holds none.
    let first = reader.sources.hull().among(&manifest.segments, |it| it.positions(INPUTS)).next();
    let mut named = reader.find_names(sought, first.unwrap_or(end).min(end)..end)?;
    named.sort_unstable_by_key(|named| named.locations.start);
    reader.list_sets(named)
}

impl Reader<'_> {
    /// Reads the changes of the `segments` from the last to the first, until it has one for every location.
    fn find_names(
        &mut self,
        mut sought: Vec<Run>,
        segments: Range<usize>,
    ) -> Result<Vec<Named>, Error> {
        let all = &self.store.manifest.segments;
        let place = |at: usize| Some((&all[at], Place::in_segment(at, all[at].changes?)));
        let (segments, places): (Vec<_>, Vec<_>) = segments.rev().filter_map(place).unzip();
        let (mut named, mut records) = (Vec::new(), Records::default());
        let (mut changed, mut rest) = (Vec::new(), Vec::new());
        for (index, segment) in segments.into_iter().enumerate() {
            let Some(last) = sought.last().copied() else { break };
            let bytes = self.store.first_of(&places[index..])?;
            let (mut series, mut reached) = (&bytes[..], 0);
            while reached < last.end && records.decode_next(&mut series)? {
                checks::changes(&records)?;
                let list = records.heads[0].start / LOCATIONS * LOCATIONS;
                ensure(list + reached <= records.hull().start, "the changes are out of order")?;
                let own =
                    Run { start: records.hull().start - list, end: records.hull().end - list };
                reached = own.end;
                for &run in &sought[own.among(&sought, |run| *run)] {
                    for record in records.overlapping(Run::at(list + run.start, run.len())) {
                        let (head, name) = (records.heads[record], records.runs[record]);
                        let found = Run::at(head.start - list, head.len.into()).within(run);
                        append(&mut changed, found);
                        if name == NO_NAME {
                            continue;
                        }
                        checks::name(segment, head, name)?;
                        let first = name.start + (found.start - (head.start - list));
                        let locations = found.start as u32..found.end as u32;
                        match head.steps {
                            true => named.extend(locations.zip(first..).map(|(at, key)| Named {
                                locations: at..at + 1,
                                keys: Run::at(key, 1),
                            })),
                            false => named.push(Named { locations, keys: name }),
                        }
                        if named.len() * BYTES_PER_NAMED > self.scan_bytes {
                            return Err(Error::WantsMemory);
                        }
                    }
                }
            }
            subtract(&sought, &changed, &mut rest);
            std::mem::swap(&mut sought, &mut rest);
            changed.clear();
        }
        Ok(named)
    }

    fn list_sets(&mut self, named: Vec<Named>) -> Result<Held, Error> {
        let keys = Vec::from_iter(named.iter().map(|named| named.keys));
        let mut roots = Vec::from_iter(keys.iter().copied().filter(|keys| keys.start >= LISTS));
        normalize(&mut roots);
        self.find_each(&roots)?;
        let Reader { store, sources, nodes, values, .. } = self;
        roots.iter().flat_map(|&run| nodes.within(run)).for_each(|(_, value)| values.pin(value));
        let identified = sources.identify_all(store, keys)?;

        let (mut held, mut known) = (Held::default(), FxHashMap::default());
        let (mut operands, mut runs, mut bytes) = (Vec::new(), Vec::new(), 0);
        for (index, Named { locations, keys }) in named.into_iter().enumerate() {
            // Many bytes of one event have one set.
            let alike = if let &[only] = identified.get(index) { Ok(only) } else { Err(keys) };
            let set = *known.entry(alike).or_insert_with(|| {
                runs.clear();
                if keys.start < LISTS {
                    runs.extend_from_slice(identified.get(index));
                } else {
                    operands.clear();
                    nodes.append_within(keys, &mut operands);
                    let union = values.unite(&[], &mut operands);
                    let set = values.settle(union);
                    values
                        .sets
                        .visit(set, &mut |leaf| leaf.iter().for_each(|&it| append(&mut runs, it)));
                }
                bytes += size_of_val(&runs[..]);
                let set = Vec::from_iter(runs.iter().map(|run| run.inclusive()));
                (!set.is_empty()).then(|| held.sets.push(set)).map(|()| held.sets.len() - 1)
            });
            held.locations.extend(set.map(|set| (locations, set)));
            if bytes > self.scan_bytes {
                return Err(Error::WantsMemory);
            }
        }
        Ok(held)
    }
}
