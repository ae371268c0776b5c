//! Generations, which fence the members that an operator has given up.
//!
//! Such a member may only be frozen or cut off, and its daemon may be heard again before its guard
//! can stop it. So each accepted loss begins a generation, and the daemons of one generation
//! authenticate each other with a key of their own. The earlier daemon then can neither vote among
//! them nor send them its log, and its member gets the new key only with an empty store.

use std::time::{SystemTime, UNIX_EPOCH};

use contrail_settings::Secret;

/// A later generation outranks any log of an earlier one. A cluster begins with 0.
pub(crate) type Generation = u32;

/// Version 0.1.0 counted up from 0 and had no keys. Its generations keep the cluster's own
/// credentials, so that its members can be upgraded one at a time.
const FIRST_WITH_KEY: Generation = 1_000_000_000;

/// The generation for a loss that is accepted at `now`.
///
/// Some member that is present took part in the latest generation, and remembers it even without its
/// data. But its whole machine may have been replaced, and counting alone would then give the same
/// number and key out again. The time in seconds keeps them apart.
pub(super) fn after(latest: Generation, now: SystemTime) -> Generation {
    let seconds = now.duration_since(UNIX_EPOCH).map_or(0, |time| time.as_secs());
    (latest + 1).max(FIRST_WITH_KEY).max(seconds.try_into().unwrap_or(0))
}

/// The generation's key, from a secret that all members have. It is None if it has no key.
pub(crate) fn key(generation: Generation, shared: &Secret) -> Option<[u8; 32]> {
    let material = format!("{generation} {}", shared.reveal());
    let key = blake3::derive_key("Contrail rejoin guard: a generation's key", material.as_bytes());
    (generation >= FIRST_WITH_KEY).then_some(key)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn every_accepted_loss_gets_a_later_generation_and_another_key() {
        let (shared, now) = (Secret::generate(), UNIX_EPOCH + Duration::from_secs(1_800_000_000));
        let first = after(0, now);
        let unaware_of_first = after(0, now + Duration::from_secs(1));
        let with_clock_set_back = after(unaware_of_first, UNIX_EPOCH);
        let all = [3, after(3, UNIX_EPOCH), first, unaware_of_first, with_clock_set_back];
        for pair in all.windows(2) {
            assert!(pair[0] < pair[1] && key(pair[0], &shared) != key(pair[1], &shared));
        }
        assert_eq!(key(3, &shared), None);
    }
}
