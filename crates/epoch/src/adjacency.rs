//! Many short lists in flat arrays.

use bytemuck::{Pod, Zeroable};

/// A list of numbers, in no particular order, for each of the keys from 0 up. Most vertices are
/// leaves or roots, so an empty list takes only two bits.
#[derive(Debug, PartialEq, Eq)]
pub struct Adjacency {
    pub(crate) groups: Vec<Group>,
    /// The `n`th list that is not empty is `items[starts[n]..starts[n + 1]]`.
    pub(crate) starts: Vec<u32>,
    pub(crate) items: Vec<u32>,
}

/// Consecutive keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Group {
    /// A bit for each whose list is not empty.
    filled: u64,
    filled_before: u64,
}

const GROUP: usize = u64::BITS as usize;

impl Adjacency {
    #[inline]
    pub fn of(&self, key: u32) -> &[u32] {
        let Group { filled, filled_before } = self.groups[key as usize / GROUP];
        let bit = 1 << (key as usize % GROUP);
        if filled & bit == 0 {
            return &[];
        }
        let list = filled_before as usize + (filled & (bit - 1)).count_ones() as usize;
        &self.items[self.starts[list] as usize..self.starts[list + 1] as usize]
    }

    /// A counting sort of (key, item) pairs, with `cursors` as its working space.
    pub(crate) fn gather(
        keys: usize,
        pairs: impl Iterator<Item = (u32, u32)> + Clone,
        cursors: &mut Vec<u32>,
    ) -> Adjacency {
        cursors.clear();
        cursors.resize(keys.next_multiple_of(GROUP), 0);
        let cursors = &mut cursors[..];
        let len = pairs.clone().map(|(key, _)| cursors[key as usize] += 1).count();

        let mut groups = Vec::with_capacity(cursors.len() / GROUP);
        let mut starts = Vec::with_capacity(keys.min(len) + 1);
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
            groups.push(Group { filled, filled_before: starts.len() as u64 });
            starts.extend_from_slice(&found_starts[..found]);
        }
        starts.push(start);
        starts.shrink_to_fit();

        let mut items = vec![0; len];
        pairs.for_each(|(key, item)| {
            let cursor = &mut cursors[key as usize];
            items[*cursor as usize] = item;
            *cursor += 1;
        });
        Adjacency { groups, starts, items }
    }
}
