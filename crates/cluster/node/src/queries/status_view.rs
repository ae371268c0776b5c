//! What the web page shows of work in progress. It is gathered only when somebody asks. A node
//! that is slow to answer has no load in the list, but a query's epochs are known or else `unavailable`.

use std::collections::HashMap;
use std::time::Duration;

use contrail_api::{ApiError, EpochList, EpochProgress, LoadPage, LoadedNode, NodeLoad};
use contrail_engine::{Engine, EpochView, NodeId, QueryId};
use contrail_peers::Member;
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use super::attempt::Attempt;
use super::{INSPECTION_TIMEOUT, Queries};
use crate::stored::unavailable;

/// More than a screen has pixels across.
const EPOCHS_LISTED_MAX: usize = 4096;
/// Long enough for a query to find a new coordinator.
const EPOCHS_TIMEOUT: Duration = Duration::from_secs(4);
const EPOCHS_PAUSE: Duration = Duration::from_millis(100);
/// How many nodes one request asks, so that no node ever talks to all the others.
const NODES_PER_PAGE: usize = 32;

impl Queries {
    pub(crate) async fn epochs_anywhere(&self, id: QueryId) -> Result<EpochList, ApiError> {
        wait_for_epochs(|| self.epochs_if_known(id)).await
    }

    async fn epochs_if_known(&self, id: QueryId) -> Result<Option<EpochList>, ApiError> {
        let snapshot = self.snapshot(id).await?;
        if !snapshot.record.state.needs_coordinator() {
            return Ok(Some(EpochList::default()));
        }
        let Some(owner) = snapshot.owner else { return Ok(None) };
        if let Some(attempt) = self.attempt(id) {
            return Ok(self.epochs_here(&attempt).await);
        }
        let call =
            timeout(INSPECTION_TIMEOUT, self.parts.dialer.epochs(&owner.peer, id.to_string()));
        Ok(call.await.ok().and_then(Result::ok))
    }

    pub(super) async fn epochs_here(&self, attempt: &Attempt) -> Option<EpochList> {
        epochs_of(attempt, self.node_names()).await
    }

    pub(super) fn node_names(&self) -> impl Fn(NodeId) -> String + use<> {
        let named = |member: &Member| (NodeId(member.peer.id.0), member.view.name.clone());
        let names: HashMap<_, _> =
            self.parts.roster.with_known(|members| members.into_iter().map(named).collect());
        move |node| names.get(&node).cloned().unwrap_or_else(|| node.to_string())
    }

    pub(crate) async fn loads(&self, after: Option<String>) -> Result<LoadPage, ApiError> {
        let mut members = self.parts.roster.everyone().await.map_err(unavailable)?;
        members.retain(|member| Some(&member.view.name) > after.as_ref());
        members.sort_by(|left, right| left.view.name.cmp(&right.view.name));
        let next =
            (members.len() > NODES_PER_PAGE).then(|| members[NODES_PER_PAGE - 1].view.name.clone());
        let ask = async |member: Member| {
            let reply = timeout(INSPECTION_TIMEOUT, self.parts.dialer.load(&member.peer)).await;
            LoadedNode { node: member.view, load: reply.ok().and_then(Result::ok) }
        };
        let nodes = join_all(members.into_iter().take(NODES_PER_PAGE).map(ask)).await;
        Ok(LoadPage { nodes, next })
    }
}

/// An empty list says that the query has no epochs, so it must not stand for one that nobody could give.
pub(super) async fn wait_for_epochs<F: Future<Output = Result<Option<EpochList>, ApiError>>>(
    look: impl Fn() -> F,
) -> Result<EpochList, ApiError> {
    let deadline = Instant::now() + EPOCHS_TIMEOUT;
    while Instant::now() < deadline {
        if let Some(epochs) = look().await? {
            return Ok(epochs);
        }
        sleep(EPOCHS_PAUSE).await;
    }
    Err(unavailable("the query's epochs are not available just now; try again"))
}

/// `None` until the attempt's planner has told of them.
pub(super) async fn epochs_of(
    attempt: &Attempt,
    name_of: impl Fn(NodeId) -> String,
) -> Option<EpochList> {
    let epochs = attempt.monitor()?.epochs().await?;
    let describe = |epoch: &EpochView| EpochProgress {
        first_instruction: epoch.span.start.0.into(),
        instructions: epoch.span.len().into(),
        instructions_done: epoch.instructions_replayed.into(),
        worker: epoch.worker.map(&name_of).unwrap_or_default(),
        sealed: epoch.sealed,
        reused: epoch.reused,
        backward: epoch.backward,
        forward: epoch.forward,
        thefts: epoch.thefts,
        retries: epoch.retries,
    };
    let step = epochs.len().div_ceil(EPOCHS_LISTED_MAX).max(1);
    Some(EpochList { epochs: epochs.iter().step_by(step).map(describe).collect() })
}

pub(crate) fn load_of(engine: &Engine) -> NodeLoad {
    let statistics = engine.statistics();
    NodeLoad {
        queries: statistics.load.jobs as u32,
        replays: statistics.load.replays as u32,
        summaries: statistics.load.summaries as u32,
        summary_bytes: statistics.load.summary_bytes.into(),
        reserved_memory_bytes: statistics.load.reserved_bytes.into(),
    }
}
