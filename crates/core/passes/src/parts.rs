//! A backward pass's answer: one part from each summary, with the sources that came in there.
//!
//! A part is a list of row groups in ascending order of sink. A group is a range of sinks that have
//! the same sources, and those sources as runs. Every range is written as its distance from the end
//! of the one before, and its length less one.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
    ops::Range as Indexes,
};

use std::io::Write;

use contrail_query::{Range, sets};

use crate::{labels::Labels, set_table::Label, stages::Error, varint};

/// Ascending ranges, as they are being written.
#[derive(Clone, Default)]
struct RangeList {
    bytes: Vec<u8>,
    written_to: u64,
    /// The last range so far, which the next may lengthen.
    pending: Option<Range>,
}

/// A part, as far as it has been merged.
struct Reader<'a> {
    rest: &'a [u8],
    sinks: Range,
    sources: &'a [u8],
}

/// Turns sources, which ascend and each have the label of their sinks, into a part.
pub(crate) fn transpose(found: &[(Range, Label)], labels: &Labels<'_>) -> Vec<u8> {
    // For each label, where its runs are among `sinks`.
    let mut lists = vec![0..0; labels.count()];
    let mut sinks: Vec<Range> = Vec::new();
    for &(_, label) in found {
        if lists[label.index()].is_empty() {
            let start = sinks.len();
            labels.set(label).for_each_run(&mut |run| match sinks[start..].last_mut() {
                Some(last) if last.last + 1 == run.first => last.last = run.last,
                _ => sinks.push(run),
            });
            lists[label.index()] = start..sinks.len();
        }
    }
    // Group `n` has the sinks from `cuts[n]` up to `cuts[n + 1]`.
    let mut cuts: Vec<u64> = sinks.iter().flat_map(|run| [run.first, run.last + 1]).collect();
    cuts.sort_unstable();
    cuts.dedup();
    let group_at = |sink: u64| cuts.partition_point(|&cut| cut < sink);
    let sinks: Vec<Indexes<usize>> =
        sinks.into_iter().map(|run| group_at(run.first)..group_at(run.last + 1)).collect();

    let mut groups = vec![RangeList::default(); cuts.len()];
    for &(sources, label) in found {
        for own in &sinks[lists[label.index()].clone()] {
            groups[own.clone()].iter_mut().for_each(|group| group.push(sources));
        }
    }
    let (mut part, mut written_to) = (Vec::new(), 0);
    for (index, group) in groups.into_iter().enumerate().filter(|it| it.1.pending.is_some()) {
        let sinks = Range { first: cuts[index], last: cuts[index + 1] - 1 };
        put_group(&mut part, &mut written_to, sinks, group);
    }
    part
}

/// `parts` are in the order of the run.
pub(crate) fn merge(parts: &[&[u8]], rows: &mut sets::Writer<impl Write>) -> Result<(), Error> {
    for_each_group(parts, |sinks, lists| {
        let mut is_sound = true;
        rows.listed_rows(sinks, |row| {
            for list in lists {
                is_sound &= for_each_range(list, |run| row.push(run)).is_some();
            }
        })?;
        is_sound.then_some(()).ok_or(Error::Malformed)
    })
}

pub(crate) fn join(parts: &[&[u8]]) -> Result<Vec<u8>, Error> {
    let (mut part, mut written_to) = (Vec::new(), 0);
    for_each_group(parts, |sinks, lists| {
        let mut group = RangeList::default();
        for list in lists {
            for_each_range(list, |run| group.push(run)).ok_or(Error::Malformed)?;
        }
        put_group(&mut part, &mut written_to, sinks, group);
        Ok(())
    })?;
    Ok(part)
}

/// Visits each range of sinks that have the same sources, with those that each part gives them.
fn for_each_group(
    parts: &[&[u8]],
    mut visit: impl FnMut(Range, &[&[u8]]) -> Result<(), Error>,
) -> Result<(), Error> {
    let mut readers: Vec<_> =
        parts.iter().map(|rest| Reader { rest, sinks: Range::only(0), sources: &[] }).collect();
    // Each part is waiting for its group's first sink, or is active until the group's last.
    let (mut waiting, mut active) = (BinaryHeap::new(), BTreeMap::new());
    let (mut finished, mut sink, mut lists) = (Vec::from_iter(0..parts.len()), 0, Vec::new());
    loop {
        for index in finished.drain(..) {
            active.remove(&index);
            let reader = &mut readers[index];
            if !reader.rest.is_empty() {
                reader.advance().filter(|()| sink <= reader.sinks.first).ok_or(Error::Malformed)?;
                waiting.push(Reverse((reader.sinks.first, index)));
            }
        }
        if active.is_empty() {
            let Some(&Reverse((first, _))) = waiting.peek() else { return Ok(()) };
            sink = first;
        }
        while let Some(&Reverse((_, index))) = waiting.peek().filter(|next| next.0.0 == sink) {
            waiting.pop();
            active.insert(index, readers[index].sinks.last);
        }
        let before_next = waiting.peek().map_or(u64::MAX, |next| next.0.0 - 1);
        let last = active.values().copied().fold(before_next, u64::min);
        lists.clear();
        lists.extend(active.keys().map(|&index| readers[index].sources));
        visit(Range { first: sink, last }, &lists)?;
        finished.extend(active.iter().filter(|(_, end)| **end == last).map(|(index, _)| index));
        sink = last + 1;
    }
}

impl RangeList {
    #[inline]
    fn push(&mut self, range: Range) {
        match &mut self.pending {
            Some(pending) if pending.last + 1 == range.first => pending.last = range.last,
            Some(pending) => {
                put_range(&mut self.bytes, &mut self.written_to, std::mem::replace(pending, range));
            }
            None => self.pending = Some(range),
        }
    }
}

impl Reader<'_> {
    fn advance(&mut self) -> Option<()> {
        self.sinks = take_range(&mut self.rest, self.sinks.last)?;
        self.sources = varint::take_section(&mut self.rest)?;
        Some(())
    }
}

fn put_group(part: &mut Vec<u8>, written_to: &mut u64, sinks: Range, mut sources: RangeList) {
    if let Some(last) = sources.pending {
        put_range(&mut sources.bytes, &mut sources.written_to, last);
    }
    put_range(part, written_to, sinks);
    varint::put_section(part, &sources.bytes);
}

#[inline]
fn put_range(bytes: &mut Vec<u8>, written_to: &mut u64, Range { first, last }: Range) {
    varint::put(bytes, first - std::mem::replace(written_to, last));
    varint::put(bytes, last - first);
}

#[inline]
fn take_range(bytes: &mut &[u8], read_to: u64) -> Option<Range> {
    let first = read_to.checked_add(varint::take(bytes)?)?;
    let last = first.checked_add(varint::take(bytes)?)?;
    (last < u64::MAX).then_some(Range { first, last })
}

#[inline]
fn for_each_range(mut bytes: &[u8], mut visit: impl FnMut(Range)) -> Option<()> {
    let mut range = Range::only(0);
    while !bytes.is_empty() {
        range = take_range(&mut bytes, range.last)?;
        visit(range);
    }
    Some(())
}
