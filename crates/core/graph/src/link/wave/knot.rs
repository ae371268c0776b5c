//! An epoch's *knot*: the little of it that the one serial step must see.
//!
//! It has a *definition* for each placeholder that the epoch leaves in a location, unless that is sure to be clean.
//! A definition is a record whose head is the placeholder's number within the epoch, and whose runs are what it unites.
//! A carried union that only one such placeholder draws on is written out there. The knot's *roots* are the earlier
//! placeholders whose names the epoch's segment needs in any case.

use super::{
    PLACEHOLDERS, Standing, Wave,
    join::{Exits, Joined, open_prepared},
    trim::Trimmed,
};
use crate::{
    Error,
    coding::{
        deserialize, put_column, put_section, put_varint, serialize, take_column, take_section,
        take_varint,
    },
    keys::{LASTING, Run, TIERS, append, normalize},
    link::{
        pieces::{Name, Piece, Slots},
        prune::edges_in,
        pruned::{SLOTS, UNIONS, numbers},
        shards::PIECE_BLOCK_BYTES,
        transfer::Transfer,
    },
    records::{Head, SeriesEncoder},
};

const NONE: u32 = u32::MAX;

pub(super) struct Knot<'a> {
    pub(super) standing: Standing,
    /// How many of the epoch's placeholders are those of unions.
    pub(super) carried: u64,
    roots: &'a [u8],
    /// A series of records.
    pub(super) definitions: &'a [u8],
}

/// What [`Wave::tie`] keeps for [`Wave::write`].
pub(super) struct Tied<'a> {
    /// Of the live unions that are not carried.
    pub(super) edges: u64,
    /// The columns [`Trimmed::flags`] and [`Trimmed::carried`].
    pub(super) flags: &'a [u8],
    pub(super) carried: &'a [u8],
    pub(super) shards: Vec<&'a [u8]>,
}

struct Definer<'a> {
    transfer: &'a Transfer<'a>,
    standing: Standing,
    is_closed: bool,
    slots: Slots<'a>,
    series: SeriesEncoder,
}

impl Wave {
    /// Takes a prepared epoch, and what each shard has made for it. Returns the epoch's knot, and something for
    /// [`Wave::write`].
    pub fn tie(&self, prepared: &[u8], shards: &[&[u8]]) -> Result<[Vec<u8>; 2], Error> {
        let (transfer, pruned) = open_prepared(prepared)?;
        let transfer = &Transfer::decode(&transfer)?;
        let Joined { standing, slots, marks } = Joined::gather(self, transfer, shards)?;
        let (mut exits, mut roots) = (Exits::of(transfer)?, Vec::new());
        let waiting = slots.iter().filter(|slot| slot.name.key() >= PLACEHOLDERS);
        let [mut flags, mut carried] = [const { Vec::new() }; 2];
        let edges = if let Some(marks) = marks {
            exits.keep(&marks.read_exits);
            let trimmed = Trimmed::of(transfer, &pruned, &exits.local)?;
            for slot in waiting {
                let used = trimmed.slots.within(slot.start..slot.end());
                used.for_each(|part| append(&mut roots, slot.within(&part).keys()));
            }
            put_column(&mut flags, &trimmed.flags);
            put_column(&mut carried, &trimmed.carried);
            trimmed.edges
        } else {
            waiting.for_each(|slot| append(&mut roots, slot.keys()));
            flags.extend_from_slice(pruned.flags);
            put_column(&mut carried, &vec![1; transfer.carried.len()]);
            let of_carried: u64 = transfer.parents.iter().map(|name| edges_in(name.run())).sum();
            pruned.header.edges.saturating_sub(of_carried)
        };

        let recent: [u64; TIERS] =
            [0, 0, LASTING + standing.first_node, standing.placeholders.start];
        let series = SeriesEncoder::new(recent, PIECE_BLOCK_BYTES);
        let (is_closed, slots) = (self.is_closed(), Slots::new(&slots));
        let mut definer = Definer { transfer, standing, is_closed, slots, series };
        definer.define_unions(&exits.outward);
        definer.define_copies(&exits);

        let [mut knot, mut tied] = [const { Vec::new() }; 2];
        put_section(&mut knot, &serialize(&(standing, transfer.carried.len() as u64)));
        put_section(&mut knot, &encode_roots(roots));
        knot.extend(definer.series.finish());
        put_varint(&mut tied, edges);
        [&flags[..], &carried].iter().chain(shards).for_each(|it| put_section(&mut tied, it));
        Ok([knot, tied])
    }
}

