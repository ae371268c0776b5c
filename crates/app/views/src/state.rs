//! What the machine held at one moment: at a crash, or in a variable. Each replays from the last
//! checkpoint before that moment, without taint.

use contrail_api::{Big, Crash, Frame, Operand, Variable};
use contrail_machine::{End, Fault, Instruction, InstructionCount, Memory, Op, Register, Time};
use contrail_query::{Range, Selector, Term};
use contrail_recording::{Error, Recording, Replay, Side};
use contrail_symbols::{Global, GlobalError, REGISTER_NAMES, Symbols, assembly, call_stack};

use crate::excerpt;
use crate::requests::last_message_before;

const VARIABLE_BYTES_SHOWN_MAX: u32 = 64;

#[derive(Debug, thiserror::Error)]
pub enum VariableError {
    #[error(transparent)]
    Name(#[from] GlobalError),
    #[error(transparent)]
    Recording(#[from] Error),
}

/// `None` if the run ended in an exit.
pub fn crash(recording: &Recording) -> Result<Option<Crash>, Error> {
    let fault = match recording.end() {
        End::Exit { .. } | End::Fault(Fault::CutShort) => return Ok(None),
        End::Fault(fault) => fault,
    };
    let (end, program) = (recording.facts().instructions, recording.program());
    let mut replay = replay_to(recording, InstructionCount(end.0.saturating_sub(1)))?;
    let next = |replay: &Replay| program.instruction_at(replay.machine().cpu.pc);
    // A jump to a bad address completes, and only the fetch after it faults.
    let is_bad_jump = matches!(fault, Fault::Fetch | Fault::Illegal)
        && next(&replay).is_some_and(|last| matches!(last.op, Op::Jal | Op::Jalr));
    if !is_bad_jump {
        replay.run_plainly(end, &mut ())?;
    }

    let (machine, instruction) = (replay.machine(), next(&replay));
    let stack = call_stack(recording.elf(), machine);
    let symbols = Symbols::read(recording.elf(), program, stack.iter().copied());
    let operand = |register: Register| Operand {
        register: REGISTER_NAMES[register.index()].into(),
        number: register.index() as u8,
        value: machine.cpu.registers[register.index()],
        variable: symbols.in_register(machine.cpu.pc, register.index()),
    };
    let blamed = instruction.map_or(Vec::new(), |instruction| blamed_registers(fault, instruction));
    let request = last_message_before(recording, end)?;
    Ok(Some(Crash {
        reason: fault.to_string(),
        instruction: Big(machine.cpu.instructions.0),
        assembly: instruction.map(|instruction| assembly(&instruction, machine.cpu.pc)),
        operands: blamed.into_iter().map(operand).collect(),
        stack: stack.iter().map(|&pc| Frame { pc: pc.0, code: symbols.code(pc) }).collect(),
        request: request
            .map(|input| excerpt::listed(recording, Side::Inputs, &input))
            .transpose()?,
    }))
}

/// `name` is written as in C. Without a `time`, it is as the run left it.
pub fn variable(
    recording: &Recording,
    name: &str,
    time: Option<Time>,
) -> Result<Variable, VariableError> {
    let Global { address, size } = Global::find(recording.elf(), name)?;
    let moment = moment_of(recording, time.unwrap_or(Time(u64::MAX)))?;
    let replay = replay_to(recording, moment)?;
    let bytes = replay.machine().memory.read(address, size.min(VARIABLE_BYTES_SHOWN_MAX));
    let hex = hex::encode(bytes.expect("a global lies within memory"));
    Ok(Variable { address: address.0, size, instruction: Big(moment.0), hex })
}

/// When the guest has done all that it did by `time`: at the call of the first later input, or else
/// at the end of the run.
pub fn moment_of(recording: &Recording, time: Time) -> Result<InstructionCount, Error> {
    let later = time.0.checked_add(1).map(|first| Range { first, last: u64::MAX });
    let terms = Vec::from_iter(later.map(|time| Term { time, ..Term::EVERYTHING }));
    let next = recording.events(Side::Inputs, &Selector { terms }).next().transpose()?;
    Ok(next.map_or(recording.facts().instructions, |input| input.instruction))
}

pub(crate) fn replay_to(recording: &Recording, moment: InstructionCount) -> Result<Replay, Error> {
    recording.replay_from(moment, Memory::new().map_err(Error::host)?)
}

fn blamed_registers(fault: Fault, instruction: Instruction) -> Vec<Register> {
    match fault {
        Fault::Load { .. } | Fault::Store { .. } => vec![instruction.rs1],
        Fault::Fetch | Fault::Illegal if instruction.op == Op::Jalr => vec![instruction.rs1],
        Fault::CallBuffer { .. } => vec![Register::A0, Register::A1],
        Fault::UnknownCall { .. } => vec![Register::A7],
        Fault::Fetch | Fault::Illegal | Fault::Breakpoint | Fault::Stopped | Fault::CutShort => {
            Vec::new()
        }
    }
}
