//! Routing servers that are recorded at the design's rate and followed by the cluster.
//!
//! Nobody asks during the first part of the runs, in which the followers' cores are counted. Then each service is
//! asked about an output that it has just sent, and last a follower's node is killed.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use contrail_api::Follower;
use contrail_query::Row;
use futures::future::try_join_all;
use serde_json::Value;
use tokio::time::{Instant, sleep, sleep_until};

use crate::cluster::{Choice, Cluster};
use crate::load::Outcome;
use crate::questions::{Asker, Question, TABLE};
use crate::recordings::Guest;
use crate::report::{Target, number, percentile};
use crate::schedule::Class;
use crate::services::{DESIGN_RATE, Pacing, Script, Service, await_length};
use crate::{Bench, count};

/// The parts of the run, in percent, at which each phase begins. A server first loads its map.
const METERED_FROM: u64 = 10;
const ASKED_FROM: u64 = 60;
const KILLED_AT: u64 = 80;
/// Each service is asked so often. Only its first question finds a follower that is looking ahead.
const ROUNDS: u64 = 2;
const COMPARISONS: usize = 12;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const PHASES: [&str; 2] = ["follow", "merge volumes"];

#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    /// How many servers are recorded at once
    #[arg(long, value_name = "N", default_value = "1", value_parser = count)]
    services: usize,
    /// Do not time a recorder against a plain replay first
    // Give it to spare twice the run's length on one core. Off by default, since that is one of the targets.
    #[arg(long)]
    only_following: bool,
    /// Afterwards time forward queries and explanations on a followed run, and on the same run linked whole
    // Give it for those two targets (`journal/followers.md`). Off by default, since it takes another service's disk.
    #[arg(long)]
    against_whole: bool,
    #[command(flatten)]
    pacing: Pacing,
    #[command(flatten)]
    choice: Choice,
}

/// The runs' own clock.
#[derive(Clone, Copy)]
struct Clock {
    start: Instant,
    instructions: u64,
    rate: f64,
}

pub(super) async fn run(bench: &mut Bench, options: &Options) -> Result<()> {
    let whole = bench.generate_with_traffic(&[Guest::ROUTING], bench.instructions).await?.remove(0);
    let (script, every) = (Script::of(bench, whole).await?, options.pacing.checkpoint_every as u64);
    if !options.only_following {
        let seconds = record_and_replay(bench, &script, every).await?;
        bench.report.ratio(
            "routing",
            "recording / plain replay",
            seconds,
            "s",
            Target::AtMost(1.3),
        );
    }
    let probes = plan_probes(&script, options.services as u64).await?;
    let cluster = options.choice.open(bench).await?;
    let start = |number: usize| {
        Service::start(
            &cluster,
            script.clone(),
            name_of(number),
            every + number as u64,
            &bench.scratch,
        )
    };
    let mut services = try_join_all((0..options.services).map(start)).await?;
    let (instructions, rate) = (script.whole.facts.instructions, options.pacing.rate());
    let clock = Clock { start: Instant::now(), instructions, rate };
    let growing = async {
        try_join_all(services.iter_mut().map(|service| service.grow_to(u64::MAX, rate))).await?;
        std::future::pending().await
    };
    let measuring = async {
        count_cores(bench, &cluster, clock, options.services).await?;
        let probes = probes.into_iter().zip((0..options.services).cycle());
        let outcomes =
            try_join_all(probes.map(|(probe, service)| ask(&cluster, clock, probe, service)))
                .await?;
        sleep_until(clock.at(instructions / 100 * KILLED_AT)).await;
        let can_kill = cluster.nodes.len() > 1 && cluster.local().is_ok();
        let recovery = if can_kill { kill_follower(&cluster).await? } else { f64::NAN };
        anyhow::Ok((outcomes, recovery))
    };
    let (mut outcomes, recovery) = tokio::select! {
        measured = measuring => measured?,
        outcome = growing => return outcome,
    };
    for (round, what) in outcomes.chunks(options.services).zip(["first", "second"]) {
        let wait = |percent| percentile(round.iter().map(|outcome| outcome.timed.wait()), percent);
        let (what, from) =
            (format!("output to {what} answer, longest"), format!("median {} s", number(wait(50))));
        bench.report.figure("routing", &what, wait(100), from, Target::AtMost(15.0));
    }
    bench.report.figure(
        "routing",
        "killed follower to next tip",
        recovery,
        "s".into(),
        Target::AtMost(20.0),
    );
    let first = services.swap_remove(0);
    drop(services);
    if options.against_whole {
        outcomes.extend(compare_with_whole(bench, &cluster, first).await?);
    }
    drop(cluster);
    bench.checker.check(None, outcomes.iter().map(Outcome::pair)).await
}

