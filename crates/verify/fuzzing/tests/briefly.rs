//! Each target on its samples, on blind mutations of them, and on the inputs that once broke it.

use std::{fs, panic::catch_unwind, path::Path};

use contrail_fuzzing::TARGETS;
use contrail_simulation::{Tally, run_seeds};
use rand::{Rng, SeedableRng, rngs::StdRng};

const MUTANTS: u64 = 2000;

fn mutate(bytes: &mut Vec<u8>, random: &mut StdRng) {
    let start = random.random_range(0..bytes.len());
    let end = bytes.len().min(start + random.random_range(1..10));
    match random.random_range(0..8) {
        0 => bytes[start..end].fill(0xff),
        1 => bytes[start..end].fill(0),
        2 => _ = bytes.drain(start..end),
        3 => _ = bytes.splice(start..start, bytes[start..end].to_vec()),
        _ => bytes[start] ^= 1 << random.random_range(0..8),
    }
}

/// If a format changes and its target is left behind, fuzzing would only ever reach the first check.
#[test]
fn samples_are_accepted_and_nonsense_is_not() {
    for target in TARGETS {
        let samples = (target.samples)();
        assert!(!samples.is_empty() && samples.iter().all(|one| (target.run)(one)), "{target:?}");
        assert!(!(target.run)(&[0xff; 40]), "{target:?}");
    }
}

#[test]
fn no_mutant_breaks_a_target() {
    for target in TARGETS {
        let samples = (target.samples)();
        let (_, broken) = run_seeds(0..MUTANTS, |seed| {
            let mut mutant = samples[seed as usize % samples.len()].clone();
            mutate(&mut mutant, &mut StdRng::seed_from_u64(seed));
            (target.run)(&mutant);
            Tally::default()
        });
        assert_eq!(broken, [], "{}", target.name);
    }
}

#[test]
fn no_input_that_once_broke_a_target_does_so_again() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/regressions");
    for entry in folder.read_dir().unwrap().map(Result::unwrap) {
        let name = entry.file_name().into_string().unwrap();
        let target = TARGETS.iter().find(|target| name.starts_with(target.name)).unwrap();
        let input = fs::read(entry.path()).unwrap();
        assert!(catch_unwind(|| (target.run)(&input)).is_ok(), "{name}");
    }
}
