//! What a recorder could not send reaches the cluster later, and reaches nobody else.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use contrail_launcher::testing::TestCluster;
use contrail_recording::Manifest;
use contrail_settings::{ClientSettings, Secret};
use rustix::process::Signal;
use tokio::process::Command;

use crate::always_on::{Recorder, info};
use crate::harness::{ECHO_MESSAGE_BYTES, PROGRAM, Site, echo, eventually};

fn spools(folder: &Path) -> Vec<PathBuf> {
    contrail_spool::leftovers(&folder.join("spool")).unwrap()
}

/// Waits until a spool has all of the recorder's replies, and gives that spool.
async fn await_spooled(recorder: &Recorder, folder: &Path) -> PathBuf {
    let has_all = |spool: &PathBuf| {
        let manifest = Manifest::parse(&fs::read(spool.join("manifest")).unwrap_or_default());
        manifest.is_ok_and(|manifest| manifest.facts().output_bytes == recorder.echoed_bytes)
    };
    eventually("the run is spooled", async || spools(folder).iter().any(has_all)).await;
    spools(folder).into_iter().find(has_all).unwrap()
}

async fn kill_once_spooled(mut recorder: Recorder, folder: &Path) -> String {
    let spool = await_spooled(&recorder, folder).await;
    recorder.kill().await;
    spool.display().to_string()
}

/// The program, on a disk that is full whenever `condition` holds. That is an expression in C.
async fn on_disk_that_is_full_if(condition: &str, folder: &Path) -> Command {
    let headers =
        "#define _GNU_SOURCE\n#include <errno.h>\n#include <stdio.h>\n#include <unistd.h>";
    let source =
        format!("{headers}\nint fsync(int file) {{ errno = ENOSPC; return -({condition}); }}");
    fs::write(folder.join("disk.c"), source).unwrap();
    let arguments = "-shared -fPIC disk.c -o disk.so".split(' ');
    assert!(
        Command::new("cc").args(arguments).current_dir(folder).status().await.unwrap().success()
    );
    let mut program = Command::new(PROGRAM);
    program.env("LD_PRELOAD", folder.join("disk.so"));
    program
}

fn write_client_file(site: &Site, path: &Path, token: &str) -> String {
    let settings = ClientSettings { token: Secret::new(token), ..site.settings_for(0) };
    contrail_settings::write(path, &settings).unwrap();
    format!("--cluster {}", path.display())
}

async fn assert_exact(site: &Site, recording: &str, messages: u64) {
    let query = format!("query {} --spec - --format canonical", recording.trim());
    assert!(site.ok(&query, "{}").await == echo(messages).1, "{recording}");
}

