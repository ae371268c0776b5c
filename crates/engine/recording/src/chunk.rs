//! Chunks: the immutable, compressed objects that hold everything but the manifest.

use std::{fmt, str::FromStr};

use contrail_machine::InstructionCount;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Error;

/// The most that a chunk holds once unpacked. Smaller chunks would lengthen the manifest, and
/// larger ones would make a worker fetch more that lies outside its epoch.
pub(crate) const MAX_CONTENT_BYTES: usize = 8 << 20;
/// The most that a chunk takes in the store, with room for contents that do not compress.
pub const MAX_CHUNK_BYTES: u64 = MAX_CONTENT_BYTES as u64 + (128 << 10);

const HEADER: [u8; 4] = *b"CTC\x01";
/// A stamp's instruction count follows these.
const LASTING_HEADER: [u8; 4] = *b"CTC\x02";
const COPY_HEADER: [u8; 4] = *b"CTC\x03";

macro_rules! hash_name {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub [u8; 32]);

        impl $name {
            pub fn of(stored: &[u8]) -> $name {
                $name(blake3::hash(stored).into())
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.pad(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }

        impl FromStr for $name {
            type Err = String;

            fn from_str(text: &str) -> Result<$name, String> {
                let bytes = hex::FromHex::from_hex(text);
                bytes.map($name).map_err(|_| format!("{text:?} is not 64 hexadecimal digits"))
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    serializer.collect_str(self)
                } else {
                    self.0.serialize(serializer)
                }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<$name, D::Error> {
                if deserializer.is_human_readable() {
                    String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
                } else {
                    Deserialize::deserialize(deserializer).map($name)
                }
            }
        }
    };
}

hash_name! {
    /// The BLAKE3 hash of a manifest, and so of everything in the recording.
    RecordingId
}
hash_name! {
    /// The BLAKE3 hash of a chunk as it is stored.
    ChunkHash
}

/// A chunk as the store sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Chunk {
    pub hash: ChunkHash,
    pub size: u64,
}

/// How hard zstd works on a chunk. `journal/checkpoint-encoding.md` has the gains.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) enum Level {
    /// That of every chunk up to format 4.
    Quick = 1,
    /// A recorder must keep up with a guest that does little but send and receive.
    #[default]
    Usual = 2,
    /// For checkpoints, which are most of what a cold query reads.
    Tight = 3,
}

/// Ties a chunk to its place in a run that is saved as it goes.
///
/// Chunks are named by their bytes, and a store has no conditional deletes. So a late delete of an old
/// chunk would take a new one with the same contents, if stamps did not give the two different names.
/// The chunks before a run's first checkpoint need none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stamp {
    /// It was written after the length that ends at this moment, and before the next.
    Lasting(InstructionCount),
    /// It is part of the tail of the one length that ends here.
    Copy(InstructionCount),
}

impl Stamp {
    /// So many of a chunk's first bytes hold its stamp.
    pub const BYTES: usize = HEADER.len() + size_of::<u64>();

    pub fn of(stored: &[u8]) -> Option<Stamp> {
        let (header, rest) = stored.split_first_chunk()?;
        let moment = InstructionCount(u64::from_le_bytes(*rest.first_chunk()?));
        match *header {
            LASTING_HEADER => Some(Stamp::Lasting(moment)),
            COPY_HEADER => Some(Stamp::Copy(moment)),
            _ => None,
        }
    }

    pub fn moment(self) -> InstructionCount {
        let (Stamp::Lasting(moment) | Stamp::Copy(moment)) = self;
        moment
    }

    fn to_stored(self) -> Vec<u8> {
        let header = if matches!(self, Stamp::Copy(_)) { COPY_HEADER } else { LASTING_HEADER };
        [&header[..], &self.moment().0.to_le_bytes()].concat()
    }
}

impl RecordingId {
    /// Commands take this many first digits for the whole. Fewer might be a slip of the hand.
    pub const DIGITS_MIN: usize = 6;

    pub fn may_begin_with(text: &str) -> bool {
        (RecordingId::DIGITS_MIN..=64).contains(&text.len())
            && text.bytes().all(|digit| matches!(digit, b'0'..=b'9' | b'a'..=b'f'))
    }
}

impl ChunkHash {
    /// The object's name, below the root of the recording.
    pub fn name(self) -> String {
        format!("chunks/{self}")
    }

    pub fn verify(self, stored: &[u8]) -> Result<(), Error> {
        if ChunkHash::of(stored) != self {
            return Err(Error::damaged(self.name(), "does not match its hash"));
        }
        Ok(())
    }
}

impl Chunk {
    pub fn name(&self) -> String {
        self.hash.name()
    }

    pub(crate) fn pack(
        content: &[u8],
        stamp: Option<Stamp>,
        level: Level,
    ) -> Result<(Chunk, Vec<u8>), Error> {
        assert!(content.len() <= MAX_CONTENT_BYTES, "writers cut their chunks at the limit");
        let mut stored = header(stamp);
        let header_bytes = stored.len() as u64;
        stored.reserve_exact(zstd::zstd_safe::compress_bound(content.len()));
        let mut frame = std::io::Cursor::new(&mut stored);
        frame.set_position(header_bytes);
        zstd::bulk::Compressor::new(level as i32)
            .and_then(|mut compressor| compressor.compress_to_buffer(content, &mut frame))
            .map_err(Error::host)?;
        // A store in memory keeps the whole allocation.
        stored.shrink_to_fit();
        Ok((Chunk { hash: ChunkHash::of(&stored), size: stored.len() as u64 }, stored))
    }

    /// The unstamped chunk `stored`, as it would have been packed with `stamp`.
    pub(crate) fn restamp(stored: &[u8], stamp: Option<Stamp>) -> Vec<u8> {
        [&header(stamp), &stored[HEADER.len()..]].concat()
    }

    /// Replaces `content` with the chunk's, which must be `len` bytes long.
    pub(crate) fn unpack(
        &self,
        stored: &[u8],
        len: u32,
        content: &mut Vec<u8>,
    ) -> Result<(), Error> {
        self.hash.verify(stored)?;
        let frame = (stored.strip_prefix(&HEADER))
            .or_else(|| Stamp::of(stored).map(|_| &stored[Stamp::BYTES..]))
            .ok_or_else(|| Error::damaged(self.name(), "is not a chunk of this format version"))?;
        content.clear();
        content.reserve_exact(len as usize);
        match zstd::bulk::Decompressor::new()
            .map_err(Error::host)?
            .decompress_to_buffer(frame, content)
        {
            Ok(found) if found == len as usize => Ok(()),
            _ => Err(Error::damaged(self.name(), format!("does not unpack to {len} bytes"))),
        }
    }
}

fn header(stamp: Option<Stamp>) -> Vec<u8> {
    stamp.map_or(HEADER.to_vec(), Stamp::to_stored)
}
