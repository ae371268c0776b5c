//! Many short lists of numbers, packed so that any one can be read in place.
//!
//! Most items are close to their key or to the item before them, so each is stored as a difference
//! in one to five bytes. Guests work on strings, words and tables, and that saves bytes in three ways:
//!
//! - Consecutive items of a list are a *range*, which is stored as its first and a count.
//! - Consecutive keys are a *run* if from each to the next, every item either stays or grows by one.
//!   The bytes of a string that was copied through a pointer are such a run, and have one list.
//! - Groups of keys whose lists pack to the same bytes have one *shape*, and share one copy.

use std::{hash::BuildHasher, ops::Range};

use bytemuck::{Pod, Zeroable};
use rustc_hash::FxBuildHasher;

use crate::{
    Column,
    bits::{BitWriter, SLACK, bits, mask, read, read_bits, width_of, write},
    prefetch::{CACHE_LINE_BYTES, prefetch},
};

/// A list of numbers, in no particular order, for each of the keys from 0 up. Most vertices are
/// leaves or roots, so an empty list takes only two bits.
#[derive(Debug, PartialEq, Eq)]
pub struct Adjacency {
    pub(crate) groups: Column<Group>,
    /// For each shape, its lists and then their table. The table's first byte gives the width of
    /// its entries in bits. If that has [`HAS_RUNS`], a word follows with a bit for each key that has
    /// a list of its own. The entries say how far before the table each list starts, and end with a 0.
    pub(crate) bytes: Column<u8>,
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

/// Groups with the same shape have the same lists, relative to two other groups.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Shape {
    filled: u64,
    table: u32,
    /// Where the base lies within its group.
    skew: u32,
}

/// What an item of a [`Shape`] is relative to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    Own = 0,
    Far = 1,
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

#[derive(Clone)]
struct Items<'a> {
    bytes: &'a [u8],
    rest: Range<usize>,
    /// The first of its run, and how many keys further on the one is that was asked for.
    key: u32,
    steps: u32,
    /// 1 if the run has several keys. Then each item has a bit that says whether it grows.
    growth_bits: u32,
    last_far: u32,
    last: u32,
    /// How many items of a range are still to come, and what each adds to the last.
    left_in_range: u32,
    direction: u32,
}

pub(crate) const GROUP: usize = u64::BITS as usize;
/// An item this close to its key is *near*, and stored relative to it. A *far* one is relative to
/// the far one before it.
const NEARNESS: u32 = 1 << 12;
const MOST_ITEM_BYTES: usize = 5;
const USUAL_LIST_BYTES: usize = 8;
/// A range's count is a byte that no item starts with: five clear bits, the direction, and a short
/// count. If that is 0, a long count follows in a byte of its own.
const DIRECTION_SHIFT: usize = MOST_ITEM_BYTES;
const SHORT_COUNTS: Range<usize> = 2..5;
const LONG_COUNTS: Range<usize> = SHORT_COUNTS.end..SHORT_COUNTS.end + 256;
const HAS_RUNS: u8 = 0x80;
/// Leaving out fewer lists does not pay for the word that says which.
const LEAST_LISTS_SAVED: u32 = 3;
const MOST_TABLE_BYTES: usize = 1 + size_of::<u64>() + (GROUP + 1) * size_of::<u32>();
/// Few enough to stay in the processor's cache.
const MOST_SHAPES_KNOWN: usize = 1 << 15;

impl Adjacency {
    #[inline]
    pub fn of(&self, key: u32) -> impl Iterator<Item = u32> + Clone {
        self.list(self.groups[key as usize / GROUP], key)
    }

    /// The shape of the 64 keys from `64 * group` on, and the group at each of its [`Origin`]s.
    #[inline]
    pub fn shape_of(&self, group: u32) -> (Shape, [u32; 2]) {
        let Group { filled, table, base } = self.groups[group as usize];
        (Shape { filled, table, skew: base % GROUP as u32 }, [group, base / GROUP as u32])
    }

