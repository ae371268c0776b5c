//! Many short lists of numbers, packed so that any one can be read in place.
//!
//! Most items are close to their key or to the item before them, so each is stored as a difference
//! in one to five bytes. A loop in the guest leaves the same differences over and over, so groups of
//! keys whose lists pack to the same bytes share one copy.

use std::{hash::BuildHasher, ops::Range};

use bytemuck::{Pod, Zeroable};
use rustc_hash::FxBuildHasher;

use crate::prefetch::{CACHE_LINE_BYTES, prefetch};

/// A list of numbers, in no particular order, for each of the keys from 0 up. Most vertices are
/// leaves or roots, so an empty list takes only two bits.
#[derive(Debug, PartialEq, Eq)]
pub struct Adjacency {
    pub(crate) groups: Vec<Group>,
    /// For each shape, its lists and then their table. The table is one byte that gives the width
    /// of its entries in bits, and then how far before the table each list starts, and a 0.
    pub(crate) bytes: Vec<u8>,
}

/// Consecutive keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Group {
    /// A bit for each whose list is not empty.
    filled: u64,
    table: u32,
    /// What the first far item of each list is relative to.
    base: u32,
}

/// Takes lists in ascending order of key, a group at a time.
pub(crate) struct Packer {
    groups: Vec<Group>,
    /// What lies past `len` is room to write in.
    bytes: Vec<u8>,
    len: usize,
    /// By the low bits of a shape's hash, the high bits and where the shape starts.
    shapes: Vec<[u32; 2]>,
}

/// A counting sort of (key, item) pairs. It is kept from one use to the next, because fresh memory
/// costs more than the work.
#[derive(Default)]
pub(crate) struct Sorter {
    bounds: Vec<u32>,
    items: Vec<u32>,
}

struct Items<'a> {
    bytes: &'a [u8],
    rest: Range<usize>,
    key: u32,
    last_far: u32,
}

pub(crate) const GROUP: usize = u64::BITS as usize;
/// An item this close to its key is *near*, and stored relative to it. A *far* one is relative to
/// the far one before it.
const NEARNESS: u32 = 1 << 12;
const MOST_ITEM_BYTES: usize = 5;
const USUAL_LIST_BYTES: usize = 8;
const MOST_TABLE_BYTES: usize = 1 + (GROUP + 1) * size_of::<u32>();
/// Everything is read and written this many bytes at a time, so as many follow the last table.
const SLACK: usize = size_of::<u64>();
/// Few enough to stay in the processor's cache.
const MOST_SHAPES_KNOWN: usize = 1 << 15;

impl Adjacency {
    #[inline]
    pub fn of(&self, key: u32) -> impl Iterator<Item = u32> {
        let Group { filled, table, base } = self.groups[key as usize / GROUP];
        let (bit, table) = (1 << (key as usize % GROUP), table as usize);
        let mut rest = 0..0;
        if filled & bit != 0 {
            let width = usize::from(self.bytes[table]);
            let list = (filled & (bit - 1)).count_ones() as usize;
            let [start, end] = [list * width, (list + 1) * width].map(|at| {
                let entry = read(&self.bytes, table + 1 + at / 8) >> (at % 8);
                table - (entry & ((1 << width) - 1)) as usize
            });
            rest = start..end;
        }
        Items { bytes: &self.bytes, rest, key, last_far: base }
    }

    /// A bit for each key, of the 64 from `64 * group` on, whose list is not empty.
    #[inline]
    pub fn filled_in(&self, group: u32) -> u64 {
        self.groups[group as usize].filled
    }

    /// A hint that the lists of these groups will soon be read.
    pub fn prefetch(&self, groups: impl Iterator<Item = u32>) {
        for group in groups {
            let Group { filled, table, .. } = self.groups[group as usize];
            let (lists, table) = (filled.count_ones() as usize, table as usize);
            let likely = table.saturating_sub(lists * USUAL_LIST_BYTES)..table + 2 * lists;
            likely.step_by(CACHE_LINE_BYTES).for_each(|at| prefetch(&self.bytes, at));
        }
    }
}

impl Iterator for Items<'_> {
    type Item = u32;

    #[inline]
    fn next(&mut self) -> Option<u32> {
        if self.rest.is_empty() {
            return None;
        }
        // From the lowest bit: the length in unary, whether it is far, the sign, and the rest.
        let word = read(self.bytes, self.rest.start);
        let len = word.trailing_zeros() + 1;
        let code = word >> len & ((1 << (7 * len)) - 1);
        self.rest.start += len as usize;
        let difference = (code >> 2) as u32 ^ (code as u32 >> 1 & 1).wrapping_neg();
        let is_far = code & 1 == 1;
        let item = select(is_far, self.last_far, self.key).wrapping_add(difference);
        self.last_far = select(is_far, item, self.last_far);
        Some(item)
    }
}

