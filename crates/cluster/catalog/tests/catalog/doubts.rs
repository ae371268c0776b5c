//! Once a cluster is migrated, every doubt empties etcd, and the rebuild brings back all that matters.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::thread::scope;
use std::time::Duration;

use contrail_catalog::{Catalog, Entry};
use contrail_etcd::{DISCARD_KEY, DISPOSABLE_KEY, Etcd, Txn, TxnOp};
use contrail_launcher::testing::TestCluster;
use contrail_settings::Durability;
use futures::{FutureExt, StreamExt, TryStreamExt};
use object_store::{ObjectStore, ObjectStoreExt, PutPayload};
use tokio::time::sleep;

use crate::etcd_link::EtcdLink;
use crate::fixture::{Commands, Fixture, Sample, connect, user};
use crate::hesitant::Hesitant;
use crate::lone_etcd::LoneEtcd;
use crate::trust::{assert_rebuilding, believed_list, eventually, new_node, run, verdict};

/// Only etcd has this key, so it shows whether etcd was emptied.
const WITNESS: &str = "/contrail/witness";
const FOREIGN: &str = "/another-program/key";

async fn put(etcd: &Etcd, key: &str, value: &str) {
    etcd.txn(Txn::new().and_then([TxnOp::put(key, value, None)])).await.unwrap();
}

async fn has(etcd: &Etcd, key: &str) -> bool {
    etcd.get(key).await.unwrap().is_some()
}

async fn migrate(catalog: &Catalog, etcd: &Etcd) {
    verdict(catalog).await.unwrap();
    assert!(catalog.note_migrated(etcd.era().await.unwrap()).await.unwrap());
    put(etcd, WITNESS, "1").await;
}

async fn migrated() -> Fixture {
    let fixture = Fixture::with_one_member().await;
    migrate(&fixture.catalog, &fixture.etcd).await;
    fixture
}

