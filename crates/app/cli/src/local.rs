//! Answering a query on this machine.

use std::{fmt::Display, num::NonZeroUsize, ops::ControlFlow, path::PathBuf};

use anyhow::{Context, anyhow};
use bytesize::ByteSize;
use contrail_engine::{Config, Engine, Failure, Progress, QueryId, Statistics};
use contrail_oracle::Plan;
use contrail_query::Query;
use contrail_recording::Recording;
use indicatif::ProgressBar;

use crate::{exit::bad_input, progress, target::Deliver, values};

/// What `--memory` sets aside, beside the sequential pass, for code, threads and output.
const PROGRAM_BYTES: u64 = 32 << 20;
/// `--jobs` may pass the machine's cores up to this. Many more would only make work of scheduling.
const JOBS_ALWAYS_ALLOWED: NonZeroUsize = NonZeroUsize::new(64).unwrap();

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "On this machine")]
pub(crate) struct Local {
    /// Use the plain single-threaded pass, against which the engine is checked
    #[arg(long)]
    pub(crate) sequential: bool,
    #[command(flatten)]
    resources: Resources,
}

#[derive(Debug, clap::Args)]
pub(crate) struct Resources {
    #[command(flatten)]
    jobs: Jobs,
    /// The most memory to use, such as 8GiB [default: three quarters of what is free]
    #[arg(long, value_name = "SIZE")]
    memory: Option<ByteSize>,
    /// A folder for summaries, which spare later queries a replay
    #[arg(long, env = "CONTRAIL_CACHE", value_name = "DIR|none", default_value = "none")]
    #[arg(value_parser = values::path_or_nothing())]
    cache: PathBuf,
    /// The most that the cache may hold
    #[arg(long, value_name = "SIZE", default_value = "20GiB")]
    cache_size: ByteSize,
    /// Cut epochs at each multiple of this; it changes the speed, and never the answer
    #[arg(long, value_name = "N", value_parser = values::positive_count)]
    epoch_instructions: Option<u64>,
}

#[derive(Debug, clap::Args)]
pub(crate) struct Jobs {
    /// How many cores to use [default: all]
    #[arg(long, value_name = "N")]
    jobs: Option<NonZeroUsize>,
}

impl Local {
    pub(crate) async fn answer(
        &self,
        recording: &Recording,
        query: &Query,
        deliver: Deliver<'_>,
    ) -> anyhow::Result<()> {
        match self.sequential {
            true => self.resources.run_sequential(recording, query, deliver).await,
            false => self.resources.run_engine(recording, query, deliver).await.map(drop),
        }
    }
}

impl Resources {
    pub(crate) async fn run_sequential(
        &self,
        recording: &Recording,
        query: &Query,
        deliver: Deliver<'_>,
    ) -> anyhow::Result<()> {
        let plan = Plan::new(recording, query).await?;
        let bar = progress::bar("tracing", Some(plan.span().len()));
        let mut delivered = Ok(());
        let outcome =
            plan.run(self.memory_bytes().saturating_sub(PROGRAM_BYTES), &mut |rows, done| {
                bar.set_position(done);
                delivered = deliver(rows);
                if delivered.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            });
        match outcome {
            Err(contrail_oracle::Error::OverBudget(error)) => Err(over_budget(error)),
            other => other.map_err(Into::into).and(delivered),
        }
    }

    pub(crate) async fn run_engine(
        &self,
        recording: &Recording,
        query: &Query,
        deliver: Deliver<'_>,
    ) -> anyhow::Result<Statistics> {
        let engine = self.start(self.config(), recording)?;
        answer_on(&engine, recording, query, deliver).await?;
        self.save(&engine);
        Ok(engine.statistics())
    }

    pub(crate) fn start(&self, config: Config, recording: &Recording) -> anyhow::Result<Engine> {
        Engine::alone(config, recording.clone()).with_context(|| self.cannot_cache())
    }

    /// The answer is whole by now, so a cache that cannot be written costs only later queries' time.
    pub(crate) fn save(&self, engine: &Engine) {
        let bar = progress::bar("saving summaries", None);
        if let Err(error) = engine.save() {
            bar.suspend(|| eprintln!("warning: {}: {error}", self.cannot_cache()));
        }
    }

    fn cannot_cache(&self) -> String {
        format!("cannot keep summaries in {}", self.cache.display())
    }

    pub(crate) fn config(&self) -> Config {
        let cores = self.jobs.count().get().try_into().unwrap_or(u32::MAX);
        Config {
            cores,
            cores_per_query: cores,
            memory_bytes: self.memory_bytes(),
            cache: Some(self.cache.clone()).filter(|folder| folder != "none" && folder != ""),
            cache_bytes: self.cache_size.as_u64(),
            epoch_instructions: self.epoch_instructions,
        }
    }

    fn memory_bytes(&self) -> u64 {
        self.memory.map_or_else(|| free_memory_bytes() / 4 * 3, |size| size.as_u64())
    }
}

impl Jobs {
    pub(crate) fn count(&self) -> NonZeroUsize {
        let cores = std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
        self.jobs.map_or(cores, |jobs| jobs.min(cores.max(JOBS_ALWAYS_ALLOWED)))
    }
}

pub(crate) async fn answer_on(
    engine: &Engine,
    recording: &Recording,
    query: &Query,
    deliver: Deliver<'_>,
) -> anyhow::Result<()> {
    let run = engine.admit(QueryId(0), recording.id(), query.clone()).await;
    let mut run = run.map_err(explain)?;
    let (bar, mut progress) = (progress::bar("tracing", Some(1)), run.progress());
    loop {
        tokio::select! {
            rows = run.next() => match rows.map_err(explain)? {
                Some(rows) => deliver(&rows)?,
                None => return Ok(()),
            },
            Ok(()) = progress.changed() => show(&bar, &progress.borrow_and_update()),
        }
    }
}

/// The bar follows the replay, which is most of a cold query's time.
pub(crate) fn show(bar: &ProgressBar, progress: &Progress) {
    let Progress { epochs, epochs_sealed, backward, forward, .. } = progress;
    let passes = [("backward", backward), ("forward", forward)]
        .map(|(name, crossed)| crossed.map_or(String::new(), |count| format!(", {count} {name}")));
    bar.set_length(progress.instructions.max(1));
    bar.set_position(progress.instructions_replayed);
    bar.set_message(format!("{epochs} epochs: {epochs_sealed} replayed{}", passes.concat()));
}

pub(crate) fn explain(failure: Failure) -> anyhow::Error {
    match failure {
        Failure::Recording(_) => bad_input(failure),
        Failure::OverBudget(_) => over_budget(failure),
        _ => failure.into(),
    }
}

fn over_budget(problem: impl Display) -> anyhow::Error {
    anyhow!("{problem}; allow more with --memory, or ask a narrower question")
}

/// A container's limit counts, as well as the machine's size.
fn free_memory_bytes() -> u64 {
    let mut system = sysinfo::System::new();
    system.refresh_memory();
    let limit = system.cgroup_limits().map_or(u64::MAX, |limits| limits.total_memory);
    system.available_memory().min(limit)
}
