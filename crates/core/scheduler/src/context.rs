//! What the roles of one state machine share.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use crate::{
    Effect, Event, JobId, Limits, Member, Message, NodeId, NodeSize, StoreAccess, TaskId,
    message::Body,
    planner::SeriesCosts,
    tuning::{
        STARVATION_LINGERS, STARVED_SUSPECT_AFTER, SUSPECT_AFTER, SUSPICION_LASTS, WORK_PER_MESSAGE,
    },
    units::Tick,
};

#[derive(Debug)]
pub(crate) struct Context {
    pub(crate) id: NodeId,
    role: Role,
    pub(crate) limits: Limits,
    pub(crate) now: Tick,
    pub(crate) trace_time: Duration,
    /// Those that this node's jobs prefer, and always this node.
    pub(crate) members: Vec<Member>,
    /// See [`Peer::set_members`](crate::Peer::set_members).
    pub(crate) absent: NodeSize,
    /// The peers that were found silent, and when.
    suspects: BTreeMap<NodeId, Tick>,
    starved_until: Tick,
    pub(crate) series_costs: SeriesCosts,
    pub(crate) effects: Vec<Effect>,
    /// See [`Step::work`](crate::Step::work).
    pub(crate) work: u64,
    /// From one role of a peer to another.
    pub(crate) to_self: VecDeque<Message>,
    serial: u64,
}

/// Which of a node's two state machines this is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    Peer,
    SeriesPlanners,
}

impl Context {
    pub(crate) fn new(id: NodeId, limits: Limits, role: Role) -> Context {
        assert!(limits.cores > 0 && limits.cores_per_query > 0);
        Context {
            id,
            role,
            limits,
            now: Tick::default(),
            trace_time: Duration::ZERO,
            members: vec![Member { id, cores: limits.cores }],
            absent: NodeSize::default(),
            suspects: BTreeMap::new(),
            starved_until: Tick::default(),
            series_costs: SeriesCosts::default(),
            effects: Vec::new(),
            work: 0,
            to_self: VecDeque::new(),
            serial: role as u64,
        }
    }

    pub(crate) fn tick(&mut self) {
        self.now = self.now.after(1);
        self.suspects.retain(|_, since| self.now.since(*since) < SUSPICION_LASTS);
    }

    /// Returns the message's sequence number.
    pub(crate) fn send(&mut self, to: NodeId, body: Body) -> u64 {
        let message @ Message { sequence, .. } = Message { sequence: self.next_serial(), body };
        self.work += WORK_PER_MESSAGE;
        match to == self.id && self.role == Role::Peer && !message.is_for_series_planner() {
            true => self.to_self.push_back(message),
            false => self.effects.push(Effect::Send(to, message)),
        }
        sequence
    }

    /// Is greater each time, and never zero. A node's two state machines never give out the same, as both name tasks.
    pub(crate) fn next_serial(&mut self) -> u64 {
        self.serial += 2;
        self.serial
    }

    /// Whether this node could still give out the ID, which only a faulty peer would then report.
    pub(crate) fn is_unissued(&self, task: TaskId) -> bool {
        task.planner == self.id && task.serial > self.serial
    }

    /// For what a worker says of itself.
    pub(crate) fn note_access(&mut self, worker: NodeId, access: StoreAccess) {
        if worker == self.id && access == StoreAccess::Slow {
            self.starved_until = self.now.after(STARVATION_LINGERS);
        }
    }

    /// Whether this node has lately been short of CPU.
    pub(crate) fn is_starved(&self) -> bool {
        self.now < self.starved_until
    }

    /// Whether a peer that was last heard then should be given up.
    pub(crate) fn is_silent_since(&self, heard_at: Tick) -> bool {
        let patience = if self.is_starved() { STARVED_SUSPECT_AFTER } else { SUSPECT_AFTER };
        self.now.since(heard_at) >= patience
    }

    pub(crate) fn suspect(&mut self, node: NodeId) {
        assert_ne!(node, self.id);
        self.suspects.insert(node, self.now);
    }

    pub(crate) fn note_heard(&mut self, node: NodeId) {
        self.work += WORK_PER_MESSAGE;
        self.suspects.remove(&node);
    }

    pub(crate) fn is_suspect(&self, node: NodeId) -> bool {
        self.suspects.contains_key(&node)
    }

    pub(crate) fn log(&mut self, job: JobId, event: Event) {
        self.effects.push(Effect::Event(job.query, event));
    }
}
