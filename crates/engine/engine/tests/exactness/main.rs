//! The engine equals the oracle on random programs, queries and cuts.

mod blocks;
mod ends;
mod growing;
mod hubs;
mod links;
mod questions;
mod room;
mod scouts;

use std::sync::Arc;

use contrail_engine::{Config, Engine, GraphState, Launcher, QueryId, Source, Trust};
use contrail_query::{Policy, Query, canonical_text};
use contrail_recording::{Options, Recording, TrafficReader, record_in_memory};
use contrail_testkit::{FUNNEL_HALF, Guest, funnel_elf, random_query};
use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt, memory::InMemory};
use proptest::prelude::*;
use tokio::runtime::Runtime;

const QUERIES_PER_GUEST: u64 = 8;

fn config(cores: u32, epoch_instructions: Option<u64>) -> Config {
    // The tests share one process, so the limit must not depend on what the others hold.
    let memory_bytes = 1 << 40;
    Config {
        cores,
        memory_bytes,
        cache: None,
        cache_bytes: 0,
        graph_cache_bytes: 1 << 20,
        trust: Trust::AnyWriter,
        cores_per_query: 800,
        epoch_instructions,
        scout_from_instructions: contrail_engine::SCOUT_FROM_INSTRUCTIONS,
        summary_bytes_per_query: u64::MAX,
        launcher: Launcher::Thread(contrail_engine::serve),
    }
}

fn record(guest: &Guest, checkpoint_every: u64) -> Recording {
    let mut traffic = TrafficReader::new(&guest.traffic[..]).unwrap();
    let messages = std::iter::from_fn(|| traffic.read_message().unwrap());
    record_in_memory(&guest.elf, messages, &Options::checkpoint_every(checkpoint_every)).unwrap()
}

fn oracle(guest: &Guest, query: &Query) -> String {
    canonical_text(&contrail_oracle::rows(query, |pass| _ = guest.run(pass)))
}

/// The text, and whether all of it came from a graph.
async fn answer(engine: &Engine, id: u64, recording: &Recording, query: &Query) -> (String, bool) {
    let (id, source) = (QueryId(id.into()), Source::GraphIfLinked);
    let mut run = engine.admit(id, recording.id(), query.clone(), source).await.unwrap();
    let mut text = Vec::new();
    while let Some(more) = run.next().await.unwrap() {
        text.extend_from_slice(more.bytes());
    }
    (
        String::from_utf8(contrail_query::sets::to_text(&text).unwrap()).unwrap(),
        run.monitor().reads_graph(),
    )
}

async fn link(engine: &Engine, recording: &Recording, policy: Policy) -> GraphState {
    let mut run = engine.admit_link(QueryId(rand::random()), recording.id(), policy).await.unwrap();
    assert_eq!(run.next().await, Ok(None));
    engine.graph(recording.id(), policy).await.unwrap().unwrap()
}

/// The queries share an engine, so later ones also reuse and work around earlier ones' epochs.
/// Each is asked before its policy is linked, and after.
fn check(seed: u64, instructions: u64, checkpoint_every: u64, config: Config) {
    let guest = Guest::random(seed, instructions).with_random_look_ups(seed);
    let (history, recording) = (guest.history(), record(&guest, checkpoint_every));
    let queries =
        (0..QUERIES_PER_GUEST).map(|number| random_query(seed.wrapping_add(number), &history));
    let queries =
        queries.flat_map(|query| [false, true].map(|ends| Query { ends, ..query.clone() }));
    let cases: Vec<_> = queries.map(|query| (oracle(&guest, &query), query)).collect();
    Runtime::new().unwrap().block_on(async {
        let engine =
            Engine::local(config, recording.clone(), Some(Arc::new(InMemory::new()))).unwrap();
        for is_linked in [false, true] {
            for (number, (expected, query)) in (0..).zip(&cases) {
                if is_linked {
                    link(&engine, &recording, query.policy).await;
                }
                let (text, reads_graph) = answer(&engine, number, &recording, query).await;
                assert!(text == *expected, "seed {seed}, linked {is_linked}: {}", query.to_json());
                assert!(expected.is_empty() || reads_graph == is_linked, "{}", query.to_json());
            }
        }
    });
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, max_shrink_iters: 16, ..Default::default() })]

    #[test]
    fn with_the_planners_cuts(seed: u64, instructions in 100..30_000_u64, checkpoints in 1..20_u64, cores in 1..6_u32) {
        check(seed, instructions, instructions / checkpoints, config(cores, None));
    }

    #[test]
    fn with_cuts_anywhere(seed: u64, stride in 20..3000_u64, checkpoint_every in 100..4000_u64) {
        check(seed, 4000, checkpoint_every, config(3, Some(stride)));
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 12, max_shrink_iters: 16, ..Default::default() })]

    #[test]
    fn with_epochs_of_one_instruction(seed: u64) {
        check(seed, 300, 100, config(3, Some(1)));
    }
}

