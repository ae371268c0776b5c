//! What etcd has of streams. Each key ends with `RUN/POLICY`, and none grows with the run.

use std::collections::{HashMap, HashSet};

use contrail_catalog::{Entry, STREAM_RECORDS};
use contrail_engine::{StreamId, StreamView};
use contrail_etcd::{
    Compare, CompareOp, Error, Etcd, GetOptions, KeyValue, Lease, LeaseId, MEMBERS_PREFIX, Txn,
    TxnOp, reads,
};
use contrail_machine::InstructionCount;
use contrail_peers::PeerId;
use contrail_query::Policy;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::record::{Backlog, Record, Save};
use crate::queries::unix_milliseconds;

/// A [`Backlog`], for as long as the stream needs a follower.
const BACKLOGS: &str = "/contrail/streams/backlogs/";
/// The follower's [`Host`], under a lease that its node's followers share. It only keeps others from repeating the work.
const OWNERS: &str = "/contrail/streams/owners/";
/// And then `/NODE/LEASE`: the revision of the oldest record whose root that node's queries read, under that lease.
const READERS: &str = "/contrail/streams/readers/";
const KEYS_PER_PAGE: i64 = 2000;
const ATTEMPTS_MAX: usize = 8;

#[derive(Clone, Debug)]
pub(super) struct Ledger {
    pub(super) etcd: Etcd,
}

/// A key's value, and when it was last changed. That is 0 if there is no such key.
#[derive(Clone, Debug)]
pub(super) struct Seen<T> {
    /// `None` also if it cannot be decoded, since all of this can be made again.
    pub(super) value: Option<T>,
    pub(super) revision: i64,
}

/// All the keys of one stream, at one revision.
#[derive(Debug)]
pub(super) struct Snapshot {
    pub(super) record: Seen<Record>,
    pub(super) backlog: Seen<Backlog>,
    pub(super) owner: Option<Owner>,
    /// `None` if no node has queries about the run.
    pub(super) oldest_read: Option<i64>,
    /// At which it was read, or 0 for one of many.
    pub(super) revision: i64,
}

/// The streams that need a follower and have none.
#[derive(Debug, Default)]
pub(super) struct Orphans {
    pub(super) streams: Vec<StreamId>,
    /// How many streams need a follower, whether or not they have one.
    pub(super) wanted: usize,
    /// A node that has just died is still among these.
    pub(super) members: usize,
}

#[derive(Debug)]
pub(super) struct Owner {
    /// `None` if it cannot be decoded.
    pub(super) host: Option<Host>,
    pub(super) lease: LeaseId,
    /// At which it has taken the stream.
    pub(super) revision: i64,
}

/// The process that a follower runs in.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Host {
    pub(super) node: String,
    pub(super) peer: PeerId,
}

impl Ledger {
    pub(super) fn new(etcd: Etcd) -> Ledger {
        Ledger { etcd }
    }

    pub(super) async fn record(&self, id: StreamId) -> Result<Seen<Record>, Error> {
        Ok(Seen::decode(self.etcd.get(&key(STREAM_RECORDS, id)).await?.as_ref()))
    }

    /// Of all streams, without their readers. They are not of one revision.
    pub(super) async fn snapshots(&self) -> Result<Vec<(StreamId, Snapshot)>, Error> {
        let list = async |prefix| {
            let found = self.etcd.list_in_pages(prefix, KEYS_PER_PAGE).await?;
            Ok::<_, Error>(HashMap::<_, _>::from_iter(
                found.into_iter().filter_map(|it| Some((id_in(prefix, &it)?, it))),
            ))
        };
        let (records, backlogs, owners) =
            tokio::try_join!(list(STREAM_RECORDS), list(BACKLOGS), list(OWNERS))?;
        let snapshot = |(id, record)| {
            (id, Snapshot::decode([Some(&record), backlogs.get(&id), owners.get(&id)], &[]))
        };
        Ok(records.into_iter().map(snapshot).collect())
    }

    pub(super) async fn snapshot(&self, id: StreamId) -> Result<Snapshot, Error> {
        let gets =
            [STREAM_RECORDS, BACKLOGS, OWNERS].map(|prefix| TxnOp::get(key(prefix, id), None));
        let readers = TxnOp::get(format!("{READERS}{id}/"), Some(GetOptions::new().with_prefix()));
        let response = self.etcd.txn(Txn::new().and_then([&gets[..], &[readers]].concat())).await?;
        let found = reads(&response);
        let [record, backlog, owner, readers] = &found[..] else {
            unreachable!("each get has a reply")
        };
        let seen = Snapshot::decode([record, backlog, owner].map(|found| found.first()), readers);
        Ok(Snapshot { revision: response.revision(), ..seen })
    }

