//! Loading a guest's ELF file, which is not trusted.

use std::ops::Range;

use object::{
    LittleEndian, elf,
    read::elf::{FileHeader, ProgramHeader},
};

use crate::{
    Address, Instruction, LookUps, MEMORY_END, MEMORY_START, Memory, Op, PAGE_SIZE, decode,
};

/// Segments may share bytes of the file, so without a limit a small file could demand gigabytes.
const MAX_LOADED_BYTES: u64 = 256 << 20;
/// A block of this many zero bytes is left out of a loaded program, since memory starts as zeros.
const BLOCK_BYTES: u32 = 64 << 10;
/// A file can have millions of segments. Each is sorted, and kept, in lists that may be half empty or growing.
const SEGMENT_BYTES: usize = 3 * (size_of::<usize>() + size_of::<Segment>());
/// The same for a part. That also covers what the allocator adds to its contents.
const PART_BYTES: usize = 3 * size_of::<Part>();

/// A checked and decoded program. Code pages are read-only, so decoding once is enough.
#[derive(Debug, PartialEq, Eq)]
pub struct Program {
    entry: Address,
    /// In ascending order of address, like the parts.
    executable_segments: Vec<Segment>,
    /// The rest of each segment is zeros, which cost nothing here and are all illegal as instructions.
    parts: Vec<Part>,
    /// Those of all the parts, one after another.
    instructions: Vec<Instruction>,
    look_ups: LookUps,
    memory_bytes: u64,
}

#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    #[error("not a 32-bit little-endian ELF file: {0}")]
    Malformed(String),
    #[error("the ELF file is for machine {0}, not RISC-V; build it with -march=rv32im -mabi=ilp32")]
    WrongMachine(u16),
    #[error("the ELF file is not a static executable")]
    NotStatic,
    #[error("the ELF file uses compressed instructions; build it with -march=rv32im")]
    Compressed,
    #[error("the ELF segments load more than {MAX_LOADED_BYTES} bytes from the file")]
    TooLarge,
    #[error("the loaded program takes more than the limit of {0} bytes of memory")]
    TooHeavy(u64),
    #[error("the ELF file declares over {} ranges of look-ups", crate::look_ups::RANGES_MAX)]
    TooManyLookUps,
    #[error("the ELF segment at {address:#010x} {problem}")]
    Segment { address: u32, problem: &'static str },
}

#[derive(Debug, PartialEq, Eq)]
struct Segment {
    address: u32,
    size: u32,
    executable: bool,
}

/// Bytes that the file loads at consecutive addresses.
#[derive(Debug, PartialEq, Eq)]
struct Part {
    address: u32,
    contents: Vec<u8>,
    /// Indexes of the program's instructions, from the first aligned address on. It is empty unless the
    /// segment is executable.
    code: Range<usize>,
}

/// Decoded instructions at consecutive addresses.
#[derive(Clone, Copy, Default)]
pub(crate) struct Code<'a> {
    start: u32,
    instructions: &'a [Instruction],
}

impl Program {
    pub fn load(file: &[u8]) -> Result<Program, LoadError> {
        Program::load_within(file, u64::MAX)
    }

    /// Refuses a program whose [`memory_bytes`](Self::memory_bytes) would pass `limit`, before it
    /// allocates that much.
    pub fn load_within(file: &[u8], limit: u64) -> Result<Program, LoadError> {
        let malformed = |error: object::Error| LoadError::Malformed(error.to_string());
        let header = elf::FileHeader32::<LittleEndian>::parse(file).map_err(malformed)?;
        let endian = header.endian().map_err(malformed)?;
        if header.e_machine(endian) != elf::EM_RISCV {
            return Err(LoadError::WrongMachine(header.e_machine(endian)));
        }
        if header.e_flags(endian) & elf::EF_RISCV_RVC != 0 {
            return Err(LoadError::Compressed);
        }
        let headers = header.program_headers(endian, file).map_err(malformed)?;
        let interpreted = headers.iter().any(|header| header.p_type(endian) == elf::PT_INTERP);
        if header.e_type(endian) != elf::ET_EXEC || interpreted {
            return Err(LoadError::NotStatic);
        }

        let loaded = headers
            .iter()
            .filter(|header| header.p_type(endian) == elf::PT_LOAD && header.p_memsz(endian) > 0);
        let sizes =
            loaded.clone().map(|header| u64::from(header.p_filesz(endian)).min(file.len() as u64));
        if sizes.sum::<u64>() > MAX_LOADED_BYTES {
            return Err(LoadError::TooLarge);
        }
        let mut memory_bytes = 0;
        let mut charge = |bytes: usize| {
            memory_bytes += bytes as u64;
            if memory_bytes > limit { Err(LoadError::TooHeavy(limit)) } else { Ok(()) }
        };
        charge(loaded.clone().count() * SEGMENT_BYTES)?;
        let mut loaded = Vec::from_iter(loaded);
        loaded.sort_by_key(|header| header.p_vaddr(endian));

        let (mut executable_segments, mut parts) = (Vec::new(), Vec::new());
        let (mut free, mut words) = (0, 0);
        for header in loaded {
            let (segment, contents) = Segment::new(header, file, free)?;
            for range in non_zero_ranges(segment.address, contents) {
                let address = segment.address + range.start as u32;
                let code = words..words + segment.instructions_in(address, range.len());
                charge(PART_BYTES + range.len() + code.len() * size_of::<Instruction>())?;
                words = code.end;
                parts.push(Part { address, contents: contents[range].to_vec(), code });
            }
            free = segment.address + segment.size;
            executable_segments.extend(segment.executable.then_some(segment));
        }
        let mut instructions = Vec::with_capacity(words);
        let look_ups = LookUps::of(header, file)?;
        instructions.extend(parts.iter().flat_map(|part| part.decode(&look_ups)));
        assert_eq!(instructions.len(), words, "every part has the words that were counted");
        let entry = Address(header.e_entry(endian));
        Ok(Program { entry, executable_segments, parts, instructions, look_ups, memory_bytes })
    }

