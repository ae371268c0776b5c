//! Dense flows that move to summaries with hubs, and back.

use std::collections::BTreeMap;

use contrail_engine::{Choice, Config, Engine, PlanStatus, QueryId, Source};
use contrail_machine::InstructionCount;
use contrail_query::{Grain, Policy, Query, Range, Selector, Term, canonical_text};
use contrail_recording::Recording;
use contrail_testkit::Guest;
use contrail_workload::Workload;
use proptest::prelude::*;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::runtime::Runtime;

use crate::{config, oracle, record};

/// Runs of this length try hubs, and are too short for scouts.
const INSTRUCTIONS: u64 = 60_000;

fn start(recording: &Recording, cores: u32, stride: Option<u64>) -> Engine {
    let scout_from_instructions = 2 * recording.facts().instructions.0;
    let config = Config { scout_from_instructions, cache_bytes: 1 << 30, ..config(cores, stride) };
    Engine::local(config, recording.clone(), None).unwrap()
}

/// The text, and how it was found.
async fn ask(engine: &Engine, recording: &Recording, query: &Query) -> (String, Option<Choice>) {
    let id = QueryId(rand::random());
    let mut run = engine.admit(id, recording.id(), query.clone(), Source::Replay).await.unwrap();
    let mut sets = Vec::new();
    while let Some(block) = run.next().await.unwrap() {
        sets.extend_from_slice(block.bytes());
    }
    let text = String::from_utf8(contrail_query::sets::to_text(&sets).unwrap()).unwrap();
    (text, PlanStatus::of(&run.monitor().progress()).choice)
}

fn events(first: u64, count: u64) -> Selector {
    let events = Range { first, last: first + count - 1 };
    Selector { terms: vec![Term { events, ..Term::EVERYTHING }] }
}

/// Forward, backward, or backward with few enough sources to go forward.
fn narrow_query(recording: &Recording, random: &mut StdRng) -> Query {
    let (inputs, outputs) = (recording.facts().inputs, recording.facts().outputs);
    let early = events(random.random_range(0..inputs / 4), random.random_range(2..5));
    let late = events(outputs - 2 - random.random_range(0..outputs / 4), random.random_range(1..3));
    let (sources, sinks) = match random.random_range(0..3) {
        0 => (early, Selector::everything()),
        1 => (Selector::everything(), late),
        _ => (early, late),
    };
    let grain = if random.random() { Grain::Byte } else { Grain::Event };
    Query { sources, sinks, grain, ..Query::default() }
}

/// Several queries at once share an engine. Returns how many were answered for each reason.
fn check(seed: u64, stride: Option<u64>, cores: u32) -> BTreeMap<&'static str, u32> {
    let (guest, random) = (Guest::stirred(seed, INSTRUCTIONS), &mut StdRng::seed_from_u64(seed));
    let (recording, mut reasons) =
        (record(&guest, random.random_range(1000..9000)), BTreeMap::new());
    Runtime::new().unwrap().block_on(async {
        let engine = start(&recording, cores, stride);
        for policy in Policy::ALL {
            let queries = [(); 3].map(|()| Query { policy, ..narrow_query(&recording, random) });
            let asked = queries.iter().map(|query| ask(&engine, &recording, query));
            for (query, (text, choice)) in
                queries.iter().zip(futures::future::join_all(asked).await)
            {
                assert!(text == oracle(&guest, query), "seed {seed}: {}", query.to_json());
                *reasons.entry(choice.map_or("", Choice::reason)).or_default() += 1;
            }
        }
    });
    reasons
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 32, max_shrink_iters: 16, ..Default::default() })]

    #[test]
    fn hubs_equal_the_oracle_under_every_policy(
        seed: u64,
        stride in prop::option::of(500..9000_u64),
        cores in 1..6_u32,
    ) {
        check(seed, stride, cores);
    }
}

#[test]
fn some_of_those_queries_keep_their_hubs_and_some_give_them_up() {
    let all = Vec::from_iter((0..16).map(|seed| check(seed, Some(3000), 3)));
    for choice in [Choice::SummariesWithHubs, Choice::SummariesForMissedHubs] {
        let count: u32 = all.iter().filter_map(|reasons| reasons.get(choice.reason())).sum();
        assert!(count >= 3, "{choice:?}: {all:?}");
    }
}

#[test]
fn queries_with_different_sources_share_the_summaries_of_sqlite_under_index() {
    let workload =
        Workload::new(contrail_workload::Guest::Sqlite, InstructionCount(200_000_000), 1);
    let recording = workload.unwrap().record_in_memory().unwrap().recording;
    let (facts, memory) = (recording.facts(), || contrail_machine::Memory::new().unwrap());
    Runtime::new().unwrap().block_on(async {
        let (engine, mut logged) = (start(&recording, 2, None), Vec::new());
        for first in [facts.inputs / 4, facts.inputs / 3] {
            let (policy, grain) = (Policy::Index, Grain::Event);
            let query = Query { sources: events(first, 8), policy, grain, ..Query::default() };
            let rows = contrail_oracle::rows(&query, |pass| {
                let mut replay = recording.replay_from(InstructionCount(0), memory()).unwrap();
                replay.run(facts.instructions, pass).unwrap();
            });
            let (text, choice) = ask(&engine, &recording, &query).await;
            assert!(text == canonical_text(&rows) && !text.is_empty());
            assert_eq!(choice, Some(Choice::SummariesWithHubs));
            logged.push(engine.statistics().instructions_logged);
        }
        assert!(logged[1] - logged[0] < logged[0] / 2, "{logged:?}");
    });
}
