//! The forward chain: what an epoch makes from earlier epochs' values alone.
//!
//! A value that an input of its own epoch reaches is not clean, and gets a key of its own, so its name
//! depends on no other epoch. The rest of what an epoch leaves is its *transfer*: copies of entries,
//! and *carried* unions, which may turn out clean or a copy. These move names from one shard to
//! another, so they are evaluated in order. The chain holds only the names that later transfers read.

use std::{borrow::Cow, ops::Range};

use bytemuck::cast_slice;
use contrail_summary::{gallop, prefetch};

use super::{
    Names,
    basis::Basis,
    pieces::{Name, Piece, Slots},
    pruned::{Header, Pruned, SLOTS, UNIONS, join_sections, numbers},
    shards::{Label, PAGE, PieceEncoder, Stretch, by_page, shard_of, take_pieces},
};
use crate::{
    Error,
    coding::{deserialize, put_varint, serialize, take_array, take_section, take_varint},
    error::ensure,
    events::INPUTS,
    keys::{LASTING, LISTS, Run, TIER_SHIFT, normalize},
};

const NAMES_AHEAD: usize = 128;

/// An epoch's transfer. It has slots of its own, which number only the entries that it reads.
pub(super) struct Transfer<'a> {
    pub(super) header: Header,
    /// The locations of its slots.
    pub(super) used: &'a [Stretch],
    /// The entries that no later transfer reads.
    pub(super) retired: &'a [Stretch],
    /// For each carried union, where its parents are in `parents`.
    pub(super) carried: &'a [Stretch],
    pub(super) parents: &'a [Name],
    /// The exits that later transfers read, whatever made them.
    pub(super) exits: &'a [Piece],
}

/// What the chain tells the later stages about an epoch.
#[derive(Clone, Debug)]
pub(super) struct Evaluated<'a> {
    pub(super) basis: Basis,
    /// The number of the segment's first union.
    pub(super) first_node: u64,
    /// What the transfer's slots hold.
    pub(super) slots: Cow<'a, [Piece]>,
    /// The name of each carried union: its own key, if it has to be stored.
    pub(super) carried: Cow<'a, [Name]>,
}

/// What the chain holds at one cut. The default is the start of the run.
#[derive(Clone, Debug, Default)]
pub struct Transfers {
    pub(super) next_node: u64,
    pub(super) names: Names,
}

impl Transfers {
    pub fn beginning_at(start: contrail_machine::InstructionCount) -> Transfers {
        Transfers { next_node: 0, names: Names::beginning_at(start) }
    }

    /// Moves from the start of the epoch to its end, given the transfer that [`super::prune`] made.
    pub fn cross(&mut self, transfer: &[u8]) -> Result<Vec<u8>, Error> {
        Ok(self.evaluate(&Transfer::decode(transfer)?, 1)?.encode())
    }

    pub(super) fn evaluate(
        &mut self,
        transfer: &Transfer<'_>,
        threads: usize,
    ) -> Result<Evaluated<'static>, Error> {
        let (header, first_node) = (&transfer.header, self.next_node);
        let basis = Basis::new(self.names.digest(), header.digest);
        ensure(first_node + header.numbers < LISTS, "the graph has too many nodes")?;
        self.names.advance(header.span, basis, header.positions[INPUTS] > 0)?;
        self.next_node += header.numbers;
        let pieces = self.names.look_up(transfer.used, threads);
        let slots = Slots::new(&pieces);
        let carried = transfer.name_carried(&slots, first_node).into();
        let evaluated = Evaluated { basis, first_node, slots: Cow::default(), carried };
        let resolve = |exits: Vec<Piece>| resolve(&exits, header, &evaluated, &slots);
        self.names.replace(transfer.retired, transfer.exits, threads, resolve);
        Ok(Evaluated { slots: pieces.into(), ..evaluated })
    }

    pub fn pack(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        put_varint(&mut bytes, self.next_node);
        bytes.extend(self.names.pack());
        bytes
    }

    pub fn unpack(mut bytes: &[u8]) -> Result<Transfers, Error> {
        Ok(Transfers { next_node: take_varint(&mut bytes)?, names: Names::unpack(bytes)? })
    }
}

