//! Sets as their trees in prefix order. A node that has several holders is written once and then
//! referred to, so that versions of one set still share their branches afterwards.
//!
//! Each node starts with a byte for its kind. A leaf's place is its distance from the leaf before.

use rustc_hash::FxHashMap;

use crate::{
    id_set::{ID_LIMIT, IdSet, LEAF_LEVEL, LEAF_WORDS, Words},
    marks::ones,
    varint,
};

/// A word whose bits are consecutive: the place of the first, and a byte for how many more.
const RUN: u8 = 0;
/// A place, and eight bytes.
const WORD: u8 = 1;
/// A place, a bit for each word that is not zero, a bit for each that is full, and the others.
const BITMAP: u8 = 2;
/// A place, and a byte for the level.
const FULL: u8 = 3;
/// Both halves follow.
const BRANCH: u8 = 4;
/// The number of a shared node.
const REFERENCE: u8 = 5;
/// Added to the kind of a node that gets the next number, once it has been read.
const SHARED: u8 = 8;

#[derive(Default)]
struct Writer {
    bytes: Vec<u8>,
    place: u64,
    /// By address.
    numbers: FxHashMap<u64, u32>,
}

struct Reader<'a> {
    bytes: &'a [u8],
    place: u64,
    shared: Vec<IdSet>,
}

/// None of the sets is empty.
pub(super) fn write<'a>(sets: impl Iterator<Item = &'a IdSet>) -> Vec<u8> {
    let mut writer = Writer::default();
    sets.for_each(|set| writer.node(set));
    writer.bytes
}

/// Returns the empty set, and then those that were written.
pub(super) fn read(bytes: &[u8]) -> Option<Vec<IdSet>> {
    let (mut reader, mut sets) =
        (Reader { bytes, place: 0, shared: Vec::new() }, vec![IdSet::Empty]);
    while !reader.bytes.is_empty() {
        sets.push(reader.node(ID_LIMIT.ilog2())?);
    }
    Some(sets)
}

impl Writer {
    fn node(&mut self, set: &IdSet) {
        let is_shared = set.holders() > 1;
        let address = set.identity().2;
        if is_shared && let Some(&number) = self.numbers.get(&address) {
            self.bytes.push(REFERENCE);
            return varint::put(&mut self.bytes, number.into());
        }
        let flag = if is_shared { SHARED } else { 0 };
        match *set {
            IdSet::Empty => unreachable!("no label or half is empty"),
            IdSet::Word { start, bits } => self.word(start, bits),
            IdSet::Bitmap { start, ref words } => {
                self.leaf(BITMAP + flag, start);
                let mask = |test: fn(u64) -> bool| {
                    words.iter().rev().fold(0, |mask, &word| mask << 1 | u64::from(test(word)))
                };
                let [used, full] = [mask(|word| word != 0), mask(|word| word == u64::MAX)];
                [used, full].into_iter().for_each(|mask| varint::put(&mut self.bytes, mask));
                ones(used & !full)
                    .for_each(|index| self.bytes.extend(words[index as usize].to_le_bytes()));
            }
            IdSet::Full { start, level } => {
                self.leaf(FULL, start);
                self.bytes.push(level);
            }
            IdSet::Branch { ref halves, .. } => {
                self.bytes.push(BRANCH + flag);
                halves.iter().for_each(|half| self.node(half));
            }
        }
        if is_shared {
            self.numbers.insert(address, self.numbers.len() as u32);
        }
    }

    fn word(&mut self, start: u64, bits: u64) {
        let low = bits.trailing_zeros();
        if (bits >> low).trailing_ones() == bits.count_ones() {
            self.leaf(RUN, start + u64::from(low));
            self.bytes.push(bits.count_ones() as u8 - 1);
        } else {
            self.leaf(WORD, start);
            self.bytes.extend(bits.to_le_bytes());
        }
    }