impl Definer<'_> {
    fn define_unions(&mut self, exits: &[Piece]) {
        let count = self.transfer.carried.len();
        let mut is_exported = vec![false; count];
        for exit in exits.iter().filter(|exit| exit.name.key() >= PLACEHOLDERS) {
            let own = numbers(exit.keys());
            is_exported[count.min(own.start as usize)..count.min(own.end as usize)].fill(true);
        }
        let owners = self.find_owners(&is_exported);
        // Each owner's members, as a linked list.
        let (mut first, mut next) = (vec![NONE; count], vec![NONE; count]);
        for at in (0..count).rev().filter(|&at| owners[at] != NONE) {
            next[at] = std::mem::replace(&mut first[owners[at] as usize], at as u32);
        }
        // What stands for each owner in later definitions. Members count as clean, since they are written out.
        let (mut names, mut runs) = (vec![Name::CLEAN; count], Vec::new());
        for owner in (0..count).filter(|&at| owners[at] == at as u32) {
            runs.clear();
            let mut member = first[owner];
            while member != NONE {
                self.append_parents(member, &names, &mut runs);
                member = next[member as usize];
            }
            normalize(&mut runs);
            names[owner] = self.define_union(owner as u64, is_exported[owner], &mut runs);
        }
    }

    /// A union's *owner* is itself if it is exported or several owners draw on it, and otherwise the one that does.
    fn find_owners(&self, is_exported: &[bool]) -> Vec<u32> {
        let owner = |(at, &is_exported): (u32, &bool)| if is_exported { at } else { NONE };
        let mut owners = Vec::from_iter((0..).zip(is_exported).map(owner));
        for (at, &union) in self.transfer.carried.iter().enumerate().rev() {
            let user = owners[at];
            let parents = self.transfer.parents_of(union).iter().filter(|_| user != NONE);
            for parent in parents.filter(|it| it.key() >= UNIONS).flat_map(|it| numbers(it.run())) {
                let owner = &mut owners[parent as usize];
                *owner = if *owner == NONE || *owner == user { user } else { parent };
            }
        }
        owners
    }

    #[inline]
    fn append_parents(&self, union: u32, names: &[Name], runs: &mut Vec<Run>) {
        for parent in self.transfer.parents_of(self.transfer.carried[union as usize]) {
            let own = numbers(parent.run());
            if parent.key() < UNIONS {
                self.slots.within(own).for_each(|piece| append(runs, piece.keys()));
            } else {
                let names = names[own.start as usize..own.end as usize].iter();
                runs.extend(names.filter(|name| **name != Name::CLEAN).map(|name| name.run()));
            }
        }
    }

    /// Returns what stands for the union in later definitions.
    fn define_union(&mut self, number: u64, is_exported: bool, runs: &mut Vec<Run>) -> Name {
        let known = runs.partition_point(|run| run.start < PLACEHOLDERS);
        let is_stored = known > 0 && Name::for_short(runs[0].hull(runs[known - 1])).is_none();
        let name = match runs[..] {
            [] => return Name::CLEAN,
            // A closed wave must keep every path to an earlier placeholder, or its marks would miss stored edges.
            _ if is_stored && !self.is_closed => {
                let own = Name::single(LASTING + self.standing.first_node + number);
                runs.splice(.., [own.run()]);
                own
            }
            [run] if is_copy(run) && !is_exported => return Name::of(run),
            [run] if is_copy(run) => Name::of(run),
            _ => {
                // The first and the last name are enough to show that it has no short one.
                runs.drain(if is_stored && known > 2 { 1..known - 1 } else { 0..0 });
                Name::single(self.standing.placeholders.start + number)
            }
        };
        self.series.push(Head::single(number), runs);
        name
    }

    fn define_copies(&mut self, exits: &Exits) {
        let mut defined = 0;
        for (local, outward) in exits.local.iter().zip(&exits.outward) {
            let (slots, own) = (numbers(local.keys()), numbers(outward.keys()));
            // The parts of an exit that does not step have the same placeholder.
            if (SLOTS..UNIONS).contains(&local.name.key()) && own.start >= defined {
                for piece in self.slots.within(slots.clone()) {
                    let head = piece.moved_to(own.start + (piece.start - slots.start)).head();
                    self.series.push(head, &[piece.name.run()]);
                }
                defined = own.end;
            }
        }
    }
}

/// Whether a definition with only this run needs no node, whatever the run turns out to hold.
#[inline]
pub(super) fn is_copy(run: Run) -> bool {
    if run.start < PLACEHOLDERS { Name::for_short(run).is_some() } else { run.len() == 1 }
}

fn encode_roots(mut roots: Vec<Run>) -> Vec<u8> {
    normalize(&mut roots);
    let ([mut gaps, mut lengths, mut bytes], mut end) = ([const { Vec::new() }; 3], PLACEHOLDERS);
    for root in roots {
        put_varint(&mut gaps, root.start - std::mem::replace(&mut end, root.end));
        put_varint(&mut lengths, root.len());
    }
    put_column(&mut bytes, &gaps);
    put_column(&mut bytes, &lengths);
    bytes
}

impl<'a> Knot<'a> {
    pub(super) fn decode(mut bytes: &'a [u8]) -> Result<Knot<'a>, Error> {
        let (standing, carried) = deserialize(take_section(&mut bytes)?)?;
        Ok(Knot { standing, carried, roots: take_section(&mut bytes)?, definitions: bytes })
    }

    /// They are normalized.
    pub(super) fn roots(&self) -> Result<Vec<Run>, Error> {
        let (mut bytes, [mut gaps, mut lengths]) = (self.roots, [const { Vec::new() }; 2]);
        take_column(&mut bytes, &mut gaps)?;
        take_column(&mut bytes, &mut lengths)?;
        let (mut roots, mut end) = (Vec::with_capacity(lengths.len()), PLACEHOLDERS);
        let (mut gaps, mut lengths) = (&gaps[..], &lengths[..]);
        while !lengths.is_empty() {
            let root = Run::at(end + take_varint(&mut gaps)?, take_varint(&mut lengths)?);
            end = root.end;
            roots.push(root);
        }
        Ok(roots)
    }
}

impl<'a> Tied<'a> {
    pub(super) fn decode(mut bytes: &'a [u8]) -> Result<Tied<'a>, Error> {
        let bytes = &mut bytes;
        let (edges, flags, carried) =
            (take_varint(bytes)?, take_section(bytes)?, take_section(bytes)?);
        let mut shards = Vec::new();
        while !bytes.is_empty() {
            shards.push(take_section(bytes)?);
        }
        Ok(Tied { edges, flags, carried, shards })
    }
}
