//! Every job that has been accepted gets on, whatever comes later, and users share the cluster.

mod common;

use std::time::Duration;

use contrail_query::Policy;
use contrail_scheduler::{Limits, NodeId, QueryId, TICK, UserId};
use contrail_simulation::{
    Cluster, Cut, Ending, Fault, Question, Sizes, Strategy, Subject, Tally, run_seeds,
};
use contrail_testkit::open_bug;

use self::common::{DEADLINE, admit, check, cluster, finish_with_answers, question, subject};

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// A client that asks a cold query as soon as its last has ended, each about a recording of its own.
struct Asker {
    like: Question,
    replay: Duration,
    query: Option<QueryId>,
}

impl Asker {
    fn new(cluster: &mut Cluster, user: u64, strategy: Strategy, replay: Duration) -> Asker {
        let mut like = spanning(cluster).whole_question(Policy::Data, strategy);
        like.job.user = UserId(user);
        Asker { like, replay, query: None }
    }

    fn ask(&mut self, cluster: &mut Cluster, node: NodeId) -> QueryId {
        cluster.pace.replay = self.replay;
        if self.query.is_none_or(|last| cluster.wait(last).is_some()) {
            self.like = self.like.about_twin(&mut cluster.random);
        }
        *self.query.insert(cluster.submit(node, &self.like))
    }
}

fn spanning(cluster: &mut Cluster) -> std::rc::Rc<Subject> {
    Subject::with_checkpoints(&mut cluster.random, 1000, 50)
}

fn askers(cluster: &mut Cluster, count: usize, user: u64, replay: Duration) -> Vec<Asker> {
    (0..count).map(|_| Asker::new(cluster, user, Strategy::Backward, replay)).collect()
}

/// Returns whether the condition came to hold within `limit`.
fn keep_asking(
    cluster: &mut Cluster,
    askers: &mut [Asker],
    limit: Duration,
    condition: impl Fn(&Cluster) -> bool,
) -> bool {
    let (end, node) = (cluster.now() + limit, cluster.living()[0]);
    while cluster.now() < end {
        for asker in askers.iter_mut() {
            if asker.query.is_none_or(|query| cluster.ending(query).is_some()) {
                asker.ask(cluster, node);
            }
        }
        if cluster.run_until(TICK, &condition) {
            return true;
        }
    }
    false
}

fn is_answered(query: QueryId) -> impl Fn(&Cluster) -> bool {
    move |cluster| cluster.ending(query) == Some(Ending::Answered)
}

#[test]
fn an_index_query_and_a_link_end_beside_steady_narrow_and_wide_queries() {
    check(6, |seed| {
        let (mut cluster, nodes) = cluster(seed, 3, 1 + seed as u32 % 2);
        cluster.pace.restore = Duration::from_millis(200);
        let mut others = askers(&mut cluster, 3, 0, seconds(3));
        for _ in 0..2 {
            others.push(Asker::new(&mut cluster, 0, Strategy::PruneThenForward, seconds(2)));
        }
        keep_asking(&mut cluster, &mut others, seconds(3), |_| false);
        cluster.pace.replay = seconds(10);
        let index = spanning(&mut cluster).whole_question(Policy::Index, Strategy::Backward);
        let linked = question(&spanning(&mut cluster), seed);
        cluster.link(nodes[0], &linked, u64::MAX);
        let index = admit(&mut cluster, nodes[0], &index);
        let have_ended = |cluster: &Cluster| {
            is_answered(index)(cluster) && cluster.graph(linked.job.series).is_some()
        };
        assert!(keep_asking(&mut cluster, &mut others, DEADLINE, have_ended), "they starve");
        cluster.finish(DEADLINE)
    });
}

/// A lease lasts until its replay has sealed, which a slow restore makes long.
#[test]
fn a_short_link_ends_within_two_minutes_beside_a_long_index_query() {
    let (mut cluster, nodes) = cluster(1, 1, 2);
    cluster.pace.restore = seconds(5);
    let mut others = askers(&mut cluster, 3, 0, seconds(3));
    for _ in 0..2 {
        others.push(Asker::new(&mut cluster, 0, Strategy::PruneThenForward, seconds(2)));
    }
    keep_asking(&mut cluster, &mut others, seconds(3), |_| false);
    cluster.pace.replay = seconds(1000);
    let index = spanning(&mut cluster).whole_question(Policy::Index, Strategy::Backward);
    admit(&mut cluster, nodes[0], &index);
    cluster.pace.replay = seconds(2);
    let linked = question(&spanning(&mut cluster), 1);
    cluster.link(nodes[0], &linked, u64::MAX);
    let has_ended = |cluster: &Cluster| cluster.graph(linked.job.series).is_some();
    let began = cluster.now();
    assert!(keep_asking(&mut cluster, &mut others, DEADLINE, has_ended), "it starves");
    let wait = cluster.now() - began;
    assert!(wait < seconds(120), "it waited {wait:?}");
}

/// Steady narrow queries, and for a minute a link each second that nobody has asked for. If its `replay` takes under a
/// second it is admitted as a lookup, but slow restores make it sink.
fn flooded_with_links(seed: u64, replay: Duration) -> (Cluster, Vec<NodeId>, Vec<Asker>) {
    let (mut cluster, nodes) = cluster(seed, 8, 1);
    cluster.pace.restore = Duration::from_millis(500);
    let mut others = askers(&mut cluster, 3, 0, seconds(8));
    let mut linked = question(&spanning(&mut cluster), seed);
    for &node in nodes.iter().cycle().take(60) {
        (cluster.pace.replay, linked) = (replay, linked.about_twin(&mut cluster.random));
        cluster.link_unasked(node, &linked);
        keep_asking(&mut cluster, &mut others, seconds(1), |_| false);
    }
    (cluster, nodes, others)
}

