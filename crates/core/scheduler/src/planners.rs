//! The planners of one node.
//!
//! Planning a series goes through tables of thousands of epochs, so [`SeriesPlanners`] is a state machine of its own,
//! for a thread of its own. No worker, client or read of a graph waits for it. The planner of a read has no such
//! table, and stays in the [`Peer`](crate::Peer).

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use crate::{
    Effect, Limits, MakePlan, Message, NodeId,
    context::{Context, Role},
    message::{Body, JobState, Request, Scope, Status},
    planner::Planner,
};

/// Give it the messages that [are for it](Message::is_for_series_planner), and then call [`SeriesPlanners::step`].
#[derive(Debug)]
pub struct SeriesPlanners {
    context: Context,
    planners: Planners,
}

/// What one step of the planners has decided.
#[derive(Debug)]
pub struct Step {
    /// Only messages, some of which are to this node's own peer, and events.
    pub effects: Vec<Effect>,
    /// What the step and the news before it have cost, in units of about one epoch planned.
    pub work: u64,
    /// The step has reached its bound, and the next is due at once.
    pub is_unfinished: bool,
}

#[derive(Debug)]
pub(crate) struct Planners {
    make_plan: MakePlan,
    all: BTreeMap<Scope, Planner>,
    /// Those that have news, or jobs to plan. Each lookup has a planner, so a step must not visit all.
    due: BTreeSet<Scope>,
}

impl SeriesPlanners {
    pub fn new(id: NodeId, limits: Limits, make_plan: MakePlan) -> SeriesPlanners {
        let context = Context::new(id, limits, Role::SeriesPlanners);
        SeriesPlanners { context, planners: Planners::new(make_plan) }
    }

    /// Each planner stops once it has done [`Limits::planning_work_per_step`], so that it keeps answering in time.
    pub fn step(&mut self) -> Step {
        self.planners.act(&mut self.context);
        Step {
            effects: std::mem::take(&mut self.context.effects),
            work: std::mem::take(&mut self.context.work),
            is_unfinished: !self.planners.due.is_empty(),
        }
    }

    pub fn tick(&mut self) {
        self.context.tick();
        self.planners.tick(&mut self.context);
    }

    pub fn receive(&mut self, from: NodeId, message: Message) {
        self.context.note_heard(from);
        self.planners.receive(from, message, &mut self.context);
    }

    /// See [`Peer::suspect`](crate::Peer::suspect).
    pub fn suspect(&mut self, node: NodeId) {
        if node != self.context.id {
            self.context.suspect(node);
            self.planners.avoid(node, &mut self.context);
        }
    }

    /// Stamps the entries of traces. No decision depends on it.
    pub fn set_trace_time(&mut self, time: Duration) {
        self.context.trace_time = time;
    }

    /// How many cores the jobs that are planned here could use.
    pub fn cores_wanted(&self) -> u64 {
        self.planners.cores_wanted(&self.context)
    }

    /// See [`Peer::check_invariants`](crate::Peer::check_invariants).
    pub fn check_invariants(&self) {
        self.planners.check_invariants();
    }
}

impl Planners {
    pub(crate) fn new(make_plan: MakePlan) -> Planners {
        Planners { make_plan, all: BTreeMap::new(), due: BTreeSet::new() }
    }

    pub(crate) fn act(&mut self, context: &mut Context) {
        self.due.retain(|scope| {
            if self.all.get_mut(scope).is_some_and(|planner| !planner.act(context)) {
                self.all.remove(scope);
            }
            self.all.get(scope).is_some_and(Planner::has_jobs_to_plan)
        });
    }

    pub(crate) fn tick(&mut self, context: &mut Context) {
        self.all.values_mut().for_each(|planner| planner.tick(context));
        self.due.extend(self.all.keys());
    }

    pub(crate) fn receive(&mut self, from: NodeId, message: Message, context: &mut Context) {
        let Message { sequence, body } = message;
        match body {
            Body::Request(request) => self.receive_request(from, sequence, request, context),
            Body::Release(scope, id) if let Some(planner) = self.all.get_mut(&scope) => {
                planner.release(from, sequence, id);
                self.due.insert(scope);
            }
            Body::Report(report) if let Some(planner) = self.all.get_mut(&report.scope) => {
                self.due.insert(report.scope);
                planner.receive(from, sequence, report, context);
            }
            _ => {}
        }
    }

    pub(crate) fn avoid(&mut self, node: NodeId, context: &mut Context) {
        self.all.values_mut().for_each(|planner| planner.avoid(node, context));
        self.due.extend(self.all.keys());
    }

    pub(crate) fn cores_wanted(&self, context: &Context) -> u64 {
        self.all.values().map(|planner| planner.cores_wanted(context)).sum()
    }

    pub(crate) fn check_invariants(&self) {
        self.all.values().for_each(Planner::check_invariants);
    }

    fn receive_request(
        &mut self,
        from: NodeId,
        sequence: u64,
        request: Request,
        context: &mut Context,
    ) {
        let (scope, id) = (request.scope, request.id);
        self.due.insert(scope);
        if let Some(job) = request.job.as_ref().filter(|job| Scope::of(id, job) == scope) {
            let planner =
                self.all.entry(scope).or_insert_with(|| Planner::new(scope, job, context));
            planner.add_job(id, job, self.make_plan, context);
        }
        if !self.all.get_mut(&scope).is_some_and(|one| one.heed(from, sequence, request, context)) {
            let (parts, progress, epochs, trace, casualties) = Default::default();
            let (heeded, state) = (sequence, JobState::Unknown);
            let status = Status { id, heeded, state, parts, progress, epochs, trace, casualties };
            context.send(from, Body::Status(status));
        }
    }
}
