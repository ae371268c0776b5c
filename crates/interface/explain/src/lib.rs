//! One real path from an input byte to an output byte.
//!
//! The linked graph, or else the engine's passes, find a *trail*: where the value is at each cut. Only the
//! legs in which it moves are then replayed, side by side, to find the instructions, and of those
//! only the slices that read it are interpreted. Loops are folded, and the guest's ELF file supplies the names. `journal/explain.md` has the reasons.
//!
//! Whatever runs the guest or reads its debug information is an [`Inspection`], and so a task of the
//! engine's executors. What remains only joins paths of at most a few hundred steps.

mod describe;
mod memory;
mod pacing;
mod path;
mod rests;
mod route;
mod rules;
mod shadow;
mod shortcuts;
mod stage;
mod symbols;
mod tracer;
mod trail;

use std::sync::Arc;

use contrail_api::{ApiError, Big, ErrorCode, Explanation, ExplanationRequest, PolicyNote};
use contrail_engine::{Admission, Engine, Failure, Findings, Inspection, Inspector, Leg, Progress};
use contrail_machine::Position;
use contrail_recording::{Recording, RecordingId, Side};

use crate::{
    describe::DescribePath,
    memory::{Holder, Memory},
    path::Path,
    route::{FindLastMove, FindRoute, Trail},
    stage::{Byte, FindOrigins, ReadContent, Subject, TraceLeg},
    tracer::BYTES_PER_ENTRY,
};
pub use crate::{
    memory::{BORROWED_BYTES_MAX, MemoryPool, OWN_BYTES},
    pacing::Pacing,
};

/// The engine's executors must know these.
pub const INSPECTORS: &[Inspector] = &[
    Inspector::of::<FindRoute>(),
    Inspector::of::<FindOrigins>(),
    Inspector::of::<FindLastMove>(),
    Inspector::of::<ReadContent>(),
    Inspector::of::<TraceLeg>(),
    Inspector::of::<DescribePath>(),
];

#[derive(Clone, Debug)]
pub struct Explainer {
    engine: Engine,
    moves_max: usize,
    stays_max: usize,
    pacing: Pacing,
    pool: Option<Arc<dyn MemoryPool>>,
}