/// Each job costs every worker some messages in every tick, even while it only waits.
#[test]
fn links_that_nobody_asked_for_do_not_pile_up() {
    check(4, |seed| {
        let (cluster, _, _) = flooded_with_links(seed, Duration::from_millis(900));
        let links = cluster.links_under_way();
        assert!(links <= 6, "{links} links are under way");
        cluster.finish(DEADLINE)
    });
}

#[test]
fn a_link_that_is_asked_for_ends_beside_a_flood_of_others() {
    check(4, |seed| {
        let replay = [Duration::from_millis(900), seconds(2)][seed as usize % 2];
        let (mut cluster, nodes, mut others) = flooded_with_links(seed, replay);
        cluster.pace.replay = seconds(2);
        let linked = question(&spanning(&mut cluster), seed);
        cluster.link(nodes[0], &linked, u64::MAX);
        let has_ended = |cluster: &Cluster| cluster.graph(linked.job.series).is_some();
        assert!(keep_asking(&mut cluster, &mut others, seconds(90), has_ended), "it starves");
        cluster.finish(DEADLINE)
    });
}

#[test]
fn one_users_flood_of_unasked_links_does_not_keep_out_that_of_another() {
    check(4, |seed| {
        let replay = Duration::from_millis(900);
        let (mut cluster, nodes, _) = flooded_with_links(seed, replay);
        cluster.pace.replay = replay;
        let mut linked = question(&spanning(&mut cluster), seed);
        linked.job.user = UserId(1);
        cluster.link_unasked(nodes[0], &linked);
        let has_ended = |cluster: &Cluster| cluster.graph(linked.job.series).is_some();
        assert!(cluster.run_until(DEADLINE, has_ended), "it is refused");
        cluster.finish(DEADLINE)
    });
}

#[test]
fn a_task_that_needs_all_the_memory_gets_it_beside_steady_narrow_queries() {
    check(6, |seed| {
        let (mut cluster, nodes) = cluster(seed, 1, 2);
        let mut others = askers(&mut cluster, 3, 0, seconds(3));
        keep_asking(&mut cluster, &mut others, seconds(3), |_| false);
        let index = subject(&mut cluster, 2).whole_question(Policy::Index, Strategy::Backward);
        let all = Limits::new(2, 800, 0).task_memory_bytes();
        cluster.replay_appetites.insert(index.job.series, all);
        let index = admit(&mut cluster, nodes[0], &index);
        assert!(keep_asking(&mut cluster, &mut others, DEADLINE, is_answered(index)), "it starves");
        cluster.finish(DEADLINE)
    });
}

#[test]
fn a_small_narrow_query_does_not_wait_for_an_endless_one() {
    check(6, |seed| {
        let (mut cluster, nodes) = cluster(seed, 3, 1);
        let endless = Asker::new(&mut cluster, 1, Strategy::Backward, seconds(100_000))
            .ask(&mut cluster, nodes[0]);
        cluster.run_for(seconds(5));
        let small =
            Asker::new(&mut cluster, 2, Strategy::Backward, seconds(6)).ask(&mut cluster, nodes[1]);
        assert!(cluster.run_until(seconds(4), is_answered(small)), "it starves");
        cluster.cancel(endless);
        cluster.finish(DEADLINE)
    });
}

/// The wait of a cold query on three cores: alone, and beside another user's endless narrow one.
fn waits_beside_an_endless_query(seed: u64, policy: Policy, strategy: Strategy) -> [Duration; 2] {
    [false, true].map(|has_endless| {
        let (mut cluster, nodes) = cluster(seed, 3, 1);
        cluster.pace.best_luck = 1.0;
        let parts = [[0.0, 0.1], [0.9, 1.0]];
        let question = spanning(&mut cluster).question_between(parts, policy, strategy);
        if has_endless {
            Asker::new(&mut cluster, 1, Strategy::Backward, seconds(100_000))
                .ask(&mut cluster, nodes[0]);
        }
        cluster.run_for(seconds(5));
        cluster.pace.replay = seconds(6);
        let query = admit(&mut cluster, nodes[1], &question.unwrap());
        assert!(cluster.run_until(DEADLINE, is_answered(query)), "it starves");
        cluster.wait(query).unwrap()
    })
}

#[test]
fn a_small_wide_query_does_not_wait_for_an_endless_one() {
    check(6, |seed| {
        let [alone, beside] =
            waits_beside_an_endless_query(seed, Policy::Data, Strategy::PruneThenForward);
        assert!(beside <= 2 * alone, "{alone:?} became {beside:?}");
        Tally::default()
    });
}

#[test]
fn a_small_query_under_index_does_not_wait_for_an_endless_one() {
    check(6, |seed| {
        let [alone, beside] =
            waits_beside_an_endless_query(seed, Policy::Index, Strategy::Backward);
        assert!(beside <= 2 * alone, "{alone:?} became {beside:?}");
        Tally::default()
    });
}

/// The six cores could answer 120 of the later ones in that minute.
#[test]
fn a_narrow_query_of_an_hour_keeps_its_share_beside_later_ones() {
    let (mut cluster, nodes) = cluster(0, 3, 2);
    cluster.pace.best_luck = 1.0;
    Asker::new(&mut cluster, 1, Strategy::Backward, seconds(6 * 3600)).ask(&mut cluster, nodes[0]);
    let mut later = askers(&mut cluster, 2, 2, seconds(3));
    cluster.run_for(seconds(1));
    keep_asking(&mut cluster, &mut later, seconds(60), |_| false);
    let answered = cluster.tally.count("queries answered");
    assert!(answered <= 60, "{answered} were answered");
}