    /// What this value holds, apart from any machine that runs the program.
    pub fn memory_bytes(&self) -> u64 {
        self.memory_bytes
    }

    /// How many pages of memory are in use before the first instruction.
    pub fn pages(&self) -> usize {
        let (mut count, mut counted_to) = (0, 0);
        for part in &self.parts {
            let start = part.address as usize;
            let end_page = (start + part.contents.len()).div_ceil(PAGE_SIZE);
            count += end_page - counted_to.max(start / PAGE_SIZE);
            counted_to = end_page;
        }
        count
    }

    /// An [`Observer`](crate::Observer) is shown the program's own copy of an instruction, whose place
    /// gives its address. Panics for any other copy.
    pub fn address_of(&self, instruction: &Instruction) -> Address {
        let index = self.instructions.element_offset(instruction);
        let index = index.expect("the machine runs the program's code");
        let part = &self.parts[self.parts.partition_point(|part| part.code.end <= index)];
        Address(part.first_word() + 4 * (index - part.code.start) as u32)
    }

    pub fn entry(&self) -> Address {
        self.entry
    }

    /// The stretches of instructions, each with the address of its first, in ascending order.
    pub fn code(&self) -> impl Iterator<Item = (Address, &[Instruction])> {
        let with_code = self.parts.iter().filter(|part| !part.code.is_empty());
        with_code.map(|part| (Address(part.first_word()), &self.instructions[part.code.clone()]))
    }

    /// `None` unless `pc` is an aligned address within the code.
    pub fn instruction_at(&self, pc: Address) -> Option<Instruction> {
        self.code_at(pc.0)?.get(pc.0).copied()
    }

    /// Every aligned word that the file loads, but for long runs of zeros. Among them are any
    /// pointers to its code.
    pub fn words(&self) -> impl Iterator<Item = u32> {
        self.parts.iter().flat_map(|part| {
            let padding = part.address.wrapping_neg() as usize % 4;
            let (words, _) = part.contents.get(padding..).unwrap_or_default().as_chunks();
            words.iter().copied().map(u32::from_le_bytes)
        })
    }

    /// Whether the address shares a page with code, and so can never be written.
    pub fn is_read_only(&self, address: Address) -> bool {
        let page = |address: u32| address as usize / PAGE_SIZE;
        let last_page = |segment: &Segment| page(segment.address + (segment.size - 1));
        let segments = &self.executable_segments;
        let first = segments.partition_point(|segment| last_page(segment) < page(address.0));
        segments.get(first).is_some_and(|segment| page(segment.address) <= page(address.0))
    }

    pub fn look_ups(&self) -> &LookUps {
        &self.look_ups
    }

    /// Whether the policy `table` follows the base register of this load from `address`.
    pub fn is_look_up(&self, load: &Instruction, address: Address) -> bool {
        load.is_declared_look_up() || self.is_read_only(address) || self.look_ups.contains(address)
    }

    /// No address from this one on is read-only.
    pub fn read_only_end(&self) -> Address {
        let end =
            self.executable_segments.last().map_or(0, |segment| segment.address + segment.size);
        Address(end.next_multiple_of(PAGE_SIZE as u32))
    }

