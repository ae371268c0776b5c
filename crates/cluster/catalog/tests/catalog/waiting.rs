//! Live runs whose uploads cannot begin.

use contrail_catalog::{Catalog, Error, LabelChange, Quota, UploadId};

use crate::fixture::{Commands, Fixture, Sample, named, user};

async fn begin(catalog: &Catalog, name: &str, key: Option<&str>) -> Result<UploadId, Error> {
    let live = LabelChange { started_unix_milliseconds: Some(1), ..named(name) };
    catalog.begin_once(&user("ada"), &live, None, key).await
}

async fn newcomers(catalog: &Catalog) -> Vec<String> {
    catalog.newcomers().await.unwrap().into_iter().map(|it| it.label.name).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_live_run_that_a_quota_refuses_is_a_newcomer_until_it_saves_whatever_etcd_forgets() {
    let fixture = Fixture::with_one_member().await;
    let (catalog, sample) = (&fixture.catalog, Sample::new(1));
    for (strict, key) in [
        (catalog.clone().with_quota(Quota { recordings: 0, lengths: 1 }), Some("first")),
        (catalog.clone().with_capacity(0), Some("second")),
        (catalog.clone().with_uploads_max(Some(0)), None),
    ] {
        sample.upload(&strict).await.unwrap_err();
        for _ in 0..2 {
            begin(&strict, "shop", key).await.unwrap_err();
            assert_eq!(newcomers(catalog).await, ["shop"]);
        }
        let backup = fixture.back_up().await;
        fixture.restore(Vec::new()).await;
        catalog.rebuild().await.unwrap();
        assert_eq!(newcomers(catalog).await, ["shop"]);

        let upload = begin(catalog, "shop", key).await.unwrap();
        assert_eq!(newcomers(catalog).await, ["shop"]);
        sample.send(catalog, upload).await.unwrap();
        catalog.delete_named(sample.id, None, &user("ada")).await.unwrap();
        assert_eq!(newcomers(catalog).await, [""; 0]);
        fixture.restore(backup).await;
        catalog.rebuild().await.unwrap();
        assert_eq!(newcomers(catalog).await, [""; 0]);
    }
}

/// Whatever etcd had is lost, and the catalog is rebuilt from the store.
async fn lose_etcd(fixture: &Fixture) {
    fixture.restore(Vec::new()).await;
    fixture.catalog.rebuild().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_that_saved_nothing_is_a_newcomer_until_its_owner_dismisses_it() {
    let fixture = Fixture::with_one_member().await;
    let catalog = &fixture.catalog;
    begin(&catalog.clone().with_capacity(0), "refused", Some("first")).await.unwrap_err();
    let killed = begin(catalog, "killed", Some("second")).await.unwrap();
    catalog.note_end(killed, 7).await.unwrap();
    for _ in 0..3 {
        catalog.clean(0).await.unwrap();
    }
    assert!(catalog.has_tombstone(killed).await.unwrap(), "the upload was not abandoned");
    begin(catalog, "open", Some("third")).await.unwrap();
    lose_etcd(&fixture).await;
    let mut runs = catalog.newcomers().await.unwrap();
    runs.sort_by_key(|run| run.label.name.clone());
    assert_eq!(
        Vec::from_iter(runs.iter().map(|run| (&*run.label.name, run.over_by))),
        [("killed", Some(7)), ("open", None), ("refused", None)]
    );
    for run in runs {
        assert!(matches!(catalog.dismiss(run.upload, &user("bob")).await, Err(Error::NotOwner(_))));
        catalog.dismiss(run.upload, &user("ada")).await.unwrap();
    }
    assert_eq!(newcomers(catalog).await, [""; 0]);
    lose_etcd(&fixture).await;
    assert_eq!(newcomers(catalog).await, [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_abandoned_run_is_no_newcomer_once_its_spool_has_come() {
    let fixture = Fixture::with_one_member().await;
    let (catalog, sample) = (&fixture.catalog, Sample::new(1));
    begin(catalog, "shop", Some("key")).await.unwrap();
    catalog.clean(0).await.unwrap();
    assert_eq!(newcomers(catalog).await, ["shop"]);
    sample.send(catalog, begin(catalog, "shop", Some("key")).await.unwrap()).await.unwrap();
    catalog.delete_named(sample.id, None, &user("ada")).await.unwrap();
    lose_etcd(&fixture).await;
    assert_eq!(newcomers(catalog).await, [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn one_entry_stands_for_the_refused_runs_that_are_too_many_to_list() {
    let fixture = Fixture::with_one_member().await;
    let catalog = &fixture.catalog.clone().with_capacity(0);
    let counts = async || {
        let runs = catalog.newcomers().await.unwrap();
        [runs.len(), runs.iter().filter(|run| run.stands_for_others).count()]
    };
    for number in 0..256 {
        begin(catalog, &format!("shop-{number}"), None).await.unwrap_err();
    }
    let accepted = begin(&fixture.catalog, "accepted", None).await.unwrap();
    Sample::new(1).send(&fixture.catalog, accepted).await.unwrap();
    assert_eq!(counts().await, [256, 0]);
    for name in ["bank", "post"] {
        begin(catalog, name, None).await.unwrap_err();
    }
    lose_etcd(&fixture).await;
    assert_eq!(counts().await, [257, 1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refused_service_that_keeps_restarting_neither_fills_etcd_nor_hides_another() {
    let fixture = Fixture::with_one_member().await;
    let catalog = &fixture.catalog.clone().with_capacity(0);
    for start in 0..300 {
        begin(catalog, "shop", Some(&start.to_string())).await.unwrap_err();
    }
    begin(catalog, "bank", Some("key")).await.unwrap_err();
    let names = newcomers(catalog).await;
    assert!(names.len() < 20 && names.contains(&"bank".into()), "{names:?}");
}
