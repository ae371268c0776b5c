//! What the tests of other crates share: random guests, random queries and the conformance cases.
//!
//! Everything random is a function of a seed, so a seed in a failure message reproduces it.

mod assembler;
pub mod conformance;
mod echo;
mod funnel;
mod glutton;
mod joined;
mod look_ups;
mod open_bug;
mod program;
mod queries;
mod scatter;
mod shuffle;
mod soup;
mod stirred;
mod system;
mod tally;
mod traffic;
mod vast;

use std::{path::PathBuf, sync::Arc};

use contrail_machine::{Address, End, Event, InstructionCount, Machine, Memory, Observer, Program};
use rand::{SeedableRng, rngs::StdRng};

pub use echo::{echo_elf, padded_echo_elf, plodding_echo_elf};
pub use funnel::{FUNNEL_HALF, funnel_elf};
pub use glutton::glutton_elf;
pub use look_ups::{LOOK_UP_CODE, LOOK_UP_TABLE, look_up_elf};
pub use open_bug::open_bug;
pub use queries::{ends_of_rows, ends_of_shares, random_query};
pub use scatter::scatter_elf;
pub use shuffle::{SHUFFLED_BYTES, shuffle_elf, shuffled_answer};
pub use system::{Byte, Delivery, Mixing, Route, Socket, System};
pub use tally::{TALLIES, tally_elf};
pub use traffic::TrafficWorld;
pub use vast::vast_elf;

/// The two files that determine a run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Guest {
    pub elf: Vec<u8>,
    /// A well-formed traffic file.
    pub traffic: Vec<u8>,
}

/// What happened in a whole run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct History {
    pub instructions: InstructionCount,
    pub inputs: Vec<Event>,
    pub outputs: Vec<Event>,
    pub end: End,
}

impl Guest {
    /// A program dense in taint flow that ends after roughly `instructions`, one time in four
    /// with a fault. The shortest take about a hundred.
    pub fn random(seed: u64, instructions: u64) -> Guest {
        let mut random = StdRng::seed_from_u64(seed);
        let (elf, receives) = program::generate(&mut random, instructions);
        Guest { elf, traffic: traffic::generate(&mut random, receives) }
    }

    /// A program that jumps to every one of its instructions, and may never end.
    pub fn soup(seed: u64) -> Guest {
        let mut random = StdRng::seed_from_u64(seed);
        Guest { elf: soup::generate(&mut random), traffic: traffic::generate(&mut random, 0) }
    }

    /// A short program that most likely ends in a fault at some edge of memory.
    pub fn trespasser(seed: u64) -> Guest {
        let mut random = StdRng::seed_from_u64(seed);
        Guest { elf: soup::trespasser(&mut random), traffic: traffic::generate(&mut random, 0) }
    }

    /// A machine before its first instruction and the world to run it in, with no recording.
    pub fn start(&self) -> (Machine, TrafficWorld) {
        self.start_in(Memory::new().expect("the host has address space to spare"))
    }

    /// Reusing a machine's memory spares the host's page faults.
    pub fn start_in(&self, memory: Memory) -> (Machine, TrafficWorld) {
        let program = Program::load(&self.elf).expect("a test's guest is well-formed");
        (Machine::new(Arc::new(program), memory), TrafficWorld::new(&self.traffic))
    }

    /// Runs to the end, going straight on wherever the observer wants a pause.
    pub fn run(&self, observer: &mut impl Observer) -> (InstructionCount, End) {
        let (mut machine, mut world) = self.start();
        loop {
            let Ok(end) = machine.run(InstructionCount(u64::MAX), &mut world, observer);
            if let Some(end) = end {
                return (machine.cpu.instructions, end);
            }
        }
    }

    pub fn history(&self) -> History {
        let mut events = Events::default();
        let (instructions, end) = self.run(&mut events);
        History { instructions, inputs: events.inputs, outputs: events.outputs, end }
    }
}

/// The folder of a short run, as the last recorder of an older `format` stored it.
pub fn older_recording(format: u32) -> PathBuf {
    let tests = PathBuf::from(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests"));
    tests.join(format!("recordings/format-{format}"))
}

#[derive(Default)]
struct Events {
    inputs: Vec<Event>,
    outputs: Vec<Event>,
}

impl Observer for Events {
    fn input(&mut self, event: &Event, _buffer: Address, _bytes: &[u8]) {
        self.inputs.push(*event);
    }

    fn output(&mut self, event: &Event, _buffer: Address, _bytes: &[u8]) {
        self.outputs.push(*event);
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::HashSet, mem::discriminant};

    use contrail_machine::{Instruction, Op};

    use super::*;

    #[derive(Default)]
    struct Operations(HashSet<u8>);

    impl Observer for Operations {
        fn instruction(&mut self, op: Op, _instruction: &Instruction, _address: Address) {
            self.0.insert(op as u8);
        }
    }

    #[test]
    fn guests_use_every_operation_and_end_in_every_way_at_about_the_length_asked() {
        let (mut operations, mut faults) = (Operations::default(), HashSet::new());
        for seed in 0..300 {
            let (instructions, end) = Guest::random(seed, 5000).run(&mut operations);
            assert!((1000..15_000).contains(&instructions.0), "seed {seed}: {instructions}");
            if let End::Fault(fault) = end {
                faults.insert(discriminant(&fault));
            }
        }
        assert_eq!(operations.0, (0..=Op::Fence as u8).collect());
        assert_eq!(faults.len(), 7);
    }

    #[test]
    fn a_seed_determines_a_guest() {
        assert_eq!(Guest::random(7, 500), Guest::random(7, 500));
        assert_ne!(Guest::random(7, 500), Guest::random(8, 500));
    }
}
