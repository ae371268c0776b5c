//! Traffic for `guests/skew`: storing and searching, except while the repair pages are rebuilt.

use std::ops::Range;

use contrail_machine::{Channel, InstructionCount, Time};

use super::{Clients, FIRST_CLIENT_CHANNEL, Outbox, scaled, words};
use crate::{
    day::{self, Moment},
    dice::Dice,
};

/// The dear phase, which holds 3% of the run's instructions.
const REBUILDING: Range<Time> = day::at(9, 0)..day::at(9, 12);

// These four mirror the guest.
const PAGE_BYTES: usize = 1024;
const PAGE_WORDS: u32 = 256;
const STRIPE_PAGES: u32 = 8;
const STRIPE_COUNT: u32 = 4096;

/// This sets how much of the dear phase's graph stays live, and so its cost:
/// `journal/guests-hard-cases.md` has the measurements.
const REPAIRED_STRIPES_LIMIT: u32 = 2048;
const LONGEST_ENTRY: usize = 80;

#[derive(Debug)]
pub(super) struct Archivists {
    dice: Dice,
    stripes: u32,
    repaired_stripes: u32,
    pages_per_search: u32,
    next_page: u32,
    next_stripe: u32,
}

impl Archivists {
    pub(super) fn new(instructions: InstructionCount, seed: u64) -> Archivists {
        Archivists {
            dice: Dice::new(seed),
            // Few enough that all have been written when the rebuilding starts.
            stripes: scaled(instructions, 2_000_000, 2, STRIPE_COUNT),
            repaired_stripes: scaled(instructions, 4_000_000, 2, REPAIRED_STRIPES_LIMIT),
            pages_per_search: scaled(instructions, 500_000, 2, 16),
            next_page: 0,
            next_stripe: 0,
        }
    }
}

impl Clients for Archivists {
    fn next(&mut self, now: Moment, outbox: &mut Outbox) -> Channel {
        let (dice, pages) = (&mut self.dice, self.stripes * STRIPE_PAGES);
        if REBUILDING.contains(&now.time) {
            say!(outbox, "REBUILD", self.next_stripe, 1);
            self.next_stripe = (self.next_stripe + 1) % self.repaired_stripes;
        } else if dice.one_in(10) {
            say!(outbox, "CHECK", dice.below(self.repaired_stripes), dice.below(PAGE_WORDS));
        } else if dice.one_in(2) {
            let first = dice.below(pages - self.pages_per_search + 1);
            say!(outbox, "FIND", first, self.pages_per_search, words::person(dice));
        } else {
            outbox.put(("PUT ", self.next_page));
            while outbox.bytes().len() + LONGEST_ENTRY < PAGE_BYTES {
                outbox.put((" ", words::address(dice), ";"));
            }
            outbox.put("\n");
            self.next_page = (self.next_page + 1) % pages;
        }
        Channel(FIRST_CLIENT_CHANNEL + dice.below(16))
    }
}
