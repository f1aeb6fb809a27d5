//! What the program of each release since 0.8.0 has written. Never change such a fixture: add one with `./make`.
//!
//! | In `RELEASE.tar.gz` | Is |
//! | --- | --- |
//! | `ann` | An owner's home, without its data folder |
//! | `relay` | A relay with her journal, and her photo in its bucket |
//! | `service`, up to 0.9.0 | The same on a service on PostgreSQL with that relay's key: its bucket, its backup and a dump of its cell |
//! | `cells`, since cells | The same on a cell that answers for that key: the operator's files, each relay's folder, the bucket and a backup |
//! | `draft.backup`, `draft.key`, since cells | A draft's backup, and its printed key |
//! | `old`, `new`, `parcel` | A move that has begun |
//! | `ids.json`, `chain.json`, `keys.state`, `pass` | Her ids, her exported chain, a look-up's state and her pass |
//! | `operator`, `relays.toml` | An operator's public key, and its signed list |

use std::fs;
use std::path::Path;
use std::process::Command;

use kinfold::vault::FileVault;
use kinfold::{Vault, VaultContents};
use kinfold_cli::cluster::{Cluster, Lifetime};
use tempfile::TempDir;

/// `cells` is commit 1f96463d, the first release with cells, which has no number of its own.
pub const RELEASES: [&str; 3] = ["releases/0.8.0", "releases/0.9.0", "releases/cells"];
/// Those that had cells, and backups of drafts.
pub const SINCE_CELLS: &[&str] = RELEASES.split_at(2).1;

/// Unpacks the fixture at this path under `tests/`.
pub fn unpack(name: &str) -> (TempDir, Cluster) {
    let (folder, program) = (tempfile::tempdir().unwrap(), env!("CARGO_BIN_EXE_kinfold"));
    let fixture = format!("{}/tests/{name}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let status = Command::new("tar").args(["-xzf", &fixture]).current_dir(&folder).status();
    assert!(status.unwrap().success());
    let phones = Cluster::open(Path::new(program), folder.path(), Lifetime::Attached).unwrap();
    (folder, phones)
}

/// As an upgrade finds a phone: its vault is no copy, and its relays' names lead to `address`.
pub fn install(home: &Path, address: &str) {
    let mut vault = FileVault::open(&home.join("vault")).unwrap();
    if let VaultContents::Copied(blob) = vault.load().unwrap() {
        vault.store(&blob).unwrap();
    }
    let settings = fs::read_to_string(home.join("phone.toml")).unwrap();
    let lead = |settings: String, port| settings.replace(&format!("127.0.0.1:{port}"), address);
    fs::write(home.join("phone.toml"), (27440..=27442).fold(settings, lead)).unwrap();
}

/// Fails unless ann gets her values back from the relay at `address`.
pub fn assert_refills(phones: &mut Cluster, address: &str) {
    install(&phones.home("ann"), address);
    phones.start("ann").unwrap();
    for (key, bytes) in [("photo", 100_000), ("letter", 20_000)] {
        phones.until("ann", &["get", key], |it| it["version"]["state"] == "acknowledged").unwrap();
        assert!(
            phones.command("ann").args(["get", key]).output().unwrap().stdout == vec![0; bytes]
        );
    }
}
