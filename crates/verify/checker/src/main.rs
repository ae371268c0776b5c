//! `contrail-checker`: see `docs/internals/reliability.md`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use contrail_checker::check::Report;
use contrail_checker::corpus::{self, Recipe};
use contrail_checker::faults::{self, Campaign};
use contrail_checker::load::{self, Crowd};

/// The exit status when the checker itself could not do its work.
const TROUBLE: u8 = 2;

/// Loads a Contrail cluster while faults strike, and checks what clients saw against each promise.
///
/// A trial is a folder. Exit status: 0 every promise held, 1 one was broken, 2 no verdict.
#[derive(Debug, Parser)]
#[command(version)]
enum Command {
    /// Begin a trial: make its questions, and have the oracle answer them.
    Prepare {
        trial: PathBuf,
        #[command(flatten)]
        recipe: Recipe,
    },
    /// Start a cluster on this machine, load it, strike it with faults, and check the history.
    #[group(skip)]
    Campaign {
        trial: PathBuf,
        #[command(flatten)]
        campaign: Campaign,
    },
    /// Load a running cluster while something else injects faults, then read everything back.
    ///
    /// Log each fault in TRIAL/faults.log as `BEGAN LIFTED KIND TARGET`, in seconds since 1970.
    /// TARGET is `several` if it struck more than one machine. KIND is `no-quorum` if it left etcd
    /// without a majority, `too-few-storage` if it left under three storage machines, or any word.
    /// Lift the last one some time before the load ends.
    Load {
        #[command(flatten)]
        subject: Subject,
        #[command(flatten)]
        crowd: Crowd,
        /// SIGTERM ends the load earlier.
        #[arg(long, default_value_t = 300)]
        seconds: u64,
    },
    /// Read back once more all that a trial's history shows as acknowledged.
    Audit(Subject),
    /// Offer a running cluster the load that it can take, three times that, and two bursts.
    Overload {
        #[command(flatten)]
        subject: Subject,
        /// How many queries each of five phases gets accepted, and each burst offers. Each needs a
        /// recording of its own.
        #[arg(long, default_value_t = 40)]
        queries: usize,
    },
    /// Judge the histories of one or more trials, and print what each kind of fault cost.
    Check {
        #[arg(required = true)]
        trials: Vec<PathBuf>,
    },
}

#[derive(Debug, clap::Args)]
struct Subject {
    trial: PathBuf,
    /// An administrator's `client.toml`.
    #[arg(long, env = "CONTRAIL_CLUSTER")]
    cluster: PathBuf,
}

#[tokio::main]
async fn main() -> ExitCode {
    run(Command::parse()).await.unwrap_or_else(|error| {
        eprintln!("contrail-checker: {error:#}");
        TROUBLE.into()
    })
}

async fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Prepare { trial, recipe } => corpus::prepare(&trial, recipe).await?,
        Command::Campaign { trial, campaign } => {
            let must_store = !campaign.shape.on_demand;
            let outcome = faults::campaign(&trial, campaign).await;
            let verdict = check(&[trial], must_store);
            return outcome.and(verdict);
        }
        Command::Load { subject: Subject { trial, cluster }, crowd, seconds } => {
            load::run_for(&trial, &cluster, &crowd, Duration::from_secs(seconds)).await?;
        }
        Command::Audit(Subject { trial, cluster }) => load::audit(&trial, &cluster).await?,
        Command::Overload { subject: Subject { trial, cluster }, queries } => {
            load::overload(&trial, &cluster, queries).await?;
        }
        Command::Check { trials } => return check(&trials, false),
    }
    Ok(ExitCode::SUCCESS)
}

fn check(trials: &[PathBuf], must_store_answers: bool) -> Result<ExitCode> {
    let mut report = Report::default();
    trials.iter().try_for_each(|trial| report.add_trial(trial))?;
    print!("{report}");
    if must_store_answers && report.has_answers_on_demand() {
        println!("broken: an answer was on demand, though all were small enough to store");
        return Ok(ExitCode::FAILURE);
    }
    Ok(if report.verdict.broken().is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_options_do_not_clash() {
        <super::Command as clap::CommandFactory>::command().debug_assert();
    }
}
