//! The main job's benchmark: see `bench/README.md`.

mod fleet;
mod load;
mod local;
mod mix;
mod options;
mod oracle;
mod questions;
mod region;
mod report;
mod trials;
mod usage;

use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use clap::Parser;
use contrail_client::Client;
use contrail_machine::InstructionCount;
use contrail_recording::Recording;
use contrail_settings::ClientSettings;
use contrail_workload::{Dice, Workload};
use futures::future::try_join_all;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::spawn_blocking;
use tokio::time::Instant;

use crate::fleet::Fleet;
use crate::load::{End, Outcome, offer};
use crate::local::LocalCluster;
use crate::options::{Options, OtherBenchmark};
use crate::oracle::Solution;
use crate::questions::{Question, Subject};
use crate::report::Report;
use crate::usage::Meter;

const REPEATS: usize = 3;
/// A run stops before it fills the disk, which would spoil its figures and harm other programs.
const FREE_DISK_MIN: ByteSize = ByteSize::gib(6);

/// Everything that is made before the clock starts.
struct Preparation {
    /// Each recording's folder and ID.
    recordings: Vec<(PathBuf, String)>,
    questions: Vec<(Question, Solution)>,
}

fn main() -> Result<()> {
    let options = Options::parse();
    let runtime = tokio::runtime::Runtime::new()?;
    if let Some(OtherBenchmark::Trials(arguments)) = &options.other {
        return runtime.block_on(trials::run(arguments));
    }
    let scratch = tempfile::Builder::new().prefix("contrail-bench-").tempdir()?;
    // An interruption unwinds like an error, so that the cluster stops and its folder goes.
    let outcome = runtime.block_on(async {
        let mut terminate = signal(SignalKind::terminate())?;
        tokio::select! {
            outcome = run(&options, scratch.path()) => outcome,
            outcome = watch_disk(scratch.path()) => outcome,
            _ = tokio::signal::ctrl_c() => bail!("interrupted"),
            _ = terminate.recv() => bail!("terminated"),
        }
    });
    runtime.shutdown_background();
    outcome
}

