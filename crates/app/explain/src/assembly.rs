//! Instructions as an assembler writes them.

use contrail_machine::{Instruction, Op};

use crate::rules::{load_width, store_width};

#[rustfmt::skip]
pub(crate) const REGISTER_NAMES: [&str; 32] = [
    "zero", "ra", "sp", "gp", "tp", "t0", "t1", "t2", "s0", "s1", "a0", "a1", "a2", "a3", "a4", "a5",
    "a6", "a7", "s2", "s3", "s4", "s5", "s6", "s7", "s8", "s9", "s10", "s11", "t3", "t4", "t5", "t6",
];

/// For the instructions that can carry a value, which jumps and branches cannot.
pub(crate) fn assembly(instruction: &Instruction) -> String {
    use Op::*;
    let Instruction { op, rd, rs1, rs2, immediate } = *instruction;
    let [rd, rs1, rs2] = [rd, rs1, rs2].map(|register| REGISTER_NAMES[register.index()]);
    let (name, immediate) = (format!("{op:?}").to_lowercase(), immediate as i32);
    match op {
        Ecall => name,
        _ if load_width(op) > 0 => format!("{name} {rd}, {immediate}({rs1})"),
        _ if store_width(op) > 0 => format!("{name} {rs2}, {immediate}({rs1})"),
        Addi if immediate == 0 => format!("mv {rd}, {rs1}"),
        Addi | Slti | Sltiu | Xori | Ori | Andi | Slli | Srli | Srai => {
            format!("{name} {rd}, {rs1}, {immediate}")
        }
        _ => format!("{name} {rd}, {rs1}, {rs2}"),
    }
}
