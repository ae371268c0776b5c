//! Deals locations out to shards, a page at a time, and codes what travels to a shard and back.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use contrail_summary::gallop;

use super::pieces::Piece;
use crate::{
    Error,
    coding::{put_column, put_section, put_varint, take_column, take_section, take_varint},
    keys::TIERS,
    records::{Records, SeriesEncoder},
};

/// Small enough that every shard has a share of each part of the guest's heap.
pub(super) const PAGE: u32 = 1 << 12;
pub(super) const PIECE_BLOCK_BYTES: usize = 64 << 10;

/// Some locations, or some indexes.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C, packed)]
pub(super) struct Stretch {
    pub(super) start: u32,
    pub(super) end: u32,
}

/// Codes ascending locations as stretches, none of which spans two pages.
#[derive(Clone, Default)]
pub(super) struct StretchEncoder {
    gaps: Vec<u8>,
    lengths: Vec<u8>,
    /// Where the last stretch that has been coded ends.
    coded: u32,
    /// The last stretch, which may yet grow.
    open: Range<u32>,
}

/// Codes ascending pieces.
pub(super) struct PieceEncoder(SeriesEncoder);

impl Stretch {
    #[inline]
    pub(super) fn of(Range { start, end }: Range<u32>) -> Stretch {
        Stretch { start, end }
    }

    #[inline]
    pub(super) fn range(self) -> Range<u32> {
        self.start..self.end
    }
}

impl StretchEncoder {
    /// `places` lie in one page.
    #[inline]
    pub(super) fn push(&mut self, places: Range<u32>) {
        if places.start == self.open.end && !places.start.is_multiple_of(PAGE) {
            self.open.end = places.end;
        } else {
            self.close();
            self.open = places;
        }
    }

    pub(super) fn finish(mut self, bytes: &mut Vec<u8>) {
        self.close();
        put_column(bytes, &self.gaps);
        put_column(bytes, &self.lengths);
    }

    #[inline]
    fn close(&mut self) {
        if !self.open.is_empty() {
            put_varint(&mut self.gaps, (self.open.start - self.coded).into());
            put_varint(&mut self.lengths, self.open.len() as u64);
            self.coded = self.open.end;
        }
    }
}

pub(super) fn put_stretches(bytes: &mut Vec<u8>, stretches: &[Stretch]) {
    let mut encoder = StretchEncoder::default();
    stretches.iter().for_each(|stretch| encoder.push(stretch.range()));
    encoder.finish(bytes);
}

/// Replaces the contents of `stretches` by what a [`StretchEncoder`] has coded.
pub(super) fn take_stretches(bytes: &mut &[u8], stretches: &mut Vec<Stretch>) -> Result<(), Error> {
    let (mut gaps, mut lengths) = (Vec::new(), Vec::new());
    take_column(bytes, &mut gaps)?;
    take_column(bytes, &mut lengths)?;
    stretches.clear();
    stretches.reserve(lengths.len());
    let (mut gaps, mut lengths, mut end) = (&gaps[..], &lengths[..], 0);
    while !lengths.is_empty() {
        let start = end + take_varint(&mut gaps)? as u32;
        end = start + take_varint(&mut lengths)? as u32;
        stretches.push(Stretch { start, end });
    }
    Ok(())
}

impl PieceEncoder {
    pub(super) fn new() -> PieceEncoder {
        PieceEncoder(SeriesEncoder::new([0; TIERS], PIECE_BLOCK_BYTES))
    }

    #[inline]
    pub(super) fn push(&mut self, piece: Piece) {
        self.0.push(piece.head(), &[piece.name.run()]);
    }

    pub(super) fn finish(self, bytes: &mut Vec<u8>) {
        put_section(bytes, &self.0.finish());
    }
}

pub(super) fn put_pieces(bytes: &mut Vec<u8>, pieces: impl IntoIterator<Item = Piece>) {
    let mut encoder = PieceEncoder::new();
    pieces.into_iter().for_each(|piece| encoder.push(piece));
    encoder.finish(bytes);
}

pub(super) fn take_pieces(bytes: &mut &[u8]) -> Result<Vec<Piece>, Error> {
    let (mut series, mut records, mut pieces) = (take_section(bytes)?, Records::default(), vec![]);
    while records.decode_next(&mut series)? {
        let runs = records.heads.iter().zip(&records.runs);
        pieces.extend(runs.map(|(&head, &run)| Piece::of_record(head, run)));
    }
    Ok(pieces)
}

#[inline]
pub(super) fn shard_of(place: u32, shards: usize) -> usize {
    (place / PAGE % shards as u32) as usize
}

#[inline]
pub(super) fn by_page(Range { mut start, end }: Range<u32>) -> impl Iterator<Item = Range<u32>> {
    std::iter::from_fn(move || {
        let part = start..end.min((start / PAGE + 1) * PAGE);
        start = part.end;
        (!part.is_empty()).then_some(part)
    })
}

/// Adds places that lie in one page, and after all of `stretches`.
#[inline]
pub(super) fn append(stretches: &mut Vec<Stretch>, Range { start, end }: Range<u32>) {
    match stretches.last_mut() {
        Some(last) if last.end == start && !start.is_multiple_of(PAGE) => last.end = end,
        _ => stretches.push(Stretch { start, end }),
    }
}

/// Puts the stretches of all shards in one ascending list.
pub(super) fn merge(shards: &[Vec<Stretch>]) -> Vec<Stretch> {
    let mut pages = Vec::from_iter(shards.iter().flat_map(|stretches| pages_of(stretches)));
    pages.sort_unstable_by_key(|page| page[0].start);
    pages.concat()
}

/// Leaves the same locations in ascending order, in as few stretches as their pages allow.
pub(super) fn unite(mut stretches: Vec<Stretch>) -> Vec<Stretch> {
    stretches.sort_by_key(|stretch| stretch.start);
    stretches.dedup_by(|next, kept| {
        let touches = next.start <= kept.end && next.start / PAGE == kept.start / PAGE;
        if touches {
            kept.end = kept.end.max(next.end);
        }
        touches
    });
    stretches
}

/// What is left of `all`. Both lists ascend.
pub(super) fn without(all: &[Stretch], mut gone: &[Stretch]) -> Vec<Stretch> {
    let mut left = Vec::new();
    for &Stretch { mut start, end } in all {
        gone = &gone[gallop(gone, |stretch| stretch.end <= start)..];
        for stretch in gone.iter().take_while(|stretch| stretch.start < end) {
            left.extend((start < stretch.start).then(|| Stretch::of(start..stretch.start)));
            start = stretch.end;
        }
        left.extend((start < end).then_some(Stretch { start, end }));
    }
    left
}

#[inline]
pub(super) fn pages_of(stretches: &[Stretch]) -> impl Iterator<Item = &[Stretch]> {
    stretches.chunk_by(|left, right| left.start / PAGE == right.start / PAGE)
}
