//! A query's trace is stored beside its answer, so that any node can serve it, and goes with that.
//! A quick query stores none, and has one made from its record.

use std::time::Duration;

use bytes::Bytes;
use contrail_api::ApiError;
use contrail_engine::QueryId;
use serde_json::json;
use tokio::time::sleep;

use super::Queries;
use super::attempt::Attempt;
use super::record::Record;
use crate::stored::unavailable;

const SAVE_INTERVAL: Duration = Duration::from_secs(5);
/// A query is done a moment before its trace is stored.
const READ_PAUSES: [u64; 4] = [50, 100, 200, 400];
/// The format allows further members, which viewers show as metadata.
const MISSING: &str = r#"{"traceEvents":[],"missing":"the store has no sound trace of this job"}"#;

impl Queries {
    pub(crate) async fn trace(&self, id: QueryId) -> Result<Bytes, ApiError> {
        let record = self.snapshot(id).await?.record;
        if record.is_quick {
            return Ok(trace_of_quick(&record));
        }
        if let Some(monitor) = self.attempt(id).and_then(|attempt| attempt.monitor()) {
            return Ok(monitor.trace(&self.node_names()).into());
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
        let names = self.node_names();
        if let Ok(trace) = tokio::task::spawn_blocking(move || monitor.trace(&names)).await {
            let has_room = |bytes| self.charge_trace(id, record, bytes);
            _ = self.part_store(id).for_attempt(record.attempts).write_trace(trace, has_room).await;
        }
    }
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
