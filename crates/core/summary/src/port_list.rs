//! Ports in ascending order of place, packed so that any one can be read in place.
//!
//! Neighbouring ports are close in place and short, and often close in vertex. So each chunk of them
//! has records of its own width, with every field relative to the chunk's least. That takes about a
//! third of the room that whole numbers would, and ports are most of a sparse summary.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};

use crate::{
    Column, Port, Vertex,
    bits::{BitWriter, SLACK, mask, read_bits, width_of},
    prefetch::{STEPS_AHEAD, prefetch},
};

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct PackedPorts {
    pub(crate) chunks: Column<Chunk>,
    pub(crate) bytes: Column<u8>,
}

/// From its lowest bit, a record has the place, the length less one, the stride and the vertex.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Chunk {
    first_place: u32,
    least_vertex: u32,
    /// Where its records start, in units of [`CHUNK`] bits.
    start: u32,
    count: u8,
    place_bits: u8,
    len_bits: u8,
    vertex_bits: u8,
}

/// Some consecutive ports. Like a slice, it is cheap to copy and to cut.
#[derive(Clone, Copy, Debug)]
pub struct PortList<'a> {
    packed: &'a PackedPorts,
    start: usize,
    end: usize,
}

const CHUNK: usize = 32;
const STRIDE_BITS: u8 = 2;

impl PackedPorts {
    pub(crate) fn new(ports: &[Port]) -> PackedPorts {
        let mut start = 0;
        let chunks = ports.chunks(CHUNK).map(|ports| {
            let chunk = Chunk::new(ports, start);
            start += chunk.record_bits() as u32;
            chunk
        });
        let chunks: Vec<_> = chunks.collect();
        let mut bytes = vec![0; start as usize * CHUNK / 8 + SLACK];
        let mut writer = BitWriter::new(&mut bytes);
        for (ports, chunk) in ports.chunks(CHUNK).zip(&chunks) {
            for port in ports {
                let places = port.places();
                let len = u64::from(places.end - places.start - 1) << chunk.place_bits;
                let place = u64::from(places.start - chunk.first_place);
                writer.push(len | place, chunk.place_bits + chunk.len_bits);
                let vertex = u64::from(port.vertex.0 - chunk.least_vertex) << STRIDE_BITS;
                writer.push(vertex | u64::from(port.stride()), chunk.vertex_bits + STRIDE_BITS);
            }
        }
        PackedPorts { chunks: chunks.into(), bytes: bytes.into() }
    }

    #[inline]
    pub(crate) fn list(&self) -> PortList<'_> {
        let in_last = |last: &Chunk| (self.chunks.len() - 1) * CHUNK + usize::from(last.count);
        PortList { packed: self, start: 0, end: self.chunks.last().map_or(0, in_last) }
    }
}

impl<'a> PortList<'a> {
    #[inline]
    pub fn len(self) -> usize {
        self.end - self.start
    }

    #[inline]
    pub fn is_empty(self) -> bool {
        self.start == self.end
    }

    #[inline(always)]
    pub fn get(self, index: usize) -> Port {
        assert!(index < self.len());
        let index = self.start + index;
        self.packed.chunks[index / CHUNK].port(&self.packed.bytes, index % CHUNK)
    }

    #[inline]
    pub fn part(self, Range { start, end }: Range<usize>) -> PortList<'a> {
        assert!(start <= end && end <= self.len());
        PortList { start: self.start + start, end: self.start + end, ..self }
    }

    #[inline]
    pub fn iter(self) -> impl Iterator<Item = Port> {
        let PortList { packed: PackedPorts { chunks, bytes }, start, end } = self;
        (start / CHUNK..end.div_ceil(CHUNK)).flat_map(move |number| {
            let (chunk, first) = (chunks[number], number * CHUNK);
            let indexes = start.saturating_sub(first)..(end - first).min(CHUNK);
            indexes.map(move |index| chunk.port(bytes, index))
        })
    }

    /// The ports at scattered indexes. Each takes two reads of memory, which are begun early.
    #[inline]
    pub fn gather(self, indexes: &[u32]) -> impl Iterator<Item = Port> {
        let PackedPorts { chunks, bytes } = self.packed;
        let ahead = move |step: usize| indexes.get(step).map(|&index| self.start + index as usize);
        (0..indexes.len()).map(move |step| {
            ahead(step + 2 * STEPS_AHEAD).inspect(|index| prefetch(chunks, index / CHUNK));
            if let Some(index) = ahead(step + STEPS_AHEAD) {
                prefetch(bytes, chunks[index / CHUNK].record_at(index % CHUNK) / 8);
            }
            self.get(indexes[step] as usize)
        })
    }

    /// How many end at or before `place`. It is quickest if they are few.
    #[inline]
    pub fn count_before(self, place: u32) -> usize {
        let is_before =
            |chunk: &Chunk, bytes: &[u8], index| chunk.places(bytes, index).end <= place;
        self.count_leading(|chunk| chunk.first_place <= place, is_before)
    }

    /// The same by vertex, for entries or inputs, whose vertices ascend with their places.
    #[inline]
    pub fn count_before_vertex(self, vertex: u32) -> usize {
        let is_before =
            |chunk: &Chunk, bytes: &[u8], index| chunk.port(bytes, index).vertices().end <= vertex;
        self.count_leading(|chunk| chunk.least_vertex <= vertex, is_before)
    }

    /// All ports of the chunks before one that `has_begun` are before, and none of one that has not.
    #[inline(always)]
    fn count_leading(
        self,
        has_begun: impl Fn(&Chunk) -> bool,
        is_before: impl Fn(&Chunk, &[u8], usize) -> bool,
    ) -> usize {
        if self.is_empty() {
            return 0;
        }
        let PackedPorts { chunks, bytes } = self.packed;
        let first = self.start / CHUNK;
        let number = first + gallop(&chunks[first + 1..self.end.div_ceil(CHUNK)], has_begun);

        let (chunk, bytes) = (chunks[number], &bytes[..]);
        let (mut low, mut len) = (0, usize::from(chunk.count));
        while len > 1 {
            let middle = low + len / 2;
            low = std::hint::select_unpredictable(is_before(&chunk, bytes, middle), middle, low);
            len -= len / 2;
        }
        let before = number * CHUNK + low + usize::from(is_before(&chunk, bytes, low));
        before.clamp(self.start, self.end) - self.start
    }
}

