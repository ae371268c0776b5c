//! The design case: a burst of queries about runs that are still being recorded, while nodes fail.
//!
//! The runs first grow as fast as they can be recorded. Once the cluster has done all that it does for them,
//! they go on at the design's rate. Each query is about the length that is newest when it arrives.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use contrail_api::{RunFacts, SavedRecording};
use futures::future::try_join_all;
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::time::{Instant, sleep, sleep_until};

use super::mix::{disturb, headline};
use crate::cluster::{Choice, Cluster};
use crate::load::{self, CLASSES, Outcome};
use crate::questions::{self, Asker, DATA, Question, TABLE};
use crate::recordings::Guest;
use crate::report::{Target, number, percentile};
use crate::schedule::{self, Class, Slot};
use crate::services::{DESIGN_RATE, Pacing, Script, Service, await_length};
use crate::{Bench, count, positive, seconds};

const USUAL_GUESTS: [&str; 3] = ["routing", "sqlite", "mixer"];
/// The cluster has caught up once it has had no job at so many looks in a row.
const IDLE_LOOKS: u32 = 10;
const LOOK_INTERVAL: Duration = Duration::from_millis(200);
/// The newest length is at most this far behind the service, also if only checkpoints are saved.
const UNSAVED_CHECKPOINTS: f64 = 2.0;

#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    #[arg(long, value_name = "N", default_value = "50", value_parser = count)]
    queries: usize,
    /// Arrivals a minute
    #[arg(long, value_name = "N", default_value = "50", value_parser = positive)]
    rate: f64,
    /// For so long before the first query, the runs grow at the design's rate
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = seconds)]
    calm: Duration,
    /// Kill or pause a node this often, in turn, and bring it back after half that time
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = seconds, conflicts_with = "cluster")]
    fault_every: Duration,
    /// Stop once the runs have been generated
    // Give it to generate them while something else is built. Off by default, since it times nothing.
    #[arg(long, requires = "keep")]
    prepare_only: bool,
    #[command(flatten)]
    pacing: Pacing,
    #[command(flatten)]
    choice: Choice,
}

impl Options {
    /// What is sure to be saved of a run that has come so far, once its recorder has caught up.
    fn saved_at(&self, instructions: u64) -> u64 {
        instructions.saturating_sub((UNSAVED_CHECKPOINTS * self.pacing.checkpoint_every) as u64)
    }
}

/// One query of the burst.
struct Arrival {
    after: Duration,
    service: usize,
    question: Question,
}

/// What became of it, and the length that it was about.
struct Asked {
    length: RunFacts,
    outcome: Outcome,
}

pub(super) async fn run(bench: &mut Bench, options: &Options) -> Result<()> {
    let (rate, burst) = (options.pacing.rate(), 60.0 * options.queries as f64 / options.rate);
    let usual = USUAL_GUESTS.map(|name| Guest::named(name).expect("it is built in")).to_vec();
    let guests =
        if bench.guests.len() == Guest::all().len() { usual } else { bench.guests.clone() };
    // They go on growing for a quarter longer than queries arrive.
    let instructions = bench.instructions + (1.25 * burst * rate) as u64;
    let wholes = bench.generate_with_traffic(&guests, instructions).await?;
    if options.prepare_only {
        return Ok(());
    }
    let scripts = try_join_all(wholes.into_iter().map(|whole| Script::of(bench, whole))).await?;
    let arrivals = plan(bench, options, &scripts).await?;

    let cluster = options.choice.linking_uploads().open(bench).await?;
    let every = options.pacing.checkpoint_every as u64;
    let start = |(number, script): (usize, Arc<Script>)| {
        let name = format!("{}-{number}", script.whole.guest.name);
        Service::start(&cluster, script, name, every, &bench.scratch)
    };
    let mut services = try_join_all(scripts.into_iter().enumerate().map(start)).await?;
    let ahead = grow(bench, options, &cluster, &mut services).await?;

    let names = Vec::from_iter(services.iter().map(|service| service.name.clone()));
    let (mut faults, random) = (0, StdRng::from_rng(&mut bench.random));
    let local = cluster.local().ok();
    let harming = async {
        match local {
            Some(local) => disturb(local, options.fault_every, random, &mut faults).await,
            None => std::future::pending().await,
        }
    };
    let growing = async {
        try_join_all(services.iter_mut().map(|service| service.grow_to(u64::MAX, rate))).await?;
        std::future::pending().await
    };
    let saved = options.saved_at(bench.instructions);
    let burst = async {
        let is_long = |length: &SavedRecording| length.facts.instructions.0 >= saved;
        try_join_all(names.iter().map(|name| await_length(&cluster, name, is_long))).await?;
        tokio::select! {
            measured = cluster.metered(offer(&cluster, &names, arrivals)) => measured,
            Err(error) = harming => Err(error),
        }
    };
    let (asked, spent) = tokio::select! {
        measured = burst => measured?,
        outcome = growing => return outcome,
    };
    if let Some(local) = local {
        local.start_stopped_nodes().await?;
    }
    let (lengths, outcomes): (Vec<_>, Vec<_>) =
        asked?.into_iter().map(|it| (it.length, it.outcome)).unzip();
    report(bench, &outcomes);
    bench
        .report
        .line(format_args!("the nodes spent {spent:.0} core-seconds, and {ahead:.0} before"));
    bench.report.line(headline(&outcomes, options.rate, faults, spent));

    try_join_all(services.into_iter().map(|it| it.finish(bench, &cluster))).await?;
    // The checks need its cores and its disk.
    drop(cluster);
    let on_whole = |(length, Outcome { question, .. }): (&RunFacts, &Outcome)| {
        question.within(length, &question.recording)
    };
    let questions = Vec::from_iter(lengths.iter().zip(&outcomes).map(on_whole));
    bench.checker.check(None, questions.iter().zip(outcomes.iter().map(|it| &it.timed))).await
}

