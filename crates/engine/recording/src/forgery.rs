//! Recordings whose hashes are all in order but whose contents lie, as a faulty recorder or an
//! attacker would make them. Each must end in an error, or be harmless.

use std::{ops::ControlFlow, sync::Arc};

use contrail_machine::{Channel, End, Event, Fault, InstructionCount, Memory, Position, Time};
use contrail_query::Selector;
use contrail_testkit::{Guest, echo_elf, random_query};
use futures::executor::block_on;
use object_store::memory::InMemory;
use rand::{Rng, SeedableRng, rngs::StdRng};
use sha2::{Digest, Sha256};

use crate::{
    Chunk, Error, MANIFEST_NAME, Manifest, Message, Options, Recording, RecordingId, Replay, Side,
    TrafficReader, TrafficWriter,
    checkpoint::Encoding,
    chunk::Level,
    index::{Block, IndexWriter, Summary},
    manifest::{Contents, FORMAT_VERSION, Log, seal},
    record,
    storage::Storage,
    stream::{Piece, Stream},
    tail::OpenChunks,
    uploader::{Slack, Uploader},
};

struct Forger {
    original: Recording,
    store: Arc<InMemory>,
    contents: Contents,
}

impl Forger {
    fn new(guest: &Guest) -> Forger {
        let store = Arc::new(InMemory::new());
        let mut traffic = TrafficReader::new(&guest.traffic[..]).unwrap();
        let options =
            Options { map_instructions: 50.try_into().ok(), ..Options::checkpoint_every(200) };
        let original = record(store.clone(), &guest.elf, &mut traffic, &options, &mut |_| {
            ControlFlow::Continue(())
        })
        .unwrap();
        Forger { contents: original.contents().clone(), original, store }
    }

    fn put(&self, name: &str, bytes: Vec<u8>) {
        use object_store::ObjectStoreExt;

        crate::storage::block_on(self.storage().store.put(&name.into(), bytes.into())).unwrap();
    }

    fn storage(&self) -> &Storage {
        self.original.storage()
    }

    fn edit_piece(&self, piece: Piece, edit: impl FnOnce(&mut Vec<u8>)) -> Piece {
        let mut content = Vec::new();
        let stored = self.storage().fetch(piece.chunk).wait().unwrap();
        piece.chunk.unpack(&stored, piece.len, &mut content).unwrap();
        edit(&mut content);
        let (chunk, stored) = Chunk::pack(&content, None, Level::Quick).unwrap();
        self.put(&chunk.name(), stored);
        Piece { chunk, len: content.len() as u32 }
    }

    fn edit_stream(
        &mut self,
        pick: fn(&mut Contents) -> &mut Stream,
        edit: impl FnOnce(&mut Vec<u8>),
    ) {
        let mut pieces = pick(&mut self.contents).pieces().to_vec();
        if let Some(first) = pieces.first_mut() {
            *first = self.edit_piece(*first, edit);
        }
        *pick(&mut self.contents) = pieces.into();
    }

    /// Writes a well-formed index of outputs that did not happen so.
    fn edit_outputs(&mut self, edit: impl FnOnce(&mut [Event])) {
        let events = self.original.events(Side::Outputs, &Selector::everything());
        let mut events: Vec<_> = events.map(Result::unwrap).collect();
        edit(&mut events);
        let (mut uploader, mut index) =
            (Uploader::new(self.storage(), None, Slack::NONE), IndexWriter::default());
        events.iter().for_each(|event| index.write(event, &mut uploader));
        self.contents.outputs.index =
            Block::from_draft(&index.draft(OpenChunks::End, &mut uploader)).unwrap();
    }

    fn input_summary(&mut self) -> &mut Summary {
        &mut Arc::make_mut(&mut self.contents.inputs.index)[0].summary
    }

    fn open(&self, manifest: Vec<u8>) -> Result<Recording, Error> {
        self.put(MANIFEST_NAME, manifest);
        block_on(Recording::open(self.store.clone()))
    }
}

fn verify(recording: &Recording) -> Result<(), Error> {
    recording.verify(std::num::NonZero::<usize>::MIN, &|_| ())
}

fn echo() -> Guest {
    let mut traffic = TrafficWriter::new(Vec::new()).unwrap();
    for number in 0..100 {
        let (time, channel) = (Time(number), Channel(number as u32 % 4));
        traffic.write(&Message { time, channel, bytes: vec![number as u8; 5] }).unwrap();
    }
    Guest { elf: echo_elf(8), traffic: traffic.finish().unwrap() }
}

