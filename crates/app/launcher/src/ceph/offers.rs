//! Runs daemons on the stores that were set aside, so that Ceph can fetch what only they hold.
//!
//! Ceph counts such a daemon like any other, and so could take a write on two machines. Therefore the
//! gateways are [stopped](super::standstill) while one is up. It runs only while the proof is gone on
//! which its store was set aside, and rests whenever Ceph has nothing to copy.

use std::time::{Duration, Instant};

use anyhow::Result;

use super::admission::Admission;
use super::applicant::{Applicant, Phase};
use super::groups::{self, Group};
use super::map::Map;
use super::pace::Rest;
use super::rados::if_found;
use super::{ADMINISTRATOR, Session, Setup, stores};
use crate::supervisor::{Helper, Supervisor};

/// The stores are offered once they have been needed for this long.
const PATIENCE: Duration = Duration::from_secs(8);
/// They rest once Ceph has copied nothing for this long.
const IDLE_LIMIT: Duration = Duration::from_secs(30);
const FIRST_REST: Duration = Duration::from_secs(30);
const BUSY_STATES: [&str; 6] =
    ["peering", "activating", "recovering", "recovery_wait", "backfilling", "backfill_wait"];

/// Dropping it ends the daemons.
pub(super) struct Offers {
    daemons: Vec<(Helper, Applicant)>,
    needed_since: Instant,
    idle_since: Instant,
    rest: Rest,
    is_resting: bool,
}

impl Offers {
    pub(super) fn new() -> Offers {
        let (now, rest) = (Instant::now(), Rest::new(FIRST_REST));
        Offers { daemons: Vec::new(), needed_since: now, idle_since: now, rest, is_resting: false }
    }

    pub(super) fn attend(&mut self, setup: &Setup, admission: &mut Admission) {
        // A daemon on a store that is truly damaged has ended.
        let phases = self.daemons.iter_mut().filter_map(|(_, it)| it.attend(setup, admission).ok());
        if !Vec::from_iter(phases).contains(&Phase::Serving) {
            self.idle_since = Instant::now();
        }
    }

    pub(super) fn run_while(
        &mut self,
        supervisor: &Supervisor,
        setup: &Setup,
        are_needed: impl FnOnce() -> bool,
    ) -> Result<()> {
        let set_aside = stores::set_aside(setup)?;
        if set_aside.is_empty() || !are_needed() {
            *self = Offers::new();
        } else if self.daemons.is_empty() {
            if self.is_resting && self.rest.is_over() {
                self.rest.end();
                self.is_resting = false;
            }
            if !self.is_resting && self.needed_since.elapsed() > PATIENCE {
                let offer = |store| stores::offer(supervisor, setup, store);
                self.daemons = set_aside.iter().map(offer).collect::<Result<_>>()?;
            }
        } else if is_copying(&setup.connect(ADMINISTRATOR)?)? {
            self.idle_since = Instant::now();
        } else if self.idle_since.elapsed() > IDLE_LIMIT {
            supervisor.note("Ceph takes nothing more from the stores that were set aside");
            (self.daemons, self.is_resting) = (Vec::new(), true);
        }
        Ok(())
    }
}

fn is_copying(session: &Session) -> Result<bool> {
    let busy = groups::gather(&Map::read(session)?, |name| {
        let group = if_found(session.query_group::<Group>(name))?;
        Ok(group.filter(|group| BUSY_STATES.iter().any(|state| group.is(state))))
    })?;
    Ok(!busy.is_empty())
}
