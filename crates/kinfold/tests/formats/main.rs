//! What each release wrote to disk must open whole in every later one.
//!
//! `fixtures/VERSION` holds the homes of phones and a relay, with what they showed at the time.
//! Their keys were made for this test. Never change a fixture: add one for each new format, with
//! `cargo test -p kinfold --test formats -- --ignored`.

#![cfg(test)]

mod backups;
mod carry_on;
mod drafts;
mod hidden_rows;
mod moves;
mod names;
mod nodes;
mod vault_log;
mod write;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use kinfold::store::{FileDepot, FileStore};
use kinfold::vault::{FileVault, SealedVault};
use kinfold::{Phone, PhoneOptions};
use kinfold_core::memory::MemoryDisk;
use kinfold_core::{Bin, Depot, DiskError, Key, Node, Phase, Scope, Store, Vault, VaultContents};
use serde_json::{Value, json};

use self::nodes::{NOW, Opening, exchange, open, open_relay};

fn fixtures() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/formats/fixtures")
}

/// Each release's fixture, copied so that opening it changes nothing.
fn releases() -> Vec<(tempfile::TempDir, Value)> {
    let copy = |release: fs::DirEntry| {
        let folder = tempfile::tempdir().unwrap();
        copy_folder(&release.path(), folder.path());
        let shown = fs::read(folder.path().join("shown.json")).unwrap();
        (folder, serde_json::from_slice(&shown).unwrap())
    };
    let releases: Vec<_> = fs::read_dir(fixtures()).unwrap().map(|e| copy(e.unwrap())).collect();
    assert!(!releases.is_empty());
    releases
}

fn copy_of(fixture: &Path) -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    copy_folder(fixture, folder.path());
    folder
}

fn copy_folder(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        if entry.path().is_dir() {
            copy_folder(&entry.path(), &to.join(entry.file_name()));
        } else {
            fs::copy(entry.path(), to.join(entry.file_name())).unwrap();
        }
    }
}

/// The hash of every value of every key.
fn values(device: &mut Node, scope: Scope) -> Value {
    let mut values = serde_json::Map::new();
    for context in device.contexts().unwrap() {
        for entry in device.list(&context, "", None, usize::MAX, scope).unwrap() {
            let Key { context, name } = entry.key;
            let hash = |version| blake3::hash(&device.read(version).unwrap()).to_string();
            values.insert(format!("{context}:{name}"), entry.versions.iter().map(hash).collect());
        }
    }
    values.into()
}

/// What a phone shows, in terms that do not depend on how the library spells its types.
fn shown(phone: &mut Node) -> Value {
    let journal = phone.journals()[0];
    let (status, view) = (phone.status(journal).unwrap(), phone.view(journal).unwrap());
    let chain = phone.export_chain(journal).unwrap().verify(status.identity.unwrap()).unwrap();
    let questions = phone.questions().unwrap();
    json!({
        "identity": status.identity,
        "facts": [status.facts, status.pending_facts],
        "epoch": [view.epoch, chain.epoch],
        "state": [view.state, chain.state],
        "receipted": Vec::from_iter(status.members.iter().map(|member| member.receipted_facts)),
        "questions": Vec::from_iter(questions.iter().map(|asked| json!([asked.code, asked.approvals]))),
        "operations": phone.operations().len(),
        "values": view.device.then(|| [Scope::Settled, Scope::Latest, Scope::History].map(|s| values(phone, s))),
        "active": status.phase == Phase::Active,
        "owner": status.owner,
        "members": Vec::from_iter(status.members.iter().map(|member| json!([member.name, member.phone]))),
    })
}

#[test]
fn phones_show_what_they_showed() {
    for (folder, expected) in releases() {
        for (name, expected) in expected.as_object().unwrap() {
            let mut phone = open(&folder.path().join(name), Opening::InPlace);
            let shown = shown(&mut phone);
            for (part, expected) in expected.as_object().unwrap() {
                assert_eq!(&shown[part], expected, "{part} on {name}");
            }
            assert_eq!(phone.scrub(u64::MAX), Ok(true));
        }
    }
}

