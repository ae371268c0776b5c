//! `contrail-bench` in small. No test looks at a speed.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use clap::Parser;
use contrail_launcher::testing::TestCluster;

const CONTRAIL: &str = env!("CARGO_BIN_EXE_contrail");

/// What it printed, and how it ended.
fn bench(arguments: &str) -> (String, anyhow::Result<()>) {
    let words = ["contrail-bench", "--reference", CONTRAIL].into_iter().chain(arguments.split(' '));
    let mut printed = Vec::new();
    let outcome = contrail_bench::Arguments::parse_from(words).run(&mut printed);
    (String::from_utf8(printed).unwrap(), outcome)
}

/// The same, for a program that is this shell script, in which `$contrail` is the real one.
fn bench_of_script(script: &str, arguments: &str) -> (String, anyhow::Result<()>) {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("contrail");
    fs::write(&path, format!("#!/bin/sh\ncontrail={CONTRAIL}\n{script}\n")).unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o755)).unwrap();
    bench(&format!("{arguments} --contrail {}", path.display()))
}

#[test]
fn the_mix_draws_on_every_guest_and_the_oracle_checks_every_answer() {
    let (printed, outcome) =
        bench("mix --instructions 1e7 --rate 300 --nodes 2 --cores-per-node 2 --seed 1");
    outcome.unwrap();
    let recordings = printed.lines().find(|line| line.contains("recordings of")).unwrap();
    for guest in contrail_workload::Guest::ordinary() {
        assert!(recordings.contains(guest.name()), "{recordings}");
    }
    assert!(printed.contains("0 a cold query's; 0 unchecked; 0 wrong"), "{printed}");
    assert!(printed.ends_with(" 0 failed\n") && !printed.contains("answers: 0 "), "{printed}");
}

#[test]
fn growing_runs_are_followed_and_asked_about_and_the_oracle_checks_every_answer() {
    let (printed, outcome) = bench(
        "growing --instructions 2e8 --checkpoint-every 2e7 --speed 0.1 --services 2 --nodes 2 --cores-per-node 2 --seed 1",
    );
    outcome.unwrap();
    assert!(printed.contains("0 a cold query's; 0 unchecked; 0 wrong"), "{printed}");
    assert!(printed.contains("cores to keep up") && !printed.contains("answers: 0 "), "{printed}");
}

#[test]
fn an_incident_on_growing_runs_outlasts_its_faults_and_the_oracle_checks_every_answer() {
    let (printed, outcome) = bench(
        "incident --instructions 1e8 --checkpoint-every 5e6 --speed 0.01 --calm 5 --queries 20 --rate 100 \
         --fault-every 6 --nodes 3 --cores-per-node 2 --seed 1",
    );
    outcome.unwrap();
    assert!(printed.contains("0 a cold query's; 0 unchecked; 0 wrong"), "{printed}");
    assert!(printed.contains("0 of 20 refused, 0 failed"), "{printed}");
}

#[test]
fn linked_queries_are_metered_and_compared_with_an_earlier_run_on_a_kept_cluster() {
    let folder = tempfile::tempdir().unwrap();
    let kept = folder.path().display();
    let same = format!(
        "linked --instructions 3e7 --guests routing --queries 6 --nodes 2 --cores-per-node 2 \
         --seed 1 --keep {kept} --keep-cluster {kept}/cluster"
    );
    let (printed, outcome) = bench(&format!("{same} --save {kept}/figures"));
    outcome.unwrap();
    assert!(printed.contains("0 a cold query's; 0 unchecked; 0 wrong"), "{printed}");
    let figures: serde_json::Value =
        serde_json::from_slice(&fs::read(folder.path().join("figures")).unwrap()).unwrap();
    for name in ["emptied MB read", "long report MB sent", "distant p99", "all-to-all MB text"] {
        assert!(figures["routing"][name].as_f64().unwrap() > 0.0, "{name} in {figures}");
    }
    let (printed, outcome) = bench(&format!("{same} --ask window --against {kept}/figures"));
    outcome.unwrap();
    assert!(printed.contains("answers: 1 equal the oracle's"), "{printed}");
    assert!(printed.contains("window median"), "{printed}");
}

