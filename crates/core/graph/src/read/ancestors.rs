//! Finds the values of some nodes by one sweep over their ancestors, in descending order of key.
//!
//! Most ancestors matter to only one node whose value is wanted. The sweep gives each of those to
//! that *owner*, so the whole history of a running total becomes one list of runs. A node that two
//! owners reach becomes an owner itself.

use std::collections::BTreeMap;

use super::{
    Reader,
    grouped::Grouped,
    store::{Place, Table},
    values::Value,
};
use crate::{
    Error,
    keys::{LASTING, LISTS, Run, TIER_SHIFT, append, normalize, number_of},
    manifest::Kind,
    records::Records,
};

/// After this many dependent reads, a sweep reads ahead.
const READS_BEFORE_READING_AHEAD: u32 = 3;
/// In blocks. Reading the least takes about as long as a round trip.
const LEAST_READ_AHEAD: u64 = 32;
const MOST_READ_AHEAD: u64 = 1024;
/// When a sweep needs tables, it reads those of this many earlier segments too.
const TABLES_AHEAD: usize = 128;

/// The user of a node whose own value is wanted.
const ROOT: Owner = u32::MAX;
/// The state of a record that no owner has reached.
const UNREACHED: Owner = u32::MAX;
/// In the state of a record: it is this owner's own node.
const IS_OWNER: Owner = 1 << 31;

/// What a link takes by the time it is a value's operand, with its share of an owner.
const BYTES_PER_LINK: usize = 48;

type Owner = u32;

/// An owner includes the sets of some keys.
#[derive(Clone, Copy)]
struct Edge {
    keys: Run,
    user: Owner,
}

struct Sweep<'r, 'a> {
    reader: &'r mut Reader<'a>,
    /// Nodes with lower numbers hold no source.
    floor: u64,
    /// For each stream, the edges into it that have not been sorted by block. Streams are in
    /// order of kind, and then of segment.
    loose: Vec<Vec<Edge>>,
    /// By stream and index, each block that is still to be visited.
    pending: BTreeMap<(usize, usize), (Place, Vec<Edge>)>,
    inputs: Vec<Edge>,
    /// Each owner with its key, in descending order.
    owners: Vec<(Owner, u64)>,
    owner_count: u32,
    /// Each user with an owner that it includes, and with a value that it includes.
    links: Vec<(Owner, Owner)>,
    constants: Vec<(Owner, Value)>,
    misses: u32,
    /// How many blocks are read ahead, and the block that last had to be read.
    window: u64,
    last_miss: u64,
}

impl Reader<'_> {
    /// Adds the values of the nodes in `roots` to `self.nodes`.
    pub(super) fn find_each(&mut self, roots: &[Run]) -> Result<(), Error> {
        let mut sweep = Sweep::new(self);
        for &keys in roots {
            if keys.iter().any(|key| sweep.reader.nodes.get(key).is_none()) {
                sweep.add_edge(Edge { keys, user: ROOT });
            }
        }
        sweep.run()?.map_or_else(|| self.find_each_in_dense_graph(roots), |_| Ok(()))
    }

    /// The union of the nodes in `roots`. That is cheaper than finding each, if they share ancestors.
    pub(super) fn find_union(&mut self, roots: &[Run]) -> Result<Value, Error> {
        let mut sweep = Sweep::new(self);
        let user = sweep.new_owner();
        sweep.owners.push((user, 0));
        roots.iter().for_each(|&keys| sweep.add_edge(Edge { keys, user }));
        Ok(sweep.run()?.expect("a sweep with one owner makes no links")[user as usize])
    }
}

impl<'r, 'a> Sweep<'r, 'a> {
    fn new(reader: &'r mut Reader<'a>) -> Sweep<'r, 'a> {
        Sweep {
            floor: reader.first_node_with_sources(),
            loose: vec![Vec::new(); Kind::NODES.len() * reader.store.manifest.segments.len()],
            reader,
            pending: BTreeMap::new(),
            inputs: Vec::new(),
            owners: Vec::new(),
            owner_count: 0,
            links: Vec::new(),
            constants: Vec::new(),
            misses: 0,
            window: LEAST_READ_AHEAD,
            last_miss: 0,
        }
    }

