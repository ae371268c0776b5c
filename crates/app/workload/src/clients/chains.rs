//! Traffic for `guests/chains`: entries for the ledger, tokens, audits and a regular seal.

use contrail_machine::{Channel, InstructionCount};
use contrail_query::Policy;

use super::{Clients, FIRST_CLIENT_CHANNEL, Outbox, scaled, words};
use crate::{
    day::{Moment, Timer, at},
    dice::Dice,
    incident::{Flow, Plot, Question, Step},
};

// These two mirror the guest. Token 0 is kept for the plot.
const ACCOUNT_COUNT: u32 = 4096;
const TOKEN_COUNT: u32 = 1024;

const PLOTS: &[Plot] = &[Plot {
    name: "restless-token",
    story: "A token is issued at the start, moved all day, and redeemed at the end. \
            Where did its secret come from?",
    policy: Policy::Copy,
    question: Question::Sources,
    steps: &[
        Step::new(at(6, 0), "ISSUE 0 first-to-the-end\n"),
        Step::new(at(12, 0), "REDEEM 0\n")
            .expect("TOKEN first-to-the-end", &[Flow::Copied("first-to-the-end")]),
    ],
}];

#[derive(Debug)]
pub(super) struct Clerks {
    dice: Dice,
    accounts: u32,
    seal: Timer,
}

impl Clerks {
    pub(super) fn new(instructions: InstructionCount, seed: u64) -> Clerks {
        let accounts = scaled(instructions, 200_000, 4, ACCOUNT_COUNT);
        Clerks { dice: Dice::new(seed), accounts, seal: Timer::every_minutes(10) }
    }
}

impl Clients for Clerks {
    fn next(&mut self, now: Moment, outbox: &mut Outbox) -> Channel {
        let dice = &mut self.dice;
        let (account, token) = (dice.below(self.accounts), dice.between(1, TOKEN_COUNT - 1));
        let mut eight_digits = || dice.between(10_000_000, 99_999_999);
        let secret = (eight_digits(), eight_digits());
        match dice.below(1000) {
            _ if self.seal.rings(now) => say!(outbox, "SEAL"),
            0..2 => say!(outbox, "AUDIT", account),
            2..30 => say!(outbox, "ISSUE", token, secret),
            30..60 => say!(outbox, "REDEEM", token),
            _ => say!(outbox, "POST", account, dice.below(100_000), "to", words::firm(dice)),
        }
        Channel(FIRST_CLIENT_CHANNEL + dice.below(64))
    }

    fn plots(&self) -> &'static [Plot] {
        PLOTS
    }
}
