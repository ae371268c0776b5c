//! What an instruction does to taint, in the few forms that code is generated for. This is the
//! table of `docs/spec/machine.md`, section 2, once more: as data and not as actions.

use contrail_machine::{Instruction, Op, Register};
use contrail_query::Policy;
use contrail_summary::Moves;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Flow {
    Nothing,
    /// `rd` gets the lanes of a register, moved about.
    Pick(Register, Moves),
    /// Each lane of `rd` gets the same lane of both registers.
    Lanewise([Register; 2]),
    /// These lanes of `rd` get all the lanes of both registers.
    Mix([Register; 2], u8),
    /// These lanes of `rd` get a loaded byte, or else the highest one, and what `address` carries.
    Load {
        width: u8,
        lanes: u8,
        address: LoadAddress,
    },
    /// Every lane of `rd` gets all the loaded bytes, and what `address` carries.
    LoadWhole {
        width: u8,
        address: LoadAddress,
    },
    Store {
        width: u8,
        value: Register,
        address: Register,
    },
}

/// When a load's bytes also carry all the lanes of its base register.
#[derive(Clone, Copy, Debug)]
pub(crate) enum LoadAddress {
    Always(Register),
    /// If the first byte lies in a read-only page, or in a declared range.
    IfInTable(Register),
}

/// What is known of a register's lanes before the program runs. Leaving some lanes clean takes a
/// node, so native code keeps a term that fills them, until one is needed that does not. The union
/// of that term's lanes is always the register's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Shape {
    /// These lanes hold a uniform term, as after arithmetic or after loading a byte.
    Spread(u8),
    /// The two lower lanes hold those of the term.
    Half,
    /// All lanes hold those of the term.
    General,
    /// Any of the above that fills the lowest lane. The moves that make it are beside the term.
    Loose,
}

pub(crate) type Shapes = [Shape; 32];

impl Flow {
    pub(crate) fn of(instruction: &Instruction, policy: Policy) -> Flow {
        use Op::*;
        let Instruction { op, rs1, rs2, immediate, .. } = *instruction;
        let copy = policy == Policy::Copy;
        // Under the other policies an address carries nothing, just as `x0` does.
        let address = if policy == Policy::Index { rs1 } else { Register::ZERO };
        let load = |width: u8, extends: bool| {
            let lanes = if extends && !copy { Moves::ALL_LANES } else { (1 << width) - 1 };
            let address = match policy {
                Policy::Table if instruction.is_declared_look_up() => LoadAddress::Always(rs1),
                Policy::Table => LoadAddress::IfInTable(rs1),
                _ => LoadAddress::Always(address),
            };
            Flow::Load { width, lanes, address }
        };
        let store = |width| Flow::Store { width, value: rs2, address };
        let masked = |passes: fn(u8) -> bool| {
            let byte = |lane: u8| immediate.to_le_bytes()[lane as usize];
            Flow::Pick(rs1, Moves::new(|lane| u8::from(passes(byte(lane))) << lane))
        };
        // A lane takes bits from the lanes that are the distance away, rounded down and rounded up.
        let shifted = |source: fn(u8, u8) -> Option<u8>| {
            let from = |lane, by: u32| source(lane, by as u8).map_or(0, |source| 1 << source);
            let (least, most) = (immediate / 8, immediate.div_ceil(8));
            Flow::Pick(rs1, Moves::new(|lane| from(lane, least) | from(lane, most)))
        };
        let clean = Flow::Pick(Register::ZERO, Moves::NONE);

        match op {
            Beq | Bne | Blt | Bge | Bltu | Bgeu | Fence | Ecall | Ebreak | Illegal => Flow::Nothing,
            Lui | Auipc | Jal | Jalr => clean,
            Lb => load(1, true),
            Lbu => load(1, false),
            Lh => load(2, true),
            Lhu => load(2, false),
            Lw => load(4, false),
            Sb => store(1),
            Sh => store(2),
            Sw => store(4),
            Addi if immediate == 0 => masked(|_| true),
            Xor | Sub if rs1 == rs2 => clean,
            Andi if copy => masked(|byte| byte == 0xFF),
            Ori | Xori if copy => masked(|byte| byte == 0),
            Andi => masked(|byte| byte != 0),
            Ori => masked(|byte| byte != 0xFF),
            Xori => masked(|_| true),
            Slli | Srli | Srai if copy && !immediate.is_multiple_of(8) => clean,
            Slli => shifted(u8::checked_sub),
            Srai if !copy => shifted(|lane, by| Some((lane + by).min(3))),
            Srli | Srai => shifted(|lane, by| Some(lane + by).filter(|&source| source < 4)),
            _ if copy => clean,
            And | Or | Xor => Flow::Lanewise([rs1, rs2]),
            Slt | Sltu | Slti | Sltiu => Flow::Mix([rs1, rs2], 1),
            Addi | Add | Sub | Sll | Srl | Sra | Mul | Mulh | Mulhsu | Mulhu | Div | Divu | Rem
            | Remu => Flow::Mix([rs1, rs2], Moves::ALL_LANES),
        }
    }

