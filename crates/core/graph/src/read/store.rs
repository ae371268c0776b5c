//! Reads a graph's tables and blocks in batches, and keeps the latest within a budget.

use std::{collections::VecDeque, ops::Range, rc::Rc};

use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{
    Error, Manifest, Objects, Read, checks,
    coding::deserialize,
    error::{damaged, ensure},
    index::{
        entries::{self, Codec, Entry},
        tree::{Child, Tree},
    },
    keys::{Run, TIER_SHIFT, number_of},
    manifest::{EventBlock, Folder, Kind, RecordBlock, Stored, Stream},
    records::{Mesh, Records},
};

/// The most that one round trip asks for. Reading it takes several times as long as the latency.
const MOST_BATCH_BYTES: usize = 32 << 20;
const MOST_BATCH_BLOCKS: usize = 4096;
const SEGMENTS_READ_AHEAD: usize = 64;
/// Neighbouring blocks are read as one, up to this size.
const MOST_READ_BYTES: u32 = 2 << 20;

/// A round trip takes about as long as scanning this many stored bytes.
const TRIP_BYTES: u64 = 2 << 20;
/// Any search may make this many round trips, and decode this much.
const FREE_TRIPS: u64 = 24;
const FREE_BYTES: u64 = 1 << 20;

/// Some stored bytes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Place {
    /// The folders of the [layers](Manifest::layer) are numbered first, and then those of the trees.
    folder: usize,
    pub(crate) stored: Stored,
    /// Rows, and the unions that only they reach, are read by one part of a query. All else is
    /// history, which every later part and query may need.
    is_shared: bool,
    /// For a block of records, its table and what that says of its heads.
    listed: Option<(Table, Run)>,
}

/// One of a graph's tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Table {
    Records { kind: Kind, segment: usize },
    Events { side: usize, segment: usize },
}

type Address = (usize, u32, u32);

pub(crate) struct Store<'a> {
    pub(crate) manifest: &'a Manifest,
    /// Those of all indexes, and where each index's start.
    trees: Vec<&'a Tree>,
    first_trees: Vec<usize>,
    first_tree_folder: usize,
    objects: &'a dyn Objects,
    /// As read: not yet checked or decompressed, since much that is read ahead is never used.
    cache: FxHashMap<Address, Bytes>,
    oldest_first: VecDeque<Address>,
    cached_bytes: usize,
    budget_bytes: usize,
    /// The stored size of all the blocks of records that have been decoded, as a measure of work.
    pub(crate) decoded_bytes: u64,
    trips: u64,
    codec: Codec,
    pages: FxHashMap<Address, Rc<[Child]>>,
    record_tables: FxHashMap<Table, Rc<[RecordBlock]>>,
    event_tables: FxHashMap<Table, Rc<[EventBlock]>>,
}

/// How much a search may read before another way would be faster.
#[derive(Clone, Copy)]
pub(crate) struct Effort {
    decoded_bytes_max: u64,
    first_counted_trip: u64,
}

impl Effort {
    /// Whether all is spent by what the store has done, and by so many more bytes.
    pub(crate) fn would_be_spent(&self, store: &Store<'_>, bytes: u64) -> bool {
        let waits = TRIP_BYTES * store.trips.saturating_sub(self.first_counted_trip);
        store.decoded_bytes + waits + bytes > self.decoded_bytes_max
    }
}

impl Place {
    pub(crate) fn of_block(manifest: &Manifest, table: Table, block: &RecordBlock) -> Place {
        let is_shared = !matches!(table, Table::Records { kind: Kind::Transient | Kind::Rows, .. });
        let (folder, listed) = (stream(manifest, table).0, Some((table, block.heads)));
        Place { folder, stored: block.stored, is_shared, listed }
    }

    /// Of anything else in the folder of a segment.
    pub(crate) fn in_segment(segment: usize, stored: Stored) -> Place {
        Place::in_folder(segment, stored)
    }

    pub(super) fn in_folder(folder: usize, stored: Stored) -> Place {
        Place { folder, stored, is_shared: true, listed: None }
    }

    /// Those of a block of records.
    pub(crate) fn heads(&self) -> Run {
        self.listed.map(|(_, heads)| heads).unwrap_or_default()
    }

    fn address(&self) -> Address {
        (self.folder, self.stored.object, self.stored.offset)
    }
}

