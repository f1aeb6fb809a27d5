//! Changes that guardians agree on, and the chain that records them.

use std::fs;

use kinfold_cli::Kind;
use kinfold_cli::cluster::{GUARDIANS, OWNER, text};
use serde_json::Value;

use crate::support::{World, member, str};

/// Each of `guardians` waits for a proposed change, and says yes.
pub fn approve_open(world: &World, guardians: &[&str]) {
    let open = |now: &Value| {
        let asked = now["requests"].as_array().unwrap().iter();
        asked
            .filter(|one| one["subject"] != "recovery")
            .find(|one| one["answer"] == "open")
            .cloned()
    };
    for guardian in guardians {
        let asked = world.until(guardian, &["requests"], |now| open(now).is_some()).unwrap();
        world.ok(guardian, &["approve", &text(&open(&asked).unwrap()["code"])]);
    }
}

#[test]
fn an_operation_names_the_guardians_that_it_waits_for() {
    let mut world = World::founded(2);
    world.ok(OWNER, &["put", "note", "one", "--wait"]);
    world.kill_each(&GUARDIANS[2..]);
    let id = world.ok(OWNER, &["rotate"])["operation"].to_string();
    let needs_one = |now: &Value| now["operations"][0]["waits_for"][0]["needed"] == 1;
    let holdup = world.until(OWNER, &["operations"], needs_one).unwrap()["waits_for"][0].take();
    assert_eq!(holdup["step"], "vote");
    let mut asleep = GUARDIANS[2..].to_vec();
    asleep.sort_unstable();
    let line =
        format!("waits for 1 of {}, {} and {} to sync, and vote", asleep[0], asleep[1], asleep[2]);
    for command in
        [&["status"][..], &["operations"], &["operations", "wait", &id, "--timeout", "0"]]
    {
        let said = world.plain(OWNER, command, b"");
        let said = String::from_utf8([said.stdout, said.stderr].concat()).unwrap();
        assert!(said.contains(&line), "{said}");
    }
    world.start(asleep[0]).unwrap();
    assert_eq!(world.ok(OWNER, &["operations", "wait", &id])["waits_for"], serde_json::json!([]));
}

#[test]
fn devices_come_and_go_and_the_chain_shows_it() {
    let mut world = World::founded(2);
    let identity = text(&world.ok(OWNER, &["status", OWNER])["identity"]);
    world.ok(OWNER, &["put", "before", "one", "--wait"]);
    world.ok(OWNER, &["rotate", "--wait"]);
    world.ok(OWNER, &["replace-key", "--wait"]);

    world.add_phone("laptop").unwrap();
    let (acceptance, code) = world.accept(OWNER, "laptop", "device").unwrap();
    world.fails(Kind::Invalid, OWNER, &["devices", "add", &acceptance]);
    world.fails(Kind::Refused, OWNER, &["devices", "add", &acceptance, "--code", "1234"]);
    world.start("laptop").unwrap();
    world.ok(OWNER, &["devices", "add", &acceptance, "--code", &code, "--wait"]);
    world.until("laptop", &["get", "before"], |_| true).unwrap();
    assert_eq!(world.value("laptop", "before"), b"one");

    world.ok("laptop", &["devices", "remove", OWNER, "--wait"]);
    world.ok("laptop", &["put", "after", "two", "--wait"]);
    world.until(OWNER, &["status", OWNER], |now| now["phase"] == "removed").unwrap();
    world.fails(Kind::Refused, OWNER, &["put", "late", "three"]);
    assert!(world.run(OWNER, &["get", "after"]).is_err());

    let path = world.home("chain.json");
    let chain = world.plain("laptop", &["chain"], b"").stdout;
    fs::write(&path, &chain).unwrap();
    let verify =
        |identity: &str| world.run("nobody", &["verify", str(&path), "--identity", identity]);
    let summary = verify(&identity).unwrap();
    assert_eq!(summary["epoch"], 4);
    assert_eq!(summary["devices"].as_array().unwrap().len(), 1);
    assert_eq!(summary["devices"][0]["name"], "laptop");
    assert_eq!(verify(&"0".repeat(64)).unwrap_err().kind, Kind::Refused);
    let laptop = summary["devices"][0]["phone"].as_str().unwrap();
    fs::write(&path, String::from_utf8(chain).unwrap().replace(laptop, &"7".repeat(64))).unwrap();
    assert_eq!(verify(&identity).unwrap_err().kind, Kind::Refused);
}

