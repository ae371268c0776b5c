//! Moves a query with a dense flow to summaries that have [hubs](contrail_summary::Hub), and back if those miss.
//!
//! Summaries with hubs serve only some queries, so they are a series of their own, and a job belongs to one series. So a
//! plan *redirects* its query: it fails its job, and the client submits the one that [`Job::successor`] gives.
//!
//! 1. A query that has summaries to make, or blocks, runs one task, the *trial*. That follows its flow from the seeds
//!    until a hub holds, which is the flow's *lead*. If one does, and makes a summary much smaller, the query moves.
//! 2. There it makes an ordinary pass. A visit whose hub misses logs that epoch again, as it must where the seeds are.
//! 3. If that happens often, the query moves back for good.

mod keeper;
mod tasks;

use std::sync::Arc;

use contrail_machine::{InstructionCount, Span};
use contrail_query::{Grain, Observed, Policy};
use contrail_scheduler::{
    Blob, Class, Direction, Failure, JobInfo, Output, Placement, PlacementHints, PlanContext,
    TaskError, TaskId, TaskResult,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

pub(crate) use self::tasks::execute_stage;
pub use self::{
    keeper::{Guest, HubKeeper},
    tasks::execute_with_guest,
};
use crate::{
    Choice, Extent, Job, Method, Scouting, Stage, Work, encode,
    tuning::{
        COSTLY_SCOUTS_DIVISOR, LEAD_SAMPLES_MAX, LONG_LEAD_DIVISOR, LONG_LEAD_SAMPLES_MAX,
        MISSED_DIVISOR, MISSES_TOLERATED, NARROW_IDENTITIES_MAX, SAMPLE_INSTRUCTIONS,
        SAMPLES_PER_RUN_MIN,
    },
    work::TRYING_HUBS,
};

/// What a job does about hubs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hubs {
    Off,
    /// It may try them, in these directions.
    Untried {
        forward: bool,
        backward: bool,
    },
    /// Its series has them. A pass may use them from this cut on.
    Used {
        lead_end: InstructionCount,
    },
    /// It has moved back.
    Missed,
}

/// What a trial finds, and what a redirection says. `None` in its place stands for ordinary summaries.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Lead {
    direction: Direction,
    end: InstructionCount,
}

/// A visit's last output.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Misses {
    /// These three leave out the epochs that have seeds.
    count: u32,
    missed_instructions: u64,
    crossed_instructions: u64,
    /// The flow has lost its hub. The visit has stopped, and its other outputs mean nothing.
    has_given_up: bool,
}

/// The part of a query's plan that runs its trial, or counts its misses.
#[derive(Debug)]
pub(crate) struct HubWatch {
    job: Arc<Job>,
    trial: Trial,
    /// The query logs nothing during its trial. That is so under `index`, where most flows have a hub, and logging costs the most.
    must_wait: bool,
    misses: Misses,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Trial {
    /// The query has had no need of one so far.
    Needless,
    Due,
    Running(TaskId),
    Over,
}

impl Hubs {
    /// What a query that has moved has chosen by that.
    pub(crate) fn choice(self) -> Option<Choice> {
        match self {
            Hubs::Off | Hubs::Untried { .. } => None,
            Hubs::Used { .. } => Some(Choice::SummariesWithHubs),
            Hubs::Missed => Some(Choice::SummariesForMissedHubs),
        }
    }
}

impl Job {
    /// Lets a query try hubs. A backward query with few sources may then go forward, where hubs also spare the logging.
    pub fn allow_hubs(&mut self, [sources, sinks]: [Extent; 2]) {
        let is_compact = |end: Extent| end.span.len() <= LEAD_SAMPLES_MAX * self.sample_len();
        let source_ids =
            if self.query.grain == Grain::Byte { sources.bytes } else { sources.events };
        let forward = is_compact(sources) && source_ids <= NARROW_IDENTITIES_MAX;
        let backward = is_compact(sinks) && self.method == Method::Backward;
        // The ends of a wide query take two passes, and each must keep its direction.
        let is_one_pass =
            matches!(self.method, Method::Forward | Method::Backward) && !self.query.ends;
        if is_one_pass && (forward || backward) && self.query.observed == Observed::Outputs {
            self.hubs = Hubs::Untried { forward, backward };
        }
    }

