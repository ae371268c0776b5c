//! What is left of an epoch once it is sealed.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use contrail_machine::Span;

use crate::{Adjacency, Column, Events, Hub, Ports, Reaches};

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
    pub reach: Reaches,
    /// The locations whose starting contents matter. Here and in `inputs`, the vertices ascend with the places.
    pub entries: Ports,
    /// The written locations that do not end clean.
    pub exits: Ports,
    /// Every location that ends otherwise than it began, ascending. The rest pass through.
    pub written: Column<Stretch>,
    pub inputs: Ports,
    pub outputs: Ports,
    pub input_events: Events,
    pub output_events: Events,
    pub hub: Hub,
}

/// Private to one summary: these numbers never travel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(transparent)]
pub struct Vertex(pub u32);

/// The locations from `start` up to but not including `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Stretch {
    pub start: u32,
    pub end: u32,
}

impl Stretch {
    /// The places lie after all of `stretches`.
    #[inline]
    pub fn append(stretches: &mut Vec<Stretch>, Range { start, end }: Range<u32>) {
        match stretches.last_mut() {
            Some(last) if last.end == start => last.end = end,
            _ => stretches.push(Stretch { start, end }),
        }
    }
}
