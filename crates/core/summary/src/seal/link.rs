//! Turns the filed edges into lists of parents and of children, and finds what each vertex reaches.

use super::{
    fold::{UnionFolder, leads_to, rank},
    leaves::Numbered,
    uses::{Buckets, Use},
};
use crate::{
    Adjacency, BLOCK, Reach, Reaches,
    adjacency::{Packer, Sorter, start_cursors},
    bits::bits,
    prefetch::prefetch,
};

/// A graph whose edges have vertices for parents, and users for children.
pub(super) struct Filed<'a> {
    pub(super) uses: &'a mut [Use],
    pub(super) edges: &'a Buckets,
    /// Every bucket that has vertices, ascending.
    pub(super) buckets: &'a [Numbered],
}

/// The lists of the unions' parents, as they fill.
struct Parents<'a> {
    first_union: u32,
    /// Union `n`'s next parent goes where cursor `n + 1` says, so they end as the lists' bounds.
    cursors: &'a mut [u32],
    items: &'a mut [u32],
}

/// A cursor has the two kinds of port that its vertex comes from in its top bits, and a count the
/// two that its vertex leads to. Then an edge costs one visit to memory for each of its ends.
const KINDS_SHIFT: u32 = 30;
const NUMBER: u32 = (1 << KINDS_SHIFT) - 1;
const SOURCES: [Reach; 2] = [Reach::FROM_ENTRY, Reach::FROM_INPUT];
pub(super) const SINKS: [Reach; 2] = [Reach::TO_EXIT, Reach::TO_OUTPUT];

/// Returns the parents and the children. `reach` comes with the kinds of each vertex's own ports.
/// The union_folder is used up.
pub(super) fn link(
    Filed { uses, edges, buckets }: Filed<'_>,
    union_folder: &mut UnionFolder,
    reach: &mut Reaches,
    sorter: &mut Sorter,
) -> [Adjacency; 2] {
    let count = reach.vertex_count();
    let first_union = count as u32 - union_folder.ranks();
    let UnionFolder { users: items, parent_counts: cursors, .. } = union_folder;
    cursors[1..].reverse();
    let len = start_cursors(cursors);
    assert!(len <= NUMBER as usize, "the log has a limit");
    items.resize(items.len().max(len), 0);
    let mut lists = Parents { first_union, cursors, items };

    let word_edges: usize = buckets.iter().map(|bucket| 4 * bucket.split_words.len()).sum();
    let [mut parents, mut children] = [(); 2].map(|()| Packer::new(count, len + word_edges));
    for numbered in buckets {
        let first = numbered.vertices.start;
        let counts = sorter.counts(numbered.vertices.len());
        // Going back, a vertex has heard from all its parents before its children hear from it.
        edges.visit_back(uses, numbered.bucket, |uses| lists.add(uses, numbered, counts));
        numbered.word_edges().for_each(|(_, byte)| counts[(byte - first) as usize] += 1);
        move_kinds(counts, first, SINKS, reach);
        for (word, byte) in numbered.word_edges() {
            for kind in SINKS {
                let bit = reach.in_block(kind, word / BLOCK) >> (word % BLOCK) & 1;
                reach.add_in_block(kind, byte / BLOCK, bit << (byte % BLOCK));
            }
        }

        let uses = edges.chunks(numbered.bucket).flat_map(|chunk| &uses[chunk]);
        let pairs = uses.map(|[parent, child]| (parent.0, child.0));
        let pairs = pairs.chain(numbered.word_edges().map(|(word, byte)| (byte, word)));
        sorter.place(first, pairs, &mut children);
        let split_words = numbered.first_split_word..numbered.vertices.end;
        sorter.sort(split_words, numbered.word_edges(), &mut parents);
    }
    move_kinds(&mut lists.cursors[1..], first_union, SOURCES, reach);
    parents.extend(first_union, lists.cursors, lists.items);
    [parents, children].map(|packer| packer.finish(count))
}

impl Parents<'_> {
    /// Takes a chunk of edges, last first. Each user becomes a vertex, and each parent is counted.
    #[inline]
    fn add(&mut self, uses: &mut [Use], numbered: &Numbered, counts: &mut [u32]) {
        let (cursors, items, first_union) =
            (&mut *self.cursors, &mut *self.items, self.first_union);
        let (ends, first) = (cursors.len() as u32, numbered.vertices.start);
        for [parent, user] in uses.iter_mut() {
            let kinds = u32::from(leads_to(user.0).0 / SINKS[0].0) << KINDS_SHIFT;
            let count = &mut counts[(parent.0 - first) as usize];
            *count = (*count + 1) | kinds;
            let cursor = ends - rank(user.0);
            prefetch(cursors, cursor as usize);
            user.0 = cursor + first_union - 1;
        }
        let cursor_of = |vertex: u32| (vertex + 1 - first_union) as usize;
        if let Some(source) = numbered.source {
            for [_, child] in &*uses {
                prefetch(items, (cursors[cursor_of(child.0)] & NUMBER) as usize);
            }
            for [parent, child] in uses.iter().rev() {
                let cursor = &mut cursors[cursor_of(child.0)];
                items[(*cursor & NUMBER) as usize] = parent.0;
                *cursor = (*cursor + 1) | u32::from(source.0) << KINDS_SHIFT;
            }
        } else {
            for [parent, child] in uses.iter().rev() {
                let kinds = cursors[cursor_of(parent.0)] & !NUMBER;
                let cursor = &mut cursors[cursor_of(child.0)];
                items[(*cursor & NUMBER) as usize] = parent.0;
                *cursor = (*cursor + 1) | kinds;
            }
        }
    }
}

/// Moves the top bits of the numbers of the vertices from `first` on into `reach`.
fn move_kinds(numbers: &mut [u32], first: u32, kinds: [Reach; 2], reach: &mut Reaches) {
    for (numbers, block) in numbers.as_chunks_mut::<64>().0.iter_mut().zip(first / BLOCK..) {
        if numbers.iter().fold(0, |any, number| any | number) <= NUMBER {
            continue;
        }
        for (kind, bit) in kinds.into_iter().zip(KINDS_SHIFT..) {
            let flags = std::array::from_fn(|index| numbers[index] >> bit & 1 == 1);
            reach.add_in_block(kind, block, bits(flags));
        }
        numbers.iter_mut().for_each(|number| *number &= NUMBER);
    }
}
