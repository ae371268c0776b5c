//! A fault costs the work on the machine that failed, and work fails only if it fits nowhere.

mod common;

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use contrail_machine::InstructionCount;
use contrail_plans::LinkOutcome;
use contrail_query::Policy;
use contrail_scheduler::{Admission, Event, Failure, Limits, NodeId, QueryId, TICK};
use contrail_simulation::{
    Cluster, Cut, Ending, Fault, Question, Sizes, Strategy, Subject, Tally, cramped_storm,
    run_seeds, storm,
};
use contrail_testkit::open_bug;

use self::common::{DEADLINE, admit, check, cluster, finish_with_answers, question, subject};

const GIB: u64 = 1 << 30;
/// Nearly every output is a file.
const SMALL_FILES: Sizes = Sizes { part_bytes: 16, inline_bytes_max: 7 };

fn node_of(memory_bytes: u64) -> Limits {
    Limits { memory_bytes, ..Limits::new(1, 800, u64::MAX) }
}

fn assert_is_linked(cluster: &mut Cluster, question: &Question) {
    assert!(cluster.run_until(DEADLINE, |cluster| !cluster.is_linking()), "the link does not end");
    let graph = cluster.graph(question.job.series);
    assert!(matches!(graph, Some(LinkOutcome::Linked { .. })), "the graph is {graph:?}");
}

fn workers_lost(cluster: &Cluster) -> usize {
    cluster.decisions.iter().filter(|(.., event)| matches!(event, Event::WorkerLost { .. })).count()
}

/// Loses a worker for good once rows wait for their reader on all three.
fn lose_a_worker_while_rows_wait(seed: u64, cores: u32, strategy: Strategy) -> Tally {
    let mut cluster = Cluster::new(seed);
    cluster.sizes = SMALL_FILES;
    (cluster.pace.read, cluster.pace.downtime) = (Duration::from_secs(1), 100 * DEADLINE);
    let nodes = cluster.start([Limits { unread_text_bytes: 64, ..Limits::new(cores, 800, 0) }; 3]);
    let question = Subject::new(&mut cluster.random, 3000, Some(24));
    let query = admit(&mut cluster, nodes[0], &question.whole_question(Policy::Index, strategy));
    cluster.run_until(Duration::from_secs(40), |cluster| {
        let loads = nodes.iter().map(|&node| cluster.load(node));
        loads.clone().all(|load| load.tasks_running == 0)
            && loads.filter(|load| load.tasks_waiting > 1 && load.reserved_bytes > 0).count() > 1
    });
    let planner = cluster.planner(query);
    let victim = *nodes[1..].iter().find(|&&node| Some(node) != planner).unwrap();
    cluster.strike(Fault::Crash(victim));
    cluster.pace.read = Duration::ZERO;
    finish_with_answers(cluster, &[query])
}

#[test]
fn rows_that_wait_for_their_reader_give_their_memory_to_the_replay_of_a_lost_epoch() {
    check(100, |seed| lose_a_worker_while_rows_wait(seed, 1, Strategy::Forward));
}

#[test]
fn rows_that_wait_for_their_reader_leave_places_for_the_passes_of_a_lost_epoch() {
    check(100, |seed| lose_a_worker_while_rows_wait(seed, 2, Strategy::PruneThenForward));
}

#[test]
fn storms_that_once_stood_still_end() {
    assert_eq!(run_seeds(77_002_476..77_002_477, storm).1, []);
    assert_eq!(run_seeds(31_001_303..31_001_304, cramped_storm).1, []);
}

/// For a minute, each node dies before it can run a task.
#[test]
fn a_run_of_crashes_is_no_standstill() {
    assert_eq!(run_seeds(92_000_677..92_000_678, storm).1, []);
}

#[test]
fn the_files_of_a_dead_planner_are_deleted_once_it_has_a_successor() {
    check(12, |seed| {
        let (mut cluster, nodes) = cluster(seed, 3, 1);
        cluster.pace.step = Duration::from_millis(300);
        let question = question(&subject(&mut cluster, 12), seed);
        let link = cluster.link(nodes[0], &question, u64::MAX);
        let planner = cluster.planner(link).unwrap();
        let survivors = Vec::from_iter(nodes.iter().copied().filter(|&node| node != planner));
        cluster.link(survivors[0], &question, u64::MAX);
        let bytes = |cluster: &Cluster| -> u64 {
            survivors.iter().map(|&node| cluster.load(node).scratch_bytes).sum()
        };
        assert!(cluster.run_until(DEADLINE, |cluster| bytes(cluster) > 0));
        // The successor's tasks take so long that it has no files of its own yet.
        cluster.strike(Fault::Crash(planner));
        cluster.run_for(Duration::from_millis(700));
        cluster.costly_passes.insert(link, 200);
        let are_gone = cluster.run_until(Duration::from_secs(2), |cluster| bytes(cluster) == 0);
        assert!(are_gone, "{} bytes are left", bytes(&cluster));
        cluster.costly_passes.clear();
        assert_is_linked(&mut cluster, &question);
        cluster.finish(DEADLINE)
    });
}

#[test]
fn work_that_is_too_large_for_one_node_goes_to_the_others() {
    check(24, |seed| {
        let mut cluster = Cluster::new(seed);
        cluster.tasks_grow = seed % 2 == 0;
        let nodes = cluster.start([4 * GIB, 4 * GIB, GIB / 2].map(node_of));
        let question = question(&subject(&mut cluster, 9), seed);
        let query = cluster.submit(nodes[2], &question);
        let link = cluster.link(nodes[2], &question, u64::MAX);
        match seed / 2 % 2 {
            0 => _ = cluster.replay_appetites.insert(question.job.series, GIB),
            _ => cluster.appetites.extend([(query, GIB), (link, GIB)]),
        }
        assert_is_linked(&mut cluster, &question);
        finish_with_answers(cluster, &[query])
    });
}

