//! Reads how far a stopped member's write-ahead log goes. Debian ships no tool for that, and a
//! member without a quorum does not answer. This is needed only until etcd's data is disposable.
//!
//! A log file is a series of frames: eight bytes of length and padding, then a record. Each
//! record carries a checksum that runs on from the one before. The messages below are those of
//! etcd 3.4, with only the fields that we need.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use prost::Message;

use crate::guard::Position;

const METADATA: i64 = 1;
const ENTRY: i64 = 2;
const HARD_STATE: i64 = 3;
const CHECKSUM_SEED: i64 = 4;
const SNAPSHOT: i64 = 5;
/// The kind of an entry that holds a [`MembershipChange`].
const MEMBERSHIP_CHANGE: i32 = 1;
const ADD_VOTER: i32 = 0;
const REMOVE: i32 = 1;
const ADD_LEARNER: i32 = 3;
/// Release 0.3.0 gave this to a snapshot's file that etcd must not start from.
const SKIPPED_EXTENSION: &str = "skipped";

#[derive(Message)]
struct Record {
    #[prost(int64, tag = "1")]
    kind: i64,
    #[prost(uint32, tag = "2")]
    checksum: u32,
    #[prost(bytes, tag = "3")]
    data: Vec<u8>,
}

#[derive(Message)]
struct Metadata {
    #[prost(uint64, tag = "1")]
    member: u64,
}

#[derive(Message)]
struct Entry {
    #[prost(int32, tag = "1")]
    kind: i32,
    #[prost(uint64, tag = "2")]
    term: u64,
    #[prost(uint64, tag = "3")]
    index: u64,
    #[prost(bytes, tag = "4")]
    data: Vec<u8>,
}

#[derive(Message)]
struct MembershipChange {
    #[prost(int32, tag = "2")]
    kind: i32,
    #[prost(uint64, tag = "3")]
    member: u64,
}

#[derive(Clone, Message)]
struct HardState {
    #[prost(uint64, tag = "1")]
    term: u64,
    #[prost(uint64, tag = "2")]
    vote: u64,
    #[prost(uint64, tag = "3")]
    commit: u64,
}

#[derive(Message)]
struct Snapshot {
    #[prost(uint64, tag = "1")]
    index: u64,
    #[prost(uint64, tag = "2")]
    term: u64,
}

/// A snapshot file, and the snapshot inside it, which in turn holds the [`SnapshotMetadata`].
#[derive(Message)]
struct Wrapper {
    #[prost(bytes, tag = "2")]
    inner: Vec<u8>,
}

#[derive(Message)]
struct SnapshotMetadata {
    #[prost(message, required, tag = "1")]
    membership: Membership,
}

#[derive(Message)]
struct Membership {
    #[prost(uint64, repeated, tag = "2")]
    learners: Vec<u64>,
}

/// A log, up to its first torn or damaged record.
#[derive(Debug, Default)]
pub(super) struct Log {
    member: u64,
    last_entry: Option<Position>,
    state: HardState,
    /// By index, the entries and snapshots that say whether this member votes.
    votes: BTreeMap<u64, bool>,
    /// The indices of the entries that remove another member.
    removals: BTreeSet<u64>,
    /// By index, the terms of the entries and of the last snapshot.
    terms: BTreeMap<u64, u64>,
    end: End,
}

/// Where the next record would go.
#[derive(Debug, Default)]
struct End {
    file: PathBuf,
    offset: usize,
    checksum: u32,
}

impl Log {
    /// `data` is etcd's data folder.
    pub(super) fn read(data: &Path) -> Result<Log> {
        let (mut log, mut snapshots) = (Log::default(), Vec::new());
        for file in files(&data.join("member/wal"))? {
            let bytes = fs::read(&file)?;
            log.end = End { file, ..End::default() };
            while let Some(record) = log.end.next_record(&bytes) {
                let data = &record.data[..];
                match record.kind {
                    METADATA => log.member = Metadata::decode(data)?.member,
                    ENTRY => log.add_entry(&Entry::decode(data)?)?,
                    HARD_STATE => log.state = HardState::decode(data)?,
                    SNAPSHOT => snapshots.push(Snapshot::decode(data)?),
                    _ => {}
                }
            }
        }
        // Etcd ignores a snapshot whose receipt was cut short before the commit index reached it.
        snapshots.retain(|snapshot| (1..=log.state.commit).contains(&snapshot.index));
        let file_of = |Snapshot { index, term }: &Snapshot| {
            data.join(format!("member/snap/{term:016x}-{index:016x}.snap"))
        };
        snapshots.retain(|it| {
            file_of(it).exists() || !file_of(it).with_extension(SKIPPED_EXTENSION).exists()
        });
        if let Some(last @ &Snapshot { index, term }) = snapshots.last() {
            let learners = learners_in(&file_of(last)).context("the last snapshot is damaged")?;
            log.votes.insert(index, !learners.contains(&log.member));
            log.terms.insert(index, term);
            log.last_entry = log.last_entry.max(Some(Position(term, index)));
        }
        Ok(log)
    }

