//! The targets for skew, churn and load, on the simulated clock.

use std::{panic::RefUnwindSafe, time::Duration};

use contrail_simulation::{
    Burst, Hindrance, Rival, Shape, Tally, Upset, all_at_once, beside, beside_blocked_replays,
    burst, follow_up, hindered, run_seeds, saturated, three_series, under_load,
};
use contrail_testkit::open_bug;

fn tally(seeds: u64, run: impl Fn(u64) -> Tally + Sync + RefUnwindSafe) -> Tally {
    let (tally, broken) = run_seeds(0..seeds, run);
    assert_eq!(broken, []);
    tally
}

fn assert_adds_at_most(percent: u64, run: impl Fn(u64) -> Tally + Sync + RefUnwindSafe) {
    assert_takes_at_most(100 + percent, run);
}

fn assert_takes_at_most(percent: u64, run: impl Fn(u64) -> Tally + Sync + RefUnwindSafe) {
    assert_worst_is_at_most(percent, &tally(8, run));
}

fn assert_worst_is_at_most(percent: u64, tally: &Tally) {
    let worst = tally.longest("wait for each second of the ideal").unwrap();
    assert!(worst <= Duration::from_millis(10 * percent), "{tally}");
}

#[test]
fn idle_cores_share_an_expensive_epoch() {
    assert_adds_at_most(30, |seed| hindered(seed, Shape::SMALL, Hindrance::ExpensiveEpoch));
}

/// One seed in ten passes a quarter, since nothing shows where such a stretch begins until it is sealed.
#[test]
fn idle_cores_share_an_epoch_that_is_expensive_to_seal() {
    let tally = tally(64, |seed| hindered(seed, Shape::SMALL, Hindrance::DenseEpoch));
    for (percent, millis) in [(80, 1250), (100, 1400)] {
        let wait = tally.percentile("wait for each second of the ideal", percent).unwrap();
        assert!(wait <= Duration::from_millis(millis), "{tally}");
    }
}

#[test]
fn idle_cores_take_the_work_of_a_slow_machine() {
    assert_adds_at_most(30, |seed| hindered(seed, Shape::SMALL, Hindrance::SlowMachine));
}

#[test]
fn idle_cores_take_the_work_of_a_slow_machine_that_has_not_begun_to_log() {
    let shape = Shape { replay: Shape::SMALL.replay / 5, ..Shape::SMALL };
    assert_adds_at_most(60, |seed| hindered(seed, shape, Hindrance::SlowMachine));
}

#[test]
fn a_restore_that_the_store_keeps_waiting_gets_a_second_copy() {
    assert_adds_at_most(30, |seed| hindered(seed, Shape::SMALL, Hindrance::StuckRestore));
}

#[test]
fn a_replay_whose_events_are_slow_to_reach_its_machine_gets_a_second_copy() {
    assert_adds_at_most(150, |seed| hindered(seed, Shape::SMALL, Hindrance::SlowLink));
}

#[test]
fn a_store_that_is_slow_for_all_is_not_read_more_for_that() {
    let [slow, fast] = [2000, 200_000].map(|rate| {
        tally(1, |seed| saturated(seed, Shape::LARGE, rate, Upset::None)).count("megabytes read")
    });
    assert!(slow <= fast + fast / 20, "{fast} MB became {slow} MB");
}

#[test]
fn reads_that_time_out_cost_only_their_tasks() {
    let shape =
        Shape { nodes: 20, checkpoints: 144, replay: Duration::from_secs(1000), ..Shape::LARGE };
    let [calm, upset] = [Upset::None, Upset::Timeouts]
        .map(|upset| tally(1, |seed| saturated(seed, shape, 1000, upset)));
    assert!(upset.count("fault: a task fails") > 0, "{upset}");
    assert_eq!(upset.count("workers lost"), 0, "{upset}");
    assert!(upset.count("megabytes read") <= calm.count("megabytes read") * 3 / 2, "{calm}{upset}");
}

/// Each of 132 epochs logs for a quarter of a second, and waits many times as long for the store.
#[test]
fn a_short_run_has_few_epochs_on_a_large_cluster_with_a_slow_store() {
    let shape = Shape { replay: Duration::from_secs(33), ..Shape::LARGE };
    for rate in [300, 2000] {
        let epochs =
            tally(1, |seed| saturated(seed, shape, rate, Upset::None)).count("epochs sealed");
        assert!(epochs <= 200, "{epochs} epochs at {rate} MB/s");
    }
}

#[test]
fn a_successor_waits_a_little_for_workers_whose_replays_are_expensive() {
    let [calm, upset] = [Upset::None, Upset::Failures].map(|upset| {
        tally(1, |seed| saturated(seed, Shape::LARGE, 2000, upset)).count("megabytes read")
    });
    assert!(upset <= calm + calm / 5, "{calm} MB became {upset} MB");
}

