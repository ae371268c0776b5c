//! What the stages of a query's own passes compute.

use std::io;

use contrail_passes::{Pass, map_on_helpers, stages};
use contrail_scheduler::{Blob, Direction, Stored};
use contrail_summary::Summary;

use crate::{
    EpochInput, Host, Job, Method, OutputKind, Stage, WorkError,
    execute::{malformed, open, open_all, slices, threads_to_map},
    parts::PartWriter,
};

/// A visit's results that have yet to be emitted. Each that is not small takes a file, and a round trip to the front.
#[derive(Default)]
struct HeldResults {
    results: Vec<Vec<u8>>,
    bytes: u64,
}

/// Mapping a large summary and unmapping it take as long as crossing it, so a visit does so for several side by side.
const OPEN_SUMMARIES_MAX: usize = 8;
/// They may all have to be read into the page cache at once.
const OPEN_SUMMARY_BYTES_MAX: u64 = 1 << 30;
const MEMORY_PER_HELD_BYTE: u64 = 32;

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

/// Takes a pass across consecutive epochs. The next visit waits, so the frontier leaves before all else that can be put off.
fn visit(
    job: &Job,
    pass: Pass,
    mut epochs: &[EpochInput],
    carried: &[u8],
    host: &dyn Host,
) -> Result<(), WorkError> {
    let context = pass_context(job, pass, host);
    let mut chain = stages::Chain::new(context, carried)?;
    let (mut results, mut reached) = (HeldResults::default(), Vec::new());
    while !epochs.is_empty() {
        let mut crossed = Vec::new();
        let files = next_summaries(epochs)?;
        let batch = epochs.split_off(..files.len()).expect("each file is an epoch's");
        for (epoch, summary) in batch.iter().zip(host.open_summaries(&files)?) {
            let arrivals = cross(&context, &mut chain, epoch, &summary, host)?;
            let has_sources = job.may_find_sources(epoch.span, !arrivals.is_empty());
            match pass == Pass::Backward && has_sources && host.is_brief() {
                true => reached.push((summary, arrivals.clone())),
                false => crossed.push(summary),
            }
            results.push(arrivals, host)?;
        }
        close(crossed, host);
    }
    host.emit(OutputKind::Carried { is_empty: chain.is_empty() }, &chain.pack())?;
    drop(chain);
    results.emit(host)?;
    for (summary, arrivals) in reached.into_iter().take_while(|_| host.is_brief()) {
        host.emit(OutputKind::Result, &stages::collect_sources(&context, &summary, &arrivals)?)?;
    }
    Ok(())
}

/// Returns the epoch's result.
fn cross(
    context: &stages::Context<'_>,
    chain: &mut stages::Chain<'_>,
    epoch: &EpochInput,
    summary: &Summary,
    host: &dyn Host,
) -> Result<Vec<u8>, WorkError> {
    let inputs = open_all(&epoch.blobs, host)?;
    let (mut launched, pruning) = match slices(&inputs)[..] {
        [launched] => (launched, None),
        [launched, pruning] => (launched, Some(pruning)),
        _ => return Err(malformed()),
    };
    let own_launch;
    if epoch.is_unlaunched {
        own_launch = stages::launch(context, summary, pruning)?;
        launched = &own_launch;
    }
    let arrivals = chain.cross(summary, launched, pruning)?;
    match context.pass {
        Pass::Prune => Ok(stages::prune(context, summary, launched, &arrivals)?),
        Pass::Backward | Pass::Forward => Ok(arrivals),
    }
}

/// Those of the first epochs, at least one, that are opened together.
fn next_summaries(epochs: &[EpochInput]) -> Result<Vec<Stored>, WorkError> {
    let (mut files, mut bytes) = (Vec::new(), 0);
    for epoch in epochs.iter().take(OPEN_SUMMARIES_MAX) {
        let file = epoch.summary.ok_or_else(malformed)?;
        bytes += file.bytes;
        if bytes > OPEN_SUMMARY_BYTES_MAX && !files.is_empty() {
            break;
        }
        files.push(file);
    }
    Ok(files)
}

/// A summary is checked a last time when it is dropped, which can take a hash of all of it.
fn close(summaries: Vec<Summary>, host: &dyn Host) {
    let bytes = summaries.iter().map(|summary| summary.memory_bytes() as u64).sum();
    let threads = threads_to_map(bytes, host.helpers());
    map_on_helpers(host.helpers(), threads.min(summaries.len()), summaries.into_iter(), drop);
}

impl HeldResults {
    fn push(&mut self, result: Vec<u8>, host: &dyn Host) -> io::Result<()> {
        self.bytes += result.len() as u64;
        self.results.push(result);
        if self.bytes > host.memory_bytes() / MEMORY_PER_HELD_BYTE {
            self.emit(host)
        } else {
            Ok(())
        }
    }

    fn emit(&mut self, host: &dyn Host) -> io::Result<()> {
        let results = std::mem::take(self).results;
        results.iter().try_for_each(|result| host.emit(OutputKind::Result, result))
    }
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