impl Packer {
    /// `items` is how many there will be in all, so that the bytes never have to move.
    pub(crate) fn new(keys: usize, items: usize) -> Packer {
        let groups = keys.div_ceil(GROUP);
        let tables = 2 * size_of::<u32>() * keys.min(items) + MOST_TABLE_BYTES;
        Packer {
            groups: Vec::with_capacity(groups),
            bytes: Vec::with_capacity(items * MOST_ITEM_BYTES + tables + SLACK),
            len: 0,
            shapes: vec![[0; 2]; groups.next_power_of_two().min(MOST_SHAPES_KNOWN)],
        }
    }

    /// Adds whole groups from `first_key` on. List `n` is `items[bounds[n]..bounds[n + 1]]`.
    pub(crate) fn extend(&mut self, first_key: u32, bounds: &[u32], items: &[u32]) {
        assert!(self.groups.len() * GROUP <= first_key as usize, "keys come in ascending order");
        assert!((first_key as usize | (bounds.len() - 1)).is_multiple_of(GROUP));
        self.groups.resize(first_key as usize / GROUP, Group::zeroed());
        for start in (0..bounds.len() - 1).step_by(GROUP) {
            let bounds = bounds[start..].first_chunk().expect("the groups are whole");
            let group = self.pack(first_key + start as u32, bounds, items);
            self.groups.push(group);
        }
    }

    pub(crate) fn finish(mut self, keys: usize) -> Adjacency {
        self.groups.resize(keys.div_ceil(GROUP), Group::zeroed());
        self.bytes.truncate(self.len);
        self.bytes.extend([0; SLACK]);
        self.bytes.shrink_to_fit();
        Adjacency { groups: self.groups, bytes: self.bytes }
    }

    #[inline]
    fn pack(&mut self, first_key: u32, bounds: &[u32; GROUP + 1], items: &[u32]) -> Group {
        let own = &items[bounds[0] as usize..bounds[GROUP] as usize];
        if own.is_empty() {
            return Group::zeroed();
        }
        let filled = bits(std::array::from_fn(|key| bounds[key] != bounds[key + 1]));
        let is_always_far = |item: &&u32| item.abs_diff(first_key) >= NEARNESS + GROUP as u32;
        let base = *own.iter().find(is_always_far).unwrap_or(&own[0]);
        let room = self.len + own.len() * MOST_ITEM_BYTES + MOST_TABLE_BYTES + SLACK;
        if self.bytes.len() < room {
            self.bytes.resize(room, 0);
        }

        let (bytes, mut len) = (&mut self.bytes[self.len..], 0);
        let (mut starts, mut lists, mut rest) = ([0; GROUP], 0, filled);
        while rest != 0 {
            let offset = rest.trailing_zeros() as usize % GROUP;
            let (key, mut last_far) = (first_key + offset as u32, base);
            starts[lists % GROUP] = len;
            for &item in &items[bounds[offset] as usize..bounds[offset + 1] as usize] {
                let is_far = item.wrapping_sub(key).wrapping_add(NEARNESS) >= 2 * NEARNESS;
                let difference = item.wrapping_sub(select(is_far, last_far, key)) as i32;
                last_far = select(is_far, item, last_far);
                let folded = (difference << 1 ^ difference >> 31) as u32;
                let marked = u64::from(folded) << 2 | u64::from(is_far) << 1 | 1;
                let more_bytes = usize::from(MORE_BYTES[marked.ilog2() as usize]);
                write(bytes, len, marked << more_bytes);
                len += more_bytes + 1;
            }
            (lists, rest) = (lists + 1, rest & (rest - 1));
        }

        let (table, width) = (len, len.ilog2() as usize + 1);
        bytes[table] = width as u8;
        len += 1;
        let (mut pending, mut pending_bits) = (0, 0);
        for start in starts[..lists].iter().chain([&table]) {
            pending |= ((table - start) as u64) << pending_bits;
            write(bytes, len, pending);
            let whole_bytes = (pending_bits + width) / 8;
            (pending, pending_bits) = (pending >> (8 * whole_bytes), (pending_bits + width) % 8);
            len += whole_bytes;
        }
        len += pending_bits.div_ceil(8);
        let table = u32::try_from(self.keep_shape(len) + table).expect("the log has a limit");
        Group { filled, table, base }
    }

    /// Returns where a copy starts of the `len` bytes that have just been written.
    fn keep_shape(&mut self, len: usize) -> usize {
        let (kept, written) = self.bytes.split_at(self.len);
        let (written, hash) = (&written[..len], FxBuildHasher.hash_one(&written[..len]));
        let (slot, high) = (hash as usize & (self.shapes.len() - 1), (hash >> 32) as u32);
        let [known, start] = &mut self.shapes[slot];
        if *known != high || !kept[*start as usize..].starts_with(written) {
            (*known, *start) = (high, self.len as u32);
            self.len += len;
        }
        *start as usize
    }
}

