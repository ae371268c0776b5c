//! Blobs that a link keeps in the store, so that they outlast their workers.
//!
//! They lie in the graph's folder under the hash of their bytes, in pieces, and are swept away with
//! all else that the published graph does not need.
//!
//! An item's checksum does not say whose item it is. So the stored bytes are masked with their blob's hash, and
//! those of another blob in their place come out as damage.

use std::ops::Range;

use bytes::Bytes;
use contrail_graph::{Error, Objects, Read};
use contrail_scheduler::{Saved, bundle};

/// Each piece passes through the front's memory, and is one object.
const PIECE_BYTES: u64 = 4 << 20;

/// Within the graph's folder.
pub const SAVED_FOLDER: &str = "unfinished";

pub(crate) fn write(content: &[u8], objects: &dyn Objects) -> Result<Saved, Error> {
    let saved = Saved { bytes: content.len() as u64, hash: hash(content) };
    for (number, piece) in (0..).zip(content.chunks(PIECE_BYTES as usize)) {
        objects.put(&name(saved, number), mask(saved, number * PIECE_BYTES, piece.to_vec()))?;
    }
    Ok(saved)
}

/// For bytes from `offset` on. Masking them again undoes it.
fn mask(saved: Saved, offset: u64, mut bytes: Vec<u8>) -> Vec<u8> {
    let mut mask = saved.hash.to_le_bytes();
    mask.rotate_left(offset as usize % size_of::<u128>());
    for chunk in bytes.chunks_mut(mask.len()) {
        chunk.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
    }
    bytes
}

fn name(saved: Saved, piece: u64) -> String {
    format!("{SAVED_FOLDER}/{:032x}-{piece}", saved.hash)
}

fn reads_of(saved: Saved, range: Range<u64>) -> impl Iterator<Item = Read> {
    (range.start / PIECE_BYTES..range.end.div_ceil(PIECE_BYTES)).map(move |piece| {
        let first = piece * PIECE_BYTES;
        let (start, end) = (range.start.max(first), range.end.min(first + PIECE_BYTES));
        let (offset, len) = (start - first, (end - start) as u32);
        Read { name: name(saved, piece), offset, len, is_shared: false }
    })
}

fn damaged(saved: Saved) -> Error {
    Error::Damaged(format!("{} or a later piece is not as it was saved", name(saved, 0)))
}

/// Each of these blobs whole, or one item of it, checked. It takes two rounds of requests, however many they are.
pub(crate) fn read(
    wanted: &[(Saved, Option<u32>)],
    objects: &dyn Objects,
) -> Result<Vec<Bytes>, Error> {
    let bounds_of = |&(saved, item): &(Saved, Option<u32>)| {
        let start = bundle::bounds_offset(item?);
        Some((saved, start..start + size_of::<bundle::Bounds>() as u64))
    };
    let mut bounds =
        read_ranges(wanted.iter().filter_map(bounds_of).collect(), objects)?.into_iter();
    let range_of = |&(saved, item): &(Saved, Option<u32>)| {
        let Some(bounds) = item.and_then(|_| bounds.next()) else { return (saved, 0..saved.bytes) };
        let offsets = bounds.as_chunks().0.first_chunk().expect("it is as long as was asked");
        (saved, bundle::range(*offsets))
    };
    let contents = read_ranges(wanted.iter().map(range_of).collect(), objects)?;
    let check = |(&(saved, item), content): (&(Saved, Option<u32>), Bytes)| {
        let sound = match item {
            Some(index) => bundle::check(&content, index),
            None => (hash(&content) == saved.hash).then_some(content),
        };
        sound.ok_or_else(|| damaged(saved))
    };
    wanted.iter().zip(contents).map(check).collect()
}

fn read_ranges(
    ranges: Vec<(Saved, Range<u64>)>,
    objects: &dyn Objects,
) -> Result<Vec<Bytes>, Error> {
    let (mut reads, mut layouts) = (Vec::new(), Vec::new());
    for (saved, range) in ranges {
        if range.is_empty() || range.end > saved.bytes {
            return Err(damaged(saved));
        }
        let (before, offset) = (reads.len(), range.start);
        reads.extend(reads_of(saved, range));
        layouts.push((saved, offset, reads.len() - before));
    }
    let mut pieces = if reads.is_empty() { Vec::new() } else { objects.get(&reads)? }.into_iter();
    let join = |(saved, offset, count): (Saved, u64, usize)| {
        Bytes::from(mask(saved, offset, Vec::from_iter(pieces.by_ref().take(count)).concat()))
    };
    Ok(layouts.into_iter().map(join).collect())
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
        let items = [vec![1; PIECE_BYTES as usize - 100], vec![], vec![2; 200], vec![3; 5]];
        let (content, objects) = (bundle::pack(&items), InMemory::default());
        let saved = write(&content, &objects).unwrap();
        let wanted = [Some(2), None, Some(1), Some(3)].map(|item| (saved, item));
        let expected = [&items[2], &content, &items[1], &items[3]];
        assert!(read(&wanted, &objects).unwrap().iter().eq(expected));

        let zeros = vec![0; content.len() - PIECE_BYTES as usize];
        objects.put(&name(saved, 1), zeros).unwrap();
        for item in [None, Some(2), Some(3), Some(4)] {
            assert!(matches!(read(&[(saved, item)], &objects), Err(Error::Damaged(_))), "{item:?}");
        }
    }

    #[test]
    fn a_saved_item_of_another_bundle_counts_as_damage() {
        let objects = InMemory::default();
        let save = |byte| write(&bundle::pack(&[vec![byte; 9]]), &objects).unwrap();
        let [own, other] = [1, 2].map(save);
        let foreign = objects.get(&Vec::from_iter(reads_of(other, 0..other.bytes))).unwrap();
        objects.put(&name(own, 0), foreign.concat()).unwrap();
        assert!(matches!(read(&[(own, Some(0))], &objects), Err(Error::Damaged(_))));
    }
}