#[test]
fn a_device_that_is_removed_and_added_again_while_offline_keeps_its_saves() {
    let mut world = World::founded(2);
    world.add_phone("laptop").unwrap();
    let add_laptop = |world: &World| {
        let (acceptance, code) = world.accept(OWNER, "laptop", "device").unwrap();
        world.ok(OWNER, &["devices", "add", &acceptance, "--code", &code, "--wait"]);
    };
    add_laptop(&world);
    world.ok(OWNER, &["put", "note", "old", "--wait"]);
    world.start("laptop").unwrap();
    world.until("laptop", &["get", "note", "--settled"], |_| true).unwrap();
    world.kill("laptop").unwrap();

    world.ok(OWNER, &["devices", "remove", "laptop", "--wait"]);
    add_laptop(&world);
    world.ok("laptop", &["put", "note", "mine"]);
    world.ok("laptop", &["put", "plan", "mine"]);
    world.ok(OWNER, &["put", "plan", "newer", "--wait"]);
    world.start("laptop").unwrap();
    let is_mine = |now: &Value| now["version"]["bytes"] == 4;
    world.until(OWNER, &["get", "note", "--settled"], is_mine).unwrap();
    for device in [OWNER, "laptop"] {
        assert_eq!(world.value(device, "note"), b"mine");
        assert_eq!(world.value(device, "plan"), b"newer");
    }
}

#[test]
fn all_five_guardians_change_at_once_and_the_new_ones_restore() {
    const NEW: [&str; 5] = ["gus", "hal", "ida", "jo", "kit"];
    let mut world = World::founded(2);
    let sample = world.save_sample();
    let mut change = vec!["guardians", "change"];
    for (new, old) in NEW.into_iter().zip(GUARDIANS) {
        world.add_phone(new).unwrap();
        world.ok(OWNER, &["admit", &world.accept(OWNER, new, "guardian").unwrap().0]);
        world.start(new).unwrap();
        change.extend(["--add", new, "--remove", old]);
    }
    let id = world.ok(OWNER, &change)["operation"].to_string();
    world.fails(Kind::Busy, OWNER, &["operations", "wait", &id, "--timeout", "300ms"]);
    world.fails(Kind::Busy, OWNER, &["guardians", "deal"]);
    let asked = |name| world.until(name, &["requests"], |now| now["requests"][0].is_object());
    let code = text(&asked(OWNER).unwrap()["requests"][0]["code"]);
    for guardian in &GUARDIANS[..3] {
        asked(guardian).unwrap();
        world.ok(guardian, &["approve", &code]);
    }
    world.ok(OWNER, &["operations", "wait", &id]);
    let listed = world.ok(OWNER, &["guardians"]);
    assert!(member(&listed, "bob").is_null() && member(&listed, "kit")["role"] == "guardian");
    for new in NEW {
        world.until(new, &["status", OWNER], |now| now["phase"] == "active").unwrap();
    }

    let lost = GUARDIANS.into_iter().chain([OWNER, "gus", "hal"]);
    lost.for_each(|name| world.destroy(name).unwrap());
    let request = world.ask_to_recover("new", "kit").unwrap();
    NEW[2..].iter().for_each(|guardian| drop(world.approve(guardian, &request).unwrap()));
    world.ok("new", &["recover", "--wait"]);
    world.assert_exports("new", &sample);
}

