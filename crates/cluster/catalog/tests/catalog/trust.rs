//! No node believes an etcd that has lost writes, and the cluster rebuilds the catalog by itself.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use contrail_catalog::{Catalog, Entry, Error, Revocation, restored_revocations};
use contrail_etcd::{Era, Txn, TxnOp};
use contrail_launcher::testing::TestCluster;
use contrail_settings::Durability;
use futures::StreamExt;
use object_store::{ObjectStore, ObjectStoreExt};
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::fixture::{Commands, Fixture, Sample, hold, named, user};
use crate::hesitant::Hesitant;
use crate::lone_etcd::LoneEtcd;
use crate::races::Pause;

/// Only there to turn a hang into a failure.
const LIMIT: Duration = Duration::from_secs(120);

pub(crate) fn new_node(fixture: &Fixture) -> Catalog {
    Catalog::new(fixture.etcd.clone(), fixture.store.clone(), Durability::Vouched)
}

/// What a node does in the background. Dropping the handle is the node's death.
pub(crate) fn run(node: &Catalog) -> AbortOnDropHandle<((), ())> {
    let (checking, rebuilding) =
        (node.clone().keep_checking_etcd(), node.clone().keep_rebuilding());
    AbortOnDropHandle::new(tokio::spawn(futures::future::join(checking, rebuilding)))
}

