//! Turns the filed edges into lists of parents and of children, and finds what each vertex reaches.

use super::{
    fold::{Folder, leads_to, rank},
    leaves::Numbered,
    uses::{Buckets, Use},
};
use crate::{
    Adjacency, Reach,
    adjacency::{Packer, Workspace, start_cursors},
};

/// A graph whose edges have vertices for parents, and users for children.
pub(super) struct Filed<'a> {
    pub(super) entries: &'a mut [Use],
    pub(super) edges: &'a Buckets,
    /// Every bucket that has vertices, ascending.
    pub(super) buckets: &'a [Numbered],
}

/// Returns the parents and the children. `reach` comes with the kinds of each vertex's own ports.
/// The folder is used up.
pub(super) fn link(
    Filed { entries, edges, buckets }: Filed<'_>,
    folder: &mut Folder,
    reach: &mut [Reach],
    workspace: &mut Workspace,
) -> [Adjacency; 2] {
    let count = reach.len() as u32;
    let first_union = count - folder.ranks();
    // Union `n`'s parents go where cursor `n + 1` says, which leaves the cursors as their bounds.
    let Folder { users: items, parent_counts: cursors, .. } = folder;
    cursors[1..].reverse();
    let len = start_cursors(cursors);
    items.resize(items.len().max(len), 0);
    let (items, cursors) = (&mut items[..], &mut cursors[..]);

    let word_edges: usize = buckets.iter().map(|bucket| 4 * bucket.split_words.len()).sum();
    let [mut parents, mut children] = [(); 2].map(|()| Packer::new(reach.len(), len + word_edges));
    for numbered in buckets {
        // Going back, a vertex has heard from all its parents before its children hear from it.
        edges.visit_back(entries, numbered.bucket, |uses| {
            for [parent, user] in uses.iter_mut().rev() {
                let (parent, child) = (parent.0, count - rank(user.0));
                reach[parent as usize].0 |= leads_to(user.0).0;
                reach[child as usize].0 |= reach[parent as usize].0 & Reach::FROM_ANYWHERE.0;
                let cursor = &mut cursors[(child - first_union) as usize + 1];
                items[*cursor as usize] = parent;
                *cursor += 1;
                user.0 = child;
            }
        });
        for (word, byte) in numbered.word_edges() {
            reach[byte as usize].0 |= reach[word as usize].0;
        }
        let split_words = numbered.first_split_word..numbered.vertices.end;
        parents.gather(split_words, numbered.word_edges(), workspace);

        let uses = edges.chunks(numbered.bucket).flat_map(|chunk| &entries[chunk]);
        let pairs = uses.map(|[parent, child]| (parent.0, child.0));
        let pairs = pairs.chain(numbered.word_edges().map(|(word, byte)| (byte, word)));
        children.gather(numbered.vertices.clone(), pairs, workspace);
    }
    parents.extend(first_union, cursors, items);
    [parents, children].map(|packer| packer.finish(reach.len()))
}
