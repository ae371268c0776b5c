//! Taking arrivals through a summary's transfer graph, on several threads and in several goes.

use super::{Headway, Hop, Pass};
use crate::{
    Frontier, Interrupted,
    cover::{Cover, Covered},
    helpers::map,
    marks::Claims,
    repetition::Repetition,
    shard::Shard,
};

/// What may follow a sweep at the same summary.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Sequel {
    MoreSweeps,
    None,
}

/// Sweeping from one run costs about as much as merging this many.
const SWEEP_COST_IN_RUNS: usize = 16;

impl Hop<'_> {
    /// Sweeps what has arrived. The result is the union of the frontiers, and includes what was
    /// made before and has not left.
    pub(super) fn catch_up(
        &self,
        headway: &mut Headway,
        sequel: Sequel,
    ) -> Result<Vec<Frontier>, Interrupted> {
        let arrived = Frontier::union(std::mem::take(&mut headway.unswept), self.helpers);
        let mut made = vec![std::mem::take(&mut headway.made)];
        if arrived.is_empty() {
            return Ok(made);
        }
        let is_only_sweep =
            sequel == Sequel::None && headway.cover.is_none() && self.parts_to_sweep(&arrived) == 1;
        let vertices = self.summary.reach.vertex_count();
        let covered =
            if is_only_sweep { None } else { Cover::fit(&mut headway.cover, &arrived, vertices) };
        match covered.zip(headway.cover.as_ref()) {
            Some((Covered { full, lesser }, Cover { claims, .. })) => {
                made.extend(self.transfer_claiming(&full, claims)?);
                made.extend(self.transfer(&lesser, Some(claims))?);
            }
            None => {
                headway.cover = None;
                made.extend(self.transfer(&arrived, None)?);
            }
        }
        if self.pass == Pass::Prune {
            headway.uses.here.extend_from_slice(&made[1..]);
        }
        headway.swept.push(arrived);
        Ok(made)
    }

    /// Takes arrivals through the transfer graph, around what is `claimed`.
    fn transfer(
        &self,
        arrivals: &Frontier,
        claimed: Option<&Claims>,
    ) -> Result<Vec<Frontier>, Interrupted> {
        let sweep_parts = |parts: &[&[Shard]], repetition: &Repetition| {
            let should_stop = || repetition.is_excessive() || (self.should_stop)();
            let swept = map(self.helpers, parts.len(), parts, |shards| {
                let mut sweep = self.sweep(self.far_side().1, &should_stop);
                sweep.claimed = claimed;
                sweep.add_shards(shards, self.near_side());
                self.leave(&mut sweep, |block, reached| repetition.note(block, reached))
            });
            swept.into_iter().collect()
        };
        let repetition = Repetition::default();
        match sweep_parts(&arrivals.divide(self.parts_to_sweep(arrivals)), &repetition) {
            Err(Interrupted) if repetition.is_excessive() => {
                sweep_parts(&arrivals.divide(1), &Repetition::default())
            }
            swept => swept,
        }
    }

    /// The same for arrivals that all have the set of `claims`. Its parts cannot repeat each other.
    fn transfer_claiming(
        &self,
        arrivals: &Frontier,
        claims: &Claims,
    ) -> Result<Vec<Frontier>, Interrupted> {
        let parts = arrivals.divide(self.parts_to_sweep(arrivals));
        let swept = map(self.helpers, parts.len(), &parts, |shards| {
            let mut sweep = self.sweep(self.far_side().1, self.should_stop);
            (sweep.claimed, sweep.claims) = (Some(claims), Some(claims));
            sweep.add_shards(shards, self.near_side());
            self.leave(&mut sweep, |_, _| {})
        });
        swept.into_iter().collect()
    }

    fn parts_to_sweep(&self, arrivals: &Frontier) -> usize {
        self.helpers.parts_for(arrivals.run_count() * SWEEP_COST_IN_RUNS)
    }
}
