//! What the readers rely on. Each part of a graph is checked here when it is decoded.
//!
//! A hash shows only that a part is the one that the manifest names. These checks keep a graph that
//! is malformed under good hashes from crashing its reader. They cannot tell a well-formed lie.

use std::ops::Range;

use contrail_machine::MEMORY_END;

use crate::{
    Error,
    error::ensure,
    events::{INPUTS, OUTPUTS, Outline},
    index::{
        BUCKETS_MAX,
        entries::Address,
        tree::{Child, Tree},
    },
    keys::{KEYS_END, LASTING, LISTS, LOCATIONS, Run, STREAMED, TIER_SHIFT, TIERS, TRANSIENT},
    manifest::{EventBlock, Index, Kind, RecordBlock, Segment, Skeleton, Stored, Stream},
    records::{Head, Records},
};

/// Far above what one epoch or one bucket has, and low enough that no sum over a graph overflows.
const FOLDER_BYTES_MAX: u64 = 1 << 36;
const SEGMENTS_MAX: usize = 1 << 20;
/// A summary numbers its vertices in 32 bits.
const SEGMENT_NODES_MAX: u64 = 1 << 33;
/// Every entry of a table has a hash of this size.
const ENTRY_BYTES_MIN: u32 = 16;
/// Above any location, which are the highest heads.
const HEADS_END: u64 = 1 << 60;
/// No name is a longer run of keys.
const NAME_KEYS_MAX: u64 = 1 << 16;
/// A tree of two children to a page is no higher.
const TREE_HEIGHT_MAX: u8 = 32;

pub(crate) fn segments(segments: &[Segment]) -> Result<(), Error> {
    ensure(segments.len() <= SEGMENTS_MAX, "there are too many segments")?;
    let mut reached = None;
    for segment in segments {
        let span = Run { start: segment.span.start.0, end: segment.span.end.0 };
        let runs = [span, segment.nodes, segment.positions(INPUTS), segment.positions(OUTPUTS)];
        let (starts, ends) = (runs.map(|run| run.start), runs.map(|run| run.end));
        let follows = reached.replace(ends).is_none_or(|reached| reached == starts)
            && runs.iter().all(|run| run.start <= run.end);
        ensure(follows, "the segments do not follow one another")?;
        ensure(ends[1..].iter().all(|&end| end < LISTS), "a segment's keys are too high")?;
        ensure(is_segment(segment), "a segment is malformed")?;
    }
    Ok(())
}

pub(crate) fn index(index: &Index, segments: &[Segment]) -> Result<(), Error> {
    let is_tree = |tree: &Tree| {
        tree.folder.bytes <= FOLDER_BYTES_MAX
            && tree.height <= TREE_HEIGHT_MAX
            && page(&tree.top, 0..Address::MAX).is_ok()
    };
    let Index { nodes, inputs_end, .. } = Index::new(segments, index.directory.clone(), Vec::new());
    let is_sound = (index.nodes, index.inputs_end) == (nodes, inputs_end)
        && (index.buckets.len().is_power_of_two() || index.is_absent() && segments.len() == 1)
        && index.buckets.len() <= BUCKETS_MAX
        && index.trees().all(is_tree)
        && index.bridges.iter().all(|bridge| is_bridge(bridge, segments))
        && index.bridges.is_sorted_by(|left, right| left.span.end <= right.span.start);
    ensure(is_sound, "an index is malformed")
}

/// The children must lie within `addresses`.
pub(crate) fn page(children: &[Child], addresses: Range<Address>) -> Result<(), Error> {
    let is_child = |child: &Child| {
        let own = child.addresses();
        addresses.start <= own.start
            && own.start < own.end
            && own.end <= addresses.end
            && is_stored(&child.stored)
    };
    let is_sound =
        children.iter().all(is_child) && children.is_sorted_by_key(|it| it.addresses().start);
    ensure(is_sound, "a page of an index is malformed")
}

