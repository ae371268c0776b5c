//! Breakpoints and watchpoints, and a replay that stops at them.
//!
//! Native code has neither. But it stops before an `ebreak`, and leaves that to the interpreter. So the
//! replay runs the code of a copy of the program that has one at each breakpoint, while the interpreter
//! keeps the real program. Watchpoints use the code with which scouts watch bytes.

use std::{collections::BTreeSet, iter::Peekable, ops::Range, sync::Arc};

use contrail_jit::{Native, Watch};
use contrail_machine::{
    Address, Cpu, Instruction, InstructionCount, LineBytes, MEMORY_END, MEMORY_START, Memory,
    Observer, Op, Program, Register,
};
use contrail_query::{Observed, Policy, Selector, Term};
use contrail_recording::{Error, Events, Recording, Replay, Side};
use object::{
    LittleEndian,
    elf::{FileHeader32, PT_LOAD},
    read::elf::{FileHeader, ProgramHeader},
};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Traps {
    pub breakpoints: BTreeSet<Address>,
    pub watchpoints: Vec<Watchpoint>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Watchpoint {
    pub addresses: Range<u32>,
    pub on_read: bool,
    pub on_write: bool,
}

/// The memory that one instruction reads or writes.
#[derive(Clone, Debug, Default)]
pub(crate) struct Access {
    pub(crate) addresses: Range<u32>,
    pub(crate) is_write: bool,
}

/// Says what the next instruction will access. For a `recv`, only the recording knows that.
#[derive(Debug)]
pub(crate) struct Foresight {
    recording: Recording,
    inputs: Option<Peekable<Events>>,
}

/// Runs replays up to their traps, and keeps the native code for the latest ones.
#[derive(Debug)]
pub(crate) struct Scanner {
    recording: Recording,
    traps: Traps,
    /// The program with an `ebreak` at each breakpoint.
    native: Option<Native>,
    /// How many instructions have been interpreted for want of that code.
    interpreted: u64,
    /// It is compiled only after so many. gdb sets other breakpoints for most commands, and those are soon hit.
    patience: u64,
    watch: Watch,
}

/// Pauses a replay before an instruction that may hit a trap.
struct Sentry<'a> {
    program: &'a Program,
    traps: &'a Traps,
    native: Option<&'a Native>,
    watch: &'a mut Watch,
    is_paused: bool,
}

const EBREAK: u32 = 0x0010_0073;
/// A cursor reads on through so many inputs, sooner than it would be opened again.
const INPUTS_PASSED_MAX: u64 = 1 << 16;
const RECV_CALL: u32 = 1;
const CLOCK_CALL: u32 = 3;

impl Traps {
    pub(crate) fn are_none(&self) -> bool {
        self.breakpoints.is_empty() && self.watchpoints.is_empty()
    }

    /// Whether the write maps can say where the next hit is.
    pub(crate) fn are_only_for_writes(&self) -> bool {
        self.breakpoints.is_empty() && !self.watch_reads()
    }

    fn watch_reads(&self) -> bool {
        self.watchpoints.iter().any(|it| it.on_read)
    }

    /// Where native code must stop. It does not watch a load whose value is thrown away.
    fn stops_in(&self, program: &Program) -> BTreeSet<Address> {
        let code = program.code().filter(|_| self.watch_reads());
        let placed =
            code.flat_map(|(start, instructions)| instructions.iter().zip((start.0..).step_by(4)));
        let discarded = placed.filter(|(it, _)| it.op.load_width() > 0 && it.rd == Register::ZERO);
        discarded.map(|(_, pc)| Address(pc)).chain(self.breakpoints.iter().copied()).collect()
    }

    pub(crate) fn watching(&self, access: &Access) -> Option<&Watchpoint> {
        self.watchpoints.iter().find(|Watchpoint { addresses, on_read, on_write }| {
            let shared = addresses.start.max(access.addresses.start)
                ..addresses.end.min(access.addresses.end);
            !shared.is_empty() && if access.is_write { *on_write } else { *on_read }
        })
    }

    /// In ascending order, and each line once.
    pub(crate) fn watched_lines(&self) -> Vec<LineBytes> {
        let within_memory = |Watchpoint { addresses, .. }: &Watchpoint| {
            addresses.start.max(MEMORY_START)..addresses.end.min(MEMORY_END)
        };
        let ranges = self.watchpoints.iter().map(within_memory).filter(|it| !it.is_empty());
        let mut lines = Vec::from_iter(ranges.flat_map(LineBytes::covering));
        lines.sort_by_key(|bytes| bytes.line);
        lines.dedup_by(|next, kept| {
            kept.mask |= if next.line == kept.line { next.mask } else { 0 };
            next.line == kept.line
        });
        lines
    }
}

/// All that the instruction may access, and whether it is a `recv`, which may write less.
fn possible_access(cpu: &Cpu, instruction: Option<Instruction>) -> (Access, bool) {
    let Some(Instruction { op, rs1, immediate, .. }) = instruction else {
        return Default::default();
    };
    let value = |register: Register| cpu.registers[register.index()];
    let call = Some(value(Register::A7)).filter(|_| op == Op::Ecall);
    let (start, len, is_write) = match call {
        Some(CLOCK_CALL) => (value(Register::A0), 8, true),
        Some(call @ 1..=4) => {
            (value(Register::A0), value(Register::A1), call != contrail_machine::SEND_CALL)
        }
        _ => (
            value(rs1).wrapping_add(immediate),
            op.load_width() + op.store_width(),
            op.store_width() > 0,
        ),
    };
    (Access { addresses: start..start.saturating_add(len), is_write }, call == Some(RECV_CALL))
}

