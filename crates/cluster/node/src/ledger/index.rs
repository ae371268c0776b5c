//! Which entries the ledger's objects hold, and which of those still count. A refresh reads only new objects.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use contrail_api::ApiError;
use contrail_etcd::Era;
use futures::{StreamExt, stream};

use super::entry::{CHECKSUM_DIGITS, Content, Entry, Stage, Summary, lines_in, push_line};
use super::objects::{Name, Objects};
use crate::stored::unavailable;

pub(super) const READS_AT_ONCE: usize = 16;

#[derive(Default)]
pub(super) struct Index {
    pub(super) objects: BTreeMap<Name, Object>,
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

#[derive(Default)]
pub(super) struct Object {
    pub(super) lines: Vec<Line>,
    /// Of the sound lines that this release cannot read.
    pub(super) unknown_bytes: usize,
    pub(super) condition: Condition,
    /// Of the text that was read.
    hash: Option<blake3::Hash>,
}

#[derive(Default, PartialEq, Eq)]
pub(super) enum Condition {
    #[default]
    Sound,
    /// With the damaged lines. Nothing may replace such an object.
    Damaged(Vec<u8>),
    /// Its damaged lines have been [set aside](super::mending), so a merge may leave them out.
    Mended,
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
        let objects = names.iter().map(|name| (name.clone(), Object::default())).collect();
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
            let known = self.objects.len();
            self.objects.retain(|name, _| listed.binary_search(name).is_ok());
            // A listing is no snapshot, so one that lacks an object may lack its successor too.
            let mut has_moved = self.objects.len() < known;
            let new = listed.into_iter().filter(|name| !self.objects.contains_key(name));
            let reads_rounds = std::mem::take(&mut self.reads_rounds);
            let gaps = std::mem::take(&mut self.gaps);
            let (new, unread_rounds): (Vec<_>, _) = new
                .partition(|name| reads_rounds || name.process().is_none() || gaps.contains(name));
            self.unread_rounds = unread_rounds;
            let read = async |name| (store.get(&name).await, name);
            let mut reads = stream::iter(new).map(read).buffered(READS_AT_ONCE);
            while let Some((text, name)) = reads.next().await {
                match text {
                    Ok(Some(text)) => self.insert(name, &text),
                    Ok(None) => {
                        has_moved = true;
                        self.objects.insert(name, Object::default());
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
        let mut object = Object { hash: Some(blake3::hash(text)), ..Object::default() };
        let mut damaged = Vec::new();
        for (line, content) in lines_in(text) {
            let bytes = line.len().saturating_sub(CHECKSUM_DIGITS);
            match content {
                Content::Entry(entry) => {
                    object.lines.push(Line { summary: entry.summary(), bytes });
                }
                Content::Audit(_) => {}
                Content::Unknown => object.unknown_bytes += bytes,
                Content::Damaged => push_line(&mut damaged, line),
            }
        }
        if !damaged.is_empty() {
            tracing::error!(%name, "an object of the ledger is damaged");
            object.condition = Condition::Damaged(damaged);
        }
        self.objects.insert(name, object);
    }

    /// The objects whose damaged lines have not been set aside, with those lines.
    pub(super) fn damage(&self) -> impl Iterator<Item = (&Name, &[u8])> {
        self.objects.iter().filter_map(|(name, object)| match &object.condition {
            Condition::Damaged(lines) => Some((name, &lines[..])),
            _ => None,
        })
    }

    /// Shows `visit` the text of each object. False if any has gone, or reads otherwise than before. Whatever was
    /// concluded from the index is then out of date.
    pub(super) async fn read_again(
        &mut self,
        store: &Objects,
        names: Vec<Name>,
        mut visit: impl FnMut(&Name, &[u8]),
    ) -> Result<bool, ApiError> {
        let read = async |name| (store.get(&name).await, name);
        let (mut reads, mut is_unchanged) =
            (stream::iter(names).map(read).buffered(READS_AT_ONCE), true);
        while let Some((text, name)) = reads.next().await {
            let text = text.inspect_err(|_| {
                // So that it holds up no merge, and its entries are stored again if it stays unreadable.
                self.objects.remove(&name);
                self.gaps.push(name.clone());
            })?;
            match text.zip(self.objects.get(&name)) {
                Some((text, known)) if known.hash == Some(blake3::hash(&text)) => {
                    visit(&name, &text);
                }
                Some((text, _)) => {
                    tracing::warn!(%name, "the store has changed an object of the ledger");
                    self.insert(name, &text);
                    is_unchanged = false;
                }
                None => is_unchanged = false,
            }
        }
        Ok(is_unchanged)
    }

    /// Reads the entries that `wanted` describes, in any order. `None` as for [`Index::read_again`].
    pub(super) async fn fetch(
        &mut self,
        store: &Objects,
        wanted: Vec<(Name, Summary)>,
    ) -> Result<Option<Vec<Entry>>, ApiError> {
        let names = BTreeSet::from_iter(wanted.iter().map(|(name, _)| name.clone()));
        let (mut wanted, mut entries) = (HashSet::<_>::from_iter(wanted), Vec::new());
        let pick = |name: &Name, text: &[u8]| {
            let is_wanted = |entry: &Entry| wanted.remove(&(name.clone(), entry.summary()));
            entries.extend(Entry::all_in(text).into_iter().filter(is_wanted));
        };
        let is_unchanged = self.read_again(store, Vec::from_iter(names), pick).await?;
        Ok(is_unchanged.then_some(entries))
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
        self.objects.iter().flat_map(|(object, Object { lines, .. })| {
            lines.iter().map(move |line| Place { object, line })
        })
    }
}
