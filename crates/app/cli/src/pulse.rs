//! A recorder's sign of life in its folder.
//!
//! A reader sees a growing folder only up to its last length. The pulse tells it what a cluster hears
//! from heartbeats: that the run has had no further event, or by when its service had stopped.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::mpsc::{self, RecvTimeoutError},
    time::Duration,
};

use contrail_api::{Lifetime, unix_nanoseconds};
use contrail_machine::InstructionCount;
use contrail_recording::{Ending, LatestEvent, Recording, may_have_writer};
use rustix::{
    fs::{major, minor},
    time::{ClockId, clock_gettime},
};

use crate::recording_folder::has_save;

pub(crate) const PULSE_NAME: &str = ".contrail-pulse";
const PERIOD: Duration = Duration::from_millis(200);
/// How long after its last beat a recorder may still have run.
const LAST_BEAT_NANOSECONDS: u64 = 1_000_000_000;

/// Beats until it is dropped. Its file stays if the folder then has a run that was cut short.
pub(crate) struct Pulse {
    folder: PathBuf,
    is_whole: bool,
    _stop: mpsc::Sender<()>,
}

struct Beat {
    /// Of the file. A copy of the folder stops beating though its run goes on.
    inode: u64,
    /// Its file system's [`mount`], while it was written.
    mount: u64,
    began: u64,
    time: u64,
    latest_event: u64,
}

impl Pulse {
    /// If the file cannot be written, readers only know less. The service `began` at that time.
    pub(crate) fn start(folder: &Path, began: u64, latest_event: LatestEvent) -> Pulse {
        let (path, (stop, stopped)) = (folder.join(PULSE_NAME), mpsc::channel());
        if let Ok(file) = File::create_new(&path) {
            std::thread::spawn(move || {
                if keep_beating(&file, mount(&path).unwrap_or(0), began, &latest_event, &stopped)
                    .is_err()
                {
                    _ = fs::remove_file(path);
                }
            });
        }
        Pulse { folder: folder.into(), is_whole: false, _stop: stop }
    }

    pub(crate) fn end_with(&mut self, recording: &Recording) {
        self.is_whole = recording.facts().end != Ending::CutShort;
    }
}

impl Drop for Pulse {
    fn drop(&mut self) {
        if self.is_whole || !has_save(&self.folder) {
            _ = fs::remove_file(self.folder.join(PULSE_NAME));
        }
    }
}

/// What the folder's pulse says of the run beyond its `recording`.
pub(crate) fn lifetime_beyond(folder: &Path, recording: &Recording) -> Lifetime {
    let lifetime = lifetime(folder, recording.facts().instructions);
    // The clock may have been set back since.
    let last_event = recording.manifest().times().map(|(_, last)| last.0);
    let least = last_event.max(lifetime.began).unwrap_or(0).saturating_add(1);
    Lifetime { over_by: lifetime.over_by.map(|time| time.max(least)), ..lifetime }
}

/// What the folder's pulse, if it has one, says of its run beyond the first `length` instructions.
pub(crate) fn lifetime(folder: &Path, length: InstructionCount) -> Lifetime {
    let path = folder.join(PULSE_NAME);
    let Ok(metadata) = path.metadata() else { return Lifetime::default() };
    // In this order, the beat of a recorder that has gone is its last.
    let has_gone = !may_have_writer(folder);
    let Some(beat) = metadata.is_file().then(|| Beat::read(&path)).flatten() else {
        return Lifetime::default();
    };
    let is_over = has_gone && beat.inode == metadata.ino();
    // A disk that has failed, or lost its power, lacks the last beats.
    let over_by = match mount(&path) == Some(beat.mount) && takes_writes(&path) {
        true => Some(beat.time.saturating_add(LAST_BEAT_NANOSECONDS)),
        false => Some(boot_time()).filter(|&time| time > beat.time),
    };
    Lifetime {
        began: Some(beat.began),
        idle_until: (beat.latest_event < length.0).then_some(beat.time),
        over_by: over_by.filter(|_| is_over),
        replaced_at: None,
    }
}

