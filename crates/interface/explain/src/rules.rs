//! The rules of `docs/spec/machine.md`, section 2, read backward: which bytes does a byte of an
//! instruction's result come from?

use contrail_machine::{Address, Instruction, Op, Program};
use contrail_query::Policy;

/// A set of an instruction's operand bytes. Bits 0 to 3 are the lanes of `rs1`, 4 to 7 those of
/// `rs2`, and 8 to 11 the bytes that it loads.
pub(crate) type Operands = u16;

const FIRST: Operands = 0x001;
const SECOND: Operands = 0x010;
const LOADED: Operands = 0x100;
const ALL_OF_FIRST: Operands = 0x00F;
const ALL_OF_BOTH: Operands = 0x0FF;

/// The policy whose rule `table` applies to one access: `index` for a look-up, and otherwise `data`.
pub(crate) fn policy_at(
    policy: Policy,
    instruction: &Instruction,
    address: Address,
    program: &Program,
) -> Policy {
    let is_load = instruction.op.load_width() > 0;
    match policy {
        Policy::Table if is_load && program.is_look_up(instruction, address) => Policy::Index,
        Policy::Table => Policy::Data,
        other => other,
    }
}

/// `lane` is a lane of `rd`, or a byte that is stored. `policy` comes from [`policy_at`].
pub(crate) fn operands(instruction: &Instruction, policy: Policy, lane: u32) -> Operands {
    use Op::*;
    let Instruction { op, rs1, rs2, immediate, .. } = *instruction;
    let copy = policy == Policy::Copy;
    let address = if policy == Policy::Index { ALL_OF_FIRST } else { 0 };
    let same_lane_if = |passes: bool| if passes { FIRST << lane } else { 0 };
    let byte = immediate.to_le_bytes()[lane as usize];
    match op {
        Sb | Sh | Sw => SECOND << lane | address,
        Lb | Lbu | Lh | Lhu | Lw if lane < op.load_width() => LOADED << lane | address,
        Lb | Lh if !copy => LOADED << (op.load_width() - 1) | address,
        Addi if immediate == 0 => FIRST << lane,
        Xor | Sub if rs1 == rs2 => 0,
        Andi => same_lane_if(if copy { byte == 0xFF } else { byte != 0 }),
        Ori | Xori if copy => same_lane_if(byte == 0),
        Ori => same_lane_if(byte != 0xFF),
        Xori => FIRST << lane,
        Slli | Srli | Srai if copy && !immediate.is_multiple_of(8) => 0,
        Slli => lanes_of((0xFF << (8 * lane)) >> immediate),
        Srli | Srai => {
            let bits = (0xFF << (8 * lane)) << immediate;
            let is_sign_filled = op == Srai && !copy && bits > u32::MAX.into();
            lanes_of(bits) | if is_sign_filled { FIRST << 3 } else { 0 }
        }
        _ if copy => 0,
        And | Or | Xor => (FIRST | SECOND) << lane,
        // An instruction with an immediate has `x0` for its `rs2`.
        Slt | Sltu | Slti | Sltiu if lane == 0 => ALL_OF_BOTH,
        Addi | Add | Sub | Sll | Srl | Sra => ALL_OF_BOTH,
        Mul | Mulh | Mulhsu | Mulhu | Div | Divu | Rem | Remu => ALL_OF_BOTH,
        _ => 0,
    }
}

/// The lanes of `rs1` that hold any of these bits.
fn lanes_of(bits: u64) -> Operands {
    (0..4).filter(|lane| bits >> (8 * lane) & 0xFF != 0).map(|lane| FIRST << lane).sum()
}
