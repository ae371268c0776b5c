//! A map from the keys of nodes to small values.
//!
//! It may hold ten nodes or ten million. Records list their keys in order, so a table that keeps
//! neighbours together is read far faster than a hash table would be.

use crate::keys::{Run, TIER_SHIFT, TIERS, number_of};

const PAGE: u64 = 16;
/// A running total has a node in each of thousands of segments, and each of those takes a directory.
const PAGES_IN_DIRECTORY: usize = 1 << 8;
const FILTER_WORDS: usize = 1 << 11;

/// Indexes of pages.
type Directory = [u32; PAGES_IN_DIRECTORY];

pub(super) trait Absent: Copy + Eq {
    /// What a key has that is not in the map.
    const ABSENT: Self;
}

pub(super) struct NodeMap<T> {
    /// By tier, indexes of directories.
    roots: [Vec<u32>; TIERS],
    /// The first has no pages, and stands in for every absent directory.
    directories: Vec<Directory>,
    /// The first has no values, and stands in for every absent page.
    pages: Vec<[T; PAGE as usize]>,
    /// A bit for the low bits of each page's number. A scan asks mostly for nodes that are absent.
    filter: Box<[u64; FILTER_WORDS]>,
}

/// The state of a map that had no transient union.
pub(super) struct NodeMapMark {
    directories: usize,
    pages: usize,
    filter: Box<[u64; FILTER_WORDS]>,
}

/// A key's tier, its directory, and its page within that.
#[inline]
fn locate(key: u64) -> (usize, usize, usize) {
    let page = (number_of(key) / PAGE) as usize;
    ((key >> TIER_SHIFT) as usize, page / PAGES_IN_DIRECTORY, page % PAGES_IN_DIRECTORY)
}

/// The word and the bit of a key in the filter.
#[inline]
fn filter_bit(key: u64) -> (usize, u64) {
    ((key / PAGE / 64) as usize % FILTER_WORDS, 1 << (key / PAGE % 64))
}

impl<T: Absent> Default for NodeMap<T> {
    fn default() -> NodeMap<T> {
        NodeMap {
            roots: Default::default(),
            directories: vec![[0; PAGES_IN_DIRECTORY]],
            pages: vec![[T::ABSENT; PAGE as usize]],
            filter: bytemuck::zeroed_box(),
        }
    }
}

impl<T: Absent> NodeMap<T> {
    /// About what a node takes that is far from any other.
    pub(super) const NODE_BYTES: usize = 2 * size_of::<[T; PAGE as usize]>();

    #[inline]
    pub(super) fn get(&self, key: u64) -> Option<T> {
        let (tier, directory, page) = locate(key);
        let page = self.directories[*self.roots[tier].get(directory)? as usize][page];
        Some(self.pages[page as usize][(key % PAGE) as usize]).filter(|&it| it != T::ABSENT)
    }

    #[inline]
    pub(super) fn insert(&mut self, key: u64, value: T) {
        *self.entry(key) = value;
    }

    #[inline]
    pub(super) fn entry(&mut self, key: u64) -> &mut T {
        let ((tier, directory, page), (word, bit)) = (locate(key), filter_bit(key));
        self.filter[word] |= bit;
        if self.roots[tier].len() <= directory {
            self.roots[tier].resize(directory + 1, 0);
        }
        let directory = &mut self.roots[tier][directory];
        if *directory == 0 {
            *directory = u32::try_from(self.directories.len()).expect("they fit in memory");
            self.directories.push([0; PAGES_IN_DIRECTORY]);
        }
        let page = &mut self.directories[*directory as usize][page];
        if *page == 0 {
            *page = u32::try_from(self.pages.len()).expect("the pages fit in memory");
            self.pages.push(self.pages[0]);
        }
        &mut self.pages[*page as usize][(key % PAGE) as usize]
    }

    #[inline]
    pub(super) fn within(&self, keys: Run) -> impl Iterator<Item = (u64, T)> {
        keys.iter().filter_map(|key| Some((key, self.get(key)?)))
    }

    #[inline]
    pub(super) fn any_within(&self, keys: Run) -> bool {
        keys.iter().any(|key| self.get(key).is_some())
    }

    /// Leaves out a value that repeats the last.
    #[inline]
    pub(super) fn append_within(&self, keys: Run, values: &mut Vec<T>) {
        for key in keys.iter() {
            if let Some(value) = self.get(key).filter(|value| values.last() != Some(value)) {
                values.push(value);
            }
        }
    }

    /// False only if none of `keys` is here. It has no branch, so that a scan can afford it.
    #[inline]
    pub(super) fn may_have_any(&self, keys: Run) -> bool {
        let may_have = |(word, bit): (usize, u64)| self.filter[word] & bit != 0;
        may_have(filter_bit(keys.start)) | may_have(filter_bit(keys.end - 1)) | (keys.len() > PAGE)
    }

    pub(super) fn mark(&self) -> NodeMapMark {
        assert!(self.roots[TIERS - 1].is_empty(), "there is no transient union yet");
        let (directories, pages) = (self.directories.len(), self.pages.len());
        NodeMapMark { directories, pages, filter: self.filter.clone() }
    }

    /// Only transient unions may have been added since the mark.
    pub(super) fn forget_transient(&mut self, mark: &NodeMapMark) {
        self.roots[TIERS - 1].clear();
        self.directories.truncate(mark.directories);
        self.pages.truncate(mark.pages);
        self.filter.clone_from(&mark.filter);
    }

    pub(super) fn bytes(&self) -> usize {
        size_of_val(&self.pages[..]) + size_of_val(&self.directories[..])
    }
}
