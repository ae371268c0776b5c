//! Answering a query on this machine.

use std::{fmt::Display, num::NonZeroUsize, ops::ControlFlow};

use anyhow::anyhow;
use bytesize::ByteSize;
use contrail_query::Query;
use contrail_recording::Recording;
use contrail_sequential::Plan;

use crate::{progress, target::Deliver};

/// What `--memory` sets aside for the program's code, its threads and its output.
const PROGRAM_BYTES: u64 = 32 << 20;

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "On this machine")]
pub(crate) struct Local {
    /// Use the plain single-threaded pass, against which the engine is checked
    #[arg(long)]
    pub(crate) sequential: bool,
    #[command(flatten)]
    jobs: Jobs,
    /// The most memory to use, such as 8GiB [default: three quarters of what is free]
    #[arg(long, value_name = "SIZE")]
    memory: Option<ByteSize>,
}

#[derive(Debug, clap::Args)]
pub(crate) struct Jobs {
    /// How many cores to use [default: all]
    #[arg(long, value_name = "N")]
    jobs: Option<NonZeroUsize>,
}

impl Local {
    pub(crate) async fn answer(
        &self,
        recording: &Recording,
        query: &Query,
        deliver: Deliver<'_>,
    ) -> anyhow::Result<()> {
        let plan = Plan::new(recording, query).await?;
        let bar = progress::bar("tracing", Some(plan.span().len()));
        let mut delivered = Ok(());
        let outcome = plan.run(self.memory_bytes(), &mut |rows, done| {
            bar.set_position(done);
            delivered = deliver(rows);
            if delivered.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        match outcome {
            Err(contrail_sequential::Error::OverBudget(error)) => Err(over_budget(error)),
            other => other.map_err(Into::into).and(delivered),
        }
    }

    fn memory_bytes(&self) -> u64 {
        let limit = self.memory.map_or_else(|| free_memory_bytes() / 4 * 3, |size| size.as_u64());
        limit.saturating_sub(PROGRAM_BYTES)
    }
}

impl Jobs {
    pub(crate) fn count(&self) -> NonZeroUsize {
        self.jobs.or(std::thread::available_parallelism().ok()).unwrap_or(NonZeroUsize::MIN)
    }
}

fn over_budget(problem: impl Display) -> anyhow::Error {
    anyhow!("{problem}; allow more with --memory, or ask a narrower question")
}

/// A container's limit counts, as well as the machine's size.
fn free_memory_bytes() -> u64 {
    let mut system = sysinfo::System::new();
    system.refresh_memory();
    let limit = system.cgroup_limits().map_or(u64::MAX, |limits| limits.total_memory);
    system.available_memory().min(limit)
}
