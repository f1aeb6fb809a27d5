//! Keeps the library's threads out of a Python that is exiting.
//!
//! CPython ends any thread that asks for its lock once it has begun to exit. It does so by
//! unwinding, which aborts the process when it meets Rust's frames. So every call into the app goes
//! through [`unless_exiting`], and the Python package closes that way in an `atexit` hook.

#![expect(unsafe_code, reason = "the Python package finds these functions by name")]

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

/// How long an exit waits for calls under way. An app's vault may block for good.
const EXIT_WAIT_MAX: Duration = Duration::from_secs(5);

/// Tells Python that the call with this handle has news.
type Continuation = extern "C" fn(handle: u64, poll_code: i8);

static CONTINUATION: OnceLock<Continuation> = OnceLock::new();
static IS_EXITING: AtomicBool = AtomicBool::new(false);
static CALLS_UNDER_WAY: AtomicUsize = AtomicUsize::new(0);

/// Makes a call into the app, unless that is a Python program which has begun to exit.
pub fn unless_exiting<T>(call: impl FnOnce() -> T) -> Option<T> {
    CALLS_UNDER_WAY.fetch_add(1, SeqCst);
    let result = (!IS_EXITING.load(SeqCst)).then(call);
    CALLS_UNDER_WAY.fetch_sub(1, SeqCst);
    result
}

/// Takes Python's continuation, and returns the one to pass to UniFFI in its place.
#[unsafe(no_mangle)]
extern "C" fn kinfold_python_start(continuation: Continuation) -> Continuation {
    extern "C" fn guarded(handle: u64, poll_code: i8) {
        unless_exiting(|| CONTINUATION.get().map(|call| call(handle, poll_code)));
    }
    // A module that is loaded a second time has handles of its own, and goes unguarded.
    if CONTINUATION.set(continuation).is_ok() { guarded } else { continuation }
}

/// Stops further calls into Python, and waits for those under way. The caller must not hold the GIL.
#[unsafe(no_mangle)]
extern "C" fn kinfold_python_exit() {
    IS_EXITING.store(true, SeqCst);
    let start = Instant::now();
    while CALLS_UNDER_WAY.load(SeqCst) > 0 && start.elapsed() < EXIT_WAIT_MAX {
        std::thread::sleep(Duration::from_millis(1));
    }
}
