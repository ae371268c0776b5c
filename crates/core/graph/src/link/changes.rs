//! A segment's *changes*: the live locations whose names its epoch sets or ends.
//!
//! They tell an explanation where a value lies, and a question what a location holds, which the nodes
//! cannot. Unless its wave was closed, they list every location that the epoch writes, and so are also the log of the names.

use super::{Layout, pieces::Piece, pruned::Header, shards::Stretch};
use crate::{
    events::INPUTS,
    keys::{LASTING, NO_NAME, READ_BY_SHARDS, STREAMED},
    records::{Head, SeriesEncoder},
};

impl Layout {
    /// The `exits` have their names in the graph.
    pub(super) fn encode_changes(
        &self,
        header: &Header,
        first_node: u64,
        retired: &[Stretch],
        exits: &[Piece],
    ) -> Vec<u8> {
        let recent = [header.positions[INPUTS], 0, LASTING + first_node, 0];
        let mut series = SeriesEncoder::new(recent, self.block_bytes);
        let list = if header.names_serve_from.is_some() { STREAMED } else { READ_BY_SHARDS };
        push_changes(&mut series, list, retired, exits);
        series.finish()
    }
}

/// `retired` and `exits` both ascend.
fn push_changes(series: &mut SeriesEncoder, base: u64, retired: &[Stretch], exits: &[Piece]) {
    let (mut exits, mut written_to) = (exits.iter().peekable(), 0);
    for &Stretch { start, end } in retired.iter().chain([&Stretch::of(u32::MAX..u32::MAX)]) {
        loop {
            let exit = exits.next_if(|exit| exit.start < end);
            let ended = start.max(written_to)..exit.map_or(end, |exit| exit.start);
            if !ended.is_empty() {
                let (start, len) = (base + u64::from(ended.start), ended.len() as u32);
                series.push(Head { start, len, steps: false }, &[NO_NAME]);
            }
            let Some(exit) = exit else { break };
            let head = exit.head();
            series.push(Head { start: base + head.start, ..head }, &[exit.name.run()]);
            written_to = exit.end();
        }
    }
}