/// One node alone would need a quarter of an hour for it.
#[test]
fn a_narrow_query_that_had_few_cores_for_a_moment_still_goes_before_a_later_wide_one() {
    check(4, |seed| {
        let is_growing = seed % 2 == 0;
        let (mut cluster, nodes) = cluster(seed, if is_growing { 1 } else { 16 }, 1);
        cluster.pace.best_luck = 1.0;
        let parts = [[0.0, 0.1], [0.9, 1.0]];
        let wide = spanning(&mut cluster).question_between(
            parts,
            Policy::Data,
            Strategy::PruneThenForward,
        );
        let narrow = Asker::new(&mut cluster, 1, Strategy::Backward, seconds(960))
            .ask(&mut cluster, nodes[0]);
        cluster.run_for(seconds(2));
        if is_growing {
            cluster.start(vec![Limits::new(1, 800, u64::MAX); 15]);
        } else {
            let planner = cluster.planner(narrow).unwrap();
            let from = Vec::from_iter(nodes.iter().copied().filter(|&node| node != planner));
            let (to, lasting) = (vec![planner], Duration::from_millis(1500));
            cluster.strike(Fault::Cut { from, to, cut: Cut::BothLanes, lasting });
        }
        cluster.run_for(seconds(10));
        cluster.pace.replay = seconds(96);
        let wide = admit(&mut cluster, nodes[0], &wide.unwrap());
        cluster.run_for(seconds(25));
        assert_eq!(cluster.ending(wide), None, "it went first");
        finish_with_answers(cluster, &[narrow, wide])
    });
}

/// A node of one core, on which a pass that takes so many times as long as usual, and so many percent of the memory, has
/// had a minute beside steady narrow queries.
fn beside_a_long_task(seed: u64, factor: u32, percent: u64) -> (Cluster, QueryId, Vec<Asker>) {
    let (mut cluster, nodes) = cluster(seed, 1, 1);
    cluster.pace.replay = seconds(2);
    let question = subject(&mut cluster, 1).whole_question(Policy::Index, Strategy::Backward);
    let long = cluster.submit(nodes[0], &question);
    cluster.costly_passes.insert(long, factor);
    cluster.appetites.insert(long, Limits::new(1, 800, 0).task_memory_bytes() / 100 * percent);
    cluster.run_for(seconds(5));
    let mut others = askers(&mut cluster, 2, 1, seconds(3));
    keep_asking(&mut cluster, &mut others, seconds(60), |_| false);
    (cluster, long, others)
}

#[test]
fn an_endless_task_that_needs_much_memory_does_not_keep_its_core_from_narrow_queries() {
    check(4, |seed| {
        let percent = [50, 100][seed as usize % 2];
        let (mut cluster, endless, mut others) = beside_a_long_task(seed, u32::MAX, percent);
        let before = cluster.tally.count("queries answered");
        let go_on = |cluster: &Cluster| cluster.tally.count("queries answered") > before + 5;
        assert!(keep_asking(&mut cluster, &mut others, DEADLINE, go_on), "they starve");
        cluster.cancel(endless);
        cluster.finish(DEADLINE)
    });
}

/// Each takes up to 3 s alone, and two are asked at a time.
#[test]
fn no_narrow_query_waits_for_a_task_that_needs_much_memory() {
    let [beside_small, beside_large, beside_largest] = [0, 50, 100].map(|percent| {
        let (mut cluster, endless, mut others) = beside_a_long_task(0, u32::MAX, percent);
        cluster.tally = Tally::default();
        keep_asking(&mut cluster, &mut others, DEADLINE, |_| false);
        cluster.cancel(endless);
        cluster.finish(DEADLINE).longest("from submission to the answer").unwrap()
    });
    assert!(beside_small <= seconds(10), "one took {beside_small:?}");
    assert!(beside_large <= seconds(10), "one took {beside_large:?}");
    open_bug("Q350", "one took", || {
        assert!(beside_largest <= seconds(10), "one took {beside_largest:?}")
    });
}

#[test]
fn an_endless_task_does_not_keep_a_link_from_its_turns() {
    check(2, |seed| {
        let (mut cluster, endless, mut others) = beside_a_long_task(seed, u32::MAX, 0);
        let linked = question(&subject(&mut cluster, 2), seed);
        cluster.link(cluster.living()[0], &linked, u64::MAX);
        let is_linked = |cluster: &Cluster| cluster.graph(linked.job.series).is_some();
        assert!(keep_asking(&mut cluster, &mut others, 2 * DEADLINE, is_linked), "it starves");
        cluster.cancel(endless);
        cluster.finish(DEADLINE)
    });
}

#[test]
fn an_endless_task_does_not_keep_its_memory_from_a_query_that_needs_all() {
    check(2, |seed| {
        let (mut cluster, endless, _) = beside_a_long_task(seed, u32::MAX, 0);
        let large = subject(&mut cluster, 2).whole_question(Policy::Data, Strategy::Backward);
        let all = Limits::new(1, 800, 0).task_memory_bytes();
        cluster.replay_appetites.insert(large.job.series, all);
        let large = cluster.submit(cluster.living()[0], &large);
        assert!(cluster.run_until(DEADLINE, is_answered(large)), "it starves");
        cluster.cancel(endless);
        cluster.finish(DEADLINE)
    });
}

#[test]
fn a_task_that_is_longer_than_any_first_turn_still_ends_beside_steady_narrow_queries() {
    check(4, |seed| {
        let (mut cluster, long, mut others) = beside_a_long_task(seed, 8000, 100);
        assert!(
            keep_asking(&mut cluster, &mut others, 4 * DEADLINE, is_answered(long)),
            "it starves"
        );
        cluster.finish(DEADLINE)
    });
}

