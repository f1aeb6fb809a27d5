//! A disk that fails on demand, beneath the real store and vault.
//!
//! This program defines the C library's functions for reading, writing and syncing, so the standard
//! library calls these. They act only in a thread that has a [`Disk`].

#![expect(unsafe_code, reason = "it stands in for functions of the C library")]

use std::cell::RefCell;
use std::collections::HashMap;
use std::ffi::{c_char, c_int, c_long, c_void};
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use kinfold::crypto::Rng;
use rustix::io::Errno;

const SECTOR_BYTES: u64 = 512;
/// What a drive keeps or loses as one.
const BLOCK_BYTES: usize = 4096;
const F2FS_MAGIC: c_long = 0xF2F5_2010;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Call {
    Read,
    Write,
    Sync,
}

/// Is asked about each call on a file, and may fail it.
pub type Fault = Box<dyn FnMut(Call, &Path) -> Option<Errno>>;

#[derive(Default)]
struct State {
    fault: Option<Fault>,
    /// Each of these sectors fails every read until it is written again.
    bad: Vec<(PathBuf, u64)>,
    written: HashMap<Identity, Written>,
    /// See [`Disk::of_android`].
    is_android: bool,
    /// Each folder's time and names at its last checkpoint.
    checkpoints: HashMap<PathBuf, (SystemTime, Names)>,
}

type Identity = (u64, Option<SystemTime>);
type Names = HashMap<Identity, PathBuf>;

/// What is on disk of a file that has been written to, and the writes since its last sync.
struct Written {
    synced: Vec<u8>,
    unsynced: Vec<(usize, Vec<u8>)>,
    /// How many of those a sync has sent to the drive's cache.
    cached: usize,
}

impl Written {
    fn keep(&mut self, start: usize, bytes: &[u8]) {
        self.synced.resize(self.synced.len().max(start + bytes.len()), 0);
        self.synced[start..][..bytes.len()].copy_from_slice(bytes);
    }

    fn flush(&mut self) {
        let later = self.unsynced.split_off(std::mem::take(&mut self.cached));
        for (start, bytes) in std::mem::replace(&mut self.unsynced, later) {
            self.keep(start, &bytes);
        }
    }
}

thread_local!(static STATE: RefCell<Option<State>> = const { RefCell::new(None) });

/// This thread's disk, until it is dropped.
pub struct Disk(());

impl Disk {
    pub fn new() -> Self {
        STATE.set(Some(State::default()));
        Self(())
    }

    /// F2FS as Android mounts it. A file's sync leaves its writes in the drive's cache. A folder's
    /// sync flushes that, but only if the folder has changed.
    pub fn of_android() -> Self {
        STATE.set(Some(State { is_android: true, ..State::default() }));
        Self(())
    }

    /// Ends any fault, and leaves in `dir` what was flushed, with any blocks of the other writes.
    pub fn cut_power(&self, dir: &Path, rng: &mut Rng) {
        with_state(|state| {
            state.fault = None;
            for (identity, path) in names_in(dir) {
                let Some(written) = state.written.get_mut(&identity) else { continue };
                written.cached = 0;
                for (start, bytes) in std::mem::take(&mut written.unsynced) {
                    let blocks = (start..).step_by(BLOCK_BYTES).zip(bytes.chunks(BLOCK_BYTES));
                    blocks.filter(|_| rng.below(2) == 0).for_each(|(at, it)| written.keep(at, it));
                }
                // A name lasts only from its checkpoint on. Before its first, a file may as well be gone.
                match state.checkpoints.get(dir).and_then(|(_, names)| names.get(&identity)) {
                    Some(name) => fs::rename(&path, name).unwrap(),
                    None => fs::remove_file(&path).unwrap(),
                }
            }
        });
        self.lose_power(dir);
    }

    pub fn set_fault(&self, fault: Option<Fault>) {
        with_state(|state| state.fault = fault);
    }

    pub fn take_fault(&self) -> Option<Fault> {
        with_state(|state| state.fault.take())?
    }

    pub fn spoil_sector(&self, path: &Path, offset: u64) {
        with_state(|state| state.bad.push((path.into(), offset / SECTOR_BYTES)));
    }

    /// The errors of the spoilt sectors pass.
    pub fn recover(&self) {
        with_state(|state| state.bad.clear());
    }

    /// Leaves in the files of `dir` only what was synced.
    pub fn lose_power(&self, dir: &Path) {
        with_state(|state| {
            for path in fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()) {
                if let Some(mut written) = state.written.remove(&identity(&path)) {
                    let file = File::options().write(true).open(&path).unwrap();
                    written.synced.resize(crate::length(&path) as usize, 0);
                    file.write_all_at(&written.synced, 0).unwrap();
                }
            }
        });
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        STATE.set(None);
    }
}

/// The state is taken out meanwhile, so the calls of `action` go straight to the system.
fn with_state<T>(action: impl FnOnce(&mut State) -> T) -> Option<T> {
    let mut state = STATE.try_with(RefCell::take).ok()??;
    let result = action(&mut state);
    STATE.set(Some(state));
    Some(result)
}

