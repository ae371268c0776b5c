//! Seals real summaries, and keeps them where a fault can reach them.

use std::{
    cell::{Cell, RefCell},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use contrail_machine::{InstructionCount, Memory, Span};
use contrail_scheduler::{Sealed, Series};
use contrail_summary::{Logger, Summary};
use contrail_testkit::Guest;
use rand::{Rng, rngs::StdRng};

#[derive(Debug)]
pub(crate) struct Stored {
    pub(crate) series: Series,
    pub(crate) span: Span,
    /// Not the true size, which follows how the logger's buffers happened to grow before.
    pub(crate) bytes: u64,
    /// Each with whether it has gone bad.
    summaries: Vec<(Arc<Summary>, AtomicBool)>,
    is_in_memory: bool,
}

/// The most pieces that a tight budget breaks an epoch into, apart from those that calls end.
const MOST_SLICES: u64 = 6;
/// An epoch that had so little is taken to be on the disk.
const LEAST_BUDGET: usize = 1 << 10;

thread_local! {
    // Fresh ones cost more than an epoch does.
    static LOGGER: RefCell<Logger> = RefCell::default();
    static MEMORY: Cell<Option<Memory>> = const { Cell::new(None) };
}

impl Stored {
    /// The budget differs each time, so two sealings of one epoch are seldom cut alike.
    pub(crate) fn seal(guest: &Guest, series: Series, span: Span, random: &mut StdRng) -> Stored {
        let budget =
            if random.random() { 1 << 30 } else { LEAST_BUDGET << random.random_range(0..7) };
        let slice = span.len().div_ceil(random.random_range(1..=MOST_SLICES));
        let (mut machine, mut world) =
            MEMORY.take().map_or_else(|| guest.start(), |memory| guest.start_in(memory));
        _ = machine.run(span.start, &mut world, &mut ());
        let mut summaries = Vec::new();
        LOGGER.with_borrow_mut(|logger| {
            while machine.cpu.instructions < span.end {
                logger.begin(&machine, series.policy, &contrail_query::Observed::Outputs, budget);
                while machine.cpu.instructions < span.end {
                    let now = machine.cpu.instructions.0;
                    let until = InstructionCount(now + slice.min(Logger::STRIDE)).min(span.end);
                    _ = machine.run(until, &mut world, logger);
                    assert!(machine.cpu.instructions.0 > now, "limit: {span} passes the run's end");
                    if !logger.tidy().expect("a random guest's inputs are small") {
                        break;
                    }
                }
                summaries.push((Arc::new(logger.seal(machine.cpu.instructions)), false.into()));
            }
        });
        MEMORY.set(Some(machine.memory));
        Stored { series, span, bytes: span.len(), summaries, is_in_memory: budget != LEAST_BUDGET }
    }

    pub(crate) fn spoil(&self, random: &mut StdRng) {
        self.summaries[random.random_range(0..self.summaries.len())].1.store(true, Relaxed);
    }
}

impl Sealed for Stored {
    fn summary_count(&self) -> usize {
        self.summaries.len()
    }

    fn bytes(&self) -> u64 {
        self.bytes
    }

    fn is_in_memory(&self) -> bool {
        self.is_in_memory
    }

    fn summary(&self, index: usize) -> Option<Arc<Summary>> {
        let (summary, is_bad) = &self.summaries[index];
        (!is_bad.load(Relaxed)).then(|| summary.clone())
    }
}
