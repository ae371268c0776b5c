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
        let key = site.cluster.store().beginnings[0]["key"].clone();
        eventually(|| site.cluster.store().keys_kept_alive.contains(&key.as_str().into()));
    });
    let mut script = Script::of([Message(9), Silence, Silence, refuse]);
    script.record(site.spool().store(), &rare_checkpoints(), site.saving(false)).unwrap();
}

/// A full store refuses the third length. Gives the outputs of the first that it takes with a later start.
fn outputs_after_a_refusal(meanwhile: impl FnOnce(&Site)) -> u64 {
    let site = Site::new();
    site.cluster.store().has_retention = true;
    let (_sender, order) = (site.follow(), || site.spool().retention.order());
    let newest = || site.cluster.store().newest.clone().unwrap().facts().clone();
    let is_advised = then(|| eventually(|| order().is_some_and(|it| it.key_period.is_zero())));
    let fill = then(|| {
        eventually(|| order().is_some_and(|it| it.saved.0 == 2 * PER_MESSAGE));
        site.cluster.store().is_full = true;
    });
    let is_refused = then(|| {
        site.warns_of("the store is full");
        eventually(|| order().is_some_and(|it| it.keep_from.0 > 0));
        meanwhile(&site);
    });
    let has_made_room = then(|| eventually(|| !newest().start.is_zero()));
    let mut script = Script::of([is_advised, Message(1), Message(2), fill, Message(3), is_refused]);
    script.steps.extend([Message(4), has_made_room]);
    let saving = Saving { has_interim_saves: false, ..site.saving(true) };
    script.record(site.spool().store(), &Options::checkpoint_every(PER_MESSAGE), saving).unwrap();
    let store = site.cluster.store();
    let facts = store.manifests.values().map(|length| length.facts());
    facts.filter(|it| !it.start.is_zero()).map(|it| it.outputs).min().unwrap()
}

#[test]
fn a_full_store_gets_the_shortest_length_that_lets_the_past_expire() {
    assert_eq!(outputs_after_a_refusal(|_| ()), 3);
}

#[test]
fn a_run_goes_on_if_a_refused_length_is_saved_later_and_the_reply_is_lost() {
    let save_unheard = |site: &Site| {
        let (mut store, length) = (site.cluster.store(), manifest_in(&site.path).unwrap());
        for chunk in length.chunks() {
            let read = || fs::read(site.path.join(chunk.name())).unwrap().into();
            store.chunks.entry(chunk.hash).or_insert_with(read);
        }
        store.unanswered = Some(length.id());
        store.grow(&length.into()).unwrap();
    };
    assert_eq!(outputs_after_a_refusal(save_unheard), 4);
}

/// The recorder's own tests show that no manifest fills under such an order.
#[test]
fn without_retention_a_full_manifest_may_drop_what_the_cluster_has_acknowledged() {
    let site = Site::new();
    let (_sender, order) = (site.follow(), || site.spool().retention.order());
    let is_ordered = then(|| {
        eventually(|| order().is_some_and(|it| (it.keep_from.0, it.saved.0) == (0, PER_MESSAGE)));
    });
    let (store, options) = (site.spool().store(), Options::checkpoint_every(PER_MESSAGE));
    Script::of([Message(9), is_ordered]).record(store, &options, site.saving(true)).unwrap();
}

#[test]
fn a_cluster_with_new_nodes_and_a_new_authority_proves_itself_by_the_spools_token() {
    let mut site = Site::new();
    Script::of([Message(9)])
        .record(site.spool().store(), &rare_checkpoints(), saving(false))
        .unwrap();
    site.login = site.runtime.block_on(site.cluster.serve());
    let other = contrail_settings::Secret::new("other");
    let own = std::mem::replace(&mut site.login.settings.token, other);
    site.send_leftover().unwrap_err();
    assert_eq!(site.cluster.store().uploads, 0);
    site.login.settings.token = own;
    site.send_leftover().unwrap().unwrap();
}

#[test]
fn a_spool_whose_address_cannot_be_written_is_sent_and_keeps_its_chunks_meanwhile() {
    let site = Site::new();
    fs::remove_file(site.path.join("spool.json")).unwrap();
    fs::create_dir(site.path.join("spool.json")).unwrap();
    let sender = site.follow();
    let is_whole = then(|| {
        acknowledges_a_length(&site);
        replay_in(&site.path, &manifest_in(&site.path).unwrap());
    });
    let mut script = Script::of([Message(9), Silence, Silence, is_whole]);
    script.record(site.spool().store(), &rare_checkpoints(), saving(false)).unwrap();
    site.finish(sender).unwrap().unwrap();
}

#[test]
fn a_chunk_that_is_under_way_is_not_given_up_because_another_fails() {
    let mut site = Site::new();
    let mut script = Script::of([Message(7 * LARGE)]);
    script.record(site.spool().store(), &rare_checkpoints(), saving(false)).unwrap();
    site.cluster.store().refuses_small_chunks = true;
    site.send_leftover().unwrap_err();
    assert_eq!(site.cluster.store().chunks.len(), 1);
}

