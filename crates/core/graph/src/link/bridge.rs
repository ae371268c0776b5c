//! Makes *bridges*. A bridge stands for the lasting unions and the lists of many consecutive segments, for a
//! reader whose rows all come later.
//!
//! Most lasting unions outlast only a few segments. So the group is flattened once more, and what remains is
//! the unions that some location holds at its end. Keys do not change.

use std::ops::Range;

use super::{
    Layout,
    flatten::Flattener,
    skeleton::SkeletonWriter,
    writer::{FolderWriter, StreamWriter},
};
use crate::{
    Error, Manifest, Objects, Segment, VolumeEntry, checks,
    events::{INPUTS, Outline},
    index::STORE_BYTES,
    keys::{LASTING, LISTS, Run, TRANSIENT, normalize, number_of},
    manifest::{Kind, Stream},
    read::{
        marks::Marks,
        store::{Place, Store, Table},
    },
    records::{Head, Records},
};

const SEGMENTS_MAX: usize = 64;
/// The flattener takes four bytes for each.
const NUMBERS_MAX: u64 = 1 << 27;

impl Layout {
    /// Stores one `share` of so many of a volume's bridges, as `prefix/...`.
    pub(super) fn write_bridges(
        &self,
        draft: &VolumeEntry,
        (share, shares): (usize, usize),
        prefix: &str,
        objects: &dyn Objects,
    ) -> Result<Vec<Segment>, Error> {
        let manifest =
            Manifest { segments: draft.load_draft(objects)?.segments, indexes: Vec::new() };
        let own = self.groups_to_bridge(&manifest.segments).into_iter().skip(share).step_by(shares);
        let write = |group: Range<usize>| {
            let prefix = format!("{}/bridge-{}", prefix.trim_end_matches('/'), group.start);
            self.write_bridge(&manifest, group, &prefix, objects)
        };
        own.map(write).collect()
    }

    /// The groups of a volume's segments that get bridges. No row of the volume comes after its last group.
    fn groups_to_bridge(&self, segments: &[Segment]) -> Vec<Range<usize>> {
        let (mut groups, mut start, mut bytes) = (Vec::new(), 0, 0);
        for (at, segment) in segments.iter().enumerate() {
            let lists = if segment.lists_last { segment.stream(Kind::Lists).bytes } else { 0 };
            let own = segment.stream(Kind::Lasting).bytes + lists;
            let is_full = at - start == SEGMENTS_MAX
                || bytes + own > self.bridged_bytes_max
                || segment.nodes.end - segments[start].nodes.start > NUMBERS_MAX;
            if is_full || segment.is_dense {
                groups.extend((at > start + 1 && bytes > 0).then_some(start..at));
                (start, bytes) = (at + usize::from(segment.is_dense), 0);
            }
            bytes += if segment.is_dense { 0 } else { own };
        }
        groups
    }

    fn write_bridge(
        &self,
        manifest: &Manifest,
        group: Range<usize>,
        prefix: &str,
        objects: &dyn Objects,
    ) -> Result<Segment, Error> {
        let segments = &manifest.segments[group.clone()];
        let (first, last) = (&segments[0], &segments[segments.len() - 1]);
        let nodes = first.nodes.hull(last.nodes);
        let flattener = read_unions(&mut Store::new(manifest, objects, STORE_BYTES), group, nodes)?;

        let recent = [first.positions(INPUTS).start, LISTS, LASTING + nodes.start, TRANSIENT];
        let [mut lists, mut unions] = [(); 2].map(|()| StreamWriter::new(recent, self.block_bytes));
        let (mut skeleton, mut next_list) = (SkeletonWriter::new(recent, self), nodes.start);
        flattener.finish(self.runs_per_part, |key, runs| {
            // A reader passes over the numbers before its first source, so a list's are those of its union's segment.
            let own = &segments[segments.partition_point(|it| it.nodes.end <= number_of(key))];
            let inputs = runs.partition_point(|run| run.start < LISTS);
            let count = inputs.div_ceil(self.runs_per_part) as u64;
            let numbers = Run::at(next_list.max(own.nodes.start), count);
            if inputs > self.most_inputs_in_union && numbers.end <= nodes.end {
                let keys = Run::at(LISTS + numbers.start, count);
                for (key, list) in keys.iter().zip(runs[..inputs].chunks(self.runs_per_part)) {
                    lists.push(Head::single(key), list);
                }
                runs.splice(..inputs, [keys]);
                next_list = numbers.end;
            }
            unions.push(Head::single(key), runs);
            skeleton.push(Head::single(key), runs);
        });

        let (mut folder, none) =
            (FolderWriter::new(objects, prefix, self.object_bytes), Stream::default());
        let streams = [lists.finish(&mut folder)?, unions.finish(&mut folder)?, none, none];
        Ok(Segment {
            span: contrail_machine::Span { start: first.span.start, end: last.span.end },
            nodes,
            streams,
            events: last.events.map(|(outline, _)| (Outline::empty(outline.positions.end), none)),
            channels: [None; 2],
            lists_last: skeleton.lists_last,
            skeleton: skeleton.finish(&streams, &mut folder)?.0,
            is_dense: false,
            changes: None,
            names_serve_from: None,
            folder: folder.finish()?,
        })
    }
}

