//! A client that has missed a reply undoes nothing that others have done since.

use contrail_api::{
    ClaimChange, ClaimChoice,
    ErrorCode::{ClaimChanged, Unavailable, UnknownUpload},
};
use contrail_client::Client;
use contrail_recording::record_in_memory;

use super::*;

async fn cluster_and_run() -> (FakeCluster, Client, Recording) {
    let cluster = FakeCluster::default();
    let client = Client::new(&cluster.serve().await.settings).unwrap();
    let run = record_in_memory(&contrail_testkit::echo_elf(8), [], &Options::default());
    (cluster, client, run.unwrap())
}

#[tokio::test]
async fn a_change_is_made_again_only_if_it_surely_had_no_effect() {
    let (cluster, client, run) = cluster_and_run().await;
    let id = client.upload(&*run.store(), "day", &|_, _| ()).await.unwrap();
    for (errors, is_repeated) in
        [(vec![ClaimChanged], true), (vec![Unavailable, ClaimChanged], false)]
    {
        cluster.store().errors = errors.clone().into();
        let change =
            client.change_claim(id, &ClaimChoice::default(), &ClaimChange::default()).await;
        cluster.store().errors = errors.into();
        assert_eq!([change.is_ok(), client.delete_recording(id).await.is_ok()], [is_repeated; 2]);
    }
}

#[tokio::test]
async fn an_upload_that_may_have_been_saved_does_not_start_over_after_a_deletion() {
    let (cluster, client, run) = cluster_and_run().await;
    cluster.store().errors = [Unavailable, UnknownUpload].into();
    client.upload(&*run.store(), "day", &|_, _| ()).await.unwrap_err();
    assert_eq!(cluster.store().uploads, 1);
}
