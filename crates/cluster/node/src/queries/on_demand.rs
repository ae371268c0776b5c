//! Computing a range of an answer that is too large to store, for one reader.
//!
//! Nothing about such a read is saved but its place in its user's share. The node that serves the reader
//! is the engine's client, and if that node fails the reader asks another from its cursor.
//!
//! The range is computed in *slices*, one job each. Tasks whose text is not taken keep their memory, so
//! a slice is as long as its reader takes in some seconds, and is dropped if the reader needs longer.

use std::time::Duration;

use contrail_api::{AnswerSummary, ApiError, Big, ErrorCode, Note, Progress};
use contrail_engine::{Admission, Engine, Failure, Run};
use contrail_peers::Piece;
use contrail_query::Range;
use contrail_query::sets::{Block, Cursor};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::attempt::HEARTBEAT;
use super::record::{Question, Record, new_id};
use super::sinks::{Sinks, count};
use super::submit::busy;
use super::work::explain;
use crate::service::PieceSource;
use crate::stored::unavailable;

/// A reader that names no last sink may want only a screenful, and so much text can wait for it without holding a task.
/// A much shorter slice would be admitted where the rest of its read has no room.
const FIRST_SLICE_BYTES: f64 = (64 << 20) as f64;
const SLICE_GROWTH_MAX: f64 = 16.0;
/// A slice may wait this long for its reader in all, and for a multiple of the time that it has
/// waited for the workers, which bounds what is lost by starting again.
const READER_WAIT_MAX: Duration = Duration::from_secs(20);
const READER_WAIT_PER_WORKER_WAIT: u32 = 4;
/// A row that is begun anew costs its reader a silence, so a long one is waited for at this rate.
const LONG_ROW_BYTES_PER_SECOND: u64 = 1 << 20;

/// The reader's end. Dropping it stops the work.
pub(super) struct OnDemand {
    rows: mpsc::Receiver<Block>,
    computing: AbortOnDropHandle<Result<(), ApiError>>,
    summary: AnswerSummary,
    progress: Progress,
}

/// The engine's end.
pub(super) struct Computation {
    engine: Engine,
    question: Question,
    through: Option<Big>,
    /// Of the whole answer, as estimated.
    answer_bytes: u64,
    cursor: Cursor,
    rows: mpsc::Sender<Block>,
    /// [`READER_WAIT_MAX`], except in a test.
    reader_wait_max: Duration,
}

impl OnDemand {
    /// `record` is that of a query that is done. `drive` must call [`Computation::run`].
    pub(super) fn start<F: Future<Output = Result<(), ApiError>> + Send + 'static>(
        engine: Engine,
        record: Record,
        (cursor, through): (Cursor, Option<Big>),
        drive: impl FnOnce(Computation) -> F,
    ) -> OnDemand {
        let question = record.job_to_compute().question().expect("it is a query").clone();
        let ending = record.state.ending().expect("the query is done").clone();
        let summary = record.state.told_answer().expect("the query is done").clone();
        let (sender, rows) = mpsc::channel(1);
        let computation = Computation {
            engine,
            question,
            through,
            answer_bytes: summary.bytes.0,
            cursor,
            rows: sender,
            reader_wait_max: READER_WAIT_MAX,
        };
        let computing = AbortOnDropHandle::new(tokio::spawn(drive(computation)));
        OnDemand { rows, computing, summary, progress: ending.progress.unwrap_or_default() }
    }
}

#[async_trait::async_trait]
impl PieceSource for OnDemand {
    async fn next(&mut self) -> Piece {
        Piece::Note(match timeout(HEARTBEAT, self.rows.recv()).await {
            Err(_) => Note::Progress(self.progress.clone()),
            Ok(Some(rows)) => return Piece::Rows(rows),
            Ok(None) => match (&mut self.computing).await {
                Ok(Ok(())) => Note::End(self.summary.clone()),
                Ok(Err(error))
                    if matches!(error.code, ErrorCode::Busy | ErrorCode::Unavailable) =>
                {
                    Note::Error(error)
                }
                Ok(Err(error)) => Note::Error(lost(error)),
                Err(panic) => Note::Error(lost(panic)),
            },
        })
    }
}

