//! Reading from the kernel's cache with no risk of waiting, and filling that cache ahead. Only Linux offers both.

use std::fs::File;

/// Returns nothing unless the kernel has all of it.
#[cfg(target_os = "linux")]
pub fn read(file: &File, offset: u64, bytes: usize) -> Option<Vec<u8>> {
    use rustix::io::{ReadWriteFlags, preadv2};

    let mut buffer = vec![0; bytes];
    let parts = &mut [std::io::IoSliceMut::new(&mut buffer)];
    (preadv2(file, parts, offset, ReadWriteFlags::NOWAIT) == Ok(bytes)).then_some(buffer)
}

/// Has the disk begin a read, so that several overlap. It is only a hint.
#[cfg(target_os = "linux")]
pub fn ask_for(file: &File, offset: u64, bytes: u32) {
    use rustix::fs::{Advice, fadvise};

    fadvise(file, offset, u64::from(bytes).try_into().ok(), Advice::WillNeed).ok();
}

#[cfg(not(target_os = "linux"))]
pub fn read(_: &File, _: u64, _: usize) -> Option<Vec<u8>> {
    None
}

#[cfg(not(target_os = "linux"))]
pub fn ask_for(_: &File, _: u64, _: u32) {}
