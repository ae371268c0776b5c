//! What a client asks for, and the stages in which it is done.

use bytes::Bytes;
use contrail_machine::Span;
use contrail_passes::{Pass, streaming::STRANDS_MAX};
use contrail_query::{Grain, Observed, Query};
use contrail_scheduler::{Class, Direction, JobSpec, Layout, Queue, Series, UserId};
use serde::{Deserialize, Serialize};

use crate::{
    Backlog, Hubs, Scouting, Stage, encode,
    tuning::{INSTRUCTIONS_PER_SHARD, INTERACTIVE_EVENTS_MAX, NARROW_IDENTITIES_MAX, SHARDS_MAX},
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
    pub hubs: Hubs,
    /// See [`JobSpec`] for these four.
    pub attempt: u32,

    pub is_suspect: bool,

    pub is_unasked: bool,
    /// See [`JobSpec::is_senior`].
    pub is_senior: bool,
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
    /// Makes the linked graph, or gives up if its prepared epochs would pass `bytes_max`. With a backlog it extends a stream's
    /// graph instead, and fails in that case.
    Link { bytes_max: u64, shards: usize, wave_instructions: u64, backlog: Option<Box<Backlog>> },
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
    MergeVolumes,
}

impl Job {
    /// Answers by the query's own passes. `None` if no source comes before a sink.
    ///
    /// The ends of a wide query take this job, and then [another](Job::pass_to_sinks). Those of a narrow one are
    /// taken from its rows, so its job does not ask for them.
    pub fn query(
        series: Series,
        layout: Layout,
        mut query: Query,
        ends: [Extent; 2],
    ) -> Option<Job> {
        let [sources, sinks] = ends;
        let span = Span { start: sources.span.start, end: sinks.span.end };
        let [source_ids, sink_ids] = ends.map(|extent| match query.grain {
            Grain::Byte => extent.bytes,
            Grain::Event => extent.events,
        });
        let is_wide = source_ids.min(sink_ids) > NARROW_IDENTITIES_MAX;
        query.ends &= is_wide;
        let seed_count = if query.ends { 1 } else { source_ids.min(sink_ids) };
        let method = match (is_wide, sink_ids <= source_ids) {
            _ if query.ends => Method::Backward,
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
        (!span.is_empty()).then_some(Job { seed_count, ..job })
    }

    /// What follows a job that finds which sources take part.
    pub fn pass_to_sinks(&self) -> Option<Job> {
        let finds_sources = self.query.ends && self.method == Method::Backward;
        finds_sources.then(|| Job { method: Method::Forward, ..self.clone() })
    }

    pub fn link(series: Series, layout: Layout, bytes_max: u64) -> Job {
        let run = Span { start: layout.start, end: layout.instructions };
        Job::of_waves((series, layout), run, bytes_max, None)
    }

    /// Links `span` of a stream, which must begin where the backlog's tip ends, and must not be empty.
    pub fn of_backlog(
        (series, layout): (Series, Layout),
        span: Span,
        bytes_max: u64,
        backlog: Backlog,
    ) -> Job {
        let job = Job::of_waves((series, layout), span, bytes_max, Some(Box::new(backlog)));
        Job { graph: series.run, is_unasked: true, ..job }
    }

    /// The same link, in waves that each take epochs until they have this many instructions.
    pub fn in_waves_of(mut self, instructions: u64) -> Job {
        if let Method::Link { wave_instructions, .. } = &mut self.method {
            *wave_instructions = instructions.clamp(1, (*wave_instructions).max(1));
        }
        self
    }

    fn of_waves(
        (series, layout): (Series, Layout),
        span: Span,
        bytes_max: u64,
        backlog: Option<Box<Backlog>>,
    ) -> Job {
        let query = Query { policy: series.policy, ..Query::default() };
        let shards = (span.len() / INSTRUCTIONS_PER_SHARD).clamp(2, SHARDS_MAX) as usize;
        let method = Method::Link { bytes_max, shards, wave_instructions: span.len(), backlog };
        Job::new((series, layout), query, method, [span; 2], Class::Background)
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
            hubs: Hubs::Off,
            attempt,
            is_suspect,
            is_unasked,
            is_senior: false,
            user,
            summary_bytes_max: u64::MAX,
            seed_count: 0,
            sources,
            sinks,
            best_class,
        }
    }

    /// What the scheduler is given.
    pub fn into_spec(mut self) -> JobSpec {
        let layout = self.layout.clone();
        // Only planners need them, and have them from the spec.
        self.layout.checkpoints.clear();
        let fingerprint = blake3::hash(&encode(&(layout.recording, &self.method, &self.query)));
        JobSpec {
            series: self.series,
            layout,
            span: self.span(),
            payload: encode(&self).into(),
            fingerprint: *fingerprint.as_bytes(),
            attempt: self.attempt,
            user: self.user,
            queue: match self.method {
                _ if self.replayed_by_read().is_some() => Queue::Inspections,
                Method::Read { .. } | Method::AwaitGraph { .. } => Queue::Reads,
                Method::Inspect { .. } => Queue::Inspections,
                Method::Follow { .. } | Method::Link { backlog: Some(_), .. } => Queue::Followers,
                _ => Queue::Passes,
            },
            best_class: self.best_class,
            independent_tasks: self.independent_tasks(),
            is_suspect: self.is_suspect,
            is_unasked: self.is_unasked,
            is_senior: self.is_senior,
            is_joint: self.is_link(),
            is_resident: matches!(self.method, Method::Follow { duty: Duty::Follow, .. }),
            is_placeholder: matches!(self.method, Method::AwaitGraph { .. }),
            takes_turns: self.method == Method::PruneThenForward
                || self.query.ends && !self.reads_graph(),
        }
    }

    /// `None` unless [`Job::into_spec`] has made the spec, since the scheduler and the plan must agree on the job.
    pub(crate) fn of_spec(spec: &JobSpec) -> Option<Job> {
        let mut job: Job = postcard::from_bytes(&spec.payload).ok()?;
        job.layout.checkpoints.clone_from(&spec.layout.checkpoints);
        (job.clone().into_spec() == *spec).then_some(job)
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

    /// Now, or once the graph has come.
    pub fn reads_graph(&self) -> bool {
        matches!(self.method, Method::Read { .. } | Method::AwaitGraph { .. })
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

    /// Whether it links a finished run, and so may publish that run's graph.
    pub fn is_link(&self) -> bool {
        matches!(self.method, Method::Link { backlog: None, .. })
    }

    pub(crate) fn backlog(&self) -> Option<&Backlog> {
        if let Method::Link { backlog, .. } = &self.method { backlog.as_deref() } else { None }
    }

    /// The most that it may add to a graph. `None` if it may only read.
    pub fn graph_bytes_max(&self) -> Option<u64> {
        match self.method {
            Method::Link { bytes_max, .. } | Method::Follow { bytes_max, .. } => Some(bytes_max),
            _ => None,
        }
    }

    /// Into how many shares its waves divide the guest's memory.
    pub(crate) fn shards(&self) -> usize {
        if let Method::Link { shards, .. } = self.method { shards } else { 0 }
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
            Method::Link { .. } => &[Prepare],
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
            && self.series.hubs.is_none()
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
