//! The steps of a wave that come after its segments: they make one volume of those, with its index.

use serde::{Deserialize, Serialize};

use super::{
    Layout,
    stream::{Published, Tip, visit_stored},
    wave::WrittenSegment,
    writer::FolderWriter,
};
use crate::{
    Error, Manifest, Objects, Root, VolumeEntry,
    coding::{Hash, deserialize, hash, put_section, serialize, take_section},
    error::ensure,
    index::{BUCKETS_MAX, Memory, STORE_BYTES, Sorter, manifest_for_sorting, tree::Tree},
    manifest::{Folder, Kind, Stored},
    read::store::Store,
};

/// Sorting takes longer than merging, so it is cut finer.
const SORTS_PER_BUCKET: usize = 4;
/// A long run gets more buckets than it has shards, or most cores would wait while the index is made.
const INSTRUCTIONS_PER_BUCKET_MAX: u64 = 16_000_000_000;

/// How a wave with so many shards ends.
#[derive(Clone, Copy, Debug)]
pub struct Finish {
    layout: Layout,
    buckets: usize,
}

/// Each kind of step needs all steps of the kind before it. All but the first also take the first's note.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FinishStep {
    RenameFamilies,
    /// For one stretch of the segments.
    SortEntries(usize),
    WriteBucket(usize),
    Publish,
}

/// What [`Finish::rename_families`] hands on.
#[derive(Serialize, Deserialize)]
struct DraftNote {
    earlier: Root,
    draft: VolumeEntry,
    /// Of all epochs up to its end.
    digest: Hash,
    /// Covers all blocks of the segments, but not their folders, since they may have been written again.
    fingerprint: Hash,
    /// Lists the folders of the provisional families.
    spent: (Folder, Stored),
}

/// Comes before what a later step hands on.
#[derive(PartialEq, Serialize, Deserialize)]
struct Label {
    fingerprint: Hash,
    step: FinishStep,
    bucket: usize,
    buckets: usize,
}

impl Finish {
    pub fn new(layout: Layout, shards: usize) -> Finish {
        Finish { layout, buckets: shards.next_power_of_two().min(BUCKETS_MAX) }
    }

    /// The same, with enough buckets for a run of this length.
    #[must_use]
    pub fn for_run_of(self, instructions: u64) -> Finish {
        let wanted = (instructions / INSTRUCTIONS_PER_BUCKET_MAX) as usize;
        Finish::new(self.layout, self.buckets.max(wanted))
    }

    /// How many steps sort entries.
    pub fn sorts(&self) -> usize {
        SORTS_PER_BUCKET * self.buckets
    }

    pub fn buckets(&self) -> usize {
        self.buckets
    }

    /// Takes the notes of [`Wave::write`](super::Wave::write) in order, and checks that they are those of one wave
    /// from this tip. It uses up to so many threads. Returns a short note.
    pub fn rename_families(
        &self,
        tip: &Tip,
        written: &[&[u8]],
        threads: usize,
        prefix: &str,
        objects: &dyn Objects,
    ) -> Result<Vec<u8>, Error> {
        let (mut segments, mut families) = (Vec::new(), Vec::new());
        let (mut digest, mut common) = (tip.digest(), None);
        for bytes in written {
            let WrittenSegment { wave, basis, segment, families: own } = deserialize(bytes)?;
            let fits = (basis.before, wave) == (digest, *common.get_or_insert(wave));
            ensure(fits, "a segment is out of place, or of another attempt")?;
            digest = basis.after;
            segments.push(segment);
            families.push(own);
        }
        let blocks = Vec::from_iter(segments.iter().map(|it| (it.span, it.nodes, it.streams)));
        let (fingerprint, earlier) = (hash(&serialize(&blocks)), tip.load_root(objects)?);
        let stored = Vec::from_iter(families.iter().flatten().map(|(folder, it)| (folder, *it)));
        let mut read = Vec::new();
        visit_stored(&stored, objects, usize::MAX, |series| {
            read.push(series.to_vec());
            Ok(())
        })?;
        let mut read = read.iter().map(Vec::as_slice);
        let series = families.iter().map(|it| it.as_ref().and_then(|_| read.next()).unwrap_or(&[]));
        let (volumes, own) = (earlier.load_volumes(objects)?, (segments, series.collect()));
        let draft = self.layout.rename_families(&volumes, own, threads, prefix, objects)?;
        let draft = draft.as_volume().store(objects)?;
        // Every step is sent the note, so this list goes by way of the store.
        let prefix = format!("{prefix}/spent");
        let mut folder = FolderWriter::new(objects, &prefix, self.layout.object_bytes);
        let list =
            folder.add(&serialize(&Vec::from_iter(stored.iter().map(|(folder, _)| folder))))?;
        let spent = (folder.finish()?, list);
        Ok(serialize(&DraftNote { earlier, draft, digest, fingerprint, spent }))
    }

