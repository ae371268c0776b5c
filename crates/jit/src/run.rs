//! Entering and leaving native code. All of the crate's `unsafe` is here.

#![expect(unsafe_code, reason = "running generated code is what this crate is for")]

use std::ptr;

use contrail_epoch::{Lanes, RawShadow, RawTracker, RecentUnion, Tag};
use contrail_machine::{Address, Cpu, InstructionCount, Memory, RawMemory};

use crate::{analysis::State, listing::Listing, x64::Code};

/// Everything that native code reads or writes, apart from what this points to.
#[repr(C, align(16))]
pub(crate) struct Frame<'a, 'b> {
    pub(crate) registers: [u32; 32],
    pub(crate) pc: u32,
    /// 1 if it left by a jump that it has no code for, and 0 if it stopped before `pc`.
    pub(crate) jumped: u32,
    /// How many more instructions it may run.
    pub(crate) allowance: u64,
    pub(crate) memory: RawMemory,
    pub(crate) jump_table: *const usize,

    // The rest is only for logging.
    pub(crate) shadow: RawShadow,
    /// Where the parents of tag 0 would be, if all tags were unions.
    pub(crate) unions: *mut [Tag; 2],
    pub(crate) recent_unions: *mut RecentUnion,
    pub(crate) next_union: Tag,
    /// Unions from this one on are likely to be in the processor's cache.
    pub(crate) first_warm_union: Tag,
    pub(crate) scratch: [u32; 4],
    pub(crate) tracker: Option<&'a mut RawTracker<'b>>,
    pub(crate) tags: AlignedTags,
}

#[repr(C, align(16))]
pub(crate) struct AlignedTags([Lanes; 32]);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Exit {
    /// The next instruction is for the interpreter.
    Stopped,
    Jumped,
}

/// The log is given room for a whole turn beforehand, so that adding to it needs no check. The
/// worst instructions unite the four lanes of two registers, or of one and then four more pairs.
const LOGGING_TURN: u64 = 1 << 15;
const MOST_UNIONS_PER_INSTRUCTION: usize = 7;
const WARM_UNIONS: usize = 4096;

pub(crate) fn plainly(
    code: &Code,
    block: usize,
    cpu: &mut Cpu,
    memory: &mut Memory,
    until: InstructionCount,
) -> Exit {
    assert!(!code.logs());
    let mut frame = Frame::new(code, cpu, memory, until);
    // SAFETY: code that does not log uses only the fields that `Frame::new` fills.
    unsafe { frame.run(code, block, cpu) }
}

/// The registers' tags should have the shapes that the block assumes.
pub(crate) fn logging(
    code: &Code,
    listing: &Listing,
    block: usize,
    cpu: &mut Cpu,
    memory: &mut Memory,
    until: InstructionCount,
    tracker: &mut RawTracker<'_>,
) -> Exit {
    let mut frame = Frame::new(code, cpu, memory, until);
    frame.allowance = frame.allowance.min(LOGGING_TURN);
    let unions = tracker.unions();
    unions.reserve(frame.allowance as usize * MOST_UNIONS_PER_INSTRUCTION);
    let tag_of = |index: usize| Tag(Tag::FIRST_UNION.0 + index as u32);
    assert!(unions.len() < (u32::MAX - Tag::FIRST_UNION.0) as usize / 2, "the log was not tidied");
    frame.next_union = tag_of(unions.len());
    frame.first_warm_union = tag_of(unions.len().saturating_sub(WARM_UNIONS));
    frame.unions = unions.as_mut_ptr().wrapping_sub(Tag::FIRST_UNION.0 as usize);
    frame.recent_unions = tracker.recent_unions().as_mut_ptr();
    frame.shadow = tracker.shadow();
    frame.tags.0 = *tracker.registers();
    frame.tracker = Some(tracker);

    // SAFETY: the fields for logging are filled from `tracker`, which is borrowed throughout. The
    // log has room for all that the allowance can add, and every union's tag is within the log.
    let exit = unsafe { frame.run(code, block, cpu) };

    let Frame { tags, next_union, .. } = frame;
    // SAFETY: native code wrote each entry that it counted, within the room reserved above.
    unsafe { tracker.unions().set_len((next_union.0 - Tag::FIRST_UNION.0) as usize) };
    let state = match (exit, listing.index_of(cpu.pc.0)) {
        (Exit::Stopped, Some(index)) => code.analysis().before(index),
        _ => &State::ANY,
    };
    *tracker.registers() = tags.0;
    state.spell_out(tracker.registers());
    exit
}

/// Called by native code for an address in memory whose line has no shadow yet.
pub(crate) extern "C" fn touch_line(frame: &mut Frame<'_, '_>, address: u32) -> u32 {
    let tracker = frame.tracker.as_mut().expect("only code that logs has a shadow");
    let entry = tracker.touch(Address(address));
    frame.shadow = tracker.shadow();
    entry
}

impl Frame<'_, '_> {
    fn new(code: &Code, cpu: &Cpu, memory: &mut Memory, until: InstructionCount) -> Self {
        let mut registers = cpu.registers;
        registers[0] = 0;
        Frame {
            registers,
            pc: cpu.pc.0,
            jumped: 0,
            allowance: until.0.saturating_sub(cpu.instructions.0),
            memory: memory.raw(),
            jump_table: code.jump_table().as_ptr(),
            shadow: RawShadow { directory: ptr::null(), tags: ptr::null_mut() },
            unions: ptr::null_mut(),
            recent_unions: ptr::null_mut(),
            next_union: Tag::CLEAN,
            first_warm_union: Tag::CLEAN,
            scratch: [0; 4],
            tracker: None,
            tags: AlignedTags([[Tag::CLEAN; 4]; 32]),
        }
    }

    /// # Safety
    ///
    /// Every pointer that `code` uses must be filled, and what it points to not used meanwhile.
    unsafe fn run(&mut self, code: &Code, block: usize, cpu: &mut Cpu) -> Exit {
        let allowance = self.allowance;
        // SAFETY: `Code` exists only on hosts that can run it, and this is the address of its
        // prologue, which keeps the C calling convention and jumps to its second argument.
        let enter: unsafe extern "C" fn(&mut Self, *const u8) =
            unsafe { std::mem::transmute(code.prologue()) };
        // SAFETY: the code checks every guest address before using it in memory or in the shadow,
        // and every indirect jump against its table. The caller vouches for the pointers.
        unsafe { enter(self, code.block(block)) };
        cpu.registers = self.registers;
        cpu.pc = Address(self.pc);
        cpu.instructions.0 += allowance - self.allowance;
        if self.jumped == 1 { Exit::Jumped } else { Exit::Stopped }
    }
}