/// Asks both graphs the same forward queries, and has the last flow of each explained, with nothing cached.
async fn compare_with_whole(
    bench: &mut Bench,
    cluster: &Cluster,
    service: Service,
) -> Result<Vec<Outcome>> {
    if let Ok(local) = cluster.local() {
        local.start_stopped_nodes().await?;
    }
    let whole = service.script.whole.clone();
    let recordings = [service.finish(bench, cluster).await?, whole.clone()];
    cluster.upload(&whole).await?;
    for recording in &recordings {
        ensure!(cluster.link(recording, TABLE).await.has_graph, "a run has no graph");
    }
    let asker = Asker::new(&whole).await?;
    let questions = asker.random_narrow(&mut bench.random, 2 * COMPARISONS, false).await?;
    let (mut outcomes, mut querying, mut explaining) = (Vec::new(), [0.0; 2], [0.0; 2]);
    for mut question in questions.into_iter().filter(|it| it.class == Class::Forward) {
        question.query["policy"] = TABLE.into();
        for (place, recording) in recordings.iter().enumerate() {
            cluster.empty_caches().await?;
            let timed =
                cluster.ask(&Question { recording: recording.clone(), ..question.clone() }).await;
            querying[place] += timed.wait();
            outcomes.push(Outcome { question: question.clone(), arrival: 0.0, timed });
            explaining[place] += explain_last_flow(cluster, &recording.facts.id, &question).await?;
        }
    }
    for (what, seconds) in [("forward queries", querying), ("explanations", explaining)] {
        let what = format!("{what}, streamed / whole");
        bench.report.ratio("routing", &what, seconds, "s", Target::AtMost(2.0));
    }
    Ok(outcomes)
}

/// Returns the seconds that it takes, which are none if the question has no flow.
async fn explain_last_flow(cluster: &Cluster, id: &str, question: &Question) -> Result<f64> {
    let call = || cluster.call().timeout(cluster.timeout());
    let answer = call().query(id, question.query.to_string()).text().await?;
    let Some(line) = answer.lines().last() else { return Ok(0.0) };
    let row: Row = line.parse()?;
    cluster.empty_caches().await?;
    let ends = [
        format!("--input-position={}", row.sources[0].first),
        format!("--output-position={}", row.sink),
    ];
    let began = Instant::now();
    let explanation: Value =
        call().args(["explain", id, "--policy", TABLE]).args(ends).json().await?;
    ensure!(explanation["flows"] == true, "the flow in `{line}` is not explained");
    Ok(began.elapsed().as_secs_f64())
}

impl Clock {
    fn at(self, instructions: u64) -> Instant {
        self.start + Duration::from_secs_f64(instructions as f64 / self.rate)
    }
}

/// A question about one output, with that output's number and instruction.
struct Probe {
    question: Question,
    output: u64,
    instruction: u64,
}

fn name_of(service: usize) -> String {
    format!("routing-{service}")
}

/// The seconds that each takes, as fast as it can go.
async fn record_and_replay(
    bench: &Bench,
    script: &Script,
    checkpoint_every: u64,
) -> Result<[f64; 2]> {
    let folder = tempfile::tempdir_in(&bench.scratch)?;
    let out = folder.path().join("rec");
    let recorder =
        script.recorder(bench.measured.call([""; 0]), checkpoint_every).arg("--out").arg(&out);
    let recording =
        recorder.arg("--traffic").arg(script.whole.traffic()?).time().await.announce("recording");
    recording.answer?;
    let replay = bench.measured.call(["bench", "--only=replay"]).arg(out);
    let replay = replay.json::<Value>().await?["runs"][0]["seconds"].as_f64();
    Ok([recording.elapsed, replay.context("`bench` has timed no replay")?])
}

/// In order. They end a quarter of their phase before the kill, so that it delays no answer.
async fn plan_probes(script: &Script, services: u64) -> Result<Vec<Probe>> {
    let (whole, asker, mut probes) = (&script.whole, Asker::new(&script.whole).await?, Vec::new());
    let [first, span] =
        [ASKED_FROM, KILLED_AT - ASKED_FROM].map(|it| whole.facts.instructions / 100 * it);
    for number in 0..ROUNDS * services {
        let output = whole
            .first_after("--outputs", first + span / 4 * 3 / (ROUNDS * services) * number)
            .await?;
        let question = asker.sources_of(output, TABLE);
        probes.push(Probe { question, output: output.number, instruction: output.instruction });
    }
    Ok(probes)
}

