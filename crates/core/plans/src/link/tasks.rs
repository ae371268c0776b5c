//! What the tasks of a link compute. `contrail_graph::link` has the algorithms.

use contrail_graph::{
    StoredGraph,
    link::{self, FinishStep},
};
use contrail_scheduler::bundle;
use serde::{Deserialize, Serialize};

use super::saved;
use crate::{
    EpochInput, Host, Job, OutputKind, Stage, Work, WorkError,
    execute::{malformed, open, open_all, slices},
};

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

type Emit<'a> = &'a dyn Fn(OutputKind, &[u8]) -> Result<(), WorkError>;

pub(crate) fn execute(job: &Job, work: &Work, host: &dyn Host) -> Result<(), WorkError> {
    let emit = |kind: OutputKind, bytes: &[u8]| {
        match work.saves() && bytes.len() > host.inline_bytes_max(kind) {
            true => host.emit_saved(kind, saved::write(bytes, host.objects())?),
            false => host.emit(kind, bytes)?,
        }
        Ok(())
    };
    match work {
        Work::Epochs { stage, epochs, carried: Some(carried), .. } => {
            scan(job, *stage, epochs, &open(carried, host)?, &emit, host)
        }
        Work::Epochs { stage, epochs, .. } => {
            epochs.iter().try_for_each(|epoch| map(job, *stage, epoch, &emit, host))
        }
        Work::Save { files } => {
            files.iter().try_for_each(|file| emit(OutputKind::Result, &open(file, host)?))
        }
        Work::Finish { step, inputs, .. } => {
            finish(job, *step, &slices(&open_all(inputs, host)?), &emit, host)
        }
        Work::GiveUp { reason } => {
            Ok(host.publish(LinkOutcome::TooLarge { reason: reason.clone() })?)
        }
        _ => Err(malformed()),
    }
}

/// A stage that needs no neighbour.
fn map(
    job: &Job,
    stage: Stage,
    epoch: &EpochInput,
    emit: Emit<'_>,
    host: &dyn Host,
) -> Result<(), WorkError> {
    let inputs = open_all(&epoch.blobs, host)?;
    let summary = || epoch.open_summary(host);
    let result = match (stage, &slices(&inputs)[..]) {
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
) -> Result<(), WorkError> {
    type Cross<'a> = &'a mut dyn FnMut(&EpochInput, &[&[u8]]) -> Result<Vec<u8>, WorkError>;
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
        Ok::<_, WorkError>(())
    };
    let packed = match stage {
        Stage::MarkLive | Stage::MarkTransfers => {
            let mut live = match carried {
                [] => link::LiveSet::default(),
                packed => link::LiveSet::unpack(packed)?,
            };
            cross_all(&mut |epoch, inputs| match (stage, inputs) {
                (Stage::MarkLive, [extracted]) => Ok(live.cross(extracted)?),
                (_, [seeds]) => Ok(live.cross_transfer(&epoch.open_summary(host)?, seeds)?),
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

fn finish(
    job: &Job,
    step: FinishStep,
    inputs: &[&[u8]],
    emit: Emit<'_>,
    host: &dyn Host,
) -> Result<(), WorkError> {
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
            let outcome = LinkOutcome::Linked { manifest, manifest_bytes, stored_bytes, objects };
            return Ok(host.publish(outcome)?);
        }
        _ => return Err(malformed()),
    };
    Ok(host.emit(OutputKind::Note, &note)?)
}
