//! The sites fail as the other tests suppose, and leave nothing behind.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};

use kinfold_fleet::sites::{Plan, State};

use crate::support::{PROGRAM, Rig, until};

#[test]
#[ignore = "needs ./test-service"]
fn a_primary_that_is_cut_off_is_replaced_and_an_empty_site_refills() {
    let rig = Rig::start(Plan { bucket: false, ..Plan::new(1, 0) });
    rig.sql(0, "CREATE TABLE kept AS SELECT 7 AS value").unwrap();
    let old = rig.primary(0).unwrap();
    rig.set_site(old, State::Cut).unwrap();
    until("a write on a new primary", || rig.sql(0, "UPDATE kept SET value = 8").ok());
    rig.empty_site(old).unwrap();
    rig.await_copies(0).unwrap();
    assert_eq!(rig.sql(0, "SELECT value FROM kept").unwrap(), "8");
}

#[test]
fn no_server_outlives_a_launcher_that_is_killed() {
    let dir = tempfile::tempdir().unwrap();
    let mut command = Command::new(PROGRAM);
    command.args(["fleet", "sites", "--twins", "service"]).current_dir(&dir);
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
