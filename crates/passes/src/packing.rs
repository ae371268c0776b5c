//! A frontier as bytes, for the network. Sets that share structure still share it afterwards, and
//! equal sets become one.
//!
//! It is a row of zstd frames. The first has the branches of all the sets. Each of the others has
//! some shards, and can be written or read beside the rest.

use std::{
    io::Read,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use contrail_query::Range;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Frontier,
    helpers::{Helpers, map},
    id_set::{ID_LIMIT, IdSet, Identity, Uniter},
    labels::Label,
    shard::{Run, SHARD_PLACES, Shard},
};

#[derive(Debug, thiserror::Error)]
#[error("a malformed frontier")]
pub struct MalformedFrontier;

#[derive(Serialize, Deserialize)]
struct PackedShard {
    sets: Vec<PackedSet>,
    /// The gap since the run before, the length, and the label.
    runs: Vec<[u32; 3]>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum PackedSet {
    Range { first: u64, more: u64 },
    Bits { block: u64, bits: u64 },
    Branch(u32),
}

#[derive(Default)]
struct Branches {
    /// Each may refer only to those before it.
    halves: Vec<[PackedSet; 2]>,
    by_identity: FxHashMap<Identity, u32>,
    by_content: FxHashMap<[PackedSet; 2], u32>,
}

/// The chain waits for this, so speed counts for more than size.
const COMPRESSION_LEVEL: i32 = 1;
/// A frontier has at most one run for each byte of memory, and real ones are far smaller.
const MOST_UNPACKED_BYTES: u64 = 8 << 30;
/// How much is unpacked between two looks at that limit.
const UNPACKED_AT_ONCE: u64 = 1 << 20;

impl Frontier {
    pub fn pack(&self, helpers: &dyn Helpers) -> Vec<u8> {
        let mut branches = Branches::default();
        self.shards.iter().flat_map(|shard| shard.sets.iter()).for_each(|set| branches.add(set));
        let lists = self.divide(helpers.parts_for(self.run_count()));
        let mut frames = map(helpers, lists.len(), &lists, |shards| {
            frame(&shards.iter().map(|shard| pack_shard(shard, &branches)).collect::<Vec<_>>())
        });
        frames.insert(0, frame(&branches.halves));
        frames.concat()
    }

    pub fn unpack(bytes: &[u8], helpers: &dyn Helpers) -> Result<Frontier, MalformedFrontier> {
        unpack(bytes, helpers).ok_or(MalformedFrontier)
    }
}

impl Branches {
    fn add(&mut self, set: &IdSet) {
        let IdSet::Branch { halves, .. } = set else { return };
        if self.by_identity.contains_key(&set.identity()) {
            return;
        }
        halves.iter().for_each(|half| self.add(half));
        let halves = halves.each_ref().map(|half| self.packed(half));
        let index = *self.by_content.entry(halves).or_insert_with(|| {
            self.halves.push(halves);
            self.halves.len() as u32 - 1
        });
        self.by_identity.insert(set.identity(), index);
    }

