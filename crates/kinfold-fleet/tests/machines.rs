//! A fleet of many machines, with each machine as a thread of this process.

use std::fs;
use std::net::{Ipv4Addr, TcpListener};
use std::path::Path;

use kinfold_fleet::report::{self, Run};
use kinfold_fleet::scale::records::Count;
use kinfold_fleet::scale::{self, Options};

const HOSTS: usize = 8;
const RELAYS: usize = 1;

const STORM: &str = r#"
identities = 6
band = 6
full_megabytes = 1
tick_s = 1
lead_s = 1
patience_s = 300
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
    // Below the ports that the kernel hands out, so that no outgoing connection takes one.
    let free = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
    let ports = (12_000..16_000).step_by(2).filter(|&port| free(port) && free(port + 1));
    let addresses = ports.take(RELAYS + HOSTS).map(|port| format!("127.0.0.1:{port}\r\n"));
    fs::write(folder.join("addresses"), addresses.collect::<String>())?;
    run_all(folder, STORM)?;
    run_all(folder, &format!("{STORM}{RESTORE}"))?;

    let folders = vec![folder.join("out")];
    let run = Run::load(&folders)?;
    let facts = HOSTS as u64 * 6 * 2 * 3;
    assert_eq!(run.count(1, Count::Acknowledged), facts);
    assert_eq!(run.count(2, Count::CaughtUp), HOSTS as u64 * 5);
    assert_eq!(run.count(5, Count::FactsAudited), facts);
    assert_eq!(run.count(5, Count::IdentitiesRestored), HOSTS as u64 + 2);
    assert_eq!(run.count(5, Count::FactsRestored), (HOSTS as u64 + 2) * 2 * 3);

    let html = folder.join("report.html");
    report::run(report::Options { folders, html: html.clone(), samples: Some(folder.into()) })?;
    assert!(fs::read_to_string(html)?.contains("The storm"));
    assert!(fs::read_to_string(folder.join("h0-0.history.jsonl"))?.contains("\"done\""));
    Ok(())
}

fn run_all(folder: &Path, scenario: &str) -> anyhow::Result<()> {
    fs::write(folder.join("scenario.toml"), scenario)?;
    let start = |index: usize| {
        let options = Options {
            scenario: folder.join("scenario.toml"),
            addresses: folder.join("addresses"),
            index,
            data: folder.join(format!("data/{index}")),
            out: folder.join(format!("out/{index}")),
            relays: Some(RELAYS),
            listen: Ipv4Addr::LOCALHOST.into(),
        };
        move || scale::run(options)
    };
    let (sender, results) = std::sync::mpsc::channel();
    for machine in (0..RELAYS + HOSTS).map(start) {
        let sender = sender.clone();
        std::thread::spawn(move || sender.send(machine()));
    }
    drop(sender);
    results.into_iter().collect()
}
