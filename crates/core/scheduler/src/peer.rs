//! One node: a worker, and the coordinators of the queries that it owns.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    fmt,
    sync::Arc,
};

use contrail_machine::Span;

use crate::{
    Admission, Answer, Build, EpochView, Failure, Finished, Job, Layout, Load, Message, NodeId,
    Owner, Progress, QueryId, Sealed, Series, Step, TaskId,
    coordinator::Coordinator,
    message::{Body, Standing},
    units::Tick,
    worker::Worker,
};

#[derive(Debug)]
pub struct Peer {
    context: Context,
    worker: Worker,
    coordinators: BTreeMap<Owner, Coordinator>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Member {
    pub id: NodeId,
    pub cores: u32,
}

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// How many epochs this node replays at once.
    pub cores: u32,
    pub cores_per_query: u32,
    /// Beyond this, sealed epochs that no query is using are dropped.
    pub summary_bytes: u64,
    /// For each query, the findings that wait for its coordinator. The rest are harvested later.
    pub findings_bytes: u64,
    /// For each query, the frontiers that are kept in case a neighbour is lost.
    pub kept_frontier_bytes: u64,
    /// A coordinator holds a row whole, and fails a query whose row has many more runs than this.
    pub row_runs: usize,
    /// How fast a core is taken to log a recording, until it has been seen to.
    pub instructions_per_tick: f64,
    /// The most runs in a page of findings, and bytes of a frontier in answer to one request.
    pub page_runs: u32,
    pub piece_bytes: u32,
    /// The least runs in a part of a frontier that is to go ahead of the rest.
    pub part_runs: u32,
}

#[derive(Debug)]
pub enum Effect {
    /// Never to the peer itself.
    Send(NodeId, Message),
    /// At most `cores` of these are outstanding and not suspended.
    Build(Build),
    Step(Step),
    /// The query may have been admitted, have failed or have more rows.
    Wake(Owner),
    /// Freeing this may take long, so it should be dropped on another thread.
    Discard(Box<dyn Litter>),
}

pub trait Litter: fmt::Debug + Send {}

impl<T: fmt::Debug + Send> Litter for T {}

/// What the worker and the coordinators share.
#[derive(Debug)]
pub(crate) struct Context {
    pub(crate) id: NodeId,
    pub(crate) limits: Limits,
    pub(crate) now: Tick,
    /// Those that this node's queries prefer, and always this node.
    pub(crate) members: Vec<Member>,
    /// Members that some query found silent, and that have not answered since. Other queries
    /// still ask them, but do not wait for them.
    pub(crate) doubted: BTreeSet<NodeId>,
    pub(crate) is_fit_to_replay: bool,
    /// What memory and disk can take of summaries, those that they have included.
    pub(crate) room_bytes: u64,
    pub(crate) effects: Vec<Effect>,
    to_self: VecDeque<Body>,
    counter: u64,
}

impl Limits {
    /// With pages and pieces that keep every message under 2 MiB.
    pub fn new(cores: u32, cores_per_query: u32, summary_bytes: u64) -> Limits {
        Limits {
            cores,
            cores_per_query,
            summary_bytes,
            findings_bytes: u64::MAX,
            kept_frontier_bytes: u64::MAX,
            row_runs: usize::MAX,
            instructions_per_tick: 5e7,
            page_runs: 1 << 15,
            piece_bytes: 3 << 19,
            part_runs: 12_000,
        }
    }
}

impl Peer {
    pub fn new(id: NodeId, limits: Limits) -> Peer {
        let context = Context {
            id,
            limits,
            now: Tick::default(),
            members: vec![Member { id, cores: limits.cores }],
            doubted: BTreeSet::new(),
            is_fit_to_replay: true,
            room_bytes: u64::MAX,
            effects: Vec::new(),
            to_self: VecDeque::new(),
            counter: 0,
        };
        Peer { context, worker: Worker::default(), coordinators: BTreeMap::new() }
    }

    /// Where work may be sent: at least the [`Preference`](crate::Preference) of each query that is
    /// coordinated here. A member that leaves the list keeps its work while it answers, but is
    /// given up on sooner.
    pub fn set_members(&mut self, mut members: Vec<Member>) {
        let Context { id, limits, doubted, .. } = &mut self.context;
        members.retain(|member| member.id != *id && member.cores > 0);
        members.push(Member { id: *id, cores: limits.cores });
        doubted.retain(|node| members.iter().any(|member| member.id == *node));
        self.context.members = members;
    }

    /// Replaces a worker without waiting for its silence, since its process is known to be gone.
    pub fn bury(&mut self, node: NodeId) {
        for coordinator in self.coordinators.values_mut() {
            coordinator.bury(node, &mut self.context);
        }
        self.settle();
    }

    /// Surveys do not wait for the node, until it has answered one.
    pub fn doubt(&mut self, node: NodeId) {
        if node != self.context.id {
            self.context.doubted.insert(node);
        }
    }

    /// While this node is slow or cannot read the store, coordinators give it no more to replay,
    /// and move what it is stuck on.
    pub fn set_fit_to_replay(&mut self, is_fit: bool) {
        self.context.is_fit_to_replay = is_fit;
    }

    /// How much of summaries memory and disk can take, those that they have included. From the next
    /// tick on, epochs that would not fit wait until a pass has made room.
    pub fn set_room(&mut self, bytes: u64) {
        self.context.room_bytes = bytes;
    }

