//! The old part of a run goes while it grows, and only when nothing stands against that.

use std::sync::atomic::Ordering;
use std::time::Duration;

use contrail_catalog::{Catalog, Error, Quota, Role, pin, unpin};
use contrail_etcd::Txn;
use contrail_machine::InstructionCount;
use contrail_recording::{ChunkHash, RetentionOrder};
use futures::future::{MaybeDone, maybe_done};
use object_store::ObjectStoreExt;

use crate::fixture::{Commands, Fixture, Sample, hold, user};
use crate::races::take_step;
use crate::service::{KEPT, KEPT_ROUNDS, ROUND, Service, clean};
use crate::space::report;
use crate::trust::{assert_rebuilding, new_node};

/// Nothing outlives this many rounds, unless something keeps it.
const LIFE: u32 = 2 * KEPT_ROUNDS;

/// Gives how many are listed. Those are the latest, and whole.
async fn check_listed(lengths: &[Sample], catalog: &Catalog) -> usize {
    let mut listed = 0;
    for length in lengths {
        if length.is_listed(catalog).await {
            length.assert_whole(catalog).await;
            listed += 1;
        } else {
            assert_eq!(listed, 0, "a length has expired before an earlier one");
        }
    }
    listed
}

async fn set_hold(catalog: &Catalog, newest: &Sample, is_held: bool) {
    catalog.relabel_named(newest.id, Some("run"), &user("ada"), &hold(is_held)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_under_retention_stays_level_and_always_has_its_kept_past() {
    let fixture = Fixture::start().await;
    let (catalog, mut service) = (&fixture.catalog, Service::start(&fixture.catalog).await);
    let (mut lengths, mut sizes) = (Vec::new(), Vec::new());
    for _ in 0..4 {
        lengths.extend(service.age(LIFE).await);
        let keys = fixture.back_up().await;
        // Marks have a limit of their own, which so short a run does not reach.
        let keys = keys.iter().filter(|key| !key.key_str().unwrap().contains("/marks/")).count();
        sizes.push([keys, fixture.objects().await.len()]);
    }
    assert_eq!(sizes[2], sizes[3]);
    assert!(check_listed(&lengths, catalog).await < LIFE as usize);
    assert!(catalog.has_expired(lengths[0].id).await.unwrap());
    assert!(!catalog.has_expired(lengths.last().unwrap().id).await.unwrap());
    for window in lengths.windows(KEPT_ROUNDS as usize + 1) {
        let [old, new] = [0, KEPT_ROUNDS as usize].map(|place| window[place].parsed());
        assert!(new.facts().start.instructions <= old.facts().instructions);
    }
    let run_of = async |length: &Sample| catalog.lineage(length.id).await.unwrap().unwrap().run;
    let (before, later) = (run_of(lengths.last().unwrap()).await, service.age(LIFE).await);
    assert_eq!(run_of(later.last().unwrap()).await, before);
    let last = service.end().await;
    for _ in 0..LIFE {
        clean(catalog).await;
    }
    last.assert_whole(catalog).await;
}

/// Goes through rounds of expiry until one has chosen `length`. While that is still listed, `meddle` runs
/// between any two of the round's steps, those in etcd too.
async fn meddle_with_expiry(catalog: &Catalog, length: &Sample, mut meddle: impl AsyncFnMut()) {
    let (is_chosen, spared) = (async || catalog.has_expired(length.id).await.unwrap(), [].into());
    for _ in 0..LIFE {
        tokio::time::sleep(2 * ROUND).await;
        let mut round = Box::pin(maybe_done(catalog.expire_pasts(KEPT, ROUND, &spared)));
        while futures::poll!(&mut round).is_pending() {
            if is_chosen().await && length.is_listed(catalog).await {
                meddle().await;
            }
        }
        if is_chosen().await {
            return;
        }
    }
    panic!("no round has chosen the length");
}

/// Gives the lasting lengths of a run's first generation, once a second has begun.
async fn end_first_generation(service: &mut Service) -> Vec<Sample> {
    let mut lengths = Vec::new();
    loop {
        let [_, lasting, _] = service.record();
        let facts = service.send(&lasting, Role::Length).await.length.facts;
        if !facts.start.is_zero() {
            return lengths;
        }
        let (keep_from, saved) = (InstructionCount(u64::MAX), facts.instructions);
        service.retention.set(Some(RetentionOrder {
            keep_from,
            saved,
            key_period: Duration::ZERO,
        }));
        lengths.push(lasting);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn old_lengths_leave_the_catalog_though_a_save_comes_between_any_two_steps() {
    let Fixture { catalog, .. } = &Fixture::start().await;
    let mut service = Service::start(catalog).await;
    let longest = end_first_generation(&mut service).await.pop().unwrap();
    let mut later = Vec::new();
    meddle_with_expiry(catalog, &longest, async || later.push(service.serve().await)).await;
    assert!(!longest.is_listed(catalog).await, "{} saves have kept it", later.len());
    assert!(!later.is_empty());
    assert_eq!(check_listed(&later, catalog).await, later.len());
}

/// The cleaner has read the run as free, and stands still before it takes each length out.
#[tokio::test(flavor = "multi_thread")]
async fn a_hold_that_comes_at_any_step_of_an_expiry_keeps_what_was_still_listed() {
    let mut fixture = Fixture::with_one_member().await;
    for mut steps_left in 1.. {
        fixture.reset().await;
        let (catalog, mut service) = (&fixture.catalog, Service::start(&fixture.catalog).await);
        let mut lengths = end_first_generation(&mut service).await;
        let (longest, newest) = (lengths.pop().unwrap(), service.serve().await);
        let mut was_in_time = false;
        let hold_once = async || {
            steps_left -= 1;
            if steps_left == 0 {
                set_hold(catalog, &newest, true).await;
                was_in_time = longest.is_listed(catalog).await;
            }
        };
        meddle_with_expiry(catalog, &longest, hold_once).await;
        if !was_in_time {
            break;
        }
        longest.assert_whole(catalog).await;
    }
}

/// A manifest stays if the request that was to remove it is cut short, or if the cleaner enters the next length first.
#[tokio::test(flavor = "multi_thread")]
async fn the_manifest_of_an_expired_length_is_not_taken_for_a_fork() {
    let fixture = Fixture::start().await;
    let (catalog, mut service) = (&fixture.catalog, Service::start(&fixture.catalog).await);
    let lengths = service.age(LIFE).await;
    let (expired, upload) = (&lengths[0], service.upload);
    assert!(!expired.is_listed(catalog).await);
    let end = expired.parsed().facts().instructions.0;
    let path = format!("recordings/{upload}/growing/{end:020}-{}", expired.id);
    fixture.store.put(&path.into(), expired.manifest.clone().into()).await.unwrap();
    let run_of = async |length: &Sample| catalog.lineage(length.id).await.unwrap().unwrap().run;
    let before = run_of(lengths.last().unwrap()).await;
    assert_eq!(run_of(&service.serve().await).await, before);
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_recorder_drops_unasked_stays_until_it_is_old_and_by_default_for_good() {
    let Fixture { catalog, .. } = &Fixture::start().await;
    let (mut service, mut lengths) = (Service::start(catalog).await, Vec::new());
    for _ in 0..KEPT_ROUNDS {
        let [_, lasting, _] = service.record();
        let saved = service.send(&lasting, Role::Length).await.length.facts.instructions;
        let keep_from = InstructionCount(u64::MAX);
        service.retention.set(Some(RetentionOrder {
            keep_from,
            saved,
            key_period: Duration::ZERO,
        }));
        lengths.push(lasting);
        catalog.clean(u32::MAX).await.unwrap();
    }
    assert!(!lengths.last().unwrap().parsed().facts().start.is_zero());
    for _ in 0..KEPT_ROUNDS {
        clean(catalog).await;
    }
    assert_eq!(check_listed(&lengths, catalog).await, lengths.len());
    clean(catalog).await;
    assert_eq!(check_listed(&lengths, catalog).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_expires_under_a_hold_even_one_that_etcd_has_lost() {
    let fixture = Fixture::start().await;
    let (catalog, mut service) = (&fixture.catalog, Service::start(&fixture.catalog).await);
    let mut lengths = service.age(LIFE).await;
    lengths.push(service.serve().await);
    let (listed, backup) = (check_listed(&lengths, catalog).await, fixture.back_up().await);
    set_hold(catalog, lengths.last().unwrap(), true).await;
    fixture.restore(backup).await;
    for _ in 0..LIFE {
        tokio::time::sleep(2 * ROUND).await;
        catalog.expire_pasts(KEPT, ROUND, &Default::default()).await.unwrap();
    }
    lengths.extend(service.age(LIFE).await);
    assert_eq!(check_listed(&lengths, catalog).await, listed + LIFE as usize);

    set_hold(catalog, lengths.last().unwrap(), false).await;
    lengths.extend(service.age(LIFE).await);
    assert!(check_listed(&lengths, catalog).await < LIFE as usize);
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_expires_under_a_running_query() {
    let Fixture { catalog, etcd, .. } = &Fixture::start().await;
    let mut service = Service::start(catalog).await;
    let queried = service.age(LIFE).await.pop().unwrap();
    etcd.txn(Txn::new().and_then([pin(queried.id, "query", "bob")])).await.unwrap();
    service.age(LIFE).await;
    queried.assert_whole(catalog).await;
    let kept_from = catalog.entry(service.upload).await.unwrap().unwrap().kept_from;
    assert!(kept_from <= queried.parsed().facts().start.instructions);

    etcd.txn(Txn::new().and_then([unpin(queried.id, "query")])).await.unwrap();
    clean(catalog).await;
    assert!(!queried.is_listed(catalog).await);
}

/// A rebuild enters a run's lengths before the queries that pin them.
#[tokio::test(flavor = "multi_thread")]
async fn a_cleaner_that_wakes_during_a_rebuild_expires_nothing_under_a_running_query() {
    let fixture = Fixture::start().await;
    let Fixture { catalog, etcd, .. } = &fixture;
    let mut service = Service::start(catalog).await;
    let queried = service.age(LIFE).await.pop().unwrap();
    etcd.txn(Txn::new().and_then([pin(queried.id, "query", "bob")])).await.unwrap();
    service.age(LIFE).await;

    let spared = [].into();
    let mut round = Box::pin(maybe_done(catalog.expire_pasts(KEPT, ROUND, &spared)));
    take_step(&mut round).await;
    fixture.restore(Vec::new()).await;
    assert_rebuilding(&new_node(&fixture)).await;
    catalog.rebuild().await.unwrap();
    round.await;
    queried.assert_whole(catalog).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_whose_start_is_gone_outlives_the_loss_of_etcd_and_any_older_backup() {
    for is_emptied in [true, false] {
        let fixture = Fixture::start().await;
        let (catalog, mut service) = (&fixture.catalog, Service::start(&fixture.catalog).await);
        let mut lengths = service.age(2).await;
        let backup = if is_emptied { Vec::new() } else { fixture.back_up().await };
        lengths.extend(service.age(2 * LIFE).await);
        let listed = check_listed(&lengths, catalog).await;

        fixture.restore(backup).await;
        assert_eq!(catalog.rebuild().await.unwrap().problems, Vec::<String>::new());
        assert_eq!(check_listed(&lengths, catalog).await, listed);
        lengths.extend(service.age(2 * LIFE).await);
        assert!((1..LIFE as usize).contains(&check_listed(&lengths, catalog).await));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_expiry_that_is_cut_short_is_finished_and_its_late_deletes_harm_no_later_length() {
    let fixture = Fixture::start().await;
    let (catalog, store) = (&fixture.catalog, &fixture.store);
    let mut service = Service::start(catalog).await;
    let mut lengths = service.age(LIFE).await;
    lengths.push(service.serve().await);
    let before = fixture.objects().await;
    for part in ["/lengths/", "/chunks/", "/generations/"] {
        lengths.push(service.serve().await);
        let stuck = store.removals_stuck.load(Ordering::Relaxed);
        *store.unremovable.lock().unwrap() = Some(part);
        let is_stuck = async {
            while store.removals_stuck.load(Ordering::Relaxed) == stuck {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        tokio::select! {
            () = is_stuck => {}
            () = async { for _ in 0..LIFE { clean(catalog).await } } => panic!("no {part} is removed"),
        }
        *store.unremovable.lock().unwrap() = None;
        check_listed(&lengths, catalog).await;
        lengths.extend(service.age(LIFE).await);
    }
    let after = fixture.objects().await;
    let old_chunks = before.iter().filter(|path| path.as_ref().contains("/chunks/"));
    let (kept, gone): (Vec<_>, Vec<_>) = old_chunks.partition(|path| after.contains(path));
    assert_eq!(kept.len(), lengths[0].parsed().program_chunks().len());

    lengths.extend(service.age(2).await);
    for path in gone {
        store.delete(path).await.unwrap();
    }
    assert!(check_listed(&lengths, catalog).await > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rebuild_finds_no_problem_if_another_node_finishes_an_expiry_under_it() {
    let Fixture { catalog, store, .. } = &Fixture::start().await;
    let mut service = Service::start(catalog).await;
    end_first_generation(&mut service).await;
    let start = catalog.list().await.unwrap()[0].length.facts.start.instructions;
    let horizon = format!("recordings/{}/horizon/{:020}", service.upload, start.0);
    store.put(&horizon.into(), Default::default()).await.unwrap();

    store.paths_read.lock().unwrap().clear();
    let mut overtaken = Box::pin(maybe_done(catalog.rebuild()));
    let is_old_manifest = |path: &object_store::path::Path| path.as_ref().contains("/generations/");
    while !store.paths_read.lock().unwrap().iter().any(is_old_manifest) {
        assert!(matches!(*overtaken, MaybeDone::Future(_)), "it has found no expiry to finish");
        take_step(&mut overtaken).await;
    }
    assert_eq!(catalog.rebuild().await.unwrap().problems, Vec::<String>::new());
    overtaken.as_mut().await;
    assert_eq!(overtaken.as_mut().take_output().unwrap().unwrap().problems, Vec::<String>::new());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_of_a_length_whose_start_is_gone_can_be_uploaded_and_never_expires() {
    let Fixture { catalog, .. } = &Fixture::start().await;
    let mut service = Service::start(catalog).await;
    let copied = service.age(LIFE).await.pop().unwrap();
    assert!(!copied.parsed().facts().start.is_zero());
    copied.claim(catalog, "bob", "copy").await.unwrap();
    service.age(LIFE).await;
    assert_eq!(catalog.folders_holding(copied.id).await.unwrap().len(), 1);
    copied.assert_whole(catalog).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_of_a_length_that_is_no_longer_listed_mends_its_run_and_leaves_it_the_name() {
    let Fixture { catalog, store, .. } = &Fixture::start().await;
    let mut service = Service::start(catalog).await;
    let expired = service.age(LIFE).await.remove(0);
    let [never_listed, newest, _] = service.record();
    service.send(&newest, Role::Length).await;
    let program = newest.parsed().program_chunks()[0].name();
    for copy in [expired, never_listed] {
        assert!(!copy.is_listed(catalog).await);
        store.delete(&format!("recordings/{}/{program}", service.upload).into()).await.unwrap();
        assert!(copy.upload(catalog).await.unwrap().label.name.starts_with("run~"));
        newest.assert_whole(catalog).await;
    }
    let other_run = &Sample::lengths_with_tails(&[1; 200])[199];
    assert_eq!(other_run.upload(catalog).await.unwrap().label.name, "run");
}

#[tokio::test(flavor = "multi_thread")]
async fn neither_a_quota_nor_a_full_store_refuses_the_length_that_lets_the_past_expire() {
    let fixture = Fixture::start().await;
    let (ada, mut service) = (user("ada"), Service::start(&fixture.catalog).await);
    let first = service.serve().await;
    set_hold(&fixture.catalog, &first, true).await;
    let last = service.age(LIFE).await.pop().unwrap();
    let [_, refused, _] = service.record();
    // The run has to count its lengths again.
    fixture.restore(Vec::new()).await;
    for _ in 0..LIFE {
        clean(&fixture.catalog).await;
    }
    report(&fixture, 86).await;
    let catalog = &fixture.catalog.clone().with_quota(Quota { recordings: 9, lengths: 1 });
    assert!(matches!(refused.finish(catalog, service.upload).await, Err(Error::OverQuota(_))));

    set_hold(catalog, &first, false).await;
    let saved = last.parsed().facts().instructions;
    let order = RetentionOrder { keep_from: saved, saved, key_period: Duration::ZERO };
    service.retention.set(Some(order));
    let [_, shorter, _] = service.record();
    for (hash, chunk) in &shorter.chunks {
        catalog.put_chunk_for(service.upload, &ada, *hash, chunk.clone(), true).await.unwrap();
    }
    shorter.finish(catalog, service.upload).await.unwrap();
    for _ in 0..LIFE {
        clean(catalog).await;
    }
    assert!(!first.is_listed(catalog).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_only_claims_to_make_room_cannot_fill_the_store_for_others() {
    let fixture = Fixture::start().await;
    let (catalog, mut service) = (&fixture.catalog, Service::start(&fixture.catalog).await);
    service.serve().await;
    for _ in 0..LIFE {
        clean(catalog).await;
    }
    let put_one_percent = async |filler: u8| {
        let (ada, chunk) = (user("ada"), vec![filler; 1 << 20]);
        catalog.put_chunk_for(service.upload, &ada, ChunkHash::of(&chunk), chunk.into(), true).await
    };
    for fillers in [0..3, 3..6] {
        report(&fixture, 85).await;
        for filler in fillers {
            put_one_percent(filler).await.unwrap();
        }
        assert!(matches!(put_one_percent(9).await, Err(Error::Full(_))));
        // Once she has had room again, she may use the reserve once more.
        report(&fixture, 50).await;
        Sample::new(1).upload(catalog).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_week_of_lengths_is_remembered_to_have_expired() {
    let Fixture { catalog, .. } = &Fixture::start().await;
    let upload = Sample::lengths(0, 1)[0].begin_run(catalog).await;
    let id = |number: u32| contrail_recording::RecordingId::of(&number.to_le_bytes());
    catalog.note_expired(upload, &Vec::from_iter((1..=20_160).map(id))).await.unwrap();
    for (number, has_expired) in [(0, false), (1, true), (20_160, true)] {
        assert_eq!(catalog.has_expired(id(number)).await.unwrap(), has_expired);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_expired_length_is_known_as_such_after_etcd_has_lost_its_data() {
    let fixture = Fixture::start().await;
    let (catalog, mut service) = (&fixture.catalog, Service::start(&fixture.catalog).await);
    let oldest = service.age(2 * LIFE).await[0].id;
    assert!(catalog.has_expired(oldest).await.unwrap());
    fixture.restore(Vec::new()).await;
    catalog.rebuild().await.unwrap();
    let is_known = catalog.has_expired(oldest).await.unwrap();
    contrail_testkit::open_bug("P231", "forgotten", || assert!(is_known, "it is forgotten"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recording_that_follows_a_step_back_of_the_clock_takes_the_name() {
    let Fixture { catalog, .. } = &Fixture::start().await;
    let mut service = Service::start(catalog).await;
    end_first_generation(&mut service).await;
    let [_, sequel, _] = service.record();
    Sample::early_riser(u64::MAX / 2).claim(catalog, "ada", "shop").await.unwrap();
    let mut label = crate::fixture::named("shop");
    label.started_unix_milliseconds = Some(1);
    let upload = catalog.begin(&user("ada"), &label, None).await.unwrap();
    assert_eq!(sequel.send(catalog, upload).await.unwrap().label.name, "shop");
}
