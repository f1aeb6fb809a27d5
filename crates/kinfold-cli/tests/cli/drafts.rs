//! Before five friends have joined.

use std::fs;

use kinfold_cli::Kind;
use kinfold_cli::cluster::{OWNER, compare_folders, write_sample};

use crate::support::{World, str};

#[test]
fn a_save_advises_a_backup_in_a_draft_and_a_sync_once_that_helps() {
    let saves: [&[&str]; 2] = [&["put", "a", "b"], &["apply", "--put", "c", "d"]];
    let mut founded = World::founded(1);
    founded.kill(OWNER).unwrap();
    for (world, advice) in [(World::draft(), "`kinfold backup`"), (founded, "`kinfold sync`")] {
        for save in saves {
            let said = String::from_utf8(world.plain(OWNER, save, b"").stderr).unwrap();
            assert!(said.contains(advice) && said.lines().count() == 1, "{said}");
        }
    }
}

#[test]
fn a_draft_comes_back_from_its_backup_and_the_key_as_it_is_typed() {
    let mut world = World::draft();
    let [sample, file, cut, copy] = ["sample", "file", "cut", "copy"].map(|it| world.home(it));
    write_sample(&sample).unwrap();
    world.ok(OWNER, &["import", str(&sample)]);
    for command in ["sync", "health", "status"] {
        let said = world.plain(OWNER, &[command], b"");
        let said = String::from_utf8([said.stdout, said.stderr].concat()).unwrap();
        assert!(said.contains("on this phone alone"), "{said}");
    }
    let key = world.ok(OWNER, &["backup", str(&file)])["key"].as_str().unwrap().to_owned();
    world.fails(Kind::Refused, OWNER, &["backup", str(&file)]);
    world.start(OWNER).unwrap();
    let made = world.ok(OWNER, &["backup", str(&file), &key]);
    let other = world.ok(OWNER, &["backup", str(&cut)])["key"].as_str().unwrap().to_owned();
    world.fails(Kind::Refused, OWNER, &["backup", str(&file), &other]);
    world.fails(Kind::Refused, OWNER, &["restore", str(&file), &key]);

    world.add_phone("new").unwrap();
    let typo = format!("{}{}", if key.starts_with('2') { '3' } else { '2' }, &key[1..]);
    assert!(world.fails(Kind::Invalid, "new", &["restore", str(&file), &typo]).contains("group 1"));
    assert!(
        world.fails(Kind::Refused, "new", &["restore", str(&file), &other]).contains("no typo")
    );
    let bytes = fs::read(&file).unwrap();
    fs::write(&cut, &bytes[..bytes.len() - 1]).unwrap();
    assert!(world.fails(Kind::Invalid, "new", &["restore", str(&cut), &key]).contains("cut short"));
    assert_eq!(world.ok("new", &["status"])["situation"], "new");

    let typed = key.to_lowercase();
    let typed = Vec::from_iter(typed.split('-'));
    let restored = world.ok("new", &[&["restore", str(&file)], &typed[..]].concat());
    assert_eq!((&restored["values"], &restored["made_s"]), (&made["values"], &made["made_s"]));
    world.ok("new", &["export", str(&copy)]);
    compare_folders(&sample, &copy, &world.home("new")).unwrap();

    let sign = ["sign", "--aud", "a", "--nonce", "n", "--backup-key"];
    let token = world.ok("no home", &[&sign, &typed[..]].concat());
    assert_eq!(token, world.ok(OWNER, &[&sign[..], &[&key]].concat()));
    assert_eq!(token, world.ok(OWNER, &[&sign[..], &[&format!("My key is {key}.")]].concat()));
}

#[test]
fn a_phone_without_the_saves_does_not_back_up_over_them() {
    let world = World::draft();
    let file = world.home("file");
    world.ok(OWNER, &["put", "note", "milk"]);
    let key = world.ok(OWNER, &["backup", str(&file)])["key"].as_str().unwrap().to_owned();
    let only_copy = fs::read(&file).unwrap();
    fs::remove_dir_all(world.home(OWNER).join("data")).unwrap();
    world.add_phone("new").unwrap();
    world.ok("new", &["create"]);
    for phone in [OWNER, "new"] {
        fs::write(&file, &only_copy).unwrap();
        assert!(world.fails(Kind::Refused, phone, &["backup", str(&file), &key]).contains("lacks"));
        assert_eq!(fs::read(&file).unwrap(), only_copy);
        world.ok(phone, &["restore", str(&file), &key]);
        assert_eq!(world.ok(phone, &["backup", str(&file), &key])["values"], 1);
    }
}

#[test]
fn a_renewed_acceptance_needs_no_code() {
    let world = World::draft();
    world.add_phone("tablet").unwrap();
    let accept = || {
        let invitation = world.ok(OWNER, &["invite", "device"]);
        world.ok("tablet", &["accept", invitation["invitation"].as_str().unwrap()])
    };
    let first = accept();
    let [text, code] = ["acceptance", "code"].map(|it| first[it].as_str().unwrap());
    world.fails(Kind::Invalid, OWNER, &["admit", text]);
    assert_eq!(world.ok(OWNER, &["admit", text, "--code", code])["renewed"], false);
    let again = world.ok(OWNER, &["admit", accept()["acceptance"].as_str().unwrap()]);
    assert_eq!(again["renewed"], true);
    assert_eq!(world.ok(OWNER, &["devices"])["admitted"][0]["expires_s"], again["expires_s"]);
    assert!(again["expires_s"].is_u64());
}

#[test]
fn a_backup_is_refused_while_an_app_writes_the_same_file() {
    let world = World::draft();
    let file = world.home("file");
    let key = world.ok(OWNER, &["backup", str(&file)])["key"].as_str().unwrap().to_owned();
    let apps = kinfold::BackupFile::open(&file).unwrap();
    let said = world.fails(Kind::Refused, OWNER, &["backup", str(&file), &key]);
    assert!(said.contains("another backup is writing"), "{said}");
    drop(apps);
    world.ok(OWNER, &["backup", str(&file), &key]);
}
