//! Changes bytes in the database files of a real etcd, and reads through every member.

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use contrail_etcd::{Compare, CompareOp, Credentials, Error, Etcd, Txn, TxnOp};
use contrail_launcher::testing::TestCluster;
use etcd_client::{Client, ConnectOptions};
use tokio::time::{sleep, timeout};

const PREFIX: &str = "/contrail/queries/";
const KEY: &str = "/contrail/queries/first";
const VALUE: &str = r#"{"events":[30002,30009]}"#;

struct Site {
    cluster: TestCluster,
    endpoints: Vec<String>,
    credentials: Credentials,
}

#[tokio::test]
async fn a_value_that_one_member_has_damaged_is_read_from_another() {
    let site = Site::with_value().await;
    site.damage(0, "30002", "41112").await;
    site.expect_sound_reads().await;
}

#[tokio::test]
async fn a_key_that_one_member_has_damaged_is_read_from_another() {
    let site = Site::with_value().await;
    site.damage(1, "queries/first", "queries/firsu").await;
    site.expect_sound_reads().await;
}

#[tokio::test]
async fn a_flipped_bit_that_every_member_has_copied_is_corrected() {
    let site = Site::with_value().await;
    for member in 0..3 {
        site.damage(member, "30002", "30003").await;
    }
    site.expect_sound_reads().await;
}

#[tokio::test]
async fn a_damaged_value_without_a_checksum_is_outvoted() {
    let site = Site::with_value().await;
    site.put_without_checksum(VALUE.replace("30002", "77777")).await;
    site.damage(0, "77777", "30002").await;
    site.damage(1, "77777", "30002").await;
    site.expect_sound_reads().await;
}

#[tokio::test]
async fn a_value_with_no_sound_copy_is_an_error_that_spares_its_neighbours() {
    let site = Site::with_value().await;
    let etcd = site.connect().await;
    etcd.txn(Txn::new().and_then([TxnOp::put(format!("{PREFIX}next"), "1", None)])).await.unwrap();
    for member in 0..3 {
        site.damage(member, "30002", "41112").await;
    }
    let [damaged, sound] = etcd.list(PREFIX).await.unwrap().try_into().unwrap();
    assert!(matches!(damaged.sound_value(), Err(Error::Damaged(key)) if key == KEY));
    assert!(damaged.json::<serde_json::Value>().unwrap_err().to_string().contains("damaged"));
    assert_eq!(sound.json::<u8>().unwrap(), 1);
}

#[tokio::test]
async fn a_comparison_of_values_holds_with_a_checksum_and_without() {
    let site = Site::with_value().await;
    let etcd = site.connect().await;
    let equals = async |value| {
        let txn = Txn::new().when([Compare::value(KEY, CompareOp::Equal, value)]);
        etcd.txn(txn).await.unwrap().succeeded()
    };
    etcd.txn(Txn::new().and_then([TxnOp::put(KEY, "12", None)])).await.unwrap();
    for _ in 0..2 {
        for value in ["", "1", "11", "119", "12", "120", "13"] {
            assert_eq!(equals(value).await, value == "12", "{value}");
        }
        site.put_without_checksum("12".into()).await;
    }
}

#[tokio::test]
async fn a_member_without_a_quorum_judges_no_condition() {
    let site = Site::with_value().await;
    let alone = Etcd::connect(&site.endpoints[..1], Some(&site.credentials)).await.unwrap();
    let only_condition = || Txn::new().when([Compare::version(KEY, CompareOp::Greater, 0)]);
    assert!(alone.txn(only_condition()).await.unwrap().succeeded());
    for member in ["etcd-1", "etcd-2"] {
        site.cluster.pause(member).unwrap();
    }
    assert!(matches!(alone.txn(only_condition()).await, Err(Error::Unavailable(_))));
}

#[tokio::test]
async fn a_revision_of_an_earlier_era_fences_nothing_in() {
    let site = Site::with_value().await;
    let etcd = site.connect().await;
    let holds = async |condition| etcd.txn(Txn::new().when([condition])).await.unwrap().succeeded();
    let unchanged = |revision| Compare::mod_revision(KEY, CompareOp::Equal, revision);
    let none_later =
        |revision: i64| Compare::mod_revision(PREFIX, CompareOp::Less, revision + 1).with_prefix();
    let revision = async || etcd.get(KEY).await.unwrap().unwrap().mod_revision();
    for _ in 0..2 {
        let (before, era) = (revision().await, etcd.era().await.unwrap());
        assert!(holds(unchanged(before)).await && holds(none_later(before)).await);
        // The key keeps its revision, as it may by chance in an etcd that counts from 1 again.
        etcd.txn(Txn::new().and_then([era.next().begin()])).await.unwrap();
        assert!(!holds(unchanged(before)).await && !holds(none_later(before)).await);
        assert!(revision().await > before);
    }
    assert!(holds(Compare::mod_revision("/contrail/absent", CompareOp::Less, 1)).await);
}

