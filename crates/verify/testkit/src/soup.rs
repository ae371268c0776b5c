//! Programs with no structure at all, against code generators that assume some. Any instruction
//! may be jumped to, so the registers that addresses and calls use are valid at every one.

use rand::{Rng, rngs::StdRng, seq::IndexedRandom};

use crate::assembler::{
    ECALL, Register, Segment, auipc, branch, constant, elf, function::*, immediate, jal, jalr,
    load, lui, registers, store,
};

const CODE_START: u32 = 0x1_0000;
/// A power of two, so that a mask picks one.
const BODY_WORDS: usize = 128;
/// Just below a page, so that accesses span lines and pages.
const DATA_START: u32 = 0x2_0000 - 40;
const DATA_BYTES: i32 = 80;
/// Just below the end of the read-only page.
const TABLE_START: u32 = CODE_START + 0x1000 - 16;

const BUFFER: Register = 10;
const LENGTH: Register = 11;
const CALL: Register = 17;
const TABLE: Register = 23;
const ENTRY: Register = 24;
const DATA_OFFSET: Register = 25;
const POINTER: Register = 26;
const CODE_OFFSET: Register = 27;
const DESTINATION: Register = 28;
const WANDERER: Register = 29;
const BODY: Register = 30;
const DATA: Register = 31;

pub(crate) fn generate(random: &mut StdRng) -> Vec<u8> {
    let free = (0..TABLE).filter(|register| ![BUFFER, LENGTH, CALL].contains(register));
    let count = random.random_range(3..20);
    let work: Vec<Register> =
        free.collect::<Vec<_>>().choose_multiple(random, count).copied().collect();

    // Code that expects aligned words gives way at the first that is not.
    let is_aligned = random.random();

    let body = CODE_START + 0x100;
    let start = [
        (BODY, body),
        (DESTINATION, body),
        (DATA, DATA_START),
        (POINTER, DATA_START),
        (TABLE, TABLE_START),
        (ENTRY, TABLE_START),
        (BUFFER, DATA_START),
        (LENGTH, 80),
        (CALL, 4),
    ];
    let mut words: Vec<u32> =
        start.into_iter().flat_map(|(rd, value)| constant(rd, value)).collect();
    words.resize(0x100 / 4, immediate(ADD, 0, 0, 0));
    // The slack after the body is for branches that overshoot it.
    while words.len() < 0x100 / 4 + BODY_WORDS {
        words.extend(phrase(random, &work, is_aligned));
    }
    words.extend([immediate(ADD, 0, 0, 0); 8]);
    words.extend(wild_jump(0));
    // With the second, the writable data lies between read-only pages.
    let segments = [
        Segment { address: CODE_START, words: &words, executable: true },
        Segment { address: 0x100_0000, words: &[0], executable: true },
    ];
    elf(CODE_START, &segments[..random.random_range(1..=2)])
}

/// Straight code whose accesses, several from each base, stray over the ends of memory, into the
/// code, or across into a page that has not been written.
pub(crate) fn trespasser(random: &mut StdRng) -> Vec<u8> {
    const EDGES: [u32; 5] = [0, CODE_START, CODE_START + 0x1000, 0x2_0000, 0x8000_0000];
    let (mut words, mask) = (Vec::new(), if random.random() { !3 } else { !0 });
    for _ in 0..12 {
        let edge = *EDGES.choose(random).expect("not empty");
        let base = if random.random_ratio(2, 3) { DATA_START } else { edge };
        words.extend(constant(DATA, base.wrapping_add_signed(random.random_range(-8..8) & mask)));
        for _ in 0..random.random_range(1..6) {
            let (width, offset) = (random.random_range(0..3), random.random_range(-6..6));
            let offset = if width == 2 { offset & mask } else { offset };
            match random.random_range(0..8) {
                0 => words.push(immediate(ADD, DATA, DATA, random.random_range(-8..8) & mask)),
                // What has been checked is also relied on after a branch that is not taken.
                1 => words.push(branch(1, 0, 0, -4 * words.len() as i32)),
                _ => {}
            }
            words.push(match random.random() {
                true => load(width, POINTER, DATA, offset),
                false => store(width, DATA, DATA, offset),
            });
        }
        // A new block gives native code another turn after the interpreter's.
        if random.random_ratio(1, 3) {
            words.push(jal(0, 4));
        }
        // Otherwise what was loaded would have no term.
        words.extend(constant(DATA, DATA_START));
        words.push(store(2, POINTER, DATA, 0));
    }
    elf(CODE_START, &[Segment { address: CODE_START, words: &words, executable: true }])
}

