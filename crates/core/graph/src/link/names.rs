//! The forward scan: what each live location holds at each cut, as a name in the graph.

use std::{fmt, ops::Range};

use contrail_machine::InstructionCount;
use contrail_summary::{empty_with_room, gallop};
use rustc_hash::FxHashMap;

use super::{
    pieces::{Name, Piece, Slots},
    pruned::{Named, Pruned, SLOTS, Stretch, UNIONS, numbers},
};
use crate::{
    Error,
    coding::{put_varint, take_varint},
    error::ensure,
    keys::{LASTING, LISTS, Run, TIERS},
    records::{Records, SeriesEncoder},
};

/// An epoch that changes a page copies all of that page's pieces.
const PAGE: u32 = 1 << 12;
/// Room that is kept for the pieces of each stretch of slots. Room that is not filled costs little.
const PIECES_PER_STRETCH: usize = 4;
const PACKED_BLOCK_BYTES: usize = 256 << 10;

/// The names that the live locations hold at one cut. The default is the start of the run.
///
/// Copied strings are most of what guests keep, so a page is a list of pieces and not an array.
#[derive(Clone, Default)]
pub struct Names {
    at: InstructionCount,
    next_node: u64,
    /// Clean and dead locations are in no piece. No page is empty.
    pages: FxHashMap<u32, Vec<Piece>>,
}

impl Names {
    /// Moves from the start of the epoch to its end. Returns what [`super::write_segment`] needs.
    pub fn cross(&mut self, pruned: &[u8]) -> Result<Vec<u8>, Error> {
        let pruned = Pruned::decode(pruned)?;
        let (span, first_node) = (pruned.header.span, self.next_node);
        ensure(span.start == self.at, "the epochs are out of order")?;
        ensure(first_node + pruned.header.numbers < LISTS, "the graph has too many nodes")?;
        let pieces = self.look_up(pruned.used);
        let slots = Slots::new(&pieces);
        let mut carried = Vec::with_capacity(pruned.carried.len());
        for (&union, key) in pruned.carried.iter().zip(LASTING + first_node..) {
            let name = common_name(pruned.parents_of(union), &slots, &carried);
            carried.push(name.unwrap_or(Name::single(key)));
        }
        self.replace(pruned.retired, &name_exits(&pruned, &slots, &carried, first_node));
        (self.at, self.next_node) = (span.end, first_node + pruned.header.numbers);
        Ok(Named::encode(pieces, &carried, span, first_node))
    }

    pub fn pack(&self) -> Vec<u8> {
        let mut pages = Vec::from_iter(&self.pages);
        pages.sort_unstable_by_key(|(number, _)| **number);
        let mut series = SeriesEncoder::new([0; TIERS], PACKED_BLOCK_BYTES);
        for piece in pages.into_iter().flat_map(|(_, pieces)| pieces) {
            series.push(piece.head(), &[piece.name.run()]);
        }
        let mut bytes = Vec::new();
        put_varint(&mut bytes, self.at.0);
        put_varint(&mut bytes, self.next_node);
        bytes.extend(series.finish());
        bytes
    }

    pub fn unpack(mut bytes: &[u8]) -> Result<Names, Error> {
        let (at, next_node) =
            (InstructionCount(take_varint(&mut bytes)?), take_varint(&mut bytes)?);
        let mut names = Names { at, next_node, pages: FxHashMap::default() };
        let (mut records, mut pieces) = (Records::default(), Vec::new());
        while records.decode_next(&mut bytes)? {
            pieces.clear();
            pieces.extend(records.iter().map(|(head, runs)| Piece::of_record(head, runs[0])));
            for page in pieces.chunk_by(|left, right| left.start / PAGE == right.start / PAGE) {
                names.pages.entry(page[0].start / PAGE).or_default().extend_from_slice(page);
            }
        }
        Ok(names)
    }

    /// The pieces of the slots whose locations are `used`.
    fn look_up(&self, used: &[Stretch]) -> Vec<Piece> {
        let mut found = Vec::new();
        empty_with_room(&mut found, PIECES_PER_STRETCH * used.len());
        let (mut page, mut pieces, mut slot) = (u32::MAX, &[][..], 0);
        for places in used.iter().flat_map(|stretch| by_page(stretch.start..stretch.end)) {
            if page != places.start / PAGE {
                page = places.start / PAGE;
                pieces = self.pages.get(&page).map_or(&[][..], Vec::as_slice);
            }
            pieces = &pieces[gallop(pieces, |piece| piece.end() <= places.start)..];
            for piece in pieces.iter().take_while(|piece| piece.start < places.end) {
                let piece = piece.within(&places);
                found.push(piece.moved_to(slot + (piece.start - places.start)));
            }
            slot += places.len() as u32;
        }

        found
    }

