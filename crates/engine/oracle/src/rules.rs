//! The rule table, row by row and in the specification's order.

use std::{array::from_fn, ops::Range};

use contrail_machine::{Address, Instruction, Op, Register};
use contrail_query::Policy;

use crate::{
    sets::{Set, Sets},
    shadow::Shadow,
};

type Lanes = [Set; 4];

const EMPTY: Set = Set::EMPTY;
const CLEAN: Lanes = [EMPTY; 4];

/// The set of every register lane and memory byte.
pub(crate) struct Taint {
    pub(crate) policy: Policy,
    pub(crate) sets: Sets,
    pub(crate) registers: [Lanes; 32],
    pub(crate) memory: Shadow,
    /// The addresses of the read-only pages, and the declared ranges.
    pub(crate) tables: Vec<Range<u32>>,
}

impl Taint {
    #[inline(always)]
    pub(crate) fn apply(&mut self, op: Op, instruction: &Instruction, address: Address) {
        use Op::*;
        let &Instruction { rd, rs1, rs2, immediate, .. } = instruction;
        // An instruction without `rs2` is decoded with `x0` there, which is always empty.
        let (a, b) = (self.registers[rs1.index()], self.registers[rs2.index()]);
        let copy = self.policy == Policy::Copy;
        let byte = immediate.to_le_bytes();

        let result = match op {
            Beq | Bne | Blt | Bge | Bltu | Bgeu | Fence | Ecall | Ebreak | Illegal => return,
            Lui | Auipc | Jal | Jalr => CLEAN,

            Lw => self.load(address, 4, instruction),
            Lhu => self.load(address, 2, instruction),
            Lbu => self.load(address, 1, instruction),
            Lh if copy => self.load(address, 2, instruction),
            Lb if copy => self.load(address, 1, instruction),
            Lh => extend(self.load(address, 2, instruction), 2),
            Lb => extend(self.load(address, 1, instruction), 1),
            Sw => return self.store(address, 4, a, b),
            Sh => return self.store(address, 2, a, b),
            Sb => return self.store(address, 1, a, b),

            Addi if immediate == 0 => a,
            Xor | Sub if rs1 == rs2 => CLEAN,

            Andi if copy => keep(a, |lane| byte[lane] == 0xFF),
            Andi => keep(a, |lane| byte[lane] != 0x00),
            Ori | Xori if copy => keep(a, |lane| byte[lane] == 0x00),
            Ori => keep(a, |lane| byte[lane] != 0xFF),
            Xori => a,
            And | Or | Xor if copy => CLEAN,
            And | Or | Xor => from_fn(|lane| self.sets.union(a[lane], b[lane])),

            Slli | Srli | Srai if copy && !immediate.is_multiple_of(8) => CLEAN,
            Slli => self.shift(a, |bit| bit.checked_sub(immediate)),
            Srai if !copy => self.shift(a, |bit| Some((bit + immediate).min(31))),
            Srli | Srai => self.shift(a, |bit| Some(bit + immediate).filter(|&from| from < 32)),

            _ if copy => CLEAN,
            Slt | Sltu | Slti | Sltiu => [self.all_of_both(a, b), EMPTY, EMPTY, EMPTY],
            Addi | Add | Sub | Sll | Srl | Sra => [self.all_of_both(a, b); 4],
            Mul | Mulh | Mulhsu | Mulhu | Div | Divu | Rem | Remu => [self.all_of_both(a, b); 4],
        };
        if rd != Register::ZERO {
            self.registers[rd.index()] = result;
        }
    }

    pub(crate) fn clear(&mut self, register: Register) {
        self.registers[register.index()] = CLEAN;
    }

    /// The loaded bytes, with empty lanes above the width.
    #[inline(always)]
    fn load(&mut self, address: Address, width: usize, load: &Instruction) -> Lanes {
        let base = self.registers[load.rs1.index()];
        let is_look_up = self.policy == Policy::Table
            && base != CLEAN
            && (load.is_declared_look_up()
                || self.tables.iter().any(|table| table.contains(&address.0)));
        let carried = if is_look_up { self.all(base) } else { self.carried_by_address(base) };
        let mut lanes = CLEAN;
        for (lane, address) in lanes[..width].iter_mut().zip(address.0..) {
            *lane = self.sets.union(self.memory.get(address), carried);
        }
        lanes
    }

    #[inline(always)]
    fn store(&mut self, address: Address, width: usize, base: Lanes, value: Lanes) {
        let carried = self.carried_by_address(base);
        for (&lane, address) in value[..width].iter().zip(address.0..) {
            self.memory.put(address, self.sets.union(lane, carried));
        }
    }

    #[inline(always)]
    fn carried_by_address(&mut self, base: Lanes) -> Set {
        if self.policy == Policy::Index { self.all(base) } else { EMPTY }
    }

    /// `origin` says which bit of the operand lands in a bit of the result, if any does. A lane's
    /// eight bits come from at most two lanes, so its lowest and highest bits find them both.
    #[inline(always)]
    fn shift(&mut self, lanes: Lanes, origin: impl Fn(u32) -> Option<u32>) -> Lanes {
        let set = |bit: usize| origin(bit as u32).map_or(EMPTY, |from| lanes[from as usize / 8]);
        from_fn(|lane| self.sets.union(set(8 * lane), set(8 * lane + 7)))
    }

    #[inline(always)]
    fn all(&mut self, lanes: Lanes) -> Set {
        let low = self.sets.union(lanes[0], lanes[1]);
        let high = self.sets.union(lanes[2], lanes[3]);
        self.sets.union(low, high)
    }

    #[inline(always)]
    pub(crate) fn all_of_both(&mut self, a: Lanes, b: Lanes) -> Set {
        let (a, b) = (self.all(a), self.all(b));
        self.sets.union(a, b)
    }
}

#[inline(always)]
fn keep(lanes: Lanes, kept: impl Fn(usize) -> bool) -> Lanes {
    from_fn(|lane| if kept(lane) { lanes[lane] } else { EMPTY })
}

/// Gives the lanes above the width the set of the highest loaded byte.
#[inline(always)]
fn extend(lanes: Lanes, width: usize) -> Lanes {
    from_fn(|lane| lanes[lane.min(width - 1)])
}
