//! Every plan of passes gives the oracle's answer, on random programs, queries and cuts.

use contrail_machine::{InstructionCount, Span};
use contrail_passes::{
    Helpers, InTurn, Leg, Pass, Threads,
    stages::{Context, in_sequence},
};
use contrail_query::{Grain, Policy, Query, Range, Row, Selector, Term, canonical_text};
use contrail_summary::{Logger, Summary};
use contrail_testkit::{FUNNEL_HALF, Guest, funnel_elf, random_query};
use proptest::prelude::*;
use rand::{Rng, SeedableRng, rngs::StdRng};

const PLANS: [&[Pass]; 3] = [&[Pass::Backward], &[Pass::Forward], &[Pass::Prune, Pass::Forward]];
const WHOLE_RUN: Span = Span { start: InstructionCount(0), end: InstructionCount(u64::MAX) };

fn summaries(guest: &Guest, policy: Policy, mut stride: impl FnMut() -> u64) -> Vec<Summary> {
    let ((mut machine, mut world), mut logger) = (guest.start(), Logger::new());
    let mut summaries = Vec::new();
    loop {
        let cut = InstructionCount(machine.cpu.instructions.0 + stride());
        logger.begin(&machine, policy, &contrail_query::Observed::Outputs, 1 << 30);
        let Ok(end) = machine.run(cut, &mut world, &mut logger);
        summaries.push(logger.seal(machine.cpu.instructions));
        if end.is_some() {
            return summaries;
        }
    }
}

fn answer(base: Context<'_>, plan: &[Pass], summaries: &[Summary], random: &mut StdRng) -> String {
    let passes: Vec<_> = plan.iter().map(|&pass| Context { pass, ..base }).collect();
    let mut text = Vec::new();
    in_sequence(&passes, summaries, &mut || random.random_ratio(1, 3), &mut text).unwrap();
    String::from_utf8(text).unwrap()
}

fn context<'a>(query: &'a Query, helpers: &'a dyn Helpers) -> Context<'a> {
    Context { query, pass: Pass::Forward, seeds: WHOLE_RUN, is_trail: false, helpers }
}

fn oracle(guest: &Guest, query: &Query) -> Vec<Row> {
    contrail_oracle::rows(query, |pass| _ = guest.run(pass))
}

fn check(seed: u64, instructions: u64, longest_stride: u64, helpers: &dyn Helpers) {
    let (guest, random) = (Guest::random(seed, instructions), &mut StdRng::seed_from_u64(seed));
    let (history, policy) = (guest.history(), Policy::ALL[seed as usize % Policy::ALL.len()]);
    let summaries = summaries(&guest, policy, || random.random_range(1..=longest_stride));
    for number in 0..6 {
        let query = Query { policy, ..random_query(seed.wrapping_add(number), &history) };
        let expected = canonical_text(&oracle(&guest, &query));
        for plan in PLANS {
            let text = answer(context(&query, helpers), plan, &summaries, random);
            assert!(text == expected, "seed {seed}, {plan:?}: {}", query.to_json());
        }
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
        let text = answer(trail, PLANS[2], &summaries, random);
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
        let text =
            answer(context(&query, &threads), plan, &summaries, &mut StdRng::seed_from_u64(0));
        assert!(text == expected, "{plan:?}");
    }
}
