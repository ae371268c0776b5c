//! Loading and storing the terms of guest memory. Addresses must be guarded.

use contrail_machine::Instruction;
use contrail_summary::Moves;
use dynasmrt::{DynamicLabel, DynasmApi, DynasmLabelApi};

use super::{
    Compiler, R12, R13, RAX, RCX, RDX,
    guards::START,
    operands::{Arithmetic, Opcode, Place},
    taint::{FIRST_OF_CELL, FIRST_SPECIAL},
};

/// Where an access is, from the word whose number is in `r13`.
#[derive(Clone, Copy)]
struct Word {
    /// In bytes.
    distance: i32,
    /// `None` if it is in `edx`.
    lane: Option<u8>,
}

impl Word {
    fn slot(self) -> Place {
        Place::indexed(R12, R13, 4, self.distance)
    }

    /// The word's untouched term, added to a host register.
    fn untouched_plus(self, host: u8) -> Place {
        Place::indexed(host, R13, 2, self.untouched_past_number())
    }

    /// Its untouched term is this, and twice `r13`.
    fn untouched_past_number(self) -> i32 {
        FIRST_OF_CELL + (START + self.distance) / 2
    }

    /// Among the lanes that a host register points to.
    fn lane_from(self, host: u8) -> Place {
        match self.lane {
            Some(lane) => Place::at(host, 4 * i32::from(lane)),
            None => Place::indexed(host, RDX, 4, 0),
        }
    }
}

impl<'a> Compiler<'a> {
    /// Leaves in `eax` a term whose lanes are the bytes, and above the width the highest of them.
    pub(super) fn load_term(&mut self, instruction: &Instruction, width: u8) {
        let loaded = self.assembler.new_dynamic_label();
        let word = self.find_word(instruction, width, move |this| {
            emit!(this; call ->load_slowly; jmp =>loaded);
        });
        let mixed = self.rarely(move |this| {
            emit!(this; shl rax, 4; add rax, [rbp + field!(shadow.mixed)]);
            match width {
                1 => this.apply(Opcode::Load, RAX, word.lane_from(RAX)),
                2 => {
                    this.apply(Opcode::LoadWide, RAX, word.lane_from(RAX));
                    emit!(this; call ->assemble_half);
                }
                _ => emit!(this; movdqu xmm0, [rax]; call ->assemble),
            }
            emit!(this; jmp =>loaded);
        });
        self.term_of_word_into(RAX, word);
        emit!(self; jae =>mixed);
        match (width, word.lane) {
            (1, Some(lane)) => self.take_lane(lane),
            (1, None) => {
                self.test_apart();
                emit!(self; lea ecx, [rdx + rcx * 4]; cmovb eax, ecx);
            }
            (2, Some(lane)) => self.pick(half_from(lane)),
            (2, None) => {
                let [low, high] = [0, 2].map(|lane| half_from(lane).written().0 as i32);
                let apart = self.rarely(move |this| {
                    emit!(this; shr edx, 1; imul ecx, edx, high - low; add ecx, low);
                    emit!(this; call ->pick; jmp =>loaded);
                });
                self.test_apart();
                emit!(self; jb =>apart);
            }
            _ => {}
        }
        emit!(self; =>loaded);
    }

    /// The term is in `eax`. For a single byte it must be uniform.
    pub(super) fn store_term(&mut self, instruction: &Instruction, width: u8) {
        let stored = self.assembler.new_dynamic_label();
        let word = self.find_word(instruction, width, move |this| {
            emit!(this; mov ecx, eax; call ->store_slowly; jmp =>stored);
        });
        if width == 4 {
            let untouched = Place::indexed(R13, R13, 1, word.untouched_past_number());
            self.apply(Opcode::LoadAddress, RCX, untouched);
            emit!(self; sub eax, ecx);
            self.apply(Opcode::Store, RAX, word.slot());
        } else {
            self.store_in_mixed_word(word, width, stored);
        }
        emit!(self; =>stored);
    }

    fn store_in_mixed_word(&mut self, word: Word, width: u8, stored: DynamicLabel) {
        let [unmixed, again] = self.detour(move |this| {
            // Storing clean bytes among clean bytes, say, changes nothing.
            emit!(this; cmp eax, ecx; jne >mix; test al, 1; jnz =>stored);
            emit!(this; cmp eax, FIRST_OF_CELL; jb =>stored; mix:; call ->mix_word);
            this.apply_constant(
                Arithmetic::Subtract,
                Place::Register(RCX),
                word.untouched_past_number(),
            );
            this.apply(Opcode::Store, RCX, word.slot());
        });
        emit!(self; =>again);
        self.term_of_word_into(RCX, word);
        emit!(self; jb =>unmixed; shl rcx, 4; add rcx, [rbp + field!(shadow.mixed)]);
        if width == 1 {
            return self.apply(Opcode::Store, RAX, word.lane_from(RCX));
        }
        match word.lane {
            Some(lane) => emit!(self; lea rdx, [BYTE rcx + 4 * lane as i8]),
            None => emit!(self; lea rdx, [rcx + rdx * 4]),
        }
        self.test_apart();
        emit!(self; lea ecx, [rcx * 4 + 1]; cmovae ecx, eax; mov [rdx + 4], ecx);
        self.take_lane(0);
        emit!(self; mov [rdx], eax);
    }

    /// The flags then say "below" unless the word is mixed.
    fn term_of_word_into(&mut self, host: u8, word: Word) {
        self.apply(Opcode::Load, host, word.slot());
        self.apply(Opcode::LoadAddress, host, word.untouched_plus(host));
        self.apply_constant(Arithmetic::Compare, Place::Register(host), FIRST_SPECIAL);
    }

    /// It keeps `eax`. A `misaligned` access has its width in `edx`, and in `r13d` its distance from
    /// the start of memory.
    fn find_word(
        &mut self,
        instruction: &Instruction,
        width: u8,
        misaligned: impl FnOnce(&mut Compiler<'a>) + 'a,
    ) -> Word {
        let (base, offset) = (instruction.rs1, instruction.immediate as i32);
        if let Some(lane) = self.guards.lane(base, offset).filter(|lane| lane % width == 0) {
            let first = offset - i32::from(lane);
            let is_near = |&(from, at): &(_, i32)| from == base && (first - at) % 4 == 0;
            let (_, numbered) = self.guards.numbered.filter(is_near).unwrap_or_else(|| {
                self.address_into(R13, base, first - START);
                emit!(self; shr r13d, 2);
                *self.guards.numbered.insert((base, first))
            });
            return Word { distance: first - numbered, lane: Some(lane) };
        }

        self.guards.numbered = None;
        self.address_into(R13, base, offset - START);
        if width > 1 {
            let misaligned = self.rarely(move |this| {
                emit!(this; mov edx, width.into());
                misaligned(this);
            });
            emit!(self; test r13b, width as i8 - 1; jnz =>misaligned);
        }
        if width < 4 {
            emit!(self; mov edx, r13d; and edx, 3);
        }
        emit!(self; shr r13d, 2);
        Word { distance: 0, lane: None }
    }
}

/// That lane's byte, and the next in the three other lanes.
fn half_from(first: u8) -> Moves {
    Moves::new(|lane| 1 << (first + lane.min(1)))
}
