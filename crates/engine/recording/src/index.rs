//! The event index: for each side, every event but its bytes, in blocks that the manifest sums up.
//!
//! The same blocks drive a replay and answer look-ups, so the two cannot disagree. Every event is
//! checked against its block's summary as it is decoded, because look-ups trust the summaries.

use std::{fmt, sync::Arc};

use contrail_machine::{Channel, Event, EventNumber, InstructionCount, Position, Time};
use contrail_query::{Range, Term};
use serde::{Deserialize, Serialize};

use crate::{
    Error,
    stream::Piece,
    tail::OpenChunks,
    uploader::{Ticket, Uploader},
};

/// An event takes at most 30 bytes, so a block always fits a chunk. At this size 600 million events
/// add about 200 KB to the manifest.
pub(crate) const MAX_BLOCK_EVENTS: u64 = 1 << 18;
/// Instruction, length, channel and time. They are stored apart because they compress better so.
const COLUMNS: usize = 4;
const HEADER_SIZE: usize = COLUMNS * size_of::<u32>();
/// Channels from here up are summed up apart, so that a clock reading does not widen a block's
/// range of channels to everything.
const HIGH_CHANNELS: u32 = contrail_machine::RANDOM_CHANNEL.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Side {
    Inputs,
    Outputs,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Block {
    pub(crate) piece: Piece,
    pub(crate) summary: Summary,
}

/// The tightest ranges that hold all of a block's events.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub(crate) numbers: Range,
    pub(crate) positions: Range,
    pub(crate) instructions: Range,
    pub(crate) times: Range,
    /// Of the channels below `HIGH_CHANNELS`, and of the others.
    pub(crate) channels: [Option<Range>; 2],
    pub(crate) longest: u32,
}

/// How many bytes of its log an event takes, and for which channel.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Slot {
    pub(crate) len: u32,
    pub(crate) channel: Channel,
}

#[derive(Debug, Default)]
pub(crate) struct IndexWriter {
    columns: [Vec<u8>; COLUMNS],
    summary: Option<Summary>,
    blocks: Vec<(Ticket, Summary)>,
}

/// Decodes the events of one block.
#[derive(Debug)]
pub(crate) struct BlockDecoder {
    block: Block,
    content: Vec<u8>,
    /// What is left of each column.
    columns: [std::ops::Range<usize>; COLUMNS],
    seen: Option<Summary>,
}

impl fmt::Display for Side {
    /// What one event of this side is called.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Side::Inputs => "input",
            Side::Outputs => "output",
        })
    }
}

impl Block {
    /// Waits until the chunks are stored.
    pub(crate) fn from_draft(draft: &[(Ticket, Summary)]) -> Result<Arc<[Block]>, Error> {
        draft
            .iter()
            .map(|(ticket, summary)| Ok(Block { piece: ticket.wait()?, summary: *summary }))
            .collect()
    }

    /// Whether the counts in the summary fit each other, and the chunk is long enough for them.
    pub(crate) fn is_possible(&self) -> bool {
        let Block { piece, summary } = self;
        let (events, longest) = (summary.events(), u64::from(summary.longest));
        HEADER_SIZE as u64 + events * COLUMNS as u64 <= piece.len.into()
            && events - 1 <= summary.instructions.last - summary.instructions.first
            && (longest + events - 1..=longest * events).contains(&summary.bytes())
    }

    /// Decodes only two columns of the block's `content`, which is several times quicker than all.
    pub(crate) fn layout(&self, content: &[u8]) -> Result<Vec<Slot>, Error> {
        let [_, mut lengths, mut channels, _] = columns_of(content);
        let next = |column: &mut _| u32::try_from(read_varint(content, column)?).ok();
        let (mut slots, mut bytes) = (Vec::with_capacity(self.summary.events() as usize), 0);
        for _ in 0..self.summary.events() {
            let (Some(len @ 1..), Some(channel)) = (next(&mut lengths), next(&mut channels)) else {
                return Err(self.misfit());
            };
            slots.push(Slot { len, channel: Channel(channel) });
            bytes += u64::from(len);
        }
        if bytes == self.summary.bytes() { Ok(slots) } else { Err(self.misfit()) }
    }

