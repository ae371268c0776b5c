//! One coordinator's attempt at a query or a link, as its readers see it.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use contrail_answers::{Answer, INLINE_BYTES_MAX, PartMemory, Reader};
use contrail_api::{AnswerSummary, ApiError, Held, Note, Progress, Warmth};
use contrail_engine::{Monitor, PlanStatus};
use contrail_etcd::Lease;
use contrail_peers::Piece;
use tokio::sync::{Notify, OnceCell, watch};
use tokio::time::{Instant, sleep_until, timeout};

use super::record::Record;
use super::state::{Outcome, summary_of_no_rows};
use crate::stored::unavailable;

/// Progress goes out this often, which also tells a relaying node that we are alive.
pub(super) const HEARTBEAT: Duration = Duration::from_millis(100);
/// A reader that has all of a small answer waits this long for the query to be marked done, which
/// spares etcd a write. Then it asks for the answer's digest to be committed. With an answer that goes to
/// the store it asks at once, since a digest is stored sooner than the answer's parts and then its end.
const SAVING_GRACE: Duration = Duration::from_millis(25);
const HASHING_GRACE: Duration = Duration::from_millis(500);
const DIGEST_COMMIT_TIMEOUT: Duration = Duration::from_millis(500);

pub(super) struct Attempt {
    /// A link has none.
    answer: Option<Answer>,
    phase: watch::Sender<Phase>,
    /// Of its latest run. `None` until the engine has taken the query.
    monitor: Mutex<Option<Monitor>>,
    started_at: Instant,
    /// Of a flow.
    steps_done: AtomicU32,
    digest_wanted: Notify,
    /// etcd has its promise or its end, which is on its way to the store.
    is_awaiting_store: AtomicBool,
    /// They are read once, before its own trace replaces them.
    pub(super) earlier_traces: OnceCell<Bytes>,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Phase {
    Running,
    /// Running, but out of touch with etcd, so there may be a successor that we cannot hear of.
    Doubtful,
    /// All rows are there, and are being saved. A long text's SHA-256 may be missing, here and below.
    Complete(AnswerSummary),
    /// It is still being saved, but etcd and the store hold that the query can end in no other way.
    DigestCommitted(AnswerSummary),
    /// etcd and the store say that it has ended.
    Ended(Result<AnswerSummary, ApiError>),
    /// Readers must ask etcd what has become of the query.
    Abandoned,
}

/// One reader's way through an attempt.
pub(super) struct Feed {
    attempt: Arc<Attempt>,
    /// `None` once all rows have gone out.
    reader: Option<Reader>,
    heartbeat_at: Instant,
    /// When it first asked for the answer's digest to be committed.
    digest_wanted_since: Option<Instant>,
    /// What it has told of the answer while the SHA-256 was missing.
    told: Option<AnswerSummary>,
    is_over: bool,
}

impl Attempt {
    pub(super) fn new(answer: Answer) -> Attempt {
        Attempt { answer: Some(answer), ..Attempt::of_link() }
    }

    pub(super) fn of_link() -> Attempt {
        let phase = watch::Sender::new(Phase::Running);
        let (monitor, digest_wanted) = (Mutex::default(), Notify::new());
        let (started_at, steps_done) = (Instant::now(), AtomicU32::new(0));
        let is_awaiting_store = AtomicBool::new(false);
        Attempt {
            answer: None,
            phase,
            monitor,
            started_at,
            steps_done,
            digest_wanted,
            is_awaiting_store,
            earlier_traces: OnceCell::new(),
        }
    }

    pub(super) fn attach(&self, monitor: Monitor) {
        *self.monitor.lock().unwrap() = Some(monitor);
    }

    pub(super) fn monitor(&self) -> Option<Monitor> {
        self.monitor.lock().unwrap().clone()
    }

    pub(super) fn count_step(&self) {
        self.steps_done.fetch_add(1, Relaxed);
    }

    pub(super) fn steps_done(&self) -> u32 {
        self.steps_done.load(Relaxed)
    }

