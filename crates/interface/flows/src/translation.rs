//! Noticing that an address translator may lie between two recorded services.
//!
//! The two ends of such a connection have different addresses, so neither is paired. But they carry
//! the same bytes. So may two unrelated connections, and therefore no flow crosses there.
//! It only stops calling the other end unrecorded.
//!
//! A proxy may keep a client waiting for any time, but its server has accepted before the client gets a reply.
//! Nothing bounds how long before that a client has dialled, or how far two clocks differ. To read every run
//! whole would make each flow as slow as a search. So a service is searched at the likely times, and then
//! for a fixed amount of its input on both sides of those.

use std::collections::{BTreeSet, HashMap};

use contrail_api::Fate;
use contrail_machine::Channel;
use contrail_query::{Range, RunSet};
use contrail_recording::{Outline, Recording, Side};

use crate::address_book::AddressBook;
use crate::beginnings::Beginnings;
use crate::pairing::{End, pair};
use crate::suspects::{ACCEPTING_NANOSECONDS_MAX, SUSPECTS_MAX, Suspect};
use crate::{SKEW_NANOSECONDS, Scope, Site, far_side, near_side, with_skew};

/// The beginnings of so many connections are held at once.
const CANDIDATES_AT_ONCE: usize = 4096;
/// How long before a service accepted a client the others are searched for its dialling, at most.
const STALL_NANOSECONDS_MAX: u64 = 600_000_000_000;
/// How long a proxy is likely to keep a client in its queue before it dials the server.
const QUEUE_NANOSECONDS_MAX: u64 = 60_000_000_000;
/// The search goes on beyond the likely times until it has passed so many inputs, or so many of their bytes.
const FURTHER_INPUTS: u64 = 1 << 16;
const FURTHER_INPUT_BYTES: u64 = 16 << 20;

/// Some unpaired connections of one service, all dialled or all accepted.
struct Unpaired<'a, S> {
    site: &'a S,
    scope: &'a Scope,
    /// In the order of the first bytes on their far side.
    ends: Vec<End>,
    beginnings: Beginnings,
    /// How many such bytes each has.
    lengths: BTreeSet<usize>,
}

/// For the channels of `ends`, which are unpaired connections of one service, the services that have
/// an unpaired connection like it. The flow left by them no later than `latest`.
pub(crate) fn lookalikes<S: Site>(
    site: &S,
    scope: &Scope,
    addresses: &mut AddressBook<'_, S>,
    ends: Vec<End>,
    latest: u64,
) -> Result<HashMap<Channel, Vec<Suspect>>, S::Error> {
    let mut suspects = HashMap::<Channel, Vec<Suspect>>::new();
    let (dialled, accepted) = ends.into_iter().partition::<Vec<_>, _>(|it| it.connection.dialled);
    for ends in [dialled, accepted].into_iter().filter(|ends| !ends.is_empty()) {
        let dialled = ends[0].connection.dialled;
        let unpaired = Unpaired::read(site, scope, ends)?;
        let windows = unpaired.windows()?;
        for service in 0..scope.services.len() {
            let (windows, mut from) = (unpaired.windows_in(service, &windows)?, Some(0));
            while let Some(first_input) = from.filter(|_| !windows.is_empty()) {
                let recording = scope.open(site, service)?;
                let found = recording.openings(
                    !dialled,
                    &widened(&recording, &windows),
                    first_input,
                    CANDIDATES_AT_ONCE,
                )?;
                drop(recording);
                from = found.get(CANDIDATES_AT_ONCE - 1).map(|last| last.opening.number.0 + 1);
                let candidates = found.into_iter().map(|connection| End { service, connection });
                let blame = |end: End, fate| {
                    let known = suspects.entry(end.connection.channel).or_default();
                    if known.len() < SUSPECTS_MAX && !known.contains(&(fate, Some(service))) {
                        known.push((fate, Some(service)));
                    }
                };
                unpaired.compare(addresses, candidates.collect(), &windows, latest, blame)?;
            }
        }
    }
    Ok(suspects)
}

impl<'a, S: Site> Unpaired<'a, S> {
    fn read(site: &'a S, scope: &'a Scope, mut ends: Vec<End>) -> Result<Self, S::Error> {
        let beginnings = Beginnings::read(site, scope, ends.iter().copied())?;
        let bytes_of = |&end: &End| beginnings.of(end, far_side(scope.direction));
        ends.sort_by_key(bytes_of);
        let lengths = ends.iter().map(|end| bytes_of(end).len()).collect();
        Ok(Unpaired { site, scope, ends, beginnings, lengths })
    }

    /// When their other ends may have been opened. A client waits while its server takes no notices.
    fn windows(&self) -> Result<Vec<Range>, S::Error> {
        let (End { service, connection }, mut windows) = (self.ends[0], RunSet::default());
        for &end in &self.ends {
            let reply =
                self.beginnings.first_event(end, Side::Inputs).map_or(u64::MAX, |it| it.time.0);
            let last = if connection.dialled { reply.max(end.opened()) } else { end.opened() };
            windows.add(&[as_run(with_skew(Range { first: end.opened(), last }))]);
        }
        let mut windows = windows.into_runs();
        if !connection.dialled {
            let recording = self.scope.open(self.site, service)?;
            let mut covered = self.scope.services[service].times.first;
            for window in &mut windows {
                let last = window.first + SKEW_NANOSECONDS - ACCEPTING_NANOSECONDS_MAX;
                let first = covered.max(last.saturating_sub(STALL_NANOSECONDS_MAX));
                let notice = recording.notices(Range { first, last }).last().transpose()?;
                let stalled_from = with_skew(Range::only(notice.map_or(first, |it| it.time.0)));
                (window.first, covered) = (window.first.min(stalled_from.first), window.last);
            }
        }
        Ok(windows)
    }

