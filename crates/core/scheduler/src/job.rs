//! What a client asks for, and the stages in which it is done.

use std::time::Duration;

use bytes::Bytes;
use contrail_machine::{InstructionCount, Span};
use contrail_passes::{Pass, streaming::STRANDS_MAX};
use contrail_query::{Grain, Observed, Policy, Query};
use serde::{Deserialize, Serialize};

use crate::{
    Scouting, Stage, UserId,
    policy::QUEUE_PLACES,
    stage::Direction,
    tuning::{
        INSTRUCTIONS_PER_SHARD, INTERACTIVE_EVENTS_MAX, JOINERS_PER_PLACE, NARROW_IDENTITIES_MAX,
        SHARDS_MAX, WIDE_PASSES_AT_ONCE,
    },
};

/// A query with the way to answer it, the linking of a series, or some inspections.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Job {
    pub series: Series,
    pub layout: Layout,
    /// Names the folder of the graph that it reads or writes: its recording's, or that of a stream.
    pub graph: [u8; 32],
    pub query: Query,
    pub method: Method,
    /// If that is possible, the planner may have scouts answer in place of the method's stages.
    pub scouting: Scouting,
    /// Grows with each coordinator that takes the query over. Workers serve only the latest.
    pub attempt: u32,
    /// Its last coordinators were lost while it got no further, so it begins on two nodes.
    pub is_suspect: bool,
    /// It is a link that follows a query or an upload, so nobody waits for it.
    pub is_unasked: bool,
    pub user: UserId,
    /// A narrow query streams blocks if its summaries would take more than this, or than the disks have.
    pub summary_bytes_max: u64,
    /// How many sources a forward pass starts from, or sinks a backward one. Each is a byte or an event, by the grain.
    pub(crate) seed_count: u64,
    pub(crate) sources: Span,
    pub(crate) sinks: Span,
    /// The best class that it can have. Its cost may put it in a worse one.
    pub(crate) best_class: Class,
}

/// The summaries that a set of jobs can share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Series {
    /// Names the run. The lengths of a run that grows are different recordings with one `run`, since
    /// a summary depends only on its own span.
    pub run: [u8; 32],
    pub policy: Policy,
    /// Zero if the sinks are the run's outputs, and otherwise a hash of what they are.
    pub sinks: u128,
    /// Up to here, a series with other sinks has no summaries of its own. It uses, and adds to, those
    /// of the series whose sinks are outputs.
    pub shared_until: InstructionCount,
}

/// What the scheduler needs to know of a recording.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// The hash that names the recording.
    pub recording: [u8; 32],
    /// The run before this has expired.
    pub start: InstructionCount,
    pub instructions: InstructionCount,
    /// Ascending.
    pub checkpoints: Vec<InstructionCount>,
    /// Cuts epochs at every multiple of this, in place of the planner's choice.
    pub fixed_stride: Option<u64>,
    /// What a replay holds apart from its graph.
    pub guest_bytes: u64,
    /// How long one core would take to log the whole run, if the guest were an ordinary one.
    pub usual_replay_time: Duration,
}

/// Where a selector's bytes lie, and roughly how many there are.
#[derive(Clone, Copy, Debug)]
pub struct Extent {
    /// Must cover the call of every selected event.
    pub span: Span,
    pub events: u64,
    pub bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Method {
    /// The query's own passes, which carry the identities of a few sinks.
    Backward,
    /// The same for a few sources.
    Forward,
    /// The same where both ends are wide.
    PruneThenForward,
    /// For one source and one sink. Each row is a [`Leg`](crate::Leg) of a path between them.
    Trail,
    /// Reads the linked graph whose manifest is the object `manifest`.
    Read { manifest: String, manifest_bytes: u32, parts: Vec<contrail_graph::read::Part> },
    /// Holds the place of a read of about so many parts, whose graph is still to come. It is judged and charged as
    /// that read, but runs nothing and never ends.
    AwaitGraph { parts: usize },
    /// Makes the linked graph, or gives up if its pruned epochs would pass `bytes_max`.
    Link { bytes_max: u64, shards: usize },
    /// Adds to the graph of a stream, with one task for each request as in an inspection. Each task starts with
    /// `memory_bytes`, and may store `bytes_max`. It ends once it has caught up, so a waiting follower holds no core.
    Follow { duty: Duty, requests: Vec<Bytes>, memory_bytes: u64, bytes_max: u64 },
    /// One task for each request, which only executors understand. The answer is their texts in order.
    Inspect { requests: Vec<Bytes> },
}

/// What a task does for a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Duty {
    Follow,
    PrepareAhead,
    MergeVolumes,
}

