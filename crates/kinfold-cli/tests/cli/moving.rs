//! Changing phones, with the old one in hand or from a backup.

use std::fs;
use std::process::Stdio;

use kinfold_cli::Kind;
use kinfold_cli::cluster::{GUARDIANS, OWNER, text};

use crate::support::{World, copy, str};

fn move_out(world: &World, old: &str, new: &str, file: &str) -> std::path::PathBuf {
    let (asked, parcel) = (world.ok(new, &["move", "request"]), world.home(file));
    let (request, code) = (text(&asked["request"]), text(&asked["code"]));
    world.ok(old, &["move", "out", &request, "--code", &code, "--parcel", str(&parcel)]);
    parcel
}

/// The rest of a move. Returns what the new phone says at its end.
fn move_in(world: &World, old: &str, new: &str, parcel: &std::path::Path) -> serde_json::Value {
    let receipt = text(&world.ok(new, &["move", "in", str(parcel)])["receipt"]);
    let key = text(&world.ok(old, &["move", "finish", &receipt])["key"]);
    world.ok(new, &["move", "unlock", &key])
}

#[test]
fn three_guardians_move_while_the_owner_is_away() {
    let mut world = World::founded(1);
    let sample = world.save_sample();
    world.kill_each(&[OWNER, GUARDIANS[0], GUARDIANS[3], GUARDIANS[4]]);
    let moved = ["bob-2", "cy-2", "di-2"];
    for (old, new) in GUARDIANS.into_iter().zip(moved) {
        // The first pair works alone, and the others through `serve`.
        world.add_phone(new).unwrap();
        if new != moved[0] {
            world.start(new).unwrap();
        }
        let parcel = move_out(&world, old, new, &format!("{old}.parcel"));
        move_in(&world, old, new, &parcel);
        assert_eq!(world.ok(old, &["status"])["situation"], "moved_out");
    }
    world.start(moved[0]).unwrap();
    world.ok(OWNER, &["put", "note", "later", "--wait"]);
    world.ok(OWNER, &["delete", "note", "--wait"]);

    world.destroy(OWNER).unwrap();
    let request = world.ask_to_recover("ann-2", moved[0]).unwrap();
    for guardian in moved {
        world.approve(guardian, &request).unwrap();
    }
    world.ok("ann-2", &["recover", "--wait"]);
    world.assert_exports("ann-2", &sample);
}

#[test]
fn a_mistake_in_a_move_loses_nothing() {
    let world = World::draft();
    world.ok(OWNER, &["put", "note", "pending"]);
    world.add_phone("new").unwrap();
    let asked = world.ok("new", &["move", "request"]);
    let (request, code) = (text(&asked["request"]), text(&asked["code"]));
    let (nowhere, here) = (world.home("missing").join("parcel"), world.home("parcel"));
    let out = ["move", "out", &request, "--code"];
    world.fails(Kind::Refused, OWNER, &[&out[..], &["1234", "--parcel", str(&here)]].concat());
    world.fails(Kind::NotFound, OWNER, &[&out[..], &[&code, "--parcel", str(&nowhere)]].concat());
    assert_eq!(world.value(OWNER, "note"), b"pending");

    let parcel = move_out(&world, OWNER, "new", "parcel");
    assert!(world.fails(Kind::Refused, OWNER, &["create"]).contains("frozen"));
    let whole = fs::read(&parcel).unwrap();
    fs::write(&parcel, &whole[..whole.len() - 1]).unwrap();
    assert!(world.fails(Kind::Invalid, "new", &["move", "in", str(&parcel)]).contains("cut short"));
    assert_eq!(world.ok("new", &["status"])["situation"], "moving_in");
    world.fails(Kind::Refused, "new", &["sync"]);
    move_in(&world, OWNER, "new", &move_out(&world, OWNER, "new", "second"));
    assert_eq!(world.value("new", "note"), b"pending");
}

