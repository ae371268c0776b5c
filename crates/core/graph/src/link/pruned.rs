//! A pruned epoch, as it passes from [`Layout::prepare`](super::Layout::prepare) to the later steps.
//!
//! It uses *local* keys. Input positions are as in the graph. The locations whose starting contents
//! the epoch uses are numbered from 0 as its *slots*, and take the place of the tier of lists.
//! Unions are numbered from 0: first the *carried* ones, which are in its [transfer](super::transfer),
//! and then the rest.

use contrail_machine::{InstructionCount, Span};
use serde::{Deserialize, Serialize};

use crate::{
    Error,
    coding::{Hash, deserialize, put_section, serialize, take_section},
    events::Outline,
    keys::{LASTING, LISTS, Run, number_of},
};

pub(super) const SLOTS: u64 = LISTS;

pub(super) const UNIONS: u64 = LASTING;

/// The flags of a union that is not carried: it has a use, and a second one.
pub(super) const USED: u8 = 1;
pub(super) const SHARED: u8 = 2;
/// A live exit is made from it.
pub(super) const LASTS: u8 = 4;
/// A live exit holds it, so it must be stored under its own key.
pub(super) const EXPORTED: u8 = 8;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Header {
    pub(super) span: Span,
    /// That of its [`Segment`](crate::Segment).
    pub(super) names_serve_from: Option<InstructionCount>,
    /// How many unions are carried.
    pub(super) carried: usize,
    /// The number of the first union that is not carried.
    pub(super) first_plain: u32,
    /// How many numbers the segment takes for its unions, and for its lists.
    pub(super) numbers: u64,
    /// How many runs its unions have, counting each union in a run of them.
    pub(super) edges: u64,
    /// By side, the position at which its events start.
    pub(super) positions: [u64; 2],
    /// Of all else in the pruned epoch and its transfer.
    pub(super) digest: Hash,
}

/// By side, its blocks of events, with their columns as they will be stored.
pub(super) type EventBlocks = [Vec<(Outline, [Vec<u8>; 3])>; 2];

pub(super) struct Pruned<'a> {
    pub(super) header: Header,
    /// These two are series of records.
    pub(super) unions: &'a [u8],
    pub(super) rows: &'a [u8],
    /// A column with the flags of each union that is not carried.
    pub(super) flags: &'a [u8],
    /// For each side, a section with the outlines, and then a section for each column.
    pub(super) events: &'a [u8],
}

impl<'a> Pruned<'a> {
    pub(super) fn encode(&self) -> Vec<u8> {
        join_sections(&[&[&serialize(&self.header)[..]][..], &self.body()].concat())
    }

    pub(super) fn body(&self) -> [&'a [u8]; 4] {
        [self.unions, self.rows, self.flags, self.events]
    }

    pub(super) fn decode(mut bytes: &'a [u8]) -> Result<Pruned<'a>, Error> {
        let bytes = &mut bytes;
        Ok(Pruned {
            header: deserialize(take_section(bytes)?)?,
            unions: take_section(bytes)?,
            rows: take_section(bytes)?,
            flags: take_section(bytes)?,
            events: take_section(bytes)?,
        })
    }
}

pub(super) fn join_sections(sections: &[&[u8]]) -> Vec<u8> {
    let room = sections.iter().map(|section| section.len() + size_of::<u64>()).sum();
    let mut bytes = Vec::with_capacity(room);
    sections.iter().for_each(|section| put_section(&mut bytes, section));
    bytes
}

pub(super) fn encode_events(sides: &EventBlocks) -> Vec<u8> {
    let mut bytes = Vec::new();
    for blocks in sides {
        put_section(&mut bytes, &serialize(&Vec::from_iter(blocks.iter().map(|block| block.0))));
        blocks.iter().flat_map(|block| &block.1).for_each(|column| put_section(&mut bytes, column));
    }
    bytes
}

/// The numbers of a run of slots or of local unions.
#[inline]
pub(super) fn numbers(run: Run) -> std::ops::Range<u32> {
    number_of(run.start) as u32..number_of(run.end) as u32
}
