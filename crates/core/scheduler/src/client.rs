//! A job as its submitter sees it: choosing a planner, and learning where the answer is.
//!
//! An answer's text is a pure function of its query, so a part is named by its place in that text.
//! That is why a client can change planner at any moment and go on from the byte that it had reached.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    Blob, Class, Effect, EpochView, Event, Failure, JobId, JobSpec, Member, NodeId, Preference,
    Progress, TaskError, TraceEntry,
    context::Context,
    message::{Body, Casualty, JobState, Request, Scope, Status},
    tuning::{
        PLANNERS_TRIED_MAX, STANDBY_WORKERS, SUSPECT_AFTER, SUSPICION_LASTS, TRACE_ENTRIES_MAX,
    },
    units::Tick,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Admission {
    /// It may be refused as busy.
    Ask,
    /// It was accepted earlier, perhaps through another node.
    Granted,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Answer {
    Pending,
    /// Consecutive. The first holds the next byte to take, though it may begin earlier.
    Parts(Vec<Part>),
    Complete,
}

/// A piece of an answer's canonical text.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Part {
    pub offset: u64,
    pub length: u64,
    /// See [`Output::Text`](crate::Output::Text).
    pub text: Blob,
}

#[derive(Debug)]
pub(crate) struct Client {
    id: JobId,
    job: Arc<JobSpec>,
    admission: Admission,
    /// The workers that it prefers, and when that list last changed.
    members: (Vec<Member>, Tick),
    connection: Connection,
    /// The planners that fell silent, or whose parts could not be reached.
    abandoned: Vec<NodeId>,
    /// As the last planner to know the job has told them. They are kept for the next.
    casualties: Vec<Casualty>,
    bytes_taken: u64,
    /// The length of the answer, or why there is none.
    end: Option<Result<u64, Failure>>,
    pub(crate) progress: Progress,
    /// As it was when the last planner was abandoned.
    earlier: Progress,
    pub(crate) trace: Vec<TraceEntry>,
    epochs_wanted_until: Tick,
    must_send: bool,
}

/// The dealings with the present planner.
#[derive(Debug)]
struct Connection {
    planner: NodeId,
    heard_at: Tick,
    last_status: u64,
    /// A status that has not heeded the request with this sequence number is out of date.
    oldest_request: u64,
    knows_job: bool,
    parts: Vec<Part>,
    fetch_error: Option<TaskError>,
    unreachable_parts: usize,
    trace_taken: usize,
    epochs: Option<Vec<EpochView>>,
}

impl Part {
    pub fn end(&self) -> u64 {
        self.offset.saturating_add(self.length)
    }
}

impl Client {
    pub(crate) fn new(
        id: JobId,
        job: Arc<JobSpec>,
        admission: Admission,
        bytes_taken: u64,
        context: &mut Context,
    ) -> Client {
        let members = choose_members(&job, &context.members, context);
        Client {
            connection: Connection::new(id, &job, &members, &[], context),
            members: (members, context.now),
            id,
            job,
            admission,
            abandoned: Vec::new(),
            casualties: Vec::new(),
            bytes_taken,
            end: None,
            progress: Progress::default(),
            earlier: Progress::default(),
            trace: Vec::new(),
            epochs_wanted_until: Tick::default(),
            must_send: true,
        }
    }

    pub(crate) fn tick(&mut self, context: &mut Context) {
        self.must_send = true;
        let planner = self.connection.planner;
        let is_silent = context.is_silent_since(self.connection.heard_at);
        if is_silent && planner != context.id && !self.has_ended() {
            context.suspect(planner);
            self.avoid(planner, context);
        }
    }

    pub(crate) fn update_members(&mut self, context: &Context) {
        let members = choose_members(&self.job, &context.members, context);
        if members != self.members.0 {
            (self.members, self.must_send) = ((members, context.now), true);
        }
    }

    pub(crate) fn job(&self) -> &JobSpec {
        &self.job
    }

    /// Changes planner, if `node` is the present one.
    pub(crate) fn avoid(&mut self, node: NodeId, context: &mut Context) {
        if node == self.connection.planner && node != context.id && !self.has_ended() {
            context.send(node, Body::Release(self.scope(), self.id));
            self.abandoned.push(node);
            self.earlier = self.progress;
            self.connection =
                Connection::new(self.id, &self.job, &self.members.0, &self.abandoned, context);
            self.must_send = true;
        }
    }

    pub(crate) fn act(&mut self, context: &mut Context) {
        if !std::mem::take(&mut self.must_send) || self.has_ended() {
            return;
        }
        let are_members_new = context.now.since(self.members.1) < SUSPECT_AFTER;
        let request = Request {
            scope: self.scope(),
            id: self.id,
            job: (!self.connection.knows_job).then(|| self.job.clone()),
            members: (are_members_new || !self.connection.knows_job)
                .then(|| self.members.0.clone()),
            absent: context.absent,
            admission: self.admission,
            bytes_taken: self.bytes_taken,
            abandoned: self.abandoned.clone(),
            casualties: if self.connection.knows_job {
                Vec::new()
            } else {
                self.casualties.clone()
            },
            trace_taken: self.connection.trace_taken,
            fetch_error: self.connection.fetch_error.clone(),
            wants_epochs: context.now < self.epochs_wanted_until,
        };
        context.send(self.connection.planner, Body::Request(request));
    }

