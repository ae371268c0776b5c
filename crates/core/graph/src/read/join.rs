//! Finds the events of many runs of positions in one pass over the events' lengths, and keeps nothing.
//!
//! A table from positions to events takes about two bytes an event. Where that does not fit, its memory
//! goes to the batch of runs instead. Most blocks then have few runs, and their lengths are only summed.

use super::{
    event_starts::EventStarts,
    grouped::Grouped,
    store::{Place, Store},
};
use crate::{
    Error,
    coding::{take_column, take_varint},
    error::ensure,
    events::{self, LENGTHS, Outline},
    keys::Run,
};

/// A position's block is searched for from the first that reaches into its region of this size.
const REGION_SHIFT: u32 = 18;
/// A block with a run for every so many events is worth a table.
const EVENTS_PER_RUN_MIN: u64 = 8;
/// So many bytes of lengths are summed at once, by vector instructions.
const STRIDE: usize = 32;

pub(super) struct Join {
    /// In ascending order, each with its column of lengths.
    blocks: Vec<(Outline, Place)>,
    /// Their positions, and last a run that lies beyond all.
    positions: Vec<Run>,
    by_region: Vec<u32>,
}

/// A run within one block.
#[derive(Clone, Copy, Default)]
struct Item {
    /// Among the keys.
    index: u32,
    /// From the block's first position.
    first: u32,
    last: u32,
}

/// An event of a block, and the lengths from its own on.
#[derive(Clone, Copy)]
struct Cursor<'a> {
    lengths: &'a [u8],
    offset: u64,
    number: u64,
}

impl Join {
    /// Every byte of the `blocks` is selected.
    pub(super) fn new(mut blocks: Vec<(Outline, Place)>) -> Join {
        blocks.retain(|(outline, _)| outline.positions.len() <= u32::MAX.into());
        let mut positions = Vec::from_iter(blocks.iter().map(|(outline, _)| outline.positions));
        let hull = positions.iter().copied().reduce(Run::hull).unwrap_or_default();
        positions.push(Run::at(u64::MAX, 0));
        let regions = hull.len().div_ceil(1 << REGION_SHIFT).min(64 * blocks.len() as u64);
        let first = |region: u64| {
            positions.partition_point(|it| it.end <= hull.start + (region << REGION_SHIFT)) as u32
        };
        Join { by_region: (0..=regions).map(first).collect(), blocks, positions }
    }

    /// Replaces by their events' numbers those of the `wanted` keys that lie within one block, and
    /// leaves the others in `wanted`.
    pub(super) fn identify(
        &self,
        store: &mut Store<'_>,
        keys: &mut [Run],
        wanted: &mut Vec<u32>,
    ) -> Result<(), Error> {
        let others = self.blocks.len() as u32;
        let item = |&index: &u32| {
            let run = keys[index as usize];
            let block = self.block_of(run.start);
            let positions = self.positions[block];
            let [first, last] = [run.start, run.end - 1].map(|it| it.wrapping_sub(positions.start));
            let item = Item { index, first: first as u32, last: last as u32 };
            (if positions.includes(run) { block as u32 } else { others }, item)
        };
        let mut items = Grouped::new(self.blocks.len() + 1, wanted.iter().map(item));
        *wanted = items.of(others).iter().map(|item| item.index).collect();
        let needed = Vec::from_iter((0..others).filter(|&block| !items.of(block).is_empty()));
        let places = Vec::from_iter(needed.iter().map(|&block| self.blocks[block as usize].1));
        let mut lengths = Vec::new();
        for (at, &block) in needed.iter().enumerate() {
            let (outline, own) = (&self.blocks[block as usize].0, items.of_mut(block));
            let stored = store.first_of(&places[at..])?;
            if own.len() as u64 * EVENTS_PER_RUN_MIN > outline.numbers.len() {
                let starts = EventStarts::new(outline, &events::decode(outline, LENGTHS, &stored)?);
                for item in own {
                    let run = Run { start: item.first.into(), end: u64::from(item.last) + 1 };
                    keys[item.index as usize] =
                        starts.numbers_of(Run::at(outline.positions.start + run.start, run.len()));
                }
                continue;
            }
            take_column(&mut &stored[..], &mut lengths)?;
            own.sort_unstable_by_key(|item| item.first);
            let mut cursor = Cursor { lengths: &lengths, offset: 0, number: outline.numbers.start };
            for item in own {
                cursor = cursor.advance_to(item.first.into())?;
                let end = cursor.advance_to(item.last.into())?.number + 1;
                ensure(end <= outline.numbers.end, "the lengths of some events do not add up")?;
                keys[item.index as usize] = Run { start: cursor.number, end };
            }
        }
        Ok(())
    }

