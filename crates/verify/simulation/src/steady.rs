//! Jobs of every class, under a load and faults that do not stop until those jobs have ended.
//!
//! A storm ends in a calm, so it cannot show a job that is starved, or that loses its work as fast as it makes it.

use std::{collections::BTreeSet, rc::Rc, time::Duration};

use contrail_plans::LinkOutcome;
use contrail_query::Policy;
use contrail_scheduler::{
    Admission, Failure, Limits, NodeId, Progress, QueryId, tuning::RESERVATION_MIN,
};
use rand::{Rng, seq::IndexedRandom};

use crate::{
    Cluster, Cut, Ending, Fault, Pace, Question, Sizes, Strategy, Subject, Tally,
    storm::{millis, pick},
};

/// The watched jobs must end in this time.
const DEADLINE: Duration = Duration::from_secs(1800);
/// None of them may go for longer than this without having more than it ever had.
const STAGNATION: Duration = Duration::from_secs(600);
/// The sound workers that sound planners may give up for one fault.
const BYSTANDERS_MAX: usize = 2;
const STEP: Duration = Duration::from_millis(250);
/// The load keeps no more queries than this under way.
const LOAD_MAX: usize = 8;

/// What is asked before the load and the faults begin, besides a link.
const WATCHED: [(Policy, Strategy); 4] = [
    (Policy::Data, Strategy::Backward),
    (Policy::Copy, Strategy::Forward),
    (Policy::Data, Strategy::PruneThenForward),
    (Policy::Index, Strategy::PruneThenForward),
];

/// A job that has been accepted before the load began.
struct Watched {
    id: QueryId,
    /// The coordinator of a link. The cluster itself hands queries over.
    linker: Option<NodeId>,
    question: Question,
    /// The most that it has had of each kind of work, and when one of those last grew.
    kept: [u64; 3],
    grew_at: Duration,
}

/// Later queries, cold ones and follow-ups.
struct Load {
    question: Question,
    gap: Duration,
    next_at: Duration,
    queries: Vec<QueryId>,
}

/// One node after another is killed, paused or cut off. Each fault is over well before the next.
struct Faults {
    gap: Duration,
    next_at: Duration,
    victim: Option<NodeId>,
}

/// Panics if a promise is broken.
pub fn steady(seed: u64) -> Tally {
    let mut cluster = start(seed);
    let subject = Subject::with_checkpoints(&mut cluster.random, 600, 20);
    let mut watched = accept_jobs(&mut cluster, &subject);
    let mut load = Load::new(&mut cluster, &subject);
    let mut faults = Faults::new(&mut cluster);
    while !watched.is_empty() {
        cluster.run_for(STEP);
        load.go_on(&mut cluster);
        faults.go_on(&mut cluster);
        watched.retain_mut(|job| job.goes_on(&mut cluster));
    }
    cluster.calm();
    cluster.await_endings(DEADLINE);
    load.judge(&cluster);
    cluster.finish(DEADLINE)
}

fn start(seed: u64) -> Cluster {
    let mut cluster = Cluster::new(seed);
    let random = &mut cluster.random;
    cluster.pace = Pace {
        replay: millis(random, &[20_000, 100_000]),
        step: millis(random, &[30, 300]),
        lease: millis(random, &[10, 2000]),
        restore: millis(random, &[0, 400]),
        seal: millis(random, &[0, 400]),
        ..Pace::default()
    };
    cluster.sizes = Sizes { inline_bytes_max: pick(random, &[7, 100]), ..Sizes::default() };
    cluster.seals_alike = random.random();
    let usual = Limits::new(random.random_range(1..=2), 800, 2000);
    let least = RESERVATION_MIN * u64::from(usual.cores + 1);
    let limits = Limits { memory_bytes: pick(random, &[4 * least, usual.memory_bytes]), ..usual };
    let (nodes, sending_pace) = (random.random_range(4..=10), millis(random, &[0, 5, 50]));
    cluster.limit_bandwidth(sending_pace);
    cluster.start(vec![limits; nodes]);
    cluster
}

/// Each is about a recording of its own, so that none lives on another's replays.
fn accept_jobs(cluster: &mut Cluster, subject: &Rc<Subject>) -> Vec<Watched> {
    let mut watched = Vec::new();
    for (policy, strategy) in WATCHED {
        let question = subject.twin(&mut cluster.random).whole_question(policy, strategy);
        let node = any_node(cluster);
        let id = cluster.submit(node, &question);
        if cluster.run_until(Duration::from_secs(1), |cluster| cluster.running().contains(&id)) {
            watched.push(Watched::new(id, None, question));
        }
    }
    let (question, node) =
        (subject.whole_question(Policy::Data, Strategy::Forward), any_node(cluster));
    let id = cluster.coordinate_link(node, &question, u64::MAX, Admission::Granted);
    watched.push(Watched::new(id, Some(node), question));
    watched
}

fn any_node(cluster: &mut Cluster) -> NodeId {
    *cluster.awake().choose(&mut cluster.random).expect("one fails at a time")
}

impl Watched {
    fn new(id: QueryId, linker: Option<NodeId>, question: Question) -> Watched {
        Watched { id, linker, question, kept: [0; 3], grew_at: Duration::ZERO }
    }

