//! How a graph grows: a *volume* is some consecutive segments with their index, and the *root* lists
//! the volumes. Each is an object that is named by its hash.

use bytes::Bytes;
use contrail_machine::Span;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Error, FORMAT_VERSION, Manifest, Objects, RULES_VERSION, Read, checks,
    coding::{deserialize, hash, serialize},
    error::{damaged, ensure},
    manifest::{Folder, Index, Segment},
};

const MAGIC: &[u8; 8] = b"CTRGRAPH";
const ROOT: &str = "manifest";
const VOLUME: &str = "volume";

/// A whole graph. Its volumes follow one another, and those at the start of the run may be gone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Root {
    pub volumes: Vec<VolumeEntry>,
}

/// Where a volume is stored, and what it covers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeEntry {
    pub name: String,
    len: u32,
    pub span: Span,
    pub segments: u32,
    /// Of all its objects.
    pub stored_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Volume {
    pub(crate) segments: Vec<Segment>,
    pub(crate) index: Index,
}

/// A whole graph in the store.
#[derive(Debug)]
pub struct StoredGraph {
    /// The name of its root, and that object's size.
    pub root: String,
    pub root_bytes: u32,
    pub stored_bytes: u64,
    /// All that it needs. Whatever else linking wrote can be deleted.
    pub objects: Vec<String>,
}

impl Root {
    /// The name of its object, and its bytes.
    pub fn encode(&self) -> (String, Vec<u8>) {
        encode(ROOT, self)
    }

    /// A root that does not match its name, is of another format or was made under other taint rules
    /// is [`Error::Damaged`].
    pub fn decode(name: &str, bytes: &[u8]) -> Result<Root, Error> {
        let root: Root = decode(ROOT, name, bytes)?;
        let follows = root.volumes.is_sorted_by(|left, right| left.span.end == right.span.start);
        let ascends = root.volumes.iter().all(|volume| volume.span.start <= volume.span.end);
        ensure(follows && ascends, "the volumes do not follow one another").map(|()| root)
    }

    pub fn load(name: &str, len: u32, objects: &dyn Objects) -> Result<Root, Error> {
        Root::decode(name, &objects.get(&[whole(name, len)])?.concat())
    }

    /// The part of the run that it covers.
    pub fn span(&self) -> Span {
        let ends = self.volumes.first().zip(self.volumes.last());
        ends.map_or(Span::new(0, 0), |(first, last)| Span {
            start: first.span.start,
            end: last.span.end,
        })
    }

    pub fn stored_bytes(&self) -> u64 {
        self.volumes.iter().fold(0, |sum, volume| sum.saturating_add(volume.stored_bytes))
    }

    /// The segments that overlap `span`, which answer any query whose sources and sinks are all in it.
    pub fn open(&self, span: Span, objects: &dyn Objects) -> Result<Manifest, Error> {
        self.assemble(span, &objects.get(&self.reads(span))?)
    }

    /// All of them, in one round trip.
    pub fn load_volumes(&self, objects: &dyn Objects) -> Result<Vec<Volume>, Error> {
        let reads = Vec::from_iter(self.volumes.iter().map(|it| whole(&it.name, it.len)));
        let volumes = self.volumes.iter().zip(objects.get(&reads)?);
        let volumes =
            volumes.map(|(entry, bytes)| entry.decode(&bytes)).collect::<Result<Vec<_>, _>>()?;
        ensure(volumes.len() == reads.len(), "a volume is missing")?;
        Manifest::of(volumes.clone()).map(|_| volumes)
    }

    /// Lists all that the graph needs.
    pub fn describe(&self, objects: &dyn Objects) -> Result<StoredGraph, Error> {
        let ((root, bytes), volumes) = (self.encode(), self.load_volumes(objects)?);
        let parts = volumes.iter().flat_map(|it| it.segment_objects().chain(it.index_objects()));
        let descriptions = self.volumes.iter().map(|volume| volume.name.clone());
        Ok(StoredGraph {
            root_bytes: bytes.len() as u32,
            stored_bytes: self.stored_bytes() + bytes.len() as u64,
            objects: parts.chain(descriptions).chain([root.clone()]).collect(),
            root,
        })
    }

    /// What [`Root::open`] reads, for a caller that reads by itself.
    pub fn reads(&self, span: Span) -> Vec<Read> {
        self.overlapping(span).iter().map(|volume| whole(&volume.name, volume.len)).collect()
    }

