//! Which replays have the cores.
//!
//! Cores go to the most urgent tier that can use them. A replay that loses its core is suspended,
//! which takes no time and loses nothing. Within a tier, free cores go to the series that is due
//! first, so a query is not slowed by later ones of its size.
//!
//! A query waits for the node that serves it last. So series that come together, and reach each node
//! in a different order, go by their names instead. Otherwise they would all end with the last.

use std::collections::{BTreeMap, BTreeSet};

use contrail_query::Policy;

use super::{Demand, Key, Replay, Replays, Stock};
use crate::{Series, TaskId, peer::Context};

/// From the most urgent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Tier {
    /// The few cores of a series that has given way for too long.
    Starving,
    /// Somebody expects an answer within a minute.
    #[default]
    Narrow,
    /// The same, but another such series here is much cheaper.
    DearNarrow,
    Broad,
    DearBroad,
    /// Nobody waits for it yet, but a narrow query probably will.
    Ahead,
    Index,
    DearIndex,
    IndexAhead,
}

const TIERS: [Tier; 8] = [
    Tier::Narrow,
    Tier::DearNarrow,
    Tier::Broad,
    Tier::DearBroad,
    Tier::Ahead,
    Tier::Index,
    Tier::DearIndex,
    Tier::IndexAhead,
];

/// A series gives way to one that costs this many times less.
const OUTCLASSED_AT: f64 = 4.0;
/// After giving way for this many ticks, the first series of a tier keeps one core in this many, so
/// that it cannot starve. An `index` query has an hour, and the others five minutes at most.
const PATIENCE: u64 = 900;
const INDEX_PATIENCE: u64 = 3000;
const STARVING_SHARE: usize = 8;
/// A series that is first wanted within this many ticks of another has come together with it.
const TOGETHER_WITHIN: u64 = 2;

impl Tier {
    pub(super) fn wanted(series: Series, is_urgent: bool) -> Tier {
        match (series.policy, is_urgent) {
            (Policy::Index, _) => Tier::Index,
            (_, true) => Tier::Narrow,
            (_, false) => Tier::Broad,
        }
    }

    fn ahead(series: Series) -> Tier {
        if series.policy == Policy::Index { Tier::IndexAhead } else { Tier::Ahead }
    }

    fn outclassed(self) -> Tier {
        match self {
            Tier::Narrow => Tier::DearNarrow,
            Tier::Broad => Tier::DearBroad,
            _ => Tier::DearIndex,
        }
    }
}

impl Replays {
    /// Puts the demands in the order in which they get cores.
    pub(super) fn rank(&mut self, demands: &mut [Demand], context: &Context) {
        let mut cheapest: BTreeMap<Tier, f64> = BTreeMap::new();
        for demand in demands.iter() {
            let least = cheapest.entry(demand.tier).or_insert(demand.cost);
            *least = least.min(demand.cost);
        }
        let arrivals = self.ledgers.values().filter_map(|ledger| Some(ledger.wanted_since?.1));
        let latest = arrivals.max().filter(|&at| context.now.since(at) <= TOGETHER_WITHIN);
        let arrival = latest.unwrap_or(context.now);
        for (series, ledger) in &mut self.ledgers {
            let Some(demand) = demands.iter_mut().find(|demand| demand.series == *series) else {
                (ledger.wanted_since, ledger.ticks_given_way) = (None, 0);
                continue;
            };
            // The time for which only broad queries wanted it does not put it before narrow ones.
            ledger.wanted_since.take_if(|(tier, _)| demand.tier < *tier);
            (_, demand.since) = *ledger.wanted_since.get_or_insert((demand.tier, arrival));
            if demand.cost > OUTCLASSED_AT * cheapest[&demand.tier] {
                demand.tier = demand.tier.outclassed();
            }
            ledger.tier = demand.tier;
        }
        // Series that came together are due when the first of them would end, had it every core.
        let mut dues = BTreeMap::new();
        for Demand { tier, since, cost, .. } in demands.iter() {
            let due = dues.entry((*tier, *since)).or_insert(u64::MAX);
            *due = since.0.saturating_add(*cost as u64).min(*due);
        }
        demands.sort_by_key(|one| (one.tier, dues[&(one.tier, one.since)], one.since, one.series));
    }

    /// Counts this tick against the patience of each series that a more urgent one holds up.
    pub(super) fn count_giving_way(&mut self) {
        let active = self.running.values().filter(|replay| replay.has_core());
        let foremost =
            active.map(|replay| replay.tier).filter(|&tier| tier != Tier::Starving).min();
        for ledger in self.ledgers.values_mut().filter(|ledger| ledger.wanted_since.is_some()) {
            ledger.ticks_given_way += u64::from(foremost.is_some_and(|tier| tier < ledger.tier));
        }
    }

    /// The demands must have been ranked.
    pub(super) fn take_turns(
        &mut self,
        demands: &mut [Demand],
        stock: &Stock,
        context: &mut Context,
    ) {
        self.set_tiers(demands);
        self.feed_the_starving(demands, context);
        self.suspend_surplus(context);
        self.undo_false_starts(demands, context);
        for tier in TIERS {
            for demand in demands.iter_mut().filter(|demand| demand.tier == tier) {
                while self.cores_open_to(tier, context) > 0 && self.serve(demand, tier, context) {}
            }
            self.start_idle_work(tier, stock, context);
        }
        self.suspend_surplus(context);
    }

