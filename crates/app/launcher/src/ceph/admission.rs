//! When a storage daemon may start, by the rule of [`witnesses`](super::witnesses).
//!
//! Mostly the daemons that run are witnesses enough, and it starts at once. Otherwise it waits until
//! enough others have announced that they wait too. They cannot all join in one instant, so the
//! pools are paused until they have.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::thread;

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::history::{self, History};
use super::map::{Map, Rule, Tree};
use super::witnesses::{Attendance, Period};
use super::{Session, pause};

/// Among the monitors' keys, followed by a daemon's ID.
const ANNOUNCEMENT_PREFIX: &str = "contrail/storage/announced/";

#[derive(Debug, Default)]
pub(super) struct Admission {
    history: History,
}

/// What is known of a daemon that does not run.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Standing {
    /// Its supervisor starts it as soon as it may.
    Waiting,
    /// Its disk is damaged, or an operator has given it up.
    Lost,
}

#[derive(Debug, Serialize, Deserialize)]
struct Announcement {
    standing: Standing,
    /// As in the map, so the announcement lapses when the daemon joins again.
    up_from: u64,
}

/// The store at one moment.
struct View {
    map: Map,
    tree: Tree,
    periods: Vec<Period>,
    announced: BTreeMap<i32, Standing>,
    attendance: Attendance,
}

/// Tells the others not to wait for the disk of `host`, which may not even say whose it is.
pub(super) fn announce_damage(session: &Session, host: &str) -> Result<()> {
    let tree = Tree::read(session)?;
    tree.daemons_of(host).iter().try_for_each(|&id| announce(session, id, Standing::Lost))
}

fn announce(session: &Session, id: i32, standing: Standing) -> Result<()> {
    let up_from = Map::read(session)?.daemon(id).map_or(0, |daemon| daemon.up_from);
    let key = format!("{ANNOUNCEMENT_PREFIX}{id}");
    let value = serde_json::to_string(&Announcement { standing, up_from })?;
    session.command(&json!({ "prefix": "config-key set", "key": key, "val": value }), "").map(drop)
}

impl Admission {
    /// Succeeds if the daemon `id` may start now. Either way the others hear of it.
    pub(super) fn admit(&mut self, session: &Session, id: i32, standing: Standing) -> Result<()> {
        if read_announcements(session, &Map::read(session)?)?.get(&id) != Some(&standing) {
            announce(session, id, standing)?;
        }
        let mut view = self.view(session)?.probed(session);
        view.attendance.accounted_for.insert(id);
        // Where none runs, it could serve nothing, and would only add periods to account for.
        let joins_others = !view.attendance.running.is_empty();
        if view.missing(|_| true).is_empty() || joins_others && view.missing_for(id).is_empty() {
            return Ok(());
        }
        // The store may serve without the missing, though nobody has noted that.
        if joins_others && history::settle(session).is_ok_and(|has_moved| has_moved) {
            bail!("the store has just settled");
        }
        view.attendance.accounted_for.extend(view.announced.keys());
        view.check_none_of(&view.missing(|_| true))?;
        pause::begin(session)
    }

    /// Ends a pause of the pools, if there is one. It fails while witnesses have yet to join.
    pub(super) fn resume_pools(&mut self, session: &Session) -> Result<()> {
        let (map, rules) = (Map::read(session)?, Rule::read_all(session)?);
        if !pause::has_begun(&map, &rules) {
            return Ok(());
        }
        let view = self.view(session)?.probed(session);
        view.check_none_of(&view.missing(|_| true))?;
        pause::end(session, &map, &rules)
    }

    /// The hosts that the daemon `id` needed beside it when it started after `epoch`, and that have
    /// gone down before every placement group was active again.
    pub(super) fn lost_witnesses(
        &mut self,
        session: &Session,
        id: i32,
        epoch: u64,
    ) -> Result<Vec<String>> {
        let mut view = self.view(session)?;
        view.attendance.accounted_for.insert(id);
        if pause::is_complete(&view.map, &Rule::read_all(session)?) {
            return Ok(Vec::new());
        }
        Ok(view
            .hosts(&view.missing(|period| period.epoch <= epoch && period.daemons.contains(&id))))
    }

