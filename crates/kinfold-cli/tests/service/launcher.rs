//! The sites leave nothing behind.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};

use crate::support::{PROGRAM, until};

#[test]
fn no_server_outlives_a_launcher_that_is_killed() {
    let dir = tempfile::tempdir().unwrap();
    let mut command = Command::new(PROGRAM);
    command.args(["fleet", "sites", "service"]).current_dir(&dir);
    command.arg("--until-stdin-ends").stdin(Stdio::piped());
    let mut launcher = command.stdout(Stdio::piped()).spawn().unwrap();
    BufReader::new(launcher.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    assert!(processes_in(dir.path()) > 6);
    launcher.kill().unwrap();
    launcher.wait().unwrap();
    until("the last process to end", || (processes_in(dir.path()) == 0).then_some(()));
}

/// How many processes work in `dir` or below it.
pub fn processes_in(dir: &Path) -> usize {
    let processes = std::fs::read_dir("/proc").unwrap().flatten();
    processes
        .flat_map(|it| it.path().join("cwd").read_link())
        .filter(|it| it.starts_with(dir))
        .count()
}
