//! The edges of blocks that repeat, decoded once.
//!
//! A guest's inner loop leaves the same few shapes of block over and over, and those are the
//! graphs with the most vertices. A decoded shape is followed in a small table, and each block that
//! it leads to is looked up once and not for every edge. With one label, the result is usually that
//! of the last block of the same shape.

use std::hash::BuildHasher;

use contrail_summary::{Adjacency, BLOCK, Origin, Shape};
use rustc_hash::FxBuildHasher;

use crate::{
    labels::Labels,
    marks::{BlockLabels, Marks},
    set_table::Label,
};

/// For one direction of one summary.
#[derive(Default)]
pub(crate) struct Shapes {
    /// Placed by a hash of the shape.
    entries: Vec<Entry>,
    look_ups: usize,
}

#[derive(Default)]
struct Entry {
    shape: Shape,
    sightings: u8,
    decoded: Option<Box<Decoded>>,
}

struct Decoded {
    /// The blocks that the edges lead to. The first is the shape's own.
    targets: Vec<(Origin, i32)>,
    /// In the order of the sweep. Each is a vertex of the own block, and one among the targets'.
    edges: Vec<[u16; 2]>,
    /// The reached and the admitted vertices of the last block with one label, and what they reached.
    last_masks: [u64; 2],
    last_reached: [u64; TARGETS_MAX],
}

const ENTRIES_MAX: usize = 1 << 14;
/// A shape that leads to more blocks than this gains little.
const TARGETS_MAX: usize = 8;
/// Decoding costs about as much as following the edges of this many blocks.
const SIGHTINGS_BEFORE_DECODING: u8 = 2;
/// With fewer vertices reached, following only their edges is faster.
const REACHED_MIN: u32 = 12;

impl Shapes {
    /// Follows the edges from the admitted vertices of an open block, unless it returns false.
    #[inline]
    pub(crate) fn follow(
        &mut self,
        (edges, ascending): (&Adjacency, bool),
        (number, admitted): (u32, u64),
        marks: &mut Marks,
        labels: &mut Labels<'_>,
    ) -> bool {
        let block = marks.block(number);
        if (block.reached & admitted).count_ones() < REACHED_MIN {
            return false;
        }
        let (shape, origins) = edges.shape_of(number);
        let Some(decoded) = self.look_up(shape, edges, ascending) else { return false };
        let place = |&(origin, distance): &(Origin, i32)| {
            origins[origin as usize].wrapping_add_signed(distance)
        };
        if let Some(label) = block.only_label() {
            decoded.reach([block.reached, admitted]);
            for (target, bits) in decoded.targets.iter().zip(decoded.last_reached) {
                if bits != 0 {
                    marks.add(place(target), bits, label, labels);
                }
            }
            return true;
        }
        let mut table = [[Label::NONE; BLOCK as usize]; TARGETS_MAX];
        table[0] = *marks.labels(block);
        decoded.push_labels(&mut table, admitted, labels);
        marks.replace(number, &table[0]);
        for (target, added) in decoded.targets.iter().zip(&table).skip(1) {
            marks.add_each(place(target), added, labels);
        }
        true
    }

    #[inline]
    fn look_up(
        &mut self,
        shape: Shape,
        edges: &Adjacency,
        ascending: bool,
    ) -> Option<&mut Decoded> {
        // The table grows with the sweep, so that a narrow one does not pay for it.
        self.look_ups += 1;
        if self.entries.len() < self.look_ups.min(ENTRIES_MAX) {
            self.entries = Vec::new();
            self.entries.resize_with(
                ENTRIES_MAX.min(16 * self.look_ups).next_power_of_two(),
                Entry::default,
            );
        }
        let place = FxBuildHasher.hash_one(shape) as usize & (self.entries.len() - 1);
        let entry = &mut self.entries[place];
        if entry.shape != shape {
            *entry = Entry { shape, ..Entry::default() };
        }
        if entry.sightings == SIGHTINGS_BEFORE_DECODING {
            entry.decoded = Decoded::new(shape, edges, ascending);
        }
        entry.sightings = entry.sightings.saturating_add(1);
        entry.decoded.as_deref_mut()
    }
}

impl Decoded {
    #[inline(never)]
    fn new(shape: Shape, adjacency: &Adjacency, ascending: bool) -> Option<Box<Decoded>> {
        let (mut targets, mut edges) = (vec![(Origin::Own, 0)], Vec::new());
        for (source, origin, offset) in adjacency.items_of(shape) {
            let (target, bit) =
                ((origin, offset.div_euclid(BLOCK as i32)), offset.rem_euclid(BLOCK as i32));
            let index = targets.iter().position(|&known| known == target).unwrap_or(targets.len());
            if index == TARGETS_MAX {
                return None;
            }
            targets.extend((index == targets.len()).then_some(target));
            edges.push([source as u16, (index * BLOCK as usize) as u16 + bit as u16]);
        }
        if !ascending {
            edges.reverse();
        }
        Some(Box::new(Decoded { targets, edges, last_masks: [0; 2], last_reached: [0; _] }))
    }

    #[inline]
    fn reach(&mut self, masks @ [reached, admitted]: [u64; 2]) {
        if std::mem::replace(&mut self.last_masks, masks) == masks {
            return;
        }
        let (mut own, mut all) = (reached, [0; TARGETS_MAX]);
        for &[source, target] in &self.edges {
            let bit = ((own & admitted) >> (source % 64) & 1) << (target % 64);
            own |= if target < 64 { bit } else { 0 };
            all[usize::from(target / 64) % TARGETS_MAX] |= bit;
        }
        self.last_reached = all;
    }

    #[inline]
    fn push_labels(
        &self,
        table: &mut [BlockLabels; TARGETS_MAX],
        admitted: u64,
        labels: &mut Labels<'_>,
    ) {
        let table = table.as_flattened_mut();
        for &[source, target] in &self.edges {
            let label = if admitted >> (source % 64) & 1 == 1 {
                table[usize::from(source % 64)]
            } else {
                Label::NONE
            };
            let held = &mut table[usize::from(target) % (TARGETS_MAX * BLOCK as usize)];
            *held = labels.union(*held, label);
        }
    }
}
