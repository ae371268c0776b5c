//! One Ceph monitor, under the rejoin guard.
//!
//! A monitor keeps its name and address for life, so clients always find it. On an empty store it
//! copies a peer's before it calls an election, and Ceph commits only what the whole quorum has
//! accepted. So founding, seconding and rejoining all start alike, and differ only in when the
//! guard allows them.

use std::path::Path;
use std::process::Command;
use std::sync::mpsc;

use anyhow::{Context, Result};
use serde_json::json;

use super::{
    ADMINISTRATOR, Setup, copies, encode_key, keyring, monitor_pace, needed, pools, referee,
};
use crate::cluster_file::{Port, Role};
use crate::guard::{self, Gather, Position, Reading, Reports, Store, Voter};
use crate::supervisor::{self, Ended, Guarding, Supervisor};

/// The monitor's own data, inside a store.
const DATA_FOLDER: &str = "monitor";
/// The map of the monitors with which a store was made.
const FIRST_MAP_FILE: &str = "first-map";

struct Monitor<'a> {
    supervisor: &'a Supervisor,
    setup: &'a Setup,
}

pub(crate) fn supervise(supervisor: &Supervisor, guarding: Guarding) -> Ended {
    let setup =
        &supervisor.wait_for("the monitors' addresses", || Setup::write(&supervisor.process))?;
    let _confirming = copies::begin_confirming(setup)?;
    let _refereeing = referee::begin(setup)?;
    std::thread::scope(|scope| {
        let (_watching, ended) = mpsc::channel();
        scope.spawn(move || monitor_pace::watch(supervisor, setup, &ended));
        let (_running, ended) = mpsc::channel();
        scope.spawn(move || pools::tend(supervisor, setup, &ended));
        guard::supervise(supervisor, &Monitor { supervisor, setup }, guarding)
    })
}

impl Monitor<'_> {
    fn with_store(&self, mut command: Command, store: &Path) -> Command {
        command.args(["--id", &self.supervisor.process.name]);
        command.arg("--mon-data").arg(store.join(DATA_FOLDER));
        command
    }

    fn start_empty(&self, store: &Store) -> Result<Command> {
        let config = &self.supervisor.process.config;
        let (map, keys) = (store.folder.join(FIRST_MAP_FILE), store.folder.join("first-keys"));
        let mut write_map = supervisor::program("monmaptool");
        write_map.args(["--create", "--fsid", &config.identity.cluster_id]).arg(&map);
        for host in config.cluster.hosts_with(Role::Monitor) {
            let address = format!("[v2:{}]", host.resolve(Port::Monitor)?);
            write_map.args(["--addv", &host.process_name(Role::Monitor), &address]);
        }
        self.supervisor.run_tool(write_map)?;
        let everything = [("mon", "allow *"), ("osd", "allow *"), ("mgr", "allow *")];
        let text = keyring("mon.", needed(&config.identity.monitor_key)?, &everything[..1])
            + &keyring(
                ADMINISTRATOR,
                needed(&config.identity.ceph_administrator_key)?,
                &everything,
            );
        contrail_settings::write_private(&keys, text.as_bytes())?;
        let mut format = self.with_store(self.setup.program("ceph-mon"), &store.folder);
        format.arg("--mkfs").arg("--monmap").arg(map).arg("--keyring").arg(keys);
        self.supervisor.run_tool(format)?;
        self.resume(store)
    }

    /// Monitors authenticate each other by the key `mon.`, which each reads from a file beside its
    /// database. Clients and storage daemons have other keys, and notice no change.
    fn write_peer_key(&self, store: &Store) -> Result<()> {
        let shared = needed(&self.supervisor.process.config.identity.monitor_key)?;
        let derived = store.generation.key(shared);
        let key = derived.map(|bytes| encode_key(&std::array::from_fn(|index| bytes[index])));
        let text = keyring("mon.", key.as_ref().unwrap_or(shared), &[("mon", "allow *")]);
        let path = store.folder.join(DATA_FOLDER).join("keyring");
        Ok(contrail_settings::write_private(&path, text.as_bytes())?)
    }

    /// A monitor that was frozen may claim a quorum that is long gone. A write cannot lie.
    fn commit_something(&self) -> bool {
        let request = json!({
            "prefix": "config-key set",
            "key": format!("contrail/rejoin/{}", self.supervisor.process.name),
            "val": uuid::Uuid::new_v4().to_string(),
        });
        self.setup.connect(ADMINISTRATOR).and_then(|session| session.command(&request, "")).is_ok()
    }

    fn inspect(&self, store: &Path) -> Command {
        let mut command = supervisor::program("ceph-kvstore-tool");
        command.env("CEPH_CONF", &self.setup.file).arg("rocksdb");
        command.arg(store.join(DATA_FOLDER).join("store.db"));
        command
    }

    /// One of the numbers in which Paxos keeps its state.
    fn read_number(&self, store: &Path, key: &str) -> Result<u64> {
        let output = self.supervisor.process.run_folder().join("number");
        let mut read = self.inspect(store);
        read.args(["get", "paxos", key, "out"]).arg(&output);
        self.supervisor.run_tool(read)?;
        let bytes = std::fs::read(output)?.try_into().ok();
        Ok(u64::from_le_bytes(bytes.with_context(|| format!("`{key}` is not a number"))?))
    }
}