/// Five nodes let a job keep a hundred bytes in files, and the last lets it keep `last_bytes`.
fn with_small_disks(seed: u64, last_bytes: u64) -> (Cluster, Vec<NodeId>, Question) {
    let mut cluster = Cluster::new(seed);
    cluster.sizes = Sizes { inline_bytes_max: 7, ..Sizes::default() };
    let node = |scratch_bytes| Limits { scratch_bytes, ..Limits::new(1, 800, u64::MAX) };
    let nodes = cluster.start([100, 100, 100, 100, 100, last_bytes].map(node));
    let question = question(&Subject::new(&mut cluster.random, 2000, Some(24)), seed);
    (cluster, nodes, question)
}

#[test]
fn work_whose_files_fit_on_only_one_disk_goes_there() {
    check(24, |seed| {
        let (mut cluster, nodes, question) = with_small_disks(seed, GIB);
        let query = admit(&mut cluster, nodes[0], &question);
        cluster.link(nodes[0], &question, u64::MAX);
        assert_is_linked(&mut cluster, &question);
        finish_with_answers(cluster, &[query])
    });
}

/// The same, but no replay finds room on the five either.
fn with_nearly_full_disks(seed: u64) -> (Cluster, Vec<NodeId>, Question) {
    let (mut cluster, nodes, question) = with_small_disks(seed, GIB);
    nodes[..5].iter().for_each(|&node| cluster.nearly_fill_disk(node, 1000));
    (cluster, nodes, question)
}

/// Runs a cold query and then a link, or both at once.
fn ask_and_link(mut cluster: Cluster, node: NodeId, question: &Question, seed: u64) -> Tally {
    let query = admit(&mut cluster, node, question);
    if seed % 4 < 2 {
        cluster.await_endings(DEADLINE);
    }
    cluster.link(node, question, u64::MAX);
    assert_is_linked(&mut cluster, question);
    finish_with_answers(cluster, &[query])
}

#[test]
fn replays_that_fit_on_only_one_disk_go_there() {
    check(24, |seed| {
        let (cluster, nodes, question) = with_nearly_full_disks(seed);
        ask_and_link(cluster, nodes[seed as usize % 6], &question, seed)
    });
}

#[test]
fn replays_that_fit_only_on_a_slow_worker_go_there() {
    check(24, |seed| {
        let (mut cluster, nodes, question) = with_nearly_full_disks(seed);
        // Each restore stands still for long enough that a replay would be taken from a slow worker.
        cluster.pace.restore = Duration::from_millis(200);
        cluster.strike(Fault::Slow(nodes[5], 5));
        cluster.report_slowness(nodes[5]);
        ask_and_link(cluster, nodes[seed as usize % 6], &question, seed)
    });
}

#[test]
fn work_whose_files_fit_only_on_a_slow_worker_goes_there() {
    check(24, |seed| {
        let (mut cluster, nodes, question) = with_small_disks(seed, GIB);
        cluster.strike(Fault::Slow(nodes[5], 5));
        cluster.report_slowness(nodes[5]);
        ask_and_link(cluster, nodes[seed as usize % 6], &question, seed)
    });
}

#[test]
fn a_link_whose_replays_succeed_nowhere_fails_soon() {
    check(24, |seed| {
        let (mut cluster, nodes, question) = with_nearly_full_disks(seed);
        match seed % 2 {
            0 => cluster.fill_disk(nodes[5]),
            _ => cluster.crash_writers(nodes[5]),
        }
        if seed / 2 % 2 == 0 {
            cluster.report_slowness(nodes[5]);
        }
        cluster.link(nodes[seed as usize / 4], &question, u64::MAX);
        assert!(cluster.run_until(Duration::from_secs(20), |cluster| !cluster.is_linking()));
        assert!(cluster.decisions.iter().any(|(.., event)| matches!(event, Event::Failed { .. })));
        cluster.finish(DEADLINE)
    });
}

#[test]
fn work_that_crashes_on_the_roomiest_worker_is_not_sent_there_for_ever() {
    check(12, |seed| {
        let (mut cluster, nodes, question) = with_small_disks(seed, GIB);
        cluster.crash_writers(nodes[5]);
        cluster.link(nodes[0], &question, u64::MAX);
        let has_ended = cluster.run_until(Duration::from_secs(60), |cluster| !cluster.is_linking());
        assert!(has_ended, "the link neither ends nor fails");
        cluster.finish(DEADLINE)
    });
}

#[test]
fn the_files_of_a_task_that_has_failed_are_deleted() {
    check(6, |seed| {
        let (mut cluster, nodes, question) = with_small_disks(seed, GIB);
        cluster.pace.step = Duration::from_secs(1);
        cluster.link(nodes[0], &question, u64::MAX);
        let is_overfull = |cluster: &Cluster| {
            nodes[..5].iter().any(|&node| cluster.load(node).scratch_bytes > 100)
        };
        assert!(cluster.run_until(DEADLINE, is_overfull));
        let are_gone = cluster.run_until(Duration::from_secs(3), |cluster| !is_overfull(cluster));
        assert!(are_gone && cluster.is_linking(), "they stay until the link ends");
        cluster.finish(DEADLINE)
    });
}

#[test]
fn a_link_whose_files_fit_on_no_disk_fails_soon() {
    check(6, |seed| {
        let (mut cluster, nodes, question) = with_small_disks(seed, 100);
        cluster.link(nodes[0], &question, u64::MAX);
        assert!(cluster.run_until(Duration::from_secs(10), |cluster| !cluster.is_linking()));
        let is_over_budget = |(.., event): &(_, _, Event)| {
            matches!(event, Event::Failed { failure: Failure::OverBudget(_) })
        };
        assert!(cluster.decisions.iter().any(is_over_budget));
        cluster.finish(DEADLINE)
    });
}

