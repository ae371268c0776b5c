//! Guests whose kernel lets a program change files that are then lost.
//!
//! The kits of 0.2.0 and 0.3.0 tell the recorder of no renaming, deletion or truncation, so nothing
//! outside the guest can keep such a service from confirming one. It must not be served at all.

use std::{io, sync::Arc};

use contrail_machine::{
    Channel, Cpu, InputCall, InstructionCount, Machine, Memory, Program, Received, Time, World,
};
use contrail_recording::CONTROL_CHANNEL;

/// Those kits greet the recorder before they run any of the program, far sooner than this.
const INSTRUCTIONS_MAX: InstructionCount = InstructionCount(1_000_000);

/// The kit of 0.4.0 is served, but the recorder cannot make up for all of its faults.
pub(crate) const FOURTH_GREETING: &[u8] = b"start 4\nstart 3\nstart 2\n";
pub(crate) const FOURTH_WARNING: &str = "the guest was built with the kit of 0.4.0, in which it can \
    miss the SIGTERM of a stop, and take lost output for printed. Link it again with this release's \
    guests/kit/cc";

/// Ends a run at its first call, with whether that is an old kit's greeting.
struct FirstCall;

pub fn is_from_an_old_kit(program: Program) -> io::Result<bool> {
    let mut machine = Machine::new(Arc::new(program), Memory::new()?);
    Ok(machine.run(INSTRUCTIONS_MAX, &mut FirstCall, &mut ()).err().unwrap_or_default())
}

impl World for FirstCall {
    type Error = bool;

    fn input(&mut self, _: &Cpu, _: InputCall, _: u32) -> Result<Received<'_>, bool> {
        Err(false)
    }

    fn output(&mut self, _: &Cpu, channel: Channel, bytes: &[u8]) -> Result<Time, bool> {
        let is_old = bytes.starts_with(b"start 2\n") || bytes.starts_with(b"start 3\n");
        Err(channel == CONTROL_CHANNEL && is_old)
    }
}