/// All heads must lie within `heads`.
pub(crate) fn record_table(
    stream: &Stream,
    heads: Run,
    blocks: &[RecordBlock],
) -> Result<(), Error> {
    let is_block = |block: &RecordBlock| {
        !block.heads.is_empty() && heads.includes(block.heads) && is_stored(&block.stored)
    };
    let is_sound = blocks.len() == stream.blocks as usize
        && blocks.iter().all(is_block)
        && blocks.is_sorted_by(|left, right| left.heads.end <= right.heads.start);
    ensure(is_sound, "a table of records is malformed")
}

/// The blocks must have just the events of `whole`, in order.
pub(crate) fn event_table(whole: &Outline, blocks: &[EventBlock]) -> Result<(), Error> {
    let mut reached = [whole.numbers.start, whole.positions.start];
    for EventBlock { outline, columns } in blocks {
        let is_sound = [outline.numbers.start, outline.positions.start] == reached
            && !outline.numbers.is_empty()
            && outline.is_possible()
            && columns.iter().all(is_stored);
        ensure(is_sound, "a table of events is malformed")?;
        reached = [outline.numbers.end, outline.positions.end];
    }
    ensure(reached == [whole.numbers.end, whole.positions.end], "an event is missing")
}

/// What holds of any records of a graph.
pub(crate) fn records(records: &Records) -> Result<(), Error> {
    let is_run = |run: &Run| (run.start < run.end) & (run.end <= KEYS_END);
    ensure(all(records.runs.iter().map(is_run)), "a block of records is malformed")?;
    heads(records)
}

fn heads(records: &Records) -> Result<(), Error> {
    let is_head = |head: &Head| (head.len > 0) & (head.start < HEADS_END);
    let mut end = 0;
    let follows = |head: &Head| {
        std::mem::replace(&mut end, head.start.wrapping_add(head.len.into())) <= head.start
    };
    let is_sound = records.ends.last() == Some(&(records.runs.len() as u32))
        && all(records.heads.iter().map(is_head))
        && all(records.heads.iter().map(follows));
    ensure(is_sound, "a block of records is malformed")
}

/// A block of a segment's changes, or of a snapshot of a stream's names.
pub(crate) fn changes(block: &Records) -> Result<(), Error> {
    records(block)?;
    let is_change = |head: &Head| {
        head.start < STREAMED + LOCATIONS
            && head.start % LOCATIONS + u64::from(head.len) <= MEMORY_END.into()
    };
    let is_sound = block.runs.len() == block.len() && block.heads.iter().all(is_change);
    ensure(is_sound, "a change is malformed")
}

/// What one of the segment's changes leaves in some locations.
pub(crate) fn name(segment: &Segment, head: Head, name: Run) -> Result<(), Error> {
    let keys = if head.steps { Run::at(name.start, head.len.into()) } else { name };
    let known = [Run::at(0, segment.positions(INPUTS).end), Run::at(LASTING, segment.nodes.end)];
    let is_short = name.len() <= if head.steps { 1 } else { NAME_KEYS_MAX };
    let is_sound = is_short && known.iter().any(|known| known.includes(keys));
    ensure(is_sound, "a location holds what cannot exist")
}

/// The heads that the segment's records of one kind may have.
pub(crate) fn heads_of(segment: &Segment, kind: Kind) -> Run {
    let nodes = |tier: u64| Run::at(tier + segment.nodes.start, segment.nodes.len());
    match kind {
        Kind::Lists => nodes(LISTS),
        Kind::Lasting => nodes(LASTING),
        Kind::Transient => nodes(TRANSIENT),
        Kind::Rows => segment.positions(OUTPUTS),
    }
}

