//! An epoch's *transfer*: how it changes the names of the locations.
//!
//! A value that an input of its own epoch reaches is not clean, and gets a key of its own, so its name
//! depends on no other epoch. The rest of what an epoch leaves are copies of entries, and *carried* unions,
//! which may turn out clean or a copy. A follower evaluates these in order, and a [wave](super::Wave) gives
//! them placeholders.

use bytemuck::cast_slice;
use contrail_summary::{gallop, prefetch};

use super::{
    Names,
    basis::Basis,
    pieces::{Name, Piece, Slots},
    pruned::{Header, SLOTS, UNIONS, join_sections, numbers},
    shards::{PAGE, Stretch, by_page},
};
use crate::{
    Error,
    coding::{deserialize, serialize, take_array, take_section},
    error::ensure,
    events::INPUTS,
    keys::{LASTING, LISTS, Run, TIER_SHIFT},
};

const NAMES_AHEAD: usize = 128;

pub(super) struct Transfer<'a> {
    pub(super) header: Header,
    /// The locations of the epoch's slots.
    pub(super) used: &'a [Stretch],
    /// The locations whose names end, which is all that the epoch writes unless its wave is closed.
    pub(super) retired: &'a [Stretch],
    /// For each carried union, where its parents are in `parents`.
    pub(super) carried: &'a [Stretch],
    pub(super) parents: &'a [Name],
    pub(super) exits: &'a [Piece],
}

/// What an epoch's local keys stand for.
#[derive(Clone, Debug)]
pub(super) struct Evaluated {
    pub(super) basis: Basis,
    /// The number of the segment's first union.
    pub(super) first_node: u64,
    /// What the slots hold.
    pub(super) slots: Vec<Piece>,
    /// The name of each carried union: its own key, if it has to be stored.
    pub(super) carried: Vec<Name>,
}

/// The names at one cut. The default is the start of the run.
#[derive(Clone, Debug, Default)]
pub(super) struct Transfers {
    pub(super) next_node: u64,
    pub(super) names: Names,
}

impl Transfers {
    pub(super) fn beginning_at(start: contrail_machine::InstructionCount) -> Transfers {
        Transfers { next_node: 0, names: Names::beginning_at(start) }
    }

    /// Moves from the start of the epoch to its end.
    pub(super) fn evaluate(
        &mut self,
        transfer: &Transfer<'_>,
        threads: usize,
    ) -> Result<Evaluated, Error> {
        let (header, first_node) = (&transfer.header, self.next_node);
        let basis = Basis::new(self.names.digest(), header.digest);
        ensure(first_node + header.numbers < LISTS, "the graph has too many nodes")?;
        self.names.advance(header.span, basis, header.positions[INPUTS] > 0)?;
        self.next_node += header.numbers;
        let pieces = self.names.look_up(transfer.used, threads);
        let slots = Slots::new(&pieces);
        let carried = transfer.name_carried(&slots, first_node);
        let evaluated = Evaluated { basis, first_node, slots: Vec::new(), carried };
        let resolve = |exits: Vec<Piece>| resolve(&exits, header, &evaluated, &slots);
        self.names.replace(transfer.retired, transfer.exits, threads, resolve);
        Ok(Evaluated { slots: pieces, ..evaluated })
    }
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
pub(super) fn common_name(parents: &[Name], slots: &Slots<'_>, carried: &[Name]) -> Option<Name> {
    let mut so_far: Option<Run> = None;
    let mut add = |run: Run| {
        let hull = so_far.map_or(run, |so_far| so_far.hull(run));
        let has_gap = hull.len() > run.len() + so_far.map_or(0, Run::len);
        so_far = Some(hull);
        Name::for_short(hull).filter(|_| !has_gap).map(drop)
    };
    for parent in parents {
        let std::ops::Range { start, end } = numbers(parent.run());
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
    evaluated: &Evaluated,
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

impl Evaluated {
    pub(super) fn ensure_is_of(&self, epoch: &Header) -> Result<(), Error> {
        let fits = self.basis == Basis::new(self.basis.before, epoch.digest)
            && self.carried.len() == epoch.carried;
        ensure(fits, "the transfer is that of another epoch or attempt")
    }
}
