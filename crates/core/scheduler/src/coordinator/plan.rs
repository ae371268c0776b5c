//! Where to cut a run, and who gets each epoch.

use std::{collections::BTreeMap, sync::Arc};

use contrail_machine::{InstructionCount, Span};

use super::grid::{Cutter, Grid};
use crate::{Member, NodeId, message::Holdings};

/// What the planner needs to know of a recording.
#[derive(Clone, Debug)]
pub struct Layout {
    pub instructions: InstructionCount,
    /// Ascending, from 0.
    pub checkpoints: Vec<InstructionCount>,
    /// Cut at every multiple of this and reuse no other cuts, as a test of exactness may ask.
    pub fixed_stride: Option<u64>,
}

/// A member that answered the survey.
#[derive(Debug)]
pub(super) struct Candidate {
    pub(super) member: Member,
    pub(super) holdings: Holdings,
}

/// Workers only weigh cuts by the checkpoints that they are told of, so some may be left out.
const MOST_CHECKPOINTS_TOLD: usize = 4096;
/// A query that has to replay this many eighths of a run replays all of it.
const NEARLY_ALL: u64 = 7;
/// For an epoch that is missing from a warm run. More would mostly add plain replay, and summaries.
const MOST_PARTS: u64 = 4;

impl Layout {
    pub(super) fn checkpoints_for_workers(&self) -> Arc<[InstructionCount]> {
        let step = self.checkpoints.len().div_ceil(MOST_CHECKPOINTS_TOLD).max(1);
        let told = self.checkpoints.iter().copied().step_by(step);
        told.filter(|_| self.fixed_stride.is_none()).collect()
    }
}

/// The first of `members` that together have `cores`, or all of them.
pub(super) fn enough(members: impl IntoIterator<Item = Member>, cores: u64) -> Vec<Member> {
    let mut total = 0;
    let is_needed = |member: &Member| {
        total += u64::from(member.cores);
        total - u64::from(member.cores) < cores
    };
    members.into_iter().take_while(is_needed).collect()
}

pub(super) fn cores(members: &[Member]) -> u64 {
    members.iter().map(|member| u64::from(member.cores)).sum()
}

/// Covers `span` exactly once, with the epochs that candidates hold wherever those fit, and new
/// ones between. The first and last may reach beyond it, so that other queries can use them.
pub(super) fn tile(
    span: Span,
    layout: &Layout,
    cores: u64,
    candidates: &[Candidate],
) -> Vec<(Span, Option<NodeId>)> {
    let grid = Grid::new(layout, span, cores);
    let mut held: BTreeMap<Span, Vec<NodeId>> = BTreeMap::new();
    for Candidate { member, holdings } in candidates {
        let usable = |epoch: &&Span| {
            !epoch.is_empty()
                && epoch.end <= layout.instructions
                && (layout.fixed_stride.is_none() || grid.cell_at(epoch.start) == **epoch)
        };
        for &epoch in holdings.epochs.iter().filter(usable) {
            held.entry(epoch).or_default().push(member.id);
        }
    }

    let covers_start = |epoch: &&Span| epoch.start <= span.start && span.start < epoch.end;
    let first = held.keys().filter(covers_start).max_by_key(|epoch| epoch.end);
    let ends_before = held.keys().map(|epoch| epoch.end).filter(|&end| end <= span.start);
    let fresh_start = ends_before.fold(grid.cell_at(span.start).start, Ord::max);
    let mut at = first.map_or(fresh_start, |epoch| epoch.start);
    let mut epochs: Vec<(Span, Option<NodeId>)> = Vec::new();
    while at < span.end {
        let mut later = held.range(Span { start: at, end: at }..).peekable();
        let next_held = later.peek().map(|(epoch, _)| epoch.start);
        let epoch = match later.take_while(|(epoch, _)| epoch.start == at).last() {
            Some((&epoch, holders)) => {
                let neighbour = epochs.last().and_then(|epoch| epoch.1);
                (epoch, neighbour.filter(|node| holders.contains(node)).or(Some(holders[0])))
            }
            None => {
                let end = grid.cell_at(at).end;
                (Span { start: at, end: next_held.map_or(end, |held| held.min(end)) }, None)
            }
        };
        at = epoch.0.end;
        epochs.push(epoch);
    }
    epochs
}

/// The team without `node`, if the others have a core for each epoch that nobody holds.
pub(super) fn sparing(
    node: NodeId,
    team: Vec<Member>,
    epochs: &[(Span, Option<NodeId>)],
) -> Vec<Member> {
    let others: Vec<Member> = team.iter().copied().filter(|member| member.id != node).collect();
    let unheld = epochs.iter().filter(|epoch| epoch.1.is_none()).count() as u64;
    if cores(&others) >= unheld { others } else { team }
}

