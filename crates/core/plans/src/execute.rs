//! What each task does, unless it runs the guest. Executors and the simulation both run this code.

use std::{io, sync::Arc, time::Duration};

use bytes::Bytes;
use contrail_graph::{Manifest, Objects};
use contrail_passes::{Helpers, stages};
use contrail_scheduler::{Blob, Failure, Output, Saved, Stored, TaskError, bundle};
use contrail_summary::Summary;
use serde::{Deserialize, Serialize};

use crate::{
    EpochInput, Job, LinkOutcome, Stage, Work, blocks, hubs,
    link::{self, saved},
    parts::PartWriter,
    passes, read, read_manifest,
};

/// All that a task can reach.
pub trait Host {
    /// The file's bytes, checked against their hash.
    fn open(&self, file: Stored) -> Result<Bytes, TaskError>;
    /// The same for a summary, of which a task may read only a little.
    fn open_summary(&self, file: Stored) -> Result<Summary, TaskError>;
    /// A host may open them side by side.
    fn open_summaries(&self, files: &[Stored]) -> Result<Vec<Summary>, TaskError> {
        files.iter().map(|&file| self.open_summary(file)).collect()
    }
    /// Says which summaries are about to be opened.
    fn expect_summaries(&self, _files: &[Stored]) {}
    /// What [`bundle::cut`] gives for the file. It need not be checked.
    fn open_item(&self, file: Stored, index: u32) -> Result<Bytes, TaskError>;
    fn emit(&self, kind: OutputKind, bytes: &[u8]) -> io::Result<()>;
    /// For a result that is among the [objects](Host::objects).
    fn emit_saved(&self, saved: Saved);
    /// The recording's linked graphs.
    fn objects(&self) -> &dyn Objects;
    /// What [`read_manifest`] gives. A manifest is named by its hash, so a host may keep it for later tasks.
    fn manifest(&self, name: &str, len: u32) -> Result<Arc<Manifest>, TaskError> {
        Ok(Arc::new(read_manifest(name, len, self.objects())?))
    }
    /// A folder among those objects that no other task has been given.
    fn fresh_folder(&self) -> String;
    fn publish(&self, outcome: LinkOutcome) -> Result<(), TaskError>;
    fn helpers(&self) -> &dyn Helpers;
    fn memory_bytes(&self) -> u64;
    /// Whether the task has never run out of memory, and would surely be run again with more.
    fn memory_may_grow(&self) -> bool;
    /// Whether the task has run so briefly that a further step here costs less than another task would. Once it is
    /// false, it stays so.
    fn is_brief(&self) -> bool;
    /// For how long the task has run.
    fn age(&self) -> Duration;
    /// An answer is emitted in parts of about this size.
    fn part_bytes(&self) -> usize;
}

/// Which [`Output`] some bytes become.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OutputKind {
    Result,
    /// A result that the plan reads itself, and that must therefore be inline.
    Note,
    Carried {
        is_empty: bool,
    },
    /// See [`Output::Text`].
    Text {
        length: u64,
    },
}

impl OutputKind {
    pub fn of(self, blob: Blob) -> Output {
        match self {
            OutputKind::Result | OutputKind::Note => Output::Result(blob),
            OutputKind::Carried { is_empty } => Output::Carried { blob, is_empty },
            OutputKind::Text { length } => Output::Text { blob, length },
        }
    }
}

/// A [`TaskError`], into which the errors of the algorithms' crates convert.
#[derive(Debug)]
pub struct WorkError(pub TaskError);

