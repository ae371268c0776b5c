//! Sources, sinks and the memory budget: all of the pass apart from the rule table.

use std::{fmt, ops::ControlFlow};

use contrail_machine::{
    Address, Cpu, Event, Instruction, InstructionCount, Memory, Observer, Op, PAGE_SIZE, Register,
};
use contrail_query::{Grain, Observed, Query, Range, Row, RunSet, Selector};

use crate::{
    rules::Taint,
    sets::{Members, Set, Sets},
    shadow::Shadow,
};

/// The least garbage that is worth a collection.
const GARBAGE_BYTES_MIN: u64 = 16 << 20;
/// Waiting for garbage in proportion to what is live keeps the total cost of collecting linear.
const GARBAGE_PER_LIVE_BYTE: u64 = 2;
/// The budget is spent once a collection leaves less than this share of it free, since going on
/// would mean doing little but collect.
const FREE_SHARE_MIN: u64 = 8;

/// Watches a run, from a moment at which nothing is tainted, and reports each row as it is sent.
///
/// Once it has [stopped](Pass::has_stopped) it ignores the run and reports nothing more.
pub struct Pass<'a> {
    query: &'a Query,
    taint: Taint,
    report: &'a mut dyn FnMut(Row) -> ControlFlow<()>,
    /// If the query asks for its ends: the sources, and the sinks, of the rows so far.
    ends: Option<[RunSet; 2]>,
    budget_bytes: u64,
    collect_at_bytes: u64,
    list_at_bytes: u64,
    /// How many instructions have completed.
    now: InstructionCount,
    stop: Option<Stop>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the sequential pass does not fit in the memory allowed")]
pub struct OverBudget;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stop {
    Asked,
    StateReported,
    OverBudget,
}

impl<'a> Pass<'a> {
    /// `report` gets the rows in ascending order, and stops the pass by breaking.
    pub fn new(
        query: &'a Query,
        budget_bytes: u64,
        report: &'a mut dyn FnMut(Row) -> ControlFlow<()>,
    ) -> Pass<'a> {
        let taint = Taint {
            policy: query.policy,
            sets: Sets::new(),
            registers: [[Set::EMPTY; 4]; 32],
            memory: Shadow::new(),
            tables: Vec::new(),
        };
        let budget_bytes = budget_bytes.min(Sets::USED_BYTES_MAX);
        let collect_at_bytes = GARBAGE_BYTES_MIN.min(budget_bytes);
        Pass {
            query,
            taint,
            report,
            ends: query.ends.then(Default::default),
            budget_bytes,
            collect_at_bytes,
            list_at_bytes: 0,
            now: InstructionCount(0),
            stop: None,
        }
    }

    pub fn has_stopped(&self) -> bool {
        self.stop.is_some()
    }

    /// For a run that has ended, or has passed every sink. Fails if rows are missing for want of
    /// memory.
    pub fn finish(mut self) -> Result<(), OverBudget> {
        self.report_state();
        if self.stop == Some(Stop::OverBudget) {
            return Err(OverBudget);
        }
        let ends = (0..).zip(self.ends.into_iter().flatten());
        let rows = ends.map(|(sink, end)| Row { sink, sources: end.into_runs() });
        _ = rows.filter(|row| !row.sources.is_empty()).try_for_each(self.report);
        Ok(())
    }

    /// Collects if it is time to, so it must be called only while every set that matters is in a
    /// register or in memory.
    #[inline(always)]
    fn may_go_on(&mut self) -> bool {
        if self.stop.is_none() && self.used_bytes() > self.collect_at_bytes {
            self.collect();
        }
        self.stop.is_none()
    }

    #[inline(always)]
    fn used_bytes(&self) -> u64 {
        self.taint.sets.used_bytes() + self.taint.memory.size_bytes()
    }

    /// Listing costs several collections, so it waits until what is live has doubled.
    #[cold]
    fn collect(&mut self) {
        let full = self.budget_bytes - self.budget_bytes / FREE_SHARE_MIN;
        let Taint { sets, registers, memory, .. } = &mut self.taint;
        let roots = registers.as_flattened().iter().copied().chain(memory.sets());
        let roots = roots.filter(|&root| root != Set::EMPTY);
        sets.collect(roots.clone());
        if sets.used_bytes() > self.list_at_bytes.min(full.saturating_sub(memory.size_bytes())) {
            sets.list_large(roots.clone());
            sets.collect(roots);
            self.list_at_bytes = 2 * sets.used_bytes();
        }
        let live = sets.used_bytes() + memory.size_bytes();
        let garbage = GARBAGE_BYTES_MIN.max(GARBAGE_PER_LIVE_BYTE * live);
        self.collect_at_bytes = self.budget_bytes.min(live + garbage);
        if live > full {
            self.stop = Some(Stop::OverBudget);
        }
    }

    /// Does nothing unless the query is about the state, and then only once.
    fn report_state(&mut self) {
        let Observed::State { registers, memory, .. } = &self.query.observed else { return };
        let lanes = (0..).zip(self.taint.registers.as_flattened().iter().copied());
        let lanes: Vec<_> = lanes.filter(|(lane, _)| registers >> (lane / 4) & 1 == 1).collect();
        self.report_all(&lanes);
        for page in self.taint.memory.page_addresses() {
            let addresses =
                Range { first: page.into(), last: u64::from(page) + PAGE_SIZE as u64 - 1 };
            let selected = addresses.clip(memory).flat_map(|run| run.first..=run.last);
            let bytes: Vec<_> =
                selected.map(|address| (address, self.taint.memory.get(address as u32))).collect();
            self.report_all(&bytes);
        }
        self.stop.get_or_insert(Stop::StateReported);
    }

    fn report_all(&mut self, sinks: &[(u64, Set)]) {
        for some in sinks.chunks(Members::SETS_MAX) {
            if !self.has_stopped() {
                self.report(some.iter().copied());
            }
        }
    }

    /// Before the instruction executes. A `jalr` is decoded with `x0` for its `rs2`.
    #[inline(never)]
    fn report_branch(&mut self, instruction: &Instruction) {
        let [a, b] =
            [instruction.rs1, instruction.rs2].map(|one| self.taint.registers[one.index()]);
        let set = self.taint.all_of_both(a, b);
        if set != Set::EMPTY {
            self.report([(self.now.0, set)].into_iter());
        }
    }

    /// Each sink comes with its set, and there are at most `Members::SETS_MAX`.
    fn report(&mut self, sinks: impl Iterator<Item = (u64, Set)>) {
        let (sinks, sets): (Vec<_>, Vec<_>) = sinks.filter(|&(_, set)| set != Set::EMPTY).unzip();
        let members = self.taint.sets.members(&sets);
        for (index, sink) in sinks.into_iter().enumerate() {
            if let Some([sources, sinks]) = &mut self.ends {
                sources.add(&members.of(index));
                sinks.add(&[Range::only(sink)]);
            } else if (self.report)(Row { sink, sources: members.of(index) }).is_break() {
                self.stop = Some(Stop::Asked);
                return;
            }
        }
    }
}

