//! Several queries under every kind of fault, and then calm.
//!
//! Each seed uses its own few kinds of fault and its own sizes, since a rare course is reached more
//! often by a lopsided mix than by an even one.

use std::time::Duration;

use contrail_machine::InstructionCount;
use contrail_query::Policy;
use contrail_scheduler::{Failure, Limits, NodeId, QueryId, tuning::RESERVATION_MIN};
use rand::{
    Rng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};

use crate::{Cluster, Cut, Ending, Fault, Pace, Question, Sizes, Subject, Tally, Weather};

#[derive(Clone, Copy, Debug)]
enum Upset {
    Crash,
    CrashWithinStep,
    Pause,
    Slow,
    Partition,
    FalseMembers,
    LoseFile,
    Weather,
    TakeOver,
    Cancel,
}

const UPSETS: [Upset; 10] = [
    Upset::Crash,
    Upset::CrashWithinStep,
    Upset::Pause,
    Upset::Slow,
    Upset::Partition,
    Upset::FalseMembers,
    Upset::LoseFile,
    Upset::Weather,
    Upset::TakeOver,
    Upset::Cancel,
];

/// The longest of these outlasts every time limit in a peer.
const LENGTHS_MILLIS: [u64; 4] = [200, 1500, 5000, 15_000];
/// Parts may be tiny, but not so that an answer takes many more than this.
const MOST_PARTS: usize = 200;
/// From the calm to the last answer. A replay that began on a slow node may take a third of it.
const DEADLINE: Duration = Duration::from_secs(900);

/// Panics if a promise is broken.
pub fn storm(seed: u64) -> Tally {
    rage(Cluster::new(seed))
}

/// The same, on nodes that have room for only a part of a run's summaries.
pub fn cramped_storm(seed: u64) -> Tally {
    let mut cluster = Cluster::new(seed);
    cluster.room_bytes = Some(pick(&mut cluster.random, &[40, 150, 600]));
    rage(cluster)
}

/// The same as [`storm`], but series are linked and then read, and the store loses blocks.
pub fn linked_storm(seed: u64) -> Tally {
    let mut cluster = Cluster::new(seed);
    cluster.links_after_queries = true;
    cluster.room_bytes = pick(&mut cluster.random, &[None, None, Some(600)]);
    rage(cluster)
}

/// The same as [`linked_storm`], with links that go in several waves.
pub fn wave_storm(seed: u64) -> Tally {
    let mut cluster = Cluster::new(seed);
    cluster.links_after_queries = true;
    cluster.waves_per_link = pick(&mut cluster.random, &[2, 3, 8]);
    // Only then does a link keep spares.
    cluster.shards_per_link = (seed % 2 == 1).then_some(3);
    rage(cluster)
}

/// The same as [`linked_storm`], with planners that are slow and can plan only one job in a step.
pub fn charged_storm(seed: u64) -> Tally {
    let mut cluster = Cluster::new(seed);
    cluster.links_after_queries = cluster.random.random();
    cluster.room_bytes = pick(&mut cluster.random, &[None, None, Some(600)]);
    cluster.pace.planning = Duration::from_micros(pick(&mut cluster.random, &[1, 30]));
    rage(cluster)
}

/// The same as [`linked_storm`], and to the end handovers are lost, late or doubled. A third of the seeds lose every one.
pub fn handover_storm(seed: u64) -> Tally {
    let mut cluster = Cluster::new(seed);
    let random = &mut cluster.random;
    cluster.links_after_queries = random.random();
    cluster.room_bytes = pick(random, &[None, None, None, Some(600)]);
    cluster.handover_weather = Some(handover_weather(random));
    rage(cluster)
}

/// The same as [`storm`], but narrow queries stream blocks, at once or after their first summaries. Half of the seeds
/// also have the weather of [`handover_storm`], and in a quarter the queries scout first.
pub fn blocks_storm(seed: u64) -> Tally {
    let mut cluster = Cluster::new(seed);
    let random = &mut cluster.random;
    cluster.summary_bytes_per_query = pick(random, &[0, 1]);
    cluster.handover_weather = random.random::<bool>().then(|| handover_weather(random));
    if random.random_ratio(1, 4) { rage_with_scouts(cluster) } else { rage(cluster) }
}

