//! One query's claim on its node's room for summaries.

use std::collections::BTreeSet;

use contrail_machine::Span;

use super::Assignment;
use crate::{
    message::FrontierName,
    room::Weight,
    worker::{ration::Ration, replays::Replays, stock::Stock},
};

/// A short or odd stretch says little of the rest, so nothing is estimated until summaries fill
/// this part of the room. That is also about what is wasted when they then prove too large.
const SAMPLE_ONE_IN: u64 = 8;

impl Assignment {
    /// The unsealed epochs that there is room for, most urgent first.
    pub(in crate::worker) fn due(&self) -> impl Iterator<Item = Span> {
        let is_due = |span: &Span| {
            let index = self.epochs.binary_search_by_key(span, |epoch| epoch.order.span);
            !index.is_ok_and(|index| self.epochs[index].is_deferred)
        };
        self.unsealed.iter().copied().filter(is_due)
    }

    /// Defers the epochs that the ration does not cover, and says whether any of those is new. It
    /// takes effect when they are next touched.
    pub(in crate::worker) fn take_ration(
        &mut self,
        ration: &mut Ration,
        stock: &Stock,
        replays: &Replays,
    ) -> bool {
        let series = self.job.series;
        let weigh = |span| stock.weight((series, span)) + replays.weight((series, span));
        let weights: Vec<Weight> = self.epochs.iter().map(|one| weigh(one.order.span)).collect();
        let known: Weight = weights.iter().copied().sum();
        self.room.bytes = ration.room_bytes();
        if known.bytes > self.room.bytes / SAMPLE_ONE_IN {
            self.room.bytes_per_instruction = Some(known.bytes_per_instruction());
        }

        let mut needed: Vec<usize> =
            (0..self.epochs.len()).filter(|&index| self.epochs[index].is_needed()).collect();
        needed.sort_by_cached_key(|&index| self.turn_of(index));
        let mut has_deferred = false;
        for index in needed {
            let epoch = &mut self.epochs[index];
            let bytes = self.room.bytes_for(epoch.order.span, weights[index]);
            let is_granted = ration.grant((series, epoch.order.span), bytes, epoch.is_deferred);
            has_deferred |= !is_granted && !epoch.is_deferred;
            epoch.is_deferred = !is_granted;
        }
        self.is_cramped |= has_deferred;
        has_deferred
    }

    /// Tells the summaries that it holds of their turns, which count up from `first_turn`.
    pub(in crate::worker) fn expect_summaries(&self, first_turn: u64) {
        let held = self.epochs.iter().enumerate();
        let held = held.filter_map(|(index, epoch)| Some((index, &epoch.trail.as_ref()?.sealed)));
        let mut held: Vec<_> = held.map(|(index, sealed)| (self.turn_of(index), sealed)).collect();
        held.sort_by_key(|&(turn, _)| turn);
        let summaries = held.into_iter().flat_map(|((number, _), sealed)| {
            let is_forward = self.job.passes().get(number).is_none_or(|pass| pass.is_forward());
            let count = sealed.summary_count();
            (0..count).map(move |step| (sealed, if is_forward { step } else { count - 1 - step }))
        });
        for ((sealed, index), turn) in summaries.zip(first_turn..) {
            sealed.expect(index, turn);
        }
    }

    /// Those that deferred epochs will cross again. They may have long to wait, so are best packed.
    pub(super) fn frontiers_put_by(&self, touched: &BTreeSet<usize>) -> Vec<FrontierName> {
        let epochs = touched.iter().map(|&index| &self.epochs[index]);
        let deferred = epochs.filter(|epoch| epoch.is_deferred);
        let crossed = deferred.flat_map(|one| one.crossed.iter().map(move |&pass| (one, pass)));
        crossed.map(|(epoch, pass)| self.name(pass, epoch.near_side(pass).0)).collect()
    }

    /// When the epoch's summaries are next needed, as the number of a pass and a position in it.
    pub(super) fn turn_of(&self, index: usize) -> (usize, usize) {
        let (epoch, passes) = (&self.epochs[index], self.job.passes());
        // A pruning that has to be done again, for this epoch alone, can wait for the next pass.
        let is_waited_for = |&number: &usize| {
            let (pass, need) = (passes[number], epoch.needs[number]);
            let made = self.name(pass, epoch.far_side(pass).0);
            let is_owed = self.is_wanted(made) && !self.exchange.is_complete(made);
            // Going backward, findings that are not asked for wait for those of any other epoch.
            let reports = pass == self.job.last_pass() && (need.conclude || pass.is_forward());
            reports || need.carry && (is_owed || !epoch.crossed.contains(&pass))
        };
        match (0..passes.len()).find(is_waited_for) {
            Some(number) => (number, self.position(passes[number], index)),
            None => (passes.len(), index),
        }
    }
}
