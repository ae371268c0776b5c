//! A name whose newest run has saved nothing.

use contrail_api::{EventPage, NewUpload, unix_nanoseconds};

use crate::across::json;
use crate::harness::Site;

const HOUR_MILLISECONDS: u64 = 3_600_000;

#[tokio::test(flavor = "multi_thread")]
async fn a_search_by_name_is_incomplete_while_a_later_run_has_saved_nothing() {
    let site = Site::start(1).await;
    let id = site.record_echo(1).await;
    let now = unix_nanoseconds() / 1_000_000;
    let begin = async |name: &str, started| {
        let started_unix_milliseconds = Some(started);
        let run = NewUpload { name: name.into(), started_unix_milliseconds, ..Default::default() };
        site.client.begin_upload(&run).await.unwrap();
    };
    let is_whole = async |name: &str, to: Option<&str>| {
        let [option, parameter] =
            [" --to ", "&to="].map(|key| to.map_or(String::new(), |to| format!("{key}{to}")));
        let search = site.run(&format!("events {name} --contains POISON{option}"), "").await;
        let path = format!("/v1/recordings/{name}/events?contains=ff{parameter}");
        let page: EventPage = json(&site.client, &path).await;
        assert_eq!(search.status.code(), Some(page.unsaved_after.is_some().into()), "{search:?}");
        search.status.success()
    };
    begin("test", now - HOUR_MILLISECONDS).await;
    begin("other", now - HOUR_MILLISECONDS).await;
    // Another user's run can never take the name.
    let started_unix_milliseconds = Some(now + HOUR_MILLISECONDS);
    let run = NewUpload { name: "test".into(), started_unix_milliseconds, ..Default::default() };
    site.through_as(0, &site.token_for("bob").await.secret).begin_upload(&run).await.unwrap();
    assert!(is_whole("test", None).await);

    // A search would wait for a run that has only just begun.
    begin("test", now + HOUR_MILLISECONDS).await;
    assert!(!is_whole("test", None).await);
    assert!(is_whole("test", Some("2020-01-01")).await && is_whole(&id, None).await);
    let told = String::from_utf8(site.run("info test", "").await.stderr).unwrap();
    assert!(told.contains("a later run of this name has begun"), "{told}");
}
