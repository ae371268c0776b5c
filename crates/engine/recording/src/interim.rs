//! The interim save that a dead recorder has left in a recording's folder.
//!
//! An interim save's tail is removed a second later, under any reader. So it has a name of its own,
//! and becomes the manifest only once its recorder has gone.

use std::{
    fs::{self, File},
    io::ErrorKind,
    path::Path,
};

use crate::{MANIFEST_NAME, Manifest};

pub const INTERIM_NAME: &str = "interim";
/// A command that writes to the folder holds the kernel's lock on this file, so one that a killed
/// command left is harmless. It is a file because NFS does not share a lock on a folder between machines.
pub const WRITER_LOCK_NAME: &str = ".contrail-lock";

/// Changes nothing in a folder that is read-only, or is a copy that lacks the save's chunks.
pub(crate) fn adopt_interim_save(folder: &Path) {
    if !folder.join(INTERIM_NAME).exists() || may_have_writer(folder) {
        return;
    }
    let read = |name| Manifest::from_stored(fs::read(folder.join(name)).ok()?.into()).ok();
    let Some(interim) = read(INTERIM_NAME) else { return };
    let is_longer = |length: Manifest| interim.facts().instructions > length.facts().instructions;
    let is_newest =
        !folder.join(MANIFEST_NAME).exists() || read(MANIFEST_NAME).is_some_and(is_longer);
    if is_newest && interim.chunk_set().iter().all(|chunk| folder.join(chunk.name()).exists()) {
        _ = fs::rename(folder.join(INTERIM_NAME), folder.join(MANIFEST_NAME));
    }
}

/// False only if it is certain that no command is writing to the folder.
pub fn may_have_writer(folder: &Path) -> bool {
    match File::open(folder.join(WRITER_LOCK_NAME)) {
        Ok(lock) => lock.try_lock_shared().is_err(),
        Err(error) => error.kind() != ErrorKind::NotFound,
    }
}
