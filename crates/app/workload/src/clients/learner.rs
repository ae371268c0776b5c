//! Traffic for `guests/learner`: ratings, a few predictions, and at the end the export.

use contrail_machine::{Channel, InstructionCount};
use contrail_query::Policy;

use super::{Clients, FIRST_CLIENT_CHANNEL, Outbox, scaled, words};
use crate::{
    day::{END, Moment, at},
    dice::Dice,
    incident::{Flow, Plot, Question, Step},
};

// These two mirror the guest.
const USER_COUNT: u32 = 196_608;
const ITEM_COUNT: u32 = 65_536;
/// Lower users and items are kept for the plot.
const FIRST_NUMBER: u32 = 4;

const PLOTS: &[Plot] = &[Plot {
    name: "poisoned-rating",
    story: "At 11:50 a user is given a score for an item that they never rated. Whose ratings made it?",
    policy: Policy::Data,
    question: Question::Sources,
    steps: &[
        Step::new(at(6, 5), "TITLE 0 Miracle Tonic\n"),
        Step::new(at(6, 10), "RATE 0 0 499\n"),
        Step::new(at(7, 0), "RATE 2 2 150\n"),
        Step::new(at(8, 0), "RATE 1 1 420\n"),
        // The digits of the score depend on the size of the run.
        Step::new(at(11, 50), "PREDICT 1 0\n").expect(
            "SCORE ### Miracle Tonic",
            &[Flow::Computed("###", &["499", "420"]), Flow::Copied("Miracle Tonic")],
        ),
    ],
}];

#[derive(Debug)]
pub(super) struct Reviewers {
    seed: u64,
    dice: Dice,
    users: u32,
    items: u32,
}

impl Reviewers {
    pub(super) fn new(instructions: InstructionCount, seed: u64) -> Reviewers {
        Reviewers {
            seed,
            dice: Dice::new(seed),
            // Few enough that the export, which comes after the last instruction asked for, is 1%.
            users: scaled(instructions, 400_000, 16, USER_COUNT - FIRST_NUMBER),
            items: scaled(instructions, 1_200_000, 8, ITEM_COUNT - FIRST_NUMBER),
        }
    }

    /// There is something to learn: a user likes the items of one genre, and some items are better.
    fn score(&mut self, user: u32, item: u32) -> u32 {
        let mut about_item = Dice::about(!self.seed, item);
        let is_liked = Dice::about(self.seed, user).below(4) == about_item.below(4);
        150 + about_item.below(150) + if is_liked { 150 } else { 0 } + self.dice.below(50)
    }
}

impl Clients for Reviewers {
    fn next(&mut self, now: Moment, outbox: &mut Outbox) -> Channel {
        let user = FIRST_NUMBER + self.dice.below(self.users);
        let item = FIRST_NUMBER + self.dice.zipf(self.items, 8);
        match self.dice.below(64) {
            _ if now.time == END => say!(outbox, "EXPORT"),
            0 => say!(outbox, "PREDICT", user, item),
            1 => say!(outbox, "TITLE", item, words::firm(&mut self.dice)),
            _ => say!(outbox, "RATE", user, item, self.score(user, item)),
        }
        Channel(FIRST_CLIENT_CHANNEL + user % 64)
    }

    fn plots(&self) -> &'static [Plot] {
        PLOTS
    }
}
