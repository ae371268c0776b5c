//! Joins each epoch's entries with the exits of earlier epochs, one shard at a time.

use contrail_machine::Span;
use contrail_summary::{Summary, empty_with_room};
use serde::{Deserialize, Serialize};

use super::{PLACEHOLDERS, Standing, Wave, WaveKind};
use crate::{
    Error,
    coding::{Hash, deserialize, put_section, quick_hash, serialize, take_section},
    error::{damaged, ensure},
    events::INPUTS,
    keys::{LASTING, LISTS, Run},
    link::{
        Layout, LiveSet,
        basis::Basis,
        pieces::{Name, Piece},
        pruned::{Pruned, SLOTS, UNIONS, join_sections, numbers},
        shards::{
            PieceEncoder, Stretch, StretchEncoder, by_page, merge, pages_of, put_pieces, shard_of,
            take_pieces, take_stretches, unite,
        },
        stream::{Prepared, pack_transfer, unpack_transfer},
        transfer::{Transfer, Transfers, pieces_within},
    },
};

/// What every shard must know of an epoch.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Outline {
    span: Span,
    digest: Hash,
    numbers: u64,
    placeholders: u64,
    follows_inputs: bool,
}

/// A shard's share of an epoch.
struct Share<'a> {
    outline: Outline,
    /// Two lists of stretches: the entries that it uses, and the locations that it writes.
    touched: &'a [u8],
    exits: &'a [u8],
}

/// What all shards have said of an epoch.
pub(super) struct Joined {
    pub(super) standing: Standing,
    /// What its slots hold, which may be placeholders.
    pub(super) slots: Vec<Piece>,
    /// `None` unless the wave is closed.
    pub(super) marks: Option<Marks>,
}

pub(super) struct Marks {
    /// The written locations that a later epoch reads.
    pub(super) read_exits: Vec<Stretch>,
    /// The entries whose values no later epoch reads.
    pub(super) retired: Vec<Stretch>,
}

/// An epoch's exits, in two lists that have the same places.
pub(super) struct Exits {
    /// With local keys.
    pub(super) local: Vec<Piece>,
    /// With placeholders, numbered from 0, for the carried unions and the slots.
    pub(super) outward: Vec<Piece>,
    placeholders: u32,
}

impl Layout {
    /// Returns a share for each shard, and last the *prepared epoch*, which is all that the other steps need
    /// of the summary. They serve any wave that has so many shards.
    pub fn prepare_for_shards(
        &self,
        summary: &Summary,
        shards: usize,
    ) -> Result<Vec<Vec<u8>>, Error> {
        let Prepared { transfer: bytes, pruned } = self.prepare(summary, None)?;
        let transfer = Transfer::decode(&bytes)?;
        let (header, exits) = (transfer.header, Exits::of(&transfer)?);
        let outline = Outline {
            span: header.span,
            digest: header.digest,
            numbers: header.numbers,
            placeholders: exits.placeholders.into(),
            follows_inputs: header.positions[INPUTS] > 0,
        };
        let [used, written] = [transfer.used, transfer.retired].map(|stretches| {
            let mut encoders = vec![StretchEncoder::default(); shards];
            for page in pages_of(stretches) {
                let encoder = &mut encoders[shard_of(page[0].start, shards)];
                page.iter().for_each(|stretch| encoder.push(stretch.range()));
            }
            encoders
        });
        let mut encoders = Vec::from_iter((0..shards).map(|_| PieceEncoder::new()));
        for exit in &exits.outward {
            for part in by_page(exit.start..exit.end()) {
                encoders[shard_of(part.start, shards)].push(exit.within(&part));
            }
        }
        let share = |(shard, ((used, written), exits)): (usize, ((_, _), PieceEncoder))| {
            let (mut touched, mut pieces) = (Vec::new(), Vec::new());
            [used, written].into_iter().for_each(|it| StretchEncoder::finish(it, &mut touched));
            exits.finish(&mut pieces);
            join_sections(&[&serialize(&(shard, shards, outline)), &touched, &pieces])
        };
        let shares = used.into_iter().zip(written).zip(encoders).enumerate().map(share);
        Ok(shares.chain([join_sections(&[&pack_transfer(&bytes)?, &pruned])]).collect())
    }
}

