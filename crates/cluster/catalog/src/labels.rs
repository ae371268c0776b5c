//! Changing names, tags, holds and readers.

use std::collections::BTreeMap;

use contrail_etcd::TxnOp;
use contrail_recording::RecordingId;

use crate::quota::Room;
use crate::state::{Folder, Seen, Stage, absent, name_key, number_after, put};
use crate::{ATTEMPTS_MAX, Catalog, ClaimVersion, Entry, Error, Label, UploadId, User};

const NAME_BYTES_MAX: usize = 200;
const TAGS_MAX: usize = 16;
const TAG_KEY_BYTES_MAX: usize = 64;

/// What is left out stays as it is.
#[derive(Clone, Debug, Default)]
pub struct LabelChange {
    pub name: Option<String>,
    /// A tag with no value is removed.
    pub tags: BTreeMap<String, Option<String>>,
    pub is_held: Option<bool>,
    /// Counts only when an upload begins, and is then that moment by default.
    pub started_unix_milliseconds: Option<u64>,
}

/// What keeps a repeat of a change from undoing a later one.
#[derive(Clone, Copy)]
enum Fence<'a> {
    /// The change can undo nothing.
    None,
    Version(ClaimVersion),
    /// The open upload whose tags are passed on. The same transaction notes that in it.
    Copy(&'a Seen<Folder>),
}

impl LabelChange {
    pub(crate) fn apply(&self, label: &Label) -> Result<Label, Error> {
        let mut label = label.clone();
        label.name = self.name.clone().unwrap_or(label.name);
        label.is_held = self.is_held.unwrap_or(label.is_held);
        for (key, value) in &self.tags {
            match value {
                Some(value) => label.tags.insert(key.clone(), value.clone()),
                None => label.tags.remove(key),
            };
        }
        let is_plain =
            |text: &String| text.len() <= NAME_BYTES_MAX && !text.contains(char::is_control);
        let is_key = |key: &String| {
            (1..=TAG_KEY_BYTES_MAX).contains(&key.len())
                && key.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-/".contains(&byte))
        };
        let rule = if !self.name.iter().chain(label.tags.values()).all(is_plain) {
            format!(
                "a name or a label's value has at most {NAME_BYTES_MAX} bytes, and no control characters"
            )
        } else if !label.tags.keys().all(is_key) {
            format!("a label's key has 1 to {TAG_KEY_BYTES_MAX} letters, digits, or any of . _ - /")
        } else if label.tags.len() > TAGS_MAX {
            format!("a recording has at most {TAGS_MAX} labels")
        } else {
            return Ok(label);
        };
        Err(Error::BadLabel(rule))
    }
}

impl Label {
    /// The change that gives another label these tags too.
    pub(crate) fn as_tags(&self) -> LabelChange {
        let tags = self.tags.iter().map(|(key, value)| (key.clone(), Some(value.clone())));
        LabelChange { tags: tags.collect(), ..LabelChange::default() }
    }
}

impl Catalog {
    /// Renames, labels, holds or releases one claim. Once this returns, the change outlasts a rebuild.
    /// A repeat gives the same answer.
    pub async fn change_label(
        &self,
        id: RecordingId,
        target: ClaimVersion,
        user: &User,
        change: &LabelChange,
    ) -> Result<Entry, Error> {
        self.change_claim(id, target, user, |label| change.apply(label)).await
    }

    /// Replaces the readers of one claim. Once this returns, no rebuild brings the old ones back.
    ///
    /// `check` may refuse. It is shown the very label that is replaced, and so may be called again if
    /// the claim changes meanwhile.
    pub async fn set_readers(
        &self,
        id: RecordingId,
        target: ClaimVersion,
        user: &User,
        readers: Vec<String>,
        check: impl Fn(&Label) -> Result<(), Error>,
    ) -> Result<Entry, Error> {
        let share = |label: &Label| {
            check(label).map(|()| Label { readers: Some(readers.clone()), ..label.clone() })
        };
        self.change_claim(id, target, user, share).await
    }

    async fn change_claim(
        &self,
        id: RecordingId,
        target: ClaimVersion,
        user: &User,
        change: impl Fn(&Label) -> Result<Label, Error>,
    ) -> Result<Entry, Error> {
        self.choose(id, &target.into(), user).await?;
        let change = |label: &Label| change(label).map(|it| Label { is_stand_in: false, ..it });
        let changed = self.relabel(target.claim, Fence::Version(target), user, change).await?;
        changed.ok_or(Error::UnknownRecording(id))
    }

    /// For a new upload that turns out to be a saved claim. The claim gets the tags of any `copy`, and a
    /// new version. So the store too knows that its age begins again, and no deletion that was asked
    /// for earlier can reach it. `None` if it is being deleted.
    pub(crate) async fn claim_again(
        &self,
        name: UploadId,
        user: &User,
        copy: Option<&Seen<Folder>>,
    ) -> Result<Option<Entry>, Error> {
        let tags = copy.map(|copy| copy.value.label.as_tags()).unwrap_or_default();
        let renew = |label: &Label| {
            Ok(Label { version: number_after(label.version), ..tags.apply(label)? })
        };
        self.relabel(name, copy.map_or(Fence::None, Fence::Copy), user, renew).await?;
        Ok(self.renew(name).await?.map(|renewal| renewal.entry))
    }

