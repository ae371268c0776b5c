//! Queries whose summaries do not fit.

use std::time::Duration;

use contrail_simulation::{Shape, Strategy, Tally, beside_link, cramped, cramped_storm, run_seeds};
use contrail_testkit::open_bug;

/// With many nodes, waiting at each for a replay would cost many times what is allowed here.
const SHAPE: Shape =
    Shape { nodes: 16, cores_per_node: 2, replay: Duration::from_secs(200), checkpoints: 32 };

/// The limits are in percent of the wait, and of the replay, with room to spare.
fn check(shape: Shape, strategy: Strategy, percent: u64, [most_wait, most_replay]: [u64; 2]) {
    let (tally, broken) = run_seeds(0..2, |seed| cramped(seed, shape, strategy, percent));
    assert_eq!(broken, []);
    let is_within = |tally: &Tally, name, most: u64| {
        tally.longest(name).unwrap() <= Duration::from_millis(10 * most)
    };
    let is_fine = is_within(&tally, "wait for each second of that", most_wait)
        && is_within(&tally, "replay for each second of that with room to spare", most_replay);
    assert!(is_fine, "{strategy:?} at {percent}%: {tally}");
}

#[test]
fn summaries_that_fit_cost_nothing_more() {
    check(SHAPE, Strategy::Backward, 60, [105, 105]);
}

#[test]
fn one_pass_does_not_wait_at_each_node_for_its_replays() {
    for percent in [120, 200, 500] {
        check(SHAPE, Strategy::Backward, percent, [220, 170]);
        check(SHAPE, Strategy::Forward, percent, [220, 170]);
    }
}

#[test]
fn nor_do_two_passes() {
    for percent in [120, 200, 500] {
        check(SHAPE, Strategy::PruneThenForward, percent, [400, 300]);
    }
}

#[test]
fn a_lone_node_cuts_epochs_that_are_larger_than_its_room() {
    check(Shape { nodes: 1, ..SHAPE }, Strategy::Backward, 500, [220, 170]);
}

#[test]
fn a_link_gives_its_room_to_a_query() {
    assert_eq!(run_seeds(0..4, |seed| beside_link(seed, SHAPE)).1, []);
}

#[test]
fn want_of_room_breaks_no_promise_in_a_storm() {
    assert_eq!(run_seeds(0..300, cramped_storm).1, []);
}

/// Each of these once failed to end.
#[test]
fn nor_does_it_on_these_seeds() {
    for seed in [842, 886, 8_100_321, 8_300_876, 8_300_931, 9_500_123, 91_000_124, 93_000_002] {
        assert_eq!(run_seeds(seed..seed + 1, cramped_storm).1, []);
    }
}

/// Six queries share one core, and room for about a seventieth of a run.
#[test]
fn nor_on_a_lone_core_with_next_to_no_room() {
    open_bug("Q18", "has not ended within 900s", || _ = cramped_storm(91_000_161));
}
