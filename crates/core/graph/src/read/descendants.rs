//! Finds every node that holds a source, and the blocks of rows that may refer to a source or to one
//! of those nodes.
//!
//! The index says which blocks to scan, one level of descendants at a time. Each level takes round
//! trips, so a deep search gives up on the index and scans all the later unions in order.

use std::collections::BTreeSet;

use contrail_summary::gallop;

use super::{
    Reader,
    store::{Place, Table},
    values::{NodeValues, Value},
};
use crate::{
    Error,
    cells::{self, LEVELS},
    events::{INPUTS, OUTPUTS},
    keys::{LISTS, Run, normalize},
    manifest::Kind,
    records::{Head, Records},
};

/// What one level of the search is taken to cost, beyond its blocks, in bytes that a scan would read.
const LEVEL_BYTES: u64 = 4 << 20;
/// The waits for this many levels are not counted, since most searches end by then.
const FREE_LEVELS: u64 = 2;

/// A kind, a segment and an index in its table, so that ascending order is topological.
type Block = (Kind, usize, usize);

impl Reader<'_> {
    /// Adds the descendants' values to `self.nodes`, as far as the outputs at `positions` may use
    /// them. Returns the blocks of rows to scan, in order, or `None` if the descendants are too many
    /// for memory, and the part must go backward after all.
    pub(super) fn find_descendants(&mut self, positions: Run) -> Result<Option<Vec<Place>>, Error> {
        let segments = &self.store.manifest.segments;
        let end =
            segments.partition_point(|segment| segment.positions(OUTPUTS).start < positions.end);
        let sources = self.list_sources(end)?;
        let mut blocks = BTreeSet::from_iter(self.blocks_that_refer_to(&sources, end)?);
        for kind in [Kind::Lasting, Kind::Transient] {
            self.search(kind, &sources, end, &mut blocks)?;
            if self.is_full() {
                self.forget_nodes();
                return Ok(None);
            }
        }
        self.source_positions = Some(sources);
        let is_wanted = |block: &Block| segments[block.1].positions(OUTPUTS).overlaps(positions);
        self.places(blocks.into_iter().filter(is_wanted), Some(positions)).map(Some)
    }

    fn is_full(&self) -> bool {
        self.values.bytes() + self.nodes.bytes() > self.sets_bytes
    }

    /// Finds the descendants of the kinds up to `kind`. Their blocks are taken out of `blocks`, and
    /// those of later kinds that refer to them are put in.
    fn search(
        &mut self,
        kind: Kind,
        sources: &[Run],
        end: usize,
        blocks: &mut BTreeSet<Block>,
    ) -> Result<(), Error> {
        let segments = &self.store.manifest.segments;
        let (mut reached, mut spent, mut scans) = (NodeValues::default(), 0, false);
        let mut found = Vec::from_iter(blocks.iter().copied().take_while(|block| block.0 <= kind));
        for level in 0.. {
            let Some(first) = found.iter().map(|block| block.1).min() else { break };
            // Only its own segment refers to a transient union.
            let rest = match kind {
                Kind::Lasting => BTreeSet::from_iter(first..end),
                _ => found.iter().map(|block| block.1).collect(),
            };
            let rest = rest.iter().map(|&segment| (segment, segments[segment].stream(kind)));
            let places = self.places(found.into_iter(), None)?;
            // A block that the search follows is decoded again to be evaluated.
            spent += places.iter().map(|place| 2 * u64::from(place.stored.len)).sum::<u64>();
            let waited = LEVEL_BYTES * u64::saturating_sub(level, FREE_LEVELS);
            scans = level > 0 && spent + waited > rest.clone().map(|it| it.1.bytes).sum();
            if scans {
                blocks.extend(rest.flat_map(|(at, stream)| {
                    (0..stream.blocks as usize).map(move |index| (kind, at, index))
                }));
                break;
            }
            let frontier = self.spread(&places, sources, &mut reached)?;
            found = self.blocks_that_refer_to(&frontier, end)?;
            blocks.extend(&found);
            found.retain(|block| block.0 <= kind);
        }
        drop(reached);
        let later = blocks.split_off(&(Kind::ALL[kind as usize + 1], 0, 0));
        let places = self.places(std::mem::replace(blocks, later).into_iter(), None)?;
        let descendants = self.evaluate(&places, sources)?;
        if scans && !self.is_full() {
            let found = self.blocks_that_refer_to(&descendants, end)?;
            blocks.extend(found.into_iter().filter(|block| block.0 > kind));
        }
        Ok(())
    }

    /// The selected input positions in the segments before `end`.
    fn list_sources(&mut self, end: usize) -> Result<Vec<Run>, Error> {
        let segments = &self.store.manifest.segments;
        let wanted =
            self.sources.segments(self.sources.hull()).take_while(|&segment| segment < end);
        let wanted = Vec::from_iter(wanted.map(|segment| segments[segment].positions(INPUTS)));
        let mut sources = Vec::new();
        for (index, &positions) in wanted.iter().enumerate() {
            if index % Reader::SEGMENTS_TOGETHER == 0 {
                let next = wanted[index..].iter().copied().take(Reader::SEGMENTS_TOGETHER);
                self.sources.prefetch(&mut self.store, next)?;
            }
            self.sources.visit(&mut self.store, positions, |part, _| match sources.last_mut() {
                Some(Run { end, .. }) if *end == part.start => *end = part.end,
                _ => sources.push(part),
            })?;
        }
        Ok(sources)
    }

    /// Where some blocks are, but for those with no head in `heads`.
    fn places(
        &mut self,
        blocks: impl Iterator<Item = Block>,
        heads: Option<Run>,
    ) -> Result<Vec<Place>, Error> {
        let blocks = Vec::from_iter(blocks);
        let groups =
            Vec::from_iter(blocks.chunk_by(|left, right| (left.0, left.1) == (right.0, right.1)));
        let table = |group: &&[Block]| Table::Records { kind: group[0].0, segment: group[0].1 };
        let mut places = Vec::new();
        self.store.blocks_of(&Vec::from_iter(groups.iter().map(table)), |group, table| {
            for &(_, folder, index) in groups[group] {
                if heads.is_none_or(|heads| heads.overlaps(table[index].heads)) {
                    places.push(Place { folder, stored: table[index].stored });
                }
            }
        })?;
        Ok(places)
    }

    /// The blocks of the segments before `end` that may refer to any of `keys`, in order.
    fn blocks_that_refer_to(&mut self, keys: &[Run], end: usize) -> Result<Vec<Block>, Error> {
        let manifest = self.store.manifest;
        let levels = manifest.segments.iter().fold(0, |levels, segment| levels | segment.levels);
        let levels = (0..LEVELS).filter(|level| levels >> level & 1 == 1);
        let mut cells = Vec::new();
        for level in levels {
            cells.extend(keys.iter().map(|&run| cells::covering(run, level)));
            normalize(&mut cells);
        }
        let count = manifest.buckets.len();
        let is_needed =
            |&bucket: &usize| cells.iter().any(|&run| cells::bucket_has_any(bucket, count, run));
        let buckets = Vec::from_iter((0..count).filter(is_needed));
        let tables = Vec::from_iter(buckets.iter().map(|&bucket| Table::Index { bucket }));
        let mut places = Vec::new();
        self.store.blocks_of(&tables, |index, table| {
            let bucket = buckets[index];
            let has_cell = |heads: Run| {
                let mut runs = cells[heads.among(&cells, |run| *run)].iter();
                runs.any(|run| cells::bucket_has_any(bucket, count, run.within(heads)))
            };
            let folder = manifest.segments.len() + bucket;
            let wanted = table.iter().filter(|block| has_cell(block.heads));
            places.extend(wanted.map(|block| Place { folder, stored: block.stored }));
        })?;

        let total: u64 = manifest.segments.iter().map(|segment| segment.blocks()).sum();
        let (mut records, mut is_found) = (Records::default(), vec![false; total as usize]);
        for index in 0..places.len() {
            self.store.decode_first(&places[index..], &mut records)?;
            let mut rest = &cells[..];
            for (head, blocks) in records.iter() {
                rest = &rest[gallop(rest, |run| run.end <= head.start)..];
                if rest.first().is_some_and(|run| run.start <= head.start) {
                    blocks
                        .iter()
                        .flat_map(|run| run.iter())
                        .for_each(|block| is_found[block as usize] = true);
                }
            }
        }
        let (mut found, mut rest) = (Vec::new(), &is_found[..]);
        for (segment, kind) in (0..end).flat_map(|segment| Kind::ALL.map(|kind| (segment, kind))) {
            let own;
            (own, rest) = rest.split_at(manifest.segments[segment].stream(kind).blocks as usize);
            if own.contains(&true) {
                found.extend(
                    (0..own.len()).filter(|&index| own[index]).map(|index| (kind, segment, index)),
                );
            }
        }
        found.sort_unstable();
        Ok(found)
    }

    /// Adds to `reached` the nodes of some blocks that refer to a source or to a node in it.
    /// Returns those that are new.
    fn spread(
        &mut self,
        places: &[Place],
        sources: &[Run],
        reached: &mut NodeValues,
    ) -> Result<Vec<Run>, Error> {
        let (mut records, mut new) = (Records::default(), Vec::new());
        for index in 0..places.len() {
            self.store.decode_first(&places[index..], &mut records)?;
            let mut scan = Scan::new(sources);
            while let Some((head, runs)) =
                scan.next(&records, |run| self.nodes.may_have_any(run) | reached.may_have_any(run))
            {
                let holds = |&run: &Run| {
                    holds_source(run, sources, &self.nodes)
                        || (run.start >= LISTS && reached.any_within(run))
                };
                if runs.iter().any(holds) && reached.get(head.start).is_none() {
                    reached.insert(head.start, Value::EMPTY);
                    append(&mut new, head.start);
                }
            }
        }
        Ok(new)
    }

    /// Returns the nodes of some blocks that hold sources, and pins their values. It stops
    /// early if memory is full.
    fn evaluate(&mut self, places: &[Place], sources: &[Run]) -> Result<Vec<Run>, Error> {
        let (mut records, mut descendants) = (Records::default(), Vec::new());
        let (mut ids, mut operands) = (Vec::new(), Vec::new());
        for index in 0..places.len() {
            if self.is_full() {
                break;
            }
            self.store.decode_first(&places[index..], &mut records)?;
            let mut scan = Scan::new(sources);
            while let Some((head, runs)) = scan.next(&records, |run| self.nodes.may_have_any(run)) {
                ids.clear();
                operands.clear();
                for &run in runs {
                    if run.start >= LISTS {
                        self.nodes.append_within(run, &mut operands);
                    } else if holds_source(run, sources, &self.nodes) {
                        self.sources.identify(&mut self.store, run, &mut ids)?;
                    }
                }
                if !ids.is_empty() || !operands.is_empty() {
                    let value = self.values.unite(&ids, &mut operands);
                    self.values.pin(value);
                    self.nodes.insert(head.start, value);
                    append(&mut descendants, head.start);
                }
            }
        }
        Ok(descendants)
    }
}

