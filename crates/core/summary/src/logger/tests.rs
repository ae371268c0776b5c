//! The logger keeps to its budget, and collects when that pays.

use contrail_machine::{Channel, Position, Time, decode};
use contrail_testkit::Guest;

use super::*;

const BUDGET: usize = 16 << 20;
const TABLE: u32 = 0x100_0000;
const TURN_BYTES: u32 = 1 << 16;

/// Each word gets its own lanes and an address, in one node that is four unions when spelt out.
fn touch_words(logger: &mut Logger, turn: u32) {
    // These are `lw x5, 0(x6)` and `sw x5, 0(x0)`.
    let instructions = [0x0003_2283, 0x0050_2023].map(decode);
    for address in (TABLE + turn * TURN_BYTES..).step_by(4).take(TURN_BYTES as usize / 4) {
        instructions.iter().for_each(|one| logger.instruction(one.op, one, Address(address)));
    }
}

fn assert_unions_fit_the_budget(mut take_turn: impl FnMut(&mut Logger, u32)) {
    let mut logger = Logger::new();
    logger.begin(&Guest::random(1, 100).start().0, Policy::Index, &Observed::Outputs, BUDGET);
    for turn in 0.. {
        take_turn(&mut logger, turn);
        if !logger.tidy().unwrap() {
            break;
        }
    }
    let mut graph = crate::seal::Graph::new();
    logger.lowering.lower(&mut logger.tracker, Alive::Before(0), &mut graph);
    let bytes = graph.unions.parents.len() * BYTES_PER_SEALED_UNION;
    assert!((BUDGET / 4..BUDGET / 8 * 9).contains(&bytes), "{bytes}");
}

/// How many turns fit, if each sums some tables into the next of `results` others.
fn turns_of_summing(results: u32, most_turns: u32) -> u32 {
    // These are `lw x5, 0(x6)`, `lw x7, 0(x6)`, `add x5, x5, x7` and `sw x5, 0(x6)`.
    let [first, next, add, store] =
        [0x0003_2283, 0x0003_2383, 0x0072_82B3, 0x0053_2023].map(decode);
    let mut logger = Logger::new();
    logger.begin(&Guest::random(1, 100).start().0, Policy::Data, &Observed::Outputs, 16 * BUDGET);
    let mut was_dense = false;
    let turns = (0..most_turns).take_while(|turn| {
        for word in 0..TURN_BYTES / 64 {
            let mut run = |one: &Instruction, address: u32| {
                logger.instruction(one.op, one, Address(address + 4 * word))
            };
            run(&first, TABLE + turn % results * TURN_BYTES);
            for table in 0..32 {
                run(&next, 2 * TABLE + table * TURN_BYTES);
                run(&add, 0);
            }
            run(&store, 3 * TABLE + turn % results * TURN_BYTES / 16);
        }
        was_dense |= logger.size.is_dense;
        logger.tidy().unwrap()
    });
    let turns = turns.count() as u32;
    assert!(was_dense);
    turns
}

#[test]
fn a_state_that_does_not_fit_the_budget_is_refused() {
    let mut machine = Guest::random(1, 100).start().0;
    let everything = Observed::state(InstructionCount(1), &[], &[contrail_query::Range::ALL]);
    let mut logger = Logger::new();
    logger.begin(&machine, Policy::Data, &everything, BUDGET);
    assert!(logger.tidy().is_ok());

    machine.memory.write(Address(2 * TABLE), 2 << 20).unwrap();
    logger.begin(&machine, Policy::Data, &everything, BUDGET);
    let refusal = logger.tidy().unwrap_err();
    assert!(refusal.to_string().starts_with("the memory that is asked about"), "{refusal}");
    logger.begin(&machine, Policy::Data, &everything, refusal.budget_needed().unwrap() as usize);
    assert!(logger.tidy().is_ok());
}

#[test]
fn a_dense_graph_goes_on_only_if_its_old_nodes_die() {
    assert_eq!(turns_of_summing(64, 250), 250);
    assert!(turns_of_summing(250, 250) < 200);
}

#[test]
fn a_log_that_was_judged_dense_is_absorbed_once_its_guest_changes() {
    // These are `lw x7, 0(x6)`, `add x5, x5, x7`, `add x7, x5, x7` and `sw x7, 0(x6)`.
    let [load, reduce, add_back, store] =
        [0x0003_2383, 0x0072_82B3, 0x0072_83B3, 0x0073_2023].map(decode);
    let mut logger = Logger::new();
    logger.begin(&Guest::random(1, 100).start().0, Policy::Data, &Observed::Outputs, 4 << 30);
    let run = |logger: &mut Logger, steps: &[Instruction], words: std::ops::Range<u32>| {
        for address in words.map(|word| Address(TABLE + 4 * word)) {
            steps.iter().for_each(|one| logger.instruction(one.op, one, address));
        }
        assert!(logger.tidy().unwrap());
    };
    let mut turns = 0..1000;
    while !logger.size.is_dense {
        let turn = turns.next().expect("a sum of new words is dense");
        run(&mut logger, &[load, reduce], turn * 16_384..(turn + 1) * 16_384);
    }
    while logger.size.is_dense {
        turns.next().expect("the log is sampled again");
        run(&mut logger, &[load, reduce, add_back, store], 0..16_384);
    }
    let before = logger.tracker.log.len();
    (0..100).for_each(|_| run(&mut logger, &[load, reduce, add_back, store], 0..16_384));
    logger.absorb();
    assert!(logger.tracker.log.len() - before < 16_384);
}

#[test]
fn the_unions_of_changed_words_count_against_the_budget() {
    assert_unions_fit_the_budget(touch_words);
}

#[test]
fn the_unions_of_words_that_are_sent_again_and_again_count_against_the_budget() {
    assert_unions_fit_the_budget(|logger, turn| {
        if turn == 0 {
            touch_words(logger, turn);
        }
        let event = Event {
            number: EventNumber(turn.into()),
            position: Position((turn * TURN_BYTES).into()),
            len: TURN_BYTES,
            channel: Channel(1),
            time: Time(0),
            instruction: InstructionCount(turn.into()),
        };
        logger.output(&event, Address(TABLE), &[]);
    });
}