    /// An abandoned attempt stays so.
    pub(super) fn enter(&self, next: Phase) {
        self.phase.send_if_modified(|phase| {
            *phase != Phase::Abandoned && std::mem::replace(phase, next) != *phase
        });
    }

    /// Keeps the readers here meanwhile, since no successor could tell them of the end any sooner.
    pub(super) async fn awaiting_store<T>(&self, wait: impl Future<Output = T>) -> T {
        self.is_awaiting_store.store(true, Relaxed);
        let outcome = wait.await;
        self.is_awaiting_store.store(false, Relaxed);
        outcome
    }

    /// For an attempt whose `outcome` has been saved as `record`.
    pub(super) fn end(&self, record: &Record, outcome: Outcome) {
        self.enter(match outcome {
            // The text of an on-demand answer is not here, so its readers are sent to look again.
            Outcome::Answered(summary) if summary.on_demand => Phase::Abandoned,
            Outcome::Answered(summary) => Phase::Ended(Ok(summary)),
            Outcome::Linked => Phase::Ended(Ok(summary_of_no_rows())),
            Outcome::Failed(error) => Phase::Ended(Err(record.told_to_readers(error))),
        });
    }

    pub(super) async fn ended(&self) {
        self.phase_that(|phase| matches!(phase, Phase::Ended(_) | Phase::Abandoned)).await;
    }

    pub(super) fn weigh(&self, lease: &Lease, silence_max: Duration) {
        let next =
            if lease.confirmed_within(silence_max) { Phase::Running } else { Phase::Doubtful };
        self.phase.send_if_modified(|phase| {
            matches!(phase, Phase::Running | Phase::Doubtful)
                && std::mem::replace(phase, next) != *phase
        });
    }

    /// Sends its readers away, and makes its coordinator let go.
    pub(super) fn abandon(&self) {
        self.enter(Phase::Abandoned);
    }

    pub(super) async fn abandoned(&self) {
        self.phase_that(|phase| *phase == Phase::Abandoned).await;
    }

    /// Waits until a reader lacks only the end marker, and returns what that would say.
    pub(super) async fn end_is_overdue(&self) -> AnswerSummary {
        self.digest_wanted.notified().await;
        match self.phase_that(|phase| matches!(phase, Phase::Complete(_))).await {
            Phase::Complete(summary) => summary,
            _ => unreachable!("it waited for this phase"),
        }
    }

    pub(super) fn is_abandoned(&self) -> bool {
        *self.phase.borrow() == Phase::Abandoned
    }

    /// Whether etcd has taken its answer.
    pub(super) fn is_done(&self) -> bool {
        matches!(*self.phase.borrow(), Phase::Ended(Ok(_)))
    }

    pub(super) fn is_running(&self) -> bool {
        !matches!(*self.phase.borrow(), Phase::Ended(_) | Phase::Abandoned)
    }

    pub(super) fn age(&self) -> Duration {
        self.started_at.elapsed()
    }

    /// Whether its node has been degraded for as long as the attempt had run before that. Until then,
    /// a successor would probably lose more by beginning again than it would gain.
    pub(super) fn is_worth_moving(&self, degraded_since: Instant) -> bool {
        degraded_since.elapsed() >= degraded_since.saturating_duration_since(self.started_at)
    }

    pub(super) fn bytes_in_memory(&self) -> usize {
        self.answer.as_ref().map_or(0, Answer::bytes_in_memory)
    }

    fn answer_bytes(&self) -> u64 {
        self.answer.as_ref().map_or(0, Answer::bytes)
    }

    pub(super) fn progress(&self) -> Progress {
        let monitor = self.monitor();
        let engine = monitor.as_ref().map(Monitor::progress).unwrap_or_default();
        let progress = describe_progress(&engine, self.age());
        let is_linked = monitor.as_ref().is_some_and(Monitor::reads_graph);
        let warmth = if is_linked { Warmth::Linked } else { progress.warmth };
        Progress { answer_bytes: self.answer_bytes().into(), warmth, ..progress }
    }

