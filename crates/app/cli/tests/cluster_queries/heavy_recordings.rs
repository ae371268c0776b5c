//! A request that waits for an executor or an answer takes none of the room for open recordings.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytesize::ByteSize;
use contrail_client::{Client, Method};
use contrail_engine::Launcher;
use contrail_launcher::testing::TestCluster;
use contrail_machine::{Channel, Time};
use contrail_query::{Grain, Observed, Query, Range};
use contrail_recording::{Message, Options, record_in_memory};
use contrail_settings::NodeSettings;
use contrail_store::Gateways;
use contrail_testkit::padded_echo_elf;
use object_store::ObjectStoreExt;
use serde_json::Value;
use tokio::task::{JoinHandle, block_in_place};

use crate::harness::{
    ECHO_MESSAGE_BYTES, NodeTask, Site, assert_answer, echo, ended, eventually, parts_in,
    within_limit,
};
use crate::shares::{jobs, user};

/// Their answer is too large for etcd, and so has a part in the store.
const ECHOES: u64 = 100;
const PADDING_BYTES: usize = 28 << 20;

fn one_node() -> (TestCluster, NodeSettings) {
    let cluster = block_in_place(|| TestCluster::light(1)).unwrap();
    let mut settings = cluster.node_settings(0).unwrap();
    (settings.memory, settings.cores) = (ByteSize::gib(4), 2);
    settings.limits.link_after_queries = false;
    (cluster, settings)
}

/// One of the heaviest that the node opens.
async fn upload_heavy(site: &Site, number: u8) -> String {
    let elf = padded_echo_elf(ECHO_MESSAGE_BYTES as u32, PADDING_BYTES, 0x13);
    let bytes = vec![number; ECHO_MESSAGE_BYTES as usize];
    let message = |time| Message { time: Time(time), channel: Channel(1), bytes: bytes.clone() };
    let record = || record_in_memory(&elf, (0..ECHOES).map(message), &Options::default());
    let recording = block_in_place(record).unwrap();
    let weight_mib = recording.memory_bytes() >> 20;
    assert!((96..128).contains(&weight_mib), "it weighs {weight_mib} MiB");
    site.upload(&*recording.store()).await
}

fn view(client: &Client, route: String) -> JoinHandle<Value> {
    let client = client.clone();
    tokio::spawn(async move { client.json(|node| node.bulk(Method::GET, &route)).await.unwrap() })
}

#[tokio::test(flavor = "multi_thread")]
async fn two_users_may_view_each_others_answers_while_both_are_repaired() {
    static EXECUTORS_MAY_WORK: AtomicBool = AtomicBool::new(false);
    let (cluster, settings) = one_node();
    let mut node = NodeTask::start(settings.clone());
    let site = Site::around(cluster, 1).await;
    let users = [user(&site, "ann").await, user(&site, "bob").await];
    let (mut queries, (query, expected)) = (Vec::new(), echo(ECHOES));
    for (number, user) in (0..).zip(&users) {
        let id = user.submit(&upload_heavy(&site, number).await, &query).await.unwrap().id;
        assert_answer(user, &id, &expected).await;
        ended(user, &id).await;
        queries.push(id);
    }

    let store = Gateways::connect(&settings.store).unwrap();
    for id in &queries {
        eventually("the answer is stored", async || !parts_in(&store, id).await.is_empty()).await;
        // An earlier attempt may have left one too.
        for part in parts_in(&store, id).await {
            store.delete(&part).await.unwrap();
        }
    }
    node.stop().await;
    let held_back = Launcher::Thread(|channel| {
        while !EXECUTORS_MAY_WORK.load(Ordering::Relaxed) {
            std::thread::sleep(Duration::from_millis(10));
        }
        contrail_engine::serve(channel);
    });
    NodeTask::with_executors(settings, held_back);

    let mut views = Vec::new();
    for (user, id) in users.iter().zip(queries.iter().rev()) {
        views.push(view(user, format!("/v1/queries/{id}/events?side=output")));
        eventually("its repair has begun", async || jobs(&site).await == views.len() as u32).await;
    }
    EXECUTORS_MAY_WORK.store(true, Ordering::Relaxed);
    for view in views {
        let events = within_limit("the view", view).await.unwrap();
        assert_eq!(events["events"], ECHOES.to_string());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn two_users_who_wait_for_replays_of_the_heaviest_recordings_keep_no_third_out() {
    let (cluster, settings) = one_node();
    let silent = Launcher::Thread(|channel| while channel.receive().is_some() {});
    NodeTask::with_executors(settings, silent);
    let (site, mut stuck, mut begun) = (Site::around(cluster, 1).await, Vec::new(), 0);
    let observed = Observed::branches(Range { first: 0, last: 100 });
    let branches = Query { observed, grain: Grain::Event, ..Query::default() };
    for (number, name) in (0..).zip(["eve", "bob"]) {
        let (recording, user) = (upload_heavy(&site, number).await, user(&site, name).await);
        let query = user.submit(&recording, &branches).await.unwrap().id;
        begun += 1;
        for route in [
            format!("/v1/queries/{query}/decisions"),
            format!("/v1/recordings/{recording}/crash"),
            format!("/v1/recordings/{recording}/explanation?input_position=0&output_position=0"),
        ] {
            stuck.push(view(&user, route));
            begun += 1;
            eventually("its replay has begun", async || jobs(&site).await == begun).await;
        }
    }
    let route = format!("/v1/recordings/{}/timeline", upload_heavy(&site, 2).await);
    within_limit("the third's view", view(&user(&site, "ann").await, route)).await.unwrap();
    assert!(!stuck.iter().any(|view| view.is_finished()));
}
