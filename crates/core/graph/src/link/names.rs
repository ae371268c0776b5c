//! What each live location holds at each cut, as a name in the graph.
//!
//! A link that begins after some of its run's inputs cannot know where those lie. So there, every location
//! is taken to hold the first input byte. That is no query's source, but it marks all that
//! [may draw on an expired input](crate::read::draws_on_expired).

mod page;

use std::{collections::BTreeMap, fmt};

use contrail_machine::{InstructionCount, MEMORY_END, Span};
use contrail_summary::{empty_with_room, gallop};

use self::page::{Scratch, prefetch_page};
use super::{
    basis::Basis,
    pieces::{Name, Piece},
    shards::{PAGE, PieceEncoder, Stretch, pages_of, shard_of, take_pieces},
    threads::on_threads,
    transfer::pieces_within,
};
use crate::{
    Error,
    coding::{Hash, deserialize, put_section, serialize, take_section},
    error::ensure,
};

/// Room that is kept for the pieces of each stretch of slots. Room that is not filled costs little.
const PIECES_PER_STRETCH: usize = 4;
/// A region is what one thread changes at a time. A heap has many, and their work fits in a core's cache.
const REGION_PAGES: usize = 128;
const REGION: u32 = REGION_PAGES as u32 * PAGE;

/// The names that some live locations hold at one cut. The default is the start of the run.
///
/// Copied strings are most of what guests keep, so a page is a list of pieces and not an array.
#[derive(Clone, Default)]
pub(super) struct Names {
    at: InstructionCount,
    /// Of the pruned epochs that it has crossed.
    digest: Hash,
    regions: BTreeMap<u32, Box<Region>>,
    /// Whether inputs came before its first epoch. Then a region that it lacks is [unknown](Region::unknown),
    /// and not clean.
    has_past: bool,
}

/// Clean and dead locations are in no piece.
#[derive(Clone)]
pub(super) struct Region {
    pages: [Vec<Piece>; REGION_PAGES],
    /// How many pieces the pages have together. Between epochs it is 0 only in names that have a past.
    len: usize,
}

impl Names {
    pub(super) fn pack(&self) -> Vec<u8> {
        self.pack_shards(1).swap_remove(0)
    }

    /// Each has only the pages of its shard.
    pub(super) fn pack_shards(&self, shards: usize) -> Vec<Vec<u8>> {
        let mut encoders = Vec::from_iter((0..shards).map(|_| PieceEncoder::new()));
        self.pieces().for_each(|piece| encoders[shard_of(piece.start, shards)].push(piece));
        let header = serialize(&(self.at, self.digest, self.known_regions()));
        let finish = |pieces: PieceEncoder| {
            let mut bytes = Vec::new();
            put_section(&mut bytes, &header);
            pieces.finish(&mut bytes);
            bytes
        };
        encoders.into_iter().map(finish).collect()
    }

    /// The [known regions](Names::known_regions) of packed names.
    pub(super) fn known_regions_of(mut bytes: &[u8]) -> Result<Option<Vec<u32>>, Error> {
        let (_, _, known): (InstructionCount, Hash, _) = deserialize(take_section(&mut bytes)?)?;
        Ok(known)
    }

    pub(super) fn unpack(mut bytes: &[u8]) -> Result<Names, Error> {
        let (at, digest, known_regions) = deserialize(take_section(&mut bytes)?)?;
        let mut names = Names::empty(at, digest, known_regions)?;
        names.replace(&[], &take_pieces(&mut bytes)?, 1, |pieces| pieces);
        Ok(names)
    }

    /// For a recording whose run's start may have expired.
    pub(super) fn beginning_at(start: InstructionCount) -> Names {
        Names { at: start, ..Names::default() }
    }

    /// Takes what [`Names::known_regions`] has given.
    pub(super) fn empty(
        at: InstructionCount,
        digest: Hash,
        known_regions: Option<Vec<u32>>,
    ) -> Result<Names, Error> {
        let (has_past, numbers) = (known_regions.is_some(), known_regions.unwrap_or_default());
        ensure(
            numbers.iter().all(|&number| number < MEMORY_END / REGION),
            "a region cannot exist",
        )?;
        let regions = numbers.into_iter().map(|number| (number, Box::default())).collect();
        Ok(Names { at, digest, regions, has_past })
    }

    /// The regions whose pieces say all that they hold. `None` stands for all.
    pub(super) fn known_regions(&self) -> Option<Vec<u32>> {
        self.has_past.then(|| self.regions.keys().copied().collect())
    }

    pub(super) fn at(&self) -> InstructionCount {
        self.at
    }

    pub(super) fn digest(&self) -> Hash {
        self.digest
    }

    /// How many pieces it has.
    pub(super) fn len(&self) -> usize {
        self.regions().map(Region::len).sum()
    }

    pub(super) fn memory_bytes(&self) -> usize {
        let pages = self.regions().flat_map(|region| &region.pages);
        pages.map(|page| size_of::<Vec<Piece>>() + page.capacity() * size_of::<Piece>()).sum()
    }

    /// In ascending order.
    pub(super) fn regions(&self) -> impl Iterator<Item = &Region> {
        self.regions.values().map(Box::as_ref)
    }

    /// In ascending order.
    pub(super) fn pieces(&self) -> impl Iterator<Item = Piece> {
        self.regions().flat_map(Region::pieces)
    }

    /// Gives pieces to those of these regions that it does not know.
    pub(super) fn add_unknown_regions(&mut self, numbers: impl Iterator<Item = u32>) {
        for number in numbers.filter(|_| self.has_past) {
            self.regions.entry(number).or_insert_with(|| Region::unknown(number));
        }
    }

