//! From a query or a request to link, to a job for the scheduler.

use std::time::Duration;

use contrail_graph::read;
use contrail_machine::InstructionCount;
use contrail_query::{Observed, Policy, Query};
use contrail_recording::{Recording, RecordingId, Side};
use contrail_scheduler::{Extent, Failure, Job, Layout, Method, Series};

use crate::{Config, Source, driver::Driver, failure, graphs::Lookup};

/// The ways to answer one query.
#[derive(Debug)]
pub(crate) struct Prepared {
    pub(crate) recording: Recording,
    pub(crate) own_passes: Job,
    /// If the recording is linked. Should the graph turn out to be damaged, the passes take over.
    pub(crate) linked: Option<Job>,
    /// Whether the store has neither a graph for it nor a verdict against one.
    pub(crate) is_unlinked: bool,
}

/// What logging and sealing an instruction of the routing server costs (`docs/internals/benchmarks.md`).
const USUAL_NANOSECONDS_PER_INSTRUCTION: f64 = 3.3;
/// A query travels to each of its workers, and a term takes up to 80 bytes.
const TERMS_MAX: usize = 20_000;
/// Linking gives up if the pruned epochs take more than this many times the recording's size. They
/// are a little larger than the graph, which `index` can make larger than the recording.
const LINK_BUDGET_PER_RECORDED_BYTE: u64 = 4;
const LINK_BUDGET_MIN: u64 = 128 << 20;

impl Prepared {
    /// Of the graph that the query reads.
    pub(crate) fn manifest(&self) -> Option<&str> {
        match &self.linked.as_ref()?.method {
            Method::Read { manifest, .. } => Some(manifest),
            _ => None,
        }
    }

    /// `None` if the answer is known to be empty.
    pub(crate) async fn query(
        driver: &Driver,
        id: RecordingId,
        mut query: Query,
        source: Source,
    ) -> Result<Option<Prepared>, Failure> {
        if query.sources.terms.len() + query.sinks.terms.len() > TERMS_MAX {
            return Err(Failure::OverBudget(format!("it has more than {TERMS_MAX} terms")));
        }
        let recording = driver.library.open(id).await.map_err(failure)?;
        let has_outputs = query.observed == Observed::Outputs;
        let graph = async {
            tokio::select! {
                graph = driver.graphs.look_up(id, query.policy), if has_outputs => graph,
                () = driver.prefers_summaries(series(id, query.policy)), if has_outputs => Lookup::Unknown,
                else => Lookup::Unknown,
            }
        };
        let (ends, graph) = tokio::join!(find_ends(&recording, &query), graph);
        let Some((observed, ends)) = ends? else { return Ok(None) };

        let (mut series, mut layout) =
            (series(id, query.policy), layout(&recording, &driver.config));
        if !has_outputs {
            observed.check_size().map_err(|error| Failure::Recording(error.to_string()))?;
            let encoded = postcard::to_stdvec(&observed).expect("it has only plain fields");
            let hash = blake3::hash(&encoded);
            series.sinks =
                u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("it is longer")) | 1;
            // No summary may pass over the moment of a state.
            end_at(&mut layout, ends[1].span.end);
        }
        query.observed = observed;
        let Some(own_passes) = Job::query(series, layout, query, ends) else { return Ok(None) };
        let is_unlinked = matches!(graph, Lookup::Absent);
        let linked = match (graph, source) {
            (Lookup::Linked(graph), Source::GraphIfLinked) => {
                let [sources, sinks] =
                    ends.map(|Extent { span, events, bytes }| read::Extent { span, events, bytes });
                let parts = read::plan(
                    &graph.manifest,
                    &own_passes.query,
                    sources,
                    sinks,
                    driver.cores_for_query(),
                );
                let (manifest, manifest_bytes) = (graph.name.clone(), graph.bytes);
                let mut job = own_passes.clone();
                job.method = Method::Read { manifest, manifest_bytes, parts };
                job.layout.checkpoints.clear();
                Some(job)
            }
            _ => None,
        };
        Ok(Some(Prepared { recording, own_passes, linked, is_unlinked }))
    }
}

pub(crate) fn link(recording: &Recording, policy: Policy, config: &Config) -> Job {
    let budget = recording.manifest().stored_bytes().saturating_mul(LINK_BUDGET_PER_RECORDED_BYTE);
    Job::link(
        series(recording.id(), policy),
        layout(recording, config),
        budget.max(LINK_BUDGET_MIN),
    )
}

pub(crate) fn series(recording: RecordingId, policy: Policy) -> Series {
    Series { recording: recording.0, policy, sinks: 0 }
}

/// What the query observes in this run, and where its sources and sinks lie.
async fn find_ends(
    recording: &Recording,
    query: &Query,
) -> Result<Option<(Observed, [Extent; 2])>, Failure> {
    let sinks = async {
        if query.observed != Observed::Outputs {
            return recording.fit(&query.observed).await;
        }
        let extent = recording.extent(Side::Outputs, &query.sinks).await?;
        Ok(extent.map(|extent| (Observed::Outputs, extent)))
    };
    let (sources, sinks) =
        tokio::try_join!(recording.extent(Side::Inputs, &query.sources), sinks).map_err(failure)?;
    let convert =
        |contrail_recording::Extent { span, events, bytes }| Extent { span, events, bytes };
    Ok(sources
        .zip(sinks)
        .map(|(sources, (observed, sinks))| (observed, [sources, sinks].map(convert))))
}

fn layout(recording: &Recording, config: &Config) -> Layout {
    let instructions = recording.facts().instructions;
    Layout {
        instructions,
        checkpoints: recording.checkpoints(),
        fixed_stride: config.epoch_instructions,
        guest_bytes: recording.memory_needed().saturating_add(recording.memory_bytes()),
        usual_replay_time: usual_replay_time(instructions),
    }
}

fn end_at(layout: &mut Layout, end: InstructionCount) {
    layout.checkpoints.retain(|&checkpoint| checkpoint < end);
    (layout.instructions, layout.usual_replay_time) = (end, usual_replay_time(end));
}

fn usual_replay_time(instructions: InstructionCount) -> Duration {
    Duration::from_secs_f64(instructions.0 as f64 * USUAL_NANOSECONDS_PER_INSTRUCTION / 1e9)
}
