//! Asks a cluster the trials, and notes where the time goes.

use std::fmt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use contrail_api::Progress;
use contrail_client::{Client, Piece};
use contrail_settings::ClientSettings;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use super::plan::{Plan, Trial};
use super::witness::Testimony;
use crate::fleet::Fleet;
use crate::usage::{Meter, Usage};

/// A node that has been harmed on purpose must not hold up the next trial for long.
const CLOSING_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Debug, clap::Args)]
pub(super) struct Round {
    /// Tells this round's answers from those of others
    label: String,
    /// The trials to run, in this order [default: all]
    trials: Vec<String>,
    /// Stop a query after this long, and report how far it has come
    #[arg(long, value_name = "SECONDS", default_value_t = 300)]
    limit: u64,
    /// Submit to the node of this name, which so becomes the coordinator
    #[arg(long, value_name = "NODE")]
    through: Option<String>,
    /// Submit the first query at this Unix time, so that faults can be planned around it
    #[arg(long, value_name = "SECONDS")]
    at: Option<u64>,
}

/// Times are in seconds from the submission.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Timing {
    pub(super) submitted: SystemTime,
    cores: u32,
    id: Option<String>,
    accepted: Option<f64>,
    first_result: Option<f64>,
    wait: f64,
    /// Why the answer is incomplete, if it is.
    pub(super) problem: Option<String>,
    answer_bytes: u64,
    /// Of a complete answer. The client has checked it against the text.
    pub(super) sha256: Option<String>,
    last_sink: Option<u64>,
    coordinators: u32,
    progress: Vec<(f64, Progress)>,
    usage: Usage,
}

impl Round {
    pub(super) async fn run(
        &self,
        settings: &ClientSettings,
        plan: &Plan,
        folder: &Path,
    ) -> Result<()> {
        let find = |name: &String| {
            let trial = plan.trials.iter().find(|trial| trial.inquiry.name == *name);
            trial.with_context(|| format!("the plan has no trial `{name}`"))
        };
        let chosen = self.trials.iter().map(find).collect::<Result<Vec<_>>>()?;
        let trials = if chosen.is_empty() { plan.trials.iter().collect() } else { chosen };
        let fleet = Fleet::find(settings).await?;
        println!("{fleet}");
        let mut start =
            self.at.map(|seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds));
        for trial in trials {
            let name = format!("{}.{}", self.label, trial.inquiry.name);
            let mut testimony = Testimony::begin(folder, &name)?;
            if trial.is_cold {
                fleet.empty_caches().await?;
            }
            if let Some(start) = start.take() {
                let pause = start.duration_since(SystemTime::now());
                tokio::time::sleep(pause.ok().context("the time to start has passed")?).await;
            }
            let timing = self.time(&fleet, &plan.recording, trial, &mut testimony).await?;
            println!("{name}: {timing}");
            let mut inquiry = trial.inquiry.clone();
            if timing.problem.is_some() {
                inquiry.region = inquiry.region.up_to(timing.last_sink);
            }
            testimony.end(inquiry, Some(timing))?;
        }
        Ok(())
    }

    async fn time(
        &self,
        fleet: &Fleet,
        recording: &str,
        trial: &Trial,
        testimony: &mut Testimony,
    ) -> Result<Timing> {
        let named = fleet.nodes.iter().find(|(view, _)| Some(&view.name) == self.through.as_ref());
        ensure!(named.is_some() == self.through.is_some(), "the cluster has no such node");
        let (client, door) = (&fleet.client, named.map_or(&fleet.client, |(_, client)| client));
        let meter = Meter::start(fleet).await?;
        let (mut timing, start) = (Timing::new(fleet.cores()), Instant::now());
        let answer = async {
            let id =
                timing.id.insert(door.submit(recording, &trial.inquiry.query).await?.id).clone();
            timing.accepted = Some(start.elapsed().as_secs_f64());
            timing.read(client, &id, start, testimony).await
        };
        let limited =
            async { (timeout(Duration::from_secs(self.limit), answer).await, start.elapsed()) };
        let ((outcome, wait), usage) = meter.during(limited).await;
        (timing.wait, timing.usage) = (wait.as_secs_f64(), usage);
        timing.problem = match outcome {
            Ok(answered) => answered.err().map(|error| format!("{error:#}")),
            Err(_) => Some("stopped at the time limit".into()),
        };
        if let Some(id) = &timing.id {
            let client = client.clone().with_retry_timeout(CLOSING_PATIENCE);
            let is_complete = timing.problem.is_none();
            let status =
                if is_complete { client.status(id).await } else { client.cancel(id).await };
            let status = status.ok();
            timing.coordinators = status.as_ref().map_or(0, |status| status.attempts);
            let last = status.and_then(|status| status.progress).filter(|_| is_complete);
            timing.progress.extend(last.map(|progress| (timing.wait, progress)));
        }
        Ok(timing)
    }
}