/// The same as [`storm`], but the flows are dense, and move to summaries with hubs. Many of those miss.
pub fn hubs_storm(seed: u64) -> Tally {
    let mut cluster = Cluster::new(seed);
    let random = &mut cluster.random;
    let (subject, policy) =
        (Subject::stirred(random), pick(random, &[Policy::Data, Policy::Index]));
    let questions =
        (0..random.random_range(2..=6)).map(|_| subject.question_for_hubs(random, policy));
    let questions = questions.collect();
    cluster.handover_weather = random.random::<bool>().then(|| handover_weather(random));
    cluster.room_bytes = pick(random, &[None, None, None, Some(8000)]);
    rage_over(cluster, questions)
}

/// The same as [`storm`], about a run that grows and is followed meanwhile. In half of the seeds its start expires.
pub fn followed_storm(seed: u64) -> Tally {
    let mut cluster = Cluster::new(seed);
    let random = &mut cluster.random;
    let subject = Subject::new(random, 3000, None);
    let policy = pick(random, &[Policy::Copy, Policy::Data, Policy::Table]);
    let mut questions = Vec::from_iter(
        (0..random.random_range(3..=8)).map(|_| subject.random_question(random, policy)),
    );
    questions.sort_by_key(|question| question.job.span().end);
    let (epoch_instructions, expires) = (pick(random, &[8, 30, 100]), random.random());
    cluster.follow(&questions[0], epoch_instructions, expires);
    rage_over(cluster, questions)
}

fn handover_weather(random: &mut StdRng) -> Weather {
    Weather {
        loss: pick(random, &[0.0, 0.3, 1.0]),
        repetition: pick(random, &[0.0, 0.5, 1.0]),
        lateness: pick(random, &[0.0, 0.3, 1.0]),
        longest_delay: millis(random, &LENGTHS_MILLIS),
        task_failure: 0.0,
    }
}

/// The same as [`storm`], but most queries are narrow and may scout, beside a few that make summaries.
pub fn scouted_storm(seed: u64) -> Tally {
    rage_with_scouts(Cluster::new(seed))
}

/// The same, but replays are quick and each scout is slow, so summaries often win a race.
pub fn racing_storm(seed: u64) -> Tally {
    let mut cluster = Cluster::new(seed);
    let questions = set_up_scouting(&mut cluster);
    let (replay, step) = (Duration::from_millis(100), Duration::from_millis(300));
    cluster.pace = Pace { replay, step, ..pace(&mut cluster.random) };
    rage_at_its_pace(cluster, questions)
}

fn rage_with_scouts(mut cluster: Cluster) -> Tally {
    let questions = set_up_scouting(&mut cluster);
    rage_over(cluster, questions)
}

fn set_up_scouting(cluster: &mut Cluster) -> Vec<Question> {
    let random = &mut cluster.random;
    let subjects =
        [Subject::sparse(random), Subject::sparse(random), Subject::new(random, 2000, None)];
    let questions = Vec::from_iter((0..random.random_range(2..=8)).map(|_| {
        let subject = pick(random, &subjects);
        match random.random_ratio(1, 5) {
            true => subject.random_question(random, Policy::Data),
            false => subject.scouted_question(random),
        }
    }));
    cluster.links_after_queries = random.random_ratio(1, 4);
    cluster.room_bytes = pick(random, &[None, None, None, Some(600)]);
    questions
}

fn rage(mut cluster: Cluster) -> Tally {
    let questions = questions(&mut cluster.random);
    rage_over(cluster, questions)
}

fn rage_over(mut cluster: Cluster, questions: Vec<Question>) -> Tally {
    cluster.pace = Pace { planning: cluster.pace.planning, ..pace(&mut cluster.random) };
    rage_at_its_pace(cluster, questions)
}