/// Returns only with an error.
async fn watch_disk(scratch: &Path) -> Result<()> {
    loop {
        let disk = rustix::fs::statvfs(scratch)?;
        let (free, place) = (ByteSize(disk.f_bavail * disk.f_frsize), scratch.display());
        ensure!(
            free >= FREE_DISK_MIN,
            "only {free} is left for {place}; set TMPDIR to a larger disk"
        );
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

async fn run(options: &Options, scratch: &Path) -> Result<()> {
    let given = options.cluster.as_deref().map(ClientSettings::load).transpose()?;
    let (started, mut dice) = (Instant::now(), Dice::new(options.seed));
    let subjects = generate(options, &mut dice, scratch).await?;
    let recordings = (subjects.iter())
        .map(|(folder, subject)| (folder.clone(), subject.recording.id().to_string()))
        .collect::<Vec<_>>();
    if let Some(settings) = given.as_ref().filter(|_| options.upload_only) {
        return upload(&Client::new(settings)?, &recordings).await;
    }
    let subjects = subjects.into_iter().map(|(_, subject)| subject).collect();
    let preparation = Preparation { recordings, questions: solve(options, dice, subjects).await? };
    eprintln!("prepared in {:.0} s", started.elapsed().as_secs_f64());
    if options.digests_only {
        return Ok(());
    }
    let report = match given {
        Some(settings) => measure(options, &preparation, &settings, None).await?,
        None => {
            eprintln!("starting a cluster");
            let cluster = LocalCluster::up(scratch.join("cluster"), options).await?;
            let settings = ClientSettings::load(&cluster.client_file())?;
            measure(options, &preparation, &settings, Some(&cluster)).await?
        }
    };
    if let Some(path) = &options.details {
        let outcomes: Vec<_> = report.outcomes.iter().chain(&report.repeats).collect();
        std::fs::write(path, serde_json::to_vec_pretty(&outcomes)?)
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    print!("{report}");
    ensure!(report.count(|end| *end == End::Wrong) == 0, "an answer differs from the oracle's");
    Ok(())
}

/// Each recording, with its folder.
async fn generate(
    options: &Options,
    dice: &mut Dice,
    scratch: &Path,
) -> Result<Vec<(PathBuf, Subject)>> {
    let Options { guest, instructions, seed, recordings, .. } = *options;
    eprintln!("generating {recordings} recordings");
    let mut generating = Vec::new();
    for rank in 0..recordings {
        let length = InstructionCount(instructions as u64);
        let workload = Workload::new(guest, length, dice.below(u32::MAX).into())?;
        let parent = options.recordings_in.as_deref().unwrap_or(scratch);
        let folder = parent.join(format!("{guest}-{}-{seed}-{rank}", length.0));
        generating.push(spawn_blocking(move || {
            find_or_record(workload, &folder).map(|subject| (folder, subject))
        }));
    }
    try_join_all(generating).await?.into_iter().collect()
}

fn find_or_record(workload: Workload, folder: &Path) -> Result<Subject> {
    let notes = folder.with_extension("planted.json");
    if let Ok(text) = std::fs::read(&notes) {
        let opening = || format!("cannot open {}", folder.display());
        let planted: Vec<u64> = serde_json::from_slice(&text).with_context(opening)?;
        return Subject::new(Recording::open_folder(folder).with_context(opening)?, &planted);
    }
    let store = contrail_recording::create_folder(folder)?;
    let go_on = &mut |_| ControlFlow::Continue(());
    let generated = workload.record(store, &workload.options(), None, go_on)?;
    let planted = questions::planted_sinks(&generated.incidents);
    std::fs::write(&notes, serde_json::to_vec(&planted)?)
        .with_context(|| format!("cannot write {}", notes.display()))?;
    Subject::new(generated.recording, &planted)
}

async fn solve(
    options: &Options,
    mut dice: Dice,
    subjects: Vec<Subject>,
) -> Result<Vec<(Question, Solution)>> {
    let period = Duration::from_secs_f64(f64::from(options.queries) / options.rate * 60.0);
    let slots = mix::slots(&mut dice, options.queries as usize, subjects.len(), period);
    let beside_program = std::env::current_exe()?.with_file_name("bench-digests");
    let digests = options.digests.clone().unwrap_or(beside_program);
    let questions = spawn_blocking(move || {
        let mut questions = questions::ask(&mut dice, &slots, &subjects)?;
        let solutions = oracle::solve(&mut questions, &subjects, &digests)?;
        Ok(questions.into_iter().zip(solutions).collect())
    });
    questions.await?
}

async fn measure(
    options: &Options,
    preparation: &Preparation,
    settings: &ClientSettings,
    local: Option<&LocalCluster>,
) -> Result<Report> {
    let fleet = Fleet::find(settings).await?;
    let client = &fleet.client;
    upload(client, &preparation.recordings).await?;
    if local.is_none() {
        fleet.empty_caches().await?;
    }
    let setting = format!(
        "{} queries on {} recordings of {} ({:e} instructions, seed {}); {fleet}",
        options.queries, options.recordings, options.guest, options.instructions, options.seed,
    );
    let meter = Meter::start(&fleet).await?;
    eprintln!("offering {setting}");

    // Each query has a task of its own, so that a large answer holds up no other.
    let ask = |lane: usize, (question, solution): (Question, Solution), start| {
        let recording = preparation.recordings[question.slot.recording].1.clone();
        let patience = Duration::from_secs(options.patience.into());
        let offering = offer(client.spread(lane), (question, solution), recording, start, patience);
        tokio::spawn(async { announce(offering.await) })
    };
    let (start, mut faults) = (Instant::now(), 0);
    let offers = preparation.questions.iter().cloned().enumerate();
    let load = meter.during(try_join_all(offers.map(|(lane, asked)| ask(lane, asked, start))));
    let (outcomes, usage) = match local.zip(options.fault_every) {
        None => load.await,
        Some((cluster, seconds)) => {
            let plan = (options.fault, Duration::from_secs(seconds.into()));
            tokio::select! {
                measured = load => measured,
                Err(error) = cluster.disturb(plan, Dice::new(options.seed), &mut faults) => return Err(error),
            }
        }
    };
    let outcomes = outcomes?;
    // Whatever happens to a given cluster is done from outside, and only its signs can be counted.
    let faults = if local.is_some() { faults } else { usage.outages };

    let mut repeats = Vec::new();
    let answered = (outcomes.iter().zip(&preparation.questions))
        .filter(|(outcome, _)| outcome.end == End::Right && report::is_headline(outcome));
    for (lane, (_, asked)) in answered.rev().take(REPEATS).enumerate() {
        let mut asked = asked.clone();
        asked.0.slot.arrival = start.elapsed();
        repeats.push(ask(lane, asked, start).await?);
    }
    Ok(Report { setting, rate: options.rate, outcomes, repeats, usage, faults })
}

async fn upload(client: &Client, recordings: &[(PathBuf, String)]) -> Result<()> {
    let known = client.recordings().await?;
    let is_new = |(_, id): &&(PathBuf, String)| known.iter().all(|saved| saved.id != *id);
    for (folder, _) in recordings.iter().filter(is_new) {
        let name = folder.file_name().unwrap_or_default().to_string_lossy();
        client.upload(&*contrail_recording::existing_folder(folder)?, &name, &|_, _| {}).await?;
    }
    Ok(())
}

fn announce(outcome: Outcome) -> Outcome {
    let Outcome { question: Question { slot, topic, .. }, end, wait, answer_bytes, .. } = &outcome;
    eprintln!(
        "{:6.1} s: {:?} {} {topic}, recording {}: {end:?} after {:.2} s, {answer_bytes} bytes",
        slot.arrival.as_secs_f64(),
        slot.class,
        slot.policy.name(),
        slot.recording,
        wait.as_secs_f64(),
    );
    outcome
}
