//! A short campaign of the fault checker against a real cluster: see `docs/promises.md`.

use contrail_checker::check::Coverage::{self, Checks, Counted};
use contrail_checker::check::{Promise, Report};
use contrail_checker::corpus::{self, Recipe};
use contrail_checker::faults::{self, Campaign, Shape};
use contrail_checker::load::Crowd;

/// One for each promise that a fault can endanger. None of them needs root.
const STRIKES: [&str; 13] = [
    "kill:worker-replay",
    "kill:coordinator",
    "pause:streamer",
    "damaged-disk:worker-passes",
    "kill:gateway",
    "no-quorum",
    "etcd-amnesia",
    "too-few-storage",
    "destroy-two",
    "kill:linker",
    "kill-executors:worker-link",
    "corrupt:graphs",
    "truncate:graphs",
];

const SHAPE: Shape = Shape {
    nodes: 4,
    cores_per_node: 1,
    memory_per_core_mib: Shape::MEMORY_PER_CORE_MIB,
    summary_cache_mib: Shape::SUMMARY_CACHE_MIB,
    isolated: false,
    link_on_upload: false,
    scouts: false,
    blocks: false,
    retention: false,
    on_demand: false,
};

const ON_DEMAND: Coverage = Counted("queries answered on demand");

async fn campaign(strikes: &[&str], shape: Shape, coverage: &[Coverage]) {
    let mut folder =
        tempfile::Builder::new().prefix("contrail-trial-").disable_cleanup(true).tempdir().unwrap();
    let trial = folder.path();
    eprintln!("if this fails, the history and the logs stay in {}", trial.display());
    corpus::prepare(trial, Recipe { instructions: 40_000_000, questions: 8, seed: 1 })
        .await
        .unwrap();
    let basics = [Promise::ExactAnswer, Promise::QuerySaved, Promise::RecordingSaved]
        .map(|promise| Checks(promise, strikes.len()));
    let campaign = Campaign {
        shape,
        crowd: Crowd { clients: 3, contrail: env!("CARGO_BIN_EXE_contrail").into() },
        faults: strikes.len(),
        strikes: strikes.iter().map(|strike| strike.parse().unwrap()).collect(),
        seed: 1,
        coverage: [&basics, coverage].concat(),
    };
    let outcome = faults::campaign(trial, campaign).await;

    let mut report = Report::default();
    report.add_trial(trial).unwrap();
    println!("{report}");
    outcome.unwrap();
    assert_eq!(report.verdict.broken(), []);
    assert_eq!(report.has_answers_on_demand(), shape.on_demand);
    folder.disable_cleanup(false);
}

#[tokio::test(flavor = "multi_thread")]
async fn every_promise_holds_under_load_and_faults() {
    let coverage = [
        Checks(Promise::TrueExplanation, 1),
        Checks(Promise::ExactSearch, 1),
        Checks(Promise::LinkEnds, 1),
        Checks(Promise::ColdIgnoresGraph, 1),
        Counted("queries on a length"),
        Counted("queries answered in their reply"),
    ];
    campaign(&STRIKES, SHAPE, &coverage).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_promise_holds_while_queries_scout() {
    let strikes = [
        "kill:worker-replay",
        "kill:coordinator",
        "pause:worker-replay",
        "kill-executors:worker-replay",
    ];
    let coverage = [Counted("queries answered by scouts")];
    campaign(&strikes, Shape { scouts: true, ..SHAPE }, &coverage).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_promise_holds_while_answers_are_computed_on_demand() {
    let strikes = ["kill:streamer", "pause:streamer", "kill:coordinator", "corrupt:graphs"];
    campaign(&strikes, Shape { on_demand: true, ..SHAPE }, &[ON_DEMAND]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_promise_holds_while_a_service_loses_its_followers() {
    let strikes = ["kill:follower", "pause-past-lease:follower", "restart:follower"];
    let coverage =
        [Promise::RunIsFollowed, Promise::PastIsKept].map(|promise| Checks(promise, strikes.len()));
    campaign(&strikes, Shape { retention: true, ..SHAPE }, &coverage).await;
}

async fn lose_etcd(target: &str) {
    let strikes = ["empty", "roll-back", "flip-bits"].map(|loss| format!("{loss}:{target}"));
    let coverage = [Promise::TokenSaved, Promise::RevokedStaysRevoked]
        .map(|promise| Checks(promise, strikes.len()));
    campaign(&strikes.each_ref().map(String::as_str), SHAPE, &coverage).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_promise_holds_while_etcd_is_emptied_rolled_back_and_damaged() {
    lose_etcd("etcd").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_promise_holds_if_a_node_loses_its_disk_together_with_etcds_data() {
    lose_etcd("etcd-and-node").await;
}
