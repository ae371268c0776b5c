//! Native code leaves the machine as the interpreter does, and its summaries give the oracle's
//! answers, with wild jumps and with cuts inside blocks. `CONTRAIL_SEEDS` asks for a longer hunt.

mod common;

use std::{collections::HashSet, sync::Arc};

use common::native_for;
use contrail_jit::Native;
use contrail_machine::{
    Address, Event, Instruction, InstructionCount, Machine, Observer, Op, Program, Span,
};
use contrail_passes::{InTurn, Pass, stages};
use contrail_query::{Grain, Observed, Policy, Query, Range, Row, Selector, canonical_text};
use contrail_summary::Logger;
use contrail_testkit::{Guest, conformance, padded_echo_elf};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

const INSTRUCTIONS: u64 = 6000;

fn seeds() -> u64 {
    std::env::var("CONTRAIL_SEEDS").map_or(300, |seeds| seeds.parse().unwrap())
}

fn guests() -> impl Iterator<Item = (u64, Guest)> {
    (0..seeds()).flat_map(|seed| [(seed, Guest::soup(seed)), (seed, Guest::random(seed, 4000))])
}

/// Ascending, to the end, at a spacing that depends on the seed.
fn cuts(seed: u64) -> impl Iterator<Item = InstructionCount> {
    let (mut random, longest) = (StdRng::seed_from_u64(seed), [40, 500, 5000][seed as usize % 3]);
    let next = move |&at: &u64| {
        (at < INSTRUCTIONS).then(|| INSTRUCTIONS.min(at + random.random_range(1..longest)))
    };
    std::iter::successors(Some(0), next).skip(1).map(InstructionCount)
}

fn contents(machine: &mut Machine) -> Vec<(u32, Vec<u8>)> {
    let changed = machine.memory.take_changed_pages();
    changed.into_iter().map(|page| (page.number(), machine.memory.page(page).to_vec())).collect()
}

#[test]
fn a_guest_that_strays_faults_where_the_interpreter_does() {
    let (mut logger, forever) = (Logger::new(), InstructionCount(u64::MAX));
    for seed in 0..10 * seeds() {
        let guest = Guest::trespasser(seed);
        let outcomes = [0, 1, 2].map(|way| {
            let (mut machine, mut world) = guest.start();
            let native = Native::of(machine.program());
            logger.begin(&machine, Policy::Data, &Observed::Outputs, 1 << 30);
            let Ok(end) = match way {
                0 => machine.run(forever, &mut world, &mut ()),
                1 => machine.run(forever, &mut world, &mut native.plain(&mut ())),
                _ => machine.run(forever, &mut world, &mut native.logging(&mut logger)),
            };
            (end, contents(&mut machine), machine.cpu)
        });
        assert!(outcomes.iter().all(|outcome| *outcome == outcomes[0]), "seed {seed}");
    }
}

#[test]
fn plain_replay_stops_anywhere_in_the_same_state() {
    check_states(None);
}

/// The changed pages are taken at each cut, as at a checkpoint in the middle of an epoch.
#[test]
fn logging_stops_anywhere_in_the_same_state() {
    check_states(Some(Logger::new()));
}

fn check_states(mut logger: Option<Logger>) {
    for (seed, guest) in guests() {
        let [(mut expected, mut expected_world), (mut machine, mut world)] =
            [guest.start(), guest.start()];
        let native = native_for(&machine);
        logger
            .iter_mut()
            .for_each(|logger| logger.begin(&machine, Policy::Data, &Observed::Outputs, 1 << 30));
        for cut in cuts(seed) {
            let Ok(expected_end) = expected.run(cut, &mut expected_world, &mut ());
            let Ok(end) = match &mut logger {
                Some(logger) => machine.run(cut, &mut world, &mut native.logging(logger)),
                None => machine.run(cut, &mut world, &mut native.plain(&mut ())),
            };
            assert_eq!((end, &machine.cpu), (expected_end, &expected.cpu), "seed {seed}");
            assert!(contents(&mut machine) == contents(&mut expected), "seed {seed}, at {cut}");
            if end.is_some() {
                break;
            }
        }
    }
}

