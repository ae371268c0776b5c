//! Making a graph the folder's own, and deleting graphs.
//!
//! Several links of one graph can run at once, and the store has no conditional write. So the last
//! `state` to be written wins, and each publisher first leaves a *notice*, which it removes when it
//! is done. Only then does it *sweep*: it lists the folder, reads `state`, and deletes what that does
//! not need, unless the listing has another's notice.
//!
//! That deletes nothing that `state` will ever name. A publisher writes only if it has found no graph,
//! so its notice is older than the graph of any sweeper. Either it has written by the time that the
//! sweeper reads `state`, or its notice was there all through the listing.

use std::{
    collections::BTreeSet,
    time::{Duration, SystemTime},
};

use contrail_plans::{LinkOutcome, SAVED_FOLDER};
use contrail_query::Policy;
use contrail_recording::RecordingId;
use contrail_scheduler::Failure;
use futures::{StreamExt, TryStreamExt, future::ready, stream};
use object_store::{ObjectMeta, ObjectStore, path::Path};

use super::{Graph, Graphs, Key, Lookup, folder, path, unavailable};
use crate::{GraphState, graph_state::STATE};

const NOTICES: &str = "publishing";
/// A notice of this age is that of a publisher that has died. An object of this age is taken not to
/// be that of a running link, which would otherwise notice its loss and begin again.
const ABANDONED_AFTER: Duration = Duration::from_secs(3600);

impl Graphs {
    /// Makes the outcome the folder's state, unless another link's graph is there already. It is
    /// [`Failure::Graph`] if some of the outcome's objects have been deleted.
    pub(crate) async fn publish(&self, key: Key, outcome: LinkOutcome) -> Result<(), Failure> {
        let notice = format!("{NOTICES}/{:032x}", rand::random::<u128>());
        self.write(key.0, key.1, &notice, "publishing".into()).await?;
        let written = self.write_state(key, outcome).await;
        // What is left over only takes room, and goes with the next graph or with the recording.
        if self.delete_objects(key, vec![path(key.1, &notice)]).await.is_ok() && written.is_ok() {
            _ = self.sweep(key).await;
        }
        written
    }

    /// Discards the graph unless the store has all its objects now, whatever this node has read before.
    pub(crate) async fn discard_if_incomplete(&self, key: Key) {
        self.close(key.0, key.1).await;
        if let Lookup::Linked(graph) = self.look_up(key.0, key.1).await
            && let Ok(listed) = self.list(key).await
            && !has_all(key, &listed, graph.objects())
        {
            self.discard(key.0, key.1, &graph.name).await;
        }
    }

    /// Deletes the graph with this manifest, which is damaged, unless another has replaced it.
    pub(crate) async fn discard(&self, id: RecordingId, policy: Policy, damaged: &str) {
        tracing::warn!(recording = %id, %policy, "discarding a damaged graph");
        self.close(id, policy).await;
        if let Ok(Some(GraphState::Linked { manifest, .. })) = self.read_state(id, policy).await
            && manifest == damaged
        {
            // The other objects go when the next graph is published.
            _ = self.delete_objects((id, policy), vec![path(policy, STATE)]).await;
        }
    }

    /// A link runs only while there is no state, and must then keep what it has written so far.
    pub(crate) async fn delete(&self, key: Key) -> Result<(), Failure> {
        let has_state = self.read_state(key.0, key.1).await?.is_some();
        let (state, mut listed) = (path(key.1, STATE), self.list(key).await?);
        let now = SystemTime::now();
        listed
            .retain(|object| object.location != state && (has_state || is_abandoned(object, now)));
        self.delete_objects(key, vec![state]).await?;
        self.close(key.0, key.1).await;
        self.delete_objects(key, listed.into_iter().map(|object| object.location).collect()).await
    }

    /// Deletes what links have saved on their way. One that still needs any of it begins again.
    pub(crate) async fn delete_saved(&self, key: Key) -> Result<(), Failure> {
        let (listed, folder) = (self.list(key).await?, path(key.1, SAVED_FOLDER));
        let locations = listed.into_iter().map(|object| object.location);
        self.delete_objects(key, locations.filter(|it| it.prefix_matches(&folder)).collect()).await
    }

