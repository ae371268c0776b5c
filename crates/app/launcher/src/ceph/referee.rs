//! What the leading monitor's supervisor does about storage daemons that hold writes up.
//!
//! It [sidelines](super::sidelines) one that is far slower than its peers. And when two are lost,
//! it has their objects copied elsewhere at once: some groups then have too few daemons to serve.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use contrail_failover::pace::{SLOW_MIN, allowance};
use contrail_settings::COPIES_MIN;
use rand::seq::IteratorRandom;
use serde_json::json;

use super::gates::{self, CLOSED, holds_up_any};
use super::grace::{Grace, Override};
use super::map::{Map, Rule, StorageDaemon};
use super::pace::time_probes;
use super::sidelines::{self, Commits, SIDELINED, STUCK_AFTER, Sidelining};
use super::turns::Turns;
use super::view::Probes;
use super::{ADMINISTRATOR, Session, Setup, announcements, cuts, groups, pause, silences};
use crate::cluster_file::COPIES_KEPT;
use crate::supervisor::write_note;

const CHECK_PERIOD: Duration = Duration::from_millis(300);
/// While a daemon is being compared with its peers.
const TRIAL_PAUSE: Duration = Duration::from_millis(50);
/// Asking every placement group is dear.
const COUNTING_PERIOD: Duration = Duration::from_secs(3);
/// Slow machines hold many elections, so a monitor must be patient before it leads.
const FOLLOWING_PERIOD: Duration = Duration::from_secs(5);
const PEERS: usize = 3;
/// A daemon must lose so many comparisons in a row.
const COMPARISONS: u32 = 4;
const PEER_PROBE_LIMIT: Duration = Duration::from_secs(1);
/// In seconds. A daemon that was wrongly marked down has announced itself by then.
const URGENCY: (&str, u32) = ("mon_osd_down_out_interval", 2);

struct Referee {
    setup: Setup,
    log: File,
    turns: Turns,
    cuts: cuts::Judge,
    trials: BTreeMap<i32, Trial>,
    /// The map at which every object was seen to have a copy to spare. It takes a new map to lose one.
    spare_copy_at: Option<u64>,
    counted_at: Option<Instant>,
    followed_at: Instant,
    /// Ceph's own timer still does the marking, so `noout` holds, and a daemon that returns is in again.
    urgency: Override,
    grace: Grace,
}

/// The comparisons of one daemon that has complained.
#[derive(Default)]
struct Trial {
    peers: Vec<i32>,
    /// Of the suspect and its peers, when the suspect's disk was last judged.
    commits: BTreeMap<i32, Commits>,
    slow_answers: u32,
    slow_commits: u32,
}

/// One daemon's series of probes.
#[derive(Clone, Copy)]
struct Reading {
    time: Duration,
    commits: Option<Commits>,
}

/// Watches until the result is dropped. Nobody waits for the thread, which may be in a call.
pub(super) fn begin(setup: &Setup) -> Result<Sender<()>> {
    let mut referee = Referee {
        setup: setup.clone(),
        log: setup.process.open_log()?,
        turns: Turns::default(),
        cuts: cuts::Judge::default(),
        trials: BTreeMap::new(),
        spare_copy_at: None,
        counted_at: None,
        followed_at: Instant::now(),
        urgency: Override::of(URGENCY.0),
        grace: Grace::begin(setup)?,
    };
    let (running, ended) = mpsc::channel();
    std::thread::spawn(move || {
        let mut session = None;
        while ended.recv_timeout(referee.pause()) == Err(RecvTimeoutError::Timeout) {
            // If the monitors are away, or the daemon is needed, it is tried again.
            session = referee.step(session).inspect_err(|_| referee.blame_nobody()).ok().flatten();
        }
    });
    Ok(running)
}

impl Referee {
    fn pause(&self) -> Duration {
        if self.trials.values().any(|trial| trial.slow_answers > 0) {
            TRIAL_PAUSE
        } else {
            CHECK_PERIOD
        }
    }

    fn blame_nobody(&mut self) {
        self.trials.clear();
        // If this fails, the next step does it.
        let _ = self.grace.learn(|it| (it.others_quick_at, it.is_any_link_cut) = (None, false));
    }

