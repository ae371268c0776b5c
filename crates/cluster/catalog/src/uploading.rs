//! From the first chunk to the acknowledgement.

use std::time::SystemTime;

use bytes::Bytes;
use contrail_recording::{Chunk, ChunkHash, Manifest, RecordingId};
use contrail_settings::{ATTESTED_COPIES_KEY, Durability};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;

use crate::state::{Folder, Seen, Stage, absent, encode, entry_key, put};
use crate::{ATTEMPTS_MAX, Catalog, Entry, Error, Label, UploadId};

/// The promise: a recording is acknowledged only once it is on this many machines.
const COPIES_MIN: u32 = 3;
const OPEN_UPLOADS_PER_USER_MAX: usize = 256;
const CHECKS_AT_ONCE: usize = 64;

/// Who asks for a change.
#[derive(Clone, Debug)]
pub struct User {
    pub name: String,
    pub administrator: bool,
}

/// A manifest, parsed and as it is stored.
pub(crate) struct Contents {
    pub(crate) id: RecordingId,
    manifest: Manifest,
    bytes: Bytes,
}

impl Catalog {
    /// Begins an upload, or finds one to resume if the recording's ID is known beforehand.
    ///
    /// For a recording that is saved already this gives its own folder, so that uploading it again
    /// checks it and replaces any chunk that the store has lost.
    pub async fn begin(
        &self,
        user: &User,
        name: String,
        recording: Option<RecordingId>,
    ) -> Result<UploadId, Error> {
        self.check_durability().await?;
        if let Some(id) = recording
            && let Some(entry) = self.entry(id).await?
        {
            return Ok(entry.value.folder);
        }
        let mut own = self.folders().await?;
        own.retain(|(_, folder)| {
            folder.value.stage.is_open() && folder.value.label.owner == user.name
        });
        let resumes = |folder: &Folder| recording.is_some() && folder.recording == recording;
        if let Some((upload, _)) = own.iter().find(|(_, folder)| resumes(&folder.value)) {
            return Ok(*upload);
        }
        if own.len() >= OPEN_UPLOADS_PER_USER_MAX {
            return Err(Error::TooManyUploads(own.len()));
        }
        let uploaded_unix_seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let label = Label { name, owner: user.name.clone(), uploaded_unix_seconds };
        let upload = UploadId::random();
        self.register(upload, &Folder { stage: Stage::ACTIVE, recording, label }).await?;
        Ok(upload)
    }

    /// The chunks that need not be sent again.
    pub async fn received(&self, upload: UploadId, user: &User) -> Result<Vec<ChunkHash>, Error> {
        self.admit(upload, user).await?;
        let objects = self.store.list(Some(&upload.chunks()));
        let hash = async |object: object_store::ObjectMeta| {
            Ok(object.location.filename().and_then(|name| name.parse::<ChunkHash>().ok()))
        };
        Ok(objects.try_filter_map(hash).try_collect().await?)
    }

    pub async fn put_chunk(
        &self,
        upload: UploadId,
        user: &User,
        claimed: ChunkHash,
        chunk: Bytes,
    ) -> Result<(), Error> {
        tokio::try_join!(self.admit(upload, user), self.check_durability())?;
        let actual = ChunkHash::of(&chunk);
        if actual != claimed {
            return Err(Error::WrongHash { claimed, actual });
        }
        self.store.put(&upload.chunk(actual), chunk.into()).await?;
        Ok(())
    }

    /// Saves the recording. Success is the acknowledgement, and a repeat gives the same answer.
    pub async fn finish(
        &self,
        upload: UploadId,
        user: &User,
        manifest: Bytes,
    ) -> Result<Entry, Error> {
        let contents = Contents::parse(manifest)?;
        // A repeat may find its upload gone, because an equal recording was saved first.
        match self.admit(upload, user).await {
            Ok(()) | Err(Error::UnknownUpload(_)) => self.save(upload, &contents).await,
            Err(error) => Err(error),
        }
    }

    pub(crate) async fn save(&self, upload: UploadId, contents: &Contents) -> Result<Entry, Error> {
        for _ in 0..ATTEMPTS_MAX {
            let own = self.folder(upload).await?.filter(|own| own.value.stage.is_open());
            if let Some(expected) = own.as_ref().and_then(|own| own.value.recording)
                && expected != contents.id
            {
                return Err(Error::OtherRecording { upload, expected, actual: contents.id });
            }
            let rival = self.entry(contents.id).await?;
            if let Some(Seen { value: entry, .. }) = &rival {
                match self.seal(entry.folder, &entry.label, contents).await {
                    Ok(()) if entry.folder == upload || self.discard(upload).await? => {
                        return Ok(entry.clone());
                    }
                    Ok(()) => continue,
                    // The saved copy is being deleted, or has lost a chunk: ours takes its place.
                    Err(Error::Incomplete { .. } | Error::UnknownUpload(_))
                        if entry.folder != upload => {}
                    Err(error) => return Err(error),
                }
            }
            let own = own.ok_or(Error::UnknownUpload(upload))?;
            if own.value.recording.is_none() {
                self.change([own.unchanged()], [own.holding(contents.id)]).await?;
                continue;
            }
            self.seal(upload, &own.value.label, contents).await?;
            if let Some(entry) = self.commit(upload, own.created, rival, contents).await? {
                return Ok(entry);
            }
        }
        Err(Error::Contended)
    }

