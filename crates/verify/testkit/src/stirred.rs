//! A guest whose flows are dense, and have hubs that come and go.
//!
//! It has two small pools of words. Each phase of its run stirs one, with a few new bytes, and sends some of it. Between
//! phases it may pour one pool into the other, or wipe one. So a hub that holds in one phase may miss in the next.

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::{
    Guest,
    assembler::{
        self, ECALL, NOT_EQUAL, Register, Segment, WORD, branch, constant, function, immediate,
        load, registers, store,
    },
};

const CODE: u32 = 0x1_0000;
const HEAP: u32 = 0x10_0000;
/// From the start of the heap: two pools, and a buffer.
const POOLS: [i32; 2] = [0, 256];
const BUFFER: i32 = 512;
const PHASES: u64 = 8;
const STIRS_PER_ROUND: usize = 12;

const ZERO: Register = 0;
const BASE: Register = 5;
const VALUE: Register = 6;
const OTHER: Register = 7;
const ROUND: Register = 9;
const A0: Register = 10;
const A1: Register = 11;
const A7: Register = 17;

impl Guest {
    /// A program with dense flows that ends after roughly `instructions`. All its inputs are random bytes.
    pub fn stirred(seed: u64, instructions: u64) -> Guest {
        let random = &mut StdRng::seed_from_u64(seed);
        let (words, restlessness) = (random.random_range(3..8), random.random_range(0..4));
        let mut code = constant(BASE, HEAP).to_vec();
        for phase in 0..PHASES {
            let [pool, other] = match phase > 0 && random.random_ratio(restlessness, 8) {
                true => [POOLS[1], POOLS[0]],
                false => POOLS,
            };
            let body = round(random, pool, words);
            let rounds = (instructions / PHASES / body.len() as u64).max(1);
            code.extend(constant(ROUND, rounds as u32));
            code.extend(&body);
            code.push(immediate(function::ADD, ROUND, ROUND, -1));
            code.push(branch(NOT_EQUAL, ROUND, ZERO, -4 * (body.len() as i32 + 1)));
            if random.random_ratio(restlessness, 4) {
                code.extend([load(WORD, VALUE, BASE, pool), store(WORD, VALUE, BASE, other)]);
            }
            if random.random_ratio(restlessness, 16) {
                code.extend((0..words).map(|word| store(WORD, ZERO, BASE, pool + 4 * word)));
            }
        }
        code.extend([immediate(function::ADD, A7, ZERO, 0), ECALL]);
        let segment = Segment { address: CODE, words: &code, executable: true };
        Guest { elf: assembler::elf(CODE, &[segment]), ..Guest::soup(seed) }
    }
}

/// Adds an input to the pool, passes each word on to the next, stirs at random, and sends.
fn round(random: &mut StdRng, pool: i32, words: i32) -> Vec<u32> {
    let call = |number, offset, len| {
        let arguments = [(A0, BASE, offset), (A1, ZERO, len), (A7, ZERO, number)];
        let set = arguments.map(|(rd, base, value)| immediate(function::ADD, rd, base, value));
        [&set[..], &[ECALL]].concat()
    };
    let add = |to, from| {
        let loads = [load(WORD, VALUE, BASE, to), load(WORD, OTHER, BASE, from)];
        let sum = [registers(function::ADD, VALUE, VALUE, OTHER), store(WORD, VALUE, BASE, to)];
        [loads, sum].concat()
    };
    let mut code = [call(4, BUFFER, 4), add(pool, BUFFER)].concat();
    code.extend((0..words).flat_map(|word| add(pool + 4 * ((word + 1) % words), pool + 4 * word)));
    code.extend((0..STIRS_PER_ROUND).flat_map(|_| stir(random, pool, words)));
    code.extend(call(2, pool + random.random_range(0..4 * words), random.random_range(1..6)));
    code
}

/// Adds one word of the pool, or a part of one, to another.
fn stir(random: &mut StdRng, pool: i32, words: i32) -> Vec<u32> {
    let (width, to) =
        (*[0, 1, WORD, WORD].choose(random).expect("it has some"), random.random_range(0..words));
    let from = pool + random.random_range(0..=4 * words - (1 << width));
    let mut code = vec![load(width, OTHER, BASE, from)];
    match random.random_range(0..4) {
        0 => code.push(immediate(function::SRL, OTHER, OTHER, random.random_range(0..32))),
        // Only `index` follows this.
        1 => code.extend([
            immediate(function::AND, OTHER, OTHER, 4),
            registers(function::ADD, OTHER, OTHER, BASE),
            load(WORD, OTHER, OTHER, pool),
        ]),
        _ => {}
    }
    let function =
        *[function::XOR, function::ADD, function::MUL].choose(random).expect("it has some");
    code.extend([
        load(WORD, VALUE, BASE, pool + 4 * to),
        registers(function, VALUE, VALUE, OTHER),
        store(width, VALUE, BASE, pool + 4 * to),
    ]);
    code
}
