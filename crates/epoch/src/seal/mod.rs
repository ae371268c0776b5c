//! From a log to an indexed summary.
//!
//! The shadow is read once, to find the roots, and the log once, to find the edges. Everything
//! after that is a flat pass over the edges. Leaves are numbered in the order of their tags and
//! unions in the order of the log, which is topological.

mod changes;
mod fold;
mod leaves;

use contrail_machine::Span;

use self::{changes::Changes, fold::Folder, leaves::Leaves};
use crate::{
    Adjacency, Events, Port, Ports, Reach, Summary, Vertex, adjacency::Workspace, pages,
    prefetch::with_later, rules::Tracker, tag::Tag,
};

/// Working space, kept from one summary to the next because fresh memory costs more than the work.
pub(crate) struct Sealer {
    changes: Changes,
    folder: Folder,
    leaves: Leaves,
    workspace: Workspace,
}

/// The ends are vertices, once the numbering is known. Before that the parent is a tag.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Edge {
    child: u32,
    parent: u32,
}

impl Sealer {
    pub(crate) fn new() -> Sealer {
        Sealer {
            changes: Changes::default(),
            folder: Folder::default(),
            leaves: Leaves::new(),
            workspace: Workspace::default(),
        }
    }

    pub(crate) fn seal(
        &mut self,
        span: Span,
        tracker: &Tracker,
        sent: &[Port],
        events: [Events; 2],
    ) -> Summary {
        let Sealer { changes, folder, leaves, workspace } = self;
        changes.find(tracker);
        let roots = [&changes.kept[..], sent];

        leaves.reset(tracker.shadow.bytes());
        folder.reset(tracker.unions.parents.len());
        for (port, later) in roots.into_iter().flat_map(with_later) {
            prefetch_root(later, folder, leaves);
            match Tag(port.vertex.0).as_union() {
                Some(index) => folder.keep(index),
                None => leaves.insert_run(Tag(port.vertex.0), port.vertices().len() as u32),
            }
        }
        let unions = folder.fold(&tracker.unions.parents);
        for (edge, later) in with_later(&folder.leaf_edges) {
            leaves.prefetch(Tag(later.parent));
            leaves.insert(Tag(edge.parent));
        }

        let numbered = leaves.number();
        let count = numbered.count + unions;
        folder.number(count, leaves);
        let [exits, outputs] = roots.map(|tagged| {
            // Only a run that crosses into another block adds a port.
            let mut ports = pages::with_capacity(tagged.len() + tagged.len() / 4);
            for (port, later) in with_later(tagged) {
                prefetch_root(later, folder, leaves);
                let tag = Tag(port.vertex.0);
                let vertex = match tag.as_union() {
                    Some(index) => folder.vertex(index, count),
                    None => leaves.vertex(tag),
                };
                port.append_moved(&mut ports, Vertex(vertex));
            }
            ports
        });

        let count = count as usize;
        let edges =
            [&folder.union_edges, &folder.leaf_edges, &leaves.word_edges].into_iter().flatten();
        let (entries, inputs) = (numbered.entries, numbered.inputs);
        let reach = reach(count, edges.clone(), [&entries, &inputs, &exits, &outputs]);
        let upward = edges.clone().map(|edge| (edge.child, edge.parent));
        let downward = edges.map(|edge| (edge.parent, edge.child));
        let [entries, inputs, exits, outputs] =
            [entries, inputs, exits, outputs].map(|ports| Ports::index(ports, count, workspace));
        let [mut input_events, mut output_events] = events;
        input_events.entries.shrink_to_fit();
        output_events.entries.shrink_to_fit();
        Summary {
            span,
            parents: Adjacency::gather(count, upward, workspace).share_shapes().trimmed(workspace),
            children: Adjacency::gather(count, downward, workspace)
                .share_shapes()
                .trimmed(workspace),
            reach,
            entries,
            exits,
            written: changes.written.clone(),
            inputs,
            outputs,
            input_events,
            output_events,
        }
    }
}

#[inline(always)]
fn prefetch_root(port: &Port, folder: &Folder, leaves: &Leaves) {
    let tag = Tag(port.vertex.0);
    match tag.as_union() {
        Some(index) => folder.prefetch(index),
        None => leaves.prefetch(tag),
    }
}

/// Each edge to a vertex's children must come before every edge to its parents.
fn reach<'a>(
    count: usize,
    edges: impl DoubleEndedIterator<Item = &'a Edge> + Clone,
    ports: [&[Port]; 4],
) -> Vec<Reach> {
    const FROM: u8 = Reach::FROM_ANYWHERE.0;
    let kinds = [Reach::FROM_ENTRY, Reach::FROM_INPUT, Reach::TO_EXIT, Reach::TO_OUTPUT];
    let mut reach: Vec<Reach> = pages::zeroed(count);
    for (ports, kind) in ports.into_iter().zip(kinds) {
        for vertices in ports.iter().map(Port::vertices) {
            let vertices = &mut reach[vertices.start as usize..vertices.end as usize];
            vertices.iter_mut().for_each(|reach| reach.0 |= kind.0);
        }
    }
    edges.clone().for_each(|edge| {
        reach[edge.parent as usize].0 |= reach[edge.child as usize].0 & !FROM;
    });
    edges.rev().for_each(|edge| {
        reach[edge.child as usize].0 |= reach[edge.parent as usize].0 & FROM;
    });
    reach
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