#[test]
fn an_answer_that_lacks_a_row_fails_the_run() {
    let script = r#"case "$*" in
        *--sequential* | link*) exec "$contrail" "$@" ;;
        *) "$contrail" "$@" | tail -n +2 ;;
    esac"#;
    let (printed, outcome) =
        bench_of_script(script, "wide --instructions 1e7 --guests routing --cores 1 --seed 1");
    assert_eq!(outcome.unwrap_err().to_string(), "an answer was WRONG");
    assert!(printed.contains("3 wrong"), "{printed}");
}

#[test]
fn the_oracle_checks_the_questions_about_the_state_and_branches() {
    let (printed, outcome) =
        bench("questions --instructions 2e7 --guests routing --jobs 2 --seed 1");
    outcome.unwrap();
    assert!(printed.contains("answers: 6 equal the oracle's"), "{printed}");
    assert!(printed.contains("second why / first"), "{printed}");
}

#[test]
fn a_program_that_cannot_link_is_told_so() {
    let (_, outcome) = bench_of_script("exit 2", "link");
    assert!(
        outcome
            .unwrap_err()
            .to_string()
            .ends_with("has no `link` command, which this benchmark needs")
    );
}

const QUIET_BYTES: &str = "quiet: etcd sends, bytes a node and second";
/// These do not grow with the time that a slow machine takes.
const FLAT: [&str; 3] = [QUIET_BYTES, "quiet: a node's sockets", "quiet: a node's threads"];
/// No node watches etcd. Three supervisors do, each by a row of short watches, which may overlap or leave gaps.
const WATCHERS_MAX: f64 = 6.0;

#[test]
fn a_node_costs_no_more_among_sixty_four_than_among_eight() {
    let (printed, outcome) =
        bench("crowd --nodes 8,64 --queries 4 --cores-per-query 4 --quiet-seconds 6 --seed 0");
    outcome.unwrap();
    let figures = |name: &str| -> [f64; 2] {
        let row = printed.lines().find_map(|line| line.strip_prefix(name)).unwrap();
        let row: Vec<_> = row.split_whitespace().map(|cell| cell.parse().unwrap()).collect();
        row.try_into().unwrap()
    };
    for name in FLAT {
        let [small, large] = figures(name);
        assert!(large <= 2.0 * small, "{name} grows:\n{printed}");
    }
    // A start that lasts longer also includes more of what a node costs in every second.
    let ([small, large], [short, long]) =
        (figures("start: etcd sends, KB a node"), figures("start: measured for, s"));
    let meanwhile = (long - short).max(0.0) * figures(QUIET_BYTES)[1] / 1000.0;
    assert!(large - meanwhile <= 2.0 * small, "the cost of a start grows:\n{printed}");
    assert!(figures("quiet: etcd's watchers")[1] <= WATCHERS_MAX, "nodes watch etcd:\n{printed}");
    assert_eq!([figures("cold: answered")[1], figures("follow-ups: answered")[1]], [4.0; 2]);
    assert!(printed.contains("0 a cold query's; 0 unchecked; 0 wrong"), "{printed}");
}

#[test]
fn light_clients_overload_a_cluster_and_the_oracle_checks_every_answer() {
    let (printed, outcome) = bench(
        "overload tiny,reads --instructions 1e8 --seconds 1 --rounds 1 \
         --cores-per-node 6 --seed 1",
    );
    outcome.unwrap();
    assert!(printed.contains("0 a cold query's; 0 unchecked; 0 wrong"), "{printed}");
    assert!(printed.contains("tiny answers, overload / full"), "{printed}");
    assert!(printed.contains("reads p90 from the send, burst / full"), "{printed}");
}

#[test]
fn a_given_cluster_is_timed_on_a_recording_that_only_it_has() {
    let cluster = TestCluster::light(2).unwrap().with_nodes(CONTRAIL.as_ref()).unwrap();
    let generated = Command::new(CONTRAIL)
        .args(["generate", "routing", "--instructions=3e7", "--upload=day", "--cluster"])
        .arg(cluster.client_file())
        .status();
    assert!(generated.unwrap().success());
    let given = format!("--cluster {} --uploaded routing=day", cluster.client_file().display());
    for benchmark in ["first --queries 1", "linked --queries 2 --ask narrow"] {
        let (printed, outcome) = bench(&format!("{benchmark} {given} --seed 1"));
        outcome.unwrap();
        assert!(printed.contains("3 a cold query's; 0 unchecked; 0 wrong"), "{printed}");
    }
}