#[test]
fn a_graph_is_not_too_large_because_the_only_large_node_is_away_for_a_moment() {
    check(24, |seed| {
        let (mut cluster, nodes, question) = before_any_query(seed, GIB);
        cluster.link(nodes[1], &question, u64::MAX);
        cluster.run_for(TICK * (seed % 4) as u32);
        cluster.strike(match seed / 4 % 2 {
            0 => Fault::Crash(nodes[0]),
            _ => Fault::Pause(nodes[0], Duration::from_secs(15)),
        });
        assert_is_linked(&mut cluster, &question);
        cluster.finish(DEADLINE)
    });
}

/// The first node is the only large one, and the question's replays need `bytes`.
fn before_any_query(seed: u64, bytes: u64) -> (Cluster, Vec<NodeId>, Question) {
    let mut cluster = Cluster::new(seed);
    let nodes = cluster.start([4 * GIB, GIB / 2, GIB / 2].map(node_of));
    let question = question(&subject(&mut cluster, 9), seed);
    cluster.replay_appetites.insert(question.job.series, bytes);
    (cluster, nodes, question)
}

/// The same, but each small node has coordinated another query, and so knows the members.
fn with_one_large_node(seed: u64, bytes: u64) -> (Cluster, Vec<NodeId>, Question) {
    let (mut cluster, nodes, later) = before_any_query(seed, bytes);
    let earlier = question(&subject(&mut cluster, 2), seed);
    nodes[1..].iter().for_each(|&node| _ = cluster.submit(node, &earlier));
    cluster.await_endings(DEADLINE);
    (cluster, nodes, later)
}

fn is_over_budget(cluster: &Cluster, query: QueryId) -> bool {
    matches!(cluster.ending(query), Some(Ending::Failed(Failure::OverBudget(_))))
}

#[test]
fn work_that_begins_while_the_only_large_node_restarts_waits_for_it() {
    check(48, |seed| {
        let (mut cluster, nodes, question) = with_one_large_node(seed, GIB);
        (cluster.pace.lease, cluster.pace.downtime) =
            (TICK * (seed % 2 * 3) as u32, Duration::from_secs(25));
        cluster.strike(Fault::Crash(nodes[0]));
        cluster.run_for(TICK * (seed / 2 % 4 * 2) as u32);
        let query = cluster.submit(nodes[2], &question);
        cluster.link(nodes[1], &question, u64::MAX);
        assert_is_linked(&mut cluster, &question);
        finish_with_answers(cluster, &[query])
    });
}

#[test]
fn a_query_that_is_taken_over_from_the_only_large_node_waits_for_its_restart() {
    check(24, |seed| {
        let (mut cluster, nodes, question) = before_any_query(seed, GIB);
        let query = admit(&mut cluster, nodes[0], &question);
        cluster.pace.downtime = Duration::from_secs(20);
        cluster.strike(Fault::Crash(nodes[0]));
        finish_with_answers(cluster, &[query])
    });
}

#[test]
fn work_waits_for_a_large_node_that_its_coordinator_has_never_heard_of() {
    check(12, |seed| {
        let (mut cluster, nodes, question) = before_any_query(seed, GIB);
        (cluster.pace.lease, cluster.pace.downtime) = (TICK, 100 * DEADLINE);
        cluster.strike(Fault::Crash(nodes[0]));
        cluster.run_for(2 * TICK);
        let query = cluster.submit(nodes[1], &question);
        cluster.run_for(Duration::from_secs(20));
        assert!(!is_over_budget(&cluster, query), "it is over budget");
        cluster.start([node_of(4 * GIB)]);
        finish_with_answers(cluster, &[query])
    });
}

#[test]
fn work_waits_for_the_only_node_whose_disk_fits_its_files() {
    check(24, |seed| {
        let (mut cluster, nodes, question) = match seed / 2 % 2 {
            0 => with_small_disks(seed, GIB),
            _ => with_nearly_full_disks(seed),
        };
        cluster.pace.downtime = Duration::from_secs(20);
        cluster.strike(match seed % 2 {
            0 => Fault::Pause(nodes[5], Duration::from_secs(20)),
            _ => Fault::Crash(nodes[5]),
        });
        cluster.link(nodes[0], &question, u64::MAX);
        assert_is_linked(&mut cluster, &question);
        cluster.finish(DEADLINE)
    });
}

fn failure_of(cluster: &Cluster, job: QueryId) -> Option<&Failure> {
    cluster.decisions.iter().find_map(|(_, own, event)| match event {
        Event::Failed { failure } if *own == job => Some(failure),
        _ => None,
    })
}

#[test]
fn work_that_fits_nowhere_waits_only_if_a_member_has_just_left() {
    check(12, |seed| {
        let (mut cluster, nodes, question) = with_one_large_node(seed, 8 * GIB);
        if seed % 2 == 0 {
            cluster.strike(Fault::Crash(nodes[2]));
            cluster.run_for(Duration::from_secs(35));
        }
        let query = cluster.submit(nodes[1], &question);
        let link = cluster.link(nodes[1], &question, u64::MAX);
        cluster.run_for(Duration::from_secs(10));
        assert!(is_over_budget(&cluster, query));
        assert!(matches!(failure_of(&cluster, link), Some(Failure::OverBudget(_))));
        assert!(cluster.graph(question.job.series).is_none(), "a larger node could make the graph");
        cluster.finish(DEADLINE)
    });
}

#[test]
fn work_that_fits_nowhere_ends_though_members_keep_leaving_and_jobs_keep_coming() {
    check(12, |seed| {
        let (mut cluster, nodes, question) = with_one_large_node(seed, 8 * GIB);
        let mut queries = Vec::new();
        for _ in 0..20 {
            let small = cluster.living().into_iter().find(|node| !nodes[..2].contains(node));
            cluster.strike(Fault::Crash(small.expect("it has started again")));
            cluster.run_for(Duration::from_secs(3));
            queries.push(cluster.submit(nodes[1], &question));
            cluster.run_for(Duration::from_secs(4));
        }
        assert!(is_over_budget(&cluster, queries[0]));
        cluster.finish(DEADLINE)
    });
}