    /// The first that ends after `position`.
    #[inline]
    fn block_of(&self, position: u64) -> usize {
        let region = position.saturating_sub(self.positions[0].start) >> REGION_SHIFT;
        let first = self.by_region[(region as usize).min(self.by_region.len() - 1)] as usize;
        first + contrail_summary::gallop(&self.positions[first..], |it| it.end <= position)
    }
}

impl Cursor<'_> {
    /// To the event that has `target`, which is no earlier.
    #[inline]
    fn advance_to(mut self, target: u64) -> Result<Self, Error> {
        loop {
            let is_far = target - self.offset > 8 * STRIDE as u64;
            if let Some(later) = is_far.then(|| self.after_a_stride()).flatten()
                && later.offset <= target
            {
                self = later;
                continue;
            }
            for _ in 0..STRIDE {
                let mut lengths = self.lengths;
                let offset = self.offset.saturating_add(take_varint(&mut lengths)?);
                if offset > target {
                    return Ok(self);
                }
                self = Cursor { lengths, offset, number: self.number + 1 };
            }
        }
    }

    /// Passes the lengths that begin in the next [`STRIDE`] bytes, if each has one byte or two.
    #[inline]
    fn after_a_stride(self) -> Option<Self> {
        let bytes = self.lengths.first_chunk::<{ STRIDE + 1 }>()?;
        let (mut low, mut high, mut pairs, mut seconds) = (0_u16, 0_u16, 0_u8, 0_u8);
        for at in 0..STRIDE {
            let second = bytes[at + 1] & (bytes[at] as i8 >> 7) as u8;
            low += u16::from(bytes[at] & 0x7f);
            high += u16::from(second);
            pairs += bytes[at] >> 7;
            seconds |= second;
        }
        // `low` has each second byte once, unless that lies beyond the stride.
        let overhang = bytes[STRIDE - 1] >> 7;
        let sum = u64::from(low) + 127 * u64::from(high) + u64::from(overhang * bytes[STRIDE]);
        let passed = STRIDE + usize::from(overhang);
        (seconds < 0x80).then(|| Cursor {
            lengths: &self.lengths[passed..],
            offset: self.offset + sum,
            number: self.number + (passed - usize::from(pairs)) as u64,
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::coding::put_varint;

    proptest! {
        #[test]
        fn a_cursor_finds_the_event_of_any_offset_among_lengths_of_every_width(
            lengths in prop::collection::vec(
                prop_oneof![40 => 1..128_u64, 20 => 128..16_384_u64, 1 => 16_384..1_u64 << 32],
                1..600,
            ),
            event: prop::sample::Index,
            is_last_byte: bool,
        ) {
            let (mut column, event) = (Vec::new(), event.index(lengths.len()));
            lengths.iter().for_each(|&len| put_varint(&mut column, len));
            let start: u64 = lengths[..event].iter().sum();
            let target = start + if is_last_byte { lengths[event] - 1 } else { 0 };
            let found = Cursor { lengths: &column, offset: 0, number: 0 }.advance_to(target).unwrap();
            prop_assert_eq!((found.number, found.offset), (event as u64, start));
        }
    }
}
