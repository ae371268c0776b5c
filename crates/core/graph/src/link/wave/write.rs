//! Puts the solver's names in the place of an epoch's placeholders, and stores its segment.

use contrail_summary::gallop;
use serde::{Deserialize, Serialize};

use super::{
    Wave,
    join::{Joined, open_prepared},
    knot::Tied,
    solve::{Meanings, Solved},
};
use crate::{
    Error, Objects, Segment,
    coding::{Hash, serialize, take_column},
    error::ensure,
    index::{Predecessor, provisional_families},
    keys::{LASTING, Run},
    link::{
        Layout,
        basis::Basis,
        pieces::{Name, Piece, Slots},
        prune::edges_in,
        pruned::{Header, Pruned, UNIONS, numbers},
        transfer::{Evaluated, Transfer, common_name, pieces_within},
        writer::FolderWriter,
    },
    manifest::{Folder, Stored},
};

/// What [`Wave::write`] hands on.
#[derive(Serialize, Deserialize)]
pub(in crate::link) struct WrittenSegment {
    pub(in crate::link) wave: Hash,
    pub(in crate::link) basis: Basis,
    pub(in crate::link) segment: Segment,
    /// Its provisional families, unless it has none. They are needless once the wave has ended.
    pub(in crate::link) families: Option<(Folder, Stored)>,
}

impl Wave {
    /// Takes a prepared epoch, and what [`Wave::tie`] and [`Wave::solve`] have made for it. Stores the epoch's objects
    /// as `prefix/...`, and no other call may be given the same prefix. Returns a short note for [`Finish`](crate::link::Finish).
    pub fn write(
        &self,
        layout: Layout,
        [prepared, tied, solved]: [&[u8]; 3],
        prefix: &str,
        objects: &dyn Objects,
    ) -> Result<Vec<u8>, Error> {
        let ((transfer, pruned), tied) = (open_prepared(prepared)?, Tied::decode(tied)?);
        let (whole, solved) = (Transfer::decode(&transfer)?, Solved::decode(solved)?);
        let Joined { standing, slots: joined, marks } = Joined::gather(self, &whole, &tied.shards)?;
        ensure(solved.standing == standing, "the names are those of another epoch or attempt")?;
        let (mut slots, mut is_needed) = (Vec::with_capacity(joined.len()), Vec::new());
        joined.into_iter().for_each(|it| solved.substitute(it, |it| it.append_to(&mut slots)));
        take_column(&mut { tied.carried }, &mut is_needed)?;
        let (carried, edges) = name_carried(&whole, &solved, &Slots::new(&slots), is_needed);
        let (basis, first_node) = (standing.basis, standing.first_node);
        let evaluated = Evaluated { basis, first_node, slots, carried };

        let names_serve_from = pruned.header.names_serve_from.filter(|_| !self.is_closed());
        let header = Header { edges: tied.edges + edges, names_serve_from, ..pruned.header };
        let read = marks.as_ref().map(|marks| pieces_within(whole.exits, &marks.read_exits));
        let transfer = Transfer {
            exits: read.as_deref().unwrap_or(whole.exits),
            retired: marks.as_ref().map_or(whole.retired, |marks| &marks.retired),
            ..whole
        };
        let pruned = Pruned { header, flags: tied.flags, ..pruned };
        let stored = layout.write_segment(&transfer, &pruned, &evaluated, prefix, objects)?;
        let predecessors = find_predecessors(&whole, &evaluated, &stored.exits);
        let families = provisional_families(&stored.segment, &stored.skeleton, predecessors)?;
        let store = || {
            let prefix = format!("{prefix}/families");
            let mut folder = FolderWriter::new(objects, &prefix, layout.object_bytes);
            let stored = folder.add(&families)?;
            folder.finish().map(|folder| (folder, stored))
        };
        let (segment, families) = (stored.segment, (!families.is_empty()).then(store).transpose()?);
        Ok(serialize(&WrittenSegment { wave: standing.wave, basis, segment, families }))
    }
}

/// The solver's names stand, since later epochs use them. Any other union gets a name only if the segment needs it,
/// because only then are its slots' names known. Also returns the edges of the unions that have to be stored.
fn name_carried(
    transfer: &Transfer<'_>,
    solved: &Solved,
    slots: &Slots<'_>,
    mut is_needed: Vec<u8>,
) -> (Vec<Name>, u64) {
    let (mut names, first) =
        (vec![Name::CLEAN; transfer.carried.len()], solved.standing.first_node);
    let own = |number: usize| Name::single(LASTING + first + number as u64);
    solved.visit(Run::at(solved.standing.placeholders.start, names.len() as u64), |piece| {
        for at in piece.start..piece.end() {
            names[at as usize] = piece.within(&(at..at + 1)).name;
        }
    });
    for (number, &union) in transfer.carried.iter().enumerate().rev() {
        if names[number] == own(number) || names[number] == Name::CLEAN && is_needed[number] != 0 {
            for parent in transfer.parents_of(union).iter().filter(|it| it.key() >= UNIONS) {
                let parents = numbers(parent.run());
                is_needed[parents.start as usize..parents.end as usize].fill(1);
            }
        }
    }
    let mut edges = 0;
    for (number, &union) in transfer.carried.iter().enumerate() {
        let parents = transfer.parents_of(union);
        if names[number] == Name::CLEAN && is_needed[number] != 0 {
            names[number] = common_name(parents, slots, &names).unwrap_or(own(number));
        }
        if names[number] == own(number) {
            edges += parents.iter().map(|parent| edges_in(parent.run())).sum::<u64>();
        }
    }
    (names, edges)
}

/// The earlier unions that the epoch reads and overwrites. `exits` have their names in the graph.
fn find_predecessors(
    transfer: &Transfer<'_>,
    evaluated: &Evaluated,
    mut exits: &[Piece],
) -> Vec<Predecessor> {
    let (mut used, mut written, mut first_slot) = (transfer.used, transfer.retired, 0);
    let (first_own, mut found) = (LASTING + evaluated.first_node, Vec::new());
    for piece in evaluated.slots.iter().filter(|piece| piece.name.key() >= LASTING) {
        for slot in piece.start..if piece.steps() { piece.end() } else { piece.start + 1 } {
            while slot - first_slot >= used[0].end - used[0].start {
                (first_slot, used) = (first_slot + (used[0].end - used[0].start), &used[1..]);
            }
            let location = used[0].start + (slot - first_slot);
            written = &written[gallop(written, |stretch| stretch.end <= location)..];
            if written.first().is_some_and(|stretch| stretch.start <= location) {
                exits = &exits[gallop(exits, |exit| exit.end() <= location)..];
                let is_own = |exit: &Piece| exit.start <= location && exit.keys().end > first_own;
                let is_gone = !exits.first().is_some_and(is_own);
                let keys = piece.within(&(slot..slot + 1)).keys().iter();
                found.extend(keys.map(|key| Predecessor { is_gone, location, key }));
            }
        }
    }
    found
}
