//! A folder for the files that a process has too few descriptors to keep open.
//!
//! The process holds a lock on its folder. So one that nobody has locked was left by a crash, and the
//! next engine to start there deletes it.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
};

use tempfile::TempDir;

#[derive(Debug)]
pub(crate) struct Overflow {
    folder: TempDir,
    _lock: File,
    files: u64,
}

const FOLDER_PREFIX: &str = "contrail-overflow-";
const FILE_ENDING: &str = ".blob";

impl Overflow {
    pub(crate) fn create(parent: &Path) -> io::Result<Overflow> {
        let private = fs::Permissions::from_mode(0o700);
        let folder = tempfile::Builder::new()
            .prefix(FOLDER_PREFIX)
            .permissions(private)
            .tempdir_in(parent)?;
        let lock = File::open(folder.path())?;
        lock.lock()?;
        // Another engine may have swept it away before it was locked.
        folder.path().metadata()?;
        Ok(Overflow { folder, _lock: lock, files: 0 })
    }

    pub(crate) fn next_path(&mut self) -> PathBuf {
        self.files += 1;
        self.folder.path().join(format!("{}{FILE_ENDING}", self.files))
    }
}

/// Deletes what this user's dead processes have left in `parent`, and nothing else.
pub(crate) fn sweep(parent: &Path) {
    let entries = |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten();
    let is_ours = |entry: &fs::DirEntry| {
        let user = rustix::process::geteuid().as_raw();
        entry.file_name().to_string_lossy().starts_with(FOLDER_PREFIX)
            && entry.metadata().is_ok_and(|found| found.is_dir() && found.uid() == user)
    };
    for folder in entries(parent).filter(is_ours).map(|entry| entry.path()) {
        let Some(_lock) = File::open(&folder).ok().filter(|it| it.try_lock().is_ok()) else {
            continue;
        };
        for file in entries(&folder) {
            let name = file.file_name().to_string_lossy().into_owned();
            if name.strip_suffix(FILE_ENDING).is_some_and(|number| number.parse::<u64>().is_ok()) {
                _ = fs::remove_file(file.path());
            }
        }
        _ = fs::remove_dir(folder);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sweep_deletes_only_what_a_dead_process_has_left() {
        let parent = tempfile::tempdir().unwrap();
        let [mut living, mut dead, mut visited] =
            [(); 3].map(|()| Overflow::create(parent.path()).unwrap());
        let notes = visited.folder.path().join("notes.blob");
        let files = [living.next_path(), dead.next_path(), visited.next_path(), notes];
        files.iter().for_each(|file| fs::write(file, "x").unwrap());
        let [dead, _] = [dead, visited].map(|overflow| overflow.folder.keep());
        sweep(parent.path());
        assert_eq!(files.map(|file| file.exists()), [true, false, false, true]);
        assert!(!dead.exists());
    }
}
