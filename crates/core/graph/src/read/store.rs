//! Reads a graph's tables and blocks in batches, and keeps the latest within a budget.

use std::{collections::VecDeque, rc::Rc};

use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{
    Error, Manifest, Objects, Read, checks,
    coding::deserialize,
    error::ensure,
    keys::Run,
    manifest::{EventBlock, Folder, Kind, RecordBlock, Stored, Stream},
    records::Records,
};

/// The most that one round trip asks for. Reading it takes several times as long as the latency.
const MOST_BATCH_BYTES: usize = 32 << 20;
const MOST_BATCH_BLOCKS: usize = 4096;
/// Neighbouring blocks are read as one, up to this size.
const MOST_READ_BYTES: u32 = 2 << 20;

/// Some stored bytes.
#[derive(Clone, Copy, Debug)]
pub(super) struct Place {
    /// The folders of the segments are numbered first, and then those of the buckets.
    folder: usize,
    pub(super) stored: Stored,
    /// Rows, and the unions that only they reach, are read by one part of a query. All else is
    /// history, which every later part and query may need.
    is_shared: bool,
    /// For a block of records, its table and what that says of its heads.
    listed: Option<(Table, Run)>,
}

/// One of a graph's tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Table {
    Records { kind: Kind, segment: usize },
    Index { bucket: usize },
    Events { side: usize, segment: usize },
}

type Address = (usize, u32, u32);

pub(super) struct Store<'a> {
    pub(super) manifest: &'a Manifest,
    /// How many blocks of records its segments have.
    pub(super) blocks: u64,
    objects: &'a dyn Objects,
    /// As read: not yet checked or decompressed, since much that is read ahead is never used.
    cache: FxHashMap<Address, Bytes>,
    oldest_first: VecDeque<Address>,
    cached_bytes: usize,
    budget_bytes: usize,
    /// The stored size of all the blocks of records that have been decoded, as a measure of work.
    pub(super) decoded_bytes: u64,
    record_tables: FxHashMap<Table, Rc<[RecordBlock]>>,
    event_tables: FxHashMap<Table, Rc<[EventBlock]>>,
}

impl Place {
    pub(super) fn of_block(manifest: &Manifest, table: Table, block: &RecordBlock) -> Place {
        let is_shared = !matches!(table, Table::Records { kind: Kind::Transient | Kind::Rows, .. });
        let (folder, listed) = (stream(manifest, table).0, Some((table, block.heads)));
        Place { folder, stored: block.stored, is_shared, listed }
    }

    /// Of anything else in the folder of a segment.
    pub(super) fn in_segment(segment: usize, stored: Stored) -> Place {
        Place { folder: segment, stored, is_shared: true, listed: None }
    }

    fn address(&self) -> Address {
        (self.folder, self.stored.object, self.stored.offset)
    }
}

impl<'a> Store<'a> {
    pub(super) fn new(
        manifest: &'a Manifest,
        objects: &'a dyn Objects,
        budget_bytes: usize,
    ) -> Self {
        Store {
            manifest,
            blocks: manifest.segments.iter().map(|segment| segment.blocks()).sum(),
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

    pub(super) fn has(&self, place: &Place) -> bool {
        self.cache.contains_key(&place.address())
    }

    pub(super) fn has_table(&self, table: Table) -> bool {
        self.unparsed(table).is_none_or(|place| self.has(&place))
    }

    /// Reads as many of `places` as fit in one round trip, and at least the first that is missing.
    /// As many again are expected.
    pub(super) fn prefetch(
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
    pub(super) fn expect(&self, mut places: impl Iterator<Item = Place>) {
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
    pub(super) fn first_of(&mut self, places: &[Place]) -> Result<Bytes, Error> {
        let first = &places[0];
        if !self.has(first) {
            self.prefetch(places.iter().copied())?;
        }
        let bytes = self.cache[&first.address()].clone();
        first.stored.check(self.folder(first.folder), &bytes).map(|()| bytes)
    }

    pub(super) fn decode_first(
        &mut self,
        places: &[Place],
        into: &mut Records,
    ) -> Result<(), Error> {
        self.decoded_bytes += u64::from(places[0].stored.len);
        into.decode(&self.first_of(places)?)?;
        self.check(&places[0], into)
    }

    /// The records must be those of a block at `place`, or else of the skeleton there.
    pub(super) fn check(&self, place: &Place, records: &Records) -> Result<(), Error> {
        let segments = &self.manifest.segments;
        let Some((table, heads)) = place.listed else {
            return checks::block_of(&segments[place.folder], Kind::Lasting, records);
        };
        match table {
            Table::Records { kind, segment } => {
                checks::block_of(&segments[segment], kind, records)?
            }
            Table::Index { .. } => checks::block_of_index(self.blocks, records)?,
            Table::Events { .. } => unreachable!("events are no records"),
        }
        ensure(records.hull() == heads, "a block is not the one that its table lists")
    }

    pub(super) fn prefetch_tables(
        &mut self,
        tables: impl Iterator<Item = Table>,
    ) -> Result<(), Error> {
        self.prefetch(Vec::from_iter(tables.filter_map(|table| self.unparsed(table))))
    }

    pub(super) fn record_table(&mut self, table: Table) -> Result<Rc<[RecordBlock]>, Error> {
        if let Some(place) = self.unparsed(table) {
            let blocks: Rc<[RecordBlock]> = deserialize(&self.first_of(&[place])?)?;
            let heads = match table {
                Table::Records { kind, segment } => {
                    checks::heads_of(&self.manifest.segments[segment], kind)
                }
                _ => checks::ANY_HEAD,
            };
            checks::record_table(stream(self.manifest, table).1, heads, &blocks)?;
            self.record_tables.insert(table, blocks);
        }
        Ok(self.record_tables.get(&table).cloned().unwrap_or_default())
    }

    pub(super) fn event_table(&mut self, table: Table) -> Result<Rc<[EventBlock]>, Error> {
        let Table::Events { side, segment } = table else { unreachable!("it lists no events") };
        if let Some(place) = self.unparsed(table) {
            let blocks: Rc<[EventBlock]> = deserialize(&self.first_of(&[place])?)?;
            checks::event_table(&self.manifest.segments[segment].events[side].0, &blocks)?;
            self.event_tables.insert(table, blocks);
        }
        Ok(self.event_tables.get(&table).cloned().unwrap_or_default())
    }

    /// The blocks of several tables of records, in order, each with the index of its table.
    pub(super) fn blocks_of(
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

    /// Where a table is, unless it is empty or has been parsed.
    fn unparsed(&self, table: Table) -> Option<Place> {
        let (folder, stream) = stream(self.manifest, table);
        let is_parsed =
            self.record_tables.contains_key(&table) || self.event_tables.contains_key(&table);
        let stored = stream.table.filter(|_| !is_parsed)?;
        Some(Place { folder, stored, is_shared: true, listed: None })
    }

    fn folder(&self, index: usize) -> &'a Folder {
        let Manifest { segments, buckets } = self.manifest;
        segments.get(index).map_or_else(|| &buckets[index - segments.len()].folder, |it| &it.folder)
    }
}

/// The folder of a table, and the stream that the table lists.
fn stream(Manifest { segments, buckets }: &Manifest, table: Table) -> (usize, &Stream) {
    match table {
        Table::Records { kind, segment } => (segment, segments[segment].stream(kind)),
        Table::Events { side, segment } => (segment, &segments[segment].events[side].1),
        Table::Index { bucket } => (segments.len() + bucket, &buckets[bucket].stream),
    }
}