    /// Those of the `windows` in which the service ran. If it is the server, they last until it takes notices.
    fn windows_in(&self, service: usize, windows: &[Range]) -> Result<Vec<Range>, S::Error> {
        let times = self.scope.services[service].times;
        let dialled = self.ends[0].connection.dialled;
        let queue = if dialled { 0 } else { QUEUE_NANOSECONDS_MAX };
        let with_queue = |it: &Range| Range { first: it.first.saturating_sub(queue), ..*it };
        let mut windows =
            Vec::from_iter(windows.iter().map(with_queue).filter(|it| it.overlaps(times)));
        if dialled && !windows.is_empty() {
            let recording = self.scope.open(self.site, service)?;
            for window in &mut windows {
                let later = Range { first: window.last, last: u64::MAX };
                if let Some(notice) = recording.notices(later).next().transpose()? {
                    window.last = notice.time.0.saturating_add(ACCEPTING_NANOSECONDS_MAX);
                }
            }
        }
        Ok(windows)
    }

    /// Blames each end that an unpaired one of the `candidates`, which are of one service, may belong to.
    fn compare(
        &self,
        addresses: &mut AddressBook<'_, S>,
        mut candidates: Vec<End>,
        likely_times: &[Range],
        latest: u64,
        mut blame: impl FnMut(End, Fate),
    ) -> Result<(), S::Error> {
        let Unpaired { site, scope, .. } = *self;
        let theirs = &Beginnings::read(site, scope, candidates.iter().copied())?;
        let bytes_of = |candidate| theirs.of(candidate, near_side(scope.direction));
        let alike = |candidate: End| {
            let ends = self.ends_that_begin_like(bytes_of(candidate));
            ends.filter(move |&end| {
                self.beginnings.may_be_from(end, theirs, candidate, scope)
                    && theirs.may_be_from(candidate, &self.beginnings, end, scope)
            })
        };
        candidates.retain(|&candidate| {
            let may_get_bytes_later = candidate.service != self.ends[0].service
                && scope.services[candidate.service].may_lack_events_from(latest)
                && likely_times.iter().any(|it| it.contains(candidate.opened()));
            (may_get_bytes_later || !bytes_of(candidate).is_empty())
                && alike(candidate).next().is_some()
        });
        for (&candidate, pairing) in
            candidates.iter().zip(pair(site, scope, addresses, &candidates)?)
        {
            let fate = if bytes_of(candidate).is_empty() { Fate::Unsaved } else { Fate::Ambiguous };
            if pairing == Err(Fate::Unrecorded) {
                alike(candidate).for_each(|end| blame(end, fate));
            }
        }
        Ok(())
    }

    /// Those whose far side's first bytes begin with `bytes`, or are a beginning of them.
    fn ends_that_begin_like(&self, bytes: &[u8]) -> impl Iterator<Item = End> {
        let bytes_of = |&end: &End| self.beginnings.of(end, far_side(self.scope.direction));
        let ends_from = move |start: &[u8]| {
            self.ends[self.ends.partition_point(|end| bytes_of(end) < start)..].iter().copied()
        };
        let shorter = self.lengths.range(..bytes.len()).flat_map(move |&length| {
            ends_from(&bytes[..length]).take_while(move |end| bytes_of(end) == &bytes[..length])
        });
        shorter.chain(ends_from(bytes).take_while(move |end| bytes_of(end).starts_with(bytes)))
    }
}

/// Adds the times of the further inputs on both sides of each window.
fn widened(recording: &Recording, windows: &[Range]) -> Vec<Range> {
    let (blocks, mut times) = (Vec::from_iter(recording.outlines(Side::Inputs)), RunSet::default());
    for window in windows {
        let earlier = &blocks[..blocks.partition_point(|it| it.times.first < window.first)];
        let later = &blocks[blocks.partition_point(|it| it.times.last <= window.last)..];
        let first = furthest(earlier.iter().rev()).map_or(window.first, |it| it.times.first);
        let last = furthest(later.iter()).map_or(window.last, |it| it.times.last);
        times.add(&[as_run(Range { first: first.min(window.first), last: last.max(window.last) })]);
    }
    times.into_runs()
}

fn furthest<'a>(blocks: impl Iterator<Item = &'a Outline>) -> Option<&'a Outline> {
    let (mut inputs, mut bytes) = (0, 0);
    let is_near = |block: &&Outline| {
        let is_near = inputs < FURTHER_INPUTS && bytes < FURTHER_INPUT_BYTES;
        inputs += block.numbers.last - block.numbers.first + 1;
        bytes += block.positions.last.saturating_sub(block.positions.first);
        is_near
    };
    blocks.take_while(is_near).last()
}

/// A set of runs needs room for the number after each.
fn as_run(Range { first, last }: Range) -> Range {
    Range { first: first.min(u64::MAX - 1), last: last.min(u64::MAX - 1) }
}
