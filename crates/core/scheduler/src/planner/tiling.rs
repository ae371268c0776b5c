//! The epochs of a series: disjoint spans of the run, each planned, being replayed or sealed.
//!
//! Workers' reports are the truth. A tile is dropped when its worker no longer reports it, and
//! whatever a worker reports is adopted if it fits. So one rule serves a new planner, a replay
//! that seals as it goes, a split, an eviction, and a worker that comes back.

use std::collections::BTreeMap;

use contrail_machine::{InstructionCount, Span};

use crate::{NodeId, Stored, TaskId};

#[derive(Debug, Default)]
pub struct Tiling {
    tiles: BTreeMap<InstructionCount, Tile>,
    /// Set whenever a sealed tile comes, and whenever one goes.
    pub(super) has_new_summaries: bool,
    pub(super) has_lost_summaries: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Tile {
    pub span: Span,
    pub state: TileState,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum TileState {
    Planned,
    Replaying(TaskId),
    /// With the planner's serial number at the time, which is zero if no replay was seen.
    Sealed(Stored, u64),
}

impl Tiling {
    /// In the order of the run.
    pub fn overlapping(&self, span: Span) -> impl DoubleEndedIterator<Item = Tile> {
        let before = self.tiles.range(..=span.start).next_back();
        let first = before.filter(|(_, tile)| tile.span.end > span.start).map(|(start, _)| *start);
        let first = first.unwrap_or(span.start);
        let end = if span.is_empty() { first } else { span.end };
        self.tiles.range(first..end).map(|(_, tile)| *tile)
    }

    pub(super) fn tiles(&self) -> impl Iterator<Item = Tile> {
        self.tiles.values().copied()
    }

    /// The parts of `span` that have no tile, in the order of the run.
    pub(super) fn gaps(&self, span: Span) -> Vec<Span> {
        let (mut gaps, mut start) = (Vec::new(), span.start);
        for tile in self.overlapping(span) {
            gaps.push(Span { start, end: tile.span.start });
            start = tile.span.end;
        }
        gaps.push(Span { start, end: span.end });
        gaps.retain(|gap| !gap.is_empty());
        gaps
    }

    pub fn summary(&self, span: Span) -> Option<Stored> {
        self.tiles.get(&span.start).filter(|tile| tile.span == span)?.summary()
    }

    /// How many instructions of `span` have no summary.
    pub fn unsealed_in(&self, span: Span) -> u64 {
        let sealed = self.overlapping(span).filter(|tile| tile.summary().is_some());
        span.len() - sealed.map(|tile| tile.span.clipped_to(span).len()).sum::<u64>()
    }

    /// Takes the place of any planned tiles. An empty span is ignored.
    pub(super) fn insert(&mut self, span: Span, state: TileState) {
        for planned in self.overlapping(span).collect::<Vec<_>>() {
            assert_eq!(planned.state, TileState::Planned, "{span} overlaps {planned:?}");
            self.tiles.remove(&planned.span.start);
            self.put(Span { start: planned.span.start, end: span.start }, TileState::Planned);
            self.put(Span { start: span.end, end: planned.span.end }, TileState::Planned);
        }
        self.put(span, state);
    }

    /// `span` must be a tile's, or empty.
    pub(super) fn remove(&mut self, span: Span) {
        if !span.is_empty() {
            let tile = self.tiles.remove(&span.start).filter(|tile| tile.span == span);
            self.has_lost_summaries |= tile.expect("it is a tile").summary().is_some();
        }
    }

    /// Drops the summaries at `worker` that are not to be kept, and returns their spans.
    pub(super) fn retain_summaries(
        &mut self,
        worker: NodeId,
        keep: impl Fn(Stored) -> bool,
    ) -> Vec<Span> {
        let is_gone =
            |tile: &Tile| tile.summary().is_some_and(|one| one.node == worker && !keep(one));
        let gone: Vec<Span> = self.tiles().filter(is_gone).map(|tile| tile.span).collect();
        gone.iter().for_each(|&span| self.remove(span));
        gone
    }

    pub(super) fn check_invariants(&self) {
        let mut end = InstructionCount(0);
        for (start, tile) in &self.tiles {
            assert!(end <= *start && *start == tile.span.start && !tile.span.is_empty());
            end = tile.span.end;
        }
    }

    fn put(&mut self, span: Span, state: TileState) {
        if !span.is_empty() {
            self.has_new_summaries |= matches!(state, TileState::Sealed(..));
            self.tiles.insert(span.start, Tile { span, state });
        }
    }
}

impl Tile {
    pub fn summary(&self) -> Option<Stored> {
        match self.state {
            TileState::Sealed(file, _) => Some(file),
            _ => None,
        }
    }
}