#[track_caller]
fn check_found(
    expected: &str,
    forge: impl FnOnce(&mut Forger),
    read: fn(&Recording) -> Result<(), Error>,
) {
    let mut forger = Forger::new(&echo());
    read(&forger.original).unwrap();
    forge(&mut forger);
    let outcome = forger.open(forger.contents.encode()).and_then(|recording| read(&recording));
    let error = outcome.unwrap_err();
    assert!(error.to_string().contains(expected) && !error.is_transient(), "{error}");
}

/// An ordinary replay, from the first checkpoint after the start, must find the lie.
#[track_caller]
fn check(expected: &str, forge: impl FnOnce(&mut Forger)) {
    check_found(expected, forge, |recording| {
        let mut replay = recording.replay_from(InstructionCount(200), Memory::new().unwrap())?;
        let first = replay.run(InstructionCount(u64::MAX), &mut ());
        let again = replay.run(InstructionCount(u64::MAX), &mut ());
        assert_eq!(format!("{first:?}"), format!("{again:?}"), "an outcome is final");
        first
    });
}

#[test]
fn a_wrong_state_is_found() {
    check("at instruction 200 does not match its state hash", |forger| {
        forger.contents.checkpoints[0].state.0[0] ^= 1
    });
    check("diverged from the recording at instruction 600: registers or memory", |forger| {
        forger.contents.checkpoints[2].state.0[0] ^= 1
    });
    check("registers or memory", |forger| forger.contents.final_state.0[0] ^= 1);
    check("registers or memory", |forger| {
        forger.edit_stream(|contents| &mut contents.inputs.bytes, |bytes| bytes[499] ^= 1)
    });
    check("more pages than the manifest allows", |forger| forger.contents.pages = 1);
}

#[test]
fn a_wrong_ending_is_found() {
    check("does not end as was recorded", |forger| forger.contents.end = End::Exit { code: 9 });
    check("does not end as was recorded", |forger| {
        forger.contents.instructions.0 -= 2;
        forger.contents.end = End::Fault(Fault::Illegal);
    });
    check("the run ends, but", |forger| forger.contents.instructions.0 += 1);
}

#[test]
fn a_wrong_index_is_found() {
    let edits: [fn(&mut [Event]); 4] = [
        |events| events[50].instruction.0 -= 1,
        |events| events[50].instruction.0 += 1,
        |events| events[50].channel.0 ^= 1,
        |events| (events[50].len, events[51].len) = (4, 6),
    ];
    for edit in edits {
        check("output 50 is not the recorded output 50", |forger| forger.edit_outputs(edit));
    }
}

/// An extent trusts the summaries, so one that hides events would lose a part of an answer.
#[test]
fn a_summary_that_hides_events_is_found() {
    let edits: [fn(&mut Summary); 4] = [
        |summary| summary.channels[0].as_mut().unwrap().last -= 1,
        |summary| summary.times.last -= 1,
        |summary| summary.longest += 1,
        |summary| summary.instructions.last -= 1,
    ];
    for edit in edits {
        check("do not fit the manifest", |forger| edit(forger.input_summary()));
    }
    check("cannot have happened", |forger| forger.input_summary().longest -= 1);
}

/// A scout passes over whatever a map does not list.
#[test]
fn a_map_that_hides_a_write_is_found_on_any_level() {
    // A tile of the echo guest's one line ends with its mask, and then its parts.
    let [mask, parts] = [10, 2].map(|from_end| {
        move |bytes: &mut Vec<u8>| {
            let len = bytes.len();
            let byte = bytes[len - from_end..].iter_mut().find(|byte| **byte != 0).unwrap();
            *byte &= *byte - 1;
        }
    });
    for (place, span) in [(3, "150..200"), (16, "0..800")] {
        for edit in [mask, parts] {
            let forge = |forger: &mut Forger| {
                let piece = forger.edit_piece(forger.contents.maps.tiles[place].piece, edit);
                forger.contents.maps.tiles[place].piece = piece;
            };
            check_found(&format!("map of instructions {span} lacks a write"), forge, verify);
        }
    }
    let cannot_be = "write maps that the run cannot have";
    check(cannot_be, |forger| forger.contents.maps.instructions *= 2);
    check(cannot_be, |forger| forger.contents.maps.instructions = 0);
    check(cannot_be, |forger| forger.contents.maps.tiles[0].first_line = 1);
}

