//! A phone that is put back from an older copy never helps a rival, and says what it lacks.

use std::fs;

use kinfold_cli::Kind;
use kinfold_cli::cluster::{GUARDIANS, OWNER, text};
use serde_json::json;

use crate::support::{World, copy, member};

/// bob, cy and di commit one recovery while ed and flo are away. Then `part` of di is put back,
/// and every other trace of the commit is taken out of reach: the best case for a rival.
fn put_back(part: &str) -> World {
    let mut world = World::founded(2);
    let sample = world.save_sample();
    world.destroy(OWNER).unwrap();
    world.kill_each(&GUARDIANS);
    let first = world.ask_to_recover("first", "bob").unwrap();
    let rival = world.ask_to_recover("rival", "flo").unwrap();
    let (live, old) = (world.home(part), world.home("old"));
    copy(&live, &old);

    for guardian in ["bob", "cy", "di"] {
        world.approve(guardian, &first).unwrap();
        world.start(guardian).unwrap();
    }
    world.ok("first", &["recover", "--wait"]);
    world.kill_all().unwrap();
    fs::remove_dir_all(&live).unwrap();
    copy(&old, &live);
    for relay in world.relays() {
        fs::remove_dir_all(world.home(&relay).join("data")).unwrap();
        world.start(&relay).unwrap();
    }

    world.approve("ed", &rival).unwrap();
    world.approve("flo", &rival).unwrap();
    // di's person is willing. The phone may refuse the yes or hold it, but must not act on it.
    if let Err(failure) = world.approve("di", &rival) {
        assert!(matches!(failure.kind, Kind::Busy | Kind::Refused), "{failure}");
    }
    // Twice the wakes that a contested commit needs.
    for name in ["di", "ed", "flo", "rival"].repeat(6) {
        if let Err(failure) = world.run(name, &["sync"]) {
            let is_behind = name == "di" && failure.message.contains("once held facts");
            assert!(is_behind || failure.message.contains("is out of date"), "{failure}");
        }
    }
    // With its own vault, di leads the others to the commit that it had helped to make.
    let has_vault = part != "di";
    if has_vault {
        assert!(world.fails(Kind::Refused, "rival", &["recover"]).contains("\"first\""));
        world.fails(Kind::Refused, "rival", &["list"]);
    } else {
        assert_eq!(world.ok("rival", &["recover"])["progress"]["committed"], false);
        world.fails(Kind::Busy, "rival", &["list"]);
    }
    for guardian in ["ed", "flo"] {
        assert_eq!(world.ok(guardian, &["status", OWNER])["epoch"], u64::from(has_vault));
    }

    world.start_each(&GUARDIANS);
    world.start("first").unwrap();
    world.fails(Kind::Refused, "rival", &["recover", "--wait"]);
    for guardian in ["ed", "flo"] {
        let status = world.until(guardian, &["status", OWNER], |now| now["epoch"] == 1).unwrap();
        assert_eq!(member(&status, "first")["role"], "device");
    }
    world.assert_exports("first", &sample);
    world
}

#[test]
fn an_older_data_folder_catches_up() {
    let world = put_back("di/data");
    world.until("di", &["status", OWNER], |s| s["phase"] == "active" && s["epoch"] == 1).unwrap();
}

#[test]
fn an_older_home_folder_loses_its_seat_until_it_is_seated_afresh() {
    let world = put_back("di");
    assert_eq!(world.ok("di", &["status", OWNER])["phase"], "seat_lost");
    world.until("first", &["guardians"], |now| member(now, "di")["needs_seat"] == true).unwrap();

    world.ok("first", &["admit", &world.accept("first", "di", "guardian").unwrap().0]);
    let id = world.ok("first", &["guardians", "change", "--add", "di"])["operation"].to_string();
    crate::changes::approve_open(&world, &["bob", "cy", "ed"]);
    assert_eq!(text(&world.ok("first", &["operations", "wait", &id])["state"]), "done");
    world.until("di", &["status", OWNER], |now| now["phase"] == "active").unwrap();
}

/// With three relays, so that the phone also asks one that is not its mailbox.
#[test]
fn a_home_from_before_its_first_seat_is_shown_to_need_a_new_one() {
    let mut world = World::founded(3);
    world.add_phone("gus").unwrap();
    let (live, old) = (world.home("gus"), world.home("old"));
    copy(&live, &old);
    let put_back = || {
        fs::remove_dir_all(&live).unwrap();
        copy(&old, &live);
    };
    let propose = |world: &World| {
        world.ok(OWNER, &["admit", &world.accept(OWNER, "gus", "guardian").unwrap().0]);
        let change = world.ok(OWNER, &["guardians", "change", "--add", "gus", "--remove", "flo"]);
        change["operation"].to_string()
    };

    let id = propose(&world);
    put_back();
    world.start("gus").unwrap();
    let why = world.fails(Kind::Refused, OWNER, &["operations", "wait", &id]);
    assert!(why.contains("\"gus\" lost the key"), "{why}");

    world.until("bob", &["requests"], |now| now["requests"][0].is_null()).unwrap();
    let id = propose(&world);
    crate::changes::approve_open(&world, &["bob", "cy", "ed"]);
    world.ok(OWNER, &["operations", "wait", &id]);
    world.kill("gus").unwrap();
    put_back();
    assert_eq!(member(&world.ok(OWNER, &["guardians"]), "gus")["needs_seat"], false);
    world.start("gus").unwrap();
    world.until(OWNER, &["guardians"], |now| member(now, "gus")["needs_seat"] == true).unwrap();
    let status = String::from_utf8(world.plain(OWNER, &["status"], b"").stdout).unwrap();
    assert!(status.contains("do not count on 1 of the 5"), "{status}");
}

