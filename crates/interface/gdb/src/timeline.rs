//! Moving through a run in both directions.
//!
//! The way back is always a replay from some earlier state: the window of the last instructions, an
//! *anchor*, which is a copy of the machine from shortly before, or a checkpoint.

use contrail_machine::{Address, InstructionCount, Memory, Nearest, Span};
use contrail_recording::{Error, Recording, Replay, WriteMaps};

use crate::{
    traps::{Access, Foresight, Scanner, Traps, Watchpoint},
    window::Window,
};

#[derive(Debug)]
pub struct Timeline {
    recording: Recording,
    reach: Reach,
    /// It is at the window's end.
    replay: Replay,
    window: Window,
    anchor: Option<Replay>,
    maps: WriteMaps,
    scanner: Scanner,
    foresight: Foresight,
    /// The direction of the last move, if that has stopped at a watchpoint.
    stopped_by_watchpoint: Option<Direction>,
}

/// Distances in instructions. They change only the speed, and tests make them short.
#[derive(Clone, Copy, Debug)]
pub struct Reach {
    /// Of a new window.
    pub window: u64,
    /// How far an anchor is left behind. To replay that far costs about what a restore does.
    pub anchor: u64,
    /// Between two looks at whether the user has interrupted.
    pub slice: u64,
    /// For each instruction of the program, to prepare its native code takes as long as to interpret so many.
    pub interpreted_per_compiled: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Forward,
    Backward,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Stop {
    Step,
    Breakpoint,
    /// The next instruction in that direction is the one that hits it, as gdb expects on RISC-V.
    /// A further move in that direction passes it.
    Watchpoint(Watchpoint),
    /// The start or the end of the recording.
    Edge,
    Interrupted,
}

/// Says whether the user wants a long move to stop.
type Interrupt<'a> = &'a mut dyn FnMut() -> bool;

/// Each span that a backward search tries is this many times as long as the last.
const SEARCH_GROWTH: u64 = 16;

impl Reach {
    pub const DEFAULT: Reach =
        Reach { window: 1 << 17, anchor: 1 << 26, slice: 1 << 22, interpreted_per_compiled: 10 };
}

fn later(moment: InstructionCount, count: u64) -> InstructionCount {
    InstructionCount(moment.0.saturating_add(count))
}

fn moment_of(replay: &Replay) -> InstructionCount {
    replay.machine().cpu.instructions
}

fn new_memory() -> Result<Memory, Error> {
    Memory::new().map_err(Error::host)
}

impl Timeline {
    pub fn new(
        recording: &Recording,
        at: InstructionCount,
        reach: Reach,
    ) -> Result<Timeline, Error> {
        let mut timeline = Timeline {
            recording: recording.clone(),
            reach,
            replay: recording.replay_from(checkpoint_by(recording, at), new_memory()?)?,
            window: Window::default(),
            anchor: None,
            maps: recording.write_maps(),
            scanner: Scanner::new(recording, reach.interpreted_per_compiled)?,
            foresight: Foresight::new(recording),
            stopped_by_watchpoint: None,
        };
        timeline.seek(at)?;
        Ok(timeline)
    }

    pub fn recording(&self) -> &Recording {
        &self.recording
    }

    /// How many instructions have completed.
    pub fn now(&self) -> InstructionCount {
        InstructionCount(moment_of(&self.replay).0 - self.window.undone())
    }

    pub fn pc(&self) -> Address {
        self.window.next().map_or(self.replay.machine().cpu.pc, |step| step.pc)
    }

    pub fn registers(&self) -> &[u32; 32] {
        self.window.registers(self.replay.machine())
    }

    /// `None` outside memory.
    pub fn byte(&self, address: u32) -> Option<u8> {
        self.window.byte(self.replay.machine(), address)
    }

    /// The moment must be within the recording.
    pub fn go_to(&mut self, moment: InstructionCount) -> Result<(), Error> {
        self.stopped_by_watchpoint = None;
        let end = moment_of(&self.replay);
        if moment > end || moment.0 < end.0 - self.window.len() {
            return self.seek(moment);
        }
        while self.now() > moment {
            self.window.undo(self.replay.machine());
        }
        while self.now() < moment {
            self.window.redo(self.replay.machine());
        }
        Ok(())
    }

    pub fn step(&mut self, direction: Direction, traps: &Traps) -> Result<Stop, Error> {
        let passes_watchpoint = self.stopped_by_watchpoint.take() == Some(direction);
        let stop = self.step_once(direction, Some(traps).filter(|_| !passes_watchpoint))?;
        Ok(self.note(direction, stop))
    }