#[test]
fn no_graph_is_stored_as_too_large_while_a_member_is_away() {
    check(12, |seed| {
        let (mut cluster, nodes, question) = with_one_large_node(seed, GIB);
        cluster.pace.downtime = 1000 * DEADLINE;
        cluster.strike(Fault::Crash(nodes[0]));
        cluster.run_for(Duration::from_secs(seed % 3 * 20));
        let link = cluster.link(nodes[1], &question, u64::MAX);
        assert!(cluster.run_until(Duration::from_secs(60), |cluster| !cluster.is_linking()));
        assert!(matches!(failure_of(&cluster, link), Some(Failure::NodeAway(_))));
        let graph = cluster.graph(question.job.series);
        assert!(graph.is_none(), "the graph is {graph:?}");
        cluster.start([node_of(4 * GIB)]);
        cluster.link(nodes[1], &question, u64::MAX);
        assert_is_linked(&mut cluster, &question);
        cluster.finish(DEADLINE)
    });
}

#[test]
fn what_an_executor_keeps_from_earlier_tasks_fails_no_work_that_fits() {
    check(12, |seed| {
        let mut cluster = Cluster::new(seed);
        cluster.leftover_bytes = GIB / 4;
        let node = cluster.start([node_of(GIB)])[0];
        let question = question(&subject(&mut cluster, 9), seed);
        cluster.replay_appetites.insert(question.job.series, GIB / 4 * 3);
        let query = cluster.submit(node, &question);
        finish_with_answers(cluster, &[query])
    });
}

#[test]
fn two_machines_that_are_sick_in_turn_fail_no_query() {
    check(24, |seed| {
        let (mut cluster, nodes) = cluster(seed, 3, 1);
        (cluster.pace.replay, cluster.pace.best_luck) = (Duration::from_secs(100), 1.0);
        let question = question(&subject(&mut cluster, 3), seed);
        let query = admit(&mut cluster, nodes[0], &question);
        for node in [seed, seed + 1].map(|number| nodes[number as usize % 3]) {
            cluster.run_for(Duration::from_secs(5));
            cluster.crash_executors(node);
            cluster.run_for(Duration::from_secs(30));
            cluster.calm();
        }
        finish_with_answers(cluster, &[query])
    });
}

/// Cuts the files of one node off from all others, when a link on ten nodes has begun to exchange them.
fn isolate_files_of(
    seed: u64,
    choose: fn(&[NodeId], NodeId) -> NodeId,
    lasting: Duration,
) -> Cluster {
    let (mut cluster, nodes) = cluster(seed, 10, 1);
    cluster.sizes = SMALL_FILES;
    cluster.pace.step = Duration::from_millis(100);
    let question = question(&subject(&mut cluster, 30), seed);
    let link = cluster.link(nodes[0], &question, u64::MAX);
    let alone = vec![choose(&nodes, cluster.planner(link).unwrap())];
    cluster.run_until(DEADLINE, |cluster| cluster.tally.count("files fetched") > 0);
    for (from, to) in [(alone.clone(), nodes.clone()), (nodes, alone)] {
        cluster.strike(Fault::Cut { from, to, cut: Cut::BulkLane, lasting });
    }
    assert_is_linked(&mut cluster, &question);
    cluster
}

fn any_worker(nodes: &[NodeId], planner: NodeId) -> NodeId {
    *nodes.iter().rfind(|&&node| node != planner).unwrap()
}

#[test]
fn transfers_that_fail_once_cost_no_worker() {
    check(12, |seed| {
        let cluster = isolate_files_of(seed, any_worker, Duration::from_secs(7));
        assert_eq!(workers_lost(&cluster), 0);
        cluster.finish(DEADLINE)
    });
}

#[test]
fn a_node_that_can_exchange_no_file_is_the_one_that_is_left_out_even_if_it_plans() {
    check(24, |seed| {
        let choose = [any_worker, |_: &[NodeId], planner| planner][seed as usize % 2];
        let cluster = isolate_files_of(seed, choose, 100 * DEADLINE);
        let lost = cluster.decisions.iter().filter_map(|(.., event)| match event {
            Event::WorkerLost { worker, .. } => Some(*worker),
            _ => None,
        });
        let lost = BTreeSet::from_iter(lost);
        assert!(lost.len() <= 2, "{} workers were given up", lost.len());
        cluster.finish(DEADLINE)
    });
}

/// The link's tasks ask a few nodes for more than those can send before the readers give up.
#[test]
fn holders_that_cannot_serve_all_their_readers_cost_at_most_two_workers() {
    check(4, |seed| {
        let (mut cluster, nodes) = cluster(seed, 25, 4);
        cluster.sizes = SMALL_FILES;
        cluster.limit_bandwidth(Duration::from_millis([600, 2000][seed as usize % 2]));
        let question = question(&Subject::new(&mut cluster.random, 2000, Some(100)), seed);
        cluster.link(nodes[0], &question, u64::MAX);
        assert_is_linked(&mut cluster, &question);
        assert!(cluster.tally.count("fetches that timed out") > 0, "no holder was too busy");
        assert!(workers_lost(&cluster) <= 2, "{} workers were given up", workers_lost(&cluster));
        cluster.finish(DEADLINE)
    });
}

