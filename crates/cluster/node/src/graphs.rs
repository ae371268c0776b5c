//! A recording's linked graphs, as the API describes them.

use std::collections::HashSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use contrail_api::{
    ApiError, ErrorCode, Graph, GraphList, GraphState, QueryState, QueryStatus, Token,
};
use contrail_catalog::{Catalog, Entry};
use contrail_engine::GraphState as Stored;
use contrail_query::Policy;
use contrail_recording::RecordingId;
use futures::future::{OptionFuture, try_join_all};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::Node;
use crate::queries::api_error;
use crate::service::Service;
use crate::stored::unavailable;
use crate::streams::Announced;

/// Before each look at a link that has been asked for, in milliseconds. A short link ends within them.
const LINK_PAUSES: [u64; 4] = [20, 40, 80, 110];
/// How long linking that was refused waits before it asks again.
const BUSY_PAUSE: Duration = Duration::from_secs(5);
/// With that pause, these outlast five minutes without etcd.
const ANNOUNCEMENTS_MAX: usize = 60;
/// A save's reply waits no longer to learn whether the run has readers.
const ANNOUNCEMENT_AWAITED_FOR: Duration = Duration::from_millis(250);
/// Graphs are outdated only by an upgrade, and a look costs a request for each policy of each recording.
const OUTDATED_GRAPHS_PERIOD: Duration = Duration::from_secs(3600);
const OUTDATED_GRAPHS_KEY: &str = "/contrail/graphs/cleaner";

/// The uploads, by user and recording, that wait to be linked.
#[derive(Debug, Default)]
pub(crate) struct AwaitedLinks(Mutex<HashSet<(String, RecordingId)>>);

impl AwaitedLinks {
    /// A manifest may be sent any number of times, and its repeats must not each wait.
    async fn unless_awaited(&self, user: &str, id: RecordingId, link: impl Future<Output = ()>) {
        let key = (user.to_owned(), id);
        if self.0.lock().unwrap().insert(key.clone()) {
            link.await;
            self.0.lock().unwrap().remove(&key);
        }
    }
}

/// Has it linked, and returns without waiting for that. True if it is a length of a run whose graph has readers.
pub(crate) async fn link_saved(node: &Arc<Node>, token: Token, entry: &Entry) -> bool {
    let (node, entry, (sender, has_readers)) = (node.clone(), entry.clone(), oneshot::channel());
    tokio::spawn(async move {
        let announced = announce_saved(&node, &entry).await;
        _ = sender.send(announced == Some(Announced::Run { has_readers: true }));
        if announced == Some(Announced::NoRun) {
            link_uploaded(node, token, entry).await;
        }
    });
    timeout(ANNOUNCEMENT_AWAITED_FOR, has_readers).await == Ok(Ok(true))
}

/// Under the policies that the settings name. If this fails, the first query links the recording.
async fn link_uploaded(node: Arc<Node>, token: Token, entry: Entry) {
    let link = async {
        for &policy in &node.link_on_upload {
            link_when_there_is_room(&node, &token, entry.length.id, policy).await;
        }
    };
    node.awaited_links.unless_awaited(&token.user, entry.length.id, link).await;
}

/// `None` if etcd keeps not saying.
async fn announce_saved(node: &Node, entry: &Entry) -> Option<Announced> {
    for _ in 0..ANNOUNCEMENTS_MAX {
        match node.streams.announce_saved(entry).await {
            Ok(announced) => return Some(announced),
            Err(error) => tracing::info!(%error, "cannot announce a saved recording"),
        }
        sleep(BUSY_PAUSE).await;
    }
    None
}

async fn link_when_there_is_room(node: &Node, token: &Token, id: RecordingId, policy: Policy) {
    let began = crate::queries::unix_milliseconds();
    while node.tokens.stops_work(&token.id, &token.user, began).await != Ok(true) {
        let Err(error) = node.queries.link_upload(token, id, policy).await else { return };
        if !matches!(error.code, ErrorCode::Busy | ErrorCode::Unavailable) {
            return tracing::info!(user = token.user, %error, "cannot link an upload");
        }
        sleep(BUSY_PAUSE).await;
    }
}

/// Takes turns with the other nodes at deleting the graphs of earlier formats. Never returns.
pub(crate) async fn keep_deleting_outdated_graphs(catalog: Catalog) {
    loop {
        sleep(OUTDATED_GRAPHS_PERIOD.mul_f64(rand::random_range(0.1..0.3))).await;
        let turn = async {
            if catalog.take_turn(OUTDATED_GRAPHS_KEY, OUTDATED_GRAPHS_PERIOD).await? {
                for id in catalog.recordings_with_derived().await? {
                    for policy in Policy::ALL {
                        if Stored::delete_if_outdated(&*catalog.derived_store(&id), policy).await? {
                            tracing::info!(recording = %id, %policy, "deleted a graph of an earlier format");
                        }
                    }
                }
            }
            anyhow::Ok(())
        };
        if let Err(error) = turn.await {
            tracing::warn!(%error, "cannot look for graphs of earlier formats now");
        }
    }
}

