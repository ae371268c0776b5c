//! Links that overlap each other, or a deletion. Each request to the store takes one step of a paused clock.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use contrail_plans::LinkOutcome;
use contrail_query::Policy;
use contrail_recording::Recording;
use contrail_scheduler::Failure;
use futures::TryStreamExt;
use object_store::{
    ObjectStore, ObjectStoreExt,
    memory::InMemory,
    throttle::{ThrottleConfig, ThrottledStore},
};
use tokio::{runtime::Runtime, time::sleep};

use super::{Graphs, Key, folder, path};
use crate::{
    Engine, GraphState, Launcher, Local, QueryId, Trust,
    graph_cache::PageCache,
    graph_state::STATE,
    serve,
    task_tests::{config, recording},
};

const STEP: Duration = Duration::from_millis(10);
const POLICY: Policy = Policy::Data;

/// A link that has all but published its graph.
struct Link {
    objects: Vec<(String, Bytes)>,
    outcome: LinkOutcome,
}

/// A node, with the store that it shares with others.
struct Node {
    graphs: Graphs,
    key: Key,
    store: Arc<InMemory>,
}

impl Link {
    fn of(recording: &Recording) -> Link {
        Runtime::new().unwrap().block_on(async {
            let (store, id) = (Arc::new(InMemory::new()), recording.id());
            let config = config(Launcher::Thread(serve));
            let engine = Engine::local(config, recording.clone(), Some(store.clone())).unwrap();
            engine.admit_link(QueryId(0), id, POLICY).await.unwrap().next().await.unwrap();
            let Ok(Some(GraphState::Linked { manifest, manifest_bytes, stored_bytes })) =
                engine.graph(id, POLICY).await
            else {
                panic!("it was not linked")
            };
            let (names, mut objects) = (names_in(&store).await, Vec::new());
            for name in &names {
                let bytes = store.get(&path(POLICY, name)).await.unwrap().bytes().await.unwrap();
                objects.push((name.clone(), bytes));
            }
            let outcome =
                LinkOutcome::Linked { manifest, manifest_bytes, stored_bytes, objects: names };
            Link { objects, outcome }
        })
    }

    fn names(&self) -> Vec<String> {
        self.objects.iter().map(|(name, _)| name.clone()).collect()
    }

    async fn write_to(&self, store: &InMemory) {
        for (name, bytes) in &self.objects {
            store.put(&path(POLICY, name), bytes.clone().into()).await.unwrap();
        }
    }
}

impl Node {
    fn new(recording: &Recording, store: &Arc<InMemory>, steps_per_put: u32) -> Node {
        let slow = ThrottleConfig {
            wait_put_per_call: steps_per_put * STEP,
            wait_get_per_call: STEP,
            wait_list_per_call: STEP,
            wait_delete_per_call: STEP,
            ..ThrottleConfig::default()
        };
        let slow = Arc::new(ThrottledStore::new(store.clone() as Arc<dyn ObjectStore>, slow));
        let library = Arc::new(Local { recording: recording.clone(), graph_store: Some(slow) });
        let graphs = Graphs::new(library, Trust::AnyWriter, 1 << 20, PageCache::new("".into(), 0));
        Node { graphs, key: (recording.id(), POLICY), store: store.clone() }
    }

    async fn publish(&self, link: &Link) -> Result<(), Failure> {
        self.graphs.publish(self.key, link.outcome.clone()).await
    }

    /// Which of the links the state names. All of its objects must be there.
    async fn published<'a>(&self, links: &'a [Link]) -> Option<&'a Link> {
        let state = self.graphs.read_state(self.key.0, POLICY).await.unwrap()?;
        let GraphState::Linked { manifest, .. } = state else { panic!("it is too large") };
        let link = links.iter().find(|link| link.names().contains(&manifest)).unwrap();
        let present = names_in(&self.store).await;
        assert!(link.names().iter().all(|name| present.contains(name)), "the graph is broken");
        Some(link)
    }
}

async fn names_in(store: &InMemory) -> Vec<String> {
    let listed: Vec<_> = store.list(None).try_collect().await.unwrap();
    let start = folder(POLICY).as_ref().len() + 1;
    let names = listed.iter().map(|object| object.location.as_ref()[start..].to_owned());
    names.filter(|name| name != STATE).collect()
}

