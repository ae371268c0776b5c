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

    /// `parts` start at its end.
    pub(super) fn extend(&mut self, parts: Vec<Part>) {
        self.parts.extend(parts);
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
