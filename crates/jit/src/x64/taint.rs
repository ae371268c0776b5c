//! What an instruction does to tags.
//!
//! One tag is worked on in `eax`, and four in `xmm0`. Inline code handles only the cases that log
//! nothing, which are most; the rest call the routines.

use contrail_epoch::{RawShadow, Tag};
use contrail_machine::{Instruction, PAGE_SIZE, RawMemory, Register};
use dynasmrt::{DynamicLabel, DynasmApi, DynasmLabelApi};

use super::{Compiler, RAX, RBP, RCX, RDX};
use crate::{
    analysis::{State, shapes_after},
    flow::{Flow, IN_PLACE, Lanes, Pick, Shape, Shapes, lanes},
};

impl Compiler<'_> {
    /// Returns the shapes that the instruction leaves.
    pub(super) fn track(&mut self, instruction: &Instruction) -> Shapes {
        let Some(analysis) = self.analysis else { return State::ANY.shapes };
        let (rd, shapes) = (instruction.rd.index(), &analysis.before(self.index).shapes);
        let flow = analysis.flow(self.index);
        let after = shapes_after(shapes, rd, &flow);
        let is_live = analysis.live_after(self.listing, self.index)[0] >> rd & 1 == 1;
        match flow {
            Flow::Store { width, value, address } => {
                self.track_store(instruction, width, value, address, shapes)
            }
            _ if !is_live || after[rd] == Shape::Clean => {}
            Flow::Nothing => {}
            Flow::LoadWhole { width, address } => {
                self.track_whole_load(instruction, width, address, shapes)
            }
            Flow::Lanewise(picks) => self.track_lanes(rd, after[rd], picks, shapes),
            Flow::Mix(registers, _) => self.track_mix(rd, registers, shapes),
            Flow::Load { width, lanes, address } => {
                self.track_load(instruction, width, lanes, address, shapes)
            }
        }
        after
    }

    /// Fills in the lanes that `state` expects and that these shapes did not keep.
    pub(super) fn widen(&mut self, shapes: &Shapes, state: &State) {
        for register in self.narrower(shapes, state).collect::<Vec<_>>() {
            if state.shapes[register] == Shape::General {
                self.vector_into(0, register, shapes[register], shapes[register].kept_lanes());
                emit!(self; movdqa [rbp + tags(register, 0)], xmm0);
            } else {
                emit!(self; mov DWORD [rbp + tags(register, 0)], 0);
            }
        }
    }

    pub(super) fn narrower(&self, shapes: &Shapes, state: &State) -> impl Iterator<Item = usize> {
        let logs = self.analysis.is_some();
        state
            .live_registers()
            .filter(move |&register| logs && shapes[register] != state.shapes[register])
    }

    fn track_lanes(&mut self, rd: usize, shape: Shape, picks: [Pick; 2], shapes: &Shapes) {
        let [mut a, mut b] = picks.map(|pick| pick.resolve(shapes));
        // Leave to the second pick only what the first cannot give.
        for lane in (0..4).filter(|_| a.from == b.from) {
            if a.lanes[lane].is_none_or(|own| b.lanes[lane] == Some(own)) {
                a.lanes[lane] = b.lanes[lane].take();
            }
        }
        if a.is_empty() {
            std::mem::swap(&mut a, &mut b);
        }
        let from = a.from.index();
        if b.is_empty() && from == rd && shapes[rd] == shape && a.lanes == shape.kept_lanes() {
            return;
        }

        if shape != Shape::General {
            let sources = [a.source(0), b.source(0)].into_iter().flatten();
            for (host, (register, lane)) in [RAX, RCX].into_iter().zip(sources) {
                emit!(self; mov Rd(host), [rbp + tags(register, lane)]);
                if host == RCX {
                    self.unite_tags();
                }
            }
            return emit!(self; mov [rbp + tags(rd, 0)], eax);
        }
        self.vector_into(0, from, shapes[from], a.lanes);
        if !b.is_empty() {
            self.vector_into(1, b.from.index(), shapes[b.from.index()], b.lanes);
            match (0..4).any(|lane| a.lanes[lane].and(b.lanes[lane]).is_some()) {
                true => self.unite_vectors(),
                false => emit!(self; por xmm0, xmm1),
            }
        }
        emit!(self; movdqa [rbp + tags(rd, 0)], xmm0);
    }

    fn track_mix(&mut self, rd: usize, registers: [Register; 2], shapes: &Shapes) {
        let mut tainted: Vec<usize> = registers.iter().map(|register| register.index()).collect();
        tainted.retain(|&register| shapes[register] != Shape::Clean);
        tainted.dedup();
        tainted.sort_by_key(|&register| shapes[register] != Shape::General);
        match tainted[..] {
            [only] if only == rd && shapes[rd] != Shape::General => return,
            [only] => self.all_lanes(only, shapes[only]),
            [first, second] if shapes[second] != Shape::General => {
                self.all_lanes(first, shapes[first]);
                emit!(self; mov ecx, [rbp + tags(second, 0)]);
                self.unite_tags();
            }
            [first, second] => {
                self.all_lanes(first, Shape::General);
                emit!(self; mov [rbp + field!(scratch)], eax);
                self.all_lanes(second, Shape::General);
                emit!(self; mov ecx, [rbp + field!(scratch)]);
                self.unite_tags();
            }
            _ => unreachable!("the result is not clean"),
        }
        emit!(self; mov [rbp + tags(rd, 0)], eax);
    }

    fn track_load(
        &mut self,
        instruction: &Instruction,
        width: u8,
        lanes: Lanes,
        address: Register,
        shapes: &Shapes,
    ) {
        let rd = instruction.rd.index();
        let loaded = self.find_shadow_to_read(instruction, width, move |this| {
            if width > 1 {
                emit!(this; movd xmm0, eax; pshufd xmm0, xmm0, 0; paddd xmm0, [->lane_numbers]);
            }
            if width == 2 {
                emit!(this; movq xmm0, xmm0);
            }
        });
        let is_indexed = shapes[address.index()] != Shape::Clean;
        if width == 1 {
            emit!(self; mov eax, [r12 + rax * 4]; =>loaded);
            if is_indexed {
                self.add_address_to_tag(address, shapes);
            }
            return emit!(self; mov [rbp + tags(rd, 0)], eax);
        }
        match width {
            2 => emit!(self; movq xmm0, QWORD [r12 + rax * 4]),
            _ => emit!(self; movdqu xmm0, [r12 + rax * 4]),
        }
        emit!(self; =>loaded);
        if is_indexed {
            self.add_address_to_vector(address, width, shapes);
        }
        if lanes != first_lanes(width) {
            self.shuffle(0, lanes);
        }
        emit!(self; movdqa [rbp + tags(rd, 0)], xmm0);
    }

    fn track_whole_load(
        &mut self,
        instruction: &Instruction,
        width: u8,
        address: Register,
        shapes: &Shapes,
    ) {
        let loaded = self.find_shadow_to_read(instruction, width, move |this| match width {
            2 => emit!(this; mov ecx, eax; inc eax; call ->unite_distinct),
            _ => emit!(this; shr eax, 2; add eax, Tag::FIRST_WORD.0 as i32),
        });
        emit!(self; lea rdx, [r12 + rax * 4]);
        if width == 2 {
            emit!(self; mov eax, [rdx]; mov ecx, [rdx + 4]);
            self.unite_tags();
        } else {
            self.all_lanes_at(RDX, 0);
        }
        emit!(self; =>loaded);
        if shapes[address.index()] != Shape::Clean {
            self.add_address_to_tag(address, shapes);
        }
        emit!(self; mov [rbp + tags(instruction.rd.index(), 0)], eax);
    }

    fn track_store(
        &mut self,
        instruction: &Instruction,
        width: u8,
        value: Register,
        address: Register,
        shapes: &Shapes,
    ) {
        self.find_shadow(instruction, width, |_| {});
        let is_indexed = shapes[address.index()] != Shape::Clean;
        match is_indexed {
            true => emit!(self; mov [rbp + field!(scratch) + 4], eax),
            false => emit!(self; mov edx, eax),
        }
        let (from, shape) = (value.index(), shapes[value.index()]);
        match (width, shape) {
            (1, Shape::Clean) => emit!(self; xor eax, eax),
            (1, _) => emit!(self; mov eax, [rbp + tags(from, 0)]),
            _ => self.vector_into(0, from, shape, shape.kept_lanes()),
        }
        if is_indexed {
            match width {
                1 => self.add_address_to_tag(address, shapes),
                _ => self.add_address_to_vector(address, width, shapes),
            }
            emit!(self; mov edx, [rbp + field!(scratch) + 4]);
        }
        match width {
            1 => emit!(self; mov [r12 + rdx * 4], eax),
            2 => emit!(self; movq QWORD [r12 + rdx * 4], xmm0),
            _ => emit!(self; movdqu [r12 + rdx * 4], xmm0),
        }
    }

    /// Like `find_shadow`, but reading alone gives a line no shadow, which would cost more cache
    /// misses than anything else here. Its tags are its addresses: `synthesize` makes what was
    /// wanted from the aligned one in `eax`, and the code goes on at the label that is returned.
    fn find_shadow_to_read(
        &mut self,
        instruction: &Instruction,
        width: u8,
        synthesize: impl FnOnce(&mut Compiler<'_>) + 'static,
    ) -> DynamicLabel {
        let loaded = self.assembler.new_dynamic_label();
        self.find_shadow(instruction, width, move |this| {
            if width > 1 {
                emit!(this; test al, width as i8 - 1; jnz >needs_line);
            }
            // Constants beside the code are clean, and few enough to be given lines.
            emit!(this
                ; mov ecx, eax
                ; shr ecx, PAGE_SIZE.ilog2() as i8
                ; add rcx, [rbp + field!(memory.states)]
                ; cmp BYTE [rcx], RawMemory::READ_ONLY as i8
                ; je >needs_line
            );
            synthesize(this);
            emit!(this; jmp =>loaded; needs_line:);
        });
        loaded
    }

    /// Leaves in `rax` the index from `r12` of the first tag of a guarded access. One that spans
    /// two lines is left to the interpreter. `if_untouched` runs before a line is added.
    fn find_shadow(
        &mut self,
        instruction: &Instruction,
        width: u8,
        if_untouched: impl FnOnce(&mut Compiler<'_>) + 'static,
    ) {
        const LINE: i32 = RawShadow::LINE as i32;
        self.address_into(RAX, instruction.rs1, instruction.immediate as i32);
        if width > 1 {
            let stop = self.stop();
            let [misaligned, fits] = self.detour(move |this| {
                emit!(this; mov ecx, eax; and ecx, LINE - 1; cmp ecx, LINE - i32::from(width); ja =>stop);
            });
            emit!(self; test al, width as i8 - 1; jnz =>misaligned; =>fits);
        }
        let [untouched, found] = self.detour(|this| {
            if_untouched(this);
            emit!(this; call ->touch_line);
        });
        emit!(self
            ; mov ecx, eax
            ; shr ecx, LINE.ilog2() as i8
            ; mov ecx, [r13 + rcx * 4]
            ; test ecx, ecx
            ; jz =>untouched
            ; =>found
            ; add eax, ecx
        );
    }

    fn add_address_to_tag(&mut self, address: Register, shapes: &Shapes) {
        emit!(self; mov [rbp + field!(scratch)], eax);
        self.all_lanes(address.index(), shapes[address.index()]);
        emit!(self; mov ecx, [rbp + field!(scratch)]);
        self.unite_tags();
    }

    fn add_address_to_vector(&mut self, address: Register, width: u8, shapes: &Shapes) {
        emit!(self; movdqa xmm4, xmm0);
        self.all_lanes(address.index(), shapes[address.index()]);
        emit!(self; movd xmm1, eax; movdqa xmm0, xmm4);
        self.shuffle(1, first_lanes(width).map(|lane| lane.and(Some(0))));
        self.unite_vectors();
    }

    /// Leaves the union of a register's lanes in `eax`.
    fn all_lanes(&mut self, register: usize, shape: Shape) {
        match shape {
            Shape::General => self.all_lanes_at(RBP, tags(register, 0)),
            _ => emit!(self; mov eax, [rbp + tags(register, 0)]),
        }
    }

    /// Leaves in `eax` the union of the four tags at an offset from a host register.
    fn all_lanes_at(&mut self, base: u8, first: i32) {
        let [unequal, done] =
            self.detour(move |this| emit!(this; movdqu xmm0, [Rq(base) + first]; call ->unite_all));
        // The lanes are all equal if the first pair equals the second and the third.
        emit!(self
            ; mov rax, [Rq(base) + first]
            ; cmp rax, [Rq(base) + first + 4]
            ; jne =>unequal
            ; cmp rax, [Rq(base) + first + 8]
            ; jne =>unequal
            ; =>done
        );
    }

    /// `eax` gets its union with `ecx`.
    pub(super) fn unite_tags(&mut self) {
        let [distinct, done] = self.detour(|this| emit!(this; call ->unite_distinct));
        emit!(self
            ; mov edx, eax
            ; cmp eax, ecx
            ; je =>done
            ; cmovb eax, ecx
            ; cmovb ecx, edx
            ; test ecx, ecx
            ; jnz =>distinct
            ; =>done
        );
    }

    /// Each lane of `xmm0` gets its union with that of `xmm1`.
    fn unite_vectors(&mut self) {
        let [distinct, done] = self.detour(|this| emit!(this; call ->unite_distinct_lanes));
        emit!(self
            ; movdqa xmm2, xmm0
            ; pmaxud xmm0, xmm1
            ; pminud xmm2, xmm1
            ; movdqa xmm1, xmm2
            ; pcmpeqd xmm1, xmm0
            ; pandn xmm1, xmm2
            ; ptest xmm1, xmm1
            ; jnz =>distinct
            ; =>done
        );
    }

    /// `lanes` may name only those that the shape keeps. A load wider than the store before it
    /// would stall, so a register that keeps one lane is read as one.
    fn vector_into(&mut self, vector: u8, register: usize, shape: Shape, lanes: Lanes) {
        let loaded = match shape {
            _ if lanes == [None; 4] => return emit!(self; pxor Rx(vector), Rx(vector)),
            Shape::General => {
                emit!(self; movdqa Rx(vector), [rbp + tags(register, 0)]);
                IN_PLACE
            }
            _ => {
                emit!(self; movd Rx(vector), DWORD [rbp + tags(register, 0)]);
                first_lanes(1)
            }
        };
        if lanes != loaded {
            self.shuffle(vector, lanes);
        }
    }

    fn shuffle(&mut self, vector: u8, lanes: Lanes) {
        if lanes == [Some(0); 4] {
            return emit!(self; pshufd Rx(vector), Rx(vector), 0);
        }
        let mask =
            *self.shuffles.entry(lanes).or_insert_with(|| self.assembler.new_dynamic_label());
        emit!(self; pshufb Rx(vector), [=>mask]);
    }
}

/// Where a lane of a register is kept, as an offset from `rbp`.
fn tags(register: usize, lane: u8) -> i32 {
    field!(tags) + 16 * register as i32 + 4 * i32::from(lane)
}

fn first_lanes(count: u8) -> Lanes {
    lanes(|lane| (lane < count).then_some(lane))
}
