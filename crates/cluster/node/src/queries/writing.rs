//! Writing a run's blocks into a stored answer, or finding that it is too large for that.
//!
//! Nothing tells an answer's size before it is computed, and first rows must not wait. So every answer
//! is begun as a stored one. If its beginning forecasts too much, and it comes from the linked graph,
//! a sample of all its sinks is computed beside it, and settles the matter. An answer for which its user
//! has no room left in the store is given up in the same way.

use contrail_answers::{Beginning, INLINE_BYTES_MAX, Writer};
use contrail_api::AnswerSummary;
use contrail_engine::{Admission, Engine, Failure, Run};
use contrail_query::Range;
use contrail_query::sets::{Block, Cursor};
use futures::future::{Fuse, FusedFuture, FutureExt};

use super::answer_room::AnswerRoom;
use super::record::{Question, new_id};
use super::sinks::{Sinks, count};

/// An answer is done only once its text has been hashed, at about 2 GB a second. So its text counts
/// against the limit too, but this many times less than its sets do.
const TEXT_DISCOUNT: u64 = 32;
/// A forecast is believed once it rests on one part in this many of the largest stored answer.
const FORECAST_BASIS_DIVISOR: u64 = 32;
/// A sample has as many sinks as the beginning had, in at most this many stripes.
const STRIPES_MAX: usize = 64;
/// Each stripe repeats the terms of the query's sinks, and a job may have only so many.
const SAMPLE_TERMS_MAX: usize = 10_000;

#[derive(Debug)]
pub(super) enum WriteError {
    Engine(Failure),
    Store(contrail_answers::Error),
}

/// An answer's blocks: those that an earlier attempt has stored, and then those of a run for the rest.
pub(super) struct Blocks {
    beginning: Option<Beginning>,
    run: Run,
    /// The two may overlap.
    cursor: Cursor,
}

#[derive(Clone, Copy, Debug, Default)]
struct Size {
    rows: u64,
    text_bytes: u64,
    stored_bytes: u64,
}