fn rage_at_its_pace(mut cluster: Cluster, mut questions: Vec<Question>) -> Tally {
    cluster.sizes = sizes(&mut cluster.random, &questions);
    let mut nodes = nodes(&mut cluster.random);
    if !cluster.pace.planning.is_zero() {
        nodes.iter_mut().for_each(|limits| limits.planning_work_per_step = 0);
    }
    cluster.start(nodes);

    let upsets: Vec<Upset> = UPSETS.into_iter().filter(|_| cluster.random.random()).collect();
    let gap = millis(&mut cluster.random, &[100, 500, 2000]);
    let last_question = questions.pop().expect("there are at least two");
    for question in &questions {
        if cluster.links_after_queries {
            link_or_lose_block(&mut cluster, question);
        }
        grow_to_question(&mut cluster, question);
        ask(&mut cluster, question);
        for _ in 0..cluster.random.random_range(0..12) {
            let wait = cluster.draw(gap);
            cluster.run_for(wait);
            cluster.grow_run(InstructionCount(0));
            if let Some(&upset) = upsets.choose(&mut cluster.random) {
                cause(&mut cluster, upset);
            }
        }
    }

    cluster.calm();
    cluster.pace.read = Pace::default().read;
    if cluster.random.random_ratio(1, 4) {
        // Progress must not wait for the last fault to be mended.
        partition(&mut cluster, 10 * DEADLINE);
    }
    let calm_at = cluster.now();
    cluster.await_endings(DEADLINE);
    cluster.tally.time("from the calm to the last answer", cluster.now() - calm_at);
    cluster.end_run(DEADLINE);

    // Earlier faults are no excuse for this one, though a dead coordinator's work may fill the room.
    let query = ask(&mut cluster, &last_question);
    cluster.await_endings(DEADLINE);
    let ending = cluster.ending(query);
    let is_fine = matches!(ending, Some(Ending::Answered | Ending::Failed(Failure::Busy)));
    assert!(is_fine, "failure: a query after the calm ends as {ending:?}");
    cluster.finish(DEADLINE)
}

fn questions(random: &mut StdRng) -> Vec<Question> {
    let subjects: Vec<_> = (0..random.random_range(1..=2))
        .map(|_| {
            let instructions = random.random_range(200..3000);
            let fixed_epochs = random.random_ratio(1, 3).then(|| random.random_range(1..40));
            Subject::new(random, instructions, fixed_epochs)
        })
        .collect();
    let mut policies = [Policy::Copy, Policy::Data, Policy::Index];
    policies.shuffle(random);
    let policies = &policies[..random.random_range(1..=policies.len())];
    (0..random.random_range(2..=8))
        .map(|_| {
            let policy = pick(random, policies);
            pick(random, &subjects).random_question(random, policy)
        })
        .collect()
}

fn pace(random: &mut StdRng) -> Pace {
    Pace {
        replay: millis(random, &[100, 3000, 20_000]),
        step: millis(random, &[1, 30, 300]),
        read: millis(random, &[0, 10, 1000]),
        news: millis(random, &[10, 3000]),
        lease: millis(random, &[10, 2000, 12_000]),
        downtime: millis(random, &[0, 5000]),
        restore: millis(random, &[0, 400]),
        seal: millis(random, &[0, 400]),
        ..Pace::default()
    }
}

fn sizes(random: &mut StdRng, questions: &[Question]) -> Sizes {
    let least =
        questions.iter().map(|question| question.answer.len()).max().unwrap_or(0) / MOST_PARTS + 8;
    let usual = Sizes::default();
    let part_bytes = pick(random, &[least, 8 * least, usual.part_bytes]);
    Sizes { part_bytes, inline_bytes_max: pick(random, &[7, 100, usize::MAX]) }
}

fn nodes(random: &mut StdRng) -> Vec<Limits> {
    let cores_per_query = pick(random, &[1, 4, 8, 800, 800]);
    (0..random.random_range(1..=8))
        .map(|_| {
            let cache_bytes = pick(random, &[0, 500, u64::MAX, u64::MAX]);
            let usual = Limits::new(random.random_range(1..=4), cores_per_query, cache_bytes);
            let unread_text_bytes = pick(random, &[0, usual.unread_text_bytes]);
            // The smallest pool has room for no more tasks than the node has cores.
            let least = RESERVATION_MIN * u64::from(usual.cores + 1);
            let memory_bytes = pick(random, &[least, 4 * least, usual.memory_bytes]);
            Limits { unread_text_bytes, memory_bytes, ..usual }
        })
        .collect()
}