#[test]
fn a_waiting_period_holds_back_a_yes_that_can_be_withdrawn() {
    let world = World::founded(2);
    let change = world.ok(OWNER, &["guardians", "change", "--recovery-wait", "2days"]);
    approve_open(&world, &GUARDIANS[..3]);
    world.ok(OWNER, &["operations", "wait", &change["operation"].to_string()]);
    world.until("bob", &["status", OWNER], |now| now["wait_s"] == 2 * 86_400).unwrap();

    let request = world.ask_to_recover("new", "bob").unwrap();
    let yes = world.approve("bob", &request).unwrap();
    assert!(yes["answer"]["waiting"].is_u64(), "{yes}");
    world.ok("bob", &["sync"]);
    world.ok("new", &["sync"]);
    assert_eq!(world.ok("new", &["recover"])["progress"]["approvals"], 0);
    assert_eq!(world.ok("bob", &["decline", &text(&yes["code"])])["answer"], "declined");
}

#[test]
fn a_deletion_needs_yeses_shows_while_it_waits_and_can_be_cancelled() {
    let world = World::founded(2);
    // The phone cannot be sure that nothing waits, and this must not stop the later deletion.
    world.ok(OWNER, &["delete-account", "--cancel", "--wait"]);
    let id = world.ok(OWNER, &["delete-account"])["operation"].to_string();
    let asked = world.until("bob", &["requests"], |now| now["requests"][0].is_object()).unwrap();
    assert_eq!(asked["requests"][0]["subject"], "deletion");
    approve_open(&world, &GUARDIANS[..3]);
    world.ok(OWNER, &["operations", "wait", &id]);
    world.until("bob", &["status", OWNER], |now| now["deleting_s"].is_u64()).unwrap();

    world.ok(OWNER, &["delete-account", "--cancel", "--wait"]);
    world.until("bob", &["status", OWNER], |now| now["deleting_s"].is_null()).unwrap();
    world.ok(OWNER, &["put", "note", "still here", "--wait"]);
}

#[test]
fn objecting_by_its_code_stops_a_deletion_that_has_had_its_yeses() {
    let world = World::founded(2);
    let id = world.ok(OWNER, &["delete-account"])["operation"].to_string();
    let asked = world.until("bob", &["requests"], |now| now["requests"][0].is_object()).unwrap();
    approve_open(&world, &GUARDIANS[..3]);
    world.ok(OWNER, &["operations", "wait", &id]);
    world.until("bob", &["status", OWNER], |now| now["deleting_s"].is_u64()).unwrap();
    world.ok(OWNER, &["object", &text(&asked["requests"][0]["code"])]);
    world.until("bob", &["status", OWNER], |now| now["deleting_s"].is_null()).unwrap();
}

#[test]
fn a_cancel_after_a_final_deletion_warns_and_fails_sync_until_it_is_done() {
    let mut world = World::founded(2);
    assert!(!world.plain(OWNER, &["delete-account", "--final", "--cancel"], b"").status.success());
    let id = world.ok(OWNER, &["delete-account", "--final"])["operation"].to_string();
    let asked = world.until("bob", &["requests"], |now| now["requests"][0].is_object()).unwrap();
    assert_eq!(asked["requests"][0]["devices"][0]["name"], OWNER);
    approve_open(&world, &GUARDIANS[..3]);
    world.ok(OWNER, &["operations", "wait", &id]);

    world.kill_each(&GUARDIANS);
    world.fails(Kind::Busy, OWNER, &["object", &text(&asked["requests"][0]["code"])]);
    let output = world.plain(OWNER, &["--json", "delete-account", "--cancel"], b"");
    assert_eq!(output.status.code(), Some(5));
    let cancel: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(cancel["cancel_may_be_late"], true);
    assert!(world.fails(Kind::Busy, OWNER, &["sync"]).contains("too late"));
    world.start_each(&GUARDIANS);
    let done = world.ok(OWNER, &["operations", "wait", &cancel["operation"].to_string()]);
    assert_eq!(done["cancel_may_be_late"], false);
    world.ok(OWNER, &["sync"]);
}