impl<'a> Store<'a> {
    pub(crate) fn new(
        manifest: &'a Manifest,
        objects: &'a dyn Objects,
        budget_bytes: usize,
    ) -> Self {
        let (mut trees, mut first_trees) = (Vec::new(), Vec::new());
        for index in &manifest.indexes {
            first_trees.push(trees.len());
            trees.extend(index.trees());
        }
        Store {
            manifest,
            trees,
            first_trees,
            first_tree_folder: manifest.segments.len() + manifest.bridges().count(),
            trips: 0,
            codec: Codec::default(),
            pages: FxHashMap::default(),
            objects,
            cache: FxHashMap::default(),
            oldest_first: VecDeque::new(),
            cached_bytes: 0,
            budget_bytes,
            decoded_bytes: 0,
            record_tables: FxHashMap::default(),
            event_tables: FxHashMap::default(),
        }
    }

    /// Allows a search to cost, from now on, what scanning so many stored bytes would.
    pub(crate) fn effort(&self, bytes: u64) -> Effort {
        let decoded_bytes_max = self.decoded_bytes + FREE_BYTES + bytes;
        Effort { decoded_bytes_max, first_counted_trip: self.trips + FREE_TRIPS }
    }

    pub(crate) fn has(&self, place: &Place) -> bool {
        self.cache.contains_key(&place.address())
    }

    pub(crate) fn has_table(&self, table: Table) -> bool {
        self.unparsed(table).is_none_or(|place| self.has(&place))
    }

