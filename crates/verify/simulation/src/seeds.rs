//! Many runs, on all the cores.

use std::{
    num::NonZero,
    ops::Range,
    panic::{RefUnwindSafe, catch_unwind},
    sync::Mutex,
    thread,
};

use crate::Tally;

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Broken {
    pub seed: u64,
    pub promise: String,
}

/// Gives the sum of the runs that passed, and the others in order of seed.
pub fn run_seeds(
    seeds: Range<u64>,
    run: impl Fn(u64) -> Tally + Sync + RefUnwindSafe,
) -> (Tally, Vec<Broken>) {
    let (seeds, results) = (Mutex::new(seeds), Mutex::new((Tally::default(), Vec::new())));
    let next_seed = || seeds.lock().expect("no holder panics").next();
    let work = || {
        while let Some(seed) = next_seed() {
            let outcome = catch_unwind(|| run(seed));
            let (sum, broken) = &mut *results.lock().expect("no holder panics");
            match outcome {
                Ok(tally) => sum.merge(tally),
                Err(panic) => {
                    let text = panic.downcast_ref::<String>().map(String::as_str);
                    let text = text.or(panic.downcast_ref::<&str>().copied());
                    broken.push(Broken { seed, promise: text.unwrap_or("a panic").into() });
                }
            }
        }
    };
    let cores = thread::available_parallelism().map_or(1, NonZero::get);
    thread::scope(|scope| (0..cores).for_each(|_| _ = scope.spawn(work)));
    let (sum, mut broken) = results.into_inner().expect("no holder panics");
    broken.sort();
    (sum, broken)
}
