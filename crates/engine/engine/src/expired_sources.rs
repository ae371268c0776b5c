//! Whether the sinks of a query may have sources in the part of their run that has expired.

use contrail_machine::{InstructionCount, Span};
use contrail_passes::{InTurn, Pass, stages::Context};
use contrail_query::{Grain, Observed, Query, Term};
use contrail_recording::{Recording, Side};
use contrail_scout::{Course, Tuning, may_draw_on_start};
use serde::{Deserialize, Serialize};

use crate::{Inspection, InspectionError, Site, child::Recorded};

/// About half a minute of one core.
const REPLAYED_INSTRUCTIONS_MAX: u64 = 1 << 35;
/// For the scout. It does not depend on the task's memory, so that every attempt finds the same.
const MEMORY_BYTES: u64 = 256 << 20;
const SINK_EVENTS_MAX: usize = 1 << 16;

/// Its one finding is false only if no expired input can have reached the sinks. Every executor knows it.
#[derive(Debug, Serialize, Deserialize)]
pub struct FindExpiredSources(Query);

impl FindExpiredSources {
    pub async fn new(
        recording: &Recording,
        query: &Query,
    ) -> Result<FindExpiredSources, contrail_recording::Error> {
        let mut query = Query { grain: Grain::Event, ..query.clone() };
        if query.observed != Observed::Outputs {
            let fitted = recording.fit(&query.observed).await?;
            query.observed = fitted.map_or(Observed::Nothing, |(observed, _)| observed);
        }
        Ok(FindExpiredSources(query))
    }
}

impl Inspection for FindExpiredSources {
    const NAME: &str = "look for expired sources";
    type Finding = bool;

    fn run(self, site: &mut Site<'_, Self>) -> Result<(), InspectionError> {
        let (recording, query) = (site.recording, &self.0);
        if may_select_expired_outputs(recording, query) {
            return site.report(&true);
        }
        let mut seeds = Vec::from_iter(query.observed.span());
        if query.observed == Observed::Outputs {
            for event in recording.events(Side::Outputs, &query.sinks).take(SINK_EVENTS_MAX + 1) {
                let moment = event?.instruction.0;
                seeds.push(Span::new(moment, moment + 1));
            }
        }
        // If there are none, the sinks themselves may have expired.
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
    query.observed == Observed::Outputs && query.sinks.terms.iter().any(is_early)
}
