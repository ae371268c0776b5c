//! What the catalog keeps in the store.
//!
//! ```text
//! recordings/UPLOAD/manifest, chunks/HASH    as in a recording's folder on a disk
//! recordings/UPLOAD/label.json               its owner, name and recording, for a rebuild that finds no later label
//! recordings/UPLOAD/growing/COUNT-RECORDING  the newest manifest of a run that has not ended
//! recordings/UPLOAD/lengths/RECORDING        how to make an earlier manifest from a later one
//! recordings/UPLOAD/checked                  how far a growing run's chunks have been read back
//! recordings/UPLOAD/chunks/HASH.doubted      notice that a reader has got other bytes
//! recordings/UPLOAD/has-tails                notice that some chunks belong to an earlier length alone
//! recordings/UPLOAD/tails/chunks/HASH        a copy of one of those, if an earlier release made it
//! recordings/UPLOAD/tails/RECORDING          which of them that length has
//! recordings/UPLOAD/lasting/RECORDING        notice that a length with a tail has been acknowledged
//! recordings/UPLOAD/generations/START/COUNT  the last manifest that began at START
//! recordings/UPLOAD/horizon/START            all that lies before START has expired
//! recordings/UPLOAD/kept                     the lengths that queries have needed since its deletion
//! recordings/UPLOAD/kept-for                 those queries
//! labels/UPLOAD/VERSION                      its label, from the time that it is saved
//! labels/UPLOAD/renewed-NUMBER               that its age has begun again
//! labels/UPLOAD/over-TIME                    that its recorder was gone by then
//! labels/UPLOAD/idle-COUNT-TIME              that it had no event beyond COUNT instructions by then
//! labels/UPLOAD/dismissed                    that it is damaged, and that nobody waits for its repair
//! labels/UPLOAD/doomed-..., spared-...       notice that a tombstone may follow, and votes on that
//! pointers/UPLOAD/label, renewal             the number of the last of each that replaced another
//! deleted/UPLOAD                             a tombstone, which says whether the upload had been saved
//! tombstone-counts/USER                      how many of a user's uploads are gone
//! waiting/UPLOAD                             a live run whose upload was refused, or abandoned with nothing saved
//! ages                                       how old each claim was at the last round of cleaning
//! migrated                                   the store has had everything that etcd had
//! marks/TIME-NUMBER@REVISION                 what etcd must have, or else it has lost writes
//! revocations/TOKEN.EXPIRY.TIME              a token that is revoked or signed out
//! tips/RUN/POLICY                            how far a growing run is linked; nodes keep these
//! flow-scopes/QUERY                          the recordings that a flow may have looked into
//! spare-flow-scopes/QUERY                    the same again
//! derived/RECORDING/...                      caches computed from a recording
//! ```

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use contrail_machine::InstructionCount;
use contrail_recording::{ChunkHash, MANIFEST_NAME, Prefix, RecordingId};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStoreExt, PutPayload};

use crate::series::Series;
use crate::{Catalog, Error, Idleness, Length, Revocation, UploadId};

pub(crate) const FOLDERS: &str = "recordings";
pub(crate) const TOMBSTONES: &str = "deleted";
/// Version 0.1.0 kept notes of the requests that it had served here. The cleaner removes them.
pub(crate) const RETIRED: [&str; 2] = ["served", "deleters"];
pub(crate) const LABELS: &str = "labels";
pub(crate) const DOUBT_SUFFIX: &str = ".doubted";
pub(crate) const AGES: &str = "ages";
pub(crate) const MIGRATED: &str = "migrated";
pub(crate) const MARKS: &str = "marks";
pub(crate) const REVOCATIONS: &str = "revocations";
pub(crate) const TOMBSTONE_COUNTS: &str = "tombstone-counts";
pub(crate) const FLOW_SCOPES: [&str; 2] = ["flow-scopes", "spare-flow-scopes"];
pub(crate) const WAITING: &str = "waiting";
pub(crate) const DISMISSAL: &str = "dismissed";
const END_PREFIX: &str = "over-";
const IDLE_PREFIX: &str = "idle-";
/// It sorts before a single dash and an ID.
const BEFORE_ID_WITH_TAIL: &str = "--";
/// Some stores allow only one write a second to a name.
const WRITE_PROBES: u32 = 256;
pub(crate) const DERIVED: &str = "derived";

