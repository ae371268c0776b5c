//! A frontier as bytes, for the network. Labels that share structure still share it afterwards.

use contrail_query::Range;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::{
    Frontier,
    frontier::Labelled,
    id_set::{ID_LIMIT, IdSet, Identity, Uniter},
};

#[derive(Debug, thiserror::Error)]
#[error("a malformed frontier")]
pub struct MalformedFrontier;

#[derive(Default, Serialize, Deserialize)]
struct Packed {
    /// Each may refer only to those before it.
    branches: Vec<[PackedSet; 2]>,
    /// The gap since the run before, the length, and the label.
    runs: Vec<(u32, u32, PackedSet)>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum PackedSet {
    Range { first: u64, more: u64 },
    Bits { block: u64, bits: u64 },
    Branch(u32),
}

/// The chain waits for this, so speed counts for more than size.
const COMPRESSION_LEVEL: i32 = 1;
/// A frontier has at most one run for each byte of memory, and real ones are far smaller.
const MOST_UNPACKED_BYTES: u64 = 8 << 30;

impl Frontier {
    pub fn pack(&self) -> Vec<u8> {
        let (mut packed, mut known, mut end) = (Packed::default(), FxHashMap::default(), 0);
        for Labelled { places, label } in &self.runs {
            let label = pack_set(label, &mut packed.branches, &mut known);
            packed.runs.push((places.start - end, places.end - places.start, label));
            end = places.end;
        }
        let plain = postcard::to_stdvec(&packed).expect("writing to memory");
        zstd::bulk::compress(&plain, COMPRESSION_LEVEL).expect("writing to memory")
    }

    pub fn unpack(bytes: &[u8]) -> Result<Frontier, MalformedFrontier> {
        use std::io::Read;
        let mut plain = Vec::new();
        zstd::Decoder::with_buffer(bytes)
            .and_then(|decoder| decoder.take(MOST_UNPACKED_BYTES).read_to_end(&mut plain))
            .map_err(|_| MalformedFrontier)?;
        let packed = postcard::from_bytes(&plain).map_err(|_| MalformedFrontier)?;
        drop(plain);
        unpack(packed).ok_or(MalformedFrontier)
    }
}

fn pack_set(
    set: &IdSet,
    branches: &mut Vec<[PackedSet; 2]>,
    known: &mut FxHashMap<Identity, u32>,
) -> PackedSet {
    match *set {
        IdSet::Empty => unreachable!("no label or half is empty"),
        IdSet::Full { start, level } => PackedSet::Range { first: start, more: (1 << level) - 1 },
        IdSet::Bits { start, bits } => match bits.trailing_zeros() {
            low if (bits >> low).trailing_ones() == bits.count_ones() => PackedSet::Range {
                first: start + u64::from(low),
                more: u64::from(bits.count_ones() - 1),
            },
            _ => PackedSet::Bits { block: start / 64, bits },
        },
        IdSet::Branch { ref halves, .. } => {
            if let Some(&index) = known.get(&set.identity()) {
                return PackedSet::Branch(index);
            }
            let halves = halves.each_ref().map(|half| pack_set(half, branches, known));
            known.insert(set.identity(), branches.len() as u32);
            branches.push(halves);
            PackedSet::Branch(branches.len() as u32 - 1)
        }
    }
}

fn unpack(packed: Packed) -> Option<Frontier> {
    let unpack_set = |set, branches: &[IdSet]| match set {
        PackedSet::Range { first, more } => {
            let last = u64::checked_add(first, more).filter(|&last| last < ID_LIMIT)?;
            Some(IdSet::from_range(Range { first, last }))
        }
        PackedSet::Bits { block, bits } => {
            (block < ID_LIMIT / 64 && bits != 0).then(|| IdSet::from_bits(block * 64, bits))
        }
        PackedSet::Branch(index) => branches.get(index as usize).cloned(),
    };

    // Uniting the halves, and not trusting that they are halves, keeps every set well formed.
    let (mut branches, mut uniter) = (Vec::new(), Uniter::default());
    for [low, high] in packed.branches {
        let mut set = unpack_set(low, &branches)?;
        uniter.absorb(&mut set, &unpack_set(high, &branches)?);
        branches.push(set);
    }
    let (mut runs, mut end) = (Vec::with_capacity(packed.runs.len()), 0_u32);
    for (gap, len, label) in packed.runs {
        let start = end.checked_add(gap)?;
        end = start.checked_add(len).filter(|&end| end > start)?;
        runs.push(Labelled { places: start..end, label: unpack_set(label, &branches)? });
    }
    Some(Frontier { runs })
}
