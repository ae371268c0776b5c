//! What a `no_std` program needs, from the kit's C library: an allocator, panics, input and output.

use alloc::{format, vec::Vec};
use core::{
    alloc::{GlobalAlloc, Layout},
    panic::PanicInfo,
    ptr,
};

unsafe extern "C" {
    safe fn malloc(size: usize) -> *mut u8;
    safe fn abort() -> !;
    fn free(block: *mut u8);
    fn read(fd: i32, bytes: *mut u8, capacity: usize) -> isize;
    fn write(fd: i32, bytes: *const u8, length: usize) -> isize;
}

const MALLOC_ALIGNMENT: usize = 16;

struct Malloc;

#[global_allocator]
static ALLOCATOR: Malloc = Malloc;

// SAFETY: `malloc` gives null or a fresh block, and a greater alignment than its own is refused.
unsafe impl GlobalAlloc for Malloc {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if layout.align() <= MALLOC_ALIGNMENT { malloc(layout.size()) } else { ptr::null_mut() }
    }

    unsafe fn dealloc(&self, block: *mut u8, _layout: Layout) {
        // SAFETY: the caller got `block` from `alloc`.
        unsafe { free(block) }
    }
}

/// The run ends in a fault, so the recording shows where.
#[panic_handler]
fn panic(info: &PanicInfo) -> ! {
    write_to(2, &format!("{info}\n"));
    abort()
}

pub fn read_standard_input() -> Vec<u8> {
    let (mut all, mut buffer) = (Vec::new(), [0; 4096]);
    // SAFETY: `read` writes at most `buffer.len()` bytes.
    while let length @ 1.. = unsafe { read(0, buffer.as_mut_ptr(), buffer.len()) } {
        all.extend_from_slice(&buffer[..length as usize]);
    }
    all
}

pub fn print(text: &str) {
    write_to(1, text);
}

fn write_to(fd: i32, text: &str) {
    // SAFETY: `write` reads `text.len()` bytes.
    unsafe { write(fd, text.as_ptr(), text.len()) };
}
