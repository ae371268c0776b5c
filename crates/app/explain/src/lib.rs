//! One real path from an input byte to an output byte.
//!
//! The engine's passes find a *trail*: where the value is at each cut between summaries. Only the
//! legs in which it moves are then replayed, side by side, to find the instructions. Their loops
//! are folded, and the guest's ELF file supplies the names. `journal/explain.md` has the reasons.

mod crew;
mod describe;
mod path;
mod rests;
mod rules;
mod shadow;
mod stage;
mod symbols;
mod tracer;
mod trail;
mod workshop;

use contrail_api::{ApiError, Big, ErrorCode, Explanation, ExplanationRequest};
use contrail_engine::{Engine, Failure, Leg, Progress};
use contrail_machine::Position;
use contrail_recording::{Recording, Side};
use futures::{StreamExt, TryFutureExt, stream};
use tokio::sync::Semaphore;

pub use crate::crew::Helper;
use crate::{
    crew::Crew,
    path::Path,
    stage::{Byte, Subject},
    workshop::{Workshop, on_thread},
};

/// Explains flows with one engine's summaries. All its explanations share one budget.
#[derive(Debug)]
pub struct Explainer {
    engine: Engine,
    places: Semaphore,
    workshop: Workshop,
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

/// More are refused as busy.
const MOST_EXPLANATIONS: usize = 4;
/// Paths are joined in order, and a slow leg should not leave the other cores idle at once.
const LEGS_AHEAD_PER_CORE: usize = 4;

impl Limits {
    pub fn new(cores: u32, memory_bytes: u64) -> Limits {
        Limits { cores, memory_bytes, most_moves: 1 << 22 }
    }

    /// For a process with this much memory in all, whose engine goes on answering queries. Its
    /// replays and summaries leave about this part free.
    pub fn beside_queries(cores: u32, memory_bytes: u64) -> Limits {
        Limits::new(cores, memory_bytes / 4)
    }
}

impl Explainer {
    pub fn new(engine: Engine, limits: Limits) -> Explainer {
        Explainer {
            engine,
            places: Semaphore::new(MOST_EXPLANATIONS),
            workshop: Workshop::new(limits),
        }
    }

    /// Dropping the future stops the work.
    pub async fn explain(
        &self,
        recording: &Recording,
        request: ExplanationRequest,
        helpers: &[Box<dyn Helper>],
        report: &(dyn Fn(Activity) + Sync),
    ) -> Result<Explanation, Error> {
        let _place = self.places.try_acquire().map_err(|_| Failure::Busy)?;
        let recording = recording.clone();
        let subject = on_thread(move |_| Subject::find(recording, request)).await?;
        let no_flow = Explanation { flows: false, steps: Vec::new(), instructions_traced: Big(0) };
        let Some(legs) = trail::legs(&self.engine, &subject, report).await? else {
            return Ok(no_flow);
        };

        let _idle = self.workshop.idle();
        let legs = rests::leave_out(legs, &self.workshop, &subject).await?;
        let instructions_traced = Big(subject.instructions_of(&legs));
        let Some(path) = self.trace(&subject, legs, helpers, report).await? else {
            return Ok(Explanation { instructions_traced, ..no_flow });
        };
        let recording = subject.recording.clone();
        let steps = on_thread(move |_| describe::steps(&recording, &path.into_folds())).await?;
        Ok(Explanation { flows: true, steps, instructions_traced })
    }

    /// Traces a leg for another node's [`Helper`], unless there is no room for that now.
    pub async fn help(&self, errand: &[u8]) -> Option<Vec<u8>> {
        crew::help(&self.engine, &self.workshop, errand).await
    }

    /// Traces the legs side by side and joins their paths. `None` if there is no flow.
    async fn trace(
        &self,
        subject: &Subject,
        mut legs: Vec<Leg>,
        helpers: &[Box<dyn Helper>],
        report: &(dyn Fn(Activity) + Sync),
    ) -> Result<Option<Path>, Error> {
        let total = subject.instructions_of(&legs);
        let (mut path, mut done, mut next) = (Path::default(), 0, 0);
        report(Activity::Tracing { done, total });
        while next < legs.len() {
            let crew = Crew::new(&self.workshop, subject, helpers);
            let trace = |leg| crew.trace(leg).map_ok(move |part| (leg, part));
            let traces = stream::iter(legs[next..].to_vec()).map(trace);
            let mut traces = traces.buffered(LEGS_AHEAD_PER_CORE * crew.size());
            while let Some(traced) = traces.next().await {
                let (leg, part) = match traced? {
                    (leg, Some(part)) => (leg, part),
                    // A trail says nothing of a source and a sink that lie in one summary.
                    (Leg { from: None, to: None, .. }, None) => return Ok(None),
                    (Leg { span, .. }, None) => {
                        let problem = format!("summary and replay disagree on instructions {span}");
                        return Err(Error::Internal(problem));
                    }
                };
                path.append(part);
                (done, next) = (done + subject.span_of(leg).len(), next + 1);
                report(Activity::Tracing { done, total });
                // The value is in another lane than the trail said, so the next leg starts again.
                let end = path.end.map(|location| location.0);
                if let Some(later) = legs.get_mut(next).filter(|later| later.from != end) {
                    later.from = end;
                    break;
                }
            }
        }
        Ok(Some(path))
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
