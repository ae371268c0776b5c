//! Pushes labels along a summary's edges, in topological order.
//!
//! Labels live in blocks of 64 vertices that exist only between being reached and being swept, and
//! a bitmap finds the next such block. So a narrow frontier costs what it reaches, a wide one
//! costs one sequential sweep, and nothing has to choose between the two.

use contrail_epoch::{Adjacency, BLOCK, Ports, Reach, Vertex};
use rustc_hash::FxHashMap;

use crate::{
    labels::{Label, Labels},
    overlap::overlaps,
    shard::{Run, Shard},
};

/// The work was told to stop.
#[derive(Clone, Copy, Debug)]
pub struct Interrupted;

pub(crate) struct Sweep<'a> {
    route: Route<'a>,
    groups: Vec<Option<Box<Group>>>,
    pub(crate) labels: Labels,
}

/// Which way a sweep goes, and which vertices are worth visiting.
pub(crate) struct Route<'a> {
    pub(crate) edges: &'a Adjacency,
    pub(crate) ascending: bool,
    pub(crate) reach: &'a [Reach],
    /// Only vertices that lead to this kind of port.
    pub(crate) toward: Reach,
    /// If given, only these vertices.
    pub(crate) allowed: Option<&'a Vertices>,
    pub(crate) should_stop: &'a dyn Fn() -> bool,
}

/// A set of one summary's vertices, with a word for each block.
#[derive(Clone, Debug, Default)]
pub(crate) struct Vertices(Vec<u64>);

/// Consecutive blocks, with a bit for each that is waiting to be swept.
struct Group {
    waiting: u64,
    blocks: [Option<Box<Block>>; GROUP as usize],
}

struct Block {
    reached: u64,
    labels: [Label; BLOCK as usize],
}

const GROUP: u32 = u64::BITS;
/// Blocks swept between two looks at whether to stop.
const BLOCKS_PER_POLL: u32 = 256;

