//! How a member trades its vote for a learner's place, without making the quorum too small.
//!
//! Of five members, three voters would acknowledge a write on two disks, and two that were given
//! up could go on by themselves. So only one member at a time gives up its vote: the one that holds
//! etcd's single place for a learner. It first gives back the votes of rejoins that were cut short.

use anyhow::{Result, ensure};

use super::client::{Connection, Listed};
use super::{Member, peer_ports, peer_url};
use crate::cluster_file::{ETCD_PEER_PORTS, Host, Role};
use crate::guard::{Gather, Phase};

impl Member<'_> {
    /// Returns the members as they then are.
    pub(super) fn become_learner(
        &self,
        sponsor: &Connection<'_>,
        gather: Gather<'_>,
    ) -> Result<Vec<Listed>> {
        let earlier = sponsor.members()?;
        for learner in earlier.iter().filter(|member| member.is_learner) {
            self.remove_if_abandoned(learner, sponsor, gather)?;
        }
        let mut members = sponsor.add_learner(&self.next_url(self.process.host(), &earlier))?;
        if self.voter_named(&self.process.name, &members).is_none() {
            return Ok(members);
        }
        for host in self.hosts() {
            let has_vote = self.voter_named(&host.process_name(Role::Etcd), &members).is_some();
            if !has_vote && !self.has_vote_to_spare(&members) {
                // No daemon casts this vote, unless that member is called as a second.
                members = sponsor.add_voter(&self.next_url(host, &earlier))?;
            }
        }
        match self.voter_named(&self.process.name, &members) {
            Some(own) => sponsor.remove(own),
            None => Ok(members),
        }
    }

    fn has_vote_to_spare(&self, members: &[Listed]) -> bool {
        members.iter().filter(|member| !member.is_learner).count()
            > voters_min(self.hosts().count())
    }

    fn remove_if_abandoned(
        &self,
        learner: &Listed,
        sponsor: &Connection<'_>,
        gather: Gather<'_>,
    ) -> Result<()> {
        let (name, _) = self.identify(learner)?;
        if name != self.process.name {
            // Reports from before the listing could miss a rejoin that has just begun, and those
            // from after it one that has just ended.
            let mut reports = gather();
            let phase = reports.remove(&name).flatten();
            ensure!(sponsor.has_quorum(), "the others have lost their quorum");
            let members = sponsor.members()?;
            let is_left = members.iter().any(|it| it.id == learner.id && it.is_learner);
            ensure!(is_left && phase != Some(Phase::Joining), "{name} is catching up first");
            // It may only be frozen, and give up its vote when it wakes. So that is done for it now, while it
            // holds the place, unless it has other votes to give back first, or the quorum needs its own.
            if let Some(vote) = self.voter_named(&name, &members).filter(|_| phase.is_none()) {
                let serving =
                    reports.values().filter(|it| matches!(it, Some(Phase::Serving { .. })));
                ensure!(serving.count() * 2 > self.hosts().count(), "too few members answer");
                ensure!(
                    self.has_vote_to_spare(&members),
                    "{name} fell silent while it rejoined: start it, if only on an empty machine"
                );
                sponsor.remove(vote)?;
            }
        }
        sponsor.remove(learner).map(drop)
    }

    /// Etcd 3.4.23 accepts messages that were meant for an earlier incarnation, so the next has
    /// another port. A learner beside a voter has never run, and does not count.
    fn next_url(&self, host: &Host, members: &[Listed]) -> String {
        let (ports, name) = (peer_ports(host), host.process_name(Role::Etcd));
        let incarnations = members.iter().filter_map(|member| {
            let (_, port) = self.identify(member).ok().filter(|(it, _)| *it == name)?;
            Some((member.is_learner, port))
        });
        let port = match incarnations.min() {
            Some((_, last)) => ports.start + (last - ports.start + 1) % ETCD_PEER_PORTS,
            None => rand::random_range(ports),
        };
        peer_url(host, port)
    }
}

