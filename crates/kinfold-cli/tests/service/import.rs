//! Stopped relays of earlier releases are imported, and their phones carry on.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use kinfold_cli::cluster::Cluster;
use kinfold_fleet::sites::{Plan, Server};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::releases::{install, unpack};
use crate::support::{PROGRAM, Rig, output, until};

const PHONES: [&str; 7] = ["ann", "tablet", "bo", "cy", "di", "ed", "flo"];

fn files(folder: &Path) -> BTreeMap<PathBuf, Option<Vec<u8>>> {
    let paths = walkdir::WalkDir::new(folder).into_iter().map(|it| it.unwrap().into_path());
    paths.map(|path| (path.clone(), fs::read(path).ok())).collect()
}

fn command(rig: &Rig, relay: &Path, words: &[&str]) -> Command {
    let mut command = Command::new(PROGRAM);
    command.args(["--json", "service", "import"]).arg(relay).args(words);
    command.arg("--config").arg(rig.folder(Server::Relay(0)).join("relay.toml"));
    command
}

/// Returns its counts, or what it said if it failed. Either way, the relay's files stay as they were.
fn import(rig: &Rig, relay: &Path, words: &[&str]) -> Result<Value, String> {
    let (before, output) = (files(relay), command(rig, relay, words).output().unwrap());
    assert!(files(relay) == before);
    let report =
        serde_json::from_slice::<Value>(&output.stdout).ok().filter(|_| output.status.success());
    report
        .map(|mut it| it["mailboxes"].take())
        .ok_or(String::from_utf8_lossy(&output.stderr).into())
}

/// Two stopped relays of 0.7.0 and their phones, which reach an empty service under both keys.
fn start() -> (TempDir, [PathBuf; 2], Cluster, Rig) {
    let (old, phones) = unpack("service/import/0.7.0");
    let relays = ["relay-0", "relay-1"].map(|name| old.path().join(name));
    let keys = relays.each_ref().map(|relay| relay.join("relay.key"));
    let relay_settings = serde_json::from_value(json!({ "old_key_files": keys })).unwrap();
    let rig = Rig::start(Plan { relay_settings, ..Plan::new(1, 1) });
    PHONES.iter().for_each(|name| install(&phones.home(name), &rig.layout().door(0).to_string()));
    (old, relays, phones, rig)
}

#[test]
#[ignore = "needs ./test-service"]
fn the_waiting_mail_of_two_relays_of_0_7_0_is_acknowledged_with_no_upload() {
    let (_old, relays, phones, rig) = start();
    assert!(import(&rig, &relays[0], &[]).unwrap_err().contains("--copy final"));
    kill_amid_a_copy(&rig, &relays[0]);
    assert_eq!(import(&rig, &relays[0], &["--copy=final"]), Ok(json!({ "copied": 1 })));
    assert_out_of_date(&phones);
    assert_eq!(import(&rig, &relays[1], &["--copy=final"]), Ok(json!({ "merged": 1 })));
    assert_eq!(import(&rig, &relays[1], &["--copy=final"]), Ok(json!({ "known": 1 })));
    let counts = ["admitted", "banned", "seats", "leaves"]
        .map(|table| format!("(SELECT count(*) FROM kinfold.{table})"));
    assert_eq!(rig.sql(0, &format!("SELECT {}", counts.join(","))).unwrap(), "1|1|7|0");
    a_lifted_ban_is_not_imported_again(&rig, &relays);

    // The guardians wake before the devices, which alone could upload the mail again.
    for name in ["bo", "cy", "di", "ann", "tablet"] {
        let wake = phones.run(name, &["sync"]).unwrap();
        assert!(wake["traffic"]["sent_bytes"].as_u64().unwrap() < 20_000, "{name}: {wake}");
    }
    for (device, key) in [("ann", "note"), ("ann", "photo"), ("tablet", "photo")] {
        assert_eq!(phones.run(device, &["get", key]).unwrap()["version"]["state"], "acknowledged");
    }
    folders_of_0_5_0_and_0_6_0_are_imported_too(&rig, &relays[0]);
}

