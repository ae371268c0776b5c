//! What the web page shows of work in progress. It is gathered only when somebody asks, and a node
//! that is slow to answer is left out.

use std::collections::HashMap;

use contrail_api::{ApiError, EpochList, EpochProgress, LoadPage, LoadedNode, NodeLoad};
use contrail_engine::{Engine, EpochView, NodeId, QueryId};
use contrail_peers::Member;
use futures::future::join_all;
use tokio::time::timeout;

use super::{INSPECTION_TIMEOUT, Queries};

/// More than a screen has pixels across.
const EPOCHS_LISTED_MAX: usize = 4096;
/// How many nodes one request asks, so that no node ever talks to all the others.
const NODES_PER_PAGE: usize = 32;

impl Queries {
    pub(crate) async fn epochs_anywhere(&self, id: QueryId) -> Result<EpochList, ApiError> {
        let Some(owner) = self.query_store.read(id).await?.owner else {
            return Ok(EpochList::default());
        };
        if self.attempt(id).is_some() {
            return Ok(self.epochs_here(id));
        }
        let call =
            timeout(INSPECTION_TIMEOUT, self.parts.dialer.epochs(&owner.peer, id.to_string()));
        Ok(call.await.ok().and_then(Result::ok).unwrap_or_default())
    }

    pub(super) fn epochs_here(&self, id: QueryId) -> EpochList {
        let named = |member: &Member| (NodeId(member.peer.id.0), member.view.name.clone());
        let names: HashMap<_, _> =
            self.parts.roster.with_known(|members| members.into_iter().map(named).collect());
        epochs_of(&self.parts.engine, id, |node| names.get(&node).map_or("gone", String::as_str))
    }

    pub(crate) async fn loads(&self, after: Option<String>) -> Result<LoadPage, ApiError> {
        let mut members = self.parts.roster.everyone().await.map_err(crate::stored::unavailable)?;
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

pub(super) fn epochs_of<'a>(
    engine: &Engine,
    id: QueryId,
    name_of: impl Fn(NodeId) -> &'a str,
) -> EpochList {
    let describe = |epoch: &EpochView| EpochProgress {
        first_instruction: epoch.span.start.0.into(),
        instructions: epoch.span.len().into(),
        instructions_done: epoch.instructions_replayed.into(),
        worker: name_of(epoch.worker).into(),
        sealed: epoch.sealed,
        reused: epoch.reused,
        backward: epoch.backward,
        forward: epoch.forward,
        thefts: epoch.thefts,
        retries: epoch.retries,
    };
    let epochs = engine.epochs(id);
    let step = epochs.len().div_ceil(EPOCHS_LISTED_MAX).max(1);
    EpochList { epochs: epochs.iter().step_by(step).map(describe).collect() }
}

pub(crate) fn load_of(engine: &Engine) -> NodeLoad {
    let statistics = engine.statistics();
    NodeLoad {
        queries: statistics.load.queries as u32,
        replays: statistics.load.epochs_replaying as u32,
        summaries: statistics.load.epochs_sealed as u32,
        summary_bytes: statistics.load.summary_bytes.into(),
        summary_bytes_in_memory: statistics.summary_bytes_in_memory.into(),
    }
}
