//! Pushes labels along a summary's edges, in topological order.
//!
//! A sweep first finds what it reaches, in a bitmap, and notes the edges that it takes. Only then
//! does it attach labels, in an array with no gaps. When all the seeds have one label, as in the
//! pruning pass or a query about one event, there is no second part.
//!
//! The notes on a dense graph would be far larger than the graph. So a long sweep goes in stages,
//! and an edge that leaves one stage is a seed of a later one.

use std::ops::Range;

use contrail_summary::{Adjacency, BLOCK, Port, Ports, Reach, Reaches, STEPS_AHEAD, prefetch};
use rustc_hash::FxHashMap;

use crate::{
    Interrupted,
    labels::{Label, Labels},
    lookout::Lookout,
    marks::{Claims, Marks, Vertices, bits_of, first_bit, group_of},
    overlap::overlaps,
    shard::{MOST_SETS_MATCHED, Run, Shard},
};

pub(crate) struct Sweep<'a> {
    route: Route<'a>,
    pub(crate) marks: Marks,
    pub(crate) labels: Labels,
    /// Seeds are dropped once it has stopped, and then the sweep does not run.
    pub(crate) lookout: Lookout<'a>,
    /// Each is in one block, and holds its label.
    seeds: Vec<(Range<u32>, Label)>,
    has_several_labels: bool,
    /// It leaves these vertices alone.
    pub(crate) claimed: Option<&'a Claims>,
    /// And adds those that it sweeps to these.
    pub(crate) claims: Option<&'a Claims>,
}

/// Which way a sweep goes, and which vertices are worth visiting.
pub(crate) struct Route<'a> {
    pub(crate) edges: &'a Adjacency,
    pub(crate) ascending: bool,
    pub(crate) reach: &'a Reaches,
    /// Only vertices that lead to this kind of port.
    pub(crate) toward: Reach,
    /// If given, only these vertices.
    pub(crate) allowed: Option<&'a Vertices>,
    pub(crate) should_stop: &'a dyn Fn() -> bool,
}

/// The edges that a sweep took, in its order.
#[derive(Default)]
struct Track {
    /// Each vertex that has edges, and where its own end among the targets.
    sources: Vec<(u32, u32)>,
    targets: Vec<u32>,
}

/// How much is swept between two looks at whether to stop.
const BLOCKS_PER_POLL: u32 = 256;
const VERTICES_PER_POLL: usize = 16_384;
/// In place of the rank of a target that was not worth visiting.
const DROPPED: u32 = u32::MAX;
/// And in place of the rank of one in a later stage.
const LATER: u32 = u32::MAX - 1;
/// A stage takes half as many edges as the graph has vertices, up to this. But it looks at all the
/// seeds that are left, so it takes at least as many as those.
const MOST_EDGES_PER_STAGE: usize = 1 << 22;
/// Looking up the ports of one block costs about as much as scanning this many ports in order.
const BLOCK_COST_IN_PORTS: usize = 64;

