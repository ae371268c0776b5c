//! Writes a value back to the cluster, if a member is about to drop the last sound copy of it.
//!
//! A damaged member must lead if it alone has the whole log, and the others then get its database. So
//! a member compares each database that it is given with the one that it had.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::Result;

use super::client::Connection;
use super::damage::{self, Findings};

/// The database on which the daemon runs. etcd puts a new file in its place when the member has fallen
/// far behind, and tells nobody. The old one stays readable for as long as it is held open.
#[derive(Debug)]
pub(super) struct HeldDatabase(File);

/// Mends the values that are damaged on `member`, and sound in the database `earlier`. Returns how many.
pub(super) fn write_back(earlier: &File, member: &Connection<'_>, scratch: &Path) -> Result<usize> {
    let damaged = Findings::of_running(member, scratch)?.into_damaged_values();
    let mut count = 0;
    for sound in damage::sound_copies(earlier, damaged) {
        count +=
            usize::from(member.put_if_unchanged(sound.key, sound.mod_revision, sound.value)?);
    }
    Ok(count)
}

impl HeldDatabase {
    pub(super) fn open(path: &Path) -> Result<HeldDatabase> {
        Ok(HeldDatabase(File::open(path)?))
    }

    /// If another file is at `path` by now, gives the held one to `mend`, and then holds the new one.
    pub(super) fn follow(&mut self, path: &Path, mend: impl Fn(&File) -> Result<()>) -> Result<()> {
        let current = File::open(path)?;
        if current.metadata()?.ino() != self.0.metadata()?.ino() {
            mend(&self.0)?;
            self.0 = current;
        }
        Ok(())
    }
}
