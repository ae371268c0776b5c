//! Whether the sinks of a query may have sources in the part of their run that has expired.
//!
//! A graph tells that with no replay. Without one, scouts take the sinks back to the kept start.

use contrail_graph::read::draws_on_expired;
use contrail_machine::{InstructionCount, Position, Span};
use contrail_passes::{InTurn, Pass, stages::Context};
use contrail_query::{Grain, Observed, Query, Selector, Term};
use contrail_recording::{Recording, RecordingId, Side};
use contrail_scheduler::{Admission, Failure};
use contrail_scout::{Course, Tuning, may_draw_on_start};
use serde::{Deserialize, Serialize};

use crate::{Engine, Inspection, InspectionError, Site, Source, child::Recorded, failure};

/// About half a minute of one core.
const REPLAYED_INSTRUCTIONS_MAX: u64 = 1 << 35;
/// For the scout. It does not depend on the task's memory, so that every attempt finds the same.
const MEMORY_BYTES: u64 = 256 << 20;
const SINK_EVENTS_MAX: usize = 1 << 16;

/// Its one finding is that of [`draws_on_expired`].
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct LookUpExpiredSources {
    manifest: String,
    manifest_bytes: u32,
    sinks: Selector,
}

/// Its one finding is that of [`may_draw_on_start`].
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ScoutExpiredSources(Query);

impl Engine {
    /// False only if no input that has expired can have reached the query's sinks.
    pub async fn may_have_expired_sources(
        &self,
        id: RecordingId,
        query: &Query,
        source: Source,
    ) -> Result<bool, Failure> {
        let (recording, mut query) =
            (self.open(id).await?, Query { grain: Grain::Event, ends: false, ..query.clone() });
        let mut span = None;
        if query.observed == Observed::Outputs {
            let sinks = recording.extent(Side::Outputs, &query.sinks).await.map_err(failure)?;
            // If there are none, the sinks themselves may have expired.
            let Some(sinks) = sinks.filter(|_| !may_select_expired_outputs(&recording, &query))
            else {
                return Ok(true);
            };
            span = Some(Span { start: recording.span().start, end: sinks.span.end });
        } else {
            let fitted = recording.fit(&query.observed).await.map_err(failure)?;
            query.observed = fitted.map_or(Observed::Nothing, |(observed, _)| observed);
        }
        drop(recording);
        if let Some(span) = span.filter(|_| source == Source::GraphIfLinked)
            // A graph that cannot be read costs only a replay, as it does for a query.
            && let Ok(Some(finding)) = self.look_up_expired_sources(id, &query, span).await
        {
            return Ok(finding);
        }
        let (policy, request) = (query.policy, [ScoutExpiredSources(query)]);
        self.inspect(id, policy, &request, Admission::Granted).await?.expect_next().await
    }

    async fn look_up_expired_sources(
        &self,
        id: RecordingId,
        query: &Query,
        span: Span,
    ) -> Result<Option<bool>, Failure> {
        let Some(graph) = self.hold_graph(id, query.policy, span).await? else { return Ok(None) };
        let request = [LookUpExpiredSources {
            manifest: graph.manifest.clone(),
            manifest_bytes: graph.manifest_bytes,
            sinks: query.sinks.clone(),
        }];
        let mut findings = self.inspect_graph(&graph, &request, Admission::Granted).await?;
        findings.expect_next().await.map(Some)
    }
}

impl Inspection for LookUpExpiredSources {
    const NAME: &str = "look up expired sources";
    type Finding = bool;

    fn run(self, site: &mut Site<'_, Self>) -> Result<(), InspectionError> {
        let (recording, mut offsets, mut failure) = (site.recording, Vec::new(), Ok(()));
        let manifest =
            site.host.manifest(&self.manifest, self.manifest_bytes).map_err(InspectionError)?;
        let events = recording.events(Side::Outputs, &self.sinks);
        let events = events.map_while(|event| event.map_err(|error| failure = Err(error)).ok());
        let sinks = events.flat_map(|event| {
            self.sinks.select(&event, &mut offsets);
            let position = |offset: u32| event.position.0 + u64::from(offset);
            Vec::from_iter(offsets.iter().map(|part| position(part.start)..position(part.end)))
        });
        let first_kept = Position(recording.start().input_bytes);
        let finding = draws_on_expired(&manifest, sinks, first_kept, site.host.objects());
        failure?;
        site.report(&finding.map_err(InspectionError::of)?)
    }
}

impl Inspection for ScoutExpiredSources {
    const NAME: &str = "look for expired sources";
    type Finding = bool;

    fn run(self, site: &mut Site<'_, Self>) -> Result<(), InspectionError> {
        let (recording, query) = (site.recording, &self.0);
        let mut seeds = Vec::from_iter(query.observed.span());
        if query.observed == Observed::Outputs {
            for event in recording.events(Side::Outputs, &query.sinks).take(SINK_EVENTS_MAX + 1) {
                let moment = event?.instruction.0;
                seeds.push(Span::new(moment, moment + 1));
            }
        }
        let Some(last) = seeds.last().filter(|_| seeds.len() <= SINK_EVENTS_MAX) else {
            return site.report(&true);
        };
        let tuning = Tuning::for_run(InstructionCount(recording.span().len()));
        let course = Course {
            is_forward: false,
            span: Span { start: recording.span().start, end: last.end },
            seeds,
            checkpoints: recording.checkpoints(),
            mapped: recording.write_maps().span(),
            tuning: tuning.within(MEMORY_BYTES),
        };
        let (seeds, helpers) = (course.seeds_hull(), &InTurn { parts: 1 });
        let context = Context { query, pass: Pass::Backward, seeds, is_trail: false, helpers };
        let run = &mut Recorded::new(recording.clone());
        site.report(&may_draw_on_start(&course, context, run, REPLAYED_INSTRUCTIONS_MAX)?)
    }
}

fn may_select_expired_outputs(recording: &Recording, query: &Query) -> bool {
    let kept_from = recording.manifest().times().map_or(u64::MAX, |(first, _)| first.0);
    let is_early =
        |term: &Term| term.events.first < recording.start().outputs && term.time.first <= kept_from;
    query.sinks.terms.iter().any(is_early)
}