    /// Reads as many of `places` as fit in one round trip, and at least the first that is missing.
    /// As many again are expected.
    pub(crate) fn prefetch(
        &mut self,
        places: impl IntoIterator<Item = Place>,
    ) -> Result<(), Error> {
        let mut places = places.into_iter();
        let wanted = self.next_batch(&mut places);
        if wanted.is_empty() {
            return Ok(());
        }
        let bytes: usize = wanted.iter().map(|place| place.stored.len as usize).sum();
        while self.cached_bytes + bytes > self.budget_bytes
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.cached_bytes -= self.cache.remove(&oldest).map_or(0, |bytes| bytes.len());
        }
        self.cached_bytes += bytes;
        self.fetch(wanted)?;
        self.expect(places);
        Ok(())
    }

    /// Lets the node fetch one batch of `places` into its cache, while the reader is busy.
    pub(crate) fn expect(&self, mut places: impl Iterator<Item = Place>) {
        let mut expected = self.next_batch(&mut places);
        expected.retain(|place| place.is_shared);
        if !expected.is_empty() {
            self.objects.expect(self.reads_of(&expected).1);
        }
    }

    /// The first of `places` that are missing, in order of address.
    fn next_batch(&self, places: &mut impl Iterator<Item = Place>) -> Vec<Place> {
        let (mut batch, mut seen, mut bytes) = (Vec::new(), FxHashSet::default(), 0);
        let most_bytes = MOST_BATCH_BYTES.min(self.budget_bytes / 2);
        for place in places.filter(|place| !self.has(place)) {
            if seen.insert(place.address()) {
                bytes += place.stored.len as usize;
                batch.push(place);
            }
            if bytes >= most_bytes || batch.len() == MOST_BATCH_BLOCKS {
                break;
            }
        }
        batch.sort_unstable_by_key(Place::address);
        batch
    }

    /// Groups neighbouring places, and gives the read of each group.
    fn reads_of<'p>(&self, places: &'p [Place]) -> (Vec<&'p [Place]>, Vec<Read>) {
        let are_read_together = |left: &Place, right: &Place| {
            (left.folder, left.stored.object, left.stored.offset + left.stored.len)
                == right.address()
                && left.stored.offset / MOST_READ_BYTES == right.stored.offset / MOST_READ_BYTES
        };
        let groups = Vec::from_iter(places.chunk_by(are_read_together));
        let reads = Vec::from_iter(groups.iter().map(|group| Read {
            name: self.folder(group[0].folder).name(group[0].stored.object),
            offset: group[0].stored.offset.into(),
            len: group.iter().map(|place| place.stored.len).sum(),
            is_shared: group.iter().any(|place| place.is_shared),
        }));
        (groups, reads)
    }

    fn fetch(&mut self, places: Vec<Place>) -> Result<(), Error> {
        let (groups, reads) = self.reads_of(&places);
        let fetched = self.objects.get(&reads)?;
        self.trips += 1;
        let lengths = fetched.iter().map(Bytes::len);
        ensure(lengths.eq(reads.iter().map(|read| read.len as usize)), "a read came back short")?;
        for (group, mut bytes) in groups.into_iter().zip(fetched) {
            for place in group {
                self.cache.insert(place.address(), bytes.split_to(place.stored.len as usize));
                self.oldest_first.push_back(place.address());
            }
        }
        Ok(())
    }

    /// The checked bytes of the first of `places`. If they must be read, some of the rest are too.
    pub(crate) fn first_of(&mut self, places: &[Place]) -> Result<Bytes, Error> {
        let first = &places[0];
        if !self.has(first) {
            self.prefetch(places.iter().copied())?;
        }
        let bytes = self.cache[&first.address()].clone();
        first.stored.check(self.folder(first.folder), &bytes).map(|()| bytes)
    }

    pub(crate) fn decode_first(
        &mut self,
        places: &[Place],
        into: &mut Records,
    ) -> Result<(), Error> {
        self.decoded_bytes += u64::from(places[0].stored.len);
        into.decode(&self.first_of(places)?)?;
        self.check(&places[0], into)
    }

    /// Decodes the first of `places`, or with a mesh only what that [catches](Records::sift). The rest is
    /// not checked, since it is not used.
    pub(crate) fn sift_first(
        &mut self,
        places: &[Place],
        mesh: Option<Mesh>,
        into: &mut Records,
    ) -> Result<(), Error> {
        let (Some(mesh), Some((Table::Records { kind, segment }, heads))) =
            (mesh, places[0].listed)
        else {
            return self.decode_first(places, into);
        };
        self.decoded_bytes += u64::from(places[0].stored.len);
        into.sift(&self.first_of(places)?, mesh)?;
        if into.len() == 0 {
            return Ok(());
        }
        checks::block_of(self.manifest.layer(segment), kind, into)?;
        ensure(heads.includes(into.hull()), "a block is not the one that its table lists")
    }

    /// The records must be those of a block at `place`, or else of the skeleton there.
    pub(crate) fn check(&self, place: &Place, records: &Records) -> Result<(), Error> {
        let Some((table, heads)) = place.listed else {
            return checks::block_of(self.manifest.layer(place.folder), Kind::Lasting, records);
        };
        match table {
            Table::Records { kind, segment } => {
                checks::block_of(self.manifest.layer(segment), kind, records)?
            }
            Table::Events { .. } => unreachable!("events are no records"),
        }
        ensure(records.hull() == heads, "a block is not the one that its table lists")
    }

    pub(crate) fn prefetch_tables(
        &mut self,
        tables: impl Iterator<Item = Table>,
    ) -> Result<(), Error> {
        self.prefetch(Vec::from_iter(tables.filter_map(|table| self.unparsed(table))))
    }

    pub(crate) fn record_table(&mut self, table: Table) -> Result<Rc<[RecordBlock]>, Error> {
        if let Some(place) = self.unparsed(table) {
            let blocks: Rc<[RecordBlock]> = deserialize(&self.first_of(&[place])?)?;
            let Table::Records { kind, segment } = table else {
                unreachable!("it lists no records")
            };
            let heads = checks::heads_of(self.manifest.layer(segment), kind);
            checks::record_table(stream(self.manifest, table).1, heads, &blocks)?;
            self.record_tables.insert(table, blocks);
        }
        Ok(self.record_tables.get(&table).cloned().unwrap_or_default())
    }

    pub(crate) fn event_table(&mut self, table: Table) -> Result<Rc<[EventBlock]>, Error> {
        let Table::Events { side, segment } = table else { unreachable!("it lists no events") };
        if let Some(place) = self.unparsed(table) {
            let blocks: Rc<[EventBlock]> = deserialize(&self.first_of(&[place])?)?;
            checks::event_table(&self.manifest.segments[segment].events[side].0, &blocks)?;
            self.event_tables.insert(table, blocks);
        }
        Ok(self.event_tables.get(&table).cloned().unwrap_or_default())
    }

    /// The blocks of several tables of records, in order, each with the index of its table.
    pub(crate) fn blocks_of(
        &mut self,
        tables: &[Table],
        mut visit: impl FnMut(usize, &[RecordBlock]),
    ) -> Result<(), Error> {
        for (index, &table) in tables.iter().enumerate() {
            if !self.has_table(table) {
                self.prefetch_tables(tables[index..].iter().copied())?;
            }
            visit(index, &self.record_table(table)?);
        }
        Ok(())
    }

    /// The blocks that have some nodes, in order. The keys ascend, and may repeat.
    pub(crate) fn blocks_with(&mut self, keys: &[u64]) -> Result<Vec<Place>, Error> {
        let (manifest, mut tables, mut groups, mut rest) =
            (self.manifest, Vec::new(), Vec::new(), keys);
        while let Some(&key) = rest.first() {
            let segment = manifest.segments.partition_point(|it| it.nodes.end <= number_of(key));
            let kind = Kind::NODES[(key >> TIER_SHIFT) as usize - 1];
            let heads = manifest.segments.get(segment).map(|it| checks::heads_of(it, kind));
            let heads = heads.ok_or_else(|| damaged("a node is in no segment"))?;
            let own;
            (own, rest) = rest.split_at(rest.partition_point(|&key| key < heads.end));
            tables.push(Table::Records { kind, segment });
            groups.push(own);
        }
        let mut places = Vec::new();
        self.blocks_of(&tables, |group, blocks| {
            let is_wanted = |block: &&RecordBlock| {
                !block.heads.among(groups[group], |&key| Run::at(key, 1)).is_empty()
            };
            places.extend(
                blocks
                    .iter()
                    .filter(is_wanted)
                    .map(|it| Place::of_block(manifest, tables[group], it)),
            );
        })?;
        Ok(places)
    }

    /// Reads some streams of the first of `segments`, unless they are here already. The same two round
    /// trips bring those of the next segments, as far as they fit.
    pub(crate) fn prefetch_streams(
        &mut self,
        kinds: &[Kind],
        segments: impl Iterator<Item = usize>,
    ) -> Result<(), Error> {
        let of_segment = |segment| kinds.iter().map(move |&kind| Table::Records { kind, segment });
        let tables = Vec::from_iter(segments.take(SEGMENTS_READ_AHEAD).flat_map(of_segment));
        let (manifest, mut places) = (self.manifest, Vec::new());
        if tables.iter().take(kinds.len()).any(|&table| !self.has_table(table)) {
            self.prefetch_tables(tables.iter().copied())?;
        }
        for &table in &tables {
            if !self.has_table(table) {
                break;
            }
            let blocks = self.record_table(table)?;
            places.extend(blocks.iter().map(|block| Place::of_block(manifest, table, block)));
        }
        match places.first() {
            Some(first) if !self.has(first) => self.prefetch(places),
            _ => Ok(()),
        }
    }

    /// Visits each block of one of a segment's streams, with its index.
    pub(crate) fn visit_stream(
        &mut self,
        kind: Kind,
        segment: usize,
        mut visit: impl FnMut(usize, &Records),
    ) -> Result<(), Error> {
        let (table, mut records) = (Table::Records { kind, segment }, Records::default());
        let blocks = self.record_table(table)?;
        let places =
            Vec::from_iter(blocks.iter().map(|it| Place::of_block(self.manifest, table, it)));
        for index in 0..places.len() {
            self.decode_first(&places[index..], &mut records)?;
            visit(index, &records);
        }
        Ok(())
    }

    /// One of a volume's buckets, or else its directory, with the number of its folder.
    pub(super) fn tree(&self, volume: usize, bucket: Option<usize>) -> (usize, &'a Tree) {
        let at = self.first_trees[volume]
            + bucket.unwrap_or(self.manifest.indexes[volume].buckets.len());
        (self.first_tree_folder + at, self.trees[at])
    }

    /// The children in the first of `places`, which is a page that covers `addresses`.
    pub(super) fn page(
        &mut self,
        places: &[Place],
        addresses: Range<entries::Address>,
    ) -> Result<Rc<[Child]>, Error> {
        if let Some(page) = self.pages.get(&places[0].address()) {
            return Ok(page.clone());
        }
        let page: Rc<[Child]> = deserialize(&self.first_of(places)?)?;
        checks::page(&page, addresses)?;
        self.pages.insert(places[0].address(), page.clone());
        Ok(page)
    }

    pub(super) fn decode_entries(
        &mut self,
        places: &[Place],
        into: &mut Vec<Entry>,
    ) -> Result<(), Error> {
        self.decoded_bytes += u64::from(places[0].stored.len);
        let bytes = self.first_of(places)?;
        self.codec.decode(&bytes, into)
    }

    /// Where a table is, unless it is empty or has been parsed.
    fn unparsed(&self, table: Table) -> Option<Place> {
        let (folder, stream) = stream(self.manifest, table);
        let is_parsed =
            self.record_tables.contains_key(&table) || self.event_tables.contains_key(&table);
        let stored = stream.table.filter(|_| !is_parsed)?;
        Some(Place { folder, stored, is_shared: true, listed: None })
    }

    fn folder(&self, index: usize) -> &'a Folder {
        match index.checked_sub(self.first_tree_folder) {
            Some(tree) => &self.trees[tree].folder,
            None => &self.manifest.layer(index).folder,
        }
    }
}

/// The folder of a table, and the stream that the table lists.
fn stream(manifest: &Manifest, table: Table) -> (usize, &Stream) {
    match table {
        Table::Records { kind, segment } => (segment, manifest.layer(segment).stream(kind)),
        Table::Events { side, segment } => (segment, &manifest.segments[segment].events[side].1),
    }
}
