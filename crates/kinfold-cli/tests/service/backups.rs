//! `service backup` and `service restore` on a service of twins.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use kinfold::cells::Description;
use kinfold_cli::cluster::{GUARDIANS, OWNER};
use kinfold_fleet::sites::{Plan, Server, State};
use serde_json::Value;

use crate::drill::Drill;
use crate::pushes::providers::{Provider, Providers};
use crate::support::{PROGRAM, Rig, output, until};
use crate::witness::{PHOTO_BYTES, READER, Witness};

fn service(rig: &Rig, verb: &str, file: Option<&Path>) -> Command {
    let mut command = Command::new(PROGRAM);
    command
        .args(["--json", "service", verb])
        .args(file)
        .arg("--config")
        .arg(rig.description_file());
    command
}

fn run(rig: &Rig, verb: &str, file: Option<&Path>) -> Value {
    serde_json::from_str(&output(&mut service(rig, verb, file))).unwrap()
}

fn await_whole(rig: &Rig) {
    let is_whole =
        |status: Value| status["cells"].as_object().unwrap().values().all(|it| it == "whole");
    until("the cells to be whole", || is_whole(run(rig, "status", None)).then_some(()));
}

fn backup(rig: &Rig) -> PathBuf {
    let file = rig.dir.path().join("backup");
    assert_eq!(run(rig, "backup", Some(&file))["bytes"], fs::metadata(&file).unwrap().len());
    file
}

/// Leaves nothing but the service's key and description, and starts a new service with so many `cells` from those.
fn start_anew(rig: &Rig, cells: u16) {
    let (relays, file) = (rig.servers(|it| matches!(it, Server::Relay(_))), rig.description_file());
    rig.empty(&relays).unwrap();
    let own = relays
        .iter()
        .flat_map(|it| ["layout.toml", "own.key"].map(|name| rig.folder(*it).join(name)));
    let operators = ["layout.toml", "layout.key"].map(|name| file.with_file_name(name));
    own.chain(operators).for_each(|path| fs::remove_file(path).unwrap());
    let mut description = Description::load(&file).unwrap();
    for (index, relay) in (0..).zip(&mut description.relays) {
        relay.cell = Some(index / 3).filter(|cell| *cell < cells);
    }
    description.save(&file).unwrap();
    assert_eq!(run(rig, "init", None)["layout"], 1);
    rig.set(&relays, State::Up).unwrap();
    await_whole(rig);
}

/// Runs a command until `has_begun`, and then `meddles`. Returns whether it has succeeded.
fn interrupt(
    mut command: Command,
    has_begun: impl Fn() -> bool,
    meddle: impl FnOnce(&mut Child),
) -> bool {
    let mut child = command.stdout(Stdio::null()).spawn().unwrap();
    while !has_begun() {
        assert!(child.try_wait().unwrap().is_none() || has_begun(), "it has ended too soon");
    }
    meddle(&mut child);
    child.wait().unwrap().success()
}

/// Her guardians have nothing that she has uploaded since she was founded, so all that comes from the backup.
fn find_after_restore(witness: &mut Witness) {
    assert_eq!(witness.wake(READER)["caught_up"], false);
    GUARDIANS.into_iter().for_each(|phone| _ = witness.wake(phone));
    witness.find_uploads();
}

#[test]
fn a_backup_under_load_brings_a_destroyed_service_back_in_two_cells_with_its_bucket() {
    let bucket = tempfile::tempdir().unwrap();
    let relay_settings = format!("bucket.folder = {:?}", bucket.path()).parse().unwrap();
    let rig = Rig::start(Plan { relay_settings, ..Plan::of_twins(1, 6) });
    let (mut drill, mut witness) = (Drill::start(&rig), Witness::through(&rig, &[0, 1, 2]));
    witness.upload("photo", 8 * PHOTO_BYTES);
    witness.upload("note", 100);
    let mut file = PathBuf::new();
    drill.survive("a backup runs", |_| file = backup(&rig));
    assert!(fs::metadata(&file).unwrap().len() < 4 * PHOTO_BYTES, "the photo is in the file");
    drill.stop_probing();
    witness.upload("later", PHOTO_BYTES);
    // So that no phone gives the new service anything before the restore.
    drill.finish();

    start_anew(&rig, 2);
    let restored = run(&rig, "restore", Some(&file));
    assert_eq!((&restored["mailboxes"], &restored["incomplete"]), (&15.into(), &0.into()));
    until("each mailbox to be on the three relays of one cell", || {
        let relays = run(&rig, "status", None)["relays"].take();
        let count = |relay: usize| relays[relay]["status"]["mailboxes"].as_u64();
        ((0..6).map(count).sum::<Option<u64>>() == Some(3 * 15)).then_some(())
    });

    let sent_bytes = witness.wake(OWNER)["traffic"]["sent_bytes"].as_u64().unwrap();
    assert!((PHOTO_BYTES..PHOTO_BYTES * 5 / 4).contains(&sent_bytes), "{sent_bytes}");
    find_after_restore(&mut witness);
}

