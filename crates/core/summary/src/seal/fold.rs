//! One backward sweep of the log, which drops its garbage and decides which unions are vertices.
//!
//! Most unions are steps on the way to one other value. Each of those is folded into the vertex
//! that *owns* it, so a long chain or a knot of diamonds becomes one vertex with many parents.

use super::uses::{BUCKET_TAGS, Buckets, Store};
use crate::{
    BLOCK, Reach, pages,
    prefetch::{STEPS_AHEAD, prefetch},
    tag::Tag,
};

/// Until the leaves have been counted, a vertex goes by its *rank*: 1 for the newest, and so on
/// back. A *user* is a rank, with the kinds of port that the vertex leads to in the bits above.
#[derive(Default)]
pub(super) struct UnionFolder {
    /// For a union that the sweep has not reached, the last user seen or else 0, and perhaps
    /// [`SHARED`]. For one that has become a vertex, its own rank.
    pub(super) users: Vec<u32>,
    /// By rank.
    pub(super) parent_counts: Vec<u32>,
    /// For each bucket of unions, newest first, how many ranks it and the newer ones have. These
    /// are whole blocks, so some ranks are unused.
    pub(super) ranks_taken: Vec<u32>,
}

/// The union is a root or serves two vertices, and so will be one.
const SHARED: u32 = 1 << 28;
const RANK: u32 = SHARED - 1;
const REACH_SHIFT: u32 = 27;
const LEADS_TO: u32 = !(SHARED | RANK);
/// Repeated edges come close together, so this many catch most of them without a sort.
const RECENT_EDGES: usize = 2048;
/// Most unions are garbage and take no time, so the sweep looks further ahead than other loops.
const UNIONS_AHEAD: usize = 512;

impl UnionFolder {
    pub(super) fn reset(&mut self, unions: usize) {
        pages::refill(&mut self.users, unions);
        pages::empty_with_room(&mut self.parent_counts, unions + unions / 64 + 2 * BLOCK as usize);
        self.parent_counts.push(0);
        self.ranks_taken.clear();
    }

    pub(super) fn keep(&mut self, root: usize, leads_to: Reach) {
        self.users[root] |= SHARED | u32::from(leads_to.0) << REACH_SHIFT;
    }

    /// Files the edges, a few of them more than once. Those to a vertex's children come before
    /// those to its parents.
    pub(super) fn fold(&mut self, store: &mut Store<'_>, edges: &mut Buckets) {
        let mut recent = [0; RECENT_EDGES];
        while store.unswept > 0 {
            self.fold_bucket(store, edges, &mut recent);
            let ranks = (self.parent_counts.len() - 1).next_multiple_of(BLOCK as usize);
            self.parent_counts.resize(ranks + 1, 0);
            self.ranks_taken.push(ranks as u32);
        }
    }

    pub(super) fn ranks(&self) -> u32 {
        self.parent_counts.len() as u32 - 1
    }

    fn fold_bucket(
        &mut self,
        store: &mut Store<'_>,
        edges: &mut Buckets,
        recent: &mut [u64; RECENT_EDGES],
    ) {
        let (users, parent_counts) = (&mut self.users[..], &mut self.parent_counts);
        let mut add = |store: &mut Store<'_>, counts: &mut [u32], user: u32, parent: Tag| {
            let edge = u64::from(rank(user)) << 32 | u64::from(parent.0);
            let hash = edge.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> (64 - RECENT_EDGES.ilog2());
            if std::mem::replace(&mut recent[hash as usize], edge) != edge {
                edges.file(store, parent, user);
                counts[rank(user) as usize] += 1;
            }
        };
        let first = (store.unswept - 1) & !(BUCKET_TAGS as usize - 1);
        for index in (first..store.unswept).rev() {
            prefetch(store.entries, index.wrapping_sub(UNIONS_AHEAD));
            prefetch(users, index.wrapping_sub(UNIONS_AHEAD));
            for parent in store.entries[index.saturating_sub(STEPS_AHEAD)] {
                prefetch(users, parent.as_union().unwrap_or(index));
            }
            let mut owner = users[index];
            if owner == 0 {
                continue;
            }
            let pair = store.entries[index];
            store.unswept = index;
            if owner & SHARED != 0 {
                if rank(owner) != 0 {
                    add(store, parent_counts, owner, Tag::union(index));
                }
                users[index] = parent_counts.len() as u32;
                owner = owner & LEADS_TO | users[index];
                parent_counts.push(0);
            }
            for parent in pair {
                let Some(user) = parent.as_union().map(|index| &mut users[index]) else {
                    add(store, parent_counts, owner, parent);
                    continue;
                };
                // A user's edge waits until another takes its place: it may be the only one.
                let last = *user;
                if rank(last) == 0 || rank(last) == rank(owner) {
                    *user |= owner;
                } else {
                    add(store, parent_counts, last, parent);
                    *user = last & LEADS_TO | owner | SHARED;
                }
            }
        }
        store.unswept = first;
    }
}

#[inline(always)]
pub(super) fn rank(user: u32) -> u32 {
    user & RANK
}

/// Kinds of port that the vertex which is used leads to. Its users and ports together give all.
#[inline(always)]
pub(super) fn leads_to(user: u32) -> Reach {
    Reach(((user & LEADS_TO) >> REACH_SHIFT) as u8)
}
