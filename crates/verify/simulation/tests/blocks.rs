//! What a pass over blocks holds, and what losses cost it.

use std::time::Duration;

use contrail_plans::{Choice, PlanStatus};
use contrail_query::Policy;
use contrail_scheduler::{Limits, NodeId, QueryId};
use contrail_simulation::{Cluster, Fault, Strategy, Subject, blocks_storm, run_seeds};
use contrail_testkit::open_bug;
use rand::seq::IndexedRandom;

const STRATEGIES: [Strategy; 2] = [Strategy::Backward, Strategy::Forward];
const LIMIT: Duration = Duration::from_secs(3600);
const INTERVALS: u64 = 200;

/// Eight nodes of four cores, and a query whose intervals each take `replay_seconds`, and then half a second of chain.
fn start(seed: u64, strategy: Strategy, replay_seconds: u64) -> (Cluster, QueryId) {
    start_on(Limits::new(4, 800, u64::MAX), seed, strategy, replay_seconds)
}

fn start_on(
    limits: Limits,
    seed: u64,
    strategy: Strategy,
    replay_seconds: u64,
) -> (Cluster, QueryId) {
    let mut cluster = Cluster::new(seed);
    cluster.summary_bytes_per_query = 0;
    cluster.pace.replay = Duration::from_secs(replay_seconds * INTERVALS);
    (cluster.pace.step, cluster.pace.best_luck) = (Duration::from_millis(500), 1.0);
    let nodes = cluster.start([limits; 8]);
    let draw = || Subject::with_checkpoints(&mut cluster.random, 4000, INTERVALS);
    let subject = std::iter::repeat_with(draw).find(|subject| subject.suits_blocks()).unwrap();
    let mut question = subject.whole_question(Policy::Data, strategy);
    question.job.layout.fixed_stride = Some(subject.instructions().div_ceil(INTERVALS));
    let query = cluster.submit(nodes[0], &question);
    (cluster, query)
}

/// The wait, if the node that `choose` names crashes every 30 s.
fn wait_under_losses(
    (mut cluster, query): (Cluster, QueryId),
    choose: impl Fn(&mut Cluster) -> Option<NodeId>,
) -> (Duration, contrail_simulation::Tally) {
    while !cluster.run_until(Duration::from_secs(30), |it| it.ending(query).is_some()) {
        assert!(cluster.now() < LIMIT, "progress: it does not end");
        choose(&mut cluster).into_iter().for_each(|node| cluster.strike(Fault::Crash(node)));
    }
    (cluster.wait(query).expect("it is answered"), cluster.finish(LIMIT))
}

#[test]
fn a_pass_over_blocks_keeps_its_chain_busy_and_holds_only_the_cores_that_feed_it() {
    for strategy in STRATEGIES {
        let (mut cluster, query) = start(0, strategy, 2);
        cluster.run_for(Duration::from_secs(30));
        let progress = cluster.progress(query).unwrap();
        assert_eq!(PlanStatus::of(&progress).choice, Some(Choice::BlocksForLackOfDisk));
        assert!((4..=10).contains(&progress.tasks), "{progress:?}");
        cluster.await_endings(LIMIT);
        let (wait, chain) = (cluster.wait(query).unwrap(), cluster.pace.step * INTERVALS as u32);
        assert!(wait < chain.mul_f64(1.1), "{wait:?}");
    }
}

#[test]
fn losing_a_node_every_half_minute_slows_a_pass_over_blocks_by_under_a_half() {
    type Choose = fn(&mut Cluster) -> Option<NodeId>;
    let any: Choose = |cluster| cluster.living().choose(&mut cluster.random).copied();
    let planner: Choose = |cluster| cluster.planner(QueryId(0));
    let coordinator: Choose = |cluster| cluster.coordinator_node(QueryId(0));
    for (name, choose) in [("any", any), ("planner", planner), ("coordinator", coordinator)] {
        let (tally, broken) = run_seeds(0..8, |seed| {
            let strategy = STRATEGIES[seed as usize % 2];
            let (calm, _) = wait_under_losses(start(seed, strategy, 2), |_| None);
            let (wait, tally) = wait_under_losses(start(seed, strategy, 2), choose);
            assert!(wait < calm.mul_f64(1.5), "{wait:?} against {calm:?}");
            tally
        });
        assert_eq!(broken, [], "{name}");
        assert!(tally.count("fault: crash") >= 16, "{name}: {tally}");
    }
}

#[test]
fn a_large_forward_answer_over_blocks_ends_though_it_keeps_losing_its_coordinator() {
    let limits = Limits { kept_rows_bytes: 0, ..Limits::new(4, 800, u64::MAX) };
    let coordinator = |cluster: &mut Cluster| cluster.coordinator_node(QueryId(0));
    open_bug("K26", "it does not end", || {
        wait_under_losses(start_on(limits, 1, Strategy::Forward, 2), coordinator);
    });
}

#[test]
fn a_slow_worker_does_not_set_the_pace_of_a_pass_over_blocks() {
    let (calm, _) = wait_under_losses(start(0, Strategy::Backward, 10), |_| None);
    for slow in 0..8 {
        let (mut cluster, query) = start(0, Strategy::Backward, 10);
        cluster.run_for(Duration::from_secs(20));
        cluster.strike(Fault::Slow(cluster.living()[slow], 15));
        let (wait, _) = wait_under_losses((cluster, query), |_| None);
        assert!(wait < 2 * calm, "{wait:?} against {calm:?}");
    }
}

/// In this storm two passes once each held the memory that the other's next sweep needed.
#[test]
fn passes_over_blocks_do_not_wait_for_each_other_on_workers_that_order_them_differently() {
    blocks_storm(1206);
}
