//! Section 1 of `docs/spec/questions.md`, on a guest whose answers are plain to see.

use contrail_machine::{LoadError, Program};
use contrail_query::{Policy, Query, canonical_text};
use contrail_testkit::{Guest, LOOK_UP_CODE, LOOK_UP_TABLE, look_up_elf};

fn guest(ranges: &[[u32; 2]]) -> Guest {
    let message = [&0_u64.to_le_bytes()[..], &[7, 0, 0, 0, 1, 0, 0, 0, 5]].concat();
    let guest = Guest { elf: look_up_elf(), traffic: [&b"TRAFFIC1"[..], &message].concat() };
    guest.with_look_ups(&Vec::from_iter(ranges.iter().map(|&[first, end]| first..end)))
}

fn flows(guest: &Guest, policy: Policy) -> bool {
    let query = Query { policy, ..Query::default() };
    let answer = canonical_text(&contrail_oracle::rows(&query, |pass| _ = guest.run(pass)));
    assert!(["", "0\t0\n"].contains(&&*answer), "{answer}");
    !answer.is_empty()
}

#[test]
fn a_load_is_followed_if_its_own_first_byte_or_the_first_that_it_reads_is_declared() {
    let (load, entry) = (LOOK_UP_CODE, LOOK_UP_TABLE + 5);
    for (ranges, expected) in [
        (&[][..], false),
        (&[[load, load + 1]], true),
        (&[[load + 1, entry], [0, load], [entry + 1, u32::MAX]], false),
        (&[[entry, entry + 1]], true),
        (&[[entry, entry], [entry + 1, entry - 1]], false),
        (&[[entry - 2, entry - 1], [entry - 3, entry + 1]], true),
    ] {
        let guest = guest(ranges);
        assert_eq!(flows(&guest, Policy::Table), expected, "{ranges:x?}");
        assert!(!flows(&guest, Policy::Data) && flows(&guest, Policy::Index));
    }
}

#[test]
fn damaged_sections_declare_nothing_and_too_many_ranges_are_refused() {
    let mut damaged = guest(&[[0, u32::MAX]]);
    damaged.elf.pop();
    assert!(!flows(&damaged, Policy::Table));
    assert!(Program::load(&guest(&[[0, 1]; 4096]).elf).is_ok());
    let refusal = Program::load(&guest(&[[0, 1]; 4097]).elf);
    assert!(matches!(refusal, Err(LoadError::TooManyLookUps)));
}
