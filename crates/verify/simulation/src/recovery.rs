//! What one crash costs a healthy cluster.

use std::time::Duration;

use contrail_query::Policy;
use contrail_scheduler::{Event, Limits, NodeId};
use rand::{Rng, seq::IndexedRandom};

use crate::{Cluster, Ending, Fault, Subject, Tally};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Victim {
    Worker,
    Coordinator,
    Planner,
}

const DEADLINE: Duration = Duration::from_secs(120);

/// Crashes a node at a random moment of one query, and times the recovery. Panics unless the query
/// ends with its answer, and nothing that a living node had sealed is replayed again.
pub fn recovery(seed: u64, victim: Victim) -> Tally {
    let mut cluster = Cluster::new(seed);
    // Steps take long enough here for the crash to fall in the passes as often as in the replays.
    cluster.pace.step = Duration::from_millis(cluster.random.random_range(5..300));
    // A node that came back with its summaries would make a replay of them look needless.
    cluster.pace.downtime = Duration::MAX / 2;
    cluster.replays = Some(Vec::new());
    let random = &mut cluster.random;
    let question = Subject::new(random, 2000, None).random_question(random, Policy::Data);
    let limits = Limits::new(random.random_range(1..=4), 800, u64::MAX);
    let limits = vec![limits; random.random_range(3..=12)];
    let nodes = cluster.start(limits);
    let query = cluster.submit(nodes[0], &question);
    cluster.run_until(DEADLINE, |cluster| cluster.running() == [query]);
    let wait = cluster.draw(Duration::from_secs(3));
    cluster.run_for(wait);

    let is_working = |node: &NodeId| cluster.load(*node).jobs > 0;
    let targets: Vec<NodeId> = match victim {
        Victim::Coordinator => vec![nodes[0]],
        Victim::Planner => Vec::from_iter(cluster.planner(query)),
        Victim::Worker => nodes[1..].iter().copied().filter(is_working).collect(),
    };
    if let (Some(&target), None) = (targets.choose(&mut cluster.random), cluster.ending(query)) {
        let crashed_at = cluster.now();
        cluster.strike(Fault::Crash(target));
        cluster.run_until(DEADLINE, |cluster| {
            // A planner gives out the lost work in the very step in which it decides either of these.
            let later =
                cluster.decisions.iter().rev().take_while(|decision| decision.0 > crashed_at);
            let has_reacted = later.into_iter().any(|(.., event)| match *event {
                Event::WorkerLost { worker, .. } => worker == target && target != nodes[0],
                Event::Admitted { .. } => true,
                _ => false,
            });
            has_reacted || cluster.ending(query).is_some()
        });
        if cluster.ending(query).is_none() {
            cluster.tally.time("from the crash to new orders", cluster.now() - crashed_at);
        }
        cluster.await_endings(DEADLINE);
        judge_replays(&mut cluster, target, crashed_at);
    }
    cluster.await_endings(DEADLINE);
    assert_eq!(cluster.ending(query), Some(Ending::Answered), "failure: after a single crash");
    cluster.finish(DEADLINE)
}

fn judge_replays(cluster: &mut Cluster, dead: NodeId, crashed_at: Duration) {
    let replays = cluster.replays.take().expect("they were noted");
    let (before, after) =
        replays.split_at(replays.partition_point(|replay| replay.at < crashed_at));
    let needless = after.iter().find(|replay| replay.is_needless);
    assert!(needless.is_none(), "progress: a sealed epoch is replayed again: {needless:?}");
    let lost = || before.iter().filter(|replay| replay.node == dead);
    let again = after.iter().find(|replay| {
        lost().any(|lost| lost.series == replay.series && lost.span.overlaps(replay.span))
    });
    if let Some(again) = again {
        cluster.tally.time("from the crash to a lost epoch's replay", again.at - crashed_at);
    }
}
