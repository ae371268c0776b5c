//! What each kind of fault adds to a user's wait.
//!
//! During each fault, four users repeat a follow-up query. A cold query is submitted to the victim
//! just before the fault, and another to any node just after.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::future::join_all;
use tokio::time::{Instant, sleep, sleep_until};

use crate::Bench;
use crate::cluster::{self, Cluster, Local, Process, Shape};
use crate::load::{self, Outcome};
use crate::processes::Paused;
use crate::program::Call;
use crate::questions::{Asker, DATA, Question};
use crate::recordings::Guest;
use crate::report::{number, percentile};

const FAULTS: &str = "none:node,kill:node,pause:node,slow:node,isolate:node,partition:node,\
    partition-peers:node,partition-etcd:node,partition-store:node,partition-incoming:node,\
    partition-outgoing:node,pause:etcd-leader,pause:etcd,pause:gateway,pause:storage";
const USERS: usize = 4;
const USER_PAUSE: Duration = Duration::from_millis(20);
const LEAD_IN: Duration = Duration::from_millis(500);
/// A fault lasts this long, and until both cold queries have their answers.
const FAULT_MIN: Duration = Duration::from_secs(4);
/// Longer than any suspicion lasts.
const RECOVERY: Duration = Duration::from_secs(6);
/// A slow process is stopped for the first of these, and then runs for the second.
const SLOW_CYCLE: [Duration; 2] = [Duration::from_millis(180), Duration::from_millis(20)];
const PORTS: &str = "7400-7431";

#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    /// Each is a kind and the role of its victim
    #[arg(value_delimiter = ',', default_value = FAULTS)]
    faults: Vec<String>,
}

pub(super) async fn run(bench: &mut Bench, options: &Options) -> Result<()> {
    let shape = Shape {
        nodes: 4,
        cores_per_node: Some(2),
        memory_per_node: None,
        storage_size: None,
        has_namespaces: true,
        links_on_upload: false,
        is_open_to_all: false,
    };
    let cluster = shape.start(bench, &bench.measured).await?;
    let follow_up = fresh_question(bench, &cluster).await?;
    cluster.ask(&follow_up).await.answer?;
    let heading = ["seconds", "follow-ups, median", "longest", "cold, before", "cold, after"];
    let (mut rows, mut outcomes) = (vec![heading.map(String::from)], Vec::new());
    for (turn, fault) in options.faults.iter().enumerate() {
        eprintln!("{fault}");
        let cold = [fresh_question(bench, &cluster).await?, fresh_question(bench, &cluster).await?];
        let is_running = Cell::new(true);
        let user = async |_| {
            let mut outcomes = Vec::new();
            while is_running.get() {
                outcomes.extend(load::ask_in_turn(&cluster, [&follow_up]).await);
                sleep(USER_PAUSE).await;
            }
            outcomes
        };
        let striking = async {
            let cold = strike(&cluster, fault, turn, cold).await;
            is_running.set(false);
            cold
        };
        let (follow_ups, cold) = tokio::join!(join_all((0..USERS).map(user)), striking);
        let [before, after] = cold?;
        let wait =
            |percent| percentile(follow_ups.iter().flatten().map(|it| it.timed.wait()), percent);
        let [median, longest, first, second] =
            [wait(50), wait(100), before.timed.wait(), after.timed.wait()].map(number);
        rows.push([fault.clone(), median, longest, first, second]);
        outcomes.extend(follow_ups.into_iter().flatten().chain([before, after]));
        sleep(RECOVERY).await;
    }
    bench.report.table(1, &rows);
    bench.checker.check(Some(&cluster), outcomes.iter().map(Outcome::pair)).await
}

async fn fresh_question(bench: &mut Bench, cluster: &Cluster) -> Result<Question> {
    let recording = bench.generate(Guest::ROUTING).await?;
    cluster.upload(&recording).await?;
    Asker::new(&recording).await?.standard_narrow(DATA)
}