impl Sorter {
    /// Adds the lists of `keys`, which are whole groups, to `packer`.
    #[inline]
    pub(crate) fn sort(
        &mut self,
        keys: Range<u32>,
        pairs: impl Iterator<Item = (u32, u32)> + Clone,
        packer: &mut Packer,
    ) {
        if !keys.is_empty() {
            let counts = self.counts(keys.len());
            pairs.clone().for_each(|(key, _)| counts[(key - keys.start) as usize] += 1);
            self.place(keys.start, pairs, packer);
        }
    }

    /// The first half of a sort: zeros, in which to count the pairs of each key.
    pub(crate) fn counts(&mut self, keys: usize) -> &mut [u32] {
        self.bounds.clear();
        self.bounds.resize(keys + 1, 0);
        &mut self.bounds[1..]
    }

    /// The second half.
    #[inline]
    pub(crate) fn place(
        &mut self,
        first_key: u32,
        pairs: impl Iterator<Item = (u32, u32)>,
        packer: &mut Packer,
    ) {
        let cursors = &mut self.bounds[1..];
        let len = start_cursors(cursors);
        self.items.resize(self.items.len().max(len), 0);
        let items = &mut self.items[..];
        pairs.for_each(move |(key, item)| {
            let cursor = &mut cursors[(key - first_key) as usize];
            items[*cursor as usize] = item;
            *cursor += 1;
        });
        packer.extend(first_key, &self.bounds, &self.items);
    }
}

/// By the highest bit of an item's code and its marker, how many bytes it needs after the first.
const MORE_BYTES: [u8; 64] = {
    let (mut table, mut bit) = ([0; 64], 1);
    while bit < table.len() {
        table[bit] = (bit as u8 - 1) / 7;
        bit += 1;
    }
    table
};

/// Turns the lengths of lists into their starts, and returns their sum.
pub(crate) fn start_cursors(lengths: &mut [u32]) -> usize {
    lengths.iter_mut().fold(0, |start, length| start + std::mem::replace(length, start)) as usize
}

/// A bit for each flag. Made from an array, the flags compile to vector instructions.
#[inline]
pub(crate) fn bits(flags: [bool; 64]) -> u64 {
    /// Moves the lowest bit of each of eight bytes into the highest byte.
    const GATHER: u64 = 0x0102_0408_1020_4080;
    let flags = flags.map(u8::from);
    let eights = flags.as_chunks().0.iter().rev();
    eights.fold(0, |bits, &eight| bits << 8 | u64::from_le_bytes(eight).wrapping_mul(GATHER) >> 56)
}

#[inline(always)]
fn select(condition: bool, then: u32, otherwise: u32) -> u32 {
    std::hint::select_unpredictable(condition, then, otherwise)
}

#[inline(always)]
fn read(bytes: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(bytes[at..at + SLACK].try_into().expect("the length is fixed"))
}

#[inline(always)]
fn write(bytes: &mut [u8], at: usize, word: u64) {
    bytes[at..at + SLACK].copy_from_slice(&word.to_le_bytes());
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check(keys: u32, list: impl Fn(u32) -> Vec<u32>) -> Adjacency {
        let pairs: Vec<_> =
            (0..keys).flat_map(|key| list(key).into_iter().map(move |item| (key, item))).collect();
        let mut packer = Packer::new(keys as usize, pairs.len());
        Sorter::default().sort(0..keys, pairs.into_iter(), &mut packer);
        let packed = packer.finish(keys as usize);
        for key in 0..keys {
            assert_eq!(packed.of(key).collect::<Vec<_>>(), list(key), "key {key}");
        }
        packed
    }

    fn noise(seed: u32) -> u32 {
        FxBuildHasher.hash_one(FxBuildHasher.hash_one(seed)) as u32
    }

    #[test]
    fn a_loop_takes_the_room_of_one_turn() {
        let packed = check(64_000, |key| match key % 2 {
            0 => vec![100_000 + key / 2, 100_001 + key / 2],
            _ => vec![key - 1],
        });
        assert!(packed.bytes.len() < 200, "{}", packed.bytes.len());
    }

    #[test]
    fn shapes_that_repeat_only_now_and_then_read_back() {
        for kinds in [1, 3, 50, 1 << 20] {
            check(20_480, |key| {
                let seed = (noise(key / 64) % kinds) * 64 + key % 64;
                let len = if noise(seed / 64) % 5 == 1 { 0 } else { noise(seed) % 4 };
                (0..len).map(|item| key + noise(seed + item) % (2 * NEARNESS)).collect()
            });
        }
    }

    #[test]
    fn differences_and_tables_of_every_width_read_back() {
        let item = |key: u32, index: u32| match noise(key + index) % 64 {
            bit @ ..32 => key.wrapping_add(noise(index) >> bit),
            bit => key.wrapping_sub(noise(index) >> (bit - 32)),
        };
        check(1024, |key| {
            let len = if key % 32 == 7 { 3_u32.pow(key / 64) / 5 } else { key % 2 };
            (0..len).map(|index| item(key, index)).collect()
        });
    }
}
