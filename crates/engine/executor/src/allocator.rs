//! How much freed memory stays in an executor or in a command, where it counts against a limit.
//!
//! Memory that is kept saves the page faults of its next use. Left alone, glibc keeps more the more
//! it has freed, and knows no limit. `journal/memory-limit.md` has the measurements.
//!
//! An executor's two functions do nothing if it is only a thread. The heap is then its host's, and
//! trimming it after every task would lock all the other threads out of it.
#![cfg_attr(target_env = "gnu", expect(unsafe_code, reason = "glibc has only a C interface"))]

use crate::child::is_executor_process;

/// The least and the greatest size from which glibc gives a block a mapping of its own.
const OWN_MAPPING_MIN: u64 = 128 << 10;
const OWN_MAPPING_MAX: u64 = 32 << 20;
/// Each of a front's many threads keeps a few blocks of an answer's text, of 2 MiB each. With this
/// much memory, the front's own part has room for that.
const AMPLE_BYTES: u64 = 16 << 30;

/// For a front that has `memory_bytes` together with its executors.
pub fn tune_front_allocator(memory_bytes: u64) {
    if memory_bytes < AMPLE_BYTES {
        unmap_freed_blocks_from(OWN_MAPPING_MIN);
    }
}

/// Lets the allocator keep a few percent of `limit_bytes`. Call it whenever the limit changes.
pub fn tune_allocator(limit_bytes: u64) {
    if is_executor_process() {
        unmap_freed_blocks_from((limit_bytes / 64).clamp(OWN_MAPPING_MIN, OWN_MAPPING_MAX));
    }
}

fn unmap_freed_blocks_from(bytes: u64) {
    let own_mapping_from = bytes as libc::c_int;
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
