//! Passes over blocks give the oracle's answer, on random programs, queries and cuts.

mod common;
mod ends;

use contrail_machine::{Event, InstructionCount, Memory, Span};
use contrail_passes::{
    InTurn, Pass, Threads,
    stages::Context,
    streaming::{self, Error, STRANDS_MAX, Sweeper},
};
use contrail_query::{Grain, Observed, Policy, Query, Range, Selector, Term, canonical_text};
use contrail_summary::{Blocks, Logger};
use contrail_testkit::{FUNNEL_HALF, Guest, funnel_elf, random_query};
use contrail_workload::Workload;
use proptest::prelude::*;
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::common::{WHOLE_RUN, context, epochs, extent, oracle};

const PASSES: [Pass; 2] = [Pass::Backward, Pass::Forward];

fn blocks(guest: &Guest, policy: Policy, stride: impl FnMut() -> u64) -> Vec<Blocks> {
    epochs(guest, policy, stride, Logger::make_blocks)
}

fn answer(context: &Context<'_>, epochs: &[Blocks], epochs_per_interval: usize) -> String {
    let (mut intervals, mut text) =
        (Vec::from_iter(epochs.chunks(epochs_per_interval)), Vec::new());
    if !context.pass.is_forward() {
        intervals.reverse();
    }
    streaming::in_sequence(context, intervals, &mut text).unwrap();
    String::from_utf8(text).unwrap()
}

fn check(seed: u64, instructions: u64, longest_stride: u64) {
    let (guest, random) = (Guest::random(seed, instructions), &mut StdRng::seed_from_u64(seed));
    let (history, helpers) = (guest.history(), InTurn { parts: 2 });
    for (number, policy) in (0..).zip(Policy::ALL) {
        let epochs = blocks(&guest, policy, || random.random_range(1..=longest_stride));
        let mut query = Query { policy, ..random_query(seed.wrapping_add(number), &history) };
        let bytes = |events: &[Event]| events.iter().map(|event| event.len as usize).sum::<usize>();
        if bytes(&history.inputs).max(bytes(&history.outputs)) > STRANDS_MAX / 4 {
            query.grain = Grain::Event;
        }
        let expected = canonical_text(&oracle(&guest, &query));
        let seeds =
            [extent(&query.sinks, &history.outputs), extent(&query.sources, &history.inputs)];
        for (pass, seeds) in PASSES.into_iter().zip(seeds) {
            let context = Context { pass, seeds, ..context(&query, &helpers) };
            let text = answer(&context, &epochs, random.random_range(1..=4));
            assert!(text == expected, "seed {seed}, {pass:?}: {}", query.to_json());
        }
        ends::check_ends(&query, &expected, |query, pass| {
            let seeds = seeds[usize::from(pass.is_forward())];
            let context = Context { pass, seeds, ..context(query, &helpers) };
            answer(&context, &epochs, random.random_range(1..=4))
        });
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 32, max_shrink_iters: 16, ..Default::default() })]

    #[test]
    fn blocks_with_cuts_anywhere(seed: u64, instructions in 100..12_000_u64, cuts in 1..12_u64) {
        check(seed, instructions, 2 * instructions / cuts);
    }

    #[test]
    fn blocks_of_an_instruction_or_two(seed: u64) {
        check(seed, 100, 2);
    }

    #[test]
    fn a_damaged_frontier_of_strands_is_swept_or_refused(seed: u64, at: prop::sample::Index, byte: u8) {
        let (guest, query) = (Guest::random(seed, 1000), Query { grain: Grain::Event, ..Query::default() });
        let (epochs, sweeper) = (blocks(&guest, query.policy, || 700), Sweeper::default());
        let context = context(&query, &InTurn { parts: 1 });
        let mut frontier = sweeper.cross(&context, &[], &epochs[..1], usize::MAX).unwrap().frontier;
        frontier.push(0);
        *at.get_mut(&mut frontier) = byte;
        frontier.pop();
        let crossed = sweeper.cross(&context, &frontier, &epochs[1..], usize::MAX);
        prop_assert!(matches!(crossed, Ok(_) | Err(Error::Malformed)));
    }
}

#[test]
fn too_many_seeds_or_too_large_a_frontier_are_refused() {
    let guest = Guest { elf: funnel_elf(), ..Guest::soup(0) };
    let epochs = blocks(&guest, Policy::Data, || FUNNEL_HALF);
    let cross = |query: &Query, bytes_max| {
        Sweeper::default().cross(
            &context(query, &InTurn { parts: 1 }),
            &[],
            &epochs[..1],
            bytes_max,
        )
    };
    assert!(matches!(
        cross(&Query { grain: Grain::Event, ..Query::default() }, 10),
        Err(Error::OutOfMemory)
    ));

    let workload = Workload::new(contrail_workload::Guest::Routing, InstructionCount(1_000_000), 1);
    let recording = workload.unwrap().record_in_memory().unwrap().recording;
    assert!(recording.facts().input_bytes > STRANDS_MAX as u64);
    let (query, epochs) = (Query::default(), built_in_blocks(&recording, Policy::Data, WHOLE_RUN));
    let crossed =
        Sweeper::default().cross(&context(&query, &InTurn { parts: 1 }), &[], &epochs, usize::MAX);
    assert!(matches!(crossed, Err(Error::TooWide)));
}

