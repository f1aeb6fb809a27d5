//! A fleet of many machines, with each machine as a thread of this process.

use std::fs;
use std::net::Ipv4Addr;
use std::path::Path;

use kinfold_fleet::ports::Ports;
use kinfold_fleet::report::{self, Run};
use kinfold_fleet::scale::records::Count;
use kinfold_fleet::scale::{self, Options};

const HOSTS: usize = 8;

const SIZES: &str = r#"
identities = 6
band = 6
full_megabytes = 1
tick_s = 1
lead_s = 1
patience_s = 300
"#;

const STORM: &str = r#"
[[phase]]
kind = "backlog"
identities = 6
batches = 2
batch_facts = 3
[[phase]]
kind = "storm"
seconds = 1
linger_s = 0
"#;

const RESTORE: &str = r#"
[[phase]]
kind = "drain"
seconds = 300
[[phase]]
kind = "restore"
identities = 1
seconds = 300
[[phase]]
kind = "audit"
"#;

#[test]
fn a_storm_is_audited_after_every_machine_has_restarted() -> anyhow::Result<()> {
    let folder = tempfile::tempdir()?;
    let folder = folder.path();
    let _ports = list(folder, 1 + HOSTS)?;
    run(folder, &format!("{SIZES}{STORM}"), 1, 0..=HOSTS, None)?;
    run(folder, &format!("{SIZES}{STORM}{RESTORE}"), 1, 0..=HOSTS, None)?;

    let folders = vec![folder.join("out")];
    let run = Run::load(&folders)?;
    let facts = HOSTS as u64 * 6 * 2 * 3;
    assert_eq!(run.count(1, Count::Acknowledged), facts);
    assert_eq!(run.count(2, Count::CaughtUp), HOSTS as u64 * 5);
    // A backlog whose upload failed counts as empty, and the storm would then check nothing.
    assert!(!run.troubles.keys().any(|it| it.contains("uploading")), "{:?}", run.troubles);
    assert_eq!(run.count(5, Count::FactsAudited), facts);
    assert_eq!(run.count(5, Count::IdentitiesRestored), HOSTS as u64 + 2);
    assert_eq!(run.count(5, Count::FactsRestored), (HOSTS as u64 + 2) * 2 * 3);

    let html = folder.join("report.html");
    report::run(report::Options { folders, html: html.clone(), samples: Some(folder.into()) })?;
    assert!(fs::read_to_string(html)?.contains("The storm"));
    assert!(fs::read_to_string(folder.join("h0-0.history.jsonl"))?.contains("\"done\""));
    Ok(())
}

#[test]
fn the_devices_of_recovered_owners_learn_what_became_of_each_save() -> anyhow::Result<()> {
    let folder = tempfile::tempdir()?;
    let folder = folder.path();
    let _ports = list(folder, 1 + HOSTS)?;
    let storm = STORM.replace("linger_s = 0", "linger_s = 3\nrivals = 2e6");
    run(folder, &format!("{SIZES}{storm}{RESTORE}"), 1, 0..=HOSTS, None)?;

    let run = Run::load(&[folder.join("out")])?;
    assert!(run.count(5, Count::RivalriesAudited) > 0);
    let ended = run.count(5, Count::FactsAudited) + run.count(5, Count::OrphansAudited);
    assert_eq!(ended, HOSTS as u64 * 6 * 2 * 3);
    Ok(())
}

#[test]
fn a_save_that_a_drain_left_pending_fails_the_audit() -> anyhow::Result<()> {
    let folder = tempfile::tempdir()?;
    let folder = folder.path();
    let _ports = list(folder, 1 + HOSTS)?;
    let fill = format!("{SIZES}[[phase]]\nkind = 'fill'\n");
    run(folder, &fill, 1, 0..=HOSTS, None)?;
    assert!(run(folder, &format!("{fill}{RESTORE}"), 1, 0..=HOSTS, Some(4)).is_err());

    let run = Run::load(&[folder.join("out")])?;
    assert_eq!(run.count(4, Count::SavesPending), 1);
    assert!(run.violations.keys().any(|it| it.ends_with("is pending after a drain")));
    Ok(())
}

#[test]
fn with_no_relays_and_a_phase_skipped_saves_are_acknowledged_and_restored() -> anyhow::Result<()> {
    let folder = tempfile::tempdir()?;
    let folder = folder.path();
    let _ports = list(folder, HOSTS)?;
    let endless = "[[phase]]\nkind = 'load'\nseconds = 100000\nspeed = 1\n";
    let scenario = format!("{SIZES}{endless}[[phase]]\nkind = 'fill'\n{RESTORE}");
    run(folder, &scenario, 0, 0..HOSTS, Some(2))?;

    let run = Run::load(&[folder.join("out")])?;
    assert!(!run.phases.contains_key(&1));
    assert_eq!(run.count(5, Count::FactsAudited), 1);
    assert_eq!(run.count(5, Count::BytesRestored), 1_000_000);
    Ok(())
}

#[test]
fn machines_that_never_start_are_left_out() -> anyhow::Result<()> {
    let folder = tempfile::tempdir()?;
    let folder = folder.path();
    let _ports = list(folder, 2 + HOSTS + 1)?;
    let scenario = SIZES.replace("patience_s = 300", "patience_s = 10");
    run(folder, &scenario, 2, (0..=2 + HOSTS).filter(|index| ![1, 5].contains(index)), None)?;

    let run = Run::load(&[folder.join("out")])?;
    assert_eq!((run.relays, run.machines, run.absent), (1, 1 + HOSTS, 2));
    assert_eq!(run.identities(), HOSTS as f64 * 6.0);
    Ok(())
}

/// Gives each machine three ports.
fn list(folder: &Path, machines: usize) -> anyhow::Result<Ports> {
    let ports = Ports::claim((3 * machines).try_into()?)?;
    let addresses = ports.addresses().step_by(3).map(|address| format!("{address}\r\n"));
    fs::write(folder.join("addresses"), addresses.collect::<String>())?;
    Ok(ports)
}

fn run(
    folder: &Path,
    scenario: &str,
    relays: usize,
    machines: impl Iterator<Item = usize>,
    skip_to: Option<usize>,
) -> anyhow::Result<()> {
    fs::write(folder.join("scenario.toml"), scenario)?;
    let start = |index: usize| {
        let options = Options {
            key_file: None,
            scenario: folder.join("scenario.toml"),
            addresses: folder.join("addresses"),
            index,
            data: folder.join(format!("data/{index}")),
            out: folder.join(format!("out/{index}")),
            relays: Some(relays),
            cells: None,
            listen: Ipv4Addr::LOCALHOST.into(),
            skip_to,
        };
        move || scale::run(options)
    };
    let (sender, results) = std::sync::mpsc::channel();
    for machine in machines.map(start) {
        let sender = sender.clone();
        std::thread::spawn(move || sender.send(machine()));
    }
    drop(sender);
    results.into_iter().collect()
}
