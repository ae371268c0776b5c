//! A whole answer at a glance: its events counted by time and channel.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use contrail_api::{Big, Cell, Lane, Panel, Picture, PolicyNote};
use contrail_machine::{RANDOM_CHANNEL, Span};
use contrail_query::sets::{Block, Malformed};
use contrail_query::{Grain, Policy, Query, Range};
use contrail_recording::{Error, Recording, Side, identities};

use crate::columns::Columns;
use crate::ends::RunWalk;
use crate::involved::is_nearly_all;
use crate::{AnswerReader, EVENTS_PER_CLOCK_READING, Ends, Stop};

const COLUMNS: usize = 180;
/// With more channels than this, they are grouped by their number of digits.
const SEPARATE_CHANNELS_MAX: usize = 8;
/// For each side. An answer that touches all of a huge index would take longer to look up.
const COUNTING_TIME_MAX: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub struct PictureReader(Ends);

/// Lanes by their key, which is a channel or the least channel of a group.
#[derive(Default)]
struct Tally {
    lanes: BTreeMap<u32, Counts>,
    is_grouped: bool,
    events: u64,
}

struct Counts {
    channels: [u32; 2],
    /// For each column, its events and the least of their identities in the answer.
    cells: Vec<(u64, u64)>,
}

impl PictureReader {
    pub fn of(query: &Query) -> PictureReader {
        PictureReader(Ends::of(query))
    }

    pub fn finish(
        self,
        recording: &Recording,
        policy: Policy,
        grain: Grain,
        first_sink: u64,
        stop: Stop,
    ) -> Result<Picture, Error> {
        // Ends that are given have no later part.
        let has_next = stop != Stop::End && !self.0.are_given();
        let mut cut_short = self.0.is_cut() || stop != Stop::End && !has_next;
        let (sources, sinks) = self.0.into_runs();
        let event_of = |side, identity: Option<u64>| {
            let runs = Vec::from_iter(identity.map(Range::only));
            recording.events_among(side, grain, &runs).next().transpose()
        };
        let source = event_of(Side::Inputs, sources.first().map(|run| run.first))?;
        let sink = event_of(Side::Outputs, sinks.last().map(|run| run.last))?;
        let span = source
            .zip(sink)
            .map(|(source, sink)| Span { start: source.instruction, end: sink.instruction });
        let first = source.map_or(0, |event| event.time.0);
        let last = sink.map_or(0, |event| event.time.0).max(first);
        let columns = Columns { times: Range { first, last }, count: COLUMNS };

        let next_sink = has_next.then(|| Big(sinks.last().map_or(first_sink, |run| run.last + 1)));
        let mut panel = |side, runs: &[Range]| {
            let (mut tally, started_at) = (Tally::default(), Instant::now());
            let mut walk = RunWalk(runs);
            for event in recording.events_among(side, grain, runs) {
                let event = event?;
                let own = identities(&event, grain);
                let least = own.clip(walk.touching(own)).next();
                let least = least.expect("the event is among the runs").first;
                tally.add(event.channel.0, columns.of(event.time.0), least);
                if tally.events.is_multiple_of(EVENTS_PER_CLOCK_READING)
                    && started_at.elapsed() > COUNTING_TIME_MAX
                {
                    cut_short = true;
                    break;
                }
            }
            let nearly_all = is_nearly_all(recording, side, tally.events, span)?;
            Ok::<_, Error>(tally.into_panel(nearly_all))
        };
        let (inputs, outputs) = (panel(Side::Inputs, &sources)?, panel(Side::Outputs, &sinks)?);
        let (from, to, columns) = (Big(first), Big(last), COLUMNS as u32);
        Ok(Picture {
            note: PolicyNote::of(policy, recording),
            from,
            to,
            columns,
            inputs,
            outputs,
            next_sink,
            cut_short,
        })
    }
}

