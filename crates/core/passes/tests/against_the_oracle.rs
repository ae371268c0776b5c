//! Every plan of passes gives the oracle's answer, on random programs, queries and cuts.

mod common;
mod ends;

use contrail_machine::{InstructionCount, Memory, Span};
use contrail_passes::{
    Helpers, InTurn, Leg, Pass, Threads,
    stages::{Context, in_sequence},
};
use contrail_query::{Grain, Observed, Policy, Query, Range, Selector, Term, canonical_text};
use contrail_summary::{Logger, Summary};
use contrail_testkit::{FUNNEL_HALF, Guest, funnel_elf, random_query};
use contrail_workload::Workload;
use proptest::prelude::*;
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::common::{WHOLE_RUN, context, epochs, extent, oracle};

const PLANS: [&[Pass]; 3] = [&[Pass::Backward], &[Pass::Forward], &[Pass::Prune, Pass::Forward]];

fn summaries(guest: &Guest, policy: Policy, stride: impl FnMut() -> u64) -> Vec<Summary> {
    epochs(guest, policy, stride, Logger::seal)
}

/// `seeds` are the spans of the sources and of the sinks.
fn answer(
    base: Context<'_>,
    plan: &[Pass],
    seeds: [Span; 2],
    summaries: &[Summary],
    random: &mut StdRng,
) -> String {
    let context =
        |&pass: &Pass| Context { pass, seeds: seeds[usize::from(!pass.is_forward())], ..base };
    let passes: Vec<_> = plan.iter().map(context).collect();
    let mut text = Vec::new();
    in_sequence(&passes, summaries, &mut || random.random_ratio(1, 3), &mut text).unwrap();
    String::from_utf8(text).unwrap()
}

fn check(seed: u64, instructions: u64, longest_stride: u64, helpers: &dyn Helpers) {
    let (guest, random) = (Guest::random(seed, instructions), &mut StdRng::seed_from_u64(seed));
    let (history, policy) = (guest.history(), Policy::ALL[seed as usize % Policy::ALL.len()]);
    let summaries = summaries(&guest, policy, || random.random_range(1..=longest_stride));
    for number in 0..6 {
        let query = Query { policy, ..random_query(seed.wrapping_add(number), &history) };
        let expected = canonical_text(&oracle(&guest, &query));
        let seeds =
            [extent(&query.sources, &history.inputs), extent(&query.sinks, &history.outputs)];
        for plan in PLANS {
            let text = answer(context(&query, helpers), plan, seeds, &summaries, random);
            assert!(text == expected, "seed {seed}, {plan:?}: {}", query.to_json());
        }
        ends::check_ends(&query, &expected, |query, pass| {
            answer(context(query, helpers), &[pass], seeds, &summaries, random)
        });
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 96, max_shrink_iters: 16, ..Default::default() })]

    #[test]
    fn with_cuts_anywhere(seed: u64, instructions in 100..20_000_u64, cuts in 1..30_u64, parts in 1..5_usize) {
        check(seed, instructions, 2 * instructions / cuts, &InTurn { parts });
    }

    #[test]
    fn with_summaries_of_an_instruction_or_two(seed: u64) {
        check(seed, 200, 2, &InTurn { parts: 2 });
    }

    #[test]
    fn the_legs_of_a_trail_meet_from_the_source_to_the_sink(seed: u64, stride in 5..400_u64) {
        let (guest, random) = (Guest::random(seed, 2000), &mut StdRng::seed_from_u64(seed));
        let all = Query { grain: Grain::Event, ..Query::default() };
        let Some(row) = oracle(&guest, &all).pop() else { return Ok(()) };
        let [sources, sinks] = [row.sources[0].first, row.sink]
            .map(|event| Selector { terms: vec![Term { events: Range::only(event), ..Term::EVERYTHING }] });
        let query = Query { sources, sinks, ..all };
        let summaries = summaries(&guest, query.policy, || stride);
        let trail = Context { is_trail: true, ..context(&query, &InTurn { parts: 1 }) };
        let text = answer(trail, PLANS[2], [WHOLE_RUN; 2], &summaries, random);
        let legs: Vec<Leg> = text.lines().map(|line| Leg::from_row(&line.parse().unwrap()).unwrap()).collect();
        prop_assert!(legs.iter().map(|leg| leg.span).eq(summaries.iter().map(|summary| summary.span)));
        prop_assert!(legs.windows(2).all(|pair| pair[0].to == pair[1].from));
        let history = guest.history();
        let source = history.inputs[row.sources[0].first as usize].instruction;
        let sink = history.outputs[row.sink as usize].instruction;
        for leg in legs {
            prop_assert_eq!(leg.to.is_some(), source < leg.span.end && leg.span.end <= sink);
        }
    }
}

/// Random guests are too small for real threads to share their work.
#[test]
fn with_a_wide_frontier_on_several_threads() {
    let (guest, query) = (Guest { elf: funnel_elf(), ..Guest::soup(0) }, Query::default());
    let summaries = summaries(&guest, query.policy, || FUNNEL_HALF);
    let (threads, expected) = (Threads::new(4).unwrap(), canonical_text(&oracle(&guest, &query)));
    for plan in PLANS {
        let text = answer(
            context(&query, &threads),
            plan,
            [WHOLE_RUN; 2],
            &summaries,
            &mut StdRng::seed_from_u64(0),
        );
        assert!(text == expected, "{plan:?}");
    }
}

/// Random guests are also too small for blocks that repeat, for sets of many leaves, and for heaps.
#[test]
fn on_every_built_in_guest() {
    const SUMMARIES: u64 = 5;
    let random = &mut StdRng::seed_from_u64(0);
    for guest in contrail_workload::Guest::ALL {
        let instructions = guest.fewest_instructions().max(InstructionCount(4_000_000));
        let recording =
            Workload::new(guest, instructions, 1).unwrap().record_in_memory().unwrap().recording;
        let (end, mut logger) = (recording.facts().instructions.0, Logger::new());
        let start = || recording.replay_from(InstructionCount(0), Memory::new().unwrap()).unwrap();
        let mut replay = start();
        let seal = |number: u64| {
            let cut = InstructionCount(end * number / SUMMARIES);
            logger.begin(replay.machine(), Policy::Data, &Observed::Outputs, 1 << 32);
            while replay.machine().cpu.instructions < cut {
                replay.run(cut, &mut logger).unwrap();
                logger.tidy().unwrap();
            }
            logger.seal(cut)
        };
        let summaries: Vec<Summary> = (1..=SUMMARIES).map(seal).collect();
        for (grain, parts) in [(Grain::Event, 3), (Grain::Byte, 1)] {
            let (query, helpers) = (Query { grain, ..Query::default() }, InTurn { parts });
            let rows = contrail_oracle::rows(&query, |pass| {
                start().run(InstructionCount(end), pass).unwrap()
            });
            let expected = canonical_text(&rows);
            for plan in PLANS {
                let text =
                    answer(context(&query, &helpers), plan, [WHOLE_RUN; 2], &summaries, random);
                assert!(text == expected, "{guest}, {grain:?}, {plan:?}");
            }
        }
    }
}