pub(crate) async fn eventually(holds: impl AsyncFn() -> bool) {
    let poll = async {
        while !holds().await {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(LIMIT, poll).await.unwrap();
}

/// The first list that the node would give.
pub(crate) async fn believed_list(node: &Catalog) -> Vec<Entry> {
    let _running = run(node);
    eventually(async || node.check_etcd_now().await.is_ok()).await;
    let mut claims = node.list().await.unwrap();
    claims.sort_by_key(|claim| claim.folder);
    claims
}

/// The node's first verdict on etcd. Until it has one, as when etcd stalls, it tells its clients to ask again.
pub(crate) async fn verdict(node: &Catalog) -> Result<(), Error> {
    let ask = async {
        loop {
            match node.check_etcd_now().await {
                Err(Error::Unconfirmed) => {}
                verdict => return verdict,
            }
        }
    };
    timeout(LIMIT, ask).await.expect("the node comes to a verdict")
}

async fn revoke(node: &Catalog, revocation: &Revocation) -> bool {
    node.revoke(revocation, TxnOp::put("/token", "", None)).await.unwrap()
}

pub(crate) async fn assert_rebuilding(node: &Catalog) {
    let outcome = verdict(node).await;
    assert!(matches!(outcome, Err(Error::Rebuilding(_))), "{outcome:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_loss_of_any_acknowledged_change_stops_all_answers_until_it_is_mended() {
    let (fixture, ada) = (Fixture::start().await, user("ada"));
    let (catalog, sample, lengths) = (&fixture.catalog, Sample::new(1), Sample::lengths(0, 2));
    let upload = lengths[0].begin_run(catalog).await;
    for change in ["upload", "length", "share", "delete"] {
        let backup = fixture.back_up().await;
        match change {
            "upload" => drop(sample.upload(catalog).await.unwrap()),
            "length" => drop(lengths[1].send(catalog, upload).await.unwrap()),
            "share" => drop(catalog.share_named(sample.id, None, &ada, Vec::new()).await.unwrap()),
            _ => catalog.delete_named(lengths[1].id, None, &ada).await.unwrap(),
        }
        let acknowledged = believed_list(catalog).await;
        fixture.restore(backup).await;
        // No number of later writes or marks hides the loss.
        for _ in 0..20 {
            new_node(&fixture).leave_mark().await.unwrap();
        }
        let restarted = new_node(&fixture);
        assert_rebuilding(&restarted).await;
        assert_eq!(believed_list(&restarted).await, acknowledged, "{change}");
    }
    catalog.read_manifest(lengths[0].id).await.unwrap_err();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_is_not_lost_unnoticed_if_etcd_goes_back_at_any_of_its_steps() {
    let (mut fixture, sample, ada) =
        (Fixture::with_one_member().await, Sample::new(1), user("ada"));
    let mut pause = Pause::default();
    while !pause.is_past_end {
        fixture.reset().await;
        let catalog = &fixture.catalog;
        sample.upload(catalog).await.unwrap();
        let roll_back = fixture.restore(fixture.back_up().await);
        let removal = catalog.share_named(sample.id, None, &ada, Vec::new());
        if let (Ok(private), ()) = pause.interleave(removal, roll_back).await
            && new_node(&fixture).check_etcd_now().await.is_ok()
        {
            assert_eq!(catalog.list().await.unwrap(), [private]);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_node_needs_no_store_to_believe_etcd_or_to_notice_a_rollback() {
    let fixture = Fixture::start().await;
    let node = new_node(&fixture);
    verdict(&node).await.unwrap();
    let backup = fixture.back_up().await;
    let saved = Sample::new(1).upload(&fixture.catalog).await.unwrap();
    fixture.store.is_unlistable.store(true, Ordering::Relaxed);
    sleep(Duration::from_secs(2)).await;
    node.check_etcd().await.unwrap();

    fixture.restore(backup).await;
    assert!(matches!(node.check_etcd_now().await, Err(Error::Unconfirmed)));
    fixture.store.is_unlistable.store(false, Ordering::Relaxed);
    assert_eq!(believed_list(&node).await, [saved]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_sees_a_loss_without_the_store_believes_no_other_node_and_stops_them() {
    let fixture = Fixture::start().await;
    let (witness, other) = (&fixture.catalog, new_node(&fixture));
    verdict(witness).await.unwrap();
    verdict(&other).await.unwrap();
    let backup = fixture.back_up().await;
    // In this order, since a mark may start a comparison with the store in the background.
    fixture.store.is_unlistable.store(true, Ordering::Relaxed);
    witness.leave_mark().await.unwrap();
    fixture.restore(backup).await;
    let _running = run(&other);
    for _ in 0..2 {
        witness.check_etcd_now().await.unwrap_err();
    }
    let _running = run(witness);
    eventually(async || matches!(other.check_etcd().await, Err(Error::Unconfirmed))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_lacks_its_mark_and_the_store_stops_no_node_that_has_the_store() {
    let Fixture { catalog, etcd, .. } = &Fixture::start().await;
    let store = Arc::new(Hesitant::default());
    let cut_off = Catalog::new(etcd.clone(), store.clone(), Durability::Vouched);
    verdict(&cut_off).await.unwrap();
    let old_marks = etcd.list("/contrail/catalog/marks/").await.unwrap();
    verdict(catalog).await.unwrap();
    let pruning = Vec::from_iter(old_marks.iter().map(|mark| TxnOp::delete(mark.key(), None)));
    etcd.txn(Txn::new().and_then(pruning)).await.unwrap();
    store.is_unlistable.store(true, Ordering::Relaxed);
    for _ in 0..2 {
        cut_off.check_etcd_now().await.unwrap_err();
        verdict(catalog).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_etcd_that_has_restarted_is_not_believed_without_the_store() {
    let cluster = tokio::task::block_in_place(|| TestCluster::with_roles(0, &[])).unwrap();
    let ((member, etcd), store) = (LoneEtcd::start(&cluster).await, Arc::new(Hesitant::default()));
    let nodes = [(); 2].map(|()| Catalog::new(etcd.clone(), store.clone(), Durability::Vouched));
    for node in &nodes {
        verdict(node).await.unwrap();
    }
    store.is_unlistable.store(true, Ordering::Relaxed);
    drop(member);
    let _restarted = LoneEtcd::start(&cluster).await;
    eventually(async || etcd.get("/").await.is_ok()).await;
    let _running = nodes.each_ref().map(run);
    for node in &nodes {
        node.check_etcd_now().await.unwrap_err();
    }
    store.is_unlistable.store(false, Ordering::Relaxed);
    verdict(&nodes[0]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_paused_node_goes_on_without_the_store_and_one_member_of_etcd() {
    let Fixture { catalog, cluster, store, .. } = &Fixture::start().await;
    cluster.kill("etcd-0").unwrap();
    eventually(async || catalog.check_etcd_now().await.is_ok()).await;
    store.is_unlistable.store(true, Ordering::Relaxed);
    sleep(Duration::from_secs(2)).await;
    eventually(async || catalog.check_etcd_now().await.is_ok()).await;
}

async fn node_that_misses_a_change_and_its_loss(fixture: &Fixture) -> Catalog {
    let paused = new_node(fixture);
    verdict(&paused).await.unwrap();
    let backup = fixture.back_up().await;
    Sample::new(1).upload(&fixture.catalog).await.unwrap();
    sleep(Duration::from_secs(2)).await;
    fixture.restore(backup).await;
    paused
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_was_paused_through_a_change_and_its_loss_asks_the_store() {
    let fixture = Fixture::start().await;
    let paused = node_that_misses_a_change_and_its_loss(&fixture).await;
    assert!(matches!(paused.check_etcd().await, Err(Error::Rebuilding(_) | Error::Unconfirmed)));
    assert_rebuilding(&paused).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_etcd_that_has_lost_a_change_is_not_believed_for_being_slow_to_compare() {
    let fixture = Fixture::start().await;
    let paused = node_that_misses_a_change_and_its_loss(&fixture).await;
    let members = ["etcd-0", "etcd-1", "etcd-2"];
    let ids = members.map(|member| fixture.cluster.status(member).unwrap().pid.unwrap());
    let ids = ids.map(|id| Pid::from_raw(id as i32).unwrap());
    // It does not wait for them to stop, since the store must answer promptly.
    let stall = move || ids.into_iter().for_each(|id| kill_process(id, Signal::STOP).unwrap());
    *fixture.store.at_next_listing.lock().unwrap() = Some(Box::new(stall));
    let mut check = Box::pin(paused.check_etcd());
    loop {
        let waited = timeout(Duration::from_secs(1), &mut check).await;
        members.iter().for_each(|member| fixture.cluster.resume(member).unwrap());
        if let Ok(outcome) = waited {
            break assert!(outcome.is_err(), "the node answers from an etcd that is behind");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_starts_without_the_store_answers_only_once_another_vouches_for_etcd() {
    let fixture = Fixture::start().await;
    verdict(&fixture.catalog).await.unwrap();
    fixture.store.is_unlistable.store(true, Ordering::Relaxed);
    let newcomer = new_node(&fixture);
    assert!(matches!(newcomer.check_etcd().await, Err(Error::Unconfirmed)));
    let _running = run(&fixture.catalog);
    eventually(async || newcomer.check_etcd().await.is_ok()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_node_brings_in_many_that_start_together_without_the_store() {
    let fixture = Fixture::start().await;
    verdict(&fixture.catalog).await.unwrap();
    fixture.store.is_unlistable.store(true, Ordering::Relaxed);
    let newcomers = Vec::from_iter((0..24).map(|_| new_node(&fixture)));
    let _running = Vec::from_iter(newcomers.iter().chain([&fixture.catalog]).map(run));
    for newcomer in &newcomers {
        eventually(async || newcomer.check_etcd().await.is_ok()).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rebuild_outlives_its_node_a_failing_store_and_a_second_rollback() {
    let fixture = Fixture::start().await;
    let Fixture { catalog, store, .. } = &fixture;
    for seed in 0..4 {
        Sample::new(seed).upload(catalog).await.unwrap();
    }
    Sample::lengths(0, 2)[0].begin_run(catalog).await;
    let acknowledged = believed_list(catalog).await;
    let progress = async || catalog.rebuild_progress().await.unwrap();

    fixture.restore(Vec::new()).await;
    *store.failing.lock().unwrap() = Some("/growing/".into());
    let dying = run(&new_node(&fixture));
    eventually(async || progress().await.obstacle.is_some()).await;
    drop(dying);
    assert_rebuilding(catalog).await;
    assert_eq!(progress().await.folders_total, 5);
    let halfway = fixture.back_up().await;
    *store.failing.lock().unwrap() = None;
    assert_eq!(believed_list(&new_node(&fixture)).await, acknowledged);

    // The node has entered every folder, and is about to call the rebuild finished.
    fixture.restore(halfway.clone()).await;
    let _running = run(&new_node(&fixture));
    eventually(async || progress().await.folders_done == 5).await;
    fixture.restore(halfway).await;
    assert_eq!(believed_list(catalog).await, acknowledged);
}

#[tokio::test(flavor = "multi_thread")]
async fn claims_that_have_exchanged_their_names_keep_them_through_a_rollback() {
    let (fixture, ada) = (Fixture::start().await, user("ada"));
    let (catalog, [one, two]) = (&fixture.catalog, [1, 2].map(Sample::new));
    one.claim(catalog, "ada", "left").await.unwrap();
    two.claim(catalog, "ada", "right").await.unwrap();
    let backup = fixture.back_up().await;
    for (sample, name) in [(&one, "aside"), (&two, "left"), (&one, "right")] {
        catalog.relabel_named(sample.id, None, &ada, &named(name)).await.unwrap();
    }
    let acknowledged = believed_list(catalog).await;
    fixture.restore(backup).await;
    assert_eq!(believed_list(catalog).await, acknowledged);
}

#[tokio::test(flavor = "multi_thread")]
async fn revocations_outlast_etcd_until_their_tokens_have_long_expired() {
    let fixture = Fixture::start().await;
    let revocation = |token: &str, expires_unix_seconds, revoked_unix_milliseconds| Revocation {
        token: token.into(),
        expires_unix_seconds,
        revoked_unix_milliseconds,
    };
    let all = [
        revocation("a", None, Some(7)),
        revocation("b", Some(u64::MAX), None),
        revocation("c", Some(1), None),
    ];
    for revocation in &all {
        eventually(async || revoke(&fixture.catalog, revocation).await).await;
    }
    fixture.restore(Vec::new()).await;
    believed_list(&fixture.catalog).await;
    assert_eq!(restored_revocations(&fixture.etcd).await.unwrap(), all);
    fixture.catalog.clean(9).await.unwrap();
    assert_eq!(restored_revocations(&fixture.etcd).await.unwrap(), all[..2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_with_no_marks_is_compared_with_etcd_by_its_folders() {
    let fixture = Fixture::start().await;
    let Fixture { catalog, store, .. } = &fixture;
    let saved = Sample::new(1).upload(catalog).await.unwrap();
    for is_etcd_lost in [false, true] {
        for mark in store.list(Some(&"marks".into())).collect::<Vec<_>>().await {
            store.delete(&mark.unwrap().location).await.unwrap();
        }
        if is_etcd_lost {
            fixture.restore(Vec::new()).await;
        }
        assert_eq!(verdict(&new_node(&fixture)).await.is_err(), is_etcd_lost);
    }
    assert_eq!(believed_list(&new_node(&fixture)).await, [saved]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_value_of_the_catalog_is_replaced_from_the_store() {
    let Fixture { catalog, etcd, .. } = &Fixture::start().await;
    let saved = Sample::new(1).upload(catalog).await.unwrap();
    let (folder, id) = (saved.folder, saved.length.id);
    for key in [format!("uploads/{folder}"), format!("lengths/{id}/{folder}"), "names/run".into()] {
        let damage = TxnOp::put(format!("/contrail/catalog/{key}"), "{damaged", None);
        etcd.txn(Txn::new().and_then([damage])).await.unwrap();
        catalog.mend_damaged_keys().await;
        assert_rebuilding(catalog).await;
        assert_eq!(believed_list(catalog).await, std::slice::from_ref(&saved));
        Sample::new(1).assert_whole(catalog).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn many_marks_at_once_order_no_rebuild_and_do_not_pile_up_in_the_store() {
    let fixture = Fixture::start().await;
    let mark = async |_| fixture.catalog.leave_mark().await.unwrap();
    futures::stream::iter(0..300).for_each_concurrent(16, mark).await;
    verdict(&new_node(&fixture)).await.unwrap();
    eventually(async || fixture.store.list(Some(&"marks".into())).count().await <= 8).await;
    assert_eq!(fixture.etcd.era().await.unwrap(), Era::default());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rebuild_reads_three_objects_of_each_whole_recording() {
    // A write that a slow etcd gets twice can seem to fail, and is then checked against the store.
    // A lone member is quicker, and answers both copies at about the same time.
    let mut fixture = Fixture::with_one_member().await;
    for seed in 0..10 {
        Sample::new(seed).upload(&fixture.catalog).await.unwrap();
    }
    // An upload may leave a task behind that uses its store, so the rebuild gets a copy of that.
    let uploaded = fixture.store.clone();
    fixture.reset().await;
    for object in uploaded.list(None).collect::<Vec<_>>().await {
        let path = object.unwrap().location;
        if let Ok(found) = uploaded.get(&path).await {
            fixture.store.put(&path, found.bytes().await.unwrap().into()).await.unwrap();
        }
    }
    assert_eq!(fixture.catalog.rebuild().await.unwrap().restored.len(), 10);
    // A run with events before its first message is dated by a chunk.
    let paths = fixture.store.paths_read.lock().unwrap();
    let dated = paths.iter().filter(|path| path.as_ref().contains("/chunks/")).count();
    let measured = fixture.store.paths_measured.lock().unwrap();
    let reads = fixture.store.reads_begun.load(Ordering::Relaxed);
    assert_eq!(reads, 30 + dated.min(10), "read {paths:?}, and measured {measured:?}");
}

/// Ada shares a run with Bob, takes that back and holds the run. etcd then goes back to when it was
/// shared. Gives the claim as it was last acknowledged.
async fn lose_removal_of_reader(fixture: &Fixture, sample: &Sample) -> Entry {
    let (catalog, ada) = (&fixture.catalog, user("ada"));
    sample.upload(catalog).await.unwrap();
    catalog.share_named(sample.id, None, &ada, vec!["user:bob".into()]).await.unwrap();
    let backup = fixture.back_up().await;
    catalog.share_named(sample.id, None, &ada, Vec::new()).await.unwrap();
    let private = catalog.relabel_named(sample.id, None, &ada, &hold(true)).await.unwrap();
    fixture.restore(backup).await;
    private
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removed_reader_stays_out_after_a_rollback_though_the_stored_label_is_damaged() {
    let fixture = Fixture::start().await;
    let private = lose_removal_of_reader(&fixture, &Sample::new(1)).await;
    let labels = fixture.store.list(Some(&format!("labels/{}", private.folder).into()));
    for label in labels.collect::<Vec<_>>().await {
        fixture.store.put(&label.unwrap().location, "{".into()).await.unwrap();
    }
    assert_eq!(believed_list(&new_node(&fixture)).await[0].label.readers, Some(Vec::new()));
    // The damage keeps no later run of that name from being saved.
    Sample::new(2).upload(&fixture.catalog).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_that_gives_up_its_name_keeps_the_readers_and_the_hold_that_etcd_has_lost() {
    let (fixture, older) = (Fixture::start().await, Sample::new(1));
    lose_removal_of_reader(&fixture, &older).await;
    assert_eq!(Sample::new(2).upload(&fixture.catalog).await.unwrap().label.name, "run");
    believed_list(&new_node(&fixture)).await;
    let label = fixture.catalog.describe(older.id).await.unwrap().label;
    assert_eq!((label.readers, label.is_held), (Some(Vec::new()), true));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_on_which_the_store_keeps_failing_holds_up_a_recovery_only_for_a_while() {
    let fixture = Fixture::start().await;
    let Fixture { catalog, store, .. } = &fixture;
    let private = lose_removal_of_reader(&fixture, &Sample::new(1)).await;
    let backup = fixture.back_up().await;
    let other = Sample::new(2).claim(catalog, "bob", "other").await.unwrap();
    fixture.restore(backup).await;
    *store.failing.lock().unwrap() = Some(private.folder.to_string());

    assert!(believed_list(&new_node(&fixture)).await.contains(&other));
    let [problem] = catalog.rebuild_findings().await.unwrap().problems.try_into().unwrap();
    assert!(problem.contains(&private.folder.to_string()), "{problem}");
    let label = async || catalog.describe(private.length.id).await.unwrap().label;
    assert_eq!(label().await.readers, Some(Vec::new()));

    *store.failing.lock().unwrap() = None;
    catalog.clean(9).await.unwrap();
    assert_eq!(label().await, private.label);
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_is_found_under_a_name_in_any_script() {
    let Fixture { catalog, etcd, .. } = &Fixture::start().await;
    Sample::new(1).claim(catalog, "ada", "été").await.unwrap();
    let damage = TxnOp::put("/contrail/catalog/names/été", "{damaged", None);
    etcd.txn(Txn::new().and_then([damage])).await.unwrap();
    catalog.mend_damaged_keys().await;
    assert_rebuilding(catalog).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_needs_no_store_and_another_node_stores_it_later() {
    let Fixture { catalog, etcd, store, .. } = &Fixture::start().await;
    let revocation = Revocation {
        token: "b".into(),
        expires_unix_seconds: None,
        revoked_unix_milliseconds: Some(7),
    };
    *store.unwritable.lock().unwrap() = Some("");
    assert!(!revoke(catalog, &revocation).await);
    assert!(etcd.get("/token").await.unwrap().is_some() && !catalog.is_revoked("b").await.unwrap());

    *store.unwritable.lock().unwrap() = None;
    let other = Catalog::new(etcd.clone(), store.clone(), Durability::Vouched);
    let _running = run(&other);
    other.until_revocations_are_pending().await;
    for pending in other.pending_revocations().await.unwrap() {
        other.store_revocation(&pending).await.unwrap();
    }
    assert!(etcd.list("/contrail/pending-revocations/").await.unwrap().is_empty());
    for token in ["a", "b", "c"] {
        assert_eq!(catalog.is_revoked(token).await.unwrap(), token == "b");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chunk_that_the_store_denies_only_once_is_still_served() {
    let Fixture { catalog, store, .. } = &Fixture::start().await;
    let sample = Sample::lengths(0, 1).remove(0);
    sample.upload(catalog).await.unwrap();
    let (hash, chunk) = &sample.chunks[0];
    *store.denied_once.lock().unwrap() = Some(hash.name());
    assert_eq!(catalog.read_chunk(sample.id, *hash).await.unwrap(), *chunk);
    assert_eq!(*store.denied_once.lock().unwrap(), None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rebuild_that_was_asked_for_waits_out_a_passing_failure_of_the_store() {
    let fixture = Fixture::start().await;
    let Fixture { catalog, store, .. } = &fixture;
    let claim = Sample::new(1).claim(catalog, "ada", "one").await.unwrap();
    *store.failing.lock().unwrap() = Some(claim.folder.to_string());
    catalog.begin_rebuild().await.unwrap();
    let _running = run(&new_node(&fixture));
    let progress = async || catalog.rebuild_progress().await.unwrap();
    eventually(async || progress().await.obstacle.is_some() || !progress().await.is_running).await;

    *store.failing.lock().unwrap() = None;
    eventually(async || !progress().await.is_running).await;
    assert_eq!(catalog.rebuild_findings().await.unwrap().problems, [""; 0]);
}