impl Foresight {
    pub(crate) fn new(recording: &Recording) -> Foresight {
        Foresight { recording: recording.clone(), inputs: None }
    }

    pub(crate) fn access(&mut self, cpu: &Cpu) -> Result<Access, Error> {
        let (mut access, is_recv) =
            possible_access(cpu, self.recording.program().instruction_at(cpu.pc));
        if is_recv {
            access.addresses.end = access.addresses.start.saturating_add(self.received(cpu)?);
        }
        Ok(access)
    }

    fn received(&mut self, cpu: &Cpu) -> Result<u32, Error> {
        let wanted = cpu.next_input;
        self.inputs.take_if(|inputs| {
            let next = inputs.peek().and_then(|next| next.as_ref().ok());
            next.is_none_or(|next| wanted.0.wrapping_sub(next.number.0) > INPUTS_PASSED_MAX)
        });
        let inputs = self.inputs.get_or_insert_with(|| {
            let events = contrail_query::Range { first: wanted.0, last: u64::MAX };
            let selector = Selector { terms: vec![Term { events, ..Term::EVERYTHING }] };
            self.recording.events(Side::Inputs, &selector).peekable()
        });
        while inputs.next_if(|next| next.as_ref().is_ok_and(|next| next.number < wanted)).is_some()
        {
        }
        let next = inputs.peek().cloned().transpose()?;
        Ok(next.filter(|next| next.instruction == cpu.instructions).map_or(0, |next| next.len))
    }
}

impl Scanner {
    pub(crate) fn new(
        recording: &Recording,
        interpreted_per_compiled: u64,
    ) -> Result<Scanner, Error> {
        let words: usize =
            recording.program().code().map(|(_, instructions)| instructions.len()).sum();
        let patience = words as u64 * interpreted_per_compiled;
        let (recording, watch) = (recording.clone(), Watch::new().map_err(Error::host)?);
        Ok(Scanner {
            recording,
            traps: Traps::default(),
            native: None,
            interpreted: 0,
            patience,
            watch,
        })
    }

    pub(crate) fn set(&mut self, traps: &Traps) {
        if (&traps.breakpoints, traps.watch_reads())
            != (&self.traps.breakpoints, self.traps.watch_reads())
        {
            (self.native, self.interpreted) = (None, 0);
        }
        self.traps.clone_from(traps);
        self.watch.set(traps.watched_lines());
    }

    /// Runs up to `until`, or to an earlier moment whose instruction may hit a trap. That may be the present one.
    pub(crate) fn run(
        &mut self,
        replay: &mut Replay,
        until: InstructionCount,
    ) -> Result<(), Error> {
        if self.traps.are_none() {
            return replay.run_plainly(until, &mut ());
        }
        let (program, start) = (self.recording.program(), replay.machine().cpu.instructions);
        if self.native.is_none() && self.interpreted >= self.patience {
            self.native = with_breakpoints(&self.recording, &self.traps.stops_in(program))
                .map(|it| Native::of(&it));
            self.interpreted = 0;
        }
        let (traps, native) = (&self.traps, self.native.as_ref());
        replay.run(
            until,
            &mut Sentry { program, traps, native, watch: &mut self.watch, is_paused: false },
        )?;
        self.interpreted += replay.machine().cpu.instructions.0 - start.0;
        Ok(())
    }
}

/// `None` if a breakpoint is in code that the file does not have.
fn with_breakpoints(
    recording: &Recording,
    breakpoints: &BTreeSet<Address>,
) -> Option<Arc<Program>> {
    let (program, mut elf) = (recording.program(), recording.elf().to_vec());
    let header = FileHeader32::<LittleEndian>::parse(recording.elf()).ok()?;
    let segments = header.program_headers(LittleEndian, recording.elf()).ok()?;
    let reachable = || breakpoints.iter().filter(|&&pc| program.instruction_at(pc).is_some());
    for &Address(pc) in reachable() {
        let offset =
            segments.iter().filter(|it| it.p_type(LittleEndian) == PT_LOAD).find_map(|it| {
                let within = pc
                    .checked_sub(it.p_vaddr(LittleEndian))
                    .filter(|&at| at < it.p_filesz(LittleEndian))?;
                Some(it.p_offset(LittleEndian) as usize + within as usize)
            })?;
        elf.get_mut(offset..offset + 4)?.copy_from_slice(&EBREAK.to_le_bytes());
    }
    let patched = Program::load(&elf).ok()?;
    // Segments may share their bytes in the file, and then one change makes two.
    let changed = patched.words().zip(program.words()).filter(|(new, old)| new != old).count();
    (changed <= reachable().count()).then(|| Arc::new(patched))
}

impl Observer for Sentry<'_> {
    fn run_ahead(&mut self, cpu: &mut Cpu, memory: &mut Memory, until: InstructionCount) -> u64 {
        match self.native {
            Some(native) if self.traps.watchpoints.is_empty() => {
                native.plain(&mut ()).run_ahead(cpu, memory, until);
            }
            // Under this observation every register counts as used.
            Some(native) => {
                native
                    .watching(self.watch, Policy::Data, &Observed::LeadIn)
                    .run_ahead(cpu, memory, until);
            }
            None => {}
        }
        let is_watched = || {
            self.traps
                .watching(&possible_access(cpu, self.program.instruction_at(cpu.pc)).0)
                .is_some()
        };
        self.is_paused = self.traps.breakpoints.contains(&cpu.pc)
            || (!self.traps.watchpoints.is_empty() && is_watched());
        u64::from(!self.is_paused)
    }

    fn wants_pause(&self) -> bool {
        self.is_paused
    }
}
