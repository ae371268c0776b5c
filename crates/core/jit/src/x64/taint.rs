//! What an instruction does to terms.
//!
//! A term is worked on in `eax`. Inline code handles only the cases that log nothing, which are
//! most; the rest call the routines.

use contrail_machine::{Instruction, PAGE_SIZE, RawMemory, Register};
use contrail_summary::{Moves, Term};
use dynasmrt::{DynasmApi, DynasmLabelApi};

use super::{
    Compiler, RAX, RCX,
    operands::{Arithmetic, Opcode, Place},
};
use crate::{
    analysis::{State, shapes_after},
    flow::{Flow, LoadAddress, Shape, Shapes},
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
        let is_live = self.is_result_live(self.index);
        let operand = |register: Register| Operand::of(register.index(), shapes);
        let exact = Flow::of(instruction, analysis.liveness.policy);
        let before = analysis.before(self.index);
        let result = match self.overlap.simplify(instruction.rd, exact, flow, before) {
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
                self.add_address(instruction, address, shapes, width == 1);
                Outcome::InRax
            }
            Flow::LoadWhole { width, address } => {
                self.load_term(instruction, width);
                if width > 1 {
                    self.take_whole(RAX);
                }
                self.add_address(instruction, address, shapes, true);
                Outcome::InRax
            }
        };
        match result {
            Outcome::Nothing => return after,
            Outcome::SameAs(register) if register == rd => return after,
            Outcome::SameAs(register) if after[rd] == Shape::Loose => {
                self.apply(Opcode::LoadWide, RAX, term_home(register));
            }
            Outcome::SameAs(register) => self.fetch(RAX, register),
            Outcome::InRax => {}
        }
        self.keep(rd);
        after
    }

    pub(super) fn is_result_live(&self, index: usize) -> bool {
        let rd = self.listing.instructions[index].rd.index();
        self.analysis.is_some_and(|it| it.liveness.after(self.listing, index).all >> rd & 1 == 1)
    }

    /// Gives each register the term that `state` expects, where its shape kept another or none.
    pub(super) fn widen(&mut self, shapes: &Shapes, state: &State) {
        for register in self.narrower(shapes, state).collect::<Vec<_>>() {
            let shape = shapes[register];
            if shape.lanes() & 1 == 1 {
                let moves = Moves::keeping(shape.lanes()).written().0 as i32;
                self.put_constant(moves_home(register), moves);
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
        self.unite(matches!(shape, Shape::Spread(_)));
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
            self.add_whole(b, true);
        }
        Outcome::InRax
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
        self.add_whole(address, width == 1 || value.shape == Shape::UNIFORM);
        self.store_term(instruction, width);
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
            let [needed, done] = self.detour(move |this| {
                this.apply(Opcode::Load, RCX, moves_home(register));
                emit!(this; test eax, eax; jz >clean; call ->pick; clean:);
            });
            self.apply_constant(Arithmetic::Compare, moves_home(register), 0);
            emit!(self; jnz =>needed; =>done);
        } else if lanes & !shape.lanes() != 0 {
            self.pick(Moves::keeping(shape.lanes()));
        }
    }

    /// Moves the lanes of `eax` about.
    pub(super) fn pick(&mut self, moves: Moves) {
        let written = moves.written().0 as i32;
        let [needed, done] = self.detour(move |this| emit!(this; mov ecx, written; call ->pick));
        if moves.reached_from(Moves::ALL_LANES) == Moves::ALL_LANES {
            self.test_apart();
            emit!(self; jb =>needed; =>done);
        } else {
            emit!(self; test eax, eax; jnz =>needed; =>done);
        }
    }

    /// Adds to the loaded term in `eax` whatever the load's address carries.
    fn add_address(
        &mut self,
        instruction: &Instruction,
        address: LoadAddress,
        shapes: &Shapes,
        is_uniform: bool,
    ) {
        let base = match address {
            LoadAddress::Always(base) => {
                return self.add_whole(Operand::of(base.index(), shapes), is_uniform);
            }
            LoadAddress::IfInTable(base) => Operand::of(base.index(), shapes),
        };
        if base.shape == Shape::CLEAN {
            return;
        }
        // Tables usually lie below all other data, so one comparison settles most loads.
        let [is_low, done] = self.detour(move |this| {
            if !this.listing.writable_tables.is_empty() {
                emit!(this; call ->is_in_table; jc >followed);
            }
            emit!(this
                ; shr ecx, PAGE_SIZE.ilog2() as i8
                ; add rcx, [rbp + field!(memory.states)]
                ; cmp BYTE [rcx], RawMemory::READ_ONLY as i8
                ; jne >writable
                ; followed:
            );
            this.add_whole(base, is_uniform);
            emit!(this; writable:);
        });
        self.address_into(RCX, instruction.rs1, instruction.immediate as i32);
        emit!(self; cmp ecx, self.listing.tables_end as i32; jb =>is_low; =>done);
    }

    /// Each lane of `eax` gets its union with all of a register's.
    fn add_whole(&mut self, operand: Operand, is_uniform: bool) {
        if operand.shape != Shape::CLEAN {
            self.whole_into(RCX, operand);
            self.unite(is_uniform);
        }
    }

    fn whole_into(&mut self, host: u8, Operand { register, shape }: Operand) {
        self.fetch(host, register);
        if !matches!(shape, Shape::Spread(_)) {
            self.take_whole(host);
        }
    }

    /// Of `eax` or `ecx`. It changes `edx`.
    fn take_whole(&mut self, host: u8) {
        match host {
            RAX => emit!(self; cmp eax, FIRST_OF_CELL; setae dl; or al, dl),
            _ => emit!(self; cmp ecx, FIRST_OF_CELL; setae dl; or cl, dl),
        }
    }

    pub(super) fn take_lane(&mut self, lane: u8) {
        self.test_apart();
        emit!(self; lea ecx, [rcx * 4 + lane.into()]; cmovb eax, ecx);
    }

    /// The flags say "below" if the lanes of `eax` are apart, and then `ecx` has its cell.
    pub(super) fn test_apart(&mut self) {
        emit!(self; lea ecx, [rax + FIRST_OF_CELL.wrapping_neg()]; ror ecx, 1; cmp ecx, Term::CELLS as i32);
    }

    /// Each lane of `eax` gets its union with that of `ecx`. It is quicker if both are uniform.
    fn unite(&mut self, are_uniform: bool) {
        emit!(self; test eax, eax; cmovz eax, ecx; test ecx, ecx; cmovz ecx, eax; cmp eax, ecx);
        // Under `index` most are distinct, so the call is not put among the rare paths.
        emit!(self; je BYTE >done);
        match are_uniform {
            true => emit!(self; call ->unite_uniform; done:),
            false => emit!(self; call ->unite_lanes; done:),
        }
    }

    fn fetch(&mut self, host: u8, register: usize) {
        self.apply(Opcode::Load, host, term_home(register));
    }

    /// Work on `eax` clears the upper half of `rax`, so this also says that it needs no moves.
    fn keep(&mut self, register: usize) {
        self.apply(Opcode::StoreWide, RAX, term_home(register));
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

fn term_home(register: usize) -> Place {
    Place::in_frame(field!(kept) + (size_of::<Kept>() * register) as i32)
}

fn moves_home(register: usize) -> Place {
    let offset = size_of::<Kept>() * register + std::mem::offset_of!(Kept, moves);
    Place::in_frame(field!(kept) + offset as i32)
}
