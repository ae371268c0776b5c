//! Traffic for `guests/sqlite`: a shop's orders, in SQL. Its last plot crashes the server.

use contrail_machine::{Channel, InstructionCount};
use contrail_query::Policy;

use super::{Clients, FIRST_CLIENT_CHANNEL, Outbox, scaled, words};
use crate::{
    day::{Moment, Timer, at},
    dice::Dice,
    incident::{Flow, Plot, Question, Step},
};

const SCHEMA: &str = "\
    CREATE TABLE customers(id INTEGER PRIMARY KEY, name TEXT, zone INTEGER);\n\
    CREATE TABLE orders(id INTEGER PRIMARY KEY, customer INTEGER, cents INTEGER, item TEXT, \
    void INTEGER DEFAULT 0);\n\
    CREATE INDEX orders_by_customer ON orders(customer);\n";
/// Lower customers and orders are kept for the plots.
const FIRST_ID: u32 = 1000;
/// This mirrors the guest.
const ZONE_COUNT: u32 = 8;
const ORDERS_PER_CUSTOMER: u32 = 8;

const PLOTS: &[Plot] = &[
    Plot {
        name: "wrong-total",
        story: "At 11:40 customer 1 owes 458850 cents for three small orders. Who supplied the numbers?",
        policy: Policy::Data,
        question: Question::Sources,
        steps: &[
            Step::new(at(6, 10), "INSERT INTO orders VALUES(11, 1, 2350, 'Teapot', 0);\n"),
            Step::new(at(6, 50), "INSERT INTO orders VALUES(12, 1, 4475, 'Kettle', 0);\n"),
            Step::new(at(7, 20), "INSERT INTO orders VALUES(13, 1, 1500, 'Mugs', 0);\n"),
            Step::new(at(8, 45), "UPDATE orders SET cents = 455000 WHERE id = 12;\n"),
            Step::new(
                at(11, 40),
                "SELECT sum(cents) FROM orders WHERE customer = 1 AND NOT void;\n",
            )
            .expect("458850", &[Flow::Computed("458850", &["2350", "1500", "455000"])]),
        ],
    },
    Plot {
        name: "voided-order",
        story: "At 11:45 customer 2 owes only 5170 cents. The sum's sources are two orders, and both \
                are right. The fault is a third that is missing: only a branch read the UPDATE that voided it.",
        policy: Policy::Data,
        question: Question::Sources,
        steps: &[
            Step::new(at(6, 15), "INSERT INTO orders VALUES(21, 2, 3180, 'Lamp', 0);\n"),
            Step::new(at(6, 55), "INSERT INTO orders VALUES(22, 2, 86400, 'Desk', 0);\n"),
            Step::new(at(7, 35), "INSERT INTO orders VALUES(23, 2, 1990, 'Bulbs', 0);\n"),
            // SQLite stores 0 and 1 in a row's header, by a branch. Any other number is copied.
            Step::new(at(9, 10), "UPDATE orders SET void = 7 WHERE id = 22;\n"),
            Step::new(
                at(11, 45),
                "SELECT sum(cents) FROM orders WHERE customer = 2 AND NOT void;\n",
            )
            .expect("5170", &[Flow::Computed("5170", &["3180", "1990"])]),
        ],
    },
    Plot {
        name: "wrong-choice",
        story: "At 11:50 the dearest order of customer 3 is said to be a doormat. The word's source is its \
                INSERT, which is right. The fault is a later price, which only a comparison read.",
        policy: Policy::Data,
        question: Question::Sources,
        steps: &[
            Step::new(at(6, 20), "INSERT INTO orders VALUES(31, 3, 1250, 'Doormat', 0);\n"),
            Step::new(at(7, 5), "INSERT INTO orders VALUES(32, 3, 64900, 'Bicycle', 0);\n"),
            Step::new(at(9, 40), "UPDATE orders SET cents = 125000 WHERE id = 31;\n"),
            Step::new(
                at(11, 50),
                "SELECT item FROM orders WHERE customer = 3 ORDER BY cents DESC LIMIT 1;\n",
            )
            .expect("Doormat", &[Flow::Copied("Doormat")]),
        ],
    },
    Plot {
        name: "crash",
        story: "At 12:00 the server crashes while it works out the postage for customer 4. \
                Where did the bad address come from?",
        policy: Policy::Data,
        question: Question::FinalArgument("442079460"),
        steps: &[
            Step::new(at(6, 25), "INSERT INTO customers VALUES(4, 'Ida Marsh', 3);\n"),
            // A telephone number goes into the wrong column.
            Step::new(at(8, 10), "UPDATE customers SET zone = 442079460 WHERE id = 4;\n"),
            Step::new(at(12, 0), "SELECT name, postage(zone) FROM customers WHERE id = 4;\n"),
        ],
    },
];