/// A block of the segment's nodes or rows. A skeleton's are of lasting unions.
pub(crate) fn block_of(segment: &Segment, kind: Kind, block: &Records) -> Result<(), Error> {
    heads(block)?;
    let (inputs, nodes) = (segment.positions(INPUTS).end, segment.nodes.end);
    let transient = heads_of(segment, Kind::Transient);
    // Only its own segment's unions refer to a list.
    let lists = if kind == Kind::Rows { Run::default() } else { heads_of(segment, Kind::Lists) };
    let known = [Run::at(0, inputs), lists, Run::at(LASTING, nodes), transient];
    let is_known = |run: Run| {
        let known = known[(run.start >> TIER_SHIFT) as usize % TIERS];
        (known.start <= run.start) & (run.start < run.end) & (run.end <= known.end)
    };
    let (runs, heads) = (&block.runs[..], block.heads.iter());
    let is_row = |(head, &start): (&Head, &u32)| {
        let first = runs[start as usize];
        !head.steps | (first.len() == 1) & is_known(Run::at(first.start, head.len.into()))
    };
    let is_node = |(head, &end): (&Head, &u32)| {
        let below = if kind == Kind::Lists { LISTS } else { head.start };
        (head.len == 1) & !head.steps & (runs[end as usize - 1].end <= below)
    };
    // A node's runs ascend if the only runs that do not follow the one before are first in their nodes.
    let falls = |at: usize| usize::from(runs[at - 1].end > runs[at].start);
    let firsts = block.ends[..block.len() - 1].iter();
    let is_sound = all(runs.iter().map(|&run| is_known(run)))
        && heads_of(segment, kind).includes(block.hull())
        && if kind == Kind::Rows {
            all(heads.zip([0].iter().chain(firsts)).map(is_row))
        } else {
            let (anywhere, at_firsts) =
                ((1..runs.len()).map(falls), firsts.map(|&at| falls(at as usize)));
            all(heads.zip(&block.ends).map(is_node))
                && anywhere.sum::<usize>() == at_firsts.sum::<usize>()
        };
    ensure(is_sound, "a record refers to what cannot exist")
}

/// Unlike [`Iterator::all`], it has no branch. That halves the time of a block's checks.
#[inline]
fn all(conditions: impl Iterator<Item = bool>) -> bool {
    conditions.fold(true, |all, one| all & one)
}

fn is_segment(segment: &Segment) -> bool {
    let skeleton = match segment.skeleton {
        Skeleton::Stored(stored) => Some(stored),
        Skeleton::Empty | Skeleton::Omitted => None,
    };
    let [inputs, outputs] = segment.channels;
    let has_events = |(outline, stream): &(Outline, Stream)| {
        outline.is_possible()
            && is_stream(stream)
            && outline.numbers.is_empty() == stream.table.is_none()
    };
    segment.nodes.len() <= SEGMENT_NODES_MAX
        && segment.names_serve_from.is_none_or(|from| from >= segment.span.end)
        && segment.folder.bytes <= FOLDER_BYTES_MAX
        && segment.streams.iter().all(is_stream)
        && segment.events.iter().all(has_events)
        && [skeleton, segment.changes, inputs, outputs].iter().flatten().all(is_stored)
}

/// It must have just the span and the numbers of some of the `segments`.
fn is_bridge(bridge: &Segment, segments: &[Segment]) -> bool {
    let (span, nodes) = (bridge.span, bridge.nodes);
    let first = segments.iter().find(|it| !it.span.is_empty() && it.span.start == span.start);
    let last = segments.iter().find(|it| !it.span.is_empty() && it.span.end == span.end);
    let has_them = first.zip(last).is_some_and(|(first, last)| {
        (first.nodes.start, last.nodes.end, last.positions(INPUTS).end)
            == (nodes.start, nodes.end, bridge.positions(INPUTS).end)
    });
    has_them && span.start < span.end && is_segment(bridge)
}

fn is_stream(Stream { table, blocks, bytes }: &Stream) -> bool {
    *bytes <= FOLDER_BYTES_MAX
        && *blocks <= table.map_or(0, |table| table.len / ENTRY_BYTES_MIN)
        && table.iter().all(is_stored)
}

fn is_stored(stored: &Stored) -> bool {
    stored.offset.checked_add(stored.len).is_some()
}