impl<'a> Sweep<'a> {
    pub(crate) fn new(route: Route<'a>) -> Sweep<'a> {
        let groups = (0..route.reach.len().div_ceil((BLOCK * GROUP) as usize)).map(|_| None);
        Sweep { groups: groups.collect(), route, labels: Labels::new() }
    }

    pub(crate) fn add_shards(&mut self, shards: &[Shard], ports: &Ports) {
        let mut known = FxHashMap::default();
        for shard in shards {
            let mut renamed = vec![None; shard.sets.len()];
            overlaps(&shard.runs, ports.by_place(), |places, run, port| {
                let label = *renamed[run.label.index()].get_or_insert_with(|| {
                    let set = &shard.sets[run.label.index()];
                    *known.entry(set.identity()).or_insert_with(|| self.labels.insert(set.clone()))
                });
                let distinct = if port.has_one_vertex() { 1 } else { places.len() };
                for place in places.take(distinct) {
                    self.add(port.vertex_at(place), label);
                }
            });
        }
        known.into_values().for_each(|label| self.labels.release(label));
    }

    #[inline]
    pub(crate) fn add(&mut self, vertex: Vertex, label: Label) {
        if !self.route.admits(vertex) {
            return;
        }
        let number = vertex.0 / BLOCK;
        let group = self.groups[(number / GROUP) as usize].get_or_insert_with(Group::new);
        group.waiting |= 1 << (number % GROUP);
        let block = group.blocks[(number % GROUP) as usize].get_or_insert_with(Block::new);
        block.add(vertex, label, &mut self.labels);
    }

    /// Sweeps, and returns the labels that reach `ports`, in ascending order of place. `visit` is
    /// as in [`Sweep::run`].
    pub(crate) fn run_to(
        &mut self,
        ports: &Ports,
        mut visit: impl FnMut(u32, u64),
    ) -> Result<Vec<Run>, Interrupted> {
        let (mut runs, mut found, ascending) = (Vec::new(), Vec::new(), self.route.ascending);
        self.run_blocks(|number, block, labels| {
            visit(number, block.reached);
            for port in ports.in_block(number) {
                let places = port.places();
                let width = if port.has_one_vertex() { places.len() } else { 1 };
                for place in places.step_by(width) {
                    let label = block.labels[(port.vertex_at(place).0 % BLOCK) as usize];
                    if label != Label::NONE {
                        Run::append(&mut found, place..place + width as u32, label);
                    }
                }
            }
            // Vertices mostly follow the order of their places, and the sort below notices that.
            if !ascending {
                found.reverse();
            }
            runs.extend(found.drain(..).inspect(|run| _ = labels.hold(run.label)));
        })?;
        runs.sort_unstable_by_key(|run| run.start);
        Ok(runs)
    }

    /// Sweeps, and shows the number of each reached block with a bit for each reached vertex.
    pub(crate) fn run(&mut self, mut visit: impl FnMut(u32, u64)) -> Result<(), Interrupted> {
        self.run_blocks(|number, block, _| visit(number, block.reached))
    }

    fn run_blocks(
        &mut self,
        mut finished: impl FnMut(u32, &Block, &mut Labels),
    ) -> Result<(), Interrupted> {
        let (groups, mut swept) = (self.groups.len(), 0_u32);
        for step in 0..groups {
            let index = if self.route.ascending { step } else { groups - 1 - step };
            while let Some((number, mut block)) = self.take_next_block(index) {
                self.sweep_block(number, &mut block);
                finished(number, &block, &mut self.labels);
                while let Some(offset) = self.route.next_bit(block.reached) {
                    self.labels.release(block.labels[offset as usize]);
                    block.reached ^= 1 << offset;
                }
                swept += 1;
                if swept.is_multiple_of(BLOCKS_PER_POLL) && (self.route.should_stop)() {
                    return Err(Interrupted);
                }
            }
            self.groups[index] = None;
        }
        Ok(())
    }

    fn take_next_block(&mut self, index: usize) -> Option<(u32, Box<Block>)> {
        let group = self.groups[index].as_mut()?;
        let bit = self.route.next_bit(group.waiting)?;
        group.waiting ^= 1 << bit;
        Some((index as u32 * GROUP + bit, group.blocks[bit as usize].take()?))
    }

    fn sweep_block(&mut self, number: u32, block: &mut Block) {
        let mut done = 0;
        while let Some(offset) = self.route.next_bit(block.reached & !done) {
            done |= 1 << offset;
            let label = block.labels[offset as usize];
            for target in self.route.edges.of(number * BLOCK + offset) {
                if target / BLOCK != number {
                    self.add(Vertex(target), label);
                } else if self.route.admits(Vertex(target)) {
                    block.add(Vertex(target), label, &mut self.labels);
                }
            }
        }
    }
}

impl Route<'_> {
    #[inline]
    fn admits(&self, vertex: Vertex) -> bool {
        self.allowed.is_none_or(|allowed| allowed.contains(vertex))
            && self.reach[vertex.0 as usize].has(self.toward)
    }

    fn next_bit(&self, bits: u64) -> Option<u32> {
        let highest = bits.checked_ilog2()?;
        Some(if self.ascending { bits.trailing_zeros() } else { highest })
    }
}

impl Vertices {
    pub(crate) fn insert(&mut self, block: u32, bits: u64) {
        self.0.resize(self.0.len().max(block as usize + 1), 0);
        self.0[block as usize] = bits;
    }

    #[inline]
    fn contains(&self, vertex: Vertex) -> bool {
        let word = self.0.get((vertex.0 / BLOCK) as usize);
        word.is_some_and(|word| word >> (vertex.0 % BLOCK) & 1 == 1)
    }
}

impl Group {
    fn new() -> Box<Group> {
        Box::new(Group { waiting: 0, blocks: [const { None }; GROUP as usize] })
    }
}

impl Block {
    fn new() -> Box<Block> {
        Box::new(Block { reached: 0, labels: [Label::NONE; BLOCK as usize] })
    }

    #[inline]
    fn add(&mut self, vertex: Vertex, label: Label, labels: &mut Labels) {
        self.reached |= 1 << (vertex.0 % BLOCK);
        labels.absorb(&mut self.labels[(vertex.0 % BLOCK) as usize], label);
    }
}