    /// A cheaper flow with the same union of all the lanes of `rd`, for when only that matters.
    pub(crate) fn blurred(self) -> Flow {
        match self {
            Flow::Load { width, address, .. } => Flow::LoadWhole { width, address },
            Flow::Lanewise(registers) | Flow::Mix(registers, _) => {
                Flow::Mix(registers, Moves::ALL_LANES)
            }
            Flow::Pick(from, moves) => match moves.all_sources() {
                Moves::ALL_LANES => Flow::Mix([from, Register::ZERO], Moves::ALL_LANES),
                sources => Flow::Pick(from, Moves::new(|_| sources)),
            },
            Flow::Nothing | Flow::LoadWhole { .. } | Flow::Store { .. } => self,
        }
    }

    /// A bit for each register whose lanes it tells apart.
    pub(crate) fn reads_by_lane(&self) -> u32 {
        match *self {
            Flow::Pick(..) | Flow::Lanewise(_) => self.reads(),
            Flow::Store { value, .. } => 1 << value.index() & !1,
            Flow::Nothing | Flow::Mix(..) | Flow::Load { .. } | Flow::LoadWhole { .. } => 0,
        }
    }

    /// A bit for each register whose taint it reads.
    pub(crate) fn reads(&self) -> u32 {
        let registers = match *self {
            Flow::Nothing | Flow::Pick(_, Moves::NONE) => return 0,
            Flow::Pick(from, _) => [from; 2],
            Flow::Lanewise(registers) | Flow::Mix(registers, _) => registers,
            Flow::Load { address, .. } | Flow::LoadWhole { address, .. } => {
                let (LoadAddress::Always(base) | LoadAddress::IfInTable(base)) = address;
                [base; 2]
            }
            Flow::Store { value, address, .. } => [value, address],
        };
        (1 << registers[0].index() | 1 << registers[1].index()) & !1
    }

    /// The shape that it leaves in `rd`, if it writes that.
    pub(crate) fn result(&self, shapes: &Shapes) -> Option<Shape> {
        let shape = |register: Register| shapes[register.index()];
        Some(match *self {
            Flow::Nothing | Flow::Store { .. } => return None,
            Flow::Pick(from, moves) => match shape(from) {
                Shape::Spread(lanes) => Shape::Spread(moves.reached_from(lanes)),
                same if moves == Moves::IN_PLACE => same,
                other => match moves.within(other.lanes()) {
                    moves if fills_alike(moves) => {
                        Shape::Spread(moves.reached_from(Moves::ALL_LANES))
                    }
                    _ => Shape::General,
                },
            },
            Flow::Lanewise([a, b]) => match [shape(a), shape(b)] {
                [Shape::CLEAN, other] | [other, Shape::CLEAN] => other,
                [a, b] if a.join(b) == Shape::Loose => Shape::General,
                [a, b] => a.join(b),
            },
            Flow::Mix(registers, _) if registers.map(shape) == [Shape::CLEAN; 2] => Shape::CLEAN,
            Flow::Mix(_, lanes) | Flow::Load { width: 1, lanes, .. } => Shape::Spread(lanes),
            Flow::LoadWhole { .. } => Shape::UNIFORM,
            Flow::Load { lanes: Moves::ALL_LANES, .. } => Shape::General,
            Flow::Load { .. } => Shape::Half,
        })
    }
}

impl Shape {
    /// Native code keeps nothing for such a register.
    pub(crate) const CLEAN: Shape = Shape::Spread(0);
    pub(crate) const UNIFORM: Shape = Shape::Spread(Moves::ALL_LANES);

    /// The narrowest shape that covers both.
    pub(crate) fn join(self, other: Shape) -> Shape {
        match (self, other) {
            (Shape::CLEAN, shape) | (shape, Shape::CLEAN) => shape,
            _ if self == other => self,
            _ if self == Shape::Loose || other == Shape::Loose => Shape::Loose,
            _ => match [self.lanes(), other.lanes()] {
                [Moves::ALL_LANES, Moves::ALL_LANES] => Shape::General,
                [0b11, 0b11] => Shape::Half,
                _ => Shape::Loose,
            },
        }
    }

    /// Those that may not be clean.
    pub(crate) fn lanes(self) -> u8 {
        match self {
            Shape::Spread(lanes) => lanes,
            Shape::Half => 0b11,
            Shape::General | Shape::Loose => Moves::ALL_LANES,
        }
    }

    /// Whether the term that native code keeps has the register's lanes as they are.
    pub(crate) fn is_spelt_out(self) -> bool {
        matches!(self, Shape::UNIFORM | Shape::General)
    }
}

/// Whether every lane that gets anything gets the same.
fn fills_alike(moves: Moves) -> bool {
    (0..4).all(|lane| [0, moves.all_sources()].contains(&moves.sources(lane)))
}
