//! What a job's next coordinator inherits, and how many jobs a node takes over.

use std::sync::Arc;
use std::time::Duration;

use contrail_answers::{Beginning, PartStore, SpareParts, Writer};
use contrail_engine::Launcher;
use contrail_launcher::testing::TestCluster;
use contrail_query::sets;
use contrail_store::Gateways;
use object_store::ObjectStoreExt;
use serde_json::{Value, json};
use tokio::task::block_in_place;

use crate::greedy_users::metric;
use crate::half_alive::site_with_a_deaf_node;
use crate::harness::{NodeTask, Site, assert_answer, echo, eventually, parts_in, shuffle};
use crate::outages::until_a_fault_strikes;

const MESSAGES: u64 = 100;

async fn record_of(site: &Site, id: &str) -> Value {
    serde_json::from_str(&site.etcd_get(&format!("/contrail/queries/{id}")).await.unwrap()).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_that_has_often_changed_hands_is_still_taken_from_a_deaf_coordinator() {
    let (site, _hole) = site_with_a_deaf_node().await;
    let (recording, (query, expected)) = (site.record_echo(1).await, echo(1));
    let id = site.through(0).submit(&recording, &query).await.unwrap().id;
    let mut record = record_of(&site, &id).await;
    record["attempts"] = 9.into();
    site.etcd_put(&format!("/contrail/queries/{id}"), &record.to_string()).await;
    assert_answer(&site.through(1), &id, &expected).await;
}

/// The stored rows are marked by a false first one, which no computation would give.
#[tokio::test(flavor = "multi_thread")]
async fn a_successor_goes_on_from_the_stored_rows_unless_they_are_lost() {
    let (site, _hole) = site_with_a_deaf_node().await;
    let (recording, (query, truth)) = (site.record_shuffle(MESSAGES).await, shuffle(MESSAGES));
    let store = Arc::new(Gateways::connect(&site.cluster.node_settings(0).unwrap().store).unwrap());
    let marked = format!("0\t999999999\n{}", truth.split_once('\n').unwrap().1);
    for (is_lost, expected) in [(false, &marked), (true, &truth)] {
        until_a_fault_strikes(async |_| {
            let id = site.through(0).submit(&recording, &query).await.unwrap().id;
            store_two_parts(PartStore::new(store.clone(), &id), expected).await;
            if is_lost {
                store.delete(&parts_in(&*store, &id).await[0]).await.unwrap();
            }
            let mark = json!({"answer_bytes": truth.len(), "epochs_crossed": 0, "instructions": 0});
            let key = format!("/contrail/marks/{id}");
            let has_moved = async || record_of(&site, &id).await["attempts"] != 1;
            let is_marked = async || site.etcd_get(&key).await.is_some() || has_moved().await;
            eventually("the coordinator has saved its one mark", is_marked).await;
            site.etcd_put(&key, &mark.to_string()).await;
            let is_in_time = !has_moved().await;
            if is_in_time {
                assert_answer(&site.through(1), &id, expected).await;
            }
            is_in_time
        })
        .await;
    }
}

/// As a coordinator does that has written this `text`, and is lost before it stores the last part.
async fn store_two_parts(part_store: PartStore, text: &str) {
    let mut writer = Writer::new(part_store, SpareParts::new(0));
    for block in sets::from_text(text.as_bytes()).unwrap() {
        writer.append(block).await.unwrap();
    }
    let half = Some(MESSAGES * contrail_testkit::SHUFFLED_BYTES / 2);
    let is_listed = async || Beginning::save(&writer.answer(), None).await.unwrap() > half;
    eventually("two parts are stored", is_listed).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_takes_over_no_more_jobs_than_its_memory_is_planned_for() {
    const PLANNED: f64 = 192.0;
    let cluster = block_in_place(|| TestCluster::light(1)).unwrap();
    let silent = Launcher::Thread(|channel| while channel.receive().is_some() {});
    NodeTask::with_executors(cluster.node_settings(0).unwrap(), silent);
    let site = Site::around(cluster, 1).await;
    let id = site.client.submit(&site.record_echo(1).await, &echo(1).0).await.unwrap().id;
    let mut orphan = record_of(&site, &id).await;
    orphan["failures"]["holder"] = json!(null);
    let user = orphan["user"].as_str().unwrap();
    for number in 1..=PLANNED as u32 + 30 {
        site.etcd_put(&format!("/contrail/queries/{number:032x}"), &orphan.to_string()).await;
        site.etcd_put(&format!("/contrail/running/{user}/{number:032x}"), "0").await;
    }
    let coordinated = async || metric(&site, "contrail_queries_coordinated").await.unwrap();
    eventually("the node is full", async || coordinated().await >= PLANNED).await;
    // Ten rounds of the reaper.
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert!(coordinated().await <= PLANNED);
}
