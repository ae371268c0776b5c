//! A program's instructions, cut into basic blocks.
//!
//! Nothing here has to be right about where a guest's indirect jumps go. A guess that misses costs
//! a short turn in the interpreter.

use std::ops::Range;

use contrail_machine::{Address, Instruction, Op, PAGE_SIZE, Program, decode};

/// The instructions at consecutive addresses, named by index. Gaps between segments are illegal.
#[derive(Debug)]
pub(crate) struct Listing {
    pub(crate) start: u32,
    /// The program's declared ranges of look-ups, less those that are read-only anyway. They ascend.
    pub(crate) writable_tables: Vec<Range<u32>>,
    /// No address from this one on is read-only, or in such a range.
    pub(crate) tables_end: u32,
    pub(crate) instructions: Vec<Instruction>,
    marks: Vec<Mark>,
    /// For each instruction, the index just past its block.
    block_ends: Vec<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Mark {
    Inside,
    /// A block starts here that only the branch before it is known to lead to.
    Untaken,
    /// A block starts here, and is a way into the code.
    Start,
    /// And an indirect jump probably comes here, so nothing may be assumed on the way in.
    Open,
}

/// Where control may go after an instruction.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Next {
    /// To the following instruction.
    Onward,
    /// There, or to this address.
    Branch(u32),
    Jump(u32),
    Anywhere,
    /// The run ends.
    Nowhere,
}

/// The code between two addresses, which is compiled as a whole when it is first run.
///
/// A program has only one unless it is vast. A jump from one to another leaves native code, which takes as long as
/// some dozens of instructions.
#[derive(Clone, Debug)]
pub(crate) struct Window {
    pub(crate) addresses: Range<u32>,
    /// Otherwise it probably has only constants, which often share a segment with the code.
    pub(crate) is_likely_run: bool,
}

/// Compiling takes a few microseconds and up to a hundred bytes for each instruction.
const WINDOW_BYTES_MAX: u32 = 8 << 20;
/// A vast program's constants are told from its code in pieces of so many words.
const PIECE_WORDS: usize = 16 << 10;

impl Window {
    /// In ascending order. They cover all of the program's code.
    pub(crate) fn all_of(program: &Program) -> Vec<Window> {
        let ret = decode(0x0000_8067);
        let pieces = Vec::from_iter(program.code().flat_map(|(address, code)| {
            let starts = (address.0..).step_by(4 * PIECE_WORDS);
            code.chunks(PIECE_WORDS).zip(starts).map(|(piece, start)| {
                let addresses = start..start + 4 * piece.len() as u32;
                let is_likely_run = piece.contains(&ret) || addresses.contains(&program.entry().0);
                Window { addresses, is_likely_run }
            })
        }));
        let fits = |first: &Window, last: &Window| {
            last.addresses.end - first.addresses.start <= WINDOW_BYTES_MAX
        };
        let is_vast = pieces.first().zip(pieces.last()).is_some_and(|(one, two)| !fits(one, two));
        let mut windows = Vec::<Window>::new();
        for piece in pieces {
            match windows.last_mut() {
                Some(window)
                    if !is_vast
                        || window.is_likely_run == piece.is_likely_run && fits(window, &piece) =>
                {
                    window.addresses.end = piece.addresses.end;
                    window.is_likely_run |= piece.is_likely_run;
                }
                _ => windows.push(piece),
            }
        }
        windows
    }

    /// How long its listing would be, and how many of those instructions are legal.
    pub(crate) fn measure(&self, program: &Program) -> (usize, usize) {
        let instructions = self.code(program).flat_map(|(_, code)| code);
        (self.addresses.len() / 4, instructions.filter(|one| one.op != Op::Illegal).count())
    }

    fn code<'a>(&self, program: &'a Program) -> impl Iterator<Item = (u32, &'a [Instruction])> {
        program.code().filter_map(|(address, code)| {
            let [from, to] = [self.addresses.start, self.addresses.end]
                .map(|end| (end.saturating_sub(address.0) as usize / 4).min(code.len()));
            (from < to).then(|| (address.0 + 4 * from as u32, &code[from..to]))
        })
    }
}

impl Listing {
    pub(crate) fn new(program: &Program, window: &Window) -> Listing {
        let (start, mut instructions) = (window.addresses.start, Vec::new());
        for (address, code) in window.code(program) {
            instructions.resize((address - start) as usize / 4, decode(0));
            instructions.extend_from_slice(code);
        }
        let marks = vec![Mark::Inside; instructions.len()];
        let is_writable = |range: &&Range<u32>| {
            let pages = (range.start..range.end).step_by(PAGE_SIZE).chain([range.end - 1]);
            pages.map(Address).any(|address| !program.is_read_only(address))
        };
        let writable_tables =
            Vec::from_iter(program.look_ups().ranges().iter().filter(is_writable).cloned());
        let tables_end =
            writable_tables.last().map_or(0, |table| table.end).max(program.read_only_end().0);
        let mut listing = Listing {
            start,
            writable_tables,
            tables_end,
            instructions,
            marks,
            block_ends: Vec::new(),
        };
        listing.mark_blocks(program);
        listing
    }

    pub(crate) fn len(&self) -> usize {
        self.instructions.len()
    }

    pub(crate) fn index_of(&self, address: u32) -> Option<usize> {
        Some(address.wrapping_sub(self.start).rotate_right(2) as usize)
            .filter(|&index| index < self.len())
    }

    pub(crate) fn address_of(&self, index: usize) -> u32 {
        self.start + 4 * index as u32
    }

