//! Replays epochs into summaries, within a budget of memory.

use std::{
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use contrail_jit::Native;
use contrail_machine::{InstructionCount, Memory};
use contrail_recording::{Recording, Replay};
use contrail_scheduler::{Build, Failure, Mishap, Sealed};
use contrail_summary::{EventTooLarge, Logger};

use crate::{
    allocator,
    ceiling::{Cache, Ceiling, Process},
    failure,
    lender::{Lender, Loan, Slack},
    meter::Meter,
    shelf::Shelf,
};

pub(crate) struct Workshop {
    budget_bytes: u64,
    cores: u32,
    lender: Lender<Bench>,
    ceiling: Ceiling,
    shelf: Arc<Shelf>,
    meter: Arc<Meter>,
}

struct Bench {
    memory: Memory,
    logger: Logger,
}

/// Why a replay gave no summary.
enum Setback {
    Mishap(Mishap),
    /// A larger loan may do.
    Cramped(EventTooLarge),
}

/// With less than this, or than the guest's own size, epochs would end too often to be of use.
const LEAST_GRAPH_BYTES: u64 = 8 << 20;
/// Measured on the skew guest. It only steers where replays are cut.
const SEALING_A_UNION: Duration = Duration::from_nanos(50);
/// Longer than a step waits, so that one which has filled the memory fails first, and frees it.
const MOST_WAIT_FOR_ROOM: Duration = Duration::from_secs(15);
const LOOK_FOR_ROOM_EVERY: Duration = Duration::from_millis(100);

impl Workshop {
    pub(crate) fn new(
        budget_bytes: u64,
        limit_bytes: u64,
        cores: u32,
        shelf: Arc<Shelf>,
        meter: Arc<Meter>,
    ) -> Workshop {
        let (gauge, copies) = (meter.clone(), shelf.clone());
        let taken_bytes = move || gauge.resident_bytes().saturating_sub(copies.borrowed_bytes());
        let slack = move || Slack::new(taken_bytes(), limit_bytes, cores);
        Workshop {
            budget_bytes,
            cores,
            lender: Lender::new(budget_bytes, slack),
            ceiling: Ceiling::new(limit_bytes),
            shelf,
            meter,
        }
    }

    /// When memory is short for all the cores, fewer replays run at once.
    pub(crate) fn build(
        &self,
        recording: &Recording,
        build: &Build,
    ) -> Result<Arc<dyn Sealed>, Mishap> {
        if build.span.end > recording.facts().instructions {
            let reason = format!("instructions {} are not all in the recording", build.span);
            return Err(Mishap::Failed(Failure::Recording(reason)));
        }
        let guest_bytes = recording.memory_needed();
        let least = guest_bytes + LEAST_GRAPH_BYTES;
        if least > self.budget_bytes {
            return Err(over_budget(format!(
                "replaying this guest takes {} MiB, and the memory limit leaves {} MiB for replays",
                least.div_ceil(1 << 20),
                self.budget_bytes >> 20
            )));
        }
        let fair_share = self.budget_bytes / u64::from(self.cores);
        let mut bytes = fair_share.max(least + guest_bytes).min(self.budget_bytes);
        loop {
            let refusal = match self.replay(recording, build, bytes) {
                Ok(sealed) => return Ok(sealed),
                Err(Setback::Mishap(mishap)) => return Err(mishap),
                Err(Setback::Cramped(refusal)) => refusal,
            };
            let needed = refusal.budget_needed().map(|graph_bytes| guest_bytes + graph_bytes);
            let Some(needed) = needed.filter(|&needed| needed <= self.budget_bytes) else {
                return Err(over_budget(refusal.to_string()));
            };
            // Doubling keeps the attempts few when each event is a little larger than the last.
            bytes = needed.max(2 * bytes).min(self.budget_bytes);
        }
    }

    /// One attempt, on a loan of `bytes`.
    fn replay(
        &self,
        recording: &Recording,
        build: &Build,
        bytes: u64,
    ) -> Result<Arc<dyn Sealed>, Setback> {
        let graph_bytes = (bytes - recording.memory_needed()) as usize;
        let started = Instant::now();
        let (loan, reused) = self.lender.lend(bytes, &build.control)?;
        if reused.is_none() {
            await_room(build, || self.ceiling.make_room(self, recording.memory_needed()))?;
        }
        let Bench { memory, mut logger } = reused.map_or_else(Bench::new, Ok)?;

        let mut replay = self.meter.time("restore", || restore(recording, memory, build, &loan))?;
        tracing::debug!(span = %build.span, elapsed = ?started.elapsed(), "restored");
        let sealed = self.seal(&mut replay, &mut logger, graph_bytes, build, &loan);
        loan.repay(Bench { memory: replay.into_memory(), logger });
        sealed
    }

    pub(crate) fn has_surplus(&self) -> bool {
        self.lender.has_surplus()
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.lender.is_idle()
    }

    /// Gives back the memory that no replay is using.
    pub(crate) fn shed_benches(&self) {
        self.lender.shed();
    }

    /// Whether a step must fail. It may wait for replays to free their memory first.
    pub(crate) fn is_out_of_memory(&self) -> bool {
        self.ceiling.is_out_of_memory(self)
    }

    /// Empties the caches as far as it must for `bytes` to fit, and says whether they do.
    pub(crate) fn make_room(&self, bytes: u64) -> bool {
        self.ceiling.make_room(self, bytes).is_some()
    }

    fn seal(
        &self,
        replay: &mut Replay,
        logger: &mut Logger,
        graph_bytes: usize,
        build: &Build,
        loan: &Loan<'_, Bench>,
    ) -> Result<Arc<dyn Sealed>, Setback> {
        let mut epoch = self.shelf.begin(build.series, build.span);
        while !build.control.ends_at(replay.machine().cpu.instructions) {
            let pressure = await_room(build, || self.ceiling.make_room(self, 0))?;
            let _graph = self.ceiling.count_graph();
            logger.begin(
                replay.machine(),
                build.series.policy,
                &contrail_query::Observed::Outputs,
                graph_bytes,
            );
            let may_grow = |sealing_bytes| self.ceiling.may_grow(self, pressure, sealing_bytes);
            let end = self.meter.time("log", || log(replay, logger, build, loan, may_grow))?;

            let bytes = logger.fresh_bytes_to_seal();
            let turn = await_room(build, || self.ceiling.turn_to_seal(self, bytes))?;
            let started = Instant::now();
            let summary = self.meter.time("seal", || logger.seal(end));
            tracing::debug!(span = %summary.span, elapsed = ?started.elapsed(), "sealed");
            if turn.leaves_little_room(self) {
                *logger = Logger::new();
                allocator::return_what_is_kept();
            }
            drop(turn);
            self.meter.count_sealed(summary.span.len(), summary.memory_bytes() as u64);
            build.control.count_sealed(summary.span, summary.memory_bytes() as u64);
            epoch.push(summary);
        }
        Ok(self.shelf.finish(epoch, replay.machine().cpu.instructions))
    }
}

impl Process for Workshop {
    fn resident_bytes(&self, bound_bytes: u64) -> u64 {
        self.meter.resident_bytes_unless_past(bound_bytes)
    }

    fn shed(&self, cache: Cache) {
        match cache {
            Cache::Spare => {
                self.lender.shed();
                self.shelf.retreat();
            }
            Cache::Summaries => self.shelf.shed(),
            Cache::SoleCopies => self.shelf.jettison(),
        }
        allocator::return_what_is_kept();
    }
}

impl Bench {
    fn new() -> Result<Bench, Mishap> {
        let memory = Memory::new();
        let memory =
            memory.map_err(|error| over_budget(format!("no room for a guest: {error}")))?;
        Ok(Bench { memory, logger: Logger::new() })
    }
}

impl From<Mishap> for Setback {
    fn from(mishap: Mishap) -> Setback {
        Setback::Mishap(mishap)
    }
}

/// Tries until there is room, for as long as that is worth waiting for.
fn await_room<T>(build: &Build, attempt: impl Fn() -> Option<T>) -> Result<T, Mishap> {
    let deadline = Instant::now() + MOST_WAIT_FOR_ROOM;
    loop {
        if let Some(room) = attempt() {
            return Ok(room);
        } else if build.control.is_abandoned() {
            return Err(Mishap::Abandoned);
        } else if Instant::now() > deadline {
            let reason = "its passes leave no memory for its replays; select fewer bytes";
            return Err(over_budget(reason.into()));
        }
        thread::sleep(LOOK_FOR_ROOM_EVERY);
    }
}

/// Replays plainly from the checkpoint before the epoch, which may be far off.
fn restore(
    recording: &Recording,
    memory: Memory,
    build: &Build,
    loan: &Loan<'_, Bench>,
) -> Result<Replay, Mishap> {
    let start = build.span.start;
    let checkpoint = recording.checkpoints().into_iter().rfind(|&checkpoint| checkpoint <= start);
    let mut replay = recording.replay_from(checkpoint.unwrap_or(start), memory).map_err(failed)?;
    let control = build.control.clone();
    replay.report_waits(move |is_waiting| control.await_store(is_waiting));
    while replay.machine().cpu.instructions < start {
        replay.run_plainly(next_stop(&replay, build, loan)?.min(start), &mut ()).map_err(failed)?;
    }
    Ok(replay)
}

/// Logs to the end of the epoch, or until the graph is as large as it may be.
fn log(
    replay: &mut Replay,
    logger: &mut Logger,
    build: &Build,
    loan: &Loan<'_, Bench>,
    may_grow: impl Fn(u64) -> bool,
) -> Result<InstructionCount, Setback> {
    let native = Native::of(replay.machine().program());
    loop {
        replay.run(next_stop(replay, build, loan)?, &mut native.logging(logger)).map_err(failed)?;
        let now = replay.machine().cpu.instructions;
        let has_room = logger.tidy().map_err(Setback::Cramped)?;
        let is_over =
            build.control.ends_at(now) || !has_room || !may_grow(logger.fresh_bytes_to_seal());
        build.control.owe(SEALING_A_UNION.saturating_mul(logger.surviving_unions()), is_over);
        if is_over {
            return Ok(now);
        }
    }
}

fn next_stop(
    replay: &Replay,
    build: &Build,
    loan: &Loan<'_, Bench>,
) -> Result<InstructionCount, Mishap> {
    let now = replay.machine().cpu.instructions;
    loan.await_turn()?;
    Ok(build.control.claim(now, InstructionCount(now.0 + Logger::STRIDE)))
}

fn failed(error: contrail_recording::Error) -> Mishap {
    Mishap::Failed(failure(error))
}

fn over_budget(reason: String) -> Mishap {
    Mishap::Failed(Failure::OverBudget(reason))
}

#[cfg(test)]
mod tests {
    use contrail_disk::Reserve;
    use contrail_machine::Span;
    use contrail_query::Policy;
    use contrail_recording::{Options, record_in_memory};
    use contrail_scheduler::{BuildControl, Series, TaskId};
    use contrail_testkit::Guest;

    use super::*;

    #[test]
    fn a_replay_that_is_cut_short_is_sealed_and_saved_under_its_true_end() {
        let guest = Guest::random(1, 20_000);
        let mut traffic = contrail_recording::TrafficReader::new(&guest.traffic[..]).unwrap();
        let messages = std::iter::from_fn(|| traffic.read_message().unwrap());
        let options = Options::checkpoint_every(3000);
        let recording = record_in_memory(&guest.elf, messages, &options).unwrap();
        let series = Series { recording: recording.id().0, policy: Policy::Data };
        let (asked, kept) = (Span::new(4000, 9000), Span::new(4000, 6500));
        let control = Arc::new(BuildControl::new(asked));
        assert_eq!(control.cut(kept.end), Span::new(6500, 9000));

        let cache = tempfile::tempdir().unwrap();
        let (shelf, _) = Shelf::open(Some(cache.path()), 1 << 30, Reserve::USUAL).unwrap();
        let workshop = Workshop::new(1 << 30, 2 << 30, 1, shelf.clone(), Arc::new(Meter::new()));
        let build = Build { id: TaskId::default(), series, span: asked, control };
        let _sealed = workshop.build(&recording, &build).unwrap();
        shelf.save().unwrap();
        shelf.close();

        let (_, saved) = Shelf::open(Some(cache.path()), 1 << 30, Reserve::USUAL).unwrap();
        let [(_, span, sealed)] = &saved[..] else { panic!("{saved:?}") };
        assert_eq!((*span, sealed.summary(0).unwrap().span), (kept, kept));
    }
}
