//! Where in a run a selector's bytes lie, and about how many they are.

use contrail_machine::Span;
use contrail_query::Selector;

use crate::{
    Error, Recording, Side,
    index::{Block, BlockDecoder, Summary},
};

/// At most this many blocks of the index are read, all at once. Planning waits for them.
const MAX_BLOCKS_READ: usize = 12;
/// Of those, this many are at each end, where they narrow the span. The rest are a sample.
const BLOCKS_AT_EACH_END: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    /// Covers the call of every selected event, and is exact at both ends where that is cheap.
    pub span: Span,
    /// Exact if few blocks of the index are partly selected, and otherwise an estimate.
    pub events: u64,
    /// The same holds as for `events`.
    pub bytes: u64,
}

impl Recording {
    /// `None` if the selector surely selects nothing.
    pub async fn extent(&self, side: Side, selector: &Selector) -> Result<Option<Extent>, Error> {
        let mut parts = Vec::new();
        let mut doubtful = Vec::new();
        for block in self.contents().log(side).index.iter() {
            if selector.terms.iter().any(|term| block.summary.wholly_fits(term)) {
                parts.push(Extent::whole(&block.summary));
            } else if selector.terms.iter().any(|term| block.summary.may_fit(term)) {
                doubtful.push(*block);
            }
        }

        let read = take_sample(&mut doubtful);
        let found =
            futures::future::try_join_all(read.iter().map(|&block| self.measure(block, selector)))
                .await?;
        let selected = found.iter().flatten().copied().reduce(Extent::join);
        let examined = read.iter().map(|block| Extent::whole(&block.summary)).reduce(Extent::join);
        let unread =
            doubtful.iter().map(|block| Extent::whole(&block.summary)).reduce(Extent::join);
        if let (Some(unread), Some(examined)) = (unread, examined) {
            let (events, bytes) = selected.map_or((1, 1), |found| (found.events, found.bytes));
            parts.push(Extent {
                span: unread.span,
                events: scale(unread.events, events, examined.events),
                bytes: scale(unread.bytes, bytes, examined.bytes),
            });
        }
        Ok(parts.into_iter().chain(selected).reduce(Extent::join))
    }

    async fn measure(&self, block: Block, selector: &Selector) -> Result<Option<Extent>, Error> {
        let stored = self.storage().fetch(block.piece.chunk).join().await?;
        let terms = selector.terms.iter().copied().filter(|term| block.summary.may_fit(term));
        let selector = Selector { terms: terms.collect() };
        let work = move || {
            let (mut content, mut offsets, mut extent) = (Vec::new(), Vec::new(), None);
            block.piece.chunk.unpack(&stored, block.piece.len, &mut content)?;
            let mut decoder = BlockDecoder::new(block, content);
            while let Some(event) = decoder.next()? {
                selector.select(&event, &mut offsets);
                if !offsets.is_empty() {
                    let span = Span::new(event.instruction.0, event.instruction.0 + 1);
                    let bytes = offsets.iter().map(|part| part.len() as u64).sum();
                    let part = Extent { span, events: 1, bytes };
                    extent = Some(extent.map_or(part, |before| part.join(before)));
                }
            }
            Ok(extent)
        };
        self.storage().compute(work).join().await
    }
}

impl Extent {
    fn whole(summary: &Summary) -> Extent {
        let span = Span::new(summary.instructions.first, summary.instructions.last + 1);
        Extent { span, events: summary.events(), bytes: summary.bytes() }
    }

    fn join(self, other: Extent) -> Extent {
        let (start, end) =
            (self.span.start.min(other.span.start), self.span.end.max(other.span.end));
        Extent {
            span: Span { start, end },
            events: self.events + other.events,
            bytes: self.bytes + other.bytes,
        }
    }
}

/// Removes the blocks that are worth reading.
fn take_sample(blocks: &mut Vec<Block>) -> Vec<Block> {
    if blocks.len() <= MAX_BLOCKS_READ {
        return std::mem::take(blocks);
    }
    let mut sample = blocks.split_off(blocks.len() - BLOCKS_AT_EACH_END);
    sample.extend(blocks.drain(..BLOCKS_AT_EACH_END));
    let (count, among) = (MAX_BLOCKS_READ - sample.len(), blocks.len());
    sample.extend((0..count).rev().map(|part| blocks.remove((2 * part + 1) * among / (2 * count))));
    sample
}

/// `total` times `part / whole`, rounded up.
fn scale(total: u64, part: u64, whole: u64) -> u64 {
    (u128::from(total) * u128::from(part)).div_ceil(whole.into()) as u64
}
