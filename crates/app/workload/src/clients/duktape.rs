//! Traffic for `guests/duktape`: its script, and then requests for the script.

use contrail_machine::Channel;

use super::{Clients, FIRST_CLIENT_CHANNEL, Outbox, outbox::Piece, words};
use crate::{
    day::{Moment, Timer},
    dice::Dice,
};

const SCRIPT: &str = include_str!("../../../../../guests/duktape/tariffs.js");
const SCRIPT_CHANNEL: Channel = Channel(0);

/// The numbers of quotes wrap around, which bounds the guest's heap.
const QUOTE_LIMIT: u32 = 50_000;

#[derive(Debug)]
pub(super) struct Shippers {
    dice: Dice,
    script_sent: bool,
    quotes: u64,
    summary: Timer,
}

impl Shippers {
    pub(super) fn new(seed: u64) -> Shippers {
        let summary = Timer::every_minutes(10);
        Shippers { dice: Dice::new(seed), script_sent: false, quotes: 0, summary }
    }

    fn quote(&mut self, outbox: &mut Outbox) {
        let (id, dice) = (quote_id(self.quotes), &mut self.dice);
        self.quotes += 1;
        say!(outbox, "quote", id, "for", words::firm(dice));
        outbox.put((r#"{"postcode":""#, words::postcode(dice), r#"","parcels":["#));
        for index in 0..dice.between(1, 3) {
            let mut side = || dice.between(5, 60);
            let sides = ((side(), ","), (side(), ","), side());
            outbox.put(if index == 0 { "" } else { "," });
            outbox.put((r#"{"grams":"#, dice.between(50, 20_000), (r#","cm":["#, sides, "]}")));
        }
        outbox.put("]}\n");
    }

    /// Some quotes have been accepted already, so the script's exceptions get their turn too.
    fn accept(&mut self, outbox: &mut Outbox) {
        let age = self.dice.zipf(self.quotes.min(QUOTE_LIMIT.into()) as u32, 16);
        say!(outbox, "accept", quote_id(self.quotes - 1 - u64::from(age)));
    }

    fn tariff(&mut self, outbox: &mut Outbox) {
        let dice = &mut self.dice;
        say!(outbox, "tariff", dice.pick(words::POSTAL_AREAS));
        outbox.put((r#"{"base":"#, dice.between(300, 700)));
        outbox.put((r#","perKilogram":"#, dice.between(40, 120), "}\n"));
    }
}

impl Clients for Shippers {
    fn next(&mut self, now: Moment, outbox: &mut Outbox) -> Channel {
        if !self.script_sent {
            self.script_sent = true;
            outbox.put(SCRIPT);
            return SCRIPT_CHANNEL;
        }
        match self.dice.below(100) {
            _ if self.summary.rings(now) => say!(outbox, "summary", 5),
            0..3 => self.tariff(outbox),
            3..35 if self.quotes > 0 => self.accept(outbox),
            _ => self.quote(outbox),
        }
        Channel(FIRST_CLIENT_CHANNEL + self.dice.below(200))
    }
}

fn quote_id(serial: u64) -> impl Piece {
    ("Q", (serial % u64::from(QUOTE_LIMIT)) as u32)
}
