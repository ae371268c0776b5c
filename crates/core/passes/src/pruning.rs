//! What the pruning pass leaves of one summary: the parts that some sink uses.

use std::ops::Range;

use crate::{overlap::Placed, shard::Run, stages::Error, varint, visited::Vertices};

/// It is read in place from four sections, in the order of its fields.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Pruning<'a> {
    /// The vertices that the summary's own sinks use. They are kept apart from the next, so that the
    /// chain never works for those sinks.
    pub(crate) to_sinks: Vertices<'a>,
    /// Among the vertices that come from an entry, those that lead to one of `exits`.
    pub(crate) to_exits: Vertices<'a>,
    /// The exits that are used later.
    pub(crate) exits: &'a [PackedStretch],
    /// The entries that are used here, and not later.
    pub(crate) last_uses: &'a [PackedStretch],
}

/// The start and the end of some locations.
pub(crate) type PackedStretch = [[u8; 4]; 2];

impl Pruning<'_> {
    pub(crate) fn from_bytes(bytes: &[u8]) -> Result<Pruning<'_>, Error> {
        let read = || {
            let [to_sinks, to_exits, exits, last_uses] = varint::split(bytes)?;
            Some(Pruning {
                to_sinks: Vertices::from_bytes(to_sinks)?,
                to_exits: Vertices::from_bytes(to_exits)?,
                exits: bytemuck::try_cast_slice(exits).ok()?,
                last_uses: bytemuck::try_cast_slice(last_uses).ok()?,
            })
        };
        read().ok_or(Error::Malformed)
    }
}

/// The locations of ascending runs, as [`PackedStretch`]es.
pub(crate) fn pack_locations(runs: &[Run]) -> Vec<u8> {
    let touching = runs.chunk_by(|run, next| run.end == next.start);
    touching
        .flat_map(|runs| [runs[0].start, runs[runs.len() - 1].end])
        .flat_map(u32::to_le_bytes)
        .collect()
}

impl Placed for PackedStretch {
    #[inline]
    fn places(&self) -> Range<u32> {
        u32::from_le_bytes(self[0])..u32::from_le_bytes(self[1])
    }
}
