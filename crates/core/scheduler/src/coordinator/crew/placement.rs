//! Finding new workers for epochs.

use std::collections::BTreeMap;

use super::{Crew, FIRST_SHUNNING, Gather, LONGEST_SHUNNING, Link};
use crate::{
    Member, NodeId,
    message::{Duty, EpochStatus},
    peer::Context,
};

impl Crew {
    /// Spreads the epochs of lost workers, one at a time, over whoever has least to do.
    pub(super) fn replace(&mut self, lost: &[NodeId], gather: &mut Gather, context: &mut Context) {
        if lost.is_empty() {
            return;
        }
        for node in lost {
            self.workers.remove(node);
            let ticks = self.shunned.get(node).map_or(FIRST_SHUNNING, |before| 2 * before.1);
            self.shunned.insert(*node, (context.now, ticks.min(LONGEST_SHUNNING)));
        }
        self.scatter(lost, gather, context);
        let mut backlogs = self.backlogs();
        for index in 0..self.epochs.len() {
            if lost.contains(&self.epochs[index].worker) {
                // If it killed this node too, the count of its victims would be lost.
                let spared = (!self.epochs[index].victims.is_empty()).then_some(context.id);
                let worker = self.least_loaded(spared, &backlogs, context);
                *backlogs.entry(worker).or_default() += self.epochs[index].span.len();
                self.give(index, worker, context);
            }
        }
    }

    pub(super) fn give(&mut self, index: usize, worker: NodeId, context: &mut Context) {
        let epoch = &mut self.epochs[index];
        let before = std::mem::replace(&mut epoch.worker, worker);
        (epoch.attempt, epoch.status) = (epoch.attempt + 1, EpochStatus::default());
        epoch.reused.get_or_insert(false);
        self.moves += 1;
        let link = self.workers.entry(worker).or_insert_with(|| Link::new(context));
        (link.outlook.idle_cores, link.outlook_from) = (0, context.next_number());
        let nearby = self.epochs.iter().take(index + 2).skip(index.saturating_sub(1));
        for node in nearby.map(|epoch| epoch.worker).chain([before]) {
            self.workers.entry(node).and_modify(|link| link.stale = true);
        }
    }

    /// The instructions that each worker has yet to replay for this query.
    pub(super) fn backlogs(&self) -> BTreeMap<NodeId, u64> {
        let mut backlogs = BTreeMap::new();
        for epoch in self.epochs.iter().filter(|epoch| epoch.duty != Duty::Rest) {
            *backlogs.entry(epoch.worker).or_default() += epoch.span.len() - epoch.replayed();
        }
        backlogs
    }

    pub(super) fn least_loaded(
        &self,
        avoid: Option<NodeId>,
        backlogs: &BTreeMap<NodeId, u64>,
        context: &Context,
    ) -> NodeId {
        let is_trusted =
            |member: &&Member| Some(member.id) != avoid && self.is_trusted(member.id, context);
        let load = |member: &&Member| {
            let backlog = backlogs.get(&member.id).unwrap_or(&0) / u64::from(member.cores);
            (self.unfit.contains(&member.id), backlog)
        };
        let is_member = |spare: &&Member| context.members.contains(spare);
        let known = self.spares.iter().filter(is_member).filter(is_trusted).min_by_key(load);
        let anyone = || context.members.iter().filter(is_trusted).min_by_key(load);
        known.or_else(anyone).map_or(context.id, |member| member.id)
    }

    pub(super) fn is_trusted(&self, node: NodeId, context: &Context) -> bool {
        !context.doubted.contains(&node)
            && !self.missing.contains_key(&node)
            && self.shunned.get(&node).is_none_or(|&(at, ticks)| context.now.since(at) >= ticks)
    }
}
