//! From the first chunk to the acknowledgement.

mod mending;

use std::sync::OnceLock;

use bytes::Bytes;
use contrail_recording::{Chunk, ChunkHash, ChunkSet, Manifest, RecordingId};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutPayload};
use tokio::sync::Semaphore;

use crate::fresh::{FRESH_LENGTHS_MAX, enter_as_fresh};
use crate::growing::OtherManifests;
use crate::older_nodes::LAST_FORMAT_OF_OLDER_NODES;
use crate::quota::weight;
use crate::space::Purpose;
use crate::state::{Folder, Seen, Stage, encode, length_key, put, unix_milliseconds};
use crate::tails::Relation;
use crate::turns::{Turn, USUAL_MANIFEST_BYTES_MAX};
use crate::upload_keys::Keyed;
use crate::waiting::WaitingRun;
use crate::{ATTEMPTS_MAX, Catalog, Entry, Error, Label, LabelChange, Length, UploadId, layout};

const OPEN_UPLOADS_PER_USER_MAX: usize = 256;
/// A try is lost only to another addition of the same user, so this many at once all get an answer.
const BEGIN_ATTEMPTS_MAX: usize = 64;
const CHECKS_AT_ONCE: usize = 64;

/// Who asks for a change.
#[derive(Clone, Debug)]
pub struct User {
    pub name: String,
    pub administrator: bool,
}

/// What a recorder says of a manifest that is cut short.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Role {
    #[default]
    Length,
    /// No other follows. If there is no room for a further length, it ends the run instead.
    Last,
    /// It is not acknowledged, and is soon dropped. The recorder keeps its chunks meanwhile.
    Fresh,
    /// The same, from a recorder that sends three times as many.
    Frequent,
}

impl Role {
    pub fn is_fresh(self) -> bool {
        matches!(self, Role::Fresh | Role::Frequent)
    }
}

/// A manifest that has been checked, and its chunks.
pub(crate) struct Contents {
    pub(crate) id: RecordingId,
    pub(crate) manifest: Manifest,
    pub(crate) chunks: ChunkSet,
    /// In which it was read, unless a request has brought it.
    pub(crate) turn: Turn,
    pub(crate) role: Role,
    /// Whether it was read from its folder, and so has been accepted before.
    pub(crate) is_from_store: bool,
    /// A length that it has been shown to continue, since showing that reads their tails.
    pub(crate) kin: OnceLock<(RecordingId, Relation)>,
}

impl Catalog {
    /// Begins an upload, or finds one to resume if the recording's ID is known beforehand.
    ///
    /// If the user has saved the recording under this name already, this gives that folder, so that
    /// uploading it again checks it and replaces any chunk that the store has lost or damaged. But
    /// this request may be a late copy, and so changes no label. An upload that has other labels gets
    /// a folder of its own, and passes them on when it is merged into the claim, which happens once.
    pub async fn begin(
        &self,
        user: &User,
        change: &LabelChange,
        recording: Option<RecordingId>,
    ) -> Result<UploadId, Error> {
        self.begin_once(user, change, recording, None).await
    }

    /// The same, but a repeat with the user's `key` gives the same upload, even once that is saved.
    pub async fn begin_once(
        &self,
        user: &User,
        change: &LabelChange,
        recording: Option<RecordingId>,
        key: Option<&str>,
    ) -> Result<UploadId, Error> {
        let now = unix_milliseconds();
        // A recorder whose clock is ahead must not keep the name from the runs after it.
        let started = change.started_unix_milliseconds.map_or(now, |started| started.min(now));
        let blank = Label {
            owner: user.name.clone(),
            uploaded_unix_seconds: now / 1000,
            started_unix_milliseconds: Some(started),
            ..Label::default()
        };
        let label = change.apply(&blank)?;
        // Only a spool knows when its run began.
        let is_spooled = change.started_unix_milliseconds.is_some();
        let folder = Folder { is_spooled, ..Folder::new(recording, label) };
        let run = is_spooled.then(|| WaitingRun::new(&folder.label, key));
        let upload = match key {
            None => UploadId::random(),
            Some(key) => match self.upload_of_key(key, user).await? {
                Keyed::Begun(upload) => {
                    if let Some(run) = &run {
                        self.forget_waiting(run).await?;
                    }
                    return Ok(upload);
                }
                Keyed::Free(upload) => upload,
            },
        };
        let begin = self.open_folder(user, upload, &folder);
        match &run {
            Some(run) => self.begin_or_wait(run, begin).await,
            None => begin.await,
        }
    }