/// Random guests are too small for a hop to be shared among threads, or for that to be given up.
#[test]
fn with_a_wide_frontier_whose_parts_repeat_each_others_work() {
    let guest = Guest { elf: funnel_elf(), ..Guest::soup(0) };
    let recording = record(&guest, FUNNEL_HALF);
    let query = Query::from_json(br#"{"grain": "byte"}"#).unwrap();
    Runtime::new().unwrap().block_on(async {
        let engine = Engine::local(config(8, Some(FUNNEL_HALF)), recording.clone(), None).unwrap();
        assert!(answer(&engine, 0, &recording, &query).await.0 == oracle(&guest, &query));
    });
}

#[test]
fn a_graph_with_any_object_missing_or_damaged_gives_the_right_answer_or_none_of_it() {
    let guest = Guest::random(1, 20_000);
    let (recording, query) =
        (record(&guest, 3000), Query::from_json(br#"{"grain": "byte"}"#).unwrap());
    let expected = oracle(&guest, &query);
    Runtime::new().unwrap().block_on(async {
        let linked = Arc::new(InMemory::new());
        let start =
            |store| Engine::local(config(2, Some(5000)), recording.clone(), Some(store)).unwrap();
        link(&start(linked.clone()), &recording, query.policy).await;
        let mut fallbacks = 0;
        for object in linked.list(None).try_collect::<Vec<_>>().await.unwrap() {
            for is_missing in [false, true] {
                let (store, path) = (Arc::new(linked.fork()), &object.location);
                let bytes = store.get(path).await.unwrap().bytes().await.unwrap();
                store.delete(path).await.unwrap();
                if !is_missing {
                    store.put(path, bytes.iter().map(|byte| byte ^ 1).collect()).await.unwrap();
                }
                let (text, reads_graph) = answer(&start(store), 0, &recording, &query).await;
                assert!(text == expected, "{path}");
                fallbacks += usize::from(!reads_graph);
            }
        }
        assert!(fallbacks >= 6, "only {fallbacks} of the faults were met");
    });
}

#[test]
fn a_node_that_knows_a_replaced_graph_reads_its_successor() {
    let guest = Guest::random(1, 20_000);
    let (recording, query) = (record(&guest, 3000), Query::from_json(b"{}").unwrap());
    Runtime::new().unwrap().block_on(async {
        let store: Arc<dyn ObjectStore> = Arc::new(InMemory::new());
        let [reader, linker] = [(); 2].map(|()| {
            Engine::local(config(2, None), recording.clone(), Some(store.clone())).unwrap()
        });
        link(&linker, &recording, query.policy).await;
        // This opens the graph, and reads none of its blocks.
        link(&reader, &recording, query.policy).await;
        linker.unlink(recording.id(), query.policy).await.unwrap();
        link(&linker, &recording, query.policy).await;
        assert!(answer(&reader, 0, &recording, &query).await == (oracle(&guest, &query), true));
    });
}

#[test]
fn a_link_whose_graph_is_deleted_before_it_has_ended_is_not_done() {
    let (recording, policy) = (record(&Guest::random(1, 20_000), 3000), Policy::Data);
    Runtime::new().unwrap().block_on(async {
        let (id, store) = (recording.id(), Arc::new(InMemory::new()));
        let engine = Engine::local(config(2, None), recording.clone(), Some(store)).unwrap();
        let mut run = engine.admit_link(QueryId(0), id, policy).await.unwrap();
        while engine.graph(id, policy).await.unwrap().is_none() {
            tokio::time::sleep(contrail_scheduler::TICK).await;
        }
        engine.unlink(id, policy).await.unwrap();
        assert!(run.next().await.is_err());
    });
}

#[test]
fn only_a_run_that_is_complete_is_said_to_have_no_epochs_left() {
    let (recording, query) = (record(&Guest::random(1, 20_000), 3000), Query::default());
    Runtime::new().unwrap().block_on(async {
        let engine = Engine::local(config(2, None), recording.clone(), None).unwrap();
        let admit = |id| engine.admit(QueryId(id), recording.id(), query.clone(), Source::Replay);
        let given_up = admit(0).await.unwrap().monitor();
        assert_eq!(given_up.epochs().await, None);
        let mut run = admit(1).await.unwrap();
        while run.next().await.unwrap().is_some() {}
        assert_eq!(run.monitor().epochs().await, Some(Vec::new()));
    });
}

#[test]
fn saved_summaries_spare_a_replay_and_damaged_ones_are_made_again() {
    let (guest, cache) = (Guest::random(1, 20_000), tempfile::tempdir().unwrap());
    let (recording, query) = (record(&guest, 3000), Query::from_json(b"{}").unwrap());
    let expected = oracle(&guest, &query);
    assert!(!expected.is_empty());
    let instructions_logged = || {
        Runtime::new().unwrap().block_on(async {
            let cache = Some(cache.path().to_owned());
            let config = Config { cache, cache_bytes: 1 << 30, ..config(2, Some(2000)) };
            let engine = Engine::local(config, recording.clone(), None).unwrap();
            assert!(answer(&engine, 0, &recording, &query).await.0 == expected);
            let logged = engine.statistics().instructions_logged;
            engine.shut_down().await;
            logged
        })
    };
    let saved = || {
        let paths = cache.path().read_dir().unwrap().map(|entry| entry.unwrap().path());
        Vec::from_iter(paths.filter(|path| path.extension().is_some_and(|one| one == "summary")))
    };

    let cold = instructions_logged();
    assert_eq!(instructions_logged(), 0);
    for file in saved() {
        let mut bytes = std::fs::read(&file).unwrap();
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
        std::fs::write(file, bytes).unwrap();
    }
    assert_eq!(instructions_logged(), cold);
    assert_eq!(instructions_logged(), 0);

    // A summary under the name of another passes the hash in that name, if that is changed to fit.
    let files = saved();
    let fields = |file: &std::path::Path| {
        Vec::from_iter(file.to_str().unwrap().rsplitn(2, '-').map(str::to_owned))
    };
    for (file, next) in files.iter().zip(files.iter().cycle().skip(1)) {
        let ([sealed_hash, _], [_, place]) = (&fields(file)[..], &fields(next)[..]) else {
            panic!()
        };
        std::fs::rename(file, format!("{place}-{sealed_hash}")).unwrap();
    }
    assert_eq!(instructions_logged(), cold);

    // What another edition saved is sound by its hash, and must be removed unread.
    for file in saved() {
        let foreign = file.to_str().unwrap().replace(contrail_engine::EDITION, "other");
        std::fs::rename(&file, foreign).unwrap();
    }
    assert_eq!(instructions_logged(), cold);
    assert!(saved().iter().all(|file| !file.to_str().unwrap().contains("/other-")));
}
