//! What the leading monitor's supervisor does for the whole store.
//!
//! Two of its jobs are a Ceph manager's: trimming old maps, and splitting placement groups as the
//! store grows. Neither takes a step unless every object has all its copies, so neither adds to a recovery.

use std::time::{Duration, Instant};

use anyhow::Result;
use serde::Deserialize;
use serde_json::json;

use super::admission::Admission;
use super::map::{Map, Pool};
use super::troubles::Troubles;
use super::{Session, Setup, bucket, history, losses, pools, reserve, searches, tallies};
use crate::supervisor::Supervisor;

/// Trimming waits for this many new maps.
const MAPS_BETWEEN_TRIMS: u64 = 20;
/// One step moves the objects of at most this part of a pool's groups.
const GROUPS_MOVED_DIVISOR: u32 = 8;
const RECORDS_COPY_PERIOD: Duration = Duration::from_secs(600);

#[derive(Debug)]
pub(super) struct Upkeep {
    /// The monitor has been told that no map before this one is needed.
    trimmed_to: u64,
    admission: Admission,
    troubles: Troubles,
    next_records_copy: Instant,
}

#[derive(Debug, Deserialize)]
struct Status {
    state: String,
}

impl Upkeep {
    pub(super) fn new(supervisor: &Supervisor) -> Upkeep {
        Upkeep {
            trimmed_to: 0,
            admission: Admission::new(&supervisor.process.name),
            troubles: Troubles::new(),
            next_records_copy: Instant::now(),
        }
    }

    pub(super) fn step(
        &mut self,
        supervisor: &Supervisor,
        setup: &Setup,
        session: &Session,
    ) -> Result<()> {
        if Status::deserialize(setup.ask_daemon("mon_status")?)?.state != "leader" {
            supervisor.set_alarm(None);
            return Ok(());
        }
        let map = Map::read(session)?;
        reserve::keep(supervisor, session, &map)?;
        // The supervisor that let a daemon join may have died since.
        let view = self.admission.step(session, None)?;
        // Without monitors each of these steps waits for seconds, and they must not add up in a stop.
        supervisor.check_not_stopped()?;
        let noted =
            tallies::note(session, &view.map, &format!("{}/upkeep", supervisor.process.name));
        supervisor.check_not_stopped()?;
        let searched = self.troubles.step(supervisor, session, &map);
        supervisor.check_not_stopped()?;
        history::settle(session).and(noted).and(searched)?;
        let must_trim = map.epoch >= self.trimmed_to + MAPS_BETWEEN_TRIMS;
        let growth = map.pools.iter().find_map(|pool| Some((pool, next_growth(pool, &map)?)));
        // Hosts that are filling wait for this check too.
        if history::check_whole(session).is_err() {
            return Ok(());
        }
        searches::forget_all(session)?;
        if must_trim {
            // Every group has been clean since this map was made, so none needs an older one. The
            // monitor keeps the last 500 all the same.
            let (setting, epoch) = ("mon_osd_force_trim_to", map.epoch.to_string());
            setup
                .tell_daemon(&json!({ "prefix": "config set", "var": setting, "val": [epoch] }))?;
            self.trimmed_to = map.epoch;
        }
        if let Some((Pool { pool_name: pool, .. }, (setting, value))) = growth {
            let value = value.to_string();
            supervisor.note(&format!("setting {setting} of {pool} to {value}"));
            let request =
                json!({ "prefix": "osd pool set", "pool": pool, "var": setting, "val": value });
            session.command(&request, "")?;
        }
        if Instant::now() >= self.next_records_copy
            && !losses::are_being_mended(session)?
            && bucket::copy_records(supervisor, setup, session)?
        {
            self.next_records_copy = Instant::now() + RECORDS_COPY_PERIOD;
        }
        Ok(())
    }
}

/// Groups are first split where they lie, and then moved a few at a time. They are never merged.
fn next_growth(pool: &Pool, map: &Map) -> Option<(&'static str, u32)> {
    let wanted = pools::groups_for(&pool.pool_name, map.daemons_up());
    let (groups, placed) = (pool.pg_num, pool.pg_placement_num);
    if placed < groups {
        Some(("pgp_num_actual", groups.min(placed + groups.div_ceil(GROUPS_MOVED_DIVISOR))))
    } else if pool.pg_num_target < wanted {
        Some(("pg_num", wanted.min(2 * pool.pg_num_target)))
    } else {
        (groups < pool.pg_num_target).then(|| ("pg_num_actual", pool.pg_num_target.min(2 * groups)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Role;
    use crate::ceph::{ADMINISTRATOR, OPTIONS_FILE};
    use crate::process::Order;
    use crate::site::{Site, holds_within};
    use crate::supervisor::Stopped;
    use crate::testing::TestCluster;

    /// The order goes to an idle supervisor, so that the monitors run on.
    #[test]
    fn the_upkeep_ends_between_its_steps_once_told_to_stop() {
        let cluster = TestCluster::with_roles(0, &[Role::Monitor]).unwrap();
        let site = Site::open(cluster.client_file().parent().unwrap()).unwrap();
        let supervisor = Supervisor::new(site.find("storage-0").unwrap().clone()).unwrap();
        supervisor.process.give(Order::Stop).unwrap();
        let mut monitors = site.processes.iter().filter(|it| it.role == Role::Monitor).cycle();
        assert!(holds_within(Duration::from_secs(240), || {
            let process = monitors.next().unwrap().clone();
            let setup = Setup { file: process.run_folder().join(OPTIONS_FILE), process };
            let step = |session| Upkeep::new(&supervisor).step(&supervisor, &setup, &session);
            setup.connect(ADMINISTRATOR).and_then(step).is_err_and(|error| error.is::<Stopped>())
        }));
    }
}
