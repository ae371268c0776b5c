//! `contrail cluster`, used as docs/operators/operating.md describes.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use base64::prelude::{BASE64_STANDARD, Engine};
use contrail_launcher::Role;
use contrail_launcher::testing::{StartSlot, TestCluster, describe_processes};
use contrail_settings::{ClientSettings, Secret};
use rand::prelude::*;
use serde_json::Value;
use tempfile::TempDir;

/// Only a test that is going to fail waits this long.
const PATIENCE: Duration = Duration::from_secs(240);

/// A folder for `--dir`. Whatever runs from it is stopped when the test ends.
struct Folder(PathBuf);

impl Folder {
    fn command(&self, words: &str) -> Command {
        let mut command = contrail();
        command.arg("cluster").args(words.split(' ')).arg("--dir").arg(&self.0);
        command
    }

    fn must(&self, words: &str) -> String {
        let _slot = words.starts_with("up").then(|| StartSlot::wait().unwrap());
        succeed(&mut self.command(words))
    }

    fn processes(&self) -> Vec<Value> {
        let mut status: Value = serde_json::from_str(&self.must("status --json")).unwrap();
        serde_json::from_value(status["processes"].take()).unwrap()
    }

    fn pid(&self, name: &str) -> Option<u64> {
        self.processes().iter().find(|process| process["name"] == name).unwrap()["pid"].as_u64()
    }

    /// Starts a new cluster, and waits until its nodes have declared etcd's data disposable.
    fn up_until_disposable(&self, options: &str) {
        self.must(&format!("up {options}"));
        let is_mark =
            |file: fs::DirEntry| file.file_name().to_string_lossy().starts_with("disposable");
        let has_mark =
            |n| fs::read_dir(self.0.join(format!("data/etcd-{n}"))).unwrap().flatten().any(is_mark);
        eventually("the supervisors' marks", || (0..3).all(has_mark));
    }

    fn run(&self) -> Child {
        self.command("run").spawn().unwrap()
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprint!("{}", describe_processes(&self.0));
        }
        self.command("down").output().unwrap();
    }
}

fn contrail() -> Command {
    Command::new(env!("CARGO_BIN_EXE_contrail"))
}

