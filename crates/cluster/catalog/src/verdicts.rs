//! Whether a doomed folder gets its tombstone. The store alone decides that.
//!
//! A tombstone cannot be taken back. Any write may be held up for any time, etcd may forget a doom or
//! an acknowledgement any number of times, and the store has no conditional writes. So:
//!
//! 1. A remover writes a *notice* of how far the folder had come, and then looks for anything further.
//! 2. Whoever acknowledges something writes a new label or renewal, and then looks for notices.
//!
//! At least one of them sees the other. If both do, neither knows what the other saw, so each notice
//! is put to a vote, which anybody can finish and which always has the same verdict. Only one who saw
//! nothing further starts out for the doom. So no acknowledgement that missed the notice is undone.
//!
//! The vote is the "lean consensus" of Aspnes (Fast deterministic consensus in a noisy environment,
//! 2000): the two sides race through numbered rounds, a voter joins the side that is ahead, and a lead
//! of two rounds wins. Votes stay until their folder is emptied, since a late voter needs them.

use std::collections::{BTreeMap, BTreeSet};

use object_store::path::Path;
use object_store::{ObjectStoreExt, PutPayload};

use crate::series::Series;
use crate::state::{Folder, Stage};
use crate::{Catalog, Error, Idleness, UploadId, layout};

/// A vote goes past its third round only while voters of both sides move in step.
const ROUNDS_MAX: u32 = 64;
/// The notice is written like a vote for the doom, before the first round.
const NOTICE_ROUND: u32 = 0;
/// The tombstone of a folder that had been saved holds this. That of an unfinished upload is empty.
const CLAIM_EPITAPH: &str = "claim";

/// How far a folder has come. Neither number ever falls, unless etcd loses writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Extent {
    pub(crate) version: u64,
    pub(crate) renewal: u64,
}

