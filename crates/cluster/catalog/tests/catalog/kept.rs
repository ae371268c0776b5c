//! Recordings that were deleted under a query, and an etcd that goes back to before that query.

use contrail_catalog::{pin, unpin};
use contrail_etcd::{Txn, TxnOp};

use crate::fixture::{Commands, Fixture, Sample, user};
use crate::races::Pause;

/// As a node saves a query, and as the ledger brings it back.
async fn save_query(fixture: &Fixture, name: &str, on: &Sample) {
    let record = TxnOp::put(format!("/contrail/queries/{name}"), "", None);
    fixture.etcd.txn(Txn::new().and_then([record, pin(on.id, name, "eve")])).await.unwrap();
}

async fn lose_record(fixture: &Fixture, name: &str) {
    let record = TxnOp::delete(format!("/contrail/queries/{name}"), None);
    fixture.etcd.txn(Txn::new().and_then([record])).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deleted_run_waits_for_each_query_that_a_rollback_has_lost_and_goes_with_the_last() {
    let (mut fixture, lengths) = (Fixture::with_one_member().await, Sample::lengths(0, 3));
    let queries = [("a", &lengths[1]), ("b", &lengths[1]), ("c", &lengths[2])];
    for known_lengths in 0..=3 {
        fixture.reset().await;
        let catalog = &fixture.catalog;
        let upload = lengths[0].stage(catalog).await;
        let mut backups = vec![fixture.back_up().await];
        for length in &lengths[..3] {
            length.send(catalog, upload).await.unwrap();
            backups.push(fixture.back_up().await);
        }
        for (name, length) in queries {
            save_query(&fixture, name, length).await;
        }
        catalog.delete_named(lengths[2].id, None, &user("ada")).await.unwrap();
        for (name, _) in queries {
            lose_record(&fixture, name).await;
        }
        fixture.restore(backups.swap_remove(known_lengths)).await;

        for (name, length) in queries {
            assert_eq!(catalog.clean(0).await.unwrap().problems, [""; 0]);
            assert_eq!(catalog.list().await.unwrap(), []);
            save_query(&fixture, name, length).await;
            assert!(catalog.is_readable_for_queries(length.id).await.unwrap());
            assert!(fixture.objects().await.contains(&length.first_chunk_in(upload)));
            fixture.etcd.txn(Txn::new().and_then([unpin(length.id, name)])).await.unwrap();
        }
        catalog.clean(0).await.unwrap();
        assert_eq!(fixture.objects().await, []);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_keeps_its_recording_through_a_rollback_at_any_step_of_a_deletion() {
    let (mut fixture, sample) = (Fixture::with_one_member().await, Sample::lengths(0, 0).remove(0));
    let (mut pause, ada) = (Pause::default(), user("ada"));
    while !pause.is_past_end {
        fixture.reset().await;
        let catalog = &fixture.catalog;
        sample.upload(catalog).await.unwrap();
        let backup = fixture.back_up().await;
        save_query(&fixture, "a", &sample).await;
        let roll_back = async {
            lose_record(&fixture, "a").await;
            fixture.restore(backup).await;
            catalog.rebuild().await.unwrap();
            save_query(&fixture, "a", &sample).await;
            assert!(catalog.is_readable_for_queries(sample.id).await.unwrap());
        };
        _ = pause.interleave(catalog.delete_named(sample.id, None, &ada), roll_back).await;
        catalog.clean(0).await.unwrap();
        assert!(catalog.is_readable_for_queries(sample.id).await.unwrap());
    }
}
