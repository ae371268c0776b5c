//! Instructions whose operands are known only while compiling, in their shortest encodings.
//!
//! For those the assembler must take the longest, which makes the code a third larger. A large
//! guest then waits on the host's instruction cache.

use dynasmrt::DynasmApi;

use super::{Compiler, RBP};

/// A host register of 32 bits, or as much memory.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Place {
    Register(u8),
    /// At `base + (index << shift) + offset`. The base is never `rsp`.
    Memory {
        base: u8,
        index: Option<(u8, u8)>,
        offset: i32,
    },
}

/// An operation whose number is part of several opcodes.
#[derive(Clone, Copy)]
pub(super) enum Arithmetic {
    Add = 0,
    Or = 1,
    And = 4,
    Subtract = 5,
    Xor = 6,
    Compare = 7,
}

/// Those that take a register and a [`Place`].
#[derive(Clone, Copy)]
pub(super) enum Opcode {
    Load,
    LoadWide,
    LoadByte,
    LoadSignedByte,
    LoadHalf,
    LoadSignedHalf,
    LoadAddress,
    Store,
    StoreWide,
    StoreByte,
    StoreHalf,
    Multiply,
    Test,
    IntoRegister(Arithmetic),
    IntoPlace(Arithmetic),
}

const REX: u8 = 0x40;
const WIDE: u8 = 0x48;

impl Place {
    pub(super) fn at(base: u8, offset: i32) -> Place {
        Place::Memory { base, index: None, offset }
    }

    pub(super) fn indexed(base: u8, index: u8, scale: u8, offset: i32) -> Place {
        Place::Memory { base, index: Some((index, scale.ilog2() as u8)), offset }
    }

    pub(super) fn in_frame(offset: i32) -> Place {
        Place::at(RBP, offset)
    }
}

impl Compiler<'_> {
    pub(super) fn apply(&mut self, opcode: Opcode, register: u8, place: Place) {
        let (rex, bytes): (u8, &[u8]) = match opcode {
            Opcode::Load => (0, &[0x8B]),
            Opcode::LoadWide => (WIDE, &[0x8B]),
            Opcode::LoadByte => (0, &[0x0F, 0xB6]),
            Opcode::LoadSignedByte => (0, &[0x0F, 0xBE]),
            Opcode::LoadHalf => (0, &[0x0F, 0xB7]),
            Opcode::LoadSignedHalf => (0, &[0x0F, 0xBF]),
            Opcode::LoadAddress => (0, &[0x8D]),
            Opcode::Store => (0, &[0x89]),
            Opcode::StoreWide => (WIDE, &[0x89]),
            // Without a prefix, the numbers of `sil` and `dil` name other bytes.
            Opcode::StoreByte => (if register < 4 { 0 } else { REX }, &[0x88]),
            Opcode::StoreHalf => {
                self.assembler.push(0x66);
                (0, &[0x89])
            }
            Opcode::Multiply => (0, &[0x0F, 0xAF]),
            Opcode::Test => (0, &[0x85]),
            Opcode::IntoRegister(operation) => (0, &[8 * operation as u8 + 3]),
            Opcode::IntoPlace(operation) => (0, &[8 * operation as u8 + 1]),
        };
        self.encode(rex, bytes, register, place);
    }

    pub(super) fn apply_constant(&mut self, operation: Arithmetic, place: Place, value: i32) {
        if let Ok(short) = i8::try_from(value) {
            self.encode(0, &[0x83], operation as u8, place);
            return self.assembler.push_i8(short);
        }
        match place {
            Place::Register(0) => self.assembler.push(8 * operation as u8 + 5),
            _ => self.encode(0, &[0x81], operation as u8, place),
        }
        self.assembler.push_i32(value);
    }

    pub(super) fn put_constant(&mut self, place: Place, value: i32) {
        match place {
            Place::Register(low @ ..8) => self.assembler.push(0xB8 + low),
            Place::Register(high) => self.assembler.extend([REX + 1, 0xB0 + high]),
            Place::Memory { .. } => self.encode(0, &[0xC7], 0, place),
        }
        self.assembler.push_i32(value);
    }

    fn encode(&mut self, rex: u8, opcode: &[u8], register: u8, place: Place) {
        /// In the place of a base, it says that an index follows; in an index's, that there is none.
        const ESCAPE: u8 = 4;
        let (base, index) = match place {
            Place::Register(base) => (base, None),
            Place::Memory { base, index: None, .. } if base % 8 == ESCAPE => {
                (base, Some((ESCAPE, 0)))
            }
            Place::Memory { base, index, .. } => (base, index),
        };
        let high_bits =
            (register / 8) << 2 | index.map_or(0, |(index, _)| index / 8) << 1 | (base / 8);
        if rex | high_bits != 0 {
            self.assembler.push(REX | rex | high_bits);
        }
        self.assembler.extend(opcode);

        let (mode, offset, offset_bytes) = match place {
            Place::Register(_) => (3, 0, 0),
            Place::Memory { offset: 0, .. } if base % 8 != RBP => (0, 0, 0),
            Place::Memory { offset: offset @ -128..128, .. } => (1, offset, 1),
            Place::Memory { offset, .. } => (2, offset, 4),
        };
        let fields = |high: u8, middle: u8, low: u8| high << 6 | (middle % 8) << 3 | (low % 8);
        match index {
            Some((index, shift)) => {
                self.assembler.extend([fields(mode, register, ESCAPE), fields(shift, index, base)])
            }
            None => self.assembler.push(fields(mode, register, base)),
        }
        self.assembler.extend(&offset.to_le_bytes()[..offset_bytes]);
    }
}
