//! One machine's view: sharing a folder, bad input, exit codes, and `up` and `down`.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;

use kinfold_cli::Kind;
use kinfold_cli::cluster::{OWNER, text};
use serde_json::json;

use crate::support::{World, str};

#[test]
fn a_second_process_works_through_the_first_even_in_a_long_folder() {
    let mut world = World::empty();
    let name = "x".repeat(120);
    world.add_phone(&name).unwrap();
    world.ok(&name, &["create"]);
    for serving in [false, true] {
        if serving {
            world.start(&name).unwrap();
            world.fails(Kind::Refused, &name, &["serve"]);
        }
        assert_eq!(world.ok(&name, &["status"])["serving"], serving);
        std::thread::scope(|scope| {
            for writer in 0..8 {
                let (world, name) = (&world, &name);
                scope.spawn(move || world.ok(name, &["put", &format!("{serving}/{writer}"), "x"]));
            }
        });
    }
    let mode = fs::metadata(world.home(&name).join("run")).unwrap().permissions().mode();
    assert_eq!(mode & 0o077, 0, "only its user may reach the socket");
    world.kill(&name).unwrap();
    assert_eq!(world.ok(&name, &["list"])["keys"].as_array().unwrap().len(), 16);
    world.start(&name).unwrap();
}

#[test]
fn a_put_that_is_cut_off_saves_nothing_and_blocks_no_other() {
    let mut world = World::draft();
    for serving in [false, true] {
        if serving {
            world.start(OWNER).unwrap();
        }
        let mut put =
            world.command(OWNER).args(["put", "cut"]).stdin(Stdio::piped()).spawn().unwrap();
        put.stdin.as_mut().unwrap().write_all(&vec![1; 3 << 20]).unwrap();
        world.ok(OWNER, &["list", "--timeout", "100ms"]);
        put.kill().unwrap();
        put.wait().unwrap();
        world.fails(Kind::NotFound, OWNER, &["get", "cut"]);
    }
}

#[test]
fn a_command_that_waits_for_its_token_keeps_no_other_out() {
    let world = World::draft();
    for words in [&["admit"][..], &["devices", "add"], &["requests"], &["recover"]] {
        let mut command = world.command(OWNER);
        command.args(words).arg("-").stdin(Stdio::piped()).stderr(Stdio::null());
        let mut reader = command.spawn().unwrap();
        // This is more than a pipe holds, so the command is reading once it is written.
        reader.stdin.as_mut().unwrap().write_all(&vec![b' '; 2 << 20]).unwrap();
        world.ok(OWNER, &["list", "--timeout", "100ms"]);
        assert_eq!(reader.wait().unwrap().code(), Some(2));
    }
}

#[test]
fn values_round_trip_in_their_contexts() {
    let world = World::draft();
    for bytes in [0, 1, 65_536, 1 << 20, (2 << 20) + 1] {
        let value: Vec<u8> = (0..bytes).map(|index| (index % 251) as u8).collect();
        assert!(world.plain(OWNER, &["put", "value"], &value).status.success());
        assert!(world.value(OWNER, "value") == value, "{bytes} bytes");
    }
    world.ok(OWNER, &["put", "value", "hello", "--context", "work"]);
    world.ok(OWNER, &["delete", "value"]);
    assert_eq!(world.ok(OWNER, &["list"])["keys"], json!([]));
    assert_eq!(world.ok(OWNER, &["get", "value", "--history", "--nth", "4"])["base64"], "AA==");
    assert_eq!(world.ok(OWNER, &["get", "value", "--context", "work"])["base64"], "aGVsbG8=");
    let exported = world.ok(OWNER, &["export", str(&world.home("out"))]);
    assert_eq!(exported["other_contexts"], json!(["work"]));
    world.ok(OWNER, &["delete", "value", "--context", "work"]);
    let exported = world.ok(OWNER, &["export", str(&world.home("old")), "--history"]);
    assert_eq!(exported["other_contexts"], json!(["work"]));
}