/// Skips quickly to the records of a block that may hold a source.
struct Scan {
    sources: Run,
    next_record: usize,
    next_run: usize,
}

impl Scan {
    fn new(sources: &[Run]) -> Scan {
        let ends = sources.first().zip(sources.last());
        let sources = ends.map_or(Run::default(), |(first, last)| first.hull(*last));
        Scan { sources, next_record: 0, next_run: 0 }
    }

    #[inline]
    fn next<'a>(
        &mut self,
        records: &'a Records,
        may_have_nodes: impl Fn(Run) -> bool,
    ) -> Option<(Head, &'a [Run])> {
        let may_hold =
            |&run: &Run| run.overlaps(self.sources) | (run.start >= LISTS) & may_have_nodes(run);
        let run = self.next_run + records.runs[self.next_run..].iter().position(may_hold)?;
        let record = self.next_record
            + gallop(&records.ends[self.next_record..], |&end| end as usize <= run);
        (self.next_record, self.next_run) = (record + 1, records.ends[record] as usize);
        Some((records.heads[record], records.runs_of(record)))
    }
}

#[inline]
fn append(runs: &mut Vec<Run>, key: u64) {
    match runs.last_mut() {
        Some(last) if last.end == key => last.end += 1,
        _ => runs.push(Run::at(key, 1)),
    }
}

/// Whether any of `keys` is a source, or a node in `descendants`.
#[inline]
pub(super) fn holds_source(keys: Run, sources: &[Run], descendants: &NodeValues) -> bool {
    if keys.start >= LISTS {
        return descendants.any_within(keys);
    }
    let (Some(first), Some(last)) = (sources.first(), sources.last()) else { return false };
    keys.overlaps(first.hull(*last))
        && sources[sources.partition_point(|run| run.end <= keys.start)].start < keys.end
}
