//! Traffic for `guests/mixer`: mail all day, and for twelve minutes the sealing of mailboxes.

use std::ops::Range;

use contrail_machine::{Channel, InstructionCount, Time};
use contrail_query::Policy;

use super::{Clients, FIRST_CLIENT_CHANNEL, Outbox, scaled, words};
use crate::{
    day::{Moment, at},
    dice::Dice,
    incident::{Flow, Plot, Question, Step},
};

/// The phase of heavy mixing, which holds 3% of the run's instructions.
const SEALING: Range<Time> = at(10, 0)..at(10, 12);

// These two mirror the guest.
const MAILBOX_COUNT: u32 = 2048;
const SLOT_COUNT: u32 = 32;
/// Lower mailboxes are kept for the plots.
const FIRST_MAILBOX: u32 = 4;

const PLOTS: &[Plot] = &[
    Plot {
        name: "changed-seal",
        story: "The seal of a mailbox is not the one expected. Which mail went into its first word?",
        policy: Policy::Data,
        question: Question::Sources,
        steps: &[
            // The first word of a seal covers the first 32 bytes of each message.
            Step::new(at(6, 5), "SEND 0 Minutes of the board\n"),
            Step::new(at(7, 30), "SEND 1 Backdated contract\n"),
            Step::new(at(9, 0), "FORWARD 1 0 0\n"),
            Step::new(at(10, 6), "SEAL 0\n").expect(
                "SEAL ########",
                &[Flow::Computed("########", &["Minutes of the board", "Backdated contract"])],
            ),
        ],
    },
    Plot {
        name: "forwarded-code",
        story: "A door code is mailed to one person at 06:10. Which replies held a copy of it?",
        policy: Policy::Copy,
        question: Question::Sinks("8841-2097"),
        steps: &[
            Step::new(at(6, 10), "SEND 2 The door code is 8841-2097\n"),
            Step::new(at(8, 20), "FORWARD 2 0 3\n"),
            Step::new(at(11, 45), "READ 3 0\n")
                .expect("MAIL The door code is 8841-2097", &[Flow::Copied("8841-2097")]),
        ],
    },
];

#[derive(Debug)]
pub(super) struct Correspondents {
    dice: Dice,
    mailboxes: u32,
    next_to_seal: u32,
}

impl Correspondents {
    pub(super) fn new(instructions: InstructionCount, seed: u64) -> Correspondents {
        // Few enough that all are full when the sealing starts.
        let mailboxes = scaled(instructions, 2_000_000, 4, MAILBOX_COUNT - FIRST_MAILBOX);
        Correspondents { dice: Dice::new(seed), mailboxes, next_to_seal: 0 }
    }
}

impl Clients for Correspondents {
    fn next(&mut self, now: Moment, outbox: &mut Outbox) -> Channel {
        let dice = &mut self.dice;
        let [mailbox, other] = [(); 2].map(|()| FIRST_MAILBOX + dice.below(self.mailboxes));
        let age = dice.zipf(SLOT_COUNT, 2);
        match dice.below(100) {
            0..50 if SEALING.contains(&now.time) => {
                say!(outbox, "SEAL", FIRST_MAILBOX + self.next_to_seal);
                self.next_to_seal = (self.next_to_seal + 1) % self.mailboxes;
            }
            0..25 => say!(outbox, "SEARCH", mailbox, dice.pick(words::SURNAMES)),
            25..55 => say!(outbox, "READ", mailbox, age),
            55..60 => say!(outbox, "FORWARD", mailbox, age, other),
            _ => {
                let (sender, order) = (words::firm(dice), dice.below(1_000_000));
                say!(
                    outbox,
                    "SEND",
                    mailbox,
                    sender,
                    "sent order",
                    order,
                    "to",
                    words::address(dice)
                );
            }
        }
        Channel(FIRST_CLIENT_CHANNEL + mailbox % 64)
    }

    fn plots(&self) -> &'static [Plot] {
        PLOTS
    }
}
