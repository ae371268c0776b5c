//! The pass over a stored recording.

use std::{cell::RefCell, io, ops::ControlFlow};

use contrail_machine::{InstructionCount, Memory, Span};
use contrail_query::{Observed, Query, Row};
use contrail_recording::{Recording, Side};

use crate::{OverBudget, Pass};

/// How often progress is reported.
const SLICE_INSTRUCTIONS: u64 = 1 << 20;
/// Rows are reported early once they hold this many runs.
const BATCH_RUNS_MAX: usize = 1 << 16;

/// A query, and the part of a recording that can matter to it.
#[derive(Debug)]
pub struct Plan<'a> {
    recording: &'a Recording,
    query: &'a Query,
    span: Span,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the replay failed")]
    Recording(#[from] contrail_recording::Error),
    #[error(transparent)]
    OverBudget(#[from] OverBudget),
    #[error("the host has no room for the guest's memory")]
    Host(#[from] io::Error),
}

impl<'a> Plan<'a> {
    pub async fn new(recording: &'a Recording, query: &'a Query) -> Result<Plan<'a>, Error> {
        let sources = recording.extent(Side::Inputs, &query.sources).await?;
        let instructions = recording.facts().instructions;
        let end = match query.observed {
            Observed::Outputs => {
                recording.extent(Side::Outputs, &query.sinks).await?.map(|sinks| sinks.span.end)
            }
            Observed::State { at, .. } => Some(at),
            Observed::Branches { last, .. } => Some(InstructionCount(last.0.saturating_add(1))),
            Observed::LeadIn | Observed::Nothing => None,
        };
        let span = sources.zip(end).map_or(Span::new(0, 0), |(sources, end)| Span {
            start: sources.span.start,
            end: end.min(instructions),
        });
        Ok(Plan { recording, query, span })
    }

    /// Nothing is tainted before it, and no sink comes after it.
    pub fn span(&self) -> Span {
        self.span
    }

    /// Blocks until the answer is complete or `report` breaks. `memory_bytes` covers the replay
    /// and the sets. `report` is called often, with any new rows and with how many of the span's
    /// instructions are done.
    pub fn run(&self, memory_bytes: u64, report: Report<'_>) -> Result<(), Error> {
        let Span { start, end } = self.span;
        if self.span.is_empty() {
            return Ok(());
        }
        let budget_bytes =
            memory_bytes.checked_sub(self.recording.memory_needed()).ok_or(OverBudget)?;
        let batch =
            RefCell::new(Batch { rows: Vec::new(), runs: 0, done: 0, is_closed: false, report });
        let mut add = |row| batch.borrow_mut().add(row);
        let mut pass = Pass::new(self.query, budget_bytes, &mut add);
        // Even the way to the start is interpreted, so that the answer owes nothing to native code.
        let checkpoint = self.recording.checkpoints().into_iter().rfind(|&at| at <= start);
        let mut replay =
            self.recording.replay_from(checkpoint.unwrap_or_default(), Memory::new()?)?;
        replay.run(start, &mut ())?;
        let mut now = start;
        while now < end {
            replay.run(end.min(InstructionCount(now.0 + SLICE_INSTRUCTIONS)), &mut pass)?;
            now = replay.machine().cpu.instructions;
            batch.borrow_mut().done = now.0 - start.0;
            if pass.has_stopped() {
                break;
            }
            if batch.borrow_mut().flush().is_break() {
                return Ok(());
            }
        }
        pass.finish()?;
        _ = batch.borrow_mut().flush();
        Ok(())
    }
}

type Report<'a> = &'a mut dyn FnMut(&[Row], u64) -> ControlFlow<()>;

/// Rows that wait to be reported together.
struct Batch<'a> {
    rows: Vec<Row>,
    runs: usize,
    done: u64,
    /// Whether `report` has broken, after which it is not called again.
    is_closed: bool,
    report: Report<'a>,
}

impl Batch<'_> {
    fn add(&mut self, row: Row) -> ControlFlow<()> {
        self.runs += row.sources.len();
        self.rows.push(row);
        if self.runs < BATCH_RUNS_MAX { ControlFlow::Continue(()) } else { self.flush() }
    }

    fn flush(&mut self) -> ControlFlow<()> {
        self.runs = 0;
        self.is_closed =
            self.is_closed || (self.report)(&std::mem::take(&mut self.rows), self.done).is_break();
        if self.is_closed { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }
}
