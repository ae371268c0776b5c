//! Variable-length numbers, compressed columns and checksums.

use std::cell::RefCell;

use serde::{Serialize, de::DeserializeOwned};
use twox_hash::XxHash3_128;
use zstd::{
    bulk::{Compressor, Decompressor},
    zstd_safe::CParameter,
};

use crate::{
    Error,
    error::{damaged, ensure},
};

/// These columns gain mostly from entropy coding, and short matches in them are chance.
const ZSTD_LEVEL: i32 = 1;
const LEAST_MATCH: u32 = 7;
/// A shorter column cannot pay for a frame's header.
const LEAST_COMPRESSED: usize = 48;
/// A block of zstd takes at least four bytes, and gives at most 128 KiB.
const MOST_COMPRESSION: usize = 32 << 10;

pub(crate) type Hash = [u8; 16];

thread_local! {
    // Making a context costs more than coding a column.
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(compressor());
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

fn compressor() -> Compressor<'static> {
    let mut compressor = Compressor::new(ZSTD_LEVEL).expect("the level is valid");
    compressor.set_parameter(CParameter::MinMatch(LEAST_MATCH)).expect("the length is valid");
    compressor
}

/// For all that is stored. Whoever trusts the name of a manifest can so trust its whole graph.
pub(crate) fn hash(bytes: &[u8]) -> Hash {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("it is longer")
}

/// For what never leaves a link. It does not stop a forger.
pub(crate) fn quick_hash(bytes: &[u8]) -> Hash {
    XxHash3_128::oneshot(bytes).to_le_bytes()
}

pub(crate) fn serialize(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a vector has room for anything")
}

pub(crate) fn deserialize<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    postcard::from_bytes(bytes).map_err(|error| damaged(error.to_string()))
}

#[inline(always)]
pub(crate) fn zigzag(difference: u64) -> u64 {
    difference << 1 ^ ((difference as i64) >> 63) as u64
}

#[inline(always)]
pub(crate) fn unzigzag(code: u64) -> u64 {
    code >> 1 ^ (code & 1).wrapping_neg()
}

#[inline(always)]
pub(crate) fn put_varint(bytes: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
}

#[inline(always)]
pub(crate) fn take_varint(bytes: &mut &[u8]) -> Result<u64, Error> {
    let (mut number, mut shift) = (0, 0);
    while let [byte, rest @ ..] = *bytes {
        number |= u64::from(byte & 0x7F).wrapping_shl(shift);
        (*bytes, shift) = (rest, shift.wrapping_add(7));
        if *byte < 0x80 {
            return Ok(number);
        }
    }
    Err(damaged("a number is cut short"))
}

/// Appends `section` after its length.
pub(crate) fn put_section(bytes: &mut Vec<u8>, section: &[u8]) {
    put_varint(bytes, section.len() as u64);
    bytes.extend_from_slice(section);
}

pub(crate) fn take_section<'a>(bytes: &mut &'a [u8]) -> Result<&'a [u8], Error> {
    let len = take_varint(bytes)? as usize;
    bytes.split_off(..len).ok_or_else(|| damaged("a section is cut short"))
}

/// A section of values that need no alignment, read in place.
pub(crate) fn take_array<'a, T: bytemuck::Pod>(bytes: &mut &'a [u8]) -> Result<&'a [T], Error> {
    const { assert!(align_of::<T>() == 1) };
    bytemuck::try_cast_slice(take_section(bytes)?).map_err(|_| damaged("an array is cut short"))
}

/// Appends the column's length, and then the column, compressed if that saves enough to be worth
/// the reader's time.
pub(crate) fn put_column(bytes: &mut Vec<u8>, column: &[u8]) {
    put_varint(bytes, column.len() as u64);
    let compressed = (column.len() >= LEAST_COMPRESSED).then(|| {
        COMPRESSOR.with_borrow_mut(|zstd| zstd.compress(column)).expect("any bytes compress")
    });
    let saves = |compressed: &&[u8]| compressed.len() < column.len() - column.len() / 32;
    put_section(bytes, compressed.as_deref().filter(saves).unwrap_or(column));
}

/// Replaces the contents of `column`.
pub(crate) fn take_column(bytes: &mut &[u8], column: &mut Vec<u8>) -> Result<(), Error> {
    let (len, stored) = (take_varint(bytes)? as usize, take_section(bytes)?);
    column.clear();
    ensure(len / MOST_COMPRESSION <= stored.len(), "a column is too long")?;
    column.try_reserve(len).map_err(|_| damaged("a column is too long"))?;
    if stored.len() == len {
        column.extend_from_slice(stored);
    } else {
        DECOMPRESSOR
            .with_borrow_mut(|zstd| zstd.decompress_to_buffer(stored, column))
            .map_err(|error| damaged(error.to_string()))?;
    }
    ensure(column.len() == len, "a column has the wrong length")
}
