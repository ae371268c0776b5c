//! Live runs whose uploads cannot begin, as under a quota or while the store is away.
//!
//! Such a run has no folder, but its service is serving, and its spool will come. So it is a
//! [newcomer](crate::Newcomer), until it has a folder or has not asked for as long as an upload may be idle.

use contrail_etcd::TxnOp;
use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use serde::{Deserialize, Serialize};

use crate::state::{FOLDERS_PER_PAGE, Seen, Stage, WAITING, absent, encode, put};
use crate::{Catalog, Error, Label, UploadId, layout};

/// No quota counts them. Runs that ask at once can pass this by their number.
const RUNS_PER_USER_MAX: usize = 256;
/// With one name and the same tags, so that a service which keeps restarting leaves room for others.
const ALIKE_RUNS_MAX: usize = 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct WaitingRun {
    /// The ID that its upload will have, if its sender has a key.
    pub(crate) id: UploadId,
    pub(crate) label: Label,
    /// The cleaner's rounds since it last asked.
    idle_rounds: u32,
    /// Whether the store has had it too.
    is_stored: bool,
}

impl WaitingRun {
    pub(crate) fn new(label: &Label, key: Option<&str>) -> WaitingRun {
        let start = format!("{} {}", label.started(), label.name);
        let id = UploadId::of_key(&label.owner, key.unwrap_or(&start));
        WaitingRun { id, label: label.clone(), idle_rounds: 0, is_stored: false }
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
        match &outcome {
            Ok(_) => self.forget_waiting(run).await?,
            Err(Error::Store(_) | Error::Etcd(_) | Error::NotDurable(_)) => {}
            Err(_) => {
                if let Err(error) = self.store_waiting(run).await {
                    tracing::debug!(%error, "only etcd knows of a refused run until it asks again");
                }
            }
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

    /// The cleaner's part.
    pub(crate) async fn age_waiting(&self, idle_rounds_max: u32) -> Result<(), Error> {
        for run in self.waiting_runs().await? {
            // A late copy of a request may have entered it again.
            let has_begun =
                self.folder(run.value.id).await?.is_some_and(|it| it.value.stage != Stage::Doomed);
            if has_begun || run.value.idle_rounds >= idle_rounds_max {
                self.remove(vec![run.value.id.waiting_notice()]).await?;
                self.change([run.unchanged()], [run.remove()]).await?;
            } else {
                let older =
                    WaitingRun { idle_rounds: run.value.idle_rounds + 1, ..run.value.clone() };
                self.change([run.unchanged()], [put(older.key(), &older)]).await?;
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

    async fn enter_waiting(&self, run: &WaitingRun) -> Result<(), Error> {
        if let Some(known) = self.find_waiting(run).await? {
            if known.value.idle_rounds > 0 {
                // It is stored again, since the cleaner may be removing it.
                let heard = WaitingRun { idle_rounds: 0, is_stored: false, ..known.value };
                self.change([], [put(run.key(), &heard)]).await?;
            }
            return Ok(());
        }
        let own = self.waiting_under(&run.users_prefix()).await?;
        let is_alike = |it: &Label| (&it.name, &it.tags) == (&run.label.name, &run.label.tags);
        let alike = own.iter().filter(|other| is_alike(&other.value.label)).count();
        if own.len() < RUNS_PER_USER_MAX && alike < ALIKE_RUNS_MAX {
            self.change([absent(&run.key())], [put(run.key(), run)]).await?;
        }
        Ok(())
    }

    async fn store_waiting(&self, run: &WaitingRun) -> Result<(), Error> {
        let known = self.find_waiting(run).await?;
        let Some(known) = known.filter(|it| !it.value.is_stored) else { return Ok(()) };
        let stored = WaitingRun { is_stored: true, ..known.value.clone() };
        self.store.put(&run.id.waiting_notice(), encode(&stored).into()).await?;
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
