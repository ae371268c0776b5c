//! The last instructions of a replay, which can be undone and done again.
//!
//! A replay only goes forward, and gdb steps back over one line by hundreds of single steps. So the
//! replay stays where it is, and the window says how an earlier state differs from its own.

use contrail_machine::{Address, InstructionCount, Machine, Op, Register};
use contrail_recording::{Error, Replay};
use rustc_hash::FxHashMap;

use crate::traps::Access;

#[derive(Debug, Default)]
pub(crate) struct Window {
    steps: Vec<Step>,
    /// How many of the last steps are undone.
    undone: usize,
    /// The bytes that the steps have overwritten, or for those that are undone, have written.
    saved: Vec<u8>,
    /// While any step is undone, the state at that moment.
    registers: [u32; 32],
    memory: FxHashMap<u32, u8>,
}

#[derive(Debug)]
pub(crate) struct Step {
    pub(crate) pc: Address,
    pub(crate) access: Access,
    /// Those that it may write, each with the value that it does not have now.
    registers: [(Register, u32); 2],
    saved_from: usize,
}

/// The window begins again once it takes so much.
const BYTES_MAX: usize = 64 << 20;

impl Window {
    /// How many instructions it has, done or undone.
    pub(crate) fn len(&self) -> u64 {
        self.steps.len() as u64
    }

    pub(crate) fn undone(&self) -> u64 {
        self.undone as u64
    }

    /// Its replay is about to move by other means.
    pub(crate) fn clear(&mut self) {
        self.steps.clear();
        self.saved.clear();
        self.memory.clear();
        self.undone = 0;
    }

    pub(crate) fn registers<'a>(&'a self, machine: &'a Machine) -> &'a [u32; 32] {
        if self.undone > 0 { &self.registers } else { &machine.cpu.registers }
    }

    pub(crate) fn byte(&self, machine: &Machine, address: u32) -> Option<u8> {
        let own = machine.memory.read(Address(address), 1)?[0];
        Some(self.memory.get(&address).copied().unwrap_or(own))
    }

    /// The first that is undone.
    pub(crate) fn next(&self) -> Option<&Step> {
        self.steps.get(self.steps.len() - self.undone)
    }

    /// Runs one instruction, which will make that access. No step may be undone.
    pub(crate) fn record(&mut self, replay: &mut Replay, access: Access) -> Result<(), Error> {
        assert_eq!(self.undone, 0, "the replay is at the present moment");
        if self.saved.len() + self.steps.len() * size_of::<Step>() > BYTES_MAX {
            self.clear();
        }
        let (machine, saved_from) = (replay.machine(), self.saved.len());
        let Machine { cpu, memory, .. } = machine;
        let written = match machine.program().instruction_at(cpu.pc) {
            Some(instruction) if instruction.op != Op::Ecall => [instruction.rd, Register::ZERO],
            _ => [Register::A0, Register::A1],
        };
        let registers = written.map(|register| (register, cpu.registers[register.index()]));
        let len = if access.is_write { access.addresses.len() as u32 } else { 0 };
        self.saved.extend(memory.read(Address(access.addresses.start), len).unwrap_or_default());
        let (step, next) =
            (Step { pc: cpu.pc, access, registers, saved_from }, cpu.instructions.0 + 1);
        replay.run(InstructionCount(next), &mut ())?;
        self.steps.push(step);
        Ok(())
    }

    /// Some step must still be done.
    pub(crate) fn undo(&mut self, machine: &Machine) {
        if self.undone == 0 {
            self.registers = machine.cpu.registers;
        }
        self.undone += 1;
        self.swap(machine, self.steps.len() - self.undone);
    }

    /// Some step must be undone.
    pub(crate) fn redo(&mut self, machine: &Machine) {
        self.swap(machine, self.steps.len() - self.undone);
        self.undone -= 1;
        if self.undone == 0 {
            self.memory.clear();
        }
    }

    fn swap(&mut self, machine: &Machine, place: usize) {
        let saved_until =
            self.steps.get(place + 1).map_or(self.saved.len(), |next| next.saved_from);
        let step = &mut self.steps[place];
        for (register, other) in &mut step.registers {
            std::mem::swap(&mut self.registers[register.index()], other);
        }
        for (address, other) in
            step.access.addresses.clone().zip(&mut self.saved[step.saved_from..saved_until])
        {
            let own = || machine.memory.read(Address(address), 1).map_or(0, |byte| byte[0]);
            std::mem::swap(self.memory.entry(address).or_insert_with(own), other);
        }
    }
}
