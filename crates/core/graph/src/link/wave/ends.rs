//! The names at the two ends of a wave, which pass from one wave to the next through the store.

use std::collections::BTreeSet;

use super::{
    Wave,
    solve::{Meanings, Solved, Table},
};
use crate::{
    Error, Objects,
    coding::{Hash, deserialize, serialize, take_section},
    error::{damaged, ensure},
    link::{Layout, Names, pruned::join_sections, shards::shard_of, transfer::Transfers},
};

impl Wave {
    /// Returns a share for each shard. It fails with [`Error::WantsMemory`] if the names would take more than
    /// `memory_bytes`.
    pub fn load_names(
        &self,
        objects: &dyn Objects,
        memory_bytes: usize,
    ) -> Result<Vec<Vec<u8>>, Error> {
        if !self.has_names() {
            return Ok(vec![Vec::new(); self.shards]);
        }
        ensure(!self.is_closed(), "a closed wave covers a whole run")?;
        let Transfers { next_node, names } = self.tip.load_names(objects, memory_bytes)?;
        let share = |(shard, names): (usize, Vec<u8>)| {
            join_sections(&[&serialize(&(shard, next_node)), &names])
        };
        Ok(names.pack_shards(self.shards).into_iter().enumerate().map(share).collect())
    }

    /// If not, every share of [`Wave::load_names`] is empty.
    pub fn has_names(&self) -> bool {
        self.tip.root().is_some()
    }

    pub(super) fn unpack_names(&self, shard: usize, mut share: &[u8]) -> Result<Transfers, Error> {
        if !self.has_names() {
            return Ok(Transfers::beginning_at(self.start));
        }
        let (own, next_node): (usize, _) = deserialize(take_section(&mut share)?)?;
        let names = Names::unpack(take_section(&mut share)?)?;
        let fits = (own, names.digest()) == (shard, self.tip.digest());
        ensure(fits, "the names are those of another shard or tip")?;
        Ok(Transfers { next_node, names })
    }

    /// Takes the last result of each shard, and all results of [`Wave::solve`]. Stores the snapshot as `prefix/...`, and
    /// returns a short note for [`Finish`](crate::link::Finish).
    pub fn store_names(
        &self,
        layout: Layout,
        [shards, solved]: [&[&[u8]]; 2],
        prefix: &str,
        objects: &dyn Objects,
    ) -> Result<Vec<u8>, Error> {
        let (mut table, mut waves) = (Table::default(), BTreeSet::new());
        for solved in solved {
            let solved = Solved::decode(solved)?;
            let own = solved.standing.placeholders;
            waves.insert(solved.standing.wave);
            solved.visit(own, |piece| table.push(own.start, piece));
        }
        let (mut packed, mut known) = (Vec::new(), None::<BTreeSet<u32>>);
        for (shard, mut bytes) in shards.iter().copied().enumerate() {
            let (own, wave): (usize, Hash) = deserialize(take_section(&mut bytes)?)?;
            ensure(own == shard, "the shards are mixed up")?;
            waves.insert(wave);
            packed.push(take_section(&mut bytes)?);
            if let Some(regions) = Names::known_regions_of(packed[shard])? {
                known.get_or_insert_default().extend(regions);
            }
        }
        ensure(waves.len() == 1 && packed.len() == self.shards, "the names are of two attempts")?;
        let (known, mut all) = (known.map(Vec::from_iter), None);
        for (shard, packed) in packed.into_iter().enumerate() {
            let (mut names, mut pieces) = (Names::unpack(packed)?, Vec::new());
            names.add_unknown_regions(known.iter().flatten().copied());
            let own = names.pieces().filter(|piece| shard_of(piece.start, self.shards) == shard);
            own.for_each(|piece| table.substitute(piece, |piece| pieces.push(piece)));
            let all = match &mut all {
                Some(all) => all,
                None => all.insert(Names::empty(names.at(), names.digest(), known.clone())?),
            };
            all.replace(&[], &pieces, 1, |pieces| pieces);
        }
        layout.store_names(&all.ok_or_else(|| damaged("there are no shards"))?, prefix, objects)
    }
}
