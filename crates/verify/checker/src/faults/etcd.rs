//! Faults that take etcd's data away, or make it wrong. The nodes must rebuild all of it from the store.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;

use super::{Loss, Nemesis, Target};
use crate::lab::{Machine, Role};

/// Long enough for every client to get something acknowledged.
const WORK: Duration = Duration::from_secs(5);

impl Nemesis<'_> {
    /// With `and_node`, a coordinator and its disk are lost at the same moment.
    pub(super) fn harm_etcd(&mut self, loss: Loss, and_node: bool) -> Result<()> {
        let members = self.lab.with_role(Role::Etcd);
        let leader = self.aim(Target::EtcdLeader, &members)?.unwrap_or(members[0]);
        match loss {
            Loss::Empty => {}
            Loss::RollBack => {
                members.iter().try_for_each(|member| self.snapshot(member))?;
                self.lab.heal()?;
                sleep(WORK);
            }
            Loss::FlipBits => self.let_another_copy_damage(leader, &members)?,
        }
        let nodes = self.lab.with_role(Role::Node);
        let coordinator = self.aim(Target::Coordinator, &nodes)?.unwrap_or(nodes[0]);
        let node = Vec::from_iter(and_node.then_some(coordinator));
        self.remark = format!("{} led", leader.name);
        self.begin();
        self.lab.kill(&[&members[..], &node].concat())?;
        node.iter().try_for_each(|node| node.disk.wipe())?;
        match loss {
            Loss::Empty => members.iter().try_for_each(|member| member.disk.wipe()),
            Loss::RollBack => self.lab.roll_etcd_back(),
            Loss::FlipBits => leader.disk.flip_bits(&mut self.random),
        }
    }

    /// The leader runs on with damaged files, and another member rejoins.
    fn let_another_copy_damage(&mut self, leader: &Machine, members: &[&Machine]) -> Result<()> {
        self.begin();
        leader.disk.flip_bits(&mut self.random)?;
        sleep(WORK);
        let other = members.iter().find(|member| member.name != leader.name).expect("three vote");
        self.lab.kill(&[other])?;
        self.lab.heal()?;
        self.await_service()?;
        self.lab.heal()
    }
}
