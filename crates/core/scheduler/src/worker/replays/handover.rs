//! Handing replays over to idle cores on other nodes: whole if they have not begun, their tails if
//! they have, and as second copies if this machine is too slow even to seal what it has logged.

use std::collections::VecDeque;

use contrail_machine::Span;

use super::{Demand, Replays, Stock, Tier, Want};
use crate::{
    NodeId, Series, TaskId,
    forecast::{Prospect, Stretch, Thief},
    message::{Handover, MOST_CORES_TAKEN, Outlook, Volunteer},
    peer::Context,
    units::Tick,
};

/// A handover that the coordinators are still being told of.
#[derive(Clone, Copy, Debug)]
pub(super) struct Notice {
    pub(super) series: Series,
    pub(super) handover: Handover,
    pub(super) since: Tick,
}

/// In ticks: how long the coordinators have to follow a handover, before this node does the work
/// after all, and how long it then makes no more.
const NOTICE_LIFETIME: u64 = 10;
const PAUSE_AFTER_REFUSAL: u64 = 50;
/// Several coordinators may offer the same idle node, for this many ticks after it was given work.
const STALE_OFFERS_LAST: u64 = 2;
/// A copy frees the query from a slow machine altogether, so it may take this much longer than a cut.
const COPY_ALLOWANCE: f64 = 1.25;

impl Replays {
    pub(in crate::worker) fn outlook(&self, series: Series, context: &Context) -> Outlook {
        let ledger = self.ledgers.get(&series);
        // Until its own replays have been watched, it may yet need the cores for their tails. And
        // work that came straight back would meet the notice that had sent it away.
        let tier = ledger.map_or(Tier::Narrow, |ledger| ledger.tier);
        let is_settled = self.holding_cores(tier).all(|replay| self.forecast(replay).is_some());
        let is_free = is_settled && self.notices.is_empty() && !self.is_crowded;
        let idle_cores = if is_free { self.spare_cores(tier, context) } else { 0 };
        Outlook {
            idle_cores: idle_cores as u32,
            costs: ledger.map(|ledger| ledger.costs).unwrap_or_default(),
            is_settled,
            ticks_left: ledger.map(|ledger| ledger.ticks_left.clone()).unwrap_or_default(),
        }
    }

    pub(in crate::worker) fn handovers(&self, series: Series) -> Vec<Handover> {
        let own = self.notices.iter().filter(|notice| notice.series == series);
        own.map(|notice| notice.handover).collect()
    }

    pub(in crate::worker) fn hand_over(
        &mut self,
        series: Series,
        volunteers: &[Volunteer],
        wanted: &[Want],
        stock: &Stock,
        context: &Context,
    ) {
        let demands = self.demands(wanted, stock, context);
        let demand = demands.iter().find(|demand| demand.series == series);
        let (Some(demand), Some(ledger)) = (demand, self.ledgers.get(&series)) else { return };
        if context.now < ledger.paused_until || ledger.checkpoints.is_empty() {
            return;
        }
        let was_just_used = |volunteer: &Volunteer| {
            (self.notices.iter().filter(|notice| notice.handover.to == volunteer.node))
                .any(|notice| context.now.since(notice.since) < STALE_OFFERS_LAST)
        };
        let is_slow = |volunteer: &Volunteer| ledger.costs.advantage_over(&volunteer.costs) > 1.0;
        let usable = || volunteers.iter().filter(|one| !was_just_used(one) && !is_slow(one));
        let seats = |one: &Volunteer| {
            std::iter::repeat_n(one.node, one.cores.min(MOST_CORES_TAKEN) as usize)
        };
        let mut seats: VecDeque<NodeId> = usable().flat_map(seats).collect();
        let known = usable().map(|one| one.costs).find(|costs| costs.log.pace().is_some());
        let costs = known.unwrap_or(ledger.costs);
        let thief = Thief {
            cores: seats.len() as u32,
            costs,
            advantage: costs.advantage_over(&ledger.costs),
            checkpoints: &ledger.checkpoints.clone(),
        };

        // Nothing is gained by hastening what will end before the others anyway.
        let mut horizon = ledger.prospect.map_or(0.0, Prospect::in_good_time);
        let mut chores = self.queue(&demands, demand, context);
        chores.extend(self.under_way(demand));
        chores.retain(|chore| chore.1.time() > horizon);
        for (task, stretch, thief) in thief.share_out(chores) {
            let thief = Thief { cores: thief.cores.min(seats.len() as u32), ..thief };
            if thief.cores == 0 || stretch.time() <= horizon {
                break;
            }
            let Some((span, finish)) = self.part_with(task, &stretch, &thief) else { continue };
            horizon = f64::max(horizon, finish);
            let pace = (thief.advantage == 1.0).then_some(stretch.pace);
            for (span, to) in thief.divide(span).zip(std::iter::from_fn(|| seats.pop_front())) {
                let handover = Handover { span, to, pace };
                self.notices.push(Notice { series, handover, since: context.now });
            }
        }
    }

