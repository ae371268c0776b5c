//! A plan that the scheduler has never heard of, written against its public interface alone.
//!
//! The plan runs numbered steps one after another, and saves the number of the next. The tests play the executor.

use std::sync::Arc;

use bytes::Bytes;
use contrail_machine::Span;
use contrail_query::Policy;
use contrail_scheduler::{
    Account, Admission, Answer, AnswerParts, Class, Demand, Effect, EpochView, Failure, Footprint,
    Grant, JobId, JobSpec, Layout, Limits, Lost, NodeId, Output, Peer, Placement, PlacementHints,
    Plan, PlanContext, PlanReport, Profile, QueryId, Queue, RetryKey, Savepoint, Series, Stored,
    TaskError, TaskId, TaskKind, TaskResult, TaskSpec, UserId,
};

const STEPS: u8 = 3;
const KIND: TaskKind = TaskKind(1);

#[derive(Debug, Default)]
struct Steps {
    next: u8,
    running: Option<TaskId>,
}

impl Plan for Steps {
    fn start_ready_tasks(&mut self, context: &mut PlanContext) {
        if self.running.is_none()
            && self.next < STEPS
            && let Some(worker) = context.choose_worker(PlacementHints::urgent(KIND, None))
        {
            let profile = Profile {
                kind: KIND,
                account: Account::Passes,
                footprint: Footprint::Small,
                ..Profile::default()
            };
            let task = TaskSpec { payload: vec![self.next].into(), profile, ..TaskSpec::default() };
            let retry_key = Some(RetryKey { cut: 0, index: self.next.into() });
            self.running =
                Some(context.start(task, Placement { retry_key, ..Placement::on(worker) }));
        }
    }

    fn task_emitted(&mut self, _: TaskId, _: Output, _: &mut PlanContext) {}

    fn task_done(&mut self, _: TaskId, _: TaskResult, _: &mut PlanContext) -> Result<(), Failure> {
        (self.next, self.running) = (self.next + 1, None);
        Ok(())
    }

    fn task_lost(&mut self, _: TaskId, _: &mut PlanContext) {
        self.running = None;
    }

    fn output_lost(&mut self, _: Lost, _: &mut PlanContext) {}

    fn answer(&self) -> AnswerParts {
        AnswerParts { parts: Vec::new(), bytes: (self.next == STEPS).then_some(0) }
    }

    fn deliver(&mut self, _: &mut PlanContext) {}

    fn tasks(&self) -> Vec<TaskId> {
        Vec::from_iter(self.running)
    }

    fn files(&self) -> Vec<Stored> {
        Vec::new()
    }

    fn demand(&self) -> Demand {
        Demand { cores: Some(1), ..Demand::default() }
    }

    fn report(&self, _: &mut Vec<EpochView>, _: &PlanContext) -> PlanReport {
        PlanReport::default()
    }

    fn savepoint(&mut self, _: bool, _: &mut PlanContext) -> Option<Savepoint> {
        Some(Savepoint { payload: vec![self.next].into(), files: Vec::new() })
    }

    fn resume(&mut self, savepoint: &Savepoint, context: &mut PlanContext) -> bool {
        if savepoint.payload[0] > self.next {
            self.withdraw_all(context);
            self.next = savepoint.payload[0];
        }
        false
    }
}

#[test]
fn a_plan_runs_to_its_end_and_a_failed_task_is_started_again() {
    let mut peer = new_peer();
    let job = submit(&mut peer, 0);
    let outcomes = [Ok(()), Err(crash()), Ok(()), Ok(())];
    assert_eq!(outcomes.map(|outcome| end_next_task(&mut peer, outcome)), [0, 1, 1, 2]);
    assert!(started(&mut peer).is_empty());
    assert_eq!(peer.answer(job), Ok(Answer::Complete));
}

#[test]
fn the_scheduler_fails_a_job_whose_task_keeps_crashing() {
    let mut peer = new_peer();
    let job = submit(&mut peer, 0);
    assert_eq!([(); 3].map(|()| end_next_task(&mut peer, Err(crash()))), [0; 3]);
    assert!(started(&mut peer).is_empty());
    assert!(matches!(peer.answer(job), Err(Failure::Crashed(_))));
}

#[test]
fn a_later_plan_goes_on_from_the_savepoint_of_the_same_job_only() {
    for (fingerprint, expected_step) in [(0, 2), (1, 0)] {
        let mut peer = new_peer();
        let first = submit(&mut peer, 0);
        assert_eq!([(); 2].map(|()| end_next_task(&mut peer, Ok(()))), [0, 1]);
        let unfinished = started(&mut peer).remove(0);
        peer.tick();
        started(&mut peer);
        peer.release(first);
        started(&mut peer);
        peer.task_ended(unfinished.id, Err(TaskError::Preempted), None);
        submit(&mut peer, fingerprint);
        assert_eq!(end_next_task(&mut peer, Ok(())), expected_step);
    }
}

fn new_peer() -> Peer {
    Peer::new(NodeId(1), Limits::new(1, 1, 0), |_| Some(Box::new(Steps::default())))
}

fn submit(peer: &mut Peer, fingerprint: u8) -> JobId {
    let job = JobSpec {
        series: Series::of_outputs([0; 32], Policy::Data),
        layout: Layout::default(),
        span: Span::new(0, 0),
        payload: Bytes::new(),
        fingerprint: [fingerprint; 32],
        attempt: 0,
        user: UserId(0),
        queue: Queue::Inspections,
        best_class: Class::Lookup,
        independent_tasks: Some(STEPS.into()),
        is_suspect: false,
        is_unasked: false,
        is_joint: false,
        is_resident: false,
        is_senior: false,
        is_placeholder: false,
        takes_turns: false,
    };
    peer.submit(QueryId(0), Arc::new(job), Admission::Granted, 0)
}

/// Returns the number of the step that the task was for.
fn end_next_task(peer: &mut Peer, outcome: Result<(), TaskError>) -> u8 {
    let grant = started(peer).pop().expect("a task starts");
    peer.task_ended(grant.id, outcome, None);
    grant.task.payload[0]
}

fn started(peer: &mut Peer) -> Vec<Grant> {
    let grant = |effect| if let Effect::Start(grant) = effect { Some(grant) } else { None };
    let grants = peer.take_effects().into_iter().filter_map(grant).collect();
    peer.check_invariants();
    grants
}

fn crash() -> TaskError {
    Failure::Crashed("on purpose".into()).into()
}
