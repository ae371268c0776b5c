//! Answers a question about the state or about branches from the linked graph. It logs only the span
//! from one of the graph's cuts to the sinks.

use std::sync::Arc;

use contrail_executor::release_memory;
use contrail_machine::{InstructionCount, Memory, Span};
use contrail_plans::answer_question;
use contrail_query::Observed;
use contrail_scheduler::TaskError;
use contrail_summary::{Logger, Summary};

use super::{
    front::Front,
    host::TaskHost,
    replay::{graph_budget, open_recording, too_large},
};
use crate::{failure, protocol::Order};

pub(super) fn answer(
    front: &Arc<Front>,
    order: &Order,
    span: Span,
    host: &TaskHost<'_>,
) -> Result<(), TaskError> {
    let summaries = summarize(front, order, span)?;
    release_memory();
    Ok(answer_question(&order.job, &summaries, host)?)
}

fn summarize(front: &Arc<Front>, order: &Order, span: Span) -> Result<Vec<Summary>, TaskError> {
    // The other half holds the summaries.
    let (graph_bytes, query) = (graph_budget(order)? / 2, &order.job.query);
    let recording = open_recording(front, order)?;
    assert!(span.end <= recording.facts().instructions, "{span} is not in the recording");
    let memory = Memory::new().map_err(|_| TaskError::OutOfMemory)?;
    let mut replay = recording.replay_from(span.start, memory).map_err(failure)?;
    let (native, mut logger) = (replay.native(), Logger::new());
    let (mut summaries, mut at, lead_in) = (Vec::new(), span.start, query.observed.lead_in());
    while at < span.end {
        let (observed, cut) =
            if at < lead_in { (&Observed::Outputs, lead_in) } else { (&query.observed, span.end) };
        logger.begin(replay.machine(), query.policy, observed, graph_bytes);
        let mut has_room = true;
        while at < cut && has_room {
            let stop = cut.min(InstructionCount(at.0 + Logger::STRIDE));
            replay.run(stop, &mut native.logging(&mut logger)).map_err(failure)?;
            at = replay.machine().cpu.instructions;
            has_room = logger.tidy().map_err(too_large)?;
        }
        summaries.push(logger.seal(at));
    }
    Ok(summaries)
}
