//! Recorders that save as they go, and are cut off and killed.

use std::io::Read;
use std::ops::ControlFlow;
use std::process::Stdio;
use std::sync::Arc;

use contrail_api::NewUpload;
use contrail_launcher::testing::TestCluster;
use contrail_launcher::{Role, host_names};
use contrail_machine::{Channel, Time};
use contrail_recording::{
    Error, Listener, MANIFEST_NAME, Manifest, Message, Messages, Options, RecordingId, Traffic,
    TrafficReader, TrafficWriter, record_continuously,
};
use contrail_settings::{ClientSettings, NodeSettings, Secret};
use contrail_store::Gateways;
use contrail_testkit::echo_elf;
use object_store::{ObjectStore, ObjectStoreExt};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::net::TcpStream;
use tokio::process::{Child, ChildStderr, Command};
use tokio::task::block_in_place;

use crate::harness::{
    ECHO_MESSAGE_BYTES, GATEWAYS, PROGRAM, Site, assert_answer, echo, eventually, within_limit,
};

/// An echo server that is being recorded, and a client of it.
pub(crate) struct Recorder {
    process: Child,
    messages: Lines<BufReader<ChildStderr>>,
    connection: TcpStream,
    pub(crate) echoed_bytes: u64,
    /// The IDs that it has printed.
    acknowledged: Vec<String>,
}

impl Recorder {
    pub(crate) async fn start(
        site: &Site,
        folder: &std::path::Path,
        destination: &str,
    ) -> Recorder {
        let options = format!("--checkpoint-every 100ms {destination}");
        Recorder::start_as(Command::new(PROGRAM), site, folder, &options).await
    }

    pub(crate) async fn start_as(
        mut program: Command,
        site: &Site,
        folder: &std::path::Path,
        options: &str,
    ) -> Recorder {
        std::fs::write(folder.join("echo.elf"), echo_elf(ECHO_MESSAGE_BYTES as u32)).unwrap();
        let mut process = program
            .args("record echo.elf --listen 127.0.0.1:0".split(' '))
            .args(options.split(' '))
            .current_dir(folder)
            .env("CONTRAIL_SPOOL", "spool")
            .env("CONTRAIL_CLUSTER", site.cluster.client_file())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .unwrap();
        let mut messages = BufReader::new(process.stderr.take().unwrap()).lines();
        let greeting = messages.next_line().await.unwrap().unwrap();
        let address = greeting.split(' ').nth(2).unwrap().trim_end_matches('.');
        let connection = TcpStream::connect(address).await.unwrap();
        Recorder { process, messages, connection, echoed_bytes: 0, acknowledged: Vec::new() }
    }

    /// Each message is followed by a checkpoint at least now and then.
    pub(crate) async fn talk(&mut self, messages: u64) {
        for _ in 0..messages {
            let mut bytes =
                [(self.echoed_bytes / ECHO_MESSAGE_BYTES) as u8; ECHO_MESSAGE_BYTES as usize];
            self.connection.write_all(&bytes).await.unwrap();
            within_limit("the echo", self.connection.read_exact(&mut bytes)).await.unwrap();
            self.echoed_bytes += ECHO_MESSAGE_BYTES;
            tokio::time::sleep(std::time::Duration::from_millis(40)).await;
        }
    }

    /// Waits, with the guest idle, until `name` holds all that it has said.
    pub(crate) async fn is_saved(&self, site: &Site, name: &str) {
        let holds_all = async || {
            let info = site.run(&format!("info {name} --json"), "").await.stdout;
            serde_json::from_slice(&info)
                .is_ok_and(|info: Value| info["output_bytes"] == self.echoed_bytes)
        };
        eventually("the run so far is saved", holds_all).await;
    }

    /// The same, until it has printed the ID of such a length. No other follows while the guest is idle.
    pub(crate) async fn is_acknowledged(&mut self, site: &Site) -> Value {
        loop {
            let line = self.says("Saved the first").await;
            let id = line.rsplit(' ').next().unwrap();
            self.acknowledged.push(id.into());
            let length = info(site, id).await;
            if length["output_bytes"] == self.echoed_bytes {
                return length;
            }
        }
    }