#[tokio::test]
async fn emptying_spares_foreign_keys_and_those_of_the_supervisors() {
    let site = Site::with_value().await;
    let etcd = site.connect().await;
    let spared = ["/contrail", "/contrail-b/a", "/contrail/store/copies", "/contrail0", "/x"];
    let gone =
        ["/contrail/", "/contrail/a", "/contrail/kept-not", "/contrail/storey", "/contrail/é"];
    let puts = spared.iter().chain(&gone).map(|key| TxnOp::put(*key, "1", None));
    etcd.txn(Txn::new().and_then(Vec::from_iter(puts))).await.unwrap();
    let mut changes = contrail_etcd::empty(&["/contrail/kept"]);
    changes.push(TxnOp::put("/contrail/kept", "1", None));
    etcd.txn(Txn::new().and_then(changes)).await.unwrap();
    for key in spared.iter().chain(&gone).chain(&[KEY]) {
        assert_eq!(etcd.get(key).await.unwrap().is_some(), spared.contains(key), "{key}");
    }
}

#[tokio::test]
async fn members_are_compared_by_what_clients_read_while_writes_go_on() {
    let site = Site::with_value().await;
    let etcd = site.connect().await;
    let write = async |batch: usize| {
        let puts = (0..100).map(|it| TxnOp::put(format!("/contrail/a/{batch}-{it}"), "1", None));
        etcd.txn(Txn::new().and_then(Vec::from_iter(puts))).await.unwrap();
    };
    futures::future::join_all((0..12).map(write)).await;
    let (sound, _) =
        tokio::join!(etcd.compare_members(), futures::future::join_all((12..24).map(write)));
    let sound = sound.unwrap();
    assert!(!sound.differ && !sound.has_damage && sound.compared == site.endpoints);

    site.damage(1, "30002", "30003").await;
    assert!(etcd.compare_members().await.unwrap().differ);
    site.cluster.pause("etcd-1").unwrap();
    let without = etcd.compare_members().await.unwrap();
    assert!(!without.differ && without.compared.len() == 2);
    for member in [0, 2] {
        site.damage(member, "30002", "41112").await;
    }
    let alike = etcd.compare_members().await.unwrap();
    assert!(!alike.differ && alike.has_damage);
}

impl Site {
    async fn with_value() -> Site {
        let cluster = TestCluster::etcd(1).unwrap();
        let settings = cluster.node_settings(0).unwrap();
        let [authority, certificate, key] =
            [&settings.tls.ca, &settings.tls.certificate, &settings.tls.key]
                .map(|path| std::fs::read(path).unwrap());
        let credentials = Credentials { authority, certificate, key };
        let site = Site { cluster, endpoints: settings.etcd.endpoints, credentials };
        let put = Txn::new().and_then([TxnOp::put(KEY, VALUE, None)]);
        site.connect().await.txn(put).await.unwrap();
        site
    }

    async fn connect(&self) -> Etcd {
        Etcd::connect(&self.endpoints, Some(&self.credentials)).await.unwrap()
    }

    /// Writes as release 0.1.0 does.
    async fn put_without_checksum(&self, value: String) {
        let options = ConnectOptions::new().with_tls(self.credentials.tls_options());
        let mut client = Client::connect(&self.endpoints, Some(options)).await.unwrap();
        client.put(KEY, value, None).await.unwrap();
    }

    /// etcd maps its file into memory, so a running member sees the change.
    async fn damage(&self, member: usize, old: &str, new: &str) {
        let folder = self.cluster.status(&format!("etcd-{member}")).unwrap().data;
        let path = find_database(&folder).expect("a member has a database");
        let written = async {
            loop {
                let bytes = std::fs::read(&path).unwrap();
                let is_at = |&at: &usize| bytes[at..].starts_with(old.as_bytes());
                match Vec::from_iter((0..bytes.len()).filter(is_at)) {
                    places if places.is_empty() => sleep(Duration::from_millis(100)).await,
                    places => return places,
                }
            }
        };
        // A member serves its latest writes from a buffer, for up to 100 ms.
        sleep(Duration::from_millis(500)).await;
        let file = std::fs::File::options().write(true).open(&path).unwrap();
        for place in timeout(Duration::from_secs(60), written).await.unwrap() {
            file.write_all_at(new.as_bytes(), place as u64).unwrap();
        }
        // It also keeps a copy of that buffer, until its next write.
        let put = Txn::new().and_then([TxnOp::put("/contrail/other", "", None)]);
        self.connect().await.txn(put).await.unwrap();
    }

    /// Each handle begins at a random member, so forty of them try all three.
    async fn expect_sound_reads(&self) {
        let mut damaged_reads = 0;
        for _ in 0..40 {
            let etcd = self.connect().await;
            let [entry] = etcd.list(PREFIX).await.unwrap().try_into().unwrap();
            assert_eq!((entry.key_str(), entry.value_str()), (Ok(KEY), Ok(VALUE)));
            damaged_reads += etcd.damaged_reads();
        }
        assert!(damaged_reads > 0, "the damage was never reported");
    }
}

fn find_database(path: &Path) -> Option<PathBuf> {
    if path.ends_with("snap/db") {
        return Some(path.into());
    }
    std::fs::read_dir(path).ok()?.flatten().find_map(|entry| find_database(&entry.path()))
}
