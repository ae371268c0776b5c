//! Writing a run's blocks into a stored answer, or finding that it is too large for that.
//!
//! Nothing tells an answer's size before it is computed, and first rows must not wait. So every answer
//! is begun as a stored one. If it comes from the linked graph and may be too large, a sample of all its
//! sinks is computed beside it, and settles the matter. That sample starts at once if the query will read much
//! of the graph, and otherwise once the beginning forecasts too much. An answer for which its user
//! has no room left in the store is given up in the same way.

use std::time::Duration;

use contrail_answers::{Beginning, INLINE_BYTES_MAX, Writer};
use contrail_api::AnswerSummary;
use contrail_engine::{Admission, Engine, Failure, Run};
use contrail_query::Range;
use contrail_query::sets::{Block, Cursor};
use contrail_settings::Limits;
use futures::future::{Fuse, FusedFuture, FutureExt};
use tokio::time::{Instant, sleep_until};

use super::answer_room::AnswerRoom;
use super::record::{Question, new_id};
use super::sinks::{Sinks, count};

/// An answer is done only once its text has been hashed, at about 2 GB a second. So its text counts
/// against the limit too, but this many times less than its sets do.
const TEXT_DISCOUNT: u64 = 32;
/// A forecast is believed once it rests on one part in this many of the largest stored answer.
const FORECAST_BASIS_DIVISOR: u64 = 32;
/// A stored byte of the graph's rows seldom makes more text than this. On the routing server it makes about five.
const TEXT_PER_GRAPH_BYTE_MAX: u64 = 8;
/// A sample is about as large as that beginning, and has at most this many stripes.
const STRIPES_MAX: usize = 64;
/// It is planned for at least this part of the cores, so that its first stripes do not wait for the history of its last.
const SAMPLE_CORES_SHARE_MIN: f64 = 1.0 / 16.0;
/// Once its first stripes show that the answer passes `linked_answer_text`, the rest only improve the estimate. A smaller
/// answer's sample is cheap and runs to its end, so that its estimate does not depend on the load.
const SETTLED_SAMPLE_LASTS_MAX: Duration = Duration::from_secs(5);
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

/// The largest answer that is stored.
#[derive(Clone, Copy, Debug)]
pub(super) struct SizeLimit {
    stored_bytes: u64,
    text_bytes: u64,
    linked_text_bytes: u64,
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
    (limit, mut room): (SizeLimit, Option<AnswerRoom<'_>>),
) -> Result<AnswerSummary, WriteError> {
    let (mut beginning, mut last_sink) = (Size::default(), 0);
    let (mut sinks, mut sampled, mut is_sampling) = (None, None, false);
    let mut sample = std::pin::pin!(Fuse::terminated());
    let limit = if blocks.run.monitor().reads_graph() { limit.when_linked() } else { limit };
    let text_max = blocks.run.graph_bytes_to_answer().saturating_mul(TEXT_PER_GRAPH_BYTE_MAX);
    if text_max > limit.text_bytes && question.query.has_rows_by_output() {
        let sinks = sinks.insert(question.sinks(engine).await.map_err(WriteError::Engine)?);
        let fraction = (limit.text_bytes / FORECAST_BASIS_DIVISOR) as f64 / text_max as f64;
        is_sampling = true;
        sample.set(take_sample(engine, question, sinks.clone(), fraction, limit).fuse());
    }
    while limit.allows(beginning) && sampled.is_none_or(|size| limit.allows(size)) {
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
        if limit.allows(beginning) {
            writer.append(block).await.map_err(WriteError::Store)?;
        }
        if is_sampling || limit.allows(beginning.extrapolated(1.0 / FORECAST_BASIS_DIVISOR as f64))
        {
            continue;
        }
        let sinks = match &sinks {
            Some(sinks) => sinks,
            None => sinks.insert(question.sinks(engine).await.map_err(WriteError::Engine)?),
        };
        let fraction = sinks.fraction_through(last_sink);
        if !limit.allows(beginning.extrapolated(fraction)) && blocks.run.monitor().reads_graph() {
            is_sampling = true;
            sample.set(take_sample(engine, question, sinks.clone(), fraction, limit).fuse());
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
        sampled.filter(|&size| !limit.allows(size)).unwrap_or(forecast);
    Ok(AnswerSummary { rows: rows.into(), bytes: bytes.into(), sha256: None, on_demand: true })
}

/// Estimates the whole answer from a `fraction` of its sinks. `None` if they cannot be computed.
async fn take_sample(
    engine: &Engine,
    question: &Question,
    sinks: Sinks,
    fraction: f64,
    limit: SizeLimit,
) -> Option<Size> {
    let most = (SAMPLE_TERMS_MAX / question.query.sinks.terms.len().max(1)).clamp(1, STRIPES_MAX);
    let (query, fraction) = sinks.within(&stripes(sinks.events(), most as u64, fraction));
    let (recording, source) = (question.recording, question.source());
    let cores = fraction.max(SAMPLE_CORES_SHARE_MIN);
    let run = engine.admit_range(new_id(), recording, query, cores, source, Admission::Granted);
    let (mut run, mut size, mut passed) = (run.await.ok()?, Size::default(), 0.0);
    let deadline = Instant::now() + SETTLED_SAMPLE_LASTS_MAX;
    while limit.allows(size) {
        let is_settled = size.extrapolated(fraction).text_bytes > limit.linked_text_bytes;
        let block = tokio::select! {
            block = run.next() => block.ok()?,
            () = sleep_until(deadline), if is_settled => break,
        };
        let Some(block) = block else { return Some(size.extrapolated(fraction)) };
        size.add(&block);
        passed = sinks.fraction_through(block.header().sinks.last);
    }
    Some(size.extrapolated(fraction * passed))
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

impl From<&Limits> for SizeLimit {
    fn from(limits: &Limits) -> SizeLimit {
        let stored_bytes = limits.answer_size.as_u64();
        let text_bytes = stored_bytes.saturating_mul(TEXT_DISCOUNT);
        SizeLimit {
            stored_bytes,
            text_bytes,
            linked_text_bytes: limits.linked_answer_text.as_u64(),
        }
    }
}

impl SizeLimit {
    pub(super) const NONE: SizeLimit =
        SizeLimit { stored_bytes: u64::MAX, text_bytes: u64::MAX, linked_text_bytes: u64::MAX };

    fn when_linked(self) -> SizeLimit {
        SizeLimit { text_bytes: self.text_bytes.min(self.linked_text_bytes), ..self }
    }

    fn allows(self, size: Size) -> bool {
        size.stored_bytes <= self.stored_bytes && size.text_bytes <= self.text_bytes
    }
}

impl Size {
    fn add(&mut self, block: &Block) {
        let header = block.header();
        self.rows = self.rows.saturating_add(if header.slice == 0 { header.rows } else { 0 });
        self.text_bytes = self.text_bytes.saturating_add(header.text_bytes);
        self.stored_bytes += block.bytes().len() as u64;
    }

    /// The size of the whole, if this is that of a `fraction` of the sinks.
    fn extrapolated(self, fraction: f64) -> Size {
        let parts = [self.rows.max(1), self.text_bytes, self.stored_bytes];
        let [rows, text_bytes, stored_bytes] = parts.map(|part| (part as f64 / fraction) as u64);
        Size { rows, text_bytes, stored_bytes }
    }
}