/// Tells each shard which of its locations the epoch reads, and what the epoch leaves in them.
pub fn name_exits(pruned: &[u8], evaluated: &[u8]) -> Result<Vec<Vec<u8>>, Error> {
    let Pruned { header, mut entries, mut exits, .. } = Pruned::decode(pruned)?;
    let (evaluated, of) = (Evaluated::decode(evaluated)?, header.shards);
    evaluated.ensure_is_of(&header)?;
    let mut encoders = Vec::from_iter((0..of).map(|_| PieceEncoder::new()));
    let slots = Slots::new(&evaluated.slots);
    for exit in resolve(&take_pieces(&mut exits)?, &header, &evaluated, &slots) {
        encoders[shard_of(exit.start, of)].push(exit);
    }
    let share = |(shard, exits): (usize, PieceEncoder)| {
        let mut bytes = Label { span: header.span, shard, of }.encode();
        evaluated.basis.put(&mut bytes);
        put_varint(&mut bytes, header.positions[INPUTS]);
        bytes.extend_from_slice(take_section(&mut entries)?);
        exits.finish(&mut bytes);
        Ok(bytes)
    };
    encoders.into_iter().enumerate().map(share).collect()
}

/// Changes the epoch's slots in `parents` and `exits` to the transfer's, and returns the locations
/// of those. `used` has the locations of the epoch's slots.
pub(super) fn number_slots(
    used: &[Stretch],
    parents: &mut [Name],
    exits: &mut [Piece],
) -> Vec<Stretch> {
    let is_slot = |name: Name| (SLOTS..UNIONS).contains(&name.key());
    let copies = exits.iter().filter(|exit| is_slot(exit.name)).map(|exit| exit.keys());
    let united = parents.iter().filter(|name| is_slot(**name)).map(|name| name.run());
    let mut read = Vec::from_iter(copies.chain(united));
    normalize(&mut read);

    let (mut locations, mut skipped) = (Vec::new(), Vec::with_capacity(read.len()));
    let (mut used, mut first_slot, mut next_key) = (used, 0, SLOTS);
    for run in &read {
        skipped.push(run.start - next_key);
        next_key += run.len();
        let Range { mut start, end } = numbers(*run);
        while start < end {
            let (places, next_slot) = (used[0].range(), first_slot + used[0].range().len() as u32);
            if start < next_slot {
                let [from, to] =
                    [start, end.min(next_slot)].map(|slot| places.start + (slot - first_slot));
                locations.extend(by_page(from..to).map(Stretch::of));
                start = end.min(next_slot);
            } else {
                (used, first_slot) = (&used[1..], next_slot);
            }
        }
    }
    let renumber = |name: Name| match is_slot(name) {
        true => {
            let index = read.partition_point(|run| run.end <= name.key());
            Name::of(Run::at(name.key() - skipped[index], name.len()))
        }
        false => name,
    };
    parents.iter_mut().for_each(|name| *name = renumber(*name));
    exits.iter_mut().for_each(|exit| exit.name = renumber(exit.name));
    locations
}

