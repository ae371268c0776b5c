//! The engine equals the oracle on random programs, queries and cuts.

use std::path::Path;

use contrail_engine::{Config, Engine, Progress, QueryId};
use contrail_query::{Query, Row};
use contrail_recording::{Options, Recording, TrafficReader, record_in_memory};
use contrail_testkit::{FUNNEL_HALF, Guest, funnel_elf, random_query};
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
        cores_per_query: 800,
        epoch_instructions,
    }
}

fn record(guest: &Guest, checkpoint_every: u64) -> Recording {
    let mut traffic = TrafficReader::new(&guest.traffic[..]).unwrap();
    let messages = std::iter::from_fn(|| traffic.read_message().unwrap());
    record_in_memory(&guest.elf, messages, &Options::checkpoint_every(checkpoint_every)).unwrap()
}

fn oracle(guest: &Guest, query: &Query) -> Vec<Row> {
    contrail_oracle::rows(query, |pass| _ = guest.run(pass))
}

async fn answer(
    engine: &Engine,
    id: u64,
    recording: &Recording,
    query: &Query,
) -> (Vec<Row>, Progress) {
    let mut run = engine.admit(QueryId(id.into()), recording.id(), query.clone()).await.unwrap();
    let mut rows = Vec::new();
    while let Some(more) = run.next().await.unwrap() {
        rows.extend(more);
    }
    let progress = *run.progress().borrow();
    (rows, progress)
}

/// The queries share an engine, so later ones also reuse and work around earlier ones' epochs.
fn check(seed: u64, instructions: u64, checkpoint_every: u64, config: Config) {
    let guest = Guest::random(seed, instructions);
    let (history, recording) = (guest.history(), record(&guest, checkpoint_every));
    Runtime::new().unwrap().block_on(async {
        let engine = Engine::alone(config, recording.clone()).unwrap();
        for number in 0..QUERIES_PER_GUEST {
            let query = random_query(seed.wrapping_add(number), &history);
            let (rows, _) = answer(&engine, number, &recording, &query).await;
            assert!(rows == oracle(&guest, &query), "seed {seed}: {}", query.to_json());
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
        let engine = Engine::alone(config(8, Some(FUNNEL_HALF)), recording.clone()).unwrap();
        assert!(answer(&engine, 0, &recording, &query).await.0 == oracle(&guest, &query));
        assert!(engine.statistics().phases.iter().any(|phase| phase.name == "help"));
    });
}

fn files_under(folder: &Path) -> Vec<std::path::PathBuf> {
    let epochs = folder.read_dir().unwrap().map(|entry| entry.unwrap().path());
    epochs.flat_map(|epoch| epoch.read_dir().unwrap()).map(|file| file.unwrap().path()).collect()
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
            let engine = Engine::alone(config, recording.clone()).unwrap();
            assert!(answer(&engine, 0, &recording, &query).await.0 == expected);
            engine.save().unwrap();
            engine.statistics().instructions_logged
        })
    };

    let cold = instructions_logged();
    assert_eq!(instructions_logged(), 0);
    for file in files_under(cache.path()) {
        let mut bytes = std::fs::read(&file).unwrap();
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
        std::fs::write(file, bytes).unwrap();
    }
    assert_eq!(instructions_logged(), cold);
    assert_eq!(instructions_logged(), 0);

    // What another edition saved is sound by its hash, and must be removed unread.
    let saved = || std::fs::read_dir(cache.path()).unwrap().map(|entry| entry.unwrap().path());
    for folder in Vec::from_iter(saved()) {
        let foreign = folder.to_str().unwrap().replace(contrail_engine::EDITION, "other");
        std::fs::rename(&folder, foreign).unwrap();
    }
    assert_eq!(instructions_logged(), cold);
    assert!(saved().all(|folder| !folder.to_str().unwrap().contains("-other-")));
}