    fn leaf(&mut self, kind: u8, place: u64) {
        let distance = place.wrapping_sub(std::mem::replace(&mut self.place, place)) as i64;
        self.bytes.push(kind);
        varint::put(&mut self.bytes, (distance << 1 ^ distance >> 63) as u64);
    }
}

/// Whatever the bytes are, a set that is read is well formed and not empty.
impl Reader<'_> {
    fn node(&mut self, levels_left: u32) -> Option<IdSet> {
        let [kind] = self.take()?;
        let set = match kind & !SHARED {
            RUN => {
                let (first, [more]) = (self.place(0)?, self.take()?);
                let high = 63_u64.checked_sub(first % 64 + u64::from(more))?;
                IdSet::Word {
                    start: first & !63,
                    bits: u64::MAX << (first % 64) & u64::MAX >> high,
                }
            }
            WORD => IdSet::Word {
                start: self.place(6)?,
                bits: self.take().map(u64::from_le_bytes).filter(|&bits| bits != 0)?,
            },
            BITMAP => self.bitmap()?,
            FULL => {
                let (start, [level]) = (self.place(LEAF_LEVEL)?, self.take()?);
                let is_sound = (LEAF_LEVEL.into()..=ID_LIMIT.ilog2().min(start.trailing_zeros()))
                    .contains(&level.into());
                is_sound.then_some(IdSet::Full { start, level })?
            }
            BRANCH => {
                let levels_left = levels_left.checked_sub(1)?;
                let halves = [self.node(levels_left)?, self.node(levels_left)?];
                let ((low, level), (high, _)) = (halves[0].window(), halves[1].window());
                (low + (1 << level) <= high).then(|| IdSet::branch(halves))?
            }
            REFERENCE => self.shared.get(varint::take(&mut self.bytes)? as usize)?.clone(),
            _ => return None,
        };
        if kind & SHARED != 0 {
            self.shared.push(set.clone());
        }
        Some(set)
    }

    fn bitmap(&mut self) -> Option<IdSet> {
        let (start, mut words) = (self.place(LEAF_LEVEL)?, Words::default());
        let (used, full) = (varint::take(&mut self.bytes)?, varint::take(&mut self.bytes)?);
        for index in ones(used) {
            let word =
                if full >> index & 1 == 1 { u64::MAX } else { u64::from_le_bytes(self.take()?) };
            words[index as usize % LEAF_WORDS] = word;
        }
        Some(IdSet::leaf(start, words)).filter(|set| set.leaves() > 0)
    }

    /// It must be a multiple of `2^level`.
    fn place(&mut self, level: u8) -> Option<u64> {
        let folded = varint::take(&mut self.bytes)?;
        self.place = self.place.wrapping_add(folded >> 1 ^ (folded & 1).wrapping_neg());
        (self.place < ID_LIMIT && self.place.trailing_zeros() >= level.into()).then_some(self.place)
    }

    fn take<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.bytes.split_off(..N)?.try_into().ok()
    }
}

#[cfg(test)]
mod tests {
    use contrail_query::Range;

    use super::*;
    use crate::union_cache::UnionCache;

    #[test]
    fn sets_of_every_form_read_back_and_versions_of_one_stay_shared() {
        let (mut cache, mut sum, mut sets) = (UnionCache::default(), IdSet::Empty, Vec::new());
        for number in 0..1000 {
            let first = number * 5003;
            let own = IdSet::from_range(Range {
                first,
                last: first + number * number % 4000 % (1 + 9 * number % 4001),
            });
            let own = cache.union(&own, &IdSet::from_range(Range::only(first.saturating_sub(2))));
            sum = cache.union(&sum, &own);
            sets.extend([own, sum.clone()]);
        }
        let bytes = write(sets.iter());
        let read_back = read(&bytes).unwrap();
        assert!(read_back[1..] == sets);
        assert_eq!(write(read_back[1..].iter()).len(), bytes.len());
        let leaves: u32 = sets.iter().map(IdSet::leaves).sum();
        assert!(bytes.len() < leaves as usize / 4, "{} bytes for {leaves} leaves", bytes.len());
    }
}
