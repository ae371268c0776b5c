//! Finds which sources and which sinks take part in an answer, with two bits for each node and no sets.
//!
//! 1. Going forward, it marks the nodes that hold a source. A row that has such a node, or a source, is of
//!    a sink that takes part, and *reaches* those.
//! 2. Going backward, it marks what the reached nodes reach. The sources among that take part.
//!
//! So an edge costs the same on a dense graph as on a sparse one, however large the rows would be.

use std::{io::Write, ops::Range};

use contrail_query::{Grain, Members, Query, sets::EndsWriter};

use super::{
    Budget, Part, Reader,
    marks::Marks,
    selection::Selection,
    store::{Place, Store, Table},
};
use crate::{
    Error, Manifest, Objects, checks,
    coding::take_section,
    events::{INPUTS, OUTPUTS},
    keys::{LISTS, Run, append},
    manifest::{Kind, RecordBlock, Skeleton},
    records::{Head, Mesh, Records},
};

/// A block of records, or a skeleton.
struct Step {
    kind: Kind,
    heads: Run,
    is_skeleton: bool,
}

/// What holds a source.
struct Holders {
    /// The selected input positions.
    sources: Vec<Run>,
    nodes: Marks,
}

/// One end, as far as it has been found.
struct Found<'a> {
    /// At the query's grain.
    selection: Selection<'a>,
    /// Not all of them need be selected.
    positions: Members,
    /// More of those, from the block that is being read.
    latest: Vec<contrail_query::Range>,
    /// As the answer calls them.
    members: Members,
    /// For `positions`, and again for naming them.
    bytes_max: usize,
}

struct Search<'a> {
    /// At the grain of bytes.
    reader: Reader<'a>,
    positions: Run,
    mesh: Option<Mesh>,
    holders: Holders,
    /// Holders that a selected row reaches.
    reached: Marks,
    sources: Found<'a>,
    sinks: Found<'a>,
}

/// Writes one part's share of a query's ends, as [`EndsWriter`] does for the part's first position. The
/// shares of several parts may overlap.
pub(super) fn write(
    manifest: &Manifest,
    query: &Query,
    part: &Part,
    objects: &dyn Objects,
    budget: Budget,
    out: &mut dyn Write,
) -> Result<(), Error> {
    let planned = Run { start: part.positions.start, end: part.positions.end };
    let own = planned.among(&manifest.segments, |segment| segment.positions(OUTPUTS));
    let (by_byte, spans) =
        (Query { grain: Grain::Byte, ..query.clone() }, [part.sources, part.sinks]);
    let mut reader = Reader::new(manifest, &by_byte, spans, own.clone(), objects, budget)?;
    let positions = planned.within(reader.sinks.hull());
    if positions.is_empty() || reader.sources.hull().is_empty() {
        return Ok(());
    }
    let Reader { store, sources, batch_bytes, .. } = &mut reader;
    let earlier = Run::at(0, manifest.segments[own.end - 1].positions(INPUTS).end);
    let mut selected = Vec::new();
    sources.prefetch(store, [earlier].into_iter())?;
    sources.visit(store, earlier, |run, _| append(&mut selected, run))?;
    let mut found = |side, selector, within| {
        let (bytes_max, selector) = (*batch_bytes, (selector, spans[side]));
        let selection = Selection::new(store, side, selector, within, query.grain, bytes_max / 2)?;
        let (positions, latest, members) = Default::default();
        Ok::<_, Error>(Found { selection, positions, latest, members, bytes_max })
    };
    let sources = found(INPUTS, &query.sources, 0..own.end)?;
    let sinks = found(OUTPUTS, &query.sinks, own.clone())?;
    let floor = reader.first_node_with_sources();
    let mut search = Search {
        positions,
        // In a dense graph it would catch nearly every run.
        mesh: reader.mesh(&own).filter(|_| !manifest.segments[own.end - 1].is_dense),
        holders: Holders { sources: selected, nodes: Marks::from(floor) },
        reached: Marks::from(floor),
        sources,
        sinks,
        reader,
    };
    let (steps, places) = search.steps(own)?;
    search.go_forward(&steps, &places)?;
    search.go_backward(&steps, &places)?;
    let Search { mut reader, mut sources, mut sinks, .. } = search;
    sources.name_positions(&mut reader.store)?;
    sinks.name_positions(&mut reader.store)?;
    let mut writer = EndsWriter::new(planned.start, [sources.members, sinks.members]);
    std::iter::from_fn(|| writer.next_blocks())
        .try_for_each(|blocks| out.write_all(&blocks).map_err(Error::Output))
}

