//! The program's allocator: the system's, and mimalloc for a relay's small blocks.
//!
//! A relay's threads free what others have allocated, hundreds of times for each save, and glibc takes a lock for many of
//! those. It keeps the large blocks and all of a phone's, since it resizes those in place and gives them back at once.
//! journal/cost-of-a-save-on-a-cell.md has the figures.

#![expect(unsafe_code, reason = "an allocator has no safe interface")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use mimalloc::{MiMalloc, sys};

/// mimalloc keeps larger blocks in pages of 512 KiB, of which each thread would have one for each size.
const SMALL_BYTES: usize = 8 << 10;
/// It would reserve 1 GiB at a time, which counts against a limit on the process's data.
const RESERVED_KIB: std::ffi::c_long = 32 << 10;

/// New blocks up to this size are mimalloc's. It only ever rises.
static POOLED_BYTES_MAX: AtomicUsize = AtomicUsize::new(0);

/// Make it the `#[global_allocator]`.
pub struct Allocator;

/// Gives all further small blocks to mimalloc.
pub fn pool_small_blocks() {
    mimalloc::option_set(sys::mi_option_arena_reserve, RESERVED_KIB);
    // Huge pages gain 8% of the CPU. They are off since they take more memory, and a fault may wait for the kernel
    // to gather one. Where cores are short and memory is not, `MIMALLOC_ALLOW_THP=2` turns them on.
    // SAFETY: It only sets a number.
    unsafe { sys::mi_option_set_default(sys::mi_option_allow_thp, 0) };
    POOLED_BYTES_MAX.store(SMALL_BYTES, Relaxed);
}

fn is_for_pool(bytes: usize) -> bool {
    bytes <= POOLED_BYTES_MAX.load(Relaxed)
}

/// A small block may be older than the pool, or have been large once.
fn is_pooled(block: *mut u8, layout: Layout) -> bool {
    // SAFETY: It takes any address, and only looks that up.
    is_for_pool(layout.size()) && unsafe { sys::mi_any_heap_contains(block.cast()) }
}

// SAFETY: Each block goes back to the allocator that gave it, with the layout that it has there. A thread that has
// been handed a pooled block also sees the bound under which that was allocated.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match is_for_pool(layout.size()) {
            true => unsafe { MiMalloc.alloc(layout) },
            false => unsafe { System.alloc(layout) },
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        match is_for_pool(layout.size()) {
            true => unsafe { MiMalloc.alloc_zeroed(layout) },
            false => unsafe { System.alloc_zeroed(layout) },
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        match is_pooled(block, layout) {
            true => unsafe { MiMalloc.dealloc(block, layout) },
            false => unsafe { System.dealloc(block, layout) },
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        match (is_pooled(block, layout), is_for_pool(bytes)) {
            (false, _) => unsafe { System.realloc(block, layout, bytes) },
            (true, true) => unsafe { MiMalloc.realloc(block, layout, bytes) },
            (true, false) => unsafe {
                let large = System.alloc(Layout::from_size_align_unchecked(bytes, layout.align()));
                if !large.is_null() {
                    large.copy_from_nonoverlapping(block, layout.size());
                    MiMalloc.dealloc(block, layout);
                }
                large
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_keeps_its_bytes_and_is_freed_by_the_allocator_that_has_it() {
        for align in [1, 64, 4096] {
            let layout = |bytes| Layout::from_size_align(bytes, align).unwrap();
            // Gives the block each size in turn, frees it, and says when it was pooled.
            let resize = |mut block: *mut u8, sizes: [usize; 3]| unsafe {
                let mut bytes = 10;
                block.write_bytes(7, bytes);
                let pooled = sizes.map(|new| {
                    block =
                        Allocator.realloc(block, layout(std::mem::replace(&mut bytes, new)), new);
                    assert_eq!((*block.cast::<[u8; 10]>(), block.addr() % align), ([7; 10], 0));
                    is_pooled(block, layout(bytes))
                });
                Allocator.dealloc(block, layout(bytes));
                pooled
            };
            let old = unsafe { System.alloc(layout(10)) };
            pool_small_blocks();
            let (new, sizes) =
                (unsafe { Allocator.alloc(layout(10)) }, [SMALL_BYTES, SMALL_BYTES + 1, 10]);
            assert_eq!([old, new].map(|it| resize(it, sizes)), [[false; 3], [true, false, false]]);
        }
    }
}