    fn misfit(&self) -> Error {
        Error::damaged(self.piece.chunk.name(), "holds events that do not fit the manifest")
    }
}

impl Summary {
    pub(crate) fn events(&self) -> u64 {
        self.numbers.last - self.numbers.first + 1
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.positions.last - self.positions.first + 1
    }

    /// False only if `term` selects no byte of the block.
    pub(crate) fn may_fit(&self, term: &Term) -> bool {
        term.events.overlaps(self.numbers)
            && term.time.overlaps(self.times)
            && self.channels.iter().flatten().any(|&channels| term.channels.overlaps(channels))
            && term.bytes.first < self.longest.into()
    }

    /// True only if `term` selects every byte of the block.
    pub(crate) fn wholly_fits(&self, term: &Term) -> bool {
        covers(term.events, self.numbers)
            && covers(term.time, self.times)
            && self.channels.iter().flatten().all(|&channels| covers(term.channels, channels))
            && covers(term.bytes, Range { first: 0, last: u64::from(self.longest) - 1 })
    }

    /// Adds the next event to the summary of those before it, if there are any.
    #[inline]
    fn extend(summary: &mut Option<Summary>, event: &Event) {
        let summary = summary.get_or_insert_with(|| Summary {
            numbers: Range::only(event.number.0),
            positions: Range::only(event.position.0),
            instructions: Range::only(event.instruction.0),
            times: Range::only(event.time.0),
            channels: [None; 2],
            longest: 0,
        });
        summary.numbers.last = event.number.0;
        summary.positions.last = event.position.0 + u64::from(event.len) - 1;
        summary.instructions.last = event.instruction.0;
        summary.times.last = event.time.0;
        summary.longest = summary.longest.max(event.len);
        let channel = u64::from(event.channel.0);
        let channels = summary.channels[channel_class(event)].get_or_insert(Range::only(channel));
        *channels = Range { first: channels.first.min(channel), last: channels.last.max(channel) };
    }

    #[inline]
    fn holds(&self, event: &Event) -> bool {
        let channels = self.channels[channel_class(event)];
        self.numbers.contains(event.number.0)
            && (1..=self.longest).contains(&event.len)
            && self.positions.contains(event.position.0 + u64::from(event.len) - 1)
            && self.instructions.contains(event.instruction.0)
            && self.times.contains(event.time.0)
            && channels.is_some_and(|channels| channels.contains(event.channel.0.into()))
    }
}

impl IndexWriter {
    pub(crate) fn write(&mut self, event: &Event, uploader: &mut Uploader) {
        let (instruction, time) =
            self.summary.map_or((event.instruction.0, event.time.0), |summary| {
                (summary.instructions.last, summary.times.last)
            });
        let values = [
            event.instruction.0 - instruction,
            event.len.into(),
            event.channel.0.into(),
            event.time.0 - time,
        ];
        for (column, value) in self.columns.iter_mut().zip(values) {
            write_varint(column, value);
        }
        Summary::extend(&mut self.summary, event);
        if self.summary.is_some_and(|summary| summary.events() == MAX_BLOCK_EVENTS) {
            self.cut(uploader);
        }
    }

    /// Ends the block being filled.
    fn cut(&mut self, uploader: &mut Uploader) {
        let Some((ticket, summary)) = self.upload_open_block(uploader) else { return };
        uploader.count_chunk_in_manifest();
        uploader.count_in_manifest(&summary);
        self.blocks.push((ticket, summary));
        self.columns.iter_mut().for_each(Vec::clear);
        self.summary = None;
    }

