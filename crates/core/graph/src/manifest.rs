//! The root of a graph. It has the hash of every table, and the tables have those of the blocks.

use contrail_machine::Span;
use serde::{Deserialize, Serialize};

use crate::{
    Error, checks,
    coding::{Hash, deserialize, hash, serialize},
    error::{damaged, ensure},
    events::Outline,
    keys::Run,
};

const MAGIC: &[u8; 8] = b"CTRGRAPH";
/// Raise this with any change to what is stored.
pub const FORMAT_VERSION: u16 = 8;
/// A digest of what the taint rules answer on a fixed set of runs. `tests/rules.rs` computes it, so
/// no change of the rules passes the tests without outdating the graphs that were made before.
pub const RULES_VERSION: u64 = 0x2116_f695_e71e_1d64;

/// Describes the linked graph of one recording under one policy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub(crate) segments: Vec<Segment>,
    pub(crate) buckets: Vec<Bucket>,
}

/// What one epoch adds to the graph.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Segment {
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
    /// A bit for each level of cell under which it has filed a reference.
    pub(crate) levels: u16,
    /// A series of records whose heads are locations. `None` if there are none.
    pub(crate) changes: Option<Stored>,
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

/// A share of the forward index.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Bucket {
    pub(crate) folder: Folder,
    pub(crate) stream: Stream,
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
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
}

/// An entry in a table of events.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct EventBlock {
    pub(crate) outline: Outline,
    pub(crate) columns: [Stored; 3],
}

impl Manifest {
    /// The name of its object, and its bytes. The name holds their hash.
    pub fn encode(&self) -> (String, Vec<u8>) {
        let bytes = [header(), serialize(self)].concat();
        (name_of(&bytes), bytes)
    }

    /// A manifest that does not match its name, is of another format, was made under other taint rules or
    /// contradicts itself is [`Error::Damaged`].
    pub fn decode(name: &str, bytes: &[u8]) -> Result<Manifest, Error> {
        ensure(name_of(bytes) == name, "the manifest fails its checksum")?;
        let manifest = Manifest::parse(bytes)?;
        checks::manifest(&manifest).map(|()| manifest)
    }

    pub(crate) fn parse(bytes: &[u8]) -> Result<Manifest, Error> {
        let body = bytes.strip_prefix(&header()[..]);
        deserialize(body.ok_or_else(|| damaged("the manifest is of another version"))?)
    }

    /// The size of all its objects.
    pub fn stored_bytes(&self) -> u64 {
        self.folders().map(|folder| folder.bytes).sum()
    }

    /// The stored bytes of each kind of block.
    pub fn sizes(&self) -> [(&'static str, u64); 8] {
        let sum = |bytes: &dyn Fn(&Segment) -> u64| self.segments.iter().map(bytes).sum();
        [
            ("lists", sum(&|segment| segment.stream(Kind::Lists).bytes)),
            ("lasting", sum(&|segment| segment.stream(Kind::Lasting).bytes)),
            ("skeleton", sum(&|segment| segment.skeleton.bytes())),
            ("transient", sum(&|segment| segment.stream(Kind::Transient).bytes)),
            ("rows", sum(&|segment| segment.stream(Kind::Rows).bytes)),
            ("events", sum(&|segment| segment.events.iter().map(|side| side.1.bytes).sum())),
            ("changes", sum(&|segment| segment.changes.map_or(0, |stored| stored.len.into()))),
            ("index", self.buckets.iter().map(|bucket| bucket.stream.bytes).sum()),
        ]
    }

    /// The names of the objects that it needs. Whatever else linking wrote can be deleted.
    pub fn objects(&self) -> impl Iterator<Item = String> {
        self.folders().flat_map(|folder| (0..folder.objects).map(|index| folder.name(index)))
    }

    pub(crate) fn folders(&self) -> impl Iterator<Item = &Folder> {
        let buckets = self.buckets.iter().map(|bucket| &bucket.folder);
        self.segments.iter().map(|segment| &segment.folder).chain(buckets)
    }
}

fn name_of(bytes: &[u8]) -> String {
    format!("{:032x}/manifest", u128::from_be_bytes(hash(bytes)))
}

fn header() -> Vec<u8> {
    [&MAGIC[..], &FORMAT_VERSION.to_le_bytes(), &RULES_VERSION.to_le_bytes()].concat()
}

impl Segment {
    pub(crate) fn stream(&self, kind: Kind) -> &Stream {
        &self.streams[kind as usize]
    }

    pub(crate) fn positions(&self, side: usize) -> Run {
        self.events[side].0.positions
    }

    /// How many blocks of records it has.
    pub(crate) fn blocks(&self) -> u64 {
        self.streams.iter().map(|stream| u64::from(stream.blocks)).sum()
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
}

impl Stored {
    pub(crate) fn check(&self, folder: &Folder, bytes: &[u8]) -> Result<(), Error> {
        if hash(bytes) == self.hash {
            return Ok(());
        }
        Err(damaged(format!("{} fails its checksum at {}", folder.name(self.object), self.offset)))
    }
}
