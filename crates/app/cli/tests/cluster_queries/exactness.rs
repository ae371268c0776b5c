//! Known answers, through the commands of `docs/spec/cli.md`.

use contrail_launcher::testing::TestCluster;
use contrail_query::{Grain, Policy, Query, Range, Selector, Term, canonical_text};
use contrail_recording::TrafficReader;
use contrail_testkit::conformance;
use contrail_workload::{Generated, Guest};
use serde_json::Value;

use crate::harness::{Site, oracle};

const NODES: u8 = 4;

#[tokio::test(flavor = "multi_thread")]
async fn every_conformance_case() {
    let site = Site::start(NODES).await;
    for case in conformance::cases().into_iter().chain(conformance::question_cases()) {
        let every = case.guest.history().instructions.0.div_ceil(20).max(1);
        let mut traffic = TrafficReader::new(case.guest.traffic.as_slice()).unwrap();
        let recording = site.record(&case.guest.elf, &mut traffic, every).await;
        for question in case.questions {
            let spec = std::fs::read_to_string(&question.file).unwrap();
            let answer =
                site.ok(&format!("query {recording} --spec - --format canonical"), &spec).await;
            assert!(answer == question.answer, "{}", question.file.display());
        }
    }
}

/// Each policy is cold on each guest, and a node is killed as soon as the query is acknowledged.
#[tokio::test(flavor = "multi_thread")]
async fn every_guest_while_nodes_are_killed() {
    let site = Site::start_on_ceph(NODES).await;
    for (place, guest) in Guest::ordinary().enumerate() {
        // So that each policy loses its coordinator on some guests, and a worker on the others.
        let mut kills_coordinator = place % 2 == 1;
        let Generated { recording, incidents } = site.generate(guest, 30_000_000, 7).await;
        let submit = format!("submit {} --spec -", recording.id());
        let mut lines = 0;
        for policy in Policy::ALL {
            let first = recording.facts().inputs / 20;
            let events = Range { first, last: first + 20 };
            let sources = Selector { terms: vec![Term { events, ..Term::EVERYTHING }] };
            let query = Query { sources, policy, grain: Grain::Event, ..Query::default() };
            let expected = oracle(&recording, &query).await;
            lines += expected.lines().count();

            let id = site.ok(&submit, &query.to_json()).await.trim().to_owned();
            let status = site.ok(&format!("status {id} --json"), "").await;
            let status: Value = serde_json::from_str(&status).unwrap();
            kills_coordinator = !kills_coordinator;
            let mut names = (0..NODES).map(|index| format!("node-{index}"));
            let victim = names.find(|name| (status["coordinator"] == *name) == kills_coordinator);
            let victim = victim.unwrap();
            site.on(&[&victim], TestCluster::kill);
            let answer = site.ok(&format!("results {id} --format canonical"), "").await;
            assert!(answer == expected, "{guest} under {policy}, with {victim} killed");
            site.on(&[&victim], TestCluster::start);
        }
        assert!(lines > 0, "every answer about {guest} was empty");
        for incident in &incidents {
            let command = format!("query {} --spec -", recording.id());
            let answer = site.ok(&command, &incident.query.to_json()).await;
            assert_eq!(answer, canonical_text(&incident.answer), "{}", incident.name);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn why_and_a_crash_are_told_as_the_oracle_tells_them() {
    let site = Site::start(NODES).await;
    let recording = site.generate(Guest::Sqlite, 30_000_000, 7).await.recording;
    let (id, last) = (recording.id(), recording.facts().outputs - 1);
    for command in [format!("why {id} --output {last}"), format!("sources {id} --fault")] {
        let told = site.ok(&command, "").await;
        assert!(told.contains("INSERT") || told.contains("UPDATE"), "{told}");
        assert_eq!(told, site.ok(&format!("{command} --sequential"), "").await);
    }
}
