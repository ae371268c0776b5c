//! The checks that confine a guest to its memory.
//!
//! One check covers all of a block's nearby accesses from the same base, as in a prologue or the
//! copying of a record. It may then fail for an access that is further on, which does no harm:
//! the interpreter takes over, and faults exactly where it should.
//!
//! Code that expects aligned words checks that in the same comparison, by rotating the address.
//! What is left is the number of a word, which also finds its slot and its untouched term.

use std::ops::Range;

use contrail_machine::{Instruction, MEMORY_END, MEMORY_START, Op, PAGE_SIZE, RawMemory, Register};
use contrail_summary::RawShadow;
use dynasmrt::{DynamicLabel, DynasmApi, DynasmLabelApi};

use super::{
    Compiler, Purpose, R13, RAX,
    operands::{Arithmetic, Place},
};

/// What has been checked since the last way into the code.
#[derive(Default)]
pub(super) struct Guards {
    bases: [Checked; 32],
    /// `r13` holds the number of the word at this offset from this base.
    pub(super) numbered: Option<(Register, i32)>,
    /// A bit for each instruction from the present one on, if it has been marked or watched already.
    pub(super) grouped: u64,
}

/// Offsets from one base register.
#[derive(Clone, Default)]
struct Checked {
    readable: Range<i32>,
    writable: Range<i32>,
    aligned: Option<i32>,
}

/// Words are numbered from here, so that one comparison checks both ends of memory.
pub(super) const START: i32 = MEMORY_START as i32;
const MEMORY_BYTES: i32 = (MEMORY_END - MEMORY_START) as i32;
/// From `r12`, which is at the slot of word 0, to the state of page 0.
const STATES: i32 = -(RawShadow::STATES_BEFORE as i32) - START;
/// A range no longer than a page touches only the pages of its two ends.
const LONGEST_RANGE: i32 = PAGE_SIZE as i32 / 4;
/// Instructions to look ahead through, which keeps compiling linear.
const LOOK_AHEAD: usize = 64;
/// No instruction reaches further from its base, so what is known there may be forgotten.
const FURTHEST_OFFSET: i32 = 4096;

impl Guards {
    /// Once the instruction has written its result.
    pub(super) fn follow(&mut self, instruction: &Instruction) {
        let Instruction { op, rd, rs1, immediate, .. } = *instruction;
        let step = (op == Op::Addi && rd != Register::ZERO).then_some(immediate as i32);
        let moved = step.map(|step| self.bases[rs1.index()].moved(step));
        self.bases[rd.index()] = moved.unwrap_or_default();
        self.numbered = self.numbered.and_then(|(base, offset)| match step {
            _ if base != rd => Some((base, offset)),
            Some(step) if rs1 == rd && offset.abs() < FURTHEST_OFFSET => {
                Some((base, offset - step))
            }
            _ => None,
        });
        self.grouped >>= 1;
    }

    pub(super) fn note_writable(&mut self, base: Register, offsets: Range<i32>) {
        self.bases[base.index()].writable = offsets;
    }

    /// The lane of its word that an access begins in, if that is known.
    pub(super) fn lane(&self, base: Register, offset: i32) -> Option<u8> {
        Some((offset - self.bases[base.index()].aligned?).rem_euclid(4) as u8)
    }
}

impl Checked {
    /// For a base that is `step` greater.
    fn moved(&self, step: i32) -> Checked {
        let moved = |range: &Range<i32>| match range.start.abs() {
            ..FURTHEST_OFFSET => range.start - step..range.end - step,
            _ => 0..0,
        };
        Checked {
            readable: moved(&self.readable),
            writable: moved(&self.writable),
            aligned: self.aligned.map(|offset| (offset - step).rem_euclid(4)),
        }
    }
}

