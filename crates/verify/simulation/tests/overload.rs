//! The promise about overload, measured as it is on a real cluster, for linked queries that are not cheap.
//!
//! A closed loop of clients finds the full load. Random arrivals at multiples of that, and a burst, are then compared with it.

use std::time::Duration;

use contrail_query::Policy;
use contrail_scheduler::{Limits, NodeId, QueryId, TICK, UserId};
use contrail_simulation::{Cluster, Ending, Question, Strategy, Subject};
use contrail_testkit::open_bug;
use rand::{Rng, seq::IndexedRandom};

const PHASE: Duration = Duration::from_secs(20);
const DEADLINE: Duration = Duration::from_secs(300);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// About the longest that a healthy follower keeps a query waiting.
const GRAPH_PERIOD: Duration = Duration::from_secs(8);
const CLIENTS: usize = 12;
/// The nodes' doors would refuse more.
const BURST_MAX: usize = 192;
const USERS: u64 = 100;
/// Rounds go on until the full load has had about this many queries.
const QUERIES_MIN: usize = 200;

/// Three nodes of two cores, and a linked query.
struct Site {
    cluster: Cluster,
    nodes: Vec<NodeId>,
    question: Question,
    /// Set if the queries are about a live run's newest length, which its graph reaches only so often.
    graph_period: Option<Duration>,
}

/// What one query costs.
#[derive(Clone, Copy)]
enum Cost {
    OnePart(Duration),
    /// The longest of about twelve.
    ManyParts(Duration),
}

#[derive(Default)]
struct Outcomes {
    waits: Vec<Duration>,
    refusals: usize,
}

impl Site {
    fn new(seed: u64, cost: Cost) -> Site {
        let mut cluster = Cluster::new(seed);
        let nodes = cluster.start([Limits::new(2, 800, u64::MAX); 3]);
        let subject = Subject::new(&mut cluster.random, 1000, Some(4));
        let question = subject.whole_question(Policy::Data, Strategy::PruneThenForward);
        cluster.link(nodes[0], &question, u64::MAX);
        assert!(cluster.run_until(DEADLINE, |cluster| !cluster.is_linking()));
        let pace = &mut cluster.pace;
        (pace.shares_cores, pace.reads_have_one_part) = (true, matches!(cost, Cost::OnePart(_)));
        (pace.least_step, pace.step) = match cost {
            Cost::OnePart(usual) => (usual.mul_f64(0.8), usual.mul_f64(1.2)),
            Cost::ManyParts(longest) => (Duration::ZERO, longest),
        };
        Site { cluster, nodes, question, graph_period: None }
    }

    fn ask(&mut self) -> QueryId {
        self.question.job.user = UserId(self.cluster.random.random_range(0..USERS));
        let node = *self.nodes.choose(&mut self.cluster.random).unwrap();
        match self.graph_period {
            Some(_) => self.cluster.submit_ahead_of_graph(node, &self.question),
            None => self.cluster.submit(node, &self.question),
        }
    }

    fn run_to(&mut self, moment: Duration) {
        let next_graph = |now: Duration, period| period * (now.div_duration_f64(period) as u32 + 1);
        while let Some(period) = self.graph_period
            && let next = next_graph(self.cluster.now(), period)
            && next <= moment
        {
            self.cluster.run_for(next - self.cluster.now());
            self.cluster.end_waits_for_graphs();
        }
        self.cluster.run_for(moment - self.cluster.now());
    }

    /// Answers in one phase, for clients that each ask again as soon as they can.
    fn full_load(&mut self) -> usize {
        let (mut asked, mut answers) = ([(); CLIENTS].map(|()| self.ask()), 0);
        for _ in 0..PHASE.div_duration_f64(RETRY_PAUSE) as usize {
            self.cluster.run_for(RETRY_PAUSE);
            for query in &mut asked {
                if let Some(ending) = self.cluster.ending(*query) {
                    answers += usize::from(ending == Ending::Answered);
                    *query = self.ask();
                }
            }
        }
        self.cluster.await_endings(DEADLINE);
        answers
    }

    fn offer(&mut self, count: usize, within: Duration, outcomes: &mut Outcomes) {
        self.cluster.run_for(Duration::from_secs(7));
        let start = self.cluster.now();
        let mut moments = Vec::from_iter((0..count).map(|_| start + self.cluster.draw(within)));
        moments.sort();
        let mut asked = Vec::new();
        for moment in moments {
            self.run_to(moment);
            asked.push(self.ask());
        }
        if let Some(period) = self.graph_period {
            self.run_to(self.cluster.now() + period);
        }
        self.cluster.await_endings(DEADLINE);
        let waits = Vec::from_iter(asked.iter().filter_map(|&query| self.cluster.wait(query)));
        outcomes.refusals += count - waits.len();
        outcomes.waits.extend(waits);
    }
}

