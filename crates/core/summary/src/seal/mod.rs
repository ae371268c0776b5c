//! From a log to an indexed summary.
//!
//! The log is read once, to find the edges. Those are filed by the neighbourhood of their parent,
//! so that the rest of the work is done in the processor's cache. Leaves are numbered in the order
//! of their tags and unions in the order of the log, which is topological.

mod changes;
mod fold;
mod leaves;
mod link;
mod unsealed;
mod uses;

use std::collections::BTreeSet;

use contrail_machine::Span;

pub use self::unsealed::Unsealed;
pub(crate) use self::{changes::Changes, unsealed::SpareSpace, uses::BUCKET_TAGS};
use self::{
    fold::UnionFolder,
    leaves::{Leaves, Numbered},
    link::{Filed, SINKS, link},
    uses::{Buckets, Store, Use},
};
use crate::{
    BLOCK, Events, Hub, Port, Ports, Reach, Reaches, Summary,
    adjacency::Sorter,
    prefetch::{prefetch, with_later},
    tag::Tag,
    unions::Unions,
};

/// What an epoch leaves to be sealed.
pub(crate) struct Graph {
    pub(crate) unions: Unions,
    pub(crate) changes: Changes,
    /// The output bytes that are not clean. The "vertex" of each is a tag.
    pub(crate) outputs: Vec<Port>,
}

/// Working space, kept from one summary to the next because fresh memory costs more than the work.
pub(crate) struct Sealer {
    union_folder: UnionFolder,
    edges: Buckets,
    /// The exits and the outputs that are tied to leaves. In place of a user, each has the
    /// number of its tags.
    roots: [Buckets; 2],
    leaves: Leaves,
    sorter: Sorter,
    /// The entries and the inputs.
    sources: [Vec<Port>; 2],
}

/// A summary's vertices, as they are numbered.
#[derive(Default)]
struct Vertices {
    buckets: Vec<Numbered>,
    reach: Reaches,
    /// How often the exits, and the outputs, run from one block into the next.
    cuts: [usize; 2],
}

/// The exits and the outputs. The "vertex" of each is a tag at first.
type Roots<'a> = [&'a mut Vec<Port>; 2];

impl Graph {
    pub(crate) fn new() -> Graph {
        Graph { unions: Unions::new(), changes: Changes::default(), outputs: Vec::new() }
    }
}

impl Sealer {
    pub(crate) fn new() -> Sealer {
        Sealer {
            union_folder: UnionFolder::default(),
            edges: Buckets::new(),
            roots: [Buckets::new(), Buckets::new()],
            leaves: Leaves::new(),
            sorter: Sorter::default(),
            sources: Default::default(),
        }
    }

    /// Leaves the graph in pieces.
    pub(crate) fn seal(&mut self, span: Span, graph: &mut Graph, events: [Events; 2]) -> Summary {
        let mut roots = [&mut graph.changes.kept, &mut graph.outputs];
        let log = &mut graph.unions.parents;
        self.file(log, &roots);

        let mut vertices = Vertices::default();
        self.number_leaves(log, &mut vertices);
        self.number_unions(log, &mut vertices);
        self.resolve(log, &mut roots, &mut vertices);
        let Vertices { buckets, mut reach, .. } = vertices;
        reach.0.edit(Vec::shrink_to_fit);

        let filed = Filed { uses: log, edges: &self.edges, buckets: &buckets };
        let [parents, children] = link(filed, &mut self.union_folder, &mut reach, &mut self.sorter);
        let ([entries, inputs], [exits, outputs]) = (&self.sources, roots);
        let [entries, inputs, exits, outputs] = [entries, inputs, exits, outputs]
            .map(|ports| Ports::index(ports, reach.vertex_count(), &mut self.sorter));
        let [mut input_events, mut output_events] = events;
        input_events.shrink_to_fit();
        output_events.shrink_to_fit();
        Summary {
            span,
            parents,
            children,
            reach,
            entries,
            exits,
            written: graph.changes.written.clone().into(),
            inputs,
            outputs,
            input_events,
            output_events,
            hub: Hub::default(),
        }
    }

    /// Replaces the log by the uses of tags.
    fn file(&mut self, log: &mut Vec<Use>, roots: &Roots<'_>) {
        self.union_folder.reset(log.len());
        let mut store = Store::new(log);
        for ((ports, filed), kind) in roots.iter().zip(&mut self.roots).zip(SINKS) {
            filed.reset();
            for (port, later) in with_later(ports) {
                prefetch(&self.union_folder.users, later.tag().as_union().unwrap_or(0));
                match port.tag().as_union() {
                    Some(root) => self.union_folder.keep(root, kind),
                    None => filed.file(&mut store, port.tag(), port.vertices().len() as u32),
                }
            }
        }
        self.edges.reset();
        self.union_folder.fold(&mut store, &mut self.edges);
    }

