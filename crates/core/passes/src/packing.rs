//! A frontier as bytes. The chain waits for this at every change of node, so it is made for speed.
//!
//! It is a row of zstd frames, or nothing if there is no run. The first has the sets, in the order of
//! their first use. Each of the others has some runs, and can be written or read beside the rest.

mod runs;
mod sets;

use crate::{
    frontier::Frontier,
    helpers::{Helpers, map, pieces},
    id_set::IdSet,
    set_table::{Label, SetTable},
    shard::{Run, Shard},
    stages::Error,
};

const COMPRESSION_LEVEL: i32 = 1;
const UNUSED: Label = Label(u32::MAX);
/// A frontier has at most one run for each byte of memory, and real ones are far smaller.
const UNPACKED_BYTES_MAX: u64 = 8 << 30;
/// No block of a true frame grows more than this, so a few bytes cannot ask for much memory.
const EXPANSION_MAX: u64 = 1 << 15;

/// Each of `lists` lies after the one before, and all their labels are below `label_count`. Holes are left out.
pub(crate) fn pack<'a>(
    lists: &[&[Run]],
    label_count: usize,
    set_of: &(dyn Fn(Label) -> &'a IdSet + Sync),
    helpers: &dyn Helpers,
) -> Vec<u8> {
    let count: usize = lists.iter().map(|runs| runs.len()).sum();
    let (mut renamed, mut used) = (vec![UNUSED; label_count], Vec::new());
    renamed[Label::NONE.index()] = Label::NONE;
    for run in lists.iter().copied().flatten() {
        if renamed[run.label.index()] == UNUSED {
            used.push(run.label);
            renamed[run.label.index()] = Label(used.len() as u32);
        }
    }
    if used.is_empty() {
        return Vec::new();
    }
    let threads = helpers.parts_for(count);
    let frames =
        [None].into_iter().chain(lists.chunks(lists.len().div_ceil(pieces(threads))).map(Some));
    let frames = map(helpers, threads, frames, |lists| {
        let plain = match lists {
            Some(lists) => runs::write(lists, &renamed),
            None => sets::write(used.iter().map(|&label| set_of(label))),
        };
        compress(&plain)
    });
    frames.concat()
}

pub(crate) fn compress(plain: &[u8]) -> Vec<u8> {
    zstd::bulk::compress(plain, COMPRESSION_LEVEL).expect("writing to memory")
}

/// Of one frame that says it has at most `bytes_max`.
pub(crate) fn decompress(frame: &[u8], bytes_max: u64) -> Option<Vec<u8>> {
    let len = zstd::zstd_safe::get_frame_content_size(frame).ok()??;
    let is_credible = len <= bytes_max.min(frame.len() as u64 * EXPANSION_MAX);
    is_credible.then(|| zstd::bulk::decompress(frame, len as usize).ok())?
}

impl Frontier {
    pub(crate) fn pack(&self, helpers: &dyn Helpers) -> Vec<u8> {
        let lists = Vec::from_iter(self.shards.iter().map(Shard::runs_and_holes));
        pack(&lists, self.sets.len(), &|label| &self.sets[label], helpers)
    }

    pub(crate) fn unpack(bytes: &[u8], helpers: &dyn Helpers) -> Result<Frontier, Error> {
        match bytes {
            [] => Ok(Frontier::default()),
            _ => unpack(bytes, helpers).ok_or(Error::Malformed),
        }
    }
}

/// What one frame holds.
enum Contents {
    Sets(Vec<IdSet>),
    /// With one more than their greatest label.
    Runs(Vec<Shard>, usize),
}

fn unpack(mut bytes: &[u8], helpers: &dyn Helpers) -> Option<Frontier> {
    let (mut frames, mut plain_bytes) = (Vec::new(), 0_u64);
    while !bytes.is_empty() {
        let len = zstd::zstd_safe::find_frame_compressed_size(bytes).ok()?;
        let plain_len = zstd::zstd_safe::get_frame_content_size(bytes).ok()??;
        plain_bytes = plain_bytes.saturating_add(plain_len);
        if plain_bytes > UNPACKED_BYTES_MAX {
            return None;
        }
        frames.push(bytes.split_off(..len)?);
    }
    let threads = helpers.parts_for(plain_bytes as usize / runs::BYTES_PER_RUN);
    let contents = map(helpers, threads, frames.into_iter().enumerate(), |(index, frame)| {
        let plain = decompress(frame, UNPACKED_BYTES_MAX)?;
        match index {
            0 => sets::read(&plain).map(Contents::Sets),
            _ => runs::read(&plain).map(|(shards, labels)| Contents::Runs(shards, labels)),
        }
    });
    let (mut sets, mut shards) = (Vec::new(), Vec::<Shard>::new());
    for contents in contents {
        match contents? {
            Contents::Sets(all) => sets = all,
            Contents::Runs(more, labels) if labels <= sets.len() => {
                let mut more = more.into_iter();
                // A shard may begin in one frame and end in the next.
                if let Some(first) = more.next() {
                    let last = shards.last().and_then(|last| last.runs_and_holes().last());
                    let (runs, end) = (first.runs_and_holes(), last.map_or(0, |run| run.end));
                    (end <= runs[0].start).then(|| Shard::extend(&mut shards, runs))?;
                }
                shards.extend(more);
            }
            Contents::Runs(..) => return None,
        }
    }
    Some(Frontier::new(shards, SetTable::new(sets)))
}
