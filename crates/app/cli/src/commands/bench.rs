//! `contrail bench`
//!
//! Each way of running gets a process of its own, so that its peak memory is its own too.

use std::{
    fs,
    io::Write,
    process::{Command, Stdio},
    time::Instant,
};

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use clap::ValueEnum;
use contrail_engine::Source;
use contrail_machine::Span;
use contrail_oracle::Plan;
use contrail_query::sets::{Block, Spelling};
use contrail_query::{Query, Range, Row, Selector, Term, canonical_text};
use contrail_recording::Recording;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::query::read_query;
use crate::{
    local::{Question, Resources},
    output,
    sandbox::Sandbox,
    target::Target,
    words::counted,
};

/// The default query asks about this many of the last outputs, so that it spans the whole run.
const DEFAULT_OUTPUTS: u64 = 8;

#[derive(Debug, clap::Args)]
#[command(args_override_self = true)]
pub(crate) struct Arguments {
    #[command(flatten)]
    target: Target,
    /// The query to time [default: the sources of the last eight outputs]
    #[arg(long, value_name = "QUERY.json")]
    spec: Option<std::path::PathBuf>,
    /// Time only one of the three
    #[arg(long)]
    only: Option<Way>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    resources: Resources,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Way {
    /// A replay on one core, with no taint
    Replay,
    /// The sequential pass
    Oracle,
    /// The engine
    Engine,
}

#[derive(Debug, Serialize, Deserialize)]
struct Report {
    /// From the first source to the last sink.
    instructions: u64,
    runs: Vec<Measurement>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Measurement {
    #[serde(flatten)]
    cost: Cost,
    instructions_per_second: f64,
    answer: Option<Answer>,
    /// The kinds of task. Each peak is that of one executor.
    phases: Vec<Cost>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Cost {
    name: String,
    /// Absent for a kind of task, since tasks overlap.
    seconds: Option<f64>,
    cpu_seconds: f64,
    peak_memory_bytes: u64,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Answer {
    rows: u64,
    sha256: String,
}

pub(crate) async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let recording = arguments.target.open().await?;
    let query = match &arguments.spec {
        Some(path) => read_query(path)?,
        None => last_outputs(&recording),
    };
    let span = Plan::new(&recording, &query).await?.span();
    let runs = match arguments.only {
        Some(way) => vec![measure(way, &recording, &query, span, &arguments.resources).await?],
        None => (Way::value_variants().iter())
            .map(|&way| measure_in_child(way, &query))
            .collect::<Result<_, _>>()?,
    };
    let report = Report { instructions: span.len(), runs };
    if arguments.json { output::json(&report) } else { output::line(report.table()) }?;
    let answers: Vec<_> = report.runs.iter().filter_map(|run| run.answer.as_ref()).collect();
    ensure!(
        answers.iter().all(|answer| *answer == answers[0]),
        "the engine and the oracle disagree"
    );
    Ok(())
}

fn last_outputs(recording: &Recording) -> Query {
    let first = recording.facts().outputs.saturating_sub(DEFAULT_OUTPUTS);
    let term = Term { events: Range { first, last: u64::MAX }, ..Term::EVERYTHING };
    Query { sinks: Selector { terms: vec![term] }, ..Query::default() }
}

fn measure_in_child(way: Way, query: &Query) -> anyhow::Result<Measurement> {
    let name = way.name();
    let program = crate::executor::start_script().map_or_else(std::env::current_exe, Ok)?;
    let mut child = Command::new(program)
        .args(std::env::args_os().skip(1))
        .args(["--only", &name, "--spec", "-", "--json"])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()?;
    child.stdin.take().expect("it is piped").write_all(query.to_json().as_bytes())?;
    let finished = child.wait_with_output()?;
    ensure!(finished.status.success(), "the {name} could not be timed");
    serde_json::from_slice::<Report>(&finished.stdout)?.runs.pop().context("nothing was timed")
}

async fn measure(
    way: Way,
    recording: &Recording,
    query: &Query,
    span: Span,
    resources: &Resources,
) -> anyhow::Result<Measurement> {
    let (mut count, mut hasher, sandbox) = (0, Sha256::new(), Sandbox { recording, resources });
    let started = Instant::now();
    let engine = match way {
        Way::Replay => sandbox.replay(span).await?,
        Way::Oracle => {
            let mut deliver = |rows: &[Row]| {
                count += rows.len() as u64;
                hasher.update(canonical_text(rows));
                Ok(())
            };
            sandbox.run_sequential(query, &mut deliver).await?
        }
        Way::Engine => {
            let question = Question { recording, query, source: Source::Replay };
            let mut text = Spelling::new(&mut hasher);
            let mut deliver = |block: &Block| {
                count += if block.header().continues { 0 } else { block.header().rows };
                Ok(text.push(block)?)
            };
            resources.run_engine(question, None, &mut deliver).await?
        }
    };
    let seconds = started.elapsed().as_secs_f64();
    let own_cpu = std::time::Duration::try_from(clock_gettime(ClockId::ProcessCPUTime))?;
    let cpu = engine.tasks.values().fold(own_cpu, |cpu, kind| cpu + kind.cpu);
    let own_peak_bytes = peak_memory_bytes().context("cannot read the peak of memory")?;
    let peak_memory_bytes = own_peak_bytes + engine.peak_memory_bytes;
    let answer = Answer { rows: count, sha256: hex::encode(hasher.finalize()) };
    let phases = engine.tasks.into_iter().map(|(name, phase)| Cost {
        name: name.into(),
        seconds: None,
        cpu_seconds: phase.cpu.as_secs_f64(),
        peak_memory_bytes: phase.peak_memory_bytes,
    });
    Ok(Measurement {
        cost: Cost {
            name: way.name(),
            seconds: Some(seconds),
            cpu_seconds: cpu.as_secs_f64(),
            peak_memory_bytes,
        },
        instructions_per_second: span.len() as f64 / seconds,
        answer: (!matches!(way, Way::Replay)).then_some(answer),
        phases: phases.filter(|_| matches!(way, Way::Engine)).collect(),
    })
}

fn peak_memory_bytes() -> Option<u64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
    Some(line.trim().strip_suffix(" kB")?.parse::<u64>().ok()? << 10)
}

impl Way {
    fn name(self) -> String {
        self.to_possible_value().expect("no way is hidden").get_name().into()
    }
}

impl Report {
    fn table(&self) -> String {
        let span = counted(self.instructions, "instruction");
        let mut lines = vec![
            format!("{span} from the first source to the last sink; speeds in millions a second\n"),
            format!(
                "{:12}{:>9}{:>9}{:>13}{:>9}{:>10}",
                "", "time", "CPU", "peak memory", "speed", "per core"
            ),
        ];
        for run in &self.runs {
            let speed = run.instructions_per_second / 1e6;
            let per_core = self.instructions as f64 / run.cost.cpu_seconds / 1e6;
            lines.push(format!("{}{speed:9.0}{per_core:10.0}", run.cost.cells("")));
            lines.extend(run.phases.iter().map(|phase| phase.cells("  ")));
        }
        lines.push(String::new());
        for Measurement { cost, answer, .. } in &self.runs {
            if let Some(Answer { rows, sha256 }) = answer {
                lines.push(format!("{}: {}, SHA-256 {sha256}", cost.name, counted(*rows, "row")));
            }
        }
        lines.join("\n").trim_end().into()
    }
}

impl Cost {
    fn cells(&self, indent: &str) -> String {
        let Cost { name, seconds, cpu_seconds, peak_memory_bytes } = self;
        let (name, memory) = (format!("{indent}{name}"), ByteSize(*peak_memory_bytes).to_string());
        let time = seconds.map(|seconds| format!("{seconds:.2} s")).unwrap_or_default();
        format!("{name:12}{time:>9}{cpu_seconds:7.2} s{memory:>13}")
    }
}