    /// `set` must have been added.
    fn packed(&self, set: &IdSet) -> PackedSet {
        match *set {
            IdSet::Empty => unreachable!("no label or half is empty"),
            IdSet::Full { start, level } => {
                PackedSet::Range { first: start, more: (1 << level) - 1 }
            }
            IdSet::Bits { start, bits } => match bits.trailing_zeros() {
                low if (bits >> low).trailing_ones() == bits.count_ones() => PackedSet::Range {
                    first: start + u64::from(low),
                    more: u64::from(bits.count_ones() - 1),
                },
                _ => PackedSet::Bits { block: start / 64, bits },
            },
            IdSet::Branch { .. } => PackedSet::Branch(self.by_identity[&set.identity()]),
        }
    }
}

fn frame(value: &impl Serialize) -> Vec<u8> {
    let plain = postcard::to_stdvec(value).expect("writing to memory");
    zstd::bulk::compress(&plain, COMPRESSION_LEVEL).expect("writing to memory")
}

fn pack_shard(shard: &Shard, branches: &Branches) -> PackedShard {
    let mut before = 0;
    let pack_run = |&Run { start, end, label }: &Run| {
        [start - std::mem::replace(&mut before, end), end - start, label.0]
    };
    PackedShard {
        sets: shard.sets.iter().map(|set| branches.packed(set)).collect(),
        runs: shard.runs.iter().map(pack_run).collect(),
    }
}

fn unpack(mut bytes: &[u8], helpers: &dyn Helpers) -> Option<Frontier> {
    // A run takes about a byte.
    let threads = helpers.parts_for(bytes.len());
    let mut frames = Vec::new();
    while !bytes.is_empty() {
        let len = zstd::zstd_safe::find_frame_compressed_size(bytes).ok()?;
        frames.push(bytes.split_off(..len)?);
    }
    let (first, rest) = frames.split_first()?;
    let unpacked_bytes = AtomicU64::new(0);

    // Uniting the halves, and not trusting that they are halves, keeps every set well formed.
    let (mut branches, mut uniter) = (Vec::new(), Uniter::default());
    for [low, high] in read_frame::<[PackedSet; 2]>(first, &unpacked_bytes)? {
        branches.push(uniter.union(&unpack_set(low, &branches)?, &unpack_set(high, &branches)?));
    }
    let lists = map(helpers, threads, rest, |frame| {
        let shards = read_frame(frame, &unpacked_bytes)?.into_iter();
        shards.map(|shard| unpack_shard(shard, &branches)).collect::<Option<Vec<Shard>>>()
    });
    let shards = lists.into_iter().collect::<Option<Vec<_>>>()?.concat();
    shards.is_sorted_by(|a, b| a.number < b.number).then_some(Frontier { shards })
}

fn read_frame<T: DeserializeOwned>(frame: &[u8], unpacked_bytes: &AtomicU64) -> Option<Vec<T>> {
    let (mut decoder, mut plain) = (zstd::Decoder::with_buffer(frame).ok()?, Vec::new());
    loop {
        let len = decoder.by_ref().take(UNPACKED_AT_ONCE).read_to_end(&mut plain).ok()? as u64;
        if unpacked_bytes.fetch_add(len, Relaxed) > MOST_UNPACKED_BYTES {
            return None;
        }
        if len < UNPACKED_AT_ONCE {
            return postcard::from_bytes(&plain).ok();
        }
    }
}

fn unpack_set(set: PackedSet, branches: &[IdSet]) -> Option<IdSet> {
    match set {
        PackedSet::Range { first, more } => {
            let last = u64::checked_add(first, more).filter(|&last| last < ID_LIMIT)?;
            Some(IdSet::from_range(Range { first, last }))
        }
        PackedSet::Bits { block, bits } => {
            (block < ID_LIMIT / 64 && bits != 0).then(|| IdSet::from_bits(block * 64, bits))
        }
        PackedSet::Branch(index) => branches.get(index as usize).cloned(),
    }
}

fn unpack_shard(packed: PackedShard, branches: &[IdSet]) -> Option<Shard> {
    let sets: Vec<IdSet> =
        packed.sets.into_iter().map(|set| unpack_set(set, branches)).collect::<Option<_>>()?;
    let (mut runs, mut end) = (Vec::with_capacity(packed.runs.len()), 0_u32);
    for [gap, len, label] in packed.runs {
        let start = end.checked_add(gap)?;
        end = start.checked_add(len).filter(|&end| end > start)?;
        sets.get(label as usize)?;
        runs.push(Run { start, end, label: Label(label) });
    }
    let is_one_shard = runs.first()?.start / SHARD_PLACES == (end - 1) / SHARD_PLACES;
    is_one_shard.then(|| Shard::new(runs, sets))
}
