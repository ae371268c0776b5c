//! A recording whose hashes are all in order is refused, or else can be read in every way.
//!
//! The input is a manifest's body and then the chunks' contents, neither compressed nor hashed.
//! Where the manifest names a chunk, the input has a marker and the chunk's number. Otherwise every
//! mutation would stop at the first hash.

use std::{num::NonZero, ops::ControlFlow, sync::Arc};

use contrail_machine::InstructionCount;
use contrail_query::Selector;
use contrail_recording::{
    Chunk, ChunkHash, Error, MANIFEST_NAME, Options, Recording, Side, TrafficReader, record,
};
use contrail_testkit::Guest;
use futures::executor::block_on;
use object_store::{ObjectStoreExt, memory::InMemory};

use crate::{
    SEPARATOR,
    small_run::{keep_memory, take_memory},
    split,
};

const MARKER: &[u8] = b"@chunk";
/// As in `crates/engine/recording/FORMAT.md`.
const MANIFEST_HEADER: &[u8] = b"CONTRAIL\x05\0\0\0";
const CHUNK_HEADER: &[u8] = b"CTC\x01";
/// A manifest may truthfully claim a run of any length.
const MOST_INSTRUCTIONS: InstructionCount = InstructionCount(20_000);

pub(crate) fn run(input: &[u8]) -> bool {
    let store = Arc::new(InMemory::new());
    let put = |name: &str, bytes: Vec<u8>| {
        block_on(store.put(&name.into(), bytes.into())).expect("writing to memory");
    };
    let mut parts = split(input, SEPARATOR);
    let mut stretches = split(parts.next().unwrap_or_default(), MARKER);
    let store_chunk = |content: &[u8]| {
        let frame = zstd::bulk::compress(content, 1).expect("writing to memory");
        let stored = [CHUNK_HEADER, &frame].concat();
        let chunk = Chunk { hash: ChunkHash::of(&stored), size: stored.len() as u64 };
        put(&chunk.name(), stored);
        reference(chunk, content)
    };
    let references: Vec<Vec<u8>> = parts.map(store_chunk).collect();
    let mut body = stretches.next().unwrap_or_default().to_vec();
    for (&number, rest) in stretches.filter_map(<[u8]>::split_first) {
        body.extend(references.get(usize::from(number)).into_iter().flatten().chain(rest));
    }
    put(MANIFEST_NAME, [MANIFEST_HEADER, &body, blake3::hash(&body).as_bytes()].concat());
    block_on(Recording::open(store)).and_then(|recording| read(&recording)).is_ok()
}

pub(crate) fn samples() -> Vec<Vec<u8>> {
    (0..6).map(|seed| sample(&Guest::random(seed, 150))).collect()
}

/// Each way of reading is tried even if another fails, as separate commands would.
fn read(recording: &Recording) -> Result<(), Error> {
    let (everything, end) = (Selector::everything(), recording.facts().instructions);
    let mut outcomes = Vec::new();
    for side in [Side::Inputs, Side::Outputs] {
        outcomes.push(block_on(recording.extent(side, &everything)).map(drop));
        let mut bytes = recording.event_bytes(side);
        outcomes.push(recording.events(side, &everything).try_for_each(|event| {
            let event = event?;
            recording.event(side, event.number)?;
            recording.event_at(side, event.position)?;
            bytes.of(&event).map(drop)
        }));
    }
    for start in recording.checkpoints().into_iter().rev().take(2) {
        outcomes.push(recording.replay_from(start, take_memory()).and_then(|mut replay| {
            let outcome =
                replay.run(end.min(InstructionCount(start.0 + MOST_INSTRUCTIONS.0)), &mut ());
            keep_memory(replay.into_memory());
            outcome
        }));
    }
    if end <= MOST_INSTRUCTIONS {
        outcomes.push(recording.verify(NonZero::<usize>::MIN, &|_| ()));
    }
    outcomes.into_iter().collect()
}

fn sample(guest: &Guest) -> Vec<u8> {
    let store = Arc::new(InMemory::new());
    let mut traffic = TrafficReader::new(&guest.traffic[..]).expect("a random guest's is sound");
    let (options, go_on) = (Options::checkpoint_every(70), &mut |_| ControlFlow::Continue(()));
    let recording = record(store.clone(), &guest.elf, &mut traffic, &options, go_on);
    let get = |name: &str| {
        block_on(async { store.get(&name.into()).await?.bytes().await }).expect("just recorded")
    };
    let manifest = get(MANIFEST_NAME);
    let mut parts =
        vec![manifest[MANIFEST_HEADER.len()..manifest.len() - blake3::OUT_LEN].to_vec()];
    for (number, chunk) in (0..).zip(recording.expect("writing to memory").manifest().chunks()) {
        let frame = &get(&chunk.name())[CHUNK_HEADER.len()..];
        let content = zstd::decode_all(frame).expect("just recorded");
        let reference = reference(chunk, &content);
        let stretches: Vec<&[u8]> = split(&parts[0], &reference).collect();
        parts[0] = stretches.join(&[MARKER, &[number]].concat()[..]);
        parts.push(content);
    }
    parts.join(SEPARATOR)
}

/// How a manifest names a chunk.
fn reference(chunk: Chunk, content: &[u8]) -> Vec<u8> {
    postcard::to_stdvec(&(chunk, content.len() as u32)).expect("writing to memory")
}