    async fn open_folder(
        &self,
        user: &User,
        upload: UploadId,
        folder: &Folder,
    ) -> Result<UploadId, Error> {
        let &Folder { recording, ref label, .. } = folder;
        self.check_durability().await?;
        if let Some(id) = recording
            && let Some(entry) = self.claim_of(id, &user.name, Some(&label.name)).await?
            && label.as_tags().apply(&entry.label)? == entry.label
            && self.claim_again(entry.folder, user, None).await?.is_some()
        {
            return Ok(entry.folder);
        }
        // Such an upload is never resumed, so each try that failed at its label would leave one open.
        if recording.is_none() {
            self.store.put(&layout::write_probe(), PutPayload::new()).await?;
        }
        for _ in 0..BEGIN_ATTEMPTS_MAX {
            if let Some((upload, open)) = self.resume_or_register(user, upload, folder).await? {
                self.store_first_label(upload, &open).await?;
                self.mark_change(upload, |_| true).await?;
                return Ok(upload);
            }
        }
        Err(Error::Contended)
    }

    /// `None` means: look again.
    async fn resume_or_register(
        &self,
        user: &User,
        upload: UploadId,
        new: &Folder,
    ) -> Result<Option<(UploadId, Folder)>, Error> {
        let (recording, label) = (new.recording, &new.label);
        let holdings = self.holdings(user).await?;
        let own = &holdings.own;
        let open = Vec::from_iter(own.iter().filter(|(_, folder)| folder.value.stage.is_open()));
        let resumes = |folder: &Folder| {
            recording.is_some()
                && folder.recording == recording
                && folder.label.name == label.name
                && folder.label.tags == label.tags
                && folder.tags_passed_to.is_none()
        };
        // The try before may have worked, though etcd said otherwise.
        let found = open.iter().find(|(name, folder)| *name == upload || resumes(&folder.value));
        if let Some((name, folder)) = found {
            return Ok(Some((*name, folder.value.clone())));
        }
        if open.len() >= OPEN_UPLOADS_PER_USER_MAX {
            return match self.make_way_for(label, &open).await? {
                true => Ok(None),
                false => Err(Error::TooManyUploads(open.len())),
            };
        }
        let room = self.check_weight(user, &holdings, weight(label))?;
        self.check_room_for_tombstone(user, own).await?;
        Ok(self.register(upload, new, room).await?.then(|| (upload, new.clone())))
    }

    /// Chunks that need not be sent again. Of a very large upload, these are only the first.
    pub async fn received(&self, upload: UploadId, user: &User) -> Result<Vec<ChunkHash>, Error> {
        let folder = self.admit(upload, user).await?;
        if folder.is_refused {
            self.set_refused(upload, false).await?;
        }
        let mut stored = self.first_chunks_in(upload).await?;
        if !stored.is_empty() {
            self.note_old_chunks(upload).await?;
        }
        let twin = self.twin_of(upload, &folder).await?;
        if let Some(twin) = twin {
            stored = self.first_chunks_in(twin).await?;
        }
        match stored.is_empty() {
            true => Ok(stored),
            false => self.begin_check(upload, twin.unwrap_or(upload), stored).await,
        }
    }

    async fn note_old_chunks(&self, upload: UploadId) -> Result<(), Error> {
        for _ in 0..ATTEMPTS_MAX {
            let folder = self.folder(upload).await?.ok_or(Error::UnknownUpload(upload))?;
            let resumed = Folder { has_old_chunks: true, ..folder.value.clone() };
            if self.change([folder.unchanged()], [folder.replace(&resumed)]).await? {
                return Ok(());
            }
        }
        Err(Error::Contended)
    }

