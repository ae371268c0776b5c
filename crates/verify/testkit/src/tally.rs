//! A guest with running totals that last for the whole run.

use crate::assembler::{
    self, ECALL, NOT_EQUAL, Segment, WORD, branch, constant, function, immediate, load, registers,
    store,
};

/// Channels that differ by a multiple of this share a total.
pub const TALLIES: u32 = 256;

const CODE: u32 = 0x1_0000;
const BUFFER: u32 = 0x10_0000;
const TOTALS: u32 = 0x20_0000;

/// An ELF file that adds the first word of each message to its channel's total. It answers a message
/// of one byte with that total, and exits when the traffic ends.
pub fn tally_elf() -> Vec<u8> {
    let [zero, total, at, word, a0, a1, a2, a7] = [0, 5, 6, 7, 10, 11, 12, 17];
    let call = |number| [immediate(function::ADD, a7, zero, number), ECALL];
    let mut words = [constant(a0, BUFFER), constant(a1, 1 << 10), call(1)].concat();
    words.push(branch(NOT_EQUAL, a0, zero, 12));
    words.extend([call(0), constant(at, TOTALS)].concat());
    words.extend([
        immediate(function::AND, word, a1, TALLIES as i32 - 1),
        immediate(function::SLL, word, word, 2),
        registers(function::ADD, at, at, word),
    ]);
    words.extend(constant(word, BUFFER));
    words.extend([
        load(WORD, word, word, 0),
        load(WORD, total, at, 0),
        registers(function::ADD, total, total, word),
        store(WORD, total, at, 0),
        immediate(function::ADD, word, zero, 1),
    ]);
    words.push(branch(NOT_EQUAL, a0, word, -4 * words.len() as i32));
    words.extend(
        [(a2, a1, 0), (a1, zero, 4), (a0, at, 0)]
            .map(|(to, from, added)| immediate(function::ADD, to, from, added)),
    );
    words.extend(call(2));
    words.push(assembler::jal(zero, -4 * words.len() as i32));
    assembler::elf(CODE, &[Segment { address: CODE, words: &words, executable: true }])
}
