//! Random programs that surely end.
//!
//! A program is a few functions and a main body, which a counted loop repeats. Every loop has a
//! counter that nothing else writes, and a function calls only earlier ones. Most accesses fall
//! in one small window across a page boundary and most operands in a few registers, so that
//! values keep meeting. Each program draws its own mix of statements, because a rare bug shows
//! sooner in many lopsided programs than in many average ones.

use rand::{Rng, rngs::StdRng, seq::IndexedRandom};

use crate::assembler::{function::*, *};

const MAIN_START: u32 = 0x0001_0000;
const FUNCTIONS_START: u32 = 0x0004_0000;
/// A page boundary, and a boundary of every larger unit that a shadow of memory might use.
const WINDOW_MIDDLE: u32 = 0x0100_0000;

const ZERO: Register = 0;
const RA: Register = 1;
const SP: Register = 2;
const WINDOW: Register = 3;
const SCRATCH: Register = 4;
const ROUNDS: Register = 31;
const A0: Register = 10;
const A1: Register = 11;
const A2: Register = 12;
const A7: Register = 17;
/// Loops in the main body nest two deep, and a function's one deep.
const MAIN_COUNTERS: &[Register] = &[29, 30];
const FUNCTION_COUNTERS: &[Register] = &[28];
const FREE_REGISTERS: std::ops::Range<Register> = 5..28;

const EXIT: u32 = 0;
const RECV: u32 = 1;
const SEND: u32 = 2;
const CLOCK: u32 = 3;
const RANDOM: u32 = 4;

const NESTING_MAX: usize = 3;
const BLOCK_INSTRUCTIONS_MAX: usize = 24;
const BODY_INSTRUCTIONS_MAX: u64 = 1500;

type Statement = fn(&mut Writer<'_>);

/// Each kind of statement, with its usual weight.
const STATEMENTS: [(Statement, u32); 12] = [
    (|writer| writer.compute(), 30),
    (|writer| writer.load(), 24),
    (|writer| writer.store(), 18),
    (|writer| writer.input(), 6),
    (|writer| writer.output(), 4),
    (|writer| writer.report_register(), 3),
    (|writer| writer.accumulate(), 2),
    (|writer| writer.copy_loop(), 1),
    (|writer| writer.skip(), 3),
    (|writer| writer.repeat(), 2),
    (|writer| writer.computed_jump(), 2),
    (|writer| writer.call_function(), 2),
];

/// The ELF file, and roughly how many times it calls `recv`.
pub(crate) fn generate(random: &mut StdRng, instructions: u64) -> (Vec<u8>, u64) {
    let mut writer = Writer::new(random);
    let functions = writer.write_functions();
    writer.write_main(instructions);
    let table: [u32; 4] = writer.random.random();
    let segments = [
        Segment { address: MAIN_START, words: &writer.code, executable: true },
        Segment { address: FUNCTIONS_START, words: &functions, executable: true },
        Segment { address: WINDOW_MIDDLE - 8, words: &table, executable: false },
    ];
    (elf(MAIN_START, &segments), writer.cost.receives)
}

struct Writer<'a> {
    random: &'a mut StdRng,
    statements: [(Statement, u32); STATEMENTS.len()],
    /// The registers that statements compute in.
    working: Vec<Register>,
    /// Half the size of the window.
    reach: i32,
    code: Vec<u32>,
    code_start: u32,
    functions: Vec<Function>,
    free_counters: &'static [Register],
    nesting: usize,
    /// How often the code being written will run, for each run of its function or body.
    repeats: u64,
    cost: Cost,
}

#[derive(Clone, Copy)]
struct Function {
    address: u32,
    cost: Cost,
}

/// An estimate from above, which takes no branch as skipping anything.
#[derive(Clone, Copy, Default)]
struct Cost {
    instructions: u64,
    receives: u64,
}

