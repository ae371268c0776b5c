//! Traffic for `guests/compactor`: writes, reads and scans of customer records, and a regular hash.

use contrail_machine::{Channel, InstructionCount};
use contrail_query::Policy;

use super::{Clients, FIRST_CLIENT_CHANNEL, Outbox, words};
use crate::{
    day::{Moment, Timer, at},
    dice::Dice,
    incident::{Flow, Plot, Question, Step},
};

/// This mirrors the guest.
const KEY_COUNT: u64 = 1 << 19;
/// Lower keys are kept for the plots.
const FIRST_KEY: u32 = 8;
const KEYS_PER_SCAN: u32 = 16;

const PLOTS: &[Plot] = &[
    Plot {
        name: "stale-record",
        story: "A customer's record shows an old address at 11:55, though it was corrected at 08:00. \
                Where did the address come from?",
        policy: Policy::Data,
        question: Question::Sources,
        steps: &[
            Step::new(at(6, 5), "PUT 0 4 Old Mill Lane\n"),
            Step::new(at(6, 30), "COPY 0 1\n"),
            Step::new(at(8, 0), "PUT 0 19 Harbour Street\n"),
            Step::new(at(10, 15), "COPY 1 0\n"),
            Step::new(at(11, 55), "GET 0\n")
                .expect("VALUE 4 Old Mill Lane", &[Flow::Copied("4 Old Mill Lane")]),
        ],
    },
    Plot {
        name: "undeleted-password",
        story: "A password is stored by mistake at 06:10, and deleted at 07:00. \
                Which replies held a copy of it?",
        policy: Policy::Copy,
        question: Question::Sinks("hunter2-is-secret"),
        steps: &[
            Step::new(at(6, 10), "PUT 2 password hunter2-is-secret\n"),
            Step::new(at(6, 40), "COPY 2 3\n"),
            Step::new(at(7, 0), "DELETE 2\n"),
            Step::new(at(9, 0), "GET 2\n"),
            Step::new(at(11, 50), "GET 3\n")
                .expect("VALUE password hunter2-is-secret", &[Flow::Copied("hunter2-is-secret")]),
        ],
    },
];

#[derive(Debug)]
pub(super) struct Customers {
    dice: Dice,
    keys: u32,
    /// The first writes fill the store in order, so that it soon has its whole size.
    keys_written: u32,
    hash: Timer,
}

impl Customers {
    pub(super) fn new(instructions: InstructionCount, seed: u64) -> Customers {
        // The store grows slowly with the run, since every checkpoint holds all of it.
        let keys = (instructions.0.isqrt() / 5).min(KEY_COUNT - u64::from(FIRST_KEY)) as u32;
        Customers { dice: Dice::new(seed), keys, keys_written: 0, hash: Timer::every_minutes(10) }
    }
}

impl Clients for Customers {
    fn next(&mut self, now: Moment, outbox: &mut Outbox) -> Channel {
        let dice = &mut self.dice;
        let mut key = FIRST_KEY + dice.below(self.keys);
        match dice.below(100) {
            _ if self.hash.rings(now) => say!(outbox, "HASH"),
            0..20 => {
                let first = FIRST_KEY + dice.below(self.keys - KEYS_PER_SCAN + 1);
                say!(outbox, "SCAN", first, KEYS_PER_SCAN, dice.pick(words::GIVEN_NAMES));
            }
            20..22 => say!(outbox, "DELETE", key),
            22..25 => say!(outbox, "COPY", key, FIRST_KEY + dice.below(self.keys)),
            25..65 => say!(outbox, "GET", key),
            _ => {
                if self.keys_written < self.keys {
                    key = FIRST_KEY + self.keys_written;
                    self.keys_written += 1;
                }
                outbox.put(("PUT ", key));
                for _ in 0..dice.between(1, 4) {
                    outbox.put((" ", words::address(dice), ";"));
                }
                outbox.put("\n");
            }
        }
        Channel(FIRST_CLIENT_CHANNEL + dice.below(64))
    }

    fn plots(&self) -> &'static [Plot] {
        PLOTS
    }
}
