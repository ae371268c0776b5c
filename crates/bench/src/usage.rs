//! What the nodes use, by their own metrics, so that any cluster can be measured.

use std::time::Duration;

use anyhow::Result;
use contrail_client::Client;
use contrail_settings::ClientSettings;
use futures::future::join_all;

const SAMPLE_EVERY: Duration = Duration::from_millis(250);
/// A node that is down or paused is left out of a sample after this long.
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(1);
const CPU_SECONDS: &str = "process_cpu_seconds_total";
const RESIDENT_BYTES: &str = "process_resident_memory_bytes";
const SENT_BYTES: &str = "contrail_peer_sent_bytes_total";

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Usage {
    pub(crate) core_seconds: f64,
    /// From node to node.
    pub(crate) sent_bytes: f64,
    pub(crate) node_peak_bytes: f64,
    pub(crate) cluster_peak_bytes: f64,
}

#[derive(Debug)]
pub(crate) struct Meter {
    /// Each node, and its counters as last seen.
    nodes: Vec<(Client, Option<Sample>)>,
    usage: Usage,
}

#[derive(Clone, Copy, Debug, Default)]
struct Sample {
    cpu_seconds: f64,
    resident_bytes: f64,
    sent_bytes: f64,
}

impl Meter {
    /// Fails if no node has the metrics, so that a run never reports zeros for them.
    pub(crate) async fn start(settings: &ClientSettings, urls: Vec<String>) -> Result<Meter> {
        let node = |url| {
            Ok((Client::new(&ClientSettings { nodes: vec![url], ..settings.clone() })?, None))
        };
        let nodes = urls.into_iter().map(node).collect::<Result<_>>()?;
        let mut meter = Meter { nodes, usage: Usage::default() };
        meter.sample().await;
        anyhow::ensure!(
            meter.nodes.iter().any(|(_, seen)| seen.is_some()),
            "no node gives the metrics {CPU_SECONDS}, {RESIDENT_BYTES} and {SENT_BYTES}"
        );
        Ok(meter)
    }

    /// Samples until `work` is done.
    pub(crate) async fn during<T>(mut self, work: impl Future<Output = T>) -> (T, Usage) {
        let sampling = async {
            loop {
                tokio::time::sleep(SAMPLE_EVERY).await;
                self.sample().await;
            }
        };
        let output = tokio::select! { output = work => output, never = sampling => never };
        self.sample().await;
        (output, self.usage)
    }

    async fn sample(&mut self) {
        let read = async |(client, _): &(Client, _)| {
            Sample::parse(&tokio::time::timeout(SAMPLE_TIMEOUT, client.metrics()).await.ok()?.ok()?)
        };
        let samples = join_all(self.nodes.iter().map(read)).await;
        let (usage, mut resident_bytes) = (&mut self.usage, 0.0);
        for ((_, seen), sample) in self.nodes.iter_mut().zip(samples) {
            let Some(now) = sample else { continue };
            let before = seen.replace(now).unwrap_or(now);
            let has_restarted = now.cpu_seconds < before.cpu_seconds;
            let before = if has_restarted { Sample::default() } else { before };
            usage.core_seconds += now.cpu_seconds - before.cpu_seconds;
            usage.sent_bytes += (now.sent_bytes - before.sent_bytes).max(0.0);
            usage.node_peak_bytes = usage.node_peak_bytes.max(now.resident_bytes);
            resident_bytes += now.resident_bytes;
        }
        usage.cluster_peak_bytes = usage.cluster_peak_bytes.max(resident_bytes);
    }
}

impl Sample {
    fn parse(metrics: &str) -> Option<Sample> {
        // A metric has one line for each set of labels.
        let total = |name: &str| {
            let lines = metrics.lines().filter_map(|line| line.strip_prefix(name));
            let values = lines.filter(|rest| rest.starts_with([' ', '{']));
            let values = values.filter_map(|rest| rest.rsplit(' ').next()?.parse::<f64>().ok());
            values.reduce(|sum, value| sum + value)
        };
        Some(Sample {
            cpu_seconds: total(CPU_SECONDS)?,
            resident_bytes: total(RESIDENT_BYTES)?,
            sent_bytes: total(SENT_BYTES)?,
        })
    }
}