/// What the store lists among a folder's later labels.
#[derive(Debug, Default)]
pub(crate) struct StoredLabels {
    pub(crate) extent: Extent,
    /// See [`Catalog::note_end`].
    pub(crate) over_by: Option<u64>,
    pub(crate) idleness: Option<Idleness>,
    /// See [`Catalog::dismiss_damaged`].
    pub(crate) is_dismissed: bool,
    votes: BTreeSet<Vote>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Vote {
    notice: Extent,
    side: Verdict,
    round: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Verdict {
    Doomed,
    Spared,
}

impl Catalog {
    /// For a claim that is about to be doomed. What is acknowledged later must have a number beyond
    /// the notice's, even if etcd has lost that by then, so the store gets it first. A renewal counts
    /// only against an expiry.
    pub(crate) async fn store_extent(
        &self,
        name: UploadId,
        folder: &Folder,
        is_expiry: bool,
    ) -> Result<(), Error> {
        let stored = self.stored_labels(name).await?.extent;
        if stored.version < folder.label.version {
            self.store_label(name, &folder.label).await?;
        }
        if is_expiry && stored.renewal < folder.renewal {
            self.store.put(&Series::Renewals.path(name, folder.renewal), PutPayload::new()).await?;
        }
        Ok(())
    }

    /// Only for a folder that etcd has doomed.
    pub(crate) async fn give_notice(&self, name: UploadId, folder: &Folder) -> Result<(), Error> {
        let notice = Extent { version: folder.label.version, renewal: folder.renewal };
        self.cast(name, Vote { notice, side: Verdict::Doomed, round: NOTICE_ROUND }).await
    }

    /// How far the store has a folder, once each notice has its verdict. `None` if the folder has a
    /// tombstone by then. Otherwise no notice, however late, can undo what was stored before this call.
    ///
    /// This is the only place that writes a tombstone.
    pub(crate) async fn settle(&self, name: UploadId) -> Result<Option<StoredLabels>, Error> {
        let stored = self.stored_labels(name).await?;
        // A look for the tombstone follows every listing, since votes go once it is there.
        let mut notices = stored.votes.iter().filter(|vote| vote.round == NOTICE_ROUND);
        while !self.has_tombstone(name).await? {
            let Some(vote) = notices.next() else { return Ok(Some(stored)) };
            if self.verdict(name, vote.notice).await? == Verdict::Doomed {
                let epitaph = if vote.notice.version > 0 { CLAIM_EPITAPH } else { "" };
                self.store.put(&name.tombstone(), epitaph.into()).await?;
                break;
            }
        }
        Ok(None)
    }

    /// Whether the upload had become a claim, and that is gone. An abandoned upload's run is to be sent
    /// again, but a deleted claim's is not.
    pub async fn is_deleted_claim(&self, name: UploadId) -> Result<bool, Error> {
        // In this order, since a folder leaves etcd only once it has its tombstone.
        let is_being_deleted = self.folder(name).await?.is_some_and(|folder| {
            folder.value.stage == Stage::Doomed && folder.value.label.version > 0
        });
        Ok(is_being_deleted
            || self.read(&name.tombstone()).await?.is_some_and(|text| text == CLAIM_EPITAPH))
    }

    /// The notice must be in the store already.
    async fn verdict(&self, name: UploadId, notice: Extent) -> Result<Verdict, Error> {
        let mut stored = self.stored_labels(name).await?;
        let has_passed =
            stored.extent.version > notice.version || stored.extent.renewal > notice.renewal;
        let mut side = if has_passed { Verdict::Spared } else { Verdict::Doomed };
        let vote = |side, round| Vote { notice, side, round };
        for round in 1..=ROUNDS_MAX {
            if !stored.votes.contains(&vote(side, round)) {
                match stored.votes.contains(&vote(side.other(), round)) {
                    true => side = side.other(),
                    false => self.cast(name, vote(side, round)).await?,
                }
            }
            stored = self.listed_labels(name).await?;
            if round > 1 && !stored.votes.contains(&vote(side.other(), round - 1)) {
                return Ok(side);
            }
        }
        Err(Error::Contended)
    }

    async fn cast(&self, name: UploadId, vote: Vote) -> Result<(), Error> {
        self.store.put(&vote.path(name), PutPayload::new()).await?;
        Ok(())
    }

    pub(crate) async fn stored_labels(&self, name: UploadId) -> Result<StoredLabels, Error> {
        let listed = self.listed_labels(name).await?;
        let (version, renewal) = tokio::try_join!(
            self.newest_number(Series::Labels, name, listed.extent.version),
            self.newest_number(Series::Renewals, name, listed.extent.renewal),
        )?;
        Ok(StoredLabels { extent: Extent { version, renewal }, ..listed })
    }

    /// It has all earlier votes, since none is replaced. Its extent may be too small.
    async fn listed_labels(&self, name: UploadId) -> Result<StoredLabels, Error> {
        let mut stored = StoredLabels::default();
        self.paths_under(&name.later_labels()).await?.iter().for_each(|path| stored.add(path));
        Ok(stored)
    }

    pub(crate) async fn all_stored_labels(
        &self,
    ) -> Result<BTreeMap<UploadId, StoredLabels>, Error> {
        let mut all = BTreeMap::<UploadId, StoredLabels>::new();
        for path in self.paths_under(&layout::LABELS.into()).await? {
            if let Some(name) = layout::folder_in(&path) {
                all.entry(name).or_default().add(&path);
            }
        }
        Ok(all)
    }
}

impl StoredLabels {
    /// `None` if any removal has given notice.
    pub(crate) fn undisputed_extent(&self) -> Option<Extent> {
        self.votes.is_empty().then_some(self.extent)
    }

    fn add(&mut self, path: &Path) {
        let number = |series: Series| series.number_in(path).unwrap_or(0);
        self.extent.version = self.extent.version.max(number(Series::Labels));
        self.extent.renewal = self.extent.renewal.max(number(Series::Renewals));
        self.over_by = self.over_by.or(layout::end_in(path));
        self.idleness = self.idleness.max(layout::idleness_in(path));
        self.is_dismissed |= path.filename() == Some(layout::DISMISSAL);
        self.votes.extend(path.filename().and_then(Vote::parse));
    }
}

impl Vote {
    /// It lies among the labels, which every change lists anyway, and sorts after them.
    fn path(self, folder: UploadId) -> Path {
        let Vote { notice: Extent { version, renewal }, side, round } = self;
        format!("{}/{}-{version}-{renewal}-{round}", folder.later_labels(), side.name()).into()
    }

    fn parse(name: &str) -> Option<Vote> {
        let [side, version, renewal, round] = Vec::from_iter(name.split('-'))[..] else {
            return None;
        };
        Some(Vote {
            notice: Extent { version: version.parse().ok()?, renewal: renewal.parse().ok()? },
            side: [Verdict::Doomed, Verdict::Spared].into_iter().find(|it| it.name() == side)?,
            round: round.parse().ok()?,
        })
    }
}

impl Verdict {
    fn name(self) -> &'static str {
        match self {
            Verdict::Doomed => "doomed",
            Verdict::Spared => "spared",
        }
    }

    fn other(self) -> Verdict {
        match self {
            Verdict::Doomed => Verdict::Spared,
            Verdict::Spared => Verdict::Doomed,
        }
    }
}