pub(crate) async fn list_graphs(
    service: &dyn Service,
    id: RecordingId,
) -> Result<GraphList, ApiError> {
    let describe = async |policy| {
        // A link stores its graph before it ends, so in this order one of the two is seen.
        let link = service.running_link(id, policy).await?;
        let link = OptionFuture::from(link.map(|link| service.status(link))).await.transpose()?;
        let stored = service.engine().graph(id, policy).await.map_err(api_error)?;
        Ok::<_, ApiError>(match link {
            Some(link) if stored.is_none() && link.state == QueryState::Running => {
                describe_link(policy, link)
            }
            _ if stored.is_some() => describe_graph(policy, stored),
            _ => describe_stream(service, id, policy).await?,
        })
    };
    Ok(GraphList { graphs: try_join_all(Policy::ALL.map(describe)).await? })
}

/// Starts a link if one is needed, and watches it for a moment.
pub(crate) async fn link_graph(
    service: &dyn Service,
    token: &Token,
    id: RecordingId,
    policy: Policy,
) -> Result<Graph, ApiError> {
    let streamed = describe_stream(service, id, policy).await?;
    if streamed.state == GraphState::Linked {
        return Ok(streamed);
    }
    if let Some(mut link) = service.link(token, id, policy).await? {
        let (link_id, mut pauses) = (link.id.parse().expect("it was an ID"), LINK_PAUSES.iter());
        while link.state == QueryState::Running {
            let Some(&pause) = pauses.next() else { return Ok(describe_link(policy, link)) };
            sleep(Duration::from_millis(pause)).await;
            link = service.status(link_id).await?;
        }
        if let Some(error) = link.error {
            service.check_exists(id).await?;
            // The revoked token may be another's, and a repeat then begins the caller's own link.
            let is_revoked = error.code == contrail_api::ErrorCode::Forbidden;
            return Err(if is_revoked { unavailable(error.message) } else { error });
        }
    }
    match service.engine().graph(id, policy).await.map_err(api_error)? {
        None => Err(unavailable("the graph has just been deleted")),
        stored => Ok(describe_graph(policy, stored)),
    }
}

/// For a graph that is not being linked.
pub fn describe_graph(policy: Policy, stored: Option<Stored>) -> Graph {
    let (state, stored_bytes, reason) = match stored {
        None => (GraphState::Absent, None, None),
        Some(Stored::Linked { stored_bytes, .. }) => {
            (GraphState::Linked, Some(stored_bytes.into()), None)
        }
        Some(Stored::TooLarge { reason }) => (GraphState::TooLarge, None, Some(reason)),
    };
    let policy = policy.name().into();
    Graph {
        policy,
        state,
        stored_bytes,
        reason,
        link: None,
        user: None,
        progress: None,
        follower: None,
    }
}

/// For a recording that has no graph of its own.
async fn describe_stream(
    service: &dyn Service,
    id: RecordingId,
    policy: Policy,
) -> Result<Graph, ApiError> {
    let (absent, streams) = (describe_graph(policy, None), service.streams());
    let status = OptionFuture::from(streams.map(|streams| streams.status(id, policy))).await;
    let Some(status) = status.transpose().map_err(unavailable)?.flatten() else {
        return Ok(absent);
    };
    let (state, stored_bytes) = match status {
        _ if status.has_length => (GraphState::Linked, Some(status.follower.stored_bytes)),
        _ if status.is_linking => (GraphState::Linking, None),
        _ => (GraphState::Absent, None),
    };
    Ok(Graph { state, stored_bytes, follower: Some(status.follower), ..absent })
}

fn describe_link(policy: Policy, QueryStatus { id, user, progress, .. }: QueryStatus) -> Graph {
    let (link, user) = (Some(id), Some(user));
    Graph { state: GraphState::Linking, link, user, progress, ..describe_graph(policy, None) }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use futures::FutureExt;

    use super::*;

    #[test]
    fn only_the_first_of_a_users_equal_uploads_waits_for_its_link() {
        let (awaited, id) = (AwaitedLinks::default(), RecordingId::of(b"manifest"));
        let waits = |user| awaited.unless_awaited(user, id, pending()).now_or_never().is_none();
        awaited.unless_awaited("eve", id, async {}).now_or_never().unwrap();
        assert_eq!(["eve", "eve", "ann"].map(waits), [true, false, true]);
    }
}