    /// Returns the value of each owner, unless they share more ancestors than memory has room for.
    fn run(mut self) -> Result<Option<Vec<Value>>, Error> {
        let (mut records, mut states) = (Records::default(), Vec::new());
        for stream in (0..self.loose.len()).rev() {
            loop {
                if !self.loose[stream].is_empty() {
                    if !self.reader.store.has_table(self.table(stream)) {
                        self.prefetch_tables(stream)?;
                    }
                    self.sort_by_block(stream)?;
                }
                let next = self.pending.last_key_value().filter(|(key, _)| key.0 == stream);
                let Some((&(_, block), &(place, _))) = next else { break };
                if !self.reader.store.has(&place) {
                    self.prefetch_blocks(stream, block)?;
                }
                let (_, edges) = self.pending.remove(&(stream, block)).expect("it is the last");
                self.reader.store.decode_first(&[place], &mut records)?;
                self.visit(&records, &edges, &mut states);
                if self.links.len() * BYTES_PER_LINK > self.reader.sets_bytes {
                    return Ok(None);
                } else if size_of_val(&self.inputs[..]) > self.reader.batch_bytes {
                    self.identify_inputs()?;
                }
            }
        }
        self.identify_inputs()?;
        Ok(Some(self.evaluate()))
    }

    fn table(&self, stream: usize) -> Table {
        let segments = self.loose.len() / Kind::NODES.len();
        Table::Records { kind: Kind::ALL[stream / segments], segment: stream % segments }
    }

    fn new_owner(&mut self) -> Owner {
        assert!(self.owner_count < IS_OWNER - 1, "the owners fit in memory");
        self.owner_count += 1;
        self.owner_count - 1
    }

    #[inline]
    fn add_edge(&mut self, edge: Edge) {
        let segments = &self.reader.store.manifest.segments;
        let start = number_of(edge.keys.start).max(self.floor);
        let numbers = Run { start, end: number_of(edge.keys.end) };
        if !numbers.is_empty() {
            let first = ((edge.keys.start >> TIER_SHIFT) as usize - 1) * segments.len();
            for segment in numbers.among(segments, |segment| segment.nodes) {
                self.loose[first + segment].push(edge);
            }
        }
    }

    fn sort_by_block(&mut self, stream: usize) -> Result<(), Error> {
        let table = self.table(stream);
        let (blocks, folder) =
            (self.reader.store.record_table(table)?, self.reader.store.folder_of(table));
        for edge in std::mem::take(&mut self.loose[stream]) {
            for index in edge.keys.among(&blocks, |block| block.heads) {
                let place = Place { folder, stored: blocks[index].stored };
                self.pending.entry((stream, index)).or_insert((place, Vec::new())).1.push(edge);
            }
        }
        Ok(())
    }

    /// The streams of the same kind, from `stream` down, that a long chain may lead into.
    fn streams_ahead(&self, stream: usize) -> impl Iterator<Item = usize> + use<> {
        let segments = &self.reader.store.manifest.segments;
        let floor = segments.partition_point(|segment| segment.nodes.end <= self.floor);
        let first = match Kind::ALL[stream / segments.len()] {
            _ if self.misses < READS_BEFORE_READING_AHEAD => stream + 1,
            Kind::Lasting => segments.len() + floor,
            Kind::Transient => stream,
            Kind::Lists | Kind::Rows => stream + 1,
        };
        (first..=stream).rev().take(TABLES_AHEAD)
    }

    fn prefetch_tables(&mut self, stream: usize) -> Result<(), Error> {
        let wanted = (0..=stream).rev().filter(|&stream| !self.loose[stream].is_empty());
        let mut tables = Vec::from_iter(wanted.map(|stream| self.table(stream)));
        if tables.iter().any(|&table| !self.reader.store.has_table(table)) {
            tables.extend(self.streams_ahead(stream).map(|stream| self.table(stream)));
            self.reader.store.prefetch_tables(tables.into_iter())?;
        }
        Ok(())
    }

    /// Reads the given block, then every other that is known to be needed, and perhaps some that
    /// lie just before it.
    fn prefetch_blocks(&mut self, stream: usize, block: usize) -> Result<(), Error> {
        self.prefetch_tables(stream)?;
        for stream in 0..stream {
            if !self.loose[stream].is_empty() && self.reader.store.has_table(self.table(stream)) {
                self.sort_by_block(stream)?;
            }
        }
        let ahead = self.blocks_ahead(stream, block)?;
        self.misses += 1;
        let mut pending = self.pending.values().rev().map(|(place, _)| *place);
        self.reader.store.prefetch(pending.next().into_iter().chain(ahead).chain(pending))
    }

