//! Finds the values of some nodes in a graph too dense for [`super::ancestors`] to hold.
//!
//! One pass, backward, marks the ancestors and notes which edge is the last to use each. Another,
//! forward, makes every ancestor's set and forgets it after that edge. Memory is a bit for each node
//! and each edge, and the sets that are live at one time.

use rustc_hash::FxHashMap;

use super::{
    Reader,
    marks::Marks,
    sets::{Set, Sets},
    store::{Place, Table},
};
use crate::{
    Error,
    keys::{LISTS, Run, append, number_of},
    manifest::Kind,
    records::Records,
};

#[derive(Default)]
struct BitStack {
    words: Vec<u64>,
    len: usize,
}

impl Reader<'_> {
    /// Replaces `self.nodes` by the values of the nodes in `roots`.
    pub(super) fn find_each_in_dense_graph(&mut self, roots: &[Run]) -> Result<(), Error> {
        self.forget_nodes();
        let floor = self.first_node_with_sources();
        let mut marks = Marks::from(floor);
        let nodes_of = |runs| nodes_from(runs, floor);
        nodes_of(roots).for_each(|key| _ = marks.insert(key));
        let end = nodes_of(roots).map(|key| number_of(key) + 1).max().unwrap_or(floor);
        let (heads, places) = self.blocks_newest_first(Run { start: floor, end })?;

        let (mut records, mut needed) = (Records::default(), Vec::new());
        let mut is_last_use = BitStack::default();
        for (index, heads) in heads.into_iter().enumerate() {
            if marks.any_within(heads) {
                needed.push(places[index]);
                self.store.decode_first(&places[index..], &mut records)?;
                for record in (0..records.len()).rev() {
                    if marks.contains(records.heads[record].start) {
                        let parents = nodes_from(records.runs_of(record), floor).rev();
                        parents.for_each(|key| is_last_use.push(marks.insert(key)));
                    }
                }
            }
        }
        needed.reverse();

        let (mut sets, mut live) = (Sets::new(), FxHashMap::<u64, Set>::default());
        let (mut ids, mut operands, mut collect_at) = (Vec::new(), Vec::new(), self.sets_bytes);
        let mut batch = Records::default();
        for index in 0..needed.len() {
            self.store.decode_first(&needed[index..], &mut records)?;
            let marked = records.iter().filter(|(head, _)| marks.contains(head.start));
            marked.for_each(|(head, runs)| batch.push(head, runs));
            // One at a time, the inputs would fetch their events again and again once those did not fit.
            let is_full = batch.runs.len() > self.sources.batch_runs_max(self.batch_bytes);
            if !is_full && index + 1 < needed.len() {
                continue;
            }
            let keys = self.sources.identify_all(&mut self.store, batch.runs.clone())?;
            for (record, (head, runs)) in batch.iter().enumerate() {
                ids.clear();
                let first = batch.ends[record] as usize - runs.len();
                for index in first..first + runs.partition_point(|run| run.start < LISTS) {
                    keys.get(index).iter().for_each(|&run| append(&mut ids, run));
                }
                operands.clear();
                for key in nodes_from(runs, floor) {
                    operands.extend(if is_last_use.pop() {
                        live.remove(&key)
                    } else {
                        live.get(&key).copied()
                    });
                }
                let set = sets.union_of(&ids, &operands);
                if set != Set::EMPTY {
                    live.insert(head.start, set);
                }
                if sets.bytes() > collect_at {
                    sets.collect(live.values_mut());
                    collect_at =
                        self.sets_bytes.max(2 * (sets.bytes() + live.len() * size_of::<Run>()));
                }
            }
            batch.clear();
        }
        self.values.restart(sets, live, &mut self.nodes);
        Ok(())
    }

    /// The blocks of nodes in the segments that have some of `numbers`, in reverse topological order.
    fn blocks_newest_first(&mut self, numbers: Run) -> Result<(Vec<Run>, Vec<Place>), Error> {
        let segments = numbers.among(&self.store.manifest.segments, |segment| segment.nodes);
        let streams =
            segments.rev().flat_map(|at| Kind::NODES.into_iter().rev().map(move |kind| (kind, at)));
        let streams = Vec::from_iter(streams);
        let tables =
            Vec::from_iter(streams.iter().map(|&(kind, segment)| Table::Records { kind, segment }));
        let (manifest, mut found) = (self.store.manifest, (Vec::new(), Vec::new()));
        self.store.blocks_of(&tables, |index, blocks| {
            found.extend(
                blocks
                    .iter()
                    .rev()
                    .map(|it| (it.heads, Place::of_block(manifest, tables[index], it))),
            );
        })?;
        Ok(found)
    }
}

/// The nodes among some keys whose numbers are at least `floor`.
#[inline]
fn nodes_from(keys: &[Run], floor: u64) -> impl DoubleEndedIterator<Item = u64> {
    let nodes = keys.iter().filter(|run| run.start >= LISTS).flat_map(|run| run.iter());
    nodes.filter(move |&key| number_of(key) >= floor)
}

impl BitStack {
    #[inline]
    fn push(&mut self, bit: bool) {
        if self.len.is_multiple_of(64) {
            self.words.push(0);
        }
        self.words[self.len / 64] |= u64::from(bit) << (self.len % 64);
        self.len += 1;
    }

    /// Nothing may be pushed after this.
    #[inline]
    fn pop(&mut self) -> bool {
        self.len -= 1;
        self.words[self.len / 64] >> (self.len % 64) & 1 == 1
    }
}
