//! Dealing a run again, when its summaries prove too large for the workers' room.
//!
//! A worker replays only what it has room for, and gets more room only when the pass has come by.
//! If it has one long block, the pass would wait at every worker for the rest of that block. So the
//! run is dealt round and round in blocks that fit, and each worker replays its next block while
//! the pass crosses all the others'.

use std::ops::Range;

use contrail_machine::{InstructionCount, Span};

use super::{Crew, Epoch, Gather};
use crate::{
    Member, NodeId,
    coordinator::{grid::Cutter, plan},
    message::Duty,
    peer::Context,
};

/// A block takes at most this part of its worker's room, since it may be denser than what has been seen.
const BLOCK_SHARE: f64 = 0.75;
/// Each deal gives up the replays under way, and shorter epochs have more bytes to an instruction,
/// so dealing must not chase its own tail.
const MOST_DEALS: u32 = 3;
/// Dealing and cutting make no more than about this many.
const MOST_EPOCHS: u64 = 8192;
/// An epoch that is too large is cut so that a part for each core fits, up to this many. Every cut
/// costs a restore and a summary, and further cores can take tails if that pays.
const MOST_PARTS_IN_ROOM: u32 = 2;

impl Crew {
    pub(super) fn fit_to_room(&mut self, gather: &mut Gather, context: &mut Context) {
        let measured = || self.workers.values().filter_map(|link| link.room.bytes_per_instruction);
        let count = measured().count();
        if count == 0 || !self.admitted || self.checkpoints.is_empty() {
            return;
        }
        let (ahead, team) = (self.uncrossed(), self.team(context));
        let is_known = 2 * count >= self.workers.len();
        if is_known && self.deals < MOST_DEALS && self.would_stall(ahead.clone(), &team) {
            let blocks = self.waves(ahead.clone(), &team, measured().sum::<f64>() / count as f64);
            let dealt = self.epochs[ahead].iter().map(|epoch| (epoch.span, epoch.worker));
            if !dealt.eq(blocks.iter().copied()) {
                self.deals += 1;
                return self.reassign(&blocks, None, gather, context);
            }
        }
        self.cut_the_oversized(gather, context);
    }

    /// The epochs that the first pass has yet to come to.
    fn uncrossed(&self) -> Range<usize> {
        let is_ahead = |epoch: &&Epoch| epoch.status.crossings == 0 && epoch.duty != Duty::Rest;
        let (epochs, count) = (self.epochs.iter(), self.epochs.len());
        match self.job.passes()[0].is_forward() {
            true => count - epochs.rev().take_while(is_ahead).count()..count,
            false => 0..epochs.take_while(is_ahead).count(),
        }
    }

    fn team(&self, context: &Context) -> Vec<Member> {
        let is_usable =
            |node: &&NodeId| self.is_trusted(**node, context) && !self.unfit.contains(node);
        self.workers
            .keys()
            .filter(is_usable)
            .filter_map(|&node| self.member(node, context))
            .collect()
    }

    fn member(&self, node: NodeId, context: &Context) -> Option<Member> {
        self.spares.iter().chain(&context.members).find(|member| member.id == node).copied()
    }

    /// Whether the pass would wait longer for replays than it takes to do again what has been done.
    fn would_stall(&self, ahead: Range<usize>, team: &[Member]) -> bool {
        let epochs = &self.epochs[ahead];
        let stall = |block: &[Epoch]| {
            let member = team.iter().find(|member| member.id == block[0].worker)?;
            let len: u64 = block.iter().map(|epoch| epoch.span.len()).sum();
            let excess = len.saturating_sub(self.workers[&member.id].room.instructions());
            Some(excess / u64::from(member.cores))
        };
        let stalls: u64 =
            epochs.chunk_by(|one, next| one.worker == next.worker).filter_map(stall).sum();
        // An epoch that may be killing its workers is not shown to all of them at once.
        let is_suspect = epochs.iter().any(|epoch| epoch.victims.len() > 1);
        team.len() > 1
            && !is_suspect
            && stalls > epochs.iter().map(Epoch::replayed).sum::<u64>() / plan::cores(team)
    }

    /// New epochs for those `ahead`, in ascending order. The blocks depend on the recording and the
    /// team, and only coarsely on what was measured, so that other queries deal alike and share them.
    fn waves(
        &self,
        ahead: Range<usize>,
        team: &[Member],
        bytes_per_instruction: f64,
    ) -> Vec<(Span, NodeId)> {
        let (first, last) = (&self.epochs[ahead.start], &self.epochs[ahead.end - 1]);
        let region = Span { start: first.span.start, end: last.span.end };
        let room = |member: &Member| self.workers[&member.id].room.bytes / u64::from(member.cores);
        let mut rooms: Vec<u64> = team.iter().map(room).collect();
        rooms.sort_unstable();
        // A few with far less room than the rest hold up the pass less than tiny blocks would.
        let most = rooms[rooms.len() / 4] as f64 * BLOCK_SHARE / bytes_per_instruction;
        let cores = plan::cores(team);
        let least = region.len().div_ceil(MOST_EPOCHS.max(cores));
        let (run, mut waves) = (self.instructions.0, 1_u64);
        while run.div_ceil(waves * cores) > (most as u64).max(least) {
            waves += waves.div_ceil(3);
        }

        let cut = |core: u64| {
            let at = u128::from(run) * u128::from(core) / u128::from(waves * cores);
            InstructionCount(at as u64)
        };
        let first_wave = u128::from(region.start.0) * u128::from(waves) / u128::from(run);
        let (mut epochs, mut core) = (Vec::new(), first_wave as u64 * cores);
        for member in team.iter().cycle() {
            let block = Span { start: cut(core), end: cut(core + u64::from(member.cores)) };
            if block.start >= region.end {
                break;
            }
            epochs.extend(self.divide(block, member.cores.into(), member.id));
            core += u64::from(member.cores);
        }
        epochs.retain(|epoch| epoch.0.overlaps(region));
        for (span, _) in &mut epochs {
            *span = Span { start: span.start.max(region.start), end: span.end.min(region.end) };
        }
        epochs
    }

    /// A worker holds an epoch whole, so one that is larger than its room could never be crossed.
    fn cut_the_oversized(&mut self, gather: &mut Gather, context: &mut Context) {
        for index in (0..self.epochs.len()).rev() {
            let Epoch { span, worker, duty, ref status, .. } = self.epochs[index];
            let room = self.workers.get(&worker).map_or(u64::MAX, |link| link.room.instructions());
            let most_parts = MOST_EPOCHS.saturating_sub(self.epochs.len() as u64);
            if span.len() > room && !status.sealed && duty != Duty::Rest && most_parts > 1 {
                let cores = self.member(worker, context).map_or(1, |member| member.cores);
                let part = room as f64 * BLOCK_SHARE / f64::from(cores.min(MOST_PARTS_IN_ROOM));
                let count = span.len().div_ceil((part as u64).max(1)).min(most_parts);
                let parts = self.divide(span, count, worker);
                if parts.len() > 1 {
                    self.reassign(&parts, None, gather, context);
                }
            }
        }
    }

    fn divide(&self, span: Span, count: u64, worker: NodeId) -> Vec<(Span, NodeId)> {
        let cuts = Cutter::new(span, &self.checkpoints).divide(count);
        cuts.windows(2).map(|ends| (Span { start: ends[0], end: ends[1] }, worker)).collect()
    }
}
