//! Copies of a link's bundles in the store, which outlast their workers.
//!
//! They lie in the graph's folder under the hash of their bytes, and are swept away with all else that the published
//! graph does not need. Some stores fetch megabytes for any range of an object. So each item has objects of its own,
//! which its reader takes whole, and one more small object has the bundle's offsets.
//!
//! An item's checksum does not say whose item it is. So the stored bytes are masked with their bundle's hash, and
//! those of another bundle in their place come out as damage.

use std::ops::Range;

use bytes::Bytes;
use contrail_graph::{Error, Objects, Read};
use contrail_scheduler::{Saved, bundle};

/// An item is stored in pieces, each of which a node fetches with one request.
const PIECE_BYTES: usize = 2 << 20;

/// Within the graph's folder.
pub const SAVED_FOLDER: &str = "unfinished";

pub(crate) fn write(bundle: &Bytes, objects: &dyn Objects) -> Result<Saved, Error> {
    let saved = Saved { bytes: bundle.len() as u64, hash: hash(bundle) };
    // The first item begins where the offsets end.
    let first = bundle.first_chunk().map(|offset| u64::from_le_bytes(*offset) as usize);
    let offsets = first.and_then(|end| bundle.get(..end)).ok_or_else(|| damaged(saved))?;
    let indexes = (0..).take_while(|&it| bundle::bounds_offset(it + 1) < offsets.len() as u64);
    let items = indexes.map(|index| bundle::cut(bundle, index)).collect::<Option<Vec<_>>>();
    let items = items.ok_or_else(|| damaged(saved))?;
    let pieces = (0..).zip(&items).flat_map(|(index, item)| {
        (0..).zip(item.chunks(PIECE_BYTES)).map(move |(piece, it)| (name(saved, index, piece), it))
    });
    let all = pieces.chain([(name_of_offsets(saved), offsets)]);
    objects.put_all(&mut all.map(|(name, bytes)| (name, mask(saved, 0, bytes.to_vec()))))?;
    Ok(saved)
}

/// For an object's bytes from `offset` on. Masking them again undoes it.
fn mask(saved: Saved, offset: u64, mut bytes: Vec<u8>) -> Vec<u8> {
    let mut mask = saved.hash.to_le_bytes();
    mask.rotate_left(offset as usize % size_of::<u128>());
    for chunk in bytes.chunks_mut(mask.len()) {
        chunk.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
    }
    bytes
}

fn name(saved: Saved, item: u32, piece: usize) -> String {
    format!("{}-{item}-{piece}", name_of_offsets(saved))
}

fn name_of_offsets(saved: Saved) -> String {
    format!("{SAVED_FOLDER}/{:032x}", saved.hash)
}

fn damaged(saved: Saved) -> Error {
    Error::Damaged(format!("{} or one of its items is not as it was saved", name_of_offsets(saved)))
}

/// One item of each of these bundles, checked. It takes two rounds of requests, however many they are.
pub(crate) fn read(wanted: &[(Saved, u32)], objects: &dyn Objects) -> Result<Vec<Bytes>, Error> {
    if wanted.is_empty() {
        return Ok(Vec::new());
    }
    let bounds_of = |&(saved, item): &(Saved, u32)| {
        let (offset, len) = (bundle::bounds_offset(item), size_of::<bundle::Bounds>() as u32);
        Read { name: name_of_offsets(saved), offset, len, is_shared: false }
    };
    let bounds = objects.get(&Vec::from_iter(wanted.iter().map(bounds_of)))?;
    let (mut reads, mut counts) = (Vec::new(), Vec::new());
    for (&(saved, item), bounds) in wanted.iter().zip(bounds) {
        let bounds = mask(saved, bundle::bounds_offset(item), bounds.to_vec());
        let offsets = bounds.as_chunks().0.first_chunk().expect("it is as long as was asked");
        let Range { start, end } = bundle::range(*offsets);
        if end <= start || end > saved.bytes {
            return Err(damaged(saved));
        }
        let lengths =
            (start..end).step_by(PIECE_BYTES).map(|at| (end - at).min(PIECE_BYTES as u64));
        let before = reads.len();
        reads.extend(lengths.enumerate().map(|(piece, len)| Read {
            name: name(saved, item, piece),
            offset: 0,
            len: len as u32,
            is_shared: false,
        }));
        counts.push(reads.len() - before);
    }
    let mut pieces = objects.get(&reads)?.into_iter();
    let check = |(&(saved, item), count): (&(Saved, u32), usize)| {
        let content = mask(saved, 0, Vec::from_iter(pieces.by_ref().take(count)).concat());
        bundle::check(&content.into(), item).ok_or_else(|| damaged(saved))
    };
    wanted.iter().zip(counts).map(check).collect()
}

/// It names objects, so a guest must not be able to make two alike.
fn hash(content: &[u8]) -> u128 {
    u128::from_le_bytes(*blake3::hash(content).as_bytes().first_chunk().expect("it is longer"))
}

#[cfg(test)]
mod tests {
    use contrail_graph::InMemory;

    use super::*;

    #[test]
    fn items_are_read_across_pieces_and_damage_is_found() {
        let items = [vec![1; PIECE_BYTES + 100], vec![], vec![2; 200], vec![3; 5]];
        let objects = InMemory::default();
        let saved = write(&bundle::pack(&items).into(), &objects).unwrap();
        let wanted = [2, 0, 1, 3].map(|item| (saved, item));
        let expected = [&items[2], &items[0], &items[1], &items[3]];
        assert!(read(&wanted, &objects).unwrap().iter().eq(expected));

        let is_damaged = |item| matches!(read(&[(saved, item)], &objects), Err(Error::Damaged(_)));
        objects.put(&name(saved, 0, 1), vec![0; 200]).unwrap();
        objects.contents().remove(&name(saved, 2, 0));
        assert_eq!([0, 1, 2, 3, 4].map(is_damaged), [true, false, true, false, true]);
        objects.put(&name_of_offsets(saved), vec![0; 40]).unwrap();
        assert!(is_damaged(1));
    }

    #[test]
    fn a_saved_item_of_another_bundle_counts_as_damage() {
        let objects = InMemory::default();
        let save = |byte| write(&bundle::pack(&[vec![byte; 9]]).into(), &objects).unwrap();
        let [own, other] = [1, 2].map(save);
        let foreign = objects.contents()[&name(other, 0, 0)].to_vec();
        objects.put(&name(own, 0, 0), foreign).unwrap();
        assert!(matches!(read(&[(own, 0)], &objects), Err(Error::Damaged(_))));
    }
}
