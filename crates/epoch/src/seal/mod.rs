//! From a log to an indexed summary.
//!
//! The shadow is read once, to find the roots, and the log once, to find the edges. Those are filed
//! by the neighbourhood of their parent, so that the rest of the work is done in the processor's
//! cache. Leaves are numbered in the order of their tags and unions in the order of the log, which
//! is topological.

mod changes;
mod fold;
mod leaves;
mod link;
mod uses;

use contrail_machine::Span;

pub(crate) use self::uses::BUCKET_TAGS;
use self::{
    changes::Changes,
    fold::Folder,
    leaves::{Leaves, Numbered},
    link::{Filed, link},
    uses::{Buckets, Store, Use},
};
use crate::{
    Events, Port, Ports, Reach, Summary, Vertex,
    adjacency::Workspace,
    prefetch::{STEPS_AHEAD, prefetch, with_later},
    rules::Tracker,
    tag::Tag,
};

/// Working space, kept from one summary to the next because fresh memory costs more than the work.
pub(crate) struct Sealer {
    changes: Changes,
    folder: Folder,
    edges: Buckets,
    /// The exits and the outputs that are tied to leaves. The user of each is its index.
    roots: [Buckets; 2],
    leaves: Leaves,
    workspace: Workspace,
}

/// A summary's vertices, as they are numbered.
#[derive(Default)]
struct Vertices {
    buckets: Vec<Numbered>,
    reach: Vec<Reach>,
    entries: Vec<Port>,
    inputs: Vec<Port>,
}

/// The exits and the outputs. The "vertex" of each is a tag at first.
type Roots = [Vec<Port>; 2];

const ROOT_KINDS: [Reach; 2] = [Reach::TO_EXIT, Reach::TO_OUTPUT];

impl Sealer {
    pub(crate) fn new() -> Sealer {
        Sealer {
            changes: Changes::default(),
            folder: Folder::default(),
            edges: Buckets::new(),
            roots: [Buckets::new(), Buckets::new()],
            leaves: Leaves::new(),
            workspace: Workspace::default(),
        }
    }

    /// Leaves the tracker's log in pieces.
    pub(crate) fn seal(
        &mut self,
        span: Span,
        tracker: &mut Tracker,
        sent: Vec<Port>,
        events: [Events; 2],
    ) -> Summary {
        self.changes.find(tracker);
        let mut roots = [std::mem::take(&mut self.changes.kept), sent];
        let log = &mut tracker.unions.parents;
        let of_unions = self.file(log, &roots);

        let mut vertices = Vertices::default();
        self.number_leaves(log, &mut roots, &mut vertices);
        self.number_unions(log, &mut roots, &of_unions, &mut vertices);
        let Vertices { buckets, mut reach, entries, inputs } = vertices;
        reach.shrink_to_fit();

        let filed = Filed { entries: log, edges: &self.edges, buckets: &buckets };
        let [parents, children] = link(filed, &mut self.folder, &mut reach, &mut self.workspace);
        let [exits, outputs] = roots.map(Port::within_blocks);
        let [entries, inputs, exits, outputs] = [entries, inputs, exits, outputs]
            .map(|ports| Ports::index(ports, reach.len(), &mut self.workspace));
        let [mut input_events, mut output_events] = events;
        input_events.entries.shrink_to_fit();
        output_events.entries.shrink_to_fit();
        Summary {
            span,
            parents,
            children,
            reach,
            entries,
            exits,
            written: self.changes.written.clone(),
            inputs,
            outputs,
            input_events,
            output_events,
        }
    }

    /// Replaces the log by the uses of tags. Returns a bit for each root that is tied to a union.
    fn file(&mut self, log: &mut Vec<Use>, roots: &Roots) -> [Vec<u64>; 2] {
        let folder = &mut self.folder;
        folder.reset(log.len());
        let mut of_unions = roots.each_ref().map(|ports| vec![0; ports.len().div_ceil(64)]);
        for ((ports, kind), bits) in roots.iter().zip(ROOT_KINDS).zip(&mut of_unions) {
            for (index, (port, later)) in with_later(ports).enumerate() {
                prefetch(&folder.users, later.tag().as_union().unwrap_or(0));
                if let Some(root) = port.tag().as_union() {
                    folder.keep(root, kind);
                    bits[index / 64] |= 1 << (index % 64);
                }
            }
        }

        let mut store = Store::new(log);
        self.edges.reset();
        folder.fold(&mut store, &mut self.edges);
        for ((ports, buckets), bits) in roots.iter().zip(&mut self.roots).zip(&of_unions) {
            buckets.reset();
            let of_leaves = members(bits.iter().map(|bits| !bits));
            for index in of_leaves.take_while(|&index| index < ports.len()) {
                buckets.file(&mut store, ports[index].tag(), index as u32);
            }
        }
        of_unions
    }