#[test]
fn a_late_kill_adds_at_most_half() {
    assert_adds_at_most(50, |seed| hindered(seed, Shape::SMALL, Hindrance::Kill));
}

#[test]
fn a_false_alarm_costs_little_more_than_the_pause() {
    assert_adds_at_most(25, |seed| hindered(seed, Shape::SMALL, Hindrance::Pause));
}

#[test]
fn an_index_query_gives_way_to_a_narrow_one() {
    assert_adds_at_most(20, |seed| beside(seed, Shape::SMALL, Rival::Index));
}

#[test]
fn an_all_to_all_query_gives_way_to_a_narrow_one() {
    assert_adds_at_most(20, |seed| beside(seed, Shape::SMALL, Rival::AllToAll));
}

#[test]
fn a_wide_pass_runs_on_the_cores_of_replays_that_wait_for_the_store() {
    assert_adds_at_most(20, |seed| beside_blocked_replays(seed, Shape::SMALL));
}

#[test]
fn a_cold_query_leaves_no_sliver_of_the_run_to_its_follow_up() {
    assert_takes_at_most(5, |seed| follow_up(seed, Shape::SMALL, false));
}

/// A few seeds in a hundred lose three stretches of the run in place of two, and take a percent longer than this.
#[test]
fn a_follow_up_spreads_what_a_dead_worker_held_over_all_cores() {
    let tally = tally(96, |seed| follow_up(seed, Shape::SMALL, true));
    for (percent, millis) in [(90, 600), (100, 620)] {
        let wait = tally.percentile("wait for each second of the ideal", percent).unwrap();
        assert!(wait <= Duration::from_millis(millis), "{tally}");
    }
}

#[test]
fn a_burst_on_three_cold_recordings_is_not_refused() {
    let shape =
        Shape { nodes: 16, cores_per_node: 2, replay: Duration::from_secs(80), ..Shape::SMALL };
    let tally = tally(4, |seed| burst(seed, Burst::design_case(shape)));
    assert_eq!(tally.count("queries refused"), 0, "{tally}");
    // Six replays of about seven seconds each are urgent, and those under `index` take a minute.
    assert!(tally.longest("wait of a narrow query").unwrap() < Duration::from_secs(42), "{tally}");
}

/// One series is many times what a worker's disk holds, and all three fit the cluster.
#[test]
fn three_series_in_a_row_are_each_replayed_once_and_a_pass_visits_each_worker_once() {
    let shape = Shape { nodes: 40, replay: Duration::from_secs(4000), ..Shape::LARGE };
    let tally = tally(2, |seed| three_series(seed, shape));
    let (queries, replay) = (tally.count("queries answered"), shape.replay.as_millis() as u64);
    assert_eq!((queries, tally.count("summaries evicted")), (6, 0), "{tally}");
    assert!(tally.count("core-milliseconds of replay") <= queries * replay * 11 / 10, "{tally}");
    assert!(tally.count("handovers") <= queries * shape.nodes as u64 * 5 / 4, "{tally}");
}

#[test]
fn three_times_the_full_load_is_refused_and_slows_nobody() {
    let shape = Shape { cores_per_node: 2, replay: Duration::from_secs(20), ..Shape::SMALL };
    let full = tally(8, |seed| under_load(seed, shape, 1.0, 40));
    let triple = tally(8, |seed| under_load(seed, shape, 3.0, 120));
    assert!(triple.count("queries refused") > triple.count("queries answered"), "{triple}");
    for percent in [50, 90] {
        let [before, after] = [&full, &triple]
            .map(|tally| tally.percentile("from submission to the answer", percent).unwrap());
        assert!(after <= before.mul_f64(1.2), "{percent}%: {before:?} became {after:?}");
    }
}

#[test]
fn a_burst_on_an_idle_cluster_does_not_slow_the_queries_that_it_lets_in() {
    let shape = Shape { cores_per_node: 2, replay: Duration::from_secs(20), ..Shape::SMALL };
    let full = tally(8, |seed| under_load(seed, shape, 1.0, 40));
    let burst = tally(8, |seed| all_at_once(seed, shape, 40));
    assert!(burst.count("queries answered") >= 8 * 3, "{burst}");
    for percent in [50, 90] {
        let [before, after] = [&full, &burst]
            .map(|tally| tally.percentile("from submission to the answer", percent).unwrap());
        assert!(after <= before, "{percent}%: {before:?} became {after:?}");
    }
}

#[test]
fn an_epoch_that_is_expensive_to_seal_never_adds_over_a_quarter() {
    let tally = tally(64, |seed| hindered(seed, Shape::SMALL, Hindrance::DenseEpoch));
    open_bug("AS1", "for each second", || assert_worst_is_at_most(125, &tally));
}

#[test]
fn a_follow_up_after_a_loss_never_takes_over_three_fifths() {
    let tally = tally(96, |seed| follow_up(seed, Shape::SMALL, true));
    open_bug("AS1", "for each second", || assert_worst_is_at_most(60, &tally));
}
