//! The life of a query or a link: its states, and the one function that moves it between them.
//!
//! ```text
//!              ┌─► Failed (or cancelled)
//!   Running ───┼─► Linked
//!      │       └─► Done ◄─────────► Repairing
//!      ▼            ▲                   ▲
//!   Promised ───────┴──── if cancelled ─┘
//! ```
//!
//! Nothing here does I/O. A cluster keeps each state in etcd, and one machine keeps it in memory.
//! A quick query passes through `Running` before it is saved, so etcd first sees it as `Done`.

use contrail_api::{AnswerSummary, ApiError, ErrorCode, Progress, QueryState};

/// How many failed attempts a query that can only be done may have before a failure is believed.
const SECOND_TRIES_MAX: u32 = 2;

#[derive(Clone, Debug, PartialEq)]
pub(super) enum State {
    Running,
    /// Users still see it running. But a reader may have been told that this is the whole answer,
    /// which is not stored yet.
    Promised(AnswerSummary),
    Done(Answered),
    /// Users see it done. Its answer was lost or never stored, and is being computed again.
    Repairing(Answered),
    Linked(Ending),
    /// If the error says so, it was cancelled.
    Failed(ApiError, Ending),
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Answered {
    pub(super) summary: AnswerSummary,
    /// It was promised, has never been stored, and may yet be.
    pub(super) is_owed: bool,
    pub(super) ending: Ending,
}

/// When a job ended, and how far it had come.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Ending {
    pub(super) progress: Option<Progress>,
    pub(super) unix_milliseconds: u64,
}

#[derive(Clone, Debug)]
pub(super) enum Event {
    /// A node becomes its coordinator.
    TakeOver,
    /// A reader is to hear the answer's end before the answer is stored.
    Promise(AnswerSummary),
    /// Its coordinator has finished, or nobody can coordinate it.
    End(Outcome, Ending),
    Cancel(ApiError, Ending),
}

#[derive(Clone, Debug)]
pub(super) enum Outcome {
    /// The answer is stored, or is on demand.
    Answered(AnswerSummary),
    Linked,
    Failed(ApiError),
}

impl State {
    /// `None` if the event cannot happen in this state, or has come too late to count.
    pub(super) fn after(&self, event: Event) -> Option<State> {
        let owed = |summary: &AnswerSummary, ending| Answered {
            summary: summary.clone(),
            is_owed: true,
            ending,
        };
        Some(match (self, event) {
            (State::Running | State::Promised(_) | State::Repairing(_), Event::TakeOver) => {
                self.clone()
            }
            (State::Done(answered), Event::TakeOver) => State::Repairing(answered.clone()),

            (State::Running, Event::Promise(summary)) => State::Promised(summary),
            (State::Promised(_) | State::Repairing(_), Event::Promise(summary))
                if self.accepts(&summary) =>
            {
                self.clone()
            }

            (
                State::Running | State::Promised(_),
                Event::End(Outcome::Answered(summary), ending),
            ) if self.accepts(&summary) => {
                State::Done(Answered { summary, is_owed: false, ending })
            }
            (State::Running, Event::End(Outcome::Linked, ending)) => State::Linked(ending),
            (State::Running, Event::End(Outcome::Failed(error), ending)) => {
                State::Failed(error, ending)
            }
            // Whatever stops a query that was promised, it is done, and its answer is stored later.
            (State::Promised(summary), Event::End(outcome, ending)) => {
                let is_owed = !outcome.has_lost_recording();
                State::Done(Answered { is_owed, ..owed(summary, ending) })
            }
            (State::Repairing(first), Event::End(outcome, _)) => {
                let is_stored = matches!(&outcome, Outcome::Answered(again) if self.accepts(again));
                let is_owed = first.is_owed && !is_stored && !outcome.has_lost_recording();
                let mut answered = Answered { is_owed, ..first.clone() };
                if let (Outcome::Answered(again), true) = (outcome, is_stored) {
                    answered.summary.sha256 = again.sha256.or(answered.summary.sha256);
                }
                State::Done(answered)
            }

            (State::Running, Event::Cancel(error, ending)) => State::Failed(error, ending),
            // Users see a query as done only with its SHA-256. Until then this one just goes on.
            (State::Promised(summary), Event::Cancel(_, ending)) if summary.sha256.is_some() => {
                State::Repairing(owed(summary, ending))
            }
            _ => return None,
        })
    }