/// Is written only to see that writing works, or what the store's clock says.
pub(crate) fn write_probe() -> Path {
    format!("probe/write-{}", rand::random_range(0..WRITE_PROBES)).into()
}

pub(crate) fn mark(name: &str) -> Path {
    format!("{MARKS}/{name}").into()
}

pub(crate) fn revocation(revocation: &Revocation) -> Path {
    format!("{REVOCATIONS}/{revocation}").into()
}

pub(crate) fn tombstone_count(user: &str) -> Path {
    format!("{TOMBSTONE_COUNTS}/{}", blake3::hash(user.as_bytes())).into()
}

/// The time in an [`UploadId::end_notice`].
pub(crate) fn end_in(path: &Path) -> Option<u64> {
    path.filename()?.strip_prefix(END_PREFIX)?.parse().ok()
}

/// What an [`UploadId::idle_notice`] says.
pub(crate) fn idleness_in(path: &Path) -> Option<Idleness> {
    let (count, time) = path.filename()?.strip_prefix(IDLE_PREFIX)?.split_once('-')?;
    Some((InstructionCount(count.parse().ok()?), time.parse().ok()?))
}

/// The folder that an object under [`FOLDERS`] or [`LABELS`] belongs to.
pub(crate) fn folder_in(path: &Path) -> Option<UploadId> {
    path.as_ref().split('/').nth(1)?.parse().ok()
}

pub(crate) fn derived(recording: RecordingId) -> Path {
    format!("{DERIVED}/{recording}").into()
}

/// The count of instructions with which an object's name begins.
pub(crate) fn count_in(path: &Path) -> Option<InstructionCount> {
    path.filename()?.split('-').next()?.parse().ok().map(InstructionCount)
}

/// For the path of a growing manifest.
pub(crate) fn has_stamped_tail(path: &Path) -> bool {
    path.filename().is_some_and(|name| name.contains(BEFORE_ID_WITH_TAIL))
}

impl UploadId {
    pub(crate) fn folder(self) -> Path {
        format!("{FOLDERS}/{self}").into()
    }

    pub(crate) fn chunks(self) -> Path {
        format!("{FOLDERS}/{self}/chunks").into()
    }

    pub(crate) fn chunk(self, hash: ChunkHash) -> Path {
        format!("{FOLDERS}/{self}/{}", hash.name()).into()
    }

    pub(crate) fn manifest(self) -> Path {
        format!("{FOLDERS}/{self}/{MANIFEST_NAME}").into()
    }

    pub(crate) fn growing_manifests(self) -> Path {
        format!("{FOLDERS}/{self}/growing").into()
    }

    /// The longest sorts last. An idle guest's checkpoint is as long as the fresh length before it.
    pub(crate) fn growing_manifest(self, length: &Length) -> Path {
        let has_tail = length.prefix.as_ref().is_some_and(Prefix::has_stamped_tail);
        let (count, dash) =
            (length.facts.instructions.0, if has_tail { BEFORE_ID_WITH_TAIL } else { "-" });
        format!("{FOLDERS}/{self}/growing/{count:020}{dash}{}", length.id).into()
    }

    pub(crate) fn generations(self) -> Path {
        format!("{FOLDERS}/{self}/generations").into()
    }

    pub(crate) fn generation(self, start: InstructionCount) -> Path {
        format!("{}/{:020}", self.generations(), start.0).into()
    }

    pub(crate) fn generation_manifest(self, last: &Length) -> Path {
        let name = self.growing_manifest(last);
        let name = name.filename().expect("it is no folder");
        format!("{}/{name}", self.generation(last.facts.start.instructions)).into()
    }

    pub(crate) fn horizons(self) -> Path {
        format!("{FOLDERS}/{self}/horizon").into()
    }

    /// The latest sorts last.
    pub(crate) fn horizon(self, start: InstructionCount) -> Path {
        format!("{}/{:020}", self.horizons(), start.0).into()
    }

    pub(crate) fn lasting_notice(self, id: RecordingId) -> Path {
        format!("{FOLDERS}/{self}/lasting/{id}").into()
    }

    pub(crate) fn lengths(self) -> Path {
        format!("{FOLDERS}/{self}/lengths").into()
    }

    pub(crate) fn length(self, id: RecordingId) -> Path {
        format!("{FOLDERS}/{self}/lengths/{id}").into()
    }

