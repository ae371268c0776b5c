//! Mends two ways in which news between a storage daemon and the monitors is lost for good.
//!
//! - The monitors give a new map to one daemon that is up, and it spreads from there. If none is, all
//!   go on as if they served, and none asks to join again.
//! - The monitors drop a report that a daemon is silent while that daemon is held up. The neighbour
//!   who sent it never repeats it, except to a new monitor.
//!
//! Both are mended by making the daemon connect anew. It then repeats its reports, and hears that it
//! is down if it has reached the leading monitor. Ceph's `get_latest_osdmap` would be surer, but can
//! block the daemon's socket until it has joined, for which its supervisor needs that socket.

use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::time::Duration;

use anyhow::Result;
use serde_json::json;

use super::gates::holds_up_any;
use super::map::Map;
use super::outlines::{Outline, Outlines};
use super::pools::DATA_POOL;
use super::{ADMINISTRATOR, Session, Setup};

/// It must be longer than `mon_client_ping_interval`, at which a daemon judges its monitor.
const CHECK_PERIOD: Duration = Duration::from_secs(2);
/// After more maps than these, some daemon is taken to have been held up.
const MAPS_READ_MAX: u64 = 256;
/// With these a daemon leaves its monitor every second, for one that is drawn by lot. No command does that.
const RESTLESS: [(&str, &str); 2] =
    [("mon_client_hunt_parallel", "1"), ("mon_client_ping_timeout", "0.001")];

struct Teller {
    setup: Setup,
    id: i32,
    /// The last map that was looked at.
    epoch: Option<u64>,
    /// Some daemon has been held up since this one last sent its reports.
    may_have_lost_reports: bool,
    /// The daemon may have been given [`RESTLESS`].
    is_restless: bool,
}

/// Goes on until the result is dropped. Nobody waits for the thread, which may wait for monitors.
pub(super) fn begin_telling(setup: &Setup, id: i32) -> Sender<()> {
    let (setup, (running, ended)) = (setup.clone(), mpsc::channel());
    let mut teller =
        Teller { setup, id, epoch: None, may_have_lost_reports: false, is_restless: false };
    std::thread::spawn(move || {
        let mut session = None;
        while ended.recv_timeout(CHECK_PERIOD) == Err(RecvTimeoutError::Timeout) {
            // If the monitors or the daemon are away, it is tried again.
            session = teller.step(session).ok();
        }
    });
    running
}

impl Teller {
    /// Returns the session for the next step.
    fn step(&mut self, session: Option<Session>) -> Result<Session> {
        self.calm_down()?;
        let session = session.map_or_else(|| self.setup.connect(ADMINISTRATOR), Ok)?;
        self.overtake_daemons_map(&session)?;
        let map = Map::read(&session)?;
        let is_down = self.is_down_in(&map);
        if is_down && self.setup.ask_daemon("status")?["state"] == "active" {
            self.make_restless()?;
        }
        self.may_have_lost_reports |=
            holds_up_any(&map) || self.has_missed_a_hold(&session, &map)?;
        self.epoch = Some(map.epoch);
        if self.may_have_lost_reports && !holds_up_any(&map) {
            // One that is down starts afresh when it joins.
            if !is_down {
                self.make_restless()?;
            }
            self.may_have_lost_reports = false;
        }
        Ok(session)
    }

    /// After an accepted loss the monitors may have gone back to an earlier map. A daemon heeds no map
    /// whose number it has passed, and they heed no daemon that is ahead of them.
    fn overtake_daemons_map(&self, session: &Session) -> Result<()> {
        let status = self.setup.ask_daemon("status").unwrap_or_default();
        let newest = status["newest_map"].as_u64().unwrap_or_default();
        let map = Map::read(session)?;
        // A daemon deletes the pools that a new map lacks.
        let knows_the_store = map.daemon(self.id).is_some()
            && map.pools.iter().any(|pool| pool.pool_name == DATA_POOL);
        if map.epoch < newest && knows_the_store {
            while Map::newest_epoch(session)? <= newest {
                // This changes nothing, and makes a map.
                session.command(&json!({ "prefix": "osd reweightn", "weights": "{}" }), "")?;
            }
        }
        Ok(())
    }

    fn is_down_in(&self, map: &Map) -> bool {
        map.daemon(self.id).is_some_and(|daemon| !daemon.is_up())
    }

    /// Whether a daemon was held up between the last step and `now`.
    fn has_missed_a_hold(&self, session: &Session, now: &Map) -> Result<bool> {
        let first = self.epoch.unwrap_or(now.epoch) + 1;
        if now.epoch > first + MAPS_READ_MAX {
            return Ok(true);
        }
        let mut maps = Outlines::default();
        maps.read(session, first, Outline::of(now))?;
        let are_some_trimmed = maps.oldest_first().all(|map| map.epoch > first);
        Ok(are_some_trimmed || maps.oldest_first().any(|map| map.holds_up_any))
    }

    /// It lasts until the next step.
    fn make_restless(&mut self) -> Result<()> {
        self.is_restless = true;
        for (option, value) in RESTLESS {
            self.setup
                .tell_daemon(&json!({ "prefix": "config set", "var": option, "val": [value] }))?;
        }
        Ok(())
    }

    fn calm_down(&mut self) -> Result<()> {
        if self.is_restless {
            for (option, _) in RESTLESS {
                self.setup.tell_daemon(&json!({ "prefix": "config unset", "var": option }))?;
            }
            self.is_restless = false;
        }
        Ok(())
    }
}
