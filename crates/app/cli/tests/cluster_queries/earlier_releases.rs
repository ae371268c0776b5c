//! What a cluster of release 0.1.0 stored opens whole. `release-0.1.0/README.md` describes the fixture.

use std::collections::HashMap;

use contrail_api::{ErrorCode, QueryState, SavedRecording};
use contrail_etcd::{Credentials, Era};
use contrail_launcher::testing::TestCluster;
use contrail_store::Gateways;
use object_store::ObjectStoreExt;
use serde::Deserialize;
use sha2::{Digest, Sha256};

use crate::access::connect_to_etcd;
use crate::api::code;
use crate::harness::{NodeTask, Site};
use crate::outages::until_ok;
use crate::rollbacks::{Snapshot, await_import, await_migration, import};

#[derive(Deserialize)]
struct Fixture {
    /// Each user's secret.
    tokens: HashMap<String, String>,
    claims: Vec<SavedRecording>,
    lengths: Vec<String>,
    queries: Vec<EndedQuery>,
    /// Keys with their values in hex, in the order of their writes.
    etcd: Vec<(String, String)>,
    /// Paths with their objects in hex.
    bucket: Vec<(String, String)>,
}

#[derive(Deserialize)]
struct EndedQuery {
    id: String,
    answer_sha256: String,
}

#[tokio::test(flavor = "multi_thread")]
async fn the_recordings_labels_tokens_and_answers_of_release_0_1_0_open_whole() {
    let fixture = Fixture::read();
    let site = fixture.start_site().await;
    fixture.assert_whole(&site).await;
    let etcd = connect_to_etcd(&site).await;
    assert_eq!(etcd.era().await.unwrap(), Era::default(), "the upgrade was taken for a loss");
    await_migration(&etcd).await;
    Snapshot::default().restore(&etcd).await;
    fixture.assert_whole(&site).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_of_release_0_1_0_is_restored_to_the_store() {
    let mut fixture = Fixture::read();
    let backup = std::mem::take(&mut fixture.etcd).into_iter();
    let backup = Vec::from_iter(backup.map(|(key, value)| (key, hex::decode(value).unwrap())));
    let site = fixture.start_site().await;
    let etcd = connect_to_etcd(&site).await;
    site.client.recordings().await.unwrap();
    import(&etcd, backup.iter().map(|(key, value)| (&**key, &**value))).await;
    await_import(&etcd).await;
    await_migration(&etcd).await;
    fixture.assert_whole(&site).await;
    Snapshot::default().restore(&etcd).await;
    fixture.assert_whole(&site).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_catalog_is_rebuilt_from_a_bucket_of_release_0_1_0() {
    let mut fixture = Fixture::read();
    fixture.etcd.retain(|(key, _)| !key.starts_with("/contrail/catalog/"));
    fixture.assert_whole(&fixture.start_site().await).await;
}

impl Fixture {
    fn read() -> Fixture {
        serde_json::from_str(include_str!("release-0.1.0/cluster.json")).unwrap()
    }

    async fn start_site(&self) -> Site {
        let cluster = tokio::task::block_in_place(|| TestCluster::light(1)).unwrap();
        let mut settings = cluster.node_settings(0).unwrap();
        settings.access.default_readers.clear();
        let files = settings.etcd_tls();
        let [authority, certificate, key] =
            [&files.ca, &files.certificate, &files.key].map(|file| std::fs::read(file).unwrap());
        let tls = Credentials { authority, certificate, key }.tls_options();
        let options = Some(etcd_client::ConnectOptions::new().with_tls(tls));
        // The plain client adds no checksums.
        let mut etcd =
            etcd_client::Client::connect(&settings.etcd.endpoints, options).await.unwrap();
        for (key, value) in &self.etcd {
            until_ok(key, async || etcd.put(&**key, hex::decode(value).unwrap(), None).await).await;
        }
        let store = Gateways::connect(&settings.store).unwrap();
        for (path, object) in &self.bucket {
            store.put(&path.as_str().into(), hex::decode(object).unwrap().into()).await.unwrap();
        }
        NodeTask::start(settings);
        Site::around(cluster, 1).await
    }

    async fn assert_whole(&self, site: &Site) {
        let [ann, bob, leaver] =
            ["ann", "bob", "leaver"].map(|user| site.through_as(0, &self.tokens[user]));
        let mut claims = ann.recordings().await.unwrap();
        claims.sort_by(|one, other| one.name.cmp(&other.name));
        assert_eq!(claims, self.claims);
        assert_eq!(bob.recordings().await.unwrap(), self.claims[..1]);
        assert_eq!(code(leaver.recordings().await), ErrorCode::Unauthenticated);
        for length in &self.lengths {
            site.ok(&format!("replay {length}"), "").await;
        }
        for EndedQuery { id, answer_sha256 } in &self.queries {
            assert_eq!(ann.status(id).await.unwrap().state, QueryState::Done);
            assert_eq!(hex::encode(Sha256::digest(ann.answer(id).await.unwrap())), *answer_sha256);
        }
    }
}
