//! Whether freed memory stays in the process.
//!
//! Every budget here takes for granted that it leaves. But mapping and unmapping each large block
//! makes all cores queue for one lock in the kernel, so the allocator may keep what is freed for as
//! long as memory is plentiful. `journal/memory-limit.md` has the measurements.

/// With less, what each thread keeps would be too much of the limit.
const PLENTIFUL_BYTES_A_CORE: u64 = 1 << 30;
/// In percent of the limit. The gap keeps the habit from changing at every look.
const KEEP_BELOW: u64 = 35;
const RETURN_ABOVE: u64 = 50;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Habit {
    Keep,
    Return,
}

impl Habit {
    /// The habit that should follow this one.
    pub(crate) fn next(self, resident_bytes: u64, limit_bytes: u64, cores: u32) -> Habit {
        let percent = match self {
            Habit::Keep => RETURN_ABOVE,
            Habit::Return => KEEP_BELOW,
        };
        let is_plentiful = limit_bytes >= PLENTIFUL_BYTES_A_CORE * u64::from(cores)
            && resident_bytes < limit_bytes / 100 * percent;
        if is_plentiful { Habit::Keep } else { Habit::Return }
    }

    /// Left alone, glibc raises its thresholds as blocks are freed, and never lowers them.
    #[cfg(target_env = "gnu")]
    #[expect(unsafe_code, reason = "the allocator has only a C interface")]
    pub(crate) fn adopt(self) {
        let (mapped_from, trimmed_from, grown_by) = match self {
            Habit::Keep => (32 << 20, 128 << 20, 64 << 20),
            Habit::Return => (128 << 10, 128 << 10, 128 << 10),
        };
        // SAFETY: these take no pointers, and change only where later blocks come from.
        unsafe {
            libc::mallopt(libc::M_MMAP_THRESHOLD, mapped_from);
            libc::mallopt(libc::M_TRIM_THRESHOLD, trimmed_from);
            libc::mallopt(libc::M_TOP_PAD, grown_by);
        }
    }

    #[cfg(not(target_env = "gnu"))]
    pub(crate) fn adopt(self) {}
}

#[cfg(target_env = "gnu")]
#[expect(unsafe_code, reason = "the allocator has only a C interface")]
pub(crate) fn return_what_is_kept() {
    // SAFETY: it takes no pointers, and touches only blocks that are free.
    unsafe { libc::malloc_trim(0) };
}

#[cfg(not(target_env = "gnu"))]
pub(crate) fn return_what_is_kept() {}

#[cfg(test)]
mod tests {
    use super::Habit::{Keep, Return};

    const GIB: u64 = 1 << 30;

    #[test]
    fn freed_memory_is_kept_only_while_there_is_plenty() {
        assert_eq!(Return.next(GIB, 100 * GIB, 32), Keep);
        assert_eq!(Keep.next(40 * GIB, 100 * GIB, 32), Keep);
        assert_eq!(Keep.next(60 * GIB, 100 * GIB, 32), Return);
        assert_eq!(Return.next(40 * GIB, 100 * GIB, 32), Return);
        assert_eq!(Keep.next(0, 16 * GIB, 32), Return);
    }
}