/// Panics if the work runs the guest, which needs a recording and so is the caller's to do.
pub fn execute(job: &Job, work: &Work, host: &dyn Host) -> Result<(), WorkError> {
    let mut text = PartWriter::new(host);
    if let Work::Epochs { epochs, .. } = work {
        host.expect_summaries(&Vec::from_iter(epochs.iter().filter_map(|epoch| epoch.summary)));
    }
    match work {
        Work::Replay(_)
        | Work::Inspect { .. }
        | Work::Follow { .. }
        | Work::Scouting { .. }
        | Work::TryHubs
        | Work::Sweep { .. } => {
            unreachable!("the caller runs the guest")
        }
        Work::Epochs { stage, epochs, .. } if job.series.hubs.is_some() => {
            hubs::execute_stage(job, *stage, epochs, &mut text, host)?;
        }
        Work::Epochs { stage, epochs, carried, .. } if *stage != Stage::Prepare => {
            passes::execute_stage(job, *stage, epochs, carried.as_ref(), &mut text, host)?;
        }
        Work::Merge { sources } => stages::merge(&slices(&open_all(sources, host)?), &mut text)?,
        Work::SavePass { frontier, findings, .. } => blocks::save_pass(frontier, findings, host)?,
        Work::Assemble { findings } => blocks::assemble(job, findings, &mut text, host)?,
        Work::Read { part, positions } => {
            read::answer_range(job, *part, positions.clone(), &mut text, host)?
        }
        Work::Epochs { .. }
        | Work::Copy { .. }
        | Work::Save { .. }
        | Work::Wave { .. }
        | Work::GiveUp { .. } => link::execute(job, work, host)?,
    }
    Ok(text.emit()?)
}

impl EpochInput {
    pub(crate) fn open_summary(&self, host: &dyn Host) -> Result<Summary, WorkError> {
        Ok(host.open_summary(self.summary.ok_or_else(malformed)?)?)
    }
}

pub(crate) fn open(blob: &Blob, host: &dyn Host) -> Result<Bytes, WorkError> {
    match blob {
        Blob::Inline(bytes) => Ok(bytes.clone()),
        Blob::Stored(file) => Ok(host.open(*file)?),
        &Blob::Item(file, index) => {
            Ok(bundle::check(&host.open_item(file, index)?, index)
                .ok_or(TaskError::Missing(file))?)
        }
        &Blob::Saved(saved, Some(item)) => {
            Ok(saved::read(&[(saved, item)], host.objects())?.remove(0))
        }
        Blob::Saved(_, None) => Err(malformed()),
    }
}

/// Those that are in the store are asked for together.
pub(crate) fn open_all(blobs: &[Blob], host: &dyn Host) -> Result<Vec<Bytes>, WorkError> {
    let wanted = blobs.iter().filter_map(|blob| match *blob {
        Blob::Saved(saved, item) => Some((saved, item?)),
        _ => None,
    });
    let mut read = saved::read(&Vec::from_iter(wanted), host.objects())?.into_iter();
    let open = |blob: &Blob| match blob {
        Blob::Saved(_, Some(_)) => Ok(read.next().expect("each has been read")),
        _ => open(blob, host),
    };
    blobs.iter().map(open).collect()
}

/// Among how many threads it is worth sharing the mapping, or the unmapping, of files of so many bytes.
pub fn threads_to_map(bytes: u64, helpers: &dyn Helpers) -> usize {
    const BYTES_PER_RUN_MERGED: u64 = 1 << 10;
    helpers.parts_for((bytes / BYTES_PER_RUN_MERGED) as usize)
}

pub(crate) fn slices(blobs: &[Bytes]) -> Vec<&[u8]> {
    blobs.iter().map(|blob| &blob[..]).collect()
}

pub(crate) fn malformed() -> WorkError {
    Failure::Crashed("a task does not match its job".into()).into()
}

impl From<TaskError> for WorkError {
    fn from(error: TaskError) -> WorkError {
        WorkError(error)
    }
}

impl From<Failure> for WorkError {
    fn from(failure: Failure) -> WorkError {
        WorkError(failure.into())
    }
}

impl From<io::Error> for WorkError {
    fn from(error: io::Error) -> WorkError {
        WorkError(error.into())
    }
}

impl From<WorkError> for TaskError {
    fn from(error: WorkError) -> TaskError {
        error.0
    }
}

impl From<stages::Error> for WorkError {
    fn from(error: stages::Error) -> WorkError {
        match error {
            stages::Error::Write(error) => error.into(),
            other => Failure::Crashed(other.to_string()).into(),
        }
    }
}

impl From<contrail_graph::Error> for WorkError {
    fn from(error: contrail_graph::Error) -> WorkError {
        match error {
            contrail_graph::Error::Damaged(reason) => Failure::Graph(reason).into(),
            contrail_graph::Error::Unavailable(reason) => Failure::Unavailable(reason).into(),
            contrail_graph::Error::Full(reason) => Failure::StoreFull(reason).into(),
            contrail_graph::Error::WantsMemory => TaskError::OutOfMemory.into(),
            contrail_graph::Error::Output(error) => error.into(),
        }
    }
}
