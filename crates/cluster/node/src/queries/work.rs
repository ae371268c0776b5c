//! One attempt's work on a query or a link, which is the same on a cluster and on one machine.

use contrail_answers::{Beginning, Writer};
use contrail_api::{AnswerSummary, ApiError, ErrorCode};
use contrail_engine::{Engine, Failure, QueryId, Run};
use contrail_query::Query;

use super::answer_room::AnswerRoom;
use super::attempt::{Attempt, Phase};
use super::failures::DEATHS_TO_QUARANTINE;
use super::record::{Job, Link, Question, Record};
use super::state::Outcome;
use super::writing::{Blocks, SizeLimit, WriteError, write_answer};
use crate::stored::unavailable;

/// The rest of such a text is hashed in no more time than a promise takes, so the promise waits for that.
const QUICKLY_HASHED_BYTES_MAX: u64 = 16 << 20;

pub(super) struct Work<'a> {
    /// On the account of the record's user.
    pub(super) engine: Engine,
    pub(super) id: QueryId,
    pub(super) record: &'a Record,
}

/// Where a query's answer goes, and how much of it may be stored.
pub(super) struct Destination<'a> {
    pub(super) writer: &'a mut Writer,
    pub(super) attempt: &'a Attempt,
    pub(super) size_max: SizeLimit,
    pub(super) room: Option<AnswerRoom<'a>>,
    /// Whether readers may be told that all rows have come before the answer's SHA-256 is known.
    pub(super) may_promise_early: bool,
}

/// What an attempt has made.
pub(super) enum Product {
    Stored {
        summary: AnswerSummary,
        index: Vec<u8>,
    },
    /// The answer is too large to store.
    OnDemand(AnswerSummary),
    /// Or the verdict that it would be too large.
    Graph,
}

/// Why an attempt has made nothing.
pub(super) enum Stop {
    Failed(ApiError),
    /// A later attempt may do better, as when the store or a large node is out of reach. If the
    /// cause lasts, this is the job's error.
    TransientFailure(ApiError),
    /// Other work is in the way, or etcd is silent. That will end, so this never fails the job.
    Postponed,
    /// The node is leaving, the job has another coordinator, or the answer must be written afresh.
    LetGo,
    /// The node lacks its peers, or it alone lacks the store.
    CutOff,
}

