//! The keys of queries and links in etcd.
//!
//! | key, below `/contrail/` | exists | value |
//! |---|---|---|
//! | `queries/ID` | until the query expires | its record |
//! | `keys/HASH` | likewise | the ID that a user's idempotency key made |
//! | `links/RECORDING/POLICY` | while that is being linked | the link's ID, so there is one at a time; void once that has ended; its revision is that of the last join |
//! | `running/USER/ID` | while it needs a coordinator | its share |
//! | `running/USER/read-LEASE` | while a range of an on-demand answer is read, under that lease | likewise |
//! | `owners/ID` | while it has one, under a lease | the coordinator |
//! | `ended/ID` | while it needs none | its user; the revision gives its age |
//! | `ended-links/ID` | the same for a link, so that links displace no query | likewise |
//! | `past-links/RECORDING/POLICY/ID` | from a link's end until it expires | `over_budget` if it failed so, or nothing; they are counted |
//! | `large/USER/ID` | until a large query expires | nothing; they are counted |
//! | `answers/ID` | once a query is done | the answer's index, or a small answer itself |
//! | `answer-sizes/USER/ID` | while its answer has parts that are wanted | their bytes in the store |
//! | `answer-sizes/USER/ID-trace` | until a query with a large trace expires | likewise |
//! | `marks/ID` | while it needs a coordinator, once it has run for a while | its furthest advance |
//! | `debts/ID` | from a job's end until the store has that and its answer, or it expires; also while a flow runs | the recordings that it pins |
//! | `leftovers/ID` | from an end with no stored answer until its parts are deleted | nothing |
//! | `strays/ID` | while the store has parts of a query that etcd has lost | nothing; the revision orders expiry |
//! | `divisions/ID` | from when its ranges are first asked for, until it expires | the sinks that they divide |

use contrail_api::{ApiError, ErrorCode};
use contrail_engine::QueryId;
use contrail_etcd::{KeyValue, LeaseId};
use contrail_query::Policy;
use contrail_recording::RecordingId;

use crate::queries::record::{Job, Record};
use crate::stored::decode;

pub(super) const QUERIES: &str = contrail_catalog::QUERIES_PREFIX;
pub(super) const RUNNING: &str = "/contrail/running/";
pub(super) const OWNERS: &str = "/contrail/owners/";
pub(super) const ENDED: &str = "/contrail/ended/";
pub(super) const ENDED_LINKS: &str = "/contrail/ended-links/";
pub(super) const PAST_LINKS: &str = "/contrail/past-links/";
pub(super) const ANSWERS: &str = "/contrail/answers/";
pub(super) const LARGE: &str = "/contrail/large/";
pub(super) const ANSWER_SIZES: &str = "/contrail/answer-sizes/";
pub(super) const MARKS: &str = "/contrail/marks/";
pub(super) const DEBTS: &str = "/contrail/debts/";
pub(super) const LEFTOVERS: &str = "/contrail/leftovers/";
pub(super) const STRAYS: &str = "/contrail/strays/";
pub(super) const DIVISIONS: &str = "/contrail/divisions/";

/// The key under which a user's idempotency key is kept.
pub(in crate::queries) fn idempotency_key(user: &str, key: &[u8]) -> String {
    format!("/contrail/keys/{}", blake3::hash(&[user.as_bytes(), b"/", key].concat()))
}

pub(in crate::queries) fn trace_name(id: QueryId) -> String {
    format!("{id}-trace")
}

pub(in crate::queries) fn link_key(recording: RecordingId, policy: Policy) -> String {
    format!("/contrail/links/{recording}/{policy}")
}

pub(super) fn key(prefix: &str, name: impl std::fmt::Display) -> String {
    format!("{prefix}{name}")
}

pub(super) fn running_prefix(user: &str) -> String {
    format!("{RUNNING}{user}/")
}

/// It does not end in an ID, so no reaper takes it for an orphan.
pub(super) fn read_key(user: &str, lease: LeaseId) -> String {
    format!("{}read-{:x}", running_prefix(user), lease.0)
}

pub(super) fn ended_prefix(record: &Record) -> &'static str {
    match record.job {
        Job::Query(_) => ENDED,
        Job::Link(_) => ENDED_LINKS,
    }
}

pub(super) fn past_links_prefix(link: &Record) -> String {
    format!("{PAST_LINKS}{}/{}/", link.recording(), link.policy())
}

pub(super) fn large_prefix(record: &Record) -> String {
    format!("{LARGE}{}/", record.user)
}

pub(super) fn answer_sizes_prefix(user: &str) -> String {
    format!("{ANSWER_SIZES}{user}/")
}

pub(super) fn id_in(entry: &KeyValue) -> Result<QueryId, ApiError> {
    let key = String::from_utf8_lossy(entry.key());
    id_from(key.rsplit('/').next().unwrap_or_default().into())
}

/// The ID that an idempotency key or a link's key has as its value.
pub(super) fn id_under(entry: &KeyValue) -> Result<QueryId, ApiError> {
    id_from(decode(entry)?)
}

fn id_from(text: String) -> Result<QueryId, ApiError> {
    let unreadable = format!("etcd holds {text} where a query's ID should be");
    text.parse().map_err(|_| ApiError::new(ErrorCode::Internal, unreadable))
}
