//! A made-up road network: a bent grid of lanes, with a trunk road along every eighth line.
//!
//! All of it is computed from the seed when it is needed, so none of it is stored.

use contrail_machine::InstructionCount;

use crate::{
    clients::{Outbox, outbox::Piece, scaled, words},
    dice::Dice,
};

/// Lower numbers are for the plots' island.
const FIRST_JUNCTION: u32 = 100;
const SPACING_METRES: u32 = 1000;
const TRUNK_SPACING: u32 = 8;

const JUNCTION_KINDS: &[&str] = &["Bridge", "Corner", "Cross", "Green", "Mill", "Roundabout"];
const DELAYS: &[&str] = &["heavy traffic", "flowing freely", "queue at lights", "slow vehicle"];
const CLOSURES: &[&str] = &["collision", "flooding", "fallen tree", "resurfacing"];

#[derive(Debug)]
pub(super) struct Map {
    seed: u64,
    side: u32,
}

/// A junction, by its place in the grid.
#[derive(Clone, Copy, Debug)]
pub(super) struct Junction {
    column: u32,
    row: u32,
    number: u32,
}

struct Road {
    from: Junction,
    to: Junction,
    metres: u32,
    usual_seconds: u32,
}

impl Map {
    /// Loading it takes at most 4% of any but the smallest runs.
    pub(super) fn new(instructions: InstructionCount, seed: u64) -> Map {
        Map { seed, side: scaled(instructions, 120_000, 9, 256 * 256).isqrt() }
    }

    pub(super) fn junction_count(&self) -> u32 {
        self.side * self.side
    }

    pub(super) fn anywhere(&self, dice: &mut Dice) -> Junction {
        self.junction(dice.below(self.side), dice.below(self.side))
    }

    /// A junction at most `reach` lines of the grid from `centre`.
    pub(super) fn near(&self, centre: Junction, reach: u32, dice: &mut Dice) -> Junction {
        let mut near =
            |line: u32| dice.between(line.saturating_sub(reach), (line + reach).min(self.side - 1));
        self.junction(near(centre.column), near(centre.row))
    }

    pub(super) fn halfway(&self, from: Junction, to: Junction) -> Junction {
        self.junction(from.column.midpoint(to.column), from.row.midpoint(to.row))
    }

    /// Sends a junction, and its roads to those before it.
    pub(super) fn load(&self, index: u32, outbox: &mut Outbox) {
        let (column, row) = (index % self.side, index / self.side);
        let junction = self.junction(column, row);
        let ([east, north], mut dice) = self.survey(junction);
        let (place, kind) = (words::place(&mut dice), dice.pick(JUNCTION_KINDS));
        say!(outbox, "JUNCTION", junction, east, north, place, kind);
        let west = column.checked_sub(1).map(|column| self.junction(column, row));
        let south = row.checked_sub(1).map(|row| self.junction(column, row));
        for neighbour in [west, south].into_iter().flatten() {
            let road = self.road(junction, neighbour);
            say!(outbox, "ROAD", road.from, road.to, road.metres, road.usual_seconds);
        }
    }

    /// Reports on one road. A few roads are reported all the time, and most hardly ever.
    pub(super) fn report_traffic(&self, dice: &mut Dice, outbox: &mut Outbox) {
        let mut choice = Dice::about(!self.seed, dice.zipf(4 * self.junction_count(), 64));
        let (along, across) = (choice.below(self.side - 1), choice.below(self.side));
        let mut ends = [along, along + 1].map(|along| self.junction(along, across));
        if choice.one_in(2) {
            ends = ends.map(|end| self.junction(end.row, end.column));
        }
        if choice.one_in(2) {
            ends.reverse();
        }
        let road = self.road(ends[0], ends[1]);
        if dice.one_in(200) {
            say!(outbox, "TRAFFIC", road.from, road.to, 0, dice.pick(CLOSURES));
        } else {
            let seconds = road.usual_seconds * (100 + dice.zipf(150, 8)) / 100;
            say!(outbox, "TRAFFIC", road.from, road.to, seconds, dice.pick(DELAYS));
        }
    }

    fn junction(&self, column: u32, row: u32) -> Junction {
        Junction { column, row, number: FIRST_JUNCTION + row * self.side + column }
    }

    /// The junction's coordinates, and dice for its other properties.
    fn survey(&self, junction: Junction) -> ([u32; 2], Dice) {
        let mut dice = Dice::about(self.seed, junction.number);
        let coordinates = [junction.column, junction.row]
            .map(|line| line * SPACING_METRES + dice.below(SPACING_METRES / 2));
        (coordinates, dice)
    }

    fn road(&self, from: Junction, to: Junction) -> Road {
        let ((start, mut dice), (end, mut other_dice)) = (self.survey(from), self.survey(to));
        let mut dice = Dice::new(dice.next() ^ other_dice.next());
        let straight =
            (start[0].abs_diff(end[0]).pow(2) + start[1].abs_diff(end[1]).pow(2)).isqrt();
        let line = if from.row == to.row { from.row } else { from.column };
        let metres_per_second = if line % TRUNK_SPACING == 0 { 25 } else { dice.between(11, 20) };
        let metres = straight + dice.between(1, straight / 5);
        Road { from, to, metres, usual_seconds: metres.div_ceil(metres_per_second) }
    }
}

impl Piece for Junction {
    fn append_to(self, bytes: &mut Vec<u8>) {
        self.number.append_to(bytes);
    }
}