/// The transfer of a prepared epoch, and the rest.
pub(super) fn open_prepared(mut bytes: &[u8]) -> Result<(Vec<u8>, Pruned<'_>), Error> {
    let transfer = unpack_transfer(take_section(&mut bytes)?)?;
    Ok((transfer, Pruned::decode(take_section(&mut bytes)?)?))
}

impl Wave {
    /// Takes the shard's share of the tip's names, and of each epoch in order. Returns something for each epoch's
    /// [`Wave::tie`], and last what the shard holds in the end.
    pub fn join(
        &self,
        shard: usize,
        names: &[u8],
        epochs: &[&[u8]],
    ) -> Result<Vec<Vec<u8>>, Error> {
        let decode =
            |bytes: &&'_ [u8]| Share::decode(bytes, shard, self.shards).map(|it| it.outline);
        let outlines = epochs.iter().map(decode).collect::<Result<Vec<_>, _>>()?;
        let wave = quick_hash(&serialize(&(self, outlines)));
        let Transfers { mut next_node, mut names } = self.unpack_names(shard, names)?;
        let (mut marks, mut joined) = (self.find_read_exits(shard, epochs)?, Vec::new());
        let (mut used, mut retired, mut read) = (Vec::new(), Vec::new(), Vec::new());
        let mut next_placeholder = PLACEHOLDERS;
        for bytes in epochs {
            let Share { outline, mut touched, mut exits } =
                Share::decode(bytes, shard, self.shards)?;
            let basis = Basis::new(names.digest(), outline.digest);
            let placeholders = Run::at(next_placeholder, outline.placeholders);
            let standing = Standing { wave, basis, first_node: next_node, placeholders };
            (next_node, next_placeholder) = (next_node + outline.numbers, placeholders.end);
            let has_room = next_node < LISTS && next_placeholder - PLACEHOLDERS < LISTS;
            ensure(has_room, "the graph has too many nodes")?;
            names.advance(outline.span, basis, outline.follows_inputs)?;

            let (mut item, mut exits) = (Vec::new(), take_pieces(&mut exits)?);
            put_section(&mut item, &serialize(&(shard, standing)));
            take_stretches(&mut touched, &mut used)?;
            put_pieces(&mut item, names.look_up(&used, 1));
            if let Some(marks) = marks.pop() {
                item.extend_from_slice(&marks);
                let marks = &mut &marks[..];
                take_stretches(marks, &mut read)?;
                take_stretches(marks, &mut retired)?;
                exits = pieces_within(&exits, &read);
                // Where the start is unknown, even a location that nothing has read has a name.
                if self.start.0 > 0 {
                    retired = unite([&retired[..], &read].concat());
                }
            } else {
                take_stretches(&mut touched, &mut retired)?;
            }
            exits.iter_mut().for_each(|exit| exit.name = standing.name_in_wave(exit.name));
            names.replace(&retired, &exits, 1, |exits| exits);
            joined.push(item);
        }
        let end = if self.kind == WaveKind::Open { names.pack() } else { Vec::new() };
        joined.push(join_sections(&[&serialize(&(shard, wave)), &end]));
        Ok(joined)
    }

    /// The coded [`Marks`] of each epoch, from the last to the first. A wave that is not closed has none.
    fn find_read_exits(&self, shard: usize, epochs: &[&[u8]]) -> Result<Vec<Vec<u8>>, Error> {
        let (mut live, mut used, mut written) = (LiveSet::default(), Vec::new(), Vec::new());
        let cross = |bytes: &&[u8]| {
            let Share { mut touched, .. } = Share::decode(bytes, shard, self.shards)?;
            take_stretches(&mut touched, &mut used)?;
            take_stretches(&mut touched, &mut written)?;
            let mut marks = Vec::new();
            for (stretches, is_live) in [(&written, false), (&used, true)] {
                let mut changed = StretchEncoder::default();
                live.set(stretches, is_live, |places| changed.push(places));
                changed.finish(&mut marks);
            }
            Ok(marks)
        };
        epochs.iter().rev().filter(|_| self.is_closed()).map(cross).collect()
    }
}