    /// Reckons how long each series has to go, and takes back what no coordinator has moved.
    pub(in crate::worker) fn review(&mut self, wanted: &[Want], stock: &Stock, context: &Context) {
        let has_lapsed = |notice: &mut Notice| context.now.since(notice.since) >= NOTICE_LIFETIME;
        for Notice { series, handover, .. } in self.notices.extract_if(.., has_lapsed) {
            let is_wanted =
                |Want { key, .. }: &Want| key.0 == series && key.1.overlaps(handover.span);
            if let Some(ledger) = self.ledgers.get_mut(&series)
                && wanted.iter().any(is_wanted)
            {
                ledger.paused_until = Tick(context.now.0 + PAUSE_AFTER_REFUSAL);
            }
        }
        let demands = self.demands(wanted, stock, context);
        self.ledgers.values_mut().for_each(|ledger| ledger.ticks_left.clear());
        for demand in &demands {
            let queued = self.queue(&demands, demand, context);
            let times = queued.into_iter().chain(self.under_way(demand)).map(|one| one.1.time());
            let mut ticks_left: Vec<u32> = times.map(|time| time as u32).collect();
            ticks_left.sort_unstable_by(|one, other| other.cmp(one));
            ticks_left.truncate(context.limits.cores as usize);
            self.ledgers.entry(demand.series).and_modify(|ledger| ledger.ticks_left = ticks_left);
        }
    }

    /// The suspended replays and the gaps of a series, each with its wait for a core counted in.
    fn queue(
        &self,
        demands: &[Demand],
        own: &Demand,
        context: &Context,
    ) -> Vec<(Option<TaskId>, Stretch)> {
        let times = self.holding_cores(own.tier).map(|replay| self.forecast(replay));
        let mut free_at: Vec<f64> = times.map(|one| one.map_or(0.0, |one| one.time())).collect();
        free_at.resize(context.limits.cores as usize, 0.0);
        let mut queued = Vec::new();
        for demand in demands {
            queued = self.waiting(demand);
            for (_, stretch) in &mut queued {
                if let Some(core) = free_at.iter_mut().min_by(|one, other| one.total_cmp(other)) {
                    stretch.lead_in += *core;
                    *core = stretch.time();
                }
            }
            if demand.series == own.series {
                break;
            }
        }
        queued
    }

    fn waiting(&self, demand: &Demand) -> Vec<(Option<TaskId>, Stretch)> {
        let Some(ledger) = self.ledgers.get(&demand.series) else { return Vec::new() };
        let suspended = demand.replays.iter().filter(|task| !self.running[task].has_core());
        let suspended =
            suspended.filter_map(|task| Some((Some(*task), self.forecast(&self.running[task])?)));
        let gaps = demand.gaps.iter().filter_map(|&(rest, pace)| {
            let (pace, lead_out) = (pace.or(ledger.pace())?, ledger.costs.sealing());
            let lead_in = ledger.costs.lead_in(rest.start, &ledger.checkpoints);
            Some((None, Stretch { rest, lead_in, lead_out, pace }))
        });
        suspended.chain(gaps).collect()
    }

    /// What the thief gets of a gap or of a replay, and when all of that will then be sealed.
    fn part_with(
        &mut self,
        task: Option<TaskId>,
        stretch: &Stretch,
        thief: &Thief<'_>,
    ) -> Option<(Span, f64)> {
        let whole = |span: Span| {
            let finish = thief.time(span, stretch.pace);
            thief.is_worth(span.start, stretch.time() - finish).then_some((span, finish))
        };
        let Some(replay) = task.and_then(|task| self.running.get_mut(&task)) else {
            return whole(stretch.rest);
        };
        // A tail on another node costs every later wide pass two more crossings of the network, so
        // it must gain as much as the helper spends on restoring and sealing.
        let least_gain = thief.costs.restoring() + thief.costs.sealing();
        let cut = thief.best_cut(stretch).filter(|cut| stretch.time() - cut.1 >= least_gain);
        let copy = whole(replay.control.span()).filter(|&(_, finish)| {
            let is_as_good = cut.is_none_or(|(_, if_cut)| finish < COPY_ALLOWANCE * if_cut);
            replay.is_stuck(&thief.costs) || thief.advantage > 1.0 && is_as_good
        });
        replay.is_racing |= copy.is_some();
        copy.or_else(|| cut.map(|(at, finish)| (replay.control.cut(at), finish)))
    }
}
