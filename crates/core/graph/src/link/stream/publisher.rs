//! Adds written segments to a graph, has them indexed, merges its volumes and lets the oldest go.
//!
//! It only ever stores new objects. It says which have become needless, and its caller deletes those
//! once the new [`Tip`] is saved and no query or job of an earlier one is left.

use contrail_machine::{InstructionCount, Span};
use serde::{Deserialize, Serialize};

use super::{StoredRoot, Tip, Written};
use crate::{
    Error, Objects, Root, Segment, Volume, VolumeEntry, checks,
    error::{damaged, ensure},
    index::{self, Memory},
    link::{Layout, threads::on_threads},
    manifest::Index,
};

/// After an error it is of no more use, and a new one resumes from the last tip that was saved.
#[derive(Debug)]
pub struct Publisher {
    /// Its root is the one that was last published, and the rest may be newer.
    tip: Tip,
    root: Root,
    /// Those of the root, and then those that have been added since it was last published. The newest may have no index.
    volumes: Vec<Volume>,
    /// `None` while an [`IndexJob`] has it.
    families: Option<Memory>,
    needless: Vec<String>,
    /// What is needless, but may still be read by that job.
    withheld: Vec<String>,
}

/// Makes the indexes of some segments, on other threads.
#[derive(Debug)]
pub struct IndexJob {
    earlier: Vec<Volume>,
    segments: Vec<Segment>,
    families: Memory,
}

/// What an [`IndexJob`] has made.
#[derive(Debug)]
pub struct Indexed {
    volumes: Vec<Volume>,
    families: Memory,
}

/// Makes one volume of several, on any worker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MergeJob {
    /// For a caller that spreads the merge over several workers, with [`index::Merge`].
    pub inputs: Vec<VolumeEntry>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Published {
    pub tip: Tip,
    /// The names of the objects that earlier tips needed, and this one does not.
    pub needless: Vec<String>,
}

impl Publisher {
    pub fn resume(tip: Tip, objects: &dyn Objects) -> Result<Publisher, Error> {
        let root = tip.load_root(objects)?;
        let (volumes, families) = (root.load_volumes(objects)?, Some(Memory::default()));
        Ok(Publisher { tip, root, volumes, families, needless: Vec::new(), withheld: Vec::new() })
    }

    /// Just after it has been resumed or published, this is the tip's.
    pub fn root(&self) -> &Root {
        &self.root
    }

    /// How many of the newest volumes have no index. Each has one segment, which a forward query must scan.
    pub fn unindexed(&self) -> usize {
        self.volumes.iter().rev().take_while(|volume| volume.index.is_absent()).count()
    }

    /// Whether the [`IndexJob`] that is under way may read objects that the last tip does not need.
    pub fn withholds_objects(&self) -> bool {
        !self.withheld.is_empty()
    }

    /// Adds the next segment, with no index.
    pub fn add(&mut self, Written { basis, segment, snapshot }: Written) -> Result<(), Error> {
        ensure(
            basis.before == self.tip.digest,
            "a segment is out of place, or of another attempt",
        )?;
        let last = self.volumes.last().and_then(|volume| volume.segments.last());
        checks::segments(&Vec::from_iter(last.into_iter().chain([&segment]).cloned()))?;
        let segments = vec![segment];
        let index = Index::new(&segments, Default::default(), Vec::new());
        self.volumes.push(Volume { segments, index });
        self.tip.digest = basis.after;
        let replaced = snapshot.and_then(|snapshot| self.tip.snapshot.replace(snapshot));
        self.needless.extend(replaced.iter().flat_map(|snapshot| snapshot.folder.names()));
        Ok(())
    }

    /// For up to so many segments, if any lacks an index and no other job is under way.
    pub fn begin_index(&mut self, most: usize) -> Option<IndexJob> {
        let (earlier, later) = self.volumes.split_at(self.indexed());
        let segments = later.iter().take(most).flat_map(|volume| volume.segments.iter().cloned());
        let segments = Vec::from_iter(segments);
        let families = self.families.take_if(|_| !segments.is_empty())?;
        Some(IndexJob { earlier: earlier.to_vec(), segments, families })
    }

    pub fn add_indexed(&mut self, indexed: Indexed, objects: &dyn Objects) -> Result<(), Error> {
        for (at, volume) in (self.indexed()..).zip(indexed.volumes) {
            let old = self.volumes.get_mut(at).filter(|old| old.segments == volume.segments);
            let old = old.ok_or_else(|| damaged("an index is of another attempt"))?;
            if let Some(entry) = self.root.volumes.get_mut(at) {
                self.needless.push(std::mem::replace(entry, volume.store(objects)?).name);
            }
            *old = volume;
        }
        self.families = Some(indexed.families);
        self.needless.append(&mut self.withheld);
        Ok(())
    }

    /// Indexes all that lacks an index, on this thread, as `prefix/...`.
    pub fn index(
        &mut self,
        layout: Layout,
        prefix: &str,
        objects: &dyn Objects,
    ) -> Result<(), Error> {
        let Some(job) = self.begin_index(usize::MAX) else { return Ok(()) };
        self.add_indexed(job.run(layout, 1, prefix, objects)?, objects)
    }

