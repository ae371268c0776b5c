//! A spool or a folder whose disk has lost or damaged a file.

use contrail_machine::InstructionCount;
use contrail_recording::RetentionOrder;
use contrail_spool::leftovers;

use super::{Step::*, *};

const MESSAGES: u64 = 6;

/// The cluster has the first message if `is_begun`, and the spool has the rest.
fn leftover(is_continuous: bool, is_begun: bool) -> (Site, Recording) {
    let (site, process) = (Site::new(), runtime());
    let _sender = is_begun.then(|| site.follow_on(&process));
    let outage = then(|| {
        eventually(|| !is_begun || !site.heard.lock().unwrap().saved.is_empty());
        drop(process);
    });
    let mut script = Script::of([Message(300_000), Silence, Silence, outage]);
    script.steps.extend((1..MESSAGES).map(|number| Message(70_000 * number as usize)));
    let options = Options { map_instructions: NonZero::new(32), ..Options::checkpoint_every(30) };
    let run = script.record(site.spool().store(), &options, site.saving(is_continuous)).unwrap();
    drop(script);
    (site, run)
}

fn flip_a_bit(file: &Path) {
    let mut bytes = fs::read(file).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(file, bytes).unwrap();
}

#[test]
fn whichever_chunk_is_damaged_the_run_is_saved_up_to_there_and_the_rest_is_kept() {
    let chunks = leftover(true, false).1.manifest().chunks();
    for is_begun in [false, true] {
        let mut counts = BTreeMap::<_, usize>::new();
        for (place, chunk) in chunks.iter().enumerate() {
            let (mut site, run) = leftover(true, is_begun);
            let file = site.path.join(chunk.name());
            let sound = fs::read(&file).unwrap();
            if place % 2 == 0 {
                flip_a_bit(&file)
            } else {
                fs::remove_file(&file).unwrap()
            }
            let is_whole = site.send_leftover().is_ok();
            let newest = site.cluster.store().newest.clone();
            let outputs = newest.map_or(0, |newest| site.replay(newest.id()).outputs);
            *counts.entry((outputs, is_whole)).or_default() += 1;
            if outputs < MESSAGES {
                fs::write(&file, sound).unwrap();
                site.send_leftover().unwrap();
                assert_eq!(site.replay(run.id()).outputs, MESSAGES);
            }
        }
        // Each of three lengths has two messages, and so an index and bytes that no replay gives. An echo
        // has the same for its outputs. Beside the program, there are two maps and three checkpoints.
        let has_program = usize::from(is_begun);
        let expected = [
            ((u64::from(is_begun), false), 3 - has_program),
            ((2, false), 2),
            ((4, false), 2),
            ((MESSAGES, false), 2),
            ((MESSAGES, true), 3 + has_program),
        ];
        assert_eq!(counts, expected.into());
    }
}

#[test]
fn a_spool_that_lacks_its_checkpoints_is_sent_whole() {
    for (is_continuous, is_begun) in [(false, false), (false, true), (true, true)] {
        let (mut site, run) = leftover(is_continuous, is_begun);
        assert!(!run.manifest().checkpoint_chunks().is_empty());
        for chunk in run.manifest().checkpoint_chunks() {
            fs::remove_file(site.path.join(chunk.name())).unwrap();
        }
        site.send_leftover().unwrap();
        assert_eq!(site.replay(run.id()).outputs, MESSAGES);
    }
}

#[test]
fn a_recorder_mends_its_own_spool_once_its_run_has_ended() {
    let (site, run) = leftover(true, false);
    flip_a_bit(&site.path.join(run.manifest().checkpoint_chunks()[0].name()));
    site.finish(site.follow()).unwrap();
    assert_eq!(site.replay(run.id()).outputs, MESSAGES);
}

#[test]
fn a_spool_whose_manifest_is_lost_or_damaged_is_sent_whole() {
    for spoil in [flip_a_bit, |file: &Path| fs::remove_file(file).unwrap()] {
        let (mut site, run) = leftover(true, true);
        spoil(&site.path.join("manifest"));
        site.send_leftover().unwrap();
        assert_eq!(site.replay(run.id()).outputs, MESSAGES);
    }
}

#[test]
fn a_spool_that_has_lost_both_manifests_is_kept() {
    let (mut site, _) = leftover(true, false);
    let chunks = chunks_in(&site.path);
    for name in ["manifest", "spare-manifest"] {
        fs::remove_file(site.path.join(name)).unwrap();
    }
    site.send_leftover().unwrap_err();
    assert_eq!(chunks_in(&site.path), chunks);
}

