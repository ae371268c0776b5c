//! Faults that strike several machines. A query may fail under them, but nothing saved may be lost.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use contrail_launcher::testing::await_stop;
use rand::seq::SliceRandom;
use rustix::process::Signal;

use super::single::LASTING;
use super::{Disaster, Nemesis};
use crate::history;
use crate::lab::{self, Machine, Role};

/// Long enough for Ceph to give up waiting for a host, and to go on without it.
const LATENESS: Duration = Duration::from_secs(60);

impl<'a> Nemesis<'a> {
    pub(super) fn strike_several(&mut self, disaster: Disaster) -> Result<()> {
        let storage = self.shuffled(Role::Storage);
        match disaster {
            Disaster::Blackout => self.cut_power(&self.lab.machines.iter().collect::<Vec<_>>()),
            Disaster::DestroyTwo => self.destroy(&storage[..2]),
            Disaster::DestroyTwoOfThree => {
                // The recording then has three copies at most, and one survives only if it has three.
                self.begin();
                self.lab.kill(&storage[..2])?;
                self.await_upload_within(LASTING * 2);
                self.destroy(&storage[2..4])
            }
            Disaster::TooFewStorage => {
                self.lab.kill(&storage[..3])?;
                self.begin();
                sleep(LASTING);
                Ok(())
            }
            Disaster::NoQuorum => {
                let members = self.shuffled(Role::Etcd);
                let pids = [self.lab.pids(members[0])?, self.lab.pids(members[1])?].concat();
                lab::signal(&pids, Signal::STOP);
                pids.iter().try_for_each(|pid| await_stop(pid.as_raw_pid().unsigned_abs()))?;
                self.begin();
                sleep(LASTING / 2);
                self.lifted = Some(history::now());
                lab::signal(&pids, Signal::CONT);
                Ok(())
            }
            Disaster::EtcdAmnesia => self.amnesia(Role::Etcd),
            Disaster::MonitorAmnesia => self.amnesia(Role::Monitor),
            Disaster::OldStorageAfterBlackout => self.bring_back_old_storage(&storage),
            Disaster::ReadErrors => self.fail_reads(&storage),
            Disaster::BadSectors => self.spoil_sectors(&storage),
        }
    }

    /// The old disk was there for some uploads and has forgotten them, and the absent one missed them.
    /// If those two are believed, the recordings are gone.
    fn bring_back_old_storage(&mut self, storage: &[&Machine]) -> Result<()> {
        let &[forgetful, absent, prompt, ref late @ ..] = storage else {
            unreachable!("five store")
        };
        self.remark = format!("{} is absent, {} forgets", absent.name, forgetful.name);
        self.snapshot(forgetful)?;
        self.lab.heal()?;
        self.begin();
        self.lab.kill(&[absent])?;
        sleep(LASTING);
        self.await_service()?;
        self.lab.kill(&[&[forgetful, prompt], late].concat())?;
        forgetful.disk.roll_back()?;
        self.lab.begin_start(&[forgetful, absent, prompt], &[])?;
        sleep(LATENESS);
        Ok(())
    }

    fn destroy(&mut self, machines: &[&Machine]) -> Result<()> {
        self.await_upload_within(LASTING);
        self.begin();
        self.lab.kill(machines)?;
        machines.iter().try_for_each(|machine| machine.disk.wipe())
    }

    /// Two members acknowledge writes that the third misses. Then one of the two goes down, and
    /// the other comes back with an old disk. If that one votes, the writes are gone.
    fn amnesia(&mut self, role: Role) -> Result<()> {
        let [absent, forgetful, witness] = self.shuffled(role)[..] else {
            unreachable!("three vote")
        };
        self.remark = format!("{} is absent, {} forgets", absent.name, forgetful.name);
        self.snapshot(forgetful)?;
        self.begin();
        self.lab.kill(&[absent])?;
        self.await_service()?;
        self.lab.kill(&[forgetful, witness])?;
        forgetful.disk.roll_back()?;
        self.lab.begin_start(&[absent, forgetful], &[])?;
        sleep(LASTING / 2);
        Ok(())
    }

    fn shuffled(&mut self, role: Role) -> Vec<&'a Machine> {
        let mut machines = self.lab.with_role(role);
        machines.shuffle(&mut self.random);
        machines
    }
}
