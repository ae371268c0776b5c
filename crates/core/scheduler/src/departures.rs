//! The members that a node has lately seen leave.
//!
//! A dead node leaves the list at once, and comes back under another ID. So a new planner can
//! learn only from its clients that a larger worker may be on its way.

use std::collections::BTreeMap;

use crate::{Member, NodeId, tuning::DEPARTURE_REMEMBERED, units::Tick};

#[derive(Debug, Default)]
pub(crate) struct Departures(BTreeMap<NodeId, Departure>);

#[derive(Clone, Copy, Debug)]
pub(crate) struct Departure {
    pub(crate) member: Member,
    pub(crate) at: Tick,
    /// How many members there were with it.
    pub(crate) members_before: usize,
}

impl Departures {
    pub(crate) fn note_change(&mut self, old: &[Member], new: &[Member], now: Tick) {
        for &member in old {
            self.note(Departure { member, at: now, members_before: old.len() });
        }
        new.iter().for_each(|member| _ = self.0.remove(&member.id));
    }

    /// For a dead or silent node. It may have left before this node ever read the list.
    /// One whose successor is listed, as is this node's own predecessor, is not missed.
    pub(crate) fn note_suspect(&mut self, id: NodeId, members: &[Member], now: Tick) {
        if members.iter().all(|member| !member.id.has_name_of(id)) {
            let member = Member { id, cores: 1 };
            self.note(Departure { member, at: now, members_before: members.len() + 1 });
        }
    }

    pub(crate) fn forget_old(&mut self, now: Tick) {
        self.0.retain(|_, departure| now.since(departure.at) < DEPARTURE_REMEMBERED);
    }

    /// Those that `choose` would take if they were still among the members.
    pub(crate) fn missed(
        &self,
        members: &[Member],
        choose: impl Fn(&[Member]) -> Vec<Member>,
    ) -> Vec<Departure> {
        if self.0.is_empty() {
            return Vec::new();
        }
        let departed = self.0.values().map(|departure| departure.member);
        let chosen = choose(&Vec::from_iter(members.iter().copied().chain(departed)));
        chosen.iter().filter_map(|member| self.0.get(&member.id).copied()).collect()
    }

    fn note(&mut self, departure: Departure) {
        self.0.entry(departure.member.id).or_insert(departure);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dead_node_whose_successor_is_a_member_is_not_missed() {
        let id = |name: u64, start: u64| NodeId(name << 48 | start);
        let (members, mut departures) =
            ([Member { id: id(1, 2), cores: 1 }], Departures::default());
        for dead in [id(1, 1), id(2, 1)] {
            departures.note_suspect(dead, &members, Tick::default());
        }
        let missed = departures.missed(&members, <[Member]>::to_vec);
        assert_eq!(Vec::from_iter(missed.iter().map(|one| one.member.id)), [id(2, 1)]);
    }
}
