//! The rejoin guard, for etcd members and Ceph monitors alike.
//!
//! Both vote from whatever disk they find. Two members that missed a write are a majority, so one
//! member on an old disk can erase what was acknowledged. Nothing on a disk can show that it is
//! old, and so the guard distrusts every start. A member starts in one of three ways only:
//!
//! - **Rejoin.** The others commit something without it, so they hold all that was acknowledged.
//!   It starts on an empty store, and votes once it has caught up.
//! - **Lead.** There is no quorum, every member has stopped and shown how far its log goes, and
//!   this one goes furthest. It alone starts on the store that it has. A minority whose disks are
//!   full is passed over.
//! - **Second.** The leader needs votes, and names just enough members to make a majority with
//!   it. They start on empty stores. Being a minority, they can elect nobody without it.
//!
//! Agreement itself is left to etcd and Ceph. The guards only tell each other where they stand
//! ([`report`]), and each decides for itself ([`rules`]). A member that stops reports the furthest
//! log on its disk, even if the guard never saw that log's daemon join a quorum ([`disk`]).
//!
//! Only an operator can give up a member that does not show its log ([`consent`]). The rest then go
//! on with new credentials, which shut its daemon out ([`generation`]).
//!
//! Once the nodes have said that the store has all of etcd's data, that data is *disposable*. From then on
//! no member of etcd leads from its disk, and no operator is needed: a majority starts empty ([`discarding`]).
//!
//! A start is abandoned on evidence: the daemon has ended, or the members that it needs have
//! started over. Being slow is no such evidence.

mod consent;
mod discarding;
mod disk;
mod generation;
mod report;
mod rules;
mod stamp;

use std::collections::BTreeSet;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rand::seq::SliceRandom;

pub(crate) use self::consent::{accept_loss, is_holding_back};
pub(crate) use self::disk::Store;
use self::disk::{Contents, Disk};
use self::generation::Generation;
use self::report::{Exchange, Holding, Seconds, Ticket};
pub(crate) use self::report::{Phase, Position, Reports};
use self::rules::Step;
pub(crate) use self::rules::serving_generation;
use self::stamp::Stamp;
use crate::process::State;
use crate::supervisor::{Crashed, Daemon, Ended, Guarding, POLL, Stopped, Supervisor};

/// The last resort against a hang that no report explains: how long a daemon that was just started
/// may be without a quorum. Running out doubles it, for large stores and slow machines.
const PATIENCE_FIRST: Duration = Duration::from_secs(120);
const PATIENCE_MAX: Duration = Duration::from_secs(7680);
/// The pause after a failed attempt doubles up to this, since each attempt disturbs the others.
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(4);
/// A store on which the daemon crashes this often counts as damaged.
const CRASHES_MAX: u32 = 2;
/// Founders draw their tickets again after this time, in case the first of them cannot reach a majority.
const TICKET_LIFETIME: Duration = Duration::from_secs(10);
const LOST_REREAD_PERIOD: Duration = Duration::from_secs(5);
/// A disk that has changed under a waiting guard is read once it has stood still for this long.
/// Reading a monitor's store writes to it, which could spoil a copy that is still being made.
const DISK_SETTLING: Duration = Duration::from_secs(2);
/// A resumed daemon must name the same voters for this part of the patience: at first 0.5 s.
const ELECTORATE_SETTLING_DIVISOR: u32 = 240;
/// How often a serving member looks whether it still has a quorum.
const QUORUM_CHECK_PERIOD: Duration = Duration::from_secs(1);
/// A daemon that answers its peers, and fails so many requests in a row, hangs.
const STUCK_CHECKS_MAX: u32 = 5;
/// How often it asks whether it has been given up, if its daemon does not say that it lacks a quorum.
const GENERATION_CHECK_PERIOD: Duration = Duration::from_secs(20);