    /// Asks for the run to be linked as far as the entry's length, unless it is or its follower has given up.
    /// Returns whether it is linked for any readers.
    pub(super) async fn announce(&self, id: StreamId, entry: &Entry) -> Result<bool, Error> {
        let end = entry.length.facts.instructions;
        for _ in 0..ATTEMPTS_MAX {
            let Snapshot { record, backlog, oldest_read, .. } = self.snapshot(id).await?;
            let mut conditions = vec![unchanged(BACKLOGS, id, backlog.revision)];
            let (mut changes, mut backlog) = (Vec::new(), backlog.value.unwrap_or_default());
            let mut linked = InstructionCount(0);
            match record.value {
                Some(record) if record.is_of_later_format() || !record.can_grow() => {
                    return Ok(false);
                }
                // Version 0.2.0 could give a run the claim of another that began alike.
                Some(record) if record.is_of_this_format() && record.claim == entry.folder => {
                    linked = record.tip.span().end;
                }
                _ => {
                    conditions.push(unchanged(STREAM_RECORDS, id, record.revision));
                    changes.push(put(STREAM_RECORDS, id, &Record::new(entry.folder)));
                }
            }
            if end <= linked || (end <= backlog.end() && changes.is_empty()) {
                return Ok(oldest_read.is_some());
            }
            backlog.add(Save { end, unix_milliseconds: unix_milliseconds() }, linked);
            changes.push(put(BACKLOGS, id, &backlog));
            if self.etcd.txn(Txn::new().when(conditions).and_then(changes)).await?.succeeded() {
                return Ok(oldest_read.is_some());
            }
        }
        Err(contended())
    }

    /// Asks for a follower that only tidies the graph, unless the stream has changed since the snapshot.
    pub(super) async fn request_tidying(&self, id: StreamId, seen: &Snapshot) -> Result<(), Error> {
        let conditions =
            [unchanged(BACKLOGS, id, 0), unchanged(STREAM_RECORDS, id, seen.record.revision)];
        let request = put(BACKLOGS, id, &Backlog::default());
        self.etcd.txn(Txn::new().when(conditions).and_then([request])).await.map(drop)
    }

    /// Returns the new revision, or `None` if the record has changed since `revision`. After an error, the very
    /// same call tells whether it has taken effect.
    pub(super) async fn replace(
        &self,
        id: StreamId,
        revision: i64,
        record: &Record,
    ) -> Result<Option<i64>, Error> {
        let replace = Txn::new()
            .when([unchanged(STREAM_RECORDS, id, revision)])
            .and_then([put(STREAM_RECORDS, id, record)])
            .or_else([TxnOp::get(key(STREAM_RECORDS, id), None)]);
        let response = self.etcd.txn(replace).await?;
        if response.succeeded() {
            return Ok(Some(response.revision()));
        }
        let found = Seen::<Record>::decode(reads(&response).iter().flatten().next());
        Ok(found.value.filter(|found| found.mark == record.mark).map(|_| found.revision))
    }

    /// For a view whose root cannot be read. Has the graph made anew by the stream's next follower, unless that has
    /// been done, or the root is so old that it need not be whole. Returns the record as it is then.
    pub(super) async fn discard_if_damaged(
        &self,
        id: StreamId,
        view: &StreamView,
    ) -> Result<Seen<Record>, Error> {
        for _ in 0..ATTEMPTS_MAX {
            let seen = self.record(id).await?;
            // A record from a backup may speak of revisions that this etcd has yet to reach.
            let is_damaged = |record: &&Record| {
                record.generation == view.generation
                    && view.revision >= record.deleted_before.min(seen.revision)
            };
            let Some(record) = seen.value.as_ref().filter(is_damaged) else { return Ok(seen) };
            if self.replace(id, seen.revision, &record.restarted()).await?.is_some() {
                tracing::warn!(stream = %id, "discarded a damaged graph");
            }
        }
        Err(contended())
    }

    pub(super) async fn remove(&self, id: StreamId) -> Result<(), Error> {
        let deletes = [STREAM_RECORDS, BACKLOGS, OWNERS].map(|it| TxnOp::delete(key(it, id), None));
        self.etcd.txn(Txn::new().and_then(deletes)).await.map(drop)
    }

    /// While there are none, this costs etcd little.
    pub(super) async fn orphans(&self) -> Result<Orphans, Error> {
        let gets = |options: GetOptions| {
            [BACKLOGS, OWNERS].map(|it| TxnOp::get(it, Some(options.clone().with_prefix())))
        };
        let counting = || GetOptions::new().with_count_only();
        let counts = self.etcd.txn(Txn::new().and_then(gets(counting()))).await?;
        if counts.gets()[0].count() == counts.gets()[1].count() {
            return Ok(Orphans::default());
        }
        let members = TxnOp::get(MEMBERS_PREFIX, Some(counting().with_prefix()));
        let gets = [&gets(GetOptions::new().with_keys_only())[..], &[members]].concat();
        let response = self.etcd.txn(Txn::new().and_then(gets)).await?;
        let [backlogs, owners, members] = response.gets() else {
            unreachable!("each get has a reply")
        };
        let owned = HashSet::<_>::from_iter(owners.kvs().iter().filter_map(|it| id_in(OWNERS, it)));
        let wanted = backlogs.kvs().iter().filter_map(|it| id_in(BACKLOGS, it));
        Ok(Orphans {
            streams: wanted.filter(|id| !owned.contains(id)).collect(),
            wanted: backlogs.kvs().len(),
            members: members.count() as usize,
        })
    }