impl Chunk {
    fn new(ports: &[Port], start: u32) -> Chunk {
        let (mut least_vertex, mut greatest_vertex, mut lens) = (u32::MAX, 0, 0);
        for port in ports {
            least_vertex = least_vertex.min(port.vertex.0);
            greatest_vertex = greatest_vertex.max(port.vertex.0);
            lens |= port.places().end - port.places().start - 1;
        }
        let [first_place, last_place] = [0, ports.len() - 1].map(|at| ports[at].places().start);
        Chunk {
            first_place,
            least_vertex,
            start,
            count: ports.len() as u8,
            place_bits: width_of((last_place - first_place).into()),
            len_bits: width_of(lens.into()),
            vertex_bits: width_of((greatest_vertex - least_vertex).into()),
        }
    }

    #[inline(always)]
    fn record_bits(&self) -> usize {
        usize::from(self.place_bits + self.len_bits + STRIDE_BITS + self.vertex_bits)
    }

    #[inline(always)]
    fn record_at(&self, index: usize) -> usize {
        self.start as usize * CHUNK + index * self.record_bits()
    }

    #[inline(always)]
    fn places(&self, bytes: &[u8], index: usize) -> Range<u32> {
        let fields = read_bits(bytes, self.record_at(index));
        let place = self.first_place + (fields & mask(self.place_bits)) as u32;
        place..place + 1 + (fields >> self.place_bits & mask(self.len_bits)) as u32
    }

    #[inline(always)]
    fn port(&self, bytes: &[u8], index: usize) -> Port {
        let at = self.record_at(index) + usize::from(self.place_bits + self.len_bits);
        let fields = read_bits(bytes, at);
        let vertex = self.least_vertex + (fields >> STRIDE_BITS & mask(self.vertex_bits)) as u32;
        Port::new(self.places(bytes, index), Vertex(vertex), (fields & mask(STRIDE_BITS)) as u8)
    }
}

/// Like a slice's `partition_point`, in steps that double from its start.
#[inline]
pub fn gallop<T>(items: &[T], is_before: impl Fn(&T) -> bool) -> usize {
    let mut bound = 1;
    while items.get(bound - 1).is_some_and(&is_before) {
        bound *= 2;
    }
    let known = bound / 2;
    known + items[known..(bound - 1).min(items.len())].partition_point(is_before)
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    fn random_ports(random: &mut StdRng) -> Vec<Port> {
        let [gaps, lens, vertices] = [32, 16, 32].map(|most| 1_u32 << random.random_range(0..most));
        let (mut ports, mut end) = (Vec::new(), 0_u32);
        for _ in 0..random.random_range(0..5 * CHUNK) {
            let (gap, len) = (random.random_range(0..gaps), random.random_range(1..2 * lens));
            let Some(next) = end.checked_add(gap + len) else { break };
            let vertex = Vertex(random.random_range(vertices..=vertices + (vertices - 1)));
            ports.push(Port::new(next - len..next, vertex, random.random_range(0..3)));
            end = next;
        }
        ports
    }

    #[test]
    fn any_part_of_a_list_reads_and_searches_like_a_slice() {
        for seed in 0..2000 {
            let mut random = StdRng::seed_from_u64(seed);
            let ports = random_ports(&mut random);
            let packed = PackedPorts::new(&ports);
            let start = random.random_range(0..=ports.len());
            for part in [0..ports.len(), start..random.random_range(start..=ports.len())] {
                let (list, slice) = (packed.list().part(part.clone()), &ports[part]);
                assert_eq!(list.iter().collect::<Vec<_>>(), slice);
                assert!(list.gather(&Vec::from_iter(0..list.len() as u32)).eq(slice.to_vec()));
                let edges = ports.iter().map(Port::places).flat_map(|at| [at.start, at.end]);
                for place in edges.flat_map(|edge| [edge.saturating_sub(1), edge]) {
                    let expected = slice.partition_point(|port| port.places().end <= place);
                    assert_eq!(list.count_before(place), expected, "seed {seed}");
                }
            }
        }
    }
}
