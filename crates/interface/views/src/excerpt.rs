//! Events with as many of their bytes as a page should show.

use std::ops::Range;

use contrail_api::{Big, EventSide, Excerpt};
use contrail_machine::{Event, EventNumber};
use contrail_query::Range as Run;
use contrail_recording::{Error, EventBytes, Legend, Recording, Side};

/// For an event in a list.
pub(crate) const LISTED_BYTES_MAX: u32 = 1024;
/// An event of an answer is listed with up to so many stretches of that length.
const STRETCHES_MAX: usize = 8;
/// For an event by itself.
const SINGLE_BYTES_MAX: u32 = 8192;
/// What a long event shows before the first byte of interest, at least.
const CONTEXT_BYTES: u32 = 64;
/// Excerpts begin where a line of hex does.
const ALIGNMENT: u32 = 16;

/// One event, from `offset` on.
pub fn event(
    recording: &Recording,
    side: Side,
    number: EventNumber,
    offset: u32,
) -> Result<Option<Excerpt>, Error> {
    let Some(event) = recording.event(side, number)? else { return Ok(None) };
    let start = offset.min(event.len - 1) / ALIGNMENT * ALIGNMENT;
    let offsets = start..event.len.min(start + SINGLE_BYTES_MAX);
    ExcerptReader::new(recording, side).read(&event, offsets, Vec::new()).map(Some)
}

/// The part of an event to list, if `offset` is of most interest.
pub(crate) fn around(event: &Event, offset: u32) -> Range<u32> {
    let start = match event.len <= LISTED_BYTES_MAX {
        true => 0,
        false => offset.saturating_sub(CONTEXT_BYTES) / ALIGNMENT * ALIGNMENT,
    };
    start..event.len.min(start + LISTED_BYTES_MAX)
}

/// The beginning of an event, with nothing marked.
pub(crate) fn listed(recording: &Recording, side: Side, event: &Event) -> Result<Excerpt, Error> {
    ExcerptReader::new(recording, side).read(event, around(event, 0), Vec::new())
}

/// Reads the excerpts of one side, for one view.
pub(crate) struct ExcerptReader {
    pub(crate) bytes: EventBytes,
    side: Side,
    legend: Legend,
}

impl ExcerptReader {
    pub(crate) fn new(recording: &Recording, side: Side) -> ExcerptReader {
        let (bytes, legend) = (recording.event_bytes(side), Legend::new(recording));
        ExcerptReader { bytes, side, legend }
    }

    pub(crate) fn read(
        &mut self,
        event: &Event,
        offsets: Range<u32>,
        marked: Vec<[u32; 2]>,
    ) -> Result<Excerpt, Error> {
        let position = contrail_machine::Position(event.position.0 + u64::from(offsets.start));
        Ok(Excerpt {
            recording: None,
            recording_name: None,
            side: if self.side == Side::Inputs { EventSide::Input } else { EventSide::Output },
            number: Big(event.number.0),
            time: Big(event.time.0),
            channel: event.channel.0,
            channel_info: self.legend.describe(self.side, event)?,
            instruction: Big(event.instruction.0),
            position: Big(event.position.0),
            length: event.len,
            offset: offsets.start,
            hex: hex::encode(self.bytes.read(position, offsets.len() as u32)?),
            marked,
            further: Vec::new(),
            marked_left_out: 0,
        })
    }

    /// Shows the bytes around those at the `wanted` offsets, in as many stretches as a list has room for.
    /// The `marked` offsets are among the wanted ones.
    pub(crate) fn read_around(
        &mut self,
        event: &Event,
        wanted: &[Run],
        marked: &[Run],
    ) -> Result<Excerpt, Error> {
        let beyond = |offset: u32| Run { first: offset.into(), last: u64::MAX };
        let (mut stretches, mut end) = (Vec::new(), 0);
        while stretches.len() < STRETCHES_MAX
            && let Some(next) = beyond(end).clip(wanted).next()
        {
            let shown = around(event, next.first as u32);
            let shown = shown.start.max(end)..shown.end;
            end = shown.end;
            let within = Run { first: shown.start.into(), last: u64::from(end) - 1 };
            let marks = within.clip(marked).map(|run| [run.first as u32, run.last as u32]);
            stretches.push(self.read(event, shown, marks.collect())?);
        }
        let left_out = beyond(end).clip(marked).map(|run| (run.last - run.first + 1) as u32);
        let further = stretches.split_off(1).into_iter().map(Into::into);
        Ok(Excerpt {
            further: further.collect(),
            marked_left_out: left_out.sum(),
            ..stretches.remove(0)
        })
    }
}