    /// False if users have been told of an answer that differs from `summary`.
    pub(super) fn accepts(&self, summary: &AnswerSummary) -> bool {
        self.told_answer().is_none_or(|told| is_same_answer(told, summary))
    }

    /// The answer that users may have been told of, which is the only one that it can have.
    pub(super) fn told_answer(&self) -> Option<&AnswerSummary> {
        match self {
            State::Promised(summary) => Some(summary),
            State::Done(answered) | State::Repairing(answered) => Some(&answered.summary),
            State::Running | State::Linked(_) | State::Failed(..) => None,
        }
    }

    pub(super) fn as_users_see_it(&self) -> QueryState {
        match self {
            State::Running | State::Promised(_) => QueryState::Running,
            State::Done(_) | State::Repairing(_) | State::Linked(_) => QueryState::Done,
            State::Failed(error, _) if error.code == ErrorCode::Cancelled => QueryState::Cancelled,
            State::Failed(..) => QueryState::Failed,
        }
    }

    /// `None` while users see it running.
    pub(super) fn ending(&self) -> Option<&Ending> {
        match self {
            State::Running | State::Promised(_) => None,
            State::Done(answered) | State::Repairing(answered) => Some(&answered.ending),
            State::Linked(ending) | State::Failed(_, ending) => Some(ending),
        }
    }

    /// How its results end. `None` while users see it running.
    pub(super) fn result(&self) -> Option<Result<AnswerSummary, ApiError>> {
        match self {
            State::Running | State::Promised(_) => None,
            State::Done(answered) | State::Repairing(answered) => {
                Some(Ok(answered.summary.clone()))
            }
            State::Linked(_) => Some(Ok(summary_of_no_rows())),
            State::Failed(error, _) => Some(Err(error.clone())),
        }
    }

    pub(super) fn has_ended(&self) -> bool {
        self.ending().is_some()
    }

    pub(super) fn needs_coordinator(&self) -> bool {
        matches!(self, State::Running | State::Promised(_) | State::Repairing(_))
    }

    pub(super) fn is_repairing(&self) -> bool {
        matches!(self, State::Repairing(_))
    }

    /// Its answer must be stored however long that takes, and keeps the recording until then.
    pub(super) fn is_owed(&self) -> bool {
        match self {
            State::Promised(_) => true,
            State::Done(answered) | State::Repairing(answered) => answered.is_owed,
            State::Running | State::Linked(_) | State::Failed(..) => false,
        }
    }

    pub(super) fn is_on_demand(&self) -> bool {
        self.told_answer().is_some_and(|summary| summary.on_demand)
    }

    /// It has ended, and nobody will ever read parts that it has in the store.
    pub(super) fn needs_no_parts(&self) -> bool {
        self.is_on_demand() || matches!(self, State::Failed(..))
    }

    /// Whether an attempt that has failed for good should leave the query to another all the same.
    /// `earlier_failures` are those with the same code.
    pub(super) fn deserves_retry(&self, failure: ErrorCode, earlier_failures: u32) -> bool {
        match failure {
            // A repair that finds no room is given up, and its readers' rows are computed on demand.
            ErrorCode::StoreFull => self.is_owed(),
            _ => self.told_answer().is_some() && earlier_failures < SECOND_TRIES_MAX,
        }
    }
}

impl Outcome {
    /// No later attempt can do better.
    fn has_lost_recording(&self) -> bool {
        self.error().is_some_and(|error| error.code == ErrorCode::UnknownRecording)
    }

    pub(super) fn error(&self) -> Option<&ApiError> {
        match self {
            Outcome::Failed(error) => Some(error),
            Outcome::Answered(_) | Outcome::Linked => None,
        }
    }
}

/// What the API gives as a link's `answer`.
pub(super) fn summary_of_no_rows() -> AnswerSummary {
    const SHA256_OF_NOTHING: &str =
        "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";
    let sha256 = Some(SHA256_OF_NOTHING.into());
    AnswerSummary { rows: 0.into(), bytes: 0.into(), sha256, on_demand: false }
}

/// A summary may be told before its SHA-256 is known.
fn is_same_answer(one: &AnswerSummary, other: &AnswerSummary) -> bool {
    (one.rows, one.bytes, one.on_demand) == (other.rows, other.bytes, other.on_demand)
        && one.sha256.as_ref().zip(other.sha256.as_ref()).is_none_or(|(one, other)| one == other)
}
