//! Sets of numbers, with a union that takes constant time.
//!
//! Copying a counter's million sources at every addition would take quadratic time, so a union
//! only notes its two operands, and members are gathered when a sink asks for them.
//!
//! One invariant makes this right: *a node stands for the same set for as long as it is in use*.
//! The only change ever made to one is to replace it with the list of its own members. Everything
//! else here decides when that is worth doing, and can cost time or memory but not an answer.

use contrail_query::Range;

/// Until this many sources have been seen every set is small, so unions are listed at once. A
/// query about one input then builds no graph at all.
const FEW_SOURCES: u64 = 2048;
/// A graph of fewer nodes than this is never worth replacing with a list.
const GRAPH_NODES_MIN: usize = 32;
/// How much work a collection may spend on listing a set, for each node that this may free.
const WORK_PER_NODE_MAX: usize = 4;
/// What the allocator needs for a list, beyond its members.
const LIST_OVERHEAD_BYTES: usize = 48;

/// A handle, good until a collection that does not have it among its roots.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Set(u32);

pub(crate) struct Sets {
    nodes: Vec<Node>,
    /// Which nodes a walk has reached. All are false between calls.
    reached: Vec<bool>,
    /// No node before this one is free.
    first_free: usize,
    sources_seen: u64,
    used_bytes: u64,
}

enum Node {
    Free,
    One(u64),
    /// Maximal runs in ascending order.
    #[expect(clippy::box_collection, reason = "a thin pointer keeps every node at 16 bytes")]
    Listed(Box<Vec<Range>>),
    Union(Set, Set),
}

impl Set {
    pub(crate) const EMPTY: Set = Set(0);

    fn index(self) -> usize {
        self.0 as usize
    }
}

impl Sets {
    /// Using less than this keeps handles within 32 bits.
    pub(crate) const USED_BYTES_MAX: u64 = (u32::MAX as u64 - 1024) * size_of::<Node>() as u64;

    pub(crate) fn new() -> Sets {
        let nodes = vec![Node::Listed(Box::default())];
        Sets { nodes, reached: vec![false], first_free: 1, sources_seen: 0, used_bytes: 0 }
    }

    /// The size of the nodes in use, garbage included until it is collected.
    pub(crate) fn used_bytes(&self) -> u64 {
        self.used_bytes
    }

    pub(crate) fn only(&mut self, source: u64) -> Set {
        self.sources_seen += 1;
        self.add(Node::One(source))
    }

    #[inline(always)]
    pub(crate) fn union(&mut self, a: Set, b: Set) -> Set {
        if a == b || b == Set::EMPTY {
            a
        } else if a == Set::EMPTY {
            b
        } else {
            self.union_of_different(a, b)
        }
    }

    /// Maximal runs in ascending order.
    pub(crate) fn members(&mut self, set: Set) -> Vec<Range> {
        let (members, walked) = self.gather(set, usize::MAX).expect("the work has no limit");
        // The next sink is likely to draw on the same long chain, so cut it in half.
        if walked.len() > members.len().max(GRAPH_NODES_MIN) {
            self.list(walked[walked.len() / 2], usize::MAX);
        }
        members
    }

    /// Frees every node that no root needs. First it lists each root that alone keeps a large
    /// graph alive, or a loop that adds the same sources for ever would fill memory.
    pub(crate) fn collect(&mut self, roots: impl Iterator<Item = Set> + Clone) {
        let roots = roots.filter(|&root| root != Set::EMPTY);
        let large: Vec<_> = (roots.clone().map(|root| (root, self.mark(root))))
            .filter(|&(_, nodes)| nodes >= GRAPH_NODES_MIN)
            .collect();
        self.reached.fill(false);
        for (root, nodes) in large {
            self.list(root, nodes * WORK_PER_NODE_MAX);
        }

        roots.for_each(|root| _ = self.mark(root));
        self.used_bytes = 0;
        for (node, reached) in self.nodes.iter_mut().zip(&mut self.reached).skip(1) {
            if std::mem::take(reached) {
                self.used_bytes += node.size_bytes();
            } else {
                *node = Node::Free;
            }
        }
        self.first_free = 1;
    }

    fn union_of_different(&mut self, a: Set, b: Set) -> Set {
        if self.sources_seen <= FEW_SOURCES {
            return self.listed_union(a, b);
        }
        match (&self.nodes[a.index()], &self.nodes[b.index()]) {
            (&Node::Union(left, right), _) if left == b || right == b => a,
            (_, &Node::Union(left, right)) if left == a || right == a => b,
            _ => self.add(Node::Union(a, b)),
        }
    }

    #[inline(never)]
    fn listed_union(&mut self, a: Set, b: Set) -> Set {
        let [in_a, in_b] = [a, b].map(|set| match &self.nodes[set.index()] {
            Node::One(source) => vec![Range::only(*source)],
            Node::Listed(runs) => runs.to_vec(),
            Node::Union(..) | Node::Free => unreachable!("sets of few sources are all listed"),
        });
        match maximal_runs([&in_a[..], &in_b[..]].concat()) {
            both if both == in_a => a,
            both if both == in_b => b,
            both => self.add(Node::Listed(Box::new(both))),
        }
    }

    /// Replaces a node with its members, unless finding them takes more than `work_max` steps.
    fn list(&mut self, set: Set, work_max: usize) {
        if let Node::Union(..) = self.nodes[set.index()]
            && let Some((members, _)) = self.gather(set, work_max)
        {
            self.nodes[set.index()] = Node::Listed(Box::new(members));
            self.used_bytes += self.nodes[set.index()].size_bytes();
        }
    }