    /// Replaces the tag of each use of a leaf by its vertex.
    fn number_leaves(&mut self, uses: &mut [Use], vertices: &mut Vertices) {
        let Sealer { edges, leaves, roots, sources: [entries, inputs], .. } = self;
        let Vertices { buckets, reach, cuts } = vertices;
        entries.clear();
        inputs.clear();
        let in_use = roots.iter().chain([&*edges]).flat_map(Buckets::in_use);
        for &bucket in BTreeSet::from_iter(in_use).range(..Tag::FIRST_WORD.0 / BUCKET_TAGS) {
            leaves.clear();
            for filed in &*roots {
                filed.visit(uses, bucket, |uses| {
                    uses.iter().for_each(|[tag, len]| leaves.insert_run(*tag, len.0));
                });
            }
            edges.visit(uses, bucket, |uses| uses.iter().for_each(|[tag, _]| leaves.insert(*tag)));

            let (ports, source) = match bucket < Tag::FIRST_INPUT.0 / BUCKET_TAGS {
                true => (&mut *entries, Reach::FROM_ENTRY),
                false => (&mut *inputs, Reach::FROM_INPUT),
            };
            let numbered = leaves.number(bucket, reach.vertex_count() as u32, source, ports);
            reach.grow(numbered.vertices.end, source);
            buckets.push(numbered);

            for ((filed, cuts), kind) in roots.iter().zip(&mut *cuts).zip(SINKS) {
                filed.visit(uses, bucket, |uses| {
                    for [tag, len] in uses {
                        tag.0 = leaves.vertex(*tag);
                        reach.add(kind, tag.0..tag.0 + len.0);
                        *cuts += ((tag.0 % BLOCK + len.0 - 1) / BLOCK) as usize;
                    }
                });
            }
            edges.visit(uses, bucket, |uses| {
                uses.iter_mut().for_each(|[tag, _]| tag.0 = leaves.vertex(*tag));
            });
        }
    }

    /// Replaces the tag of each use of a union by its vertex.
    fn number_unions(&mut self, uses: &mut [Use], vertices: &mut Vertices) {
        let UnionFolder { users: ranks, ranks_taken, .. } = &self.union_folder;
        let count = vertices.reach.vertex_count() as u32 + self.union_folder.ranks();
        vertices.reach.grow(count, Reach(0));

        let starts = ranks_taken.iter().rev().map(|taken| count - taken);
        let ends = starts.clone().skip(1).chain([count]);
        for ((start, end), bucket) in starts.zip(ends).zip(Tag::FIRST_UNION.0 / BUCKET_TAGS..) {
            self.edges.visit(uses, bucket, |uses| {
                for [tag, _] in uses {
                    tag.0 = count - ranks[(tag.0 - Tag::FIRST_UNION.0) as usize];
                }
            });
            vertices.buckets.push(Numbered {
                bucket,
                vertices: start..end,
                source: None,
                first_split_word: end,
                split_words: Vec::new(),
            });
        }
    }

    /// Replaces the tag of each root by its vertex.
    fn resolve(&mut self, uses: &[Use], roots: &mut Roots<'_>, vertices: &mut Vertices) {
        let (ranks, Vertices { reach, cuts, .. }) = (&self.union_folder.users, vertices);
        let count = reach.vertex_count() as u32;
        for (side, ports) in roots.iter_mut().enumerate() {
            let filed = &mut self.roots[side];
            filed.rewind();
            Port::resolve(ports, cuts[side], |tag, later| {
                prefetch(ranks, later.as_union().unwrap_or(0));
                filed.prefetch(uses, later);
                let Some(index) = tag.as_union() else { return filed.take(uses, tag)[0].0 };
                let vertex = count - ranks[index];
                reach.add_in_block(SINKS[side], vertex / BLOCK, 1 << (vertex % BLOCK));
                vertex
            });
        }
    }
}

/// The runs of set bits, lowest first.
fn runs(mut bits: u64) -> impl Iterator<Item = std::ops::Range<u32>> {
    std::iter::from_fn(move || {
        let start = (bits != 0).then(|| bits.trailing_zeros())?;
        let carried = bits.wrapping_add(1 << start);
        bits &= carried;
        Some(start..carried.trailing_zeros())
    })
}

#[cfg(test)]
mod tests;
