//! Giving lengths their run again after a rebuild, so that the run's graph still serves them.
//!
//! A rebuild gives a claim's newest length a run of its own, and the earlier lengths none. A length joins
//! a run only by the proof that every save needs: of it and a length of that run, one continues the other.

use contrail_etcd::{Compare, CompareOp, TxnOp};
use contrail_recording::Lineage;

use crate::growing::lineage_key;
use crate::state::{Folder, put};
use crate::uploading::Contents;
use crate::{Catalog, Entry, Error, Length, UploadId};

/// In place of the lineage of an earlier length that the newest does not continue.
const UNRELATED: &str = "unrelated";

impl Catalog {
    /// Makes a claim's newest length part of `run`, if it continues `member`, which was.
    pub async fn rejoin_run(
        &self,
        claim: UploadId,
        member: &Length,
        run: [u8; 32],
    ) -> Result<(), Error> {
        let Some(folder) = self.folder(claim).await? else { return Ok(()) };
        let Some(newest) = &folder.value.newest else { return Ok(()) };
        if self.lineage_in(claim, newest.id).await?.is_some_and(|lineage| lineage.run == run) {
            return Ok(());
        }
        if newest.id != member.id {
            let Some(contents) = self.contents_of(claim, newest).await? else { return Ok(()) };
            let then = Folder { newest: Some(member.clone()), ..folder.value.clone() };
            if member.facts.instructions > newest.facts.instructions
                || self.other_manifests(claim, &then, &contents).await?.has_fork
                || !self.is_kin(claim, member, &contents).await?
            {
                return Ok(());
            }
        }
        let (key, start) = (lineage_key(claim, newest.id), newest.facts.start.instructions);
        self.change([folder.unchanged()], [put(key, &Lineage { run, start })]).await.map(drop)
    }

    /// Like [`Catalog::lineage_in`], but an earlier length that a rebuild has entered gets the run of the
    /// newest, if it begins where that does. The proof reads a manifest, so it waits for the first request.
    pub async fn proved_lineage(&self, entry: &Entry) -> Result<Option<Lineage>, Error> {
        let (claim, length) = (entry.folder, &entry.length);
        let Some(found) = self.etcd.get(&lineage_key(claim, length.id)).await? else {
            return Ok(None);
        };
        if !found.value().is_empty() || self.check_etcd().await.is_err() {
            return Ok(found.json().ok());
        }
        let Some(Entry { length: newest, .. }) = self.entry(claim).await? else { return Ok(None) };
        let start = length.facts.start.instructions;
        let lineage = self.lineage_in(claim, newest.id).await?.filter(|it| it.start == start);
        let Some(lineage) = lineage else { return Ok(None) };
        let Some(contents) = self.contents_of(claim, &newest).await? else { return Ok(None) };
        let is_kin = self.is_kin(claim, length, &contents).await?;
        let verdict = match is_kin {
            true => put(found.key(), &lineage),
            false => TxnOp::put(found.key(), UNRELATED, None),
        };
        let unchanged = Compare::mod_revision(found.key(), CompareOp::Equal, found.mod_revision());
        self.change([unchanged], [verdict]).await?;
        self.lineage_in(claim, length.id).await
    }

    async fn contents_of(
        &self,
        claim: UploadId,
        length: &Length,
    ) -> Result<Option<Contents>, Error> {
        let mut turn = Default::default();
        let Some(stored) = self.manifest_in(claim, length, &mut turn).await? else {
            return Ok(None);
        };
        Ok(Contents::parse_in(stored, turn).await.ok())
    }
}
