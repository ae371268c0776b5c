//! A guest whose events and memory are wholly decided by its traffic.

use crate::assembler::{self, ECALL, NOT_EQUAL, Segment, branch, constant, function, immediate};

const CODE: u32 = 0x1_0000;
const BUFFER: u32 = 0x10_0000;

/// An ELF file that receives up to `capacity` bytes at a time into one buffer, sends them back on
/// their channel, and exits when the traffic ends.
pub fn echo_elf(capacity: u32) -> Vec<u8> {
    echo_after(capacity, &[])
}

/// [`echo_elf`], but it counts down from `turns` after each message, and sends only four bytes back.
pub fn plodding_echo_elf(capacity: u32, turns: u32) -> Vec<u8> {
    let [zero, counter, length] = [0, 9, 10];
    let count_down =
        [immediate(function::ADD, counter, counter, -1), branch(NOT_EQUAL, counter, zero, -4)];
    echo_after(capacity, &[constant(counter, turns), count_down, constant(length, 4)].concat())
}

fn echo_after(capacity: u32, work: &[u32]) -> Vec<u8> {
    let [zero, a0, a1, a2, a7] = [0, 10, 11, 12, 17];
    let copy = |to, from| immediate(function::ADD, to, from, 0);
    let call = |number| [immediate(function::ADD, a7, zero, number), ECALL];
    let mut words = [constant(a0, BUFFER), constant(a1, capacity), call(1)].concat();
    words.push(branch(NOT_EQUAL, a0, zero, 12));
    words.extend(call(0));
    words.extend(work);
    words.extend([[copy(a2, a1), copy(a1, a0)], constant(a0, BUFFER), call(2)].concat());
    words.push(assembler::jal(zero, -4 * words.len() as i32));
    assembler::elf(CODE, &[Segment { address: CODE, words: &words, executable: true }])
}

/// [`echo_elf`], with `padding` bytes of `filler` after the code in its one segment.
pub fn padded_echo_elf(capacity: u32, padding: usize, filler: u8) -> Vec<u8> {
    // Offsets in the file: of the entry point and the segment's address, and of its two sizes.
    const ADDRESSES: [usize; 2] = [24, 60];
    const SIZES: [usize; 2] = [68, 72];
    const HEADER_BYTES: usize = 84;
    const ABOVE_THE_BUFFER: u32 = 0x100_0000;
    let mut elf = echo_elf(capacity);
    elf.resize(elf.len() + padding, filler);
    let size = (elf.len() - HEADER_BYTES) as u32;
    for (offsets, word) in [(ADDRESSES, ABOVE_THE_BUFFER), (SIZES, size)] {
        for offset in offsets {
            elf[offset..offset + 4].copy_from_slice(&word.to_le_bytes());
        }
    }
    elf
}
