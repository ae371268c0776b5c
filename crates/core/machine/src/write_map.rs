//! Write maps: which bytes a span of a run writes, and in which sixteenths of the span it writes
//! each line. `crates/engine/recording/FORMAT.md` gives their stored form.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{
    InstructionCount, LINE_SIZE, LineBytes, MEMORY_END, PAGE_SIZE, Page, Span, lines::set_bits,
};

/// A map tells time in this many parts of its span.
pub const MAP_PARTS: u64 = u16::BITS as u64;
const PAGE_LINES: usize = PAGE_SIZE / LINE_SIZE;
const STORED_PAGE_BYTES: usize = size_of::<u32>() + size_of::<u64>();
const STORED_LINE_BYTES: usize = size_of::<u64>() + size_of::<u16>();

/// A map that is being made. It takes a sixth as much memory as the pages that are written.
pub struct WriteMap {
    /// For each page of memory, one more than its place in `pages`, or 0.
    places: Vec<u32>,
    pages: Vec<PageWrites>,
}

struct PageWrites {
    number: u32,
    masks: [u64; PAGE_LINES],
    parts: [u16; PAGE_LINES],
}

/// What a map says of one line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LineWrites {
    /// The bytes that are written at some time in the span.
    pub mask: u64,
    /// A bit for each part of the span in which any of them is.
    pub parts: u16,
}

/// What a map says of some range of pages, ready for look-ups.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<u8>", into = "Vec<u8>")]
pub struct MapTile {
    /// Ascending.
    pages: Vec<TilePage>,
    masks: Vec<u64>,
    parts: Vec<u16>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct TilePage {
    number: u32,
    /// A bit for each line that is written.
    lines: u64,
    /// The place of the first of those in the tile's columns.
    first: usize,
}

/// Some bytes that may be written within a span.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Write {
    pub bytes: LineBytes,
    pub span: Span,
}

/// Which write of a byte is wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Nearest {
    First,
    Last,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("is not a part of a write map")]
pub struct MalformedTile;

impl Span {
    /// Which part of this map's span has the instruction that follows `moment`.
    pub fn map_part_at(self, moment: InstructionCount) -> usize {
        ((moment.0 - self.start.0) / self.len().div_ceil(MAP_PARTS)) as usize
    }

    /// The last parts of a short span are empty.
    pub fn map_part(self, part: usize) -> Span {
        let start = |part| self.start.0 + self.len().div_ceil(MAP_PARTS) * part as u64;
        Span::new(start(part), start(part + 1)).clipped_to(self)
    }
}

impl WriteMap {
    pub fn new() -> WriteMap {
        WriteMap { places: vec![0; MEMORY_END as usize / PAGE_SIZE], pages: Vec::new() }
    }

    /// The bytes lie in memory, and are at least one.
    #[inline]
    pub fn add(&mut self, LineBytes { line, mask }: LineBytes, part: usize) {
        let (page, line) = (self.page(line / PAGE_LINES as u32), line as usize % PAGE_LINES);
        page.masks[line] |= mask;
        page.parts[line] |= 1 << part;
    }

    /// `inner` is the map of one part of this one's span.
    pub fn add_map(&mut self, inner: &WriteMap, part: usize) {
        for PageWrites { number, masks, .. } in &inner.pages {
            let page = self.page(*number);
            for (line, &mask) in masks.iter().enumerate() {
                page.masks[line] |= mask;
                page.parts[line] |= u16::from(mask != 0) << part;
            }
        }
    }

    /// Empties the map into at least one tile. Each takes at most a page's worth more than
    /// `stored_bytes` when it is stored.
    pub fn take_tiles(&mut self, stored_bytes: usize) -> Vec<MapTile> {
        let mut numbers = Vec::from_iter(self.pages.iter().map(|page| page.number));
        numbers.sort_unstable();
        let (mut tiles, mut tile) = (Vec::new(), MapTile::default());
        for number in numbers {
            if tile.stored_bytes() >= stored_bytes && !tile.pages.is_empty() {
                tiles.push(std::mem::take(&mut tile));
            }
            let place = std::mem::take(&mut self.places[number as usize]);
            let PageWrites { masks, parts, .. } = &self.pages[place as usize - 1];
            let lines = masks.iter().rev().fold(0, |all, &mask| all << 1 | u64::from(mask != 0));
            tile.pages.push(TilePage { number, lines, first: tile.masks.len() });
            tile.masks.extend(set_bits(lines).map(|line| masks[line]));
            tile.parts.extend(set_bits(lines).map(|line| parts[line]));
        }
        self.pages.clear();
        tiles.push(tile);
        tiles
    }

    #[inline]
    fn page(&mut self, number: u32) -> &mut PageWrites {
        let place = &mut self.places[number as usize];
        if *place == 0 {
            self.pages.push(PageWrites { number, masks: [0; _], parts: [0; _] });
            *place = self.pages.len() as u32;
        }
        &mut self.pages[*place as usize - 1]
    }
}

impl LineWrites {
    /// Those of `bytes` that this may write `within` some of its `map`'s span, and when.
    pub fn of(self, bytes: LineBytes, map: Span, within: Span) -> Option<Write> {
        let bytes = LineBytes { mask: bytes.mask & self.mask, ..bytes };
        let parts = set_bits(self.parts.into()).map(|part| map.map_part(part).clipped_to(within));
        let mut parts = parts.filter(|part| bytes.mask != 0 && !part.is_empty());
        let first = parts.next()?;
        Some(Write { bytes, span: Span { end: parts.last().unwrap_or(first).end, ..first } })
    }
}