    /// Each key of a shape, from 0 up, with each of its items as an offset from the start of a group.
    /// No far item is among the shape's own keys.
    pub fn items_of(
        &self,
        Shape { filled, table, skew }: Shape,
    ) -> impl Iterator<Item = (u32, Origin, i32)> {
        // Keys are below 2^30, so the items of the two origins cannot meet.
        const FAR: u32 = 1 << 31;
        let group = Group { filled, table, base: FAR + skew };
        (0..GROUP as u32).flat_map(move |key| {
            self.list(group, key).map(move |item| match item.abs_diff(FAR) < 1 << 30 {
                true => (key, Origin::Far, item.wrapping_sub(FAR) as i32),
                false => (key, Origin::Own, item as i32),
            })
        })
    }

    #[inline(always)]
    fn list(&self, Group { filled, table, base }: Group, key: u32) -> Items<'_> {
        let (bytes, table, offset) = (&self.bytes[..], table as usize, key % GROUP as u32);
        let (mut rest, mut steps, mut growth_bits) = (0..0, 0, 0);
        if filled >> offset & 1 == 1 {
            let (has_runs, width) = (bytes[table] >= HAS_RUNS, bytes[table] & !HAS_RUNS);
            let firsts = select(has_runs, read(bytes, table + 1), filled);
            let so_far = firsts << (u64::BITS - 1 - offset);
            steps = so_far.leading_zeros();
            growth_bits = ((filled & !firsts) >> (offset - steps)) as u32 >> 1 & 1;

            let entries = 8 * (table + 1 + usize::from(has_runs) * size_of::<u64>());
            let lists = so_far.count_ones() as usize;
            let [start, end] = [lists - 1, lists].map(|list| {
                let entry = read_bits(bytes, entries + list * usize::from(width));
                table - (entry & mask(width)) as usize
            });
            rest = start..end;
        }
        let (key, last_far) = (key - steps, base);
        Items {
            bytes,
            rest,
            key,
            steps,
            growth_bits,
            last_far,
            last: 0,
            left_in_range: 0,
            direction: 0,
        }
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

    #[inline(always)]
    fn next(&mut self) -> Option<u32> {
        if self.left_in_range == 0 {
            if self.rest.is_empty() {
                return None;
            }
            let word = read(self.bytes, self.rest.start);
            if word.trailing_zeros() < MOST_ITEM_BYTES as u32 {
                self.take_item(word);
                return Some(self.last);
            }
            self.take_range(word);
        }
        self.left_in_range -= 1;
        self.last = self.last.wrapping_add(self.direction);
        Some(self.last)
    }
}

