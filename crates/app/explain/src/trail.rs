//! Asks the engine where the value is at each cut.

use contrail_engine::{Failure, Leg, QueryId};
use contrail_query::{Grain, Query, Range, Selector, Term};

use crate::{Activity, Error, Inquiry, stage::Byte};

/// A trail's legs fail to meet only if a worker was replaced while it was being found.
const MOST_TRAILS: u32 = 3;
const REPORT_INTERVAL: std::time::Duration = std::time::Duration::from_millis(100);
/// A leg takes under 100 bytes, so this is over half a million. An executor is not trusted to stop.
const TEXT_BYTES_MAX: usize = 64 << 20;

/// From the source's leg to the sink's, or `None` if there is no flow.
pub(crate) async fn legs(inquiry: &Inquiry<'_>) -> Result<Option<Vec<Leg>>, Error> {
    let subject = inquiry.subject;
    let (source, sink) = (subject.source.event.instruction, subject.sink.event.instruction);
    if sink < source {
        return Ok(None);
    }
    for _ in 0..MOST_TRAILS {
        let mut legs = trail(inquiry).await?;
        legs.retain(|leg| source < leg.span.end && leg.span.start <= sink);
        let (Some(first), Some(last)) = (legs.first(), legs.last()) else { continue };
        if first.to.is_none() && first.span.end <= sink {
            return Ok(None);
        }
        let meet =
            |[a, b]: &[Leg; 2]| (a.span.end, a.to) == (b.span.start, b.from) && a.to.is_some();
        let has_ends = first.from.is_none() && sink < last.span.end && !last.rests;
        if has_ends && legs.array_windows().all(meet) {
            return Ok(Some(legs));
        }
    }
    Err(Error::Unsettled)
}

async fn trail(inquiry: &Inquiry<'_>) -> Result<Vec<Leg>, Error> {
    let Inquiry { engine, recording, subject, report, .. } = inquiry;
    let [sources, sinks] = [subject.source, subject.sink].map(|Byte { event, offset }| {
        let (events, bytes) = (Range::only(event.number.0), Range::only(offset.into()));
        Selector { terms: vec![Term { events, bytes, ..Term::EVERYTHING }] }
    });
    let query =
        Query { sources, sinks, policy: subject.policy, grain: Grain::Byte, ..Query::default() };
    let id = QueryId(rand::random());
    let mut run = engine.admit_trail(id, *recording, query).await?;
    let (mut text, monitor) = (Vec::new(), run.monitor());
    loop {
        match tokio::time::timeout(REPORT_INTERVAL, run.next()).await {
            Err(_) => report(Activity::FindingTrail(monitor.progress())),
            Ok(more) => match more? {
                Some(more) => append(&mut text, &more)?,
                None => break,
            },
        }
    }
    // Two attempts may choose different paths. Where their texts meet, a line can be no row at all.
    let text = String::from_utf8_lossy(&text);
    Ok(text.lines().filter_map(|line| Leg::from_row(&line.parse().ok()?)).collect())
}

fn append(text: &mut Vec<u8>, more: &[u8]) -> Result<(), Failure> {
    if text.len() + more.len() > TEXT_BYTES_MAX {
        let reason = format!("the value's trail takes over {} MiB", TEXT_BYTES_MAX >> 20);
        return Err(Failure::OverBudget(reason));
    }
    text.extend_from_slice(more);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trail_that_does_not_end_is_over_budget() {
        let (mut text, part) = (Vec::new(), vec![b'0'; 1 << 20]);
        let outcome = (0..100).try_for_each(|_| append(&mut text, &part));
        assert!(matches!(outcome, Err(Failure::OverBudget(_))) && text.len() == TEXT_BYTES_MAX);
    }
}
