//! Hundreds of live services on one cluster: first idle, and then at skewed rates while nodes fail.

mod asking;
mod shops;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep, sleep_until};

use self::asking::{Lags, Searched};
use self::shops::Shop;
use crate::cluster::{Cluster, Local, Shape, metric};
use crate::load::Outcome;
use crate::processes::{Paused, usages};
use crate::questions::{Asker, Question, TABLE};
use crate::recordings::Guest;
use crate::report::{Target, number, percentile};
use crate::services::{Pacing, Script, Service, await_length};
use crate::{Bench, count, positive, seconds};

const AT_ONCE: usize = 16;
/// By then each first request has had its checkpoint, and its graph has been tidied.
const SETTLING_TIME: Duration = Duration::from_secs(45);
const FAULT_LASTS: Duration = Duration::from_secs(10);
/// Every other search ends so long before the present, and so need not wait for saves.
const SAVED_AGE: Duration = Duration::from_secs(15);
const ROLES: [&str; 4] = ["node", "etcd", "gateway", "storage"];

#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    /// How many small services there are
    #[arg(long, value_name = "N", default_value = "300", value_parser = count)]
    services: usize,
    /// Routing servers at the design's rate, beside those
    #[arg(long, value_name = "N", default_value = "3")]
    busy: usize,
    /// Requests a second of the first small service. The k-th has a k-th of that
    #[arg(long, value_name = "RATE", default_value = "10", value_parser = positive)]
    top_rate: f64,
    /// How long the idle services are metered
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = seconds)]
    idle: Duration,
    /// How long they then serve
    #[arg(long, value_name = "SECONDS", default_value = "1200", value_parser = seconds)]
    seconds: Duration,
    /// Any node but the last is killed or paused so often, for up to ten seconds
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = seconds)]
    fault_every: Duration,
    #[command(flatten)]
    pacing: Pacing,
    #[command(flatten)]
    shape: Shape,
}

/// What the cluster has used since it began.
struct Meter {
    at: Instant,
    etcd_requests: f64,
    /// For each of the [`ROLES`].
    core_seconds: [f64; 4],
}

/// What was seen while the services served.
struct Seen {
    lags: Vec<(Lags, f64)>,
    searches: Vec<Searched>,
    queries: Vec<f64>,
    of_busy: Vec<Outcome>,
    faults: usize,
}

pub(super) async fn run(bench: &mut Bench, options: &Options) -> Result<()> {
    let mut script = None;
    if options.busy > 0 {
        bench.instructions = (options.pacing.rate() * options.seconds.as_secs_f64()) as u64;
        let whole = bench.generate_with_traffic(&[Guest::ROUTING], bench.instructions).await?;
        script = Some(Script::of(bench, whole[0].clone()).await?);
    }
    let cluster = options.shape.start(bench, &bench.measured).await?;
    let start = async |number| {
        let shop = Shop::start(&cluster, number, &bench.scratch).await?;
        shop.ask().await?;
        await_length(&cluster, &shop.name, |it| it.facts.outputs.0 > 0).await.map(|_| shop)
    };
    let shops = stream::iter(0..options.services).map(start).buffered(2 * AT_ONCE);
    let shops: Vec<Shop> = shops.try_collect().await?;
    eprintln!("{} services have started", shops.len());
    bench.report.line(format_args!(
        "{cluster}; {} services and {} busy",
        shops.len(),
        options.busy
    ));
    sleep(SETTLING_TIME).await;
    meter_idleness(bench, &cluster, &shops, options.idle).await?;

    let mut busy = Vec::new();
    for (number, script) in script.iter().cycle().take(options.busy).enumerate() {
        let (name, every) = (format!("routing-{number}"), options.pacing.checkpoint_every as u64);
        let every = every + number as u64;
        busy.push(Service::start(&cluster, script.clone(), name, every, &bench.scratch).await?);
    }
    let seen = serve(bench, &cluster, options, &shops, &mut busy).await?;
    report(bench, &seen);

    let finished = stream::iter(&shops).map(|shop| shop.finish(&cluster));
    finished.buffer_unordered(AT_ONCE).try_collect::<()>().await?;
    for service in busy {
        let whole = service.finish(bench, &cluster).await?;
        cluster.call().args(["replay", &whole.facts.id]).text().await?;
    }
    let (runs, answers) = (shops.len() + options.busy, seen.searches.len() + seen.queries.len());
    bench
        .report
        .line(format_args!("all {runs} runs replay; all {answers} answers about shops are right"));
    drop(cluster);
    bench.checker.check(None, seen.of_busy.iter().map(Outcome::pair)).await
}

