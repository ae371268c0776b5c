//! From 32-bit encodings to instructions.

/// A decoded instruction. A field that its operation lacks is zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Instruction {
    pub op: Op,
    pub rd: Register,
    pub rs1: Register,
    pub rs2: Register,
    /// Sign-extended. For a shift it is the distance; for `lui` and `auipc` it is already shifted.
    pub immediate: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[rustfmt::skip]
pub enum Op {
    Lui, Auipc, Jal, Jalr,
    Beq, Bne, Blt, Bge, Bltu, Bgeu,
    Lb, Lh, Lw, Lbu, Lhu,
    Sb, Sh, Sw,
    Addi, Slti, Sltiu, Xori, Ori, Andi, Slli, Srli, Srai,
    Add, Sub, Sll, Slt, Sltu, Xor, Srl, Sra, Or, And,
    Mul, Mulh, Mulhsu, Mulhu, Div, Divu, Rem, Remu,
    Fence, Ecall, Ebreak,
    /// Any encoding outside RV32IM.
    Illegal,
}

impl Op {
    /// How many bytes it loads.
    #[inline(always)]
    pub fn load_width(self) -> u32 {
        match self {
            Op::Lb | Op::Lbu => 1,
            Op::Lh | Op::Lhu => 2,
            Op::Lw => 4,
            _ => 0,
        }
    }

    /// How many bytes it stores.
    #[inline(always)]
    pub fn store_width(self) -> u32 {
        match self {
            Op::Sb => 1,
            Op::Sh => 2,
            Op::Sw => 4,
            _ => 0,
        }
    }

    /// Whether it is a conditional branch or a `jalr`: what comes next depends on its operands.
    #[inline(always)]
    pub fn is_decision(self) -> bool {
        use Op::*;
        matches!(self, Beq | Bne | Blt | Bge | Bltu | Bgeu | Jalr)
    }
}

impl Instruction {
    /// Whether it is a load that lies among its program's [`LookUps`](crate::LookUps).
    #[inline(always)]
    pub fn is_declared_look_up(&self) -> bool {
        self.rs2.0 == DECLARED_LOOK_UP
    }

    pub(crate) fn declare_look_up(&mut self) {
        if self.op.load_width() > 0 {
            self.rs2.0 = DECLARED_LOOK_UP;
        }
    }
}

/// A load has no `rs2`. This spare bit still reads as `x0` there, and keeps an instruction at eight bytes.
const DECLARED_LOOK_UP: u8 = 0x80;

/// One of `x0` to `x31`.
#[derive(Clone, Copy, Debug, Eq)]
pub struct Register(u8);

impl PartialEq for Register {
    #[inline(always)]
    fn eq(&self, other: &Register) -> bool {
        self.index() == other.index()
    }
}

impl Register {
    pub const ZERO: Register = Register(0);
    pub const SP: Register = Register(2);
    pub const A0: Register = Register(10);
    pub const A1: Register = Register(11);
    pub const A2: Register = Register(12);
    pub const A7: Register = Register(17);

    pub fn all() -> impl Iterator<Item = Register> {
        (0..32).map(Register)
    }

    /// Below 32, in a way that lets the compiler drop bounds checks.
    #[inline(always)]
    pub fn index(self) -> usize {
        usize::from(self.0 & 31)
    }
}

pub fn decode(word: u32) -> Instruction {
    let register = |shift: u32| Register((word >> shift & 31) as u8);
    let (rd, rs1, rs2, none) = (register(7), register(15), register(20), Register::ZERO);
    let sign = (word as i32 >> 31) as u32;
    let bits = |low: u32, count: u32| word >> low & ((1 << count) - 1);
    let short = sign << 12 | bits(20, 12);

    let op = operation(word);
    let (rd, rs1, rs2, immediate) = match (op, word & 0x7F) {
        (Op::Illegal | Op::Fence | Op::Ecall | Op::Ebreak, _) => (none, none, none, 0),
        (Op::Lui | Op::Auipc, _) => (rd, none, none, word & 0xFFFF_F000),
        (Op::Jal, _) => {
            let offset = sign << 20 | bits(12, 8) << 12 | bits(20, 1) << 11 | bits(21, 10) << 1;
            (rd, none, none, offset)
        }
        (Op::Slli | Op::Srli | Op::Srai, _) => (rd, rs1, none, bits(20, 5)),
        (_, BRANCH) => {
            (none, rs1, rs2, sign << 12 | bits(7, 1) << 11 | bits(25, 6) << 5 | bits(8, 4) << 1)
        }
        (_, STORE) => (none, rs1, rs2, short & !31 | bits(7, 5)),
        (_, REGISTERS) => (rd, rs1, rs2, 0),
        _ => (rd, rs1, none, short),
    };
    Instruction { op, rd, rs1, rs2, immediate }
}

const LOAD: u32 = 0x03;
const IMMEDIATE: u32 = 0x13;
const STORE: u32 = 0x23;
const REGISTERS: u32 = 0x33;
const BRANCH: u32 = 0x63;

fn operation(word: u32) -> Op {
    use Op::*;
    let funct3 = (word >> 12 & 7) as usize;
    match (word & 0x7F, funct3, word >> 25) {
        (0x37, _, _) => Lui,
        (0x17, _, _) => Auipc,
        (0x6F, _, _) => Jal,
        (0x67, 0, _) => Jalr,
        (0x0F, 0, _) => Fence,
        (BRANCH, _, _) => [Beq, Bne, Illegal, Illegal, Blt, Bge, Bltu, Bgeu][funct3],
        (LOAD, 0..=5, _) => [Lb, Lh, Lw, Illegal, Lbu, Lhu][funct3],
        (STORE, 0..=2, _) => [Sb, Sh, Sw][funct3],
        (IMMEDIATE, 1, 0) => Slli,
        (IMMEDIATE, 5, 0) => Srli,
        (IMMEDIATE, 5, 0x20) => Srai,
        (IMMEDIATE, _, _) => [Addi, Illegal, Slti, Sltiu, Xori, Illegal, Ori, Andi][funct3],
        (REGISTERS, _, 0) => [Add, Sll, Slt, Sltu, Xor, Srl, Or, And][funct3],
        (REGISTERS, _, 1) => [Mul, Mulh, Mulhsu, Mulhu, Div, Divu, Rem, Remu][funct3],
        (REGISTERS, 0, 0x20) => Sub,
        (REGISTERS, 5, 0x20) => Sra,
        _ if word == 0x0000_0073 => Ecall,
        _ if word == 0x0010_0073 => Ebreak,
        _ => Illegal,
    }
}