    /// Returns false once it has ended as it should.
    fn goes_on(&mut self, cluster: &mut Cluster) -> bool {
        let name = self.linker.map_or(format!("query {}", self.id.0), |_| "the link".into());
        let progress = match self.linker {
            Some(node) => self.follow_link(cluster, node),
            None => self.follow_query(cluster),
        };
        let (now, stood) = (cluster.now(), cluster.now() - self.grew_at);
        let Some(progress) = progress else {
            cluster.tally.time(self.linker.map_or("a query's wait", |_| "a link's wait"), now);
            return false;
        };
        if self.note_growth(progress) {
            cluster.tally.time("from one growth of a job to the next", stood);
            self.grew_at = now;
        }
        assert!(stood < STAGNATION, "progress: {name} has kept nothing new: {progress:?}");
        assert!(now < DEADLINE, "progress: {name} has not ended: {progress:?}");
        true
    }

    fn follow_query(&self, cluster: &Cluster) -> Option<Progress> {
        let ending = cluster.ending(self.id);
        let is_fine = matches!(ending, None | Some(Ending::Answered));
        assert!(is_fine, "failure: query {} ends as {ending:?}", self.id.0);
        ending.is_none().then(|| cluster.progress(self.id).unwrap_or_default())
    }

    fn follow_link(&mut self, cluster: &mut Cluster, node: NodeId) -> Option<Progress> {
        if !cluster.living().contains(&node) {
            let successor = any_node(cluster);
            cluster.coordinate_link(successor, &self.question, u64::MAX, Admission::Granted);
            cluster.tally.add("links taken over", 1);
            self.linker = Some(successor);
            return Some(Progress::default());
        }
        let progress = cluster.link_progress(node, self.id);
        let graph = cluster.graph(self.question.job.series);
        let is_linked = matches!(graph, Some(LinkOutcome::Linked { .. }));
        assert!(progress.is_some() || is_linked, "failure: the link ends with {graph:?}");
        progress
    }

    /// Work that is made again after a loss is no growth.
    fn note_growth(&mut self, progress: Progress) -> bool {
        let Progress { epochs, epochs_sealed, backward, forward, .. } = progress;
        let counts = [Some(epochs_sealed), backward, forward];
        let percents = counts.map(|count| 100 * count.unwrap_or(0) / epochs.max(1));
        let before = self.kept;
        self.kept = std::array::from_fn(|kind| before[kind].max(percents[kind]));
        self.kept != before
    }
}

impl Load {
    /// Its cold queries mostly ask for more than the cluster has.
    fn new(cluster: &mut Cluster, subject: &Rc<Subject>) -> Load {
        let question =
            subject.twin(&mut cluster.random).whole_question(Policy::Data, Strategy::Backward);
        let gap = millis(&mut cluster.random, &[500, 2000, 8000]);
        Load { question, gap, next_at: cluster.now(), queries: Vec::new() }
    }

    fn go_on(&mut self, cluster: &mut Cluster) {
        if cluster.now() < self.next_at || cluster.running().len() >= LOAD_MAX + WATCHED.len() {
            return;
        }
        self.next_at = cluster.now() + cluster.draw(2 * self.gap);
        if cluster.random.random() {
            self.question = self.question.about_twin(&mut cluster.random);
        }
        let node = any_node(cluster);
        self.queries.push(cluster.submit(node, &self.question));
    }

    fn judge(&self, cluster: &Cluster) {
        for &query in &self.queries {
            match cluster.ending(query) {
                Some(Ending::Answered | Ending::Failed(Failure::Busy) | Ending::Unacknowledged) => {
                }
                ending => panic!("failure: query {} ends as {ending:?}", query.0),
            }
        }
    }
}

impl Faults {
    fn new(cluster: &mut Cluster) -> Faults {
        let gap = millis(&mut cluster.random, &[20_000, 40_000]);
        Faults { gap, next_at: cluster.draw(gap), victim: None }
    }

    fn go_on(&mut self, cluster: &mut Cluster) {
        if cluster.now() < self.next_at {
            return;
        }
        self.count_bystanders(cluster);
        let (victim, lasting) = (any_node(cluster), cluster.draw(self.gap / 2));
        (self.victim, self.next_at) = (Some(victim), cluster.now() + self.gap);
        match cluster.random.random_range(0..4) {
            0 | 1 => cluster.strike(Fault::Crash(victim)),
            2 => cluster.strike(Fault::Pause(victim, lasting)),
            _ => {
                let (all, cut) =
                    (cluster.living(), pick(&mut cluster.random, &[Cut::BothLanes, Cut::BulkLane]));
                for (from, to) in [(vec![victim], all.clone()), (all, vec![victim])] {
                    cluster.strike(Fault::Cut { from, to, cut, lasting });
                }
            }
        }
    }

    /// A planner that is itself cut off must give up all others.
    fn count_bystanders(&self, cluster: &mut Cluster) {
        let given_up = std::mem::take(&mut cluster.given_up).into_iter();
        let unrelated = given_up.filter(|pair| self.victim.is_none_or(|one| !pair.contains(&one)));
        let count = BTreeSet::from_iter(unrelated.map(|[_, worker]| worker)).len();
        cluster.tally.add("sound workers given up", count);
        assert!(
            count <= BYSTANDERS_MAX,
            "limit: one fault has cost {count} sound workers by {:?}",
            cluster.now()
        );
    }
}
