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
use crate::{Host, Job, Method, WorkError, execute::malformed, parts::PartWriter};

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
    let bytes = host.memory_bytes() as usize / 2;
    let if_short = match job.is_one_task() {
        // A lookup starts with far less than its share of the node.
        true if job.best_class == Class::Lookup && host.memory_may_grow() => IfShort::Ask,
        true => IfShort::AskForDescendants,
        false => IfShort::CarryOn,
    };
    let budget = read::Budget { bytes, if_short };
    Ok(read::answer(&manifest, &job.query, part, host.objects(), budget, text)?)
}
