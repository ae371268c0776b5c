//! Replays epochs into summaries, within a budget of memory.

use std::sync::{Arc, Condvar, Mutex};

use contrail_epoch::{EventTooLarge, Logger};
use contrail_jit::Native;
use contrail_machine::{InstructionCount, Memory};
use contrail_pipeline::{Build, Failure, Mishap, Sealed, TICK};
use contrail_recording::{Recording, Replay};

use crate::{driver::lock, failure, meter::Meter, shelf::Shelf};

#[derive(Debug)]
pub(crate) struct Workshop {
    budget_bytes: u64,
    cores: u32,
    benches: Mutex<Benches>,
    bench_freed: Condvar,
    shelf: Arc<Shelf>,
    meter: Arc<Meter>,
}

#[derive(Debug, Default)]
struct Benches {
    /// Kept between replays, because the first touch of fresh memory is slow.
    idle: Vec<Bench>,
    /// What the replays under way may use.
    lent_bytes: u64,
}

#[derive(Debug)]
struct Bench {
    memory: Memory,
    logger: Logger,
    /// The most that it may have touched.
    bytes: u64,
}

/// A replay's claim on the budget.
struct Loan<'a> {
    workshop: &'a Workshop,
    bytes: u64,
}

/// Why a replay gave no summary.
enum Setback {
    Mishap(Mishap),
    /// A larger loan may do.
    Cramped(EventTooLarge),
}

/// With less than this, or than the guest's own size, epochs would end too often to be of use.
const LEAST_GRAPH_BYTES: u64 = 8 << 20;

impl Workshop {
    pub(crate) fn new(
        budget_bytes: u64,
        cores: u32,
        shelf: Arc<Shelf>,
        meter: Arc<Meter>,
    ) -> Workshop {
        Workshop {
            budget_bytes,
            cores,
            benches: Mutex::default(),
            bench_freed: Condvar::new(),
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
        let (loan, Bench { memory, mut logger, .. }) = self.borrow(bytes, build)?;

        let mut replay = self.meter.time("restore", || restore(recording, memory, build))?;
        let sealed = self.seal(&mut replay, &mut logger, graph_bytes, build);
        lock(&self.benches).idle.push(Bench { memory: replay.into_memory(), logger, bytes });
        drop(loan);
        sealed
    }

    /// Gives back the memory that no replay is using.
    pub(crate) fn shed(&self) {
        let idle = std::mem::take(&mut lock(&self.benches).idle);
        drop(idle);
    }

    fn seal(
        &self,
        replay: &mut Replay,
        logger: &mut Logger,
        graph_bytes: usize,
        build: &Build,
    ) -> Result<Arc<dyn Sealed>, Setback> {
        let mut epoch = self.shelf.begin(build.series, build.span);
        while !build.control.ends_at(replay.machine().cpu.instructions) {
            logger.begin(replay.machine(), build.series.policy, graph_bytes);
            let end = self.meter.time("log", || log(replay, logger, build))?;
            let summary = self.meter.time("seal", || logger.seal(end));
            self.meter.count_sealed(summary.span.len(), summary.memory_bytes() as u64);
            epoch.push(summary);
        }
        Ok(self.shelf.finish(epoch, replay.machine().cpu.instructions))
    }

    fn borrow(&self, bytes: u64, build: &Build) -> Result<(Loan<'_>, Bench), Mishap> {
        let mut benches = lock(&self.benches);
        while benches.lent_bytes + bytes > self.budget_bytes {
            if build.control.is_abandoned() {
                return Err(Mishap::Abandoned);
            }
            benches = self.bench_freed.wait_timeout(benches, TICK).expect("no holder panics").0;
        }
        benches.lent_bytes += bytes;
        let fitting = benches.idle.iter().rposition(|bench| bench.bytes <= bytes);
        let reused = fitting.map(|index| benches.idle.remove(index));
        let mut spare = self.budget_bytes - benches.lent_bytes;
        let does_not_fit =
            |bench: &mut Bench| spare.checked_sub(bench.bytes).map(|left| spare = left).is_none();
        let surplus: Vec<Bench> = benches.idle.extract_if(.., does_not_fit).collect();
        drop(benches);
        drop(surplus);

        let loan = Loan { workshop: self, bytes };
        let fresh = || Memory::new().map(|memory| Bench { memory, logger: Logger::new(), bytes });
        let bench = reused.map_or_else(fresh, Ok);
        Ok((loan, bench.map_err(|error| over_budget(format!("no room for a guest: {error}")))?))
    }
}

impl From<Mishap> for Setback {
    fn from(mishap: Mishap) -> Setback {
        Setback::Mishap(mishap)
    }
}

impl Drop for Loan<'_> {
    fn drop(&mut self) {
        lock(&self.workshop.benches).lent_bytes -= self.bytes;
        self.workshop.bench_freed.notify_all();
    }
}

/// Replays plainly from the checkpoint before the epoch, which may be far off.
fn restore(recording: &Recording, memory: Memory, build: &Build) -> Result<Replay, Mishap> {
    let start = build.span.start;
    let checkpoint = recording.checkpoints().into_iter().rfind(|&checkpoint| checkpoint <= start);
    let mut replay = recording.replay_from(checkpoint.unwrap_or(start), memory).map_err(failed)?;
    while replay.machine().cpu.instructions < start {
        replay.run_plainly(next_stop(&replay, build)?.min(start), &mut ()).map_err(failed)?;
    }
    Ok(replay)
}

/// Logs to the end of the epoch, or until the graph is as large as it may be.
fn log(
    replay: &mut Replay,
    logger: &mut Logger,
    build: &Build,
) -> Result<InstructionCount, Setback> {
    let native = Native::of(replay.machine().program());
    loop {
        replay.run(next_stop(replay, build)?, &mut native.logging(logger)).map_err(failed)?;
        let now = replay.machine().cpu.instructions;
        let has_room = logger.tidy().map_err(Setback::Cramped)?;
        if build.control.ends_at(now) || !has_room {
            return Ok(now);
        }
    }
}

fn next_stop(replay: &Replay, build: &Build) -> Result<InstructionCount, Mishap> {
    if build.control.is_abandoned() {
        return Err(Mishap::Abandoned);
    }
    let now = replay.machine().cpu.instructions;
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
    use contrail_pipeline::{BuildControl, Series, TaskId};
    use contrail_query::Policy;
    use contrail_recording::{Options, record_in_memory};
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
        let workshop = Workshop::new(1 << 30, 1, shelf.clone(), Arc::new(Meter::new()));
        let build = Build { id: TaskId::default(), series, span: asked, control };
        let _sealed = workshop.build(&recording, &build).unwrap();
        shelf.save().unwrap();
        shelf.close();

        let (_, saved) = Shelf::open(Some(cache.path()), 1 << 30, Reserve::USUAL).unwrap();
        let [(_, span, sealed)] = &saved[..] else { panic!("{saved:?}") };
        assert_eq!((*span, sealed.summary(0).unwrap().span), (kept, kept));
    }
}