fn succeed(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

fn as_user(cluster: &Path, words: &str) -> String {
    succeed(contrail().args(words.split(' ')).env("CONTRAIL_CLUSTER", cluster.join("client.toml")))
}

fn upload(cluster: &Path) -> String {
    as_user(cluster, "generate routing --instructions 1e6 --upload day").trim().to_owned()
}

/// A question about an uploaded recording, as the words that follow `query`, and its known answer.
struct Incident {
    query: String,
    answer: String,
}

impl Incident {
    fn upload(scratch: &TempDir, cluster: &Path) -> Incident {
        let folder = scratch.path().join("incidents").display().to_string();
        let words =
            format!("generate routing --instructions 1e8 --incidents {folder} --upload day");
        let recording = as_user(cluster, &words);
        Incident {
            query: format!("{} --spec {folder}/leaked-card.query.json", recording.trim()),
            answer: fs::read_to_string(format!("{folder}/leaked-card.answer")).unwrap(),
        }
    }
}

fn kill(pid: u64) {
    signal("KILL", pid);
}

fn signal(name: &str, pid: u64) {
    succeed(Command::new("sh").args(["-c", &format!("kill -{name} {pid}")]));
}

fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds() {
        assert!(Instant::now() < deadline, "never saw {what}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

/// Hosts named `h0` onwards, on loopback addresses that no other test has.
fn hosts(block: u8, roles: &[&str]) -> String {
    let [high, low] = (std::process::id() as u16).to_be_bytes();
    let host = |(index, roles): (usize, &&str)| {
        let address = format!("127.{}.{low}.{}", high.max(1), usize::from(block) * 16 + index + 1);
        let roles: Vec<_> = roles.split(' ').collect();
        format!("[[host]]\nname = 'h{index}'\naddress = '{address}'\nroles = {roles:?}\n")
    };
    let defaults = "[defaults]\nfirst_port = 6400\ncores = 1\nmemory = '2 GiB'\n";
    defaults.to_owned() + &String::from_iter(roles.iter().enumerate().map(host))
}

fn init(scratch: &TempDir, cluster_file: &str) -> Output {
    fs::write(scratch.path().join("plan.toml"), cluster_file).unwrap();
    contrail().args(["cluster", "init", "plan.toml"]).current_dir(scratch).output().unwrap()
}

#[test]
fn a_local_cluster_keeps_a_killed_process_down_until_it_is_started() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Folder(scratch.path().join("a folder"));
    cluster.must("up --nodes 2 --cores-per-node 1");
    let processes = cluster.processes();
    let count = |role| processes.iter().filter(|process| process["role"] == role).count();
    assert_eq!(["etcd", "monitor", "storage", "gateway", "node"].map(count), [3, 3, 5, 2, 2]);
    assert!(processes.iter().all(|process| Path::new(process["data"].as_str().unwrap()).is_dir()));

    let victims = ["etcd-0", "monitor-0", "storage-0", "gateway-0", "node-0"];
    victims.iter().for_each(|name| kill(cluster.pid(name).unwrap()));
    let recording = upload(&cluster.0);
    for name in victims {
        assert_eq!(cluster.pid(name), None);
        cluster.must(&format!("start {name}"));
    }
    cluster.must("status --wait");
    assert_eq!(cluster.command("start etcd-9").output().unwrap().status.code(), Some(2));

    let pids = Vec::from_iter(cluster.processes().iter().map(|each| each["pid"].as_u64().unwrap()));
    // A busy machine soon gives a number to another process, which has another start time.
    let start_time = |pid: &u64| {
        let facts = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        facts.rsplit_once(") ")?.1.split(' ').nth(19).map(str::to_owned)
    };
    let started = Vec::from_iter(pids.iter().map(|pid| start_time(pid).unwrap()));
    cluster.must("down");
    for (pid, started) in pids.iter().zip(started) {
        assert_ne!(start_time(pid), Some(started), "process {pid} outlives `down`");
    }
    cluster.must("up");
    as_user(&cluster.0, &format!("replay {recording}"));
}

#[test]
fn a_host_whose_config_folder_was_replaced_is_neither_called_stopped_nor_started_twice() {
    let scratch = tempfile::tempdir().unwrap();
    let core = "etcd monitor storage";
    let plan = hosts(9, &[core, core, core, "storage gateway node", "gateway node"]);
    let data = format!("[defaults]\ndata = {:?}\n", scratch.path().join("data"));
    assert!(init(&scratch, &plan.replace("[defaults]\n", &data)).status.success());
    let host = Folder(scratch.path().join("cluster/hosts/h0"));
    let [new, old] = ["new", "old"].map(|name| scratch.path().join(name));
    succeed(Command::new("cp").arg("-a").arg(&host.0).arg(&new));
    host.must("start etcd-h0");
    eventually("its data", || scratch.path().join("data/etcd-h0").exists());

    fs::rename(&host.0, &old).and_then(|()| fs::rename(&new, &host.0)).unwrap();
    let outputs = ["down", "start etcd-h0"].map(|words| host.command(words).output().unwrap());
    fs::rename(&host.0, &new).and_then(|()| fs::rename(&old, &host.0)).unwrap();
    for output in outputs {
        assert_eq!(output.status.code(), Some(2), "{output:?}");
        assert!(String::from_utf8_lossy(&output.stderr).contains("still runs"), "{output:?}");
    }
}

#[test]
fn many_hosts_restart_what_ends_survive_a_power_cut_and_take_a_new_node() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = scratch.path().join("cluster");
    let core = "etcd monitor storage";
    let mut roles = vec![core, core, core, "storage gateway node", "gateway node"];
    assert!(init(&scratch, &hosts(0, &roles)).status.success());
    let host = |index: usize| Folder(cluster.join(format!("hosts/h{index}")));
    let configs = Vec::from_iter((0..roles.len()).map(host));
    let start_all = || {
        let _slot = StartSlot::wait().unwrap();
        let runners = Vec::from_iter(configs.iter().map(Folder::run));
        configs.iter().for_each(|host| drop(host.must("status --wait")));
        runners
    };
    let runners = start_all();
    let recording = upload(&cluster);

    let first = configs[0].pid("etcd-h0").unwrap();
    kill(first);
    eventually("a restart", || configs[0].pid("etcd-h0").is_some_and(|pid| pid != first));

    for mut runner in runners {
        runner.kill().unwrap();
        runner.wait().unwrap();
    }
    let is_off = |host: &Folder| host.processes().iter().all(|each| each["state"] == "down");
    eventually("everything end with its `cluster run`", || configs.iter().all(is_off));
    fs::remove_dir_all(configs[1].0.join("data")).unwrap();
    let runners = start_all();
    as_user(&cluster, &format!("replay {recording}"));

    roles.push("node");
    assert!(init(&scratch, &hosts(0, &roles)).status.success());
    let newcomer = host(5);
    let mut runner = newcomer.run();
    let has_a_row = || as_user(&cluster, "nodes").lines().any(|line| line.starts_with("node-h5"));
    eventually("the new node", has_a_row);
    newcomer.must("down");
    assert!(runner.wait().unwrap().success());
    eventually("the node leave", || !has_a_row());

    roles.push("etcd");
    assert_eq!(init(&scratch, &hosts(0, &roles)).status.code(), Some(2));
    drop(configs);
    runners.into_iter().for_each(|mut each| assert!(each.wait().unwrap().success()));
}

/// A supervisor that was killed holds its lock until the last of its threads has ended.
#[test]
fn a_host_waits_for_the_end_of_its_earlier_supervisors() {
    let scratch = tempfile::tempdir().unwrap();
    let core = "etcd monitor storage";
    let file = hosts(6, &[core, core, core, "storage gateway", "gateway"]);
    assert!(init(&scratch, &file).status.success());
    let host = Folder(scratch.path().join("cluster/hosts/h0"));
    let refusal = host.command("status --check").output().unwrap().stderr;
    let refusal = String::from_utf8(refusal).unwrap();
    assert!(refusal.contains("monitor-h0 is down; see"), "{refusal}");

    fs::create_dir_all(host.0.join("run/etcd-h0")).unwrap();
    let lock = fs::File::create(host.0.join("run/etcd-h0/lock")).unwrap();
    lock.lock().unwrap();
    let mut runner = host.run();
    // On a slow machine this only makes the test miss the lock.
    std::thread::sleep(Duration::from_secs(1));
    lock.unlock().unwrap();
    eventually("a supervisor", || {
        assert_eq!(runner.try_wait().unwrap(), None);
        let refusal = host.command("status --check").output().unwrap().stderr;
        String::from_utf8(refusal).unwrap().contains("etcd-h0 is waiting for etcd-h1")
    });
    drop(host);
    assert!(runner.wait().unwrap().success());
}

#[test]
fn nodes_run_on_the_users_own_etcd_and_store() {
    let foreign = TestCluster::etcd_and_store(1).unwrap();
    let mut settings = foreign.node_settings(0).unwrap();
    settings.etcd.tls = Some(settings.tls);
    let etcd = toml::to_string(&settings.etcd).unwrap().replace("[tls]", "[etcd.tls]");
    let store = toml::to_string(&settings.store).unwrap();
    let file = format!("[etcd]\n{etcd}[store]\n{store}{}", hosts(1, &["node"]));

    let scratch = tempfile::tempdir().unwrap();
    assert!(String::from_utf8_lossy(&init(&scratch, &file).stderr).contains("vouched"));
    assert!(init(&scratch, &file.replace("\"checked\"", "\"vouched\"")).status.success());
    let cluster = Folder(scratch.path().join("cluster"));
    cluster.must("up");
    as_user(&cluster.0, &format!("replay {}", upload(&cluster.0)));
}

/// A node of a pool, which is killed when the test ends.
struct PoolNode(Child);

impl Drop for PoolNode {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

#[test]
fn nodes_that_have_only_addresses_join_a_cluster() {
    let scratch = tempfile::tempdir().unwrap();
    let core = "etcd monitor storage";
    let hosts = hosts(4, &[core, core, core, "storage gateway node", "gateway"]);
    let network = hosts.split_once("address = '").unwrap().1.split_once(".65'").unwrap().0;
    let data = scratch.path().join("caches");
    let pool = format!(
        "[[host]]\nname = 'pool'\nroles = ['node']\nnetwork = '{network}.72/29'\nresources.data = {data:?}"
    );
    assert!(init(&scratch, &format!("{hosts}{pool}")).status.success());
    let cluster = Folder(scratch.path().join("cluster"));
    cluster.must("up");
    let node = |last: u8| {
        let mut command = contrail();
        command.current_dir(cluster.0.join("hosts/pool")).stderr(Stdio::null());
        let words = format!("node --settings node.toml --name n{last} --address {network}.{last}");
        command.args(words.split(' ')).args(["--cores", "2"]);
        command
    };
    assert_eq!(node(80).status().unwrap().code(), Some(2));
    let _nodes = [73, 74].map(|last| PoolNode(node(last).spawn().unwrap()));
    let listed = || {
        let mut view: Value = serde_json::from_str(&as_user(&cluster.0, "nodes --json")).unwrap();
        serde_json::from_value::<Vec<Value>>(view["nodes"].take()).unwrap()
    };
    eventually("both nodes", || listed().iter().filter(|node| node["cores"] == 2).count() == 2);

    // A client can check such a node's certificate, and so can the other node.
    let client_file = cluster.0.join("client.toml");
    let text = fs::read_to_string(&client_file).unwrap();
    fs::write(&client_file, text.replace(".68:", ".73:")).unwrap();
    let settings = ClientSettings::load(&client_file).unwrap();
    assert_eq!(settings.nodes, [format!("https://{network}.73:6400")]);
    kill(cluster.pid("node-h3").unwrap());
    let incident = Incident::upload(&scratch, &cluster.0);
    assert_eq!(
        as_user(&cluster.0, &format!("query {} --format canonical", incident.query)),
        incident.answer
    );
    let queries: Value = serde_json::from_str(&as_user(&cluster.0, "queries --json")).unwrap();
    assert_eq!(queries["queries"][0]["progress"]["workers"], 2);
}

/// Runs a command with `token` in place of the administrator's.
fn as_holder(cluster: &Path, token: &str, words: &str) -> Output {
    let mut settings = ClientSettings::load(&cluster.join("client.toml")).unwrap();
    settings.token = Secret::new(token.trim());
    let file = cluster.join("holder.toml");
    contrail_settings::write(&file, &settings).unwrap();
    contrail().args(words.split(' ')).env("CONTRAIL_CLUSTER", file).output().unwrap()
}

fn assert_is_refused(cluster: &Path, token: &str) {
    let refusal = String::from_utf8(as_holder(cluster, token, "recordings").stderr).unwrap();
    assert!(refusal.contains("has revoked the token"), "{refusal}");
}

/// Writes `noise` over some random places of every file in `folder`.
fn spoil(folder: &Path, random: &mut StdRng, noise: fn(&mut [u8], &mut StdRng)) {
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            spoil(&path, random, noise);
            continue;
        }
        let mut bytes = fs::read(&path).unwrap();
        let written = bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
        for _ in 0..written.div_ceil(1 << 14) {
            noise(&mut bytes[random.random_range(0..written)..written], random);
        }
        fs::write(path, bytes).unwrap();
    }
}

