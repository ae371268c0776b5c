//! Where a value lies on its way from one input byte to one output byte.
//!
//! The nodes give one path of keys between the two, and say nothing of copies. The segments' changes
//! then say which locations hold any of those keys. Every such location is derived from the source.
//! Conversely, whatever a segment puts in such a location, or sends as the sink, it derives from the
//! source's call or from such a location at its start. So only the segments that fill one matter.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
};

use contrail_machine::{Position, Span};
use serde::{Deserialize, Serialize};

use super::store::{Place, Store, Table};
use crate::{
    Error, Manifest, Objects, checks,
    error::damaged,
    events::{INPUTS, OUTPUTS},
    keys::{LISTS, Run, TIER_SHIFT, number_of},
    manifest::Kind,
    records::{Head, Records},
};

#[derive(Debug, Serialize, Deserialize)]
pub enum Route {
    NoFlow,
    /// The sink has too many ancestors, or the value too many copies.
    Unknown,
    Found {
        /// Of the segments, from the source's to the sink's.
        spans: Vec<Span>,
        stays: Vec<Stay>,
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

/// The block of records that was last looked in.
#[derive(Default)]
struct Cursor {
    heads: Option<(Table, Run)>,
    records: Records,
}

const STORE_BYTES: usize = 8 << 20;
const BLOCKS_AHEAD: usize = 8;
/// These bound the memory at some hundred megabytes, and the route at about one.
const EDGES_MAX: usize = 1 << 23;
const STAYS_MAX: usize = 1 << 16;

pub fn route(
    manifest: &Manifest,
    [source, sink]: [Position; 2],
    objects: &dyn Objects,
) -> Result<Route, Error> {
    let segment_of = |side, Position(position)| {
        let mut segments = manifest.segments.iter();
        let found = segments.position(|segment| segment.positions(side).contains(position));
        found.ok_or_else(|| damaged("it lacks a position that the recording has"))
    };
    let (first, last) = (segment_of(INPUTS, source)?, segment_of(OUTPUTS, sink)?);
    if last < first {
        return Ok(Route::NoFlow);
    }
    let mut store = Store::new(manifest, objects, STORE_BYTES);
    match find_path(&mut store, (source.0, first), (sink.0, last))? {
        Ok(path) => find_stays(&mut store, &path, first, last),
        Err(route) => Ok(route),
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

fn find_stays(
    store: &mut Store<'_>,
    path: &[u64],
    first: usize,
    last: usize,
) -> Result<Route, Error> {
    let segments = &store.manifest.segments[first..=last];
    let place = |segment| {
        Some((
            segment - first,
            Place::in_segment(segment, store.manifest.segments[segment].changes?),
        ))
    };
    let (changed, places): (Vec<_>, Vec<_>) = (first..last).filter_map(place).unzip();
    let (mut stays, mut records) = (Vec::<Stay>::new(), Records::default());
    // For each location that holds the value now, the index of its stay.
    let mut holders = BTreeMap::<u64, usize>::new();
    for (done, segment) in changed.into_iter().enumerate() {
        let bytes = store.first_of(&places[done..])?;
        let mut series = &bytes[..];
        while records.decode_next(&mut series)? {
            checks::records(&records)?;
            for (head, runs) in records.iter() {
                for (_, stay) in holders.extract_if(head.run().iter(), |_, _| true) {
                    stays[stay].lasts_until = segment;
                }
                for location in locations_of(path, head, runs[0]) {
                    if stays.len() == STAYS_MAX {
                        return Ok(Route::Unknown);
                    }
                    holders.insert(location, stays.len());
                    let (location, lasts_until) = (location as u32, last - first);
                    stays.push(Stay { location, filled_in: segment, lasts_until });
                }
            }
        }
    }
    // The changes list a location twice if transfers read it as well. Its stay lasts until both end.
    stays.sort_by_key(|stay| (stay.filled_in, stay.location, Reverse(stay.lasts_until)));
    stays.dedup_by_key(|stay| (stay.filled_in, stay.location));
    Ok(Route::Found { spans: segments.iter().map(|segment| segment.span).collect(), stays })
}

/// Those locations of a change whose names have one of the path's keys.
fn locations_of(path: &[u64], head: Head, name: Run) -> impl Iterator<Item = u64> {
    let keys = if head.steps { Run::at(name.start, head.len.into()) } else { name };
    let held = &path[keys.among(path, |&key| Run::at(key, 1))];
    let stepping = held.iter().filter(move |_| head.steps);
    let all = head.run().iter().take_while(move |_| !head.steps && !held.is_empty());
    stepping.map(move |key| head.start + (key - keys.start)).chain(all)
}

impl Cursor {
    /// The record that covers `key`. The blocks before its own are read ahead.
    fn find(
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
