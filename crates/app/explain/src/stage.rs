//! Replays one leg of a trail, and finds the instructions that carried the value through it.

use contrail_engine::Leg;
use contrail_machine::{Address, Event, InstructionCount, Memory, Register, Span};
use contrail_query::Policy;
use contrail_recording::{Recording, Replay};
use serde::{Deserialize, Serialize};

use crate::{
    Error,
    path::{Move, Path, Role},
    shadow::Location,
    tracer::{BYTES_PER_ENTRY, Tracer, Way, Waypoint},
};

/// A byte of an event.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Byte {
    pub(crate) event: Event,
    pub(crate) offset: u32,
}

#[derive(Clone, Debug)]
pub(crate) struct Subject {
    pub(crate) recording: Recording,
    pub(crate) policy: Policy,
    pub(crate) source: Byte,
    pub(crate) sink: Byte,
}

/// What one leg's replay may use.
#[derive(Clone, Copy)]
pub(crate) struct Allowance<'a> {
    pub(crate) bytes: u64,
    pub(crate) most_moves: usize,
    pub(crate) is_abandoned: &'a dyn Fn() -> bool,
}

/// A part of a leg. `None` stands for the source, or the sink.
#[derive(Clone, Copy)]
struct Stage {
    from: Option<Waypoint>,
    to: Option<Waypoint>,
}

enum Part {
    Open(Stage),
    Traced(Path),
}

struct Walk<'a> {
    subject: &'a Subject,
    allowance: Allowance<'a>,
    shadow_bytes: u64,
    tracer: Tracer,
}

/// How far a plain replay goes before it looks whether it is still wanted.
const PLAIN_STRIDE: u64 = 1 << 24;

impl Subject {
    /// Returns the path, or `None` if the value does not get through, and the memory for reuse.
    pub(crate) fn trace(
        &self,
        leg: Leg,
        mut memory: Memory,
        allowance: Allowance<'_>,
    ) -> Result<(Option<Path>, Memory), Error> {
        let spare = allowance.bytes.saturating_sub(self.recording.memory_needed());
        let capacity = allowance.most_moves.min(spare as usize / 2 / BYTES_PER_ENTRY).max(1);
        let mut walk = Walk {
            subject: self,
            allowance,
            shadow_bytes: spare.saturating_sub((capacity * BYTES_PER_ENTRY) as u64),
            tracer: Tracer::new(self.recording.program().clone(), self.policy, capacity),
        };
        let mut parts = vec![Part::Open(Stage::of(leg))];
        // Each round is one replay, which traces every open stage or cuts it into shorter ones.
        while let Some(first) = parts.iter().find_map(Part::open) {
            let mut replay = self.replay_before(self.span(first).start, memory)?;
            for part in std::mem::take(&mut parts) {
                let found = match part {
                    Part::Open(stage) => walk.cross(&mut replay, stage)?,
                    traced => Some(vec![traced]),
                };
                let Some(found) = found else { return Ok((None, replay.into_memory())) };
                found.into_iter().for_each(|part| part.append_to(&mut parts));
            }
            memory = replay.into_memory();
        }
        let Some(Part::Traced(mut path)) = parts.pop() else { unreachable!("no part is open") };
        path.shorten();
        Ok((Some(path), memory))
    }

    /// Returns the byte of memory or the whole register that is at a waypoint, and the memory for reuse.
    pub(crate) fn read(
        &self,
        Waypoint { at, location }: Waypoint,
        memory: Memory,
        allowance: Allowance<'_>,
    ) -> Result<(u32, Memory), Error> {
        let mut replay = self.replay_before(at, memory)?;
        allowance.skip(&mut replay, at)?;
        Ok((content(&replay, location), replay.into_memory()))
    }

    /// It stands at the last checkpoint that is not after `start`.
    fn replay_before(&self, start: InstructionCount, memory: Memory) -> Result<Replay, Error> {
        let checkpoint = self.recording.checkpoints().into_iter().rfind(|&at| at <= start);
        Ok(self.recording.replay_from(checkpoint.unwrap_or(start), memory)?)
    }

    /// The instructions that tracing a leg replays, from the source's call or up to the sink's.
    pub(crate) fn span_of(&self, leg: Leg) -> Span {
        self.span(Stage::of(leg))
    }

    pub(crate) fn instructions_of(&self, legs: &[Leg]) -> u64 {
        legs.iter().map(|&leg| self.span_of(leg).len()).sum()
    }

