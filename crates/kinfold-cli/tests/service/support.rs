//! A throwaway service.

use std::ops::Deref;
use std::path::Path;
use std::time::{Duration, Instant};

use kinfold_fleet::sites::{Plan, Service};
use tempfile::TempDir;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_kinfold");
/// How long a step may take before it counts as stuck. It is far more than any target.
const PATIENCE: Duration = Duration::from_secs(240);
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
            eprintln!("KINFOLD_KEEP=1 keeps {:?}", self.dir.path());
            self.dir.disable_cleanup(std::env::var_os("KINFOLD_KEEP").is_some());
        }
    }
}

/// Tries `step` until it gives something.
#[track_caller]
pub fn until<T>(what: &str, mut step: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(found) = step() {
            eprintln!("{:5.1} s for {what}", start.elapsed().as_secs_f64());
            return found;
        }
        assert!(start.elapsed() < PATIENCE, "waited in vain for {what}");
        std::thread::sleep(Duration::from_millis(250));
    }
}
