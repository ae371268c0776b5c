//! Short forms of what travels to the naming step and back, for when that is on another machine.
//!
//! The step itself reads and writes plain arrays in place. Packing and unpacking need no order, so
//! other threads can do them.

use super::{Named, snapshot::Encoded};
use crate::{
    Error,
    coding::{deserialize, put_section, serialize, take_section},
    keys::TIERS,
    link::{
        basis::Basis,
        pieces::{Name, Piece},
        shards::{
            PIECE_BLOCK_BYTES, Stretch, put_pieces, put_stretches, take_pieces, take_stretches,
        },
        transfer::{Evaluated, Transfer},
    },
    records::{Head, Records, SeriesEncoder},
};

pub fn pack_transfer(transfer: &[u8]) -> Result<Vec<u8>, Error> {
    let (transfer, mut bytes) = (Transfer::decode(transfer)?, Vec::new());
    put_section(&mut bytes, &serialize(&transfer.header));
    put_stretches(&mut bytes, transfer.used);
    put_stretches(&mut bytes, transfer.retired);
    put_pieces(&mut bytes, transfer.exits.iter().copied());
    let (mut unions, mut runs) = (SeriesEncoder::new([0; TIERS], PIECE_BLOCK_BYTES), Vec::new());
    for (number, &union) in (0..).zip(transfer.carried) {
        runs.clear();
        runs.extend(transfer.parents_of(union).iter().map(|name| name.run()));
        unions.push(Head::single(number), &runs);
    }
    bytes.extend(unions.finish());
    Ok(bytes)
}

pub fn unpack_transfer(mut bytes: &[u8]) -> Result<Vec<u8>, Error> {
    let header = deserialize(take_section(&mut bytes)?)?;
    let [mut used, mut retired, mut carried] = [const { Vec::new() }; 3];
    take_stretches(&mut bytes, &mut used)?;
    take_stretches(&mut bytes, &mut retired)?;
    let (exits, mut parents, mut records) = (&take_pieces(&mut bytes)?, vec![], Records::default());
    while records.decode_next(&mut bytes)? {
        for (_, runs) in records.iter() {
            let start = parents.len() as u32;
            parents.extend(runs.iter().copied().map(Name::of));
            carried.push(Stretch { start, end: parents.len() as u32 });
        }
    }
    let (used, retired, carried, parents) = (&used, &retired, &carried, &parents);
    Ok(Transfer { header, used, retired, carried, parents, exits }.encode())
}

impl Named {
    pub fn pack(&self) -> Vec<u8> {
        let Evaluated { basis, first_node, slots, carried } = &self.evaluated;
        let mut bytes = Vec::new();
        put_section(&mut bytes, &serialize(&(basis, first_node, carried.len())));
        put_pieces(&mut bytes, slots.iter().copied());
        let tainted = (0..).zip(carried).filter(|(_, name)| **name != Name::CLEAN);
        put_pieces(&mut bytes, tainted.map(|(at, &name)| Piece::new(at..at + 1, name, false)));
        if let Some(Encoded { parts, known_regions }) = &self.snapshot {
            put_section(&mut bytes, &serialize(known_regions));
            parts.iter().for_each(|part| put_section(&mut bytes, part));
        }
        bytes
    }

    pub fn unpack(mut bytes: &[u8]) -> Result<Named, Error> {
        let (basis, first_node, count): (Basis, u64, usize) =
            deserialize(take_section(&mut bytes)?)?;
        let (slots, mut carried) = (take_pieces(&mut bytes)?, vec![Name::CLEAN; count]);
        take_pieces(&mut bytes)?.iter().for_each(|it| carried[it.start as usize] = it.name);
        let mut snapshot = None;
        if !bytes.is_empty() {
            let (known_regions, mut parts) = (deserialize(take_section(&mut bytes)?)?, Vec::new());
            while !bytes.is_empty() {
                parts.push(take_section(&mut bytes)?.to_vec());
            }
            snapshot = Some(Encoded { parts, known_regions });
        }
        let evaluated = Evaluated { basis, first_node, slots, carried };
        Ok(Named { evaluated, snapshot })
    }
}