    /// Takes the bytes of [`Root::reads`].
    pub fn assemble(&self, span: Span, volumes: &[Bytes]) -> Result<Manifest, Error> {
        let entries = self.overlapping(span);
        ensure(entries.len() == volumes.len(), "a volume is missing")?;
        let volumes = entries.iter().zip(volumes).map(|(entry, bytes)| entry.decode(bytes));
        let mut manifest = Manifest::of(volumes.collect::<Result<Vec<_>, _>>()?)?;
        let kept = overlapping(&manifest.segments, span, |segment| segment.span);
        manifest.segments.truncate(kept.end);
        manifest.segments.drain(..kept.start);
        Ok(manifest)
    }

    fn overlapping(&self, span: Span) -> &[VolumeEntry] {
        &self.volumes[overlapping(&self.volumes, span, |volume| volume.span)]
    }
}

/// The spans of the `items` follow one another. An empty one counts if it lies within `span`.
fn overlapping<T>(items: &[T], span: Span, span_of: fn(&T) -> Span) -> std::ops::Range<usize> {
    let is_before = |own: Span| own.start < span.start && own.end <= span.start;
    let first = items.partition_point(|item| is_before(span_of(item)));
    let has_begun = |own: Span| own.start < span.end || own.end <= span.end;
    first..first.max(items.partition_point(|item| has_begun(span_of(item))))
}

impl VolumeEntry {
    pub fn load(&self, objects: &dyn Objects) -> Result<Volume, Error> {
        let volume = self.load_draft(objects)?;
        Manifest::of([volume.clone()]).map(|_| volume)
    }

    /// It may have no buckets yet.
    pub(crate) fn load_draft(&self, objects: &dyn Objects) -> Result<Volume, Error> {
        self.decode(&objects.get(&[whole(&self.name, self.len)])?.concat())
    }

    fn decode(&self, bytes: &[u8]) -> Result<Volume, Error> {
        let volume: Volume = decode(VOLUME, &self.name, bytes)?;
        checks::segments(&volume.segments)?;
        let fits = (volume.span(), volume.segments.len()) == (self.span, self.segments as usize);
        ensure(fits, "a volume is not the one that is listed").map(|()| volume)
    }
}

impl Volume {
    /// Stores its description. Its segments and its index are stored already.
    pub fn store(&self, objects: &dyn Objects) -> Result<VolumeEntry, Error> {
        checks::segments(&self.segments)?;
        let (name, bytes) = encode(VOLUME, self);
        let len = u32::try_from(bytes.len()).map_err(|_| damaged("a volume is too large"))?;
        objects.put(&name, bytes)?;
        let folders =
            self.segments.iter().map(|segment| &segment.folder).chain(self.index.folders());
        let stored_bytes = u64::from(len) + folders.map(|folder| folder.bytes).sum::<u64>();
        let (span, segments) = (self.span(), self.segments.len() as u32);
        Ok(VolumeEntry { name, len, span, segments, stored_bytes })
    }

    pub fn span(&self) -> Span {
        let ends = self.segments.first().zip(self.segments.last());
        ends.map_or(Span::new(0, 0), |(first, last)| Span {
            start: first.span.start,
            end: last.span.end,
        })
    }

    /// The names of the objects that a merge makes needless.
    pub fn index_objects(&self) -> impl Iterator<Item = String> {
        self.index.folders().flat_map(Folder::names)
    }

    /// The names of the objects that a merged volume takes over.
    pub fn segment_objects(&self) -> impl Iterator<Item = String> {
        self.segments.iter().flat_map(|segment| segment.folder.names())
    }

    /// Its description as it would be stored, for tests that change that.
    pub fn to_bytes(&self) -> Vec<u8> {
        encode(VOLUME, self).1
    }
}

fn whole(name: &str, len: u32) -> Read {
    Read { name: name.to_owned(), offset: 0, len, is_shared: true }
}

fn encode(kind: &str, value: &impl Serialize) -> (String, Vec<u8>) {
    let bytes = [header(), serialize(value)].concat();
    (name_of(kind, &bytes), bytes)
}

fn decode<T: DeserializeOwned>(kind: &str, name: &str, bytes: &[u8]) -> Result<T, Error> {
    ensure(name_of(kind, bytes) == name, "a manifest fails its checksum")?;
    parse(bytes)
}

pub(crate) fn parse<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    let body = bytes.strip_prefix(&header()[..]);
    deserialize(body.ok_or_else(|| damaged("a manifest is of another version"))?)
}

fn name_of(kind: &str, bytes: &[u8]) -> String {
    format!("{:032x}/{kind}", u128::from_be_bytes(hash(bytes)))
}

fn header() -> Vec<u8> {
    [&MAGIC[..], &FORMAT_VERSION.to_le_bytes(), &RULES_VERSION.to_le_bytes()].concat()
}
