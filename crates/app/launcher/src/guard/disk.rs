//! A member's data folder, and the stores in it.
//!
//! A daemon may vote, and acknowledge writes, long before its guard notices. So a store counts
//! from before its daemon first starts, and the member reports the furthest log of all its stores.
//! Once a store has committed a write in a quorum it is *established*, and the others are deleted.

use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::Reading;
use super::generation::{Generation, Number};
use super::report::{Holding, Log, Position};
use super::stamp::Stamp;
use crate::host_config::create_private_folder;
use crate::process::Process;

/// Names the established store.
const ESTABLISHED_FILE: &str = "current.toml";
/// Inside each store on which a daemon may have run.
const STARTED_FILE: &str = "started.toml";
const STORE_PREFIX: &str = "store-";
/// With the cluster's ID, the name of an empty file which says that the data is disposable.
const DISPOSABLE_PREFIX: &str = "disposable-";
const PROBE_BYTES: usize = 4096;
/// A monitor does not start with less than this part of its disk free, nor etcd without two files of its log.
const ROOM_DIVISOR: u64 = 50;
const ROOM_BYTES_MIN: u64 = 128 << 20;
/// How far below the data folder the notes lie. Reading a log changes nothing down to there.
const NOTES_DEPTH: usize = 2;
/// Further than any file of a daemon's lies.
const FILES_DEPTH: usize = 6;

#[derive(Debug)]
pub(super) struct Disk {
    folder: PathBuf,
    /// Lies outside the data folder, and so tells a lost disk from a new member.
    served_mark: PathBuf,
    /// Likewise outside, so that the member knows its generations after losing its disk.
    generation_file: PathBuf,
    cluster_id: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Store {
    pub folder: PathBuf,
    #[serde(flatten)]
    pub generation: Generation,
    /// Where the log ended that this store was made to copy. A shorter copy has acknowledged
    /// nothing, and does not count: by its generation it could outrank a whole log.
    #[serde(default)]
    pub counts_from: Position,
    /// The other generations that the member left for this store's. A rival's number may be greater.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub replaces: BTreeSet<Number>,
}

/// What the guard writes down about a store, whose folder it names from the data folder.
#[derive(Debug, Serialize, Deserialize)]
struct Note {
    /// A note without this must still be read, or its store would be taken for litter and deleted.
    cluster_id: Option<String>,
    #[serde(flatten)]
    store: Store,
}

#[derive(Debug)]
pub(super) struct Contents {
    pub holding: Holding,
    /// The store whose log `holding` describes.
    pub furthest: Option<Store>,
}

impl Disk {
    pub(super) fn new(process: &Process) -> Disk {
        Disk {
            folder: process.data(),
            served_mark: process.run_folder().join("has-served"),
            generation_file: process.run_folder().join("generation"),
            cluster_id: process.config.identity.cluster_id.clone(),
        }
    }

    /// Another cluster's store must neither lead nor be deleted.
    pub(super) fn check_is_ours(&self) -> Result<()> {
        let started = self.folders().map(|store| store.join(STARTED_FILE));
        let paths = started.chain([self.folder.join(ESTABLISHED_FILE)]);
        let mut notes = paths.filter_map(|path| contrail_settings::read::<Note>(&path).ok());
        // Two clusters' IDs differ nearly everywhere, and a damaged ID only here and there.
        let is_near = |id: &String| {
            id.bytes().zip(self.cluster_id.bytes()).filter(|(a, b)| a == b).count() * 2 > id.len()
        };
        let is_ours = |Note { cluster_id, .. }| match self.is_disposable() {
            true => cluster_id.as_ref().is_none_or(is_near),
            false => cluster_id.as_ref() == Some(&self.cluster_id),
        };
        ensure!(
            notes.all(is_ours),
            "{} holds the data of another cluster, or of a build before release 0.1.0: move it \
             away, or choose another folder",
            self.folder.display()
        );
        Ok(())
    }

    pub(super) fn is_disposable(&self) -> bool {
        self.disposable_marks().iter().any(|mark| mark.exists())
    }

    /// The mark is kept in the run folder and in the data folder, since either may be lost.
    pub(super) fn mark_disposable(&self) {
        for mark in self.disposable_marks().iter().filter(|mark| !mark.exists()) {
            // On a full disk the next call tries again.
            let _ = contrail_settings::write_private(mark, b"");
        }
    }