    /// The job that takes over once this one, or the one that it has `moved` to, has failed. A query moves there and back at most once.
    pub fn successor(&self, moved: Option<&Job>, failure: &Failure) -> Option<Job> {
        let Hubs::Untried { forward, backward } = self.hubs else { return None };
        let mut next = Job { scouting: Scouting::TooWide, hubs: Hubs::Missed, ..self.clone() };
        match (moved.map(|job| job.hubs), failure) {
            (None, Failure::Redirected(lead)) => {
                let Lead { direction, end } = postcard::from_bytes(lead).ok()?;
                (next.series.hubs, next.hubs) = (Some(direction), Hubs::Used { lead_end: end });
                next.method = match direction {
                    Direction::Forward => forward.then_some(Method::Forward)?,
                    Direction::Backward => backward.then_some(Method::Backward)?,
                };
                // Epochs are cut at these, and so leave room for a sample after each true one.
                let (lead_in, end) = (next.lead_in(), next.layout.instructions);
                next.layout.checkpoints.iter_mut().skip(1).for_each(|at| at.0 += lead_in);
                next.layout.checkpoints.retain(|&at| at <= end);
                Some(next)
            }
            (Some(Hubs::Used { .. }), Failure::Redirected(_) | Failure::OverBudget(_)) => {
                Some(next)
            }
            _ => None,
        }
    }

    /// If so, the work is for [`execute_with_guest`].
    pub fn may_run_guest_for_hubs(&self, work: &Work) -> bool {
        match work {
            Work::Epochs { stage: Stage::Carry(_), .. } => self.series.hubs.is_some(),
            _ => matches!(work, Work::TryHubs),
        }
    }

    /// How long before its span a replay begins to log.
    fn lead_in(&self) -> u64 {
        if self.series.hubs == Some(Direction::Forward) { self.sample_len() } else { 0 }
    }

    /// For how long a trial follows the flow. One that the query waits for must be short.
    fn lead_max(&self) -> u64 {
        let [least, most] =
            [LEAD_SAMPLES_MAX, LONG_LEAD_SAMPLES_MAX].map(|it| it * self.sample_len());
        match self.query.policy {
            Policy::Index => least,
            _ => (self.span().len() / LONG_LEAD_DIVISOR).clamp(least, most),
        }
    }

    fn sample_len(&self) -> u64 {
        let run = Span { start: self.layout.start, end: self.layout.instructions };
        (run.len() / SAMPLES_PER_RUN_MIN).clamp(1, SAMPLE_INSTRUCTIONS)
    }
}

impl HubWatch {
    pub(crate) fn new(job: Arc<Job>) -> HubWatch {
        let is_untried = matches!(job.hubs, Hubs::Untried { .. });
        let trial = if is_untried { Trial::Needless } else { Trial::Over };
        HubWatch { job, trial, must_wait: false, misses: Misses::default() }
    }

    /// Calls for the trial once the query has most of its span to log, and is the first to want that. Under `index`, costly scouts are also a reason: others
    /// may be making the summaries with hubs, which this planner cannot see.
    pub(crate) fn revise(&mut self, choice: Choice, context: &PlanContext) {
        let (span, is_index) = (self.job.span(), self.job.query.policy == Policy::Index);
        let is_cold = || 2 * context.tiling().unsealed_in(span) > span.len();
        // Such a query has found no hub, or will leave the series if it finds one.
        let leads = |other: JobInfo| {
            other.id != context.job_id()
                && other.class == Class::Interactive
                && other.awaits_summaries()
        };
        let is_first = || is_index || !context.jobs().any(leads);
        let scouts_seconds = context.forecast_cpu().as_secs_f64();
        let has_costly_scouts = is_index
            && scouts_seconds > context.layout().usual_seconds(span.len()) / COSTLY_SCOUTS_DIVISOR;
        if self.trial == Trial::Needless
            && (choice.uses_blocks()
                || (choice.uses_summaries() || has_costly_scouts) && is_cold() && is_first())
        {
            self.trial = Trial::Due;
        }
        self.must_wait = is_index && choice != Choice::Scouts;
    }

    /// Starts the trial if it is due, and returns whether the query's other work should wait for it.
    pub(crate) fn holds_back(&mut self, context: &mut PlanContext) -> bool {
        if self.trial == Trial::Due
            && let Some(worker) = context.choose_worker(PlacementHints::urgent(TRYING_HUBS, None))
        {
            let task = context.start(Work::TryHubs.into_spec(&self.job), Placement::on(worker));
            self.trial = Trial::Running(task);
        }
        self.is_holding_back()
    }

    pub(crate) fn is_holding_back(&self) -> bool {
        self.is_trying() && self.must_wait
    }

    /// Whether the query uses hubs, or is about to find out that it can.
    pub(crate) fn may_serve(&self) -> bool {
        self.is_trying() || self.job.series.hubs.is_some()
    }

