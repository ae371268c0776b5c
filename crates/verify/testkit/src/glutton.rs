//! A guest that needs much memory and little else.

use crate::assembler::{
    self, EBREAK, NOT_EQUAL, Segment, WORD, branch, constant, function, registers, store,
};

const CODE: u32 = 0x1_0000;
const HEAP: u32 = 0x10_0000;
const PAGE_BYTES: u32 = 4096;

/// An ELF file that writes a word into each page of `mebibytes` of memory, and then faults.
pub fn glutton_elf(mebibytes: u32) -> Vec<u8> {
    let [at, end, step] = [5, 6, 7];
    let mut words =
        [constant(at, HEAP), constant(end, HEAP + (mebibytes << 20)), constant(step, PAGE_BYTES)]
            .concat();
    words.extend([
        store(WORD, at, at, 0),
        registers(function::ADD, at, at, step),
        branch(NOT_EQUAL, at, end, -8),
        EBREAK,
    ]);
    assembler::elf(CODE, &[Segment { address: CODE, words: &words, executable: true }])
}
