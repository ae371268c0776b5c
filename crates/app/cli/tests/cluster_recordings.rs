//! Recordings on a real cluster: the program, its nodes, etcd and Ceph.

#[path = "one_machine/harness.rs"]
#[expect(dead_code, reason = "these tests generate their recordings")]
mod harness;

use std::sync::Once;
use std::time::Duration;

use contrail_api::{ErrorCode, NewUpload, SavedRecording};
use contrail_client::{Client, Error, Method};
use contrail_launcher::testing::TestCluster;
use contrail_recording::{ChunkHash, MAX_CHUNK_BYTES, RecordingId, create_folder, existing_folder};

use crate::harness::Folder;

/// A cluster, and the folder of a user of it.
struct Site {
    cluster: TestCluster,
    client: Client,
    folder: Folder,
}

impl Site {
    fn start() -> Site {
        let cluster = TestCluster::whole(env!("CARGO_BIN_EXE_contrail").as_ref(), 3).unwrap();
        let client = Client::new(&cluster.client_settings().unwrap()).unwrap();
        let folder = Folder::new();
        std::fs::copy(cluster.client_file(), folder.path("client.toml")).unwrap();
        Site { cluster, client, folder }
    }

    #[track_caller]
    fn ok(&self, script: &str) -> String {
        self.folder.ok(&on_cluster(script))
    }

    #[track_caller]
    fn fails(&self, script: &str, status: i32, says: &str) {
        assert_eq!(self.folder.fails(&on_cluster(script), status, &[says]), "");
    }

    /// Makes a recording of a few dozen chunks in the folder `name`.
    fn generate(&self, name: &str, seed: usize) {
        self.ok(&format!(
            "contrail generate routing --instructions 5e7 --seed {seed} --out {name}"
        ));
    }

    /// Uploads the folder `name`, and calls `fault` as soon as one chunk has arrived.
    async fn upload(&self, name: &str, fault: impl Fn() + Sync) -> RecordingId {
        let (source, once) = (existing_folder(&self.folder.path(name)).unwrap(), Once::new());
        self.client.upload(&*source, name, &|_, _| once.call_once(&fault)).await.unwrap()
    }

    async fn assert_reads_back(&self, client: &Client, id: RecordingId, name: &str) {
        let copy = create_folder(&self.folder.path("copy")).unwrap();
        client.download(id, &*copy, &|_, _| {}).await.unwrap();
        self.ok(&format!("diff -r {name} copy && rm -r copy"));
    }
}