fn with_paused_clock(test: impl Future<Output = ()>) {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_time().start_paused(true).build().unwrap().block_on(test);
}

#[test]
fn two_links_that_publish_at_once_leave_one_whole_graph() {
    let recording = recording(1);
    let links = [Link::of(&recording), Link::of(&recording)];
    with_paused_clock(async {
        for (delay, slowness) in (0..40).flat_map(|delay| [(delay, 1), (delay, 3), (delay, 20)]) {
            let store = Arc::new(InMemory::new());
            let [one, other] = [slowness, 1].map(|steps| Node::new(&recording, &store, steps));
            links[0].write_to(&store).await;
            links[1].write_to(&store).await;
            let later = async {
                sleep(delay * STEP).await;
                other.publish(&links[1]).await
            };
            tokio::try_join!(one.publish(&links[0]), later).unwrap();
            let winner = one.published(&links).await.unwrap();
            assert_eq!(names_in(&store).await, winner.names(), "{delay}, {slowness}");
        }
    });
}

#[test]
fn a_deletion_during_a_link_leaves_a_whole_graph_or_none() {
    let recording = recording(1);
    let links = [Link::of(&recording)];
    with_paused_clock(async {
        for delay in 0..30 {
            let store = Arc::new(InMemory::new());
            let [linker, deleter] = [2, 1].map(|steps| Node::new(&recording, &store, steps));
            links[0].write_to(&store).await;
            let publish = async {
                sleep(10 * STEP).await;
                linker.publish(&links[0]).await
            };
            let delete = async {
                sleep(delay * STEP).await;
                deleter.graphs.delete(deleter.key).await
            };
            tokio::try_join!(publish, delete).unwrap();
            linker.published(&links).await;
        }
    });
}

#[test]
fn a_graph_that_lacks_an_object_is_neither_published_nor_said_to_be_linked() {
    let recording = recording(1);
    let links = [Link::of(&recording)];
    with_paused_clock(async {
        for name in links[0].names() {
            let store = Arc::new(InMemory::new());
            let node = Node::new(&recording, &store, 1);
            links[0].write_to(&store).await;
            node.publish(&links[0]).await.unwrap();
            node.graphs.look_up(node.key.0, POLICY).await;
            store.delete(&path(POLICY, &name)).await.unwrap();
            node.graphs.discard_if_incomplete(node.key).await;
            assert!(node.published(&links).await.is_none());
            assert!(matches!(node.publish(&links[0]).await, Err(Failure::Graph(_))));
        }
    });
}

#[test]
fn a_graph_of_an_earlier_format_is_deleted_but_not_a_link_that_has_begun_since() {
    let recording = recording(1);
    let (link, store) = (Link::of(&recording), Arc::new(InMemory::new()));
    Runtime::new().unwrap().block_on(async {
        let node = Node::new(&recording, &store, 0);
        let put =
            async |name, text: String| store.put(&path(POLICY, name), text.into()).await.unwrap();
        let state = GraphState::Linked {
            manifest: "old/manifest".into(),
            manifest_bytes: 3,
            stored_bytes: 6,
        };
        let state = String::from_utf8(state.encode(node.key, Trust::AnyWriter)).unwrap();
        let format = format!(r#""format":{}"#, contrail_graph::FORMAT_VERSION);
        put("old/manifest", "old".into()).await;
        put("segment/0", "old".into()).await;
        put(STATE, state.replace(&format, r#""format":8"#)).await;
        assert_eq!(node.graphs.read_state(node.key.0, POLICY).await, Ok(None));
        sleep(STEP).await;
        link.write_to(&store).await;

        assert_eq!(GraphState::delete_if_outdated(&*store, POLICY).await, Ok(true));
        assert_eq!(names_in(&store).await, link.names());
        assert!(store.head(&path(POLICY, STATE)).await.is_err());
        node.publish(&link).await.unwrap();
        assert_eq!(GraphState::delete_if_outdated(&*store, POLICY).await, Ok(false));
        assert!(node.published(&[link]).await.is_some());
    });
}
