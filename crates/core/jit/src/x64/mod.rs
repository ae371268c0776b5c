//! Compiles a listing, or some of its blocks, to x86-64, a block at a time.
//!
//! | host | holds |
//! |---|---|
//! | `rax`, `rcx`, `rdx`, `xmm0` to `xmm2` | scratch |
//! | `rbp` | the [`Frame`], just past its guest registers, so that short offsets reach the most |
//! | `r15` | guest memory |
//! | `r14` | the allowance of instructions |
//! | `r12` | when logging, the slot of the first word of memory; when marking or watching, the table |
//! | `r13` | when logging, the number of a word of memory |
//! | the rest | the guest's busiest registers |
//!
//! Rare paths are gathered after all the blocks, to keep the common ones together.

#![expect(clippy::useless_conversion, reason = "the assembler converts every register number")]

/// Assembles x86-64 at the end of a compiler's code.
macro_rules! emit {
    ($compiler:ident $($code:tt)*) => {
        dynasmrt::dynasm!($compiler.assembler; .arch x64 $($code)*)
    };
}

/// A field of the frame, as an offset from `rbp`.
macro_rules! field {
    ($($path:tt)*) => {
        std::mem::offset_of!(crate::run::Frame<'_, '_>, $($path)*) as i32 - crate::x64::FRAME_BIAS
    };
}

mod arithmetic;
mod guards;
mod hooks;
mod operands;
mod routines;
mod shadow;
mod taint;

use std::{ops::Range, sync::Arc};

use contrail_machine::{Instruction, Op, Register};
use dynasmrt::{AssemblyOffset, DynamicLabel, DynasmApi, DynasmLabelApi};
use memmap2::{Mmap, MmapMut};
use rustc_hash::FxHashMap;

use self::{
    guards::Guards,
    operands::{Arithmetic, Place},
};
use crate::{
    analysis::{Analysis, State},
    flow::Shapes,
    growing::Coverage,
    listing::{Listing, Next},
    liveness::Liveness,
    overlap::Overlap,
};

#[derive(Debug)]
pub(crate) struct Code {
    buffer: Mmap,
    prologue: AssemblyOffset,
    /// For each instruction, where the code of the block that it starts is, or else 0.
    blocks: Vec<u32>,
    instructions: u64,
    /// For each instruction, where an indirect jump to it goes.
    jump_table: Vec<usize>,
    kind: Kind,
    analysis: Option<Analysis>,
}

/// What code is to do besides running the guest.
pub(crate) enum Purpose {
    Plain,
    Marking,
    /// It leaves out the loads whose taint goes nowhere by this analysis.
    Watching(Arc<Liveness>),
    /// Unless it is `shaped`, every block begins with no shape assumed.
    Logging {
        liveness: Arc<Liveness>,
        shaped: bool,
        misaligned: Misaligned,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Plain,
    Marking,
    Watching,
    Logging,
}

/// What code that logs does about a misaligned word.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Misaligned {
    /// It stops, so nearby words can share one check.
    Stops,
    IsHandled,
}

struct Compiler<'a> {
    assembler: Assembler,
    listing: &'a Listing,
    purpose: &'a Purpose,
    /// `None` unless it logs.
    analysis: Option<&'a Analysis>,
    expects_aligned_words: bool,
    /// The host register of each guest register that has one.
    pinned: [Option<u8>; 32],
    /// The blocks that are compiled, by the indexes that they start at.
    block_labels: FxHashMap<usize, DynamicLabel>,
    /// For those that are called, a label at which the host's return address is dropped first.
    callees: FxHashMap<usize, DynamicLabel>,
    /// The index of the instruction being compiled, and the label that stops before it.
    index: usize,
    stop: Option<DynamicLabel>,
    guards: Guards,
    overlap: Overlap,
    rare_paths: Vec<RarePath<'a>>,
}

type Assembler = dynasmrt::VecAssembler<dynasmrt::x64::X64Relocation>;
type RarePath<'a> = Box<dyn FnOnce(&mut Compiler<'a>) + 'a>;

/// The guest register that has a return address, by convention.
const LINK: usize = 1;
const FRAME_BIAS: i32 = 128;
const RAX: u8 = 0;
const RCX: u8 = 1;
const RDX: u8 = 2;
const RBP: u8 = 5;
const R12: u8 = 12;
const R13: u8 = 13;
const R14: u8 = 14;
const R15: u8 = 15;
/// `rbx`, `rsi`, `rdi` and `r8` to `r13`. Logging takes the last two for itself, and a hook the last.
const PINNABLE: [u8; 9] = [3, 6, 7, 8, 9, 10, 11, 13, 12];