    fn add_entry(&mut self, entry: &Entry) -> Result<()> {
        self.last_entry = Some(Position(entry.term, entry.index));
        // An entry replaces all from its index on.
        self.votes.split_off(&entry.index);
        self.removals.split_off(&entry.index);
        self.terms.insert(entry.index, entry.term);
        if entry.kind == MEMBERSHIP_CHANGE {
            let change = MembershipChange::decode(&entry.data[..])?;
            if change.member == self.member && matches!(change.kind, ADD_VOTER | ADD_LEARNER) {
                self.votes.insert(entry.index, change.kind == ADD_VOTER);
            } else if change.member != self.member && change.kind == REMOVE {
                self.removals.insert(entry.index);
            }
        }
        Ok(())
    }

    /// The term and index of the last entry. It is None unless the log gives this member a vote:
    /// until then no write was acknowledged on the strength of this log, and it could not lead.
    pub(super) fn position(&self) -> Option<Position> {
        self.last_entry.filter(|_| self.promotion().is_some())
    }

    /// The last entry that this member knows to be committed.
    pub(super) fn committed(&self) -> Position {
        let entry = self.terms.get_key_value(&self.state.commit);
        entry.map(|(&index, &term)| Position(term, index)).unwrap_or_default()
    }

    pub(super) fn has_commit(&self) -> bool {
        self.state.commit > 0
    }

    fn promotion(&self) -> Option<u64> {
        self.votes.last_key_value().filter(|(_, votes)| **votes).map(|(index, _)| *index)
    }

    fn last_removal(&self) -> Option<u64> {
        self.removals.last().copied()
    }

    /// Notes as committed the changes of the members that a leader must know of before it calls its
    /// seconds. Only for the furthest log, which will prevail whole.
    ///
    /// Without its own promotion it could not campaign. Without another member's removal it could
    /// call that member, whose copy would then outrank the other logs and yet could never lead.
    pub(super) fn commit_membership(&self) -> Result<()> {
        let last = self.promotion().max(self.last_removal());
        let Some(commit) = last.filter(|&index| index > self.state.commit) else {
            return Ok(());
        };
        let data = HardState { commit, ..self.state.clone() }.encode_to_vec();
        let checksum = crc32c::crc32c_append(self.end.checksum, &data);
        let mut record = Record { kind: HARD_STATE, checksum, data }.encode_to_vec();
        let (length, padding) = (record.len() as u64, record.len().wrapping_neg() % 8);
        let header = if padding == 0 { length } else { length | (0x80 | padding as u64) << 56 };
        record.resize(record.len() + padding, 0);
        let file = fs::File::options().write(true).open(&self.end.file)?;
        file.set_len(self.end.offset as u64)?;
        file.write_all_at(&[&header.to_le_bytes()[..], &record].concat(), self.end.offset as u64)?;
        Ok(file.sync_all()?)
    }
}

impl End {
    fn next_record(&mut self, file: &[u8]) -> Option<Record> {
        let (header, rest) = file.get(self.offset..)?.split_first_chunk::<8>()?;
        let length = usize::try_from(u64::from_le_bytes(*header) << 8 >> 8).ok()?;
        let frame = rest.get(..length + usize::from(header[7] & 7)).filter(|_| length > 0)?;
        let record = Record::decode(&frame[..length]).ok()?;
        let expected = crc32c::crc32c_append(self.checksum, &record.data);
        if record.kind != CHECKSUM_SEED && record.checksum != expected {
            return None;
        }
        (self.offset, self.checksum) = (self.offset + header.len() + frame.len(), record.checksum);
        Some(record)
    }
}

/// Etcd makes the folder by a rename, once the first file is in it.
fn files(folder: &Path) -> Result<Vec<PathBuf>> {
    if !folder.try_exists()? {
        return Ok(Vec::new());
    }
    let paths = fs::read_dir(folder)?.map(|entry| Ok(entry?.path()));
    let mut files = paths.collect::<Result<Vec<_>>>()?;
    files.retain(|path| path.extension().is_some_and(|extension| extension == "wal"));
    files.sort();
    Ok(files)
}