#[test]
fn nothing_is_lost_and_no_token_revived_by_a_blackout_whatever_happens_to_etcds_disks() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Folder(scratch.path().join("cluster"));
    cluster.up_until_disposable("--nodes 2 --cores-per-node 1 --default-reader everyone");
    let incident = Incident::upload(&scratch, &cluster.0);
    let disk = |member: usize| cluster.0.join(format!("data/etcd-{member}"));
    let (mut random, mut acknowledged) = (StdRng::seed_from_u64(1), Vec::new());
    for round in 0..4 {
        let [kept, revoked] =
            ["kept", "revoked"].map(|user| as_user(&cluster.0, &format!("token issue {user}")));
        as_user(&cluster.0, "token revoke --user revoked");
        let perhaps_running = as_user(&cluster.0, &format!("submit {} --cold", incident.query));
        acknowledged.push((kept, revoked, perhaps_running));

        cluster.processes().iter().for_each(|process| kill(process["pid"].as_u64().unwrap()));
        cluster.must("down");
        match round {
            0 | 1 => spoil(&disk(round), &mut random, |rest, random| {
                rest[0] ^= 1 << random.random_range(0..8)
            }),
            2 => spoil(&disk(2), &mut random, |rest, _| {
                rest.iter_mut().take(512).for_each(|byte| *byte = 0)
            }),
            _ => (0..3).for_each(|member| fs::remove_dir_all(disk(member)).unwrap()),
        }
        cluster.must("up");
        for (kept, revoked, query) in &acknowledged {
            assert_is_refused(&cluster.0, revoked);
            let words = format!("results {} --format canonical", query.trim());
            let output = as_holder(&cluster.0, kept, &words);
            assert_eq!(String::from_utf8_lossy(&output.stdout), incident.answer, "{output:?}");
        }
    }
}

