//! A slow etcd gets several copies of a write. It may apply one, and answer another.

use std::sync::Arc;
use std::sync::atomic::{AtomicIsize, Ordering::Relaxed};
use std::time::Duration;

use axum::http::{HeaderMap, Response, Uri};
use axum::serve::ListenerExt;
use bytes::Bytes;
use contrail_catalog::Catalog;
use contrail_etcd::Etcd;
use contrail_settings::Durability;
use tokio::net::TcpListener;

use crate::fixture::{Commands, Fixture, Sample, named, user};

/// A catalog that reaches the fixture's etcd through a proxy, and how many transactions that passes on
/// before the one that it doubles.
async fn behind_proxy(fixture: &Fixture) -> (Catalog, Arc<AtomicIsize>) {
    let member = fixture.cluster.etcd_address("etcd-0").unwrap().to_string();
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).http2_prior_knowledge();
    let (client, countdown) = (client.build().unwrap(), Arc::new(AtomicIsize::new(-1)));
    let left = countdown.clone();
    let pass_on = move |uri: Uri, headers: HeaderMap, body: Bytes| async move {
        let request =
            client.post(format!("http://{member}{}", uri.path())).headers(headers).body(body);
        if uri.path().ends_with("/Txn") && left.fetch_sub(1, Relaxed) == 0 {
            request.try_clone().unwrap().send().await.unwrap().bytes().await.unwrap();
        }
        Response::from(request.send().await.unwrap())
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let listener = listener.tap_io(|socket| socket.set_nodelay(true).unwrap());
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(pass_on)).into_future());
    let etcd = Etcd::connect(&[url], None).await.unwrap();
    (Catalog::new(etcd, fixture.store.clone(), Durability::Vouched), countdown)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_is_saved_renamed_and_deleted_whichever_write_is_doubled() {
    let (mut fixture, run, ada) =
        (Fixture::with_one_member().await, Sample::lengths(0, 2), user("ada"));
    for doubled in 0.. {
        fixture.reset().await;
        let (catalog, countdown) = &behind_proxy(&fixture).await;
        countdown.store(doubled, Relaxed);
        let upload = run[0].begin_run(catalog).await;
        run[1].send(catalog, upload).await.unwrap();
        catalog.relabel_named(run[1].id, None, &ada, &named("renamed")).await.unwrap();
        let claims = fixture.catalog.list().await.unwrap();
        assert_eq!(Vec::from_iter(claims.iter().map(|it| &it.label.name)), ["renamed"]);
        for length in &run[..2] {
            length.assert_whole(&fixture.catalog).await;
        }
        catalog.delete_named(run[1].id, None, &ada).await.unwrap();
        let was_doubled = countdown.swap(-1, Relaxed) < 0;
        fixture.catalog.clean(u32::MAX).await.unwrap();
        assert_eq!(
            (fixture.catalog.list().await.unwrap(), fixture.objects().await),
            (vec![], vec![])
        );
        if !was_doubled {
            break;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_turn_is_taken_though_its_write_is_doubled() {
    let fixture = Fixture::with_one_member().await;
    let (catalog, countdown) = behind_proxy(&fixture).await;
    for doubled in 0..3 {
        countdown.store(doubled, Relaxed);
        let key = format!("/turn-{doubled}");
        let take = async || catalog.take_turn(&key, Duration::from_secs(3600)).await.unwrap();
        assert_eq!([take().await, take().await], [true, false]);
    }
}
