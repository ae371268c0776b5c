//! A job's events in the Trace Event format, which Perfetto opens.
//!
//! Each worker is a process, whose tasks are packed into as few rows as they fit. The planner's
//! other decisions are marks on a row of their own. All times are by the planner's clock.

use std::{
    collections::{BTreeMap, HashMap},
    time::Duration,
};

use contrail_scheduler::{Event, NodeId, TraceEntry};
use serde_json::{Value, json};

struct Slice<'a> {
    name: &'a str,
    start: Duration,
    end: Duration,
    details: Value,
}

pub(crate) fn to_json(entries: &[TraceEntry], name_of: &dyn Fn(NodeId) -> String) -> Vec<u8> {
    let mut events = vec![process_name(0, "planner".into())];
    let (mut slices, mut open) = (BTreeMap::<NodeId, Vec<Slice<'_>>>::new(), HashMap::new());
    let last = entries.last().map_or(Duration::ZERO, |entry| entry.at);
    for TraceEntry { at, event } in entries {
        match event {
            Event::Assigned { task, name, span, worker } => {
                let details = json!({"instructions": span.map(|span| span.to_string())});
                let own = slices.entry(*worker).or_default();
                open.insert(*task, (*worker, own.len()));
                own.push(Slice { name, start: *at, end: last, details });
            }
            Event::Ended { task, cpu, reads, sealed, .. } | Event::Withdrawn { task, cpu, reads, sealed } => {
                let Some((worker, index)) = open.remove(task) else { continue };
                let slice = &mut slices.entry(worker).or_default()[index];
                slice.end = *at;
                slice.details["cpu_seconds"] = cpu.as_secs_f64().into();
                slice.details["blocked_seconds"] = reads.blocked.as_secs_f64().into();
                slice.details["read_bytes"] = reads.bytes.into();
                slice.details["fetched_bytes"] = reads.fetched_bytes.into();
                if let Some(sealed) = sealed {
                    slice.details["sealed"] = sealed.to_string().into();
                }
                if let Event::Ended { ran, problem, .. } = event {
                    let waited = at.saturating_sub(slice.start).saturating_sub(*ran);
                    slice.start += waited;
                    slice.details["waited_seconds"] = waited.as_secs_f64().into();
                    slice.details["problem"] = problem.clone().into();
                } else {
                    slice.details["problem"] = "withdrawn".into();
                }
            }
            other => events.push(json!({
                "ph": "i", "s": "p", "pid": 0, "tid": 0, "ts": at.as_micros(), "name": format!("{other:?}"),
            })),
        }
    }
    for (process, (worker, mut slices)) in (1..).zip(slices) {
        events.push(process_name(process, name_of(worker)));
        slices.sort_by_key(|slice| slice.start);
        let mut row_ends: Vec<Duration> = Vec::new();
        for Slice { name, start, end, details } in slices {
            let row =
                row_ends.iter().position(|&row_end| row_end <= start).unwrap_or(row_ends.len());
            row_ends.resize(row_ends.len().max(row + 1), end);
            row_ends[row] = end;
            events.push(json!({
                "ph": "X", "pid": process, "tid": row, "name": name, "args": details,
                "ts": start.as_micros(), "dur": end.saturating_sub(start).as_micros(),
            }));
        }
    }
    serde_json::to_vec(&json!({"traceEvents": events})).expect("it is JSON")
}

fn process_name(process: usize, name: String) -> Value {
    json!({"ph": "M", "pid": process, "name": "process_name", "args": {"name": name}})
}