/// Loses one worker after another, so many in the time that the link takes alone. Its planner is spared.
fn link_under_steady_losses(seed: u64, losses: u32, seals_alike: bool) -> Tally {
    let start = || {
        let (mut cluster, nodes) = cluster(seed, 5, 1);
        (cluster.pace.step, cluster.pace.lease) = (Duration::from_millis(300), Duration::ZERO);
        (cluster.pace.downtime, cluster.sizes) = (Duration::ZERO, SMALL_FILES);
        cluster.seals_alike = seals_alike;
        let question = question(&Subject::with_checkpoints(&mut cluster.random, 2000, 40), 0);
        let link = cluster.link(nodes[0], &question, u64::MAX);
        let spared = [nodes[0], cluster.planner(link).unwrap()];
        (cluster, spared, question)
    };
    let (mut calm, _, question) = start();
    assert_is_linked(&mut calm, &question);
    let ((mut cluster, spared, _), mut victims) = (start(), VecDeque::new());
    while !cluster.run_until(calm.now() / losses, |cluster| !cluster.is_linking()) {
        assert!(cluster.now() < 8 * calm.now(), "the link has not ended");
        let is_new = |node: &NodeId| !spared.contains(node) && !victims.contains(node);
        victims.extend(Vec::from_iter(cluster.living().into_iter().filter(is_new)));
        cluster.strike(Fault::Crash(victims.pop_front().unwrap()));
    }
    assert_is_linked(&mut cluster, &question);
    let query = admit(&mut cluster, spared[0], &question);
    finish_with_answers(cluster, &[query])
}

#[test]
fn a_link_ends_though_one_worker_after_another_is_lost() {
    check(12, |seed| link_under_steady_losses(seed, 2, true));
}

#[test]
fn a_link_ends_though_workers_are_lost_faster_than_their_work_is_made_again() {
    check(12, |seed| link_under_steady_losses(seed, 4, true));
}

#[test]
fn a_link_ends_among_losses_though_a_lost_epoch_seals_at_other_cuts() {
    check(12, |seed| link_under_steady_losses(seed, 4, false));
}

/// A lost epoch would be cut anew, and then all would be joined again.
#[test]
fn a_link_whose_epochs_have_spares_repeats_only_the_share_of_each_lost_worker() {
    let tally = check(8, |seed| {
        let (mut cluster, nodes) = cluster(seed, 40, 1);
        (cluster.pace.step, cluster.sizes) = (Duration::from_secs(1), SMALL_FILES);
        cluster.shards_per_link = Some(8);
        let question = question(&Subject::with_checkpoints(&mut cluster.random, 2000, 40), 0);
        let link = cluster.link(nodes[0], &question, u64::MAX);
        let spared = [nodes[0], cluster.planner(link).unwrap()];
        let has_tied = |cluster: &Cluster| cluster.tally.count("ties") > 0;
        assert!(cluster.run_until(DEADLINE, has_tied));
        let prepared = cluster.tally.count("epochs prepared");
        for victim in nodes.into_iter().filter(|node| !spared.contains(node)).take(2) {
            cluster.strike(Fault::Crash(victim));
            cluster.run_until(Duration::from_secs(8), |cluster| !cluster.is_linking());
        }
        assert_is_linked(&mut cluster, &question);
        assert_eq!(cluster.tally.count("epochs prepared"), prepared);
        assert!(cluster.tally.count("ties") < prepared * 3 / 2, "{}", cluster.tally);
        let query = admit(&mut cluster, spared[0], &question);
        finish_with_answers(cluster, &[query])
    });
    assert_eq!(tally.count("objects that links saved"), 0);
    assert_eq!(tally.count("queries that read a graph"), 8);
}

#[test]
fn a_link_whose_spares_do_not_fit_the_disks_ends_without_them() {
    check(12, |seed| {
        let (mut cluster, nodes, question) = with_small_disks(seed, GIB);
        cluster.shards_per_link = Some(3);
        ask_and_link(cluster, nodes[seed as usize % 6], &question, seed)
    });
}

/// It has the 3,520 epochs, 128 shards and 100 workers of the full size. Workers die every half minute, and then every
/// other second.
#[test]
fn a_full_size_link_needs_copies_only_under_frequent_losses_and_makes_few_requests() {
    let (mut cluster, nodes) = cluster(0, 100, 8);
    (cluster.pace.replay, cluster.pace.best_luck) = (Duration::from_secs(14_000), 1.0);
    (cluster.pace.step, cluster.sizes) = (Duration::from_secs(3), SMALL_FILES);
    (cluster.shards_per_link, cluster.seals_alike) = (Some(128), true);
    let draw = || Subject::new(&mut cluster.random, 7040, Some(3520));
    let subject = std::iter::repeat_with(draw).find(|it| it.instructions() == 7040).unwrap();
    let question = question(&subject.checkpointed(3520), 0);
    let link = cluster.link(nodes[0], &question, u64::MAX);
    let spared = [nodes[0], cluster.planner(link).unwrap()];
    let victims = nodes.into_iter().filter(|node| !spared.contains(node));
    let pauses = [5, 30, 8].into_iter().chain([2; 90]).map(Duration::from_secs);
    for (losses, (victim, pause)) in victims.zip(pauses).enumerate() {
        if cluster.run_until(pause, |cluster| !cluster.is_linking()) {
            break;
        }
        assert!(losses > 8 || cluster.tally.count("links that saved their results") == 0);
        cluster.strike(Fault::Crash(victim));
    }
    assert!(!cluster.is_linking(), "the link has not ended");
    let query = admit(&mut cluster, spared[0], &question);
    let tally = finish_with_answers(cluster, &[query]);
    assert_eq!(tally.count("queries that read a graph"), 1);
    // With an item for each epoch and shard, each of these would be over 900,000.
    for (name, bounds) in [
        ("files fetched", 30_000..80_000),
        ("inputs of waves", 57_000..120_000),
        ("objects that links saved", 1..80_000),
        ("inputs of waves from the store", 1..10_000),
    ] {
        assert!(bounds.contains(&tally.count(name)), "{name}\n{tally}");
    }
}

