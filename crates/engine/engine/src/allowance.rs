//! How much one task may leave with its node. No more is allowed than honest work could take.

use contrail_plans::Grant;
use contrail_scheduler::{Failure, Output, TaskError};

/// What a task has handed over so far, in bytes.
#[derive(Debug, Default)]
pub(crate) struct Allowance {
    /// In the front's memory, where outputs are listed until the task has ended.
    held: u64,
    /// In files other than summaries and text, which have bounds of their own.
    results: u64,
    graph: u64,
}

/// A task's part of a graph is made from pruned epochs that fit the link's budget, and is about their size.
const GRAPH_BYTES_PER_BUDGET_BYTE: u64 = 4;
/// What even the smallest object takes up.
const OBJECT_BYTES_MIN: u64 = 4096;

impl Allowance {
    /// For any output, with as much of it as came in its frame.
    pub(crate) fn hold(&mut self, inline_bytes: usize, memory_bytes: u64) -> Result<(), TaskError> {
        self.held += (size_of::<Output>() + inline_bytes) as u64;
        if self.held <= memory_bytes { Ok(()) } else { Err(TaskError::OutOfMemory) }
    }

    /// The worker holds a job's files to `room_bytes` too, but only once a task has ended.
    pub(crate) fn keep_result(&mut self, bytes: u64, room_bytes: u64) -> Result<(), TaskError> {
        self.results += bytes;
        within(self.results, room_bytes, "its files pass")
    }

    pub(crate) fn store_object(&mut self, bytes: usize, grant: &Grant) -> Result<(), TaskError> {
        let Some(bytes_max) = grant.job.graph_bytes_max() else { return Ok(()) };
        let budget = bytes_max.saturating_add(grant.memory_bytes);
        self.graph += OBJECT_BYTES_MIN.max(bytes as u64);
        within(self.graph, budget.saturating_mul(GRAPH_BYTES_PER_BUDGET_BYTE), "its graph passes")
    }
}

fn within(bytes: u64, bytes_max: u64, complaint: &str) -> Result<(), TaskError> {
    match bytes <= bytes_max {
        true => Ok(()),
        false => Err(Failure::OverBudget(format!("{complaint} {} MiB", bytes_max >> 20)).into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn results_that_each_fit_the_disk_must_fit_it_together() {
        let mut allowance = Allowance::default();
        let outcomes = [(); 3].map(|()| allowance.keep_result(1 << 20, 2 << 20));
        let refusal = Failure::OverBudget("its files pass 2 MiB".into());
        assert_eq!(outcomes, [Ok(()), Ok(()), Err(refusal.into())]);
    }
}
