//! How long queries wait, on the simulated clock, with replays as expensive as the routing server's.
//! The passes take next to no time here, so these scenarios judge the scheduler alone.

use std::{rc::Rc, time::Duration};

use contrail_machine::Span;
use contrail_query::Policy;
use contrail_scheduler::{Limits, NodeId, TICK};
use rand::{Rng, seq::IndexedRandom};

use crate::{Cluster, Ending, Fault, Pace, Question, Strategy, Subject, Tally, store::Store};

/// A cluster, and the recording that it is asked about.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub nodes: usize,
    pub cores_per_node: u32,
    /// For one core to log it all.
    pub replay: Duration,
    pub checkpoints: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hindrance {
    /// One epoch's worth of the run takes ten times as long to log.
    ExpensiveEpoch,
    /// The same in all, but three quarters of that time go on sealing, as with the skew guest.
    DenseEpoch,
    /// One machine does everything ten times as slowly.
    SlowMachine,
    /// One restore waits for the store for as long as the whole query should take, twice over.
    StuckRestore,
    /// One machine waits for each chunk of events for as long as the whole query should take.
    SlowLink,
    /// A worker's process is killed just before the answer would have come.
    Kill,
    /// A worker stands still for long enough to be given up on, when its replays are nearly over.
    Pause,
}

/// What befalls a query while it saturates the store, and with it the network.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Upset {
    None,
    /// Some workers are silent for long enough to be given up on, while they restore.
    FalseAlarms,
    /// A worker is paused, the coordinator killed, and another worker too. Some are late to answer
    /// the successor.
    Failures,
    /// One of the store's hosts is so slow that some reads time out.
    Timeouts,
}

/// A cold query whose answer is less urgent than a narrow one's.
#[derive(Clone, Copy, Debug)]
pub enum Rival {
    Index,
    AllToAll,
}

const DEADLINE: Duration = Duration::from_secs(20_000);
const HICCUP_ONE_IN: usize = 10;
const LONG_PAUSE: Duration = Duration::from_secs(60);
const HANDICAP: u32 = 10;
const INSTRUCTIONS_PER_CORE: u64 = 200;
const PAUSE: Duration = Duration::from_millis(1500);
const READ_TIMEOUT: Duration = Duration::from_secs(25);
const SLOW_HOST_DELAY: Duration = Duration::from_millis(200);

impl Shape {
    /// 1e11 instructions on 32 cores.
    pub const SMALL: Shape =
        Shape { nodes: 4, cores_per_node: 8, replay: Duration::from_secs(167), checkpoints: 100 };
    /// 3e12 instructions on 800 cores.
    pub const LARGE: Shape = Shape {
        nodes: 100,
        cores_per_node: 8,
        replay: Duration::from_secs(5000),
        checkpoints: 720,
    };

    fn cores(self) -> u32 {
        self.nodes as u32 * self.cores_per_node
    }

    pub(crate) fn instructions(self) -> u64 {
        INSTRUCTIONS_PER_CORE * u64::from(self.cores()).max(self.checkpoints / 4)
    }

    pub(crate) fn start(self, seed: u64) -> (Cluster, Vec<NodeId>) {
        let mut cluster = Cluster::new(seed);
        let millis = Duration::from_millis;
        cluster.pace = Pace {
            replay: self.replay,
            best_luck: 0.9,
            restore: millis(400),
            seal: millis(400),
            longest_seal: millis(1200),
            step: millis(1),
            // A closed port takes a node off the list at once.
            lease: millis(10),
            downtime: DEADLINE,
            ..Pace::default()
        };
        let nodes =
            cluster.start(vec![Limits::new(self.cores_per_node, 800, u64::MAX); self.nodes]);
        (cluster, nodes)
    }

    pub(crate) fn question(self, cluster: &mut Cluster, policy: Policy) -> Question {
        let subject: Rc<Subject> =
            Subject::with_checkpoints(&mut cluster.random, self.instructions(), self.checkpoints);
        subject.whole_question(policy, Strategy::Backward)
    }
}

