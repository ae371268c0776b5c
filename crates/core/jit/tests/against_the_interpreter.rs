//! Native code leaves the machine as the interpreter does, and its summaries give the oracle's
//! answers, with wild jumps and with cuts inside blocks. `CONTRAIL_SEEDS` asks for a longer hunt.

use contrail_jit::Native;
use contrail_machine::{Address, Instruction, InstructionCount, Machine, Observer, Op, Span};
use contrail_passes::{Allowance, Cursor, Frontier, Harvest, Hop, InTurn, Pass};
use contrail_query::{Grain, Policy, Query, Row, Selector};
use contrail_summary::Logger;
use contrail_testkit::{Guest, padded_echo_elf};
use rand::{Rng, SeedableRng, rngs::StdRng};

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
            logger.begin(&machine, Policy::Data, 1 << 30);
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
        let native = Native::of(machine.program());
        logger.iter_mut().for_each(|logger| logger.begin(&machine, Policy::Data, 1 << 30));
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

/// One forward pass over summaries logged by native code, or else by the interpreter alone.
fn answer(
    guest: &Guest,
    seed: u64,
    query: &Query,
    logger: &mut Logger,
    natively: bool,
) -> Vec<Row> {
    let (mut machine, mut world) = guest.start();
    let native = Native::of(machine.program());
    let (mut frontier, mut rows) = (Frontier::default(), Vec::new());
    for cut in cuts(seed) {
        logger.begin(&machine, query.policy, 1 << 30);
        let Ok(end) = match natively {
            true => machine.run(cut, &mut world, &mut native.logging(logger)),
            false => machine.run(cut, &mut world, logger),
        };
        let (summary, seeds) = (&logger.seal(machine.cpu.instructions), Span::new(0, INSTRUCTIONS));
        let hop = Hop {
            summary,
            query,
            pass: Pass::Forward,
            seeds,
            pruning: None,
            should_stop: &|| false,
            helpers: &InTurn { parts: 2 },
        };
        let (next, arrivals) = hop.carry(&frontier, hop.launch().unwrap()).unwrap();
        let mut harvest = Harvest::new(Cursor::default(), Allowance::UNLIMITED);
        hop.harvest(&arrivals, &mut harvest).unwrap();
        rows.extend(harvest.into_rows());
        frontier = next;
        if end.is_some() {
            break;
        }
    }
    rows
}

fn check_logging(policy: Policy) {
    let (sources, sinks) = (Selector::everything(), Selector::everything());
    let query = Query { sources, sinks, policy, grain: Grain::Byte };
    let (mut logger, mut guests_with_flows) = (Logger::new(), 0);
    for (seed, guest) in guests() {
        let expected = contrail_oracle::rows(&query, |pass| {
            let (mut machine, mut world) = guest.start();
            _ = machine.run(InstructionCount(INSTRUCTIONS), &mut world, pass);
        });
        for natively in [true, false] {
            let rows = answer(&guest, seed, &query, &mut logger, natively);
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
fn logging_under_index() {
    check_logging(Policy::Index);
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
    let (mut all, mut interpreted, mut logger) = (0, 0, Logger::new());
    for seed in 0..20 {
        let (mut machine, mut world) = Guest::random(seed, 20_000).start();
        let native = Native::of(machine.program());
        if !native.is_available() {
            return assert!(
                !cfg!(target_arch = "x86_64") || std::env::var_os("CONTRAIL_INTERPRET").is_some()
            );
        }
        logger.begin(&machine, Policy::Data, 1 << 30);
        let mut counted = Counted(native.logging(&mut logger), 0);
        _ = machine.run(InstructionCount(u64::MAX), &mut world, &mut counted);
        (all, interpreted) = (all + machine.cpu.instructions.0, interpreted + counted.1);
    }
    assert!(interpreted < all / 3, "{interpreted} of {all} were interpreted");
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
