//! Taking the bytes that a flow has reached on a recording's far side across their connections.
//!
//! A byte crosses to the one at the same offset of the other end's stream, but only if the two events
//! that hold them are equal wherever they overlap.

use std::collections::{BTreeMap, HashMap, hash_map::Entry};

use contrail_api::{Direction, Fate};
use contrail_machine::{Channel, Event, Position};
use contrail_query::{Grain, Range};
use contrail_recording::{
    ARGUMENTS_CHANNEL, Connection, Legend, PlacedEvent, Recording, Side, StreamOffsets, identities,
};

use crate::flow::{Parts, is_in_doubt, without};
use crate::pairing::{End, Pairing, pair};
use crate::unpaired::{Judge, Verdict};
use crate::{Scope, Site, far_side, near_side, with_skew};

const BATCH_EVENTS: usize = 1 << 14;
/// Pairings and counts are forgotten beyond this many connections.
const REMEMBERED_CONNECTIONS_MAX: usize = 1 << 15;
const HASHED_BYTES_AT_ONCE: u64 = 1 << 20;

pub(crate) struct Crossings<'a, S> {
    site: &'a S,
    scope: &'a Scope,
    /// By service and channel.
    pairings: HashMap<(usize, Channel), (Connection, Pairing)>,
    offsets: HashMap<(usize, Side), StreamOffsets>,
    judge: Judge<'a, S>,
}

/// An event of the far side, and the positions of its bytes that the flow has newly reached.
struct Reached {
    event: Event,
    positions: Vec<Range>,
}

struct Batch {
    events: Vec<Reached>,
    /// The run has lost inputs, which may have announced connections.
    has_lost_openings: bool,
}

/// Such an event, on a connection whose other end is known.
struct Departure {
    reached: Reached,
    /// Of the whole event, in its stream.
    offsets: Range,
    other_end: Connection,
}

/// The same stretch of a stream, in one event at each end.
struct Overlap {
    departure: usize,
    /// The positions of its bytes at this end.
    here: Range,
    first_there: u64,
}

