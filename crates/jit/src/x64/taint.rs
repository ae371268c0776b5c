//! What an instruction does to terms.
//!
//! A term is worked on in `eax`. Inline code handles only the cases that log nothing, which are
//! most; the rest call the routines.

use contrail_epoch::{Moves, Term};
use contrail_machine::{Instruction, Register};
use dynasmrt::{DynamicLabel, DynasmApi, DynasmLabelApi};

use super::{Compiler, RAX, RCX, RDX};
use crate::{
    analysis::{State, shapes_after},
    flow::{Flow, Shape, Shapes},
    run::Kept,
};

pub(super) const FIRST_OF_CELL: i32 = Term::FIRST_OF_CELL.0 as i32;
pub(super) const FIRST_SPECIAL: i32 = Term::FIRST_SPECIAL.0 as i32;

impl Compiler<'_> {
    /// Returns the shapes that the instruction leaves.
    pub(super) fn track(&mut self, instruction: &Instruction) -> Shapes {
        let Some(analysis) = self.analysis else { return State::ANY.shapes };
        let (rd, shapes) = (instruction.rd.index(), &analysis.before(self.index).shapes);
        let flow = analysis.flow(self.index);
        let after = shapes_after(shapes, rd, &flow);
        let is_live = analysis.live_after(self.listing, self.index)[0] >> rd & 1 == 1;
        let operand = |register: Register| Operand::of(register.index(), shapes);
        let result = match flow {
            Flow::Store { width, value, address } => {
                self.track_store(instruction, width, operand(value), operand(address));
                Outcome::Nothing
            }
            _ if !is_live || after[rd] == Shape::CLEAN => Outcome::Nothing,
            Flow::Nothing => Outcome::Nothing,
            Flow::Pick(from, moves) => self.track_pick(operand(from), moves, after[rd]),
            Flow::Lanewise(registers) => self.track_lanewise(registers.map(operand), after[rd]),
            Flow::Mix(registers, _) => self.track_mix(registers.map(operand)),
            Flow::Load { width, address, .. } => {
                self.load_term(instruction, width);
                self.add_whole(operand(address));
                Outcome::InRax
            }
            Flow::LoadWhole { width, address } => {
                self.load_term(instruction, width);
                if width > 1 {
                    self.take_whole(RAX);
                }
                self.add_whole(operand(address));
                Outcome::InRax
            }
        };
        match result {
            Outcome::Nothing => return after,
            Outcome::SameAs(register) if register == rd => return after,
            Outcome::SameAs(register) => {
                self.fetch(RAX, register);
                if after[rd] == Shape::Loose {
                    emit!(self; mov ecx, [rbp + moves_home(register)]; shl rcx, 32; or rax, rcx);
                }
            }
            Outcome::InRax => {}
        }
        self.keep(rd);
        after
    }

    /// Gives each register the term that `state` expects, where its shape kept another or none.
    pub(super) fn widen(&mut self, shapes: &Shapes, state: &State) {
        for register in self.narrower(shapes, state).collect::<Vec<_>>() {
            let shape = shapes[register];
            if shape.lanes() & 1 == 1 {
                let moves = Moves::keeping(shape.lanes()).written().0 as i32;
                emit!(self; mov DWORD [rbp + moves_home(register)], moves);
            } else {
                self.term_into_rax(Operand { register, shape });
                self.keep(register);
            }
        }
    }

    pub(super) fn narrower(&self, shapes: &Shapes, state: &State) -> impl Iterator<Item = usize> {
        let logs = self.analysis.is_some();
        state.live_registers().filter(move |&register| {
            let (shape, wanted) =
                (state.as_seen(register, shapes[register]), state.shapes[register]);
            logs && shape != wanted && (shape == Shape::CLEAN || shape.lanes() != wanted.lanes())
        })
    }

    fn track_pick(&mut self, from: Operand, moves: Moves, shape: Shape) -> Outcome {
        if matches!(from.shape, Shape::Spread(_)) || moves == Moves::IN_PLACE {
            return Outcome::SameAs(from.register);
        }
        let moves = moves.within(from.shape.lanes());
        let sources = moves.all_sources();
        self.lanes_into_rax(from, sources);
        match shape {
            Shape::General => self.pick(moves),
            _ if sources.is_power_of_two() => self.take_lane(sources.trailing_zeros() as u8),
            _ => {
                self.pick(Moves::new(|_| sources));
                self.take_whole(RAX);
            }
        }
        Outcome::InRax
    }

    fn track_lanewise(&mut self, [a, b]: [Operand; 2], shape: Shape) -> Outcome {
        if a.shape == Shape::CLEAN || b.shape == Shape::CLEAN {
            return Outcome::SameAs(if a.shape == Shape::CLEAN { b } else { a }.register);
        }
        let is_partial = |one: Operand| shape == Shape::General && !one.shape.is_spelt_out();
        let [a, b] = if is_partial(b) { [b, a] } else { [a, b] };
        if is_partial(b) {
            self.term_into_rax(b);
            emit!(self; mov [rbp + field!(scratch)], eax);
        }
        if is_partial(a) {
            self.term_into_rax(a)
        } else {
            self.fetch(RAX, a.register)
        }
        match is_partial(b) {
            true => emit!(self; mov ecx, [rbp + field!(scratch)]),
            false => self.fetch(RCX, b.register),
        }
        self.unite();
        Outcome::InRax
    }

    fn track_mix(&mut self, [a, b]: [Operand; 2]) -> Outcome {
        let [a, b] = if a.shape == Shape::CLEAN { [b, a] } else { [a, b] };
        let is_alone = b.shape == Shape::CLEAN || a.register == b.register;
        if is_alone && matches!(a.shape, Shape::Spread(_)) {
            return Outcome::SameAs(a.register);
        }
        self.whole_into(RAX, a);
        if !is_alone {
            self.add_whole(b);
        }
        Outcome::InRax
    }

    /// Leaves in `eax` a term whose lanes are the bytes, and above the width the highest of them.
    fn load_term(&mut self, instruction: &Instruction, width: u8) {
        self.address_into(RAX, instruction.rs1, instruction.immediate as i32);
        let loaded = self.assembler.new_dynamic_label();
        if width > 1 {
            let misaligned = self.rarely(move |this| {
                emit!(this; mov edx, width.into(); call ->load_slowly; jmp =>loaded);
            });
            emit!(self; test al, width as i8 - 1; jnz =>misaligned);
        }
        if width < 4 {
            emit!(self; mov edx, eax; and eax, -4; and edx, 3);
        }
        emit!(self; mov ecx, [r12 + rax]; shr eax, 1; lea eax, [rax + rcx + FIRST_OF_CELL]);
        if width == 2 {
            return emit!(self; call ->load_half; =>loaded);
        }
        let mixed = self.rarely(move |this| {
            emit!(this; shl rax, 4; add rax, [rbp + field!(shadow.mixed)]);
            match width {
                1 => emit!(this; mov eax, [rax + rdx * 4]),
                _ => emit!(this; movdqu xmm0, [rax]; call ->assemble),
            }
            emit!(this; jmp =>loaded);
        });
        emit!(self; cmp eax, FIRST_SPECIAL; jae =>mixed);
        if width == 1 {
            self.test_apart();
            emit!(self; lea ecx, [rdx + rcx * 4]; cmovb eax, ecx);
        }
        emit!(self; =>loaded);
    }

    fn track_store(
        &mut self,
        instruction: &Instruction,
        width: u8,
        value: Operand,
        address: Operand,
    ) {
        self.lanes_into_rax(value, (1 << width) - 1);
        if width == 1 && !matches!(value.shape, Shape::Spread(_)) {
            self.take_lane(0);
        }
        self.add_whole(address);

        self.address_into(RDX, instruction.rs1, instruction.immediate as i32);
        let stored = self.assembler.new_dynamic_label();
        if width > 1 {
            let misaligned = self.rarely(move |this| {
                emit!(this; mov ecx, eax; mov eax, edx; mov edx, width.into());
                emit!(this; call ->store_slowly; jmp =>stored);
            });
            emit!(self; test dl, width as i8 - 1; jnz =>misaligned);
        }
        if width == 4 {
            emit!(self; mov ecx, edx; shr ecx, 1; sub eax, FIRST_OF_CELL; sub eax, ecx);
            emit!(self; mov [r12 + rdx], eax);
        } else {
            self.store_in_mixed_word(width, stored);
        }
        emit!(self; =>stored);
    }

    /// The term is in `eax`, and the address in `edx`.
    fn store_in_mixed_word(&mut self, width: u8, stored: DynamicLabel) {
        let [unmixed, mixed] = self.detour(move |this| {
            // Storing clean bytes among clean bytes, say, changes nothing.
            emit!(this; cmp eax, r13d; jne >mix; test al, 1; jnz =>stored);
            emit!(this; cmp eax, FIRST_OF_CELL; jb =>stored; mix:; call ->mix_word);
        });
        emit!(self
            ; mov ecx, edx
            ; and ecx, -4
            ; mov r13d, [r12 + rcx]
            ; shr ecx, 1
            ; lea r13d, [r13 + rcx + FIRST_OF_CELL]
            ; cmp r13d, FIRST_SPECIAL
            ; jb =>unmixed
            ; =>mixed
            ; and edx, 3
            ; shl r13, 4
            ; add r13, [rbp + field!(shadow.mixed)]
        );
        if width == 2 {
            self.test_apart();
            emit!(self; lea ecx, [rcx * 4 + 1]; cmovae ecx, eax; mov [r13 + rdx * 4 + 4], ecx);
            self.take_lane(0);
        }
        emit!(self; mov [r13 + rdx * 4], eax);
    }

    /// The term that has a register's lanes, whatever its shape.
    fn term_into_rax(&mut self, operand: Operand) {
        self.lanes_into_rax(operand, Moves::ALL_LANES);
    }

    /// A term that has these lanes of a register, and anything in the others.
    fn lanes_into_rax(&mut self, Operand { register, shape }: Operand, lanes: u8) {
        if shape.lanes() & lanes == 0 {
            return emit!(self; xor eax, eax);
        }
        self.fetch(RAX, register);
        if shape == Shape::Loose && lanes != 1 {
            let [needed, done] = self.detour(|this| {
                emit!(this; test eax, eax; jz >clean; call ->pick; clean:);
            });
            emit!(self; mov ecx, [rbp + moves_home(register)]; test ecx, ecx; jnz =>needed; =>done);
        } else if lanes & !shape.lanes() != 0 {
            self.pick(Moves::keeping(shape.lanes()));
        }
    }

    /// Moves the lanes of `eax` about.
    fn pick(&mut self, moves: Moves) {
        let written = moves.written().0 as i32;
        let [needed, done] = self.detour(move |this| emit!(this; mov ecx, written; call ->pick));
        if moves.reached_from(Moves::ALL_LANES) == Moves::ALL_LANES {
            self.test_apart();
            emit!(self; jb =>needed; =>done);
        } else {
            emit!(self; test eax, eax; jnz =>needed; =>done);
        }
    }

    /// Each lane of `eax` gets its union with all of a register's.
    fn add_whole(&mut self, operand: Operand) {
        if operand.shape != Shape::CLEAN {
            self.whole_into(RCX, operand);
            self.unite();
        }
    }

    fn whole_into(&mut self, host: u8, Operand { register, shape }: Operand) {
        self.fetch(host, register);
        if !matches!(shape, Shape::Spread(_)) {
            self.take_whole(host);
        }
    }

    /// It changes `edx`.
    fn take_whole(&mut self, host: u8) {
        emit!(self; mov edx, Rd(host); or edx, 1; cmp Rd(host), FIRST_OF_CELL; cmovae Rd(host), edx);
    }

    fn take_lane(&mut self, lane: u8) {
        self.test_apart();
        emit!(self; lea ecx, [rcx * 4 + lane.into()]; cmovb eax, ecx);
    }

    /// The flags say "below" if the lanes of `eax` are apart, and then `ecx` has its cell.
    pub(super) fn test_apart(&mut self) {
        emit!(self; lea ecx, [rax + FIRST_OF_CELL.wrapping_neg()]; ror ecx, 1; cmp ecx, Term::CELLS as i32);
    }

    /// Each lane of `eax` gets its union with that of `ecx`.
    fn unite(&mut self) {
        let [distinct, done] = self.detour(|this| emit!(this; call ->unite_distinct));
        emit!(self
            ; mov edx, eax
            ; cmp eax, ecx
            ; je =>done
            ; cmovb eax, ecx
            ; cmovb ecx, edx
            ; test ecx, ecx
            ; jnz =>distinct
            ; =>done
        );
    }

    fn fetch(&mut self, host: u8, register: usize) {
        match i8::try_from(term_home(register)) {
            Ok(short) => emit!(self; mov Rd(host), [BYTE rbp + short]),
            Err(_) => emit!(self; mov Rd(host), [rbp + term_home(register)]),
        }
    }

    /// Work on `eax` clears the upper half of `rax`, so this also says that it needs no moves.
    fn keep(&mut self, register: usize) {
        match i8::try_from(term_home(register)) {
            Ok(short) => emit!(self; mov [BYTE rbp + short], rax),
            Err(_) => emit!(self; mov [rbp + term_home(register)], rax),
        }
    }
}

#[derive(Clone, Copy)]
struct Operand {
    register: usize,
    shape: Shape,
}

/// Where the term for `rd` is, once an instruction's code has run.
enum Outcome {
    Nothing,
    SameAs(usize),
    InRax,
}

impl Operand {
    fn of(register: usize, shapes: &Shapes) -> Operand {
        Operand { register, shape: shapes[register] }
    }
}

/// Where a register's term is kept, as an offset from `rbp`.
fn term_home(register: usize) -> i32 {
    field!(kept) + (size_of::<Kept>() * register) as i32
}

fn moves_home(register: usize) -> i32 {
    term_home(register) + std::mem::offset_of!(Kept, moves) as i32
}
