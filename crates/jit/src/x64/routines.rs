//! The code that all blocks share. A routine keeps every register but the scratch ones, and of
//! those it keeps `xmm4` too, unless it says otherwise.

use contrail_epoch::{RecentUnion, Tag};
use dynasmrt::{AssemblyOffset, DynasmApi, DynasmLabelApi};

use super::{Compiler, FRAME_BIAS};
use crate::run::touch_line;

impl Compiler<'_> {
    /// Returns the prologue, and the way out for a jump to the address in `eax`.
    pub(super) fn entry_and_exits(&mut self) -> (AssemblyOffset, AssemblyOffset) {
        let pinned = self.pinned.into_iter().zip((-FRAME_BIAS..).step_by(4));
        let pinned: Vec<(u8, i32)> =
            pinned.filter_map(|(host, home)| Some((host?, home))).collect();
        let prologue = self.assembler.offset();
        emit!(self
            ; push rbx; push rbp; push r12; push r13; push r14; push r15
            ; lea rbp, [rdi + FRAME_BIAS]
            ; mov rax, rsi
            ; mov r15, [rbp + field!(memory.bytes)]
            ; mov r14, [rbp + field!(allowance)]
            ; mov r13, [rbp + field!(shadow.directory)]
            ; mov r12, [rbp + field!(shadow.tags)]
        );
        pinned.iter().for_each(|&(host, home)| emit!(self; mov Rd(host), [rbp + home]));
        emit!(self; jmp rax);

        let unknown_jump = self.assembler.offset();
        emit!(self
            ; ->unknown_jump:
            ; mov DWORD [rbp + field!(jumped)], 1
            ; ->stop:
            ; mov [rbp + field!(pc)], eax
            ; mov [rbp + field!(allowance)], r14
        );
        pinned.iter().for_each(|&(host, home)| emit!(self; mov [rbp + home], Rd(host)));
        emit!(self; pop r15; pop r14; pop r13; pop r12; pop rbp; pop rbx; ret);
        (prologue, unknown_jump)
    }

    pub(super) fn logging_routines(&mut self) {
        self.touch_line();
        self.unite_distinct();
        self.unite_distinct_lanes();
        self.unite_all();
        // The last routine has rare paths of its own.
        std::mem::take(&mut self.rare_paths).into_iter().for_each(|path| path(self));

        emit!(self; .align 16; ->lane_numbers:; .u32 0, 1, 2, 3);
        for (lanes, label) in std::mem::take(&mut self.shuffles) {
            emit!(self; =>label);
            for lane in lanes {
                // The numbers of the bytes to take. One with its top bit set gives zero.
                self.assembler.push_u32(
                    lane.map_or(u32::MAX, |lane| 0x0302_0100 + 0x0404_0404 * u32::from(lane)),
                );
            }
        }
    }

    /// Gives the address in `eax` a line, and leaves its entry in `ecx`. It keeps `eax`, and no
    /// vector register.
    fn touch_line(&mut self) {
        // The prologue's six pushes, two return addresses and eight more keep the stack aligned.
        emit!(self
            ; ->touch_line:
            ; push rax; push rax; push rsi; push rdi; push r8; push r9; push r10; push r11
            ; lea rdi, [rbp - FRAME_BIAS]
            ; mov esi, eax
            ; mov rax, QWORD touch_line as *const () as i64
            ; call rax
            ; mov ecx, eax
            ; mov r12, [rbp + field!(shadow.tags)]
            ; pop r11; pop r10; pop r9; pop r8; pop rdi; pop rsi; pop rax; pop rax
            ; ret
        );
    }

    /// `eax` gets its union with `ecx`, which is older and not clean. It keeps the vector
    /// registers. It logs nothing if the older is a parent of the newer, as in a loop that keeps
    /// adding the same thing, or if the same union was made lately.
    fn unite_distinct(&mut self) {
        const SLOT_BITS: i8 = size_of::<RecentUnion>().ilog2() as i8;
        emit!(self
            ; .align 16
            ; ->unite_distinct:
            ; mov eax, eax
            ; cmp eax, [rbp + field!(first_warm_union)]
            ; jb >look_up
            ; mov rdx, [rbp + field!(unions)]
            ; cmp ecx, [rdx + rax * 8]
            ; je >known
            ; cmp ecx, [rdx + rax * 8 + 4]
            ; je >known
            ; look_up:
            ; mov ecx, ecx
            ; shl rax, 32
            ; or rcx, rax
            ; mov rdx, QWORD 0x9E37_79B9_7F4A_7C15_u64 as i64
            ; imul rdx, rcx
            ; shr rdx, 64 - RecentUnion::COUNT.ilog2() as i8
            ; shl edx, SLOT_BITS
            ; add rdx, [rbp + field!(recent_unions)]
            ; mov eax, [rdx + 8]
            ; cmp rcx, [rdx]
            ; je >known
            ; mov eax, [rbp + field!(next_union)]
            ; mov [rdx], rcx
            ; mov [rdx + 8], eax
            ; mov rdx, [rbp + field!(unions)]
            ; mov [rdx + rax * 8], rcx
            ; lea edx, [rax + 1]
            ; mov [rbp + field!(next_union)], edx
            ; known:
            ; ret
        );
    }

    /// Each lane of `xmm0` gets its union with that of `xmm1`, which is older or else clean.
    fn unite_distinct_lanes(&mut self) {
        emit!(self
            ; .align 16
            ; ->unite_distinct_lanes:
            ; pshufd xmm2, xmm0, 0
            ; pshufd xmm3, xmm1, 0
            ; pxor xmm2, xmm0
            ; pxor xmm3, xmm1
            ; por xmm2, xmm3
            ; ptest xmm2, xmm2
            ; jnz >one_by_one
            ; movd eax, xmm0
            ; movd ecx, xmm1
            ; call ->unite_distinct
            ; movd xmm0, eax
            ; pshufd xmm0, xmm0, 0
            ; ret
            ; one_by_one:
        );
        for lane in 0..4 {
            emit!(self
                ; pextrd ecx, xmm1, lane
                ; test ecx, ecx
                ; jz >next
                ; pextrd eax, xmm0, lane
                ; call ->unite_distinct
                ; pinsrd xmm0, eax, lane
                ; next:
            );
        }
        emit!(self; ret);
    }

    /// `eax` gets the union of the lanes of `xmm0`.
    fn unite_all(&mut self) {
        emit!(self
            ; .align 16
            ; ->unite_all:
            // An aligned word as the epoch found it has a tag of its own.
            ; movd eax, xmm0
            ; test eax, (Tag::FIRST_INPUT.0 | 3) as i32
            ; jnz >not_a_word
            ; pshufd xmm1, xmm0, 0
            ; paddd xmm1, [->lane_numbers]
            ; pxor xmm1, xmm0
            ; ptest xmm1, xmm1
            ; jnz >not_a_word
            ; shr eax, 2
            ; add eax, Tag::FIRST_WORD.0 as i32
            ; ret
            ; not_a_word:
            // Masks and shifts leave one tag among clean lanes.
            ; pshufd xmm1, xmm0, 0b01_00_11_10
            ; pmaxud xmm1, xmm0
            ; pshufd xmm2, xmm1, 0b00_01_00_01
            ; pmaxud xmm1, xmm2
            ; movd edx, xmm1
            ; pcmpeqd xmm1, xmm0
            ; pandn xmm1, xmm0
            ; ptest xmm1, xmm1
            ; jnz >several
            ; mov eax, edx
            ; ret
            ; several:
        );
        for lane in 1..4 {
            emit!(self; pextrd ecx, xmm0, lane);
            self.unite_tags();
        }
        emit!(self; ret);
    }
}
