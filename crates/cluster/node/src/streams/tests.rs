//! The streams' keys in a real etcd, in the orders that faults produce only by luck.

use std::sync::Arc;
use std::time::Duration;

use contrail_catalog::{Catalog, Shelf};
use contrail_engine::{Failure, StreamId, StreamView, Streams};
use contrail_etcd::{Etcd, Lease};
use contrail_launcher::testing::TestCluster;
use contrail_machine::InstructionCount;
use contrail_peers::PeerId;
use contrail_query::Policy;
use contrail_recording::RecordingId;
use contrail_settings::Durability;
use contrail_store::ChunkCache;
use object_store::memory::InMemory;
use tokio::time::{sleep, timeout};

use super::ledger::{Host, Ledger, Snapshot};
use super::ownership::{Owners, Ownership};
use super::record::Record;
use super::{StreamReader, StreamRegistry};

const STREAM: StreamId = StreamId { run: [1; 32], policy: Policy::Table };
const OTHER: StreamId = StreamId { run: [2; 32], ..STREAM };
/// Only there to turn a hang into a failure.
const LIMIT: Duration = Duration::from_secs(300);

struct Bench {
    _cluster: TestCluster,
    ledger: Ledger,
}

impl Bench {
    /// Both streams need a follower.
    async fn start() -> Bench {
        let cluster = tokio::task::block_in_place(|| TestCluster::etcd(1)).unwrap();
        let settings = cluster.node_settings(0).unwrap();
        let credentials = crate::tls::read(settings.etcd_tls()).unwrap();
        let etcd = Etcd::connect(&settings.etcd.endpoints, Some(&credentials)).await.unwrap();
        let bench = Bench { _cluster: cluster, ledger: Ledger::new(etcd) };
        for id in [STREAM, OTHER] {
            bench.write(id, new_record()).await;
            let seen = bench.snapshot(id).await;
            until_ok(async || bench.ledger.request_tidying(id, &seen).await).await;
        }
        bench
    }

    async fn snapshot(&self, id: StreamId) -> Snapshot {
        until_ok(async || self.ledger.snapshot(id).await).await
    }

    async fn write(&self, id: StreamId, record: Record) -> StreamView {
        let before = self.snapshot(id).await.record.revision;
        let revision = until_ok(async || self.ledger.replace(id, before, &record).await).await;
        let (generation, revision) = (record.generation, revision.unwrap());
        StreamView { root: None, generation, revision, can_grow: true, hold: Arc::new(()) }
    }

    fn node(&self, name: &str) -> Arc<Owners> {
        Owners::new(self.ledger.clone(), Host { node: name.into(), peer: PeerId(1) })
    }

    async fn regain(&self, ownership: &mut Ownership) {
        until_ok(async || {
            let seen = self.snapshot(ownership.id).await;
            let holds = ownership.holds(&seen);
            _ = ownership.regain(&seen).await;
            holds.then_some(()).ok_or(())
        })
        .await;
    }

    async fn is_discarded_for(&self, view: &StreamView) -> bool {
        let before = self.snapshot(STREAM).await.record.revision;
        until_ok(async || self.ledger.discard_if_damaged(STREAM, view).await).await.revision
            != before
    }
}

/// Waits until the stream is free.
async fn take(id: StreamId, node: &Arc<Owners>) -> Ownership {
    until_ok(async || node.take(id).await.ok().flatten().ok_or(())).await
}

fn new_record() -> Record {
    Record::new("0".repeat(32).parse().unwrap())
}

/// On a crowded machine, etcd can be silent for longer than a call waits.
async fn until_ok<T, E>(mut call: impl AsyncFnMut() -> Result<T, E>) -> T {
    let repeat = async {
        loop {
            match call().await {
                Ok(value) => return value,
                Err(_) => sleep(Duration::from_millis(100)).await,
            }
        }
    };
    timeout(LIMIT, repeat).await.expect("it comes about")
}