impl AnswerReader for PictureReader {
    fn take(&mut self, block: &Block) -> Result<bool, Malformed> {
        self.0.take(block)
    }
}

impl Tally {
    fn add(&mut self, channel: u32, column: usize, identity: u64) {
        self.events += 1;
        self.lane(channel).add(channel, column, (1, identity));
        if !self.is_grouped && self.lanes.len() > SEPARATE_CHANNELS_MAX {
            self.is_grouped = true;
            for (channel, counts) in std::mem::take(&mut self.lanes) {
                let lane = self.lane(channel);
                (0..COLUMNS).for_each(|column| lane.add(channel, column, counts.cells[column]));
            }
        }
    }

    /// The clock and the random bytes always have lanes of their own.
    fn lane(&mut self, channel: u32) -> &mut Counts {
        let key = match self.is_grouped && channel < RANDOM_CHANNEL.0 {
            true => 10_u32.pow(channel.max(1).ilog10()),
            false => channel,
        };
        let empty = || Counts { channels: [channel; 2], cells: vec![(0, u64::MAX); COLUMNS] };
        self.lanes.entry(key).or_insert_with(empty)
    }

    fn into_panel(self, nearly_all: bool) -> Panel {
        let cell = |(column, (events, first)): (u32, (u64, u64))| {
            (events > 0).then_some(Cell { column, events: Big(events), first: Big(first) })
        };
        let lane = |Counts { channels: [first_channel, last_channel], cells }| Lane {
            first_channel,
            last_channel,
            cells: (0..).zip(cells).filter_map(cell).collect(),
        };
        Panel {
            events: Big(self.events),
            nearly_all,
            lanes: self.lanes.into_values().map(lane).collect(),
        }
    }
}

impl Counts {
    fn add(&mut self, channel: u32, column: usize, (events, first): (u64, u64)) {
        self.channels = [self.channels[0].min(channel), self.channels[1].max(channel)];
        let cell = &mut self.cells[column];
        *cell = (cell.0 + events, cell.1.min(first));
    }
}

#[cfg(test)]
mod tests {
    use contrail_query::Row;

    use super::*;
    use crate::testing::{echo, feed};

    #[test]
    fn a_running_query_with_no_row_yet_has_a_next_sink() {
        let (reader, recording) = (PictureReader::default(), echo([(1, "ab".to_owned())]));
        let picture = reader.finish(&recording, Policy::Copy, Grain::Byte, 1, Stop::CaughtUp);
        assert_eq!(picture.unwrap().next_sink, Some(Big(1)));
    }

    #[test]
    fn each_event_is_counted_once_in_its_lane_and_column() {
        let recording = echo((0..360).map(|index| (index % 120, "ab".to_owned())));
        // Both bytes of the last output draw on every input but the first.
        let sources = vec![Range { first: 3, last: 719 }];
        let rows = [718, 719].map(|sink| Row { sink, sources: sources.clone() });
        let mut reader = PictureReader::default();
        let stop = feed(&mut reader, &rows);
        let picture = reader.finish(&recording, Policy::Copy, Grain::Byte, 0, stop).unwrap();

        assert_eq!((picture.from, picture.to, picture.next_sink), (Big(1), Big(359), None));
        let cells = vec![Cell { column: 179, events: Big(1), first: Big(718) }];
        assert_eq!(picture.outputs.lanes, [Lane { first_channel: 119, last_channel: 119, cells }]);
        let sum = |lane: &Lane| lane.cells.iter().map(|cell| cell.events.0).sum::<u64>();
        let lanes = picture.inputs.lanes.iter();
        let lanes =
            Vec::from_iter(lanes.map(|lane| (lane.first_channel, lane.last_channel, sum(lane))));
        assert_eq!(lanes, [(0, 9, 29), (10, 99, 270), (100, 119, 60)]);
        assert_eq!(picture.inputs.lanes[0].cells[0].first, Big(3));
    }
}
