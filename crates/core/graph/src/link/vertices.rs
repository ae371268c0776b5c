//! Bitmaps over a summary's vertices.

use std::ops::Range;

use contrail_summary::{BLOCK, Port, Ports, Summary};

use super::shards::Stretch;

/// A bit for each vertex of a summary.
pub(super) struct Vertices(pub(super) Vec<u64>);

impl Vertices {
    pub(super) fn none(summary: &Summary) -> Vertices {
        Vertices(vec![0; summary.reach.vertex_count() / BLOCK as usize])
    }

    #[inline]
    pub(super) fn contains(&self, vertex: u32) -> bool {
        self.0[(vertex / BLOCK) as usize] >> (vertex % BLOCK) & 1 == 1
    }

    /// The vertices are some of one port's, and so of one block.
    #[inline]
    pub(super) fn insert(&mut self, vertices: Range<u32>) {
        self.0[(vertices.start / BLOCK) as usize] |= mask(vertices.clone());
    }

    /// Adds the ancestors of its members, but keeps in each block only the vertices in `allowed`,
    /// and follows only those.
    #[inline]
    pub(super) fn add_ancestors(&mut self, summary: &Summary, allowed: impl Fn(u32) -> u64) {
        for block in (0..self.0.len()).rev() {
            if self.0[block] == 0 {
                continue;
            }
            let allowed = allowed(block as u32);
            let mut unvisited = allowed & summary.parents.filled_in(block as u32);
            while let Some(bit) = (self.0[block] & unvisited).checked_ilog2() {
                unvisited &= (1 << bit) - 1;
                for parent in summary.parents.of(block as u32 * BLOCK + bit) {
                    self.0[(parent / BLOCK) as usize] |= 1 << (parent % BLOCK);
                }
            }
            self.0[block] &= allowed;
        }
    }
}

/// Sorts lists of vertices. A long list has many in each block, so it is put through a bitmap.
pub(super) struct VertexSorter {
    members: Vertices,
    blocks: Vec<u32>,
    sorted: Vec<u32>,
}

impl VertexSorter {
    const MOST_COMPARED: usize = 32;

    pub(super) fn new(summary: &Summary) -> VertexSorter {
        VertexSorter { members: Vertices::none(summary), blocks: Vec::new(), sorted: Vec::new() }
    }

    /// May drop repeated vertices.
    #[inline]
    pub(super) fn sort(&mut self, mut vertices: impl Iterator<Item = u32>) -> &[u32] {
        self.sorted.clear();
        self.sorted.extend(vertices.by_ref().take(VertexSorter::MOST_COMPARED));
        if self.sorted.len() < VertexSorter::MOST_COMPARED {
            self.sorted.sort_unstable();
            return &self.sorted;
        }
        for vertex in self.sorted.drain(..).chain(vertices) {
            let bits = &mut self.members.0[(vertex / BLOCK) as usize];
            self.blocks.extend((*bits == 0).then_some(vertex / BLOCK));
            *bits |= 1 << (vertex % BLOCK);
        }
        self.blocks.sort_unstable();
        for block in self.blocks.drain(..) {
            let bits = std::mem::take(&mut self.members.0[block as usize]);
            runs_of(bits, block * BLOCK).for_each(|vertices| self.sorted.extend(vertices));
        }
        &self.sorted
    }
}

/// The bits of a range that lies within one word and is not empty.
#[inline]
pub(super) fn mask(range: Range<u32>) -> u64 {
    u64::MAX >> (u64::BITS - (range.end - range.start)) << (range.start % u64::BITS)
}

/// The runs of set bits, lowest first, numbered from `first`.
#[inline]
pub(super) fn runs_of(mut bits: u64, first: u32) -> impl Iterator<Item = Range<u32>> {
    std::iter::from_fn(move || {
        let start = (bits != 0).then(|| bits.trailing_zeros())?;
        let carried = bits.wrapping_add(1 << start);
        bits &= carried;
        Some(first + start..first + carried.trailing_zeros())
    })
}

/// The runs of a port's vertices that are among `bits`, which are those of its block.
#[inline]
pub(super) fn vertices_among(port: &Port, bits: u64) -> impl Iterator<Item = Range<u32>> + use<> {
    runs_of(bits & mask(port.vertices()), port.vertex.0 / BLOCK * BLOCK)
}

/// Visits each part of a port that lies in `stretches`, which ascend.
#[inline]
pub(super) fn for_each_port_in(
    ports: &Ports,
    stretches: &[Stretch],
    mut visit: impl FnMut(&Port, Range<u32>),
) {
    let ports = ports.by_place();
    let get = |index: usize| (index < ports.len()).then(|| ports.get(index));
    let (mut index, mut port) = (0, get(0));
    for places in stretches.iter().map(|stretch| stretch.range()) {
        while let Some(current) = port.filter(|port| port.places().start < places.end) {
            let Range { start, end } = current.places();
            if places.start < end {
                visit(&current, start.max(places.start)..end.min(places.end));
                if places.end <= end {
                    break;
                }
            }
            index += 1;
            port = get(index);
            if port.is_some_and(|next| next.places().end <= places.start) {
                index += ports.part(index..ports.len()).count_before(places.start);
                port = get(index);
            }
        }
    }
}