#[test]
fn verifying_finds_what_no_query_reads() {
    let flip_output = |forger: &mut Forger| {
        forger.edit_stream(|contents| &mut contents.outputs.bytes, |bytes| bytes[7] ^= 1);
        let mut reader = forger.open(forger.contents.encode()).unwrap().event_bytes(Side::Outputs);
        let outputs = reader.read(Position(0), 500).unwrap();
        forger.contents.output_sha256 = Sha256::digest(outputs).into();
    };
    check_found("output 1 differs from the stored one", flip_output, verify);
    check_found("wrong SHA-256", |forger| forger.contents.output_sha256[0] ^= 1, verify);
    let flip_last_checkpoint = |forger: &mut Forger| {
        forger
            .edit_stream(|contents| &mut contents.states, |bytes| *bytes.last_mut().unwrap() ^= 1);
    };
    check_found("does not match its state hash", flip_last_checkpoint, verify);
}

#[test]
fn a_manifest_cannot_ask_for_unbounded_work_or_memory() {
    let repeat = |stream: &mut Stream, len, count| {
        *stream = vec![Piece { len, ..stream.pieces()[0] }; count].into();
    };
    check("impossible size", |forger| repeat(&mut forger.contents.states, u32::MAX, 1));
    check("too large a program", |forger| repeat(&mut forger.contents.program, 1 << 20, 1000));
    check("does not unpack to 5 bytes", |forger| repeat(&mut forger.contents.program, 5, 1));
    check("too many deltas", |forger| {
        repeat(&mut forger.contents.states, 1 << 20, 8000);
        forger.contents.checkpoints.last_mut().unwrap().end = 1 << 32;
    });
    check("cannot have happened", |forger| forger.input_summary().longest = u32::MAX);
    check("impossible number", |forger| forger.contents.instructions.0 = u64::MAX);
}

/// A planner loops over the instructions, and a timeline over the events, before any is replayed.
#[test]
fn a_manifest_cannot_claim_more_than_its_chunks_could_hold() {
    type Forgery = fn(&mut Forger);
    let forgeries: [(&str, Forgery); 9] = [
        ("impossible number", |forger| forger.contents.instructions.0 = 1 << 62),
        ("too far apart", |forger| forger.contents.instructions.0 = 1 << 40),
        ("too far apart", |forger| {
            forger.contents.instructions.0 += 1 << 40;
            forger.contents.checkpoints.iter_mut().for_each(|each| each.instructions.0 += 1 << 40);
        }),
        ("checkpoint of an impossible size", |forger| forger.contents.checkpoints[0].end = 1),
        ("belong to no checkpoint", |forger| {
            forger.contents.states = vec![forger.contents.states.pieces()[0]; 1000].into();
        }),
        ("impossible size", |forger| {
            let piece = Piece { len: 8 << 20, ..forger.contents.program.pieces()[0] };
            forger.contents.program = vec![piece].into();
        }),
        ("cannot have happened", |forger| forger.input_summary().numbers.last = 200_000),
        ("cannot have happened", |forger| forger.input_summary().longest = 1),
        ("fewer pages than its program", |forger| {
            let checkpoints = Vec::new();
            let Contents { outputs, .. } = forger.contents.clone();
            let inputs = Log { index: [].into(), bytes: Vec::new().into() };
            let states = Vec::new().into();
            forger.contents = Contents {
                pages: 0,
                checkpoints,
                states,
                inputs,
                outputs,
                ..forger.contents.clone()
            };
        }),
    ];
    let accepted = forgeries.into_iter().enumerate().filter_map(|(place, (expected, forge))| {
        let mut forger = Forger::new(&echo());
        forge(&mut forger);
        let refusal = forger.open(forger.contents.encode()).err().map(|error| error.to_string());
        (!refusal.as_ref().is_some_and(|text| text.contains(expected))).then_some((place, refusal))
    });
    assert_eq!(accepted.collect::<Vec<_>>(), []);
}

