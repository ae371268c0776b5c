//! A segment's *changes*: the live locations whose names its epoch sets or ends.
//!
//! No query reads them. They tell an explanation where a value lies, which the nodes cannot.

use std::ops::Range;

use super::{Layout, pieces::Piece};
use crate::{
    keys::{NO_NAME, TIERS},
    records::{Head, SeriesEncoder},
};

impl Layout {
    /// `retired` and `exits` both ascend.
    pub(super) fn encode_changes(
        &self,
        retired: impl Iterator<Item = Range<u32>>,
        exits: &[Piece],
    ) -> Vec<u8> {
        let mut series = SeriesEncoder::new([0; TIERS], self.block_bytes);
        let (mut exits, mut written_to) = (exits.iter().peekable(), 0);
        for Range { start, end } in retired.chain(std::iter::once(u32::MAX..u32::MAX)) {
            loop {
                let exit = exits.next_if(|exit| exit.start < end);
                let ended = start.max(written_to)..exit.map_or(end, |exit| exit.start);
                if !ended.is_empty() {
                    let head =
                        Head { start: ended.start.into(), len: ended.len() as u32, steps: false };
                    series.push(head, &[NO_NAME]);
                }
                let Some(exit) = exit else { break };
                series.push(exit.head(), &[exit.name.run()]);
                written_to = exit.end();
            }
        }
        series.finish()
    }
}
