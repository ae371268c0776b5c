//! Which services may be at the other end of a connection that is not paired.
//!
//! Its other end is `unrecorded` only if there are none.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use contrail_api::Fate;
use contrail_machine::Channel;
use contrail_query::Range;
use contrail_recording::{Connection, Legend};

use crate::address_book::AddressBook;
use crate::pairing::End;
use crate::translation::lookalikes;
use crate::{Scope, Service, Site, with_skew};

/// So many recordings are named for one connection.
pub(crate) const SUSPECTS_MAX: usize = 8;
/// How long a service may take over the clients that have waited for it.
pub(crate) const ACCEPTING_NANOSECONDS_MAX: u64 = 1_000_000_000;

/// Why a flow cannot go on in a service, and that service. `None` stands for the runs that have no
/// recording yet.
pub(crate) type Suspect = (Fate, Option<usize>);

pub(crate) struct Suspects<'a, S> {
    site: &'a S,
    scope: &'a Scope,
    pub(crate) addresses: AddressBook<'a, S>,
    /// By service: whether its run may announce connections at all.
    has_addresses: HashMap<usize, bool>,
}

impl<'a, S: Site> Suspects<'a, S> {
    pub(crate) fn new(site: &'a S, scope: &'a Scope) -> Suspects<'a, S> {
        let addresses = AddressBook::new(site, scope);
        Suspects { site, scope, addresses, has_addresses: HashMap::new() }
    }

    /// For some connections of one service, each with the reason why it is not paired. The flow left by
    /// them no later than `latest`.
    pub(crate) fn of(
        &mut self,
        unpaired: &HashMap<Channel, (End, Fate)>,
        latest: u64,
    ) -> Result<HashMap<Channel, Vec<Suspect>>, S::Error> {
        let (mut all, mut unrecorded) = (HashMap::new(), Vec::new());
        for (&channel, &(end, fate)) in unpaired {
            let suspects = self.lacking_the_time(end)?;
            unrecorded.extend((suspects.is_empty() && fate == Fate::Unrecorded).then_some(end));
            all.insert(channel, suspects);
        }
        let (site, scope) = (self.site, self.scope);
        all.extend(lookalikes(site, scope, &mut self.addresses, unrecorded.clone(), latest)?);
        for end in unrecorded.into_iter().filter(|end| end.connection.dialled) {
            if all[&end.connection.channel].is_empty() {
                all.insert(end.connection.channel, self.listening_there(end)?);
            }
        }
        Ok(all)
    }

    /// Those that may have been at the other end, in a part of their run that their recordings lack.
    fn lacking_the_time(&mut self, end: End) -> Result<Vec<Suspect>, S::Error> {
        let (scope, opened, mut suspects) = (self.scope, end.opened(), Vec::new());
        let has_opening = |times: Option<Range>| times.is_some_and(|it| it.contains(opened));
        for (other, service) in scope.services.iter().enumerate() {
            if other == end.service || suspects.len() >= SUSPECTS_MAX {
                continue;
            }
            let may_have_run = has_opening(service.silent)
                || (has_opening(service.replaced) && !self.has_lost_a_listener(other, end)?);
            let may_be_unsaved = has_opening(service.unsaved)
                || (may_have_run && self.may_be_at(other, end.connection)?)
                || self.may_have_left_in_backlog(other, end)?;
            for (fate, may_lack) in
                [(Fate::Unsaved, may_be_unsaved), (Fate::Expired, has_opening(service.expired))]
            {
                if may_lack && self.has_addresses(other)? {
                    suspects.push((fate, Some(other)));
                }
            }
        }
        if scope.newcomers.iter().any(|times| times.contains(opened)) {
            suspects.push((Fate::Unsaved, None));
        }
        Ok(suspects)
    }

    fn listening_there(&mut self, end: End) -> Result<Vec<Suspect>, S::Error> {
        let mut suspects = Vec::new();
        for other in end.contemporaries(self.scope) {
            let listeners = self.addresses.usual(other)?.listeners();
            if listeners.contains(&end.connection.peer) && suspects.len() < SUSPECTS_MAX {
                suspects.push((Fate::Missing, Some(other)));
            }
        }
        Ok(suspects)
    }

    /// Whether the service may be the connection's peer. It may listen at addresses that no client has used.
    fn may_be_at(&mut self, service: usize, connection: Connection) -> Result<bool, S::Error> {
        let (own, Connection { peer, dialled, .. }) = (self.addresses.all(service)?, connection);
        let has_port = || own.listeners().iter().any(|it| it.port() == peer.port());
        // No recording says on which host it ran, and a caller there may come from any address of that.
        Ok(own.may_include(peer.ip())
            || if dialled { has_port() } else { is_on_one_host(connection) })
    }

    /// Whether a later run listened where the replaced one had, on the host of the peer of `end`, and by its
    /// time. Two cannot at once. Every host has the loopback addresses, so there only `end`'s own service counts.
    fn has_lost_a_listener(&mut self, replaced: usize, end: End) -> Result<bool, S::Error> {
        let (scope, host) = (self.scope, end.connection.peer.ip());
        let mut own = self.addresses.usual(replaced)?.listeners().clone();
        own.retain(|it| it.ip() == host || (it.ip().is_loopback() && host.is_loopback()));
        let between = Range { first: scope.services[replaced].times.last, last: end.opened() };
        for (other, service) in scope.services.iter().enumerate() {
            if other != replaced
                && (other == end.service || !host.is_loopback())
                && between.contains(service.times.first)
                && !self.addresses.usual(other)?.listeners().is_disjoint(&own)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether a run that was over when the connection was accepted may have dialled it before that.
    fn may_have_left_in_backlog(&mut self, ended: usize, end: End) -> Result<bool, S::Error> {
        let (Service { unsaved, silent, .. }, Connection { peer, dialled, .. }) =
            (self.scope.services[ended], end.connection);
        let over_by = silent.or(unsaved).map(|times| times.last);
        let Some(over_by) = over_by.filter(|&time| !dialled && time < end.opened()) else {
            return Ok(false);
        };
        let first = if is_on_one_host(end.connection) {
            over_by
        } else {
            with_skew(Range::only(over_by)).last
        };
        // A service accepts its clients whenever it takes notices.
        let time = Range { first, last: end.opened().saturating_sub(ACCEPTING_NANOSECONDS_MAX) };
        let has_looked_since = first <= self.scope.services[end.service].times.first
            || self.scope.open(self.site, end.service)?.notices(time).next().transpose()?.is_some();
        Ok(!has_looked_since && self.addresses.usual(ended)?.may_include(peer.ip()))
    }

    fn has_addresses(&mut self, service: usize) -> Result<bool, S::Error> {
        if let Entry::Vacant(slot) = self.has_addresses.entry(service) {
            let recording = self.scope.open(self.site, service)?;
            // Only its first output tells, which may be yet to come, or have expired.
            let is_unknown = recording.facts().outputs == 0 || recording.start().outputs > 0;
            slot.insert(is_unknown || Legend::new(&recording).speaks_protocol()?);
        }
        Ok(self.has_addresses[&service])
    }
}

fn is_on_one_host(Connection { peer, local, .. }: Connection) -> bool {
    peer.ip() == local.ip() || peer.ip().is_loopback()
}
