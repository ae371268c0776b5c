//! A member's data folder: one or two stores, and a note that says which of them counts.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::report::{Holding, Position};
use crate::host_config::create_private_folder;
use crate::process::Process;

const NOTE_FILE: &str = "current.toml";
const STORE_PREFIX: &str = "store-";

#[derive(Debug)]
pub(super) struct Disk {
    folder: PathBuf,
    /// Lies outside the data folder, and so tells a lost disk from a new member.
    served_mark: PathBuf,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Store {
    pub folder: PathBuf,
    /// How often an operator has accepted a loss. A later generation outranks any earlier log, so
    /// that a member which was given up cannot undo what has happened since.
    pub generation: u32,
}

impl Disk {
    pub(super) fn new(process: &Process) -> Disk {
        Disk { folder: process.data(), served_mark: process.run_folder().join("has-served") }
    }

    /// The last store that was part of a quorum.
    pub(super) fn current(&self) -> Option<Store> {
        let note: Store = contrail_settings::read(&self.folder.join(NOTE_FILE)).ok()?;
        Some(Store { folder: self.folder.join(note.folder), ..note })
    }

    pub(super) fn holding(&self, position: impl FnOnce(&Path) -> Result<Position>) -> Holding {
        match self.current() {
            Some(Store { folder, generation }) => match position(&folder) {
                Ok(position) => Holding::Log { generation, position },
                Err(error) => Holding::Lost { reason: format!("{error:#}") },
            },
            None if self.served_mark.exists() => Holding::Lost { reason: "no store".to_owned() },
            None => Holding::New,
        }
    }

    pub(super) fn create_empty(&self, generation: u32) -> Result<Store> {
        create_private_folder(&self.folder)?;
        self.remove_all_but(self.current().as_ref())?;
        let folder = self.folder.join(format!("{STORE_PREFIX}{:08x}", rand::random::<u32>()));
        create_private_folder(&folder)?;
        Ok(Store { folder, generation })
    }

    /// Makes `store` the one that counts.
    pub(super) fn adopt(&self, store: &Store) -> Result<()> {
        let note = Store { folder: store.folder.strip_prefix(&self.folder)?.into(), ..*store };
        contrail_settings::write(&self.folder.join(NOTE_FILE), &note)?;
        contrail_settings::write_private(&self.served_mark, b"")?;
        self.remove_all_but(Some(store))
    }

    fn remove_all_but(&self, kept: Option<&Store>) -> Result<()> {
        for entry in fs::read_dir(&self.folder)? {
            let entry = entry?;
            let is_store = entry.file_name().to_string_lossy().starts_with(STORE_PREFIX);
            if is_store && kept.is_none_or(|kept| kept.folder != entry.path()) {
                fs::remove_dir_all(entry.path())?;
            }
        }
        Ok(())
    }
}
