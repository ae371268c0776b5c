//! The rejoin guard, for etcd members and Ceph monitors alike.
//!
//! Both vote from whatever disk they find. Two members that missed a write are a majority, so one
//! member on an old disk can erase what was acknowledged. Nothing on a disk can show that it is
//! old, and so the guard distrusts every start. A member starts in one of three ways only:
//!
//! - **Rejoin.** The others commit something without it, so they hold all that was acknowledged.
//!   It starts on an empty store, and votes once it has caught up.
//! - **Lead.** There is no quorum, every member has stopped and shown how far its log goes, and
//!   this one goes furthest. It alone starts on the store that it has.
//! - **Second.** The leader needs votes, and names just enough members to make a majority with
//!   it. They start on empty stores. Being a minority, they can elect nobody without it.
//!
//! Agreement itself is left to etcd and Ceph. The guards only tell each other where they stand
//! ([`report`]), and each decides for itself ([`rules`]). A member's earlier store is kept, and
//! speaks for it, until the new one is part of a quorum ([`disk`]).

mod disk;
mod report;
mod rules;

use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rand::seq::SliceRandom;

use self::disk::Disk;
use self::report::{Exchange, Holding};
pub(crate) use self::report::{Phase, Position, Reports};
use self::rules::Step;
use crate::process::{Order, State};
use crate::supervisor::{Crashed, Daemon, Ended, Guarding, POLL, Stopped, Supervisor};

/// How long the first attempt to start may take. Running out doubles it, for large stores.
const PATIENCE_FIRST: Duration = Duration::from_secs(20);
const PATIENCE_MAX: Duration = Duration::from_secs(1280);
/// The pause after a failed attempt doubles up to this, since each attempt disturbs the others.
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(4);
/// A store on which the daemon crashes this often counts as damaged.
const CRASHES_MAX: u32 = 2;
const LOST_REREAD_PERIOD: Duration = Duration::from_secs(5);
const ELECTORATE_SETTLING: Duration = Duration::from_millis(500);
/// How often a serving member looks whether it still has a quorum.
const QUORUM_CHECK_PERIOD: Duration = Duration::from_secs(1);

/// What the guard needs from etcd, or from Ceph's monitors.
pub(crate) trait Voter {
    /// How far the log of a stopped member goes.
    fn position(&self, store: &Path) -> Result<Position>;
    /// Whether the other members can commit without this one.
    fn others_have_quorum(&self, reports: &Reports) -> bool;
    /// Prepares an empty store as the first of a new cluster.
    fn found(&self, store: &Path) -> Result<Command>;
    fn resume(&self, store: &Path) -> Result<Command>;
    /// Prepares an empty store that takes this member's vote in the configuration of `leader`.
    fn second(&self, store: &Path, leader: &str) -> Result<Command>;
    /// Prepares an empty store that will vote only when it has caught up.
    fn rejoin(&self, store: &Path, reports: &Reports) -> Result<Command>;
    /// The members with a vote, as the daemon that runs on `store` sees it.
    fn electorate(&self, store: &Path) -> Result<Vec<String>>;
    /// Whether the daemon that was just started has caught up and votes. If it needs help to get
    /// there, this takes the next step.
    fn has_joined(&self) -> bool;
    /// Whether the running daemon is part of a quorum. Fails if it does not answer.
    fn has_quorum(&self) -> Result<bool>;
}

struct Guard<'a, V> {
    supervisor: &'a Supervisor,
    voter: &'a V,
    disk: Disk,
    exchange: Exchange,
    patience: Duration,
    crashes: u32,
}

pub(crate) fn supervise(supervisor: &Supervisor, voter: &impl Voter, guarding: Guarding) -> Ended {
    let (disk, exchange) = (Disk::new(&supervisor.process), Exchange::open(&supervisor.process)?);
    let mut guard =
        Guard { supervisor, voter, disk, exchange, patience: PATIENCE_FIRST, crashes: 0 };
    supervisor.process.withdraw(Order::AcceptLoss);
    // A member with no store cannot start by itself, so even then the guard must make one.
    if let Some(store) = guard.disk.current().filter(|_| guarding == Guarding::Off) {
        supervisor.note("THE REJOIN GUARD IS OFF: acknowledged writes can be lost");
        let mut daemon = supervisor.spawn(voter.resume(&store.folder)?)?;
        guard.exchange.publish(Phase::Serving { generation: store.generation });
        daemon.wait_until(|| voter.has_quorum()?.then_some(()).context("no quorum"))?;
        return daemon.serve();
    }
    let mut pause = Duration::ZERO;
    loop {
        pause = match guard.wait_and_start(pause) {
            Ok(daemon) => guard.serve(daemon).map(|()| Duration::ZERO)?,
            Err(error) if error.is::<Stopped>() => return Err(error),
            Err(error) => {
                supervisor.report(State::Waiting, &format!("to try again: {error:#}"));
                (pause * 2).clamp(POLL, RETRY_PAUSE_MAX)
            }
        };
    }
}

