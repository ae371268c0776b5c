//! One blob that holds many *items*, each of which can be fetched and checked by itself.
//!
//! In a shuffle, each task of one step has something for each task of the next. With a file for each pair there would
//! be hundreds of thousands, and the planner would have to hear of them all.
//!
//! A bundle starts with the offset of each item, and then that of its own end. An item starts with
//! its checksum.

use std::ops::Range;

use bytes::Bytes;
use twox_hash::XxHash3_128;

const OFFSET_BYTES: usize = size_of::<u64>();
const CHECKSUM_BYTES: usize = size_of::<u128>();

/// The two offsets between which an item lies.
pub type Bounds = [[u8; OFFSET_BYTES]; 2];

pub fn pack(items: &[Vec<u8>]) -> Vec<u8> {
    let mut offsets = vec![(items.len() + 1) * OFFSET_BYTES];
    for (index, item) in items.iter().enumerate() {
        offsets.push(offsets[index] + CHECKSUM_BYTES + item.len());
    }
    let mut bundle = Vec::with_capacity(offsets[items.len()]);
    bundle.extend(offsets.into_iter().flat_map(|offset| (offset as u64).to_le_bytes()));
    for (index, item) in (0..).zip(items) {
        bundle.extend(checksum(index, item));
        bundle.extend_from_slice(item);
    }
    bundle
}

/// Where in a bundle the [`Bounds`] of an item are.
pub fn bounds_offset(index: u32) -> u64 {
    u64::from(index) * OFFSET_BYTES as u64
}

pub fn range(bounds: Bounds) -> Range<u64> {
    u64::from_le_bytes(bounds[0])..u64::from_le_bytes(bounds[1])
}

/// An item with its checksum, unless the bundle is too short for it.
pub fn cut(bundle: &Bytes, index: u32) -> Option<Bytes> {
    let (offsets, _) = bundle.get(bounds_offset(index) as usize..)?.as_chunks();
    let Range { start, end } = range(*offsets.first_chunk()?);
    Some(bundle.slice_ref(bundle.get(start as usize..end as usize)?))
}

/// An item without its checksum, unless it is damaged.
pub fn check(item: &Bytes, index: u32) -> Option<Bytes> {
    let (expected, content) = item.split_first_chunk()?;
    (*expected == checksum(index, content)).then(|| item.slice(CHECKSUM_BYTES..))
}

/// It covers the index too, since the offsets have no checksum of their own.
fn checksum(index: u32, content: &[u8]) -> [u8; CHECKSUM_BYTES] {
    XxHash3_128::oneshot_with_seed(index.into(), content).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_damaged_bundle_gives_the_right_item_or_none() {
        let items = [vec![1, 2, 3], vec![], vec![1, 2, 3], vec![9; 40]];
        let open = |bundle: Vec<u8>| {
            let bundle = Bytes::from(bundle);
            Vec::from_iter((0..4).map(|index| check(&cut(&bundle, index)?, index)))
        };
        let sound = pack(&items);
        let expected = items.map(|item| Some(Bytes::from(item)));
        assert_eq!(open(sound.clone()), expected);
        for bit in 0..8 * sound.len() {
            let mut flipped = sound.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            for opened in [open(flipped), open(sound[..bit / 8].to_vec())] {
                assert!(opened.contains(&None));
                assert!(opened.iter().zip(&expected).all(|(got, own)| got.is_none() || got == own));
            }
        }
    }
}