    /// Sees that the folder holds the whole recording, and then completes it with its manifest.
    async fn seal(&self, name: UploadId, label: &Label, contents: &Contents) -> Result<(), Error> {
        self.check_durability().await?;
        if self.size(&name.tombstone()).await?.is_some() {
            if let Some(folder) = self.folder(name).await? {
                self.condemn(&folder).await?;
            }
            return Err(Error::UnknownUpload(name));
        }
        // A listing would be cheaper, but it reads only the bucket's index. Ceph does not answer
        // for an object itself while it has too few copies, so this also finds a machine that was
        // lost after the chunk was written.
        let check = async |Chunk { hash, size }| {
            Ok::<_, Error>((self.size(&name.chunk(hash)).await? != Some(size)).then_some(hash))
        };
        let chunks = contents.manifest.chunks();
        let total = chunks.len();
        let checks = stream::iter(chunks).map(check).buffered(CHECKS_AT_ONCE);
        let missing: Vec<ChunkHash> =
            checks.try_collect::<Vec<_>>().await?.into_iter().flatten().collect();
        if let Some(&first) = missing.first() {
            return Err(Error::Incomplete { missing: missing.len(), total, first });
        }
        self.store.put(&name.label(), encode(label).into()).await?;
        self.store.put(&name.manifest(), contents.bytes.clone().into()).await?;
        Ok(())
    }

    /// Enters a sealed folder, if it has been open ever since it was `created`, and so cannot have
    /// got a tombstone since the seal looked for one. `None` means: look again.
    async fn commit(
        &self,
        upload: UploadId,
        created: i64,
        rival: Option<Seen<Entry>>,
        contents: &Contents,
    ) -> Result<Option<Entry>, Error> {
        let own = self.folder(upload).await?;
        let Some(own) = own.filter(|own| own.created == created && own.value.stage.is_open())
        else {
            return Ok(None);
        };
        let entry = Entry {
            id: contents.id,
            folder: upload,
            label: own.value.label.clone(),
            facts: contents.manifest.facts().clone(),
            chunks: contents.manifest.chunks().len() as u64,
            stored_bytes: contents.manifest.stored_bytes(),
        };
        let key = entry_key(entry.id);
        let conditions = [own.unchanged(), rival.as_ref().map_or(absent(&key), Seen::unchanged)];
        let mut changes = vec![own.at(Stage::Saved), put(key, &entry)];
        if let Some(rival) = rival {
            let replaced = self.folder(rival.value.folder).await?;
            changes.extend(replaced.map(|replaced| replaced.at(Stage::Doomed)));
        }
        Ok(self.change(conditions, changes).await?.then_some(entry))
    }

    /// Drops an upload that turned out to be a second copy. False means: look again.
    async fn discard(&self, upload: UploadId) -> Result<bool, Error> {
        let Some(folder) = self.folder(upload).await? else { return Ok(true) };
        if folder.value.stage.is_open() {
            if !self.change([folder.unchanged()], [folder.at(Stage::Doomed)]).await? {
                return Ok(false);
            }
        } else if folder.value.stage == Stage::Saved {
            return Ok(true);
        }
        // It may have a manifest, from which a rebuild would revive the recording once deleted.
        self.bury(upload).await?;
        Ok(true)
    }

    /// Checks that the user may add to the folder, and notes that the upload is alive.
    async fn admit(&self, upload: UploadId, user: &User) -> Result<(), Error> {
        let folder = self.folder(upload).await?.ok_or(Error::UnknownUpload(upload))?;
        match folder.value.stage {
            Stage::Doomed => Err(Error::UnknownUpload(upload)),
            Stage::Open { .. } if !user.may_change(&folder.value.label) => {
                Err(Error::NotOwner(folder.value.label.owner))
            }
            // Chunks are named by their hash, so nobody can spoil a saved recording by adding one.
            Stage::Saved | Stage::ACTIVE => Ok(()),
            Stage::Open { .. } => {
                self.change([folder.unchanged()], [folder.at(Stage::ACTIVE)]).await.map(drop)
            }
        }
    }

    async fn check_durability(&self) -> Result<(), Error> {
        if self.durability == Durability::Vouched {
            return Ok(());
        }
        let attested = self.etcd.get(ATTESTED_COPIES_KEY).await?;
        match attested.and_then(|found| found.value_str().ok()?.trim().parse::<u32>().ok()) {
            Some(COPIES_MIN..) => Ok(()),
            Some(copies) => Err(Error::NotDurable(format!(
                "a recording must be on {COPIES_MIN} machines, and the store assures only {copies}"
            ))),
            None => Err(Error::NotDurable(
                "nobody has lately confirmed that the store keeps enough copies (for a store of \
                 your own, set `store.durability = \"vouched\"`)"
                    .into(),
            )),
        }
    }
}

impl User {
    pub(crate) fn may_change(&self, label: &Label) -> bool {
        self.administrator || self.name == label.owner
    }
}

impl Contents {
    pub(crate) fn parse(bytes: Bytes) -> Result<Contents, Error> {
        let manifest =
            Manifest::parse(&bytes).map_err(|error| Error::BadManifest(error.to_string()))?;
        Ok(Contents { id: manifest.id(), manifest, bytes })
    }
}
