//! From terms to tags: spells out what survives as unions of single bytes, which is what is sealed.
//!
//! A node's lanes are kept as a base that tells them apart and one tag that they all share. So a
//! word that is copied through many addresses under `index` costs one union at each step, and four
//! only where its lanes are at last used apart.

use std::hint::select_unpredictable;

use super::{
    Moves, Term, Tracker,
    collect::Marks,
    log::{Entry, Node, is_half},
    shadow::mixed_index,
    term::{FIRST_NODE_CELL, Take},
};
use crate::{
    Port, pages,
    prefetch::{STEPS_AHEAD, prefetch, with_later},
    seal::{Changes, Graph},
    tag::{Lanes, Tag},
    unions::Unions,
};

/// Working space, kept because fresh memory costs more than the work.
pub(crate) struct Lowering {
    marks: Marks,
    changed: Vec<(u32, Term)>,
    bases: Vec<Lanes>,
}

/// What is known of the nodes that are alive. Sealing drops any that are not after all.
#[derive(Clone, Copy)]
pub(crate) enum Alive {
    /// Those before this one are taken to be, which saves marking them.
    Before(usize),
    /// [`Lowering::mark_all`] has marked them.
    Marked,
}

/// A cell in tags. It takes the place of its node's entry.
#[derive(Clone, Copy)]
struct Lowered {
    /// [`NO_BASE`], or the first of four consecutive tags of bytes or of unions, or
    /// [`FIRST_LISTED_BASE`] and an index among the bases.
    base: u32,
    shared: Tag,
}

const NO_BASE: u32 = 0;
/// Listed bases take the range of the words' tags.
const FIRST_LISTED_BASE: u32 = Tag::FIRST_WORD.0;
const MOST_LISTED_BASES: u32 = Tag::FIRST_UNION.0 - FIRST_LISTED_BASE;

struct Speller<'a> {
    unions: &'a mut Unions,
    bases: &'a mut Vec<Lanes>,
}

impl Lowering {
    pub(crate) fn new() -> Lowering {
        Lowering { marks: Marks::default(), changed: Vec::new(), bases: Vec::new() }
    }

    /// Returns how many nodes are alive. The marks hold until a node is added or collected.
    pub(crate) fn mark_all(&mut self, tracker: &mut Tracker) -> usize {
        let (marks, Tracker { registers, shadow, log, sent, .. }) = (&mut self.marks, tracker);
        // Otherwise a dead node could be found there, and used again.
        log.forget_recent();
        marks.reset(0, log.len());
        shadow.for_each_change(|_, term| marks.mark(term));
        marks.mark_all(registers);
        marks.mark_all(shadow.mixed.as_flattened());
        sent.runs.iter().for_each(|run| marks.mark(run.first));
        marks.spread(&log.entries);
        marks.count()
    }

