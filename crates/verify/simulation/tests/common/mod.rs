//! What the scripted tests share.

use std::{rc::Rc, time::Duration};

use contrail_query::Policy;
use contrail_scheduler::{Limits, NodeId, QueryId};
use contrail_simulation::{Cluster, Ending, Question, Strategy, Subject, Tally, run_seeds};

pub(crate) const DEADLINE: Duration = Duration::from_secs(300);

pub(crate) fn cluster(seed: u64, nodes: usize, cores: u32) -> (Cluster, Vec<NodeId>) {
    let mut cluster = Cluster::new(seed);
    let nodes = cluster.start(vec![Limits::new(cores, 800, u64::MAX); nodes]);
    (cluster, nodes)
}

pub(crate) fn subject(cluster: &mut Cluster, epochs: u64) -> Rc<Subject> {
    Subject::new(&mut cluster.random, 1000, Some(epochs))
}

pub(crate) fn question(subject: &Rc<Subject>, seed: u64) -> Question {
    subject.whole_question(Policy::Data, Strategy::ALL[seed as usize % Strategy::ALL.len()])
}

/// Submits a query, and waits until it is acknowledged or refused.
pub(crate) fn admit(cluster: &mut Cluster, node: NodeId, question: &Question) -> QueryId {
    let query = cluster.submit(node, question);
    let is_decided =
        |cluster: &Cluster| cluster.running().contains(&query) || cluster.ending(query).is_some();
    assert!(cluster.run_until(Duration::from_secs(5), is_decided), "admission hangs");
    query
}

pub(crate) fn finish_with_answers(mut cluster: Cluster, queries: &[QueryId]) -> Tally {
    cluster.await_endings(DEADLINE);
    for &query in queries {
        assert_eq!(cluster.ending(query), Some(Ending::Answered), "query {}", query.0);
    }
    cluster.finish(DEADLINE)
}

pub(crate) fn check(seeds: u64, run: fn(u64) -> Tally) -> Tally {
    let (tally, broken) = run_seeds(0..seeds, run);
    assert_eq!(broken, []);
    tally
}
