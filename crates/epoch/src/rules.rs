//! The taint rules of `docs/spec/machine.md`, section 2, applied to tags.

use contrail_machine::{Address, Instruction, Op};
use contrail_query::Policy;

use crate::{
    shadow::Shadow,
    tag::{CLEAN_LANES, Lanes, Tag},
    unions::Unions,
};

/// The state that instructions change.
pub(crate) struct Tracker {
    pub(crate) policy: Policy,
    pub(crate) registers: [Lanes; 32],
    pub(crate) shadow: Shadow,
    pub(crate) unions: Unions,
}

impl Tracker {
    #[inline(always)]
    pub(crate) fn apply(&mut self, op: Op, instruction: &Instruction, address: Address) {
        use Op::*;
        let a = self.registers[instruction.rs1.index()];
        let b = self.registers[instruction.rs2.index()];
        let immediate = instruction.immediate;
        let copy = self.policy == Policy::Copy;

        let result = match op {
            Beq | Bne | Blt | Bge | Bltu | Bgeu | Fence | Ecall | Ebreak | Illegal => return,
            Sb => return self.store::<1>(address, b, a),
            Sh => return self.store::<2>(address, b, a),
            Sw => return self.store::<4>(address, b, a),
            Lui | Auipc | Jal | Jalr => CLEAN_LANES,
            Lw => self.load::<4>(address, a),
            Lhu => self.load::<2>(address, a),
            Lbu => self.load::<1>(address, a),
            Lh if copy => self.load::<2>(address, a),
            Lb if copy => self.load::<1>(address, a),
            Lh => {
                let [low, high, ..] = self.load::<2>(address, a);
                [low, high, high, high]
            }
            Lb => [self.load::<1>(address, a)[0]; 4],
            Addi if immediate == 0 => a,
            Xor | Sub if instruction.rs1 == instruction.rs2 => CLEAN_LANES,
            Andi if copy => keep(a, immediate, |byte| byte == 0xFF),
            Ori | Xori if copy => keep(a, immediate, |byte| byte == 0),
            Andi => keep(a, immediate, |byte| byte != 0),
            Ori => keep(a, immediate, |byte| byte != 0xFF),
            Xori => a,
            Slli | Srli | Srai if copy && !immediate.is_multiple_of(8) => CLEAN_LANES,
            Slli => self.shift(immediate, |bytes| lanes_moved_up(a, bytes)),
            Srai if !copy => self.shift(immediate, |bytes| lanes_moved_down(a, bytes, a[3])),
            Srli | Srai => self.shift(immediate, |bytes| lanes_moved_down(a, bytes, Tag::CLEAN)),
            _ if copy => CLEAN_LANES,
            And | Or | Xor => self.unite_lanes(a, b),
            Slti | Sltiu => [self.unions.all(a), Tag::CLEAN, Tag::CLEAN, Tag::CLEAN],
            Slt | Sltu => [self.all_of_both(a, b), Tag::CLEAN, Tag::CLEAN, Tag::CLEAN],
            Addi => [self.unions.all(a); 4],
            Add | Sub | Sll | Srl | Sra | Mul | Mulh | Mulhsu | Mulhu | Div | Divu | Rem | Remu => {
                [self.all_of_both(a, b); 4]
            }
        };
        self.registers[instruction.rd.index()] = result;
        self.registers[0] = CLEAN_LANES;
    }

    #[inline(always)]
    fn load<const N: usize>(&mut self, address: Address, base: Lanes) -> Lanes {
        let lanes = self.shadow.load::<N>(address);
        self.with_address::<N>(lanes, base)
    }

    #[inline(always)]
    fn store<const N: usize>(&mut self, address: Address, lanes: Lanes, base: Lanes) {
        let lanes = self.with_address::<N>(lanes, base);
        self.shadow.store::<N>(address, lanes);
    }

    /// Under `index`, the `N` bytes that move also carry their address.
    #[inline(always)]
    fn with_address<const N: usize>(&mut self, mut lanes: Lanes, base: Lanes) -> Lanes {
        if self.policy == Policy::Index {
            let address = self.unions.all(base);
            if N == 4 {
                return self.unite_lanes(lanes, [address; 4]);
            }
            for lane in &mut lanes[..N] {
                *lane = self.unions.unite(*lane, address);
            }
        }
        lanes
    }

    /// A shift by part of a byte fills each lane from two: those that whole-byte shifts by the
    /// distance rounded down and rounded up would bring there.
    #[inline(always)]
    fn shift(&mut self, bits: u32, moved: impl Fn(u32) -> Lanes) -> Lanes {
        if bits.is_multiple_of(8) {
            return moved(bits / 8);
        }
        self.unite_lanes(moved(bits / 8), moved(bits / 8 + 1))
    }

    #[inline(always)]
    fn unite_lanes(&mut self, a: Lanes, b: Lanes) -> Lanes {
        if a == [a[0]; 4] && b == [b[0]; 4] {
            return [self.unions.unite(a[0], b[0]); 4];
        }
        let mut lanes = a;
        for (lane, other) in lanes.iter_mut().zip(b) {
            *lane = self.unions.unite(*lane, other);
        }
        lanes
    }

    #[inline(always)]
    fn all_of_both(&mut self, a: Lanes, b: Lanes) -> Tag {
        let (a, b) = (self.unions.all(a), self.unions.all(b));
        self.unions.unite(a, b)
    }
}

/// Keeps each lane whose byte of the immediate lets it through.
#[inline(always)]
fn keep(lanes: Lanes, immediate: u32, passes: impl Fn(u8) -> bool) -> Lanes {
    let bytes = immediate.to_le_bytes();
    std::array::from_fn(|lane| if passes(bytes[lane]) { lanes[lane] } else { Tag::CLEAN })
}

#[inline(always)]
fn lanes_moved_up(lanes: Lanes, bytes: u32) -> Lanes {
    std::array::from_fn(|lane| *lanes.get(lane.wrapping_sub(bytes as usize)).unwrap_or(&Tag::CLEAN))
}

#[inline(always)]
fn lanes_moved_down(lanes: Lanes, bytes: u32, fill: Tag) -> Lanes {
    std::array::from_fn(|lane| *lanes.get(lane + bytes as usize).unwrap_or(&fill))
}
