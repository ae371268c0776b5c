//! Unions that are known to add nothing before the program runs.
//!
//! Under `index` a value is often stored through the address that it was loaded by, and under
//! `data` a carry is found by comparing a sum with its part. So each lane is followed as a set of
//! unknowns, from one way into the code to the next.
//!
//! This only spares work. Liveness goes by the flows as they are, since the interpreter may take
//! over anywhere.

use contrail_machine::Register;
use contrail_summary::Moves;

use crate::{
    analysis::State,
    flow::{Flow, LoadAddress, Shape},
};

#[derive(Default)]
pub(crate) struct Overlap {
    /// `None` for a register that has not been looked at.
    lanes: [Option<[Unknowns; 4]>; 32],
    unknowns: u32,
}

/// A bit for each.
type Unknowns = u128;

/// For the lanes of two registers and of a word.
const MOST_NEW_UNKNOWNS: u32 = 12;

impl Overlap {
    /// Takes in an instruction's `exact` flow. Returns the `needed` one, or a cheaper one that
    /// gives the same from the registers that are kept `before` it.
    pub(crate) fn simplify(
        &mut self,
        rd: Register,
        exact: Flow,
        needed: Flow,
        before: &State,
    ) -> Flow {
        if self.unknowns + MOST_NEW_UNKNOWNS > Unknowns::BITS {
            *self = Overlap::default();
        }
        let simpler = match needed {
            Flow::Mix([a, b], lanes) if b != Register::ZERO => {
                let all = self.all(a) | self.all(b);
                let is_alike = |&one: &Register| {
                    before.live >> one.index() & 1 == 1
                        && before.shapes[one.index()] != Shape::CLEAN
                        && self.lanes[one.index()].is_some_and(|lanes| united(lanes) == all)
                };
                let alike = [a, b].into_iter().chain(Register::all()).find(is_alike);
                alike.map_or(needed, |one| Flow::Mix([one, Register::ZERO], lanes))
            }
            Flow::Store { width, value, address } => {
                let (lanes, all) = (self.lanes(value), self.all(address));
                let is_held = lanes[..width.into()].iter().all(|lane| all & !lane == 0);
                Flow::Store {
                    width,
                    value,
                    address: if is_held { Register::ZERO } else { address },
                }
            }
            _ => needed,
        };
        if let Some(result) = self.result(exact).filter(|_| rd != Register::ZERO) {
            self.lanes[rd.index()] = Some(result);
        }
        simpler
    }

    fn result(&mut self, flow: Flow) -> Option<[Unknowns; 4]> {
        let within = |lanes: u8, all: [Unknowns; 4]| {
            std::array::from_fn(|lane| if lanes >> lane & 1 == 1 { all[lane] } else { 0 })
        };
        Some(match flow {
            Flow::Nothing | Flow::Store { .. } => return None,
            Flow::Pick(from, moves) => {
                let from = self.lanes(from);
                [0, 1, 2, 3].map(|lane| united(within(moves.sources(lane), from)))
            }
            Flow::Lanewise(registers) => {
                let [a, b] = registers.map(|register| self.lanes(register));
                std::array::from_fn(|lane| a[lane] | b[lane])
            }
            Flow::Mix([a, b], lanes) => within(lanes, [self.all(a) | self.all(b); 4]),
            Flow::Load { lanes, address, .. } => {
                let address = self.surely_carried(address);
                within(lanes, self.fresh().map(|byte| byte | address))
            }
            Flow::LoadWhole { address, .. } => {
                within(Moves::ALL_LANES, [united(self.fresh()) | self.surely_carried(address); 4])
            }
        })
    }

    /// What a load only may carry counts as part of the unknowns of its bytes.
    fn surely_carried(&mut self, address: LoadAddress) -> Unknowns {
        match address {
            LoadAddress::Always(base) => self.all(base),
            LoadAddress::IfInTable(_) => 0,
        }
    }

    fn all(&mut self, register: Register) -> Unknowns {
        united(self.lanes(register))
    }

    fn lanes(&mut self, register: Register) -> [Unknowns; 4] {
        if register == Register::ZERO {
            return [0; 4];
        }
        let lanes = self.lanes[register.index()].unwrap_or_else(|| self.fresh());
        *self.lanes[register.index()].insert(lanes)
    }

    fn fresh(&mut self) -> [Unknowns; 4] {
        self.unknowns += 4;
        [1, 2, 3, 4].map(|back| 1 << (self.unknowns - back))
    }
}

fn united(lanes: [Unknowns; 4]) -> Unknowns {
    lanes.into_iter().fold(0, |all, lane| all | lane)
}
