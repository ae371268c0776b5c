//! What is left of an epoch once it is sealed.

use bytemuck::{Pod, Zeroable};
use contrail_machine::Span;

use crate::{Adjacency, BLOCK, Events, Ports};

/// An acyclic graph whose vertices stand for sets of sources, each the union of its parents'.
///
/// Taint comes in by `entries` and `inputs`, and leaves by `exits` and `outputs`. Everything is
/// indexed both ways, so that one traversal serves both passes and costs only what it reaches.
#[derive(Debug, PartialEq, Eq)]
pub struct Summary {
    pub span: Span,
    /// A vertex's parents all have lower numbers than it has.
    pub parents: Adjacency,
    pub children: Adjacency,
    pub reach: Vec<Reach>,
    /// The locations whose starting contents matter.
    pub entries: Ports,
    /// The written locations that do not end clean.
    pub exits: Ports,
    /// Every location that ends otherwise than it began, ascending. The rest pass through.
    pub written: Vec<Stretch>,
    pub inputs: Ports,
    pub outputs: Ports,
    pub input_events: Events,
    pub output_events: Events,
}

/// Private to one summary: these numbers never travel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(transparent)]
pub struct Vertex(pub u32);

/// The kinds of port that a vertex has a path from or to.
///
/// Those with both `FROM_ENTRY` and `TO_EXIT` make up the transfer graph, which is all that the
/// serial chain between epochs has to touch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(transparent)]
pub struct Reach(pub(crate) u8);

/// The locations from `start` up to but not including `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Stretch {
    pub start: u32,
    pub end: u32,
}

impl Reach {
    pub const FROM_ENTRY: Reach = Reach(1);
    pub const FROM_INPUT: Reach = Reach(2);
    pub const FROM_ANYWHERE: Reach = Reach(Reach::FROM_ENTRY.0 | Reach::FROM_INPUT.0);
    pub const TO_EXIT: Reach = Reach(4);
    pub const TO_OUTPUT: Reach = Reach(8);

    pub fn has(self, kind: Reach) -> bool {
        self.0 & kind.0 != 0
    }

    /// A bit for each vertex of a block that has this kind, given the reach of all vertices.
    #[inline]
    pub fn in_block(self, all: &[Reach], block: u32) -> u64 {
        /// Moves the highest bit of each of eight bytes into the highest byte.
        const GATHER: u64 = 0x0002_0408_1020_4081;
        let rest: &[u8] = bytemuck::cast_slice(&all[(block * BLOCK) as usize..]);
        let Some(bytes) = rest.first_chunk::<{ BLOCK as usize }>() else {
            return rest.iter().rfold(0, |bits, byte| bits << 1 | u64::from(byte & self.0 != 0));
        };
        let [kinds, carries, highest] =
            [self.0, 0x7F, 0x80].map(|byte| u64::from_le_bytes([byte; 8]));
        bytes.as_chunks().0.iter().rfold(0, |bits, &eight| {
            let flags = ((u64::from_le_bytes(eight) & kinds) + carries) & highest;
            bits << 8 | flags.wrapping_mul(GATHER) >> 56
        })
    }
}

impl Summary {
    pub fn vertex_count(&self) -> usize {
        self.reach.len()
    }
}
