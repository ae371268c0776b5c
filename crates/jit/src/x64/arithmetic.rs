//! What an instruction does to the guest's own registers and memory.

use contrail_machine::{Instruction, Op, Register};
use dynasmrt::{DynamicLabel, DynasmApi, DynasmLabelApi};

use super::{Compiler, RAX, RCX, home};

/// `$op` on a host register and a guest register, wherever that is kept.
macro_rules! with_guest {
    ($this:ident, $op:ident, $host:expr, $guest:expr) => {
        match $this.pinned[$guest.index()] {
            Some(source) => emit!($this; $op Rd($host), Rd(source)),
            None => emit!($this; $op Rd($host), DWORD [BYTE rbp + home($guest)]),
        }
    };
}

impl Compiler<'_> {
    /// Everything but a change of `pc` and the link that a jump leaves. Addresses must be guarded.
    pub(super) fn execute(&mut self, instruction: &Instruction) {
        use Op::*;
        let Instruction { op, rd, immediate, .. } = *instruction;
        match op {
            Sb | Sh | Sw => self.store(instruction),
            _ if rd == Register::ZERO => {}
            Lui => self.set_constant(rd, immediate),
            Auipc => {
                self.set_constant(rd, self.listing.address_of(self.index).wrapping_add(immediate))
            }
            Lb | Lh | Lw | Lbu | Lhu => self.load(instruction),
            Addi | Xori | Ori | Andi | Slli | Srli | Srai => self.with_immediate(instruction),
            Add | Sub | Xor | Or | And | Mul | Sll | Srl | Sra => self.with_registers(instruction),
            Slt | Sltu | Slti | Sltiu => self.set_if_less(instruction),
            Mulh | Mulhsu | Mulhu => self.multiply_high(instruction),
            Div | Divu | Rem | Remu => self.divide(instruction),
            Jal | Jalr | Beq | Bne | Blt | Bge | Bltu | Bgeu | Fence | Ecall | Ebreak | Illegal => {
            }
        }
    }

    pub(super) fn branch(&mut self, instruction: &Instruction, taken: DynamicLabel) {
        let left = self.read(instruction.rs1, RAX);
        match instruction.rs2 {
            Register::ZERO => emit!(self; test Rd(left), Rd(left)),
            right => with_guest!(self, cmp, left, right),
        }
        match instruction.op {
            Op::Beq => emit!(self; je =>taken),
            Op::Bne => emit!(self; jne =>taken),
            Op::Blt => emit!(self; jl =>taken),
            Op::Bge => emit!(self; jge =>taken),
            Op::Bltu => emit!(self; jb =>taken),
            _ => emit!(self; jae =>taken),
        }
    }

    /// It leaves the scratch registers as they were.
    pub(super) fn set_constant(&mut self, register: Register, value: u32) {
        match self.pinned[register.index()] {
            _ if register == Register::ZERO => {}
            Some(host) => emit!(self; mov Rd(host), value as i32),
            None => emit!(self; mov DWORD [BYTE rbp + home(register)], value as i32),
        }
    }

    /// Puts `base + offset`, modulo 2^32, in a host register.
    pub(super) fn address_into(&mut self, host: u8, base: Register, offset: i32) {
        if offset == 0 {
            return self.copy_into(host, base);
        }
        let base = self.read(base, host);
        match i8::try_from(offset) {
            Ok(short) => emit!(self; lea Rd(host), [BYTE Rq(base) + short]),
            Err(_) => emit!(self; lea Rd(host), [Rq(base) + offset]),
        }
    }

    // An address that passed its guard is far from both ends of the 32-bit range, so the sum of
    // its base and offset did not wrap, and the host may add them in 64 bits.
    fn load(&mut self, instruction: &Instruction) {
        let (base, offset) = (self.read(instruction.rs1, RAX), instruction.immediate as i32);
        let result = self.pinned[instruction.rd.index()].unwrap_or(RAX);
        match instruction.op {
            Op::Lb => emit!(self; movsx Rd(result), BYTE [r15 + Rq(base) + offset]),
            Op::Lbu => emit!(self; movzx Rd(result), BYTE [r15 + Rq(base) + offset]),
            Op::Lh => emit!(self; movsx Rd(result), WORD [r15 + Rq(base) + offset]),
            Op::Lhu => emit!(self; movzx Rd(result), WORD [r15 + Rq(base) + offset]),
            _ => emit!(self; mov Rd(result), [r15 + Rq(base) + offset]),
        }
        self.write(instruction.rd, result);
    }

    fn store(&mut self, instruction: &Instruction) {
        let (base, offset) = (self.read(instruction.rs1, RAX), instruction.immediate as i32);
        let value = self.read(instruction.rs2, RCX);
        match instruction.op {
            Op::Sb => emit!(self; mov [r15 + Rq(base) + offset], Rb(value)),
            Op::Sh => emit!(self; mov [r15 + Rq(base) + offset], Rw(value)),
            _ => emit!(self; mov [r15 + Rq(base) + offset], Rd(value)),
        }
    }

    fn with_immediate(&mut self, instruction: &Instruction) {
        let Instruction { op, rd, rs1, immediate, .. } = *instruction;
        let (result, value) = (self.pinned[rd.index()].unwrap_or(RAX), immediate as i32);
        match op {
            Op::Addi if rs1 == Register::ZERO => return self.set_constant(rd, immediate),
            Op::Addi => self.address_into(result, rs1, value),
            _ => self.copy_into(result, rs1),
        }
        match op {
            Op::Xori => emit!(self; xor Rd(result), value),
            Op::Ori => emit!(self; or Rd(result), value),
            Op::Andi => emit!(self; and Rd(result), value),
            Op::Slli => emit!(self; shl Rd(result), value as i8),
            Op::Srli => emit!(self; shr Rd(result), value as i8),
            Op::Srai => emit!(self; sar Rd(result), value as i8),
            _ => {}
        }
        self.write(rd, result);
    }

    fn with_registers(&mut self, instruction: &Instruction) {
        let Instruction { op, rd, mut rs1, mut rs2, .. } = *instruction;
        if rd == rs2 && matches!(op, Op::Add | Op::Xor | Op::Or | Op::And | Op::Mul) {
            (rs1, rs2) = (rs2, rs1);
        }
        let result = self.pinned[rd.index()].filter(|_| rd != rs2).unwrap_or(RAX);
        if matches!(op, Op::Sll | Op::Srl | Op::Sra) {
            self.copy_into(RCX, rs2);
        }
        self.copy_into(result, rs1);
        match op {
            Op::Add => with_guest!(self, add, result, rs2),
            Op::Sub => with_guest!(self, sub, result, rs2),
            Op::Xor => with_guest!(self, xor, result, rs2),
            Op::Or => with_guest!(self, or, result, rs2),
            Op::And => with_guest!(self, and, result, rs2),
            Op::Mul => with_guest!(self, imul, result, rs2),
            Op::Sll => emit!(self; shl Rd(result), cl),
            Op::Srl => emit!(self; shr Rd(result), cl),
            _ => emit!(self; sar Rd(result), cl),
        }
        self.write(rd, result);
    }

    fn set_if_less(&mut self, instruction: &Instruction) {
        let left = self.read(instruction.rs1, RCX);
        emit!(self; xor eax, eax);
        match instruction.op {
            Op::Slti | Op::Sltiu => emit!(self; cmp Rd(left), instruction.immediate as i32),
            _ => with_guest!(self, cmp, left, instruction.rs2),
        }
        match instruction.op {
            Op::Slt | Op::Slti => emit!(self; setl al),
            _ => emit!(self; setb al),
        }
        self.write(instruction.rd, RAX);
    }

    fn multiply_high(&mut self, instruction: &Instruction) {
        self.copy_into(RAX, instruction.rs1);
        self.copy_into(RCX, instruction.rs2);
        if instruction.op != Op::Mulhu {
            emit!(self; movsxd rax, eax);
        }
        if instruction.op == Op::Mulh {
            emit!(self; movsxd rcx, ecx);
        }
        emit!(self; imul rax, rcx; shr rax, 32);
        self.write(instruction.rd, RAX);
    }

    /// The host traps on a divisor of 0, and of -1 when the quotient overflows. The guest does not.
    fn divide(&mut self, instruction: &Instruction) {
        let signed = matches!(instruction.op, Op::Div | Op::Rem);
        self.copy_into(RAX, instruction.rs1);
        self.copy_into(RCX, instruction.rs2);
        let [special, done] = self.detour(|this| {
            emit!(this
                ; test ecx, ecx
                ; jz >by_zero
                ; neg eax
                ; xor edx, edx
                ; jmp >over
                ; by_zero:
                ; mov edx, eax
                ; mov eax, -1
                ; over:
            );
        });
        match signed {
            true => emit!(self; lea edx, [rcx + 1]; cmp edx, 1; jbe =>special; cdq; idiv ecx),
            false => emit!(self; test ecx, ecx; jz =>special; xor edx, edx; div ecx),
        }
        emit!(self; =>done);
        if matches!(instruction.op, Op::Rem | Op::Remu) {
            emit!(self; mov eax, edx);
        }
        self.write(instruction.rd, RAX);
    }

    /// The host register that has a guest register's value, which is `spare` unless it is pinned.
    fn read(&mut self, register: Register, spare: u8) -> u8 {
        let host = self.pinned[register.index()].unwrap_or(spare);
        self.copy_into(host, register);
        host
    }

    fn copy_into(&mut self, host: u8, register: Register) {
        if self.pinned[register.index()] != Some(host) {
            with_guest!(self, mov, host, register);
        }
    }

    fn write(&mut self, register: Register, from: u8) {
        match self.pinned[register.index()] {
            Some(host) if host == from => {}
            Some(host) => emit!(self; mov Rd(host), Rd(from)),
            None => emit!(self; mov [BYTE rbp + home(register)], Rd(from)),
        }
    }
}
