//! Faults that strike one machine.

use std::fs;
use std::path::PathBuf;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rand::Rng;
use rustix::process::Signal;

use super::{Kind, Nemesis, Target};
use crate::lab::{self, Cut, Machine, Role};

/// Long enough for the others to notice and act, and too short for any lease to run out.
const BRIEF: Duration = Duration::from_secs(3);
/// Longer than a node's lease, and than Ceph waits for a silent daemon.
pub(super) const LASTING: Duration = Duration::from_secs(12);
const SLOW_RUNNING: Duration = Duration::from_millis(20);
const SLOW_STOPPED: Duration = Duration::from_millis(180);
const EXECUTOR_STRIKE_INTERVAL: Duration = Duration::from_millis(150);
const CLOCK_FILE: &str = "clock";

impl<'a> Nemesis<'a> {
    pub(super) fn strike_one(&mut self, kind: Kind, target: Target) -> Result<()> {
        let drawn = self.draw(target);
        let mut candidates = self.lab.with_role(drawn.role);
        // These two need the machine to be prepared before it can be struck.
        if matches!(kind, Kind::OldDisk | Kind::ClockJump) {
            let machine =
                if target == Target::EtcdLeader { self.aim(target, &candidates)? } else { None };
            candidates = vec![machine.unwrap_or(drawn)];
            self.prepare(kind, candidates[0])?;
        }
        let found = self.aim(target, &candidates)?;
        let machine = found.unwrap_or(if candidates.len() == 1 { candidates[0] } else { drawn });
        self.remark = machine.name.clone();
        if found.is_none() {
            self.remark += ", not seen in that part";
        }
        self.awaits_link = matches!(target, Target::Linker | Target::WorkerLink);
        match kind {
            Kind::Kill | Kind::Restart | Kind::Pause | Kind::PausePastLease | Kind::Slow => {
                self.signal(kind, machine)
            }
            Kind::KillExecutors => self.signal_executors(machine, Signal::KILL),
            Kind::CrashExecutors => self.signal_executors(machine, Signal::ILL),
            Kind::PauseExecutors => self.signal_executors(machine, Signal::STOP),
            Kind::EmptyDisk | Kind::OldDisk | Kind::DamagedDisk | Kind::FullDisk => {
                self.spoil_disk(kind, machine)
            }
            Kind::Thin => {
                self.lab.set_thin(machine, true)?;
                self.begin();
                self.hold(LASTING).and(self.lab.set_thin(machine, false))
            }
            Kind::SlowDisk => self.slow_disk(machine),
            Kind::PowerLoss => self.cut_power(&[machine]),
            Kind::ClockJump => self.jump_clock(machine),
            Kind::Isolate
            | Kind::CutLink
            | Kind::Partition
            | Kind::PartitionPeers
            | Kind::PartitionEtcd
            | Kind::PartitionStore
            | Kind::PartitionIncoming
            | Kind::PartitionOutgoing => self.partition(kind, machine),
        }
    }

    /// Takes a copy of a running machine's disk.
    pub(super) fn snapshot(&self, machine: &Machine) -> Result<()> {
        let pids = self.lab.pids(machine)?;
        let stopped = lab::stop_with_children(&pids);
        let outcome = machine.disk.snapshot();
        lab::signal(&stopped, Signal::CONT);
        outcome
    }

    pub(super) fn cut_power(&mut self, machines: &[&Machine]) -> Result<()> {
        let pids = machines
            .iter()
            .map(|machine| self.lab.pids(machine))
            .collect::<Result<Vec<_>>>()?
            .concat();
        lab::signal(&pids, Signal::STOP);
        self.begin();
        let outcome = machines.iter().try_for_each(|machine| machine.disk.cut_power());
        lab::end(&pids, Signal::KILL).and(outcome)?;
        let held = if machines.len() == 1 { self.hold(BRIEF) } else { Ok(()) };
        machines.iter().try_for_each(|machine| machine.disk.restore_power()).and(held)
    }