    /// Leaves `memory` as it is before the first instruction, with no page counted as changed.
    pub(crate) fn install(&self, memory: &mut Memory) {
        memory.clear();
        for part in &self.parts {
            memory
                .write(Address(part.address), part.contents.len() as u32)
                .expect("segments lie in memory, and nothing is protected yet")
                .copy_from_slice(&part.contents);
        }
        memory.take_changed_pages();
        for segment in &self.executable_segments {
            memory.protect(Address(segment.address), segment.size);
        }
        memory.look_ups.clone_from(&self.look_ups);
    }

    /// Code that holds the instruction at `pc`, or `None` if fetching from there faults.
    pub(crate) fn code_at(&self, pc: u32) -> Option<Code<'_>> {
        const ZEROS: &[Instruction] = &[Instruction {
            op: Op::Illegal,
            rd: crate::Register::ZERO,
            rs1: crate::Register::ZERO,
            rs2: crate::Register::ZERO,
            immediate: 0,
        }];
        let after = self.executable_segments.partition_point(|segment| segment.address <= pc);
        let segment = self.executable_segments[..after].last()?;
        if !pc.is_multiple_of(4) || u64::from(pc - segment.address) + 4 > u64::from(segment.size) {
            return None;
        }
        let after = self.parts.partition_point(|part| part.address <= pc);
        let code = self.parts[..after].last().map(|part| Code {
            start: part.first_word(),
            instructions: &self.instructions[part.code.clone()],
        });
        let code = code.filter(|code| code.get(pc).is_some());
        Some(code.unwrap_or(Code { start: pc, instructions: ZEROS }))
    }
}

impl Segment {
    /// A segment, and its bytes in the file. `free` is the lowest address that earlier ones leave free.
    fn new<'a>(
        header: &elf::ProgramHeader32<LittleEndian>,
        file: &'a [u8],
        free: u32,
    ) -> Result<(Segment, &'a [u8]), LoadError> {
        let (address, size) = (header.p_vaddr(LittleEndian), header.p_memsz(LittleEndian));
        let refuse = |problem| LoadError::Segment { address, problem };
        if address < MEMORY_START || u64::from(address) + u64::from(size) > u64::from(MEMORY_END) {
            return Err(refuse("lies outside memory, which is 0x00010000 to 0x7fffffff"));
        }
        if address < free {
            return Err(refuse("overlaps another"));
        }
        let contents = match header.p_filesz(LittleEndian) {
            0 => &[][..],
            len if len > size => return Err(refuse("is larger in the file than in memory")),
            _ => header
                .data(LittleEndian, file)
                .map_err(|()| refuse("reaches past the end of the file"))?,
        };

        let executable = header.p_flags(LittleEndian) & elf::PF_X != 0;
        Ok((Segment { address, size, executable }, contents))
    }

    /// How many instructions begin within `len` bytes from `address`, and end within the segment.
    fn instructions_in(&self, address: u32, len: usize) -> usize {
        let first_word = address.next_multiple_of(4);
        let whole_words = (self.address + self.size).saturating_sub(first_word) / 4;
        let begun = len.saturating_sub((first_word - address) as usize).div_ceil(4);
        if self.executable { begun.min(whole_words as usize) } else { 0 }
    }
}

impl Part {
    fn first_word(&self) -> u32 {
        self.address.next_multiple_of(4)
    }

    fn decode(&self, look_ups: &LookUps) -> impl Iterator<Item = Instruction> {
        let padding = (self.first_word() - self.address) as usize;
        let words = self.contents.get(padding..).unwrap_or_default().chunks(4);
        words.take(self.code.len()).zip((self.first_word()..).step_by(4)).map(|(bytes, pc)| {
            let word = bytes.iter().rfold(0, |word, &byte| word << 8 | u32::from(byte));
            let mut instruction = decode(word);
            if look_ups.contains(Address(pc)) {
                instruction.declare_look_up();
            }
            instruction
        })
    }
}

/// The offsets of `contents`, which is loaded at `address`, less every aligned block of zeros.
fn non_zero_ranges(address: u32, contents: &[u8]) -> Vec<Range<usize>> {
    static ZEROS: [u8; BLOCK_BYTES as usize] = [0; _];
    let first_block = (address.wrapping_neg() % BLOCK_BYTES) as usize;
    let (mut ranges, mut start) = (Vec::new(), 0);
    for block in (first_block..contents.len()).step_by(ZEROS.len()) {
        if contents[block..].starts_with(&ZEROS) {
            ranges.push(start..block);
            start = block + ZEROS.len();
        }
    }
    ranges.push(start..contents.len());
    ranges.retain(|range| !range.is_empty());
    ranges
}

impl<'a> Code<'a> {
    /// Rotating sends the low bits of a misaligned address to the top, so that the one bounds
    /// check refuses it too.
    #[inline(always)]
    pub(crate) fn get(self, pc: u32) -> Option<&'a Instruction> {
        self.instructions.get(pc.wrapping_sub(self.start).rotate_right(2) as usize)
    }
}