/// The group's lasting unions, each with the inputs of its lists.
fn read_unions(store: &mut Store<'_>, group: Range<usize>, nodes: Run) -> Result<Flattener, Error> {
    let (held, manifest) = (held_at_the_end(store, group.clone(), nodes)?, store.manifest);
    let (mut flattener, mut lists, mut runs) =
        (Flattener::new(nodes), Records::default(), Vec::new());
    for at in group.clone() {
        store.prefetch_streams(&[Kind::Lasting], at..group.end)?;
        lists.clear();
        if manifest.segments[at].lists_last {
            let table = Table::Records { kind: Kind::Lists, segment: at };
            let unions = store.record_table(Table::Records { kind: Kind::Lasting, segment: at })?;
            let blocks = store.record_table(table)?;
            let used =
                blocks.iter().filter(|list| unions.iter().any(|it| it.cover.overlaps(list.heads)));
            let (places, mut block) = (
                Vec::from_iter(used.map(|it| Place::of_block(manifest, table, it))),
                Records::default(),
            );
            for index in 0..places.len() {
                store.decode_first(&places[index..], &mut block)?;
                block.iter().for_each(|(head, runs)| lists.push(head, runs));
            }
        }
        store.visit_stream(Kind::Lasting, at, |_, block| {
            for (head, own) in block.iter() {
                runs.clear();
                for &run in own {
                    match (LISTS..LASTING).contains(&run.start) {
                        true => {
                            lists.overlapping(run).for_each(|list| runs.extend(lists.runs_of(list)))
                        }
                        false => runs.push(run),
                    }
                }
                normalize(&mut runs);
                flattener.push(head.start, held.contains(head.start), &runs);
            }
        })?;
    }
    Ok(flattener)
}

/// Those of the group's unions that a later segment can refer to. Each is the last name that the group gives to some location.
fn held_at_the_end(store: &mut Store<'_>, group: Range<usize>, nodes: Run) -> Result<Marks, Error> {
    let segments = &store.manifest.segments;
    let changes =
        group.rev().filter_map(|at| Some((at, Place::in_segment(at, segments[at].changes?))));
    let (changed, places): (Vec<usize>, Vec<Place>) = changes.unzip();
    let (mut held, mut named_later, mut block) =
        (Marks::from(nodes.start), Marks::default(), Records::default());
    for (index, at) in changed.into_iter().enumerate() {
        let mut series = &store.first_of(&places[index..])?[..];
        while block.decode_next(&mut series)? {
            checks::changes(&block)?;
            for (head, &name) in block.heads.iter().zip(&block.runs) {
                if (LASTING + nodes.start..TRANSIENT).contains(&(name.end - 1))
                    || head.steps && (LASTING..TRANSIENT).contains(&name.start)
                {
                    checks::name(&segments[at], *head, name)?;
                    let mut kept = head.run().iter().filter(|&it| !named_later.contains(it));
                    match head.steps {
                        true => kept.for_each(|it| {
                            held.insert_all(Run::at(name.start + (it - head.start), 1))
                        }),
                        false => kept.next().into_iter().for_each(|_| held.insert_all(name)),
                    }
                }
                named_later.insert_all(head.run());
            }
        }
    }
    Ok(held)
}