    fn blocks_ahead(&mut self, stream: usize, block: usize) -> Result<Vec<Place>, Error> {
        let segments = &self.reader.store.manifest.segments;
        let (kind, earlier) =
            (Kind::ALL[stream / segments.len()], &segments[..stream % segments.len()]);
        let miss =
            earlier.iter().map(|it| u64::from(it.stream(kind).blocks)).sum::<u64>() + block as u64;
        let has_paid =
            std::mem::replace(&mut self.last_miss, miss).abs_diff(miss) <= 2 * self.window;
        let mut places = Vec::new();
        for earlier in self.streams_ahead(stream) {
            let (table, room) = (self.table(earlier), self.window as usize - places.len());
            if room == 0 {
                break;
            } else if !self.reader.store.has_table(table) {
                let tables = Vec::from_iter(self.streams_ahead(earlier).map(|it| self.table(it)));
                self.reader.store.prefetch_tables(tables.into_iter())?;
            }
            let (blocks, folder) =
                (self.reader.store.record_table(table)?, self.reader.store.folder_of(table));
            let blocks = &blocks[..if earlier == stream { block } else { blocks.len() }];
            places.extend(
                blocks.iter().rev().take(room).map(|it| Place { folder, stored: it.stored }),
            );
        }
        if !places.is_empty() {
            let window = if has_paid { self.window * 2 } else { self.window / 2 };
            self.window = window.clamp(LEAST_READ_AHEAD, MOST_READ_AHEAD);
        }
        Ok(places)
    }

    fn visit(&mut self, records: &Records, edges: &[Edge], states: &mut Vec<Owner>) {
        states.clear();
        states.resize(records.len(), UNREACHED);
        for edge in edges {
            let reached = &mut states[records.overlapping(edge.keys)];
            reached.iter_mut().for_each(|state| self.reach(state, edge.user));
        }
        let (first_key, sources) = (records.heads[0].start, self.reader.sources.hull());
        let mut end = records.len();
        while let Some(index) = states[..end].iter().rposition(|&state| state != UNREACHED) {
            let (key, user) = (records.heads[index].start, states[index] & !IS_OWNER);
            end = index;
            if states[index] & IS_OWNER != 0 {
                self.owners.push((user, key));
            }
            if let Some(value) = self.reader.nodes.get(key) {
                self.constants.push((user, value));
                continue;
            }
            for &keys in records.runs_of(index) {
                if keys.start < LISTS {
                    if keys.overlaps(sources) {
                        self.inputs.push(Edge { keys, user });
                    }
                    continue;
                } else if keys.start < first_key {
                    self.add_edge(Edge {
                        keys: Run { end: keys.end.min(first_key), ..keys },
                        user,
                    });
                }
                if first_key < keys.end {
                    let reached = &mut states[records.overlapping(keys)];
                    reached.iter_mut().for_each(|state| self.reach(state, user));
                }
            }
        }
    }

    #[inline]
    fn reach(&mut self, state: &mut Owner, user: Owner) {
        if user != ROOT && (*state == UNREACHED || *state == user) {
            *state = user;
            return;
        } else if *state == UNREACHED || *state & IS_OWNER == 0 {
            let owner = self.new_owner();
            self.links.extend((*state != UNREACHED).then_some((*state, owner)));
            *state = owner | IS_OWNER;
        }
        let link = (user, *state & !IS_OWNER);
        if user != ROOT && self.links.last() != Some(&link) {
            self.links.push(link);
        }
    }

    /// Turns the runs of inputs that have been met into a value for each of their owners.
    fn identify_inputs(&mut self) -> Result<(), Error> {
        let Reader { store, sources, values, .. } = &mut *self.reader;
        let identified =
            sources.identify_all(store, self.inputs.iter().map(|edge| edge.keys).collect())?;
        let mut end = 0;
        let groups = self.inputs.chunk_by(|left, right| left.user == right.user).map(|group| {
            end += group.len();
            (group[0].user, end - group.len()..end)
        });
        // Oldest first, so that each owner's runs are nearly sorted.
        let mut groups = Vec::from_iter(groups);
        groups.reverse();
        groups.sort_by_key(|&(user, _)| user);
        let mut ids = Vec::new();
        for own in groups.chunk_by(|left, right| left.0 == right.0) {
            ids.clear();
            for index in own.iter().flat_map(|(_, indexes)| indexes.clone()) {
                identified.get(index).iter().for_each(|&run| append(&mut ids, run));
            }
            normalize(&mut ids);
            self.constants.push((own[0].0, values.unite(&ids, &mut Vec::new())));
        }
        self.inputs.clear();
        Ok(())
    }

    fn evaluate(self) -> Vec<Value> {
        let count = self.owner_count as usize;
        let links = Grouped::new(count, self.links.iter().copied());
        let constants = Grouped::new(count, self.constants.iter().copied());
        drop((self.links, self.constants));
        let (mut values, mut operands) = (vec![Value::EMPTY; count], Vec::new());
        for (owner, key) in self.owners.into_iter().rev() {
            operands.clear();
            operands.extend_from_slice(constants.of(owner));
            operands.extend(links.of(owner).iter().map(|&other| values[other as usize]));
            values[owner as usize] = self.reader.values.unite(&[], &mut operands);
            if key >= LASTING {
                self.reader.nodes.insert(key, values[owner as usize]);
            }
        }
        values
    }
}