/// The mix, under the policy that is followed, about what has surely been saved when the burst begins.
async fn plan(
    bench: &mut Bench,
    options: &Options,
    scripts: &[Arc<Script>],
) -> Result<Vec<Arrival>> {
    let saved = options.saved_at(bench.instructions);
    let askers =
        try_join_all(scripts.iter().map(|script| Asker::after(&script.whole, saved))).await?;
    let slots = schedule::slots(&mut bench.random, options.queries, scripts.len(), &[DATA]);
    let slots = Vec::from_iter(slots.into_iter().map(|slot| Slot { policy: TABLE, ..slot }));
    let questions = questions::of_slots(&mut bench.random, &slots, &askers).await?;
    let times = schedule::arrivals(&mut bench.random, options.queries, options.rate);
    let arrival = |((after, slot), question): ((_, Slot), _)| Arrival {
        after,
        service: slot.recording,
        question,
    };
    Ok(times.into_iter().zip(slots).zip(questions).map(arrival).collect())
}

/// Up to the start of the burst. Returns the core-seconds that the nodes have spent.
async fn grow(
    bench: &mut Bench,
    options: &Options,
    cluster: &Cluster,
    services: &mut [Service],
) -> Result<f64> {
    let (rate, began, end) = (options.pacing.rate(), Instant::now(), bench.instructions);
    let calm_instructions = ((options.calm.as_secs_f64() * rate) as u64).min(end);
    let rush = async {
        try_join_all(services.iter_mut().map(|service| service.rush_to(end - calm_instructions)))
            .await?;
        let (recorded_after, mut idle_looks) = (began.elapsed(), 0);
        while idle_looks < IDLE_LOOKS && began.elapsed() < recorded_after + cluster.timeout() {
            sleep(LOOK_INTERVAL).await;
            idle_looks = if cluster.is_idle().await? { idle_looks + 1 } else { 0 };
        }
        anyhow::Ok(recorded_after)
    };
    let (recorded_after, rushing) = cluster.metered(rush).await?;
    let [recorded, followed] = [recorded_after?, began.elapsed()].map(|time| time.as_secs());
    bench
        .report
        .line(format_args!("{cluster}; recorded in {recorded} s, and followed in {followed} s"));
    let calm = try_join_all(services.iter_mut().map(|service| service.grow_to(end, rate)));
    let (outcome, calmly) = cluster.metered(calm).await?;
    let cores = calmly / (calm_instructions as f64 / DESIGN_RATE);
    bench
        .report
        .line(format_args!("at the design's rate, all runs together take {} cores", number(cores)));
    for follower in cluster.client().followers().await? {
        let percent = 100 * follower.linked_until.0 / end;
        let (megabytes, stop) =
            (follower.stored_bytes.0 >> 20, follower.stopped.unwrap_or_default());
        bench
            .report
            .line(format_args!("a graph has {percent}% of its run, in {megabytes} MiB {stop}"));
    }
    outcome.map(|_| rushing + calmly)
}

async fn offer(
    cluster: &Arc<Cluster>,
    names: &[String],
    arrivals: Vec<Arrival>,
) -> Result<Vec<Asked>> {
    let start = Instant::now();
    let ask = |Arrival { after, service, question }| {
        let (cluster, name) = (cluster.clone(), names[service].clone());
        // Each query has a task of its own, so that a large answer holds up no other.
        tokio::spawn(async move {
            sleep_until(start + after).await;
            let length = await_length(&cluster, &name, |_| true).await?;
            let on_length = Question {
                recording: question.recording.length(&cluster, &length.id),
                ..question.clone()
            };
            let timed = cluster.ask_until(&on_length, start + after, cluster.timeout()).await;
            let arrival = after.as_secs_f64();
            let timed = timed.announce(format_args!("{arrival:6.1} s: {question}"));
            anyhow::Ok(Asked {
                length: length.facts,
                outcome: Outcome { question, arrival, timed },
            })
        })
    };
    try_join_all(arrivals.into_iter().map(ask)).await?.into_iter().collect()
}

fn report(bench: &mut Bench, outcomes: &[Outcome]) {
    let mut groups = Vec::new();
    for class in CLASSES {
        groups.push((
            class.to_owned(),
            Vec::from_iter(outcomes.iter().filter(|it| it.class() == class)),
        ));
        for part in [Class::Backward, Class::Forward].into_iter().filter(|_| class == "narrow") {
            let group = outcomes.iter().filter(|outcome| outcome.question.class == part);
            groups.push((format!("  {}", part.name()), group.collect()));
        }
    }
    bench.report.table(1, &load::table(&groups));
    let longest = percentile(outcomes.iter().map(|outcome| outcome.timed.wait()), 100);
    bench.report.figure("all", "longest wait", longest, "s".into(), Target::AtMost(60.0));
}
