//! From a query or a request to link, to a job for the scheduler.

use std::time::Duration;

use bytes::Bytes;
use contrail_graph::read;
use contrail_machine::{InstructionCount, Span};
use contrail_plans::{Extent, Job, Method};
use contrail_query::{Grain, Observed, Policy, Query, Selector};
use contrail_recording::{Lineage, Recording, RecordingId, Side};
use contrail_scheduler::{Failure, Layout, Series};

use crate::{
    Asker, Config, Source,
    driver::Driver,
    failure,
    graphs::{Graph, Lookup},
    seeds,
    stream::Followed,
};

/// The ways to answer one query.
#[derive(Debug)]
pub(crate) struct Prepared {
    pub(crate) own_passes: Job,
    /// Whether it asks for its ends. A job may still give rows, from which those are taken.
    pub(crate) wants_ends: bool,
    /// What [follows](Job::pass_to_sinks) its own passes.
    pub(crate) pass_to_sinks: Option<Job>,
    /// If the recording is linked. Should the graph turn out to be damaged, the passes take over.
    pub(crate) linked: Option<Job>,
    /// See [`read::bytes_to_answer`]. It is 0 without a graph.
    pub(crate) graph_bytes_to_answer: u64,
    /// What to link once the query is answered, if the store has neither a graph of that nor a verdict
    /// against one.
    pub(crate) unlinked: Option<RecordingId>,
    /// The stream whose graph it reads. If it has no linked job, it waits for that and is then planned again.
    pub(crate) followed: Option<Followed>,
    /// Into about how many parts a read of that graph will be cut.
    expected_parts: usize,
}

/// What logging and sealing an instruction of the routing server costs (`docs/internals/benchmarks.md`).
const USUAL_NANOSECONDS_PER_INSTRUCTION: f64 = 3.3;
/// A query travels to each of its workers, and a term takes up to 80 bytes.
const TERMS_MAX: usize = 20_000;
/// A linked query is planned alike for any selection of up to this size.
const NARROW_EVENTS_MAX: u64 = 16;
const NARROW_BYTES_MAX: u64 = 1 << 14;
/// Linking gives up if the pruned epochs take more than this many times the recording's size. They
/// are a little larger than the graph, which `index` can make larger than the recording.
pub(crate) const LINK_BUDGET_PER_RECORDED_BYTE: u64 = 4;
pub(crate) const LINK_BUDGET_MIN: u64 = 128 << 20;

impl Prepared {
    /// The recording whose graph the query reads, and that graph's manifest.
    pub(crate) fn graph(&self) -> Option<(RecordingId, String)> {
        let job = self.linked.as_ref()?;
        match &job.method {
            Method::Read { manifest, .. } => Some((RecordingId(job.graph), manifest.clone())),
            _ => None,
        }
    }

    /// The stream that it waits for.
    pub(crate) fn awaited(&self) -> Option<&Followed> {
        self.followed.as_ref().filter(|_| self.linked.is_none())
    }

    /// What stands for it in the scheduler while it waits.
    pub(crate) fn waiting_job(&self) -> Job {
        let mut job = self.own_passes.clone();
        job.method = Method::AwaitGraph { parts: self.expected_parts };
        job.layout.checkpoints.clear();
        job
    }

    pub(crate) fn is_lookup(&self) -> bool {
        self.linked.as_ref().is_some_and(Job::is_one_task)
    }

    /// `None` if the answer is known to be empty.
    pub(crate) async fn query(
        driver: &Driver,
        subject: (RecordingId, Asker),
        query: Query,
        source: Source,
    ) -> Result<Option<Prepared>, Failure> {
        Prepared::for_cores(driver, subject, query, source, driver.cores_for_query()).await
    }

