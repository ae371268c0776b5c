//! Which claim has a name.
//!
//! A name belongs to the user who saved a claim under it first, and means that user's newest run. Any
//! other claim that asks for the name gets a suffix, which is made from the claim's ID and never passes on.
//!
//! etcd frees a name before the store knows that. So the store may have two labels with one name, if a renaming or a
//! deletion was cut short. A rebuild gives the name to the claim that had it last, whichever it enters first.

use contrail_etcd::{Compare, TxnOp};

use crate::state::{Folder, Seen, absent, name_key, number_after, put, unix_milliseconds};
use crate::uploading::Contents;
use crate::{Catalog, Entry, Error, Label, UploadId};

pub(crate) const CLOCK_ERROR_MILLISECONDS_MAX: u64 = 20_000;
/// In 2001. An earlier event's time was made up, and does not say when its run was.
const REAL_TIME_MILLISECONDS_MIN: u64 = 1_000_000_000_000;
pub(crate) const NANOSECONDS_PER_MILLISECOND: u64 = 1_000_000;

/// The part of the transaction that saves a new claim which gives the claim its name.
pub(crate) struct Naming {
    pub(crate) label: Label,
    pub(crate) conditions: Vec<Compare>,
    pub(crate) changes: Vec<TxnOp>,
    /// The claim that gives the name up, with its new label.
    pub(crate) superseded: Option<Entry>,
}

impl Catalog {
    /// For an open folder that is to be saved with `contents`.
    pub(crate) async fn name_claim(
        &self,
        upload: UploadId,
        folder: &Folder,
        contents: &Contents,
    ) -> Result<Naming, Error> {
        let (mut label, wanted) = (folder.label.clone(), name_key(&folder.label.name));
        let holder =
            self.etcd.get(&wanted).await?.as_ref().map(Seen::<UploadId>::decode).transpose()?;
        if let Some(holder) = &holder
            && let Some(seen) = self.rival_of(&label, holder.value).await?
            && let Some(mut older) = seen.value.entry(holder.value)
            && older.label.name == label.name
            && match label.version {
                0 => self.supersedes(folder, contents, &older).await?,
                _ => {
                    self.last_had_name(upload, &label).await?
                        > self.last_had_name(older.folder, &older.label).await?
                }
            }
        {
            let version = number_after(older.label.version);
            older.label =
                Label { version, ..self.with_free_name(older.folder, &seen.value).await? };
            let older_name = name_key(&older.label.name);
            let changes = vec![
                put(wanted, &upload),
                put(&*older_name, &older.folder),
                seen.replace(&Folder { label: older.label.clone(), ..seen.value.clone() }),
            ];
            let conditions = vec![seen.unchanged(), absent(&older_name)];
            return Ok(Naming { label, conditions, changes, superseded: Some(older) });
        }
        label = self.with_free_name(upload, folder).await?;
        let key = name_key(&label.name);
        // A claim that has taken the name since the first look may be one to supersede.
        let conditions = vec![absent(&key), holder.map_or(absent(&wanted), |it| it.unchanged())];
        Ok(Naming { label, conditions, changes: vec![put(key, &upload)], superseded: None })
    }

    /// The holder of a name, if it could have to give that up. It then gets a new label, which must not be made
    /// from one that the store has replaced. A claim that was never saved takes no name from another user.
    async fn rival_of(&self, new: &Label, holder: UploadId) -> Result<Option<Seen<Folder>>, Error> {
        let is_rival = |it: Seen<Folder>| new.version > 0 || it.value.label.owner == new.owner;
        match self.folder(holder).await?.is_some_and(is_rival) {
            true => self.reconcile(holder).await,
            false => Ok(None),
        }
    }

    /// When a saved claim is last known to have had the name in its label, and what breaks a tie. `None` for
    /// a stand-in, whose name is a guess.
    async fn last_had_name(
        &self,
        claim: UploadId,
        label: &Label,
    ) -> Result<Option<(u64, u64, UploadId)>, Error> {
        // The version of a changed label is the time of that change. That of a first label is a count.
        let given = match label.version >= REAL_TIME_MILLISECONDS_MIN {
            true => label.version,
            false => match self.head(&claim.later_label(label.version)).await? {
                Some(stored) => stored.last_modified.timestamp_millis() as u64,
                None => unix_milliseconds(),
            },
        };
        Ok((!label.is_stand_in).then_some((given.max(label.started()), label.started(), claim)))
    }

