//! The tasks of a narrow query that streams blocks, apart from running the guest.
//!
//! A *sweep* replays one interval of the run into blocks, which stay in its memory. It then waits for the frontier,
//! takes that across, and hands it on. What it found for the answer are its *findings*: rows going forward, and parts
//! of rows going backward. Findings of either kind are joined by putting one after another, in the order of the pass.
//!
//! A *saved pass* has a frontier and all the findings before it, so any planner can go on from there.

use std::{io, io::Write, time::Duration};

use contrail_machine::{InstructionCount, Span};
use contrail_passes::{
    Pass, stages,
    streaming::{self, Sweeper},
};
use contrail_query::Observed;
use contrail_scheduler::{
    Blob, Direction, Failure, TaskError, bundle, tuning::KEPT_ROWS_BYTES_MAX,
};
use contrail_summary::Blocks;
use serde::{Deserialize, Serialize};

use crate::{
    Host, Job, OutputKind, WorkError, encode,
    execute::{malformed, open, open_all},
    parts::PartWriter,
    passes::pass_context,
    tuning::{BLOCK_MEMORY_PERCENT, FRONTIER_MEMORY_DIVISOR, LOG_MEMORY_PERCENT},
};

/// The blocks of a sweep's interval.
#[derive(Debug)]
pub struct BlockInterval {
    /// In the order of the run.
    epochs: Vec<Blocks>,
}

/// How a sweep divides what the guest leaves of its reservation.
#[derive(Clone, Copy, Debug)]
pub struct SweepMemory {
    pub log_bytes: u64,
    pub(crate) block_bytes: u64,
}

/// Where a saved pass ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PassPosition {
    pub(crate) cut: InstructionCount,
    /// Going forward, how much of the answer's text comes before the cut.
    pub(crate) text_bytes: u64,
    /// If not, they were too many rows to keep, and it serves only a client that has them.
    pub(crate) has_findings: bool,
}

/// A sweep's first output. If it covers less than the interval, the rest did not fit and the task fails.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct MadeNote {
    pub(crate) instructions: u64,
    pub(crate) block_bytes: u64,
    pub(crate) took: Duration,
}

/// A sweep's last output.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SweptNote {
    /// From the frontier's arrival until it left.
    pub(crate) took: Duration,
    pub(crate) has_findings: bool,
}

/// Passes rows on, and keeps a copy while they are few.
struct RowCopier<'a> {
    text: PartWriter<'a>,
    copy: Option<Vec<u8>>,
}

impl BlockInterval {
    /// `make_next` logs from where the guest stands until its log is full or `span` ends, and makes blocks of that.
    pub fn make(
        job: &Job,
        span: Span,
        host: &dyn Host,
        make_next: &mut dyn FnMut(&Observed) -> Result<Blocks, TaskError>,
    ) -> Result<BlockInterval, WorkError> {
        let bytes_max = SweepMemory::of(job, host.memory_bytes()).block_bytes;
        let (mut epochs, mut rest, mut block_bytes) = (Vec::new(), span, 0);
        while !rest.is_empty() && block_bytes <= bytes_max {
            let blocks = make_next(&streaming::observed(&job.query.observed, job.sinks, rest))?;
            (rest.start, block_bytes) =
                (blocks.span.end, block_bytes + blocks.memory_bytes() as u64);
            epochs.push(blocks);
        }
        let instructions = span.len() - rest.len();
        emit_note(&MadeNote { instructions, block_bytes, took: host.age() }, host)?;
        if rest.is_empty() {
            Ok(BlockInterval { epochs })
        } else {
            Err(TaskError::OutOfMemory.into())
        }
    }

    /// Does what it can while the frontier has yet to come.
    pub fn prepare(&self, job: &Job, sweeper: &Sweeper, host: &dyn Host) {
        sweeper.prepare(&self.epochs, job.seed_count as usize, host.helpers());
    }

