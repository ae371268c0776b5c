//! Reading what some channels last carried before a position in a log, however long before.

use std::{
    collections::{BTreeMap, HashMap},
    sync::OnceLock,
};

use contrail_machine::{Channel, Event, Position};
use contrail_query::{Grain, Range, RunSet};
use rustc_hash::FxHashSet;

use super::{
    layouts::read_layout,
    tail::{Fragment, Tail},
};
use crate::{Error, Recording, Side, index::Block};

#[derive(Debug)]
pub(crate) struct LookBack {
    recording: Recording,
    side: Side,
    /// The exact channels of each block of the index that has been decoded. Without them, each piece
    /// with a new channel could decode all the blocks before it.
    channels: Vec<OnceLock<Box<[Range]>>>,
}

impl LookBack {
    pub(crate) fn new(recording: &Recording, side: Side) -> LookBack {
        let channels = recording.outlines(side).map(|_| OnceLock::new()).collect();
        LookBack { recording: recording.clone(), side, channels }
    }

    /// The last `len` bytes before `position` of each of the `channels`, or as many as it has.
    pub(crate) fn tails(
        &self,
        position: u64,
        channels: impl Iterator<Item = Channel>,
        len: usize,
    ) -> Result<HashMap<Channel, Tail<'static>>, Error> {
        let missing = channels.map(|channel| (channel.0.into(), len as u64)).collect();
        let mut tails = HashMap::<Channel, Tail<'_>>::new();
        let mut reader = self.recording.event_bytes(self.side);
        for (event, offsets) in self.latest_first(position, missing)?.into_iter().rev() {
            let start = Position(event.position.0 + offsets.start);
            let bytes = reader.read(start, (offsets.end - offsets.start) as u32)?.to_vec().into();
            let fragment = Fragment { event, offset: offsets.start, bytes };
            tails.entry(event.channel).or_default().push(fragment, len);
        }
        Ok(tails)
    }

    /// The events and offsets of the bytes that are `missing`, which is a count for each channel.
    fn latest_first(
        &self,
        position: u64,
        mut missing: BTreeMap<u64, u64>,
    ) -> Result<Vec<(Event, std::ops::Range<u64>)>, Error> {
        let (index, mut found) = (&self.recording.contents().log(self.side).index, Vec::new());
        let earlier = index.partition_point(|block| block.summary.positions.first < position);
        for (block, exact) in index[..earlier].iter().zip(&self.channels).rev() {
            if missing.is_empty() {
                break;
            }
            let is_wanted = |run: &Range| missing.range(run.first..=run.last).next().is_some();
            if !block.summary.channels.iter().flatten().any(is_wanted)
                || !self.channels_of(block, exact)?.iter().any(is_wanted)
            {
                continue;
            }
            let (numbers, mut events) = ([block.summary.numbers], Vec::new());
            for event in self.recording.events_among(self.side, Grain::Event, &numbers) {
                let event = event?;
                if event.position.0 >= position {
                    break;
                } else if missing.contains_key(&event.channel.0.into()) {
                    events.push(event);
                }
            }
            for event in events.into_iter().rev() {
                let channel = event.channel.0.into();
                let Some(count) = missing.remove(&channel) else { continue };
                let end = u64::from(event.len).min(position - event.position.0);
                found.push((event, end.saturating_sub(count)..end));
                if count > end {
                    missing.insert(channel, count - end);
                }
            }
        }
        Ok(found)
    }

    fn channels_of<'a>(
        &self,
        block: &Block,
        known: &'a OnceLock<Box<[Range]>>,
    ) -> Result<&'a [Range], Error> {
        if let Some(runs) = known.get() {
            return Ok(runs);
        }
        let (layout, mut runs) = (read_layout(self.recording.storage(), block)?, RunSet::default());
        let mut channels = FxHashSet::default();
        for slot in layout.iter().filter(|slot| channels.insert(slot.channel)) {
            runs.add(&[Range::only(slot.channel.0.into())]);
        }
        Ok(known.get_or_init(|| runs.into_runs().into()))
    }
}
