//! One real path from an input byte to an output byte.
//!
//! The engine's passes find a *trail*: where the value is at each cut between summaries. Only the
//! legs in which it moves are then replayed, side by side, to find the instructions. Their loops
//! are folded, and the guest's ELF file supplies the names. `journal/explain.md` has the reasons.

mod assembly;
mod describe;
mod path;
mod rules;
mod shadow;
mod stage;
mod symbols;
mod tracer;

use std::sync::{Arc, Mutex, PoisonError};

use contrail_api::{ApiError, Big, ErrorCode, Explanation, ExplanationRequest};
use contrail_engine::{Engine, Failure, Leg, Progress, QueryId};
use contrail_machine::{Memory, Position};
use contrail_query::{Grain, Query, Range, Selector, Term};
use contrail_recording::{Recording, Side};
use futures::{StreamExt, stream};
use tokio::sync::{Semaphore, oneshot, watch};

use crate::{
    path::Path,
    stage::{Allowance, Byte, Subject},
};

/// Explains flows with one engine's summaries. All its explanations share one budget.
#[derive(Debug)]
pub struct Explainer {
    engine: Engine,
    limits: Limits,
    places: Semaphore,
    /// A permit for each MiB.
    memory: Arc<Semaphore>,
    /// Guests' memories between legs, because the first touch of a fresh one is slow.
    idle: Arc<Mutex<Vec<Memory>>>,
}

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub cores: u32,
    /// For replaying legs, beside what the engine uses.
    pub memory_bytes: u64,
    /// How many moves one replay logs before it cuts its leg into shorter stages.
    pub most_moves: usize,
}

/// How far an explanation has come.
#[derive(Clone, Copy, Debug)]
pub enum Activity {
    FindingTrail(Progress),
    /// In instructions.
    Tracing {
        done: u64,
        total: u64,
    },
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("there is no {side} position {position}: the run has {bytes} bytes of {side}")]
    NoSuchByte { side: Side, position: u64, bytes: u64 },
    #[error(transparent)]
    Engine(#[from] Failure),
    #[error(transparent)]
    Recording(#[from] contrail_recording::Error),
    #[error("tracing this value needs more memory than there is")]
    OverBudget,
    #[error("workers kept failing while the value was followed")]
    Unsettled,
    #[error("nobody waits for the explanation any more")]
    Abandoned,
    #[error("cannot explain the flow: {0}")]
    Internal(String),
}

/// One explanation's place among those under way.
struct Place<'a> {
    explainer: &'a Explainer,
    _permit: tokio::sync::SemaphorePermit<'a>,
}

/// More are refused as busy.
const MOST_EXPLANATIONS: usize = 4;
/// A trail's legs fail to meet only if a worker was replaced while it was being found.
const MOST_TRAILS: u32 = 3;
/// Beside the guest's own memory, a leg's replay gets at least this, if there is that much.
const LEAST_TRACER_BYTES: u64 = 256 << 20;
/// As low as the engine's replays, so that tracing does not delay the hops of warm queries.
const NICENESS: i32 = 10;

impl Limits {
    pub fn new(cores: u32, memory_bytes: u64) -> Limits {
        Limits { cores, memory_bytes, most_moves: 1 << 22 }
    }

    /// For a process with this much memory in all, whose engine goes on answering queries. Its
    /// replays and summaries leave about this part free.
    pub fn beside_queries(cores: u32, memory_bytes: u64) -> Limits {
        Limits::new(cores, memory_bytes / 4)
    }

    fn mebibytes(&self) -> u32 {
        (self.memory_bytes >> 20).try_into().unwrap_or(u32::MAX)
    }
}

impl Explainer {
    pub fn new(engine: Engine, limits: Limits) -> Explainer {
        Explainer {
            engine,
            limits,
            places: Semaphore::new(MOST_EXPLANATIONS),
            memory: Arc::new(Semaphore::new(limits.mebibytes() as usize)),
            idle: Arc::default(),
        }
    }

