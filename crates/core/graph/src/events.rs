//! The graph's own tables of events, which selectors and the event grain need.
//!
//! Each column of a block is stored apart, because most queries need only the lengths.

use contrail_machine::Event;
use contrail_query::{Range, Term};
use contrail_summary::Events;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::{
    Error,
    coding::{put_column, put_varint, take_column, take_varint, unzigzag, zigzag},
    error::ensure,
    keys::{LISTS, Run},
};

/// The sides of a run, as indexes.
pub(crate) const INPUTS: usize = 0;
pub(crate) const OUTPUTS: usize = 1;

/// The columns of a block, as indexes.
pub(crate) const LENGTHS: usize = 0;
pub(crate) const CHANNELS: usize = 1;
pub(crate) const TIMES: usize = 2;

/// The bounds of some consecutive events.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Outline {
    pub(crate) numbers: Run,
    pub(crate) positions: Run,
    channels: Range,
    time: Range,
    longest: u32,
}

impl Outline {
    /// Of no events, at `position`.
    pub(crate) fn empty(position: u64) -> Outline {
        let (numbers, positions) = (Run::default(), Run::at(position, 0));
        Outline { numbers, positions, channels: Range::ALL, time: Range::ALL, longest: 0 }
    }

    fn of(event: &Event) -> Outline {
        Outline {
            numbers: Run::at(event.number.0, 1),
            positions: Run::at(event.position.0, event.len.into()),
            channels: Range::only(event.channel.0.into()),
            time: Range::only(event.time.0),
            longest: event.len,
        }
    }

    /// Whether some events could have these bounds. None is empty, or longer than `longest`.
    pub(crate) fn is_possible(&self) -> bool {
        let count = |run: Run| run.end.checked_sub(run.start).filter(|_| run.end < LISTS);
        count(self.numbers).zip(count(self.positions)).is_some_and(|(events, bytes)| {
            (events..=events.saturating_mul(self.longest.into())).contains(&bytes)
        })
    }

    pub(crate) fn join(self, other: Outline) -> Outline {
        let hull =
            |a: Range, b: Range| Range { first: a.first.min(b.first), last: a.last.max(b.last) };
        Outline {
            numbers: self.numbers.hull(other.numbers),
            positions: self.positions.hull(other.positions),
            channels: hull(self.channels, other.channels),
            time: hull(self.time, other.time),
            longest: self.longest.max(other.longest),
        }
    }

    /// The numbers of those events that are in the term's range of events.
    pub(crate) fn numbers_in(&self, term: &Term) -> Run {
        self.numbers
            .within(Run { start: term.events.first, end: term.events.last.saturating_add(1) })
    }

    pub(crate) fn may_fit(&self, term: &Term) -> bool {
        !self.numbers_in(term).is_empty()
            && term.channels.overlaps(self.channels)
            && term.time.overlaps(self.time)
            && term.bytes.first < self.longest.into()
    }

    pub(crate) fn wholly_fits(&self, term: &Term) -> bool {
        self.numbers_in(term) == self.numbers
            && !self.needs_column(CHANNELS, term)
            && !self.needs_column(TIMES, term)
            && includes(term.bytes, Range { first: 0, last: u64::from(self.longest.max(1)) - 1 })
    }

    /// Whether the column must be read to tell which bytes fit the term.
    pub(crate) fn needs_column(&self, column: usize, term: &Term) -> bool {
        match column {
            CHANNELS => !includes(term.channels, self.channels),
            TIMES => !includes(term.time, self.time),
            _ => true,
        }
    }
}

fn includes(outer: Range, inner: Range) -> bool {
    outer.first <= inner.first && inner.last <= outer.last
}

/// Cuts an epoch's events into blocks, each with its outline and its stored columns.
pub(crate) fn encode(events: &Events, per_block: usize) -> Vec<(Outline, [Vec<u8>; 3])> {
    let block = |first: usize| {
        let mut outline = Outline::of(&events.get(first).0);
        let (mut columns, mut time) = (<[Vec<u8>; 3]>::default(), 0);
        for index in first..events.count().min(first + per_block) {
            let (event, _) = events.get(index);
            outline = outline.join(Outline::of(&event));
            put_varint(&mut columns[LENGTHS], event.len.into());
            put_varint(&mut columns[CHANNELS], event.channel.0.into());
            put_varint(&mut columns[TIMES], zigzag(event.time.0.wrapping_sub(time)));
            time = event.time.0;
        }
        let stored = columns.map(|column| {
            let mut stored = Vec::new();
            put_column(&mut stored, &column);
            stored
        });
        (outline, stored)
    };
    (0..events.count()).step_by(per_block).map(block).collect()
}

pub(crate) fn decode(
    outline: &Outline,
    column: usize,
    mut stored: &[u8],
) -> Result<Vec<u64>, Error> {
    let mut bytes = Vec::new();
    take_column(&mut stored, &mut bytes)?;
    ensure(outline.numbers.len() <= bytes.len() as u64, "a column of events is cut short")?;
    let (mut rest, mut values) = (&bytes[..], vec![0; outline.numbers.len() as usize]);
    for value in &mut values {
        *value = take_varint(&mut rest)?;
    }
    if column == LENGTHS {
        let is_length = |len: &u64| (1..=outline.longest.into()).contains(len);
        let fit =
            values.iter().all(is_length) && values.iter().sum::<u64>() == outline.positions.len();
        ensure(fit, "the lengths of some events do not add up")?;
    } else if column == TIMES {
        let mut time = 0_u64;
        for value in &mut values {
            time = time.wrapping_add(unzigzag(*value));
            *value = time;
        }
    }
    Ok(values)
}

/// Codes the channels that some blocks use, given the stored column of each, as ascending differences.
pub(crate) fn list_channels<'a>(
    blocks: impl Iterator<Item = (&'a Outline, &'a [u8])>,
) -> Result<Vec<u8>, Error> {
    let mut used = FxHashSet::default();
    for (outline, stored) in blocks {
        used.extend(decode(outline, CHANNELS, stored)?);
    }
    let (mut used, mut column, mut stored) = (Vec::from_iter(used), Vec::new(), Vec::new());
    used.sort_unstable();
    for (channel, last) in used.iter().zip([0].iter().chain(&used)) {
        put_varint(&mut column, channel - last);
    }
    put_column(&mut stored, &column);
    Ok(stored)
}

/// The inverse of [`list_channels`].
pub(crate) fn listed_channels(mut stored: &[u8]) -> Result<Vec<u64>, Error> {
    let (mut column, mut channels) = (Vec::new(), Vec::<u64>::new());
    take_column(&mut stored, &mut column)?;
    let mut rest = &column[..];
    while !rest.is_empty() {
        channels.push(channels.last().unwrap_or(&0).wrapping_add(take_varint(&mut rest)?));
    }
    Ok(channels)
}
