//! Finds damage in a member's database, and corrects flipped bits in its keys.
//!
//! etcd does not check that file, and a member that starts empty copies the leader's. So one bad sector
//! would spread to all members, unless the soundest leads.
//!
//! etcd makes its index from the keys when it starts. A flipped key then hides its entry, or shows the
//! revision before it, and no reader can tell. So the keys are corrected before a start.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use contrail_etcd::checksum::{self, Integrity};
use prost::Message;

use super::client::Connection;
use super::database::Database;
use crate::guard::Damage;

/// Etcd's own buckets that it cannot do without, beside `meta` and `key`.
const SMALL_BUCKETS: [&[u8]; 3] = [b"lease", b"members", b"cluster"];

#[derive(Debug, Default)]
pub(super) struct Findings {
    /// True keys, each with its place in the file.
    corrections: Vec<(u64, Vec<u8>)>,
    damaged_records: u32,
    /// By key, the records of which only the value is damaged, and that no later write has replaced.
    damaged_values: HashMap<Vec<u8>, Record>,
}

/// One write to a key. A deletion has only the key.
#[derive(Message)]
pub(super) struct Record {
    #[prost(bytes, tag = "1")]
    pub key: Vec<u8>,
    #[prost(int64, tag = "2")]
    create_revision: i64,
    #[prost(uint64, tag = "3")]
    pub mod_revision: u64,
    #[prost(int64, tag = "4")]
    version: i64,
    #[prost(bytes, tag = "5")]
    pub value: Vec<u8>,
    #[prost(uint64, tag = "6")]
    lease: u64,
}

/// Follows the records in the order of their revisions.
#[derive(Default)]
struct History {
    /// A record up to this revision may have lost the one before it.
    compacted_through: u64,
    /// The keys that exist, with the revisions that created them.
    live: HashMap<Vec<u8>, i64>,
}

enum Verdict {
    Sound,
    /// With the true key.
    FlippedKey(Vec<u8>),
    /// The record has its place in its key's history, but the value does not pass its check.
    DamagedValue,
    Damaged,
}

/// What a learner would get from a running `member`. The copy that is examined lies in `scratch`.
pub(super) fn in_service(member: &Connection<'_>, scratch: &Path) -> Result<Damage> {
    let findings = Findings::of_running(member, scratch)?;
    Ok(Damage(findings.beyond_repair().0.saturating_add(findings.corrections.len() as u32)))
}

/// The same writes as those of `damaged`, where the database in `file` has them sound.
pub(super) fn sound_copies(file: &File, damaged: Vec<Record>) -> Vec<Record> {
    let identity = |it: &Record| {
        (it.key.clone(), it.create_revision, it.mod_revision, it.version, it.value.len())
    };
    let (wanted, mut found) = (HashSet::<_>::from_iter(damaged.iter().map(identity)), Vec::new());
    if let Some(database) = Database::open(file).ok().filter(|_| !wanted.is_empty()) {
        // That file may have damage of its own, which ends the search.
        let _ = database.visit_bucket(b"key", &mut |_, stored| {
            let record = Record::decode(stored.bytes).ok();
            found
                .extend(record.filter(|it| wanted.contains(&identity(it)) && it.has_sound_value()));
            Ok(())
        });
    }
    found
}

/// Returns how many keys were corrected. The member must be stopped.
pub(super) fn repair(path: &Path) -> Result<usize> {
    let file = File::options().read(true).write(true).open(path)?;
    let corrections = Findings::of(&file).corrections;
    corrections.iter().try_for_each(|(offset, key)| file.write_all_at(key, *offset))?;
    file.sync_all()?;
    Ok(corrections.len())
}

impl Findings {
    pub(super) fn of(file: &File) -> Findings {
        let mut findings = Findings::default();
        if findings.gather(file).is_err() {
            findings.damaged_records = Damage::TOTAL.0;
        }
        findings
    }

    pub(super) fn of_running(member: &Connection<'_>, scratch: &Path) -> Result<Findings> {
        let copy = tempfile::tempfile_in(scratch)?;
        member.copy_database(&copy)?;
        Ok(Findings::of(&copy))
    }

    pub(super) fn beyond_repair(&self) -> Damage {
        Damage(self.damaged_records.saturating_add(self.damaged_values.len() as u32))
    }

    pub(super) fn into_damaged_values(self) -> Vec<Record> {
        self.damaged_values.into_values().collect()
    }

