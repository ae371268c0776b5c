//! Calling one of a guest's functions, and leaving no trace of it.

use crate::{
    Address, Channel, Cpu, End, Fault, InputCall, InstructionCount, Machine, Memory, Observer,
    Received, Register, Time, World,
};

const INSTRUCTIONS_MAX: u64 = 1 << 20;
const BUFFER_BYTES: u32 = 8 << 10;
const NEW_PAGES_MAX: usize = 16;
const RETURN_ADDRESS: usize = 1;

/// What each store has overwritten.
#[derive(Default)]
struct Undo(Vec<(Address, Vec<u8>)>);

/// It ends the trial at any call.
struct NoWorld;

impl Machine {
    /// Calls `size_t function(char *buffer, size_t capacity)` on the present stack, and gives the
    /// bytes that it says it has written. `None` if it faults, makes a call or takes too long.
    pub fn try_function(&mut self, function: Address) -> Option<Vec<u8>> {
        let (cpu, mut undo) = (self.cpu.clone(), Undo::default());
        let spare_pages = self.memory.replace_spare_pages(NEW_PAGES_MAX);
        let buffer = cpu.registers[Register::SP.index()].wrapping_sub(BUFFER_BYTES) & !15;
        for (register, value) in [
            (RETURN_ADDRESS, 0),
            (Register::SP.index(), buffer),
            (Register::A0.index(), buffer),
            (Register::A1.index(), BUFFER_BYTES),
        ] {
            self.cpu.registers[register] = value;
        }
        self.cpu.pc = function;
        let until = InstructionCount(cpu.instructions.0 + INSTRUCTIONS_MAX);
        let end = self.run(until, &mut NoWorld, &mut undo);
        let has_returned = end == Ok(Some(End::Fault(Fault::Fetch))) && self.cpu.pc == Address(0);
        let len = self.cpu.registers[Register::A0.index()].min(BUFFER_BYTES);
        let written =
            self.memory.read(Address(buffer), len).filter(|_| has_returned).map(Vec::from);

        for (address, bytes) in undo.0.into_iter().rev() {
            let place = self.memory.write(address, bytes.len() as u32);
            place.expect("it was writable").copy_from_slice(&bytes);
        }
        self.memory.replace_spare_pages(spare_pages);
        self.cpu = cpu;
        written
    }
}

impl Observer for Undo {
    fn before_write(&mut self, memory: &Memory, address: Address, len: u32) {
        let old = memory.read(address, len).filter(|_| memory.is_writable(address, len));
        self.0.extend(old.map(|bytes| (address, bytes.into())));
    }
}

impl World for NoWorld {
    type Error = ();

    fn input(&mut self, _: &Cpu, _: InputCall, _: u32) -> Result<Received<'_>, ()> {
        Err(())
    }

    fn output(&mut self, _: &Cpu, _: Channel, _: &[u8]) -> Result<Time, ()> {
        Err(())
    }
}