    pub(super) async fn owned_under(&self, lease: LeaseId) -> Result<Vec<StreamId>, Error> {
        let keys = self.etcd.keys_under(lease).await?;
        let id_of = |key: &Vec<u8>| parse_id(str::from_utf8(key).ok()?.strip_prefix(OWNERS)?);
        Ok(keys.iter().filter_map(id_of).collect())
    }

    /// Frees the stream, if `host` has it.
    pub(super) async fn disown(&self, id: StreamId, host: &Host) -> Result<(), Error> {
        let is_its = Compare::value(key(OWNERS, id), CompareOp::Equal, encode(host));
        let delete = TxnOp::delete(key(OWNERS, id), None);
        self.etcd.txn(Txn::new().when([is_its]).and_then([delete])).await.map(drop)
    }

    /// False if the stream needs no follower any more, or has an owner who has come after `revision`.
    pub(super) async fn adopt(
        &self,
        id: StreamId,
        host: &Host,
        lease: &Lease,
        revision: i64,
    ) -> Result<bool, Error> {
        let is_wanted = Compare::version(key(BACKLOGS, id), CompareOp::Greater, 0);
        let is_free = Compare::mod_revision(key(OWNERS, id), CompareOp::Less, revision + 1);
        let adopt = Txn::new()
            .when([is_wanted, is_free])
            .and_then([TxnOp::put(key(OWNERS, id), encode(host), lease.attach())])
            .or_else([TxnOp::get(key(OWNERS, id), None)]);
        let response = self.etcd.txn(adopt).await?;
        let is_own = |owner: &KeyValue| owner.lease() == lease.id().0;
        Ok(response.succeeded() || reads(&response).iter().flatten().any(is_own))
    }

    /// Says that the stream needs no follower. False if something has been announced or changed since the snapshot.
    pub(super) async fn retire(&self, id: StreamId, seen: &Snapshot) -> Result<bool, Error> {
        let conditions = [
            unchanged(BACKLOGS, id, seen.backlog.revision),
            unchanged(STREAM_RECORDS, id, seen.record.revision),
        ];
        let deletes = [BACKLOGS, OWNERS].map(|prefix| TxnOp::delete(key(prefix, id), None));
        Ok(self.etcd.txn(Txn::new().when(conditions).and_then(deletes)).await?.succeeded())
    }

    /// The key goes with the lease, which must serve nothing else.
    pub(super) async fn set_reader(
        &self,
        id: StreamId,
        node: PeerId,
        lease: &Lease,
        revision: i64,
    ) -> Result<(), Error> {
        let key = format!("{READERS}{id}/{node}/{:x}", lease.id().0);
        let change = TxnOp::put(key, encode(&revision), lease.attach());
        self.etcd.txn(Txn::new().and_then([change])).await.map(drop)
    }
}

impl Snapshot {
    fn decode([record, backlog, owner]: [Option<&KeyValue>; 3], readers: &[KeyValue]) -> Snapshot {
        Snapshot {
            record: Seen::decode(record),
            backlog: Seen::decode(backlog),
            owner: owner.map(|it| Owner {
                host: it.json().ok(),
                lease: LeaseId(it.lease()),
                revision: it.mod_revision(),
            }),
            oldest_read: readers.iter().map(|reader| reader.json().unwrap_or(0)).min(),
            revision: 0,
        }
    }
}

impl<T: DeserializeOwned> Seen<T> {
    fn decode(found: Option<&KeyValue>) -> Seen<T> {
        Seen {
            value: found.and_then(|found| found.json().ok()),
            revision: found.map_or(0, KeyValue::mod_revision),
        }
    }
}

fn contended() -> Error {
    Error::Unavailable("a stream's keys keep changing".into())
}

fn key(prefix: &str, id: StreamId) -> String {
    format!("{prefix}{id}")
}

fn id_in(prefix: &str, found: &KeyValue) -> Option<StreamId> {
    parse_id(found.key_str().ok()?.strip_prefix(prefix)?)
}

pub(super) fn parse_id(text: &str) -> Option<StreamId> {
    let (run, policy) = text.split_once('/')?;
    let policy = Policy::ALL.into_iter().find(|known| known.name() == policy)?;
    Some(StreamId { run: hex::FromHex::from_hex(run).ok()?, policy })
}

fn unchanged(prefix: &str, id: StreamId, revision: i64) -> Compare {
    Compare::mod_revision(key(prefix, id), CompareOp::Equal, revision)
}

fn put(prefix: &str, id: StreamId, value: &impl Serialize) -> TxnOp {
    TxnOp::put(key(prefix, id), encode(value), None)
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("it has only plain fields")
}