/// Differs after each reboot, and each time that an ext4 or XFS is mounted anew. Unlike a mount's
/// number, it is the same in all containers.
fn mount(path: &Path) -> Option<u64> {
    let device = path.metadata().ok()?.dev();
    let entry_in_sysfs = || {
        let disk =
            fs::read_link(format!("/sys/dev/block/{}:{}", major(device), minor(device))).ok()?;
        let (name, kinds) = (disk.file_name()?, fs::read_dir("/sys/fs").ok()?);
        kinds.flatten().find_map(|kind| kind.path().join(name).metadata().ok())
    };
    let entry = entry_in_sysfs().map_or(0, |entry| entry.ino());
    let boot = fs::read("/proc/sys/kernel/random/boot_id").ok()?;
    let hash = blake3::hash(&[boot, entry.to_le_bytes().into()].concat());
    hash.as_bytes().first_chunk().copied().map(u64::from_le_bytes)
}

/// Of the file's disk, as far as this user can tell.
fn takes_writes(path: &Path) -> bool {
    let refusal = File::options().write(true).open(path).err();
    refusal.is_none_or(|error| error.kind() == io::ErrorKind::PermissionDenied)
}

fn boot_time() -> u64 {
    let uptime = Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap_or_default();
    unix_nanoseconds().saturating_sub(uptime.as_nanos() as u64)
}

fn keep_beating(
    file: &File,
    mount: u64,
    began: u64,
    events: &LatestEvent,
    stopped: &mpsc::Receiver<()>,
) -> io::Result<()> {
    let inode = file.metadata()?.ino();
    loop {
        // The time comes first, so that every earlier event is counted.
        let (time, latest_event) = (unix_nanoseconds(), events.instruction().0);
        file.write_all_at(&Beat { inode, mount, began, time, latest_event }.to_bytes(), 0)?;
        if stopped.recv_timeout(PERIOD) != Err(RecvTimeoutError::Timeout) {
            return Ok(());
        }
    }
}

impl Beat {
    /// It is rewritten in place, which needs no room on the disk. The hash shows a torn read.
    fn to_bytes(&self) -> Vec<u8> {
        let fields = [self.inode, self.mount, self.began, self.time, self.latest_event]
            .map(u64::to_le_bytes);
        [fields.as_flattened(), blake3::hash(fields.as_flattened()).as_bytes()].concat()
    }

    fn read(path: &Path) -> Option<Beat> {
        let mut words = [[0; size_of::<u64>()]; 9];
        File::open(path).ok()?.read_exact_at(words.as_flattened_mut(), 0).ok()?;
        let [inode, mount, began, time, latest_event, ..] = words.map(u64::from_le_bytes);
        Some(Beat { inode, mount, began, time, latest_event })
            .filter(|it| it.to_bytes() == words.as_flattened())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_last_beat_tells_of_its_services_end_only_while_its_disk_has_stayed_mounted() {
        let folder = tempfile::tempdir().unwrap();
        let (path, time) = (folder.path().join(PULSE_NAME), unix_nanoseconds());
        let inode = File::create(&path).unwrap().metadata().unwrap().ino();
        let over_by = |mount, time| {
            let beat = Beat { inode, mount, began: 0, time, latest_event: 0 };
            fs::write(&path, beat.to_bytes()).unwrap();
            lifetime(folder.path(), InstructionCount(0)).over_by
        };
        let own = mount(&path).unwrap();
        assert_eq!(over_by(own, time), Some(time + LAST_BEAT_NANOSECONDS));
        assert_eq!(over_by(!own, time), None);
        assert!(over_by(!own, 1) > Some(1 + LAST_BEAT_NANOSECONDS), "no service outlives a reboot");
    }
}