#[test]
fn a_user_who_keeps_replacing_many_endless_queries_holds_up_no_small_one() {
    check(4, |seed| {
        let (mut cluster, nodes) = cluster(seed, 3, 1);
        let mut endless = askers(&mut cluster, 8, 1, seconds(100_000));
        let mut modest = Asker::new(&mut cluster, 2, Strategy::Backward, seconds(6));
        for second in 0..14 {
            keep_asking(&mut cluster, &mut endless, seconds(1), |_| false);
            let is_running = |query: &QueryId| cluster.ending(*query).is_none();
            let running =
                Vec::from_iter(endless.iter().flat_map(|one| one.query).filter(is_running));
            running.into_iter().for_each(|query| cluster.cancel(query));
            if second == 9 {
                modest.ask(&mut cluster, nodes[1]);
            }
        }
        assert_eq!(cluster.ending(modest.query.unwrap()), Some(Ending::Answered));
        cluster.finish(DEADLINE)
    });
}

/// A core has memory for two replays, and the link's lease holds one of them. The query runs between the quick ones.
/// It takes 2 s alone.
#[test]
fn a_query_whose_replays_each_quick_query_kills_still_ends_beside_a_link() {
    check(4, |seed| {
        let (mut cluster, nodes) = cluster(seed, 4, 1);
        (cluster.pace.restore, cluster.pace.best_luck) = (Duration::from_millis(50), 1.0);
        let strategy = [Strategy::Backward, Strategy::PruneThenForward][seed as usize % 2];
        let parts = [[0.0, 0.1], [0.9, 1.0]];
        let asked = spanning(&mut cluster).question_between(parts, Policy::Data, strategy);
        let mut quick = subject(&mut cluster, 4).whole_question(Policy::Data, Strategy::Backward);
        let mut ask_quick_ones = |cluster: &mut Cluster, count: usize| {
            cluster.pace.replay = Duration::from_millis(100);
            for turn in 0..count {
                quick = quick.about_twin(&mut cluster.random);
                cluster.submit(nodes[turn % nodes.len()], &quick);
                cluster.run_for(5 * TICK);
            }
        };
        cluster.pace.replay = seconds(200);
        let linked = question(&spanning(&mut cluster), 0);
        cluster.link(nodes[1], &linked, u64::MAX);
        ask_quick_ones(&mut cluster, 6);
        cluster.pace.replay = seconds(7);
        let query = cluster.submit(nodes[0], &asked.unwrap());
        ask_quick_ones(&mut cluster, 40);
        assert_eq!(cluster.ending(query), Some(Ending::Answered), "{}", cluster.tally);
        assert_eq!(cluster.tally.count("queries refused"), 0);
        assert!(cluster.run_until(DEADLINE, |cluster| cluster.graph(linked.job.series).is_some()));
        cluster.finish(DEADLINE)
    });
}

/// In the same 20 s, beside the same two quick queries a second.
#[test]
fn a_query_whose_replays_each_need_much_memory_ends_beside_quick_queries() {
    let is_answered_with = |percent: u64, seed| {
        let (mut cluster, nodes) = cluster(seed, 4, 1);
        (cluster.pace.restore, cluster.pace.best_luck) = (Duration::from_millis(50), 1.0);
        let (parts, strategy) = ([[0.0, 0.1], [0.9, 1.0]], Strategy::Backward);
        let asked = spanning(&mut cluster).question_between(parts, Policy::Data, strategy).unwrap();
        let bytes = Limits::new(1, 800, 0).task_memory_bytes() / 100 * percent;
        cluster.replay_appetites.insert(asked.job.series, bytes);
        let mut quick = subject(&mut cluster, 4).whole_question(Policy::Data, strategy);
        cluster.pace.replay = seconds(200);
        let linked = question(&spanning(&mut cluster), 0);
        cluster.link(nodes[1], &linked, u64::MAX);
        cluster.run_for(seconds(3));
        cluster.pace.replay = seconds(7);
        let query = cluster.submit(nodes[0], &asked);
        cluster.pace.replay = Duration::from_millis(100);
        for &node in nodes.iter().cycle().take(40) {
            quick = quick.about_twin(&mut cluster.random);
            cluster.submit(node, &quick);
            cluster.run_for(5 * TICK);
        }
        cluster.ending(query) == Some(Ending::Answered)
    };
    assert!((0..2).all(|seed| is_answered_with(30, seed)));
    assert!((0..2).all(|seed| is_answered_with(60, seed)), "it is still running");
}

/// The wait of an accepted query alone, and beside later narrow ones.
fn waits_of_a_replay_of(replay: Duration, seed: u64) -> [Duration; 2] {
    [0, 4].map(|count| {
        let (cluster, wait) = replay_beside(count, replay, seed);
        assert!(count == 0 || cluster.tally.count("queries answered") > 5, "{}", cluster.tally);
        wait
    })
}

/// Runs a query on six cores beside so many clients who keep asking narrow ones, until it is answered. Gives its wait.
fn replay_beside(clients: usize, replay: Duration, seed: u64) -> (Cluster, Duration) {
    let strategy = [Strategy::Backward, Strategy::PruneThenForward][seed as usize % 2];
    let (mut cluster, nodes) = cluster(seed, 3, 2);
    cluster.pace.best_luck = 1.0;
    let subject = spanning(&mut cluster);
    let question = subject.question_between([[0.0, 0.1], [0.9, 1.0]], Policy::Data, strategy);
    let mut later = askers(&mut cluster, clients, 2, seconds(3));
    cluster.pace.replay = replay;
    let query = admit(&mut cluster, nodes[0], &question.unwrap());
    assert!(keep_asking(&mut cluster, &mut later, DEADLINE, is_answered(query)), "it starves");
    let wait = cluster.wait(query).unwrap();
    (cluster, wait)
}

/// Five narrow ones are answered meanwhile, unless it is slowed by at most a fifth, which has no room for so many.
#[test]
fn later_narrow_queries_leave_an_accepted_query_half_of_the_cores() {
    check(4, |seed| {
        let [(_, alone), (cluster, beside)] =
            [0, 4].map(|clients| replay_beside(clients, seconds(60), seed));
        assert!(beside <= alone.mul_f64(2.5), "{alone:?} became {beside:?}");
        let narrow_min = if beside <= alone.mul_f64(1.2) { 1 } else { 5 };
        assert!(cluster.tally.count("queries answered") > narrow_min, "{}", cluster.tally);
        Tally::default()
    });
}

