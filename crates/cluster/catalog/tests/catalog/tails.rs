//! Lengths that end between two checkpoints, beside nodes of version 0.1.0 and a store that loses chunks.

use contrail_catalog::{Error, UploadId};
use contrail_etcd::{Txn, TxnOp};
use object_store::ObjectStoreExt;
use serde_json::Value;

use crate::fixture::{Fixture, Sample};

fn without_tails(json: &[u8]) -> Option<Vec<u8>> {
    let mut value: Value = serde_json::from_slice(json).ok()?;
    let place = if value.get("newest").is_some() { "/newest/prefix" } else { "/prefix" };
    value.pointer_mut(place)?.as_object_mut()?.remove("tail")?;
    serde_json::to_vec(&value).ok()
}

/// Version 0.1.0 drops the fields that it does not know from whatever it writes again.
async fn rewrite_as_an_old_node(fixture: &Fixture) {
    for entry in fixture.back_up().await {
        if let Some(value) = without_tails(entry.value()) {
            let put = TxnOp::put(entry.key(), value, None);
            fixture.etcd.txn(Txn::new().and_then([put])).await.unwrap();
        }
    }
    for (path, json) in fixture.contents().await {
        if let Some(json) = without_tails(&json).filter(|_| !path.as_ref().contains("/tails/")) {
            fixture.store.put(&path, json.into()).await.unwrap();
        }
    }
}

/// Removes the folder's chunks that `length` names and `later` does not.
async fn remove_tail(fixture: &Fixture, upload: UploadId, length: &Sample, later: &Sample) {
    for (hash, _) in length.chunks.iter().filter(|chunk| !later.chunks.contains(chunk)) {
        let path = format!("recordings/{upload}/{}", hash.name());
        fixture.store.delete(&path.into()).await.unwrap();
    }
}

/// With `by_old_nodes`, each length is as one of those would have acknowledged it.
async fn record_beside_old_nodes(by_old_nodes: bool) {
    let (fixture, lengths) = (Fixture::start().await, Sample::lengths_with_tails(&[1, 2, 3]));
    let (catalog, whole) = (&fixture.catalog, lengths.last().unwrap());
    let upload = lengths[0].stage(catalog).await;
    for length in &lengths {
        let before = fixture.objects().await;
        length.send(catalog, upload).await.unwrap();
        rewrite_as_an_old_node(&fixture).await;
        for path in fixture.objects().await.iter().filter(|path| !before.contains(path)) {
            let is_own = path.as_ref().ends_with(&length.id.to_string())
                || length.chunks.iter().any(|(hash, _)| path.as_ref().ends_with(&hash.name()));
            if by_old_nodes && is_own && path.as_ref().contains("/tails/") {
                fixture.store.delete(path).await.unwrap();
            }
        }
    }
    // An old node does this when it seals the folder, as for a second upload.
    for length in &lengths {
        remove_tail(&fixture, upload, length, whole).await;
    }
    for is_catalog_lost in [false, true] {
        if is_catalog_lost {
            fixture.restore(Vec::new()).await;
            assert_eq!(catalog.clean(0).await.unwrap().problems, [""; 0]);
        }
        for length in &lengths {
            length.assert_whole(catalog).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tail_outlasts_all_that_an_old_node_does_to_its_folder() {
    record_beside_old_nodes(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn so_does_one_that_an_old_node_acknowledged() {
    record_beside_old_nodes(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_goes_on_without_kin_after_the_store_has_lost_a_tail() {
    let (fixture, lengths) = (Fixture::start().await, Sample::lengths_with_tails(&[1, 2, 3]));
    let catalog = &fixture.catalog;
    let upload = lengths[1].begin_run(catalog).await;
    remove_tail(&fixture, upload, &lengths[1], &lengths[2]).await;
    for length in &lengths[2..] {
        length.send(catalog, upload).await.unwrap();
    }
    for length in &lengths[1..] {
        length.assert_whole(catalog).await;
    }
    let run_of = async |length: &Sample| catalog.lineage(length.id).await.unwrap().unwrap().run;
    assert_ne!(run_of(&lengths[1]).await, run_of(&lengths[2]).await);
    assert_eq!(run_of(&lengths[2]).await, run_of(&lengths[4]).await);
}

/// The last manifest is announced before its chunks can be compared, and they prove to be others.
#[tokio::test(flavor = "multi_thread")]
async fn chunks_that_come_after_their_manifest_make_no_false_kin() {
    let fixture = Fixture::start().await;
    let [lengths, others] = [[1, 2], [9, 2]].map(|fillers| Sample::lengths_with_tails(&fillers));
    let (catalog, other) = (&fixture.catalog, others.last().unwrap());
    let upload = lengths[1].begin_run(catalog).await;
    other.finish(catalog, upload).await.unwrap_err();
    if other.send(catalog, upload).await.is_ok() {
        let run_of = async |length: &Sample| catalog.lineage(length.id).await.unwrap().unwrap().run;
        assert_ne!(run_of(&lengths[1]).await, run_of(other).await);
    }
    lengths[1].assert_whole(catalog).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_manifest_replaces_a_chunk_that_a_length_before_the_tail_ends_with() {
    let Fixture { catalog, .. } = &Fixture::start().await;
    let lengths = Sample::lengths_and_their_run_in_longer_chunks();
    let upload = lengths[0].begin_run(catalog).await;
    lengths[1].send(catalog, upload).await.unwrap();
    let outcome = lengths[2].send(catalog, upload).await;
    lengths[0].assert_whole(catalog).await;
    assert!(matches!(outcome, Err(Error::NoContinuation { .. })), "{outcome:?}");
}