/// Memory is set aside for a replay by the manifest's count of pages.
#[test]
fn a_replay_stops_as_soon_as_it_passes_the_pages_of_its_manifest() {
    // lui t0, 1; then for ever: sub sp, sp, t0; sw t0, 0(sp). It faults on reaching its own code.
    let mut elf = echo_elf(1);
    let words: [u32; 4] = [0x0000_12b7, 0x4051_0133, 0x0051_2023, 0xff9f_f06f];
    elf[84..100].copy_from_slice(words.map(u32::to_le_bytes).as_flattened());
    let mut forger = Forger::new(&echo());
    forger.edit_stream(|contents| &mut contents.program, |bytes| *bytes = elf);
    let nothing = Log { index: [].into(), bytes: Vec::new().into() };
    let Contents { instructions, checkpoints, states, inputs, outputs, .. } = &mut forger.contents;
    (instructions.0, *checkpoints, *states) = (30_000, Vec::new(), Vec::new().into());
    (*inputs, *outputs) = (nothing.clone(), nothing);

    let recording = forger.open(forger.contents.encode()).unwrap();
    let mut replay = recording.replay_from(InstructionCount(0), Memory::new().unwrap()).unwrap();
    let error = replay.run_plainly(InstructionCount(u64::MAX), &mut ()).unwrap_err();
    assert!(error.to_string().contains("more memory than was recorded"), "{error}");
    assert_eq!(replay.machine().memory.used_pages().len(), forger.contents.pages as usize + 1);
}

/// Overwrites a few bytes, often with ones that make a varint very large.
fn mutate(bytes: &mut [u8], random: &mut StdRng) {
    let start = random.random_range(0..bytes.len());
    let (len, large) = (random.random_range(1..10), random.random_ratio(1, 4));
    for byte in bytes[start..].iter_mut().take(if large { len } else { 1 }) {
        *byte = if large { 0xff } else { *byte ^ 1 << random.random_range(0..8) };
    }
}

#[test]
fn no_mutation_of_any_part_makes_a_reader_panic() {
    let (mut refused, mut memory) = (0, None);
    for seed in 0..3000 {
        let (guest, random) = (Guest::random(seed % 40, 1000), &mut StdRng::seed_from_u64(seed));
        let mut forger = Forger::new(&guest);
        match seed % 7 {
            0 => forger.edit_stream(|contents| &mut contents.states, |bytes| mutate(bytes, random)),
            1 if !forger.contents.inputs.index.is_empty() => {
                let piece = forger.contents.inputs.index[0].piece;
                let piece = forger.edit_piece(piece, |bytes| mutate(bytes, random));
                Arc::make_mut(&mut forger.contents.inputs.index)[0].piece = piece;
            }
            _ => (),
        }
        let mut body = forger.contents.body();
        if seed % 7 > 1 {
            mutate(&mut body, random);
        }
        let outcome = forger.open(seal(FORMAT_VERSION, &body)).and_then(|recording| {
            let selector = random_query(seed, &guest.history()).sources;
            let at =
                InstructionCount(random.random_range(0..1000)).min(recording.facts().instructions);
            let replay =
                recording.replay_from(at, memory.take().unwrap_or_else(|| Memory::new().unwrap()));
            memory = replay.ok().map(Replay::into_memory);
            let extent = block_on(recording.extent(Side::Inputs, &selector));
            let events: Result<Vec<_>, _> = recording.events(Side::Inputs, &selector).collect();
            assert!(recording.memory_needed() < 5 << 30);
            verify(&recording).and(extent).and(events)
        });
        refused += u32::from(outcome.is_err());
    }
    assert!(refused > 2700, "only {refused} were refused");
}

#[test]
fn a_length_whose_clock_has_a_lead_continues_those_with_less_of_one() {
    let mut contents = Forger::new(&echo()).contents;
    (contents.end, contents.instructions.0) = (End::Fault(Fault::CutShort), 5000);
    for (encoding, versions) in [(Encoding::Lines, [3, 4, 4]), (Encoding::Words, [5; 3])] {
        let parse = |clock_lead| {
            Manifest::parse(&Contents { clock_lead, encoding, ..contents.clone() }.encode())
        };
        let later = parse(30).unwrap();
        for (clock_lead, version) in [0, 7, 30].into_iter().zip(versions) {
            let earlier = parse(clock_lead).unwrap();
            assert_eq!((earlier.facts().clock_lead, earlier.version), (clock_lead, version));
            assert_eq!(later.truncated(&earlier.prefix().unwrap()).unwrap(), earlier.stored()[..]);
        }
        assert!(parse(crate::MAX_CLOCK_LEAD + 1).is_err());
    }
}