impl Compiler<'_> {
    pub(super) fn guard(&mut self, instruction: &Instruction, block_end: usize) {
        let Some((is_store, offsets)) = access(instruction) else { return };
        let base = instruction.rs1;
        match self.purpose {
            Purpose::Marking if is_store => self.mark_stores(block_end),
            Purpose::Watching(liveness) => {
                self.confine(base, offsets, is_store, block_end);
                self.watch_accesses(liveness, block_end);
            }
            _ => self.confine(base, offsets, is_store, block_end),
        }
    }

    fn confine(&mut self, base: Register, offsets: Range<i32>, is_store: bool, block_end: usize) {
        let checked = &self.guards.bases[base.index()];
        let covers = |known: &Range<i32>| known.start <= offsets.start && offsets.end <= known.end;
        let is_covered = covers(&checked.writable) || (!is_store && covers(&checked.readable));
        let is_aligned = self.guards.lane(base, offsets.start) == Some(0);
        if is_covered && (is_aligned || !self.must_be_aligned(self.index)) {
            return;
        }

        let (mut range, aligned) = self.nearby_accesses(offsets.clone(), is_store, block_end);
        match aligned {
            Some(aligned) => {
                range.start -= (range.start - aligned).rem_euclid(4);
                range.end += (aligned - range.end).rem_euclid(4);
                self.guard_words(base, range.clone(), is_store);
            }
            None if is_store => self.guard_store(base, range.clone(), range == offsets),
            None => {
                let stop = self.stop();
                self.address_into(RAX, base, range.start - START);
                emit!(self; cmp eax, MEMORY_BYTES - (range.end - range.start); ja =>stop);
            }
        }
        let checked = &mut self.guards.bases[base.index()];
        *if is_store { &mut checked.writable } else { &mut checked.readable } = range;
    }

    /// Whether it is the access of a word whose term the code will find with no further check.
    fn must_be_aligned(&self, index: usize) -> bool {
        let Instruction { op, rs1, .. } = self.listing.instructions[index];
        // A guest that packs its records still keeps its stack aligned.
        let is_on_stack = self.analysis.is_some() && rs1 == Register::SP;
        (self.expects_aligned_words || is_on_stack)
            && (op == Op::Sw || (op == Op::Lw && self.is_result_live(index)))
    }

    /// The offsets of this access and of the like that follow it, and the first to be aligned.
    fn nearby_accesses(
        &self,
        mut range: Range<i32>,
        is_store: bool,
        block_end: usize,
    ) -> (Range<i32>, Option<i32>) {
        let (base, mut aligned) = (self.listing.instructions[self.index].rs1, None);
        for index in (self.index..block_end).take(LOOK_AHEAD) {
            let later = &self.listing.instructions[index];
            if let Some((_, more)) =
                access(later).filter(|(stores, _)| *stores == is_store && later.rs1 == base)
            {
                let wider = range.start.min(more.start)..range.end.max(more.end);
                if wider.end - wider.start <= LONGEST_RANGE {
                    range = wider;
                    aligned = aligned.or(self.must_be_aligned(index).then_some(more.start));
                }
            }
            if later.rd == base {
                break;
            }
        }
        (range, aligned)
    }

    /// A misaligned address becomes a number far past the last word, on a page that is never open.
    fn guard_words(&mut self, base: Register, range: Range<i32>, is_store: bool) {
        const PAGE_WORD_BITS: i8 = PAGE_SIZE.ilog2() as i8 - 2;
        const STATES_FROM_START: i32 = STATES + START / PAGE_SIZE as i32;
        let (stop, words) = (self.stop_for_words(), (range.end - range.start) / 4);
        self.address_into(R13, base, range.start - START);
        emit!(self; ror r13d, 2);
        self.guards.numbered = Some((base, range.start));
        self.guards.bases[base.index()].aligned = Some(range.start);
        if !is_store {
            self.apply_constant(
                Arithmetic::Compare,
                Place::Register(R13),
                MEMORY_BYTES / 4 - words,
            );
            return emit!(self; ja =>stop);
        }
        for &word in &[0, words - 1][..words.min(2) as usize] {
            self.sum_into(RAX, R13, word);
            emit!(self
                ; shr eax, PAGE_WORD_BITS
                ; cmp BYTE [r12 + rax + STATES_FROM_START], RawShadow::OPEN as i8
                ; jne =>stop
            );
        }
    }

    fn guard_store(&mut self, base: Register, range: Range<i32>, is_alone: bool) {
        let (stop, first, last) = (self.stop(), range.start, range.end - 1);
        self.address_into(RAX, base, first);
        if !is_alone {
            self.guard_page(stop);
            self.address_into(RAX, base, last);
        } else if first != last {
            // An aligned store lies within one page.
            let [misaligned, checked] = self.detour(move |this| {
                this.guard_page(stop);
                this.address_into(RAX, base, last);
            });
            emit!(self; test al, (last - first) as i8; jnz =>misaligned; =>checked);
        }
        self.guard_page(stop);
    }

    /// Stops unless the page of the address in `eax` is freely writable, in the shadow too.
    fn guard_page(&mut self, stop: DynamicLabel) {
        emit!(self; shr eax, PAGE_SIZE.ilog2() as i8);
        match self.analysis {
            Some(_) => emit!(self; cmp BYTE [r12 + rax + STATES], RawShadow::OPEN as i8),
            None => emit!(self
                ; mov rcx, [rbp + field!(memory.states)]
                ; cmp BYTE [rcx + rax], RawMemory::FREELY_WRITABLE as i8
            ),
        }
        emit!(self; jne =>stop);
    }
}

/// Whether it stores, and the offsets from `rs1` that it touches.
pub(super) fn access(instruction: &Instruction) -> Option<(bool, Range<i32>)> {
    let (is_store, width) = match instruction.op {
        Op::Lb | Op::Lbu => (false, 1),
        Op::Lh | Op::Lhu => (false, 2),
        Op::Lw => (false, 4),
        Op::Sb => (true, 1),
        Op::Sh => (true, 2),
        Op::Sw => (true, 4),
        _ => return None,
    };
    let offset = instruction.immediate as i32;
    Some((is_store, offset..offset + width))
}
