//! Flows and searches through two live services, judged by who really got each value.
//!
//! Every answer must name exactly those clients, or say that it is incomplete. With no fault, it must end
//! complete.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::process::Stdio;
use std::time::Duration;

use contrail_api::unix_nanoseconds;
use contrail_launcher::testing::await_stop;
use contrail_settings::Limits;
use rand::{Rng, SeedableRng, rngs::StdRng};
use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, prlimit};
use serde_json::Value;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::process::{Child, Command};

use crate::across::json;
use crate::harness::{PROGRAM, Site, eventually, within_limit};
use crate::proxy::Proxy;
use crate::retention::{await_cleaning, newest_length};

pub(crate) const SHOP: u16 = 7101;
pub(crate) const BACKEND: u16 = 7102;
/// The clients have the same addresses as the services.
const OUTSIDE: &str = "--outside 127.0.0.0/8";

pub(crate) struct Services {
    /// Without one, the runs go into folders.
    pub(crate) site: Option<Site>,
    folder: tempfile::TempDir,
    /// No other test has it, so the services can know each other's ports beforehand.
    host: Ipv4Addr,
}

/// A value, and the clients that got it.
struct Planted {
    value: String,
    clients: BTreeSet<String>,
}

#[tokio::test(flavor = "multi_thread")]
async fn live_folders_name_who_got_a_value_or_say_that_they_are_incomplete() {
    check(Services::new(None).await, "shop-again").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn live_runs_on_a_cluster_name_who_got_a_value_or_say_that_they_are_incomplete() {
    check(Services::new(Some(Site::start(1).await)).await, "shop").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_complete_while_a_backend_is_cut_off_or_after_its_disk_has_filled() {
    let (site, mut random) = (Site::start(1).await, StdRng::seed_from_u64(2));
    let proxy = Proxy::start(&site, u32::MAX).await;
    let services = Services::new(Some(site)).await;
    contrail_settings::write(&services.folder.path().join("proxy.toml"), &proxy.settings).unwrap();
    let backend = services.start("backend --cluster proxy.toml", BACKEND, SHOP).await;
    let _shop = services.start("shop", SHOP, BACKEND).await;
    let mut planted = services.plant("shop", 0, &mut random).await;
    let planted_at = unix_nanoseconds();
    services.await_complete("shop", &planted).await;

    proxy.is_cut.send_replace(true);
    // A replica that takes its name does not end it.
    let mut replica = services.start("backend", BACKEND + 1, SHOP).await;
    services.fetch("VG0", &mut planted).await;
    assert_eq!(services.judge("shop", &planted).await, [Some(false); 2]);
    let client = &services.site.as_ref().unwrap().client;
    // The name may mean the replica by now, which goes on saving.
    let runs = client.recordings().await.unwrap().into_iter();
    let cut_off =
        runs.filter(|run| run.name.starts_with("backend")).min_by_key(|run| run.started());
    let cut_off = cut_off.unwrap().freshest().id;
    let lacks_time = async |to: u64| {
        let page: Value =
            json(client, &format!("/v1/recordings/{cut_off}/events?to={to}&matches=absent")).await;
        page["unsaved_after"].is_string()
    };
    assert!(lacks_time(unix_nanoseconds()).await);
    assert!(!lacks_time(planted_at).await);
    // A search of a run that goes on saving waits for that, and so lacks nothing.
    let search = services.command("events shop --contains absent").output().await.unwrap();
    assert!(search.status.success(), "{search:?}");
    proxy.is_cut.send_replace(false);
    services.await_complete("shop", &planted).await;

    // A killed run is known to be over once its spool has been sent.
    replica.kill().await.unwrap();
    let is_complete_from_now = async || {
        let search = format!("events backend* --from {}", unix_nanoseconds());
        services.json(&search).await.0["complete"] == true
    };
    eventually("a search after the kill is complete", is_complete_from_now).await;

    // A limit on the size of files stands in for a full disk.
    let limit = Rlimit { current: Some(0), maximum: Some(0) };
    prlimit(Pid::from_raw(backend.id().unwrap() as i32), Resource::Fsize, limit).unwrap();
    for _ in 0..2 {
        services.fetch("VG0", &mut planted).await;
        assert_eq!(services.judge("shop", &planted).await, [Some(false); 2]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn under_retention_a_flow_back_is_complete_unless_its_value_is_older_than_what_is_kept() {
    let site = Site::with_limits(1, Limits { kept_past_seconds: Some(4), ..Limits::default() });
    let (services, mut random) = (Services::new(Some(site.await)).await, StdRng::seed_from_u64(3));
    let site = services.site.as_ref().unwrap();
    let _backend = services.start("backend --checkpoint-every 300ms", BACKEND, SHOP).await;
    let _shop = services.start("shop", SHOP, BACKEND).await;
    let is_held =
        async |name| site.run(&format!("recordings hold {name}"), "").await.status.success();
    eventually("the shop is held", async || is_held("shop").await).await;
    let mut old = services.plant("shop", 0, &mut random).await;
    let planted_at = unix_nanoseconds();
    eventually("the backend is saved", async || services.json("info backend").await.1).await;
    for round in 0.. {
        if newest_length(site, "backend").await.first_time.is_some_and(|it| it.0 > planted_at) {
            break;
        }
        assert!(round < 100, "the run's start stays");
        services.ask(BACKEND, "S9other").await;
        await_cleaning(site).await;
    }
    eventually("the backend is held", async || is_held("backend").await).await;

    // A connection that was opened within 10 s of the kept start is in doubt, and the start may move once more.
    let random = tokio::sync::Mutex::new(random);
    let is_new_value_traced = async || {
        let mut new = services.plant("shop", 1, &mut *random.lock().await).await;
        services.fetch("VG1", &mut new).await;
        services.judge_back(&new).await
    };
    eventually("the flow of a new value is complete", is_new_value_traced).await;
    let (found, _) = services.json("events backend --outputs --contains card --all").await;
    let newest = &found["events"].as_array().unwrap().last().unwrap()["text"];
    let text = newest.as_str().unwrap().trim();
    let (flow, _) = services
        .json(&format!("sources backend --output 0- --text {text} --across {OUTSIDE}"))
        .await;
    assert_eq!(flow["complete"], false, "an expired output may have had the text: {flow}");
    services.fetch("VG0", &mut old).await;
    assert!(!services.judge_back(&old).await);
    assert_eq!(services.judge("shop", &old).await, [Some(false); 2]);
}

async fn check(services: Services, name_after_restart: &str) {
    let mut random = StdRng::seed_from_u64(1);
    let backend = services.start("backend", BACKEND, SHOP).await;
    let mut shop = services.start("shop", SHOP, BACKEND).await;
    for (slot, way) in ["V", "P", "callback"].into_iter().enumerate() {
        let mut planted = services.plant("shop", slot, &mut random).await;
        if way == "callback" {
            services.ask(BACKEND, &format!("C{slot}")).await;
        }
        for _ in 0..random.random_range(1..4) {
            services.fetch(&format!("{}G{slot}", way.replace("callback", "")), &mut planted).await;
        }
        services.await_complete("shop", &planted).await;
    }

    // A stopped recorder looks like one that is cut off, whose service may be passing the value on.
    let resting = services.plant("shop", 3, &mut random).await;
    services.await_complete("shop", &resting).await;
    let process = Pid::from_raw(backend.id().unwrap() as i32).unwrap();
    kill_process(process, Signal::STOP).unwrap();
    await_stop(backend.id().unwrap()).unwrap();
    assert_eq!(services.judge("shop", &resting).await, [Some(false); 2]);
    kill_process(process, Signal::CONT).unwrap();

    shop.kill().await.unwrap();
    // A folder's recorder is taken to have run for a second after its last sign of life.
    tokio::time::sleep(Duration::from_secs(1)).await;
    let _shop = services.start(name_after_restart, SHOP, BACKEND).await;
    let mut planted = services.plant(name_after_restart, 4, &mut random).await;
    services.fetch("VG4", &mut planted).await;
    let is_complete = async || services.judge(name_after_restart, &planted).await[0] == Some(true);
    eventually("the flow is complete after the restart", is_complete).await;
}

impl Services {
    pub(crate) async fn new(site: Option<Site>) -> Services {
        let (folder, own) = (tempfile::tempdir().unwrap(), env!("CARGO_MANIFEST_DIR"));
        let mut compiler = Command::new(format!("{own}/../../../guests/kit/cc"));
        compiler.args(["-o", "relay.elf", &format!("{own}/tests/cluster_queries/relay.c")]);
        assert!(compiler.current_dir(&folder).status().await.unwrap().success());
        Services { site, folder, host: Ipv4Addr::from(0x7fc0_0000 | std::process::id()) }
    }

    fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        command.args(arguments.split(' ')).current_dir(&self.folder).kill_on_drop(true);
        command
            .env_remove("CONTRAIL_CLUSTER")
            .env("XDG_STATE_HOME", self.folder.path().join("state"));
        command.envs(self.site.iter().map(|site| ("CONTRAIL_CLUSTER", site.cluster.client_file())));
        command
    }

    pub(crate) async fn start(&self, name: &str, port: u16, other: u16) -> Child {
        let (host, place) = match self.site {
            Some(_) => (self.host, "--spool state/spool --upload"),
            None => (self.host, "--checkpoint-every 300ms --out"),
        };
        let mut recorder = self.command(&format!(
            "record relay.elf --listen {host}:{port} --connect {host}:{other} {place} {name} -- {host} {other}"
        ));
        let recorder = recorder.stdout(Stdio::null()).spawn().unwrap();
        eventually("it listens", async || TcpStream::connect((host, port)).await.is_ok()).await;
        recorder
    }

    /// The reply, and the client's address.
    pub(crate) async fn ask(&self, port: u16, request: &str) -> (String, String) {
        let mut socket = TcpStream::connect((self.host, port)).await.unwrap();
        socket.write_all(format!("{request}\n").as_bytes()).await.unwrap();
        let (client, mut lines) = (socket.local_addr().unwrap(), BufReader::new(socket).lines());
        (within_limit(request, lines.next_line()).await.unwrap().unwrap(), client.to_string())
    }

    /// Stores a value in the backend, and waits until the shop has saved that.
    async fn plant(&self, shop: &str, slot: usize, random: &mut StdRng) -> Planted {
        let value = format!("card{}", random.random::<u64>());
        self.ask(SHOP, &format!("VS{slot}{value}")).await;
        eventually("it is saved", async || self.input_with(shop, &value).await.is_u64()).await;
        Planted { value, clients: BTreeSet::new() }
    }

    async fn fetch(&self, request: &str, planted: &mut Planted) {
        let (reply, client) = self.ask(SHOP, request).await;
        assert_eq!(reply, planted.value);
        planted.clients.insert(client);
    }

    async fn await_complete(&self, shop: &str, planted: &Planted) {
        let are_complete = async || self.judge(shop, planted).await == [Some(true); 2];
        eventually("the flow and the search are complete", are_complete).await;
    }

    /// Whether the flow and the search are complete, if they answer. One that says so must be right.
    async fn judge(&self, shop: &str, Planted { value, clients }: &Planted) -> [Option<bool>; 2] {
        let input = self.input_with(shop, value).await;
        let flow =
            format!("sinks {shop} --input {input} --text {value} --policy data --across {OUTSIDE}");
        let search = format!("events * --outputs --matches ^{value}");
        let ((flow, is_success), (search, _)) = tokio::join!(self.json(&flow), self.json(&search));
        assert_eq!(flow["complete"] == true, is_success, "{flow}");
        [(&flow, &flow["outputs"]["listed"]), (&search, &search["events"])].map(
            |(answer, events)| {
                let events = events.as_array().into_iter().flatten();
                let of_shop = events.filter(|event| event["recording_name"] == shop);
                let peers =
                    of_shop.map(|event| event["channel_info"]["peer"].as_str().unwrap().into());
                let is_complete = answer["complete"] == true;
                assert!(
                    !is_complete || BTreeSet::from_iter(peers) == *clients,
                    "{clients:?}: {answer}"
                );
                answer["complete"].as_bool()
            },
        )
    }

    /// Whether the flow back from the value's client is complete. One that says so must end where it was planted.
    async fn judge_back(&self, Planted { value, .. }: &Planted) -> bool {
        let search = format!("events shop --outputs --matches ^{value}");
        let output = async || self.json(&search).await.0["events"][0]["number"].clone();
        eventually("it is saved", async || output().await.is_u64()).await;
        let flow =
            format!("sources shop --output {} --text {value} --across {OUTSIDE}", output().await);
        let (flow, is_complete) = self.json(&flow).await;
        assert_eq!(flow["complete"], is_complete, "{flow}");
        let planting = self.input_with("shop", value).await;
        assert!(!is_complete || flow["inputs"]["listed"][0]["number"] == planting, "{flow}");
        is_complete
    }

    async fn input_with(&self, shop: &str, value: &str) -> Value {
        let (found, _) = self.json(&format!("events {shop} --inputs --contains {value}")).await;
        found["events"][0]["number"].clone()
    }

    /// It is null if the command printed none. Also says whether that succeeded.
    pub(crate) async fn json(&self, arguments: &str) -> (Value, bool) {
        let mut command = self.command(&format!("{arguments} --json"));
        let output = within_limit(arguments, command.output()).await.unwrap();
        eprintln!("{arguments}: {}", String::from_utf8_lossy(&output.stderr));
        (serde_json::from_slice(&output.stdout).unwrap_or_default(), output.status.success())
    }
}
