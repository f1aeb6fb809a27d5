//! `service import`, of what the programs of earlier releases have written. Never change a fixture: add one with `./make`.
//!
//! | In `KIND-VERSION.tar.xz` | Is |
//! | --- | --- |
//! | `ann`, `bo` to `flo` | An owner and her guardians. She has a photo in the bucket, and a note that no guardian has yet. Bo has a push token. |
//! | `tablet` | Her removed device |
//! | `gus`, `ida`, `hal` | Owners: one with a pass whose mailbox has a gap, one whose mailbox has an older generation, and a banned one |
//! | `backup`, `earlier-backup`, `bucket`, `service.key` | A service of two cells on PostgreSQL |
//! | `cell0.txt`, `cell1.csv` | What `psql` printed of its generations, which no import needs |
//! | `relay-0` to `relay-2`, `trimming` | Or three separate relays, and the name of one that has let go of ann's older facts |

mod backups;
mod relays;

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use kinfold::cells::{Description, LocalRelay};
use kinfold_cli::cluster::{Cluster, DESCRIPTION, Lifetime, text};
use kinfold_cli::{Failure, Kind};
use kinfold_fleet::ports::Ports;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::releases::install;
use crate::support::{PROGRAM, succeed};

const GUARDIANS: [&str; 5] = ["bo", "cy", "di", "ed", "flo"];

/// A fixture, and empty cells at which its phones' addresses point.
struct Migration {
    phones: Cluster,
    cells: Cluster,
    contacts: Vec<String>,
    old: TempDir,
}

impl Migration {
    fn start(fixture: &str, cells: usize) -> Self {
        let old = tempfile::tempdir().unwrap();
        let fixture = format!("{}/tests/cli/imports/{fixture}.tar.xz", env!("CARGO_MANIFEST_DIR"));
        succeed(Command::new("tar").args(["-xJf", &fixture]).current_dir(&old));
        (0..3).for_each(|it| make_original(&old.path().join(format!("relay-{it}"))));
        let open = |dir: &Path| Cluster::open(Path::new(PROGRAM), dir, Lifetime::Attached).unwrap();
        let (phones, mut relays) = (open(old.path()), open(&old.path().join("cells")));

        let port = || Ports::claim_for_good().unwrap();
        let ports = Vec::from_iter((0..3 * cells).map(|_| {
            let (listen, address) = (port(), port());
            LocalRelay { listen, metrics: None, relays_listen: address, address }
        }));
        let (address, mut description) =
            (ports[0].listen.to_string(), Description::local(cells, ports));
        let keys = (0..3).map(|it| phones.home(&format!("relay-{it}/relay.key")));
        let mut settings = json!({
            "old_key_files": Vec::from_iter(keys.filter(|it| it.exists())),
            "bucket": { "folder": phones.home("bucket") },
            "urgent_mail": { "command": ["true"] },
        });
        if let Ok(operator) = fs::read_to_string(phones.home("operator")) {
            settings["operator"] = operator.trim().into();
        }
        description.settings = serde_json::from_value(settings).unwrap();
        description.save(&relays.home(DESCRIPTION)).unwrap();
        fs::create_dir_all(phones.home("bucket")).unwrap();
        fs::rename(phones.home("service.key"), relays.home("service.key")).ok();
        description.init(&relays.home("")).unwrap();
        relays.relays().iter().for_each(|name| relays.start(name).unwrap());

        let homes = fs::read_dir(&old).unwrap().map(|it| it.unwrap().path());
        homes.filter(|it| it.join("phone.toml").exists()).for_each(|it| install(&it, &address));
        let settings: toml::Table = kinfold::read_toml(&phones.home("bo/phone.toml")).unwrap();
        let contacts = settings["relays"].clone().try_into().unwrap();
        let migration = Self { phones, cells: relays, contacts, old };
        migration.await_whole();
        migration
    }

    fn config(&self) -> String {
        format!("--config={}", self.cells.home(DESCRIPTION).display())
    }

    fn path(&self, name: &str) -> String {
        self.old.path().join(name).display().to_string()
    }

    fn await_whole(&self) -> Value {
        let is_whole =
            |it: &Value| it["cells"].as_object().unwrap().values().all(|it| it == "whole");
        self.cells.until("", &["service", "status", &self.config()], is_whole).unwrap()
    }

    /// A word that is no option names a file of the fixture.
    fn import_words(&self, line: &str) -> Vec<String> {
        let word = |it: &str| if it.starts_with("--") { it.into() } else { self.path(it) };
        let start = ["service".into(), "import".into(), self.config()];
        start.into_iter().chain(line.split(' ').map(word)).collect()
    }

