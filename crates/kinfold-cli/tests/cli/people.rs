//! What people type and paste, what they are called, and a guardian whose phone is stolen.

use std::fs::{self, File};
use std::io::{Read, Write};

use kinfold_cli::Kind;
use kinfold_cli::cluster::{GUARDIANS, OWNER, text};
use rustix::fs::{Mode, OFlags};
use rustix::pty::{self, OpenptFlags};
use serde_json::Value;

use crate::support::{World, member, str};

#[test]
fn a_link_inside_a_message_and_a_code_in_other_digits_are_read() {
    let world = World::founded(1);
    world.add_phone("new").unwrap();
    let link = text(&world.ok("bob", &["link", &format!("\u{200b}{OWNER} ")])["link"]);
    let asked = world.ok("new", &["recover", &format!("{link}.")]);
    let mail = world.dir.path().join("mail.txt");
    fs::write(&mail, format!("Hi,\r\n\r\n{}\r\n\r\n-- \r\nAnn", text(&asked["request"]))).unwrap();
    world.ok("bob", &["requests", str(&mail)]);
    let wide = |digit: char| char::from_u32(0xff10 + digit.to_digit(10)?);
    let code: String = text(&asked["code"]).chars().filter_map(wide).collect();
    assert_eq!(world.ok("bob", &["approve", &code])["answer"], "approved");
}

#[test]
fn a_new_name_reaches_the_guardians_and_a_namesake_is_shown_as_new() {
    let mut world = World::founded(1);
    let rename = |world: &World, phone: &str, name: &str| {
        let settings = world.home(phone).join("phone.toml");
        let before = fs::read_to_string(&settings).unwrap();
        fs::write(settings, before.replacen(&format!("{phone:?}"), &format!("{name:?}"), 1))
            .unwrap();
    };
    world.kill(OWNER).unwrap();
    rename(&world, OWNER, "Robin");
    world.start(OWNER).unwrap();
    world.until("bob", &["status"], |now| now["held"][0]["owner"] == "Robin").unwrap();

    world.add_phone("other").unwrap();
    rename(&world, "other", "cy");
    world.ok(OWNER, &["admit", &world.accept(OWNER, "other", "guardian").unwrap().0]);
    world.ok(OWNER, &["guardians", "change", "--add", "cy", "--remove", "cy"]);
    let asked = world.until("bob", &["requests"], |now| now["requests"][0].is_object()).unwrap();
    let phone = text(&world.ok("other", &["card"])["phone"]);
    assert_eq!(asked["requests"][0]["joining"][0]["phone"], *phone);
    let shown = String::from_utf8(world.plain("bob", &["requests"], b"").stdout).unwrap();
    assert!(shown.contains(&format!("NEW           guardian on phone {phone:.12}")), "{shown}");
}

#[test]
fn a_recovery_revokes_the_seats_of_the_old_phone() {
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
    world.kill(OWNER).unwrap();

    let request = world.ask_to_recover("new", "bob").unwrap();
    GUARDIANS[..3].iter().for_each(|guardian| drop(world.approve(guardian, &request).unwrap()));
    world.ok("new", &["recover", "--wait"]);
    let is_revoked = |now: &Value| member(now, OWNER)["trouble"] == "revoked";
    for viewer in ["zoe", "bob"] {
        world.until(viewer, &["status", "zoe"], is_revoked).unwrap();
    }
    world.ok(OWNER, &["sync"]);
    assert_eq!(world.ok(OWNER, &["status", "zoe"])["phase"], "removed");
}

#[test]
fn a_device_that_this_one_has_not_heard_of_is_removed_by_its_id_and_its_wards_are_mentioned() {
    let mut world = World::empty();
    world.found(1, &["laptop"]).unwrap();
    world.kill("laptop").unwrap();
    world.add_phone("tablet").unwrap();
    let (acceptance, code) = world.accept(OWNER, "tablet", "device").unwrap();
    world.ok(OWNER, &["devices", "add", &acceptance, "--code", &code, "--wait"]);
    let id = text(&member(&world.ok(OWNER, &["devices"]), "tablet")["phone"]);

    let removal = world.plain("laptop", &["devices", "remove", &id, "--wait"], b"");
    assert!(removal.status.success(), "{removal:?}");
    assert!(String::from_utf8_lossy(&removal.stderr).contains("kinfold wards"), "{removal:?}");
    assert!(member(&world.ok("laptop", &["devices"]), "tablet").is_null());
}

#[test]
fn seven_guardians_need_five_for_a_quorum_unless_the_owner_says_otherwise() {
    for (rules, threshold) in [(&[][..], 5), (&["--threshold", "4"], 4)] {
        let world = World::draft();
        for guardian in ["a", "b", "c", "d", "e", "f", "g"] {
            world.add_phone(guardian).unwrap();
            world.ok(OWNER, &["admit", &world.accept(OWNER, guardian, "guardian").unwrap().0]);
        }
        assert_eq!(
            world.ok(OWNER, &[&["found"], rules].concat())["holders"]["threshold"],
            threshold
        );
    }
}

/// Runs a command on a terminal at which `typed` is typed. Returns whether it succeeded, and the screen.
fn on_a_terminal(world: &World, arguments: &[&str], typed: &str) -> (bool, String) {
    let mut ours = File::from(pty::openpt(OpenptFlags::RDWR | OpenptFlags::NOCTTY).unwrap());
    pty::unlockpt(&ours).unwrap();
    let path = pty::ptsname(&ours, Vec::new()).unwrap();
    let flags = OFlags::RDWR | OFlags::NOCTTY | OFlags::CLOEXEC;
    let end = || rustix::fs::open(&path, flags, Mode::empty()).unwrap();
    let mut command = world.command(OWNER);
    let mut child =
        command.args(arguments).stdin(end()).stdout(end()).stderr(end()).spawn().unwrap();
    drop(command);
    ours.write_all(typed.as_bytes()).unwrap();
    let mut screen = Vec::new();
    // Reading ends in an error once the other end is closed.
    ours.read_to_end(&mut screen).ok();
    (child.wait().unwrap().success(), String::from_utf8(screen).unwrap())
}

#[test]
fn on_a_terminal_admit_asks_for_the_code_unless_it_was_given() {
    let world = World::draft();
    world.add_phone("bob").unwrap();
    let (acceptance, code) = world.accept(OWNER, "bob", "guardian").unwrap();
    for answer in ["\n", "no\n", "0000 0000 0000 0000 0000\n"] {
        let (is_admitted, screen) = on_a_terminal(&world, &["admit", &acceptance], answer);
        assert!(!is_admitted && screen.contains(&format!("the code {code}?")), "{screen}");
    }
    world.fails(Kind::NotFound, OWNER, &["found", "--without", "bob"]);
    for answer in ["y", &code] {
        assert!(on_a_terminal(&world, &["admit", &acceptance], &format!("{answer}\n")).0);
    }
    let card = text(&world.ok("bob", &["card"])["card"]);
    for proof in [&["--code", &code][..], &["--card", &card], &["--json"]] {
        let arguments = [&["admit", &acceptance], proof].concat();
        let (is_admitted, screen) = on_a_terminal(&world, &arguments, "no\n");
        assert!(is_admitted && !screen.contains("[y/N]"), "{screen}");
    }
    assert!(world.plain(OWNER, &["admit", &acceptance], b"").status.success());
}
