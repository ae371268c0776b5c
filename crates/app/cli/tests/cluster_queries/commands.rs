//! What the command line makes of names and folders, on a cluster.

use std::path::Path;

use contrail_machine::{Channel, Time};
use contrail_recording::{Message, TrafficWriter};
use contrail_settings::{ClientSettings, Secret};
use serde_json::Value;
use tempfile::TempDir;

use crate::harness::{Site, echo};

const DAY: u64 = 86_400_000_000_000;
/// 2026-03-02T11:45.
const MORNING: u64 = 20_514 * DAY + (11 * 60 + 45) * 60_000_000_000;

struct User<'a> {
    site: &'a Site,
    folder: TempDir,
}

impl User<'_> {
    async fn new<'a>(site: &'a Site, name: &str) -> User<'a> {
        let (token, folder) = (site.token_for(name).await.secret, tempfile::tempdir().unwrap());
        let settings = ClientSettings { token: Secret::new(token), ..site.settings_for(0) };
        contrail_settings::write(&folder.path().join("client.toml"), &settings).unwrap();
        User { site, folder }
    }

    /// The standard output, or else the standard error of a refusal.
    async fn run(&self, command: &str) -> Result<String, String> {
        let command = format!("{command} --cluster {}/client.toml", self.folder.path().display());
        let output = self.site.run(&command, "").await;
        let [out, error] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
        assert!(matches!(output.status.code(), Some(0 | 2)), "{command}: {error}");
        if output.status.success() { Ok(out) } else { Err(error) }
    }

    /// Uploads a run with one message at `time`, shares it with everyone, and gives its ID.
    async fn publish(&self, elf: &[u8], time: u64, name_and_labels: &str) -> String {
        let [guest, traffic] = ["guest", "traffic"].map(|name| self.folder.path().join(name));
        std::fs::write(&guest, elf).unwrap();
        let mut bytes = Vec::new();
        let message = Message { time: Time(time), channel: Channel(1), bytes: b"x".into() };
        TrafficWriter::new(&mut bytes).unwrap().write(&message).unwrap();
        std::fs::write(&traffic, bytes).unwrap();
        let (guest, traffic) = (guest.display(), traffic.display());
        let record = format!("record {guest} --traffic {traffic} --upload {name_and_labels}");
        let id = self.run(&record).await.unwrap().trim().to_owned();
        self.run(&format!("recordings share {id} everyone")).await.unwrap();
        id
    }

    async fn id_of(&self, wanted: &str) -> Result<String, String> {
        let info: Value =
            serde_json::from_str(&self.run(&format!("info {wanted} --json")).await?).unwrap();
        Ok(info["id"].as_str().unwrap().into())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_other_user_changes_what_a_name_means() {
    let (site, elf) = (Site::start(1).await, contrail_testkit::echo_elf(8));
    let alice = User::new(&site, "alice").await;
    let (mallory, reader) = (User::new(&site, "mallory").await, User::new(&site, "reader").await);
    let own = alice.publish(&elf, MORNING, "routing-7").await;
    assert_eq!(reader.id_of("routing-7@11:45").await.unwrap(), own);

    let later = mallory.publish(&elf, MORNING + 10_000 * DAY, "other --label x=routing-7").await;
    mallory.publish(&elf, 1, "routing-7@2026-03-02T11:45").await;
    for wanted in ["routing-7@11:45", "routing-7@2026-03-02T11:45"] {
        assert_eq!(alice.id_of(wanted).await.unwrap(), own);
        let refusal = reader.id_of(wanted).await.unwrap_err();
        assert!(refusal.contains(&own) && refusal.contains(&later), "{refusal}");
    }
    assert!(alice.id_of("routing-7@00:00").await.unwrap_err().contains("no recording"));
    assert!(alice.run("recordings --at 11:45").await.unwrap().contains(&own[..12]));

    let displaced = alice.publish(&elf, 2, "other").await;
    assert!(alice.id_of("other").await.unwrap_err().contains(&displaced));
    assert_eq!(mallory.id_of("other").await.unwrap(), later);
}

fn parts(folder: &Path) -> String {
    let mut paths = Vec::from_iter(folder.read_dir().unwrap().map(|entry| entry.unwrap().path()));
    paths.retain(|path| path.extension().is_some_and(|ending| ending == "txt"));
    paths.sort();
    paths.iter().map(|path| std::fs::read_to_string(path).unwrap()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn shards_of_an_answer_agree_or_are_refused() {
    let (site, folder) = (Site::start(1).await, tempfile::tempdir().unwrap());
    let (recording, (query, expected)) = (site.record_echo(10).await, echo(10));
    let id = site.client.submit(&recording, &query).await.unwrap().id;
    let other = site.client.submit(&recording, &echo(5).0).await.unwrap().id;
    let expand = async |options: String| {
        let command = format!("expand {options} --out {}", folder.path().display());
        site.run(&command, "").await.status.code()
    };
    let both = tokio::join!(
        expand(format!("{id} --shard 1/2 --jobs 3")),
        expand(format!("{id} --shard 2/2 --jobs 1"))
    );
    assert_eq!(both, (Some(0), Some(0)));
    assert!(parts(folder.path()) == expected, "the shards lost or repeated rows");

    assert_eq!(expand(format!("{other} --shard 1/2")).await, Some(2));
    for options in ["1/2 --ranges 5", "1/2 --format csv", "1/4 --ranges 32", "1/1"] {
        assert_eq!(expand(format!("{id} --shard {options}")).await, Some(2), "{options}");
    }
    assert_eq!(expand(format!("{id} --shard 2/2")).await, Some(0));
    assert!(parts(folder.path()) == expected);

    // Shards on machines of their own, whose files are gathered afterwards.
    let gathered = tempfile::tempdir().unwrap();
    for options in ["1/3 --ranges 5", "2/3", "3/3 --ranges 70"] {
        let own = tempfile::tempdir().unwrap();
        site.ok(&format!("expand {id} --shard {options} --out {}", own.path().display()), "").await;
        for file in own.path().read_dir().unwrap().map(Result::unwrap) {
            std::fs::copy(file.path(), gathered.path().join(file.file_name())).unwrap();
        }
    }
    assert!(parts(gathered.path()) == expected, "shards with other --ranges lost or repeated rows");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_catalog_dates_a_run_from_its_first_message() {
    let site = Site::start(1).await;
    let case = contrail_testkit::conformance::cases().into_iter().find(|case| case.name == "calls");
    let alice = User::new(&site, "alice").await;
    let id = alice.publish(&case.unwrap().guest.elf, MORNING, "early").await;
    let claim = site.client.recording(id.parse().unwrap()).await.unwrap();
    assert_eq!(claim.first_time, Some(MORNING.into()));
    assert!(alice.id_of("early@09:00").await.unwrap_err().contains("no recording"));
}

#[tokio::test(flavor = "multi_thread")]
async fn no_text_of_a_user_steers_the_terminal_of_another() {
    const REVERSING: &str = "a\u{202e}b";
    let (site, elf) = (Site::start(1).await, contrail_testkit::echo_elf(8));
    let (mallory, reader) = (User::new(&site, "mallory").await, User::new(&site, "reader").await);
    let id = mallory.publish(&elf, MORNING, &format!("{REVERSING} --label k={REVERSING}")).await;
    mallory.run(&format!("recordings share {id} everyone user:{REVERSING}")).await.unwrap();

    let listed = reader.run("recordings").await.unwrap();
    assert!(listed.is_ascii() && listed.contains("k=a\\u202eb"), "{listed:?}");
    let json = reader.run("recordings --json").await.unwrap();
    assert!(json.is_ascii(), "{json:?}");
    assert_eq!(serde_json::from_str::<Value>(&json).unwrap()["recordings"][0]["name"], REVERSING);
    let refusal = reader.run(&format!("info {REVERSING}x")).await.unwrap_err();
    assert!(refusal.is_ascii(), "{refusal:?}");
}
