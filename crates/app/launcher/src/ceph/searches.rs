//! Has the disks themselves searched for unfound objects, since [a daemon may deny](super::stopped_store)
//! a copy that it has.
//!
//! The leading monitor's supervisor gives an *order* for each group. The storage supervisors that it
//! names stop their daemons for a moment, one at a time, and note their *findings*. A sound copy is
//! thereby given back to Ceph. If no disk has one, the write may be [proven to be cut](super::cut_writes).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

use super::announcements::{self, Standing};
use super::groups::Group;
use super::keys::Folder;
use super::map::{Map, Tree};
use super::stopped_store::{Found, StoppedStore};
use super::turns::Turns;
use super::unfound::{Object, Sources, Unfound, Version};
use super::{ADMINISTRATOR, Session, Setup, cut_writes, history};

const ORDERS: Folder = Folder("contrail/storage/search-orders/");
/// Each is named `GROUP/DAEMON`.
const FINDINGS: Folder = Folder("contrail/storage/findings/");
const ORDERS_PERIOD: Duration = Duration::from_secs(1);
/// In a large store the period is this for each host, so that the monitors' work does not grow.
const ORDERS_SPACING: Duration = Duration::from_millis(200);
/// No further object is looked for after this, so the daemon is back before its copies are moved.
const STOP_LIMIT: Duration = Duration::from_secs(15);
/// On a slow machine it is as long as so many runs of the tool, or the restarts would take most of the time.
const RUNS_PER_STOP_MIN: u32 = 8;
/// A daemon that has been about to join for this long is not waited for.
const QUEUE_PATIENCE: Duration = Duration::from_secs(60);
/// A copy that could not be read is tried again after this, and then after twice as long.
const FIRST_RETRY_PAUSE: Duration = Duration::from_secs(10);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(300);

/// All that is known of one group's unfound objects.
#[derive(Debug)]
pub(super) struct Inquiry {
    pub unfound: Unfound,
    pub sources: Sources,
    /// The possible holders that do not run.
    pub absent: BTreeSet<i32>,
    /// See [`cut_writes::may_do_without`].
    are_absent_excused: bool,
    clean_at: u64,
    findings: BTreeMap<i32, Finding>,
}

/// One storage supervisor's part.
pub(super) struct Searcher {
    setup: Setup,
    /// Whether there are any orders.
    calls: Receiver<bool>,
    next_look: Instant,
    turns: Turns,
    queued_since: Option<Instant>,
    next_retry: Instant,
    retry_pause: Duration,
}