    fn disposable_marks(&self) -> [PathBuf; 2] {
        let name = format!("{DISPOSABLE_PREFIX}{}", self.cluster_id);
        [self.served_mark.with_file_name(&name), self.folder.join(&name)]
    }

    pub(super) fn stamp_notes(&self) -> Stamp {
        Stamp::take(&self.folder, NOTES_DEPTH)
    }

    pub(super) fn stamp_files(&self) -> Stamp {
        Stamp::take(&self.folder, FILES_DEPTH)
    }

    pub(super) fn remembered_generations(&self) -> BTreeSet<Number> {
        let text = fs::read_to_string(&self.generation_file).unwrap_or_default();
        text.split_whitespace().filter_map(|number| number.parse().ok()).collect()
    }

    pub(super) fn established(&self) -> Option<Store> {
        self.read_note(&self.folder.join(ESTABLISHED_FILE))
    }

    pub(super) fn read(&self, read: impl Fn(&Path) -> Result<Option<Reading>>) -> Contents {
        if self.is_disposable() {
            return Contents { holding: Holding::Disposable, furthest: None };
        }
        let established = self.established();
        let is_established =
            |store: &Store| established.as_ref().is_some_and(|it| it.folder == store.folder);
        let started = self.folders().filter_map(|store| self.read_note(&store.join(STARTED_FILE)));
        let mut stores = Vec::from_iter(started);
        if !stores.iter().any(is_established) {
            stores.extend(established.clone());
        }
        let has_served = established.is_some() || self.served_mark.exists();
        let mut damage = has_served.then(|| "no store holds a log".to_owned());
        let mut logs = Vec::new();
        for store in stores {
            let (generation, is_established) = (store.generation.clone(), is_established(&store));
            match read(&store.folder) {
                Ok(Some(Reading { position, committed })) if position >= store.counts_from => {
                    let lacks_room = false;
                    let log = Log { generation, position, is_established, committed, lacks_room };
                    logs.push((log, store));
                }
                Ok(_) => {}
                Err(error) => damage = Some(format!("{error:#}")),
            }
        }
        let left = BTreeSet::from_iter(logs.iter().flat_map(|(_, store)| store.replaces.clone()));
        let rank = |log: &Log| (!left.contains(&log.generation.number), log.rank());
        match (logs.into_iter().max_by_key(|(log, _)| rank(log)), damage) {
            (Some((log, store)), _) => {
                Contents { holding: Holding::Log(log), furthest: Some(store) }
            }
            (None, Some(reason)) => Contents { holding: Holding::Lost { reason }, furthest: None },
            (None, None) => Contents { holding: Holding::New, furthest: None },
        }
    }

    /// Makes a store, and deletes those that are neither established nor the furthest.
    pub(super) fn create_empty(
        &self,
        generation: &Generation,
        contents: &Contents,
    ) -> Result<Store> {
        create_private_folder(&self.folder)?;
        let kept = Vec::from_iter(contents.furthest.iter().cloned().chain(self.established()));
        self.remove_all_but(&kept)?;
        let folder = self.folder.join(format!("{STORE_PREFIX}{:08x}", rand::random::<u32>()));
        create_private_folder(&folder)?;
        let numbers = kept.iter().map(|store| store.generation.number);
        let replaces = numbers.filter(|&number| number != generation.number).collect();
        let (generation, counts_from) = (generation.clone(), Position::default());
        Ok(Store { folder, generation, counts_from, replaces })
    }

    /// Must return before a daemon runs on `store`.
    pub(super) fn mark_started(&self, store: &Store) -> Result<()> {
        let mut remembered = self.remembered_generations();
        if !remembered.contains(&store.generation.number) && !self.is_disposable() {
            remembered.extend(store.generation.known());
            let text = Vec::from_iter(remembered.iter().map(Number::to_string)).join("\n");
            contrail_settings::write_private(&self.generation_file, text.as_bytes())?;
        }
        self.write_note(&store.folder.join(STARTED_FILE), store)
    }

    /// False if the disk is full, nearly so, or takes no writes at all.
    pub(super) fn has_room(&self) -> bool {
        let probe = || {
            let mut file = tempfile::tempfile_in(&self.folder)?;
            file.write_all(&[1; PROBE_BYTES])?;
            file.sync_all()?;
            let space = rustix::fs::fstatvfs(&file)?;
            let needed =
                (space.f_blocks / ROOM_DIVISOR).max(ROOM_BYTES_MIN / space.f_frsize.max(1));
            anyhow::Ok(space.f_bavail >= needed)
        };
        probe().unwrap_or(false)
    }

