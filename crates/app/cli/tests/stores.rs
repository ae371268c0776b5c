//! The same demands on two implementations of S3: our own Ceph, and SeaweedFS.

#[path = "one_machine/harness.rs"]
#[expect(dead_code, reason = "these tests generate their recordings")]
mod harness;

use std::{
    fs::File,
    process::{Child, Command},
    time::{Duration, Instant},
};

use contrail_client::Client;
use contrail_launcher::testing::TestCluster;
use contrail_settings::{NodeSettings, StoreSettings};
use contrail_store::Gateways;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{Error, ObjectStore, ObjectStoreExt, path::Path};

use crate::harness::Folder;

/// More than S3 lists in one reply.
const MANY_OBJECTS: usize = 1100;

/// Killed when it is dropped.
struct Process(Child);

impl Process {
    fn start(command: &mut Command, folder: &Folder, log: &str) -> Process {
        let log = File::create(folder.path(log)).unwrap();
        let command = command.current_dir(folder.path("")).stdout(log.try_clone().unwrap());
        Process(command.stderr(log).spawn().unwrap())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

async fn eventually(what: &str, holds: impl AsyncFn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(300);
    while !holds().await {
        assert!(Instant::now() < deadline, "timed out: {what}");
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

/// What is written or deleted through one gateway shows at once through the other.
async fn gateways_agree(settings: &StoreSettings) {
    let [writer, reader] = [0, 1].map(|index| {
        let endpoints = vec![settings.endpoints[index].clone()];
        Gateways::connect(&StoreSettings { endpoints, ..settings.clone() }).unwrap()
    });
    let (folder, name) = (Path::from("agreement"), Path::from("agreement/object"));
    let count = async || reader.list(Some(&folder)).try_collect::<Vec<_>>().await.unwrap().len();
    for round in 0..20_u8 {
        writer.put(&name, vec![round].into()).await.unwrap();
        assert_eq!(reader.get(&name).await.unwrap().bytes().await.unwrap(), vec![round]);
        assert_eq!(count().await, 1);
        writer.delete(&name).await.unwrap();
        assert!(matches!(reader.get(&name).await, Err(Error::NotFound { .. })));
        assert_eq!(count().await, 0);
    }
}

/// What the catalog and the answers assume of a store.
async fn keeps_the_contract(settings: &StoreSettings) {
    let store = Gateways::connect(settings).unwrap();
    let large = Path::from("contract/large");
    let bytes: Vec<u8> = (0..20_u32 << 20).map(|at| (at % 251) as u8).collect();
    eventually("the store", async || store.put(&large, "old".into()).await.is_ok()).await;
    store.put(&large, bytes.clone().into()).await.unwrap();
    assert!(store.get(&large).await.unwrap().bytes().await.unwrap() == bytes);
    assert_eq!(
        store.get_range(&large, 9_000_000..9_000_009).await.unwrap(),
        bytes[9_000_000..][..9]
    );
    let past_the_end = store.get_range(&large, 30_000_000..30_000_009).await;
    assert!(matches!(past_the_end, Err(object_store::Error::Precondition { .. })));
    assert_eq!(store.head(&large).await.unwrap().size, bytes.len() as u64);

    let names: Vec<Path> = (0..MANY_OBJECTS).map(|n| format!("contract/a/{n:04}").into()).collect();
    let puts = stream::iter(&names).map(|name| store.put(name, Vec::new().into()));
    puts.buffer_unordered(8).try_collect::<Vec<_>>().await.unwrap();
    store.put(&"contract/ab/neighbour".into(), "x".into()).await.unwrap();
    let list = async || {
        let objects = store.list(Some(&"contract/a".into())).map_ok(|object| object.location);
        objects.try_collect::<Vec<Path>>().await.unwrap()
    };
    assert_eq!(list().await, names);
    let top = store.list_with_delimiter(Some(&"contract".into())).await.unwrap();
    assert_eq!(top.common_prefixes, ["contract/a".into(), "contract/ab".into()]);

    let doomed = [&names[..], &[large.clone(), large.clone()]].concat();
    store
        .delete_stream(stream::iter(doomed).map(Ok).boxed())
        .try_collect::<Vec<_>>()
        .await
        .unwrap();
    assert_eq!(list().await, []);
    assert!(matches!(store.get(&large).await, Err(Error::NotFound { .. })));
    assert!(matches!(store.head(&large).await, Err(Error::NotFound { .. })));
}

/// A recording's and an answer's whole lives, with a node that starts afresh in the middle.
async fn serves_a_cluster(cluster: &TestCluster, store: StoreSettings, folder: &Folder) {
    let settings =
        NodeSettings { store, data: folder.path("node"), ..cluster.node_settings(0).unwrap() };
    contrail_settings::write(&folder.path("node.toml"), &settings).unwrap();
    let client = Client::new(&cluster.client_settings().unwrap()).unwrap();
    let start_node = async || {
        let mut node = Command::new(env!("CARGO_BIN_EXE_contrail"));
        let node = Process::start(node.args(["node", "--settings=node.toml"]), folder, "node.log");
        eventually("the node", async || client.cluster().await.is_ok()).await;
        node
    };
    let on_cluster = format!("export CONTRAIL_CLUSTER={}; set -e", cluster.client_file().display());
    let run = |script: &str| folder.ok(&format!("{on_cluster}; {script}"));

    let node = start_node().await;
    folder.write("q.json", r#"{"sinks": [{"events": [0, 5000]}]}"#);
    run("contrail generate routing --instructions 5e7 --out local
         contrail query local --spec q.json --sequential >expected
         contrail upload local >recording
         contrail submit $(cat recording) --spec q.json >query
         contrail results $(cat query) | cmp - expected");
    assert!(std::fs::metadata(folder.path("expected")).unwrap().len() > 1 << 20);
    let is_stored = async || run("contrail status $(cat query)").contains("done");
    eventually("the stored answer", is_stored).await;
    drop(node);

    run("rm -r node");
    let _node = start_node().await;
    // With its recording gone, the answer can only come from the store.
    run("contrail download $(cat recording) --out copy; diff -r local copy
         contrail replay $(cat recording)
         contrail recordings rebuild
         contrail recordings delete $(cat recording)
         contrail results $(cat query) | cmp - expected
         contrail recordings rebuild");
    assert_eq!(client.recordings().await.unwrap(), []);

    let other = TestCluster::etcd(1).unwrap();
    let stranger = NodeSettings { store: settings.store, ..other.node_settings(0).unwrap() };
    contrail_settings::write(&folder.path("stranger.toml"), &stranger).unwrap();
    let program = env!("CARGO_BIN_EXE_contrail");
    let log = run(&format!("! timeout 300 {program} node --settings=stranger.toml 2>&1"));
    assert!(log.contains("the bucket belongs to another cluster"), "{log}");
}

#[tokio::test(flavor = "multi_thread")]
async fn ceph() {
    let cluster = TestCluster::etcd_and_store(1).unwrap();
    let store = cluster.node_settings(0).unwrap().store;
    keeps_the_contract(&store).await;
    serves_a_cluster(&cluster, store, &Folder::new()).await;
}

/// Most tests of a cluster rely on this store.
#[tokio::test(flavor = "multi_thread")]
async fn seaweedfs() {
    let cluster = TestCluster::light(1).unwrap();
    let store = cluster.node_settings(0).unwrap().store;
    keeps_the_contract(&store).await;
    gateways_agree(&store).await;
    serves_a_cluster(&cluster, store, &Folder::new()).await;
}
