//! What is replayed is what was recorded, as judged by the test kit's own run of each guest.

use std::sync::Arc;

use contrail_machine::{Address, Event, InstructionCount, Machine, Memory, Observer};
use contrail_query::{Observed, Range, Selector};
use contrail_recording::{
    Error, Facts, MAX_CHUNK_BYTES, Options, Recording, RecordingId, Side, TrafficReader,
    record_in_memory,
};
use contrail_testkit::{Guest, conformance, echo_elf};
use object_store::{ObjectStoreExt, memory::InMemory};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::{message, noise, record_sample_to, record_to, replay_from, verify};

#[derive(Debug, Default, PartialEq)]
struct Transcript {
    events: Vec<(Side, Event, Vec<u8>)>,
    pauses: bool,
}

impl Observer for Transcript {
    fn input(&mut self, event: &Event, _buffer: Address, bytes: &[u8]) {
        self.events.push((Side::Inputs, *event, bytes.to_vec()));
    }

    fn output(&mut self, event: &Event, _buffer: Address, bytes: &[u8]) {
        self.events.push((Side::Outputs, *event, bytes.to_vec()));
    }

    fn wants_pause(&self) -> bool {
        self.pauses
    }
}

/// Records, and opens the result afresh.
fn record_guest(guest: &Guest, checkpoint_every: u64) -> Recording {
    let store = Arc::new(InMemory::new());
    let mut traffic = TrafficReader::new(&guest.traffic[..]).unwrap();
    record_to(
        store.clone(),
        &guest.elf,
        &mut traffic,
        &Options::checkpoint_every(checkpoint_every),
    )
    .unwrap();
    futures::executor::block_on(Recording::open(store)).unwrap()
}

fn assert_same_state(left: &Machine, right: &Machine) {
    assert_eq!(left.cpu, right.cpu);
    for &page in left.memory.used_pages().iter().chain(right.memory.used_pages()) {
        assert!(left.memory.page(page) == right.memory.page(page), "{page:?} differs");
    }
}

#[test]
fn conformance_cases_have_their_known_facts_and_verify() {
    for case in conformance::cases() {
        let facts: Facts =
            serde_json::from_slice(&std::fs::read(case.folder.join("facts.json")).unwrap())
                .unwrap();
        let recording = record_guest(&case.guest, facts.instructions.0 / 7);
        assert_eq!(recording.facts(), &facts, "{}", case.name);
        assert!(recording.checkpoints().iter().all(|&at| at < facts.instructions));
        verify(&recording).unwrap();
    }
}

#[test]
fn a_replay_from_anywhere_has_the_state_and_the_events_of_the_original_run() {
    let mut memory = Memory::new().unwrap();
    for seed in 0..300 {
        let mut random = StdRng::seed_from_u64(seed);
        let guest = Guest::random(seed, 3000);
        let every = [1, 2, 17, 500, u64::MAX][seed as usize % 5];
        let recording = record_guest(&guest, every);
        let end = recording.facts().instructions;
        let expected: Vec<_> = (0..end.0).step_by(every as usize).map(InstructionCount).collect();
        assert_eq!(recording.checkpoints(), expected, "seed {seed}");

        let at = InstructionCount(random.random_range(0..=end.0));
        let (mut machine, mut world) = guest.start();
        let Ok(_) = machine.run(at, &mut world, &mut ());
        let mut replay = recording.replay_from(at, memory).unwrap();
        assert_same_state(replay.machine(), &machine);

        let pauses = random.random();
        let [mut original, mut replayed] =
            [(); 2].map(|()| Transcript { pauses, ..Transcript::default() });
        while machine.cpu.instructions < end {
            let until = InstructionCount(machine.cpu.instructions.0 + random.random_range(1..400));
            let Ok(_) = machine.run(until, &mut world, &mut original);
            replay.run(until, &mut replayed).unwrap();
            if pauses {
                // A replay also notices the wish for a pause at each checkpoint.
                while replay.machine().cpu.instructions < machine.cpu.instructions {
                    replay.run(until, &mut replayed).unwrap();
                }
            }
            assert_same_state(replay.machine(), &machine);
        }
        assert_eq!(replayed, original, "seed {seed}");
        memory = replay.into_memory();
    }
}

/// Its zeros may be tainted, and a question about all of memory looks only at the pages in use.
#[test]
fn a_page_that_was_written_with_zeros_is_still_in_use_after_a_restore() {
    let mut traffic = b"TRAFFIC1".to_vec();
    traffic.extend([&[0; 12][..], &8_u32.to_le_bytes(), &[0; 8]].concat());
    let guest = Guest { elf: echo_elf(8), traffic };
    let recording = record_guest(&guest, 1);
    let last = *recording.checkpoints().last().unwrap();
    let (mut machine, mut world) = guest.start();
    let Ok(_) = machine.run(last, &mut world, &mut ());
    let replay = recording.replay_from(last, Memory::new().unwrap()).unwrap();
    assert_eq!(replay.machine().memory.used_pages(), machine.memory.used_pages());
}

#[test]
fn a_question_about_the_state_is_fitted_to_the_run_and_led_in_from_the_last_call() {
    for seed in 0..40 {
        let guest = Guest::random(seed, 3000);
        let (recording, history) = (record_guest(&guest, 500), guest.history());
        let at = InstructionCount(StdRng::seed_from_u64(seed).random_range(1..4000));
        let ask = |at| Observed::state(at, &[Range::only(5)], &[]);
        let (fitted, extent) =
            futures::executor::block_on(recording.fit(&ask(at))).unwrap().unwrap();

        let at = at.min(history.instructions);
        let calls = history.inputs.iter().chain(&history.outputs).map(|event| event.instruction);
        let lead_in = calls.filter(|&call| call < at).max().unwrap_or_default();
        assert_eq!(fitted, ask(at).with_lead_in(lead_in), "seed {seed}");
        assert_eq!((extent.span.end, extent.bytes), (at, 4), "seed {seed}");
    }
}

