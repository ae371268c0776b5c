//! Random graphs against explicit sets. Guests in tests are too small to leave one bucket, so these
//! have their leaves astride the edges of buckets, and more unions than a bucket holds.

use std::collections::BTreeSet;

use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;
use crate::Adjacency;

/// Of the tags of bytes.
type Set = BTreeSet<u32>;

const NEIGHBOURHOOD: u32 = 600;
const RECENT_VALUES: usize = 16;

struct Maker {
    random: StdRng,
    graph: Graph,
    values: Vec<(Tag, Set)>,
}

impl Maker {
    fn byte(&mut self) -> u32 {
        let edges = [BUCKET_TAGS, 9 * BUCKET_TAGS, Tag::FIRST_INPUT.0 + BUCKET_TAGS];
        let edge = edges[self.random.random_range(0..edges.len())];
        self.random.random_range(edge - NEIGHBOURHOOD..edge + NEIGHBOURHOOD)
    }

    fn value(&mut self) -> (Tag, Set) {
        let (byte, made) = (self.byte(), self.values.len());
        let word = byte & !3;
        match (self.random.random_range(0..8), Tag::word(Tag::untouched(word))) {
            // Elsewhere no word stays whole, since each byte is drawn many times.
            (0, _) => {
                let word = 5 * BUCKET_TAGS - 64 + word % 128;
                (Tag::word(Tag::untouched(word)).unwrap(), (word..word + 4).collect())
            }
            (1, Some(tag)) => (tag, (word..word + 4).collect()),
            (2, _) if made > 0 => self.values[self.random.random_range(0..made)].clone(),
            (3..6, _) if made > 0 => self.values
                [self.random.random_range(made.saturating_sub(RECENT_VALUES)..made)]
            .clone(),
            _ => (Tag(byte), Set::from([byte])),
        }
    }

    fn unite(&mut self) {
        let ((a, mut set), (b, other)) = (self.value(), self.value());
        set.extend(other);
        if set.len() < 30 {
            self.values.push((self.graph.unions.unite(a, b), set));
        }
    }

    /// Ports, and the set at each place.
    fn roots(&mut self, runs: usize) -> (Vec<Port>, Vec<Set>) {
        let (mut ports, mut sets) = (Vec::new(), Vec::new());
        for _ in 0..runs {
            let (first, len) = (self.byte(), self.random.random_range(1..150));
            let run = match self.random.random_range(0..30) {
                0 => (first..first + len).map(|byte| (Tag(byte), Set::from([byte]))).collect(),
                1..4 => vec![(Tag::CLEAN, Set::new())],
                _ => vec![self.value(); 1 + len as usize % 4],
            };
            let (tags, own): (Vec<Tag>, Vec<Set>) = run.into_iter().unzip();
            Port::append_tags(&mut ports, sets.len() as u32, &tags);
            sets.extend(own);
        }
        (ports, sets)
    }
}

fn places(ports: &Ports) -> impl Iterator<Item = (u32, usize)> {
    let ports = ports.by_place().iter();
    ports.flat_map(|port| port.places().map(move |place| (place, port.vertex_at(place).0 as usize)))
}

fn edges(adjacency: &Adjacency, count: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..count).flat_map(|key| adjacency.of(key as u32).map(move |item| (key, item as usize)))
}

fn check_sets(summary: &Summary, expected: &[Vec<Set>; 2]) {
    let mut sets = vec![Set::new(); summary.reach.vertex_count()];
    for (ports, first_tag) in [(&summary.entries, 0), (&summary.inputs, Tag::FIRST_INPUT.0)] {
        places(ports).for_each(|(place, vertex)| _ = sets[vertex].insert(first_tag + place));
    }
    for (child, parent) in edges(&summary.parents, sets.len()) {
        assert!(parent < child);
        sets[child] = &sets[child] | &sets[parent];
    }
    for (ports, expected) in [&summary.exits, &summary.outputs].into_iter().zip(expected) {
        let mut found = vec![Set::new(); expected.len()];
        places(ports).for_each(|(place, vertex)| found[place as usize] = sets[vertex].clone());
        assert!(found == *expected);
    }
}

fn check_indexes(summary: &Summary) {
    let count = summary.reach.vertex_count();
    let upward: BTreeSet<_> = edges(&summary.parents, count).collect();
    let downward = edges(&summary.children, count).map(|(parent, child)| (child, parent));
    assert!(downward.collect::<BTreeSet<_>>() == upward);

    for (ports, kind) in [
        (&summary.entries, Reach::FROM_ENTRY),
        (&summary.inputs, Reach::FROM_INPUT),
        (&summary.exits, Reach::TO_EXIT),
        (&summary.outputs, Reach::TO_OUTPUT),
    ] {
        for (index, port) in (0..).zip(ports.by_place().iter()) {
            let block = port.vertex.0 / BLOCK;
            assert_eq!((port.vertices().end - 1) / BLOCK, block);
            assert!(ports.in_block(block).any(|listed| listed == index));
        }
        let mut has = vec![false; count];
        places(ports).for_each(|(_, vertex)| has[vertex] = true);
        match SINKS.contains(&kind) {
            true => upward.iter().rev().for_each(|&(child, parent)| has[parent] |= has[child]),
            false => upward.iter().for_each(|&(child, parent)| has[child] |= has[parent]),
        }
        // The unused vertices that fill a bucket's last block may have any reach.
        let used = upward.iter().flat_map(|&(child, parent)| [child, parent]);
        for vertex in used.chain(places(ports).map(|(_, vertex)| vertex)) {
            let bits = summary.reach.in_block(kind, vertex as u32 / BLOCK);
            assert_eq!(bits >> (vertex as u32 % BLOCK) & 1 == 1, has[vertex], "{kind:?} {vertex}");
        }
    }
}

fn check_file(summary: &Summary) {
    let mut file = Vec::new();
    summary.write_to(&mut file).unwrap();
    let [aligned, padded] = [file.clone(), [&[0], &file[..]].concat()].map(bytes::Bytes::from);
    let borrowed = Summary::from_bytes(aligned.clone()).unwrap();
    assert!(borrowed == *summary);
    assert!(aligned.as_ptr_range().contains(&borrowed.parents.groups.as_ptr().cast()));
    assert!(Summary::from_bytes(padded.slice(1..)).unwrap() == *summary);
    assert!(Summary::from_bytes(aligned.slice(..file.len() - 1)).is_err());
}

#[test]
fn a_summary_has_the_sets_of_its_graph_both_ways() {
    let mut sealer = Sealer::new();
    let sizes = (0..60).map(|step| (step * step, step * 5));
    for (seed, (unions, runs)) in
        (0..).zip([(3 * BUCKET_TAGS as usize, 30_000)].into_iter().chain(sizes))
    {
        let random = StdRng::seed_from_u64(seed);
        let mut maker = Maker { random, graph: Graph::new(), values: Vec::new() };
        (0..unions).for_each(|_| maker.unite());
        let [(exits, at_exits), (outputs, at_outputs)] = [(); 2].map(|()| maker.roots(runs));
        (maker.graph.changes.kept, maker.graph.outputs) = (exits, outputs);

        let summary = sealer.seal(Span::new(0, 1), &mut maker.graph, Default::default());
        check_sets(&summary, &[at_exits, at_outputs]);
        check_indexes(&summary);
        check_file(&summary);
    }
}
