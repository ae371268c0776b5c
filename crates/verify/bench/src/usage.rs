//! What the nodes use, by their own metrics, so that any cluster can be measured.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use contrail_client::Client;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::fleet::Fleet;

const SAMPLE_EVERY: Duration = Duration::from_millis(250);
/// A node that is down or paused is left out of a sample after this long.
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(1);
/// A node that misses this many samples in a row is out, and not merely busy.
const OUTAGE_SAMPLES: u32 = 3;
const CPU_SECONDS: &str = "process_cpu_seconds_total";
const PHASE_PREFIX: &str = "contrail_phase_cpu_seconds_total{phase=\"";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Usage {
    pub(crate) core_seconds: f64,
    pub(crate) phase_core_seconds: BTreeMap<String, f64>,
    /// From node to node.
    pub(crate) sent_bytes: f64,
    /// From the store.
    pub(crate) fetched_bytes: f64,
    pub(crate) fetches: f64,
    pub(crate) fetch_seconds: f64,
    pub(crate) gateway_failovers: f64,
    pub(crate) node_peak_bytes: f64,
    pub(crate) cluster_peak_bytes: f64,
    pub(crate) summary_peak_bytes: f64,
    /// How often a node fell silent or started again.
    pub(crate) outages: u32,
    /// At each sample: the seconds, core-seconds and fetched bytes so far.
    pub(crate) timeline: Vec<[f64; 3]>,
}

#[derive(Debug)]
pub(crate) struct Meter {
    nodes: Vec<Watched>,
    start: Instant,
    usage: Usage,
}

#[derive(Debug)]
struct Watched {
    client: Client,
    seen: Option<Metrics>,
    samples_missed: u32,
}

/// One node's figures, by name and labels.
#[derive(Clone, Debug, Default)]
pub(crate) struct Metrics(BTreeMap<String, f64>);

impl Meter {
    /// Fails if no node has the metrics, so that a run never reports zeros for them.
    pub(crate) async fn start(fleet: &Fleet) -> Result<Meter> {
        let watch = |(_, client): &(_, Client)| Watched {
            client: client.clone(),
            seen: None,
            samples_missed: 0,
        };
        let nodes = fleet.nodes.iter().map(watch).collect();
        let mut meter = Meter { nodes, start: Instant::now(), usage: Usage::default() };
        meter.sample().await;
        let mut seen = meter.nodes.iter().filter_map(|node| node.seen.as_ref());
        ensure!(seen.any(|seen| seen.get(CPU_SECONDS) > 0.0), "no node gives {CPU_SECONDS}");
        Ok(Meter { start: Instant::now(), usage: Usage::default(), ..meter })
    }

    /// Samples until `work` is done.
    pub(crate) async fn during<T>(mut self, work: impl Future<Output = T>) -> (T, Usage) {
        let sampling = async {
            loop {
                sleep(SAMPLE_EVERY).await;
                self.sample().await;
            }
        };
        let output = tokio::select! { output = work => output, never = sampling => never };
        self.sample().await;
        (output, self.usage)
    }

    async fn sample(&mut self) {
        let read = async |node: &Watched| {
            Some(Metrics::parse(&timeout(SAMPLE_TIMEOUT, node.client.metrics()).await.ok()?.ok()?))
        };
        let seconds = self.start.elapsed().as_secs_f64();
        let samples = join_all(self.nodes.iter().map(read)).await;
        let (usage, mut resident_bytes, mut summary_bytes) = (&mut self.usage, 0.0, 0.0);
        for (node, sample) in self.nodes.iter_mut().zip(samples) {
            let Some(now) = sample else {
                node.samples_missed += 1;
                usage.outages += u32::from(node.samples_missed == OUTAGE_SAMPLES);
                continue;
            };
            let mut before = node.seen.replace(now.clone()).unwrap_or_else(|| now.clone());
            if now.get(CPU_SECONDS) < before.get(CPU_SECONDS) {
                usage.outages += u32::from(node.samples_missed < OUTAGE_SAMPLES);
                before = Metrics::default();
            }
            node.samples_missed = 0;
            usage.add(&before, &now);
            let own_bytes = now.get("process_resident_memory_bytes");
            usage.node_peak_bytes = usage.node_peak_bytes.max(own_bytes);
            resident_bytes += own_bytes;
            summary_bytes += now.get("contrail_summary_bytes");
        }
        usage.cluster_peak_bytes = usage.cluster_peak_bytes.max(resident_bytes);
        usage.summary_peak_bytes = usage.summary_peak_bytes.max(summary_bytes);
        usage.timeline.push([seconds, usage.core_seconds, usage.fetched_bytes]);
    }
}

impl Usage {
    fn add(&mut self, before: &Metrics, now: &Metrics) {
        let growth = |name: &str| (now.get(name) - before.get(name)).max(0.0);
        self.core_seconds += growth(CPU_SECONDS);
        self.sent_bytes += growth("contrail_peer_sent_bytes_total");
        self.fetched_bytes += growth("contrail_chunk_fetched_bytes_total");
        self.fetches += growth("contrail_chunk_fetches_total");
        self.fetch_seconds += growth("contrail_chunk_fetch_milliseconds_total") / 1000.0;
        self.gateway_failovers += growth("contrail_gateway_failovers_total");
        for name in now.0.keys() {
            let phase = name.strip_prefix(PHASE_PREFIX).and_then(|rest| rest.strip_suffix("\"}"));
            if let Some(phase) = phase.filter(|_| growth(name) > 0.0) {
                *self.phase_core_seconds.entry(phase.into()).or_default() += growth(name);
            }
        }
    }
}

impl fmt::Display for Usage {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let size = |bytes: f64| ByteSize(bytes as u64);
        write!(out, "core-seconds: {:.1} in all", self.core_seconds)?;
        for (phase, seconds) in &self.phase_core_seconds {
            write!(out, ", {phase} {seconds:.1}")?;
        }
        write!(
            out,
            "\npeak memory: {} on one node, {} on all; summaries, with those on disk: {}\n\
             read: {} in {} chunks of {:.2} s each, with {} changes of gateway; sent: {} between nodes",
            size(self.node_peak_bytes),
            size(self.cluster_peak_bytes),
            size(self.summary_peak_bytes),
            size(self.fetched_bytes),
            self.fetches,
            self.fetch_seconds / self.fetches.max(1.0),
            self.gateway_failovers,
            size(self.sent_bytes),
        )
    }
}

impl Metrics {
    pub(crate) fn parse(text: &str) -> Metrics {
        let figure = |line: &str| {
            let (name, value) = line.rsplit_once(' ').filter(|_| !line.starts_with('#'))?;
            Some((name.to_owned(), value.parse().ok()?))
        };
        Metrics(text.lines().filter_map(figure).collect())
    }

    /// Zero for one that the node lacks, as an older version may.
    pub(crate) fn get(&self, name: &str) -> f64 {
        self.0.get(name).copied().unwrap_or_default()
    }
}
