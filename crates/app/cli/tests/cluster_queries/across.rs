//! Questions about several recordings on a cluster: a flow across them, and a search of them all.

use std::collections::BTreeSet;

use contrail_api::{
    Across, AnswerEvents, Direction, ErrorCode, Fate, FlowSummary, IDEMPOTENCY_KEY, ManyEventsPage,
    NewQuery, NewUpload, QueryFilter, QueryState, QueryStatus, RecordingFilter, RecordingList,
    SavedRecording, Spec,
};
use contrail_client::{Client, Method, Node};
use contrail_launcher::testing::{TestCluster, await_stop};
use contrail_machine::{Channel, Time};
use contrail_query::{Peers, Policy, Query, Range, Selector, Term};
use contrail_recording::TrafficReader;
use contrail_recording::{Message, Messages};
use contrail_settings::Limits;
use contrail_store::Gateways;
use contrail_testkit::{Byte, Guest, System};
use object_store::ObjectStoreExt;
use rustix::process::{Pid, Signal, kill_process};
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::io::AsyncWriteExt;

use crate::api::{code, get};
use crate::audit::entries;
use crate::harness::{PROGRAM, Site, ended, eventually, within_limit};

/// All that the shop's feed has sent, in the pricing service.
fn from_the_feed() -> Query {
    let feed = Term { channels: Range::only(100), ..Term::EVERYTHING };
    Query { sources: Selector { terms: vec![feed] }, ..Query::default() }
}

fn across(direction: Direction) -> Across {
    Across { outside: Peers::everybody().into(), ..Across::new(direction) }
}

/// The recordings' IDs. They are named `PREFIX-0` and so on.
async fn upload(site: &Site, system: &System, prefix: &str) -> Vec<String> {
    let mut ids = Vec::new();
    for (place, Guest { elf, traffic }) in system.guests().iter().enumerate() {
        let id = site.record(elf, &mut TrafficReader::new(&traffic[..]).unwrap(), 5000).await;
        site.ok(&format!("recordings rename {id} {prefix}-{place}"), "").await;
        ids.push(id);
    }
    ids
}

pub(crate) async fn json<T: DeserializeOwned>(client: &Client, path: &str) -> T {
    client.json(|node| node.request(Method::GET, path)).await.unwrap()
}

/// Gives the query's ID.
pub(crate) async fn submit_with_key(
    client: &Client,
    body: &NewQuery,
    key: &str,
) -> Result<String, contrail_client::Error> {
    let post = client.json::<QueryStatus>(|node| {
        node.request(Method::POST, "/v1/queries").header(IDEMPOTENCY_KEY, key).json(body)
    });
    Ok(post.await?.id)
}

fn reached(summary: &FlowSummary, ids: &[String]) -> BTreeSet<Byte> {
    let mut bytes = BTreeSet::new();
    for part in summary.parts.iter().filter(|part| part.fate != Fate::Entered) {
        let service = ids.iter().position(|id| *id == part.recording).unwrap();
        let positions = part.runs.iter().flat_map(|[first, last]| first.0..=last.0);
        bytes.extend(positions.map(|position| Byte { service, position }));
    }
    bytes
}

fn pass(guest: &Guest, query: &Query) -> Vec<contrail_query::Row> {
    contrail_oracle::rows(query, |pass| _ = guest.run(pass))
}

#[tokio::test(flavor = "multi_thread")]
async fn flows_through_random_systems_equal_the_joined_passes_cold_and_linked() {
    let site = Site::start(2).await;
    for seed in 0..3 {
        let system = System::random(seed);
        let ids = upload(&site, &system, &format!("system{seed}")).await;
        let some = Selector {
            terms: vec![Term { events: Range { first: 10, last: 60 }, ..Term::EVERYTHING }],
        };
        let plain = Query { policy: Policy::Data, ..Query::default() };
        let (forward, backward) =
            (Query { sources: some.clone(), ..plain.clone() }, Query { sinks: some, ..plain });
        for is_cold in [true, false] {
            for (direction, query, expected) in [
                (Direction::Sinks, &forward, system.joined_sinks(0, &forward, pass)),
                (Direction::Sources, &backward, system.joined_sources(0, &backward, pass)),
            ] {
                let across = Across { names: Some(format!("system{seed}-*")), ..across(direction) };
                let id =
                    site.client.submit_across(&ids[0], query, across, is_cold).await.unwrap().id;
                let summary = within_limit("the flow", site.client.flow(&id)).await.unwrap();
                assert!(summary.recordings.len() > 1, "seed {seed} tests nothing");
                assert_eq!(reached(&summary, &ids), expected, "seed {seed}");
            }
            for id in &ids {
                site.ok(&format!("link {id} --policy data"), "").await;
            }
        }
    }
}