/// One forward pass over summaries logged by native code, or else by the interpreter alone. Each is
/// logged under the least that the query needs of it.
fn answer(
    guest: &Guest,
    cuts: impl Iterator<Item = InstructionCount>,
    query: &Query,
    logger: &mut Logger,
    natively: bool,
) -> Vec<Row> {
    let (mut machine, mut world) = guest.start();
    let native = native_for(&machine);
    let mut summaries = Vec::new();
    let last = query.observed.span().map_or(InstructionCount(u64::MAX), |sinks| sinks.end);
    for cut in cuts.map(|cut| cut.min(last)) {
        let observed = query.observed.within(Span { start: machine.cpu.instructions, end: cut });
        logger.begin(&machine, query.policy, &observed, 1 << 30);
        let mut end = None;
        while end.is_none() && machine.cpu.instructions < cut {
            let until = cut.min(InstructionCount(machine.cpu.instructions.0 + Logger::STRIDE));
            Ok(end) = match natively {
                true => machine.run(until, &mut world, &mut native.logging(logger)),
                false => machine.run(until, &mut world, logger),
            };
            logger.tidy().unwrap();
        }
        summaries.push(logger.seal(machine.cpu.instructions));
        if end.is_some() || cut == last {
            break;
        }
    }
    let (seeds, helpers, mut text) = (Span::new(0, u64::MAX), &InTurn { parts: 2 }, Vec::new());
    let context = stages::Context { query, pass: Pass::Forward, seeds, is_trail: false, helpers };
    stages::in_sequence(&[context], &summaries, &mut || false, &mut text).unwrap();
    str::from_utf8(&text).unwrap().lines().map(|line| line.parse().unwrap()).collect()
}

fn expected(guest: &Guest, query: &Query) -> Vec<Row> {
    contrail_oracle::rows(query, |pass| {
        let (mut machine, mut world) = guest.start();
        _ = machine.run(InstructionCount(INSTRUCTIONS), &mut world, pass);
    })
}

fn check_logging(policy: Policy) {
    let (sources, sinks) = (Selector::everything(), Selector::everything());
    let query = Query { sources, sinks, policy, grain: Grain::Byte, ..Query::default() };
    let (mut logger, mut guests_with_flows) = (Logger::new(), 0);
    for (seed, guest) in guests() {
        let expected = expected(&guest, &query);
        for natively in [true, false] {
            let rows = answer(&guest, cuts(seed), &query, &mut logger, natively);
            assert!(rows == expected, "seed {seed}, natively: {natively}");
        }
        guests_with_flows += usize::from(expected.len() > 100);
    }
    assert!(
        guests_with_flows > guests().count() / 2,
        "only {guests_with_flows} had much to compare"
    );
}

#[test]
fn logging_under_copy() {
    check_logging(Policy::Copy);
}

#[test]
fn logging_under_data() {
    check_logging(Policy::Data);
}

#[test]
fn logging_under_table() {
    check_logging(Policy::Table);
}

#[test]
fn logging_under_table_with_declared_look_ups() {
    let (mut logger, mut differing) = (Logger::new(), 0);
    let [table, index] =
        [Policy::Table, Policy::Index].map(|policy| Query { policy, ..Query::default() });
    for (seed, plain) in guests() {
        let guest = plain.clone().with_random_look_ups(seed);
        let rows = expected(&guest, &table);
        for natively in [true, false] {
            let found = answer(&guest, cuts(seed), &table, &mut logger, natively);
            assert!(found == rows, "seed {seed}, natively: {natively}");
        }
        differing +=
            usize::from(rows != expected(&plain, &table) && rows != expected(&guest, &index));
    }
    assert!(differing > guests().count() / 10, "the declarations mattered only {differing} times");
}

/// Otherwise `logging_under_table` could pass with no look-up followed, or with every address.
#[test]
fn table_lies_between_data_and_index_and_often_differs_from_both() {
    let mut differing = 0;
    for seed in 0..100 {
        let guest = Guest::soup(seed);
        let pairs = |policy| {
            let rows = expected(&guest, &Query { policy, ..Query::default() });
            let sources = |row: Row| row.sources.into_iter().map(move |run| (row.sink, run));
            let each = |(sink, run): (u64, Range)| (run.first..=run.last).map(move |at| (sink, at));
            rows.into_iter().flat_map(sources).flat_map(each).collect::<HashSet<_>>()
        };
        let [data, table, index] = [Policy::Data, Policy::Table, Policy::Index].map(pairs);
        assert!(data.is_subset(&table) && table.is_subset(&index), "seed {seed}");
        differing += usize::from(data != table && table != index);
    }
    assert!(differing > 15, "only {differing} of 100 differed");
}