    /// The same, with a read of the graph cut for so many cores.
    pub(crate) async fn for_cores(
        driver: &Driver,
        (id, asker): (RecordingId, Asker),
        mut query: Query,
        source: Source,
        cores: u32,
    ) -> Result<Option<Prepared>, Failure> {
        if query.sources.terms.len() + query.sinks.terms.len() > TERMS_MAX {
            return Err(Failure::OverBudget(format!("it has more than {TERMS_MAX} terms")));
        }
        let (recording, lineage) =
            tokio::join!(driver.library.open(id, asker), driver.library.lineage(id));
        let (recording, lineage) = (recording.map_err(failure)?, lineage?);
        let mut series = series(id, lineage, query.policy);
        recording.clip(&mut query);
        let has_outputs = query.observed == Observed::Outputs;
        let may_read = source == Source::GraphIfLinked;
        let followed =
            Followed::find(driver, &recording, lineage.filter(|_| may_read), query.policy);
        let mut followed = followed.await?;
        let is_whole = followed.as_ref().is_some_and(Followed::has_whole_length);
        let mut graph = match (has_outputs || may_read) && !is_whole {
            true => {
                unless_store_is_down(driver, series, driver.graphs.look_up(id, query.policy)).await
            }
            false => Lookup::Unknown,
        };
        followed.take_if(|_| matches!(graph, Lookup::Linked(_)));
        let reads_graph = is_whole || (may_read && matches!(graph, Lookup::Linked(_)));
        let ends = find_ends(&recording, &query, reads_graph).await?;
        let Some((observed, ends)) = ends else { return Ok(None) };
        if let Some(followed) = &followed {
            // A question replays whatever the graph has yet to reach, and so waits for no follower.
            let start = ends[0].span.start;
            let span = Span { start, end: if has_outputs { ends[1].span.end } else { start } };
            let look_up = async { followed.look_up(driver, span, cores).await.unwrap_or(graph) };
            graph = unless_store_is_down(driver, series, look_up).await;
        }
        followed.take_if(|_| matches!(graph, Lookup::Absent | Lookup::Unknown));
        let unlinked = (has_outputs && matches!(graph, Lookup::Absent)).then_some(id);

        let mut layout = layout(&recording, &driver.config);
        if !has_outputs {
            observed.check_size().map_err(|error| Failure::Recording(error.to_string()))?;
            series.sinks = name_of_sinks(&observed);
            series.shared_until = observed.lead_in();
            // No summary may pass over the moment of a state.
            end_at(&mut layout, ends[1].span.end);
        }
        query.observed = observed;
        let wants_ends = query.ends;
        let Some(mut own_passes) = Job::query(series, layout, query, ends) else { return Ok(None) };
        own_passes.summary_bytes_max = driver.config.summary_bytes_per_query;
        let mut graph_bytes_to_answer = 0;
        let linked = match (graph, source) {
            (Lookup::Linked(graph), Source::GraphIfLinked) => {
                let [sources, sinks] = ends.map(extent_in_graph);
                graph_bytes_to_answer = read::bytes_to_answer(&graph.manifest, sources, sinks);
                let mut job = read_of(&graph, (&own_passes, wants_ends), &recording, ends, cores);
                if let Some(job) = &mut job {
                    job.graph = followed.as_ref().map_or(id.0, |followed| followed.id.run);
                }
                job
            }
            _ => None,
        };
        followed.take_if(|_| !has_outputs && linked.is_none());
        if linked.is_none() && followed.is_none() {
            let from = driver.config.scout_from_instructions;
            seeds::allow_shortcuts(&recording, &mut own_passes, ends, from).await?;
        }
        let expected_parts = expected_parts(ends, cores);
        let pass_to_sinks = own_passes.pass_to_sinks();
        Ok(Some(Prepared {
            own_passes,
            wants_ends,
            pass_to_sinks,
            linked,
            graph_bytes_to_answer,
            unlinked,
            followed,
            expected_parts,
        }))
    }
}

/// The job that answers from the graph what `own_passes` would, unless those are the better way.
fn read_of(
    graph: &Graph,
    (own_passes, wants_ends): (&Job, bool),
    recording: &Recording,
    ends: [Extent; 2],
    cores: u32,
) -> Option<Job> {
    let [sources, sinks] = ends.map(extent_in_graph);
    let (manifest, query, mut job) = (&graph.manifest, &own_passes.query, own_passes.clone());
    job.query.ends = false;
    let parts = if query.observed == Observed::Outputs {
        let of_ends = wants_ends.then(|| read::plan_ends(manifest, query, sources, sinks, cores));
        let of_ends = of_ends.flatten().inspect(|_| job.query.ends = true);
        let mut parts =
            of_ends.unwrap_or_else(|| read::plan(manifest, query, sources, sinks, cores));
        end_parts_at(&mut parts, recording.facts().output_bytes);
        parts
    } else {
        let sinks = read::Extent { bytes: sinks.bytes.min(recording.used_memory_bytes()), ..sinks };
        vec![read::plan_question(manifest, &query.observed, sources, sinks, cores)?]
    };
    job.method = Method::Read { manifest: graph.name.clone(), manifest_bytes: graph.bytes, parts };
    job.layout.checkpoints.clear();
    Some(job)
}

fn extent_in_graph(Extent { span, events, bytes }: Extent) -> read::Extent {
    read::Extent { span, events, bytes }
}

/// Never zero, which stands for the outputs.
fn name_of_sinks(observed: &Observed) -> u128 {
    let hash = blake3::hash(&postcard::to_stdvec(observed).expect("it has only plain fields"));
    u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("it is longer")) | 1
}

fn expected_parts([sources, sinks]: [Extent; 2], cores: u32) -> usize {
    (sources.events.min(sinks.events) / NARROW_EVENTS_MAX).min(cores.into()).max(1) as usize
}