#[test]
fn a_device_that_was_put_back_does_not_say_that_all_is_well() {
    let mut world = World::founded(1);
    world.kill(OWNER).unwrap();
    world.kill_each(&GUARDIANS);
    let (data, old) = (world.home(OWNER).join("data"), world.home("old"));
    copy(&data, &old);
    let put_back = || {
        fs::remove_dir_all(&data).unwrap();
        copy(&old, &data);
    };

    // Only the mailbox has this save.
    world.ok(OWNER, &["put", "sent", "1"]);
    world.ok(OWNER, &["sync"]);
    put_back();
    assert_eq!(world.ok(OWNER, &["status", OWNER])["pending_facts"], 1);
    world.fails(Kind::Busy, OWNER, &["wait", "--timeout", "0s"]);
    world.start_each(&GUARDIANS);
    world.ok(OWNER, &["wait"]);
    assert_eq!(world.ok(OWNER, &["get", "sent"])["version"]["state"], "acknowledged");

    // Nobody has this one.
    world.ok(OWNER, &["put", "unsent", "2"]);
    put_back();
    assert_eq!(world.ok(OWNER, &["scrub"]), json!({ "damage": null, "catching_up": [OWNER] }));
    let why = world.fails(Kind::Failed, OWNER, &["wait"]);
    assert!(why.contains("1 pending fact went with a lost data folder"), "{why}");
    assert_eq!(world.ok(OWNER, &["wait"])["lost_facts"], 1);

    // Nor this one, and `sync` is the first to find that out.
    world.ok(OWNER, &["put", "unsent", "3"]);
    put_back();
    world.ok(OWNER, &["sync"]);
    world.fails(Kind::Failed, OWNER, &["wait"]);
    assert_eq!(world.ok(OWNER, &["wait"])["lost_facts"], 2);

    copy(&world.home(OWNER), &world.home("clone"));
    world.fails(Kind::Refused, "clone", &["wait"]);
    world.fails(Kind::Busy, "clone", &["guardians"]);
}

#[test]
fn a_device_that_was_put_back_shows_nothing_but_exports_what_it_holds_as_stale() {
    let mut world = World::founded(1);
    world.ok(OWNER, &["put", "note", "mine"]);
    world.ok(OWNER, &["put", "--context", "work", "plans/may", "secret"]);
    world.kill_all().unwrap();
    copy(&world.home(OWNER), &world.home("old"));
    fs::remove_dir_all(world.home(OWNER)).unwrap();
    fs::rename(world.home("old"), world.home(OWNER)).unwrap();

    for out in ["alone", "served"].map(|name| world.home(name)) {
        let status = &world.ok(OWNER, &["status"])["own"];
        assert_eq!(
            json!([status["phase"], status["epoch"], status["members"]]),
            json!(["seat_lost", null, []])
        );
        world.fails(Kind::Busy, OWNER, &["get", "note"]);
        let report = world.ok(OWNER, &["export-stale", out.to_str().unwrap()]);
        assert_eq!(json!([report["files"], report["may_be_stale"]]), json!([2, true]));
        assert_eq!(fs::read(out.join("keys/note")).unwrap(), b"mine");
        assert_eq!(fs::read(out.join("contexts/work/plans/may")).unwrap(), b"secret");
        world.kill_all().unwrap();
        world.start(OWNER).unwrap();
    }
}

/// After a lost data folder, a `get` can fail because the value is still to come back.
#[test]
fn an_empty_pipe_after_a_failed_get_is_refused_even_where_no_value_shows() {
    let world = World::draft();
    world.ok(OWNER, &["list"]);
    // `put` has started once it has made this folder again.
    let run = world.home(OWNER).join("run");
    fs::remove_dir_all(&run).unwrap();
    let pipe = std::process::Stdio::piped();
    let mut put = world.command(OWNER).args(["put", "note"]).stdin(pipe).spawn().unwrap();
    while !run.exists() {
        assert!(put.try_wait().unwrap().is_none());
        std::thread::yield_now();
    }
    let input = put.stdin.take().unwrap();
    assert!(!world.command(OWNER).args(["get", ""]).stdout(input).status().unwrap().success());
    assert_eq!(put.wait().unwrap().code(), Some(5));
    world.fails(Kind::NotFound, OWNER, &["get", "note"]);
}

#[test]
fn wait_fails_for_a_second_loss_of_the_same_size_after_the_first_has_turned_up() {
    let mut world = World::founded(1);
    world.kill(OWNER).unwrap();
    let (data, mislaid) = (world.home(OWNER).join("data"), world.home("mislaid"));
    world.ok(OWNER, &["put", "first", "1"]);
    fs::rename(&data, &mislaid).unwrap();
    world.fails(Kind::Failed, OWNER, &["wait"]);
    fs::remove_dir_all(&data).unwrap();
    fs::rename(&mislaid, &data).unwrap();
    world.ok(OWNER, &["sync"]);
    world.ok(OWNER, &["put", "second", "2"]);
    fs::remove_dir_all(&data).unwrap();
    let why = world.fails(Kind::Failed, OWNER, &["wait"]);
    assert!(why.contains("went with a lost data folder"), "{why}");
}
