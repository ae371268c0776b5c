//! Whether some outputs draw on an input that has expired.
//!
//! A graph that began before that input still refers to it, or to a node of a volume that is gone. One that
//! began later refers to the run's first input instead, wherever it cannot tell (`link/names.rs`).

use std::{collections::BTreeSet, ops::Range};

use contrail_machine::Position;

use super::{
    route::{Cursor, STORE_BYTES},
    store::{Store, Table},
};
use crate::{
    Error, Manifest, Objects,
    error::{damaged, ensure},
    events::{INPUTS, OUTPUTS},
    keys::{LISTS, Run, TIER_SHIFT, number_of},
    manifest::Kind,
};

/// This bounds the memory at about a hundred megabytes.
const WAITING_MAX: usize = 1 << 22;

struct Search<'a> {
    store: Store<'a>,
    cursor: Cursor,
    first_kept_input: u64,
    /// Nodes with lower numbers hold only expired inputs.
    first_kept_node: u64,
    /// The nodes that have been reached, and not visited yet.
    waiting: BTreeSet<u64>,
}

/// False only if none of the output positions in `sinks`, which ascend, draws on an input before `first_kept`.
/// It gives up, with true, if millions of their ancestors wait at once.
pub fn draws_on_expired(
    manifest: &Manifest,
    sinks: impl Iterator<Item = Range<u64>>,
    Position(first_kept_input): Position,
    objects: &dyn Objects,
) -> Result<bool, Error> {
    let segments = &manifest.segments;
    let first_kept = segments.iter().find(|it| it.positions(INPUTS).end > first_kept_input);
    let mut search = Search {
        store: Store::new(manifest, objects, STORE_BYTES),
        cursor: Cursor::default(),
        first_kept_input,
        first_kept_node: first_kept.map_or(LISTS, |segment| segment.nodes.start),
        waiting: BTreeSet::new(),
    };
    for sink in sinks.flatten() {
        let segment = Run::at(sink, 1).among(segments, |it| it.positions(OUTPUTS)).next();
        let segment =
            segment.ok_or_else(|| damaged("it lacks a position that the recording has"))?;
        if search.visit(Table::Records { kind: Kind::Rows, segment }, sink)? {
            return Ok(true);
        }
    }
    // A node refers only to lower keys, so none is visited twice.
    while let Some(key) = search.waiting.pop_last() {
        let segment = segments.partition_point(|it| it.nodes.end <= number_of(key));
        ensure(segment < segments.len(), "a node is missing")?;
        let kind = Kind::NODES[(key >> TIER_SHIFT) as usize - 1];
        if search.visit(Table::Records { kind, segment }, key)? {
            return Ok(true);
        }
    }
    Ok(false)
}

impl Search<'_> {
    /// Reaches what a row or a node refers to. Returns whether that ends the search in doubt.
    fn visit(&mut self, table: Table, key: u64) -> Result<bool, Error> {
        let Some((head, runs)) = self.cursor.find(&mut self.store, table, key)? else {
            return Ok(false);
        };
        let mut step = if head.steps { key - head.start } else { 0 };
        for run in runs {
            let run = Run::at(run.start + std::mem::take(&mut step), run.len());
            if run.start < self.first_kept_input {
                return Ok(true);
            } else if run.start >= LISTS {
                let is_too_wide = self.waiting.len() as u64 + run.len() > WAITING_MAX as u64;
                if is_too_wide || number_of(run.start) < self.first_kept_node {
                    return Ok(true);
                }
                self.waiting.extend(run.iter());
            }
        }
        Ok(false)
    }
}