    /// The saved claim into which an open upload is to be merged. One that may have been
    /// acknowledged is never merged.
    async fn twin_of(&self, upload: UploadId, folder: &Folder) -> Result<Option<UploadId>, Error> {
        let Some(id) = folder.recording.filter(|_| folder.stage.is_open()) else { return Ok(None) };
        let twin = self.claim_of(id, &folder.label.owner, Some(&folder.label.name)).await?;
        let Some(twin) = twin.filter(|twin| twin.folder != upload) else { return Ok(None) };
        Ok((!self.may_have_been_acknowledged(upload, folder).await?).then_some(twin.folder))
    }

    pub async fn put_chunk(
        &self,
        upload: UploadId,
        user: &User,
        claimed: ChunkHash,
        chunk: Bytes,
    ) -> Result<(), Error> {
        self.put_chunk_for(upload, user, claimed, chunk, false).await
    }

    /// The same for a recorder that says whether the chunk's length `makes_room`, by lacking the run's old part.
    pub async fn put_chunk_for(
        &self,
        upload: UploadId,
        user: &User,
        claimed: ChunkHash,
        chunk: Bytes,
        makes_room: bool,
    ) -> Result<(), Error> {
        let (folder, ()) = tokio::try_join!(self.admit(upload, user), self.check_durability())?;
        let actual = ChunkHash::of(&chunk);
        if actual != claimed {
            return Err(Error::WrongHash { claimed, actual });
        }
        // If the store has lost or damaged the manifest too, `finish` removes any chunk that does not belong.
        if let Some(id) = folder.recording.filter(|_| folder.stage == Stage::Saved) {
            match self.chunks_of(id).await {
                Ok(named) if named.binary_search(&actual).is_err() => {
                    return Err(Error::ForeignChunk { upload, chunk: actual });
                }
                Ok(_) | Err(Error::UnknownChunk { .. } | Error::Damaged { .. }) => {}
                // The folder's last manifest is announced, and not entered yet.
                Err(Error::UnknownRecording(_)) => {}
                Err(error) => return Err(error),
            }
        }
        let purpose = folder.purpose(makes_room && folder.awaits_expiry());
        let admission = self.admit_write(&purpose, chunk.len() as u64).await;
        match admission {
            // A spool's sender goes on trying, and would only send it all again.
            Err(Error::Full(_)) if folder.stage.is_open() && !folder.is_spooled => {
                self.set_refused(upload, true).await?;
            }
            Ok(()) if folder.is_refused => self.set_refused(upload, false).await?,
            _ => {}
        }
        admission?;
        self.store.put(&upload.chunk(actual), chunk.into()).await?;
        Ok(())
    }

    /// Saves the recording, or a further length of it. Success is the acknowledgement, and a repeat gives the same answer.
    ///
    /// A length whose earlier chunks are damaged is not acknowledged, but is kept like any other: its
    /// recorder has no copy of those, and all that follows would be lost.
    ///
    /// The caller pays for [`bytes_to_finish`](crate::bytes_to_finish).
    pub async fn finish(
        &self,
        upload: UploadId,
        user: &User,
        manifest: Bytes,
    ) -> Result<Entry, Error> {
        self.finish_as(upload, user, manifest, Role::Length).await
    }