#[test]
fn logging_under_index() {
    check_logging(Policy::Index);
}

/// As a recording fits it to a run of so many `instructions`, with the shortest lead-in.
fn fitted(query: &Query, instructions: InstructionCount, calls: &[InstructionCount]) -> Query {
    let mut observed = query.observed.clipped(instructions);
    if let Some(sinks) = observed.span() {
        let lead_in = calls.iter().copied().filter(|&call| call <= sinks.start).max();
        observed = observed.with_lead_in(lead_in.unwrap_or_default());
    }
    Query { observed, ..query.clone() }
}

#[derive(Default)]
struct Calls(Vec<InstructionCount>);

impl Observer for Calls {
    fn input(&mut self, event: &Event, _buffer: Address, _bytes: &[u8]) {
        self.0.push(event.instruction);
    }

    fn output(&mut self, event: &Event, _buffer: Address, _bytes: &[u8]) {
        self.0.push(event.instruction);
    }
}

/// `observe` is given a moment, which is often the start, the end, or just after a call.
fn check_observing(observe: impl Fn(&mut StdRng, u64) -> Observed) {
    let (mut logger, mut answered) = (Logger::new(), 0);
    for (seed, guest) in guests() {
        let ((mut machine, mut world), mut calls) = (guest.start(), Calls::default());
        _ = machine.run(InstructionCount(INSTRUCTIONS), &mut world, &mut calls);
        let (end, random) = (machine.cpu.instructions, &mut StdRng::seed_from_u64(seed));
        let moment = match random.random_range(0..10) {
            0 => 0,
            1 => end.0,
            2 => u64::MAX,
            3..6 => calls.0.choose(random).map_or(0, |call| call.0 + random.random_range(0..9)),
            _ => random.random_range(0..=end.0),
        };
        let query = Query {
            observed: observe(random, moment),
            policy: *Policy::ALL.choose(random).unwrap(),
            grain: *[Grain::Byte, Grain::Event].choose(random).unwrap(),
            ..Query::default()
        };
        let expected = expected(&guest, &query);
        for natively in [true, false] {
            let query = fitted(&query, end, &calls.0);
            let rows = answer(&guest, cuts(seed), &query, &mut logger, natively);
            assert!(rows == expected, "seed {seed}, natively: {natively}");
        }
        answered += usize::from(!expected.is_empty());
    }
    assert!(answered > guests().count() / 4, "only {answered} had an answer");
}

#[test]
fn the_state_is_the_oracles_at_any_moment() {
    check_observing(|random, at| {
        let first = [0, 0x1_FFF0, 0xFF_FFF0][random.random_range(0..3)];
        let last = [first + 40, u64::MAX][random.random_range(0..2)];
        Observed::state(InstructionCount(at), &[Range::ALL], &[Range { first, last }])
    });
}

#[test]
fn branches_are_the_oracles_in_any_range() {
    check_observing(|random, first| {
        let len = [50, 500, u64::MAX][random.random_range(0..3)];
        Observed::branches(Range { first, last: first.saturating_add(len) })
    });
}

#[test]
fn summaries_give_the_known_answers_to_the_further_questions() {
    let mut logger = Logger::new();
    for case in conformance::question_cases() {
        let mut calls = Calls::default();
        let (end, _) = case.guest.run(&mut calls);
        for question in &case.questions {
            let query = fitted(&question.query, end, &calls.0);
            let cuts = (1..).map(|epoch| InstructionCount(epoch * end.0.div_ceil(7)));
            let rows = answer(&case.guest, cuts, &query, &mut logger, true);
            assert!(canonical_text(&rows) == question.answer, "{}", question.file.display());
        }
    }
}

/// Counts what is left to the interpreter.
struct Counted<O>(O, u64);

