//! Answers a part that has many sinks, in two phases, so that it crosses the history only once.
//!
//! 1. It [surveys](survey) which unions its rows reach, and reads the lasting ones into a packed
//!    [history](history), without all that holds no source.
//! 2. It writes its [rows](rows) a few segments at a time, with their transient unions.
//!
//! This suits sparse graphs, in which few rows have large sets, and those mostly grow from one another.
//! A scan gives up once its walks take far more steps than it has read and written runs, or if the
//! history does not fit. [`Rows`](super::rows::Rows) then writes the rest.

mod history;
mod maker;
mod packing;
mod rope;
mod rows;
mod survey;
mod unions;

use std::io::Write;

use self::{
    history::History,
    maker::Maker,
    rows::{Batch, Output},
};
use super::{
    Reader,
    marks::Marks,
    rows::RowBlock,
    selection::{BYTES_PER_BATCH_RUN, Identified},
    store::Place,
};
use crate::{
    Error,
    events::OUTPUTS,
    keys::Run,
    manifest::Kind,
    records::{Mesh, Records},
};

/// The transient unions of several segments are read together, up to about this part of a batch's bytes.
const TRANSIENT_DIVISOR: u64 = 32;

struct Scan<'r, 'a> {
    reader: &'r mut Reader<'a>,
    /// The positions of the part's sinks.
    positions: Run,
    /// Nodes with lower numbers hold no source.
    floor: u64,
    /// The unions that are still to be read.
    marks: Marks,
    mesh: Option<Mesh>,
    /// What the mesh has caught of the next blocks of rows, as far as the survey could keep it.
    sifted: std::vec::IntoIter<Records>,
    maker: Maker,
    batch: Batch,
    batch_runs_max: usize,
    output: Output<'r>,
}

impl Reader<'_> {
    /// Writes the rows at `positions`, and returns those of them that it has given up on.
    pub(super) fn scan(&mut self, positions: Run, out: &mut dyn Write) -> Result<Run, Error> {
        let (segments, floor) = (&self.store.manifest.segments, self.first_node_with_sources());
        let own = positions.among(segments, |segment| segment.positions(OUTPUTS));
        let numbers = segments[..own.end].last().map_or(0, |it| it.nodes.end.saturating_sub(floor));
        // The marks take a bit for each number, and nothing else bounds them.
        if numbers / 8 + History::bytes_for_numbers(numbers) > self.scan_bytes as u64 {
            return Ok(positions);
        }
        let blocks = self.selected_blocks(positions)?;
        let places = Vec::from_iter(blocks.iter().map(|block| block.place));
        let (marks, sifted) = self.survey(&blocks, &places, positions, own.clone())?;
        let batch_runs_max = self.batch_bytes / BYTES_PER_BATCH_RUN;
        let mut scan = Scan {
            positions,
            floor,
            marks,
            mesh: self.mesh(&own),
            sifted: sifted.into_iter(),
            maker: Maker::new(self.scan_bytes, batch_runs_max),
            batch: Batch::default(),
            batch_runs_max,
            output: Output::new(out),
            reader: self,
        };
        let rest = match scan.add_unions(Kind::Lasting, &scan.reader.history(own))? {
            true => scan.write_rows(&blocks, &places)?,
            false => Some(positions.start),
        };
        scan.output.flush(&mut scan.maker)?;
        Ok(Run { start: rest.unwrap_or(positions.end), end: positions.end })
    }
}

impl Scan<'_, '_> {
    /// If it gives up, it returns the position from which the rows are missing.
    fn write_rows(&mut self, blocks: &[RowBlock], places: &[Place]) -> Result<Option<u64>, Error> {
        let (segments, mut first) = (&self.reader.store.manifest.segments, 0);
        while let Some(block) = blocks.get(first) {
            let (mut end, mut room) =
                (block.segment, self.reader.batch_bytes as u64 / TRANSIENT_DIVISOR);
            while end < segments.len() && (end == block.segment || room > 0) {
                let bytes = [Kind::Transient, Kind::Lists].map(|it| segments[end].stream(it).bytes);
                (end, room) = (end + 1, room.saturating_sub(bytes[0] + bytes[1]));
            }
            let own = first..first + blocks[first..].partition_point(|block| block.segment < end);
            self.maker.forget_transient();
            if !self.add_unions(Kind::Transient, &Vec::from_iter(block.segment..end))? {
                return Ok(Some(block.heads.start));
            }
            let Reader { store, sinks, .. } = &mut *self.reader;
            sinks.prefetch(store, blocks[own.clone()].iter().map(|block| block.heads))?;
            if let Some(rest) = self.write_blocks(&places[own.clone()])? {
                return Ok(Some(rest));
            }
            self.output.write_held(&mut self.maker)?;
            first = own.end;
        }
        Ok(None)
    }

    /// Replaces each run of inputs among the keys of a batch by what the answer calls it.
    fn identify(&mut self, keys: Vec<Run>) -> Result<Identified, Error> {
        self.maker.allow_for(keys.len());
        self.reader.sources.identify_all(&mut self.reader.store, keys)
    }

    fn is_a_batch(&self, runs: usize) -> bool {
        runs > self.reader.sources.batch_runs_max(self.reader.batch_bytes)
    }
}