/// What kind of job this is, by its shape and its cost. The earlier variant is the more urgent.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum Class {
    /// Costs less than a core-second, as most narrow queries of a linked graph do.
    #[default]
    Lookup,
    /// Any other narrow query of ordinary cost.
    Interactive,
    /// A wide query over a part of the run, or a narrow one that has turned out to be expensive.
    Batch,
    /// All-to-all, and any other expensive query that is wide or under `index`.
    Bulk,
    /// Work for later queries, such as linking.
    Background,
}

/// Why a job has no answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Failure {
    #[error("there is no room for another query now")]
    Busy,
    /// Worth trying again.
    #[error("the recording cannot be reached: {0}")]
    Unavailable(String),
    /// Its machines have killed or frozen a task, or lost its files. Worth trying again.
    #[error("the query's tasks keep being interrupted: {0}")]
    Interrupted(String),
    /// The recording is damaged, or its replay diverges.
    #[error("{0}")]
    Recording(String),
    /// The query's own passes can still answer it.
    #[error("the linked graph is damaged: {0}")]
    Graph(String),
    #[error("the query does not fit its budget: {0}")]
    OverBudget(String),
    /// The job is over budget on the nodes at hand, but a larger one is away. Worth trying again.
    #[error("the query fits only on a node that is away: {0}")]
    NodeAway(String),
    #[error("the query keeps crashing its executors: {0}")]
    Crashed(String),
    #[error("another coordinator has taken the query over")]
    Superseded,
    #[error("the store has no room for the linked graph: {0}")]
    StoreFull(String),
}

impl Series {
    pub fn of_outputs(run: [u8; 32], policy: Policy) -> Series {
        Series { run, policy, sinks: 0, shared_until: InstructionCount(0) }
    }

    /// The series under which this one's summary of `span` is kept.
    pub fn owner_of(self, span: Span) -> Series {
        if span.end <= self.shared_until { Series::of_outputs(self.run, self.policy) } else { self }
    }
}

impl Job {
    /// Answers by the query's own passes. `None` if no source comes before a sink.
    pub fn query(series: Series, layout: Layout, query: Query, ends: [Extent; 2]) -> Option<Job> {
        let [sources, sinks] = ends;
        let span = Span { start: sources.span.start, end: sinks.span.end };
        let [source_ids, sink_ids] = ends.map(|extent| match query.grain {
            Grain::Byte => extent.bytes,
            Grain::Event => extent.events,
        });
        let is_wide = source_ids.min(sink_ids) > NARROW_IDENTITIES_MAX;
        let method = match (is_wide, sink_ids <= source_ids) {
            (true, _) => Method::PruneThenForward,
            (false, true) => Method::Backward,
            (false, false) => Method::Forward,
        };
        let fills_span = |end: Extent| end.span.len() > span.len() / 2;
        let best_class = if !is_wide && sources.events.min(sinks.events) <= INTERACTIVE_EVENTS_MAX {
            Class::Lookup
        } else if is_wide && fills_span(sources) && fills_span(sinks) {
            Class::Bulk
        } else {
            Class::Batch
        };
        let (sources, sinks) = (sources.span, sinks.span);
        let job = Job::new((series, layout), query, method, [sources, sinks], best_class);
        (!span.is_empty()).then_some(Job { seed_count: source_ids.min(sink_ids), ..job })
    }

    pub fn link(series: Series, layout: Layout, bytes_max: u64) -> Job {
        let run = Span { start: layout.start, end: layout.instructions };
        let query = Query { policy: series.policy, ..Query::default() };
        let shards = (run.len() / INSTRUCTIONS_PER_SHARD).clamp(2, SHARDS_MAX) as usize;
        let method = Method::Link { bytes_max, shards };
        let best_class = Class::Background;
        Job::new((series, layout), query, method, [run; 2], best_class)
    }

