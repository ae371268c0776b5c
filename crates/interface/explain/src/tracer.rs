//! Follows one byte forward through a replay, and says how it reached some location.
//!
//! At first it logs every move of the byte and of all that is derived from it, and a tag names the
//! move that wrote it. If the log fills, it keeps only *marks*: moments at which each tag is reset
//! to name its own location. The answer is then where the value was at each mark, which cuts the
//! problem into shorter ones that start from a single byte again.

use std::sync::Arc;

use contrail_machine::{
    Address, Event, Instruction, InstructionCount, LineBytes, Observer, Op, Program, Register, Span,
};
use contrail_query::Policy;
use serde::{Deserialize, Serialize};

use crate::{
    path::{Move, Role},
    rules::{operands, policy_at},
    shadow::{CLEAN, Location, Shadow, Tag},
};

pub(crate) struct Tracer {
    program: Arc<Program>,
    policy: Policy,
    /// The most entries in the log, and the most in all the marks.
    capacity: usize,
    shadow: Shadow,
    span: Span,
    now: InstructionCount,
    /// Of the present instruction's `rs1`, `rs2` and result.
    values: [u32; 3],
    /// The call sites of the innermost frames, in a ring.
    callers: [Option<Address>; 64],
    depth: usize,
    /// The entries that were logged at `uncalled_depth`, in a frame whose call was not seen. Its
    /// return will tell who has called it.
    uncalled: Vec<usize>,
    uncalled_depth: usize,
    /// Tag `n` names entry `n - FIRST_ENTRY`.
    log: Vec<Entry>,
    marks: Vec<Mark>,
    moves_since_mark: usize,
    marks_are_full: bool,
}

/// Where a value is, at a moment.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Waypoint {
    pub(crate) at: InstructionCount,
    pub(crate) location: Location,
}

pub(crate) enum Way {
    /// In time order.
    Moves(Vec<Move>),
    /// In time order, and all strictly within the span.
    Waypoints(Vec<Waypoint>),
}

struct Entry {
    step: Move,
    parent: Tag,
    /// How many moves lead here.
    length: u32,
}

struct Mark {
    at: InstructionCount,
    /// Where the tagged locations' values were at the mark before. The first mark has none. Only a
    /// location whose tag differs from the one before it is listed.
    origins: Vec<(Location, Tag)>,
}

/// What a unit of capacity may cost: an entry and its index, its move once more in the answer, and an origin.
pub(crate) const BYTES_PER_ENTRY: usize =
    size_of::<Entry>() + size_of::<usize>() + size_of::<Move>() + 2 * size_of::<(Location, Tag)>();

const START: Tag = 1;
const FIRST_ENTRY: Tag = 2;
const RETURN_ADDRESS: usize = 1;

impl Tracer {
    pub(crate) fn new(program: Arc<Program>, policy: Policy, capacity: usize) -> Tracer {
        Tracer {
            program,
            policy,
            capacity,
            shadow: Shadow::new(),
            span: Span::new(0, 0),
            now: InstructionCount(0),
            values: [0; 3],
            callers: [None; 64],
            depth: 0,
            uncalled: Vec::new(),
            uncalled_depth: 0,
            log: Vec::new(),
            marks: Vec::new(),
            moves_since_mark: 0,
            marks_are_full: false,
        }
    }

    pub(crate) fn begin(&mut self, span: Span, from: Location) {
        if span.start != self.now {
            self.callers.fill(None);
        }
        (self.span, self.now, self.marks_are_full) = (span, span.start, false);
        self.shadow.clear();
        self.log.clear();
        self.uncalled.clear();
        self.marks.clear();
        self.shadow.set(from, START);
    }

    /// Logs no moves, and only tells by [`Tracer::origin_of`] which of `from` each value came from.
    pub(crate) fn begin_among(&mut self, span: Span, from: impl Iterator<Item = Location>) {
        assert!(self.log.is_empty() && self.marks.is_empty(), "the tracer is new");
        (self.span, self.now, self.marks_are_full) = (span, span.start, true);
        self.marks.push(Mark { at: span.start, origins: Vec::new() });
        from.for_each(|location| self.shadow.set(location, location.0));
    }

    pub(crate) fn origin_of(&self, location: Location) -> Option<Location> {
        Some(self.shadow.get(location)).filter(|&tag| tag != CLEAN).map(Location)
    }

    /// How many instructions may run before the next call of [`Tracer::tidy`].
    pub(crate) fn stride(&self) -> u64 {
        if self.marks_are_full { u64::MAX } else { (self.capacity as u64 / 64).max(1) }
    }

