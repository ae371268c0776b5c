//! Making freed memory leave the process, which every budget here takes for granted.

/// glibc starts with this threshold, but raises it to 32 MiB as blocks are freed, and then keeps
/// what each thread frees for that thread alone. Setting it stops that. `journal/memory-limit.md`
/// has the measurements.
#[cfg(target_env = "gnu")]
#[expect(unsafe_code, reason = "the allocator has only a C interface")]
pub(crate) fn return_large_blocks_at_once() {
    const LARGE_BLOCK_BYTES: libc::c_int = 128 << 10;
    // SAFETY: it takes no pointers, and changes only where later blocks come from.
    unsafe { libc::mallopt(libc::M_MMAP_THRESHOLD, LARGE_BLOCK_BYTES) };
}

#[cfg(not(target_env = "gnu"))]
pub(crate) fn return_large_blocks_at_once() {}