    /// For a [`Method::Follow`] that covers about `span`. It gives way to every query.
    pub fn follow(series: Series, layout: Layout, span: Span, method: Method) -> Job {
        let query = Query { policy: series.policy, ..Query::default() };
        let job = Job::new((series, layout), query, method, [span; 2], Class::Background);
        Job { is_unasked: true, ..job }
    }

    /// The same work, for when narrow queries wait for it.
    pub fn awaited(self) -> Job {
        Job { is_unasked: false, best_class: Class::Interactive, ..self }
    }

    /// The same work, if it is expected to cost no more than a lookup.
    pub fn slight(self) -> Job {
        Job { is_unasked: false, best_class: Class::Lookup, ..self }
    }

    /// Inspections are expected to cost about what replaying `span` does, and sink if they cost far more.
    pub fn inspect(series: Series, layout: Layout, span: Span, requests: Vec<Bytes>) -> Job {
        let query = Query { policy: series.policy, ..Query::default() };
        let (method, best_class) = (Method::Inspect { requests }, Class::Lookup);
        Job::new((series, layout), query, method, [span; 2], best_class)
    }

    fn new(
        (series, layout): (Series, Layout),
        query: Query,
        method: Method,
        [sources, sinks]: [Span; 2],
        best_class: Class,
    ) -> Job {
        let (attempt, is_suspect, is_unasked, user) = Default::default();
        Job {
            series,
            graph: layout.recording,
            layout,
            query,
            method,
            scouting: Scouting::TooWide,
            attempt,
            is_suspect,
            is_unasked,
            user,
            summary_bytes_max: u64::MAX,
            seed_count: 0,
            sources,
            sinks,
            best_class,
        }
    }

    /// The only part of the run that can matter.
    pub fn span(&self) -> Span {
        Span { start: self.sources.start, end: self.sinks.end }
    }

    pub fn is_one_task(&self) -> bool {
        self.independent_tasks().is_some_and(|count| count <= 1)
    }

    /// What its one task replays, if it answers a question about the state or about branches from the graph.
    pub fn replayed_by_read(&self) -> Option<Span> {
        let Method::Read { parts, .. } = &self.method else { return None };
        parts.first().filter(|_| self.query.observed != Observed::Outputs).map(|part| part.sinks)
    }

    pub fn is_wide_read(&self) -> bool {
        self.reads_graph() && !self.is_one_task()
    }

    /// Now, or once the graph has come.
    pub fn reads_graph(&self) -> bool {
        matches!(self.method, Method::Read { .. }) || self.awaits_graph()
    }

    pub(crate) fn awaits_graph(&self) -> bool {
        matches!(self.method, Method::AwaitGraph { .. })
    }

    /// How many tasks it has, if it needs no summaries.
    pub(crate) fn independent_tasks(&self) -> Option<usize> {
        match &self.method {
            Method::Read { parts, .. } => Some(parts.len()),
            &Method::AwaitGraph { parts } => Some(parts),
            Method::Inspect { requests } | Method::Follow { requests, .. } => Some(requests.len()),
            _ => None,
        }
    }

    /// Whether it is a follower's own job, whose task can run only on its client's node.
    pub(crate) fn is_shift(&self) -> bool {
        matches!(self.method, Method::Follow { duty: Duty::Follow, .. })
    }

    pub fn is_link(&self) -> bool {
        matches!(self.method, Method::Link { .. })
    }

    /// The most that it may add to a graph. `None` if it may only read.
    pub fn graph_bytes_max(&self) -> Option<u64> {
        match self.method {
            Method::Link { bytes_max, .. } | Method::Follow { bytes_max, .. } => Some(bytes_max),
            _ => None,
        }
    }

    /// The final steps of a link.
    pub(crate) fn finish(&self) -> contrail_graph::link::Finish {
        contrail_graph::link::Finish::new(Default::default(), self.shards())
            .for_run_of(self.span().len())
    }

    /// Into how many shares its sharded stages divide the guest's memory.
    pub(crate) fn shards(&self) -> usize {
        if let Method::Link { shards, .. } = self.method { shards } else { 0 }
    }

