//! What a recorder does as soon as its live guest has ended, since saving or sending the run may never end.

use std::{
    fs,
    io::{self, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock, mpsc},
    thread,
    time::Duration,
};

use contrail_live::{Bridge, GuestEnd};
use rustix::fs::{major, minor};

use crate::{exit::Status, progress::say_later, signals::Signals};

/// A disk that completes nothing in this time, though a write waits, hangs. One that is only slow gets
/// all of the run.
const DISK_PATIENCE: Duration = Duration::from_secs(20);
const PROBE_PERIOD: Duration = Duration::from_secs(1);
const LAST_WORDS_PATIENCE: Duration = Duration::from_secs(1);

/// Gives what will hold the guest's end. The run is saved in `folder`.
pub(crate) fn watch(
    bridge: &mut Bridge,
    is_listening: bool,
    folder: PathBuf,
    signals: &Signals,
) -> Arc<OnceLock<GuestEnd>> {
    let noted = Arc::<OnceLock<GuestEnd>>::default();
    let (own, stop, exit_soon) =
        (noted.clone(), signals.end_run.clone(), signals.exit_soon.clone());
    bridge.on_end(move |end| {
        _ = own.set(end);
        mention(end);
        // A service is started again only once this process has gone.
        if matches!(end, GuestEnd::Crash(_)) || is_listening && !stop.is_cancelled() {
            exit_soon.cancel();
            _ = thread::Builder::new().spawn(move || exit_if_the_disk_hangs(folder));
        }
    });
    noted
}

fn mention(end: GuestEnd) {
    say_later(match end {
        GuestEnd::Exit { code: 0 } => return,
        GuestEnd::Exit { code } => format!("warning: the guest exited with code {code}"),
        GuestEnd::Crash(crash) => format!("THE GUEST CRASHED, {crash}."),
        GuestEnd::Forced => "THE GUEST WAS ENDED BY FORCE: it did not exit after the stop.".into(),
    });
}

fn exit_if_the_disk_hangs(folder: PathBuf) {
    let Ok(device) = fs::metadata(&folder).map(|metadata| metadata.dev()) else { return };
    let counts = format!("/sys/dev/block/{}:{}/stat", major(device), minor(device));
    let (tell, answers) = mpsc::channel();
    let shown = folder.display().to_string();
    _ = thread::Builder::new().spawn(move || {
        while tell.send(()).is_ok() {
            thread::sleep(PROBE_PERIOD);
            // A refusal is an answer too.
            _ = probe(&folder);
        }
    });
    if await_hang(&answers, Path::new(&counts), DISK_PATIENCE) {
        say_later(format!(
            "error: the disk of {shown} has not answered in {DISK_PATIENCE:?}. The end of the run \
             is not saved, so that the service can be started again"
        ));
        thread::sleep(LAST_WORDS_PATIENCE);
        std::process::exit(Status::Failure as i32);
    }
}

fn probe(folder: &Path) -> io::Result<()> {
    let mut file = tempfile::tempfile_in(folder)?;
    file.write_all(&[1]).and_then(|()| file.sync_all())
}

/// The probe can wait long behind other writes, so the device's `counts` must stand still too. Gives
/// `false` if that cannot be known, as for a file system with no single device.
fn await_hang(answers: &mpsc::Receiver<()>, counts: &Path, patience: Duration) -> bool {
    while let Some(before) = completed_requests(counts) {
        match answers.recv_timeout(patience) {
            Err(mpsc::RecvTimeoutError::Disconnected) => break,
            Err(_) if completed_requests(counts) == Some(before) => return true,
            _ => {}
        }
    }
    false
}

/// The reads and writes that a device has finished. It is `None` for one that does not count them.
fn completed_requests(counts: &Path) -> Option<u64> {
    let text = fs::read_to_string(counts).ok()?;
    let field = |place| text.split_whitespace().nth(place)?.parse::<u64>().ok();
    Some(field(0)? + field(4)?).filter(|&sum| sum > 0)
}