    pub(crate) fn receive(
        &mut self,
        from: NodeId,
        sequence: u64,
        status: Status,
        context: &mut Context,
    ) {
        let connection = &mut self.connection;
        if from != connection.planner || sequence <= connection.last_status {
            return;
        }
        (connection.heard_at, connection.last_status) = (context.now, sequence);
        if status.heeded < connection.oldest_request || self.has_ended() {
            return;
        }
        let before = (self.admission, self.answer());
        let connection = &mut self.connection;
        connection.fetch_error = None;
        connection.parts = status.parts;
        connection.epochs = status.epochs;
        self.take_trace(status.trace);
        let knew_job = std::mem::replace(&mut self.connection.knows_job, true);
        match status.state {
            JobState::Unknown => {
                (self.connection.knows_job, self.connection.trace_taken) = (false, 0);
                self.must_send |= knew_job;
                return;
            }
            JobState::Asking => {}
            JobState::Running => self.admission = Admission::Granted,
            JobState::Complete { bytes } => {
                (self.admission, self.end) = (Admission::Granted, Some(Ok(bytes)));
            }
            JobState::Failed(failure) => self.end = Some(Err(failure)),
        }
        self.casualties = status.casualties;
        let Progress { cpu, epochs_moved, .. } = status.progress;
        self.progress = Progress {
            cpu: cpu.saturating_add(self.earlier.cpu),
            epochs_moved: epochs_moved.saturating_add(self.earlier.epochs_moved),
            ..status.progress
        };
        if before != (self.admission, self.answer()) || self.connection.epochs.is_some() {
            context.effects.push(Effect::Wake(self.id));
        }
    }

    pub(crate) fn release(self, context: &mut Context) {
        context.send(self.connection.planner, Body::Release(self.scope(), self.id));
    }

    pub(crate) fn admission(&self) -> Result<Option<Class>, Failure> {
        match &self.end {
            Some(Err(failure)) => Err(failure.clone()),
            _ => Ok(self.progress.class.filter(|_| self.admission == Admission::Granted)),
        }
    }

    pub(crate) fn answer(&self) -> Result<Answer, Failure> {
        if let Some(end) = self.end.clone()
            && end? <= self.bytes_taken
        {
            return Ok(Answer::Complete);
        }
        let parts = &self.connection.parts;
        let parts = &parts[parts.partition_point(|part| part.end() <= self.bytes_taken)..];
        Ok(match parts.first() {
            Some(first) if first.offset <= self.bytes_taken => Answer::Parts(parts.to_vec()),
            _ => Answer::Pending,
        })
    }

    pub(crate) fn take(&mut self, bytes_taken: u64) {
        assert!(bytes_taken >= self.bytes_taken, "text cannot be given back");
        (self.bytes_taken, self.must_send) = (bytes_taken, true);
    }

    pub(crate) fn fetch_failed(&mut self, error: TaskError, context: &mut Context) {
        let connection = &mut self.connection;
        connection.unreachable_parts += usize::from(matches!(error, TaskError::Unreachable(_)));
        connection.parts.clear();
        connection.fetch_error = Some(error);
        connection.oldest_request = context.next_serial();
        self.must_send = true;
        if connection.unreachable_parts >= PLANNERS_TRIED_MAX {
            // Only a planner on this node is sure to find workers that this node can reach.
            let planner = connection.planner;
            self.abandoned.resize(PLANNERS_TRIED_MAX, planner);
            self.avoid(planner, context);
        }
    }

    pub(crate) fn epochs(&mut self, now: Tick) -> Option<Vec<EpochView>> {
        self.must_send |= self.epochs_wanted_until <= now;
        self.epochs_wanted_until = now.after(SUSPICION_LASTS);
        self.connection.epochs.clone()
    }

    fn take_trace(&mut self, (first, entries): (usize, Vec<TraceEntry>)) {
        let Some(known) = self.connection.trace_taken.checked_sub(first) else { return };
        self.connection.trace_taken += entries.len().saturating_sub(known);
        let room = TRACE_ENTRIES_MAX.saturating_sub(self.trace.len());
        self.trace.extend(entries.into_iter().skip(known).take(room));
    }

    fn has_ended(&self) -> bool {
        match self.end {
            Some(Ok(bytes)) => bytes <= self.bytes_taken,
            Some(Err(_)) => true,
            None => false,
        }
    }

    fn scope(&self) -> Scope {
        Scope::of(self.id, &self.job)
    }
}

impl Connection {
    /// All clients choose the series' most preferred member, so that their jobs share its replays.
    fn new(
        id: JobId,
        job: &JobSpec,
        members: &[Member],
        abandoned: &[NodeId],
        context: &mut Context,
    ) -> Connection {
        let is_shared = matches!(Scope::of(id, job), Scope::Series(_));
        let is_usable = |node: &NodeId| !context.is_suspect(*node) && !abandoned.contains(node);
        let first = members.iter().map(|member| member.id).find(is_usable);
        let planner = match first {
            Some(first) if is_shared && abandoned.len() < PLANNERS_TRIED_MAX => first,
            _ => context.id,
        };
        context.log(id, Event::PlannerChosen { node: planner });
        Connection {
            planner,
            heard_at: context.now,
            last_status: 0,
            oldest_request: context.next_serial(),
            knows_job: false,
            parts: Vec::new(),
            fetch_error: None,
            unreachable_parts: 0,
            trace_taken: 0,
            epochs: None,
        }
    }
}

/// A job of one task runs on this node, and knows a few others in case this one is sick.
fn choose_members(job: &JobSpec, known: &[Member], context: &Context) -> Vec<Member> {
    if job.is_resident {
        return Vec::new();
    }
    let cores = context.limits.cores_per_query;
    let of_series = Preference::new(job.series, cores);
    // Coordinators that choose the same workers put them in the same order, and so find the same pages cached.
    let mut members = match job.is_wide_read() {
        true => of_series.rank(&Preference::of_wide_reads(context.id, cores).choose(known)),
        false => of_series.choose(known),
    };
    if job.is_one_task() {
        members.truncate(STANDBY_WORKERS);
    }
    members
}