    /// Waits for its next message that has `words`.
    pub(crate) async fn says(&mut self, words: &str) -> String {
        loop {
            let line = within_limit(words, self.messages.next_line()).await.unwrap().unwrap();
            if line.contains(words) {
                return line;
            }
        }
    }

    /// Gives the exit status.
    pub(crate) async fn end_with(&mut self, signal: Signal) -> Option<i32> {
        kill_process(Pid::from_raw(self.process.id().unwrap() as i32).unwrap(), signal).unwrap();
        within_limit("the recorder's exit", self.process.wait()).await.unwrap().code()
    }

    /// All that it has said and nobody has read, once it has ended.
    pub(crate) async fn last_words(&mut self) -> String {
        let mut text = String::new();
        self.messages.get_mut().read_to_string(&mut text).await.unwrap();
        text
    }

    pub(crate) async fn kill(&mut self) {
        self.process.kill().await.unwrap();
        while let Some(line) = self.messages.next_line().await.unwrap() {
            let id = line.strip_prefix("Saved").and_then(|line| line.rsplit(' ').next());
            self.acknowledged.extend(id.map(str::to_owned));
        }
    }
}

pub(crate) async fn info(site: &Site, recording: &str) -> Value {
    serde_json::from_str(&site.ok(&format!("info {recording} --json"), "").await).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn every_acknowledged_length_outlives_its_recorder_and_answers_exactly() {
    // Only on Ceph does an acknowledgement wait until the copies are confirmed.
    let (site, folder) = (Site::start_on_ceph(1).await, tempfile::tempdir().unwrap());
    let destination = "--upload routing --label host=routing-7";
    let mut recorder = Recorder::start(&site, folder.path(), destination).await;
    recorder.talk(5).await;
    recorder.is_acknowledged(&site).await;

    // It can be searched and queried while it runs, and the query says about which length.
    let first = info(&site, "routing").await;
    let output = site.run("query routing --spec - --format canonical", "{}").await;
    assert_eq!(String::from_utf8(output.stdout).unwrap(), echo(5).1);
    assert!(String::from_utf8(output.stderr).unwrap().contains(first["id"].as_str().unwrap()));
    let search = format!("/v1/recordings/{}/events?contains=0303", first["id"].as_str().unwrap());
    let found: Value = site.client.json(|node| node.stream(&search)).await.unwrap();
    assert!(found["events"].as_array().unwrap().len() >= 2, "{found}");

    // The guest answers all the while that the store is frozen, and then the node is dead.
    site.on(GATEWAYS, TestCluster::pause);
    recorder.talk(25).await;
    site.on(&["node-0"], TestCluster::kill);
    site.on(GATEWAYS, TestCluster::resume);
    recorder.talk(10).await;
    site.on(&["node-0"], TestCluster::start);
    recorder.is_saved(&site, "routing").await;
    recorder.is_acknowledged(&site).await;
    recorder.talk(10).await;
    recorder.kill().await;

    assert!(recorder.acknowledged.len() >= 2, "{:?}", recorder.acknowledged);
    let last = info(&site, "routing").await;
    assert_eq!(last["end"], "cut_short");
    assert!(last["output_bytes"].as_u64().unwrap() >= 40 * ECHO_MESSAGE_BYTES);
    for id in &recorder.acknowledged {
        site.ok(&format!("replay {id}"), "").await;
        let sent = info(&site, id).await["output_bytes"].as_u64().unwrap();
        let expected = String::from_iter((0..sent).map(|at| format!("{at}\t{at}\n")));
        let query = site.client.submit(id, &Default::default()).await.unwrap().id;
        assert_answer(&site.client, &query, &expected).await;
    }
    // A length that was under way at the kill may have been entered since.
    is_found_by_label_and_time(&site, &info(&site, "routing").await).await;

    let place = folder.path().join("rec").display().to_string();
    let mut recorder = Recorder::start(&site, folder.path(), "--out rec").await;
    recorder.talk(5).await;
    recorder.is_saved(&site, &place).await;
    recorder.kill().await;
    assert_eq!(info(&site, &place).await["end"], "cut_short");
    let id = site.ok(&format!("upload {place}"), "").await;
    assert_eq!(
        site.ok(&format!("query {} --spec - --format canonical", id.trim()), "{}").await,
        echo(5).1
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn the_first_digits_of_an_earlier_length_stay_good_and_only_for_its_readers() {
    let private = |settings: &mut NodeSettings| settings.access.default_readers.clear();
    let (site, folder) = (Site::with_settings(1, private).await, tempfile::tempdir().unwrap());
    let mut recorder = Recorder::start(&site, folder.path(), "--upload routing").await;
    let mut lengths = Vec::new();
    for _ in 0..2 {
        recorder.talk(1).await;
        recorder.is_saved(&site, "routing").await;
        lengths.push(info(&site, "routing").await["id"].as_str().unwrap().to_owned());
    }
    recorder.kill().await;
    let bob = site.through_as(0, &site.token_for("bob").await.secret);
    let found_by_bob = async |id: &str| {
        let path = format!("/v1/recordings?id={}", &id[..12]);
        bob.json::<Value>(|node| node.stream(&path)).await.unwrap()["recordings"].clone()
    };
    for id in &lengths {
        assert_eq!(info(&site, &id[..12]).await["id"], **id);
        assert_eq!(found_by_bob(id).await, Value::Array(Vec::new()));
    }
    site.ok("recordings share routing user:bob", "").await;
    assert_eq!(found_by_bob(&lengths[0]).await[0]["id"], lengths[0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recorder_is_told_of_a_damaged_chunk_and_loses_nothing_that_follows() {
    // Nodes read old chunks again from any other store, which would hide a missing check of new ones.
    let (site, folder) = (Site::start_on_ceph(1).await, tempfile::tempdir().unwrap());
    let mut recorder = Recorder::start(&site, folder.path(), "--upload routing").await;
    recorder.talk(2).await;
    recorder.is_saved(&site, "routing").await;
    let first = site.client.recordings().await.unwrap().remove(0);
    let copy = folder.path().join("copy");
    site.ok(&format!("download {} --out {}", first.id, copy.display()), "").await;
    let store = Gateways::connect(&site.cluster.node_settings(0).unwrap().store).unwrap();
    for chunk in std::fs::read_dir(copy.join("chunks")).unwrap().map(Result::unwrap) {
        let path = format!("recordings/{}/chunks/{}", first.claim, chunk.file_name().display());
        let zeros = vec![0; chunk.metadata().unwrap().len() as usize];
        store.put(&path.into(), zeros.into()).await.unwrap();
    }

    let holds_all = async |bytes| {
        site.client.recordings().await.unwrap().remove(0).facts.output_bytes.0 == bytes
    };
    for _ in 0..2 {
        recorder.talk(1).await;
        recorder.says("lost or damaged").await;
        eventually("the run so far is kept", async || holds_all(recorder.echoed_bytes).await).await;
    }
    site.ok(&format!("upload {} --name routing", copy.display()), "").await;
    recorder.talk(1).await;
    let last = recorder.says("Saved the first").await;
    site.ok(&format!("replay {}", last.rsplit(' ').next().unwrap()), "").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeated_end_is_known_to_be_kept_though_a_copy_has_begun_to_mend_its_run() {
    let site = Site::start(1).await;
    let upload = NewUpload { name: "run".into(), ..NewUpload::default() };
    let store = site.client.streamed_upload(&upload).await.unwrap().store;
    let (saved, saves) = std::sync::mpsc::channel();
    let wait = |message: &Message| _ = (message.time > Time(0)).then(|| saves.recv());
    let mut traffic = Messages::new((0..2).map(byte_at).inspect(wait));
    let id =
        record_into(store.clone(), &mut traffic, Box::new(move |_| _ = saved.send(()))).unwrap();
    let path = MANIFEST_NAME.into();
    let manifest = store.get(&path).await.unwrap().bytes().await.unwrap();
    let claim = site.client.recording(id).await.unwrap().claim;
    let lost = Manifest::parse(&manifest).unwrap().chunks().remove(0).name();
    let bucket = Gateways::connect(&site.cluster.node_settings(0).unwrap().store).unwrap();
    bucket.delete(&format!("recordings/{claim}/{lost}").into()).await.unwrap();
    let copy = NewUpload { recording: Some(id.to_string()), ..upload };
    assert_eq!(site.client.begin_upload(&copy).await.unwrap().id, claim);

    let answer = store.put(&path, manifest.into()).await.unwrap_err();
    let object_store::Error::Generic { source, .. } = &answer else { panic!("{answer}") };
    assert!(matches!(source.downcast_ref(), Some(Error::KeptWithDamage(_))), "{answer}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_is_saved_up_to_a_flaw_in_its_traffic_though_no_further_length_fits() {
    let site = Site::with_settings(1, |settings| settings.limits.lengths_per_user = 1).await;
    let ann = site.through_as(0, &site.token_for("ann").await.secret);
    let upload = NewUpload { name: "run".into(), ..NewUpload::default() };
    let store = ann.streamed_upload(&upload).await.unwrap().store;
    let mut writer = TrafficWriter::new(Vec::new()).unwrap();
    (0..5).for_each(|time| writer.write(&byte_at(time)).unwrap());
    let mut file = writer.finish().unwrap();
    file.pop();
    let (saved, saves) = std::sync::mpsc::channel();
    let (first, rest) = file.split_at(file.len() / 2);
    let file = Read::chain(first, Wait(saves)).chain(rest);
    let listener: Listener = Box::new(move |_| _ = saved.send(()));

    record_into(store, &mut TrafficReader::new(file).unwrap(), listener).unwrap_err();
    assert_eq!(ann.recordings().await.unwrap()[0].facts.output_bytes.0, 4);
}

/// It ends, with no bytes, once it is told to.
struct Wait(std::sync::mpsc::Receiver<()>);

impl Read for Wait {
    fn read(&mut self, _: &mut [u8]) -> std::io::Result<usize> {
        self.0.recv().map(|()| 0).map_err(std::io::Error::other)
    }
}

fn byte_at(time: u64) -> Message {
    Message { time: Time(time), channel: Channel(1), bytes: vec![1] }
}

fn record_into(
    store: Arc<dyn ObjectStore>,
    traffic: &mut dyn Traffic,
    listener: Listener,
) -> Result<RecordingId, Error> {
    // The guest takes so many instructions for a message.
    let (every, go_on) = (Options::checkpoint_every(14), &mut |_| ControlFlow::Continue(()));
    let record = || record_continuously(store, &echo_elf(8), traffic, &every, go_on, listener);
    block_in_place(record).map(|run| run.id())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_run_expires_only_once_its_recorder_is_gone() {
    let retain =
        |settings: &mut NodeSettings| settings.limits.recording_retention_seconds = Some(20);
    let (site, folder) = (Site::with_settings(1, retain).await, tempfile::tempdir().unwrap());
    let mut idle = Recorder::start(&site, folder.path(), "--upload idle").await;
    idle.talk(1).await;
    idle.is_saved(&site, "idle").await;
    let mut killed = Recorder::start(&site, folder.path(), "--upload killed").await;
    killed.talk(2).await;
    killed.is_saved(&site, "killed").await;
    killed.kill().await;

    let names = async || {
        Vec::from_iter(site.client.recordings().await.unwrap().into_iter().map(|claim| claim.name))
    };
    eventually("the younger run expires", async || !names().await.contains(&"killed".into())).await;
    idle.talk(1).await;
    idle.is_saved(&site, "idle").await;
}

async fn is_found_by_label_and_time(site: &Site, last: &Value) {
    let time = last["last_time"].as_str().unwrap().parse::<i128>().unwrap();
    let minute = |time| jiff::Timestamp::from_nanosecond(time).unwrap().strftime("%R").to_string();
    assert_eq!(info(site, &format!("routing-7@{}", minute(time))).await["id"], last["id"]);
    let later = format!("info routing-7@{}", minute(time + 3_600_000_000_000));
    assert_eq!(site.run(&later, "").await.status.code(), Some(2));

    for command in
        ["rename routing incident", "label incident service=routing host=", "hold incident"]
    {
        site.ok(&format!("recordings {command}"), "").await;
    }
    let listed = site.ok("recordings --label service=routing", "").await;
    assert!(
        listed.contains("incident  service=routing  (held)  (growing or cut short)"),
        "{listed}"
    );
    let fitting = async |labels: &str, from: i128| {
        let (labels, from) = (Some(labels.into()), Some((from as u64).into()));
        let filter = contrail_api::RecordingFilter { labels, from, ..Default::default() };
        site.client.recordings_that_fit(&filter).await.unwrap().len()
    };
    assert_eq!(fitting("service=routing", time).await, 1);
    assert_eq!(
        fitting("service=routing", time + 1).await + fitting("host=routing-7", time).await,
        0
    );
    assert!(!site.run("recordings delete incident", "").await.status.success());
    site.ok("recordings release incident", "").await;
    site.delete_once_unused("incident").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recorder_takes_up_a_new_token_and_a_new_authority() {
    let (site, folder) = (Site::start_on_ceph(1).await, tempfile::tempdir().unwrap());
    let hand_over = |token: &str| {
        let settings = ClientSettings { token: Secret::new(token), ..site.settings_for(0) };
        contrail_settings::write(&folder.path().join("own.toml"), &settings).unwrap();
    };
    let (old, new) = (site.token_for("alice").await, site.token_for("alice").await);
    hand_over(&old.secret);
    let mut recorder =
        Recorder::start(&site, folder.path(), "--upload day --cluster own.toml").await;
    recorder.talk(1).await;
    recorder.is_saved(&site, "day").await;

    site.client.revoke_token(&old.token.id).await.unwrap();
    let with_old = site.through_as(0, &old.secret);
    eventually("the token is refused", async || with_old.session().await.is_err()).await;
    hand_over(&new.secret);
    recorder.talk(1).await;
    recorder.is_saved(&site, "day").await;

    let cluster = site.cluster.client_file().parent().unwrap().display().to_string();
    for _step in 1..=2 {
        site.ok(&format!("cluster rotate-certificates --dir {cluster}"), "").await;
        for (_, name) in host_names(1).filter(|(role, _)| *role != Role::Storage) {
            site.on(&[&name], TestCluster::kill);
            site.on(&[&name], TestCluster::start);
        }
    }
    hand_over(&new.secret);
    recorder.talk(1).await;
    recorder.is_saved(&site, "day").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_and_queries_of_a_run_are_still_found_once_it_has_grown() {
    let (site, folder) = (Site::start(1).await, tempfile::tempdir().unwrap());
    let mut recorder = Recorder::start(&site, folder.path(), "--upload routing").await;
    recorder.talk(1).await;
    recorder.is_saved(&site, "routing").await;
    let first = info(&site, "routing").await["id"].as_str().unwrap().to_owned();
    site.ok("recordings share routing user:bob", "").await;
    let bob = site.through_as(0, &site.token_for("bob").await.secret);
    let query = site.client.submit(&first, &echo(1).0).await.unwrap().id;
    assert_answer(&bob, &query, &echo(1).1).await;
    recorder.talk(1).await;
    recorder.is_saved(&site, "routing").await;
    recorder.kill().await;
    let last = info(&site, "routing").await["id"].as_str().unwrap().to_owned();

    assert_eq!(bob.queries(&Default::default()).await.unwrap().queries.len(), 1);
    let shows_read = async |recording: &str| {
        let log = site.ok(&format!("audit --user bob --recording {recording}"), "").await;
        log.contains(&format!("{query}/results"))
    };
    assert!(shows_read("routing").await);
    site.delete_once_unused("routing").await;
    assert!(shows_read(&last).await);

    // The answer outlives the run. By now no node remembers which claims held it.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    crate::api::get(&site.client, &format!("/v1/queries/{query}?late")).await.unwrap();
    assert!(site.ok(&format!("audit --recording {last}"), "").await.contains("?late"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recorder_takes_up_a_new_list_of_nodes() {
    let (site, folder) = (Site::start(2).await, tempfile::tempdir().unwrap());
    let hand_over = |node| {
        contrail_settings::write(&folder.path().join("own.toml"), &site.settings_for(node)).unwrap()
    };
    hand_over(0);
    let mut recorder =
        Recorder::start(&site, folder.path(), "--upload day --cluster own.toml").await;
    recorder.talk(1).await;
    recorder.is_saved(&site, "day").await;

    site.on(&["node-0"], TestCluster::kill);
    hand_over(1);
    recorder.talk(1).await;
    recorder.is_saved(&site, "day").await;
}

/// The second recorder has a message for its first length: that its name is taken.
#[tokio::test(flavor = "multi_thread")]
async fn a_recorder_whose_messages_cannot_be_written_saves_its_whole_run() {
    let (site, folder) = (Site::start(1).await, tempfile::tempdir().unwrap());
    std::fs::write(folder.path().join("echo.elf"), echo_elf(ECHO_MESSAGE_BYTES as u32)).unwrap();
    for messages in [20, 30] {
        let mut traffic = TrafficWriter::new(Vec::new()).unwrap();
        for _ in 0..messages {
            let bytes = vec![messages; ECHO_MESSAGE_BYTES as usize];
            traffic.write(&Message { time: Time(1), channel: Channel(1), bytes }).unwrap();
        }
        std::fs::write(folder.path().join("traffic"), traffic.finish().unwrap()).unwrap();
        let record = "record echo.elf --traffic traffic --continuous --checkpoint-every 50";
        let recorder = Command::new(PROGRAM)
            .args(format!("{record} --upload day").split(' '))
            .env("CONTRAIL_CLUSTER", site.cluster.client_file())
            .current_dir(folder.path())
            .stdout(Stdio::piped())
            .stderr(std::fs::File::create("/dev/full").unwrap())
            .kill_on_drop(true)
            .spawn()
            .unwrap();
        let ended = within_limit("the recorder", recorder.wait_with_output()).await.unwrap();
        assert!(ended.status.success(), "{}", ended.status);
        let id = String::from_utf8(ended.stdout).unwrap();
        assert_eq!(info(&site, id.trim()).await["outputs"], messages);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_pipe_gives_the_id_of_a_file_and_each_of_its_lengths_stays_exact() {
    const MESSAGES: u64 = 4;
    let (site, folder) = (Site::start(1).await, tempfile::tempdir().unwrap());
    let here = folder.path().display();
    let traffic_of = |count| {
        let mut traffic = TrafficWriter::new(Vec::new()).unwrap();
        for number in 0..count {
            let bytes = vec![number as u8; ECHO_MESSAGE_BYTES as usize];
            traffic.write(&Message { time: Time(1), channel: Channel(1), bytes }).unwrap();
        }
        traffic.finish().unwrap()
    };
    std::fs::write(folder.path().join("traffic"), traffic_of(MESSAGES)).unwrap();
    std::fs::write(folder.path().join("echo.elf"), echo_elf(ECHO_MESSAGE_BYTES as u32)).unwrap();
    let record = format!("record {here}/echo.elf --continuous --checkpoint-every 100ms --traffic");
    let mut recorder = Command::new(PROGRAM)
        .args(format!("{record} - --upload piped").split(' '))
        .env("CONTRAIL_SPOOL", folder.path())
        .env("CONTRAIL_CLUSTER", site.cluster.client_file())
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();

    let (mut pipe, mut written, mut lengths) = (recorder.stdin.take().unwrap(), 0, Vec::new());
    let is_exact = async |id: &str, messages| {
        let query = site.client.submit(id, &Default::default()).await.unwrap().id;
        assert_answer(&site.client, &query, &echo(messages).1).await;
    };
    for messages in 1..=MESSAGES {
        let traffic = traffic_of(messages);
        pipe.write_all(&traffic[std::mem::replace(&mut written, traffic.len())..]).await.unwrap();
        let holds_all = async || {
            let info = site.run("info piped --json", "").await.stdout;
            serde_json::from_slice(&info).is_ok_and(|info: Value| info["outputs"] == messages)
        };
        eventually("the run so far is saved", holds_all).await;
        let id = info(&site, "piped").await["id"].as_str().unwrap().to_owned();
        is_exact(&id, messages).await;
        lengths.push(id);
    }
    drop(pipe);
    let whole = within_limit("the recorder", recorder.wait_with_output()).await.unwrap().stdout;
    let from_a_file = site.ok(&format!("{record} {here}/traffic --upload file"), "").await;
    assert_eq!(String::from_utf8(whole).unwrap(), from_a_file);
    for (messages, id) in (1..).zip(&lengths) {
        site.ok(&format!("replay {id}"), "").await;
        is_exact(id, messages).await;
    }
}
