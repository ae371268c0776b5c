//! Narrow queries that stream blocks, on runs whose summaries would fit anywhere.

use contrail_engine::{Choice, Config, Engine, PlanStatus, QueryId, Source};
use contrail_machine::{Channel, InstructionCount, Time};
use contrail_query::{Grain, Observed, Policy, Query, Range};
use contrail_recording::{Message, Options, Recording, record_in_memory};
use contrail_testkit::{Guest, echo_elf, random_query};
use proptest::prelude::*;
use tokio::runtime::Runtime;

use crate::{config, oracle, record};

/// The text, and how it was found.
async fn ask(config: Config, recording: &Recording, query: &Query) -> (String, Option<Choice>) {
    let engine = Engine::local(config, recording.clone(), None).unwrap();
    let mut run =
        engine.admit(QueryId(0), recording.id(), query.clone(), Source::Replay).await.unwrap();
    let mut sets = Vec::new();
    while let Some(block) = run.next().await.unwrap() {
        sets.extend_from_slice(block.bytes());
    }
    let text = String::from_utf8(contrail_query::sets::to_text(&sets).unwrap()).unwrap();
    (text, PlanStatus::of(&run.monitor().progress()).choice)
}

fn observed() -> impl Strategy<Value = Observed> {
    let state = |at| Observed::state(InstructionCount(at), &[Range::ALL], &[]);
    let branches = |(first, len)| Observed::branches(Range { first, last: first + len });
    prop_oneof![
        4 => Just(Observed::Outputs),
        1 => (0..5000_u64).prop_map(state),
        1 => (0..4000_u64, 0..300_u64).prop_map(branches),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, max_shrink_iters: 16, ..Default::default() })]

    #[test]
    fn blocks_equal_the_oracle_under_every_policy(
        seed: u64,
        stride in prop::option::of(20..3000_u64),
        checkpoint_every in 100..4000_u64,
        cores in 1..6_u32,
        observed in observed(),
    ) {
        let guest = Guest::random(seed, 4000).with_random_look_ups(seed);
        let (recording, history) = (record(&guest, checkpoint_every), guest.history());
        let config = Config { summary_bytes_per_query: 0, ..config(cores, stride) };
        Runtime::new().unwrap().block_on(async {
            for (number, policy) in (0..).zip(Policy::ALL) {
                let mut query = Query { policy, ..random_query(seed.wrapping_add(number), &history) };
                if observed != Observed::Outputs {
                    (query.observed, query.sinks) = (observed.clone(), Query::default().sinks);
                }
                let (text, choice) = ask(config.clone(), &recording, &query).await;
                assert!(text == oracle(&guest, &query), "seed {seed}: {}", query.to_json());
                // At the grain of bytes it may have too many seeds.
                let is_narrow = query.grain == Grain::Event && !text.is_empty();
                assert!(!is_narrow || choice == Some(Choice::BlocksForLackOfDisk), "{choice:?}");
            }
        });
    }
}

#[test]
fn a_query_turns_to_blocks_once_its_first_summaries_show_that_all_would_be_too_many() {
    let guest = Guest::random(1, 40_000);
    let recording = record(&guest, 1000);
    let first_inputs = br#"{"sources": [{"events": [0, 9]}], "grain": "event"}"#;
    let query = Query::from_json(first_inputs).unwrap();
    let expected = oracle(&guest, &query);
    Runtime::new().unwrap().block_on(async {
        for (summary_bytes_per_query, method) in [(100, "blocks"), (1 << 30, "summaries")] {
            let config = Config { summary_bytes_per_query, ..config(2, Some(1000)) };
            let (text, choice) = ask(config, &recording, &query).await;
            assert!(text == expected && !text.is_empty());
            assert_eq!(choice.map(Choice::method), Some(method));
        }
    });
}

/// A long run's sources are counted in a sample of its index, which misses the one client.
#[test]
fn blocks_that_meet_too_many_sources_give_way_to_summaries() {
    const BEFORE: usize = 9 << 18;
    const SOURCES: usize = 6000;
    let on = |channel, count| {
        std::iter::repeat_n(
            Message { time: Time(0), channel: Channel(channel), bytes: vec![0] },
            count,
        )
    };
    let others = |count: usize| on(1, count / 2).zip(on(1000, count / 2)).flat_map(<[_; 2]>::from);
    let messages = others(BEFORE).chain(on(777, SOURCES)).chain(others(11 << 18));
    let recording = record_in_memory(&echo_elf(1), messages, &Options::default()).unwrap();
    let query = Query::from_json(br#"{"sources": [{"channels": [777, 777]}]}"#).unwrap();
    let config = Config { summary_bytes_per_query: 0, ..config(2, None) };
    let (text, choice) = Runtime::new().unwrap().block_on(ask(config, &recording, &query));
    assert!(
        text == String::from_iter((BEFORE..BEFORE + SOURCES).map(|at| format!("{at}\t{at}\n")))
    );
    assert_eq!(choice, Some(Choice::SummariesForFailedBlocks));
}
