//! Writes a segment's [`Skeleton`].

use super::{Layout, writer::FolderWriter};
use crate::{
    Error,
    keys::{LASTING, LISTS, Run, TIERS},
    manifest::{Kind, Skeleton, Stream},
    records::{Head, SeriesEncoder},
};

/// A reader fetches a skeleton whole.
const MOST_BYTES: usize = 4 << 20;

pub(super) struct SkeletonWriter {
    series: SeriesEncoder,
    /// Whether any of the unions refers to a list.
    pub(super) lists_last: bool,
}

impl SkeletonWriter {
    pub(super) fn new(recent: [u64; TIERS], layout: &Layout) -> SkeletonWriter {
        let series = SeriesEncoder::new(recent, layout.block_bytes);
        SkeletonWriter { series, lists_last: false }
    }

    /// Takes a lasting union, whose runs ascend.
    #[inline]
    pub(super) fn push(&mut self, head: Head, runs: &[Run]) {
        let (others, lasting) = runs.split_at(runs.partition_point(|run| run.start < LASTING));
        self.lists_last |= others.last().is_some_and(|run| run.start >= LISTS);
        if !lasting.is_empty() {
            self.series.push(head, lasting);
        }
    }

    /// Also returns the series, whether or not that is stored.
    pub(super) fn finish(
        self,
        streams: &[Stream; 4],
        folder: &mut FolderWriter<'_>,
    ) -> Result<(Skeleton, Vec<u8>), Error> {
        let (series, unions) = (self.series.finish(), &streams[Kind::Lasting as usize]);
        let skeleton = match series.len() {
            0 => Skeleton::Empty,
            len if len > MOST_BYTES || 3 * len as u64 > 2 * unions.bytes => Skeleton::Omitted,
            _ => Skeleton::Stored(folder.add(&series)?),
        };
        Ok((skeleton, series))
    }
}
