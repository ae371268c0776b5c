use std::{thread, time::Duration};

use contrail_machine::{Machine, Memory, Program};
use contrail_summary::Logger;
use contrail_testkit::Guest;

use super::*;

const SLOTS: usize = 20;

/// Of no instructions, so that all have one size.
fn summary() -> Summary {
    let program = Arc::new(Program::load(&Guest::random(1, 100).elf).unwrap());
    let mut logger = Logger::new();
    logger.begin(
        &Machine::new(program, Memory::new().unwrap()),
        Policy::Data,
        &contrail_query::Observed::Outputs,
        1 << 20,
    );
    logger.seal(InstructionCount(0))
}

fn shelf() -> Arc<Shelf> {
    Shelf::open(None, (SLOTS * summary().memory_bytes()) as u64, Reserve::USUAL).unwrap().0
}

fn epoch(shelf: &Arc<Shelf>, policy: Policy, summaries: usize) -> Epoch {
    let mut epoch = shelf.begin(Series { recording: [0; 32], policy }, Span::new(0, 1));
    (0..summaries).for_each(|_| epoch.push(summary()));
    epoch
}

fn resident(epoch: &Epoch) -> usize {
    epoch.slots.iter().filter_map(|slot| slot.in_memory()).count()
}

fn comes_true(condition: impl Fn() -> bool) -> bool {
    (0..6000).any(|_| {
        thread::sleep(Duration::from_millis(10));
        condition()
    })
}

#[test]
fn a_slim_summary_does_not_wait_for_a_bulky_one_to_be_written() {
    let shelf = shelf();
    let index = epoch(&shelf, Policy::Index, SLOTS);
    let slow_disk = lock(&index.slots[0].file);
    let data = epoch(&shelf, Policy::Data, 1);
    drop(slow_disk);
    assert!(comes_true(|| [&data, &index].map(resident) == [1, SLOTS - 1]));
}

#[test]
fn bulky_summaries_leave_first() {
    let shelf = shelf();
    let data = epoch(&shelf, Policy::Data, SLOTS / 2);
    let index = epoch(&shelf, Policy::Index, 2 * SLOTS);
    assert_eq!([&data, &index].map(resident), [SLOTS / 2; 2]);
    assert_eq!(index.summary(0).as_deref(), Some(&summary()));
}

#[test]
fn a_summary_that_is_read_ahead_comes_back_unasked() {
    let epoch = epoch(&shelf(), Policy::Data, 2);
    epoch.shelf.shed();
    assert_eq!(resident(&epoch), 0);
    epoch.read_ahead(1);
    assert!(epoch.shelf.wants_memory(), "it must not undo the shedding");
    epoch.shelf.allow(epoch.shelf.share_bytes);
    assert!(comes_true(|| resident(&epoch) == 1));
    assert_eq!(epoch.slots[1].in_memory().as_deref(), Some(&summary()));
}

/// As the pipeline does at every tick.
fn expect_all(epoch: &Epoch) {
    (0..epoch.slots.len()).for_each(|index| epoch.expect(index, index as u64));
    epoch.shelf.allow(epoch.shelf.allowance_bytes.load(Relaxed));
}

#[test]
fn copies_stay_in_idle_memory_and_leave_without_a_write() {
    let shelf = shelf();
    shelf.allow(3 * shelf.share_bytes);
    let epoch = epoch(&shelf, Policy::Index, 3 * SLOTS);
    assert_eq!((resident(&epoch), shelf.borrowed_bytes()), (3 * SLOTS, 2 * shelf.share_bytes));

    let slow_disk: Vec<_> = epoch.slots.iter().map(|slot| lock(&slot.file)).collect();
    shelf.retreat();
    assert_eq!(resident(&epoch), SLOTS);
    drop(slow_disk);
    assert!((0..3 * SLOTS).all(|index| epoch.summary(index).as_deref() == Some(&summary())));
}

#[test]
fn what_is_expected_comes_back_in_place_of_what_is_not() {
    let shelf = shelf();
    let [wanted, _other] = [(); 2].map(|()| epoch(&shelf, Policy::Index, SLOTS));
    assert_eq!(resident(&wanted), 0);
    assert!(comes_true(|| {
        expect_all(&wanted);
        wanted.is_in_memory() && shelf.resident_bytes() <= shelf.share_bytes
    }));
}

#[test]
fn what_replays_pushed_out_comes_back_when_they_are_over() {
    let shelf = shelf();
    shelf.allow(3 * shelf.share_bytes);
    let epoch = epoch(&shelf, Policy::Index, 2 * SLOTS);
    expect_all(&epoch);
    shelf.retreat();
    shelf.allow(3 * shelf.share_bytes);
    assert!(comes_true(|| {
        expect_all(&epoch);
        epoch.is_in_memory()
    }));
}

#[test]
fn a_pass_that_is_longer_than_memory_reads_ahead_and_keeps_most_of_what_was_there() {
    let epoch = epoch(&shelf(), Policy::Index, 2 * SLOTS);
    let resident_of = |indexes: std::ops::Range<usize>| {
        epoch.slots[indexes].iter().filter_map(|slot| slot.in_memory()).count()
    };
    assert!(comes_true(|| {
        expect_all(&epoch);
        resident_of(0..4) == 4 && resident_of(SLOTS..2 * SLOTS) >= SLOTS / 4 * 3
    }));
}

#[test]
fn spilling_leaves_no_file_for_a_crash_to_strand() {
    let cache = tempfile::tempdir().unwrap();
    let (shelf, _) = Shelf::open(Some(cache.path()), 0, Reserve::USUAL).unwrap();
    let epoch = epoch(&shelf, Policy::Data, 3);
    assert_eq!((resident(&epoch), cache.path().read_dir().unwrap().count()), (0, 0));
    assert_eq!(epoch.summary(1).as_deref(), Some(&summary()));
}

#[test]
fn shedding_loses_nothing_when_the_disk_is_full_and_jettisoning_does() {
    let bytes = summary().memory_bytes() as u64;
    let (shelf, _) = Shelf::open(None, SLOTS as u64 * bytes, Reserve::EVERYTHING).unwrap();
    let epoch = epoch(&shelf, Policy::Data, SLOTS);
    shelf.shed();
    assert_eq!((resident(&epoch), shelf.room_bytes()), (SLOTS, SLOTS as u64 * bytes));
    shelf.jettison();
    assert_eq!((resident(&epoch), epoch.summary(0)), (0, None));
}

#[test]
fn with_no_room_on_the_disk_the_largest_series_is_named_and_memory_stays_bounded() {
    let bytes = summary().memory_bytes() as u64;
    let (shelf, _) = Shelf::open(None, SLOTS as u64 * bytes, Reserve::EVERYTHING).unwrap();
    let data = epoch(&shelf, Policy::Data, 2);
    let index = epoch(&shelf, Policy::Index, SLOTS);
    assert_eq!(shelf.shortage(), Some((2 * bytes, index.label.series)));
    assert_eq!([&data, &index].map(resident), [2, SLOTS]);

    let more = epoch(&shelf, Policy::Index, SLOTS);
    assert!(shelf.resident_bytes() < SLOTS as u64 * bytes * 3 / 2);
    assert_eq!((index.summary(0), resident(&data)), (None, 2));
    drop((index, more));
    assert_eq!(shelf.shortage(), None);
}
