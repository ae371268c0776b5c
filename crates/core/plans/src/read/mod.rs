//! The tasks of a linked query. Their plan is an [`IndependentPlan`](crate::independent::IndependentPlan).

mod questions;
mod ranges;

use std::ops::Range;

use contrail_graph::{
    Manifest, Objects, Root,
    read::{self, IfShort},
};
use contrail_scheduler::Class;

pub use self::questions::answer_question;
use crate::{
    Host, Job, Method, WorkError, execute::malformed, parts::PartWriter, tuning::LOOKUP_GROWTH,
};

pub fn read_manifest(name: &str, len: u32, objects: &dyn Objects) -> Result<Manifest, WorkError> {
    let root = Root::load(name, len, objects)?;
    Ok(root.open(root.span(), objects)?)
}

/// Writes the rows of some positions of one of the job's parts.
pub(crate) fn answer_range(
    job: &Job,
    part: usize,
    positions: Range<u64>,
    text: &mut PartWriter<'_>,
    host: &dyn Host,
) -> Result<(), WorkError> {
    let Method::Read { manifest, manifest_bytes, parts } = &job.method else {
        return Err(malformed());
    };
    let manifest = host.manifest(manifest, *manifest_bytes)?;
    let whole = parts.get(part).ok_or_else(malformed)?;
    let part = &read::Part { positions, ..whole.clone() };
    // The rest is for the program, the manifest, and the buffers of reads and of text.
    let (bytes, objects) = (host.memory_bytes() as usize / 2, host.objects());
    let if_short = if job.is_one_task() { IfShort::AskForDescendants } else { IfShort::CarryOn };
    if job.is_one_task() && job.best_class == Class::Lookup && host.memory_may_grow() {
        let budget = read::Budget { bytes: bytes * LOOKUP_GROWTH, if_short };
        return Ok(read::answer_on_threads(&manifest, &job.query, part, objects, budget, text)?);
    }
    Ok(read::answer(&manifest, &job.query, part, objects, read::Budget { bytes, if_short }, text)?)
}
