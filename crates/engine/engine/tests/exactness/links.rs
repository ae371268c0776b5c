//! Two engines that link one recording into one store.

use std::{sync::Arc, time::Duration};

use contrail_engine::{Engine, GraphState};
use contrail_query::Policy;
use contrail_testkit::Guest;
use futures::StreamExt;
use object_store::{
    ObjectStore,
    memory::InMemory,
    throttle::{ThrottleConfig, ThrottledStore},
};

use crate::{config, link, record};

#[tokio::test(flavor = "multi_thread")]
async fn a_link_whose_objects_a_quicker_one_sweeps_away_ends_with_that_ones_graph() {
    let (recording, store) = (record(&Guest::random(1, 20_000), 5000), Arc::new(InMemory::new()));
    let delays = ThrottleConfig { wait_put_per_call: Duration::from_secs(1), ..Default::default() };
    let slow_store = Arc::new(ThrottledStore::new(store.clone(), delays));
    let slow = Engine::local(config(1, None), recording.clone(), Some(slow_store)).unwrap();
    let quick =
        Engine::local(config(2, Some(3000)), recording.clone(), Some(store.clone())).unwrap();
    let overtake = async {
        while store.list(None).next().await.is_none() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        link(&quick, &recording, Policy::Data).await
    };
    let (overtaken, winner) = tokio::join!(link(&slow, &recording, Policy::Data), overtake);
    assert!([overtaken, winner].iter().all(|state| matches!(state, GraphState::Linked { .. })));
}
