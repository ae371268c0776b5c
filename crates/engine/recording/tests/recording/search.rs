//! Searching by content, against a plain filter over all events.

use contrail_machine::Position;
use contrail_query::{Range, Selector, Term};
use contrail_recording::{Options, Recording, Side, record_in_memory};
use contrail_testkit::echo_elf;

use crate::{message, noise};

const CHUNK_BYTES: u64 = 8 << 20;

fn check(recording: &Recording, term: Term, text: &[u8]) -> usize {
    let (selector, side) = (Selector { terms: vec![term] }, Side::Outputs);
    let mut bytes = recording.event_bytes(side);
    let mut expected: Vec<_> = recording.events(side, &selector).map(Result::unwrap).collect();
    expected.retain(|event| memchr::memmem::find(bytes.of(event).unwrap(), text).is_some());
    let found: Vec<_> = recording.search(side, &selector, text).map(Result::unwrap).collect();
    assert!(found == expected, "{text:?}: {} of {}", found.len(), expected.len());
    found.len()
}

#[test]
fn a_text_is_found_across_the_ends_of_chunks_but_not_of_events() {
    let messages = (0..300_000).map(|n| message(n, n as u32 % 3, noise(n, 61)));
    let recording = record_in_memory(&echo_elf(64), messages, &Options::default()).unwrap();
    let text_at = |position: u64, len: u32| {
        recording.event_bytes(Side::Outputs).read(Position(position), len).unwrap().to_vec()
    };
    for before in 0..=8 {
        assert_eq!(check(&recording, Term::EVERYTHING, &text_at(CHUNK_BYTES - before, 8)), 1);
    }
    assert_eq!(check(&recording, Term::EVERYTHING, &text_at(61 * 299_999, 61)), 1);
    assert_eq!(check(&recording, Term::EVERYTHING, &text_at(61 * 200_000 - 4, 8)), 0);

    // One byte is in a fifth of the events, which is more than a scan returns at once.
    assert!(check(&recording, Term::EVERYTHING, b"x") > 60_000);
    assert_eq!(check(&recording, Term::EVERYTHING, b""), 300_000);
    let late = Range { first: 280_000, last: 290_000 };
    let term = Term { channels: Range::only(1), time: late, ..Term::EVERYTHING };
    assert!(check(&recording, term, b"x") > 500);
}

#[test]
fn an_event_of_many_chunks_is_found_once() {
    let long = b"ab".repeat(CHUNK_BYTES as usize + 100);
    let messages = [message(0, 0, "b"), message(1, 0, long), message(2, 0, "aba")];
    let recording = record_in_memory(&echo_elf(20 << 20), messages, &Options::default()).unwrap();
    assert_eq!(check(&recording, Term::EVERYTHING, b"aba"), 2);
}