    /// Waits while a complete answer is being saved, but only briefly for a long text's SHA-256.
    pub(super) async fn settled_progress(&self) -> Progress {
        let is_hashing = |phase: &Phase| match phase {
            Phase::Complete(summary) | Phase::DigestCommitted(summary) => summary.sha256.is_none(),
            _ => false,
        };
        let is_settled =
            |phase: &Phase| !matches!(phase, Phase::Complete(_) | Phase::DigestCommitted(_));
        if timeout(HASHING_GRACE, self.phase_that(is_settled)).await.is_err() {
            self.phase_that(|phase| is_hashing(phase) || is_settled(phase)).await;
        }
        self.progress()
    }

    fn heartbeat(&self) -> Piece {
        let is_doubtful = *self.phase.borrow() == Phase::Doubtful;
        Piece::Note(match is_doubtful {
            true => Note::Error(unavailable("the coordinator has lost etcd")),
            false => Note::Progress(self.progress()),
        })
    }

    /// Progress, or else the end of a reader that has all rows.
    async fn end_with_sha256(&self, answer: &Answer, told: AnswerSummary) -> Option<Piece> {
        tokio::select! {
            biased;
            Ok(sha256) = answer.sha256() => {
                Some(Piece::Note(Note::End(AnswerSummary { sha256: Some(sha256), ..told })))
            }
            note = self.next_note() => note,
        }
    }

    /// All that a link's reader hears.
    async fn next_note(&self) -> Option<Piece> {
        match timeout(HEARTBEAT, self.ended()).await {
            Ok(()) => last_note(self.phase.borrow().clone()),
            Err(_) => Some(self.heartbeat()),
        }
    }

    async fn phase_that(&self, is_wanted: impl FnMut(&Phase) -> bool) -> Phase {
        self.phase.subscribe().wait_for(is_wanted).await.expect("we hold the sender").clone()
    }
}

impl Feed {
    pub(super) fn new(
        attempt: Arc<Attempt>,
        after: Option<u64>,
        memory: Arc<dyn PartMemory>,
    ) -> Feed {
        let reader = attempt.answer.as_ref().map(|answer| answer.read(after).charged_to(memory));
        Feed {
            attempt,
            reader,
            heartbeat_at: Instant::now() + HEARTBEAT,
            digest_wanted_since: None,
            told: None,
            is_over: false,
        }
    }

    /// `None` after the last note, or earlier if the attempt is abandoned.
    pub(super) async fn next(&mut self) -> Option<Piece> {
        if self.is_over {
            return None;
        }
        let piece = match (&self.attempt.answer, self.told.clone()) {
            (Some(answer), Some(told)) => self.attempt.end_with_sha256(answer, told).await,
            (Some(_), None) => self.wait_for_piece().await,
            (None, _) => self.attempt.next_note().await,
        };
        if let Some(Piece::AllRows(summary)) = &piece {
            self.told = Some(summary.clone());
        }
        self.is_over = !matches!(
            piece,
            Some(Piece::Rows(_) | Piece::AllRows(_) | Piece::Note(Note::Progress(_)))
        );
        piece
    }