    pub(crate) fn checked(self) -> Path {
        format!("{FOLDERS}/{self}/checked").into()
    }

    pub(crate) fn tails_notice(self) -> Path {
        format!("{FOLDERS}/{self}/has-tails").into()
    }

    pub(crate) fn tail_chunk(self, hash: ChunkHash) -> Path {
        format!("{FOLDERS}/{self}/tails/{}", hash.name()).into()
    }

    pub(crate) fn tail_prefix(self, id: RecordingId) -> Path {
        format!("{FOLDERS}/{self}/tails/{id}").into()
    }

    pub(crate) fn kept_notice(self) -> Path {
        format!("{FOLDERS}/{self}/kept").into()
    }

    pub(crate) fn kept_for(self) -> Path {
        format!("{FOLDERS}/{self}/kept-for").into()
    }

    pub(crate) fn end_notice(self, time: u64) -> Path {
        format!("{LABELS}/{self}/{END_PREFIX}{time}").into()
    }

    pub(crate) fn idle_notice(self, (count, time): Idleness) -> Path {
        format!("{LABELS}/{self}/{IDLE_PREFIX}{}-{time}", count.0).into()
    }

    pub(crate) fn dismissal(self) -> Path {
        format!("{LABELS}/{self}/{DISMISSAL}").into()
    }

    pub(crate) fn waiting_notice(self) -> Path {
        format!("{WAITING}/{self}").into()
    }

    pub(crate) fn label(self) -> Path {
        format!("{FOLDERS}/{self}/label.json").into()
    }

    pub(crate) fn later_labels(self) -> Path {
        format!("{LABELS}/{self}").into()
    }

    pub(crate) fn later_label(self, version: u64) -> Path {
        Series::Labels.path(self, version)
    }

    pub(crate) fn pointers(self) -> Path {
        format!("pointers/{self}").into()
    }

    pub(crate) fn tombstone(self) -> Path {
        format!("{TOMBSTONES}/{self}").into()
    }
}

impl Catalog {
    pub(crate) async fn read(&self, path: &Path) -> Result<Option<Bytes>, Error> {
        optional(async { self.store.get(path).await?.bytes().await }.await)
    }

    pub(crate) async fn size(&self, path: &Path) -> Result<Option<u64>, Error> {
        Ok(self.head(path).await?.map(|object| object.size))
    }

    pub(crate) async fn head(&self, path: &Path) -> Result<Option<ObjectMeta>, Error> {
        optional(self.store.head(path).await)
    }

    /// No write that begins later has an earlier time.
    pub async fn store_time(&self) -> Result<SystemTime, Error> {
        let probe = write_probe();
        self.store.put(&probe, PutPayload::new()).await?;
        Ok(self.store.head(&probe).await?.last_modified.into())
    }

    /// The time since 1970 by this host's clock or the store's, whichever is earlier. Whatever is deleted
    /// for its age goes by this, so that one clock that jumps ahead deletes nothing.
    pub async fn earlier_time(&self) -> Result<Duration, Error> {
        let earlier = self.store_time().await?.min(SystemTime::now());
        Ok(earlier.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default())
    }

    /// In ascending order. Only for a prefix whose objects a quota limits.
    pub(crate) async fn paths_under(&self, prefix: &Path) -> Result<Vec<Path>, Error> {
        let objects = self.store.list(Some(prefix)).map_ok(|object| object.location);
        let mut paths: Vec<Path> = objects.try_collect().await?;
        paths.sort();
        Ok(paths)
    }

    pub(crate) async fn remove(&self, paths: Vec<Path>) -> Result<(), Error> {
        let removals = self.store.delete_stream(stream::iter(paths).map(Ok).boxed());
        Ok(removals.try_for_each(async |_| Ok(())).await?)
    }

    pub(crate) async fn remove_under(&self, prefix: &Path) -> Result<(), Error> {
        let paths = self.store.list(Some(prefix)).map_ok(|object| object.location);
        Ok(self.store.delete_stream(paths.boxed()).try_for_each(async |_| Ok(())).await?)
    }
}

pub(crate) fn optional<T>(result: object_store::Result<T>) -> Result<Option<T>, Error> {
    match result {
        Ok(value) => Ok(Some(value)),
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        Err(error) => Err(error.into()),
    }
}
