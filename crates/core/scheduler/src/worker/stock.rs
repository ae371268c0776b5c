//! What a node has sealed. It belongs to no query, so later queries skip the replay.
//!
//! An epoch may have been sealed in several pieces, because idle cores shared it or because its
//! replay gave way to another. Whoever asks for it gets them joined, and cannot tell.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use contrail_machine::Span;
use contrail_query::Policy;
use contrail_summary::Summary;

use crate::{Load, Sealed, Series, peer::Context, room::Weight};

pub(super) type Key = (Series, Span);

#[derive(Debug, Default)]
pub(super) struct Stock {
    pieces: BTreeMap<Key, Piece>,
    bytes: u64,
    /// The worth of the last piece to be evicted. Each use starts from here, so that even a
    /// valuable piece goes in the end if nobody uses it. This is Cao and Irani's GreedyDual-Size.
    floor: f64,
}

#[derive(Debug)]
struct Piece {
    sealed: Arc<dyn Sealed>,
    /// The floor at its last use, plus the instructions that it covers for each byte.
    worth: f64,
}

/// Pieces that follow each other without a gap.
#[derive(Debug)]
struct Joined(Vec<Arc<dyn Sealed>>);

/// Pieces of a span that do not overlap, and what lies between them.
#[derive(Debug)]
pub(super) struct Cover {
    pub(super) pieces: Vec<Span>,
    pub(super) gaps: Vec<Span>,
}

/// However much the running queries hold, the others' summaries keep this part of the budget, in
/// percent. Otherwise one huge query would make every recording cold.
const RESERVE: u64 = 25;
/// One `index` query can hold more than the whole budget. While it runs, the summaries under other
/// policies keep this part.
const RESERVE_BESIDE_INDEX: u64 = 85;

impl Stock {
    pub(super) fn load(&self) -> Load {
        Load { epochs_sealed: self.pieces.len(), summary_bytes: self.bytes, ..Load::default() }
    }

    pub(super) fn has(&self, key: Key) -> bool {
        self.cover(key).gaps.is_empty()
    }

    pub(super) fn cover(&self, (series, span): Key) -> Cover {
        let from = (series, Span { start: span.start, end: span.start });
        let within = self.pieces.range(from..).map(|(&key, _)| key);
        let within = within.take_while(|key| key.0 == series && key.1.start < span.end);
        Cover::new(span, within.map(|key| key.1))
    }

    /// Of the pieces that it has of an epoch.
    pub(super) fn weight(&self, key @ (series, _): Key) -> Weight {
        let weigh = |span: Span| Weight {
            instructions: span.len(),
            bytes: self.pieces[&(series, span)].sealed.bytes(),
        };
        self.cover(key).pieces.into_iter().map(weigh).sum()
    }

    pub(super) fn bytes_of(&self, picks: impl Fn(Series) -> bool) -> u64 {
        let picked = self.pieces.iter().filter(|(key, _)| picks(key.0));
        picked.map(|(_, piece)| piece.sealed.bytes()).sum()
    }

    /// The epoch cannot be evicted while the handle lives.
    pub(super) fn pin(&mut self, key: Key) -> Option<Arc<dyn Sealed>> {
        let cover = Some(self.cover(key)).filter(|cover| cover.gaps.is_empty())?;
        let take = |span: Span| {
            let piece = self.pieces.get_mut(&(key.0, span)).expect("it is in the cover");
            piece.worth = self.floor + density(span, &*piece.sealed);
            piece.sealed.clone()
        };
        Some(Arc::new(Joined(cover.pieces.into_iter().map(take).collect())))
    }

    pub(super) fn spans(&self, series: Series) -> impl Iterator<Item = Span> {
        let all = (series, Span::new(0, 0))..=(series, Span::new(u64::MAX, u64::MAX));
        self.pieces.range(all).map(|(key, _)| key.1)
    }

    pub(super) fn add(&mut self, key: Key, sealed: Arc<dyn Sealed>) {
        self.remove(key);
        self.bytes += sealed.bytes();
        self.pieces.insert(key, Piece { worth: self.floor + density(key.1, &*sealed), sealed });
    }

    /// Forgets every piece but those of the series that running queries use.
    pub(super) fn clear(&mut self, is_in_use: impl Fn(Series) -> bool, context: &mut Context) {
        let unused: Vec<Key> =
            self.pieces.keys().filter(|key| !is_in_use(key.0)).copied().collect();
        unused.into_iter().for_each(|key| context.discard(self.remove(key)));
    }

    /// Forgets the pieces of a copy that has gone bad, unless they have been replaced already.
    pub(super) fn discard(&mut self, (series, _): Key, bad: &Arc<dyn Sealed>) {
        for span in self.spans(series).collect::<Vec<_>>() {
            let sealed = &self.pieces[&(series, span)].sealed;
            if bad.pieces().iter().any(|piece| Arc::ptr_eq(piece, sealed)) {
                self.remove((series, span));
            }
        }
    }