    /// The same for a recorder that says what the manifest's `role` is.
    pub async fn finish_as(
        &self,
        upload: UploadId,
        user: &User,
        manifest: Bytes,
        role: Role,
    ) -> Result<Entry, Error> {
        let contents = Contents { role, ..Contents::parse(manifest).await? };
        if contents.manifest.format() > LAST_FORMAT_OF_OLDER_NODES {
            self.require_upgraded_nodes("a recording of this format").await?;
        }
        let (is_last, mut is_fresh) = (role == Role::Last, false);
        let admit_and_save = async {
            let folder = self.admit(upload, user).await?;
            is_fresh = contents.is_fresh_in(&folder);
            let ends_run =
                match self.check_room_for_manifest(user, upload, &folder, &contents).await {
                    Err(Error::OverQuota(_)) if is_last && folder.can_grow() => {
                        let ended = Folder { recording: Some(contents.id), ..folder.clone() };
                        self.check_room_for_manifest(user, upload, &ended, &contents).await?;
                        true
                    }
                    outcome => outcome.map(|()| contents.manifest.prefix().is_none())?,
                };
            // To save a final manifest again hashes all of its chunks anyway.
            let has_ended = folder.recording == Some(contents.id) && folder.ends_at(contents.id);
            if folder.stage != Stage::Saved || folder.can_grow() {
                // A run's start can move only to a key that is saved.
                let makes_room =
                    folder.needs_for_expiry(contents.manifest.facts()) || folder.is_all_old();
                let bytes = contents.manifest.stored().len() as u64;
                self.admit_write(&folder.purpose(makes_room), bytes).await?;
                self.renew_reserve(&folder.label.owner).await?;
            }
            let entry = self.save(upload, user, &contents, ends_run).await?;
            if !is_fresh && folder.has_grown && contents.has_stamped_tail() {
                self.make_lasting(upload, contents.id).await?;
            }
            let soundness = match folder.has_grown && !has_ended && !is_fresh {
                true => self.recheck(upload, &contents).await,
                false => Ok(()),
            };
            Ok((entry, soundness))
        };
        let (entry, soundness) = match admit_and_save.await {
            // If the user had saved an equal recording before, this upload may be dropped at any
            // step: by an earlier try of this request, or by a write to etcd whose reply was lost.
            Err(Error::UnknownUpload(_)) if !self.is_deleted_claim(upload).await? => {
                let entry = self.claim_of(contents.id, &user.name, None).await?;
                let entry = entry.ok_or(Error::UnknownUpload(upload))?;
                self.mend(entry.folder, upload, &contents).await?;
                (entry, Ok(()))
            }
            outcome => outcome?,
        };
        if is_fresh {
            return self.drop_unasked(upload, FRESH_LENGTHS_MAX).await.map(|()| entry);
        }
        self.forget_checks(upload).await?;
        let entry = self.acknowledge(entry).await?;
        soundness.map(|()| entry)
    }

    /// The last step of every acknowledgement, be it the first, a repeat, or that of a second copy.
    async fn acknowledge(&self, entry: Entry) -> Result<Entry, Error> {
        let unknown = || Error::UnknownUpload(entry.folder);
        let renewal = self.renew(entry.folder).await?.ok_or_else(unknown)?;
        // Where nothing has an age, the label of any other claim says all that there is to lose.
        if renewal.before.has_grown || self.etcd.get(crate::state::CLOCK_KEY).await?.is_some() {
            self.store_renewal(&renewal).await?;
        }
        let renewed = Entry { length: entry.length.clone(), lasting: None, ..renewal.entry };
        let renewed = self.secure(renewed).await?.ok_or_else(unknown)?;
        // Any write may have waited out the loss of a machine, so this comes last.
        self.await_copies().await?;
        Ok(renewed)
    }

    async fn save(
        &self,
        upload: UploadId,
        user: &User,
        contents: &Contents,
        ends_run: bool,
    ) -> Result<Entry, Error> {
        for _ in 0..ATTEMPTS_MAX {
            let own = self.reconcile_for(upload, contents).await?;
            if own.value.has_grown
                && own.value.recording != Some(contents.id)
                && let Some(length) = self.length_in(upload, contents.id).await?
            {
                self.check_writable(upload).await?;
                return Ok(own.value.entry_at(upload, length));
            }
            let saved = match own.value.recording {
                Some(expected) if expected != contents.id => {
                    return Err(Error::OtherRecording { upload, expected, actual: contents.id });
                }
                Some(_) => match self.complete(upload, user, &own, contents).await {
                    // Unless somebody is uploading a copy, this is the recorder's repeat.
                    Err(Error::Incomplete { example: chunk, .. })
                        if own.value.has_grown
                            && own.value.ends_at(contents.id)
                            && !own.value.has_old_chunks =>
                    {
                        return Err(Error::DamagedRun { upload, chunk });
                    }
                    outcome => outcome?,
                },
                None if !ends_run => self.grow(upload, &own, contents).await?,
                None => {
                    let new_chunks = self.new_chunks(upload, &own.value, contents).await?;
                    // A spool that has lost a chunk can still send a shorter length, unless the folder is bound.
                    if own.value.is_spooled || own.value.has_grown {
                        self.check_chunks(upload, &new_chunks).await?;
                    }
                    self.change([own.unchanged()], [own.holding(contents.id)]).await?;
                    None
                }
            };
            if let Some(entry) = saved {
                return Ok(entry);
            }
        }
        Err(Error::Contended)
    }

