//! The linked graphs in the store.
//!
//! Each policy of a recording has a folder. Its object `state` is written last, and names the
//! manifest or says that the graph would be too large. All else in the folder is immutable.

use std::{collections::BTreeSet, fmt, sync::Arc, time::Duration};

use bytes::Bytes;
use contrail_graph::{Manifest, Read};
use contrail_query::Policy;
use contrail_recording::RecordingId;
use contrail_scheduler::{Failure, LinkOutcome};
use futures::{StreamExt, TryStreamExt, future::ready};
use moka::future::Cache;
use object_store::{ObjectStore, ObjectStoreExt, path::Path};
use serde::{Deserialize, Serialize};

use crate::{
    Library,
    graph_cache::PageCache,
    graph_reads::{GraphReads, Queue, ReadError, Wanted},
    with_causes,
};

/// What became of linking a recording under one policy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GraphState {
    Linked { manifest: String, manifest_bytes: u32, stored_bytes: u64 },
    TooLarge { reason: String },
}

pub(crate) struct Graphs {
    library: Arc<dyn Library>,
    opened: Cache<Key, Arc<Graph>>,
    pub(crate) reads: Arc<GraphReads>,
}

/// A graph whose manifest has been read.
#[derive(Debug)]
pub(crate) struct Graph {
    pub(crate) manifest: Manifest,
    pub(crate) name: String,
    pub(crate) bytes: u32,
}

#[derive(Debug)]
pub(crate) enum Lookup {
    Linked(Arc<Graph>),
    Absent,
    /// It is too large, or has no place, or the store does not say.
    Unknown,
}

type Key = (RecordingId, Policy);

const STATE: &str = "state";
/// A graph that was deleted is noticed at once by its missing blocks. This bounds only the memory.
const OPENED_FOR: Duration = Duration::from_secs(600);
/// No object of a graph is near this size, and an executor asks for far less at once.
const READ_BYTES_MAX: u64 = 128 << 20;

impl GraphState {
    /// A state that cannot be understood counts as none, and is overwritten by the next linking.
    pub async fn read(
        store: &dyn ObjectStore,
        policy: Policy,
    ) -> Result<Option<GraphState>, Failure> {
        match async { store.get(&path(policy, STATE)).await?.bytes().await }.await {
            Ok(text) => Ok(serde_json::from_slice(&text).ok()),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(Failure::Unavailable(with_causes(&error))),
        }
    }
}

impl Graphs {
    pub(crate) fn new(library: Arc<dyn Library>, memory_bytes: u64, cache: PageCache) -> Graphs {
        // A decoded manifest is a few times the size of its bytes.
        let opened = Cache::builder().max_capacity(memory_bytes).time_to_idle(OPENED_FOR);
        Graphs {
            library,
            opened: opened.weigher(|_, graph: &Arc<Graph>| graph.bytes.saturating_mul(4)).build(),
            reads: Arc::new(GraphReads::new(cache)),
        }
    }

    pub(crate) async fn look_up(&self, id: RecordingId, policy: Policy) -> Lookup {
        if let Some(graph) = self.opened.get(&(id, policy)).await {
            return Lookup::Linked(graph);
        }
        let (name, bytes) = match self.read_state(id, policy).await {
            Ok(Some(GraphState::Linked { manifest, manifest_bytes, .. })) => {
                (manifest, manifest_bytes)
            }
            Ok(None) if self.store(id).is_ok() => return Lookup::Absent,
            _ => return Lookup::Unknown,
        };
        let whole = Read { name: name.clone(), offset: 0, len: bytes, is_shared: true };
        let Ok(encoded) = self.read((id, policy), &[whole], Queue::Narrow).await else {
            return Lookup::Unknown;
        };
        let Some(manifest) = encoded.and_then(|encoded| Manifest::decode(&name, &encoded).ok())
        else {
            self.discard(id, policy, &name).await;
            return Lookup::Absent;
        };
        let graph = Arc::new(Graph { manifest, name, bytes });
        self.opened.insert((id, policy), graph.clone()).await;
        Lookup::Linked(graph)
    }

    pub(crate) async fn read_state(
        &self,
        id: RecordingId,
        policy: Policy,
    ) -> Result<Option<GraphState>, Failure> {
        let Ok(store) = self.store(id) else { return Ok(None) };
        GraphState::read(&*store, policy).await
    }

    /// The bytes of the reads, one after another. `None` if an object is missing or too short.
    pub(crate) async fn read(
        &self,
        (id, policy): Key,
        reads: &[Read],
        queue: Queue,
    ) -> Result<Option<Bytes>, String> {
        let Some(wanted) = wanted((id, policy), reads) else { return Ok(None) };
        match self.reads.read(&self.store(id)?, &wanted, queue).await {
            Ok(bytes) => Ok(Some(bytes.into())),
            Err(ReadError::Missing) => Ok(None),
            Err(ReadError::Unavailable(reason)) => Err(reason),
        }
    }

