//! A live run's newest seconds, and a run whose start expires while it is recorded.

use std::cell::Cell;
use std::time::{Duration, Instant};

use contrail_api::{COMPACT_ROWS, ErrorCode, KeptFrom, SavedRecording};
use contrail_client::Method;
use contrail_machine::EventNumber;
use contrail_query::Query;
use contrail_recording::{Options, record_in_memory};
use contrail_recording::{Recording, Side};
use contrail_settings::{ClientSettings, NodeSettings};
use contrail_testkit::echo_elf;
use futures::FutureExt;
use rustix::process::Signal;
use serde_json::Value;
use tokio::process::Command;
use tokio::task::block_in_place;

use crate::across::json;
use crate::always_on::{Recorder, info};
use crate::api::{code, get};
use crate::harness::{
    ECHO_MESSAGE_BYTES, PROGRAM, Site, assert_answer, echo, eventually, within_limit,
};
use crate::outages::until_ok;
use crate::strangers::trusting;

/// Only there to turn a hang into a failure. A run ages by rounds, however long they take.
const CLEANING_ROUNDS_MAX: usize = 100;
/// A cluster that takes a tiny upload within this time can take a run's end within ten seconds.
const HEALTHY_UPLOAD_TIME: Duration = Duration::from_secs(1);

/// The answer to a query about everything, for an echo with these `facts`.
fn echoed(facts: &Value) -> String {
    let first = facts["kept_from"]["output_position"].as_str().map_or(0, |at| at.parse().unwrap());
    (first..facts["output_bytes"].as_u64().unwrap()).map(|at| format!("{at}\t{at}\n")).collect()
}

/// The commands and the Python of 0.1.0, which would take it for the whole, must be refused.
async fn assert_clipped_answer(site: &Site, query: &str, expected: &str) {
    assert_answer(&site.client, query, expected).await;
    let path = format!("/v1/queries/{query}/results?format=canonical");
    let ClientSettings { nodes, token, .. } = site.settings_for(0);
    let unnamed = trusting(site).http2_prior_knowledge().build().unwrap();
    for (name, value) in [("accept", COMPACT_ROWS), ("user-agent", "python-httpx/0.28.1")] {
        let request = || unnamed.get(format!("{}{path}", nodes[0])).bearer_auth(token.reveal());
        let reply = until_ok("a reply", async || {
            let reply = request().header(name, value).send().await?;
            anyhow::ensure!(!reply.status().is_server_error(), "{}", reply.status());
            Ok(reply.text().await?)
        });
        let refusal = reply.await;
        assert!(refusal.contains("upgrade this program"), "{refusal}");
    }
}

/// A search of the run `routing` says so if, and only if, it reaches into expired time.
async fn check_searches_tell_of_expiry(site: &Site, began_at: u64) {
    for (from, has_expired) in [(began_at, true), (contrail_api::unix_nanoseconds(), false)] {
        let route = format!("/v1/recordings/routing/events?from={from}&matches=absent");
        let page: Value = site.client.json(|node| node.request(Method::GET, &route)).await.unwrap();
        assert_eq!(page["expired_before"].is_string(), has_expired, "{page}");
    }
}

/// It takes one request, so no length can expire halfway.
pub(crate) async fn newest_length(site: &Site, name: &str) -> SavedRecording {
    let mut runs = site.client.recordings().await.unwrap().into_iter();
    runs.find(|run| run.name == name).unwrap().freshest()
}

/// Has the run grow until its start has moved far enough. It makes few lengths, since the cleaner takes
/// them out one by one, and must try again whenever a save comes between.
pub(crate) async fn move_start(
    site: &Site,
    recorder: &mut Recorder,
    name: &str,
    is_far_enough: impl Fn(KeptFrom) -> bool,
) {
    for _ in 0..CLEANING_ROUNDS_MAX {
        if newest_length(site, name).await.facts.kept_from.is_some_and(&is_far_enough) {
            return;
        }
        recorder.talk(1).await;
        await_cleaning(site).await;
    }
    panic!("the run's start stays");
}