/// What one disk is to be searched for, in one group.
#[derive(Debug)]
pub(super) struct Errand {
    group: String,
    objects: Vec<Object>,
    finding: Finding,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Order {
    occasion: Occasion,
    daemons: BTreeSet<i32>,
}

/// A disk may get an object from a holder that returns. So a finding lapses when this grows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Occasion {
    /// The epoch at which the group last had all its copies.
    clean_at: u64,
    are_all_present: bool,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Finding {
    occasion: Occasion,
    /// By the version that is needed.
    objects: BTreeMap<Version, Found>,
}

/// For when every object has all its copies.
pub(super) fn forget_all(session: &Session) -> Result<()> {
    if !ORDERS.read::<String, Order>(session)?.is_empty() {
        FINDINGS.clear(session)?;
        ORDERS.clear(session)?;
    }
    Ok(())
}

/// Succeeds if no running daemon's disk holds more of the group's unfound objects than a revert would keep.
pub(super) fn check_fruitless(session: &Session, group: &str) -> Result<()> {
    let map = Map::read(session)?;
    let inquiry = Inquiry::open(session, &map, group)?;
    // Ceph would refuse this too, unless the daemon came back from its search just then.
    for daemon in inquiry.absent.iter().filter_map(|&id| map.daemon(id)) {
        ensure!(
            daemon.is_declared_lost(),
            "osd.{} is down, and has not been declared lost",
            daemon.id
        );
    }
    // A group lists none while its daemons meet, and may have some a moment later.
    let is_known =
        inquiry.sources.state.contains("_unfound") && !inquiry.unfound.objects.is_empty();
    ensure!(
        is_known,
        "the group {group} names no unfound objects now: it is {}",
        inquiry.sources.state
    );
    ensure!(!inquiry.unfound.more, "the group {group} has more of them than were searched for");
    let (tree, hopes) = (Tree::read(session)?, inquiry.hopes());
    ensure!(hopes.is_empty(), describe_hopes(&tree, &hopes));
    let passed_over = inquiry.passed_over();
    ensure!(
        passed_over.is_empty(),
        "the disks of {} have later versions than those to which Ceph would go back. If such a host does \
         not serve the group, mark others out until it does",
        tree.hosts_of(passed_over).join(", ")
    );
    Ok(())
}

pub(super) fn describe_hopes(tree: &Tree, daemons: &BTreeSet<i32>) -> String {
    let name = |&id: &i32| tree.host_of(id).map_or(format!("osd.{id}"), str::to_owned);
    let names = Vec::from_iter(daemons.iter().map(name)).join(", ");
    format!(
        "the disks of {names} are yet to be searched for them, or have copies that they cannot read now"
    )
}

impl Inquiry {
    pub(super) fn open(session: &Session, map: &Map, group: &str) -> Result<Inquiry> {
        let (unfound, sources) =
            (Unfound::list(session, group)?, session.query_group::<Sources>(group)?);
        let clean_at = session.query_group::<Group>(group)?.clean_at();
        let mut absent = sources.possible_holders();
        absent.retain(|&id| map.daemon(id).is_none_or(|daemon| !daemon.is_up()));
        let findings = FINDINGS.read_within(session, group)?;
        let are_absent_excused =
            cut_writes::may_do_without(&absent, &Tree::read(session)?, map.pool_name_of(group));
        Ok(Inquiry { unfound, sources, absent, are_absent_excused, clean_at, findings })
    }

    pub(super) fn order_search(&self, session: &Session, group: &str) -> Result<()> {
        let given = ORDERS.read::<String, Order>(session)?.remove(group);
        let order = self.order_after(given.as_ref());
        if given.as_ref() == Some(&order) || self.unfound.objects.is_empty() {
            Ok(())
        } else {
            ORDERS.put(session, group, &order)
        }
    }

    /// Each daemon is absent during its own search, which must not take back what the others were asked for.
    fn order_after(&self, given: Option<&Order>) -> Order {
        let occasion = self.occasion().max(given.map(|it| it.occasion).unwrap_or_default());
        Order { occasion, daemons: &self.present() - &self.claimants() }
    }

    /// `None` until that disk has been searched.
    fn found_on(&self, daemon: i32, need: Version) -> Option<Found> {
        let finding = self.findings.get(&daemon).filter(|it| it.occasion >= self.occasion())?;
        finding.objects.get(&need).copied()
    }

    /// The daemons that say that they have all the objects. Ceph reads theirs again when it meets them anew.
    pub(super) fn claimants(&self) -> BTreeSet<i32> {
        let last = self.unfound.needs().max();
        self.present()
            .into_iter()
            .filter(|&id| last.is_some() && self.sources.complete_to(id) >= last)
            .collect()
    }

    /// The running daemons from which one of the objects may yet come.
    pub(super) fn hopes(&self) -> BTreeSet<i32> {
        let may_have = |id, need| matches!(self.found_on(id, need), None | Some(Found::Wanted));
        let hopes = self
            .present()
            .into_iter()
            .filter(|&id| self.unfound.needs().any(|it| may_have(id, it)));
        hopes.chain(self.claimants()).collect()
    }

