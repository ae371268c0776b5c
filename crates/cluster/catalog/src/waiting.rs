//! Live runs that have no folder: their uploads cannot begin, as under a quota, or were abandoned with nothing saved.
//!
//! Such a run's service has served, and its spool may yet come. So it is a [newcomer](crate::Newcomer) until it
//! has saved something, or somebody [dismisses](Catalog::dismiss) it. No length of silence ends that.
//!
//! Only so many of a user's runs are listed. One more entry stands for all the others.

use contrail_etcd::TxnOp;
use futures::TryStreamExt;
use serde::{Deserialize, Serialize};

use crate::state::{FOLDERS_PER_PAGE, Folder, Seen, WAITING, absent, put};
use crate::{Catalog, Error, Label, UploadId, User, layout};

/// No quota counts them. Runs that ask at once can pass this by their number.
const RUNS_PER_USER_MAX: usize = 256;
/// With one name and the same tags, so that a service which keeps restarting leaves room for others.
const ALIKE_RUNS_MAX: usize = 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct WaitingRun {
    /// The ID that its upload will have, if its sender has a key.
    pub(crate) id: UploadId,
    pub(crate) label: Label,
    /// See [`Catalog::note_end`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) over_by: Option<u64>,
    /// It stands for all of its user's runs that found no room in the list, whatever their names and times.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) stands_for_others: bool,
    /// Whether the store has had it too.
    is_stored: bool,
}

impl WaitingRun {
    pub(crate) fn new(label: &Label, key: Option<&str>) -> WaitingRun {
        let start = format!("{} {}", label.started(), label.name);
        let id = UploadId::of_key(&label.owner, key.unwrap_or(&start));
        let (label, over_by) = (label.clone(), None);
        WaitingRun { id, label, over_by, stands_for_others: false, is_stored: false }
    }

    fn for_others_of(owner: &str) -> WaitingRun {
        let (name, started_unix_milliseconds) = (format!("other runs of {owner}"), Some(0));
        let label =
            Label { name, owner: owner.into(), started_unix_milliseconds, ..Label::default() };
        WaitingRun { stands_for_others: true, ..WaitingRun::new(&label, None) }
    }

    fn key(&self) -> String {
        format!("{}{}", self.users_prefix(), self.id)
    }

    fn users_prefix(&self) -> String {
        format!("{WAITING}{}/", blake3::hash(self.label.owner.as_bytes()))
    }
}

impl Catalog {
    /// The run waits unless `begin` succeeds. etcd has it beforehand, since `begin` may never end.
    pub(crate) async fn begin_or_wait(
        &self,
        run: &WaitingRun,
        begin: impl Future<Output = Result<UploadId, Error>>,
    ) -> Result<UploadId, Error> {
        self.enter_waiting(run).await?;
        let outcome = begin.await;
        let remembered = match &outcome {
            Ok(_) => return self.forget_waiting(run).await.and(outcome),
            // The reply must not wait for the store again. The cleaner stores the entry later.
            Err(Error::Store(_) | Error::Etcd(_) | Error::NotDurable(_)) => {
                self.enter_run_or_others(run).await.map(drop)
            }
            Err(_) => self.remember_waiting(run).await,
        };
        if let Err(error) = remembered {
            tracing::debug!(%error, "the store does not know of a refused run yet");
        }
        outcome
    }

    pub(crate) async fn waiting_runs(&self) -> Result<Vec<Seen<WaitingRun>>, Error> {
        self.waiting_under(WAITING).await
    }

    /// Enters the runs that etcd has lost, and drops those that only it still has.
    pub(crate) async fn restore_waiting(&self) -> Result<(), Error> {
        let mut stored: Vec<UploadId> =
            self.names_under::<UploadId>(layout::WAITING.into()).try_collect().await?;
        for run in self.waiting_runs().await? {
            let id = run.value.id;
            if run.value.is_stored
                && !stored.contains(&id)
                && self.head(&id.waiting_notice()).await?.is_none()
            {
                self.change([run.unchanged()], [run.remove()]).await?;
            }
            stored.retain(|other| *other != id);
        }
        for id in stored {
            if let Some(run) = self.read_if_sound::<WaitingRun>(&id.waiting_notice()).await? {
                self.change([absent(&run.key())], [put(run.key(), &run)]).await?;
            }
        }
        Ok(())
    }

    /// Call it before an open folder is given up. If that then stays, the folder hides the entry.
    pub(crate) async fn remember_abandoned(
        &self,
        id: UploadId,
        folder: &Folder,
    ) -> Result<(), Error> {
        if !folder.is_spooled {
            return Ok(());
        }
        let run =
            WaitingRun { id, over_by: folder.over_by, ..WaitingRun::new(&folder.label, None) };
        self.remember_waiting(&run).await
    }

