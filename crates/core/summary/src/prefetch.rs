//! Sealing, collecting and sweeping jump about in arrays far larger than any cache. They know where they
//! will go next, so they need not wait for one miss at a time.

pub(crate) const CACHE_LINE_BYTES: usize = 64;
/// How many steps of a loop it takes to cover the wait for memory.
pub const STEPS_AHEAD: usize = 24;

/// Only a hint. It does nothing if there is no such item.
#[inline(always)]
pub fn prefetch<T>(items: &[T], index: usize) {
    #[cfg(target_arch = "x86_64")]
    #[expect(unsafe_code, reason = "there is no safe way to give the hint")]
    // SAFETY: every x86-64 has the instruction, and it accepts any address without faulting.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(items.as_ptr().wrapping_add(index).cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = (items, index);
}

/// Each item, with one that comes [`STEPS_AHEAD`] later or else the last.
pub(crate) fn with_later<T>(items: &[T]) -> impl Iterator<Item = (&T, &T)> {
    let later = |index: usize| &items[(index + STEPS_AHEAD).min(items.len() - 1)];
    items.iter().enumerate().map(move |(index, item)| (item, later(index)))
}
