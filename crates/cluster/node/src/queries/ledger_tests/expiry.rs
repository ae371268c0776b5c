//! Jobs that enter etcd out of the order of their ends.

use super::*;
use crate::migration::Source;
use crate::queries::state::State;
use crate::queries::{JobCopier, restore_jobs};

async fn answer_two(node: &Node, name: &str) -> [QueryId; 2] {
    let answer = async |number: u8| node.answer(&node.ask(&format!("{name}{number}")).await).await;
    [answer(0).await, answer(1).await]
}

/// Leaves the jobs only in a backup that is being restored.
async fn move_to_backup(node: &Node, ids: &[QueryId]) {
    for entry in node.keeper.etcd.list(contrail_catalog::QUERIES_PREFIX).await.unwrap() {
        let key = contrail_etcd::imported_key(entry.key_str().unwrap());
        node.write(TxnOp::put(key, entry.value(), None)).await;
    }
    node.query_store.forget(&node.query_store.read_records(ids).await.unwrap()).await.unwrap();
}

async fn import_backup(node: &Node, kept: u64) {
    let mut copier = JobCopier::new(&node.keeper.etcd, Source::Backup, kept);
    while let Some(entries) = copier.next().await.unwrap() {
        let jobs = entries.into_iter().filter_map(|entry| match entry {
            Entry::Job(job) => Some(*job),
            _ => None,
        });
        restore_jobs(&node.keeper.etcd, jobs.collect()).await.unwrap();
    }
}

async fn expired(node: &Node, kept: u64) -> BTreeSet<QueryId> {
    BTreeSet::from_iter(node.query_store.expired(0, kept).await.unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn old_queries_that_enter_etcd_last_displace_none_that_ended_later() {
    let node = Node::of_new_cluster().await;
    let old = answer_two(&node, "old").await;
    move_to_backup(&node, &old).await;
    let recent = answer_two(&node, "recent").await;
    import_backup(&node, u64::MAX).await;
    assert_eq!(node.state(old[0]).await, Ok(QueryState::Done));
    assert!(expired(&node, 2).await.is_disjoint(&recent.into()));

    answer_two(&node, "newest").await;
    assert_eq!(expired(&node, 2).await, BTreeSet::from_iter([old, recent].concat()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_whose_nodes_clock_is_behind_does_not_expire_before_earlier_ones() {
    let node = Node::of_new_cluster().await;
    let earlier = answer_two(&node, "earlier").await;
    let query = node.ask("behind").await;
    let mut done = query.record.ended(Outcome::Answered(summary_of_no_rows()), None).unwrap();
    let State::Done(answered) = &mut done.state else { panic!("it is done") };
    answered.ending.unix_milliseconds = 1;
    assert!(node.query_store.finish(&query, &done, None, 0).await.unwrap());
    assert_eq!(expired(&node, 1).await, [earlier[0]].into());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_adds_only_the_newest_queries_that_fit_beside_the_clusters_own() {
    let node = Node::of_new_cluster().await;
    let old = answer_two(&node, "old").await;
    move_to_backup(&node, &old).await;
    answer_two(&node, "recent").await;
    for _repeat in 0..2 {
        import_backup(&node, 3).await;
        assert_eq!(node.state(old[0]).await, Err(ErrorCode::UnknownQuery));
        assert_eq!(node.state(old[1]).await, Ok(QueryState::Done));
        assert_eq!(expired(&node, 3).await, [].into());
    }
}
