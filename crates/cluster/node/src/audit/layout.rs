//! The audit log in the bucket: `audit/HOUR/MILLISECONDS-HASH` (both counted from 1970) holds JSON
//! lines.

use bytes::Bytes;
use contrail_api::{ApiError, AuditEntry, AuditFilter, AuditPage, ErrorCode};
use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};

use super::to_json;
use crate::queries::unix_milliseconds;
use crate::stored::unavailable;

const PREFIX: &str = "audit";
const ENTRIES_PER_OBJECT: usize = 1000;
/// A page ends after this many objects, or once it has as many entries as one object.
const OBJECTS_PER_PAGE: usize = 64;
const HOUR_MILLISECONDS: u64 = 3_600_000;

/// An object's name follows from `id` and its content. So storing the entries again changes
/// nothing, and a part of them from an old disk cannot replace the whole.
pub(super) async fn store_entries(
    store: &dyn ObjectStore,
    id: u64,
    entries: &[AuditEntry],
) -> Result<(), ApiError> {
    for entries in entries.chunks(ENTRIES_PER_OBJECT) {
        let mut lines = Vec::new();
        for entry in entries {
            lines.extend(to_json(entry));
            lines.push(b'\n');
        }
        let newest = entries.iter().map(|entry| entry.unix_milliseconds.0).max().unwrap_or(0);
        let hash = blake3::Hasher::new().update(&id.to_le_bytes()).update(&lines).finalize();
        let path = format!("{}-{}", name_at(newest), &hash.to_hex()[..16]).into();
        store.put(&path, Bytes::from(lines).into()).await.map_err(unavailable)?;
    }
    Ok(())
}

pub(super) async fn read_page(
    store: &dyn ObjectStore,
    filter: &AuditFilter,
) -> Result<AuditPage, ApiError> {
    let since = filter.since_unix_milliseconds.unwrap_or_default().0;
    let start = filter.after.clone().unwrap_or_else(|| name_at(since));
    let mut page = AuditPage::default();
    for path in objects_after(store, &start).await? {
        let read = async { store.get(&path).await?.bytes().await };
        let lines = read.await.map_err(unavailable)?;
        for entry in serde_json::Deserializer::from_slice(&lines).into_iter() {
            let unreadable = |error| ApiError::new(ErrorCode::Internal, format!("{path}: {error}"));
            page.entries.extend(Some(entry.map_err(unreadable)?).filter(|it| filter.fits(it)));
        }
        page.next = Some(path.into());
        if page.entries.len() >= ENTRIES_PER_OBJECT {
            break;
        }
    }
    Ok(page)
}

pub(super) fn current_hour() -> u64 {
    unix_milliseconds() / HOUR_MILLISECONDS
}

/// In ascending order.
pub(super) async fn stored_hours(store: &dyn ObjectStore) -> Result<Vec<u64>, ApiError> {
    let listing = store.list_with_delimiter(Some(&PREFIX.into())).await.map_err(unavailable)?;
    let folders = listing.common_prefixes.iter();
    let mut hours = Vec::from_iter(folders.filter_map(|hour| hour.filename()?.parse().ok()));
    hours.sort_unstable();
    Ok(hours)
}

/// The next few, all of one hour.
async fn objects_after(store: &dyn ObjectStore, start: &str) -> Result<Vec<Path>, ApiError> {
    let folders = stored_hours(store).await?.into_iter().map(folder_of);
    for folder in folders.filter(|folder| *format!("{folder}/~") > *start) {
        let objects = store.list(Some(&folder.into())).map_ok(|object| object.location);
        let mut paths: Vec<Path> = objects.try_collect().await.map_err(unavailable)?;
        paths.retain(|path| path.as_ref() > start);
        paths.sort();
        paths.truncate(OBJECTS_PER_PAGE);
        if !paths.is_empty() {
            return Ok(paths);
        }
    }
    Ok(Vec::new())
}

fn folder_of(hour: u64) -> String {
    format!("{PREFIX}/{hour:08}")
}

fn name_at(unix_milliseconds: u64) -> String {
    format!("{}/{unix_milliseconds:014}", folder_of(unix_milliseconds / HOUR_MILLISECONDS))
}