impl<'a> Share<'a> {
    fn decode(mut bytes: &'a [u8], shard: usize, shards: usize) -> Result<Share<'a>, Error> {
        let (own, of, outline): (usize, usize, _) = deserialize(take_section(&mut bytes)?)?;
        ensure((own, of) == (shard, shards), "the shards are mixed up")?;
        Ok(Share { outline, touched: take_section(&mut bytes)?, exits: take_section(&mut bytes)? })
    }
}

impl Standing {
    /// For a name of [`Exits::outward`].
    #[inline]
    fn name_in_wave(&self, name: Name) -> Name {
        match name.key() {
            ..LASTING => name,
            LASTING..PLACEHOLDERS => name.plus(self.first_node),
            _ => name.plus(self.placeholders.start - PLACEHOLDERS),
        }
    }
}

impl Joined {
    /// Takes what each shard has made for the epoch.
    pub(super) fn gather(
        wave: &Wave,
        transfer: &Transfer<'_>,
        shards: &[&[u8]],
    ) -> Result<Joined, Error> {
        ensure(shards.len() == wave.shards, "a shard is missing")?;
        let (mut common, mut entries) = (None, Vec::new());
        let [mut read_exits, mut retired] = [(); 2].map(|()| vec![Vec::new(); shards.len()]);
        for (shard, mut bytes) in shards.iter().copied().enumerate() {
            let (own, standing): (usize, Standing) = deserialize(take_section(&mut bytes)?)?;
            let fits = (own, standing) == (shard, *common.get_or_insert(standing))
                && standing.basis == Basis::new(standing.basis.before, transfer.header.digest);
            ensure(fits, "the names are those of another shard, epoch or attempt")?;
            entries.push(take_pieces(&mut bytes)?);
            if wave.is_closed() {
                take_stretches(&mut bytes, &mut read_exits[shard])?;
                take_stretches(&mut bytes, &mut retired[shard])?;
            }
        }
        let marks = || Marks { read_exits: merge(&read_exits), retired: merge(&retired) };
        Ok(Joined {
            standing: common.ok_or_else(|| damaged("there are no shards"))?,
            slots: gather_slots(transfer.used, &entries),
            marks: wave.is_closed().then(marks),
        })
    }
}

/// Each shard has numbered its own slots from 0.
fn gather_slots(used: &[Stretch], shards: &[Vec<Piece>]) -> Vec<Piece> {
    let (mut slots, mut next_slot) = (Vec::new(), 0);
    empty_with_room(&mut slots, shards.iter().map(Vec::len).sum());
    let mut cursors = Vec::from_iter(shards.iter().map(|pieces| (&pieces[..], 0)));
    for page in pages_of(used) {
        let count: u32 = page.iter().map(|stretch| stretch.end - stretch.start).sum();
        let (pieces, first) = &mut cursors[shard_of(page[0].start, shards.len())];
        while let Some(piece) = pieces.first().filter(|piece| piece.start < *first + count) {
            slots.push(piece.moved_to(next_slot + (piece.start - *first)));
            *pieces = &pieces[1..];
        }
        *first += count;
        next_slot += count;
    }
    slots
}

impl Exits {
    pub(super) fn of(transfer: &Transfer<'_>) -> Result<Exits, Error> {
        let (carried, count) = (transfer.carried.len() as u32, transfer.exits.len());
        let (mut local, mut outward) = (Vec::with_capacity(count), Vec::with_capacity(count));
        let mut next_copy = u64::from(carried);
        let mut add = |exit: Piece| {
            let number = match exit.name.key() {
                SLOTS..UNIONS => {
                    next_copy += exit.keys().len();
                    Some(next_copy - exit.keys().len())
                }
                key => key.checked_sub(UNIONS).filter(|&number| number < carried.into()),
            };
            let mut renamed = exit;
            renamed.name = number.map_or(exit.name, |number| Name::single(PLACEHOLDERS + number));
            local.push(exit);
            outward.push(renamed);
        };
        for &exit in transfer.exits {
            let unions = numbers(exit.keys());
            if exit.name.key() >= UNIONS && unions.start < carried && carried < unions.end {
                // It steps from the carried unions on to the others.
                let cut = exit.start + (carried - unions.start);
                add(exit.within(&(exit.start..cut)));
                add(exit.within(&(cut..exit.end())));
            } else {
                add(exit);
            }
        }
        let placeholders = next_copy.try_into().map_err(|_| damaged("an epoch copies too much"))?;
        Ok(Exits { local, outward, placeholders })
    }

    /// Leaves those that lie in `stretches`.
    pub(super) fn keep(&mut self, stretches: &[Stretch]) {
        for pieces in [&mut self.local, &mut self.outward] {
            *pieces = pieces_within(pieces, stretches);
        }
    }
}
