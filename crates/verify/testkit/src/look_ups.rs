//! Guests that declare ranges of look-ups.

use std::ops::Range;

use contrail_machine::{Address, Instruction, Observer, Op, Program};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::{
    Guest,
    assembler::{self, ECALL, Segment, constant, function, immediate, load, registers, store},
};

const CODE: u32 = 0x1_0000;
/// In [`look_up_elf`], the address of the load, and of the table that it reads.
pub const LOOK_UP_CODE: u32 = CODE + 40;
pub const LOOK_UP_TABLE: u32 = 0x10_0100;

/// An ELF file that receives a byte, loads two bytes at that offset in a writable table, and sends the first.
pub fn look_up_elf() -> Vec<u8> {
    let ([zero, t0, t1, a0, a1, a7], [lbu, lhu, sb]) = ([0, 5, 6, 10, 11, 17], [4, 5, 0]);
    let set = |register, value| immediate(function::ADD, register, zero, value);
    let buffer = LOOK_UP_TABLE - 0x100;
    let mut words = constant(t1, buffer).to_vec();
    words.extend([constant(a0, buffer), [set(a1, 1), set(a7, 1)]].concat());
    words.extend([ECALL, load(lbu, t0, t1, 0), registers(function::ADD, t0, t0, t1), set(a1, 1)]);
    assert_eq!(CODE + 4 * words.len() as u32, LOOK_UP_CODE);
    words.extend([load(lhu, t0, t0, 0x100), store(sb, t0, t1, 0)]);
    words.extend([constant(a0, buffer), [set(a7, 2), ECALL], [set(a7, 0), ECALL]].concat());
    assembler::elf(CODE, &[Segment { address: CODE, words: &words, executable: true }])
}

/// Where the first loads of a run read.
#[derive(Default)]
struct Loads(Vec<u32>);

impl Observer for Loads {
    fn instruction(&mut self, op: Op, _: &Instruction, address: Address) {
        self.0.extend((op.load_width() > 0).then_some(address.0));
    }
}

impl Guest {
    /// The same run, with some ranges of its code declared, and some around the addresses that it loads.
    pub fn with_random_look_ups(self, seed: u64) -> Guest {
        let (random, mut loads) = (&mut StdRng::seed_from_u64(seed), Loads::default());
        let (mut machine, mut world) = self.start();
        _ = machine.run(contrail_machine::InstructionCount(2000), &mut world, &mut loads);
        let program = Program::load(&self.elf).expect("it has just run");
        let code =
            Vec::from_iter(program.code().map(|(start, code)| (start.0, 4 * code.len() as u32)));
        let mut ranges = Vec::new();
        for _ in 0..random.random_range(1..12) {
            let (start, len) = match (random.random(), loads.0.choose(random), code.choose(random))
            {
                (true, Some(&address), _) => (address - random.random_range(0..4), 9),
                (_, _, Some(&(start, len))) => (start + random.random_range(0..len), len / 4 + 1),
                _ => continue,
            };
            ranges.push(start..start + random.random_range(0..len));
        }
        self.with_look_ups(&ranges)
    }

    /// The ELF file must have no sections yet.
    pub fn with_look_ups(mut self, ranges: &[Range<u32>]) -> Guest {
        const NAMES: &[u8; 20] = b"\0.contrail.lookups\0\0";
        const SECTION_HEADER_BYTES: u16 = 40;
        let elf = &mut self.elf;
        elf.resize(elf.len().next_multiple_of(4), 0);
        let (names, len) = (elf.len() as u32, 8 * ranges.len() as u32);
        let contents = names + NAMES.len() as u32;
        elf.extend(NAMES);
        let entries = ranges.iter().flat_map(|range| [range.start, range.end]);
        let headers = [
            [0; 10],
            [0, 3, 0, 0, names, NAMES.len() as u32, 0, 0, 1, 0],
            [1, 1, 0, 0, contents, len, 0, 0, 1, 0],
        ];
        elf.extend(entries.chain(headers.into_iter().flatten()).flat_map(u32::to_le_bytes));
        elf[32..36].copy_from_slice(&(contents + len).to_le_bytes());
        let [size, count, of_names] = [SECTION_HEADER_BYTES, 3, 1].map(u16::to_le_bytes);
        elf[46..52].copy_from_slice([size, count, of_names].as_flattened());
        self
    }
}
