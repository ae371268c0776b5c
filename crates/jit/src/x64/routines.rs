//! The code that all blocks share. A routine keeps every register but the scratch ones.

use contrail_epoch::{Moves, RecentNode, Term};
use dynasmrt::{AssemblyOffset, DynasmApi, DynasmLabelApi};

use super::{
    Compiler, FRAME_BIAS,
    taint::{FIRST_OF_CELL, FIRST_SPECIAL},
};
use crate::run::{load_slowly, store_slowly};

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
            ; mov r12, [rbp + field!(shadow.slots)]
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
        self.unite_distinct();
        self.load_half();
        self.assemble();
        self.mix_word();
        emit!(self; ->load_slowly:);
        self.call_host(load_slowly as *const ());
        emit!(self; ->store_slowly:);
        self.call_host(store_slowly as *const ());
        emit!(self; .align 16; ->lane_numbers:; .u32 0, 1, 2, 3);
    }

    /// `eax` gets its union with `ecx`, which is less and not clean. It logs nothing if one is
    /// part of the other, as in a loop that keeps adding the same thing, or if the same union was
    /// made lately.
    fn unite_distinct(&mut self) {
        emit!(self
            ; .align 16
            ; ->unite_distinct:
            ; cmp eax, [rbp + field!(first_warm_node)]
            ; jb >look_up
            ; mov edx, eax
            ; and edx, -2
            ; mov r13, [rbp + field!(log.entries)]
            ; mov r13, [r13 + rdx * 4]
            ; mov edx, r13d
            ; shr r13, 32
            ; cmp ecx, r13d
            ; je >known
            ; cmp ecx, edx
            ; jne >look_up
            // Only in a union is the first part of the whole.
            ; cmp r13d, FIRST_SPECIAL
            ; jb >known
            ; look_up:
        );
        self.look_up();
        emit!(self
            // The union is uniform, and so is named whole, unless either has its lanes apart.
            ; sub eax, FIRST_OF_CELL
            ; sub ecx, FIRST_OF_CELL
            ; ror eax, 1
            ; ror ecx, 1
            ; cmp eax, ecx
            ; cmovb ecx, eax
            ; cmp ecx, Term::CELLS as i32
        );
        self.append();
    }

    /// Returns from the routine if the entry in `eax` and `ecx` was logged lately, with its term in
    /// `eax`. Otherwise it leaves the entry in `r13`, and its place among the recent in `rdx`.
    fn look_up(&mut self) {
        const SLOT_BITS: i8 = size_of::<RecentNode>().ilog2() as i8;
        emit!(self
            ; mov r13d, ecx
            ; shl r13, 32
            ; or r13, rax
            ; mov rdx, QWORD 0x9E37_79B9_7F4A_7C15_u64 as i64
            ; imul rdx, r13
            ; shr rdx, 64 - RecentNode::COUNT.ilog2() as i8
            ; shl edx, SLOT_BITS
            ; add rdx, [rbp + field!(log.recent)]
            ; cmp r13, [rdx]
            ; jne >new
            ; mov eax, [rdx + 8]
            ; known:
            ; ret
            ; new:
        );
    }

    /// Ends a routine by logging what was not found. Its lanes are apart if the carry flag is set.
    fn append(&mut self) {
        emit!(self
            ; mov eax, [rbp + field!(log.next_node)]
            ; mov rcx, [rbp + field!(log.entries)]
            ; mov [rcx + rax * 4], r13
            ; lea ecx, [rax + 2]
            ; mov [rbp + field!(log.next_node)], ecx
            ; sbb eax, -1
            ; mov [rdx], r13
            ; mov [rdx + 8], eax
            ; ret
        );
    }

    /// `eax` has what a word's slot stands for, and `edx` a lane. `eax` gets that lane's byte, and
    /// the next in its three other lanes.
    ///
    /// It ends in `pick`, which applies the moves that are written in `ecx` to `eax`.
    fn load_half(&mut self) {
        let half = |first: u8| Moves::new(|lane| 1 << (first + lane.min(1))).written().0 as i32;
        emit!(self; .align 16; ->load_half:; cmp eax, FIRST_SPECIAL; jb >unmixed);
        emit!(self
            ; shl rax, 4
            ; add rax, [rbp + field!(shadow.mixed)]
            ; movd xmm0, DWORD [rax + rdx * 4]
            ; pinsrd xmm0, DWORD [rax + rdx * 4 + 4], 1
            ; pshufd xmm0, xmm0, 0b01_01_01_00
            ; jmp ->assemble
            ; unmixed:
        );
        self.test_apart();
        emit!(self
            ; jae >uniform
            ; shr edx, 1
            ; imul ecx, edx, half(2) - half(0)
            ; add ecx, half(0)
            ; ->pick:
        );
        self.look_up();
        emit!(self; stc);
        self.append();
        emit!(self; uniform:; ret);
    }

    /// `eax` gets a term whose lanes are the uniform ones in `xmm0`.
    fn assemble(&mut self) {
        emit!(self
            ; .align 16
            ; ->assemble:
            ; movd eax, xmm0
            ; pshufd xmm1, xmm0, 0
            ; movdqa xmm2, xmm0
            ; psubd xmm2, xmm1
            ; ptest xmm2, xmm2
            ; jz >done
            // They may be the lanes of one cell, in order.
            ; pxor xmm2, [->lane_numbers]
            ; ptest xmm2, xmm2
            ; jnz >new
            ; mov ecx, eax
            ; ror ecx, 2
            ; cmp ecx, Term::CELLS as i32
            ; jae >new
            ; lea eax, [rcx + rcx + FIRST_OF_CELL]
            ; done:
            ; ret
            ; new:
            ; mov rcx, [rbp + field!(log.entries)]
            ; mov eax, [rbp + field!(log.next_node)]
            ; movdqu [rcx + rax * 4], xmm0
            ; lea edx, [rax + 2]
            ; mov [rcx + rax * 4 + 16], eax
            ; mov [rcx + rax * 4 + 20], edx
            ; add edx, 4
            ; mov [rbp + field!(log.next_node)], edx
            ; add eax, 4
            ; ret
        );
    }

    /// Makes the word with the address in `edx`, whose term is in `r13d`, a mixed one, and leaves
    /// its special number there instead. It keeps `eax` and `edx`.
    fn mix_word(&mut self) {
        emit!(self
            ; .align 16
            ; ->mix_word:
            ; push rax
            ; mov eax, r13d
        );
        self.test_apart();
        emit!(self
            ; lea ecx, [rcx * 4]
            ; cmovb eax, ecx
            ; sbb ecx, ecx
            ; movd xmm0, eax
            ; movd xmm1, ecx
            ; pshufd xmm0, xmm0, 0
            ; pshufd xmm1, xmm1, 0
            ; pand xmm1, [->lane_numbers]
            ; paddd xmm0, xmm1
            ; mov r13d, [rbp + field!(shadow.next_mixed)]
            ; inc DWORD [rbp + field!(shadow.next_mixed)]
            ; mov rax, r13
            ; shl rax, 4
            ; add rax, [rbp + field!(shadow.mixed)]
            ; movdqu [rax], xmm0
            ; mov ecx, edx
            ; and ecx, -4
            ; mov eax, ecx
            ; shr eax, 1
            ; neg eax
            ; lea eax, [r13 + rax + FIRST_OF_CELL.wrapping_neg()]
            ; mov [r12 + rcx], eax
            ; pop rax
            ; ret
        );
    }

    /// Its arguments are the frame, `eax`, `edx` and `ecx`.
    fn call_host(&mut self, function: *const ()) {
        // The prologue's six pushes, two return addresses and six more keep the stack aligned.
        emit!(self
            ; push rsi; push rdi; push r8; push r9; push r10; push r11
            ; lea rdi, [rbp - FRAME_BIAS]
            ; mov esi, eax
            ; mov rax, QWORD function as i64
            ; call rax
            ; mov eax, eax
            ; pop r11; pop r10; pop r9; pop r8; pop rdi; pop rsi
            ; ret
        );
    }
}