    /// Whether another user's saved claim has this name, and could not be entered yet.
    pub(crate) async fn is_reserved(&self, wanted: &Label) -> Result<bool, Error> {
        let has_name = |label: &Label| label.name == wanted.name && label.owner != wanted.owner;
        for Seen { value: note, .. } in self.unentered().await? {
            if note.any_label().is_some_and(has_name) && self.entry(note.upload).await?.is_none() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn supersedes(
        &self,
        new: &Folder,
        contents: &Contents,
        holder: &Entry,
    ) -> Result<bool, Error> {
        let is_in_line = |claim: &Entry| {
            claim.label.owner == new.label.owner && claim.requested_name() == new.label.name
        };
        // A service goes on in a new recording when its clock is set back, and the cluster may share that clock.
        let follows_step_back = new.can_grow()
            && !contents.manifest.facts().start.is_zero()
            && holder.length.times.is_some_and(|(_, last)| {
                last / NANOSECONDS_PER_MILLISECOND
                    > unix_milliseconds() + CLOCK_ERROR_MILLISECONDS_MAX
            });
        let is_older = new.label.started() < holder.label.started() && !follows_step_back;
        if !is_in_line(holder) || is_older {
            return Ok(false);
        }
        // A copy of one length of a run is no newer run. Runs that only begin alike can still grow.
        if new.can_grow() {
            return Ok(true);
        }
        if !new.is_spooled && began_before(contents, holder) {
            return Ok(false);
        }
        if self.claims(contents.id).await?.iter().any(|(claim, _)| is_in_line(claim)) {
            return Ok(false);
        }
        if !new.is_spooled && contents.manifest.prefix().is_some() {
            for (run, folder) in self.read_index(|index| index.owned_by(&new.label.owner)).await? {
                if folder.value.entry(run).is_some_and(|claim| is_in_line(&claim))
                    && self.newest_beyond(run, &folder.value, contents).await?.is_some()
                {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// The label, with a suffix on its name if that is taken. A name that was given once is taken only
    /// by another claim's, and not by an ID that has come since.
    pub(crate) async fn with_free_name(
        &self,
        upload: UploadId,
        folder: &Folder,
    ) -> Result<Label, Error> {
        let mut label = folder.label.clone();
        // The earliest labels were saved without a version.
        while match label.version > 0 || folder.may_be_acknowledged {
            true => label.name.is_empty() || self.etcd.get(&name_key(&label.name)).await?.is_some(),
            false => self.is_taken(&label.name).await?,
        } || label.version == 0 && self.is_reserved(&label).await?
        {
            label.name += &upload.name_suffix();
            label.version += 1;
        }
        Ok(label)
    }
}

/// Whether a copy is of a run that is older than the live run `holder`. Its label has only the time of
/// its upload, so this goes by its events.
fn began_before(copy: &Contents, holder: &Entry) -> bool {
    // A guest that reads the clock before its first message has an event at 0.
    let start_of = |(first, last): (u64, u64)| {
        (if first > 0 { first } else { last }) / NANOSECONDS_PER_MILLISECOND
    };
    let started = holder.label.started();
    let is_live = holder.length.times.map_or(holder.saved_until.is_some(), |times| {
        start_of(times) + CLOCK_ERROR_MILLISECONDS_MAX >= started
    });
    let began = copy.manifest.times().map_or(0, |(first, last)| start_of((first.0, last.0)));
    let holder_began = holder.length.times.map_or(started, |times| started.min(start_of(times)));
    is_live && (REAL_TIME_MILLISECONDS_MIN..holder_began).contains(&began)
}

impl Label {
    /// When a run started by this host's clock, if it `started` then by a clock that now says `sent`. All
    /// are in milliseconds since 1970. A small difference may be the request's delay, and changes nothing.
    pub fn start_by_own_clock(started: u64, sent: u64) -> u64 {
        let now = unix_milliseconds();
        match now.abs_diff(sent) > CLOCK_ERROR_MILLISECONDS_MAX {
            true => now.saturating_sub(sent.saturating_sub(started)),
            false => started,
        }
    }

    /// In milliseconds since 1970.
    pub fn started(&self) -> u64 {
        self.started_unix_milliseconds.unwrap_or(self.uploaded_unix_seconds.saturating_mul(1000))
    }
}