impl Computation {
    /// Once the first slice is admitted, `take_share` is given the part of the cluster's room that it
    /// took. What that returns is kept to the end. The rows may go on to the end of `through`'s event.
    pub(super) async fn run<Held, F: Future<Output = Result<Held, ApiError>>>(
        mut self,
        take_share: impl FnOnce(f64) -> F,
    ) -> Result<(), ApiError> {
        let sinks = self.question.sinks(&self.engine).await.map_err(explain)?;
        let through = self.through.map_or(u64::MAX, |sink| sink.0);
        let (first, last) = (self.next_event(&sinks), sinks.event_of(&self.engine, through));
        let (first, last) = tokio::try_join!(first, last).map_err(explain)?;
        let (mut rest, mut take_share, mut _held) = (Range { first, last }, Some(take_share), None);
        let mut events = match self.through {
            Some(_) => f64::INFINITY,
            None => count(sinks.events()) * FIRST_SLICE_BYTES / self.answer_bytes as f64,
        };
        while rest.first <= rest.last {
            let slice = Range { last: rest.first.saturating_add(events as u64).min(last), ..rest };
            let admission = if take_share.is_some() { Admission::Ask } else { Admission::Granted };
            let run = self.admit(&sinks, slice, admission).await?;
            if let Some(take_share) = take_share.take() {
                _held = Some(take_share(run.share()).await?);
            }
            let reads_graph = run.monitor().reads_graph();
            match self.deliver(run).await? {
                Some(growth) => {
                    rest.first = slice.last + 1;
                    // Without a graph, the shortest slice costs a pass over all that came before it.
                    events = if reads_graph { count(slice) * growth } else { f64::INFINITY };
                }
                None => {
                    rest.first = self.next_event(&sinks).await.map_err(explain)?.max(slice.first);
                    events = (rest.first - slice.first) as f64 / 2.0;
                }
            }
        }
        Ok(())
    }

    /// The first that may have a row which the reader lacks.
    async fn next_event(&self, sinks: &Sinks) -> Result<u64, Failure> {
        sinks
            .event_of(
                &self.engine,
                self.cursor.last_sink().map_or(0, |sink| sink.saturating_add(1)),
            )
            .await
    }

    async fn admit(
        &self,
        sinks: &Sinks,
        slice: Range,
        admission: Admission,
    ) -> Result<Run, ApiError> {
        let (recording, source) = (self.question.recording, self.question.source());
        let (query, fraction) = sinks.within(&[slice]);
        match self.engine.admit_range(new_id(), recording, query, fraction, source, admission).await
        {
            Err(Failure::Busy) => Err(busy("there is no room to compute these rows now")),
            other => other.map_err(explain),
        }
    }

    /// Sends the slice's rows, and returns how many times longer the next slice may be. `None` if the
    /// reader was too slow, and has only the rows up to the cursor.
    async fn deliver(&mut self, mut run: Run) -> Result<Option<f64>, ApiError> {
        let (began, mut waited, least) = (Instant::now(), Duration::ZERO, self.reader_wait_max);
        let allowed = |waited: Duration| {
            least + began.elapsed().saturating_sub(waited) * READER_WAIT_PER_WORKER_WAIT
        };
        while let Some(block) = run.next().await.map_err(explain)? {
            // A stalled reader must keep no more alive than the blocks that it has.
            let Some(rows) = self.cursor.feed(block.detached()).map_err(lost)? else { continue };
            let earned = self.cursor.open_text_bytes() / LONG_ROW_BYTES_PER_SECOND;
            let limit = allowed(waited) + Duration::from_secs(earned);
            let (since, left) = (Instant::now(), limit.saturating_sub(waited));
            let Ok(room) = timeout(left, self.rows.reserve()).await else {
                drop(run);
                _ = self.rows.send(rows).await;
                return Ok(None);
            };
            waited += since.elapsed();
            room.map_err(|_| unavailable("the reader has gone"))?.send(rows);
        }
        Ok(Some((allowed(waited).div_duration_f64(waited) / 2.0).clamp(0.5, SLICE_GROWTH_MAX)))
    }
}

