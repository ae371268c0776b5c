//! The command line. Runs of different versions are compared through it, so options may be added,
//! but none may change its meaning or its default.

use std::path::PathBuf;

use contrail_workload::Guest;

/// Offers a mix of queries to a cluster at a fixed rate, checks every answer, and prints the waits.
#[derive(Debug, clap::Parser)]
#[command(name = "bench/run", args_conflicts_with_subcommands = true)]
pub(crate) struct Options {
    #[command(subcommand)]
    pub(crate) other: Option<OtherBenchmark>,

    /// Decides the recordings, the queries and their times
    #[arg(long, default_value_t = 1)]
    pub(crate) seed: u64,
    /// The length of each recording
    #[arg(long, value_name = "N", default_value = "1e10", value_parser = positive)]
    pub(crate) instructions: f64,
    #[arg(long, value_name = "NAME", default_value = "routing")]
    pub(crate) guest: Guest,
    /// How many recordings there are. Their popularity is Zipf
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = count())]
    pub(crate) recordings: u32,
    #[arg(long, value_name = "N", default_value_t = 60, value_parser = count(),
          default_value_if("burst", "true", "50"))]
    pub(crate) queries: u32,
    /// Arrivals a minute, whether or not earlier queries have ended
    #[arg(long, value_name = "N", default_value = "20", value_parser = positive,
          default_value_if("burst", "true", "50"))]
    pub(crate) rate: f64,
    /// The design case: 50 queries in a minute, on cold recordings
    #[arg(long, conflicts_with_all = ["queries", "rate"])]
    pub(crate) burst: bool,
    /// A query that takes longer is cancelled, and counts as an endless wait
    #[arg(long, value_name = "SECONDS", default_value_t = 600, value_parser = count())]
    pub(crate) patience: u32,

    /// Use this cluster, and start none. Its nodes' caches are emptied first
    #[arg(long, value_name = "client.toml", conflicts_with_all = ["nodes", "cores_per_node", "fault_every"])]
    pub(crate) cluster: Option<PathBuf>,
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = count())]
    pub(crate) nodes: u32,
    /// By default the nodes divide this machine's cores among them
    #[arg(long, value_name = "N", value_parser = count())]
    pub(crate) cores_per_node: Option<u32>,
    /// Kill or pause a node this often, and bring it back after half that time
    #[arg(long, value_name = "SECONDS", value_parser = count())]
    pub(crate) fault_every: Option<u32>,
    #[arg(long, value_enum, default_value = "both", requires = "fault_every")]
    pub(crate) fault: Fault,

    /// Keep the oracle's digests here [default: bench-digests, beside this program]
    #[arg(long, value_name = "FOLDER")]
    pub(crate) digests: Option<PathBuf>,
    /// Stop once the digests are there
    #[arg(long)]
    pub(crate) digests_only: bool,
    /// Keep the recordings here, and use those that are here already
    #[arg(long, value_name = "FOLDER")]
    pub(crate) recordings_in: Option<PathBuf>,
    /// Stop once the cluster has the recordings
    #[arg(long, requires = "cluster", conflicts_with = "digests_only")]
    pub(crate) upload_only: bool,
    /// Also write each query and what became of it to this file, as JSON
    #[arg(long, value_name = "FILE")]
    pub(crate) details: Option<PathBuf>,
}

#[derive(Debug, clap::Subcommand)]
pub(crate) enum OtherBenchmark {
    /// One query at a time on a running cluster, for a recording of any size
    Trials(crate::trials::Arguments),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum Fault {
    Kill,
    Pause,
    /// Each in turn
    Both,
}

fn count() -> clap::builder::RangedI64ValueParser<u32> {
    clap::value_parser!(u32).range(1..=1_000_000)
}

pub(crate) fn positive(text: &str) -> Result<f64, &'static str> {
    let number = text.parse().ok().filter(|number| (1e-3..=1e18).contains(number));
    number.ok_or("expected a positive number, such as 20 or 1e10")
}
