//! Replaces all that leads to a backward hub by one union of its leaves.

use crate::{
    Vertex,
    bits::ones,
    prefetch::{STEPS_AHEAD, prefetch},
    seal::Graph,
    tag::Tag,
};

/// A set of tags, in pages that are made when they are first needed.
struct Leaves {
    pages: Vec<Option<Box<[u64; PAGE_WORDS]>>>,
}

const PAGE_WORDS: usize = 1 << 10;
const PAGE_TAGS: u32 = PAGE_WORDS as u32 * u64::BITS;

/// It also drops the outputs, since no pass that has a sink here can use a hub.
pub(super) fn collapse(graph: &mut Graph, knot: usize) {
    let parents = &graph.unions.parents;
    let (is_ancestor, leaves) = ancestors(parents, knot);
    let mut kept = Vec::new();
    let mut unite = |a: Tag, b: Tag| {
        let (older, newer) = (a.min(b), a.max(b));
        if older == Tag::CLEAN || older == newer {
            return newer;
        }
        kept.push([older, newer]);
        Tag::union(kept.len() - 1)
    };
    let hub = leaves.iter().fold(Tag::CLEAN, &mut unite);

    // Whoever else uses an ancestor adds nothing to it, since it is wanted by every sink.
    let mut fates = vec![Tag::CLEAN; parents.len()];
    let renamed = |fates: &[Tag], tag: Tag| match tag.as_union() {
        Some(index) => fates[index],
        None if leaves.contains(tag) => Tag::CLEAN,
        None => tag,
    };
    fates[knot] = hub;
    for (index, &[a, b]) in parents.iter().enumerate().filter(|it| !is_set(&is_ancestor, it.0)) {
        fates[index] = unite(renamed(&fates, a), renamed(&fates, b));
    }
    graph.changes.kept.retain_mut(|port| {
        if let Some(index) = port.tag().as_union() {
            port.vertex = Vertex(fates[index].0);
        }
        port.tag() != Tag::CLEAN
    });
    graph.outputs.clear();
    graph.unions.parents.clear();
    graph.unions.parents.extend_from_slice(&kept);
}

/// A bit for each union that leads to the knot, or is the knot, and the leaves that do.
fn ancestors(parents: &[[Tag; 2]], knot: usize) -> (Vec<u64>, Leaves) {
    let pages = vec![None; (Tag::FIRST_UNION.0 / PAGE_TAGS) as usize];
    let (mut marks, mut leaves) = (vec![0_u64; parents.len().div_ceil(64)], Leaves { pages });
    marks[knot / 64] |= 1 << (knot % 64);
    for index in (0..=knot).rev() {
        for parent in parents[index.saturating_sub(STEPS_AHEAD)] {
            prefetch(&marks, parent.as_union().unwrap_or(index) / 64);
        }
        if is_set(&marks, index) {
            for parent in parents[index] {
                match parent.as_union() {
                    Some(union) => marks[union / 64] |= 1 << (union % 64),
                    None => leaves.insert(parent),
                }
            }
        }
    }
    (marks, leaves)
}

fn is_set(words: &[u64], index: usize) -> bool {
    words[index / 64] >> (index % 64) & 1 == 1
}

impl Leaves {
    fn insert(&mut self, Tag(tag): Tag) {
        let page = &mut self.pages[(tag / PAGE_TAGS) as usize];
        let page = page.get_or_insert_with(|| Box::new([0; PAGE_WORDS]));
        page[(tag % PAGE_TAGS / 64) as usize] |= 1 << (tag % 64);
    }

    fn contains(&self, Tag(tag): Tag) -> bool {
        let page = self.pages[(tag / PAGE_TAGS) as usize].as_deref();
        page.is_some_and(|page| is_set(page, (tag % PAGE_TAGS) as usize))
    }

    /// In ascending order.
    fn iter(&self) -> impl Iterator<Item = Tag> {
        let pages =
            (0..).zip(&self.pages).filter_map(|(number, page)| Some((number, page.as_ref()?)));
        pages.flat_map(|(number, page)| {
            let words = (number * PAGE_TAGS..).step_by(64).zip(page.iter());
            words.flat_map(|(first, &word)| ones(word).map(move |bit| Tag(first + bit)))
        })
    }
}