    /// Ends the doubt about a run that has saved nothing. Its recorder raises it again if it is still alive.
    pub async fn dismiss(&self, id: UploadId, user: &User) -> Result<(), Error> {
        let check = |label: &Label| match user.may_change(label) {
            true => Ok(()),
            false => Err(Error::NotOwner(label.owner.clone())),
        };
        if let Some(folder) =
            self.folder(id).await?.filter(|it| it.value.stage.is_open() && it.value.is_spooled)
        {
            check(&folder.value.label)?;
            if self.may_have_been_acknowledged(id, &folder.value).await? {
                // What is left of a damaged run stays, and is only no longer waited for.
                self.dismiss_damaged(id).await?;
            } else if !(self.doom_unacknowledged(id, &folder).await? && self.bury(id).await?) {
                return Err(Error::Contended);
            }
        }
        for run in self.waiting_runs().await?.iter().filter(|run| run.value.id == id) {
            check(&run.value.label)?;
            self.forget_waiting(&run.value).await?;
        }
        for note in self.unentered().await?.into_iter().filter(|note| note.value.upload == id) {
            check(note.value.any_label().unwrap_or(&Label::default()))?;
            self.dismiss_damaged(id).await?;
        }
        self.leave_mark().await
    }

    /// The cleaner's part: forgets the runs that have saved since, and stores those that only etcd has.
    pub(crate) async fn tidy_waiting(&self) -> Result<(), Error> {
        let runs = self.waiting_runs().await?;
        let folders = if runs.is_empty() { Default::default() } else { self.folders().await? };
        for Seen { value: run, .. } in runs {
            let mut claims = folders.iter().filter_map(|(name, folder)| folder.value.entry(*name));
            let is_saved =
                claims.any(|claim| claim.folder == run.id || claim.is_run_of(&run.label));
            if is_saved || self.is_deleted_claim(run.id).await? {
                self.forget_waiting(&run).await?;
            } else if !run.is_stored {
                self.store_waiting(&run).await?;
            }
        }
        Ok(())
    }

    /// For a run that has its folder.
    pub(crate) async fn forget_waiting(&self, run: &WaitingRun) -> Result<(), Error> {
        if self.head(&run.id.waiting_notice()).await?.is_some() {
            self.remove(vec![run.id.waiting_notice()]).await?;
        }
        self.change([], [TxnOp::delete(run.key(), None)]).await.map(drop)
    }

    /// Returns once the store knows of the run, by its name or as one of its user's others.
    async fn remember_waiting(&self, run: &WaitingRun) -> Result<(), Error> {
        self.store_waiting(&self.enter_run_or_others(run).await?).await
    }

    /// Gives the entry that stands for the run.
    async fn enter_run_or_others(&self, run: &WaitingRun) -> Result<WaitingRun, Error> {
        if self.enter_waiting(run).await? {
            return Ok(run.clone());
        }
        let others = WaitingRun::for_others_of(&run.label.owner);
        self.change([absent(&others.key())], [put(others.key(), &others)]).await?;
        Ok(others)
    }

    /// False if the list has no room for the run.
    async fn enter_waiting(&self, run: &WaitingRun) -> Result<bool, Error> {
        if self.find_waiting(run).await?.is_some() {
            return Ok(true);
        }
        let own = self.waiting_under(&run.users_prefix()).await?;
        let is_alike = |it: &Label| (&it.name, &it.tags) == (&run.label.name, &run.label.tags);
        let alike = own.iter().filter(|other| is_alike(&other.value.label)).count();
        let has_room = own.len() < RUNS_PER_USER_MAX && alike < ALIKE_RUNS_MAX;
        if has_room {
            self.change([absent(&run.key())], [put(run.key(), run)]).await?;
        }
        Ok(has_room)
    }

    async fn store_waiting(&self, run: &WaitingRun) -> Result<(), Error> {
        let known = self.find_waiting(run).await?;
        let Some(known) = known.filter(|it| !it.value.is_stored) else { return Ok(()) };
        let stored = WaitingRun { is_stored: true, ..known.value.clone() };
        self.put_json(&run.id.waiting_notice(), &stored).await?;
        self.change([known.unchanged()], [put(run.key(), &stored)]).await?;
        self.leave_mark().await
    }

    async fn find_waiting(&self, run: &WaitingRun) -> Result<Option<Seen<WaitingRun>>, Error> {
        self.etcd.get(&run.key()).await?.as_ref().map(Seen::decode).transpose()
    }

    async fn waiting_under(&self, prefix: &str) -> Result<Vec<Seen<WaitingRun>>, Error> {
        self.etcd.list_in_pages(prefix, FOLDERS_PER_PAGE).await?.iter().map(Seen::decode).collect()
    }
}