    /// The folder with all that the store knows of it, so that `contents` must continue the lengths
    /// that etcd has lost too.
    async fn reconcile_for(
        &self,
        upload: UploadId,
        contents: &Contents,
    ) -> Result<Seen<Folder>, Error> {
        let unknown = || Error::UnknownUpload(upload);
        let own = self.reconcile(upload).await?.ok_or_else(unknown)?;
        if !own.value.can_grow() || !self.is_behind(upload, &own.value, contents).await? {
            return Ok(own);
        }
        match self.restore(upload).await {
            // The store's longest manifest lost a race for the folder. It stays beside the run.
            Ok(_) | Err(Error::NoContinuation { .. }) => {}
            Err(error) => return Err(error),
        }
        self.reconcile(upload).await?.ok_or_else(unknown)
    }

    /// Whether the store's longest manifest is neither etcd's newest nor `contents`. A repeat that
    /// begins later counts too, since etcd may have lost all that joins the two.
    async fn is_behind(
        &self,
        upload: UploadId,
        folder: &Folder,
        contents: &Contents,
    ) -> Result<bool, Error> {
        let is_at = |path: &Path, length: &Length| *path == upload.growing_manifest(length);
        let begins_later =
            folder.newest.iter().any(|it| it.facts.start != contents.manifest.facts().start);
        Ok(self.manifests_in(upload).await?.first().is_some_and(|longest| {
            (begins_later || !is_at(longest, &contents.length()))
                && !folder.newest.iter().any(|newest| is_at(longest, newest))
        }))
    }

    /// Saves a folder with its final manifest. `None` means: look again.
    async fn complete(
        &self,
        upload: UploadId,
        user: &User,
        own: &Seen<Folder>,
        contents: &Contents,
    ) -> Result<Option<Entry>, Error> {
        let label = &own.value.label;
        let saved = own.value.entry(upload).filter(|entry| entry.length.id == contents.id);
        let mut has_old_chunks = own.value.has_old_chunks || saved.is_some();
        if own.value.stage.is_open() {
            if let Some(twin) = self.twin_of(upload, &own.value).await? {
                return self.merge_into(twin, user, upload, own, contents).await;
            }
            has_old_chunks |= !self.manifests_in(upload).await?.is_empty();
            self.store_first_label(upload, &own.value).await?;
        }
        if saved.is_none() {
            self.check_no_other_manifest(upload, contents).await?;
        }
        if has_old_chunks {
            self.check_listed(upload, contents).await?;
            self.finish_check(upload, upload, &contents.chunks).await?;
        }
        if !own.value.has_grown {
            self.mend_runs(upload, &label.owner, contents).await?;
        }
        let others = self.other_manifests(upload, &own.value, contents).await?;
        let lost_chunk = match self.seal(upload, contents, &others).await {
            Err(Error::Incomplete { example, .. }) if own.value.has_grown && saved.is_none() => {
                self.keep_end(upload, &own.value, contents).await?;
                Some(example)
            }
            outcome => outcome.map(|()| None)?,
        };
        let entry = match saved {
            Some(entry) => Some(entry),
            None => self.commit_with_copies(upload, own, contents).await?,
        };
        if entry.is_some() {
            // A rebuild may have left the folder out, with its lengths. One that is unreadable fails no upload.
            if own.value.may_be_acknowledged
                && let Err(error @ (Error::Store(_) | Error::Etcd(_))) =
                    self.restore_lengths(upload).await
            {
                return Err(error);
            }
            self.remove(others.continued).await?;
            if let Some(chunk) = lost_chunk {
                return Err(Error::DamagedRun { upload, chunk });
            }
        }
        Ok(entry)
    }