/// The fewest voters whose majority is at least half of all `members`.
fn voters_min(members: usize) -> usize {
    2 * (members.div_ceil(2) - 1)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::process::State;
    use crate::site::holds_within;
    use crate::testing::TestCluster;

    const PATIENCE: Duration = Duration::from_secs(240);

    /// Leaves a founder as a rejoin does that ends after its first step.
    fn add_learner_beside_vote(cluster: &TestCluster, name: &str) {
        let host = format!("https://{}:", cluster.etcd_address(name).unwrap().ip());
        let client = cluster.etcd_client().unwrap();
        let add = |other: &Connection<'_>| {
            let members = other.members()?;
            let mut urls = members.iter().flat_map(|member| &member.urls);
            let port: u16 = urls.find_map(|url| url.strip_prefix(&host)).unwrap().parse()?;
            other.add_learner(&format!("{host}{}", port + 1))
        };
        let has_learner = |members: Vec<Listed>| members.iter().any(|member| member.is_learner);
        assert!(holds_within(PATIENCE, || {
            let _ = client.on_any(add);
            client.on_any(|other| other.members()).is_ok_and(has_learner)
        }));
    }

    /// Whether `etcd-4` gets back in, while `etcd-3` is dead with a learner beside its vote.
    fn rejoins_beside_a_dead_learner(cluster: &TestCluster) -> bool {
        add_learner_beside_vote(cluster, "etcd-3");
        cluster.begin_start("etcd-4").unwrap();
        let mut is_ready = false;
        assert!(holds_within(PATIENCE, || {
            let status = cluster.status("etcd-4").unwrap();
            is_ready = status.state == State::Ready;
            is_ready || status.detail.contains("etcd-3 fell silent")
        }));
        is_ready
    }

    fn five_with_two_dead() -> TestCluster {
        let cluster = TestCluster::five(Role::Etcd).unwrap();
        ["etcd-3", "etcd-4"].iter().for_each(|name| cluster.kill(name).unwrap());
        cluster
    }

    #[test]
    fn a_member_that_may_yet_give_up_its_vote_loses_it_before_the_learners_place() {
        let cluster = five_with_two_dead();
        let members = || cluster.etcd_client()?.on_any(|other| other.members());
        let mut founders = Vec::new();
        assert!(holds_within(PATIENCE, || members().map(|all| founders = all).is_ok()));
        let dead = format!("https://{}:", cluster.etcd_address("etcd-3").unwrap().ip());
        let vote = founders.iter().find(|it| it.urls[0].starts_with(&dead)).unwrap().id;
        assert!(rejoins_beside_a_dead_learner(&cluster));
        let is_gone = |members: Vec<Listed>| members.iter().all(|it| it.id != vote);
        assert!(holds_within(PATIENCE, || members().is_ok_and(is_gone)));
        cluster.start_roles(&[Role::Etcd]).unwrap();
    }

    #[test]
    fn a_member_whose_rejoin_was_cut_short_gets_back_in_beside_another_such() {
        let cluster = five_with_two_dead();
        assert!(holds_within(PATIENCE, || cluster.etcd_remove("etcd-4").is_ok()));
        let has_rejoined = rejoins_beside_a_dead_learner(&cluster);
        contrail_testkit::open_bug("A3", "it waits", || assert!(has_rejoined, "it waits"));
        cluster.start_roles(&[Role::Etcd]).unwrap();
    }

    #[test]
    fn a_log_with_a_learner_beside_a_vote_can_lead() {
        let cluster = TestCluster::etcd(0).unwrap();
        cluster.kill("etcd-2").unwrap();
        add_learner_beside_vote(&cluster, "etcd-2");
        assert!(holds_within(PATIENCE, || cluster.etcd_put("key", "saved").is_ok()));
        cluster.kill_all().unwrap();
        cluster.start_roles(&[Role::Etcd]).unwrap();
        assert!(holds_within(PATIENCE, || matches!(cluster.etcd_get("key"), Ok(Some(_)))));
    }
}