impl<'a> Sweep<'a> {
    pub(crate) fn new(route: Route<'a>) -> Sweep<'a> {
        let (marks, labels) = (Marks::new(route.reach.vertex_count()), Labels::new());
        Sweep {
            lookout: Lookout::new(route.should_stop),
            route,
            marks,
            labels,
            seeds: Vec::new(),
            has_several_labels: false,
            claimed: None,
            claims: None,
        }
    }

    pub(crate) fn add_shards(&mut self, shards: &[Shard], ports: &Ports) {
        let mut known = FxHashMap::default();
        for shard in shards {
            let (mut renamed, mut unmatched) = (vec![None; shard.sets.len()], Vec::new());
            overlaps(&shard.runs, ports.by_place(), |places, run, port| {
                let vertices = port.vertices_at(places);
                if !self.admits_any(vertices.clone()) || self.lookout.count(1).is_err() {
                    return;
                }
                let label = *renamed[run.label.index()].get_or_insert_with(|| {
                    let set = &shard.sets[run.label];
                    let mut insert = || self.labels.insert(set.clone());
                    match shard.sets.len() {
                        ..=MOST_SETS_MATCHED => *known.entry(set.identity()).or_insert_with(insert),
                        _ => {
                            unmatched.push(insert());
                            unmatched[unmatched.len() - 1]
                        }
                    }
                });
                self.add(vertices, label);
            });
            unmatched.into_iter().for_each(|label| self.labels.release(label));
        }
        known.into_values().for_each(|label| self.labels.release(label));
    }

    /// Whether any of `vertices`, which are in one block, is worth a label.
    pub(crate) fn admits_any(&self, vertices: Range<u32>) -> bool {
        let Route { reach, toward, allowed, .. } = self.route;
        let (block, bits) = (vertices.start / BLOCK, bits_of(vertices));
        allowed.is_none_or(|allowed| allowed.in_block(block) & bits != 0)
            && reach.in_block(toward, block) & bits != 0
    }

    /// `vertices` are in one block.
    #[inline]
    pub(crate) fn add(&mut self, vertices: Range<u32>, label: Label) {
        self.marks.mark(vertices.start / BLOCK, bits_of(vertices.clone()));
        if let Some((last, own)) = self.seeds.last_mut() {
            self.has_several_labels |= *own != label;
            if *own == label && last.end == vertices.start && !last.end.is_multiple_of(BLOCK) {
                last.end = vertices.end;
                return;
            }
        }
        self.seeds.push((vertices, self.labels.hold(label)));
    }

    /// Sweeps, and returns the labels that reach `ports`, in ascending order of place. `visit` is
    /// shown the number of each reached block, with a bit for each reached vertex. `sift` may drop
    /// reached ports that are of no interest.
    pub(crate) fn run_to(
        &mut self,
        ports: &Ports,
        sift: impl Fn(&mut Vec<Port>),
        mut visit: impl FnMut(u32, u64),
    ) -> Result<Vec<Run>, Interrupted> {
        self.lookout.verdict()?;
        let (mut track, mut runs) = (Track::default(), Vec::new());
        let mut groups = self.marks.all_groups();
        let Some(&(_, only_label)) = self.seeds.first() else { return Ok(runs) };
        if !self.has_several_labels {
            let stage = self.spread::<false>(&mut groups, &mut track, visit)?;
            for port in self.reached_ports(ports, &stage)? {
                self.lookout.count(port.vertices().len())?;
                let (block, mut bits) = self.reached_of(&port);
                while bits != 0 {
                    let low = bits.trailing_zeros();
                    let first = block * BLOCK + low;
                    let vertices = first..first + (bits >> low).trailing_ones();
                    bits ^= bits_of(vertices.clone());
                    Run::append(&mut runs, port.places_of(vertices), only_label);
                }
            }
            return Ok(runs);
        }

        while !groups.is_empty() {
            let stage = self.spread::<true>(&mut groups, &mut track, &mut visit)?;
            let mut ports = self.reached_ports(ports, &stage)?;
            sift(&mut ports);
            let labels = self.attach_labels(&mut track, &ports, &stage)?;
            for port in ports {
                self.lookout.count(port.vertices().len())?;
                let (block, mut bits) = self.reached_of(&port);
                for &label in &labels[self.marks.ranks(port.vertices())] {
                    let vertex = block * BLOCK + bits.trailing_zeros();
                    bits &= bits - 1;
                    Run::append(&mut runs, port.places_of(vertex..vertex + 1), label);
                }
            }
        }
        // This sort merges the stages' runs, which are each in order.
        runs.sort_by_key(|run| run.start);
        Ok(runs)
    }

    /// Sweeps, for no more than the marks.
    pub(crate) fn run(&mut self) -> Result<(), Interrupted> {
        self.lookout.verdict()?;
        self.spread::<false>(&mut self.marks.all_groups(), &mut Track::default(), |_, _| {})
            .map(drop)
    }

    /// Takes the groups of the next stage from `groups`, and returns them.
    fn spread<const TRACKED: bool>(
        &mut self,
        groups: &mut Range<u32>,
        track: &mut Track,
        mut visit: impl FnMut(u32, u64),
    ) -> Result<Range<u32>, Interrupted> {
        let (before, ascending, mut swept) = (groups.clone(), self.route.ascending, 0_u32);
        self.marks.begin_stage();
        let share = MOST_EDGES_PER_STAGE.min(self.route.reach.vertex_count() / 2);
        while track.targets.len() <= share.max(self.seeds.len())
            && let Some(group) = if ascending { groups.next() } else { groups.next_back() }
        {
            let open = self.marks.open_blocks(group);
            open.clone().for_each(|block| self.route.reach.prefetch(block));
            self.route.edges.prefetch(open);
            while let Some(block) = self.marks.next_open(group, ascending) {
                let reached = self.spread_from::<TRACKED>(block, track);
                self.marks.close(block, reached);
                visit(block, reached);
                swept += 1;
                if swept.is_multiple_of(BLOCKS_PER_POLL) && (self.route.should_stop)() {
                    return Err(Interrupted);
                }
            }
        }
        Ok(if ascending { before.start..groups.start } else { groups.end..before.end })
    }

    /// Marks go on all targets, and those not worth visiting are dropped a block at a time. Returns
    /// the vertices that are left.
    #[inline]
    fn spread_from<const TRACKED: bool>(&mut self, block: u32, track: &mut Track) -> u64 {
        let Route { edges, ascending, reach, toward, allowed, .. } = self.route;
        let mut admitted = allowed.map_or(u64::MAX, |allowed| allowed.in_block(block));
        admitted &= !self.claimed.map_or(0, |claims| claims.in_block(block));
        if self.marks.reached(block) & admitted == 0 {
            return 0;
        }
        admitted &= reach.in_block(toward, block);
        let mut left = admitted & edges.filled_in(block);
        while let Some(bit) = first_bit(self.marks.reached(block) & left, ascending) {
            left ^= 1 << bit;
            for target in edges.of(block * BLOCK + bit) {
                self.marks.mark(target / BLOCK, 1 << (target % BLOCK));
                if TRACKED {
                    track.targets.push(target);
                }
            }
            if TRACKED {
                track.sources.push((block * BLOCK + bit, track.targets.len() as u32));
            }
        }
        let reached = self.marks.reached(block) & admitted;
        self.claims.inspect(|claims| claims.claim(block, reached));
        reached
    }

    /// In ascending order of place.
    fn reached_ports(&self, ports: &Ports, stage: &Range<u32>) -> Result<Vec<Port>, Interrupted> {
        let is_reached =
            |port: &Port| stage.contains(&group_of(port.vertex.0)) && self.reached_of(port).1 != 0;
        let all = ports.by_place();
        if self.marks.blocks * BLOCK_COST_IN_PORTS > all.len() {
            // Unlike `collect`, this runs as one tight loop for each chunk of ports.
            let mut reached = Vec::new();
            all.iter()
                .filter(is_reached)
                .for_each(|port| reached.extend(self.lookout.count(1).is_ok().then_some(port)));
            return self.lookout.verdict().map(|()| reached);
        }
        // In separate loops, the reads of many ports can wait for memory at once.
        let mut indexes = Vec::new();
        self.marks
            .reached_blocks(stage.clone())
            .for_each(|block| indexes.extend(ports.in_block(block)));
        let mut reached: Vec<_> =
            self.lookout.watch(all.gather(&indexes).filter(is_reached)).collect();
        self.lookout.verdict()?;
        reached.sort_unstable_by_key(|port| port.places().start);
        Ok(reached)
    }

    /// The block of a port, and the bits of its reached vertices.
    #[inline]
    fn reached_of(&self, port: &Port) -> (u32, u64) {
        let block = port.vertex.0 / BLOCK;
        (block, self.marks.reached(block) & bits_of(port.vertices()))
    }

    /// Returns a label for each rank. Only those of the vertices of `ports` are sure to be held.
    fn attach_labels(
        &mut self,
        track: &mut Track,
        ports: &[Port],
        stage: &Range<u32>,
    ) -> Result<Vec<Label>, Interrupted> {
        let Sweep { route, marks, labels, seeds, lookout, .. } = self;
        let is_in_stage = |vertex: u32| stage.contains(&group_of(vertex));
        let mut by_rank = vec![Label::NONE; marks.count as usize];
        for (vertices, label) in seeds.extract_if(.., |seed| is_in_stage(seed.0.start)) {
            lookout.count(1)?;
            by_rank[marks.ranks(vertices)].iter_mut().for_each(|held| labels.absorb(held, label));
            labels.release(label);
        }
        let mut is_wanted = vec![false; by_rank.len()];
        ports.iter().for_each(|port| is_wanted[marks.ranks(port.vertices())].fill(true));

        let (Track { sources, targets: ranks }, mut next_seed) = (track, seeds.len());
        for target in ranks.iter_mut() {
            if is_in_stage(*target) {
                *target = marks.rank(*target).unwrap_or(DROPPED);
            } else {
                lookout.count(1)?;
                seeds.push((*target..*target + 1, Label::NONE));
                *target = LATER;
            }
        }
        let mut start = 0;
        for batch in sources.chunks(VERTICES_PER_POLL) {
            if (route.should_stop)() {
                return Err(Interrupted);
            }
            for &(source, end) in batch {
                let source = marks.rank(source).expect("it was swept") as usize;
                let label = by_rank[source];
                for edge in std::mem::replace(&mut start, end as usize)..start {
                    prefetch(&by_rank, *ranks.get(edge + STEPS_AHEAD).unwrap_or(&0) as usize);
                    if let Some(held) = by_rank.get_mut(ranks[edge] as usize) {
                        labels.absorb(held, label);
                    } else if ranks[edge] == LATER {
                        seeds[next_seed].1 = labels.hold(label);
                        next_seed += 1;
                    }
                }
                if !is_wanted[source] {
                    labels.release(label);
                }
            }
        }
        sources.clear();
        ranks.clear();
        Ok(by_rank)
    }
}
