//! Whether scouts or hubs can serve a query, and where their pass begins.

use contrail_machine::Span;
use contrail_plans::{Extent, Job, Method, Scouting};
use contrail_query::Selector;
use contrail_recording::{Recording, Side};
use contrail_scheduler::Failure;
use contrail_scout::Tuning;

use crate::failure;

/// The usual [`Config::scout_from_instructions`](crate::Config). Summaries of so short a span take one core
/// about 14 s, and serve every later query (`journal/choosing-a-method.md`).
pub const SCOUT_FROM_INSTRUCTIONS: u64 = 1 << 32;
/// Hubs are tried from this part of the span that scouts are. A dense flow costs several times what a usual one does.
const HUBS_FROM_DIVISOR: u64 = 4;
/// Each may cost a scout of its own.
const SEEDS_MAX: u64 = 64;

/// `ends` are the extents of the job's sources and sinks.
pub(crate) async fn allow_shortcuts(
    recording: &Recording,
    job: &mut Job,
    ends: [Extent; 2],
    from_instructions: u64,
) -> Result<(), Failure> {
    // Its seeds are many, and each of its two passes must keep its direction.
    if job.query.ends {
        return Ok(());
    }
    job.scouting = scouting(recording, job, ends, from_instructions).await?;
    if job.span().len() >= from_instructions / HUBS_FROM_DIVISOR {
        job.allow_hubs(ends);
    }
    Ok(())
}

async fn scouting(
    recording: &Recording,
    job: &Job,
    ends: [Extent; 2],
    from_instructions: u64,
) -> Result<Scouting, Failure> {
    let (side, selector, extent) = match job.method {
        Method::Forward => (Side::Inputs, &job.query.sources, ends[0]),
        Method::Backward => (Side::Outputs, &job.query.sinks, ends[1]),
        _ => return Ok(Scouting::TooWide),
    };
    let tuning = Tuning::for_run(contrail_machine::InstructionCount(recording.span().len()));
    let are_events = side == Side::Inputs || job.query.observed.span().is_none();
    let is_one_stretch = extent.span.len() <= tuning.slice;
    let has_few_seeds = match are_events {
        true => is_one_stretch || extent.events <= SEEDS_MAX,
        false => extent.span.len() <= tuning.logged_min,
    };
    if !has_few_seeds {
        return Ok(Scouting::TooWide);
    } else if job.span().len() < from_instructions {
        return Ok(Scouting::TooShort);
    }
    let seeds = match is_one_stretch || !are_events {
        true => vec![extent.span],
        false => calls(recording, side, selector).await?,
    };
    let mapped = recording.write_maps().span();
    let is_possible = (1..=SEEDS_MAX).contains(&(seeds.len() as u64));
    Ok(if is_possible { Scouting::Possible { seeds, mapped, tuning } } else { Scouting::TooWide })
}

/// An extent's count may be an estimate, so this stops after one too many.
async fn calls(
    recording: &Recording,
    side: Side,
    selector: &Selector,
) -> Result<Vec<Span>, Failure> {
    let events = recording.events(side, selector).take(SEEDS_MAX as usize + 1);
    let calls = events.map(|event| {
        let moment = event.map_err(failure)?.instruction.0;
        Ok(Span::new(moment, moment + 1))
    });
    let listed = tokio::task::spawn_blocking(move || calls.collect()).await;
    listed.map_err(|error| Failure::Unavailable(error.to_string()))?
}
