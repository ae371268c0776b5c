//! What an instruction does to taint, in the few forms that code is generated for. This is the
//! table of `docs/spec/machine.md`, section 2, once more: as data and not as actions.

use contrail_machine::{Instruction, Op, Register};
use contrail_query::Policy;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Flow {
    Nothing,
    /// Each lane of `rd` gets the union of what the two picks give it.
    Lanewise([Pick; 2]),
    /// `rd` takes the shape, with the union of all the lanes of both registers.
    Mix([Register; 2], Shape),
    /// Each lane of `rd` gets the loaded byte that is named, and the lanes of `address`.
    Load {
        width: u8,
        lanes: Lanes,
        address: Register,
    },
    /// Every lane of `rd` gets all the loaded bytes, and the lanes of `address`.
    LoadWhole {
        width: u8,
        address: Register,
    },
    Store {
        width: u8,
        value: Register,
        address: Register,
    },
}

/// For each lane of a result, the lane that it comes from, if any.
pub(crate) type Lanes = [Option<u8>; 4];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Pick {
    pub(crate) from: Register,
    pub(crate) lanes: Lanes,
}

/// What is known of a register's four tags before the program runs. Native code keeps only what
/// the shape leaves open: nothing for a clean register, and the first lane for the next two.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Shape {
    Clean,
    /// Four equal tags, as after arithmetic.
    Uniform,
    /// One tag and three clean lanes, as after loading a byte.
    Low,
    General,
}

pub(crate) type Shapes = [Shape; 32];

pub(crate) const IN_PLACE: Lanes = [Some(0), Some(1), Some(2), Some(3)];
pub(crate) const NO_PICK: Pick = Pick { from: Register::ZERO, lanes: [None; 4] };

impl Flow {
    pub(crate) fn of(instruction: &Instruction, policy: Policy) -> Flow {
        use Op::*;
        let Instruction { op, rs1, rs2, immediate, .. } = *instruction;
        let copy = policy == Policy::Copy;
        // Under the other policies an address carries nothing, just as `x0` does.
        let address = if policy == Policy::Index { rs1 } else { Register::ZERO };
        let load = |width: u8, extends: bool| {
            let above = (extends && !copy).then_some(width - 1);
            Flow::Load {
                width,
                lanes: lanes(|lane| if lane < width { Some(lane) } else { above }),
                address,
            }
        };
        let store = |width| Flow::Store { width, value: rs2, address };
        let masked = |passes: fn(u8) -> bool| {
            let lanes =
                lanes(|lane| passes(immediate.to_le_bytes()[lane as usize]).then_some(lane));
            Flow::Lanewise([Pick { from: rs1, lanes }, NO_PICK])
        };
        // A lane takes bits from the lanes that are the distance away, rounded down and rounded up.
        let shifted = |source: fn(u8, u8) -> Option<u8>| {
            let distances = [immediate / 8, immediate.div_ceil(8)];
            Flow::Lanewise(
                distances.map(|by| Pick { from: rs1, lanes: lanes(|lane| source(lane, by as u8)) }),
            )
        };
        let clean = Flow::Lanewise([NO_PICK; 2]);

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
            And | Or | Xor => Flow::Lanewise([rs1, rs2].map(|from| Pick { from, lanes: IN_PLACE })),
            Slt | Sltu | Slti | Sltiu => Flow::Mix([rs1, rs2], Shape::Low),
            Addi | Add | Sub | Sll | Srl | Sra | Mul | Mulh | Mulhsu | Mulhu | Div | Divu | Rem
            | Remu => Flow::Mix([rs1, rs2], Shape::Uniform),
        }
    }

    /// A cheaper flow with the same union of all the lanes of `rd`, for when only that matters.
    pub(crate) fn blurred(self) -> Flow {
        match self {
            Flow::Load { width, address, .. } if width > 1 => Flow::LoadWhole { width, address },
            Flow::Lanewise(picks) => {
                let takes = |from, lane| {
                    picks.iter().any(|pick| pick.from == from && pick.lanes.contains(&Some(lane)))
                };
                let whole = |pick: Pick| match pick.is_empty() {
                    true => Some(Register::ZERO),
                    false => (0..4).all(|lane| takes(pick.from, lane)).then_some(pick.from),
                };
                let registers = whole(picks[0]).zip(whole(picks[1]));
                registers.map_or(self, |(a, b)| Flow::Mix([a, b], Shape::Uniform))
            }
            _ => self,
        }
    }

    /// A bit for each register whose lanes it tells apart.
    pub(crate) fn reads_by_lane(&self) -> u32 {
        match *self {
            Flow::Lanewise(_) => self.reads(),
            Flow::Store { value, .. } => 1 << value.index() & !1,
            Flow::Nothing | Flow::Mix(..) | Flow::Load { .. } | Flow::LoadWhole { .. } => 0,
        }
    }

    /// A bit for each register whose tags it reads.
    pub(crate) fn reads(&self) -> u32 {
        let registers = match *self {
            Flow::Nothing => return 0,
            Flow::Lanewise(picks) => {
                picks.map(|pick| if pick.is_empty() { Register::ZERO } else { pick.from })
            }
            Flow::Mix(registers, _) => registers,
            Flow::Load { address, .. } | Flow::LoadWhole { address, .. } => [address; 2],
            Flow::Store { value, address, .. } => [value, address],
        };
        (1 << registers[0].index() | 1 << registers[1].index()) & !1
    }

    /// The shape that it leaves in `rd`, if it writes that.
    pub(crate) fn result(&self, shapes: &Shapes) -> Option<Shape> {
        Some(match *self {
            Flow::Nothing | Flow::Store { .. } => return None,
            Flow::Lanewise(picks) => {
                let [a, b] = picks.map(|pick| pick.resolve(shapes));
                let sources = |lane: usize| {
                    let mut sources = [a.source(lane), b.source(lane)];
                    sources.sort_unstable();
                    [sources[0].or(sources[1]), sources[1]]
                };
                Shape::of([0, 1, 2, 3].map(sources), [None; 2])
            }
            Flow::Mix(registers, _)
                if registers.iter().all(|one| shapes[one.index()] == Shape::Clean) =>
            {
                Shape::Clean
            }
            Flow::Mix(_, shape) => shape,
            Flow::LoadWhole { .. } => Shape::Uniform,
            Flow::Load { lanes, .. } => Shape::of(lanes, None),
        })
    }
}

