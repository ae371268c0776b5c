//! RV32IM encodings, and the smallest ELF file that holds them.

/// A register's number.
pub(crate) type Register = u32;

pub(crate) const ECALL: u32 = 0x0000_0073;
pub(crate) const EBREAK: u32 = 0x0010_0073;
pub(crate) const FENCE: u32 = 0x0FF0_000F;
pub(crate) const FENCE_I: u32 = 0x0000_100F;

/// The `funct3` of an arithmetic instruction, with its `funct7` above that.
pub(crate) mod function {
    pub(crate) const ADD: u32 = 0;
    pub(crate) const SLL: u32 = 1;
    pub(crate) const SLT: u32 = 2;
    pub(crate) const SLTU: u32 = 3;
    pub(crate) const XOR: u32 = 4;
    pub(crate) const SRL: u32 = 5;
    pub(crate) const OR: u32 = 6;
    pub(crate) const AND: u32 = 7;
    /// The first of the eight multiplications and divisions.
    pub(crate) const MUL: u32 = 1 << 3;
    pub(crate) const SUB: u32 = 0x20 << 3;
    pub(crate) const SRA: u32 = SUB | SRL;
}

/// The `funct3` of `lw` and `sw`.
pub(crate) const WORD: u32 = 2;
/// The `funct3` of `bne`.
pub(crate) const NOT_EQUAL: u32 = 1;

pub(crate) fn registers(function: u32, rd: Register, rs1: Register, rs2: Register) -> u32 {
    function >> 3 << 25 | rs2 << 20 | rs1 << 15 | (function & 7) << 12 | rd << 7 | 0x33
}

pub(crate) fn immediate(function: u32, rd: Register, rs1: Register, value: i32) -> u32 {
    function >> 3 << 25 | short(0x13, function & 7, rd, rs1, value)
}

pub(crate) fn load(funct3: u32, rd: Register, base: Register, offset: i32) -> u32 {
    short(0x03, funct3, rd, base, offset)
}

pub(crate) fn store(funct3: u32, value: Register, base: Register, offset: i32) -> u32 {
    let offset = bits(offset, 5, 7) << 25 | bits(offset, 0, 5) << 7;
    offset | value << 20 | base << 15 | funct3 << 12 | 0x23
}

pub(crate) fn branch(funct3: u32, rs1: Register, rs2: Register, offset: i32) -> u32 {
    assert!((-4096..4096).contains(&offset), "a branch cannot reach {offset}");
    let high = bits(offset, 12, 1) << 31 | bits(offset, 5, 6) << 25;
    let low = bits(offset, 1, 4) << 8 | bits(offset, 11, 1) << 7;
    high | rs2 << 20 | rs1 << 15 | funct3 << 12 | low | 0x63
}

pub(crate) fn jal(rd: Register, offset: i32) -> u32 {
    let high = bits(offset, 20, 1) << 31 | bits(offset, 1, 10) << 21 | bits(offset, 11, 1) << 20;
    high | bits(offset, 12, 8) << 12 | rd << 7 | 0x6F
}

pub(crate) fn jalr(rd: Register, base: Register, offset: i32) -> u32 {
    short(0x67, 0, rd, base, offset)
}

pub(crate) fn lui(rd: Register, value: u32) -> u32 {
    value & 0xFFFF_F000 | rd << 7 | 0x37
}

pub(crate) fn auipc(rd: Register, value: u32) -> u32 {
    value & 0xFFFF_F000 | rd << 7 | 0x17
}

/// Always two instructions, so that a value can be patched in later.
pub(crate) fn constant(rd: Register, value: u32) -> [u32; 2] {
    [
        lui(rd, value.wrapping_add(0x800)),
        immediate(function::ADD, rd, rd, (value as i32) << 20 >> 20),
    ]
}

fn short(opcode: u32, funct3: u32, rd: Register, rs1: Register, value: i32) -> u32 {
    assert!((-2048..2048).contains(&value), "{value} does not fit an immediate");
    (value as u32) << 20 | rs1 << 15 | funct3 << 12 | rd << 7 | opcode
}

fn bits(value: i32, low: u32, count: u32) -> u32 {
    value as u32 >> low & ((1 << count) - 1)
}

pub(crate) struct Segment<'a> {
    pub(crate) address: u32,
    pub(crate) words: &'a [u32],
    pub(crate) executable: bool,
}

pub(crate) fn elf(entry: u32, segments: &[Segment<'_>]) -> Vec<u8> {
    const HEADER_SIZE: u32 = 52;
    const SEGMENT_HEADER_SIZE: u32 = 32;
    const EXECUTABLE_FOR_RISCV: u32 = 2 | 243 << 16;
    const PT_LOAD: u32 = 1;

    let count = segments.len() as u32;
    let sizes = HEADER_SIZE | SEGMENT_HEADER_SIZE << 16;
    let mut words = vec![u32::from_le_bytes(*b"\x7FELF"), 0x01_01_01, 0, 0];
    words.extend([EXECUTABLE_FOR_RISCV, 1, entry, HEADER_SIZE, 0, 0, sizes, count, 0]);
    let mut offset = HEADER_SIZE + SEGMENT_HEADER_SIZE * count;
    for &Segment { address, words: contents, executable } in segments {
        let (size, flags) = (4 * contents.len() as u32, if executable { 5 } else { 6 });
        words.extend([PT_LOAD, offset, address, address, size, size, flags, 4]);
        offset += size;
    }
    words.extend(segments.iter().flat_map(|segment| segment.words));
    words.into_iter().flat_map(u32::to_le_bytes).collect()
}