    /// It uses up the tracker's state.
    pub(crate) fn lower(&mut self, tracker: &mut Tracker, alive: Alive, graph: &mut Graph) {
        let Lowering { marks, changed, bases } = self;
        pages::empty_with_room(changed, tracker.estimate_changes().0 / 4 * 5);
        let Tracker { registers, shadow, log, sent, .. } = tracker;
        changed.extend((4..).step_by(4).zip(registers[1..].iter().copied()));
        shadow.drain_changes(|address, term| changed.push((address, term)));

        if let Alive::Before(young) = alive {
            marks.reset(young, log.len());
            for (&(_, term), &(_, later)) in with_later(changed) {
                prefetch(&shadow.mixed, mixed_index(later).unwrap_or(0));
                match mixed_index(term) {
                    Some(index) => shadow.mixed[index].iter().for_each(|&lane| marks.mark(lane)),
                    None => marks.mark(term),
                }
            }
            sent.runs.iter().for_each(|run| marks.mark(run.first));
            marks.spread(&log.entries);
        }

        let Graph { unions, changes, outputs } = graph;
        pages::empty_with_room(bases, log.len());
        unions.reset(log.len() + changed.len());
        changes.reset(changed.len());
        pages::empty_with_room(outputs, sent.runs.len());
        let mut speller = Speller { unions, bases };
        if let Alive::Before(young) = alive {
            (0..young).for_each(|index| speller.replace(&mut log.entries, index));
        }
        marks.for_each(&mut log.entries, |entries, index| speller.replace(entries, index));

        let entries = &log.entries[..];
        for (&(location, term), &(_, later)) in with_later(changed) {
            match mixed_index(later) {
                Some(index) => prefetch(&shadow.mixed, index),
                None => prefetch(entries, later.node().min(entries.len())),
            }
            let tags = match mixed_index(term) {
                Some(index) => each_lane(|lane| speller.tag(entries, shadow.mixed[index][lane])),
                None => speller.lanes(entries, term),
            };
            add_word(changes, location, tags);
        }

        for (sent, later) in with_later(&sent.runs) {
            prefetch(entries, later.first.node().min(entries.len()));
            if sent.steps {
                let lanes = sent.first.0..sent.first.0 + u32::from(sent.len);
                let mut tags = [Tag::CLEAN; 4];
                tags.iter_mut()
                    .zip(lanes)
                    .for_each(|(tag, lane)| *tag = speller.tag(entries, Term(lane)));
                Port::append_tags(outputs, sent.place, &tags[..usize::from(sent.len)]);
            } else {
                Port::append_alike(outputs, sent.place, speller.tag(entries, sent.first), sent.len);
            }
        }
        assert!(speller.unions.parents.len() <= Tag::MOST_UNIONS, "the log was not tidied");
    }
}