    /// Returns a share for each bucket.
    pub fn sort_entries(
        &self,
        stretch: usize,
        draft_note: &[u8],
        objects: &dyn Objects,
    ) -> Result<Vec<Vec<u8>>, Error> {
        let DraftNote { earlier, draft, fingerprint, .. } = deserialize(draft_note)?;
        let label = |bucket| self.label(fingerprint, FinishStep::SortEntries(stretch), bucket);
        let mut shares = Vec::from_iter((0..self.buckets).map(label));
        let [first, end] =
            [stretch, stretch + 1].map(|it| it * draft.segments as usize / self.sorts());
        if first < end {
            let (earlier, volume) = (earlier.load_volumes(objects)?, draft.load_draft(objects)?);
            let manifest = manifest_for_sorting(&earlier, &volume);
            let [first, end] =
                [first, end].map(|at| at + manifest.segments.len() - volume.segments.len());
            let mut store = Store::new(&manifest, objects, STORE_BYTES);
            let mut sorter = Sorter::new(self.buckets);
            for at in first..end {
                store.prefetch_streams(&Kind::ALL, at..end)?;
                let sorted =
                    self.layout.sort_entries(&mut store, at, &mut sorter, &Memory::default())?;
                shares
                    .iter_mut()
                    .zip(sorted)
                    .for_each(|(share, series)| put_section(share, &series));
            }
        }
        Ok(shares)
    }

    /// Takes the bucket's share from each stretch, in order. Stores the bucket and its share of the bridges as `prefix/...`, and
    /// returns a short note.
    pub fn write_bucket(
        &self,
        bucket: usize,
        draft_note: &[u8],
        shares: &[&[u8]],
        prefix: &str,
        objects: &dyn Objects,
    ) -> Result<Vec<u8>, Error> {
        let (DraftNote { draft, fingerprint, .. }, mut series) =
            (deserialize(draft_note)?, Vec::new());
        ensure(shares.len() == self.sorts(), "a share of a bucket is missing")?;
        for (stretch, share) in shares.iter().enumerate() {
            let mut rest =
                self.unlabel(share, fingerprint, FinishStep::SortEntries(stretch), bucket)?;
            while !rest.is_empty() {
                series.push(take_section(&mut rest)?);
            }
        }
        let tree = self.layout.write_bucket(&series, prefix, objects)?;
        let bridges = self.layout.write_bridges(&draft, (bucket, self.buckets), prefix, objects)?;
        let label = self.label(fingerprint, FinishStep::WriteBucket(bucket), bucket);
        Ok([label, serialize(&(tree, bridges))].concat())
    }

    /// Stores the volume, and a root that adds it to the tip's. It takes the buckets' notes in order, and that of
    /// [`Wave::store_names`](super::Wave::store_names) if there is one.
    pub fn extend(
        &self,
        tip: &Tip,
        draft_note: &[u8],
        bucket_notes: &[&[u8]],
        names_note: Option<&[u8]>,
        objects: &dyn Objects,
    ) -> Result<Published, Error> {
        let DraftNote { earlier, draft, digest, fingerprint, spent } = deserialize(draft_note)?;
        ensure(bucket_notes.len() == self.buckets, "a bucket is missing")?;
        ensure(earlier == tip.load_root(objects)?, "a volume is of another tip")?;
        let mut volume = draft.load_draft(objects)?;
        for (bucket, note) in bucket_notes.iter().enumerate() {
            let note = self.unlabel(note, fingerprint, FinishStep::WriteBucket(bucket), bucket)?;
            let (tree, bridges): (Tree, Vec<_>) = deserialize(note)?;
            volume.index.buckets.push(tree);
            volume.index.bridges.extend(bridges);
        }
        volume.index.bridges.sort_by_key(|bridge| bridge.span.start);
        Manifest::of([volume.clone()])?;
        let mut published = tip.extended(&volume, digest, names_note, objects)?;
        published.needless.extend(spent.0.names().chain([draft.name]));
        visit_stored(&[(&spent.0, spent.1)], objects, usize::MAX, |list| {
            let folders: Vec<Folder> = deserialize(list)?;
            published.needless.extend(folders.iter().flat_map(Folder::names));
            Ok(())
        })?;
        Ok(published)
    }

    /// Does every step on this thread.
    pub fn in_sequence(
        &self,
        tip: &Tip,
        written: &[&[u8]],
        names_note: Option<&[u8]>,
        prefix: &str,
        objects: &dyn Objects,
    ) -> Result<Published, Error> {
        let draft =
            self.rename_families(tip, written, 1, &format!("{prefix}/directory"), objects)?;
        let sort = |stretch| self.sort_entries(stretch, &draft, objects);
        let sorted = (0..self.sorts()).map(sort).collect::<Result<Vec<_>, _>>()?;
        let write = |bucket: usize| {
            let shares = Vec::from_iter(sorted.iter().map(|shares| &shares[bucket][..]));
            let prefix = format!("{prefix}/bucket-{bucket}");
            self.write_bucket(bucket, &draft, &shares, &prefix, objects)
        };
        let notes = (0..self.buckets).map(write).collect::<Result<Vec<_>, _>>()?;
        self.extend(
            tip,
            &draft,
            &Vec::from_iter(notes.iter().map(Vec::as_slice)),
            names_note,
            objects,
        )
    }

    fn label(&self, fingerprint: Hash, step: FinishStep, bucket: usize) -> Vec<u8> {
        serialize(&Label { fingerprint, step, bucket, buckets: self.buckets })
    }

    fn unlabel<'a>(
        &self,
        bytes: &'a [u8],
        fingerprint: Hash,
        step: FinishStep,
        bucket: usize,
    ) -> Result<&'a [u8], Error> {
        let rest = bytes.strip_prefix(&self.label(fingerprint, step, bucket)[..]);
        rest.ok_or_else(|| {
            crate::error::damaged("a part of the index is out of place, or of other segments")
        })
    }
}

impl FinishStep {
    pub fn name(self) -> &'static str {
        match self {
            FinishStep::RenameFamilies => "rename families",
            FinishStep::SortEntries(_) => "sort entries",
            FinishStep::WriteBucket(_) => "write bucket",
            FinishStep::Publish => "publish",
        }
    }
}