    async fn wait_for_piece(&mut self) -> Option<Piece> {
        let attempt = &self.attempt;
        let is_spoilt = |phase: &Phase| matches!(phase, Phase::Ended(Err(_)) | Phase::Abandoned);
        while let Some(reader) = &mut self.reader {
            let block = tokio::select! {
                biased;
                phase = attempt.phase_that(is_spoilt) => return last_note(phase),
                () = sleep_until(self.heartbeat_at) => {
                    self.heartbeat_at = Instant::now() + HEARTBEAT;
                    return Some(attempt.heartbeat());
                }
                block = reader.next() => block,
            };
            match block {
                Ok(Some(block)) => return Some(Piece::Rows(block)),
                Ok(None) => self.reader = None,
                Err(contrail_answers::Error::Lost(how)) => {
                    tracing::warn!("a stored part of an answer is {how}; computing it again");
                    attempt.abandon();
                    return None;
                }
                // The coordinator is about to say why it stopped writing.
                Err(contrail_answers::Error::Abandoned) => {
                    return last_note(attempt.phase_that(is_spoilt).await);
                }
                Err(error) => return Some(Piece::Note(Note::Error(unavailable(error)))),
            }
        }
        let is_certain = |phase: &Phase| {
            matches!(phase, Phase::DigestCommitted(_) | Phase::Ended(_) | Phase::Abandoned)
        };
        let digest_wanted_since = match self.digest_wanted_since {
            Some(since) => since,
            None => {
                let is_small = attempt.answer_bytes() <= INLINE_BYTES_MAX as u64;
                let grace = if is_small { SAVING_GRACE } else { Duration::ZERO };
                if let Ok(phase) = timeout(grace, attempt.phase_that(is_certain)).await {
                    return last_note(phase);
                }
                attempt.digest_wanted.notify_one();
                *self.digest_wanted_since.insert(Instant::now())
            }
        };
        match timeout(HEARTBEAT, attempt.phase_that(is_certain)).await {
            Ok(phase) => last_note(phase),
            Err(_)
                if digest_wanted_since.elapsed() < DIGEST_COMMIT_TIMEOUT
                    || attempt.is_awaiting_store.load(Relaxed) =>
            {
                Some(Piece::Note(Note::Progress(attempt.progress())))
            }
            // Without word from etcd in this time, the reader had better look for a successor.
            Err(_) => Some(Piece::Note(Note::Error(unavailable("the answer is not saved yet")))),
        }
    }
}

fn describe_progress(engine: &contrail_engine::Progress, elapsed: Duration) -> Progress {
    let warmth = match engine.epochs_reused {
        0 => Warmth::Cold,
        reused if reused < engine.epochs => Warmth::Mixed,
        _ => Warmth::Warm,
    };
    let (total, done) = (engine.instructions as f64, engine.instructions_replayed as f64);
    let reused = total * engine.epochs_reused as f64 / engine.epochs.max(1) as f64;
    let rate = (done - reused) / elapsed.as_secs_f64();
    Progress {
        epochs: engine.epochs as u32,
        epochs_done: engine.epochs_sealed as u32,
        epochs_reused: engine.epochs_reused as u32,
        epochs_moved: engine.epochs_moved as u32,
        instructions: engine.instructions.into(),
        instructions_done: engine.instructions_replayed.into(),
        forward_epochs: engine.forward.map(|crossed| crossed as u32),
        backward_epochs: engine.backward.map(|crossed| crossed as u32),
        workers: engine.workers as u32,
        answer_bytes: 0.into(),
        warmth,
        class: engine.class.map(|class| class.name().into()),
        method: PlanStatus::of(engine).choice.map(|choice| choice.method().into()),
        method_reason: PlanStatus::of(engine).choice.map(|choice| choice.reason().into()),
        held: Held {
            tasks: engine.tasks as u32,
            memory_bytes: engine.memory_bytes.into(),
            disk_bytes: engine.disk_bytes.into(),
        },
        core_seconds: engine.cpu.as_secs_f64(),
        seconds_left: (rate.is_normal() && rate > 0.0 && done < total)
            .then(|| engine.replay_left.as_secs_f64().max((total - done) / rate)),
    }
}

fn last_note(phase: Phase) -> Option<Piece> {
    match phase {
        Phase::DigestCommitted(summary) if summary.sha256.is_none() => {
            Some(Piece::AllRows(summary))
        }
        Phase::DigestCommitted(summary) | Phase::Ended(Ok(summary)) => {
            Some(Piece::Note(Note::End(summary)))
        }
        Phase::Ended(Err(error)) => Some(Piece::Note(Note::Error(error))),
        Phase::Running | Phase::Doubtful | Phase::Complete(_) | Phase::Abandoned => None,
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_degraded_node_keeps_an_attempt_for_as_long_again_as_that_has_run() {
        let [second, minute] = [1, 60].map(Duration::from_secs);
        let old = Attempt::of_link();
        sleep(minute).await;
        let degraded_since = Instant::now();
        sleep(minute - second).await;
        assert!(!old.is_worth_moving(degraded_since));
        assert!(Attempt::of_link().is_worth_moving(degraded_since));
        sleep(second).await;
        assert!(old.is_worth_moving(degraded_since));
    }
}
