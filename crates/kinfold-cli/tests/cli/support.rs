//! A throwaway cluster, and shorthand for the steps that many tests take.

use std::io::Write;
use std::ops::{Deref, DerefMut};
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};

use kinfold_cli::Kind;
use kinfold_cli::cluster::{Cluster, Lifetime, OWNER, compare_folders, write_sample};
use serde_json::Value;
use tempfile::TempDir;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_kinfold");

pub struct World {
    cluster: Cluster,
    pub dir: TempDir,
}

impl World {
    pub fn empty() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let cluster = Cluster::open(Path::new(PROGRAM), dir.path(), Lifetime::Attached).unwrap();
        Self { cluster, dir }
    }

    /// The owner with a draft identity, and nothing running.
    pub fn draft() -> Self {
        let world = Self::empty();
        world.add_phone(OWNER).unwrap();
        world.ok(OWNER, &["create"]);
        world
    }

    /// The owner, five guardians and `relays` relays, all running.
    pub fn founded(relays: usize) -> Self {
        let mut world = Self::empty();
        world.found(relays, &[]).unwrap();
        world
    }

    #[track_caller]
    pub fn ok(&self, name: &str, arguments: &[&str]) -> Value {
        self.run(name, arguments).unwrap()
    }

    /// Runs a command that must fail as `kind`, and returns its message.
    #[track_caller]
    pub fn fails(&self, kind: Kind, name: &str, arguments: &[&str]) -> String {
        let failure = self.run(name, arguments).unwrap_err();
        assert_eq!(failure.kind, kind, "{failure}");
        failure.message
    }

    /// Runs a command without `--json`.
    pub fn plain(&self, name: &str, arguments: &[&str], input: &[u8]) -> Output {
        let mut command = self.command(name);
        command.args(arguments).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = command.spawn().unwrap();
        child.stdin.take().unwrap().write_all(input).unwrap();
        child.wait_with_output().unwrap()
    }

    #[track_caller]
    pub fn value(&self, name: &str, key: &str) -> Vec<u8> {
        let output = self.plain(name, &["get", key], b"");
        assert!(output.status.success(), "{output:?}");
        output.stdout
    }

    pub fn start_each(&mut self, names: &[&str]) {
        names.iter().for_each(|name| self.start(name).unwrap());
    }

    pub fn kill_each(&mut self, names: &[&str]) {
        names.iter().for_each(|name| self.kill(name).unwrap());
    }

    /// Saves a sample folder until it is acknowledged, and returns its path.
    pub fn save_sample(&self) -> PathBuf {
        let sample = self.home("sample");
        write_sample(&sample).unwrap();
        assert_eq!(self.ok(OWNER, &["import", str(&sample), "--wait"])["state"], "acknowledged");
        sample
    }

    #[track_caller]
    pub fn assert_exports(&self, device: &str, original: &Path) {
        let copy = tempfile::tempdir().unwrap();
        self.ok(device, &["export", "--settled", str(copy.path())]);
        compare_folders(original, copy.path(), &self.home(device)).unwrap();
    }
}

impl Deref for World {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl DerefMut for World {
    fn deref_mut(&mut self) -> &mut Cluster {
        &mut self.cluster
    }
}

pub fn str(path: &Path) -> &str {
    path.to_str().unwrap()
}

/// Runs `command`, which must succeed, and returns what it printed.
#[track_caller]
pub fn succeed(command: &mut Command) -> String {
    let Output { status, stdout, stderr } = command.output().unwrap();
    let (stdout, stderr) = (String::from_utf8_lossy(&stdout), String::from_utf8_lossy(&stderr));
    assert!(status.success(), "{command:?} gave {status}\n{stdout}\n{stderr}");
    // Shown only if the test fails later.
    eprint!("{stderr}");
    stdout.into_owned()
}

/// Copies a folder the way people do, with `cp -a`.
pub fn copy(from: &Path, to: &Path) {
    succeed(Command::new("cp").arg("-a").arg(from).arg(to));
}

/// The seat of `name` in a status or a listing.
pub fn member<'a>(status: &'a Value, name: &str) -> &'a Value {
    let found = status["members"].as_array().unwrap().iter().find(|one| one["name"] == name);
    found.unwrap_or(&Value::Null)
}
