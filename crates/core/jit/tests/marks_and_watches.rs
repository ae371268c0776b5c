//! Marking notes exactly the bytes that the interpreter writes, and can undo them. Watching stops
//! exactly where the interpreter first reads a watched byte.

mod common;

use common::native_for;
use std::collections::{BTreeMap, BTreeSet};

use contrail_jit::{Marker, Vectors, Watch, undo};
use contrail_machine::{
    Address, End, Event, Instruction, InstructionCount, LineBytes, Machine, Observer, Op,
};
use contrail_query::{Observed, Policy};
use contrail_testkit::{Guest, scatter_elf};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IteratorRandom};

const INSTRUCTIONS: u64 = 6000;

/// The addresses that were read and written, in order, each with whether it was written.
#[derive(Default)]
struct Accesses(Vec<(u32, bool)>);

impl Accesses {
    fn add(&mut self, Address(start): Address, len: u32, is_write: bool) {
        self.0.extend((start..start + len).map(|address| (address, is_write)));
    }

    fn written(&self) -> BTreeSet<u32> {
        self.0.iter().filter(|access| access.1).map(|access| access.0).collect()
    }
}

impl Observer for Accesses {
    fn instruction(&mut self, op: Op, _instruction: &Instruction, address: Address) {
        self.add(address, op.load_width(), false);
        self.add(address, op.store_width(), true);
    }

    fn input(&mut self, event: &Event, buffer: Address, _bytes: &[u8]) {
        self.add(buffer, event.len, true);
    }

    fn output(&mut self, event: &Event, buffer: Address, _bytes: &[u8]) {
        self.add(buffer, event.len, false);
    }
}

fn guests() -> impl Iterator<Item = (StdRng, Guest)> {
    (0..200).flat_map(|seed| {
        let scatter = Guest { elf: scatter_elf(seed), ..Guest::soup(seed) };
        [
            Guest::soup(seed),
            Guest::random(seed, 4000).with_random_look_ups(seed),
            Guest::trespasser(seed),
            scatter,
        ]
        .map(|guest| (StdRng::seed_from_u64(seed), guest))
    })
}

/// Pages of zeros are left out.
fn contents(machine: &Machine) -> BTreeMap<u32, Vec<u8>> {
    let pages = machine.memory.used_pages().iter();
    let pages = pages.map(|&page| (page.number(), machine.memory.page(page).to_vec()));
    pages.filter(|(_, bytes)| bytes.iter().any(|&byte| byte != 0)).collect()
}

fn addresses(lines: impl Iterator<Item = LineBytes>) -> BTreeSet<u32> {
    lines.flat_map(LineBytes::runs).flatten().collect()
}

fn check_marks(vectors: Vectors) {
    let mut marker = Marker::with_old_words(vectors);
    for (number, (mut random, guest)) in guests().enumerate() {
        let [(mut expected, mut its_world), (mut machine, mut world)] =
            [guest.start(), guest.start()];
        let (native, mut slices, mut end) = (native_for(&machine), Vec::new(), None);
        while end.is_none() && machine.cpu.instructions.0 < INSTRUCTIONS {
            let (before, mut accesses) = (contents(&machine), Accesses::default());
            for _ in 0..2 {
                let cut =
                    InstructionCount(machine.cpu.instructions.0 + random.random_range(1..900));
                Ok(end) = expected.run(cut, &mut its_world, &mut accesses);
                let Ok(found) =
                    machine.run(cut, &mut world, &mut native.marking(&mut marker, &mut ()));
                assert_eq!((found, &machine.cpu), (end, &expected.cpu), "guest {number}");
                if end.is_some() {
                    break;
                } else if random.random_ratio(1, 3) {
                    // As at a checkpoint, which comes while lines are open.
                    let changed = expected.memory.take_changed_pages();
                    assert_eq!(machine.memory.take_changed_pages(), changed, "guest {number}");
                }
            }
            marker.flush();
            let writes = std::mem::take(marker.writes());
            let (marked, written) = (addresses(writes.iter()), accesses.written());
            // Stores that a fault keeps from happening may have been marked.
            let is_fault = matches!(end, Some(End::Fault(_)));
            assert!(
                marked == written || (is_fault && marked.is_superset(&written)),
                "guest {number}"
            );
            slices.push((before, writes));
        }
        assert!(contents(&machine) == contents(&expected), "guest {number}");
        for (before, writes) in slices.into_iter().rev() {
            undo(vectors, &writes.lines, &writes.masks, &writes.old_words, &mut machine.memory);
            assert!(contents(&machine) == before, "guest {number}");
        }
    }
}

#[test]
fn marks_with_the_hosts_best_vectors_are_exact_and_can_be_undone() {
    check_marks(Vectors::best());
}

#[test]
fn marks_with_portable_vectors_are_exact_and_can_be_undone() {
    check_marks(Vectors::PORTABLE);
}

#[test]
fn a_watch_pauses_before_the_first_read_and_forgets_what_is_overwritten() {
    let (mut watch, mut reads, end) = (Watch::new().unwrap(), 0, InstructionCount(INSTRUCTIONS));
    for (number, (mut random, guest)) in guests().enumerate() {
        let ((mut machine, mut world), mut all) = (guest.start(), Accesses::default());
        _ = machine.run(end, &mut world, &mut all);
        let near = all.0.iter().choose_multiple(&mut random, 3).into_iter();
        let mut watched =
            BTreeSet::from_iter(near.map(|access| access.0 ^ random.random_range(0..8)));
        let mut masks = BTreeMap::new();
        for bytes in watched.iter().flat_map(|&at| LineBytes::covering(at..at + 1)) {
            *masks.entry(bytes.line).or_default() |= bytes.mask;
        }
        watch.set(masks.into_iter().map(|(line, mask)| LineBytes { line, mask }));

        let (mut machine, mut world) = guest.start();
        let native = native_for(&machine);
        // Every register is needed, so that no load is passed over.
        let mut watching = native.watching(&mut watch, Policy::Data, &Observed::LeadIn);
        _ = machine.run(end, &mut world, &mut watching);

        let ((mut expected, mut world), mut accesses) = (guest.start(), Accesses::default());
        _ = expected.run(machine.cpu.instructions, &mut world, &mut accesses);
        let mut overwritten = BTreeSet::new();
        for (address, is_write) in accesses.0.drain(..) {
            assert!(is_write || !watched.contains(&address), "guest {number} read {address:#x}");
            overwritten.extend(watched.take(&address));
        }
        assert_eq!(addresses(watch.overwritten().iter().copied()), overwritten, "guest {number}");
        let next = InstructionCount(machine.cpu.instructions.0 + 1);
        if watch.is_about_to_be_read() && expected.run(next, &mut world, &mut accesses) == Ok(None)
        {
            assert!(accesses.0.iter().any(|access| watched.contains(&access.0)), "guest {number}");
            reads += 1;
        }
    }
    assert!(reads > 200, "only {reads} guests read a watched byte");
}
