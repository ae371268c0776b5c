//! The store at one moment, as far as the admission of storage daemons depends on it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, ensure};

use super::announcements::{self, Standing};
use super::crowd::Crowd;
use super::gates::{self, CLOSED, Gate, HELD_UP};
use super::history::History;
use super::map::{Map, Rule, StorageDaemon, Tree};
use super::outlines::Outline;
use super::tallies::{self, Noted};
use super::witnesses::{Attendance, Period};
use super::{Session, pause, standstill};

const PROBE_LIMIT: Duration = Duration::from_secs(1);
/// Silence gets such a daemon marked down, so it has as long as Ceph would give it.
const HELD_UP_PROBE_LIMIT: Duration = Duration::from_secs(3);

/// What is wrong with the daemons that the map lists as up. After a blackout it lists all.
#[derive(Debug, Default)]
pub(super) struct Probes(BTreeMap<(i32, u64), Fault>);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Silent,
    Forgetful,
}

pub(super) struct View {
    pub map: Map,
    pub rules: Vec<Rule>,
    pub gates: BTreeMap<i32, Gate>,
    pub announced: BTreeMap<i32, Standing>,
    pub attendance: Attendance,
    /// The daemons that the map lists as up, and that must not stay so.
    pub false_entries: BTreeSet<i32>,
    /// See [`History::settled`].
    pub settled: u64,
    /// See [`standstill::may_end`].
    pub may_end_standstill: bool,
    tree: Tree,
    periods: Vec<Period>,
    first_up: BTreeMap<i32, u64>,
}

impl Probes {
    pub(super) fn take(session: &Session) -> Result<Probes> {
        let (noted, mut map) = (Noted::read(session)?, Map::read(session)?);
        let (announced, gates) = (announcements::read(session, &map)?, gates::read(session)?);
        map.daemons.retain(|daemon| !announced.contains_key(&daemon.id));
        let limit = |daemon: &StorageDaemon| match daemon.has(HELD_UP) {
            true => HELD_UP_PROBE_LIMIT,
            false => PROBE_LIMIT,
        };
        let mut faults = BTreeMap::new();
        for (daemon, writes) in tallies::ask_all(session, &map, limit) {
            let since = gates::runs_since(daemon, &gates);
            let has_forgotten = |writes| noted.has_forgotten(daemon.id, since, writes);
            let fault = writes.map_or(Some(Fault::Silent), |writes| {
                has_forgotten(writes).then_some(Fault::Forgetful)
            });
            faults.extend(fault.map(|fault| ((daemon.id, daemon.up_from), fault)));
        }
        Ok(Probes(faults))
    }

    pub(super) fn are_all_sound(&self) -> bool {
        self.0.is_empty()
    }
}

impl View {
    pub(super) fn read(session: &Session, history: &mut History, probes: &Probes) -> Result<View> {
        let (map, tree, rules) =
            (Map::read(session)?, Tree::read(session)?, Rule::read_all(session)?);
        history.read(session, &map)?;
        let periods = history.periods(&tree, &rules);
        let (announced, gates) = (announcements::read(session, &map)?, gates::read(session)?);
        let (mut running, mut false_entries) = (BTreeMap::new(), BTreeSet::new());
        for daemon in map.daemons.iter().filter(|daemon| daemon.is_up()) {
            let (id, fault) = (daemon.id, probes.0.get(&(daemon.id, daemon.up_from)));
            if fault.is_none() && !announced.contains_key(&id) {
                running.insert(id, gates::runs_since(daemon, &gates));
            } else if fault != Some(&Fault::Silent) || daemon.has(HELD_UP) {
                false_entries.insert(id);
            }
        }
        let is_gone =
            |id: &i32| tree.host_of(*id).is_none() || announced.get(id) == Some(&Standing::Lost);
        let accounted_for =
            periods.iter().flat_map(|period| &period.daemons).copied().filter(is_gone).collect();
        Ok(View {
            attendance: Attendance { running, accounted_for },
            settled: history.settled(),
            may_end_standstill: standstill::may_end(session, &map, &tree)?,
            first_up: history.first_up(),
            map,
            rules,
            gates,
            announced,
            false_entries,
            tree,
            periods,
        })
    }

    pub(super) fn is_paused(&self) -> bool {
        pause::is_complete(&Outline::of(&self.map), &self.rules)
    }

    /// The supervisors that may be taking steps. One whose daemon has joined goes on until the store is calm.
    pub(super) fn crowd(&self) -> Crowd {
        let waiting = self.announced.values().filter(|&&it| it == Standing::Waiting).count();
        let is_calm = !gates::holds_up_any(&self.map) && !pause::has_begun(&self.map, &self.rules);
        Crowd(waiting + if is_calm { 0 } else { self.attendance.running.len() })
    }

    pub(super) fn all_up_are_running(&self) -> bool {
        self.map.daemons_up() == self.attendance.running.len()
    }

    pub(super) fn with_state(&self, state: &str) -> BTreeSet<i32> {
        self.map.daemons.iter().filter(|each| each.has(state)).map(|each| each.id).collect()
    }

    /// Whether Ceph may yet ask the daemon about a time before the epoch `since`.
    pub(super) fn may_be_asked_about(&self, id: i32, since: Option<u64>) -> bool {
        self.first_up.get(&id).is_some_and(|&first| since.is_none_or(|since| first < since))
    }

    /// The daemons that are up or free to join, and may be asked about a time before their start.
    pub(super) fn suspects(&self) -> BTreeSet<i32> {
        let is_suspect = |daemon: &&StorageDaemon| {
            let Some(gate) = self.gates.get(&daemon.id) else { return false };
            let has_joined = daemon.is_up() && !self.announced.contains_key(&daemon.id);
            let since = gate.intact_since.or(has_joined.then_some(daemon.up_from));
            let may_be_up = if has_joined { gate.is_on_trial } else { !daemon.has(CLOSED) };
            may_be_up && self.may_be_asked_about(daemon.id, since)
        };
        self.map.daemons.iter().filter(is_suspect).map(|daemon| daemon.id).collect()
    }

    /// The daemons that are waited for, if those that are `coming` need not be.
    pub(super) fn missing(&self, coming: impl IntoIterator<Item = i32>) -> BTreeSet<i32> {
        self.missing_in(coming, |_| true)
    }

    /// The daemons without which `witness` must not be asked.
    pub(super) fn missing_for(&self, witness: i32) -> BTreeSet<i32> {
        self.missing_in([witness], |period| period.daemons.contains(&witness))
    }

    fn missing_in(
        &self,
        coming: impl IntoIterator<Item = i32>,
        is_meant: impl Fn(&Period) -> bool,
    ) -> BTreeSet<i32> {
        let mut attendance = self.attendance.clone();
        attendance.accounted_for.extend(coming);
        let periods = self.periods.iter().filter(|period| is_meant(period));
        periods.flat_map(|period| period.missing(&attendance)).collect()
    }

    pub(super) fn hosts(&self, daemons: &BTreeSet<i32>) -> Vec<String> {
        self.tree.hosts_of(daemons.iter().copied())
    }

    pub(super) fn check_none_of(&self, missing: &BTreeSet<i32>) -> Result<()> {
        ensure!(
            missing.is_empty(),
            "{} may hold writes that the disks here lack. Bring each back, if need be on an empty \
             disk, or run `contrail cluster accept-loss` on a storage host that is waiting",
            self.hosts(missing).join(", ")
        );
        Ok(())
    }
}
