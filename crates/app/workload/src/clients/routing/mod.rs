//! Traffic for `guests/routing`: a morning at Kestrel Freight.
//!
//! A loader sends the map and the accounts. Then depots, the web site, dispatchers and traffic
//! feeds talk over their own connections, while a monitor asks for statistics by the clock.

mod map;
mod parcels;
mod plots;

use contrail_machine::{Channel, InstructionCount};
use map::Map;
use parcels::Parcels;

use super::{Clients, FIRST_CLIENT_CHANNEL, Outbox, scaled, words};
use crate::{
    day::{Moment, Timer},
    dice::Dice,
    incident::Plot,
};

const LOADER_CHANNEL: Channel = Channel(10);
const MONITOR_CHANNEL: Channel = Channel(11);
/// The loader stops adding to a message once it is this long.
const LOADER_MESSAGE_BYTES: usize = 1200;

/// Requests that a server has to refuse.
const MISTAKES: &[&str] =
    &["TRACK KF0000GB", "ROUTE 99 98", "BOOK KF0000GB", "GET / HTTP/1.1", "STATEMENT AC0"];

#[derive(Debug)]
pub(super) struct Freight {
    dice: Dice,
    map: Map,
    parcels: Parcels,
    /// How many junctions and accounts have been sent.
    loaded: u32,
    statistics: Timer,
    report: Timer,
    /// The open connections of each [`Role`].
    connections: [Vec<Channel>; 4],
    next_channel: u32,
    /// The rest of a message that the network cut in two.
    remainder: Option<(Channel, Vec<u8>)>,
}

#[derive(Clone, Copy)]
enum Role {
    Depot,
    WebSite,
    Dispatcher,
    TrafficFeed,
}

impl Freight {
    pub(super) fn new(instructions: InstructionCount, seed: u64) -> Freight {
        let per_role = scaled(instructions, 2_000_000, 2, 500);
        let channel = |index| Channel(FIRST_CLIENT_CHANNEL + index);
        Freight {
            dice: Dice::new(seed),
            map: Map::new(instructions, seed),
            parcels: Parcels::new(instructions, seed),
            loaded: 0,
            statistics: Timer::every_minutes(1),
            report: Timer::every_minutes(5),
            connections: [0, 1, 2, 3]
                .map(|role| (role * per_role..(role + 1) * per_role).map(channel).collect()),
            next_channel: FIRST_CLIENT_CHANNEL + 4 * per_role,
            remainder: None,
        }
    }

    /// Says whether there was anything left to load.
    fn load(&mut self, outbox: &mut Outbox) -> bool {
        let junctions = self.map.junction_count();
        let total = junctions + self.parcels.account_count();
        while self.loaded < total && outbox.bytes().len() < LOADER_MESSAGE_BYTES {
            match self.loaded.checked_sub(junctions).map(parcels::account_code) {
                None => self.map.load(self.loaded, outbox),
                Some(code) => say!(outbox, "ACCOUNT", code, words::firm(&mut self.dice)),
            }
            self.loaded += 1;
        }
        !outbox.bytes().is_empty()
    }

    /// Composes one client's message, and says what kind of client it was.
    fn compose(&mut self, outbox: &mut Outbox) -> Role {
        let Freight { dice, map, parcels, .. } = self;
        match dice.below(100) {
            choice if choice < 14 || parcels.is_empty() => {
                parcels.add(map, dice, outbox);
                Role::WebSite
            }
            ..34 => {
                for _ in 0..dice.between(1, 4) {
                    parcels.advance(map, dice, outbox);
                }
                Role::Depot
            }
            34..39 => {
                for _ in 0..dice.between(1, 5) {
                    map.report_traffic(dice, outbox);
                }
                Role::TrafficFeed
            }
            39..60 => {
                let (from, mut to) = parcels.some_journey(map, dice);
                if dice.one_in(500) {
                    to = map.near(from, 60, dice);
                }
                say!(outbox, "ROUTE", from, to);
                Role::Dispatcher
            }
            _ => {
                self.enquire(outbox);
                Role::WebSite
            }
        }
    }

    fn enquire(&mut self, outbox: &mut Outbox) {
        let Freight { dice, map, parcels, .. } = self;
        match dice.below(1000) {
            0..2 => say!(outbox, "STATEMENT", parcels.some_account(dice)),
            2..7 => say!(outbox, dice.pick(MISTAKES)),
            7..25 => parcels.redirect(map, dice, outbox),
            25..200 => say!(outbox, "LABEL", parcels.some_waybill(dice)),
            200..400 => say!(outbox, "ETA", parcels.some_waybill(dice)),
            _ => say!(outbox, "TRACK", parcels.some_waybill(dice)),
        }
    }

    /// Picks the message's connection, which now and then closes, or has the message cut in two.
    fn transmit(&mut self, role: Role, outbox: &mut Outbox) -> Channel {
        let connections = &mut self.connections[role as usize];
        let index = self.dice.zipf(connections.len() as u32, 16) as usize;
        let channel = connections[index];
        if self.dice.one_in(300) {
            say!(outbox, "QUIT");
            connections[index] = Channel(self.next_channel);
            self.next_channel += 1;
        }
        if self.dice.one_in(40) {
            let length = self.dice.between(1, outbox.bytes().len() as u32 - 1);
            self.remainder = Some((channel, outbox.split_off(length as usize)));
        }
        channel
    }
}

impl Clients for Freight {
    fn next(&mut self, now: Moment, outbox: &mut Outbox) -> Channel {
        if let Some((channel, bytes)) = self.remainder.take() {
            outbox.put(bytes.as_slice());
            channel
        } else if self.load(outbox) {
            LOADER_CHANNEL
        } else if self.report.rings(now) {
            say!(outbox, "REPORT");
            MONITOR_CHANNEL
        } else if self.statistics.rings(now) {
            say!(outbox, "STATS");
            MONITOR_CHANNEL
        } else {
            let role = self.compose(outbox);
            self.transmit(role, outbox)
        }
    }

    fn plots(&self) -> &'static [Plot] {
        plots::PLOTS
    }
}
