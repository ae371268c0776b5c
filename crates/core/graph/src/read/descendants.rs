//! Finds every node that holds a source, and the blocks of rows that may refer to a source or to one
//! of those nodes.
//!
//! The index says which blocks to scan, one level of descendants at a time. Each level takes round
//! trips, so a deep search gives up on the index and scans all the later unions in order.

use std::collections::BTreeSet;

use contrail_summary::gallop;

use super::{
    Reader,
    plan::cost_of,
    store::{Place, Table},
    values::{NodeValues, Value},
};
use crate::{
    Error, Manifest,
    cells::{self, LEVELS},
    events::{INPUTS, OUTPUTS},
    keys::{LISTS, Run, append, normalize},
    manifest::Kind,
    records::{Head, Records},
};

/// What one level of the search is taken to cost, beyond its blocks, in bytes that a scan would read.
const LEVEL_BYTES: u64 = 4 << 20;
/// A block that the search follows is decoded again to be evaluated, and so is the index of its nodes.
const DECODINGS_OF_A_BLOCK: u64 = 3;
/// A search may decode this much more than going backward would.
const LEAST_SEARCH_BYTES: u64 = 1 << 20;

/// The waits for this many levels are not counted, since most searches end by then.
const FREE_LEVELS: u64 = 2;

/// A kind, a segment and an index in its table, so that ascending order is topological.
type Block = (Kind, usize, usize);

impl Reader<'_> {
    /// Adds the descendants' values to `self.nodes`, as far as the outputs at `positions` may use
    /// them. Returns the blocks of rows to scan, in order, or `None` if the descendants outgrow
    /// memory or would cost more than the part's own rows, so that it should go backward after all.
    pub(super) fn find_descendants(&mut self, positions: Run) -> Result<Option<Vec<Place>>, Error> {
        let segments = &self.store.manifest.segments;
        let end =
            segments.partition_point(|segment| segment.positions(OUTPUTS).start < positions.end);
        let sources = self.list_sources(end)?;
        let mut blocks = BTreeSet::from_iter(self.blocks_that_refer_to(&sources, end)?);
        let own = segments.iter().map(|it| cost_of(it, positions.within(it.positions(OUTPUTS))));
        // Every part repeats the search, which is wasteful only if there are several.
        let is_only_part = positions.includes(self.sinks.hull());
        let most_decoded =
            if is_only_part { u64::MAX } else { LEAST_SEARCH_BYTES + own.sum::<u64>() };
        for kind in [Kind::Lasting, Kind::Transient] {
            if !self.search(kind, &sources, (end, most_decoded), &mut blocks)? {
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
    /// those of later kinds that refer to them are put in. Returns false if it gave up.
    fn search(
        &mut self,
        kind: Kind,
        sources: &[Run],
        (end, most_decoded): (usize, u64),
        blocks: &mut BTreeSet<Block>,
    ) -> Result<bool, Error> {
        let segments = &self.store.manifest.segments;
        let (mut reached, mut scans, decoded_before) =
            (NodeValues::default(), false, self.store.decoded_bytes);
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

            let next = stored_bytes(&places);
            let spent = self.store.decoded_bytes - decoded_before + DECODINGS_OF_A_BLOCK * next;
            let waited = LEVEL_BYTES * u64::saturating_sub(level, FREE_LEVELS);
            scans = level > 0 && spent + waited > rest.clone().map(|it| it.1.bytes).sum();
            if scans {
                blocks.extend(rest.flat_map(|(at, stream)| {
                    (0..stream.blocks as usize).map(move |index| (kind, at, index))
                }));
                break;
            }
            if self.store.decoded_bytes + next > most_decoded {
                return Ok(false);
            }
            let frontier = self.spread(&places, sources, &mut reached)?;
            found = self.blocks_that_refer_to(&frontier, end)?;
            blocks.extend(&found);
            found.retain(|block| block.0 <= kind);
        }
        drop(reached);
        let later = blocks.split_off(&(Kind::ALL[kind as usize + 1], 0, 0));
        let places = self.places(std::mem::replace(blocks, later).into_iter(), None)?;
        if self.store.decoded_bytes + stored_bytes(&places) > most_decoded {
            return Ok(false);
        }
        let descendants = self.evaluate(&places, sources)?;
        if self.is_full() {
            return Ok(false);
        } else if scans {
            let found = self.blocks_that_refer_to(&descendants, end)?;
            blocks.extend(found.into_iter().filter(|block| block.0 > kind));
        }
        Ok(true)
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
            self.sources.visit(&mut self.store, positions, |part, _| append(&mut sources, part))?;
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
        let (manifest, tables) = (self.store.manifest, Vec::from_iter(groups.iter().map(table)));
        let mut places = Vec::new();
        self.store.blocks_of(&tables, |group, table| {
            for &(.., index) in groups[group] {
                if heads.is_none_or(|heads| heads.overlaps(table[index].heads)) {
                    places.push(Place::of_block(manifest, tables[group], table[index].stored));
                }
            }
        })?;
        Ok(places)
    }

    /// The blocks of the segments before `end` that may refer to any of `keys`, in order.
    fn blocks_that_refer_to(&mut self, keys: &[Run], end: usize) -> Result<Vec<Block>, Error> {
        let manifest = self.store.manifest;
        let total: u64 = manifest.segments.iter().map(|segment| segment.blocks()).sum();
        let (mut records, mut is_found) = (Records::default(), vec![false; total as usize]);
        let (cells, mut places) = (cells_by_bucket(manifest, keys), Vec::new());
        let buckets = Vec::from_iter((0..cells.len()).filter(|&bucket| !cells[bucket].is_empty()));
        let tables = Vec::from_iter(buckets.iter().map(|&bucket| Table::Index { bucket }));
        let mut wanted = Vec::new();
        self.store.blocks_of(&tables, |index, table| {
            let cells = &cells[buckets[index]];
            for block in table {
                let own = &cells[block.heads.among(cells, |run| *run)];
                if !own.is_empty() {
                    places.push(Place::of_block(manifest, tables[index], block.stored));
                    wanted.push(own);
                }
            }
        })?;
        for (index, cells) in wanted.into_iter().enumerate() {
            self.store.decode_first(&places[index..], &mut records)?;
            let mut next = 0;
            for run in cells {
                next += gallop(&records.heads[next..], |head| head.start < run.start);
                while records.heads.get(next).is_some_and(|head| head.start < run.end) {
                    let blocks = records.runs_of(next).iter().flat_map(|run| run.iter());
                    blocks.for_each(|block| is_found[block as usize] = true);
                    next += 1;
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
                    append(&mut new, head.run());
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
                    append(&mut descendants, head.run());
                }
            }
        }
        Ok(descendants)
    }
}

/// For each bucket, the cells in it under which a reference to any of `keys` may be filed.
fn cells_by_bucket(manifest: &Manifest, keys: &[Run]) -> Vec<Vec<Run>> {
    let levels = manifest.segments.iter().fold(0, |levels, segment| levels | segment.levels);
    let mut by_bucket = vec![Vec::new(); manifest.buckets.len()];
    for level in (0..LEVELS).filter(|level| levels >> level & 1 == 1) {
        let mut cells = Vec::from_iter(keys.iter().map(|&run| cells::covering(run, level)));
        normalize(&mut cells);
        for run in cells {
            cells::buckets_of(run, by_bucket.len()).for_each(|bucket| by_bucket[bucket].push(run));
        }
    }
    by_bucket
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

fn stored_bytes(places: &[Place]) -> u64 {
    places.iter().map(|place| u64::from(place.stored.len)).sum()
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
