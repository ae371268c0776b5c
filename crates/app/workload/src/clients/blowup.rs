//! Traffic for `guests/blowup`: sensor readings, and now and then a look at one cell.

use contrail_machine::{Channel, InstructionCount};

use super::{Clients, FIRST_CLIENT_CHANNEL, Outbox, scaled};
use crate::{
    day::{END, Moment},
    dice::Dice,
};

// These three mirror the guest.
const CORRIDOR_COUNT: u32 = 4096;
const SHORTEST_CORRIDOR: u32 = 64;
const CORRIDOR_LENGTHS: u32 = 7;

#[derive(Debug)]
pub(super) struct Sensors {
    dice: Dice,
    corridors: u32,
}

impl Sensors {
    pub(super) fn new(instructions: InstructionCount, seed: u64) -> Sensors {
        let corridors = scaled(instructions, 2_000_000, 3, CORRIDOR_COUNT);
        Sensors { dice: Dice::new(seed), corridors }
    }
}

impl Clients for Sensors {
    fn next(&mut self, now: Moment, outbox: &mut Outbox) -> Channel {
        let corridor = self.dice.below(self.corridors);
        let cell = self.dice.below(SHORTEST_CORRIDOR << (corridor % CORRIDOR_LENGTHS));
        if self.dice.one_in(4) || now.time == END {
            say!(outbox, "READ", corridor, cell);
        } else {
            say!(outbox, "SENSE", corridor, cell, self.dice.between(1, 120));
        }
        Channel(FIRST_CLIENT_CHANNEL + corridor)
    }
}
