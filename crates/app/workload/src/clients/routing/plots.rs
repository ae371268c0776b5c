//! The routing server's incidents. They happen on an island that the other clients never visit.

use contrail_query::Policy;

use crate::{
    day::at,
    incident::{
        Flow::{Computed, Copied},
        Plot, Question, Step,
    },
};

/// The first plot loads the island, which the others use too.
pub(super) const PLOTS: &[Plot] = &[SLOW_ROUTE, WRONG_ADDRESS, HEAVY_STATEMENT, LEAKED_CARD];

const SLOW_ROUTE: Plot = Plot {
    name: "slow-route",
    story: "A trip of ten minutes is quoted at ten hours. Which inputs made that number? \
            One is a traffic report, hours earlier, with two zeros too many.",
    policy: Policy::Data,
    question: Question::Sources,
    steps: &[
        Step::new(
            at(6, 0),
            "JUNCTION 1 300000 0 Skerry Pier\nJUNCTION 2 302000 0 Skerry Village\n\
             JUNCTION 3 305000 0 Skerry Causeway\nJUNCTION 4 306000 0 Skerry Lighthouse\n\
             ROAD 1 2 2150 137\nROAD 2 3 3400 215\nROAD 3 4 1250 94\n",
        ),
        Step::new(at(6, 20), "TRAFFIC 3 4 118 slow vehicle\n"),
        Step::new(at(6, 30), "ROUTE 1 4\n"),
        Step::new(at(7, 10), "TRAFFIC 2 3 36200 heavy traffic\n"),
        Step::new(at(9, 0), "TRAFFIC 3 2 229 flowing freely\n"),
        Step::new(at(11, 45), "ROUTE 1 4\n")
            .expect("ROUTE seconds=36455 ", &[Computed("36455", &["137", "36200", "118"])]),
    ],
};

const WRONG_ADDRESS: Plot = Plot {
    name: "wrong-address",
    story: "A label printed just before noon has the wrong address. Where did it come from? \
            Not from the booking, but from a redirection that then slept for over five hours.",
    policy: Policy::Copy,
    question: Question::Sources,
    steps: &[
        Step::new(at(6, 0), "ACCOUNT SK1 Skerry Chandlers\n"),
        Step::new(at(6, 2), "BOOK KF-SKERRY-1 SK1 1 4 2400 The Keeper, Lighthouse Cottage\n"),
        Step::new(at(6, 10), "REDIRECT KF-SKERRY-1 2 Test User, 1 Example Street\n"),
        Step::new(at(8, 30), "SCAN KF-SKERRY-1 1 HH-0001 held for the ferry\n"),
        Step::new(at(11, 55), "LABEL KF-SKERRY-1\n").expect(
            "LABEL KF-SKERRY-1 from \"Skerry Chandlers\" to \"Test User, 1 Example Street\"",
            &[Copied("Skerry Chandlers"), Copied("Test User, 1 Example Street")],
        ),
    ],
};

const HEAVY_STATEMENT: Plot = Plot {
    name: "heavy-statement",
    story: "A florist is billed for most of a tonne. Which bookings add up to that? \
            One, long since delivered, gave its weight a thousand times too high.",
    policy: Policy::Data,
    question: Question::Sources,
    steps: &[
        Step::new(at(6, 1), "ACCOUNT SK2 Skerry Flowers\n"),
        Step::new(at(6, 5), "BOOK KF-SKERRY-2 SK2 2 1 640 Ferry Office, The Pier\n"),
        Step::new(at(7, 40), "BOOK KF-SKERRY-3 SK2 2 3 875000 Tide House, The Causeway\n"),
        Step::new(at(8, 15), "DELIVER KF-SKERRY-3 Morag Isbister\n"),
        Step::new(at(10, 5), "BOOK KF-SKERRY-4 SK2 2 4 1290 The Keeper, Lighthouse Cottage\n"),
        Step::new(at(11, 50), "STATEMENT SK2\n").expect(
            "STATEMENT SK2 \"Skerry Flowers\" grams=876930 ",
            &[Computed("876930", &["640", "875000", "1290"])],
        ),
    ],
};

const CARD: &str = "4111-1111-1111-1111";

const LEAKED_CARD: Plot = Plot {
    name: "leaked-card",
    story: "A customer typed a card number into their account's name. What did it touch? \
            Two labels and a statement, and nothing once the name had been corrected.",
    policy: Policy::Data,
    question: Question::Sinks(CARD),
    steps: &[
        Step::new(at(6, 3), "ACCOUNT SK3 Skerry Wool 4111-1111-1111-1111\n"),
        Step::new(at(6, 45), "BOOK KF-SKERRY-5 SK3 3 1 910 Ferry Office, The Pier\n"),
        Step::new(at(6, 46), "LABEL KF-SKERRY-5\n")
            .expect("LABEL KF-SKERRY-5 from \"Skerry Wool 4111-1111-1111-1111", &[Copied(CARD)]),
        Step::new(at(9, 20), "STATEMENT SK3\n")
            .expect("STATEMENT SK3 \"Skerry Wool 4111-1111-1111-1111", &[Copied(CARD)]),
        Step::new(at(11, 30), "LABEL KF-SKERRY-5\n")
            .expect("LABEL KF-SKERRY-5 from \"Skerry Wool 4111-1111-1111-1111", &[Copied(CARD)]),
        Step::new(at(11, 40), "ACCOUNT SK3 Skerry Wool\n"),
        Step::new(at(11, 58), "LABEL KF-SKERRY-5\n"),
    ],
};
