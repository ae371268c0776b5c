//! An etcd that is slow, or is being rebuilt, gets no more work for that, and neither does the store.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use contrail_catalog::Catalog;
use contrail_etcd::{Txn, TxnOp};
use contrail_settings::Durability;

use crate::etcd_link::EtcdLink;
use crate::fixture::Fixture;
use crate::trust::{assert_rebuilding, verdict};

#[tokio::test(flavor = "multi_thread")]
async fn a_node_does_not_ask_the_store_at_each_look_at_a_slow_etcd() {
    const LOOKS: usize = 8;
    let Fixture { cluster, store, .. } = &Fixture::start().await;
    let (link, etcd) = EtcdLink::to(cluster).await;
    let node = Catalog::new(etcd, store.clone(), Durability::Vouched);
    verdict(&node).await.unwrap();
    link.delay.send_replace(Duration::from_millis(800));
    let listings = store.listings.load(Relaxed);
    for _ in 0..LOOKS {
        _ = node.check_etcd_now().await;
    }
    let listings = store.listings.load(Relaxed) - listings;
    assert!(listings < LOOKS / 2, "{listings} listings");
}

#[tokio::test(flavor = "multi_thread")]
async fn requests_that_are_refused_for_a_rebuild_cause_at_most_ten_looks_a_second() {
    let Fixture { catalog: node, etcd, .. } = &Fixture::with_one_member().await;
    verdict(node).await.unwrap();
    let job = TxnOp::put("/contrail/catalog/rebuild", "a recovery", None);
    etcd.txn(Txn::new().and_then([job])).await.unwrap();
    assert_rebuilding(node).await;
    let began = Instant::now();
    for _ in 0..20 {
        node.check_etcd().await.unwrap_err();
    }
    // Each of them has had a look of its own.
    assert!(began.elapsed() >= Duration::from_millis(1900), "{:?}", began.elapsed());
}