    fn upload_open_block(&self, uploader: &mut Uploader) -> Option<(Ticket, Summary)> {
        let summary = self.summary?;
        let mut content: Vec<u8> =
            self.columns.iter().flat_map(|column| (column.len() as u32).to_le_bytes()).collect();
        for column in &self.columns {
            content.extend_from_slice(column);
        }
        Some((uploader.upload(content.into()), summary))
    }

    /// Later drafts begin with the event `number`, before which a block was ended.
    pub(crate) fn drop_before(&mut self, number: u64) {
        self.blocks.retain(|(_, summary)| summary.numbers.first >= number);
    }

    /// Names blocks that hold every event so far.
    pub(crate) fn draft(
        &mut self,
        open_chunks: OpenChunks,
        uploader: &mut Uploader,
    ) -> Vec<(Ticket, Summary)> {
        if open_chunks == OpenChunks::End {
            self.cut(uploader);
        }
        self.blocks.iter().cloned().chain(self.upload_open_block(uploader)).collect()
    }
}

impl BlockDecoder {
    pub(crate) fn new(block: Block, content: Vec<u8>) -> BlockDecoder {
        BlockDecoder { block, columns: columns_of(&content), content, seen: None }
    }

    pub(crate) fn into_buffer(self) -> Vec<u8> {
        self.content
    }

    #[inline]
    pub(crate) fn next(&mut self) -> Result<Option<Event>, Error> {
        let expected = &self.block.summary;
        if self.seen.is_some_and(|seen| seen.numbers == expected.numbers) {
            return Ok(None);
        }
        self.decode().map(Some).ok_or_else(|| self.block.misfit())
    }

    #[inline]
    fn decode(&mut self) -> Option<Event> {
        let [instruction_step, len, channel, time_step] =
            self.columns.each_mut().map(|column| read_varint(&self.content, column));
        let expected = &self.block.summary;
        let (number, position, instruction, time) = match &self.seen {
            Some(seen) if instruction_step? > 0 => (
                seen.numbers.last + 1,
                seen.positions.last + 1,
                seen.instructions.last,
                seen.times.last,
            ),
            None if instruction_step? == 0 && time_step? == 0 => (
                expected.numbers.first,
                expected.positions.first,
                expected.instructions.first,
                expected.times.first,
            ),
            _ => return None,
        };
        let event = Event {
            number: EventNumber(number),
            position: Position(position),
            len: len?.try_into().ok()?,
            channel: Channel(channel?.try_into().ok()?),
            time: Time(time.checked_add(time_step?)?),
            instruction: InstructionCount(instruction.checked_add(instruction_step?)?),
        };
        if !expected.holds(&event) {
            return None;
        }
        Summary::extend(&mut self.seen, &event);
        (number < expected.numbers.last || self.seen == Some(*expected)).then_some(event)
    }
}

/// Lengths that are missing or too great need no check here: decoding fails on them.
fn columns_of(content: &[u8]) -> [std::ops::Range<usize>; COLUMNS] {
    let mut lengths = content.as_chunks().0.iter().map(|&bytes| u32::from_le_bytes(bytes));
    let mut end = HEADER_SIZE;
    std::array::from_fn(|_| {
        let start = end;
        end += lengths.next().unwrap_or(0) as usize;
        start..end
    })
}

fn channel_class(event: &Event) -> usize {
    usize::from(event.channel.0 >= HIGH_CHANNELS)
}

fn covers(outer: Range, inner: Range) -> bool {
    outer.first <= inner.first && inner.last <= outer.last
}

fn write_varint(column: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        column.push(value as u8 | 0x80);
        value >>= 7;
    }
    column.push(value as u8);
}

#[inline]
fn read_varint(content: &[u8], column: &mut std::ops::Range<usize>) -> Option<u64> {
    let mut value = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = content.get(column.next()?)?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte & 0x80 == 0 {
            return Some(value);
        }
    }
    None
}
