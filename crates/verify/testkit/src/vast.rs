//! A guest with more code than is compiled as a whole.

use crate::assembler::{
    self, ECALL, NOT_EQUAL, Segment, branch, constant, function, immediate, jalr, load, registers,
    store,
};

const CODE: u32 = 0x100_0000;
const BUFFER: u32 = 0x10_0000;
const WORD: u32 = assembler::WORD;

/// An ELF file that receives two words at a time, and sends their sum back. The function that adds
/// them takes 50 turns of a loop, and lies `distance` bytes before its caller, with constants between.
pub fn vast_elf(distance: u32) -> Vec<u8> {
    let [zero, ra, t0, t1, t2, a0, a1, a2, a7] = [0, 1, 5, 6, 7, 10, 11, 12, 17];
    let call = |number| [immediate(function::ADD, a7, zero, number), ECALL];
    let mut words = constant(t2, 50).to_vec();
    words.extend([
        registers(function::ADD, t0, t0, t1),
        immediate(function::ADD, t2, t2, -1),
        branch(NOT_EQUAL, t2, zero, -8),
        jalr(zero, ra, 0),
    ]);
    words.resize(distance as usize / 4, u32::MAX);

    let mut main = [constant(a0, BUFFER), constant(a1, 8), call(1)].concat();
    main.push(branch(NOT_EQUAL, a0, zero, 12));
    main.extend([call(0), constant(a0, BUFFER), constant(t2, CODE)].concat());
    main.extend([load(WORD, t0, a0, 0), load(WORD, t1, a0, 4), jalr(ra, t2, 0)]);
    main.extend([store(WORD, t0, a0, 0), immediate(function::ADD, a2, a1, 0)]);
    main.extend([constant(a1, 4), call(2)].concat());
    main.push(assembler::jal(zero, -4 * main.len() as i32));
    words.extend(main);
    assembler::elf(CODE + distance, &[Segment { address: CODE, words: &words, executable: true }])
}