#[test]
#[ignore = "needs ./test-service"]
fn guardians_who_woke_while_the_other_relay_ran_do_not_vouch_for_its_mail() {
    let (_old, relays, phones, rig) = start();
    import(&rig, &relays[0], &["--copy=final"]).unwrap();
    let key = kinfold::open_key_file(&relays[1].join("relay.key")).unwrap().public();
    let [new, old] = [rig.layout().door(0).to_string(), "127.0.0.1:27441".into()]
        .map(|address| format!("{}@{address}", kinfold::PeerKey(key)));
    for name in ["bo", "cy", "di"] {
        let file = phones.home(name).join("phone.toml");
        fs::write(&file, fs::read_to_string(&file).unwrap().replace(&new, &old)).unwrap();
        phones.run(name, &["sync", "--at-most", "5s"]).unwrap_err();
    }
    assert_out_of_date(&phones);
    import(&rig, &relays[1], &["--copy=final"]).unwrap();
    phones.run("flo", &["sync"]).unwrap();
}

#[test]
#[ignore = "needs ./test-service"]
fn the_same_folders_prove_nothing_once_the_service_has_lost_what_they_gave() {
    let (_old, relays, phones, rig) = start();
    let import_both = || relays.each_ref().map(|it| import(&rig, it, &["--copy=final"]).unwrap());
    import_both();
    for loss in ["DELETE FROM kinfold.heads", "DROP SCHEMA kinfold CASCADE"] {
        rig.stop_relay(0).and_then(|()| rig.sql(0, loss)).unwrap();
        rig.operate(&["init"]).and_then(|_| rig.set_relays(1)).unwrap();
        import_both();
        assert_out_of_date(&phones);
    }
}

#[track_caller]
fn assert_out_of_date(phones: &Cluster) {
    let why = phones.run("flo", &["sync"]).unwrap_err().message;
    assert!(why.contains("is out of date"), "{why}");
}

fn a_lifted_ban_is_not_imported_again(rig: &Rig, relays: &[PathBuf]) {
    let banned = || rig.sql(0, "SELECT encode(name, 'hex') FROM kinfold.banned").unwrap();
    let settings = rig.relay_settings(0).unwrap();
    output(Command::new(PROGRAM).args(["ban", &banned(), "--lift", "--config"]).arg(settings));
    for relay in relays {
        import(rig, relay, &["--copy=final"]).unwrap();
    }
    assert_eq!(banned(), "");
}

/// The commit that ends a copy is the first to list a seat.
fn kill_amid_a_copy(rig: &Rig, relay: &Path) {
    refuse(rig, "INSERT ON kinfold.seats");
    let mut import = command(rig, relay, &["--copy=final"]).stderr(Stdio::null()).spawn().unwrap();
    let has_rows = || rig.sql(0, "SELECT count(*) > 0 FROM kinfold.leaves").unwrap() == "t";
    until("half a copy", || has_rows().then_some(()));
    import.kill().and_then(|()| import.wait()).unwrap();
    rig.sql(0, "DROP FUNCTION refuse CASCADE").unwrap();
}

fn folders_of_0_5_0_and_0_6_0_are_imported_too(rig: &Rig, relay: &Path) {
    let fixtures = concat!(env!("CARGO_MANIFEST_DIR"), "/../kinfold/tests/formats/fixtures");
    fs::remove_file(relay.join("relay.key.folder")).unwrap();
    for release in ["0.5.0", "0.6.0"] {
        fs::remove_dir_all(relay.join("data")).unwrap();
        let data = format!("{fixtures}/{release}/relay/data");
        assert!(Command::new("cp").args(["-R", &data]).arg(relay).status().unwrap().success());
        assert_eq!(import(rig, relay, &[]), Ok(json!({ "copied": 1 })), "{release}");
    }
}

/// Fails each commit that would make this change to a row, until the function `refuse` is dropped.
fn refuse(rig: &Rig, change: &str) {
    let sql = format!(
        "CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE lock_not_available; END';
         CREATE TRIGGER refuse BEFORE {change} FOR EACH ROW EXECUTE FUNCTION refuse()"
    );
    rig.sql(0, &sql).unwrap();
}
