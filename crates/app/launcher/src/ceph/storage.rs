//! One storage daemon, on a plain file.
//!
//! Ceph itself brings an old disk up to date before it serves from it. An empty or damaged disk
//! becomes a *new* daemon in the old one's place, which Ceph then fills. The old daemon is never
//! declared lost and its files are never deleted: if they held the last copy of something, Ceph
//! waits for them rather than go on without it.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use contrail_settings::ByteSize;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::{ADMINISTRATOR, Session, Setup, generate_key, keyring, pools, space};
use crate::cluster_file::Port;
use crate::host_config::create_private_folder;
use crate::process::State;
use crate::supervisor::{Crashed, Daemon, Ended, Supervisor};

const DEFAULT_SIZE: ByteSize = ByteSize::gib(100);
/// A store on which the daemon crashes this often before it is ready counts as damaged.
const CRASHES_MAX: u32 = 3;
const FILL_CHECK_PERIOD: Duration = Duration::from_secs(2);
const STORE_FOLDER: &str = "store";
const UNTRIED_MARK: &str = "untried";
/// A store is put aside only while this many other daemons run.
const WITNESSES: usize = 2;
/// Written last, so that a store which lacks it was never finished.
const IDENTITY_FILE: &str = "identity.toml";

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Identity {
    #[serde(rename = "osd")]
    id: i64,
    uuid: String,
}

#[derive(Debug, Deserialize)]
struct Map {
    osds: Vec<Identity>,
}

#[derive(Debug, Deserialize)]
struct Tree {
    nodes: Vec<TreeNode>,
}

#[derive(Debug, Deserialize)]
struct TreeNode {
    name: String,
    #[serde(default)]
    children: Vec<i64>,
}

pub(crate) fn supervise(supervisor: &Supervisor) -> Ended {
    let setup =
        supervisor.wait_for("the monitors' addresses", || Setup::write(&supervisor.process))?;
    let store = supervisor.process.data().join(STORE_FOLDER);
    let mut crashes = 0;
    loop {
        let found = contrail_settings::read::<Identity>(&store.join(IDENTITY_FILE)).ok();
        let identity = match found.filter(|_| crashes < CRASHES_MAX) {
            Some(identity) => identity,
            None => {
                if store.exists() {
                    check_disk_is_to_blame(supervisor, &setup)?;
                }
                crashes = 0;
                create(supervisor, &setup, &store)?
            }
        };
        let is_known = supervisor.wait_for("the monitors", || {
            take_place(supervisor, &setup.connect(ADMINISTRATOR)?, &identity)
        })?;
        // Monitors that have forgotten a daemon may have lost everything, and then its disk is
        // all that is left.
        ensure!(
            is_known,
            "the monitors do not know this disk. If its data is not needed, empty {} and start \
             again",
            supervisor.process.data().display()
        );
        let mut daemon = supervisor.spawn(daemon_command(&setup, &store, &identity)?)?;
        let started = daemon.wait_until(|| {
            ensure!(setup.ask_daemon("status")?["state"] == "active", "joining the cluster");
            Ok(())
        });
        match started {
            Ok(()) => {
                // On a full disk the mark stays, which only makes the next start more careful.
                let _ = fs::remove_file(store.join(UNTRIED_MARK));
                return std::thread::scope(|scope| {
                    let (setup, (_running, ended)) = (&setup, std::sync::mpsc::channel());
                    scope.spawn(move || space::report(setup, &ended));
                    serve(supervisor, setup, daemon)
                });
            }
            // A crash on a store that has never worked would only repeat on another new one.
            Err(error) if error.is::<Crashed>() && !store.join(UNTRIED_MARK).exists() => {
                crashes += 1
            }
            Err(error) => return Err(error),
        }
    }
}

/// Reports the daemon as ready at once, and as filling until every object has all its copies.
fn serve(supervisor: &Supervisor, setup: &Setup, mut daemon: Daemon<'_>) -> Ended {
    supervisor.report(State::Ready, "filling: some objects may still lack a copy");
    let is_filled = || pools::check_copies(&setup.connect(ADMINISTRATOR)?);
    let mut checked = Instant::now();
    loop {
        daemon.watch()?;
        if checked.elapsed() > FILL_CHECK_PERIOD {
            if is_filled().is_ok() {
                return daemon.serve();
            }
            checked = Instant::now();
        }
    }
}