/// The parts of ascending pieces that lie in ascending stretches.
pub(super) fn pieces_within(mut pieces: &[Piece], stretches: &[Stretch]) -> Vec<Piece> {
    let mut parts = Vec::new();
    for places in stretches.iter().map(|stretch| stretch.range()) {
        pieces = &pieces[gallop(pieces, |piece| piece.end() <= places.start)..];
        let overlapping = pieces.iter().take_while(|piece| piece.start < places.end);
        parts.extend(overlapping.map(|piece| piece.within(&places)));
    }
    parts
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

/// Naming is mostly waiting for memory, so what some local names stand for is asked for in bulk.
#[inline]
fn prefetch_names(names: impl Iterator<Item = Name> + Clone, slots: &Slots<'_>, carried: &[Name]) {
    // A key of another tier gives a hint that is useless but harmless, which is cheaper than a branch.
    let number = |name: Name, tier: u64| {
        (name.key() as u32) * u32::from(name.key() >> TIER_SHIFT == tier >> TIER_SHIFT)
    };
    names.clone().for_each(|name| prefetch(carried, number(name, UNIONS) as usize));
    slots.prefetch(names.map(move |name| number(name, SLOTS)));
}

/// Those of the `exits` that are not clean, with their names in the graph, cut at the ends of pages.
pub(super) fn resolve(
    exits: &[Piece],
    header: &Header,
    evaluated: &Evaluated<'_>,
    slots: &Slots<'_>,
) -> Vec<Piece> {
    let (first_node, carried) = (evaluated.first_node, &evaluated.carried[..]);
    let mut named = Vec::with_capacity(exits.len());
    let mut add = |piece: Piece| match piece.start / PAGE == (piece.end() - 1) / PAGE {
        true => named.push(piece),
        false => named.extend(by_page(piece.start..piece.end()).map(|part| piece.within(&part))),
    };
    for (index, &exit) in exits.iter().enumerate() {
        if index.is_multiple_of(NAMES_AHEAD) {
            let ahead = exits[index..].iter().take(NAMES_AHEAD);
            prefetch_names(ahead.map(|exit| exit.name), slots, carried);
        }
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
        } else if keys.start >= header.first_plain {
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

impl<'a> Transfer<'a> {
    pub(super) fn encode(&self) -> Vec<u8> {
        join_sections(&[&[&serialize(&self.header)[..]][..], &self.body()].concat())
    }

    pub(super) fn body(&self) -> [&'a [u8]; 5] {
        let Transfer { used, retired, carried, parents, exits, .. } = *self;
        [
            cast_slice(used),
            cast_slice(retired),
            cast_slice(carried),
            cast_slice(parents),
            cast_slice(exits),
        ]
    }

    pub(super) fn decode(mut bytes: &'a [u8]) -> Result<Transfer<'a>, Error> {
        let bytes = &mut bytes;
        Ok(Transfer {
            header: deserialize(take_section(bytes)?)?,
            used: take_array(bytes)?,
            retired: take_array(bytes)?,
            carried: take_array(bytes)?,
            parents: take_array(bytes)?,
            exits: take_array(bytes)?,
        })
    }

    fn name_carried(&self, slots: &Slots<'_>, first_node: u64) -> Vec<Name> {
        let (mut carried, mut asked) = (Vec::with_capacity(self.carried.len()), 0);
        for (&union, key) in self.carried.iter().zip(LASTING + first_node..) {
            if union.start >= asked {
                let ahead = self.parents[union.start as usize..].iter().take(NAMES_AHEAD);
                prefetch_names(ahead.copied(), slots, &carried);
                asked = union.start + NAMES_AHEAD as u32;
            }
            let name = common_name(self.parents_of(union), slots, &carried);
            carried.push(name.unwrap_or(Name::single(key)));
        }
        carried
    }

    #[inline]
    pub(super) fn parents_of(&self, carried: Stretch) -> &'a [Name] {
        &self.parents[carried.start as usize..carried.end as usize]
    }
}

impl<'a> Evaluated<'a> {
    fn encode(&self) -> Vec<u8> {
        let header = serialize(&(self.basis, self.first_node));
        join_sections(&[&header, cast_slice(&self.slots), cast_slice(&self.carried)])
    }

    pub(super) fn decode(mut bytes: &'a [u8]) -> Result<Evaluated<'a>, Error> {
        let (basis, first_node): (Basis, u64) = deserialize(take_section(&mut bytes)?)?;
        let (slots, carried) = (take_array(&mut bytes)?.into(), take_array(&mut bytes)?.into());
        Ok(Evaluated { basis, first_node, slots, carried })
    }

    pub(super) fn ensure_is_of(&self, epoch: &Header) -> Result<(), Error> {
        let fits = self.basis == Basis::new(self.basis.before, epoch.digest)
            && self.carried.len() == epoch.carried;
        ensure(fits, "the transfer is that of another epoch or attempt")
    }
}
