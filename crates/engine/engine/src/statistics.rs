//! Where the time and the memory go.

use std::{collections::BTreeMap, time::Duration};

use contrail_plans::Job;
use contrail_query::Policy;
use contrail_scheduler::{ExecutorId, Load, Series};

use crate::GraphStatistics;

#[derive(Clone, Debug, Default)]
pub struct Statistics {
    pub load: Load,
    /// Its executors freeze or crash, even without a guest.
    pub is_sick: bool,
    /// What the jobs that are planned or refused here could use.
    pub cores_wanted: u64,
    /// What each executor was last seen to hold.
    pub resident_bytes: BTreeMap<ExecutorId, u64>,
    /// The rest is since the engine started.
    pub instructions_logged: u64,
    /// The most that all executors were seen to hold together.
    pub peak_memory_bytes: u64,
    pub summary_bytes_sealed: u64,
    /// Executors that crashed, or were killed for passing their memory.
    pub executors_lost: u64,
    pub graphs: GraphStatistics,
    /// By the name of the work. A replay counts under `restore`, `log` and `seal`.
    pub tasks: BTreeMap<&'static str, TaskStatistics>,
    /// The CPU time whose fate is known, by the name of the work. The rest is in tasks that still run.
    pub settled: BTreeMap<(&'static str, Fate), Duration>,
    /// What the scouts had cost of the queries, planned here, that then turned to another method.
    pub scouts_given_up: Duration,
    /// The series that were last replayed here, the latest last.
    pub series: Vec<SeriesStatistics>,
}

/// What became of a task's work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fate {
    /// The task ended well, or sealed that work.
    Kept,
    /// No planner wanted the task any more.
    Withdrawn,
    /// Its memory went to another task.
    Preempted,
    Failed,
}

/// The replays of one run under one policy.
#[derive(Clone, Copy, Debug)]
pub struct SeriesStatistics {
    run: [u8; 32],
    /// The length of the run that was replayed first.
    pub recording: [u8; 32],
    pub policy: Policy,
    pub cpu: Duration,
    pub summaries: u64,
    pub instructions_logged: u64,
    pub instructions_evicted: u64,
}

/// Each is a few lines of metrics.
const SERIES_REMEMBERED: usize = 32;

impl Statistics {
    pub(crate) fn series_of(&mut self, job: &Job) -> &mut SeriesStatistics {
        let Series { run, policy, .. } = job.series;
        let known = self.series.extract_if(.., |it| (it.run, it.policy) == (run, policy)).next();
        self.series.drain(..self.series.len().saturating_sub(SERIES_REMEMBERED - 1));
        self.series.push_mut(known.unwrap_or(SeriesStatistics {
            run,
            recording: job.layout.recording,
            policy,
            cpu: Duration::ZERO,
            summaries: 0,
            instructions_logged: 0,
            instructions_evicted: 0,
        }))
    }

    pub(crate) fn note_eviction(&mut self, Series { run, policy, .. }: Series, instructions: u64) {
        if let Some(own) = self.series.iter_mut().find(|it| (it.run, it.policy) == (run, policy)) {
            own.instructions_evicted += instructions;
        }
    }
}

impl Fate {
    pub fn name(self) -> &'static str {
        match self {
            Fate::Kept => "kept",
            Fate::Withdrawn => "withdrawn",
            Fate::Preempted => "preempted",
            Fate::Failed => "failed",
        }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct TaskStatistics {
    pub count: u64,
    pub cpu: Duration,
    /// The most that one executor was seen to hold.
    pub peak_memory_bytes: u64,
}