impl<'a, V: Voter> Guard<'a, V> {
    fn wait_and_start(&mut self, pause: Duration) -> Result<Daemon<'a>> {
        let (process, voter) = (&self.supervisor.process, self.voter);
        let (mut holding, mut read) = (self.holding(), Instant::now());
        self.supervisor.note(&format!("the disk holds: {holding:?}"));
        let not_before = Instant::now() + pause;
        loop {
            let accepts_loss = process.has(Order::AcceptLoss);
            self.exchange.publish(Phase::Waiting { holding: holding.clone(), accepts_loss });
            if Instant::now() < not_before {
                self.supervisor.pause()?;
                continue;
            }
            let reports = self.exchange.gather();
            match rules::next_step(&process.name, &reports) {
                Step::Rejoin { generation } if self.voter.others_have_quorum(&reports) => {
                    return self.join(generation, |store| voter.rejoin(store, &reports));
                }
                Step::Rejoin { .. } => self.explain(&rules::obstacle(&reports)),
                Step::Second { leader, generation } => {
                    return self.join(generation, |store| voter.second(store, &leader));
                }
                Step::Lead { generation } => return self.lead(generation, &holding, &reports),
                Step::Wait(obstacle) => self.explain(&obstacle),
            }
            // A store that could not be read or run may only have been on a full disk.
            if matches!(holding, Holding::Lost { .. }) && read.elapsed() > LOST_REREAD_PERIOD {
                if matches!(rules::obstacle(&reports), rules::Obstacle::Lost(_)) {
                    self.crashes = 0;
                }
                (holding, read) = (self.holding(), Instant::now());
            }
            self.supervisor.pause()?;
        }
    }

    fn holding(&self) -> Holding {
        self.disk.holding(|store| {
            ensure!(self.crashes < CRASHES_MAX, "the daemon keeps crashing on it");
            self.voter.position(store)
        })
    }

    fn explain(&self, obstacle: &rules::Obstacle) {
        let process = &self.supervisor.process;
        let mut detail = obstacle.to_string();
        if obstacle.operator_can_overrule() {
            let (folder, name) = (process.config.folder.display(), &process.name);
            detail += &format!(
                ". If that cannot be mended, and you accept that the latest acknowledged writes \
                 may be lost: contrail cluster accept-loss --dir {folder} {name}"
            );
        }
        self.supervisor.report(State::Waiting, &detail);
    }

    fn join(
        &mut self,
        generation: u32,
        prepare: impl FnOnce(&Path) -> Result<Command>,
    ) -> Result<Daemon<'a>> {
        self.exchange.publish(Phase::Joining);
        let store = self.disk.create_empty(generation)?;
        let mut daemon = self.supervisor.spawn(prepare(&store.folder)?)?;
        self.supervisor.report(State::Starting, "catching up with the others");
        self.await_quorum(&mut daemon)?;
        self.disk.adopt(&store)?;
        self.exchange.publish(Phase::Serving { generation });
        Ok(daemon)
    }

    fn lead(&mut self, generation: u32, shown: &Holding, seen: &Reports) -> Result<Daemon<'a>> {
        // Of two that both think themselves furthest, at least one sees the other's claim.
        let name = &self.supervisor.process.name;
        self.exchange.publish(Phase::Leading { seconds: Vec::new(), generation });
        let unchanged = |(other, phase)| other == name || seen.get(other) == Some(phase);
        ensure!(self.exchange.gather().iter().all(unchanged), "another member has moved");
        // The wait may have been long, and an operator may have been at the disk meanwhile.
        ensure!(self.holding() == *shown, "the disk has changed");

        let is_new = !matches!(shown, Holding::Log { .. });
        let (store, command) = if is_new {
            let store = self.disk.create_empty(generation)?;
            let command = self.voter.found(&store.folder)?;
            (store, command)
        } else {
            let store = self.disk.current().context("the store has vanished")?;
            let command = self.voter.resume(&store.folder)?;
            (disk::Store { generation, ..store }, command)
        };
        let mut daemon = self.supervisor.spawn(command)?;
        self.supervisor.report(State::Starting, "leading, since no member has a later log");
        let led =
            self.choose_seconds(&mut daemon, &store.folder, seen, is_new).and_then(|seconds| {
                self.exchange.publish(Phase::Leading { seconds, generation });
                self.await_quorum(&mut daemon)
            });
        self.crashes += u32::from(led.as_ref().is_err_and(|error| error.is::<Crashed>()));
        led?;
        self.disk.adopt(&store)?;
        self.exchange.publish(Phase::Serving { generation });
        Ok(daemon)
    }

    fn choose_seconds(
        &self,
        daemon: &mut Daemon<'_>,
        store: &Path,
        seen: &Reports,
        is_new: bool,
    ) -> Result<Vec<String>> {
        // A daemon passes through earlier configurations while it replays its log.
        let settling = if is_new { Duration::ZERO } else { ELECTORATE_SETTLING };
        let deadline = Instant::now() + self.patience;
        let (mut electorate, mut since) = (Vec::new(), Instant::now());
        loop {
            daemon.watch()?;
            ensure!(Instant::now() < deadline, "the daemon does not say who votes");
            let current = self.voter.electorate(store).unwrap_or_default();
            if current != electorate {
                (electorate, since) = (current, Instant::now());
            } else if electorate.contains(&self.supervisor.process.name)
                && since.elapsed() > settling
            {
                break;
            }
        }
        let is_present = |name: &&String| seen.get(*name).is_some_and(Option::is_some);
        let others = electorate.iter().filter(|name| **name != self.supervisor.process.name);
        let mut seconds: Vec<_> = others.filter(is_present).cloned().collect();
        let needed = electorate.len() / 2;
        ensure!(
            seconds.len() >= needed,
            "a majority of {} must be present; an empty machine may take a lost one's name",
            electorate.join(", ")
        );
        // A new cluster has nothing to lose. Otherwise chance gets round a second that fails.
        if !is_new {
            seconds.shuffle(&mut rand::rng());
            seconds.truncate(needed);
        }
        Ok(seconds)
    }

    fn await_quorum(&mut self, daemon: &mut Daemon<'_>) -> Result<()> {
        let deadline = Instant::now() + self.patience;
        let mut checked = Instant::now();
        while !self.voter.has_joined() {
            daemon.watch()?;
            if checked.elapsed() > QUORUM_CHECK_PERIOD {
                ensure!(!rules::all_stopped(&self.exchange.gather()), "the others have stopped");
                checked = Instant::now();
            }
            if Instant::now() > deadline {
                self.patience = (self.patience * 2).min(PATIENCE_MAX);
                bail!("no quorum formed in time");
            }
        }
        (self.patience, self.crashes) = (PATIENCE_FIRST, 0);
        Ok(())
    }

    /// Returns, with the daemon stopped, once the members must compare their logs.
    fn serve(&self, mut daemon: Daemon<'_>) -> Result<()> {
        self.supervisor.process.withdraw(Order::AcceptLoss);
        self.supervisor.report(State::Ready, "");
        let (mut checked, mut had_quorum) = (Instant::now(), Instant::now());
        loop {
            daemon.watch()?;
            if checked.elapsed() < QUORUM_CHECK_PERIOD {
                continue;
            }
            match self.voter.has_quorum() {
                Ok(false) => {
                    self.supervisor.report(State::Waiting, "for a quorum");
                    if rules::must_stop(&self.exchange.gather(), had_quorum.elapsed()) {
                        self.supervisor
                            .note("stopping, so that all members can compare their logs");
                        return daemon.check();
                    }
                }
                Ok(true) => {
                    self.supervisor.report(State::Ready, "");
                    had_quorum = Instant::now();
                }
                // A daemon that is frozen may yet wake and restore the quorum.
                Err(_) => had_quorum = Instant::now(),
            }
            checked = Instant::now();
        }
    }
}
