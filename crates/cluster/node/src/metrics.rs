//! A node's metrics. Most are read from their owners when Prometheus asks.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use contrail_api::{ErrorCode, Follower, Progress, QueryState};
use contrail_engine::{SeriesStatistics, Statistics};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use rustix::time::{ClockId, clock_gettime};
use tokio::time::timeout;

use crate::Node;
use crate::health::HealthCondition;

const ETCD_TIMEOUT: Duration = Duration::from_millis(500);

type Label = [(&'static str, &'static str); 1];

/// Each event is counted on one node, so sums over the cluster are right.
pub(crate) struct QueryMetrics {
    pub(crate) accepted: Counter,
    pub(crate) refused: Counter,
    pub(crate) taken_over: Counter,
    pub(crate) streams: Gauge,
    pub(crate) failed: FailureCounts,
    ended: Family<Label, Counter>,
    core_seconds: Counter<f64, AtomicU64>,
    answer_bytes: Counter,
    seconds: Family<Label, Histogram>,
}

/// Failed queries, by the code of their error.
#[derive(Clone)]
pub(crate) struct FailureCounts(Family<Label, Counter>);

/// The codes that an operator may have to act on. The rest are counted as `other`.
const FAILURE_CODES: [(ErrorCode, &str); 5] = [
    (ErrorCode::BadRecording, "bad_recording"),
    (ErrorCode::Crashed, "crashed"),
    (ErrorCode::Internal, "internal"),
    (ErrorCode::OverBudget, "over_budget"),
    (ErrorCode::StoreFailed, "store_failed"),
];