pub(crate) fn runs_here() -> bool {
    #[cfg(all(target_arch = "x86_64", unix))]
    return is_x86_feature_detected!("sse4.2");
    #[cfg(not(all(target_arch = "x86_64", unix)))]
    return false;
}

impl Code {
    /// `None` if the host will not give executable memory.
    pub(crate) fn compile(
        listing: &Listing,
        coverage: &Coverage,
        purpose: &Purpose,
    ) -> Option<Code> {
        assert!(runs_here());
        let chosen = choose_blocks(listing, coverage);
        let (kind, analysis, pinnable) = match purpose {
            Purpose::Plain => (Kind::Plain, None, 9),
            Purpose::Marking => (Kind::Marking, None, 8),
            Purpose::Watching(_) => (Kind::Watching, None, 8),
            Purpose::Logging { liveness, shaped, .. } => {
                (Kind::Logging, Some(Analysis::new(listing, &chosen, liveness.clone(), *shaped)), 7)
            }
        };
        let mut assembler = Assembler::new(0);
        let label = |block: &Range<usize>| (block.start, assembler.new_dynamic_label());
        let mut compiler = Compiler {
            block_labels: chosen.iter().map(label).collect(),
            callees: FxHashMap::default(),
            assembler,
            listing,
            purpose,
            analysis: analysis.as_ref(),
            expects_aligned_words: matches!(
                purpose,
                Purpose::Logging { misaligned: Misaligned::Stops, .. }
            ),
            pinned: pin_registers(listing, &chosen, &PINNABLE[..pinnable]),
            index: 0,
            stop: None,
            guards: Guards::default(),
            overlap: Overlap::default(),
            rare_paths: Vec::new(),
        };
        let (prologue, unknown_jump) = compiler.entry_and_exits();
        let mut blocks = vec![0; listing.len()];
        for callee in Vec::from_iter(chosen.iter().filter_map(|it| compiler.callee(it.end - 1))) {
            let label = compiler.assembler.new_dynamic_label();
            compiler.callees.insert(callee, label);
        }
        for block in &chosen {
            compiler.entry_for_calls(block.start);
            blocks[block.start] = compiler.assembler.offset().0.try_into().ok()?;
            compiler.block(block.clone());
        }
        let buffer = compiler.finish()?;
        let mut jump_table = vec![buffer.as_ptr() as usize + unknown_jump.0; listing.len()];
        for &Range { start, .. } in &chosen {
            if listing.is_way_in(start) && (analysis.is_none() || listing.is_open(start)) {
                jump_table[start] = buffer.as_ptr() as usize + blocks[start] as usize;
            }
        }
        let instructions = chosen.iter().map(|block| block.len() as u64).sum();
        Some(Code { buffer, prologue, blocks, instructions, jump_table, kind, analysis })
    }

    pub(crate) fn kind(&self) -> Kind {
        self.kind
    }

    pub(crate) fn analysis(&self) -> &Analysis {
        self.analysis.as_ref().expect("code that logs")
    }

    pub(crate) fn prologue(&self) -> *const u8 {
        &self.buffer[self.prologue.0]
    }

    /// It must be a way in.
    pub(crate) fn block(&self, index: usize) -> *const u8 {
        assert!(self.has_block(index));
        &self.buffer[self.blocks[index] as usize]
    }

    pub(crate) fn has_block(&self, index: usize) -> bool {
        self.blocks[index] != 0
    }

    /// How many were compiled.
    pub(crate) fn instructions(&self) -> u64 {
        self.instructions
    }

    pub(crate) fn jump_table(&self) -> &[usize] {
        &self.jump_table
    }
}

impl<'a> Compiler<'a> {
    fn entry_for_calls(&mut self, start: usize) {
        let Some(&entry) = self.callees.get(&start) else { return };
        let is_fallen_into =
            start > 0 && matches!(self.listing.next(start - 1), Next::Onward | Next::Branch(_));
        if is_fallen_into {
            emit!(self; push rax);
        }
        emit!(self; =>entry; add rsp, 8);
    }