#[test]
fn failures_have_their_exit_codes() {
    let world = World::draft();
    let huge = world.home("huge");
    fs::File::create(&huge).unwrap().set_len(1 << 40).unwrap();
    let cases: [(&str, &[&str], i32); 8] = [
        (OWNER, &["frobnicate"], 2),
        (OWNER, &["accept", "nonsense"], 2),
        (OWNER, &["put", "huge", "--file", str(&huge)], 2),
        (OWNER, &["found"], 2),
        (OWNER, &["get", "absent"], 3),
        ("absent", &["status"], 3),
        (OWNER, &["init", "again"], 4),
        (OWNER, &["put", "note", "hello", "--wait", "--timeout", "0"], 5),
    ];
    for (name, arguments, code) in cases {
        assert_eq!(world.plain(name, arguments, b"").status.code(), Some(code), "{arguments:?}");
        assert_eq!(world.run(name, arguments).unwrap_err().kind as i32, code, "{arguments:?}");
    }
    assert!(!world.home("absent").exists());

    let mut settings = fs::File::options().append(true).open(world.home("ann/phone.toml")).unwrap();
    writeln!(settings, "[limits]\njournal_bytes_max = 10_000_000").unwrap();
    fs::File::create(&huge).unwrap().set_len(20_000_000).unwrap();
    let before = world.ok(OWNER, &["status", OWNER]);
    let full = world.plain(OWNER, &["put", "large", "--file", str(&huge)], b"");
    assert_eq!(full.status.code(), Some(6));
    assert_eq!(world.ok(OWNER, &["status", OWNER]), before, "a refused file uses no quota");
}

#[test]
fn a_mistake_in_settings_is_named_and_can_be_put_right() {
    let world = World::empty();
    let relay = format!("--relay={}@127.0.0.1:1", "ab".repeat(32));
    assert!(world.fails(Kind::Invalid, OWNER, &["init", OWNER, &relay, &relay]).contains("twice"));
    world.ok(OWNER, &["init", OWNER, &relay]);

    let path = world.home("ann/phone.toml");
    fs::write(&path, "\u{feff}name = 'Zoë'\r\n").unwrap();
    assert_eq!(world.ok(OWNER, &["card"])["name"], "Zoë");
    fs::write(&path, "name = 'Zoë'\r\nrelais = []\r\n").unwrap();
    let why = world.fails(Kind::Invalid, OWNER, &["card"]);
    assert!(why.contains("line 2 `relais = []`: unknown field") && !why.contains('\n'), "{why}");
}

#[test]
fn hostile_keys_reach_neither_the_terminal_nor_other_folders() {
    let world = World::draft();
    let outside = world.home("outside");
    let keys = ["../outside", str(&outside), "a", "a/b", "\x1b[2J\u{202e}\nforged"];
    keys.iter().for_each(|key| drop(world.ok(OWNER, &["put", key, "value"])));
    let listed = String::from_utf8(world.plain(OWNER, &["list"], b"").stdout).unwrap();
    assert!(listed.is_ascii() && !listed.contains('\x1b'), "{listed:?}");
    assert_eq!(listed.lines().count(), 1 + keys.len());

    let out = world.home("out");
    let exported = world.ok(OWNER, &["export", str(&out)]);
    assert_eq!(
        (&exported["files"], exported["set_aside"].as_array().unwrap().len()),
        (&json!(5), 3)
    );
    assert!(!outside.exists());
    assert!(world.fails(Kind::Invalid, OWNER, &["export", str(&out)]).contains("not empty"));
}

#[test]
fn a_devices_name_reaches_no_terminal_through_get() {
    let world = World::empty();
    world.ok(OWNER, &["init", "Zoe\u{9b}\u{202e}"]);
    world.ok(OWNER, &["create"]);
    world.ok(OWNER, &["put", "note", "hello"]);
    assert!(world.plain(OWNER, &["get", "note", "--json"], b"").stdout.is_ascii());
}

#[test]
fn import_leaves_out_links_and_the_phones_own_keys() {
    let world = World::draft();
    fs::write(world.home("note"), "hello").unwrap();
    std::os::unix::fs::symlink(world.home("note"), world.home("link")).unwrap();
    let imported = world.ok(OWNER, &["import", str(world.dir.path())]);
    assert_eq!((&imported["files"], &imported["skipped"]), (&json!(1), &json!([OWNER, "link"])));
    world.fails(Kind::Refused, OWNER, &["import", str(&world.home("ann/vault"))]);

    fs::rename(world.home("ann/vault"), world.home("keys")).unwrap();
    std::os::unix::fs::symlink(world.home("keys"), world.home("ann/vault")).unwrap();
    let imported = world.ok(OWNER, &["import", str(world.dir.path())]);
    assert_eq!(imported["skipped"], json!([OWNER, "keys", "link"]));
}

