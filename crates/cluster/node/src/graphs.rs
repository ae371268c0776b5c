//! The engine's linked graphs, as the API describes them.

use std::sync::Arc;
use std::time::Duration;

use contrail_api::{Graph, GraphList, GraphState};
use contrail_engine::{Engine, Failure, LinkState};
use contrail_query::Policy;
use contrail_recording::RecordingId;
use futures::future::{join_all, try_join_all};
use tokio::time::sleep;

use crate::Node;
use crate::queries::describe_progress;

/// How long linking that was refused waits before it asks again.
pub(crate) const BUSY_WAIT_SECONDS: u32 = 5;
/// New lengths keep coming, so on a cluster that stays busy their waits must not pile up.
const FOLLOW_ATTEMPTS_MAX: usize = 12;

/// Under the policies that the settings name. If this fails, the first query links the recording.
/// A growing run is followed at every length, and linked only at its milestones.
pub(crate) async fn link_uploaded(node: Arc<Node>, id: RecordingId) {
    if node.link_on_upload.is_empty() {
        return;
    }
    let Ok(lineage) = node.storage.catalog.lineage(id).await else { return };
    if lineage.is_some() {
        join_all(node.link_on_upload.iter().map(|&policy| follow(&node, id, policy))).await;
    }
    if lineage.is_some_and(|lineage| lineage.milestone.id != id) {
        return;
    }
    for &policy in &node.link_on_upload {
        while node.queries.find_workers(id, policy).await.is_ok() {
            match node.engine.link(id, policy).await {
                Ok(LinkState::Linking(_)) => {}
                Err(Failure::Busy) => sleep(Duration::from_secs(BUSY_WAIT_SECONDS.into())).await,
                Ok(LinkState::Finished(_)) | Err(_) => break,
            }
        }
    }
}

/// If this fails, the first query that needs the length's new part replays it.
async fn follow(node: &Node, id: RecordingId, policy: Policy) {
    for _ in 0..FOLLOW_ATTEMPTS_MAX {
        if node.queries.find_workers(id, policy).await.is_ok() {
            match node.engine.follow(id, policy).await {
                Ok(()) => return,
                Err(Failure::Busy | Failure::Unavailable(_)) => {}
                Err(failure) => {
                    return tracing::info!(recording = %id, %policy, %failure, "cannot follow a run");
                }
            }
        }
        sleep(Duration::from_secs(BUSY_WAIT_SECONDS.into())).await;
    }
}

pub(crate) async fn list_graphs(engine: &Engine, id: RecordingId) -> Result<GraphList, Failure> {
    let describe = async |policy| {
        let linking =
            engine.link_monitor(id, policy).map(|monitor| LinkState::Linking(monitor.progress()));
        let finished = engine.graph(id, policy).await?.map(LinkState::Finished);
        Ok::<_, Failure>(describe_link(policy, finished.or(linking)))
    };
    Ok(GraphList { graphs: try_join_all(Policy::ALL.map(describe)).await? })
}

pub fn describe_link(policy: Policy, link: Option<LinkState>) -> Graph {
    let (policy, state) = (policy.name().into(), GraphState::Absent);
    let graph = Graph { policy, state, stored_bytes: None, reason: None, progress: None };
    match link {
        None => graph,
        Some(LinkState::Linking(progress)) => {
            let progress = Some(describe_progress(&progress, Duration::ZERO));
            Graph { state: GraphState::Linking, progress, ..graph }
        }
        Some(LinkState::Finished(contrail_engine::GraphState::Linked { stored_bytes, .. })) => {
            Graph { state: GraphState::Linked, stored_bytes: Some(stored_bytes.into()), ..graph }
        }
        Some(LinkState::Finished(contrail_engine::GraphState::TooLarge { reason })) => {
            Graph { state: GraphState::TooLarge, reason: Some(reason), ..graph }
        }
    }
}
