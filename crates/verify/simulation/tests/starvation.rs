//! Nodes that are all short of CPU do not take each other for lost.

mod common;

use std::time::Duration;

use contrail_scheduler::{Event, NodeId};
use contrail_simulation::{Cluster, Fault};

use self::common::{DEADLINE, admit, check, cluster, finish_with_answers, question, subject};

fn has_lost(cluster: &Cluster, node: NodeId) -> bool {
    let is_loss =
        |event: &Event| matches!(event, Event::WorkerLost { worker, .. } if *worker == node);
    cluster.decisions.iter().any(|(.., event)| is_loss(event))
}

#[test]
fn starved_nodes_that_keep_falling_silent_for_seconds_lose_none_of_each_others_work() {
    check(12, |seed| {
        let (mut cluster, nodes) = cluster(seed, 4, 1);
        nodes.iter().for_each(|&node| cluster.report_slowness(node));
        let question = question(&subject(&mut cluster, 8), seed);
        let query = admit(&mut cluster, nodes[0], &question);
        let (planner, mut turns) = (cluster.planner(query), nodes.iter().cycle());
        while cluster.ending(query).is_none() && cluster.now() < DEADLINE {
            cluster.strike(Fault::Pause(*turns.next().unwrap(), Duration::from_secs(2)));
            cluster.run_for(Duration::from_millis(2200));
        }
        assert!(!nodes.iter().any(|&node| has_lost(&cluster, node)), "a worker was given up");
        assert_eq!(cluster.planner(query), planner);
        finish_with_answers(cluster, &[query])
    });
}

#[test]
fn starved_nodes_give_a_frozen_one_up_within_seconds() {
    check(12, |seed| {
        let (mut cluster, nodes) = cluster(seed, 4, 1);
        nodes.iter().for_each(|&node| cluster.report_slowness(node));
        cluster.pace.replay = Duration::from_secs(100);
        let question = question(&subject(&mut cluster, 8), seed);
        let query = admit(&mut cluster, nodes[0], &question);
        let frozen = *nodes[1..].iter().find(|&&it| Some(it) != cluster.planner(query)).unwrap();
        cluster.strike(Fault::Pause(frozen, Duration::from_secs(20)));
        assert!(cluster.run_until(Duration::from_secs(4), |cluster| has_lost(cluster, frozen)));
        finish_with_answers(cluster, &[query])
    });
}
