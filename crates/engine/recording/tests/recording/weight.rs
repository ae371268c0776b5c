//! What an open recording costs in memory.

use std::sync::Arc;

use contrail_machine::{End, Fault};
use contrail_recording::{Error, Messages, Options, Recording};
use contrail_testkit::padded_echo_elf;
use futures::executor::block_on;
use object_store::memory::InMemory;

use crate::{message, record_to, verify};

const PADDING_BYTES: usize = 64 << 20;
const LIMIT: u64 = 4 << 20;

fn open_within(elf: &[u8], limit: u64) -> Result<Recording, Error> {
    let (store, mut traffic) = (Arc::new(InMemory::new()), Messages::new([message(1, 1, "hi")]));
    record_to(store.clone(), elf, &mut traffic, &Options::checkpoint_every(5)).unwrap();
    block_on(Recording::open_within(store, limit))
}

#[test]
fn zeros_in_a_program_cost_no_memory_while_it_is_open_or_replayed() {
    let mut elf = padded_echo_elf(8, PADDING_BYTES, 0);
    *elf.last_mut().unwrap() = 1;
    let recording = open_within(&elf, 2 * LIMIT).unwrap();
    assert!(recording.memory_needed() < LIMIT, "{}", recording.memory_needed());
    assert!(recording.elf() == elf && recording.facts().output_bytes == 2);
    verify(&recording).unwrap();
}

#[test]
fn zeros_that_were_left_out_are_illegal_instructions_and_what_follows_them_runs() {
    const EBREAK: [u8; 4] = 0x0010_0073_u32.to_le_bytes();
    let mut elf = padded_echo_elf(8, 1 << 20, 0);
    let (len, start) = (elf.len(), u32::from_le_bytes(*elf[24..].first_chunk().unwrap()));
    elf[len - 4..].copy_from_slice(&EBREAK);
    let last_word = (len - 84 - 4) as u32;
    for (offset, fault) in
        [(1 << 19, Fault::Illegal), (last_word, Fault::Breakpoint), (last_word + 4, Fault::Fetch)]
    {
        elf[24..28].copy_from_slice(&(start + offset).to_le_bytes());
        assert_eq!(open_within(&elf, u64::MAX).unwrap().end(), End::Fault(fault));
    }
}

#[test]
fn a_program_that_is_small_only_when_compressed_is_weighed_and_refused() {
    // The file itself and the decoded program are each the first to be too much.
    for padding in [PADDING_BYTES, 2 << 20] {
        let elf = padded_echo_elf(8, padding, 0x13);
        let recording = open_within(&elf, u64::MAX).unwrap();
        assert!(recording.memory_bytes() > 2 * padding as u64);
        assert!(recording.memory_bytes() + recording.native_bytes() > 4 * padding as u64);
        assert!(matches!(open_within(&elf, LIMIT), Err(Error::TooLarge { limit: LIMIT, .. })));
    }
}
