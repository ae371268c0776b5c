//! One module for each subcommand.

mod cold;
mod crowd;
mod faults;
mod first;
mod fleet;
mod growing;
mod incident;
mod isolation;
mod link;
mod linked;
mod mix;
mod overload;
mod questions;
mod retention;
mod rivals;
mod wide;

use anyhow::Result;

use crate::Bench;

#[derive(Debug, clap::Subcommand)]
pub(crate) enum Benchmark {
    /// The main job: the expected mix of queries on a cluster, at a rate or as a burst
    Mix(mix::Options),
    /// Linking on this machine: its CPU time, its speed-up and the graph's size
    Link(link::Options),
    /// Narrow, window and all-to-all queries on linked recordings, on nodes that have just started
    Linked(linked::Options),
    /// A recording's first narrow query, against another version's
    Cold(cold::Options),
    /// Many first questions, with nothing prepared: their waits and their CPU time
    First(first::Options),
    /// Cold windows and all-to-all on a few cores, against the oracle
    Wide(wide::Options),
    /// Live services: the cores that follow them, how soon an output can be asked about, and a lost follower
    Growing(growing::Options),
    /// 300 live services, idle and then at skewed rates while nodes fail: costs, lags and searches of all
    Fleet(fleet::Options),
    /// The mix's burst on three runs that are still growing, while nodes fail
    Incident(incident::Options),
    /// A service whose past expires, over 2,000 checkpoints: the store, etcd, memory and a query's wait
    Retention(retention::Options),
    /// The policy `table`, and a first and a second question about the state and about branches
    Questions(questions::Options),
    /// Linked narrow queries beside each guest as a neighbour, on nodes with small disks. Needs root
    Isolation(isolation::Options),
    /// The waits of accepted queries at three times the full load, in a burst, and beside greedy users
    Overload(overload::Options),
    /// What each kind of fault adds to a wait. Needs root
    Faults(faults::Options),
    /// What a node and etcd spend among ever more nodes, all on this machine
    Crowd(crowd::Options),
    /// Replay, recording and a query on one core, against native code, QEMU and DataFlowSanitizer
    Rivals(rivals::Options),
}

impl Benchmark {
    pub(crate) fn default_instructions(&self) -> f64 {
        match self {
            Benchmark::Link(_)
            | Benchmark::Linked(_)
            | Benchmark::Cold(_)
            | Benchmark::First(_)
            | Benchmark::Fleet(_)
            | Benchmark::Growing(_)
            | Benchmark::Incident(_)
            | Benchmark::Questions(_)
            | Benchmark::Rivals(_) => 1e11,
            Benchmark::Mix(_) | Benchmark::Isolation(_) => 1e10,
            Benchmark::Overload(_) => overload::INSTRUCTIONS,
            Benchmark::Retention(_) => 4e10,
            Benchmark::Wide(_) => 5e9,
            Benchmark::Faults(options) => options.default_instructions(),
            Benchmark::Crowd(_) => 2e7,
        }
    }

    pub(crate) async fn run(&self, bench: &mut Bench) -> Result<()> {
        match self {
            Benchmark::Mix(options) => mix::run(bench, options).await,
            Benchmark::Link(options) => link::run(bench, options).await,
            Benchmark::Linked(options) => linked::run(bench, options).await,
            Benchmark::Cold(options) => cold::run(bench, options).await,
            Benchmark::First(options) => first::run(bench, options).await,
            Benchmark::Wide(options) => wide::run(bench, options).await,
            Benchmark::Growing(options) => growing::run(bench, options).await,
            Benchmark::Fleet(options) => fleet::run(bench, options).await,
            Benchmark::Incident(options) => incident::run(bench, options).await,
            Benchmark::Retention(options) => retention::run(bench, options).await,
            Benchmark::Questions(options) => questions::run(bench, options).await,
            Benchmark::Isolation(options) => isolation::run(bench, options).await,
            Benchmark::Overload(options) => overload::run(bench, options).await,
            Benchmark::Faults(options) => faults::run(bench, options).await,
            Benchmark::Crowd(options) => crowd::run(bench, options).await,
            Benchmark::Rivals(options) => rivals::run(bench, options).await,
        }
    }
}