#[derive(Debug)]
pub(super) struct Shop {
    dice: Dice,
    has_schema: bool,
    customers: u32,
    /// The orders that the shop keeps. The oldest goes when there are more than `orders_max`.
    orders: std::ops::Range<u32>,
    orders_max: u32,
    report: Timer,
}

impl Shop {
    pub(super) fn new(instructions: InstructionCount, seed: u64) -> Shop {
        Shop {
            dice: Dice::new(seed),
            has_schema: false,
            customers: 0,
            orders: FIRST_ID..FIRST_ID,
            orders_max: scaled(instructions, 200_000, 32, 1_000_000),
            report: Timer::every_minutes(20),
        }
    }

    fn add_order(&mut self, customer: u32, outbox: &mut Outbox) {
        let dice = &mut self.dice;
        let (cents, item) =
            (dice.between(200, 40_000), (dice.pick(words::TRADES), " for ", words::place(dice)));
        outbox.put(("INSERT INTO orders VALUES(", self.orders.end, (", ", customer, ", ")));
        outbox.put((cents, (", '", item, "', 0);\n")));
        self.orders.end += 1;
        if self.orders.len() > self.orders_max as usize {
            outbox.put(("DELETE FROM orders WHERE id = ", self.orders.start, ";\n"));
            self.orders.start += 1;
        }
    }
}

impl Clients for Shop {
    fn next(&mut self, now: Moment, outbox: &mut Outbox) -> Channel {
        let (dice, orders) = (&mut self.dice, self.orders.len() as u32);
        let (customer, order) =
            (FIRST_ID + dice.below(self.customers), self.orders.start + dice.below(orders));
        let channel = Channel(FIRST_CLIENT_CHANNEL + dice.below(32));
        let mut ask = |start: &str, id: u32| outbox.put((start, id, ";\n"));
        match dice.below(100) {
            _ if !self.has_schema => {
                outbox.put(SCHEMA);
                self.has_schema = true;
            }
            _ if self.customers * ORDERS_PER_CUSTOMER <= orders => {
                outbox.put(("INSERT INTO customers VALUES(", FIRST_ID + self.customers, ", '"));
                outbox.put((words::person(dice), ("', ", dice.below(ZONE_COUNT), ");\n")));
                self.customers += 1;
            }
            _ if self.report.rings(now) => {
                ask(
                    "SELECT 'REPORT', count(*), sum(cents), max(cents) FROM orders WHERE id >= ",
                    FIRST_ID,
                );
            }
            0..15 => ask("SELECT sum(cents) FROM orders WHERE NOT void AND customer = ", customer),
            15..25 => ask(
                "SELECT id, item, printf('%d.%02d', cents / 100, cents % 100) FROM orders WHERE customer = ",
                customer,
            ),
            25..40 => ask(
                "SELECT name, item, cents + postage(zone) FROM orders JOIN customers ON customers.id = customer WHERE orders.id = ",
                order,
            ),
            40..45 => ask("UPDATE orders SET cents = cents * 9 / 10 WHERE id = ", order),
            45..48 => ask("UPDATE orders SET void = 2 WHERE id = ", order),
            _ => self.add_order(customer, outbox),
        }
        channel
    }

    fn plots(&self) -> &'static [Plot] {
        PLOTS
    }
}