/// Where hardly any daemon starts, the cause is likelier a setting than every disk at once.
fn check_disk_is_to_blame(supervisor: &Supervisor, setup: &Setup) -> Result<()> {
    let up = supervisor
        .wait_for("the monitors", || pools::daemons_up(&setup.connect(ADMINISTRATOR)?))?;
    ensure!(up >= WITNESSES, "it cannot start on its store, which is kept while so few others run");
    Ok(())
}

fn create(supervisor: &Supervisor, setup: &Setup, store: &Path) -> Result<Identity> {
    let (uuid, key) = (uuid::Uuid::new_v4().to_string(), generate_key());
    let id = supervisor.wait_for("the monitors", || {
        let secrets = json!({ "cephx_secret": key.reveal() }).to_string();
        let request = json!({ "prefix": "osd new", "uuid": uuid });
        Ok(setup.connect(ADMINISTRATOR)?.command(&request, &secrets)?.trim().parse()?)
    })?;
    supervisor.report(State::Starting, "making a new store");
    let identity = Identity { id, uuid };
    // Only a store that could be made displaces the one that is there.
    let draft = store.with_extension("draft");
    if draft.exists() {
        fs::remove_dir_all(&draft)?;
    }
    create_private_folder(&draft)?;
    let entry = keyring(&format!("osd.{id}"), &key, &[]);
    contrail_settings::write_private(&draft.join("keyring"), entry.as_bytes())?;
    let size = supervisor.process.host().resources.storage_size.unwrap_or(DEFAULT_SIZE);
    let mut format = with_store(setup.program("ceph-osd"), &draft, &identity);
    format.args(["--mkfs", "--osd-uuid", &identity.uuid]);
    format.arg(format!("--bluestore-block-size={}", size.as_u64()));
    supervisor.run_tool(format)?;
    fs::write(draft.join(UNTRIED_MARK), "")?;
    contrail_settings::write(&draft.join(IDENTITY_FILE), &identity)?;
    if store.exists() {
        let aside = store.with_file_name(format!("damaged-before-{id}"));
        fs::rename(store, &aside)?;
        supervisor.note(&format!("the damaged store is kept in {}", aside.display()));
    }
    fs::rename(draft, store)?;
    fs::File::open(supervisor.process.data())?.sync_all()?;
    Ok(identity)
}

/// Takes the host's earlier daemons out of the placement. Returns false, having done nothing, if
/// the monitors do not know this one.
fn take_place(supervisor: &Supervisor, session: &Session, identity: &Identity) -> Result<bool> {
    if !session.query::<Map>("osd dump")?.osds.contains(identity) {
        return Ok(false);
    }
    let tree: Tree = session.query("osd tree")?;
    let here = tree.nodes.iter().filter(|node| node.name == supervisor.process.name);
    for id in here.flat_map(|host| &host.children).filter(|&&id| id != identity.id) {
        let name = format!("osd.{id}");
        session.command(&json!({ "prefix": "osd down", "ids": [name] }), "")?;
        session.command(&json!({ "prefix": "osd crush remove", "name": name }), "")?;
    }
    Ok(true)
}

fn daemon_command(setup: &Setup, store: &Path, identity: &Identity) -> Result<Command> {
    let (process, host) = (&setup.process, setup.process.host());
    let first = host.resolve(Port::Storage).context("cannot tell where to listen")?;
    let mut command = with_store(setup.daemon("ceph-osd"), store, identity);
    command.args([
        format!("--public-addr={}", first.ip()),
        format!("--cluster-addr={}", first.ip()),
        format!("--ms-bind-port-min={}", first.port()),
        format!("--ms-bind-port-max={}", host.port(Port::EtcdMetrics) - 1),
        format!("--crush-location=root=default host={}", process.name),
    ]);
    Ok(command)
}

fn with_store(mut command: Command, store: &Path, identity: &Identity) -> Command {
    command.args(["--id", &identity.id.to_string()]).arg("--osd-data").arg(store);
    command.arg("--keyring").arg(store.join("keyring"));
    command
}
