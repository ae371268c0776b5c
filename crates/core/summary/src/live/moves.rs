//! What a mask, a shift or an extension does to the lanes of one register.

/// For each lane of a result, the lanes that it is the union of. Sets of lanes have a bit for each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Moves(pub u16);

impl Moves {
    pub const NONE: Moves = Moves(0);
    pub const IN_PLACE: Moves = Moves(0x8421);
    pub const ALL_LANES: u8 = 0b1111;

    pub fn new(sources: impl Fn(u8) -> u8) -> Moves {
        let nibble = |lane: u8| u16::from(sources(lane) & Moves::ALL_LANES) << (4 * lane);
        Moves(nibble(0) | nibble(1) | nibble(2) | nibble(3))
    }

    /// Leaves these lanes in place, and the rest clean.
    pub fn keeping(lanes: u8) -> Moves {
        Moves::new(|lane| lanes & 1 << lane)
    }

    /// The same moves, for a register whose other lanes are clean.
    pub fn within(self, lanes: u8) -> Moves {
        Moves::new(|lane| self.sources(lane) & lanes)
    }

    pub fn sources(self, lane: u8) -> u8 {
        (self.0 >> (4 * lane)) as u8 & Moves::ALL_LANES
    }

    /// The lanes that go anywhere.
    pub fn all_sources(self) -> u8 {
        (0..4).fold(0, |lanes, lane| lanes | self.sources(lane))
    }

    /// The lanes of the result that get something from one of these.
    pub fn reached_from(self, sources: u8) -> u8 {
        (0..4).fold(0, |lanes, lane| lanes | u8::from(self.sources(lane) & sources != 0) << lane)
    }
}
