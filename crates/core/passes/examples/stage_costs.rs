//! Runs one query's stages in turn, and tells what each costs.
//!
//!     cargo run --release -p contrail-passes --example stage_costs -- REC QUERY.json FOLDER THREADS > ANSWER
//!
//! `FOLDER` keeps the recording's summaries under the query's policy; they are made if it is absent.
//! Only the chain is given `THREADS` threads, since the other stages can run at many summaries at once.

use std::{
    collections::BTreeMap,
    error::Error,
    fs::{self, File},
    io::{self, BufWriter, Write},
    path::Path,
    sync::Mutex,
    time::{Duration, Instant},
};

use contrail_jit::Native;
use contrail_machine::{InstructionCount, Memory, Span};
use contrail_passes::{
    Helpers, InTurn, Pass, Threads,
    stages::{self, Chain, Context},
};
use contrail_query::{Grain, Observed, Policy, Query};
use contrail_recording::{Recording, Side};
use contrail_summary::{Logger, Summary};
use rustix::time::{ClockId, clock_gettime};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const CHECKPOINTS_PER_EPOCH: usize = 2;
/// As if the chain went on to another node this often.
const SUMMARIES_PER_PACKING: usize = 32;
const GRAPH_BYTES: usize = 1 << 30;
/// An end with at most this many identities is narrow.
const NARROW: u64 = 16_384;

#[derive(Default)]
struct Cost {
    cpu: Duration,
    /// What the stage would have to wait for, with idle cores for its helpers.
    serial: Duration,
    wait: Duration,
    bytes: usize,
}

/// A busy machine changes the CPU times far less than the waits.
struct Costs {
    by_stage: Mutex<BTreeMap<String, Cost>>,
    threads: Threads,
    shared_cpu: Mutex<Duration>,
}

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [recording, query, folder, threads] = &arguments[..] else {
        return Err("usage: stage_costs REC QUERY.json FOLDER THREADS".into());
    };
    let recording = Recording::open_folder(recording.as_ref())?;
    let (query, folder) = (Query::from_json(&fs::read(query)?)?, Path::new(folder));
    let (by_stage, shared_cpu) = Default::default();
    let costs = &Costs { by_stage, threads: Threads::new(threads.parse()?)?, shared_cpu };
    if fs::create_dir(folder).is_ok() {
        costs.time("replay", || seal(&recording, query.policy, folder).map(|()| Vec::new()))?;
    }

    let runtime = tokio::runtime::Runtime::new()?;
    let extent = |side, selector| runtime.block_on(recording.extent(side, selector));
    let sources = extent(Side::Inputs, &query.sources)?.ok_or("no source is selected")?;
    let sinks = extent(Side::Outputs, &query.sinks)?.ok_or("no sink is selected")?;
    let ids = [&sources, &sinks]
        .map(|end| if query.grain == Grain::Byte { end.bytes } else { end.events });
    let passes: &[Pass] = match ids {
        [sources, sinks] if sources.min(sinks) > NARROW => &[Pass::Prune, Pass::Forward],
        [sources, sinks] if sinks <= sources => &[Pass::Backward],
        _ => &[Pass::Forward],
    };
    let mut summaries = Vec::new();
    for entry in fs::read_dir(folder)? {
        summaries.push(Summary::from_bytes(contrail_executor::map(&File::open(entry?.path())?)?)?);
    }
    summaries
        .retain(|one| one.span.overlaps(Span { start: sources.span.start, end: sinks.span.end }));
    summaries.sort_by_key(|summary| summary.span);

    let mut prunings = None;
    for &pass in passes {
        let seeds = if pass.is_forward() { sources.span } else { sinks.span };
        let context = Context { query: &query, pass, seeds, is_trail: false, helpers: costs };
        prunings = Some(run_pass(context, &summaries, prunings.as_deref(), costs)?);
    }
    eprintln!(
        "{} summaries; CPU seconds, those that are serial, the wait, and MB made",
        summaries.len()
    );
    for (name, Cost { cpu, serial, wait, bytes }) in &*costs.by_stage.lock().unwrap() {
        let [cpu, serial, wait] = [cpu, serial, wait].map(Duration::as_secs_f64);
        eprintln!("{name:16} {cpu:7.2} {serial:7.2} {wait:7.2} {:9.1}", *bytes as f64 / 1e6);
    }
    Ok(())
}

