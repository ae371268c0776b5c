//! Which answers the store keeps, and for how long.

use std::time::Instant;

use contrail_api::{ErrorCode, JobKind, Note, QueryFilter, QueryState};
use contrail_client::Client;
use contrail_engine::Launcher;
use contrail_launcher::testing::TestCluster;
use contrail_machine::{Channel, Time};
use contrail_query::sets::Header;
use contrail_query::{Policy, Query};
use contrail_recording::{Message, Messages};
use contrail_settings::{Limits, NodeSettings, SPACE_REPORTS_PREFIX};
use contrail_store::Gateways;
use futures::TryStreamExt;
use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};
use serde_json::json;

use crate::api::code;
use crate::greedy_users::metric;
use crate::harness::{
    GATEWAYS, NodeTask, Site, about_first, assert_answer, echo, ended, eventually, parts_in,
    shuffle, within_limit,
};
use crate::store_gate::StoreGate;

/// Their answer has 10 MB of text.
const ECHOES: u64 = 700;
/// Their answer has three parts.
const SHUFFLES: u64 = 100;
const ROOMY: f64 = 0.1;
const NO_LARGE_ANSWERS: f64 = 0.82;
const NO_WRITES: f64 = 0.93;

/// One node, which forgets what it has in memory when it is started again.
struct Bench {
    site: Site,
    gate: StoreGate,
    node: NodeTask,
    settings: NodeSettings,
}

impl Bench {
    async fn start(limits: Limits) -> Bench {
        let (cluster, gate) = StoreGate::with_cluster(1);
        let mut settings = cluster.node_settings(0).unwrap();
        settings.limits = Limits { link_after_queries: false, ..limits };
        let node = NodeTask::start(settings.clone());
        Bench { site: Site::around(cluster, 1).await, gate, node, settings }
    }

    async fn restart(&mut self) {
        self.node.stop().await;
        self.node = NodeTask::start(self.settings.clone());
    }

    /// Adds the report of one more storage daemon. Nodes go by the fullest.
    fn report_space(&self, used_ratio: f64) {
        // So small that the other daemons could take its copies.
        let size = 1_u64 << 26;
        let used = (size as f64 * used_ratio) as u64;
        let report = json!({"size_bytes": size, "used_bytes": used, "copies": 3}).to_string();
        let put = || self.site.cluster.etcd_put(&format!("{SPACE_REPORTS_PREFIX}another"), &report);
        // The call blocks, and refuses to run on a runtime's thread.
        std::thread::scope(|scope| scope.spawn(put).join().unwrap().unwrap());
    }

    async fn fill_store(&self) {
        self.report_space(NO_LARGE_ANSWERS);
        let is_seen = async || metric(&self.site, "contrail_store_used_ratio ").await > Some(0.8);
        eventually("the node sees the report", is_seen).await;
    }

    /// Starts a link under `data`, in a full store that can evict only a segment of this policy.
    async fn link_in_a_store_filled_by(&self, policy: Policy) -> String {
        let recording = self.site.record_echo(ECHOES).await;
        let segment = format!("derived/{recording}/graphs/{policy}/segment").into();
        let store = Gateways::connect(&self.settings.store).unwrap();
        store.put(&segment, "unions".into()).await.unwrap();
        self.fill_store().await;
        // A link that fails at once is an error here, and has its ID only in the list.
        _ = self.site.client.link(recording.parse().unwrap(), Policy::Data).await;
        let filter = QueryFilter { kind: Some(JobKind::Link), ..QueryFilter::default() };
        self.site.client.queries(&filter).await.unwrap().queries.remove(0).id
    }

    async fn parts_of(&self, id: &str) -> usize {
        parts_in(&Gateways::connect(&self.settings.store).unwrap(), id).await.len()
    }

    /// Waits until the query has ended, and any earlier attempt's parts are gone.
    async fn await_parts(&self, id: &str, count: usize) {
        ended(&self.site.client, id).await;
        eventually("only its last attempt has parts", async || self.parts_of(id).await == count)
            .await;
    }

    /// A query whose reader has had `end`. Before any of its answer is stored, the node stops and
    /// the store fills up.
    async fn promise_answer(&mut self, recording: &str, used_ratio: f64) -> String {
        let id = self.promise_answer_and_stop(recording).await;
        self.report_space(used_ratio);
        self.node = NodeTask::start(self.settings.clone());
        id
    }

