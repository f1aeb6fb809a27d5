//! Holding back Ctrl-C, `SIGTERM` and `SIGHUP` for a step that would leave something behind.

use std::io::Read;
use std::process::{Command, Output, Stdio};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::sync::{Arc, LazyLock};
use std::time::Duration;
use std::{fs, io, thread};

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::{flag, low_level};

use crate::failure::{Kind, Result};

const CHECK_EVERY: Duration = Duration::from_millis(100);

static SIGNALS: LazyLock<io::Result<Signals>> = LazyLock::new(Signals::watch);

struct Signals {
    /// Whether a signal ends the process at once.
    ends: Arc<AtomicBool>,
    /// The last that came, or 0.
    came: Arc<AtomicUsize>,
}

/// Runs `step` to its end. If a signal came meanwhile, the command then fails, or the signal ends it.
pub fn hold_back<T>(step: impl FnOnce() -> Result<T>) -> Result<T> {
    let signals = SIGNALS.as_ref().map_err(|error| io::Error::from(error.kind()))?;
    let is_outermost = signals.ends.swap(false, SeqCst);
    let result = step();
    if is_outermost {
        signals.ends.store(true, SeqCst);
        if let (Ok(_), signal @ 1..) = (&result, signals.came.load(SeqCst)) {
            low_level::emulate_default_handler(signal as i32)?;
        }
    }
    result
}

/// Within [`hold_back`]: fails if a signal waits for the step to end.
pub fn check() -> Result<()> {
    match SIGNALS.as_ref().is_ok_and(|signals| signals.came.load(SeqCst) != 0) {
        true => Err(Kind::Failed.because("stopped")),
        false => Ok(()),
    }
}

/// Like [`Command::output`], but kills the command once a signal waits. Ctrl-C itself misses one
/// that is just being started.
pub fn output(command: &mut Command) -> io::Result<Output> {
    let mut child =
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    let (open, closed) = channel::<()>();
    let read = |mut pipe: Box<dyn Read + Send>| {
        let open = open.clone();
        thread::spawn(move || {
            let (_open, mut bytes) = (open, Vec::new());
            pipe.read_to_end(&mut bytes).map(|_| bytes)
        })
    };
    let stdout = read(Box::new(child.stdout.take().expect("it is piped")));
    let stderr = read(Box::new(child.stderr.take().expect("it is piped")));
    drop(open);
    while closed.recv_timeout(CHECK_EVERY) == Err(RecvTimeoutError::Timeout) {
        check().or_else(|_| child.kill())?;
    }
    let [stdout, stderr] = [stdout, stderr].map(|it| it.join().expect("a read does not panic"));
    Ok(Output { status: child.wait()?, stdout: stdout?, stderr: stderr? })
}

impl Signals {
    fn watch() -> io::Result<Self> {
        let signals = Self { ends: Arc::new(true.into()), came: Arc::default() };
        // One that is ignored, as under `nohup`, stays so.
        let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
        let ignored = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
        let ignored =
            ignored.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok()).unwrap_or(0);
        for signal in
            [SIGHUP, SIGINT, SIGTERM].into_iter().filter(|it| ignored >> (it - 1) & 1 == 0)
        {
            flag::register_usize(signal, signals.came.clone(), signal as usize)?;
            flag::register_conditional_default(signal, signals.ends.clone())?;
        }
        Ok(signals)
    }
}