impl<'a> Writer<'a> {
    fn new(random: &'a mut StdRng) -> Writer<'a> {
        let statements =
            STATEMENTS.map(|(statement, weight)| (statement, weight << random.random_range(0..4)));
        let working =
            (0..random.random_range(3..16)).map(|_| random.random_range(FREE_REGISTERS)).collect();
        Writer {
            statements,
            working,
            reach: 8 << random.random_range(0..4),
            random,
            code: Vec::new(),
            code_start: FUNCTIONS_START,
            functions: Vec::new(),
            free_counters: FUNCTION_COUNTERS,
            nesting: 0,
            repeats: 1,
            cost: Cost::default(),
        }
    }

    /// Only the first has loops, so a caller never has its counter changed.
    fn write_functions(&mut self) -> Vec<u32> {
        for _ in 0..self.random.random_range(1..=3) {
            let (address, saved) = (self.here(), self.target());
            self.emit(immediate(ADD, SP, SP, -8));
            self.emit(store(WORD, RA, SP, 0));
            self.emit(store(WORD, saved, SP, 4));
            self.block();
            self.emit(load(WORD, saved, SP, 4));
            self.emit(load(WORD, RA, SP, 0));
            self.emit(immediate(ADD, SP, SP, 8));
            // Some return one instruction late, to where no analysis of the code would expect.
            if self.random.random_ratio(1, 4) {
                self.emit(immediate(ADD, RA, RA, 4));
            }
            self.emit(jalr(ZERO, RA, 0));
            self.functions.push(Function { address, cost: std::mem::take(&mut self.cost) });
            self.free_counters = &[];
        }
        std::mem::take(&mut self.code)
    }

    fn write_main(&mut self, instructions: u64) {
        (self.code_start, self.free_counters) = (MAIN_START, MAIN_COUNTERS);
        self.constant(WINDOW, WINDOW_MIDDLE);
        self.whole_window(RECV);
        let set_rounds = self.code.len();
        self.constant(ROUNDS, 0);

        let top = self.here();
        let longest = (instructions / 2).min(BODY_INSTRUCTIONS_MAX);
        let body = self.random.random_range(longest / 4..=longest);
        self.cost = Cost::default();
        while self.cost.instructions < body {
            self.statement();
        }
        self.emit(immediate(ADD, ROUNDS, ROUNDS, -1));
        self.emit(branch(NOT_EQUAL, ROUNDS, ZERO, 8));
        self.emit(jal(ZERO, 8));
        self.emit(jal(ZERO, self.offset_to(top)));

        let rounds = instructions.div_ceil(self.cost.instructions).clamp(1, u32::MAX.into());
        self.code[set_rounds..][..2].copy_from_slice(&constant(ROUNDS, rounds as u32));
        self.cost.receives = self.cost.receives * rounds + 1;
        self.report_register();
        self.whole_window(SEND);
        self.end();
    }

    fn end(&mut self) {
        match self.random.random_range(0..32) {
            0 => self.emit(EBREAK),
            1 => self.emit(FENCE_I),
            2 => self.emit(load(WORD, A0, SP, -2)),
            3 => self.emit(store(WORD, A0, ZERO, 0)),
            4 => self.emit(jalr(RA, WINDOW, 0)),
            5 => self.emit(jal(RA, 2)),
            6 => self.call(RANDOM + 1),
            7 => {
                self.emit(immediate(ADD, A0, SP, -4));
                self.call(CLOCK);
            }
            _ => self.call(EXIT),
        }
    }

    fn statement(&mut self) {
        let chosen = self.statements.choose_weighted(self.random, |&(_, weight)| weight);
        let &(statement, _) = chosen.expect("the weights are positive");
        statement(self);
    }

    fn block(&mut self) {
        if self.nesting == NESTING_MAX {
            return self.compute();
        }
        let end = self.code.len() + self.random.random_range(1..=BLOCK_INSTRUCTIONS_MAX);
        self.nesting += 1;
        while self.code.len() < end {
            self.statement();
        }
        self.nesting -= 1;
    }

    /// Exactly one instruction, from any row of the rule table but loads and stores.
    fn compute(&mut self) {
        let (rd, rs1, rs2) = (self.target(), self.operand(), self.operand());
        let any = self.random.random_range(-2048..2048);
        let mask = self.pick(&[0, -1, 0xFF, -256, 0x100, 0x7FF, -2048, 0x0F, -16, 0x700, any]);
        let distance = self.pick(&[0, 8, 16, 24, 1, 31, any & 31, any & 31]);
        let word = match self.random.random_range(0..32) {
            0..4 => immediate(ADD, rd, rs1, 0),
            4..7 => immediate(self.pick(&[ADD, ADD, SLT, SLTU]), rd, rs1, mask),
            7..12 => immediate(self.pick(&[AND, OR, XOR]), rd, rs1, mask),
            12..18 => immediate(self.pick(&[SLL, SRL, SRA]), rd, rs1, distance),
            18..22 => registers(self.pick(&[AND, OR, XOR]), rd, rs1, rs2),
            22..27 => {
                registers(self.pick(&[ADD, ADD, SUB, SLL, SRL, SRA, SLT, SLTU]), rd, rs1, rs2)
            }
            27..29 => registers(MUL + self.random.random_range(0..8), rd, rs1, rs2),
            29 => registers(self.pick(&[XOR, SUB, AND, OR, ADD]), rd, rs1, rs1),
            _ => self.pick(&[lui(rd, (any as u32) << 12), auipc(rd, 0x1000), FENCE, jal(rd, 4)]),
        };
        self.emit(word);
    }

    fn load(&mut self) {
        let (base, offset) = if self.random.random_ratio(1, 40) {
            self.emit(auipc(SCRATCH, 0));
            (SCRATCH, 0)
        } else {
            self.place()
        };
        let word = load(self.pick(&[0, 1, WORD, WORD, WORD, 4, 5]), self.target(), base, offset);
        self.emit(word);
    }

    fn store(&mut self) {
        let (base, offset) = self.place();
        let word = store(self.pick(&[0, 1, WORD, WORD]), self.operand(), base, offset);
        self.emit(word);
    }

    fn input(&mut self) {
        let number = self.pick(&[RECV, RECV, RECV, RECV, CLOCK, RANDOM]);
        self.buffer();
        self.call(number);
    }

    fn output(&mut self) {
        self.buffer();
        let word = immediate(AND, A2, self.operand(), 7);
        self.emit(word);
        self.call(SEND);
    }

    /// Sends a register's lanes, so that a wrong rule shows before a union can hide it.
    fn report_register(&mut self) {
        let word = store(WORD, self.operand(), SP, -4);
        self.emit(word);
        self.emit(immediate(ADD, A0, SP, -4));
        self.emit(immediate(ADD, A1, ZERO, 4));
        self.call(SEND);
    }

    /// Adds to a counter outside the window, which lives on and gathers sources.
    fn accumulate(&mut self) {
        let (offset, sum) = (self.pick(&[1024, 1028, 1032]), self.target());
        self.emit(load(WORD, SCRATCH, WINDOW, offset));
        let word = registers(self.pick(&[ADD, XOR]), sum, SCRATCH, self.operand());
        self.emit(word);
        self.emit(store(WORD, sum, WINDOW, offset));
    }

    fn copy_loop(&mut self) {
        let (from, to, value) = (self.window_offset(), self.window_offset(), self.target());
        let (load_width, store_width) = self.pick(&[(4, 0), (0, 0), (5, 1), (WORD, WORD)]);
        self.counted(|writer, counter| {
            writer.emit(immediate(SLL, SCRATCH, counter, store_width as i32));
            writer.emit(registers(ADD, SCRATCH, SCRATCH, WINDOW));
            writer.emit(load(load_width, value, SCRATCH, from));
            writer.emit(store(store_width, value, SCRATCH, to));
        });
    }

    fn repeat(&mut self) {
        self.counted(|writer, _| writer.block());
    }

    fn counted(&mut self, body: impl FnOnce(&mut Self, Register)) {
        let outer = (self.free_counters, self.repeats);
        let [counter, inner @ ..] = self.free_counters else { return };
        let times = self.random.random_range(1..=5);
        self.emit(immediate(ADD, *counter, ZERO, times));
        let top = self.here();
        (self.free_counters, self.repeats) = (inner, self.repeats * times as u64);
        body(self, *counter);
        self.emit(immediate(ADD, *counter, *counter, -1));
        self.emit(branch(NOT_EQUAL, *counter, ZERO, self.offset_to(top)));
        (self.free_counters, self.repeats) = outer;
    }

    fn skip(&mut self) {
        let at = self.code.len();
        self.emit(FENCE);
        self.block();
        let offset = 4 * (self.code.len() - at) as i32;
        let condition = self.pick(&[0, 1, 4, 5, 6, 7]);
        self.code[at] = branch(condition, self.operand(), self.operand(), offset);
    }

    /// Jumps into the middle of straight code, at a place that a tainted value chooses.
    fn computed_jump(&mut self) {
        let word = immediate(AND, SCRATCH, self.operand(), 3 * 4);
        self.emit(word);
        let base = self.pick_working();
        self.emit(auipc(base, 0));
        self.emit(registers(ADD, SCRATCH, SCRATCH, base));
        // The lowest bit of the target is dropped.
        let word = jalr(self.target(), SCRATCH, self.pick(&[12, 13]));
        self.emit(word);
        for _ in 0..4 {
            self.compute();
        }
    }

    fn call_function(&mut self) {
        let Some(&Function { address, cost }) = self.functions.choose(self.random) else { return };
        if self.random.random() {
            self.emit(jal(RA, self.offset_to(address)));
        } else {
            self.constant(SCRATCH, address);
            self.emit(jalr(RA, SCRATCH, 0));
        }
        self.cost.instructions += cost.instructions * self.repeats;
        self.cost.receives += cost.receives * self.repeats;
        // A late return skips this.
        self.compute();
    }

    /// A base register and an offset that lead to at least 32 writable bytes.
    fn place(&mut self) -> (Register, i32) {
        match self.random.random_range(0..16) {
            0 => (SP, self.random.random_range(-48..=-32)),
            1..5 => {
                let word = immediate(AND, SCRATCH, self.operand(), self.pick(&[0, 3, 4, 12]));
                self.emit(word);
                if self.random.random_ratio(1, 4) {
                    let word = immediate(SLL, SCRATCH, SCRATCH, self.pick(&[10, 16, 24]));
                    self.emit(word);
                }
                self.emit(registers(ADD, SCRATCH, SCRATCH, WINDOW));
                (SCRATCH, self.window_offset())
            }
            _ => (WINDOW, self.window_offset()),
        }
    }

    fn window_offset(&mut self) -> i32 {
        let offset = self.random.random_range(-self.reach..self.reach);
        if self.random.random_ratio(2, 3) { offset & !3 } else { offset }
    }

    /// Puts an address in `a0` and a length in `a1`; either may be tainted, and the length 0.
    fn buffer(&mut self) {
        let (base, offset) = self.place();
        self.emit(immediate(ADD, A0, base, offset));
        let word = match self.random.random_ratio(1, 4) {
            true => immediate(AND, A1, self.operand(), 15),
            false => immediate(ADD, A1, ZERO, self.random.random_range(0..=24)),
        };
        self.emit(word);
    }

    fn whole_window(&mut self, number: u32) {
        self.emit(immediate(ADD, A0, WINDOW, -self.reach));
        self.emit(immediate(ADD, A1, ZERO, 2 * self.reach));
        self.call(number);
    }

    fn call(&mut self, number: u32) {
        self.emit(immediate(ADD, A7, ZERO, number as i32));
        self.emit(ECALL);
        if number == RECV {
            self.cost.receives += self.repeats;
        }
    }

    fn target(&mut self) -> Register {
        match self.random.random_range(0..40) {
            0 => ZERO,
            1..4 => self.pick(&[A0, A1, A2]),
            _ => self.pick_working(),
        }
    }

    fn operand(&mut self) -> Register {
        match self.random.random_range(0..20) {
            0 => self.random.random_range(0..32),
            _ => self.target(),
        }
    }

    fn pick_working(&mut self) -> Register {
        *self.working.choose(self.random).expect("there are working registers")
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(self.random).expect("there is a choice")
    }

    fn constant(&mut self, rd: Register, value: u32) {
        for word in constant(rd, value) {
            self.emit(word);
        }
    }

    fn emit(&mut self, word: u32) {
        self.code.push(word);
        self.cost.instructions += self.repeats;
    }

    fn here(&self) -> u32 {
        self.code_start + 4 * self.code.len() as u32
    }

    fn offset_to(&self, address: u32) -> i32 {
        address.wrapping_sub(self.here()) as i32
    }
}
