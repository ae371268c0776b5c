//! How much freed memory stays in an executor, where it counts against the limit.
//!
//! Memory that is kept saves the page faults of its next use. Left alone, glibc keeps more the more
//! it has freed, and knows no limit. `journal/memory-limit.md` has the measurements.
//!
//! Both functions do nothing in an executor that is only a thread. The heap is then its host's, and
//! trimming it after every task would lock all the other threads out of it.
#![cfg_attr(target_env = "gnu", expect(unsafe_code, reason = "glibc has only a C interface"))]

use crate::child::is_executor_process;

/// Lets the allocator keep a few percent of `limit_bytes`. Call it whenever the limit changes.
pub fn tune_allocator(limit_bytes: u64) {
    if !is_executor_process() {
        return;
    }
    // A block of this size or more has a mapping of its own, and leaves when it is freed. The
    // bounds are glibc's default and its greatest.
    let own_mapping_from = (limit_bytes / 64).clamp(128 << 10, 32 << 20) as libc::c_int;
    #[cfg(target_env = "gnu")]
    // SAFETY: these take no pointers, and change only where later blocks come from.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, own_mapping_from);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 2 * own_mapping_from);
        libc::mallopt(libc::M_TOP_PAD, own_mapping_from);
    }
    #[cfg(not(target_env = "gnu"))]
    let _ = own_mapping_from;
}

/// Returns all freed memory to the system.
pub fn release_memory() {
    if !is_executor_process() {
        return;
    }
    #[cfg(target_env = "gnu")]
    // SAFETY: it takes no pointers, and touches only blocks that are free.
    unsafe {
        libc::malloc_trim(0);
    }
}
