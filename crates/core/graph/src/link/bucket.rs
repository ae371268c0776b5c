//! The forward index: each segment sorts its references by cell, and each bucket merges its share
//! of those from every segment.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, binary_heap::PeekMut},
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    Layout,
    segment::SegmentNote,
    writer::{FolderWriter, StreamWriter},
};
use crate::{
    Error, Objects, Read,
    cells::{self, SLICES},
    coding::{Hash, deserialize, hash, serialize},
    error::ensure,
    keys::{Run, TIERS, normalize},
    manifest::{Bucket, Folder, Kind, Stored, Stream},
    records::{Head, Records, SeriesEncoder},
};

/// Enough to drop most of a block's repeated references before they are sorted.
const RECENT_REFERENCES: usize = 1 << 12;
/// A bucket holds one decoded block of each of thousands of slices, so those blocks are smaller.
const SLICE_BLOCK_DIVISOR: usize = 8;
/// A narrow query reads little from a block of the index, so those are smaller too.
const INDEX_BLOCK_DIVISOR: usize = 2;
/// The most reads that are asked of the store at once.
const MOST_READS: usize = 1024;
const KIND_SHIFT: u32 = 30;

#[derive(Serialize, Deserialize)]
pub(super) struct BucketNote {
    pub(super) index: usize,
    pub(super) of: usize,
    /// The hash of the notes that it was made from.
    pub(super) segments: Hash,
    pub(super) bucket: Bucket,
}

/// The cells that one segment's blocks refer to.
pub(super) struct References {
    /// Cells, each with the kind and the index of a block.
    slices: [Vec<(u64, u32)>; SLICES],
    recent: Vec<(u64, u32)>,
    levels: u16,
}

/// One slice of one segment, as it is merged.
struct Cursor<'a> {
    series: &'a [u8],
    records: Records,
    next: usize,
    blocks: Blocks,
}

/// The numbers of one segment's blocks in the whole graph.
#[derive(Clone, Copy)]
struct Blocks {
    all: Run,
    transient_and_rows: Run,
}

impl References {
    pub(super) fn new() -> References {
        let slices = std::array::from_fn(|_| Vec::new());
        References { slices, recent: vec![(u64::MAX, 0); RECENT_REFERENCES], levels: 0 }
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
                self.slices[cells::slice_of(cell)].push(entry);
            }
        }
    }

    /// A node of the skeleton is marked by a reference from the block after the segment's last.
    pub(super) fn mark_skeleton(&mut self, nodes: &[Run], streams: &[Stream; 4]) {
        for key in nodes.iter().flat_map(|run| run.iter()) {
            self.add(Run::at(key, 1), Kind::Rows, streams[Kind::Rows as usize].blocks);
        }
    }

    /// Stores each slice as a series of records from cells to the segment's own numbers of blocks.
    pub(super) fn store(
        self,
        streams: &[Stream; 4],
        layout: &Layout,
        mut folder: FolderWriter<'_>,
    ) -> Result<(Folder, Stream), Error> {
        let firsts =
            Kind::ALL.map(|kind| streams[..kind as usize].iter().map(|it| it.blocks).sum::<u32>());
        let number = |code: u32| firsts[(code >> KIND_SHIFT) as usize] + code % (1 << KIND_SHIFT);
        let (mut table, mut runs, mut bytes) = (Vec::new(), Vec::new(), 0);
        for mut entries in self.slices {
            entries.sort_unstable_by_key(|entry| entry.0);
            let mut series =
                SeriesEncoder::new([0; TIERS], layout.block_bytes / SLICE_BLOCK_DIVISOR);
            for same in entries.chunk_by(|left, right| left.0 == right.0) {
                runs.clear();
                runs.extend(same.iter().map(|entry| Run::at(number(entry.1).into(), 1)));
                normalize(&mut runs);
                series.push(Head::single(same[0].0), &runs);
            }
            let series = series.finish();
            bytes += series.len() as u64;
            table.push((!series.is_empty()).then(|| folder.add(&series)).transpose()?);
        }
        let stream = folder.add_table(if bytes == 0 { &[] } else { &table[..] }, bytes)?;
        Ok((folder.finish()?, stream))
    }
}

pub(super) fn hash_of_notes(notes: &[&[u8]]) -> Hash {
    hash(&notes.concat())
}

impl Layout {
    /// See [`super::buckets`]. The count is a power of two.
    pub fn buckets(&self, segment_notes: &[&[u8]]) -> usize {
        // Writing any bucket reports a malformed note.
        let notes = SegmentNote::decode_all(segment_notes).unwrap_or_default();
        let bytes: u64 = notes.iter().map(|note| note.references.1.bytes).sum();
        ((bytes / self.bucket_bytes) as usize).next_power_of_two().min(SLICES)
    }

