//! `up --cells` and `fleet run --cells`, as people run them.

use std::path::Path;
use std::process::Command;

use kinfold_fleet::history::{self, Event};

use crate::launcher::processes_in;
use crate::support::{PROGRAM, ROOT, check_history, output};

#[test]
fn a_missing_program_is_named_with_the_way_to_install_it() {
    let dir = tempfile::tempdir().unwrap();
    let failed = kinfold(dir.path(), "up local --cells 1").env("PATH", "").output().unwrap();
    let said = String::from_utf8(failed.stderr).unwrap();
    assert!(said.contains("not found on PATH: postgres") && said.contains("micromamba create"));
    assert!(!failed.status.success() && !dir.path().join("local").exists());
}

#[test]
#[ignore = "needs ./test-service"]
fn up_starts_three_sites_and_down_ends_them() {
    struct Running<'a>(&'a Path);
    impl Drop for Running<'_> {
        fn drop(&mut self) {
            let _ = kinfold(self.0, "down local").output();
        }
    }
    let dir = tempfile::tempdir().unwrap();
    let (_running, run) = (Running(dir.path()), |line| output(&mut kinfold(dir.path(), line)));
    assert!(run("up local --cells 1").contains("three sites with 1 cell and 3 relays"));
    run("--home local/ann put note hello --wait --timeout 240");
    run("down local");
    assert_eq!(processes_in(dir.path()), 0);

    run("up local");
    run("fleet site local/service 1 down");
    run("--home local/ann put other again --wait --timeout 240");
    run("down local --delete");
    assert_eq!(processes_in(dir.path()), 0);
}

#[test]
#[ignore = "needs ./test-service"]
fn a_run_on_a_service_keeps_the_promises_and_counts_every_server() {
    let (dir, script) = (tempfile::tempdir().unwrap(), Path::new(ROOT).join("scripts/sites.jsonl"));
    let mut run = kinfold(dir.path(), "fleet run --cells 1 --relays 3 --dir fleet --history out");
    output(run.arg(&script));
    assert_eq!(processes_in(dir.path()), 0);
    let path = dir.path().join("out");
    assert!(!check_history(&script, &path, &["--slack", "5"]).contains(" acked=0"));
    let counted = history::read(&path).unwrap().filter_map(|entry| match entry.unwrap().event {
        Event::Stats { process, peak_rss_bytes: 1.., cpu_seconds, .. } if cpu_seconds > 0.0 => {
            Some(process)
        }
        _ => None,
    });
    let counted: Vec<_> = counted.collect();
    for server in ["etcd-a", "cell0-a", "cell0-b", "cell0-c", "relay-0", "relay-2", "bucket"] {
        assert!(counted.contains(&server.into()), "{server} is not among {counted:?}");
    }
}

fn kinfold(dir: &Path, line: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    command.current_dir(dir).args(line.split(' '));
    command
}
