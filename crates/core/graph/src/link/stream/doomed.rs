//! Looking one epoch ahead. Looking further was measured, and drops little more.

use contrail_machine::{InstructionCount, Span};
use contrail_summary::{BLOCK, Reach, Summary};

use super::{Prepared, written_by};
use crate::{
    Error,
    coding::{put_varint, take_varint},
    error::ensure,
    link::{
        Layout,
        shards::{Stretch, put_stretches, take_stretches, without},
        vertices::vertices_among,
    },
};

/// The locations that an epoch overwrites with no use of what they held. The epoch before need not name them.
///
/// That is a fact about the run and not about its cuts, so it stays true if the later epoch is lost
/// and then cut elsewhere.
#[derive(Clone, Debug)]
pub struct Doomed {
    epoch: Span,
    locations: Vec<Stretch>,
}

/// Holds back the newest epoch until the next has shown which of its values are doomed.
#[derive(Debug, Default)]
pub struct Lookahead(Option<Summary>);

/// An epoch that is held back no longer.
#[derive(Debug)]
pub struct Released {
    summary: Summary,
    doomed: Option<Doomed>,
}

impl Lookahead {
    /// Takes the next epoch, and gives the one before.
    pub fn push(&mut self, summary: Summary) -> Option<Released> {
        let earlier = self.release();
        let earlier = earlier.map(|it| Released { doomed: Some(Doomed::by(&summary)), ..it });
        self.0 = Some(summary);
        earlier
    }

    /// For when somebody is waiting for it, or no next epoch will come.
    pub fn release(&mut self) -> Option<Released> {
        self.0.take().map(|summary| Released { summary, doomed: None })
    }

    pub fn holds_epoch(&self) -> bool {
        self.0.is_some()
    }
}

impl Released {
    pub fn prepare(self, layout: &Layout) -> Result<Prepared, Error> {
        layout.prepare(&self.summary, self.doomed.as_ref())
    }
}

impl Doomed {
    pub fn by(summary: &Summary) -> Doomed {
        let mut read = Vec::new();
        for port in summary.entries.by_place().iter() {
            let used = summary.reach.in_block(Reach::TO_ANYWHERE, port.vertex.0 / BLOCK);
            read.extend(vertices_among(&port, used).map(|it| Stretch::of(port.places_of(it))));
        }
        Doomed { epoch: summary.span, locations: without(&written_by(summary), &read) }
    }

    pub fn pack(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        [self.epoch.start, self.epoch.end].iter().for_each(|at| put_varint(&mut bytes, at.0));
        put_stretches(&mut bytes, &self.locations);
        bytes
    }

    pub fn unpack(mut bytes: &[u8]) -> Result<Doomed, Error> {
        let (epoch, mut locations) =
            (Span::new(take_varint(&mut bytes)?, take_varint(&mut bytes)?), Vec::new());
        take_stretches(&mut bytes, &mut locations).map(|()| Doomed { epoch, locations })
    }

    pub(super) fn at(&self, cut: InstructionCount) -> Result<&[Stretch], Error> {
        ensure(cut == self.epoch.start, "the epochs are mixed up").map(|()| &self.locations[..])
    }

    /// A branch may read the locations before this moment, though no output draws on them.
    pub(super) fn until(&self) -> InstructionCount {
        self.epoch.end
    }
}