/// What the guard needs from etcd, or from Ceph's monitors.
///
/// A daemon must accept as peers only the daemons whose stores have the generation of its own.
pub(crate) trait Voter {
    /// What the store of a stopped member holds. It is None if it can have acknowledged nothing.
    fn read(&self, store: &Path) -> Result<Option<Reading>>;
    /// Whether the other members can commit without this one.
    fn others_have_quorum(&self, reports: &Reports) -> bool;
    /// Prepares an empty store as the first of a new cluster.
    fn found(&self, store: &Store) -> Result<Command>;
    fn resume(&self, store: &Store) -> Result<Command>;
    /// Prepares an empty store that takes this member's vote in the configuration of `leader`.
    fn second(&self, store: &Store, leader: &str, gather: Gather<'_>) -> Result<Command>;
    /// Prepares an empty store that will vote only when it has caught up. `gather` asks for
    /// newer reports.
    fn rejoin(&self, store: &Store, reports: &Reports, gather: Gather<'_>) -> Result<Command>;
    /// The members with a vote, as the daemon that runs on `store` sees it.
    fn electorate(&self, store: &Store) -> Result<Vec<String>>;
    /// Whether the daemon that was just started has caught up and votes. If it needs help to get
    /// there, this takes the next step.
    fn has_joined(&self) -> bool;
    /// Whether the running daemon votes in a quorum. Fails if it does not answer.
    fn has_quorum(&self) -> Result<bool>;
    /// Whether a client's request gets through the daemon, which says that it has a quorum.
    fn serves(&self) -> bool;
    /// Whether the running daemon has been told that its data can be rebuilt. The monitors' data cannot.
    fn is_disposable(&self) -> bool {
        false
    }
    /// The reason, if somebody has found cause to doubt the running daemon's data.
    fn doubt(&self) -> Option<String> {
        None
    }
    /// The daemon has crashed on a `store` that it was copying from the others, whose data may be the cause.
    fn crashed_on_copy(&self, _store: &Store) {}
}

/// See [`report::Log`].
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Reading {
    pub position: Position,
    pub committed: Position,
}

pub(crate) type Gather<'a> = &'a dyn Fn() -> Reports;

struct Guard<'a, V> {
    supervisor: &'a Supervisor,
    voter: &'a V,
    disk: Disk,
    exchange: Exchange,
    patience: Duration,
    crashes: u32,
    /// The last start has failed, and the disk is full or takes no writes.
    lacks_room: bool,
    ticket: Ticket,
    guarding: Guarding,
    /// The members that an operator has given up in this outage.
    given_up: Option<BTreeSet<String>>,
}

pub(crate) fn supervise(supervisor: &Supervisor, voter: &impl Voter, guarding: Guarding) -> Ended {
    let (disk, exchange) = (Disk::new(&supervisor.process), Exchange::open(&supervisor.process)?);
    let (patience, crashes, ticket, given_up) = (PATIENCE_FIRST, 0, rand::random(), None);
    let mut guard = Guard {
        supervisor,
        voter,
        disk,
        exchange,
        patience,
        crashes,
        lacks_room: false,
        ticket,
        guarding,
        given_up,
    };
    // A member with no store cannot start by itself, so even then the guard must make one.
    if let Some(store) = guard.disk.established().filter(|_| guarding == Guarding::Off) {
        supervisor.note("THE REJOIN GUARD IS OFF: acknowledged writes can be lost");
        let mut daemon = supervisor.spawn(voter.resume(&store)?)?;
        guard.exchange.publish(Phase::Serving { generation: store.generation });
        daemon.wait_until(|| voter.has_quorum()?.then_some(()).context("no quorum"))?;
        return daemon.serve();
    }
    let mut pause = Duration::ZERO;
    loop {
        pause = match guard.wait_and_start(pause) {
            Ok((daemon, store)) => match guard.serve(daemon, &store) {
                Err(crash) if crash.is::<Crashed>() && guard.disk.is_disposable() => {
                    supervisor.note(&format!("starting again, since the daemon {crash}"));
                    Duration::ZERO
                }
                ended => ended.map(|()| Duration::ZERO)?,
            },
            Err(error) if error.is::<Stopped>() => return Err(error),
            Err(error) => {
                supervisor.report(State::Waiting, &format!("to try again: {error:#}"));
                guard.check_room();
                (pause * 2).clamp(POLL, RETRY_PAUSE_MAX)
            }
        };
    }
}

/// A daemon that has committed a write, and the store on which it did.
type Started<'a> = (Daemon<'a>, Store);