    /// For when `bytes` of summaries fit neither in memory nor on the disk. Those that no query
    /// uses go first. If the shortage lasts, a query of the `largest` series loses its epochs here.
    pub fn make_room(&mut self, bytes: u64, largest: Series) {
        self.worker.make_room(bytes, largest, &mut self.context);
        self.settle();
    }

    /// Offers an epoch that was sealed before this peer began.
    pub fn adopt(&mut self, series: Series, span: Span, sealed: Arc<dyn Sealed>) {
        self.worker.adopt(series, span, sealed);
    }

    /// Keeps only the summaries that running queries may need.
    pub fn forget_summaries(&mut self) {
        self.worker.forget_summaries(&mut self.context);
    }

    pub fn receive(&mut self, from: NodeId, message: Message) {
        self.dispatch(from, message.0);
        self.settle();
    }

    pub fn tick(&mut self) {
        self.context.now.0 += 1;
        self.worker.tick(&mut self.context);
        for coordinator in self.coordinators.values_mut() {
            coordinator.tick(&mut self.context);
        }
        self.settle();
    }

    pub fn finish(&mut self, finished: Finished) {
        self.worker.finish(finished, &mut self.context);
        self.settle();
    }

    /// Starts to coordinate a query, until [`Peer::release`].
    pub fn coordinate(&mut self, owner: Owner, job: Job, layout: Layout, admission: Admission) {
        let coordinator = Coordinator::new(owner, job, layout, admission, &mut self.context);
        self.coordinators.insert(owner, coordinator);
        self.settle();
    }

    /// Whether every worker has made room for the query.
    pub fn is_admitted(&self, owner: Owner) -> Result<bool, Failure> {
        self.coordinators.get(&owner).ok_or(Failure::Superseded)?.is_admitted()
    }

    /// The rows that have become final since the last call. Workers wait while nobody calls.
    pub fn take_rows(&mut self, owner: Owner) -> Result<Answer, Failure> {
        let coordinator = self.coordinators.get_mut(&owner).ok_or(Failure::Superseded)?;
        let answer = coordinator.take_rows(&mut self.context);
        self.settle();
        answer
    }

    pub fn progress(&self, owner: Owner) -> Option<Progress> {
        self.coordinators.get(&owner).map(Coordinator::progress)
    }

    /// Empty unless this node coordinates the query, and has planned it.
    pub fn epochs(&self, query: QueryId) -> Vec<EpochView> {
        let latest = self.coordinators.iter().rfind(|(owner, _)| owner.query == query);
        latest.map_or_else(Vec::new, |(_, coordinator)| coordinator.epochs())
    }

    /// The part of the known members' room for queries that this one took, from 0 to 1.
    pub fn share(&self, owner: Owner) -> f64 {
        self.coordinators.get(&owner).map_or(0.0, Coordinator::share)
    }

    pub fn release(&mut self, owner: Owner) {
        if let Some(mut coordinator) = self.coordinators.remove(&owner) {
            coordinator.release_workers(&mut self.context);
            self.settle();
        }
    }

    pub fn load(&self) -> Load {
        self.worker.load()
    }

    pub fn take_effects(&mut self) -> Vec<Effect> {
        std::mem::take(&mut self.context.effects)
    }

    fn settle(&mut self) {
        while let Some(body) = self.context.to_self.pop_front() {
            self.dispatch(self.context.id, body);
        }
    }

    fn dispatch(&mut self, from: NodeId, body: Body) {
        let Peer { context, worker, coordinators } = self;
        match body {
            Body::Survey { owner, series, span, queue } => {
                let mut holdings = worker.survey(series, span, queue);
                holdings.is_fit_to_replay = context.is_fit_to_replay;
                context.send(from, Body::Holdings { owner, holdings });
            }
            Body::Orders(orders) => worker.take_orders(from, orders, context),
            Body::Duties(duties) => worker.take_duties(from, duties, context),
            Body::Release { owner, warm } => worker.release(from, owner, warm, context),
            Body::Want { name, resume } => worker.want(from, name, resume, context),
            Body::NotYet { name } => worker.hear(from, name, None, context),
            Body::Piece { name, piece } => worker.hear(from, name, Some(piece), context),
            Body::Holdings { owner, holdings } => {
                context.doubted.remove(&from);
                if let Some(coordinator) = coordinators.get_mut(&owner) {
                    coordinator.take_holdings(from, holdings, context);
                }
            }
            Body::Report(report) => match coordinators.get_mut(&report.owner) {
                Some(coordinator) => coordinator.take_report(from, report, context),
                None if matches!(report.standing, Standing::Working(_)) => {
                    context.send(from, Body::Release { owner: report.owner, warm: false });
                }
                None => {}
            },
            Body::Findings(findings) => {
                if let Some(coordinator) = coordinators.get_mut(&findings.owner) {
                    coordinator.take_findings(from, findings, context);
                }
            }
        }
    }
}

impl Context {
    pub(crate) fn send(&mut self, to: NodeId, body: Body) {
        if to == self.id {
            self.to_self.push_back(body);
        } else {
            self.effects.push(Effect::Send(to, Message(body)));
        }
    }

    pub(crate) fn discard(&mut self, litter: impl Litter + 'static) {
        self.effects.push(Effect::Discard(Box::new(litter)));
    }

    pub(crate) fn is_member(&self, node: NodeId) -> bool {
        self.members.iter().any(|member| member.id == node)
    }

    /// Greater than any that this peer has given before.
    pub(crate) fn next_number(&mut self) -> u64 {
        self.counter += 1;
        self.counter
    }

    pub(crate) fn next_task(&mut self) -> TaskId {
        TaskId(self.next_number())
    }
}