/// Runs one query without a hindrance and then with it. The ideal wait is the first one, plus the
/// extra work of an expensive epoch or a slow machine shared evenly.
pub fn hindered(seed: u64, shape: Shape, hindrance: Hindrance) -> Tally {
    let (mut cluster, nodes) = shape.start(seed);
    let question = shape.question(&mut cluster, Policy::Copy);
    let query = cluster.submit(nodes[0], &question);
    let submitted_at = cluster.now();
    cluster.run_for(TICK);
    let epochs = cluster.progress(query).expect("it takes seconds").epochs;
    cluster.await_endings(DEADLINE);
    let usual = cluster.now() - submitted_at;

    let (mut cluster, nodes) = shape.start(seed);
    let question = shape.question(&mut cluster, Policy::Copy);
    let (victim, spared) = (nodes[nodes.len() - 1], f64::from(HANDICAP - 1));
    let extra = match hindrance {
        Hindrance::ExpensiveEpoch | Hindrance::DenseEpoch => {
            cluster.pace.expensive_seal_share =
                if hindrance == Hindrance::DenseEpoch { 3.0 } else { 0.0 };
            let effort = f64::from(HANDICAP) / (1.0 + cluster.pace.expensive_seal_share);
            let (span, len) = (question.job.span(), question.job.span().len() / epochs);
            let start = span.start.0 + len * cluster.random.random_range(0..epochs);
            cluster.expensive.push((question.job.series, Span::new(start, start + len), effort));
            spared / epochs as f64
        }
        Hindrance::SlowMachine => {
            cluster.strike(Fault::Slow(victim, HANDICAP));
            spared / (f64::from(HANDICAP) * shape.nodes as f64 - spared)
        }
        Hindrance::StuckRestore => {
            cluster.next_restore_waits = Some((victim, 2 * usual));
            0.0
        }
        Hindrance::SlowLink => {
            cluster.store.insert(Store::new(u32::MAX)).slow_link = Some((victim, usual));
            0.0
        }
        Hindrance::Kill | Hindrance::Pause => 0.0,
    };
    let query = cluster.submit(nodes[0], &question);
    let late = usual.mul_f64(cluster.random.random_range(0.85..1.0));
    if matches!(hindrance, Hindrance::Kill | Hindrance::Pause) {
        cluster.run_for(late);
        let is_kill = hindrance == Hindrance::Kill;
        cluster.strike(if is_kill { Fault::Crash(victim) } else { Fault::Pause(victim, PAUSE) });
    }
    cluster.await_endings(DEADLINE);
    assert_eq!(cluster.ending(query), Some(Ending::Answered), "failure: under {hindrance:?}");
    let wait = cluster.now() - submitted_at;
    cluster.tally.time("wait with no hindrance", usual);
    let ideal = usual.as_secs_f64() * (1.0 + extra);
    cluster.tally.time("wait for each second of the ideal", wait.div_f64(ideal));
    cluster.finish(DEADLINE)
}