/// `backups/README.md` describes the files.
#[test]
fn the_backups_of_each_earlier_release_are_restored_for_good() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Folder(scratch.path().join("cluster"));
    cluster.up_until_disposable("--nodes 1 --cores-per-node 1");
    let identity = fs::read_to_string(cluster.0.join("hosts/node-0/host.toml")).unwrap();
    let identity: toml::Table = identity.parse().unwrap();
    let restore = |words: &str, backup: &Value| {
        let file = scratch.path().join("backup");
        fs::write(&file, backup.to_string()).unwrap();
        cluster.command(words).stdin(fs::File::open(file).unwrap()).output().unwrap()
    };
    let releases = old_backup("expected.json");
    for release in releases.as_object().unwrap().keys() {
        let mut backup = old_backup(&format!("{release}.backup"));
        assert_eq!(
            restore("restore", &backup).status.code(),
            Some(2),
            "it may be another cluster's"
        );
        let words = match backup.get_mut("cluster") {
            Some(name) => {
                *name = identity["cluster_id"].as_str().into();
                "restore"
            }
            None => "restore --unnamed",
        };
        let output = restore(words, &backup);
        assert!(output.status.success(), "{output:?}");
    }
    let check = || {
        for expected in releases.as_object().unwrap().values() {
            let field = |name: &str| expected[name].as_str().unwrap();
            assert_is_refused(&cluster.0, field("revoked_token"));
            let words = format!("results {} --format canonical", field("query"));
            let output = as_holder(&cluster.0, field("token"), &words);
            assert_eq!(String::from_utf8_lossy(&output.stdout), field("answer"), "{output:?}");
        }
    };
    check();
    cluster.must("down");
    (0..3).for_each(|n| fs::remove_dir_all(cluster.0.join(format!("data/etcd-{n}"))).unwrap());
    cluster.must("up");
    check();
}