fn built_in_blocks(
    recording: &contrail_recording::Recording,
    policy: Policy,
    sinks: Span,
) -> Vec<Blocks> {
    const EPOCHS: u64 = 3;
    let (end, mut logger) = (recording.facts().instructions.0, Logger::new());
    let mut replay = recording.replay_from(InstructionCount(0), Memory::new().unwrap()).unwrap();
    let native = contrail_jit::Native::of(recording.program());
    let make = |number: u64| {
        let span = Span::new(end * number / EPOCHS, end * (number + 1) / EPOCHS);
        logger.begin(
            replay.machine(),
            policy,
            &streaming::observed(&Observed::Outputs, sinks, span),
            1 << 32,
        );
        while let now = replay.machine().cpu.instructions
            && now < span.end
        {
            let stop = span.end.min(InstructionCount(now.0 + Logger::STRIDE));
            replay.run(stop, &mut native.logging(&mut logger)).unwrap();
            logger.tidy().unwrap();
        }
        logger.make_blocks(span.end)
    };
    (0..EPOCHS).map(make).collect()
}

/// Random guests are too small for nodes that are read from far off, for heaps, and for threads.
#[test]
fn blocks_of_every_built_in_guest() {
    let (threads, runtime) = (Threads::new(3).unwrap(), tokio::runtime::Runtime::new().unwrap());
    for (place, guest) in contrail_workload::Guest::ALL.into_iter().enumerate() {
        let workload = Workload::new(guest, guest.fewest_instructions(), 1).unwrap();
        let recording = workload.record_in_memory().unwrap().recording;
        let (facts, policy) = (recording.facts(), [Policy::Index, Policy::Data][place % 2]);
        let events = |first: u64| Selector {
            terms: vec![Term { events: Range { first, last: first + 7 }, ..Term::EVERYTHING }],
        };
        let all = Query { policy, grain: Grain::Event, ..Query::default() };
        let backward = Query { sinks: events(facts.outputs - 8), ..all.clone() };
        let forward = Query { sources: events(facts.inputs / 4), ..all };
        let mut rows = 0;
        for (pass, query) in PASSES.into_iter().zip([backward, forward]) {
            let sinks =
                runtime.block_on(recording.extent(contrail_recording::Side::Outputs, &query.sinks));
            let epochs = built_in_blocks(&recording, policy, sinks.unwrap().unwrap().span);
            let mut replay =
                recording.replay_from(InstructionCount(0), Memory::new().unwrap()).unwrap();
            let expected =
                contrail_oracle::rows(&query, |pass| replay.run(facts.instructions, pass).unwrap());
            let text = answer(&Context { pass, ..context(&query, &threads) }, &epochs, 2);
            assert!(text == canonical_text(&expected), "{guest}, {pass:?}");
            rows += expected.len();
        }
        assert!(rows > 0, "{guest} had nothing to compare");
    }
}

#[test]
fn blocks_answer_about_registers_and_branches() {
    const STRIDE: u64 = 300;
    let registers = Observed::state(InstructionCount(3 * STRIDE), &[Range::ALL], &[]);
    let branches = Observed::branches(Range { first: STRIDE + 7, last: 3 * STRIDE - 9 });
    let mut rows = 0;
    for (seed, observed) in (0..24).zip([registers, branches].iter().cycle()) {
        let (guest, policy) = (Guest::random(seed, 5000), Policy::ALL[seed as usize / 2 % 4]);
        let query =
            Query { observed: observed.clone(), policy, grain: Grain::Event, ..Query::default() };
        let ((mut machine, mut world), mut logger) = (guest.start(), Logger::new());
        let make = |number: u64| {
            let span = Span::new(number * STRIDE, (number + 1) * STRIDE);
            logger.begin(
                &machine,
                policy,
                &streaming::observed(observed, WHOLE_RUN, span),
                1 << 30,
            );
            let Ok(_) = machine.run(span.end, &mut world, &mut logger);
            logger.make_blocks(span.end)
        };
        let (epochs, expected) = (Vec::from_iter((0..3).map(make)), oracle(&guest, &query));
        for pass in PASSES {
            let text =
                answer(&Context { pass, ..context(&query, &InTurn { parts: 1 }) }, &epochs, 2);
            assert!(text == canonical_text(&expected), "seed {seed}, {pass:?}");
        }
        rows += expected.len();
    }
    assert!(rows > 100, "{rows}");
}
