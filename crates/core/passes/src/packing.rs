//! A frontier as bytes, for the network. The chain waits for this at every change of node, so it is
//! made for speed.
//!
//! It is a row of zstd frames. The first has the sets that are worth sharing. Each of the others has
//! some shards, and can be written or read beside the rest.

mod runs;
mod sets;

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use self::{
    runs::{PackedRuns, Shapes},
    sets::{SharedSets, Token},
};
use crate::{
    Frontier,
    helpers::{Helpers, map},
    id_set::IdSet,
    shard::{MOST_SETS_MATCHED, SHARD_PLACES, Shard},
};

#[derive(Debug, thiserror::Error)]
#[error("a malformed frontier")]
pub struct MalformedFrontier;

#[derive(Serialize, Deserialize)]
struct PackedShard {
    sets: Vec<Token>,
    runs: PackedRuns,
}

/// With several each, a helper that wakes late holds nobody up.
const FRAMES_PER_HELPER: usize = 4;
const COMPRESSION_LEVEL: i32 = 1;
/// A frontier has at most one run for each byte of memory, and real ones are far smaller.
const MOST_UNPACKED_BYTES: u64 = 8 << 30;
/// No block of a true frame grows more than this, so a few bytes cannot ask for much memory.
const MOST_EXPANSION: u64 = 1 << 15;

impl Frontier {
    pub fn pack(&self, helpers: &dyn Helpers) -> Vec<u8> {
        let threads = helpers.parts_for(self.run_count());
        let lists = self.divide(1 + (threads - 1) * FRAMES_PER_HELPER);
        let worth_sharing = map(helpers, threads, &lists, |&shards| {
            let of = |shard| sets_of(shard).filter_map(|(set, is_shared)| is_shared.then_some(set));
            shards.iter().flat_map(of).collect::<Vec<&IdSet>>()
        });
        let mut shared = SharedSets::default();
        worth_sharing.into_iter().flatten().for_each(|set| shared.add(set));

        let frames: Vec<Option<&[Shard]>> =
            [None].into_iter().chain(lists.iter().copied().map(Some)).collect();
        let frames = map(helpers, threads, &frames, |shards| {
            let Some(shards) = shards else { return frame(&shared.tokens()) };
            let mut shapes = Shapes::default();
            let pack = |shard| PackedShard {
                sets: shared.write(sets_of(shard)),
                runs: shapes.pack(&shard.runs),
            };
            frame(&shards.iter().map(pack).collect::<Vec<_>>())
        });
        frames.concat()
    }

    pub fn unpack(bytes: &[u8], helpers: &dyn Helpers) -> Result<Frontier, MalformedFrontier> {
        unpack(bytes, helpers).ok_or(MalformedFrontier)
    }
}

/// Each with whether it belongs in the first frame. Small sets that are probably in no other shard
/// are not looked for there.
fn sets_of(shard: &Shard) -> impl Iterator<Item = (&IdSet, bool)> {
    let are_common = shard.sets.len() <= MOST_SETS_MATCHED;
    shard.sets.iter().map(move |set| (set, sets::is_large(set) || are_common && set.leaves() > 1))
}

fn frame(value: &impl Serialize) -> Vec<u8> {
    let plain = postcard::to_stdvec(value).expect("writing to memory");
    zstd::bulk::compress(&plain, COMPRESSION_LEVEL).expect("writing to memory")
}

fn unpack(mut bytes: &[u8], helpers: &dyn Helpers) -> Option<Frontier> {
    // A run takes about a byte.
    let threads = helpers.parts_for(bytes.len());
    let (mut frames, mut room) = (Vec::new(), MOST_UNPACKED_BYTES);
    while !bytes.is_empty() {
        let len = zstd::zstd_safe::find_frame_compressed_size(bytes).ok()?;
        let plain_len = zstd::zstd_safe::get_frame_content_size(bytes).ok()??;
        room = room.checked_sub(plain_len).filter(|_| plain_len <= len as u64 * MOST_EXPANSION)?;
        frames.push((bytes.split_off(..len)?, plain_len as usize));
    }
    let (first, rest) = frames.split_first()?;
    let shared = sets::read_shared(&read_frame::<Token>(first)?)?;
    let lists = map(helpers, threads, rest, |frame| {
        let mut shapes = Shapes::default();
        let unpack = |packed: PackedShard| {
            let sets = sets::read(&packed.sets, &shared)?;
            let runs = shapes.unpack(&packed.runs, sets.len())?;
            let (first, last) = (runs.first()?.start, runs.last()?.end - 1);
            (first / SHARD_PLACES == last / SHARD_PLACES).then(|| Shard::new(runs, sets))
        };
        read_frame(frame)?.into_iter().map(unpack).collect::<Option<Vec<Shard>>>()
    });
    let shards: Vec<Shard> =
        lists.into_iter().collect::<Option<Vec<_>>>()?.into_iter().flatten().collect();
    shards.is_sorted_by(|a, b| a.number < b.number).then_some(Frontier { shards })
}

fn read_frame<T: DeserializeOwned>(&(frame, plain_len): &(&[u8], usize)) -> Option<Vec<T>> {
    postcard::from_bytes(&zstd::bulk::decompress(frame, plain_len).ok()?).ok()
}

#[cfg(test)]
mod tests {
    use contrail_query::Range;

    use super::*;
    use crate::{InTurn, id_set::Uniter, labels::Label, shard::Run};

    /// More sets than have short labels or are matched, among them versions of one large set.
    #[test]
    fn many_sets_read_back_and_large_ones_stay_shared() {
        const SETS: u32 = 2000;
        let (mut uniter, mut sum, mut sets) = (Uniter::default(), IdSet::Empty, Vec::new());
        for number in 0..u64::from(SETS / 2) {
            let own = IdSet::from_range(Range {
                first: number * 1000,
                last: number * 1000 + number % 200,
            });
            sum = uniter.union(&sum, &own);
            sets.extend([own, sum.clone()]);
        }
        let run = |number: u32| {
            let label = if number < SETS { number } else { number * 7 % SETS };
            Run { start: 20 * number, end: 20 * number + 1 + number % 13, label: Label(label) }
        };
        let frontier = Frontier::from_runs(&(0..2 * SETS).map(run).collect::<Vec<_>>(), &sets);
        let spelt_out = |frontier: &Frontier| {
            let [shard] = &frontier.shards[..] else { panic!("{frontier:?}") };
            let with_members = |run: &Run| {
                let mut members = Vec::new();
                shard.sets[run.label].runs(0, usize::MAX, &mut members);
                (run.start, run.end, members)
            };
            shard.runs.iter().map(with_members).collect::<Vec<_>>()
        };
        let helpers = &InTurn { parts: 2 };
        let unpacked = Frontier::unpack(&frontier.pack(helpers), helpers).unwrap();
        assert!(spelt_out(&unpacked) == spelt_out(&frontier));

        let mut shared = SharedSets::default();
        unpacked.shards[0].sets.iter().for_each(|set| shared.add(set));
        let leaves: u32 = sets.iter().map(IdSet::leaves).sum();
        assert!(
            shared.tokens().len() < leaves as usize / 10,
            "{} of {leaves}",
            shared.tokens().len()
        );
    }
}
