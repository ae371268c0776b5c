//! A rebuild gives each name to the claim that was acknowledged with it, whatever else the store has under
//! that name. A rebuild goes by the folders' random IDs, so each test has many names.

use contrail_catalog::{Catalog, Entry, Error, LabelChange};
use object_store::ObjectStoreExt;

use crate::fixture::{Commands, Fixture, Sample, named, user};
use crate::trust::{believed_list, new_node};

const NAMES: u8 = 12;

/// A live run of one length, which a rebuild takes longer to enter than an ended one.
async fn serve(catalog: &Catalog, owner: &str, name: &str, filler: u8) -> Entry {
    let (sample, owner) = (Sample::lengths(filler, 2).remove(1), user(owner));
    let live = LabelChange { started_unix_milliseconds: Some(u64::MAX), ..named(name) };
    let upload = catalog.begin(&owner, &live, None).await.unwrap();
    for (hash, chunk) in &sample.chunks {
        catalog.put_chunk(upload, &owner, *hash, chunk.clone()).await.unwrap();
    }
    catalog.finish(upload, &owner, sample.manifest).await.unwrap()
}

/// Runs a change that etcd gets, and of whose labels and notices the store gets none.
async fn cut_short<T>(fixture: &Fixture, change: impl Future<Output = Result<T, Error>>) {
    *fixture.store.unwritable.lock().unwrap() = Some("labels/");
    assert!(matches!(change.await, Err(Error::Store(_))));
    *fixture.store.unwritable.lock().unwrap() = None;
}

async fn assert_rebuild_keeps(fixture: &Fixture, acknowledged: &[Entry]) {
    fixture.restore(Vec::new()).await;
    let claims = believed_list(&new_node(fixture)).await;
    for claim in acknowledged {
        let rebuilt = claims.iter().find(|it| it.folder == claim.folder).unwrap();
        assert_eq!(rebuilt.label, claim.label);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_that_was_never_acknowledged_takes_no_name_from_another_user() {
    let mut fixture = Fixture::with_one_member().await;
    for is_job in [true, false] {
        fixture.reset().await;
        let (catalog, mut hers) = (&fixture.catalog, Vec::new());
        for number in 0..NAMES {
            let name = format!("routing-{number}");
            hers.push(serve(catalog, "ann", &name, number).await);
            cut_short(&fixture, Sample::new(number.into()).claim(catalog, "bob", &name)).await;
        }
        if is_job {
            assert_rebuild_keeps(&fixture, &hers).await;
        } else {
            fixture.restore(Vec::new()).await;
            catalog.rebuild().await.unwrap();
        }
        let claims = catalog.list().await.unwrap();
        assert_eq!(claims.len(), 2 * hers.len());
        assert!(hers.iter().all(|claim| claims.contains(claim)), "{claims:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_name_stays_with_its_new_holder_if_the_store_never_heard_that_it_was_given_up() {
    let fixture = Fixture::with_one_member().await;
    let (catalog, ada, mut new_holders) = (&fixture.catalog, user("ada"), Vec::new());
    for number in 0..NAMES {
        let (name, sample) = (format!("routing-{number}"), Sample::new(number.into()));
        sample.claim(catalog, "ada", &name).await.unwrap();
        if number.is_multiple_of(2) {
            let renaming = named(&format!("old-{number}"));
            cut_short(&fixture, catalog.relabel_named(sample.id, None, &ada, &renaming)).await;
        } else {
            cut_short(&fixture, catalog.delete_named(sample.id, None, &ada)).await;
        }
        new_holders.push(serve(catalog, "bob", &name, number).await);
        assert_eq!(new_holders.last().unwrap().label.name, name);
    }
    assert_rebuild_keeps(&fixture, &new_holders).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_first_name_of_a_claim_whose_label_is_damaged_is_not_taken_from_its_new_holder() {
    let fixture = Fixture::with_one_member().await;
    let (catalog, ada, mut new_holders) = (&fixture.catalog, user("ada"), Vec::new());
    for number in 0..NAMES {
        let (name, sample) = (format!("routing-{number}"), Sample::new(number.into()));
        let folder = sample.claim(catalog, "ada", &name).await.unwrap().folder;
        let path = format!("recordings/{folder}/label.json").into();
        let first = fixture.store.get(&path).await.unwrap().bytes().await.unwrap();
        let renaming = named(&format!("old-{number}"));
        let old = catalog.relabel_named(sample.id, None, &ada, &renaming).await.unwrap();
        // A node of 0.4.0 leaves this as it was.
        fixture.store.put(&path, first.into()).await.unwrap();
        let label = format!("labels/{}/{:020}", old.folder, old.label.version);
        fixture.store.put(&label.into(), "{".into()).await.unwrap();
        new_holders.push(serve(catalog, "bob", &name, number).await);
    }
    assert_rebuild_keeps(&fixture, &new_holders).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_other_user_gets_the_name_of_a_claim_that_cannot_be_entered_yet() {
    let fixture = Fixture::with_one_member().await;
    let (catalog, [hers, his]) = (&fixture.catalog, [1, 2].map(Sample::new));
    let claim = hers.upload(catalog).await.unwrap();
    fixture.store.delete(&hers.first_chunk_in(claim.folder)).await.unwrap();
    fixture.restore(Vec::new()).await;
    assert_eq!(believed_list(&new_node(&fixture)).await, []);

    assert_ne!(his.claim(catalog, "bob", "run").await.unwrap().label.name, "run");
    let renamed = catalog.relabel_named(his.id, None, &user("bob"), &named("run")).await;
    assert!(matches!(renamed, Err(Error::NameTaken(_))), "{renamed:?}");
    let chunk = hers.chunks[0].1.clone();
    fixture.store.put(&hers.first_chunk_in(claim.folder), chunk.into()).await.unwrap();
    assert_eq!(catalog.rebuild().await.unwrap().restored, [claim]);
}