#[test]
fn a_store_with_room_for_a_part_of_the_backlog_gets_that_part() {
    let site = Site::new();
    let spooled = |outputs| {
        eventually(|| manifest_in(&site.path).is_some_and(|it| it.facts().outputs == outputs));
        manifest_in(&site.path).unwrap()
    };
    let mut part = None;
    let steps = [Message(1), Message(2), then(|| part = Some(spooled(2))), Message(3)];
    let saving = Saving { has_interim_saves: false, ..site.saving(true) };
    let options = Options::checkpoint_every(PER_MESSAGE);
    let run = Script::of(steps).record(site.spool().store(), &options, saving).unwrap();
    let (part, mut rest) = (part.unwrap(), run.manifest().chunks());
    rest.retain(|chunk| !part.chunks().contains(chunk));
    site.cluster.store().no_room_for = rest.iter().map(|chunk| chunk.hash).collect();
    let (_sender, heard) = (site.follow(), || site.heard.lock().unwrap());
    eventually(|| heard().warnings.iter().filter(|it| it.contains("is full")).count() > 1);
    assert_eq!(heard().saved, [part.id()]);
}

#[test]
fn each_sender_of_a_spool_that_takes_no_writes_asks_for_the_same_upload() {
    let mut site = Site::new();
    let store = site.spool().store();
    Script::of([Message(9)]).record(store, &rare_checkpoints(), saving(false)).unwrap();
    let file = site.path.join("spool.json");
    let unchanged = fs::read(&file).unwrap();
    site.cluster.store().is_full = true;
    for _ in 0..2 {
        site.send_leftover().unwrap_err();
        fs::write(&file, &unchanged).unwrap();
    }
    let beginnings = &site.cluster.store().beginnings;
    assert_eq!(beginnings[0]["key"], beginnings[1]["key"]);
}

#[test]
fn a_runs_start_follows_a_clock_that_is_set_before_the_cluster_is_reached() {
    const HOUR: i64 = 3_600_000;
    for error in [HOUR, -HOUR] {
        let mut site = Site::new();
        let store = site.spool().store();
        Script::of([Message(9)]).record(store, &rare_checkpoints(), saving(false)).unwrap();
        let mut address = serde_json::to_value(&site.address).unwrap();
        let started = address["started_unix_milliseconds"].as_i64().unwrap();
        address["started_unix_milliseconds"] = (started + error).into();
        fs::write(site.path.join("spool.json"), address.to_string()).unwrap();
        site.send_leftover().unwrap();
        let sent = &site.cluster.store().beginnings[0]["started_unix_milliseconds"];
        assert!((sent.parse::<i64>().unwrap() - started).abs() < HOUR / 2);
    }
}

#[test]
fn a_full_store_gets_a_key_from_a_run_that_cannot_move_its_start() {
    let site = Site::new();
    let (_sender, saved) = (site.follow(), || site.heard.lock().unwrap().saved.len());
    let fill = then(|| {
        acknowledges_a_length(&site);
        let mut store = site.cluster.store();
        (store.is_full, store.has_retention) = (true, true);
    });
    let is_tried = || {
        let tries = || site.heard.lock().unwrap().warnings.len();
        let before = tries();
        eventually(|| saved() > 1 || tries() > before);
    };
    let mut script = Script::of([Message(1), fill]);
    script.steps.extend((2..20).flat_map(|bytes| [Message(bytes), then(is_tried)]));
    let saving = Saving { has_interim_saves: false, ..saving(true) };
    script.record(site.spool().store(), &Options::checkpoint_every(PER_MESSAGE), saving).unwrap();
    eventually(|| saved() > 1);
}

#[test]
fn a_copy_of_a_spool_does_not_say_that_its_recorder_has_gone() {
    let (mut site, elsewhere) = (Site::new(), tempfile::tempdir().unwrap());
    let (store, copy) = (site.spool().store(), elsewhere.path().join("copy"));
    Script::of([Message(9), Signal]).record(store, &rare_checkpoints(), saving(false)).unwrap();
    let copying = std::process::Command::new("cp").arg("-a").args([&site.path, &copy]).status();
    assert!(copying.unwrap().success());
    site.runtime.block_on(send_leftover(&copy, &site.login)).unwrap().unwrap();
    assert!(!site.cluster.store().is_over);
    site.send_leftover().unwrap();
    assert!(site.cluster.store().is_over);
}

#[test]
fn a_recorder_says_when_a_run_that_it_has_cut_short_was_over() {
    let site = Site::new();
    let (sender, store) = (site.follow(), site.spool().store());
    Script::of([Message(9), Signal]).record(store, &rare_checkpoints(), saving(false)).unwrap();
    site.finish(sender).unwrap().unwrap();
    assert!(site.cluster.store().is_over);
}