/// By the instructions that have been linked, so that a cluster which falls behind gains nothing.
async fn count_cores(
    bench: &mut Bench,
    cluster: &Cluster,
    clock: Clock,
    services: usize,
) -> Result<()> {
    let progress = async || {
        let followers = cluster.client().followers().await?;
        let sum = |figure: fn(&Follower) -> u64| followers.iter().map(figure).sum::<u64>() as f64;
        let (linked, stored_bytes) = (sum(|it| it.linked_until.0), sum(|it| it.stored_bytes.0));
        let lag = percentile(followers.iter().map(|follower| follower.lag_seconds), 100);
        anyhow::Ok((linked, stored_bytes, lag, cluster.task_seconds(PHASES).await?))
    };
    let [from, until] =
        [METERED_FROM, ASKED_FROM].map(|it| clock.at(clock.instructions / 100 * it));
    sleep_until(from).await;
    let (linked_before, _, _, phases_before) = progress().await?;
    let ((), core_seconds) = cluster.metered(sleep_until(until)).await?;
    let (linked, stored_bytes, lag, phases) = progress().await?;
    let run_seconds = (linked - linked_before) / DESIGN_RATE;
    let parts = (0..PHASES.len()).map(|it| {
        format!("{} {}", PHASES[it], number((phases[it] - phases_before[it]) / run_seconds))
    });
    bench.report.line(format_args!(
        "{cluster}; cores for each of {services} services: {}",
        Vec::from_iter(parts).join(", ")
    ));
    bench.report.line(format_args!(
        "the longest lag was then {} s, and the graphs had {} bytes for 1,000 instructions",
        number(lag),
        number(1000.0 * stored_bytes / linked)
    ));
    let from = format!("{core_seconds:.0} core-seconds / {run_seconds:.0} s");
    bench.report.figure(
        "routing",
        "cores to keep up",
        core_seconds / run_seconds,
        from,
        Target::AtMost(1.2),
    );
    Ok(())
}

/// The wait counts from when the service is due to send the output.
async fn ask(
    cluster: &Arc<Cluster>,
    clock: Clock,
    probe: Probe,
    service: usize,
) -> Result<Outcome> {
    let (Probe { question, output, instruction }, name) = (probe, name_of(service));
    let sent_at = clock.at(instruction);
    sleep_until(sent_at).await;
    let length = await_length(cluster, &name, |length| length.facts.outputs.0 > output).await?;
    let saved_after = sent_at.elapsed().as_secs_f64();
    // Its answer is the same in the whole run, where it is checked.
    let on_length =
        Question { recording: question.recording.length(cluster, &length.id), ..question.clone() };
    let timed = cluster.ask_until(&on_length, sent_at, cluster.timeout()).await;
    let timed = timed.announce(format_args!("{name}, saved after {saved_after:.1} s"));
    Ok(Outcome { question, arrival: 0.0, timed })
}

/// Returns the seconds until every run that the node followed has a longer graph, or has no more to link.
async fn kill_follower(cluster: &Cluster) -> Result<f64> {
    let (local, client) = (cluster.local()?, cluster.client());
    // A run has no follower before it is adopted, nor while a stalled node has lost its lease.
    let look = async || {
        let followers = client.followers().await?;
        Ok(followers.iter().find_map(|it| it.node.clone()).map(|name| (name, followers)))
    };
    let (name, followers) = cluster.wait_for("nobody follows", look).await?;
    let node = local.with_role("node").await?.into_iter().find(|node| node.name == name);
    let killed_at = Instant::now();
    local.kill(&node.context("a follower is on no node")?).await?;
    let mut lost = client.followers().await?;
    lost.retain(|lost| {
        followers.iter().any(|it| it.claim == lost.claim && it.node.as_ref() == Some(&name))
    });
    while !lost.is_empty() {
        ensure!(killed_at.elapsed() < cluster.timeout(), "a follower has no successor");
        sleep(POLL_INTERVAL).await;
        for now in client.followers().await? {
            let is_done =
                now.node.as_ref().is_some_and(|node| *node != name) && now.lag_seconds == 0.0;
            lost.retain(|lost| {
                lost.claim != now.claim || !(now.linked_until.0 > lost.linked_until.0 || is_done)
            });
        }
    }
    Ok(killed_at.elapsed().as_secs_f64())
}
