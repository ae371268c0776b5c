//! Merges sorted entries into one tree, and volumes into one volume.

use std::{cmp::Reverse, collections::BinaryHeap, ops::Range};

use contrail_summary::gallop;

use super::{
    BUCKETS_MAX,
    entries::{Codec, Entry, PackedEntry},
    tree::{Tree, TreeWriter},
};
use crate::{
    Error, Manifest, Objects, Volume, VolumeEntry,
    coding::{Hash, deserialize, hash, serialize, take_section},
    error::ensure,
    link::Layout,
    manifest::Index,
    read::{probe::Leaves, store::Store},
};

/// This many volumes of one size are merged into one.
const VOLUMES_PER_MERGE: usize = 8;
/// What is read ahead of each volume in a merge.
const READ_AHEAD_BYTES: usize = 8 << 20;
/// A round of a merge visits every source, so it takes a further block's worth for each so many.
const SOURCES_PER_BLOCK_IN_ROUND: usize = 256;

/// Replaces its argument by the next block of some sorted entries, or leaves it empty after the last.
type Source<'a> = Box<dyn FnMut(&mut Vec<Entry>) -> Result<(), Error> + 'a>;

/// The making of one volume from several that follow one another. Its parts need nothing of each
/// other, and each holds only a few blocks at a time.
#[derive(Debug)]
pub struct Merge {
    layout: Layout,
    inputs: Manifest,
    buckets: usize,
}

/// Which of some volumes, if any, should be merged now. No merged volume spans more than
/// `most_instructions`, since only whole volumes can be deleted.
pub fn due_merge(volumes: &[VolumeEntry], most_instructions: u64) -> Option<Range<usize>> {
    let size = |volume: &VolumeEntry| volume.segments.max(1).ilog(VOLUMES_PER_MERGE as u32);
    let is_due = |group: &[VolumeEntry]| {
        // A small volume before larger ones would otherwise be left behind for ever.
        let largest = group.iter().map(size).max();
        largest == group.last().map(size)
            && group[group.len() - 1].span.end.0 - group[0].span.start.0 <= most_instructions
    };
    volumes
        .windows(VOLUMES_PER_MERGE)
        .position(is_due)
        .map(|first| first..first + VOLUMES_PER_MERGE)
}

impl Merge {
    pub fn new(layout: Layout, volumes: &[Volume]) -> Result<Merge, Error> {
        ensure(!volumes.is_empty(), "there is nothing to merge")?;
        let inputs = Manifest::of(volumes.iter().cloned())?;
        ensure(inputs.indexed_segments() == inputs.segments.len(), "a volume has no index")?;
        let wanted = (inputs.index_bytes() / layout.bucket_bytes.max(1)).min(BUCKETS_MAX as u64);
        let most = inputs.indexes.iter().map(|index| index.buckets.len()).max().unwrap_or(1);
        Ok(Merge { layout, inputs, buckets: (wanted as usize).next_power_of_two().max(most) })
    }

    /// One for each bucket, and last the directory.
    pub fn parts(&self) -> usize {
        self.buckets + 1
    }

    /// Stores one part as `prefix/...`, and returns a short note of it.
    pub fn write_part(
        &self,
        part: usize,
        prefix: &str,
        objects: &dyn Objects,
    ) -> Result<Vec<u8>, Error> {
        let source = |volume: usize| -> Result<Source<'_>, Error> {
            let mut store = Store::new(&self.inputs, objects, READ_AHEAD_BYTES);
            let has = self.inputs.indexes[volume].buckets.len();
            let bucket = (part < self.buckets).then(|| part % has);
            let (leaves, mut next) = (Leaves::of_tree(&mut store, volume, bucket)?, 0);
            Ok(Box::new(move |block| {
                block.clear();
                while block.is_empty() && next < leaves.len() {
                    leaves.decode(&mut store, next, block)?;
                    next += 1;
                    if bucket.is_some() && has < self.buckets {
                        block.retain(|entry| entry.group.bucket(entry.key, self.buckets) == part);
                    }
                }
                Ok(())
            }))
        };
        let sources = (0..self.inputs.indexes.len()).map(source).collect::<Result<_, _>>()?;
        let tree = self.layout.write_tree(sources, prefix, objects)?;
        Ok(serialize(&(self.fingerprint(part), tree)))
    }

    /// Takes the notes of all parts, in order.
    pub fn finish(&self, notes: &[&[u8]]) -> Result<Volume, Error> {
        ensure(notes.len() == self.parts(), "a part of a merge is missing")?;
        let tree = |(part, note): (usize, &&[u8])| {
            let (fingerprint, tree): (Hash, Tree) = deserialize(note)?;
            ensure(fingerprint == self.fingerprint(part), "a part is of another merge")
                .map(|()| tree)
        };
        let mut buckets = notes.iter().enumerate().map(tree).collect::<Result<Vec<_>, _>>()?;
        let (directory, segments) = (buckets.remove(self.buckets), self.inputs.segments.clone());
        Ok(Volume { index: Index::new(&segments, directory, buckets), segments })
    }

    fn fingerprint(&self, part: usize) -> Hash {
        hash(&serialize(&(part, self.buckets, &self.inputs.indexes)))
    }
}