impl<'a, V: Voter> Guard<'a, V> {
    fn wait_and_start(&mut self, pause: Duration) -> Result<Started<'a>> {
        let (process, voter) = (&self.supervisor.process, self.voter);
        let ((mut contents, mut stamp), mut read) = (self.read_and_stamp_disk()?, Instant::now());
        self.supervisor.note(&format!("the disk holds: {:?}", contents.holding));
        let not_before = Instant::now() + pause;
        loop {
            let waiting = Phase::Waiting {
                holding: contents.holding.clone(),
                accepts_loss: self.given_up.is_some(),
                given_up: self.given_up.clone().unwrap_or_default(),
                ticket: self.ticket,
                remembers: self.disk.remembered_generations(),
            };
            self.exchange.publish_about(waiting.clone(), &stamp);
            if Instant::now() < not_before {
                self.supervisor.pause()?;
                continue;
            }
            let reports = self.exchange.gather();
            if reports[&process.name].is_none() {
                // A leader that chose its seconds by the old disk must choose again.
                (self.ticket, self.crashes) = (rand::random(), 0);
                self.await_still_disk()?;
                bail!("the disk has changed");
            }
            if contents.holding != Holding::Disposable && self.learns_of_disposal(&reports) {
                return self.wait_and_start(Duration::ZERO);
            }
            let step = self.next_step(&reports);
            match &step {
                Step::Rejoin { generation } if voter.others_have_quorum(&reports) => {
                    self.given_up = None;
                    let prepare =
                        |store: &Store, gather: Gather<'_>| voter.rejoin(store, &reports, gather);
                    return self.join(&step, generation, Position::default(), &contents, prepare);
                }
                Step::Rejoin { .. } if contents.holding == Holding::Disposable => {
                    self.explain(&rules::Obstacle::Others)
                }
                Step::Rejoin { .. } => self.explain(&rules::obstacle(&reports)),
                Step::Second { leader, generation, start } => {
                    let prepare =
                        |store: &Store, gather: Gather<'_>| voter.second(store, leader, gather);
                    return self.join(&step, generation, *start, &contents, prepare);
                }
                Step::Lead { generation } => return self.lead(generation, &contents, &reports),
                Step::LeadAfterLoss { known } => {
                    return self.lead(&Generation::after(known.clone()), &contents, &reports);
                }
                Step::Found => return self.lead(&Generation::random(), &contents, &reports),
                Step::Wait(obstacle) => self.explain(obstacle),
            }
            if contents.holding == Holding::Disposable && read.elapsed() > TICKET_LIFETIME {
                (self.ticket, read) = (rand::random(), Instant::now());
            }
            self.take_consent(&reports);
            // A store that could not be read or run may only have been on a full disk.
            let is_lost = matches!(contents.holding, Holding::Lost { .. });
            if is_lost && read.elapsed() > LOST_REREAD_PERIOD {
                if matches!(rules::obstacle(&reports), rules::Obstacle::Lost(_)) {
                    self.crashes = 0;
                }
                if stamp.is_current() {
                    // Its own reading is no reason to fall silent.
                    self.exchange.publish(waiting);
                    ((contents, stamp), read) = (self.read_and_stamp_disk()?, Instant::now());
                }
            }
            self.supervisor.pause()?;
        }
    }

    fn next_step(&self, reports: &Reports) -> Step {
        let name = &self.supervisor.process.name;
        match self.disk.is_disposable() {
            true => discarding::next_step(name, self.ticket, reports),
            false => rules::next_step(name, self.ticket, reports),
        }
    }

    /// Returns whether the data is disposable. A member may have been away when the nodes said so.
    fn learns_of_disposal(&self, reports: &Reports) -> bool {
        if discarding::is_announced(reports) {
            self.disk.mark_disposable();
        }
        self.disk.is_disposable()
    }

    /// A member without room can neither lead nor second, and the others must not wait for it to.
    fn check_room(&mut self) {
        self.lacks_room = !self.disk.has_room();
        if self.lacks_room {
            self.ticket = rand::random();
        }
    }

    fn await_still_disk(&self) -> Result<()> {
        self.supervisor.report(State::Waiting, "for its disk, which has changed, to stand still");
        let (mut stamp, mut since) = (self.disk.stamp_files(), Instant::now());
        while since.elapsed() < DISK_SETTLING {
            self.supervisor.pause()?;
            if !stamp.is_current() {
                (stamp, since) = (self.disk.stamp_files(), Instant::now());
            }
        }
        Ok(())
    }

    fn read_and_stamp_disk(&self) -> Result<(Contents, Arc<Stamp>)> {
        loop {
            let notes = self.disk.stamp_notes();
            let (contents, files) = (self.read_disk()?, self.disk.stamp_files());
            if notes.is_current() {
                return Ok((contents, files.into()));
            }
            self.exchange.withdraw();
            self.await_still_disk()?;
        }
    }

    fn read_disk(&self) -> Result<Contents> {
        self.supervisor.wait_for("a disk of its own", || {
            self.disk.check_is_ours().inspect_err(|_| self.exchange.withdraw())
        })?;
        let mut contents = self.disk.read(|store| {
            ensure!(self.crashes < CRASHES_MAX, "the daemon keeps crashing on it");
            self.voter.read(store)
        });
        if let Holding::Log(log) = &mut contents.holding {
            log.lacks_room = self.lacks_room;
        }
        // An order to stop cuts the reading short, and a good store would then be reported as lost.
        self.supervisor.check_not_stopped()?;
        Ok(contents)
    }

    /// Returns whether an operator has just accepted a loss.
    fn take_consent(&mut self, reports: &Reports) -> bool {
        let loss = rules::loss_to_accept(&self.supervisor.process.name, reports);
        let loss = loss.filter(|_| !self.disk.is_disposable());
        let Some(members) = loss.filter(|_| consent::take(&self.supervisor.process.run_folder()))
        else {
            return false;
        };
        self.supervisor.note(&format!("an operator has given up the logs of {members:?}"));
        self.given_up = Some(members);
        true
    }

    fn explain(&self, obstacle: &rules::Obstacle) {
        let process = &self.supervisor.process;
        let mut detail = obstacle.to_string();
        let (folder, name) = (process.config.folder.display(), &process.name);
        if let rules::Obstacle::Rivals { holders, .. } = obstacle {
            if holders.contains(name) {
                detail += &format!(
                    ". If {name} took part in the last, this keeps its side's writes and gives up \
                     the other's: contrail cluster accept-loss --dir {folder} {name}"
                );
            }
        } else if obstacle.operator_can_overrule() {
            detail += &format!(
                ". If that cannot be mended, and you accept that the latest acknowledged writes \
                 may be lost: contrail cluster accept-loss --dir {folder} {name}"
            );
        }
        self.supervisor.report(State::Waiting, &detail);
    }

    fn join(
        &mut self,
        step: &Step,
        generation: &Generation,
        counts_from: Position,
        contents: &Contents,
        prepare: impl FnOnce(&Store, Gather<'_>) -> Result<Command>,
    ) -> Result<Started<'a>> {
        // The reports that led here may be old. No new leader can arise once this is published.
        self.exchange.publish(Phase::Joining);
        ensure!(self.next_step(&self.exchange.gather()) == *step, "another member has moved");

        let store = Store { counts_from, ..self.disk.create_empty(generation, contents)? };
        let command = prepare(&store, &|| self.exchange.gather())?;
        let mut daemon = self.start(&store, command)?;
        let is_disposable = contents.holding == Holding::Disposable;
        let joined = self.await_quorum(&mut daemon, "catching up with the others", |reports| {
            rules::all_stopped(reports)
                || rules::is_superseded(generation, reports)
                || is_disposable && discarding::all_stopped(generation, reports)
        });
        if joined.as_ref().is_err_and(|error| error.is::<Crashed>()) && self.disk.has_room() {
            self.voter.crashed_on_copy(&store);
        }
        joined?;
        self.establish(&store)?;
        Ok((daemon, store))
    }

    fn lead(
        &mut self,
        generation: &Generation,
        shown: &Contents,
        seen: &Reports,
    ) -> Result<Started<'a>> {
        let is_disposable = shown.holding == Holding::Disposable;
        let activity = match is_disposable {
            true => "leading an empty etcd, which the nodes will rebuild from the store",
            false => "leading, since no member has a later log",
        };
        // Of two that both think themselves furthest, at least one sees the other's claim.
        let name = &self.supervisor.process.name;
        let leading = |seconds| Phase::Leading { seconds, generation: generation.clone() };
        self.exchange.publish(leading(Seconds::default()));
        let unchanged = |(other, phase)| other == name || seen.get(other) == Some(phase);
        ensure!(self.exchange.gather().iter().all(unchanged), "another member has moved");
        // The wait may have been long, and an operator may have been at the disk meanwhile.
        let contents = self.read_disk()?;
        ensure!(contents.holding == shown.holding, "the disk has changed");

        let found = match &contents.furthest {
            Some(store) => store.clone(),
            None => self.disk.create_empty(generation, &contents)?,
        };
        let store = Store { generation: generation.clone(), ..found.clone() };
        let command = match contents.furthest {
            Some(_) => self.voter.resume(&store)?,
            None => self.voter.found(&store)?,
        };
        let mut daemon = self.start(&found, command)?;
        self.supervisor.report(State::Starting, activity);
        let chosen = self.choose_seconds(&mut daemon, &store, seen, &contents.holding);
        let led = chosen.and_then(|seconds| {
            // Only now: a log that finds no seconds must not outrank those that were given up.
            self.disk.mark_started(&store)?;
            self.exchange.publish(leading(seconds.clone()));
            self.await_quorum(&mut daemon, activity, |reports| {
                rules::seconds_have_left(&seconds, reports)
                    || rules::is_superseded(generation, reports)
                    || is_disposable && discarding::seconds_have_left(&seconds, reports)
            })
        });
        self.crashes += u32::from(led.as_ref().is_err_and(|error| error.is::<Crashed>()));
        led?;
        self.establish(&store)?;
        Ok((daemon, store))
    }

    fn start(&mut self, store: &Store, command: Command) -> Result<Daemon<'a>> {
        self.disk.mark_started(store)?;
        self.ticket = rand::random();
        self.supervisor.spawn(command)
    }

    fn establish(&mut self, store: &Store) -> Result<()> {
        self.disk.establish(store)?;
        (self.patience, self.crashes, self.given_up) = (PATIENCE_FIRST, 0, None);
        self.lacks_room = false;
        self.exchange.publish(Phase::Serving { generation: store.generation.clone() });
        Ok(())
    }

    fn choose_seconds(
        &mut self,
        daemon: &mut Daemon<'_>,
        store: &Store,
        seen: &Reports,
        holding: &Holding,
    ) -> Result<Seconds> {
        let (is_new, start) = match holding {
            Holding::Log(log) => (false, log.position),
            _ => (true, Position::default()),
        };
        let name = &self.supervisor.process.name;
        // A daemon passes through earlier configurations while it replays its log.
        let settling =
            if is_new { Duration::ZERO } else { self.patience / ELECTORATE_SETTLING_DIVISOR };
        let started = Instant::now();
        let (mut electorate, mut since) = (Vec::new(), started);
        loop {
            self.watch(daemon)?;
            self.check_patience(started).context("the daemon does not say who votes")?;
            let current = self.voter.electorate(store).unwrap_or_default();
            if current != electorate {
                (electorate, since) = (current, Instant::now());
            } else if electorate.contains(name) && since.elapsed() > settling {
                break;
            }
        }
        let with_ticket = |other: &String| match seen.get(other)? {
            Some(Phase::Waiting { ticket, .. }) if other != name => Some((other.clone(), *ticket)),
            _ => None,
        };
        let mut named = Vec::from_iter(electorate.iter().filter_map(with_ticket));
        let needed = electorate.len() / 2;
        ensure!(
            named.len() >= needed,
            "a majority of {} must be present; an empty machine may take a lost one's name",
            electorate.join(", ")
        );
        // A new cluster has nothing to lose. Otherwise chance gets round a second that fails.
        if !is_new {
            named.shuffle(&mut rand::rng());
            named.truncate(needed);
        }
        Ok(Seconds { named: named.into_iter().collect(), needed, start })
    }

    /// Returns once the daemon has committed a write. A daemon in a quorum is never stopped.
    fn await_quorum(
        &mut self,
        daemon: &mut Daemon<'_>,
        activity: &str,
        is_hopeless: impl Fn(&Reports) -> bool,
    ) -> Result<()> {
        self.supervisor.report(State::Starting, activity);
        let (mut checked, mut had_quorum) = (Instant::now(), Instant::now());
        while !self.voter.has_joined() || self.guarding == Guarding::Lagging {
            self.watch(daemon)?;
            if checked.elapsed() < QUORUM_CHECK_PERIOD {
                continue;
            }
            if self.voter.has_quorum().unwrap_or(false) {
                self.supervisor.report(State::Starting, &format!("{activity}; in a quorum"));
                had_quorum = Instant::now();
            } else {
                self.supervisor.report(State::Starting, activity);
                ensure!(!is_hopeless(&self.exchange.gather()), "the others have stopped");
                self.check_patience(had_quorum)?;
            }
            checked = Instant::now();
        }
        Ok(())
    }

    fn watch(&self, daemon: &mut Daemon<'_>) -> Result<()> {
        self.exchange.renew();
        daemon.watch()
    }

    fn check_patience(&mut self, since: Instant) -> Result<()> {
        if since.elapsed() > self.patience {
            self.patience = (self.patience * 2).min(PATIENCE_MAX);
            bail!("no quorum formed in time");
        }
        Ok(())
    }

    /// Returns the reason, if the data is disposable and in doubt.
    fn reason_to_discard(&self) -> Option<String> {
        if self.disk.is_disposable() || self.voter.is_disposable() {
            self.disk.mark_disposable();
        }
        self.voter.doubt().filter(|_| self.disk.is_disposable())
    }

    /// Returns, with the daemon stopped, once the members must compare their logs, or have gone on
    /// without this one, or it hangs, or its data is to be discarded.
    fn serve(&mut self, mut daemon: Daemon<'_>, store: &Store) -> Result<()> {
        self.supervisor.report(State::Ready, "");
        let [mut checked, mut had_quorum, mut asked] = [Instant::now(); 3];
        let mut stuck_checks = 0;
        let reason = loop {
            self.watch(&mut daemon)?;
            if checked.elapsed() < QUORUM_CHECK_PERIOD {
                continue;
            }
            let has_quorum = self.voter.has_quorum().ok();
            let is_stuck = match has_quorum {
                Some(claims_one) => claims_one && !self.voter.serves(),
                // A frozen daemon does not answer its peers either, and does no harm.
                None => self.voter.electorate(store).is_ok(),
            };
            stuck_checks = if is_stuck { stuck_checks + 1 } else { 0 };
            // It would go on telling members that rejoin who the voters once were.
            if stuck_checks >= STUCK_CHECKS_MAX
                && self.voter.others_have_quorum(&self.exchange.gather())
            {
                break "since it serves nothing, and the others do";
            }
            match has_quorum {
                Some(true) if !is_stuck => self.supervisor.report(State::Ready, ""),
                Some(false) => self.supervisor.report(State::Waiting, "for a quorum"),
                Some(true) | None => {}
            }
            // A daemon that is frozen may yet wake and restore the quorum.
            let lacks_quorum = has_quorum == Some(false);
            if !lacks_quorum {
                had_quorum = Instant::now();
            }
            if lacks_quorum || asked.elapsed() > GENERATION_CHECK_PERIOD {
                let reports = self.exchange.gather();
                asked = Instant::now();
                if rules::is_superseded(&store.generation, &reports) {
                    break "since the others have gone on without this member";
                }
                if self.learns_of_disposal(&reports) {
                    let time = had_quorum.elapsed();
                    if lacks_quorum && discarding::must_stop(&store.generation, &reports, time) {
                        break "so that a majority can start empty";
                    }
                } else if lacks_quorum
                    && (rules::must_stop(&reports, had_quorum.elapsed())
                        || self.take_consent(&reports))
                {
                    break "so that all members can compare their logs";
                }
            }
            if let Some(reason) = has_quorum.and_then(|_| self.reason_to_discard()) {
                self.supervisor.note(&format!("etcd's data is in doubt: {reason}"));
                break "so that a majority can start empty";
            }
            checked = Instant::now();
        };
        self.supervisor.note(&format!("stopping, {reason}"));
        daemon.check()
    }
}
