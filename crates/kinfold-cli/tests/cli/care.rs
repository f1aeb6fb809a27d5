//! Staying recoverable: proofs, damage, resigning, compacting and guarding again.

use std::fs;

use kinfold_cli::cluster::{GUARDIANS, OWNER, text};
use serde_json::{Value, json};

use crate::changes::approve_open;
use crate::support::{World, member};

#[test]
fn health_shows_proofs_and_resignations() {
    let mut world = World::founded(2);
    world.save_sample();
    let all = |now: &Value| (0..5).all(|index| now["guardians"][index]["proved_s"].is_u64());
    let first = world.until(OWNER, &["health"], all).unwrap();
    assert!(first["recoverable"] == true && first["evidence_age_s"].is_u64(), "{first}");
    world.kill_each(&["ed", "flo"]);
    // A proof bears the second of its challenge.
    std::thread::sleep(std::time::Duration::from_secs(1));
    let health = world.ok(OWNER, &["health", "--check", "--wait"]);
    assert_eq!(health["recoverable"], true);
    let at_s = |health: &Value, index: usize| health["guardians"][index]["proved_s"].as_u64();
    let proved: Vec<_> = (0..5).map(|index| at_s(&health, index) > at_s(&first, index)).collect();
    assert_eq!(proved, [true, true, true, false, false]);

    world.ok("bob", &["resign", OWNER]);
    let resigned = |now: &Value| now["guardians"][0]["resigned_until_s"].is_u64();
    world.until(OWNER, &["health"], resigned).unwrap();
    assert_eq!(world.ok("bob", &["status", OWNER])["phase"], "active");
    world.ok("bob", &["resign", OWNER, "--drop"]);
    world.until("bob", &["status", OWNER], |now| now["phase"] == "removed").unwrap();
    world.until(OWNER, &["health"], |now| now["guardians"][0]["resigned_until_s"] == 0).unwrap();
}

#[test]
fn a_scrub_finds_flipped_bits_and_peers_repair_them() {
    let mut world = World::founded(2);
    let sample = world.save_sample();
    world.kill(OWNER).unwrap();
    assert_eq!(world.ok(OWNER, &["scrub"])["damage"], json!(null));

    let files = world.home(OWNER).join("data").read_dir().unwrap().map(|file| file.unwrap().path());
    let store = files.max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    let mut bytes = fs::read(&store).unwrap();
    for quarter in 1..4 {
        let place = bytes.len() * quarter / 4 + 100;
        bytes[place] ^= 1;
    }
    fs::write(&store, bytes).unwrap();
    assert!(world.ok(OWNER, &["scrub"])["damage"].is_string());

    world.start(OWNER).unwrap();
    world.until(OWNER, &["status", OWNER], |now| now["phase"] == "active").unwrap();
    world.assert_exports(OWNER, &sample);
    assert_eq!(world.ok(OWNER, &["scrub"])["damage"], json!(null));
}

#[test]
fn a_hurried_compaction_needs_a_yes_changes_no_value_and_can_be_cancelled() {
    let world = World::founded(2);
    for value in ["old", "new"] {
        world.ok(OWNER, &["put", "note", value, "--wait"]);
    }
    let id = world.ok(OWNER, &["compact"])["operation"].to_string();
    let asked = world.until("bob", &["requests"], |now| now["requests"][0].is_object()).unwrap();
    assert_eq!(asked["requests"][0]["subject"], json!({ "compaction": 1 }));
    approve_open(&world, &GUARDIANS[..3]);
    world.ok(OWNER, &["operations", "wait", &id]);
    assert_eq!(world.value(OWNER, "note"), b"new");

    let space = world.ok(OWNER, &["space"]);
    assert!(space["waiting_bytes"] == 3 && space["release_s"].is_u64(), "{space}");
    world.ok(OWNER, &["compact", "--cancel", "--wait"]);
    let space = world.ok(OWNER, &["space"]);
    assert!(space["reclaimable_bytes"] == 3 && space["waiting_bytes"] == 0, "{space}");
}

#[test]
fn a_recovered_guardian_is_seated_again() {
    let mut world = World::founded(2);
    world.add_phone("zoe").unwrap();
    world.ok("zoe", &["create"]);
    for guardian in [OWNER, "bob", "cy", "di", "ed"] {
        world.ok("zoe", &["admit", &world.accept("zoe", guardian, "guardian").unwrap().0]);
    }
    world.ok("zoe", &["found"]);
    world.start("zoe").unwrap();
    world.until(OWNER, &["status", "zoe"], |now| now["phase"] == "active").unwrap();
    world.ok(OWNER, &["wait"]);

    world.destroy(OWNER).unwrap();
    let request = world.ask_to_recover("new", "bob").unwrap();
    GUARDIANS[..3].iter().for_each(|guardian| drop(world.approve(guardian, &request).unwrap()));
    world.start("new").unwrap();
    world.ok("new", &["recover", "--wait"]);
    let ward = world.ok("new", &["wards"])["wards"][0].take();
    assert_eq!(ward["owner"], "zoe");
    let listed = world.ok("new", &["revocations"])["revocations"][0].take();
    assert_eq!(listed["owner"], "zoe");
    world.ok("zoe", &["revocations", &text(&listed["revocation"])]);
    assert_eq!(member(&world.ok("zoe", &["guardians"]), OWNER)["trouble"], "revoked");
    assert_eq!(world.ok("new", &["review"])["keys"], json!([]));
    assert_eq!(world.ok("new", &["health"])["needs_deal"], false);

    let accepted = world.ok("new", &["accept", &text(&ward["invitation"])]);
    world.add_phone("stranger").unwrap();
    let other = world.ok("stranger", &["accept", &text(&ward["invitation"])]);
    world.fails(
        kinfold_cli::Kind::Refused,
        "zoe",
        &["admit", &text(&other["acceptance"]), "--same-person"],
    );
    let admit = ["admit", &text(&accepted["acceptance"]), "--same-person"];
    assert_eq!(world.until("zoe", &admit, |_| true).unwrap()["same_person"]["name"], OWNER);
    let change = world.ok("zoe", &["guardians", "change", "--add", "new", "--remove", OWNER]);
    approve_open(&world, &GUARDIANS[..3]);
    world.ok("zoe", &["operations", "wait", &change["operation"].to_string()]);
    assert_eq!(member(&world.ok("zoe", &["guardians"]), "new")["role"], "guardian");
    assert_eq!(world.ok("new", &["wards"])["wards"], json!([]));
}