    /// The frontier leaves before anything is found, since the next sweep waits.
    pub fn sweep(
        self,
        job: &Job,
        frontier: &Blob,
        sweeper: &Sweeper,
        host: &dyn Host,
    ) -> Result<(), WorkError> {
        let is_forward = job.sweep_direction() == Direction::Forward;
        let pass = if is_forward { Pass::Forward } else { Pass::Backward };
        let context = stages::Context { is_trail: false, ..pass_context(job, pass, host) };
        let (began, bytes_max) = (host.age(), host.memory_bytes() / FRONTIER_MEMORY_DIVISOR);
        let crossed =
            sweeper.cross(&context, &open(frontier, host)?, &self.epochs, bytes_max as usize)?;
        let is_empty = crossed.frontier.is_empty();
        host.emit(OutputKind::Carried { is_empty }, &crossed.frontier)?;
        let took = host.age().saturating_sub(began);

        let epochs = self.epochs.iter().zip(&crossed.arrivals);
        let reached = epochs.filter(|(_, arrivals)| !arrivals.is_empty());
        let findings = if is_forward {
            let mut rows = RowCopier { text: PartWriter::new(host), copy: Some(Vec::new()) };
            for (blocks, arrivals) in reached {
                streaming::write_rows(&context, blocks, arrivals, &mut rows)?;
            }
            rows.text.emit()?;
            rows.copy
        } else {
            let mut findings = Vec::new();
            for (blocks, arrivals) in reached.rev() {
                let part = streaming::collect_sources(&context, blocks, arrivals)?;
                if !part.is_empty() {
                    findings = postcard::to_extend(&part[..], findings).expect("it is in memory");
                }
            }
            Some(findings)
        };
        host.emit(OutputKind::Result, findings.as_deref().unwrap_or_default())?;
        emit_note(&SweptNote { took, has_findings: findings.is_some() }, host)
    }
}

impl SweepMemory {
    pub fn of(job: &Job, memory_bytes: u64) -> SweepMemory {
        let percent = memory_bytes.saturating_sub(job.layout.guest_bytes) / 100;
        SweepMemory {
            log_bytes: percent * LOG_MEMORY_PERCENT,
            block_bytes: percent * BLOCK_MEMORY_PERCENT,
        }
    }
}

pub(crate) fn save_pass(
    frontier: &Blob,
    findings: &[Blob],
    host: &dyn Host,
) -> Result<(), WorkError> {
    let items = [open(frontier, host)?.into(), open_all(findings, host)?.concat()];
    Ok(host.emit(OutputKind::Result, &bundle::pack(&items))?)
}

/// Writes the answer that the findings stand for.
pub(crate) fn assemble(
    job: &Job,
    findings: &[Blob],
    text: &mut PartWriter<'_>,
    host: &dyn Host,
) -> Result<(), WorkError> {
    let findings = open_all(findings, host)?;
    if job.sweep_direction() == Direction::Forward {
        return Ok(findings.iter().try_for_each(|rows| text.write_all(rows))?);
    }
    let mut parts = Vec::new();
    for mut rest in findings.iter().map(|bytes| &bytes[..]) {
        while !rest.is_empty() {
            let part: &[u8];
            (part, rest) = postcard::take_from_bytes(rest).map_err(|_| malformed())?;
            parts.push(part);
        }
    }
    parts.reverse();
    Ok(stages::merge(&parts, text)?)
}

fn emit_note(note: &impl Serialize, host: &dyn Host) -> Result<(), WorkError> {
    Ok(host.emit(OutputKind::Note, &encode(note))?)
}

impl Write for RowCopier<'_> {
    fn write(&mut self, rows: &[u8]) -> io::Result<usize> {
        self.copy.take_if(|copy| (copy.len() + rows.len()) as u64 > KEPT_ROWS_BYTES_MAX);
        self.copy.iter_mut().for_each(|copy| copy.extend_from_slice(rows));
        self.text.write_all(rows).map(|()| rows.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl From<streaming::Error> for WorkError {
    fn from(error: streaming::Error) -> WorkError {
        match error {
            streaming::Error::Stage(error) => error.into(),
            streaming::Error::OutOfMemory => TaskError::OutOfMemory.into(),
            streaming::Error::TooWide => Failure::OverBudget(error.to_string()).into(),
            streaming::Error::Malformed => Failure::Crashed(error.to_string()).into(),
        }
    }
}