#[test]
fn the_first_start_after_an_upgrade_loses_nothing_to_the_disk_that_the_others_copy() {
    let cluster = TestCluster::light(1).unwrap();
    let (backup, expected) = (old_backup("0.2.0.backup"), &old_backup("expected.json")["0.2.0"]);
    let pairs = backup["writes"].as_array().unwrap().iter().flat_map(|it| it.as_array().unwrap());
    for pair in pairs {
        let [key, value] = ["key", "value"]
            .map(|name| BASE64_STANDARD.decode(pair[name].as_str().unwrap()).unwrap());
        cluster.etcd_put(str::from_utf8(&key).unwrap(), value).unwrap();
    }
    // Until etcd's first snapshot, the others would be sent the log, and not the database.
    std::thread::scope(|scope| {
        let fill = || {
            (0..350).for_each(|_| eventually("a write", || cluster.etcd_put("filler", "").is_ok()))
        };
        (0..32).for_each(|_| _ = scope.spawn(fill));
    });
    // So its log is as long as any, and it leads.
    eventually("taking the lead", || cluster.etcd_lead("etcd-0").is_ok());
    for name in ["etcd-2", "etcd-1", "etcd-0"] {
        cluster.kill(name).unwrap();
        let stores = fs::read_dir(cluster.status(name).unwrap().data).unwrap().flatten();
        let store = stores.map(|it| it.path()).find(|it| it.join("etcd").exists()).unwrap();
        _ = fs::remove_file(store.join("needs-no-backup"));
        if name == "etcd-0" {
            let database = store.join("etcd/member/snap/db");
            let mut bytes = fs::read(&database).unwrap();
            for place in 0..bytes.len() {
                if [&b"/tokens/"[..], b"/queries/"].iter().any(|it| bytes[place..].starts_with(it))
                {
                    bytes[place + 1] ^= 2;
                }
            }
            fs::write(database, bytes).unwrap();
        }
    }
    cluster.start_roles(&[Role::Etcd]).unwrap();
    let cluster = cluster.with_nodes(Path::new(env!("CARGO_BIN_EXE_contrail"))).unwrap();
    let is_discarded = || matches!(cluster.etcd_get("filler"), Ok(None));
    eventually("an empty etcd", is_discarded);
    let folder = cluster.client_file().parent().unwrap().to_owned();
    let token = expected["token"].as_str().unwrap();
    let words = format!("results {} --format canonical", expected["query"].as_str().unwrap());
    let is_back = || {
        as_holder(&folder, token, &words).stdout == expected["answer"].as_str().unwrap().as_bytes()
    };
    eventually("the answer is back", is_back);
    assert_is_refused(&folder, expected["revoked_token"].as_str().unwrap());
}

