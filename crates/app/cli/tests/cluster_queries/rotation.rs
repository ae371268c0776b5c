//! Replacing the authority and every certificate, while a user uploads and asks.

use contrail_launcher::testing::TestCluster;
use contrail_launcher::{Role, host_names};
use reqwest::{Certificate, ClientBuilder, Identity};
use tokio_util::sync::CancellationToken;

use crate::harness::{Site, echo};

const NODES: u8 = 2;

#[tokio::test(flavor = "multi_thread")]
async fn certificates_are_rotated_while_the_cluster_serves() {
    let site = Site::start_on_ceph(NODES).await;
    let folder = site.cluster.client_file().parent().unwrap().display().to_string();
    let settings = site.cluster.node_settings(0).unwrap();
    let identity = || {
        let files = [&settings.tls.certificate, &settings.tls.key];
        Identity::from_pem(&files.map(|file| std::fs::read(file).unwrap()).concat()).unwrap()
    };
    let (recording, (query, expected)) = (site.record_echo(100).await, echo(100));
    let (old_identity, is_done) = (identity(), CancellationToken::new());

    let operate = async {
        for _step in 1..=3 {
            site.ok(&format!("cluster rotate-certificates --dir {folder}"), "").await;
            // Storage daemons use Ceph's own keys, and no certificate.
            for (_, name) in host_names(NODES.into()).filter(|(role, _)| *role != Role::Storage) {
                site.on(&[&name], TestCluster::kill);
                site.on(&[&name], TestCluster::start);
            }
        }
    };
    let work = async {
        let mut is_last = false;
        while !std::mem::replace(&mut is_last, is_done.is_cancelled()) {
            let answer = site
                .ok(&format!("query {recording} --spec - --format canonical"), &query.to_json())
                .await;
            assert!(answer == expected);
            site.ok("generate routing --instructions 1e6 --upload day", "").await;
        }
    };
    // Starting a process blocks, so the user needs a thread of their own.
    let runtime = tokio::runtime::Handle::current();
    tokio::task::block_in_place(|| {
        std::thread::scope(|scope| {
            scope.spawn(|| runtime.block_on(work));
            let _stop_the_user = is_done.clone().drop_guard();
            runtime.block_on(operate);
        })
    });

    let authorities =
        Certificate::from_pem_bundle(&std::fs::read(&settings.tls.ca).unwrap()).unwrap();
    assert_eq!(authorities.len(), 1);
    let gets_reply = async |identity: Identity, url: &str| {
        let http = ClientBuilder::new().tls_certs_only(authorities.clone()).identity(identity);
        http.no_proxy().build().unwrap().get(url).send().await.is_ok()
    };
    let peer_port = format!("https://{}/", settings.peer.advertise);
    for url in [peer_port, format!("{}/version", settings.etcd.endpoints[0])] {
        assert!(gets_reply(identity(), &url).await, "{url}");
        assert!(!gets_reply(old_identity.clone(), &url).await, "{url}");
    }
}