/// Asks a cold narrow `data` query of an idle cluster, and another while a rival has every core.
pub fn beside(seed: u64, shape: Shape, rival: Rival) -> Tally {
    let (mut cluster, nodes) = shape.start(seed);
    let wait_for_narrow = |cluster: &mut Cluster| {
        let question = shape.question(cluster, Policy::Data);
        let (query, submitted_at) = (cluster.submit(nodes[0], &question), cluster.now());
        cluster.run_until(DEADLINE, |cluster| cluster.ending(query).is_some());
        assert_eq!(cluster.ending(query), Some(Ending::Answered), "failure: beside {rival:?}");
        cluster.now() - submitted_at
    };
    let alone = wait_for_narrow(&mut cluster);

    let subject = shape.question(&mut cluster, Policy::Data).subject;
    let (question, effort) = match rival {
        Rival::Index => (subject.whole_question(Policy::Index, Strategy::Backward), HANDICAP),
        Rival::AllToAll => (subject.whole_question(Policy::Data, Strategy::PruneThenForward), 1),
    };
    cluster.expensive.push((question.job.series, Span::new(0, u64::MAX), effort.into()));
    let query = cluster.submit(nodes[0], &question);
    let head_start = cluster.draw(alone * effort / 2);
    cluster.run_for(head_start);
    let wait = wait_for_narrow(&mut cluster);
    cluster.tally.time("wait for each second of the ideal", wait.div_f64(alone.as_secs_f64()));
    cluster.await_endings(DEADLINE);
    assert_eq!(cluster.ending(query), Some(Ending::Answered), "failure: {rival:?}");
    cluster.finish(DEADLINE)
}

/// Asks a cold query, and then a follow-up that needs a little more: the end of the run, or what a
/// worker that was killed in between had held. The ideal wait is the first one's.
pub fn follow_up(seed: u64, shape: Shape, after_kill: bool) -> Tally {
    let (mut cluster, nodes) = shape.start(seed);
    // With a graph, the follow-up would need nothing that the worker held.
    cluster.links_after_queries = !after_kill;
    let subject = shape.question(&mut cluster, Policy::Copy).subject;
    let wait_for = |cluster: &mut Cluster, sink: f64| {
        let question =
            subject.question_between([[0.0, 1.0], [0.0, sink]], Policy::Data, Strategy::Backward);
        let query = cluster.submit(nodes[0], &question.expect("sources begin the run"));
        cluster.await_endings(DEADLINE);
        cluster.wait(query).expect("failure: a query on an idle cluster")
    };
    let cold = wait_for(&mut cluster, 0.92);
    if after_kill {
        cluster.strike(Fault::Crash(nodes[1]));
    }
    cluster.run_for(PAUSE);
    assert!(
        cluster.run_until(cold / 4, |cluster| !cluster.is_linking()),
        "progress: linking is slow"
    );
    let wait = wait_for(&mut cluster, 1.0);
    cluster.tally.time("wait for each second of the ideal", wait.div_f64(cold.as_secs_f64()));
    cluster.finish(DEADLINE)
}

/// Asks a cold query while the store can send only so much in a second.
pub fn saturated(seed: u64, shape: Shape, megabytes_per_second: u32, upset: Upset) -> Tally {
    let (mut cluster, nodes) = shape.start(seed);
    cluster.store = Some(Store::new(megabytes_per_second));
    let question = shape.question(&mut cluster, Policy::Copy);
    let query = cluster.submit(nodes[0], &question);
    let hiccups = |cluster: &mut Cluster, lasting: Duration| {
        let pause = |&node| cluster.strike(Fault::Pause(node, lasting));
        nodes.iter().skip(3).step_by(HICCUP_ONE_IN).for_each(pause);
    };
    match upset {
        Upset::None => {}
        Upset::Timeouts => {
            let store = cluster.store.as_mut().expect("it was set above");
            (store.slow_host, store.patience) = (SLOW_HOST_DELAY, Some(READ_TIMEOUT));
        }
        Upset::FalseAlarms => {
            cluster.run_for(2 * PAUSE);
            hiccups(&mut cluster, PAUSE);
        }
        Upset::Failures => {
            cluster.run_for(Duration::from_secs(8));
            cluster.strike(Fault::Pause(nodes[1], LONG_PAUSE));
            cluster.run_for(PAUSE);
            cluster.strike(Fault::Crash(nodes[0]));
            hiccups(&mut cluster, PAUSE / 3);
            cluster.run_for(PAUSE);
            cluster.strike(Fault::Crash(nodes[2]));
        }
    }
    cluster.await_endings(DEADLINE);
    assert_eq!(cluster.ending(query), Some(Ending::Answered), "failure: on a saturated store");
    let store = cluster.store.as_ref().expect("it was set above");
    cluster.tally.add("megabytes read", store.megabytes_sent);
    cluster.run_for(LONG_PAUSE);
    cluster.finish(DEADLINE)
}

