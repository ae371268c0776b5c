//! The lengths of a growing run share summaries and graphs, and each still has its own answers.

use std::{
    collections::BTreeSet,
    io,
    ops::ControlFlow,
    sync::{Arc, mpsc},
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use contrail_engine::{BlobId, Config, Engine, Library, NodeId, QueryId, Source, Transport};
use contrail_oracle::Plan;
use contrail_query::{Policy, Query, Range, Selector, Term, canonical_text};
use contrail_recording::{
    Error, Lineage, MANIFEST_NAME, Messages, Notice, Options, Recording, RecordingId,
    TrafficReader, record_continuously,
};
use contrail_testkit::{Guest, random_query};
use futures::{executor::block_on, future::join_all};
use object_store::{ObjectStore, ObjectStoreExt, memory::InMemory, prefix::PrefixStore};
use tokio::task::block_in_place;

use crate::{answer, config, link};

const INSTRUCTIONS: u64 = 20_000;
const LENGTHS_MIN: usize = 8;

/// The lengths of one run, the shortest first, with their graphs.
struct Run {
    guest: Guest,
    lengths: Vec<(Recording, Lineage)>,
    graphs: Arc<InMemory>,
}

impl Run {
    /// A recorder skips the lengths that fall due while it saves another, so some runs have too few.
    fn record(seed: u64) -> Arc<Run> {
        let runs = (0..).map(|attempt| Run::try_recording(seed << 32 | attempt));
        runs.into_iter().find(|run| run.lengths.len() >= LENGTHS_MIN).unwrap().into()
    }

    fn try_recording(seed: u64) -> Run {
        let (guest, store) = (Guest::random(seed, INSTRUCTIONS), Arc::new(InMemory::new()));
        let (sender, saved) = mpsc::channel();
        let mut traffic = TrafficReader::new(io::Cursor::new(guest.traffic.clone())).unwrap();
        let messages = std::iter::from_fn(|| {
            std::thread::sleep(Duration::from_micros(200));
            traffic.read_message().unwrap()
        });
        let source = store.clone();
        let listener = move |_: Notice<'_>| {
            sender.send(block_on(Recording::open(Arc::new(source.fork()))).unwrap()).unwrap();
        };
        let options = Options::checkpoint_every(INSTRUCTIONS / 20);
        let (traffic, go_on) = (&mut Messages::new(messages), &mut |_| ControlFlow::Continue(()));
        record_continuously(store, &guest.elf, traffic, &options, go_on, Box::new(listener))
            .unwrap();
        let mut lengths = Vec::<(Recording, Lineage)>::new();
        for length in saved.try_iter() {
            let lineage = match lengths.last() {
                None => Lineage::first([7; 32], length.manifest()),
                Some((last, lineage)) => lineage.next(last.facts().instructions, length.manifest()),
            };
            lengths.push((length, lineage));
        }
        Run { guest, lengths, graphs: Arc::default() }
    }

    fn start(self: &Arc<Run>, config: Config) -> Engine {
        let config = Config { cache_bytes: 1 << 30, ..config };
        Engine::start(NodeId(0), config, self.clone(), self.clone()).unwrap()
    }

    fn find(&self, id: RecordingId) -> &(Recording, Lineage) {
        self.lengths.iter().find(|(length, _)| length.id() == id).unwrap()
    }
}

#[async_trait]
impl Library for Run {
    async fn open(&self, id: RecordingId, _: contrail_engine::Asker) -> Result<Recording, Error> {
        Ok(self.find(id).0.clone())
    }

    async fn lineage(&self, id: RecordingId) -> Option<Lineage> {
        Some(self.find(id).1)
    }

    fn graph_store(&self, id: RecordingId) -> Option<Arc<dyn ObjectStore>> {
        Some(Arc::new(PrefixStore::new(self.graphs.clone(), id.to_string())))
    }
}

#[async_trait]
impl Transport for Run {
    fn send(&self, _: NodeId, _: Bytes, _: BTreeSet<NodeId>) {
        unreachable!("there are no other nodes");
    }

    async fn read_blob(
        &self,
        _: NodeId,
        _: BlobId,
        _: Option<u32>,
        _: u64,
    ) -> io::Result<Option<Bytes>> {
        unreachable!("there are no other nodes");
    }
}