    pub(crate) fn policy(&self) -> Policy {
        self.policy
    }

    pub(crate) fn tags_held(&self) -> usize {
        self.shadow.len()
    }

    /// Whether all that is tagged lies in memory, and no move of the last `patience` instructions
    /// still waits for its caller.
    pub(crate) fn may_skip(&self, patience: u64) -> bool {
        let is_recent = |&entry: &usize| self.now.0 - self.log[entry].step.instruction.0 < patience;
        !self.shadow.has_tagged_registers() && !self.uncalled.first().is_some_and(is_recent)
    }

    pub(crate) fn tagged_lines(&mut self) -> Vec<LineBytes> {
        self.shadow.tagged_lines()
    }

    /// For instructions that have run unseen, and have read nothing that is tagged.
    pub(crate) fn skip_to(&mut self, now: InstructionCount, overwritten: &[LineBytes]) {
        if std::mem::replace(&mut self.now, now) != now {
            self.callers.fill(None);
            self.uncalled.clear();
        }
        for run in overwritten.iter().flat_map(|bytes| bytes.runs()) {
            self.shadow.clean_memory(run.start, run.len() as u32);
        }
    }

    /// Sets a mark if one is due. It must not be called at either end of the span.
    pub(crate) fn tidy(&mut self) {
        // A mark reads the whole shadow, so it waits for as many moves.
        let is_due = match self.marks.is_empty() {
            true => self.log.len() >= self.capacity,
            false => self.moves_since_mark >= self.capacity.max(self.shadow.len() / 16),
        };
        if !is_due || self.marks_are_full {
            return;
        }
        let room = self.capacity - self.marks.iter().map(|mark| mark.origins.len()).sum::<usize>();
        let mut origins: Vec<(Location, Tag)> = Vec::new();
        self.shadow.for_each(|location, &mut tag| {
            if origins.len() <= room && origins.last().is_none_or(|last| last.1 != tag) {
                origins.push((location, tag));
            }
        });
        // Whichever marks are given up, some lie near the middle, so the span is at least halved.
        if self.marks.is_empty() || origins.len() > room {
            let is_late = self.now.0 - self.span.start.0 > self.span.len() / 2;
            self.marks_are_full = is_late && !self.marks.is_empty();
            if self.marks_are_full {
                return;
            }
            self.marks.clear();
            origins = Vec::new();
        }
        self.marks.push(Mark { at: self.now, origins });
        self.moves_since_mark = 0;
        self.shadow.for_each(|location, tag| *tag = location.0);
    }

    /// `None` if what `location` now holds is not derived from the byte.
    pub(crate) fn way_to(&self, location: Location) -> Option<Way> {
        let mut tag = Some(self.shadow.get(location)).filter(|&tag| tag != CLEAN)?;
        if self.marks.is_empty() {
            let entries = std::iter::successors(self.entry(tag), |entry| self.entry(entry.parent));
            let mut moves: Vec<Move> = entries.map(|entry| entry.step).collect();
            moves.reverse();
            return Some(Way::Moves(moves));
        }
        let mut waypoints = Vec::new();
        for Mark { at, origins } in self.marks.iter().rev() {
            let location = Location(tag);
            waypoints.push(Waypoint { at: *at, location });
            let later = origins.partition_point(|origin| origin.0 <= location);
            tag = origins[..later].last().map_or(CLEAN, |origin| origin.1);
        }
        waypoints.reverse();
        Some(Way::Waypoints(waypoints))
    }

    pub(crate) fn caller(&self) -> Option<Address> {
        self.callers[self.depth % self.callers.len()]
    }

    fn entry(&self, tag: Tag) -> Option<&Entry> {
        self.log.get(tag.checked_sub(FIRST_ENTRY)? as usize)
    }

    #[inline(never)]
    fn jump(&mut self, instruction: &Instruction) {
        let frames = self.callers.len();
        if instruction.rd.index() == RETURN_ADDRESS {
            self.depth = self.depth.wrapping_add(1);
            self.callers[self.depth % frames] = Some(self.program.address_of(instruction));
        } else if instruction.rs1.index() == RETURN_ADDRESS {
            if self.depth == self.uncalled_depth {
                let call = self.values[0].wrapping_add(instruction.immediate).wrapping_sub(4);
                for entry in self.uncalled.drain(..) {
                    self.log[entry].step.caller = Some(Address(call));
                }
            }
            self.callers[self.depth % frames] = None;
            self.depth = self.depth.wrapping_sub(1);
        }
    }

