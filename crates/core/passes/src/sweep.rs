//! Pushes labels along a summary's edges, in topological order, a block of vertices at a time.

use std::ops::Range;

use contrail_summary::{Adjacency, BLOCK, Port, Ports, Reach, Reaches};

use crate::{
    labels::Labels,
    marks::{Block, GROUP, Marks, bits_of, first_bit, ones},
    repetition::Repetition,
    set_table::{Label, SetTable},
    shapes::Shapes,
    shard::Run,
    visited::{Vertices, Visited},
};

pub(crate) struct Sweep<'a> {
    route: Route<'a>,
    marks: Marks,
    shapes: Shapes,
    pub(crate) labels: Labels<'a>,
    /// The swept blocks that have some of the route's ports.
    blocks_with_ports: Vec<u32>,
}

/// Which way a sweep goes, and which vertices are worth visiting.
#[derive(Clone, Copy)]
pub(crate) struct Route<'a> {
    pub(crate) edges: &'a Adjacency,
    pub(crate) ascending: bool,
    pub(crate) reach: &'a Reaches,
    /// Only vertices that have this kind of reach.
    pub(crate) toward: Reach,
    /// If given, a vertex that has this kind of reach must also be among these vertices.
    pub(crate) pruned: Option<(Reach, Vertices<'a>)>,
    /// Where the labels are wanted.
    pub(crate) ports: &'a Ports,
}

/// How a sweep gets along with others over the same summary.
#[derive(Clone, Copy)]
pub(crate) struct Sharing<'a> {
    /// It leaves these vertices alone: they have been swept with a set that includes all its own.
    pub(crate) covered: &'a [&'a Visited],
    /// For sweeps that all have the same one label. Each vertex is left to the first that comes.
    pub(crate) visited: Option<&'a Visited>,
    /// It gives up if it repeats the others too much.
    pub(crate) repetition: Option<&'a Repetition>,
}

/// Looking up the ports of one block costs about as much as scanning this many ports in order.
const BLOCK_COST_IN_PORTS: usize = 32;
/// And searching for the port of one vertex, as much as scanning this many.
const VERTEX_COST_IN_PORTS: usize = 8;
/// A vertex with this many edges is worth a long look at what its label includes.
const BROADCAST_EDGES_MIN: usize = 8;

impl Sharing<'_> {
    pub(crate) const ALONE: Sharing<'static> =
        Sharing { covered: &[], visited: None, repetition: None };
}

impl Route<'_> {
    /// Whether any of `vertices`, which are in one block, is worth a label.
    #[inline]
    pub(crate) fn admits_any(&self, vertices: Range<u32>) -> bool {
        self.admitted(vertices.start / BLOCK) & bits_of(vertices) != 0
    }

    #[inline]
    fn admitted(&self, block: u32) -> u64 {
        let unused = |(kind, used): (Reach, Vertices<'_>)| {
            self.reach.in_block(kind, block) & !used.in_block(block)
        };
        self.reach.in_block(self.toward, block) & !self.pruned.map_or(0, unused)
    }
}