    async fn promise_answer_and_stop(&mut self, recording: &str) -> String {
        let (site, (query, expected)) = (&self.site, echo(ECHOES));
        ended(&site.client, &site.client.submit(recording, &query).await.unwrap().id).await;
        self.gate.hold("answers");
        let id = site.client.submit(recording, &query).await.unwrap().id;
        assert_answer(&site.client, &id, &expected).await;
        self.node.stop().await;
        site.on(GATEWAYS, TestCluster::kill);
        self.gate.release();
        site.on(GATEWAYS, TestCluster::start);
        id
    }

    /// A recording on which only ann has a claim, and her client.
    async fn recording_of_ann(&self) -> (String, Client) {
        let (recording, reader) = (self.site.record_echo(ECHOES).await, &self.site.client);
        let (id, copy) = (recording.parse().unwrap(), InMemory::new());
        let ann = self.site.through_as(0, &self.site.token_for("ann").await.secret);
        reader.download(id, &copy, &|_, _| ()).await.unwrap();
        ann.upload(&copy, "hers", &|_, _| ()).await.unwrap();
        reader.delete_recording(id).await.unwrap();
        (recording, ann)
    }

    async fn await_no_recordings(&self) {
        let store = Gateways::connect(&self.settings.store).unwrap();
        let is_empty =
            async || store.list(Some(&"recordings".into())).try_next().await.unwrap().is_none();
        eventually("the recording leaves the store", is_empty).await;
    }

