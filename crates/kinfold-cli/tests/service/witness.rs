//! An owner whose two devices hold the service to its word. Her guardians sleep, so nothing that
//! the service loses can come back from them.

use std::path::Path;

use kinfold::{Contact, JournalId};
use kinfold_cli::Kind;
use kinfold_cli::cluster::{Cluster, Lifetime, OWNER};
use serde_json::Value;

use crate::support::{PROGRAM, Rig, until};

/// Her other device, which only reads.
pub const READER: &str = "tablet";
pub const PHOTO_BYTES: u64 = 1 << 20;

pub struct Witness {
    pub phones: Cluster,
    service: Contact,
    /// What the service has confirmed, and the reader has yet to find.
    confirmed: Vec<(&'static str, Vec<u8>)>,
}

impl Witness {
    pub fn found(dir: &Path, service: Contact) -> Self {
        let mut phones = Cluster::open(Path::new(PROGRAM), dir, Lifetime::Attached).unwrap();
        phones.use_service(&service);
        phones.found(0, &[READER]).unwrap();
        phones.run(OWNER, &["put", "note", "first", "--wait"]).unwrap();
        phones.until(READER, &["get", "note"], |_| true).unwrap();
        phones.kill_all().unwrap();
        Self { phones, service, confirmed: Vec::new() }
    }

    /// One whose phones reach only these sites.
    pub fn through(rig: &Rig, sites: &[usize]) -> Self {
        Self::found(&rig.dir.path().join("witness"), rig.contact_through(sites).unwrap())
    }

    pub fn journal(&self) -> JournalId {
        self.phones.run(OWNER, &["pass"]).unwrap()["journal"].as_str().unwrap().parse().unwrap()
    }

    /// From now on her reader reaches only this site.
    pub fn dial_only(&self, rig: &Rig, site: usize) {
        let file = self.phones.home(READER).join("phone.toml");
        let (settings, contact) =
            (std::fs::read_to_string(&file).unwrap(), self.service.to_string());
        assert!(settings.contains(&contact));
        let only = rig.contact_through(&[site]).unwrap().to_string();
        std::fs::write(file, settings.replace(&contact, &only)).unwrap();
    }

    /// Neither a phone with a new save nor one with nothing to send may catch up.
    pub fn assert_busy(&self) {
        self.phones.run(OWNER, &["put", "unconfirmed", "value"]).unwrap();
        std::thread::scope(|scope| {
            for phone in [OWNER, READER] {
                scope.spawn(move || assert_eq!(self.wake(phone)["caught_up"], false, "{phone}"));
            }
        });
    }

    /// Saves new bytes, and wakes until the service has confirmed them. Returns the bytes sent.
    pub fn upload(&mut self, key: &'static str, bytes: u64) -> u64 {
        let (mut value, file) = (vec![0; bytes as usize], self.phones.home("value"));
        fastrand::fill(&mut value);
        std::fs::write(&file, &value).unwrap();
        self.phones.run(OWNER, &["put", key, "--file", file.to_str().unwrap()]).unwrap();
        self.confirmed.push((key, value));
        self.catch_up(OWNER)
    }

    /// The first time that the reader is told "caught up", it must have all that was confirmed.
    pub fn find_uploads(&mut self) {
        self.catch_up(READER);
        for (key, value) in self.confirmed.drain(..) {
            let found = self.phones.command(READER).args(["get", key]).output().unwrap();
            let said = String::from_utf8_lossy(&found.stderr);
            assert!(found.stdout == value, "caught up without the last {key}: {said}");
        }
    }

    /// Wakes until it has caught up. Returns the bytes that all those wakes sent.
    pub fn catch_up(&self, phone: &str) -> u64 {
        let mut sent_bytes = 0;
        until(&format!("{phone} to catch up"), || {
            let wake = self.wake(phone);
            sent_bytes += wake["traffic"]["sent_bytes"].as_u64().unwrap();
            (wake["caught_up"] == true).then_some(sent_bytes)
        })
    }

    /// The report of one wake. If it does not catch up, it must say `busy`.
    pub fn wake(&self, phone: &str) -> Value {
        let wake = self.phones.command(phone).args(["--json", "sync", "--at-most=10s"]).output();
        let wake = wake.unwrap();
        assert!(wake.status.success() || wake.status.code() == Some(Kind::Busy as i32), "{wake:?}");
        serde_json::from_slice(&wake.stdout).unwrap()
    }
}
