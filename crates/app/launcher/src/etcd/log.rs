//! Reads how far a stopped member's write-ahead log goes. Debian ships no tool for that, and a
//! member without a quorum does not answer.
//!
//! A log file is a series of frames: eight bytes of length and padding, then a record. Each
//! record carries a checksum that runs on from the one before.

use std::path::Path;

use anyhow::{Context, Result};
use prost::Message;

use crate::guard::Position;

const ENTRY: i64 = 2;
const HARD_STATE: i64 = 3;
const CHECKSUM_SEED: i64 = 4;
const SNAPSHOT: i64 = 5;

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
struct Entry {
    #[prost(uint64, tag = "2")]
    term: u64,
    #[prost(uint64, tag = "3")]
    index: u64,
}

#[derive(Message)]
struct HardState {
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

/// The term and index of the last entry. A torn or damaged record ends the log.
pub(super) fn position(folder: &Path) -> Result<Position> {
    let listing = std::fs::read_dir(folder).context("the log is missing")?;
    let mut files = listing.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    files.retain(|path| path.extension().is_some_and(|extension| extension == "wal"));
    files.sort();
    let (mut last_entry, mut commit, mut snapshots) = (None, 0, Vec::new());
    for path in files {
        for record in records(&std::fs::read(path)?) {
            match record.kind {
                ENTRY => {
                    let entry = Entry::decode(&record.data[..])?;
                    last_entry = Some(Position(entry.term, entry.index));
                }
                HARD_STATE => commit = HardState::decode(&record.data[..])?.commit,
                SNAPSHOT => snapshots.push(Snapshot::decode(&record.data[..])?),
                _ => {}
            }
        }
    }
    // Etcd ignores a snapshot whose receipt was cut short before the commit index reached it.
    let installed = snapshots.iter().filter(|snapshot| (1..=commit).contains(&snapshot.index));
    let installed = installed.map(|snapshot| Position(snapshot.term, snapshot.index));
    installed.chain(last_entry).max().context("the log is empty")
}

fn records(mut bytes: &[u8]) -> impl Iterator<Item = Record> {
    let mut checksum = 0;
    std::iter::from_fn(move || {
        let (header, rest) = bytes.split_first_chunk::<8>()?;
        let length = usize::try_from(u64::from_le_bytes(*header) << 8 >> 8).ok()?;
        let record = Record::decode(rest.get(..length).filter(|body| !body.is_empty())?).ok()?;
        bytes = rest.get(length + usize::from(header[7] & 7)..)?;
        checksum = match record.kind {
            CHECKSUM_SEED => record.checksum,
            _ => crc32c::crc32c_append(checksum, &record.data),
        };
        (checksum == record.checksum).then_some(record)
    })
}