    /// Returns the session for the next step.
    fn step(&mut self, session: Option<Session>) -> Result<Option<Session>> {
        let leads = self.setup.ask_daemon("mon_status")?["state"] == "leader";
        if !leads {
            self.blame_nobody();
            self.urgency.set(&self.setup, None)?;
            if self.followed_at.elapsed() < FOLLOWING_PERIOD {
                return Ok(session);
            }
            self.followed_at = Instant::now();
        }
        let session = session.map_or_else(|| self.setup.connect(ADMINISTRATOR), Ok)?;
        let map = Map::read(&session)?;
        let up = BTreeSet::from_iter(map.daemons.iter().filter(|it| it.is_up()).map(|it| it.id));
        let mut suspects = &sidelines::complaints(&session)? & &up;
        let are_all_slow = sidelines::are_all_slow(&up, &suspects);
        self.grace.learn(|it| it.are_all_slow = are_all_slow)?;
        if !leads {
            return Ok(Some(session));
        }
        let silent = silences::reports(&self.setup.ask_daemon("ops")?).into_keys().collect();
        let others = &up - &silent;
        let are_others_quick = !are_all_slow
            && (COPIES_MIN..up.len()).contains(&others.len())
            && are_most_quick(&session, &others);
        self.grace.learn(|findings| {
            findings.others_quick_at = are_others_quick.then(Instant::now);
            findings.is_any_link_cut = self.cuts.knows_any();
        })?;
        // Ceph marks them out one by one, and the last must not be left to the usual timer.
        let tolerated = if self.urgency.is_on() { 0 } else { COPIES_KEPT - COPIES_MIN };
        let is_urgent = are_more_lost(&session, &map, tolerated)?;
        self.urgency.set(&self.setup, is_urgent.then_some(URGENCY.1))?;

        let is_one_sidelined = !sidelines::read(&session, &map)?.is_empty();
        if are_all_slow || is_one_sidelined {
            suspects.clear();
        }
        if let Some(id) = self.cuts.step(&session, &map)?.filter(|_| !is_one_sidelined) {
            self.take_out(&session, &map, id, "partly cut off");
        }
        self.trials.retain(|id, _| suspects.contains(id));
        if suspects.is_empty() {
            self.count_copies(&session, &map);
        }
        for &id in &suspects {
            let trial = self.trials.entry(id).or_default();
            if trial.compare(&session, id, &(&up - &suspects)) {
                self.trials.clear();
                self.take_out(&session, &map, id, "slow");
                break;
            }
        }
        Ok(Some(session))
    }

    fn take_out(&mut self, session: &Session, map: &Map, id: i32, fault: &str) {
        let outcome = match self.sideline(session, map, id) {
            Ok(()) => "and is sidelined".to_owned(),
            Err(error) => format!("but {error:#}"),
        };
        write_note(&self.log, &format!("osd.{id} is {fault}, {outcome}"));
    }

    /// Done ahead, since a slow daemon is slow to answer for its groups too.
    fn count_copies(&mut self, session: &Session, map: &Map) {
        let is_due = self.counted_at.is_none_or(|at| at.elapsed() > COUNTING_PERIOD);
        let all_are_up = map.daemons.iter().all(|daemon| daemon.is_up() || !daemon.is_in());
        if is_due && all_are_up && self.spare_copy_at != Some(map.epoch) {
            let has_spare = groups::check_full_copies(session, map, COPIES_MIN + 1).is_ok();
            self.spare_copy_at = has_spare.then_some(map.epoch);
            self.counted_at = Some(Instant::now());
        }
    }

    fn sideline(&mut self, session: &Session, map: &Map, id: i32) -> Result<()> {
        if self.spare_copy_at != Some(map.epoch) {
            groups::check_full_copies_without(session, map, id, COPIES_MIN)?;
        }
        // The name differs from that of this supervisor's admission, which would end the turn.
        let turn = self.turns.take(session, &format!("{}-referee", self.setup.process.name))?;
        let Some(turn) = turn else { anyhow::bail!("a daemon is joining") };
        ensure!(Map::read(turn.session()?)?.epoch == map.epoch, "the store has just changed");
        // A witness that is held up must not go down without the suspects that rely on it.
        let daemon = map.daemon(id).filter(|daemon| daemon.has(CLOSED));
        let Some(daemon) = daemon.filter(|_| !holds_up_any(map)) else {
            anyhow::bail!("a daemon is joining")
        };
        ensure!(!pause::has_begun(map, &Rule::read_all(session)?), "the pools are paused");
        let others = map.daemons.iter().filter(|other| other.is_up() && other.id != id);
        let note =
            Sidelining { up_from: daemon.up_from, others: others.map(|other| other.id).collect() };
        SIDELINED.put(turn.session()?, id, &note)?;
        gates::mark_down(turn.session()?, &BTreeSet::from([id]))
    }
}

