//! Which claim a change reaches, when runs begin alike and requests come twice or late.

use contrail_catalog::{Catalog, ClaimVersion, Entry, Error, LabelChange, pin};
use contrail_etcd::Txn;
use object_store::ObjectStoreExt;

use crate::fixture::{Commands, Fixture, Sample, hold, named, user};
use crate::races::Pause;

/// A run of Ada's that has been saved at each of `lengths`.
async fn run(catalog: &Catalog, name: &str, lengths: &[Sample]) -> Entry {
    let upload = catalog.begin(&user("ada"), &named(name), None).await.unwrap();
    let mut newest = None;
    for length in lengths {
        newest = Some(length.send(catalog, upload).await.unwrap());
    }
    newest.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn an_id_that_fits_several_runs_changes_none_of_them() {
    let Fixture { catalog, .. } = &Fixture::start().await;
    let (lengths, ada) = (Sample::lengths(0, 3), user("ada"));
    let first = lengths[0].id;
    let runs = [
        run(catalog, "production", &lengths[..3]).await,
        run(catalog, "false-start", &lengths[..1]).await,
    ];
    let refusals = [
        catalog.share_named(first, None, &ada, vec!["everyone".into()]).await.map(drop),
        catalog.relabel_named(first, None, &ada, &hold(true)).await.map(drop),
        catalog.delete_named(first, None, &ada).await,
    ];
    for refusal in refusals {
        let refusal = refusal.unwrap_err().to_string();
        assert!(refusal.contains("production") && refusal.contains("false-start"), "{refusal}");
    }
    assert_eq!(catalog.list().await.unwrap(), runs);

    // The list now shows that ID beside Bob's claim alone.
    catalog.delete_named(first, Some("false-start"), &ada).await.unwrap();
    lengths[0].claim(catalog, "bob", "his").await.unwrap();
    catalog.delete_named(first, None, &ada).await.unwrap_err();
    lengths[2].assert_whole(catalog).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn runs_that_begin_alike_are_no_copies() {
    let Fixture { catalog, .. } = &Fixture::start().await;
    let lengths = Sample::lengths(0, 2);
    for number in 0..20 {
        run(catalog, &format!("server-{number}"), &lengths[..1]).await;
    }
    lengths[0].claim(catalog, "ada", "copy").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_request_reaches_no_newer_claim_and_undoes_no_later_change() {
    let Fixture { catalog, .. } = &Fixture::start().await;
    let (sample, ada) = (Sample::new(1), user("ada"));
    let delete = async |choice: &ClaimVersion| catalog.delete(sample.id, *choice, &ada).await;
    let set_held = async |choice: &ClaimVersion, is_held| {
        catalog.change_label(sample.id, *choice, &ada, &hold(is_held)).await
    };
    let first = ClaimVersion::of(&sample.upload(catalog).await.unwrap());
    delete(&first).await.unwrap();
    let second = ClaimVersion::of(&sample.upload(catalog).await.unwrap());
    _ = delete(&first).await;
    set_held(&first, true).await.unwrap_err();

    // A deletion that its sender has given up for lost comes after another acknowledgement.
    let third = ClaimVersion::of(&sample.upload(catalog).await.unwrap());
    assert!(matches!(delete(&second).await, Err(Error::Changed(_))));

    let held = set_held(&third, true).await.unwrap();
    assert_eq!(set_held(&third, true).await.unwrap(), held);
    let held_again = set_held(&ClaimVersion::of(&held), true).await.unwrap();
    assert!(matches!(set_held(&ClaimVersion::of(&held), false).await, Err(Error::Changed(_))));
    let shared =
        catalog.set_readers(sample.id, third, &ada, vec!["everyone".into()], |_| Ok(())).await;
    assert!(matches!(shared, Err(Error::Changed(_))));
    assert_eq!(catalog.list().await.unwrap(), [held_again]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_that_was_given_up_undoes_no_later_one_even_after_etcd_is_lost() {
    let (fixture, sample, ada) = (Fixture::start().await, Sample::new(1), user("ada"));
    let catalog = &fixture.catalog;
    let given_up = ClaimVersion::of(&sample.upload(catalog).await.unwrap());
    let private = catalog.share_named(sample.id, None, &ada, Vec::new()).await.unwrap();
    fixture.restore(Vec::new()).await;
    catalog.rebuild().await.unwrap();

    let share = catalog.set_readers(sample.id, given_up, &ada, vec!["everyone".into()], |_| Ok(()));
    assert!(matches!(share.await, Err(Error::Changed(_))));
    assert!(matches!(catalog.delete(sample.id, given_up, &ada).await, Err(Error::Changed(_))));
    assert_eq!(catalog.list().await.unwrap(), [private]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deletion_that_stands_still_at_any_step_takes_no_newer_upload() {
    let (mut fixture, sample, ada) =
        (Fixture::with_one_member().await, Sample::new(1), user("ada"));
    let mut pause = Pause::default();
    while !pause.is_past_end {
        fixture.reset().await;
        let catalog = &fixture.catalog;
        let first = ClaimVersion::of(&sample.upload(catalog).await.unwrap());
        let repeat_and_upload = async {
            _ = catalog.delete(sample.id, first, &ada).await;
            sample.upload(catalog).await.unwrap()
        };
        let (_, newer) =
            pause.interleave(catalog.delete(sample.id, first, &ada), repeat_and_upload).await;
        assert_eq!(catalog.list().await.unwrap(), [newer]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_cleaner_removes_the_notes_of_served_requests_that_an_earlier_release_left() {
    let Fixture { catalog, store, .. } = &Fixture::start().await;
    let notes = ["served/user/request".into(), "deleters/hash".into()];
    for note in &notes {
        store.put(note, "".into()).await.unwrap();
    }
    catalog.clean(9).await.unwrap();
    for note in &notes {
        store.head(note).await.unwrap_err();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_cleaner_goes_on_to_other_kinds_of_object_after_a_failure() {
    let Fixture { catalog, store, .. } = &Fixture::start().await;
    let note = "served/user/request".into();
    store.put(&note, "".into()).await.unwrap();
    *store.unlistable_prefix.lock().unwrap() = Some("labels");
    catalog.clean(9).await.unwrap_err();
    store.head(&note).await.unwrap_err();
}

/// A recorder that is killed may leave a manifest in the store that etcd never got.
#[tokio::test(flavor = "multi_thread")]
async fn a_rename_leaves_a_run_at_its_length() {
    let fixture = Fixture::start().await;
    let (catalog, lengths) = (&fixture.catalog, Sample::lengths(0, 2));
    let first = run(catalog, "killed", &lengths[..1]).await;
    let backup = fixture.back_up().await;
    lengths[1].send(catalog, first.folder).await.unwrap();
    fixture.restore(backup).await;
    let (id, change) = (first.length.id, named("incident"));
    let renamed = catalog.relabel_named(id, Some("killed"), &user("ada"), &change).await.unwrap();
    assert_eq!(renamed.length, first.length);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_former_reader_gets_no_chunk_of_a_later_length_through_his_copy() {
    let Fixture { catalog, .. } = &Fixture::start().await;
    let lengths = Sample::lengths(0, 3);
    run(catalog, "live", &lengths[..3]).await;
    lengths[0].claim(catalog, "bob", "copy").await.unwrap();
    let later = lengths[2].chunks.iter().find(|chunk| !lengths[0].chunks.contains(chunk)).unwrap();
    let read = catalog.read_chunk(lengths[0].id, later.0).await;
    assert!(matches!(read, Err(Error::UnknownChunk { .. })), "{read:?}");
    lengths[0].assert_whole(catalog).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn relabelling_one_claim_does_not_keep_another_from_being_deleted() {
    let fixture = Fixture::start().await;
    let (catalog, sample, ada) = (&fixture.catalog, Sample::new(1), user("ada"));
    sample.claim(catalog, "ada", "hers").await.unwrap();
    sample.claim(catalog, "eve", "other").await.unwrap();
    fixture.etcd.txn(Txn::new().and_then([pin(sample.id, "q", "ada")])).await.unwrap();

    // Eve changes her label at every step of the deletion.
    let mut deletion = std::pin::pin!(catalog.delete_named(sample.id, None, &ada));
    for turn in 0.. {
        if let std::task::Poll::Ready(outcome) = futures::poll!(&mut deletion) {
            return outcome.unwrap();
        }
        catalog.relabel_named(sample.id, None, &user("eve"), &hold(turn % 2 == 0)).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_beginning_of_an_upload_undoes_no_later_label() {
    let labelled = |value: &str| LabelChange {
        tags: [("case".into(), Some(value.into()))].into(),
        ..named("run")
    };
    let Fixture { catalog, .. } = &Fixture::start().await;
    let (sample, ada, first) = (Sample::new(1), user("ada"), labelled("17"));
    let case = async || catalog.describe(sample.id).await.unwrap().label.tags["case"].clone();
    let upload = catalog.begin(&ada, &first, Some(sample.id)).await.unwrap();
    sample.send(catalog, upload).await.unwrap();
    catalog.relabel_named(sample.id, None, &ada, &labelled("18")).await.unwrap();
    catalog.begin(&ada, &first, Some(sample.id)).await.unwrap();
    sample.finish(catalog, upload).await.unwrap();
    assert_eq!(case().await, "18");

    // An upload that is meant does set its labels, and needs no chunk for that.
    let again = catalog.begin(&ada, &labelled("19"), Some(sample.id)).await.unwrap();
    assert_eq!(catalog.received(again, &ada).await.unwrap().len(), sample.chunks.len());
    catalog.begin(&ada, &first, Some(sample.id)).await.unwrap();
    assert_eq!(sample.finish(catalog, again).await.unwrap().folder, upload);
    assert_eq!(case().await, "19");

    catalog.relabel_named(sample.id, None, &ada, &labelled("20")).await.unwrap();
    sample.finish(catalog, again).await.unwrap();
    catalog.clean(0).await.unwrap();
    assert_eq!((case().await, catalog.list().await.unwrap().len()), ("20".into(), 1));
    sample.assert_whole(catalog).await;
}
