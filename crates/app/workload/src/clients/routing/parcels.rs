//! The parcels in the network, and the requests that book them, move them and ask after them.
//!
//! Each parcel has a slot, and a delivery makes room there for the next booking. Slots take their
//! turns by Zipf's law, so some parcels are delivered within seconds and others lie for hours.

use contrail_machine::InstructionCount;

use super::map::{Junction, Map};
use crate::{
    clients::{Outbox, outbox::Piece, scaled, words},
    dice::Dice,
};

/// This many parcels take about 200 MB of the server's heap.
const SLOT_LIMIT: usize = 900_000;
/// How many lines of the map's grid a parcel may cross.
const LANE_REACH: u32 = 8;

/// The scans of a parcel's life, in order.
const SCANS: [&[&str]; 4] = [
    &["collected from the sender", "dropped off at the counter"],
    &["sorted at the origin depot", "weighed, measured and sorted"],
    &["transferred between vehicles", "passed through the hub", "relabelled at the hub"],
    &["out for delivery", "loaded on the delivery van"],
];

#[derive(Debug)]
pub(super) struct Parcels {
    seed: u64,
    accounts: u32,
    lanes: u32,
    slots: Vec<Parcel>,
    bookings: u32,
}

#[derive(Clone, Copy, Debug)]
struct Parcel {
    serial: u32,
    lane: u32,
    scans: u8,
}

impl Parcels {
    pub(super) fn new(instructions: InstructionCount, seed: u64) -> Parcels {
        Parcels {
            seed: Dice::new(seed).next(),
            accounts: scaled(instructions, 500_000, 3, 40_000),
            lanes: scaled(instructions, 100_000, 4, 300_000),
            slots: Vec::new(),
            bookings: 0,
        }
    }

    pub(super) fn account_count(&self) -> u32 {
        self.accounts
    }

    pub(super) fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    pub(super) fn some_account(&self, dice: &mut Dice) -> impl Piece + use<> {
        account_code(dice.zipf(self.accounts, 8))
    }

    /// The ends of a journey, of which a few are made all the time and most are rare.
    pub(super) fn some_journey(&self, map: &Map, dice: &mut Dice) -> (Junction, Junction) {
        self.ends(self.some_lane(dice), map)
    }

    /// The waybill of a parcel in the network: a busy one, a new one, or any.
    pub(super) fn some_waybill(&self, dice: &mut Dice) -> impl Piece + use<> {
        let count = self.slots.len() as u32;
        let slot = match dice.below(4) {
            0 => dice.below(count),
            1 => count - 1 - dice.zipf(count, 64),
            _ => dice.zipf(count, 64),
        };
        self.slots[slot as usize].waybill()
    }

    /// Books a parcel in a new slot. When there are no more, moves a parcel on instead.
    pub(super) fn add(&mut self, map: &Map, dice: &mut Dice, outbox: &mut Outbox) {
        if self.slots.len() == SLOT_LIMIT {
            return self.advance(map, dice, outbox);
        }
        let parcel = self.book(map, dice, outbox);
        self.slots.push(parcel);
    }

    /// Scans a parcel, or delivers it and books the next in its slot.
    pub(super) fn advance(&mut self, map: &Map, dice: &mut Dice, outbox: &mut Outbox) {
        let slot = dice.zipf(self.slots.len() as u32, 1024) as usize;
        let parcel = self.slots[slot];
        let Some(notes) = SCANS.get(usize::from(parcel.scans)) else {
            say!(outbox, "DELIVER", parcel.waybill(), words::person(dice));
            self.slots[slot] = self.book(map, dice, outbox);
            return;
        };
        let (from, to) = self.ends(parcel.lane, map);
        let here = [from, from, map.halfway(from, to), to][usize::from(parcel.scans)];
        let device = ("HH-", dice.between(1000, 9999));
        say!(outbox, "SCAN", parcel.waybill(), here, device, dice.pick(notes));
        self.slots[slot].scans += 1;
    }

    pub(super) fn redirect(&self, map: &Map, dice: &mut Dice, outbox: &mut Outbox) {
        let parcel = dice.pick(&self.slots);
        let destination = map.near(self.ends(parcel.lane, map).1, 2, dice);
        say!(outbox, "REDIRECT", parcel.waybill(), destination, words::address(dice));
    }

    fn book(&mut self, map: &Map, dice: &mut Dice, outbox: &mut Outbox) -> Parcel {
        self.bookings = self.bookings.wrapping_add(1);
        let parcel = Parcel { serial: self.bookings, lane: self.some_lane(dice), scans: 0 };
        let (from, to) = self.ends(parcel.lane, map);
        let (account, grams) = (self.some_account(dice), 50 + dice.zipf(30_000, 1024));
        say!(outbox, "BOOK", parcel.waybill(), account, from, to, grams, words::address(dice));
        parcel
    }

    fn some_lane(&self, dice: &mut Dice) -> u32 {
        dice.zipf(self.lanes, 16)
    }

    fn ends(&self, lane: u32, map: &Map) -> (Junction, Junction) {
        let mut dice = Dice::about(self.seed, lane);
        let from = map.anywhere(&mut dice);
        (from, map.near(from, LANE_REACH, &mut dice))
    }
}

impl Parcel {
    fn waybill(self) -> impl Piece {
        // An odd factor scatters the serial numbers without making any two the same.
        ("KF", self.serial.wrapping_mul(0x9E37_79B1), "GB")
    }
}

pub(super) fn account_code(account: u32) -> impl Piece {
    ("AC", 100_000 + account)
}
