//! Recording a run, storing it, and replaying any part of it: `FORMAT.md`.
//!
//! [`record`] runs a guest against some [`Traffic`] and writes to an object store. [`Recording`]
//! opens the result, and from it come a [`Replay`], the [`Events`] and their bytes.
//!
//! Stored bytes are not trusted. Each chunk is checked against its hash when it is read, and a
//! replay checks every event against the index and every checkpoint against its state hash.
//!
//! Functions that are not `async` may wait for the store, so they belong on plain threads.

mod buffers;
mod checkpoint;
mod chunk;
mod elf;
mod error;
mod events;
mod extent;
#[cfg(test)]
mod forgery;
mod index;
mod interim;
mod legend;
mod lineage;
mod manifest;
mod maps;
mod memo;
mod mending;
mod needle;
mod prefix;
mod recorder;
mod recording;
mod replay;
mod requester;
mod reserve;
mod search;
mod start;
mod state_hash;
mod storage;
mod stored_list;
mod stream;
mod stream_offsets;
mod tail;
mod terms;
mod time_span;
mod traffic;
mod unpacking;
mod uploader;
mod verify;
mod whole;
mod words;

pub use chunk::{Chunk, ChunkHash, MAX_CHUNK_BYTES, RecordingId, Stamp};
pub use error::Error;
pub use events::{EventBytes, Events, Outline, identities};
pub use extent::{Extent, PLANNING_BYTES_MAX};
pub use index::Side;
pub use interim::{INTERIM_NAME, WRITER_LOCK_NAME, may_have_writer};
pub use legend::{
    ARGUMENTS_CHANNEL, Addresses, CONTROL_CHANNEL, ChannelInfo, Connection, ENVIRONMENT_CHANNEL,
    FIRST_FILE_CHANNEL, FIRST_WRITTEN_FILE_CHANNEL, LONGEST_FILE_BY_LINES, Legend, Opening,
    OwnAddresses,
};
pub use lineage::Lineage;
pub use manifest::{
    Ending, Facts, MANIFEST_NAME, MAX_CLOCK_LEAD, MAX_MANIFEST_BYTES, Manifest, Sizes,
};
pub use maps::WriteMaps;
pub use needle::{Expression, Matching, Needle, StreamExpression, regular_expression};
pub use prefix::Prefix;
pub use recorder::{
    CHECKPOINT_INSTRUCTIONS, Cadence, LatestEvent, Listener, Notice, Options, Progress, Retention,
    RetentionOrder, Saving, Sequels, record, record_and_save, record_continuously,
    record_in_memory, record_service,
};
pub use recording::Recording;
pub use replay::Replay;
pub use requester::{InBulk, Rank, Requester};
pub use reserve::Reserve;
pub use search::{Hit, Search, TextPart, occurrences};
pub use start::Start;
pub use storage::{REQUESTS_TO_A_STORE, create_folder, existing_folder};
pub use stored_list::ChunkSet;
pub use stream_offsets::{PlacedEvent, StreamOffsets};
pub use traffic::{
    Message, Messages, PipedTraffic, Traffic, TrafficError, TrafficReader, TrafficWriter,
};
pub use uploader::kept_with_damage;
pub use verify::Check;
pub use whole::{Part, PartKind, WholeObjects};
pub use words::WordFilters;
