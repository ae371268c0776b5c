//! The addresses that each service has had.

use std::collections::{BTreeSet, HashMap, hash_map::Entry};

use contrail_recording::{OwnAddresses, Side};

use crate::pairing::SEARCHES_AT_ONCE;
use crate::side_by_side::side_by_side;
use crate::{Scope, Site};

/// A service's addresses seldom change, so for most purposes so many of its first notices will do.
const SAMPLED_NOTICES: usize = 1 << 16;

/// Reads a service's addresses when they are first needed.
pub(crate) struct AddressBook<'a, S> {
    site: &'a S,
    scope: &'a Scope,
    /// By service, and by how many notices were to be read.
    known: HashMap<(usize, usize), OwnAddresses>,
}

impl<'a, S: Site> AddressBook<'a, S> {
    pub(crate) fn new(site: &'a S, scope: &'a Scope) -> AddressBook<'a, S> {
        AddressBook { site, scope, known: HashMap::new() }
    }

    pub(crate) fn usual(&mut self, service: usize) -> Result<&OwnAddresses, S::Error> {
        self.read(service, SAMPLED_NOTICES)
    }

    /// Reads the [usual](AddressBook::usual) addresses of many services side by side.
    pub(crate) fn prepare(&mut self, mut services: BTreeSet<usize>) -> Result<(), S::Error> {
        services.retain(|&service| !self.known.contains_key(&(service, SAMPLED_NOTICES)));
        let (site, scope, services) = (self.site, self.scope, Vec::from_iter(services));
        let read = |&service: &usize| addresses_of(site, scope, service, SAMPLED_NOTICES);
        let found = side_by_side(&services, SEARCHES_AT_ONCE, read)?;
        self.known.extend(services.into_iter().map(|it| (it, SAMPLED_NOTICES)).zip(found));
        Ok(())
    }

    /// This reads every notice of the run.
    pub(crate) fn all(&mut self, service: usize) -> Result<&OwnAddresses, S::Error> {
        self.read(service, usize::MAX)
    }

    fn read(&mut self, service: usize, notices: usize) -> Result<&OwnAddresses, S::Error> {
        Ok(match self.known.entry((service, notices)) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(slot) => {
                slot.insert(addresses_of(self.site, self.scope, service, notices)?)
            }
        })
    }
}

fn addresses_of<S: Site>(
    site: &S,
    scope: &Scope,
    service: usize,
    notices: usize,
) -> Result<OwnAddresses, S::Error> {
    let inputs = scope.services[service].event_limit(Side::Inputs);
    Ok(scope.open(site, service)?.own_addresses(inputs, notices)?)
}