    /// See [`super::write_bucket`].
    pub fn write_bucket(
        &self,
        index: usize,
        segment_notes: &[&[u8]],
        prefix: &str,
        objects: &dyn Objects,
    ) -> Result<Vec<u8>, Error> {
        let (notes, of) = (SegmentNote::decode_all(segment_notes)?, self.buckets(segment_notes));
        ensure(index < of, "there is no such bucket")?;
        let (mut tables, mut first_block) = (Vec::new(), 0);
        for SegmentNote { segment, references: (folder, stream) } in &notes {
            let all = Run::at(first_block, segment.blocks());
            let before = segment.stream(Kind::Lists).blocks + segment.stream(Kind::Lasting).blocks;
            let transient_and_rows = Run { start: all.start + u64::from(before), ..all };
            tables.extend(
                stream.table.map(|table| (folder, table, Blocks { all, transient_and_rows })),
            );
            first_block = all.end;
        }
        let mut slices = Vec::new();
        for (table, &(folder, _, blocks)) in fetch(objects, &tables)?.iter().zip(&tables) {
            let own =
                deserialize::<Vec<Option<Stored>>>(table)?.into_iter().skip(index).step_by(of);
            slices.extend(own.flatten().map(|slice| (folder, slice, blocks)));
        }
        let fetched = fetch(objects, &slices)?;
        let cursors = fetched.iter().zip(&slices).map(|(series, &(.., blocks))| Cursor {
            series,
            records: Records::default(),
            next: 0,
            blocks,
        });
        let mut stream = StreamWriter::new([0; TIERS], self.block_bytes / INDEX_BLOCK_DIVISOR);
        merge(cursors.collect(), &mut stream)?;

        let mut folder = FolderWriter::new(objects, prefix, self.object_bytes);
        let stream = stream.finish(&mut folder)?;
        let bucket = Bucket { folder: folder.finish()?, stream };
        Ok(serialize(&BucketNote { index, of, segments: hash_of_notes(segment_notes), bucket }))
    }
}

fn fetch(objects: &dyn Objects, wanted: &[(&Folder, Stored, Blocks)]) -> Result<Vec<Bytes>, Error> {
    let mut fetched = Vec::new();
    for wanted in wanted.chunks(MOST_READS) {
        let reads = wanted.iter().map(|&(folder, Stored { object, offset, len, .. }, _)| Read {
            name: folder.name(object),
            offset: offset.into(),
            len,
            is_shared: false,
        });
        fetched.extend(objects.get(&Vec::from_iter(reads))?);
    }
    ensure(fetched.len() == wanted.len(), "the store left out a read")?;
    for ((folder, stored, _), bytes) in wanted.iter().zip(&fetched) {
        stored.check(folder, bytes)?;
    }
    Ok(fetched)
}

/// The cursors are in the order of their segments, so each cell's blocks come out ascending.
fn merge(mut cursors: Vec<Cursor<'_>>, stream: &mut StreamWriter) -> Result<(), Error> {
    let mut heap = BinaryHeap::new();
    for (index, cursor) in cursors.iter_mut().enumerate() {
        heap.extend(cursor.cell()?.map(|cell| Reverse((cell, index))));
    }
    let (mut runs, mut later_kinds, mut of_skeletons) =
        (Vec::new(), Vec::new(), Records::default());
    while let Some(&Reverse((cell, _))) = heap.peek() {
        runs.clear();
        later_kinds.clear();
        let mut is_in_skeleton = false;
        while let Some(mut top) = heap.peek_mut().filter(|top| top.0.0 == cell) {
            let cursor = &mut cursors[top.0.1];
            let Blocks { all, transient_and_rows } = cursor.blocks;
            for run in cursor.records.runs_of(cursor.next) {
                let run = Run::at(all.start + run.start, run.len());
                is_in_skeleton |= run.end > all.end;
                runs.extend(Some(run.within(all)).filter(|run| !run.is_empty()));
                later_kinds
                    .extend(Some(run.within(transient_and_rows)).filter(|run| !run.is_empty()));
            }
            cursor.next += 1;
            match cursor.cell()? {
                Some(next) => top.0.0 = next,
                None => _ = PeekMut::pop(top),
            }
        }
        normalize(&mut runs);
        if !runs.is_empty() {
            stream.push(Head::single(cell), &runs);
        }
        if is_in_skeleton && !later_kinds.is_empty() {
            of_skeletons.push(Head::single(cells::in_skeleton(cell)), &later_kinds);
        }
    }
    of_skeletons.iter().for_each(|(head, runs)| _ = stream.push(head, runs));
    Ok(())
}

impl Cursor<'_> {
    /// The cell of the next record.
    #[inline]
    fn cell(&mut self) -> Result<Option<u64>, Error> {
        if self.next == self.records.len() {
            if !self.records.decode_next(&mut self.series)? {
                self.records = Records::default();
                return Ok(None);
            }
            self.next = 0;
        }
        Ok(Some(self.records.heads[self.next].start))
    }
}