async fn assert_refused(site: &Site, command: &str, words: &str) {
    let output = site.run(command, "").await;
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains(words), "{command}: {said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_next_recorder_sends_what_killed_ones_served_during_an_outage() {
    let (site, folder) = (Site::start(1).await, tempfile::tempdir().unwrap());
    let folder = folder.path();
    let mut first = Recorder::start(&site, folder, "--upload first").await;
    first.talk(10).await;
    first.is_saved(&site, "first").await;
    let chunks = || fs::read_dir(spools(folder)[0].join("chunks")).unwrap().count();
    eventually("only the program stays in the spool", async || chunks() == 1).await;

    site.on(&["node-0"], TestCluster::kill);
    first.talk(10).await;
    kill_once_spooled(first, folder).await;
    let mut second = Recorder::start(&site, folder, "--upload second").await;
    second.talk(7).await;
    kill_once_spooled(second, folder).await;
    let mut third = Recorder::start(&site, folder, "--upload third --json").await;
    third.talk(3).await;

    site.on(&["node-0"], TestCluster::start);
    assert_eq!(third.end_with(Signal::INT).await, Some(0));
    for (name, messages) in [("first", 20), ("second", 7), ("third", 3)] {
        assert_exact(&site, name, messages).await;
    }
    assert_eq!(fs::read_dir(folder.join("spool")).unwrap().count(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_crash_is_told_and_listed_and_can_be_found_after_the_restart() {
    let (site, folder) = (Site::start(1).await, tempfile::tempdir().unwrap());
    let folder = folder.path();
    fs::write(folder.join("crash.elf"), contrail_testkit::glutton_elf(1)).unwrap();
    let mut recorder = Command::new(PROGRAM);
    recorder.args("record crash.elf --listen 127.0.0.1:0 --upload shop --spool spool".split(' '));
    recorder.current_dir(folder).env("CONTRAIL_CLUSTER", site.cluster.client_file());
    let crashed = recorder.output().await.unwrap();
    let said = String::from_utf8_lossy(&crashed.stderr);
    assert!(!crashed.status.success() && said.contains("THE GUEST CRASHED"), "{said}");

    let mut second = Recorder::start(&site, folder, "--upload shop").await;
    second.talk(1).await;
    second.is_saved(&site, "shop").await;
    let is_listed = async || site.ok("recordings", "").await.contains("(ended in a fault)");
    eventually("the crashed run is listed", is_listed).await;
    for command in ["why shop --fault", "sources shop --fault"] {
        assert_refused(&site, command, "ask about shop~").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refused_spool_stays_and_goes_only_to_its_own_cluster_as_its_own_user() {
    let (site, folder) = (Site::start(1).await, tempfile::tempdir().unwrap());
    let (folder, token) = (folder.path(), site.token_for("alice").await);
    let as_alice = write_client_file(&site, &folder.join("own.toml"), &token.secret);
    let mut recorder = Recorder::start(&site, folder, &format!("--upload day {as_alice}")).await;
    recorder.talk(2).await;
    recorder.is_saved(&site, "day").await;
    site.client.revoke_token(&token.token.id).await.unwrap();
    let revoked = site.through_as(0, &token.secret);
    eventually("the token is refused", async || revoked.session().await.is_err()).await;
    recorder.talk(3).await;
    recorder.says("the run waits in").await;
    let spool = kill_once_spooled(recorder, folder).await;

    assert_refused(&site, &format!("upload {spool}"), "for the user alice").await;
    assert_eq!(site.ok(&format!("upload --spool {}/spool", folder.display()), "").await, "");
    let other = Site::start(1).await;
    write_client_file(&other, &folder.join("own.toml"), &other.token_for("alice").await.secret);
    assert_refused(&site, &format!("upload {spool} {as_alice}"), "another cluster").await;

    write_client_file(&site, &folder.join("own.toml"), &site.token_for("alice").await.secret);
    let id = site.ok(&format!("upload --spool {}/spool {as_alice}", folder.display()), "").await;
    assert_exact(&site, &id, 5).await;

    // This recorder never learns whose token it has, so only a person can vouch for its spool.
    let as_nobody = write_client_file(&site, &folder.join("old.toml"), &token.secret);
    let mut recorder = Recorder::start(&site, folder, &format!("--upload x {as_nobody}")).await;
    recorder.talk(4).await;
    let spool = kill_once_spooled(recorder, folder).await;
    assert_refused(&site, &format!("upload --spool {}/spool", folder.display()), "another token")
        .await;

    // It is sent late, and so does not take its name from a run that started after it.
    let mut newer = Recorder::start(&site, folder, &format!("--upload night {as_alice}")).await;
    newer.talk(1).await;
    assert_eq!(newer.end_with(Signal::INT).await, Some(0));
    let id = site.ok(&format!("upload {spool} --name night {as_alice}"), "").await;
    assert_exact(&site, &id, 4).await;
    assert_exact(&site, "night", 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deleted_run_stays_deleted_and_its_later_replies_are_kept() {
    let (site, folder) = (Site::start(1).await, tempfile::tempdir().unwrap());
    let (folder, copy) = (folder.path(), folder.path().join("copy"));
    let mut recorder = Recorder::start(&site, folder, "--upload day").await;
    recorder.talk(2).await;
    recorder.is_acknowledged(&site).await;
    site.ok(&format!("download day --out {}", copy.display()), "").await;
    site.ok("recordings delete day", "").await;
    let deleted_at = jiff::Timestamp::now();
    recorder.talk(3).await;
    recorder.says("it was deleted").await;
    let spool = kill_once_spooled(recorder, folder).await;
    assert_refused(&site, &format!("upload {spool}"), "it was deleted").await;
    assert_eq!(site.client.recordings().await.unwrap(), []);

    let later = site.ok(&format!("events {spool} --outputs --from {deleted_at} --json"), "").await;
    let later: serde_json::Value = serde_json::from_str(&later).unwrap();
    assert_eq!(later["events"].as_array().unwrap().len(), 3);
    for chunk in fs::read_dir(copy.join("chunks")).unwrap().map(Result::unwrap) {
        fs::copy(chunk.path(), Path::new(&spool).join("chunks").join(chunk.file_name())).unwrap();
    }
    assert_exact(&site, &site.ok(&format!("upload {spool}"), "").await, 5).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn lengths_that_a_quota_refuses_do_not_keep_back_the_end_of_the_run() {
    let site = Site::with_settings(1, |settings| settings.limits.lengths_per_user = 1).await;
    let (folder, token) = (tempfile::tempdir().unwrap(), site.token_for("ann").await);
    let as_ann = write_client_file(&site, &folder.path().join("own.toml"), &token.secret);
    let mut recorder =
        Recorder::start(&site, folder.path(), &format!("--upload day {as_ann}")).await;
    recorder.says("Saved the first").await;
    recorder.talk(5).await;
    recorder.says("the run waits in").await;
    assert_eq!(recorder.end_with(Signal::INT).await, Some(0));
    assert_eq!(info(&site, "day").await["output_bytes"], 5 * ECHO_MESSAGE_BYTES);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_fills_at_an_idle_guests_checkpoint_leaves_no_spool_behind() {
    let (site, folder) = (Site::start(1).await, tempfile::tempdir().unwrap());
    let (folder, options) = (folder.path(), "--upload day --checkpoint-every 5s");
    // One write fails. The later ones are slow, so that the interim save reaches the cluster first.
    let once = r#"!rename("full", "slow") || (!access("slow", F_OK) && sleep(1))"#;
    let program = on_disk_that_is_full_if(once, folder).await;
    let mut recorder = Recorder::start_as(program, &site, folder, options).await;
    recorder.talk(1).await;
    await_spooled(&recorder, folder).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    fs::write(folder.join("full"), "").unwrap();
    // Nothing shows that the checkpoint's length has been left out.
    tokio::time::sleep(Duration::from_secs(10)).await;
    recorder.kill().await;
    site.ok(&format!("upload --spool {}/spool", folder.display()), "").await;
    assert_eq!(spools(folder).len(), 0);
    assert_exact(&site, "day", 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recorder_with_no_room_for_a_spool_sends_those_that_fill_the_disk() {
    let (site, folder) = (Site::start(1).await, tempfile::tempdir().unwrap());
    let (folder, options) = (folder.path(), "--upload day --checkpoint-every 1h");
    let mut first = Recorder::start_as(Command::new(PROGRAM), &site, folder, options).await;
    first.talk(3).await;
    kill_once_spooled(first, folder).await;
    let program = on_disk_that_is_full_if("1", folder).await;
    let mut second = Recorder::start_as(program, &site, folder, options).await;
    second.says("NOT RECORDED").await;
    eventually("the leftover is sent", async || spools(folder).is_empty()).await;
    assert_exact(&site, "day", 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_that_is_deleted_before_its_sender_has_heard_of_any_save_stays_deleted() {
    let (site, folder) = (Site::start(1).await, tempfile::tempdir().unwrap());
    let folder = folder.path();
    let as_nobody = write_client_file(&site, &folder.join("old.toml"), "unknown");
    let mut recorder = Recorder::start(&site, folder, &format!("--upload day {as_nobody}")).await;
    recorder.talk(1).await;
    let spool = kill_once_spooled(recorder, folder).await;
    let copy = folder.join("copy");
    assert!(Command::new("cp").args(["-a", &spool]).arg(&copy).status().await.unwrap().success());
    site.ok(&format!("upload {spool}"), "").await;

    // This is the spool of a sender that was killed while it waited for the acknowledgement.
    let path = copy.join("spool.json");
    let mut address: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    let saved = site.client.recordings().await.unwrap().remove(0);
    (address["upload"], address["user"]) = (saved.claim.into(), saved.owner.into());
    address["checksum"].take();
    fs::write(path, address.to_string()).unwrap();
    fs::rename(copy, spool).unwrap();

    site.ok("recordings delete day", "").await;
    site.run(&format!("upload --spool {}/spool", folder.display()), "").await;
    assert!(site.client.recordings().await.unwrap().is_empty(), "the deleted run is back");
}
