//! Gives SQLite [`PageFile`]s in place of its own files. All of the store's `unsafe` is here.
//!
//! Each callback relies on the contract of <https://sqlite.org/c3ref/vfs.html> and
//! <https://sqlite.org/c3ref/io_methods.html>: pointers are valid for the stated lengths, names end
//! in a zero, and a file is used by one thread at a time between its open and its close.
//!
//! The folder's lock keeps everyone else out, so SQLite's locks and shared memory are left out.

#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::{CStr, OsStr, c_char, c_int, c_void};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::LazyLock;
use std::{ptr, slice};

use kinfold_core::DiskError;
use rusqlite::ffi::{self, sqlite3_file, sqlite3_io_methods, sqlite3_vfs};

use super::pages::{Kind, PAGE_BYTES, PageFile};
use crate::folder::At;

const NAME: &CStr = c"kinfold";
const PATH_BYTES_MAX: c_int = 4096;

thread_local! {
    static LAST_ERROR: Cell<Option<DiskError>> = const { Cell::new(None) };
}

/// The name under which SQLite knows this file system.
pub(super) fn name() -> Result<&'static CStr, DiskError> {
    static REGISTERED: LazyLock<c_int> = LazyLock::new(register);
    match *REGISTERED {
        ffi::SQLITE_OK => Ok(NAME),
        code => Err(DiskError::Failed(format!("SQLite did not start: error {code}"))),
    }
}

/// The cause of the I/O error that SQLite has just reported on this thread.
pub(super) fn take_error() -> Option<DiskError> {
    LAST_ERROR.take()
}

/// What SQLite allocates for an open file.
#[repr(C)]
struct Handle {
    base: sqlite3_file,
    file: PageFile,
}

// SQLite aligns the allocation to 8 bytes.
const _: () = assert!(align_of::<Handle>() <= 8);

static METHODS: sqlite3_io_methods = sqlite3_io_methods {
    iVersion: 1,
    xClose: Some(close),
    xRead: Some(read),
    xWrite: Some(write),
    xTruncate: Some(truncate),
    xSync: Some(sync),
    xFileSize: Some(length),
    xLock: Some(lock),
    xUnlock: Some(lock),
    xCheckReservedLock: Some(check_lock),
    xFileControl: Some(control),
    xSectorSize: Some(sector_bytes),
    xDeviceCharacteristics: Some(characteristics),
    xShmMap: None,
    xShmLock: None,
    xShmBarrier: None,
    xShmUnmap: None,
    xFetch: None,
    xUnfetch: None,
};

fn register() -> c_int {
    // SAFETY: the "unix" file system is static. Its clock, sleep and randomness, which are all
    // that is kept of it, ignore the `sqlite3_vfs` that they are given. The copy is never freed.
    unsafe {
        let Some(unix) = ffi::sqlite3_vfs_find(c"unix".as_ptr()).as_ref() else {
            return ffi::SQLITE_ERROR;
        };
        let vfs = sqlite3_vfs {
            szOsFile: size_of::<Handle>() as c_int,
            mxPathname: PATH_BYTES_MAX,
            pNext: ptr::null_mut(),
            zName: NAME.as_ptr(),
            xOpen: Some(open),
            xDelete: Some(delete),
            xAccess: Some(exists),
            xFullPathname: Some(full_path),
            ..*unix
        };
        ffi::sqlite3_vfs_register(Box::into_raw(Box::new(vfs)), 0)
    }
}

unsafe extern "C" fn open(
    _: *mut sqlite3_vfs,
    name: ffi::sqlite3_filename,
    handle: *mut sqlite3_file,
    flags: c_int,
    flags_out: *mut c_int,
) -> c_int {
    // SAFETY: `handle` has room for `szOsFile` bytes. Without methods, SQLite does not close it.
    unsafe { (*handle).pMethods = ptr::null() };
    let kind = match flags & (ffi::SQLITE_OPEN_MAIN_DB | ffi::SQLITE_OPEN_WAL) {
        ffi::SQLITE_OPEN_MAIN_DB if !name.is_null() => Kind::Database,
        ffi::SQLITE_OPEN_WAL if !name.is_null() => Kind::Log,
        _ => return ffi::SQLITE_CANTOPEN,
    };
    // SAFETY: as above, and `name` is not null. `flags_out` may be.
    report(PageFile::open(unsafe { path(name) }, kind).map(|file| unsafe {
        handle.cast::<Handle>().write(Handle { base: sqlite3_file { pMethods: &METHODS }, file });
        if let Some(flags_out) = flags_out.as_mut() {
            *flags_out = flags;
        }
    }))
}