async fn lose_and_rebuild(fixture: &Fixture) -> Vec<Entry> {
    fixture.restore(Vec::new()).await;
    believed_list(&new_node(fixture)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_missing_mark_empties_etcd_only_once_the_cluster_is_migrated() {
    let fixture = Fixture::with_one_member().await;
    let Fixture { catalog, etcd, .. } = &fixture;
    let saved = [Sample::new(1).upload(catalog).await.unwrap()];
    put(etcd, FOREIGN, "1").await;
    put(etcd, WITNESS, "1").await;
    assert_eq!(lose_and_rebuild(&fixture).await, saved);
    assert!(has(etcd, WITNESS).await && !has(etcd, DISPOSABLE_KEY).await);

    migrate(catalog, etcd).await;
    let era = etcd.era().await.unwrap();
    fixture.restore(Vec::new()).await;
    let nodes = Vec::from_iter((0..8).map(|_| new_node(&fixture)));
    for list in futures::future::join_all(nodes.iter().map(believed_list)).await {
        assert_eq!(list, saved);
    }
    assert!(!has(etcd, WITNESS).await && has(etcd, DISPOSABLE_KEY).await);
    assert!(has(etcd, FOREIGN).await);
    assert_eq!(etcd.era().await.unwrap(), era.next(), "one loss has caused several rebuilds");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mark_that_reaches_the_store_late_is_no_loss() {
    let fixture = migrated().await;
    let (catalog, store) = (fixture.catalog.clone().with_marks_kept(10), &fixture.store);
    let marks = async || store.list(Some(&"marks".into())).try_collect::<Vec<_>>().await.unwrap();
    for is_rebuilt_meanwhile in [false, true] {
        let late = marks().await.swap_remove(0).location;
        if is_rebuilt_meanwhile {
            lose_and_rebuild(&fixture).await;
        }
        for _ in 0..30 {
            catalog.leave_mark().await.unwrap();
        }
        verdict(&new_node(&fixture)).await.unwrap();
        eventually(async || store.head(&late).await.is_err()).await;
        catalog.clean(9).await.unwrap();
        store.put(&late, PutPayload::new()).await.unwrap();
        verdict(&new_node(&fixture)).await.unwrap();
    }
    // The marks that etcd has dropped hide no later loss.
    let backup = fixture.back_up().await;
    catalog.leave_mark().await.unwrap();
    fixture.restore(backup).await;
    assert_rebuilding(&new_node(&fixture)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_mark_that_the_store_keeps_makes_no_loss_of_a_later_one_that_was_dropped() {
    let fixture = migrated().await;
    let (catalog, store) = (fixture.catalog.clone().with_marks_kept(10), &fixture.store);
    catalog.leave_mark().await.unwrap();
    let marks = store.list(Some(&"marks".into())).map_ok(|mark| mark.location);
    let marks: Vec<_> = marks.try_collect().await.unwrap();
    let (kept, dropped) = (&marks[0], marks.last().unwrap());
    for _ in 0..30 {
        catalog.leave_mark().await.unwrap();
    }
    verdict(&new_node(&fixture)).await.unwrap();
    eventually(async || store.head(dropped).await.is_err()).await;
    store.put(kept, PutPayload::new()).await.unwrap();
    for _ in 0..2 {
        catalog.clean(9).await.unwrap();
    }
    store.put(dropped, PutPayload::new()).await.unwrap();
    verdict(&new_node(&fixture)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_etcd_that_restarts_from_its_disks_is_emptied() {
    let cluster = tokio::task::block_in_place(|| TestCluster::with_roles(0, &[])).unwrap();
    let ((member, etcd), store) = (LoneEtcd::start(&cluster).await, Arc::new(Hesitant::default()));
    let node = Catalog::new(etcd.clone(), store, Durability::Vouched);
    migrate(&node, &etcd).await;
    let saved = Sample::new(1).upload(&node).await.unwrap();
    drop(member);
    let _restarted = LoneEtcd::start(&cluster).await;
    eventually(async || etcd.get(WITNESS).await.is_ok()).await;
    assert_rebuilding(&node).await;
    assert_eq!(believed_list(&node).await, [saved]);
    assert!(!has(&etcd, WITNESS).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn elections_a_lost_quorum_and_one_members_restart_are_no_doubt() {
    let Fixture { catalog, cluster, etcd, .. } = &Fixture::start().await;
    migrate(catalog, etcd).await;
    let _running = run(catalog);
    for paused in [["etcd-0", "etcd-1"], ["etcd-1", "etcd-2"]] {
        paused.iter().for_each(|member| cluster.pause(member).unwrap());
        eventually(async || catalog.check_etcd_now().await.is_err()).await;
        paused.iter().for_each(|member| cluster.resume(member).unwrap());
        eventually(async || catalog.check_etcd_now().await.is_ok()).await;
    }
    let inspected = async || etcd.get("/contrail/inspections/begun").await.ok().flatten();
    assert!(inspected().await.is_none());
    cluster.kill("etcd-0").unwrap();
    tokio::task::block_in_place(|| cluster.start("etcd-0")).unwrap();
    eventually(async || inspected().await.is_some()).await;
    catalog.inspect_etcd().await.unwrap();
    assert!(has(etcd, WITNESS).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rolling_restart_between_two_looks_of_a_node_is_no_doubt() {
    let Fixture { catalog, cluster, etcd, .. } = &Fixture::start().await;
    migrate(catalog, etcd).await;
    for member in ["etcd-0", "etcd-1", "etcd-2"] {
        cluster.kill(member).unwrap();
        tokio::task::block_in_place(|| cluster.start(member)).unwrap();
    }
    eventually(async || etcd.get(WITNESS).await.is_ok()).await;
    verdict(catalog).await.unwrap();
    assert!(has(etcd, WITNESS).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_outage_with_an_election_empties_etcd_unless_another_node_was_served_meanwhile() {
    let Fixture { catalog, cluster, etcd, store, .. } = &Fixture::start().await;
    migrate(catalog, etcd).await;
    let (link, through_link) = EtcdLink::to(cluster).await;
    let cut_off = Catalog::new(through_link.clone(), store.clone(), Durability::Vouched);
    let cut_off_during_an_election = async || {
        verdict(&cut_off).await.unwrap();
        link.is_cut.send_replace(true);
        // It fails only after seconds.
        cut_off.check_etcd_now().await.unwrap_err();
        for leader in ["etcd-0", "etcd-1"] {
            let hand_over = || scope(|it| it.spawn(|| cluster.etcd_lead(leader)).join().unwrap());
            eventually(async || tokio::task::block_in_place(hand_over).is_ok()).await;
        }
        link.is_cut.send_replace(false);
        eventually(async || through_link.get(WITNESS).await.is_ok()).await;
    };
    let served = run(catalog);
    sleep(Duration::from_secs(3)).await;
    cut_off_during_an_election().await;
    verdict(&cut_off).await.unwrap();
    assert!(has(etcd, WITNESS).await);

    drop(served);
    cut_off_during_an_election().await;
    assert_rebuilding(&cut_off).await;
    assert!(!has(etcd, WITNESS).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_value_anywhere_empties_etcd_and_asks_for_new_members() {
    let fixture = &migrated().await;
    let Fixture { catalog, etcd, .. } = fixture;
    catalog.inspect_etcd().await.unwrap();
    assert!(has(etcd, WITNESS).await);
    put(etcd, "/contrail/answers/1", "an index that does not match its hash").await;
    let other_node = new_node(fixture);
    verdict(&other_node).await.unwrap();
    catalog.inspect_etcd().await.unwrap();
    // It has a recent look, but must not pass an empty list off as the truth.
    other_node.list().await.unwrap();
    other_node.check_etcd().await.unwrap_err();
    assert_rebuilding(catalog).await;
    assert!(!has(etcd, WITNESS).await && has(etcd, DISCARD_KEY).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rebuild_keeps_the_age_of_each_claim_that_has_not_been_renewed() {
    const RETENTION: Duration = Duration::from_secs(1);
    let fixture = migrated().await;
    let (catalog, [old, renewed]) = (&fixture.catalog, [1, 2].map(Sample::new));
    let round = async |retention, step| catalog.expire(retention, step, &BTreeSet::new()).await;
    old.claim(catalog, "ada", "old").await.unwrap();
    renewed.claim(catalog, "ada", "renewed").await.unwrap();
    round(Duration::MAX, RETENTION).await.unwrap();
    sleep(RETENTION).await;
    round(Duration::MAX, RETENTION).await.unwrap();
    verdict(catalog).await.unwrap();
    catalog.store_ages().await.unwrap();
    renewed.claim(catalog, "ada", "renewed").await.unwrap();

    assert_eq!(lose_and_rebuild(&fixture).await.len(), 2);
    round(RETENTION, Duration::ZERO).await.unwrap();
    let [left] = catalog.list().await.unwrap().try_into().unwrap();
    assert_eq!(left.length.id, renewed.id);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_graph_is_deleted_because_a_rebuild_has_yet_to_come_to_its_run() {
    let fixture = migrated().await;
    let (catalog, run) = (&fixture.catalog, Sample::new(1).id);
    let (graphs, part) = (catalog.derived_store(&run), "part".into());
    graphs.put(&part, "bytes".into()).await.unwrap();
    fixture.restore(Vec::new()).await;
    assert_rebuilding(catalog).await;
    catalog.clean(9).await.unwrap();
    graphs.head(&part).await.unwrap();

    believed_list(catalog).await;
    catalog.clean(9).await.unwrap();
    graphs.head(&part).await.unwrap_err();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rebuild_reads_the_ledger_only_once_no_node_acknowledges_by_the_lost_etcd() {
    let fixture = Fixture::start().await;
    let unaware =
        Catalog::new(connect(&fixture.cluster).await, fixture.store.clone(), Durability::Vouched);
    migrate(&unaware, &fixture.etcd).await;
    verdict(&unaware).await.unwrap();
    fixture.restore(Vec::new()).await;
    assert_rebuilding(&fixture.catalog).await;

    let (sender, mut verdicts) = tokio::sync::mpsc::unbounded_channel();
    let read_ledger = || {
        let (unaware, sender) = (unaware.clone(), sender.clone());
        async move { sender.send(unaware.check_etcd().await).map_err(|it| it.to_string()) }.boxed()
    };
    tokio::select! {
        () = fixture.catalog.keep_rebuilding_with(&read_ledger) => unreachable!("it never returns"),
        verdict = verdicts.recv() => assert!(verdict.unwrap().is_err()),
    }
}

/// A rebuild goes by the folders' random IDs, and in parallel.
#[tokio::test(flavor = "multi_thread")]
async fn the_claims_on_a_recording_keep_their_order_through_a_rebuild() {
    let (fixture, sample, mut claims) = (migrated().await, Sample::new(1), Vec::new());
    for owner in ["ada", "bob", "cy", "dee", "eve"] {
        claims.push(sample.claim(&fixture.catalog, owner, owner).await.unwrap());
        sleep(Duration::from_secs(1)).await;
    }
    lose_and_rebuild(&fixture).await;
    assert_eq!(fixture.catalog.claims_on(sample.id).await.unwrap(), claims);
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_rebuild_only_the_lengths_that_continue_each_other_rejoin_their_run() {
    let fixture = migrated().await;
    let catalog = &fixture.catalog;
    let (lengths, fork) = (Sample::lengths_of(&[1, 1, 1]), Sample::lengths_of(&[1, 2, 2]));
    let claim = lengths[0].begin_run(catalog).await;
    let member = lengths[1].send(catalog, claim).await.unwrap().length;
    let newest = lengths[2].send(catalog, claim).await.unwrap().length;
    let other_claim = fork[1].begin_run(catalog).await;
    let stranger = catalog.entry(other_claim).await.unwrap().unwrap().length;
    let lineage_of = async |id| catalog.lineage_in(claim, id).await.unwrap();
    let lineage = lineage_of(newest.id).await.unwrap();

    lose_and_rebuild(&fixture).await;
    catalog.rejoin_run(claim, &stranger, lineage.run).await.unwrap();
    assert_ne!(lineage_of(newest.id).await, Some(lineage));
    catalog.rejoin_run(claim, &member, lineage.run).await.unwrap();
    assert_eq!(lineage_of(newest.id).await, Some(lineage));
    verdict(catalog).await.unwrap();
    let first = catalog.describe(lengths[0].id).await.unwrap();
    assert_eq!(catalog.proved_lineage(&first).await.unwrap(), Some(lineage));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recording_whose_stored_label_is_damaged_comes_back_private_and_held() {
    let (fixture, sample) = (migrated().await, Sample::new(1));
    let Fixture { catalog, store, .. } = &fixture;
    let claim = sample.upload(catalog).await.unwrap().folder;
    catalog.share_named(sample.id, None, &user("ada"), vec!["user:bob".into()]).await.unwrap();
    for label in store.list(Some(&format!("labels/{claim}").into())).collect::<Vec<_>>().await {
        store.put(&label.unwrap().location, "{".into()).await.unwrap();
    }
    let [Entry { label, .. }] = lose_and_rebuild(&fixture).await.try_into().unwrap();
    assert_eq!((&*label.owner, label.readers, label.is_held), ("ada", Some(Vec::new()), true));
    sample.assert_whole(catalog).await;
}
