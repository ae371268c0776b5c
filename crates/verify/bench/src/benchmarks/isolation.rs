//! Whether one user's query can hurt another's. The victim asks linked narrow queries about the
//! routing server, one after the other, while a neighbour runs.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use rustix::process::Pid;
use tokio::time::{Instant, sleep};

use crate::cgroup::MemoryGroup;
use crate::cluster::{Cluster, Process, Shape};
use crate::load::{self, Outcome};
use crate::program::Failure;
use crate::questions::{Asker, DATA, Question};
use crate::recordings::Guest;
use crate::report::{Target, number, percentile};
use crate::{Bench, processes, seconds};

const VICTIM_QUESTIONS: usize = 100;
const MEMORY_SAMPLE_PAUSE: Duration = Duration::from_millis(100);

#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    /// A neighbour's query is cancelled after this long
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = seconds)]
    seconds: Duration,
    /// Those of the neighbours
    #[arg(long, value_name = "NAMES", value_delimiter = ',', default_value = "data,copy,index")]
    policies: Vec<String>,
    /// It should be too small for a dense neighbour's summaries
    #[arg(long, value_name = "SIZE", default_value = "1GiB")]
    disk_per_node: ByteSize,
    #[command(flatten)]
    shape: Shape,
}

pub(super) async fn run(bench: &mut Bench, options: &Options) -> Result<()> {
    let recording = bench.generate(Guest::ROUTING).await?;
    let asker = Asker::new(&recording).await?;
    let victims = asker.random_narrow(&mut bench.random, VICTIM_QUESTIONS, false).await?;
    let cluster = options.shape.start(bench, &bench.measured).await?;
    let local = cluster.local()?;
    cluster.upload(&recording).await?;
    if bench.measured.can_link {
        ensure!(cluster.link(&recording, DATA).await.has_graph, "the victim was not linked");
    }
    local.restart_nodes(Some(options.disk_per_node)).await?;
    if !bench.measured.can_link {
        bench.report.line(
            "this program has no `link`, so the victim's queries are follow-ups on warm nodes",
        );
        cluster.ask(&asker.standard_narrow(DATA)?).await.answer?;
    }
    let nodes = local.with_role("node").await?;
    let pids = nodes.iter().map(Process::pid).collect::<Result<Vec<_>>>()?;

    // The small disk is a `tmpfs`, which the kernel charges to the node, and the node to its own memory.
    let limit = cluster.nodes[0].memory_bytes.0;
    let groups: Result<Vec<_>> = pids.iter().map(|&pid| MemoryGroup::around(pid, limit)).collect();
    let (peak, mut outcomes) = (Cell::new(0.0), Vec::new());
    tokio::select! {
        done = measure(bench, options, &cluster, &victims, &mut outcomes) => done?,
        () = watch_memory(&pids, &peak) => {}
    }
    let memory = [peak.get(), limit as f64].map(|bytes| bytes / 1e6);
    bench.report.ratio("nodes", "peak memory / limit", memory, "MB", Target::AtMost(1.0));
    // Where there is no group, the figure is missing, and so misses its target.
    let (kills, from) = match groups {
        Ok(groups) => {
            let kills = groups.iter().map(MemoryGroup::kills).sum::<Result<u64>>()?;
            (kills as f64, format!("a control group of {} each", ByteSize(limit)))
        }
        Err(error) => (f64::NAN, format!("{error:#}")),
    };
    bench.report.figure("nodes", "killed by the kernel", kills, from, Target::AtMost(0.0));
    let ended = local.with_role("node").await?.iter().filter(|node| !nodes.contains(node)).count();
    bench.report.figure("nodes", "ended", ended as f64, cluster.to_string(), Target::AtMost(0.0));
    bench.checker.check(Some(&cluster), outcomes.iter().map(Outcome::pair)).await
}

async fn measure(
    bench: &mut Bench,
    options: &Options,
    cluster: &Cluster,
    victims: &[Question],
    outcomes: &mut Vec<Outcome>,
) -> Result<()> {
    let longest =
        |some: &[Outcome]| percentile(some.iter().map(|outcome| outcome.timed.wait()), 100);
    // The first round fills the caches, so that the wait alone is no longer than it need be.
    outcomes.extend(load::ask_in_turn(cluster, victims).await);
    let round = load::ask_in_turn(cluster, victims).await;
    let alone = longest(&round);
    ensure!(alone.is_finite(), "a query failed with no neighbour");
    bench.report.line(format_args!(
        "alone, the longest wait is {} s; below is what each neighbour adds",
        number(alone)
    ));
    outcomes.extend(round);

    let mut next_victims = victims.iter().cycle();
    for guest in bench.guests.clone() {
        let recording = bench.generate(guest).await?;
        let asker = Asker::new(&recording).await?;
        cluster.upload(&recording).await?;
        for policy in &options.policies {
            for question in [asker.standard_narrow(policy)?, asker.all_to_all(policy)] {
                let is_running = Cell::new(true);
                let neighbour = async {
                    let timed = cluster.ask_until(&question, Instant::now(), options.seconds).await;
                    is_running.set(false);
                    timed.announce(&question)
                };
                let asked = next_victims.by_ref().take_while(|_| is_running.get());
                let (timed, beside) = tokio::join!(neighbour, load::ask_in_turn(cluster, asked));
                let end = match &timed.answer {
                    Ok(_) => "ended",
                    Err(Failure::TimedOut) => "cancelled",
                    Err(Failure::Busy) => "refused",
                    Err(Failure::Error(_)) => "failed",
                };
                let what = format!("{policy}, {}", question.class.name());
                let from = format!(
                    "{} queries; neighbour {end} at {} s",
                    beside.len(),
                    number(timed.elapsed)
                );
                bench.report.figure(
                    guest.name,
                    &what,
                    longest(&beside) - alone,
                    from,
                    Target::AtMost(1.0),
                );
                outcomes.extend(beside);
                outcomes.push(Outcome { question, arrival: 0.0, timed });
            }
        }
    }
    Ok(())
}

/// Never returns. A node's memory includes that of its executors.
async fn watch_memory(nodes: &[Pid], peak: &Cell<f64>) {
    loop {
        let nodes = nodes.to_vec();
        let usages = tokio::task::spawn_blocking(move || processes::usages(&nodes)).await;
        let memory = usages.into_iter().flatten().map(|usage| usage.memory_bytes);
        peak.set(memory.fold(peak.get(), f64::max));
        sleep(MEMORY_SAMPLE_PAUSE).await;
    }
}
