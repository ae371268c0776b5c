//! The span of time under which a claim is listed.

use std::sync::Arc;

use object_store::prefix::PrefixStore;

use crate::state::{Folder, Length, Stage, length_key, put};
use crate::turns::Turn;
use crate::uploading::Contents;
use crate::{Catalog, Error, UploadId};

impl Catalog {
    /// The length of `contents` with its true span of time, which may take a chunk of the folder.
    pub(crate) async fn dated_length(
        &self,
        upload: UploadId,
        folder: &Folder,
        contents: &Contents,
    ) -> Result<Length, Error> {
        let length = contents.length();
        let Some((0, last)) = length.times else { return Ok(length) };
        if let Some((first @ 1.., _)) = folder.newest.as_ref().and_then(|newest| newest.times) {
            return Ok(Length { times: Some((first, last)), ..length });
        }
        let store = Arc::new(PrefixStore::new(self.store.clone(), upload.folder()));
        match contents.manifest.time_span(store).await {
            Ok(span) => Ok(Length { times: span.map(|(first, last)| (first.0, last.0)), ..length }),
            Err(error) if error.is_transient() => {
                Err(object_store::Error::Generic { store: "catalog", source: error.into() }.into())
            }
            // A forged index fails the queries that read it, and not its upload.
            Err(_) => Ok(length),
        }
    }

    /// Version 0.1.0 dated a run from 1970 if its guest did anything before the first message.
    /// If the folder changes meanwhile, this is left to the next round.
    pub(crate) async fn mend_date(&self, name: UploadId) -> Result<(), Error> {
        let Some(folder) = self.folder(name).await? else { return Ok(()) };
        let Some(newest) = folder.value.doubtful_date() else { return Ok(()) };
        let mut turn = Turn::default();
        let Some(manifest) = self.manifest_in(name, newest, &mut turn).await? else {
            return Ok(());
        };
        let contents = Contents::parse_in(manifest, turn).await?;
        if contents.id != newest.id {
            return Ok(());
        }
        let times = self.dated_length(name, &folder.value, &contents).await?.times;
        let length = Length { times, ..newest.clone() };
        let entry = put(length_key(length.id, name), &length);
        let dated = Folder { newest: Some(length), is_dated: true, ..folder.value.clone() };
        self.change([folder.unchanged()], [entry, folder.replace(&dated)]).await.map(drop)
    }
}

impl Folder {
    /// The newest length, if it may be dated from 1970 by mistake.
    pub(crate) fn doubtful_date(&self) -> Option<&Length> {
        let newest = self.newest.as_ref().filter(|newest| matches!(newest.times, Some((0, 1..))));
        newest.filter(|_| self.stage == Stage::Saved && !self.is_dated)
    }
}