#[test]
fn a_link_that_loses_its_planner_goes_on_from_its_finished_stages() {
    let time_with = |loss: Option<Duration>| {
        let (mut cluster, nodes) = cluster(0, 5, 1);
        (cluster.pace.step, cluster.sizes) = (Duration::from_secs(3), SMALL_FILES);
        let question = question(&Subject::with_checkpoints(&mut cluster.random, 2000, 40), 0);
        let link = cluster.link(nodes[0], &question, u64::MAX);
        if let Some(moment) = loss {
            cluster.run_for(moment);
            cluster.strike(Fault::Crash(cluster.planner(link).unwrap()));
        }
        assert_is_linked(&mut cluster, &question);
        cluster.now()
    };
    let usual = time_with(None);
    let time = time_with(Some(usual * 9 / 10));
    assert!(time < usual * 3 / 2, "{usual:?} became {time:?}");
}

/// A query's summaries, and its replays under way, cross the ends of the backlogs.
#[test]
fn backlogs_that_follow_one_another_make_an_exact_graph_though_each_loses_a_node() {
    let tally = check(48, |seed| {
        let (mut cluster, nodes) = cluster(seed, 5, 1);
        (cluster.pace.step, cluster.sizes) = (Duration::from_millis(200), SMALL_FILES);
        (cluster.pace.downtime, cluster.waves_per_link) = (Duration::ZERO, 1 + seed % 3);
        let subject = Subject::with_checkpoints(&mut cluster.random, 2000, 20);
        let (question, end) = (question(&subject, seed), subject.instructions());
        let first = admit(&mut cluster, nodes[0], &question);
        cluster.run_for(TICK * (seed as u32 % 16));
        let mut tip = Default::default();
        for [start, end] in [[0, end / 3], [end / 3, end - 7], [end - 7, end]] {
            let backlog = (tip, contrail_machine::Span::new(start, end));
            let job = cluster.submit_backlog(nodes[0], &question, backlog);
            cluster.run_for(TICK * (seed as u32 * 7 % 30));
            let others = Vec::from_iter(cluster.living().into_iter().filter(|it| *it != nodes[0]));
            cluster.strike(Fault::Crash(others[seed as usize % others.len()]));
            tip = cluster.await_backlog(nodes[0], job, question.job.series, DEADLINE);
            assert_eq!(tip.span().end.0, end);
        }
        let last = admit(&mut cluster, nodes[0], &question);
        finish_with_answers(cluster, &[first, last])
    });
    assert!(tally.count("queries that read a graph") >= 48, "{tally}");
    assert_eq!(tally.count("queries that fell back on their own passes"), 0);
}

/// A link whose later stages take far longer than its replays.
fn slow_link(seed: u64) -> (Cluster, NodeId, QueryId, Question) {
    let mut cluster = Cluster::new(seed);
    (cluster.pace.step, cluster.sizes) = (Duration::from_secs(1), SMALL_FILES);
    let nodes = cluster.start([Limits::new(1, 800, u64::MAX); 5]);
    (cluster.pace.downtime, cluster.seals_alike) = (Duration::ZERO, true);
    let question = question(&Subject::with_checkpoints(&mut cluster.random, 2000, 40), 0);
    let link = cluster.link(nodes[0], &question, u64::MAX);
    (cluster, nodes[0], link, question)
}

fn time_of_slow_link(seed: u64) -> Duration {
    let (mut cluster, .., question) = slow_link(seed);
    assert_is_linked(&mut cluster, &question);
    cluster.now()
}

/// Kills the link's planner and its coordinator. Returns the next coordinator.
fn take_link_over(
    cluster: &mut Cluster,
    from: NodeId,
    link: QueryId,
    question: &Question,
) -> NodeId {
    for node in BTreeSet::from([from, cluster.planner(link).unwrap()]) {
        cluster.strike(Fault::Crash(node));
    }
    cluster.run_for(cluster.pace.lease + TICK);
    let successor = cluster.living()[0];
    cluster.coordinate_link(successor, question, u64::MAX, Admission::Granted);
    successor
}

#[test]
fn a_link_ends_though_no_planner_lives_for_half_of_its_time() {
    check(12, |seed| {
        let usual = time_of_slow_link(seed);
        let (mut cluster, mut coordinator, link, question) = slow_link(seed);
        while !cluster.run_until(usual / 2, |cluster| !cluster.is_linking()) {
            assert!(cluster.now() < 8 * usual, "the link has not ended");
            coordinator = take_link_over(&mut cluster, coordinator, link, &question);
        }
        assert_is_linked(&mut cluster, &question);
        let query = admit(&mut cluster, coordinator, &question);
        finish_with_answers(cluster, &[query])
    });
}

#[test]
fn a_link_begins_again_if_the_segments_of_its_last_planner_have_been_evicted() {
    check(6, |seed| {
        let (mut cluster, coordinator, link, question) = slow_link(seed);
        cluster.run_for(time_of_slow_link(seed) * 19 / 20);
        let coordinator = take_link_over(&mut cluster, coordinator, link, &question);
        cluster.evict_graph(question.job.series);
        assert_is_linked(&mut cluster, &question);
        let query = admit(&mut cluster, coordinator, &question);
        finish_with_answers(cluster, &[query])
    });
}

#[test]
fn a_link_ends_though_its_executors_ignore_the_cuts_of_lost_epochs() {
    let tally = check(24, |seed| {
        let (mut cluster, coordinator, link, _) = slow_link(seed);
        cluster.seals_alike = false;
        cluster.run_for(Duration::from_secs(10));
        cluster.ignores_cuts = true;
        let spared = [coordinator, cluster.planner(link).unwrap()];
        let victim = cluster.living().into_iter().find(|node| !spared.contains(node));
        cluster.strike(Fault::Crash(victim.unwrap()));
        cluster.seals_alike = true;
        cluster.finish(DEADLINE)
    });
    assert!(tally.count("fault: a task fails") > 0, "no replay had a cut");
}

