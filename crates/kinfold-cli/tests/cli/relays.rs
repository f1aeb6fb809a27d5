//! A relay whose disk or files are in a bad way, as an operator and a user meet it.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::{Child, Command, Stdio};

use kinfold_cli::Kind;
use kinfold_cli::cluster::{GUARDIANS, OWNER, text};
use serde_json::Value;

use crate::support::{PROGRAM, World, str};

const RELAY: &str = "relay-1";

fn add_settings(world: &World, lines: &str) {
    let config = world.home(RELAY).join("relay.toml");
    fs::write(&config, format!("{lines}\n{}", fs::read_to_string(&config).unwrap())).unwrap();
}

/// Runs the relay until its input is dropped, and returns what `/health` and `/metrics` say. A limit on the size of
/// files stands in for a full disk, which only root could arrange.
fn start_with(world: &World, blocks: &str) -> (Child, String) {
    let script = format!("trap '' XFSZ; ulimit -f {blocks}; exec \"$0\" \"$@\"");
    let mut command = Command::new("sh");
    command.args(["-c", &script, PROGRAM, "--json", "relay", "--until-stdin-ends", "--config"]);
    command.arg(world.home(RELAY).join("relay.toml")).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut relay = command.stderr(Stdio::null()).spawn().unwrap();
    let ready = BufReader::new(relay.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
    let address = text(&serde_json::from_str::<Value>(&ready).unwrap()["metrics"]);
    let mut health = String::new();
    for path in ["health", "metrics"] {
        let mut stream = TcpStream::connect(&address).unwrap();
        write!(stream, "GET /{path} HTTP/1.1\r\nHost: relay\r\n\r\n").unwrap();
        stream.read_to_string(&mut health).unwrap();
    }
    (relay, health)
}

#[test]
fn a_relay_with_a_full_disk_says_so_to_its_operator_and_its_phones() {
    let mut world = World::founded(1);
    world.kill(RELAY).unwrap();
    fs::remove_file(world.home(RELAY).join("data/mailboxes/reserve")).unwrap();
    add_settings(&world, "metrics = '127.0.0.1:0'");

    let (mut relay, health) = start_with(&world, "800");
    assert!(health.starts_with("HTTP/1.1 503") && health.contains("full\n"), "{health}");
    assert!(health.contains("\nkinfold_healthy 0\n"), "{health}");
    world.ok(OWNER, &["put", "note", "hello"]);
    let why = world.fails(Kind::Busy, OWNER, &["sync"]);
    assert!(why.contains("the disk of") && why.contains("is full"), "{why}");
    assert!(relay.wait().unwrap().success());

    let (mut relay, health) = start_with(&world, "unlimited");
    assert!(health.starts_with("HTTP/1.1 200"), "{health}");
    assert!(health.contains("\nkinfold_healthy 1\n"), "{health}");
    world.ok(OWNER, &["wait"]);
    assert!(relay.wait().unwrap().success());
}

#[test]
fn a_relay_starts_though_its_list_is_half_written() {
    let mut world = World::founded(1);
    let key_file = world.home("operator.key");
    let operator = world.ok(OWNER, &["relay-list", "key", str(&key_file)])["operator"].take();
    world.kill(RELAY).unwrap();
    add_settings(&world, &format!("operator = {operator}\nrelay_list = 'relays.toml'"));
    assert!(world.start(RELAY).unwrap_err().message.contains("relays.toml"));
    world.kill(RELAY).unwrap();
    fs::write(world.home(RELAY).join("relays.toml"), "version = 3\nrelays = [\"").unwrap();
    world.start(RELAY).unwrap();
    world.ok(OWNER, &["put", "note", "hello", "--wait"]);
}

#[test]
fn sync_complete_waits_for_a_quorum_of_guardians() {
    let mut world = World::founded(2);
    world.kill_each(&[OWNER, GUARDIANS[0], GUARDIANS[1], GUARDIANS[2]]);
    let why = world.fails(Kind::Busy, OWNER, &["sync", "--complete", "--at-most", "1s"]);
    assert!(why.contains("no quorum of guardians"), "{why}");

    world.start_each(&GUARDIANS[..1]);
    let report = world.ok(OWNER, &["sync", "--complete"]);
    assert_eq!(report["level"].as_array().map(Vec::len), Some(2));
    assert_eq!(report["complete_as_of"]["lacks_large_values"], false);
    let said = String::from_utf8(world.plain(OWNER, &["sync"], b"").stdout).unwrap();
    assert!(said.starts_with("Level with 2 mailboxes, complete as of "), "{said}");
    let why = world.fails(Kind::NotFound, GUARDIANS[0], &["sync", "--complete"]);
    assert!(why.contains("no identity"), "{why}");
}
