//! One backward sweep of the log, which drops its garbage and decides which unions are vertices.
//!
//! Most unions are steps on the way to one other value. Each of those is folded into the vertex
//! that *owns* it, so a long chain or a knot of diamonds becomes one vertex with many parents.

use super::{Edge, leaves::Leaves};
use crate::{
    pages,
    prefetch::{STEPS_AHEAD, prefetch},
    tag::Tag,
};

/// Until [`Folder::number`], a vertex goes by its *rank*: 1 for the newest, and so on back.
#[derive(Default)]
pub(super) struct Folder {
    /// For a union that the sweep has not reached, the rank of the last vertex seen to use it or
    /// else 0, and perhaps [`SHARED`]. For one that has become a vertex, its own rank.
    users: Vec<u32>,
    /// Both are in the order of the sweep, and may have a few repeats.
    pub(super) union_edges: Vec<Edge>,
    pub(super) leaf_edges: Vec<Edge>,
}

/// The union is a root or serves two vertices, and so will be one.
const SHARED: u32 = 1 << 31;
/// Repeated edges come close together, so this many catch most of them without a sort.
const RECENT_EDGES: usize = 2048;
/// Most unions are garbage and take no time, so the sweep looks further ahead than other loops.
const UNIONS_AHEAD: usize = 512;

impl Folder {
    pub(super) fn reset(&mut self, unions: usize) {
        pages::refill(&mut self.users, unions);
        pages::empty_with_room(&mut self.union_edges, 2 * unions);
        pages::empty_with_room(&mut self.leaf_edges, 2 * unions);
    }

    pub(super) fn prefetch(&self, root: usize) {
        prefetch(&self.users, root);
    }

    pub(super) fn keep(&mut self, root: usize) {
        self.users[root] = SHARED;
    }

    /// Returns how many unions are vertices.
    pub(super) fn fold(&mut self, log: &[[Tag; 2]]) -> u32 {
        let Folder { users, union_edges, leaf_edges } = self;
        let users = &mut users[..log.len()];
        let mut recent = [Edge::default(); RECENT_EDGES];
        let mut add = |edges: &mut Vec<Edge>, child: u32, parent: Tag| {
            let edge = Edge { child, parent: parent.0 };
            let hash = (child.rotate_left(16) ^ parent.0).wrapping_mul(0x9E37_79B1);
            let slot = &mut recent[(hash >> (32 - RECENT_EDGES.ilog2())) as usize];
            if std::mem::replace(slot, edge) != edge {
                edges.push(edge);
            }
        };

        let mut count = 0;
        for (index, pair) in log.iter().enumerate().rev() {
            prefetch(log, index.wrapping_sub(UNIONS_AHEAD));
            prefetch(users, index.wrapping_sub(UNIONS_AHEAD));
            let mut owner = users[index];
            if owner == 0 {
                continue;
            }
            if owner & SHARED != 0 {
                if owner != SHARED {
                    add(union_edges, owner & !SHARED, Tag::union(index));
                }
                count += 1;
                (owner, users[index]) = (count, count);
            }
            for &parent in pair {
                let Some(user) = parent.as_union().map(|index| &mut users[index]) else {
                    add(leaf_edges, owner, parent);
                    continue;
                };
                // A user's edge waits until another takes its place: it may be the only one.
                let last = *user & !SHARED;
                if last == 0 || last == owner {
                    *user |= owner;
                } else {
                    add(union_edges, last, parent);
                    *user = owner | SHARED;
                }
            }
        }
        count
    }

    /// Turns ranks and tags into vertices, of which there are `count` in all.
    pub(super) fn number(&mut self, count: u32, leaves: &Leaves) {
        let index = |edge: &Edge| (edge.parent - Tag::FIRST_UNION.0) as usize;
        rewrite(
            &mut self.union_edges,
            |edge| prefetch(&self.users, index(edge)),
            |edge| Edge { child: count - edge.child, parent: count - self.users[index(edge)] },
        );
        rewrite(
            &mut self.leaf_edges,
            |edge| leaves.prefetch(Tag(edge.parent)),
            |edge| Edge { child: count - edge.child, parent: leaves.vertex(Tag(edge.parent)) },
        );
    }

    pub(super) fn vertex(&self, root: usize, count: u32) -> u32 {
        count - self.users[root]
    }
}

fn rewrite(edges: &mut [Edge], look_ahead: impl Fn(&Edge), rewritten: impl Fn(&Edge) -> Edge) {
    for index in 0..edges.len() {
        if let Some(later) = edges.get(index + STEPS_AHEAD) {
            look_ahead(later);
        }
        edges[index] = rewritten(&edges[index]);
    }
}
