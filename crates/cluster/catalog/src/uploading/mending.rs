//! What an uploaded copy of one length does for the run that it was taken from.

use contrail_recording::RecordingId;
use object_store::ObjectStoreExt;

use super::Contents;
use crate::state::Folder;
use crate::{Catalog, Error, Length, UploadId};

impl Catalog {
    /// A copy of one length of a run becomes a claim of its own. But the run's other lengths can be
    /// read only from the run's folder, so that is mended too.
    pub(super) async fn mend_runs(
        &self,
        copy: UploadId,
        owner: &str,
        contents: &Contents,
    ) -> Result<(), Error> {
        let mut mended = vec![copy];
        for (entry, folder) in self.claims(contents.id).await? {
            if folder.value.has_grown && entry.label.owner == owner && entry.folder != copy {
                self.check_listed(copy, contents).await?;
                self.finish_check(copy, entry.folder, &contents.chunks).await?;
                self.mend_manifest(entry.folder, &folder.value, &entry.length, contents).await?;
                mended.push(entry.folder);
            }
        }
        for (name, folder) in self.read_index(|index| index.owned_by(owner)).await? {
            let Folder { stage, may_be_acknowledged, .. } = &folder.value;
            if mended.contains(&name) {
                continue;
            }
            // What has expired must not come back.
            let newest = self.newest_beyond(name, &folder.value, contents).await?;
            if let Some(kept) = newest.map(|newest| contents.chunks.among(&newest.chunks)) {
                self.check_listed(copy, contents).await?;
                self.finish_check(copy, name, &kept).await?;
            }
            // A rebuild enters no length of a run that lacks a chunk, so only the store knows those.
            let is_left_out = stage.is_open() && *may_be_acknowledged;
            if is_left_out && self.stores_length(name, contents).await? {
                self.check_listed(copy, contents).await?;
                self.finish_check(copy, name, &contents.chunks).await?;
                // It may lack a later chunk too, which is no reason to refuse the copy.
                if let Err(error @ (Error::Store(_) | Error::Etcd(_))) = self.restore(name).await {
                    return Err(error);
                }
            }
        }
        Ok(())
    }

    /// Whether by the store's word `contents` is a length of a continuous run in `folder`, or its end.
    async fn stores_length(&self, folder: UploadId, contents: &Contents) -> Result<bool, Error> {
        if self.head(&folder.length(contents.id)).await?.is_some() {
            return Ok(true);
        }
        if self.paths_under(&folder.lengths()).await?.is_empty() {
            return Ok(false);
        }
        let end = self.read_in_turn(&folder.manifest(), &mut contents.turn.for_second()).await?;
        Ok(end.is_some_and(|end| end == contents.manifest.stored()))
    }

    async fn mend_manifest(
        &self,
        run: UploadId,
        folder: &Folder,
        length: &Length,
        copy: &Contents,
    ) -> Result<(), Error> {
        let stored = self.manifest_in(run, length, &mut copy.turn.for_second()).await?;
        if stored.is_some_and(|stored| RecordingId::of(&stored) == copy.id) {
            return Ok(());
        }
        let begins_alike = folder.newest.iter().all(|it| it.facts.start == length.facts.start);
        let path = match folder.recording {
            Some(end) if end == copy.id => run.manifest(),
            None if begins_alike => run.growing_manifest(length),
            _ => run.generation_manifest(length),
        };
        self.store.put(&path, copy.manifest.stored().clone().into()).await?;
        Ok(())
    }

    /// The run's newest length, if `copy` is of an earlier one. That need not be listed any more.
    ///
    /// Nothing is kept of a part that has expired. A copy of that part is known by its program, and by
    /// being cut short at an earlier time.
    pub(crate) async fn newest_beyond(
        &self,
        run: UploadId,
        folder: &Folder,
        copy: &Contents,
    ) -> Result<Option<Contents>, Error> {
        let (Some(prefix), Some(entry)) = (copy.manifest.prefix(), folder.entry(run)) else {
            return Ok(None);
        };
        let (facts, newest) = (copy.manifest.facts(), &entry.length);
        let is_earlier = facts.instructions <= newest.facts.instructions
            && facts.start.instructions <= newest.facts.start.instructions
            && copy.manifest.times().map(|(_, last)| last.0) <= newest.times.map(|(_, last)| last);
        let begins_alike = facts.start == newest.facts.start;
        // Of the lengths with the newest's start, only fresh ones are ever dropped.
        if !folder.has_grown || !is_earlier || (begins_alike && !prefix.has_tail()) {
            return Ok(None);
        }
        let mut turn = copy.turn.for_second();
        let Some(stored) = self.manifest_in(run, newest, &mut turn).await? else { return Ok(None) };
        Ok(Contents::parse_in(stored, turn).await.ok().filter(|newest| match begins_alike {
            true => newest.manifest.continues_lists(copy.id, &prefix),
            false => newest.manifest.program_chunks() == copy.manifest.program_chunks(),
        }))
    }
}
