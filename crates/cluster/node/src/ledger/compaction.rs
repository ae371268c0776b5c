//! Keeps the ledger small, so that a rebuild has little to read: merges small objects, and drops the entries
//! that have expired or been replaced. It goes by the store alone, and never asks etcd.
//! It keeps the sound lines that it cannot read, and leaves a damaged object alone until that has been mended.

use std::collections::{HashMap, HashSet};

use contrail_api::ApiError;

use super::entry::{Content, Stage, Summary, lines_in, push_line};
use super::index::{Condition, Index, Object, Place};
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
    for (object, Object { lines, unknown_bytes, condition, .. }) in &index.objects {
        if matches!(condition, Condition::Damaged(_)) {
            continue;
        }
        let kept = kept_in.remove(object).unwrap_or_default();
        let bytes = unknown_bytes + kept.iter().map(|place| place.line.bytes).sum::<usize>();
        if bytes == 0 {
            void.objects.push(object.clone());
            continue;
        }
        let is_expired = |summary: &Summary| expired.contains(&*summary.subject);
        let drops_entries = *condition == Condition::Mended
            || 2 * bytes <= unknown_bytes + lines.iter().map(|line| line.bytes).sum::<usize>()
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
    let is_whole = index.gaps.is_empty() && index.damage().next().is_none();
    let is_needed = |Place { line, .. }: &Place<'_>| {
        !is_whole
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
        let (mut wanted, mut unknown) = (HashSet::<_>::from_iter(self.kept), HashSet::new());
        let mut text = Vec::new();
        let copy = |object: &Name, stored: &[u8]| {
            for (line, content) in lines_in(stored) {
                let is_kept = match content {
                    Content::Entry(entry) => wanted.remove(&(object.clone(), entry.summary())),
                    Content::Unknown => unknown.insert(blake3::hash(line)),
                    Content::Audit(_) | Content::Damaged => false,
                };
                if is_kept {
                    push_line(&mut text, line);
                }
            }
        };
        if self.bytes > 0 && !index.read_again(store, self.objects.clone(), copy).await? {
            // Another node is compacting too, or an object has been damaged since the plan's reading of it.
            return Ok(());
        }
        if let Some(last) = self.objects.last().filter(|_| !text.is_empty()) {
            let (name, text) = (last.successor(), bytes::Bytes::from(text));
            store.put(&name, text.clone()).await?;
            index.insert(name, &text);
        }
        store.delete(&self.objects).await?;
        self.objects.iter().for_each(|name| _ = index.objects.remove(name));
        Ok(())
    }
}
