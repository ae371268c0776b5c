//! The forward index: each segment sorts its references by cell, and each bucket merges its share
//! of those from every segment.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{
    Layout,
    writer::{FolderWriter, StreamWriter},
};
use crate::{
    Error, Objects,
    cells::{self, BUCKETS_MAX},
    coding::{Hash, deserialize, hash, put_section, serialize, take_section},
    error::ensure,
    keys::{self, Run, TIERS, normalize},
    manifest::{Bucket, Kind, Segment, Stream},
    records::{Head, Records, SeriesEncoder},
};

/// Enough to drop most of a block's repeated references before they are sorted.
const RECENT_REFERENCES: usize = 1 << 12;
/// A narrow query reads little from a block of the index, so those are smaller.
const INDEX_BLOCK_DIVISOR: usize = 2;
const KIND_SHIFT: u32 = 30;
/// A bucket sorts together the cells that differ only in this many bits.
const GROUP_BITS: u32 = 24;
/// An entry with this code marks a node of a skeleton. Any other code is twice a block's number, plus
/// one if that block has transient unions or rows.
const IN_SKELETON: u32 = u32::MAX;

#[derive(Serialize, Deserialize)]
pub(super) struct BucketNote {
    pub(super) index: usize,
    pub(super) of: usize,
    /// The hash of the [`fingerprint`]s of the segments that it was made from.
    pub(super) segments: Hash,
    pub(super) bucket: Bucket,
}

/// The cells that one segment's blocks refer to.
pub(super) struct References {
    /// By bucket: cells, each with the kind and the index of a block.
    shares: Vec<Vec<(u64, u32)>>,
    recent: Vec<(u64, u32)>,
    levels: u16,
}

/// Comes before a segment's references for one bucket.
#[derive(Serialize, Deserialize)]
struct ShareHeader {
    bucket: (usize, usize),
    fingerprint: Hash,
    /// How many blocks the segment has before its transient unions, and in all.
    blocks: [u64; 2],
}

/// Makes one bucket of the forward index.
#[derive(Debug)]
pub struct BucketWriter {
    layout: Layout,
    /// Its index, and how many buckets there are.
    bucket: (usize, usize),
    fingerprints: Vec<u8>,
    blocks: u64,
    /// By the high bits of a cell: entries with its low bits above a code. A merge of thousands of
    /// segments would miss the processor's cache at every entry, and sorting a group does not.
    groups: BTreeMap<u64, Vec<u64>>,
}

/// How many buckets the forward index of a link with this many shards has.
pub fn buckets(shards: usize) -> usize {
    shards.next_power_of_two().min(BUCKETS_MAX)
}

/// Covers all of a segment's blocks, but not its folder, since it may have been written again.
pub(super) fn fingerprint(segment: &Segment) -> Hash {
    hash(&serialize(&(segment.span, segment.nodes, segment.streams)))
}

impl References {
    pub(super) fn new(buckets: usize) -> References {
        let shares = vec![Vec::new(); buckets];
        References { shares, recent: vec![(u64::MAX, 0); RECENT_REFERENCES], levels: 0 }
    }

    pub(super) fn levels(&self) -> u16 {
        self.levels
    }

    #[inline]
    pub(super) fn add(&mut self, run: Run, kind: Kind, block: u32) {
        let level = cells::level_of(run);
        self.levels |= 1 << level;
        for cell in cells::covering(run, level).iter() {
            let entry = (cell, (kind as u32) << KIND_SHIFT | block);
            let recent = &mut self.recent[(cell as usize * 5 + kind as usize) % RECENT_REFERENCES];
            if std::mem::replace(recent, entry) != entry {
                let bucket = cells::bucket_of(cell, self.shares.len());
                self.shares[bucket].push(entry);
            }
        }
    }

    /// A node of the skeleton is marked by a reference from the block after the segment's last.
    pub(super) fn mark_skeleton(&mut self, nodes: &[Run], streams: &[Stream; 4]) {
        for key in nodes.iter().flat_map(|run| run.iter()) {
            self.add(Run::at(key, 1), Kind::Rows, streams[Kind::Rows as usize].blocks);
        }
    }

