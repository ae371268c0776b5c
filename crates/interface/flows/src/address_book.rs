//! The addresses that each service has had.

use std::collections::{HashMap, hash_map::Entry};

use contrail_recording::{OwnAddresses, Side};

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

    /// This reads every notice of the run.
    pub(crate) fn all(&mut self, service: usize) -> Result<&OwnAddresses, S::Error> {
        self.read(service, usize::MAX)
    }

    fn read(&mut self, service: usize, notices: usize) -> Result<&OwnAddresses, S::Error> {
        Ok(match self.known.entry((service, notices)) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(slot) => {
                let inputs = self.scope.services[service].event_limit(Side::Inputs);
                slot.insert(self.scope.open(self.site, service)?.own_addresses(inputs, notices)?)
            }
        })
    }
}
