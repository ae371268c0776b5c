//! The interpreter.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    Address, Event, EventNumber, Instruction, InstructionCount, MEMORY_END, Memory, Op, Position,
    Program, Register, World, program::Code,
};

#[derive(Debug)]
pub struct Machine {
    pub cpu: Cpu,
    pub memory: Memory,
    program: Arc<Program>,
}

/// All of a machine's state apart from its memory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cpu {
    pub registers: [u32; 32],
    pub pc: Address,
    pub instructions: InstructionCount,
    pub next_input: EventNumber,
    pub input_position: Position,
    pub next_output: EventNumber,
    pub output_position: Position,
}

/// Told of everything that completes, and of nothing that faults. `()` observes nothing.
pub trait Observer {
    /// Any instruction but `ecall`. `address` is where a load or store began.
    ///
    /// `op` repeats `instruction.op` as a constant: an implementation that is always inlined and
    /// matches on it costs no second dispatch.
    #[inline(always)]
    fn instruction(&mut self, _op: Op, _instruction: &Instruction, _address: Address) {}

    /// Just before [`Observer::instruction`]: what `rs1` and `rs2` held, and what `rd` holds now.
    #[inline(always)]
    fn values(&mut self, _values: [u32; 3]) {}

    /// Before a store or a call writes memory. Unlike the rest, it is told of a store that will fault.
    #[inline(always)]
    fn before_write(&mut self, _memory: &Memory, _address: Address, _len: u32) {}

    fn input(&mut self, _event: &Event, _buffer: Address, _bytes: &[u8]) {}

    fn output(&mut self, _event: &Event, _buffer: Address, _bytes: &[u8]) {}

    /// A call wrote this register.
    fn call_result(&mut self, _register: Register) {}

    /// May run some instructions by other means, up to `until` and never a call or a fault, doing
    /// for them whatever it would have done when told of them. Returns how many the interpreter
    /// should run before asking again, which is at least 1 unless it wants a pause.
    fn run_ahead(&mut self, _cpu: &mut Cpu, _memory: &mut Memory, _until: InstructionCount) -> u64 {
        u64::MAX
    }

    /// Asked after each turn of the interpreter, and after each call, since one call can move more
    /// data than a million instructions.
    fn wants_pause(&self) -> bool {
        false
    }
}

impl Observer for () {}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum End {
    Exit { code: u32 },
    Fault(Fault),
}

/// Why the instruction at `pc` could not complete.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Fault {
    #[error("a fetch from outside the code, or from a misaligned address")]
    Fetch,
    #[error("an encoding outside RV32IM")]
    Illegal,
    #[error("ebreak")]
    Breakpoint,
    #[error("a load from {:#010x}, outside memory", address.0)]
    Load { address: Address },
    #[error("a store to {:#010x}, which is not writable", address.0)]
    Store { address: Address },
    #[error("a call with the unknown number {number}")]
    UnknownCall { number: u32 },
    #[error("a call whose buffer at {:#010x} cannot be wholly accessed", address.0)]
    CallBuffer { address: Address },
    /// Only a recorder ends a run so, and never the machine.
    #[error("it was stopped, and did not exit by itself")]
    Stopped,
    /// Nor does the machine end a run so. The run went on, but this recording of it does not.
    #[error("the recording is cut short: its recorder is still running, or was killed")]
    CutShort,
}

/// Why the inner loop cannot go on by itself.
enum Trap {
    Call,
    Fault(Fault),
}

impl Machine {
    /// A machine before its first instruction. Whatever `memory` held is erased.
    pub fn new(program: Arc<Program>, mut memory: Memory) -> Machine {
        program.install(&mut memory);
        let mut cpu = Cpu { pc: program.entry(), ..Cpu::default() };
        cpu.registers[Register::SP.index()] = MEMORY_END;
        Machine { cpu, memory, program }
    }

    /// A second machine in the same state. All its writable pages count as changed.
    pub fn fork(&self, memory: Memory) -> Machine {
        let mut fork = Machine::new(self.program.clone(), memory);
        fork.cpu.clone_from(&self.cpu);
        for &page in self.memory.used_pages() {
            let bytes = self.memory.page(page);
            // The others are the program's own, which it has installed.
            if let Some(copy) = fork.memory.write(page.address(), bytes.len() as u32) {
                copy.copy_from_slice(bytes);
            }
        }
        fork
    }

    pub fn program(&self) -> &Arc<Program> {
        &self.program
    }

    /// Runs until `until` instructions have completed, the observer wants a pause, or the run
    /// ends. A machine whose run has ended must not be run again.
    pub fn run<W: World>(
        &mut self,
        until: InstructionCount,
        world: &mut W,
        observer: &mut impl Observer,
    ) -> Result<Option<End>, W::Error> {
        loop {
            let turn = observer.run_ahead(&mut self.cpu, &mut self.memory, until);
            let turn_end = InstructionCount(self.cpu.instructions.0.saturating_add(turn));
            match self.run_between_calls(until.min(turn_end), observer) {
                Ok(()) if turn_end < until && !observer.wants_pause() => {}
                Ok(()) => return Ok(None),
                Err(Trap::Fault(fault)) => return Ok(Some(End::Fault(fault))),
                Err(Trap::Call) => {
                    let end = self.call(world, observer)?;
                    if end.is_some() || observer.wants_pause() || self.memory.exceeds_page_limit() {
                        return Ok(end);
                    }
                }
            }
        }
    }