fn old_backup(name: &str) -> Value {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/backups");
    serde_json::from_slice(&fs::read(folder.join(name)).unwrap()).unwrap()
}

#[test]
fn a_frozen_monitor_that_was_given_up_wakes_and_rejoins_by_itself() {
    let scratch = tempfile::tempdir().unwrap();
    let core = "etcd monitor storage gateway";
    assert!(init(&scratch, &hosts(5, &[core, core, core, "storage"])).status.success());
    let cluster = Folder(scratch.path().join("cluster"));
    let start = |names: &[&str]| {
        let start = |name| cluster.command(&format!("start monitor-{name}")).spawn().unwrap();
        let starts = Vec::from_iter(names.iter().map(start));
        assert!(starts.into_iter().all(|mut start| start.wait().unwrap().success()));
    };
    let monitor = |name: &str| {
        let name = format!("monitor-{name}");
        cluster.processes().into_iter().find(|process| process["name"] == name).unwrap()
    };
    let is_ready = |name: &&str| monitor(name)["state"] == "ready";
    let ceph = |words: &[&str]| {
        let works = || cluster.command("ceph").args(words).output().unwrap().status.success();
        eventually(words[0], works);
    };
    start(&["h0", "h1", "h2"]);
    eventually("a quorum", || ["h0", "h1", "h2"].iter().all(is_ready));
    kill(cluster.pid("monitor-h1").unwrap());
    (0..20).for_each(|n| ceph(&["config-key set", &format!("key=lost-{n}"), "val=x"]));

    let daemon = cluster.pid("monitor-h0").unwrap();
    let status = fs::read_to_string(format!("/proc/{daemon}/status")).unwrap();
    let parent = status.lines().find_map(|line| line.strip_prefix("PPid:")).unwrap();
    let frozen = [parent.trim().parse().unwrap(), daemon];
    frozen.iter().for_each(|&pid| signal("STOP", pid));
    kill(cluster.pid("monitor-h2").unwrap());
    eventually("its end", || monitor("h2")["detail"] == "killed");
    fs::remove_dir_all(monitor("h2")["data"].as_str().unwrap()).unwrap();
    start(&["h1", "h2"]);
    eventually("the question", || monitor("h1")["detail"].to_string().contains("accept-loss"));
    cluster.must("accept-loss monitor-h1");
    ceph(&["config-key set", "key=later", "val=x"]);

    frozen.iter().for_each(|&pid| signal("CONT", pid));
    let is_new = || cluster.pid("monitor-h0").is_some_and(|pid| pid != daemon);
    eventually("it rejoin", || is_new() && ["h0", "h1", "h2"].iter().all(is_ready));
    kill(cluster.pid("monitor-h1").unwrap());
    ceph(&["config-key get", "key=later"]);
}

