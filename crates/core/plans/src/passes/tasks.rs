//! What the stages of a query's own passes compute.

use contrail_passes::{Pass, stages};
use contrail_scheduler::{Blob, Direction};

use crate::{
    EpochInput, Host, Job, Method, OutputKind, Stage, WorkError,
    execute::{malformed, open, open_all, slices},
    parts::PartWriter,
};

pub(crate) fn execute_stage(
    job: &Job,
    stage: Stage,
    epochs: &[EpochInput],
    carried: Option<&Blob>,
    text: &mut PartWriter<'_>,
    host: &dyn Host,
) -> Result<(), WorkError> {
    if let (Stage::Carry(pass), Some(carried)) = (stage, carried) {
        return visit(job, pass, epochs, &open(carried, host)?, host);
    }
    let context = |pass| pass_context(job, pass, host);
    for epoch in epochs {
        let (inputs, summary) = (open_all(&epoch.blobs, host)?, epoch.open_summary(host)?);
        match (stage, &slices(&inputs)[..]) {
            (Stage::Launch(pass), pruning) => {
                let launched = stages::launch(&context(pass), &summary, pruning.first().copied())?;
                host.emit(OutputKind::Result, &launched)?;
            }
            (Stage::Rows, [arrivals, pruning @ ..]) => {
                let (context, pruning) = (context(Pass::Forward), pruning.first().copied());
                stages::write_rows(&context, &summary, arrivals, pruning, text)?;
            }
            (Stage::Sources, [arrivals]) => {
                let sources =
                    stages::collect_sources(&context(Pass::Backward), &summary, arrivals)?;
                host.emit(OutputKind::Result, &sources)?;
            }
            _ => return Err(malformed()),
        }
    }
    Ok(())
}

/// Takes a pass across consecutive epochs. The frontier leaves before any sources are found, since the next visit waits.
fn visit(
    job: &Job,
    pass: Pass,
    epochs: &[EpochInput],
    carried: &[u8],
    host: &dyn Host,
) -> Result<(), WorkError> {
    let context = pass_context(job, pass, host);
    let (mut chain, mut reached) = (stages::Chain::new(context, carried)?, Vec::new());
    for epoch in epochs {
        let inputs = open_all(&epoch.blobs, host)?;
        let (mut launched, pruning) = match slices(&inputs)[..] {
            [launched] => (launched, None),
            [launched, pruning] => (launched, Some(pruning)),
            _ => return Err(malformed()),
        };
        let summary = epoch.open_summary(host)?;
        let own_launch;
        if epoch.is_unlaunched {
            own_launch = stages::launch(&context, &summary, pruning)?;
            launched = &own_launch;
        }
        let mut arrivals = chain.cross(&summary, launched, pruning)?;
        if pass == Pass::Prune {
            arrivals = stages::prune(&context, &summary, launched, &arrivals)?;
        }
        host.emit(OutputKind::Result, &arrivals)?;
        let has_sources = job.may_find_sources(epoch.span, !arrivals.is_empty());
        if pass == Pass::Backward && has_sources && host.is_brief() {
            reached.push((summary, arrivals));
        }
    }
    host.emit(OutputKind::Carried { is_empty: chain.is_empty() }, &chain.pack())?;
    drop(chain);
    for (summary, arrivals) in reached.into_iter().take_while(|_| host.is_brief()) {
        host.emit(OutputKind::Result, &stages::collect_sources(&context, &summary, &arrivals)?)?;
    }
    Ok(())
}

pub(crate) fn pass_context<'a>(
    job: &'a Job,
    pass: Pass,
    host: &'a dyn Host,
) -> stages::Context<'a> {
    let direction = if pass.is_forward() { Direction::Forward } else { Direction::Backward };
    let (seeds, is_trail) = (job.seeds(direction), job.method == Method::Trail);
    stages::Context { query: &job.query, pass, seeds, is_trail, helpers: host.helpers() }
}
