//! One number that names what all four lanes of a register or a word hold.
//!
//! A *cell* has four lanes. It is an aligned word or a register as the epoch found it, or else a
//! node of the log. A term takes a cell in one of six ways, and its range says which:
//!
//! | term | lane *i* holds |
//! |---|---|
//! | `4 * cell + k` | the cell's lane *k* |
//! | `FIRST_OF_CELL + 2 * cell` | the cell's lane *i*: the lanes are *apart* |
//! | `FIRST_OF_CELL + 2 * cell + 1` | the union of the cell's lanes: it is taken *whole* |
//!
//! So taking one lane of a term, or the union of its lanes, is arithmetic and logs nothing. Every
//! term whose lanes are not apart is *uniform*, and can stand for a single byte.

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[repr(transparent)]
pub struct Term(pub u32);

/// A word's cell is its location divided by four. The lanes of the registers are locations 4 to
/// 127, which are no part of memory.
pub(super) const FIRST_NODE_CELL: u32 = 1 << 29;

/// How a term takes its cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Take {
    Lane(u32),
    Apart,
    Whole,
}

impl Term {
    pub const CLEAN: Term = Term(0);
    /// The most nodes that terms can name.
    pub const NODES: u32 = 1 << 27;
    pub const CELLS: u32 = FIRST_NODE_CELL + Term::NODES;
    pub const FIRST_OF_CELL: Term = Term(4 * Term::CELLS);
    pub const FIRST_OF_NODE: Term = Term::apart(FIRST_NODE_CELL);
    /// No term is this large. The shadow and the log use such numbers in their own ways.
    pub const FIRST_SPECIAL: Term = Term::apart(Term::CELLS);

    /// The word or register at an aligned location, before anything has written it.
    #[inline(always)]
    pub(super) fn untouched(location: u32) -> Term {
        Term::apart(location / 4)
    }

    #[inline(always)]
    pub(super) fn of_node(index: usize) -> Term {
        Term::apart(FIRST_NODE_CELL + index as u32)
    }

    #[inline(always)]
    const fn apart(cell: u32) -> Term {
        Term(Term::FIRST_OF_CELL.0 + 2 * cell)
    }

    #[inline(always)]
    pub fn is_apart(self) -> bool {
        self >= Term::FIRST_OF_CELL && self.0 & 1 == 0
    }

    /// The union of the four lanes, in every lane.
    #[inline(always)]
    pub fn whole(self) -> Term {
        Term(self.0 | u32::from(self >= Term::FIRST_OF_CELL))
    }

    /// One of the lanes, in every lane.
    #[inline(always)]
    pub(super) fn lane(self, lane: u32) -> Term {
        if self.is_apart() { Term(4 * self.cell() + lane) } else { self }
    }

    #[inline(always)]
    pub(super) fn lanes(self) -> [Term; 4] {
        [0, 1, 2, 3].map(|lane| self.lane(lane))
    }

    /// The inverse of [`Term::lanes`], where there is one.
    #[inline(always)]
    pub(super) fn from_lanes(lanes: [Term; 4]) -> Option<Term> {
        let first = lanes[0];
        if lanes == [first; 4] {
            return Some(first);
        }
        let apart = (first < Term::FIRST_OF_CELL).then(|| Term::apart(first.cell()))?;
        (apart.lanes() == lanes).then_some(apart)
    }

    /// For a special number, this is past the last cell.
    #[inline(always)]
    pub(super) fn cell(self) -> u32 {
        let of_cell = self.0.wrapping_sub(Term::FIRST_OF_CELL.0) / 2;
        std::hint::select_unpredictable(self < Term::FIRST_OF_CELL, self.0 / 4, of_cell)
    }

    #[inline(always)]
    pub(super) fn take(self) -> Take {
        match self {
            _ if self < Term::FIRST_OF_CELL => Take::Lane(self.0 % 4),
            _ if self.is_apart() => Take::Apart,
            _ => Take::Whole,
        }
    }

    /// The index of its node in the log. If it has none, this is [`Term::NODES`] or more.
    #[inline(always)]
    pub(super) fn node(self) -> usize {
        self.cell().wrapping_sub(FIRST_NODE_CELL) as usize
    }

    /// The same way of taking the cell that is `cells` before its own.
    #[inline(always)]
    pub(super) fn moved_back(self, cells: u32) -> Term {
        Term(self.0 - (cells << (1 + u32::from(self < Term::FIRST_OF_CELL))))
    }
}