    /// Like any further length, the end of a run needs only the chunks that it adds in order to be kept.
    async fn keep_end(
        &self,
        upload: UploadId,
        folder: &Folder,
        contents: &Contents,
    ) -> Result<(), Error> {
        self.check_chunks(upload, &self.new_chunks(upload, folder, contents).await?).await?;
        self.store.put(&upload.manifest(), contents.manifest.stored().clone().into()).await?;
        Ok(())
    }

    /// etcd lets a folder have one final manifest, but may have forgotten that it has one already.
    async fn check_no_other_manifest(
        &self,
        upload: UploadId,
        contents: &Contents,
    ) -> Result<(), Error> {
        let mut turn = contents.turn.for_second();
        let stored = self.read_in_turn(&upload.manifest(), &mut turn).await?;
        if let Some(stored) = stored.filter(|stored| stored != contents.manifest.stored())
            && let Ok(Contents { id: expected, .. }) = Contents::parse_in(stored, turn).await
        {
            return Err(Error::OtherRecording { upload, expected, actual: contents.id });
        }
        Ok(())
    }

    /// Drops an upload that turned out to be a second copy of `saved`, once that is known to be
    /// sound. `None` means: look again.
    async fn merge_into(
        &self,
        saved: UploadId,
        user: &User,
        upload: UploadId,
        own: &Seen<Folder>,
        contents: &Contents,
    ) -> Result<Option<Entry>, Error> {
        let has_news = own.value.tags_passed_to != Some(saved) && !own.value.label.tags.is_empty();
        let entry = self.claim_again(saved, user, has_news.then_some(own)).await?;
        // Passing its tags on has changed the upload.
        let Some(entry) = entry.filter(|_| !has_news) else { return Ok(None) };
        match self.mend(saved, upload, contents).await {
            Err(Error::UnknownUpload(_)) => return Ok(None),
            outcome => outcome?,
        }
        self.mend_runs(saved, &entry.label.owner, contents).await?;
        self.forget_checks(saved).await?;
        if self.renew(saved).await?.is_none() || !self.doom_unacknowledged(upload, own).await? {
            return Ok(None);
        }
        // It may yet get a manifest, from which a rebuild would revive the recording once deleted.
        Ok(self.bury(upload).await?.then_some(entry))
    }

    /// The claim that `owner` has on a whole recording, for which that user asked for `name`.
    async fn claim_of(
        &self,
        id: RecordingId,
        owner: &str,
        name: Option<&str>,
    ) -> Result<Option<Entry>, Error> {
        let mut claims = self.claims(id).await?.into_iter();
        let claim = claims.find(|(entry, folder)| {
            folder.value.recording == Some(id)
                && entry.label.owner == owner
                && name.is_none_or(|name| name == entry.requested_name())
        });
        Ok(claim.map(|(entry, _)| entry))
    }

    /// Hashes a saved folder's chunks, and replaces the lost and the damaged from a second copy.
    async fn mend(
        &self,
        saved: UploadId,
        copy: UploadId,
        contents: &Contents,
    ) -> Result<(), Error> {
        let folder = self.reconcile(saved).await?.ok_or(Error::UnknownUpload(saved))?;
        let mend = async {
            self.finish_check(copy, saved, &contents.chunks).await?;
            let others = self.other_manifests(saved, &folder.value, contents).await?;
            self.seal(saved, contents, &others).await
        };
        let outcome = mend.await;
        if matches!(outcome, Err(Error::Incomplete { .. })) && self.has_tombstone(saved).await? {
            return Err(Error::UnknownUpload(saved));
        }
        outcome
    }

    /// Sees that the folder holds the whole recording and nothing that no length needs, and then
    /// completes it with its manifest.
    async fn seal(
        &self,
        name: UploadId,
        contents: &Contents,
        others: &OtherManifests,
    ) -> Result<(), Error> {
        self.check_writable(name).await?;
        let unnamed = self.check_listed(name, contents).await?;
        self.check_chunks(name, &contents.chunks).await?;
        if !others.has_fork && !unnamed.is_empty() && !self.has_tails(name).await? {
            self.remove_unnamed(name, contents, unnamed).await?;
        }
        self.store.put(&name.manifest(), contents.manifest.stored().clone().into()).await?;
        Ok(())
    }