#[test]
fn a_cancel_is_late_on_a_device_that_has_not_fetched_since_guardians_needed_no_consent() {
    for (release, is_late) in [
        ("0.5.0", true),
        ("0.6.0", true),
        ("0.7.0", true),
        ("0.8.0", false),
        ("0.9.0", false),
        ("0.10.0", false),
    ] {
        let folder = copy_of(&fixtures().join(release));
        let mut phone = open(&folder.path().join("owner"), Opening::InPlace);
        phone.propose(kinfold_core::Operation::CancelDeletion).unwrap();
        let status = phone.status(phone.own_journal().unwrap()).unwrap();
        assert_eq!(status.cancel_may_be_late, is_late, "{release}");
    }
}

#[test]
fn a_vault_of_0_8_0_shuts_that_release_out_from_its_first_change() {
    let home = copy_of(&fixtures().join("0.8.0/owner"));
    let mut phone = open(home.path(), Opening::InPlace);
    phone.propose(kinfold_core::Operation::CancelDeletion).unwrap();
    phone.close().unwrap();
    let contents = FileVault::open(&home.path().join("vault")).unwrap().load().unwrap();
    assert!(matches!(contents, VaultContents::Current(blob) if blob[0] > 5));
}

fn assert_guardian_counts_its_rows(release: &str, change: impl Fn(&mut kinfold_core::Node)) {
    let folder = copy_of(&fixtures().join(release));
    let home = folder.path().join("guardian");
    let mut node = open(&home, Opening::InPlace);
    change(&mut node);
    let counted = node.counters().held_bytes;
    node.close().unwrap();
    let mut store = FileStore::open(&home.join("data"), 1 << 20).unwrap();
    // The node's own rows are those of the first three tables, and one more.
    let mut rows = store.scan(&[0, 0, 0, 0, 0, 3], &[u8::MAX], 1 << 20).unwrap();
    rows.retain(|(key, _)| *key != OWN_JOURNAL);
    let stored: usize = rows.iter().map(|(key, value)| key.len() + value.len()).sum();
    assert!(counted == stored as u64, "it leaves out {} bytes", stored as i64 - counted as i64);
}

#[test]
fn they_count_what_their_rows_take() {
    let releases = fs::read_dir(fixtures()).unwrap().map(|it| it.unwrap().file_name());
    for release in releases.filter(|it| it != "0.9.0") {
        assert_guardian_counts_its_rows(release.to_str().unwrap(), |_| {});
    }
}

/// An opening asks for no commit, so that a full disk still serves reads.
#[test]
fn the_row_that_0_9_0_did_not_count_goes_with_the_first_commit() {
    assert_guardian_counts_its_rows("0.9.0", |node| {
        let journal = node.journals()[0];
        node.resign(journal).and_then(|()| node.flush()).unwrap();
    });
}

#[test]
fn a_relay_counts_what_its_rows_take() {
    for (folder, _) in releases() {
        let home = folder.path().join("relay");
        open_relay(&home).close().unwrap();
        let depot = FileDepot::open(&home.join("data/mailboxes")).unwrap();
        let mut bins = BTreeSet::from_iter(depot.next_mailbox(None).unwrap().map(Bin::Mailbox));
        let homes = fs::read_dir(folder.path()).unwrap().map(|entry| entry.unwrap().path());
        for home in homes.filter(|home| home.join("vault").exists()) {
            let mut phone = open(&home, Opening::InPlace);
            bins.insert(Bin::Seats(phone.card().unwrap().contact.key));
            for journal in phone.journals() {
                let members = phone.status(journal).unwrap().members;
                bins.extend(members.iter().map(|member| Bin::Seats(member.phone)));
            }
        }
        let rows = |bin| depot.open(bin).unwrap().scan(&[], &[u8::MAX; 33], 1 << 20).unwrap();
        let stored = bins.into_iter().flat_map(rows).map(|(key, value)| key.len() + value.len());
        assert_eq!(depot.held_bytes(), stored.sum::<usize>() as u64);
    }
}

#[tokio::test]
async fn a_running_relay_moves_the_old_mailboxes_once() {
    for (folder, _) in releases() {
        let mut options = kinfold::RelayOptions::new(folder.path().join("relay"));
        options.listen.set_port(0);
        let mut held = Vec::new();
        for _ in 0..2 {
            let relay = kinfold::Relay::start(options.clone()).await.unwrap();
            held.push(relay.counters().await.unwrap().held_bytes);
            relay.kill().await;
            assert!(!options.data.join("store").exists());
        }
        assert!(held[0] > 10_000 && held[0] == held[1], "{held:?}");
    }
}