/// Refusing all, or idling, is no way out.
#[test]
fn later_narrow_queries_slow_an_accepted_query_at_most_two_and_a_half_times() {
    let [(_, alone), (mut cluster, beside)] =
        [0, 4].map(|clients| replay_beside(clients, seconds(60), 1));
    let replayed = Duration::from_millis(cluster.tally.count("core-milliseconds of replay"));
    assert!(replayed >= (6 * beside).mul_f64(0.8), "the cores worked {replayed:?} in {beside:?}");
    assert!(cluster.tally.count("queries answered") > 1, "{}", cluster.tally);
    cluster.await_endings(DEADLINE);
    assert_eq!(cluster.tally.count("queries failed by failing tasks"), 0);
    assert!(beside <= alone.mul_f64(2.5), "{alone:?} became {beside:?}");
}

#[test]
fn later_narrow_queries_slow_an_accepted_query_by_at_most_a_fifth() {
    let [alone, beside] = [0, 4].map(|clients| replay_beside(clients, seconds(60), 1).1);
    assert!(beside <= alone.mul_f64(1.2), "{alone:?} became {beside:?}");
}

#[test]
fn a_flood_of_narrow_queries_slows_an_accepted_query_by_a_fifth_on_no_seed() {
    check(8, |seed| {
        let [alone, beside] = [0, 8].map(|clients| replay_beside(clients, seconds(60), seed).1);
        assert!(beside <= alone.mul_f64(1.2), "{alone:?} became {beside:?}");
        Tally::default()
    });
}

/// Two clients keep every core busy, but are too few to be refused.
#[test]
fn narrow_queries_that_fill_the_cores_and_no_queue_slow_an_accepted_query_by_at_most_a_fifth() {
    let [alone, beside] = [0, 2].map(|clients| replay_beside(clients, seconds(60), 1).1);
    open_bug("O3", "became", || {
        assert!(beside <= alone.mul_f64(1.2), "{alone:?} became {beside:?}");
    });
}

/// The few that are admitted before any overload shows weigh little beside it.
#[test]
fn later_narrow_queries_slow_a_query_of_a_minute_by_at_most_a_fifth() {
    check(4, |seed| {
        let [alone, beside] = waits_of_a_replay_of(seconds(360), seed);
        assert!(beside <= alone.mul_f64(1.2), "{alone:?} became {beside:?}");
        Tally::default()
    });
}

/// The six cores could answer 120 narrow queries in that minute.
#[test]
fn an_endless_query_is_no_reason_to_refuse_most_narrow_ones() {
    check(4, |seed| {
        let (mut cluster, nodes) = cluster(seed, 3, 2);
        cluster.pace.best_luck = 1.0;
        let mut endless = Asker::new(&mut cluster, 1, Strategy::Backward, seconds(100_000));
        let endless = endless.ask(&mut cluster, nodes[0]);
        let mut others = askers(&mut cluster, 4, 2, seconds(3));
        cluster.run_for(TICK);
        keep_asking(&mut cluster, &mut others, seconds(60), |_| false);
        let answered = cluster.tally.count("queries answered");
        assert!(answered >= 40, "only {answered} were answered");
        cluster.cancel(endless);
        cluster.finish(DEADLINE)
    });
}

#[test]
fn a_modest_user_is_served_beside_a_wide_query_and_a_flood_of_narrow_ones() {
    check(4, |seed| {
        let (mut cluster, nodes) = cluster(seed, 3, 2);
        let parts = [[0.0, 0.1], [0.9, 1.0]];
        let wide = spanning(&mut cluster).question_between(
            parts,
            Policy::Data,
            Strategy::PruneThenForward,
        );
        let mut flood = askers(&mut cluster, 8, 2, seconds(3));
        let mut modest = Asker::new(&mut cluster, 3, Strategy::Backward, seconds(3));
        cluster.pace.replay = seconds(600);
        let wide = admit(&mut cluster, nodes[0], &wide.unwrap());
        for _ in 0..4 {
            keep_asking(&mut cluster, &mut flood, seconds(3), |_| false);
            let query = modest.ask(&mut cluster, nodes[1]);
            assert!(keep_asking(&mut cluster, &mut flood, seconds(5), is_answered(query)));
        }
        finish_with_answers(cluster, &[wide])
    });
}

/// Its user's later queries keep ending, and another user's keep the core busy.
#[test]
fn a_query_does_not_lose_its_turn_to_its_users_later_ones() {
    check(4, |seed| {
        let (mut cluster, nodes) = cluster(seed, 1, 1);
        cluster.pace.best_luck = 1.0;
        let mut others = askers(&mut cluster, 2, 2, seconds(4));
        keep_asking(&mut cluster, &mut others, TICK, |_| false);
        let mut own = Asker::new(&mut cluster, 1, Strategy::Backward, seconds(4));
        let first = own.ask(&mut cluster, nodes[0]);
        while !keep_asking(&mut cluster, &mut others, seconds(1), is_answered(first)) {
            assert!(cluster.now() < seconds(20), "it starves");
            let later = admit(&mut cluster, nodes[0], &own.like);
            cluster.cancel(later);
        }
        cluster.finish(DEADLINE)
    });
}