#[test]
fn tokens_survive_pasting_and_a_typo_is_caught() {
    let world = World::draft();
    let card = text(&world.ok(OWNER, &["card"])["card"]);
    let upper = card.to_uppercase();
    let words: Vec<_> = upper.as_bytes().chunks(30).map(|w| str::from_utf8(w).unwrap()).collect();
    let path = world.home("card.txt");
    let wrapped = format!("\u{feff}{}\r\n", words.join("\r\n"));
    fs::write(&path, wrapped.encode_utf16().flat_map(u16::to_le_bytes).collect::<Vec<_>>())
        .unwrap();
    assert_eq!(world.ok("nobody", &[&["card"], &words[..]].concat())["name"], OWNER);
    assert_eq!(world.ok("nobody", &["card", str(&path)])["name"], OWNER);
    assert!(world.plain("nobody", &["card", "-"], wrapped.as_bytes()).status.success());
    let groups: Vec<_> = card.as_bytes().chunks(4).map(|w| str::from_utf8(w).unwrap()).collect();
    for message in [format!("Here it is. {}", groups.join(" ")), format!("--- Forwarded\n{card}")] {
        assert_eq!(world.ok("nobody", &["card", &message])["name"], OWNER);
    }
    let typo =
        format!("{}{}{}", &card[..30], if &card[30..31] == "2" { 3 } else { 2 }, &card[31..]);
    assert!(world.fails(Kind::Invalid, "nobody", &["card", &typo]).contains("typo"));
}

#[test]
fn watch_sees_another_commands_put() {
    let world = World::draft();
    let mut command = world.command(OWNER);
    command.args(["watch", "--json", "--timeout", "120"]).stdout(Stdio::piped());
    let mut watch = command.spawn().unwrap();
    let mut lines = BufReader::new(watch.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.next().unwrap().contains("watching"));
    world.ok(OWNER, &["put", "watched", "hello"]);
    let seen = lines.any(|line| line.contains("changed") && line.contains("watched"));
    watch.kill().unwrap();
    watch.wait().unwrap();
    assert!(seen);
}

#[test]
fn a_relay_list_counts_up_and_only_its_operator_can_sign_it() {
    let world = World::empty();
    let paths = ["operator.key", "other.key", "list.toml"].map(|name| world.home(name));
    let [key, other, list] = paths.each_ref().map(|path| str(path));
    let relay = text(&world.ok("relay", &["relay", "--contact"])["contact"]);
    let sign =
        |key| world.run("-", &["relay-list", "sign", list, "--key-file", key, "--relay", &relay]);
    assert_eq!(sign(key).unwrap_err().kind, Kind::NotFound);
    let operator = text(&world.ok("-", &["relay-list", "key", key])["operator"]);
    let stranger = text(&world.ok("-", &["relay-list", "key", other])["operator"]);
    assert_eq!([1, 2].map(|_| sign(key).unwrap()["version"].take()), [1, 2]);
    assert!(sign(other).is_err());
    let show = |operator| world.run("-", &["relay-list", "show", list, "--operator", operator]);
    assert_eq!(show(&operator).unwrap()["relays"], json!([relay]));
    assert!(show(&stranger).is_err());
}

#[test]
fn a_relay_list_replaces_only_an_earlier_version_of_itself() {
    let world = World::empty();
    let [key, settings, list] = ["key", "relay.toml", "list.toml"].map(|name| world.home(name));
    let relay = text(&world.ok("relay", &["relay", "--contact"])["contact"]);
    world.ok("-", &["relay-list", "key", str(&key)]);
    fs::write(&settings, "data = 'mail'").unwrap();
    let sign = |file, version| {
        let rest = ["--key-file", str(&key), "--relay", &relay, "--version", version];
        world.run("-", &[&["relay-list", "sign", file], &rest[..]].concat()).map_err(|it| it.kind)
    };
    sign(str(&list), "5").unwrap();
    for file in [&settings, &list, &key] {
        let before = fs::read(file).unwrap();
        assert_eq!(sign(str(file), "3"), Err(Kind::Invalid));
        assert_eq!(fs::read(file).unwrap(), before);
    }
    assert_eq!(["5", "9"].map(|it| sign(str(&list), it).unwrap()["version"].take()), [5, 9]);
}

#[test]
fn up_and_down_keep_a_cluster_and_its_data() {
    /// Stops the cluster even if the test fails.
    struct Running<'a>(&'a World, &'a str);
    impl Drop for Running<'_> {
        fn drop(&mut self) {
            let _ = self.0.run("-", &["down", self.1]);
        }
    }
    let world = World::empty();
    let path = world.home("local");
    let running = Running(&world, str(&path));
    world.ok("-", &["up", running.1]);
    world.ok("local/ann", &["put", "note", "hello", "--wait"]);
    world.ok("-", &["up", running.1]);
    assert_eq!(world.ok("-", &["down", running.1])["stopped"], 8);
    assert_eq!(world.ok("local/ann", &["status"])["serving"], false);

    world.ok("-", &["up", running.1]);
    world.ok("local/ann", &["put", "other", "again", "--wait"]);
    assert_eq!(world.value("local/ann", "note"), b"hello");
    world.fails(Kind::NotFound, "-", &["down", str(world.dir.path()), "--delete"]);
    std::os::unix::fs::symlink(&path, world.home("link")).unwrap();
    assert_eq!(world.ok("-", &["down", str(&world.home("link")), "--delete"])["stopped"], 8);
    assert!(!path.exists());
}