/// The flow has a hundred steps, each a replay, and its coordinator is killed during the first few.
#[tokio::test(flavor = "multi_thread")]
async fn a_flow_outlasts_damage_to_each_copy_of_its_list_of_recordings_in_turn() {
    let (site, mut system) = (Site::start(1).await, System::with_services(2));
    let (feed, ends) = (system.accept(1, "198.51.100.7:5000"), system.connect(1, 0, 5000));
    system.receive(feed, b"9999", contrail_testkit::Route::to(ends[0]));
    system.read(ends[1], 4, contrail_testkit::Route::to(ends[1]));
    let (ids, query) = (upload(&site, &system, "shop").await, from_the_feed());
    let flow = site.client.submit_across(&ids[1], &query, across(Direction::Sinks), true).await;
    let id = ended(&site.client, &flow.unwrap().id).await.id;
    let store = Gateways::connect(&site.cluster.node_settings(0).unwrap().store).unwrap();
    for folder in ["flow-scopes", "spare-flow-scopes", "flow-scopes"] {
        store.put(&format!("{folder}/{id}").into(), "damaged".into()).await.unwrap();
        let found = reached(&site.client.flow(&id).await.unwrap(), &ids);
        assert_eq!(found, system.joined_sinks(1, &query, pass));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flow_survives_its_coordinator() {
    let (site, mut system) = (Site::start(3).await, System::with_services(2));
    let feed = system.accept(1, "198.51.100.7:5000");
    let ends = system.connect(1, 0, 5000);
    system.receive(feed, b"9999", contrail_testkit::Route::to(ends[0]));
    for end in [ends[1], ends[0]].repeat(50) {
        system.read(end, 4, contrail_testkit::Route::to(end));
    }
    let (ids, query) = (upload(&site, &system, "rally").await, from_the_feed());
    let expected = system.joined_sinks(1, &query, pass);
    let (first, other) = (site.through(0), site.through(2));
    // If the test itself stalls, a flow can end before the kill.
    let mut submitted = BTreeSet::new();
    loop {
        let flow = first.submit_across(&ids[1], &query, across(Direction::Sinks), true);
        let id = flow.await.unwrap().id;
        site.on(&["node-0"], TestCluster::kill);

        let status = ended(&other, &id).await;
        assert_eq!(status.state, QueryState::Done, "{:?}", status.error);
        assert_eq!(reached(&other.flow(&id).await.unwrap(), &ids), expected);
        submitted.insert(id);
        if status.coordinator != "node-0" {
            assert!(status.attempts > 1, "{status:?}");
            break;
        }
        assert!(submitted.len() < 5, "no flow was taken over: {status:?}");
        site.on(&["node-0"], TestCluster::start);
        eventually("the node is back", async || first.cluster().await.is_ok()).await;
    }
    let queries = other.queries(&QueryFilter::default()).await.unwrap().queries;
    assert_eq!(BTreeSet::from_iter(queries.into_iter().map(|query| query.id)), submitted);
}

#[tokio::test(flavor = "multi_thread")]
async fn each_recording_of_a_flow_or_a_search_needs_its_own_right_and_is_audited() {
    let site = Site::with_settings(1, |settings| settings.access.default_readers.clear()).await;
    let ids = upload(&site, &System::shop(), "shop").await;
    let share = async |place: usize, readers| {
        site.ok(format!("recordings share {} {readers}", ids[place]).trim(), "").await
    };
    let user = async |name| site.through_as(0, &site.token_for(name).await.secret);
    let (ann, bob) = (user("ann").await, user("bob").await);
    let ask = async || {
        let (query, across) = (from_the_feed(), across(Direction::Sinks));
        let id = ann.submit_across(&ids[1], &query, across, false).await.unwrap().id;
        (ann.flow(&id).await.unwrap(), id)
    };
    share(1, "everyone").await;
    share(2, "user:ann").await;

    let (partial, id) = ask().await;
    let last = partial.legs.iter().find(|leg| leg.fate == Fate::Unrecorded).unwrap();
    assert_eq!((&*last.recording_name, &*last.peers[0].name), ("shop-1", "10.0.0.1"));
    let shown = serde_json::to_string(&(&partial, ann.status(&id).await.unwrap())).unwrap();
    assert!(!shown.contains("shop-0") && !shown.contains(&ids[0]), "{shown}");
    assert_eq!(searched(&ann, "names=shop-*").await, [("shop-1".into(), 4), ("shop-2".into(), 2)]);
    assert_eq!(searched(&bob, "").await, [("shop-1".into(), 4)]);

    share(0, "user:ann").await;
    let (whole, id) = ask().await;
    assert_eq!(whole.recordings.len(), 3);
    let events = format!("/v1/queries/{id}/events?side=output");
    let AnswerEvents { groups, listed, .. } = json(&ann, &format!("{events}&group=peer")).await;
    assert_eq!(
        Vec::from_iter(groups.iter().map(|it| &it.name)),
        ["192.0.2.1", "192.0.2.2", "192.0.2.3"]
    );
    let cursor = format!("after={}&after_in={}", listed[0].number.0, ids[0]);
    let rest: AnswerEvents = json(&ann, &format!("{events}&crossings=true&{cursor}")).await;
    assert_eq!((rest.skipped.0, rest.matching.0), (7, 12));
    for route in ["results", "page", "picture", "ranges?count=2"] {
        assert_eq!(
            code(get(&ann, &format!("/v1/queries/{id}/{route}")).await),
            ErrorCode::MalformedRequest
        );
    }
    for route in ["", "/flow", "/events?side=output"] {
        assert_eq!(
            code(get(&bob, &format!("/v1/queries/{id}{route}")).await),
            ErrorCode::Forbidden
        );
    }
    assert!(bob.queries(&QueryFilter::default()).await.unwrap().queries.is_empty());

    assert_eq!(ended(&ann, &id).await.state, QueryState::Done);
    assert!(site.ok("queries", "").await.contains("across services"));
    site.ok(&format!("recordings share --flow {id} user:bob --add"), "").await;
    assert_eq!(bob.flow(&id).await.unwrap().recordings, whole.recordings);
    assert_eq!(bob.status(&id).await.unwrap().user, "ann");
    assert_eq!(json::<AnswerEvents>(&bob, &events).await.listed, listed);
    assert_eq!(code(bob.cancel(&id).await), ErrorCode::Forbidden);
    let shared = site.ok("recordings share shop-0 user:ann --also *-2", "").await;
    assert_eq!(shared.matches("(read by user:ann)").count(), 2, "{shared}");
    assert_eq!(code(bob.flow(&id).await), ErrorCode::Forbidden);
    share(2, "").await;
    assert_eq!(code(ann.flow(&id).await), ErrorCode::Forbidden);
    assert_eq!(code(get(&ann, &events).await), ErrorCode::Forbidden);
    for route in ["", "/trace"] {
        let is_refused = async || {
            let reply = get(&ann, &format!("/v1/queries/{id}{route}")).await;
            reply.is_err_and(|error| error.code() == Some(ErrorCode::Forbidden))
        };
        eventually("the node has forgotten the right", is_refused).await;
    }
    for (recording, request, status) in
        [(0, "/flow", 200), (2, "/flow", 403), (2, "/v1/events", 200)]
    {
        let is_logged = async || {
            let log = entries(&site, &format!("--user ann --recording {}", ids[recording])).await;
            log.iter().any(|it| it.action.request.contains(request) && it.action.status == status)
        };
        eventually("the read is in the log", is_logged).await;
    }
}

/// Each recording that a search for `9999` among the outputs looks at, and how many it finds there.
async fn searched(client: &Client, filter: &str) -> Vec<(String, usize)> {
    let (mut found, mut start) = (Vec::new(), String::new());
    loop {
        let path = format!("/v1/events?side=output&contains=39393939&{filter}{start}");
        let first: ManyEventsPage = json(client, &path).await;
        let pages = Vec::from_iter([&first].into_iter().chain(&first.following));
        let count =
            |page: &&ManyEventsPage| Some((page.recording.clone()?.name, page.events.len()));
        found.extend(pages.iter().filter_map(count));
        let Some(next) = &pages[pages.len() - 1].next else { return found };
        start = format!("&start={next}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_commands_choose_recordings_by_name_label_and_time() {
    let outside_networks = vec!["192.0.2.0/24".parse().unwrap()];
    let site = Site::with_limits(1, Limits { outside_networks, ..Limits::default() }).await;
    let ids = upload(&site, &System::shop(), "shop").await;
    for id in &ids[..2] {
        site.ok(&format!("recordings label {id} tier=front"), "").await;
    }
    let json =
        async |command: &str| serde_json::from_str::<Value>(&site.ok(command, "").await).unwrap();
    let names = |list: &Value, key: &str| {
        Vec::from_iter(
            list.as_array().unwrap().iter().map(|it| it[key].as_str().unwrap().to_owned()),
        )
    };
    let found =
        json("events * --outputs --contains 1700 --label tier=front --from 2026-03-02 --json")
            .await;
    assert_eq!(names(&found["events"], "recording_name"), ["shop-0", "shop-1", "shop-1"]);
    assert_eq!(site.run("events * --from 2026-03-03", "").await.status.code(), Some(2));
    assert_eq!(searched(&site.client, "labels=tier=front&to=2026-03-02").await.len(), 2);
    assert_eq!(searched(&site.client, "labels=tier=front&expect=shop-0,shop-1").await.len(), 2);
    let lacking = get(&site.client, "/v1/events?labels=tier=front&expect=shop-0,shop-2").await;
    assert_eq!(code(lacking), ErrorCode::UnknownRecording);

    let back = "sources shop-0 --output 0- --text 9999 --across --json";
    let undeclared = site.run(back, "").await;
    assert_eq!(undeclared.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&undeclared.stderr).contains("`--outside 198.51.100.7`"));
    let back = &format!("{back} --outside 198.51.100.7,10.0.0.3");
    assert_eq!(names(&json(back).await["inputs"]["listed"], "recording_name"), ["shop-1"; 2]);
    let front = json(&format!("{back} --label tier=front")).await;
    assert_eq!(names(&front["recordings"], "name"), ["shop-0", "shop-1"]);
    assert_eq!(front["outside"], serde_json::json!(["198.51.100.7", "10.0.0.3", "192.0.2.0/24"]));
    for typo in ["--among shpo-*", "--label tier=frnot"] {
        assert_eq!(site.run(&format!("{back} {typo}"), "").await.status.code(), Some(2));
    }
    a_repeat_needs_no_recording_to_fit(&site, &ids).await;
    let on = json("sinks shop-1 --input 0- --text 9999 --across --group peer --json").await;
    assert_eq!(names(&on["outputs"]["groups"], "name"), ["192.0.2.1", "192.0.2.3"]);

    let id = site.client.queries(&QueryFilter::default()).await.unwrap().queries.remove(0).id;
    let again = json(&format!("flow {id} --peer 192.0.2.3 --json")).await;
    assert_eq!(names(&again["outputs"]["listed"], "text"), ["9999"]);
    assert!(site.ok(&format!("status {id}"), "").await.contains("a flow across services"));
    assert_eq!(site.run(&format!("results {id}"), "").await.status.code(), Some(2));
    pages_of_lists_and_searches_leave_nothing_out(&site).await;
}

/// There are more runs than a node lists ahead of a search.
async fn pages_of_lists_and_searches_leave_nothing_out(site: &Site) {
    let upload = async |number: u64| {
        let bytes = if number.is_multiple_of(10) { "9999" } else { "none" };
        let message = Message { time: Time(number), channel: Channel(1), bytes: bytes.into() };
        let (elf, mut traffic) = (contrail_testkit::echo_elf(4), Messages::new([message]));
        site.record(&elf, &mut traffic, 5000).await
    };
    let ids = futures::future::join_all((1..=40).map(upload)).await;
    let (all, mut paged, mut start) = (site.client.recordings().await.unwrap(), Vec::new(), None);
    assert_eq!(all.iter().filter(|claim| ids.contains(&claim.id)).count(), 40);
    while paged.is_empty() || start.is_some() {
        let filter = RecordingFilter { limit: Some(7), start, ..RecordingFilter::default() };
        let list = |node: &Node| node.request(Method::GET, "/v1/recordings").query(&filter);
        let page: RecordingList = site.client.json(list).await.unwrap();
        assert!(page.recordings.len() <= 7);
        paged.extend(page.recordings);
        start = page.next;
    }
    assert_eq!(paged, all);

    let hits = |claim: &SavedRecording| {
        let number = ids.iter().position(|id| *id == claim.id)? + 1;
        Some((claim.name.clone(), usize::from(number.is_multiple_of(10))))
    };
    let mut runs = all.clone();
    runs.sort_by_key(|claim| (claim.started(), claim.claim.clone()));
    let expected = Vec::from_iter(runs.iter().filter_map(hits));
    for pages in [1, 3, 512] {
        assert_eq!(searched(&site.client, &format!("names=test*&pages={pages}")).await, expected);
    }
    let found = site.ok("events test* --outputs --contains 9999 --json", "").await;
    let found: Value = serde_json::from_str(&found).unwrap();
    let counts = ["events", "recordings"].map(|key| found[key].as_array().unwrap().len());
    assert_eq!((counts, &found["complete"]), ([4, 40], &Value::Bool(true)));
}

async fn a_repeat_needs_no_recording_to_fit(site: &Site, ids: &[String]) {
    let submit = async |labels: &str| {
        let across = Some(Across { labels: Some(labels.into()), ..across(Direction::Sinks) });
        let (recording, query) = (ids[1].clone(), Spec::new(&from_the_feed()));
        let body = NewQuery { recording, query, cold: false, across, matching: None };
        submit_with_key(&site.client, &body, "once").await
    };
    site.ok("recordings label shop-0 zone=east", "").await;
    let id = submit("zone=east").await.unwrap();
    site.ok("recordings label shop-0 zone=", "").await;
    assert_eq!(submit("zone=east").await.unwrap(), id);
    assert_eq!(code(submit("zone=west").await), ErrorCode::IdempotencyConflict);
}

/// A client's text goes through `front` to `back`, whose recorder is stopped, and returns.
#[tokio::test(flavor = "multi_thread")]
async fn a_run_whose_saves_lag_makes_a_flow_incomplete_and_one_that_is_idle_does_not() {
    let (site, folder) = (Site::start(1).await, tempfile::tempdir().unwrap());
    let mut system = System::with_services(2);
    system.catch_up();
    system.accept(1, "198.51.100.7:5000");
    let early = system.guests().remove(1);
    std::fs::write(folder.path().join("back.elf"), &early.elf).unwrap();
    let mut recorder = tokio::process::Command::new(PROGRAM)
        .args("record back.elf --traffic - --continuous --upload back --spool spool".split(' '))
        .current_dir(folder.path())
        .env("CONTRAIL_CLUSTER", site.cluster.client_file())
        .stdin(std::process::Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let mut pipe = recorder.stdin.take().unwrap();
    pipe.write_all(&early.traffic).await.unwrap();
    let is_saved = async || {
        let mut runs = site.client.recordings().await.unwrap().into_iter();
        runs.any(|run| run.freshest().last_time.is_some_and(|last| last.0 == system.now()))
    };
    eventually("the run so far is saved", is_saved).await;
    let process = Pid::from_raw(recorder.id().unwrap() as i32).unwrap();
    kill_process(process, Signal::STOP).unwrap();
    await_stop(recorder.id().unwrap()).unwrap();

    system.catch_up();
    let (client, [near, far]) = (system.accept(0, "192.0.2.1:4000"), system.connect(0, 1, 5000));
    system.receive(client, b"9999", contrail_testkit::Route::to(near));
    system.read(far, 4, contrail_testkit::Route::to(far));
    system.read(near, 4, contrail_testkit::Route::to(client));
    let guests = system.guests();
    let mut traffic = TrafficReader::new(&guests[0].traffic[..]).unwrap();
    let front = site.record(&guests[0].elf, &mut traffic, 5000).await;
    let ask = async || {
        let question = format!("sinks {front} --input 4 --across --outside 0.0.0.0/0 --json");
        let output = site.run(&question, "").await;
        let flow: Value = serde_json::from_slice(&output.stdout).unwrap();
        let legs = flow["legs"].as_array().unwrap().iter();
        let legs = Vec::from_iter(legs.map(|leg| [&leg["fate"], &leg["into_name"]]));
        serde_json::json!([output.status.code(), flow["complete"], legs])
    };
    assert_eq!(ask().await, serde_json::json!([1, false, [["unsaved", "back"]]]));

    pipe.write_all(&guests[1].traffic[early.traffic.len()..]).await.unwrap();
    kill_process(process, Signal::CONT).unwrap();
    let is_whole = async || {
        let flow = ask().await;
        flow[0] == 0
            && flow[1] == true
            && flow[2][0][0] == "crossed"
            && flow[2][2][0] == "unrecorded"
    };
    eventually("the flow comes back to its client", is_whole).await;

    // The client itself may be a service whose recorder has begun, and has saved nothing.
    let started_unix_milliseconds = Some(0);
    let newcomer =
        NewUpload { name: "new".into(), started_unix_milliseconds, ..NewUpload::default() };
    site.client.begin_upload(&newcomer).await.unwrap();
    let flow = ask().await;
    assert_eq!((&flow[0], &flow[1]), (&1.into(), &false.into()));
    assert!(flow[2].as_array().unwrap().contains(&serde_json::json!(["unsaved", null])), "{flow}");
    let search = site.run("events new* --json", "").await;
    let found: Value = serde_json::from_slice(&search.stdout).unwrap();
    assert_eq!((search.status.code(), &found["complete"]), (Some(1), &false.into()));
    let page: ManyEventsPage = json(&site.client, "/v1/events?names=new*").await;
    assert_eq!((&*page.recording.unwrap().name, page.failure.is_some()), ("new", true));
    site.ok("recordings dismiss new", "").await;
    eventually("the flow is complete again", is_whole).await;
    assert_eq!(site.run("recordings dismiss new", "").await.status.code(), Some(2));
}

#[tokio::test(flavor = "multi_thread")]
async fn pages_of_a_sorted_flow_go_through_all_its_recordings() {
    let site = Site::start(1).await;
    let ids = upload(&site, &System::replicas(), "shop").await;
    let (query, across) = (from_the_feed(), across(Direction::Sinks));
    let id = site.client.submit_across(&ids[0], &query, across, false).await.unwrap().id;
    let events = format!("/v1/queries/{id}/events?side=output&order=latest");
    let AnswerEvents { listed, .. } = json(&site.client, &events).await;
    let texts = Vec::from_iter(listed.iter().map(|it| hex::decode(&it.hex).unwrap()));
    assert_eq!(texts, [b"9993", b"9992", b"9991", b"9990"]);
    for (place, last) in listed.iter().enumerate() {
        let (number, recording) = (last.number.0, last.recording.as_ref().unwrap());
        let rest: AnswerEvents =
            json(&site.client, &format!("{events}&after={number}&after_in={recording}")).await;
        assert_eq!((rest.skipped.0, &rest.listed[..]), (place as u64 + 1, &listed[place + 1..]));
    }
}
