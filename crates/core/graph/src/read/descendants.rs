//! Finds every node that holds a source, and the blocks of rows that may refer to a source or to one
//! of those nodes. This is the way forward where [`super::users`] gives up, as in a dense graph.
//!
//! The index says which blocks to scan, one level of descendants at a time. Each level takes round
//! trips, so a deep search gives up on the index and scans in order: the skeletons of all later
//! segments for lasting unions, and the rest of each segment that it is in for transient ones.
//!
//! A growing run's newest segments may have no index yet. Either way, all their blocks are scanned last.

use std::{collections::BTreeSet, ops::Range, rc::Rc};

use contrail_summary::gallop;
use rustc_hash::FxHashSet;

use super::{
    IfShort, Reader,
    plan::cost_of,
    probe::Probe,
    rows::Rows,
    store::{Place, Table},
    values::{NodeValues, Value, ValuesMark},
};
use crate::{
    Error, checks,
    coding::take_section,
    error::ensure,
    events::{INPUTS, OUTPUTS},
    index::entries::{Entry, Group, Shape},
    keys::{LISTS, Run, TIER_SHIFT, TIERS, TRANSIENT, append, normalize, number_of},
    manifest::{Kind, Segment, Skeleton},
    records::{Head, Records},
};

/// What one level of the search is taken to cost, beyond its blocks, in bytes that a scan would read.
const LEVEL_BYTES: u64 = 4 << 20;
/// The waits for this many levels are not counted, since most searches end by then.
const FREE_LEVELS: u64 = 2;
/// A block that the search follows is decoded again to be evaluated, and so is the index of its nodes.
const DECODINGS_OF_A_BLOCK: u64 = 3;
/// A search turns to a scan once it has cost this part of what the scan would. One that has come so
/// far is usually following a running total, and would go on to the end.
const SCAN_COST_DIVISOR: u64 = 4;
/// A search may decode this much more than going backward would.
const LEAST_SEARCH_BYTES: u64 = 1 << 20;
/// A scan looks up its descendants in the index whenever it has found this many runs of them.
const RUNS_LOOKED_UP_TOGETHER: usize = 1 << 16;

/// A kind, a segment and an index in its table, so that ascending order is topological.
type Block = (Kind, usize, usize);

/// Records to evaluate.
#[derive(Clone, Copy)]
enum Step {
    Block(Block),
    Skeleton(Place),
}

struct Search<'s, 'r, 'a> {
    rows: &'s mut Rows<'r, 'a>,
    /// The selected input positions.
    sources: Rc<[Run]>,
    /// The segments that have the part's rows.
    own: Range<usize>,
    /// The blocks that may refer to a source or to a descendant, and have not been evaluated.
    blocks: BTreeSet<Block>,
    /// The search gives up before the store's `decoded_bytes` pass this.
    most_decoded: u64,
    /// How much of the index may still be read for the nodes that scans find. `None` once they were
    /// too many, and all of the part's transient unions and rows have been put in `blocks`.
    index_bytes_left: Option<u64>,
    /// The values from before any transient union, once the search has come to those.
    lasting: Option<ValuesMark>,
}

impl Rows<'_, '_> {
    /// Writes the rows that have a source. Returns false if the descendants outgrow memory, or would
    /// cost more than going backward. Then `self.positions` are those still to be written.
    pub(super) fn add_descendants(&mut self) -> Result<bool, Error> {
        let (positions, segments) = (self.positions, &self.reader.store.manifest.segments);
        let own = positions.among(segments, |segment| segment.positions(OUTPUTS));
        let cost = segments.iter().map(|it| cost_of(it, positions.within(it.positions(OUTPUTS))));
        let (cost, floor) = (cost.sum::<u64>(), self.reader.first_node_with_sources());
        let history = segments[..own.end].iter().filter(|segment| segment.nodes.end > floor);
        let history: u64 = history.map(|segment| segment.stream(Kind::Lasting).bytes).sum();
        // Every part repeats the search, which is wasteful only if there are several.
        let is_only_part = positions.includes(self.reader.sinks.hull());
        let sources: Rc<[Run]> = self.reader.list_sources(own.end)?.into();
        self.reader.source_positions = Some(sources.clone());
        let unindexed = self.unindexed_blocks(&own, floor);
        let is_index_followed = self.add_users(&sources)?;
        if is_index_followed {
            let Some(&(_, first, _)) = unindexed.iter().min_by_key(|block| block.1) else {
                return Ok(true);
            };
            self.write_batch()?;
            let first = &self.reader.store.manifest.segments[first];
            self.positions.start = positions.start.max(first.positions(OUTPUTS).start);
        }
        let allowed = self.reader.store.decoded_bytes + LEAST_SEARCH_BYTES + cost + 2 * history;
        let most_decoded = if is_only_part || is_index_followed { u64::MAX } else { allowed };
        let mut search = Search {
            rows: self,
            sources,
            own,
            blocks: unindexed,
            most_decoded,
            index_bytes_left: Some(cost / SCAN_COST_DIVISOR),
            lasting: None,
        };
        if !is_index_followed {
            search.look_up(&search.sources.clone())?;
        }
        if search.run()? {
            return Ok(true);
        }
        self.reader.forget_nodes();
        self.reader.source_positions = None;
        Ok(false)
    }

