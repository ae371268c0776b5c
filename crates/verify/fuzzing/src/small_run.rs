//! The beginning of any program's run, cut off before it can take long.

use std::{
    cell::{Cell, RefCell},
    sync::Arc,
};

use contrail_jit::Native;
use contrail_machine::{
    CLOCK_CHANNEL, Channel, Cpu, InputCall, InstructionCount, Machine, Memory, Observer, Program,
    RANDOM_CHANNEL, Received, Span, Time, World,
};
use contrail_passes::{Allowance, Arrivals, Cursor, Frontier, Harvest, Hop, InTurn, Pass};
use contrail_query::{Observed, Policy, Query};
use contrail_summary::{Logger, Summary};

pub(crate) struct SmallRun(pub(crate) Arc<Program>);

/// Answers every call, but ends the run at one that would move many bytes.
struct SmallWorld;

const MOST_INSTRUCTIONS: u64 = 600;
const CALL_BYTES: [u8; 128] = [7; 128];

thread_local! {
    // Fresh ones cost more than a small run does.
    static LOGGER: RefCell<Logger> = RefCell::default();
    static MEMORY: Cell<Option<Memory>> = const { Cell::new(None) };
}

/// More than any small run finds, though a hostile frontier may bring more.
const ALLOWANCE: Allowance = Allowance { bytes: 1 << 20, runs_per_chunk: 50 };
/// Small frontiers take the paths that wide ones do.
pub(crate) const HELPERS: &InTurn = &InTurn { parts: 2 };

impl SmallRun {
    /// Checks both passes, across a cut in the middle, against the oracle.
    pub(crate) fn check(&self, query: &Query) {
        let expected = contrail_oracle::rows(query, |pass| {
            self.with_machine(|machine| advance(machine, MOST_INSTRUCTIONS, pass));
        });
        let [early, late] = self.halves(query.policy);
        for (pass, [first, second]) in
            [(Pass::Forward, [&early, &late]), (Pass::Backward, [&late, &early])]
        {
            let (frontier, near) = cross(first, query, pass, &Frontier::default());
            let frontier =
                Frontier::unpack(&frontier.pack(HELPERS), HELPERS).expect("it was just packed");
            let (_, far) = cross(second, query, pass, &frontier);
            let mut parts = [(first, near), (second, far)];
            parts.sort_by_key(|(summary, _)| summary.span);
            let rows = harvest(&parts, query, pass).into_rows();
            assert_eq!(rows, expected, "{pass:?}");
        }
    }

    pub(crate) fn halves(&self, policy: Policy) -> [Summary; 2] {
        let native = Native::of(&self.0);
        let end = self.with_machine(|machine| {
            advance(machine, MOST_INSTRUCTIONS, &mut native.plain(&mut ()))
        });
        self.with_machine(|machine| {
            LOGGER.with_borrow_mut(|logger| {
                [end.0 / 2, end.0].map(|until| {
                    logger.begin(machine, policy, &Observed::Outputs, usize::MAX);
                    let end = advance(machine, until, &mut native.logging(logger));
                    logger.seal(end)
                })
            })
        })
    }

    fn with_machine<T>(&self, act: impl FnOnce(&mut Machine) -> T) -> T {
        let mut machine = Machine::new(self.0.clone(), take_memory());
        let result = act(&mut machine);
        keep_memory(machine.memory);
        result
    }
}

pub(crate) fn cross(
    summary: &Summary,
    query: &Query,
    pass: Pass,
    incoming: &Frontier,
) -> (Frontier, Arrivals) {
    let hop = hop(summary, query, pass);
    hop.launch().and_then(|launched| hop.carry(incoming, launched)).expect("nothing interrupts it")
}

/// Takes summaries in the order of the run.
pub(crate) fn harvest(parts: &[(&Summary, Arrivals)], query: &Query, pass: Pass) -> Harvest {
    let mut harvest = Harvest::new(Cursor::default(), ALLOWANCE);
    for (summary, arrivals) in parts {
        hop(summary, query, pass).harvest(arrivals, &mut harvest).expect("nothing interrupts it");
    }
    harvest
}

fn hop<'a>(summary: &'a Summary, query: &'a Query, pass: Pass) -> Hop<'a> {
    let seeds = Span::new(0, u64::MAX);
    Hop { summary, query, pass, seeds, pruning: None, should_stop: &|| false, helpers: HELPERS }
}

pub(crate) fn take_memory() -> Memory {
    MEMORY.take().unwrap_or_else(|| Memory::new().expect("the host has address space to spare"))
}

pub(crate) fn keep_memory(memory: Memory) {
    MEMORY.set(Some(memory));
}

fn advance(machine: &mut Machine, until: u64, observer: &mut impl Observer) -> InstructionCount {
    _ = machine.run(InstructionCount(until), &mut SmallWorld, observer);
    machine.cpu.instructions
}

impl World for SmallWorld {
    type Error = ();

    fn input(&mut self, cpu: &Cpu, call: InputCall, capacity: u32) -> Result<Received<'_>, ()> {
        let (len, channel) = match call {
            InputCall::Recv => (capacity.min(11), Channel(cpu.next_input.0 as u32 % 4)),
            InputCall::Clock => (capacity, CLOCK_CHANNEL),
            InputCall::Random => (capacity, RANDOM_CHANNEL),
        };
        let bytes = CALL_BYTES.get(..len as usize).ok_or(())?;
        Ok(Received { bytes, channel, time: Time(cpu.instructions.0) })
    }

    fn output(&mut self, cpu: &Cpu, _channel: Channel, bytes: &[u8]) -> Result<Time, ()> {
        (bytes.len() <= CALL_BYTES.len()).then_some(Time(cpu.instructions.0)).ok_or(())
    }
}
