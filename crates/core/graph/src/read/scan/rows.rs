//! Writes a scan's rows, a batch at a time, once the unions that they reach are in its history.

use std::io::Write;

use contrail_query::{Grain, Range, sets::Writer};

use super::{Scan, history::Node, maker::Maker};
use crate::{
    Error,
    keys::{LISTS, Run, append, normalize, number_of},
    read::{selection::Identified, store::Place},
    records::Records,
};

/// With more positions than this for each record, most events between the records have no row.
const SPARSE_POSITIONS: u64 = 128;

/// The rows that have been read and not yet written.
#[derive(Default)]
pub(super) struct Batch {
    rows: Vec<Row>,
    keys: Vec<Run>,
    /// The selected parts of the block that is being read, each with its event.
    selected: Vec<(Run, u64)>,
}

/// One event, or some bytes of one record.
#[derive(Clone, Copy)]
struct Row {
    /// As the answer calls them.
    sinks: Run,
    /// Where the rows that come before it end.
    position: u64,
    /// Its keys end here, and begin where the last row's end.
    keys_end: u32,
    /// Whether each sink has just one key of the first run, as in a copied string.
    steps: bool,
    /// If so, the first sink's.
    first_key: u64,
}

/// Puts one row after another together, and writes it.
pub(super) struct Output<'a> {
    writer: Writer<&'a mut dyn Write>,
    set: Gathered,
    /// The last set that had large nodes, and its sinks, to which the next row may add.
    held: Gathered,
    held_sinks: Run,
    ranges: Vec<Range>,
}

#[derive(Default, PartialEq, Eq)]
struct Gathered {
    runs: Vec<Run>,
    nodes: Vec<Node>,
}

impl Scan<'_, '_> {
    /// Writes the rows of some blocks. If it gives up, it returns the position from which they are missing.
    pub(super) fn write_blocks(&mut self, places: &[Place]) -> Result<Option<u64>, Error> {
        let mut records = Records::default();
        for index in 0..places.len() {
            match self.sifted.next() {
                Some(sifted) => records = sifted,
                None => self.reader.store.sift_first(&places[index..], self.mesh, &mut records)?,
            }
            if records.len() > 0 {
                self.select(&records)?;
            }
            let is_last = index + 1 == places.len();
            if (is_last || self.is_a_batch(self.batch.keys.len()))
                && let Some(rest) = self.write_batch(is_last)?
            {
                return Ok(Some(rest));
            }
        }
        Ok(None)
    }

    /// Adds to the batch those selected rows of a block that may have a source.
    fn select(&mut self, records: &Records) -> Result<(), Error> {
        let (Batch { rows, keys, selected }, reader) = (&mut self.batch, &mut *self.reader);
        let hull = records.hull().within(self.positions);
        selected.clear();
        let mut visit = |run| {
            reader.sinks.visit(&mut reader.store, run, |sinks, event| selected.push((sinks, event)))
        };
        match hull.end.saturating_sub(hull.start) > SPARSE_POSITIONS * records.len() as u64 {
            true => records.heads.iter().try_for_each(|head| visit(head.run().within(hull)))?,
            false => visit(hull)?,
        }
        let (sources, floor) = (reader.sources.hull(), self.floor);
        let may_hold_source = |run: Run| {
            run.overlaps(sources) | (run.start >= LISTS) & (number_of(run.end - 1) >= floor)
        };
        let (by_event, mut record, mut start) = (reader.grain == Grain::Event, 0, 0);
        for &(part, event) in selected.iter() {
            let keys_start = keys.len();
            while let Some(&head) = records.heads.get(record).filter(|head| head.start < part.end) {
                let (sinks, end) = (head.run().within(part), records.ends[record] as usize);
                if !sinks.is_empty() {
                    let (mut first, row_start) = (records.runs[start], keys.len());
                    if head.steps {
                        first = Run::at(first.start + (sinks.start - head.start), sinks.len());
                    }
                    // A set that is one run is by far the most common.
                    keys.push(first);
                    keys.truncate(keys.len() - usize::from(!may_hold_source(first)));
                    let steps = head.steps && keys.len() > row_start;
                    if end > start + 1 {
                        let rest = records.runs[start + 1..end].iter().copied();
                        keys.extend(rest.filter(|&run| may_hold_source(run)));
                    }
                    if !by_event && keys.len() > row_start {
                        let (position, keys_end) = (sinks.start, keys.len() as u32);
                        rows.push(Row { sinks, position, keys_end, steps, first_key: first.start });
                    }
                }
                if head.run().end > part.end {
                    break;
                }
                (record, start) = (record + 1, end);
            }
            if by_event && keys.len() > keys_start {
                let (sinks, keys_end) = (Run::at(event, 1), keys.len() as u32);
                match rows.last_mut().filter(|last| last.sinks == sinks) {
                    Some(last) => last.keys_end = keys_end,
                    None => rows.push(Row {
                        sinks,
                        position: part.start,
                        keys_end,
                        steps: false,
                        first_key: 0,
                    }),
                }
            }
        }
        Ok(())
    }