    /// Any location of `exits` that has a name is in `retired`. No exit spans two pages.
    fn replace(&mut self, retired: &[Stretch], mut exits: &[Piece]) {
        let retired = retired.iter().flat_map(|stretch| by_page(stretch.start..stretch.end));
        let (mut retired, mut kept) = (retired.peekable(), Vec::new());
        loop {
            let starts =
                [retired.peek().map(|places| places.start), exits.first().map(|it| it.start)];
            let Some(page) = starts.into_iter().flatten().min().map(|start| start / PAGE) else {
                return;
            };
            let pieces = self.pages.entry(page).or_default();
            let gone = std::iter::from_fn(|| retired.next_if(|places| places.start / PAGE == page));
            remove(pieces, gone, &mut kept);
            let added;
            (added, exits) = exits.split_at(gallop(exits, |exit| exit.start / PAGE == page));
            pieces.clear();
            pieces.reserve_exact(kept.len() + added.len());
            let mut rest = &kept[..];
            for &exit in added {
                let before;
                (before, rest) = rest.split_at(gallop(rest, |piece| piece.start < exit.start));
                pieces.extend_from_slice(before);
                exit.append_to(pieces);
            }
            pieces.extend_from_slice(rest);
            if pieces.is_empty() {
                self.pages.remove(&page);
            }
        }
    }
}

/// Fills `kept` with what is left of `pieces`, which it may change, without the places of `gone`.
fn remove(mut pieces: &mut [Piece], gone: impl Iterator<Item = Range<u32>>, kept: &mut Vec<Piece>) {
    kept.clear();
    for places in gone {
        let before = gallop(pieces, |piece| piece.end() <= places.start);
        kept.extend_from_slice(&pieces[..before]);
        pieces = &mut pieces[before..];
        while let Some(&piece) = pieces.first().filter(|piece| piece.start < places.end) {
            if piece.start < places.start {
                kept.push(piece.within(&(0..places.start)));
            }
            if places.end < piece.end() {
                pieces[0] = piece.within(&(places.end..u32::MAX));
            } else {
                pieces = &mut pieces[1..];
            }
        }
    }
    kept.extend_from_slice(pieces);
}

#[inline]
fn by_page(Range { mut start, end }: Range<u32>) -> impl Iterator<Item = Range<u32>> {
    std::iter::from_fn(move || {
        let part = start..end.min((start / PAGE + 1) * PAGE);
        start = part.end;
        (!part.is_empty()).then_some(part)
    })
}

/// One name for the union of a carried union's parents, if there is such a name.
#[inline]
fn common_name(parents: &[Name], slots: &Slots<'_>, carried: &[Name]) -> Option<Name> {
    let mut so_far: Option<Run> = None;
    let mut add = |run: Run| {
        let hull = so_far.map_or(run, |so_far| so_far.hull(run));
        let has_gap = hull.len() > run.len() + so_far.map_or(0, Run::len);
        so_far = Some(hull);
        Name::for_short(hull).filter(|_| !has_gap).map(drop)
    };
    for parent in parents {
        let Range { start, end } = numbers(parent.run());
        if parent.key() < UNIONS {
            slots.within(start..end).try_for_each(|piece| add(piece.keys()))?;
        } else {
            let names = carried[start as usize..end as usize].iter();
            names.filter(|name| **name != Name::CLEAN).try_for_each(|name| add(name.run()))?;
        }
    }
    Some(so_far.map_or(Name::CLEAN, Name::of))
}

/// The live exits that are not clean, with their names in the graph, cut at the ends of pages.
pub(super) fn name_exits(
    pruned: &Pruned<'_>,
    slots: &Slots<'_>,
    carried: &[Name],
    first_node: u64,
) -> Vec<Piece> {
    let mut named = Vec::with_capacity(pruned.exits.len());
    let mut add = |piece: Piece| match piece.start / PAGE == (piece.end() - 1) / PAGE {
        true => named.push(piece),
        false => named.extend(by_page(piece.start..piece.end()).map(|part| piece.within(&part))),
    };
    for &exit in pruned.exits {
        let (places, keys) = (exit.start..exit.end(), numbers(exit.keys()));
        if exit.name.key() < SLOTS {
            add(exit);
        } else if exit.name.key() < UNIONS {
            for piece in slots.within(keys.clone()) {
                add(match exit.steps() {
                    true => piece.moved_to(exit.start + (piece.start - keys.start)),
                    false => Piece::new(places.clone(), piece.name, false),
                });
            }
        } else if keys.start >= pruned.header.first_plain {
            add(Piece::new(places, exit.name.plus(first_node), exit.steps()));
        } else {
            let len = if exit.steps() { 1 } else { exit.len() };
            for (number, start) in keys.zip(places) {
                let own = Name::single(LASTING + first_node + u64::from(number));
                let name = carried.get(number as usize).copied().unwrap_or(own);
                if name != Name::CLEAN {
                    add(Piece::new(start..start + len, name, false));
                }
            }
        }
    }
    named
}

impl fmt::Debug for Names {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Names(at {}, {} pages)", self.at, self.pages.len())
    }
}