#[test]
fn a_relay_refills_an_owner_that_has_only_its_vault() {
    for (folder, expected) in releases() {
        fs::remove_dir_all(folder.path().join("owner/data")).unwrap();
        let mut relay = open_relay(&folder.path().join("relay"));
        let mut owner = open(&folder.path().join("owner"), Opening::InPlace);
        exchange(&mut owner, &mut relay, &mut { NOW });
        assert_eq!(values(&mut owner, Scope::Settled), expected["owner"]["values"][0]);
    }
}

#[test]
fn a_relay_finds_the_seat_of_a_guardian_that_was_put_back() {
    for (folder, _) in releases() {
        let mut relay = open_relay(&folder.path().join("relay"));
        let mut guardian = open(&folder.path().join("guardian"), Opening::AsItIs);
        let said = exchange(&mut guardian, &mut relay, &mut { NOW });
        assert!(said.contains("Disown"), "{said}");
    }
}

#[test]
fn as_copies_they_keep_their_facts_and_lose_their_seats() {
    for (folder, expected) in releases() {
        for name in ["owner", "guardian"] {
            let mut phone = open(&folder.path().join(name), Opening::AsItIs);
            let status = phone.status(phone.journals()[0]).unwrap();
            assert_eq!(
                (status.phase, json!(status.facts)),
                (Phase::SeatLost, expected[name]["facts"][0].clone())
            );
        }
    }
}

/// Or 0.5.0 could still open the home, and would begin an empty store in it.
#[tokio::test]
async fn a_store_of_an_earlier_release_counts_until_the_vault_is_converted() {
    for is_sealed in [false, true] {
        let home = tempfile::tempdir().unwrap();
        copy_folder(&fixtures().join("0.5.0/owner"), home.path());
        let sealed = || Box::new(SealedVault::new(home.path().join("vault"), &[7; 32])) as _;
        let options = || PhoneOptions {
            online: false,
            vault: is_sealed.then(sealed),
            ..PhoneOptions::new(home.path())
        };
        let obstacle = home.path().join("vault/vault.999999");
        fs::create_dir(&obstacle).unwrap();
        assert!(Phone::open(options()).await.is_err());
        assert!(home.path().join("data/store").exists(), "sealed: {is_sealed}");

        fs::remove_dir(obstacle).unwrap();
        Phone::open(options()).await.unwrap().close().await.unwrap();
        assert!(!home.path().join("data/store").exists());
    }
}

/// An app's own vault, which takes no write. Its blob can be loaded once.
struct Unwritable(Option<VaultContents>);

impl Vault for Unwritable {
    fn load(&mut self) -> Result<VaultContents, DiskError> {
        self.0.take().ok_or(DiskError::Failed("loaded twice".into()))
    }

    fn store(&mut self, _: &[u8]) -> Result<(), DiskError> {
        Err(DiskError::Failed("no write".into()))
    }
}

#[tokio::test]
async fn a_store_of_an_earlier_release_counts_until_an_apps_own_vault_is_converted() {
    let home = tempfile::tempdir().unwrap();
    copy_folder(&fixtures().join("0.5.0/owner"), home.path());
    let contents = FileVault::open(&home.path().join("vault")).unwrap().load().unwrap();
    let vault = Some(Box::new(Unwritable(Some(contents))) as _);
    let options = PhoneOptions { online: false, vault, ..PhoneOptions::new(home.path()) };
    let error = Phone::open(options).await.err().unwrap();
    assert!(error.to_string().contains("no write"), "{error}");
    assert!(
        home.path().join("data/store").exists(),
        "0.5.0 can read the vault, and finds no store"
    );
}

/// An app's own vault, which takes one write and no more.
struct WrittenOnce(Box<dyn Vault>, bool);

impl Vault for WrittenOnce {
    fn load(&mut self) -> Result<VaultContents, DiskError> {
        self.0.load()
    }

    fn store(&mut self, blob: &[u8]) -> Result<(), DiskError> {
        match std::mem::replace(&mut self.1, true) {
            true => Err(DiskError::Failed("no second write".into())),
            false => self.0.store(blob),
        }
    }
}

