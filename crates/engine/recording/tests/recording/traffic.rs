//! Traffic files.

use std::sync::Arc;

use contrail_recording::{
    Message, Options, TrafficError, TrafficReader, TrafficWriter, record_in_memory,
};
use contrail_testkit::{conformance, echo_elf};
use object_store::memory::InMemory;

use crate::{message, noise, record_to};

fn write(messages: &[Message]) -> Result<Vec<u8>, TrafficError> {
    let mut writer = TrafficWriter::new(Vec::new())?;
    messages.iter().try_for_each(|message| writer.write(message))?;
    writer.finish()
}

fn read(file: &[u8]) -> Result<Vec<Message>, TrafficError> {
    let mut reader = TrafficReader::new(file)?;
    std::iter::from_fn(|| reader.read_message().transpose()).collect()
}

/// A good message of 3 bytes, and then this one.
fn file_ending_with(time: u64, channel: u32, len: u32, bytes: &[u8]) -> Vec<u8> {
    let good = write(&[message(5, 0, "abc")]).unwrap();
    [&good[..], &time.to_le_bytes(), &channel.to_le_bytes(), &len.to_le_bytes(), bytes].concat()
}

#[test]
fn the_conformance_files_are_read_and_written_back_unchanged() {
    for case in conformance::cases() {
        assert!(
            write(&read(&case.guest.traffic).unwrap()).unwrap() == case.guest.traffic,
            "{}",
            case.name
        );
    }
}

#[test]
fn a_file_and_a_generator_make_the_same_recording() {
    let messages =
        [message(1, 2, noise(0, 600_000)), message(1, 0, "x"), message(9, 7, noise(1, 1000))];
    let (elf, file, options) = (echo_elf(1000), write(&messages).unwrap(), Options::default());
    let mut reader = TrafficReader::new(&file[..]).unwrap();
    let from_file = record_to(Arc::new(InMemory::new()), &elf, &mut reader, &options).unwrap();
    assert_eq!(from_file.facts().inputs, 602);
    assert_eq!(from_file.id(), record_in_memory(&elf, messages, &options).unwrap().id());
}

#[test]
fn each_flaw_is_named_with_its_place() {
    let cases = [
        (file_ending_with(4, 0, 1, b"x"), "is earlier than the message before it"),
        (
            file_ending_with(5, u32::MAX - 1, 1, b"x"),
            "is on a channel reserved for the clock or for random bytes",
        ),
        (file_ending_with(5, 0, 0, b""), "is empty"),
        (file_ending_with(5, 0, u32::MAX, b"x"), "is cut short"),
        (file_ending_with(5, 0, 1, b"x")[..30].to_vec(), "is cut short in its header"),
    ];
    for (file, problem) in cases {
        let expected = format!("message 1 of the traffic, at byte 27, {problem}");
        assert_eq!(read(&file).unwrap_err().to_string(), expected);
    }
    for file in ["", "TRAFFIC", "TRAFFIC2"] {
        assert!(matches!(read(file.as_bytes()), Err(TrafficError::NotTraffic)));
    }
}

#[test]
fn writers_and_generators_are_held_to_the_same_rules() {
    let messages = [message(5, 0, "a"), message(4, 0, "b")];
    let from_writer = write(&messages).unwrap_err().to_string();
    let from_generator = record_in_memory(&echo_elf(8), messages, &Options::default()).unwrap_err();
    assert_eq!(from_generator.to_string(), from_writer);
}

#[test]
fn a_flaw_that_the_guest_never_reaches_is_still_an_error() {
    let file = file_ending_with(5, 0, 2, b"x");
    let mut traffic = TrafficReader::new(&file[..]).unwrap();
    // With no room in its buffer, this guest exits at once.
    let outcome =
        record_to(Arc::new(InMemory::new()), &echo_elf(0), &mut traffic, &Options::default());
    assert!(outcome.unwrap_err().to_string().ends_with("is cut short"));
}
