//! Ends of jobs whose node dies before the store has them.

use super::*;

impl Node {
    /// What a reaper does, and nobody who reads a job.
    pub(super) async fn settle_debts(&self) {
        for debt in self.query_store.debts().await.unwrap() {
            self.query_store.settle_debt(debt.id).await.unwrap();
        }
    }

    /// The user that each pin names.
    async fn pins(&self) -> Vec<String> {
        let pins = self.keeper.etcd.list("/contrail/catalog/pins/").await.unwrap();
        pins.iter().map(|pin| pin.value().escape_ascii().to_string()).collect()
    }

    async fn link(&self) -> Ownership {
        self.begin(Record::link("ann".into(), RECORDING, Policy::Data)).await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_end_that_nobody_reads_is_stored_though_its_node_dies_and_keeps_its_pin_until_then() {
    let node = Node::of_new_cluster().await;
    let snapshot = node.snapshot().await;
    let (done, cancelled, link) =
        (node.ask("done").await, node.ask("cancelled").await, node.link().await);
    let dying = node.with_late_puts().await;
    dying.answer(&done).await;
    dying.cancel(cancelled.id).await;
    let linked = link.record.ended(Outcome::Linked, None).unwrap();
    assert!(dying.query_store.finish(&link, &linked, None, link.revision()).await.unwrap());
    assert_eq!(node.pins().await, ["", ""]);

    node.keeper.ledger.set_store_is_away(true);
    node.query_store.settle_debt(done.id).await.unwrap_err();
    assert_eq!(node.pins().await, ["", ""]);
    node.keeper.ledger.set_store_is_away(false);
    node.settle_debts().await;
    assert!(node.pins().await.is_empty() && node.query_store.debts().await.unwrap().is_empty());

    node.rebuild_as_of(&snapshot).await;
    node.keeper.catch_up().await.unwrap();
    assert_eq!(node.query_store.read(done.id).await.unwrap().index, sound_index());
    assert_eq!(node.state(cancelled.id).await, Ok(QueryState::Cancelled));
    assert_eq!(node.state(link.id).await, Ok(QueryState::Done));
    assert!(node.pins().await.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_link_whose_end_was_not_stored_does_not_cancel_a_later_one_in_a_rebuild() {
    let node = Node::of_new_cluster().await;
    let (snapshot, earlier) = (node.snapshot().await, node.link().await);
    node.with_late_puts().await.cancel(earlier.id).await;
    let later = node.link().await;
    node.rebuild_as_of(&snapshot).await;
    node.keeper.catch_up().await.unwrap();
    assert_eq!(node.state(later.id).await, Ok(QueryState::Running));
    assert_eq!(node.state(earlier.id).await, Ok(QueryState::Cancelled));
}