impl Pick {
    pub(crate) fn is_empty(&self) -> bool {
        self.lanes == [None; 4]
    }

    /// The same pick, naming only lanes that native code keeps for the register's shape.
    pub(crate) fn resolve(self, shapes: &Shapes) -> Pick {
        let kept = shapes[self.from.index()].kept_lanes();
        Pick { from: self.from, lanes: self.lanes.map(|lane| kept[lane? as usize]) }
    }

    /// The register and its lane that a lane of the result comes from.
    pub(crate) fn source(&self, lane: usize) -> Option<(usize, u8)> {
        Some((self.from.index(), self.lanes[lane]?))
    }
}

impl Shape {
    /// Where each lane's tag is kept, if it can be other than clean.
    pub(crate) fn kept_lanes(self) -> Lanes {
        match self {
            Shape::Clean => [None; 4],
            Shape::Uniform => [Some(0); 4],
            Shape::Low => [Some(0), None, None, None],
            Shape::General => IN_PLACE,
        }
    }

    /// The narrowest shape that covers both.
    pub(crate) fn join(self, other: Shape) -> Shape {
        match (self, other) {
            (Shape::Clean, shape) | (shape, Shape::Clean) => shape,
            _ if self == other => self,
            _ => Shape::General,
        }
    }

    pub(crate) fn of<T: PartialEq + Copy>(lanes: [T; 4], clean: T) -> Shape {
        match lanes {
            _ if lanes == [clean; 4] => Shape::Clean,
            _ if lanes == [lanes[0]; 4] => Shape::Uniform,
            _ if lanes[1..] == [clean; 3] => Shape::Low,
            _ => Shape::General,
        }
    }
}

pub(crate) fn lanes(source: impl Fn(u8) -> Option<u8>) -> Lanes {
    [0, 1, 2, 3].map(source)
}