/// Returns what the last stage made at each summary.
fn run_pass(
    context: Context<'_>,
    summaries: &[Summary],
    prunings: Option<&[Vec<u8>]>,
    costs: &Costs,
) -> Result<Vec<Vec<u8>>> {
    let (pass, alone) = (context.pass, &Context { helpers: &InTurn { parts: 1 }, ..context });
    let mut order = Vec::from_iter(0..summaries.len());
    if !pass.is_forward() {
        order.reverse();
    }
    let (mut chain, mut out) = (Chain::new(context, &[])?, io::stdout().lock());
    let mut results = vec![Vec::new(); summaries.len()];
    for index in order {
        let (summary, pruning) = (&summaries[index], prunings.map(|all| &all[index][..]));
        let has_seeds = summary.span.overlaps(context.seeds);
        let launched = costs.time(&format!("{pass:?} launch"), || {
            Ok(if has_seeds { stages::launch(alone, summary, pruning)? } else { Vec::new() })
        })?;
        let cross = || Ok(chain.cross(summary, &launched, pruning)?);
        let arrivals = costs.time(&format!("{pass:?} cross"), cross)?;
        if index % SUMMARIES_PER_PACKING == 0 {
            let packed = costs.time(&format!("{pass:?} pack"), || Ok(chain.pack()))?;
            costs.time(&format!("{pass:?} unpack"), || {
                chain = Chain::new(context, &packed)?;
                Ok(Vec::new())
            })?;
        }
        if arrivals.is_empty() && !has_seeds {
            continue;
        }
        results[index] = costs.time(&format!("{pass:?} results"), || match pass {
            Pass::Prune => Ok(stages::prune(alone, summary, &launched, &arrivals)?),
            Pass::Backward => Ok(stages::collect_sources(alone, summary, &arrivals)?),
            Pass::Forward => Ok(stages::write_rows(alone, summary, &arrivals, pruning, &mut out)
                .map(|()| Vec::new())?),
        })?;
    }
    if pass == Pass::Backward {
        let parts = Vec::from_iter(results.iter().map(Vec::as_slice));
        costs.time("merge", || Ok(stages::merge(&parts, &mut out).map(|()| Vec::new())?))?;
    }
    out.flush()?;
    Ok(results)
}

fn seal(recording: &Recording, policy: Policy, folder: &Path) -> Result<()> {
    let (native, mut logger) = (Native::of(recording.program()), Logger::new());
    let mut replay = recording.replay_from(InstructionCount(0), Memory::new()?)?;
    let cuts = recording.checkpoints().into_iter().step_by(CHECKPOINTS_PER_EPOCH);
    for cut in cuts.chain([recording.facts().instructions]) {
        while replay.machine().cpu.instructions < cut {
            logger.begin(replay.machine(), policy, &Observed::Outputs, GRAPH_BYTES);
            let mut now = replay.machine().cpu.instructions;
            loop {
                let stop = cut.min(InstructionCount(now.0 + Logger::STRIDE));
                replay.run(stop, &mut native.logging(&mut logger))?;
                now = replay.machine().cpu.instructions;
                if !logger.tidy()? || now == cut {
                    break;
                }
            }
            let mut file = BufWriter::new(File::create(folder.join(now.0.to_string()))?);
            logger.seal(now).write_to(&mut file)?;
            file.flush()?;
        }
    }
    Ok(())
}

impl Costs {
    fn time(&self, name: &str, stage: impl FnOnce() -> Result<Vec<u8>>) -> Result<Vec<u8>> {
        let (before, start) = (process_cpu(), Instant::now());
        let made = stage()?;
        let (cpu, mut by_stage) = (process_cpu() - before, self.by_stage.lock().unwrap());
        let cost = by_stage.entry(name.to_owned()).or_default();
        cost.cpu += cpu;
        cost.wait += start.elapsed();
        cost.serial += cpu - std::mem::take(&mut *self.shared_cpu.lock().unwrap());
        cost.bytes += made.len();
        Ok(made)
    }
}

impl Helpers for Costs {
    fn parts_for(&self, runs: usize) -> usize {
        self.threads.parts_for(runs)
    }

    /// Shared work takes at least its CPU time divided among the threads, and that counts as serial.
    fn share(&self, threads: usize, work: &(dyn Fn() + Sync)) {
        let before = process_cpu();
        self.threads.share(threads, work);
        let cpu = process_cpu() - before;
        *self.shared_cpu.lock().unwrap() += cpu - cpu / threads as u32;
    }
}

fn process_cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("it is not negative")
}
