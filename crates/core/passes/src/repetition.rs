//! Noticing when the parts of a divided sweep are mostly doing each other's work.
//!
//! A sweep distributes over union, so its parts are right however much they overlap. But if they
//! all run into the same large region with different labels, one undivided sweep is as fast and far
//! cheaper.

use std::sync::{
    Mutex,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use rustc_hash::FxHashMap;

#[derive(Debug, Default)]
pub(crate) struct Repetition {
    sample: Mutex<Sample>,
    is_excessive: AtomicBool,
}

#[derive(Debug, Default)]
struct Sample {
    /// The vertices of each sampled block that any part has swept.
    swept: FxHashMap<u32, u64>,
    first_visits: u64,
    later_visits: u64,
}

/// One block in this many is watched. A prime does not fall into step with a guest's records.
const SAMPLE_EVERY: u32 = 61;
/// The parts may together do more than one sweep would, by one part in this many.
const FIRST_VISITS_PER_REPEAT: u64 = 2;
/// So few repeats, among the sampled vertices, are not worth starting again for.
const REPEATS_OVERLOOKED: u64 = 256;

impl Repetition {
    #[inline]
    pub(crate) fn note(&self, block: u32, reached: u64) {
        if !block.is_multiple_of(SAMPLE_EVERY) {
            return;
        }
        let sample = &mut *self.sample.lock().expect("nothing panics while holding it");
        let swept = sample.swept.entry(block).or_default();
        sample.first_visits += u64::from((reached & !*swept).count_ones());
        sample.later_visits += u64::from((reached & *swept).count_ones());
        *swept |= reached;
        if sample.later_visits > sample.first_visits / FIRST_VISITS_PER_REPEAT + REPEATS_OVERLOOKED
        {
            self.is_excessive.store(true, Relaxed);
        }
    }

    pub(crate) fn is_excessive(&self) -> bool {
        self.is_excessive.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_excessive(parts: u32, reached: impl Fn(u32) -> u64) -> bool {
        let repetition = Repetition::default();
        for part in 0..parts {
            (0..20_000).for_each(|block| repetition.note(block, reached(part)));
        }
        repetition.is_excessive()
    }

    #[test]
    fn only_parts_that_are_mostly_on_the_same_vertices_are_stopped() {
        assert!(is_excessive(8, |_| u64::MAX));
        assert!(!is_excessive(4, |part| 0x3_FFFF << (15 * part)));
        assert!(!is_excessive(8, |part| 0xFF << (8 * part)));
    }
}
