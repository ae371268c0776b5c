//! Faults of etcd and the store that only an operator can mend are reported at once, and by name.

#[path = "one_machine/harness.rs"]
#[expect(dead_code, reason = "these tests generate their recordings")]
mod harness;

use std::process::Command;
use std::time::{Duration, Instant};

use contrail_etcd::Credentials;
use contrail_launcher::testing::{TestCluster, die_with_this_thread};
use contrail_settings::Secret;
use etcd_client::{AlarmAction, AlarmType, ConnectOptions};
use reqwest::{Certificate, StatusCode};

use crate::harness::Folder;

const PROGRAM: &str = env!("CARGO_BIN_EXE_contrail");
/// Half as long as a client retries an error that may pass.
const PROMPTLY: Duration = Duration::from_secs(30);

fn folder_with_run(cluster: &TestCluster) -> Folder {
    let folder = Folder::new();
    std::fs::copy(cluster.client_file(), folder.path("client.toml")).unwrap();
    folder.ok("contrail generate chains --instructions 1e6 --out run");
    folder
}

/// Etcd drops a request that meets a change of its leader.
async fn set_alarm(etcd: &mut etcd_client::Client, action: AlarmAction) {
    let deadline = Instant::now() + Duration::from_secs(240);
    while let Err(error) = etcd.alarm(action, AlarmType::Nospace, None).await {
        assert!(Instant::now() < deadline, "{error}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_etcd_is_reported_at_once_and_nodes_recover_when_it_has_room() {
    let cluster = TestCluster::whole(PROGRAM.as_ref(), 1).unwrap();
    let (folder, node) = (folder_with_run(&cluster), cluster.node_settings(0).unwrap());
    let recording = folder.ok("CONTRAIL_CLUSTER=client.toml contrail upload run");
    let query =
        format!("CONTRAIL_CLUSTER=client.toml contrail sources {} --output 3", recording.trim());
    let [authority, certificate, key] = [&node.tls.ca, &node.tls.certificate, &node.tls.key]
        .map(|path| std::fs::read(path).unwrap());
    let https = reqwest::Client::builder()
        .tls_certs_only(Certificate::from_pem_bundle(&authority).unwrap());
    let (https, client) = (https.no_proxy().build().unwrap(), cluster.client_settings().unwrap());
    let get = async |path: &str| {
        let request = https.get(client.nodes[0].clone() + path).bearer_auth(client.token.reveal());
        request.send().await.unwrap()
    };
    let options =
        ConnectOptions::new().with_tls(Credentials { authority, certificate, key }.tls_options());
    let mut etcd = etcd_client::Client::connect(&node.etcd.endpoints, Some(options)).await.unwrap();

    // This is the alarm that etcd raises on reaching its quota.
    set_alarm(&mut etcd, AlarmAction::Activate).await;
    let start = Instant::now();
    folder.fails(&query, 1, &["etcd is full"]);
    assert!(start.elapsed() < PROMPTLY);
    assert_eq!(get("/readyz").await.status(), StatusCode::INSUFFICIENT_STORAGE);
    assert!(get("/metrics").await.text().await.unwrap().contains("\ncontrail_etcd_full 1\n"));
    // A read goes on, since its entry in the audit log is in the store.
    folder.ok("CONTRAIL_CLUSTER=client.toml contrail queries");
    assert!(start.elapsed() < PROMPTLY);

    set_alarm(&mut etcd, AlarmAction::Deactivate).await;
    let start = Instant::now();
    while get("/readyz").await.status() != StatusCode::OK {
        assert!(start.elapsed() < PROMPTLY, "the node stays unready");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    folder.ok(&query);
}

#[test]
fn a_wrong_key_for_the_store_is_reported_at_once() {
    let cluster = TestCluster::etcd_and_store(1).unwrap();
    let (folder, mut settings) = (folder_with_run(&cluster), cluster.node_settings(0).unwrap());
    settings.store.secret_key = Secret::new("wrong");
    contrail_settings::write(&folder.path("node.toml"), &settings).unwrap();
    let mut node = Command::new(PROGRAM);
    die_with_this_thread(node.args(["node", "--settings"]).arg(folder.path("node.toml")));
    let (mut node, start) = (node.spawn().unwrap(), Instant::now());
    let upload = folder.run("CONTRAIL_CLUSTER=client.toml contrail upload run");
    node.kill().and_then(|()| node.wait()).unwrap();
    let message = String::from_utf8_lossy(&upload.stderr);
    assert!(message.contains("refuses this node's credentials"), "{message}");
    assert!(!upload.status.success() && start.elapsed() < PROMPTLY);
}