/// Sums by two labels.
type Sums = Family<[(&'static str, String); 2], Counter<f64, AtomicU64>>;

/// A registry that lives for one scrape.
#[derive(Default)]
struct Sheet(Registry);

impl Default for QueryMetrics {
    fn default() -> QueryMetrics {
        let (accepted, refused, taken_over, ended, core_seconds, answer_bytes) = Default::default();
        // From 4 ms to over an hour.
        let seconds = Family::<_, _>::new_with_constructor(|| {
            Histogram::new(exponential_buckets(0.004, 2.0, 21))
        });
        let streams = Gauge::default();
        QueryMetrics {
            accepted,
            refused,
            taken_over,
            streams,
            failed: FailureCounts::new(),
            ended,
            core_seconds,
            answer_bytes,
            seconds,
        }
    }
}

impl FailureCounts {
    /// Each count starts at 0, or Prometheus would not see its first increase.
    fn new() -> FailureCounts {
        let counts = Family::<Label, Counter>::default();
        for name in FAILURE_CODES.map(|(_, name)| name).into_iter().chain(["other"]) {
            counts.get_or_create(&[("code", name)]).inc_by(0);
        }
        FailureCounts(counts)
    }

    pub(crate) fn count(&self, code: ErrorCode) {
        let named = FAILURE_CODES.iter().find(|(known, _)| *known == code);
        self.0.get_or_create(&[("code", named.map_or("other", |(_, name)| name))]).inc();
    }
}

impl QueryMetrics {
    pub(crate) fn count_ending(&self, state: QueryState) {
        self.ended.get_or_create(&[("state", state.name())]).inc();
    }

    pub(crate) fn measure(&self, progress: &Progress, wait: Duration) {
        self.core_seconds.inc_by(progress.core_seconds);
        self.answer_bytes.inc_by(progress.answer_bytes.0);
        let warmth = [("warmth", progress.warmth.name())];
        self.seconds.get_or_create(&warmth).observe(wait.as_secs_f64());
    }

    fn register(&self, registry: &mut Registry) {
        registry.register("queries_accepted", "Queries saved", self.accepted.clone());
        registry.register("queries_refused", "Queries refused as busy", self.refused.clone());
        registry.register("queries_taken_over", "Later attempts begun", self.taken_over.clone());
        registry.register("queries_ended", "Queries ended", self.ended.clone());
        registry.register("queries_failed", "Queries failed", self.failed.0.clone());
        registry.register("query_core_seconds", "CPU of ended queries", self.core_seconds.clone());
        registry.register("answer_bytes", "Text of ended queries", self.answer_bytes.clone());
        registry.register("query_seconds", "From submission to the end", self.seconds.clone());
    }
}

pub(crate) async fn render(node: &Node, is_for_administrator: bool) -> String {
    let (space, etcd_bytes) =
        tokio::join!(node.storage.catalog.space(), timeout(ETCD_TIMEOUT, node.etcd.measure()));
    let mut sheet = Sheet::default();
    sheet.process();
    node.queries.metrics.register(sheet.0.sub_registry_with_prefix("contrail"));
    let known = node.roster.with_known(|members| members.len());
    sheet.gauge("members_known", "Read for the queries coordinated here", known as u64);
    sheet.gauge("queries_coordinated", "Running here", node.queries.coordinated() as u64);
    sheet.gauge("result_streams", "Open to clients", node.queries.metrics.streams.get() as u64);

    let (traffic, read) = (node.links.traffic(), |count: &AtomicU64| count.load(Ordering::Relaxed));
    sheet.counter("peer_sent_bytes", "Sent to other engines", read(&traffic.sent_bytes));
    sheet.counter("peer_sent_messages", "Sent to other engines", read(&traffic.sent_messages));
    sheet.counter("peer_dropped_messages", "Never sent", read(&traffic.dropped_messages));
    sheet.counter("peer_connections", "Made to other engines", read(&traffic.connections));
    sheet.gauge("peer_links", "Open to other engines", node.links.open() as u64);

    let chunks = node.storage.shelf.chunks().statistics();
    sheet.counter("chunk_reads", "From the cache or the store", chunks.reads);
    sheet.counter("chunk_fetches", "From the store", chunks.fetches);
    sheet.counter("chunk_fetched_bytes", "From the store", chunks.fetched_bytes);
    let fetching = ConstCounter::new(chunks.fetch_milliseconds as f64 / 1000.0);
    sheet.0.register("contrail_chunk_fetch_seconds", "Of all fetches", fetching);
    sheet.gauge("chunk_cache_bytes", "On disk", chunks.disk_bytes);
    let graphs = node.engine.statistics().graphs;
    sheet.counter("graph_fetches", "Requests to the store", graphs.requests);
    sheet.counter("graph_fetched_bytes", "From the store", graphs.fetched_bytes);
    sheet.gauge("graph_cache_bytes", "On disk", graphs.cache_bytes);
    sheet.counter("gateway_failovers", "Failed or overtaken", node.storage.gateways.failovers());
    let (open, open_bytes) = node.storage.shelf.load();
    sheet.gauge("open_recordings", "Kept open here", open);
    sheet.gauge("open_recording_bytes", "Their programs, manifests and code", open_bytes);
    if let Some(space) = space {
        let is_full = space.fullness() >= contrail_settings::Fullness::NoUploads;
        sheet.gauge("store_full", "1 while all uploads are refused", is_full.into());
        let ratio = ConstGauge::new(space.used_ratio);
        sheet.0.register("contrail_store_used_ratio", "With room kept for a lost host", ratio);
    }

    if let Ok(Ok(bytes)) = etcd_bytes {
        sheet.gauge("etcd_database_bytes", "Of one member, to compare with its quota", bytes);
    }
    sheet.gauge(
        "etcd_full",
        "1 while etcd refuses writes",
        (*node.etcd.fullness().borrow()).into(),
    );
    sheet.counter(
        "etcd_damaged_reads",
        "Damaged values that members gave",
        node.etcd.damaged_reads(),
    );
    sheet.health(node);
    sheet.followers(node).await;
    sheet.watches(node);
    let statistics = node.engine.statistics();
    sheet.engine(&statistics);
    if is_for_administrator {
        sheet.series(&statistics.series);
    }
    let mut text = String::new();
    prometheus_client::encoding::prometheus_text::encode(&mut text, &sheet.0)
        .expect("a string takes any text");
    text
}

impl Sheet {
    fn process(&mut self) {
        let cpu = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
        self.0.register(
            "process_cpu_seconds",
            "User and system",
            ConstCounter::new(cpu.as_secs_f64()),
        );
        let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        for (field, name, help) in [
            ("VmRSS:", "process_resident_memory_bytes", "Now"),
            ("VmHWM:", "process_resident_memory_peak_bytes", "Since the start"),
        ] {
            let kibibytes = status.split_whitespace().skip_while(|&word| word != field).nth(1);
            if let Some(kibibytes) = kibibytes.and_then(|text| text.parse::<i64>().ok()) {
                self.0.register(name, help, ConstGauge::new(kibibytes << 10));
            }
        }
    }

    /// A node that lacks etcd cannot check a token, so it shows that by refusing the whole scrape.
    fn health(&mut self, node: &Node) {
        let conditions = Family::<Label, Gauge>::default();
        for (condition, name) in [
            (HealthCondition::NoStore, "no_store"),
            (HealthCondition::NoPeers, "no_peers"),
            (HealthCondition::Slow, "slow"),
            (HealthCondition::SlowerThanPeers, "slower_than_peers"),
        ] {
            let is_present = node.health.has(&[condition]);
            conditions.get_or_create(&[("condition", name)]).set(is_present.into());
        }
        let is_denied = node.storage.gateways.is_denied();
        conditions.get_or_create(&[("condition", "store_denied")]).set(is_denied.into());
        self.0.register("contrail_degraded", "1 while this node has the condition", conditions);
    }

    /// The first member shows every run's lag, since a run may have no follower to show its own. Names are
    /// not for every reader of metrics, so a run goes by its claim.
    async fn followers(&mut self, node: &Node) {
        self.gauge(
            "followers",
            "The runs that this node links as they arrive",
            node.followers.count() as u64,
        );
        let lags = Family::<[(&str, String); 2], Gauge<f64, AtomicU64>>::default();
        let (mut stopped, mut longest) = (0, 0.0_f64);
        if node.roster.place_for_duties() == Some(0)
            && let Ok(Ok(followers)) = timeout(ETCD_TIMEOUT, node.streams.followers()).await
        {
            for Follower { claim, policy, lag_seconds, node, stopped: reason, .. } in followers {
                (stopped, longest) =
                    (stopped + u64::from(reason.is_some()), longest.max(lag_seconds));
                if node.is_some() || lag_seconds > 0.0 {
                    lags.get_or_create(&[("claim", claim), ("policy", policy)]).set(lag_seconds);
                }
            }
        }
        self.0.register(
            "contrail_follower_lag_seconds",
            "Since the oldest unlinked length was saved",
            lags,
        );
        self.0.register(
            "contrail_followers_longest_lag_seconds",
            "Of all runs, on one node",
            ConstGauge::new(longest),
        );
        self.gauge("followers_stopped", "Runs that are linked no further, on one node", stopped);
    }

    fn watches(&mut self, node: &Node) {
        let all = *node.watches.statistics.lock().unwrap();
        self.gauge("watches", "That have not ended, on one node", all.watching);
        self.gauge("watches_behind", "By over a minute, on one node", all.behind);
        self.gauge("watch_alerts_undelivered", "Not accepted by their webhooks", all.undelivered);
        self.0.register("contrail_watch_alerts", "Raised here", node.watches.alerts.clone());
    }

    fn engine(&mut self, statistics: &Statistics) {
        let load = statistics.load;
        self.gauge("queries_served", "Jobs that may use this worker", load.jobs as u64);
        self.gauge(
            "cores_wanted",
            "By the jobs that are planned or refused here",
            statistics.cores_wanted,
        );
        self.gauge("tasks_running", "Tasks that have a core", load.tasks_running as u64);
        self.gauge("tasks_waiting", "Tasks that wait or are suspended", load.tasks_waiting as u64);
        self.gauge("reserved_memory_bytes", "Reserved for executors", load.reserved_bytes);
        self.gauge("epochs_replaying", "Not sealed yet", load.replays as u64);
        self.gauge("summaries", "Held here", load.summaries as u64);
        self.gauge("summaries_bytes", "On disk", load.summary_bytes);
        self.gauge("scratch_bytes", "The other files of jobs", load.scratch_bytes);
        self.gauge("executors_sick", "1 while probes fail", u64::from(statistics.is_sick));
        self.counter("executors_lost", "Crashed or out of memory", statistics.executors_lost);
        self.counter("instructions_logged", "In sealed epochs", statistics.instructions_logged);
        let cpu = Family::<Label, Counter<f64, AtomicU64>>::default();
        for (name, tasks) in &statistics.tasks {
            cpu.get_or_create(&[("phase", name)]).inc_by(tasks.cpu.as_secs_f64());
        }
        let total = Counter::<f64, AtomicU64>::default();
        total.inc_by(statistics.tasks.values().map(|tasks| tasks.cpu.as_secs_f64()).sum());
        self.0.register("contrail_executor_cpu_seconds", "Of all executors", total);
        self.0.register("contrail_phase_cpu_seconds", "Of the engine's tasks", cpu);
        self.fate_of_work(statistics);
    }

    fn fate_of_work(&mut self, statistics: &Statistics) {
        let settled = Sums::default();
        for (&(work, fate), cpu) in &statistics.settled {
            let labels = [("work", work.into()), ("fate", fate.name().into())];
            settled.get_or_create(&labels).inc_by(cpu.as_secs_f64());
        }
        self.0.register("contrail_settled_cpu_seconds", "By what became of the work", settled);
        let scouts = ConstCounter::new(statistics.scouts_given_up.as_secs_f64());
        self.0.register("contrail_scouts_given_up_cpu_seconds", "Before another method", scouts);
    }

    /// These name recordings, which other readers of the metrics may not know of.
    fn series(&mut self, all: &[SeriesStatistics]) {
        let mut of_series = |name: &str, help: &str, figure: fn(&SeriesStatistics) -> f64| {
            let sums = Sums::default();
            for series in all {
                let (recording, policy) = (hex::encode(series.recording), series.policy.name());
                let labels = [("recording", recording), ("policy", policy.into())];
                sums.get_or_create(&labels).inc_by(figure(series));
            }
            self.0.register(format!("contrail_series_{name}"), help, sums);
        };
        of_series("cpu_seconds", "Of its replays", |it| it.cpu.as_secs_f64());
        of_series("summaries", "Sealed", |it| it.summaries as f64);
        of_series("instructions_logged", "In sealed epochs", |it| it.instructions_logged as f64);
        of_series("instructions_evicted", "In evicted epochs", |it| it.instructions_evicted as f64);
    }

    fn counter(&mut self, name: &str, help: &str, value: u64) {
        self.0.register(format!("contrail_{name}"), help, ConstCounter::new(value));
    }

    fn gauge(&mut self, name: &str, help: &str, value: u64) {
        self.0.register(format!("contrail_{name}"), help, ConstGauge::new(value as i64));
    }
}