    fn block(&mut self, block: Range<usize>) {
        let label = self.block_labels[&block.start];
        if self.listing.is_way_in(block.start) {
            (self.guards, self.overlap) = Default::default();
        }
        for index in block.clone() {
            (self.index, self.stop) = (index, None);
            if index == block.start {
                let stop = self.stop();
                emit!(self; =>label);
                self.apply_constant(Arithmetic::Subtract, Place::Register(R14), block.len() as i32);
                emit!(self; jb =>stop);
            }
            let instruction = self.listing.instructions[index];
            if matches!(instruction.op, Op::Ecall | Op::Ebreak | Op::Illegal) {
                let stop = self.stop();
                return emit!(self; jmp =>stop);
            }
            // Whatever can stop the code comes first, while the instruction has had no effect.
            self.guard(&instruction, block.end);
            let shapes = self.track(&instruction);
            self.execute(&instruction);
            self.guards.follow(&instruction);
            if index + 1 == block.end {
                self.leave_block(&instruction, &shapes);
            }
        }
    }

    fn leave_block(&mut self, instruction: &Instruction, shapes: &Shapes) {
        let onward = self.listing.address_of(self.index + 1);
        match self.listing.next(self.index) {
            Next::Branch(target) => {
                let taken = self.edge(shapes, target);
                self.branch(instruction, taken);
            }
            Next::Jump(target) => {
                self.set_constant(instruction.rd, onward);
                return match self.callee(self.index).and_then(|it| self.callees.get(&it)) {
                    Some(&entry) => {
                        self.widen(shapes, self.block_at(target).expect("it is compiled").1);
                        emit!(self; call =>entry);
                    }
                    None => self.jump(shapes, target),
                };
            }
            Next::Anywhere => {
                self.widen(shapes, &State::ANY);
                self.address_into(RAX, instruction.rs1, instruction.immediate as i32);
                self.set_constant(instruction.rd, onward);
                emit!(self
                    ; and eax, -2
                    ; lea ecx, [rax + self.listing.start.wrapping_neg() as i32]
                    ; ror ecx, 2
                    ; cmp ecx, self.listing.len() as i32
                    ; jae ->unknown_jump
                    ; mov rdx, [rbp + field!(jump_table)]
                );
                return self.jump_by_table(instruction);
            }
            Next::Onward | Next::Nowhere => {}
        }
        match self.block_at(onward) {
            // That block's code comes next.
            Some((index, state)) if self.block_labels.contains_key(&index) => {
                self.widen(shapes, state)
            }
            _ => self.jump(shapes, onward),
        }
    }

    /// The host foresees where a `ret` goes from the `call`s before it, and the block that a guest's call returns to
    /// comes next. Nothing relies on that: the host's stack keeps no return address.
    fn jump_by_table(&mut self, instruction: &Instruction) {
        if instruction.rd.index() == LINK {
            let onward = self.rarely(|this| emit!(this; add rsp, 8; jmp QWORD [rdx + rcx * 8]));
            emit!(self; call =>onward);
        } else if instruction.rs1.index() == LINK {
            emit!(self; push QWORD [rdx + rcx * 8]; ret);
        } else {
            emit!(self; jmp QWORD [rdx + rcx * 8]);
        }
    }

    /// The compiled block that the instruction at `index` calls, if it is a direct call.
    fn callee(&self, index: usize) -> Option<usize> {
        let Next::Jump(target) = self.listing.next(index) else { return None };
        let callee = self.listing.index_of(target).filter(|it| self.block_labels.contains_key(it));
        callee.filter(|_| self.listing.instructions[index].rd.index() == LINK)
    }

    fn jump(&mut self, shapes: &Shapes, target: u32) {
        let block = self.block_at(target);
        self.widen(shapes, block.map_or(&State::ANY, |(_, state)| state));
        match block {
            Some((index, _)) => {
                let label = self.label_of(index);
                emit!(self; jmp =>label);
            }
            None => emit!(self; mov eax, target as i32; jmp ->unknown_jump),
        }
    }

    /// A label for a conditional jump to `target`.
    fn edge(&mut self, shapes: &Shapes, target: u32) -> DynamicLabel {
        let shapes = *shapes;
        match self.block_at(target) {
            Some((index, state)) if self.narrower(&shapes, state).next().is_none() => {
                self.label_of(index)
            }
            _ => self.rarely(move |compiler| compiler.jump(&shapes, target)),
        }
    }

    fn block_at(&self, address: u32) -> Option<(usize, &'a State)> {
        let index = self.listing.index_of(address).filter(|&it| self.listing.starts_block(it))?;
        let state = self.analysis.map_or(&State::ANY, |analysis| analysis.before(index));
        Some((index, state))
    }