/// Returns the summary of the closed answer, or else of an on-demand one, in which case what was
/// written is of no more use. `release` gets the run as soon as no more rows are wanted of it.
pub(super) async fn write_answer(
    engine: &Engine,
    question: &Question,
    (mut blocks, release): (Blocks, impl FnOnce(Run)),
    writer: &mut Writer,
    (bytes_max, mut room): (u64, Option<AnswerRoom<'_>>),
) -> Result<AnswerSummary, WriteError> {
    let (mut beginning, mut last_sink) = (Size::default(), 0);
    let (mut sinks, mut sampled, mut is_sampling) = (None, None, false);
    let mut sample = std::pin::pin!(Fuse::terminated());
    while beginning.weight() <= bytes_max
        && sampled.is_none_or(|size: Size| size.weight() <= bytes_max)
    {
        let block = tokio::select! {
            block = blocks.next() => block?,
            size = &mut sample => {
                sampled = size;
                continue;
            }
        };
        let Some(block) = block else {
            release(blocks.run);
            return writer.close().map_err(WriteError::Store);
        };
        beginning.add(&block);
        last_sink = block.header().sinks.last;
        if let Some(room) = room.as_mut().filter(|_| beginning.text_bytes > INLINE_BYTES_MAX as u64)
            && !room.allows_more().await
        {
            break;
        }
        if beginning.weight() <= bytes_max {
            writer.append(block).await.map_err(WriteError::Store)?;
        }
        if beginning.weight() <= bytes_max / FORECAST_BASIS_DIVISOR {
            continue;
        }
        let sinks = match &sinks {
            Some(sinks) => sinks,
            None => sinks.insert(question.sinks(engine).await.map_err(WriteError::Engine)?),
        };
        let fraction = sinks.fraction_through(last_sink);
        let forecast = beginning.extrapolated(fraction);
        if forecast.weight() > bytes_max && !is_sampling && blocks.run.monitor().reads_graph() {
            is_sampling = true;
            sample.set(take_sample(engine, question, sinks.clone(), fraction, bytes_max).fuse());
        }
    }
    // The run's tasks would keep their memory, which the sample may be waiting for.
    release(blocks.run);
    if !sample.is_terminated() {
        sampled = sample.await;
    }
    let sinks = match sinks {
        Some(sinks) => sinks,
        None => question.sinks(engine).await.map_err(WriteError::Engine)?,
    };
    let forecast = beginning.extrapolated(sinks.fraction_through(last_sink));
    let Size { rows, text_bytes: bytes, .. } =
        sampled.filter(|size| size.weight() > bytes_max).unwrap_or(forecast);
    Ok(AnswerSummary { rows: rows.into(), bytes: bytes.into(), sha256: None, on_demand: true })
}

/// Estimates the whole answer from a `fraction` of its sinks. `None` if they cannot be computed.
async fn take_sample(
    engine: &Engine,
    question: &Question,
    sinks: Sinks,
    fraction: f64,
    bytes_max: u64,
) -> Option<Size> {
    let most = (SAMPLE_TERMS_MAX / question.query.sinks.terms.len().max(1)).clamp(1, STRIPES_MAX);
    let (query, fraction) = sinks.within(&stripes(sinks.events(), most as u64, fraction));
    let (recording, source) = (question.recording, question.source());
    let run = engine.admit_range(new_id(), recording, query, 1.0, source, Admission::Granted);
    let (mut run, mut size) = (run.await.ok()?, Size::default());
    while size.weight() <= bytes_max
        && let Some(block) = run.next().await.ok()?
    {
        size.add(&block);
    }
    Some(size.extrapolated(fraction))
}

/// One in each of `most` equal parts of `events`, at a random place, since traffic is often periodic.
fn stripes(events: Range, most: u64, fraction: f64) -> Vec<Range> {
    let period = (count(events) as u64 / most).max(1);
    let length = ((period as f64 * fraction) as u64).clamp(1, period);
    let stripe = |part: u64| {
        let first = events.first + part * period + rand::random_range(0..=period - length);
        Range { first, last: first + length - 1 }
    };
    (0..most.min(count(events) as u64)).map(stripe).collect()
}

impl Blocks {
    pub(super) fn new(beginning: Option<Beginning>, run: Run) -> Blocks {
        Blocks { beginning, run, cursor: Cursor::default() }
    }

    /// It is safe to cancel.
    async fn next(&mut self) -> Result<Option<Block>, WriteError> {
        loop {
            let stored = match &mut self.beginning {
                Some(beginning) => beginning.next().await.map_err(WriteError::Store)?,
                None => None,
            };
            let block = match stored {
                None => self.run.next().await.map_err(WriteError::Engine)?,
                stored => stored,
            };
            let Some(block) = block else { return Ok(None) };
            let new = self.cursor.feed(block).map_err(|error| WriteError::Store(error.into()))?;
            if new.is_some() {
                return Ok(new);
            }
        }
    }
}

impl From<Run> for Blocks {
    fn from(run: Run) -> Blocks {
        Blocks::new(None, run)
    }
}

impl Size {
    fn add(&mut self, block: &Block) {
        let header = block.header();
        self.rows = self.rows.saturating_add(if header.slice == 0 { header.rows } else { 0 });
        self.text_bytes = self.text_bytes.saturating_add(header.text_bytes);
        self.stored_bytes += block.bytes().len() as u64;
    }

    /// What counts against `answer_size`.
    fn weight(self) -> u64 {
        self.stored_bytes.max(self.text_bytes / TEXT_DISCOUNT)
    }

    /// The size of the whole, if this is that of a `fraction` of the sinks.
    fn extrapolated(self, fraction: f64) -> Size {
        let parts = [self.rows.max(1), self.text_bytes, self.stored_bytes];
        let [rows, text_bytes, stored_bytes] = parts.map(|part| (part as f64 / fraction) as u64);
        Size { rows, text_bytes, stored_bytes }
    }
}
