//! Where a value lies on its way from one input byte to one output byte.
//!
//! The nodes give one path of keys between the two, and say nothing of copies. The segments' changes
//! then say which locations hold any of those keys. Every such location is derived from the source.
//! Conversely, whatever a segment puts in such a location, or sends as the sink, it derives from the
//! source's call or from such a location at its start. So only the segments that fill one matter.
//!
//! A graph that names every exit also lists the copies that nothing will read, which can be millions. Then only the
//! [`holders`] at one cut are given, and a replay says which of those was read.

use std::{
    collections::{BTreeMap, BinaryHeap},
    ops::Range,
};

use contrail_machine::{Position, Span};
use serde::{Deserialize, Serialize};

use super::store::{Place, Store, Table};
use crate::{
    Error, Manifest, Objects, checks,
    error::damaged,
    events::{INPUTS, OUTPUTS},
    keys::{LISTS, LOCATIONS, Run, TIER_SHIFT, number_of},
    link::LiveSet,
    manifest::Kind,
    records::{Head, Records},
};

#[derive(Debug, Serialize, Deserialize)]
pub enum Route {
    NoFlow,
    /// The sink has too many ancestors.
    Unknown,
    /// The value has too many copies to list them all, so ask for its [`holders`].
    Crowded {
        spans: Vec<Span>,
    },
    Found {
        /// Of the segments, from the source's to the sink's.
        spans: Vec<Span>,
        stays: Vec<Stay>,
        /// Whether many of the stays may be of no use to the run.
        has_dead_copies: bool,
    },
}

/// A location that holds the value from the end of one segment until the start of a later one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stay {
    pub location: u32,
    /// Both are indexes of the route's spans.
    pub filled_in: usize,
    pub lasts_until: usize,
}

/// Locations that hold the value at one cut.
#[derive(Clone, Debug)]
pub struct Holders {
    pub locations: Range<u32>,
    /// An index of the route's spans.
    pub filled_in: usize,
}

/// One path from a source to a sink.
struct Path {
    /// In ascending order.
    keys: Vec<u64>,
    /// The source's segment, and the sink's.
    first: usize,
    last: usize,
}

/// The block of records that was last looked in.
#[derive(Default)]
pub(super) struct Cursor {
    heads: Option<(Table, Run)>,
    records: Records,
}

pub(super) const STORE_BYTES: usize = 8 << 20;
const BLOCKS_AHEAD: usize = 8;
/// These bound the memory at some hundred megabytes, and the route at about one.
const EDGES_MAX: usize = 1 << 23;
const STAYS_MAX: usize = 1 << 16;
const HOLDERS_MAX: usize = 1 << 23;

pub fn route(
    manifest: &Manifest,
    ends: [Position; 2],
    objects: &dyn Objects,
) -> Result<Route, Error> {
    let mut store = Store::new(manifest, objects, STORE_BYTES);
    match Path::between(&mut store, ends)? {
        Ok(path) => find_stays(&mut store, &path),
        Err(route) => Ok(route),
    }
}

/// All that hold the value at the start of one of its [`route`]'s spans, the latest filled first.
/// `None` if they are too many, or there is no such span.
pub fn holders(
    manifest: &Manifest,
    ends: [Position; 2],
    span: usize,
    objects: &dyn Objects,
) -> Result<Option<Vec<Holders>>, Error> {
    let mut store = Store::new(manifest, objects, STORE_BYTES);
    let path = Path::between(&mut store, ends)?.ok();
    let Some(path) = path.filter(|path| span <= path.last - path.first) else { return Ok(None) };
    // The locations whose last change has been seen.
    let (mut settled, mut holders) = (LiveSet::default(), Vec::new());
    let is_whole = path.visit_changes(&mut store, (0..span).rev(), |filled_in, head, name| {
        let start = head.start as u32;
        settled.insert(start..start + head.len, |locations| {
            let held = path.held_by(locations, head, name);
            holders.extend(held.map(|locations| Holders { locations, filled_in }));
        });
        holders.len() <= HOLDERS_MAX
    })?;
    Ok(is_whole.then_some(holders))
}

impl Path {
    /// Or else the route, if that is already clear.
    fn between(
        store: &mut Store<'_>,
        [source, sink]: [Position; 2],
    ) -> Result<Result<Path, Route>, Error> {
        let segment_of = |side, Position(position)| {
            let mut segments = store.manifest.segments.iter();
            let found = segments.position(|segment| segment.positions(side).contains(position));
            found.ok_or_else(|| damaged("it lacks a position that the recording has"))
        };
        let (first, last) = (segment_of(INPUTS, source)?, segment_of(OUTPUTS, sink)?);
        if last < first {
            return Ok(Err(Route::NoFlow));
        }
        let keys = find_path(store, (source.0, first), (sink.0, last))?;
        Ok(keys.map(|keys| Path { keys, first, last }))
    }