impl Items<'_> {
    /// From the lowest bit: the length in unary, whether it is far, perhaps whether it grows, the
    /// sign, and the rest.
    #[inline(always)]
    fn take_item(&mut self, word: u64) {
        let len = word.trailing_zeros() + 1;
        let code = word >> len & ((1 << (7 * len)) - 1);
        self.rest.start += len as usize;
        let (is_far, growth) = (code & 1 == 1, code as u32 >> 1 & self.growth_bits);
        let folded = (code >> 1 >> self.growth_bits) as u32;
        let difference = folded >> 1 ^ (folded & 1).wrapping_neg();
        let item = select(is_far, self.last_far, self.key).wrapping_add(difference);
        self.last_far = select(is_far, item, self.last_far);
        self.last = item.wrapping_add(growth * self.steps);
    }

    #[inline(always)]
    fn take_range(&mut self, word: u64) {
        let [short, long, ..] = word.to_le_bytes().map(usize::from);
        self.direction = (short as u32 >> DIRECTION_SHIFT & 1).wrapping_neg() | 1;
        let short = short >> (DIRECTION_SHIFT + 1);
        let count = select(short == 0, LONG_COUNTS.start + long, SHORT_COUNTS.start - 1 + short);
        self.left_in_range = count as u32;
        self.rest.start += 1 + usize::from(short == 0);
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
        Adjacency { groups: self.groups.into(), bytes: self.bytes.into() }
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

        let firsts = filled & !continuing_keys(filled, bounds, items);
        let (bytes, mut len) = (&mut self.bytes[self.len..], 0);
        let (mut starts, mut lists, mut rest) = ([0; GROUP], 0, firsts);
        while rest != 0 {
            let offset = rest.trailing_zeros() as usize % GROUP;
            let key = first_key + offset as u32;
            let (start, end) = (bounds[offset] as usize, bounds[offset + 1] as usize);
            let is_run = (filled & !firsts) >> offset & 2 != 0;
            let grown = &items[select(is_run, end, start)..][..end - start];
            starts[lists % GROUP] = len;
            len = pack_list(bytes, len, [key, base], [&items[start..end], grown], is_run);
            (lists, rest) = (lists + 1, rest & (rest - 1));
        }

        let (table, width, has_runs) = (len, width_of(len as u64), firsts != filled);
        bytes[table] = width | select(has_runs, HAS_RUNS, 0);
        write(bytes, table + 1, firsts);
        len += 1 + usize::from(has_runs) * size_of::<u64>();
        let mut entries = BitWriter::new(&mut bytes[len..]);
        for start in starts[..lists].iter().chain([&table]) {
            entries.push((table - start) as u64, width);
        }
        len += entries.bytes_used();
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

/// A bit for each key that is in a run, and is not its first.
#[inline(always)]
fn continuing_keys(filled: u64, bounds: &[u32; GROUP + 1], items: &[u32]) -> u64 {
    let len = |key: usize| bounds[key + 1].wrapping_sub(bounds[key]);
    let are_as_long = bits(std::array::from_fn(|key| key > 0 && len(key) == len(key - 1)));
    let candidates = filled & are_as_long;
    if candidates.count_ones() < LEAST_LISTS_SAVED {
        return 0;
    }
    // The first items are compared without branches, which settles most keys.
    let heads: [u32; GROUP] =
        std::array::from_fn(|key| items[(bounds[key] as usize).min(items.len() - 1)]);
    let [stays, grows] = [0, 1].map(|growth| {
        candidates
            & bits(std::array::from_fn(|key| {
                heads[key].wrapping_sub(heads[key.max(1) - 1]) == growth
            }))
    });
    let mut continuing = stays & !(grows << 1) | grows & !(stays << 1);
    let mut rest = continuing & bits(std::array::from_fn(|key| len(key) > 1));
    while rest != 0 {
        let key = rest.trailing_zeros() as usize % GROUP;
        let (start, len) = (bounds[key] as usize, len(key) as usize);
        // The second key of a run sets the growth that the others must keep to.
        let model = start - len * (continuing >> (key - 1) & 1) as usize;
        let growth = |at: usize| items[at].wrapping_sub(items[at - len]);
        let follows = (1..len).all(|index| {
            (growth(start + index) <= 1) & (growth(start + index) == growth(model + index))
        });
        continuing ^= u64::from(!follows) << key;
        rest &= rest - 1;
    }
    if continuing.count_ones() < LEAST_LISTS_SAVED { 0 } else { continuing }
}

/// Writes a list at `len`, and returns its end. `grown` is the list of the run's second key, if it
/// has one, or else the same again.
#[inline(always)]
fn pack_list(
    bytes: &mut [u8],
    mut len: usize,
    [key, mut last_far]: [u32; 2],
    [items, grown]: [&[u32]; 2],
    is_run: bool,
) -> usize {
    let mut index = 0;
    while let Some(&item) = items.get(index) {
        let is_far = item.wrapping_sub(key).wrapping_add(NEARNESS) >= 2 * NEARNESS;
        let difference = item.wrapping_sub(select(is_far, last_far, key)) as i32;
        last_far = select(is_far, item, last_far);
        let folded = (difference << 1 ^ difference >> 31) as u32;
        let growth = grown[index].wrapping_sub(item);
        let code = u64::from(folded) << u32::from(is_run) | u64::from(growth);
        let marked = code << 2 | u64::from(is_far) << 1 | 1;
        let more_bytes = usize::from(MORE_BYTES[marked.ilog2() as usize]);
        write(bytes, len, marked << more_bytes);
        (len, index) = (len + more_bytes + 1, index + 1);

        // Clamping, in place of a test of the length, leaves one branch that is seldom taken.
        let after = |count: usize| items[(index + count).min(items.len() - 1)].wrapping_sub(item);
        let direction = after(0);
        if (direction.wrapping_add(1) | 2 != 2) | (after(1) != direction.wrapping_mul(2)) {
            continue;
        }
        let follows = |&at: &usize| {
            items[at].wrapping_sub(items[at - 1]) == direction
                && grown[at].wrapping_sub(items[at]) == growth
        };
        let count = (index..items.len()).take(LONG_COUNTS.end - 1).take_while(follows).count();
        if count >= SHORT_COUNTS.start {
            let is_long = count >= LONG_COUNTS.start;
            let long = count.wrapping_sub(LONG_COUNTS.start) << u8::BITS;
            let short = (count + 1 - SHORT_COUNTS.start) << (DIRECTION_SHIFT + 1);
            let code =
                select(is_long, long, short) | usize::from(direction != 1) << DIRECTION_SHIFT;
            write(bytes, len, code as u64);
            (len, index) = (len + 1 + usize::from(is_long), index + count);
        }
    }
    len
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

#[inline(always)]
fn select<T>(condition: bool, then: T, otherwise: T) -> T {
    std::hint::select_unpredictable(condition, then, otherwise)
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
        for group in 0..keys / GROUP as u32 {
            let (shape, origins) = packed.shape_of(group);
            let first_at = |origin: Origin| origins[origin as usize] * GROUP as u32;
            let items = packed
                .items_of(shape)
                .map(|(_, origin, offset)| first_at(origin).wrapping_add_signed(offset));
            let expected: Vec<u32> =
                (first_at(Origin::Own)..).take(GROUP).flat_map(&list).collect();
            assert!(
                expected.iter().any(|&item| item >= 1 << 30) || items.eq(expected),
                "group {group}"
            );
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
    fn runs_and_ranges_of_every_length_read_back_and_take_little_room() {
        let list = |key: u32| {
            let stretch = [1, 2, 3, 4, 7, 100][noise(key / 256) as usize % 6];
            let (seed, steps) = (noise(key / stretch), key % stretch);
            let range = |part: u32| {
                let choice = noise(seed ^ part);
                let first = select(choice & 1 == 0, key - steps, noise(choice));
                let len = [1, 1, 2, 3, 4, 5, 6, 260, 261, 262, 600][(choice >> 8) as usize % 11];
                let direction = (choice >> 1 & 1).wrapping_neg() | 1;
                // Now and then, only a part of a range grows.
                let growing = [0, len, len, len / 2][choice as usize >> 2 & 3];
                (0..len).map(move |index: u32| {
                    let grown = first.wrapping_add(steps * u32::from(index < growing));
                    grown.wrapping_add(index.wrapping_mul(direction))
                })
            };
            (0..seed % 4).flat_map(range).collect()
        };
        let packed = check(12_800, list);
        assert!(packed.bytes.len() < 12_800 * 6, "{}", packed.bytes.len());
    }

    #[test]
    fn items_that_rise_and_fall_by_chance_read_back() {
        check(64_000, |key| {
            let len = 1 + noise(key / 8) % 3;
            (0..len).map(|index| 1000 + noise(4 * key + index) % 3).collect()
        });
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
