//! The checks that confine a guest to its memory.
//!
//! One check covers all of a block's nearby accesses from the same base, as in a prologue or the
//! copying of a record. It may then fail for an access that is further on, which does no harm:
//! the interpreter takes over, and faults exactly where it should.

use std::ops::Range;

use contrail_epoch::RawShadow;
use contrail_machine::{Instruction, MEMORY_END, MEMORY_START, Op, PAGE_SIZE, RawMemory, Register};
use dynasmrt::{DynamicLabel, DynasmApi, DynasmLabelApi};

use super::{Compiler, RAX};

/// For each base register, the offsets from it that have been checked in this block.
#[derive(Default)]
pub(super) struct Guards {
    readable: [Range<i32>; 32],
    writable: [Range<i32>; 32],
}

/// A range no longer than a page touches only the pages of its two ends.
const LONGEST_RANGE: i32 = PAGE_SIZE as i32 / 4;
/// Instructions to look ahead through, which keeps compiling linear.
const LOOK_AHEAD: usize = 64;

impl Guards {
    pub(super) fn forget(&mut self, base: Register) {
        (self.readable[base.index()], self.writable[base.index()]) = (0..0, 0..0);
    }
}

impl Compiler<'_> {
    pub(super) fn guard(&mut self, instruction: &Instruction, block_end: usize) {
        let Some((is_store, offsets)) = access(instruction) else { return };
        let base = instruction.rs1;
        let covers = |known: &Range<i32>| known.start <= offsets.start && offsets.end <= known.end;
        if covers(&self.guards.writable[base.index()])
            || (!is_store && covers(&self.guards.readable[base.index()]))
        {
            return;
        }

        let mut range = offsets.clone();
        for later in self.listing.instructions[self.index..block_end].iter().take(LOOK_AHEAD) {
            if let Some((_, more)) =
                access(later).filter(|(stores, _)| *stores == is_store && later.rs1 == base)
            {
                let wider = range.start.min(more.start)..range.end.max(more.end);
                if wider.end - wider.start <= LONGEST_RANGE {
                    range = wider;
                }
            }
            if later.rd == base {
                break;
            }
        }

        let (stop, len) = (self.stop(), range.end - range.start);
        if is_store {
            self.guard_store(base, range.clone(), range == offsets, stop);
            self.guards.writable[base.index()] = range;
        } else {
            self.address_into(RAX, base, range.start - MEMORY_START as i32);
            emit!(self; cmp eax, (MEMORY_END - MEMORY_START) as i32 - len; ja =>stop);
            self.guards.readable[base.index()] = range;
        }
    }

    fn guard_store(
        &mut self,
        base: Register,
        range: Range<i32>,
        is_alone: bool,
        stop: DynamicLabel,
    ) {
        let (first, last) = (range.start, range.end - 1);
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
        emit!(self
            ; shr eax, PAGE_SIZE.ilog2() as i8
            ; mov rcx, [rbp + field!(memory.states)]
            ; cmp BYTE [rcx + rax], RawMemory::FREELY_WRITABLE as i8
            ; jne =>stop
        );
        if self.analysis.is_some() {
            let states = -(RawShadow::STATES_BEFORE as i32);
            emit!(self; cmp BYTE [r12 + rax + states], RawShadow::WRITTEN as i8; jne =>stop);
        }
    }
}

/// Whether it stores, and the offsets from `rs1` that it touches.
fn access(instruction: &Instruction) -> Option<(bool, Range<i32>)> {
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
