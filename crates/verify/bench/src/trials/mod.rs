//! One query at a time on a running cluster, for a recording of any size: see `bench/README.md`.
//!
//! The oracle cannot go through a full-size run, and workers are dear. So the steps are separate,
//! and meet in a folder: only `run` needs the workers, and it does nothing but ask and write down.

mod judge;
mod plan;
mod timing;
mod witness;

use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result};
use contrail_client::Client;
use contrail_query::canonical_text;
use contrail_recording::{Recording, RecordingId};
use contrail_settings::ClientSettings;
use tokio::task::block_in_place;

use self::plan::{Inquiry, Plan};
use self::witness::Testimony;
use crate::options::positive;

/// Only three of the passes follow all inputs, and the others need little memory.
const HUNGRY_PASSES: u64 = 3;

#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    /// Holds the plan and every answer
    folder: PathBuf,
    #[command(subcommand)]
    step: Step,
}

#[derive(Debug, clap::Subcommand)]
enum Step {
    /// Choose the queries
    Plan {
        #[command(flatten)]
        cluster: Cluster,
        /// The ID of a generated recording that the cluster has
        recording: RecordingId,
        /// What `contrail generate --incidents` saved
        #[arg(long, value_name = "FOLDER")]
        incidents: PathBuf,
        /// How many instructions each of the oracle's passes covers
        #[arg(long, value_name = "N", default_value = "5e10", value_parser = positive)]
        span: f64,
    },
    /// Run the oracle's passes on this machine, side by side
    Oracle(Cluster),
    /// Time the queries
    Run {
        #[command(flatten)]
        cluster: Cluster,
        #[command(flatten)]
        round: timing::Round,
    },
    /// Compare all the answers with each other, and print the figures
    Judge,
}

#[derive(Debug, clap::Args)]
struct Cluster {
    #[arg(long, value_name = "client.toml")]
    cluster: PathBuf,
}

pub(crate) async fn run(Arguments { folder, step }: &Arguments) -> Result<()> {
    match step {
        Step::Plan { cluster, recording, incidents, span } => {
            let recording = cluster.open(*recording).await?;
            block_in_place(|| plan::make(&recording, incidents, *span as u64, folder))
        }
        Step::Oracle(cluster) => {
            let plan = Plan::load(folder)?;
            let recording =
                cluster.open(plan.recording.parse().map_err(anyhow::Error::msg)?).await?;
            block_in_place(|| consult_oracle(&recording, &plan, folder))
        }
        Step::Run { cluster, round } => {
            round.run(&ClientSettings::load(&cluster.cluster)?, &Plan::load(folder)?, folder).await
        }
        Step::Judge => block_in_place(|| judge::judge(folder)),
    }
}

impl Cluster {
    async fn open(&self, id: RecordingId) -> Result<Recording> {
        let client = Client::new(&ClientSettings::load(&self.cluster)?)?;
        Ok(Recording::open(client.recording_store(id)).await?)
    }
}

fn consult_oracle(recording: &Recording, plan: &Plan, folder: &Path) -> Result<()> {
    let mut system = sysinfo::System::new();
    system.refresh_memory();
    let memory_bytes = system.available_memory() / HUNGRY_PASSES;
    let pass = |inquiry: &Inquiry| {
        let (started, name) = (Instant::now(), format!("oracle.{}", inquiry.name));
        let pass = contrail_oracle::Plan::new(recording, &inquiry.query);
        let pass = futures::executor::block_on(pass)?;
        let (mut testimony, mut written) = (Testimony::begin(folder, &name)?, Ok(()));
        let outcome = pass.run(memory_bytes, &mut |rows, _| {
            written = testimony.add(canonical_text(rows).as_bytes());
            if written.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        outcome.map_err(anyhow::Error::from).and(written).with_context(|| name.clone())?;
        println!("{name}: instructions {} in {:.0?}", pass.span(), started.elapsed());
        testimony.end(inquiry.clone(), None)
    };
    std::thread::scope(|scope| {
        let passes: Vec<_> = plan.spans.iter().map(|span| scope.spawn(|| pass(span))).collect();
        passes.into_iter().try_for_each(|pass| pass.join().expect("no pass panics"))
    })
}
