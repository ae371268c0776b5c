//! Lets a member whose log must lead, and whose database is damaged, run on another member's database.
//!
//! A database is what the committed entries up to some index have made, and the furthest log has all of
//! those. So etcd can apply the rest of that log to it, and nothing of either is lost.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use tempfile::NamedTempFile;

use super::damage::Findings;
use super::database::Database;
use super::log::Log;
use super::{DATA_FOLDER, database_path};
use crate::guard::Damage;

/// Puts `borrowed` in the place of the database in a stopped member's `store`.
pub(super) fn adopt(store: &Path, borrowed: NamedTempFile) -> Result<()> {
    let file = borrowed.as_file();
    ensure!(Findings::of(file).beyond_repair() == Damage::NONE, "it is damaged too");
    let mut applied = None;
    Database::open(file)?.visit_bucket(b"meta", &mut |name, value| {
        if name == b"consistent_index" {
            applied = Some(u64::from_be_bytes(value.bytes.try_into()?));
        }
        Ok(())
    })?;
    file.sync_all()?;
    Log::read(&store.join(DATA_FOLDER))?.replay_from(applied.context("it is empty")?)?;
    Ok(borrowed.persist(database_path(store)).map(drop)?)
}
