//! Where a graph meets the world: at locations, or at the bytes of events.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};

use crate::{Adjacency, Vertex, tag::Tag};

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
/// consecutive vertices, as the bytes of a copied string are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Port {
    place: u32,
    /// The vertex of the first place.
    pub vertex: Vertex,
    len: u16,
    /// How much the vertex grows from one place to the next: 0 or 1.
    step: u16,
}

impl Ports {
    pub fn by_place(&self) -> &[Port] {
        &self.ports
    }

    pub fn in_block(&self, block: u32) -> impl Iterator<Item = &Port> {
        self.by_block.of(block).iter().map(|&index| &self.ports[index as usize])
    }

    pub(crate) fn index(mut ports: Vec<Port>, vertices: usize) -> Ports {
        ports.shrink_to_fit();
        let by_block = Adjacency::gather(vertices.div_ceil(BLOCK as usize), |emit| {
            for (index, port) in ports.iter().enumerate() {
                emit(port.vertex.0 / BLOCK, index as u32);
            }
        });
        Ports { ports, by_block }
    }
}

impl Port {
    pub fn places(&self) -> Range<u32> {
        self.place..self.place + u32::from(self.len)
    }

    pub fn has_one_vertex(&self) -> bool {
        self.step == 0
    }

    pub fn vertex_at(&self, place: u32) -> Vertex {
        Vertex(self.vertex.0 + (place - self.place) * u32::from(self.step))
    }

    pub(crate) fn vertices(&self) -> std::ops::RangeInclusive<u32> {
        self.vertex.0..=self.vertex_at(self.places().end - 1).0
    }

    /// Ties the next place to a vertex, by lengthening the last port if it can.
    #[inline]
    fn append(ports: &mut Vec<Port>, place: u32, vertex: Vertex, may_step: bool) {
        if let Some(last) = ports.last_mut()
            && last.places().end == place
            && last.len < u16::MAX
        {
            let distance = vertex.0.wrapping_sub(last.vertex.0);
            let stays = distance == 0 && last.step == 0;
            let steps =
                may_step && distance == u32::from(last.len) && (last.step == 1 || last.len == 1);
            if stays || steps {
                last.len += 1;
                last.step = u16::from(steps);
                return;
            }
        }
        ports.push(Port { place, vertex, len: 1, step: 0 });
    }

    /// Like [`Port::append`], with a tag standing in for the vertex that it will become. Unions do
    /// not step, because collection renumbers a port by its first tag alone.
    #[inline]
    pub(crate) fn append_tag(ports: &mut Vec<Port>, place: u32, tag: Tag) {
        Port::append(ports, place, Vertex(tag.0), tag < Tag::FIRST_UNION);
    }

    /// Like [`Port::append`], keeping each port within one block.
    #[inline]
    pub(crate) fn append_in_block(ports: &mut Vec<Port>, place: u32, vertex: Vertex) {
        Port::append(ports, place, vertex, !vertex.0.is_multiple_of(BLOCK));
    }

    /// Appends this port with its first vertex changed, cut wherever it leaves a block.
    pub(crate) fn append_moved(mut self, ports: &mut Vec<Port>, vertex: Vertex) {
        self.vertex = vertex;
        while self.step == 1 && u32::from(self.len) > BLOCK - self.vertex.0 % BLOCK {
            let len = BLOCK - self.vertex.0 % BLOCK;
            ports.push(Port { len: len as u16, ..self });
            self.place += len;
            self.vertex.0 += len;
            self.len -= len as u16;
        }
        ports.push(self);
    }
}