    /// Shows `visit` each change in some of the spans, with its span, for as long as that returns true.
    /// Returns whether it always did.
    fn visit_changes(
        &self,
        store: &mut Store<'_>,
        spans: impl Iterator<Item = usize>,
        mut visit: impl FnMut(usize, Head, Run) -> bool,
    ) -> Result<bool, Error> {
        let place = |span| {
            let segment = self.first + span;
            Some((span, Place::in_segment(segment, store.manifest.segments[segment].changes?)))
        };
        let (spans, places): (Vec<_>, Vec<_>) = spans.filter_map(place).unzip();
        let mut records = Records::default();
        for (done, span) in spans.into_iter().enumerate() {
            let bytes = store.first_of(&places[done..])?;
            let mut series = &bytes[..];
            while records.decode_next(&mut series)? {
                checks::changes(&records)?;
                if !records.heads.iter().zip(&records.runs).all(|(&at, &it)| visit(span, at, it)) {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Those of some locations of a change whose names have one of the path's keys.
    #[inline]
    fn held_by(
        &self,
        locations: Range<u32>,
        head: Head,
        name: Run,
    ) -> impl Iterator<Item = Range<u32>> {
        let skipped = u64::from(locations.start - head.start as u32);
        let keys =
            if head.steps { Run::at(name.start + skipped, locations.len() as u64) } else { name };
        let held = &self.keys[keys.among(&self.keys, |&key| Run::at(key, 1))];
        held.iter().take(if head.steps { held.len() } else { 1 }).map(move |key| {
            let location = locations.start.wrapping_add((key - keys.start) as u32);
            if head.steps { location..location + 1 } else { locations.clone() }
        })
    }
}

/// The keys of one path, in ascending order. It visits the sink's ancestors from the highest key
/// down, and so reads each block once.
fn find_path(
    store: &mut Store<'_>,
    (source, first): (u64, usize),
    (sink, last): (u64, usize),
) -> Result<Result<Vec<u64>, Route>, Error> {
    let (segments, mut cursor) = (&store.manifest.segments, Cursor::default());
    let first_node = segments[first].nodes.start;
    // Each visited node, with the index of the one that refers to it. The sink's row comes first.
    let mut visited: Vec<(u64, usize)> = Vec::new();
    // The end and the start of runs of nodes, each with the index of a visited one that refers to it.
    let mut waiting: BinaryHeap<(u64, u64, usize)> = BinaryHeap::new();
    let mut next = (Table::Records { kind: Kind::Rows, segment: last }, sink, 0);
    let (mut lowest_key, mut edges) = (u64::MAX, 0);
    loop {
        let (table, key, referrer) = next;
        let (head, runs) = cursor.find(store, table, key)?.unwrap_or((Head::single(key), &[]));
        let step = if head.steps { key - head.start } else { 0 };
        for (index, run) in runs.iter().enumerate() {
            let run = if index == 0 { Run::at(run.start + step, run.len()) } else { *run };
            if run.contains(source) {
                let mut path = vec![source];
                let (mut node, mut index) = ((key, referrer), visited.len());
                while index > 0 {
                    path.push(node.0);
                    (index, node) = (node.1, visited[node.1]);
                }
                return Ok(Ok(path));
            }
            // A node from before the source's segment cannot hold the source.
            let start = run.start.max(run.start - number_of(run.start) + first_node);
            if run.start >= LISTS && start < run.end {
                waiting.push((run.end, start, visited.len()));
                edges += 1;
            }
        }
        visited.push((key, referrer));
        if edges.max(visited.len()) > EDGES_MAX {
            return Ok(Err(Route::Unknown));
        }
        next = loop {
            let Some((end, start, referrer)) = waiting.pop() else { return Ok(Err(Route::NoFlow)) };
            let key = end - 1;
            if start < key.min(lowest_key) {
                waiting.push((key.min(lowest_key), start, referrer));
            }
            if key < lowest_key {
                lowest_key = key;
                let segment = segments.partition_point(|one| one.nodes.end <= number_of(key));
                let kind = Kind::NODES[(key >> TIER_SHIFT) as usize - 1];
                break (Table::Records { kind, segment }, key, referrer);
            }
        };
    }
}

fn find_stays(store: &mut Store<'_>, path: &Path) -> Result<Route, Error> {
    let segments = &store.manifest.segments[path.first..=path.last];
    let spans = Vec::from_iter(segments.iter().map(|segment| segment.span));
    let (mut stays, lasts_until) = (Vec::<Stay>::new(), spans.len() - 1);
    let has_dead_copies = segments[..lasts_until].iter().any(|it| it.names_serve_from.is_some());
    // For each location that holds the value now, the index of its stay.
    let mut holders = BTreeMap::<u64, usize>::new();
    let is_whole = path.visit_changes(store, 0..lasts_until, |filled_in, head, name| {
        for (_, stay) in holders.extract_if(head.run().iter(), |_, _| true) {
            stays[stay].lasts_until = filled_in;
        }
        let (list, start) = (head.start / LOCATIONS * LOCATIONS, head.start as u32);
        path.held_by(start..start + head.len, head, name).flatten().all(|location| {
            holders.insert(list + u64::from(location), stays.len());
            stays.push(Stay { location, filled_in, lasts_until });
            stays.len() <= STAYS_MAX
        })
    })?;
    if !is_whole {
        return Ok(Route::Crowded { spans });
    }
    Ok(Route::Found { spans, stays, has_dead_copies })
}

impl Cursor {
    /// The record that covers `key`. The blocks before its own are read ahead.
    pub(super) fn find(
        &mut self,
        store: &mut Store<'_>,
        table: Table,
        key: u64,
    ) -> Result<Option<(Head, &[Run])>, Error> {
        if !self.heads.is_some_and(|(open, heads)| open == table && heads.contains(key)) {
            let blocks = store.record_table(table)?;
            let Some(index) = Run::at(key, 1).among(&blocks, |block| block.heads).next() else {
                return Ok(None);
            };
            let ahead = blocks[..=index].iter().rev().take(BLOCKS_AHEAD);
            let places = ahead.map(|block| Place::of_block(store.manifest, table, block));
            store.decode_first(&Vec::from_iter(places), &mut self.records)?;
            self.heads = Some((table, blocks[index].heads));
        }
        let index = self.records.overlapping(Run::at(key, 1)).next();
        Ok(index.map(|index| (self.records.heads[index], self.records.runs_of(index))))
    }
}