    /// A failure is left for the read itself to find.
    pub(crate) async fn prefetch(&self, key: Key, reads: &[Read], queue: Queue) {
        if let Some((store, wanted)) = self.store(key.0).ok().zip(wanted(key, reads)) {
            _ = self.reads.prefetch(&store, &wanted, queue).await;
        }
    }

    pub(crate) async fn write(
        &self,
        id: RecordingId,
        policy: Policy,
        name: &str,
        bytes: Bytes,
    ) -> Result<(), String> {
        let written = self.store(id)?.put(&path(policy, name), bytes.into()).await;
        written.map(drop).map_err(|error| with_causes(&error))
    }

    /// Makes the outcome the folder's state, unless another planner's graph is there already.
    pub(crate) async fn publish(
        &self,
        id: RecordingId,
        policy: Policy,
        outcome: LinkOutcome,
    ) -> Result<(), String> {
        let (state, objects) = match outcome {
            LinkOutcome::Linked { manifest, manifest_bytes, stored_bytes, objects } => {
                (GraphState::Linked { manifest, manifest_bytes, stored_bytes }, objects)
            }
            LinkOutcome::TooLarge { reason } => (GraphState::TooLarge { reason }, Vec::new()),
        };
        let earlier = self.read_state(id, policy).await.map_err(|failure| failure.to_string())?;
        if matches!(earlier, Some(GraphState::Linked { .. })) {
            return Ok(());
        }
        let text = serde_json::to_vec(&state).expect("it has only plain fields");
        self.write(id, policy, STATE, text.into()).await?;
        let kept = objects.iter().map(String::as_str).chain([STATE]).map(|name| path(policy, name));
        // What is left over only takes room, and goes when the recording does.
        _ = self.delete_all_but(id, policy, kept.collect()).await;
        Ok(())
    }

    /// Deletes the graph with this manifest, which is damaged, unless another has replaced it.
    pub(crate) async fn discard(&self, id: RecordingId, policy: Policy, damaged: &str) {
        tracing::warn!(recording = %id, %policy, "discarding a damaged or outdated graph");
        self.opened.invalidate(&(id, policy)).await;
        if let Ok(Some(GraphState::Linked { manifest, .. })) = self.read_state(id, policy).await
            && manifest == damaged
            && let Ok(store) = self.store(id)
        {
            // The other objects go when the next graph is published.
            _ = store.delete(&path(policy, STATE)).await;
        }
    }

    pub(crate) async fn delete(&self, id: RecordingId, policy: Policy) -> Result<(), Failure> {
        self.opened.invalidate(&(id, policy)).await;
        self.delete_all_but(id, policy, BTreeSet::new()).await.map_err(Failure::Unavailable)
    }

    pub(crate) async fn close(&self, id: RecordingId, policy: Policy) {
        self.opened.invalidate(&(id, policy)).await;
    }

    pub(crate) fn forget_cached(&self) {
        self.opened.invalidate_all();
        self.reads.cache.clear();
    }

    async fn delete_all_but(
        &self,
        id: RecordingId,
        policy: Policy,
        kept: BTreeSet<Path>,
    ) -> Result<(), String> {
        let store = self.store(id)?;
        let all = store.list(Some(&folder(policy))).map_ok(|object| object.location);
        let unwanted = all.try_filter(move |path| ready(!kept.contains(path))).boxed();
        let deleted = store.delete_stream(unwanted).try_for_each(|_| ready(Ok(())));
        deleted.await.map_err(|error| with_causes(&error))
    }

    fn store(&self, id: RecordingId) -> Result<Arc<dyn ObjectStore>, String> {
        self.library.graph_store(id).ok_or_else(|| "this recording has no place for a graph".into())
    }
}

impl fmt::Debug for Graphs {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Graphs").finish_non_exhaustive()
    }
}

/// `None` if no graph could satisfy the reads.
fn wanted((id, policy): Key, reads: &[Read]) -> Option<Vec<Wanted>> {
    let bytes: u64 = reads.iter().map(|read| u64::from(read.len)).sum();
    if bytes > READ_BYTES_MAX || reads.iter().any(|read| read.offset > u32::MAX.into()) {
        return None;
    }
    let wanted = reads.iter().map(|Read { name, offset, len, is_shared }| Wanted {
        object: Arc::new((id, path(policy, name))),
        bytes: *offset..offset + u64::from(*len),
        is_shared: *is_shared,
    });
    Some(wanted.collect())
}

fn folder(policy: Policy) -> Path {
    Path::from(format!("graphs/{policy}"))
}

/// A `..` in the name is escaped, so no name leads out of the folder.
fn path(policy: Policy, name: &str) -> Path {
    Path::from(format!("{}/{name}", folder(policy)))
}