    fn prepare(&mut self, kind: Kind, machine: &Machine) -> Result<()> {
        if kind == Kind::OldDisk {
            self.snapshot(machine)?;
        } else {
            let (library, clock) = (libfaketime()?, self.trial.join(CLOCK_FILE));
            fs::write(&clock, "+0")?;
            self.lab.kill(&[machine])?;
            let environment = [
                ("LD_PRELOAD", &*library.to_string_lossy()),
                ("FAKETIME_TIMESTAMP_FILE", &*clock.canonicalize()?.to_string_lossy()),
                ("FAKETIME_CACHE_DURATION", "1"),
                ("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
                ("NO_FAKE_STAT", "1"),
            ]
            .map(|(name, value)| (name, value.to_owned()));
            self.lab.begin_start(&[machine], &environment)?;
            self.lab.heal()?;
        }
        self.await_service()
    }

    fn signal(&mut self, kind: Kind, machine: &Machine) -> Result<()> {
        let pids = self.lab.pids(machine)?;
        let daemon = &pids[..pids.len().min(1)];
        self.begin();
        match kind {
            Kind::Kill => lab::end(daemon, Signal::KILL).and_then(|()| self.hold(BRIEF)),
            Kind::Restart => lab::end(daemon, Signal::TERM),
            Kind::Slow => thread::scope(|scope| {
                let holding = scope.spawn(|| self.hold(LASTING));
                while !holding.is_finished() {
                    let stopped = lab::stop_with_children(&pids);
                    sleep(SLOW_STOPPED);
                    lab::signal(&stopped, Signal::CONT);
                    sleep(SLOW_RUNNING);
                }
                holding.join().expect("holding does not panic")
            }),
            _ => {
                let stopped = lab::stop_with_children(&pids);
                sleep(BRIEF);
                let held = if kind == Kind::Pause { Ok(()) } else { self.hold(LASTING - BRIEF) };
                lab::signal(&stopped, Signal::CONT);
                held
            }
        }
    }

    /// The node starts new executors, which get the signal too.
    fn signal_executors(&mut self, machine: &Machine, signal: Signal) -> Result<()> {
        let node = *self.lab.pids(machine)?.first().context("the node is down")?;
        self.begin();
        let held = thread::scope(|scope| {
            let holding = scope.spawn(|| self.hold(BRIEF));
            while !holding.is_finished() {
                lab::signal(&lab::children(node), signal);
                sleep(EXECUTOR_STRIKE_INTERVAL);
            }
            holding.join().expect("holding does not panic")
        });
        lab::signal(&lab::children(node), Signal::CONT);
        held
    }

    /// A fault stays until the cluster has shown that it can do without the machine. Otherwise a
    /// cluster that merely waited for the machine to return would pass.
    fn hold(&self, least: Duration) -> Result<()> {
        let until = Instant::now() + least;
        sleep(BRIEF.min(least));
        self.await_service().context("while the fault lasted")?;
        if self.awaits_link {
            self.await_link().context("while the fault lasted")?;
        }
        sleep(until.saturating_duration_since(Instant::now()));
        Ok(())
    }

    fn spoil_disk(&mut self, kind: Kind, machine: &Machine) -> Result<()> {
        self.begin();
        if kind == Kind::FullDisk {
            machine.disk.fill()?;
            return self.hold(LASTING).and(machine.disk.make_room());
        }
        self.lab.kill(&[machine])?;
        match kind {
            Kind::EmptyDisk => machine.disk.wipe(),
            Kind::OldDisk => machine.disk.roll_back(),
            _ if machine.role != Role::Storage => machine.disk.damage(&mut self.random),
            _ => {
                // Hidden damage would add up over a campaign, so the disk is replaced afterwards.
                machine.disk.damage(&mut self.random)?;
                self.lab.begin_start(&[machine], &[])?;
                sleep(BRIEF);
                self.lab.heal()?;
                self.lab.kill(&[machine])?;
                machine.disk.wipe()
            }
        }
    }

    fn slow_disk(&mut self, machine: &Machine) -> Result<()> {
        self.begin();
        thread::scope(|scope| {
            let holding = scope.spawn(|| self.hold(LASTING));
            while !holding.is_finished() {
                machine.disk.stall(BRIEF)?;
                sleep(SLOW_RUNNING);
            }
            holding.join().expect("holding does not panic")
        })
    }

    fn jump_clock(&mut self, machine: &Machine) -> Result<()> {
        let offset = if self.random.random() { "+1h" } else { "-1h" };
        self.remark += &format!(", {offset}");
        self.begin();
        for (offset, lasts) in [(offset, LASTING), ("+0", BRIEF)] {
            let draft = self.trial.join(CLOCK_FILE).with_extension("draft");
            fs::write(&draft, offset)?;
            fs::rename(draft, self.trial.join(CLOCK_FILE))?;
            self.hold(lasts)?;
        }
        self.lab.kill(&[machine])
    }

    fn partition(&mut self, kind: Kind, machine: &Machine) -> Result<()> {
        let role = match kind {
            Kind::PartitionPeers | Kind::CutLink => Some(machine.role),
            Kind::PartitionEtcd => Some(Role::Etcd),
            Kind::PartitionStore => Some(Role::Gateway),
            _ => None,
        };
        let is_cut = |other: &&Machine| {
            other.name != machine.name && role.is_none_or(|role| other.role == role)
        };
        let mut others: Vec<_> =
            self.lab.machines.iter().filter(is_cut).map(|other| other.address.clone()).collect();
        if kind == Kind::CutLink {
            others = vec![others.swap_remove(self.random.random_range(0..others.len()))];
        }
        others.extend((kind == Kind::Isolate).then(|| self.lab.client_address()));
        let cut = match kind {
            Kind::PartitionIncoming => Cut::Incoming,
            Kind::PartitionOutgoing => Cut::Outgoing,
            _ => Cut::Both,
        };
        self.lab.cut(machine, cut, &others)?;
        self.begin();
        self.hold(LASTING).and(self.lab.cut(machine, cut, &[]))
    }
}

fn libfaketime() -> Result<PathBuf> {
    let path = format!("/usr/lib/{}-linux-gnu/faketime/libfaketimeMT.so.1", std::env::consts::ARCH);
    PathBuf::from(path).canonicalize().context("a clock jump needs the package libfaketime")
}