impl Speller<'_> {
    /// Every live node before this one has been replaced.
    #[inline(always)]
    fn replace(&mut self, entries: &mut [Entry], index: usize) {
        if let Some(later) = entries.get(index + STEPS_AHEAD) {
            later.iter().for_each(|term| prefetch(entries, term.node().min(index)));
        }
        let Lowered { base, shared } = self.lower(entries, index);
        entries[index] = [Term(base), Term(shared.0)];
    }

    #[inline(always)]
    fn lower(&mut self, entries: &[Entry], index: usize) -> Lowered {
        match Node::of(entries[index]) {
            // The halves of an assembly keep their terms for it.
            Node::Union(a, b) if is_half(entries, index) => Lowered { base: a.0, shared: Tag(b.0) },
            // Logging has looked for repeats of these already.
            Node::Union(a, b) if !(a.is_apart() | b.is_apart()) => {
                let (a, b) = (self.tag(entries, a), self.tag(entries, b));
                Lowered { base: NO_BASE, shared: self.unions.unite(a, b) }
            }
            Node::Union(a, b) => {
                let (a, b) = (self.term(entries, a), self.term(entries, b));
                self.unite(a, b)
            }
            Node::Pick(term, moves) => {
                let lowered = self.term(entries, term);
                self.pick(lowered, moves)
            }
            Node::Input { last_offset } => {
                Lowered { base: Tag::input(last_offset).0 - 3, shared: Tag::CLEAN }
            }
            Node::Assembly => {
                let ([a, b], [c, d]) = (entries[index - 2], entries[index - 1]);
                let lanes = each_lane(|lane| self.tag(entries, [a, b, c, d][lane]));
                self.listed(lanes, Tag::CLEAN)
            }
        }
    }

    #[inline(always)]
    fn term(&mut self, entries: &[Entry], term: Term) -> Lowered {
        match term.is_apart() {
            true => cell(entries, term),
            false => Lowered { base: NO_BASE, shared: self.tag(entries, term) },
        }
    }

    /// Of a uniform term.
    #[inline(always)]
    fn tag(&mut self, entries: &[Entry], term: Term) -> Tag {
        if term.cell() < FIRST_NODE_CELL {
            let word = Tag(Tag::FIRST_WORD.0 + term.cell());
            return select_unpredictable(term < Term::FIRST_OF_CELL, Tag(term.0), word);
        }
        match cell(entries, term) {
            Lowered { base: NO_BASE, shared } => shared,
            lowered => self.tag_with_base(lowered, term.take()),
        }
    }

    fn tag_with_base(&mut self, Lowered { base, shared }: Lowered, take: Take) -> Tag {
        let own = match take {
            Take::Lane(lane) => self.base(base)[lane as usize],
            Take::Whole | Take::Apart => self.unions.all(self.base(base)),
        };
        self.unions.unite(own, shared)
    }

    #[inline(always)]
    fn lanes(&mut self, entries: &[Entry], term: Term) -> Lanes {
        match self.term(entries, term) {
            Lowered { base: NO_BASE, shared } => [shared; 4],
            Lowered { base, shared } => {
                let own = self.base(base);
                each_lane(|lane| self.unions.unite(own[lane], shared))
            }
        }
    }

    #[inline(always)]
    fn unite(&mut self, a: Lowered, b: Lowered) -> Lowered {
        let shared = self.unions.unite(a.shared, b.shared);
        if a.base == NO_BASE || b.base == NO_BASE || a.base == b.base {
            return Lowered { base: a.base.max(b.base), shared };
        }
        let (a, b) = (self.base(a.base), self.base(b.base));
        let lanes = each_lane(|lane| self.unions.unite(a[lane], b[lane]));
        self.listed(lanes, shared)
    }

    fn pick(&mut self, Lowered { base, shared }: Lowered, moves: Moves) -> Lowered {
        let own = self.base(base);
        // A lane that is left clean must not get what the others share.
        let fills_all = moves.reached_from(Moves::ALL_LANES) == Moves::ALL_LANES;
        let (in_each, shared) = if fills_all { (Tag::CLEAN, shared) } else { (shared, Tag::CLEAN) };
        let lanes = each_lane(|lane| {
            let mut sources = moves.sources(lane as u8);
            let mut tag = if sources == 0 { Tag::CLEAN } else { in_each };
            while sources != 0 {
                tag = self.unions.unite(tag, own[sources.trailing_zeros() as usize % 4]);
                sources &= sources - 1;
            }
            tag
        });
        self.listed(lanes, shared)
    }

    /// The lanes are compared one by one, since reading all four would wait for their stores.
    #[inline(always)]
    fn listed(&mut self, lanes: Lanes, shared: Tag) -> Lowered {
        let [first, second, third, last] = lanes.map(|tag| tag.0);
        let step = second.wrapping_sub(first);
        if step <= 1 && third.wrapping_sub(second) == step && last.wrapping_sub(third) == step {
            if step == 0 {
                return Lowered { base: NO_BASE, shared: self.unions.unite(Tag(first), shared) };
            }
            if first != NO_BASE && (last < Tag::FIRST_WORD.0 || first >= Tag::FIRST_UNION.0) {
                return Lowered { base: first, shared };
            }
        }
        self.bases.push(lanes);
        Lowered { base: FIRST_LISTED_BASE + self.bases.len() as u32 - 1, shared }
    }

    #[inline(always)]
    fn base(&self, base: u32) -> Lanes {
        match base.wrapping_sub(FIRST_LISTED_BASE) {
            index @ ..MOST_LISTED_BASES => self.bases[index as usize],
            _ if base == NO_BASE => [Tag::CLEAN; 4],
            _ => Tag::untouched(base),
        }
    }
}

/// An array's `map` is left as a call if its closure is large, and its result goes through memory.
#[inline(always)]
fn each_lane(mut tag: impl FnMut(usize) -> Tag) -> Lanes {
    [tag(0), tag(1), tag(2), tag(3)]
}

#[inline(always)]
fn cell(entries: &[Entry], term: Term) -> Lowered {
    match term.cell().checked_sub(FIRST_NODE_CELL) {
        Some(index) => {
            let [base, shared] = entries[index as usize];
            Lowered { base: base.0, shared: Tag(shared.0) }
        }
        None => Lowered { base: 4 * term.cell(), shared: Tag::CLEAN },
    }
}

/// A word that has changed may still have bytes that have not.
#[inline(always)]
fn add_word(changes: &mut Changes, location: u32, tags: Lanes) {
    if tags.iter().zip(location..).any(|(tag, place)| tag.0 == place) {
        let changed = (location..).zip(tags).filter(|&(place, tag)| tag.0 != place);
        changed.for_each(|(place, tag)| changes.add(place, &[tag]));
    } else if tags == [tags[0]; 4] {
        changes.add_uniform_word(location, tags[0]);
    } else {
        changes.add(location, &tags);
    }
}