    /// The members of `set`, and the nodes that were walked to find them.
    fn gather(&mut self, set: Set, work_max: usize) -> Option<(Vec<Range>, Vec<Set>)> {
        let (mut runs, mut walked, mut pending) = (Vec::new(), Vec::new(), vec![set]);
        let mut work = 0;
        while let Some(set) = pending.pop() {
            if self.reached[set.index()] {
                continue;
            }
            let node = &self.nodes[set.index()];
            work += if let Node::Listed(listed) = node { listed.len() } else { 1 };
            if work > work_max {
                break;
            }
            self.reached[set.index()] = true;
            walked.push(set);
            match node {
                Node::One(source) => runs.push(Range::only(*source)),
                Node::Listed(listed) => runs.extend_from_slice(listed),
                Node::Union(a, b) => pending.extend([*a, *b]),
                Node::Free => unreachable!("a set was used after it was collected"),
            }
        }
        for set in &walked {
            self.reached[set.index()] = false;
        }
        (work <= work_max).then(|| (maximal_runs(runs), walked))
    }

    /// Marks all that `root` needs, and counts the nodes that were not marked before.
    fn mark(&mut self, root: Set) -> usize {
        let (mut count, mut next, mut pending) = (0, Some(root), Vec::new());
        while let Some(set) = next.take().or_else(|| pending.pop()) {
            if !std::mem::replace(&mut self.reached[set.index()], true) {
                count += 1;
                if let Node::Union(a, b) = self.nodes[set.index()] {
                    next = Some(b);
                    pending.push(a);
                }
            }
        }
        count
    }

    fn add(&mut self, node: Node) -> Set {
        self.used_bytes += node.size_bytes();
        while let Some(slot) = self.nodes.get_mut(self.first_free) {
            self.first_free += 1;
            if let Node::Free = slot {
                *slot = node;
                return Set(self.first_free as u32 - 1);
            }
        }
        let set = Set(self.nodes.len().try_into().expect("the pass keeps to USED_BYTES_MAX"));
        self.nodes.push(node);
        self.reached.push(false);
        self.first_free += 1;
        set
    }
}

impl Node {
    fn size_bytes(&self) -> u64 {
        let list = match self {
            Node::Listed(runs) => LIST_OVERHEAD_BYTES + size_of_val(&runs[..]),
            _ => 0,
        };
        (size_of::<Node>() + size_of::<bool>() + list) as u64
    }
}

fn maximal_runs(mut runs: Vec<Range>) -> Vec<Range> {
    // The stable sort is the one that takes advantage of stretches already in order.
    runs.sort();
    runs.dedup_by(|next, kept| {
        let touches = next.first <= kept.last + 1;
        if touches {
            kept.last = kept.last.max(next.last);
        }
        touches
    });
    runs.shrink_to_fit();
    runs
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    /// Does the same random things to these sets and to the standard library's, on both sides of
    /// `FEW_SOURCES` and across collections.
    #[test]
    fn they_agree_with_ordinary_sets() {
        for seed in 0..8 {
            let random = &mut StdRng::seed_from_u64(seed);
            let mut sets = Sets::new();
            let mut held = vec![(Set::EMPTY, BTreeSet::new()); 4 << seed];
            for step in 0..20_000 {
                let [a, b, to] = [(); 3].map(|()| random.random_range(0..held.len()));
                match random.random_range(0..200) {
                    0 => sets.collect(held.iter().map(|(set, _)| *set)),
                    1..4 => {
                        let runs = sets.members(held[a].0);
                        assert!(runs.is_sorted_by(|left, right| left.last + 1 < right.first));
                        let members = runs.iter().flat_map(|run| run.first..=run.last);
                        assert!(members.eq(held[a].1.iter().copied()), "seed {seed}, step {step}");
                    }
                    4..64 => held[to] = (sets.only(step / 2), [step / 2].into()),
                    _ => held[to] = (sets.union(held[a].0, held[b].0), &held[a].1 | &held[b].1),
                }
            }
            assert!(sets.sources_seen > 2 * FEW_SOURCES);
        }
    }

    #[test]
    fn adding_the_same_sources_for_ever_takes_no_more_memory() {
        let mut sets = Sets::new();
        let table: Vec<Set> = (0..2 * FEW_SOURCES).map(|source| sets.only(2 * source)).collect();
        let (mut sum, mut sizes) = (Set::EMPTY, Vec::new());
        for _ in 0..50 {
            sum = table.iter().fold(sum, |sum, &entry| sets.union(sum, entry));
            sets.collect(table.iter().copied().chain([sum]));
            sizes.push(sets.used_bytes());
        }
        assert!(sizes[49] <= sizes[0], "{sizes:?}");
        assert_eq!(sets.members(sum).len(), table.len());
    }

    #[test]
    fn reading_a_growing_chain_does_not_walk_all_of_it_each_time() {
        let mut sets = Sets::new();
        let mut sum = Set::EMPTY;
        for source in 0..10 * FEW_SOURCES {
            let added = sets.only(source);
            sum = sets.union(sum, added);
            assert_eq!(sets.members(sum), [Range { first: 0, last: source }]);
        }
        let (_, walked) = sets.gather(sum, usize::MAX).unwrap();
        assert!(walked.len() <= 2 * GRAPH_NODES_MIN, "{}", walked.len());
    }
}