impl Search<'_> {
    /// All that may matter to rows in the segments `own`, in topological order.
    fn steps(&mut self, own: Range<usize>) -> Result<(Vec<Step>, Vec<Place>), Error> {
        let (mut steps, mut places, manifest) =
            (Vec::new(), Vec::new(), self.reader.store.manifest);
        let mut rows = self.reader.selected_blocks(self.positions)?.into_iter().peekable();
        let (inputs, mut layers) = (self.holders.hull(), self.reader.history(own.clone()));
        layers.retain(|at| !own.contains(at));
        layers.extend(own.clone());
        let kinds = |at: usize| match own.contains(&at) {
            true => &Kind::NODES[..],
            false => &Kind::NODES[usize::from(!manifest.layer(at).lists_last)..2],
        };
        let tables =
            |segment| kinds(segment).iter().map(move |&kind| Table::Records { kind, segment });
        let store = &mut self.reader.store;
        for (index, &at) in layers.iter().enumerate() {
            let segment = manifest.layer(at);
            if tables(at).any(|table| !store.has_table(table)) {
                store.prefetch_tables(layers[index..].iter().copied().flat_map(tables))?;
            }
            let mut blocks = <[Vec<RecordBlock>; 3]>::default();
            for (&kind, table) in kinds(at).iter().zip(tables(at)) {
                blocks[kind as usize] = store.record_table(table)?.to_vec();
            }
            let [lists, lasting, transient] = &mut blocks;
            let uses = |union: &RecordBlock, list: &RecordBlock| union.cover.overlaps(list.heads);
            lists.retain(|list| {
                list.cover.overlaps(inputs)
                    && lasting.iter().chain(&*transient).any(|it| uses(it, list))
            });
            let is_bare = |union: &RecordBlock| {
                !union.cover.overlaps(inputs) && !lists.iter().any(|list| uses(union, list))
            };
            if segment.skeleton != Skeleton::Omitted && lasting.iter().all(is_bare) {
                lasting.clear();
                if let Skeleton::Stored(stored) = segment.skeleton {
                    let heads = checks::heads_of(segment, Kind::Lasting);
                    steps.push(Step { kind: Kind::Lasting, heads, is_skeleton: true });
                    places.push(Place::in_segment(at, stored));
                }
            }
            for (kind, blocks) in Kind::NODES.into_iter().zip(blocks) {
                for block in blocks {
                    steps.push(Step { kind, heads: block.heads, is_skeleton: false });
                    places.push(Place::of_block(
                        manifest,
                        Table::Records { kind, segment: at },
                        &block,
                    ));
                }
            }
            while let Some(block) = rows.next_if(|block| block.segment == at) {
                steps.push(Step { kind: Kind::Rows, heads: block.heads, is_skeleton: false });
                places.push(block.place);
            }
        }
        Ok((steps, places))
    }

    fn go_forward(&mut self, steps: &[Step], places: &[Place]) -> Result<(), Error> {
        let (mut records, mut selected) = (Records::default(), Vec::new());
        let rows = steps.iter().filter(|step| step.kind == Kind::Rows).map(|step| step.heads);
        self.reader.sinks.prefetch(&mut self.reader.store, rows)?;
        for (index, step) in steps.iter().enumerate() {
            let (Reader { store, sinks, .. }, places) = (&mut self.reader, &places[index..]);
            if step.is_skeleton {
                let mut series = &store.first_of(places)?[..];
                while records.decode_next(&mut series)? {
                    store.check(&places[0], &records)?;
                    self.holders.add(&records);
                }
                continue;
            }
            store.sift_first(places, self.mesh, &mut records)?;
            if step.kind != Kind::Rows {
                self.holders.add(&records);
                continue;
            }
            selected.clear();
            sinks.visit(store, step.heads, |run, _| append(&mut selected, run))?;
            let mut rest = &selected[..];
            for (head, runs) in records.iter() {
                rest = &rest[rest.iter().take_while(|part| part.end <= head.start).count()..];
                for part in rest.iter().take_while(|part| part.start < head.run().end) {
                    self.add_row(head, runs, part.within(head.run()));
                }
            }
            self.sinks.end_block(&mut self.reader.store)?;
            self.sources.end_block(&mut self.reader.store)?;
        }
        Ok(())
    }

    /// Takes the selected `sinks` of one record.
    #[inline]
    fn add_row(&mut self, head: Head, runs: &[Run], sinks: Run) {
        let mut takes_part = false;
        for &keys in &runs[usize::from(head.steps)..] {
            takes_part |= self.reach(keys);
        }
        if takes_part {
            self.sinks.positions.add(sinks.inclusive());
        }
        let keys = Run::at(runs[0].start + (sinks.start - head.start), sinks.len());
        if !head.steps || !self.reach(keys) || takes_part {
            return;
        }
        let (Holders { sources, nodes }, found) = (&self.holders, &mut self.sinks.positions);
        let mut add = |held: Run| {
            found.add(Run::at(sinks.start + (held.start - keys.start), held.len()).inclusive());
        };
        match keys.start < LISTS {
            true => {
                sources[keys.among(sources, |it| *it)].iter().for_each(|it| add(it.within(keys)))
            }
            false => {
                keys.iter().filter(|&key| nodes.contains(key)).for_each(|key| add(Run::at(key, 1)))
            }
        }
    }

    /// Returns whether the keys hold a source.
    #[inline]
    fn reach(&mut self, keys: Run) -> bool {
        let holds = self.holders.any_within(keys);
        if holds && keys.start < LISTS {
            self.sources.latest.push(keys.inclusive());
        } else if holds {
            self.reached.insert_all(keys);
        }
        holds
    }

    fn go_backward(&mut self, steps: &[Step], places: &[Place]) -> Result<(), Error> {
        let may_matter = |(step, _): &(&Step, &Place)| {
            step.kind != Kind::Rows && self.holders.nodes.any_within(step.heads)
        };
        let (steps, places): (Vec<&Step>, Vec<Place>) =
            steps.iter().zip(places).rev().filter(may_matter).unzip();
        let mut records = Records::default();
        for (index, step) in steps.into_iter().enumerate() {
            let places = &places[index..];
            if !self.reached.any_within(step.heads) {
                continue;
            } else if step.is_skeleton {
                let (bytes, mut blocks) = (self.reader.store.first_of(places)?, Vec::new());
                let mut rest = &bytes[..];
                while !rest.is_empty() {
                    blocks.push(take_section(&mut rest)?);
                }
                for block in blocks.into_iter().rev() {
                    records.decode(block)?;
                    self.reader.store.check(&places[0], &records)?;
                    self.reach_parents(&records);
                }
            } else {
                self.reader.store.sift_first(places, self.mesh, &mut records)?;
                self.reach_parents(&records);
            }
            self.sources.end_block(&mut self.reader.store)?;
        }
        Ok(())
    }

    fn reach_parents(&mut self, nodes: &Records) {
        for index in (0..nodes.len()).rev() {
            if self.reached.contains(nodes.heads[index].start) {
                nodes.runs_of(index).iter().for_each(|&keys| _ = self.reach(keys));
            }
        }
    }
}