    /// The running daemons that may have a later version of an object than the one to which Ceph would revert.
    pub(super) fn passed_over(&self) -> BTreeSet<i32> {
        let (present, mut passed_over) = (self.present(), BTreeSet::new());
        for need in self.unfound.needs() {
            let earlier = |&id: &i32| match self.found_on(id, need) {
                Some(Found::Earlier(version)) => Some(version),
                _ => None,
            };
            let kept =
                present.iter().filter(|&&id| self.sources.is_counted(id)).filter_map(earlier).max();
            let has_more = |id: &&i32| {
                earlier(id) > kept || self.found_on(**id, need) == Some(Found::Overlooked)
            };
            passed_over.extend(present.iter().filter(has_more));
        }
        passed_over
    }

    pub(super) fn present(&self) -> BTreeSet<i32> {
        &self.sources.possible_holders() - &self.absent
    }

    pub(super) fn are_all_present(&self) -> bool {
        self.absent.is_empty() || self.are_absent_excused
    }

    fn occasion(&self) -> Occasion {
        Occasion { clean_at: self.clean_at, are_all_present: self.are_all_present() }
    }

    /// From Ceph's two answers in one, with the `absent` and the `findings`.
    #[cfg(test)]
    pub(super) fn from_json(all: &serde_json::Value) -> serde_json::Result<Inquiry> {
        Ok(Inquiry {
            unfound: Unfound::deserialize(all)?,
            sources: Sources::deserialize(all)?,
            absent: Deserialize::deserialize(&all["absent"])?,
            are_absent_excused: false,
            clean_at: Deserialize::deserialize(&all["clean_at"])?,
            findings: Deserialize::deserialize(&all["findings"])?,
        })
    }
}

impl Searcher {
    pub(super) fn new(setup: &Setup) -> Searcher {
        Searcher {
            setup: setup.clone(),
            calls: watch_orders(setup.clone()),
            next_look: Instant::now(),
            turns: Turns::default(),
            queued_since: None,
            next_retry: Instant::now(),
            retry_pause: FIRST_RETRY_PAUSE,
        }
    }

    /// If it returns any, the daemon `id` has been announced as down, and must be stopped.
    pub(super) fn take_errands(&mut self, id: i32) -> Result<Vec<Errand>> {
        if self.calls.try_recv() != Ok(true) || Instant::now() < self.next_look {
            return Ok(Vec::new());
        }
        let session = self.setup.connect(ADMINISTRATOR)?;
        let mut errands = self.errands(&session, id)?;
        if errands.is_empty() || self.leave_service(&session, id)? {
            self.queued_since = None;
        } else {
            errands.clear();
        }
        Ok(errands)
    }

    /// Fills in the errands' findings, as far as it gets.
    pub(super) fn search(
        &mut self,
        store: &StoppedStore<'_>,
        errands: &mut [Errand],
    ) -> Result<()> {
        let outcome = search(store, errands);
        if self.next_retry.elapsed() > RETRY_PAUSE_MAX {
            self.retry_pause = FIRST_RETRY_PAUSE;
        }
        self.next_retry = Instant::now() + self.retry_pause;
        if outcome.is_err() {
            self.next_look = self.next_retry;
        }
        self.retry_pause = RETRY_PAUSE_MAX.min(self.retry_pause * 2);
        outcome
    }

    fn errands(&self, session: &Session, id: i32) -> Result<Vec<Errand>> {
        let orders: BTreeMap<String, Order> = ORDERS.read(session)?;
        let mut errands = Vec::new();
        for (group, order) in orders.into_iter().filter(|(_, order)| order.daemons.contains(&id)) {
            let earlier = FINDINGS.read_within::<i32, Finding>(session, &group)?.remove(&id);
            let earlier = earlier.filter(|it| it.occasion >= order.occasion).unwrap_or_default();
            let mut finding = Finding { occasion: order.occasion, ..earlier };
            let mut objects = Unfound::list(session, &group)?.objects;
            finding.objects.retain(|need, found| {
                let is_retried = *found == Found::Wanted && Instant::now() >= self.next_retry;
                !is_retried && objects.iter().any(|object| object.need == *need)
            });
            objects.retain(|object| !finding.objects.contains_key(&object.need));
            if !objects.is_empty() {
                errands.push(Errand { group, objects, finding });
            }
        }
        Ok(errands)
    }

