//! Many short lists in flat arrays.
//!
//! A loop in the guest leaves the same piece of graph over and over, each time further along. So
//! items are stored relative to their group of keys, and groups of one shape share their lists.
//! Nothing has to be unpacked before it is read.

use std::hash::BuildHasher;

use bytemuck::{Pod, Zeroable};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::{
    pages,
    prefetch::{CACHE_LINE_BYTES, prefetch},
};

/// A list of numbers, in no particular order, for each of the keys from 0 up. Most vertices are
/// leaves or roots, so an empty list takes only two bits.
#[derive(Debug, PartialEq, Eq)]
pub struct Adjacency {
    pub(crate) groups: Vec<Group>,
    /// List `n` is `items[starts[n]..starts[n + 1]]`.
    pub(crate) starts: Vec<u32>,
    pub(crate) items: Vec<u32>,
}

/// Consecutive keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Group {
    /// A bit for each whose list is not empty.
    filled: u64,
    /// Its lists are numbered from this on.
    first_list: u32,
    /// What its items are relative to, except for those marked [`NEAR`].
    base: u32,
}

/// Kept from one use to the next, because fresh memory costs more than the work.
#[derive(Default)]
pub(crate) struct Workspace {
    cursors: Vec<u32>,
    starts: Vec<u32>,
    items: Vec<u32>,
}

const GROUP: usize = u64::BITS as usize;
/// Marks an item that is relative to its own group's first key, less [`NEARNESS`].
const NEAR: u32 = 1 << 31;
const NEARNESS: u32 = 2 * GROUP as u32;
/// Of one group's items. The processor fetches ahead by itself in longer lists.
const MOST_LINES_PREFETCHED: usize = 16;

impl Adjacency {
    #[inline]
    pub fn of(&self, key: u32) -> impl Iterator<Item = u32> {
        let (number, bit) = (key / GROUP as u32, 1 << (key as usize % GROUP));
        let Group { filled, first_list, base } = self.groups[number as usize];
        let mut items = &self.items[..0];
        if filled & bit != 0 {
            let list = (first_list + (filled & (bit - 1)).count_ones()) as usize;
            items = &self.items[self.starts[list] as usize..self.starts[list + 1] as usize];
        }
        let bases = [base, near_base(number)];
        items.iter().map(move |item| bases[(item / NEAR) as usize].wrapping_add(item & !NEAR))
    }

    /// A bit for each key, of the 64 from `64 * group` on, whose list is not empty.
    #[inline]
    pub fn filled_in(&self, group: u32) -> u64 {
        self.groups[group as usize].filled
    }

    /// A hint that the lists of these groups will soon be read.
    pub fn prefetch(&self, groups: impl Iterator<Item = u32> + Clone) {
        const LINE: usize = CACHE_LINE_BYTES / size_of::<u32>();
        let lists = groups.map(|group| {
            let Group { filled, first_list, .. } = self.groups[group as usize];
            first_list as usize..(first_list + filled.count_ones()) as usize
        });
        for lists in lists.clone() {
            (lists.start..lists.end + LINE).step_by(LINE).for_each(|at| prefetch(&self.starts, at));
        }
        for lists in lists.filter(|lists| !lists.is_empty()) {
            let [start, end] = [lists.start, lists.end].map(|list| self.starts[list] as usize);
            let lines = (start..end + LINE - 1).step_by(LINE).take(MOST_LINES_PREFETCHED);
            lines.for_each(|at| prefetch(&self.items, at));
        }
    }

    /// A counting sort of (key, item) pairs.
    pub(crate) fn gather(
        keys: usize,
        pairs: impl Iterator<Item = (u32, u32)> + Clone,
        workspace: &mut Workspace,
    ) -> Adjacency {
        let cursors = &mut workspace.cursors;
        pages::refill(cursors, keys.next_multiple_of(GROUP));
        let cursors = &mut cursors[..];
        let len = pairs.clone().map(|(key, _)| cursors[key as usize] += 1).count();

        let mut groups = Vec::with_capacity(cursors.len() / GROUP);
        let [mut starts, mut items] =
            [(&mut workspace.starts, keys.min(len) + 1), (&mut workspace.items, len)]
                .map(|(spare, len)| with_room(spare, len));
        let mut start = 0;
        for counts in cursors.as_chunks_mut::<GROUP>().0 {
            let (mut filled, mut found, mut found_starts) = (0, 0, [0; GROUP]);
            if counts.iter().fold(0, |any, count| any | count) != 0 {
                for (key, count) in counts.iter_mut().enumerate() {
                    found_starts[found % GROUP] = start;
                    found += usize::from(*count != 0);
                    filled |= u64::from(*count != 0) << key;
                    start += std::mem::replace(count, start);
                }
            }
            groups.push(Group { filled, first_list: starts.len() as u32, base: 0 });
            starts.extend_from_slice(&found_starts[..found]);
        }
        starts.push(start);

        items.resize(len, 0);
        pairs.for_each(|(key, item)| {
            let cursor = &mut cursors[key as usize];
            items[*cursor as usize] = item;
            *cursor += 1;
        });
        Adjacency { groups, starts, items }
    }

