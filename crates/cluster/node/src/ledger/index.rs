//! Which entries the ledger's objects hold, and which of those still count. Each object is read once.

use std::collections::{BTreeMap, HashMap, HashSet};

use contrail_api::ApiError;
use contrail_etcd::Era;
use futures::{StreamExt, stream};

use super::entry::{Entry, Stage, Summary, sound_lines};
use super::objects::{Name, Objects};
use crate::stored::unavailable;

pub(super) const READS_AT_ONCE: usize = 16;

#[derive(Default)]
pub(super) struct Index {
    pub(super) objects: BTreeMap<Name, Vec<Line>>,
    /// The listed objects on which the store has failed. Their entries are missing here.
    pub(super) gaps: Vec<Name>,
    /// Entries that expire by this time are void. Only a compaction sets it, by two clocks.
    pub(super) now_unix_seconds: u64,
    /// The rounds of the latest listing that were not read.
    pub(super) unread_rounds: Vec<Name>,
    /// Only for the first listing, since a busy cluster's rounds come and go faster than they can be read.
    reads_rounds: bool,
    left_out: Vec<Name>,
}

pub(super) struct Line {
    pub(super) summary: Summary,
    pub(super) bytes: usize,
}

/// An entry, and the object that holds it.
#[derive(Clone, Copy)]
pub(super) struct Place<'a> {
    pub(super) object: &'a Name,
    pub(super) line: &'a Line,
}

impl Index {
    /// It will have every entry that was stored before its first refresh.
    pub(super) fn with_rounds() -> Index {
        Index { reads_rounds: true, ..Index::default() }
    }

    /// The same, but it takes these objects for empty.
    pub(super) fn leaving_out(names: Vec<Name>) -> Index {
        let objects = names.iter().map(|name| (name.clone(), Vec::new())).collect();
        Index { objects, left_out: names, ..Index::with_rounds() }
    }

    /// In the next refresh.
    pub(super) fn include_rounds(&mut self) {
        self.reads_rounds = true;
    }

    /// Likewise.
    pub(super) fn include_left_out(&mut self) {
        self.left_out.drain(..).for_each(|name| _ = self.objects.remove(&name));
    }

    /// Reads the objects that are new, and forgets those that have gone.
    pub(super) async fn refresh(&mut self, store: &Objects) -> Result<(), ApiError> {
        loop {
            let listed = store.list().await?;
            self.objects.retain(|name, _| listed.binary_search(name).is_ok());
            let new = listed.into_iter().filter(|name| !self.objects.contains_key(name));
            let reads_rounds = std::mem::take(&mut self.reads_rounds);
            let gaps = std::mem::take(&mut self.gaps);
            let (new, unread_rounds): (Vec<_>, _) = new
                .partition(|name| reads_rounds || name.process().is_none() || gaps.contains(name));
            self.unread_rounds = unread_rounds;
            let read = async |name| (store.get(&name).await, name);
            let mut reads = stream::iter(new).map(read).buffered(READS_AT_ONCE);
            let mut has_moved = false;
            while let Some((text, name)) = reads.next().await {
                match text {
                    Ok(text) => {
                        has_moved |= text.is_none();
                        self.insert(name, &text.unwrap_or_default());
                    }
                    // One object must not keep all others from etcd. The next refresh tries it again.
                    Err(error) => {
                        tracing::warn!(%error, %name, "cannot read an object of the ledger yet");
                        self.gaps.push(name);
                    }
                }
            }
            if !has_moved {
                return Ok(());
            }
        }
    }

    pub(super) fn check_whole(&self) -> Result<(), ApiError> {
        let unreadable =
            |name| Err(unavailable(format!("the store cannot read the object {name}")));
        self.gaps.first().map_or(Ok(()), unreadable)
    }

    pub(super) fn insert(&mut self, name: Name, text: &[u8]) {
        let line = |json: &str| {
            let summary = serde_json::from_str::<Entry>(json).ok()?.summary();
            Some(Line { summary, bytes: json.len() })
        };
        self.objects.insert(name, sound_lines(text).filter_map(line).collect());
    }

    /// The subjects that have a tombstone, whose time is over, or whose [request](Summary::request) was repeated.
    pub(super) fn expired(&self) -> HashSet<&str> {
        let summaries = || self.places().map(|place| &place.line.summary);
        let mut latest = HashMap::new();
        for (key, era) in summaries().flat_map(|summary| &summary.request) {
            latest.entry(key).and_modify(|latest| *latest = era.max(*latest)).or_insert(era);
        }
        let presences = self.presences();
        let is_void = |summary: &Summary| {
            let Some((key, first)) = &summary.request else { return false };
            presences.get(&*summary.subject).unwrap_or(first) < latest[key]
        };
        let has_expired = |summary: &&Summary| {
            summary.stage == Stage::Tombstone
                || summary.has_expired_by(self.now_unix_seconds)
                || is_void(summary)
        };
        summaries().filter(has_expired).map(|summary| &*summary.subject).collect()
    }

    /// For each query that has a [presence](Entry::Presence), the era of the latest.
    pub(super) fn presences(&self) -> HashMap<&str, Era> {
        let mut latest = HashMap::<&str, Era>::new();
        for Summary { subject, stage, version, .. } in self.places().map(|it| &it.line.summary) {
            if *stage == Stage::Presence {
                let era = latest.entry(subject).or_default();
                *era = Era::of(version[0] as i64).max(*era);
            }
        }
        latest
    }

    /// The entries that etcd should have.
    pub(super) fn live(&self) -> Vec<Place<'_>> {
        let expired = self.expired();
        self.newest().filter(|place| !expired.contains(&*place.line.summary.subject)).collect()
    }

    /// The entries that no other replaces. Of equal copies, the one in the latest object counts.
    pub(super) fn newest(&self) -> impl Iterator<Item = Place<'_>> {
        let mut newest = HashMap::<_, Place<'_>>::new();
        for place in self.places() {
            let Summary { subject, stage, version, .. } = &place.line.summary;
            let best = newest.entry((subject, stage.slot())).or_insert(place);
            if *version >= best.line.summary.version {
                *best = place;
            }
        }
        newest.into_values()
    }

    /// In the order of their objects.
    pub(super) fn places(&self) -> impl Iterator<Item = Place<'_>> {
        (self.objects.iter())
            .flat_map(|(object, lines)| lines.iter().map(move |line| Place { object, line }))
    }
}

/// Reads the entries that `wanted` describes, in any order. Also tells whether some of them have moved.
pub(super) async fn fetch(
    store: &Objects,
    wanted: impl IntoIterator<Item = (Name, Summary)>,
) -> Result<(Vec<Entry>, bool), ApiError> {
    let mut by_object = BTreeMap::<Name, HashSet<Summary>>::new();
    for (object, summary) in wanted {
        by_object.entry(object).or_default().insert(summary);
    }
    let read = async |(object, mut wanted): (Name, HashSet<Summary>)| {
        let entries = store.get(&object).await?.map(|text| Entry::all_in(&text));
        let is_wanted = |entry: &Entry| wanted.remove(&entry.summary());
        Ok::<_, ApiError>(entries.map(|all| Vec::from_iter(all.into_iter().filter(is_wanted))))
    };
    let mut reads = stream::iter(by_object).map(read).buffered(READS_AT_ONCE);
    let (mut entries, mut has_moved) = (Vec::new(), false);
    while let Some(found) = reads.next().await.transpose()? {
        has_moved |= found.is_none();
        entries.extend(found.into_iter().flatten());
    }
    Ok((entries, has_moved))
}
