//! Goes forward from the sources along the index's edges, and reads no block of any segment.
//!
//! Each level of descendants is one probe of all volumes. A running total is not followed level by
//! level: once one version is reached, its family's entries from there on are read at once.

use std::rc::Rc;

use super::{
    Reader,
    node_map::{Absent, NodeMap},
    probe::{Leaves, Probe},
    rows::Rows,
    store::Effort,
};
use crate::{
    Error,
    error::ensure,
    events::OUTPUTS,
    index::entries::{Entry, Family, Group, Shape},
    keys::{LASTING, LISTS, Run, TIER_SHIFT, TIERS, TRANSIENT, normalize},
    manifest::Kind,
    records::{Head, Records},
};

/// Keeping, sorting and evaluating an edge costs as much as scanning this many stored bytes.
const BYTES_PER_EDGE: u64 = 8;
/// The search gives up when it has cost this part of a scan of all that follows the sources.
const SCAN_COST_DIVISOR: u64 = 2;
/// Nodes are evaluated, and rows handed on, this many at a time.
const RECORDS_TOGETHER: usize = 1 << 12;

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Unreached,
    /// Its users have yet to be looked up, or are in no family.
    Reached,
    /// Its users are among the entries that are being read.
    Expanding,
    Expanded,
}

impl Absent for State {
    const ABSENT: State = State::Unreached;
}

/// What is found of the sources' descendants.
struct Descent {
    /// By tier, the outputs and nodes that the part's rows may depend on.
    bounds: [Run; TIERS],
    states: NodeMap<State>,
    /// The edges from sources and descendants to nodes, and to outputs.
    to_nodes: Vec<Entry>,
    to_outputs: Vec<Entry>,
    /// The nodes that have been reached since the last look-up.
    frontier: Vec<Run>,
    /// Families that have been reached, each with a key from which on its members may be descendants.
    families: Vec<(Family, u64)>,
    has_met_dense_segment: bool,
}

impl Rows<'_, '_> {
    /// Writes the rows that have any of `sources`. Returns false, having written none, if their
    /// descendants are in a dense segment, outgrow memory, or cost more than a scan would.
    pub(super) fn add_users(&mut self, sources: &Rc<[Run]>) -> Result<bool, Error> {
        let (floor, segments) =
            (self.reader.first_node_with_sources(), &self.reader.store.manifest.segments);
        let own = self.positions.among(segments, |segment| segment.positions(OUTPUTS));
        let Some(own_nodes) = segments[own.clone()].iter().map(|it| it.nodes).reduce(Run::hull)
        else {
            return Ok(true);
        };
        let scanned = |(at, segment): (usize, &crate::manifest::Segment)| {
            let kinds = if own.contains(&at) { &Kind::ALL[..] } else { &Kind::ALL[..2] };
            let is_read = segment.nodes.end >= floor;
            kinds.iter().filter(|_| is_read).map(|&kind| segment.stream(kind).bytes).sum::<u64>()
        };
        let scan_bytes: u64 = segments[..own.end].iter().enumerate().map(scanned).sum();
        let outputs =
            segments[own.start].positions(OUTPUTS).hull(segments[own.end - 1].positions(OUTPUTS));
        let since_floor =
            |tier: u64| Run { start: tier + floor.min(own_nodes.end), end: tier + own_nodes.end };
        let transient = Run::at(TRANSIENT + own_nodes.start, own_nodes.len());
        let mut descent = Descent {
            bounds: [
                self.positions.within(outputs),
                since_floor(LISTS),
                since_floor(LASTING),
                transient,
            ],
            states: NodeMap::default(),
            to_nodes: Vec::new(),
            to_outputs: Vec::new(),
            frontier: sources.to_vec(),
            families: Vec::new(),
            has_met_dense_segment: false,
        };
        let effort = self.reader.store.effort(scan_bytes / SCAN_COST_DIVISOR);
        if !descent.run(self.reader, &effort)? {
            return Ok(false);
        }
        self.evaluate_edges(descent.to_nodes, sources)?;
        self.write_edges(descent.to_outputs).map(|()| true)
    }

    fn evaluate_edges(&mut self, mut edges: Vec<Entry>, sources: &[Run]) -> Result<(), Error> {
        edges.sort_unstable_by_key(|edge| (edge.targets().start, edge.key));
        let (mut records, mut runs) = (Records::default(), Vec::new());
        for own in edges.chunk_by(|left, right| left.targets() == right.targets()) {
            runs.clear();
            runs.extend(own.iter().map(Entry::keys));
            records.push(Head::single(own[0].targets().start), &runs);
            if records.len() == RECORDS_TOGETHER {
                self.reader.evaluate_records(&records, sources, &mut Vec::new())?;
                records.clear();
            }
        }
        self.reader.evaluate_records(&records, sources, &mut Vec::new())
    }