#[test]
fn a_later_query_does_not_try_a_machine_whose_executors_keep_crashing() {
    let (mut cluster, nodes) = cluster(0, 4, 1);
    cluster.sicken(nodes[3]);
    let mut failures_of_a_query = || {
        let question = question(&subject(&mut cluster, 8), 0);
        let query = admit(&mut cluster, nodes[0], &question);
        cluster.await_endings(DEADLINE);
        let own = cluster.decisions.iter().filter(|(_, id, _)| *id == query);
        own.filter(|(.., event)| matches!(event, Event::Ended { problem: Some(_), .. })).count()
    };
    assert!(failures_of_a_query() > 0);
    assert_eq!(failures_of_a_query(), 0, "it was tried again");
}

#[test]
fn a_query_that_stops_its_workers_is_given_up_before_it_has_stopped_each_twice() {
    let (mut cluster, nodes) = cluster(0, 5, 1);
    cluster.pace.replay = Duration::from_secs(100);
    let question = question(&Subject::with_checkpoints(&mut cluster.random, 1000, 50), 0);
    let query = admit(&mut cluster, nodes[0], &question);
    let (spared, mut stops) = ([nodes[0], cluster.planner(query).unwrap()], 0);
    while !cluster.run_until(TICK, |cluster| cluster.ending(query).is_some()) {
        assert!(cluster.now() < DEADLINE, "the query does not end");
        for node in cluster.living() {
            if !spared.contains(&node) && cluster.load(node).tasks_running > 0 {
                cluster.strike(Fault::Crash(node));
                stops += 1;
            }
        }
    }
    assert!(stops < 2 * nodes.len(), "it stopped {stops} workers");
}

#[test]
fn a_query_whose_every_task_stops_its_worker_stops_no_more_than_two() {
    open_bug("Q137", "workers at once", || {
        let (mut cluster, nodes) = cluster(0, 8, 1);
        cluster.pace.replay = Duration::from_secs(100);
        let question = question(&Subject::with_checkpoints(&mut cluster.random, 1000, 50), 0);
        let query = admit(&mut cluster, nodes[0], &question);
        // These two are spared, so that no new planner is to blame.
        let (spared, mut stops) = ([nodes[0], cluster.planner(query).unwrap()], 0);
        let has_task = |cluster: &Cluster, node: NodeId| {
            !spared.contains(&node) && cluster.load(node).tasks_running > 0
        };
        assert!(cluster.run_until(DEADLINE, |it| nodes.iter().any(|&node| has_task(it, node))));
        cluster.run_for(TICK);
        for node in nodes {
            if has_task(&cluster, node) {
                cluster.strike(Fault::Crash(node));
                stops += 1;
            }
        }
        assert!(stops <= 2, "it stopped {stops} workers at once");
    });
}

/// Stops each node that replays the middle of the run, as it begins or as it gets there, until that is the coordinator.
fn stop_workers_of_an_epoch(seed: u64, counts_each_planner: bool) -> Tally {
    let (mut cluster, nodes) = cluster(seed, 8, 1);
    let subject = subject(&mut cluster, 8);
    let middle = InstructionCount(subject.instructions() / 16 * 9);
    let question = question(&subject, 2);
    let query = admit(&mut cluster, nodes[0], &question);
    let mut stopped = 0;
    loop {
        assert!(
            cluster.run_until(DEADLINE, |cluster| cluster.replaying(middle, seed >= 12).is_some())
        );
        let node = cluster.replaying(middle, seed >= 12).unwrap();
        if node == nodes[0] {
            break;
        }
        assert!(stopped < 2, "it was given to a third worker");
        let counts_anew = counts_each_planner && cluster.planner(query) == Some(node);
        stopped = if counts_anew { 0 } else { stopped + 1 };
        cluster.strike(Fault::Crash(node));
    }
    finish_with_answers(cluster, &[query])
}

#[test]
fn an_epoch_that_stops_its_workers_goes_to_its_coordinator_after_two() {
    check(24, |seed| stop_workers_of_an_epoch(seed, true));
}

#[test]
fn an_epoch_that_also_stops_its_planner_goes_to_its_coordinator_after_two_workers() {
    check(24, |seed| stop_workers_of_an_epoch(seed, false));
}

#[test]
fn a_links_epoch_that_stops_its_workers_goes_to_its_coordinator_after_two() {
    check(24, |seed| {
        let (mut cluster, nodes) = cluster(seed, 8, 1);
        let subject = subject(&mut cluster, 8);
        let middle = InstructionCount(subject.instructions() / 16 * 9);
        let question = question(&subject, 2);
        cluster.link(nodes[0], &question, u64::MAX);
        for stopped in 0.. {
            assert!(cluster.run_until(DEADLINE, |it| it.replaying(middle, false).is_some()));
            let node = cluster.replaying(middle, false).unwrap();
            if node == nodes[0] {
                break;
            }
            assert!(stopped < 2, "it was given to a third worker");
            cluster.strike(Fault::Crash(node));
        }
        assert_is_linked(&mut cluster, &question);
        cluster.finish(DEADLINE)
    });
}

/// Stops the first two workers that replay the middle of the run. Returns the query and that place.
fn stop_two_workers(cluster: &mut Cluster, coordinator: NodeId) -> (QueryId, InstructionCount) {
    let subject = subject(cluster, 8);
    let middle = InstructionCount(subject.instructions() / 16 * 9);
    let query = admit(cluster, coordinator, &question(&subject, 2));
    for _ in 0..2 {
        let worker = next_to_replay(cluster, middle);
        if worker != coordinator {
            cluster.strike(Fault::Crash(worker));
        }
    }
    (query, middle)
}

fn next_to_replay(cluster: &mut Cluster, at: InstructionCount) -> NodeId {
    assert!(cluster.run_until(DEADLINE, |cluster| cluster.replaying(at, false).is_some()));
    cluster.replaying(at, false).unwrap()
}

