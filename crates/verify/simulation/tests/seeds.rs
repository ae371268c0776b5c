//! A few hundred seeds of each scenario. `make simulate` runs many more.

use std::time::Duration;

use contrail_simulation::{
    Crowd, Tally, Victim, blocks_storm, charged_storm, cramped_storm, crowd, followed_storm,
    handover_storm, hubs_storm, linked_storm, racing_storm, recovery, run_seeds, scouted_storm,
    storm, wave_storm,
};

#[test]
fn every_promise_holds_in_a_storm() {
    let (tally, broken) = run_seeds(0..400, storm);
    assert_eq!(broken, [], "to repeat one: cargo run --bin simulate -- --seed SEED");
    for reached in [
        "epochs sealed in several parts",
        "fault: a task fails",
        "fault: bulk lane cut",
        "fault: crash",
        "fault: file lost",
        "messages repeated",
        "queries cancelled",
        "replays cut short",
        "tasks preempted",
        "tasks suspended",
    ] {
        assert!(tally.count(reached) > 10, "too few of: {reached}\n{tally}");
    }
    assert!(tally.count("queries answered") > 1000, "{tally}");
}

#[test]
fn every_promise_holds_in_a_storm_with_linked_graphs() {
    let (tally, broken) = run_seeds(0..400, linked_storm);
    assert_eq!(broken, [], "to repeat one: cargo run --bin simulate -- linked-storm --seed SEED");
    for reached in [
        "fault: block lost",
        "graphs published",
        "queries that fell back on their own passes",
        "queries that read a graph",
    ] {
        assert!(tally.count(reached) > 10, "too few of: {reached}\n{tally}");
    }
}

#[test]
fn every_promise_holds_in_a_storm_with_links_of_several_waves() {
    let (tally, broken) = run_seeds(0..200, wave_storm);
    assert_eq!(broken, [], "to repeat one: cargo run --bin simulate -- wave-storm --seed SEED");
    for reached in ["waves that followed another", "graphs published", "queries that read a graph"]
    {
        assert!(tally.count(reached) > 10, "too few of: {reached}\n{tally}");
    }
}

#[test]
fn every_promise_holds_in_a_storm_with_slow_planners() {
    let (tally, broken) = run_seeds(0..200, charged_storm);
    assert_eq!(broken, [], "to repeat one: cargo run --bin simulate -- charged-storm --seed SEED");
    assert!(tally.longest("a planner's step") > Some(Duration::from_millis(10)), "{tally}");
}

#[test]
fn every_promise_holds_in_a_storm_that_loses_delays_and_doubles_handovers() {
    let (tally, broken) = run_seeds(0..300, handover_storm);
    assert_eq!(broken, [], "to repeat one: cargo run --bin simulate -- handover-storm --seed SEED");
    for reached in ["handovers lost", "handovers repeated"] {
        assert!(tally.count(reached) > 300, "too few of: {reached}\n{tally}");
    }
}

#[test]
fn every_promise_holds_in_a_storm_while_queries_scout() {
    let (tally, broken) = run_seeds(0..500, scouted_storm);
    assert_eq!(broken, [], "to repeat one: cargo run --bin simulate -- scouted-storm --seed SEED");
    assert!(tally.count("dense flows answered by summaries") > 17, "{tally}");
    assert!(tally.count("queries answered by scouts") > 500, "{tally}");

    let (racing, broken) = run_seeds(500..750, racing_storm);
    assert_eq!(broken, [], "to repeat one: cargo run --bin simulate -- racing-storm --seed SEED");
    let races_won = [&tally, &racing].map(|it| it.count("races won by summaries"));
    assert!(races_won.iter().sum::<u64>() > 27, "too few races: {races_won:?}");
}

#[test]
fn every_promise_holds_in_a_storm_whose_narrow_queries_stream_blocks() {
    let (tally, broken) = run_seeds(0..300, blocks_storm);
    assert_eq!(broken, [], "to repeat one: cargo run --bin simulate -- blocks-storm --seed SEED");
    for reached in [
        "an earlier attempt has swept part of the run",
        "passes saved",
        "handovers lost",
        "intervals swept",
        "intervals too dense",
        "the summaries would not fit the disks",
    ] {
        assert!(tally.count(reached) > 10, "too few of: {reached}\n{tally}");
    }
}

#[test]
fn every_promise_holds_in_a_storm_whose_dense_flows_have_hubs() {
    let (tally, broken) = run_seeds(0..200, hubs_storm);
    assert_eq!(broken, [], "to repeat one: cargo run --bin simulate -- hubs-storm --seed SEED");
    for reached in ["the flow is dense, and has a hub", "the flow has lost its hub"] {
        assert!(tally.count(reached) > 10, "too few of: {reached}\n{tally}");
    }
}

#[test]
fn every_promise_holds_in_a_storm_about_a_followed_run() {
    let (tally, broken) = run_seeds(0..150, followed_storm);
    assert_eq!(broken, [], "to repeat one: cargo run --bin simulate -- followed-storm --seed SEED");
    for reached in [
        "followers deposed",
        "needless objects deleted",
        "queries that read a graph",
        "backlogs linked in waves",
        "tips that lack an earlier part",
        "volumes merged",
    ] {
        assert!(tally.count(reached) > 3, "too few of: {reached}\n{tally}");
    }
}

#[test]
fn a_seed_determines_a_run() {
    for run in [
        storm,
        scouted_storm,
        followed_storm,
        charged_storm,
        linked_storm,
        handover_storm,
        blocks_storm,
        hubs_storm,
        cramped_storm,
    ] {
        for seed in 0..20 {
            assert_eq!(run(seed), run(seed), "seed {seed}");
        }
    }
}

#[test]
fn a_crash_is_made_good_within_three_seconds_and_nothing_sealed_is_replayed() {
    for victim in [Victim::Worker, Victim::Planner, Victim::Coordinator] {
        let (tally, broken) = run_seeds(0..150, |seed| recovery(seed, victim));
        assert_eq!(broken, [], "{victim:?}");
        let longest = tally.longest("from the crash to new orders").unwrap();
        assert!(longest < Duration::from_secs(3), "{victim:?}\n{tally}");
    }
}

#[test]
fn hundreds_of_nodes_answer_while_they_crash() {
    assert_eq!(crowd(0, 300).count("queries answered"), 3);
}

#[test]
fn a_node_knows_and_says_no_more_in_a_cluster_of_ten_times_the_size() {
    let [small, large] = [200, 2000].map(|nodes| {
        Crowd { nodes, cores_per_query: 160, later_rounds: 1, is_charged: false }.run(0)
    });
    // A node knows the members of each series that it serves, and a few others. Chance gives some node
    // several series, the more so among more nodes.
    assert!(large.count("most series served by a node") <= 4, "{large}");
    for name in
        ["messages for each node", "most nodes known for one series", "most nodes known otherwise"]
    {
        assert!(large.count(name) <= 2 * small.count(name), "{name} grows:\n{small}\n{large}");
    }
    let admission = |tally: &Tally| tally.percentile("from submission to acknowledgement", 50);
    assert!(admission(&large) <= admission(&small).map(|time| 2 * time), "{small}\n{large}");
}
