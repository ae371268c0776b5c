//! One attempt's parts of one frontier, as far as they have come.

use std::{collections::VecDeque, sync::Arc};

use contrail_passes::{Frontier, Role};

use crate::{
    crossing::{Intake, Output, Parcel, Part},
    message::PartName,
};

#[derive(Debug)]
pub(super) struct Stream {
    /// The parts before this one have been used here, and let go.
    first: PartName,
    parts: VecDeque<Part>,
}

impl Stream {
    pub(super) fn new(output: Output) -> Stream {
        Stream { first: output.first, parts: output.parts.into() }
    }

    /// Whether its last part has come.
    pub(super) fn is_complete(&self) -> bool {
        self.parts.back().is_some_and(|part| part.role == Role::Last)
    }

    /// The part that it lacks next.
    pub(super) fn end(&self) -> PartName {
        self.first.after(self.parts.len())
    }

    /// Where a reader goes on that wants `due`. One that was reading another attempt starts again.
    /// `None` if that part has been let go.
    pub(super) fn next_for(&self, due: Option<PartName>) -> Option<PartName> {
        let due = due.filter(|due| due.stamp == self.first.stamp);
        Some(due.unwrap_or(self.first.stamp.first_part()))
            .filter(|due| due.index >= self.first.index)
    }

    pub(super) fn get(&self, name: PartName) -> Option<&Part> {
        self.parts.get(self.offset_of(name)?)
    }

    /// The next part for a reader. If `may_overlap` says no, it gets all the rest or nothing.
    pub(super) fn intake(
        &self,
        due: Option<PartName>,
        may_overlap: impl FnOnce() -> bool,
    ) -> Option<Intake> {
        let first = self.next_for(due)?;
        let part = self.get(first)?;
        if part.role == Role::Last || may_overlap() {
            return Some(Intake { first, parts: vec![part.clone()] });
        }
        let rest = self.parts.range(self.offset_of(first)?..);
        self.is_complete().then(|| Intake { first, parts: rest.cloned().collect() })
    }

    /// Takes its next parts, or gives way to a new attempt unless it is complete. Returns whichever
    /// is of no more use.
    pub(super) fn add(&mut self, output: Output) -> Option<Stream> {
        if self.is_complete() || output.first != self.end() && output.first.index > 0 {
            return Some(Stream::new(output));
        }
        if output.first.index == 0 {
            return Some(std::mem::replace(self, Stream::new(output)));
        }
        self.parts.extend(output.parts);
        None
    }

    /// Lets go of a part that a step has taken, so that a batch is not kept at every cut that it
    /// has passed. The last part stays, to show that the stream is complete.
    pub(super) fn let_go(&mut self, name: PartName) {
        if name == self.first && self.parts.pop_front_if(|part| part.role != Role::Last).is_some() {
            self.first = self.first.after(1);
        }
    }

    pub(super) fn first_open(&self) -> Option<(PartName, Arc<Frontier>)> {
        self.parts.iter().enumerate().find_map(|(offset, part)| match &part.parcel {
            Parcel::Open(frontier) => Some((self.first.after(offset), frontier.clone())),
            Parcel::Packed { .. } => None,
        })
    }

    /// Returns the open part that `packed` replaces.
    pub(super) fn repack(&mut self, name: PartName, packed: Parcel) -> Option<Parcel> {
        let part = self.parts.get_mut(self.offset_of(name)?)?;
        matches!(part.parcel, Parcel::Open(_)).then(|| std::mem::replace(&mut part.parcel, packed))
    }

    pub(super) fn packed_bytes(&self) -> u64 {
        let bytes = |part: &Part| match &part.parcel {
            Parcel::Open(_) => 0,
            Parcel::Packed { bytes, .. } => bytes.len() as u64,
        };
        self.parts.iter().map(bytes).sum()
    }

    fn offset_of(&self, name: PartName) -> Option<usize> {
        let offset = name.index.checked_sub(self.first.index)?;
        (name.stamp == self.first.stamp).then_some(offset as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{NodeId, message::Stamp};

    fn name(attempt: u64, index: u32) -> PartName {
        PartName { stamp: Stamp { node: NodeId(1), number: attempt }, index }
    }

    fn output(first: PartName, roles: &[Role]) -> Output {
        let part = |&role| Part { role, parcel: Parcel::Open(Arc::default()) };
        Output { first, parts: roles.iter().map(part).collect() }
    }

    /// The first part that a reader is given, and how many.
    fn read(stream: &Stream, due: Option<PartName>, overlaps: bool) -> Option<(PartName, usize)> {
        stream.intake(due, || overlaps).map(|intake| (intake.first, intake.parts.len()))
    }

    #[test]
    fn only_the_parts_of_one_attempt_in_order_complete_it() {
        let mut stream = Stream::new(output(name(1, 0), &[Role::InBatch, Role::EndsBatch]));
        for stray in [name(2, 2), name(1, 1), name(1, 3)] {
            stream.add(output(stray, &[Role::Last]));
            assert!(!stream.is_complete(), "{stray:?}");
        }
        assert_eq!(read(&stream, None, false), None);
        stream.add(output(name(1, 2), &[Role::Last]));
        stream.add(output(name(2, 0), &[Role::InBatch]));
        assert_eq!(read(&stream, None, false), Some((name(1, 0), 3)));
    }

    #[test]
    fn a_reader_starts_again_with_a_new_attempt_and_never_past_its_start() {
        let mut stream = Stream::new(output(name(1, 0), &[Role::InBatch]));
        stream.add(output(name(2, 0), &[Role::InBatch, Role::EndsBatch]));
        assert_eq!(read(&stream, Some(name(1, 1)), true), Some((name(2, 0), 1)));
        stream.let_go(name(2, 0));
        assert_eq!(read(&stream, Some(name(2, 1)), true), Some((name(2, 1), 1)));
        assert_eq!(read(&stream, Some(name(1, 1)), true), None);
    }
}