/// Asks a wide query whose summaries exist, and again while a narrow one's replays wait for the store on every core.
pub fn beside_blocked_replays(seed: u64, shape: Shape) -> Tally {
    let (mut cluster, nodes) = shape.start(seed);
    let narrow = shape.question(&mut cluster, Policy::Data);
    let subject = narrow.subject.twin(&mut cluster.random);
    let wide = subject.whole_question(Policy::Data, Strategy::PruneThenForward);
    let wait_for_wide = |cluster: &mut Cluster| {
        let query = cluster.submit(nodes[0], &wide);
        cluster.run_until(DEADLINE, |cluster| cluster.ending(query).is_some());
        cluster.wait(query).expect("failure: a wide query")
    };
    wait_for_wide(&mut cluster);
    (cluster.pace.step, cluster.pace.least_step) = (15 * TICK, 15 * TICK);
    let alone = wait_for_wide(&mut cluster);
    cluster.store = Some(Store::new(1));
    cluster.submit(nodes[0], &narrow);
    cluster.run_for(PAUSE);
    let wait = wait_for_wide(&mut cluster);
    cluster.tally.time("wait for each second of the ideal", wait.div_f64(alone.as_secs_f64()));
    cluster.store = None;
    cluster.finish(DEADLINE)
}

/// Asks cold queries about three recordings, a few seconds apart. Each worker has the disk for its part of five.
pub fn three_series(seed: u64, shape: Shape) -> Tally {
    let (mut cluster, nodes) = shape.start(seed);
    (cluster.pace.best_luck, cluster.seals_alike) = (0.8, true);
    cluster.set_summary_room(5 * shape.instructions() / shape.nodes as u64);
    let question = shape.question(&mut cluster, Policy::Data);
    for &node in &nodes[..3] {
        let twin = question.about_twin(&mut cluster.random);
        cluster.submit(node, &twin);
        cluster.run_for(2 * PAUSE);
    }
    cluster.finish(DEADLINE)
}

/// Offers cold queries at random moments, at `load` times the rate that the cluster can take.
pub fn under_load(seed: u64, shape: Shape, load: f64, queries: usize) -> Tally {
    let (mut cluster, nodes) = shape.start(seed);
    let (question, submitted_at) = (shape.question(&mut cluster, Policy::Copy), cluster.now());
    cluster.submit(nodes[0], &question);
    cluster.await_endings(DEADLINE);
    let mean_gap = (cluster.now() - submitted_at).div_f64(load);
    for _ in 0..queries {
        let luck = -(1.0 - cluster.random.random::<f64>()).ln();
        cluster.run_for(mean_gap.mul_f64(luck));
        let twin = question.subject.twin(&mut cluster.random);
        let node = *nodes.choose(&mut cluster.random).expect("there are nodes");
        cluster.submit(node, &twin.whole_question(Policy::Copy, Strategy::Backward));
    }
    cluster.finish(DEADLINE)
}

/// Offers cold queries, each on a recording of its own, to an idle cluster at the same moment.
pub fn all_at_once(seed: u64, shape: Shape, queries: usize) -> Tally {
    let (mut cluster, nodes) = shape.start(seed);
    let subject = shape.question(&mut cluster, Policy::Copy).subject;
    for _ in 0..queries {
        let gap = cluster.draw(TICK / queries as u32);
        cluster.run_for(gap);
        let twin = subject.twin(&mut cluster.random);
        let node = *nodes.choose(&mut cluster.random).expect("there are nodes");
        cluster.submit(node, &twin.whole_question(Policy::Copy, Strategy::Backward));
    }
    cluster.finish(DEADLINE)
}
