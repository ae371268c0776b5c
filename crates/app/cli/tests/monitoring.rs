//! The files in `deploy/monitoring`, under promtool and under a real Prometheus on a real cluster.

#[path = "one_machine/harness.rs"]
#[expect(dead_code, reason = "this test generates its recording")]
mod harness;

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    process::{Child, Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use contrail_client::Client;
use contrail_launcher::testing::TestCluster;
use serde_json::{Value, json};

use crate::harness::Folder;

const PROGRAM: &str = env!("CARGO_BIN_EXE_contrail");
const FILES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../deploy/monitoring");
const RULES: &str = include_str!("../../../../deploy/monitoring/rules.yml");
const RULE_TESTS: &str = include_str!("../../../../deploy/monitoring/rules.test.yml");
const DASHBOARD: &str = include_str!("../../../../deploy/monitoring/dashboard.json");
const OPERATING: &str = include_str!("../../../../docs/operators/operating.md");
const MONITORING: &str = include_str!("../../../../docs/operators/monitoring.md");

/// What follows `key` on each line of the rules that has it.
fn in_rules(key: &str) -> impl Iterator<Item = &'static str> {
    RULES.lines().filter_map(move |line| line.trim().strip_prefix(key))
}

/// The first cell of each row of the first table after `heading`.
fn first_cells(page: &'static str, heading: &str) -> Vec<&'static str> {
    let lines = page.split_once(heading).unwrap().1.lines();
    let rows = lines.skip_while(|line| !line.starts_with("|-")).skip(1);
    rows.map_while(|row| Some(row.strip_prefix("| ")?.split_once(" |")?.0)).collect()
}

#[test]
fn promtool_sees_every_alert_fire() {
    Folder::new().ok(&format!("promtool test rules {FILES}/rules.test.yml >&2"));
    for alert in in_rules("- alert: ") {
        assert!(RULE_TESTS.contains(&format!("- alertname: {alert}\n")), "{alert} has no test");
    }
}

#[test]
fn every_failure_in_the_runbook_has_an_alert_or_a_reason_to_have_none() {
    let failures = first_cells(OPERATING, "## When things fail");
    let mut quotes: Vec<&str> = in_rules("runbook: ").flat_map(|rows| rows.split("; ")).collect();
    quotes.extend(first_cells(MONITORING, "## Failures with no alert"));
    for failure in &failures {
        let is_covered = quotes.iter().any(|quote| failure.starts_with(quote));
        assert!(
            is_covered,
            "neither rules.yml nor docs/operators/monitoring.md quotes {failure:?}"
        );
    }
    for quote in quotes {
        assert!(failures.iter().any(|row| row.starts_with(quote)), "the runbook lacks {quote:?}");
    }
}

/// The series that `expression` reads, each as a name with its matchers.
fn selectors(expression: &str) -> Vec<String> {
    let (mut found, mut rest) = (Vec::new(), expression);
    let is_in_name = |letter: char| letter.is_ascii_alphanumeric() || "_:".contains(letter);
    while let Some(start) = rest.find(is_in_name) {
        rest = &rest[start..];
        let (name, after) = rest.split_at(rest.find(|c| !is_in_name(c)).unwrap_or(rest.len()));
        let matchers = if after.starts_with('{') { after.find('}').unwrap() + 1 } else { 0 };
        // Functions aside, only the names of metrics have an underscore.
        if (name.contains('_') || name == "up") && !after.starts_with('(') {
            found.push(format!("{name}{}", &after[..matchers]));
        }
        rest = &after[matchers..];
    }
    found
}

fn expressions() -> Vec<String> {
    let dashboard: Value = serde_json::from_str(DASHBOARD).unwrap();
    let panels = dashboard["panels"].as_array().unwrap().iter();
    let targets = panels.flat_map(|panel| panel["targets"].as_array().unwrap());
    let all = targets.map(|target| target["expr"].as_str().unwrap());
    let panels = all.map(|expression| expression.replace("$__rate_interval", "1m"));
    panels.chain(in_rules("expr: ").map(str::to_owned)).collect()
}

struct Prometheus {
    process: Child,
    url: String,
}

impl Prometheus {
    /// Runs the project's own configuration, with the files listed in docs/operators/monitoring.md.
    fn start(cluster: &TestCluster, folder: &Folder) -> Prometheus {
        let node = cluster.node_settings(0).unwrap();
        let client = cluster.client_settings().unwrap();
        folder.ok(&format!(
            "cp {FILES}/rules.yml . && sed s/15s/1s/ {FILES}/prometheus.yml >prometheus.yml && \
             contrail token issue prometheus --cluster client.toml >token"
        ));
        // It gets no host's certificate or key, which would open etcd's data.
        folder.write("ca.pem", &client.ca_certificate);
        let token = "etcd-metrics-token";
        fs::copy(cluster.client_file().with_file_name(token), folder.path(token)).unwrap();
        let hosts = vec![serve_host_metrics(cluster)];
        for (file, urls) in
            [("nodes", client.nodes), ("etcd", cluster.etcd_metrics_urls()), ("hosts", hosts)]
        {
            let targets: Vec<_> = urls.iter().map(|url| url.replace("https://", "")).collect();
            folder.write(&format!("{file}.json"), json!([{ "targets": targets }]).to_string());
        }
        // No other cluster has this loopback address.
        let address = format!("{}:9090", node.api.listen.ip());
        let process = Command::new("prometheus")
            .args(["--config.file=prometheus.yml", "--storage.tsdb.path=data", "--log.level=warn"])
            .arg(format!("--web.listen-address={address}"))
            .current_dir(folder.path(""))
            .stdin(Stdio::null())
            .spawn()
            .expect("scripts/set-up test installs prometheus");
        Prometheus { process, url: format!("http://{address}/api/v1/query") }
    }

    async fn evaluate(&self, expression: &str) -> reqwest::Result<Value> {
        let request = reqwest::Client::builder().no_proxy().build()?.get(&self.url);
        request.query(&[("query", expression)]).send().await?.json().await
    }

    async fn await_series(&self, expression: &str) {
        let deadline = Instant::now() + Duration::from_secs(120);
        loop {
            let reply = self.evaluate(expression).await;
            if reply.as_ref().is_ok_and(|reply| reply["data"]["result"][0].is_object()) {
                return;
            }
            assert!(Instant::now() < deadline, "nothing fits {expression}: {reply:?}");
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    }
}

impl Drop for Prometheus {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

fn host_metrics(folder: &std::path::Path) -> Vec<u8> {
    let mut status = Command::new(PROGRAM);
    status.args(["cluster", "status", "--metrics", "--dir"]).arg(folder).output().unwrap().stdout
}

/// Stands in for a node exporter and its textfile collector. Returns its address.
fn serve_host_metrics(cluster: &TestCluster) -> String {
    let folder = cluster.client_file().parent().unwrap().to_owned();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for mut socket in listener.incoming().map_while(Result::ok) {
            let request = BufReader::new(&socket).lines().map_while(Result::ok);
            request.take_while(|line| !line.is_empty()).for_each(drop);
            _ = socket
                .write_all(&[b"HTTP/1.0 200 OK\r\n\r\n", &host_metrics(&folder)[..]].concat());
        }
    });
    address
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_has_every_series_that_the_rules_and_the_dashboard_read() {
    let (cluster, folder) = (TestCluster::whole(PROGRAM.as_ref(), 1).unwrap(), Folder::new());
    fs::copy(cluster.client_file(), folder.path("client.toml")).unwrap();
    let prometheus = Prometheus::start(&cluster, &folder);
    folder.ok("export CONTRAIL_CLUSTER=client.toml; \
               contrail generate chains --instructions 1e6 --upload run && \
               contrail sources run --output 3");

    let client = Client::new(&cluster.client_settings().unwrap()).unwrap();
    folder.write("node.prom", client.metrics().await.unwrap());
    folder.write("host.prom", host_metrics(cluster.client_file().parent().unwrap()));
    folder.ok("promtool check metrics <node.prom && promtool check metrics <host.prom");
    folder.ok("promtool check config prometheus.yml >&2");

    for expression in expressions() {
        let selectors = selectors(&expression);
        assert!(!selectors.is_empty(), "{expression}");
        for selector in selectors {
            prometheus.await_series(&selector).await;
        }
        let reply = prometheus.evaluate(&expression).await.unwrap();
        assert_eq!(reply["status"], "success", "{expression}: {reply}");
    }

    // A real failure reaches its rule, and the alert waits out its `for`.
    cluster.kill("gateway-1").unwrap();
    prometheus.await_series(r#"ALERTS{alertname="ContrailProcessDown",name="gateway-1"}"#).await;
    for member in ["etcd-0", "etcd-1"] {
        cluster.kill(member).unwrap();
    }
    prometheus.await_series(r#"ALERTS{alertname="ContrailQuorumLost",role="etcd"}"#).await;
    prometheus.await_series(r#"ALERTS{alertname="ContrailNodeDown"}"#).await;
}