    pub(crate) async fn check_writable(&self, name: UploadId) -> Result<(), Error> {
        self.check_durability().await?;
        if self.has_tombstone(name).await? {
            if let Some(folder) =
                self.folder(name).await?.filter(|it| it.value.stage != Stage::Doomed)
            {
                self.condemn(name, &folder).await?;
            }
            return Err(Error::UnknownUpload(name));
        }
        Ok(())
    }

    /// A listing reads only the bucket's index. This asks for each object itself.
    pub(crate) async fn check_chunks(
        &self,
        name: UploadId,
        chunks: &ChunkSet,
    ) -> Result<(), Error> {
        let check = async |Chunk { hash, size }| match self.size(&name.chunk(hash)).await? {
            Some(stored) if stored == size => Ok(()),
            _ => Err(Error::Incomplete { missing: 1, example: hash, total: chunks.len() }),
        };
        let checks = stream::iter(0..chunks.len()).map(|place| check(chunks.get(place)));
        checks.buffered(CHECKS_AT_ONCE).try_collect().await
    }

    /// Like [`Catalog::commit`], but nothing is listed before it has its copies.
    pub(crate) async fn commit_with_copies(
        &self,
        upload: UploadId,
        before: &Seen<Folder>,
        contents: &Contents,
    ) -> Result<Option<Entry>, Error> {
        self.await_copies().await?;
        self.commit(upload, before, contents).await
    }

    /// Enters a length whose manifest is stored. The folder must not have been doomed since it was
    /// read as `before`, so that it cannot have got a tombstone since the caller looked for one. Nor
    /// may it have grown. `None` means: look again.
    pub(crate) async fn commit(
        &self,
        upload: UploadId,
        before: &Seen<Folder>,
        contents: &Contents,
    ) -> Result<Option<Entry>, Error> {
        let own = self.folder(upload).await?.filter(|own| {
            own.created == before.created
                && own.value.stage != Stage::Doomed
                && (own.value.recording, &own.value.newest)
                    == (before.value.recording, &before.value.newest)
        });
        let Some(own) = own else { return Ok(None) };
        let mut saved = Folder { stage: Stage::Saved, aging_since: None, ..own.value.clone() };
        let (mut conditions, mut changes) = (Vec::new(), Vec::new());
        let mut superseded = None;
        if own.value.stage.is_open() {
            let naming = self.name_claim(upload, &saved, contents).await?;
            // The store gets this version before the acknowledgement, so that a cleaner which took
            // the upload for abandoned can tell, whatever etcd forgets.
            saved.label = Label { version: naming.label.version.max(1), ..naming.label };
            conditions.extend(naming.conditions);
            changes.extend(naming.changes);
            superseded = naming.superseded;
        }
        saved.has_grown |= saved.can_grow();
        if saved.has_grown {
            changes.push(self.enter_lineage(upload, &own.value, contents).await?);
        }
        let length = self.dated_length(upload, &own.value, contents).await?;
        changes.push(put(length_key(length.id, upload), &length));
        saved.lasting = None;
        if contents.is_fresh_in(&own.value) {
            saved.lasting = own.value.lasting.clone().or(own.value.newest.clone());
            changes.push(enter_as_fresh(upload, length.id, contents.role));
        }
        saved.newest = Some(length);
        let own = self.with_latest_ages(upload, own).await?;
        saved.past = own.value.past.clone();
        conditions.push(own.unchanged());
        changes.push(own.replace(&saved));
        let is_saved = self.change(conditions, changes).await?;
        if let Some(older) = superseded.filter(|_| is_saved) {
            self.store_label(older.folder, &older.label).await?;
        }
        Ok(saved.entry(upload).filter(|_| is_saved))
    }