impl Layout {
    /// Does a whole [`Merge`] on this thread.
    pub fn merge(
        &self,
        volumes: &[Volume],
        prefix: &str,
        objects: &dyn Objects,
    ) -> Result<Volume, Error> {
        let merge = Merge::new(*self, volumes)?;
        let write = |part| merge.write_part(part, &format!("{prefix}/{part}"), objects);
        let notes = (0..merge.parts()).map(write).collect::<Result<Vec<_>, _>>()?;
        merge.finish(&Vec::from_iter(notes.iter().map(Vec::as_slice)))
    }

    /// Merges what [`Layout::sort_entries`] has made of several segments for one bucket.
    pub(crate) fn write_bucket(
        &self,
        shares: &[&[u8]],
        prefix: &str,
        objects: &dyn Objects,
    ) -> Result<Tree, Error> {
        let codec = &std::cell::RefCell::new(Codec::default());
        let sources = shares.iter().map(|&(mut series)| -> Source<'_> {
            Box::new(move |block| {
                block.clear();
                match series.is_empty() {
                    true => Ok(()),
                    false => codec.borrow_mut().decode(take_section(&mut series)?, block),
                }
            })
        });
        self.write_tree(sources.collect(), prefix, objects)
    }

    /// Each round takes all that comes before the end of some source's block, and sorts that. It is
    /// several times faster than a heap, and holds one block of each source.
    fn write_tree(
        &self,
        mut sources: Vec<Source<'_>>,
        prefix: &str,
        objects: &dyn Objects,
    ) -> Result<Tree, Error> {
        let (mut writer, mut round) = (TreeWriter::new(self, prefix, objects), Vec::new());
        // Each source's block, and how much of it has been taken.
        let mut blocks = vec![(Vec::<Entry>::new(), 0); sources.len()];
        // The last entry of each block. Every source begins with an empty one, which ends first.
        let mut ends = BinaryHeap::from_iter((0..sources.len()).map(|at| Reverse((None, at))));
        let (mut written, mut packed, mut due) = (Entry::default(), Vec::new(), sources.len());
        while !ends.is_empty() {
            let mut end = None;
            round.clear();
            for _ in 0..due {
                let Some(Reverse((last, at))) = ends.pop() else { break };
                let (block, taken) = &mut blocks[at];
                round.extend_from_slice(&block[std::mem::take(taken)..]);
                sources[at](block)?;
                ends.extend(block.last().map(|&last| Reverse((Some(last), at))));
                end = last;
            }
            due = sources.len().div_ceil(SOURCES_PER_BLOCK_IN_ROUND);
            let Some(end) = end else { continue };
            for (block, taken) in &mut blocks {
                let count = gallop(&block[*taken..], |it| *it <= end);
                round.extend_from_slice(&block[*taken..][..count]);
                *taken += count;
            }
            sort_round(&mut round, &mut packed);
            ensure(round.first().is_none_or(|it| written <= *it), "an index is out of order")?;
            written = round.last().copied().unwrap_or(written);
            writer.add(&round)?;
        }
        writer.finish()
    }
}

/// A round is made of sorted stretches, which the stable sort merges.
fn sort_round(round: &mut [Entry], packed: &mut Vec<PackedEntry>) {
    if round.is_sorted() {
        return;
    }
    packed.clear();
    packed.extend(round.iter().map_while(PackedEntry::of));
    if packed.len() < round.len() {
        return round.sort();
    }
    packed.sort();
    round.iter_mut().zip(packed).for_each(|(entry, packed)| *entry = packed.unpack());
}