    fn number_leaves(&mut self, uses: &mut [Use], roots: &mut Roots, vertices: &mut Vertices) {
        let Sealer { edges, leaves, .. } = self;
        let Vertices { buckets, reach, entries, inputs } = vertices;
        for bucket in 0..Tag::FIRST_WORD.0 / BUCKET_TAGS {
            if edges.is_empty(bucket) && self.roots.iter().all(|roots| roots.is_empty(bucket)) {
                continue;
            }
            leaves.clear();
            for (filed, ports) in self.roots.iter().zip(&*roots) {
                filed.visit(uses, bucket, |uses| {
                    uses.iter().for_each(|[_, user]| prefetch(ports, user.0 as usize));
                    for [tag, user] in uses {
                        leaves.insert_run(*tag, ports[user.0 as usize].vertices().len() as u32);
                    }
                });
            }
            edges.visit(uses, bucket, |uses| uses.iter().for_each(|[tag, _]| leaves.insert(*tag)));

            let (ports, kind) = match bucket < Tag::FIRST_INPUT.0 / BUCKET_TAGS {
                true => (&mut *entries, Reach::FROM_ENTRY),
                false => (&mut *inputs, Reach::FROM_INPUT),
            };
            let numbered = leaves.number(bucket, reach.len() as u32, ports);
            reach.resize(numbered.vertices.end as usize, kind);
            buckets.push(numbered);

            for ((filed, ports), kind) in self.roots.iter().zip(&mut *roots).zip(ROOT_KINDS) {
                filed.visit(uses, bucket, |uses| {
                    for [tag, user] in uses {
                        tie(&mut ports[user.0 as usize], leaves.vertex(*tag), kind, reach);
                    }
                });
            }
            edges.visit(uses, bucket, |uses| {
                uses.iter_mut().for_each(|[tag, _]| tag.0 = leaves.vertex(*tag));
            });
        }
    }

    fn number_unions(
        &mut self,
        uses: &mut [Use],
        roots: &mut Roots,
        of_unions: &[Vec<u64>; 2],
        vertices: &mut Vertices,
    ) {
        let Folder { users: ranks, ranks_taken, .. } = &self.folder;
        let count = vertices.reach.len() as u32 + self.folder.ranks();
        vertices.reach.resize(count as usize, Reach(0));
        let index_of = |tag: Tag| (tag.0 - Tag::FIRST_UNION.0) as usize;

        let mut starts = ranks_taken.iter().rev().map(|taken| count - taken).peekable();
        let mut bucket = Tag::FIRST_UNION.0 / BUCKET_TAGS;
        while let Some(start) = starts.next() {
            self.edges.visit(uses, bucket, |uses| {
                uses.iter_mut().for_each(|[tag, _]| tag.0 = count - ranks[index_of(*tag)]);
            });
            let end = starts.peek().copied().unwrap_or(count);
            let (first_split_word, split_words) = (end, Vec::new());
            let numbered = Numbered { bucket, vertices: start..end, first_split_word, split_words };
            vertices.buckets.push(numbered);
            bucket += 1;
        }

        for ((ports, bits), kind) in roots.iter_mut().zip(of_unions).zip(ROOT_KINDS) {
            let mut later = members(bits.iter().copied()).skip(STEPS_AHEAD);
            for index in members(bits.iter().copied()) {
                if let Some(later) = later.next() {
                    prefetch(ranks, index_of(ports[later].tag()));
                }
                let vertex = count - ranks[index_of(ports[index].tag())];
                ports[index].vertex = Vertex(vertex);
                vertices.reach[vertex as usize].0 |= kind.0;
            }
        }
    }
}

#[inline(always)]
fn tie(port: &mut Port, vertex: u32, kind: Reach, reach: &mut [Reach]) {
    port.vertex = Vertex(vertex);
    let vertices = port.vertices();
    let tied = &mut reach[vertices.start as usize..vertices.end as usize];
    tied.iter_mut().for_each(|reach| reach.0 |= kind.0);
}

/// The indexes of the set bits, lowest first.
#[inline(always)]
fn members(words: impl Iterator<Item = u64>) -> impl Iterator<Item = usize> {
    words.enumerate().flat_map(|(index, mut word)| {
        std::iter::from_fn(move || {
            let bit = (word != 0).then(|| word.trailing_zeros())?;
            word &= word - 1;
            Some(index * 64 + bit as usize)
        })
    })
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
