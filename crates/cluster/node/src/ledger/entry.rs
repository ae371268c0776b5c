//! What the ledger holds, and how it is written as text.

use contrail_api::AuditEntry;
use contrail_etcd::Era;
use serde::{Deserialize, Serialize};

use crate::queries::{DivisionEntry, JobEntry};
use crate::stored::encode;
use crate::tokens::{Demotion, TokenEntry};

pub(super) const CHECKSUM_DIGITS: usize = 8;

/// One fact about a *subject*, which is a key in etcd.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Entry {
    Job(Box<JobEntry>),
    Token(Box<TokenEntry>),
    Division(DivisionEntry),
    Demotion(Demotion),
    /// etcd had this query in a later era than its first, so users may have seen it then.
    Presence {
        subject: String,
        era: Era,
    },
    /// The subject has expired, so all of its entries are void.
    Tombstone {
        subject: String,
        unix_seconds: u64,
    },
}

/// All that the ledger needs to know of an entry in order to keep it, enter it or drop it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Summary {
    pub(crate) subject: String,
    pub(crate) stage: Stage,
    /// Of a subject's entries in one [slot](Stage::slot), only the highest version is kept.
    pub(crate) version: Vec<u64>,
    /// A query's idempotency key, and the era in which the query was first saved. A rebuild enters every query
    /// that was acknowledged, and stores its [presence](Entry::Presence). So if the key made another query in
    /// an era that did not have this one, nobody was told of this one, and it is void.
    pub(crate) request: Option<(String, Era)>,
    /// Orders the entries of one stage as they are entered.
    pub(crate) unix_milliseconds: u64,
    /// When the subject expires without a tombstone.
    pub(crate) expires_unix_seconds: Option<u64>,
    /// The user whose share of the ledger it takes. An administrator has none.
    pub(crate) payer: Option<String>,
}

/// Entries are entered in this order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Stage {
    /// It describes the whole subject.
    #[default]
    Settled,
    /// The same for a job that still runs. A link that has ended must first free its key.
    Running,
    /// It adds something to a subject, which etcd must have by then.
    Amendment,
    /// This and the next are never entered.
    Presence,
    Tombstone,
}

/// What a line of an object turns out to be.
pub(super) enum Content {
    Entry(Entry),
    Audit(Box<AuditEntry>),
    /// It is sound, and so a later release has written it.
    Unknown,
    Damaged,
}

/// A line that only a round has.
#[derive(Serialize, Deserialize)]
struct AuditLine<T> {
    audit: T,
}

impl Entry {
    /// Leaves out audit entries, and the lines that are damaged.
    pub(crate) fn all_in(text: &[u8]) -> Vec<Entry> {
        sound_lines(text).flat_map(serde_json::from_str).collect()
    }

    pub(super) fn line(&self) -> Vec<u8> {
        line_of(&encode(self))
    }

    pub(super) fn summary(&self) -> Summary {
        match self {
            Entry::Job(job) => job.summary(),
            Entry::Token(token) => token.summary(),
            Entry::Division(division) => division.summary(),
            Entry::Demotion(demotion) => demotion.summary(),
            Entry::Presence { subject, era } => Summary {
                subject: subject.clone(),
                stage: Stage::Presence,
                version: vec![era.revision(0) as u64],
                ..Summary::default()
            },
            Entry::Tombstone { subject, unix_seconds } => Summary {
                subject: subject.clone(),
                stage: Stage::Tombstone,
                version: vec![*unix_seconds],
                unix_milliseconds: unix_seconds * 1000,
                ..Summary::default()
            },
        }
    }
}

impl Summary {
    pub(super) fn has_expired_by(&self, unix_seconds: u64) -> bool {
        self.expires_unix_seconds.is_some_and(|expiry| expiry <= unix_seconds)
    }
}

impl Stage {
    /// Entries replace each other only if their stages have the same slot.
    pub(super) fn slot(self) -> Stage {
        if self == Stage::Running { Stage::Settled } else { self }
    }
}

pub(super) fn audit_line(audit: &AuditEntry) -> Vec<u8> {
    line_of(&encode(&AuditLine { audit }))
}

/// Each line of an object, without the line break that begins it. No sound object or line is empty.
pub(super) fn lines_in(text: &[u8]) -> impl Iterator<Item = (&[u8], Content)> {
    let content_of = |line| {
        let Some(body) = sound_body(line) else { return Content::Damaged };
        let audit = |_| serde_json::from_str(body).map(|it: AuditLine<_>| Content::Audit(it.audit));
        serde_json::from_str(body).map(Content::Entry).or_else(audit).unwrap_or(Content::Unknown)
    };
    let lines = text.strip_prefix(b"\n").unwrap_or(text).split(|&byte| byte == b'\n');
    lines.map(move |line| (line, content_of(line)))
}

/// Lines move as bytes, since decoding them would drop the fields that a later release has added.
pub(super) fn push_line(text: &mut Vec<u8>, line: &[u8]) {
    text.push(b'\n');
    text.extend(line);
}

/// The bodies of the lines that are not damaged.
pub(crate) fn sound_lines(text: &[u8]) -> impl Iterator<Item = &str> {
    text.split(|&byte| byte == b'\n').filter_map(sound_body)
}

fn sound_body(line: &[u8]) -> Option<&str> {
    let (sum, body) = str::from_utf8(line).ok()?.split_at_checked(CHECKSUM_DIGITS)?;
    (checksum(body.as_bytes()) == sum).then_some(body)
}

fn line_of(body: &[u8]) -> Vec<u8> {
    [b"\n", checksum(body).as_bytes(), body].concat()
}

fn checksum(body: &[u8]) -> String {
    blake3::hash(body).to_hex()[..CHECKSUM_DIGITS].into()
}
