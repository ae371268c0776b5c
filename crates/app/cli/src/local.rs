//! Answering a query on this machine.

use std::{fmt::Display, num::NonZeroUsize, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, anyhow};
use bytesize::ByteSize;
use contrail_engine::{
    Config, Engine, Failure, Monitor, PlanStatus, Progress, QueryId, Source, Statistics, Trust,
};
use contrail_query::Query;
use contrail_recording::Recording;
use indicatif::ProgressBar;
use object_store::ObjectStore;

use crate::{executor, exit::bad_input, files, help, progress, remote::DeliverBlocks, values};

/// `--jobs` may pass the machine's cores up to this. Many more would only make work of scheduling.
const JOBS_ALWAYS_ALLOWED: NonZeroUsize = NonZeroUsize::new(64).unwrap();

/// This part of `--memory` is for summing an answer up while the engine runs.
const ALLOWANCE_DIVISOR: u64 = 8;

const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// Where a recording's linked graphs are kept, if anywhere.
pub(crate) type GraphStore = Option<Arc<dyn ObjectStore>>;

/// The bytes in which a command may sum an answer up.
#[derive(Clone, Copy)]
pub(crate) struct Allowance {
    pub(crate) beside_the_engine: u64,
    pub(crate) afterwards: u64,
}

/// A query for the engine on this machine.
#[derive(Clone, Copy)]
pub(crate) struct Question<'a> {
    pub(crate) recording: &'a Recording,
    pub(crate) query: &'a Query,
    pub(crate) source: Source,
}

#[derive(Debug, clap::Args)]
pub(crate) struct Local {
    #[command(flatten)]
    pub(crate) resources: Resources,
    /// Answer with the slow sequential pass, to check the parallel engine's answer
    // It gains an answer that owes nothing to the engine, so turn it on only to check one. No gain
    // in speed was measured. Off by default, since it interprets on one core. On a busy machine,
    // an early version took 6 to 13 s for 1e9 instructions of routing under `copy` or `data`
    // (`journal/bench-oracle.md`).
    #[arg(long)]
    #[arg(help_heading = help::ENGINE)]
    pub(crate) sequential: bool,
    /// Ignore the linked graph and replay the recording, also on a cluster
    // It gains an answer that owes nothing to the graph, so turn it on to check a linked answer
    // (`journal/one-benchmark-program.md`) or to time a replay. Off by default, since it is slower:
    // on a cluster, a narrow query on 5e9 instructions of routing took 1.23 s cold, and a median of
    // 0.055 s linked (`journal/earlier-documents/benchmarks.md`).
    #[arg(long)]
    #[arg(help_heading = help::ENGINE)]
    pub(crate) cold: bool,
}

#[derive(Debug, Default, clap::Args)]
#[command(next_help_heading = help::RESOURCES)]
pub(crate) struct Resources {
    #[command(flatten)]
    jobs: Jobs,
    /// Use at most this much memory, such as 8GiB [default: three quarters of what is free]
    #[arg(long, value_name = "SIZE")]
    memory: Option<ByteSize>,
    /// Cache intermediate results in this folder, so that later queries replay less
    // Give it when you will ask several questions of a recording that is not linked. On SQLite at
    // 1e11 instructions, a first question about the state took 398 core-seconds and a second 34.8
    // (one run of a development build, on a busy machine; `journal/questions.md`). Off by default;
    // no entry records why. It leaves up to `--cache-size` on the disk, and gains a single query
    // nothing.
    #[arg(long, env = "CONTRAIL_CACHE", value_name = "DIR|none", default_value = "none")]
    #[arg(value_parser = values::path_or_nothing())]
    cache: PathBuf,
    /// Limit the cache to this size
    #[arg(long, value_name = "SIZE", default_value = "20GiB")]
    cache_size: ByteSize,
    /// Write a trace of the query's tasks to this file, which Perfetto opens
    // Give it to see where a slow query's time went, as `journal/questions.md` did for a second
    // question. Off by default, since no answer needs the file. Neither a gain nor its cost was
    // measured.
    #[arg(long, value_name = "FILE")]
    #[arg(help_heading = help::ENGINE)]
    trace: Option<PathBuf>,
    /// Split the run into parallel tasks every N instructions; this never changes the answer
    // Off by default, since the planner fits its cuts to the work. Give it only to check answers
    // under other cuts. No gain in speed was measured, and no journal entry covers it.
    #[arg(long, value_name = "N", value_parser = values::positive_count)]
    #[arg(help_heading = help::ENGINE)]
    epoch_instructions: Option<u64>,
    /// Analyze spans of fewer instructions in full, even for a narrow query; this never changes the answer
    #[arg(long, env = "CONTRAIL_SCOUT_FROM_INSTRUCTIONS", value_name = "N", value_parser = values::positive_count)]
    #[arg(default_value_t = contrail_engine::SCOUT_FROM_INSTRUCTIONS)]
    #[arg(help_heading = help::ENGINE)]
    scout_from_instructions: u64,
}

#[derive(Debug, Default, clap::Args)]
pub(crate) struct Jobs {
    /// Use this many cores [default: all]
    #[arg(long, value_name = "N")]
    jobs: Option<NonZeroUsize>,
}

