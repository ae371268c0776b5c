//! Runs the simulation on many seeds, or traces one.

use std::process::ExitCode;

use clap::{Parser, ValueEnum};
use contrail_simulation::{
    Broken, Burst, Crowd, Hindrance, Rival, Shape, Strategy, Upset, Victim, all_at_once, beside,
    blocks_storm, burst, charged_storm, cramped, cramped_storm, follow_up, followed_storm,
    handover_storm, hindered, hubs_storm, linked_storm, racing_storm, recovery, run_seeds,
    saturated, scouted_storm, steady, storm, under_load, warm_passes, wave_storm,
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
    /// Time a run of this many tenths of that length.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..))]
    tenths: u32,
    /// How many nodes a crowd or a burst has, in place of 5,000 or of as many as one query can use.
    #[arg(long)]
    nodes: Option<usize>,
    /// What a saturated store sends in a second.
    #[arg(long, default_value_t = 5000, value_parser = clap::value_parser!(u32).range(1..))]
    megabytes: u32,
    /// What befalls a query on a saturated store.
    #[arg(long, value_enum, default_value = "none")]
    upset: Upset,
    /// The size of a cramped query's summaries, in percent of the room for them.
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u64).range(1..))]
    percent: u64,
}

#[derive(Clone, Copy, ValueEnum)]
enum Scenario {
    /// Many queries under every kind of fault.
    Storm,
    /// The same, with too little room for their summaries.
    CrampedStorm,
    /// The same as the storm, with linking, linked queries and lost blocks.
    LinkedStorm,
    /// The same, with links that go in several waves.
    WaveStorm,
    /// The same, with slow planners.
    ChargedStorm,
    /// The same, while handovers are lost, late or doubled.
    HandoverStorm,
    /// The same as the storm, with narrow queries that scout.
    ScoutedStorm,
    /// The same, with scouts so slow that summaries often win a race.
    RacingStorm,
    /// A storm whose narrow queries stream blocks.
    BlocksStorm,
    /// A storm whose dense flows have hubs, which often miss.
    HubsStorm,
    /// A storm about a run that grows, and is linked as a stream.
    FollowedStorm,
    /// The wait of one warm pass and of 50 at once, when planning takes time.
    WarmPasses,
    /// Jobs of every class under load and faults that go on until they have ended.
    Steady,
    /// What it costs a backward query that its summaries do not fit.
    CrampedBackward,
    /// The same for a forward one.
    CrampedForward,
    /// The same for one of two passes.
    CrampedWide,
    /// The cost of losing one worker.
    WorkerCrash,
    /// The cost of losing a coordinator.
    CoordinatorCrash,
    /// The cost of losing a planner.
    PlannerCrash,
    /// 50 queries on 5,000 nodes, and three more rounds of them, with a failure every 3.6 s.
    Crowd,
    /// One such round when planning takes time, after one query alone.
    ChargedCrowd,
    /// The cost of one epoch that is ten times as expensive.
    ExpensiveEpoch,
    /// The same, when most of that is in its sealing.
    DenseEpoch,
    /// The cost of one machine that is ten times as slow.
    SlowMachine,
    /// The cost of one restore that the store keeps waiting.
    StuckRestore,
    /// The cost of one machine to which the store is slow to send events.
    SlowLink,
    /// The wait and the reading of a cold query that saturates the store.
    SaturatedStore,
    /// The cost of killing a worker near the end.
    LateKill,
    /// The cost of a false alarm near the end.
    LatePause,
    /// What an `index` query adds to another's wait.
    BesideIndex,
    /// What an all-to-all query adds to it.
    BesideAllToAll,
    /// The wait of a query that reaches further than the cold one before it, for each second of that one's.
    FollowUp,
    /// The same, with a worker killed between the two.
    FollowUpAfterKill,
    /// The waits when cold queries come as fast as they can be answered.
    FullLoad,
    /// The waits when they come three times as fast.
    TripleLoad,
    /// The waits when 40 come at the same moment.
    AllAtOnce,
    /// The waits of 50 queries in a minute on three cold recordings, with a failure every 30 s.
    Burst,
    /// The same with narrow queries that scout.
    ScoutedBurst,
    /// The burst with three times the queries.
    TripleBurst,
    /// The same with three times the queries and three times the recordings.
    OverloadBurst,
    /// The waits of 300 queries in six minutes on three recordings, with a failure every 30 s.
    LongBurst,
}