/// A query that is done cannot fail any more.
fn lost(reason: impl std::fmt::Display) -> ApiError {
    let message = format!("the answer is computed as it is read, and that failed: {reason}");
    ApiError::new(ErrorCode::AnswerLost, message)
}

#[cfg(test)]
mod tests {
    use contrail_engine::{Config, Launcher, Trust};
    use contrail_machine::{Channel, Time};
    use contrail_query::Query;
    use contrail_recording::{Message, Options, record_in_memory};
    use tokio::task::block_in_place;

    use super::*;
    use crate::queries::record::Job;
    use crate::queries::state::Outcome;

    /// Each has rows for several blocks, so slices are dropped in the middle of an event.
    const MESSAGES: u64 = 10;
    const STALLS: usize = 3;

    #[tokio::test(flavor = "multi_thread")]
    async fn a_stalled_reader_holds_no_job_and_then_gets_each_row_once() {
        let bytes = vec![0; contrail_testkit::SHUFFLED_BYTES as usize];
        let message =
            |time| Message { time: Time(time), channel: Channel(1), bytes: bytes.clone() };
        let elf = contrail_testkit::shuffle_elf();
        let (messages, options) = ((0..MESSAGES).map(message), Options::checkpoint_every(MESSAGES));
        let recording = block_in_place(|| record_in_memory(&elf, messages, &options)).unwrap();
        let config = Config {
            cores: 2,
            memory_bytes: 1 << 40,
            cache: None,
            cache_bytes: 0,
            graph_cache_bytes: 0,
            trust: Trust::AnyWriter,
            cores_per_query: 2,
            epoch_instructions: None,
            scout_from_instructions: contrail_engine::SCOUT_FROM_INSTRUCTIONS,
            summary_bytes_per_query: u64::MAX,
            launcher: Launcher::Thread(contrail_engine::serve),
        };
        let summary = AnswerSummary { rows: Big(1), bytes: Big(1), sha256: None, on_demand: true };
        let record = Record::new(
            "ann".into(),
            String::new(),
            Job::Query(Question::new(recording.id(), Query::default())),
        );
        let engine = Engine::local(config, recording, None).unwrap();
        let (record, range) =
            (record.ended(Outcome::Answered(summary), None).unwrap(), (Cursor::default(), None));
        let mut reader = OnDemand::start(engine.clone(), record, range, |usual| {
            Computation { reader_wait_max: Duration::ZERO, ..usual }.run(async |_| Ok(()))
        });

        let (mut text, mut pieces) = (Vec::new(), 0);
        let read = async {
            loop {
                match reader.next().await {
                    Piece::Rows(rows) => text.extend_from_slice(rows.bytes()),
                    Piece::AllRows(_) => panic!("it has no SHA-256 to wait for"),
                    Piece::Note(Note::Progress(_)) => continue,
                    Piece::Note(note) => break assert!(matches!(note, Note::End(_)), "{note:?}"),
                }
                pieces += 1;
                while pieces <= STALLS && engine.statistics().load.jobs > 0 {
                    tokio::time::sleep(HEARTBEAT).await;
                }
            }
        };
        timeout(Duration::from_secs(300), read).await.expect("the job waits for its reader");
        let expected = contrail_testkit::shuffled_answer(MESSAGES);
        let text = contrail_query::sets::to_text(&text).unwrap();
        assert!(text == expected.as_bytes(), "{} bytes came, of {}", text.len(), expected.len());
    }
}
