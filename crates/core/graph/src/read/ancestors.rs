//! Finds the values of some nodes by one sweep over their ancestors, in descending order of key.
//!
//! Most ancestors matter to only one node whose value is wanted. The sweep gives each of those to
//! that *owner*, so the whole history of a running total becomes one list of runs. A node that two
//! owners reach becomes an owner itself, unless one of them is known to include the other. That keeps
//! a sum of two words, whose high word takes a carry from every low one, down to two owners.

use std::{collections::BTreeMap, ops::Range};

use contrail_summary::empty_with_room;

use super::{
    Reader,
    grouped::Grouped,
    node_map::{Absent, NodeMap},
    store::{Place, Table},
    values::Value,
};
use crate::{
    Error,
    error::damaged,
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
/// In the state of a node: it is this owner's own.
const IS_OWNER: Owner = 1 << 31;

/// What a link takes by the time it is a value's operand, with its share of an owner.
const BYTES_PER_LINK: usize = 48;

type Owner = u32;

/// The owner of a node that has been reached, perhaps with [`IS_OWNER`].
#[derive(Clone, Copy, PartialEq, Eq)]
struct State(Owner);

impl Absent for State {
    const ABSENT: State = State(u32::MAX);
}

/// The runs of inputs that have been met.
#[derive(Default)]
struct Inputs {
    keys: Vec<Run>,
    /// Stretches of those, each with the owner that includes it.
    stretches: Vec<(Owner, Range<usize>)>,
}

struct Sweep<'r, 'a> {
    reader: &'r mut Reader<'a>,
    /// Nodes with lower numbers hold no source.
    floor: u64,
    states: NodeMap<State>,
    /// All ancestors, if they have been gathered. Then no block is read.
    gathered: Option<Records>,
    /// The keys of the block that is being visited.
    visiting: Run,
    /// For each stream, the nodes reached in it whose blocks are not yet known. Streams are in order
    /// of kind, and then of segment.
    loose: Vec<Vec<u64>>,
    loose_count: usize,
    /// By stream and index, each block that is still to be visited.
    pending: BTreeMap<(usize, usize), Place>,
    inputs: Inputs,
    /// Each owner with its key, in descending order.
    owners: Vec<(Owner, u64)>,
    /// For each owner, the last that it was found to include, or itself.
    includes: Vec<Owner>,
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
        let mut sweep = Sweep::new(self, roots)?;
        roots.iter().for_each(|&keys| sweep.reach_all(keys, ROOT));
        sweep.run()?.map_or_else(|| self.find_each_in_dense_graph(roots), |_| Ok(()))
    }

    /// The union of the nodes in `roots`. That is cheaper than finding each, if they share ancestors.
    pub(super) fn find_union(&mut self, roots: &[Run]) -> Result<Value, Error> {
        let mut sweep = Sweep::new(self, roots)?;
        let user = 0;
        (sweep.owners, sweep.includes) = (vec![(user, 0)], vec![user]);
        roots.iter().for_each(|&keys| sweep.reach_all(keys, user));
        if let Some(values) = sweep.run()? {
            return Ok(values[user as usize]);
        }
        self.find_each_in_dense_graph(roots)?;
        let mut operands = Vec::new();
        roots.iter().for_each(|&keys| self.nodes.append_within(keys, &mut operands));
        Ok(self.values.unite(&[], &mut operands))
    }
}

impl Inputs {
    fn bytes(&self) -> usize {
        size_of_val(&self.keys[..]) + size_of_val(&self.stretches[..])
    }
}

impl<'r, 'a> Sweep<'r, 'a> {
    fn new(reader: &'r mut Reader<'a>, roots: &[Run]) -> Result<Sweep<'r, 'a>, Error> {
        let gathered = reader.gather(roots)?;
        let streams = if gathered.is_some() {
            0
        } else {
            Kind::NODES.len() * reader.store.manifest.segments.len()
        };
        Ok(Sweep {
            floor: reader.first_node_with_sources(),
            loose: vec![Vec::new(); streams],
            reader,
            states: NodeMap::default(),
            visiting: Run::at(0, if gathered.is_some() { u64::MAX } else { 0 }),
            gathered,
            loose_count: 0,
            pending: BTreeMap::new(),
            inputs: Inputs::default(),
            owners: Vec::new(),
            includes: Vec::new(),
            links: Vec::new(),
            constants: Vec::new(),
            misses: 0,
            window: LEAST_READ_AHEAD,
            last_miss: 0,
        })
    }

