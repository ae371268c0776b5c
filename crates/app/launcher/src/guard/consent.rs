//! How an operator's consent to a loss gets from `accept-loss` to a guard.
//!
//! The command offers it as a file, which it keeps locked while it waits. The guard takes it by
//! removing the file, and only when it can act on it. An offer that nobody holds any more counts
//! for nothing, so none is left over for a later outage.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use tempfile::NamedTempFile;

use crate::cluster_file::Role;
use crate::process::{Process, State};
use crate::site::{self, Misuse};

/// A guard looks every few seconds, even while it waits for members that do not answer.
const OFFER_LIMIT: Duration = Duration::from_secs(45);

/// Succeeds once the guard of `process` has taken the consent. Otherwise nothing is given up.
pub(crate) fn accept_loss(process: &Process) -> Result<()> {
    let name = &process.name;
    let problem = format!("{name} is not an etcd member or a monitor that is waiting");
    ensure!(is_holding_back(process), Misuse(problem));
    let run_folder = process.run_folder();
    let _offer = offer(&run_folder)?;
    let has_gone_on = || process.status().state == State::Ready;
    let is_over = || !path(&run_folder).exists() || has_gone_on() || !process.has_supervisor();
    site::holds_within(OFFER_LIMIT, is_over);
    // Only one of the guard and this command can remove the file.
    match fs::remove_file(path(&run_folder)) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
        Err(error) => Err(error.into()),
        Ok(()) if has_gone_on() => bail!("nothing was given up: {name} has a quorum again"),
        Ok(()) => bail!(
            "nothing was given up: {name} can go on only if a majority of the members is present, \
             if only on empty disks, and the rest are down or cut off. If logs go on from \
             different losses, name a member that took part in the last"
        ),
    }
}

/// Whether `process` has a guard, and that guard waits for other members.
pub(crate) fn is_holding_back(process: &Process) -> bool {
    matches!(process.role, Role::Etcd | Role::Monitor) && process.status().state == State::Waiting
}

/// Takes the consent, if a command is offering it just now.
pub(super) fn take(run_folder: &Path) -> bool {
    let is_offered = File::open(path(run_folder)).is_ok_and(|file| file.try_lock_shared().is_err());
    is_offered && fs::remove_file(path(run_folder)).is_ok()
}

/// The offer stands until the file that this returns is closed.
fn offer(run_folder: &Path) -> Result<File> {
    let draft = NamedTempFile::new_in(run_folder)?;
    draft.as_file().lock()?;
    Ok(draft.persist(path(run_folder))?)
}

fn path(run_folder: &Path) -> PathBuf {
    run_folder.join("accept-loss")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn consent_is_taken_once_and_only_while_its_command_waits() {
        let folder = tempfile::tempdir().unwrap();
        fs::write(path(folder.path()), "").unwrap();
        assert!(!take(folder.path()));
        let _offer = offer(folder.path()).unwrap();
        assert!(take(folder.path()));
        assert!(!take(folder.path()));
    }
}
