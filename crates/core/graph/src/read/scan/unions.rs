//! Reads the marked unions into the [`History`](super::history::History), in ascending order and a
//! batch at a time.

use bytes::Bytes;

use super::Scan;
use crate::{
    Error, checks,
    coding::take_section,
    keys::{LASTING, LISTS, Run, append, normalize, number_of},
    manifest::{Kind, RecordBlock, Skeleton},
    read::store::{Place, Table},
    records::Records,
};

/// About what a list has, before it has been read.
const RUNS_PER_LIST: usize = 2048;

/// Where to find the marked unions.
#[derive(Default)]
struct Plan {
    steps: Vec<Step>,
    /// What each step reads, and after each the blocks of lists that it may need.
    places: Vec<Place>,
    /// Those blocks again, with their heads, in ascending order.
    lists: Vec<(Run, Place)>,
}

struct Step {
    heads: Run,
    /// An index of the plan's places.
    place: usize,
    /// Whether the unions refer to no source, so that their segment's skeleton has all that matters.
    is_skeleton: bool,
}

/// Unions that have been read, without what holds no source.
#[derive(Default)]
struct Batch {
    unions: Records,
    /// The lists that they refer to, and about how many runs those have.
    lists: Vec<Run>,
    listed_runs: usize,
}

impl Scan<'_, '_> {
    /// Adds the marked unions of one kind in some layers. Returns false if they do not fit.
    pub(super) fn add_unions(&mut self, kind: Kind, layers: &[usize]) -> Result<bool, Error> {
        let Plan { steps, places, lists } = self.plan(kind, layers)?;
        let (mut block, mut batch) = (Records::default(), Batch::default());
        // What is left of the last skeleton, whose current block is `bones`.
        let (mut skeleton, mut bones, mut unread) = (None, Records::default(), Bytes::new());
        for (index, step) in steps.iter().enumerate() {
            let (store, places) = (&mut self.reader.store, &places[step.place..]);
            if !step.is_skeleton {
                store.sift_first(places, self.mesh, &mut block)?;
                self.add_to_batch(&block, step.heads, &mut batch);
            } else {
                if skeleton.replace(places[0].stored) != Some(places[0].stored) {
                    unread = store.first_of(places)?;
                    bones.clear();
                }
                self.add_to_batch(&bones, step.heads, &mut batch);
                while !unread.is_empty() && (bones.len() == 0 || bones.hull().end < step.heads.end)
                {
                    let mut rest = &unread[..];
                    bones.decode(take_section(&mut rest)?)?;
                    unread = unread.slice_ref(rest);
                    self.reader.store.check(&places[0], &bones)?;
                    self.add_to_batch(&bones, step.heads, &mut batch);
                }
            }
            if self.is_a_batch(batch.unions.runs.len().saturating_add(batch.listed_runs))
                || index + 1 == steps.len()
            {
                if !self.add_batch(&mut batch, &lists)? {
                    return Ok(false);
                }
                self.marks.forget_below(step.heads.end);
            }
        }
        Ok(true)
    }

    fn plan(&mut self, kind: Kind, layers: &[usize]) -> Result<Plan, Error> {
        let (Scan { reader, marks, .. }, mut plan) = (self, Plan::default());
        let (store, sources) = (&mut reader.store, &reader.sources);
        let manifest = store.manifest;
        let is_marked = |&at: &usize| marks.any_within(checks::heads_of(manifest.layer(at), kind));
        let segments = Vec::from_iter(layers.iter().copied().filter(is_marked));
        let tables = |segment| [kind, Kind::Lists].map(|kind| Table::Records { kind, segment });
        let mut wanted = Vec::new();
        for &segment in &segments {
            let events = (segment < manifest.segments.len()).then(|| sources.table(segment));
            wanted.extend(tables(segment).into_iter().chain(events.flatten()));
        }
        for &segment in &segments {
            let [own, of_lists] = tables(segment);
            if !store.has_table(own) || !store.has_table(of_lists) {
                store.prefetch_tables(wanted.iter().copied().skip_while(|&table| table != own))?;
            }
            let lists = store.record_table(of_lists)?;
            let has_source = |block: &&RecordBlock| block.cover.overlaps(sources.hull());
            let lists = Vec::from_iter(lists.iter().filter(has_source));
            let list =
                |block: &&RecordBlock| (block.heads, Place::of_block(manifest, of_lists, block));
            plan.lists.extend(lists.iter().map(list));
            for block in store.record_table(own)?.iter().filter(|it| marks.any_within(it.heads)) {
                let needed = lists.iter().filter(|list| block.cover.overlaps(list.heads));
                let needed = Vec::from_iter(needed.map(|block| list(block).1));
                let is_bare = kind == Kind::Lasting && needed.is_empty() && !has_source(&block);
                let (place, is_skeleton) = match manifest.layer(segment).skeleton {
                    Skeleton::Empty if is_bare => continue,
                    Skeleton::Stored(stored) if is_bare => {
                        (Place::in_segment(segment, stored), true)
                    }
                    _ => (Place::of_block(manifest, own, block), false),
                };
                plan.steps.push(Step { heads: block.heads, place: plan.places.len(), is_skeleton });
                plan.places.extend([place].into_iter().chain(needed));
            }
        }
        Ok(plan)
    }

