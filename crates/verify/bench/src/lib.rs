//! Times any version of the `contrail` program from outside: `README.md` is the guide.
//!
//! The *measured* program gets only the stable commands of `docs/spec/cli.md` and HTTP requests.
//! The *reference* program, by default the `contrail` beside this one, generates the recordings,
//! lists their events and runs the oracle. So an old version can be timed on a new guest.
//!
//! Each module of `benchmarks` is one subcommand. It asks [`questions`] of [`recordings`], on this
//! machine or on a [`cluster`], hands every answer to [`answers`], and writes a [`report`].

mod answers;
mod benchmarks;
mod cgroup;
mod cluster;
mod ledger;
mod load;
mod processes;
mod program;
mod questions;
mod recordings;
mod relay;
mod report;
mod schedule;
mod services;

use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytesize::ByteSize;
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::signal::unix::{SignalKind, signal};

use crate::answers::Checker;
use crate::benchmarks::Benchmark;
use crate::program::Program;
use crate::recordings::Guest;
use crate::report::Report;

/// A run stops before it fills the disk, which would spoil its figures and harm other programs.
const FREE_DISK_MIN: ByteSize = ByteSize::gib(3);

/// Times a contrail program from outside, checks every answer, and prints figures against targets.
///
/// A missed target leaves the exit status 0. A wrong answer or a failed command makes it 1.
#[derive(Debug, clap::Parser)]
#[command(name = "contrail-bench")]
pub struct Arguments {
    #[command(subcommand)]
    benchmark: Benchmark,
    #[command(flatten)]
    options: Options,
}

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "For every benchmark")]
struct Options {
    /// The program to measure [default: the reference]
    #[arg(long, global = true, value_name = "PATH")]
    contrail: Option<PathBuf>,
    /// The program that generates recordings and runs the oracle [default: contrail, beside this one]
    #[arg(long, global = true, value_name = "PATH")]
    reference: Option<PathBuf>,
    /// The length of each recording [default: the size for which the target is stated]
    #[arg(long, global = true, value_name = "N", value_parser = positive)]
    instructions: Option<f64>,
    /// With commas between [default: all]
    #[arg(long, global = true, value_name = "NAMES", value_delimiter = ',', value_parser = Guest::named)]
    guests: Vec<&'static Guest>,
    /// Decides the recordings, the queries and their times [default: a fresh one, which is printed]
    #[arg(long, global = true, value_name = "N")]
    seed: Option<u32>,
    /// Keep the recordings and the digests of right answers here, and use those that are here already
    // Give it to run one seed again, as when comparing two builds. On a busy machine, an earlier
    // driver prepared in 61 s with its digests kept, and in 351 and 383 s without
    // (`journal/bench-oracle.md`). Off by default, since a run draws a fresh seed unless given one.
    #[arg(long, global = true, value_name = "FOLDER", requires = "seed")]
    keep: Option<PathBuf>,
    /// Keep the digests of right answers in this file, and use those that are in it already
    /// [default: digests.jsonl in the folder of --keep]
    #[arg(long, global = true, value_name = "FILE")]
    digests: Option<PathBuf>,
    /// A query or a link that takes longer is stopped, and counts as an endless wait
    #[arg(long, global = true, value_name = "SECONDS", default_value = "600", value_parser = seconds)]
    timeout: Duration,
    /// Check longer recordings against `query --cold` and not the oracle. A dense guest counts 30 times
    #[arg(long, global = true, value_name = "N", default_value = "1e10", value_parser = positive)]
    oracle_up_to: f64,
    /// The time for all checks against `query --cold`, the narrow queries first. What is left then counts as unchecked
    #[arg(long, global = true, value_name = "SECONDS", default_value = "1e6", value_parser = seconds)]
    cold_checks_for: Duration,
}

/// What every benchmark works with.
#[derive(Debug)]
struct Bench {
    measured: Program,
    reference: Program,
    instructions: u64,
    guests: Vec<&'static Guest>,
    seed: u32,
    random: StdRng,
    scratch: PathBuf,
    keep: Option<PathBuf>,
    checker: Checker,
    report: Report,
}

