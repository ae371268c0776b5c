//! Sets as programs for a machine with a stack.
//!
//! Large sets that share branches still share them afterwards. Small branches are written wherever
//! they occur, since there are many, and looking each one up would cost more than writing it.

use contrail_query::Range;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::id_set::{FEW_LEAVES, ID_LIMIT, IdSet, Identity, Uniter};

/// A leaf's place is given by its distance from the leaf before.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Token {
    Range {
        distance: i64,
        more: u64,
    },
    Bits {
        distance: i64,
        bits: u64,
    },
    /// Replaces the top two by their union.
    Unite,
    /// Takes the top off, and gives it the next number.
    Share,
    Shared(u32),
}

#[derive(Default)]
pub(super) struct SharedSets {
    program: Program,
    numbers: FxHashMap<Identity, u32>,
}

#[derive(Default)]
struct Program {
    tokens: Vec<Token>,
    last_leaf: u64,
}

#[derive(Default)]
struct Machine {
    stack: Vec<IdSet>,
    last_leaf: u64,
    uniter: Uniter,
}

impl SharedSets {
    /// Takes a set that is more than a leaf.
    pub(super) fn add(&mut self, set: &IdSet) {
        let IdSet::Branch { halves, .. } = set else { return };
        if self.numbers.contains_key(&set.identity()) {
            return;
        }
        halves.iter().filter(|half| is_large(half)).for_each(|half| self.add(half));
        for half in halves.iter() {
            self.program.push(half, is_large(half).then(|| self.numbers[&half.identity()]));
        }
        self.program.tokens.extend([Token::Unite, Token::Share]);
        self.numbers.insert(set.identity(), self.numbers.len() as u32);
    }

    pub(super) fn tokens(&self) -> &[Token] {
        &self.program.tokens
    }

    /// Each set comes with whether it has been added.
    pub(super) fn write<'a>(&self, sets: impl Iterator<Item = (&'a IdSet, bool)>) -> Vec<Token> {
        let mut program = Program::default();
        for (set, is_shared) in sets {
            program.push(set, is_shared.then(|| self.numbers[&set.identity()]));
        }
        program.tokens
    }
}

impl Program {
    fn push(&mut self, set: &IdSet, number: Option<u32>) {
        let mut step =
            |leaf: u64| leaf as i64 - std::mem::replace(&mut self.last_leaf, leaf) as i64;
        let token = match (set, number) {
            (_, Some(number)) => Token::Shared(number),
            (IdSet::Empty, _) => unreachable!("no label or half is empty"),
            (&IdSet::Full { start, level }, _) => {
                Token::Range { distance: step(start), more: (1 << level) - 1 }
            }
            (&IdSet::Bits { start, bits }, _) => match bits.trailing_zeros() {
                low if (bits >> low).wrapping_add(1).is_power_of_two() => Token::Range {
                    distance: step(start + u64::from(low)),
                    more: u64::from((bits >> low).trailing_ones() - 1),
                },
                _ => Token::Bits { distance: step(start), bits },
            },
            (IdSet::Branch { halves, .. }, _) => {
                halves.iter().for_each(|half| self.push(half, None));
                Token::Unite
            }
        };
        self.tokens.push(token);
    }
}

impl Machine {
    /// Uniting two sets, and not trusting that they are halves, keeps every set well formed.
    fn run(&mut self, token: Token, shared: &[IdSet]) -> Option<()> {
        let mut step = |distance: i64| {
            self.last_leaf = self.last_leaf.checked_add_signed(distance)?;
            (self.last_leaf < ID_LIMIT).then_some(self.last_leaf)
        };
        let set = match token {
            Token::Range { distance, more } => {
                let first = step(distance)?;
                let last = first.checked_add(more).filter(|&last| last < ID_LIMIT)?;
                IdSet::from_range(Range { first, last })
            }
            Token::Bits { distance, bits } => {
                let start = step(distance).filter(|start| start.is_multiple_of(64) && bits != 0)?;
                IdSet::from_bits(start, bits)
            }
            Token::Unite => {
                let (high, low) = (self.stack.pop()?, self.stack.pop()?);
                self.uniter.union(&low, &high)
            }
            Token::Shared(number) => shared.get(number as usize)?.clone(),
            Token::Share => return None,
        };
        self.stack.push(set);
        Some(())
    }
}

pub(super) fn is_large(set: &IdSet) -> bool {
    set.leaves() > FEW_LEAVES
}

pub(super) fn read_shared(tokens: &[Token]) -> Option<Vec<IdSet>> {
    let (mut machine, mut shared) = (Machine::default(), Vec::new());
    for &token in tokens {
        match token {
            Token::Share => shared.push(machine.stack.pop()?),
            token => machine.run(token, &shared)?,
        }
    }
    Some(shared)
}

pub(super) fn read(tokens: &[Token], shared: &[IdSet]) -> Option<Vec<IdSet>> {
    let mut machine = Machine::default();
    tokens.iter().try_for_each(|&token| machine.run(token, shared))?;
    machine.stack.shrink_to_fit();
    Some(machine.stack)
}
