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
use contrail_passes::{
    InTurn, Pass,
    stages::{self, Context},
};
use contrail_query::{Observed, Policy, Query, canonical_text};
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

/// Small frontiers take the paths that wide ones do.
const HELPERS: &InTurn = &InTurn { parts: 2 };

impl SmallRun {
    /// Checks each plan of passes, across a cut in the middle, against the oracle.
    pub(crate) fn check(&self, query: &Query) {
        let expected = contrail_oracle::rows(query, |pass| {
            self.with_machine(|machine| advance(machine, MOST_INSTRUCTIONS, pass));
        });
        let halves = self.halves(query.policy);
        for plan in [&[Pass::Forward][..], &[Pass::Backward], &[Pass::Prune, Pass::Forward]] {
            let (passes, mut text) =
                (Vec::from_iter(plan.iter().map(|&pass| context(query, pass))), Vec::new());
            stages::in_sequence(&passes, &halves, &mut || true, &mut text)
                .expect("all is in memory");
            assert_eq!(String::from_utf8_lossy(&text), canonical_text(&expected), "{plan:?}");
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

pub(crate) fn context(query: &Query, pass: Pass) -> Context<'_> {
    Context { query, pass, seeds: Span::new(0, u64::MAX), is_trail: false, helpers: HELPERS }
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