    /// Those on which the rows of the `own` segments may depend. Nodes below `floor` hold no source.
    fn unindexed_blocks(&self, own: &Range<usize>, floor: u64) -> BTreeSet<Block> {
        let (manifest, mut blocks) = (self.reader.store.manifest, BTreeSet::new());
        for at in manifest.indexed_segments()..own.end {
            let segment = &manifest.segments[at];
            for kind in Kind::ALL.into_iter().filter(|&kind| matters(kind, at, segment, own)) {
                let has_sources = kind == Kind::Rows || segment.nodes.end > floor;
                let count = if has_sources { segment.stream(kind).blocks as usize } else { 0 };
                blocks.extend((0..count).map(|index| (kind, at, index)));
            }
        }
        blocks
    }
}

impl Reader<'_> {
    fn bytes_of_sets(&self) -> usize {
        self.values.bytes() + self.nodes.bytes()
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
                    places.push(Place::of_block(manifest, tables[group], &table[index]));
                }
            }
        })?;
        Ok(places)
    }
}

impl Search<'_, '_, '_> {
    /// Goes on from `self.blocks`. Returns false if it gave up.
    fn run(&mut self) -> Result<bool, Error> {
        // Lists refer only to inputs, so the index has found them all.
        let lists = Vec::from_iter(self.take_blocks(Kind::Lists).into_iter().map(Step::Block));
        if !self.evaluate(&lists, Some(Kind::Lists))? || !self.find_unions(Kind::Lasting)? {
            return Ok(false);
        }
        // What is left costs no more than going backward would.
        self.most_decoded = u64::MAX;
        self.lasting = Some(self.rows.reader.values.mark());
        if !self.find_unions(Kind::Transient)? {
            return Ok(false);
        }
        self.write_rows_before(self.own.end).map(|()| true)
    }

    /// The transient unions of the segments before `end` have been evaluated, and no others.
    fn write_rows_before(&mut self, end: usize) -> Result<(), Error> {
        let later = self.blocks.split_off(&(Kind::Rows, end, 0));
        let blocks = std::mem::replace(&mut self.blocks, later);
        let places = self.rows.reader.places(blocks.into_iter(), Some(self.rows.positions))?;
        self.rows.add_blocks(&places)?;
        self.rows.write_batch()?;
        let Reader { store, nodes, values, .. } = &mut *self.rows.reader;
        if let Some((next, mark)) = store.manifest.segments.get(end).zip(self.lasting) {
            self.rows.positions.start =
                self.rows.positions.start.max(next.positions(OUTPUTS).start);
            nodes.forget_from(TRANSIENT);
            values.forget_since(mark);
        }
        Ok(())
    }

    /// Finds the descendants of one kind, once those of the earlier kinds have been found. Returns
    /// false if it gave up.
    fn find_unions(&mut self, kind: Kind) -> Result<bool, Error> {
        let (mut reached, decoded_before) =
            (NodeValues::default(), self.rows.reader.store.decoded_bytes);
        let unindexed = (kind, self.rows.reader.store.manifest.indexed_segments(), 0);
        let mut found = Vec::from_iter(self.blocks.range(..unindexed).copied());
        for level in 0.. {
            if found.is_empty() {
                break;
            }
            let places = self.rows.reader.places(found.iter().copied(), None)?;
            let (next, decoded) = (stored_bytes(&places), self.rows.reader.store.decoded_bytes);
            let spent = decoded - decoded_before + DECODINGS_OF_A_BLOCK * next;
            let waited = LEVEL_BYTES * u64::saturating_sub(level, FREE_LEVELS);
            let scanned = self.scanned_after(&found);
            let patience = if level == 0 { 1 } else { SCAN_COST_DIVISOR };
            if self.index_bytes_left.is_none() && kind == Kind::Transient
                || (spent + waited) * patience > self.scan_bytes(&scanned)
            {
                drop(reached);
                let steps = self.plan_scan(kind, &scanned);
                return self.evaluate(&steps, Some(kind));
            } else if decoded + next > self.most_decoded {
                return Ok(false);
            }
            let frontier = self.spread(&places, &mut reached)?;
            found = self.look_up(&frontier)?;
            found.retain(|block| block.0 == kind);
        }
        drop(reached);
        let steps = Vec::from_iter(self.take_blocks(kind).into_iter().map(Step::Block));
        self.evaluate(&steps, None)
    }

    /// For each segment that has descendants of the `found` blocks, the first block that may.
    fn scanned_after(&self, found: &[Block]) -> Vec<Block> {
        match found[0] {
            (Kind::Lasting, first, _) => {
                let later = (first + 1..self.own.end).map(|segment| (Kind::Lasting, segment, 0));
                [found[0]].into_iter().chain(later).collect()
            }
            // Only its own segment refers to a transient union.
            _ => found.chunk_by(|left, right| left.1 == right.1).map(|same| same[0]).collect(),
        }
    }

    fn scan_bytes(&self, firsts: &[Block]) -> u64 {
        let bytes = |&(kind, segment, first): &Block| {
            let segment = &self.rows.reader.store.manifest.segments[segment];
            let stream = segment.stream(kind);
            match skeleton_for(kind, segment) {
                Skeleton::Omitted => {
                    stream.bytes - stream.bytes * first as u64 / u64::from(stream.blocks.max(1))
                }
                skeleton => skeleton.bytes(),
            }
        };
        firsts.iter().map(bytes).sum()
    }

    /// A skeleton has no references to inputs or lists. It comes after its segment's blocks that the
    /// index has found for those, and adds to their values.
    fn plan_scan(&mut self, kind: Kind, firsts: &[Block]) -> Vec<Step> {
        let mut steps = Vec::new();
        for &(_, at, first) in firsts {
            let segment = &self.rows.reader.store.manifest.segments[at];
            match skeleton_for(kind, segment) {
                Skeleton::Empty => {}
                Skeleton::Stored(it) => steps.push((at, Step::Skeleton(Place::in_segment(at, it)))),
                Skeleton::Omitted => {
                    let rest = first..segment.stream(kind).blocks as usize;
                    self.blocks.extend(rest.map(|index| (kind, at, index)));
                }
            }
        }
        let blocks = self.take_blocks(kind).into_iter();
        steps.splice(..0, blocks.map(|block| (block.1, Step::Block(block))));
        steps.sort_by_key(|&(segment, _)| segment);
        steps.into_iter().map(|(_, step)| step).collect()
    }

    fn take_blocks(&mut self, kind: Kind) -> BTreeSet<Block> {
        let later = self.blocks.split_off(&(Kind::ALL[kind as usize + 1], 0, 0));
        std::mem::replace(&mut self.blocks, later)
    }

    /// Notes the blocks that may refer to any of `keys`, and returns them in order.
    fn look_up(&mut self, keys: &[Run]) -> Result<Vec<Block>, Error> {
        let found = self.blocks_that_refer_to(keys, &mut { u64::MAX })?.unwrap_or_default();
        self.blocks.extend(&found);
        Ok(found)
    }

    /// Notes the blocks of later kinds that may refer to some evaluated nodes of `kind`.
    fn look_up_evaluated(&mut self, kind: Kind, nodes: &[Run]) -> Result<(), Error> {
        if kind == Kind::Lists {
            return self.look_up(nodes).map(drop);
        }
        let Some(mut bytes_left) = self.index_bytes_left.take() else { return Ok(()) };
        let mut found = Vec::new();
        match self.blocks_that_refer_to(nodes, &mut bytes_left)? {
            Some(blocks) => (found, self.index_bytes_left) = (blocks, Some(bytes_left)),
            None => {
                let segments = &self.rows.reader.store.manifest.segments;
                for at in self.rows.positions.among(segments, |it| it.positions(OUTPUTS)) {
                    for kind in [Kind::Transient, Kind::Rows] {
                        let blocks = 0..segments[at].stream(kind).blocks as usize;
                        found.extend(blocks.map(|index| (kind, at, index)));
                    }
                }
            }
        }
        self.blocks.extend(found.into_iter().filter(|block| block.0 > kind));
        Ok(())
    }

    /// Of the blocks that the part's rows may depend on, those that may refer to any of `keys`.
    /// `None` if that would read more of the index than `bytes_left`, from which it takes what it reads.
    fn blocks_that_refer_to(
        &mut self,
        keys: &[Run],
        bytes_left: &mut u64,
    ) -> Result<Option<Vec<Block>>, Error> {
        let (store, mut probe) = (&mut self.rows.reader.store, Probe::default());
        probe.add_users(store, keys);
        let (mut in_dense, mut targets) = (FxHashSet::default(), Vec::new());
        // The second round is for the keys that turn out to be in families.
        for _ in 0..2 {
            let leaves = std::mem::take(&mut probe).find(store)?;
            let Some(left) = bytes_left.checked_sub(leaves.stored_bytes()) else { return Ok(None) };
            *bytes_left = left;
            leaves.visit(store, |entry: Entry| match (entry.shape(), entry.family()) {
                (Shape::Block, _) => _ = in_dense.insert(entry.targets().start),
                (Shape::Whole | Shape::Steps, _) => append(&mut targets, entry.targets()),
                (_, Some(family)) if entry.group == Group::DIRECTORY => {
                    probe.add(Group::users_of(family), entry.keys());
                }
                (Shape::Note, _) => {}
            })?;
        }
        normalize(&mut targets);
        let mut found = self.blocks_with(&targets)?;
        for target in in_dense {
            let Some((kind, at)) = self.stream_of(target) else { continue };
            let segment = &self.rows.reader.store.manifest.segments[at];
            let index = target - checks::heads_of(segment, kind).start;
            ensure(index < segment.stream(kind).blocks.into(), "the index names no block")?;
            found.push((kind, at, index as usize));
        }
        found.sort_unstable();
        found.dedup();
        Ok(Some(found))
    }

    /// The stream that has a node or an output, unless the part's rows cannot depend on that.
    fn stream_of(&self, target: u64) -> Option<(Kind, usize)> {
        let segments = &self.rows.reader.store.manifest.segments[..self.own.end];
        let kind = Kind::ALL[((target >> TIER_SHIFT) as usize + TIERS - 1) % TIERS];
        let numbers =
            |it: &Segment| if kind == Kind::Rows { it.positions(OUTPUTS) } else { it.nodes };
        let at = Run::at(number_of(target), 1).among(segments, numbers).next()?;
        matters(kind, at, &segments[at], &self.own).then_some((kind, at))
    }

    /// The blocks that have some nodes and outputs, which ascend.
    fn blocks_with(&mut self, targets: &[Run]) -> Result<Vec<Block>, Error> {
        // A run of targets may go on into the next segments.
        let segments = &self.rows.reader.store.manifest.segments;
        let mut streams = Vec::new();
        for run in targets {
            let numbers =
                |it: &Segment| if run.start < LISTS { it.positions(OUTPUTS) } else { it.nodes };
            let tier = run.start - number_of(run.start);
            for at in Run::at(number_of(run.start), run.len()).among(segments, numbers) {
                let stream = self.stream_of(tier + numbers(&segments[at]).start);
                streams.extend(stream.filter(|stream| streams.last() != Some(stream)));
            }
        }
        let tables =
            Vec::from_iter(streams.iter().map(|&(kind, segment)| Table::Records { kind, segment }));
        let mut found = Vec::new();
        self.rows.reader.store.blocks_of(&tables, |stream, blocks| {
            let is_target =
                |&index: &usize| !blocks[index].heads.among(targets, |run| *run).is_empty();
            found.extend(
                (0..blocks.len())
                    .filter(is_target)
                    .map(|it| (streams[stream].0, streams[stream].1, it)),
            );
        })?;
        Ok(found)
    }

    /// Adds to `reached` the nodes of some blocks that refer to a source or to a node in it.
    /// Returns those that are new.
    fn spread(&mut self, places: &[Place], reached: &mut NodeValues) -> Result<Vec<Run>, Error> {
        let (Reader { store, nodes, .. }, sources) = (&mut *self.rows.reader, &self.sources);
        let (mut records, mut new) = (Records::default(), Vec::new());
        for index in 0..places.len() {
            store.decode_first(&places[index..], &mut records)?;
            let mut scan = Scan::new(sources);
            while let Some((head, runs)) =
                scan.next(&records, |run| nodes.may_have_any(run) | reached.may_have_any(run))
            {
                let holds = |&run: &Run| {
                    holds_source(run, sources, nodes)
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

    /// Gives values to the nodes that hold sources. With `look_up_after`, it also notes the blocks
    /// of later kinds that refer to those nodes. Returns false if it gave up.
    fn evaluate(&mut self, steps: &[Step], look_up_after: Option<Kind>) -> Result<bool, Error> {
        let blocks = steps.iter().filter_map(|step| match step {
            Step::Block(block) => Some(*block),
            Step::Skeleton(_) => None,
        });
        let mut blocks = self.rows.reader.places(blocks, None)?.into_iter();
        let places = Vec::from_iter(steps.iter().filter_map(|step| match step {
            Step::Block(_) => blocks.next(),
            Step::Skeleton(place) => Some(*place),
        }));
        if self.rows.reader.store.decoded_bytes + stored_bytes(&places) > self.most_decoded {
            return Ok(false);
        }
        let (mut records, mut new) = (Records::default(), Vec::new());
        let mut used_before = self.rows.reader.bytes_of_sets().min(self.rows.reader.sets_bytes);
        for (index, step) in steps.iter().enumerate() {
            let bytes = self.rows.reader.store.first_of(&places[index..])?;
            self.rows.reader.store.decoded_bytes += bytes.len() as u64;
            let mut rest = &bytes[..];
            while !rest.is_empty() {
                records.decode(match step {
                    Step::Block(_) => std::mem::take(&mut rest),
                    Step::Skeleton(_) => take_section(&mut rest)?,
                })?;
                self.rows.reader.store.check(&places[index], &records)?;
                self.rows.reader.evaluate_records(&records, &self.sources, &mut new)?;
            }
            let (used, budget) = (self.rows.reader.bytes_of_sets(), self.rows.reader.sets_bytes);
            if used > budget {
                let may_ask = self.rows.reader.if_short != IfShort::CarryOn;
                return if may_ask { Err(Error::WantsMemory) } else { Ok(false) };
            }
            // Between two segments, the transient unions so far can be used up and forgotten.
            let next_segment = match (step, steps.get(index + 1)) {
                (Step::Block((Kind::Transient, at, _)), Some(Step::Block((_, next, _))))
                    if next > at && used - used_before.min(used) > (budget - used_before) / 4 =>
                {
                    Some(*next)
                }
                _ => None,
            };
            if new.len() >= RUNS_LOOKED_UP_TOGETHER
                || index + 1 == steps.len()
                || next_segment.is_some()
            {
                look_up_after.map_or(Ok(()), |kind| self.look_up_evaluated(kind, &new))?;
                new.clear();
            }
            if let Some(next) = next_segment {
                self.write_rows_before(next)?;
                used_before = self.rows.reader.bytes_of_sets().min(budget);
            }
        }
        Ok(true)
    }
}

impl Reader<'_> {
    /// Adds to the nodes' values and pins them. Appends to `new` the nodes that had no value before.
    pub(super) fn evaluate_records(
        &mut self,
        records: &Records,
        selected: &[Run],
        new: &mut Vec<Run>,
    ) -> Result<(), Error> {
        let Reader { store, sources, nodes, values, .. } = self;
        let (mut scan, mut ids, mut operands) = (Scan::new(selected), Vec::new(), Vec::new());
        while let Some((head, runs)) = scan.next(records, |run| nodes.may_have_any(run)) {
            ids.clear();
            operands.clear();
            for &run in runs {
                if run.start >= LISTS {
                    nodes.append_within(run, &mut operands);
                } else if holds_source(run, selected, nodes) {
                    sources.identify(store, run, &mut ids)?;
                }
            }
            if !ids.is_empty() || !operands.is_empty() {
                match nodes.get(head.start) {
                    Some(so_far) => operands.push(so_far),
                    None => append(new, head.run()),
                }
                let value = values.unite(&ids, &mut operands);
                values.pin(value);
                nodes.insert(head.start, value);
            }
        }
        Ok(())
    }
}

/// Whether the rows of the `own` segments can depend on a stream of the segment at `at`, which is no later.
fn matters(kind: Kind, at: usize, segment: &Segment, own: &Range<usize>) -> bool {
    kind == Kind::Lasting || kind == Kind::Lists && segment.lists_last || own.contains(&at)
}

fn skeleton_for(kind: Kind, segment: &Segment) -> Skeleton {
    if kind == Kind::Lasting { segment.skeleton } else { Skeleton::Omitted }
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