async fn unless_store_is_down(
    driver: &Driver,
    series: Series,
    look_up: impl Future<Output = Lookup>,
) -> Lookup {
    tokio::select! {
        graph = look_up => graph,
        () = driver.prefers_summaries(series) => Lookup::Unknown,
    }
}

/// A stream's graph may go on beyond the length that is asked about. No output has a source that came after it,
/// so only the sinks must be kept within the length.
fn end_parts_at(parts: &mut Vec<read::Part>, output_bytes: u64) {
    parts.truncate(parts.partition_point(|part| part.positions.start < output_bytes).max(1));
    if let Some(read::Part { positions, .. }) = parts.last_mut() {
        *positions = positions.start.min(output_bytes)..positions.end.min(output_bytes);
    }
}

pub(crate) async fn link(
    driver: &Driver,
    (id, asker): (RecordingId, Asker),
    policy: Policy,
) -> Result<Job, Failure> {
    let recording = driver.library.open(id, asker).await.map_err(failure)?;
    let series = series(id, driver.library.lineage(id).await?, policy);
    let budget = recording.manifest().stored_bytes().saturating_mul(LINK_BUDGET_PER_RECORDED_BYTE);
    Ok(Job::link(series, layout(&recording, &driver.config), budget.max(LINK_BUDGET_MIN)))
}

/// An inspection usually replays from one checkpoint to at most the next.
pub(crate) async fn inspect(
    driver: &Driver,
    (id, asker): (RecordingId, Asker),
    policy: Policy,
    requests: Vec<Bytes>,
) -> Result<Job, Failure> {
    let series = series(id, driver.library.lineage(id).await?, policy);
    let recording = driver.library.open(id, asker).await.map_err(failure)?;
    let mut layout = layout(&recording, &driver.config);
    let checkpoints = std::mem::take(&mut layout.checkpoints).len().max(1) as u64;
    let span = Span::new(0, recording.span().len() / checkpoints);
    Ok(Job::inspect(series, layout, span, requests))
}

pub(crate) fn series(recording: RecordingId, lineage: Option<Lineage>, policy: Policy) -> Series {
    Series::of_outputs(lineage.map_or(recording.0, |lineage| lineage.series()), policy)
}

/// What the query observes in this run, and where its sources and sinks lie.
async fn find_ends(
    recording: &Recording,
    query: &Query,
    reads_graph: bool,
) -> Result<Option<(Observed, [Extent; 2])>, Failure> {
    // Decoding a block of the index costs more than a narrow read of the graph, which finds the
    // events in its own tables, and needs to know only that they are few.
    let extent = async |side, selector: &Selector| {
        let counts_bytes = side == Side::Inputs || query.grain == Grain::Byte;
        let is_narrow = |bound: &contrail_recording::Extent| {
            bound.events <= NARROW_EVENTS_MAX && (bound.bytes <= NARROW_BYTES_MAX || !counts_bytes)
        };
        let is_short = reads_graph && selector.terms.len() as u64 <= NARROW_EVENTS_MAX;
        match is_short.then(|| recording.extent_bound(side, selector)).flatten().filter(is_narrow) {
            Some(bound) => Ok(Some(bound)),
            None => recording.extent(side, selector).await,
        }
    };
    let sinks = async {
        if query.observed != Observed::Outputs {
            return recording.fit(&query.observed).await;
        }
        let found = extent(Side::Outputs, &query.sinks).await?;
        Ok(found.map(|extent| (Observed::Outputs, extent)))
    };
    let (sources, sinks) =
        tokio::try_join!(extent(Side::Inputs, &query.sources), sinks).map_err(failure)?;
    let convert =
        |contrail_recording::Extent { span, events, bytes }| Extent { span, events, bytes };
    Ok(sources
        .zip(sinks)
        .map(|(sources, (observed, sinks))| (observed, [sources, sinks].map(convert))))
}

pub(crate) fn layout(recording: &Recording, config: &Config) -> Layout {
    let instructions = recording.facts().instructions;
    Layout {
        recording: recording.id().0,
        start: recording.span().start,
        instructions,
        checkpoints: recording.checkpoints(),
        fixed_stride: config.epoch_instructions,
        guest_bytes: (recording.memory_needed())
            .saturating_add(recording.memory_bytes() + recording.native_bytes()),
        usual_replay_time: usual_replay_time(recording.span()),
    }
}

fn end_at(layout: &mut Layout, end: InstructionCount) {
    layout.checkpoints.retain(|&checkpoint| checkpoint < end);
    let start = layout.start;
    (layout.instructions, layout.usual_replay_time) = (end, usual_replay_time(Span { start, end }));
}

fn usual_replay_time(span: Span) -> Duration {
    Duration::from_secs_f64(span.len() as f64 * USUAL_NANOSECONDS_PER_INSTRUCTION / 1e9)
}