#[tokio::test]
async fn an_upgrade_that_stops_once_it_has_shut_an_earlier_release_out_goes_on() {
    for (is_copy, phase) in [(false, Phase::Active), (true, Phase::SeatLost)] {
        let (home, app) = (tempfile::tempdir().unwrap(), MemoryDisk::default());
        copy_folder(&fixtures().join("0.5.0/owner"), home.path());
        let contents = FileVault::open(&home.path().join("vault")).unwrap().load().unwrap();
        let VaultContents::Copied(blob) = contents else { panic!("a fixture is a copy") };
        app.vault().store(&blob).unwrap();
        if is_copy {
            app.restore_everything(&app.snapshot());
        }
        let open = |vault| {
            Phone::open(PhoneOptions { online: false, vault, ..PhoneOptions::new(home.path()) })
        };
        if let Ok(phone) = open(Some(Box::new(WrittenOnce(app.vault(), false)))).await {
            phone.kill().await;
        }
        assert!(!home.path().join("data/store").exists());
        let Ok(VaultContents::Current(fenced)) = app.vault().load() else { panic!("no vault") };
        assert!(fenced[0] > 2, "0.5.0 reads the formats 1 and 2");

        let phone = open(Some(app.vault())).await.unwrap();
        let journal = phone.own_journal().await.unwrap().unwrap();
        assert_eq!(phone.status(journal).await.unwrap().phase, phase);
    }
}

const OWN_JOURNAL: [u8; 6] = [0, 0, 0, 0, 0, 47];

/// A backup that is restored without its vault would otherwise guess which journal was its own.
#[test]
fn an_upgraded_store_names_its_own_journal() {
    for (folder, _) in releases() {
        let home = folder.path().join("owner");
        let mut phone = open(&home, Opening::InPlace);
        let journal = phone.own_journal().unwrap();
        phone.put(&"note".into(), b"").unwrap();
        phone.flush().unwrap();
        drop(phone);
        let row = FileStore::open(&home.join("data"), 1 << 20).unwrap().get(&OWN_JOURNAL).unwrap();
        assert!(row.is_some_and(|row| row.ends_with(&journal.0)));
    }
}

/// Or its backup would name an identity that it had abandoned. A folder that lacks its vault says nothing.
#[test]
fn an_upgraded_store_says_that_it_has_no_own_journal() {
    for (release, has_vault) in [("0.5.0", true), ("0.6.0", true), ("0.6.0", false)] {
        let home = tempfile::tempdir().unwrap();
        copy_folder(&fixtures().join(release).join("guardian"), home.path());
        if !has_vault {
            fs::remove_dir_all(home.path().join("vault")).unwrap();
        }
        let mut phone = open(home.path(), Opening::InPlace);
        assert_eq!(phone.own_journal(), None);
        phone.journals().into_iter().for_each(|journal| phone.resign(journal).unwrap());
        phone.close().unwrap();
        let mut store = FileStore::open(&home.path().join("data"), 1 << 20).unwrap();
        assert_eq!(store.get(&OWN_JOURNAL).unwrap().is_some(), has_vault, "{release}");
    }
}

/// 0.7.0 would take some of today's rows for damage, and drop them.
#[test]
fn what_0_7_0_wrote_gets_versions_that_it_refuses() {
    let folder = tempfile::tempdir().unwrap();
    copy_folder(&fixtures().join("0.7.0"), folder.path());
    let (relay, owner) = (folder.path().join("relay"), folder.path().join("owner"));
    let versions = || {
        // The first frame has a mark, a checksum and a length before its version.
        let index = fs::read(relay.join("data/mailboxes/index")).unwrap();
        let length_bytes = 1 + index[16..].iter().take_while(|byte| **byte >= 0x80).count();
        let mut store = FileStore::open(&owner.join("data"), 1 << 20).unwrap();
        (index[16 + length_bytes], store.get(&[0; 6]).unwrap().unwrap()[0])
    };
    assert_eq!(versions(), (1, 3));
    drop(open_relay(&relay));
    let mut phone = open(&owner, Opening::InPlace);
    phone.put(&"note".into(), b"new").unwrap();
    phone.close().unwrap();
    assert_eq!(versions(), (4, 4));
}
