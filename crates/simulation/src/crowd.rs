//! The brief's full size: 50 queries of 800 cores each on 40,000 cores, with a crash every 3.6 s.
//!
//! The guests are tiny and only their replays take a realistic time. So this shows what the
//! scheduler sends and waits for at that size, and nothing about the cost of the passes.

use std::time::Duration;

use contrail_pipeline::{Failure, Limits};
use contrail_query::Policy;
use rand::seq::IndexedRandom;

use crate::{Cluster, Ending, Fault, Subject, Tally};

const CORES_PER_NODE: u32 = 8;
const CORES_PER_QUERY: u32 = 800;
/// So that there are as many cores as the queries could use.
const NODES_PER_QUERY: usize = (CORES_PER_QUERY / CORES_PER_NODE) as usize;
const LONGEST_EPOCH: Duration = Duration::from_secs(15);
const CRASH_EVERY: Duration = Duration::from_millis(3600);
const DEADLINE: Duration = Duration::from_secs(600);

/// The queries arrive a tenth of a second apart, each on a cold recording of its own. Panics unless
/// every one that is acknowledged gets its answer.
pub fn crowd(seed: u64, nodes: usize) -> Tally {
    let mut cluster = Cluster::new(seed);
    cluster.pace.replay = LONGEST_EPOCH * CORES_PER_QUERY;
    cluster.start(vec![Limits::new(CORES_PER_NODE, CORES_PER_QUERY, u64::MAX); nodes]);
    let mut queries = Vec::new();
    for _ in 0..nodes.div_ceil(NODES_PER_QUERY) {
        let subject = Subject::new(&mut cluster.random, 8000, Some(CORES_PER_QUERY.into()));
        let question = subject.random_question(&mut cluster.random, Policy::Data);
        let node = *cluster.living().choose(&mut cluster.random).expect("none has crashed yet");
        queries.push(cluster.submit(node, &question));
        cluster.run_for(Duration::from_millis(100));
    }
    while !cluster.running().is_empty() {
        assert!(cluster.now() < DEADLINE, "progress: {:?} have not ended", cluster.running());
        let node = *cluster.living().choose(&mut cluster.random).expect("the dead come back");
        cluster.strike(Fault::Crash(node));
        cluster.run_for(CRASH_EVERY);
    }
    for query in queries {
        let ending = cluster.ending(query);
        let is_fine = matches!(ending, Some(Ending::Answered | Ending::Failed(Failure::Busy)));
        assert!(is_fine, "failure: query {} ends as {ending:?}", query.0);
    }
    cluster.tally.time("from the first query to the last answer", cluster.now());
    cluster.finish(DEADLINE)
}