impl Outcomes {
    /// The median, and the wait of nine in ten.
    fn quantiles(&mut self) -> [Duration; 2] {
        self.waits.sort();
        [5, 9].map(|tenths| self.waits[self.waits.len() * tenths / 10])
    }
}

fn assert_overload_is_refused(cost: Cost) {
    assert_overload_is_refused_with(cost, None);
}

fn assert_overload_is_refused_with(cost: Cost, graph_period: Option<Duration>) {
    let [mut half, mut full, mut triple, mut burst] = [(); 4].map(|()| Outcomes::default());
    for seed in 0.. {
        if full.waits.len() >= QUERIES_MIN {
            break;
        }
        let mut site = Site::new(seed, cost);
        let load = site.full_load();
        site.graph_period = graph_period;
        site.offer(load, PHASE, &mut full);
        site.offer(3 * load, PHASE, &mut triple);
        site.offer(load.min(BURST_MAX), Duration::ZERO, &mut burst);
        site.offer(load, 2 * PHASE, &mut half);
        site.cluster.finish(DEADLINE);
    }
    for (name, phase) in
        [("half", &mut half), ("full", &mut full), ("triple", &mut triple), ("burst", &mut burst)]
    {
        let (answers, refusals) = (phase.waits.len(), phase.refusals);
        println!("{name}: {:.2?}, {answers} answers, {refusals} refusals", phase.quantiles());
    }
    for (overloaded, slack) in [(&mut triple, TICK), (&mut burst, 3 * TICK)] {
        for (usual, wait) in full.quantiles().into_iter().zip(overloaded.quantiles()) {
            assert!(wait <= usual.mul_f64(1.2).max(usual + slack), "{usual:?} became {wait:?}");
        }
    }
    assert!(5 * triple.waits.len() >= 4 * full.waits.len(), "overload costs answers");
    assert!(100 * half.refusals <= half.waits.len(), "{} refusals at half load", half.refusals);
}

#[test]
fn overload_does_not_slow_linked_queries_of_one_part_and_a_tenth_of_a_second() {
    assert_overload_is_refused(Cost::OnePart(Duration::from_millis(100)));
}

#[test]
fn overload_does_not_slow_linked_queries_of_one_part_and_half_a_second() {
    assert_overload_is_refused(Cost::OnePart(Duration::from_millis(400)));
}

#[test]
fn overload_does_not_slow_linked_queries_of_one_part_and_two_seconds() {
    assert_overload_is_refused(Cost::OnePart(Duration::from_secs(2)));
}

#[test]
fn overload_does_not_slow_linked_queries_of_one_part_and_five_seconds() {
    assert_overload_is_refused(Cost::OnePart(Duration::from_secs(5)));
}

#[test]
fn overload_does_not_slow_wide_linked_queries_of_a_tenth_of_a_second() {
    assert_overload_is_refused(Cost::ManyParts(Duration::from_millis(100)));
}

#[test]
fn overload_does_not_slow_wide_linked_queries_of_half_a_second() {
    assert_overload_is_refused(Cost::ManyParts(Duration::from_millis(400)));
}

#[test]
fn overload_does_not_slow_wide_linked_queries_of_a_second() {
    assert_overload_is_refused(Cost::ManyParts(Duration::from_secs(1)));
}

/// So few come in a phase that the queue fills before overload can be told from bad luck.
#[test]
fn overload_does_not_slow_wide_linked_queries_of_five_seconds() {
    let cost = Cost::ManyParts(Duration::from_secs(5));
    open_bug("O2", "became", || assert_overload_is_refused(cost));
}

#[test]
fn wide_queries_that_wait_for_a_follower_are_refused_only_under_overload() {
    assert_overload_is_refused_with(
        Cost::ManyParts(Duration::from_millis(400)),
        Some(GRAPH_PERIOD),
    );
}

#[test]
fn queries_of_one_part_that_wait_for_a_follower_are_refused_only_under_overload() {
    assert_overload_is_refused_with(Cost::OnePart(Duration::from_millis(400)), Some(GRAPH_PERIOD));
}