fn learners_in(snapshot: &Path) -> Result<Vec<u64>> {
    let file = Wrapper::decode(&fs::read(snapshot)?[..])?;
    let snapshot = Wrapper::decode(&file.inner[..])?;
    Ok(SnapshotMetadata::decode(&snapshot.inner[..])?.membership.learners)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Role;
    use crate::site::holds_within;
    use crate::testing::TestCluster;

    const PATIENCE: std::time::Duration = std::time::Duration::from_secs(240);

    /// Cuts the log of the member's one store at the entry that promotes it.
    fn cut_at_promotion(cluster: &TestCluster, name: &str, keeps_promotion: bool) -> PathBuf {
        cut_at(cluster, name, Log::promotion, keeps_promotion)
    }

    fn cut_at(
        cluster: &TestCluster,
        name: &str,
        entry: fn(&Log) -> Option<u64>,
        keeps_entry: bool,
    ) -> PathBuf {
        let stores = fs::read_dir(cluster.status(name).unwrap().data).unwrap();
        let mut stores = stores.map(|entry| entry.unwrap().path().join("etcd"));
        let data = stores.find(|path| path.exists()).unwrap();
        let log = Log::read(&data).unwrap();
        let (bytes, mut end) = (fs::read(&log.end.file).unwrap(), End::default());
        let length = loop {
            let (before, record) = (end.offset, end.next_record(&bytes).unwrap());
            let index = || Entry::decode(&record.data[..]).unwrap().index;
            if record.kind == ENTRY && Some(index()) == entry(&log) {
                break if keeps_entry { end.offset } else { before };
            }
        };
        fs::write(&log.end.file, &bytes[..length]).unwrap();
        // The database is ahead of the shortened log. Etcd builds it again from the log.
        fs::remove_file(data.join("member/snap/db")).unwrap();
        data
    }

    #[test]
    fn a_log_counts_and_can_lead_from_the_entry_that_promotes_its_member() {
        let cluster = TestCluster::etcd(0).unwrap();
        assert!(holds_within(PATIENCE, || cluster.etcd_put("key", "saved").is_ok()));
        for name in ["etcd-1", "etcd-2"] {
            cluster.kill(name).unwrap();
            cluster.start(name).unwrap();
        }
        cluster.kill_all().unwrap();
        fs::remove_dir_all(cluster.status("etcd-0").unwrap().data).unwrap();
        let learner = cut_at_promotion(&cluster, "etcd-1", false);
        assert_eq!(Log::read(&learner).unwrap().position(), None);
        let promoted = Log::read(&cut_at_promotion(&cluster, "etcd-2", true)).unwrap();
        assert!(promoted.promotion() > Some(promoted.state.commit));

        for name in ["etcd-0", "etcd-1", "etcd-2"] {
            cluster.begin_start(name).unwrap();
        }
        let asks = || cluster.status("etcd-2").unwrap().detail.contains("for an operator");
        assert!(holds_within(PATIENCE, asks));
        cluster.accept_loss("etcd-2").unwrap();
        cluster.start_roles(&[Role::Etcd]).unwrap();
        let is_saved = || cluster.etcd_get("key").is_ok_and(|value| value.unwrap() == "saved");
        assert!(holds_within(PATIENCE, is_saved));
    }

    /// With etcd-1 away, the member that is removed is the only one that the leader could call.
    #[test]
    fn a_member_that_the_leaders_log_removes_is_not_called_as_a_second() {
        let cluster = TestCluster::etcd(0).unwrap();
        assert!(holds_within(PATIENCE, || cluster.etcd_put("key", "saved").is_ok()));
        cluster.kill("etcd-2").unwrap();
        assert!(holds_within(PATIENCE, || cluster.etcd_remove("etcd-2").is_ok()));
        cluster.kill_all().unwrap();
        let log = Log::read(&cut_at(&cluster, "etcd-0", Log::last_removal, true)).unwrap();
        assert!(log.last_removal() > Some(log.state.commit));

        let detail = || cluster.status("etcd-0").unwrap().detail;
        let furthest = || {
            let stores = fs::read_dir(cluster.status("etcd-2").unwrap().data).unwrap().flatten();
            stores.filter_map(|store| Log::read(&store.path().join("etcd")).ok()?.position()).max()
        };
        ["etcd-0", "etcd-2"].iter().for_each(|name| cluster.begin_start(name).unwrap());
        assert!(holds_within(PATIENCE, || detail().contains("for etcd-1: without a quorum")));
        assert!(holds_within(PATIENCE, || cluster.accept_loss("etcd-0").is_ok()));
        assert!(holds_within(PATIENCE, || {
            let has_found_no_second = detail().contains("must be present");
            assert!(furthest() < log.position(), "etcd-2 has copied the log that removes it");
            has_found_no_second
        }));
        cluster.start_roles(&[Role::Etcd]).unwrap();
        let is_saved = || cluster.etcd_get("key").is_ok_and(|value| value.unwrap() == "saved");
        assert!(holds_within(PATIENCE, is_saved));
    }
}