    pub(crate) fn task(&self) -> Option<TaskId> {
        if let Trial::Running(task) = self.trial { Some(task) } else { None }
    }

    /// Fails the job if the query is to move.
    pub(crate) fn end_trial(&mut self, mut result: TaskResult) -> Result<(), Failure> {
        self.trial = Trial::Over;
        let lead = take_note::<Option<Lead>>(&mut result)?;
        lead.map_or(Ok(()), |lead| Err(Failure::Redirected(encode(&lead).into())))
    }

    /// Takes the note out of a visit's result. Fails the job if the query is to move back.
    pub(crate) fn take_misses(&mut self, result: &mut TaskResult) -> Result<(), Failure> {
        let is_visit = result.outputs.iter().any(|it| matches!(it, Output::Carried { .. }));
        if is_visit && self.job.series.hubs.is_some() {
            self.misses.add(take_note(result)?);
        }
        if self.misses.are_too_many() {
            Err(Failure::Redirected(Default::default()))
        } else {
            Ok(())
        }
    }

    /// Returns whether the task was the trial.
    pub(crate) fn task_lost(&mut self, task: TaskId) -> bool {
        let is_trial = self.task() == Some(task);
        if is_trial {
            self.trial = Trial::Due;
        }
        is_trial
    }

    /// The same. A query does without hubs, unless its trial has only had to make way.
    pub(crate) fn task_failed(&mut self, task: TaskId, error: &TaskError) -> bool {
        let is_trial = self.task_lost(task);
        if is_trial && *error != TaskError::Preempted {
            self.trial = Trial::Over;
        }
        is_trial
    }

    fn is_trying(&self) -> bool {
        matches!(self.trial, Trial::Due | Trial::Running(_))
    }
}

impl Misses {
    fn add(&mut self, more: Misses) {
        self.count = self.count.saturating_add(more.count);
        self.missed_instructions =
            self.missed_instructions.saturating_add(more.missed_instructions);
        self.crossed_instructions =
            self.crossed_instructions.saturating_add(more.crossed_instructions);
        self.has_given_up |= more.has_given_up;
    }

    fn are_too_many(&self) -> bool {
        self.has_given_up
            || self.count > MISSES_TOLERATED
                && self.missed_instructions > self.crossed_instructions / MISSED_DIVISOR
    }
}

fn take_note<T: DeserializeOwned>(result: &mut TaskResult) -> Result<T, Failure> {
    let note = match result.outputs.pop() {
        Some(Output::Result(Blob::Inline(note))) => postcard::from_bytes(&note).ok(),
        _ => None,
    };
    note.ok_or_else(|| Failure::Crashed("a task's note about hubs is malformed".into()))
}

#[cfg(test)]
mod tests {
    use contrail_query::Query;
    use contrail_scheduler::{Layout, Series};

    use super::*;

    const RUN: u64 = 1 << 40;

    /// So many sources at the start of a long run, against so many sinks at its end.
    fn job(query: Query, [sources, sinks]: [u64; 2]) -> Job {
        let extent = |start, count| Extent {
            span: Span::new(start, start + 99),
            events: count,
            bytes: count,
        };
        let (ends, series) = (
            [extent(0, sources), extent(RUN - 99, sinks)],
            Series::of_outputs([0; 32], query.policy),
        );
        let layout = Layout { instructions: InstructionCount(RUN), ..Layout::default() };
        let mut job = Job::query(series, layout, query, ends).unwrap();
        job.allow_hubs(ends);
        job
    }

    #[test]
    fn a_backward_query_may_go_forward_unless_it_finds_the_ends_of_a_wide_one() {
        assert_eq!(
            job(Query::default(), [256, 1]).hubs,
            Hubs::Untried { forward: true, backward: true }
        );
        assert_eq!(job(Query { ends: true, ..Query::default() }, [1 << 20; 2]).hubs, Hubs::Off);
    }

    #[test]
    fn a_query_moves_to_hubs_and_back_at_most_once() {
        let lead = Lead { direction: Direction::Forward, end: InstructionCount(999) };
        let (first, redirected) =
            (job(Query::default(), [256, 1]), Failure::Redirected(encode(&lead).into()));
        let with_hubs = first.successor(None, &redirected).unwrap();
        assert_eq!(
            (&with_hubs.method, with_hubs.series.hubs),
            (&Method::Forward, Some(Direction::Forward))
        );
        let back = first.successor(Some(&with_hubs), &redirected).unwrap();
        assert_eq!((&back.method, back.series), (&first.method, first.series));
        assert_eq!(first.successor(Some(&back), &redirected), None);
    }
}
