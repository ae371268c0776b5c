//! The events whose values are wanted. There may be many millions, so each takes only two bits.

use std::collections::HashMap;

use contrail_machine::EventNumber;
use contrail_recording::Error;

use super::names::Wanted;
use super::values::{Alternatives, Values};
use crate::sieve::Tally;

#[derive(Default)]
pub(super) struct Asked {
    pub(super) within: Option<Wanted>,
    /// In order.
    blocks: Vec<Block>,
    /// Of the events that are decided, and within.
    pub(super) tallies: HashMap<Alternatives, Tally>,
    /// If they are wanted: for each decided event, where each of its parts begins, and that part's values.
    pub(super) parts: Option<HashMap<EventNumber, Vec<(u64, Alternatives)>>>,
}

/// 64 events with successive numbers.
struct Block {
    index: u64,
    /// Those that are asked about, and have been given no values.
    undecided: u64,
    within: u64,
}

impl Asked {
    pub(super) fn new(within: Option<Wanted>) -> Asked {
        Asked { within, ..Asked::default() }
    }

    pub(super) fn keeping_parts() -> Asked {
        Asked { parts: Some(HashMap::new()), ..Asked::default() }
    }

    /// For an event that has been decided.
    pub(super) fn set_parts(&mut self, number: EventNumber, own: &[(u64, Alternatives)]) {
        if let Some(parts) = &mut self.parts {
            parts.insert(number, own.to_vec());
        }
    }

    /// The numbers must ascend.
    pub(super) fn add(&mut self, number: EventNumber, values: &mut Values) -> Result<(), Error> {
        let (index, bit) = place(number);
        match self.blocks.last_mut().filter(|it| it.index == index) {
            Some(block) => block.undecided |= bit,
            None => {
                values.reserve(size_of::<Block>())?;
                self.blocks.push(Block { index, undecided: bit, within: 0 });
            }
        }
        Ok(())
    }

    pub(super) fn are_all_decided(&self) -> bool {
        self.blocks.iter().all(|block| block.undecided == 0)
    }

    pub(super) fn is_undecided(&self, number: EventNumber) -> bool {
        self.find(number).is_some_and(|(block, bit)| self.blocks[block].undecided & bit != 0)
    }

    pub(super) fn is_within(&self, number: EventNumber) -> bool {
        self.find(number).is_some_and(|(block, bit)| self.blocks[block].within & bit != 0)
    }

    /// Counts the event under the alternatives. An event whose bytes belong to several requests is counted for each.
    pub(super) fn decide(
        &mut self,
        number: EventNumber,
        alternatives: Alternatives,
        values: &mut Values,
    ) {
        let (block, bit) = self.find(number).expect("only asked events are given values");
        self.blocks[block].undecided &= !bit;
        self.set_parts(number, &[(0, alternatives)]);
        if self.within.as_ref().is_none_or(|wanted| values.is_within(alternatives, wanted)) {
            self.blocks[block].within |= bit;
            self.tallies.entry(alternatives).or_default().add(Tally::of(number));
        }
    }

    fn find(&self, number: EventNumber) -> Option<(usize, u64)> {
        let (index, bit) = place(number);
        Some((self.blocks.binary_search_by_key(&index, |it| it.index).ok()?, bit))
    }
}

fn place(EventNumber(number): EventNumber) -> (u64, u64) {
    (number / 64, 1 << (number % 64))
}
