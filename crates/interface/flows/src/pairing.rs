//! Finding the other end of a connection.
//!
//! Two connections *meet* if each one's peer is the other's own address, one was dialled and the other
//! accepted, and they were opened at about the same time. Ports are used again, so a connection may meet
//! several. Then only those count whose first bytes agree with its own. Two connections are a pair if each is
//! the only one that is left to the other, so a pair is the same from either end.
//!
//! Two kinds are left over: connections whose first bytes are alike too, and those that a stalled service
//! saw opened much later than its peer did. But TCP has only one connection at a time between two addresses.
//! So if both services have equally many of such a kind, they are paired in their order.

use std::collections::{BTreeSet, HashMap};
use std::sync::atomic::{AtomicUsize, Ordering};

use contrail_api::Fate;
use contrail_query::Range;
use contrail_recording::{Addresses, Connection, Side};

use crate::address_book::AddressBook;
use crate::beginnings::Beginnings;
use crate::side_by_side::side_by_side;
use crate::{SKEW_NANOSECONDS, Scope, Site, with_skew};

pub(crate) const SEARCHES_AT_ONCE: usize = 8;
/// For one batch of connections. A forged recording could have millions that fit.
const FOUND_MAX: usize = 1 << 17;
/// A connection that meets more is ambiguous, whatever their bytes.
const CANDIDATES_MAX: usize = 16;
/// The beginnings of so many connections, and of those that they meet, are held at once.
const CONTESTED_AT_ONCE: usize = 1024;
/// A set of runs needs room for the number after each.
const ANY_TIME: Range = Range { first: 0, last: u64::MAX - 1 };

/// A connection of the service with this index.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct End {
    pub(crate) service: usize,
    pub(crate) connection: Connection,
}

/// The other end, or why there is none.
pub(crate) type Pairing = Result<End, Fate>;

/// Some connections, by their addresses, in the order of their openings.
#[derive(Default)]
struct Found {
    ends: HashMap<Addresses, Vec<End>>,
    /// Some were left out, so nothing is known to be the only one.
    is_cut: bool,
}

/// One for each of the `ends`.
pub(crate) fn pair<S: Site>(
    site: &S,
    scope: &Scope,
    addresses: &mut AddressBook<'_, S>,
    ends: &[End],
) -> Result<Vec<Pairing>, S::Error> {
    let (mut pairings, mut left, mut services) =
        (pair_by_time(site, scope, ends)?, Vec::new(), BTreeSet::new());
    let unpaired = || ends.iter().enumerate().filter(|&(place, _)| pairings[place].is_err());
    addresses.prepare(unpaired().flat_map(|(_, end)| end.contemporaries(scope)).collect())?;
    for (place, end) in unpaired() {
        for other in end.contemporaries(scope) {
            if addresses.usual(other)?.may_include(end.connection.peer.ip()) {
                services.extend([end.service, other]);
                left.push(place);
            }
        }
    }
    left.dedup();
    let own = left.iter().map(|&place| ends[place].connection.addresses());
    let wanted = own.flat_map(|it| [it, it.mirrored()]).map(|it| (it, vec![ANY_TIME]));
    let found = Found::among(site, scope, &Vec::from_iter(services), &wanted.collect())?;
    for places in left.chunks(CONTESTED_AT_ONCE) {
        let kinds = Vec::from_iter(places.iter().map(|&place| found.kind_of(scope, ends[place])));
        let contested = kinds.iter().filter(|[_, others]| !others.is_empty());
        let beginnings = Beginnings::read(site, scope, contested.flatten().flatten().copied())?;
        for (&place, kind) in places.iter().zip(kinds) {
            pairings[place] = match found.is_cut {
                true => Err(Fate::Ambiguous),
                false => pair_in_order(&beginnings, ends[place], kind).unwrap_or(pairings[place]),
            };
        }
    }
    Ok(pairings)
}

fn pair_by_time<S: Site>(site: &S, scope: &Scope, ends: &[End]) -> Result<Vec<Pairing>, S::Error> {
    let others = Found::meeting(site, scope, ends)?;
    let rivals =
        Found::meeting(site, scope, &Vec::from_iter(others.ends.values().flatten().copied()))?;
    if others.is_cut || rivals.is_cut {
        return Ok(vec![Err(Fate::Ambiguous); ends.len()]);
    }
    let (mut pairings, mut contested) = (Vec::new(), Vec::new());
    for (place, &end) in ends.iter().enumerate() {
        pairings.push(match others.that_meet(end)[..] {
            [] => Err(Fate::Unpaired),
            [other] if rivals.that_meet(other).len() <= 1 => Ok(other),
            ref met => {
                contested.extend((met.len() <= CANDIDATES_MAX).then_some(place));
                Err(Fate::Ambiguous)
            }
        });
    }
    contested.sort_by_key(|&place| ends[place].connection.opening.time);
    for places in contested.chunks(CONTESTED_AT_ONCE) {
        let met = Vec::from_iter(places.iter().flat_map(|&place| others.that_meet(ends[place])));
        let rivals_of =
            |other| Some(rivals.that_meet(other)).filter(|it| it.len() <= CANDIDATES_MAX);
        let own = places.iter().map(|&place| ends[place]);
        let involved = met.iter().flat_map(|&other| rivals_of(other)).flatten().chain(met.clone());
        let beginnings = Beginnings::read(site, scope, involved.chain(own))?;
        for &place in places {
            let is_only_rival = |other| {
                rivals_of(other).is_some_and(|it| beginnings.agreeing(other, it).len() == 1)
            };
            pairings[place] =
                match beginnings.agreeing(ends[place], others.that_meet(ends[place]))[..] {
                    [] => Err(Fate::Differs),
                    [other] if is_only_rival(other) => Ok(other),
                    _ => Err(Fate::Ambiguous),
                };
        }
    }
    Ok(pairings)
}