    /// Once every group has served, and while no other daemon leaves, this one may return at once.
    fn leave_service(&mut self, session: &Session, id: i32) -> Result<bool> {
        let is_patient =
            self.queued_since.get_or_insert_with(Instant::now).elapsed() < QUEUE_PATIENCE;
        let must_wait = |map: &Map| -> Result<bool> {
            Ok(is_patient
                && announcements::read(session, map)?.values().any(|&it| it == Standing::Waiting))
        };
        let map = Map::read(session)?;
        if must_wait(&map)? {
            return Ok(false);
        }
        history::settle(session)?;
        // The name differs from that of this supervisor's admission, which would end the turn.
        let name = format!("{}-searcher", self.setup.process.name);
        let Some(turn) = self.turns.take(session, &name)? else { return Ok(false) };
        if Map::newest_epoch(session)? != map.epoch || must_wait(&map)? {
            return Ok(false);
        }
        announcements::announce(turn.session()?, &map, id, Standing::Waiting).map(|()| true)
    }
}

impl Errand {
    pub(super) fn report(&self, session: &Session, id: i32) -> Result<()> {
        FINDINGS.put(session, format!("{}/{id}", self.group), &self.finding)
    }
}

/// Goes on until the result is dropped. Nobody waits for the thread, which may wait for monitors.
fn watch_orders(setup: Setup) -> Receiver<bool> {
    let (sender, calls) = mpsc::sync_channel(0);
    let period = ORDERS_PERIOD.max(ORDERS_SPACING * setup.storage_hosts() as u32);
    let look = move |session: Option<Session>| -> Result<(bool, Option<Session>)> {
        let session = session.map_or_else(|| setup.connect(ADMINISTRATOR), Ok)?;
        Ok((!ORDERS.read::<String, Order>(&session)?.is_empty(), Some(session)))
    };
    std::thread::spawn(move || {
        let (mut are_any, mut session) = (false, None);
        while sender.send(are_any).is_ok() {
            std::thread::sleep(period);
            (are_any, session) = look(session).unwrap_or_default();
        }
    });
    calls
}

fn search(store: &StoppedStore<'_>, errands: &mut [Errand]) -> Result<()> {
    let (began, groups) = (Instant::now(), store.groups()?);
    let limit = STOP_LIMIT.max(began.elapsed() * RUNS_PER_STOP_MIN);
    // So copies that stay unreadable do not take all the time of each stop.
    errands.shuffle(&mut rand::rng());
    for Errand { group, objects, finding } in errands {
        objects.shuffle(&mut rand::rng());
        // A list is far quicker, and will do while nothing can be proven anyway.
        let listed = match groups.contains(group) {
            true if finding.occasion.are_all_present => None,
            true => Some(store.objects(group)?),
            false => Some(BTreeSet::new()),
        };
        let is_unlisted = |it: &&Object| listed.as_ref().is_some_and(|all| !all.contains(&it.name));
        let (unlisted, others): (Vec<_>, Vec<_>) = objects.iter().partition(is_unlisted);
        finding.objects.extend(unlisted.iter().map(|object| (object.need, Found::Nothing)));
        for object in others {
            finding.objects.insert(object.need, store.look_for(group, object)?);
            if began.elapsed() > limit {
                break;
            }
        }
        if began.elapsed() > limit {
            break;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_daemon_that_stops_for_its_search_does_not_weaken_the_order() {
        let order = |absent: &[i32], clean_at, given| {
            let all = json!({
                "objects": [], "more": false, "state": "", "peer_info": [], "recovery_state": [],
                "absent": absent, "clean_at": clean_at, "findings": {},
            });
            Inquiry::from_json(&all).unwrap().order_after(given)
        };
        let first = order(&[], 1, None);
        assert!(order(&[2], 1, Some(&first)).occasion.are_all_present);
        assert!(!order(&[2], 2, Some(&first)).occasion.are_all_present);
    }
}
