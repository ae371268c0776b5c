//! Keeps the ledger small, so that a rebuild has little to read: merges small objects, and drops the entries
//! that have expired or been replaced. It goes by the store alone, and never asks etcd.

use std::collections::{HashMap, HashSet};

use contrail_api::ApiError;

use super::entry::{Entry, Stage, Summary};
use super::index::{Index, Place, fetch};
use super::objects::{Name, Objects};
use crate::queries::unix_milliseconds;

/// Smaller objects are merged.
const SMALL_BYTES: usize = 1 << 20;
const MERGED_BYTES_MAX: usize = 4 << 20;
/// A tombstone outlasts its subject's entries by this long, since another copy may be on its way to the store.
/// A copy that comes later still brings its subject back, until that expires again.
const TOMBSTONE_SECONDS: u64 = 60;

/// Objects that are replaced by one.
#[derive(Default)]
struct Merge {
    /// In ascending order.
    objects: Vec<Name>,
    kept: Vec<(Name, Summary)>,
    bytes: usize,
    /// Whether it is worth making even of a single object.
    drops_entries: bool,
}

/// One failure must not hold up the other merges. In a store that takes no writes, deletions still work.
pub(super) async fn compact(index: &mut Index, store: &Objects) -> Result<(), ApiError> {
    let mut outcome = Ok(());
    for merge in plan(index) {
        outcome = outcome.and(merge.run(index, store).await);
    }
    outcome
}

fn plan(index: &Index) -> Vec<Merge> {
    let (expired, mut kept_in) = (index.expired(), kept_by_object(index));
    let (mut void, mut merges) = (Merge { drops_entries: true, ..Merge::default() }, Vec::new());
    for (object, lines) in &index.objects {
        let Some(kept) = kept_in.remove(object) else {
            void.objects.push(object.clone());
            continue;
        };
        let bytes: usize = kept.iter().map(|place| place.line.bytes).sum();
        let is_expired = |summary: &Summary| expired.contains(&*summary.subject);
        let drops_entries = 2 * bytes <= lines.iter().map(|line| line.bytes).sum()
            || lines.iter().filter(|line| is_expired(&line.summary)).count()
                > kept.iter().filter(|place| is_expired(&place.line.summary)).count();
        if bytes >= SMALL_BYTES && !drops_entries {
            continue;
        }
        if merges.last().is_none_or(|last: &Merge| last.bytes + bytes > MERGED_BYTES_MAX) {
            merges.push(Merge::default());
        }
        let merge = merges.last_mut().expect("there is one with room");
        merge.objects.push(object.clone());
        merge.kept.extend(kept.iter().map(|place| (object.clone(), place.line.summary.clone())));
        merge.bytes += bytes;
        merge.drops_entries |= drops_entries;
    }
    let is_useful = |merge: &Merge| merge.objects.len() > usize::from(!merge.drops_entries);
    [void].into_iter().chain(merges).filter(is_useful).collect()
}

/// The live entries, and the tombstones that may still have something to make void.
fn kept_by_object(index: &Index) -> HashMap<&Name, Vec<Place<'_>>> {
    let is_tombstone = |place: &Place<'_>| place.line.summary.stage == Stage::Tombstone;
    let others = index.places().filter(|place| !is_tombstone(place));
    let subjects = HashSet::<&str>::from_iter(others.map(|place| &*place.line.summary.subject));
    let is_needed = |Place { line, .. }: &Place<'_>| {
        !index.gaps.is_empty()
            || subjects.contains(&*line.summary.subject)
            || line.summary.unix_milliseconds + TOMBSTONE_SECONDS * 1000 > unix_milliseconds()
    };
    let mut kept = HashMap::<_, Vec<_>>::new();
    for place in index.newest().filter(is_tombstone).filter(is_needed).chain(index.live()) {
        kept.entry(place.object).or_default().push(place);
    }
    kept
}

impl Merge {
    async fn run(self, index: &mut Index, store: &Objects) -> Result<(), ApiError> {
        let (entries, has_moved) = fetch(store, self.kept).await?;
        if has_moved {
            // Another node is compacting too.
            return Ok(());
        }
        if let Some(last) = self.objects.last().filter(|_| !entries.is_empty()) {
            let (name, text) =
                (last.successor(), Vec::from_iter(entries.iter().flat_map(Entry::line)));
            let text = bytes::Bytes::from(text);
            store.put(&name, text.clone()).await?;
            index.insert(name, &text);
        }
        store.delete(&self.objects).await?;
        self.objects.iter().for_each(|name| _ = index.objects.remove(name));
        Ok(())
    }
}