fn on_cluster(script: &str) -> String {
    format!("export CONTRAIL_CLUSTER=client.toml; {script}")
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recording_is_the_same_on_the_cluster_and_bad_ones_are_refused() {
    let site = Site::start();
    site.generate("monday", 1);
    let id = site.ok("contrail upload monday");
    assert_eq!(site.ok("contrail upload monday"), id);
    let streamed = "contrail generate routing --instructions 5e7 --seed 1 --upload again";
    assert_eq!(site.ok(streamed), id);
    let id = id.trim();
    for command in ["info", "events --outputs 700-710", "sources --output 700", "sinks --input 9"] {
        let from = |place: &str| site.ok(&format!("contrail {command} {place} --json"));
        assert_eq!(from(id), from("monday"), "{command}");
    }
    // A folder that holds no recording does not hide the cluster's recording of its name.
    site.ok("mkdir again && touch again/Makefile && contrail replay again");
    site.ok(&format!("contrail download {} --out copy && diff -r monday copy", &id[..8]));
    site.fails("contrail download monday --out copy", 2, "a recording here already");

    site.ok("contrail generate chains --instructions 1e6 --out tuesday");
    site.ok("echo damage >> $(ls tuesday/chunks/* | head -1)");
    site.fails("contrail upload tuesday", 2, "does not match its hash");
    site.ok("rm $(ls tuesday/chunks/* | head -1)");
    site.fails("contrail upload tuesday", 2, "is missing");
    site.fails("contrail upload nowhere", 2, "not a recording");
    refuses_bad_requests(&site.client).await;
    let listed = site.ok("contrail recordings");
    assert!(listed.lines().count() == 3 && listed.contains("monday"), "{listed}");

    site.ok("contrail recordings delete monday && contrail replay again");
    site.ok(&format!("contrail recordings delete {id} && contrail recordings rebuild"));
    site.fails(&format!("contrail info {id}"), 2, "no recording");
    assert_eq!(site.ok(streamed).trim(), id);
    site.ok("contrail replay again");
}

async fn refuses_bad_requests(client: &Client) {
    let begin = async |name: &str| {
        client.begin_upload(&NewUpload { name: name.into(), ..NewUpload::default() }).await
    };
    assert_eq!(begin("\x1b[2J").await.unwrap_err().code(), Some(ErrorCode::MalformedRequest));
    let (upload, hash) = (begin("").await.unwrap().id, ChunkHash::of(b"chunk"));
    let too_large = vec![0; MAX_CHUNK_BYTES as usize + 1];
    for (path, body, code) in [
        (format!("{upload}/chunks/{hash}"), b"other".to_vec(), ErrorCode::WrongHash),
        (format!("{upload}/chunks/{hash}"), too_large, ErrorCode::RequestTooLarge),
        (format!("{upload}/chunks/..%2Fmanifest"), vec![], ErrorCode::MalformedRequest),
        (format!("{upload}/manifest"), b"junk".to_vec(), ErrorCode::BadRecording),
        (format!("1234/chunks/{hash}"), b"chunk".to_vec(), ErrorCode::UnknownUpload),
    ] {
        let route = format!("/v1/uploads/{path}");
        let put =
            client.json::<SavedRecording>(|node| node.bulk(Method::PUT, &route).body(body.clone()));
        assert_eq!(put.await.unwrap_err().code(), Some(code), "{path}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn transfers_survive_faults_and_an_acknowledgement_means_three_copies() {
    let site = Site::start();
    let Site { cluster, client, .. } = &site;
    for (seed, victim) in ["gateway-0", "gateway-1", "node-0"].into_iter().enumerate() {
        let (paused, killed) = (format!("{victim}-paused"), format!("{victim}-killed"));
        site.generate(&paused, 2 * seed);
        site.generate(&killed, 2 * seed + 1);
        let id = site.upload(&paused, || cluster.pause(victim).unwrap()).await;
        site.assert_reads_back(client, id, &paused).await;
        cluster.resume(victim).unwrap();
        let id = site.upload(&killed, || cluster.kill(victim).unwrap()).await;
        site.assert_reads_back(client, id, &killed).await;
        cluster.start(victim).unwrap();
    }

    // Reads wait until Ceph has given up on the two, and has made a third copy again.
    site.generate("last", 8);
    site.generate("refused", 9);
    let id = site.upload("last", || {}).await;
    cluster.kill("storage-0").and_then(|()| cluster.kill("storage-3")).unwrap();
    let patient = client.clone().with_retry_timeout(Duration::from_secs(600));
    site.assert_reads_back(&patient, id, "last").await;

    cluster.kill("storage-1").unwrap();
    let source = existing_folder(&site.folder.path("refused")).unwrap();
    let impatient = client.clone().with_retry_timeout(Duration::ZERO);
    let deadline = std::time::Instant::now() + Duration::from_secs(300);
    // So hasty a client may find no node ready, or lose its node before the store's verdict.
    let error = loop {
        let error = impatient.upload(&*source, "refused", &|_, _| {}).await.unwrap_err();
        if !matches!(&error, Error::Unreachable(why) if !why.contains("the store failed")) {
            break error;
        }
        assert!(std::time::Instant::now() < deadline, "{error}");
        tokio::time::sleep(Duration::from_millis(200)).await;
    };
    let says_why = matches!(&error, Error::Unreachable(why) if why.contains("storage machines"));
    assert!(says_why, "{error}");
    // A list is audited, and so needs the store.
    for host in ["storage-0", "storage-1", "storage-3"] {
        cluster.start(host).unwrap();
    }
    let saved = patient.recordings().await.unwrap();
    assert!(saved.len() == 7 && saved.iter().all(|recording| recording.name != "refused"));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_that_has_begun_waits_longer_than_other_requests() {
    let site = Site::start();
    site.generate("day", 1);
    let (source, outage) = (existing_folder(&site.folder.path("day")).unwrap(), Once::new());
    let kill_nodes =
        || (0..3).for_each(|index| site.cluster.kill(&format!("node-{index}")).unwrap());
    let client = site.client.clone().with_retry_timeout(Duration::from_secs(2));
    // On a slow machine, so hasty a client may fail to begin.
    let deadline = std::time::Instant::now() + Duration::from_secs(300);
    while !outage.is_completed() {
        let began = std::time::Instant::now();
        let error =
            client.upload(&*source, "day", &|_, _| outage.call_once(kill_nodes)).await.unwrap_err();
        assert!(began < deadline, "{error}");
        assert!(!outage.is_completed() || began.elapsed() > Duration::from_secs(8));
    }
}

/// Ceph answers for an object as soon as a third daemon is meant to have it.
#[tokio::test(flavor = "multi_thread")]
async fn no_upload_is_acknowledged_while_its_third_copies_are_only_planned() {
    let site = Site::start();
    site.generate("day", 1);
    site.upload("day", || {}).await;
    let ceph = |command: &str, argument: &str| site.cluster.ceph(command, &[argument.into()]);
    ceph("osd set", "key=norecover").unwrap();
    site.cluster.kill("storage-0").and_then(|()| site.cluster.kill("storage-1")).unwrap();

    let source = existing_folder(&site.folder.path("day")).unwrap();
    let impatient = site.client.clone().with_retry_timeout(Duration::ZERO);
    let deadline = std::time::Instant::now() + Duration::from_secs(300);
    loop {
        let error = impatient.upload(&*source, "day", &|_, _| {}).await.unwrap_err();
        if error.to_string().contains("making copies") {
            break;
        }
        assert!(std::time::Instant::now() < deadline, "{error}");
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    ceph("osd unset", "key=norecover").unwrap();
    let patient = site.client.clone().with_retry_timeout(Duration::from_secs(600));
    patient.upload(&*source, "day", &|_, _| {}).await.unwrap();
}