impl<'a, S: Site> Crossings<'a, S> {
    pub(crate) fn new(site: &'a S, scope: &'a Scope) -> Crossings<'a, S> {
        let (pairings, offsets) = Default::default();
        Crossings { site, scope, pairings, offsets, judge: Judge::new(site, scope) }
    }

    /// Gives each of these bytes of a service its fate in `parts`. The bytes that they cross to are
    /// added to `arrivals`, as having entered.
    pub(crate) fn cross(
        &mut self,
        service: usize,
        mut runs: Vec<Range>,
        parts: &mut Parts,
        arrivals: &mut Parts,
    ) -> Result<(), S::Error> {
        while !runs.is_empty() {
            if self.pairings.len() > REMEMBERED_CONNECTIONS_MAX {
                (self.pairings, self.offsets) = Default::default();
            }
            let Batch { events: batch, has_lost_openings } = self.next_batch(service, &mut runs)?;
            let mut by_destination = BTreeMap::<usize, Vec<_>>::new();
            let verdicts = self.verdicts_on(service, &batch)?;
            for reached in batch {
                match self.pairings.get(&(service, reached.event.channel)) {
                    Some(&(own, Ok(other))) => {
                        by_destination
                            .entry(other.service)
                            .or_default()
                            .push((reached, own, other));
                    }
                    Some((connection, Err(_))) => {
                        for &(fate, other) in &verdicts[&connection.channel] {
                            match other {
                                Some(_) => parts.add(service, fate, other, &reached.positions),
                                None => self.end(parts, service, fate, &reached),
                            }
                        }
                    }
                    None if is_off_connections(&reached.event) => {
                        self.end(parts, service, Fate::Ended, &reached)
                    }
                    None if has_lost_openings => {
                        parts.add(service, Fate::Expired, Some(service), &reached.positions)
                    }
                    None => self.end(parts, service, Fate::Unaddressed, &reached),
                }
            }
            for (destination, leaving) in by_destination {
                let departures = self.place(service, leaving)?;
                self.deliver(service, destination, &departures, parts, arrivals)?;
            }
            crate::follow::hold(self.site, parts.memory_bytes() + arrivals.memory_bytes())?;
        }
        Ok(())
    }

    /// Takes some events off the front of `runs`, and pairs their connections.
    fn next_batch(&mut self, service: usize, runs: &mut Vec<Range>) -> Result<Batch, S::Error> {
        let (recording, side) =
            (self.scope.open(self.site, service)?, far_side(self.scope.direction));
        let (mut legend, mut batch, mut unpaired) =
            (Legend::new(&recording), Vec::new(), HashMap::new());
        for event in recording.events_among(side, Grain::Byte, runs).take(BATCH_EVENTS) {
            let event = event?;
            if !self.pairings.contains_key(&(service, event.channel))
                && let Some(connection) = legend.connection(side, &event)?
            {
                unpaired.insert(event.channel, End { service, connection });
            }
            batch.push(Reached {
                event,
                positions: identities(&event, Grain::Byte).clip(runs).collect(),
            });
        }
        let has_lost_openings = recording.start().inputs > 0;
        drop((legend, recording));
        let done =
            batch.get(BATCH_EVENTS - 1).map(|last| identities(&last.event, Grain::Byte).last);
        *runs = without(runs, &[Range { first: 0, last: done.unwrap_or(u64::MAX) }]);

        let (unpaired, beyond): (Vec<_>, Vec<_>) =
            unpaired.into_values().partition(|end| self.scope.covers(end.opened()));
        for End { connection, .. } in beyond {
            self.pairings
                .insert((service, connection.channel), (connection, Err(Fate::NotFollowed)));
        }
        let pairings = pair(self.site, self.scope, &mut self.judge.addresses, &unpaired)?;
        for (&end, pairing) in unpaired.iter().zip(pairings) {
            self.pairings.insert((service, end.connection.channel), (end.connection, pairing));
            if let Ok(End { service, connection }) = pairing {
                self.pairings.insert((service, connection.channel), (connection, Ok(end)));
            }
        }
        Ok(Batch { events: batch, has_lost_openings })
    }

    /// For the connections of these events that have no other end.
    fn verdicts_on(
        &mut self,
        service: usize,
        batch: &[Reached],
    ) -> Result<HashMap<Channel, Vec<Verdict>>, S::Error> {
        let mut verdicts = HashMap::new();
        for Reached { event, .. } in batch {
            if let Some(&(connection, Err(fate))) = self.pairings.get(&(service, event.channel))
                && let Entry::Vacant(slot) = verdicts.entry(event.channel)
            {
                slot.insert(self.judge.verdicts(End { service, connection }, fate)?);
            }
        }
        Ok(verdicts)
    }

    fn place(
        &mut self,
        service: usize,
        leaving: Vec<(Reached, Connection, End)>,
    ) -> Result<Vec<Departure>, S::Error> {
        let (recording, side) =
            (self.scope.open(self.site, service)?, far_side(self.scope.direction));
        let events = Vec::from_iter(leaving.iter().map(|(reached, own, _)| (*own, reached.event)));
        let offsets = self.offsets_of(service, side).of_events(&recording, &events)?;
        let departure = |((reached, _, other), offsets): ((_, _, End), _)| Departure {
            reached,
            offsets,
            other_end: other.connection,
        };
        Ok(leaving.into_iter().zip(offsets).map(departure).collect())
    }

    fn deliver(
        &mut self,
        service: usize,
        destination: usize,
        departures: &[Departure],
        parts: &mut Parts,
        arrivals: &mut Parts,
    ) -> Result<(), S::Error> {
        let direction = self.scope.direction;
        let recording = self.scope.open(self.site, destination)?;
        let overlaps = self.overlaps(destination, &recording, departures)?;
        let there = hashes(&recording, near_side(direction), overlaps.iter().map(Overlap::there))?;
        let is_unfinished = self.scope.services[destination].is_unfinished(&recording);
        drop(recording);
        let recording = self.scope.open(self.site, service)?;
        let here = hashes(&recording, far_side(direction), overlaps.iter().map(|it| it.here))?;

        // The other end's events cover its stream from the start, so only a tail can be missing.
        let mut first_missing = vec![0; departures.len()];
        for (overlap, (here, there)) in overlaps.iter().zip(here.iter().zip(&there)) {
            let Reached { event, positions } = &departures[overlap.departure].reached;
            let reached =
                Reached { event: *event, positions: overlap.here.clip(positions).collect() };
            first_missing[overlap.departure] = overlap.here.last + 1;
            if here != there {
                self.end(parts, service, Fate::Differs, &reached);
                continue;
            }
            parts.add(service, Fate::Crossed, Some(destination), &reached.positions);
            let arrived = reached
                .positions
                .iter()
                .map(|&run| moved(run, overlap.here.first, overlap.first_there));
            arrivals.add(destination, Fate::Entered, None, &Vec::from_iter(arrived));
        }
        for (Departure { reached, .. }, first) in departures.iter().zip(first_missing) {
            let positions = Range { first, last: u64::MAX }.clip(&reached.positions).collect();
            let missing = Reached { event: reached.event, positions };
            match is_unfinished && self.may_come_later(destination, &missing.event) {
                true => parts.add(service, Fate::Unsaved, Some(destination), &missing.positions),
                // What was sent may never be read, but what was read must have been sent.
                false if direction == Direction::Sinks => {
                    self.end(parts, service, Fate::Missing, &missing)
                }
                false => parts.add(service, Fate::Missing, Some(destination), &missing.positions),
            }
        }
        Ok(())
    }

    /// Whether the rest of the destination's run may have the bytes of an event that its recording lacks.
    fn may_come_later(&self, destination: usize, event: &Event) -> bool {
        let (service, time) = (self.scope.services[destination], event.time.0);
        let is_near_its_end = time >= with_skew(Range::only(service.times.last)).first;
        self.scope.direction == Direction::Sources
            || service.may_lack_events_from(time)
            || (service.unsaved.is_none() && is_near_its_end)
    }

    /// Those that hold a reached byte, in the order of the destination's events.
    fn overlaps(
        &mut self,
        destination: usize,
        recording: &Recording,
        departures: &[Departure],
    ) -> Result<Vec<Overlap>, S::Error> {
        let (mut wanted, mut by_channel) = (Vec::new(), HashMap::<Channel, Vec<usize>>::new());
        for (place, Departure { reached, offsets, other_end }) in departures.iter().enumerate() {
            let in_stream =
                |&run| (*other_end, moved(run, reached.event.position.0, offsets.first));
            wanted.extend(reached.positions.iter().map(in_stream));
            by_channel.entry(other_end.channel).or_default().push(place);
        }
        let (mut overlaps, side) = (Vec::new(), near_side(self.scope.direction));
        let most = crate::FLOW_BYTES_MAX as usize / 2 / size_of::<Overlap>();
        let event_limit = self.scope.services[destination].event_limit(side);
        let add = |PlacedEvent { event, offsets: there }| {
            if event.number.0 >= event_limit {
                return;
            }
            let own = &by_channel[&event.channel];
            let own = &own[own.partition_point(|&it| departures[it].offsets.last < there.first)..];
            for &departure in own.iter().take_while(|&&it| departures[it].offsets.overlaps(there)) {
                let Departure { reached, offsets, .. } = &departures[departure];
                let shared = Range {
                    first: offsets.first.max(there.first),
                    last: offsets.last.min(there.last),
                };
                let here = moved(shared, offsets.first, reached.event.position.0);
                if here.clip(&reached.positions).next().is_some() && overlaps.len() < most {
                    let first_there = moved(shared, there.first, event.position.0).first;
                    overlaps.push(Overlap { departure, here, first_there });
                }
            }
        };
        self.offsets_of(destination, side).events_at(recording, &wanted, add)?;
        if overlaps.len() < most { Ok(overlaps) } else { Err(crate::Error::TooLarge.into()) }
    }

    fn offsets_of(&mut self, service: usize, side: Side) -> &mut StreamOffsets {
        self.offsets.entry((service, side)).or_insert_with(|| StreamOffsets::new(side))
    }

    /// An end at an unwanted time is left out. But one that was not seen to be an end is not.
    fn end(&self, parts: &mut Parts, service: usize, fate: Fate, reached: &Reached) {
        if is_in_doubt(fate, false) || self.scope.times.contains(reached.event.time.0) {
            parts.add(service, fate, None, &reached.positions);
        }
    }
}

