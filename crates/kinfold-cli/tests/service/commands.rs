//! `fleet sites`, `fleet run` and `fleet machine` with `--cells`, as people run them.

use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use kinfold_fleet::history::{self, Event};
use kinfold_fleet::ports::Ports;
use kinfold_fleet::report::Run;
use kinfold_fleet::scale::records::{Column, Count, Wait};

use crate::cluster::PATIENCE;
use crate::launcher::processes_in;
use crate::support::{PROGRAM, ROOT, check_history, output};

#[test]
fn a_missing_program_is_named_with_the_way_to_install_it() {
    let dir = tempfile::tempdir().unwrap();
    let failed =
        kinfold(dir.path(), "fleet sites local --bucket").env("PATH", "").output().unwrap();
    let said = String::from_utf8(failed.stderr).unwrap();
    assert!(said.contains("not found on PATH: weed") && said.contains("micromamba create"));
    assert!(!failed.status.success() && !dir.path().join("local").exists());
}

#[test]
#[ignore = "needs ./test-buckets"]
fn a_run_on_a_service_keeps_the_promises_and_counts_every_server() {
    let (dir, script) = (tempfile::tempdir().unwrap(), Path::new(ROOT).join("scripts/sites.jsonl"));
    let mut run = kinfold(dir.path(), "fleet run --cells 1 --bucket --dir fleet --history out");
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
    for server in ["relay-0", "relay-1", "relay-2", "bucket"] {
        assert!(counted.contains(&server.into()), "{server} is not among {counted:?}");
    }
}

#[test]
#[ignore = "needs ./test-buckets"]
fn machines_on_a_service_keep_the_promises_through_a_cold_start_and_a_lost_site() {
    let dir = tempfile::tempdir().unwrap();
    let (mut fleet, _ports) = local_fleet(dir.path());
    output(&mut fleet);
    assert_eq!(processes_in(dir.path()), 0);

    let run = Run::load(&[dir.path().join("out")]).unwrap();
    assert_eq!(run.count(4, Count::CaughtUp), 8 * 5);
    assert!(run.count(5, Count::WakesAudited) > 0);
    assert!(run.phases[&5].0.waits.contains_key(&Wait::PhotoUpload));
    let saved: u64 = (1..=5).map(|phase| run.count(phase, Count::Saved)).sum();
    assert_eq!(run.count(8, Count::FactsAudited) + run.count(8, Count::OrphansAudited), saved);
    assert!(run.count(8, Count::BytesRestored) > 5_000_000);
    for (server, rows) in &run.servers {
        assert!(rows.iter().any(|row| row[Column::DiskBytes as usize] > 0), "{server}");
    }
    // The relays of sites 0 and 1.
    let starts = [(1, 0), (2, 1)].map(|(machine, relay)| {
        let log = dir.path().join(format!("data/{machine}/service/relay-{relay}/log"));
        std::fs::read_to_string(log).unwrap().matches("@127.0.0.1").count()
    });
    assert_eq!(starts, [3, 2]);
}

#[test]
fn a_local_fleet_ends_if_its_service_cannot_start() {
    let dir = tempfile::tempdir().unwrap();
    let (mut fleet, _ports) = local_fleet(dir.path());
    // The first relay finds a file in place of its folder.
    std::fs::create_dir_all(dir.path().join("data")).unwrap();
    std::fs::write(dir.path().join("data/1"), "").unwrap();
    let failed = fleet.output().unwrap();
    let said = String::from_utf8(failed.stderr).unwrap();
    assert!(!failed.status.success() && said.contains("has failed, so the fleet stops"), "{said}");
    // Each server's programs end once they see that their machine has.
    let start = Instant::now();
    while processes_in(dir.path()) > 0 {
        assert!(start.elapsed() < PATIENCE, "a program has outlived its machine");
        std::thread::sleep(Duration::from_millis(100));
    }
}

/// Eight hosts and a service of three relays and one cell, with ten ports for each machine.
fn local_fleet(dir: &Path) -> (Command, Ports) {
    let (root, ports) = (Path::new(ROOT), Ports::claim(120).unwrap());
    let mut fleet = Command::new(root.join("tools/local_fleet.sh"));
    fleet.env("KINFOLD", PROGRAM).arg(root.join("scenarios/machines/service.toml")).arg(dir);
    fleet.args(["8", "3", &ports.first().port().to_string(), "1"]);
    (fleet, ports)
}

fn kinfold(dir: &Path, line: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    command.current_dir(dir).args(line.split(' '));
    command
}
