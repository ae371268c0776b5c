//! Answers a question about the state or about branches from the linked graph, and from the summaries
//! of the short span between one of its cuts and the sinks.

use contrail_graph::read::{self, Budget, IfShort};
use contrail_passes::{
    Pass,
    stages::{self, Chain},
};
use contrail_summary::Summary;

use crate::{
    Host, Job, Method, WorkError, execute::malformed, parts::PartWriter, passes::pass_context,
};

/// `summaries` tile the job's [`Job::replayed_by_read`], in order.
pub fn answer_question(job: &Job, summaries: &[Summary], host: &dyn Host) -> Result<(), WorkError> {
    let (Method::Read { manifest, manifest_bytes, .. }, Some(replayed)) =
        (&job.method, job.replayed_by_read())
    else {
        return Err(malformed());
    };
    let [backward, forward] = [Pass::Prune, Pass::Forward].map(|it| pass_context(job, it, host));
    let launch =
        |context: &stages::Context<'_>, summary: &Summary, pruning: Option<&[u8]>| match summary
            .span
            .overlaps(context.seeds)
        {
            true => stages::launch(context, summary, pruning),
            false => Ok(Vec::new()),
        };

    let (mut needed, mut prunings) = (Chain::new(backward, &[])?, Vec::new());
    for summary in summaries.iter().rev() {
        let launched = launch(&backward, summary, None)?;
        let arrivals = needed.cross(summary, &launched, None)?;
        prunings.push(match launched.is_empty() && arrivals.is_empty() {
            true => Vec::new(),
            false => stages::prune(&backward, summary, &launched, &arrivals)?,
        });
    }

    let manifest = host.manifest(manifest, *manifest_bytes)?;
    let room = (host.memory_bytes() as usize)
        .saturating_sub(summaries.iter().map(Summary::memory_bytes).sum());
    // The other half is for the sets that the forward pass makes.
    let budget = Budget { bytes: room / 2, if_short: IfShort::CarryOn };
    let spans = [job.sources, replayed];
    let held = read::held(&manifest, &job.query, spans, needed.places(), host.objects(), budget)?;
    let mut chain = Chain::holding(forward, &held.locations, &held.sets);
    drop((needed, held));

    let mut text = PartWriter::new(host);
    for (summary, pruning) in summaries.iter().zip(prunings.iter().rev()) {
        let launched = launch(&forward, summary, Some(pruning))?;
        let arrivals = chain.cross(summary, &launched, Some(pruning))?;
        if !arrivals.is_empty() || summary.span.overlaps(forward.seeds) {
            stages::write_rows(&forward, summary, &arrivals, Some(pruning), &mut text)?;
        }
    }
    Ok(text.emit()?)
}