#[test]
fn a_slow_reader_does_not_keep_the_memory_from_a_later_query() {
    check(6, |seed| {
        let mut cluster = Cluster::new(seed);
        cluster.sizes.part_bytes = 8;
        cluster.sizes.inline_bytes_max = 7;
        let limits = Limits { unread_text_bytes: 0, ..Limits::new(1, 800, u64::MAX) };
        let node = cluster.start([limits])[0];
        let slow = subject(&mut cluster, 1).whole_question(Policy::Data, Strategy::Forward);
        let slow = cluster.submit(node, &slow);
        cluster.appetites.insert(slow, limits.task_memory_bytes());
        cluster.unread.insert(slow);
        cluster.run_for(seconds(25));
        assert_eq!(cluster.load(node).reserved_bytes, limits.task_memory_bytes());
        let later = subject(&mut cluster, 1).whole_question(Policy::Index, Strategy::Backward);
        let later = cluster.submit(node, &later);
        assert!(cluster.run_until(seconds(120), is_answered(later)), "it starves");
        cluster.cancel(slow);
        cluster.finish(DEADLINE)
    });
}

/// The reader's job has done little, so it stands no lower than the later query, and it came first.
#[test]
fn a_slow_reader_does_not_make_a_later_query_wait() {
    let wait = |has_slow_reader| {
        let mut cluster = Cluster::new(0);
        cluster.sizes.part_bytes = 8;
        cluster.sizes.inline_bytes_max = 7;
        let limits = Limits { unread_text_bytes: 0, ..Limits::new(1, 800, u64::MAX) };
        let node = cluster.start([limits])[0];
        let [slow, later] = [Strategy::Forward, Strategy::Backward]
            .map(|strategy| subject(&mut cluster, 1).whole_question(Policy::Data, strategy));
        if has_slow_reader {
            let slow = cluster.submit(node, &slow);
            cluster.appetites.insert(slow, limits.task_memory_bytes());
            cluster.unread.insert(slow);
        }
        cluster.run_for(seconds(15));
        let later = cluster.submit(node, &later);
        assert!(cluster.run_until(DEADLINE, is_answered(later)), "it starves");
        cluster.wait(later).unwrap()
    };
    let [alone, beside] = [false, true].map(wait);
    assert!(beside < alone + seconds(3), "its wait of {alone:?} became {beside:?}");
}

/// So many greedy users keep so many questions each before the cluster.
fn ask_now_and_then(seed: u64, users: u64, each: usize) -> Tally {
    let (mut cluster, nodes) = cluster(seed, 2, 2);
    let mut greedy = Vec::new();
    for user in 0..users {
        greedy.extend(askers(&mut cluster, each, 10 + user, seconds(3)));
    }
    let mut modest = Asker::new(&mut cluster, 1, Strategy::Backward, seconds(3));
    for _ in 0..4 {
        keep_asking(&mut cluster, &mut greedy, seconds(1), |_| false);
        let query = modest.ask(&mut cluster, nodes[1]);
        keep_asking(&mut cluster, &mut greedy, DEADLINE, |one| one.ending(query).is_some());
        assert_eq!(cluster.ending(query), Some(Ending::Answered), "it is kept out");
    }
    cluster.finish(DEADLINE)
}

#[test]
fn greedy_users_do_not_keep_out_one_who_asks_now_and_then() {
    check(4, |seed| {
        let (users, each) = [(1, 8), (2, 4), (4, 2), (6, 2)][seed as usize];
        ask_now_and_then(seed, users, each)
    });
}

#[test]
fn many_users_who_ask_again_at_once_do_not_keep_out_one_who_asks_now_and_then() {
    check(4, |seed| ask_now_and_then(seed, [6, 8][seed as usize % 2], 1));
}

#[test]
fn users_who_ask_again_at_once_do_not_keep_out_each_other() {
    check(8, |seed| {
        let (mut cluster, _) = cluster(seed, 2, 2);
        let users = 10..[16, 18, 22, 30][seed as usize % 4];
        let ask = |user| Asker::new(&mut cluster, user, Strategy::Backward, seconds(3));
        let mut greedy = Vec::from_iter(users.map(ask));
        let mut unserved = Vec::from_iter(0..greedy.len());
        while !unserved.is_empty() {
            assert!(cluster.now() < seconds(60), "{unserved:?} are kept out");
            keep_asking(&mut cluster, &mut greedy, TICK, |_| false);
            unserved.retain(|&index| !is_answered(greedy[index].query.unwrap())(&cluster));
        }
        cluster.finish(DEADLINE)
    });
}

/// Three nodes of two cores, and a question that their graph answers.
fn linked(seed: u64, sizes: Sizes, unread_text_bytes: u64) -> (Cluster, Vec<NodeId>, Question) {
    let mut cluster = Cluster::new(seed);
    cluster.sizes = sizes;
    let nodes = cluster.start([Limits { unread_text_bytes, ..Limits::new(2, 800, u64::MAX) }; 3]);
    let question = question(&subject(&mut cluster, 4), 0);
    cluster.link(nodes[0], &question, u64::MAX);
    assert!(cluster.run_until(DEADLINE, |cluster| !cluster.is_linking()));
    (cluster, nodes, question)
}

/// Offers so many expensive linked queries at random moments within some time, and returns the median wait. Each has
/// about three parts of three seconds, so the cluster can take about 40 in a minute.
fn wait_of_linked_queries(count: usize, within: Duration) -> Duration {
    wait_of_linked(Strategy::ALL[0], count, within)
}

fn wait_of_linked(strategy: Strategy, count: usize, within: Duration) -> Duration {
    let (tally, broken) = run_seeds(0..6, |seed| {
        let (mut cluster, nodes, question) = linked(seed, Sizes::default(), u64::MAX);
        let question = question.subject.whole_question(Policy::Data, strategy);
        cluster.pace.step = seconds(6);
        let mut moments = Vec::from_iter((0..count).map(|_| cluster.now() + cluster.draw(within)));
        moments.sort();
        for (&node, moment) in nodes.iter().cycle().zip(moments) {
            cluster.run_for(moment - cluster.now());
            cluster.submit(node, &question);
        }
        cluster.finish(10 * DEADLINE)
    });
    assert_eq!(broken, []);
    tally.percentile("from submission to the answer", 50).unwrap()
}