fn main() -> ExitCode {
    let Arguments { scenario, seed, seeds, large, tenths, nodes, megabytes, upset, percent } =
        Arguments::parse();
    let shape = if large { Shape::LARGE } else { Shape::SMALL };
    let shape = Shape { replay: shape.replay * tenths / 10, ..shape };
    let design_case = Burst { nodes: nodes.unwrap_or(shape.nodes), ..Burst::design_case(shape) };
    let tripled = Burst { queries: 150, ..design_case };
    if seeds > 1 {
        std::panic::set_hook(Box::new(|_| ()));
    }
    let (tally, broken) = run_seeds(seed..seed.saturating_add(seeds), |seed| match scenario {
        Scenario::Storm => storm(seed),
        Scenario::CrampedStorm => cramped_storm(seed),
        Scenario::LinkedStorm => linked_storm(seed),
        Scenario::WaveStorm => wave_storm(seed),
        Scenario::ChargedStorm => charged_storm(seed),
        Scenario::ScoutedStorm => scouted_storm(seed),
        Scenario::RacingStorm => racing_storm(seed),
        Scenario::HandoverStorm => handover_storm(seed),
        Scenario::FollowedStorm => followed_storm(seed),
        Scenario::BlocksStorm => blocks_storm(seed),
        Scenario::HubsStorm => hubs_storm(seed),
        Scenario::WarmPasses => warm_passes(seed, shape, 50),
        Scenario::Steady => steady(seed),
        Scenario::PlannerCrash => recovery(seed, Victim::Planner),
        Scenario::CrampedBackward => cramped(seed, shape, Strategy::Backward, percent),
        Scenario::CrampedForward => cramped(seed, shape, Strategy::Forward, percent),
        Scenario::CrampedWide => cramped(seed, shape, Strategy::PruneThenForward, percent),
        Scenario::WorkerCrash => recovery(seed, Victim::Worker),
        Scenario::CoordinatorCrash => recovery(seed, Victim::Coordinator),
        Scenario::Crowd => Crowd {
            nodes: nodes.unwrap_or(5000),
            cores_per_query: 800,
            later_rounds: 3,
            is_charged: false,
        }
        .run(seed),
        Scenario::ChargedCrowd => {
            let nodes = nodes.unwrap_or(5000);
            Crowd { nodes, cores_per_query: 800, later_rounds: 0, is_charged: true }.run(seed)
        }
        Scenario::ExpensiveEpoch => hindered(seed, shape, Hindrance::ExpensiveEpoch),
        Scenario::DenseEpoch => hindered(seed, shape, Hindrance::DenseEpoch),
        Scenario::SlowMachine => hindered(seed, shape, Hindrance::SlowMachine),
        Scenario::StuckRestore => hindered(seed, shape, Hindrance::StuckRestore),
        Scenario::SlowLink => hindered(seed, shape, Hindrance::SlowLink),
        Scenario::SaturatedStore => saturated(seed, shape, megabytes, upset),
        Scenario::LateKill => hindered(seed, shape, Hindrance::Kill),
        Scenario::LatePause => hindered(seed, shape, Hindrance::Pause),
        Scenario::BesideIndex => beside(seed, shape, Rival::Index),
        Scenario::BesideAllToAll => beside(seed, shape, Rival::AllToAll),
        Scenario::FollowUp => follow_up(seed, shape, false),
        Scenario::FollowUpAfterKill => follow_up(seed, shape, true),
        Scenario::FullLoad => under_load(seed, shape, 1.0, 40),
        Scenario::TripleLoad => under_load(seed, shape, 3.0, 120),
        Scenario::AllAtOnce => all_at_once(seed, shape, 40),
        Scenario::Burst => burst(seed, design_case),
        Scenario::ScoutedBurst => burst(seed, Burst { has_scouts: true, ..design_case }),
        Scenario::TripleBurst => burst(seed, tripled),
        Scenario::OverloadBurst => burst(seed, Burst { recordings: 9, ..tripled }),
        Scenario::LongBurst => {
            burst(seed, Burst { queries: 300, period: 6 * design_case.period, ..design_case })
        }
    });
    print!("{tally}");
    for Broken { seed, promise } in &broken {
        println!("seed {seed}: {promise}");
    }
    println!("{} passed, {} failed", seeds - broken.len() as u64, broken.len());
    if broken.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