/// Returns whether the answer came from a graph.
async fn check(engine: &Engine, length: &Recording, query: &Query) -> bool {
    let (text, reads_graph) = answer(engine, rand::random(), length, query).await;
    let (plan, mut expected) = (Plan::new(length, query).await.unwrap(), String::new());
    let mut gather = |rows: &[_], _| {
        expected += &canonical_text(rows);
        ControlFlow::Continue(())
    };
    block_in_place(|| plan.run(1 << 30, &mut gather)).unwrap();
    assert!(text == expected, "{:?}: {}", length.facts(), query.to_json());
    reads_graph
}

fn first_outputs(count: u64) -> Query {
    let events = Range { first: 0, last: count - 1 };
    let sinks = Selector { terms: vec![Term { events, ..Term::EVERYTHING }] };
    Query { sinks, ..Query::default() }
}

/// The first query leaves summaries that pass over the ends of the shorter lengths.
#[tokio::test(flavor = "multi_thread")]
async fn queries_and_links_of_all_lengths_at_once_give_each_its_own_answer() {
    for seed in 0..6 {
        let run = Run::record(seed);
        let engine = run.start(config(2, (seed % 2 == 1).then_some(3333)));
        let (history, everything) = (run.guest.history(), Query::default());
        check(&engine, &run.lengths.last().unwrap().0, &everything).await;
        let ask = async |(number, (length, _)): (u64, &(Recording, Lineage))| {
            let random = random_query(seed << 8 | number, &history);
            check(&engine, length, &everything).await;
            check(&engine, length, &Query { policy: everything.policy, ..random }).await;
        };
        for some in run.lengths.rchunks(3) {
            join_all((0..).zip(some).map(ask)).await;
        }
        for some in run.lengths.rchunks(2).take(2) {
            join_all(some.iter().map(|(length, _)| link(&engine, length, everything.policy))).await;
            join_all((0..).zip(some).map(ask)).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_followed_run_is_replayed_once_and_not_by_its_queries() {
    const STRIDE: u64 = 500;
    let run = Run::record(0);
    let engine = run.start(config(2, Some(STRIDE)));
    for (length, lineage) in &run.lengths {
        let instructions = length.facts().instructions.0;
        if let Some(mut run) = engine.follow(length.id(), Policy::Data).await.unwrap() {
            run.next().await.unwrap();
        }
        if lineage.previous.0 / STRIDE < instructions / STRIDE {
            assert_eq!(engine.statistics().instructions_logged, instructions);
        }
        check(&engine, length, &Query::default()).await;
        assert!(engine.statistics().instructions_logged <= instructions);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn queries_link_only_milestones_and_read_their_graphs_where_those_suffice() {
    let is_past_milestone = |run: &Run, (length, lineage): &(Recording, Lineage)| {
        (1..length.facts().outputs).contains(&run.find(lineage.milestone.id).0.facts().outputs)
    };
    let mut runs = (0..).map(Run::record);
    let run = runs.find(|run| run.lengths.iter().any(|one| is_past_milestone(run, one))).unwrap();
    let (length, lineage) = run.lengths.iter().find(|one| is_past_milestone(&run, one)).unwrap();
    let milestone = &run.find(lineage.milestone.id).0;
    let outputs = milestone.facts().outputs;
    let engine = run.start(config(2, None));

    assert!(!check(&engine, length, &Query::default()).await);
    let missing_graph = async || {
        let run = engine.admit(QueryId(0), length.id(), Query::default(), Source::GraphIfLinked);
        run.await.unwrap().missing_graph()
    };
    assert_eq!(missing_graph().await, Some(milestone.id()));
    crate::link(&engine, milestone, Policy::Data).await;
    assert!(check(&engine, length, &first_outputs(outputs)).await);
    assert!(!check(&engine, length, &first_outputs(outputs + 1)).await);
    assert_eq!(missing_graph().await, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_length_is_answered_though_its_folder_has_grown_since_it_was_opened() {
    let run = block_in_place(|| Run::record(0));
    let (opened, newest) = (&run.lengths[1].0, &run.lengths.last().unwrap().0);
    let query = Query::from_json(br#"{"policy": "table"}"#).unwrap();
    let ask = async || {
        let engine = Engine::local(config(2, None), opened.clone(), None).unwrap();
        answer(&engine, 0, opened, &query).await.0
    };
    let before = ask().await;
    let chunks = newest.manifest().chunks().into_iter().map(|chunk| chunk.name());
    for name in chunks.chain([MANIFEST_NAME.into()]) {
        let object = newest.store().get(&name.as_str().into()).await.unwrap();
        opened.store().put(&name.into(), object.bytes().await.unwrap().into()).await.unwrap();
    }
    assert_eq!(ask().await, before);
}
