//! The machine of `docs/spec/machine.md`, section 1.
//!
//! It does no I/O and knows nothing of taint. Calls go to a [`World`], which a recorder or a
//! replay provides, and an [`Observer`] is told of everything that moves data.

mod advice;
mod calls;
mod decode;
mod density;
mod interpreter;
mod lines;
mod look_ups;
mod memory;
mod program;
mod trial;
mod units;
mod write_map;

pub use calls::{CLOCK_CHANNEL, InputCall, RANDOM_CHANNEL, Received, SEND_CALL, World};
pub use decode::{Instruction, Op, Register, decode};
pub use interpreter::{Cpu, End, Fault, Machine, Observer};
pub use lines::{LINE_SIZE, LineBytes, set_bits};
pub use look_ups::LookUps;
pub use memory::{Era, MEMORY_END, MEMORY_START, Memory, PAGE_SIZE, Page, RawMemory};
pub use program::{LoadError, Program};
pub use units::{Address, Channel, Event, EventNumber, InstructionCount, Position, Span, Time};
pub use write_map::{LineWrites, MAP_PARTS, MalformedTile, MapTile, Nearest, Write, WriteMap};
