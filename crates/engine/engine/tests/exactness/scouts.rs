//! Narrow queries with nothing prepared, on runs that are far shorter than those that are scouted unasked.

use std::collections::BTreeMap;

use contrail_engine::{Choice, Config, Engine, PlanStatus, Progress, QueryId, Source};
use contrail_machine::{InstructionCount, Memory};
use contrail_query::{Grain, Observed, Policy, Query, Range, Selector, Term, canonical_text};
use contrail_recording::{Options, Recording, TrafficReader, record_in_memory};
use contrail_testkit::{Guest, older_recording, scatter_elf};
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::runtime::Runtime;

use crate::config;

struct Answered {
    text: String,
    progress: Progress,
}

fn engine(recording: &Recording, cores: u32) -> Engine {
    let config = Config { scout_from_instructions: 0, ..config(cores, None) };
    Engine::local(config, recording.clone(), None).unwrap()
}

async fn ask(engine: &Engine, recording: &Recording, query: &Query) -> Answered {
    let id = QueryId(rand::random());
    let mut run =
        engine.admit(id, recording.id(), query.clone(), Source::GraphIfLinked).await.unwrap();
    let mut sets = Vec::new();
    while let Some(block) = run.next().await.unwrap() {
        sets.extend_from_slice(block.bytes());
    }
    let text = String::from_utf8(contrail_query::sets::to_text(&sets).unwrap()).unwrap();
    Answered { text, progress: run.monitor().progress() }
}

fn oracle(recording: &Recording, query: &Query) -> String {
    let mut replay = recording.replay_from(InstructionCount(0), Memory::new().unwrap()).unwrap();
    let end = recording.facts().instructions;
    canonical_text(&contrail_oracle::rows(query, |pass| replay.run(end, pass).unwrap()))
}

/// Two in three have sparse flows.
fn random_recording(random: &mut StdRng) -> Recording {
    let mut guest = Guest::random(random.random(), 6000);
    if random.random_ratio(2, 3) {
        guest.elf = scatter_elf(random.random());
    }
    let every = random.random_range(60..1500);
    let options =
        Options { map_instructions: every.try_into().ok(), ..Options::checkpoint_every(every) };
    let mut traffic = TrafficReader::new(&guest.traffic[..]).unwrap();
    let messages = std::iter::from_fn(|| traffic.read_message().unwrap());
    record_in_memory(&guest.elf, messages, &options).unwrap()
}

/// From a few inputs, or to a few outputs, or to some of the state.
fn narrow_query(recording: &Recording, policy: Policy, random: &mut StdRng) -> Query {
    let (facts, grain) =
        (recording.facts(), [Grain::Byte, Grain::Event][random.random_range(0..2)]);
    let mut query = Query { policy, grain, ..Query::default() };
    let count = random.random_range(1..=3);
    let mut few_of = |events: u64| {
        let mut one = || Range::only(random.random_range(0..events.max(1)));
        Selector { terms: (0..count).map(|_| Term { events: one(), ..Term::EVERYTHING }).collect() }
    };
    let (sources, sinks) = (few_of(facts.inputs), few_of(facts.outputs));
    let at = InstructionCount(random.random_range(0..facts.instructions.0.max(1)));
    match random.random_range(0..5) {
        0 | 1 => query.sources = sources,
        2 | 3 => query.sinks = sinks,
        _ => {
            query.observed =
                Observed::state(at, &[], &[Range { first: 0x12_0000, last: 0x12_0020 }])
        }
    }
    query
}

/// For each method, how many answers that have rows came from it.
async fn check(recording: &Recording, random: &mut StdRng, counts: &mut BTreeMap<&str, u32>) {
    for policy in Policy::ALL {
        let (query, cores) = (narrow_query(recording, policy, random), random.random_range(1..6));
        let Answered { text, progress } = ask(&engine(recording, cores), recording, &query).await;
        assert!(
            text == oracle(recording, &query),
            "{:?}: {}",
            PlanStatus::of(&progress).choice,
            query.to_json()
        );
        assert_ne!(
            PlanStatus::of(&progress).choice,
            Some(Choice::SummariesForFailedScouts),
            "{}",
            query.to_json()
        );
        if let Some(choice) = PlanStatus::of(&progress).choice.filter(|_| !text.is_empty()) {
            *counts.entry(choice.method()).or_default() += 1;
        }
    }
}

#[test]
fn scouts_equal_the_oracle_under_every_policy_and_dense_flows_turn_to_summaries() {
    let mut counts = BTreeMap::new();
    Runtime::new().unwrap().block_on(async {
        for seed in 0..60 {
            let random = &mut StdRng::seed_from_u64(seed);
            check(&random_recording(random), random, &mut counts).await;
        }
    });
    assert!(counts["scouts"] > 30 && counts["summaries"] > 3, "{counts:?}");
}

#[test]
fn recordings_of_formats_1_and_2_are_answered_by_scouts() {
    for format in [1, 2] {
        let (random, mut counts) = (&mut StdRng::seed_from_u64(format.into()), BTreeMap::new());
        let recording = Recording::open_folder(&older_recording(format)).unwrap();
        Runtime::new().unwrap().block_on(async {
            for _ in 0..8 {
                check(&recording, random, &mut counts).await;
            }
        });
        assert!(counts.contains_key("scouts"), "format {format}: {counts:?}");
    }
}
