//! Memories of every kind of word go through the encoder and come back the same.

use std::sync::Arc;

use contrail_jit::Vectors;
use contrail_machine::{Address, Machine, Memory, PAGE_SIZE, Program};
use contrail_testkit::echo_elf;
use object_store::memory::InMemory;
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::{
    CheckpointEncoder, CheckpointWriter, Encoding, Flaw,
    reader::PageSink,
    snapshot::Snapshot,
    words::{Columns, read_segment, segments, write_segment},
};
use crate::{
    state_hash::StateHasher,
    storage::Storage,
    stream::{Stream, StreamReader, StreamWriter},
    tail::OpenChunks,
    uploader::{Slack, Uploader},
};

const HEAP: u32 = 0x100_0000;

fn machine() -> Machine {
    Machine::new(Arc::new(Program::load(&echo_elf(8)).unwrap()), Memory::new().unwrap())
}

/// Each page gets its own mix of kinds and its own density, so that any window may run out first.
fn scribble(memory: &mut Memory, pages: u32, random: &mut StdRng) {
    for page in 0..pages {
        let density = [0.0, 0.0, 0.002, 0.1, 0.9, 1.0][random.random_range(0..6)];
        let (favourite, loyalty) = (random.random_range(0..6), random.random_range(0.0..1.5));
        if random.random_ratio(1, 5) {
            continue;
        }
        let bytes = memory.write(Address(HEAP + page * PAGE_SIZE as u32), PAGE_SIZE as u32);
        for word in bytes.unwrap().as_chunks_mut().0 {
            if random.random_bool(density) {
                let is_loyal = random.random_range(0.0..1.0) < loyalty;
                let (kind, any) = (random.random_range(0..6), random.random::<u32>());
                let edge = [0xffff, 0x1_0000, (1 << 29) - 4, 1 << 29, !0][any as usize % 5];
                let values = [0, any >> 16, any >> 5 << 2, any & 0x7f7f_7f7f, any, edge];
                *word = values[if is_loyal { favourite } else { kind }].to_le_bytes();
            }
        }
    }
}

/// The pages of a checkpoint, without the registers.
fn encode(encoder: &mut CheckpointEncoder, machine: &Machine, is_key: bool) -> Vec<u8> {
    let mut stored = Vec::new();
    encoder.encode(machine, is_key, |bytes| stored.extend(bytes));
    stored.split_off(1 + usize::from(stored[0]))
}

fn apply(stored: &[u8], is_key: bool, memory: &mut Memory, vectors: Vectors) -> Result<(), Flaw> {
    let storage = Storage::new(Arc::new(InMemory::new()));
    let (uploader, mut writer) =
        (&mut Uploader::new(&storage, None, Slack::NONE), StreamWriter::default());
    writer.write(stored, uploader);
    let stream = Stream::from_draft(&writer.draft(OpenChunks::End, uploader))?;
    let reader = &mut StreamReader::new(&storage, &stream, "a checkpoint");
    reader.seek(0..u64::MAX);
    let sink = &mut PageSink::new(memory, is_key, usize::MAX);
    while reader.offset() < stream.len() {
        read_segment(reader, sink, vectors)?;
    }
    Ok(())
}

#[track_caller]
fn assert_same(restored: &Memory, original: &Memory) {
    assert_eq!(restored.used_pages().len(), original.used_pages().len());
    for &page in original.used_pages() {
        assert!(restored.page(page) == original.page(page), "{page:?}");
    }
}

#[test]
fn keys_and_deltas_of_any_words_are_restored_exactly() {
    // The last has several segments, and several batches.
    for (seed, pages) in (0..20).map(|seed| (seed, 1 + seed as u32 * 9)).chain([(20, 11_000)]) {
        let random = &mut StdRng::seed_from_u64(seed);
        let (mut original, mut restored) = (machine(), [machine(), machine()]);
        let encoder = &mut CheckpointEncoder::after(&original, Encoding::Words);
        for is_key in [false, true, false] {
            scribble(&mut original.memory, pages, random);
            let stored = encode(encoder, &original, is_key);
            for (restored, vectors) in restored.iter_mut().zip([Vectors::PORTABLE, Vectors::best()])
            {
                assert!(
                    apply(&stored, is_key, &mut restored.memory, vectors).is_ok(),
                    "seed {seed}"
                );
                assert_same(&restored.memory, &original.memory);
            }
        }
    }
}