    /// That of a block's code, or else one that hands the block to the interpreter.
    fn label_of(&mut self, index: usize) -> DynamicLabel {
        let (pc, label) = (self.listing.address_of(index), self.block_labels.get(&index).copied());
        label
            .unwrap_or_else(|| self.rarely(move |this| emit!(this; mov eax, pc as i32; jmp ->stop)))
    }

    /// A label that hands the present instruction to the interpreter.
    fn stop(&mut self) -> DynamicLabel {
        let pc = self.listing.address_of(self.index);
        let not_run = self.listing.left_in_block(self.index);
        let label = self.stop.unwrap_or_else(|| {
            self.rarely(
                move |this| emit!(this; mov eax, pc as i32; add r14d, not_run as i32; jmp ->stop),
            )
        });
        *self.stop.insert(label)
    }

    /// The same, for a guard that leaves a rotated address in `r13`.
    fn stop_for_words(&mut self) -> DynamicLabel {
        let pc = self.listing.address_of(self.index);
        let not_run = self.listing.left_in_block(self.index);
        self.rarely(move |this| {
            emit!(this; mov eax, pc as i32; add r14d, not_run as i32; jmp ->stop_for_words);
        })
    }

    fn rarely(&mut self, path: impl FnOnce(&mut Compiler<'a>) + 'a) -> DynamicLabel {
        let label = self.assembler.new_dynamic_label();
        self.rare_paths.push(Box::new(move |this| {
            emit!(this; =>label);
            path(this);
        }));
        label
    }

    /// A rare path that then goes on from the label that is returned second.
    fn detour(&mut self, path: impl FnOnce(&mut Compiler<'a>) + 'a) -> [DynamicLabel; 2] {
        let back = self.assembler.new_dynamic_label();
        let away = self.rarely(move |this| {
            path(this);
            emit!(this; jmp =>back);
        });
        [away, back]
    }

    fn finish(mut self) -> Option<Mmap> {
        while !self.rare_paths.is_empty() {
            std::mem::take(&mut self.rare_paths).into_iter().for_each(|path| path(&mut self));
        }
        match self.purpose {
            Purpose::Plain => {}
            Purpose::Marking | Purpose::Watching(_) => self.hook_routine(),
            Purpose::Logging { .. } => self.logging_routines(),
        }
        executable(&self.assembler.finalize().ok()?)
    }
}

/// A block that is no way in relies on the one before it, and so is compiled only after that.
fn choose_blocks(listing: &Listing, coverage: &Coverage) -> Vec<Range<usize>> {
    let mut chosen = Vec::<Range<usize>>::new();
    for block in listing.blocks().filter(|block| coverage.includes(block.start)) {
        if listing.is_way_in(block.start) || chosen.last().is_some_and(|it| it.end == block.start) {
            chosen.push(block);
        }
    }
    chosen
}

fn executable(code: &[u8]) -> Option<Mmap> {
    let mut map = MmapMut::map_anon(code.len()).ok()?;
    map.copy_from_slice(code);
    map.make_exec().ok()
}

/// Gives the host registers to the guest's most used, counting a use in a short loop for more.
fn pin_registers(listing: &Listing, blocks: &[Range<usize>], hosts: &[u8]) -> [Option<u8>; 32] {
    const SHORT_LOOP: usize = 200;
    let mut uses = [0_u64; 32];
    let mut count = |instructions: &[Instruction], weight: u64| {
        for register in instructions.iter().flat_map(|one| [one.rd, one.rs1, one.rs2]) {
            uses[register.index()] += weight;
        }
    };
    for block in blocks {
        count(&listing.instructions[block.clone()], 1);
        let index = block.end - 1;
        if let Next::Branch(target) = listing.next(index)
            && let Some(top) =
                listing.index_of(target).filter(|&top| top <= index && index - top < SHORT_LOOP)
        {
            count(&listing.instructions[top..=index], 4);
        }
    }
    let mut guests: Vec<usize> = (1..32).collect();
    guests.sort_by_key(|&guest| std::cmp::Reverse(uses[guest]));
    let mut pinned = [None; 32];
    guests.into_iter().zip(hosts).for_each(|(guest, &host)| pinned[guest] = Some(host));
    pinned
}

/// Where a guest register is kept when it is not pinned, as an offset from `rbp`.
fn home(register: Register) -> i32 {
    4 * register.index() as i32 - FRAME_BIAS
}