    /// Dropping the future stops the work.
    pub async fn explain(
        &self,
        recording: &Recording,
        request: ExplanationRequest,
        report: &(dyn Fn(Activity) + Sync),
    ) -> Result<Explanation, Error> {
        let permit = self.places.try_acquire().map_err(|_| Failure::Busy)?;
        let _place = Place { explainer: self, _permit: permit };
        let recording = recording.clone();
        let subject = on_thread(move |_| Subject::find(recording, request)).await?;
        let no_flow = Explanation { flows: false, steps: Vec::new(), instructions_traced: Big(0) };
        let Some(legs) = self.moving_legs(&subject, report).await? else { return Ok(no_flow) };

        let total = legs.iter().map(|&leg| subject.span_of(leg).len()).sum();
        let (mut path, mut done, instructions_traced) = (Path::default(), 0, Big(total));
        let traces = stream::iter(legs).map(|leg| self.trace(&subject, leg));
        let mut traces = traces.buffered(self.limits.cores.max(1) as usize);
        report(Activity::Tracing { done, total });
        while let Some(traced) = traces.next().await {
            match traced? {
                (leg, Some(part)) => {
                    path.append(part);
                    done += subject.span_of(leg).len();
                    report(Activity::Tracing { done, total });
                }
                // A trail says nothing of a source and a sink that lie in one summary.
                (Leg { from: None, to: None, .. }, None) => {
                    return Ok(Explanation { instructions_traced, ..no_flow });
                }
                (leg, None) => {
                    let problem =
                        format!("summary and replay disagree on instructions {}", leg.span);
                    return Err(Error::Internal(problem));
                }
            }
        }
        let recording = subject.recording.clone();
        let steps = on_thread(move |_| describe::steps(&recording, &path.into_folds())).await?;
        Ok(Explanation { flows: true, steps, instructions_traced })
    }

    /// `None` if there is no flow.
    async fn moving_legs(
        &self,
        subject: &Subject,
        report: &(dyn Fn(Activity) + Sync),
    ) -> Result<Option<Vec<Leg>>, Error> {
        let (source, sink) = (subject.source.event.instruction, subject.sink.event.instruction);
        for _ in 0..MOST_TRAILS {
            let mut legs = self.trail(subject, report).await?;
            legs.retain(|leg| source < leg.span.end && leg.span.start <= sink);
            let (Some(first), Some(last)) = (legs.first(), legs.last()) else { return Ok(None) };
            if first.to.is_none() && first.span.end <= sink {
                return Ok(None);
            }
            let meet =
                |[a, b]: &[Leg; 2]| (a.span.end, a.to) == (b.span.start, b.from) && a.to.is_some();
            if first.from.is_none() && sink < last.span.end && legs.array_windows().all(meet) {
                legs.retain(|leg| !leg.rests);
                return Ok(Some(legs));
            }
        }
        Err(Error::Unsettled)
    }

    async fn trail(
        &self,
        subject: &Subject,
        report: &(dyn Fn(Activity) + Sync),
    ) -> Result<Vec<Leg>, Error> {
        let [sources, sinks] = [subject.source, subject.sink].map(|Byte { event, offset }| {
            let (events, bytes) = (Range::only(event.number.0), Range::only(offset.into()));
            Selector { terms: vec![Term { events, bytes, ..Term::EVERYTHING }] }
        });
        let query = Query { sources, sinks, policy: subject.policy, grain: Grain::Byte };
        let id = QueryId(rand::random());
        let mut run = self.engine.admit_trail(id, subject.recording.id(), query).await?;
        let (mut legs, mut progress): (_, watch::Receiver<Progress>) = (Vec::new(), run.progress());
        loop {
            tokio::select! {
                rows = run.next() => match rows? {
                    Some(rows) => legs.extend(rows.iter().filter_map(Leg::from_row)),
                    None => return Ok(legs),
                },
                Ok(()) = progress.changed() => {
                    let now = *progress.borrow_and_update();
                    report(Activity::FindingTrail(now));
                }
            }
        }
    }

