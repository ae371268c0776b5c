//! Reruns of guests that make the machine's calls themselves. Those of the kit are tried in `contrail-cli`.

use std::sync::Arc;

use contrail_api::{Big, Rerun, RerunEnd};
use contrail_machine::{Channel, End, Fault, InstructionCount, Memory, Time};
use contrail_recording::{Message, Options, Recording, TrafficReader, record_in_memory};
use contrail_rerun::{Changes, Destination, Error, Replacement, rerun};
use contrail_testkit::{Guest, echo_elf};
use object_store::memory::InMemory;
use proptest::prelude::*;

fn options() -> Options {
    Options::checkpoint_every(700)
}

/// Also checks that recording the rerun changes nothing, and that the new recording replays.
fn recorded_rerun(recording: &Recording, changes: &Changes) -> (Rerun, Recording) {
    let store = Arc::new(InMemory::new());
    let destination = Destination { store: store.clone(), options: options() };
    let found = rerun(recording, changes, Some(destination), &mut drop).unwrap();
    assert_eq!(found, rerun(recording, changes, None, &mut drop).unwrap());
    let new = Recording::open_blocking(store, 4).unwrap();
    let mut replay = new.replay_from(InstructionCount(0), Memory::new().unwrap()).unwrap();
    replay.run_plainly(new.facts().instructions, &mut ()).unwrap();
    (found, new)
}

fn messages_of(guest: &Guest) -> Vec<Message> {
    let mut traffic = TrafficReader::new(&guest.traffic[..]).unwrap();
    std::iter::from_fn(|| traffic.read_message().unwrap()).collect()
}

/// Two clients take turns.
fn echoes(texts: &[&str]) -> Recording {
    let message = |(text, place): (&&str, u32)| Message {
        time: Time(place.into()),
        channel: Channel(7 + place % 2),
        bytes: text.as_bytes().into(),
    };
    record_in_memory(&echo_elf(64), texts.iter().zip(0..).map(message), &options()).unwrap()
}

fn replacing(old: &str, new: &str, input: Option<u64>) -> Changes {
    let replacements = vec![Replacement { old: old.into(), new: new.into(), input }];
    Changes { replacements, ..Changes::default() }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn with_no_change_the_same_recording_is_made(seed: u64) {
        let guest = Guest::random(seed, 5000);
        let recording = record_in_memory(&guest.elf, messages_of(&guest), &options()).unwrap();
        let (found, new) = recorded_rerun(&recording, &Changes::default());
        prop_assert_eq!(new.id(), recording.id());
        prop_assert_eq!((found.differences, found.divergence), (vec![], None));

        // Another file is not known to be the same program.
        let program = Some([&guest.elf[..], b"\0"].concat().into());
        let (found, new) = recorded_rerun(&recording, &Changes { program, ..Changes::default() });
        prop_assert_eq!(new.facts(), recording.facts());
        prop_assert_eq!((found.differences, found.divergence), (vec![], None));
    }

    #[test]
    fn any_other_program_gives_a_sound_recording_and_differs_if_its_bytes_do(seeds: [u64; 2]) {
        let [old, other] = seeds.map(|seed| Guest::random(seed, 3000));
        let recording = record_in_memory(&old.elf, messages_of(&old), &options()).unwrap();
        let changes =
            Changes { program: Some(other.elf.into()), instructions: Some(100_000), ..Changes::default() };
        let (found, new) = recorded_rerun(&recording, &changes);
        if found.end != RerunEnd::OverBudget && new.facts().output_bytes != recording.facts().output_bytes {
            prop_assert!(!found.differences.is_empty());
        }
    }
}

#[test]
fn only_the_replies_to_changed_inputs_differ() {
    let recording = echoes(&["rate 1300", "rate 12", "sum", "rate 1300 1300", "end"]);
    let (found, new) = recorded_rerun(&recording, &replacing("1300", "13", None));
    assert_eq!(new.id(), echoes(&["rate 13", "rate 12", "sum", "rate 13 13", "end"]).id());
    assert_eq!(
        (found.replies, found.differing.replies, &found.replaced[..]),
        (Big(5), Big(2), &[Big(2)][..])
    );
    let inputs = Vec::from_iter(found.differences.iter().map(|it| it.input.unwrap().0));
    assert_eq!((inputs, found.divergence), (vec![0, 3], None));
    let first = &found.differences[0];
    assert_eq!([&first.removed, &first.added], [&["rate 1300"], &["rate 13"]]);

    let found = recorded_rerun(&recording, &replacing("1300", "13", Some(3))).0;
    assert_eq!(found.differences.len(), 1);
}

#[test]
fn a_missing_reply_is_blamed_on_its_own_request_though_the_next_is_the_same() {
    let recording = echoes(&["ping", "pong", "ping", "pong", "ping"]);
    let found = recorded_rerun(&recording, &replacing("ping", "", Some(2))).0;
    let [missing] = &found.differences[..] else { panic!("{found:?}") };
    assert_eq!(
        (missing.input, missing.recorded_output, missing.new_output),
        (Some(Big(2)), Some(Big(2)), None)
    );
}

#[test]
fn how_a_reply_is_cut_into_outputs_does_not_matter() {
    let recording = echoes(&["a long request", "another one"]);
    let changes = Changes { program: Some(echo_elf(3).into()), ..Changes::default() };
    let found = recorded_rerun(&recording, &changes).0;
    assert_eq!(found.differences, []);
    assert_eq!(found.divergence.unwrap().call, "takes a message");
}

#[test]
fn a_rerun_that_passes_its_budget_is_saved_and_claims_nothing_of_the_rest() {
    let recording = echoes(&["one", "two", "three", "four"]);
    let instructions = recording.facts().instructions.0 / 2;
    let (found, new) = recorded_rerun(
        &recording,
        &Changes { instructions: Some(instructions), ..Changes::default() },
    );
    assert_eq!(
        (found.end, found.instructions, found.differences),
        (RerunEnd::OverBudget, Big(instructions), vec![])
    );
    assert_eq!(new.end(), End::Fault(Fault::Stopped));
}

#[test]
fn mistaken_changes_are_refused() {
    let recording = echoes(&["one"]);
    for (changes, reason) in [
        (replacing("", "x", None), "is empty"),
        (replacing("o", "x", Some(1)), "no input 1"),
        (Changes { program: Some("#!/bin/sh".into()), ..Changes::default() }, "is no guest"),
        (Changes { files: vec![("a".into(), "b".into())], ..Changes::default() }, "has no files"),
    ] {
        let outcome = rerun(&recording, &changes, None, &mut drop);
        assert!(
            matches!(&outcome, Err(Error::Refused(said)) if said.contains(reason)),
            "{outcome:?}"
        );
    }
}
