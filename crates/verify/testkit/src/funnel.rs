//! A guest whose frontiers are wide, and whose sweeps all run into one long chain.

use crate::assembler::{
    self, ECALL, NOT_EQUAL, Segment, WORD, branch, constant, function, immediate, load, registers,
    store,
};

/// The guest reads its inputs before this many instructions, and does all else in as many again.
pub const FUNNEL_HALF: u64 = 4_000_000;

const CODE: u32 = 0x1_0000;
const BUFFERS: [u32; 8] =
    [0x10_0000, 0x20_0000, 0x30_0000, 0x40_0000, 0x50_0000, 0x60_0000, 0x70_0000, 0x80_0000];
const BUFFER_BYTES: u32 = 2048;
const TABLE: u32 = 0x100_0000;
const TABLE_BYTES: u32 = 1_600_000;
const SENT_BYTES: u32 = 20_000;

/// An ELF file that reads random bytes into buffers that lie far apart, and waits. It then adds
/// them up, goes on adding the words of a table while storing each sum there, and sends the last.
pub fn funnel_elf() -> Vec<u8> {
    let [zero, sum, at, end, word, a0, a1, a7] = [0, 5, 6, 7, 8, 10, 11, 17];
    let call = |number| [immediate(function::ADD, a7, zero, number), ECALL];
    let each_word = |start: u32, bytes: u32, body: &[u32]| {
        let back = -4 * (body.len() as i32 + 1);
        let next = [immediate(function::ADD, at, at, 4), branch(NOT_EQUAL, at, end, back)];
        [&constant(at, start), &constant(end, start + bytes), body, &next].concat()
    };
    let add = [load(WORD, word, at, 0), registers(function::ADD, sum, sum, word)];

    let mut words = Vec::new();
    for buffer in BUFFERS {
        words.extend([constant(a0, buffer), constant(a1, BUFFER_BYTES), call(4)].concat());
    }
    words.extend(each_word(0, 2 * FUNNEL_HALF as u32, &[]));
    for buffer in BUFFERS {
        words.extend(each_word(buffer, BUFFER_BYTES, &add));
    }
    words.extend(each_word(TABLE, TABLE_BYTES, &[add[0], add[1], store(WORD, sum, at, 0)]));
    let last_sums = constant(a0, TABLE + TABLE_BYTES - SENT_BYTES);
    words.extend([last_sums, constant(a1, SENT_BYTES), call(2), call(0)].concat());
    assembler::elf(CODE, &[Segment { address: CODE, words: &words, executable: true }])
}
