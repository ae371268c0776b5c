//! How much of etcd one user's recordings may take.
//!
//! Only a user's own requests are refused, so a rebuild restores whatever was acknowledged. The
//! checks take no lock. etcd counts each user's additions, and one is made only if all those since its
//! check leave room for it, however large they were. So requests conflict only near a limit.

use contrail_etcd::{Compare, CompareOp, TxnOp};
use contrail_settings::Limits;

use crate::state::{Folder, ListedFolder, additions_key, encode};
use crate::uploading::Contents;
use crate::{Catalog, Error, Index, Label, UploadId, User};

const LABEL_BYTES_PER_RECORDING: usize = 1 << 10;
/// With the longest name, labels and readers.
const WEIGHT_MAX: u64 = 40;
/// Every request about a recording reads all the claims on it, whoever made them.
const COPIES_PER_USER_MAX: usize = 16;
/// Runs that were given the same first inputs have those lengths in common, and are no copies.
const RUNS_THROUGH_ONE_LENGTH_MAX: usize = 256;
/// Every upload leaves a tombstone in the end, which stays for good.
const TOMBSTONES_PER_RECORDING: u64 = 16;

/// What each user who is no administrator may have.
#[derive(Clone, Copy, Debug)]
pub struct Quota {
    /// Claims and open uploads. Each counts once for every KiB of its label.
    pub recordings: u64,
    /// Of continuous runs.
    pub lengths: u64,
}

impl Quota {
    pub fn of(limits: &Limits) -> Quota {
        Quota { recordings: limits.recordings_per_user, lengths: limits.lengths_per_user }
    }
}

/// The catalog as a user's limits see it.
pub(crate) struct Holdings {
    /// None that is doomed.
    pub(crate) own: Vec<ListedFolder>,
    /// The [`weight`] of all users' folders.
    of_all: u64,
    /// How many the user had made before the folders were read.
    additions: i64,
}

/// For the transaction that takes what a check has allowed. The default is for one that takes nothing.
#[derive(Default)]
pub(crate) struct Room {
    pub(crate) conditions: Vec<Compare>,
    pub(crate) changes: Vec<TxnOp>,
}

impl Catalog {
    /// For a label of the user's own that is to change.
    pub(crate) async fn check_room_for_label(
        &self,
        user: &User,
        old: &Label,
        new: &Label,
    ) -> Result<Room, Error> {
        match weight(new).saturating_sub(weight(old)) {
            0 => Ok(Room::default()),
            added => self.check_weight(user, &self.holdings(user).await?, added),
        }
    }

    /// For a manifest that is to be saved in a folder. A repeat, the end of a run, and a length without
    /// which nothing could expire, always fit.
    pub(crate) async fn check_room_for_manifest(
        &self,
        user: &User,
        upload: UploadId,
        folder: &Folder,
        contents: &Contents,
    ) -> Result<(), Error> {
        let is_length = folder.can_grow() && contents.manifest.prefix().is_some();
        if user.administrator || !(is_length || folder.stage.is_open()) {
            return Ok(());
        }
        if self.length_in(upload, contents.id).await?.is_some() {
            return Ok(());
        }
        // Every run of a guest is the same until its first input, so only the quota bounds those.
        if !is_length || contents.manifest.facts().inputs > 0 {
            let claims = self.claims(contents.id).await?;
            let own = claims.iter().filter(|(entry, _)| entry.label.owner == user.name);
            let is_copy = |folder: &Folder| folder.recording == Some(contents.id);
            let alike = own.filter(|(_, folder)| is_length || is_copy(&folder.value)).count();
            if alike >= if is_length { RUNS_THROUGH_ONE_LENGTH_MAX } else { COPIES_PER_USER_MAX } {
                let reason = format!("{} has {alike} copies of this recording already", user.name);
                return Err(Error::OverQuota(reason));
            }
        }
        if !is_length || folder.needs_for_expiry(contents.manifest.facts()) || folder.is_all_old() {
            return Ok(());
        }
        self.check_room_for_length(user, upload, folder).await
    }

