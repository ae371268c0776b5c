//! What each task does, unless it runs the guest. Executors and the simulation both run this code.

use std::{io, sync::Arc, time::Duration};

use bytes::Bytes;
use contrail_graph::{
    Manifest, Objects, Root, StoredGraph,
    link::{self, FinishStep},
    read::{self, IfShort},
};
use contrail_passes::{Helpers, Pass, stages};
use contrail_summary::Summary;
use serde::{Deserialize, Serialize};

use crate::{
    Blob, Class, EpochInput, Failure, Job, Method, Output, Saved, Stage, Stored, TaskError, Work,
    bundle, parts::PartWriter, saved, stage::Direction, sweep,
};

/// All that a task can reach.
pub trait Host {
    /// The file's bytes, checked against their hash.
    fn open(&self, file: Stored) -> Result<Bytes, TaskError>;
    /// The same for a summary, of which a task may read only a little.
    fn open_summary(&self, file: Stored) -> Result<Summary, TaskError>;
    /// Says which summaries are about to be opened.
    fn expect_summaries(&self, _files: &[Stored]) {}
    /// What [`bundle::cut`] gives for the file. It need not be checked.
    fn open_item(&self, file: Stored, index: u32) -> Result<Bytes, TaskError>;
    fn emit(&self, kind: OutputKind, bytes: &[u8]) -> io::Result<()>;
    /// For an output that is among the [objects](Host::objects).
    fn emit_saved(&self, kind: OutputKind, saved: Saved);
    /// A larger output becomes a file.
    fn inline_bytes_max(&self, kind: OutputKind) -> usize;
    /// The recording's linked graphs.
    fn objects(&self) -> &dyn Objects;
    /// What [`read_manifest`] gives. A manifest is named by its hash, so a host may keep it for later tasks.
    fn manifest(&self, name: &str, len: u32) -> Result<Arc<Manifest>, TaskError> {
        read_manifest(name, len, self.objects()).map(Arc::new)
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
    /// A result that the planner reads itself, and that must therefore be inline.
    Note,
    Carried {
        is_empty: bool,
    },
    /// See [`Output::Text`].
    Text {
        length: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LinkOutcome {
    /// `objects` names all that the graph needs, its manifest included.
    Linked {
        manifest: String,
        manifest_bytes: u32,
        stored_bytes: u64,
        objects: Vec<String>,
    },
    TooLarge {
        reason: String,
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

type Emit<'a> = &'a dyn Fn(OutputKind, &[u8]) -> Result<(), TaskError>;

/// Panics if the work runs the guest, which needs a recording and so is the caller's to do.
pub fn execute(job: &Job, work: &Work, host: &dyn Host) -> Result<(), TaskError> {
    let mut text = PartWriter::new(host);
    let open_all = |blobs: &[Blob]| open_all(blobs, host);
    let emit = |kind: OutputKind, bytes: &[u8]| {
        match work.saves() && bytes.len() > host.inline_bytes_max(kind) {
            true => host.emit_saved(kind, Saved::write(bytes, host.objects())?),
            false => host.emit(kind, bytes)?,
        }
        Ok(())
    };
    if let Work::Epochs { epochs, .. } = work {
        host.expect_summaries(&Vec::from_iter(epochs.iter().filter_map(|epoch| epoch.summary)));
    }
    match work {
        Work::Replay { .. }
        | Work::Inspect { .. }
        | Work::Follow { .. }
        | Work::Scouting { .. }
        | Work::Sweep { .. } => {
            unreachable!("the caller runs the guest")
        }
        Work::Epochs { stage, epochs, carried: Some(carried), .. } => {
            scan(job, *stage, epochs, &open(carried, host)?, &emit, host)?;
        }
        Work::Epochs { stage, epochs, carried: None, .. } => {
            epochs
                .iter()
                .try_for_each(|epoch| map(job, *stage, epoch, (&emit, &mut text), host))?;
        }
        Work::Save { files } => {
            files.iter().try_for_each(|file| emit(OutputKind::Result, &open(file, host)?))?;
        }
        Work::Merge { sources } => stages::merge(&slices(&open_all(sources)?), &mut text)?,
        Work::Bookmark { frontier, findings, .. } => {
            sweep::write_bookmark(frontier, findings, host)?
        }
        Work::Assemble { findings } => sweep::assemble(job, findings, &mut text, host)?,
        Work::Read { part, positions } => {
            let Method::Read { manifest, manifest_bytes, parts } = &job.method else {
                return Err(malformed());
            };
            let manifest = host.manifest(manifest, *manifest_bytes)?;
            let whole = parts.get(*part).ok_or_else(malformed)?;
            let part = &read::Part { positions: positions.clone(), ..whole.clone() };
            // The rest is for the program, the manifest, and the buffers of reads and of text.
            let bytes = host.memory_bytes() as usize / 2;
            let if_short = match job.is_one_task() {
                // A lookup starts with far less than its share of the node.
                true if job.best_class == Class::Lookup && host.memory_may_grow() => IfShort::Ask,
                true => IfShort::AskForDescendants,
                false => IfShort::CarryOn,
            };
            let budget = read::Budget { bytes, if_short };
            read::answer(&manifest, &job.query, part, host.objects(), budget, &mut text)?;
        }
        Work::Finish { step, inputs, .. } => {
            finish(job, *step, &slices(&open_all(inputs)?), &emit, host)?
        }
        Work::GiveUp { reason } => {
            host.publish(LinkOutcome::TooLarge { reason: reason.clone() })?
        }
    }
    Ok(text.emit()?)
}

pub fn read_manifest(name: &str, len: u32, objects: &dyn Objects) -> Result<Manifest, TaskError> {
    let root = Root::load(name, len, objects)?;
    Ok(root.open(root.span(), objects)?)
}

fn finish(
    job: &Job,
    step: FinishStep,
    inputs: &[&[u8]],
    emit: Emit<'_>,
    host: &dyn Host,
) -> Result<(), TaskError> {
    let (finish, objects) = (job.finish(), host.objects());
    let note = match (step, inputs) {
        (FinishStep::NameFamilies, notes) => {
            finish.name_families(notes, &host.fresh_folder(), objects)?
        }
        (FinishStep::SortEntries(stretch), [draft]) => {
            let bundle = bundle::pack(&finish.sort_entries(stretch, draft, objects)?);
            return emit(OutputKind::Result, &bundle);
        }
        (FinishStep::WriteBucket(bucket), [draft, shares @ ..]) => {
            finish.write_bucket(bucket, draft, shares, &host.fresh_folder(), objects)?
        }
        (FinishStep::Publish, [draft, buckets @ ..]) => {
            let graph = finish.volume(draft, buckets, objects)?.store_as_graph(objects)?;
            let StoredGraph { root: manifest, root_bytes: manifest_bytes, stored_bytes, objects } =
                graph;
            return host.publish(LinkOutcome::Linked {
                manifest,
                manifest_bytes,
                stored_bytes,
                objects,
            });
        }
        _ => return Err(malformed()),
    };
    Ok(host.emit(OutputKind::Note, &note)?)
}

/// A stage that needs no neighbour.
fn map(
    job: &Job,
    stage: Stage,
    epoch: &EpochInput,
    (emit, text): (Emit<'_>, &mut PartWriter<'_>),
    host: &dyn Host,
) -> Result<(), TaskError> {
    let inputs = open_all(&epoch.blobs, host)?;
    let summary = || host.open_summary(epoch.summary.ok_or_else(malformed)?);
    let context = |pass| pass_context(job, pass, host);
    let result = match (stage, &slices(&inputs)[..]) {
        (Stage::Launch(pass), pruning) => {
            stages::launch(&context(pass), &summary()?, pruning.first().copied())?
        }
        (Stage::Rows, [arrivals, pruning @ ..]) => {
            let (context, pruning) = (context(Pass::Forward), pruning.first().copied());
            return Ok(stages::write_rows(&context, &summary()?, arrivals, pruning, text)?);
        }
        (Stage::Sources, [arrivals]) => {
            stages::collect_sources(&context(Pass::Backward), &summary()?, arrivals)?
        }
        (Stage::Extract, []) => {
            let naming = link::Naming::under(job.series.policy);
            bundle::pack(&link::extract(&summary()?, job.shards(), naming))
        }
        (Stage::GatherMarks, marks) => bundle::pack(&link::gather_marks(&summary()?, marks)?),
        (Stage::DropDead, [gathered, chained]) => {
            bundle::pack(&link::prune(&summary()?, [gathered, chained], job.layout.start)?)
        }
        (Stage::NameExits, [pruned, evaluated]) => {
            bundle::pack(&link::name_exits(pruned, evaluated)?)
        }
        (Stage::WriteSegment, [transfer, pruned, evaluated, entries @ ..]) => {
            let (pruned, folder) = ([*transfer, *pruned], host.fresh_folder());
            let note = link::write_segment(pruned, evaluated, entries, &folder, host.objects())?;
            return Ok(host.emit(OutputKind::Note, &note)?);
        }
        _ => return Err(malformed()),
    };
    emit(OutputKind::Result, &result)
}

/// A serial stage, across consecutive epochs.
fn scan(
    job: &Job,
    stage: Stage,
    epochs: &[EpochInput],
    carried: &[u8],
    emit: Emit<'_>,
    host: &dyn Host,
) -> Result<(), TaskError> {
    type Cross<'a> = &'a mut dyn FnMut(&EpochInput, &[&[u8]]) -> Result<Vec<u8>, TaskError>;
    let cross_all = |cross: Cross<'_>| {
        let mut items = Vec::new();
        for epoch in epochs {
            let result = cross(epoch, &slices(&open_all(&epoch.blobs, host)?))?;
            match stage.is_sharded() {
                true => items.push(result),
                false => emit(OutputKind::Result, &result)?,
            }
        }
        if stage.is_sharded() {
            emit(OutputKind::Result, &bundle::pack(&items))?;
        }
        Ok::<_, TaskError>(())
    };
    let summary = |epoch: &EpochInput| host.open_summary(epoch.summary.ok_or_else(malformed)?);
    let packed = match stage {
        Stage::Carry(pass) => return visit(job, pass, epochs, carried, host),
        Stage::MarkLive | Stage::MarkTransfers => {
            let mut live = match carried {
                [] => link::LiveSet::default(),
                packed => link::LiveSet::unpack(packed)?,
            };
            cross_all(&mut |epoch, inputs| match (stage, inputs) {
                (Stage::MarkLive, [extracted]) => Ok(live.cross(extracted)?),
                (_, [seeds]) => Ok(live.cross_transfer(&summary(epoch)?, seeds)?),
                _ => Err(malformed()),
            })?;
            live.pack()
        }
        Stage::NameTransfers => {
            let mut chain = match carried {
                [] => link::Transfers::beginning_at(job.layout.start),
                packed => link::Transfers::unpack(packed)?,
            };
            cross_all(&mut |_, inputs| Ok(chain.cross(inputs.first().ok_or_else(malformed)?)?))?;
            chain.pack()
        }
        Stage::NameEntries => {
            let mut names = match carried {
                [] => link::Names::beginning_at(job.layout.start),
                packed => link::Names::unpack(packed)?,
            };
            cross_all(&mut |_, inputs| Ok(names.cross(inputs.first().ok_or_else(malformed)?)?))?;
            names.pack()
        }
        _ => return Err(malformed()),
    };
    emit(OutputKind::Carried { is_empty: false }, &packed)
}

/// Takes a pass across consecutive epochs. The frontier leaves before any sources are found, since the next visit waits.
fn visit(
    job: &Job,
    pass: Pass,
    epochs: &[EpochInput],
    carried: &[u8],
    host: &dyn Host,
) -> Result<(), TaskError> {
    let context = pass_context(job, pass, host);
    let (mut chain, mut reached) = (stages::Chain::new(context, carried)?, Vec::new());
    for epoch in epochs {
        let inputs = open_all(&epoch.blobs, host)?;
        let (mut launched, pruning) = match slices(&inputs)[..] {
            [launched] => (launched, None),
            [launched, pruning] => (launched, Some(pruning)),
            _ => return Err(malformed()),
        };
        let summary = host.open_summary(epoch.summary.ok_or_else(malformed)?)?;
        let own_launch;
        if epoch.is_unlaunched {
            own_launch = stages::launch(&context, &summary, pruning)?;
            launched = &own_launch;
        }
        let mut arrivals = chain.cross(&summary, launched, pruning)?;
        if pass == Pass::Prune {
            arrivals = stages::prune(&context, &summary, launched, &arrivals)?;
        }
        host.emit(OutputKind::Result, &arrivals)?;
        let has_sources = job.may_find_sources(epoch.span, !arrivals.is_empty());
        if pass == Pass::Backward && has_sources && host.is_brief() {
            reached.push((summary, arrivals));
        }
    }
    host.emit(OutputKind::Carried { is_empty: chain.is_empty() }, &chain.pack())?;
    drop(chain);
    for (summary, arrivals) in reached.into_iter().take_while(|_| host.is_brief()) {
        host.emit(OutputKind::Result, &stages::collect_sources(&context, &summary, &arrivals)?)?;
    }
    Ok(())
}

pub(crate) fn pass_context<'a>(
    job: &'a Job,
    pass: Pass,
    host: &'a dyn Host,
) -> stages::Context<'a> {
    let direction = if pass.is_forward() { Direction::Forward } else { Direction::Backward };
    let (seeds, is_trail) = (job.seeds(direction), job.method == Method::Trail);
    stages::Context { query: &job.query, pass, seeds, is_trail, helpers: host.helpers() }
}

pub(crate) fn open(blob: &Blob, host: &dyn Host) -> Result<Bytes, TaskError> {
    match blob {
        Blob::Inline(bytes) => Ok(bytes.clone()),
        Blob::Stored(file) => host.open(*file),
        &Blob::Item(file, index) => {
            bundle::check(&host.open_item(file, index)?, index).ok_or(TaskError::Missing(file))
        }
        &Blob::Saved(saved, item) => Ok(saved::read(&[(saved, item)], host.objects())?.remove(0)),
    }
}

/// Those that are in the store are asked for together.
pub(crate) fn open_all(blobs: &[Blob], host: &dyn Host) -> Result<Vec<Bytes>, TaskError> {
    let wanted = blobs.iter().filter_map(|blob| match *blob {
        Blob::Saved(saved, item) => Some((saved, item)),
        _ => None,
    });
    let mut read = saved::read(&Vec::from_iter(wanted), host.objects())?.into_iter();
    let open = |blob: &Blob| match blob {
        Blob::Saved(..) => Ok(read.next().expect("each has been read")),
        _ => open(blob, host),
    };
    blobs.iter().map(open).collect()
}

fn slices(blobs: &[Bytes]) -> Vec<&[u8]> {
    blobs.iter().map(|blob| &blob[..]).collect()
}

pub(crate) fn malformed() -> TaskError {
    Failure::Crashed("a task does not match its job".into()).into()
}

/// All that a task writes goes to its node's disk.
impl From<io::Error> for TaskError {
    fn from(error: io::Error) -> TaskError {
        Failure::OverBudget(format!("its files cannot be written: {error}")).into()
    }
}

impl From<stages::Error> for TaskError {
    fn from(error: stages::Error) -> TaskError {
        match error {
            stages::Error::Write(error) => error.into(),
            other => Failure::Crashed(other.to_string()).into(),
        }
    }
}

impl From<contrail_graph::Error> for TaskError {
    fn from(error: contrail_graph::Error) -> TaskError {
        match error {
            contrail_graph::Error::Damaged(reason) => Failure::Graph(reason).into(),
            contrail_graph::Error::Unavailable(reason) => Failure::Unavailable(reason).into(),
            contrail_graph::Error::Full(reason) => Failure::StoreFull(reason).into(),
            contrail_graph::Error::WantsMemory => TaskError::OutOfMemory,
            contrail_graph::Error::Output(error) => error.into(),
        }
    }
}
