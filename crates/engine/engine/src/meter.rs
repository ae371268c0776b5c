//! Where the time and memory go.

use std::{
    fs,
    sync::Mutex,
    time::{Duration, Instant},
};

use contrail_scheduler::Load;
use rustix::time::{ClockId, clock_gettime};

use crate::driver::lock;

#[derive(Clone, Debug, Default)]
pub struct Statistics {
    pub load: Load,
    pub summary_bytes_in_memory: u64,
    /// Since the engine started.
    pub instructions_logged: u64,
    pub summary_bytes_sealed: u64,
    /// In the order in which they first ran.
    pub phases: Vec<Phase>,
}

/// All the tasks of one kind since the engine started. Phases overlap.
#[derive(Clone, Debug, Default)]
pub struct Phase {
    pub name: &'static str,
    pub tasks: u64,
    pub cpu: Duration,
    /// The time during which at least one was running.
    pub wall: Duration,
    /// The most that the whole process was seen to hold during that time.
    pub peak_memory_bytes: u64,
}

#[derive(Debug)]
pub(crate) struct Meter(Mutex<State>);

#[derive(Debug)]
struct State {
    statistics: Statistics,
    /// For each phase, how many of its tasks are running, and since when any has been.
    running: Vec<(usize, Instant)>,
    resident_bytes: u64,
    sampled_at: Instant,
}

/// Busy cores can allocate some hundreds of megabytes in this time, and no more.
const MEMORY_SAMPLE_LIFETIME: Duration = Duration::from_millis(10);
/// How fast one task can touch fresh memory.
const MOST_BYTES_A_NANOSECOND: u64 = 2;

impl Meter {
    pub(crate) fn new() -> Meter {
        let (statistics, sampled_at) = (Statistics::default(), Instant::now());
        Meter(Mutex::new(State {
            statistics,
            running: Vec::new(),
            resident_bytes: resident_bytes(),
            sampled_at,
        }))
    }

    pub(crate) fn statistics(&self) -> Statistics {
        lock(&self.0).statistics.clone()
    }

    pub(crate) fn time<T>(&self, name: &'static str, task: impl FnOnce() -> T) -> T {
        let _timer =
            Timer { meter: self, phase: lock(&self.0).enter(name), cpu_before: thread_cpu() };
        task()
    }

    pub(crate) fn count_sealed(&self, instructions: u64, bytes: u64) {
        let statistics = &mut lock(&self.0).statistics;
        statistics.instructions_logged += instructions;
        statistics.summary_bytes_sealed += bytes;
    }

    pub(crate) fn resident_bytes(&self) -> u64 {
        self.resident_bytes_unless_past(u64::MAX)
    }

    /// Looks again if the process may have passed `bound_bytes` since the last look.
    pub(crate) fn resident_bytes_unless_past(&self, bound_bytes: u64) -> u64 {
        let mut state = lock(&self.0);
        let (age, tasks) = (state.sampled_at.elapsed(), state.running.iter().map(|phase| phase.0));
        let growth =
            MOST_BYTES_A_NANOSECOND * (1 + tasks.sum::<usize>() as u64) * age.as_nanos() as u64;
        if age > MEMORY_SAMPLE_LIFETIME || state.resident_bytes + growth >= bound_bytes {
            state.sample_memory();
        }
        state.resident_bytes
    }

    pub(crate) fn sample_memory(&self) {
        lock(&self.0).sample_memory();
    }
}

impl State {
    fn enter(&mut self, name: &'static str) -> usize {
        let phases = &mut self.statistics.phases;
        let index = phases.iter().position(|phase| phase.name == name).unwrap_or_else(|| {
            phases.push(Phase { name, ..Phase::default() });
            self.running.push((0, Instant::now()));
            phases.len() - 1
        });
        let (count, since) = &mut self.running[index];
        if *count == 0 {
            *since = Instant::now();
        }
        *count += 1;
        phases[index].peak_memory_bytes = phases[index].peak_memory_bytes.max(self.resident_bytes);
        index
    }

    fn sample_memory(&mut self) {
        (self.resident_bytes, self.sampled_at) = (resident_bytes(), Instant::now());
        for (phase, &(count, _)) in self.statistics.phases.iter_mut().zip(&self.running) {
            if count > 0 {
                phase.peak_memory_bytes = phase.peak_memory_bytes.max(self.resident_bytes);
            }
        }
    }
}

/// Ends a task's timing even if the task panics.
struct Timer<'a> {
    meter: &'a Meter,
    phase: usize,
    cpu_before: Duration,
}

impl Drop for Timer<'_> {
    fn drop(&mut self) {
        let cpu = thread_cpu() - self.cpu_before;
        let State { statistics, running, .. } = &mut *lock(&self.meter.0);
        let (phase, (count, since)) =
            (&mut statistics.phases[self.phase], &mut running[self.phase]);
        phase.tasks += 1;
        phase.cpu += cpu;
        *count -= 1;
        if *count == 0 {
            phase.wall += since.elapsed();
        }
    }
}

pub(crate) fn thread_cpu() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

/// Zero where the system does not say, which leaves only the budgets to bound memory.
fn resident_bytes() -> u64 {
    let text = fs::read_to_string("/proc/self/statm").unwrap_or_default();
    let pages = text.split(' ').nth(1).and_then(|field| field.parse::<u64>().ok());
    pages.unwrap_or(0) * rustix::param::page_size() as u64
}
