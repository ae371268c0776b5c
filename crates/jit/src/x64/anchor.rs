//! Several words at one base, as in a prologue or a record, share the work of finding their terms.
//!
//! The base is then the *anchor*: it is known to be aligned, and `r13` holds the untouched term of
//! the word at it. A misaligned base stops the code, and the compilation without shapes, which
//! drops no anchors, takes over.

use contrail_machine::{Instruction, Op};
use dynasmrt::{DynasmApi, DynasmLabelApi};

use super::{Compiler, R13, guards::LOOK_AHEAD, taint::FIRST_OF_CELL};
use crate::run::Exit;

impl Compiler<'_> {
    /// Anchors at the base of an instruction that is tracked, if that pays.
    pub(super) fn drop_anchor(&mut self, instruction: &Instruction) {
        let Some(analysis) = self.analysis.filter(|analysis| analysis.is_shaped()) else { return };
        if !is_at_whole_word(instruction) || self.is_anchored(instruction) {
            return;
        }
        let ahead = (self.listing.left_in_block(self.index) as usize).min(LOOK_AHEAD);
        let uses = |base| {
            let (mut count, instructions) = (0, &self.listing.instructions);
            for (index, later) in (self.index..).zip(&instructions[self.index..][..ahead]) {
                let is_tracked = later.op == Op::Sw
                    || analysis.live_after(self.listing, index)[0] >> later.rd.index() & 1 == 1;
                count += usize::from(later.rs1 == base && is_at_whole_word(later) && is_tracked);
                if later.rd == base {
                    break;
                }
            }
            count
        };
        if uses(instruction.rs1) > self.anchor.map_or(0, uses).max(1) {
            let stop = self.stop();
            let misaligned = self.rarely(move |this| {
                emit!(this; mov DWORD [rbp + field!(exit)], Exit::Misaligned as i32; jmp =>stop);
            });
            self.address_into(R13, instruction.rs1, 0);
            emit!(self; test r13b, 3; jnz =>misaligned; shr r13d, 1; add r13d, FIRST_OF_CELL);
            self.anchor = Some(instruction.rs1);
        }
    }

    pub(super) fn is_anchored(&self, instruction: &Instruction) -> bool {
        self.anchor == Some(instruction.rs1) && is_at_whole_word(instruction)
    }
}

fn is_at_whole_word(instruction: &Instruction) -> bool {
    matches!(instruction.op, Op::Lw | Op::Sw) && instruction.immediate.is_multiple_of(4)
}
