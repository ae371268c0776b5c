//! Saves the keys on each member's disk before the first start after an upgrade from release 0.3.0 or earlier.
//!
//! Such an etcd has data that the store lacks, so it must start from a disk. One member leads from its own, and
//! the others give theirs up. etcd does not check its files, so nobody can tell whether the right one was kept.
//!
//! So nobody judges. Each supervisor first runs a lone etcd on a copy of its own disk, and writes a [`backup`] of
//! that. It restores this once the cluster serves, which only adds. So a key is safe if any one disk has it.
//! Then the etcd that came from a disk is discarded, like any other that is in doubt.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, BufReader, ErrorKind};
use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use contrail_etcd::{DISKS_SAVED_KEY, DISPOSABLE_KEY, Etcd, KeyValue};
use contrail_settings::write_private;

use super::{Client, DATA_FOLDER, backup, doubts};
use crate::host_config::{self, create_private_folder};
use crate::process::Process;
use crate::runtime::block_on;
use crate::supervisor::{self, Supervisor};
use crate::tls;

/// An empty file in each store that this release has made.
const OWN_STORE_FILE: &str = "needs-no-backup";
/// In the run folder. It has `STORE.backup`, which is replaced by an empty `STORE.restored`.
const FOLDER: &str = "etcd-backups";
const START_PATIENCE: Duration = Duration::from_secs(120);
const POLL: Duration = Duration::from_millis(500);
const KEYS_PER_PAGE: i64 = 1000;

pub(super) fn mark_as_own(store: &Path) -> Result<()> {
    Ok(write_private(&store.join(OWN_STORE_FILE), b"")?)
}

/// Does nothing unless an earlier release has made the store. Fails if etcd cannot run on it.
pub(super) fn back_up(supervisor: &Supervisor, store: &Path) -> Result<()> {
    let folder = supervisor.process.run_folder().join(FOLDER);
    let file = folder.join(store.file_name().context("no store")?).with_extension("backup");
    if [store.join(OWN_STORE_FILE), file.clone(), restored(&file)].iter().any(|it| it.exists()) {
        return Ok(());
    }
    let scratch = folder.join("scratch");
    let attempt = || {
        _ = fs::remove_dir_all(&scratch);
        create_private_folder(&scratch)?;
        copy_folder(&store.join(DATA_FOLDER), &scratch.join(DATA_FOLDER))?;
        let entries = read_alone(supervisor, &scratch)?;
        write_private(
            &file,
            &backup::encode(&supervisor.process.config.identity.cluster_id, &entries),
        )?;
        anyhow::Ok(entries.len())
    };
    // A full disk says nothing of the store.
    let outcome = supervisor.wait_for("room for a copy of etcd's data", || match attempt() {
        Err(error) if error.chain().any(is_lack_of_room) => Err(error),
        outcome => Ok(outcome),
    });
    _ = fs::remove_dir_all(&scratch);
    let keys = outcome?.context("etcd cannot run on a copy of the store")?;
    supervisor
        .note(&format!("saved the {keys} keys that an earlier release has left on this disk"));
    Ok(())
}

/// Restores each backup once that is possible, until the result is dropped. Nobody waits for the thread.
pub(super) fn begin_restoring(process: &Process) -> Result<Sender<()>> {
    let (client, process) = (Client::for_cluster(&process.config)?, process.clone());
    let (running, ended) = mpsc::channel();
    std::thread::spawn(move || {
        while ended.recv_timeout(POLL) == Err(RecvTimeoutError::Timeout) {
            let files = fs::read_dir(process.run_folder().join(FOLDER)).into_iter().flatten();
            for file in files.flatten().map(|file| file.path()) {
                if file.extension() == Some(OsStr::new("backup"))
                    && client.on_any(|member| member.put(DISKS_SAVED_KEY, "", None)).is_ok()
                    && let Ok(log) = process.open_log()
                {
                    let note = match restore(&client, &process, &file) {
                        Ok(()) => "the store has the keys that were on this disk".into(),
                        Err(error) => format!("cannot restore {} yet: {error:#}", file.display()),
                    };
                    supervisor::write_note(&log, &note);
                }
            }
        }
    });
    Ok(running)
}

fn restore(client: &Client, process: &Process, file: &Path) -> Result<()> {
    let cluster_id = &process.config.identity.cluster_id;
    backup::restore(client, cluster_id, false, BufReader::new(File::open(file)?))?;
    // The store stays only as long as its member has not copied another's.
    let store = process.data().join(file.file_stem().context("no store")?);
    while store.exists() && client.on_any(|member| member.get(DISPOSABLE_KEY))?.is_none() {
        std::thread::sleep(POLL);
    }
    if store.exists() {
        doubts::order_discarding(client, "it has started from the disk of an earlier release")?;
    }
    write_private(&restored(file), b"")?;
    Ok(fs::remove_file(file)?)
}

/// Runs etcd on the copy in `scratch`. It has no peers, and takes no certificate of the cluster's.
fn read_alone(supervisor: &Supervisor, scratch: &Path) -> Result<Vec<KeyValue>> {
    let (authority, files) = (tls::Authority::generate()?, host_config::tls_files(scratch));
    super::write_tls_files(&authority, "alone", Ipv4Addr::LOCALHOST.to_string(), &files)?;
    let url = format!("https://{}", TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?.local_addr()?);
    let mut command = supervisor::program("etcd");
    command.args(super::FIXED_FLAGS).arg("--force-new-cluster");
    command.arg("--data-dir").arg(scratch.join(DATA_FOLDER));
    command.args(["--listen-client-urls", &url, "--advertise-client-urls", &url]);
    command.args(["--listen-peer-urls", "https://127.0.0.1:0"]);
    ["", "peer-"].iter().for_each(|side| super::add_tls_flags(&mut command, side, &files));
    let (mut daemon, began) = (supervisor.spawn(command)?, Instant::now());
    loop {
        let (url, credentials) = (url.clone(), tls::credentials(&files)?);
        let listed = block_on(async move {
            let etcd = Etcd::connect(&[url], Some(&credentials)).await?;
            etcd.list_in_pages("/contrail/", KEYS_PER_PAGE).await
        });
        daemon.watch()?;
        match listed {
            Ok(entries) => return Ok(entries),
            Err(error) => ensure!(began.elapsed() < START_PATIENCE, error),
        }
    }
}

fn restored(backup: &Path) -> PathBuf {
    backup.with_extension("restored")
}

fn is_lack_of_room(cause: &(dyn std::error::Error + 'static)) -> bool {
    let kind = cause.downcast_ref::<io::Error>().map(io::Error::kind);
    matches!(kind, Some(ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
}

fn copy_folder(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir(to)?;
    for entry in fs::read_dir(from)? {
        let (from, to) = entry.map(|entry| (entry.path(), to.join(entry.file_name())))?;
        if from.is_dir() { copy_folder(&from, &to)? } else { _ = fs::copy(from, to)? }
    }
    Ok(())
}
