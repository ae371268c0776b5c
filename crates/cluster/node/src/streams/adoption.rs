//! Which node follows which run.
//!
//! Every node looks for streams that have no follower, and the more it has the longer it leaves one to the others,
//! unless its own queries are waiting. It takes its share of them at each look, so a lost node's go to several.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use contrail_engine::StreamId;
use contrail_etcd::Error;
use futures::future::join_all;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::follower::{Ending, Follower};
use super::ledger::{Host, Orphans};
use super::ownership::{Owners, Ownership};
use super::silence::watch_awaited_followers;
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

/// What a node has decided about a stream on finding it without a follower.
#[derive(Clone, Copy)]
struct Orphan {
    due_at: Instant,
    /// How many streams to take at each look.
    share: usize,
}

/// The streams that this node follows.
#[derive(Debug, Default)]
pub(crate) struct Followers(Mutex<HashSet<StreamId>>);

impl Followers {
    /// Never returns. Dropping it ends the followers, whose leases then run out.
    pub(crate) async fn run(&self, node: &Arc<Node>) {
        let freed = Notify::new();
        let watching = watch_awaited_followers(node, || freed.notify_one());
        tokio::join!(watching, self.keep_adopting(node, &freed));
    }

    async fn keep_adopting(&self, node: &Arc<Node>, freed: &Notify) {
        let (mut running, mut orphans, mut tidying) =
            (JoinSet::new(), HashMap::new(), HashMap::new());
        let host = Host { node: node.roster.me().view.name.clone(), peer: node.streams.me };
        let owners = Owners::new(node.streams.ledger.clone(), host);
        loop {
            let place = node.roster.place_for_duties().unwrap_or(0) as u32;
            let pause = LOOK_INTERVAL_MIN.max(LOOK_INTERVAL_PER_PLACE * place);
            _ = timeout(pause, freed.notified()).await;
            while let Some(ended) = running.try_join_next() {
                if let (id, Ending::Outrun) = ended.expect("a follower does not panic") {
                    let node = node.clone();
                    let tidy = tokio::spawn(async move { node.streams.tidy_when_idle(id).await });
                    tidying.insert(id, AbortOnDropHandle::new(tidy));
                    tidying.retain(|_, task| !task.is_finished());
                }
            }
            if !is_fit_to_follow(node) {
                continue;
            }
            match self.adopt(node, &owners, &mut orphans).await {
                Ok(taken) => {
                    taken.into_iter().for_each(|it| _ = running.spawn(follow(node.clone(), it)))
                }
                Err(error) => tracing::debug!(%error, "cannot look for runs to follow"),
            }
        }
    }

    pub(crate) fn count(&self) -> usize {
        self.0.lock().unwrap().len()
    }

    async fn adopt(
        &self,
        node: &Node,
        owners: &Arc<Owners>,
        orphans: &mut HashMap<StreamId, Orphan>,
    ) -> Result<Vec<Ownership>, Error> {
        let Orphans { mut streams, wanted, members } = node.streams.ledger.orphans().await?;
        streams.retain(|id| !self.0.lock().unwrap().contains(id));
        let (cores, others) =
            (node.roster.me().view.cores.max(1), members.saturating_sub(1).max(1));
        let new = Orphan {
            due_at: Instant::now() + hesitation(self.count(), cores as usize, wanted / others),
            share: streams.len().div_ceil(others),
        };
        let decide = |id| (id, orphans.get(&id).copied().unwrap_or(new));
        *orphans = streams.into_iter().map(decide).collect();
        let awaited = node.streams.readings.awaited();
        let is_due = |(id, orphan): &(&StreamId, &Orphan)| {
            orphan.due_at <= Instant::now() || awaited.contains(id)
        };
        let mut due = Vec::from_iter(orphans.iter().filter(is_due));
        due.sort_by_key(|(id, _)| awaited.contains(id));
        let (share, mut taken) =
            (due.iter().map(|(_, it)| it.share).max().unwrap_or(0), Vec::new());
        while taken.len() < share && !due.is_empty() {
            let tried = due.split_off(due.len().saturating_sub(share - taken.len()));
            for outcome in join_all(tried.into_iter().map(|(&id, _)| owners.take(id))).await {
                match outcome {
                    Ok(ownership) => taken.extend(ownership),
                    Err(_) => due.clear(),
                }
            }
        }
        self.0.lock().unwrap().extend(taken.iter().map(|ownership| ownership.id));
        Ok(taken)
    }
}

async fn follow(node: Arc<Node>, mut ownership: Ownership) -> (StreamId, Ending) {
    let (id, ending) = (ownership.id, Follower::run(&node, &mut ownership).await);
    ownership.release().await;
    drop(ownership);
    if ending == Ending::Failed {
        sleep(PAUSE_AFTER_FAILURE).await;
    }
    node.followers.0.lock().unwrap().remove(&id);
    (id, ending)
}

/// Where a node's `fair_share` is more than its cores, most runs must be quiet, and all nodes would hesitate
/// long. So only the followers beyond that share count there.
fn hesitation(followers: usize, cores: usize, fair_share: usize) -> Duration {
    let counted = followers.saturating_sub(if fair_share > cores { fair_share } else { 0 });
    HESITATION_MAX.mul_f64(counted as f64 / (counted + cores) as f64)
}

/// A follower's job never leaves its node, so no other worker can make up for what is wrong here.
pub(super) fn is_fit_to_follow(node: &Node) -> bool {
    !node.health.has(&[HealthCondition::NoStore, HealthCondition::SlowerThanPeers])
        && !node.engine.is_sick()
}
