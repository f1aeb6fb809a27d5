//! Passes and bans, as an operator and a user meet them.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use kinfold_cli::Kind;
use kinfold_cli::cluster::{OWNER, text};

use crate::support::{World, str};

#[test]
fn a_relay_that_others_could_reach_says_what_it_needs() {
    let why = World::empty().fails(Kind::Invalid, "relay", &["relay", "--listen", "0.0.0.0:0"]);
    assert!(why.contains("`operator`") && why.contains("\"open\""), "{why}");
}

#[test]
fn a_pass_opens_a_relay_and_a_ban_closes_it() {
    let mut world = World::founded(1);
    let (key_file, config) = (world.home("operator.key"), world.home("relay-1").join("relay.toml"));
    let operator = world.ok(OWNER, &["relay-list", "key", str(&key_file)])["operator"].take();
    world.kill("relay-1").unwrap();
    fs::remove_dir_all(world.home("relay-1").join("data")).unwrap();
    let settings = fs::read_to_string(&config).unwrap();
    fs::write(&config, format!("admission = 'pass'\noperator = {operator}\n{settings}")).unwrap();
    world.start("relay-1").unwrap();
    assert!(world.fails(Kind::Refused, OWNER, &["sync"]).contains("needs a pass"));
    let mut command = world.command(OWNER);
    command.args(["put", "early", "bird", "--wait", "--timeout", "5m"]);
    let mut waiting = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(waiting.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(said.any(|line| line.starts_with("Still waiting") && line.contains("needs a pass")));

    let journal = text(&world.ok(OWNER, &["pass"])["journal"]);
    world.fails(Kind::NotFound, OWNER, &["pass", "issue", &journal, "--key-file", "typo.key"]);
    let issued = world.ok(OWNER, &["pass", "issue", &journal, "--key-file", str(&key_file)]);
    world.ok(OWNER, &["pass", "use", &format!("Here you are: {}.", text(&issued["pass"]))]);
    world.ok(OWNER, &["put", "note", "hello", "--wait"]);
    assert!(waiting.wait().unwrap().success());

    world.kill(OWNER).unwrap();
    world.ok(OWNER, &["ban", &journal.to_uppercase(), "--config", str(&config)]);
    world.kill("relay-1").unwrap();
    world.start("relay-1").unwrap();
    assert!(world.fails(Kind::Refused, OWNER, &["sync"]).contains("banned"));
}
