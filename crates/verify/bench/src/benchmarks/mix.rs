//! The main job: the expected mix, offered at a fixed rate.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep, sleep_until};

use crate::cluster::{Choice, Cluster, Local};
use crate::load::{self, CLASSES, Outcome};
use crate::processes::Paused;
use crate::questions::{self, Asker, Question};
use crate::recordings::{Recording, Uploaded};
use crate::report::number;
use crate::schedule::{self, Class, POLICIES};
use crate::{Bench, count, positive, seconds};

/// The headline holds only while no more than this share of the queries is refused.
const REFUSED_SHARE_MAX: f64 = 0.01;

#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    #[arg(long, value_name = "N", default_value = "72", value_parser = count, default_value_if("burst", "true", "50"))]
    queries: usize,
    /// Arrivals a minute, whether or not earlier queries have ended
    #[arg(long, value_name = "N", default_value = "20", value_parser = positive, default_value_if("burst", "true", "50"))]
    rate: f64,
    /// The design case: 50 queries in a minute. With `--rate 1e6` they come at once
    // Give it to time a burst, as `journal/real-machines.md` did. Off by default, since the main
    // job is a steady load. It chooses a load, so there is no gain to measure.
    #[arg(long)]
    burst: bool,
    /// How many recordings to generate, of each guest in turn [default: one of each]
    #[arg(long, value_name = "N", value_parser = count, conflicts_with = "uploaded")]
    recordings: Option<usize>,
    #[command(flatten)]
    uploaded: Uploaded,
    /// Ask only under these policies, which keep their proportions
    #[arg(long, value_name = "NAMES", value_delimiter = ',', default_values = POLICIES, value_parser = POLICIES)]
    policies: Vec<String>,
    /// Link each recording for the policies that are asked of it, before the clock starts
    // Give it to time queries on graphs alone. Off by default, since users also ask recordings
    // that nobody has linked. It chooses a load, so there is no gain to measure, and no journal
    // entry covers it.
    #[arg(long)]
    linked: bool,
    /// Stop before the clock starts, with the recordings uploaded and the oracle's digests kept
    // Give it to prepare on a small cluster what a large one will time. Off by default, since it
    // times nothing. The time saved was not measured, and no journal entry covers it.
    #[arg(long, requires_all = ["keep", "cluster"])]
    prepare_only: bool,
    /// Start no cluster and time nothing: only find the right answers, and keep their digests
    // Give it to have one version's summaries check what another will answer (`journal/cold-burst.md`).
    // Off by default, since it times nothing, and so there is no gain to measure.
    #[arg(long, requires = "keep", conflicts_with_all = ["cluster", "keep_cluster"])]
    answers_only: bool,
    /// Kill or pause a node this often, in turn, and bring it back after half that time
    #[arg(long, value_name = "SECONDS", value_parser = seconds, conflicts_with = "cluster")]
    fault_every: Option<Duration>,
    /// Also write each query and what became of it to this file, as JSON
    #[arg(long, value_name = "FILE")]
    details: Option<PathBuf>,
    #[command(flatten)]
    choice: Choice,
}

pub(super) async fn run(bench: &mut Bench, options: &Options) -> Result<()> {
    if options.linked {
        bench.measured.require_link()?;
    }
    if options.answers_only {
        let recordings = generate(bench, options).await?;
        let questions = draw_questions(bench, &recordings, options).await?;
        return bench.checker.find_answers(None, &Vec::from_iter(&questions)).await;
    }
    let cluster = options.choice.open(bench).await?;
    let mut recordings = options.uploaded.open(bench, &cluster).await?;
    if recordings.is_empty() {
        recordings = generate(bench, options).await?;
    }
    for recording in &recordings {
        cluster.upload(recording).await?;
    }
    let questions = draw_questions(bench, &recordings, options).await?;
    let mut ahead = 0.0;
    if options.linked {
        (_, ahead) = cluster.metered(link_for(&cluster, &questions)).await?;
    }
    if options.prepare_only {
        return bench.checker.consult_oracle(&questions.iter().collect::<Vec<_>>()).await;
    }
    cluster.forget().await?;

    let arrivals = schedule::arrivals(&mut bench.random, options.queries, options.rate);
    let offering =
        cluster.with_ledger(load::offer(&cluster, arrivals.into_iter().zip(questions), true));
    let mut faults = 0;
    let (outcomes, ledger) = match options.fault_every {
        None => offering.await?,
        Some(period) => {
            let (local, random) = (cluster.local()?, StdRng::from_rng(&mut bench.random));
            let measured = tokio::select! {
                measured = offering => measured?,
                Err(error) = disturb(local, period, random, &mut faults) => return Err(error),
            };
            local.start_stopped_nodes().await?;
            measured
        }
    };
    if let Some(path) = &options.details {
        let writing = || format!("cannot write {}", path.display());
        std::fs::write(path, serde_json::to_vec_pretty(&outcomes)?).with_context(writing)?;
    }
    let names: Vec<_> = recordings.iter().map(|recording| recording.guest.name).collect();
    bench.report.line(format_args!("{cluster}; recordings of {}", names.join(", ")));
    bench.report.table(1, &load::table(&groups(&outcomes, options.linked)));
    ledger.report(&recordings, &mut bench.report);
    let spent = ledger.core_seconds();
    bench.report.line(format_args!(
        "the nodes spent {spent:.1} core-seconds, and {ahead:.1} on linking before"
    ));
    bench.report.line(headline(&outcomes, options.rate, faults, spent + ahead));
    bench.checker.check(Some(&cluster), outcomes.iter().map(Outcome::pair)).await
}