async fn meter_idleness(
    bench: &mut Bench,
    cluster: &Cluster,
    shops: &[Shop],
    time: Duration,
) -> Result<()> {
    let before = Meter::read(cluster.local()?).await?;
    sleep(time).await;
    let (requests, cores) = Meter::read(cluster.local()?).await?.rates_since(&before);
    let report = &mut bench.report;
    report.figure("idle", "etcd's requests a second", requests, "".into(), Target::AtMost(300.0));
    report.figure("idle", "the nodes' cores", cores[0], others(cores), Target::AtMost(1.0));
    let found = asking::search(cluster, shops, Duration::ZERO, &mut bench.random).await?;
    let from = if found.is_complete { "" } else { "incomplete" };
    bench.report.figure(
        "idle",
        "a search up to now, s",
        found.seconds,
        from.into(),
        Target::AtMost(3.0),
    );
    Ok(())
}

async fn serve(
    bench: &mut Bench,
    cluster: &Arc<Cluster>,
    options: &Options,
    shops: &[Shop],
    busy: &mut [Service],
) -> Result<Seen> {
    let (local, end, seed) =
        (cluster.local()?, Instant::now() + options.seconds, bench.random.random::<u64>());
    let random = |number: u64| StdRng::seed_from_u64(number ^ seed);
    let (before, spared) = (Meter::read(local).await?, local.with_role("node").await?.pop());
    let spared = Vec::from_iter(spared.iter().flat_map(|node| node.pid()));
    let script = busy.first().map(|service| service.script.clone());
    let serving = shops.iter().zip(1u32..).map(|(shop, rank)| {
        shop.serve(options.top_rate / f64::from(rank), end, seed ^ u64::from(rank))
    });
    let growing = busy.iter_mut().map(|service| service.grow_to(u64::MAX, options.pacing.rate()));
    let lags = every(Duration::from_secs(1), end, async |_| {
        Ok((asking::lags(cluster, shops).await?, usages(&spared)[0].memory_bytes))
    });
    let searches = every(Duration::from_secs(7), end, async |turn| {
        asking::search(cluster, shops, SAVED_AGE * (turn % 2) as u32, &mut random(turn << 16)).await
    });
    let queries = every(Duration::from_secs(3), end, async |turn| {
        // The busier a service is, the more it is asked about.
        let among = &shops[..shops.len().div_ceil(1 << (turn % 6))];
        asking::query(cluster, among.choose(&mut random(turn << 32)).expect("there is one")).await
    });
    let of_busy = async {
        let Some(script) = &script else { return Ok(Vec::new()) };
        let ask = async |turn| ask_busy(cluster, script, turn % options.busy as u64).await;
        every(Duration::from_secs(20), end, ask).await
    };
    let lasts = FAULT_LASTS.min(options.fault_every / 2);
    let faults = every(options.fault_every, end, async |turn| fail(local, turn, lasts).await);
    let (_, _, lags, searches, queries, of_busy, faults) = tokio::try_join!(
        try_join_all(serving),
        try_join_all(growing),
        lags,
        searches,
        queries,
        of_busy,
        faults
    )?;
    let (requests, cores) = Meter::read(local).await?.rates_since(&before);
    // A node that was killed has taken its count with it.
    bench.report.figure(
        "serving",
        "etcd's requests a second",
        requests,
        others(cores),
        Target::None,
    );
    Ok(Seen { lags, searches, queries, of_busy, faults: faults.len() })
}

/// The turns begin `period` apart, or one after another if they take longer.
async fn every<T>(
    period: Duration,
    end: Instant,
    work: impl AsyncFn(u64) -> Result<T>,
) -> Result<Vec<T>> {
    let (mut due, mut outcomes) = (Instant::now() + period / 2, Vec::new());
    while due < end {
        sleep_until(due).await;
        outcomes.push(work(outcomes.len() as u64).await?);
        due = Instant::now().max(due + period);
    }
    Ok(outcomes)
}

async fn fail(local: &Local, turn: u64, lasts: Duration) -> Result<()> {
    let nodes = local.with_role("node").await?;
    let victim = &nodes[turn as usize % (nodes.len() - 1).max(1)];
    if turn % 2 == 1 {
        let _paused = Paused::new(victim.pid()?)?;
        sleep(lasts).await;
        return Ok(());
    }
    tokio::join!(local.kill(victim), sleep(lasts)).0?;
    local.start(victim).await
}