#[test]
fn a_mistake_in_a_cluster_file_is_named() {
    let example = include_str!("../../../../deploy/cluster.toml");
    assert!(init(&tempfile::tempdir().unwrap(), example).status.success());
    for (right, wrong, named) in [
        ("\"etcd\", ", "", "the role etcd needs at least 3 hosts, and has 0"),
        ("\"storage\"", "\"disk\"", "unknown variant `disk`"),
        ("bravo", "alpha", "two hosts are named `alpha`"),
        ("bravo", "../bravo", "host `../bravo`: a name has only"),
        (", memory = \"48 GiB\"", "", "host `worker`: a pool needs `cores`, `memory`"),
        ("storage_size", "size", "unknown field `size`"),
    ] {
        let scratch = tempfile::tempdir().unwrap();
        let output = init(&scratch, &example.replace(right, wrong));
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(message.contains(named) && message.contains("plan.toml"), "{message}");
        assert_eq!(output.status.code(), Some(2));
        assert!(!scratch.path().join("cluster").exists());
    }
}

#[test]
fn a_missing_package_is_named_and_nothing_is_left_running() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Folder(scratch.path().to_owned());
    let output = cluster.command("up").env("PATH", "/nowhere").output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("is not installed"), "{output:?}");
    assert!(cluster.processes().iter().all(|process| process["state"] == "down"));
}

#[test]
fn a_storage_host_hands_over_its_copies_and_leaves() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Folder(scratch.path().join("cluster"));
    cluster.must("up --nodes 1 --cores-per-node 1");
    let recording = upload(&cluster.0);
    let ceph = |words: &[&str]| succeed(cluster.command("ceph").args(words));
    let tree: Value = serde_json::from_str(&ceph(&["osd tree", "format=json"])).unwrap();
    let host = tree["nodes"].as_array().unwrap().iter().find(|node| node["name"] == "storage-0");
    ceph(&["osd out", &format!("ids={}", host.unwrap()["children"][0])]);
    let is_whole = || cluster.command("check-copies").output().unwrap().status.success();
    eventually("all copies in place", is_whole);

    // Had an object kept only three other copies, it could not be read without a second host.
    ceph(&["osd set", "key=noout"]);
    ["storage-0", "storage-1"].iter().for_each(|name| kill(cluster.pid(name).unwrap()));
    as_user(
        &cluster.0,
        &format!("download {recording} --out {}", scratch.path().join("copy").display()),
    );
}

#[test]
fn an_option_under_which_no_storage_daemon_starts_replaces_no_disk() {
    let scratch = tempfile::tempdir().unwrap();
    let core = "etcd monitor storage";
    let file = hosts(5, &[core, core, core, "storage gateway node", "gateway"]);
    assert!(init(&scratch, &file).status.success());
    let cluster = Folder(scratch.path().join("cluster"));
    cluster.must("up");
    let recording = upload(&cluster.0);
    let restart_with = |options: &str| {
        cluster.must("down");
        assert!(init(&scratch, &format!("{file}{options}")).status.success());
    };
    let stores = || {
        let path = |host| format!("hosts/h{host}/data/storage-h{host}/store/identity.toml");
        [0, 1, 2, 3].map(|host| fs::read_to_string(cluster.0.join(path(host))).unwrap())
    };
    let before = stores();

    restart_with("[ceph]\nms_cluster_type = 'async+rdma'\n");
    let refusal = String::from_utf8(cluster.command("up").output().unwrap().stderr).unwrap();
    assert_eq!(stores(), before);
    assert!(refusal.contains("nor on an empty one"), "{refusal}");
    restart_with("");
    cluster.must("up");
    as_user(&cluster.0, &format!("replay {recording}"));
}

