//! The vertices that a sweep has reached, and their labels.
//!
//! Groups of blocks exist only once they are reached, so a narrow sweep costs what it reaches. A
//! block whose vertices all have one label takes a bit a vertex, and only the others take an array.

use std::ops::Range;

use contrail_summary::BLOCK;

use crate::{labels::Labels, set_table::Label};

pub(crate) struct Marks {
    /// For each group of blocks, its index in `groups`. The group at 0 stays empty.
    directory: Vec<u32>,
    groups: Vec<Group>,
    /// A label for each vertex of a mixed block, which is [`Label::NONE`] until it is reached.
    arrays: Vec<BlockLabels>,
    free_arrays: Vec<u32>,
}

#[derive(Clone, Copy)]
pub(crate) struct Block {
    pub(crate) reached: u64,
    /// That of every reached vertex, or else [`MIXED`].
    label: Label,
    /// If it is mixed, its index in `arrays`.
    array: u32,
}

struct Group {
    /// A bit for each block that has been reached and not closed.
    open: u64,
    blocks: [Block; GROUP as usize],
}

pub(crate) type BlockLabels = [Label; BLOCK as usize];

pub(crate) const GROUP: u32 = u64::BITS;
const MIXED: Label = Label(u32::MAX);
const EMPTY: Group =
    Group { open: 0, blocks: [Block { reached: 0, label: Label::NONE, array: 0 }; _] };

impl Marks {
    pub(crate) fn new(vertices: usize) -> Marks {
        let directory = vec![0; vertices.div_ceil((BLOCK * GROUP) as usize)];
        Marks { directory, groups: vec![EMPTY], arrays: Vec::new(), free_arrays: Vec::new() }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.groups.len() == 1
    }

    pub(crate) fn all_groups(&self) -> Range<u32> {
        0..self.directory.len() as u32
    }

    /// Adds `label` to some vertices of a block, at least one.
    #[inline(always)]
    pub(crate) fn add(&mut self, number: u32, bits: u64, label: Label, labels: &mut Labels<'_>) {
        let mut index = self.directory[(number / GROUP) as usize];
        if index == 0 {
            index = self.add_group(number / GROUP);
        }
        let group = &mut self.groups[index as usize];
        let block = &mut group.blocks[(number % GROUP) as usize];
        if block.label == label {
            block.reached |= bits;
            return;
        } else if block.label == Label::NONE {
            group.open |= 1 << (number % GROUP);
            (block.reached, block.label) = (bits, label);
            return;
        } else if block.label != MIXED {
            if block.reached == bits {
                block.label = labels.union(block.label, label);
                return;
            }
            block.mix(&mut self.arrays, &mut self.free_arrays);
        }
        block.reached |= bits;
        let (array, mut rest) = (&mut self.arrays[block.array as usize], bits);
        loop {
            let held = &mut array[(rest.trailing_zeros() % BLOCK) as usize];
            *held = labels.union(*held, label);
            rest &= rest - 1;
            if rest == 0 {
                return;
            }
        }
    }

    /// Adds a label to each vertex of a block.
    #[inline]
    pub(crate) fn add_each(&mut self, number: u32, added: &BlockLabels, labels: &mut Labels<'_>) {
        let bits = bits_where(added, |label| label != Label::NONE);
        let Some(first) = first_bit(bits, true) else { return };
        let label = added[first as usize];
        if bits_where(added, |other| other == label) == bits {
            return self.add(number, bits, label, labels);
        }
        self.add(number, 1 << first, label, labels);
        let block = &mut self.groups[self.directory[(number / GROUP) as usize] as usize].blocks
            [(number % GROUP) as usize];
        if block.label != MIXED {
            block.mix(&mut self.arrays, &mut self.free_arrays);
        }
        let (array, shared) =
            (&mut self.arrays[block.array as usize], block.reached & bits & !(1 << first));
        block.reached |= bits;
        ones(shared).for_each(|bit| {
            array[bit as usize] = labels.union(array[bit as usize], added[bit as usize])
        });
        for (held, &label) in array.iter_mut().zip(added) {
            *held = if *held == Label::NONE { label } else { *held };
        }
    }

    /// Gives a mixed block other labels.
    #[inline]
    pub(crate) fn replace(&mut self, number: u32, labels: &BlockLabels) {
        let block = &mut self.groups[self.directory[(number / GROUP) as usize] as usize].blocks
            [(number % GROUP) as usize];
        block.reached = bits_where(labels, |label| label != Label::NONE);
        self.arrays[block.array as usize] = *labels;
    }

    /// Those of a mixed block.
    #[inline]
    pub(crate) fn labels(&self, block: Block) -> &BlockLabels {
        &self.arrays[block.array as usize]
    }

    /// A bit for each open block of a group.
    #[inline]
    pub(crate) fn open_blocks(&self, group: u32) -> u64 {
        self.group(group).open
    }

    /// Settles which vertices of an open block count as reached. If none do, its labels are
    /// forgotten. Nothing may be added to it afterwards.
    #[inline]
    pub(crate) fn close(&mut self, number: u32, reached: u64) {
        let group = &mut self.groups[self.directory[(number / GROUP) as usize] as usize];
        group.open &= !(1 << (number % GROUP));
        let block = &mut group.blocks[(number % GROUP) as usize];
        block.reached = reached;
        if reached == 0 && block.label == MIXED {
            self.free_arrays.push(block.array);
        }
    }

    #[inline]
    pub(crate) fn block(&self, number: u32) -> Block {
        self.group(number / GROUP).blocks[(number % GROUP) as usize]
    }

    /// The label of a reached vertex.
    #[inline]
    pub(crate) fn label(&self, block: Block, bit: u32) -> Label {
        block
            .only_label()
            .unwrap_or_else(|| self.arrays[block.array as usize][(bit % BLOCK) as usize])
    }

    #[inline]
    fn group(&self, group: u32) -> &Group {
        &self.groups[self.directory[group as usize] as usize]
    }

    #[cold]
    fn add_group(&mut self, group: u32) -> u32 {
        self.directory[group as usize] = self.groups.len() as u32;
        self.groups.push(EMPTY);
        self.directory[group as usize]
    }
}

impl Block {
    #[inline]
    pub(crate) fn only_label(self) -> Option<Label> {
        (self.label != MIXED).then_some(self.label)
    }

    #[inline(never)]
    fn mix(&mut self, arrays: &mut Vec<BlockLabels>, free: &mut Vec<u32>) {
        self.array = free.pop().unwrap_or_else(|| {
            arrays.push([Label::NONE; _]);
            arrays.len() as u32 - 1
        });
        let array = &mut arrays[self.array as usize];
        array.fill(Label::NONE);
        ones(self.reached).for_each(|bit| array[bit as usize] = self.label);
        self.label = MIXED;
    }
}

#[inline]
fn bits_where(labels: &BlockLabels, test: impl Fn(Label) -> bool) -> u64 {
    contrail_summary::bits(std::array::from_fn(|bit| test(labels[bit])))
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

/// The numbers of the set bits, lowest first.
#[inline]
pub(crate) fn ones(mut bits: u64) -> impl Iterator<Item = u32> + Clone {
    std::iter::from_fn(move || {
        let lowest = first_bit(bits, true)?;
        bits &= bits - 1;
        Some(lowest)
    })
}
