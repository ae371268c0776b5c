//! The paths at which a guest may change files, although every change is discarded with the run.
//!
//! The kit's kernel enforces this, in `guests/kit/linux/kernel/scratch.c`. The kernel of an older
//! kit does not, but it announces each file before its first write, and the recorder checks that.

use std::{
    collections::BTreeSet,
    ffi::OsString,
    path::{Component, Path, PathBuf},
};

#[derive(Debug, Default)]
pub(crate) struct Scratch {
    /// Absolute paths, as the guest is told them.
    pub(crate) declared: Vec<String>,
    /// The entries of `/tmp` that are or hold something of the host's.
    host_entries_of_tmp: BTreeSet<OsString>,
}

impl Scratch {
    pub(crate) fn note_host_path(&mut self, path: &str) {
        self.host_entries_of_tmp.extend(entry_of_tmp(&normalized(path)));
    }

    pub(crate) fn covers(&self, path: &str) -> bool {
        let path = normalized(path);
        self.declared.iter().any(|declared| path.starts_with(normalized(declared)))
            || entry_of_tmp(&path).is_some_and(|name| !self.host_entries_of_tmp.contains(&name))
    }
}

fn entry_of_tmp(path: &Path) -> Option<OsString> {
    Some(path.strip_prefix("/tmp").ok()?.iter().next()?.to_owned())
}

/// A guest's file system has no links, so `..` always undoes the name before it.
fn normalized(path: &str) -> PathBuf {
    let mut result = PathBuf::new();
    for component in Path::new(path).components() {
        match component {
            Component::ParentDir => _ = result.pop(),
            _ => result.push(component),
        }
    }
    result
}