/// Linking begins under the faults that follow, or is given time to end so that queries read a graph.
fn link_or_lose_block(cluster: &mut Cluster, question: &Question) {
    if let Some(&node) = cluster.living().choose(&mut cluster.random)
        && cluster.graph(question.job.series).is_none()
    {
        let bytes_max = pick(&mut cluster.random, &[0, u64::MAX, u64::MAX, u64::MAX]);
        cluster.link(node, question, bytes_max);
    }
    let wait = millis(&mut cluster.random, &[0, 3000, 60_000]);
    cluster.run_until(wait, |cluster| !cluster.is_linking());
    if cluster.random.random_ratio(1, 3) {
        cluster.strike(Fault::LoseBlock);
    }
}

/// A follower goes on under the faults that follow, or is given time so that the query reads its graph.
fn grow_to_question(cluster: &mut Cluster, question: &Question) {
    cluster.grow_run(question.job.span().end);
    if cluster.follower_lag() > 0 {
        let wait = millis(&mut cluster.random, &[0, 3000, 60_000]);
        cluster.run_until(wait, |cluster| cluster.follower_lag() == 0);
    }
}

fn ask(cluster: &mut Cluster, question: &Question) -> QueryId {
    cluster.run_until(DEADLINE, |cluster| !cluster.living().is_empty());
    let node = *cluster.living().choose(&mut cluster.random).expect("the dead come back");
    cluster.submit(node, question)
}

fn cause(cluster: &mut Cluster, upset: Upset) {
    let (living, running) = (cluster.living(), cluster.running());
    let random = &mut cluster.random;
    let Some(&node) = living.choose(random) else { return };
    let (query, length) = (running.choose(random), millis(random, &LENGTHS_MILLIS));
    let fault = match (upset, query) {
        (Upset::Crash, _) => Fault::Crash(node),
        (Upset::CrashWithinStep, _) => Fault::CrashAfterEffects(random.random_range(0..50)),
        (Upset::Pause, _) => Fault::Pause(node, length),
        (Upset::Slow, _) => Fault::Slow(node, random.random_range(2..=15)),
        (Upset::FalseMembers, _) => Fault::FalseMembers(node),
        (Upset::LoseFile, _) => Fault::LoseFile(node),
        (Upset::Weather, _) => Fault::Weather(Weather {
            loss: pick(random, &[0.0, 0.02, 0.3]),
            repetition: pick(random, &[0.0, 0.1, 0.5]),
            lateness: pick(random, &[0.0, 0.05, 0.5]),
            longest_delay: length,
            task_failure: pick(random, &[0.0, 0.0, 0.05, 0.3]),
        }),
        (Upset::Partition, _) => return partition(cluster, length),
        (Upset::TakeOver, Some(&query)) => return cluster.take_over(query, node),
        (Upset::Cancel, Some(&query)) if random.random_ratio(1, 3) => return cluster.cancel(query),
        (Upset::TakeOver | Upset::Cancel, _) => return,
    };
    cluster.strike(fault);
}

/// Between two groups that may leave out other nodes, one way or both, on one lane or both.
fn partition(cluster: &mut Cluster, lasting: Duration) {
    let mut rest: Vec<NodeId> = cluster.living();
    let random = &mut cluster.random;
    if rest.len() < 2 {
        return;
    }
    rest.shuffle(random);
    let from: Vec<NodeId> = rest.drain(..random.random_range(1..rest.len())).collect();
    let to: Vec<NodeId> = rest.drain(..random.random_range(1..=rest.len())).collect();
    let cut = pick(random, &[Cut::BothLanes, Cut::BulkLane]);
    if random.random() {
        cluster.strike(Fault::Cut { from: to.clone(), to: from.clone(), cut, lasting });
    }
    cluster.strike(Fault::Cut { from, to, cut, lasting });
}

pub(crate) fn pick<T: Clone>(random: &mut StdRng, choices: &[T]) -> T {
    choices.choose(random).expect("there is a choice").clone()
}

pub(crate) fn millis(random: &mut StdRng, choices: &[u64]) -> Duration {
    Duration::from_millis(pick(random, choices))
}