    /// A merge of published volumes from `start` on, if one is due. While a merge is under way, pass its end.
    /// No merged volume spans more than `most_instructions`, which is so the grain of retention.
    pub fn due_merge(&self, start: InstructionCount, most_instructions: u64) -> Option<MergeJob> {
        let volumes = &self.root.volumes[..self.indexed().min(self.root.volumes.len())];
        let later = &volumes[volumes.partition_point(|volume| volume.span.start < start)..];
        let due = index::due_merge(later, most_instructions)?;
        Some(MergeJob { inputs: later[due].to_vec() })
    }

    /// Takes the result of the job, which is of no use if some of its inputs have expired meanwhile.
    pub fn add_merged(
        &mut self,
        job: &MergeJob,
        merged: Volume,
        objects: &dyn Objects,
    ) -> Result<(), Error> {
        let mut groups = self.root.volumes.windows(job.inputs.len().max(1));
        let Some(first) = groups.position(|group| group == job.inputs) else {
            // A result that is handed in twice is needed all the same.
            if !self.volumes.contains(&merged) {
                self.needless.extend(merged.index_objects());
            }
            return Ok(());
        };
        let inputs = first..first + job.inputs.len();
        let segments = self.volumes[inputs.clone()].iter().flat_map(|volume| &volume.segments);
        ensure(segments.eq(&merged.segments), "a volume is of another merge")?;
        let entries = self.root.volumes.splice(inputs.clone(), [merged.store(objects)?]);
        for (entry, volume) in entries.zip(self.volumes.splice(inputs, [merged])) {
            self.withheld.extend(volume.index_objects().chain([entry.name]));
        }
        Ok(())
    }

    /// Lets go of the volumes that end by `moment`, but keeps the newest and those that resuming or indexing needs.
    pub fn expire(&mut self, moment: InstructionCount) {
        let moment = moment.min(self.tip.log_start());
        let older = self.root.volumes.split_last().map_or(&[][..], |(_, older)| older);
        let count = older.partition_point(|volume| volume.span.end <= moment).min(self.indexed());
        for (entry, volume) in self.root.volumes.drain(..count).zip(self.volumes.drain(..count)) {
            self.withheld.extend(objects_of(&entry, &volume));
        }
    }

    /// Stores the root. Queries see nothing new until the caller has saved the tip.
    pub fn publish(&mut self, objects: &dyn Objects) -> Result<Published, Error> {
        for volume in &self.volumes[self.root.volumes.len()..] {
            self.root.volumes.push(volume.store(objects)?);
        }
        if self.families.is_some() {
            self.needless.append(&mut self.withheld);
        }
        let (name, bytes) = self.root.encode();
        let is_new = self.tip.root.as_ref().is_none_or(|old| old.name != name);
        if is_new && !self.root.volumes.is_empty() {
            let len = u32::try_from(bytes.len()).map_err(|_| damaged("a root is too large"))?;
            objects.put(&name, bytes)?;
            let old = self.tip.root.replace(StoredRoot { name, len, span: self.root.span() });
            self.needless.extend(old.map(|old| old.name));
        }
        Ok(Published { tip: self.tip.clone(), needless: std::mem::take(&mut self.needless) })
    }

    /// The names of all that the tip needs, just after it has been resumed or published. Anything else
    /// is needless, or belongs to a job that is under way or to an attempt that has failed.
    pub fn objects(&self) -> impl Iterator<Item = String> {
        let volumes = self.root.volumes.iter().zip(&self.volumes);
        volumes
            .flat_map(|(entry, volume)| objects_of(entry, volume))
            .chain(self.tip.snapshot_objects())
            .chain(self.tip.root.iter().map(|root| root.name.clone()))
    }

    fn indexed(&self) -> usize {
        self.volumes.len() - self.unindexed()
    }
}

impl IndexJob {
    /// Stores the indexes as `prefix/...`, on up to so many threads. No other call may be given the same prefix.
    pub fn run(
        self,
        layout: Layout,
        threads: usize,
        prefix: &str,
        objects: &dyn Objects,
    ) -> Result<Indexed, Error> {
        let (IndexJob { mut earlier, segments, mut families }, mut drafts) = (self, Vec::new());
        for segment in segments {
            let (at, prefix) = (earlier.len(), format!("{prefix}/{}", drafts.len()));
            let (segments, own) = (vec![segment], format!("{prefix}/d"));
            let draft = layout.name_families(&earlier, segments, &mut families, &own, objects)?;
            earlier.push(draft.as_volume().clone());
            drafts.push((at, draft, format!("{prefix}/b")));
        }
        let volumes =
            on_threads(threads.min(drafts.len()), drafts.into_iter(), |(at, draft, own)| {
                layout.complete(&earlier[..at], draft, &families, &own, objects)
            });
        Ok(Indexed { volumes: volumes.into_iter().collect::<Result<_, _>>()?, families })
    }
}

impl MergeJob {
    pub fn span(&self) -> Span {
        Root { volumes: self.inputs.clone() }.span()
    }

    /// Stores the merged index as `prefix/...`. No other call may be given the same prefix.
    pub fn run(
        &self,
        layout: Layout,
        prefix: &str,
        objects: &dyn Objects,
    ) -> Result<Volume, Error> {
        layout.merge(&Root { volumes: self.inputs.clone() }.load_volumes(objects)?, prefix, objects)
    }
}

fn objects_of(entry: &VolumeEntry, volume: &Volume) -> impl Iterator<Item = String> {
    volume.segment_objects().chain(volume.index_objects()).chain([entry.name.clone()])
}
