//! Where a graph meets the world: at locations, or at the bytes of events.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};

use crate::{Adjacency, Vertex, adjacency::Workspace, tag::Tag};

/// Vertices are looked up, and swept, in aligned blocks of this many: one word of a bitmap.
pub const BLOCK: u32 = 64;

/// Places tied to vertices, which can be looked up from either side. A place is a location or an
/// offset among an epoch's events.
#[derive(Debug, PartialEq, Eq)]
pub struct Ports {
    /// In ascending order of place, and not overlapping.
    pub(crate) ports: Vec<Port>,
    /// For each block of vertices, the indexes of its ports. No port spans two blocks.
    pub(crate) by_block: Adjacency,
}

/// Consecutive places that are all tied to one vertex, as the bytes of a sum are, or to
/// consecutive vertices, as the bytes of a copied string or the words of a table are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Port {
    place: u32,
    /// The vertex of the first place.
    pub vertex: Vertex,
    len: u16,
    /// The vertex grows by one for every `1 << shift` places.
    shift: u16,
}

const BY_BYTE: u16 = 0;
const BY_WORD: u16 = 2;
/// No port is long enough to reach a second vertex.
const ALL_TOGETHER: u16 = u16::BITS as u16;

impl Ports {
    pub fn by_place(&self) -> &[Port] {
        &self.ports
    }

    /// The indexes, among all by place, of the ports of a block of vertices.
    #[inline]
    pub fn in_block(&self, block: u32) -> impl Iterator<Item = u32> {
        self.by_block.of(block)
    }

    pub(crate) fn index(mut ports: Vec<Port>, vertices: usize, workspace: &mut Workspace) -> Ports {
        ports.shrink_to_fit();
        let pairs = ports.iter().map(|port| port.vertex.0 / BLOCK).zip(0..);
        let by_block = Adjacency::gather(vertices.div_ceil(BLOCK as usize), pairs, workspace)
            .trimmed(workspace);
        Ports { ports, by_block }
    }
}

impl Port {
    pub fn places(&self) -> Range<u32> {
        self.place..self.place + u32::from(self.len)
    }

    pub fn vertex_at(&self, place: u32) -> Vertex {
        Vertex(self.vertex.0 + ((place - self.place) >> self.shift))
    }

    #[inline]
    pub fn vertices(&self) -> Range<u32> {
        self.vertices_at(self.places())
    }

    /// The vertices of some of its places, at least one.
    #[inline]
    pub fn vertices_at(&self, places: Range<u32>) -> Range<u32> {
        self.vertex_at(places.start).0..self.vertex_at(places.end - 1).0 + 1
    }

    /// The places of some of its vertices.
    #[inline]
    pub fn places_of(&self, vertices: Range<u32>) -> Range<u32> {
        let place_of = |vertex: u32| {
            self.place + ((vertex - self.vertex.0) << self.shift).min(self.len.into())
        };
        place_of(vertices.start)..place_of(vertices.end)
    }

    /// Ties the places from `place` on to those of `tags` that are not clean, each standing in for
    /// the vertex that it will become. Only the tags of bytes are sure to stay consecutive.
    #[inline]
    pub(crate) fn append_tags(ports: &mut Vec<Port>, mut place: u32, mut tags: &[Tag]) {
        while let [first, rest @ ..] = tags {
            let steps = *first != Tag::CLEAN
                && *first < Tag::FIRST_WORD
                && rest.first().is_some_and(|next| next.0 == first.0 + 1);
            let follows = |&(index, tag): &(u32, &Tag)| tag.0 == first.0 + index * u32::from(steps);
            let len = 1 + (1..u32::from(u16::MAX)).zip(rest).take_while(follows).count();
            if *first != Tag::CLEAN {
                let shift = if steps { BY_BYTE } else { ALL_TOGETHER };
                let port = Port { place, vertex: Vertex(first.0), len: len as u16, shift };
                port.append(ports, *first < Tag::FIRST_WORD);
            }
            (place, tags) = (place + len as u32, &tags[len..]);
        }
    }

    /// Ties the next places to consecutive vertices, one for each byte or for each word.
    #[inline]
    pub(crate) fn append_leaves(
        ports: &mut Vec<Port>,
        places: Range<u32>,
        vertex: Vertex,
        are_words: bool,
    ) {
        let shift = if are_words { BY_WORD } else { BY_BYTE };
        Port { place: places.start, vertex, len: places.len() as u16, shift }
            .append_moved(ports, vertex);
    }

    /// Appends this port with its first vertex changed, cut wherever it leaves a block.
    #[inline]
    pub(crate) fn append_moved(mut self, ports: &mut Vec<Port>, vertex: Vertex) {
        self.vertex = vertex;
        loop {
            let vertices_left = BLOCK - self.vertex.0 % BLOCK;
            let len = u32::from(self.len).min(vertices_left << self.shift) as u16;
            Port { len, ..self }.append(ports, vertices_left < BLOCK);
            if len == self.len {
                return;
            }
            self.place += u32::from(len);
            self.vertex.0 += vertices_left;
            self.len -= len;
        }
    }

    /// Lengthens the last port if this one goes on where and as that leaves off.
    #[inline]
    fn append(self, ports: &mut Vec<Port>, may_step: bool) {
        if let Some(last) = ports.last_mut()
            && last.places().end == self.place
            && let Some(len) = last.len.checked_add(self.len)
        {
            let shift = if self.vertex == last.vertex { ALL_TOGETHER } else { self.step_shift() };
            let suits = |port: &Port| port.shift == shift || (port.len == 1 && shift != BY_WORD);
            let joined = Port { len, shift, ..*last };
            if (may_step || shift == ALL_TOGETHER)
                && suits(last)
                && suits(&self)
                && joined.vertex_at(self.place) == self.vertex
            {
                *last = joined;
                return;
            }
        }
        ports.push(self);
    }

    fn step_shift(&self) -> u16 {
        if self.shift == BY_WORD { BY_WORD } else { BY_BYTE }
    }
}