/// Causes one fault between two cold queries, and mends it once they have ended.
async fn strike(
    cluster: &Cluster,
    fault: &str,
    turn: usize,
    [before, after]: [Question; 2],
) -> Result<[Outcome; 2]> {
    let (kind, role) = fault.split_once(':').context("a fault is written as KIND:ROLE")?;
    let local = cluster.local()?;
    let [victim, coordinator] =
        [choose(local, role, turn).await?, choose(local, "node", turn).await?];
    let urls = cluster.nodes.iter().map(|node| node.url.clone());
    let urls = urls.filter(|url| url.contains(&format!("//{}:", coordinator.address))).collect();
    let one_node = local.folder.join("one-node.toml");
    contrail_settings::write(&one_node, &cluster.settings_for(urls)?)?;
    let processes = local.processes().await?;

    sleep(LEAD_IN).await;
    let start = Instant::now();
    let through = cluster.call().with(|command| command.env("CONTRAIL_CLUSTER", &one_node));
    let id = cluster::submit(through, &before).await?;
    let asking = async {
        let (first, second, ()) = tokio::join!(
            cluster.results(&id, start, cluster.timeout()),
            cluster.ask(&after),
            sleep_until(start + FAULT_MIN)
        );
        (first, second)
    };
    let (first, second) = match kind {
        "none" => asking.await,
        "kill" => {
            local.kill(&victim).await?;
            let timings = asking.await;
            local.start(&victim).await?;
            timings
        }
        "pause" => {
            let _paused = Paused::new(victim.pid()?)?;
            asking.await
        }
        "slow" => {
            tokio::select! { timings = asking => timings, Err(error) = slow(&victim) => return Err(error) }
        }
        _ => {
            let namespace = victim.namespace.as_deref().context("the victim has no namespace")?;
            let firewall = |rules: &str| {
                Call::new("ip").args(["netns", "exec", namespace, "nft", rules]).text()
            };
            firewall(&cut_rules(kind, &victim, &processes)?).await?;
            let timings = asking.await;
            firewall("flush ruleset").await?;
            timings
        }
    };
    Ok([(before, first), (after, second)].map(|(question, timed)| Outcome {
        question,
        arrival: 0.0,
        timed,
    }))
}

async fn choose(local: &Local, role: &str, turn: usize) -> Result<Process> {
    let candidates = match role {
        "etcd" | "etcd-leader" => local.etcd_members(role == "etcd-leader").await?,
        _ => local.with_role(role).await?,
    };
    candidates.into_iter().cycle().nth(turn).with_context(|| format!("there is no {role}"))
}

/// Returns only with an error.
async fn slow(victim: &Process) -> Result<()> {
    loop {
        let paused = Paused::new(victim.pid()?)?;
        sleep(SLOW_CYCLE[0]).await;
        drop(paused);
        sleep(SLOW_CYCLE[1]).await;
    }
}

/// For `nft`. A one-way cut goes by who opened the connection, as the fault checker's does.
fn cut_rules(kind: &str, victim: &Process, processes: &[Process]) -> Result<String> {
    let [to_port, from_port] = ["dport", "sport"].map(|field| format!("tcp {field} {PORTS}"));
    let (role, ports) = match kind {
        "isolate" | "partition" => (None, ["", ""]),
        "partition-peers" => (Some("node"), ["", ""]),
        "partition-etcd" => (Some("etcd"), ["", ""]),
        "partition-store" => (Some("gateway"), ["", ""]),
        "partition-incoming" => (None, [&*to_port, &from_port]),
        "partition-outgoing" => (None, [&*from_port, &to_port]),
        _ => bail!("there is no fault `{kind}`"),
    };
    let others =
        processes.iter().filter(|it| *it != victim && role.is_none_or(|role| it.role == role));
    let mut addresses: Vec<_> = others.map(|process| process.address.clone()).collect();
    if kind == "isolate" {
        // The clients come from the bridge, which has the first address of the block.
        addresses.extend(victim.address.rsplit_once('.').map(|(block, _)| format!("{block}.1")));
    }
    let (addresses, mut rules) = (addresses.join(", "), String::from("add table ip cut"));
    for ((hook, field), ports) in [("input", "saddr"), ("output", "daddr")].into_iter().zip(ports) {
        rules += &format!("; add chain ip cut {hook} {{ type filter hook {hook} priority 0; }}");
        rules += &format!("; add rule ip cut {hook} ip {field} {{ {addresses} }} {ports} drop");
    }
    Ok(rules)
}
