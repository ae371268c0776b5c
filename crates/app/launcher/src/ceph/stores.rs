//! The stores in a storage host's data folder: the one in use, and those that were set aside.

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use contrail_settings::ByteSize;
use rustix::fs::FlockOperation;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::announcements::Standing;
use super::applicant::Applicant;
use super::map::Map;
use super::{ADMINISTRATOR, Session, Setup, generate_key, keyring};
use crate::cluster_file::Port;
use crate::host_config::create_private_folder;
use crate::process::State;
use crate::supervisor::{Helper, Supervisor};

const DEFAULT_SIZE: ByteSize = ByteSize::gib(100);
const STORE_FOLDER: &str = "store";
/// A store that is being made. It never holds an object.
const DRAFT_FOLDER: &str = "store.draft";
/// Followed by the ID of the daemon that took its place.
const ASIDE_PREFIX: &str = "damaged-before-";
/// Written last, so that a store which lacks it was never finished.
const IDENTITY_FILE: &str = "identity.toml";
const UNTRIED_MARK: &str = "untried";
/// With these, a daemon joins without a place of its own. Ceph still has it serve a group that is
/// short of daemons.
const UNPLACED: [&str; 2] =
    ["--osd-crush-update-on-start=false", "--osd-class-update-on-start=false"];
/// librados aborts its process if a daemon leaves the map while a question waits to be sent to it
/// again, as all do in a full store. [`Session::catch_up`] covers those that are yet to be asked.
/// This is twice as long as a question waits in any session but the patient one of `copies.rs`,
/// whose questions can stay open for 30 s.
const PAUSE_BEFORE_PURGE: Duration = Duration::from_secs(6);

#[derive(Debug)]
pub(super) struct Store {
    pub folder: PathBuf,
    pub identity: Identity,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Identity {
    #[serde(rename = "osd")]
    pub id: i32,
    pub uuid: String,
}

/// Where the store in use is.
pub(super) fn folder(setup: &Setup) -> PathBuf {
    setup.process.data().join(STORE_FOLDER)
}

/// A daemon crashes on a store that another program has open, and that is no damage.
pub(super) fn check_not_in_use(folder: &Path) -> Result<()> {
    let lock = |file| rustix::fs::fcntl_lock(file, FlockOperation::NonBlockingLockShared);
    let is_held = matches!(fs::File::open(folder.join("fsid")).map(lock), Ok(Err(Errno::AGAIN)));
    ensure!(!is_held, "another program has {} open", folder.display());
    Ok(())
}

/// Makes an empty store the one in use. Any that was there is set aside, and nothing is deleted.
pub(super) fn create(supervisor: &Supervisor, setup: &Setup) -> Result<Store> {
    let (draft, folder) = (draft(supervisor, setup)?, folder(setup));
    if folder.exists() {
        let aside = folder.with_file_name(format!("{ASIDE_PREFIX}{}", draft.identity.id));
        fs::rename(&folder, &aside)?;
        supervisor.note(&format!("the damaged store is kept in {}", aside.display()));
    }
    fs::rename(draft.folder, &folder)?;
    fs::File::open(setup.process.data())?.sync_all()?;
    Ok(Store { folder, identity: draft.identity })
}

/// Succeeds if a daemon can join on an empty store. If not, no disk is to blame for its crashes.
pub(super) fn try_an_empty_one(supervisor: &Supervisor, setup: &Setup) -> Result<()> {
    let draft = draft(supervisor, setup)?;
    let mut command = draft.command(setup, setup.daemon("ceph-osd"))?;
    command.args(UNPLACED);
    let joined = supervisor.spawn(command)?.wait_until(|| check_joined(setup));
    supervisor
        .wait_for("the monitors", || forget(&setup.connect(ADMINISTRATOR)?, &draft.identity))?;
    fs::remove_dir_all(draft.folder)?;
    joined
}

fn check_joined(setup: &Setup) -> Result<()> {
    ensure!(setup.ask_daemon("status")?["state"] == "active", "joining the cluster");
    Ok(())
}

/// The stores that were set aside, and still say whose they are.
pub(super) fn set_aside(setup: &Setup) -> Result<Vec<Store>> {
    let mut stores = Vec::new();
    // Somebody may have copied a store back, and no daemon may run twice.
    let mut ids = HashSet::<i32>::from_iter(Store::open(&folder(setup)).map(|own| own.identity.id));
    for entry in fs::read_dir(setup.process.data())? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with(ASIDE_PREFIX) {
            stores.extend(Store::open(&entry.path()).filter(|store| ids.insert(store.identity.id)));
        }
    }
    Ok(stores)
}