    /// Whatever comes of it, the files that it reads stay as they were, but for the bar.
    fn import(&self, line: &str) -> Result<Value, Failure> {
        let words = self.import_words(line);
        let is_bar = |path: &Path| path.iter().any(|it| it == "origin.new");
        let read =
            || Vec::from_iter(files(words[3].as_ref()).into_iter().filter(|it| !is_bar(&it.0)));
        let before = read();
        let result = self.cells.run("", &Vec::from_iter(words.iter().map(String::as_str)));
        assert!(read() == before);
        result
    }

    #[track_caller]
    fn assert_refused(&self, line: &str, kind: Kind, cause: &str) {
        let failure = self.import(line).unwrap_err();
        assert!(failure.kind == kind && failure.message.contains(cause), "{failure:?}");
    }

    /// Returns the bytes that the phone has sent.
    fn sync(&self, phone: &str) -> Result<u64, Failure> {
        Ok(self.phones.run(phone, &["sync"])?["traffic"]["sent_bytes"].as_u64().unwrap())
    }

    #[track_caller]
    fn assert_out_of_date(&self, phone: &str) {
        let why = self.sync(phone).unwrap_err().message;
        assert!(why.contains("is out of date"), "{why}");
    }

    /// No wake succeeds before the third guardian's, and none uploads what the import has brought.
    #[track_caller]
    fn assert_needs_a_quorum(&self) {
        for phone in ["bo", "cy", "di"] {
            let said = self.phones.command(phone).args(["sync", "--json"]).output().unwrap();
            let wake: Value = serde_json::from_slice(&said.stdout).unwrap();
            assert_eq!(said.status.success(), phone == "di", "{wake}");
            assert!(wake["traffic"]["sent_bytes"].as_u64().unwrap() < 20_000, "{wake}");
        }
        self.assert_ann_is_current();
    }

    /// The guardians wake before ann, who alone could upload her note again.
    #[track_caller]
    fn assert_ann_is_current(&self) {
        for phone in ["bo", "cy", "di", "ann"] {
            assert!(self.sync(phone).unwrap() < 20_000, "{phone} has uploaded the photo");
        }
        let note = self.phones.run("ann", &["get", "note"]).unwrap();
        assert_eq!(note["version"]["state"], "acknowledged");
    }

    /// Call it before bo wakes, and gives it again.
    #[track_caller]
    fn assert_has_bos_token(&self) {
        self.cells
            .run("", &["service", "backup", &self.path("new-backup"), &self.config()])
            .unwrap();
        let held = fs::read(self.path("new-backup")).unwrap();
        assert!(held.windows(32).any(|it| it == [0xb0; 32] || it == b"b0".repeat(16)));
    }

    /// Gaps stay, and neither a banned owner nor a removed device gets in.
    #[track_caller]
    fn assert_the_others_stay_out(&self) {
        ["gus", "ida"].into_iter().for_each(|phone| self.assert_out_of_date(phone));
        let why = self.sync("hal").unwrap_err().message;
        assert!(why.contains("pass") || why.contains("ban"), "{why}");
        self.sync("tablet").ok();
        self.phones.run("tablet", &["get", "note"]).unwrap_err();
    }

    /// A new phone recovers ann with her photo. Returns the most that a guardian has sent in one wake.
    fn recovers_the_photo(&self) -> u64 {
        let relays = self.contacts.iter().map(|it| format!("--relay={it}"));
        succeed(self.phones.command("new").args(["init", "new"]).args(relays));
        let link = text(&self.phones.run("bo", &["link", "ann"]).unwrap()["link"]);
        let request = text(&self.phones.run("new", &["recover", &link]).unwrap()["request"]);
        self.sync("new").ok();
        for phone in &GUARDIANS[..3] {
            self.phones.approve(phone, &request).unwrap();
        }
        let photo = || self.phones.command("new").args(["get", "photo"]).output().unwrap().stdout;
        let mut most = 0;
        let wake_all = |_| {
            for phone in &GUARDIANS[..3] {
                most = most.max(self.sync(phone).unwrap());
            }
            self.sync("new").ok();
            photo() == [0; 100_000]
        };
        assert!((0..12).any(wake_all));
        most
    }
}

/// Gives a relay's unpacked folder the origin that it would have if the relay had run in it.
pub fn make_original(relay: &Path) {
    let path = relay.join("data/mailboxes/origin");
    let Ok(before) = fs::read(&path) else { return };
    let inode = fs::metadata(&path).unwrap().ino().to_le_bytes();
    fs::write(path, [&before[..8], &inode, &[0; 16]].concat()).unwrap();
}

fn files(folder: &Path) -> BTreeMap<PathBuf, Option<Vec<u8>>> {
    let paths = walkdir::WalkDir::new(folder).into_iter().flatten().map(|it| it.into_path());
    paths.map(|path| (path.clone(), fs::read(path).ok())).collect()
}

/// The counts of an import's report.
fn counts(report: &Value) -> [u64; 6] {
    ["mailboxes", "out_of_date", "left_behind", "bans", "admissions", "push_records"]
        .map(|name| report[name].as_u64().unwrap())
}
