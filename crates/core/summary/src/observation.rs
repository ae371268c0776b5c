//! The sinks that take the place of outputs in a question about the state or about branches.

use contrail_machine::{Instruction, InstructionCount, Machine, Op, PAGE_SIZE, Register, Span};
use contrail_query::{Observed, Range, RunSet};

use crate::{Events, Term, live::Tracker};

#[derive(Default)]
pub(crate) struct Observation {
    pub(crate) observed: Observed,
    /// How many instructions have completed. It is right whenever the interpreter runs.
    pub(crate) now: InstructionCount,
    /// The instructions among which branches are sinks.
    branches: std::ops::Range<InstructionCount>,
    /// How many selected bytes of memory could be tainted when the epoch began.
    state_bytes: u64,
    /// For a wide selection of memory: the pages that had been used when the epoch began.
    used_pages: Option<Vec<u32>>,
}

impl Observation {
    pub(crate) fn new(observed: &Observed, machine: &Machine) -> Observation {
        let (observed, now) = (observed.clone(), machine.cpu.instructions);
        let mut observation = Observation { observed, now, ..Observation::default() };
        match (&observation.observed, observation.observed.span()) {
            (Observed::Branches { .. }, Some(span)) => observation.branches = span.start..span.end,
            (Observed::State { memory, .. }, _) => {
                observation.state_bytes = count(memory);
                if observation.state_bytes > Observed::NARROW_STATE_BYTES_MAX {
                    let used = machine.memory.used_pages().iter().map(|page| page.number());
                    observation.state_bytes = count(&in_pages(memory, used.clone()));
                    observation.used_pages = Some(used.collect());
                }
            }
            _ => {}
        }
        observation
    }

    /// The moment at which native code must stop, since it tells nobody of branches.
    pub(crate) fn native_limit(&self, now: InstructionCount) -> InstructionCount {
        if now < self.branches.end { self.branches.start } else { InstructionCount(u64::MAX) }
    }

    /// Before the tracker applies the instruction.
    #[inline(always)]
    pub(crate) fn instruction(
        &mut self,
        op: Op,
        instruction: &Instruction,
        tracker: &mut Tracker,
        sinks: &mut Events,
    ) {
        if op.is_decision() && self.branches.contains(&self.now) {
            let term = tracker.all_of_operands(instruction);
            add_sink(tracker, sinks, (self.now.0, term), self.now);
        }
        self.now.0 += 1;
    }

    /// At least as many as the bytes of memory that [`Observation::end`] would add now.
    pub(crate) fn most_state_bytes(&self, tracker: &Tracker) -> u64 {
        let written = self.used_pages.as_ref().map_or(0, |_| tracker.shadow.written_pages().len());
        self.state_bytes + (written * PAGE_SIZE) as u64
    }

    /// Adds the state, if the epoch ends where that is asked about.
    pub(crate) fn end(&self, span: Span, tracker: &mut Tracker, sinks: &mut Events) {
        let Observed::State { at, registers, memory, .. } = &self.observed else { return };
        let Some(last) = self.observed.span().filter(|&last| span.overlaps(last)) else { return };
        assert_eq!(span.end, *at, "an epoch passed over the state that is asked about");

        for register in Register::all().filter(|one| registers >> one.index() & 1 == 1) {
            let lanes = (Observed::lanes_of(register).first..).zip(tracker.lanes(register));
            lanes.for_each(|lane| add_sink(tracker, sinks, lane, last.start));
        }
        let memory = match &self.used_pages {
            Some(used) => {
                &in_pages(memory, used.iter().chain(tracker.shadow.written_pages()).copied())
            }
            None => memory,
        };
        for address in memory.iter().flat_map(|run| run.first..=run.last) {
            let term = tracker.shadow.byte(address as u32);
            add_sink(tracker, sinks, (address, term), last.start);
        }
    }
}

#[inline(never)]
fn add_sink(
    tracker: &mut Tracker,
    sinks: &mut Events,
    (sink, term): (u64, Term),
    instruction: InstructionCount,
) {
    if term != Term::CLEAN {
        tracker.sent.add_alike(sinks.push_sink(sink, instruction), term, 1);
    }
}

/// The parts of `memory` that lie in these pages.
fn in_pages(memory: &[Range], pages: impl Iterator<Item = u32>) -> Vec<Range> {
    let mut addresses = RunSet::default();
    for first in pages.map(|page| u64::from(page) * PAGE_SIZE as u64) {
        addresses.add(&[Range { first, last: first + PAGE_SIZE as u64 - 1 }]);
    }
    addresses.into_runs().into_iter().flat_map(|run| run.clip(memory)).collect()
}

fn count(runs: &[Range]) -> u64 {
    runs.iter().map(|run| run.last - run.first + 1).sum()
}
