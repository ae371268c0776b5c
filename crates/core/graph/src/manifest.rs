//! What a reader knows of a graph. It has the hash of every table, and the tables have those of the blocks.

use std::ops::Range;

use contrail_machine::{InstructionCount, Span};
use serde::{Deserialize, Serialize};

use crate::{
    Error, Volume, checks,
    coding::{Hash, hash},
    cover::Cover,
    error::{damaged, ensure},
    events::{INPUTS, Outline},
    index::{entries::Group, tree::Tree},
    keys::Run,
};

/// Raise this with any change to what is stored.
pub const FORMAT_VERSION: u16 = 14;
/// A digest of what the taint rules answer on a fixed set of runs. `tests/rules.rs` computes it, so
/// no change of the rules passes the tests without outdating the graphs that were made before.
pub const RULES_VERSION: u64 = 0x2116_f695_e71e_1d64;

/// Describes some consecutive segments of a run's graph under one policy. A key below those of the
/// first holds no source.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Manifest {
    pub(crate) segments: Vec<Segment>,
    /// Of the volumes that have those segments, and perhaps others too.
    pub(crate) indexes: Vec<Index>,
}

/// What one epoch adds to the graph.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    pub(crate) span: Span,
    pub(crate) folder: Folder,
    /// The numbers that its lists, and its unions, may have. Many are not used.
    pub(crate) nodes: Run,
    /// By [`Kind`].
    pub(crate) streams: [Stream; 4],
    /// By side. The tables list [`EventBlock`]s.
    pub(crate) events: [(Outline, Stream); 2],
    /// By side, the channels that its events use, unless it has no events.
    pub(crate) channels: [Option<Stored>; 2],
    pub(crate) skeleton: Skeleton,
    /// Whether a lasting union refers to any of its lists. If not, they matter only to its own rows.
    pub(crate) lists_last: bool,
    /// Whether its unions are unflattened, and the index says only which of its blocks refer to a key.
    pub(crate) is_dense: bool,
    /// A series of records whose heads are locations. `None` if there are none.
    pub(crate) changes: Option<Stored>,
    /// Its changes name every tainted location that the run has yet to overwrite or to use at this
    /// moment. `None` if they leave out all that no later output can draw on.
    pub(crate) names_serve_from: Option<InstructionCount>,
}

/// A copy of a segment's lasting unions that has only their references to other lasting unions. It
/// is all that a search needs in order to follow a running total across the segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Skeleton {
    /// There are no such references.
    Empty,
    /// A series of blocks of records.
    Stored(Stored),
    /// It would be too large to save much, so a search reads the unions themselves.
    Omitted,
}

/// A volume's [index](crate::index).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Index {
    /// The numbers of the volume's nodes, and where its inputs end.
    pub(crate) nodes: Run,
    pub(crate) inputs_end: u64,
    pub(crate) directory: Tree,
    /// All other entries. Their count is a power of two, unless the index [is absent](Index::is_absent).
    pub(crate) buckets: Vec<Tree>,
    /// In order. Each has the span and the numbers of some of the volume's segments, and only lists and lasting unions.
    pub(crate) bridges: Vec<Segment>,
}

/// The kinds of record: the tiers of node, and rows.
/// A segment's blocks are numbered in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Kind {
    Lists,
    Lasting,
    Transient,
    Rows,
}

/// The objects that one call wrote, which are numbered from 0.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Folder {
    pub(crate) prefix: String,
    pub(crate) objects: u32,
    pub(crate) bytes: u64,
}

/// Blocks in ascending order, and the table that lists them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stream {
    /// `None` if there are no blocks.
    pub(crate) table: Option<Stored>,
    pub(crate) blocks: u32,
    pub(crate) bytes: u64,
}

/// Some bytes in a folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stored {
    pub(crate) object: u32,
    pub(crate) offset: u32,
    pub(crate) len: u32,
    pub(crate) hash: Hash,
}

/// An entry in a table of blocks of records.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RecordBlock {
    /// The hull of its heads.
    pub(crate) heads: Run,
    pub(crate) stored: Stored,
    /// Empty for a block of rows.
    pub(crate) cover: Cover,
}

/// An entry in a table of events.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct EventBlock {
    pub(crate) outline: Outline,
    pub(crate) columns: [Stored; 3],
}

impl Manifest {
    /// Volumes that do not follow one another, or contradict themselves, are [`Error::Damaged`].
    pub fn of(volumes: impl IntoIterator<Item = Volume>) -> Result<Manifest, Error> {
        let mut manifest = Manifest::default();
        for Volume { segments, index } in volumes {
            checks::index(&index, &segments)?;
            manifest.segments.extend(segments);
            manifest.indexes.push(index);
        }
        ensure(manifest.indexes.is_sorted_by_key(Index::is_absent), "an index is missing")?;
        checks::segments(&manifest.segments).map(|()| manifest)
    }

    /// How many of the segments are in the indexes. The rest are the newest, each in a volume of its own.
    pub(crate) fn indexed_segments(&self) -> usize {
        let absent = self.indexes.iter().rev().take_while(|index| index.is_absent()).count();
        self.segments.len().saturating_sub(absent)
    }

    /// The size of all its objects.
    pub fn stored_bytes(&self) -> u64 {
        self.folders().map(|folder| folder.bytes).sum()
    }

