//! What the tasks of a link compute. `contrail_graph::link` has the algorithms.

use contrail_graph::{
    StoredGraph,
    link::{FinishStep, Layout, Wave, WaveKind},
};
use contrail_scheduler::bundle;
use serde::{Deserialize, Serialize};

use super::{
    exchange::{Groups, gather, parcel, parts_of},
    saved,
    steps::{WaveStep, finish_for},
};
use crate::{
    Host, Job, Method, OutputKind, Work, WorkError, encode,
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

pub(crate) fn execute(job: &Job, work: &Work, host: &dyn Host) -> Result<(), WorkError> {
    match work {
        Work::Epochs { epochs, .. } => epochs.iter().try_for_each(|epoch| {
            let summary = epoch.open_summary(host)?;
            let mut shares = Layout::default().prepare_for_shards(&summary, job.shards())?;
            drop(summary);
            let prepared = shares.pop().ok_or_else(malformed)?;
            Ok(host.emit(OutputKind::Result, &bundle::pack(&[parcel(&shares), prepared]))?)
        }),
        Work::Wave { wave, instructions, step, inputs, .. } => {
            let inputs = open_all(inputs, host)?;
            let task = WaveTask { job, wave, instructions: *instructions, host };
            let output = task.run(*step, &slices(&inputs))?;
            Ok(step.output(wave.kind).map_or(Ok(()), |kind| host.emit(kind, &output))?)
        }
        Work::Copy { files } => {
            files.iter().try_for_each(|file| Ok(host.emit(OutputKind::Result, &open(file, host)?)?))
        }
        Work::Save { files } => files.iter().try_for_each(|file| {
            host.emit_saved(saved::write(&open(file, host)?, host.objects())?);
            Ok(())
        }),
        Work::GiveUp { reason } => {
            Ok(host.publish(LinkOutcome::TooLarge { reason: reason.clone() })?)
        }
        _ => Err(malformed()),
    }
}

/// Decoding a segment's provisional families is about as much work as merging so many runs.
const RUNS_PER_SEGMENT: usize = 1 << 12;

struct WaveTask<'a> {
    job: &'a Job,
    wave: &'a Wave,
    instructions: u64,
    host: &'a dyn Host,
}

impl WaveTask<'_> {
    fn run(&self, step: WaveStep, inputs: &[&[u8]]) -> Result<Vec<u8>, WorkError> {
        let (wave, layout, objects) = (self.wave, Layout::default(), self.host.objects());
        let items = match (step, inputs) {
            (WaveStep::LoadNames, []) => {
                wave.load_names(objects, self.host.memory_bytes() as usize)?
            }
            (WaveStep::GatherShares | WaveStep::GatherNames | WaveStep::GatherEntries, _) => {
                gather(inputs)?
            }
            (WaveStep::Join(shard), _) => self.join(shard, inputs)?,
            (WaveStep::Tie(_), &[prepared, shards]) => {
                wave.tie(prepared, &parts_of(&[shards])?)?.into()
            }
            (WaveStep::Solve, knots) => {
                // A byte of a knot is about as much work as merging a run.
                let bytes = knots.iter().map(|knot| knot.len()).sum();
                wave.solve(knots, self.host.helpers().parts_for(bytes))?
            }
            (WaveStep::Write(_), &[prepared, tied, solved]) => {
                return Ok(wave.write(
                    layout,
                    [prepared, tied, solved],
                    &self.folder(),
                    objects,
                )?);
            }
            (WaveStep::StoreNames, _) => {
                let inputs = inputs.split_at_checked(wave.shards).ok_or_else(malformed)?;
                return Ok(wave.store_names(layout, inputs.into(), &self.folder(), objects)?);
            }
            (WaveStep::Finish(step), _) => return self.finish(step, inputs),
            _ => return Err(malformed()),
        };
        Ok(bundle::pack(&items))
    }

    /// Returns a parcel for each group of epochs, and then what the shard holds in the end.
    fn join(&self, shard: usize, inputs: &[&[u8]]) -> Result<Vec<Vec<u8>>, WorkError> {
        let (names, groups) =
            inputs.split_at_checked(self.wave.has_names().into()).ok_or_else(malformed)?;
        let names = names.first().copied().unwrap_or_default();
        let mut joined = self.wave.join(shard, names, &parts_of(groups)?)?;
        let (end, groups) = (joined.pop(), Groups(joined.len()));
        Ok((0..groups.count()).map(|it| parcel(&joined[groups.members(it)])).chain(end).collect())
    }

    fn finish(&self, step: FinishStep, inputs: &[&[u8]]) -> Result<Vec<u8>, WorkError> {
        let (finish, tip) = (finish_for(self.wave.shards, self.instructions), &self.wave.tip);
        let objects = self.host.objects();
        Ok(match (step, inputs) {
            (FinishStep::RenameFamilies, written) => {
                let threads = self.host.helpers().parts_for(written.len() * RUNS_PER_SEGMENT);
                finish.rename_families(tip, written, threads, &self.folder(), objects)?
            }
            (FinishStep::SortEntries(stretch), [draft]) => {
                let shares = parcel(&finish.sort_entries(stretch, draft, objects)?);
                bundle::pack(&[shares])
            }
            (FinishStep::WriteBucket(bucket), [draft, groups @ ..]) => {
                finish.write_bucket(bucket, draft, &parts_of(groups)?, &self.folder(), objects)?
            }
            (FinishStep::Publish, [draft, notes @ ..]) => {
                let (buckets, names) = notes.split_at(finish.buckets().min(notes.len()));
                let published =
                    finish.extend(tip, draft, buckets, names.first().copied(), objects)?;
                if self.wave.kind != WaveKind::Open {
                    let StoredGraph {
                        root: manifest,
                        root_bytes: manifest_bytes,
                        stored_bytes,
                        objects,
                    } = published.tip.load_root(objects)?.describe(objects)?;
                    let linked =
                        LinkOutcome::Linked { manifest, manifest_bytes, stored_bytes, objects };
                    self.host.publish(linked)?;
                }
                encode(&published)
            }
            _ => return Err(malformed()),
        })
    }

    /// No other task is given the same.
    fn folder(&self) -> String {
        match &self.job.method {
            Method::Link { backlog: Some(backlog), .. } => {
                format!("{}/{}", backlog.folder, self.host.fresh_folder())
            }
            _ => self.host.fresh_folder(),
        }
    }
}
