//! The index of a volume, which stores edges in the order in which narrow queries follow them.
//!
//! Segments are in order of time, so a popular value or a running total has a few bytes in each of
//! thousands of their blocks. The index has
//!
//! - each key's *users*: the nodes and outputs that refer to it;
//! - for each [family](families), which is about one running total, its members' users and a copy of
//!   their unions;
//! - [copies] of wide unions;
//! - a *directory* from members to families.
//!
//! All are sorted [entries] in [trees](tree). A key keeps its number and its family for ever. So
//! volumes are merged as sorted lists are, and a query asks all volumes in the same round trip.
//!
//! | step | order | does |
//! |---|---|---|
//! | [`Layout::name_families`] | first segment to last | stores the directory |
//! | [`Layout::complete`] | any | sorts the entries, and stores them |
//! | [`Merge`] | any | makes one volume of several |
//!
//! [`crate::link::Finish`] spreads the second step of a large volume over many tasks.

pub(crate) mod copies;
pub(crate) mod entries;
mod families;
mod merge;
mod sorting;
pub(crate) mod tree;

pub use families::Memory;
pub(crate) use families::{Predecessor, provisional_families};
pub use merge::{Merge, due_merge};
use serde::{Deserialize, Serialize};
pub(crate) use sorting::Sorter;

use self::{
    entries::{Entry, Group},
    families::{Member, Provisional},
    tree::TreeWriter,
};
use crate::{
    Error, Manifest, Objects, Volume,
    error::ensure,
    link::{Layout, threads::in_order},
    manifest::{Index, Kind, Segment},
    read::store::Store,
};

pub(crate) const BUCKETS_MAX: usize = 256;
/// What the making of an index keeps of the blocks that it has read.
pub(crate) const STORE_BYTES: usize = 64 << 20;

/// Some segments with their directory, and with no other entries yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Draft(pub(crate) Volume);

type AddMembers<'a> = &'a mut dyn FnMut(&[Member]) -> Result<(), Error>;

impl Layout {
    /// Makes a volume of some segments, which follow those of the `earlier` volumes. The oldest of
    /// those may be missing. It stores the index as `prefix/...`.
    pub fn index(
        &self,
        earlier: &[Volume],
        segments: Vec<Segment>,
        memory: &mut Memory,
        prefix: &str,
        objects: &dyn Objects,
    ) -> Result<Volume, Error> {
        let draft =
            self.name_families(earlier, segments, memory, &format!("{prefix}/d"), objects)?;
        self.complete(earlier, draft, memory, &format!("{prefix}/b"), objects)
    }

    /// The part of [`Layout::index`] that must be done in order. `earlier` may have drafts in the
    /// place of volumes.
    pub fn name_families(
        &self,
        earlier: &[Volume],
        segments: Vec<Segment>,
        memory: &mut Memory,
        prefix: &str,
        objects: &dyn Objects,
    ) -> Result<Draft, Error> {
        self.draft(earlier, segments, prefix, objects, |store, add| {
            (0..store.manifest.segments.len())
                .try_for_each(|at| add(memory.name(store, at, self.most_members_remembered)?))
        })
    }

    /// The same for segments that each come with their [provisional families](provisional_families).
    pub(crate) fn rename_families(
        &self,
        earlier: &[Volume],
        (segments, families): (Vec<Segment>, Vec<&[u8]>),
        threads: usize,
        prefix: &str,
        objects: &dyn Objects,
    ) -> Result<Draft, Error> {
        ensure(earlier.iter().all(|it| !it.index.is_absent()), "a volume has no index")?;
        let (tasks, mut memory) = (Vec::from_iter(families.iter().enumerate()), Memory::default());
        self.draft(earlier, segments, prefix, objects, |store, add| {
            let segments = &store.manifest.segments;
            let decode =
                |&(at, series): &(usize, &&[u8])| Provisional::decode(&segments[at], series);
            in_order(threads, &tasks, decode, |&(at, _), provisional| {
                add(memory.rename(store, at, provisional?, self.most_members_remembered)?)
            })
        })
    }

    /// `name` is to pass each segment's members to its second argument, in order.
    fn draft(
        &self,
        earlier: &[Volume],
        segments: Vec<Segment>,
        prefix: &str,
        objects: &dyn Objects,
        name: impl FnOnce(&mut Store<'_>, AddMembers<'_>) -> Result<(), Error>,
    ) -> Result<Draft, Error> {
        let indexes = earlier.iter().map(|volume| volume.index.clone()).collect();
        let manifest = Manifest { segments, indexes };
        let (mut directory, mut entries) = (TreeWriter::new(self, prefix, objects), Vec::new());
        name(&mut Store::new(&manifest, objects, STORE_BYTES), &mut |members| {
            let entry = |it: &Member| Entry::note(Group::DIRECTORY, it.key, Some(it.family));
            entries.splice(.., members.iter().map(entry));
            directory.add(&entries)
        })?;
        let index = Index::new(&manifest.segments, directory.finish()?, Vec::new());
        Ok(Draft(Volume { segments: manifest.segments, index }))
    }

    /// The rest of [`Layout::index`], for which `earlier` may have drafts too.
    pub fn complete(
        &self,
        earlier: &[Volume],
        Draft(mut volume): Draft,
        memory: &Memory,
        prefix: &str,
        objects: &dyn Objects,
    ) -> Result<Volume, Error> {
        let manifest = manifest_for_sorting(earlier, &volume);
        let (mut store, mut shares) = (Store::new(&manifest, objects, STORE_BYTES), Vec::new());
        let mut sorter = Sorter::new(1);
        for at in manifest.segments.len() - volume.segments.len()..manifest.segments.len() {
            store.prefetch_streams(&Kind::ALL, at..manifest.segments.len())?;
            shares.append(&mut self.sort_entries(&mut store, at, &mut sorter, memory)?);
        }
        drop(sorter);
        let shares = Vec::from_iter(shares.iter().map(Vec::as_slice));
        volume.index.buckets = vec![self.write_bucket(&shares, prefix, objects)?];
        Ok(volume)
    }
}

/// The draft's segments come last in it.
pub(crate) fn manifest_for_sorting(earlier: &[Volume], draft: &Volume) -> Manifest {
    let all = || earlier.iter().chain([draft]);
    let recent = all().flat_map(|volume| &volume.segments).rev();
    let mut segments =
        Vec::from_iter(recent.take(draft.segments.len() + copies::SEGMENTS_BEHIND).cloned());
    segments.reverse();
    Manifest { segments, indexes: all().map(|it| it.index.clone()).collect() }
}

impl Draft {
    /// For the `earlier` volumes of later segments. No query may read it.
    pub fn as_volume(&self) -> &Volume {
        &self.0
    }
}
