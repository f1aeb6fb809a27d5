//! A guardian as a process of its own, so that its memory can be measured.

use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Instant;
use std::{env, fs, io};

use kinfold::{Contact, Phone, PhoneOptions};
use serde::{Deserialize, Serialize};

use crate::wake;

pub const COMMAND: &str = "guardian-process";

/// What one run of the process cost.
#[derive(Serialize, Deserialize)]
pub struct Usage {
    pub open_us: u128,
    /// The first wake, until it was idle.
    pub wake_us: u128,
    /// Both ways, handshake included.
    pub wake_bytes: u64,
    pub facts_stored: u64,
    /// The most that was ever resident, the program's own code included.
    pub resident_kib: u64,
    /// The same without the pages of the program's files, which the kernel can drop.
    pub data_kib: u64,
}

pub struct Process(Child);

impl Process {
    /// Starts a guardian that makes one wake, and then stays online if `stays`.
    pub fn start(home: &Path, relay: &Contact, stays: bool) -> Self {
        let mut command = Command::new(env::current_exe().unwrap());
        command.arg(COMMAND).arg(home).arg(relay.to_string()).stdout(Stdio::piped());
        Self(command.stdin(if stays { Stdio::piped() } else { Stdio::null() }).spawn().unwrap())
    }

    pub fn finish(self) -> Usage {
        let output = self.0.wait_with_output().unwrap();
        assert!(output.status.success());
        serde_json::from_slice(&output.stdout).unwrap()
    }
}

/// The process itself. It is online until its input ends.
pub async fn run(home: &str, relay: &str) {
    let mut options = PhoneOptions::new(home);
    (options.config.relays, options.online) = (vec![relay.parse().unwrap()], false);
    let start = Instant::now();
    let phone = Phone::open(options).await.unwrap();
    let open_us = start.elapsed().as_micros();
    let start = Instant::now();
    phone.connect().await.unwrap();
    wake(&phone).await;
    let (wake_us, traffic) = (start.elapsed().as_micros(), phone.traffic());
    tokio::task::spawn_blocking(|| io::copy(&mut io::stdin(), &mut io::sink()))
        .await
        .unwrap()
        .unwrap();
    wake(&phone).await;
    let facts_stored = phone.counters().await.unwrap().facts_stored;
    phone.close().await.unwrap();
    let wake_bytes = traffic.sent_bytes + traffic.received_bytes;
    let resident_kib = status_kib("VmHWM:");
    let data_kib = resident_kib - status_kib("RssFile:");
    let usage = Usage { open_us, wake_us, wake_bytes, facts_stored, resident_kib, data_kib };
    println!("{}", serde_json::to_string(&usage).unwrap());
}

fn status_kib(name: &str) -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let size = status.lines().find_map(|line| line.strip_prefix(name)).unwrap();
    size.trim_end_matches("kB").trim().parse().unwrap()
}
