//! Generations, which fence the members that an operator has given up.
//!
//! Such a member may only be frozen or cut off, and its daemon may be heard again before its guard
//! can stop it. So each accepted loss begins a generation, and the daemons of one generation
//! authenticate each other with a key of their own. The earlier daemon then can neither vote among
//! them nor send them its log, and its member gets the new key only with an empty store.
//!
//! A generation outranks those that its members knew of when it began. If every machine of an
//! earlier loss was silent or replaced by then, neither of the two knows the other. Nothing on the
//! disks says which of such *rivals* came later, and no clock is trusted to.
//!
//! Each founding of an empty etcd begins a generation too. Those need no rank, since their disks are never compared.

use std::collections::BTreeSet;

use contrail_settings::Secret;
use serde::{Deserialize, Serialize};

/// A cluster begins with 0.
pub(crate) type Number = u32;

/// A generation below this, such as the first, has no key and uses the cluster's own credentials.
const FIRST_WITH_KEY: Number = 1_000_000_000;
/// Numbers grow by a random step, so that rivals do not get the same one, and with it the same key.
const STEP_MAX: Number = 1 << 20;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Generation {
    #[serde(rename = "generation")]
    pub number: Number,
    #[serde(default)]
    pub earlier: BTreeSet<Number>,
}

impl Generation {
    /// The generation for a loss that is accepted by members who know of `earlier`.
    pub(super) fn after(earlier: BTreeSet<Number>) -> Generation {
        let greatest = earlier.last().map_or(FIRST_WITH_KEY, |&it| it.max(FIRST_WITH_KEY));
        let number = greatest.checked_add(rand::random_range(1..=STEP_MAX));
        Generation { number: number.expect("there are numbers for thousands of losses"), earlier }
    }

    /// The generation of an etcd that is founded empty. The upper half of the numbers is left to losses.
    pub(super) fn random() -> Generation {
        let number = rand::random_range(FIRST_WITH_KEY..Number::MAX / 2);
        Generation { number, earlier: BTreeSet::new() }
    }

    pub(super) fn outranks(&self, other: Number) -> bool {
        self.earlier.contains(&other) || other < self.number.min(FIRST_WITH_KEY)
    }

    pub(super) fn known(&self) -> impl Iterator<Item = Number> {
        self.earlier.iter().copied().chain([self.number])
    }

    /// The key, from a secret that all members have. It is None if the generation has no key.
    pub(crate) fn key(&self, shared: &Secret) -> Option<[u8; 32]> {
        let material = format!("{} {}", self.number, shared.reveal());
        let context = "Contrail rejoin guard: a generation's key";
        (self.number >= FIRST_WITH_KEY).then(|| blake3::derive_key(context, material.as_bytes()))
    }
}

/// Those that no other outranks. Several are rivals.
pub(super) fn latest<'a>(all: impl Iterator<Item = &'a Generation> + Clone) -> BTreeSet<Number> {
    let numbers = all.clone().map(|generation| generation.number);
    numbers.filter(|&number| !all.clone().any(|other| other.outranks(number))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_accepted_loss_outranks_all_that_it_knew_of_and_gets_another_key() {
        let shared = Secret::generate();
        let mut all = vec![Generation { number: 3, ..Generation::default() }];
        assert_eq!(all[0].key(&shared), None);
        for _ in 0..4 {
            let next = Generation::after(all.last().unwrap().known().collect());
            assert!(all.iter().all(|it| it.key(&shared) != next.key(&shared)));
            all.push(next.clone());
            assert_eq!(latest([&all[0], &next].into_iter()), [next.number].into());
            assert_eq!(latest(all.iter()), [next.number].into());
        }
    }

    #[test]
    fn losses_that_knew_nothing_of_each_other_are_rivals_until_a_third_knows_both() {
        let first = Generation::after([4_000_000_000].into());
        let second = Generation::after([0].into());
        assert_eq!(latest([&first, &second].into_iter()).len(), 2);
        let third = Generation::after(first.known().chain(second.known()).collect());
        assert_eq!(latest([&first, &second, &third].into_iter()), [third.number].into());
    }

    #[test]
    fn two_losses_after_the_same_generation_do_not_always_get_the_same_number() {
        let numbers = BTreeSet::from_iter((0..8).map(|_| Generation::after([0].into()).number));
        assert!(numbers.len() > 1);
    }
}