    /// Keeps one copy of the lists of all groups that have the same shape.
    pub(crate) fn share_shapes(mut self) -> Adjacency {
        let Adjacency { groups, starts, items } = &mut self;
        let mut known = FxHashMap::<u64, u32>::default();
        let (mut lists_kept, mut items_kept) = (0, 0);
        let mut shape = Vec::with_capacity(GROUP + 1);
        for (number, group) in (0..).zip(groups).filter(|(_, group)| group.filled != 0) {
            // What is kept moves down, and so never overwrites a later group's lists.
            let lists = group.filled.count_ones() as usize;
            let bounds = &starts[group.first_list as usize..][..=lists];
            let own = bounds[0] as usize..bounds[lists] as usize;
            shape.clear();
            shape.extend(bounds.iter().map(|bound| bound - bounds[0]));
            group.base = make_relative(&mut items[own.clone()], near_base(number));

            let hash = FxBuildHasher.hash_one((&shape, &items[own.clone()]));
            let is_same = |&first_list: &u32| {
                starts[..=lists_kept]
                    .get(first_list as usize..=first_list as usize + lists)
                    .is_some_and(|bounds| {
                        bounds.iter().map(|bound| bound - bounds[0]).eq(shape.iter().copied())
                            && items[bounds[0] as usize..bounds[lists] as usize]
                                == items[own.clone()]
                    })
            };
            if let Some(first_list) = known.get(&hash).copied().filter(is_same) {
                group.first_list = first_list;
                continue;
            }
            group.first_list = lists_kept as u32;
            known.insert(hash, group.first_list);
            for (start, offset) in starts[lists_kept..].iter_mut().zip(&shape) {
                *start = items_kept as u32 + offset;
            }
            items.copy_within(own.clone(), items_kept);
            (lists_kept, items_kept) = (lists_kept + lists, items_kept + own.len());
        }
        starts.truncate(lists_kept + 1);
        items.truncate(items_kept);
        self
    }

    /// Gives up its spare room, which `workspace` takes if there is much.
    pub(crate) fn trimmed(mut self, workspace: &mut Workspace) -> Adjacency {
        for (array, spare) in
            [(&mut self.starts, &mut workspace.starts), (&mut self.items, &mut workspace.items)]
        {
            if array.len() < array.capacity() / 4 && spare.capacity() < array.capacity() {
                *spare = std::mem::replace(array, array.clone());
            }
            array.shrink_to_fit();
        }
        self
    }
}

fn with_room(spare: &mut Vec<u32>, len: usize) -> Vec<u32> {
    let mut array = std::mem::take(spare);
    pages::empty_with_room(&mut array, len);
    array
}

fn near_base(group: u32) -> u32 {
    (group * GROUP as u32).wrapping_sub(NEARNESS)
}

/// Returns the base of the items that are not near.
fn make_relative(items: &mut [u32], near_base: u32) -> u32 {
    let is_near = |item: u32| item.wrapping_sub(near_base) < 2 * NEARNESS + GROUP as u32;
    let base =
        items.iter().fold(NEAR, |least, &item| least.min(if is_near(item) { NEAR } else { item }));
    for item in items {
        *item = if is_near(*item) { item.wrapping_sub(near_base) | NEAR } else { *item - base };
    }
    base
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check(keys: u32, list: impl Fn(u32) -> Vec<u32>) -> Adjacency {
        let pairs: Vec<_> =
            (0..keys).flat_map(|key| list(key).into_iter().map(move |item| (key, item))).collect();
        let gathered =
            Adjacency::gather(keys as usize, pairs.into_iter(), &mut Workspace::default());
        let shared = gathered.share_shapes();
        for key in 0..keys {
            assert_eq!(shared.of(key).collect::<Vec<_>>(), list(key), "key {key}");
        }
        shared
    }

    #[test]
    fn a_loop_takes_the_room_of_a_few_turns() {
        let shared = check(64_000, |key| match key % 2 {
            0 => vec![100_000 + key / 2, 100_001 + key / 2],
            _ => vec![key - 1],
        });
        assert_eq!(shared.items.len(), 96);
    }

    #[test]
    fn shapes_that_repeat_only_now_and_then_read_back() {
        let noise = |seed: u32| FxBuildHasher.hash_one(seed) as u32 >> 8;
        for kinds in [1, 3, 50, u32::MAX] {
            check(20_000, |key| {
                let seed = (noise(key / 64) % kinds) * 64 + key % 64;
                let len = if noise(seed / 64) % 5 == 1 { 0 } else { noise(seed) % 4 };
                (0..len).map(|item| key + noise(seed + item) % 400).collect()
            });
        }
    }
}