impl<'a> Work<'a> {
    pub(super) fn new(engine: &Engine, id: QueryId, record: &'a Record) -> Work<'a> {
        Work { engine: engine.for_user(&record.user), id, record }
    }

    /// Asks the scheduler, which may say that it is busy.
    pub(super) async fn admit(&self) -> Result<Run, Failure> {
        let Work { engine, id, record } = self;
        match record.job {
            Job::Query(ref question) => {
                let (recording, query) = (question.recording, question.query.clone());
                engine.admit(*id, recording, query, question.source()).await
            }
            Job::Link(Link { recording, policy }) if record.share.is_unasked => {
                engine.admit_unasked_link(*id, recording, policy).await
            }
            Job::Link(Link { recording, policy }) => {
                engine.admit_link(*id, recording, policy).await
            }
        }
    }

    /// For a job that was admitted before, and so is never refused.
    pub(super) async fn resume(&self) -> Result<Run, Failure> {
        let Work { engine, id, record } = self;
        match record.job_to_compute() {
            Job::Query(ref question) => self.resume_as(question, question.query.clone()).await,
            Job::Link(Link { recording, policy }) => {
                engine.resume_link(*id, recording, policy, record.share.is_unasked).await
            }
        }
    }

    /// Like [`Work::resume`], but it computes only the rows that the `beginning` lacks.
    pub(super) async fn resume_after(
        &self,
        question: &Question,
        beginning: &Beginning,
    ) -> Result<Run, Failure> {
        let sinks = question.sinks(&self.engine).await?;
        self.resume_as(question, sinks.rest_from(&self.engine, beginning.last_sink()).await?).await
    }

    async fn resume_as(&self, question: &Question, query: Query) -> Result<Run, Failure> {
        let Work { engine, id, record } = self;
        let attempt = (record.attempts, record.failures.lost().len() >= DEATHS_TO_QUARANTINE);
        engine.resume(*id, attempt, question.recording, query, question.source()).await
    }

    /// `release` gets the run as soon as the workers are no longer needed, however long the store takes.
    pub(super) async fn answer(
        &self,
        question: &Question,
        blocks: impl Into<Blocks>,
        release: impl FnOnce(Run),
        Destination { writer, attempt, size_max, room, may_promise_early }: Destination<'_>,
    ) -> Result<Product, Stop> {
        let state = &self.record.state;
        // An answer that users were told of is stored, whatever the limits have become since.
        let limits =
            if state.told_answer().is_some() { (SizeLimit::NONE, None) } else { (size_max, room) };
        let summary =
            write_answer(&self.engine, question, (blocks.into(), release), writer, limits).await?;
        if summary.on_demand {
            return Ok(Product::OnDemand(summary));
        }
        self.store(summary, writer, attempt, may_promise_early).await
    }

    /// For an answer that has been closed with this summary.
    pub(super) async fn store(
        &self,
        mut summary: AnswerSummary,
        writer: &mut Writer,
        attempt: &Attempt,
        may_promise_early: bool,
    ) -> Result<Product, Stop> {
        let state = &self.record.state;
        let check = |summary: &AnswerSummary| {
            let differs = ApiError::new(ErrorCode::Internal, "it differs from the first answer");
            state.accepts(summary).then_some(()).ok_or(Stop::Failed(differs))
        };
        if summary.bytes.0 <= QUICKLY_HASHED_BYTES_MAX || !may_promise_early {
            summary.sha256 = Some(writer.digest().await?);
        }
        check(&summary)?;
        attempt.enter(Phase::Complete(summary.clone()));
        let index = writer.store().await?;
        summary.sha256 = Some(writer.digest().await?);
        check(&summary)?;
        Ok(Product::Stored { summary, index })
    }

    pub(super) async fn link(&self, mut run: Run) -> Result<Product, Stop> {
        while run.next().await?.is_some() {}
        Ok(Product::Graph)
    }

    /// False also if the store does not say.
    pub(super) async fn has_graph(&self) -> bool {
        let state = self.engine.graph(self.record.recording(), self.record.policy()).await;
        matches!(state, Ok(Some(_)))
    }
}

impl Product {
    pub(super) fn outcome(&self) -> Outcome {
        match self {
            Product::Stored { summary, .. } | Product::OnDemand(summary) => {
                Outcome::Answered(summary.clone())
            }
            Product::Graph => Outcome::Linked,
        }
    }
}

impl Stop {
    /// For work that no later attempt follows.
    pub(super) fn into_error(self) -> ApiError {
        match self {
            Stop::Failed(error) | Stop::TransientFailure(error) => error,
            Stop::Postponed | Stop::LetGo | Stop::CutOff => unavailable("the work was interrupted"),
        }
    }
}

impl From<Failure> for Stop {
    fn from(failure: Failure) -> Stop {
        let transient = |code| Stop::TransientFailure(ApiError::new(code, &failure));
        match failure {
            Failure::Busy => Stop::Postponed,
            // Only a link fails for its graph, and its next attempt makes all of that anew.
            Failure::Unavailable(_) | Failure::Graph(_) => transient(ErrorCode::StoreFailed),
            Failure::Interrupted(_) => transient(ErrorCode::Crashed),
            Failure::NodeAway(_) => transient(ErrorCode::OverBudget),
            Failure::Superseded => Stop::LetGo,
            _ => Stop::Failed(explain(failure)),
        }
    }
}

impl From<WriteError> for Stop {
    fn from(error: WriteError) -> Stop {
        match error {
            WriteError::Engine(failure) => failure.into(),
            WriteError::Store(error) => error.into(),
        }
    }
}

impl From<contrail_answers::Error> for Stop {
    fn from(error: contrail_answers::Error) -> Stop {
        match error {
            contrail_answers::Error::StoreFull => {
                Stop::Failed(ApiError::new(ErrorCode::StoreFull, error))
            }
            contrail_answers::Error::NoMemory => Stop::Postponed,
            // The fault may be this node's alone, so another gets a turn.
            _ => Stop::TransientFailure(ApiError::new(ErrorCode::StoreFailed, error)),
        }
    }
}

pub(crate) fn explain(failure: Failure) -> ApiError {
    let code = match failure {
        Failure::Busy
        | Failure::Graph(_)
        | Failure::Interrupted(_)
        | Failure::NodeAway(_)
        | Failure::Redirected(_)
        | Failure::Superseded
        | Failure::Unavailable(_) => ErrorCode::Unavailable,
        Failure::Recording(_) => ErrorCode::BadRecording,
        Failure::OverBudget(_) => ErrorCode::OverBudget,
        Failure::Crashed(_) => ErrorCode::Crashed,
        Failure::StoreFull(_) => ErrorCode::StoreFull,
    };
    ApiError::new(code, failure)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failure_that_may_pass_keeps_its_cause() {
        let code_if_it_lasts = |failure: Failure| match failure.into() {
            Stop::TransientFailure(error) => Some(error.code),
            _ => None,
        };
        let causes = [Failure::Unavailable, Failure::Interrupted, Failure::NodeAway];
        assert_eq!(
            causes.map(|cause| code_if_it_lasts(cause(String::new()))),
            [ErrorCode::StoreFailed, ErrorCode::Crashed, ErrorCode::OverBudget].map(Some)
        );
        assert!(matches!(Failure::Busy.into(), Stop::Postponed));
    }
}