pub(crate) async fn await_expiry(site: &Site, length: &str) {
    for _ in 0..CLEANING_ROUNDS_MAX {
        if has_expired(site, length).await {
            return;
        }
        await_cleaning(site).await;
    }
    panic!("the length stays");
}

async fn expires_under_constant_saves(site: &Site, recorder: &mut Recorder, length: &str) {
    let is_over = Cell::new(false);
    let talk = async {
        while !is_over.get() {
            recorder.talk(1).await;
        }
    };
    tokio::join!(talk, await_expiry(site, length).map(|()| is_over.set(true)));
}

/// Waits until the cleaner next begins to look for pasts that have expired.
pub(crate) async fn await_cleaning(site: &Site) {
    let read = || site.cluster.etcd_get("/contrail/catalog/clock").ok().flatten();
    // The call blocks, and refuses to run on a runtime's thread.
    let clock = || block_in_place(|| std::thread::scope(|scope| scope.spawn(read).join().unwrap()));
    let before = clock();
    let wait = async {
        while clock().is_none_or(|now| Some(now) == before) {
            tokio::time::sleep(Duration::from_millis(250)).await;
        }
    };
    within_limit("a round of cleaning", wait).await;
}

pub(crate) async fn has_expired(site: &Site, length: &str) -> bool {
    let refusal = site.client.recording(length.parse().unwrap()).await.err();
    let code = refusal.and_then(|error| error.code());
    matches!(code, Some(ErrorCode::LengthExpired | ErrorCode::UnknownRecording))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_is_found_and_its_newest_output_is_answered_before_any_checkpoint() {
    let (site, folder) = (Site::start(1).await, tempfile::tempdir().unwrap());
    let options = "--upload routing --checkpoint-every 3600s";
    let mut recorder =
        Recorder::start_as(Command::new(PROGRAM), &site, folder.path(), options).await;
    recorder.is_saved(&site, "routing").await;
    let first = info(&site, "routing").await["id"].clone();
    for messages in 1..=3 {
        recorder.talk(1).await;
        recorder.is_saved(&site, "routing").await;
        let answer = site.ok("query routing --spec - --format canonical", "{}").await;
        assert_eq!(answer, echo(messages).1);
    }
    let by_name = site.client.submit("routing", &Query::default()).await.unwrap();
    assert_answer(&site.client, &by_name.id, &echo(3).1).await;
    let listed = site.client.recordings().await.unwrap().remove(0);
    let latest = listed.clone().freshest().last_time.unwrap().0;
    assert!(site.ok(&format!("recordings --at {latest}"), "").await.contains("routing"));
    assert_eq!((Value::from(listed.id), listed.fresh.unwrap().id), (first, by_name.recording));

    let mut has_sent_end = terminate(recorder, &site, folder.path()).await;
    assert_eq!(site.client.recordings().await.unwrap()[0].fresh, None);
    site.ok("replay routing", "").await;
    let mut tries = 1;
    while !has_sent_end {
        tries += 1;
        assert!(tries <= 5, "no recorder sends its end after SIGTERM");
        let name = format!("try-{tries}");
        let options = format!("--upload {name} --checkpoint-every 3600s");
        let mut recorder =
            Recorder::start_as(Command::new(PROGRAM), &site, folder.path(), &options).await;
        recorder.talk(1).await;
        recorder.is_saved(&site, &name).await;
        has_sent_end = terminate(recorder, &site, folder.path()).await;
    }
}

/// Whether the recorder itself has sent the end of its run. It may leave that in its spool only after ten
/// seconds, or once it has found the cluster away, and only if other uploads were slow meanwhile too.
async fn terminate(mut recorder: Recorder, site: &Site, folder: &std::path::Path) -> bool {
    let told_at = Instant::now();
    let (is_over, mut slowest) = (Cell::new(false), Duration::ZERO);
    let probe = async {
        while !is_over.get() {
            let began = Instant::now();
            let run = record_in_memory(&echo_elf(8), [], &Options::default()).unwrap();
            site.client.upload(&*run.store(), "probe", &|_, _| ()).await.unwrap();
            slowest = slowest.max(began.elapsed());
        }
    };
    let (status, ()) =
        tokio::join!(recorder.end_with(Signal::TERM).inspect(|_| is_over.set(true)), probe);
    if status != Some(0) {
        assert!(slowest > HEALTHY_UPLOAD_TIME, "the end is unsent, though the cluster was healthy");
        let said = recorder.last_words().await;
        let has_cause = told_at.elapsed().as_secs() >= 10 || said.contains("the run waits in");
        assert!(status == Some(75) && has_cause, "{status:?}: {said}");
        site.ok(&format!("upload --spool {}/spool", folder.display()), "").await;
    }
    status == Some(0)
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_guest_gets_a_lasting_length_where_its_fresh_one_ends() {
    let (site, folder) = (Site::start(1).await, tempfile::tempdir().unwrap());
    let options = "--upload routing --checkpoint-every 8s";
    let mut recorder =
        Recorder::start_as(Command::new(PROGRAM), &site, folder.path(), options).await;
    recorder.talk(1).await;
    recorder.is_saved(&site, "routing").await;
    let fresh = info(&site, "routing").await;
    let lasting = recorder.is_acknowledged(&site).await;
    assert_eq!(lasting["instructions"], fresh["instructions"]);
    for length in [fresh, lasting] {
        site.ok(&format!("replay {}", length["id"].as_str().unwrap()), "").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_whose_start_has_expired_says_so_and_answers_for_what_is_kept() {
    let retain = |settings: &mut NodeSettings| {
        settings.limits.kept_past_seconds = Some(4);
        settings.limits.answer_size = bytesize::ByteSize(1);
    };
    let (site, folder) = (Site::with_settings(1, retain).await, tempfile::tempdir().unwrap());
    let began_at = std::time::UNIX_EPOCH.elapsed().unwrap().as_nanos();
    let mut recorder = Recorder::start(&site, folder.path(), "--upload routing").await;
    recorder.is_saved(&site, "routing").await;
    // Nothing expires under a hold, however long the answer takes to read.
    site.ok("recordings hold routing", "").await;
    recorder.talk(2).await;
    recorder.is_saved(&site, "routing").await;
    let length = newest_length(&site, "routing").await.id;
    let early = site.client.submit_once(&length, &Query::default(), "early").await.unwrap();
    assert_answer(&site.client, &early.id, &echo(2).1).await;
    assert_eq!(early.kept_from, None);
    site.ok("recordings release routing", "").await;

    move_start(&site, &mut recorder, "routing", |start| start.output.0 > 0).await;
    expires_under_constant_saves(&site, &mut recorder, &length).await;
    let refusal = site.client.submit(&early.recording, &Query::default()).await.unwrap_err();
    assert_eq!(refusal.code(), Some(ErrorCode::LengthExpired), "{refusal}");
    let repeat = site.client.submit_once(&length, &Query::default(), "early").await.unwrap();
    assert_eq!(repeat.id, early.id);
    let lost = within_limit("the answer", site.client.answer(&early.id)).await.unwrap_err();
    assert_eq!(lost.code(), Some(ErrorCode::AnswerLost), "{lost}");
    recorder.talk(5).await;
    // After SIGTERM it would rightly leave in its spool whatever it cannot send in ten seconds.
    assert_eq!(recorder.end_with(Signal::INT).await, Some(0), "{}", recorder.last_words().await);

    let facts = info(&site, "routing").await;
    let status = site.client.submit("routing", &Query::default()).await.unwrap();
    assert_eq!(serde_json::to_value(status.kept_from).unwrap(), facts["kept_from"]);
    assert_clipped_answer(&site, &status.id, &echoed(&facts)).await;
    let (kept, last) = (status.kept_from.unwrap(), facts["outputs"].as_u64().unwrap() - 1);
    assert!(kept.output_position.0 + ECHO_MESSAGE_BYTES <= recorder.echoed_bytes);

    for expired in [&early.recording[..12], &format!("routing@{began_at}")] {
        let refusal = String::from_utf8(site.run(&format!("info {expired}"), "").await.stderr);
        assert!(refusal.as_ref().unwrap().contains("may have expired"), "{refusal:?}");
    }
    let search = site.run(&format!("events rout* --to {began_at} --json"), "").await;
    assert_eq!(search.status.code(), Some(1), "the wanted time has expired");
    let search: Value = serde_json::from_slice(&search.stdout).unwrap();
    assert_eq!(search["recordings"][0]["kept_from"], facts["kept_from"]);
    check_views(&site, &facts["kept_from"], began_at as u64).await;

    let copy = folder.path().join("copy").display().to_string();
    site.ok(&format!("download routing --out {copy}"), "").await;
    site.ok("recordings rebuild", "").await;
    for place in ["routing", &copy] {
        let says_so = async |command: &str, rest: &str| {
            let output = site.run(format!("{command} {place} {rest}").trim(), "{}").await;
            let text = [output.stdout, output.stderr].map(|text| String::from_utf8(text).unwrap());
            assert!(text.concat().contains("expired"), "{command} {rest}: {text:?}");
            (output.status.code().unwrap(), text[0].clone())
        };
        assert_eq!(says_so("query", "--spec - --format canonical").await, (0, echoed(&facts)));
        for (command, rest) in [
            ("info", String::new()),
            ("replay", String::new()),
            ("sources", format!("--output {last}")),
            ("sinks", format!("--input {}", kept.input.0)),
            ("why", format!("--output {last}")),
            ("why", format!("--output {}", kept.output.0)),
            (
                "explain",
                format!("--input-position {0} --output-position {0}", kept.output_position.0),
            ),
        ] {
            assert_eq!(says_so(command, &rest).await.0, 0, "{command}");
        }
        assert_eq!(says_so("events", "--contains 0").await.0, 1);
        let why = says_so("why", &format!("--output {last}")).await.1;
        assert!(!why.contains("covers them all"), "{why}");
        for (command, rest) in [
            ("sources", "--output 0"),
            ("sinks", "--input 0"),
            ("why", "--output 0"),
            ("explain", "--input-position 0 --output-position 0"),
        ] {
            assert_eq!(says_so(command, rest).await.0, 2, "{command}");
        }
    }
    delete_under_a_reader(&site, facts["id"].as_str().unwrap(), last).await;
    assert_eq!(site.ok(&format!("upload {copy}"), "").await.trim(), facts["id"]);
}

/// Each says where the run is kept from, and none takes a time in seconds for one that has expired.
async fn check_views(site: &Site, kept_from: &Value, began_at: u64) {
    check_searches_tell_of_expiry(site, began_at).await;
    for view in ["events", "timeline", "window"] {
        let view: Value = json(&site.client, &format!("/v1/recordings/routing/{view}")).await;
        assert_eq!(view["kept_from"], *kept_from);
    }
    for route in ["recordings/routing/events", "events"] {
        let in_seconds = get(&site.client, &format!("/v1/{route}?to=1772431203")).await;
        assert_eq!(code(in_seconds), ErrorCode::MalformedRequest);
    }
}

async fn delete_under_a_reader(site: &Site, id: &str, output: u64) {
    let store = site.client.recording_store(id.parse().unwrap());
    let opened = Recording::open(store).await.unwrap();
    site.delete_once_unused("routing").await;
    eventually("the run is gone", async || site.client.recordings().await.unwrap().is_empty())
        .await;
    let read = block_in_place(|| opened.event(Side::Outputs, EventNumber(output)));
    assert!(matches!(read, Err(contrail_recording::Error::Deleted)), "{read:?}");
}