    /// Leaves the last event in the batch, unless `is_last`, since the next block may add to it.
    fn write_batch(&mut self, is_last: bool) -> Result<Option<u64>, Error> {
        let (mut rows, mut keys) =
            (std::mem::take(&mut self.batch.rows), std::mem::take(&mut self.batch.keys));
        let open = rows.pop_if(|_| !is_last && self.reader.grain == Grain::Event);
        let open_keys = keys.split_off(rows.last().map_or(0, |last| last.keys_end as usize));
        let (keys, mut start) = (self.identify(keys)?, 0);
        for row in rows.drain(..) {
            if self.maker.is_spent() {
                return Ok(Some(row.position));
            }
            let own = std::mem::replace(&mut start, row.keys_end as usize)..row.keys_end as usize;
            if !row.steps {
                own.for_each(|index| self.output.add(keys.get(index), &self.maker));
                self.output.write(row.sinks, &mut self.maker)?;
            } else if let Some(rest) = self.write_steps(row, &keys, own)? {
                return Ok(Some(rest));
            }
        }
        if let Some(open) = open.filter(|_| open_keys.len() > self.batch_runs_max) {
            return Ok(Some(open.position));
        }
        let mut keys = keys.into_keys();
        keys.splice(.., open_keys);
        rows.extend(open.map(|open| Row { keys_end: keys.len() as u32, ..open }));
        (self.batch.rows, self.batch.keys) = (rows, keys);
        Ok(None)
    }

    #[inline]
    fn write_steps(
        &mut self,
        Row { sinks, first_key, .. }: Row,
        keys: &Identified,
        own: std::ops::Range<usize>,
    ) -> Result<Option<u64>, Error> {
        let (stepping, Scan { output, maker, .. }) = (keys.get(own.start), self);
        if own.len() == 1 && first_key < LISTS {
            output.write_held(maker)?;
            for part in stepping {
                let sinks = Run::at(sinks.start + (part.start - first_key), part.len());
                output.writer.copied_rows(sinks.inclusive(), part.start).map_err(Error::Output)?;
            }
            return Ok(None);
        }
        for (sink, key) in sinks.iter().zip(first_key..) {
            if maker.is_spent() {
                return Ok(Some(sink));
            } else if !Run::at(key, 1).among(stepping, |run| *run).is_empty() {
                output.add(&[Run::at(key, 1)], maker);
            }
            own.clone().skip(1).for_each(|index| output.add(keys.get(index), maker));
            output.write(Run::at(sink, 1), maker)?;
        }
        Ok(None)
    }
}

impl<'a> Output<'a> {
    pub(super) fn new(out: &'a mut dyn Write) -> Output<'a> {
        let (set, held, held_sinks, ranges) = Default::default();
        Output { writer: Writer::new(out), set, held, held_sinks, ranges }
    }

    /// Writes all rows so far.
    pub(super) fn flush(&mut self, maker: &mut Maker) -> Result<(), Error> {
        self.write_held(maker)?;
        self.writer.flush().map_err(Error::Output)
    }

    /// Adds sources, or unions, to the row.
    #[inline]
    fn add(&mut self, keys: &[Run], maker: &Maker) {
        for &run in keys {
            match run.start < LISTS {
                true => append(&mut self.set.runs, run),
                false => maker.history.look_up(run, &mut self.set.nodes),
            }
        }
    }

    #[inline]
    fn write(&mut self, sinks: Run, maker: &mut Maker) -> Result<(), Error> {
        let Gathered { runs, nodes } = &mut self.set;
        if !nodes.is_empty() {
            nodes.sort_unstable();
            nodes.dedup();
            nodes.retain(|&node| !maker.history.unpack_if_small(node, runs));
        }
        normalize(runs);
        if nodes.is_empty() {
            self.write_held(maker)?;
            return write_runs(&mut self.writer, sinks, &mut self.set.runs, &mut self.ranges);
        } else if self.held_sinks.end == sinks.start && self.set == self.held {
            self.held_sinks.end = sinks.end;
        } else {
            self.write_held(maker)?;
            std::mem::swap(&mut self.set, &mut self.held);
            self.held_sinks = sinks;
        }
        self.set.runs.clear();
        self.set.nodes.clear();
        Ok(())
    }

    #[inline]
    pub(super) fn write_held(&mut self, maker: &mut Maker) -> Result<(), Error> {
        if self.held.nodes.is_empty() { Ok(()) } else { self.make_and_write_held(maker) }
    }

    fn make_and_write_held(&mut self, maker: &mut Maker) -> Result<(), Error> {
        let Gathered { runs, nodes } = &mut self.held;
        let set = maker.make_row(runs, nodes);
        nodes.clear();
        maker.allow_for(set.as_ref().map_or(runs.len(), |set| set.runs()));
        let Some(set) = set else {
            return write_runs(&mut self.writer, self.held_sinks, runs, &mut self.ranges);
        };
        let listed = self.writer.listed_rows(self.held_sinks.inclusive(), |out| {
            set.visit(|runs| runs.iter().for_each(|run| out.push(run.inclusive())));
        });
        listed.map_err(Error::Output)
    }
}

/// Takes the `runs`, which are normalized.
#[inline]
fn write_runs(
    writer: &mut Writer<&mut dyn Write>,
    sinks: Run,
    runs: &mut Vec<Run>,
    ranges: &mut Vec<Range>,
) -> Result<(), Error> {
    ranges.clear();
    ranges.extend(runs.drain(..).map(Run::inclusive));
    writer.rows(sinks.inclusive(), ranges).map_err(Error::Output)
}