impl Timing {
    fn new(cores: u32) -> Timing {
        Timing {
            submitted: SystemTime::now(),
            cores,
            id: None,
            accepted: None,
            first_result: None,
            wait: 0.0,
            problem: None,
            answer_bytes: 0,
            sha256: None,
            last_sink: None,
            coordinators: 0,
            progress: Vec::new(),
            usage: Usage::default(),
        }
    }

    async fn read(
        &mut self,
        client: &Client,
        id: &str,
        start: Instant,
        testimony: &mut Testimony,
    ) -> Result<()> {
        let mut results = client.results(id, None);
        loop {
            let piece = results.next().await?;
            let seconds = start.elapsed().as_secs_f64();
            match piece {
                Piece::Rows(lines) => {
                    self.first_result.get_or_insert(seconds);
                    self.answer_bytes += lines.len() as u64;
                    let last_line = std::str::from_utf8(&lines)?.lines().next_back();
                    self.last_sink = Some(super::judge::sink_of(last_line.unwrap_or_default())?);
                    testimony.add(&lines)?;
                }
                Piece::Progress(progress) => self.progress.push((seconds, progress)),
                Piece::End(summary) => {
                    self.sha256 = Some(summary.sha256);
                    return Ok(());
                }
            }
        }
    }

    /// When the cluster first reported that it had replayed this much of the span.
    fn replayed(&self, percent: u64) -> Option<f64> {
        let is_past = |(_, it): &&(f64, Progress)| {
            it.instructions.0 > 0 && it.instructions_done.0 * 100 >= it.instructions.0 * percent
        };
        self.progress.iter().find(is_past).map(|(seconds, _)| *seconds)
    }
}

impl fmt::Display for Timing {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let time = |seconds: Option<f64>| seconds.map_or("-".into(), |it| format!("{it:.2}"));
        let Timing { wait, cores, coordinators, .. } = self;
        let last = self.progress.last().map(|(_, progress)| progress.clone()).unwrap_or_default();
        write!(out, "{wait:.2} s on {cores} cores, {}", ByteSize(self.answer_bytes))?;
        if let Some(sha256) = &self.sha256 {
            write!(out, ", SHA-256 {sha256:.12}")?;
        }
        if let Some(problem) = &self.problem {
            let (done, all) = (last.instructions_done.0 as f64, last.instructions.0 as f64);
            let sink = self.last_sink.map_or("none".into(), |sink| sink.to_string());
            write!(
                out,
                "; INCOMPLETE ({problem}): {done:.2e} of {all:.2e} instructions, last sink {sink}"
            )?;
        }
        write!(
            out,
            "\n    accepted {}; replayed half {}, 90% {}, all {}; first result {}; \
             {} epochs, {} reused, {} moved; {coordinators} coordinators",
            time(self.accepted),
            time(self.replayed(50)),
            time(self.replayed(90)),
            time(self.replayed(100)),
            time(self.first_result),
            last.epochs,
            last.epochs_reused,
            last.epochs_moved,
        )?;
        self.usage.to_string().lines().try_for_each(|line| write!(out, "\n    {line}"))
    }
}
