//! Watches a replay and keeps its graph within a budget.

use std::{error, fmt};

use contrail_machine::{
    Address, Event, Instruction, InstructionCount, Machine, Observer, Op, Register, Span,
};
use contrail_query::Policy;

use crate::{
    Events, Port, RawTracker, Summary, Vertex, pages,
    prefetch::{CACHE_LINE_BYTES, STEPS_AHEAD, prefetch},
    rules::Tracker,
    seal::Sealer,
    shadow::Shadow,
    tag::{CLEAN_LANES, Lanes, Tag},
    unions::{Roots, Unions},
};

/// Meant to be reused from one epoch to the next, to spare the host's page faults.
///
/// Call [`Logger::begin`], then replay with the logger as the observer, calling [`Logger::tidy`]
/// at least every [`Logger::STRIDE`] instructions and at every pause, then [`Logger::seal`].
pub struct Logger {
    tracker: Tracker,
    sealer: Sealer,
    start: InstructionCount,
    budget_bytes: usize,
    inputs: Events,
    outputs: Events,
    /// The output bytes that are not clean. Until sealing, the "vertex" of each is a tag.
    sent: Vec<Port>,
    /// How many unions have been through a collection.
    old_unions: usize,
    /// Whether the last collection kept so much that another would not pay.
    is_dense: bool,
    /// The length of the log at which it is next collected.
    collect_at: usize,
    refused: Option<EventTooLarge>,
}

/// One event cannot be cut in two, so it must fit in the budget by itself.
#[derive(Clone, Copy, Debug)]
pub struct EventTooLarge {
    side: &'static str,
    event: Event,
}

/// A log this short is not worth a scan of the shadow.
const LEAST_UNIONS_TO_COLLECT: usize = 1 << 22;
/// With more roots than this, it is the shadow that has filled the budget, and not the log.
const MOST_ROOTS_PER_YOUNG_UNION: usize = 64;
/// These three keep tags and offsets within their ranges, whatever the budget.
const MOST_UNIONS: usize = 1 << 27;
const MOST_EVENT_BYTES: u32 = 1 << 28;
const LARGEST_EVENT: u32 = (1 << 30) - MOST_EVENT_BYTES;
/// An event of this size is taken even under a budget that it passes.
const ALWAYS_ALLOWED_EVENT: u32 = 1 << 20;
/// Each byte of an event may become a vertex, with its tag, its ports and its places in the edges.
const BYTES_PER_EVENT_BYTE: u64 = 24;
/// Sealing holds two edges for each union, as uses (16 bytes), in the order of their children (8)
/// and packed in both directions (about 19 at worst), and a cursor and a reach.
const BYTES_PER_SEALED_UNION: usize = 48;
/// Under a smaller budget, the unused parts of huge pages could be too much of it.
const LEAST_BUDGET_FOR_HUGE_PAGES: usize = 512 << 20;
/// Of addresses, not of memory. The shadow and the log can still grow beyond it.
const MOST_RESERVED_BYTES: usize = 2 << 30;

impl Logger {
    pub const STRIDE: u64 = 1 << 16;

    pub fn new() -> Logger {
        Logger {
            tracker: Tracker {
                policy: Policy::Data,
                registers: [CLEAN_LANES; 32],
                shadow: Shadow::new(),
                unions: Unions::new(),
            },
            sealer: Sealer::new(),
            start: InstructionCount(0),
            budget_bytes: 0,
            inputs: Events::default(),
            outputs: Events::default(),
            sent: Vec::new(),
            old_unions: 0,
            is_dense: false,
            collect_at: 0,
            refused: None,
        }
    }

    /// Starts an epoch where `machine` stands. The budget covers logging and sealing.
    pub fn begin(&mut self, machine: &Machine, policy: Policy, budget_bytes: usize) {
        let tracker = &mut self.tracker;
        tracker.policy = policy;
        tracker.registers = std::array::from_fn(|register| Tag::untouched(register as u32 * 4));
        tracker.registers[0] = CLEAN_LANES;
        tracker.shadow.reset(machine.program().clone());
        tracker.unions.reset();
        if budget_bytes >= LEAST_BUDGET_FOR_HUGE_PAGES {
            let bytes = budget_bytes.min(MOST_RESERVED_BYTES) / 2;
            tracker.shadow.reserve(bytes);
            pages::empty_with_room(&mut tracker.unions.parents, bytes / size_of::<[Tag; 2]>());
        }
        (self.old_unions, self.is_dense) = (0, false);
        self.start = machine.cpu.instructions;
        self.budget_bytes = budget_bytes;
        self.inputs = Events::starting_at(machine.cpu.next_input, machine.cpu.input_position);
        self.outputs = Events::starting_at(machine.cpu.next_output, machine.cpu.output_position);
        self.sent.clear();
        self.refused = None;
        self.plan_collection();
    }

    /// Collects the log if that is due. Returns whether there is room for the epoch to go on.
    pub fn tidy(&mut self) -> Result<bool, EventTooLarge> {
        if let Some(refused) = self.refused {
            return Err(refused);
        }
        if self.tracker.unions.parents.len() >= self.collect_at {
            if self.is_dense || self.young_unions() < self.roots() / MOST_ROOTS_PER_YOUNG_UNION {
                return Ok(false);
            }
            self.collect();
            // Going on with less room than this would mean collecting all the time.
            if self.tracker.unions.parents.len() >= self.room_for_unions() / 4 * 3 {
                return Ok(false);
            }
            self.plan_collection();
        }
        self.collect_at = self.collect_at.min(self.room_for_unions());
        Ok(!self.wants_pause())
    }

