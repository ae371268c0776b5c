//! A flow across services, one of which is a live run whose past expires.

use contrail_api::{
    Across, Direction, ErrorCode, Fate, ManyEventsPage, NewQuery, QueryState, Spec,
};
use contrail_client::Client;
use contrail_query::Query;
use contrail_recording::TrafficReader;
use contrail_settings::Limits;
use contrail_testkit::{Route, System};
use serde_json::json;

use crate::across::submit_with_key;
use crate::always_on::Recorder;
use crate::api::{code, get};
use crate::harness::{Site, eventually, within_limit};
use crate::retention::{await_cleaning, await_expiry, has_expired, move_start, newest_length};
use crate::shares::{site_that_ends_no_job, user};

const LIVE_RUN: &str = "live";
/// One round sees that a run's start has moved, and the next removes the lengths before it.
const ROUNDS_TO_EXPIRE: usize = 2;

#[tokio::test(flavor = "multi_thread")]
async fn a_running_flow_keeps_the_lengths_of_its_other_services() {
    let (site, folder) = (site_that_ends_no_job(limits()).await, tempfile::tempdir().unwrap());
    let mut recorder = Recorder::start(&site, folder.path(), "--upload live").await;
    let front = record_front_beside(&site, &mut recorder).await;
    let id = submit_flow(&site.client, &front).await.unwrap();
    // If the flow has an earlier length, this one cannot expire before that.
    let length = newest_length(&site, LIVE_RUN).await;

    move_start(&site, &mut recorder, LIVE_RUN, |start| Some(start) != length.facts.kept_from).await;
    recorder.kill().await;
    for _ in 0..=ROUNDS_TO_EXPIRE {
        await_cleaning(&site).await;
    }
    let is_gone = has_expired(&site, &length.id).await;
    assert_eq!(site.client.status(&id).await.unwrap().state, QueryState::Running);
    assert!(!is_gone, "a length has expired under the flow");

    site.client.cancel(&id).await.unwrap();
    await_expiry(&site, &length.id).await;
}

/// One flow only names the live run, which has lost the time of its connection. The other is about that run.
#[tokio::test(flavor = "multi_thread")]
async fn a_stored_flow_outlives_the_lengths_that_it_names() {
    let (site, folder) = (Site::with_limits(1, limits()).await, tempfile::tempdir().unwrap());
    let ann = user(&site, "ann").await;
    let mut recorder = Recorder::start(&site, folder.path(), "--upload live").await;
    let front = record_front_beside(&site, &mut recorder).await;
    let search = "/v1/events?contains=39393939&last_channel=0";
    let first_page: ManyEventsPage = crate::across::json(&ann, search).await;
    move_start(&site, &mut recorder, LIVE_RUN, |start| start.output.0 > 0).await;
    let rest = format!("{search}&start={}", first_page.next.unwrap());
    let last_page: ManyEventsPage = crate::across::json(&ann, &rest).await;
    let searched =
        [first_page.recording, last_page.recording].map(|it| it.unwrap().name == LIVE_RUN);
    assert_eq!(
        (searched, last_page.next),
        ([true, false], None),
        "a run keeps its place as it expires"
    );
    let naming = submit_flow(&ann, &front).await.unwrap();
    let (about, length) = loop {
        let length = newest_length(&site, LIVE_RUN).await;
        match submit_flow(&ann, &length.id).await {
            Ok(id) => break (id, length),
            Err(refusal) => assert!(has_expired(&site, &length.id).await, "{refusal}"),
        }
    };
    let read = async |id: &str| within_limit("the flow", ann.flow(id)).await.unwrap();
    let before = [read(&naming).await, read(&about).await];
    let leg = before[0].legs.iter().find(|leg| leg.fate == Fate::Expired).unwrap();
    assert_eq!(leg.into_name.as_deref(), Some(LIVE_RUN));

    move_start(&site, &mut recorder, LIVE_RUN, |start| Some(start) != length.facts.kept_from).await;
    recorder.kill().await;
    for id in [&before[0].recordings[1].id, &length.id] {
        await_expiry(&site, id).await;
    }
    assert_eq!(json!([read(&naming).await, read(&about).await]), json!(before));
    assert_eq!(submit_flow(&ann, &length.id).await.unwrap(), about);
    let ends = async |id: &str| get(&ann, &format!("/v1/queries/{id}/events?side=output")).await;
    ends(&naming).await.unwrap();
    assert_eq!(code(ends(&about).await), ErrorCode::LengthExpired);
    let printed = site.run(&format!("flow {naming}"), "").await;
    assert!(String::from_utf8_lossy(&printed.stdout).contains("9999"), "{printed:?}");
    let printed = site.run(&format!("flow {about}"), "").await;
    assert!(String::from_utf8_lossy(&printed.stdout).contains(&before[1].legs[0].told));
    assert!(String::from_utf8_lossy(&printed.stderr).contains("only the flow's legs are left"));
    assert_eq!(printed.status.code(), Some(1));

    site.ok("recordings share live user:bob", "").await;
    for id in [&naming, &about] {
        for route in ["", "/flow", "/events?side=output", "/trace"] {
            let is_refused = async || {
                let reply = get(&ann, &format!("/v1/queries/{id}{route}")).await;
                reply.is_err_and(|error| error.code() == Some(ErrorCode::Forbidden))
            };
            eventually("the removed reader is refused", is_refused).await;
        }
    }
    let listed = ann.queries(&Default::default()).await.unwrap().queries;
    assert!(listed.iter().all(|query| query.id != about));
}

fn limits() -> Limits {
    Limits { kept_past_seconds: Some(4), ..Limits::default() }
}

/// A service that answers one client, before the live run's first message.
async fn record_front_beside(site: &Site, recorder: &mut Recorder) -> String {
    let mut system = System::with_services(1);
    system.catch_up();
    recorder.talk(1).await;
    recorder.is_saved(site, LIVE_RUN).await;
    let client = system.accept(0, "192.0.2.1:4000");
    system.receive(client, b"9999", Route::to(client));
    let guest = system.guests().remove(0);
    site.record(&guest.elf, &mut TrafficReader::new(&guest.traffic[..]).unwrap(), 5000).await
}

/// A second call for one recording repeats the first.
async fn submit_flow(client: &Client, recording: &str) -> Result<String, contrail_client::Error> {
    let across = Across::new(Direction::Sinks);
    let query = Spec::new(&Query::default());
    let body = NewQuery {
        recording: recording.into(),
        query,
        cold: true,
        across: Some(across),
        matching: None,
    };
    submit_with_key(client, &body, recording).await
}