#[test]
fn a_run_whose_start_has_expired_is_saved_up_to_its_last_sound_length() {
    let mut site = Site::new();
    let (keep_from, saved) = (InstructionCount(PER_MESSAGE), InstructionCount(u64::MAX));
    site.spool().retention.set(Some(RetentionOrder {
        keep_from,
        saved,
        key_period: Duration::ZERO,
    }));
    let lengths = Mutex::new(Vec::new());
    let await_length = |outputs| {
        eventually(|| manifest_in(&site.path).is_some_and(|it| it.facts().outputs == outputs));
        lengths.lock().unwrap().push(manifest_in(&site.path).unwrap());
    };
    let steps = (1..=MESSAGES).flat_map(|count| [Message(9), then(move || await_length(count))]);
    let saving = Saving { has_interim_saves: false, ..site.saving(true) };
    Script::of(steps)
        .record(site.spool().store(), &Options::checkpoint_every(PER_MESSAGE), saving)
        .unwrap();
    let [.., sound, damaged, _] = &lengths.into_inner().unwrap()[..] else { unreachable!() };
    for chunk in damaged.chunks().iter().filter(|chunk| !sound.chunks().contains(chunk)) {
        flip_a_bit(&site.path.join(chunk.name()));
    }
    site.send_leftover().unwrap_err();
    assert!(!site.replay(sound.id()).start.is_zero() && Spool::is_at(&site.path));
}

/// The chunk with the run's last two messages, which no replay gives.
fn last_messages(site: &Site, run: &Recording) -> PathBuf {
    let (mut chunks, checkpoints) = (run.manifest().chunks(), run.manifest().checkpoint_chunks());
    chunks.retain(|chunk| !checkpoints.contains(chunk));
    site.path.join(chunks.iter().max_by_key(|chunk| chunk.size).unwrap().name())
}

#[test]
fn a_run_that_goes_on_is_sent_up_to_a_damaged_chunk() {
    let (site, run) = leftover(true, false);
    let file = last_messages(&site, &run);
    flip_a_bit(&file);
    let sender = site.follow();
    site.warns_of("chunks/");
    let part = site.cluster.store().newest.clone().expect("the cluster has nothing");
    assert_eq!(site.replay(part.id()).outputs, MESSAGES - 2);

    flip_a_bit(&file);
    eventually(|| site.heard.lock().unwrap().saved.contains(&run.id()));
    site.finish(sender).unwrap();
    assert_eq!(site.replay(run.id()).outputs, MESSAGES);
}

#[test]
fn the_sound_part_of_a_run_that_goes_on_does_not_pass_for_all_of_it() {
    let (mut site, run) = leftover(true, false);
    let file = last_messages(&site, &run);
    flip_a_bit(&file);
    let sender = site.follow();
    site.warns_of("chunks/");
    site.finish(sender).unwrap_err();
    flip_a_bit(&file);
    site.send_leftover().unwrap();
    assert_eq!(site.replay(run.id()).outputs, MESSAGES);
}

#[test]
fn a_checkpoint_is_made_again_while_the_run_goes_on() {
    let (site, run) = leftover(true, false);
    flip_a_bit(&site.path.join(run.manifest().checkpoint_chunks()[2].name()));
    let (_sender, heard) = (site.follow(), || site.heard.lock().unwrap());
    eventually(|| [heard()].iter().any(|it| it.saved.len() + it.warnings.len() > 0));
    assert_eq!(heard().saved, [run.id()]);
}

#[test]
fn a_spool_whose_address_is_lost_or_damaged_goes_on_with_its_own_upload() {
    let spoils: [fn(&Path); 3] = [
        flip_a_bit,
        |file| fs::remove_file(file).unwrap(),
        |file| fs::write(file, fs::read_to_string(file).unwrap().replace("ann", "ano")).unwrap(),
    ];
    for spoil in spoils {
        let (mut site, run) = leftover(true, true);
        spoil(&site.path.join("spool.json"));
        assert_eq!(leftovers(site.path.parent().unwrap()).unwrap(), [site.path.clone()]);
        site.send_leftover().unwrap();
        assert_eq!(site.replay(run.id()).outputs, MESSAGES);
        assert_eq!(site.cluster.store().uploads, 1);
    }
}

#[test]
fn a_spool_with_no_address_at_all_is_named_and_is_sent_only_when_its_user_asks() {
    for is_begun in [false, true] {
        let (mut site, run) = leftover(true, is_begun);
        for name in ["spool.json", "spare-spool.json"] {
            _ = fs::remove_file(site.path.join(name));
        }
        for hash in site.cluster.store().chunks.keys() {
            _ = fs::remove_file(site.path.join(hash.name()));
        }
        assert!(site.send_leftover().unwrap_err().to_string().contains("spool.json"));
        let open = || Sender::open(&site.path, site.login.clone());
        assert_eq!(open().is_err(), is_begun);
        for (hash, bytes) in &site.cluster.store().chunks {
            fs::write(site.path.join(hash.name()), bytes).unwrap();
        }
        site.runtime.block_on(open().unwrap().send_all()).unwrap();
        assert_eq!(site.replay(run.id()).outputs, MESSAGES);
    }
}

#[test]
fn a_spool_that_never_reached_its_cluster_goes_to_another_once_its_address_is_removed() {
    let (mut site, run) = leftover(true, false);
    let other = Login { file: "/other.toml".into(), ..site.runtime.block_on(site.cluster.serve()) };
    site.spool = None;
    assert!(Sender::open(&site.path, other.clone()).is_err());
    fs::remove_file(site.path.join("spool.json")).unwrap();
    assert!(site.runtime.block_on(send_leftover(&site.path, &other)).is_err());
    site.runtime.block_on(Sender::open(&site.path, other).unwrap().send_all()).unwrap();
    assert_eq!(site.replay(run.id()).outputs, MESSAGES);
}