/// Its answer is the same in the whole run, where it is checked.
async fn ask_busy(cluster: &Arc<Cluster>, script: &Script, service: u64) -> Result<Outcome> {
    let name = format!("routing-{service}");
    let length = await_length(cluster, &name, |length| length.facts.outputs.0 > 0).await?;
    let newest = format!("--outputs={}", length.facts.outputs.0 - 1);
    let output = script.whole.events(&[&newest], 1).await?.remove(0);
    let question = Asker::new(&script.whole).await?.sources_of(output, TABLE);
    let recording = question.recording.length(cluster, &length.id);
    let timed = cluster.ask(&Question { recording, ..question.clone() }).await;
    Ok(Outcome { question, arrival: 0.0, timed })
}

fn report(bench: &mut Bench, Seen { lags, searches, queries, of_busy, faults }: &Seen) {
    let report = &mut bench.report;
    report.line(format_args!("{faults} faults"));
    let thirds = [0, 1, 2].map(|third| &lags[lags.len() * third / 3..lags.len() * (third + 1) / 3]);
    let spread = |values: Vec<f64>| {
        let [median, most] = [50, 100].map(|it| number(percentile(values.iter().copied(), it)));
        (percentile(values, 99), format!("median {median}, longest {most}"))
    };
    type Side = fn(&Lags) -> &Vec<f64>;
    let sides: [(&str, Side, _); 2] = [
        ("request to save", |lags| &lags.of_saves, Target::None),
        ("save to graph", |lags| &lags.of_links, Target::AtMost(5.0)),
    ];
    for (what, side, target) in sides {
        let of = |lags: &[(Lags, f64)]| {
            spread(lags.iter().flat_map(|it| side(&it.0)).copied().collect())
        };
        let by_third = thirds.map(|third| number(of(third).0)).join(", ");
        let from = format!("{}; by thirds {by_third}", of(lags).1);
        report.figure("serving", &format!("lag, {what}, p99, s"), of(lags).0, from, target);
    }
    let memory = |third: usize| percentile(thirds[third].iter().map(|it| it.1 / 1e6), 50);
    let what = "a node's memory, last third / middle";
    report.ratio("serving", what, [memory(2), memory(1)], "MB", Target::AtMost(1.2));
    for (first, what) in [(0, "a search up to now"), (1, "a search up to 15 s ago")] {
        let found = Vec::from_iter(searches.iter().skip(first).step_by(2));
        let seconds = |percent| percentile(found.iter().map(|it| it.seconds), percent);
        let whole = found.iter().filter(|it| it.is_complete).count();
        let from = format!("longest {}; {whole} of {} complete", number(seconds(100)), found.len());
        report.figure(
            "serving",
            &format!("{what}, median, s"),
            seconds(50),
            from,
            Target::AtMost(3.0),
        );
    }
    let of_busy = of_busy.iter().map(|outcome| outcome.timed.wait()).collect();
    for (what, waits) in [("a small service", queries.clone()), ("a busy one", of_busy)] {
        let (p99, from) = spread(waits);
        report.figure("serving", &format!("a query about {what}, p99, s"), p99, from, Target::None);
    }
}

fn others(cores: [f64; 4]) -> String {
    format!("cores: etcd {}, the store {}", number(cores[1]), number(cores[2] + cores[3]))
}

impl Meter {
    async fn read(local: &Local) -> Result<Meter> {
        let (processes, sheets) = (local.processes().await?, local.etcd_metrics().await?);
        let requests =
            sheets.iter().map(|(_, sheet)| metric(sheet, "grpc_server_msg_received_total"));
        let core_seconds = ROLES.map(|role| {
            let own = processes.iter().filter(|it| it.role == role).flat_map(|it| it.pid());
            usages(&Vec::from_iter(own)).iter().map(|usage| usage.core_seconds).sum()
        });
        Ok(Meter { at: Instant::now(), etcd_requests: requests.sum(), core_seconds })
    }

    /// etcd's requests a second, and the cores of each of the [`ROLES`].
    fn rates_since(&self, before: &Meter) -> (f64, [f64; 4]) {
        let seconds = (self.at - before.at).as_secs_f64();
        let cores = |role: usize| (self.core_seconds[role] - before.core_seconds[role]) / seconds;
        ((self.etcd_requests - before.etcd_requests) / seconds, std::array::from_fn(cores))
    }
}
