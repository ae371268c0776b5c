//! Finding and sending the spools that earlier recorders have left.

use std::{
    collections::HashMap,
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use contrail_api::SavedRecording;
use rustix::process::geteuid;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::{Error, Login, Sender, Spool, sender::Standing};

const SCAN_PERIOD: Duration = Duration::from_secs(5);
/// A leftover that was refused is tried again after this long, or once `client.toml` has changed.
const REFUSAL_PAUSE: Duration = Duration::from_secs(600);

/// This user's spools under `root`, the oldest first. Some may still have their recorders.
pub fn leftovers(root: &Path) -> io::Result<Vec<PathBuf>> {
    spools(root, |owner| owner == geteuid().as_raw())
}

/// The spools of other users of this machine, as far as this one may see them.
pub fn foreign_spools(root: &Path) -> io::Result<Vec<PathBuf>> {
    spools(root, |owner| owner != geteuid().as_raw())
}

fn spools(root: &Path, is_wanted_owner: impl Fn(u32) -> bool) -> io::Result<Vec<PathBuf>> {
    let entries = match fs::read_dir(root) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries?,
    };
    let mut paths: Vec<_> = entries.map(|entry| Ok(entry?.path())).collect::<io::Result<_>>()?;
    let is_wanted = |found: fs::Metadata| is_wanted_owner(found.uid());
    paths.retain(|path| path.symlink_metadata().is_ok_and(is_wanted) && Spool::is_at(path));
    paths.sort();
    Ok(paths)
}

/// Sends one of the [`leftovers`], if it is proved to be meant for `login`. Gives `None` if it had
/// nothing to send, or another process has sent it.
pub async fn send_leftover(path: &Path, login: &Login) -> Result<Option<SavedRecording>, Error> {
    match Sender::open_as(path, login.clone(), Standing::Found) {
        Err(_) if !Spool::is_at(path) => Ok(None),
        sender => sender?.send_all().await,
    }
}

/// Sends the leftovers under `root` as they appear. Once `end` is cancelled, it tries them a last time.
pub async fn keep_sending_leftovers(
    root: PathBuf,
    mut login: Login,
    end: CancellationToken,
    report: impl Fn(&Path, Result<SavedRecording, Error>),
) {
    // When to try each again. Another's spool is left alone for as long as the login stays the same.
    let mut refused = HashMap::<PathBuf, Option<Instant>>::new();
    loop {
        let (is_last, has_new_login) = (end.is_cancelled(), login.reload());
        refused.retain(|_, at| !has_new_login && at.is_none_or(|at| Instant::now() < at));
        // If the disk has failed, the recorder's own spool reports that.
        for path in leftovers(&root).unwrap_or_default() {
            if refused.contains_key(&path) {
                continue;
            }
            match send_leftover(&path, &login).await {
                Ok(None) | Err(Error::InUse) => {}
                Ok(Some(saved)) => {
                    report(&path, Ok(saved));
                    // On a read-only disk it is still there.
                    refused.insert(path, None);
                }
                Err(Error::Client(contrail_client::Error::Unreachable(_))) => break,
                // It may concern this spool alone, and must not hold up the others.
                Err(error) if error.is_outage() => {}
                Err(error) => {
                    let retry_at =
                        (!error.is_for_another()).then(|| Instant::now() + REFUSAL_PAUSE);
                    report(&path, Err(error));
                    refused.insert(path, retry_at);
                }
            }
        }
        if is_last {
            return;
        }
        _ = timeout(SCAN_PERIOD, end.cancelled()).await;
    }
}