impl Arguments {
    /// Writes progress to standard error, and to `out` the figures, even those of a failed run.
    pub fn run(self, out: &mut dyn Write) -> Result<()> {
        let scratch = tempfile::Builder::new().prefix("contrail-bench-").tempdir()?;
        let Arguments { benchmark, options } = self;
        tokio::runtime::Runtime::new()?.block_on(async {
            let mut bench = Bench::new(options, &benchmark, scratch.path()).await?;
            eprintln!("measuring {}", bench.setting());
            // An interruption unwinds like an error, so that clusters stop and their folders go.
            let mut terminate = signal(SignalKind::terminate())?;
            let outcome = tokio::select! {
                outcome = benchmark.run(&mut bench) => outcome,
                outcome = watch_disk(scratch.path()) => outcome,
                _ = tokio::signal::ctrl_c() => Err(anyhow::anyhow!("interrupted")),
                _ = terminate.recv() => Err(anyhow::anyhow!("terminated")),
            };
            write!(out, "{}\n{}\n{}", bench.setting(), bench.checker, bench.report)?;
            ensure!(bench.checker.wrong() == 0, "an answer was WRONG");
            outcome
        })
    }
}

impl Bench {
    fn setting(&self) -> String {
        let Bench { instructions, seed, .. } = self;
        format!("{}, {instructions:.1e} instructions, seed {seed}", self.measured.path().display())
    }

    async fn new(options: Options, benchmark: &Benchmark, scratch: &Path) -> Result<Bench> {
        // In a bundle, the running file is a link to the loader, and so is its neighbour.
        let beside = match std::env::var_os("CONTRAIL_BUNDLE") {
            Some(bundle) => Path::new(&bundle).join("bin/contrail"),
            None => std::env::current_exe()?.with_file_name("contrail"),
        };
        let reference = options.reference.unwrap_or(beside);
        let measured = options.contrail.as_ref().unwrap_or(&reference);
        let measured = Program::find(measured, options.timeout).await?;
        let reference = Program::find(&reference, options.timeout).await?;
        let seed = options.seed.unwrap_or_else(rand::random);
        options.keep.iter().try_for_each(std::fs::create_dir_all)?;
        let usual = || options.keep.as_deref().unwrap_or(scratch).join("digests.jsonl");
        let digests = options.digests.unwrap_or_else(usual);
        Ok(Bench {
            checker: Checker::new(
                &reference,
                &measured,
                options.oracle_up_to as u64,
                options.cold_checks_for,
                digests,
            )?,
            measured,
            reference,
            instructions: options.instructions.unwrap_or(benchmark.default_instructions()) as u64,
            guests: if options.guests.is_empty() { Guest::all() } else { options.guests },
            seed,
            random: StdRng::seed_from_u64(seed.into()),
            scratch: scratch.to_owned(),
            keep: options.keep,
            report: Report::default(),
        })
    }
}

/// Returns only with an error.
async fn watch_disk(scratch: &Path) -> Result<()> {
    loop {
        let (free, place) = (free_disk(scratch)?, scratch.display());
        if free < FREE_DISK_MIN {
            bail!("only {free} is left for {place}; set TMPDIR to a larger disk");
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

fn free_disk(folder: &Path) -> Result<ByteSize> {
    let disk = rustix::fs::statvfs(folder)?;
    Ok(ByteSize(disk.f_bavail * disk.f_frsize))
}

fn positive(text: &str) -> Result<f64, &'static str> {
    let number = text.parse().ok().filter(|number| (1e-3..=1e18).contains(number));
    number.ok_or("expected a positive number, such as 20 or 1e10")
}

fn seconds(text: &str) -> Result<Duration, &'static str> {
    positive(text).map(Duration::from_secs_f64)
}

fn count(text: &str) -> Result<usize, &'static str> {
    text.parse().ok().filter(|&count| count > 0).ok_or("expected a whole number above zero")
}