impl Voter for Monitor<'_> {
    fn read(&self, store: &Path) -> Result<Option<Reading>> {
        // Reading a key fails alike whether the key is missing or the tool has failed.
        let mut list = self.inspect(store);
        list.arg("list");
        let keys = self.supervisor.run_tool(list)?;
        let has = |key: &str| keys.lines().any(|line| line == key);
        // A monitor does not vote while it copies a peer's store.
        if has("mon_sync\tin_sync") || !has("paxos\tlast_committed") {
            return Ok(None);
        }
        let committed = self.read_number(store, "last_committed")?;
        // A value that was accepted here may have been committed on a disk that is now lost. A
        // monitor that has only copied its store has accepted none, and lacks these keys.
        let is_pending =
            has("paxos\tpending_v") && self.read_number(store, "pending_v")? > committed;
        let accepted = if is_pending { self.read_number(store, "pending_pn")? } else { 0 };
        Ok(committed.checked_sub(1).map(|before| Reading {
            position: Position(committed, accepted),
            // The others have accepted the last value, and may not have heard that it is committed.
            committed: Position(before, 1),
        }))
    }

    fn others_have_quorum(&self, _: &Reports) -> bool {
        self.commit_something()
    }

    fn found(&self, store: &Store) -> Result<Command> {
        self.start_empty(store)
    }

    fn resume(&self, store: &Store) -> Result<Command> {
        self.write_peer_key(store)?;
        Ok(self.with_store(self.setup.daemon("ceph-mon"), &store.folder))
    }

    fn second(&self, store: &Store, _: &str, _: Gather<'_>) -> Result<Command> {
        self.start_empty(store)
    }

    fn rejoin(&self, store: &Store, _: &Reports, _: Gather<'_>) -> Result<Command> {
        self.start_empty(store)
    }

    fn electorate(&self, _: &Store) -> Result<Vec<String>> {
        self.has_quorum()?;
        let monitors = self.supervisor.process.config.cluster.hosts_with(Role::Monitor);
        Ok(monitors.map(|host| host.process_name(Role::Monitor)).collect())
    }

    fn has_joined(&self) -> bool {
        // An election comes before the winner has shared what it knows, and a write comes after.
        let is_elected = || self.has_quorum().unwrap_or(false);
        is_elected() && self.commit_something() && is_elected()
    }

    fn has_quorum(&self) -> Result<bool> {
        let status = self.setup.ask_daemon("mon_status")?;
        Ok(status["state"] == "leader" || status["state"] == "peon")
    }

    /// The others vote out a monitor that does not accept their writes.
    fn serves(&self) -> bool {
        true
    }
}
