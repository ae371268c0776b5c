//! The vertices that a sweep has reached.
//!
//! It is a bitmap whose groups of blocks exist only once they are reached. So a narrow sweep costs
//! what it reaches, a wide one works in a bit a vertex, and nothing has to choose between the two.

use std::{
    ops::Range,
    sync::{
        OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use contrail_summary::BLOCK;

pub(crate) struct Marks {
    /// For each group of blocks, its index in `groups`. The group at 0 stays empty.
    directory: Vec<u32>,
    groups: Vec<Group>,
    /// How many vertices the blocks closed in this stage have, and how many such blocks there are.
    pub(crate) count: u32,
    pub(crate) blocks: usize,
}

/// A set of one summary's vertices, with a word for each block.
#[derive(Clone, Debug, Default)]
pub(crate) struct Vertices(pub(crate) Vec<u64>);

/// The vertices that some part of a sweep with one label has taken on, so that others can leave them
/// alone. Two may take on the same vertex at once, which does no harm.
#[derive(Debug)]
pub(crate) struct Claims(Vec<OnceLock<Box<[AtomicU64; GROUP as usize]>>>);

#[derive(Clone)]
struct Group {
    /// A bit for each block that has been reached and not closed.
    open: u64,
    reached: [u64; GROUP as usize],
    /// For each closed block, how many vertices were closed before it in its stage.
    before: [u32; GROUP as usize],
}

const GROUP: u32 = u64::BITS;
const EMPTY: Group = Group { open: 0, reached: [0; GROUP as usize], before: [0; GROUP as usize] };

impl Marks {
    pub(crate) fn new(vertices: usize) -> Marks {
        let directory = vec![0; vertices.div_ceil((BLOCK * GROUP) as usize)];
        Marks { directory, groups: vec![EMPTY], count: 0, blocks: 0 }
    }

    pub(crate) fn all_groups(&self) -> Range<u32> {
        0..self.directory.len() as u32
    }

    /// Ranks start again from 0.
    pub(crate) fn begin_stage(&mut self) {
        (self.count, self.blocks) = (0, 0);
    }

    #[inline]
    pub(crate) fn mark(&mut self, block: u32, bits: u64) {
        let mut index = self.directory[(block / GROUP) as usize];
        if index == 0 {
            index = self.add_group(block / GROUP);
        }
        let group = &mut self.groups[index as usize];
        group.open |= 1 << (block % GROUP);
        group.reached[(block % GROUP) as usize] |= bits;
    }

    pub(crate) fn open_blocks(&self, group: u32) -> impl Iterator<Item = u32> + Clone {
        let open = self.group(group * GROUP).open;
        let rests = std::iter::successors(Some(open), |rest| Some(rest & rest.wrapping_sub(1)));
        rests.take_while(|&rest| rest != 0).map(move |rest| group * GROUP + rest.trailing_zeros())
    }

    /// The first open block of a group, in the given direction.
    pub(crate) fn next_open(&self, group: u32, ascending: bool) -> Option<u32> {
        Some(group * GROUP + first_bit(self.group(group * GROUP).open, ascending)?)
    }

    /// Settles which vertices of an open block count as reached. Nothing may mark it afterwards.
    pub(crate) fn close(&mut self, block: u32, reached: u64) {
        let group = &mut self.groups[self.directory[(block / GROUP) as usize] as usize];
        group.open &= !(1 << (block % GROUP));
        group.reached[(block % GROUP) as usize] = reached;
        group.before[(block % GROUP) as usize] = self.count;
        self.count += reached.count_ones();
        self.blocks += usize::from(reached != 0);
    }

    #[inline]
    pub(crate) fn reached(&self, block: u32) -> u64 {
        self.group(block).reached[(block % GROUP) as usize]
    }

    /// Reached vertices are numbered without gaps. These are the numbers of those among `vertices`,
    /// which must be in one block.
    #[inline]
    pub(crate) fn ranks(&self, vertices: Range<u32>) -> Range<usize> {
        let (group, block) = (self.group(vertices.start / BLOCK), vertices.start / BLOCK % GROUP);
        let reached = group.reached[block as usize];
        let below = reached & !(u64::MAX << (vertices.start % BLOCK));
        let first = (group.before[block as usize] + below.count_ones()) as usize;
        first..first + (reached & bits_of(vertices)).count_ones() as usize
    }

    #[inline]
    pub(crate) fn rank(&self, vertex: u32) -> Option<u32> {
        let (group, block) = (self.group(vertex / BLOCK), (vertex / BLOCK % GROUP) as usize);
        let up_to_it = group.reached[block] << (BLOCK - 1 - vertex % BLOCK);
        let rank = || group.before[block] + up_to_it.count_ones() - 1;
        (up_to_it >> (BLOCK - 1) == 1).then(rank)
    }

    /// The blocks of some groups that have a reached vertex, in ascending order.
    pub(crate) fn reached_blocks(&self, groups: Range<u32>) -> impl Iterator<Item = u32> {
        let groups = groups.filter(|&group| self.directory[group as usize] != 0);
        let blocks = groups.flat_map(|group| group * GROUP..(group + 1) * GROUP);
        blocks.filter(|&block| self.reached(block) != 0)
    }

    pub(crate) fn to_vertices(&self) -> Vertices {
        let end = self.directory.iter().rposition(|&index| index != 0).map_or(0, |last| last + 1);
        let groups = self.directory[..end].iter().map(|&index| self.groups[index as usize].reached);
        Vertices(groups.collect::<Vec<_>>().into_flattened())
    }

    #[inline]
    fn group(&self, block: u32) -> &Group {
        &self.groups[self.directory[(block / GROUP) as usize] as usize]
    }

    #[cold]
    fn add_group(&mut self, group: u32) -> u32 {
        self.directory[group as usize] = self.groups.len() as u32;
        self.groups.push(EMPTY);
        self.directory[group as usize]
    }
}

impl Claims {
    pub(crate) fn new(vertices: usize) -> Claims {
        Claims((0..vertices.div_ceil((BLOCK * GROUP) as usize)).map(|_| OnceLock::new()).collect())
    }

    pub(crate) fn in_block(&self, block: u32) -> u64 {
        let group = self.0[(block / GROUP) as usize].get();
        group.map_or(0, |group| group[(block % GROUP) as usize].load(Relaxed))
    }

    pub(crate) fn claim(&self, block: u32, bits: u64) {
        let empty = || Box::new([const { AtomicU64::new(0) }; _]);
        let group = self.0[(block / GROUP) as usize].get_or_init(empty);
        group[(block % GROUP) as usize].fetch_or(bits, Relaxed);
    }
}

impl Vertices {
    pub(crate) fn in_block(&self, block: u32) -> u64 {
        self.0.get(block as usize).copied().unwrap_or(0)
    }
}

pub(crate) fn group_of(vertex: u32) -> u32 {
    vertex / (BLOCK * GROUP)
}

/// The bits of some vertices, at least one, in the word of the block that they are all in.
#[inline]
pub(crate) fn bits_of(vertices: Range<u32>) -> u64 {
    u64::MAX >> (BLOCK - (vertices.end - vertices.start)) << (vertices.start % BLOCK)
}

#[inline]
pub(crate) fn first_bit(bits: u64, ascending: bool) -> Option<u32> {
    let highest = bits.checked_ilog2()?;
    Some(if ascending { bits.trailing_zeros() } else { highest })
}