    /// The cleaner notes a run's ages in each round, and a commit that is slower than a round would
    /// never win. After any other change this gives `seen`, so that the commit fails.
    async fn with_latest_ages(
        &self,
        upload: UploadId,
        seen: Seen<Folder>,
    ) -> Result<Seen<Folder>, Error> {
        if seen.value.past.is_blank() {
            return Ok(seen);
        }
        let has_only_aged = |latest: &Seen<Folder>| {
            let mut unaged = latest.value.clone();
            unaged.past.ages = seen.value.past.ages.clone();
            latest.created == seen.created && encode(&unaged) == encode(&seen.value)
        };
        Ok(self.folder(upload).await?.filter(has_only_aged).unwrap_or(seen))
    }

    /// Checks that the user may add to the folder, and notes that the upload is alive.
    pub(crate) async fn admit(&self, upload: UploadId, user: &User) -> Result<Folder, Error> {
        let folder = self.folder(upload).await?.ok_or(Error::UnknownUpload(upload))?;
        match folder.value.stage {
            Stage::Doomed => return Err(Error::UnknownUpload(upload)),
            _ if !user.may_change(&folder.value.label) => {
                return Err(Error::NotOwner(folder.value.label.owner));
            }
            Stage::Saved | Stage::ACTIVE => {}
            Stage::Open { .. } => {
                self.change([folder.unchanged()], [folder.at(Stage::ACTIVE)]).await?;
            }
        }
        Ok(folder.value)
    }
}

impl Folder {
    fn purpose(&self, makes_room: bool) -> Purpose {
        Purpose::Upload { owner: self.label.owner.clone(), makes_room, is_refused: self.is_refused }
    }
}

impl User {
    pub(crate) fn may_change(&self, label: &Label) -> bool {
        self.administrator || self.name == label.owner
    }
}

impl Contents {
    /// For a manifest whose memory the caller has paid for.
    pub(crate) async fn parse(stored: Bytes) -> Result<Contents, Error> {
        Contents::parse_in(stored, Turn::default()).await
    }

    /// A large manifest takes a core for a second, so few are parsed at once.
    pub(crate) async fn parse_in(stored: Bytes, turn: Turn) -> Result<Contents, Error> {
        static LARGE_PARSES: Semaphore = Semaphore::const_new(1);
        let permit = match stored.len() as u64 > USUAL_MANIFEST_BYTES_MAX {
            true => LARGE_PARSES.acquire().await.ok(),
            false => None,
        };
        let parse = move || {
            let _permit = permit;
            let manifest = Manifest::from_stored(stored)
                .map_err(|error| Error::BadManifest(error.to_string()))?;
            let (id, chunks, role, kin) =
                (manifest.id(), manifest.chunk_set(), Role::Length, OnceLock::new());
            Ok(Contents { id, chunks, manifest, turn, role, is_from_store: false, kin })
        };
        tokio::task::spawn_blocking(parse).await.expect("parsing does not panic")
    }

    /// The first length of a run, or of a generation, is never fresh. So a claim always has one that lasts.
    pub(crate) fn is_fresh_in(&self, folder: &Folder) -> bool {
        let begins_alike = |newest: &Length| newest.facts.start == self.manifest.facts().start;
        self.role.is_fresh()
            && self.has_stamped_tail()
            && folder.can_grow()
            && folder.newest.as_ref().is_some_and(begins_alike)
    }

    fn has_stamped_tail(&self) -> bool {
        self.manifest.prefix().is_some_and(|prefix| prefix.has_stamped_tail())
    }

    /// `is_left_out` has an entry for each place.
    pub(crate) fn chunks_unless(&self, is_left_out: Vec<bool>) -> impl Iterator<Item = ChunkHash> {
        let others = self.chunks.iter().zip(is_left_out).filter(|(_, is_left_out)| !is_left_out);
        others.map(|(chunk, _)| chunk.hash)
    }

    pub(crate) fn length(&self) -> Length {
        Length {
            id: self.id,
            facts: self.manifest.facts().clone(),
            chunks: self.chunks.len() as u64,
            stored_bytes: self.chunks.iter().map(|chunk| chunk.size).sum(),
            times: self.manifest.times().map(|(first, last)| (first.0, last.0)),
            prefix: self.manifest.prefix(),
        }
    }
}
