//! Large arrays that are filled densely, on huge pages where the host has them.
//!
//! A fault for every 4 KiB costs more than filling the page does, and in a virtual machine so do
//! the misses in translating addresses.

use bytemuck::Pod;

pub(crate) const HUGE_PAGE_BYTES: usize = 2 << 20;
/// In a smaller array, the unused end of a huge page would be too great a share.
const LEAST_BYTES: usize = 2 * HUGE_PAGE_BYTES;
/// Leaves the allocator room for its header within a whole number of huge pages, since the kernel
/// aligns only mappings of such sizes.
const HEADER_BYTES: usize = 64;

/// Makes it `len` zeros, in the memory that it has if that is enough.
pub(crate) fn refill<T: Pod>(items: &mut Vec<T>, len: usize) {
    empty_with_room(items, len);
    items.resize(len, T::zeroed());
}

/// Growing keeps the pages that have been touched. Room that is never filled costs at most one
/// huge page.
pub fn empty_with_room<T>(items: &mut Vec<T>, capacity: usize) {
    items.clear();
    let bytes = capacity * size_of::<T>();
    if bytes < LEAST_BYTES || capacity <= items.capacity() {
        return items.reserve_exact(capacity);
    }
    if align_of::<T>() > align_of::<u128>() {
        // The allocator would grow this by copying all of its room, touched or not.
        *items = Vec::new();
    }
    let rounded = (bytes + HEADER_BYTES).next_multiple_of(HUGE_PAGE_BYTES) - HEADER_BYTES;
    items.reserve_exact(rounded / size_of::<T>());
    prefer_huge(items.spare_capacity_mut());
}

/// For memory that is not yet touched.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "the kernel takes advice by address")]
pub(crate) fn prefer_huge<T>(items: &mut [T]) {
    use rustix::mm::{Advice, madvise};
    let (start, len) = (items.as_mut_ptr().cast::<u8>(), size_of_val(items));
    let before = start.addr() % rustix::param::page_size();
    // SAFETY: this advice changes no contents and no mapping. If it is refused, pages stay small.
    _ = unsafe { madvise(start.wrapping_sub(before).cast(), before + len, Advice::LinuxHugepage) };
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn prefer_huge<T>(_items: &mut [T]) {}