    pub(super) fn knows_page(&self, number: u32) -> bool {
        !self.has_past || self.regions.contains_key(&(number / REGION_PAGES as u32))
    }

    /// It must be one that it [knows](Names::knows_page).
    #[inline]
    pub(super) fn page(&self, number: u32) -> &[Piece] {
        let region = self.regions.get(&(number / REGION_PAGES as u32));
        region.map_or(&[], |region| &region.pages[number as usize % REGION_PAGES])
    }

    pub(super) fn advance(
        &mut self,
        epoch: Span,
        basis: Basis,
        follows_inputs: bool,
    ) -> Result<(), Error> {
        ensure(epoch.start == self.at, "the epochs are out of order")?;
        ensure(basis.before == self.digest, "the names are those of another attempt")?;
        self.has_past |= follows_inputs && self.digest == Hash::default();
        (self.at, self.digest) = (epoch.end, basis.after);
        Ok(())
    }

    /// The pieces of the slots whose locations are `used`. No stretch spans two pages.
    pub(super) fn look_up(&mut self, used: &[Stretch], threads: usize) -> Vec<Piece> {
        if self.has_past {
            self.add_unknown_regions(pages_of(used).map(|page| page[0].start / REGION));
        }
        let parts = used.chunks(used.len().div_ceil(threads).max(1)).enumerate();
        let look_up_part = |(index, part): (usize, &[Stretch])| {
            // The first part's vector takes in the others.
            let (mut found, room) = (Vec::new(), if index == 0 { used.len() } else { part.len() });
            empty_with_room(&mut found, PIECES_PER_STRETCH * room);
            let (mut slots, mut scratch) = (0, Scratch::default());
            let pages = pages_of(part).map(|used| (used, self.page(used[0].start / PAGE)));
            let mut pages = pages.peekable();
            while let Some((used, pieces)) = pages.next() {
                prefetch_page(pages.peek().map_or(&[], |next| next.1));
                slots = scratch.look_up(pieces, used, slots, &mut found);
            }
            (found, slots)
        };
        let join = |(mut found, before): (Vec<Piece>, u32), (more, slots): (Vec<Piece>, u32)| {
            found.extend(more.iter().map(|piece| piece.moved_to(before + piece.start)));
            (found, before + slots)
        };
        on_threads(threads, parts, look_up_part).into_iter().reduce(join).unwrap_or_default().0
    }

    /// Ends the names of `retired`, and adds the pieces that `resolve` makes of `exits`, which it is
    /// given a region at a time. No stretch, and nothing that it makes, may span two pages. Any
    /// location of `exits` that has a name must be in `retired`.
    pub(super) fn replace(
        &mut self,
        mut retired: &[Stretch],
        mut exits: &[Piece],
        threads: usize,
        resolve: impl Fn(Vec<Piece>) -> Vec<Piece> + Sync,
    ) {
        let (mut tasks, mut done) = (Vec::new(), 0);
        loop {
            exits = &exits[gallop(exits, |exit| exit.end() <= done)..];
            let starts = [retired.first().map(|it| it.start), exits.first().map(|it| it.start)];
            let Some(start) = starts.into_iter().flatten().min() else { break };
            let number = start.max(done) / REGION;
            done = (number + 1) * REGION;
            let own;
            (own, retired) = retired.split_at(gallop(retired, |stretch| stretch.start < done));
            let unknown = || self.has_past.then(|| Region::unknown(number));
            let region = self.regions.remove(&number).or_else(unknown);
            tasks.push((number, region.unwrap_or_default(), own, exits));
        }
        let changed =
            on_threads(threads, tasks.into_iter(), |(number, mut region, retired, exits)| {
                let locations = Stretch::of(number * REGION..(number + 1) * REGION);
                region.replace(retired, &resolve(pieces_within(exits, &[locations])));
                (number, region)
            });
        self.regions
            .extend(changed.into_iter().filter(|(_, region)| self.has_past || region.len > 0));
    }
}

impl Region {
    fn unknown(number: u32) -> Box<Region> {
        let pages = std::array::from_fn(|page| {
            let start = number * REGION + page as u32 * PAGE;
            vec![Piece::new(start..start + PAGE, Name::single(0), false)]
        });
        Box::new(Region { pages, len: REGION_PAGES })
    }

    pub(super) fn len(&self) -> usize {
        self.len
    }

    /// In ascending order.
    pub(super) fn pieces(&self) -> impl Iterator<Item = Piece> {
        self.pages.iter().flatten().copied()
    }

    fn replace(&mut self, mut retired: &[Stretch], mut exits: &[Piece]) {
        let first_page = |retired: &[Stretch], exits: &[Piece]| {
            let starts = [retired.first().map(|it| it.start), exits.first().map(|it| it.start)];
            starts.into_iter().flatten().min().map(|start| start / PAGE)
        };
        let mut scratch = Scratch::default();
        while let Some(page) = first_page(retired, exits) {
            let (gone, added);
            (gone, retired) = retired.split_at(gallop(retired, |it| it.start / PAGE == page));
            (added, exits) = exits.split_at(gallop(exits, |it| it.start / PAGE == page));
            let next = first_page(retired, exits).unwrap_or(page);
            prefetch_page(&self.pages[next as usize % REGION_PAGES]);
            let pieces = &mut self.pages[page as usize % REGION_PAGES];
            self.len -= pieces.len();
            scratch.replace(pieces, gone, added);
            self.len += pieces.len();
        }
    }
}

impl Default for Region {
    fn default() -> Region {
        Region { pages: [const { Vec::new() }; _], len: 0 }
    }
}

impl fmt::Debug for Names {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let pages = self.regions().flat_map(|region| &region.pages).filter(|it| !it.is_empty());
        write!(formatter, "Names(at {}, {} pages)", self.at, pages.count())
    }
}