/// A recording's ID, and the mending of its chunks, depend on that.
#[test]
fn the_stored_bytes_do_not_depend_on_the_number_of_threads() {
    let (before, mut after) = (machine(), machine());
    scribble(&mut after.memory, 7000, &mut StdRng::seed_from_u64(1));
    let changed = after.memory.take_changed_pages();
    let stored = |parts: Vec<Columns>| {
        let mut stored = Vec::<u8>::new();
        for (range, _) in segments(&parts) {
            write_segment(&parts[range], &mut |bytes| stored.extend(bytes));
        }
        stored
    };
    let with_threads = |threads| {
        let mut snapshot = Snapshot::with_threads(&before.memory, threads);
        let delta = snapshot.catch_up(&after.memory, &changed, &mut StateHasher::default(), !0);
        [delta.unwrap(), snapshot.whole(&after.memory, &changed)].map(stored)
    };
    let alone = with_threads(1);
    assert!([2, 5].into_iter().all(|threads| with_threads(threads) == alone));
}

#[test]
fn no_damage_to_a_segment_makes_its_reader_panic() {
    let (mut original, random) = (machine(), &mut StdRng::seed_from_u64(2));
    let encoder = &mut CheckpointEncoder::after(&original, Encoding::Words);
    scribble(&mut original.memory, 24, random);
    let (sound, mut restored, mut refused) = (encode(encoder, &original, true), machine(), 0);
    for round in 0..600 {
        let mut stored = sound.clone();
        // The counts, the pages and the tags come first.
        let start = random.random_range(0..[20, 300, 4000][round % 3]);
        let len = random.random_range(1..[2, 2000][round % 2]);
        stored[start..start + len].fill([0xff, 0x55, 0xaa, 0, 1][round % 5]);
        restored = Machine::new(restored.program().clone(), restored.memory);
        let vectors = if round % 7 < 3 { Vectors::PORTABLE } else { Vectors::best() };
        refused += u32::from(apply(&stored, round % 4 < 2, &mut restored.memory, vectors).is_err());
    }
    assert!(refused > 400, "only {refused} were refused");
}

#[test]
fn saves_between_checkpoints_have_the_right_hash_and_change_no_checkpoint() {
    let storage = Storage::new(Arc::new(InMemory::new()));
    let uploader = &mut Uploader::new(&storage, None, Slack::NONE);
    let [with_saves, without] = [true, false].map(|has_saves| {
        let (mut machine, random) = (machine(), &mut StdRng::seed_from_u64(1));
        let mut writer = CheckpointWriter::new(machine.program().clone()).unwrap();
        for turn in 1..=9 {
            machine.cpu.instructions.0 += 1;
            scribble(&mut machine.memory, 20, random);
            // This page differs at each save, and is the same again at each checkpoint.
            machine.memory.write(Address(2 * HEAP), 1).unwrap()[0] = turn % 3;
            if turn % 3 == 0 {
                writer.write(&mut machine, true, uploader);
            } else if has_saves {
                let (.., hash) = writer.draft(&mut machine, OpenChunks::Copy, uploader);
                assert_eq!(hash, StateHasher::new(&machine.memory).hash(&machine.cpu));
            }
        }
        let (checkpoints, stream, hash) = writer.draft(&mut machine, OpenChunks::End, uploader);
        let chunks = Vec::from_iter(stream.iter().map(|ticket| ticket.wait().unwrap().chunk));
        (Vec::from_iter(checkpoints.iter().map(|checkpoint| checkpoint.state)), chunks, hash)
    });
    assert_eq!(with_saves, without);
}