impl<O: Observer> Observer for Counted<O> {
    fn instruction(&mut self, op: Op, instruction: &Instruction, address: Address) {
        self.1 += 1;
        self.0.instruction(op, instruction, address);
    }

    fn run_ahead(
        &mut self,
        cpu: &mut contrail_machine::Cpu,
        memory: &mut contrail_machine::Memory,
        until: InstructionCount,
    ) -> u64 {
        self.0.run_ahead(cpu, memory, until)
    }
}

/// The tests above would pass just as well if no native code ever ran.
#[test]
fn most_instructions_run_natively() {
    check_native_share(Native::of, 3);
}

#[test]
fn most_instructions_come_to_run_natively_in_code_that_grows() {
    check_native_share(|program| Native::growing(program, 256), 2);
}

fn check_native_share(native_of: impl Fn(&Arc<Program>) -> Native, one_in: u64) {
    let (mut all, mut interpreted, mut logger) = (0, 0, Logger::new());
    for seed in 0..20 {
        let (mut machine, mut world) = Guest::random(seed, 20_000).start();
        let native = native_of(machine.program());
        if !native.is_available() {
            return assert!(
                !cfg!(target_arch = "x86_64") || std::env::var_os("CONTRAIL_INTERPRET").is_some()
            );
        }
        logger.begin(&machine, Policy::Data, &Observed::Outputs, 1 << 30);
        let mut counted = Counted(native.logging(&mut logger), 0);
        _ = machine.run(InstructionCount(u64::MAX), &mut world, &mut counted);
        (all, interpreted) = (all + machine.cpu.instructions.0, interpreted + counted.1);
    }
    assert!(interpreted < all / one_in, "{interpreted} of {all} were interpreted");
}

#[test]
fn large_constants_beside_the_code_do_not_turn_native_code_off() {
    let guest = Guest { elf: padded_echo_elf(8, 6 << 20, 0xff), ..Guest::random(1, 4000) };

    let (mut machine, mut world) = guest.start();
    let native = Native::of(machine.program());
    let usual = Guest::random(1, 4000).start().0;
    assert_eq!(native.is_available(), Native::of(usual.program()).is_available());
    let Ok(end) = machine.run(InstructionCount(u64::MAX), &mut world, &mut native.plain(&mut ()));
    let expected = guest.history();
    assert!(!expected.outputs.is_empty());
    assert_eq!((machine.cpu.instructions, end), (expected.instructions, Some(expected.end)));
}

#[test]
fn code_that_is_far_from_the_entry_point_runs_natively_and_exactly() {
    let mut logger = Logger::new();
    for distance in [5 << 20, 20 << 20] {
        let guest = Guest { elf: contrail_testkit::vast_elf(distance), ..Guest::random(1, 4000) };
        let (mut machine, mut world) = guest.start();
        let native = Native::of(machine.program());
        logger.begin(&machine, Policy::Data, &Observed::Outputs, 1 << 30);
        let mut counted = Counted(native.logging(&mut logger), 0);
        _ = machine.run(InstructionCount(u64::MAX), &mut world, &mut counted);
        let (all, interpreted) = (machine.cpu.instructions.0, counted.1);
        assert!(interpreted < all / 5 || !native.is_available(), "{interpreted} of {all}");

        let (query, cuts) = (Query::default(), (1..).map(|epoch| InstructionCount(epoch * 999)));
        let expected = contrail_oracle::rows(&query, |pass| _ = guest.run(pass));
        assert!(!expected.is_empty());
        assert_eq!(answer(&guest, cuts, &query, &mut logger, true), expected);
    }
}

#[test]
fn a_large_program_is_not_compiled_for_a_short_run() {
    let native = |elf| Native::of(Guest { elf, ..Guest::soup(0) }.start().0.program());
    let [small, large] = [8 << 10, 2 << 20].map(contrail_testkit::vast_elf).map(native);
    let can_compile = small.is_available();
    assert_eq!(small.for_run_of(100).is_available(), can_compile);
    assert_eq!(large.clone().for_run_of(1 << 30).is_available(), can_compile);
    assert!(!large.for_run_of(1 << 20).is_available());
}