#[test]
fn an_epoch_that_stops_its_workers_goes_to_a_coordinator_that_is_not_among_them() {
    check(12, |seed| {
        let mut cluster = Cluster::new(seed);
        let nodes = cluster.start([Limits::new(1, 4, u64::MAX); 32]);
        let (query, middle) = stop_two_workers(&mut cluster, nodes[0]);
        assert_eq!(next_to_replay(&mut cluster, middle), nodes[0], "a third worker has it");
        finish_with_answers(cluster, &[query])
    });
}

#[test]
fn a_new_coordinator_gives_an_epoch_that_has_stopped_two_workers_to_no_third() {
    let tally = check(24, |seed| {
        let (mut cluster, nodes) = cluster(seed, 8, 1);
        let (query, middle) = stop_two_workers(&mut cluster, nodes[0]);
        assert_eq!(next_to_replay(&mut cluster, middle), nodes[0]);
        if nodes.iter().filter(|node| !cluster.living().contains(node)).count() < 2 {
            // The epoch came to the coordinator by chance, before it was suspect.
            return Tally::default();
        }
        // The planner goes too, or it would remember.
        let planner = cluster.planner(query).filter(|&planner| planner != nodes[0]);
        cluster.pace.lease = 100 * DEADLINE;
        planner.into_iter().chain([nodes[0]]).for_each(|it| cluster.strike(Fault::Crash(it)));
        let successor = cluster.living()[0];
        cluster.take_over(query, successor);
        assert_eq!(next_to_replay(&mut cluster, middle), successor, "a further worker has it");
        finish_with_answers(cluster, &[query])
    });
    assert!(tally.count("queries answered") >= 12, "{tally}");
}

#[test]
fn a_query_that_has_lost_two_coordinators_uses_two_nodes_until_it_has_proved_harmless() {
    check(12, |seed| {
        let (mut cluster, nodes) = cluster(seed, 6, 1);
        (cluster.pace.replay, cluster.pace.best_luck) = (Duration::from_secs(100), 1.0);
        let mut question = question(&subject(&mut cluster, 24), 2);
        question.job.is_suspect = true;
        let query = admit(&mut cluster, nodes[0], &question);
        let busy = |cluster: &Cluster| {
            nodes.iter().filter(|&&node| cluster.load(node).tasks_running > 0).count()
        };
        assert!(cluster.run_until(DEADLINE, |cluster| busy(cluster) > 2));
        assert!(cluster.tally.count("epochs sealed") > 0, "it has spread at once");
        assert!(cluster.run_until(TICK, |cluster| busy(cluster) == nodes.len()));
        finish_with_answers(cluster, &[query])
    });
}

#[test]
fn a_query_that_has_lost_most_of_its_workers_by_bad_luck_uses_their_successors() {
    check(12, |seed| {
        let (mut cluster, nodes) = cluster(seed, 8, 1);
        (cluster.pace.replay, cluster.pace.best_luck) = (Duration::from_secs(200), 1.0);
        let question = question(&subject(&mut cluster, 48), 2);
        let query = admit(&mut cluster, nodes[0], &question);
        let planner = cluster.planner(query);
        for _ in 0..2 {
            let all_work = |cluster: &Cluster| {
                let works = |node: &NodeId| cluster.load(*node).replays > 0;
                cluster.living().into_iter().filter(works).count() == nodes.len()
            };
            assert!(cluster.run_until(Duration::from_secs(20), all_work), "workers are left idle");
            for node in cluster.living() {
                if node != nodes[0] && Some(node) != planner {
                    cluster.strike(Fault::Crash(node));
                }
            }
        }
        finish_with_answers(cluster, &[query])
    });
}

/// Four nodes that each have room for the summaries of so many percent of the question's run.
fn with_room(seed: u64, percent: u64) -> (Cluster, Vec<NodeId>, Question) {
    let (mut cluster, nodes) = cluster(seed, 4, 2);
    let subject = Subject::with_checkpoints(&mut cluster.random, 2000, 40);
    cluster.set_summary_room(subject.instructions() * percent / 100);
    (cluster, nodes, subject.whole_question(Policy::Data, Strategy::PruneThenForward))
}

#[test]
fn a_link_that_is_taken_over_keeps_the_summaries_that_fit() {
    check(12, |seed| {
        let start = || {
            let (mut cluster, nodes, question) = with_room(seed, 60);
            cluster.pace.step = Duration::from_millis(300);
            let link = cluster.link(nodes[0], &question, u64::MAX);
            let planner = cluster.planner(link).unwrap();
            cluster.link(any_worker(&nodes, planner), &question, u64::MAX);
            (cluster, planner, question)
        };
        let ((mut calm, _, question), (mut cluster, planner, _)) = (start(), start());
        assert_is_linked(&mut calm, &question);
        cluster.run_for((calm.now() - cluster.now()) * (1 + seed as u32 % 4) / 5);
        assert!(cluster.is_linking());
        cluster.strike(Fault::Crash(planner));
        assert_is_linked(&mut cluster, &question);
        assert_eq!(cluster.tally.count("summaries evicted"), 0);
        cluster.finish(DEADLINE)
    });
}

#[test]
fn cold_queries_that_each_fit_the_disks_do_not_evict_each_others_summaries() {
    let [in_turn, at_once] = [DEADLINE, Duration::ZERO].map(|pause| {
        let (tally, broken) = run_seeds(0..4, |seed| {
            let (mut cluster, nodes, question) = with_room(seed, 45);
            (cluster.pace.step, cluster.pace.best_luck) = (Duration::from_secs(3), 1.0);
            for &node in &nodes[..3] {
                let twin = question.about_twin(&mut cluster.random);
                let query = admit(&mut cluster, node, &twin);
                cluster.run_until(pause, |cluster| cluster.ending(query).is_some());
            }
            cluster.finish(DEADLINE)
        });
        assert_eq!(broken, []);
        tally
    });
    let counts =
        |tally: &Tally| (tally.count("queries answered"), tally.count("summaries evicted"));
    assert_eq!(counts(&in_turn), (12, 0));
    assert_eq!(counts(&at_once), (12, 0));
}