    /// Applies an instruction that may touch a tag.
    #[inline(never)]
    fn apply(&mut self, instruction: &Instruction, address: Address) {
        let Instruction { op, rd, rs1, rs2, .. } = *instruction;
        let stored = op.store_width();
        if stored == 0 && rd == Register::ZERO {
            return;
        }
        let operand = |index: u32| match index {
            0..4 => Location::lane(rs1, index),
            4..8 => Location::lane(rs2, index - 4),
            _ => Location(address.0 + (index - 8)),
        };
        let (mut tags, mut tagged) = ([CLEAN; 12], 0);
        for index in 0..8 + op.load_width() {
            tags[index as usize] = self.shadow.get(operand(index));
            tagged |= u16::from(tags[index as usize] != CLEAN) << index;
        }
        let policy = policy_at(self.policy, instruction, address, &self.program);
        // Lanes that have the same operands share one move.
        let (mut last_choices, mut tag) = (0, CLEAN);
        for lane in 0..if stored == 0 { 4 } else { stored } {
            let choices = operands(instruction, policy, lane) & tagged;
            if std::mem::replace(&mut last_choices, choices) != choices {
                tag = self.choose(choices, &tags).map_or(CLEAN, |index| {
                    let is_address = index < 4 && stored + op.load_width() > 0;
                    let role = if is_address {
                        self.role_of_address(instruction, address)
                    } else {
                        Role::Data
                    };
                    self.extend(
                        tags[index as usize],
                        operand(index),
                        self.values[index as usize / 4],
                        role,
                        instruction,
                    )
                });
            }
            let result =
                if stored == 0 { Location::lane(rd, lane) } else { Location(address.0 + lane) };
            self.shadow.set(result, tag);
        }
    }

    fn role_of_address(&self, instruction: &Instruction, address: Address) -> Role {
        match policy_at(Policy::Table, instruction, address, &self.program) {
            Policy::Index => Role::LookUp,
            _ => Role::Address,
        }
    }

    /// The operand with the shortest path, and data before addresses.
    fn choose(&self, choices: u16, tags: &[Tag; 12]) -> Option<u32> {
        if !self.marks.is_empty() || choices.count_ones() <= 1 {
            return choices.checked_ilog2();
        }
        let length =
            |&index: &u32| self.entry(tags[index as usize]).map_or(0, |entry| entry.length);
        (0..12).rev().filter(|index| choices >> index & 1 == 1).min_by_key(length)
    }

    fn extend(
        &mut self,
        parent: Tag,
        from: Location,
        value: u32,
        role: Role,
        instruction: &Instruction,
    ) -> Tag {
        if !self.marks.is_empty() {
            self.moves_since_mark += 1;
            return parent;
        }
        let (pc, caller) = (self.program.address_of(instruction), self.caller());
        let step = Move { instruction: self.now, pc, caller, from, value, role };
        let length = self.entry(parent).map_or(1, |entry| entry.length + 1);
        if caller.is_none() {
            if std::mem::replace(&mut self.uncalled_depth, self.depth) != self.depth {
                self.uncalled.clear();
            }
            self.uncalled.push(self.log.len());
        }
        self.log.push(Entry { step, parent, length });
        FIRST_ENTRY + self.log.len() as Tag - 1
    }
}

impl Observer for Tracer {
    #[inline(always)]
    fn values(&mut self, values: [u32; 3]) {
        self.values = values;
    }

    #[inline(always)]
    fn instruction(&mut self, op: Op, instruction: &Instruction, address: Address) {
        let width = op.load_width() + op.store_width();
        let is_clean = self.shadow.are_clean([instruction.rd, instruction.rs1, instruction.rs2])
            && (width == 0 || self.shadow.is_surely_clean(address.0, width));
        if !is_clean {
            self.apply(instruction, address);
        }
        if matches!(op, Op::Jal | Op::Jalr) {
            self.jump(instruction);
        }
        self.now.0 += 1;
    }

    fn input(&mut self, event: &Event, buffer: Address, _bytes: &[u8]) {
        self.shadow.clean_memory(buffer.0, event.len);
    }

    fn call_result(&mut self, register: Register) {
        (0..4).for_each(|lane| self.shadow.set(Location::lane(register, lane), CLEAN));
        // Every call that returns writes this register once.
        self.now.0 += u64::from(register == Register::A0);
    }
}