/// Starts a daemon on a store that was set aside, so that Ceph can fetch what only that holds.
/// If it is truly damaged, the daemon ends at once.
pub(super) fn offer(
    supervisor: &Supervisor,
    setup: &Setup,
    store: &Store,
) -> Result<(Helper, Applicant)> {
    supervisor.note(&format!("offering Ceph what is in {}", store.folder.display()));
    let (id, session) = (store.identity.id, setup.connect(ADMINISTRATOR)?);
    let socket = format!("aside-{id}.socket");
    let applicant = Applicant::new(&session, id, Standing::Lost, &socket)?;
    let mut command = store.command(setup, setup.daemon_with_socket("ceph-osd", &socket))?;
    command.args(UNPLACED);
    Ok((supervisor.spawn_helper(command)?, applicant))
}

/// Takes a draft's daemon out of the map, so that repeated trials leave nothing behind.
fn forget(session: &Session, draft: &Identity) -> Result<()> {
    // An earlier try may have succeeded, and Ceph gives a free ID to the next new daemon.
    if draft.is_in(&Map::read(session)?) {
        session.command(&json!({ "prefix": "osd down", "ids": [draft.id.to_string()] }), "")?;
        std::thread::sleep(PAUSE_BEFORE_PURGE);
        let purge =
            json!({ "prefix": "osd purge-actual", "id": draft.id, "yes_i_really_mean_it": true });
        session.command(&purge, "")?;
    }
    Ok(())
}

fn draft(supervisor: &Supervisor, setup: &Setup) -> Result<Store> {
    let (uuid, key) = (uuid::Uuid::new_v4().to_string(), generate_key());
    let id = supervisor.wait_for("the monitors", || {
        let secrets = json!({ "cephx_secret": key.reveal() }).to_string();
        let request = json!({ "prefix": "osd new", "uuid": uuid });
        Ok(setup.connect(ADMINISTRATOR)?.command(&request, &secrets)?.trim().parse()?)
    })?;
    supervisor.report(State::Starting, "making a new store");
    let folder = setup.process.data().join(DRAFT_FOLDER);
    let draft = Store { folder, identity: Identity { id, uuid } };
    if draft.folder.exists() {
        fs::remove_dir_all(&draft.folder)?;
    }
    create_private_folder(&draft.folder)?;
    let entry = keyring(&format!("osd.{id}"), &key, &[]);
    contrail_settings::write_private(&draft.folder.join("keyring"), entry.as_bytes())?;
    let size = setup.process.host().resources.storage_size.unwrap_or(DEFAULT_SIZE);
    let mut format = draft.name_in(setup.program("ceph-osd"));
    format.args(["--mkfs", "--osd-uuid", &draft.identity.uuid]);
    format.arg(format!("--bluestore-block-size={}", size.as_u64()));
    supervisor.run_tool(format)?;
    fs::write(draft.folder.join(UNTRIED_MARK), "")?;
    contrail_settings::write(&draft.folder.join(IDENTITY_FILE), &draft.identity)?;
    Ok(draft)
}

impl Identity {
    pub(super) fn is_in(&self, map: &Map) -> bool {
        map.daemon(self.id).is_some_and(|daemon| daemon.uuid == self.uuid)
    }
}

impl Store {
    pub(super) fn open(folder: &Path) -> Option<Store> {
        let identity = contrail_settings::read(&folder.join(IDENTITY_FILE)).ok()?;
        Some(Store { folder: folder.to_owned(), identity })
    }

    /// Whether no daemon has ever joined on it.
    pub(super) fn is_untried(&self) -> bool {
        self.folder.join(UNTRIED_MARK).exists()
    }

    pub(super) fn mark_as_tried(&self) {
        // On a full disk the mark stays, which only makes the next start more careful.
        let _ = fs::remove_file(self.folder.join(UNTRIED_MARK));
    }

    /// Makes `program` the daemon of this store.
    pub(super) fn command(&self, setup: &Setup, program: Command) -> Result<Command> {
        let (process, host) = (&setup.process, setup.process.host());
        let first = host.resolve(Port::Storage).context("cannot tell where to listen")?;
        let mut command = self.name_in(program);
        command.args([
            format!("--public-addr={}", first.ip()),
            format!("--cluster-addr={}", first.ip()),
            format!("--ms-bind-port-min={}", first.port()),
            format!("--ms-bind-port-max={}", host.storage_ports().end()),
            format!("--crush-location=root=default host={}", process.name),
        ]);
        Ok(command)
    }

    fn name_in(&self, mut command: Command) -> Command {
        command.args(["--id", &self.identity.id.to_string()]).arg("--osd-data").arg(&self.folder);
        command.arg("--keyring").arg(self.folder.join("keyring"));
        command
    }
}