    /// Goes on to the nearest trap, but for a breakpoint at the present moment.
    pub fn run(
        &mut self,
        direction: Direction,
        traps: &Traps,
        interrupt: Interrupt<'_>,
    ) -> Result<Stop, Error> {
        let mut stop = self.step(direction, traps)?;
        let is_in_window = |window: &Window| match direction {
            Direction::Forward => window.undone() > 0,
            Direction::Backward => window.undone() < window.len(),
        };
        while stop == Stop::Step {
            if traps.breakpoints.contains(&self.pc()) {
                return Ok(Stop::Breakpoint);
            }
            stop = match (is_in_window(&self.window), direction) {
                (true, _) => self.step_once(direction, Some(traps))?,
                (false, Direction::Forward) => self.search_forward(traps, interrupt)?,
                (false, Direction::Backward) => self.search_backward(traps, interrupt)?,
            };
        }
        Ok(self.note(direction, stop))
    }

    fn note(&mut self, direction: Direction, stop: Stop) -> Stop {
        self.stopped_by_watchpoint = matches!(stop, Stop::Watchpoint(_)).then_some(direction);
        stop
    }

    /// It does not move if the instruction hits a watchpoint.
    fn step_once(&mut self, direction: Direction, traps: Option<&Traps>) -> Result<Stop, Error> {
        let (now, span) = (self.now(), self.recording.span());
        if now == if direction == Direction::Forward { span.end } else { span.start } {
            return Ok(Stop::Edge);
        }
        if direction == Direction::Backward {
            if self.window.undone() == self.window.len() {
                self.open_window()?;
            }
            self.window.undo(self.replay.machine());
        }
        let access = self.next_access()?;
        let hit = traps.and_then(|traps| traps.watching(&access)).cloned();
        match (direction, &hit) {
            (Direction::Forward, None) if self.window.undone() == 0 => {
                self.window.record(&mut self.replay, access)?
            }
            (Direction::Forward, None) | (Direction::Backward, Some(_)) => {
                self.window.redo(self.replay.machine())
            }
            (Direction::Forward, Some(_)) | (Direction::Backward, None) => {}
        }
        Ok(hit.map_or(Stop::Step, Stop::Watchpoint))
    }

    fn next_access(&mut self) -> Result<Access, Error> {
        match self.window.next() {
            Some(step) => Ok(step.access.clone()),
            None => self.foresight.access(&self.replay.machine().cpu),
        }
    }

    /// Makes a window that ends at the present moment.
    fn open_window(&mut self) -> Result<(), Error> {
        let now = self.now();
        self.seek(self.earlier(now, self.reach.window))?;
        while self.now() < now {
            let access = self.next_access()?;
            self.window.record(&mut self.replay, access)?;
        }
        Ok(())
    }

    fn earlier(&self, moment: InstructionCount, count: u64) -> InstructionCount {
        InstructionCount(moment.0.saturating_sub(count)).max(self.recording.span().start)
    }

    /// Moves the replay itself to the moment, and empties the window.
    fn seek(&mut self, moment: InstructionCount) -> Result<(), Error> {
        self.window.clear();
        let checkpoint = checkpoint_by(&self.recording, moment);
        let serves = |replay: &&Replay| {
            (self.earlier(checkpoint, self.reach.anchor)..=moment).contains(&moment_of(replay))
        };
        let own = Some(&self.replay).filter(serves).map(moment_of);
        let mut is_anchored = own.is_some();
        match self.anchor.as_ref().filter(serves) {
            Some(anchor) if own < Some(moment_of(anchor)) => {
                (self.replay, is_anchored) = (anchor.fork(new_memory()?)?, true);
            }
            _ if own.is_some() => {}
            _ => {
                self.anchor = None;
                self.replay = self.recording.replay_from(checkpoint, new_memory()?)?;
            }
        }
        let shortly_before = self.earlier(moment, self.reach.anchor);
        if !is_anchored || later(moment_of(&self.replay), self.reach.anchor) < shortly_before {
            self.replay.run_plainly(shortly_before, &mut ())?;
            self.anchor = None;
            self.anchor = Some(self.replay.fork(new_memory()?)?);
        }
        self.replay.run_plainly(moment, &mut ())
    }

