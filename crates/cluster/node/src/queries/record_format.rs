//! A [`Record`] as JSON in etcd. Nodes of two releases read each other's during an upgrade, so a
//! field is never renamed or dropped, and a new one needs a default.

use std::sync::Arc;

use contrail_api::{AnswerSummary, ApiError, KeptFrom, LengthCounts, Progress};
use contrail_catalog::UploadId;
use contrail_etcd::Era;
use contrail_query::Query;
use contrail_recording::RecordingId;
use serde::{Deserialize, Serialize};

use super::across::SavedAcross;
use super::failures::FailureHistory;
use super::record::{Job, Question, Record, Share};
use super::state::{Answered, Ending, State};

#[derive(Serialize, Deserialize)]
pub(super) struct StoredRecord {
    #[serde(default)]
    kind: StoredKind,
    user: String,
    #[serde(default)]
    by_administrator: bool,
    #[serde(default)]
    token: Option<String>,
    idempotency_key: String,
    recording: RecordingId,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    claims: Vec<UploadId>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    granted_by: Option<UploadId>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    kept_from: Option<KeptFrom>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    counts: Option<LengthCounts>,
    #[serde(with = "contrail_query::json")]
    query: Query,
    #[serde(default)]
    cold: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    across: Option<Arc<SavedAcross>>,
    share: Share,
    submitted_unix_milliseconds: u64,
    coordinator: String,
    attempts: u32,
    failures: FailureHistory,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    quick: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    first_era: Option<Era>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    last_era: Option<Era>,
    /// This and the next two are the [`State`].
    #[serde(default)]
    committed_digest: Option<AnswerSummary>,
    ending: Option<StoredEnding>,
    repairing: bool,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum StoredKind {
    #[default]
    Query,
    Link,
    /// Release 0.2.0 stored it under the other name.
    #[serde(rename = "flow-2", alias = "flow")]
    Flow,
}

#[derive(Serialize, Deserialize)]
struct StoredEnding {
    outcome: Result<AnswerSummary, ApiError>,
    progress: Option<Progress>,
    unix_milliseconds: u64,
}

impl From<StoredRecord> for Record {
    fn from(stored: StoredRecord) -> Record {
        let StoredRecord { recording, query, cold, across, .. } = stored;
        let state = match stored.ending {
            None => stored.committed_digest.map_or(State::Running, State::Promised),
            Some(StoredEnding { outcome, progress, unix_milliseconds }) => {
                let (ending, is_owed) =
                    (Ending { progress, unix_milliseconds }, stored.committed_digest.is_some());
                match outcome {
                    Err(error) => State::Failed(error, ending),
                    Ok(summary) if stored.repairing => {
                        State::Repairing(Answered { summary, is_owed, ending })
                    }
                    Ok(_) if stored.kind == StoredKind::Link => State::Linked(ending),
                    Ok(summary) => State::Done(Answered { summary, is_owed, ending }),
                }
            }
        };
        Record {
            job: match stored.kind {
                StoredKind::Query | StoredKind::Flow => {
                    Job::Query(Question { recording, query, cold, across })
                }
                StoredKind::Link => Job::link(recording, query.policy),
            },
            state,
            user: stored.user,
            by_administrator: stored.by_administrator,
            token: stored.token,
            idempotency_key: stored.idempotency_key,
            claims: stored.claims,
            granted_by: stored.granted_by,
            kept_from: stored.kept_from,
            counts: stored.counts,
            stand_in: None,
            share: stored.share,
            submitted_unix_milliseconds: stored.submitted_unix_milliseconds,
            coordinator: stored.coordinator,
            attempts: stored.attempts,
            failures: stored.failures,
            is_quick: stored.quick,
            first_era: stored.first_era,
            last_era: stored.last_era.unwrap_or_default(),
        }
    }
}

impl From<Record> for StoredRecord {
    fn from(record: Record) -> StoredRecord {
        let state = &record.state;
        let ending = state.result().zip(state.ending().cloned());
        StoredRecord {
            kind: match record.job {
                Job::Query(Question { across: None, .. }) => StoredKind::Query,
                Job::Query(_) => StoredKind::Flow,
                Job::Link(_) => StoredKind::Link,
            },
            across: record.across().map(|across| across.for_record_in(state)),
            recording: record.recording(),
            query: record.job.as_query(),
            cold: record.job.question().is_some_and(|question| question.cold),
            committed_digest: state.told_answer().filter(|_| state.is_owed()).cloned(),
            ending: ending.map(|(outcome, Ending { progress, unix_milliseconds })| StoredEnding {
                outcome,
                progress,
                unix_milliseconds,
            }),
            repairing: state.is_repairing(),
            user: record.user,
            by_administrator: record.by_administrator,
            token: record.token,
            idempotency_key: record.idempotency_key,
            claims: record.claims,
            granted_by: record.granted_by,
            kept_from: record.kept_from,
            counts: record.counts,
            share: record.share,
            submitted_unix_milliseconds: record.submitted_unix_milliseconds,
            coordinator: record.coordinator,
            attempts: record.attempts,
            failures: record.failures,
            quick: record.is_quick,
            first_era: record.first_era,
            last_era: Some(record.last_era).filter(|era| *era != Era::default()),
        }
    }
}

#[cfg(test)]
mod tests {
    use contrail_api::{Across, Direction};
    use contrail_flows::{Scope, Service};
    use contrail_query::{Policy, Range};

    use super::*;

    #[test]
    fn a_flow_that_never_stored_its_scope_keeps_it_in_its_record() {
        let (direction, ids) = (Direction::Sinks, [7, 8].map(|byte| RecordingId([byte; 32])));
        let [own, other] = ids.map(|id| Service::new(id, Range::ALL));
        let scope = Scope::new(direction, Policy::Data, Range::ALL, own, [other]).unwrap();
        let of_third_release = serde_json::json!({"asked": Across::new(direction), "scope": scope});
        let across = Some(serde_json::from_value(of_third_release).unwrap());
        let job = Job::Query(Question { across, ..Question::new(ids[0], Query::default()) });
        let ended = Record::new("ann".into(), "key".into(), job).cancelled_by("ann", None).unwrap();
        let read: Record = serde_json::from_value(serde_json::json!(ended)).unwrap();
        assert_eq!(read.across().unwrap().scope, scope);
    }

    #[test]
    fn a_flow_is_read_under_both_of_its_stored_names() {
        let (recording, direction) = (RecordingId([7; 32]), Direction::Sinks);
        let service = Service::new(recording, Range::ALL);
        let scope = Scope::new(direction, Policy::Data, Range::ALL, service, []).unwrap();
        let asked = Across::new(direction);
        let across = Some(SavedAcross::new(asked, scope, Vec::new()).into());
        let job = Job::Query(Question { across, ..Question::new(recording, Query::default()) });
        let stored = serde_json::json!(Record::new("ann".into(), "key".into(), job.clone()));
        for text in [stored.to_string(), stored.to_string().replace("flow-2", "flow")] {
            assert_eq!(serde_json::from_str::<Record>(&text).unwrap().job, job);
        }
    }
}