    /// Takes those of some records that are marked and among `heads`.
    fn add_to_batch(&self, records: &Records, heads: Run, batch: &mut Batch) {
        let (sources, Batch { unions, lists, listed_runs }) = (self.reader.sources.hull(), batch);
        let may_hold_source = |run: &&Run| match run.start {
            ..LISTS => run.overlaps(sources),
            _ => number_of(run.end - 1) >= self.floor,
        };
        for record in records.overlapping(heads) {
            let (head, start) = (records.heads[record], unions.runs.len());
            // A forged skeleton's blocks may be out of order.
            let is_next = unions.heads.last().is_none_or(|last| last.start < head.start);
            if !is_next || !self.marks.contains(head.start) {
                continue;
            }
            for &run in records.runs_of(record).iter().filter(may_hold_source) {
                unions.runs.push(run);
                if (LISTS..LASTING).contains(&run.start) {
                    lists.push(run);
                    *listed_runs = listed_runs.saturating_add(run.len() as usize * RUNS_PER_LIST);
                }
            }
            if unions.runs.len() > start {
                unions.push(head, &[]);
            }
        }
    }

    /// Empties the batch. `lists` are the plan's.
    fn add_batch(&mut self, batch: &mut Batch, lists: &[(Run, Place)]) -> Result<bool, Error> {
        normalize(&mut batch.lists);
        // The lists' runs follow those of the unions, so that all are identified at once.
        let Some(starts) = self.read_lists(batch, lists)? else { return Ok(false) };
        let unions = &mut batch.unions;
        let keys = self.identify(std::mem::take(&mut unions.runs))?;
        let (mut runs, mut parents, mut start) = (Vec::new(), Vec::new(), 0);
        let history = &mut self.maker.history;
        let room = self.maker.budget_bytes.saturating_sub(self.marks.bytes());
        for (head, &end) in unions.heads.iter().zip(&unions.ends) {
            runs.clear();
            parents.clear();
            for index in std::mem::replace(&mut start, end as usize)..end as usize {
                for &run in keys.get(index) {
                    match run.start {
                        ..LISTS => append(&mut runs, run),
                        LASTING.. => history.look_up(run, &mut parents),
                        _ => {
                            let [first, end] = [run.start, run.end]
                                .map(|key| starts[starts.partition_point(|it| it.0 < key)].1);
                            let ids = (first..end).flat_map(|index| keys.get(index));
                            ids.for_each(|&run| append(&mut runs, run));
                        }
                    }
                }
            }
            history.add(head.start, &mut runs, &mut parents);
            if history.bytes() > room {
                return Ok(false);
            }
        }
        unions.runs = keys.into_keys();
        unions.clear();
        (batch.lists, batch.listed_runs) = (Vec::new(), 0);
        Ok(true)
    }

    /// Appends to the batch's runs those of its lists that may be sources. Returns each list's key with the
    /// place of its first run, and then the highest key with the end of all. `None` if they do not fit.
    fn read_lists(
        &mut self,
        batch: &mut Batch,
        blocks: &[(Run, Place)],
    ) -> Result<Option<Vec<(u64, usize)>>, Error> {
        let (store, sources) = (&mut self.reader.store, self.reader.sources.hull());
        let is_wanted = |heads: Run| !heads.among(&batch.lists, |run| *run).is_empty();
        let places = Vec::from_iter(blocks.iter().filter(|it| is_wanted(it.0)).map(|it| it.1));
        let runs = &mut batch.unions.runs;
        let (mut block, mut starts) = (Records::default(), Vec::new());
        for index in 0..places.len() {
            store.sift_first(&places[index..], self.mesh, &mut block)?;
            for (head, own) in block.iter().filter(|(head, _)| is_wanted(head.run())) {
                starts.push((head.start, runs.len()));
                runs.extend_from_slice(&own[sources.among(own, |run| *run)]);
            }
            if size_of_val(&runs[..]) > self.maker.budget_bytes {
                return Ok(None);
            }
        }
        starts.push((u64::MAX, runs.len()));
        Ok(Some(starts))
    }
}
