//! A query's trace is stored beside its answer, so that any node can serve it, and goes with that.
//! It has the traces of the latest earlier attempts in it. A quick query stores none, and has one made from its record.

use std::time::Duration;

use bytes::Bytes;
use contrail_api::ApiError;
use contrail_engine::QueryId;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use super::Queries;
use super::attempt::Attempt;
use super::record::Record;
use crate::stored::unavailable;

const SAVE_INTERVAL: Duration = Duration::from_secs(5);
/// A query is done a moment before its trace is stored.
const READ_PAUSES: [u64; 4] = [50, 100, 200, 400];
/// The format allows further members, which viewers show as metadata.
const MISSING: &str = r#"{"traceEvents":[],"missing":"the store has no sound trace of this job"}"#;
const EARLIER_ATTEMPTS: &str = "earlierAttempts";
/// Those of a full-size link have about 4 MB each.
const EARLIER_ATTEMPTS_MAX: usize = 4;
const EARLIER_BYTES_MAX: usize = 8 << 20;

impl Queries {
    pub(crate) async fn trace(&self, id: QueryId) -> Result<Bytes, ApiError> {
        let record = self.snapshot(id).await?.record;
        if record.is_quick {
            return Ok(trace_of_quick(&record));
        }
        if let Some(attempt) = self.attempt(id)
            && let Some(monitor) = attempt.monitor()
        {
            let earlier = timeout(SAVE_INTERVAL, self.earlier_traces(id, &record, &attempt)).await;
            let earlier = earlier.ok().flatten().unwrap_or_default();
            return Ok(with_earlier(monitor.trace(&self.node_names()), &earlier).into());
        }
        let part_store = self.part_store(id).for_attempt(record.attempts);
        for pause in READ_PAUSES {
            if let Some(trace) = part_store.read_trace().await.map_err(unavailable)? {
                return Ok(trace);
            }
            sleep(Duration::from_millis(pause)).await;
        }
        Ok(part_store.read_latest_trace().await.map_err(unavailable)?.unwrap_or(MISSING.into()))
    }

    /// Never returns.
    pub(super) async fn keep_saving_trace(&self, id: QueryId, record: &Record, attempt: &Attempt) {
        loop {
            sleep(SAVE_INTERVAL).await;
            self.save_trace(id, record, attempt).await;
        }
    }

    pub(super) async fn save_trace(&self, id: QueryId, record: &Record, attempt: &Attempt) {
        let Some(monitor) = attempt.monitor() else { return };
        // Saving deletes their own objects.
        let Some(earlier) = self.earlier_traces(id, record, attempt).await else { return };
        let names = self.node_names();
        let spell = move || with_earlier(monitor.trace(&names), &earlier);
        if let Ok(trace) = tokio::task::spawn_blocking(spell).await {
            let has_room = |bytes| self.charge_trace(id, record, bytes);
            _ = self.part_store(id).for_attempt(record.attempts).write_trace(trace, has_room).await;
        }
    }

    /// As the members of a JSON array. `None` if the store does not answer.
    async fn earlier_traces(&self, id: QueryId, record: &Record, own: &Attempt) -> Option<Bytes> {
        if record.attempts <= 1 {
            return Some(Bytes::new());
        }
        let read = async || {
            let last = self.part_store(id).read_latest_trace().await.map_err(drop)?;
            let list = move || last.map(|last| list_attempts(&last)).unwrap_or_default();
            tokio::task::spawn_blocking(list).await.map(Bytes::from).map_err(drop)
        };
        own.earlier_traces.get_or_try_init(read).await.ok().cloned()
    }
}

/// The attempt with this trace, and then as many of those before it as are kept.
fn list_attempts(trace: &[u8]) -> String {
    let Ok(Value::Object(mut last)) = serde_json::from_slice(trace) else { return String::new() };
    let before = match last.remove(EARLIER_ATTEMPTS) {
        Some(Value::Array(before)) => before,
        _ => Vec::new(),
    };
    let (all, mut bytes) = ([Value::Object(last)].into_iter().chain(before), 0);
    let kept = all.take(EARLIER_ATTEMPTS_MAX).map(|it| it.to_string()).take_while(|text| {
        bytes += text.len();
        bytes <= EARLIER_BYTES_MAX
    });
    Vec::from_iter(kept).join(",")
}

fn with_earlier(mut trace: Vec<u8>, earlier: &[u8]) -> Vec<u8> {
    if !earlier.is_empty() && trace.pop_if(|last| *last == b'}').is_some() {
        trace.extend([format!(r#","{EARLIER_ATTEMPTS}":["#).as_bytes(), earlier, b"]}"].concat());
    }
    trace
}

/// It ran one task, on its coordinator.
fn trace_of_quick(record: &Record) -> Bytes {
    let ending = record.state.ending().expect("a quick query is done");
    let milliseconds = ending.unix_milliseconds.saturating_sub(record.submitted_unix_milliseconds);
    let cpu_seconds = ending.progress.as_ref().map(|progress| progress.core_seconds);
    let events = json!([
        {"ph": "M", "pid": 1, "name": "process_name", "args": {"name": record.coordinator}},
        {
            "ph": "X", "pid": 1, "tid": 0, "name": "read", "args": {"cpu_seconds": cpu_seconds},
            "ts": 0, "dur": milliseconds.saturating_mul(1000),
        },
    ]);
    json!({"traceEvents": events}).to_string().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trace_has_those_of_the_latest_earlier_attempts() {
        let own = |attempt: usize| json!({"traceEvents": [attempt]});
        let last = (1..=7).fold(Vec::new(), |last, attempt| {
            with_earlier(own(attempt).to_string().into(), list_attempts(&last).as_bytes())
        });
        let expected = json!({"traceEvents": [7], EARLIER_ATTEMPTS: ([6, 5, 4, 3].map(own))});
        assert_eq!(serde_json::from_slice::<Value>(&last).unwrap(), expected);
    }
}
