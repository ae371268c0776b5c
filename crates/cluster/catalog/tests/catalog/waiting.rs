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

#[tokio::test(flavor = "multi_thread")]
async fn a_refused_run_is_abandoned_only_once_its_recorder_has_stopped_asking() {
    let fixture = Fixture::with_one_member().await;
    let catalog = &fixture.catalog.clone().with_capacity(0);
    for _ in 0..4 {
        begin(catalog, "shop", Some("key")).await.unwrap_err();
        catalog.clean(1).await.unwrap();
        assert_eq!(newcomers(catalog).await, ["shop"]);
    }
    for _ in 0..2 {
        catalog.clean(1).await.unwrap();
        assert_eq!(newcomers(catalog).await, [""; 0]);
    }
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
