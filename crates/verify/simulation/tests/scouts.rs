//! First questions: how many a cluster takes, and when they earn a link.

use std::time::Duration;

use contrail_plans::{Choice, PlanStatus};
use contrail_query::Policy;
use contrail_scheduler::{Class, Limits, NodeId, Progress, QueryId};
use contrail_simulation::{
    Cluster, Ending, Fault, Question, Sizes, Strategy, Subject, scouted_storm,
};
use rand::{SeedableRng, rngs::StdRng};

const DEADLINE: Duration = Duration::from_secs(3600);

/// A replay of any run takes an hour of one core, and any other task a second.
fn start(seed: u64, nodes: usize) -> (Cluster, Vec<NodeId>) {
    start_with(seed, nodes, Sizes::default())
}

fn start_with(seed: u64, nodes: usize, sizes: Sizes) -> (Cluster, Vec<NodeId>) {
    let mut cluster = Cluster::new(seed);
    cluster.sizes = sizes;
    (cluster.pace.replay, cluster.pace.step) = (DEADLINE, Duration::from_secs(1));
    cluster.start(vec![Limits::new(8, 800, u64::MAX); nodes]);
    let nodes = cluster.living();
    (cluster, nodes)
}

fn first_question(is_dense: bool) -> Question {
    first_question_under(Policy::Data, is_dense)
}

fn first_question_under(policy: Policy, is_dense: bool) -> Question {
    let random = &mut StdRng::seed_from_u64(0);
    let mut subjects = std::iter::repeat_with(|| Subject::sparse(random).checkpointed(200));
    subjects.find_map(|subject| subject.first_question_under(policy, is_dense)).unwrap()
}

fn await_progress(
    cluster: &mut Cluster,
    query: QueryId,
    is_wanted: impl Fn(Progress) -> bool,
) -> Progress {
    assert!(cluster.run_until(DEADLINE, |cluster| cluster.progress(query).is_some_and(&is_wanted)));
    cluster.progress(query).unwrap()
}

/// As the query ends.
fn answer(cluster: &mut Cluster, node: NodeId, question: &Question) -> Progress {
    let query = cluster.submit(node, question);
    cluster.await_endings(DEADLINE);
    assert_eq!(cluster.ending(query), Some(Ending::Answered));
    cluster.last_progress(query)
}

#[test]
fn fifty_first_questions_on_fifty_recordings_are_accepted_by_four_cores_each() {
    let ((mut cluster, nodes), question) = (start(0, 25), first_question(false));
    let random = &mut StdRng::seed_from_u64(0);
    for &node in nodes.iter().cycle().take(50) {
        cluster.submit(node, &question.about_twin(random));
    }
    let tally = cluster.finish(DEADLINE);
    assert_eq!(tally.count("queries answered by scouts"), 50, "{tally}");
    assert_eq!(tally.count("epochs sealed"), 0, "{tally}");
}

#[test]
fn scouts_earn_a_link_once_they_have_cost_a_tenth_of_one_whichever_nodes_were_asked() {
    let ((mut cluster, nodes), question) = (start(0, 3), first_question(false));
    let mut spent = Duration::ZERO;
    for &node in nodes.iter().cycle() {
        let progress = answer(&mut cluster, node, &question);
        assert_eq!(PlanStatus::of(&progress).choice, Some(Choice::Scouts));
        spent += progress.cpu;
        // A link costs two replays.
        let part = spent.div_duration_f64(2 * DEADLINE);
        if PlanStatus::of(&progress).has_earned_link {
            return assert!(part >= 0.1, "{spent:?}");
        }
        assert!(part < 0.1, "{spent:?}");
    }
}

#[test]
fn a_lost_node_costs_scouts_only_a_few_seconds() {
    let question = first_question(false);
    let wait_with = |victim: Option<usize>| {
        let (mut cluster, nodes) = start(0, 4);
        let query = cluster.submit(nodes[0], &question);
        cluster.run_for(Duration::from_millis(100));
        victim.into_iter().for_each(|victim| cluster.strike(Fault::Crash(nodes[victim])));
        cluster.await_endings(DEADLINE);
        assert_eq!(PlanStatus::of(&cluster.last_progress(query)).choice, Some(Choice::Scouts));
        cluster.wait(query).unwrap()
    };
    let usual = wait_with(None);
    for victim in 1..4 {
        assert!(wait_with(Some(victim)) < 2 * usual + Duration::from_secs(3), "node {victim}");
    }
}