    /// Cuts the outputs wherever an edge begins or ends, and makes a record of each piece.
    fn write_edges(&mut self, mut edges: Vec<Entry>) -> Result<(), Error> {
        edges.sort_unstable_by_key(|edge| edge.targets().start);
        let (mut edges, mut open) = (edges.into_iter().peekable(), Vec::<Entry>::new());
        let (mut records, mut runs, mut at) = (Records::default(), Vec::new(), 0);
        loop {
            if open.is_empty() {
                let Some(next) = edges.peek() else { return self.add_records(&records) };
                at = next.targets().start;
            }
            open.extend(std::iter::from_fn(|| edges.next_if(|edge| edge.targets().start == at)));
            let next = edges.peek().map_or(u64::MAX, |edge| edge.targets().start);
            let end = open.iter().map(|edge| edge.targets().end).fold(next, u64::min);
            runs.clear();
            let stepping = open.iter().filter(|edge| edge.shape() == Shape::Steps);
            runs.extend(stepping.map(|edge| Run::at(edge.key + (at - edge.targets().start), 1)));
            ensure(runs.len() <= 1, "the index has two rows for one output")?;
            let head = Head { start: at, len: (end - at) as u32, steps: !runs.is_empty() };
            runs.extend(open.iter().filter(|edge| edge.shape() != Shape::Steps).map(Entry::keys));
            records.push(head, &runs);
            if records.runs.len() >= RECORDS_TOGETHER {
                self.add_records(&records)?;
                records.clear();
            }
            at = end;
            open.retain(|edge| edge.targets().end > at);
        }
    }
}

impl Descent {
    /// Returns false if it gave up.
    fn run(&mut self, reader: &mut Reader<'_>, effort: &Effort) -> Result<bool, Error> {
        let mut entries = Vec::new();
        loop {
            // Families come first, since they may have most of the frontier.
            let (mut probe, is_in_families) = (Probe::default(), !self.families.is_empty());
            for (family, start) in self.families.drain(..) {
                probe.add(Group::users_of(family), Run { start, ..self.bounds[2] });
            }
            if !is_in_families {
                let mut keys = std::mem::take(&mut self.frontier);
                keys.retain(|it| {
                    it.start < LISTS || self.states.get(it.start) == Some(State::Reached)
                });
                if keys.is_empty() {
                    return Ok(true);
                }
                normalize(&mut keys);
                probe.add_users(&reader.store, &keys);
            }
            let leaves = probe.find(&mut reader.store)?;
            let mut expanding = Vec::new();
            if effort.would_be_spent(&reader.store, leaves.stored_bytes()) {
                return Ok(false);
            }
            for leaf in 0..leaves.len() {
                leaves.decode(&mut reader.store, leaf, &mut entries)?;
                match is_in_families {
                    true => leaves
                        .select(leaf, &entries, |entry| self.add_of_family(entry, &mut expanding)),
                    false => self.add_block(&leaves, leaf, &entries),
                }
                let edges = self.to_nodes.len() + self.to_outputs.len();
                let bytes = edges * size_of::<Entry>() + self.states.bytes();
                if bytes > reader.sets_bytes + reader.batch_bytes
                    || self.has_met_dense_segment
                    || effort.would_be_spent(&reader.store, edges as u64 * BYTES_PER_EDGE)
                {
                    return Ok(false);
                }
            }
            expanding.into_iter().for_each(|key| self.states.insert(key, State::Expanded));
        }
    }

    fn add_block(&mut self, leaves: &Leaves, leaf: usize, entries: &[Entry]) {
        let found_before = self.frontier.len();
        leaves.select(leaf, entries, |entry| match (entry.group, entry.family()) {
            (Group::DIRECTORY, Some(family)) => self.families.push((family, entry.key)),
            (Group::DIRECTORY, None) => {}
            _ => self.add_edge(entry),
        });
        // A chain within the block is reached now, and not one link at each level. Its edges are
        // kept when it is looked up.
        let first = self.frontier[found_before..].iter().map(|keys| keys.start).min();
        let rest =
            first.map(|key| entries.partition_point(|it| (it.group, it.key) < (Group::USERS, key)));
        for entry in &entries[rest.unwrap_or(entries.len())..] {
            let is_edge = entry.group == Group::USERS && entry.shape() == Shape::Whole;
            if is_edge && entry.targets().start >= LISTS && self.states.get(entry.key).is_some() {
                self.reach(entry.targets().start);
            }
        }
    }

    /// The entries come by volume and then by key, and each member's note comes before its edges.
    #[inline]
    fn add_of_family(&mut self, entry: Entry, expanding: &mut Vec<u64>) {
        match (self.states.get(entry.key), entry.shape(), entry.family()) {
            (Some(State::Reached), Shape::Note, None) => {
                self.states.insert(entry.key, State::Expanding);
                expanding.push(entry.key);
            }
            (Some(State::Expanding), Shape::Note, Some(other)) => {
                self.families.push((other, entry.key))
            }
            (Some(State::Expanding), ..) => self.add_edge(entry.within(Run::at(entry.key, 1))),
            _ => {}
        }
    }

    #[inline]
    fn add_edge(&mut self, edge: Entry) {
        let targets = edge.targets();
        match edge.shape() {
            Shape::Note => {}
            Shape::Block => self.has_met_dense_segment = true,
            _ if targets.start < LISTS => {
                self.to_outputs.extend(targets.overlaps(self.bounds[0]).then_some(edge));
            }
            _ if self.reach(targets.start) => self.to_nodes.push(edge),
            _ => {}
        }
    }

    /// Returns whether the node can matter.
    #[inline]
    fn reach(&mut self, key: u64) -> bool {
        let matters = self.bounds[(key >> TIER_SHIFT) as usize].contains(key);
        if matters && self.states.get(key).is_none() {
            self.states.insert(key, State::Reached);
            self.frontier.push(Run::at(key, 1));
        }
        matters
    }
}
