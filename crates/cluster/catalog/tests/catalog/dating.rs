//! The span of time under which a claim is listed.

use contrail_etcd::{Txn, TxnOp};

use crate::fixture::{Fixture, Sample};

#[tokio::test(flavor = "multi_thread")]
async fn a_claim_that_was_dated_from_1970_gets_its_true_span() {
    const TIME: u64 = 1_772_431_200_000_000_000;
    let fixture = Fixture::start().await;
    let entry = Sample::early_riser(TIME).upload(&fixture.catalog).await.unwrap();
    assert_eq!(entry.length.times, Some((TIME, TIME)));

    for found in fixture.back_up().await {
        let text = found.value_str().unwrap().replace(&format!("[{TIME},"), "[0,");
        let as_it_was = TxnOp::put(found.key(), text.replace(r#""is_dated":true,"#, ""), None);
        fixture.etcd.txn(Txn::new().and_then([as_it_was])).await.unwrap();
    }
    assert_eq!(fixture.catalog.list().await.unwrap()[0].length.times, Some((0, TIME)));

    assert_eq!(fixture.catalog.rebuild().await.unwrap().problems, [""; 0]);
    assert_eq!(fixture.catalog.list().await.unwrap(), [entry]);
}