#[test]
fn a_home_without_its_vault_says_that_it_is_restored() {
    let mut world = World::founded(1);
    let identity = world.ok(OWNER, &["status"])["own"]["identity"].take();
    world.kill(OWNER).unwrap();
    copy(&world.home(OWNER), &world.home("restored"));
    fs::remove_dir_all(world.home("restored").join("vault")).unwrap();
    assert_eq!(world.ok("restored", &["status"])["situation"]["restored"]["identity"], identity);
    assert!(world.fails(Kind::Refused, "restored", &["create"]).contains("restored"));
    world.ok("restored", &["abandon"]);
    world.ok("restored", &["create"]);
}

#[test]
fn a_copy_of_the_new_phone_says_that_it_gets_no_seats() {
    let world = World::draft();
    world.add_phone("new").unwrap();
    let parcel = move_out(&world, OWNER, "new", "parcel");
    copy(&world.home("new"), &world.home("twin"));
    assert_eq!(world.ok("twin", &["move", "in", str(&parcel)])["keeps_seats"], false);
    for (phone, lost) in [("new", 0), ("twin", 1)] {
        let arrived = move_in(&world, OWNER, phone, &parcel);
        assert_eq!(arrived["seats_lost"].as_array().unwrap().len(), lost);
    }
}

#[test]
fn a_frozen_phone_names_both_ways_on_and_goes_on_after_a_cancel() {
    let mut world = World::draft();
    world.ok(OWNER, &["put", "note", "pending"]);
    world.add_phone("new").unwrap();
    let parcel = move_out(&world, OWNER, "new", "parcel");
    let taken = world.ok("new", &["move", "in", str(&parcel)]);
    assert_eq!(world.ok("new", &["move", "receipt"]), taken);
    assert_eq!(world.ok("new", &["status"])["situation"], "locked");
    assert!(world.fails(Kind::Refused, "new", &["get", "note"]).contains("`move unlock`"));
    // First by itself, and then through `serve`.
    world.kill(OWNER).unwrap();
    for is_served in [false, true] {
        if is_served {
            world.start(OWNER).unwrap();
        }
        assert_eq!(world.ok(OWNER, &["status"])["situation"], "moving_out");
        for words in
            ["get note", "put note x", "sync", "requests", "scrub", "health", "move finish"]
        {
            let why = world.fails(Kind::Refused, OWNER, &Vec::from_iter(words.split(' ')));
            assert!(why.contains("`move finish`") && why.contains("`move cancel`"), "{why}");
        }
    }
    assert_eq!(world.ok(OWNER, &["move", "cancel"])["cancelled"], true);
    world.fails(Kind::Refused, OWNER, &["move", "finish", &text(&taken["receipt"])]);
    assert_eq!(world.value(OWNER, "note"), b"pending");

    move_in(&world, OWNER, "new", &move_out(&world, OWNER, "new", "second"));
    world.fails(Kind::Refused, OWNER, &["move", "cancel"]);
    world.fails(Kind::Refused, OWNER, &["sync"]);
    world.ok("new", &["move", "unlock", &text(&world.ok(OWNER, &["move", "finish"])["key"])]);
    assert_eq!(world.value("new", "note"), b"pending");
}

#[test]
fn a_put_that_waits_as_its_phone_freezes_says_that_it_has_saved() {
    let mut world = World::draft();
    world.add_phone("new").unwrap();
    world.kill(OWNER).unwrap();
    world.start(OWNER).unwrap();
    let mut put = world.command(OWNER);
    let put = put.args(["put", "note", "kept", "--wait"]).stderr(Stdio::piped()).spawn().unwrap();
    world.until(OWNER, &["status"], |now| now["own"]["pending_facts"] != 0).unwrap();
    move_out(&world, OWNER, "new", "parcel");
    let said = String::from_utf8(put.wait_with_output().unwrap().stderr).unwrap();
    assert!(said.contains("saved here, but") && said.contains("frozen"), "{said}");
}
