//! What marking and watching add to plain replay. Each has a table, which `r12` points to, and asks
//! its [`Hook`](crate::run::Hook) only when the table does not settle the matter.
//!
//! Nearby accesses from one base are dealt with together, before the first of them. A block that has
//! begun runs to its end, natively or not, so only a fault can leave a mark without its store.

use std::ops::Range;

use contrail_machine::{LINE_SIZE, LineBytes, Register};
use dynasmrt::{DynamicLabel, DynasmApi, DynasmLabelApi};

use super::{
    Compiler, R12, RAX, RCX,
    guards::access,
    operands::{Arithmetic, Opcode, Place},
};
use crate::{liveness::Liveness, marks::Cache, watch};

/// Accesses of one block from one base, which lie within 64 bytes.
struct Group {
    base: Register,
    offsets: Range<i32>,
    /// A bit for each of those offsets that is accessed.
    bytes: u64,
    is_one_access: bool,
}

const LINE_BITS: i8 = LINE_SIZE.ilog2() as i8;

impl Compiler<'_> {
    /// Guards the present store and the nearby ones, and marks their bytes.
    pub(super) fn mark_stores(&mut self, block_end: usize) {
        let Some(group) = self.take_group(block_end, |_, is_store, _| is_store) else { return };
        self.open_lines(&group);
        self.guards.note_writable(group.base, group.offsets);
        let runs = Vec::from_iter(LineBytes { line: 0, mask: group.bytes }.runs());
        if runs.iter().any(|run| run.len() >= 16) {
            emit!(self; pcmpeqd xmm0, xmm0);
        }
        for run in runs {
            let width = 1 << run.len().min(16).ilog2();
            for start in run.clone().step_by(width as usize) {
                let mark = Cache::MARKS + start.min(run.end - width) as i32;
                match width {
                    1 => emit!(self; mov BYTE [r12 + rdx + mark], -1),
                    2 => emit!(self; mov WORD [r12 + rdx + mark], -1),
                    4 => emit!(self; mov DWORD [r12 + rdx + mark], -1),
                    8 => emit!(self; mov QWORD [r12 + rdx + mark], -1),
                    _ => emit!(self; movups [r12 + rdx + mark], xmm0),
                }
            }
        }
    }

    /// Stops if the present access, or one beside it, is of a watched byte. Its guard has passed.
    pub(super) fn watch_accesses(&mut self, liveness: &Liveness, block_end: usize) {
        let listing = self.listing;
        // With a gap in a group, the code could stop again and again for a byte that nobody touches.
        let group = self.take_group(block_end, |index, is_store, leaves_gap| {
            let live = liveness.after(listing, index).all;
            !leaves_gap && (is_store || live >> listing.instructions[index].rd.index() & 1 == 1)
        });
        let Some(Group { base, offsets, is_one_access, .. }) = group else { return };
        let flag = if is_one_access { watch::NEAR_ONE_ACCESS } else { watch::NEAR_A_GROUP };
        // A group may begin below the address that was guarded, but its line still has a flag.
        self.address_into(RAX, base, offsets.start);
        let [ask, allowed] = self.ask_hook(base, offsets);
        emit!(self; shr eax, LINE_BITS; test BYTE [r12 + rax], flag as i8; jnz =>ask; =>allowed);
    }

    /// Its arguments are the hook's context, `eax` and `ecx`. It keeps `rdx`, and says "equal" if the
    /// hook refuses.
    pub(super) fn hook_routine(&mut self) {
        // The prologue's six pushes, two return addresses and eight more keep the stack aligned.
        emit!(self
            ; .align 64
            ; ->ask_hook:
            ; sub rsp, 8
            ; push rdx; push rsi; push rdi; push r8; push r9; push r10; push r11
            ; mov rdi, [rbp + field!(hook.context)]
            ; mov esi, eax
            ; mov edx, ecx
            ; call QWORD [rbp + field!(hook.allows)]
            ; pop r11; pop r10; pop r9; pop r8; pop rdi; pop rsi; pop rdx
            ; pop rcx
            ; test al, al
            ; ret
        );
    }

    /// The group that begins with the present access, unless that is in an earlier one or is not wanted.
    /// `is_wanted` is given an access's index, whether it stores, and whether it would leave a gap.
    fn take_group(
        &mut self,
        block_end: usize,
        is_wanted: impl Fn(usize, bool, bool) -> bool,
    ) -> Option<Group> {
        let (base, mut members) = (self.listing.instructions[self.index].rs1, Vec::new());
        let mut offsets = access(&self.listing.instructions[self.index])?.1;
        for (distance, index) in (self.index..block_end).take(u64::BITS as usize).enumerate() {
            let later = &self.listing.instructions[index];
            let is_free = later.rs1 == base && self.guards.grouped >> distance & 1 == 0;
            if let Some((is_store, more)) = access(later).filter(|_| is_free) {
                let wider = offsets.start.min(more.start)..offsets.end.max(more.end);
                let leaves_gap = wider.len() > offsets.len() + more.len();
                if wider.len() <= LINE_SIZE && is_wanted(index, is_store, leaves_gap) {
                    self.guards.grouped |= 1 << distance;
                    offsets = wider;
                    members.push(more);
                }
            }
            if members.is_empty() || later.rd == base {
                break;
            }
        }
        let bits = |one: &Range<i32>| ((1 << one.len()) - 1) << (one.start - offsets.start);
        let bytes = members.iter().map(bits).reduce(|all: u64, more| all | more)?;
        Some(Group { base, offsets, bytes, is_one_access: members.len() == 1 })
    }

    /// Leaves in `edx` the place of the group's start among the marks. One store seldom spans two
    /// lines, so one comparison asks whether all of it lies in an open line.
    fn open_lines(&mut self, Group { base, offsets, is_one_access, .. }: &Group) {
        let [miss, open] = self.ask_hook(*base, offsets.clone());
        self.address_into(RAX, *base, offsets.start);
        emit!(self; movzx edx, ax; mov ecx, edx);
        self.test_tag(if *is_one_access { offsets.len() } else { 1 }, miss);
        if !is_one_access {
            self.address_into(RAX, *base, offsets.end - 1);
            emit!(self; movzx ecx, ax);
            self.test_tag(1, miss);
        }
        emit!(self; =>open);
    }

    /// Jumps unless `len` bytes from the address in `eax` lie in one open line. `ecx` has its lower half.
    fn test_tag(&mut self, len: usize, miss: DynamicLabel) {
        emit!(self; shr ecx, LINE_BITS);
        let tag = Place::indexed(R12, RCX, 4, Cache::TAGS);
        self.apply(Opcode::IntoRegister(Arithmetic::Subtract), RAX, tag);
        self.apply_constant(Arithmetic::Compare, Place::Register(RAX), (LINE_SIZE - len) as i32);
        emit!(self; ja =>miss);
    }

    /// A detour that stops unless the hook allows these offsets.
    fn ask_hook(&mut self, base: Register, offsets: Range<i32>) -> [DynamicLabel; 2] {
        let stop = self.stop();
        self.detour(move |this| {
            this.address_into(RAX, base, offsets.start);
            emit!(this; mov ecx, offsets.len() as i32; call ->ask_hook; je =>stop);
        })
    }
}