    /// For a new upload. `own` is all the user's folders. Deleting one is never refused, so each
    /// counts for the tombstone that it will leave.
    pub(crate) async fn check_room_for_tombstone(
        &self,
        user: &User,
        own: &[ListedFolder],
    ) -> Result<(), Error> {
        let count = self.count_tombstones(&user.name).await?.total() + own.len() as u64;
        let by_default = self.quota.recordings.saturating_mul(TOMBSTONES_PER_RECORDING);
        let limit = self.uploads_max.unwrap_or(by_default);
        if user.administrator || count < limit {
            return Ok(());
        }
        Err(Error::TooManyTombstones { user: user.name.clone(), limit })
    }

    pub(crate) async fn holdings(&self, user: &User) -> Result<Holdings, Error> {
        let counter = self.etcd.get(&additions_key(&user.name)).await?;
        let additions = counter.map_or(0, |counter| counter.version());
        let read = |index: &Index| Holdings {
            own: index.owned_by(&user.name),
            of_all: index.weight(),
            additions,
        };
        self.read_index(read).await
    }

    /// Counting them all has etcd go through all their keys, so a run does that only at every so many of its
    /// lengths. All of a user's runs together can thereby reach twice the quota.
    async fn check_room_for_length(
        &self,
        user: &User,
        upload: UploadId,
        folder: &Folder,
    ) -> Result<(), Error> {
        let of_this_run = self.count_lengths(&[upload]).await?;
        if of_this_run < folder.lengths_allowed {
            return Ok(());
        }
        let own = self.read_index(|index| index.owned_by(&user.name)).await?;
        let runs = own.iter().filter(|(_, folder)| folder.value.has_grown);
        let lengths = self.count_lengths(&Vec::from_iter(runs.map(|(name, _)| *name))).await?;
        if lengths >= self.quota.lengths {
            return Err(Error::OverQuota(format!(
                "the continuous runs of {} have {lengths} saved snapshots, and `lengths_per_user` is {}",
                user.name, self.quota.lengths
            )));
        }
        let stride = (self.quota.lengths / self.quota.recordings.max(1)).max(1);
        self.allow_lengths(upload, of_this_run.saturating_add(stride)).await
    }

    /// If the folder changes meanwhile, its next length only counts again.
    async fn allow_lengths(&self, upload: UploadId, lengths_allowed: u64) -> Result<(), Error> {
        if let Some(folder) = self.folder(upload).await?.filter(|folder| folder.value.can_grow()) {
            let allowed = Folder { lengths_allowed, ..folder.value.clone() };
            self.change([folder.unchanged()], [folder.replace(&allowed)]).await?;
        }
        Ok(())
    }

    /// `added` is a [`weight`]. Every node keeps a copy of the catalog, so that has a limit too, of
    /// which no user gets more than stays free.
    pub(crate) fn check_weight(
        &self,
        user: &User,
        holdings: &Holdings,
        added: u64,
    ) -> Result<Room, Error> {
        if user.administrator {
            return Ok(Room::default());
        }
        let held: u64 = holdings.own.iter().map(|(_, folder)| weight(&folder.value.label)).sum();
        let of_all = holdings.of_all;
        let stays_free = self.capacity.checked_sub(of_all + added);
        let limit = if held + added > self.quota.recordings {
            format!("`recordings_per_user` is {}", self.quota.recordings)
        } else if stays_free.is_none_or(|free| held > 0 && held + added > free) {
            format!(
                "those of all users as {of_all}, of `recordings_per_cluster` = {}",
                self.capacity
            )
        } else {
            let of_pool = stays_free.unwrap_or(0).saturating_sub(held + added) / 2;
            return Ok(holdings.room(user, of_pool.min(self.quota.recordings - held - added)));
        };
        Err(Error::OverQuota(format!(
            "the recordings of {} count as {held}, and {limit}",
            user.name
        )))
    }
}

impl Holdings {
    /// For an addition after which the user could still add a weight of `spare`.
    fn room(&self, user: &User, spare: u64) -> Room {
        let key = additions_key(&user.name);
        let too_many = self.additions + (spare / WEIGHT_MAX) as i64 + 1;
        Room {
            conditions: vec![Compare::version(&*key, CompareOp::Less, too_many)],
            changes: vec![TxnOp::put(key, "", None)],
        }
    }
}

/// As how many recordings a claim with this label counts.
pub(crate) fn weight(label: &Label) -> u64 {
    // The version changes by itself, and so must not count.
    encode(&Label { version: 0, ..label.clone() }).len().div_ceil(LABEL_BYTES_PER_RECORDING) as u64
}