    /// `is_awaited` picks the pieces of epochs that are wanted and not yet whole.
    pub(super) fn evict(&mut self, is_awaited: impl Fn(Key) -> bool, context: &mut Context) {
        let budget = context.limits.summary_bytes;
        if self.bytes <= budget {
            return;
        }
        let is_index = |key: &Key| key.0.policy == Policy::Index;
        let (index, others): (Vec<_>, Vec<_>) = self.pieces.iter().partition(|one| is_index(one.0));
        let other_bytes: u64 = others.iter().map(|(_, piece)| piece.sealed.bytes()).sum();
        let spares_others = other_bytes <= budget / 100 * RESERVE_BESIDE_INDEX
            && index.iter().any(|(key, piece)| piece.is_pinned() || is_awaited(**key));
        let is_kept = |key| is_awaited(key) || spares_others && !is_index(&key);
        self.evict_unused(self.bytes - budget, budget / 100 * RESERVE, is_kept, context);
    }

    /// Leaves no more than `bytes` besides the epochs that are `held`. Says whether it evicted any.
    pub(super) fn evict_beyond(
        &mut self,
        bytes: u64,
        held: &BTreeSet<Key>,
        context: &mut Context,
    ) -> bool {
        if self.bytes <= bytes {
            return false;
        }
        let pieces = |&key: &Key| self.cover(key).pieces.into_iter().map(move |span| (key.0, span));
        let kept: BTreeSet<Key> = held.iter().flat_map(pieces).collect();
        // A piece that is about to be let go must not push out others.
        let unused = self.pieces.iter().filter(|one| !kept.contains(one.0) && !one.1.is_pinned());
        let unused_bytes: u64 = unused.map(|(_, piece)| piece.sealed.bytes()).sum();
        self.evict_bytes(unused_bytes.saturating_sub(bytes), |key| kept.contains(&key), context)
    }

    /// Whatever the budget. Says whether there was anything to evict.
    pub(super) fn evict_bytes(
        &mut self,
        bytes: u64,
        is_awaited: impl Fn(Key) -> bool,
        context: &mut Context,
    ) -> bool {
        let before = self.bytes;
        self.evict_unused(bytes, 0, is_awaited, context);
        self.bytes < before
    }

    fn evict_unused(
        &mut self,
        bytes: u64,
        spared_bytes: u64,
        is_awaited: impl Fn(Key) -> bool,
        context: &mut Context,
    ) {
        let goal = self.bytes.saturating_sub(bytes);
        let mut unused: Vec<(Key, f64, u64)> = (self.pieces.iter())
            .filter(|(key, piece)| !piece.is_pinned() && !is_awaited(**key))
            .map(|(&key, piece)| (key, piece.worth, piece.sealed.bytes()))
            .collect();
        unused.sort_by(|one, other| one.1.total_cmp(&other.1));
        let mut unused_bytes: u64 = unused.iter().map(|piece| piece.2).sum();
        for (key, worth, bytes) in unused {
            if self.bytes <= goal || unused_bytes <= spared_bytes {
                break;
            }
            unused_bytes -= bytes;
            self.floor = self.floor.max(worth);
            context.discard(self.remove(key));
        }
    }

    fn remove(&mut self, key: Key) -> Option<Arc<dyn Sealed>> {
        let Piece { sealed, .. } = self.pieces.remove(&key)?;
        self.bytes -= sealed.bytes();
        Some(sealed)
    }
}

impl Piece {
    fn is_pinned(&self) -> bool {
        Arc::strong_count(&self.sealed) > 1
    }
}

impl Cover {
    /// Of the `candidates`, which ascend, takes the longest that starts first, and so on.
    pub(super) fn new(span: Span, candidates: impl Iterator<Item = Span>) -> Cover {
        let mut pieces: Vec<Span> = Vec::new();
        for candidate in candidates.filter(|&candidate| span.includes(candidate)) {
            match pieces.last_mut() {
                Some(last) if last.start == candidate.start => *last = candidate,
                Some(last) if last.end > candidate.start => {}
                _ => pieces.push(candidate),
            }
        }
        let starts = [span.start].into_iter().chain(pieces.iter().map(|piece| piece.end));
        let ends = pieces.iter().map(|piece| piece.start).chain([span.end]);
        let gaps = starts.zip(ends).map(|(start, end)| Span { start, end });
        Cover { gaps: gaps.filter(|gap| !gap.is_empty()).collect(), pieces }
    }
}

impl Joined {
    /// The piece that has a summary, and its index there.
    fn locate(&self, mut index: usize) -> Option<(&dyn Sealed, usize)> {
        for piece in &self.0 {
            match index.checked_sub(piece.summary_count()) {
                Some(later) => index = later,
                None => return Some((&**piece, index)),
            }
        }
        None
    }
}

impl Sealed for Joined {
    fn summary_count(&self) -> usize {
        self.0.iter().map(|piece| piece.summary_count()).sum()
    }

    fn bytes(&self) -> u64 {
        self.0.iter().map(|piece| piece.bytes()).sum()
    }

    fn summary(&self, index: usize) -> Option<Arc<Summary>> {
        self.locate(index).and_then(|(piece, index)| piece.summary(index))
    }

    fn expect(&self, index: usize, turn: u64) {
        if let Some((piece, index)) = self.locate(index) {
            piece.expect(index, turn);
        }
    }

    fn read_ahead(&self, index: usize) {
        if let Some((piece, index)) = self.locate(index) {
            piece.read_ahead(index);
        }
    }

    fn is_in_memory(&self) -> bool {
        self.0.iter().all(|piece| piece.is_in_memory())
    }

    fn pieces(&self) -> &[Arc<dyn Sealed>] {
        &self.0
    }
}

fn density(span: Span, sealed: &dyn Sealed) -> f64 {
    span.len() as f64 / sealed.bytes().max(1) as f64
}