/// Whether more than `tolerated` daemons are down with objects placed on them, and others could stand in.
fn are_more_lost(session: &Session, map: &Map, tolerated: usize) -> Result<bool> {
    let down = Vec::from_iter(map.daemons.iter().filter(|it| it.is_in() && !it.is_up()));
    if down.len() <= tolerated || map.daemons_up() < COPIES_MIN || holds_up_any(map) {
        return Ok(false);
    }
    let announced = announcements::read(session, map)?;
    let is_lost = |daemon: &&&StorageDaemon| {
        announced.get(&daemon.id) != Some(&announcements::Standing::Waiting)
    };
    Ok(down.iter().filter(is_lost).count() > tolerated
        && !pause::has_begun(map, &Rule::read_all(session)?)
        // Some groups would go on by the word of one daemon.
        && Probes::take(session)?.are_all_sound())
}

fn are_most_quick(session: &Session, daemons: &BTreeSet<i32>) -> bool {
    let some = daemons.iter().copied().choose_multiple(&mut rand::rng(), PEERS);
    usual_if_quick(&read_peers(session, &some)).is_some()
}

fn read_peers(session: &Session, peers: &[i32]) -> BTreeMap<i32, Reading> {
    let probe = |&id: &i32| (id, read(session, id, SLOW_MIN, PEER_PROBE_LIMIT));
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(peers.iter().map(|id| scope.spawn(|| probe(id))));
        threads.into_iter().map(|it| it.join().expect("probing does not panic")).collect()
    })
}

fn usual_if_quick(peers: &BTreeMap<i32, Reading>) -> Option<Duration> {
    median(peers.values().map(|peer| peer.time)).filter(|&it| it <= SLOW_MIN)
}

impl Trial {
    /// Compares the suspect once more with some of the `sound` daemons, and says whether it is slow.
    fn compare(&mut self, session: &Session, suspect: i32, sound: &BTreeSet<i32>) -> bool {
        if self.peers.is_empty() || !self.peers.iter().all(|peer| sound.contains(peer)) {
            self.peers = sound.iter().copied().choose_multiple(&mut rand::rng(), PEERS);
        }
        let peers = read_peers(session, &self.peers);
        let Some(usual) = usual_if_quick(&peers) else {
            self.slow_answers = 0;
            return false;
        };
        let own = read(session, suspect, allowance(usual), allowance(usual));
        self.judge(suspect, own, &peers)
    }

    fn judge(&mut self, suspect: i32, own: Reading, peers: &BTreeMap<i32, Reading>) -> bool {
        let count = |count: &mut u32, own: Duration, usual: Option<Duration>| {
            *count = if usual.is_some_and(|usual| own > allowance(usual)) { *count + 1 } else { 0 };
        };
        count(&mut self.slow_answers, own.time, median(peers.values().map(|peer| peer.time)));

        let since = |id, reading: &Reading| Some((reading.commits?, *self.commits.get(&id)?));
        let latency =
            |id, reading| since(id, reading).and_then(|(now, then)| now.latency_since(then));
        let own_latency = latency(suspect, &own);
        // All writes wait for a disk that is stuck, so its peers have none. They have kept up.
        let idling = |peer: &Reading| {
            let is_idle = peer.commits.is_some_and(Commits::is_idle);
            (is_idle && own_latency >= Some(STUCK_AFTER)).then_some(Duration::ZERO)
        };
        if let Some(own_latency) = own_latency {
            let usual =
                median(peers.iter().filter_map(|(&id, peer)| latency(id, peer).or(idling(peer))));
            count(&mut self.slow_commits, own_latency, usual);
        }
        // The peers' commits count from the moment at which the suspect's wait began.
        let keeps_start = since(suspect, &own).is_some_and(|(now, then)| {
            now.is_undecided_since(then) || own_latency.is_none() && now.is_idle()
        });
        if !keeps_start && own.commits.is_some() {
            let all = peers.iter().chain([(&suspect, &own)]);
            self.commits = all.filter_map(|(&id, reading)| Some((id, reading.commits?))).collect();
        }
        self.slow_answers.max(self.slow_commits) >= COMPARISONS
    }
}

