//! What an instruction does to the guest's own registers and memory.

use contrail_machine::{Instruction, Op, Register};
use dynasmrt::{DynamicLabel, DynasmApi, DynasmLabelApi};

use super::{
    Compiler, R13, R15, RAX, RCX,
    guards::START,
    home,
    operands::{Arithmetic, Opcode, Place},
};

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
        self.compare(instruction.rs1, instruction.rs2);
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
        if register != Register::ZERO {
            self.put_constant(self.place(register), value as i32);
        }
    }

    /// Puts `base + offset`, modulo 2^32, in a host register.
    pub(super) fn address_into(&mut self, host: u8, base: Register, offset: i32) {
        let base = self.read(base, host);
        self.sum_into(host, base, offset);
    }

    pub(super) fn sum_into(&mut self, host: u8, from: u8, addend: i32) {
        match addend {
            0 if host == from => {}
            0 => self.apply(Opcode::Load, host, Place::Register(from)),
            _ if host == from => {
                self.apply_constant(Arithmetic::Add, Place::Register(host), addend)
            }
            _ => self.apply(Opcode::LoadAddress, host, Place::at(from, addend)),
        }
    }

    /// An address that passed its guard is far from both ends of the 32-bit range, so the sum of
    /// its base and offset did not wrap, and the host may add them in 64 bits.
    fn accessed(&mut self, instruction: &Instruction) -> Place {
        let (base, offset) = (instruction.rs1, instruction.immediate as i32);
        match self.guards.numbered {
            Some((from, numbered)) if from == base && self.pinned[base.index()].is_none() => {
                Place::indexed(R15, R13, 4, START + offset - numbered)
            }
            _ => Place::indexed(R15, self.read(base, RAX), 1, offset),
        }
    }

    fn load(&mut self, instruction: &Instruction) {
        let place = self.accessed(instruction);
        let result = self.pinned[instruction.rd.index()].unwrap_or(RAX);
        let opcode = match instruction.op {
            Op::Lb => Opcode::LoadSignedByte,
            Op::Lbu => Opcode::LoadByte,
            Op::Lh => Opcode::LoadSignedHalf,
            Op::Lhu => Opcode::LoadHalf,
            _ => Opcode::Load,
        };
        self.apply(opcode, result, place);
        self.write(instruction.rd, result);
    }

    fn store(&mut self, instruction: &Instruction) {
        let place = self.accessed(instruction);
        let value = self.read(instruction.rs2, RCX);
        let opcode = match instruction.op {
            Op::Sb => Opcode::StoreByte,
            Op::Sh => Opcode::StoreHalf,
            _ => Opcode::Store,
        };
        self.apply(opcode, value, place);
    }

    fn with_immediate(&mut self, instruction: &Instruction) {
        let Instruction { op, rd, rs1, immediate, .. } = *instruction;
        let (result, value) = (self.pinned[rd.index()].unwrap_or(RAX), immediate as i32);
        match arithmetic(op) {
            Some(operation) if rd == rs1 => {
                return self.apply_constant(operation, self.place(rd), value);
            }
            Some(Arithmetic::Add) if rs1 == Register::ZERO => {
                return self.set_constant(rd, immediate);
            }
            Some(Arithmetic::Add) if value == 0 => {
                let from = self.read(rs1, result);
                return self.write(rd, from);
            }
            Some(Arithmetic::Add) => self.address_into(result, rs1, value),
            Some(operation) => {
                self.copy_into(result, rs1);
                self.apply_constant(operation, Place::Register(result), value);
            }
            None => {
                self.copy_into(result, rs1);
                match op {
                    Op::Slli => emit!(self; shl Rd(result), value as i8),
                    Op::Srli => emit!(self; shr Rd(result), value as i8),
                    _ => emit!(self; sar Rd(result), value as i8),
                }
            }
        }
        self.write(rd, result);
    }

    fn with_registers(&mut self, instruction: &Instruction) {
        let Instruction { op, rd, mut rs1, mut rs2, .. } = *instruction;
        if rd == rs2 && matches!(op, Op::Add | Op::Xor | Op::Or | Op::And | Op::Mul) {
            (rs1, rs2) = (rs2, rs1);
        }
        let result = self.pinned[rd.index()].filter(|_| rd != rs2).unwrap_or(RAX);
        match (arithmetic(op), [rs1, rs2].map(|source| self.pinned[source.index()])) {
            (Some(operation), [_, Some(right)]) if rd == rs1 => {
                return self.apply(Opcode::IntoPlace(operation), right, self.place(rd));
            }
            (Some(Arithmetic::Add), [Some(left), Some(right)]) => {
                self.apply(Opcode::LoadAddress, result, Place::indexed(left, right, 1, 0));
            }
            (Some(operation), _) => {
                self.copy_into(result, rs1);
                self.apply(Opcode::IntoRegister(operation), result, self.place(rs2));
            }
            (None, _) if op == Op::Mul => {
                self.copy_into(result, rs1);
                self.apply(Opcode::Multiply, result, self.place(rs2));
            }
            (None, _) => {
                self.copy_into(RCX, rs2);
                self.copy_into(result, rs1);
                match op {
                    Op::Sll => emit!(self; shl Rd(result), cl),
                    Op::Srl => emit!(self; shr Rd(result), cl),
                    _ => emit!(self; sar Rd(result), cl),
                }
            }
        }
        self.write(rd, result);
    }

    fn set_if_less(&mut self, instruction: &Instruction) {
        let Instruction { op, rd, rs1, rs2, immediate, .. } = *instruction;
        emit!(self; xor eax, eax);
        match op {
            Op::Slti | Op::Sltiu => {
                self.apply_constant(Arithmetic::Compare, self.place(rs1), immediate as i32)
            }
            _ => self.compare(rs1, rs2),
        }
        match op {
            Op::Slt | Op::Slti => emit!(self; setl al),
            _ => emit!(self; setb al),
        }
        self.write(rd, RAX);
    }

    /// It may change `ecx`.
    fn compare(&mut self, left: Register, right: Register) {
        if let (None, Some(right)) = (self.pinned[left.index()], self.pinned[right.index()]) {
            return self.apply(Opcode::IntoPlace(Arithmetic::Compare), right, self.place(left));
        }
        let left = self.read(left, RCX);
        match right {
            zero if zero == Register::ZERO => self.apply(Opcode::Test, left, Place::Register(left)),
            _ => self.apply(Opcode::IntoRegister(Arithmetic::Compare), left, self.place(right)),
        }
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
            self.apply(Opcode::Load, host, self.place(register));
        }
    }

    fn write(&mut self, register: Register, from: u8) {
        if self.pinned[register.index()] != Some(from) {
            self.apply(Opcode::Store, from, self.place(register));
        }
    }

    fn place(&self, register: Register) -> Place {
        self.pinned[register.index()].map_or(Place::in_frame(home(register)), Place::Register)
    }
}

fn arithmetic(op: Op) -> Option<Arithmetic> {
    match op {
        Op::Add | Op::Addi => Some(Arithmetic::Add),
        Op::Sub => Some(Arithmetic::Subtract),
        Op::Xor | Op::Xori => Some(Arithmetic::Xor),
        Op::Or | Op::Ori => Some(Arithmetic::Or),
        Op::And | Op::Andi => Some(Arithmetic::And),
        _ => None,
    }
}
