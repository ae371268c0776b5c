//! A node's copy of all folders, arranged so that a request looks only at those that it asks for.
//! [`crate::mirror`] keeps it exact.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use contrail_etcd::{Change, KeyValue};
use contrail_recording::RecordingId;

use crate::quota::weight;
use crate::state::{FOLDERS, Folder, ListedFolder, Seen, Stage};
use crate::{Entry, Error, Label, Length, UploadId};

/// See [`Catalog::read_index`](crate::Catalog::read_index).
#[derive(Debug, Default)]
pub struct Index {
    /// None that is doomed.
    folders: HashMap<UploadId, Arc<Seen<Folder>>>,
    by_key: BTreeMap<(Key, UploadId), Arc<Seen<Folder>>>,
    /// Of all their labels.
    weight: u64,
    unreadable: BTreeMap<UploadId, KeyValue>,
}

/// A claim in the index. Looking at it copies nothing.
#[derive(Clone, Copy, Debug)]
pub struct Claim<'a> {
    pub folder: UploadId,
    pub label: &'a Label,
    pub newest: &'a Length,
    seen: &'a Seen<Folder>,
}

/// Where a claim stands in a list: when its upload began, and then when etcd heard of that.
pub type ListPlace = (u64, i64);

/// What a folder is found under.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Key {
    Owner(String),
    Open,
    // Only claims have the rest.
    Growing,
    Listed(ListPlace),
    Started(u64),
    Newest([u8; 32]),
    Word(String),
}

impl Index {
    pub(crate) fn new(found: Vec<KeyValue>) -> Index {
        let mut index = Index::default();
        found.into_iter().for_each(|entry| index.apply(Change { entry, is_deletion: false }));
        index
    }

    pub fn claim(&self, folder: UploadId) -> Option<Claim<'_>> {
        Claim::of(folder, self.folders.get(&folder)?)
    }

    /// The oldest first, from this place on.
    pub fn listed_from(&self, place: ListPlace) -> impl Iterator<Item = Claim<'_>> {
        self.claims_between(Key::Listed(place), Key::Listed((u64::MAX, i64::MAX)))
    }

    /// By when their runs began, from this time in milliseconds on, and then by their folders.
    pub fn started_from(&self, time: u64) -> impl Iterator<Item = Claim<'_>> {
        self.claims_between(Key::Started(time), Key::Started(u64::MAX))
    }

    /// Those that have `word` as their name, with or without its suffix, or as the value of a tag.
    pub fn going_by(&self, word: &str) -> impl Iterator<Item = Claim<'_>> + use<'_> {
        self.claims_between(Key::Word(word.into()), Key::Word(word.into()))
    }

    /// Those whose newest length this is.
    pub fn ending_at(&self, id: RecordingId) -> impl Iterator<Item = Claim<'_>> {
        self.claims_between(Key::Newest(id.0), Key::Newest(id.0))
    }

    /// Those that can get further lengths.
    pub fn growing(&self) -> impl Iterator<Item = Claim<'_>> {
        self.claims_between(Key::Growing, Key::Growing)
    }

    pub(crate) fn folder(&self, name: UploadId) -> Option<&Seen<Folder>> {
        self.folders.get(&name).map(Arc::as_ref)
    }

    pub(crate) fn open(&self) -> impl Iterator<Item = (UploadId, &Folder)> {
        self.between(Key::Open, Key::Open).map(|(name, folder)| (name, &folder.value))
    }

    pub(crate) fn owned_by(&self, owner: &str) -> Vec<ListedFolder> {
        let own = self.between(Key::Owner(owner.into()), Key::Owner(owner.into()));
        own.map(|(name, folder)| (name, folder.clone())).collect()
    }

    pub(crate) fn weight(&self) -> u64 {
        self.weight
    }

    /// A list that lacked a folder would pass for whole.
    pub(crate) fn check_readable(&self) -> Result<(), Error> {
        self.unreadable.values().try_for_each(|found| Seen::<Folder>::decode(found).map(drop))
    }

    pub(crate) fn apply(&mut self, Change { entry, is_deletion }: Change) {
        let name = entry.key_str().ok().and_then(|key| key.strip_prefix(FOLDERS)?.parse().ok());
        let Some(name) = name else { return };
        self.unreadable.remove(&name);
        if let Some(old) = self.folders.remove(&name) {
            self.weight -= weight(&old.value.label);
            keys_of(name, &old).into_iter().for_each(|key| _ = self.by_key.remove(&(key, name)));
        }
        match Seen::<Folder>::decode(&entry).map(Arc::new) {
            _ if is_deletion => {}
            Ok(new) if new.value.stage == Stage::Doomed => {}
            Ok(new) => {
                self.weight += weight(&new.value.label);
                let keys = keys_of(name, &new).into_iter();
                self.by_key.extend(keys.map(|key| ((key, name), new.clone())));
                self.folders.insert(name, new);
            }
            Err(_) => _ = self.unreadable.insert(name, entry),
        }
    }

    fn claims_between(&self, first: Key, last: Key) -> impl Iterator<Item = Claim<'_>> {
        self.between(first, last).filter_map(|(name, folder)| Claim::of(name, folder))
    }

    fn between(
        &self,
        first: Key,
        last: Key,
    ) -> impl Iterator<Item = (UploadId, &Arc<Seen<Folder>>)> {
        let found = self.by_key.range((first, UploadId::MIN)..=(last, UploadId::MAX));
        found.map(|((_, name), folder)| (*name, folder))
    }
}

impl<'a> Claim<'a> {
    fn of(folder: UploadId, seen: &'a Seen<Folder>) -> Option<Claim<'a>> {
        let newest = seen.value.newest.as_ref().filter(|_| seen.value.stage == Stage::Saved)?;
        Some(Claim { folder, label: &seen.value.label, newest, seen })
    }

    pub fn entry(self) -> Entry {
        self.seen.value.entry(self.folder).expect("the folder is saved")
    }

    pub fn place(self) -> ListPlace {
        (self.label.uploaded_unix_seconds, self.seen.created)
    }

    /// The name less the suffix that it got if it was taken.
    pub fn requested_name(self) -> &'a str {
        self.label.requested_name(self.folder)
    }

    /// The latest time at which the run is known to have been alive, in nanoseconds.
    pub fn heard_at(self) -> u64 {
        let last_event = self.newest.times.map(|(_, last)| last);
        let began = self.label.started().saturating_mul(crate::naming::NANOSECONDS_PER_MILLISECOND);
        last_event.max(self.seen.value.idle_at).unwrap_or(began)
    }

    /// As in [`Entry`].
    pub fn over_by(self) -> Option<u64> {
        self.seen.value.over_by
    }
}

fn keys_of(name: UploadId, seen: &Seen<Folder>) -> BTreeSet<Key> {
    let label = &seen.value.label;
    let mut keys = BTreeSet::from([Key::Owner(label.owner.clone())]);
    keys.extend(seen.value.stage.is_open().then_some(Key::Open));
    if let Some(claim) = Claim::of(name, seen) {
        keys.extend(seen.value.can_grow().then_some(Key::Growing));
        keys.extend([Key::Listed(claim.place()), Key::Started(label.started())]);
        keys.insert(Key::Newest(claim.newest.id.0));
        let words = [&*label.name, claim.requested_name()].into_iter();
        let words = words.chain(label.tags.values().map(String::as_str));
        keys.extend(words.map(|word| Key::Word(word.into())));
    }
    keys
}
