//! Runs the simulation on many seeds, or traces one.

use std::process::ExitCode;

use clap::{Parser, ValueEnum};
use contrail_simulation::{
    Broken, Hindrance, Shape, Victim, beside_index, crowd, hindered, recovery, run_seeds, storm,
    under_load,
};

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
    /// Time 3e12 instructions on 800 cores, in place of 1e11 on 32.
    #[arg(long)]
    large: bool,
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
    /// The cost of one epoch that is ten times as dear.
    DearEpoch,
    /// The cost of one machine that is ten times as slow.
    SlowMachine,
    /// The cost of killing a worker near the end.
    LateKill,
    /// The cost of a false alarm near the end.
    LatePause,
    /// What an `index` query adds to another's wait.
    BesideIndex,
    /// The waits when cold queries come as fast as they can be answered.
    FullLoad,
    /// The waits when they come three times as fast.
    TripleLoad,
}

fn main() -> ExitCode {
    let Arguments { scenario, seed, seeds, large } = Arguments::parse();
    let shape = if large { Shape::LARGE } else { Shape::SMALL };
    if seeds > 1 {
        std::panic::set_hook(Box::new(|_| ()));
    }
    let (tally, broken) = run_seeds(seed..seed.saturating_add(seeds), |seed| match scenario {
        Scenario::Storm => storm(seed),
        Scenario::WorkerCrash => recovery(seed, Victim::Worker),
        Scenario::CoordinatorCrash => recovery(seed, Victim::Coordinator),
        Scenario::Crowd => crowd(seed, 5000),
        Scenario::DearEpoch => hindered(seed, shape, Hindrance::DearEpoch),
        Scenario::SlowMachine => hindered(seed, shape, Hindrance::SlowMachine),
        Scenario::LateKill => hindered(seed, shape, Hindrance::Kill),
        Scenario::LatePause => hindered(seed, shape, Hindrance::Pause),
        Scenario::BesideIndex => beside_index(seed, shape),
        Scenario::FullLoad => under_load(seed, shape, 1.0, 40),
        Scenario::TripleLoad => under_load(seed, shape, 3.0, 120),
    });
    print!("{tally}");
    for Broken { seed, promise } in &broken {
        println!("seed {seed}: {promise}");
    }
    println!("{} passed, {} failed", seeds - broken.len() as u64, broken.len());
    if broken.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