#[test]
fn the_wait_of_expensive_linked_queries_does_not_grow_with_the_load() {
    let [full, triple] = [80, 240].map(|count| wait_of_linked_queries(count, seconds(120)));
    assert!(triple <= full.mul_f64(1.2), "{full:?} became {triple:?}");
}

/// The same on one seed, with even pauses between them.
fn wait_of_even_linked_queries(seed: u64, count: u32) -> Duration {
    let (mut cluster, nodes, question) = linked(seed, Sizes::default(), u64::MAX);
    cluster.pace.step = seconds(6);
    for &node in nodes.iter().cycle().take(count as usize) {
        cluster.run_for(seconds(120) / count);
        cluster.submit(node, &question);
    }
    cluster.finish(10 * DEADLINE).percentile("from submission to the answer", 50).unwrap()
}

#[test]
fn the_wait_of_evenly_arriving_linked_queries_grows_with_the_load_on_no_seed() {
    check(6, |seed| {
        let [full, triple] = [80, 240].map(|count| wait_of_even_linked_queries(seed, count));
        assert!(triple <= full.mul_f64(1.2), "{full:?} became {triple:?}");
        Tally::default()
    });
}

#[test]
fn the_wait_of_expensive_linked_queries_does_not_grow_in_a_first_burst() {
    let [full, burst] = [120, 0].map(|within| wait_of_linked_queries(80, seconds(within)));
    assert!(burst <= full.mul_f64(1.2), "{full:?} became {burst:?}");
}

/// So many linked queries come within twenty seconds.
fn after_a_calm(seed: u64, count: u32) -> Tally {
    let (mut cluster, nodes, question) = linked(seed, Sizes::default(), u64::MAX);
    cluster.pace.step = seconds(6);
    for _ in 0..6 {
        nodes.iter().for_each(|&node| _ = cluster.submit(node, &question));
        cluster.await_endings(DEADLINE);
    }
    cluster.tally = Tally::default();
    for &node in nodes.iter().cycle().take(count as usize) {
        cluster.submit(node, &question);
        cluster.run_for(seconds(20) / count);
    }
    cluster.finish(10 * DEADLINE)
}

#[test]
fn the_first_seconds_of_an_overload_slow_linked_queries_on_no_seed() {
    open_bug("AS2", "became", || {
        for seed in 0..24 {
            let [full, triple] = [13, 40].map(|count| {
                after_a_calm(seed, count).percentile("from submission to the answer", 90).unwrap()
            });
            assert!(triple <= full.mul_f64(1.2), "seed {seed}: {full:?} became {triple:?}");
        }
    });
}

/// An overload takes a few seconds to show, and reads of one part and of many do not wait for each other.
#[test]
fn the_wait_of_linked_queries_does_not_grow_in_the_first_seconds_of_an_overload() {
    let [full, triple] = [13, 40].map(|count| {
        let (tally, broken) = run_seeds(0..24, |seed| after_a_calm(seed, count));
        assert_eq!(broken, []);
        tally.percentile("from submission to the answer", 90).unwrap()
    });
    assert!(triple <= full.mul_f64(1.2), "{full:?} became {triple:?}");
}

/// Each has about twelve parts of three seconds, so the cluster can take about ten in a minute.
#[test]
fn the_wait_of_wide_linked_queries_does_not_grow_with_the_load() {
    let [full, triple, burst] = [(20, 120), (60, 120), (20, 0)]
        .map(|(count, within)| wait_of_linked(Strategy::PruneThenForward, count, seconds(within)));
    assert!(triple.max(burst) <= full.mul_f64(1.2), "{full:?} became {triple:?} and {burst:?}");
}

#[test]
fn one_expensive_linked_query_does_not_keep_out_cheap_ones() {
    check(12, |seed| {
        let (mut cluster, nodes) = cluster(seed, 1, 1);
        let question = question(&subject(&mut cluster, 4), 0);
        cluster.link(nodes[0], &question, u64::MAX);
        assert!(cluster.run_until(DEADLINE, |cluster| !cluster.is_linking()));
        let expensive = cluster.submit(nodes[0], &question);
        cluster.costly_passes.insert(expensive, 4000);
        let mut queries = vec![expensive];
        while cluster.ending(expensive).is_none() {
            queries.push(admit(&mut cluster, nodes[0], &question));
            cluster.run_for(seconds(1));
        }
        finish_with_answers(cluster, &queries)
    });
}

#[test]
fn a_burst_of_cheap_linked_queries_is_accepted_even_soon_after_expensive_ones() {
    check(6, |seed| {
        let (mut cluster, nodes, question) = linked(seed, Sizes::default(), u64::MAX);
        let cheap = std::mem::replace(&mut cluster.pace.step, seconds(6));
        for _ in 0..5 {
            cluster.submit(nodes[0], &question);
            cluster.await_endings(DEADLINE);
        }
        cluster.run_for(seconds(6));
        cluster.pace.step = cheap;
        let queries = [(); 50].map(|()| cluster.submit(nodes[0], &question));
        cluster.await_endings(seconds(1));
        finish_with_answers(cluster, &queries)
    });
}

#[test]
fn the_parts_of_a_large_linked_answer_are_written_side_by_side_though_little_may_wait_unread() {
    let [freely, held_back] = [u64::MAX, 16].map(|unread_text_bytes| {
        let sizes = Sizes { part_bytes: 8, inline_bytes_max: 7 };
        let (mut cluster, nodes, question) = linked(0, sizes, unread_text_bytes);
        cluster.pace.write = TICK;
        for _ in 0..10 {
            cluster.submit(nodes[0], &question);
            cluster.await_endings(10 * DEADLINE);
        }
        cluster.tally.percentile("from submission to the answer", 0).unwrap()
    });
    assert!(held_back <= freely.mul_f64(1.2), "{freely:?} became {held_back:?}");
}