impl Holders {
    fn hull(&self) -> Run {
        self.sources.first().zip(self.sources.last()).map_or(Run::default(), |(a, b)| a.hull(*b))
    }

    #[inline]
    fn any_within(&self, keys: Run) -> bool {
        if keys.start >= LISTS {
            return self.nodes.contains(keys.start)
                || keys.len() > 1 && self.nodes.any_within(keys);
        }
        let next = self.sources.get(self.sources.partition_point(|it| it.end <= keys.start));
        next.is_some_and(|it| it.start < keys.end)
    }

    fn add(&mut self, nodes: &Records) {
        for (head, runs) in nodes.iter() {
            if runs.iter().any(|&keys| self.any_within(keys)) {
                self.nodes.insert_all(head.run());
            }
        }
    }
}

impl Found<'_> {
    fn end_block(&mut self, store: &mut Store<'_>) -> Result<(), Error> {
        self.positions.add_scattered(&self.latest);
        self.latest.clear();
        // Half of a part's memory is free for them, where a scan would have its history.
        match self.positions.memory_bytes() > 3 * self.bytes_max {
            true => self.name_positions(store),
            false => Ok(()),
        }
    }

    /// Moves the selected positions to the members. They come in order, so each block of events is read once.
    fn name_positions(&mut self, store: &mut Store<'_>) -> Result<(), Error> {
        let positions = std::mem::take(&mut self.positions).into_runs();
        let mut positions = positions.map(|run| Run { start: run.first, end: run.last + 1 });
        let mut keys = Vec::new();
        loop {
            keys.clear();
            keys.extend(positions.by_ref().take(self.selection.batch_runs_max(self.bytes_max) + 1));
            let count = keys.len();
            if count == 0 {
                return Ok(());
            }
            let named = self.selection.identify_all(store, keys)?;
            let runs = (0..count).flat_map(|index| named.get(index));
            runs.for_each(|run| self.members.add(run.inclusive()));
            keys = named.into_keys();
        }
    }
}