    /// The names of transfers cannot be divided. They need no summary and are larger than what an epoch adds to
    /// them, so they too stay on one node.
    pub(crate) fn shards_of(&self, stage: Stage) -> usize {
        if stage == Stage::NameTransfers { 1 } else { self.shards() }
    }

    /// In the order in which they are done at one epoch.
    pub(crate) fn stages(&self) -> &'static [Stage] {
        use Stage::*;
        match self.method {
            Method::Backward => &[Launch(Pass::Backward), Carry(Pass::Backward), Sources],
            Method::Forward => &[Launch(Pass::Forward), Carry(Pass::Forward), Rows],
            Method::PruneThenForward | Method::Trail => &[
                Launch(Pass::Prune),
                Carry(Pass::Prune),
                Launch(Pass::Forward),
                Carry(Pass::Forward),
                Rows,
            ],
            Method::Link { .. } => &[
                Extract,
                MarkLive,
                GatherMarks,
                MarkTransfers,
                DropDead,
                NameTransfers,
                NameExits,
                NameEntries,
                WriteSegment,
            ],
            Method::Read { .. }
            | Method::AwaitGraph { .. }
            | Method::Inspect { .. }
            | Method::Follow { .. } => &[],
        }
    }

    /// The places in [`Job::stages`] of the stages whose outputs `stage` reads at its own epoch.
    pub(crate) fn inputs_of(&self, stage: Stage) -> impl Iterator<Item = usize> + use<> {
        let (stages, inputs) = (self.stages(), stage.shape().inputs);
        inputs.iter().filter_map(move |input| stages.iter().position(|stage| stage == input))
    }

    /// Whether a backward pass may find sources in an epoch.
    pub(crate) fn may_find_sources(&self, epoch: Span, has_arrivals: bool) -> bool {
        epoch.overlaps(self.sources) && (has_arrivals || epoch.overlaps(self.sinks))
    }

    pub(crate) fn can_use_blocks(&self) -> bool {
        matches!(self.method, Method::Backward | Method::Forward)
            && self.seed_count <= STRANDS_MAX as u64
    }

    /// The way in which it would cross blocks.
    pub(crate) fn sweep_direction(&self) -> Direction {
        if self.method == Method::Forward { Direction::Forward } else { Direction::Backward }
    }

    /// Covers the events at which a pass in this direction starts.
    pub(crate) fn seeds(&self, direction: Direction) -> Span {
        match direction {
            Direction::Backward => self.sinks,
            Direction::Forward => self.sources,
        }
    }
}

impl Layout {
    /// How many instructions can be replayed.
    pub(crate) fn kept_instructions(&self) -> u64 {
        self.instructions.0 - self.start.0
    }

    /// Where a replay that must reach `at` starts from.
    pub(crate) fn checkpoint_for(&self, at: InstructionCount) -> InstructionCount {
        let after = self.checkpoints.partition_point(|&checkpoint| checkpoint <= at);
        after.checked_sub(1).map_or(InstructionCount(0), |index| self.checkpoints[index])
    }

    /// In ticks for each instruction.
    pub(crate) fn usual_pace(&self) -> f64 {
        self.usual_replay_time.div_duration_f64(crate::TICK)
            / self.kept_instructions().max(1) as f64
    }
}

impl Class {
    pub const ALL: [Class; 5] =
        [Class::Lookup, Class::Interactive, Class::Batch, Class::Bulk, Class::Background];

    /// The part of the places for this class that one job takes.
    pub fn share(self, is_cold: bool) -> f64 {
        let jobs_per_place = match self {
            Class::Lookup => JOINERS_PER_PLACE,
            _ if is_cold => 1,
            Class::Interactive => JOINERS_PER_PLACE,
            Class::Batch | Class::Bulk | Class::Background => WIDE_PASSES_AT_ONCE,
        };
        1.0 / (QUEUE_PLACES * jobs_per_place) as f64
    }

    pub fn name(self) -> &'static str {
        match self {
            Class::Lookup => "lookup",
            Class::Interactive => "interactive",
            Class::Batch => "batch",
            Class::Bulk => "bulk",
            Class::Background => "background",
        }
    }
}