    pub(super) fn establish(&self, store: &Store) -> Result<()> {
        self.write_note(&self.folder.join(ESTABLISHED_FILE), store)?;
        contrail_settings::write_private(&self.served_mark, b"")?;
        self.remove_all_but(std::slice::from_ref(store))
    }

    fn read_note(&self, path: &Path) -> Option<Store> {
        let Note { store, .. } = contrail_settings::read(path).ok()?;
        Some(Store { folder: self.folder.join(store.folder), ..store })
    }

    fn write_note(&self, path: &Path, store: &Store) -> Result<()> {
        let folder = store.folder.strip_prefix(&self.folder)?.into();
        let store = Store { folder, ..store.clone() };
        let note = Note { cluster_id: Some(self.cluster_id.clone()), store };
        Ok(contrail_settings::write(path, &note)?)
    }

    fn folders(&self) -> impl Iterator<Item = PathBuf> {
        let entries = fs::read_dir(&self.folder).into_iter().flatten().flatten();
        let stores = entries.filter(|it| is_store_name(&it.file_name().to_string_lossy()));
        stores.map(|entry| entry.path())
    }

    fn remove_all_but(&self, kept: &[Store]) -> Result<()> {
        self.check_is_ours()?;
        for folder in self.folders().filter(|folder| kept.iter().all(|it| it.folder != *folder)) {
            // A store that is half deleted must not count. Some stores were never started.
            let _ = fs::remove_file(folder.join(STARTED_FILE));
            fs::remove_dir_all(folder)?;
        }
        Ok(())
    }
}

/// Only as the guard makes them. An operator's copy beside a store is none of its business.
fn is_store_name(name: &str) -> bool {
    let is_number = |it: &str| it.len() == 8 && it.bytes().all(|digit| digit.is_ascii_hexdigit());
    name.strip_prefix(STORE_PREFIX).is_some_and(is_number)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn disk(folder: &Path) -> Disk {
        let (served_mark, cluster_id) = (folder.join("has-served"), "ours".to_owned());
        let generation_file = folder.join("generation");
        Disk { folder: folder.join("data"), served_mark, generation_file, cluster_id }
    }

    fn establish_first_store(disk: &Disk) -> Store {
        let store = disk.create_empty(&Generation::default(), &disk.read(|_| Ok(None))).unwrap();
        disk.mark_started(&store).unwrap();
        disk.establish(&store).unwrap();
        store
    }

    #[test]
    fn a_store_that_names_no_cluster_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let disk = disk(folder.path());
        fs::create_dir(&disk.folder).unwrap();
        let note = "folder = 'store-0123abcd'\ngeneration = 1\n";
        fs::write(disk.folder.join(ESTABLISHED_FILE), note).unwrap();
        assert!(disk.create_empty(&Generation::default(), &disk.read(|_| Ok(None))).is_err());
    }

    #[test]
    fn disposable_data_is_still_refused_if_it_is_another_clusters_but_not_for_a_flipped_bit() {
        let folder = tempfile::tempdir().unwrap();
        let disk = disk(folder.path());
        establish_first_store(&disk);
        disk.mark_disposable();
        let path = disk.folder.join(ESTABLISHED_FILE);
        let note = fs::read_to_string(&path).unwrap();
        for (old, new, is_ours) in
            [("ours", "oups", true), ("_id", "_ie", true), ("ours", "them", false)]
        {
            fs::write(&path, note.replace(old, new)).unwrap();
            assert_eq!(disk.check_is_ours().is_ok(), is_ours, "{new}");
        }
    }

    #[test]
    fn a_half_copied_log_does_not_outrank_a_whole_one() {
        let folder = tempfile::tempdir().unwrap();
        let (disk, leaders_log) = (disk(folder.path()), Position(2, 100));
        let whole = establish_first_store(&disk);
        let read = |copied| {
            disk.read(|store| {
                let position = if store == whole.folder { Position(2, 90) } else { copied };
                Ok(Some(Reading { position, ..Reading::default() }))
            })
        };
        let later = Generation::after([0].into());
        let copy = disk.create_empty(&later, &read(Position::default())).unwrap();
        let copy = Store { counts_from: leaders_log, ..copy };
        disk.mark_started(&copy).unwrap();
        assert_eq!(read(Position(2, 10)).furthest.unwrap().folder, whole.folder);
        assert_eq!(read(leaders_log).furthest.unwrap().folder, copy.folder);
    }
}