#[test]
fn each_command_may_be_killed_and_goes_on_without_a_site() {
    let rig = Rig::start(Plan::of_twins(2, 6));
    let mut witness = Witness::through(&rig, &[0, 1, 2]);
    witness.upload("film", 40 * PHOTO_BYTES);
    witness.upload("note", 100);
    let (file, partial) = (rig.dir.path().join("backup"), rig.dir.path().join("backup.partial"));
    let has_written = || fs::metadata(&partial).is_ok_and(|it| it.len() > PHOTO_BYTES);
    let command = |verb| service(&rig, verb, Some(&file));
    assert!(!interrupt(command("backup"), has_written, |it| it.kill().unwrap()));
    assert!(!file.exists());
    assert!(!service(&rig, "restore", Some(&partial)).output().unwrap().status.success());
    rig.set_site(0, State::Down).unwrap();
    assert_eq!((backup(&rig), partial.exists()), (file.clone(), false));
    assert!(!command("backup").output().unwrap().status.success(), "it has replaced a file");

    start_anew(&rig, 1);
    let holds = |least| rig.total("held_bytes") > least * PHOTO_BYTES;
    assert!(!interrupt(command("restore"), || holds(3), |it| it.kill().unwrap()));
    assert!(!holds(3 * 40));
    let number = || rig.total("layout_number");
    let before = until("all to have the layout", || Some(number()).filter(|it| it % 6 == 0));
    let lose_site = |_: &mut _| rig.set_site(1, State::Down).unwrap();
    assert!(interrupt(command("restore"), || number() == before + 6, lose_site));
    find_after_restore(&mut witness);
}

#[test]
fn a_restore_into_a_service_under_load_loses_nothing_newer() {
    let rig = Rig::start(Plan::of_twins(1, 3));
    let (mut drill, mut witness) = (Drill::start(&rig), Witness::through(&rig, &[0, 1, 2]));
    witness.upload("note", 100);
    witness.find_uploads();
    let file = backup(&rig);
    witness.upload("note", 100);
    witness.upload("photo", PHOTO_BYTES);
    // Its guardians sleep, so it would wait for good.
    drill.stop_probing();
    assert_eq!(run(&rig, "restore", Some(&file))["incomplete"], 0);
    drill.crowd.await_notes_and_votes();
    find_after_restore(&mut witness);
    drill.finish();
}

#[test]
fn a_backup_follows_a_move_and_goes_round_a_frozen_site() {
    let rig = Rig::start(Plan::of_twins(2, 6));
    let mut witness = Witness::through(&rig, &[0, 1, 2]);
    witness.upload("film", 40 * PHOTO_BYTES);
    let is_in_second = run(&rig, "status", None)["relays"][0]["status"]["mailboxes"] == 0;
    let (file, partial) = (rig.dir.path().join("backup"), rig.dir.path().join("backup.partial"));
    let has_written = || fs::metadata(&partial).is_ok_and(|it| it.len() > PHOTO_BYTES);
    let meddle = |backup: &mut Child| {
        let signal =
            |name: &str| output(Command::new("kill").args([name, &backup.id().to_string()]));
        signal("-STOP");
        output(service(&rig, "balance", None).arg(format!("--empty={}", u8::from(is_in_second))));
        rig.set_site(0, State::Silent).unwrap();
        signal("-CONT");
    };
    assert!(interrupt(service(&rig, "backup", Some(&file)), has_written, meddle));
    start_anew(&rig, 1);
    assert_eq!(run(&rig, "restore", Some(&file))["incomplete"], 0);
    find_after_restore(&mut witness);
}

#[test]
fn phones_that_sleep_through_a_restore_still_get_pushes() {
    let dir = tempfile::tempdir().unwrap();
    let (providers, relay_settings) = Providers::start(dir.path(), "http");
    let relay_settings = relay_settings.to_string().parse().unwrap();
    let rig = Rig::start(Plan { relay_settings, ..Plan::of_twins(1, 6) });
    let witness = Witness::through(&rig, &[0, 1, 2]);
    let sleepers = &GUARDIANS[3..];
    for name in sleepers {
        let token = providers.token(Provider::Apns, name);
        witness.phones.run(name, &["push-token", "set", &token]).unwrap();
        until("the token to be stored", || {
            witness.wake(name);
            witness.phones.run(name, &["push-token"]).unwrap()["relays"][0]
                .is_object()
                .then_some(())
        });
    }
    let file = backup(&rig);
    start_anew(&rig, 2);
    run(&rig, "restore", Some(&file));
    rig.set_site(0, State::Down).unwrap();
    GUARDIANS[..3].iter().for_each(|phone| _ = witness.wake(phone));
    witness.phones.run(OWNER, &["guardians", "change", "--recovery-wait", "2days"]).unwrap();
    witness.catch_up(OWNER);
    let mut pushed = BTreeSet::new();
    while pushed.len() < sleepers.len() {
        pushed.insert(providers.next().to);
    }
}