    /// Gives the trap that the next instruction hits, if any, once the replay has reached that or `until`.
    /// Of two, it gives the one that a move in `direction` meets first.
    fn scan(
        &mut self,
        until: InstructionCount,
        traps: &Traps,
        direction: Direction,
    ) -> Result<Option<Stop>, Error> {
        loop {
            self.scanner.run(&mut self.replay, until)?;
            if self.now() >= until {
                return Ok(None);
            }
            let watchpoint = traps.watching(&self.next_access()?).cloned().map(Stop::Watchpoint);
            let breakpoint = traps.breakpoints.contains(&self.pc()).then_some(Stop::Breakpoint);
            let hit = if direction == Direction::Forward {
                breakpoint.or(watchpoint)
            } else {
                watchpoint.or(breakpoint)
            };
            if hit.is_some() {
                return Ok(hit);
            }
            self.replay.run(later(self.now(), 1), &mut ())?;
        }
    }

    /// The part of `within` that the write maps cannot rule out, and that is nearest to one of its ends.
    /// `None` if they rule out all of it.
    fn nearest_candidate(
        &mut self,
        traps: &Traps,
        within: Span,
        nearest: Nearest,
    ) -> Result<Option<Span>, Error> {
        if traps.are_none() {
            return Ok(None);
        }
        let mapped_end =
            if traps.are_only_for_writes() { self.maps.span().end } else { within.start };
        let mapped_end = mapped_end.clamp(within.start, within.end);
        let unmapped =
            Some(Span { start: mapped_end, ..within }).filter(|span| span.start < span.end);
        if mapped_end == within.start || (unmapped.is_some() && nearest == Nearest::Last) {
            return Ok(unmapped);
        }
        let writes = self.maps.nearest_writes(&traps.watched_lines(), within, nearest)?;
        let spans = writes
            .iter()
            .map(|write| write.span.clipped_to(within))
            .filter(|span| span.start < span.end);
        Ok(match nearest {
            Nearest::Last => spans.max_by_key(|span| span.end),
            _ => spans.min_by_key(|span| span.start).or(unmapped),
        })
    }

    fn search_forward(&mut self, traps: &Traps, interrupt: Interrupt<'_>) -> Result<Stop, Error> {
        let end = self.recording.span().end;
        self.scanner.set(traps);
        while let Some(span) =
            self.nearest_candidate(traps, Span { start: self.now(), end }, Nearest::First)?
        {
            self.seek(span.start)?;
            while self.now() < span.end {
                let until = span.end.min(later(self.now(), self.reach.slice));
                if let Some(hit) = self.scan(until, traps, Direction::Forward)? {
                    return Ok(hit);
                } else if interrupt() {
                    return Ok(Stop::Interrupted);
                }
            }
        }
        self.seek(end)?;
        Ok(if traps.breakpoints.contains(&self.pc()) { Stop::Breakpoint } else { Stop::Edge })
    }

    /// An interrupted search ends at the earliest moment after which it has found nothing.
    fn search_backward(&mut self, traps: &Traps, interrupt: Interrupt<'_>) -> Result<Stop, Error> {
        let (start, mut end) = (self.recording.span().start, self.now());
        let mut length = self.reach.window.saturating_mul(SEARCH_GROWTH);
        self.scanner.set(traps);
        while let Some(span) = self.nearest_candidate(traps, Span { start, end }, Nearest::Last)? {
            // A span that is longer than an anchor's reach costs a replay from the checkpoint anyway.
            let near =
                if length <= self.reach.anchor { self.earlier(span.end, length) } else { start };
            let checkpoint = checkpoint_by(&self.recording, self.earlier(span.end, 1));
            let first = span.start.max(near).max(checkpoint);
            self.seek(first)?;
            let mut last = None;
            while self.now() < span.end {
                let until = span.end.min(later(self.now(), self.reach.slice));
                while let Some(hit) = self.scan(until, traps, Direction::Backward)? {
                    last = Some((later(self.now(), u64::from(hit != Stop::Breakpoint)), hit));
                    self.replay.run(later(self.now(), 1), &mut ())?;
                }
                if interrupt() {
                    return self.seek(span.end).map(|()| Stop::Interrupted);
                }
            }
            if let Some((moment, hit)) = last {
                return self.seek(moment).map(|()| hit);
            }
            (end, length) = (first, length.saturating_mul(SEARCH_GROWTH));
        }
        self.seek(start).map(|()| Stop::Edge)
    }
}

/// The latest moment, up to this one, that a restore can give.
fn checkpoint_by(recording: &Recording, moment: InstructionCount) -> InstructionCount {
    let checkpoints = recording.checkpoints();
    checkpoints
        .into_iter()
        .rfind(|&checkpoint| checkpoint <= moment)
        .unwrap_or(recording.span().start)
}
