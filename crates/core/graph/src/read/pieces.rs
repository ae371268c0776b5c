//! Answers a narrow query whose rows are large on several threads, as for a report of many totals.
//!
//! Each total has ancestors of its own, so the rows are cut into pieces between totals. The pieces are also
//! quicker in sum than the whole, since each reuses the memory of the one before.

use std::{
    io::{self, Write},
    sync::{
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
    thread,
};

use contrail_query::{Grain, Query};

use super::{Budget, IfShort, Part, Reader, Strategy, answer};
use crate::{
    Error, Manifest, Objects,
    events::OUTPUTS,
    keys::{LISTS, Run},
    records::Records,
};

const THREADS: usize = 4;
/// Totals differ in size, and the first rows should not wait for the largest.
const PIECES: usize = 2 * THREADS;
/// Ancestors that take this much memory take about 20 ms to gather, which is then done again.
const UNDIVIDED_BYTES_MAX: usize = 12 << 20;

/// Holds a piece's blocks until all before it have been written.
struct Held {
    blocks: Vec<u8>,
    bytes_max: usize,
}

/// Gives what [`answer`] does. It starts threads only once it has met many ancestors.
pub fn answer_on_threads(
    manifest: &Manifest,
    query: &Query,
    part: &Part,
    objects: &dyn Objects,
    budget: Budget,
    out: &mut dyn Write,
) -> Result<(), Error> {
    if part.strategy != Strategy::Backward || query.grain != Grain::Byte || query.ends {
        return answer(manifest, query, part, objects, budget, out);
    }
    let hold = |part: &Part, bytes: usize, gathered_bytes_max: usize| {
        let budget = Budget { bytes, if_short: IfShort::AskBeyond(gathered_bytes_max) };
        let mut held = Held { blocks: Vec::new(), bytes_max: bytes / 8 };
        match answer(manifest, query, part, objects, budget, &mut held) {
            Err(Error::WantsMemory | Error::Output(_)) => Ok(None),
            outcome => outcome.map(|()| Some(held.blocks)),
        }
    };
    if let Some(blocks) = hold(part, budget.bytes, UNDIVIDED_BYTES_MAX.min(budget.bytes / 32))? {
        return out.write_all(&blocks).map_err(Error::Output);
    }
    let (pieces, is_over) = (cut(manifest, query, part, objects, budget)?, AtomicBool::new(false));
    let threads = if pieces.len() > 1 { THREADS.min(pieces.len()) } else { 0 };
    let (senders, results): (Vec<_>, Vec<_>) = pieces.iter().map(|_| mpsc::channel()).unzip();
    let waiting = std::sync::Mutex::new(pieces.iter().zip(senders));
    let written = thread::scope(|scope| {
        let next = || waiting.lock().ok().filter(|_| !is_over.load(Relaxed))?.next();
        let work = move || {
            while let Some((piece, sender)) = next() {
                _ = sender.send(hold(piece, budget.bytes / threads, usize::MAX));
            }
        };
        let started =
            (0..threads).filter(|_| thread::Builder::new().spawn_scoped(scope, work).is_ok());
        let mut written = Ok(0);
        for result in results.iter().take(if started.count() > 0 { usize::MAX } else { 0 }) {
            let Ok(count) = written else { break };
            written = match result.recv().unwrap_or(Ok(None)) {
                Ok(Some(blocks)) => {
                    out.write_all(&blocks).map(|()| count + 1).map_err(Error::Output)
                }
                Ok(None) => break,
                Err(error) => Err(error),
            };
        }
        is_over.store(true, Relaxed);
        written
    })?;
    drop(results);
    // A piece that does not fit in its share of the memory gets all of it, and so do those after it.
    let Some(first) = pieces.get(written) else { return Ok(()) };
    let rest = Part { positions: first.positions.start..part.positions.end, ..part.clone() };
    answer(manifest, query, &rest, objects, budget, out)
}

/// At least one piece. Each begins with a row that names other nodes than the row before it.
fn cut(
    manifest: &Manifest,
    query: &Query,
    part: &Part,
    objects: &dyn Objects,
    budget: Budget,
) -> Result<Vec<Part>, Error> {
    let positions = Run { start: part.positions.start, end: part.positions.end };
    let own = positions.among(&manifest.segments, |segment| segment.positions(OUTPUTS));
    let mut reader =
        Reader::new(manifest, query, [part.sources, part.sinks], own, objects, budget)?;
    let places = Vec::from_iter(reader.selected_blocks(positions)?.iter().map(|it| it.place));
    let (mut records, mut nodes, mut starts) = (Records::default(), Vec::new(), Vec::new());
    for index in 0..places.len() {
        reader.store.decode_first(&places[index..], &mut records)?;
        for (head, runs) in records.iter() {
            let (own, sinks) =
                (runs.iter().filter(|run| run.start >= LISTS), head.run().within(positions));
            if own.clone().next().is_some()
                && !own.clone().eq(&nodes)
                && reader.sinks.selects_any(&mut reader.store, sinks)?
            {
                nodes = own.copied().collect();
                starts.push(sinks.start);
            }
        }
    }
    let count = PIECES.min(starts.len());
    let cuts = (1..count).map(|piece| starts[piece * starts.len() / count]);
    let cuts = Vec::from_iter([positions.start].into_iter().chain(cuts).chain([positions.end]));
    Ok(cuts.windows(2).map(|ends| Part { positions: ends[0]..ends[1], ..part.clone() }).collect())
}

impl Write for Held {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.blocks.len() + bytes.len() > self.bytes_max {
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        self.blocks.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