    /// For each bucket, a series of records from cells to the segment's own numbers of blocks.
    pub(super) fn encode(self, segment: &Segment, layout: &Layout) -> Vec<Vec<u8>> {
        let before =
            |kind| segment.streams[..kind as usize].iter().map(|it| it.blocks).sum::<u32>();
        let firsts = Kind::ALL.map(before);
        let number = |code: u32| firsts[(code >> KIND_SHIFT) as usize] + code % (1 << KIND_SHIFT);
        let blocks = [before(Kind::Transient).into(), segment.blocks()];
        let (of, fingerprint, mut runs) = (self.shares.len(), fingerprint(segment), Vec::new());
        let encode = |(index, mut entries): (usize, Vec<(u64, u32)>)| {
            entries.sort_unstable_by_key(|entry| entry.0);
            let mut series = SeriesEncoder::new([0; TIERS], layout.block_bytes);
            for same in entries.chunk_by(|left, right| left.0 == right.0) {
                runs.clear();
                runs.extend(same.iter().map(|entry| Run::at(number(entry.1).into(), 1)));
                normalize(&mut runs);
                series.push(Head::single(same[0].0), &runs);
            }
            let mut bytes = Vec::new();
            put_section(
                &mut bytes,
                &serialize(&ShareHeader { bucket: (index, of), fingerprint, blocks }),
            );
            bytes.extend(series.finish());
            bytes
        };
        self.shares.into_iter().enumerate().map(encode).collect()
    }
}

impl BucketWriter {
    /// For the bucket with this index, in a link with so many shards.
    pub fn new(layout: Layout, index: usize, shards: usize) -> BucketWriter {
        let (bucket, (fingerprints, blocks, groups)) =
            ((index, buckets(shards)), Default::default());
        BucketWriter { layout, bucket, fingerprints, blocks, groups }
    }

    /// Takes the next segment's references for this bucket.
    pub fn add(&mut self, mut share: &[u8]) -> Result<(), Error> {
        let ShareHeader { bucket, fingerprint, blocks: [earlier_kinds, all] } =
            deserialize(take_section(&mut share)?)?;
        ensure(self.bucket == bucket, "the buckets are mixed up")?;
        ensure(self.blocks + all < u64::from(IN_SKELETON / 2), "the graph has too many blocks")?;
        let code = |block: u64| match block < all {
            true => (self.blocks + block) << 1 | u64::from(block >= earlier_kinds),
            false => IN_SKELETON.into(),
        };
        let (mut records, mut first) = (Records::default(), 0);
        while records.decode_next(&mut share)? {
            let group_of = |head: &Head| head.start >> GROUP_BITS;
            for heads in records.heads.chunk_by(|left, right| group_of(left) == group_of(right)) {
                let group = self.groups.entry(group_of(&heads[0])).or_default();
                for (index, head) in (first..).zip(heads) {
                    let cell = (head.start % (1 << GROUP_BITS)) << u32::BITS;
                    for run in records.runs_of(index) {
                        group.extend(run.iter().map(|block| cell | code(block)));
                    }
                }
                first += heads.len();
            }
            first = 0;
        }
        self.blocks += all;
        self.fingerprints.extend(fingerprint);
        Ok(())
    }

    /// Stores the bucket as `prefix/...`, and returns a short note of it.
    pub fn finish(self, prefix: &str, objects: &dyn Objects) -> Result<Vec<u8>, Error> {
        let (index, of) = self.bucket;
        let block_bytes = self.layout.block_bytes / INDEX_BLOCK_DIVISOR;
        let (mut stream, mut of_skeletons) =
            (StreamWriter::new([0; TIERS], block_bytes), Records::default());
        let mut runs = Vec::new();
        for (group, mut entries) in self.groups {
            entries.sort_unstable();
            for same in entries.chunk_by(|left, right| left >> u32::BITS == right >> u32::BITS) {
                let cell = group << GROUP_BITS | same[0] >> u32::BITS;
                if blocks_of(same, 0, &mut runs) {
                    stream.push(Head::single(cell), &runs);
                }
                if same[same.len() - 1] as u32 == IN_SKELETON && blocks_of(same, 1, &mut runs) {
                    of_skeletons.push(Head::single(cells::in_skeleton(cell)), &runs);
                }
            }
        }
        of_skeletons.iter().for_each(|(head, runs)| _ = stream.push(head, runs));

        let mut folder = FolderWriter::new(objects, prefix, self.layout.object_bytes);
        let stream = stream.finish(&mut folder)?;
        let bucket = Bucket { folder: folder.finish()?, stream };
        Ok(serialize(&BucketNote { index, of, segments: hash(&self.fingerprints), bucket }))
    }
}

/// Replaces `runs` by the blocks of those sorted entries whose codes have the `required` bits, and
/// says whether there are any.
#[inline]
fn blocks_of(entries: &[u64], required: u32, runs: &mut Vec<Run>) -> bool {
    runs.clear();
    for code in entries.iter().map(|&entry| entry as u32) {
        if code != IN_SKELETON && code & required == required {
            keys::append(runs, Run::at((code >> 1).into(), 1));
        }
    }
    !runs.is_empty()
}