impl MapTile {
    pub fn get(&self, line: u32) -> LineWrites {
        let (number, bit) = (line / PAGE_LINES as u32, 1 << (line as usize % PAGE_LINES));
        match self.pages.binary_search_by_key(&number, |page| page.number).map(|at| self.pages[at])
        {
            Ok(TilePage { lines, first, .. }) if lines & bit != 0 => {
                let place = first + (lines & (bit - 1)).count_ones() as usize;
                LineWrites { mask: self.masks[place], parts: self.parts[place] }
            }
            _ => LineWrites::default(),
        }
    }

    /// Each written line, in ascending order.
    pub fn lines(&self) -> impl Iterator<Item = (u32, LineWrites)> {
        let lines = self.pages.iter().flat_map(|page| {
            set_bits(page.lines).map(|line| page.number * PAGE_LINES as u32 + line as u32)
        });
        let writes = self.masks.iter().zip(&self.parts);
        lines.zip(writes.map(|(&mask, &parts)| LineWrites { mask, parts }))
    }

    pub fn first_line(&self) -> u32 {
        self.pages.first().map_or(0, |page| page.number * PAGE_LINES as u32)
    }

    pub fn stored_bytes(&self) -> usize {
        size_of::<u32>()
            + self.pages.len() * STORED_PAGE_BYTES
            + self.masks.len() * STORED_LINE_BYTES
    }

    pub fn to_stored(&self) -> Vec<u8> {
        let (mut stored, mut last) = (Vec::with_capacity(self.stored_bytes()), 0);
        stored.extend((self.pages.len() as u32).to_le_bytes());
        for page in &self.pages {
            stored.extend((page.number - std::mem::replace(&mut last, page.number)).to_le_bytes());
        }
        stored.extend(self.pages.iter().flat_map(|page| page.lines.to_le_bytes()));
        stored.extend(self.masks.iter().flat_map(|mask| mask.to_le_bytes()));
        stored.extend(self.parts.iter().flat_map(|parts| parts.to_le_bytes()));
        stored
    }

    pub fn from_stored(mut stored: &[u8]) -> Result<MapTile, MalformedTile> {
        let count = u32::from_le_bytes(column(&mut stored, 1)?[0]) as usize;
        let (steps, lines) = (column(&mut stored, count)?, column(&mut stored, count)?);
        let (mut pages, mut number, mut first) = (Vec::with_capacity(count), 0_u32, 0);
        for (&step, &lines) in steps.iter().zip(lines) {
            let (step, lines) = (u32::from_le_bytes(step), u64::from_le_bytes(lines));
            number = number.saturating_add(step);
            Page::new(number).filter(|_| step > 0).ok_or(MalformedTile)?;
            pages.push(TilePage { number, lines, first });
            first += lines.count_ones() as usize;
        }
        let masks = column(&mut stored, first)?.iter().copied().map(u64::from_le_bytes).collect();
        let parts = column(&mut stored, first)?.iter().copied().map(u16::from_le_bytes).collect();
        stored.is_empty().then_some(MapTile { pages, masks, parts }).ok_or(MalformedTile)
    }
}

fn column<'a, const N: usize>(
    stored: &mut &'a [u8],
    count: usize,
) -> Result<&'a [[u8; N]], MalformedTile> {
    Ok(stored.split_off(..count.saturating_mul(N)).ok_or(MalformedTile)?.as_chunks().0)
}

impl TryFrom<Vec<u8>> for MapTile {
    type Error = MalformedTile;

    fn try_from(stored: Vec<u8>) -> Result<MapTile, MalformedTile> {
        MapTile::from_stored(&stored)
    }
}

impl From<MapTile> for Vec<u8> {
    fn from(tile: MapTile) -> Vec<u8> {
        tile.to_stored()
    }
}

impl Default for WriteMap {
    fn default() -> WriteMap {
        WriteMap::new()
    }
}

impl fmt::Debug for WriteMap {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "WriteMap({} pages)", self.pages.len())
    }
}

impl fmt::Debug for MapTile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "MapTile({} lines)", self.masks.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stored_tiles_say_what_was_added_and_a_tile_of_another_length_is_refused() {
        let mut map = WriteMap::new();
        for (line, mask, part) in [(9000, 1, 0), (2000, 6, 15), (9000, 8, 3), (2001, 1 << 63, 1)] {
            map.add(LineBytes { line, mask }, part);
        }
        let stored = Vec::from_iter(map.take_tiles(0).iter().map(MapTile::to_stored));
        let [low, high] = [0, 1].map(|place| MapTile::from_stored(&stored[place]).unwrap());
        assert_eq!(low.get(2001), LineWrites { mask: 1 << 63, parts: 2 });
        assert_eq!(low.get(2002), LineWrites::default());
        assert!(high.lines().eq([(9000, LineWrites { mask: 9, parts: 9 })]));
        assert_eq!(map.take_tiles(0), [MapTile::default()]);

        let whole = &stored[0];
        assert!((0..whole.len()).all(|len| MapTile::from_stored(&whole[..len]).is_err()));
        assert!(MapTile::from_stored(&[whole, &[0][..]].concat()).is_err());
    }

    #[test]
    fn a_write_is_placed_among_the_parts_that_are_asked_about() {
        let (writes, map) = (LineWrites { mask: 6, parts: 0b10_0100_0010 }, Span::new(100, 260));
        let within = |start, end, mask| {
            let write = writes.of(LineBytes { line: 0, mask }, map, Span::new(start, end))?;
            Some((write.bytes.mask, write.span))
        };
        assert_eq!(within(0, 999, 3), Some((2, Span::new(110, 200))));
        assert_eq!(within(120, 165, 4), Some((4, Span::new(160, 165))));
        assert_eq!(within(120, 160, 4), None);
        assert_eq!(within(0, 999, 9), None);
    }
}