#[test]
fn the_index_holds_every_event_with_its_bytes() {
    for seed in 0..50 {
        let guest = Guest::random(seed, 3000);
        let (recording, mut original) = (record_guest(&guest, 400), Transcript::default());
        assert_eq!(guest.run(&mut original), (recording.facts().instructions, recording.end()));
        let mut stored = Vec::new();
        for side in [Side::Inputs, Side::Outputs] {
            let mut bytes = recording.event_bytes(side);
            for event in recording.events(side, &Selector::everything()).map(Result::unwrap) {
                stored.push((side, event, bytes.of(&event).unwrap().to_vec()));
            }
        }
        stored.sort_by_key(|(_, event, _)| event.instruction);
        assert_eq!(stored, original.events, "seed {seed}");
    }
}

/// The first message spans three chunks. The others change a part of the buffer that it fills, so
/// that chains of deltas form, reach their limit, and give way to new keys.
#[test]
fn events_and_checkpoints_larger_than_a_chunk_survive() {
    let sizes = [20 << 20, 9 << 20, 3, 2 << 20, 5 << 20, 1, 13 << 20, 100];
    let messages: Vec<_> =
        (0..).zip(sizes).map(|(seed, len)| message(seed, 0, noise(seed, len))).collect();
    let recording =
        record_in_memory(&echo_elf(32 << 20), messages.clone(), &Options::checkpoint_every(7))
            .unwrap();
    assert!(recording.manifest().chunks().iter().all(|chunk| chunk.size <= MAX_CHUNK_BYTES));
    assert!(recording.memory_needed() > 2 * (20 << 20), "the pages, and the longest input");
    verify(&recording).unwrap();

    // These share the unpacking of their keys, and each checks its state hash.
    std::thread::scope(|scope| {
        for at in recording.checkpoints().into_iter().step_by(3).take(8) {
            let recording = &recording;
            scope.spawn(move || replay_from(recording, at.0));
        }
    });

    let mut replayed = Transcript::default();
    replay_from(&recording, 0).run(InstructionCount(u64::MAX), &mut replayed).unwrap();
    let twice = messages.iter().flat_map(|message| [&message.bytes; 2]);
    assert!(replayed.events.iter().map(|(_, _, bytes)| bytes).eq(twice));
}

#[test]
fn a_small_change_to_a_large_heap_is_stored_as_a_small_checkpoint() {
    let heap = 4 << 20;
    let messages =
        (0..200).map(|seed| message(seed, 0, noise(seed, if seed == 0 { heap } else { 50 })));
    let recording =
        record_in_memory(&echo_elf(heap as u32), messages, &Options::checkpoint_every(10)).unwrap();
    assert!(recording.checkpoints().len() > 200);
    // The first message is stored as an input, as an output, and in one key.
    assert!(recording.manifest().stored_bytes() < 4 * heap as u64);
}

#[test]
fn a_run_of_no_instructions_is_a_recording() {
    let cases = conformance::cases();
    let recording =
        record_guest(&cases.iter().find(|case| case.name == "fault-at-once").unwrap().guest, 1);
    assert_eq!((recording.facts().instructions.0, recording.checkpoints()), (0, vec![]));
    replay_from(&recording, 0).run(InstructionCount(5), &mut ()).unwrap();
    let beyond = recording.replay_from(InstructionCount(1), Memory::new().unwrap());
    assert!(matches!(beyond, Err(Error::PastEnd(_))));
}

#[test]
fn the_identity_depends_on_the_run_and_the_options_alone() {
    let identity = |seed, every| record_guest(&Guest::random(seed, 5000), every).id();
    assert_eq!(identity(1, 100), identity(1, 100));
    assert_ne!(identity(1, 100), identity(1, 101));
    assert_ne!(identity(1, 100), identity(2, 100));

    let id = identity(1, 100);
    assert_eq!(id.to_string().parse(), Ok(id));
    assert_eq!(serde_json::to_string(&id).unwrap(), format!("\"{id}\""));
    assert!("abc".parse::<RecordingId>().is_err());
}

/// This is what an upload does. The runtime has one thread, which the blocking calls hold up.
#[tokio::test]
async fn the_manifest_and_its_chunks_are_a_whole_copy() {
    let (source, copy) = (Arc::new(InMemory::new()), Arc::new(InMemory::new()));
    let recording = record_sample_to(source.clone()).unwrap();
    let fetch = async |name: &str| source.get(&name.into()).await.unwrap().bytes().await.unwrap();
    let stored_manifest = fetch("manifest").await;
    for chunk in contrail_recording::Manifest::parse(&stored_manifest).unwrap().chunks() {
        let bytes = fetch(&chunk.name()).await;
        chunk.hash.verify(&bytes).unwrap();
        assert!(chunk.hash.verify(&bytes[1..]).is_err());
        copy.put(&chunk.name().into(), bytes.into()).await.unwrap();
    }
    copy.put(&"manifest".into(), stored_manifest.into()).await.unwrap();
    let opened = Recording::open(copy).await.unwrap();
    assert_eq!(opened.id(), recording.id());
    verify(&opened).unwrap();
}