    /// Returns the value of each owner, unless there are more ancestors than memory has room for.
    fn run(mut self) -> Result<Option<Vec<Value>>, Error> {
        if let Some(gathered) = self.gathered.take() {
            self.visit_gathered(&gathered)?;
        }
        let mut records = Records::default();
        for stream in (0..self.loose.len()).rev() {
            loop {
                if !self.loose[stream].is_empty() {
                    if !self.reader.store.has_table(self.table(stream)) {
                        self.prefetch_tables(stream)?;
                    }
                    self.sort_by_block(stream)?;
                }
                let next = self.pending.last_key_value().filter(|(key, _)| key.0 == stream);
                let Some((&(_, block), &place)) = next else { break };
                if !self.reader.store.has(&place) {
                    self.prefetch_blocks(stream, block)?;
                }
                self.pending.remove(&(stream, block));
                self.reader.store.decode_first(&[place], &mut records)?;
                self.visit(&records);
                if self.bytes() > self.reader.sets_bytes {
                    return Ok(None);
                } else if self.inputs.bytes() > self.reader.batch_bytes {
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

    fn bytes(&self) -> usize {
        (self.links.len() + self.constants.len()) * BYTES_PER_LINK
            + self.loose_count * size_of::<u64>()
            + self.states.bytes()
    }

    fn sort_by_block(&mut self, stream: usize) -> Result<(), Error> {
        let table = self.table(stream);
        let (blocks, manifest) =
            (self.reader.store.record_table(table)?, self.reader.store.manifest);
        let (keys, mut last) = (std::mem::take(&mut self.loose[stream]), Run::default());
        self.loose_count -= keys.len();
        for key in keys {
            if !last.contains(key) {
                let index = blocks.partition_point(|block| block.heads.end <= key);
                let block = blocks.get(index).ok_or_else(|| damaged("a node is missing"))?;
                self.pending.insert((stream, index), Place::of_block(manifest, table, block));
                last = block.heads;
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
        let [ahead, beyond] = self.blocks_ahead(stream, block)?;
        self.misses += 1;
        let mut pending = self.pending.values().rev().copied();
        self.reader.store.prefetch(pending.next().into_iter().chain(ahead).chain(pending))?;
        self.reader.store.expect(beyond.into_iter());
        Ok(())
    }

    /// The blocks to read ahead now, and if reading ahead has been paying, those to read after them.
    fn blocks_ahead(&mut self, stream: usize, block: usize) -> Result<[Vec<Place>; 2], Error> {
        let segments = &self.reader.store.manifest.segments;
        let (kind, earlier) =
            (Kind::ALL[stream / segments.len()], &segments[..stream % segments.len()]);
        let miss =
            earlier.iter().map(|it| u64::from(it.stream(kind).blocks)).sum::<u64>() + block as u64;
        let has_paid =
            std::mem::replace(&mut self.last_miss, miss).abs_diff(miss) <= 2 * self.window;
        let (mut places, window) = (Vec::new(), self.window as usize);
        let wanted = if has_paid && self.window > LEAST_READ_AHEAD { 3 * window } else { window };
        for earlier in self.streams_ahead(stream) {
            let (table, room) = (self.table(earlier), wanted - places.len());
            if room == 0 {
                break;
            } else if !self.reader.store.has_table(table) {
                let tables = Vec::from_iter(self.streams_ahead(earlier).map(|it| self.table(it)));
                self.reader.store.prefetch_tables(tables.into_iter())?;
            }
            let (blocks, manifest) =
                (self.reader.store.record_table(table)?, self.reader.store.manifest);
            let blocks = &blocks[..if earlier == stream { block } else { blocks.len() }];
            places.extend(
                blocks.iter().rev().take(room).map(|it| Place::of_block(manifest, table, it)),
            );
        }
        if !places.is_empty() {
            let window = if has_paid { self.window * 2 } else { self.window / 2 };
            self.window = window.clamp(LEAST_READ_AHEAD, MOST_READ_AHEAD);
        }
        let beyond = places.split_off(window.min(places.len()));
        Ok([places, beyond])
    }

    fn visit(&mut self, records: &Records) {
        self.visiting = records.hull();
        (0..records.len()).rev().for_each(|index| self.visit_node(records, index));
        self.states.forget_from(self.visiting.start);
    }

    fn visit_gathered(&mut self, records: &Records) -> Result<(), Error> {
        let mut order = Vec::from_iter(0..records.len());
        order.sort_by_key(|&index| std::cmp::Reverse(records.heads[index].start));
        let room = records.runs.len().min(self.reader.batch_bytes / size_of::<Run>());
        empty_with_room(&mut self.inputs.keys, room);
        for index in order {
            self.visit_node(records, index);
            if self.inputs.bytes() > self.reader.batch_bytes {
                self.identify_inputs()?;
            }
        }
        Ok(())
    }

    #[inline]
    fn visit_node(&mut self, records: &Records, index: usize) {
        let (key, sources) = (records.heads[index].start, self.reader.sources.hull());
        let Some(State(state)) = self.states.get(key) else { return };
        let user = state & !IS_OWNER;
        if state & IS_OWNER != 0 {
            self.owners.push((user, key));
        }
        let first = self.inputs.keys.len();
        for &keys in records.runs_of(index) {
            if keys.start >= LISTS {
                self.reach_all(keys, user);
            } else if keys.overlaps(sources) {
                self.inputs.keys.push(keys);
            }
        }
        let Inputs { keys, stretches } = &mut self.inputs;
        match stretches.last_mut() {
            Some((owner, stretch)) if *owner == user => stretch.end = keys.len(),
            _ => stretches.extend((first < keys.len()).then_some((user, first..keys.len()))),
        }
    }

    #[inline]
    fn reach_all(&mut self, nodes: Run, user: Owner) {
        for key in nodes.iter().skip(self.floor.saturating_sub(number_of(nodes.start)) as usize) {
            match self.reader.nodes.get(key) {
                None => self.reach(key, user),
                Some(Value::EMPTY) => {}
                Some(value) => self.constants.extend((user != ROOT).then_some((user, value))),
            }
        }
    }

    #[inline]
    fn reach(&mut self, key: u64, user: Owner) {
        let entry = self.states.entry(key);
        let (State(old), is_new) = (*entry, *entry == State::ABSENT);
        let includes = |outer: Owner, inner| self.includes.get(outer as usize) == Some(&inner);
        if user != ROOT && (is_new || old == user || includes(old, user)) {
            *entry = State(user);
        } else if old & IS_OWNER != 0 || !includes(user, old) {
            let mut link = |outer: Owner, inner: Owner, includes: &mut [Owner]| {
                if std::mem::replace(&mut includes[outer as usize], inner) != inner {
                    self.links.push((outer, inner));
                }
            };
            if is_new || old & IS_OWNER == 0 {
                let owner = self.includes.len() as Owner;
                assert!(owner < IS_OWNER - 1, "the owners fit in memory");
                *entry = State(owner | IS_OWNER);
                self.includes.push(owner);
                if !is_new {
                    link(old, owner, &mut self.includes);
                }
            }
            if user != ROOT {
                link(user, entry.0 & !IS_OWNER, &mut self.includes);
            }
        }
        if is_new && !self.visiting.contains(key) {
            let segments = &self.reader.store.manifest.segments;
            let segment = segments.partition_point(|segment| segment.nodes.end <= number_of(key));
            self.loose[((key >> TIER_SHIFT) as usize - 1) * segments.len() + segment].push(key);
            self.loose_count += 1;
        }
    }

    /// Turns the runs of inputs that have been met into a value for each of their owners.
    fn identify_inputs(&mut self) -> Result<(), Error> {
        let Reader { store, sources, values, .. } = &mut *self.reader;
        let Inputs { keys, stretches: mut groups } = std::mem::take(&mut self.inputs);
        let identified = sources.identify_all(store, keys)?;
        // Oldest first, so that each owner's runs are nearly sorted.
        groups.reverse();
        groups.sort_by_key(|&(user, _)| user);
        let mut ids = Vec::new();
        for own in groups.chunk_by(|left, right| left.0 == right.0) {
            empty_with_room(&mut ids, own.iter().map(|(_, indexes)| indexes.len()).sum());
            for index in own.iter().flat_map(|(_, indexes)| indexes.clone()) {
                identified.get(index).iter().for_each(|&run| append(&mut ids, run));
            }
            normalize(&mut ids);
            self.constants.push((own[0].0, values.unite(&ids, &mut Vec::new())));
        }
        self.inputs.keys = identified.into_keys();
        self.inputs.keys.clear();
        Ok(())
    }

    fn evaluate(self) -> Vec<Value> {
        let count = self.includes.len();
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