    fn gather(&mut self, file: &File) -> Result<()> {
        let (database, mut history) = (Database::open(file)?, History::default());
        database.visit_bucket(b"meta", &mut |name, value| {
            if name == b"scheduledCompactRev" {
                history.compacted_through = revision(value.bytes)?;
            }
            Ok(())
        })?;
        let (mut last_name, mut leased) = (Vec::new(), HashMap::new());
        database.visit_bucket(b"key", &mut |name, stored| {
            ensure!(*name > *last_name, "the revisions are out of order");
            last_name = name.to_vec();
            let record = Record::decode(stored.bytes)?;
            match record.lease {
                0 => leased.remove(&record.key),
                lease => leased.insert(record.key.clone(), lease),
            };
            self.damaged_values.remove(&record.key);
            match history.add(revision(name)?, &record) {
                Verdict::Sound => {}
                Verdict::FlippedKey(key) => {
                    // The key is the first field, after its tag and its length.
                    let start = 1 + prost::length_delimiter_len(key.len());
                    self.corrections.push((stored.offset + start as u64, key));
                }
                Verdict::DamagedValue => {
                    drop(self.damaged_values.insert(record.key.clone(), record))
                }
                Verdict::Damaged => self.damaged_records += 1,
            }
            Ok(())
        })?;
        let mut leases = HashSet::new();
        database.visit_bucket(b"lease", &mut |name, _| {
            leases.insert(name.to_vec());
            Ok(())
        })?;
        // Such a key would never expire.
        leased.retain(|key, lease| {
            history.live.contains_key(key) && !leases.contains(&lease.to_be_bytes()[..])
        });
        self.damaged_records += leased.len() as u32;
        SMALL_BUCKETS.iter().try_for_each(|bucket| {
            database.visit_bucket(bucket, &mut |_, value| {
                ensure!(value.bytes.iter().any(|&byte| byte != 0), "an entry is blank");
                Ok(())
            })
        })
    }
}

fn revision(bytes: &[u8]) -> Result<u64> {
    Ok(u64::from_be_bytes(*bytes.first_chunk().context("a revision is damaged")?))
}

impl Record {
    fn has_sound_value(&self) -> bool {
        match checksum::strip(&self.key, &self.value).1 {
            Integrity::Sound | Integrity::Corrected => true,
            Integrity::Unchecked => !checksum::is_malformed(&self.key, &self.value),
            Integrity::Damaged => false,
        }
    }
}

impl History {
    fn add(&mut self, revision: u64, record: &Record) -> Verdict {
        let verdict = self.judge(revision, record);
        let key = match &verdict {
            Verdict::FlippedKey(key) => key.clone(),
            _ => record.key.clone(),
        };
        match record.version {
            0 => self.live.remove(&key),
            _ => self.live.insert(key, record.create_revision),
        };
        verdict
    }

    fn judge(&self, revision: u64, record: &Record) -> Verdict {
        let integrity = |key: &[u8]| checksum::strip(key, &record.value).1;
        let is_deletion = record.version == 0;
        // A write that does not create its key must continue one that exists.
        let continues = |key: &[u8]| {
            self.live
                .get(key)
                .is_some_and(|&created| is_deletion || created == record.create_revision)
        };
        let must_continue = record.version != 1 && revision > self.compacted_through;
        let is_orphan = must_continue && !continues(&record.key);
        let is_misplaced = !is_deletion && record.mod_revision != revision;
        let true_key = match integrity(&record.key) {
            Integrity::Damaged => only_flip(&record.key, |key| integrity(key) == Integrity::Sound),
            Integrity::Unchecked if is_orphan => only_flip(&record.key, continues),
            Integrity::Unchecked if checksum::is_malformed(&record.key, &record.value) => None,
            _ if is_orphan || is_misplaced => None,
            _ => return Verdict::Sound,
        };
        let kind = if is_orphan || is_misplaced { Verdict::Damaged } else { Verdict::DamagedValue };
        true_key.map_or(kind, Verdict::FlippedKey)
    }
}

/// The key that differs from `key` in one bit and `fits`, unless there are several.
fn only_flip(key: &[u8], fits: impl Fn(&[u8]) -> bool) -> Option<Vec<u8>> {
    let flip = |bit: usize| {
        let mut flipped = key.to_vec();
        flipped[bit / 8] ^= 1 << (bit % 8);
        flipped
    };
    let mut fitting = (0..key.len() * 8).map(flip).filter(|key| fits(key));
    fitting.next().filter(|_| fitting.next().is_none())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The correction of a deletion of `deleted`, at revision 9, where `existing` exist.
    fn correction(existing: &[&str], deleted: &str, compacted_through: u64) -> Option<Vec<u8>> {
        let live = existing.iter().map(|key| (key.as_bytes().to_vec(), 1)).collect();
        let deletion = Record { key: deleted.into(), ..Record::default() };
        match (History { compacted_through, live }).add(9, &deletion) {
            Verdict::FlippedKey(key) => Some(key),
            _ => None,
        }
    }

    #[test]
    fn a_deletions_key_is_corrected_only_if_one_key_can_be_meant() {
        assert_eq!(correction(&["0"], "1", 8), Some(b"0".to_vec()));
        assert_eq!(correction(&["0", "1"], "1", 8), None);
        assert_eq!(correction(&["0", "3"], "1", 8), None);
        assert_eq!(correction(&["0"], "1", 9), None);
    }
}
