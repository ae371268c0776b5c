//! The caller's end of a query.

use std::sync::Arc;

use contrail_query::{Range, Row};
use contrail_scheduler::{Admission, Answer, Failure, Job, Layout, Owner, Peer, Progress};
use tokio::{
    sync::{Notify, watch},
    task::block_in_place,
};

use crate::driver::Driver;

/// Dropping it cancels the work and releases the workers.
#[derive(Debug)]
pub struct Run {
    driver: Arc<Driver>,
    /// `None` if the answer was known to be empty without any work.
    owner: Option<Owner>,
    watcher: Arc<Watcher>,
}

/// How the driver reaches a run.
#[derive(Debug, Default)]
pub(crate) struct Watcher {
    pub(crate) wake: Notify,
    pub(crate) progress: watch::Sender<Progress>,
}

/// A shorter row takes a few megabytes, and a few milliseconds.
const LEAST_RUNS_WEIGHED: usize = 1 << 20;

impl Run {
    /// The next final rows, in ascending order of sink, or `None` once the answer is complete.
    /// It is safe to cancel. Workers wait while nobody calls it.
    pub async fn next(&mut self) -> Result<Option<Vec<Row>>, Failure> {
        let rows = self.wait_for(|peer, owner| {
            Ok(match peer.take_rows(owner)? {
                Answer::Pending => None,
                Answer::Rows(rows) => Some(Some(rows)),
                Answer::Complete => Some(None),
            })
        });
        let Some(rows) = rows.await? else { return Ok(None) };
        if rows.runs() < LEAST_RUNS_WEIGHED {
            return Ok(Some(rows.spell_out()));
        }
        block_in_place(|| {
            let rows = rows.spell_out();
            rows.iter().try_for_each(|row| self.make_room_for_text(row))?;
            Ok(Some(rows))
        })
    }

    pub fn progress(&self) -> watch::Receiver<Progress> {
        self.watcher.progress.subscribe()
    }

    /// The part of the cluster's room for queries that this one took, from 0 to 1.
    pub fn share(&self) -> f64 {
        self.owner.map_or(0.0, |owner| self.driver.with_peer(|peer| peer.share(owner)))
    }

    pub(crate) fn start(
        driver: Arc<Driver>,
        owner: Owner,
        work: Option<(Job, Layout, Admission)>,
    ) -> Run {
        let watcher = Arc::new(Watcher::default());
        let Some((job, layout, admission)) = work else {
            return Run { driver, owner: None, watcher };
        };
        driver.watch(owner, watcher.clone());
        driver.with_peer(|peer| peer.coordinate(owner, job, layout, admission));
        Run { driver, owner: Some(owner), watcher }
    }

    pub(crate) async fn admitted(&self) -> Result<(), Failure> {
        self.wait_for(|peer, owner| Ok(peer.is_admitted(owner)?.then_some(()))).await
    }

    /// A row is held whole, and so is the line that its reader makes of it.
    fn make_room_for_text(&self, row: &Row) -> Result<(), Failure> {
        if row.sources.len() < LEAST_RUNS_WEIGHED {
            return Ok(());
        }
        let field = |number: u64| u64::from(number.checked_ilog10().unwrap_or(0)) + 2;
        let fields = |run: &Range| field(run.last) * (1 + u64::from(run.first != run.last));
        let bytes = row.sources.iter().map(fields).sum();
        if self.driver.workshop.make_room(bytes) {
            return Ok(());
        }
        let (sink, runs) = (row.sink, row.sources.len());
        Err(Failure::OverBudget(format!(
            "sink {sink} has {runs} runs of sources, which is too many to hold"
        )))
    }

    /// A query with no work gives the default at once.
    async fn wait_for<T: Default>(
        &self,
        look: impl Fn(&mut Peer, Owner) -> Result<Option<T>, Failure>,
    ) -> Result<T, Failure> {
        let Some(owner) = self.owner else { return Ok(T::default()) };
        loop {
            let found = self.driver.with_peer(|peer| {
                let found = look(peer, owner)?;
                if found.is_some() {
                    self.watcher.refresh(peer, owner);
                }
                Ok(found)
            });
            match found? {
                Some(found) => return Ok(found),
                None => self.watcher.wake.notified().await,
            }
        }
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        if let Some(owner) = self.owner {
            self.driver.unwatch(owner);
            self.driver.with_peer(|peer| peer.release(owner));
        }
    }
}

impl Watcher {
    pub(crate) fn refresh(&self, peer: &Peer, owner: Owner) {
        if let Some(now) = peer.progress(owner) {
            self.progress.send_if_modified(|before| std::mem::replace(before, now) != now);
        }
    }
}
