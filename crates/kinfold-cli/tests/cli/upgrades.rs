//! The program opens what each release has written.

use std::fs;
use std::path::Path;

use kinfold::cells::{Description, LocalRelay, Operator};
use kinfold::{Relay, RelayOptions};
use kinfold_cli::cluster::{Cluster, DESCRIPTION, Lifetime, text};
use kinfold_core::layout::{Kept, Layout};
use kinfold_fleet::ports::Ports;
use serde_json::{Value, json};

use crate::imports::make_original;
use crate::releases::{RELEASES, SINCE_CELLS, assert_refills, install, unpack};
use crate::support::PROGRAM;

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_with_its_bucket_serves_the_journal_whose_chain_and_pass_were_written_down() {
    for release in RELEASES {
        let (folder, mut phones) = unpack(release);
        let path = |name| folder.path().join(name).display().to_string();
        let mut options = RelayOptions::load(path("relay/relay.toml").as_ref()).unwrap();
        options.listen.set_port(0);
        let relay = Relay::start(options).await.unwrap();
        assert_refills(&mut phones, &relay.address().to_string());

        let ids: Value = serde_json::from_slice(&fs::read(path("ids.json")).unwrap()).unwrap();
        let (journal, identity) = (text(&ids["journal"]), text(&ids["identity"]));
        let run = |words: &[&str]| phones.run("ann", words).unwrap();
        assert_eq!(run(&["verify", &path("chain.json"), "--identity", &identity])["epoch"], 1);
        let (contact, state) = (relay.contact().to_string(), path("keys.state"));
        let state_before = fs::read(&state).unwrap();
        // The mailbox is a copy, so the look-up ends as `busy`.
        let keys = ["keys", &journal, &identity, "--relay", &contact, "--state", &state];
        let keys = phones.command("server").args(keys).output().unwrap().stdout;
        assert_eq!(serde_json::from_slice::<Value>(&keys).unwrap()["epoch"], 1);
        assert_ne!(fs::read(&state).unwrap(), state_before);

        run(&["pass", "use", &path("pass")]);
        let operator = fs::read_to_string(path("operator")).unwrap();
        let list =
            run(&["relay-list", "show", &path("relays.toml"), "--operator", operator.trim()]);
        assert_eq!(list["version"], 1);
        relay.close().await.unwrap();
    }
}

#[test]
fn a_move_goes_on_from_its_parcel() {
    for release in RELEASES {
        let (_folder, phones) = unpack(release);
        ["old", "new"].iter().for_each(|name| install(&phones.home(name), "127.0.0.1:1"));
        let run = |name, words: &[&str]| phones.run(name, words).unwrap();
        let taken = run("new", &["move", "in", phones.home("parcel").to_str().unwrap()]);
        let finished = run("old", &["move", "finish", &text(&taken["receipt"])]);
        run("new", &["move", "unlock", &text(&finished["key"])]);
        assert_eq!(
            phones.command("new").args(["get", "note"]).output().unwrap().stdout,
            b"precious"
        );
    }
}

/// A cell on ports of its own, and its address. It has the keys of the fixture's `relay` and `cells`, and the
/// bucket of the latter. `fill` may put more into its folder before `init`.
fn start_cell(fixture: &Path, fill: impl Fn(&Path, &Description)) -> (Cluster, String) {
    let mut cell =
        Cluster::open(Path::new(PROGRAM), &fixture.join("today"), Lifetime::Attached).unwrap();
    let ports = [(); 3].map(|()| {
        let [listen, address] = [(); 2].map(|()| Ports::claim_for_good().unwrap());
        LocalRelay { listen, metrics: None, relays_listen: address, address }
    });
    let (mut description, bucket) = (Description::local(1, ports), fixture.join("cells/bucket"));
    fs::create_dir_all(&bucket).unwrap();
    let old_key = fixture.join("relay/relay.key");
    let settings = json!({ "old_key_files": [old_key], "bucket": { "folder": bucket } });
    description.settings = serde_json::from_value(settings).unwrap();
    description.save(&cell.home(DESCRIPTION)).unwrap();
    fs::copy(fixture.join("cells/service.key"), cell.home("service.key")).ok();
    fill(&cell.home(""), &description);
    description.init(&cell.home("")).unwrap();
    for name in cell.relays() {
        cell.start(&name).unwrap();
    }
    let status = ["service", "status", &config(&cell)];
    cell.until("", &status, |it| it["cells"]["0"] == "whole").unwrap();
    (cell, ports[0].listen.to_string())
}

fn config(cell: &Cluster) -> String {
    format!("--config={}", cell.home(DESCRIPTION).display())
}

#[test]
fn a_relay_with_its_bucket_is_imported_into_a_cell() {
    for release in RELEASES {
        let (folder, mut phones) = unpack(release);
        let (cell, address) = start_cell(folder.path(), |_, _| {});
        make_original(&phones.home("relay"));
        let relay = phones.home("relay").display().to_string();
        let contact = format!("--relay={}", phones.contact("relay").unwrap());
        cell.run("", &["service", "import", &relay, &contact, &config(&cell)]).unwrap();
        fs::remove_dir_all(phones.home("relay/bucket")).unwrap();
        assert_refills(&mut phones, &address);
    }
}

#[test]
fn a_cell_starts_on_its_folders_and_serves_the_journal() {
    for release in SINCE_CELLS {
        let (folder, mut phones) = unpack(release);
        let old = phones.home("cells");
        let operator = Operator::load(&old.join(DESCRIPTION)).unwrap().unwrap();
        let (_cell, address) = start_cell(folder.path(), |today, description| {
            // Only the addresses change, in the service's next layout.
            let (last, mut plan) = (operator.layout(), operator.layout().plan().clone());
            for (relay, described) in plan.relays.iter_mut().zip(&description.relays) {
                let [former, home] = [&*old, today].map(|it| it.join(&relay.name));
                let kept: Kept = kinfold::read_toml(&former.join("data/kept-layout.toml")).unwrap();
                assert_eq!(&kept.layout, last);
                fs::rename(former, &home).unwrap();
                make_original(&home);
                relay.address = described.address.clone();
            }
            let signer = kinfold::open_key_file(&old.join("layout.key")).unwrap();
            let next = Layout::sign(last.number() + 1, plan, last.service(), &signer).unwrap();
            fs::write(today.join("layout.toml"), toml::to_string(&next).unwrap()).unwrap();
        });
        assert_refills(&mut phones, &address);
    }
}

#[test]
fn a_backup_of_cells_fills_an_empty_cell() {
    for release in SINCE_CELLS {
        let (folder, mut phones) = unpack(release);
        let (cell, address) = start_cell(folder.path(), |_, _| {});
        let backup = phones.home("cells/backup").display().to_string();
        cell.run("", &["service", "restore", &backup, &config(&cell)]).unwrap();
        assert_refills(&mut phones, &address);
    }
}

#[test]
fn a_drafts_backup_is_restored_with_its_printed_key() {
    for release in SINCE_CELLS {
        let (_folder, phones) = unpack(release);
        let [file, key] =
            ["draft.backup", "draft.key"].map(|it| phones.home(it).display().to_string());
        phones.run("draft", &["init", "draft"]).unwrap();
        phones.run("draft", &["restore", &file, &key]).unwrap();
        let note = phones.command("draft").args(["get", "note"]).output().unwrap();
        assert_eq!(note.stdout, b"drafted");
    }
}
