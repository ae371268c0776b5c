//! Pushes labels along a summary's edges, in topological order.
//!
//! Labels live in blocks of 64 vertices that exist only between being reached and being swept, and
//! a bitmap finds the next such block. So a narrow frontier costs what it reaches, a wide one
//! costs one sequential sweep, and nothing has to choose between the two.

use contrail_epoch::{Adjacency, BLOCK, Ports, Reach, Vertex};

use crate::{
    Frontier,
    frontier::Labelled,
    id_set::{IdSet, Uniter},
    overlap::overlaps,
};

/// The work was told to stop.
#[derive(Clone, Copy, Debug)]
pub struct Interrupted;

pub(crate) struct Sweep<'a> {
    route: Route<'a>,
    /// For each block of vertices, 1 more than its index in `blocks`, or 0.
    directory: Vec<u32>,
    /// A bit for each block that is waiting.
    waiting: Vec<u64>,
    blocks: Vec<Block>,
    spare: Vec<u32>,
    pub(crate) uniter: Uniter,
}

/// Which way a sweep goes, and which vertices are worth visiting.
pub(crate) struct Route<'a> {
    pub(crate) edges: &'a Adjacency,
    pub(crate) ascending: bool,
    pub(crate) reach: &'a [Reach],
    /// Only vertices that lead to this kind of port.
    pub(crate) toward: Reach,
    /// If given, only the vertices whose bits are set.
    pub(crate) allowed: Option<&'a [u64]>,
}

pub(crate) struct Block {
    pub(crate) reached: u64,
    labels: [IdSet; BLOCK as usize],
}

/// Blocks swept between two looks at whether to stop.
const BLOCKS_PER_POLL: u32 = 256;

impl<'a> Sweep<'a> {
    pub(crate) fn new(route: Route<'a>) -> Sweep<'a> {
        let blocks = route.reach.len().div_ceil(BLOCK as usize);
        Sweep {
            route,
            directory: vec![0; blocks],
            waiting: vec![0; blocks.div_ceil(64)],
            blocks: Vec::new(),
            spare: Vec::new(),
            uniter: Uniter::default(),
        }
    }

    pub(crate) fn add_frontier(&mut self, frontier: &Frontier, ports: &Ports) {
        overlaps(&frontier.runs, ports.by_place(), |places, run, port| {
            let distinct = if port.has_one_vertex() { 1 } else { places.len() };
            for place in places.take(distinct) {
                self.add(port.vertex_at(place), &run.label);
            }
        });
    }

    #[inline]
    pub(crate) fn add(&mut self, vertex: Vertex, label: &IdSet) {
        let (block, offset) = ((vertex.0 / BLOCK) as usize, vertex.0 % BLOCK);
        if !self.route.reach[vertex.0 as usize].has(self.route.toward)
            || self.route.allowed.is_some_and(|allowed| allowed[block] >> offset & 1 == 0)
        {
            return;
        }
        if self.directory[block] == 0 {
            self.open(block);
        }
        let block = &mut self.blocks[self.directory[block] as usize - 1];
        block.reached |= 1 << offset;
        self.uniter.absorb(&mut block.labels[offset as usize], label);
    }

    /// Sweeps, and returns the labels that reach `ports`.
    pub(crate) fn run_to(
        &mut self,
        ports: &Ports,
        should_stop: &dyn Fn() -> bool,
    ) -> Result<Frontier, Interrupted> {
        let mut runs: Vec<Labelled> = Vec::new();
        self.run(should_stop, |number, block| {
            for port in ports.in_block(number) {
                let places = port.places();
                let width = if port.has_one_vertex() { places.len() } else { 1 };
                for place in places.step_by(width) {
                    let offset = port.vertex_at(place).0 % BLOCK;
                    if block.reached >> offset & 1 == 0 {
                        continue;
                    }
                    let (places, label) =
                        (place..place + width as u32, &block.labels[offset as usize]);
                    if !runs.last_mut().is_some_and(|last| last.extend(&places, label)) {
                        runs.push(Labelled { places, label: label.clone() });
                    }
                }
            }
        })?;
        Ok(Frontier::from_unsorted(runs))
    }

    /// Sweeps, and shows each reached block once its labels are final.
    pub(crate) fn run(
        &mut self,
        should_stop: &dyn Fn() -> bool,
        mut finished: impl FnMut(u32, &Block),
    ) -> Result<(), Interrupted> {
        let (words, mut swept) = (self.waiting.len(), 0_u32);
        for step in 0..words {
            let word = if self.route.ascending { step } else { words - 1 - step };
            while let Some(bit) = self.next_bit(self.waiting[word]) {
                let number = word as u32 * 64 + bit;
                let slot = self.directory[number as usize] - 1;
                self.sweep_block(number, slot as usize);

                let block = &mut self.blocks[slot as usize];
                finished(number, block);
                while block.reached != 0 {
                    block.labels[block.reached.trailing_zeros() as usize] = IdSet::Empty;
                    block.reached &= block.reached - 1;
                }
                self.spare.push(slot);
                self.directory[number as usize] = 0;
                self.waiting[word] &= !(1 << bit);

                swept += 1;
                if swept.is_multiple_of(BLOCKS_PER_POLL) && should_stop() {
                    return Err(Interrupted);
                }
            }
        }
        Ok(())
    }

    fn sweep_block(&mut self, number: u32, slot: usize) {
        let mut done = 0;
        while let Some(offset) = self.next_bit(self.blocks[slot].reached & !done) {
            done |= 1 << offset;
            let targets = self.route.edges.of(number * BLOCK + offset);
            if targets.is_empty() {
                continue;
            }
            let label = std::mem::take(&mut self.blocks[slot].labels[offset as usize]);
            for &target in targets {
                self.add(Vertex(target), &label);
            }
            self.blocks[slot].labels[offset as usize] = label;
        }
    }

    fn next_bit(&self, bits: u64) -> Option<u32> {
        let highest = bits.checked_ilog2()?;
        Some(if self.route.ascending { bits.trailing_zeros() } else { highest })
    }

    fn open(&mut self, block: usize) {
        let slot = self.spare.pop().unwrap_or_else(|| {
            self.blocks
                .push(Block { reached: 0, labels: [const { IdSet::Empty }; BLOCK as usize] });
            self.blocks.len() as u32 - 1
        });
        self.directory[block] = slot + 1;
        self.waiting[block / 64] |= 1 << (block % 64);
    }
}
