//! Which node is to blame when files do not get from one to another.
//!
//! One failure says little, since the holder may only be busy, so the transfer is tried again. If a pair goes on
//! failing, one of the two is left out: the one that has failed with more nodes. So a node that is cut off, or
//! that cannot serve its readers, costs only itself. Any partition ends with workers that reach each other.

use std::collections::BTreeMap;

use super::Planner;
use crate::{
    NodeId,
    context::Context,
    tuning::{EXCLUSION_MAX, FAULTS_REMEMBERED, FIRST_EXCLUSION, TRANSFER_RETRIED_FOR},
    units::Tick,
};

#[derive(Debug, Default)]
pub(super) struct Transfers {
    /// For each pair of nodes, the lower first, its first and its latest failure.
    failed: BTreeMap<[NodeId; 2], [Tick; 2]>,
    /// A client on the planner's node has failed to fetch text, which may therefore have to be made here.
    needs_own_worker: bool,
}

impl Transfers {
    /// Returns whether the pair has been failing for longer than a retry takes.
    fn note(&mut self, mut pair: [NodeId; 2], now: Tick) -> bool {
        pair.sort();
        self.failed.retain(|_, [_, latest]| now.since(*latest) < FAULTS_REMEMBERED);
        let [first, latest] = self.failed.entry(pair).or_insert([now; 2]);
        *latest = now;
        now.since(*first) >= TRANSFER_RETRIED_FOR
    }

    fn partners_of(&self, node: NodeId) -> usize {
        self.failed.keys().filter(|pair| pair.contains(&node)).count()
    }
}

impl Planner {
    /// A task at `reader` could not fetch a file from `holder`.
    pub(super) fn blame_transfer(&mut self, [reader, holder]: [NodeId; 2], context: &mut Context) {
        let is_lasting = self.transfers.note([reader, holder], context.now);
        if !is_lasting || !self.workers.is_live(reader) || !self.workers.is_live(holder) {
            return;
        }
        let guilt = |node: NodeId| {
            let is_own = node == context.id;
            let is_spared = is_own && self.transfers.needs_own_worker;
            (!is_spared, self.transfers.partners_of(node), !is_own, node == holder)
        };
        let [culprit, other] =
            if guilt(reader) > guilt(holder) { [reader, holder] } else { [holder, reader] };
        self.exclude(culprit, other, context);
    }

    /// The client cannot be left out, so the holder is. A client that keeps failing turns to its own node.
    pub(super) fn blame_delivery(&mut self, [client, holder]: [NodeId; 2], context: &mut Context) {
        self.transfers.note([client, holder], context.now);
        if client == context.id {
            self.transfers.needs_own_worker = true;
            self.workers.view(client).excluded_until = context.now;
        }
        if holder != context.id && self.workers.is_live(holder) {
            self.exclude(holder, client, context);
        }
    }

    /// Leaves the worker out, for longer than the last time if that was lately. If the `other` end had
    /// to be spared, its record counts too: should it be the one that is cut off, it is soon alone.
    fn exclude(&mut self, worker: NodeId, other: NodeId, context: &mut Context) {
        let spared = (other == context.id && self.transfers.needs_own_worker).then_some(other);
        let mut doublings = 0;
        for id in [worker].into_iter().chain(spared) {
            let view = self.workers.view(id);
            if context.now.since(view.blamed_at.max(view.excluded_until)) >= FAULTS_REMEMBERED {
                view.exclusions = 0;
            }
            doublings = view.exclusions.clamp(doublings, u32::BITS);
            (view.exclusions, view.blamed_at) = (view.exclusions + 1, context.now);
        }
        // It takes a retry to find such a worker out, so it must stay away for longer than that. Each return also
        // costs all that it is given meanwhile, so its time grows eightfold.
        let ticks = FIRST_EXCLUSION << (3 * doublings.min(u8::BITS));
        self.workers.view(worker).excluded_until = context.now.after(ticks.min(EXCLUSION_MAX));
        self.lose_worker(worker, "it cannot reach another node", context);
    }
}