fn phrase(random: &mut StdRng, work: &[Register], is_aligned: bool) -> Vec<u32> {
    let [rd, a, b] = [(); 3].map(|()| *work.choose(random).expect("not empty"));
    let mut pick = |choices: &[u32]| *choices.choose(random).expect("not empty");
    let (function, base) = (
        pick(&[ADD, SUB, SLL, SLT, SLTU, XOR, XOR, SRL, SRA, OR, OR, AND]),
        pick(&[DATA, DATA, POINTER]),
    );
    let (loaded, stored, compared) =
        (pick(&[0, 1, 2, 2, 4, 5]), pick(&[0, 1, 2, 2]), pick(&[0, 1, 4, 5, 6, 7]));
    let (with_value, shift) = (pick(&[ADD, ADD, SLT, SLTU, XOR, OR, AND]), pick(&[SLL, SRL, SRA]));
    let value = pick(&[0, 0, 1, 255, 0x7FF, u32::MAX, -256_i32 as u32, -2048_i32 as u32]) as i32;
    let (distance, call) = (pick(&[0, 1, 7, 8, 9, 16, 24, 25, 31]) as i32, pick(&[2, 2, 4]) as i32);
    let offset =
        random.random_range(0..DATA_BYTES) & *[!3, !3, !0].choose(random).expect("not empty");
    let offset_for = |function: u32| if is_aligned && function == 2 { offset & !3 } else { offset };
    let (step, steps) = if is_aligned { (offset & 12, 12) } else { (offset & 15, 15) };
    let onward = 4 * random.random_range(1..8);
    match random.random_range(0..100) {
        0..15 => vec![registers(function, rd, a, b)],
        // Some unions here add nothing, and others only seem not to.
        15..18 => vec![
            load(loaded, rd, POINTER, offset_for(loaded)),
            registers(ADD, a, rd, b),
            registers(function, b, a, rd),
            store(stored, rd, POINTER, offset_for(stored)),
        ],
        18..22 => vec![registers(MUL + random.random_range(0..8), rd, a, b)],
        22..34 => vec![immediate(with_value, rd, a, value)],
        34..44 => vec![immediate(shift, rd, a, distance)],
        44..47 => vec![lui(rd, 0x8000_0000)],
        47..61 => vec![load(loaded, rd, base, offset_for(loaded))],
        // A look-up in the code's page, or across its end, or in the writable page after it.
        61..65 => vec![
            load(4, a, DATA, (offset + 7) % DATA_BYTES),
            immediate(AND, DATA_OFFSET, a, steps),
            registers(ADD, ENTRY, TABLE, DATA_OFFSET),
            load(loaded, rd, ENTRY, offset_for(loaded) % 16),
            store(stored, rd, base, offset_for(stored)),
        ],
        65..79 => vec![store(stored, a, base, offset_for(stored))],
        79..80 => vec![immediate(ADD, POINTER, base, 8 - step)],
        80..82 => {
            vec![immediate(AND, DATA_OFFSET, a, steps), registers(ADD, POINTER, DATA, DATA_OFFSET)]
        }
        82..90 => vec![branch(compared, a, b, onward)],
        90..91 => vec![jal(rd, onward)],
        91..93 => wild_jump(rd),
        // A far jump whose second half, if it is entered alone, goes somewhere else.
        93..94 => vec![auipc(DESTINATION, 0), jalr(rd, DESTINATION, 8)],
        _ => vec![
            immediate(ADD, CALL, 0, call),
            immediate(ADD, LENGTH, 0, if call == 2 { DATA_BYTES } else { 1 + offset / 4 }),
            immediate(ADD, BUFFER, DATA, if call == 2 { 0 } else { offset }),
            ECALL,
            immediate(ADD, BUFFER, DATA, 0),
        ],
    }
}

/// To each instruction of the body in turn, in a scattered order.
fn wild_jump(link: Register) -> Vec<u32> {
    vec![
        immediate(ADD, WANDERER, WANDERER, 4 * 37),
        immediate(AND, CODE_OFFSET, WANDERER, 4 * (BODY_WORDS as i32 - 1)),
        registers(ADD, DESTINATION, BODY, CODE_OFFSET),
        jalr(link, DESTINATION, 0),
    ]
}