impl Overlap {
    fn there(&self) -> Range {
        moved(self.here, self.here.first, self.first_there)
    }
}

fn is_off_connections(event: &Event) -> bool {
    let is_standard_stream = event.channel.0 <= 2;
    is_standard_stream || event.channel >= ARGUMENTS_CHANNEL
}

/// The same bytes, if what was numbered `from` is now numbered `to`.
fn moved(run: Range, from: u64, to: u64) -> Range {
    Range { first: run.first - from + to, last: run.last - from + to }
}

/// One for each range of positions. They are read in the order of the log, so each chunk is read once.
fn hashes(
    recording: &Recording,
    side: Side,
    ranges: impl Iterator<Item = Range>,
) -> Result<Vec<[u8; 32]>, contrail_recording::Error> {
    let mut ranges = Vec::from_iter(ranges.zip(0..));
    ranges.sort_unstable();
    let (mut reader, mut hashes) = (recording.event_bytes(side), vec![[0; 32]; ranges.len()]);
    for (Range { first, last }, place) in ranges {
        let mut hasher = blake3::Hasher::new();
        for start in (first..=last).step_by(HASHED_BYTES_AT_ONCE as usize) {
            let length = HASHED_BYTES_AT_ONCE.min(last - start + 1);
            hasher.update(reader.read(Position(start), length as u32)?);
        }
        hashes[place] = hasher.finalize().into();
    }
    Ok(hashes)
}