#[test]
fn a_dense_flow_keeps_its_replays_when_it_is_taken_over() {
    let question = first_question(true);
    let wait_with = |is_taken_over: bool| {
        let (mut cluster, nodes) = start(0, 4);
        // Slow hops would turn it to blocks.
        cluster.pace.step = Duration::from_millis(1);
        let query = cluster.submit(nodes[0], &question);
        cluster.run_for(Duration::from_secs(50));
        assert_eq!(
            PlanStatus::of(&cluster.progress(query).unwrap()).choice,
            Some(Choice::SummariesForDenseFlow)
        );
        if is_taken_over {
            cluster.take_over(query, nodes[1]);
        }
        cluster.await_endings(DEADLINE);
        cluster.wait(query).unwrap()
    };
    assert!(wait_with(true) < wait_with(false) + Duration::from_secs(20));
}

/// As on real nodes, where only a result of over 64 KiB becomes a file.
fn real_sizes() -> Sizes {
    Sizes { inline_bytes_max: 64 << 10, ..Sizes::default() }
}

#[test]
fn scouts_go_on_after_a_takeover_if_their_frontier_fits_in_a_message() {
    check_scouts_go_on(real_sizes());
}

#[test]
fn scouts_go_on_from_where_they_were_when_their_query_is_taken_over() {
    check_scouts_go_on(Sizes::default());
}

fn check_scouts_go_on(sizes: Sizes) {
    let question = first_question(false);
    let wait_with = |takeover: Option<Duration>| {
        let (mut cluster, nodes) = start_with(0, 4, sizes);
        cluster.pace.least_step = cluster.pace.step;
        let query = cluster.submit(nodes[0], &question);
        if let Some(moment) = takeover {
            cluster.run_for(moment);
            cluster.take_over(query, nodes[1]);
        }
        cluster.await_endings(DEADLINE);
        assert_eq!(PlanStatus::of(&cluster.last_progress(query)).choice, Some(Choice::Scouts));
        cluster.wait(query).unwrap()
    };
    let usual = wait_with(None);
    let wait = wait_with(Some(usual * 3 / 4));
    assert!(wait < usual * 3 / 2, "{usual:?} became {wait:?}");
}

#[test]
fn scouts_go_on_from_where_they_were_when_planner_and_coordinator_are_lost_together() {
    let ((mut cluster, nodes), question) = (start_with(0, 4, real_sizes()), first_question(false));
    cluster.pace.step = Duration::from_secs(10);
    cluster.pace.least_step = cluster.pace.step;
    let query = cluster.submit(nodes[0], &question);
    let before = await_progress(&mut cluster, query, |it| it.instructions_replayed > 0);
    cluster.run_for(Duration::from_secs(1));
    let planner = cluster.planner(query).unwrap();
    cluster.strike(Fault::Crash(planner));
    cluster.take_over(query, nodes[1..].iter().copied().find(|&node| node != planner).unwrap());
    cluster.run_for(Duration::from_secs(5));
    assert!(cluster.progress(query).unwrap().instructions_replayed >= before.instructions_replayed);
    cluster.await_endings(DEADLINE);
    assert_eq!(cluster.ending(query), Some(Ending::Answered));
}

#[test]
fn a_scouting_query_that_loses_its_planner_is_not_demoted_for_anothers_replays() {
    let (mut cluster, nodes) = start(0, 4);
    cluster.pace.least_step = cluster.pace.step;
    let narrow = first_question_under(Policy::Index, false);
    let wide = narrow.subject.whole_question(Policy::Index, Strategy::PruneThenForward);
    let wide = cluster.submit(nodes[0], &wide);
    await_progress(&mut cluster, wide, |it| it.instructions_replayed > 0);
    let planner = cluster.planner(wide).unwrap();
    let coordinator = nodes.into_iter().find(|&node| node != planner).unwrap();
    let query = cluster.submit(coordinator, &narrow);
    let before = await_progress(&mut cluster, query, |it| it.tasks > 0);
    assert_eq!(
        (PlanStatus::of(&before).choice, before.class),
        (Some(Choice::Scouts), Some(Class::Interactive))
    );
    cluster.strike(Fault::Crash(planner));
    cluster.run_for(Duration::from_secs(3));
    assert_ne!(cluster.planner(query), Some(planner));
    assert_eq!(cluster.progress(query).unwrap().class, before.class, "it was demoted");
}

/// In this storm, the order for one crossing once made a message of 2.5 MB.
#[test]
fn a_crossing_of_many_large_excerpts_keeps_its_order_within_a_message() {
    assert!(scouted_storm(420_000_017).count("queries answered") > 0);
}