    /// Returns the hosts that nobody waits for any longer.
    pub(super) fn give_up_the_missing(&mut self, session: &Session) -> Result<Vec<String>> {
        let mut view = self.view(session)?.probed(session);
        // Once the pools are paused, a host that was announced and has not joined is missing too.
        if !pause::has_begun(&view.map, &Rule::read_all(session)?) {
            view.attendance.accounted_for.extend(view.announced.keys());
        }
        let missing = view.missing(|_| true);
        missing.iter().try_for_each(|&id| announce(session, id, Standing::Lost))?;
        Ok(view.hosts(&missing))
    }

    fn view(&mut self, session: &Session) -> Result<View> {
        let (map, tree) = (Map::read(session)?, Tree::read(session)?);
        let periods = self.history.periods(session, map.epoch, &tree)?;
        let announced = read_announcements(session, &map)?;
        let up =
            map.daemons.iter().filter(|each| each.is_up() && !announced.contains_key(&each.id));
        let running = up.map(|daemon| (daemon.id, daemon.up_from)).collect();
        let is_gone =
            |id: &i32| tree.host_of(*id).is_none() || announced.get(id) == Some(&Standing::Lost);
        let accounted_for =
            periods.iter().flat_map(|period| &period.daemons).copied().filter(is_gone).collect();
        let attendance = Attendance { running, accounted_for };
        Ok(View { map, tree, periods, announced, attendance })
    }
}

impl View {
    /// Counts as running only the daemons that answer. After a blackout the map lists all as up.
    fn probed(mut self, session: &Session) -> View {
        let silent: Vec<i32> = thread::scope(|scope| {
            let probe =
                |&id: &i32| scope.spawn(move || (!session.is_answered_by(id)).then_some(id));
            let probes = Vec::from_iter(self.attendance.running.keys().map(probe));
            probes.into_iter().filter_map(|each| each.join().expect("no probe panics")).collect()
        });
        self.attendance.running.retain(|id, _| !silent.contains(id));
        self
    }

    fn missing(&self, is_meant: impl Fn(&Period) -> bool) -> BTreeSet<i32> {
        let periods = self.periods.iter().filter(|period| is_meant(period));
        periods.flat_map(|period| period.missing(&self.attendance)).collect()
    }

    fn missing_for(&self, witness: i32) -> BTreeSet<i32> {
        self.missing(|period| period.daemons.contains(&witness))
    }

    fn hosts(&self, daemons: &BTreeSet<i32>) -> Vec<String> {
        let hosts = daemons.iter().filter_map(|&id| self.tree.host_of(id).map(str::to_owned));
        Vec::from_iter(BTreeSet::from_iter(hosts))
    }

    fn check_none_of(&self, missing: &BTreeSet<i32>) -> Result<()> {
        ensure!(
            missing.is_empty(),
            "{} may hold writes that the disks here lack. Bring each back, if need be on an empty \
             disk, or run `contrail cluster accept-loss` on a storage host that is waiting",
            self.hosts(missing).join(", ")
        );
        Ok(())
    }
}

fn read_announcements(session: &Session, map: &Map) -> Result<BTreeMap<i32, Standing>> {
    let request = json!({ "prefix": "config-key dump", "key": ANNOUNCEMENT_PREFIX });
    let values: HashMap<String, String> = session.query_with(request)?;
    let standings = map.daemons.iter().filter_map(|daemon| {
        let value = values.get(&format!("{ANNOUNCEMENT_PREFIX}{}", daemon.id))?;
        let announcement: Announcement = serde_json::from_str(value).ok()?;
        (announcement.up_from == daemon.up_from).then_some((daemon.id, announcement.standing))
    });
    Ok(standings.collect())
}
