//! The fate of a connection whose other end was not found.
//!
//! Such a connection is settled only if its peer is declared as outside. A declaration of an address is
//! not believed against the recordings: on one machine, customers and services have the same address. So the
//! connection stays in doubt while a run that may be at that address lacks the time of its opening.

use contrail_api::Fate;
use contrail_query::Range;
use contrail_recording::{Connection, Legend, Side};

use crate::address_book::AddressBook;
use crate::pairing::End;
use crate::{Scope, Site, with_skew};

/// So many recordings are named for one connection.
const SUSPECTS_MAX: usize = 8;
/// How long a service may take over the clients that have waited for it.
const ACCEPTING_NANOSECONDS_MAX: u64 = 1_000_000_000;

/// A fate, and the service that may have the other end, if one can be named.
pub(crate) type Verdict = (Fate, Option<usize>);

pub(crate) struct Judge<'a, S> {
    site: &'a S,
    scope: &'a Scope,
    pub(crate) addresses: AddressBook<'a, S>,
    /// By service, once it is known: whether its run may announce connections at all.
    has_addresses: Vec<Option<bool>>,
}

impl<'a, S: Site> Judge<'a, S> {
    pub(crate) fn new(site: &'a S, scope: &'a Scope) -> Judge<'a, S> {
        let has_addresses = vec![None; scope.services.len()];
        Judge { site, scope, addresses: AddressBook::new(site, scope), has_addresses }
    }

    /// Gives at least one verdict. `fate` is the reason why the pairing has failed.
    pub(crate) fn verdicts(&mut self, end: End, fate: Fate) -> Result<Vec<Verdict>, S::Error> {
        let Connection { peer, dialled, is_from_outside, .. } = end.connection;
        if fate != Fate::Unpaired {
            return Ok(vec![(fate, None)]);
        }
        // This declaration is about the very connection, and not about an address that others may share.
        if is_from_outside {
            return Ok(vec![(Fate::Unrecorded, None)]);
        }
        let mut verdicts = self.runs_that_lack_the_opening(end)?;
        if verdicts.is_empty() && dialled {
            verdicts = self.runs_that_listen_at_the_peer(end)?;
        }
        if verdicts.is_empty() {
            let is_outside = self.scope.outside.iter().any(|peers| peers.contains(peer));
            verdicts.push((if is_outside { Fate::Unrecorded } else { Fate::Unpaired }, None));
        }
        Ok(verdicts)
    }

    fn runs_that_lack_the_opening(&mut self, end: End) -> Result<Vec<Verdict>, S::Error> {
        let (scope, opened, mut verdicts) = (self.scope, end.opened(), Vec::new());
        let has_opening = |times: Option<Range>| times.is_some_and(|it| it.contains(opened));
        for (other, service) in scope.services.iter().enumerate() {
            if other == end.service || verdicts.len() >= SUSPECTS_MAX {
                continue;
            }
            let is_unsaved =
                has_opening(service.unsaved) || self.may_have_left_in_backlog(other, end)?;
            for (fate, lacks) in
                [(Fate::Unsaved, is_unsaved), (Fate::Expired, has_opening(service.expired))]
            {
                if lacks && self.has_addresses(other)? && self.may_be_at(other, end.connection)? {
                    verdicts.push((fate, Some(other)));
                }
            }
        }
        if let Some(horizon) = scope.horizon
            && self.has_stalled_since(horizon, end)?
        {
            verdicts.push((Fate::NotFollowed, None));
        }
        // A run that has saved nothing has shown no address, so it may have any.
        if scope.newcomers.iter().any(|times| times.contains(opened)) {
            verdicts.push((Fate::Unsaved, None));
        }
        Ok(verdicts)
    }

    fn runs_that_listen_at_the_peer(&mut self, end: End) -> Result<Vec<Verdict>, S::Error> {
        let mut verdicts = Vec::new();
        for other in end.contemporaries(self.scope) {
            let listeners = self.addresses.usual(other)?.listeners();
            if listeners.contains(&end.connection.peer) && verdicts.len() < SUSPECTS_MAX {
                verdicts.push((Fate::Missing, Some(other)));
            }
        }
        Ok(verdicts)
    }

    /// Whether the service may be the connection's peer. It may listen at addresses that no client has used.
    fn may_be_at(&mut self, service: usize, connection: Connection) -> Result<bool, S::Error> {
        let (own, Connection { peer, dialled, .. }) = (self.addresses.all(service)?, connection);
        let has_port = || own.listeners().iter().any(|it| it.port() == peer.port());
        // No recording says on which host it ran, and a caller there may come from any address of that.
        Ok(own.may_include(peer.ip())
            || if dialled { has_port() } else { is_on_one_host(connection) })
    }

    /// Whether a run that was over when the connection was accepted may have dialled it before that.
    fn may_have_left_in_backlog(&mut self, ended: usize, end: End) -> Result<bool, S::Error> {
        let Some(Range { last: over_by, .. }) = self.scope.services[ended].unsaved else {
            return Ok(false);
        };
        Ok(self.has_stalled_since(over_by, end)?
            && self.addresses.usual(ended)?.may_include(end.connection.peer.ip()))
    }

    /// Whether the connection may have been waiting to be accepted since its client was `over_by`.
    fn has_stalled_since(&self, over_by: u64, end: End) -> Result<bool, S::Error> {
        if end.connection.dialled || over_by >= end.opened() {
            return Ok(false);
        }
        let first = if is_on_one_host(end.connection) {
            over_by
        } else {
            with_skew(Range::only(over_by)).last
        };
        // A service accepts its clients whenever it takes notices.
        let time = Range { first, last: end.opened().saturating_sub(ACCEPTING_NANOSECONDS_MAX) };
        let has_looked_since = first <= self.scope.services[end.service].times.first
            || self.scope.open(self.site, end.service)?.notices(time).next().transpose()?.is_some();
        Ok(!has_looked_since)
    }

    fn has_addresses(&mut self, service: usize) -> Result<bool, S::Error> {
        if let Some(known) = self.has_addresses[service] {
            return Ok(known);
        }
        let recording = self.scope.open(self.site, service)?;
        // Only its first output tells, which may be yet to come.
        let outputs = self.scope.services[service].event_limit(Side::Outputs);
        let is_unknown = recording.facts().outputs.min(outputs) == 0;
        let has_addresses = is_unknown || !Legend::new(&recording).has_no_connections()?;
        Ok(*self.has_addresses[service].insert(has_addresses))
    }
}

fn is_on_one_host(Connection { peer, local, .. }: Connection) -> bool {
    peer.ip() == local.ip() || peer.ip().is_loopback()
}