    #[inline(never)]
    fn run_between_calls(
        &mut self,
        until: InstructionCount,
        observer: &mut impl Observer,
    ) -> Result<(), Trap> {
        let Machine { cpu, memory, program } = self;
        let allowed = until.0.saturating_sub(cpu.instructions.0);
        let (mut left, mut pc, mut code) = (allowed, cpu.pc.0, Code::default());
        cpu.registers[0] = 0;
        let outcome = loop {
            if left == 0 {
                break Ok(());
            }
            let Some(instruction) = code.get(pc) else {
                match program.code_at(pc) {
                    Some(other) => code = other,
                    None => break Err(Trap::Fault(Fault::Fetch)),
                }
                continue;
            };
            match execute(instruction, pc, &mut cpu.registers, memory, observer) {
                Ok(next) => pc = next,
                Err(trap) => break Err(trap),
            }
            left -= 1;
        };
        cpu.pc = Address(pc);
        cpu.instructions.0 += allowed - left;
        outcome
    }
}

/// Returns the next `pc`.
#[inline(always)]
#[expect(clippy::too_many_lines, reason = "one table, with a row for each operation")]
fn execute(
    instruction: &Instruction,
    pc: u32,
    registers: &mut [u32; 32],
    memory: &mut Memory,
    observer: &mut impl Observer,
) -> Result<u32, Trap> {
    let a = registers[instruction.rs1.index()];
    let b = registers[instruction.rs2.index()];
    let immediate = instruction.immediate;
    let address = Address(a.wrapping_add(immediate));
    let mut next = pc.wrapping_add(4);

    macro_rules! set {
        ($value:expr) => {{
            registers[instruction.rd.index()] = $value;
            registers[0] = 0;
        }};
    }
    macro_rules! jump {
        ($target:expr) => {{
            set!(next);
            next = $target;
        }};
    }
    macro_rules! branch {
        ($taken:expr) => {
            if $taken {
                // Without this the compiler picks a conditional move, and the next fetch waits
                // for the comparison instead of being predicted.
                std::hint::cold_path();
                next = pc.wrapping_add(immediate);
            }
        };
    }
    macro_rules! load {
        ($type:ty) => {{
            let bytes = memory.load(address.0).ok_or(Trap::Fault(Fault::Load { address }))?;
            set!(<$type>::from_le_bytes(bytes) as u32)
        }};
    }
    macro_rules! store {
        ($type:ty) => {{
            observer.before_write(memory, address, size_of::<$type>() as u32);
            memory
                .store(address.0, (b as $type).to_le_bytes())
                .ok_or(Trap::Fault(Fault::Store { address }))?
        }};
    }
    macro_rules! operations {
        ($($op:ident => $effect:expr,)*) => {
            match instruction.op {
                $(Op::$op => {
                    $effect;
                    observer.values([a, b, registers[instruction.rd.index()]]);
                    observer.instruction(Op::$op, instruction, address);
                })*
                Op::Ecall => return Err(Trap::Call),
                Op::Ebreak => return Err(Trap::Fault(Fault::Breakpoint)),
                Op::Illegal => return Err(Trap::Fault(Fault::Illegal)),
            }
        };
    }

    let (signed_a, signed_b) = (a as i32, b as i32);
    operations! {
        Lui => set!(immediate),
        Auipc => set!(pc.wrapping_add(immediate)),
        Jal => jump!(pc.wrapping_add(immediate)),
        Jalr => jump!(address.0 & !1),
        Beq => branch!(a == b),
        Bne => branch!(a != b),
        Blt => branch!(signed_a < signed_b),
        Bge => branch!(signed_a >= signed_b),
        Bltu => branch!(a < b),
        Bgeu => branch!(a >= b),
        Lb => load!(i8),
        Lh => load!(i16),
        Lw => load!(i32),
        Lbu => load!(u8),
        Lhu => load!(u16),
        Sb => store!(u8),
        Sh => store!(u16),
        Sw => store!(i32),
        Addi => set!(a.wrapping_add(immediate)),
        Slti => set!(u32::from(signed_a < immediate as i32)),
        Sltiu => set!(u32::from(a < immediate)),
        Xori => set!(a ^ immediate),
        Ori => set!(a | immediate),
        Andi => set!(a & immediate),
        Slli => set!(a.wrapping_shl(immediate)),
        Srli => set!(a.wrapping_shr(immediate)),
        Srai => set!(signed_a.wrapping_shr(immediate) as u32),
        Add => set!(a.wrapping_add(b)),
        Sub => set!(a.wrapping_sub(b)),
        Sll => set!(a.wrapping_shl(b)),
        Slt => set!(u32::from(signed_a < signed_b)),
        Sltu => set!(u32::from(a < b)),
        Xor => set!(a ^ b),
        Srl => set!(a.wrapping_shr(b)),
        Sra => set!(signed_a.wrapping_shr(b) as u32),
        Or => set!(a | b),
        And => set!(a & b),
        Mul => set!(a.wrapping_mul(b)),
        Mulh => set!(((i64::from(signed_a) * i64::from(signed_b)) >> 32) as u32),
        Mulhsu => set!(((i64::from(signed_a) * i64::from(b)) >> 32) as u32),
        Mulhu => set!(((u64::from(a) * u64::from(b)) >> 32) as u32),
        Div => set!(if b == 0 { u32::MAX } else { signed_a.wrapping_div(signed_b) as u32 }),
        Divu => set!(a.checked_div(b).unwrap_or(u32::MAX)),
        Rem => set!(if b == 0 { a } else { signed_a.wrapping_rem(signed_b) as u32 }),
        Remu => set!(a.checked_rem(b).unwrap_or(a)),
        Fence => {},
    }
    Ok(next)
}
