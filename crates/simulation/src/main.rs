//! Runs the simulation on many seeds, or traces one.

use std::process::ExitCode;

use clap::{Parser, ValueEnum};
use contrail_simulation::{Broken, Victim, crowd, recovery, run_seeds, storm};

/// Runs the scheduler and the passes through simulated faults. Set CONTRAIL_TRACE=1 to print every
/// event.
#[derive(Parser)]
struct Arguments {
    #[arg(value_enum, default_value = "storm")]
    scenario: Scenario,
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1)]
    seeds: u64,
}

#[derive(Clone, Copy, ValueEnum)]
enum Scenario {
    /// Many queries under every kind of fault.
    Storm,
    /// The cost of losing one worker.
    WorkerCrash,
    /// The cost of losing a coordinator.
    CoordinatorCrash,
    /// 50 queries on 5,000 nodes, with a crash every 3.6 s.
    Crowd,
}

fn main() -> ExitCode {
    let Arguments { scenario, seed, seeds } = Arguments::parse();
    if seeds > 1 {
        std::panic::set_hook(Box::new(|_| ()));
    }
    let (tally, broken) = run_seeds(seed..seed.saturating_add(seeds), |seed| match scenario {
        Scenario::Storm => storm(seed),
        Scenario::WorkerCrash => recovery(seed, Victim::Worker),
        Scenario::CoordinatorCrash => recovery(seed, Victim::Coordinator),
        Scenario::Crowd => crowd(seed, 5000),
    });
    print!("{tally}");
    for Broken { seed, promise } in &broken {
        println!("seed {seed}: {promise}");
    }
    println!("{} passed, {} failed", seeds - broken.len() as u64, broken.len());
    if broken.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
