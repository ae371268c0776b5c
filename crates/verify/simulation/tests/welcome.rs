//! A cluster that has room refuses next to nothing.

mod common;

use std::time::Duration;

use contrail_query::Policy;
use contrail_scheduler::{Limits, NodeId, UserId};
use contrail_simulation::{Cluster, Question, Strategy, Tally};
use rand::seq::IndexedRandom;

use self::common::{DEADLINE, admit, check, cluster, finish_with_answers, question, subject};

const WAIT: &str = "from submission to the answer";

/// A graph answers the question, in about three parts if it is narrow and in twelve if it is wide.
fn linked(seed: u64, size: (usize, u32), strategy: Strategy) -> (Cluster, Vec<NodeId>, Question) {
    let (mut cluster, nodes) = cluster(seed, size.0, size.1);
    let question = question(&subject(&mut cluster, 4), 0);
    cluster.link(nodes[0], &question, u64::MAX);
    assert!(cluster.run_until(DEADLINE, |cluster| !cluster.is_linking()));
    (cluster, nodes, question.subject.whole_question(Policy::Data, strategy))
}

/// So many users each ask one linked query whose parts take about three seconds, at any node and moment.
fn offer(seed: u64, size: (usize, u32), strategy: Strategy, (users, seconds): (u64, u64)) -> Tally {
    let (mut cluster, nodes, mut question) = linked(seed, size, strategy);
    cluster.pace.step = Duration::from_secs(6);
    let within = Duration::from_secs(seconds);
    let mut moments = Vec::from_iter((0..users).map(|_| cluster.now() + cluster.draw(within)));
    moments.sort();
    for (user, moment) in (0..).zip(moments) {
        cluster.run_for(moment - cluster.now());
        question.job.user = UserId(user);
        let node = *nodes.choose(&mut cluster.random).unwrap();
        cluster.submit(node, &question);
    }
    cluster.finish(10 * DEADLINE)
}

/// No part lasts longer than six seconds, so a longer wait is for a core.
#[test]
fn fifty_linked_queries_at_once_are_accepted_and_prompt_on_a_cluster_that_has_cores_for_them() {
    let tally = check(4, |seed| {
        let strategy = [Strategy::Backward, Strategy::PruneThenForward][seed as usize % 2];
        let tally = offer(seed, (25, 32), strategy, (50, seed / 2 * 10));
        assert_eq!(tally.count("queries answered"), 50);
        tally
    });
    assert!(tally.percentile(WAIT, 90).unwrap() < Duration::from_secs(6).mul_f64(1.2), "{tally}");
}

/// These 64 cores can take about seven a second.
#[test]
fn the_wait_of_linked_queries_on_64_cores_does_not_grow_with_the_load() {
    let [full, triple] = [
        check(2, |seed| offer(seed, (16, 4), Strategy::Backward, (200, 30))),
        check(2, |seed| offer(seed, (16, 4), Strategy::Backward, (600, 30))),
    ]
    .map(|tally| tally.percentile(WAIT, 90).unwrap());
    assert!(triple <= full.mul_f64(1.2), "{full:?} became {triple:?}");
}

/// Six cores can take 400 narrow ones in these ten minutes, or 100 wide ones. Refusals come in bunches of up to 16,
/// so it takes many runs to measure their rate.
#[test]
fn at_half_the_full_load_at_most_one_expensive_linked_query_in_a_hundred_is_refused() {
    let narrow = check(48, |seed| offer(seed, (3, 2), Strategy::Backward, (200, 600)));
    let wide = check(6, |seed| offer(seed, (3, 2), Strategy::PruneThenForward, (50, 600)));
    let answered = [narrow, wide].map(|tally| tally.count("queries answered"));
    assert!(answered[0] >= 9504 && answered[1] >= 297, "{answered:?} are answered");
}

#[test]
fn a_burst_of_cheap_linked_queries_is_accepted_straight_after_one_expensive_one() {
    check(12, |seed| {
        let (mut cluster, nodes, question) = linked(seed, (3, 2), Strategy::Backward);
        let cheap = std::mem::replace(&mut cluster.pace.step, Duration::from_secs(6));
        admit(&mut cluster, nodes[0], &question);
        cluster.await_endings(DEADLINE);
        cluster.pace.step = cheap;
        let queries = [(); 50].map(|()| cluster.submit(nodes[0], &question));
        finish_with_answers(cluster, &queries)
    });
}

#[test]
fn a_quick_linked_query_of_one_part_sends_no_message_to_another_node() {
    let (mut cluster, nodes, question) = linked(0, (5, 2), Strategy::Backward);
    let mut queries_of_one_part = 0;
    for _ in 0..60 {
        cluster.run_for(Duration::from_secs(1));
        let counts = |cluster: &Cluster| ["tasks", "messages"].map(|it| cluster.tally.count(it));
        let [tasks, messages] = counts(&cluster);
        cluster.submit(nodes[0], &question);
        cluster.await_endings(DEADLINE);
        cluster.run_for(Duration::from_secs(1));
        if counts(&cluster)[0] == tasks + 1 {
            assert_eq!(counts(&cluster)[1], messages);
            queries_of_one_part += 1;
        }
    }
    assert!(queries_of_one_part >= 3, "only {queries_of_one_part} had one part");
}

/// One query may use 16 cores, and its recording prefers 32 of the 400. Each read has about twelve parts of three seconds.
#[test]
fn the_wide_reads_of_one_recording_use_more_of_a_cluster_than_its_replays_do() {
    check(2, |seed| {
        let mut cluster = Cluster::new(seed);
        let nodes = cluster.start([Limits::new(4, 16, u64::MAX); 100]);
        let subject = subject(&mut cluster, 4);
        let mut question = subject.whole_question(Policy::Data, Strategy::PruneThenForward);
        cluster.link(nodes[0], &question, u64::MAX);
        assert!(cluster.run_until(DEADLINE, |cluster| !cluster.is_linking()));
        cluster.pace.step = Duration::from_secs(6);
        let mut queries = Vec::new();
        for (user, &node) in (0..300).zip(nodes[..20].iter().cycle()) {
            question.job.user = UserId(user);
            queries.push(cluster.submit(node, &question));
            // The first round shows each node that it needs workers of its own.
            cluster.run_for(Duration::from_millis(if user < 20 { 5000 } else { 300 }));
        }
        finish_with_answers(cluster, &queries)
    });
}