    /// Of all that is in the graph's folder.
    pub(crate) async fn list_names(&self, key: Key) -> Result<Vec<String>, Failure> {
        let prefix = format!("{}/", folder(key.1));
        let name =
            |object: &ObjectMeta| Some(object.location.as_ref().strip_prefix(&prefix)?.to_owned());
        Ok(self.list(key).await?.iter().filter_map(name).collect())
    }

    pub(crate) async fn delete_named(&self, key: Key, names: &[String]) -> Result<(), Failure> {
        self.delete_objects(key, names.iter().map(|name| path(key.1, name)).collect()).await
    }

    async fn write_state(&self, key: Key, outcome: LinkOutcome) -> Result<(), Failure> {
        let (state, objects) = match outcome {
            LinkOutcome::Linked { manifest, manifest_bytes, stored_bytes, objects } => {
                (GraphState::Linked { manifest, manifest_bytes, stored_bytes }, objects)
            }
            LinkOutcome::TooLarge { reason } => (GraphState::TooLarge { reason }, Vec::new()),
        };
        let is_complete = has_all(key, &self.list(key).await?, objects.into_iter());
        if self.read_state(key.0, key.1).await?.is_some() {
            return Ok(());
        } else if !is_complete {
            return Err(Failure::Graph("some of it was deleted while it was being linked".into()));
        }
        let text = state.encode(key, self.trust);
        self.write(key.0, key.1, STATE, text.into()).await
    }

    async fn sweep(&self, key: Key) -> Result<(), Failure> {
        let (listed, state) = (self.list(key).await?, path(key.1, STATE));
        // This is the store's clock, which need not agree with ours.
        let Some(now) = listed.iter().find(|object| object.location == state) else {
            return Ok(());
        };
        let (now, notices) = (now.last_modified.into(), path(key.1, NOTICES));
        if listed.iter().any(|it| it.location.prefix_matches(&notices) && !is_abandoned(it, now)) {
            return Ok(());
        }
        let mut kept = BTreeSet::from([state]);
        match self.read_state(key.0, key.1).await? {
            Some(GraphState::Linked { manifest, manifest_bytes, .. }) => {
                let graph = self.read_manifest(key, manifest, manifest_bytes).await?;
                kept.extend(graph.objects().map(|name| path(key.1, &name)));
            }
            Some(GraphState::TooLarge { .. }) => {}
            None => return Ok(()),
        }
        let locations = listed.into_iter().map(|object| object.location);
        self.delete_objects(key, locations.filter(|path| !kept.contains(path)).collect()).await
    }

    async fn list(&self, (id, policy): Key) -> Result<Vec<ObjectMeta>, Failure> {
        let listing = self.store(id).map_err(Failure::Unavailable)?.list(Some(&folder(policy)));
        listing.try_collect().await.map_err(unavailable)
    }

    async fn delete_objects(&self, (id, _): Key, paths: Vec<Path>) -> Result<(), Failure> {
        delete_all(&*self.store(id).map_err(Failure::Unavailable)?, paths).await
    }
}

impl Graph {
    pub(crate) fn objects(&self) -> impl Iterator<Item = String> {
        let volumes = self.volumes.iter().map(|volume| volume.name.clone());
        self.manifest.objects().chain(volumes).chain([self.name.clone()])
    }
}

/// An object that is gone already counts as deleted.
pub(crate) async fn delete_all(store: &dyn ObjectStore, paths: Vec<Path>) -> Result<(), Failure> {
    let outcomes = store.delete_stream(stream::iter(paths).map(Ok).boxed());
    let mut errors = outcomes.filter_map(|outcome| match outcome {
        Ok(_) | Err(object_store::Error::NotFound { .. }) => ready(None),
        Err(error) => ready(Some(unavailable(error))),
    });
    errors.next().await.map_or(Ok(()), Err)
}

fn has_all(
    (_, policy): Key,
    listed: &[ObjectMeta],
    mut names: impl Iterator<Item = String>,
) -> bool {
    let present = BTreeSet::from_iter(listed.iter().map(|object| &object.location));
    names.all(|name| present.contains(&path(policy, &name)))
}

fn is_abandoned(object: &ObjectMeta, now: SystemTime) -> bool {
    now.duration_since(object.last_modified.into()).is_ok_and(|age| age > ABANDONED_AFTER)
}
