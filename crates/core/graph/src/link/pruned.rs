//! A pruned epoch, as it passes from [`super::prune`] to the last two stages.
//!
//! It uses *local* keys. Input positions are as in the graph. The locations whose starting contents
//! the epoch uses are numbered from 0 as its *slots*, and take the place of the tier of lists.
//! Unions are numbered from 0: first the *carried* ones, which the forward scan evaluates because a
//! live exit is made from them and they may turn out clean or a copy, and then the rest.

use bytemuck::{Pod, Zeroable, cast_slice};
use contrail_machine::Span;
use serde::{Deserialize, Serialize};

use super::pieces::{Name, Piece};
use crate::{
    Error,
    coding::{deserialize, put_section, serialize, take_array, take_section},
    error::{damaged, ensure},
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

#[derive(Serialize, Deserialize)]
pub(super) struct Header {
    pub(super) span: Span,
    /// The number of the first union that is not carried.
    pub(super) first_plain: u32,
    /// How many numbers the segment takes for its unions, and for its lists.
    pub(super) numbers: u64,
    /// How many runs its unions have, counting each union in a run of them.
    pub(super) edges: u64,
    /// By side, the position at which its events start.
    pub(super) positions: [u64; 2],
}

/// By side, its blocks of events, with their columns as they will be stored.
pub(super) type EventBlocks = [Vec<(Outline, [Vec<u8>; 3])>; 2];

/// Some locations, or some indexes.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C, packed)]
pub(super) struct Stretch {
    pub(super) start: u32,
    pub(super) end: u32,
}

pub(super) struct Pruned<'a> {
    pub(super) header: Header,
    /// The locations of the slots.
    pub(super) used: &'a [Stretch],
    /// Those of them whose contents nothing later uses.
    pub(super) retired: &'a [Stretch],
    /// For each carried union, where its parents are in `parents`.
    pub(super) carried: &'a [Stretch],
    pub(super) parents: &'a [Name],
    /// The live exits. None holds several slots at once.
    pub(super) exits: &'a [Piece],
    /// The sections that the scan does not read. The first two are series of records.
    pub(super) unions: &'a [u8],
    pub(super) rows: &'a [u8],
    /// A column with the flags of each union that is not carried.
    pub(super) flags: &'a [u8],
    /// For each side, a section with the outlines, and then a section for each column.
    pub(super) events: &'a [u8],
}

impl<'a> Pruned<'a> {
    pub(super) fn encode(&self) -> Vec<u8> {
        let sections = [
            &serialize(&self.header),
            cast_slice(self.used),
            cast_slice(self.retired),
            cast_slice(self.carried),
            cast_slice(self.parents),
            cast_slice(self.exits),
            self.unions,
            self.rows,
            self.flags,
            self.events,
        ];
        let room = sections.iter().map(|section| section.len() + size_of::<u64>()).sum();
        let mut bytes = Vec::with_capacity(room);
        sections.iter().for_each(|section| put_section(&mut bytes, section));
        bytes
    }

    pub(super) fn decode(mut bytes: &'a [u8]) -> Result<Pruned<'a>, Error> {
        let bytes = &mut bytes;
        Ok(Pruned {
            header: deserialize(take_section(bytes)?)?,
            used: take_array(bytes)?,
            retired: take_array(bytes)?,
            carried: take_array(bytes)?,
            parents: take_array(bytes)?,
            exits: take_array(bytes)?,
            unions: take_section(bytes)?,
            rows: take_section(bytes)?,
            flags: take_section(bytes)?,
            events: take_section(bytes)?,
        })
    }

    #[inline]
    pub(super) fn parents_of(&self, carried: Stretch) -> &'a [Name] {
        &self.parents[carried.start as usize..carried.end as usize]
    }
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

/// What the forward scan tells the last stage about an epoch.
pub(super) struct Named<'a> {
    pub(super) span: Span,
    /// The number of the segment's first union.
    pub(super) first_node: u64,
    /// What the slots hold.
    pub(super) slots: &'a [Piece],
    /// The name of each carried union: its own key, if it has to be stored.
    pub(super) carried: &'a [Name],
}

impl<'a> Named<'a> {
    /// The slots are by far the largest part, so they come first, and are not copied.
    pub(super) fn encode(
        slots: Vec<Piece>,
        carried: &[Name],
        span: Span,
        first_node: u64,
    ) -> Vec<u8> {
        let mut bytes: Vec<u8> = bytemuck::cast_vec(slots);
        let slot_bytes = bytes.len() as u64;
        put_section(&mut bytes, &serialize(&(span, first_node)));
        put_section(&mut bytes, cast_slice(carried));
        bytes.extend(slot_bytes.to_le_bytes());
        bytes
    }

    pub(super) fn decode(bytes: &'a [u8], pruned: &Pruned<'_>) -> Result<Named<'a>, Error> {
        let split = |(bytes, slot_bytes): (&'a [u8], &[u8; 8])| {
            let (slots, rest) = bytes.split_at_checked(u64::from_le_bytes(*slot_bytes) as usize)?;
            Some((bytemuck::try_cast_slice(slots).ok()?, rest))
        };
        let (slots, mut rest) = bytes
            .split_last_chunk()
            .and_then(split)
            .ok_or_else(|| damaged("the names are cut short"))?;
        let (span, first_node) = deserialize(take_section(&mut rest)?)?;
        let carried = take_array(&mut rest)?;
        let fits = span == pruned.header.span && carried.len() == pruned.carried.len();
        ensure(fits, "the names are those of another epoch")?;
        Ok(Named { span, first_node, slots, carried })
    }
}
