//! Tells whether a folder has changed, without reading its files.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// A file's device, inode, length and time of change, which no copy can preserve.
type Mark = (u64, u64, u64, i64, i64);

#[derive(Debug, PartialEq)]
pub(super) struct Stamp {
    folder: PathBuf,
    depth: usize,
    marks: BTreeMap<PathBuf, Mark>,
}

impl Stamp {
    /// Covers `folder`, and `depth` levels below it.
    pub(super) fn take(folder: &Path, depth: usize) -> Stamp {
        let (mut marks, mut pending) = (BTreeMap::new(), vec![(folder.to_owned(), depth)]);
        while let Some((path, levels)) = pending.pop() {
            let Ok(it) = fs::metadata(&path) else { continue };
            if it.is_dir() && levels > 0 {
                let entries = fs::read_dir(&path).into_iter().flatten().flatten();
                pending.extend(entries.map(|entry| (entry.path(), levels - 1)));
            }
            marks.insert(path, (it.dev(), it.ino(), it.len(), it.ctime(), it.ctime_nsec()));
        }
        Stamp { folder: folder.to_owned(), depth, marks }
    }

    pub(super) fn is_current(&self) -> bool {
        *self == Stamp::take(&self.folder, self.depth)
    }
}
