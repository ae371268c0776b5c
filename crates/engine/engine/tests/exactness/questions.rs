//! Questions about the state and about branches, which share summaries with each other and with
//! ordinary queries.

use std::sync::Arc;

use contrail_engine::{Config, Engine};
use contrail_machine::InstructionCount;
use contrail_query::{Observed, Policy, Query, Range};
use contrail_testkit::{Guest, random_query};
use object_store::memory::InMemory;
use proptest::prelude::*;
use tokio::runtime::Runtime;

use crate::{answer, config, link, oracle, record};

fn keeping_summaries(stride: Option<u64>) -> Config {
    Config { cache_bytes: u64::MAX, ..config(3, stride) }
}

pub(super) fn state(at: u64) -> Observed {
    Observed::state(InstructionCount(at), &[Range::ALL], &[Range::ALL])
}

fn observed() -> impl Strategy<Value = Observed> {
    let branches = |(first, len)| Observed::branches(Range { first, last: first + len });
    prop_oneof![
        Just(Observed::Outputs),
        (0..5000_u64).prop_map(state),
        (0..4000_u64, 0..1000_u64).prop_map(branches),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, max_shrink_iters: 16, ..Default::default() })]

    #[test]
    fn in_any_order_and_at_once(
        seed: u64,
        stride in prop::option::of(200..3000_u64),
        questions in prop::collection::vec(observed(), 8),
    ) {
        let guest = Guest::random(seed, 4000).with_random_look_ups(seed);
        let (recording, history) = (record(&guest, 700), guest.history());
        let policy = random_query(seed, &history).policy;
        let queries = Vec::from_iter((0..).zip(questions).map(|(number, observed)| {
            let Query { sources, grain, .. } = random_query(seed.wrapping_add(number), &history);
            (number, Query { sources, observed, policy, grain, ..Query::default() })
        }));
        Runtime::new().unwrap().block_on(async {
            let engine = Engine::local(keeping_summaries(stride), recording.clone(), None).unwrap();
            for together in queries.chunks(2) {
                let check = async |(number, query): &(u64, Query)| {
                    let (text, _) = answer(&engine, *number, &recording, query).await;
                    assert!(text == oracle(&guest, query), "seed {seed}: {}", query.to_json());
                };
                futures::future::join_all(together.iter().map(check)).await;
            }
        });
    }

    #[test]
    fn from_a_graph_and_the_replay_of_its_last_segment(
        seed: u64,
        stride in 5..1500_u64,
        questions in prop::collection::vec(observed(), 12),
    ) {
        let guest = Guest::random(seed, 4000).with_random_look_ups(seed);
        let (recording, history, policy) = (record(&guest, 700), guest.history(), Policy::Table);
        Runtime::new().unwrap().block_on(async {
            let graphs = Arc::new(InMemory::new());
            let engine = Engine::local(config(3, Some(stride)), recording.clone(), Some(graphs)).unwrap();
            link(&engine, &recording, policy).await;
            for (number, observed) in (0..).zip(questions) {
                let Query { mut sources, grain, .. } = random_query(seed.wrapping_add(number), &history);
                sources.terms.extend((number % 2 == 0).then_some(contrail_query::Term::EVERYTHING));
                let query = Query { sources, observed, policy, grain, ..Query::default() };
                let (text, _) = answer(&engine, number, &recording, &query).await;
                assert!(text == oracle(&guest, &query), "seed {seed}: {}", query.to_json());
            }
        });
    }
}

/// A graph under another policy lacks the names of the values that only branches read.
#[test]
fn late_questions_read_a_graph_only_if_it_names_every_exit() {
    let guest = Guest::random(1, 40_000);
    let recording = record(&guest, 1000);
    let end = recording.facts().instructions.0;
    let branches = Observed::branches(Range { first: end / 2, last: end / 2 + 3000 });
    Runtime::new().unwrap().block_on(async {
        let graphs = Arc::new(InMemory::new());
        let engine = Engine::local(config(3, Some(1000)), recording.clone(), Some(graphs)).unwrap();
        for policy in [Policy::Table, Policy::Data] {
            link(&engine, &recording, policy).await;
            for (id, observed) in (0..).zip([state(end), state(end / 10 * 9), branches.clone()]) {
                let query = Query { observed, policy, ..Query::default() };
                let expected = (oracle(&guest, &query), policy == Policy::Table);
                assert!(!expected.0.is_empty());
                assert!(
                    answer(&engine, id, &recording, &query).await == expected,
                    "{policy}, {id}"
                );
            }
        }
    });
}

#[test]
fn later_questions_and_queries_replay_only_where_the_first_question_differs() {
    const STRIDE: u64 = 1000;
    let guest = Guest::random(1, 40_000);
    let recording = record(&guest, STRIDE);
    let end = recording.facts().instructions.0;
    let branches = Observed::branches(Range { first: end / 2, last: end / 2 + 100 });
    Runtime::new().unwrap().block_on(async {
        let engine =
            Engine::local(keeping_summaries(Some(STRIDE)), recording.clone(), None).unwrap();
        let mut logged = vec![0];
        for (id, observed) in
            (0..).zip([state(end), state(end / 10 * 9), branches, Observed::Outputs])
        {
            let query = Query { observed, ..Query::default() };
            assert!(answer(&engine, id, &recording, &query).await.0 == oracle(&guest, &query));
            logged.push(engine.statistics().instructions_logged);
        }
        let costs = Vec::from_iter(logged.array_windows().map(|[before, after]| after - before));
        assert!(costs[0] > end / 2 && costs[1..].iter().all(|&cost| cost < end / 10), "{costs:?}");
    });
}