/// Every byte is checked, and these readers have text of longer ranges when shorter ones take their place.
#[test]
fn ranges_that_are_cut_again_give_the_same_answer_while_workers_are_lost() {
    check(60, |seed| {
        let sizes = Sizes { part_bytes: 8, inline_bytes_max: 7 };
        let (mut cluster, nodes, question) = linked(seed, sizes, 8 << (seed % 5));
        cluster.pace.write = TICK;
        let query = admit(&mut cluster, nodes[0], &question);
        for &node in &nodes[1..] {
            let wait = cluster.draw(seconds(2));
            cluster.run_for(wait);
            cluster.strike(Fault::Crash(node));
        }
        finish_with_answers(cluster, &[query])
    });
}

#[test]
fn a_quiet_run_is_followed_within_seconds_on_a_busy_slow_node_and_after_its_loss() {
    check(8, |seed| {
        let (mut cluster, _) = cluster(seed, 3, 1);
        let mut others = askers(&mut cluster, 4, 0, seconds(3));
        let followed = question(&spanning(&mut cluster), seed);
        cluster.follow(&followed, 1 << 20, false);
        keep_asking(&mut cluster, &mut others, seconds(3), |_| false);
        cluster.report_slowness(cluster.follower().unwrap());
        for length in 0..8 {
            cluster.extend_run(20);
            if length == 4 {
                cluster.strike(Fault::Crash(cluster.follower().unwrap()));
            }
            let is_linked = |cluster: &Cluster| cluster.follower_lag() == 0;
            assert!(keep_asking(&mut cluster, &mut others, seconds(5), is_linked), "it starves");
        }
        cluster.end_run(DEADLINE);
        cluster.finish(DEADLINE)
    });
}

#[test]
fn a_quiet_runs_news_is_linked_ahead_of_the_queries_that_fill_its_only_core() {
    check(8, |seed| {
        let (mut cluster, _) = cluster(seed, 1, 1);
        let mut others = askers(&mut cluster, 4, 0, seconds(10));
        let followed = question(&spanning(&mut cluster), seed);
        cluster.follow(&followed, 1 << 20, false);
        for _ in 0..8 {
            keep_asking(&mut cluster, &mut others, seconds(3), |_| false);
            cluster.extend_run(20);
            let is_linked = |cluster: &Cluster| cluster.follower_lag() == 0;
            assert!(keep_asking(&mut cluster, &mut others, seconds(2), is_linked), "it waits");
        }
        cluster.end_run(DEADLINE);
        cluster.finish(DEADLINE)
    });
}

/// Linking this service takes a core and a half, of eight idle ones. A query about its newest output waits for the graph.
#[test]
fn the_graph_of_a_busy_service_stays_within_two_saves_of_it() {
    const INSTRUCTIONS_PER_SAVE: u64 = 3;
    let (mut cluster, _) = cluster(1, 2, 4);
    let run = spanning(&mut cluster);
    cluster.pace.replay = seconds(3000);
    cluster.follow(&question(&run, 0), 4, false);
    cluster.await_follower();
    for _ in 0..60 {
        cluster.extend_run(INSTRUCTIONS_PER_SAVE);
        cluster.run_for(seconds(3));
        assert!(cluster.follower_lag() <= 2 * INSTRUCTIONS_PER_SAVE, "queries wait");
    }
}

/// Whether a follower that is three minutes behind comes within one minute of its service, in ten minutes.
/// Linking that service takes half of the cluster's cores.
fn follower_catches_up_beside(cold_askers: usize) -> bool {
    const EPOCH_INSTRUCTIONS: u64 = 5;
    const EPOCHS_PER_MINUTE: u64 = 15;
    const INSTRUCTIONS_PER_MINUTE: u64 = EPOCHS_PER_MINUTE * EPOCH_INSTRUCTIONS;
    let (mut cluster, _) = cluster(1, 3, 1);
    let (run, replay) = (spanning(&mut cluster), seconds(1200));
    (cluster.pace.replay, cluster.pace.best_luck) = (replay, 1.0);
    let short = run.question_between([[0.0; 2], [0.02; 2]], Policy::Data, Strategy::Backward);
    let asker = |_| Asker { like: short.clone().unwrap(), replay, query: None };
    let mut others = Vec::from_iter((0..cold_askers).map(asker));
    cluster.follow(&question(&run, 0), EPOCH_INSTRUCTIONS, false);
    cluster.extend_run(3 * INSTRUCTIONS_PER_MINUTE);
    cluster.await_follower();
    (0..10 * EPOCHS_PER_MINUTE).any(|_| {
        keep_asking(&mut cluster, &mut others, seconds(60 / EPOCHS_PER_MINUTE), |_| false);
        cluster.extend_run(EPOCH_INSTRUCTIONS);
        cluster.follower_lag() <= INSTRUCTIONS_PER_MINUTE
    })
}

#[test]
fn a_follower_that_is_minutes_behind_catches_up_beside_cold_queries() {
    assert!(follower_catches_up_beside(0));
    assert!(follower_catches_up_beside(8));
}

#[test]
fn a_users_wait_does_not_grow_with_anothers_queries_of_the_same_size() {
    let wait_behind = |earlier: usize| {
        let (mut cluster, nodes) = cluster(0, 2, 2);
        cluster.pace.best_luck = 1.0;
        let mut ask = |user| {
            let mut asker = Asker::new(&mut cluster, user, Strategy::Backward, seconds(16));
            let query = asker.ask(&mut cluster, nodes[0]);
            cluster.run_for(TICK);
            query
        };
        (0..earlier).for_each(|_| _ = ask(1));
        let own = ask(2);
        assert!(cluster.run_until(DEADLINE, is_answered(own)));
        cluster.wait(own).unwrap()
    };
    let [one, two] = [1, 2].map(wait_behind);
    assert!(two <= one.mul_f64(1.2), "{one:?} became {two:?}");
}