impl Observer for Pass<'_> {
    #[inline(always)]
    fn instruction(&mut self, op: Op, instruction: &Instruction, address: Address) {
        use Op::*;
        if self.may_go_on() {
            if matches!(op, Beq | Bne | Blt | Bge | Bltu | Bgeu | Jalr)
                && let Observed::Branches { first, last, .. } = self.query.observed
                && (first..=last).contains(&self.now)
            {
                self.report_branch(instruction);
            }
            self.taint.apply(op, instruction, address);
        }
        self.now.0 += 1;
    }

    fn input(&mut self, event: &Event, buffer: Address, _bytes: &[u8]) {
        let is_source = selected_offsets(&self.query.sources, event);
        let mut latest = Set::EMPTY;
        for offset in 0..event.len {
            if !self.may_go_on() {
                return;
            }
            let mut set = Set::EMPTY;
            if is_source(offset) {
                // Naming each source by its event from the start gives the same answer as
                // renaming at the sink, because renaming distributes over union.
                latest = match self.query.grain {
                    Grain::Byte => self.taint.sets.only(event.position.0 + u64::from(offset)),
                    Grain::Event if latest == Set::EMPTY => self.taint.sets.only(event.number.0),
                    Grain::Event => latest,
                };
                set = latest;
            }
            self.taint.memory.put(buffer.0 + offset, set);
        }
    }

    fn output(&mut self, event: &Event, buffer: Address, _bytes: &[u8]) {
        if self.query.observed != Observed::Outputs {
            return;
        }
        let is_sink = selected_offsets(&self.query.sinks, event);
        let mut offsets = (0..event.len).filter(|&offset| is_sink(offset)).peekable();
        while offsets.peek().is_some() && self.may_go_on() {
            let Taint { sets, memory, .. } = &mut self.taint;
            let bytes = offsets.by_ref().map(|offset| {
                (event.position.0 + u64::from(offset), memory.get(buffer.0 + offset))
            });
            let sinks: Vec<_> = match self.query.grain {
                Grain::Byte => bytes.take(Members::SETS_MAX).collect(),
                Grain::Event => {
                    let whole = bytes.fold(Set::EMPTY, |whole, (_, set)| sets.union(whole, set));
                    vec![(event.number.0, whole)]
                }
            };
            self.report(sinks.into_iter());
        }
    }

    fn call_result(&mut self, register: Register) {
        self.taint.clear(register);
    }

    /// It runs nothing: this is the pass's look at the machine, at the start and after each call.
    fn run_ahead(&mut self, cpu: &mut Cpu, memory: &mut Memory, _: InstructionCount) -> u64 {
        if self.taint.tables.is_empty() {
            let declared = memory.look_ups().ranges().iter().cloned();
            self.taint.tables = memory.read_only().chain(declared).collect();
        }
        self.now = cpu.instructions;
        match self.query.observed {
            Observed::State { at, .. } if at > self.now => return at.0 - self.now.0,
            _ => self.report_state(),
        }
        u64::MAX
    }

    fn wants_pause(&self) -> bool {
        self.has_stopped()
    }
}

impl fmt::Debug for Pass<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Pass({} bytes used)", self.used_bytes())
    }
}

/// Tells whether the byte at an offset of `event` fits any term.
fn selected_offsets(selector: &Selector, event: &Event) -> impl Fn(u32) -> bool + use<> {
    let fitting = selector.terms.iter().filter(|term| {
        term.events.contains(event.number.0)
            && term.channels.contains(event.channel.0.into())
            && term.time.contains(event.time.0)
    });
    let ranges: Vec<Range> = fitting.map(|term| term.bytes).collect();
    move |offset| ranges.iter().any(|range| range.contains(offset.into()))
}
