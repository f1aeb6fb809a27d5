//! Counts the syncs that phones really make, by standing in for the C library's two calls.

#![allow(unsafe_code)]

use std::ffi::c_int;
use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

static COUNT: AtomicU64 = AtomicU64::new(0);

/// The syncs of all phones in this process so far.
pub fn count() -> u64 {
    COUNT.load(Relaxed)
}

#[unsafe(no_mangle)]
extern "C" fn fsync(file: BorrowedFd) -> c_int {
    note(rustix::fs::fsync(file))
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(file: BorrowedFd) -> c_int {
    note(rustix::fs::fdatasync(file))
}

fn note(synced: rustix::io::Result<()>) -> c_int {
    COUNT.fetch_add((std::thread::current().name() == Some("kinfold-node")).into(), Relaxed);
    synced.map_or(-1, |()| 0)
}