fn identity(path: &Path) -> Identity {
    let found = path.metadata().unwrap();
    (found.ino(), found.created().ok())
}

fn names_in(dir: &Path) -> Names {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.map(|path| (identity(&path), path)).collect()
}

impl State {
    fn checkpoint(&mut self, dir: PathBuf) {
        let now = (dir.metadata().unwrap().modified().unwrap(), names_in(&dir));
        if self.checkpoints.get(&dir) != Some(&now) {
            self.written.values_mut().for_each(Written::flush);
            self.checkpoints.insert(dir, now);
        }
    }

    /// Follows a call on `length` bytes from `offset`, and says how it fails.
    fn see(
        &mut self,
        call: Call,
        fd: c_int,
        offset: u64,
        length: usize,
        bytes: &[u8],
    ) -> Option<Errno> {
        let open = PathBuf::from(format!("/proc/self/fd/{fd}"));
        let path = fs::read_link(&open).unwrap();
        let failure = self.fault.as_mut().and_then(|fault| fault(call, &path));
        let sectors = offset / SECTOR_BYTES..(offset + length as u64).div_ceil(SECTOR_BYTES);
        let is_hit = |(bad, sector): &(PathBuf, u64)| *bad == path && sectors.contains(sector);
        match call {
            Call::Read if self.bad.iter().any(is_hit) => return Some(Errno::IO),
            Call::Write if failure.is_none() => {
                self.bad.retain(|bad| !is_hit(bad));
                let first = || Written {
                    synced: fs::read(&open).unwrap(),
                    unsynced: Vec::new(),
                    cached: 0,
                };
                let written = self.written.entry(identity(&open)).or_insert_with(first);
                written.unsynced.push((offset as usize, bytes.into()));
            }
            Call::Sync if self.is_android && failure.is_some() => {}
            Call::Sync if failure.is_none() && path.is_dir() => self.checkpoint(path),
            Call::Sync => {
                let Some(written) = self.written.get_mut(&identity(&open)) else { return failure };
                // Linux forgets the writes of a sync that failed, though they can still be read.
                written.unsynced.retain(|_| failure.is_none());
                written.cached = written.unsynced.len();
                if !self.is_android {
                    written.flush();
                }
            }
            Call::Read | Call::Write => {}
        }
        failure
    }
}

const RTLD_NEXT: *mut c_void = -1_isize as _;

unsafe extern "C" {
    fn dlsym(handle: *mut c_void, name: *const c_char) -> *mut c_void;
    fn __errno_location() -> *mut c_int;
}

/// Defines the function `$name`, which fails if `see` says so, and otherwise calls the C library's.
macro_rules! stand_in {
    ($name:ident($($argument:ident: $type:ty),*) -> $result:ty, $($seen:expr),*) => {
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($argument: $type),*) -> $result {
            type Function = unsafe extern "C" fn($($type),*) -> $result;
            static REAL: std::sync::OnceLock<Function> = std::sync::OnceLock::new();
            // SAFETY: the C library's function of this name has this signature, and the caller
            // keeps its contract, by which a buffer has the length that comes with it.
            unsafe {
                if let Some(errno) = with_state(|state| state.see($($seen),*)).flatten() {
                    *__errno_location() = errno.raw_os_error();
                    return -1;
                }
                let name = concat!(stringify!($name), "\0").as_ptr().cast();
                let find = || std::mem::transmute::<*mut c_void, Function>(dlsym(RTLD_NEXT, name));
                REAL.get_or_init(find)($($argument),*)
            }
        }
    };
}

stand_in!(read(fd: c_int, to: *mut c_void, length: usize) -> isize, Call::Read, fd, 0, 0, &[]);
stand_in!(pread64(fd: c_int, to: *mut c_void, length: usize, at: i64) -> isize,
    Call::Read, fd, at as u64, length, &[]);
stand_in!(pwrite64(fd: c_int, from: *const c_void, length: usize, at: i64) -> isize,
    Call::Write, fd, at as u64, length, std::slice::from_raw_parts(from.cast(), length));
stand_in!(fsync(fd: c_int) -> c_int, Call::Sync, fd, 0, 0, &[]);
stand_in!(fdatasync(fd: c_int) -> c_int, Call::Sync, fd, 0, 0, &[]);

/// Names the file system of [`Disk::of_android`]. Its type is the first field of the answer.
#[unsafe(no_mangle)]
unsafe extern "C" fn fstatfs64(fd: c_int, answer: *mut c_long) -> c_int {
    type Function = unsafe extern "C" fn(c_int, *mut c_long) -> c_int;
    // SAFETY: the C library's function has this signature, and the caller gives it room to answer.
    unsafe {
        let real = dlsym(RTLD_NEXT, c"fstatfs64".as_ptr());
        let result = std::mem::transmute::<*mut c_void, Function>(real)(fd, answer);
        if with_state(|state| state.is_android) == Some(true) {
            *answer = F2FS_MAGIC;
        }
        result
    }
}