    /// Those that are free, and those that less urgent replays would give up.
    pub(super) fn cores_open_to(&self, tier: Tier, context: &Context) -> usize {
        (context.limits.cores as usize).saturating_sub(self.holding_cores(tier).count())
    }

    /// The replays that will not give their cores up to `tier`.
    pub(super) fn holding_cores(&self, tier: Tier) -> impl Iterator<Item = &Replay> {
        self.running.values().filter(move |replay| replay.has_core() && replay.tier <= tier)
    }

    /// Also abandons what nobody wants.
    fn set_tiers(&mut self, demands: &[Demand]) {
        for (task, replay) in &mut self.running {
            let span = replay.control.span();
            let is_idle_work = |key: &Key| key.0 == replay.series && key.1.includes(span);
            // A second copy that is under way elsewhere would overtake a suspended one.
            let is_racing =
                replay.is_racing && replay.has_core() && self.ledgers.contains_key(&replay.series);
            match demands.iter().find(|demand| demand.replays.contains(task)) {
                Some(demand) => replay.tier = demand.tier,
                None if is_racing || self.idle_work.iter().any(is_idle_work) => {
                    replay.tier = Tier::ahead(replay.series);
                }
                None => replay.control.abandon(),
            }
        }
    }

    /// The series that came first to this node took the cores, but gives them up to one that came
    /// together with it and goes before it. It gets back at once those which that one cannot use.
    fn undo_false_starts(&mut self, demands: &[Demand], context: &Context) {
        for together in
            demands.chunk_by(|one, next| (one.tier, one.since) == (next.tier, next.since))
        {
            if context.now.since(together[0].since) <= TOGETHER_WITHIN {
                let later = together[1..].iter().flat_map(|demand| &demand.replays);
                later.for_each(|task| self.running[task].control.suspend());
            }
        }
    }

    fn feed_the_starving(&mut self, demands: &mut [Demand], context: &mut Context) {
        let share = (context.limits.cores as usize).div_ceil(STARVING_SHARE);
        let mut fed = BTreeSet::new();
        for demand in demands {
            let is_index = demand.series.policy == Policy::Index;
            let patience = if is_index { INDEX_PATIENCE } else { PATIENCE };
            let ledger = self.ledgers.get(&demand.series);
            if ledger.is_none_or(|ledger| ledger.ticks_given_way < patience)
                || !fed.insert(is_index)
            {
                continue;
            }
            let own = self.running.iter_mut().filter(|(task, _)| demand.replays.contains(task));
            let kept = own.filter(|(_, replay)| replay.has_core()).take(share);
            let kept = kept.map(|(_, replay)| replay.tier = Tier::Starving).count();
            for _ in kept..share {
                if self.cores_open_to(Tier::Starving, context) > 0 {
                    self.serve(demand, Tier::Starving, context);
                }
            }
        }
    }

    /// Gives a series one more core, if it has a use for it.
    fn serve(&mut self, demand: &mut Demand, tier: Tier, context: &mut Context) -> bool {
        if self.resume(tier, |task, _| demand.replays.contains(&task)) {
            return true;
        }
        // Queries that cut a run differently leave gaps that overlap.
        let gap = std::iter::from_fn(|| demand.gaps.pop_front())
            .find_map(|(gap, pace)| Some((*self.cover((demand.series, gap)).1.first()?, pace)));
        let Some((span, pace)) = gap.or_else(|| self.steal(demand, context)) else { return false };
        demand.replays.push(self.start(Replay::new(demand.series, span, pace, tier), context));
        true
    }

    fn start_idle_work(&mut self, tier: Tier, stock: &Stock, context: &mut Context) {
        while self.cores_open_to(tier, context) > 0 && self.resume(tier, |_, own| own == tier) {}
        let mut index = 0;
        while let Some(&key) = self.idle_work.get(index) {
            if Tier::ahead(key.0) != tier {
                index += 1;
                continue;
            } else if self.cores_open_to(tier, context) == 0 {
                return;
            }
            let holes = stock.cover(key).gaps;
            let gap = holes.iter().find_map(|&hole| self.cover((key.0, hole)).1.first().copied());
            match gap {
                Some(gap) => _ = self.start(Replay::new(key.0, gap, None, tier), context),
                None if holes.is_empty() => _ = self.idle_work.remove(index),
                None => index += 1,
            }
        }
    }

    /// Lets the oldest suspended replay that `is_own` picks go on, and says whether there was one.
    fn resume(&mut self, tier: Tier, is_own: impl Fn(TaskId, Tier) -> bool) -> bool {
        let waiting = self.running.iter_mut().find(|(task, replay)| {
            !replay.has_core() && replay.span().is_some() && is_own(**task, replay.tier)
        });
        let Some((_, replay)) = waiting else { return false };
        replay.tier = tier;
        replay.control.resume();
        true
    }

    /// The least urgent replays lose their cores, and of those the newest.
    fn suspend_surplus(&mut self, context: &Context) {
        let mut active: Vec<&Replay> = self.running.values().filter(|one| one.has_core()).collect();
        active.sort_by_key(|replay| replay.tier);
        active.iter().skip(context.limits.cores as usize).for_each(|one| one.control.suspend());
    }
}