/// Summaries of the longer length serve the shorter, so it must not change how that one replays.
#[test]
fn a_length_that_adds_anything_before_the_end_of_the_last_does_not_continue_it() {
    let parse = |contents: &Contents| Manifest::parse(&contents.encode()).unwrap();
    let mut honest = Forger::new(&echo()).contents;
    (honest.end, honest.instructions.0) = (End::Fault(Fault::CutShort), 5000);
    honest.checkpoints.iter_mut().for_each(|checkpoint| checkpoint.input_position = Position(0));
    let longer = parse(&Contents { instructions: InstructionCount(6000), ..honest.clone() });
    let continues = |cut: fn(&mut Contents)| {
        let mut earlier = honest.clone();
        cut(&mut earlier);
        let earlier = parse(&earlier);
        let prefix = earlier.prefix().unwrap();
        assert_eq!(RecordingId::of(&longer.truncated(&prefix).unwrap()), earlier.id());
        longer.continues_lists(earlier.id(), &prefix)
    };
    fn empty() -> Log {
        Log { index: Arc::new([]), bytes: Vec::new().into() }
    }
    assert!(continues(|_| ()));
    assert!(!continues(|earlier| earlier.outputs = empty()));
    assert!(!continues(|earlier| _ = earlier.checkpoints.pop()));
    assert!(!continues(|earlier| earlier.inputs = empty()));
}

/// The same goes for the chunks that take the place of a length's last ones.
#[test]
fn a_length_that_changes_the_tail_of_the_last_does_not_continue_it() {
    const MESSAGES_SAVED: usize = 98;
    /// Just before the `recv` of the next message.
    const END: InstructionCount = InstructionCount(14 * MESSAGES_SAVED as u64 + 5);
    let continues = |forge: fn(&mut Forger)| {
        let mut forger = Forger::new(&echo());
        let mut earlier = forger.contents.clone();
        for (side, log) in
            [(Side::Inputs, &mut earlier.inputs), (Side::Outputs, &mut earlier.outputs)]
        {
            let (mut uploader, mut index) =
                (Uploader::new(forger.storage(), None, Slack::NONE), IndexWriter::default());
            for event in forger.original.events(side, &Selector::everything()).take(MESSAGES_SAVED)
            {
                index.write(&event.unwrap(), &mut uploader);
            }
            let blocks = index.draft(OpenChunks::Copy, &mut uploader);
            log.index = Block::from_draft(&blocks).unwrap();
            let shorten = |bytes: &mut Vec<u8>| bytes.truncate(5 * MESSAGES_SAVED);
            log.bytes = vec![forger.edit_piece(log.bytes.pieces()[0], shorten)].into();
        }
        (earlier.end, earlier.instructions) = (End::Fault(Fault::CutShort), END);
        earlier.checkpoints.retain(|checkpoint| checkpoint.instructions < END);
        earlier.maps.tiles.truncate(20);
        let listed = earlier.checkpoints.last().unwrap().end as usize;
        let states = forger.edit_piece(earlier.states.pieces()[0], |bytes| bytes.truncate(listed));
        earlier.states = vec![states].into();
        let earlier = Manifest::parse(&earlier.encode()).unwrap();

        forge(&mut forger);
        let later = Manifest::parse(&forger.contents.encode()).unwrap();
        block_on(later.continues(earlier.id(), &earlier.prefix().unwrap(), forger.store)).unwrap()
    };
    assert!(continues(|_| ()));
    assert!(!continues(
        |forger| forger.edit_stream(|all| &mut all.inputs.bytes, |bytes| bytes[0] ^= 1)
    ));
    assert!(!continues(
        |forger| forger.edit_stream(|all| &mut all.outputs.bytes, |bytes| bytes[0] ^= 1)
    ));
    assert!(!continues(|forger| forger.edit_stream(|all| &mut all.states, |bytes| bytes[0] ^= 1)));
    assert!(!continues(|forger| forger.edit_outputs(|events| events[9].channel = Channel(77))));
    assert!(!continues(|forger| {
        forger.edit_outputs(|events| events[MESSAGES_SAVED].instruction.0 = END.0 - 1);
    }));
}