    /// Whether native code starts here. None does at an illegal instruction, which is what most
    /// data in a code segment is.
    pub(crate) fn starts_block(&self, index: usize) -> bool {
        self.marks[index] != Mark::Inside && self.instructions[index].op != Op::Illegal
    }

    /// Other blocks may rely on what the one before them has checked.
    pub(crate) fn is_way_in(&self, index: usize) -> bool {
        self.starts_block(index) && self.marks[index] != Mark::Untaken
    }

    pub(crate) fn is_open(&self, index: usize) -> bool {
        self.marks[index] == Mark::Open
    }

    pub(crate) fn left_in_block(&self, index: usize) -> u64 {
        u64::from(self.block_ends[index]) - index as u64
    }

    pub(crate) fn blocks(&self) -> impl Iterator<Item = Range<usize>> {
        let starts = (0..self.len()).filter(|&index| self.starts_block(index));
        starts.map(|start| start..self.block_ends[start] as usize)
    }

    /// A far call is an `auipc` and a `jalr`. It counts as direct only if nothing is known to come
    /// between them. An indirect jump still might, but it brings every register with it.
    pub(crate) fn next(&self, index: usize) -> Next {
        let Instruction { op, immediate, .. } = self.instructions[index];
        let relative = self.address_of(index).wrapping_add(immediate);
        match op {
            Op::Beq | Op::Bne | Op::Blt | Op::Bge | Op::Bltu | Op::Bgeu => Next::Branch(relative),
            Op::Jal => Next::Jump(relative),
            Op::Jalr if self.marks[index] == Mark::Inside => {
                self.far_target(index).map_or(Next::Anywhere, Next::Jump)
            }
            Op::Jalr => Next::Anywhere,
            Op::Ebreak | Op::Illegal => Next::Nowhere,
            _ => Next::Onward,
        }
    }

    /// The addresses that may come next, or `None` if any may.
    pub(crate) fn successors(&self, index: usize) -> Option<impl Iterator<Item = u32> + use<>> {
        let onward = Some(self.address_of(index + 1));
        let successors = match self.next(index) {
            Next::Onward => [onward, None],
            Next::Branch(target) => [onward, Some(target)],
            Next::Jump(target) => [Some(target), None],
            Next::Anywhere => return None,
            Next::Nowhere => [None, None],
        };
        Some(successors.into_iter().flatten())
    }

    fn far_target(&self, index: usize) -> Option<u32> {
        let (upper, jump) = (self.instructions[index.checked_sub(1)?], self.instructions[index]);
        let target =
            self.address_of(index - 1).wrapping_add(upper.immediate).wrapping_add(jump.immediate);
        (upper.op == Op::Auipc && upper.rd == jump.rs1 && upper.rd.index() != 0)
            .then_some(target & !1)
    }

    /// A jump by a distance added to `pc` goes into the straight code that follows it. That is how
    /// hand-written `memset` and its like enter an unrolled loop.
    fn unrolled_loop(&self, jump: usize) -> impl Iterator<Item = u32> {
        const LONGEST: usize = 64;
        let takes_pc = |one: &Instruction| one.op == Op::Auipc && one.immediate == 0;
        let is_relative = self.instructions[jump.saturating_sub(4)..jump].iter().any(takes_pc);
        (jump + 1..self.len())
            .take(if is_relative { LONGEST } else { 0 })
            .take_while(|&index| matches!(self.next(index), Next::Onward))
            .map(|index| self.address_of(index))
    }

    fn mark_blocks(&mut self, program: &Program) {
        let mut starts = vec![(program.entry().0, Mark::Open)];
        let pointers = program.words().filter(|&word| self.index_of(word).is_some());
        starts.extend(pointers.map(|address| (address, Mark::Open)));
        // The last upper half put in each register, which an `addi` may make a pointer to code.
        let mut uppers = [0_u32; 32];
        for (index, instruction) in self.instructions.iter().enumerate() {
            let Instruction { op, rd, rs1, immediate, .. } = *instruction;
            let onward = self.address_of(index + 1);
            match op {
                Op::Lui => uppers[rd.index()] = immediate,
                Op::Auipc => uppers[rd.index()] = self.address_of(index).wrapping_add(immediate),
                Op::Addi => starts.push((uppers[rs1.index()].wrapping_add(immediate), Mark::Open)),
                Op::Ecall => starts.push((onward, Mark::Open)),
                Op::Jal | Op::Jalr if rd.index() != 0 => starts.push((onward, Mark::Open)),
                _ => {}
            }
            match self.next(index) {
                Next::Branch(target) => {
                    starts.extend([(onward, Mark::Untaken), (target, Mark::Start)])
                }
                Next::Jump(target) => starts.push((target, Mark::Start)),
                Next::Anywhere => {
                    starts.extend(self.unrolled_loop(index).map(|step| (step, Mark::Open)))
                }
                Next::Onward | Next::Nowhere => {}
            }
        }
        for (address, mark) in starts {
            if let Some(index) = self.index_of(address) {
                self.marks[index] = self.marks[index].max(mark);
            }
        }
        // What nothing is known to lead to can be reached only by an indirect jump.
        for index in 0..self.len() {
            let is_fallen_into = index > 0 && matches!(self.next(index - 1), Next::Onward);
            if self.marks[index] == Mark::Inside && !is_fallen_into {
                self.marks[index] = Mark::Open;
            }
        }

        let mut end = self.len();
        self.block_ends = vec![0; end];
        for index in (0..self.len()).rev() {
            self.block_ends[index] = end as u32;
            if self.marks[index] != Mark::Inside {
                end = index;
            }
        }
    }
}