impl<'a> Sweep<'a> {
    pub(crate) fn new(route: Route<'a>, sets: &'a SetTable) -> Sweep<'a> {
        let (marks, labels) = (Marks::new(route.reach.vertex_count()), Labels::new(sets));
        Sweep { route, marks, shapes: Shapes::default(), labels, blocks_with_ports: Vec::new() }
    }

    /// `vertices` are in one block.
    #[inline]
    pub(crate) fn seed(&mut self, vertices: Range<u32>, label: Label) {
        self.marks.add(vertices.start / BLOCK, bits_of(vertices), label, &mut self.labels);
    }

    /// Returns the labels that reach the route's ports, in ascending order of place and not yet
    /// settled; or none if the sweep gives up. `sift` may drop reached ports that are of no interest.
    pub(crate) fn run(&mut self, sharing: Sharing<'_>, sift: impl Fn(&mut Vec<Port>)) -> Vec<Run> {
        let is_complete = match self.route.ascending {
            _ if self.marks.is_empty() => return Vec::new(),
            true => self.spread::<true>(sharing),
            false => self.spread::<false>(sharing),
        };
        let mut ports = if is_complete { self.reached_ports() } else { Vec::new() };
        sift(&mut ports);
        let mut runs = Vec::with_capacity(ports.len());
        for port in ports {
            let (block, mut bits) = self.reached_of(&port);
            while let Some(low) = first_bit(bits, true) {
                let len =
                    if block.only_label().is_some() { (bits >> low).trailing_ones() } else { 1 };
                let first = port.vertex.0 / BLOCK * BLOCK + low;
                bits ^= bits_of(first..first + len);
                Run::append(
                    &mut runs,
                    port.places_of(first..first + len),
                    self.marks.label(block, low),
                );
            }
        }
        runs
    }

    pub(crate) fn into_labels(self) -> Labels<'a> {
        self.labels
    }

    /// Returns false if it gave up.
    fn spread<const ASCENDING: bool>(&mut self, sharing: Sharing<'_>) -> bool {
        let mut groups = self.marks.all_groups();
        while let Some(group) = if ASCENDING { groups.next() } else { groups.next_back() } {
            let open = ones(self.marks.open_blocks(group)).map(|bit| group * GROUP + bit);
            open.clone().for_each(|block| self.route.reach.prefetch(block));
            self.route.edges.prefetch(open);
            while let Some(bit) = first_bit(self.marks.open_blocks(group), ASCENDING) {
                self.visit::<ASCENDING>(group * GROUP + bit, sharing);
            }
            if sharing.repetition.is_some_and(Repetition::is_excessive) {
                return false;
            }
        }
        true
    }

    /// Labels go on all targets, and those not worth visiting are dropped here.
    #[inline]
    fn visit<const ASCENDING: bool>(&mut self, number: u32, sharing: Sharing<'_>) {
        let mut admitted = self.route.admitted(number);
        for visited in sharing.covered.iter().chain(&sharing.visited) {
            admitted &= !visited.in_block(number);
        }
        let arrived = self.marks.block(number).reached & admitted;
        // Sweeps that run side by side through one region would otherwise all follow the same edges.
        if let Some(visited) = sharing.visited.filter(|_| arrived != 0) {
            admitted &= !visited.add(number, arrived);
        }
        if arrived & admitted == 0 {
            return self.marks.close(number, 0);
        }
        self.follow_edges::<ASCENDING>(number, admitted);
        let reached = self.marks.block(number).reached & admitted;
        if let Some(visited) = sharing.visited {
            visited.add(number, reached);
        }
        if let Some(repetition) = sharing.repetition {
            repetition.note(number, reached);
        }
        let has_ports = self.route.ports.has_any_in(number);
        self.blocks_with_ports.extend(has_ports.then_some(number));
        self.marks.close(number, if has_ports { reached } else { 0 });
    }

    #[inline]
    fn follow_edges<const ASCENDING: bool>(&mut self, number: u32, admitted: u64) {
        let Sweep { route, marks, shapes, labels, .. } = self;
        let mut left = admitted & route.edges.filled_in(number);
        if left == 0 || shapes.follow((route.edges, ASCENDING), (number, admitted), marks, labels) {
            return;
        }
        loop {
            let block = marks.block(number);
            let Some(bit) = first_bit(block.reached & left, ASCENDING) else { return };
            left ^= 1 << bit;
            let label = marks.label(block, bit);
            let targets = route.edges.of(number * BLOCK + bit);
            if Labels::is_deferred(label) && targets.clone().nth(BROADCAST_EDGES_MIN - 1).is_some()
            {
                labels.expect_broadcast(label);
            }
            for target in targets {
                marks.add(target / BLOCK, 1 << (target % BLOCK), label, labels);
            }
        }
    }

    /// In ascending order of place.
    fn reached_ports(&self) -> Vec<Port> {
        let is_reached = |port: &Port| self.reached_of(port).1 != 0;
        let (all, mut reached) = (self.route.ports.by_place(), Vec::new());
        let is_backward = !self.route.ascending;
        let cost = |&block: &u32| match is_backward {
            true => self.marks.block(block).reached.count_ones() as usize * VERTEX_COST_IN_PORTS,
            false => BLOCK_COST_IN_PORTS,
        };
        if self.blocks_with_ports.iter().map(cost).sum::<usize>() > all.len() {
            // Unlike `collect`, this runs as one tight loop for each chunk of ports.
            all.iter().filter(is_reached).for_each(|port| reached.push(port));
            return reached;
        } else if is_backward {
            return self.search_ports();
        }
        // In separate loops, the reads of many ports can wait for memory at once.
        let mut indexes = Vec::new();
        self.blocks_with_ports
            .iter()
            .for_each(|&block| indexes.extend(self.route.ports.in_block(block)));
        reached.extend(all.gather(&indexes).filter(is_reached));
        reached.sort_unstable_by_key(|port| port.places().start);
        reached
    }

    /// A backward sweep ends at entries or at inputs, whose vertices ascend with their places.
    fn search_ports(&self) -> Vec<Port> {
        let (mut rest, mut reached) = (self.route.ports.by_place(), Vec::new());
        let mut done = 0;
        for &block in self.blocks_with_ports.iter().rev() {
            for vertex in ones(self.marks.block(block).reached).map(|bit| block * BLOCK + bit) {
                if vertex < done {
                    continue;
                }
                rest = rest.part(rest.count_before_vertex(vertex)..rest.len());
                if let Some(port) = rest.iter().next().filter(|port| port.vertex.0 <= vertex) {
                    done = port.vertices().end;
                    reached.push(port);
                }
            }
        }
        reached
    }

    /// The block of a port, and the bits of its reached vertices.
    #[inline]
    fn reached_of(&self, port: &Port) -> (Block, u64) {
        let block = self.marks.block(port.vertex.0 / BLOCK);
        (block, block.reached & bits_of(port.vertices()))
    }
}