    /// A leg that does not fit its share of the memory is tried again with all of it.
    async fn trace(&self, subject: &Subject, leg: Leg) -> Result<(Leg, Option<Path>), Error> {
        let (guest_bytes, all) = (subject.recording.memory_needed(), self.limits.mebibytes());
        if guest_bytes >= self.limits.memory_bytes {
            return Err(Error::OverBudget);
        }
        let least = ((guest_bytes + LEAST_TRACER_BYTES) >> 20) as u32;
        let share = (all / self.limits.cores.max(1)).max(least).min(all);
        let path = match self.trace_within(subject, leg, share).await {
            Err(Error::OverBudget) if share < all => self.trace_within(subject, leg, all).await,
            outcome => outcome,
        };
        Ok((leg, path?))
    }

    async fn trace_within(
        &self,
        subject: &Subject,
        leg: Leg,
        mebibytes: u32,
    ) -> Result<Option<Path>, Error> {
        let permit = self.memory.clone().acquire_many_owned(mebibytes).await;
        let (subject, idle, limits) = (subject.clone(), self.idle.clone(), self.limits);
        on_thread(move |is_abandoned| {
            let _permit = permit;
            let idle = || idle.lock().unwrap_or_else(PoisonError::into_inner);
            let used = idle().pop();
            if mebibytes == limits.mebibytes() {
                idle().clear();
            }
            let memory = used.map_or_else(Memory::new, Ok).map_err(|_| Error::OverBudget)?;
            let (bytes, most_moves) = (u64::from(mebibytes) << 20, limits.most_moves);
            let (path, memory) =
                subject.trace(leg, memory, Allowance { bytes, most_moves, is_abandoned })?;
            if !is_abandoned() {
                idle().push(memory);
            }
            Ok(path)
        })
        .await
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let idle = &self.explainer.idle;
        let unused = std::mem::take(&mut *idle.lock().unwrap_or_else(PoisonError::into_inner));
        drop(unused);
    }
}

impl Subject {
    fn find(recording: Recording, request: ExplanationRequest) -> Result<Subject, Error> {
        let byte = |side, Big(position), bytes| -> Result<Byte, Error> {
            let event = recording.event_at(side, Position(position))?;
            let event = event.ok_or(Error::NoSuchByte { side, position, bytes })?;
            Ok(Byte { event, offset: (position - event.position.0) as u32 })
        };
        let source = byte(Side::Inputs, request.input_position, recording.facts().input_bytes)?;
        let sink = byte(Side::Outputs, request.output_position, recording.facts().output_bytes)?;
        Ok(Subject { recording, policy: request.policy, source, sink })
    }
}

impl From<Error> for ApiError {
    fn from(error: Error) -> ApiError {
        let code = match &error {
            Error::Engine(Failure::Busy) => return ApiError::busy(error, 2),
            Error::NoSuchByte { .. } => ErrorCode::InvalidQuery,
            Error::Recording(error) if error.is_transient() => ErrorCode::Unavailable,
            Error::Engine(Failure::Unavailable(_)) | Error::Unsettled => ErrorCode::Unavailable,
            Error::Engine(Failure::Recording(_)) | Error::Recording(_) => ErrorCode::BadRecording,
            Error::Engine(Failure::OverBudget(_)) | Error::OverBudget => ErrorCode::OverBudget,
            Error::Engine(Failure::Crashed(_)) => ErrorCode::Crashed,
            Error::Engine(_) | Error::Abandoned | Error::Internal(_) => ErrorCode::Internal,
        };
        ApiError::new(code, error)
    }
}

/// The work can ask whether its result is still awaited. A thread cannot regain its priority, so
/// this takes none from a pool.
async fn on_thread<T: Send + 'static>(
    work: impl FnOnce(&dyn Fn() -> bool) -> Result<T, Error> + Send + 'static,
) -> Result<T, Error> {
    let (sender, receiver) = oneshot::channel();
    let run = move || {
        _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), NICENESS);
        let outcome = work(&|| sender.is_closed());
        _ = sender.send(outcome);
    };
    let thread = std::thread::Builder::new().name("explain".into()).spawn(run);
    thread.map_err(|error| Error::Internal(format!("no thread can be started: {error}")))?;
    receiver.await.map_err(|_| Error::Internal("its thread died".into()))?
}
