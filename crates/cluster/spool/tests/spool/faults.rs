//! One fault at a time, each at the moment at which it once lost a run.

use super::{Step::*, *};

fn rare_checkpoints() -> Options {
    Options::checkpoint_every(1 << 30)
}

fn acknowledges_a_length(site: &Site) {
    eventually(|| !site.heard.lock().unwrap().saved.is_empty());
}

#[test]
fn a_save_at_a_checkpoints_own_instruction_removes_none_of_its_chunks() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let key_is_written = then(|| eventually(|| chunks_in(folder).len() >= 2));
    let is_saved = then(|| eventually(|| folder.join("manifest").exists()));
    let mut script = Script::of([Message(LARGE), key_is_written, Silence, Silence, is_saved]);
    let store = contrail_spool::recording_store(folder).unwrap();
    let run = script.record(store, &Options::checkpoint_every(SECOND_RECV), saving(false)).unwrap();
    assert_eq!(replay_in(folder, run.manifest()).outputs, 1);
}

#[test]
fn a_folder_that_has_lost_a_chunk_gives_no_id_and_keeps_all_that_follows() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let lose = then(|| {
        eventually(|| manifest_in(folder).is_some());
        let program = manifest_in(folder).unwrap().program_chunks();
        fs::remove_file(folder.join(program[0].name())).unwrap();
    });
    let mut script = Script::of([Message(9), Silence, Silence, lose]);
    script.steps.extend([Message(9), Silence, Silence, Message(9)]);
    let store = contrail_spool::recording_store(folder).unwrap();
    let reserve = Some(contrail_recording::Reserve::in_folder(folder));
    let outcome = script.record(store, &rare_checkpoints(), Saving { reserve, ..saving(false) });
    assert!(outcome.map(drop).unwrap_err().to_string().contains("has lost"));
    assert_eq!(manifest_in(folder).unwrap().facts().outputs, 3);
}

#[test]
fn a_chunk_that_the_store_loses_after_a_fresh_length_is_sent_again() {
    let site = Site::new();
    let sender = site.follow();
    let lose = then(|| {
        eventually(|| site.cluster.store().newest.is_some());
        site.cluster.store().lose_unacknowledged_chunks();
    });
    let mut script = Script::of([Message(9 << 20), Silence, lose]);
    let run = script.record(site.spool().store(), &rare_checkpoints(), site.saving(false)).unwrap();
    site.finish(sender).unwrap();
    assert_eq!(site.replay(run.id()).outputs, 1);
    assert!(!site.path.exists());
}

#[test]
fn a_spool_keeps_the_chunks_that_the_store_keeps_damaging() {
    let mut site = Site::new();
    let mut script = Script::of([Message(9)]);
    let run = script.record(site.spool().store(), &rare_checkpoints(), site.saving(false)).unwrap();
    site.cluster.store().bad_writes = usize::MAX;
    site.send_leftover().unwrap_err();
    site.cluster.store().bad_writes = 1;
    site.send_leftover().unwrap();
    assert_eq!(site.replay(run.id()).outputs, 1);
}

#[test]
fn the_spool_of_a_damaged_run_does_not_grow_and_stays_until_the_run_is_acknowledged() {
    let mut site = Site::new();
    let (sender, lost) = (site.follow(), Mutex::default());
    let lose = then(|| {
        eventually(|| site.cluster.store().acknowledged.len() > 2);
        let chunks = &mut site.cluster.store().chunks;
        let is_full = |_: &ChunkHash, bytes: &mut Bytes| bytes.len() > 8 << 20;
        *lost.lock().unwrap() = Vec::from_iter(chunks.extract_if(.., is_full));
    });
    let is_emptied = then(|| {
        site.warns_of("lost or damaged");
        eventually(|| chunks_in(&site.path).len() == 1);
    });
    let steps =
        [Message(9 << 20), Silence, Silence, lose, Message(9), Silence, Silence, is_emptied];
    let run = Script::of(steps).record(site.spool().store(), &rare_checkpoints(), saving(false));
    site.finish(sender).unwrap_err();
    site.cluster.store().chunks.extend(lost.into_inner().unwrap());
    assert_eq!(site.send_leftover().unwrap().unwrap().id, run.unwrap().id().to_string());
}

#[test]
fn the_spool_of_a_recorder_that_was_killed_before_its_first_save_is_removed() {
    let mut site = Site::new();
    let has_program = then(|| eventually(|| !chunks_in(&site.path).is_empty()));
    let store = site.spool().store();
    Script::of([has_program, Signal])
        .record(store, &rare_checkpoints(), saving(false))
        .unwrap_err();
    assert_eq!(site.send_leftover().unwrap(), None);
    assert!(!site.path.exists());
}

#[test]
fn a_start_that_records_nothing_begins_no_upload() {
    let site = Site::new();
    let sender = site.follow();
    eventually(|| fs::read_to_string(site.path.join("spool.json")).unwrap().contains("\"ann\""));
    assert_eq!(site.finish(sender).unwrap(), None);
    assert_eq!(site.cluster.store().uploads, 0);
}

#[test]
fn an_idle_recorder_says_that_it_is_refused() {
    let site = Site::new();
    let _sender = site.follow();
    let refuse = then(|| {
        acknowledges_a_length(&site);
        site.cluster.store().refusals = usize::MAX;
        site.warns_of("refused on purpose");
    });
    let mut script = Script::of([Message(9), Silence, Silence, refuse]);
    script.record(site.spool().store(), &rare_checkpoints(), site.saving(false)).unwrap();
}