/// The answer has tens of kilobytes, so a thin link shows. One that does not come within `limit` is slow.
fn read(session: &Session, id: i32, budget: Duration, limit: Duration) -> Reading {
    let mut commits = None;
    let time = time_probes(budget, || {
        let counters = session.query_daemon(id, &json!({ "prefix": "perf dump" }), limit)?;
        commits = Some(Commits::counted_in(&counters));
        Ok(())
    });
    Reading { time: time.unwrap_or(Duration::MAX), commits }
}

/// The greater of the middle two, if the number is even. One value alone has no median.
fn median(values: impl Iterator<Item = Duration>) -> Option<Duration> {
    let mut values = Vec::from_iter(values);
    values.sort();
    (values.len() > 1).then(|| values[values.len() / 2])
}

#[cfg(test)]
mod tests {
    use super::*;

    const SUSPECT: i32 = 0;

    /// In each round the suspect, and then three peers, answer and commit in so many milliseconds.
    /// Returns the first round after which the suspect is blamed.
    fn blamed_after(rounds: &[[(u64, u64); 4]]) -> Option<usize> {
        let (mut trial, mut committed) = (Trial::default(), [(0, 0.0); 4]);
        rounds.iter().position(|round| {
            let mut readings = BTreeMap::new();
            for (id, (&(answer, commit), (count, sum))) in
                (0..).zip(round.iter().zip(&mut committed))
            {
                (*count, *sum) = (*count + u64::from(commit > 0), *sum + commit as f64 / 1000.0);
                let counters =
                    json!({ "bluestore": { "commit_lat": { "avgcount": count, "sum": sum } } });
                let commits = Some(Commits::counted_in(&counters));
                readings.insert(id, Reading { time: Duration::from_millis(answer), commits });
            }
            let own = readings.remove(&SUSPECT).unwrap();
            trial.judge(SUSPECT, own, &readings)
        })
    }

    #[test]
    fn a_daemon_that_keeps_answering_far_later_than_its_peers_is_blamed() {
        assert_eq!(blamed_after(&[[(500, 0), (10, 0), (10, 0), (900, 0)]; 9]), Some(3));
    }

    #[test]
    fn a_slow_disk_is_blamed_though_it_commits_nothing_in_some_rounds() {
        let round = |commit| [(10, commit), (10, 5), (10, 5), (10, 5)];
        assert_eq!(blamed_after(&[round(900), round(0)].repeat(9)), Some(8));
    }

    #[test]
    fn a_disk_is_blamed_that_is_so_slow_that_its_peers_get_no_writes() {
        let blamed_after = |begun_by_peers| {
            let mut trial = Trial::default();
            (0..20).position(|second| {
                let reading = |begun: u64| {
                    let commits =
                        Commits::counted_in(&json!({ "bluestore": { "bluestore_txc": begun } }));
                    let commits = Some(commits.read_later(Duration::from_secs(second)));
                    Reading { time: Duration::ZERO, commits }
                };
                trial.judge(
                    SUSPECT,
                    reading(1),
                    &(1..4).map(|id| (id, reading(begun_by_peers))).collect(),
                )
            })
        };
        assert!(blamed_after(0).is_some_and(|seconds| seconds <= 8));
        assert_eq!(blamed_after(1), None);
    }

    #[test]
    fn no_daemon_is_blamed_for_a_passing_delay_or_when_its_peers_are_slow_too() {
        let (late, prompt) = ([(500, 900), (10, 5), (10, 5), (10, 5)], [(10, 5); 4]);
        assert_eq!(blamed_after(&[late, late, late, prompt].repeat(9)), None);
        assert_eq!(blamed_after(&[[(500, 900), (10, 5), (100, 300), (100, 300)]; 9]), None);
        assert_eq!(blamed_after(&[[(10, 900), (10, 5), (10, 0), (10, 0)]; 9]), None);
    }
}
