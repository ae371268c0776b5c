//! Which node follows which run.
//!
//! Every node looks for streams that have no follower, and the more it has the longer it leaves one to the others.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use contrail_engine::StreamId;
use contrail_etcd::Error;
use tokio::task::JoinSet;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::follower::{Ending, Follower};
use super::ownership::Ownership;
use crate::Node;
use crate::health::HealthCondition;

/// The first members look this often, and the later ones more seldom. So all together cost etcd about the same
/// in a cluster of any size.
const LOOK_INTERVAL_MIN: Duration = Duration::from_millis(250);
const LOOK_INTERVAL_PER_PLACE: Duration = Duration::from_millis(40);
/// A node waits for half of this if it has a follower for each core, and never for all of it.
const HESITATION_MAX: Duration = Duration::from_secs(4);
/// A node whose follower has failed leaves the stream to others for this long.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(3);

/// The streams that this node follows.
#[derive(Debug, Default)]
pub(crate) struct Followers(Mutex<HashSet<StreamId>>);

impl Followers {
    /// Never returns. Dropping it ends the followers, whose leases then run out.
    pub(crate) async fn run(&self, node: &Arc<Node>) {
        let (mut running, mut orphaned_since) = (JoinSet::new(), HashMap::new());
        let mut tidying = HashMap::new();
        loop {
            let place = node.roster.place_for_duties().unwrap_or(0) as u32;
            sleep(LOOK_INTERVAL_MIN.max(LOOK_INTERVAL_PER_PLACE * place)).await;
            while let Some(ended) = running.try_join_next() {
                if let (id, Ending::Outrun) = ended.expect("a follower does not panic") {
                    let node = node.clone();
                    let tidy = tokio::spawn(async move { node.streams.tidy_when_idle(id).await });
                    tidying.insert(id, AbortOnDropHandle::new(tidy));
                    tidying.retain(|_, task| !task.is_finished());
                }
            }
            if is_fit_to_follow(node)
                && let Err(error) = self.adopt(node, &mut running, &mut orphaned_since).await
            {
                tracing::debug!(%error, "cannot look for runs to follow");
            }
        }
    }

    pub(crate) fn count(&self) -> usize {
        self.0.lock().unwrap().len()
    }

    pub(super) fn per_core(&self, node: &Node) -> f64 {
        self.count() as f64 / f64::from(node.roster.me().view.cores.max(1))
    }

    /// At most one, so that the orphans of a lost node go to several.
    async fn adopt(
        &self,
        node: &Arc<Node>,
        running: &mut JoinSet<(StreamId, Ending)>,
        orphaned_since: &mut HashMap<StreamId, Instant>,
    ) -> Result<(), Error> {
        let (ledger, me) = (&node.streams.ledger, &node.roster.me().view);
        let mut orphans = ledger.orphans().await?;
        orphans.retain(|id| !self.0.lock().unwrap().contains(id));
        let since = |id| (id, orphaned_since.get(&id).copied().unwrap_or_else(Instant::now));
        *orphaned_since = orphans.into_iter().map(since).collect();
        let load = self.per_core(node);
        let hesitation = HESITATION_MAX.mul_f64(load / (load + 1.0));
        let due = orphaned_since.iter().filter(|(_, since)| since.elapsed() >= hesitation);
        for &id in due.map(|(id, _)| id) {
            if let Some(mut ownership) = Ownership::take(ledger, id, &me.name).await? {
                self.0.lock().unwrap().insert(id);
                let node = node.clone();
                running.spawn(async move {
                    let ending = Follower::run(&node, &mut ownership).await;
                    ownership.release(&node.streams.ledger).await;
                    if ending == Ending::Failed {
                        sleep(PAUSE_AFTER_FAILURE).await;
                    }
                    node.followers.0.lock().unwrap().remove(&id);
                    (id, ending)
                });
                break;
            }
        }
        Ok(())
    }
}

/// A follower's job never leaves its node, so no other worker can make up for what is wrong here.
pub(super) fn is_fit_to_follow(node: &Node) -> bool {
    !node.health.has(&[HealthCondition::NoStore, HealthCondition::SlowerThanPeers])
        && !node.engine.is_sick()
}
