//! Random moves through random guests, against a list of all their states.

use std::{collections::BTreeSet, num::NonZeroU64, ops::Range};

use contrail_gdb::{Direction, Reach, Stop, Timeline, Traps, Watchpoint};
use contrail_machine::{Address, Cpu, Event, Instruction, InstructionCount, Observer, Op};
use contrail_recording::{Options, Recording, TrafficReader, record_in_memory};
use contrail_testkit::Guest;
use proptest::prelude::*;

/// What one instruction did to memory.
#[derive(Clone, Default)]
struct Touch {
    addresses: Range<u32>,
    is_write: bool,
}

/// The state before each instruction, and after the last.
struct Witness {
    guest: Guest,
    cpus: Vec<Cpu>,
    touches: Vec<Touch>,
}

impl Observer for Touch {
    fn instruction(&mut self, op: Op, _: &Instruction, Address(start): Address) {
        let len = op.load_width() + op.store_width();
        *self = Touch { addresses: start..start + len, is_write: op.store_width() > 0 };
    }

    fn input(&mut self, event: &Event, Address(start): Address, _: &[u8]) {
        *self = Touch { addresses: start..start + event.len, is_write: true };
    }

    fn output(&mut self, event: &Event, Address(start): Address, _: &[u8]) {
        *self = Touch { addresses: start..start + event.len, is_write: false };
    }
}

impl Witness {
    fn of(guest: Guest) -> Witness {
        let (mut machine, mut world) = guest.start();
        let (mut cpus, mut touches) = (vec![machine.cpu.clone()], Vec::new());
        for count in 1..=guest.history().instructions.0 {
            let mut touch = Touch::default();
            let Ok(_) = machine.run(InstructionCount(count), &mut world, &mut touch);
            cpus.push(machine.cpu.clone());
            touches.push(touch);
        }
        Witness { guest, cpus, touches }
    }

    fn record(&self, checkpoints: u64, map: u64) -> Recording {
        let mut traffic = TrafficReader::new(&self.guest.traffic[..]).unwrap();
        let messages = std::iter::from_fn(|| traffic.read_message().unwrap());
        let options = Options {
            map_instructions: NonZeroU64::new(map),
            ..Options::checkpoint_every(checkpoints)
        };
        record_in_memory(&self.guest.elf, messages, &options).unwrap()
    }

    /// Each pick chooses an instruction, whose place or whose memory becomes a trap.
    fn traps(&self, breakpoints: &[usize], watchpoints: &[(usize, u8)]) -> Traps {
        let touches = Vec::from_iter(self.touches.iter().filter(|it| !it.addresses.is_empty()));
        let watch = |&(pick, kind): &(usize, u8)| {
            let last = touches.get(pick % touches.len().max(1))?.addresses.end - 1;
            let addresses = last..last + 1 + pick as u32 % 5;
            Some(Watchpoint { addresses, on_read: kind >= 4, on_write: kind <= 4 })
        };
        Traps {
            breakpoints: BTreeSet::from_iter(
                breakpoints.iter().map(|pick| self.cpus[pick % self.cpus.len()].pc),
            ),
            watchpoints: watchpoints.iter().filter_map(watch).collect(),
        }
    }

    /// Where a move ends, and why.
    fn expect(
        &self,
        start: usize,
        (direction, is_step): (Direction, bool),
        traps: &Traps,
        passes: bool,
    ) -> (usize, Stop) {
        let mut now = start;
        loop {
            let (crossed, next) = match direction {
                Direction::Forward => (now, now + 1),
                Direction::Backward => (now.wrapping_sub(1), now.wrapping_sub(1)),
            };
            let Some(Touch { addresses, is_write }) = self.touches.get(crossed) else {
                return (now, Stop::Edge);
            };
            let is_hit = |it: &&Watchpoint| {
                it.addresses.clone().any(|byte| addresses.contains(&byte))
                    && if *is_write { it.on_write } else { it.on_read }
            };
            if let Some(hit) =
                traps.watchpoints.iter().find(is_hit).filter(|_| !passes || now != start)
            {
                return (now, Stop::Watchpoint(hit.clone()));
            } else if is_step {
                return (next, Stop::Step);
            } else if traps.breakpoints.contains(&self.cpus[next].pc) {
                return (next, Stop::Breakpoint);
            }
            now = next;
        }
    }