/// One explanation under way.
struct Inquiry<'a> {
    engine: &'a Engine,
    /// An open one would take room from others for as long as the replays last.
    recording: RecordingId,
    subject: Subject,
    memory: Memory,
    report: &'a (dyn Fn(Activity) + Sync),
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
    #[error("{side} position {position} has expired: the first that is kept is {first}")]
    ExpiredByte { side: Side, position: u64, first: u64 },
    #[error(transparent)]
    Engine(#[from] Failure),
    #[error(transparent)]
    Recording(#[from] contrail_recording::Error),
    #[error("workers kept failing while the value was followed")]
    Unsettled,
    #[error("cannot explain the flow: {0}")]
    Internal(String),
}

const MOVES_MAX: u64 = 1 << 22;
/// The log of one leg's moves takes at most one part in this many of a core's memory.
const LOG_MEMORY_DIVISOR: u64 = 4;
/// Each task of a job is sent all of its requests, and the front holds each in two forms.
const REQUESTS_PER_JOB_MAX: usize = 2048;
/// In the trail, and in the search for the legs that rest.
const BYTES_PER_LEG: usize = 100;
/// For a finding, as it came and decoded. A single move grows the most.
const BYTES_PER_ENCODED_BYTE: usize = 10;

impl Explainer {
    pub fn new(engine: Engine) -> Explainer {
        let core_bytes = engine.config().memory_bytes / u64::from(engine.config().cores.max(1));
        let moves = core_bytes / LOG_MEMORY_DIVISOR / BYTES_PER_ENTRY as u64;
        let moves_max = moves.clamp(1, MOVES_MAX) as usize;
        Explainer { engine, moves_max, stays_max: usize::MAX, pacing: Pacing::DEFAULT, pool: None }
    }

    /// For one explanation at a time, which is `Busy` if `pool` has no room for it.
    pub fn borrowing_from(self, pool: Arc<dyn MemoryPool>) -> Explainer {
        Explainer { pool: Some(pool), ..self }
    }

    /// Sets how many moves one replay logs before it cuts its leg into shorter stages.
    pub fn with_moves_max(self, moves_max: usize) -> Explainer {
        Explainer { moves_max, ..self }
    }

    /// For tests: a route with more copies of the value is walked as if they were too many to list.
    pub fn with_stays_max(self, stays_max: usize) -> Explainer {
        Explainer { stays_max, ..self }
    }

    /// For tests, whose runs are shorter than a usual slice.
    pub fn with_pacing(self, pacing: Pacing) -> Explainer {
        Explainer { pacing, ..self }
    }

    /// Dropping the future stops the work.
    pub async fn explain(
        &self,
        recording: RecordingId,
        request: ExplanationRequest,
        report: &(dyn Fn(Activity) + Sync),
    ) -> Result<Explanation, Error> {
        let reader = self.engine.open(recording).await?;
        let (pacing, note) = (self.pacing, PolicyNote::of(request.policy, &reader));
        let find = move || Subject::find(&reader, request, pacing);
        let subject = tokio::task::spawn_blocking(find).await;
        let subject = subject.map_err(|error| Error::Internal(error.to_string()))??;
        let memory = Memory::new(self.pool.clone());
        let inquiry = Inquiry { engine: &self.engine, recording, subject, memory, report };
        let no_flow = Explanation::no_flow(note);
        let legs = match route::trail(&inquiry, self.stays_max).await? {
            Trail::Found(legs) => Some(legs),
            Trail::NoFlow => None,
            Trail::Unknown => trail::legs(&inquiry).await?,
        };
        let Some(legs) = legs else { return Ok(no_flow) };

        let legs = rests::leave_out(legs, &inquiry).await?;
        let instructions_traced = Big(subject.instructions_of(&legs));
        let Some(mut path) = inquiry.trace(legs, self.moves_max).await? else {
            return Ok(Explanation { instructions_traced, ..no_flow });
        };
        let cuts = std::mem::take(&mut path.cuts);
        let mut described =
            inquiry.inspect(&[DescribePath { folds: path.into_folds(), cuts }]).await?;
        let (steps, cuts) = inquiry.next_of(&mut described).await?.0;
        Ok(Explanation { flows: true, steps, cuts, instructions_traced, ..no_flow })
    }
}

impl Inquiry<'_> {
    /// An explanation is admitted once, for its trail.
    async fn inspect<I: Inspection>(&self, inspections: &[I]) -> Result<Findings<I>, Failure> {
        let policy = self.subject.policy;
        self.engine.inspect(self.recording, policy, inspections, Admission::Granted).await
    }

    /// It stays charged until the next finding comes.
    async fn next_of<I: Inspection>(
        &self,
        findings: &mut Findings<I>,
    ) -> Result<I::Finding, Failure> {
        let admit = |bytes| self.memory.charge(Holder::Finding, bytes * BYTES_PER_ENCODED_BYTE);
        findings.expect_next_if(admit).await
    }

    /// Traces the legs side by side and joins their paths. `None` if there is no flow.
    async fn trace(&self, mut legs: Vec<Leg>, moves_max: usize) -> Result<Option<Path>, Error> {
        let Inquiry { subject, report, .. } = *self;
        let total = subject.instructions_of(&legs);
        let (mut path, mut done, mut next) = (Path::default(), 0, 0);
        report(Activity::Tracing { done, total });
        while next < legs.len() {
            let batch_end = legs.len().min(next + REQUESTS_PER_JOB_MAX);
            let rest =
                legs[next..batch_end].iter().map(|&leg| TraceLeg { subject, leg, moves_max });
            let mut traced = self.inspect(&Vec::from_iter(rest)).await?;
            while let Some(&leg) = legs[..batch_end].get(next) {
                match (leg, self.next_of(&mut traced).await?) {
                    (_, Some(part)) => path.append(part),
                    // A trail says nothing of a source and a sink that lie in one summary.
                    (Leg { from: None, to: None, .. }, None) => return Ok(None),
                    (Leg { span, .. }, None) => {
                        let problem = format!("summary and replay disagree on instructions {span}");
                        return Err(Error::Internal(problem));
                    }
                }
                self.memory.charge(Holder::Path, path.memory_bytes())?;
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
    fn find(
        recording: &Recording,
        request: ExplanationRequest,
        pacing: Pacing,
    ) -> Result<Subject, Error> {
        let byte = |side, Big(position)| -> Result<Byte, Error> {
            let event = recording.event_at(side, Position(position))?;
            let event = event.ok_or_else(|| Error::for_absent_byte(recording, side, position))?;
            Ok(Byte { event, offset: (position - event.position.0) as u32 })
        };
        let source = byte(Side::Inputs, request.input_position)?;
        let sink = byte(Side::Outputs, request.output_position)?;
        Ok(Subject { policy: request.policy, source, sink, pacing })
    }
}

impl Error {
    pub fn for_absent_byte(recording: &Recording, side: Side, position: u64) -> Error {
        let (facts, first) = (recording.facts(), recording.start().bytes(side));
        let bytes = if side == Side::Inputs { facts.input_bytes } else { facts.output_bytes };
        match position < first {
            true => Error::ExpiredByte { side, position, first },
            false => Error::NoSuchByte { side, position, bytes },
        }
    }
}

impl From<Error> for ApiError {
    fn from(error: Error) -> ApiError {
        let code = match &error {
            Error::Engine(Failure::Busy) => return ApiError::busy(error, 2),
            Error::NoSuchByte { .. } | Error::ExpiredByte { .. } => ErrorCode::InvalidQuery,
            Error::Recording(error) if error.is_transient() => ErrorCode::Unavailable,
            Error::Engine(
                Failure::Unavailable(_) | Failure::Interrupted(_) | Failure::NodeAway(_),
            )
            | Error::Unsettled => ErrorCode::Unavailable,
            Error::Engine(Failure::Recording(_)) | Error::Recording(_) => ErrorCode::BadRecording,
            Error::Engine(Failure::OverBudget(_)) => ErrorCode::OverBudget,
            Error::Engine(Failure::Crashed(_)) => ErrorCode::Crashed,
            Error::Engine(_) | Error::Internal(_) => ErrorCode::Internal,
        };
        ApiError::new(code, error)
    }
}