    fn span(&self, Stage { from, to }: Stage) -> Span {
        Span {
            start: from.map_or(self.source.event.instruction, |from| from.at),
            end: to.map_or(self.sink.event.instruction, |to| to.at),
        }
    }
}

impl Stage {
    fn of(leg: Leg) -> Stage {
        let waypoint =
            |at, location: Option<u32>| Some(Waypoint { at, location: Location(location?) });
        Stage { from: waypoint(leg.span.start, leg.from), to: waypoint(leg.span.end, leg.to) }
    }
}

impl Part {
    fn open(&self) -> Option<Stage> {
        match self {
            Part::Open(stage) => Some(*stage),
            Part::Traced(_) => None,
        }
    }

    fn append_to(self, parts: &mut Vec<Part>) {
        match (parts.last_mut(), self) {
            (Some(Part::Traced(path)), Part::Traced(later)) => path.append(later),
            (_, part) => parts.push(part),
        }
    }
}

impl Walk<'_> {
    /// The stage's path, or else shorter stages. `None` if the value does not get through.
    fn cross(&mut self, replay: &mut Replay, stage: Stage) -> Result<Option<Vec<Part>>, Error> {
        let Span { start, end } = self.subject.span(stage);
        self.allowance.skip(replay, start)?;
        let mut input =
            stage.from.is_none().then(|| call(replay, self.subject.source, Role::Input));
        if let Some(input) = &mut input {
            replay.run(InstructionCount(start.0 + 1), &mut ())?;
            input.value = content(replay, input.from);
        }
        let from = stage.from.map(|from| from.location).or(input.map(|input| input.from));
        let span = Span { start: replay.machine().cpu.instructions, end };
        self.tracer.begin(span, from.expect("a stage starts somewhere"));
        while let Some(stop) = self.allowance.next_stop(replay, self.tracer.stride(), end)? {
            self.tracer.tidy();
            replay.run(stop, &mut self.tracer)?;
            if self.tracer.shadow_bytes() > self.shadow_bytes {
                return Err(Error::OverBudget);
            }
        }
        let output = stage.to.is_none().then(|| Move {
            caller: self.tracer.caller(),
            ..call(replay, self.subject.sink, Role::Output)
        });
        let to = stage.to.map(|to| to.location).or(output.map(|output| output.from));
        // Where only the union of a register's lanes matters, a summary may have it in all four.
        let mut ends = to.expect("a stage ends somewhere").and_other_lanes();
        let found = ends.find_map(|end| Some((end, self.tracer.way_to(end)?)));
        Ok(found.map(|(end, way)| match way {
            Way::Moves(moves) => {
                let mut path = Path::default();
                path.end = stage.to.and(Some(end));
                path.extend(input.into_iter().chain(moves).chain(output));
                vec![Part::Traced(path)]
            }
            Way::Waypoints(waypoints) => {
                let between = || waypoints.iter().copied().map(Some);
                let ends =
                    [stage.from].into_iter().chain(between()).zip(between().chain([stage.to]));
                ends.map(|(from, to)| Part::Open(Stage { from, to })).collect()
            }
        }))
    }
}

impl Allowance<'_> {
    /// Replays up to `end`, following nothing.
    fn skip(&self, replay: &mut Replay, end: InstructionCount) -> Result<(), Error> {
        while let Some(stop) = self.next_stop(replay, PLAIN_STRIDE, end)? {
            replay.run_plainly(stop, &mut ())?;
        }
        Ok(())
    }

    fn next_stop(
        &self,
        replay: &Replay,
        stride: u64,
        end: InstructionCount,
    ) -> Result<Option<InstructionCount>, Error> {
        if (self.is_abandoned)() {
            return Err(Error::Abandoned);
        }
        let now = replay.machine().cpu.instructions;
        Ok((now < end).then(|| end.min(InstructionCount(now.0 + stride))))
    }
}

/// The move of the call that the machine is about to make.
fn call(replay: &Replay, byte: Byte, role: Role) -> Move {
    let cpu = &replay.machine().cpu;
    let from = Location(cpu.registers[Register::A0.index()].wrapping_add(byte.offset));
    Move {
        instruction: cpu.instructions,
        pc: cpu.pc,
        caller: None,
        from,
        value: content(replay, from),
        role,
    }
}

/// The whole register, or the byte of memory.
fn content(replay: &Replay, location: Location) -> u32 {
    let machine = replay.machine();
    match location.in_register() {
        Some((register, _)) => machine.cpu.registers[register],
        None => machine.memory.read(Address(location.0), 1).expect("a value lies there")[0].into(),
    }
}