    /// The only way in which a user changes a label. `None` if the claim is gone, or a copy has changed.
    async fn relabel(
        &self,
        name: UploadId,
        fence: Fence<'_>,
        user: &User,
        change: impl Fn(&Label) -> Result<Label, Error>,
    ) -> Result<Option<Entry>, Error> {
        let target = if let Fence::Version(target) = fence { Some(target) } else { None };
        for _ in 0..ATTEMPTS_MAX {
            let Some(folder) = self.reconcile(name).await? else { return Ok(None) };
            let Some(mut entry) = folder.value.entry(name) else { return Ok(None) };
            let mut label = change(&entry.label)?;
            // A request uses its version up even if it changes nothing, so that an earlier one that
            // is still on its way cannot undo it.
            if label != entry.label || target == Some(ClaimVersion::of(&entry)) {
                target.map_or(Ok(()), |target| target.check(&entry.label))?;
                if label.name != entry.label.name
                    && (self.is_taken(&label.name).await? || self.is_reserved(&label).await?)
                {
                    return Err(Error::NameTaken(label.name));
                }
                let mut room = self.check_room_for_label(user, &entry.label, &label).await?;
                if let Fence::Copy(copy) = fence {
                    if !self.change([copy.unchanged()], []).await? {
                        return Ok(None);
                    }
                    let passed = Folder { tags_passed_to: Some(name), ..copy.value.clone() };
                    room.conditions.push(copy.unchanged());
                    room.changes.push(copy.replace(&passed));
                }
                label.version = number_after(entry.label.version);
                entry.label = label.clone();
                let relabelled = Folder { label, ..folder.value.clone() };
                if !self.replace_label(name, &folder, relabelled, room).await? {
                    continue;
                }
            }
            if target.is_some() {
                self.close_first_label(name, &folder.value, &entry.label).await?;
            }
            return self.secure(entry).await;
        }
        Err(Error::Contended)
    }

    /// Stores a claim's label, so that no removal that began earlier takes the claim. `None` if one has.
    pub(crate) async fn secure(&self, entry: Entry) -> Result<Option<Entry>, Error> {
        self.store_label(entry.folder, &entry.label).await?;
        if self.settle(entry.folder).await?.is_none() {
            return self.reconcile(entry.folder).await.map(|_| None);
        }
        let has_entry = |folder: &Folder| {
            folder.stage == Stage::Doomed
                || folder.entry(entry.folder).is_some_and(|now| {
                    now.label.version >= entry.label.version
                        && now.length.facts.instructions >= entry.length.facts.instructions
                })
        };
        self.mark_change(entry.folder, has_entry).await?;
        Ok(Some(entry))
    }

    /// Frees the claim's name if by the store's word it has another, or is deleted. All such names must
    /// be free before any label is adopted, since claims may have exchanged them.
    pub(crate) async fn vacate_lost_name(&self, name: UploadId) -> Result<(), Error> {
        let folder = self.folder(name).await?.filter(|folder| folder.value.stage == Stage::Saved);
        let Some(folder) = folder else { return Ok(()) };
        let Some(stored) = self.settle(name).await? else {
            return self.condemn(name, &folder).await;
        };
        let known = &folder.value.label;
        let label = self.stored_label(name, stored.extent.version).await?;
        if label.is_some_and(|label| label.version > known.version && label.name != known.name) {
            let label =
                Label { version: known.version, ..self.with_free_name(name, &folder.value).await? };
            let vacated = Folder { label, ..folder.value.clone() };
            self.replace_label(name, &folder, vacated, Room::default()).await?;
        }
        Ok(())
    }

    /// Tries to give etcd a label that comes from the store. The writes that etcd lost may also have
    /// renewed the claim, so its age begins again.
    pub(crate) async fn enter_label(
        &self,
        name: UploadId,
        folder: &Seen<Folder>,
        label: Label,
    ) -> Result<(), Error> {
        let mut adopted = Folder { label, aging_since: None, ..folder.value.clone() };
        if adopted.stage == Stage::Saved && adopted.label.name != folder.value.label.name {
            adopted.label = self.with_free_name(name, &adopted).await?;
        }
        self.replace_label(name, folder, adopted, Room::default()).await.map(drop)
    }

    /// False if the folder has changed, a new name is taken, or the room is in doubt.
    async fn replace_label(
        &self,
        name: UploadId,
        folder: &Seen<Folder>,
        relabelled: Folder,
        Room { mut conditions, mut changes }: Room,
    ) -> Result<bool, Error> {
        let label = &relabelled.label;
        conditions.push(folder.unchanged());
        let old_name = &folder.value.label.name;
        if folder.value.stage == Stage::Saved && label.name != *old_name {
            conditions.push(absent(&name_key(&label.name)));
            changes.push(TxnOp::delete(name_key(old_name), None));
            changes.push(put(name_key(&label.name), &name));
        }
        let label_mark = rand::random();
        changes.push(folder.replace(&Folder { label_mark, ..relabelled }));
        if self.change(conditions, changes).await? {
            return Ok(true);
        }
        // etcd may have applied one copy of the write, and answered another.
        Ok(self.folder(name).await?.is_some_and(|folder| folder.value.label_mark == label_mark))
    }
}
