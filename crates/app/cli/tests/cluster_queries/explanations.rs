//! Explaining a value that moves in every epoch, so that every node traces some of its path.

use contrail_launcher::testing::TestCluster;
use contrail_workload::{Generated, Guest};
use serde_json::{Value, json};

use crate::harness::Site;
use crate::outages::verdict;
use crate::strangers::trusting;

/// What does not depend on the cuts: the first and last steps, and how many moves there are.
fn outline(explanation: &str) -> (Value, Value, u64) {
    let explanation: Value = serde_json::from_str(explanation).unwrap();
    let steps = explanation["steps"].as_array().unwrap();
    let moves = steps.iter().map(|step| step["repeats"]["count"].as_u64().unwrap_or(1)).sum();
    (steps[0]["instruction"].clone(), steps[steps.len() - 1]["instruction"].clone(), moves)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flow_is_explained_while_a_node_is_killed_and_after() {
    let site = Site::start(4).await;
    let Generated { recording, incidents } = site.generate(Guest::Chains, 300_000_000, 7).await;
    let (id, row) = (recording.id(), &incidents[0].answer[0]);
    let explain = |source: u64| {
        let sink = row.sink;
        format!(
            "explain {id} --input-position {source} --output-position {sink} --policy copy --json"
        )
    };
    let command = explain(row.sources[0].first);
    let kill = async {
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        site.on(&["node-1"], TestCluster::kill);
    };
    let (disturbed, ()) = tokio::join!(site.ok(&command, ""), kill);
    let calm = outline(&site.ok(&command, "").await);
    assert_eq!(outline(&disturbed), calm);
    assert!(calm.2 > 10_000, "{calm:?}");

    assert!(site.ok(&explain(row.sources[0].first + 1), "").await.contains("false"));
    let last_output = recording.facts().outputs - 1;
    let told = site.ok(&format!("explain {id} --input 0 --output {last_output}:6"), "").await;
    assert!(told.contains("in shuffle") && told.contains("a loop of"), "{told}");

    // gdb's request for the registers, at an input.
    let registers = site.ok(&format!("gdb {id} --input 0"), "+$g#67+").await;
    assert!(registers.trim_start().starts_with("+$0") && registers.contains('#'), "{registers}");

    reruns_agree_on_a_node_and_here(&site).await;
}

/// It shares the cluster, since starting one costs far more.
async fn reruns_agree_on_a_node_and_here(site: &Site) {
    let id = site.record_echo(5).await;
    let (settings, http) = (site.settings_for(0), trusting(site).build().unwrap());
    let url = format!("{}/v1/recordings/{id}/rerun", settings.nodes[0]);
    let token = site.token_for("ann").await.secret;
    site.ok(&format!("recordings share {id} user:ann"), "").await;
    let post = async |body: Value| {
        let reply = verdict(|| http.post(&url).bearer_auth(&token).json(&body)).await;
        reply.json::<Value>().await.unwrap()
    };
    let here = site.ok(&format!(r"rerun {id} --input 3 --replace \x00 x --json"), "").await;
    let there = post(json!({"replace": [{"old": "AA==", "new": "eA==", "input": 3}]})).await;
    assert_eq!(serde_json::from_str::<Value>(&here).unwrap(), there);
    assert_eq!(there["differences"].as_array().unwrap().len(), 1, "{there}");
    assert_eq!(post(json!({"instructions": "1000000000000"})).await["code"], "invalid_query");
}