/// SQLite deletes only the log of a database that has lost all its pages. Salvage does that here.
extern "C" fn delete(_: *mut sqlite3_vfs, _: *const c_char, _: c_int) -> c_int {
    report(Err(DiskError::Damaged("the store's file is empty".into())))
}

unsafe extern "C" fn exists(
    _: *mut sqlite3_vfs,
    name: *const c_char,
    _: c_int,
    answer: *mut c_int,
) -> c_int {
    // SAFETY: `name` and `answer` are valid for this call.
    let (path, answer) = unsafe { (path(name), &mut *answer) };
    report(path.try_exists().at(path).map(|exists| *answer = exists.into()))
}

/// Paths are absolute already.
unsafe extern "C" fn full_path(
    _: *mut sqlite3_vfs,
    name: *const c_char,
    room: c_int,
    out: *mut c_char,
) -> c_int {
    // SAFETY: `name` ends in a zero.
    let length = unsafe { CStr::from_ptr(name) }.count_bytes() + 1;
    if length > room as usize {
        return ffi::SQLITE_CANTOPEN;
    }
    // SAFETY: `out` has `room` bytes.
    unsafe { ptr::copy(name, out, length) };
    ffi::SQLITE_OK
}

/// Writes that are still queued were never synced, so nothing relies on them.
unsafe extern "C" fn close(handle: *mut sqlite3_file) -> c_int {
    // SAFETY: `open` filled the handle, and SQLite closes it once.
    unsafe { handle.cast::<Handle>().drop_in_place() };
    ffi::SQLITE_OK
}

unsafe extern "C" fn read(
    handle: *mut sqlite3_file,
    buffer: *mut c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: the handle is open. `buffer` has `length` bytes, which are initialised first.
    let (file, buffer) = unsafe {
        buffer.cast::<u8>().write_bytes(0, length as usize);
        (file(handle), slice::from_raw_parts_mut(buffer.cast(), length as usize))
    };
    report(file.read(buffer, offset as u64))
}

unsafe extern "C" fn write(
    handle: *mut sqlite3_file,
    bytes: *const c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: the handle is open, and `bytes` has `length` bytes.
    let (file, bytes) =
        unsafe { (file(handle), slice::from_raw_parts(bytes.cast(), length as usize)) };
    report(file.write(bytes, offset as u64))
}

unsafe extern "C" fn truncate(handle: *mut sqlite3_file, length: i64) -> c_int {
    // SAFETY: the handle is open.
    report(unsafe { file(handle) }.truncate(length as u64))
}

unsafe extern "C" fn sync(handle: *mut sqlite3_file, _: c_int) -> c_int {
    // SAFETY: the handle is open.
    report(unsafe { file(handle) }.sync())
}

unsafe extern "C" fn length(handle: *mut sqlite3_file, out: *mut i64) -> c_int {
    // SAFETY: the handle is open, and `out` is valid.
    report(unsafe { file(handle).length().map(|length| out.write(length as i64)) })
}

extern "C" fn lock(_: *mut sqlite3_file, _: c_int) -> c_int {
    ffi::SQLITE_OK
}

unsafe extern "C" fn check_lock(_: *mut sqlite3_file, held_by_others: *mut c_int) -> c_int {
    // SAFETY: the pointer is valid.
    unsafe { held_by_others.write(0) };
    ffi::SQLITE_OK
}

extern "C" fn control(_: *mut sqlite3_file, _: c_int, _: *mut c_void) -> c_int {
    ffi::SQLITE_NOTFOUND
}

extern "C" fn sector_bytes(_: *mut sqlite3_file) -> c_int {
    PAGE_BYTES as c_int
}

/// As SQLite assumes by default, a cut write harms no bytes outside it. Without
/// `SQLITE_IOCAP_SUBPAGE_READ`, SQLite reads large values by whole pages, which can be checked.
extern "C" fn characteristics(_: *mut sqlite3_file) -> c_int {
    ffi::SQLITE_IOCAP_POWERSAFE_OVERWRITE
}

/// # Safety
/// `open` filled `handle`, it is not closed, and nothing else uses it meanwhile.
unsafe fn file<'a>(handle: *mut sqlite3_file) -> &'a mut PageFile {
    unsafe { &mut (*handle.cast::<Handle>()).file }
}

/// # Safety
/// `name` ends in a zero and outlives the result.
unsafe fn path<'a>(name: *const c_char) -> &'a Path {
    Path::new(OsStr::from_bytes(unsafe { CStr::from_ptr(name) }.to_bytes()))
}

fn report(result: Result<(), DiskError>) -> c_int {
    match result {
        Ok(()) => ffi::SQLITE_OK,
        Err(error) => {
            LAST_ERROR.set(Some(error));
            ffi::SQLITE_IOERR
        }
    }
}
