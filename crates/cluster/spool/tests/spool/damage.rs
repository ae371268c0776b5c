//! A spool or a folder whose disk has lost or damaged a file.

use contrail_machine::InstructionCount;
use contrail_recording::RetentionOrder;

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

#[test]
fn a_run_that_goes_on_is_sent_up_to_a_damaged_chunk() {
    const SYMPTOM: &str = "the cluster has nothing";
    let (site, run) = leftover(true, false);
    flip_a_bit(&site.path.join(run.manifest().checkpoint_chunks()[2].name()));
    let _sender = site.follow();
    site.warns_of("chunks/");
    let is_sent = site.cluster.store().newest.is_some();
    contrail_testkit::open_bug("M13", SYMPTOM, || assert!(is_sent, "{SYMPTOM}"));
}