impl Local {
    pub(crate) fn source(&self) -> Source {
        if self.cold || self.sequential { Source::Replay } else { Source::GraphIfLinked }
    }
}

impl Resources {
    pub(crate) fn with_jobs(jobs: Jobs) -> Resources {
        Resources { jobs, ..Resources::default() }
    }

    pub(crate) fn cores(&self) -> NonZeroUsize {
        self.jobs.count()
    }

    /// What a command may hold of one event, once the engine has ended.
    pub(crate) fn room_for_an_event(&self) -> u64 {
        self.memory_bytes() / 2
    }

    /// Takes a part of the memory away from the engine.
    pub(crate) fn set_aside(&mut self) -> Allowance {
        let all = self.memory_bytes();
        self.memory = Some(ByteSize(all - all / ALLOWANCE_DIVISOR));
        Allowance { beside_the_engine: all / ALLOWANCE_DIVISOR, afterwards: all / 2 }
    }

    pub(crate) async fn run_engine(
        &self,
        question: Question<'_>,
        graph_store: GraphStore,
        deliver: DeliverBlocks<'_>,
    ) -> anyhow::Result<Statistics> {
        let engine = self.start(self.config()?, question.recording, graph_store)?;
        let outcome = answer_on(&engine, question, deliver).await;
        let statistics = engine.statistics();
        engine.shut_down().await;
        self.write_trace(&outcome?)?;
        Ok(statistics)
    }

    pub(crate) fn write_trace(&self, monitor: &Monitor) -> anyhow::Result<()> {
        let Some(path) = &self.trace else { return Ok(()) };
        let trace = monitor.trace(&|_| "this machine".into());
        files::write(path, trace.as_ref())
    }

    pub(crate) fn start(
        &self,
        config: Config,
        recording: &Recording,
        graph_store: GraphStore,
    ) -> anyhow::Result<Engine> {
        Engine::local(config, recording.clone(), graph_store)
            .with_context(|| format!("cannot keep summaries in {}", self.cache.display()))
    }

    /// Also fits this process's allocator to the memory, as every engine needs.
    pub(crate) fn config(&self) -> anyhow::Result<Config> {
        contrail_executor::tune_front_allocator(self.memory_bytes());
        let cores = self.jobs.count().get().try_into().unwrap_or(u32::MAX);
        let cache = Some(self.cache.clone()).filter(|folder| folder != "none" && folder != "");
        Ok(Config {
            cores,
            cores_per_query: cores,
            memory_bytes: self.memory_bytes(),
            cache,
            cache_bytes: self.cache_size.as_u64(),
            graph_cache_bytes: 0,
            trust: Trust::ThisUser,
            epoch_instructions: self.epoch_instructions,
            summary_bytes_per_query: u64::MAX,
            scout_from_instructions: self.scout_from_instructions,
            launcher: executor::launcher()?,
        })
    }

    pub(crate) fn memory_bytes(&self) -> u64 {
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
    question: Question<'_>,
    deliver: DeliverBlocks<'_>,
) -> anyhow::Result<Monitor> {
    let Question { recording, query, source } = question;
    let mut run =
        engine.admit(QueryId(0), recording.id(), query.clone(), source).await.map_err(explain)?;
    let (bar, monitor) = (progress::bar("tracing", Some(1)), run.monitor());
    loop {
        let Ok(block) = tokio::time::timeout(PROGRESS_INTERVAL, run.next()).await else {
            show(&bar, &monitor.progress());
            continue;
        };
        let Some(block) = block.map_err(explain)? else { return Ok(monitor) };
        deliver(&block)?;
    }
}

/// The bar follows the replay, which is most of a cold query's time.
pub(crate) fn show(bar: &ProgressBar, progress: &Progress) {
    let Progress { epochs, epochs_sealed, backward, forward, .. } = progress;
    let passes = [("backward", backward), ("forward", forward)]
        .map(|(name, crossed)| crossed.map_or(String::new(), |count| format!(", {count} {name}")));
    bar.set_length(progress.instructions.max(1));
    bar.set_position(progress.instructions_replayed);
    bar.set_message(match PlanStatus::of(progress).choice {
        Some(contrail_engine::Choice::Scouts) => "scouting".into(),
        _ => format!("{epochs} epochs: {epochs_sealed} replayed{}", passes.concat()),
    });
}

pub(crate) fn explain(failure: Failure) -> anyhow::Error {
    match failure {
        Failure::Recording(_) => bad_input(failure),
        Failure::OverBudget(_) => over_budget(failure),
        _ => failure.into(),
    }
}

pub(crate) fn check_memory(bytes: u64, allowed: u64) -> anyhow::Result<()> {
    match bytes <= allowed {
        true => Ok(()),
        false => Err(over_budget("the answer is too large to summarize in this much memory")),
    }
}

pub(crate) fn over_budget(problem: impl Display) -> anyhow::Error {
    anyhow!("{problem}; allow more with --memory, or ask a narrower question")
}

/// The limit of a container, a Slurm job or a systemd unit counts, as well as the machine's size.
fn free_memory_bytes() -> u64 {
    let mut system = sysinfo::System::new();
    system.refresh_memory();
    system.available_memory().min(crate::control_group::memory_limit().unwrap_or(u64::MAX))
}
