//! What the machine held at one moment: at a crash, or in a variable. Each replays from the last
//! checkpoint before that moment, without taint.

use contrail_api::{Big, BitField, Crash, Frame, KeptFrom, Operand, Variable};
use contrail_machine::{
    End, Event, Fault, Instruction, InstructionCount, Memory, Op, Register, Time,
};
use contrail_query::{Range, Selector, Term};
use contrail_recording::{Error, Recording, Replay, Side};
use contrail_symbols::{
    Bits, Global, GlobalError, REGISTER_NAMES, Symbols, assembly, call_stack, script_stack,
};

use crate::excerpt;
use crate::requests::{MESSAGE_CHANNELS, last_before};

const VARIABLE_BYTES_SHOWN_MAX: usize = 64;
/// The one call whose buffer has a fixed length.
const CLOCK_CALL: u32 = 3;
const RECV_CALL: u32 = 1;

#[derive(Debug, thiserror::Error)]
pub enum VariableError {
    #[error(transparent)]
    Name(#[from] GlobalError),
    #[error("the run is not saved up to that time: its saved part ends while the guest computes")]
    Unsaved,
    #[error(transparent)]
    Recording(#[from] Error),
}

/// `None` if the run ended in an exit, or has not ended.
pub fn fault_of(recording: &Recording) -> Option<Fault> {
    match recording.end() {
        End::Exit { .. } | End::Fault(Fault::CutShort) => None,
        End::Fault(fault) => Some(fault),
    }
}

pub fn last_message(recording: &Recording) -> Result<Option<Event>, Error> {
    last_before(recording, Side::Inputs, recording.facts().instructions, MESSAGE_CHANNELS)
}

/// `None` unless the run ended in a fault.
pub fn crash(recording: &Recording) -> Result<Option<Crash>, Error> {
    let Some(fault) = fault_of(recording) else { return Ok(None) };
    let (end, program) = (recording.facts().instructions, recording.program());
    let mut replay = replay_to(recording, InstructionCount(end.0.saturating_sub(1)))?;
    let next = |replay: &Replay| program.instruction_at(replay.machine().cpu.pc);
    let advice = |replay: &Replay| {
        let word = replay.machine().memory.read(replay.machine().cpu.pc, 4)?;
        fault.advice(u32::from_le_bytes(word.try_into().ok()?))
    };
    // A jump to a bad address completes, and only the fetch after it faults.
    let is_bad_jump = matches!(fault, Fault::Fetch | Fault::Illegal)
        && next(&replay).is_some_and(|last| matches!(last.op, Op::Jal | Op::Jalr))
        && (fault == Fault::Fetch || advice(&replay_to(recording, end)?).is_none());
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
    let call = machine.cpu.registers[Register::A7.index()];
    let blamed = instruction.map_or(Vec::new(), |last| blamed_registers(fault, last, call));
    let request = last_message(recording)?;
    let frames = stack.iter().flat_map(|&pc| {
        let codes = [symbols.code(pc)].into_iter().chain(symbols.inlined_into(pc));
        codes.map(move |code| Frame { pc: pc.0, code })
    });
    Ok(Some(Crash {
        reason: advice(&replay).map_or(fault.to_string(), |advice| format!("{fault}. {advice}")),
        instruction: Big(machine.cpu.instructions.0),
        assembly: instruction.map(|instruction| assembly(&instruction, machine.cpu.pc)),
        operands: blamed.into_iter().map(operand).collect(),
        stack: frames.take(Crash::FRAMES_MAX).collect(),
        request: request
            .map(|input| excerpt::listed(recording, Side::Inputs, &input))
            .transpose()?,
        script_stack: (symbols.script_stack_function())
            .and_then(|function| replay.try_function(function))
            .map_or(Vec::new(), |written| script_stack(&written)),
    }))
}

/// `name` is written as in C. Without a `time`, it is as the run left it.
pub fn variable(
    recording: &Recording,
    name: &str,
    time: Option<Time>,
) -> Result<Variable, VariableError> {
    let global = match Global::find(recording.elf(), name) {
        Err(GlobalError::Virtual(_)) => None,
        found => Some(found?),
    };
    let moment = moment_of(recording, time.unwrap_or(Time(u64::MAX)))?;
    let replay = replay_to(recording, moment)?;
    let cpu = &replay.machine().cpu;
    let is_waiting = cpu.registers[Register::A7.index()] == RECV_CALL
        && recording.program().instruction_at(cpu.pc).is_some_and(|next| next.op == Op::Ecall);
    let is_cut_here =
        moment == recording.facts().instructions && recording.end() == End::Fault(Fault::CutShort);
    if time.is_some() && is_cut_here && !is_waiting {
        return Err(VariableError::Unsaved);
    }
    let memory = &replay.machine().memory;
    let read_word = |address| Some(u32::from_le_bytes(*memory.read(address, 4)?.first_chunk()?));
    let global = global.map_or_else(|| Global::find_in(recording.elf(), name, &read_word), Ok)?;
    let bytes = memory.read(global.address, global.size);
    let bytes = bytes.expect("a global lies within memory");
    let bit_field = |bits: Bits| BitField {
        first: bits.first,
        count: bits.count,
        value: bits.read(bytes).to_string(),
    };
    Ok(Variable {
        kept_from: KeptFrom::of(recording.start()),
        address: global.address.0,
        size: global.size,
        instruction: Big(moment.0),
        hex: hex::encode(&bytes[..bytes.len().min(VARIABLE_BYTES_SHOWN_MAX)]),
        bits: global.bits.map(bit_field),
        value: global.show(bytes),
        type_name: global.type_name,
    })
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

/// `call` is the number of the call, if the instruction is one.
fn blamed_registers(fault: Fault, instruction: Instruction, call: u32) -> Vec<Register> {
    match fault {
        Fault::Load { .. } | Fault::Store { .. } => vec![instruction.rs1],
        Fault::Fetch | Fault::Illegal if instruction.op == Op::Jalr => vec![instruction.rs1],
        Fault::CallBuffer { .. } if call == CLOCK_CALL => vec![Register::A0],
        Fault::CallBuffer { .. } => vec![Register::A0, Register::A1],
        Fault::UnknownCall { .. } => vec![Register::A7],
        Fault::Fetch | Fault::Illegal | Fault::Breakpoint | Fault::Stopped | Fault::CutShort => {
            Vec::new()
        }
    }
}