    async fn assert_outlives_recording(&mut self, id: &str, recording: &str) {
        assert_eq!(ended(&self.site.client, id).await.state, QueryState::Done);
        self.report_space(ROOMY);
        self.site.client.delete_recording(recording.parse().unwrap()).await.unwrap();
        self.restart().await;
        assert_answer(&self.site.client, id, &echo(ECHOES).1).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_answer_whose_end_was_sent_is_stored_though_the_store_fills_up() {
    let mut bench = Bench::start(Limits::default()).await;
    let recording = bench.site.record_echo(ECHOES).await;
    let id = bench.promise_answer(&recording, NO_LARGE_ANSWERS).await;
    bench.assert_outlives_recording(&id, &recording).await;

    // With no room even for that, the query keeps its recording, and is read from memory meanwhile.
    let recording = bench.site.record_echo(ECHOES + 1).await;
    let id = bench.promise_answer(&recording, NO_WRITES).await;
    let client = bench.site.client.clone();
    for _ in 0..5 {
        assert_answer(&client, &id, &echo(ECHOES).1).await;
    }
    let deletion = client.delete_recording(recording.parse().unwrap()).await;
    assert_eq!(code(deletion), ErrorCode::RecordingInUse);
    bench.report_space(ROOMY);
    bench.assert_outlives_recording(&id, &recording).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_answer_whose_end_was_sent_is_stored_though_its_attempts_crash_and_its_recording_goes() {
    let mut bench = Bench::start(Limits::default()).await;
    let recording = bench.site.record_echo(ECHOES).await;
    let id = bench.promise_answer_and_stop(&recording).await;
    let crashing = Launcher::Thread(|channel| drop(channel.receive()));
    bench.node = NodeTask::with_executors(bench.settings.clone(), crashing);
    assert_eq!(ended(&bench.site.client, &id).await.state, QueryState::Done);
    bench.site.delete_once_unused(&recording).await;

    // Nobody reads the answer, and the node has nothing but what the store has kept for it.
    bench.settings.data.push("empty");
    bench.restart().await;
    bench.await_no_recordings().await;
    bench.restart().await;
    assert_answer(&bench.site.client, &id, &echo(ECHOES).1).await;
}

/// The cleaner empties the folder while etcd has lost the query, which a backup then brings back.
#[tokio::test(flavor = "multi_thread")]
async fn a_query_that_outlasts_its_deleted_recording_does_not_call_that_damaged() {
    let mut bench = Bench::start(Limits::default()).await;
    let (recording, ann) = bench.recording_of_ann().await;
    bench.node.stop().await;
    let silent = Launcher::Thread(|channel| while channel.receive().is_some() {});
    bench.node = NodeTask::with_executors(bench.settings.clone(), silent);
    let query = bench.site.client.submit(&recording, &echo(ECHOES).0).await.unwrap().id;
    ann.delete_recording(recording.parse().unwrap()).await.unwrap();

    let store = Gateways::connect(&bench.settings.store).unwrap();
    let objects = store.list(Some(&"recordings".into()));
    let paths: Vec<_> = objects.map_ok(|object| object.location).try_collect().await.unwrap();
    for path in paths {
        store.delete(&path).await.unwrap();
    }
    bench.settings.data.push("empty");
    bench.restart().await;
    let error = ended(&bench.site.client, &query).await.error.unwrap();
    assert_eq!(error.code, ErrorCode::UnknownRecording, "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn anothers_query_keeps_no_owner_from_deleting_and_still_gets_its_answer() {
    let mut bench = Bench::start(Limits::default()).await;
    let (recording, ann) = bench.recording_of_ann().await;
    let (id, reader) = (recording.parse().unwrap(), bench.site.client.clone());
    let query = bench.promise_answer(&recording, NO_WRITES).await;

    ann.delete_recording(id).await.unwrap();
    let another = reader.submit(&recording, &echo(1).0).await;
    assert_eq!(code(another), ErrorCode::UnknownRecording);
    reader.download(id, &InMemory::new(), &|_, _| ()).await.unwrap_err();
    // The query begins again, with nothing but what the store has kept for it.
    bench.settings.data.push("empty");
    bench.restart().await;
    assert_answer(&reader, &query, &echo(ECHOES).1).await;
    bench.report_space(ROOMY);
    bench.await_no_recordings().await;
    bench.restart().await;
    assert_answer(&reader, &query, &echo(ECHOES).1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_answer_of_a_query_that_etcd_has_lost_expires() {
    const RETENTION_SECONDS: u64 = 3;
    let limits = Limits { query_retention_seconds: RETENTION_SECONDS, ..Limits::default() };
    let bench = Bench::start(limits).await;
    let id =
        bench.site.client.submit(&bench.site.record_echo(1).await, &echo(1).0).await.unwrap().id;
    let lost = format!("{}{}", &id[..id.len() - 1], if id.ends_with('0') { 1 } else { 0 });
    let (store, stored_at) = (Gateways::connect(&bench.settings.store).unwrap(), Instant::now());
    store.put(&format!("answers/{lost}/000000").into(), "rows".into()).await.unwrap();
    eventually("it is removed", async || bench.parts_of(&lost).await == 0).await;
    assert!(stored_at.elapsed().as_secs() >= RETENTION_SECONDS);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_store_gets_no_answer_promised_but_a_lost_one_is_still_read() {
    let mut bench = Bench::start(Limits::default()).await;
    let (recording, (query, expected)) =
        (bench.site.record_shuffle(SHUFFLES).await, shuffle(SHUFFLES));
    let client = bench.site.client.clone();
    let lost = client.submit(&recording, &query).await.unwrap().id;
    bench.await_parts(&lost, 3).await;
    let store = Gateways::connect(&bench.settings.store).unwrap();
    store.delete(&parts_in(&store, &lost).await[0]).await.unwrap();
    bench.restart().await;
    bench.fill_store().await;

    for _ in 0..5 {
        let id = client.submit(&recording, &query).await.unwrap().id;
        let answer = within_limit("the error", client.answer(&id)).await;
        assert_eq!(code(answer.map(|text| text.len())), ErrorCode::StoreFull);
    }
    for _ in 0..3 {
        assert_answer(&client, &lost, &expected).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_link_in_a_full_store_says_that_it_is_full() {
    let bench = Bench::start(Limits::default()).await;
    let (client, recording) = (&bench.site.client, bench.site.record_echo(ECHOES).await);
    bench.fill_store().await;
    let outcome = match client.link(recording.parse().unwrap(), Policy::Data).await {
        Ok(graph) => within_limit("the error", client.answer(&graph.link.unwrap())).await.map(drop),
        Err(error) => Err(error),
    };
    assert_eq!(code(outcome), ErrorCode::StoreFull);
    bench.report_space(ROOMY);
    let is_seen = async || metric(&bench.site, "contrail_store_used_ratio ").await < Some(0.7);
    eventually("the node sees the report", is_seen).await;
    bench.site.ok(&format!("link {recording} --policy data"), "").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_link_does_not_begin_again_in_the_room_of_its_own_evicted_segments() {
    let bench = Bench::start(Limits::default()).await;
    let link = bench.link_in_a_store_filled_by(Policy::Data).await;
    let status = ended(&bench.site.client, &link).await;
    assert_eq!((status.error.unwrap().code, status.attempts), (ErrorCode::StoreFull, 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_link_begins_again_in_the_room_of_another_evicted_graph() {
    let bench = Bench::start(Limits::default()).await;
    let (client, link) = (&bench.site.client, bench.link_in_a_store_filled_by(Policy::Copy).await);
    eventually("it begins again", async || client.status(&link).await.unwrap().attempts > 1).await;
    bench.report_space(ROOMY);
    assert_eq!(ended(client, &link).await.state, QueryState::Done);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_part_that_is_lost_within_a_long_row_is_computed_again_or_reported() {
    const ADDENDS: u64 = 400_000;
    let mut bench = Bench::start(Limits::default()).await;
    // The guest takes four bytes of each addend, whose lengths are irregular. So each of the totals at
    // the end has thirteen slices, and together they fill more than a part.
    let message = |time: u64| {
        let is_question = time >= ADDENDS && time.is_multiple_of(2);
        let length = 5 + usize::from(blake3::hash(&time.to_le_bytes()).as_bytes()[0]);
        Message {
            time: Time(time),
            channel: Channel(1),
            bytes: vec![0; if is_question { 1 } else { length }],
        }
    };
    let (elf, mut traffic) =
        (contrail_testkit::tally_elf(), Messages::new((0..ADDENDS + 28).map(message)));
    let recording = bench.site.record(&elf, &mut traffic, 10 * ADDENDS).await;
    let client = bench.site.client.clone();
    let query = Query::from_json(br#"{"sinks": [{"bytes": [3, 3]}]}"#).unwrap();
    let id = client.submit(&recording, &query).await.unwrap().id;
    let expected = within_limit("the answer", client.answer(&id)).await.unwrap();
    bench.await_parts(&id, 2).await;
    let store = Gateways::connect(&bench.settings.store).unwrap();
    let lose_part_within_a_row = async || {
        for name in parts_in(&store, &id).await {
            let part = store.get(&name).await.unwrap().bytes().await.unwrap();
            if Header::read(&part).unwrap().unwrap().0.slice > 0 {
                store.delete(&name).await.unwrap();
                return (name, part);
            }
        }
        panic!("every part begins with a row");
    };

    lose_part_within_a_row().await;
    bench.restart().await;
    assert!(read_as_text(&client, &id).await == Ok(expected.clone()));
    let delete = async || client.delete_recording(recording.parse().unwrap()).await.is_ok();
    eventually("the repair lets the recording go", delete).await;
    eventually("only the repair's parts are left", async || bench.parts_of(&id).await == 2).await;
    bench.restart().await;
    assert_answer(&client, &id, &expected).await;

    let (name, saved) = lose_part_within_a_row().await;
    assert_eq!(read_as_text(&client, &id).await.map(drop), Err(ErrorCode::AnswerLost));
    let answer = within_limit("the error", client.answer(&id)).await;
    assert_eq!(code(answer.map(|text| text.len())), ErrorCode::AnswerLost);
    // What the node remembers of the loss must not outlast it.
    store.put(&name, saved.into()).await.unwrap();
    assert!(read_as_text(&client, &id).await == Ok(expected.clone()));
    assert_answer(&client, &id, &expected).await;
}

/// Reads `format=canonical` as the manual says, over as many connections as it takes.
async fn read_as_text(client: &Client, id: &str) -> Result<String, ErrorCode> {
    let (mut rows, mut after) = (String::new(), String::new());
    let read = async {
        loop {
            let path = format!("/v1/queries/{id}/results?format=canonical{after}");
            let opening = client.exchange(|node| node.stream(&path), async |response| Ok(response));
            let (mut response, mut text) =
                (opening.await.map_err(|it| it.code().unwrap())?, Vec::new());
            while let Ok(Some(chunk)) = response.chunk().await {
                text.extend_from_slice(&chunk);
            }
            for line in
                str::from_utf8(&text).unwrap().split_inclusive('\n').filter(|it| it.ends_with('\n'))
            {
                match line.strip_prefix('#').map(|note| serde_json::from_str(note).unwrap()) {
                    None => {
                        rows += line;
                        after = format!("&after={}", line.split('\t').next().unwrap());
                    }
                    Some(Note::End(_)) => return Ok(rows),
                    Some(Note::Error(error)) if error.code != ErrorCode::Unavailable => {
                        return Err(error.code);
                    }
                    Some(Note::Error(_) | Note::Progress(_)) => {}
                }
            }
        }
    };
    within_limit("the text", read).await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_parts_of_a_query_that_has_no_answer_are_deleted() {
    let mut bench = Bench::start(Limits::default()).await;
    let (recording, query) = (bench.site.record_shuffle(SHUFFLES).await, about_first(SHUFFLES));
    let client = bench.site.client.clone();
    let kept = client.submit(&recording, &query).await.unwrap().id;
    bench.await_parts(&kept, 3).await;

    // The part stands for one that a coordinator wrote before it died.
    bench.gate.hold("answers");
    let id = client.submit(&recording, &query).await.unwrap().id;
    assert_eq!(client.cancel(&id).await.unwrap().state, QueryState::Cancelled);
    bench.node.stop().await;
    bench.gate.release();
    let (store, part) = (Gateways::connect(&bench.settings.store), format!("answers/{id}/000000"));
    store.unwrap().put(&part.into(), "part".into()).await.unwrap();
    bench.node = NodeTask::start(bench.settings.clone());
    eventually("the parts are deleted", async || bench.parts_of(&id).await == 0).await;
    assert_eq!(bench.parts_of(&kept).await, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stored_answer_is_divided_in_the_same_way_without_its_recording() {
    let limits = Limits { answer_size: bytesize::ByteSize::kb(320), ..Limits::default() };
    let bench = Bench::start(limits).await;
    let (client, recording) = (&bench.site.client, bench.site.record_echo(1000).await);
    let ask = async |echoes| {
        ended(client, &client.submit(&recording, &echo(echoes).0).await.unwrap().id).await.id
    };
    let [divided, large, small, on_demand] =
        [ask(ECHOES).await, ask(ECHOES).await, ask(1).await, ask(1000).await];
    let before = client.ranges(&divided, 7).await.unwrap();
    client.ranges(&on_demand, 7).await.unwrap();
    client.delete_recording(recording.parse().unwrap()).await.unwrap();

    assert_eq!(client.ranges(&divided, 7).await.unwrap(), before);
    assert_eq!(code(client.ranges(&on_demand, 7).await), ErrorCode::AnswerLost);
    for (id, echoes) in [(large, ECHOES), (small, 1)] {
        let (ranges, mut text) = (client.ranges(&id, 3).await.unwrap(), String::new());
        assert_eq!(ranges.len(), 3);
        for range in ranges {
            let after = range.after.map(|sink| format!(" --after {}", sink.0)).unwrap_or_default();
            let command = format!("results {id}{after} --through {}", range.through.unwrap().0);
            text += &bench.site.ok(&command, "").await;
        }
        assert!(text == echo(echoes).1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn revoking_a_token_ends_its_queries_and_no_others() {
    let bench = Bench::start(Limits::default()).await;
    let (site, (query, expected)) = (&bench.site, echo(ECHOES));
    let recording = site.record_echo(ECHOES).await;
    ended(&site.client, &site.client.submit(&recording, &query).await.unwrap().id).await;
    let [leaked, sound] = [site.token_for("ann").await, site.token_for("ann").await];
    site.await_witness().await;
    // No answer can be stored now, so both queries keep running.
    bench.gate.hold("answers");
    let stopped = site.through_as(0, &leaked.secret).submit(&recording, &query).await.unwrap().id;
    let spared = site.through_as(0, &sound.secret).submit(&recording, &query).await.unwrap().id;
    site.on(GATEWAYS, TestCluster::pause);
    assert!(site.client.revoke_token(&leaked.token.id).await.unwrap().pending);
    let has_stopped = async || site.etcd_get(&format!("/contrail/ended/{stopped}")).await.is_some();
    eventually("the query is stopped without the store", has_stopped).await;
    site.on(GATEWAYS, TestCluster::resume);
    let status = ended(&site.client, &stopped).await;
    assert_eq!(status.state, QueryState::Failed, "nobody asked to cancel it");
    let error = status.error.unwrap();
    assert!(error.code == ErrorCode::Forbidden && error.message.contains("revoked"), "{error}");
    bench.gate.release();
    assert_answer(&site.client, &spared, &expected).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn past_a_users_room_in_the_store_answers_are_computed_on_demand() {
    let limits = Limits { answer_room_per_user: bytesize::ByteSize::b(50), ..Limits::default() };
    let bench = Bench::start(limits).await;
    let (site, recording) = (&bench.site, bench.site.record_echo(ECHOES).await);
    let ask = async |user: &str, echoes| {
        let (client, (query, expected)) =
            (site.through_as(0, &site.token_for(user).await.secret), echo(echoes));
        let id = client.submit(&recording, &query).await.unwrap().id;
        assert_answer(&client, &id, &expected).await;
        ended(&client, &id).await.answer.unwrap().on_demand
    };
    assert!(!ask("ann", 10).await);
    eventually("her room is used up", async || ask("ann", 10).await).await;
    assert!(ask("ann", ECHOES).await);
    assert!(!ask("ann", 1).await, "an answer that lies in etcd needs no room");
    assert!(!ask("bob", 10).await);

    let client = site.through_as(0, &site.token_for("cy").await.secret);
    let id = client.submit(&recording, &echo(1).0).await.unwrap().id;
    let get = || site.cluster.etcd_get(&format!("/contrail/answer-sizes/cy/{id}-trace")).unwrap();
    let is_charged =
        async || std::thread::scope(|scope| scope.spawn(get).join().unwrap().is_some());
    eventually("a trace counts too", is_charged).await;
}