    /// The stored bytes of each kind of block.
    pub fn sizes(&self) -> [(&'static str, u64); 9] {
        let sum = |bytes: &dyn Fn(&Segment) -> u64| self.segments.iter().map(bytes).sum();
        [
            ("lists", sum(&|segment| segment.stream(Kind::Lists).bytes)),
            ("lasting", sum(&|segment| segment.stream(Kind::Lasting).bytes)),
            ("skeleton", sum(&|segment| segment.skeleton.bytes())),
            ("transient", sum(&|segment| segment.stream(Kind::Transient).bytes)),
            ("rows", sum(&|segment| segment.stream(Kind::Rows).bytes)),
            ("events", sum(&|segment| segment.events.iter().map(|side| side.1.bytes).sum())),
            ("changes", sum(&|segment| segment.changes.map_or(0, |stored| stored.len.into()))),
            ("index", self.index_bytes()),
            ("bridges", self.bridges().map(|bridge| bridge.folder.bytes).sum()),
        ]
    }

    /// The names of the objects that it needs. Whatever else linking wrote can be deleted.
    pub fn objects(&self) -> impl Iterator<Item = String> {
        self.folders().flat_map(Folder::names)
    }

    pub(crate) fn index_bytes(&self) -> u64 {
        self.indexes.iter().flat_map(Index::trees).map(|tree| tree.folder.bytes).sum()
    }

    /// A *layer* is a segment or a bridge. The bridges are numbered after the segments.
    pub(crate) fn layer(&self, at: usize) -> &Segment {
        let bridge = || self.bridges().nth(at - self.segments.len());
        self.segments.get(at).or_else(bridge).expect("there is such a layer")
    }

    pub(crate) fn bridges(&self) -> impl Iterator<Item = &Segment> {
        self.indexes.iter().flat_map(|index| &index.bridges)
    }

    /// In order, the fewest layers that have all that rows in the segments `own` can reach of those from `first` on.
    pub(crate) fn layers_before(&self, first: usize, own: Range<usize>) -> Vec<usize> {
        let rows_start =
            self.segments.get(own.start).map_or(InstructionCount(0), |it| it.span.start);
        let passed = Vec::from_iter(self.bridges().take_while(|it| it.span.end <= rows_start));
        let layer = |at: usize| {
            let (span, nodes) = (self.segments[at].span, self.segments[at].nodes);
            let next = passed.partition_point(|it| it.span.end <= span.start);
            // A bridge has all of its group's inputs, and a window of them may begin late in the group.
            let starts = self.segments[first].span.start..=span.start;
            let is_bridged = passed.get(next).is_some_and(|it| starts.contains(&it.span.start));
            (!nodes.is_empty()).then_some(if is_bridged { self.segments.len() + next } else { at })
        };
        let mut layers = Vec::from_iter((first..own.end).filter_map(layer));
        layers.dedup();
        layers
    }

    fn folders(&self) -> impl Iterator<Item = &Folder> {
        let indexes = self.indexes.iter().flat_map(Index::folders);
        self.segments.iter().map(|segment| &segment.folder).chain(indexes)
    }
}

impl Index {
    pub(crate) fn new(segments: &[Segment], directory: Tree, buckets: Vec<Tree>) -> Index {
        let nodes =
            segments.iter().map(|segment| segment.nodes).reduce(Run::hull).unwrap_or_default();
        let inputs_end = segments.last().map_or(0, |last| last.positions(INPUTS).end);
        Index { nodes, inputs_end, directory, buckets, bridges: Vec::new() }
    }

    /// Whether its one segment has been published ahead of it.
    pub(crate) fn is_absent(&self) -> bool {
        self.buckets.is_empty() && self.directory.top.is_empty()
    }

    pub(crate) fn may_have(&self, group: Group) -> bool {
        match group {
            Group::DIRECTORY => self.directory.may_have(group),
            _ => self.buckets.iter().any(|bucket| bucket.may_have(group)),
        }
    }

    /// The buckets, and last the directory.
    pub(crate) fn trees(&self) -> impl Iterator<Item = &Tree> {
        self.buckets.iter().chain([&self.directory])
    }

    pub(crate) fn folders(&self) -> impl Iterator<Item = &Folder> {
        self.trees()
            .map(|tree| &tree.folder)
            .chain(self.bridges.iter().map(|bridge| &bridge.folder))
    }
}

impl Segment {
    pub fn stored_bytes(&self) -> u64 {
        self.folder.bytes
    }

    pub(crate) fn stream(&self, kind: Kind) -> &Stream {
        &self.streams[kind as usize]
    }

    pub(crate) fn positions(&self, side: usize) -> Run {
        self.events[side].0.positions
    }
}

impl Skeleton {
    pub(crate) fn bytes(self) -> u64 {
        match self {
            Skeleton::Stored(stored) => stored.len.into(),
            Skeleton::Empty | Skeleton::Omitted => 0,
        }
    }
}

impl Kind {
    pub(crate) const NODES: [Kind; 3] = [Kind::Lists, Kind::Lasting, Kind::Transient];
    pub(crate) const ALL: [Kind; 4] = [Kind::Lists, Kind::Lasting, Kind::Transient, Kind::Rows];
}

impl Folder {
    pub(crate) fn name(&self, object: u32) -> String {
        format!("{}/{object}", self.prefix)
    }

    pub(crate) fn names(&self) -> impl Iterator<Item = String> {
        (0..self.objects).map(|object| self.name(object))
    }
}

impl Stored {
    pub(crate) fn check(&self, folder: &Folder, bytes: &[u8]) -> Result<(), Error> {
        if hash(bytes) == self.hash {
            return Ok(());
        }
        Err(damaged(format!("{} fails its checksum at {}", folder.name(self.object), self.offset)))
    }
}