    pub fn raw(&mut self) -> RawTracker<'_> {
        RawTracker(&mut self.tracker)
    }

    pub fn seal(&mut self, end: InstructionCount) -> Summary {
        assert!(self.refused.is_none(), "an epoch that refused an event has no true summary");
        let events = [&mut self.inputs, &mut self.outputs].map(std::mem::take);
        let sent = std::mem::take(&mut self.sent);
        self.sealer.seal(Span { start: self.start, end }, &mut self.tracker, sent, events)
    }

    /// Whether the event can be logged. If not, the epoch is lost.
    fn accepts(&mut self, side: &'static str, event: &Event) -> bool {
        let refusal = EventTooLarge { side, event: *event };
        let fits = event.len <= ALWAYS_ALLOWED_EVENT
            || refusal.budget_needed().is_some_and(|needed| needed <= self.budget_bytes as u64);
        if !fits {
            self.refused = Some(refusal);
        }
        fits
    }

    fn collect(&mut self) {
        let logged = self.young_unions();
        let Tracker { registers, shadow, unions, .. } = &mut self.tracker;
        unions.collect(self.old_unions, &mut Holders { registers, shadow, sent: &mut self.sent });
        self.is_dense = self.young_unions() > logged / 4 * 3;
        self.old_unions = self.tracker.unions.parents.len();
    }

    fn young_unions(&self) -> usize {
        self.tracker.unions.parents.len() - self.old_unions
    }

    fn roots(&self) -> usize {
        self.tracker.shadow.bytes() / size_of::<Tag>() + self.sent.len()
    }

    /// A collection costs as much as the roots, so it waits for as many new unions. That bounds its
    /// share of the time.
    fn plan_collection(&mut self) {
        let due = self.old_unions + self.roots().max(LEAST_UNIONS_TO_COLLECT);
        self.collect_at = if self.is_dense { usize::MAX } else { due }.min(self.room_for_unions());
    }

    fn room_for_unions(&self) -> usize {
        let left = self.budget_bytes.saturating_sub(self.bytes_apart_from_unions());
        (left / BYTES_PER_SEALED_UNION).min(MOST_UNIONS)
    }

    /// What is held now, and as much again for the ports and vertices that sealing makes of it.
    fn bytes_apart_from_unions(&self) -> usize {
        let events = self.inputs.memory_bytes() + self.outputs.memory_bytes();
        2 * (self.tracker.shadow.bytes() + 2 * size_of_val(&self.sent[..]) + events)
    }
}

impl Observer for Logger {
    #[inline(always)]
    fn instruction(&mut self, op: Op, instruction: &Instruction, address: Address) {
        self.tracker.apply(op, instruction, address);
    }

    fn input(&mut self, event: &Event, buffer: Address, _bytes: &[u8]) {
        if !self.accepts("input", event) {
            return;
        }
        let first = self.inputs.push(event);
        self.tracker.shadow.fill(buffer, event.len, |offset| Tag::input(first + offset));
    }

    fn output(&mut self, event: &Event, buffer: Address, _bytes: &[u8]) {
        if !self.accepts("output", event) {
            return;
        }
        let mut place = self.outputs.push(event);
        self.tracker.shadow.read(buffer, event.len, |tags| {
            Port::append_tags(&mut self.sent, place, tags);
            place += tags.len() as u32;
        });
    }

    fn call_result(&mut self, register: Register) {
        self.tracker.registers[register.index()] = CLEAN_LANES;
    }

    fn wants_pause(&self) -> bool {
        self.refused.is_some()
            || self.inputs.end().max(self.outputs.end()) >= MOST_EVENT_BYTES
            || self.bytes_apart_from_unions() >= self.budget_bytes
    }
}

const TAGS_PER_CACHE_LINE: usize = CACHE_LINE_BYTES / size_of::<Tag>();

struct Holders<'a> {
    registers: &'a mut [Lanes; 32],
    shadow: &'a mut Shadow,
    sent: &'a mut [Port],
}

impl Roots for Holders<'_> {
    fn for_each(&mut self, least: Tag, mut visit: impl FnMut(&mut Tag)) {
        self.registers.as_flattened_mut().iter_mut().for_each(&mut visit);
        let (chunks, _) = self.shadow.tags_mut().as_chunks_mut::<TAGS_PER_CACHE_LINE>();
        for index in 0..chunks.len() {
            prefetch(chunks, index + 2 * STEPS_AHEAD);
            let tags = &mut chunks[index];
            // Without an early exit, the test compiles to a few vector instructions.
            if tags.iter().fold(false, |any, &tag| any | (tag >= least)) {
                tags.iter_mut().for_each(&mut visit);
            }
        }
        for port in self.sent.iter_mut() {
            let mut tag = Tag(port.vertex.0);
            visit(&mut tag);
            port.vertex = Vertex(tag.0);
        }
    }
}

impl Default for Logger {
    fn default() -> Logger {
        Logger::new()
    }
}

impl fmt::Debug for Logger {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Logger(from {})", self.start)
    }
}

impl EventTooLarge {
    /// The least budget that takes the event, or `None` if none does.
    pub fn budget_needed(&self) -> Option<u64> {
        (self.event.len <= LARGEST_EVENT).then(|| u64::from(self.event.len) * BYTES_PER_EVENT_BYTE)
    }
}

impl fmt::Display for EventTooLarge {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let EventTooLarge { side, event: Event { number, len, .. } } = self;
        write!(formatter, "{side} {number} has {len} bytes, ")?;
        match self.budget_needed() {
            Some(bytes) => {
                write!(formatter, "and tracking them takes {} MiB", bytes.div_ceil(1 << 20))
            }
            None => write!(formatter, "and no more than {LARGEST_EVENT} can be tracked"),
        }
    }
}

impl error::Error for EventTooLarge {}
