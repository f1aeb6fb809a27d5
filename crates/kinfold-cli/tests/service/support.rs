//! A throwaway service.

use std::ops::Deref;
use std::path::Path;
use std::process::{Command, Output};
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use kinfold_fleet::sites::{Plan, Server, Service};
use tempfile::TempDir;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_kinfold");
/// The top of the repository.
pub const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
/// How long a step may take before it counts as stuck. It is far more than any target.
pub const PATIENCE: Duration = Duration::from_secs(240);
/// The lines of each server's log that a failed test shows.
const LOG_LINES: usize = 15;

pub struct Rig {
    service: Service,
    /// For the test's own files too. The service's are in `service` there.
    pub dir: TempDir,
}

impl Rig {
    pub fn start(plan: Plan) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let service = Service::start(Path::new(PROGRAM), &dir.path().join("service"), plan);
        Self { service: service.unwrap(), dir }
    }

    /// The sum of a relay's samples whose names begin with `kinfold_` and `name`.
    pub fn metric(&self, relay: usize, name: &str) -> u64 {
        let (all, name) = (self.ask_relay(relay, "metrics").unwrap(), format!("kinfold_{name}"));
        let samples = all.lines().filter(|line| line.starts_with(&name));
        samples.map(|it| it.rsplit_once(' ').unwrap().1.parse::<u64>().unwrap()).sum()
    }

    /// The same over all relays.
    pub fn total(&self, name: &str) -> u64 {
        let relays = self.servers(|it| matches!(it, Server::Relay(_)));
        (0..relays.len()).map(|relay| self.metric(relay, name)).sum()
    }
}

impl Deref for Rig {
    type Target = Service;

    fn deref(&self) -> &Service {
        &self.service
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for server in self.servers(|_| true) {
                let log = std::fs::read_to_string(self.folder(server).join("log"));
                let lines: Vec<_> = log.iter().flat_map(|log| log.lines()).collect();
                for line in &lines[lines.len().saturating_sub(LOG_LINES)..] {
                    eprintln!("{server}: {line:.240}");
                }
            }
        }
        if std::env::var_os("KINFOLD_KEEP").is_some() {
            eprintln!("kept {:?}", self.dir.path());
            self.dir.disable_cleanup(true);
        }
    }
}

/// A thread that repeats a step, with a pause before each, until this is stopped or dropped.
pub struct Repeater(Sender<()>, JoinHandle<()>);

impl Repeater {
    pub fn start(pause: Duration, mut step: impl FnMut() + Send + 'static) -> Self {
        let (alive, watch) = channel();
        let repeat = move || {
            while watch.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
                step();
            }
        };
        Self(alive, std::thread::spawn(repeat))
    }

    /// Waits for the last step, and fails if any did.
    pub fn stop(self) {
        drop(self.0);
        self.1.join().unwrap();
    }
}

/// Runs `command`, which must succeed, and returns what it printed.
#[track_caller]
pub fn output(command: &mut Command) -> String {
    let Output { status, stdout, stderr } = command.output().unwrap();
    let [stdout, stderr] = [stdout, stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert!(status.success(), "{command:?} failed:\n{stdout}{stderr}");
    stdout
}

/// Has `tools/check_history.py` judge a history, and returns its figures.
pub fn check_history(script: &Path, history: &Path, options: &[&str]) -> String {
    let checker = Path::new(ROOT).join("tools/check_history.py");
    output(Command::new("python3").args([&checker, script, history]).args(options))
}

/// Tries `step` until it gives something.
#[track_caller]
pub fn until<T>(what: &str, mut step: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(found) = step() {
            if start.elapsed().as_secs() > 1 {
                eprintln!("{:5.1} s for {what}", start.elapsed().as_secs_f64());
            }
            return found;
        }
        assert!(start.elapsed() < PATIENCE, "waited in vain for {what}");
        std::thread::sleep(Duration::from_millis(250));
    }
}