#[test]
fn a_host_config_holds_only_the_secrets_of_its_roles() {
    let scratch = tempfile::tempdir().unwrap();
    let core = "etcd monitor storage";
    let file = hosts(2, &[core, core, core, "storage gateway", "gateway", "node"]);
    assert!(init(&scratch, &file).status.success());
    let cluster = scratch.path().join("cluster");
    let secrets: toml::Table =
        fs::read_to_string(cluster.join("secrets.toml")).unwrap().parse().unwrap();
    let holders = |secret: &toml::Value| {
        let holds = |file: fs::DirEntry| {
            fs::read_to_string(file.path()).unwrap().contains(secret.as_str().unwrap().trim())
        };
        let files = |host| fs::read_dir(cluster.join(format!("hosts/h{host}"))).unwrap();
        Vec::from_iter((0..6).filter(|&host| files(host).flatten().any(holds)))
    };
    assert_eq!(holders(&secrets["authority"]["key"]), [0; 0]);
    assert_eq!(holders(&secrets["administrator_token"]), [0; 0]);
    assert_eq!(holders(&secrets["monitor_key"]), [0, 1, 2]);
    assert_eq!(holders(&secrets["ceph_administrator_key"]), [0, 1, 2, 3]);
    assert_eq!(holders(&secrets["gateway_key"]), [0, 1, 2, 3, 4]);
}

#[test]
fn a_host_config_does_not_grow_with_the_cluster_and_a_client_gets_a_sample_of_it() {
    let scratch = tempfile::tempdir().unwrap();
    let core = "etcd monitor storage gateway";
    let roles = [vec![core; 4], vec!["gateway node"; 100], vec!["node"; 100]].concat();
    assert!(init(&scratch, &hosts(0, &roles)).status.success());
    let read = |file: &str| fs::read_to_string(scratch.path().join("cluster").join(file)).unwrap();
    for host in [0, 50, 203] {
        assert!(read(&format!("hosts/h{host}/cluster.toml")).matches("[[host]]").count() <= 9);
    }
    let client: toml::Table = read("client.toml").parse().unwrap();
    let nodes = client["nodes"].as_array().unwrap();
    let last = nodes.last().unwrap().as_str().unwrap().rsplit(['.', ':']).nth(1).unwrap();
    assert!(nodes.len() <= 32 && last.parse::<u8>().unwrap() > 190, "{nodes:?}");
}

#[test]
fn a_store_that_grows_gets_more_placement_groups_and_sheds_old_maps() {
    let scratch = tempfile::tempdir().unwrap();
    let core = "etcd monitor storage";
    let mut roles = vec![core, core, core, "storage gateway node", "gateway"];
    // Ceph would otherwise keep the last 500 maps.
    let few_maps = "[ceph]\nmon_min_osdmap_epochs = '5'\npaxos_service_trim_min = '1'\n";
    assert!(init(&scratch, &(hosts(3, &roles) + few_maps)).status.success());
    let cluster = Folder(scratch.path().join("cluster"));
    cluster.must("up");
    let recording = upload(&cluster.0);
    let ask = |command: &str| -> Value {
        let text = succeed(cluster.command("ceph").args([command, "format=json"]));
        serde_json::from_str(&text).unwrap()
    };
    let placed_groups = || {
        let pools = ask("osd dump")["pools"].take();
        pools.as_array().unwrap().iter().map(|pool| pool["pg_placement_num"].as_u64()).max()
    };
    assert_eq!(placed_groups(), Some(Some(32)));

    roles.extend(["storage"; 2]);
    assert!(init(&scratch, &(hosts(3, &roles) + few_maps)).status.success());
    cluster.must("up");
    eventually("twice the groups", || placed_groups() == Some(Some(64)));
    eventually("old maps go", || ask("report")["osdmap_first_committed"].as_u64() > Some(1));

    // A daemon that comes after the trimming has no history to read, and must be filled anyway.
    kill(cluster.pid("storage-h3").unwrap());
    eventually("its supervisor end", || cluster.pid("storage-h3").is_none());
    fs::remove_dir_all(cluster.0.join("hosts/h3/data/storage-h3")).unwrap();
    cluster.must("up");
    let is_whole = || cluster.command("check-copies").output().unwrap().status.success();
    eventually("all copies in place", is_whole);
    as_user(&cluster.0, &format!("replay {recording}"));
}