    /// It compares the memory that the instructions around that moment touch.
    fn check_state(&self, timeline: &Timeline, now: usize) {
        let Cpu { registers, pc, instructions, .. } = self.cpus[now];
        assert_eq!(
            (timeline.now(), timeline.pc(), timeline.registers()),
            (instructions, pc, &registers)
        );
        let (mut machine, mut world) = self.guest.start();
        let Ok(_) = machine.run(instructions, &mut world, &mut ());
        let near = self.touches.iter().skip(now.saturating_sub(50)).take(150);
        for address in near.flat_map(|touch| touch.addresses.clone().take(64)) {
            assert_eq!(
                timeline.byte(address),
                Some(machine.memory.read(Address(address), 1).unwrap()[0])
            );
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn every_move_ends_where_single_steps_would(
        seed: u64,
        (checkpoints, map, window, anchor) in (200..20_000_u64, 64..4000_u64, 1..60_u64, 1..3000_u64),
        trials in prop::collection::vec(
            (
                any::<usize>(),
                prop::collection::vec(any::<usize>(), 0..2),
                prop::collection::vec((any::<usize>(), 0..6_u8), 0..3),
                prop::collection::vec(0..6_u8, 1..12),
            ),
            6,
        ),
    ) {
        let witness = Witness::of(Guest::random(seed, 20_000));
        let reach = Reach { window, anchor, slice: 500, interpreted_per_compiled: seed % 2 };
        let mut timeline = Timeline::new(&witness.record(checkpoints, map), InstructionCount(0), reach).unwrap();
        for (start, breakpoints, watchpoints, moves) in trials {
            let (traps, mut now) = (witness.traps(&breakpoints, &watchpoints), start % witness.cpus.len());
            timeline.go_to(InstructionCount(now as u64)).unwrap();
            let mut stopped = None;
            for kind in moves {
                let (direction, is_step) = ([Direction::Forward, Direction::Backward][kind as usize % 2], kind >= 4);
                let expected = witness.expect(now, (direction, is_step), &traps, stopped == Some(direction));
                let stop = match is_step {
                    true => timeline.step(direction, &traps),
                    false => timeline.run(direction, &traps, &mut || false),
                };
                prop_assert_eq!(&(timeline.now().0 as usize, stop.unwrap()), &expected, "{:?} from {}", direction, now);
                (now, stopped) = (expected.0, matches!(expected.1, Stop::Watchpoint(_)).then_some(direction));
                witness.check_state(&timeline, now);
            }
        }
    }
}

#[test]
fn an_interrupted_search_stops_in_a_true_state() {
    let witness = Witness::of(Guest::random(1, 20_000));
    let (middle, reach) =
        (witness.cpus.len() / 2, Reach { window: 10, anchor: 300, slice: 50, ..Reach::DEFAULT });
    let mut timeline =
        Timeline::new(&witness.record(1000, 500), InstructionCount(0), reach).unwrap();
    let traps = Traps { breakpoints: [Address(4)].into(), ..Traps::default() };
    for direction in [Direction::Forward, Direction::Backward] {
        timeline.go_to(InstructionCount(middle as u64)).unwrap();
        assert_eq!(timeline.run(direction, &traps, &mut || true).unwrap(), Stop::Interrupted);
        let now = timeline.now().0 as usize;
        assert_eq!(now > middle, direction == Direction::Forward);
        witness.check_state(&timeline, now);
    }
}