impl Found {
    fn meeting<S: Site>(site: &S, scope: &Scope, ends: &[End]) -> Result<Found, S::Error> {
        let mut wanted = HashMap::<Addresses, Vec<Range>>::new();
        for end in ends {
            wanted.entry(end.connection.addresses().mirrored()).or_default().push(end.window());
        }
        let was_running = |&service: &usize| {
            ends.iter().any(|end| end.window().overlaps(scope.services[service].times))
        };
        let services = Vec::from_iter((0..scope.services.len()).filter(was_running));
        Found::among(site, scope, &services, &wanted)
    }

    fn among<S: Site>(
        site: &S,
        scope: &Scope,
        services: &[usize],
        wanted: &HashMap<Addresses, Vec<Range>>,
    ) -> Result<Found, S::Error> {
        let count = AtomicUsize::new(0);
        let search = |&service: &usize| {
            let mut connections = scope.open(site, service)?.connections(wanted, FOUND_MAX)?;
            let inputs = scope.services[service].event_limit(Side::Inputs);
            connections.retain(|connection| connection.opening.number.0 < inputs);
            let has_room = count.fetch_add(connections.len(), Ordering::Relaxed) < FOUND_MAX;
            Ok::<_, S::Error>((service, if has_room { connections } else { Vec::new() }))
        };
        let mut found = Found::default();
        for (service, connections) in side_by_side(services, SEARCHES_AT_ONCE, search)? {
            for connection in connections {
                found
                    .ends
                    .entry(connection.addresses())
                    .or_default()
                    .push(End { service, connection });
            }
        }
        for ends in found.ends.values_mut() {
            ends.sort_by_key(|end| (end.opened(), end.service, end.connection.channel));
        }
        Ok(Found { is_cut: count.into_inner() >= FOUND_MAX, ..found })
    }

    fn with(&self, addresses: Addresses) -> &[End] {
        self.ends.get(&addresses).map_or(&[], Vec::as_slice)
    }

    fn that_meet(&self, end: End) -> Vec<End> {
        opened_within(self.with(end.connection.addresses().mirrored()), end.window()).into()
    }

    /// The connections that time cannot tell from `end`, itself included, and those that may be their
    /// other ends. They are all that meet none, or else all that follow closely on each other.
    fn kind_of(&self, scope: &Scope, end: End) -> [Vec<End>; 2] {
        let addresses = end.connection.addresses();
        let [own, others] = [addresses, addresses.mirrored()].map(|it| self.with(it));
        if opened_within(others, end.window()).is_empty() {
            let lone = |ends: &[End], others| {
                let meets_none = |it: &End| opened_within(others, it.window()).is_empty();
                Vec::from_iter(ends.iter().copied().filter(meets_none))
            };
            let mut kind = [lone(own, others), lone(others, own)];
            // The service that saw it late was running when the other saw it.
            kind[1].retain(|&other| {
                let [early, late] =
                    if other.opened() < end.opened() { [other, end] } else { [end, other] };
                early.window().overlaps(scope.services[late.service].times)
            });
            return kind;
        }
        let mut times = Vec::from_iter(own.iter().chain(others).map(End::opened));
        times.sort_unstable();
        let mut bursts = times.chunk_by(|earlier, later| later - earlier <= SKEW_NANOSECONDS);
        let Some(burst) = bursts.find(|it| it.contains(&end.opened())) else {
            return Default::default();
        };
        let times = Range { first: burst[0], last: burst[burst.len() - 1] };
        [own, others].map(|ends| opened_within(ends, times).into())
    }
}

fn opened_within(ends: &[End], times: Range) -> &[End] {
    let ends = &ends[ends.partition_point(|end| end.opened() < times.first)..];
    &ends[..ends.partition_point(|end| end.opened() <= times.last)]
}

impl End {
    /// The services that may have been at its other end, if their recordings have that.
    pub(crate) fn contemporaries(self, scope: &Scope) -> impl Iterator<Item = usize> {
        // A client may have dialled and ended while its server was stalled.
        let first = if self.connection.dialled {
            self.opened()
        } else {
            scope.services[self.service].times.first
        };
        let times = with_skew(Range { first, last: self.opened() });
        (0..scope.services.len())
            .filter(move |&it| scope.services[it].known_times().overlaps(times))
    }

    pub(crate) fn opened(&self) -> u64 {
        self.connection.opening.time.0
    }

    /// When its other end may have been opened.
    pub(crate) fn window(&self) -> Range {
        with_skew(Range::only(self.opened()))
    }
}

/// `None` if none of the `others` agrees with `end`.
fn pair_in_order(
    beginnings: &Beginnings,
    end: End,
    [own, others]: [Vec<End>; 2],
) -> Option<Pairing> {
    others.iter().find(|&&other| beginnings.agree(end, other))?;
    let is_of_one_service = |ends: &[End]| ends.iter().all(|it| it.service == ends[0].service);
    let pairs = || own.iter().copied().zip(others.iter().copied());
    let is_certain = own.len() == others.len()
        && is_of_one_service(&own)
        && is_of_one_service(&others)
        && pairs().all(|(one, other)| beginnings.agree(one, other));
    let pair = pairs().find(|&(one, _)| is_certain && one == end);
    Some(pair.map(|(_, other)| other).ok_or(Fate::Ambiguous))
}
