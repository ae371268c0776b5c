//! Marks the unions that a part's rows reach, going from the last segment to the first.

use std::ops::Range;

use crate::{
    Error,
    coding::take_section,
    keys::{LASTING, LISTS, Run},
    manifest::{Kind, Skeleton},
    read::{
        Reader,
        marks::Marks,
        rows::RowBlock,
        store::{Place, Store, Table},
    },
    records::Records,
};

/// The first round trip reads only what is marked. The second reads this much of what comes next too,
/// in case a chain leads there, and each later one more.
const FIRST_READ_AHEAD_BYTES: u64 = 1 << 20;
const READ_AHEAD_GROWTH: u64 = 8;

/// A block of unions, or a skeleton, whose parents may have to be marked.
#[derive(Clone, Copy)]
struct Step {
    heads: Run,
    place: Place,
    is_skeleton: bool,
}

impl Reader<'_> {
    /// The unions that may hold a source, and that the selected rows of some blocks reach. Those
    /// rows lie in the segments `own`. It also returns what the mesh caught of the first blocks, so that
    /// those are decoded only once.
    pub(super) fn survey(
        &mut self,
        blocks: &[RowBlock],
        places: &[Place],
        positions: Run,
        own: Range<usize>,
    ) -> Result<(Marks, Vec<Records>), Error> {
        let floor = self.first_node_with_sources();
        let (mut marks, mut records) = (Marks::from(floor), Records::default());
        let (mesh, mut sifted, mut room) = (self.mesh(&own), Vec::new(), self.batch_bytes);
        let history = self.history(own.clone());
        let Reader { store, sinks, .. } = self;
        sinks.prefetch(store, blocks.iter().map(|block| block.heads))?;
        for index in 0..places.len() {
            store.sift_first(&places[index..], mesh, &mut records)?;
            room = room.saturating_sub(records.bytes());
            sifted.extend((mesh.is_some() && room > 0).then(|| records.compact_copy()));
            let mut record = 0;
            // Most rows have only inputs, and are skipped by one loop over all runs.
            for run in (0..records.runs.len()).filter(|&run| records.runs[run].start >= LISTS) {
                record +=
                    contrail_summary::gallop(&records.ends[record..], |&end| end as usize <= run);
                let (head, runs) = (records.heads[record], records.runs_of(record));
                let is_first = records.ends[record] as usize - runs.len() == run;
                let keys = if is_first && head.steps {
                    Run::at(runs[0].start, head.len.into())
                } else {
                    records.runs[run]
                };
                if sinks.selects_any(store, head.run().within(positions))? {
                    marks.insert_all(keys);
                }
            }
        }
        let transient = steps(store, &marks, Kind::Transient, &Vec::from_iter(own))?;
        spread(store, &transient, &mut marks)?;
        let lasting = steps(store, &marks, Kind::Lasting, &history)?;
        spread(store, &lasting, &mut marks)?;
        Ok((marks, sifted))
    }
}

/// In descending order, the steps for one kind of union in some layers.
fn steps(
    store: &mut Store<'_>,
    marks: &Marks,
    kind: Kind,
    layers: &[usize],
) -> Result<Vec<Step>, Error> {
    let manifest = store.manifest;
    let heads = |at: usize| crate::checks::heads_of(manifest.layer(at), kind);
    let Some(last) = layers.iter().rposition(|&at| marks.any_within(heads(at))) else {
        return Ok(Vec::new());
    };
    let (mut steps, mut tables) = (Vec::new(), Vec::new());
    for &segment in &layers[..=last] {
        match manifest.layer(segment).skeleton {
            // Only its own segment refers to a transient union.
            _ if kind == Kind::Transient && !marks.any_within(heads(segment)) => {}
            Skeleton::Empty if kind == Kind::Lasting => {}
            Skeleton::Stored(stored) if kind == Kind::Lasting => {
                let place = Place::in_segment(segment, stored);
                steps.push(Step { heads: heads(segment), place, is_skeleton: true });
            }
            _ => tables.push(Table::Records { kind, segment }),
        }
    }
    store.blocks_of(&tables, |index, blocks| {
        steps.extend(blocks.iter().map(|block| {
            let place = Place::of_block(manifest, tables[index], block);
            Step { heads: block.heads, place, is_skeleton: false }
        }));
    })?;
    steps.sort_unstable_by_key(|step| std::cmp::Reverse(step.heads.start));
    Ok(steps)
}

/// Marks the parents of all marked unions.
fn spread(store: &mut Store<'_>, steps: &[Step], marks: &mut Marks) -> Result<(), Error> {
    let (mut records, mut ahead_bytes) = (Records::default(), 0);
    for (index, step) in steps.iter().enumerate() {
        if !marks.any_within(step.heads) {
            continue;
        } else if !store.has(&step.place) {
            let mut passed_bytes = 0;
            let wanted = steps[index..].iter().filter(|step| {
                let is_marked = marks.any_within(step.heads);
                passed_bytes += if is_marked { 0 } else { u64::from(step.place.stored.len) };
                is_marked || passed_bytes < ahead_bytes
            });
            store.prefetch(wanted.map(|step| step.place))?;
            ahead_bytes = ahead_bytes.saturating_mul(READ_AHEAD_GROWTH).max(FIRST_READ_AHEAD_BYTES);
        }
        let bytes = store.first_of(&[step.place])?;
        let (mut rest, mut blocks) = (&bytes[..], Vec::new());
        while !rest.is_empty() {
            let whole = !step.is_skeleton;
            blocks.push(if whole { std::mem::take(&mut rest) } else { take_section(&mut rest)? });
        }
        for block in blocks.into_iter().rev() {
            records.decode(block)?;
            store.check(&step.place, &records)?;
            for record in (0..records.len()).rev() {
                if marks.contains(records.heads[record].start) {
                    let runs = records.runs_of(record).iter().rev();
                    runs.take_while(|run| run.start >= LASTING)
                        .for_each(|&it| marks.insert_all(it));
                }
            }
        }
    }
    Ok(())
}
