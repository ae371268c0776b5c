//! An ELF file can have millions of segments. They must cost what they are charged, and slow no look-up.

use contrail_machine::{Address, LoadError, PAGE_SIZE, Program};
use object::elf::{EM_RISCV, ET_EXEC, PF_X, PN_XNUM, PT_LOAD};
use peak_alloc::PeakAlloc;

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

const SEGMENTS: u32 = 1 << 20;
const START: u32 = 0x10000;

/// Each segment has two words of memory, and loads the file's first `file_bytes`.
fn elf(file_bytes: u32, flags_of: impl Fn(u32) -> u32) -> Vec<u8> {
    let halves = |low: u16, high: u16| u32::from(low) | u32::from(high) << 16;
    let identity = [u32::from_le_bytes(*b"\x7fELF"), 0x01_01_01, 0, 0];
    let header = [halves(ET_EXEC, EM_RISCV), 1, START, 92, 52, 0];
    let sizes = [halves(52, 32), halves(PN_XNUM, 40), 1];
    // The count is too large for the header, and so the first section has it.
    let section = [0, 0, 0, 0, 0, 0, 0, SEGMENTS, 0, 0];
    let segments = (0..SEGMENTS)
        .flat_map(|number| [PT_LOAD, 0, START + 8 * number, 0, file_bytes, 8, flags_of(number), 4]);
    let words = [&identity[..], &header, &sizes, &section].concat().into_iter().chain(segments);
    words.flat_map(u32::to_le_bytes).collect()
}

#[test]
fn loading_very_many_segments_keeps_to_its_limit() {
    for file_bytes in [0, 1, 8] {
        let file = elf(file_bytes, |_| PF_X);
        for limit in [1 << 20, Program::load(&file).unwrap().memory_bytes()] {
            let before = HEAP.current_usage();
            HEAP.reset_peak_usage();
            let outcome = Program::load_within(&file, limit).map(drop);
            let peak = HEAP.peak_usage().saturating_sub(before) as u64;
            assert!(matches!(outcome, Ok(()) | Err(LoadError::TooHeavy(_))), "{outcome:?}");
            assert!(peak <= limit, "it took {peak} bytes within a limit of {limit}");
        }
    }
}

/// To look through all the segments for each instruction would take hours.
#[test]
fn every_instruction_of_very_many_segments_is_found_at_its_address() {
    let is_code = |number: u32| number % 3 != 1 && number >= PAGE_SIZE as u32 / 8;
    let program = Program::load(&elf(8, |number| if is_code(number) { PF_X } else { 0 })).unwrap();
    let mut instructions = program.code().flat_map(|(_, code)| code);
    for address in (START..START + 8 * SEGMENTS).step_by(4).map(Address) {
        let is_code = is_code((address.0 - START) / 8);
        assert_eq!(program.instruction_at(address).is_some(), is_code);
        assert_eq!(program.is_read_only(address), address.0 >= START + PAGE_SIZE as u32);
        if is_code {
            assert_eq!(program.address_of(instructions.next().unwrap()), address);
        }
    }
}