/// Whether `epochs` leave so little of a cold run that idle cores could seal the rest meanwhile.
/// Otherwise the first follow-up to reach a little further would wait as long as a cold query.
pub(super) fn is_nearly_all(
    epochs: &[(Span, Option<NodeId>)],
    layout: &Layout,
    cores: u64,
) -> bool {
    let unheld = epochs.iter().filter(|epoch| epoch.1.is_none()).map(|epoch| epoch.0.len());
    layout.fixed_stride.is_none()
        && (epochs.len() as u64) < cores
        && unheld.sum::<u64>() >= layout.instructions.0 / 8 * NEARLY_ALL
}

/// Deals out the few epochs that a warm run lacks, each cut into parts for idle cores, to as few
/// members as will do. Parts outside `span` are left out. `None` if the epochs are not few.
pub(super) fn spread(
    epochs: &[(Span, Option<NodeId>)],
    span: Span,
    layout: &Layout,
    query_cores: u64,
    idle: &[Member],
) -> Option<Vec<(Span, NodeId)>> {
    let unheld = epochs.iter().filter(|epoch| epoch.1.is_none()).count();
    let count = cores(idle).checked_div(unheld as u64)?.min(MOST_PARTS);
    if count < 2 || unheld == epochs.len() || layout.fixed_stride.is_some() {
        return None;
    }
    // A part that is evicted must not be cut again, since finer summaries take more room still.
    let grid = Grid::new(layout, span, query_cores);
    let parts_of = |epoch: Span| {
        let cell = grid.cell_at(epoch.start).len();
        count.min((epoch.len().saturating_mul(MOST_PARTS) + cell / 2) / cell).max(1)
    };
    let divide = |&(epoch, holder): &(Span, Option<NodeId>)| match holder {
        Some(_) => vec![(epoch, holder)],
        None => (Cutter::new(epoch, &layout.checkpoints).divide(parts_of(epoch)).windows(2))
            .map(|ends| (Span { start: ends[0], end: ends[1] }, None))
            .collect(),
    };
    let parts: Vec<_> = epochs.iter().flat_map(divide).filter(|one| one.0.overlaps(span)).collect();
    let borders = parts.windows(2).filter(|pair| pair[0].1.is_none() != pair[1].1.is_none());
    let neighbours: Vec<NodeId> = borders.filter_map(|pair| pair[0].1.or(pair[1].1)).collect();
    let mut team = idle.to_vec();
    team.sort_by_key(|member| !neighbours.contains(&member.id));
    let team = enough(team, parts.iter().filter(|part| part.1.is_none()).count() as u64);
    Some(deal(parts, &team))
}

/// Deals out the epochs that nobody holds, by cores and in unbroken blocks, so that most frontiers
/// never leave their node. They go by number, since the grid has made them equally dear.
pub(super) fn deal(epochs: Vec<(Span, Option<NodeId>)>, team: &[Member]) -> Vec<(Span, NodeId)> {
    let unheld = epochs.iter().filter(|epoch| epoch.1.is_none()).count() as u64;
    let (mut dealt, mut member, mut cores_so_far, total) = (0, 0, 0, cores(team));
    let place = |(span, holder): (Span, Option<NodeId>)| {
        let worker = holder.unwrap_or_else(|| {
            let core = (2 * dealt + 1) * total / (2 * unheld);
            dealt += 1;
            while cores_so_far + u64::from(team[member].cores) <= core {
                cores_so_far += u64::from(team[member].cores);
                member += 1;
            }
            team[member].id
        });
        (span, worker)
    };
    epochs.into_iter().map(place).collect()
}

/// A survey may cross another query's first orders, and see only a part of them. If that part is
/// as a fresh deal would be, so is the rest, and following it keeps the replay shared.
pub(super) fn join(
    epochs: &[(Span, Option<NodeId>)],
    team: &[Member],
) -> Option<Vec<(Span, NodeId)>> {
    let fresh = deal(epochs.iter().map(|&(span, _)| (span, None)).collect(), team);
    let agrees = (epochs.iter().zip(&fresh))
        .all(|(&(_, holder), &(_, worker))| holder.is_none_or(|holder| holder == worker));
    agrees.then_some(fresh)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_missing_epoch_is_cut_for_idle_cores_but_a_missing_part_of_one_is_not_cut_again() {
        let checkpoints = (0..160).map(|number| InstructionCount(number * 100)).collect();
        let layout =
            Layout { instructions: InstructionCount(16_000), checkpoints, fixed_stride: None };
        let (run, idle) = (Span::new(0, 16_000), [Member { id: NodeId(1), cores: 8 }]);
        let parts_of_first = |len: u64| {
            let epochs = [(Span::new(0, len), None), (Span::new(len, 16_000), Some(NodeId(2)))];
            spread(&epochs, run, &layout, 8, &idle).unwrap().len() - 1
        };
        assert_eq!([2000, 1000, 500].map(parts_of_first), [4, 2, 1]);
    }
}
