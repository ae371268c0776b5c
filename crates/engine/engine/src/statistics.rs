//! Where the time and the memory go.

use std::{collections::BTreeMap, time::Duration};

use contrail_scheduler::{ExecutorId, Load};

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
}

#[derive(Clone, Copy, Debug, Default)]
pub struct TaskStatistics {
    pub count: u64,
    pub cpu: Duration,
    /// The most that one executor was seen to hold.
    pub peak_memory_bytes: u64,
}