/// A node that never learns of its adoption drops the ownership just so.
#[tokio::test(flavor = "multi_thread")]
async fn an_ownership_without_a_follower_ends_though_its_node_follows_another_run() {
    let bench = Bench::start().await;
    let alpha = bench.node("alpha");
    let _followed = take(OTHER, &alpha).await;
    drop(take(STREAM, &alpha).await);
    take(STREAM, &bench.node("beta")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn of_two_followers_the_first_to_publish_keeps_the_stream_though_its_lease_has_lapsed() {
    let bench = Bench::start().await;
    let mut first = take(STREAM, &bench.node("alpha")).await;
    first.release().await;
    bench.regain(&mut first).await;

    first.release().await;
    let _second = take(STREAM, &bench.node("beta")).await;
    let shared = bench.snapshot(STREAM).await.record;
    bench.write(STREAM, new_record()).await;
    let late =
        until_ok(async || bench.ledger.replace(STREAM, shared.revision, &new_record()).await);
    assert_eq!(late.await, None);
    bench.regain(&mut first).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_end_of_a_reading_leaves_the_hold_of_its_nodes_next() {
    let bench = Bench::start().await;
    let (ledger, node) = (&bench.ledger, PeerId::fresh("alpha"));
    let hold = async |revision, life| {
        let lease = Lease::hold(&ledger.etcd, life).await?;
        ledger.set_reader(STREAM, node, &lease, revision).await.map(|()| lease)
    };
    let earlier = until_ok(async || hold(1, Lease::LIFE_MIN).await).await;
    let _next = until_ok(async || hold(2, LIMIT).await).await;
    drop(earlier);
    let oldest_read = until_ok(async || match bench.snapshot(STREAM).await.oldest_read {
        Some(1) => Err(()),
        other => Ok(other),
    });
    assert_eq!(oldest_read.await, Some(2));
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_root_that_should_be_whole_has_its_graph_discarded() {
    let bench = Bench::start().await;
    let of_deleted_graph = bench.write(STREAM, new_record()).await;
    let record = new_record();
    let swept = bench.write(STREAM, record.successor()).await;
    assert!(!bench.is_discarded_for(&of_deleted_graph).await);

    let held = bench.write(STREAM, record.successor()).await;
    bench.write(STREAM, Record { deleted_before: held.revision, ..record.successor() }).await;
    assert!(!bench.is_discarded_for(&swept).await);
    assert!(bench.is_discarded_for(&held).await);
    assert!(!bench.is_discarded_for(&held).await, "one damage counts twice");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_silent_etcd_is_not_taken_to_say_that_a_length_has_no_stream() {
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoints = [format!("http://{}", silent.local_addr().unwrap())];
    let etcd = Etcd::connect(&endpoints, None).await.unwrap();
    let catalog = Catalog::new(etcd.clone(), Arc::new(InMemory::new()), Durability::Vouched);
    let folder = tempfile::tempdir().unwrap();
    let shelf =
        Shelf::new(catalog.clone(), ChunkCache::open(folder.path().into(), 0, 0), 1, 1 << 30);
    let registry = Arc::new(StreamRegistry {
        ledger: Ledger::new(etcd),
        catalog,
        shelf: shelf.clone(),
        me: PeerId(1),
        cleaning_period: LIMIT,
        followed: vec![STREAM.policy],
        readings: Default::default(),
        changes: Default::default(),
    });
    let (reader, length) = (StreamReader(registry.clone()), RecordingId([7; 32]));
    let (lineage, view, status, deletion) = tokio::join!(
        shelf.lineage(length),
        reader.view(STREAM, InstructionCount(1)),
        registry.status(length, STREAM.policy),
        registry.delete(length, STREAM.policy),
    );
    assert!(matches!(view, Err(Failure::Unavailable(_))));
    assert_eq!([lineage.is_err(), status.is_err(), deletion.is_err()], [true; 3]);
}
