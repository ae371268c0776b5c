//! Sweeping a summary before the frontier has arrived there.
//!
//! On a dense guest each hop sweeps most of its summary, and the hops are a chain. But taint that has
//! spread through such a guest's state tends to stay there. So an earlier frontier is a good guess of a
//! later one, and many summaries can be swept from it at once.
//!
//! A sweep distributes over union. If all that was guessed does arrive, its result is therefore part of
//! the true one, and the hop has only to sweep what else arrives. Otherwise the hop ignores it.

use contrail_summary::BLOCK;
use rustc_hash::FxHashMap;

use super::Hop;
use crate::{
    frontier::{Addition, Frontier},
    helpers::Helpers,
    id_set::IdSet,
    marks::bits_of,
    overlap::Placed,
    packing,
    pruning::PackedStretch,
    set_table::{Label, SetTable},
    shard::{Run, Shard},
    stages::Error,
    sweep::{Sharing, Sweep},
    union_cache::UnionCache,
    varint,
    visited::{Vertices, Visited},
};

/// One sweep with one set. It is read from three sections, in the order of the first three fields.
pub(super) struct Speculation<'a> {
    /// Runs of vertices, each in one block.
    seeds: &'a [PackedStretch],
    pub(super) visited: Vertices<'a>,
    pub(super) made: Frontier,
    pub(super) set: IdSet,
}

const ARRAY_BYTES_MIN: usize = 64;
/// The locations below this are the lanes of the registers.
const FIRST_MEMORY_PLACE: u32 = 128;

/// The lasting locations that have all of the frontier's commonest set, with that set alone.
pub(crate) fn guess_from(frontier: &Frontier) -> Frontier {
    let mut places = vec![0; frontier.sets.len()];
    frontier.runs().for_each(|run| places[run.label.index()] += run.places().len());
    let Some(commonest) = frontier.runs().map(|run| run.label).max_by_key(|it| places[it.index()])
    else {
        return Frontier::default();
    };
    let set = &frontier.sets[commonest];
    let (mut runs, mut includes) = (Vec::new(), including(set, &frontier.sets));
    for run in frontier.runs().filter(|run| includes(run.label)) {
        Run::append(&mut runs, run.places(), Label(1));
    }
    // A register or a stack slot holds something else at another cut, and would taint all that it
    // touches there. If arrays have most of the taint, they will soon restore the rest.
    let is_array = |run: &Run| run.places().len() >= ARRAY_BYTES_MIN;
    let in_arrays: usize =
        runs.iter().filter(|run| is_array(run)).map(|run| run.places().len()).sum();
    let has_arrays = 2 * in_arrays >= places[commonest.index()];
    runs.retain(|run| run.start >= FIRST_MEMORY_PLACE && (is_array(run) || !has_arrays));
    let mut shards = Vec::new();
    Shard::extend(&mut shards, &runs);
    Frontier::new(shards, SetTable::new(vec![IdSet::Empty, set.clone()]))
}

/// Tells which labels have sets that include `set`.
fn including<'a>(set: &'a IdSet, sets: &'a SetTable) -> impl FnMut(Label) -> bool + 'a {
    let (mut cache, mut known) = (UnionCache::default(), FxHashMap::default());
    move |label| *known.entry(label).or_insert_with(|| cache.includes(&sets[label], set))
}

impl Hop<'_> {
    /// Takes a frontier that has one set across the summary, and returns the [`Speculation`].
    pub(crate) fn speculate(&self, guess: &mut Frontier) -> Vec<u8> {
        let helpers = self.context.helpers;
        let arrived = guess.change_shards(helpers, 1, |shards| self.take_arrivals(shards).seeds);
        let (seeds, visited) = (arrived.concat(), self.nothing_visited());
        let mut sweep = Sweep::new(self.route_across(), &guess.sets);
        seeds.iter().for_each(|seed| sweep.seed(seed.places(), seed.label));
        let runs = sweep.run(Sharing { visited: Some(&visited), ..Sharing::ALONE }, |_| {});
        let mut labels = sweep.into_labels();
        let runs = self.leaving(runs, &mut labels);
        let made = packing::pack(&[&runs], labels.count(), &|label| labels.set(label), helpers);
        guess.add(vec![Addition::new(&runs, labels)], false, helpers);
        if made.is_empty() {
            return Vec::new();
        }
        let ends = seeds.iter().flat_map(|seed| [seed.start, seed.end]);
        varint::join([&Vec::from_iter(ends.flat_map(u32::to_le_bytes)), &visited.to_bytes(), &made])
    }
}

impl<'a> Speculation<'a> {
    pub(super) fn from_bytes(
        bytes: &'a [u8],
        helpers: &dyn Helpers,
    ) -> Result<Option<Speculation<'a>>, Error> {
        let [seeds, visited, made] = varint::split(bytes).ok_or(Error::Malformed)?;
        let seeds = bytemuck::try_cast_slice(seeds).map_err(|_| Error::Malformed)?;
        let visited = Vertices::from_bytes(visited).ok_or(Error::Malformed)?;
        let made = Frontier::unpack(made, helpers)?;
        let set = made.runs().next().map(|run| made.sets[run.label].clone());
        Ok(set.map(|set| Speculation { seeds, visited, made, set }))
    }

    /// Whether each guessed seed is among the true ones, with at least the guessed set.
    pub(super) fn is_borne_out(&self, seeds: &[Run], sets: &SetTable, arrived: &Visited) -> bool {
        let mut includes = including(&self.set, sets);
        for seed in seeds.iter().filter(|seed| includes(seed.label)) {
            arrived.add(seed.start / BLOCK, bits_of(seed.places()));
        }
        let mut guessed = self.seeds.iter().map(Placed::places);
        guessed.all(|seed| bits_of(seed.clone()) & !arrived.in_block(seed.start / BLOCK) == 0)
    }
}
