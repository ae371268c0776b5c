//! Fresh lengths come and go, and take nothing with them that another length needs.

use std::time::Duration;

use contrail_catalog::{Catalog, FRESH_LENGTHS_MAX, Role, pin};
use contrail_etcd::{Lease, Txn, TxnOp};
use contrail_recording::{Manifest, RecordingId};

use crate::fixture::{Commands, Fixture, Sample, user};
use crate::service::{KEPT_ROUNDS, Service, clean};

/// Enough intervals to push out every fresh length before them.
const INTERVALS: usize = FRESH_LENGTHS_MAX / 2 + 1;

async fn send_fresh(service: &mut Service) -> Sample {
    let [fresh, lasting, _] = service.record();
    service.send(&fresh, Role::Fresh).await;
    service.send(&lasting, Role::Length).await;
    fresh
}

async fn serve(service: &mut Service, intervals: usize) -> Vec<Sample> {
    let mut lengths = Vec::new();
    for _ in 0..intervals {
        lengths.push(service.serve().await);
    }
    lengths
}

#[tokio::test(flavor = "multi_thread")]
async fn fresh_saves_add_nothing_to_etcd_or_the_store_beyond_what_checkpoints_do() {
    let mut growths = Vec::new();
    for sends_fresh in [false, true] {
        let fixture = Fixture::start().await;
        let (mut service, mut sizes) = (Service::start(&fixture.catalog).await, Vec::new());
        serve(&mut service, INTERVALS).await;
        for _ in 0..2 {
            for _ in 0..INTERVALS {
                if sends_fresh {
                    service.serve().await;
                } else {
                    let [_, lasting, _] = service.record();
                    service.send(&lasting, Role::Length).await;
                }
            }
            sizes.push([fixture.back_up().await.len(), fixture.objects().await.len()]);
        }
        growths.push([0, 1].map(|kind| sizes[1][kind] - sizes[0][kind]));
    }
    assert_eq!(growths[0], growths[1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_claim_is_listed_with_its_fresh_length_and_its_last_lasting_one() {
    let Fixture { catalog, .. } = &Fixture::start().await;
    let mut service = Service::start(catalog).await;
    assert_eq!(catalog.list().await.unwrap()[0].lasting, None);
    let [_, lasting, fresh] = service.record();
    service.send(&lasting, Role::Length).await;
    service.send(&fresh, Role::Fresh).await;
    let entry = catalog.entry(service.upload).await.unwrap().unwrap();
    assert_eq!((entry.length.id, entry.lasting.unwrap().id), (fresh.id, lasting.id));
    let run_of = async |length: &Sample| catalog.lineage(length.id).await.unwrap().unwrap().run;
    assert_eq!(run_of(&lasting).await, run_of(&fresh).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fresh_length_stays_if_it_is_asked_about_or_queried_or_acknowledged() {
    let Fixture { catalog, etcd, .. } = &Fixture::start().await;
    let mut service = Service::start(catalog).await;
    let unwanted = send_fresh(&mut service).await;
    let asked = send_fresh(&mut service).await;
    catalog.note_interest(service.upload, asked.id).await.unwrap();
    let queried = send_fresh(&mut service).await;
    etcd.txn(Txn::new().and_then([pin(queried.id, "query", "bob")])).await.unwrap();
    let acknowledged = send_fresh(&mut service).await;
    service.send(&acknowledged, Role::Length).await;

    let mut lengths = serve(&mut service, INTERVALS).await;
    lengths.extend([asked, queried, acknowledged, service.end().await]);
    for _ in 0..2 {
        catalog.clean(u32::MAX).await.unwrap();
    }
    assert!(!unwanted.is_listed(catalog).await);
    for length in lengths {
        length.assert_whole(catalog).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fresh_length_stays_for_as_long_as_the_lease_of_its_followers_pin() {
    let Fixture { catalog, etcd, .. } = &Fixture::start().await;
    let mut service = Service::start(catalog).await;
    let followed = send_fresh(&mut service).await;
    let lease = Lease::hold(etcd, Duration::from_secs(3600)).await.unwrap();
    let pin = TxnOp::put(Catalog::fresh_pin_key(followed.id, "follower"), "", lease.attach());
    etcd.txn(Txn::new().and_then([pin])).await.unwrap();
    serve(&mut service, INTERVALS).await;
    followed.assert_whole(catalog).await;

    etcd.revoke(lease.id()).await.unwrap();
    catalog.clean(u32::MAX).await.unwrap();
    assert!(!followed.is_listed(catalog).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_etcd_that_goes_back_lists_no_dropped_length_and_drops_no_acknowledged_one() {
    let fixture = Fixture::start().await;
    let (catalog, mut service) = (&fixture.catalog, Service::start(&fixture.catalog).await);
    let (dropped, acknowledged) = (send_fresh(&mut service).await, send_fresh(&mut service).await);
    let backup = fixture.back_up().await;
    service.send(&acknowledged, Role::Length).await;
    let mut lengths = serve(&mut service, INTERVALS).await;

    fixture.restore(backup).await;
    assert_eq!(catalog.rebuild().await.unwrap().problems, Vec::<String>::new());
    assert!(!dropped.is_listed(catalog).await);
    lengths.extend(serve(&mut service, INTERVALS).await);
    for length in lengths.iter().chain([&acknowledged]) {
        length.assert_whole(catalog).await;
    }
}

/// The length that stands in for `length`, once that is dropped.
async fn stand_in(catalog: &Catalog, service: &Service, length: &Sample) -> Option<RecordingId> {
    let facts = length.parsed().facts().clone();
    catalog
        .later_length(service.upload, facts.start.instructions, facts.instructions)
        .await
        .unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fresh_length_that_is_dropped_from_a_full_store_has_a_later_one_until_its_run_is_deleted()
{
    let fixture = Fixture::start().await;
    let catalog = &fixture.catalog.clone().with_asked_lengths_max(0);
    let mut service = Service::start(catalog).await;
    let answered = send_fresh(&mut service).await;
    catalog.note_interest(service.upload, answered.id).await.unwrap();
    let lasting = service.serve().await;
    crate::space::report(&fixture, 65).await;
    catalog.clean(u32::MAX).await.unwrap();
    assert!(!answered.is_listed(catalog).await);
    assert_eq!(stand_in(catalog, &service, &answered).await, Some(lasting.id));

    catalog.delete_named(lasting.id, None, &user("ada")).await.unwrap();
    assert_eq!(stand_in(catalog, &service, &answered).await, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn each_dropped_length_has_a_later_one_with_its_own_start_until_that_start_expires() {
    let fixture = Fixture::start().await;
    let catalog = &fixture.catalog.clone().with_asked_lengths_max(0);
    let (mut service, mut answered) = (Service::start(catalog).await, Vec::new());
    let (mut across_a_new_start, mut expired) = (0, 0);
    for _ in 0..3 * KEPT_ROUNDS {
        // No lasting length follows the second fresh one before the start may move.
        let [before, lasting, after] = service.record();
        for (length, role) in
            [(&before, Role::Fresh), (&lasting, Role::Length), (&after, Role::Fresh)]
        {
            service.send(length, role).await;
            catalog.note_interest(service.upload, length.id).await.unwrap();
        }
        service.take_advice(&lasting).await;
        answered.extend([before, after]);
        clean(catalog).await;

        let entry = catalog.entry(service.upload).await.unwrap().unwrap();
        for length in &answered {
            let (facts, found) =
                (length.parsed().facts().clone(), stand_in(catalog, &service, length).await);
            if facts.start.instructions < entry.kept_from {
                assert_eq!(found, None);
                expired += 1;
                continue;
            }
            let manifest = catalog.read_manifest(found.expect("it has none")).await.unwrap();
            let later = Manifest::parse(&manifest).unwrap().facts().clone();
            assert!(later.start == facts.start && later.instructions >= facts.instructions);
            let is_dropped = !length.is_listed(catalog).await;
            across_a_new_start += u32::from(is_dropped && facts.start != entry.length.facts.start);
        }
    }
    assert!(across_a_new_start > 0 && expired > 0, "{across_a_new_start}, {expired}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recorder_whose_clock_is_ahead_does_not_make_its_run_saved_into_the_future() {
    let Fixture { catalog, .. } = &Fixture::start().await;
    let upload = Sample::lengths(0, 1)[0].begin_run(catalog).await;
    let idleness = Some((Default::default(), u64::MAX));
    catalog.note_heartbeat_with(upload, &user("ada"), None, idleness).await.unwrap();
    let saved_until = catalog.entry(upload).await.unwrap().unwrap().saved_until.unwrap();
    assert!(u128::from(saved_until) <= std::time::UNIX_EPOCH.elapsed().unwrap().as_nanos());
}

#[tokio::test(flavor = "multi_thread")]
async fn three_times_as_many_frequent_lengths_are_kept() {
    let Fixture { catalog, .. } = &Fixture::start().await;
    let (mut service, mut sent) = (Service::start(catalog).await, Vec::new());
    while sent.len() <= 3 * FRESH_LENGTHS_MAX {
        let [before, lasting, after] = service.record();
        service.send(&before, Role::Frequent).await;
        service.send(&lasting, Role::Length).await;
        service.send(&after, Role::Frequent).await;
        sent.extend([before, after]);
    }
    let oldest_kept = sent.len() - 3 * FRESH_LENGTHS_MAX;
    assert!(sent[oldest_kept].is_listed(catalog).await);
    assert!(!sent[oldest_kept - 1].is_listed(catalog).await);
}