async fn generate(bench: &mut Bench, options: &Options) -> Result<Vec<Arc<Recording>>> {
    let count = options.recordings.unwrap_or(bench.guests.len());
    let guests: Vec<_> = bench.guests.iter().copied().cycle().take(count).collect();
    bench.generate_all(&guests).await
}

async fn draw_questions(
    bench: &mut Bench,
    recordings: &[Arc<Recording>],
    options: &Options,
) -> Result<Vec<Question>> {
    let policies: Vec<_> = options.policies.iter().map(String::as_str).collect();
    let slots = schedule::slots(&mut bench.random, options.queries, recordings.len(), &policies);
    let askers = try_join_all(recordings.iter().map(Asker::new)).await?;
    questions::of_slots(&mut bench.random, &slots, &askers).await
}

/// Links each recording for each policy that the questions use.
async fn link_for(cluster: &Cluster, questions: &[Question]) {
    let mut done = std::collections::BTreeSet::new();
    for question in questions {
        if done.insert((&question.recording.facts.id, question.policy())) {
            cluster.link(&question.recording, question.policy()).await;
        }
    }
}

/// Harms one node after another, counting them, and returns only if that fails.
pub(super) async fn disturb(
    local: &Local,
    period: Duration,
    mut random: StdRng,
    count: &mut u32,
) -> Result<()> {
    let start = Instant::now() + period / 2;
    loop {
        sleep_until(start + period * *count).await;
        let nodes = local.with_role("node").await?;
        let node = nodes.choose(&mut random).context("the cluster has no node")?;
        *count += 1;
        if *count % 2 == 1 {
            eprintln!("killing {}", node.name);
            local.kill(node).await?;
            sleep(period / 2).await;
            local.start(node).await?;
        } else {
            eprintln!("pausing {}", node.name);
            let _paused = Paused::new(node.pid()?)?;
            sleep(period / 2).await;
        }
    }
}

/// A query is a follow-up if, before it arrived, a query over the whole run with its recording and
/// policy had ended. That is judged from outside, so that it means the same for every version.
fn is_follow_up(outcome: &Outcome, all: &[Outcome]) -> bool {
    all.iter().any(|Outcome { question, arrival, timed }| {
        (question.class.is_narrow() || question.class == Class::AllToAll)
            && Arc::ptr_eq(&question.recording, &outcome.question.recording)
            && question.policy() == outcome.question.policy()
            && arrival + timed.wait() <= outcome.arrival
    })
}

fn groups(outcomes: &[Outcome], is_linked: bool) -> Vec<(String, Vec<&Outcome>)> {
    let mut groups = Vec::new();
    for class in CLASSES {
        let all: Vec<_> = outcomes.iter().filter(|outcome| outcome.class() == class).collect();
        let (later, cold) = all.iter().partition(|outcome| is_follow_up(outcome, outcomes));
        let reports = all.iter().copied().filter(|it| it.question.topic == "report").collect();
        groups.push((class.to_owned(), all));
        if !is_linked {
            groups.extend([("  cold".into(), cold), ("  follow-ups".into(), later)]);
        }
        groups.push(("  reports".into(), reports));
    }
    groups
}

pub(super) fn headline(outcomes: &[Outcome], rate: f64, faults: u32, core_seconds: f64) -> String {
    let narrow = |percent| load::wait(outcomes.iter().filter(|it| it.class() == "narrow"), percent);
    let offered = outcomes.len();
    let refused = outcomes.iter().filter(|outcome| outcome.timed.is_refused()).count();
    let failed = outcomes.iter().filter(|outcome| outcome.timed.answer.is_err()).count() - refused;
    let is_overloaded = refused as f64 > REFUSED_SHARE_MAX * offered as f64;
    format!(
        "headline: narrow p99 {} s, median {} s, at {rate} a minute with {faults} faults; \
         {} core-seconds a query; {refused} of {offered} refused{}, {failed} failed",
        number(narrow(99)),
        number(narrow(50)),
        number(core_seconds / (offered - refused) as f64),
        if is_overloaded { " (too many for the headline to count)" } else { "" },
    )
}
