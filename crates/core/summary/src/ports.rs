//! Where a graph meets the world: at locations, or at the bytes of events.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};

use crate::{
    Adjacency, PortList, Vertex,
    adjacency::{GROUP, Packer, Sorter},
    port_list::PackedPorts,
    prefetch::STEPS_AHEAD,
    seal::BUCKET_TAGS,
    tag::Tag,
};

/// Vertices are looked up, and swept, in aligned blocks of this many: one word of a bitmap.
pub const BLOCK: u32 = 64;

/// Places tied to vertices, which can be looked up from either side. A place is a location or an
/// offset among an epoch's events.
#[derive(Debug, PartialEq, Eq)]
pub struct Ports {
    /// In ascending order of place, and not overlapping.
    pub(crate) ports: PackedPorts,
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
    #[inline]
    pub fn by_place(&self) -> PortList<'_> {
        self.ports.list()
    }

    /// The indexes, among all by place, of the ports of a block of vertices.
    #[inline]
    pub fn in_block(&self, block: u32) -> impl Iterator<Item = u32> {
        self.by_block.of(block)
    }

    #[inline]
    pub fn has_any_in(&self, block: u32) -> bool {
        self.by_block.filled_in(block / GROUP as u32) >> (block % GROUP as u32) & 1 == 1
    }

    pub(crate) fn index(ports: &[Port], vertices: usize, sorter: &mut Sorter) -> Ports {
        let pairs = ports.iter().map(|port| port.vertex.0 / BLOCK).zip(0..);
        let blocks = (vertices / BLOCK as usize).next_multiple_of(GROUP);
        let mut packer = Packer::new(blocks, ports.len());
        sorter.sort(0..blocks as u32, pairs, &mut packer);
        Ports { ports: PackedPorts::new(ports), by_block: packer.finish(blocks) }
    }
}

impl Port {
    #[inline]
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

    #[inline(always)]
    pub(crate) fn new(places: Range<u32>, vertex: Vertex, stride: u8) -> Port {
        let shifts = u32::from_le_bytes([BY_BYTE as u8, BY_WORD as u8, ALL_TOGETHER as u8, 0]);
        let shift = u16::from((shifts >> (8 * stride)) as u8);
        Port { place: places.start, vertex, len: (places.end - places.start) as u16, shift }
    }

    /// How its vertex grows, in two bits.
    #[inline(always)]
    pub(crate) fn stride(&self) -> u8 {
        u8::from(self.shift >= BY_WORD) + u8::from(self.shift >= ALL_TOGETHER)
    }

    /// What stands in for the vertex until the port is sealed.
    pub(crate) fn tag(&self) -> Tag {
        Tag(self.vertex.0)
    }

    /// Ties the places from `place` on to those of `tags` that are not clean, each standing in for
    /// the vertex that it will become. Only the tags of one bucket's bytes stay consecutive.
    #[inline]
    pub(crate) fn append_tags(ports: &mut Vec<Port>, mut place: u32, mut tags: &[Tag]) {
        while let [first, rest @ ..] = tags {
            let steps = *first != Tag::CLEAN
                && rest.first().is_some_and(|next| next.0 == first.0 + 1 && may_step_to(next.0));
            let most = if steps { BUCKET_TAGS - first.0 % BUCKET_TAGS } else { u32::MAX };
            let follows = |&(index, tag): &(u32, &Tag)| tag.0 == first.0 + index * u32::from(steps);
            let len = 1 + (1..most.min(u16::MAX.into())).zip(rest).take_while(follows).count();
            if *first != Tag::CLEAN {
                let shift = if steps { BY_BYTE } else { ALL_TOGETHER };
                Port { place, vertex: Vertex(first.0), len: len as u16, shift }
                    .append_tagged(ports);
            }
            (place, tags) = (place + len as u32, &tags[len..]);
        }
    }

    /// The same for places that all have one tag.
    #[inline]
    pub(crate) fn append_alike(ports: &mut Vec<Port>, place: u32, tag: Tag, len: u16) {
        if tag != Tag::CLEAN {
            Port { place, vertex: Vertex(tag.0), len, shift: ALL_TOGETHER }.append_tagged(ports);
        }
    }

    #[inline]
    fn append_tagged(self, ports: &mut Vec<Port>) {
        if !ports.last_mut().is_some_and(|last| last.absorb(self, may_step_to(self.vertex.0))) {
            ports.push(self);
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
        Port { place: places.start, vertex, len: places.len() as u16, shift }.cut(|piece| {
            if !ports.last_mut().is_some_and(|last| last.absorb_within_block(piece)) {
                ports.push(piece);
            }
        });
    }

    /// Gives each port the vertex of its tag, in order; `vertex_of` is also shown a later tag.
    /// That cuts `cuts` times where a port leaves a block, and joins those that have become
    /// consecutive.
    #[inline]
    pub(crate) fn resolve(
        ports: &mut Vec<Port>,
        cuts: usize,
        mut vertex_of: impl FnMut(Tag, Tag) -> u32,
    ) {
        // This keeps the writing below from ever overtaking the reading.
        ports.reserve_exact(cuts);
        ports.splice(..0, std::iter::repeat_n(Port::zeroed(), cuts));
        let mut len = 0_usize;
        for index in cuts..ports.len() {
            let (port, later) = (ports[index], ports[(index + STEPS_AHEAD).min(ports.len() - 1)]);
            Port { vertex: Vertex(vertex_of(port.tag(), later.tag())), ..port }.cut(|piece| {
                if len == 0 || !ports[len - 1].absorb_within_block(piece) {
                    ports[len] = piece;
                    len += 1;
                }
            });
        }
        ports.truncate(len);
    }

    /// Visits the part of the port in each block.
    #[inline(always)]
    fn cut(mut self, mut visit: impl FnMut(Port)) {
        loop {
            let vertices_left = BLOCK - self.vertex.0 % BLOCK;
            let len = u32::from(self.len).min(vertices_left << self.shift) as u16;
            visit(Port { len, ..self });
            if len == self.len {
                return;
            }
            self.place += u32::from(len);
            self.vertex.0 += vertices_left;
            self.len -= len;
        }
    }

    #[inline(always)]
    fn absorb_within_block(&mut self, next: Port) -> bool {
        self.absorb(next, !next.vertex.0.is_multiple_of(BLOCK))
    }

    /// Lengthens this port if `next` goes on where and as it leaves off.
    #[inline(always)]
    fn absorb(&mut self, next: Port, may_step: bool) -> bool {
        // Few ports pass this, so it is one branch that can be foreseen.
        let steps = next.vertex.0.wrapping_sub(self.vertex.0);
        let is_close = (self.places().end == next.place) & (steps <= u32::from(self.len));
        let Some(len) = self.len.checked_add(next.len).filter(|_| is_close) else { return false };
        let shift = if steps == 0 { ALL_TOGETHER } else { next.step_shift() };
        let suits = |port: &Port| port.shift == shift || (port.len == 1 && shift != BY_WORD);
        let joined = Port { len, shift, ..*self };
        let fits = (may_step || shift == ALL_TOGETHER)
            && suits(self)
            && suits(&next)
            && joined.vertex_at(next.place) == next.vertex;
        if fits {
            *self = joined;
        }
        fits
    }

    fn step_shift(&self) -> u16 {
        if self.shift == BY_WORD { BY_WORD } else { BY_BYTE }
    }
}

#[inline]
fn may_step_to(tag: u32) -> bool {
    tag < Tag::FIRST_WORD.0 && !tag.is_multiple_of(BUCKET_TAGS)
}
